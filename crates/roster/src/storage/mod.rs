//! Where a node's registers survive a restart: a redb file, or memory in a simulator.

mod commit_marker;
mod disk;
mod memory;
mod migration;

use std::collections::BTreeMap;

use blindrelay_proto::codec::encode;
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Incarnation, Serial, StreamId, SubscriberId, UnixTime};
use serde::{Deserialize, Serialize};

pub use disk::{DiskStorage, StorageError};
pub use memory::MemoryStorage;

use crate::message::{BootId, Cursor, Provenance, StoredPosition};
use crate::register::{GAP_SUBSCRIBER, METADATA_CHANNEL, Register, get_clock_serial};

/// One register with its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct LogEntry {
    pub channel: StreamId,
    pub subscriber: SubscriberId,
    pub register: Register,
}

/// What a node stores about its own log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Header {
    /// Which writes the log may lack.
    pub provenance: Provenance,
    /// The end of each recent instance's part of the log, oldest first.
    pub instances: Vec<Cursor>,
    /// The checkpoint of each peer, by slot.
    pub checkpoints: Vec<Option<Cursor>>,
    /// The highest known position of each node, by slot of the membership in `provenance`.
    pub positions: Vec<StoredPosition>,
}

/// One storage write, or all that a storage holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Records {
    /// Entries by their index in the log. A log has one entry for each register.
    pub entries: BTreeMap<u64, LogEntry>,
    /// The indices of entries in earlier writes that `entries` replace.
    pub replaced_indices: Vec<u64>,
    /// The highest incarnation of each channel.
    pub incarnations: BTreeMap<StreamId, Incarnation>,
    /// The header, if it is written.
    pub header: Option<Header>,
}

impl Records {
    /// Returns the contents of a database without registers.
    pub fn from_provenance(provenance: Provenance) -> Self {
        Self { header: Some(Header { provenance, ..Header::default() }), ..Self::default() }
    }

    /// Returns the contents of a database in which each of `subscribers` was removed once from its channel.
    pub fn from_removals(subscribers: impl IntoIterator<Item = (StreamId, SubscriberId)>) -> Self {
        Self::from_registers(subscribers.into_iter().map(|key| (key, Register::removed(Serial(1)))).collect())
    }

    /// The log belongs to an instance that is named by its hash, so nodes with equal `registers` transfer none of them.
    fn from_registers(registers: BTreeMap<(StreamId, SubscriberId), Register>) -> Self {
        let boot = BootId(truncate(&hash_parts("blindrelay roster registers", &[&encode(&registers)])));
        let instances = vec![Cursor { boot, index: registers.len() as u64 }];
        let entries =
            registers.into_iter().map(|((channel, subscriber), register)| LogEntry { channel, subscriber, register });
        Self {
            entries: (0..).zip(entries).collect(),
            header: Some(Header { provenance: Provenance::Accepted, instances, ..Header::default() }),
            ..Self::default()
        }
    }

    /// Returns the write that makes a database with these contents serve although confirmed writes may be lost.
    ///
    /// It raises the gap serial above `wall`, and so above the serial of every ticket and removal whose record may be
    /// lost. A later removal therefore voids those tickets too, and a lost removal voids no later ticket.
    pub fn create_loss_acceptance(&self, wall: UnixTime) -> Self {
        let header = Header {
            provenance: Provenance::Accepted,
            positions: Vec::new(),
            ..self.header.clone().unwrap_or_default()
        };
        let mut write = Self { header: Some(header), ..Self::default() };
        let mut gap_serial = Serial(get_clock_serial(wall).0 + 1);
        for (index, entry) in self.entries.iter().filter(|(_, entry)| entry.channel == METADATA_CHANNEL) {
            gap_serial = gap_serial.max(entry.register.get_next_serial());
            if entry.subscriber == GAP_SUBSCRIBER {
                write.remove_entry(*index);
            }
        }
        let register = Register::removed(gap_serial);
        let index = self.get_next_index();
        write.entries.insert(index, LogEntry { channel: METADATA_CHANNEL, subscriber: GAP_SUBSCRIBER, register });
        write
    }

    fn get_next_index(&self) -> u64 {
        self.entries.last_key_value().map_or(0, |(index, _)| index + 1)
    }

    /// Returns whether there is nothing to write.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.incarnations.is_empty() && self.header.is_none()
    }

    /// Removes the entry with `index` from these records, or else from the earlier writes.
    pub(crate) fn remove_entry(&mut self, index: u64) {
        if self.entries.remove(&index).is_none() {
            self.replaced_indices.push(index);
        }
    }

    /// Applies a `later` write.
    pub fn append(&mut self, later: Self) {
        later.replaced_indices.into_iter().for_each(|index| self.remove_entry(index));
        self.entries.extend(later.entries);
        self.incarnations.extend(later.incarnations);
        self.header = later.header.or(self.header.take());
    }
}
