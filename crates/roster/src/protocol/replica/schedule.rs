//! When a node asks each peer for new entries.

use std::time::Duration;

use blindrelay_proto::Instant;

/// How often a node asks each peer for new entries.
const SYNC_INTERVAL: Duration = Duration::from_millis(250);
/// A serving node first syncs with its other peers, whose checkpoints cover a backlog that was copied from them.
const CATCH_UP_DELAY: Duration = SYNC_INTERVAL.saturating_mul(2);
/// How long a page of a backlog may take before another peer is asked as well.
const EXCLUSIVE_FETCH_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    /// `None` while a request is in flight, and before the first connection.
    next_sync: Option<Instant>,
    /// Whether the latest reply ended before the peer's log did.
    has_backlog: bool,
}

/// Backlogs are fetched from one peer at a time, because its checkpoints then replace the fetches from the others.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SyncSchedule {
    peers: Vec<Peer>,
    /// The slot whose backlog is being fetched, and when the other backlogs stop waiting for it.
    exclusive_fetch: Option<(usize, Instant)>,
}

impl SyncSchedule {
    pub fn new(node_count: usize) -> Self {
        Self { peers: vec![Peer::default(); node_count], exclusive_fetch: None }
    }

    pub fn handle_connection(&mut self, slot: usize) {
        self.peers[slot].next_sync = Some(Instant::ZERO);
    }

    /// Returns when a request to `slot` is due.
    pub fn get_sync_time(&self, slot: usize) -> Option<Instant> {
        let peer = &self.peers[slot];
        match self.exclusive_fetch {
            Some((other_slot, end)) if peer.has_backlog && other_slot != slot => Some(peer.next_sync?.max(end)),
            _ => peer.next_sync,
        }
    }

    pub fn has_backlog(&self, slot: usize) -> bool {
        self.peers[slot].has_backlog
    }

    pub fn start_request(&mut self, now: Instant, slot: usize) {
        self.peers[slot].next_sync = None;
        if self.has_backlog(slot) {
            self.exclusive_fetch = Some((slot, now + EXCLUSIVE_FETCH_DURATION));
        }
    }

    pub fn finish_request(&mut self, now: Instant, slot: usize, has_backlog: bool, is_serving: bool) {
        let delay = if !has_backlog {
            self.exclusive_fetch.take_if(|(fetch_slot, _)| *fetch_slot == slot);
            SYNC_INTERVAL
        } else if is_serving && !self.has_backlog(slot) {
            CATCH_UP_DELAY
        } else {
            Duration::ZERO
        };
        self.peers[slot] = Peer { next_sync: Some(now + delay), has_backlog };
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (0..self.peers.len()).filter_map(|slot| self.get_sync_time(slot)).min()
    }
}
