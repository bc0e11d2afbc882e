//! The state of a name by the roster and the list together.

use blindrelay_roster::SubscriberState;

use crate::store::SubscriberEntry;

/// What an administrator may do for a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Standing {
    /// Neither the roster nor the list has a record.
    New,
    /// An issue was interrupted, so the subscriber may have no ticket.
    Undelivered,
    /// A ticket was issued after the latest removal.
    Active,
    /// Every ticket is void.
    Removed,
    /// The list shows a removal that the roster lacks.
    RemovalLost,
    /// A removal was interrupted, or an unrecorded readmission may have followed it, under 0.1.0 or before a data loss.
    Unknown,
}

impl Standing {
    /// Returns the standing of a subscriber whose removal, if there is one, was not lost.
    ///
    /// The roster decides. The list matters only where the roster has no record, and for an interrupted issue.
    pub(super) fn new(state: SubscriberState, entry: Option<&SubscriberEntry>) -> Self {
        match (state, entry) {
            (SubscriberState::Absent, None) => Self::New,
            (SubscriberState::Absent | SubscriberState::Active, Some(entry)) if entry.is_undelivered => {
                Self::Undelivered
            }
            (SubscriberState::Absent | SubscriberState::Active, _) => Self::Active,
            (SubscriberState::Removed, _) => Self::Removed,
            _ => Self::Unknown,
        }
    }

    /// Returns whether only a readmission issues a ticket.
    pub fn requires_readmission(self) -> bool {
        matches!(self, Self::Removed | Self::RemovalLost | Self::Unknown)
    }

    pub(super) fn get_label(self) -> &'static str {
        match self {
            Self::New => "absent",
            Self::Undelivered => "undelivered",
            Self::Active => "active",
            Self::Removed => "removed",
            Self::RemovalLost => "removal-lost",
            Self::Unknown => "unknown",
        }
    }
}
