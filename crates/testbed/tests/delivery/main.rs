//! Each frame that a publisher is given reaches a relay or is in exactly one drop counter, and a blocking input loses none.

mod bitrate;
mod ingest_failover;
mod keyframe_requests;
#[path = "../known_miss/mod.rs"]
mod known_miss;
mod live_audio;
mod narrow_drain;
mod narrow_ingest;
mod network;
mod outages;
mod viewer;

use std::ops::Range;
use std::time::Duration;

use blindrelay_client::node::{InputMode, InputStats, PublisherState};
use blindrelay_client::{LinkProfile, QueueKind};
use blindrelay_e2ee::{Frame, OutgoingFrame};
use blindrelay_proto::Track;
use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use self::network::{Fault, Network};

const CASE_COUNT: u64 = 150;
/// The limit at which the SDK makes a source wait.
const MAX_BACKLOG: Duration = Duration::from_millis(500);
const MAX_RUN_DURATION_MS: u64 = 200_000;
const MAX_CLOSE_DURATION_MS: u64 = 3000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stop {
    /// Once the input has ended and no frame is pending.
    AfterDelivery,
    AfterInput,
    AtMs(u64),
}

#[derive(Debug)]
struct Case {
    seed: u64,
    relay_count: u16,
    uplink: LinkProfile,
    mode: InputMode,
    /// The input alternates between a picture, an audio frame and a data frame. An interval of 0 is no pacing.
    input_count: u64,
    input_interval_ms: u64,
    rendition_count: u8,
    picture_length: usize,
    data_length: usize,
    faults: Vec<(Range<u64>, Fault)>,
    stop: Stop,
}

impl Case {
    /// Returns an input that occupies the uplink for about 8 s, and up to two faults of up to `max_fault_ms`.
    fn generate(seed: u64, max_fault_ms: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let bandwidth_kbps = *[500, 1000, 2000, 5000].choose(random).unwrap();
        let uplink = LinkProfile {
            bandwidth_kbps: bandwidth_kbps as f64,
            loss_percent: *[0.0, 0.0, 2.0, 10.0].choose(random).unwrap(),
            rtt_ms: random.random_range(0.0..200.0),
            queue: *[QueueKind::DropTail, QueueKind::Codel, QueueKind::Policer].choose(random).unwrap(),
            bucket_bytes: 16_000.0,
            ..LinkProfile::default()
        };
        let input_count = *[12, 90, 600, 600].choose(random).unwrap();
        let mean_length = bandwidth_kbps * 1000 * 3 / input_count as usize;
        let picture_length = random.random_range(0..mean_length.min(MAX_FRAME_LENGTH));
        let faults = (0..random.random_range(0..3)).map(|index| {
            let start_ms = index * 10_000 + random.random_range(0..4000);
            let kinds = [Fault::PublisherStall, Fault::RelayStall, Fault::UplinkOutage, Fault::IngestOutage];
            (start_ms..start_ms + random.random_range(50..max_fault_ms), *kinds.choose(random).unwrap())
        });
        Self {
            faults: faults.collect(),
            seed,
            relay_count: random.random_range(1..4),
            uplink,
            mode: *[InputMode::Live, InputMode::Blocking].choose(random).unwrap(),
            input_count,
            input_interval_ms: [0, 4000, 16_000].choose(random).unwrap() / input_count,
            rendition_count: random.random_range(1..4),
            picture_length,
            data_length: (mean_length - picture_length).min(MAX_FRAME_LENGTH),
            stop: *[Stop::AfterDelivery, Stop::AfterInput, Stop::AtMs(random.random_range(0..8000))]
                .choose(random)
                .unwrap(),
        }
    }

    fn build_input(&self, index: u64) -> Vec<OutgoingFrame> {
        let (track, length, rendition_count) = match index % 3 {
            0 => (Track::Video, self.picture_length, self.rendition_count),
            1 => (Track::Audio, 80, 1),
            _ => (Track::Data, self.data_length, 1),
        };
        let build_frame = |rendition| {
            let payload = vec![0; length >> (rendition_count - rendition)].into();
            let mut frame = OutgoingFrame::from(Frame { track, is_keyframe: index.is_multiple_of(90), payload });
            frame.rendition = rendition;
            frame
        };
        (1..=rendition_count).map(build_frame).collect()
    }

