//! Finds a narrow policer by the bytes that it drops.
//!
//! Such a policer passes trains at the line rate and adds no delay. It also passes the short packets, which are most of a
//! slow link's, so the share of lost packets stays within the link's own loss while most of the media is dropped.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::sample::Sample;

/// A period has at least this duration and this many sent bytes.
const MIN_PERIOD: Duration = Duration::from_millis(400);
const MIN_PERIOD_LENGTH: f64 = 6000.0;
/// Two consecutive periods in which a lower share of the bytes arrives are neither random loss nor one outage.
const MAX_PASSED_SHARE: f64 = 0.55;

#[derive(Default)]
pub struct PolicerDetector {
    /// The bytes that were sent since `closed_period` or the previous period ended.
    sent_length: f64,
    /// The end and the sent bytes of the period whose reports are awaited.
    closed_period: Option<(Instant, f64)>,
    /// The totals of the samples since the previous period was judged.
    received_length: f64,
    duration_s: f64,
    has_lossy_period: bool,
}

impl PolicerDetector {
    pub fn record_burst(&mut self, length: usize) {
        self.sent_length += length as f64;
    }

    /// Returns the bytes per second that a policer has passed, if `sample` completes the evidence of one.
    pub fn detect_policer(&mut self, sample: &Sample) -> Option<f64> {
        self.received_length += sample.received_length;
        self.duration_s += sample.duration_s;
        let Some((_, sent_length)) = self.closed_period.take_if(|(end, _)| *end <= sample.end) else {
            let is_complete = self.duration_s >= MIN_PERIOD.as_secs_f64() && self.sent_length >= MIN_PERIOD_LENGTH;
            if is_complete && self.closed_period.is_none() {
                self.closed_period = Some((sample.now, std::mem::take(&mut self.sent_length)));
            }
            return None;
        };
        let (received_length, duration_s) =
            (std::mem::take(&mut self.received_length), std::mem::take(&mut self.duration_s));
        let is_lossy = received_length < sent_length * MAX_PASSED_SHARE;
        if !std::mem::replace(&mut self.has_lossy_period, is_lossy) || !is_lossy {
            return None;
        }
        // What was sent before the decrease that follows is no further evidence.
        *self = Self::default();
        Some(received_length / duration_s)
    }
}
