//! One node's part of the protocol: recovery, anti-entropy, and answers to reads, probes and writes.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::id::truncate;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Incarnation, Instant, Serial, StreamId, SubscriberId};

use super::commit::GroupCommit;
use super::quorum::{SlotSet, TwoRounds, get_blocking_count};
use super::table::Table;
use crate::MAX_CHANNEL_COUNT;
use crate::message::{
    BootId, Cursor, Entry, NodeStatus, PageRequest, ProbeReply, Refusal, SyncReply, SyncRequest, Update,
};
use crate::storage::Records;

/// Merging a page of this size holds the event loop for tens of milliseconds.
const SYNC_PAGE_ENTRY_COUNT: usize = 16_384;
/// How often a node asks each peer for new entries.
const SYNC_INTERVAL: Duration = Duration::from_millis(250);
const MAX_WAITING_WRITE_COUNT: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// The disk may be stale, and the node merges the state of its peers.
    Merging,
    /// The merged state is complete, and not yet durable.
    Storing,
    Serving,
    /// The membership does not include this node.
    Retired,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    cursor: Option<Cursor>,
    /// `None` while a request is in flight, and before the first connection.
    next_sync: Option<Instant>,
}

/// What became durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Completion<T> {
    /// The write that was accepted with this token may be acknowledged.
    Write(T),
    /// The node has begun to serve.
    Recovery,
}

/// One instance of a node. `T` tells the owner where to send a write's acknowledgement.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica<T> {
    boot: BootId,
    phase: Phase,
    table: Table,
    max_entry_count: usize,
    commit: GroupCommit<Completion<T>>,
    /// By slot. The element of this node's own slot is unused.
    peers: Vec<Peer>,
    rounds: TwoRounds,
    /// The peers that were serving when they sent their latest complete state.
    serving_peers: SlotSet,
}

impl<T> Replica<T> {
    /// Returns a node of a roster of `node_count` nodes, with the `stored` contents of its disk.
    pub fn new(boot: BootId, node_count: usize, stored: Records, max_entry_count: usize) -> Self {
        let mut replica = Self {
            boot,
            phase: Phase::Retired,
            table: Table::default(),
            max_entry_count,
            commit: GroupCommit::new(),
            peers: Vec::new(),
            rounds: TwoRounds::new(0, 0),
            serving_peers: SlotSet::default(),
        };
        replica.table.merge_revocations(&stored.revocations);
        replica.table.merge_incarnations(stored.incarnations);
        replica.restart(boot, node_count);
        replica
    }

    /// Begins a new instance with the same registers. With a `node_count` of 0 the node never serves.
    pub fn restart(&mut self, boot: BootId, node_count: usize) {
        self.boot = boot;
        self.phase = if node_count == 0 { Phase::Retired } else { Phase::Merging };
        self.commit.clear_waiters();
        self.peers = vec![Peer::default(); node_count];
        self.rounds = TwoRounds::new(node_count, u64::from_be_bytes(truncate(&boot.0)));
        self.serving_peers = SlotSet::default();
        self.check_recovery();
    }

    /// Returns the boot ID if the node is serving.
    pub fn get_serving_boot(&self) -> Option<BootId> {
        (self.phase == Phase::Serving).then_some(self.boot)
    }

    pub fn get_status(&self, manifest_version: u64) -> NodeStatus {
        NodeStatus {
            is_serving: self.phase == Phase::Serving,
            has_storage_error: self.commit.has_failed(),
            entry_count: self.table.log().len() as u64,
            max_entry_count: self.max_entry_count as u64,
            channel_count: self.table.get_channel_count() as u64,
            manifest_version,
        }
    }

    /// Answers from memory, so a probe never waits for the disk. Returns `None` unless the node is serving.
    pub fn answer_probe(
        &self,
        channel: &StreamId,
        request: &PageRequest,
        max_entry_count: usize,
    ) -> Option<ProbeReply> {
        Some(self.table.read_channel(self.get_serving_boot()?, channel, request, max_entry_count))
    }

    /// Returns `None` unless the node is serving.
    pub fn read_serials(&self, channel: &StreamId, subscribers: &[SubscriberId]) -> Option<Vec<Serial>> {
        self.get_serving_boot()?;
        Some(subscribers.iter().map(|subscriber| self.table.get_serial(channel, subscriber)).collect())
    }

    /// Merges `update` and completes `token` when it is durable. Returns `None` unless the node is serving.
    pub fn start_write(&mut self, token: T, channel: StreamId, update: &Update) -> Option<Result<(), Refusal>> {
        self.get_serving_boot()?;
        Some(self.check_capacity(&channel, update).map(|()| {
            match update {
                Update::Revocations(revocations) => {
                    let entries: Vec<_> = revocations.iter().map(|revocation| (channel, *revocation)).collect();
                    self.merge_records(&entries, BTreeMap::new())
                }
                Update::Incarnation(incarnation) => self.merge_records(&[], [(channel, *incarnation)].into()),
            }
            self.commit.add_waiter(Completion::Write(token));
        }))
    }

