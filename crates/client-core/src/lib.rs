//! The clients as sans-IO state machines. The SDK, the load generator and the simulator all drive these.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod bundle_interval;
mod call;
mod congestion_limit;
mod deficit;
mod publisher;
mod relay_connection;
mod sending;
mod viewer;

pub use call::{CallEnd, CallEvent, CallNode, CallState};
pub use publisher::{
    InputStats, PublisherConfig, PublisherEnd, PublisherEvent, PublisherNode, PublisherState, PublisherStatus,
    UplinkStatus,
};
pub use viewer::{Rendition, ViewerConfig, ViewerEnd, ViewerEvent, ViewerNode, ViewerState};

use blindrelay_e2ee::Position;

/// Counts the frames that a receiver missed between those that it accepted.
#[derive(Default)]
struct GapDetector(Option<Position>);

impl GapDetector {
    /// Returns how many frames of the same incarnation precede `position` and were not accepted, if any.
    fn record_position(&mut self, position: Position) -> Option<u64> {
        let previous = self.0.replace(position).filter(|previous| previous.incarnation == position.incarnation)?;
        position.counter.checked_sub(previous.counter + 1).filter(|frame_count| *frame_count > 0)
    }
}

/// A client whose driver stores its manifests, or finds newer ones when none of its relays answers.
pub trait TrustHolder {
    /// Returns the organization's key and the manifests that the client has learned.
    fn trust(&self) -> &blindrelay_proto::Trust;

    /// Adopts what is new in `trust`. It takes effect with the next call of `advance`.
    fn merge_trust(&mut self, trust: &blindrelay_proto::Trust);
}
