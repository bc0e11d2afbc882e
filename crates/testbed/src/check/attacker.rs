//! P3: an attacker who pools the secrets of removed viewers, holds every distributor's key updates, and decrypts real frames.
//!
//! The pool grows in the order of the confirmations, so each key is followed once. No label is trusted beyond choosing
//! what to try: a wrap opens if AES-KW accepts it, and a frame if its tag verifies.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_e2ee::audit::{derive_generation_secret, unwrap_key};
use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::key_update::{KeyUpdate, NodeName, WrappedKey};
use blindrelay_proto::{ChannelSecret, StreamHeader, StreamId, StreamKind, codec};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Findings;
use super::keyring::{iterate_chain, try_key};
use crate::record::{Check, Record, RunTime, SealedFrame, Secret, SecretKind, SenderInstance};

/// The bound of P3.
pub(super) const MAX_LOCKOUT: Duration = Duration::from_secs(3);
/// An unwrapped tree key is tried on its node's wraps until this many in a row fail. A correct publisher has replaced
/// the key by the first failure.
const MAX_MISS_COUNT: usize = 8;
/// An epoch key is tried on this many epochs, from the newest that the pool has opened or the first that it may open.
const TRIED_EPOCH_COUNT: usize = 16;

/// A wrapped key, and when it was published.
struct Wrap {
    time: RunTime,
    target: Option<NodeName>,
    /// Present if the key is a share.
    label: Option<ShareLabel>,
    ciphertext: WrappedKey,
}

/// The attacker of one stream.
#[derive(Default)]
struct Attacker<'a> {
    /// By wrapping node and by the stream of the key tree, in the order of time, over all instances.
    wraps: FxHashMap<NodeName, BTreeMap<StreamId, Vec<Wrap>>>,
    /// The channel and its secret, if it has key distributors.
    channel: Option<(StreamId, ChannelSecret)>,
    /// The last frame of every epoch, in the order of time. A key opens all frames of an epoch or none.
    frames: Vec<&'a SealedFrame>,
    known_secrets: FxHashSet<Secret>,
    /// The index of the last frame that the pool has opened.
    last_opened_index: Option<usize>,
    unwrapped_count: u64,
}

impl<'a> Attacker<'a> {
    fn new(instances: impl Iterator<Item = &'a SenderInstance>, record: &Record, errors: &mut Vec<String>) -> Self {
        let mut attacker = Self::default();
        for instance in instances {
            attacker.frames.extend(instance.last_frames.values());
            let header = instance.header.as_ref();
            instance.key_updates.iter().for_each(|(time, bytes)| attacker.add_update(*time, header, bytes, errors));
            let channel = header.map(|header| header.channel).zip(codec::decode(&instance.channel_secret).ok());
            attacker.channel = attacker.channel.or(channel);
        }
        let kind = attacker.channel.as_ref().map(|&(channel, _)| StreamKind::Keys { channel });
        for (time, header, bytes) in &record.keys.distributor_updates {
            if Some(&header.kind) == kind.as_ref() {
                attacker.add_update(*time, Some(header), bytes, errors);
            }
        }
        attacker.frames.sort_by_key(|frame| frame.send_time);
        attacker
            .wraps
            .values_mut()
            .flat_map(BTreeMap::values_mut)
            .for_each(|wraps| wraps.sort_by_key(|wrap| wrap.time));
        attacker
    }

    fn add_update(&mut self, time: RunTime, header: Option<&StreamHeader>, bytes: &Bytes, errors: &mut Vec<String>) {
        let update = header.and_then(|it| KeyUpdate::verify(bytes.clone(), &it.channel, &it.incarnation));
        let Some((header, update)) = header.zip(update) else {
            return errors.push(format!("the key update of {time:?} does not verify"));
        };
        for wrap in update.wraps() {
            let label = update.label().filter(|_| wrap.target.is_none());
            let entry = Wrap { time, target: wrap.target, label, ciphertext: *wrap.ciphertext };
            self.wraps.entry(wrap.wrapping_node).or_default().entry(header.channel).or_default().push(entry);
        }
    }

    /// Adds a secret of a viewer whose removal was confirmed at `confirm_time`, and everything that follows from it.
    fn add_secret(&mut self, secret: &Secret, confirm_time: RunTime) {
        // A viewer's own tree key has no known age, so it is tried on every wrap of its node.
        let is_tree_key = matches!(secret.kind, SecretKind::TreeNode { .. });
        let mut pending = vec![(secret.clone(), (!is_tree_key).then_some(confirm_time))];
        while let Some((secret, time)) = pending.pop() {
            if self.known_secrets.insert(secret.clone()) {
                match secret.kind {
                    SecretKind::TreeNode { height, index } => {
                        self.try_wraps(NodeName { height, index }, &secret.bytes, time, &mut pending);
                    }
                    SecretKind::Epoch => self.try_frames(&secret.bytes, time.unwrap_or_default()),
                }
            }
        }
    }

