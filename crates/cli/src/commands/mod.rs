//! The commands of operators, administrators and reporters.

mod authority;
pub mod channel;
mod companion;
pub mod credential;
mod delivery;
pub mod dev;
mod dev_sites;
mod discarded_forks;
mod first_version;
pub mod invite;
pub mod invite_store;
pub mod key;
pub mod manifest;
mod manifest_change;
mod manifest_push;
pub mod organization;
mod roster_change;
pub mod site_check;
pub mod status;
pub mod subscriber;
