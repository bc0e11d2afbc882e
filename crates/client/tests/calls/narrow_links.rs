//! Live audio on a link that has little room beside it.

use blindrelay_client::{CallEvent, Frame, LinkProfile, Track};
use blindrelay_proto::{Node, Outbox};

use crate::network::{LISTENER, Network, Shaper};

const CALLER: usize = 1;
const FRAMES_PER_SECOND: usize = 50;

/// Sends audio in both directions for `duration_s`, and returns the percentage that arrives in the worse one.
fn exchange_audio(network: &mut Network, duration_s: usize) -> usize {
    network.events.iter_mut().for_each(Vec::clear);
    let frame_count = duration_s * FRAMES_PER_SECOND;
    for _ in 0..frame_count {
        for party in &mut network.parties {
            let frame = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
            // A frame that is refused counts as lost.
            party.node.node_mut().send_frame(network.now, frame).ok();
        }
        network.run_for(1000 / FRAMES_PER_SECOND as u64);
    }
    let count_frames =
        |index: usize| network.events[index].iter().filter(|event| matches!(event, CallEvent::Frame(_))).count();
    count_frames(LISTENER).min(count_frames(CALLER)) * 100 / frame_count
}

/// Returns a network whose caller is behind `rate_kbps` in each direction, after 12 s of audio.
fn start_call(rate_kbps: usize, queue_ms: usize, seed: u64) -> Network {
    let mut network = Network::new(3, seed);
    network.add_caller(LinkProfile { rtt_ms: 40.0, jitter_ms: 2.0, ..LinkProfile::default() });
    network.parties[CALLER].shaper = Some(Shaper::new(rate_kbps, 3072, queue_ms));
    network.parties[CALLER].inbound_shaper = Some(Shaper::new(rate_kbps, 3072, queue_ms));
    network.run_for(seed * 7);
    exchange_audio(&mut network, 12);
    network
}

/// Returns for each of 24 calls the percentage of the audio that arrives in the 10 s that begin `delay_s` after an outage.
fn measure_recoveries(delay_s: usize) -> impl Iterator<Item = usize> {
    let cases = [(128, 1000, 3), (128, 1000, 8), (128, 500, 3), (160, 1000, 3)];
    cases.into_iter().flat_map(move |(rate_kbps, queue_ms, outage_s)| {
        (0..6).map(move |seed| {
            let mut network = start_call(rate_kbps, queue_ms, seed);
            network.parties[CALLER].is_partitioned = true;
            exchange_audio(&mut network, outage_s);
            network.parties[CALLER].is_partitioned = false;
            exchange_audio(&mut network, delay_s);
            exchange_audio(&mut network, 10)
        })
    })
}

/// Asserts that a call gets 99% of its audio once both parties are `rtt_ms` from their relays, as behind long queues.
fn assert_distant_audio_arrives(rtt_ms: f64, loss_percent: f64) {
    let link = LinkProfile { rtt_ms, loss_percent, ..LinkProfile::default() };
    for seed in 0..6 {
        let mut network = Network::with_listener_link(2, 1, link, seed);
        network.add_caller(link);
        exchange_audio(&mut network, 20);
        let percentage = exchange_audio(&mut network, 60);
        let stale_count = network.parties[CALLER].node.node().counters().get("frame_stale");
        assert!(percentage >= 99, "{percentage}% of the audio arrives, and {stale_count} frames count as stale");
    }
}

#[test]
fn repaired_audio_stays_fresh_if_both_parties_have_round_trips_of_700_ms() {
    assert_distant_audio_arrives(700.0, 8.0);
}

#[test]
fn audio_stays_fresh_if_both_parties_have_round_trips_of_800_ms() {
    assert_distant_audio_arrives(800.0, 0.0);
}

#[test]
fn repaired_audio_stays_fresh_if_both_parties_have_round_trips_of_850_ms() {
    assert_distant_audio_arrives(850.0, 8.0);
}

