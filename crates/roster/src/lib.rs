//! The roster: a leaderless, replicated record of subscribers and publisher incarnations (I8).
//!
//! - [`RosterWatcher`] registers a publisher's incarnation, and reports revocations and the view time.
//! - [`RosterObserver`] reports the same to a key distributor.
//! - [`AdminNode`] issues serials and removes subscribers.
//! - With the feature `server`, `RosterNode` is one replica, and `server::run` drives it on a socket and a database file.
//!
//! Each is a thin layer of links over the state machines in `protocol`. `docs/protocol-roster.md` has the rules.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod admin;
mod links;
mod manifest_exchange;
#[cfg(feature = "server")]
mod media_record;
mod membership;
pub mod message;
#[cfg(feature = "server")]
mod node;
mod observer;
mod packing;
#[cfg(feature = "server")]
mod presence;
mod protocol;
pub mod register;
#[cfg(feature = "server")]
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the driver does the I/O")]
pub mod server;
#[cfg(feature = "server")]
pub mod storage;
pub mod tables;
mod transfer;
mod watcher;

pub use admin::{AdminEvent, AdminNode, DEFAULT_REQUEST_TIMEOUT, Issuance, NodeReport, limit_survey_timeout};
pub use membership::{MAX_NODE_COUNT, MembershipError};
pub use message::{NodeState, NodeStatus, Provenance, PublisherStatus, Refusal};
#[cfg(feature = "server")]
pub use node::{RosterConfig, RosterNode, RosterStats};
pub use observer::{PublisherSilence, RosterObserver};
pub use protocol::coordinator::{RequestError, RequestId};
pub use protocol::registration::Takeover;
pub use register::{Register, SubscriberState};
#[cfg(feature = "server")]
pub use storage::{MemoryStorage, Records};
pub use watcher::{RosterWatcher, WatcherEvent};

/// The default limit on the subscribers that a roster records, over all channels. Issues stop at nine tenths of it.
pub const MAX_ENTRY_COUNT: usize = 10_000_000;
/// The most channels that a roster holds.
pub const MAX_CHANNEL_COUNT: usize = 32_768;

/// Why input or an instance was discarded. Each is counted under its name in `snake_case`, with the prefix `roster_`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "roster_")]
#[cfg_attr(not(feature = "server"), expect(dead_code, reason = "only a node receives requests"))]
enum DropReason {
    MalformedMessage,
    UnauthenticatedRequest,
    UnauthorizedRequest,
    CredentialRefused,
    MembershipMismatch,
    InvalidManifest,
    Recovering,
    WriteRefused,
    StorageFailed,
    ClockGap,
    RolledBack,
}
