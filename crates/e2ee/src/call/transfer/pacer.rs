//! Paces the segments beside live media by the round trips of their receipts, to keep queues short.
//!
//! Rates are in bytes per second. `journal/reliable-call-data.md` has the measurements behind the constants.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;

const INITIAL_RATE: f64 = 2000.0;
const MIN_RATE: f64 = 250.0;
/// The rate grows while the queue delay is below the first of these, and falls by `DECREASE_FACTOR` above the second.
const LOW_QUEUE_DELAY: Duration = Duration::from_millis(20);
const HIGH_QUEUE_DELAY: Duration = Duration::from_millis(40);
const DECREASE_FACTOR: f64 = 0.6;
/// This multiple of the jitter is no queue delay. A lower rate would not remove it. One round trip adds at most `MAX_JITTER`.
const JITTER_FACTOR: f64 = 2.5;
const MAX_JITTER: Duration = Duration::from_millis(300);
/// The jitter is a mean over this many receipts, without those within `DRAIN_DURATION` of a decrease.
const JITTER_WINDOW_COUNT: u32 = 16;
const DRAIN_DURATION: Duration = Duration::from_millis(300);
/// A queue delays every segment and jitter only some. So the delay is the least of the latest round trips: of one more for
/// each `JITTER_STEP`, and of at most `MAX_FILTER_COUNT`.
const JITTER_STEP: Duration = Duration::from_millis(15);
const MAX_FILTER_COUNT: usize = 6;
/// The rate grows by at most this share in a round trip plus the intervals of those receipts, which bounds its overshoot.
/// Below `MAX_START_RATE` it grows at least twice as fast.
const MAX_GROWTH: f64 = 0.15;
const RECEIPT_INTERVAL_S: f64 = 0.1;
const MAX_START_RATE: f64 = 8000.0;
/// A longer interval between two receipts counts as this much.
const MAX_GROWTH_INTERVAL: Duration = Duration::from_millis(500);
/// After a queue, the rate returns to this share of the one that caused it. At `t` seconds beyond that it grows by `t` times
/// `PROBE_ACCELERATION` of itself in a second.
const SAFE_SHARE: f64 = 0.85;
const PROBE_ACCELERATION: f64 = 0.03;
/// A link measures a higher rate only if it is filled, so after `t` at `max_rate` that has doubled `(t / this)²` times.
const CEILING_GROWTH_DURATION: Duration = Duration::from_secs(90);
/// More jitter spreads the trains from which links measure their rate, so `max_rate` does not apply.
const MAX_CEILING_JITTER: Duration = Duration::from_millis(25);
/// A segment has the bytes of the first duration, and the pacer makes up for a lateness of the second.
const SEGMENT_DURATION: Duration = Duration::from_millis(30);
const MAX_LATENESS: Duration = Duration::from_millis(40);
/// About the bytes that a segment and its receipt add to the path.
const SEGMENT_OVERHEAD: usize = 100;

#[derive(Default)]
pub struct SegmentPacer {
    /// The latest round trips, newest first.
    round_trips: VecDeque<Duration>,
    /// Twice the mean fall between consecutive round trips, and how many that covers. A growing queue causes no fall.
    jitter: Duration,
    jitter_count: u32,
    last_receipt: Instant,
    /// `None` stands for `INITIAL_RATE`.
    rate: Option<f64>,
    /// The rate to which growth is fast, and for how long it has been exceeded. `None` before the first queue.
    safe_rate: Option<f64>,
    probe_duration: Duration,
    /// What the links' measured rates leave beside the live media.
    pub max_rate: Option<f64>,
    /// For how long that has limited the segments since the last decrease.
    capped_duration: Duration,
    last_decrease: Option<Instant>,
    /// Whether no receipt has shown a short queue since then.
    is_draining: bool,
    /// The pacer holds segments until this time.
    release_time: Instant,
    /// Whether it has held one since the last receipt.
    is_rate_limited: bool,
}

impl SegmentPacer {
    /// Drops the limit of the previous path, and a rate that its failure has lowered.
    pub fn forget_path(&mut self) {
        self.safe_rate = None;
        self.round_trips.clear();
        self.rate.take_if(|rate| *rate < INITIAL_RATE);
    }

    fn get_rate(&self) -> f64 {
        self.rate.unwrap_or(INITIAL_RATE).min(self.get_ceiling())
    }

    fn get_ceiling(&self) -> f64 {
        let growth = self.capped_duration.div_duration_f64(CEILING_GROWTH_DURATION).powi(2).exp2();
        let max_rate = self.max_rate.filter(|_| self.jitter <= MAX_CEILING_JITTER);
        max_rate.map_or(f64::INFINITY, |rate| rate.max(INITIAL_RATE) * growth)
    }

