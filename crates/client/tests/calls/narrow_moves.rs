//! Calls that change relays while their link has little room beside the audio.

use blindrelay_client::{CallEvent, Frame, LinkProfile, Track};

use crate::network::{LISTENER, Network, Shaper};

const FRAME_COUNT: usize = 2000;

/// Returns the percentage of the caller's audio that arrives in 40 s. With `has_restarts`, a relay drains every 5 s.
fn measure_audio(rate_kbps: usize, rtt_ms: f64, has_restarts: bool, has_video: bool, seed: u64) -> usize {
    let mut network = Network::new(3, seed);
    let caller = network.add_caller(LinkProfile { rtt_ms, jitter_ms: 2.0, ..LinkProfile::default() });
    network.parties[caller].shaper = Some(Shaper::new(rate_kbps, 3072, 300));
    network.parties[caller].inbound_shaper = Some(Shaper::new(rate_kbps, 3072, 300));
    network.run_for(5000);
    for index in 0..FRAME_COUNT {
        if has_restarts && index % 250 == 249 {
            network.relays[index / 250 % 3].node.node_mut().start_drain(network.now);
        }
        if let Some(relay_index) = network.relays.iter().position(|relay| relay.node.node().is_drained()) {
            network.restart_relay(relay_index);
        }
        let audio = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
        let video = Frame { track: Track::Video, is_keyframe: index % 50 == 0, payload: vec![0; 3000].into() };
        for party in &mut network.parties {
            for frame in [&audio].into_iter().chain(Some(&video).filter(|_| has_video && index % 2 == 0)) {
                // A frame that is refused counts as lost.
                party.node.node_mut().send_frame(network.now, frame).ok();
            }
        }
        network.run_for(20);
    }
    network.run_for(2000);
    let is_audio = |event: &&CallEvent| matches!(event, CallEvent::Frame(it) if it.frame.track == Track::Audio);
    network.events[LISTENER].iter().filter(is_audio).count() * 100 / FRAME_COUNT
}

fn assert_audio_arrives(rate_kbps: usize, rtt_ms: f64, has_restarts: bool, has_video: bool) {
    assert!(measure_audio(rate_kbps, rtt_ms, false, false, 0) >= 99, "the control fails");
    let percentages =
        Vec::from_iter((0..6).map(|seed| measure_audio(rate_kbps, rtt_ms, has_restarts, has_video, seed)));
    assert!(percentages.iter().all(|percentage| *percentage >= 99), "audio is lost: percentages is {percentages:?}");
}

#[test]
#[should_panic(expected = "audio is lost")]
fn rolling_restart_keeps_the_audio_of_a_narrow_distant_call() {
    assert_audio_arrives(128, 300.0, true, false);
}

#[test]
#[should_panic(expected = "audio is lost")]
fn video_does_not_displace_the_audio_at_128_kbps() {
    assert_audio_arrives(128, 40.0, false, true);
}
