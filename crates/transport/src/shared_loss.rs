//! Detects a short queue that overflows on an endpoint's own uplink. See `journal/congestion.md`.
//!
//! Such a queue adds too little delay to measure, and one link needs seconds to tell its drops from ordinary loss.
//! Repair multiplies the load in that time. The mean over many links shows the drops within one round of reports.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::backoff::{Backoff, Tolerance};

/// With fewer links, the loss may be their own.
pub const MIN_LINK_COUNT: usize = 16;
/// A period has at least this length and this many samples.
const PERIOD: Duration = Duration::from_millis(150);
const MIN_SAMPLE_COUNT: f64 = 48.0;
/// This many standard errors of a period's mean are chance.
const STANDARD_ERROR_COUNT: f64 = 3.0;
/// The usual loss is the mean over about this time, and at most what links must be able to repair.
const USUAL_LOSS_WINDOW_S: f64 = 5.0;
const MAX_USUAL_LOSS: f64 = 0.2;
/// The range of the excess over the usual loss at which links back off.
const HEAVY_THRESHOLDS: [f64; 2] = [0.01, 0.04];
/// The range of the loss at which links omit video, if there has been an excess for longer than a short outage shows.
const CONGESTED_THRESHOLDS: [f64; 2] = [0.22, 0.5];
const MIN_EXCESS_DURATION: Duration = Duration::from_millis(900);

#[derive(Default)]
struct Period {
    start: Instant,
    sample_count: f64,
    sum: f64,
    square_sum: f64,
}

/// The mean loss of an endpoint's links to viewers and call parties.
#[derive(Default)]
pub struct SharedLoss {
    period: Period,
    /// A lower bound of the last complete period's mean.
    loss: f64,
    usual_loss: Option<f64>,
    /// Since when every period has had an excess.
    excess_start: Instant,
}

impl SharedLoss {
    /// Records the `loss` of one link over a few hundred milliseconds.
    pub fn record_sample(&mut self, now: Instant, loss: f64) {
        let period = &mut self.period;
        period.sample_count += 1.0;
        period.sum += loss;
        period.square_sum += loss * loss;
        if now < period.start + PERIOD || period.sample_count < MIN_SAMPLE_COUNT {
            return;
        }
        let period = std::mem::replace(period, Period { start: now, ..Period::default() });
        if !self.has_excess() {
            self.excess_start = now;
        }
        let mean = period.sum / period.sample_count;
        let variance = (period.square_sum / period.sample_count - mean * mean).max(0.0);
        self.loss = mean - STANDARD_ERROR_COUNT * (variance / period.sample_count).sqrt();
        let usual_loss = self.usual_loss.unwrap_or(MAX_USUAL_LOSS);
        let weight = ((now - period.start).as_secs_f64() / USUAL_LOSS_WINDOW_S).min(0.5);
        self.usual_loss = Some((usual_loss + (mean - usual_loss) * weight).min(MAX_USUAL_LOSS));
    }

    /// Returns whether any link must back off.
    pub fn has_excess(&self) -> bool {
        self.get_excess() > HEAVY_THRESHOLDS[0]
    }

    /// Returns the backoff for a link with `tolerance`.
    pub fn get_backoff(&self, now: Instant, tolerance: Tolerance) -> Backoff {
        if self.loss > tolerance.interpolate(CONGESTED_THRESHOLDS) && now >= self.excess_start + MIN_EXCESS_DURATION {
            Backoff::Congested
        } else if self.get_excess() > tolerance.interpolate(HEAVY_THRESHOLDS) {
            Backoff::Heavy
        } else {
            Backoff::None
        }
    }

    fn get_excess(&self) -> f64 {
        self.loss - self.usual_loss.unwrap_or(MAX_USUAL_LOSS)
    }
}
