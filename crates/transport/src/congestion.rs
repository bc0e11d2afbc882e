//! Detects a queue that a link shares with many others, such as a relay's uplink. See `journal/backoff.md`.
//!
//! Such a bottleneck is much faster than one link, so it does not spread packet trains and no rate estimate shows it.
//! The receiver evaluates its arrivals, because a report would itself wait in the queue. Links differ in their
//! thresholds, so those with the lowest reduce their load first, and the others keep their delay and their video.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::Backoff;

/// A queue is standing if it delays every packet of a period of this length, and the next packet.
const DELAY_PERIOD: Duration = Duration::from_millis(100);
/// A queue delay of up to this much, plus a third of the base round trip, is jitter.
const JITTER_ALLOWANCE: Duration = Duration::from_millis(20);
/// The ranges of the standing delay beyond jitter at which links reach each backoff.
const DELAY_THRESHOLDS_MS: [(Backoff, [f64; 2]); 3] =
    [(Backoff::Light, [0.0, 25.0]), (Backoff::Heavy, [15.0, 50.0]), (Backoff::Congested, [70.0, 260.0])];
/// Video is omitted only while the delay grows by this much in a period.
const MIN_GROWTH: Duration = Duration::from_millis(15);
/// A standing delay that appears with a step of this size may be a longer route. It counts as one while it stays within
/// `MIN_GROWTH` plus this share of the round trip.
const MIN_STEP: Duration = Duration::from_millis(30);
const ROUTE_JITTER_SHARE: f64 = 0.15;
/// Under a backoff of this length, a queue drains or goes on growing.
const TRIAL_DURATION: Duration = Duration::from_millis(500);
/// A period for loss has at least this length and this many packets.
const LOSS_PERIOD: Duration = Duration::from_millis(300);
const MIN_PERIOD_PACKET_COUNT: f64 = 8.0;
/// Loss above these shares is an overflow: with no other evidence, with a standing delay or a backoff, and with
/// both. Repair handles any lower loss.
const OVERFLOW_LOSS: f64 = 0.45;
const DELAYED_OVERFLOW_LOSS: f64 = 0.35;
const QUEUED_OVERFLOW_LOSS: f64 = 0.27;
/// The standard deviation of one packet's loss at 20%.
const LOSS_DEVIATION: f64 = 0.4;
/// The range of the overflow scores at which links count as congested. An overflowing period adds 1 and another
/// subtracts 1, so an outage, which touches two periods, stays below the range.
const OVERFLOW_THRESHOLDS: [f64; 2] = [2.5, 5.0];
/// What an overflowing period with such evidence adds. One such period on a longer route can be random loss.
const DELAYED_OVERFLOW_SCORE: f64 = 2.0;
/// How long a link keeps a backoff before it takes the next lower one. Those with the lowest thresholds recover last.
const HOLD_DURATIONS_S: [f64; 2] = [6.0, 2.0];

/// The packets of a period.
#[derive(Clone, Copy, Default)]
pub struct PacketCounts {
    pub expected_count: f64,
    pub received_count: f64,
}

impl PacketCounts {
    /// Returns whether the lost packets exceed the share `loss` by `deviation_count` standard deviations.
    pub fn exceeds_loss(self, loss: f64, deviation_count: f64) -> bool {
        let deviation = LOSS_DEVIATION * self.expected_count.sqrt();
        self.expected_count - self.received_count > self.expected_count * loss + deviation * deviation_count
    }
}

#[derive(Default)]
pub struct CongestionDetector {
    /// The link's position in each range, from 0 to 1.
    tolerance: f64,
    delay_period_end: Instant,
    /// The least queue delay of the current period.
    least_delay: Duration,
    /// The result of the previous period, and whether it exceeded jitter.
    standing_delay: Duration,
    has_excess: bool,
    /// A sudden standing delay that has been constant since.
    step_delay: Option<Duration>,
    loss_period_end: Instant,
    /// The packets of the current period for loss.
    counts: PacketCounts,
    overflow_score: f64,
    backoff: Backoff,
    hold_end: Instant,
    trial_backoff: Backoff,
    trial_end: Instant,
}

impl CongestionDetector {
    /// `seed` must differ at random between links.
    pub fn new(seed: u8) -> Self {
        Self { tolerance: f64::from(seed) / f64::from(u8::MAX), ..Self::default() }
    }

    pub fn backoff(&self) -> Backoff {
        self.backoff.max(self.trial_backoff)
    }

