//! Each frame from a viewer's first one on is accepted or is in exactly one gap, and the viewer's states are true.

use std::ops::Range;

use blindrelay_client::LinkProfile;
use blindrelay_client::node::{InputMode, ViewerEvent, ViewerState};
use blindrelay_e2ee::{Frame, OutgoingFrame};
use blindrelay_net::Direction;
use blindrelay_proto::Track;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::check_seeds;
use crate::network::{Fault, Network};

const INPUT_PERIOD_MS: Range<u64> = 2000..12_000;
const INPUT_INTERVAL_MS: u64 = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Stop {
    #[default]
    SignedEnd,
    /// The publisher stalls for good, after a viewer without an outage has had its last bundle.
    PublisherCrash,
    /// The viewer leaves at the end of the input.
    Leave,
}

#[derive(Debug, Default)]
struct Case {
    seed: u64,
    lacks_audio: bool,
    extra_rendition_count: u8,
    /// Whether the viewer takes rendition 1, which has only every second picture.
    has_mixed_frame_rates: bool,
    first_keyframe_ms: u64,
    link: LinkProfile,
    /// When the link is too slow for video.
    slow_period_ms: Range<u64>,
    /// The link's rate in that period, if it is not 250 kbit/s.
    slow_kbps: Option<f64>,
    outage_ms: Range<u64>,
    stall_ms: Range<u64>,
    declined_period_ms: Range<u64>,
    /// When the input pauses, between the signed end of one publisher and the first frame of the next.
    restart_period_ms: Range<u64>,
    stop: Stop,
    /// How much longer the viewer stays after the publisher has stopped.
    extra_wait_ms: u64,
}

#[derive(Default)]
struct Outcome {
    /// The input times of the frames that were meant for the viewer, and of those that it accepted.
    sent_times_ms: Vec<u64>,
    accepted_times_ms: Vec<u64>,
    missing_count: usize,
    states: Vec<ViewerState>,
}

impl Case {
    fn generate(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let stop = *[Stop::SignedEnd, Stop::PublisherCrash, Stop::Leave].choose(random).unwrap();
        let mut generate_period = |max_end_ms: u64| {
            let start_ms = random.random_range(4000..11_000);
            if random.random() { start_ms..max_end_ms.min(start_ms + random.random_range(50..8000)) } else { 0..0 }
        };
        let max_fault_end_ms = if stop == Stop::PublisherCrash { 9000 } else { u64::MAX };
        Self {
            slow_period_ms: generate_period(u64::MAX),
            outage_ms: generate_period(max_fault_end_ms),
            stall_ms: generate_period(9000),
            seed,
            lacks_audio: random.random_ratio(1, 4),
            extra_rendition_count: random.random_range(0..3),
            link: LinkProfile {
                loss_percent: *[0.0, 2.0, 10.0].choose(random).unwrap(),
                rtt_ms: random.random_range(0.0..200.0),
                ..LinkProfile::default()
            },
            stop,
            ..Self::default()
        }
    }

    /// Returns the renditions of a picture or an audio frame, alternately. Each payload starts with `time_ms`.
    fn build_input(&self, time_ms: u64) -> Vec<OutgoingFrame> {
        let index = time_ms / INPUT_INTERVAL_MS;
        let build_frame = |track, rendition: u8, word_count: usize| {
            let is_keyframe = track == Track::Video && index.is_multiple_of(20) && time_ms >= self.first_keyframe_ms;
            let payload = time_ms.to_le_bytes().repeat(word_count * usize::from(rendition)).into();
            let mut frame = OutgoingFrame::from(Frame { track, is_keyframe, payload });
            frame.rendition = rendition;
            frame
        };
        if index % 2 == 1 {
            return Vec::from_iter((!self.lacks_audio).then(|| build_frame(Track::Audio, 1, 10)));
        }
        let lowest_rendition = 1 + u8::from(self.has_mixed_frame_rates && index % 4 == 2);
        (lowest_rendition..=1 + self.extra_rendition_count)
            .map(|number| build_frame(Track::Video, number, 400))
            .collect()
    }

