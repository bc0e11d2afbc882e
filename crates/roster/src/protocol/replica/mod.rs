//! One node's part of the protocol: recovery, anti-entropy, and answers to reads, probes and writes.

mod commit;
mod feed;
mod positions;
mod progress;
mod provenance;
mod schedule;
mod table;

use std::collections::BTreeMap;

use blindrelay_proto::id::truncate;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Incarnation, Instant, StreamId, SubscriberId};

use self::commit::GroupCommit;
use self::feed::Feeds;
pub use self::feed::HistoryLimits;
use self::positions::{Positions, is_current, is_rollback};
use self::progress::Progress;
use self::schedule::SyncSchedule;
use self::table::Table;
use super::quorum::{SlotSet, TwoRounds, get_blocking_count};
use crate::MAX_CHANNEL_COUNT;
use crate::media_record::MediaRecord;
use crate::message::{
    Assignment, BootId, Cursor, Entry, FeedPage, FeedRequest, HolderPage, IncarnationRank, LISTING_BUCKET_COUNT,
    NodeState, NodeStatus, Provenance, Refusal, RegisterValues, Revocation, StoredPosition, SyncReply, SyncRequest,
    Update,
};
use crate::register::{CLOCK_REMOVAL_KEY, METADATA_CHANNEL, Register, SubscriberState, get_completion_channel};
use crate::storage::{Header, Records};

/// The most entries in the reply to a periodic sync.
const SYNC_PAGE_ENTRY_COUNT: usize = 256;
/// The most entries in a page of a backlog. Merging one holds the event loop for tens of milliseconds.
const BACKLOG_PAGE_ENTRY_COUNT: usize = 16_384;
/// A replaced link loses the page in flight, and the pages of all nodes share the administrator's downlink.
const LISTING_PAGE_SUBSCRIBER_COUNT: usize = 2048;
/// The number of log entries that one page of a listing examines.
const LISTING_SCAN_COUNT: usize = 65_536;
const MAX_WAITING_WRITE_COUNT: usize = 65_536;
/// The last tenth of the limits on subscribers and channels is reserved for removals.
const REMOVAL_RESERVE_DIVISOR: usize = 10;
/// A membership credential leaves a third of the entries to the other channels.
const QUOTA_REMAINDER_DIVISOR: usize = 3;
/// The difference between the lowest recovery counts of consecutive generations.
const RECOVERY_COUNTS_PER_GENERATION: u64 = 1 << 20;

/// Returns the part of `limit` that a write of `entries` may use.
fn subtract_reserve(limit: usize, entries: &[Entry]) -> usize {
    let is_removal = !entries.is_empty() && entries.iter().all(|(_, register)| register.state.requires_readmission());
    if is_removal { limit } else { limit - limit / REMOVAL_RESERVE_DIVISOR }
}

/// The size limits of a [`Replica`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Limits {
    pub max_entry_count: usize,
    pub history: HistoryLimits,
}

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
    /// The cursor of the latest reply.
    cursor: Option<Cursor>,
    /// The provenance in the latest reply that reached the end of the peer's log.
    provenance: Option<Provenance>,
    /// The positions in that reply.
    positions: Vec<StoredPosition>,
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
    /// `None` if the membership does not include this node.
    assignment: Option<Assignment>,
    phase: Phase,
    provenance: Provenance,
    limits: Limits,
    table: Table,
    feeds: Feeds,
    commit: GroupCommit<Completion<T>>,
    progress: Progress,
    positions: Positions,
    schedule: SyncSchedule,
    /// By slot. The element of this node's own slot is unused.
    peers: Vec<Peer>,
    rounds: TwoRounds,
    /// The peers that were serving when they sent their latest complete state.
    serving_peers: SlotSet,
}

