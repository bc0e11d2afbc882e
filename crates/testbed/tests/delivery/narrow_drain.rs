//! A viewer's planned move over a link that carries the stream once, but not twice.

use blindrelay_client::node::ViewerEvent;
use blindrelay_e2ee::Frame;
use blindrelay_net::impairment::{Direction, LinkProfile};
use blindrelay_proto::Track;
use rayon::prelude::*;

use crate::network::Network;

const DRAIN_TIME_MS: u64 = 12_000;

/// Returns how many frames of a stream of 1.2 Mbit/s the viewer reports as missing after its relay begins to drain.
fn count_missing_frames(bandwidth_kbps: f64, seed: u64) -> u64 {
    let mut network = Network::new(4, LinkProfile::default(), seed);
    network.start_viewer(seed);
    let link = LinkProfile { bandwidth_kbps, queue_ms: 200.0, rtt_ms: 40.0, ..LinkProfile::default() };
    Direction::BOTH.into_iter().for_each(|direction| network.viewer.as_mut().unwrap().set_default(direction, link));
    let drain_time_ms = DRAIN_TIME_MS + seed * 83 % 2000;
    let (mut missing_count, mut drained_relay) = (0, None);
    for time_ms in 0..DRAIN_TIME_MS + 10_000 {
        let is_keyframe = time_ms.is_multiple_of(2000);
        let inputs =
            [(20, Track::Audio, false, 80), (40, Track::Video, is_keyframe, if is_keyframe { 40_000 } else { 5200 })];
        for (interval_ms, track, is_keyframe, length) in inputs {
            if time_ms >= 4000 && time_ms.is_multiple_of(interval_ms) {
                let frame = Frame { track, is_keyframe, payload: vec![0; length].into() };
                network.publisher.node_mut().send_frame(network.now, &frame).unwrap();
            }
        }
        if time_ms == drain_time_ms {
            drained_relay = network.viewer.as_ref().unwrap().node().get_relay();
            network.drain_relay(drained_relay.unwrap());
            missing_count = 0;
        }
        network.run_step(None);
        while let Some(event) = network.viewer.as_mut().unwrap().node_mut().poll_event() {
            if let ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } = event {
                missing_count += frame_count;
            }
        }
    }
    assert_ne!(network.viewer.unwrap().node().get_relay(), drained_relay);
    missing_count
}

fn assert_lossless_moves(bandwidth_kbps: f64) {
    let missing_counts: Vec<_> =
        (0..48).into_par_iter().map(|seed| count_missing_frames(bandwidth_kbps, seed)).collect();
    assert!(missing_counts.iter().all(|count| *count == 0), "planned moves lose frames: {missing_counts:?}");
}

#[test]
fn drain_loses_no_frame_on_a_link_with_room_for_two_copies() {
    assert_lossless_moves(10_000.0);
}

#[test]
fn drain_loses_no_frame_on_a_link_with_room_for_one_copy() {
    assert_lossless_moves(2000.0);
}

#[test]
#[should_panic(expected = "a planned move loses frames")]
fn drain_loses_no_frame_on_a_link_that_barely_carries_one_copy() {
    crate::known_miss::assert_bound_holds("a planned move loses frames", 0..=199, 0.0, 350.0, |seed| {
        count_missing_frames(1400.0, seed) as f64
    });
}
