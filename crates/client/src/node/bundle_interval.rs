//! How many frames of a call share a bundle. A relay's cost, and often a network's, is per bundle and not per byte.

use std::time::Duration;

use blindrelay_transport::LinkStatus;

/// Just below the intervals of two and of six audio frames.
pub const MIN_BUNDLE_INTERVAL: Duration = Duration::from_millis(39);
const MAX_BUNDLE_INTERVAL: Duration = Duration::from_millis(119);
/// A queue delay of up to this much, plus a third of the base round trip, is jitter.
const JITTER_ALLOWANCE: Duration = Duration::from_millis(15);
/// Each percent of the relay's utilization above the threshold adds this much.
const DELAY_PER_PERCENT: Duration = Duration::from_micros(1600);
const UTILIZATION_THRESHOLD_PERCENT: u8 = 60;
/// Each adjustment shortens the interval by at most this much, so that the queue drains before the load returns.
const MAX_DECREMENT: Duration = Duration::from_micros(300);

/// Returns the successor of `interval`, which is lengthened by the queue delay of the link with `status`, or by the
/// `utilization_percent` of its relay.
pub fn adjust_bundle_interval(interval: Duration, status: &LinkStatus, utilization_percent: u8) -> Duration {
    let excess_delay = status.queue_delay.saturating_sub(JITTER_ALLOWANCE + status.base_rtt / 3);
    let load_delay = DELAY_PER_PERCENT * utilization_percent.saturating_sub(UTILIZATION_THRESHOLD_PERCENT).into();
    (interval - MAX_DECREMENT).max(MIN_BUNDLE_INTERVAL + excess_delay.max(load_delay)).min(MAX_BUNDLE_INTERVAL)
}