    /// Runs the publisher to its end, checks the sum, and returns its statistics and how many frames reached a relay.
    fn run_publisher(&self) -> (InputStats, u64) {
        let mut network = Network::new(self.relay_count, self.uplink, self.seed);
        while network.publisher.node().get_status(network.now).state != PublisherState::Live {
            network.run_step(None);
        }
        let (mut index, mut input_frame_count, mut stop_ms) = (0, 0, None);
        for time_ms in 0.. {
            let fault = self.faults.iter().find(|(period, _)| period.contains(&time_ms)).map(|(_, fault)| *fault);
            network.run_step(fault);
            let (now, publisher) = (network.now, network.publisher.node_mut());
            if fault == Some(Fault::PublisherStall) {
                continue;
            }
            while stop_ms.is_none()
                && index < self.input_count
                && index * self.input_interval_ms <= time_ms
                && (self.mode == InputMode::Live || publisher.get_backlog(now.instant) <= MAX_BACKLOG)
            {
                let frames = self.build_input(index);
                input_frame_count += frames.len() as u64;
                _ = publisher.send_input(now, frames, self.mode);
                index += 1;
            }
            let is_stop_due = match self.stop {
                Stop::AfterDelivery => {
                    index == self.input_count && publisher.get_input_stats().pending_frame_count == 0
                }
                Stop::AfterInput => index == self.input_count,
                Stop::AtMs(stop_ms) => time_ms >= stop_ms,
            };
            if is_stop_due && stop_ms.is_none() {
                publisher.stop(now);
                stop_ms = Some(time_ms);
            }
            if publisher.is_finished() || stop_ms.is_some_and(|stop_ms| time_ms >= stop_ms + MAX_CLOSE_DURATION_MS) {
                break;
            }
            assert!(time_ms < MAX_RUN_DURATION_MS, "the input is blocked at index {index}: {self:?}");
        }
        let (stats, arrived_count) = (network.publisher.node().get_input_stats(), network.count_arrived_frames());
        let drop_count =
            stats.refused_frame_count + stats.dropped_rendition_frame_count + stats.undelivered_frame_count;
        assert_eq!(stats.delivered_frame_count + drop_count, input_frame_count, "{stats:?} in {self:?}");
        assert!(stats.delivered_frame_count <= arrived_count, "{arrived_count} arrived, {stats:?} in {self:?}");
        let has_faulty_close = self.faults.iter().any(|(period, _)| Some(period.end) > stop_ms);
        let is_end_expected =
            self.stop == Stop::AfterDelivery && stats.undelivered_frame_count == 0 && !has_faulty_close;
        assert!(!(is_end_expected && stats.has_unconfirmed_end), "{stats:?} in {self:?}");
        (stats, arrived_count)
    }

    /// Frames that a pause refuses do not count, because the source learns of each.
    fn assert_lossless(&self) {
        let (stats, arrived_count) = self.run_publisher();
        assert_eq!((arrived_count, stats.undelivered_frame_count), (stats.frame_count, 0), "{stats:?} in {self:?}");
        assert!(
            (stats.refused_frame_count == 0 && !stats.has_unconfirmed_end) || !self.faults.is_empty(),
            "{stats:?} in {self:?}"
        );
    }
}

/// Returns an unpaced blocking input on a clean uplink.
fn create_clean_case(bandwidth_kbps: f64, input_count: u64, picture_length: usize, data_length: usize) -> Case {
    Case {
        seed: 1,
        relay_count: 2,
        uplink: LinkProfile { bandwidth_kbps, rtt_ms: 60.0, ..LinkProfile::default() },
        mode: InputMode::Blocking,
        input_count,
        input_interval_ms: 0,
        rendition_count: 1,
        picture_length,
        data_length,
        faults: Vec::new(),
        stop: Stop::AfterDelivery,
    }
}

fn check_seeds(check_seed: fn(u64)) {
    let has_failed = |seed: &u64| std::panic::catch_unwind(|| check_seed(*seed)).is_err();
    let failed_seeds: Vec<_> = (0..CASE_COUNT).into_par_iter().filter(has_failed).collect();
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
}