    fn try_wraps(
        &mut self,
        node: NodeName,
        key: &[u8],
        time: Option<RunTime>,
        found: &mut Vec<(Secret, Option<RunTime>)>,
    ) {
        let (Some(trees), Ok(key)) = (self.wraps.get(&node), key.try_into()) else { return };
        for wraps in trees.values() {
            let mut miss_count = 0;
            for wrap in &wraps[wraps.partition_point(|wrap| Some(wrap.time) < time)..] {
                if let Some(plaintext) = unwrap_key(key, &wrap.ciphertext) {
                    miss_count = 0;
                    self.unwrapped_count += 1;
                    let kind = wrap.target.map_or(SecretKind::Epoch, SecretKind::from);
                    found.push((Secret { kind, bytes: plaintext[..].into() }, Some(wrap.time)));
                    if let (Some(label), Some((channel, channel_secret))) = (wrap.label, &self.channel) {
                        let secret = derive_generation_secret(&plaintext, channel_secret, channel, label);
                        found.push((Secret { kind, bytes: secret[..].into() }, Some(wrap.time)));
                    }
                } else {
                    miss_count += 1;
                    if time.is_some() && miss_count == MAX_MISS_COUNT {
                        break;
                    }
                }
            }
        }
    }

    /// Tries `key` and its ratchet steps on the epochs that end after `time`, and goes on for as long as one opens.
    fn try_frames(&mut self, key: &[u8], time: RunTime) {
        let first_index = self.frames.partition_point(|frame| frame.send_time < time);
        let mut chain: Vec<_> = iterate_chain(key).collect();
        loop {
            let start = first_index.max(self.last_opened_index.map_or(0, |index| index + 1));
            let opened =
                self.frames.iter().enumerate().skip(start).take(TRIED_EPOCH_COUNT).find_map(|(index, frame)| {
                    let step =
                        chain.iter().position(|key| try_key(key, &frame.metadata, &frame.ciphertext).is_some())?;
                    Some((index, step))
                });
            let Some((index, step)) = opened else { return };
            self.last_opened_index = Some(index);
            if step > 0 {
                // The steps beyond the opened one may belong to later epochs. The first key stays, in case it is reused.
                let later_steps: Vec<_> = iterate_chain(chain[step].as_bytes()).collect();
                chain.splice(1.., later_steps);
            }
        }
    }

    fn get_last_opened_time(&self) -> RunTime {
        self.last_opened_index.map_or(RunTime::ZERO, |index| self.frames[index].send_time)
    }
}

pub(super) fn check_lockouts(record: &Record, findings: &mut Findings) {
    let mut secrets = FxHashMap::<_, Vec<&Secret>>::default();
    for viewer in &record.keys.removed_viewers {
        secrets.entry((viewer.stream, viewer.subscriber)).or_default().extend(&viewer.secrets);
    }
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for removal in &record.removals {
        streams.entry(removal.stream).or_default().extend(removal.confirm_time.map(|time| (time, removal.subscriber)));
    }
    let (mut pooled_count, mut unwrapped_count, mut has_opened_frame) = (0, 0, false);
    for (stream, mut removals) in streams {
        let instances = record.keys.instances.range((stream, 0)..=(stream, u32::MAX)).map(|(_, instance)| instance);
        let mut attacker = Attacker::new(instances, record, &mut findings.errors);
        if attacker.frames.is_empty() && !record.missing_shards.is_empty() {
            // The publisher's record was lost with its machine.
            continue;
        }
        removals.sort_unstable();
        for (confirm_time, subscriber) in removals {
            // A viewer that never got a secret is no case: it would pass whatever the product did.
            let Some(secrets) = secrets.get(&(stream, subscriber)).filter(|it| !it.is_empty()) else { continue };
            pooled_count += 1;
            secrets.iter().for_each(|secret| attacker.add_secret(secret, confirm_time));
            let lockout = attacker.get_last_opened_time() - confirm_time;
            findings.lockout_ms.record(lockout);
            if lockout > MAX_LOCKOUT {
                findings.outcomes.add_violation(Check::RemovedDecrypt, || {
                    format!(
                        "subscriber {subscriber}, removed at {confirm_time:?}, decrypts a frame sent {lockout:?} later"
                    )
                });
            }
        }
        unwrapped_count += attacker.unwrapped_count;
        has_opened_frame |= attacker.last_opened_index.is_some();
    }
    findings.outcomes.add_cases(Check::RemovedDecrypt, pooled_count);
    // Viewers did read the stream before their removal, so an attacker that gets nowhere is broken.
    if pooled_count >= 20 && (unwrapped_count == 0 || !has_opened_frame) {
        findings
            .errors
            .push(format!("the attacker opened no wrap or no frame with the secrets of {pooled_count} viewers"));
    }
}
