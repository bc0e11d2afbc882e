//! Flows: ordered message streams within a link, sent as erasure-coded blocks.

mod block;
mod receiver;
mod redundancy;
mod sender;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Backoff;
pub use block::Batch;
pub(crate) use receiver::{FlowReceiver, ReceiveLimits};
pub(crate) use sender::{FlowSender, Urgency};

/// The most blocks between a flow's oldest undelivered block and its newest.
const WINDOW_BLOCK_COUNT: usize = 256;
/// What a viewer's last hop may spend on batching and repair together.
const VIEWER_DELAY_BUDGET: Duration = Duration::from_millis(360);
/// The publisher's bundle interval. Send intervals are multiples of it, so that a batch leaves as a bundle arrives.
const INTERVAL_STEP: Duration = Duration::from_millis(40);

/// One of the three flows that a link has in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    /// Reliable, and sent before everything else.
    Control,
    /// Reliable, for large messages. It shares the link's rate with media.
    Bulk,
    /// Skips a block that is not repaired by the deadline.
    Media,
}

impl Flow {
    pub(crate) const ALL: [Self; 3] = [Self::Control, Self::Bulk, Self::Media];
}

/// How a link trades delay against bytes and sends on its media flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaProfile {
    /// The last hop of a broadcast. Sends are batched and repair is mostly on request, because there are many.
    Viewer,
    /// The other hops of a broadcast. Their delay reaches every viewer, so nearly every block decodes at once.
    Backbone,
    /// Either hop of a call.
    Call,
}

impl MediaProfile {
    /// Returns how long a receiver waits for a missing block.
    pub(crate) fn get_deadline(self, rtt: Duration) -> Duration {
        let minimum = Duration::from_millis(if self == Self::Call { 400 } else { 1000 });
        minimum.max(rtt * 4)
    }

    /// Returns how long the pacer or a stall may delay a block's first burst without shortening its time for repair.
    ///
    /// A viewer's batches are long, so on a link that has slowed down they would delay its audio instead.
    pub(crate) fn get_burst_allowance(self) -> Duration {
        if self == Self::Viewer { Duration::ZERO } else { Duration::from_millis(1500) }
    }

    /// Returns the accepted probability that a block's first burst does not decode.
    pub(crate) fn get_failure_target(self, rtt: Duration, loss: f64) -> f64 {
        match self {
            // A repair request costs a round trip and a send. Avoiding it costs few bytes at low loss, and many at high.
            Self::Viewer if rtt < Duration::from_millis(150) => (7.0 * loss * loss).clamp(0.08, 0.3),
            Self::Viewer | Self::Call => 0.03,
            Self::Backbone => 0.005,
        }
    }

    /// Returns the least time between two batches.
    ///
    /// A relay's cost is mostly per send, so a viewer gets the longest interval that leaves time for two repairs.
    pub fn get_send_interval(self, rtt: Duration, loss: f64, backoff: Backoff) -> Duration {
        if self != Self::Viewer {
            return Duration::ZERO;
        }
        let repair_duration = if loss > 0.01 { rtt * 2 } else { rtt };
        let step_count = VIEWER_DELAY_BUDGET.saturating_sub(repair_duration).div_duration_f32(INTERVAL_STEP) as u32;
        INTERVAL_STEP * step_count.clamp(3, 5) + backoff.get_delay()
    }
}
