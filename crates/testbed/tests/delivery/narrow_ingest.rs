//! One direction of the ingest relay's link narrows, while the uplink and three other relays are unlimited.

use blindrelay_client::LinkProfile;
use blindrelay_client::node::{InputMode, ViewerEvent};
use blindrelay_e2ee::{Frame, OutgoingFrame};
use blindrelay_net::Direction;
use blindrelay_proto::Track;
use rayon::prelude::*;

use crate::MAX_BACKLOG;
use crate::known_miss::assert_bound_holds;
use crate::network::Network;

const INPUT_START_MS: u64 = 1000;
const AUDIO_INTERVAL_MS: u64 = 20;
/// Losses and rates are measured from this long after the fault.
const SETTLING_MS: u64 = 20_000;

#[derive(Clone, Copy, Debug)]
struct Case {
    /// Whether the publisher's link narrows instead of the relay's.
    impairs_publisher: bool,
    direction: Direction,
    bandwidth_kbps: f64,
    mode: InputMode,
    video_kbps: &'static [usize],
    fault_duration_ms: u64,
    /// The times after the fault at which the ingest relay drains and restarts, unless it is the impaired one.
    restart_times_ms: &'static [u64],
    /// Whether the first ingest relay drains and restarts 5 s before the fault, which then impairs its replacement.
    impairs_replacement: bool,
    /// A keyframe's length as a multiple of the mean of its 50 pictures.
    keyframe_ratio: usize,
}

const OUTBOUND_CASE: Case = Case {
    impairs_publisher: false,
    direction: Direction::Outbound,
    bandwidth_kbps: 1000.0,
    mode: InputMode::Live,
    video_kbps: &[1200],
    fault_duration_ms: 60_000,
    restart_times_ms: &[],
    impairs_replacement: false,
    keyframe_ratio: 5,
};
const INBOUND_CASE: Case = Case { direction: Direction::Inbound, fault_duration_ms: 30_000, ..OUTBOUND_CASE };
const RENDITION_CASE: Case = Case { bandwidth_kbps: 500.0, video_kbps: &[100, 300, 900], ..INBOUND_CASE };

#[derive(Debug, Default)]
struct Outcome {
    max_video_gap_ms: u64,
    /// The frames that the viewer lacks, and the rate of those that it gets, after `SETTLING_MS`.
    missing_count: u64,
    received_kbps: u64,
    /// The last time after the fault at which the impaired relay was the ingest relay.
    last_ingest_ms: u64,
    /// For how long it was, in total.
    ingest_duration_ms: u64,
}

impl Case {
    /// Returns the audio frame at `index`, and at each even `index` a picture.
    fn build_inputs(&self, index: u64) -> Vec<Vec<OutgoingFrame>> {
        let audio = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
        let is_keyframe = index.is_multiple_of(100);
        let picture = (1..).zip(self.video_kbps).map(|(rendition, kbps)| {
            let ratio = self.keyframe_ratio;
            let payload = vec![0; if is_keyframe { kbps * 5 * ratio } else { kbps * 5 * (50 - ratio) / 49 }].into();
            let mut frame = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe, payload });
            frame.rendition = rendition;
            frame
        });
        [vec![audio.into()]].into_iter().chain(index.is_multiple_of(2).then(|| picture.collect())).collect()
    }

    fn run_seed(&self, seed: u64) -> Outcome {
        let uplink = LinkProfile { rtt_ms: (seed % 3 * 10) as f64, ..LinkProfile::default() };
        let mut network = Network::new(4, uplink, seed);
        network.start_viewer(seed);
        let fault_ms = 8000 + seed * 130 % 2000;
        let (mut outcome, mut impaired_relay) = (Outcome::default(), None);
        let (mut index, mut last_video_ms, mut received_length) = (0, fault_ms, 0);
        for time_ms in 0..fault_ms + self.fault_duration_ms {
            network.run_step(None);
            let (now, publisher) = (network.now, network.publisher.node_mut());
            while INPUT_START_MS + index * AUDIO_INTERVAL_MS <= time_ms
                && (self.mode == InputMode::Live || publisher.get_backlog(now.instant) <= MAX_BACKLOG)
            {
                self.build_inputs(index)
                    .into_iter()
                    .for_each(|frames| _ = publisher.send_input(now, frames, self.mode));
                index += 1;
            }
            let relay = publisher.get_relay();
            if self.impairs_replacement && time_ms == fault_ms - 5000 {
                network.drain_relay(relay.unwrap());
            }
            if time_ms == fault_ms {
                impaired_relay = relay;
                // The queue of a token bucket with a latency of 50 ms and a burst of 5,000 bytes.
                let queue_ms = 50.0 + 40_000.0 / self.bandwidth_kbps;
                let link = LinkProfile { bandwidth_kbps: self.bandwidth_kbps, queue_ms, ..LinkProfile::default() };
                if self.impairs_publisher {
                    network.publisher.set_default(self.direction, link);
                } else {
                    network.impair_relay(relay.unwrap(), self.direction, link);
                }
            } else if time_ms > fault_ms && relay == impaired_relay {
                outcome.last_ingest_ms = time_ms - fault_ms;
                outcome.ingest_duration_ms += 1;
            } else if time_ms > fault_ms && self.restart_times_ms.contains(&(time_ms - fault_ms)) {
                network.drain_relay(relay.unwrap());
            }
            network.restart_drained_relays();
            let is_settled = time_ms >= fault_ms + SETTLING_MS;
            while let Some(event) = network.viewer.as_mut().unwrap().node_mut().poll_event() {
                match event {
                    ViewerEvent::Frame(received) => {
                        if received.frame.track == Track::Video {
                            last_video_ms = last_video_ms.max(time_ms);
                        }
                        received_length += if is_settled { received.frame.payload.len() as u64 } else { 0 };
                    }
                    ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } if is_settled => {
                        outcome.missing_count += frame_count;
                    }
                    _ => {}
                }
            }
            outcome.max_video_gap_ms = outcome.max_video_gap_ms.max(time_ms.saturating_sub(last_video_ms));
        }
        outcome.received_kbps = received_length * 8 / self.fault_duration_ms.saturating_sub(SETTLING_MS).max(1);
        outcome
    }

    fn assert_outcomes(&self, seed_count: u64, message: &str, is_expected: fn(&Outcome) -> bool) {
        let outcomes = (0..seed_count).into_par_iter().map(|seed| (seed, self.run_seed(seed)));
        let failures: Vec<_> = outcomes.filter(|(_, outcome)| !is_expected(outcome)).collect();
        assert!(failures.is_empty(), "{message} on {} seeds: {failures:?} in {self:?}", failures.len());
    }
}

