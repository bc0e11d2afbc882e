//! A publisher's probes of one channel, and the view time that follows from them.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;

use super::quorum::get_majority;
use crate::message::{Cursor, Digest, MAX_DIGEST_COUNT, Page, PageRequest, Revocation};

/// The number of most recent probes whose replies can still complete.
const PROBE_HISTORY_LENGTH: usize = 64;
/// A longer backlog is fetched from one node at a time, because a digest then usually replaces the other fetches.
const LARGE_BACKLOG: u64 = 8192;
/// How long a page of a large backlog may take before another node is asked as well.
const EXCLUSIVE_FETCH_DURATION: Duration = Duration::from_secs(1);

/// What a node held when it answered a probe.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Snapshot {
    send_time: Option<Instant>,
    log_length: u64,
    digest: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Source {
    cursor: Option<Cursor>,
    /// The snapshots that extend beyond `cursor`.
    incomplete: VecDeque<Snapshot>,
    /// The send time of the newest completed probe.
    completed_time: Option<Instant>,
    /// The send time of the fetch in flight.
    fetch_time: Option<Instant>,
}

impl Source {
    fn get_backlog(&self) -> u64 {
        let log_length = self.incomplete.iter().map(|snapshot| snapshot.log_length).max().unwrap_or(0);
        log_length.saturating_sub(self.cursor.map_or(0, |cursor| cursor.index))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ViewTracker {
    sources: Vec<Source>,
    /// The nonce of the newest probe.
    nonce: u64,
    /// Element `i` is the send time of the probe with nonce `nonce - i`.
    send_times: VecDeque<Instant>,
    /// The digests of the latest completed snapshots, newest first.
    digests: VecDeque<Digest>,
    /// The source that sent the latest fetched page, which is the first to be asked for the next.
    preferred_slot: usize,
    /// Revocations that the owner has not taken yet.
    revocations: VecDeque<Vec<Revocation>>,
    reported_time: Option<Instant>,
}

/// The output of a [`ViewTracker`].
#[derive(Debug, PartialEq, Eq)]
pub enum ViewEvent {
    Revocations(Vec<Revocation>),
    ViewTime(Instant),
}

impl ViewTracker {
    pub fn new(node_count: usize, nonce_base: u64) -> Self {
        Self {
            sources: vec![Source::default(); node_count],
            nonce: nonce_base,
            send_times: VecDeque::new(),
            digests: VecDeque::new(),
            preferred_slot: 0,
            revocations: VecDeque::new(),
            reported_time: None,
        }
    }

    /// Starts over with the `node_count` nodes of another membership.
    pub fn reset_sources(&mut self, node_count: usize) {
        self.sources = vec![Source::default(); node_count];
    }

    /// Draws a new nonce. Requests that carry it must be sent at or after `now`.
    pub fn start_probe(&mut self, now: Instant) {
        self.nonce = self.nonce.wrapping_add(1);
        self.send_times.push_front(now);
        self.send_times.truncate(PROBE_HISTORY_LENGTH);
    }

    /// Returns the current probe for the node in `slot`.
    pub fn create_request(&self, slot: usize) -> PageRequest {
        PageRequest { nonce: self.nonce, cursor: self.sources[slot].cursor, digests: self.digests.clone().into() }
    }

    /// Reports a new connection to the node in `slot`.
    pub fn handle_connection(&mut self, slot: usize) {
        self.sources[slot].fetch_time = None;
    }

    /// Returns a request to send reliably, for a backlog that did not fit a datagram.
    pub fn poll_fetch(&mut self, now: Instant) -> Option<(usize, PageRequest)> {
        let is_exclusive = self.sources.iter().any(|source| {
            source.fetch_time.is_some_and(|time| now - time < EXCLUSIVE_FETCH_DURATION)
                && source.get_backlog() > LARGE_BACKLOG
        });
        let max_backlog = if is_exclusive { LARGE_BACKLOG } else { u64::MAX };
        let node_count = self.sources.len();
        let slot = (0..node_count).map(|offset| (self.preferred_slot + offset) % node_count).find(|slot| {
            self.sources[*slot].fetch_time.is_none() && (1..=max_backlog).contains(&self.sources[*slot].get_backlog())
        })?;
        self.sources[slot].fetch_time = Some(now);
        Some((slot, self.create_request(slot)))
    }

    /// Merges a reply of the node in `slot`. `is_fetched` tells whether it answers [`poll_fetch`](Self::poll_fetch).
    pub fn handle_page(&mut self, slot: usize, page: Page<Revocation>, is_fetched: bool) {
        let source = &mut self.sources[slot];
        if is_fetched {
            (source.fetch_time, self.preferred_slot) = (None, slot);
        }
        if source.cursor.is_some_and(|cursor| cursor.boot != page.cursor.boot) {
            source.cursor = None;
            source.incomplete.clear();
        }
        let held_index = source.cursor.map_or(0, |cursor| cursor.index);
        if page.cursor.index > held_index && !page.entries.is_empty() {
            self.revocations.push_back(page.entries);
        }
        let index = page.cursor.index.max(held_index);
        source.cursor = Some(Cursor { index, ..page.cursor });

        let age = usize::try_from(self.nonce.wrapping_sub(page.nonce)).ok();
        let send_time = age.and_then(|age| self.send_times.get(age)).copied();
        if source.incomplete.len() == PROBE_HISTORY_LENGTH {
            source.incomplete.pop_front();
        }
        source.incomplete.push_back(Snapshot { send_time, log_length: page.log_length, digest: page.digest });
        for snapshot in source.incomplete.iter().filter(|snapshot| snapshot.log_length <= index) {
            source.completed_time = source.completed_time.max(snapshot.send_time);
            if !self.digests.contains(&snapshot.digest) {
                self.digests.push_front(snapshot.digest);
                self.digests.truncate(MAX_DIGEST_COUNT);
            }
        }
        source.incomplete.retain(|snapshot| snapshot.log_length > index);
    }

    /// Returns all merged revocations before any view time that relies on them.
    pub fn poll_event(&mut self) -> Option<ViewEvent> {
        if let Some(revocations) = self.revocations.pop_front() {
            return Some(ViewEvent::Revocations(revocations));
        }
        let times = || self.sources.iter().filter_map(|source| source.completed_time);
        let view_time = times()
            .filter(|time| Some(*time) > self.reported_time)
            .filter(|time| times().filter(|other| other >= time).count() >= get_majority(self.sources.len()))
            .max()?;
        self.reported_time = Some(view_time);
        Some(ViewEvent::ViewTime(view_time))
    }
}