impl<T> Replica<T> {
    /// Returns a node with the `stored` contents of its disk.
    pub fn new(boot: BootId, assignment: Assignment, stored: Records, limits: Limits) -> Self {
        let Header { provenance, instances, checkpoints, positions } = stored.header.unwrap_or_default();
        let mut replica = Self {
            boot,
            assignment: None,
            phase: Phase::Retired,
            provenance: if provenance == Provenance::Accepted { Provenance::Recovered(assignment) } else { provenance },
            limits,
            table: Table::new(stored.entries, stored.incarnations),
            feeds: Feeds::new(boot, limits.history),
            commit: GroupCommit::new(),
            progress: Progress::new(instances, checkpoints),
            positions: Positions::new(positions),
            schedule: SyncSchedule::new(0),
            peers: Vec::new(),
            rounds: TwoRounds::new(0, 0),
            serving_peers: SlotSet::default(),
        };
        if let Provenance::Recovered(old) = replica.provenance
            && replica.positions.stored.is_empty()
        {
            // A migration or an accepted loss leaves none. This one is below that of every recovery since.
            let mut positions = vec![StoredPosition::default(); old.node_count.into()];
            positions[usize::from(old.slot)].recovery_count = replica.get_min_recovery_count();
            replica.positions = Positions::new(positions);
        }
        replica.start_instance(boot, Some(assignment));
        replica
    }

    /// An accepted loss clears the positions, and its gap serial exceeds the counts of all earlier databases.
    fn get_min_recovery_count(&self) -> u64 {
        u64::from(self.table.get_gap_serial().0) << u32::BITS
    }

    /// Begins a new instance with the same registers. Without an `assignment` the node never serves.
    pub fn restart(&mut self, boot: BootId, assignment: Option<Assignment>) {
        self.progress.end_instance(self.get_log_end());
        self.start_instance(boot, assignment);
    }

    fn start_instance(&mut self, boot: BootId, assignment: Option<Assignment>) {
        let node_count = assignment.map_or(0, |assignment| assignment.node_count.into());
        self.boot = boot;
        self.assignment = assignment;
        self.phase = if assignment.is_some() { Phase::Merging } else { Phase::Retired };
        self.feeds = Feeds::new(boot, self.limits.history);
        self.commit.clear_waiters();
        self.progress.checkpoints.resize(node_count, None);
        self.schedule = SyncSchedule::new(node_count);
        self.peers = vec![Peer::default(); node_count];
        self.rounds = TwoRounds::new(node_count, u64::from_be_bytes(truncate(&boot.0)));
        self.serving_peers = SlotSet::default();
        self.check_recovery();
    }

    /// Records that a serving node's membership has `generation`, as after a change that was reverted before its push.
    pub fn update_generation(&mut self, generation: u32) {
        if let Some(assignment) = &mut self.assignment
            && self.phase == Phase::Serving
            && assignment.generation < generation
        {
            assignment.generation = generation;
            self.provenance = Provenance::Recovered(*assignment);
            self.store_header();
        }
    }

    /// Returns the node's slot if its database has recovered in the current membership, to which `positions` then refer.
    fn get_recovered_slot(&self) -> Option<usize> {
        let assignment = self.assignment?;
        matches!(self.provenance, Provenance::Recovered(old) if old.membership == assignment.membership)
            .then_some(assignment.slot.into())
    }

    pub fn get_log_end(&self) -> Cursor {
        Cursor { boot: self.boot, index: self.table.log_length() }
    }

    /// Returns the boot ID if the node is serving.
    pub fn get_serving_boot(&self) -> Option<BootId> {
        (self.phase == Phase::Serving).then_some(self.boot)
    }

    pub fn has_storage_failed(&self) -> bool {
        self.commit.has_failed()
    }

    /// Returns the status without the fields that only the owner knows.
    pub fn get_status(&self, now: Instant) -> NodeStatus {
        let state = match self.phase {
            _ if self.commit.is_stalled(now) => NodeState::StorageStalled,
            _ if self.commit.has_failed() => NodeState::StorageFailed,
            Phase::Serving => NodeState::Serving,
            Phase::Merging if self.is_roster_intact(false) == Some(false) => NodeState::DataLoss,
            Phase::Merging | Phase::Storing | Phase::Retired => NodeState::Recovering,
        };
        NodeStatus {
            state,
            is_serving: self.phase == Phase::Serving,
            entry_count: self.table.get_entry_count() as u64,
            max_entry_count: self.limits.max_entry_count as u64,
            channel_count: self.table.get_channel_count() as u64,
            ..NodeStatus::default()
        }
    }

