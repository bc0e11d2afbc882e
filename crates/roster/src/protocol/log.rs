//! An append-only list of register changes, which readers follow with cursors and skip with digests.

use std::collections::VecDeque;

use super::set_hash::SetHash;
use crate::message::{BootId, Cursor, Digest, MAX_DIGEST_COUNT, Page, PageRequest};

/// The number of most recent prefix digests that a log remembers.
const DIGEST_HISTORY_LENGTH: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChangeLog<E> {
    entries: Vec<E>,
    /// The hash of the registers that `entries` set, or `None` without entries.
    set_hash: Option<Box<SetHash>>,
    /// The lengths and digests of some prefixes, longest first. The log is read only while the first is the whole log.
    digests: VecDeque<(usize, Digest)>,
}

impl<E> Default for ChangeLog<E> {
    fn default() -> Self {
        Self { entries: Vec::new(), set_hash: None, digests: VecDeque::new() }
    }
}

impl<E: Copy> ChangeLog<E> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn entries(&self) -> &[E] {
        &self.entries
    }

    /// Appends `entry`, which changes the set hash by `delta`. Call [`record_digest`](Self::record_digest) before a read.
    pub fn push(&mut self, entry: E, delta: &SetHash) {
        self.set_hash.get_or_insert_default().add_set(delta);
        self.entries.push(entry);
    }

    /// Adds the digest of the whole log to the history, unless it is there already.
    pub fn record_digest(&mut self) {
        let is_recorded = self.digests.front().is_some_and(|(length, _)| *length == self.len());
        if let Some(set_hash) = self.set_hash.as_ref().filter(|_| !is_recorded) {
            self.digests.truncate(DIGEST_HISTORY_LENGTH - 1);
            self.digests.push_front((self.len(), set_hash.compute_digest()));
        }
    }

    /// Returns the digests of the whole log and of some prefixes at growing distances from its end.
    pub fn sample_digests(&self) -> Vec<Digest> {
        let distances: [usize; MAX_DIGEST_COUNT] = [0, 1, 4, 16, 64, 256, 1024, 4096];
        distances.iter().filter_map(|distance| self.digests.get(*distance)).map(|(_, digest)| *digest).collect()
    }

    /// Returns the first `max_entry_count` entries that the sender of `request` may lack.
    pub fn read_page(&self, boot: BootId, request: &PageRequest, max_entry_count: usize) -> Page<E> {
        let log_length = self.len() as u64;
        let index = request.cursor.filter(|cursor| cursor.boot == boot).map_or(0, |cursor| cursor.index);
        let held_length = index.min(log_length) as usize;
        let known_digests = &request.digests[..request.digests.len().min(MAX_DIGEST_COUNT)];
        let start = (self.digests.iter().take_while(|(length, _)| *length > held_length))
            .find(|(_, digest)| known_digests.contains(digest))
            .map_or(held_length, |(length, _)| *length);
        let end = self.len().min(start + max_entry_count);
        Page {
            nonce: request.nonce,
            cursor: Cursor { boot, index: end as u64 },
            log_length,
            digest: self.digests.front().map(|(_, digest)| *digest).unwrap_or_default(),
            entries: self.entries[start..end].to_vec(),
        }
    }
}
