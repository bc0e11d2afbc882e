//! The roster: a leaderless, replicated record of removals and publisher incarnations (I8).
//!
//! - [`RosterNode`] is one replica. [`server::run`] drives it on a socket and a database file.
//! - [`RosterWatcher`] registers a publisher's incarnation, and reports revocations and the view time.
//! - [`AdminNode`] issues serials and removes subscribers.
//!
//! Each is a thin layer of links over the state machines in `protocol`. `docs/protocol-roster.md` has the rules.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod admin;
mod links;
mod membership;
pub mod message;
mod node;
mod protocol;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the driver does the I/O")]
pub mod server;
pub mod storage;
mod watcher;

pub use admin::{AdminEvent, AdminNode, DEFAULT_REQUEST_TIMEOUT, NodeReport};
pub use membership::{MAX_NODE_COUNT, MembershipError};
pub use message::{NodeStatus, Refusal};
pub use node::{RosterConfig, RosterNode, RosterStats};
pub use protocol::coordinator::{RequestError, RequestId};
pub use storage::{MemoryStorage, Records};
pub use watcher::{RosterWatcher, WatcherEvent};

/// The default limit on the removals that a roster holds, over all channels.
pub const MAX_ENTRY_COUNT: usize = 10_000_000;
/// The most channels that a roster holds.
pub const MAX_CHANNEL_COUNT: usize = 32_768;

/// Why input was discarded. Each is counted under its name in `snake_case`, with the prefix `roster_`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "roster_")]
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
}