    pub fn get_incarnation(&self, channel: &StreamId) -> Option<Incarnation> {
        self.table.get_incarnation(channel)
    }

    /// Answers from memory, so a probe never waits for the disk. Returns `None` unless the node is serving.
    pub fn read_feed(
        &mut self,
        now: Instant,
        channel: &StreamId,
        request: &FeedRequest,
        max_count: usize,
    ) -> Option<FeedPage> {
        self.get_serving_boot()?;
        Some(self.feeds.read_page(now, &self.table, channel, request, max_count))
    }

    pub fn record_first_start(&mut self) {
        self.feeds.record_first_start();
    }

    pub fn discard_idle_feeds(&mut self, now: Instant) {
        self.feeds.discard_idle_feeds(now);
    }

    /// Returns the registers of `subscribers`, or `None` unless the node is serving.
    pub fn read_registers(&self, channel: &StreamId, subscribers: &[SubscriberId]) -> Option<RegisterValues> {
        let unstored_index = self.commit.get_first_unstored_index();
        let is_stored = |subscriber| self.table.find_index(channel, subscriber) < Some(unstored_index);
        Some(RegisterValues {
            boot: self.get_serving_boot()?,
            registers: subscribers.iter().map(|subscriber| self.table.get_register(channel, subscriber)).collect(),
            is_stored: unstored_index >= self.table.log_length() || subscribers.iter().all(is_stored),
            gap_serial: self.table.get_gap_serial(),
            peer_boots: Vec::new(),
        })
    }

    /// Answers [`Request::List`](crate::message::Request::List), or returns `None` unless the node is serving.
    pub fn list_holders(&self, channel: &StreamId, start: u64, bucket_mask: u64) -> Option<HolderPage> {
        let (boot, unstored_index) = (self.get_serving_boot()?, self.commit.get_first_unstored_index());
        let (mut subscribers, mut removal_checksums) = (Vec::new(), vec![0_u64; LISTING_BUCKET_COUNT]);
        // A short table takes one page, however long the log is.
        let is_short = self.table.get_register_count(channel) < LISTING_PAGE_SUBSCRIBER_COUNT;
        let (scan_start, indices) = match is_short {
            true => (self.table.log_length(), Some(self.table.iterate_indices(*channel))),
            false => (start, None),
        };
        let indices = indices.into_iter().flatten().map(|(_, index)| *index).filter(|index| *index >= start);
        let mut entries = (indices.flat_map(|index| self.table.iterate_log(index..index + 1)))
            .chain(self.table.iterate_log(scan_start..self.table.log_length()));
        for (index, entry) in entries.by_ref().take(LISTING_SCAN_COUNT).filter(|(_, entry)| entry.channel == *channel) {
            let bucket = usize::from(entry.subscriber.0[0]) % LISTING_BUCKET_COUNT;
            if bucket_mask != 0 {
                subscribers.extend((bucket_mask >> bucket & 1 == 1).then_some(entry.subscriber));
            } else if entry.register.state.may_hold_ticket() || index >= unstored_index {
                subscribers.push(entry.subscriber);
            } else {
                // A subscriber's ID is a keyed hash, so a product of odd factors is a sufficient checksum.
                let id_factor = u128::from_be_bytes(entry.subscriber.0) as u64 | 1;
                let checksum = id_factor.wrapping_mul(2 * u64::from(entry.register.revoked_serial.0) + 1);
                removal_checksums[bucket] = removal_checksums[bucket].wrapping_add(checksum);
            }
            if subscribers.len() == LISTING_PAGE_SUBSCRIBER_COUNT {
                break;
            }
        }
        Some(HolderPage { boot, subscribers, removal_checksums, next_start: entries.next().map(|(index, _)| index) })
    }

    /// Merges `update` and completes `token` when it is durable. Returns `None` unless the node is serving.
    pub fn start_write(&mut self, token: T, channel: StreamId, update: &Update) -> Option<Result<(), Refusal>> {
        let result = self.merge_update(channel, update)?;
        Some(result.map(|()| self.commit.add_waiter(Completion::Write(token))))
    }

