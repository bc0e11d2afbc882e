//! Detects a short queue that overflows on an endpoint's own uplink. See `journal/backoff.md`.
//!
//! Such a queue adds too little delay to measure, and one link needs seconds to tell its drops from ordinary loss.
//! Repair multiplies the load in that time. The share of links with such drops shows them within one round of reports.
//! Peers can report false loss, so the result costs a playing viewer little but delay. Video is withheld only from
//! viewers that change relays, or that had lost it for a reason of their own.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::congestion::PacketCounts;

/// A sample is lossy if it exceeds this loss by this many standard deviations.
const MAX_ORDINARY_LOSS: f64 = 0.2;
const DEVIATION_COUNT: f64 = 2.5;
/// A period has at least this length and this many samples. Each link supplies up to five a second.
const MIN_PERIOD: Duration = Duration::from_millis(150);
const MIN_SAMPLE_COUNT: u32 = 60;
/// A period that takes longer has too few links to be conclusive.
const MAX_PERIOD: Duration = Duration::from_millis(700);
/// An overflow counts for this long after its period.
const OVERFLOW_DURATION: Duration = Duration::from_millis(500);
/// The loss of a single event is reported within this time.
const MAX_EVENT_DURATION: Duration = Duration::from_millis(900);
/// Overflows that are at most this far apart form a series.
const MAX_SERIES_GAP: Duration = Duration::from_secs(10);
/// The uplink overflows if the share of lossy samples exceeds this plus a multiple of its baseline.
const MIN_LOSSY_SHARE: f64 = 0.07;
const BASELINE_FACTOR: f64 = 2.5;
/// The baseline is the mean share over about this time. Links that lose packets in bursts have a high one.
const BASELINE_WINDOW_S: f64 = 15.0;
/// A period of overflow counts as this much above the baseline.
const MAX_BASELINE_EXCESS: f64 = 0.03;

/// Follows how many of an endpoint's links to viewers and call parties lose more than links must be able to repair.
#[derive(Default)]
pub struct SharedLoss {
    period_start: Instant,
    sample_count: u32,
    lossy_count: u32,
    /// The baseline share, and the length of the periods that it covers.
    baseline_share: f64,
    baseline_duration_s: f64,
    /// The latest overflow, and the start of the series that it belongs to.
    overflow_end: Instant,
    series_start: Instant,
}

impl SharedLoss {
    /// Records the packets of one link over a few hundred milliseconds.
    pub fn record_sample(&mut self, now: Instant, counts: PacketCounts) {
        self.sample_count += 1;
        self.lossy_count += u32::from(counts.exceeds_loss(MAX_ORDINARY_LOSS, DEVIATION_COUNT));
        let duration = now - self.period_start;
        if duration <= MAX_PERIOD {
            if duration < MIN_PERIOD || self.sample_count < MIN_SAMPLE_COUNT {
                return;
            }
            self.evaluate_period(now, duration);
        }
        (self.period_start, self.sample_count, self.lossy_count) = (now, 0, 0);
    }

    pub fn is_overflowing(&self, now: Instant) -> bool {
        now < self.overflow_end
    }

    /// Returns whether the overflow has lasted or returned, unlike the loss of a short outage or an address change.
    pub fn is_persistent(&self) -> bool {
        self.overflow_end > self.series_start + MAX_EVENT_DURATION + OVERFLOW_DURATION
    }

    fn evaluate_period(&mut self, now: Instant, duration: Duration) {
        let mut share = f64::from(self.lossy_count) / f64::from(self.sample_count);
        let max_share = MIN_LOSSY_SHARE + self.baseline_share * BASELINE_FACTOR;
        if self.baseline_duration_s > 0.0 && share > max_share {
            if now > self.overflow_end + MAX_SERIES_GAP || self.overflow_end == Instant::ZERO {
                self.series_start = now;
            }
            self.overflow_end = now + OVERFLOW_DURATION;
            // An overflow must not hide itself, but a lasting change of the links must become the baseline.
            share = self.baseline_share + MAX_BASELINE_EXCESS;
        }
        self.baseline_duration_s = (self.baseline_duration_s + duration.as_secs_f64()).min(BASELINE_WINDOW_S);
        self.baseline_share += (share - self.baseline_share) * duration.as_secs_f64() / self.baseline_duration_s;
    }
}
