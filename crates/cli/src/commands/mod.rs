//! The commands of operators, administrators and reporters.

mod authority;
pub mod channel;
pub mod credential;
mod delivery;
pub mod dev;
pub mod invite;
pub mod key;
pub mod manifest;
pub mod organization;
mod removal;
pub mod status;
pub mod subscriber;
mod tickets;
