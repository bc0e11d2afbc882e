//! A call leaves relays that no longer serve it.

use blindrelay_client::{CallEvent, Frame, LinkProfile, Track};
use blindrelay_net::Direction;
use blindrelay_proto::Entropy;

use crate::network::{LISTENER, Network};

const CALLER: usize = 1;

/// Each party sends `frame_count` frames, 20 ms apart.
pub fn send_frames(network: &mut Network, frame_count: usize) {
    let frame = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 100].into() };
    for _ in 0..frame_count {
        for host in &mut network.parties {
            // A refused frame is missing from the peer's count.
            let _ = host.node.node_mut().send_frame(network.now, &frame);
        }
        network.run_for(20);
    }
}

pub fn count_frames(network: &Network) -> [usize; 2] {
    [LISTENER, CALLER]
        .map(|party| network.events[party].iter().filter(|event| matches!(event, CallEvent::Frame(_))).count())
}

fn find_relay_index(network: &Network, party: usize) -> usize {
    let address = network.parties[party].node.node().get_relay();
    network.relays.iter().position(|relay| Some(relay.address) == address).unwrap()
}

/// Returns a call whose parties reach no common relay, after 100 frames of each.
fn create_transit_call(seed: u64, rtt_ms: f64) -> Network {
    let mut network = Network::new(5, seed);
    network.parties[LISTENER].blocked_sources = network.ranking[3..].to_vec();
    network.add_caller(LinkProfile { rtt_ms, ..LinkProfile::default() });
    network.parties[CALLER].blocked_sources = network.ranking[..3].to_vec();
    network.run_for(10_000 + seed * 7);
    send_frames(&mut network, 100);
    network
}

fn assert_lossless_drain(party: usize) {
    for (seed, rtt_ms) in (0..).zip([0.0, 20.0, 60.0, 160.0]) {
        let mut network = create_transit_call(seed, rtt_ms);
        let index = find_relay_index(&network, party);
        network.relays[index].node.node_mut().start_drain(network.now);
        for _ in 0..150 {
            send_frames(&mut network, 1);
            network.relays[index].is_suspended = network.relays[index].node.node().is_drained();
        }
        assert_ne!(find_relay_index(&network, party), index, "rtt_ms {rtt_ms}");
        send_frames(&mut network, 100);
        network.run_for(500);
        assert_eq!(count_frames(&network), [350; 2], "rtt_ms {rtt_ms}");
    }
}

#[test]
fn transit_call_leaves_the_draining_relay_of_the_source_without_loss() {
    assert_lossless_drain(CALLER);
}

#[test]
fn transit_call_leaves_the_draining_relay_of_the_reporter_without_loss() {
    assert_lossless_drain(LISTENER);
}

#[test]
fn transit_call_leaves_a_relay_that_does_not_hear_the_source() {
    let mut network = create_transit_call(0, 20.0);
    let index = find_relay_index(&network, CALLER);
    network.relays[index].blocked_sources = vec![network.parties[CALLER].address];
    send_frames(&mut network, 150);
    assert!(count_frames(&network)[LISTENER] > 100);
}

#[test]
fn distant_party_loses_no_frame_when_its_relay_drains() {
    for (seed, rtt_ms) in (0..).zip([200.0, 250.0, 350.0, 500.0]) {
        let mut network = Network::new(4, seed);
        network.add_caller(LinkProfile { rtt_ms, ..LinkProfile::default() });
        network.run_for(10_000 + seed * 7);
        send_frames(&mut network, 100);
        let index = find_relay_index(&network, CALLER);
        network.relays[index].node.node_mut().start_drain(network.now);
        send_frames(&mut network, 250);
        network.run_for(1000);
        assert_ne!(find_relay_index(&network, CALLER), index, "rtt_ms {rtt_ms}");
        assert_eq!(count_frames(&network), [350; 2], "rtt_ms {rtt_ms}");
    }
}

#[test]
fn call_loses_no_frame_when_a_distant_relay_drains() {
    for (seed, rtt_ms) in (0..).zip([200.0, 280.0, 400.0]) {
        let mut network = Network::new(2, seed);
        let link = LinkProfile { rtt_ms, ..LinkProfile::default() };
        network.restart_relay(0);
        Direction::BOTH.into_iter().for_each(|direction| network.relays[0].node.set_default(direction, link));
        network.relays[1].is_partitioned = true;
        network.run_for(5000);
        network.add_caller(LinkProfile::default());
        network.run_for(5000);
        network.restart_relay(1);
        network.run_for(20_000);
        send_frames(&mut network, 100);
        assert_eq!(find_relay_index(&network, CALLER), 0, "rtt_ms {rtt_ms}");
        network.relays[0].node.node_mut().start_drain(network.now);
        send_frames(&mut network, 250);
        network.run_for(1000);
        assert_eq!(find_relay_index(&network, CALLER), 1, "rtt_ms {rtt_ms}");
        assert_eq!(count_frames(&network), [350; 2], "rtt_ms {rtt_ms}");
    }
}

