//! Estimates when a frame would have arrived without a stall.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::time::{MAX_CLOCK_RATE, MIN_CLOCK_RATE};

/// The accepted frame with the least delay.
struct Reference {
    incarnation: u64,
    timestamp_ms: u64,
    accepted_at: Instant,
}

/// Maps a publisher's timestamps to local arrival times. It tolerates drift by estimating late, whereas the anchor
/// for I7 must estimate early.
#[derive(Default)]
pub struct ArrivalEstimator(Option<Reference>);

impl ArrivalEstimator {
    /// Records that the frame with `timestamp_ms` of `incarnation` was accepted at `now`.
    pub fn record_frame(&mut self, now: Instant, incarnation: u64, timestamp_ms: u64) {
        if self.estimate_arrival(incarnation, timestamp_ms).is_none_or(|estimate| now < estimate) {
            self.0 = Some(Reference { incarnation, timestamp_ms, accepted_at: now });
        }
    }

    /// Returns when `timestamp_ms` arrives at the least recorded delay, or `None` unless it follows the reference
    /// frame in the same `incarnation` by at most `u32::MAX` ms. Both arguments may be unverified.
    pub fn estimate_arrival(&self, incarnation: u64, timestamp_ms: u64) -> Option<Instant> {
        let reference = self.0.as_ref().filter(|reference| reference.incarnation == incarnation)?;
        let elapsed_ms = u32::try_from(timestamp_ms.checked_sub(reference.timestamp_ms)?).ok()?;
        let elapsed = Duration::from_millis(elapsed_ms.into());
        Some(reference.accepted_at + elapsed.mul_f64(MAX_CLOCK_RATE / MIN_CLOCK_RATE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_uses_the_least_delay_and_ignores_out_of_range_arguments() {
        let from_ms = |time_ms: u64| Instant::from_micros(time_ms * 1000);
        let mut estimator = ArrivalEstimator::default();
        for (timestamp_ms, delay_ms) in [(0, 900), (1000, 100), (2000, 2500)] {
            estimator.record_frame(from_ms(timestamp_ms + delay_ms), 1, timestamp_ms);
        }
        assert_eq!(estimator.estimate_arrival(1, 3000), Some(Instant::from_micros(3_463_636)));
        for (incarnation, timestamp_ms) in [(2, 3000), (1, 999), (1, u64::MAX)] {
            assert_eq!(estimator.estimate_arrival(incarnation, timestamp_ms), None);
        }
    }
}