    /// Merges `update`, which the next storage write includes. Returns `None` unless the node is serving.
    pub fn merge_update(&mut self, channel: StreamId, update: &Update) -> Option<Result<(), Refusal>> {
        self.get_serving_boot()?;
        if let Err(refusal) = self.check_capacity(&channel, update) {
            return Some(Err(refusal));
        }
        match update {
            Update::Subscribers(entries) => self.merge_entries(channel, entries),
            Update::Incarnation(incarnation) => {
                self.table.merge_incarnations([(channel, *incarnation)].into(), self.commit.records_mut());
            }
            // A successor exceeds the reserved incarnations, so those must include every completed one.
            Update::Completion(incarnation) | Update::TestDataCompletion(incarnation) => {
                let mut incarnations =
                    BTreeMap::from([channel, get_completion_channel(channel)].map(|channel| (channel, *incarnation)));
                if matches!(update, Update::Completion(_)) {
                    let record = MediaRecord { incarnation_number: incarnation.number, has_ended: false };
                    incarnations.insert(MediaRecord::get_storage_channel(channel), record.to_incarnation());
                }
                self.table.merge_incarnations(incarnations, self.commit.records_mut());
            }
        }
        self.update_pending_header();
        Some(Ok(()))
    }

    /// Returns the highest completed incarnation of `channel`, if its publisher sends media and has not stated its end.
    pub fn get_unended_media_incarnation(&self, channel: StreamId) -> Option<Incarnation> {
        let completed = self.table.get_incarnation(&get_completion_channel(channel))?;
        let record = MediaRecord { incarnation_number: completed.number, has_ended: false };
        (self.table.get_incarnation(&MediaRecord::get_storage_channel(channel))? == record.to_incarnation())
            .then_some(completed)
    }

    /// Records that the publisher of `rank` has ended, which the next storage write includes.
    pub fn record_end(&mut self, channel: StreamId, rank: IncarnationRank) {
        if let Some(ended) = self.get_unended_media_incarnation(channel).filter(|unended| rank == (*unended).into()) {
            let record = MediaRecord { incarnation_number: ended.number, has_ended: true };
            let incarnations = [(MediaRecord::get_storage_channel(channel), record.to_incarnation())];
            self.table.merge_incarnations(incarnations.into(), self.commit.records_mut());
            self.update_pending_header();
        }
    }

    /// Merges `revocations` that this node has stored before. Returns how many it lacked, or
    /// `None` unless the node is serving.
    pub fn restore_revocations(&mut self, channel: StreamId, revocations: &[Revocation]) -> Option<u64> {
        self.get_serving_boot()?;
        let old_length = self.table.log_length();
        // A readmission may have followed.
        let create_entry = |&(subscriber, revoked_serial): &Revocation| {
            (subscriber, Register { revoked_serial, state: SubscriberState::Unknown })
        };
        let entries: Vec<_> =
            revocations.iter().filter(|(id, _)| *id != SubscriberId::LOST_LINKS).map(create_entry).collect();
        self.merge_entries(channel, &entries);
        self.publish_revocations(channel, revocations.to_vec());
        self.update_pending_header();
        Some(self.table.log_length() - old_length)
    }

    /// Returns the end of the log of each recent instance, the current one last.
    pub fn list_instances(&self) -> Vec<Cursor> {
        self.progress.list_instances(self.get_log_end())
    }

    /// Returns the keys of `channel`.
    pub fn iterate_keys(&self, channel: StreamId) -> impl Iterator<Item = SubscriberId> {
        self.table.iterate_indices(channel).map(|(key, _)| *key)
    }

    /// Returns whether `update` of `channel` would take the channels and tables of `scope` beyond a membership credential's quota.
    pub fn exceeds_quota(&self, scope: impl Iterator<Item = StreamId>, channel: &StreamId, update: &Update) -> bool {
        let Update::Subscribers(entries) = update else { return false };
        let quota = self.limits.max_entry_count - self.limits.max_entry_count / QUOTA_REMAINDER_DIVISOR;
        let used_count = scope.map(|id| self.table.get_register_count(&id)).sum();
        !self.do_entries_fit(channel, entries, used_count, quota)
    }

