//! A short encoding of long reads, writes and their replies. See `journal/bulk-removals.md`.
//!
//! A bulk command sends the same subscribers in up to eight requests, mostly with equal registers. So both ends of a link
//! cache the latest key lists, and registers are run-length encoded. Unpacking restores the original message exactly.

use std::collections::VecDeque;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Delegated, Signed, SubscriberId};

use crate::message::{
    Batch, KeyList, KeyListDigest, MAX_BATCH_ENTRY_COUNT, PackedBatch, PackedOperation, PackedRequest, RegisterRun,
    Reply, Request, Update,
};
use crate::register::Register;
use crate::tables::{FieldKeys, get_field_key};

/// Packed requests need the order of the bulk flow. Requests with up to this many keys may use the control flow instead.
const MAX_UNPACKED_KEY_COUNT: usize = 256;
/// The capacity of a [`KeyListCache`], which is part of the protocol: twice the entries that a client has in flight.
const MAX_CACHED_KEY_COUNT: usize = 32 * MAX_BATCH_ENTRY_COUNT;

/// The latest key lists that were sent in full on one link, oldest first. The sender stores `()` in place of the keys.
#[derive(Clone, Default)]
pub(crate) struct KeyListCache<T> {
    lists: VecDeque<(KeyListDigest, usize, T)>,
    key_count: usize,
}

impl<T> KeyListCache<T> {
    fn find_list(&self, digest: KeyListDigest) -> Option<&T> {
        self.lists.iter().find(|(other, ..)| *other == digest).map(|(.., list)| list)
    }

    fn insert_list(&mut self, digest: KeyListDigest, key_count: usize, list: T) {
        self.lists.push_back((digest, key_count, list));
        self.key_count += key_count;
        while self.key_count > MAX_CACHED_KEY_COUNT
            && let Some((_, evicted_count, _)) = self.lists.pop_front()
        {
            self.key_count -= evicted_count;
        }
    }
}

fn hash_keys(keys: &[SubscriberId]) -> KeyListDigest {
    let bytes: Vec<_> = keys.iter().map(|key| key.0).collect();
    KeyListDigest(truncate(&hash_parts("blindrelay roster key list", &[bytes.as_flattened()])))
}

fn encode_runs(registers: &[Register]) -> Vec<RegisterRun> {
    registers.chunk_by(|left, right| left == right).map(|run| (run.len() as u16, run[0])).collect()
}

/// Returns `None` if `runs` has more than [`MAX_BATCH_ENTRY_COUNT`] registers.
pub(crate) fn decode_runs(runs: &[RegisterRun]) -> Option<Vec<Register>> {
    let registers = runs.iter().flat_map(|&(length, register)| std::iter::repeat_n(register, length.into()));
    let registers: Vec<_> = registers.take(MAX_BATCH_ENTRY_COUNT + 1).collect();
    (registers.len() <= MAX_BATCH_ENTRY_COUNT).then_some(registers)
}

impl KeyListCache<()> {
    /// Returns the packed form of `request`, if it has one, which the caller must send on the link's bulk flow.
    /// `field_keys` is the origin of the keys of a read.
    pub fn pack_request(&mut self, request: &Request, field_keys: Option<&FieldKeys>) -> Option<Request> {
        let (tag, channel, keys, operation) = match request {
            Request::Read { tag, channel, subscribers } => {
                let keys = field_keys.map_or(subscribers, |field_keys| &field_keys.members).clone();
                (*tag, *channel, keys, PackedOperation::Read { field: field_keys.map(|field_keys| field_keys.field) })
            }
            Request::Prepare { tag, batch } | Request::Write { tag, batch } => {
                let Batch { membership, channel, update: Update::Subscribers(entries) } = batch.get_unverified() else {
                    return None;
                };
                let (keys, registers): (Vec<_>, Vec<_>) = entries.iter().copied().unzip();
                let batch = PackedBatch {
                    membership: *membership,
                    registers: encode_runs(&registers),
                    credential: batch.credential.clone(),
                    signature: batch.record.detach_signature(),
                };
                let is_write = matches!(request, Request::Write { .. });
                let operation = if is_write { PackedOperation::Write(batch) } else { PackedOperation::Prepare(batch) };
                (*tag, *channel, keys, operation)
            }
            _ => return None,
        };
        if keys.len() <= MAX_UNPACKED_KEY_COUNT {
            return None;
        }
        let digest = hash_keys(&keys);
        let keys = if self.find_list(digest).is_some() {
            KeyList::Cached(digest)
        } else {
            self.insert_list(digest, keys.len(), ());
            KeyList::Full(keys)
        };
        Some(Request::Packed(Box::new(PackedRequest { tag, channel, keys, operation })))
    }
}

