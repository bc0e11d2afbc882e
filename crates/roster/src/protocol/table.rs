//! A node's max-registers in memory.

use std::collections::BTreeMap;

use blindrelay_proto::codec::encode;
use blindrelay_proto::id::hash_parts;
use blindrelay_proto::{Incarnation, Serial, StreamId, SubscriberId};

use super::log::ChangeLog;
use super::set_hash::SetHash;
use crate::message::{BootId, Digest, Entry, PageRequest, ProbeReply, Revocation};

/// A merge records a digest after each of its last entries, up to this count, because a digest hashes 2 KiB.
const DIGESTED_TAIL_LENGTH: usize = 1024;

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

fn hash_register(channel: &StreamId, subscriber: &SubscriberId, Serial(serial): Serial) -> SetHash {
    let parts = [&channel.0[..], &subscriber.0, &u64::from(serial).to_be_bytes()];
    SetHash::from_element(hash_parts("blindrelay register", &parts))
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

    /// Returns the `entries` that raised their register.
    pub fn merge_revocations(&mut self, entries: &[Entry]) -> &[Entry] {
        let old_length = self.log.len();
        let (head, tail) = entries.split_at(entries.len().saturating_sub(DIGESTED_TAIL_LENGTH));
        for chunk in std::iter::once(head).chain(tail.chunks(1)) {
            chunk.iter().for_each(|entry| self.merge_revocation(*entry));
            self.log.record_digest();
            for (channel, _) in chunk {
                self.channels.entry(*channel).and_modify(|state| state.log.record_digest());
            }
        }
        &self.log.entries()[old_length..]
    }

    fn merge_revocation(&mut self, entry: Entry) {
        let (channel, (subscriber, serial)) = entry;
        if serial == Serial::default() {
            return;
        }
        let state = self.channels.entry(channel).or_default();
        let register = state.serials.entry(subscriber).or_default();
        if serial <= *register {
            return;
        }
        let (old_serial, mut delta) =
            (std::mem::replace(register, serial), hash_register(&channel, &subscriber, serial));
        if old_serial != Serial::default() {
            delta.subtract_set(&hash_register(&channel, &subscriber, old_serial));
        }
        state.log.push((subscriber, serial), &delta);
        self.log.push(entry, &delta);
    }

    /// Returns the `incarnations` that raised the register of their channel.
    pub fn merge_incarnations(
        &mut self,
        mut incarnations: BTreeMap<StreamId, Incarnation>,
    ) -> BTreeMap<StreamId, Incarnation> {
        incarnations.retain(|channel, incarnation| {
            let register = &mut self.channels.entry(*channel).or_default().incarnation;
            let old_incarnation = *register;
            *register = old_incarnation.max(Some(*incarnation));
            *register != old_incarnation
        });
        if !incarnations.is_empty() {
            self.incarnation_digest = hash_parts("blindrelay incarnations", &[&encode(&self.get_incarnations())]);
        }
        incarnations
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

    use blindrelay_proto::id::truncate;

    use super::*;
    use crate::message::Page;

    const CHANNEL: StreamId = StreamId([1; 16]);
    const BOOT: BootId = BootId([0; 16]);
    /// Each level of the search tree cancels this many bits of the sum.
    const LEVEL_BITS: u32 = 10;
    const LEVEL_COUNT: u32 = 12;
    /// A quarter more than 2^`LEVEL_BITS`, so that the lists do not shrink from level to level.
    const LIST_LENGTH: u32 = 1280;

    fn create_revocation(index: u32) -> Revocation {
        (SubscriberId(u128::from(index).to_be_bytes()), Serial(1))
    }

    fn merge_indices(table: &mut Table, indices: &[u32]) {
        table.merge_revocations(&indices.iter().map(|index| (CHANNEL, create_revocation(*index))).collect::<Vec<_>>());
    }

    fn create_request(digests: Vec<Digest>) -> PageRequest {
        PageRequest { nonce: 0, cursor: None, digests }
    }

    fn probe_table(table: &Table, request: &PageRequest) -> Page<Revocation> {
        table.read_channel(BOOT, &CHANNEL, request, usize::MAX / 2).page
    }

    /// Returns the term of a digest that is not collision resistant: a sum of 128-bit hashes.
    fn hash_subscriber(index: u32) -> u128 {
        let parts = [&CHANNEL.0[..], &create_revocation(index).0.0, &1_u64.to_be_bytes()];
        u128::from_be_bytes(truncate(&hash_parts("blindrelay register", &parts)))
    }

    /// Wagner's generalized birthday algorithm. Returns sets of 2^`level` new indices, each with the sum of its terms
    /// and `offset`. The low `level * LEVEL_BITS` bits of each sum are zero, and all bits at `LEVEL_COUNT`.
    fn find_cancelling_sets(
        level: u32,
        offset: u128,
        get_term: &dyn Fn(u32) -> u128,
        next_index: &mut u32,
    ) -> Vec<(u128, Vec<u32>)> {
        if level == 0 {
            let indices = *next_index..*next_index + LIST_LENGTH;
            *next_index = indices.end;
            return indices.map(|index| (get_term(index).wrapping_add(offset), vec![index])).collect();
        }
        let [left, right] = [offset, 0].map(|offset| find_cancelling_sets(level - 1, offset, get_term, next_index));
        let mask = if level == LEVEL_COUNT { u128::MAX } else { (1 << (level * LEVEL_BITS)) - 1 };
        let mut by_complement = HashMap::<_, Vec<_>>::new();
        right.iter().for_each(|set| by_complement.entry(set.0.wrapping_neg() & mask).or_default().push(set));
        let pairs = left
            .iter()
            .flat_map(|set| by_complement.get(&(set.0 & mask)).into_iter().flatten().map(move |other| (set, other)));
        pairs
            .take(LIST_LENGTH as usize)
            .map(|(set, other)| (set.0.wrapping_add(other.0), [&set.1[..], &other.1].concat()))
            .collect()
    }

    #[test]
    fn digests_depend_only_on_the_registers() {
        let (subscriber, other_channel) = (create_revocation(0).0, StreamId([2; 16]));
        let mut entries = vec![(CHANNEL, (subscriber, Serial(1))), (CHANNEL, (subscriber, Serial(3)))];
        entries.extend((0..2 * DIGESTED_TAIL_LENGTH as u32).map(|index| (other_channel, create_revocation(index))));
        let (mut first, mut second) = (Table::default(), Table::default());
        assert_eq!(first.merge_revocations(&entries), entries);
        entries.iter().rev().for_each(|entry| _ = second.merge_revocations(&[*entry]));
        let page = first.log().read_page(BOOT, &create_request(second.log().sample_digests()), usize::MAX / 2);
        assert_eq!(page.entries, []);
        let request = create_request(vec![probe_table(&second, &create_request(Vec::new())).digest]);
        assert_eq!(probe_table(&first, &request).entries, []);
        merge_indices(&mut first, &[1]);
        assert_eq!(probe_table(&first, &request).entries, [create_revocation(1)]);
    }

    #[test]
    fn revocations_with_cancelling_hashes_do_not_hide_a_later_removal() {
        let (mut table, mut request) = (Table::default(), create_request(Vec::new()));
        let mut merge_and_probe = |indices: &[u32]| {
            merge_indices(&mut table, indices);
            let page = probe_table(&table, &request);
            request.cursor = Some(page.cursor);
            request.digests.push(page.digest);
            page.entries
        };
        merge_and_probe(&[0]);
        merge_and_probe(&find_cancelling_sets(LEVEL_COUNT, hash_subscriber(1), &hash_subscriber, &mut 2)[0].1);
        assert_eq!(merge_and_probe(&[1]), [create_revocation(1)]);
    }

    #[test]
    fn sets_with_equal_sums_on_different_nodes_do_not_hide_a_later_removal() {
        let is_on_first_node = |index: u32| (index / LIST_LENGTH).is_multiple_of(2);
        let get_term = |index| hash_subscriber(index).wrapping_mul(if is_on_first_node(index) { 1 } else { u128::MAX });
        let (removed_index, padding_index) = (0, LIST_LENGTH);
        let offset = get_term(removed_index).wrapping_add(get_term(padding_index));
        let (_, mut indices) = find_cancelling_sets(LEVEL_COUNT, offset, &get_term, &mut (2 * LIST_LENGTH)).remove(0);
        indices.extend([removed_index, padding_index]);
        let (first_indices, second_indices): (Vec<_>, _) = indices.iter().partition(|index| is_on_first_node(**index));
        let (mut first, mut second) = (Table::default(), Table::default());
        merge_indices(&mut first, &first_indices);
        merge_indices(&mut second, &second_indices);
        // A publisher that has probed the second node probes the first, which holds the removal.
        let request = create_request(vec![probe_table(&second, &create_request(Vec::new())).digest]);
        assert!(probe_table(&first, &request).entries.contains(&create_revocation(removed_index)));
        // The second node syncs with the first.
        let page = first.log().read_page(BOOT, &create_request(second.log().sample_digests()), usize::MAX / 2);
        assert!(page.entries.contains(&(CHANNEL, create_revocation(removed_index))));
    }
}