    /// A write that only changes existing registers always fits, so a recorded subscriber can always be removed.
    fn do_entries_fit(&self, channel: &StreamId, entries: &[Entry], used_count: usize, limit: usize) -> bool {
        let free_count = subtract_reserve(limit, entries).saturating_sub(used_count);
        let is_new = |(subscriber, _): &&Entry| self.table.get_register(channel, subscriber) == Register::default();
        entries.len() <= free_count || entries.iter().filter(is_new).count() <= free_count
    }

    fn check_capacity(&self, channel: &StreamId, update: &Update) -> Result<(), Refusal> {
        let (channel, entries) = match update {
            Update::Subscribers(entries) => (channel, entries.as_slice()),
            Update::Incarnation(_) => (channel, &[][..]),
            Update::Completion(_) | Update::TestDataCompletion(_) => (&get_completion_channel(*channel), &[][..]),
        };
        let is_removal_bound = *channel == METADATA_CHANNEL && matches!(entries, [(CLOCK_REMOVAL_KEY, _)]);
        let do_entries_fit =
            self.do_entries_fit(channel, entries, self.table.get_entry_count(), self.limits.max_entry_count);
        let does_channel_fit = self.table.has_channel(channel)
            || self.table.get_channel_count() < subtract_reserve(MAX_CHANNEL_COUNT, entries);
        if !is_removal_bound && (!do_entries_fit || !does_channel_fit) {
            Err(Refusal::Full)
        } else if self.commit.has_failed() {
            Err(Refusal::StorageFailed)
        } else if self.commit.get_waiter_count() >= MAX_WAITING_WRITE_COUNT {
            Err(Refusal::Busy)
        } else {
            Ok(())
        }
    }

    fn merge_entries(&mut self, channel: StreamId, entries: &[Entry]) {
        self.table.merge_entries(channel, entries, self.commit.records_mut());
    }

    /// Passes `revocations` on to publishers. They must have been on disk: a publisher enforces them for good, so after a
    /// power loss it would refuse a ticket that the roster had confirmed.
    fn publish_revocations(&mut self, channel: StreamId, mut revocations: Vec<Revocation>) {
        revocations.retain(|revocation| self.table.publish_revocation(&channel, *revocation));
        self.feeds.push_revocations(&channel, &revocations);
    }

    /// Adds the header to the next storage write, which also holds or follows every entry that the header refers to.
    fn store_header(&mut self) {
        if let Some(slot) = self.get_recovered_slot().filter(|_| self.phase != Phase::Merging) {
            self.positions.latest[slot].log_length = self.table.log_length();
        }
        self.commit.records_mut().header = Some(Header {
            provenance: self.provenance,
            instances: self.progress.list_instances(self.get_log_end()),
            checkpoints: self.progress.checkpoints.clone(),
            positions: self.positions.latest.clone(),
        });
    }

    fn update_pending_header(&mut self) {
        if !self.commit.records_mut().is_empty() {
            self.store_header();
        }
    }

    /// Answers in every phase, because a roster in which all nodes recover must come up.
    pub fn answer_sync(&self, request: &SyncRequest) -> SyncReply {
        let max_count = if request.is_catching_up { BACKLOG_PAGE_ENTRY_COUNT } else { SYNC_PAGE_ENTRY_COUNT };
        let log_end = self.get_log_end();
        let (entries, index) = self.progress.read_page(&self.table, log_end, request, max_count);
        let has_same_incarnations = request.incarnation_digest == self.table.incarnation_digest();
        SyncReply {
            nonce: request.nonce,
            is_serving: self.phase == Phase::Serving,
            provenance: self.provenance,
            positions: self.positions.stored.clone(),
            incarnations: if has_same_incarnations { Default::default() } else { self.table.get_incarnations() },
            entries,
            cursor: Cursor { index, ..log_end },
            checkpoints: (index == log_end.index).then(|| self.progress.checkpoints.clone()),
        }
    }

