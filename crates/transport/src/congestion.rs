//! Detects a full queue that a link shares with many others, such as a relay's uplink. See `journal/congestion.md`.
//!
//! Such a bottleneck is much faster than one link, so it does not spread packet trains and no rate estimate shows it.
//! Links differ in their thresholds. Those with the lowest reduce their load first, and the others keep their video.

use std::time::Duration;

use blindrelay_proto::Instant;

/// Two consecutive periods with at least this queue delay show a standing queue.
const MIN_QUEUE_DELAY_MS: u16 = 50;
/// The delay must differ by this much between those periods. On a longer route it is constant.
const MIN_CHANGE_MS: u16 = 15;
/// The range of the delays at which links count as congested.
const DELAY_THRESHOLDS_MS: [f64; 2] = [100.0, 220.0];
/// Loss above these shares is an overflow, with and without a standing queue. Repair handles any lower loss.
const QUEUED_OVERFLOW_LOSS: f64 = 0.35;
const OVERFLOW_LOSS: f64 = 0.45;
/// The standard deviation of one packet's loss at 20%. The lost packets must exceed the share by their deviation.
const LOSS_DEVIATION: f64 = 0.4;
/// A period with fewer packets cannot show an overflow.
const MIN_PERIOD_PACKET_COUNT: f64 = 8.0;
/// The range of the overflow scores at which links count as congested. An overflowing period adds 1 and another
/// subtracts 1, so an outage, which touches two periods, stays below the range.
const OVERFLOW_THRESHOLDS: [f64; 2] = [2.5, 5.0];
/// What an overflowing period with a standing queue adds. One such period on a longer route can be chance.
const QUEUED_OVERFLOW_SCORE: f64 = 2.0;
/// How long a link stays congested. Those with the lowest thresholds recover last.
const HOLD_DURATIONS_S: [f64; 2] = [8.0, 2.0];

pub struct CongestionDetector {
    /// The link's position in each range, from 0 to 1.
    tolerance: f64,
    previous_delay_ms: u16,
    overflow_score: f64,
    hold_end: Instant,
    is_congested: bool,
}

impl CongestionDetector {
    /// `seed` must differ at random between links.
    pub fn new(seed: u8) -> Self {
        let tolerance = f64::from(seed) / f64::from(u8::MAX);
        Self { tolerance, previous_delay_ms: 0, overflow_score: 0.0, hold_end: Instant::ZERO, is_congested: false }
    }

    /// Returns whether the link must reduce its load.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Returns whether the queue drops so much that more repair would only add to it.
    pub fn is_overflowing(&self) -> bool {
        self.overflow_score >= self.interpolate(OVERFLOW_THRESHOLDS)
    }

    /// Records a period with a least queue delay of `delay_ms`, in which `received_count` of `expected_count` packets
    /// arrived.
    pub fn record_period(&mut self, now: Instant, delay_ms: u16, expected_count: f64, received_count: f64) {
        let previous_delay_ms = std::mem::replace(&mut self.previous_delay_ms, delay_ms);
        let has_queue = delay_ms.min(previous_delay_ms) >= MIN_QUEUE_DELAY_MS;
        let is_queue_long = has_queue
            && delay_ms.abs_diff(previous_delay_ms) >= MIN_CHANGE_MS
            && f64::from(delay_ms) >= self.interpolate(DELAY_THRESHOLDS_MS);
        let (max_loss, score) =
            if has_queue { (QUEUED_OVERFLOW_LOSS, QUEUED_OVERFLOW_SCORE) } else { (OVERFLOW_LOSS, 1.0) };
        if expected_count - received_count <= expected_count * max_loss + LOSS_DEVIATION * expected_count.sqrt() {
            self.overflow_score = (self.overflow_score - 1.0).max(0.0);
        } else if expected_count >= MIN_PERIOD_PACKET_COUNT {
            self.overflow_score = (self.overflow_score + score).min(OVERFLOW_THRESHOLDS[1]);
        }
        if is_queue_long || self.is_overflowing() {
            self.hold_end = now + Duration::from_secs_f64(self.interpolate(HOLD_DURATIONS_S));
        }
        self.is_congested = now < self.hold_end;
    }

    fn interpolate(&self, [start, end]: [f64; 2]) -> f64 {
        start + (end - start) * self.tolerance
    }
}