/// Restarts 30 random relays, one at a time, and returns how many frames each party lacks.
fn count_restart_losses(seed: u64, rtt_ms: f64) -> [usize; 2] {
    let mut entropy = Entropy::from_seed(seed);
    let mut network = Network::with_zones(6, 3, seed);
    network.add_caller(LinkProfile { rtt_ms, ..LinkProfile::default() });
    network.run_for(3000);
    let mut sent_count = 100;
    send_frames(&mut network, sent_count);
    for _ in 0..30 {
        let index = entropy.generate_u64() as usize % network.relays.len();
        network.relays[index].node.node_mut().start_drain(network.now);
        while !network.relays[index].node.node().is_drained() {
            send_frames(&mut network, 1);
            sent_count += 1;
        }
        network.restart_relay(index);
        let frame_count = 25 + entropy.generate_u64() as usize % 25;
        send_frames(&mut network, frame_count);
        sent_count += frame_count;
    }
    network.run_for(2000);
    count_frames(&network).map(|received_count| sent_count - received_count)
}

#[test]
fn call_loses_no_frame_in_a_rolling_restart() {
    let seeds = (0..90).zip([20.0, 80.0, 160.0].into_iter().cycle());
    let results = seeds.map(|(seed, rtt_ms)| (seed, count_restart_losses(seed, rtt_ms)));
    let losses = Vec::from_iter(results.filter(|(_, lost_counts)| *lost_counts != [0; 2]));
    assert!(losses.is_empty(), "lost frames by seed: {losses:?}");
}

/// Restarts each of 3 relays twice, 5 s apart, and returns how many frames each party lacks.
fn count_distant_reporter_losses(seed: u64, rtt_ms: f64) -> [usize; 2] {
    let mut network = Network::with_listener_link(3, 1, LinkProfile { rtt_ms, ..LinkProfile::default() }, seed);
    network.add_caller(LinkProfile::default());
    network.run_for(8000 + seed * 7);
    let mut sent_count = 500;
    send_frames(&mut network, sent_count);
    for index in (0..3).cycle().take(6) {
        network.relays[index].node.node_mut().start_drain(network.now);
        while !network.relays[index].node.node().is_drained() {
            send_frames(&mut network, 1);
            sent_count += 1;
        }
        network.restart_relay(index);
        send_frames(&mut network, 250);
        sent_count += 250;
    }
    network.run_for(2000);
    count_frames(&network).map(|received_count| sent_count - received_count)
}

#[test]
fn distant_reporter_loses_no_frame_in_a_rolling_restart() {
    for (seed, rtt_ms) in (0..12).zip([500.0, 600.0, 400.0].into_iter().cycle()) {
        assert_eq!(count_distant_reporter_losses(seed, rtt_ms), [0; 2], "seed {seed}, rtt_ms {rtt_ms}");
    }
}

#[test]
fn distant_reporter_loses_no_frame_in_a_failover() {
    for (rtt_ms, seed) in [300.0, 600.0].into_iter().flat_map(|rtt_ms| (0..4).map(move |seed| (rtt_ms, seed))) {
        let mut network = Network::with_listener_link(3, 1, LinkProfile { rtt_ms, ..LinkProfile::default() }, seed);
        network.add_caller(LinkProfile::default());
        network.run_for(8000 + seed * 7);
        send_frames(&mut network, 500);
        let index = find_relay_index(&network, CALLER);
        network.relays[index].is_partitioned = true;
        send_frames(&mut network, 250);
        network.run_for(2000);
        assert_eq!(count_frames(&network)[LISTENER], 750, "lost frames at rtt_ms {rtt_ms}, seed {seed}");
    }
}

/// Drains a relay of a video call 20 times, each time 0.3 to 1 s after the call has moved. `select_relay` returns its index
/// for a random number. Returns the missing frames.
fn count_video_call_losses(mut network: Network, seed: u64, select_relay: fn(&Network, usize) -> usize) -> u64 {
    let (mut entropy, mut choices) = (Entropy::from_seed(seed), Entropy::from_seed(!seed));
    let (mut next_drain_ms, mut drain_count) = (4000, 0);
    for time_ms in (0..).step_by(20) {
        let is_keyframe = time_ms % 2000 == 0;
        let video_length = if is_keyframe { 21_000 } else { 2600 };
        let audio = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
        let video = Frame { track: Track::Video, is_keyframe, payload: vec![0; video_length].into() };
        for frame in [&audio].into_iter().chain((time_ms % 40 == 0).then_some(&video)) {
            for host in &mut network.parties {
                host.node.node_mut().send_frame(network.now, frame).unwrap();
            }
        }
        network.run_for(20);
        if let Some(index) = network.relays.iter().position(|relay| relay.node.node().is_drained()) {
            network.restart_relay(index);
            next_drain_ms = time_ms + 300 + entropy.generate_u64() % 35 * 20;
        }
        if time_ms == next_drain_ms {
            if drain_count == 20 {
                break;
            }
            drain_count += 1;
            let index = select_relay(&network, choices.generate_u64() as usize);
            network.relays[index].node.node_mut().start_drain(network.now);
        }
    }
    let get_missing_count =
        |event: &CallEvent| if let CallEvent::Gap { frame_count } = event { *frame_count } else { 0 };
    network.events.iter().flatten().map(get_missing_count).sum()
}