#[test]
fn each_frame_arrives_or_is_in_one_drop_counter() {
    check_seeds(|seed| _ = Case::generate(seed, 14_000).run_publisher());
}

#[test]
fn blocking_input_loses_no_frame_to_slow_links_or_short_faults() {
    check_seeds(|seed| {
        Case { mode: InputMode::Blocking, stop: Stop::AfterDelivery, ..Case::generate(seed, 3000) }.assert_lossless();
    });
}

#[test]
fn blocking_video_waits_for_a_slow_uplink() {
    Case { input_interval_ms: 11, ..create_clean_case(1000.0, 900, 6500, 0) }.assert_lossless();
}

/// Returns about 19 s of unpaced data frames of `data_length` bytes on a narrow uplink.
fn create_narrow_case(bandwidth_kbps: f64, data_length: usize, queue: QueueKind) -> Case {
    let case = create_clean_case(bandwidth_kbps, (7000.0 * bandwidth_kbps) as u64 / data_length as u64, 0, data_length);
    let bucket_bytes = if queue == QueueKind::Policer { 16_000.0 } else { 4000.0 };
    Case { uplink: LinkProfile { queue, queue_ms: 1000.0, bucket_bytes, ..case.uplink }, ..case }
}

#[test]
fn blocking_input_loses_no_frame_at_the_start_of_a_narrow_uplink() {
    for data_length in [1000, 4000, 16_000] {
        create_narrow_case(96.0, data_length, QueueKind::DropTail).assert_lossless();
        create_narrow_case(128.0, data_length, QueueKind::DropTail).assert_lossless();
        create_narrow_case(160.0, data_length, QueueKind::Policer).assert_lossless();
    }
}

#[test]
fn blocking_input_loses_no_frame_to_a_policer_of_128_kbps_or_less() {
    for bandwidth_kbps in [128.0, 96.0, 64.0] {
        for data_length in [1000, 4000, 16_000] {
            create_narrow_case(bandwidth_kbps, data_length, QueueKind::Policer).assert_lossless();
        }
    }
}

#[test]
fn live_video_that_a_slow_uplink_drops_is_counted_exactly() {
    for rendition_count in [1, 3] {
        // A standby relay may get frames that the ingest relay lacks, and no receipt confirms those.
        let case = Case { relay_count: 1, ..create_clean_case(1000.0, 900, 6500, 0) };
        let (stats, arrived_count) =
            Case { mode: InputMode::Live, input_interval_ms: 11, rendition_count, ..case }.run_publisher();
        assert_eq!(stats.delivered_frame_count, arrived_count);
        let drop_count =
            if rendition_count == 1 { stats.undelivered_frame_count } else { stats.dropped_rendition_frame_count };
        assert!(drop_count > 100, "{stats:?}");
    }
}

#[test]
fn frames_that_take_longer_than_the_repair_timeout_arrive() {
    create_clean_case(2000.0, 9, 0, MAX_FRAME_LENGTH).assert_lossless();
}

#[test]
fn frame_that_takes_longer_than_the_delivery_timeout_is_undelivered() {
    let (stats, _) = create_clean_case(500.0, 3, 0, MAX_FRAME_LENGTH).run_publisher();
    assert!(stats.undelivered_frame_count > 0, "{stats:?}");
}

#[test]
fn stop_delivers_a_last_frame_that_takes_two_seconds() {
    Case { stop: Stop::AfterInput, ..create_clean_case(5000.0, 3, 0, MAX_FRAME_LENGTH) }.assert_lossless();
}

#[test]
fn blocking_input_survives_stalls_and_an_outage_longer_than_the_cache_retention() {
    let short_stalls = (1..5).map(|index| (index * 700..index * 700 + 50, Fault::PublisherStall)).collect();
    for faults in [short_stalls, vec![(2000..3000, Fault::PublisherStall)], vec![(2000..7000, Fault::UplinkOutage)]] {
        Case { faults, ..create_clean_case(1600.0, 750, 0, 4000) }.assert_lossless();
    }
}
