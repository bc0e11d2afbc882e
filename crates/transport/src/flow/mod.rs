//! Flows: ordered message streams within a link, sent as erasure-coded blocks.

mod block;
mod receiver;
mod redundancy;
mod sender;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use block::Batch;
pub(crate) use receiver::{FlowReceiver, ReceiveLimits};
pub(crate) use sender::{FlowSender, Urgency};

/// The most blocks between a flow's oldest undelivered block and its newest.
const WINDOW_BLOCK_COUNT: usize = 256;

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

    /// Returns the accepted probability that a block's first burst does not decode.
    pub(crate) fn get_failure_target(self, rtt: Duration) -> f64 {
        match self {
            Self::Viewer if rtt < Duration::from_millis(150) => 0.3,
            Self::Viewer | Self::Call => 0.045,
            Self::Backbone => 0.005,
        }
    }

    /// Returns the least time between two batches.
    pub(crate) fn get_send_interval(self, _rtt: Duration, _loss: f64) -> Duration {
        match self {
            Self::Viewer => Duration::from_millis(80),
            Self::Backbone | Self::Call => Duration::ZERO,
        }
    }
}
