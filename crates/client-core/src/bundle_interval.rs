//! How many frames of a call share a bundle. A relay's cost, and often a network's, is per bundle and not per byte.

use std::time::Duration;

/// Just below the interval of two audio frames.
pub const MIN_BUNDLE_INTERVAL: Duration = Duration::from_millis(39);
/// Each percent of the relay's utilization above the threshold adds this much.
const DELAY_PER_PERCENT: Duration = Duration::from_micros(1600);
const UTILIZATION_THRESHOLD_PERCENT: u8 = 60;
/// Each adjustment shortens the interval by at most this much, so that the queue drains before the load returns.
const MAX_DECREMENT: Duration = Duration::from_micros(500);

/// Returns the successor of `interval`, which is lengthened by the `utilization_percent` of its relay.
pub fn adjust_bundle_interval(interval: Duration, utilization_percent: u8) -> Duration {
    let excess_percent = utilization_percent.min(100).saturating_sub(UTILIZATION_THRESHOLD_PERCENT);
    let added_delay = DELAY_PER_PERCENT * u32::from(excess_percent);
    (interval - MAX_DECREMENT).max(MIN_BUNDLE_INTERVAL + added_delay)
}