#[test]
fn narrow_outbound_link_loses_no_frame_after_the_failover() {
    OUTBOUND_CASE.assert_outcomes(12, "frames are lost", |outcome| outcome.missing_count == 0);
}

#[test]
fn video_resumes_within_3_s_despite_an_outbound_link_of_100_kbps() {
    let case = Case { bandwidth_kbps: 100.0, fault_duration_ms: 12_000, ..OUTBOUND_CASE };
    case.assert_outcomes(60, "video is absent", |outcome| outcome.max_video_gap_ms <= 3000);
}

#[test]
#[should_panic(expected = "the input is throttled")]
fn narrow_inbound_link_does_not_throttle_a_blocking_input() {
    let case = Case { bandwidth_kbps: 400.0, mode: InputMode::Blocking, video_kbps: &[800], ..INBOUND_CASE };
    assert_bound_holds("the input is throttled", 0..=11, 0.0, 600.0, |seed| {
        800.0 - case.run_seed(seed).received_kbps as f64
    });
}

#[test]
fn blocking_input_returns_from_a_narrow_replacement_to_its_restarted_relay() {
    let case = Case { mode: InputMode::Blocking, video_kbps: &[800], impairs_replacement: true, ..INBOUND_CASE };
    Case { bandwidth_kbps: 400.0, ..case }
        .assert_outcomes(12, "the input is throttled", |outcome| outcome.received_kbps >= 800);
    // This media is in time before each keyframe. The narrow relay may win once more, by asking for its own copy.
    Case { bandwidth_kbps: 700.0, keyframe_ratio: 45, fault_duration_ms: 20_000, ..case }.assert_outcomes(
        12,
        "the publisher stays",
        |outcome| outcome.ingest_duration_ms <= 10_000,
    );
}

#[test]
fn publisher_leaves_an_inbound_link_that_carries_only_some_renditions() {
    RENDITION_CASE.assert_outcomes(12, "the relay is not replaced", |outcome| outcome.last_ingest_ms <= 4000);
}

#[test]
fn restart_of_another_relay_does_not_return_the_publisher_to_a_narrow_one() {
    let case = Case { restart_times_ms: &[10_000, 18_000, 26_000], fault_duration_ms: 120_000, ..RENDITION_CASE };
    case.assert_outcomes(12, "the publisher stays at the narrow relay", |outcome| {
        outcome.last_ingest_ms < 119_000 || outcome.received_kbps >= 600
    });
}

/// A viewer of the narrow relay stays there.
#[test]
#[should_panic(expected = "the highest rendition is absent")]
fn narrow_inbound_link_does_not_remove_the_highest_rendition() {
    let measure_shortfall = |seed| 900.0 - RENDITION_CASE.run_seed(seed).received_kbps as f64;
    assert_bound_holds("the highest rendition is absent", 0..=11, 0.0, 850.0, measure_shortfall);
}

#[test]
fn publisher_keeps_its_relay_if_its_uplink_carries_only_some_renditions() {
    let case = Case { impairs_publisher: true, direction: Direction::Outbound, ..RENDITION_CASE };
    case.assert_outcomes(24, "the relay is replaced", |outcome| outcome.last_ingest_ms > SETTLING_MS);
}
