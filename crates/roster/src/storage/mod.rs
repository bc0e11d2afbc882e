//! Where a node's registers survive a restart: a redb file, or memory in a simulator.

mod disk;
mod memory;

use std::collections::BTreeMap;

use blindrelay_proto::{Incarnation, StreamId};

pub use disk::{DiskStorage, StorageError};
pub use memory::MemoryStorage;

use crate::message::Entry;

/// Register values: one storage write, or all that a storage holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Records {
    /// Revoked serials in the order of their arrival. The highest of a subscriber counts.
    pub revocations: Vec<Entry>,
    /// The highest incarnation of each channel.
    pub incarnations: BTreeMap<StreamId, Incarnation>,
}

impl Records {
    /// Returns whether there are no values.
    pub fn is_empty(&self) -> bool {
        self.revocations.is_empty() && self.incarnations.is_empty()
    }

    /// Adds the values of a `later` write.
    pub fn append(&mut self, later: Self) {
        self.revocations.extend(later.revocations);
        self.incarnations.extend(later.incarnations);
    }
}
