//! The audio of a live input whose video exceeds the uplink.

use blindrelay_client::LinkProfile;
use blindrelay_client::node::{InputMode, PublisherState};
use blindrelay_e2ee::Frame;
use blindrelay_proto::Track;

use crate::MAX_BACKLOG;
use crate::network::Network;

/// The age at which the SDK drops a live frame.
const MAX_LIVE_FRAME_AGE_MS: u64 = 300;

/// Returns how many of 1,000 audio frames reach a relay, if one task sends them in capture order with 1.9 Mbit/s of video.
fn count_delivered_audio(bandwidth_kbps: f64, seed: u64) -> usize {
    let uplink = LinkProfile { bandwidth_kbps, rtt_ms: seed as f64 * 20.0, ..LinkProfile::default() };
    let mut network = Network::new(2, uplink, seed);
    while network.publisher.node().get_status(network.now).state != PublisherState::Live {
        network.run_step(None);
    }
    let create_frame = |track, is_keyframe, length| Frame { track, is_keyframe, payload: vec![0; length].into() };
    let audio = (0..1000).map(|index| (index * 20, create_frame(Track::Audio, false, 100)));
    let video = (0..600).map(|index| (index * 100 / 3, create_frame(Track::Video, index % 30 == 0, 8000)));
    let mut inputs: Vec<(u64, Frame)> = audio.chain(video).collect();
    inputs.sort_by_key(|(capture_ms, _)| *capture_ms);
    let mut inputs = inputs.into_iter().peekable();
    for time_ms in 0..23_000 {
        network.run_step(None);
        let (now, publisher) = (network.now, network.publisher.node_mut());
        while publisher.get_input_backlog(now.instant) <= MAX_BACKLOG
            && let Some((capture_ms, frame)) = inputs.next_if(|(capture_ms, _)| *capture_ms <= time_ms)
        {
            if time_ms <= capture_ms + MAX_LIVE_FRAME_AGE_MS {
                _ = publisher.send_input(now, vec![frame.into()], InputMode::Live);
            }
        }
    }
    network.count_arrived_base_frames()
}

fn assert_audio_delivered(bandwidth_kbps: f64) {
    for seed in 0..6 {
        let frame_count = count_delivered_audio(bandwidth_kbps, seed);
        assert!(frame_count >= 990, "too little audio at {bandwidth_kbps} kbit/s, seed {seed}: {frame_count} frames");
    }
}

#[test]
fn excess_video_does_not_make_live_audio_late() {
    assert_audio_delivered(500.0);
    assert_audio_delivered(1000.0);
}

#[test]
fn excess_video_does_not_make_live_audio_late_at_200_kbps() {
    assert_audio_delivered(200.0);
}