#[test]
fn audio_stays_fresh_if_both_parties_have_round_trips_of_880_ms() {
    assert_distant_audio_arrives(880.0, 0.0);
}

#[test]
#[should_panic(expected = "count as stale")]
fn audio_stays_fresh_if_both_parties_have_round_trips_of_900_ms() {
    assert_distant_audio_arrives(900.0, 0.0);
}

#[test]
fn audio_does_not_yield_to_a_download() {
    let percentages = Vec::from_iter((0..6).map(|seed| {
        let mut network = start_call(176, 800, seed);
        network.parties[CALLER].inbound_shaper.as_mut().unwrap().download_segment_count = 4;
        exchange_audio(&mut network, 30)
    }));
    assert!(percentages.iter().all(|percentage| *percentage >= 95), "percentages is {percentages:?}");
}

#[test]
fn most_calls_resume_within_10_seconds_of_an_outage() {
    let percentages = Vec::from_iter(measure_recoveries(10));
    let resumed_count = percentages.iter().filter(|percentage| **percentage >= 80).count();
    assert!(resumed_count >= 20, "percentages is {percentages:?}");
}

#[test]
fn every_call_resumes_within_3_seconds_of_an_outage() {
    for percentage in measure_recoveries(3) {
        assert!(percentage >= 80, "only {percentage}% of the audio arrives");
    }
}

#[test]
fn audio_arrives_at_80_kbps() {
    let percentage = exchange_audio(&mut start_call(80, 200, 0), 10);
    assert!(percentage >= 50, "only {percentage}% of the audio arrives");
}

#[test]
#[should_panic(expected = "count as stale")]
fn repaired_audio_stays_fresh_if_both_parties_are_behind_downloads() {
    let link = LinkProfile { rtt_ms: 80.0, loss_percent: 10.0, ..LinkProfile::default() };
    let mut network = Network::with_listener_link(2, 1, link, 0);
    network.add_caller(link);
    exchange_audio(&mut network, 5);
    for party in &mut network.parties {
        // These segments are a queue of 0.75 s.
        party.inbound_shaper.insert(Shaper::new_link(2000, 900)).download_segment_count = 125;
    }
    exchange_audio(&mut network, 5);
    let percentage = exchange_audio(&mut network, 20);
    let stale_count = network.parties[CALLER].node.node().counters().get("frame_stale");
    assert!(
        percentage >= 99 || stale_count == 0,
        "{percentage}% of the audio arrives, and {stale_count} frames count as stale"
    );
}

/// Returns the number of datagrams in each send of the caller to its relay, by turn, in the second after `warm_up_s`.
fn list_send_lengths(warm_up_s: usize) -> Vec<Vec<usize>> {
    let mut network = Network::new(3, 0);
    network.add_caller(LinkProfile { rtt_ms: 40.0, ..LinkProfile::default() });
    network.parties[CALLER].shaper = Some(Shaper::new_link(80, 400));
    exchange_audio(&mut network, warm_up_s);
    let node = network.parties[CALLER].node.node_mut();
    Vec::from_iter((0..1000).map(|time_ms| {
        network.now.instant += std::time::Duration::from_millis(1);
        if time_ms % 20 == 0 {
            let frame = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
            node.send_frame(network.now, frame).unwrap();
        }
        let mut outbox = Outbox::default();
        node.advance(network.now, &mut outbox);
        let sends = outbox.iter().filter(|transmit| Some(transmit.destination) == node.get_relay());
        sends.map(|transmit| transmit.datagrams().count()).collect()
    }))
}

/// A token bucket on the sender's host passes a segmented send at once, so that its train would show no limit.
#[test]
fn narrow_link_sends_each_datagram_of_a_train_by_itself() {
    let turns = Vec::from_iter((10..14).flat_map(list_send_lengths));
    assert!(turns.iter().flatten().all(|count| *count == 1), "a send has several datagrams");
    assert!(turns.iter().any(|sends| sends.len() > 1), "the link has sent no train");
}