#[test]
fn video_call_loses_no_frame_if_its_new_relay_drains_too() {
    let missing_counts = Vec::from_iter((0..24).map(|seed| {
        let mut network = Network::new(5, seed);
        network.add_caller(LinkProfile { rtt_ms: 80.0, jitter_ms: (seed % 3 * 4) as f64, ..LinkProfile::default() });
        network.run_for(3000);
        count_video_call_losses(network, seed, |network, _| find_relay_index(network, CALLER))
    }));
    assert!(missing_counts.iter().all(|count| *count == 0), "missing frames by seed: {missing_counts:?}");
}

fn count_transit_call_losses(seed: u64) -> u64 {
    count_video_call_losses(create_transit_call(seed, 80.0), seed, |network, number| {
        network.relays.iter().position(|relay| relay.address == network.ranking[number % 3]).unwrap()
    })
}

#[test]
fn transit_video_call_loses_no_frame_in_a_rolling_restart_of_the_relays_of_the_reporter() {
    let missing_counts = Vec::from_iter((0..12).map(count_transit_call_losses));
    assert!(missing_counts.iter().all(|count| *count == 0), "missing frames by seed: {missing_counts:?}");
}

/// About one seed of 300 loses frames. The first four did when they were chosen, and the search outlasts a change of timing.
#[test]
#[should_panic(expected = "loses frames")]
fn no_transit_video_call_loses_a_frame_in_a_rolling_restart() {
    for seed in [1046, 1795, 1916, 2161].into_iter().chain(3000..6000) {
        assert_eq!(count_transit_call_losses(seed), 0, "seed {seed} loses frames");
    }
}

/// The reporter's standby drains, and its successor is the source's relay. That replaces the transit with a direct bridge.
#[test]
fn transit_call_loses_no_frame_when_the_reporter_reaches_the_relay_of_the_source() {
    for (seed, rtt_ms) in (0..).zip([20.0, 80.0, 160.0]) {
        let mut network = create_transit_call(seed, rtt_ms);
        let [reporter_relay, source_relay] = [LISTENER, CALLER].map(|it| find_relay_index(&network, it));
        let addresses = [reporter_relay, source_relay].map(|index| network.relays[index].address);
        // The source's proposal of a standby at the reporter's relay overtakes that of the direct path.
        let slow_link = LinkProfile { rtt_ms: 20.0, ..LinkProfile::default() };
        for direction in Direction::BOTH {
            network.parties[LISTENER].node.set_peer(addresses[1], direction, slow_link);
        }
        network.parties[CALLER].blocked_sources.retain(|address| *address != addresses[0]);
        send_frames(&mut network, 1000);
        assert_eq!(find_relay_index(&network, CALLER), source_relay, "rtt_ms {rtt_ms}");
        network.parties[LISTENER].blocked_sources.retain(|address| *address != addresses[1]);
        for relay in network.relays.iter_mut().filter(|relay| !addresses.contains(&relay.address)) {
            relay.node.node_mut().start_drain(network.now);
        }
        send_frames(&mut network, 600);
        network.run_for(2000);
        assert_eq!(count_frames(&network), [1700, 1700], "rtt_ms {rtt_ms}");
        assert_eq!(find_relay_index(&network, LISTENER), source_relay, "rtt_ms {rtt_ms}");
    }
}

/// The reporter keeps its link, and its relay replaces the transit's bridge. The frames on the longer path are overtaken.
#[test]
fn transit_call_loses_no_frame_when_the_source_moves_to_the_relay_of_the_reporter() {
    for seed in 0..4 {
        let mut network = create_transit_call(seed, 80.0);
        let [reporter_relay, source_relay] = [LISTENER, CALLER].map(|it| find_relay_index(&network, it));
        let addresses = [reporter_relay, source_relay].map(|index| network.relays[index].address);
        let slow_link = LinkProfile { rtt_ms: 120.0, ..LinkProfile::default() };
        for direction in Direction::BOTH {
            network.relays[source_relay].node.set_peer(addresses[0], direction, slow_link);
        }
        network.parties[CALLER].blocked_sources.clone_from(&network.ranking);
        network.parties[CALLER].blocked_sources.retain(|address| !addresses.contains(address));
        send_frames(&mut network, 1000);
        assert_eq!(find_relay_index(&network, CALLER), source_relay, "seed {seed}");
        network.relays[source_relay].node.node_mut().start_drain(network.now);
        send_frames(&mut network, 300);
        network.run_for(2000);
        assert_eq!(find_relay_index(&network, CALLER), reporter_relay, "seed {seed}");
        assert_eq!(count_frames(&network), [1400, 1400], "seed {seed}");
    }
}
