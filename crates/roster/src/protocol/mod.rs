//! The quorum, recovery and probe rules, as state machines that exchange messages and know nothing of links.
//!
//! They name nodes by slot. They assume that a request and its reply are either both delivered, or that the owner
//! reports a new connection to the node. Only probe datagrams may be lost silently.

mod commit;
pub mod coordinator;
mod log;
pub mod quorum;
pub mod registration;
pub mod replica;
mod set_hash;
mod table;
pub mod view;
pub mod write;

#[cfg(test)]
mod model;
