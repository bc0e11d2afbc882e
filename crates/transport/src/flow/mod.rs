//! Flows: ordered message streams within a link, sent as erasure-coded blocks.

mod block;
mod parity;
mod receiver;
mod redundancy;
mod sender;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use block::{Batch, BatchShape};
pub(crate) use parity::{Parity, ParityDecoder};
pub(crate) use receiver::{FlowReceiver, ReceiveLimits, RequestTiming};
pub(crate) use redundancy::get_symbol_count;
pub(crate) use sender::{FlowSender, RepairPolicy, Urgency};

/// The most blocks between a flow's oldest undelivered block and its newest.
pub(crate) const WINDOW_BLOCK_COUNT: usize = 256;

/// One of the four flows that a link has in each direction. All pass the link's pacer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    /// Skips a block that is not repaired by the deadline.
    Media,
    /// Reliable, for short messages. It goes before everything else, and is repeated by a timer on a lossy link.
    Control,
    /// Reliable, for long messages. It gets half of the rate while media waits.
    Bulk,
    /// Reliable. It gets the rate that the other flows leave, and at least 15%.
    Background,
}

impl Flow {
    pub(crate) const ALL: [Self; 4] = [Self::Media, Self::Control, Self::Bulk, Self::Background];
}

/// A set of flows, with which a link skips the state of idle ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct FlowSet(u8);

impl FlowSet {
    pub fn contains(self, flow: Flow) -> bool {
        self.0 & 1 << flow as u8 != 0
    }

    pub fn set_flow(&mut self, flow: Flow, is_member: bool) {
        self.0 = self.0 & !(1 << flow as u8) | u8::from(is_member) << flow as u8;
    }

    pub fn iter(self) -> impl Iterator<Item = Flow> {
        Flow::ALL.into_iter().filter(move |flow| self.contains(*flow))
    }
}
