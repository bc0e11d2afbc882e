//! The rate of a path that carries only a call's audio.
//!
//! Such a link never fills its pacer, so the bucket learns nothing from it. But an audio packet and its parity are a train.

use blindrelay_proto::Instant;

use super::sample::Sample;
use crate::packet::ArrivalTotals;

/// The weight of earlier trains falls to a half in this time.
const TRAIN_WINDOW_S: f64 = 1.0;
/// An estimate needs trains of this many bytes.
const MIN_TRAIN_LENGTH: f64 = 100.0;
/// Each train counts as this much longer, for the resolution of the receiver's clock.
const MIN_SECONDS_PER_BYTE: f64 = 1e-7;
/// The least queue delay of a report shows a queue from this value on.
const MIN_QUEUE_DELAY_S: f64 = 0.06;
/// A queue is the link's own if its packets arrive at this share of the path's rate. The window spans several of a
/// download's packets.
const MIN_OWN_SHARE: f64 = 0.95;
const ARRIVAL_WINDOW_S: f64 = 1.0;

#[derive(Default)]
pub struct AudioPath {
    /// Exponentially decayed sums over the trains.
    train_length: f64,
    train_duration_s: f64,
    last_train: Instant,
    /// The `train_length` and `train_duration_us` of the last report that added to them.
    reported_totals: (u32, u32),
    queue_delay_s: f64,
    /// Exponentially decayed sums over the samples since the round trip has been inflated.
    queued_length: f64,
    queued_duration_s: f64,
    is_draining: bool,
}

impl AudioPath {
    /// Records the trains in a report's `totals`. A new link needs its rate sooner than its second sample.
    pub fn record_trains(&mut self, now: Instant, totals: &ArrivalTotals) {
        let (old_length, old_duration_us) = self.reported_totals;
        let length = f64::from(totals.train_length.wrapping_sub(old_length));
        if length >= MIN_TRAIN_LENGTH {
            self.reported_totals = (totals.train_length, totals.train_duration_us);
            let duration_us = (totals.train_duration_us.wrapping_sub(old_duration_us) as i32).max(0);
            let age_s = (now - std::mem::replace(&mut self.last_train, now)).as_secs_f64();
            let decay = TRAIN_WINDOW_S / (TRAIN_WINDOW_S + age_s);
            self.train_length = self.train_length * decay + length;
            self.train_duration_s = self.train_duration_s * decay + f64::from(duration_us) / 1e6;
        }
    }

    /// Records `sample` of a link whose round trip `is_inflated`.
    pub fn record_sample(&mut self, sample: &Sample, is_inflated: bool) {
        self.queue_delay_s = sample.min_delay_s;
        // A download's queue is mostly its own bytes. It would take the freed rate, so only the link's own queue is drained.
        let decay = if is_inflated { ARRIVAL_WINDOW_S / (ARRIVAL_WINDOW_S + sample.duration_s) } else { 0.0 };
        self.queued_length = self.queued_length * decay + sample.received_length;
        self.queued_duration_s = self.queued_duration_s * decay + sample.duration_s;
        let arrival_rate = self.queued_length / self.queued_duration_s;
        self.is_draining = is_inflated && self.get_rate().is_some_and(|rate| arrival_rate > rate * MIN_OWN_SHARE);
    }

    /// Takes `rate` as the result of one train, unless there was one. Returns whether it has.
    pub fn assume_rate(&mut self, now: Instant, rate: f64) -> bool {
        let is_unknown = self.train_length == 0.0;
        if is_unknown {
            (self.train_length, self.train_duration_s, self.last_train) =
                (MIN_TRAIN_LENGTH, MIN_TRAIN_LENGTH / rate, now);
        }
        is_unknown
    }

    /// Takes `rate` as the result of the only train so far.
    pub fn replace_rate(&mut self, now: Instant, rate: f64) {
        *self = Self { reported_totals: self.reported_totals, ..Self::default() };
        self.assume_rate(now, rate);
    }

    /// Returns the UDP payload bytes per second of the bottleneck, once there was a train.
    pub fn get_rate(&self) -> Option<f64> {
        (self.train_length > 0.0).then(|| 1.0 / (self.train_duration_s / self.train_length + MIN_SECONDS_PER_BYTE))
    }

    /// Returns whether the link must send less than the path carries, because its own packets fill a queue.
    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn has_queue(&self) -> bool {
        self.queue_delay_s > MIN_QUEUE_DELAY_S
    }
}