    fn run_viewer(&self) -> Outcome {
        let mut network = Network::new(2, LinkProfile::default(), self.seed);
        network.start_viewer(self.seed);
        let mut outcome = Outcome::default();
        let leave_ms = INPUT_PERIOD_MS.end + if self.stop == Stop::Leave { 0 } else { 20_000 + self.extra_wait_ms };
        for time_ms in 0..=leave_ms {
            let (now, publisher) = (network.now, network.publisher.node_mut());
            if self.restart_period_ms.contains(&time_ms) {
                match time_ms - self.restart_period_ms.start {
                    0 => publisher.stop(now),
                    300 => network.restart_publisher(self.seed + 1000),
                    _ => {}
                }
            } else if INPUT_PERIOD_MS.contains(&time_ms) && time_ms.is_multiple_of(INPUT_INTERVAL_MS) {
                let frames = self.build_input(time_ms);
                if let Some(frame) = frames.first() {
                    outcome.sent_times_ms.extend((frame.rendition == 1).then_some(time_ms));
                    publisher.send_input(now, frames, InputMode::Live).unwrap();
                }
            } else if time_ms == INPUT_PERIOD_MS.end && self.stop == Stop::SignedEnd {
                publisher.stop(now);
            }
            let viewer = network.viewer.as_mut().unwrap();
            if [0, self.slow_period_ms.start, self.slow_period_ms.end].contains(&time_ms) {
                let is_slow = self.slow_period_ms.contains(&time_ms);
                let bandwidth_kbps = self.slow_kbps.unwrap_or(250.0);
                let link = if is_slow { LinkProfile { bandwidth_kbps, ..self.link } } else { self.link };
                Direction::BOTH.into_iter().for_each(|direction| viewer.set_default(direction, link));
            }
            let viewer = viewer.node_mut();
            if [0, self.declined_period_ms.start, self.declined_period_ms.end].contains(&time_ms) {
                let is_declined = self.declined_period_ms.contains(&time_ms);
                viewer.set_max_rendition(is_declined.then_some(0).or(self.has_mixed_frame_rates.then_some(1)));
            }
            if time_ms == leave_ms {
                viewer.leave(now);
            }
            std::iter::from_fn(|| viewer.poll_event()).for_each(|event| outcome.record_event(event));
            let faults = [
                (self.stall_ms.contains(&time_ms), Fault::ViewerStall),
                (self.outage_ms.contains(&time_ms), Fault::ViewerOutage),
                (self.stop == Stop::PublisherCrash && time_ms > INPUT_PERIOD_MS.end + 5000, Fault::PublisherStall),
            ];
            network.run_step(faults.into_iter().find_map(|(is_active, fault)| is_active.then_some(fault)));
        }
        outcome
    }

    fn check_sum(&self) -> Outcome {
        let outcome = self.run_viewer();
        let Outcome { sent_times_ms, accepted_times_ms, missing_count, states } = &outcome;
        let count_sent_frames =
            |end_ms| sent_times_ms.iter().filter(|time_ms| (accepted_times_ms[0]..=end_ms).contains(*time_ms)).count();
        // A viewer that leaves cannot know of the frames that are on their way.
        let known_ms = if self.stop == Stop::Leave { *accepted_times_ms.last().unwrap() } else { u64::MAX };
        let expected_range = count_sent_frames(known_ms)..=count_sent_frames(u64::MAX);
        let sum = accepted_times_ms.len() + missing_count;
        assert!(expected_range.contains(&sum), "{sum} is not in {expected_range:?}: {states:?} in {self:?}");
        let has_ended = states[states.len() - 2] == ViewerState::BroadcastEnded;
        assert_eq!(has_ended, self.stop == Stop::SignedEnd, "{states:?} in {self:?}");
        outcome
    }
}

impl Outcome {
    fn record_event(&mut self, event: ViewerEvent) {
        match event {
            ViewerEvent::Frame(received) => {
                self.accepted_times_ms.push(u64::from_le_bytes(*received.frame.payload.first_chunk().unwrap()));
            }
            ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } => {
                self.missing_count += frame_count as usize;
            }
            ViewerEvent::State(state) => self.states.push(state),
            _ => {}
        }
    }
}

