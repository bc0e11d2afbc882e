//! The parameters in which the users of a selector differ.

use std::time::Duration;

use blindrelay_proto::timeouts::{RELAY_STALL_TIMEOUT, VIEWER_STALL_TIMEOUT};

/// Who uses a [`RelaySelector`](super::RelaySelector).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SelectorRole {
    /// Receives a stream through one relay, and prefers its zone and a low load.
    Viewer,
    /// Receives a stream from its parent, and prefers the earliest candidate.
    ChildRelay,
    /// Sends a stream to the earliest candidate, and keeps the next as a standby.
    Publisher,
    /// Exchanges media through one of the earliest candidates: a call's party, or a relay that looks for one.
    CallParty,
}

impl SelectorRole {
    /// Returns the number of healthy links that the role keeps, unless its owner sets another.
    pub const fn get_link_count(self) -> usize {
        match self {
            Self::Viewer | Self::ChildRelay => 1,
            Self::Publisher | Self::CallParty => 2,
        }
    }

    /// Returns how many handshakes a round starts. Each relay that is tried learns the client's address.
    pub(super) fn get_race_count(self) -> usize {
        match self {
            Self::Viewer => 3,
            Self::ChildRelay => 2,
            Self::Publisher | Self::CallParty => 1,
        }
    }

    /// Returns the greatest lag, before two round trips are added. With `None`, one progress suffices for a link's lifetime.
    pub(super) fn get_stall_timeout(self) -> Option<Duration> {
        match self {
            Self::Viewer => Some(VIEWER_STALL_TIMEOUT),
            Self::ChildRelay => Some(RELAY_STALL_TIMEOUT),
            Self::Publisher | Self::CallParty => None,
        }
    }
}