    /// Records a receipt whose newest segment took `round_trip` on a path whose lowest is `lowest_round_trip`.
    pub fn record_receipt(&mut self, now: Instant, round_trip: Duration, lowest_round_trip: Duration) {
        let is_rate_limited = std::mem::take(&mut self.is_rate_limited);
        let elapsed = (now - std::mem::replace(&mut self.last_receipt, now)).min(MAX_GROWTH_INTERVAL);
        let standing_round_trip = self.filter_round_trip(now, round_trip);
        let queue_delay = standing_round_trip.saturating_sub(lowest_round_trip + self.jitter.mul_f64(JITTER_FACTOR));
        // A segment from before the last decrease says nothing about the present rate.
        if self.last_decrease >= Some(now - round_trip) {
            return;
        }
        if queue_delay > HIGH_QUEUE_DELAY {
            self.decrease_rate(now);
        } else if queue_delay < LOW_QUEUE_DELAY {
            self.is_draining = false;
            if is_rate_limited {
                self.increase_rate(elapsed, lowest_round_trip);
            }
        }
    }

    /// Updates the jitter with `round_trip`, and returns the least of the latest round trips.
    fn filter_round_trip(&mut self, now: Instant, round_trip: Duration) -> Duration {
        let is_drained = self.last_decrease < Some(now - round_trip - DRAIN_DURATION);
        if let Some(previous) = self.round_trips.front().filter(|_| is_drained || self.is_below_initial_rate()) {
            self.jitter_count = JITTER_WINDOW_COUNT.min(self.jitter_count + 1);
            let sample = (previous.saturating_sub(round_trip) * 2).min(MAX_JITTER);
            self.jitter = (self.jitter * (self.jitter_count - 1) + sample) / self.jitter_count;
        }
        self.round_trips.truncate(MAX_FILTER_COUNT - 1);
        self.round_trips.push_front(round_trip);
        self.round_trips.iter().take(self.get_filter_count()).copied().fold(round_trip, Duration::min)
    }

    fn get_filter_count(&self) -> usize {
        MAX_FILTER_COUNT.min(1 + self.jitter.div_duration_f64(JITTER_STEP) as usize)
    }

    /// Returns whether the rate is so low that jitter explains a delay better than a queue of the segments does.
    fn is_below_initial_rate(&self) -> bool {
        self.rate.is_some_and(|rate| rate < INITIAL_RATE)
    }

    fn decrease_rate(&mut self, now: Instant) {
        let rate = self.get_rate();
        let failed_rate = self.safe_rate.filter(|_| self.is_draining).unwrap_or(rate);
        self.rate = Some((rate * DECREASE_FACTOR).max(MIN_RATE));
        // Before the jitter is known, it passes for a queue.
        let is_jitter_known = self.jitter_count >= JITTER_WINDOW_COUNT / 2;
        self.safe_rate = is_jitter_known.then(|| (failed_rate * SAFE_SHARE).max(INITIAL_RATE));
        (self.last_decrease, self.is_draining) = (Some(now), true);
        (self.capped_duration, self.probe_duration) = (Duration::ZERO, Duration::ZERO);
    }

    fn increase_rate(&mut self, elapsed: Duration, lowest_round_trip: Duration) {
        let rate = self.get_rate();
        let (max_growth, receipt_count) =
            if rate < MAX_START_RATE { (2.0 * MAX_GROWTH, 1) } else { (MAX_GROWTH, self.get_filter_count()) };
        let mut growth_per_s =
            max_growth / (lowest_round_trip.as_secs_f64() + receipt_count as f64 * RECEIPT_INTERVAL_S);
        if self.safe_rate.is_some_and(|safe_rate| rate >= safe_rate) {
            self.probe_duration += elapsed;
            growth_per_s = growth_per_s.min(self.probe_duration.as_secs_f64() * PROBE_ACCELERATION);
        }
        let max_rate = self.safe_rate.filter(|safe_rate| rate < *safe_rate).unwrap_or(f64::INFINITY);
        self.rate = Some(max_rate.min(rate * (growth_per_s * elapsed.as_secs_f64()).exp()));
    }

    /// Returns the length that a waiting segment may have, unless the pacer holds it.
    pub fn request_segment(&mut self, now: Instant) -> Option<usize> {
        self.is_rate_limited |= now < self.release_time;
        (now >= self.release_time).then(|| (self.get_rate() * SEGMENT_DURATION.as_secs_f64()) as usize)
    }

    pub fn record_segment(&mut self, now: Instant, length: usize) {
        let duration = Duration::from_secs_f64((length + SEGMENT_OVERHEAD) as f64 / self.get_rate());
        if self.get_rate() >= self.get_ceiling() {
            self.capped_duration += duration;
        }
        self.release_time = self.release_time.max(now - MAX_LATENESS) + duration;
    }
}