#[test]
fn each_frame_is_accepted_or_is_in_one_gap() {
    check_seeds(|seed| _ = Case::generate(seed).check_sum());
}

#[test]
fn end_is_reported_after_an_outage_longer_than_the_freshness_window() {
    Case { outage_ms: 11_500..22_500, ..Case::default() }.check_sum();
    Case { outage_ms: 11_500..100_000, extra_wait_ms: 80_000, ..Case::default() }.check_sum();
}

#[test]
fn end_is_reported_on_a_link_that_is_too_slow_for_the_audio() {
    check_seeds(|seed| {
        let link = LinkProfile { queue_ms: 100.0, ..LinkProfile::default() };
        let slow_kbps = Some(20.0 + (seed % 40) as f64);
        Case { seed, link, slow_kbps, slow_period_ms: 4000..u64::MAX, ..Case::default() }.check_sum();
    });
}

#[test]
fn frames_before_an_end_are_counted_after_an_outage_that_spans_the_next_start() {
    for (seed, end_ms) in (0..8).zip([8000, 10_500].into_iter().cycle()) {
        let restart_period_ms = 6000..7600;
        Case { seed, restart_period_ms: restart_period_ms.clone(), outage_ms: 4500..end_ms, ..Case::default() }
            .check_sum();
        Case { seed, restart_period_ms, stall_ms: 4500..end_ms, ..Case::default() }.check_sum();
    }
}

#[test]
fn outage_after_the_end_is_reported() {
    let states = Case { outage_ms: 14_000..24_000, ..Case::default() }.check_sum().states;
    let expected_states = [ViewerState::BroadcastEnded, ViewerState::Reconnecting, ViewerState::BroadcastEnded];
    assert!(states[..states.len() - 1].ends_with(&expected_states), "{states:?}");
}

#[test]
fn declined_video_is_neither_missing_nor_a_slow_link() {
    for declined_period_ms in [4000..8100, 4000..u64::MAX] {
        let outcome = Case { declined_period_ms, ..Case::default() }.run_viewer();
        assert!(outcome.accepted_times_ms.len() + 90 < outcome.sent_times_ms.len());
        assert_eq!((outcome.missing_count, outcome.states.contains(&ViewerState::AudioOnly)), (0, false));
    }
}

#[test]
fn picture_of_only_another_rendition_is_no_omission() {
    let outcome = Case { extra_rendition_count: 1, has_mixed_frame_rates: true, ..Case::default() }.check_sum();
    assert_eq!((outcome.missing_count, outcome.states.contains(&ViewerState::AudioOnly)), (0, false));
}

#[test]
fn wait_for_the_first_keyframe_is_no_slow_link() {
    let states = Case { first_keyframe_ms: 9000, ..Case::default() }.check_sum().states;
    assert!(!states.contains(&ViewerState::AudioOnly), "{states:?}");
}

#[test]
fn slow_link_without_audio_is_no_pause() {
    let case = Case { lacks_audio: true, slow_period_ms: 4000..u64::MAX, stop: Stop::Leave, ..Case::default() };
    let Outcome { states, missing_count, .. } = case.check_sum();
    assert_eq!(states[states.len() - 2], ViewerState::AudioOnly, "{states:?}");
    assert!(missing_count > 150, "{missing_count}");
}

/// A relay without viewers fetches a backfill, which can begin between two keyframes.
#[test]
fn first_viewer_of_a_relay_starts_at_a_keyframe_and_misses_nothing() {
    for seed in 0..24 {
        let mut network = Network::new(6, LinkProfile::default(), seed);
        let (join_ms, mut outcome) = (6100 + seed * 50, Outcome::default());
        for time_ms in 0..join_ms + 2000 {
            if INPUT_PERIOD_MS.contains(&time_ms) && time_ms.is_multiple_of(INPUT_INTERVAL_MS) {
                let track = if time_ms.is_multiple_of(2 * INPUT_INTERVAL_MS) { Track::Video } else { Track::Audio };
                let payload = time_ms.to_le_bytes().repeat(40).into();
                let frame = Frame { track, is_keyframe: time_ms.is_multiple_of(2000), payload };
                network.publisher.node_mut().send_frame(network.now, &frame).unwrap();
            }
            if time_ms == join_ms {
                network.start_viewer(seed);
            }
            network.run_step(None);
        }
        let viewer = network.viewer.as_mut().unwrap().node_mut();
        std::iter::from_fn(|| viewer.poll_event()).for_each(|event| outcome.record_event(event));
        assert_eq!((outcome.accepted_times_ms[0], outcome.missing_count), (6000, 0), "seed {seed}");
    }
}

