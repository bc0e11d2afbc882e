//! A caller whose encoder follows the `Bitrate` events.

use blindrelay_client::node::CallEvent;
use blindrelay_client::{Frame, LinkProfile, Track};

use crate::network::{LISTENER, Network, Shaper};

const AUDIO_LENGTH: usize = 80;
const PACKET_LENGTH: usize = 1600;
const PICTURE_COUNT: usize = 1500;
const PICTURES_PER_SECOND: usize = 25;

#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    /// A drop-tail queue at the caller.
    Link,
    /// A token bucket of this many bytes behind the caller.
    UplinkShaper(usize),
    /// A token bucket of this many bytes before the listener.
    DownlinkShaper(usize),
    /// A token bucket of one packet behind the caller, for the first 10 s.
    TemporaryShaper,
}

#[derive(Debug)]
struct Outcome {
    received_percent: usize,
    /// The mean rate of the payloads that arrived.
    received_kbps: usize,
    /// The second and the kbit/s of each event.
    bitrates: Vec<(usize, usize)>,
}

/// Sends audio and video whose payloads add up to the last event. A keyframe has `keyframe_ratio` times a picture's length.
fn run_call(bottleneck: Bottleneck, rate_kbps: usize, keyframe_ratio: usize, seed: u64) -> Outcome {
    let mut network = Network::new(1, seed);
    let bandwidth_kbps = if matches!(bottleneck, Bottleneck::Link) { rate_kbps as f64 } else { 0.0 };
    let caller =
        network.add_caller(LinkProfile { bandwidth_kbps, rtt_ms: 20.0 * seed as f64, ..LinkProfile::default() });
    let create_shaper = |bucket_length| {
        Some(Shaper::new(rate_kbps, bucket_length, if bucket_length > PACKET_LENGTH { 0 } else { 170 }))
    };
    match bottleneck {
        Bottleneck::Link => {}
        Bottleneck::TemporaryShaper => network.parties[caller].shaper = create_shaper(PACKET_LENGTH),
        Bottleneck::UplinkShaper(length) => network.parties[caller].shaper = create_shaper(length),
        Bottleneck::DownlinkShaper(length) => network.parties[LISTENER].inbound_shaper = create_shaper(length),
    }
    network.run_for(1500);
    let (mut kbps, mut needs_keyframe, mut bitrates) = (200, false, Vec::new());
    for index in 0..PICTURE_COUNT {
        if matches!(bottleneck, Bottleneck::TemporaryShaper) && index == 10 * PICTURES_PER_SECOND {
            network.parties[caller].shaper = None;
        }
        for event in network.events[caller].drain(..) {
            needs_keyframe |= matches!(event, CallEvent::KeyframeRequested);
            if let CallEvent::Bitrate { bits_per_second } = event {
                kbps = bits_per_second as usize / 1000;
                bitrates.push((index / PICTURES_PER_SECOND, kbps));
            }
        }
        let is_keyframe = std::mem::take(&mut needs_keyframe) || index.is_multiple_of(PICTURES_PER_SECOND);
        let video_rate = (kbps.min(4000) * 125).saturating_sub(2 * PICTURES_PER_SECOND * AUDIO_LENGTH);
        let picture_length =
            video_rate / (PICTURES_PER_SECOND + keyframe_ratio - 1) * if is_keyframe { keyframe_ratio } else { 1 };
        for (track, length, wait_ms) in
            [(Track::Audio, AUDIO_LENGTH, 0), (Track::Video, picture_length, 20), (Track::Audio, AUDIO_LENGTH, 20)]
        {
            let frame =
                Frame { track, is_keyframe: is_keyframe && track == Track::Video, payload: vec![0; length].into() };
            network.parties[caller].node.node_mut().send_frame(network.now, frame).unwrap();
            network.run_for(wait_ms);
        }
    }
    network.run_for(1000);
    let (mut picture_count, mut received_length) = (0, 0);
    for event in &network.events[LISTENER] {
        if let CallEvent::Frame(received) = event {
            picture_count += usize::from(received.frame.track == Track::Video);
            received_length += received.frame.payload.len();
        }
    }
    let received_kbps = received_length / 125 / (PICTURE_COUNT / PICTURES_PER_SECOND);
    Outcome { received_percent: picture_count * 100 / PICTURE_COUNT, received_kbps, bitrates }
}

#[test]
fn video_at_the_reported_rate_fits_a_narrow_link() {
    for (rate_kbps, keyframe_ratio) in [(300, 1), (500, 1), (500, 5), (1000, 5)] {
        for seed in 1..=3 {
            let outcome = run_call(Bottleneck::Link, rate_kbps, keyframe_ratio, seed);
            let is_expected = outcome.received_percent >= 95 && outcome.received_kbps >= rate_kbps * 45 / 100;
            assert!(is_expected, "rate_kbps is {rate_kbps}: {outcome:?}");
        }
    }
}

#[test]
fn later_bitrates_stay_below_the_rate_of_a_token_bucket() {
    for bottleneck in [
        Bottleneck::UplinkShaper(PACKET_LENGTH),
        Bottleneck::UplinkShaper(16_000),
        Bottleneck::DownlinkShaper(PACKET_LENGTH),
    ] {
        for seed in 1..=3 {
            let outcome = run_call(bottleneck, 500, 1, seed);
            let is_bounded = outcome.bitrates.iter().all(|(second, kbps)| *second < 8 || *kbps <= 500);
            assert!(is_bounded && outcome.received_percent >= 90, "{bottleneck:?}: {outcome:?}");
        }
    }
}

/// The encoder starts at 200 kbit/s.
#[test]
fn first_bitrate_is_the_measured_throughput() {
    for bottleneck in [Bottleneck::Link, Bottleneck::UplinkShaper(16_000), Bottleneck::DownlinkShaper(16_000)] {
        let outcome = run_call(bottleneck, 500, 1, 1);
        let is_bounded = outcome.bitrates.iter().all(|(_, kbps)| *kbps <= 2 * 500);
        assert!((150..=250).contains(&outcome.bitrates[0].1) && is_bounded, "{bottleneck:?}: {outcome:?}");
    }
}

#[test]
fn bitrate_grows_on_a_wide_link() {
    for keyframe_ratio in [1, 5] {
        let outcome = run_call(Bottleneck::Link, 10_000, keyframe_ratio, 1);
        assert!(outcome.received_percent == 100 && outcome.received_kbps >= 3000, "{outcome:?}");
    }
}

fn check_recovery(keyframe_ratio: usize) {
    let outcome = run_call(Bottleneck::TemporaryShaper, 500, keyframe_ratio, 1);
    assert!(outcome.bitrates.last().unwrap().1 >= 1000, "the bitrate stays low: {outcome:?}");
}

#[test]
fn bitrate_recovers_after_a_bottleneck() {
    check_recovery(5);
}

#[test]
#[should_panic(expected = "the bitrate stays low")]
fn bitrate_recovers_without_large_keyframes() {
    check_recovery(1);
}

#[test]
#[should_panic(expected = "pictures are lost")]
fn large_keyframes_at_the_reported_rate_fit_a_token_bucket() {
    for seed in 1..=10 {
        let outcome = run_call(Bottleneck::UplinkShaper(16_000), 500, 5, seed);
        assert!(outcome.received_percent >= 90, "pictures are lost: {outcome:?}");
    }
}
