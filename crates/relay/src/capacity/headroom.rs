//! The viewer limit of a thread that has been overloaded, for as long as refused viewers wait.
//!
//! They take every slot at once, so they would overload the thread again before its utilization shows that.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_INTERVAL_STRETCH, MAX_SEND_INTERVAL};

/// The limit is the viewer count at which the thread would work for this share of the time at its longest send interval.
/// Viewers get in between two keyframes, so the mean utilization is higher.
const TARGET_UTILIZATION: f64 = 0.88;
/// The utilization falls with this power of the send interval. It is small because lossy links are near their longest anyway.
const INTERVAL_EXPONENT: f64 = 0.15;
/// A send interval below this share of the longest one costs no more, because bundles are further apart.
const MIN_INTERVAL_SHARE: f64 = 0.05;
/// The growth of a smaller audience is computed for this many viewers, because calls or streams cause most of the load.
const MIN_BASE_COUNT: f64 = 64.0;
/// A thread with room returns to this share of its peak at once, as after the departure of many viewers.
const PEAK_SHARE: f64 = 0.8;
/// The limit ends this long after the last refusal. A waiting viewer asks each relay about this often.
const LIMIT_LIFETIME: Duration = Duration::from_secs(3);
/// After a suspension of video the utilization is too low until the next keyframe, so the limit does not grow for this long.
const SUSPENSION_DURATION: Duration = Duration::from_secs(2);
/// The weight of one update in the mean viewer count, which gives it the time constant of the utilization.
const SMOOTHING_WEIGHT: f64 = 0.4;

#[derive(Default)]
pub struct Headroom {
    mean_viewer_count: f64,
    /// Its highest value since the worker last shed.
    peak_viewer_count: f64,
    viewer_limit: Option<f64>,
    /// When the overload, and the latest refusal, stop counting. Refusals prolong the overload.
    overload_expiry: Instant,
    refusal_expiry: Instant,
    refusal_count: u64,
    suspension_expiry: Instant,
}

/// The measurements of one update.
pub struct ThreadSample {
    pub viewer_count: usize,
    pub utilization: f64,
    pub send_interval: Duration,
    pub is_overloaded: bool,
    pub is_shedding: bool,
    pub is_suspending: bool,
    /// The refusals since the worker started.
    pub refusal_count: u64,
}

impl Headroom {
    pub fn viewer_limit(&self) -> Option<f64> {
        self.viewer_limit
    }

    pub fn record_sample(&mut self, now: Instant, sample: &ThreadSample) {
        self.mean_viewer_count += (sample.viewer_count as f64 - self.mean_viewer_count) * SMOOTHING_WEIGHT;
        self.peak_viewer_count =
            if sample.is_shedding { 0.0 } else { self.peak_viewer_count.max(self.mean_viewer_count) };
        let has_refused = std::mem::replace(&mut self.refusal_count, sample.refusal_count) < sample.refusal_count;
        if has_refused {
            self.refusal_expiry = now + LIMIT_LIFETIME;
        }
        if sample.is_overloaded || (has_refused && now < self.overload_expiry) {
            self.overload_expiry = now + LIMIT_LIFETIME;
        }
        // A fixed cost makes this an underestimate of the room, so the count approaches the capacity from below.
        let interval_share = sample.send_interval.div_duration_f64(MAX_SEND_INTERVAL + MAX_INTERVAL_STRETCH);
        let cost_share = interval_share.max(MIN_INTERVAL_SHARE).powf(INTERVAL_EXPONENT);
        let growth = TARGET_UTILIZATION / (sample.utilization * cost_share);
        let limit = self.mean_viewer_count + (growth - 1.0) * self.mean_viewer_count.max(MIN_BASE_COUNT);
        let limit = if growth > 1.0 { limit.max(self.peak_viewer_count * PEAK_SHARE) } else { limit };
        if sample.is_suspending {
            self.suspension_expiry = now + SUSPENSION_DURATION;
        }
        let limit = if now < self.suspension_expiry { limit.min(sample.viewer_count as f64) } else { limit };
        self.viewer_limit = (now < self.overload_expiry.min(self.refusal_expiry)).then_some(limit);
    }
}
