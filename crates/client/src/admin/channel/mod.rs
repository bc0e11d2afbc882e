//! The administration of one channel's subscribers, by the roster's record and an administrator's list.
//!
//! The roster decides who is a subscriber. The list supplies names, detects typos and restores lost records.
//! Each change has a function that plans it without writing, and one that applies the plan.

pub(super) mod apply;
mod comparison;
pub(super) mod error;
pub(super) mod issue;
pub(super) mod issue_plan;
pub(super) mod list_file;
pub(super) mod listing;
mod migration;
pub(super) mod observer;
mod overridden;
mod record;
pub(super) mod removal;
pub(super) mod rollback;
pub(super) mod session;
pub(super) mod standing;
pub(super) mod store;
pub(super) mod sync_plan;
pub(super) mod validity;
