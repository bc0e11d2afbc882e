//! What an operation reports while it runs.

use std::time::Duration;

use super::error::ChannelError;
use crate::admin::AdminError;

/// Takes the number of items that a phase has just finished. It is dropped when the phase ends.
pub type ProgressCallback = Box<dyn Fn(usize) + Send + Sync>;

/// Receives the warnings and the progress of operations.
pub trait Observer: Send + Sync {
    /// Handles a `warning`, after which the operation continues.
    fn handle_warning(&self, warning: Warning);

    /// Handles the start of a phase with the given number of items.
    fn start_phase(&self, _phase: Phase, _item_count: usize) -> ProgressCallback {
        Box::new(drop)
    }
}

/// A part of an operation whose duration grows with the number of subscribers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Phase {
    /// Pseudonyms are removed.
    Removal,
    /// Tickets are issued.
    Issue,
}

/// A condition that an administrator should know of.
#[derive(Debug)]
#[non_exhaustive]
pub enum Warning {
    /// A removal continues without the list.
    ListUnreadable(ChannelError),
    /// The list does not show a confirmed removal.
    RemovalUnrecorded(ChannelError),
    /// The roster's record of the earlier removals was not compared with the list.
    RollbackUnchecked(ChannelError),
    /// The roster has lost this many of the list's removals, which are restored next.
    Rollback(usize),
    /// The removals of [`Rollback`](Self::Rollback) are restored.
    RollbackRepaired,
    /// This host's clock is this far ahead of the roster's, and has dated a removal.
    FastClock(Duration),
    /// The roster does not show that the tickets were delivered, so other lists may show their holders as unverified.
    RenewalsUnconfirmed(AdminError),
    /// The subscriber with this name was removed once, so the new ticket is not for the listed public key.
    PublicKeyDropped(String),
    /// A synchronization skips the member with this name, whose own key is neither given nor listed.
    PublicKeyMissing(String),
    /// The roster has this many subscribers whom the list does not name.
    UnlistedSubscribers(usize),
    /// The roster lacks this many removals of pseudonyms without an entry.
    UnnamedRemovalsLost(usize),
    /// An administrator may have been revoked, and this many unexpired tickets have no recorded issuer.
    UnknownIssuers(usize),
}