/// Cuts the viewer's relay off `lead_ms` before the publisher stops, and asserts that the viewer reports the end within 3 s.
fn assert_end_after_partition(lead_ms: u64) {
    const STOP_TIME_MS: u64 = 7000;
    let mut partition_count = 0;
    for seed in 0..8 {
        // A fourth relay would have no viewer, and would greet with `Supply::Complete` and fetch the end.
        let mut network = Network::new(3, LinkProfile::default(), seed);
        network.start_viewer(seed);
        let mut fault = None;
        for time_ms in 0..STOP_TIME_MS + 3000 {
            let publisher = network.publisher.node_mut();
            if (INPUT_PERIOD_MS.start..STOP_TIME_MS).contains(&time_ms) && time_ms.is_multiple_of(INPUT_INTERVAL_MS) {
                let frame = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
                publisher.send_frame(network.now, &frame).unwrap();
            }
            if time_ms == STOP_TIME_MS - lead_ms {
                let relay_address = network.viewer.as_ref().unwrap().node().get_relay();
                fault = relay_address.filter(|_| relay_address != publisher.get_relay()).map(Fault::RelayPartition);
            } else if time_ms == STOP_TIME_MS {
                publisher.stop(network.now);
            }
            network.run_step(fault);
        }
        partition_count += usize::from(fault.is_some());
        let viewer = network.viewer.as_mut().unwrap().node_mut();
        let has_ended = std::iter::from_fn(|| viewer.poll_event())
            .any(|event| matches!(event, ViewerEvent::State(ViewerState::BroadcastEnded)));
        assert!(has_ended, "the viewer did not report the end with seed {seed} and fault {fault:?}");
    }
    assert!(partition_count > 0, "every viewer used the ingest relay");
}

#[test]
fn viewer_whose_relay_is_cut_off_2_s_before_the_end_reports_it() {
    assert_end_after_partition(2000);
}

#[test]
fn viewer_whose_relay_is_cut_off_100_ms_before_the_end_reports_it() {
    assert_end_after_partition(100);
}

#[test]
fn status_counts_a_viewer_once_while_it_tries_other_relays() {
    for seed in 0..8 {
        let mut network = Network::new(6, LinkProfile::default(), seed);
        network.start_viewer(seed);
        (0..4000).for_each(|_| network.run_step(None));
        let relay_address = network.viewer.as_ref().unwrap().node().get_relay().unwrap();
        let fault = if seed % 2 == 0 { Fault::PublisherStall } else { Fault::RelayPartition(relay_address) };
        let mut wrong_count_ms = 0;
        for _ in 0..8000 {
            network.run_step(Some(fault));
            wrong_count_ms += u32::from(network.count_viewers() != 1);
        }
        // The messages of a failover reach the two relays at different times.
        assert!(wrong_count_ms <= 100, "the count was wrong for {wrong_count_ms} ms with seed {seed}");
    }
}

#[test]
fn viewer_fetches_a_long_manifest_in_chunks() {
    use blindrelay_client::node::TrustHolder;

    let mut network = Network::new(115, LinkProfile::default(), 1);
    network.start_viewer(1);
    let has_manifest_after = |duration_ms| {
        (0..duration_ms).for_each(|_| network.run_step(None));
        network.viewer.as_ref().unwrap().node().trust().manifest().is_some()
    };
    assert_eq!([1000, 2000].map(has_manifest_after), [false, true]);
}
