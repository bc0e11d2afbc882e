//! An append-only list of register changes, which readers follow with cursors and skip with digests.

use std::collections::VecDeque;

use crate::message::{BootId, Cursor, Digest, MAX_DIGEST_COUNT, Page, PageRequest};

/// The number of most recent prefixes whose digest a log remembers.
const DIGEST_HISTORY_LENGTH: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChangeLog<E> {
    entries: Vec<E>,
    /// Element `i` is the digest of all but the last `i` entries.
    digests: VecDeque<Digest>,
}

impl<E> Default for ChangeLog<E> {
    fn default() -> Self {
        Self { entries: Vec::new(), digests: VecDeque::new() }
    }
}

impl<E: Copy> ChangeLog<E> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    fn get_digest(&self) -> Digest {
        self.digests.front().copied().unwrap_or(0)
    }

    /// Appends `entry`, which changes the digest by `digest_delta`.
    pub fn push(&mut self, entry: E, digest_delta: Digest) {
        let digest = self.get_digest().wrapping_add(digest_delta);
        self.digests.truncate(DIGEST_HISTORY_LENGTH - 1);
        self.digests.push_front(digest);
        self.entries.push(entry);
    }

    /// Returns the digests of the whole log and of some prefixes at growing distances from its end.
    pub fn sample_digests(&self) -> Vec<Digest> {
        let distances: [usize; MAX_DIGEST_COUNT] = [0, 1, 4, 16, 64, 256, 1024, 4096];
        distances.iter().filter_map(|distance| self.digests.get(*distance).copied()).collect()
    }

    /// Returns the first `max_entry_count` entries that the sender of `request` may lack.
    pub fn read_page(&self, boot: BootId, request: &PageRequest, max_entry_count: usize) -> Page<E> {
        let log_length = self.len() as u64;
        let index = request.cursor.filter(|cursor| cursor.boot == boot).map_or(0, |cursor| cursor.index);
        let backlog = log_length.saturating_sub(index) as usize;
        let known_digests = &request.digests[..request.digests.len().min(MAX_DIGEST_COUNT)];
        let distance = self.digests.iter().take(backlog).position(|digest| known_digests.contains(digest));
        let start = self.len() - distance.unwrap_or(backlog);
        let end = self.len().min(start + max_entry_count);
        Page {
            nonce: request.nonce,
            cursor: Cursor { boot, index: end as u64 },
            log_length,
            digest: self.get_digest(),
            entries: self.entries[start..end].to_vec(),
        }
    }
}
