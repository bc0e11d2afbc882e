//! An unpaced source on a lossless link loses no frame when a process is not scheduled for a moment.

use std::time::Duration;

use blindrelay_client::{CallEvent, Frame, LinkProfile, OutgoingFrame, Track};
use blindrelay_proto::Entropy;

use crate::network::{LISTENER, Network};

const FRAME_COUNT: usize = 250;
/// The backlog up to which the SDK accepts frames.
const MAX_BACKLOG: Duration = Duration::from_millis(500);

/// Returns how many frames the listener accepts, and how many it rejects for their age, while random sets of
/// processes stall for up to `max_stall_ms`, about twice a second.
fn count_delivered_frames(seed: u64, max_stall_ms: u64) -> (usize, usize) {
    let (mut network, mut entropy) = (Network::new(1, seed), Entropy::from_seed(seed));
    let source = network.add_caller(LinkProfile { bandwidth_kbps: 1600.0, ..Default::default() });
    while !network.events[source].iter().any(|event| matches!(event, CallEvent::RelayChanged { .. })) {
        network.run_for(1);
    }
    let frame = Frame { track: Track::Data, is_keyframe: false, payload: vec![0; 4000].into() };
    let mut sent_count = 0;
    let mut run_for = |network: &mut Network, duration_ms| {
        for _ in 0..duration_ms {
            while !network.parties[source].is_suspended
                && sent_count < FRAME_COUNT
                && network.offer_frame(source, &frame)
            {
                sent_count += 1;
            }
            network.run_for(1);
        }
    };
    let end = network.now.instant + Duration::from_secs(20);
    while network.now.instant < end {
        let stall = (1 + entropy.generate_u64() % 7, entropy.generate_u64() % max_stall_ms);
        for (process_mask, duration_ms) in [(0, 20 + entropy.generate_u64() % 800), stall] {
            network.relays[0].is_suspended = process_mask & 1 != 0;
            network.parties[LISTENER].is_suspended = process_mask & 2 != 0;
            network.parties[source].is_suspended = process_mask & 4 != 0;
            run_for(&mut network, duration_ms);
        }
    }
    let accepted_count = network.events[LISTENER].iter().filter(|event| matches!(event, CallEvent::Frame(_))).count();
    (accepted_count, network.parties[LISTENER].node.node().counters().get("frame_stale") as usize)
}

#[test]
fn short_stalls_cost_an_unpaced_source_no_frame() {
    for seed in 0..100 {
        assert_eq!(count_delivered_frames(seed, 60), (FRAME_COUNT, 0), "seed {seed}");
    }
}

#[test]
fn links_repair_the_overflow_that_follows_a_long_stall() {
    for seed in 0..60 {
        assert_eq!(count_delivered_frames(seed, 400).0, FRAME_COUNT, "seed {seed}");
    }
}

/// After a stall the link can overestimate its rate.
#[test]
fn long_stalls_make_no_frame_stale() {
    const THREAD_COUNT: usize = 4;
    let run_seeds = |first_seed| {
        for seed in (first_seed..2000).step_by(THREAD_COUNT) {
            assert_eq!(count_delivered_frames(seed, 400).1, 0, "seed {seed}: frames arrived too late");
        }
    };
    std::thread::scope(|scope| {
        for first_seed in 0..THREAD_COUNT as u64 {
            scope.spawn(move || run_seeds(first_seed));
        }
    });
}

/// A new link overestimates such a path too.
#[test]
fn unpaced_source_loses_no_frame_at_the_start_of_a_narrow_link() {
    for seed in 0..60 {
        let link = LinkProfile {
            bandwidth_kbps: (150 + seed * 15) as f64,
            rtt_ms: (seed % 4 * 50) as f64,
            ..Default::default()
        };
        assert_eq!(count_transferred_frames(link, seed, 60), 60, "seed {seed}");
    }
}

#[test]
fn unpaced_source_loses_no_frame_on_a_narrow_or_distant_link() {
    for rtt_ms in [20.0, 200.0, 450.0, 600.0] {
        for bandwidth_kbps in [100.0, 150.0, 200.0, 500.0, 1000.0] {
            let link = LinkProfile { bandwidth_kbps, rtt_ms, ..Default::default() };
            assert_eq!(count_transferred_frames(link, 2, 100), 100, "{bandwidth_kbps} kbit/s, {rtt_ms} ms");
        }
    }
}

#[test]
fn unpaced_source_loses_no_frame_on_a_distant_link_with_a_short_queue() {
    for bandwidth_kbps in [300.0, 500.0, 1000.0] {
        let link = LinkProfile { bandwidth_kbps, rtt_ms: 600.0, queue_ms: 60.0, ..Default::default() };
        assert_eq!(count_transferred_frames(link, 3, 100), 100, "frames were lost behind the short queue");
    }
}

/// Returns how many of `frame_count` data frames of an unpaced source behind `link` the listener accepts.
fn count_transferred_frames(link: LinkProfile, seed: u64, frame_count: usize) -> usize {
    let mut network = Network::new(1, seed);
    let source = network.add_caller(link);
    while !network.events[source].iter().any(|event| matches!(event, CallEvent::RelayChanged { .. })) {
        network.run_for(1);
    }
    let frame = Frame { track: Track::Data, is_keyframe: false, payload: vec![0; 4000].into() };
    for _ in 0..frame_count {
        while !network.offer_frame(source, &frame) {
            network.run_for(1);
        }
    }
    network.wait_for_receipts(source, 20_000);
    network.events[LISTENER].iter().filter(|event| matches!(event, CallEvent::Frame(_))).count()
}

#[test]
fn padding_counts_in_the_backlog() {
    let mut network = Network::new(1, 0);
    let source = network.add_caller(LinkProfile { bandwidth_kbps: 500.0, ..Default::default() });
    network.run_for(2000);
    let mut frame = OutgoingFrame::from(Frame { track: Track::Data, is_keyframe: false, payload: vec![0; 20].into() });
    frame.padded_length = 2000;
    for _ in 0..200 {
        while !network.offer_frame(source, frame.clone()) {
            network.run_for(1);
        }
    }
    network.run_for(3000);
    assert_eq!(network.events[LISTENER].iter().filter(|event| matches!(event, CallEvent::Frame(_))).count(), 200);
}

#[test]
fn video_that_a_narrow_link_omits_does_not_block_the_audio() {
    let mut network = Network::new(1, 0);
    let source = network.add_caller(LinkProfile { bandwidth_kbps: 200.0, ..Default::default() });
    network.run_for(2000);
    let mut blocked_count = 0;
    for index in 0..1000 {
        let (now, node) = (network.now, network.parties[source].node.node_mut());
        let picture = Frame { track: Track::Video, is_keyframe: index % 100 == 0, payload: vec![0; 4500].into() };
        node.send_frame(now, picture).unwrap();
        blocked_count += usize::from(index >= 250 && node.get_backlog(now.instant) > MAX_BACKLOG);
        node.send_frame(now, Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() }).unwrap();
        network.run_for(20);
    }
    assert!(blocked_count <= 7, "{blocked_count} of 750 audio frames had to wait");
}