    /// Returns whether the sender of `request` has seen a longer log of this instance, so the memory was rolled back.
    pub fn is_rolled_back(&self, request: &SyncRequest) -> bool {
        let mut cursors = request.checkpoints.iter().chain(&request.cursor);
        cursors.any(|cursor| cursor.boot == self.boot && cursor.index > self.table.log_length())
    }

    /// Reports a new connection to the peer in `slot`.
    pub fn handle_connection(&mut self, slot: usize) {
        self.schedule.handle_connection(slot);
    }

    /// Returns whether the databases of all nodes hold every confirmed write, or `None` until all peers have replied.
    ///
    /// A peer that is behind its witnessed position counts as lost if `is_strict`. Its reply may merely be old, so that
    /// delays a recovery, but a loss is reported only once the peer has seen the evidence itself.
    fn is_roster_intact(&self, is_strict: bool) -> Option<bool> {
        let assignment = self.assignment?;
        let get_provenance = |(slot, peer): (usize, &Peer)| {
            let own_witness = (self.provenance, &self.positions.latest);
            let peer_witnesses = self.peers.iter().filter_map(|other| Some((other.provenance?, &other.positions)));
            let proves_rollback = |(witness, witnessed): (_, &Vec<_>)| {
                peer.provenance.is_some_and(|own| {
                    is_rollback(assignment.membership, slot, (own, &peer.positions), (witness, witnessed))
                })
            };
            if slot == usize::from(assignment.slot) {
                Some(self.provenance)
            } else if is_strict
                && !self.serving_peers.contains(slot)
                && peer_witnesses.chain([own_witness]).any(proves_rollback)
            {
                Some(Provenance::Lost)
            } else {
                peer.provenance
            }
        };
        let provenances: Vec<_> = self.peers.iter().enumerate().map(get_provenance).collect::<Option<_>>()?;
        Some(provenance::is_intact(&assignment, &provenances))
    }

    /// Returns a test for a set of peers whose state together includes every confirmed write.
    fn get_quorum_test(&self) -> impl Fn(SlotSet) -> bool + Copy + use<T> {
        let node_count = self.peers.len();
        let serving_peers = self.serving_peers;
        let is_merging = self.phase == Phase::Merging;
        let is_intact = is_merging && self.is_roster_intact(true) == Some(true);
        move |slots| {
            (is_intact && slots.len() + 1 == node_count)
                || (is_merging && slots.intersect(serving_peers).len() >= get_blocking_count(node_count))
        }
    }

    fn check_recovery(&mut self) {
        if let Some(assignment) = self.assignment
            && self.rounds.is_complete(self.get_quorum_test())
        {
            self.phase = Phase::Storing;
            // The count also rises from one membership to the next, since an earlier membership can return.
            let old_count = match self.provenance {
                Provenance::Recovered(old) => {
                    self.positions.latest.get(usize::from(old.slot)).map_or(0, |position| position.recovery_count)
                }
                _ => 0,
            };
            // Positions from an earlier generation of this membership would pass for recoveries in the present one.
            if !is_current(self.provenance, assignment) {
                self.positions = Positions::new(Vec::new());
            }
            let slot = usize::from(assignment.slot);
            self.positions.latest.resize(self.peers.len(), StoredPosition::default());
            for peer in self.peers.iter().filter(|peer| peer.provenance.is_some_and(|own| is_current(own, assignment)))
            {
                self.positions.merge_positions(slot, &peer.positions);
            }
            let recovery_count = self.positions.latest[slot].recovery_count.max(old_count);
            // No peer knows the earlier counts of a node that returns to the roster with an empty disk.
            let generation_offset = u64::from(assignment.generation) * RECOVERY_COUNTS_PER_GENERATION;
            let min_count = self.get_min_recovery_count().saturating_add(generation_offset);
            self.positions.latest[slot].recovery_count = recovery_count.max(min_count).saturating_add(1);
            self.provenance = Provenance::Recovered(assignment);
            self.store_header();
            self.commit.add_waiter(Completion::Recovery);
        }
    }

