//! Moves viewers away from a worker whose uplink is congested.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_transport::{LinkStatus, RateLimit};

/// The share of congested links is averaged over about this many batches for each viewer, which is two seconds.
const WINDOW_BATCH_COUNT: f64 = 10.0;
/// A lower share, or fewer links, point to the viewers' own networks rather than the uplink.
const MIN_CONGESTED_SHARE: f64 = 0.1;
const MIN_CONGESTED_COUNT: f64 = 3.0;
/// The share of viewers that is redirected in a second. It is low, because the other relays may be congested too.
const REDIRECT_SHARE_PER_S: f64 = 0.03;
/// A viewer moves only after the queue has drained, because its handshakes may have to pass the same queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// A congested viewer adds this much to the load that newcomers compare.
const CONGESTED_LOAD: f64 = 4.0;

/// Follows the congestion of one worker's viewers.
#[derive(Default)]
pub struct Redirector {
    congested_share: f64,
    limit: RateLimit,
}

impl Redirector {
    /// Records a batch for the viewer with `status`, one of `viewer_count`. Returns whether that viewer should look for
    /// another relay.
    pub fn record_batch(&mut self, now: Instant, status: &LinkStatus, viewer_count: usize) -> bool {
        let viewer_count = viewer_count.max(1) as f64;
        self.congested_share +=
            (f64::from(status.is_congested) - self.congested_share) / (WINDOW_BATCH_COUNT * viewer_count);
        status.is_congested
            && status.queue_delay < MAX_QUEUE_DELAY
            && self.congested_share >= MIN_CONGESTED_SHARE.max(MIN_CONGESTED_COUNT / viewer_count)
            && self.limit.consume_token(now, (viewer_count * REDIRECT_SHARE_PER_S).max(1.0))
    }

    /// Returns the load that handshake responses state.
    pub fn get_load(&self, viewer_count: usize) -> u32 {
        (viewer_count as f64 * (1.0 + self.congested_share * CONGESTED_LOAD)).round() as u32
    }
}
