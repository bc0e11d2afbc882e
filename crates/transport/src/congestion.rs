//! Detects a queue that a link shares with many others, such as a relay's uplink. See `journal/congestion.md`.
//!
//! Such a bottleneck is much faster than one link, so it does not spread packet trains and no rate estimate shows it.
//! The receiver judges its arrivals, because a report would itself wait in the queue.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::backoff::{Backoff, HeldBackoff, Tolerance};

/// A queue is standing if it delays every packet of a period of this length, and the next packet.
const DELAY_PERIOD: Duration = Duration::from_millis(100);
/// A queue delay of up to this much, plus a third of the base round trip, is jitter.
const JITTER_ALLOWANCE: Duration = Duration::from_millis(20);
/// The ranges of the standing delay beyond jitter at which links reach each backoff.
const DELAY_THRESHOLDS_MS: [(Backoff, [f64; 2]); 3] =
    [(Backoff::Light, [0.0, 25.0]), (Backoff::Heavy, [15.0, 50.0]), (Backoff::Congested, [70.0, 260.0])];
/// A backoff starts only if the delay changes by this much, because on a longer route it is constant. Video is omitted
/// only while it grows by this much.
const MIN_CHANGE: Duration = Duration::from_millis(15);
/// A period for loss has at least this length and this many packets.
const LOSS_PERIOD: Duration = Duration::from_millis(300);
const MIN_PERIOD_PACKET_COUNT: u32 = 8;

/// Loss above these shares is an overflow: without a standing delay, with one that may be a longer route, and with
/// one that has caused a backoff. Repair handles any lower loss.
const OVERFLOW_LOSS: f64 = 0.45;
const DELAYED_OVERFLOW_LOSS: f64 = 0.35;
const QUEUED_OVERFLOW_LOSS: f64 = 0.27;
/// The standard deviation of one packet's loss at 20%. The lost packets must exceed the share by their deviation.
const LOSS_DEVIATION: f64 = 0.4;
/// The range of the overflow scores at which links count as congested. An overflowing period adds 1 and another
/// subtracts 1, so an outage, which touches two periods, stays below the range.
const OVERFLOW_THRESHOLDS: [f64; 2] = [2.5, 5.0];
/// What an overflowing period with a standing delay adds. One such period on a longer route can be chance.
const DELAYED_OVERFLOW_SCORE: f64 = 2.0;

#[derive(Default)]
pub struct CongestionDetector {
    tolerance: Tolerance,
    delay_period_end: Instant,
    /// The least queue delay of the current period.
    least_delay: Duration,
    has_standing_delay: bool,
    loss_period_end: Instant,
    /// The packets of the current period for loss.
    expected_count: u32,
    received_count: u32,
    overflow_score: f64,
    held: HeldBackoff,
}

impl CongestionDetector {
    /// `seed` must differ at random between links.
    pub fn new(seed: u8) -> Self {
        Self { tolerance: Tolerance(seed), ..Self::default() }
    }

    pub fn tolerance(&self) -> Tolerance {
        self.tolerance
    }

    pub fn backoff(&self) -> Backoff {
        self.held.backoff
    }

    /// Holds `backoff` from `now` on, unless the current one is higher.
    pub fn raise_backoff(&mut self, now: Instant, backoff: Backoff) {
        self.held.update(now, backoff, self.tolerance);
    }

    /// Records a packet that waited for `queue_delay`, and that followed `skipped_count` missing ones.
    pub fn record_packet(&mut self, now: Instant, queue_delay: Duration, skipped_count: u32, base_rtt: Duration) {
        if now >= self.delay_period_end {
            self.raise_backoff(now, Backoff::None);
            self.judge_delay(now, queue_delay, base_rtt);
            (self.delay_period_end, self.least_delay) = (now + DELAY_PERIOD, queue_delay);
        }
        self.least_delay = self.least_delay.min(queue_delay);
        self.expected_count = self.expected_count.saturating_add(skipped_count).saturating_add(1);
        self.received_count += 1;

        if now >= self.loss_period_end && self.expected_count >= MIN_PERIOD_PACKET_COUNT {
            self.judge_loss(now);
            (self.loss_period_end, self.expected_count, self.received_count) = (now + LOSS_PERIOD, 0, 0);
        }
    }

    fn judge_delay(&mut self, now: Instant, queue_delay: Duration, base_rtt: Duration) {
        let previous_delay = self.least_delay;
        let excess_ms =
            queue_delay.min(previous_delay).saturating_sub(JITTER_ALLOWANCE + base_rtt / 3).as_secs_f64() * 1e3;
        self.has_standing_delay = excess_ms > 0.0;
        let has_grown = queue_delay >= previous_delay + MIN_CHANGE;
        let is_queue = self.backoff().is_active() || queue_delay.abs_diff(previous_delay) >= MIN_CHANGE;
        for (backoff, thresholds) in DELAY_THRESHOLDS_MS {
            if excess_ms > self.tolerance.interpolate(thresholds)
                && if backoff == Backoff::Congested { has_grown } else { is_queue }
            {
                self.raise_backoff(now, backoff);
            }
        }
    }

    fn judge_loss(&mut self, now: Instant) {
        let (expected_count, lost_count) =
            (f64::from(self.expected_count), f64::from(self.expected_count - self.received_count));
        let (max_loss, score) = match (self.has_standing_delay, self.backoff().is_active()) {
            (false, _) => (OVERFLOW_LOSS, 1.0),
            (true, false) => (DELAYED_OVERFLOW_LOSS, DELAYED_OVERFLOW_SCORE),
            (true, true) => (QUEUED_OVERFLOW_LOSS, DELAYED_OVERFLOW_SCORE),
        };
        let has_overflowed = lost_count > expected_count * max_loss + LOSS_DEVIATION * expected_count.sqrt();
        self.overflow_score =
            (self.overflow_score + if has_overflowed { score } else { -1.0 }).clamp(0.0, OVERFLOW_THRESHOLDS[1]);
        if self.overflow_score >= self.tolerance.interpolate(OVERFLOW_THRESHOLDS) {
            self.raise_backoff(now, Backoff::Congested);
        }
    }
}
