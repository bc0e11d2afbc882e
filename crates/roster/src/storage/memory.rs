//! A simulated disk.

use blindrelay_proto::Now;

use super::Records;
use crate::RosterNode;

/// A disk in memory. A clone is a backup, and the default value is an empty disk.
///
/// A driver calls [`start_write`](Self::start_write) after each `advance` of the node. If that returns true, it calls
/// [`finish_write`](Self::finish_write) when the simulated fsync ends, unless the node has crashed by then.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStorage {
    synced: Records,
    unsynced: Records,
    is_full: bool,
    has_write_failed: bool,
}

impl From<Records> for MemoryStorage {
    fn from(synced: Records) -> Self {
        Self { synced, ..Self::default() }
    }
}

impl MemoryStorage {
    /// Returns the contents for a node that starts. As with a real database, opening syncs what a crash left behind.
    pub fn load(&mut self) -> Records {
        self.sync();
        self.synced.clone()
    }

    /// Takes the next write of `node` without syncing it, and returns whether there was one.
    pub fn start_write(&mut self, now: Now, node: &mut RosterNode) -> bool {
        let Some(records) = node.poll_storage_write(now) else { return false };
        self.has_write_failed = self.is_full;
        if !self.is_full {
            self.unsynced.append(records);
        }
        true
    }

    /// Syncs the write that was started, and reports its result to `node`.
    pub fn finish_write(&mut self, now: Now, node: &mut RosterNode) {
        self.sync();
        node.finish_storage_write(now, !self.has_write_failed);
    }

    /// Discards what is not synced, as a power loss does. The node must crash with it.
    pub fn drop_unsynced(&mut self) {
        self.unsynced = Records::default();
    }

    /// Sets whether writes fail.
    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }

    fn sync(&mut self) {
        self.synced.append(std::mem::take(&mut self.unsynced));
    }
}