    fn check_capacity(&self, channel: &StreamId, update: &Update) -> Result<(), Refusal> {
        let free_count = self.max_entry_count.saturating_sub(self.table.log().len());
        let is_too_large = matches!(update, Update::Revocations(revocations) if revocations.len() > free_count
            && revocations.iter().filter(|(id, serial)| *serial > self.table.get_serial(channel, id)).count() > free_count);
        if is_too_large || (self.table.get_channel_count() >= MAX_CHANNEL_COUNT && !self.table.has_channel(channel)) {
            Err(Refusal::Full)
        } else if self.commit.has_failed() {
            Err(Refusal::StorageFailed)
        } else if self.commit.get_waiter_count() >= MAX_WAITING_WRITE_COUNT {
            Err(Refusal::Busy)
        } else {
            Ok(())
        }
    }

    fn merge_records(&mut self, revocations: &[Entry], incarnations: BTreeMap<StreamId, Incarnation>) {
        let changes = self.commit.records_mut();
        changes.revocations.extend(self.table.merge_revocations(revocations));
        changes.incarnations.extend(self.table.merge_incarnations(incarnations));
    }

    /// Answers in every phase, because a roster in which all nodes recover must come up.
    pub fn answer_sync(&self, request: &SyncRequest) -> SyncReply {
        let has_same_incarnations = request.incarnation_digest == self.table.incarnation_digest();
        SyncReply {
            is_serving: self.phase == Phase::Serving,
            incarnations: if has_same_incarnations { Default::default() } else { self.table.get_incarnations() },
            page: self.table.log().read_page(self.boot, &request.page, SYNC_PAGE_ENTRY_COUNT),
        }
    }

    /// Reports a new connection to the peer in `slot`.
    pub fn handle_connection(&mut self, slot: usize) {
        self.peers[slot].next_sync = Some(Instant::ZERO);
    }

    /// Returns a test for a set of peers whose state together includes every confirmed write.
    fn get_quorum_test(&self) -> impl Fn(SlotSet) -> bool + Copy + use<T> {
        let (node_count, serving_peers, is_merging) =
            (self.peers.len(), self.serving_peers, self.phase == Phase::Merging);
        move |slots| {
            is_merging
                && (slots.len() + 1 == node_count
                    || slots.intersect(serving_peers).len() >= get_blocking_count(node_count))
        }
    }

    fn check_recovery(&mut self) {
        if self.rounds.is_complete(self.get_quorum_test()) {
            self.phase = Phase::Storing;
            self.commit.add_waiter(Completion::Recovery);
        }
    }

    /// Returns the next request for a peer.
    pub fn poll_sync(&mut self, now: Instant) -> Option<(usize, SyncRequest)> {
        let is_quorum = self.get_quorum_test();
        let slot = (0..self.peers.len()).find(|slot| {
            self.peers[*slot].next_sync.is_some_and(|time| time <= now)
                || self.rounds.is_second_round_due(*slot, is_quorum)
        })?;
        self.peers[slot].next_sync = None;
        let page = PageRequest {
            nonce: self.rounds.start_request(slot, is_quorum),
            cursor: self.peers[slot].cursor,
            digests: self.table.log().sample_digests(),
        };
        Some((slot, SyncRequest { page, incarnation_digest: self.table.incarnation_digest() }))
    }

    pub fn handle_sync_reply(&mut self, now: Instant, slot: usize, reply: SyncReply) {
        let SyncReply { is_serving, incarnations, page } = reply;
        let is_complete = page.cursor.index >= page.log_length;
        if !self.rounds.finish_request(slot, page.nonce, is_complete.then_some(page.cursor.boot)) {
            return;
        }
        self.merge_records(&page.entries, incarnations);
        let next_sync = if is_complete { now + SYNC_INTERVAL } else { now };
        self.peers[slot] = Peer { cursor: Some(page.cursor), next_sync: Some(next_sync) };
        if is_complete {
            self.serving_peers.set(slot, is_serving);
            self.check_recovery();
        }
    }

    /// Returns records to make durable. It returns no more until [`finish_storage_write`](Self::finish_storage_write).
    pub fn poll_storage_write(&mut self, now: Instant) -> Option<Records> {
        self.commit.poll_write(now)
    }

    pub fn finish_storage_write(&mut self, now: Instant, is_durable: bool) {
        self.commit.finish_write(now, is_durable);
    }

    /// Returns what has become durable since the last call.
    pub fn take_completions(&mut self) -> Vec<Completion<T>> {
        let completions = self.commit.take_released();
        if completions.iter().any(|completion| matches!(completion, Completion::Recovery)) {
            self.phase = Phase::Serving;
        }
        completions
    }

    /// Returns when a request for a peer or a storage write is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest(self.peers.iter().map(|peer| peer.next_sync).chain([self.commit.poll_timeout()]))
    }
}
