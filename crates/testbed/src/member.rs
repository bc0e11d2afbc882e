//! The names of the nodes of a run.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A node of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Member {
    /// A relay, by index in the manifest.
    Relay(u32),
    /// A roster node, by slot.
    Roster(u32),
    /// An external key distributor, by index in the manifest.
    Distributor(u32),
    /// The publisher of this index in [`Plan::streams`](crate::plan::Plan::streams).
    Publisher(u32),
    /// The administrator of the generator with this index.
    Administrator(u32),
    /// An index in [`Plan::viewers`](crate::plan::Plan::viewers).
    Viewer(u32),
    /// The party that places the call with this index in [`Plan::calls`](crate::plan::Plan::calls).
    Caller(u32),
    /// The party that receives that call.
    Listener(u32),
    /// The second publisher of this index in [`Plan::streams`](crate::plan::Plan::streams).
    Standby(u32),
}

impl Member {
    /// Returns whether the manifest lists this member.
    pub fn is_server(self) -> bool {
        matches!(self, Self::Relay(_) | Self::Roster(_) | Self::Distributor(_))
    }

    /// Returns whether a driver kills or pauses this member as a whole process, and not a generator as one client.
    pub fn is_process(self) -> bool {
        self.is_server() || matches!(self, Self::Publisher(_) | Self::Standby(_))
    }
}

impl fmt::Display for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, index) = match self {
            Self::Relay(index) => ("relay", index),
            Self::Roster(index) => ("roster", index),
            Self::Distributor(index) => ("distributor", index),
            Self::Publisher(index) => ("publisher", index),
            Self::Standby(index) => ("standby", index),
            Self::Administrator(index) => ("administrator", index),
            Self::Viewer(index) => ("viewer", index),
            Self::Caller(index) => ("caller", index),
            Self::Listener(index) => ("listener", index),
        };
        write!(formatter, "{kind}-{index}")
    }
}