#[cfg_attr(not(feature = "server"), expect(dead_code, reason = "only a node receives requests"))]
impl KeyListCache<Vec<SubscriberId>> {
    /// Returns `None` if `request` is malformed or names a list that is not cached. The two caches then differ.
    pub fn unpack_request(&mut self, request: PackedRequest) -> Option<Request> {
        let PackedRequest { tag, channel, keys, operation } = request;
        let keys = match keys {
            KeyList::Full(keys) if (MAX_UNPACKED_KEY_COUNT + 1..=MAX_BATCH_ENTRY_COUNT).contains(&keys.len()) => {
                self.insert_list(hash_keys(&keys), keys.len(), keys.clone());
                keys
            }
            KeyList::Full(_) => return None,
            KeyList::Cached(digest) => self.find_list(digest)?.clone(),
        };
        let unpack_batch = |keys: Vec<_>, PackedBatch { membership, registers, credential, signature }| {
            let registers = decode_runs(&registers).filter(|registers| registers.len() == keys.len())?;
            let update = Update::Subscribers(keys.into_iter().zip(registers).collect());
            let record = Signed::from_parts(Batch { membership, channel, update }, signature);
            Some(Box::new(Delegated { credential, record }))
        };
        Some(match operation {
            PackedOperation::Read { field: None } => Request::Read { tag, channel, subscribers: keys },
            PackedOperation::Read { field: Some(field) } => {
                Request::Read { tag, channel, subscribers: keys.iter().map(|id| get_field_key(&id.0, field)).collect() }
            }
            PackedOperation::Prepare(batch) => Request::Prepare { tag, batch: unpack_batch(keys, batch)? },
            PackedOperation::Write(batch) => Request::Write { tag, batch: unpack_batch(keys, batch)? },
        })
    }
}

/// Returns the form of `reply` that answers a packed request.
#[cfg_attr(not(feature = "server"), expect(dead_code, reason = "only a node sends replies"))]
pub(crate) fn pack_reply(reply: Reply) -> Reply {
    let Reply::Registers { tag, mut values, wall } = reply else { return reply };
    let runs = encode_runs(&std::mem::take(&mut values.registers));
    Reply::PackedRegisters { tag, values, wall, runs }
}

#[cfg(all(test, feature = "server"))]
mod tests {
    use std::ops::Range;

    use blindrelay_proto::codec::encode;
    use blindrelay_proto::{Entropy, Identity, Role, Serial, Signer, StreamId, UnixTime};

    use super::*;
    use crate::message::{MembershipHash, WriteTag};

    const TAG: WriteTag = WriteTag { operation: 1, nonce: 2 };
    const CHANNEL: StreamId = StreamId([3; 16]);

    fn create_keys(indices: Range<usize>) -> Vec<SubscriberId> {
        indices.map(|index| SubscriberId((index as u128).to_be_bytes())).collect()
    }

    fn create_read(subscribers: Vec<SubscriberId>) -> Request {
        Request::Read { tag: TAG, channel: CHANNEL, subscribers }
    }

    fn create_write(keys: Vec<SubscriberId>) -> Request {
        let identity = Identity::generate(&mut Entropy::from_seed(1));
        let signer = Signer::issue(&identity, identity.clone(), Role::Administrator, UnixTime(1));
        let entries = keys.into_iter().zip(0..).map(|(key, index)| (key, Register::removed(Serial(index / 100))));
        let update = Update::Subscribers(entries.collect());
        let batch = signer.sign(Batch { membership: MembershipHash([4; 16]), channel: CHANNEL, update });
        Request::Write { tag: TAG, batch: Box::new(batch) }
    }

    fn pack_request(sender: &mut KeyListCache<()>, request: &Request, field_keys: Option<&FieldKeys>) -> PackedRequest {
        let Some(Request::Packed(packed)) = sender.pack_request(request, field_keys) else {
            panic!("it is not packed")
        };
        *packed
    }

    #[test]
    fn requests_survive_packing_while_both_caches_evict() {
        let (mut sender, mut receiver) = Default::default();
        let mut transfer_request = |request: Request, field_keys: Option<&FieldKeys>| {
            let packed = pack_request(&mut sender, &request, field_keys);
            let is_cached = matches!(packed.keys, KeyList::Cached(_));
            assert!(encode(&KeyListCache::unpack_request(&mut receiver, packed).unwrap()) == encode(&request));
            is_cached
        };
        let create_list = |index: usize| create_keys(index..index + MAX_BATCH_ENTRY_COUNT);
        assert!((0..=32).all(|index| !transfer_request(create_read(create_list(index)), None)));
        assert!(transfer_request(create_write(create_list(1)), None));
        let field_keys = FieldKeys { field: 9, members: create_list(32) };
        let keys = field_keys.members.iter().map(|id| get_field_key(&id.0, 9)).collect();
        assert!(transfer_request(create_read(keys), Some(&field_keys)));
        assert!(!transfer_request(create_write(create_list(0)), None));
    }

    #[test]
    fn unknown_digest_and_wrong_lengths_are_rejected() {
        let (mut sender, mut receiver) = (KeyListCache::default(), KeyListCache::default());
        let [full, cached] = [(); 2].map(|()| pack_request(&mut sender, &create_write(create_keys(0..300)), None));
        assert!(receiver.unpack_request(cached).is_none());
        for key_count in [0, 301, MAX_BATCH_ENTRY_COUNT + 1] {
            let keys = KeyList::Full(create_keys(0..key_count));
            assert!(receiver.unpack_request(PackedRequest { keys, ..full.clone() }).is_none());
        }
        assert_eq!(decode_runs(&[(u16::MAX, Register::default())]), None);
    }
}
