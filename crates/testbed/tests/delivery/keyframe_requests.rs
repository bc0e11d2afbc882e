//! A viewer's video returns although the encoder makes keyframes only on request.

use blindrelay_client::LinkProfile;
use blindrelay_client::node::{PublisherEvent, ViewerEvent};
use blindrelay_e2ee::Frame;
use blindrelay_proto::Track;

use crate::network::{Fault, Network};

/// Runs for `duration_ms` with the faults of `prepare_step`, and returns when the viewer accepted each keyframe.
fn collect_keyframe_times(
    seed: u64,
    duration_ms: u64,
    mut prepare_step: impl FnMut(&mut Network, u64) -> Option<Fault>,
) -> Vec<u64> {
    let mut network = Network::new(4, LinkProfile::default(), seed);
    network.start_viewer(seed);
    let (mut needs_keyframe, mut times_ms) = (true, Vec::new());
    for time_ms in 0..duration_ms {
        let publisher = network.publisher.node_mut();
        while let Some(event) = publisher.poll_event() {
            needs_keyframe |= matches!(event, PublisherEvent::KeyframeRequested);
        }
        if time_ms >= 2000 && time_ms.is_multiple_of(40) {
            for (track, is_keyframe) in [(Track::Audio, false), (Track::Video, std::mem::take(&mut needs_keyframe))] {
                publisher.send_frame(network.now, Frame { track, is_keyframe, payload: vec![0; 500].into() }).unwrap();
            }
        }
        let fault = prepare_step(&mut network, time_ms);
        network.run_step(fault);
        while let Some(event) = network.viewer.as_mut().unwrap().node_mut().poll_event() {
            times_ms.extend(matches!(event, ViewerEvent::Frame(frame) if frame.frame.is_keyframe).then_some(time_ms));
        }
    }
    times_ms
}

#[test]
fn feed_requests_one_keyframe_when_its_viewer_turns_the_video_on() {
    for seed in 0..4 {
        let times_ms = collect_keyframe_times(seed, 14_000, |network, time_ms| {
            if matches!(time_ms, 4000 | 8000) {
                network.viewer.as_mut().unwrap().node_mut().set_max_rendition((time_ms == 4000).then_some(0));
            }
            None
        });
        assert!(matches!(times_ms[..], [_, 8000..8500]), "times_ms = {times_ms:?}, seed = {seed}");
    }
}

#[test]
fn viewer_requests_a_keyframe_after_frames_were_lost_before_its_relay() {
    for seed in 0..4 {
        let times_ms = collect_keyframe_times(seed, 15_000, |_, time_ms| {
            (4000..12_000).contains(&time_ms).then_some(Fault::UplinkOutage)
        });
        assert!(matches!(times_ms[..], [_, 12_000..15_000, ..]), "times_ms = {times_ms:?}, seed = {seed}");
    }
}

#[test]
fn keyframe_is_requested_soon_after_the_previous_one() {
    for seed in 0..4 {
        let times_ms = collect_keyframe_times(seed, 6000, |network, time_ms| {
            if matches!(time_ms, 2600 | 2900) {
                network.viewer.as_mut().unwrap().node_mut().set_max_rendition((time_ms == 2600).then_some(0));
            }
            None
        });
        assert!(matches!(times_ms[..], [_, 2900..3400]), "times_ms = {times_ms:?}, seed = {seed}");
    }
}
