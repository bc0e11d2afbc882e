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

/// Returns what a revoked serial adds to a digest: a hash in the high 64 bits, and the serial in the low 64 bits.
///
/// An administrator chooses the subscriber IDs, and can find some whose hashes cancel that of a later removal. The sum
/// of the serials only increases, so a log never returns to an earlier digest, which would hide that removal.
fn get_digest_term(channel: &StreamId, subscriber: &SubscriberId, Serial(serial): Serial) -> Digest {
    match serial {
        0 => 0,
        _ => hash_register(channel, &subscriber.0, serial.into()) << u64::BITS | Digest::from(serial),
    }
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
        let old_term = get_digest_term(&channel, &subscriber, std::mem::replace(register, serial));
        let digest_delta = get_digest_term(&channel, &subscriber, serial).wrapping_sub(old_term);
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const CHANNEL: StreamId = StreamId([1; 16]);
    /// Each level of the search tree cancels this many bits of the sum.
    const LEVEL_BITS: u32 = 10;
    const LEVEL_COUNT: u32 = 12;
    /// A quarter more than 2^`LEVEL_BITS`, so that the lists do not shrink from level to level.
    const LIST_LENGTH: usize = 1280;

    fn create_subscriber(index: u32) -> SubscriberId {
        SubscriberId(u128::from(index).to_be_bytes())
    }

    fn hash_subscriber(index: u32) -> Digest {
        hash_register(&CHANNEL, &create_subscriber(index).0, 1)
    }

    /// Wagner's generalized birthday algorithm. Returns sets of 2^`level` new indices, each with the sum of its hashes
    /// and `offset`. The low `level * LEVEL_BITS` bits of each sum are zero, and all bits at `LEVEL_COUNT`.
    fn find_cancelling_sets(level: u32, offset: Digest, next_index: &mut u32) -> Vec<(Digest, Vec<u32>)> {
        if level == 0 {
            let indices = *next_index..*next_index + LIST_LENGTH as u32;
            *next_index = indices.end;
            return indices.map(|index| (hash_subscriber(index).wrapping_add(offset), vec![index])).collect();
        }
        let [left, right] = [offset, 0].map(|offset| find_cancelling_sets(level - 1, offset, next_index));
        let mask = if level == LEVEL_COUNT { Digest::MAX } else { (1 << (level * LEVEL_BITS)) - 1 };
        let mut by_complement = HashMap::<_, Vec<_>>::new();
        right.iter().for_each(|set| by_complement.entry(set.0.wrapping_neg() & mask).or_default().push(set));
        let pairs = left
            .iter()
            .flat_map(|set| by_complement.get(&(set.0 & mask)).into_iter().flatten().map(move |other| (set, other)));
        pairs
            .take(LIST_LENGTH)
            .map(|(set, other)| (set.0.wrapping_add(other.0), [&set.1[..], &other.1].concat()))
            .collect()
    }

    #[test]
    fn revocations_with_cancelling_hashes_do_not_hide_a_later_removal() {
        let (mut table, boot) = (Table::default(), BootId([0; 16]));
        let mut request = PageRequest { nonce: 0, cursor: None, digests: Vec::new() };
        let mut merge_and_probe = |indices: &[u32]| {
            indices
                .iter()
                .for_each(|index| _ = table.merge_revocation((CHANNEL, (create_subscriber(*index), Serial(1)))));
            let page = table.read_channel(boot, &CHANNEL, &request, usize::MAX / 2).page;
            request.cursor = Some(page.cursor);
            request.digests.push(page.digest);
            page.entries
        };
        merge_and_probe(&[0]);
        let (_, cancelling_indices) = find_cancelling_sets(LEVEL_COUNT, hash_subscriber(1), &mut 2).remove(0);
        merge_and_probe(&cancelling_indices);
        assert_eq!(merge_and_probe(&[1]), [(create_subscriber(1), Serial(1))]);
    }
}
