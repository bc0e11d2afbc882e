//! A node's max-registers in memory, and the log that orders them by their latest change.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};

use blindrelay_proto::codec::encode;
use blindrelay_proto::id::hash_parts;
use blindrelay_proto::{Incarnation, Serial, StreamId, SubscriberId};

use crate::message::{Entry, Revocation};
use crate::register::{GAP_SUBSCRIBER, METADATA_CHANNEL, Register};
use crate::storage::{LogEntry, Records};

/// The maps lead to indices of the log. They are B-trees, because growing a hash table would stall the event loop.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Channel {
    /// The subscribers with a revoked serial.
    revoked: BTreeMap<SubscriberId, u64>,
    /// The other subscribers, whom no feed contains.
    unrevoked: BTreeMap<SubscriberId, u64>,
    /// The serial that feeds contain, for each subscriber whose current revoked serial is not on disk yet.
    published_serials: BTreeMap<SubscriberId, Serial>,
    incarnation: Option<Incarnation>,
}

impl Channel {
    fn get_index(&self, subscriber: &SubscriberId) -> Option<u64> {
        self.revoked.get(subscriber).or_else(|| self.unrevoked.get(subscriber)).copied()
    }

    fn set_index(&mut self, entry: &LogEntry, index: u64) {
        if entry.register.revoked_serial == Serial::default() {
            self.unrevoked.insert(entry.subscriber, index);
        } else {
            self.unrevoked.remove(&entry.subscriber);
            self.revoked.insert(entry.subscriber, index);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Table {
    channels: BTreeMap<StreamId, Channel>,
    /// One entry for each register. A change moves the entry to the index `log_length`.
    log: BTreeMap<u64, LogEntry>,
    log_length: u64,
    incarnation_digest: [u8; 32],
}

impl Table {
    pub fn new(log: BTreeMap<u64, LogEntry>, incarnations: BTreeMap<StreamId, Incarnation>) -> Self {
        let mut table = Self::default();
        for (index, entry) in &log {
            table.channels.entry(entry.channel).or_default().set_index(entry, *index);
            table.log_length = index + 1;
        }
        table.log = log;
        table.merge_incarnations(incarnations, &mut Records::default());
        table
    }

    pub fn log_length(&self) -> u64 {
        self.log_length
    }

    pub fn incarnation_digest(&self) -> [u8; 32] {
        self.incarnation_digest
    }

    /// Returns the number of subscribers over all channels.
    pub fn get_entry_count(&self) -> usize {
        self.log.len() - self.get_revocation_count(&METADATA_CHANNEL)
    }

    pub fn get_channel_count(&self) -> usize {
        self.channels.len() - usize::from(self.has_channel(&METADATA_CHANNEL))
    }

    pub fn get_revocation_count(&self, channel: &StreamId) -> usize {
        self.channels.get(channel).map_or(0, |state| state.revoked.len())
    }

    pub fn get_register_count(&self, channel: &StreamId) -> usize {
        self.channels.get(channel).map_or(0, |state| state.revoked.len() + state.unrevoked.len())
    }

    /// Returns the keys of `channel`, each with the index of its log entry.
    pub fn iterate_indices(&self, channel: StreamId) -> impl Iterator<Item = (&SubscriberId, &u64)> {
        self.channels.get(&channel).into_iter().flat_map(|state| state.revoked.iter().chain(&state.unrevoked))
    }

    pub fn has_channel(&self, channel: &StreamId) -> bool {
        self.channels.contains_key(channel)
    }

    /// Returns the index of the log entry of `subscriber`.
    pub fn find_index(&self, channel: &StreamId, subscriber: &SubscriberId) -> Option<u64> {
        self.channels.get(channel)?.get_index(subscriber)
    }

    pub fn get_register(&self, channel: &StreamId, subscriber: &SubscriberId) -> Register {
        self.find_index(channel, subscriber).map(|index| self.log[&index].register).unwrap_or_default()
    }

    pub fn get_gap_serial(&self) -> Serial {
        self.get_register(&METADATA_CHANNEL, &GAP_SUBSCRIBER).revoked_serial
    }

    /// Returns the gap serial that is on disk.
    pub fn get_published_gap_serial(&self) -> Serial {
        let mut revocations = self.iterate_revocations(&METADATA_CHANNEL, GAP_SUBSCRIBER..=GAP_SUBSCRIBER);
        revocations.next().map_or(Serial(0), |(_, serial)| serial)
    }

    pub fn get_incarnation(&self, channel: &StreamId) -> Option<Incarnation> {
        self.channels.get(channel)?.incarnation
    }

    pub fn get_incarnations(&self) -> BTreeMap<StreamId, Incarnation> {
        self.channels.iter().filter_map(|(channel, state)| Some((*channel, state.incarnation?))).collect()
    }

    /// Returns the published revocations of the `subscribers` of `channel`, in the order of their IDs.
    pub fn iterate_revocations(
        &self,
        channel: &StreamId,
        subscribers: impl RangeBounds<SubscriberId>,
    ) -> impl Iterator<Item = Revocation> {
        let revocations = self.channels.get(channel).map(|state| {
            state.revoked.range(subscribers).map(|(subscriber, index)| {
                let serial =
                    state.published_serials.get(subscriber).unwrap_or(&self.log[index].register.revoked_serial);
                (*subscriber, *serial)
            })
        });
        revocations.into_iter().flatten().filter(|(_, serial)| *serial > Serial(0))
    }

    /// Lets feeds contain a revocation that the table has merged. Returns whether the published serial rose.
    pub fn publish_revocation(&mut self, channel: &StreamId, (subscriber, serial): Revocation) -> bool {
        let Some(state) = self.channels.get_mut(channel) else { return false };
        let Some(published) = state.published_serials.get_mut(&subscriber).filter(|published| **published < serial)
        else {
            return false;
        };
        *published = serial;
        if serial == self.log[&state.revoked[&subscriber]].register.revoked_serial {
            state.published_serials.remove(&subscriber);
        }
        true
    }

    pub fn iterate_log(&self, indices: Range<u64>) -> impl Iterator<Item = (u64, &LogEntry)> {
        self.log.range(indices.start..indices.end.max(indices.start)).map(|(index, entry)| (*index, entry))
    }

    /// Raises registers of `channel`, and adds the changes to `changes`. It publishes no revocation.
    pub fn merge_entries(&mut self, channel: StreamId, entries: &[Entry], changes: &mut Records) {
        for &(subscriber, register) in entries {
            let old_index = self.find_index(&channel, &subscriber);
            let old_register = old_index.map(|index| self.log[&index].register).unwrap_or_default();
            if register <= old_register {
                continue;
            }
            if let Some(index) = old_index {
                self.log.remove(&index);
                changes.remove_entry(index);
            }
            let entry = LogEntry { channel, subscriber, register };
            let state = self.channels.entry(channel).or_default();
            state.set_index(&entry, self.log_length);
            self.log.insert(self.log_length, entry);
            changes.entries.insert(self.log_length, entry);
            self.log_length += 1;
            if register.revoked_serial > old_register.revoked_serial {
                state.published_serials.entry(subscriber).or_insert(old_register.revoked_serial);
            }
        }
    }

    /// Raises the incarnations of channels, and adds the changes to `changes`.
    pub fn merge_incarnations(&mut self, mut incarnations: BTreeMap<StreamId, Incarnation>, changes: &mut Records) {
        incarnations.retain(|channel, incarnation| Some(*incarnation) > self.get_incarnation(channel));
        if incarnations.is_empty() {
            return;
        }
        for (channel, incarnation) in &incarnations {
            self.channels.entry(*channel).or_default().incarnation = Some(*incarnation);
        }
        self.incarnation_digest = hash_parts("blindrelay incarnations", &[&encode(&self.get_incarnations())]);
        changes.incarnations.extend(incarnations);
    }
}