    /// Holds `backoff` from `now` on. A higher one falls by one step whenever its hold ends.
    pub fn hold_backoff(&mut self, now: Instant, backoff: Backoff) {
        if backoff >= self.backoff || now >= self.hold_end {
            let lower = Backoff::from_repr((self.backoff as u8).saturating_sub(1)).unwrap_or_default();
            self.backoff = backoff.max(lower);
            self.hold_end = now + Duration::from_secs_f64(self.interpolate(HOLD_DURATIONS_S));
        }
    }

    /// Applies `backoff` for `TRIAL_DURATION` only, for evidence that a single event can also cause.
    pub fn try_backoff(&mut self, now: Instant, backoff: Backoff) {
        (self.trial_backoff, self.trial_end) = (backoff, now + TRIAL_DURATION);
    }

    /// Records a packet that waited for `queue_delay`, and that followed `skipped_count` missing ones.
    pub fn record_packet(&mut self, now: Instant, queue_delay: Duration, skipped_count: u32, base_rtt: Duration) {
        if now >= self.trial_end {
            self.trial_backoff = Backoff::None;
        }
        if now >= self.delay_period_end {
            self.evaluate_delay(now, queue_delay, base_rtt);
            (self.delay_period_end, self.least_delay) = (now + DELAY_PERIOD, queue_delay);
        }
        self.least_delay = self.least_delay.min(queue_delay);
        self.counts.expected_count += f64::from(skipped_count) + 1.0;
        self.counts.received_count += 1.0;
        if now >= self.loss_period_end && self.counts.expected_count >= MIN_PERIOD_PACKET_COUNT {
            self.evaluate_loss(now);
            self.loss_period_end = now + LOSS_PERIOD;
        }
    }

    fn evaluate_delay(&mut self, now: Instant, queue_delay: Duration, base_rtt: Duration) {
        let (standing_delay, allowance) = (queue_delay.min(self.least_delay), JITTER_ALLOWANCE + base_rtt / 3);
        let previous_delay = std::mem::replace(&mut self.standing_delay, standing_delay);
        let had_excess = std::mem::replace(&mut self.has_excess, standing_delay > allowance);
        let mut backoff = self.find_backoff(standing_delay.saturating_sub(allowance));
        if queue_delay < self.least_delay + MIN_GROWTH {
            backoff = backoff.min(Backoff::Heavy);
        }
        let is_step = self.has_excess && !had_excess && standing_delay >= previous_delay + MIN_STEP;
        if is_step && self.step_delay.is_none() && !self.backoff.is_active() {
            self.step_delay = Some(standing_delay);
            self.try_backoff(now, backoff.min(Backoff::Heavy));
        }
        if let Some(step_delay) = self.step_delay {
            let route_jitter = MIN_GROWTH + (base_rtt + step_delay * 2).mul_f64(ROUTE_JITTER_SHARE);
            if standing_delay.abs_diff(step_delay) < route_jitter {
                backoff = Backoff::None;
            } else {
                (backoff, self.step_delay) = (backoff.max(self.trial_backoff), None);
            }
        }
        self.hold_backoff(now, backoff);
    }

    fn find_backoff(&self, excess_delay: Duration) -> Backoff {
        let is_exceeded =
            |(_, thresholds): &(Backoff, _)| excess_delay.as_secs_f64() * 1e3 > self.interpolate(*thresholds);
        DELAY_THRESHOLDS_MS.into_iter().rfind(is_exceeded).map_or(Backoff::None, |(backoff, _)| backoff)
    }

    fn evaluate_loss(&mut self, now: Instant) {
        let (max_loss, score) = match (self.has_excess, self.backoff.is_active()) {
            (false, false) => (OVERFLOW_LOSS, 1.0),
            (true, false) | (false, true) => (DELAYED_OVERFLOW_LOSS, DELAYED_OVERFLOW_SCORE),
            (true, true) => (QUEUED_OVERFLOW_LOSS, DELAYED_OVERFLOW_SCORE),
        };
        let change = if std::mem::take(&mut self.counts).exceeds_loss(max_loss, 1.0) { score } else { -1.0 };
        self.overflow_score = (self.overflow_score + change).clamp(0.0, OVERFLOW_THRESHOLDS[1]);
        if self.overflow_score >= self.interpolate(OVERFLOW_THRESHOLDS) {
            self.hold_backoff(now, Backoff::Congested);
        }
    }

    fn interpolate(&self, [start, end]: [f64; 2]) -> f64 {
        start + (end - start) * self.tolerance
    }
}
