//! A node's max-registers in memory.

use std::collections::BTreeMap;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Incarnation, Serial, StreamId, SubscriberId};

use super::log::ChangeLog;
use crate::message::{BootId, Digest, Entry, PageRequest, ProbeReply, Revocation};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Channel {
    /// A B-tree, because growing a hash table of this size would stall the event loop.
    serials: BTreeMap<SubscriberId, Serial>,
    log: ChangeLog<Revocation>,
    incarnation: Option<Incarnation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Table {
    channels: BTreeMap<StreamId, Channel>,
    /// The revocations of all channels, which other nodes follow.
    log: ChangeLog<Entry>,
    incarnation_digest: Digest,
}

fn hash_register(channel: &StreamId, key: &[u8], value: u64) -> Digest {
    Digest::from_be_bytes(truncate(&hash_parts("blindrelay register", &[&channel.0, key, &value.to_be_bytes()])))
}

impl Table {
    pub fn log(&self) -> &ChangeLog<Entry> {
        &self.log
    }

    pub fn incarnation_digest(&self) -> Digest {
        self.incarnation_digest
    }

    pub fn get_channel_count(&self) -> usize {
        self.channels.len()
    }

    pub fn has_channel(&self, channel: &StreamId) -> bool {
        self.channels.contains_key(channel)
    }

    pub fn get_serial(&self, channel: &StreamId, subscriber: &SubscriberId) -> Serial {
        self.channels.get(channel).and_then(|state| state.serials.get(subscriber)).copied().unwrap_or_default()
    }

    pub fn get_incarnations(&self) -> BTreeMap<StreamId, Incarnation> {
        self.channels.iter().filter_map(|(channel, state)| Some((*channel, state.incarnation?))).collect()
    }

    /// Returns whether `entry` raised its register.
    pub fn merge_revocation(&mut self, entry: Entry) -> bool {
        let (channel, (subscriber, serial)) = entry;
        if serial == Serial::default() {
            return false;
        }
        let state = self.channels.entry(channel).or_default();
        let register = state.serials.entry(subscriber).or_default();
        if serial <= *register {
            return false;
        }
        let hash_serial = |Serial(value)| match value {
            0 => 0,
            _ => hash_register(&channel, &subscriber.0, value.into()),
        };
        let digest_delta = hash_serial(serial).wrapping_sub(hash_serial(std::mem::replace(register, serial)));
        state.log.push((subscriber, serial), digest_delta);
        self.log.push(entry, digest_delta);
        true
    }

    /// Returns whether `incarnation` raised the register of `channel`.
    pub fn merge_incarnation(&mut self, channel: StreamId, incarnation: Incarnation) -> bool {
        let register = &mut self.channels.entry(channel).or_default().incarnation;
        if Some(incarnation) <= *register {
            return false;
        }
        let hash_incarnation = |value: Incarnation| hash_register(&channel, &value.signing_key.0, value.number);
        let old_hash = register.replace(incarnation).map_or(0, hash_incarnation);
        self.incarnation_digest =
            self.incarnation_digest.wrapping_add(hash_incarnation(incarnation)).wrapping_sub(old_hash);
        true
    }

    pub fn read_channel(
        &self,
        boot: BootId,
        channel: &StreamId,
        request: &PageRequest,
        max_entry_count: usize,
    ) -> ProbeReply {
        let empty = Channel::default();
        let state = self.channels.get(channel).unwrap_or(&empty);
        ProbeReply { incarnation: state.incarnation, page: state.log.read_page(boot, request, max_entry_count) }
    }
}
