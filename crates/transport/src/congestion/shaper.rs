//! Keeps the probes of a call's link from filling the queue of a token-bucket shaper.
//!
//! A shaper passes a probe at any rate until its bucket is empty, and the audio then waits behind all that is in flight. A
//! path that has become wide passes the same bytes, so only a probe that has met the same rate again shows a bucket.
//! `journal/narrow-calls.md` has the measurements behind the constants.

use super::sample::Sample;

/// A sample with a longer queue shows the shaper's rate, if its trains are at most this multiple of its own delivery rate.
const MIN_QUEUE_DELAY_S: f64 = 0.06;
const MAX_OWN_TRAIN_RATIO: f64 = 1.3;
/// The first such train has partly passed the bucket, so the rate is at most this multiple of the delivery rate.
const MAX_DELIVERY_RATIO: f64 = 1.1;
/// A rate up to this multiple of the last is the same shaper's, and a faster train than the second has passed its bucket.
const MAX_SAME_RATIO: f64 = 1.5;
const MIN_FAST_RATIO: f64 = 2.0;
/// No bucket is shorter than this, or holds more than this time of its rate.
const MIN_BUCKET_LENGTH: f64 = 1000.0;
const MAX_BUCKET_DURATION_S: f64 = 4.0;
/// A probe stays at the first multiple of the rate until it has passed the second of the bucket, plus `MARGIN_LENGTH`.
const PROBE_RATIO: f64 = 1.25;
const BUCKET_MARGIN: f64 = 1.5;
const MARGIN_LENGTH: f64 = 2000.0;

#[derive(Default)]
pub struct ShaperDetector {
    /// The rate at which the link's packets last left a queue, or 0.
    rate: f64,
    /// The bytes that have since passed beyond `rate`, less what a bucket has regained.
    excess_length: f64,
    /// Whether a train has since passed much faster than `rate`.
    has_fast_train: bool,
    /// The `excess_length` that has led to a queue, or 0.
    bucket_length: f64,
}

impl ShaperDetector {
    pub fn record_sample(&mut self, sample: &Sample) {
        let has_queue = sample.min_delay_s > MIN_QUEUE_DELAY_S;
        if has_queue && sample.train_rate > 0.0 && sample.train_rate < sample.delivery_rate * MAX_OWN_TRAIN_RATIO {
            let rate = sample.train_rate.min(sample.delivery_rate * MAX_DELIVERY_RATIO);
            if self.has_fast_train && rate < self.rate * MAX_SAME_RATIO {
                self.bucket_length = self.bucket_length.max(self.excess_length).max(MIN_BUCKET_LENGTH);
            }
            (self.rate, self.excess_length, self.has_fast_train) = (rate, 0.0, false);
        } else if self.rate > 0.0 && !has_queue {
            self.has_fast_train |= sample.train_rate > self.rate * MIN_FAST_RATIO;
            self.excess_length = (self.excess_length + (sample.delivery_rate - self.rate) * sample.duration_s).max(0.0);
            if self.excess_length > self.rate * MAX_BUCKET_DURATION_S {
                *self = Self::default();
            }
        }
    }

    /// Returns the rate that a probe must not exceed until it has outlasted the bucket.
    pub fn get_max_probe_rate(&self) -> Option<f64> {
        let may_be_in_bucket = self.excess_length < self.bucket_length * BUCKET_MARGIN + MARGIN_LENGTH;
        (self.bucket_length > 0.0 && may_be_in_bucket).then_some(self.rate * PROBE_RATIO)
    }
}
