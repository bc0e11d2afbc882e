//! The `Bitrate` events of a publisher behind a narrow uplink. The trains of a token bucket arrive at the line rate.

use blindrelay_client::node::{InputMode, PublisherEvent, PublisherState};
use blindrelay_client::{LinkProfile, QueueKind};
use blindrelay_e2ee::Frame;
use blindrelay_proto::Track;

use crate::MAX_BACKLOG;
use crate::network::Network;

const UPLINK_KBPS: u64 = 1000;

/// Returns the kbit/s of each event, while an input of 1.6 Mbit/s waits for a policer with a bucket of `bucket_bytes`.
fn list_bitrates(bucket_bytes: f64, seed: u64) -> Vec<u64> {
    let bandwidth_kbps = UPLINK_KBPS as f64;
    let uplink =
        LinkProfile { bandwidth_kbps, rtt_ms: 20.0, queue: QueueKind::Policer, bucket_bytes, ..LinkProfile::default() };
    let mut network = Network::new(2, uplink, seed);
    while network.publisher.node().get_status(network.now).state != PublisherState::Live {
        network.run_step(None);
    }
    let (mut frame_count, mut bitrates) = (0, Vec::new());
    for time_ms in 0..30_000 {
        network.run_step(None);
        let (now, publisher) = (network.now, network.publisher.node_mut());
        while frame_count * 33 <= time_ms && publisher.get_backlog(now.instant) <= MAX_BACKLOG {
            let frame = Frame { track: Track::Data, is_keyframe: false, payload: vec![0; 6600].into() };
            _ = publisher.send_input(now, vec![frame.into()], InputMode::Blocking);
            frame_count += 1;
        }
        while let Some(event) = publisher.poll_event() {
            if let PublisherEvent::Bitrate { bits_per_second } = event {
                bitrates.push(bits_per_second / 1000);
            }
        }
    }
    bitrates
}

#[test]
fn later_bitrates_stay_near_the_rate_of_a_token_bucket() {
    for (bucket_bytes, seed) in
        [16_000.0, 64_000.0].into_iter().flat_map(|length| (1..=3).map(move |seed| (length, seed)))
    {
        let bitrates = list_bitrates(bucket_bytes, seed);
        let is_bounded = bitrates[1..].iter().all(|kbps| *kbps <= 2 * UPLINK_KBPS);
        let is_near = (UPLINK_KBPS / 2..=UPLINK_KBPS * 5 / 4).contains(bitrates.last().unwrap());
        assert!(is_bounded && is_near, "bucket_bytes is {bucket_bytes}, and the bitrates are {bitrates:?}");
    }
}

#[test]
fn first_bitrate_fits_the_uplink() {
    for (bucket_bytes, seed) in [(16_000.0, 1), (16_000.0, 2), (64_000.0, 1), (64_000.0, 2)] {
        let kbps = list_bitrates(bucket_bytes, seed)[0];
        assert!((UPLINK_KBPS / 4..=UPLINK_KBPS).contains(&kbps), "the first bitrate is {kbps} kbit/s");
    }
}

/// Sends 60 s of live audio and video whose payloads add up to the last event. Returns the percentage of the pictures
/// after the first 15 s that reach a relay, and the kbit/s of the last event.
fn follow_bitrate(uplink: LinkProfile, seed: u64) -> (usize, usize) {
    const PICTURE_COUNT: usize = 1500;
    // `first_bitrate_fits_the_uplink` covers the start.
    const START_INDEX: usize = 375;
    let count_pictures =
        |network: &Network| network.count_arrived_frames() as usize - network.count_arrived_base_frames();
    let mut network = Network::new(1, uplink, seed);
    while network.publisher.node().get_status(network.now).state != PublisherState::Live {
        network.run_step(None);
    }
    let (mut kbps, mut needs_keyframe, mut start_count) = (200, false, 0);
    for index in 0..PICTURE_COUNT {
        if index == START_INDEX {
            start_count = count_pictures(&network);
        }
        while let Some(event) = network.publisher.node_mut().poll_event() {
            needs_keyframe |= matches!(event, PublisherEvent::KeyframeRequested);
            if let PublisherEvent::Bitrate { bits_per_second } = event {
                kbps = bits_per_second as usize / 1000;
            }
        }
        let is_keyframe = std::mem::take(&mut needs_keyframe) || index.is_multiple_of(25);
        let audio = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
        let payload = vec![0; (kbps * 5).saturating_sub(2 * audio.payload.len())].into();
        let picture = Frame { track: Track::Video, is_keyframe, payload };
        for frames in [vec![audio.clone().into(), picture.into()], vec![audio.into()]] {
            _ = network.publisher.node_mut().send_input(network.now, frames, InputMode::Live);
            (0..20).for_each(|_| network.run_step(None));
        }
    }
    (0..1000).for_each(|_| network.run_step(None));
    ((count_pictures(&network) - start_count) * 100 / (PICTURE_COUNT - START_INDEX), kbps)
}

#[test]
fn video_at_the_reported_rate_fits_a_narrow_uplink() {
    for (rate_kbps, seed) in [300, 500, 1000].into_iter().flat_map(|rate| (1..=3).map(move |seed| (rate, seed))) {
        let uplink =
            LinkProfile { bandwidth_kbps: rate_kbps as f64, rtt_ms: 20.0 * seed as f64, ..LinkProfile::default() };
        let (arrived_percent, kbps) = follow_bitrate(uplink, seed);
        let is_expected = arrived_percent >= 99 && kbps >= rate_kbps * 45 / 100;
        assert!(is_expected, "{arrived_percent}% arrived at {kbps} of {rate_kbps} kbit/s");
    }
}
