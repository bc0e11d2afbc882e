//! The quorum, recovery and probe rules, as state machines that exchange messages and know nothing of links.
//!
//! They name nodes by slot. They assume that a request and its reply are either both delivered, or that the owner
//! reports a new connection to the node. Only probe datagrams may be lost silently.

mod claims;
pub mod coordinator;
pub mod listing;
mod lookups;
pub mod operation;
pub mod quorum;
pub mod receipts;
pub mod registration;
#[cfg(feature = "server")]
pub mod replica;
pub mod view;
pub mod write;

#[cfg(all(test, feature = "server"))]
mod model;
