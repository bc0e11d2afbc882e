//! What a busy worker asks of its calls: longer bundles, since its cost is mostly per bundle, and at last no video.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_INTERVAL_STRETCH, MAX_SEND_INTERVAL};
use blindrelay_transport::LinkId;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// A viewer costs a worker about as much as this many bundles of calls per second.
const BUNDLES_PER_VIEWER: f64 = 4.0;
/// The interval grows by one audio frame at each of these values of the calls' own share of the utilization. Viewers
/// tolerate more delay than calls, so their load lengthens their own send interval first.
const UTILIZATION_STEPS: [f64; 6] = [0.35, 0.45, 0.55, 0.78, 0.93, 0.97];
const STEP_MS: u8 = 20;
/// Once the viewers' send interval is at its maximum, the worker would next refuse viewers. Calls then take at least this
/// many steps, for a time that covers several keyframe intervals.
const FULL_THREAD_STEP_COUNT: usize = 4;
const FULL_THREAD_DURATION: Duration = Duration::from_secs(10);
/// The share of senders whose video is refused grows by the first amount in each update at the last step, and falls by the
/// second in each update below `RELIEF_UTILIZATION`. It starts below zero, so that a short stall refuses none.
const REFUSAL_INCREASE: f64 = 0.1;
const REFUSAL_DECREASE: f64 = 0.005;
const RELIEF_UTILIZATION: f64 = 0.8;
const INITIAL_REFUSED_SHARE: f64 = -0.5;
/// Senders fall into this many classes, which lose their video in turn.
const SENDER_CLASS_COUNT: u64 = 61;
/// The scans of all lines together start at most one batch of handshakes in this time.
const SCAN_BATCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct CallLoad {
    last_update: Instant,
    /// The bundles since then.
    bundle_count: u32,
    /// The bundles since `take_bundle_count`.
    untaken_bundle_count: u32,
    has_calls: bool,
    added_interval_ms: u8,
    /// Until when `FULL_THREAD_STEP_COUNT` applies.
    full_thread_expiry: Instant,
    /// How far the refused share lies above `INITIAL_REFUSED_SHARE`.
    refusal_level: f64,
    next_scan_batch: Instant,
}

impl CallLoad {
    pub fn record_bundle(&mut self) {
        self.bundle_count += 1;
        self.untaken_bundle_count += 1;
    }

    /// Returns the bundles since the previous call.
    pub fn take_bundle_count(&mut self) -> u32 {
        std::mem::take(&mut self.untaken_bundle_count)
    }

    /// Returns whether a scan for a reporter may start a batch at `now`, and counts that batch.
    pub fn admit_scan_batch(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_scan_batch;
        if is_due {
            self.next_scan_batch = now + SCAN_BATCH_INTERVAL;
        }
        is_due
    }

    /// Returns whether the last update counted a bundle.
    pub fn has_calls(&self) -> bool {
        self.has_calls
    }

    /// Returns what the parties should add to their bundle interval.
    pub fn added_interval_ms(&self) -> u8 {
        self.added_interval_ms
    }

    /// Returns whether the calls fill the worker although their bundles are about as long as they get.
    pub fn is_full(&self) -> bool {
        self.added_interval_ms >= (UTILIZATION_STEPS.len() as u8 - 1) * STEP_MS
            || INITIAL_REFUSED_SHARE + self.refusal_level > 0.0
    }

    /// Returns whether the party at `sender` must leave out its video. A worker that dropped it would still have to receive it.
    pub fn refuses_video(&self, sender: LinkId) -> bool {
        let class = sender.0 % SENDER_CLASS_COUNT;
        (class as f64) < (INITIAL_REFUSED_SHARE + self.refusal_level) * SENDER_CLASS_COUNT as f64
    }

    /// Follows the `send_interval` of the worker's viewers.
    pub fn record_send_interval(&mut self, now: Instant, send_interval: Duration) {
        if send_interval >= MAX_SEND_INTERVAL + MAX_INTERVAL_STRETCH {
            self.full_thread_expiry = now + FULL_THREAD_DURATION;
        }
    }

    /// Follows the `utilization` of a worker that also has `viewer_count` viewers.
    pub fn record_utilization(&mut self, now: Instant, utilization: f64, viewer_count: usize) {
        let elapsed = now - self.last_update;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.last_update = now;
        self.has_calls = self.bundle_count > 0;
        let bundle_rate = f64::from(std::mem::take(&mut self.bundle_count)) / elapsed.as_secs_f64();
        let call_share = bundle_rate / (bundle_rate + BUNDLES_PER_VIEWER * viewer_count as f64).max(1.0);
        let call_utilization = utilization * call_share;
        let step_count = UTILIZATION_STEPS.partition_point(|step| *step <= call_utilization);
        if step_count == UTILIZATION_STEPS.len() {
            self.refusal_level = (self.refusal_level + REFUSAL_INCREASE).min(1.0 - INITIAL_REFUSED_SHARE);
        } else if call_utilization < RELIEF_UTILIZATION {
            self.refusal_level = (self.refusal_level - REFUSAL_DECREASE).max(0.0);
        }
        let min_step_count = if now < self.full_thread_expiry && viewer_count > 0 { FULL_THREAD_STEP_COUNT } else { 0 };
        self.added_interval_ms = step_count.max(min_step_count) as u8 * STEP_MS;
    }
}

#[test]
fn lasting_saturation_refuses_more_and_more_video_until_the_worker_has_room() {
    let (mut load, mut now) = (CallLoad::default(), Instant::ZERO);
    for (update_count, utilization, expected_counts) in
        [(4, 1.0, 0..1), (6, 1.0, 450..550), (50, 0.9, 450..550), (50, 0.7, 200..300), (60, 0.7, 0..1)]
    {
        for _ in 0..update_count {
            now += UPDATE_INTERVAL;
            load.record_bundle();
            load.record_utilization(now, utilization, 0);
        }
        let refused_count = (0..1000).filter(|index| load.refuses_video(LinkId(index << 20))).count();
        assert!(expected_counts.contains(&refused_count), "{refused_count} at a utilization of {utilization}");
    }
}

#[test]
fn calls_yield_to_their_own_load_and_not_to_that_of_viewers() {
    for (bundle_count, viewer_count, utilization, expected_ms) in
        [(20_000, 0, 0.25, 0), (20_000, 0, 0.7, 60), (20_000, 0, 1.0, 120), (2500, 3000, 1.0, 0)]
    {
        let mut load = CallLoad::default();
        (0..bundle_count).for_each(|_| load.record_bundle());
        load.record_utilization(Instant::from_micros(1_000_000), utilization, viewer_count);
        assert_eq!(load.added_interval_ms(), expected_ms, "{viewer_count} viewers at a utilization of {utilization}");
    }
}

#[test]
fn calls_lengthen_their_bundles_before_a_full_thread_refuses_viewers() {
    let mut load = CallLoad::default();
    for (time_s, send_interval_ms, expected_ms) in [(1, 299, 0), (2, 300, 80), (11, 100, 80), (12, 100, 0)] {
        let now = Instant::ZERO + Duration::from_secs(time_s);
        load.record_bundle();
        load.record_send_interval(now, Duration::from_millis(send_interval_ms));
        load.record_utilization(now, 0.85, 2000);
        assert_eq!((load.added_interval_ms(), load.is_full()), (expected_ms, false), "time_s = {time_s}");
    }
}
