//! The clients as sans-IO state machines. The SDK, the load generator and the simulator all drive these.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]
#![warn(clippy::exhaustive_enums)]

pub mod audience;
mod bitrate;
mod call;
pub mod chat;
mod distributor;
pub mod driver;
mod publisher;
mod relay_connection;
mod relay_subset;
mod sending;
mod supply_probe;
mod suspension;
pub mod tunnel;
mod viewer;

pub use blindrelay_session::FailoverReason;
pub use call::{
    CallEnd, CallEvent, CallNode, CallState, HostNetwork, PolledCalls, ReadCounter, RelayBudget, TransferObserver,
};
pub use distributor::{ChannelFault, ChannelStatus, DistributorConfig, DistributorNode};
pub use publisher::{
    InputMode, InputObserver, InputStats, PublisherConfig, PublisherEnd, PublisherEvent, PublisherNode, PublisherState,
    PublisherStatus, UplinkHealth, UplinkStatus,
};
pub use relay_connection::RelayFault;
pub use suspension::RestoreCheck;
pub use viewer::{Rendition, ViewerConfig, ViewerEnd, ViewerEvent, ViewerNode, ViewerState};

/// A client whose driver stores its manifests, or finds newer ones when none of its relays answers.
pub trait TrustHolder {
    /// Returns the organization's key and the manifests that the client has learned.
    fn trust(&self) -> &blindrelay_proto::Trust;

    /// Adopts what is new in `trust`. It takes effect with the next call of `advance`.
    fn merge_trust(&mut self, trust: &blindrelay_proto::Trust);
}