    /// Returns the next request for a peer.
    pub fn poll_sync(&mut self, now: Instant) -> Option<(usize, SyncRequest)> {
        let is_quorum = self.get_quorum_test();
        let slot = (0..self.peers.len()).find(|slot| {
            self.schedule.get_sync_time(*slot).is_some_and(|time| time <= now)
                || self.rounds.is_second_round_due(*slot, is_quorum)
        })?;
        self.schedule.start_request(now, slot);
        let request = SyncRequest {
            nonce: self.rounds.start_request(slot, is_quorum),
            cursor: self.peers[slot].cursor,
            checkpoints: self.progress.list_checkpoints(self.get_log_end()),
            is_catching_up: self.schedule.has_backlog(slot),
            incarnation_digest: self.table.incarnation_digest(),
        };
        Some((slot, request))
    }

    pub fn handle_sync_reply(&mut self, now: Instant, slot: usize, reply: SyncReply) {
        let SyncReply { nonce, is_serving, provenance, positions, incarnations, entries, cursor, checkpoints } = reply;
        let is_complete = checkpoints.is_some();
        if !self.rounds.finish_request(slot, nonce, is_complete.then_some(cursor.boot)) {
            return;
        }
        let old_length = self.table.log_length();
        for (channel, entries) in &entries {
            self.merge_entries(*channel, entries);
        }
        self.table.merge_incarnations(incarnations, self.commit.records_mut());
        self.progress.record_import(old_length..self.table.log_length(), cursor);
        self.peers[slot].cursor = Some(cursor);
        let had_backlog = self.schedule.has_backlog(slot);
        self.schedule.finish_request(now, slot, !is_complete, self.phase == Phase::Serving);
        if let Some(checkpoints) = checkpoints {
            for (other_slot, (peer, checkpoint)) in self.peers.iter().zip(checkpoints).enumerate() {
                if let Some(checkpoint) = checkpoint {
                    self.progress.adopt_checkpoint(other_slot, checkpoint, peer.cursor.map(|cursor| cursor.boot));
                }
            }
            self.progress.checkpoints[slot] = Some(cursor);
            self.peers[slot].provenance = Some(provenance);
            self.serving_peers.set(slot, is_serving);
            self.handle_positions(provenance, &positions);
            self.peers[slot].positions = positions;
            if had_backlog {
                // The stored checkpoint would make the next instance fetch the backlog again.
                self.store_header();
            }
            self.check_recovery();
        }
        self.update_pending_header();
    }

    fn handle_positions(&mut self, witness: Provenance, witnessed: &[StoredPosition]) {
        let Some(assignment) = self.assignment else { return };
        let slot = usize::from(assignment.slot);
        let has_recovered = self.get_recovered_slot().is_some();
        let own = (self.provenance, self.positions.latest.as_slice());
        if self.phase == Phase::Merging && is_rollback(assignment.membership, slot, own, (witness, witnessed)) {
            self.provenance = Provenance::Lost;
            self.store_header();
        } else if has_recovered && is_current(witness, assignment) && self.positions.merge_positions(slot, witnessed) {
            self.store_header();
        }
    }

    /// Returns records to make durable. It returns no more until [`finish_storage_write`](Self::finish_storage_write).
    pub fn poll_storage_write(&mut self, now: Instant) -> Option<Records> {
        let records = self.commit.poll_write(now)?;
        if let Some(header) = &records.header {
            self.positions.writing.clone_from(&header.positions);
        }
        Some(records)
    }

    pub fn finish_storage_write(&mut self, now: Instant, is_durable: bool) {
        let stored = self.commit.get_in_flight_records().filter(|_| is_durable);
        let mut revocations = BTreeMap::<_, Vec<_>>::new();
        for entry in stored.into_iter().flat_map(|records| records.entries.values()) {
            revocations.entry(entry.channel).or_default().push((entry.subscriber, entry.register.revoked_serial));
        }
        revocations.into_iter().for_each(|(channel, revocations)| self.publish_revocations(channel, revocations));
        self.commit.finish_write(now, is_durable);
        if is_durable {
            self.positions.stored.clone_from(&self.positions.writing);
        }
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
        find_earliest([self.schedule.poll_timeout(), self.commit.poll_timeout()])
    }
}
