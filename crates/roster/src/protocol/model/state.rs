//! The model's state: real replicas, a real write of one removal, a real view tracker, and the messages between them.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::{Instant, Serial, SubscriberId};

use super::reader::{READER_TOKEN_OFFSET, Reader};
use super::{CHANNEL, Defect, RosterModel, SUBSCRIBER};
use crate::message::{
    Assignment, BootId, Coverage, FeedRequest, MembershipHash, PeerBoots, Provenance, SyncReply, SyncRequest, Update,
};
use crate::protocol::replica::{Completion, HistoryLimits, Limits, Replica};
use crate::protocol::view::{ViewEvent, ViewTracker};
use crate::protocol::write::{QuorumWrite, Round};
use crate::register::Register;
use crate::storage::Records;

/// Their IDs lie on both sides of `SUBSCRIBER`, so a feed can have part of the history, with or without it.
const EARLIER_SUBSCRIBERS: [SubscriberId; 2] = [SubscriberId([1; 16]), SubscriberId([3; 16])];
pub const VALIDITY: Duration = Duration::from_millis(2500);
/// The nodes' clock stands still, so anti-entropy never helps a removal to survive.
const NODE_TIME: Instant = Instant::ZERO;

/// The one request or reply between two parties.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Exchange<Q, R> {
    Idle,
    Request(Q),
    Reply(R),
}

/// The request and the reply both have the nonce.
pub type WriteExchange = Exchange<(Round, u64), (u64, BootId, PeerBoots)>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    /// A write's token is its nonce.
    pub replica: Replica<u64>,
    instance: u8,
    pub disk: Records,
    pub unsynced: Option<Records>,
    /// Whether the disk was wiped, and the node has not recovered since.
    pub is_stale: bool,
    /// The exchanges that this node started, by peer.
    pub syncs: Vec<Exchange<SyncRequest, SyncReply>>,
    /// The first reply of each peer. Only [`Defect::OneRoundRecovery`] uses it.
    first_replies: Vec<Option<SyncReply>>,
}

fn create_replica(model: &RosterModel, boot: BootId, slot: usize, node_count: usize, disk: Records) -> Replica<u64> {
    let membership = MembershipHash([0; 16]);
    let assignment = Assignment { membership, generation: 0, node_count: node_count as u8, slot: slot as u8 };
    let history = HistoryLimits { max_initial_count: 1, page_count: model.history_page_count.unwrap_or(0) };
    Replica::new(boot, assignment, disk, Limits { max_entry_count: 3, history })
}

impl Machine {
    fn new(model: &RosterModel, slot: usize, instance: u8, disk: Records, is_stale: bool) -> Self {
        let node_count = model.node_count;
        let boot = BootId([slot as u8 * 16 + instance; 16]);
        let mut replica = create_replica(model, boot, slot, node_count, disk.clone());
        (0..node_count).filter(|peer| *peer != slot).for_each(|peer| replica.handle_connection(peer));
        let (syncs, first_replies) = (vec![Exchange::Idle; node_count], vec![None; node_count]);
        Self { replica, instance, disk, unsynced: None, is_stale, syncs, first_replies }
    }

    pub fn is_serving(&self) -> bool {
        self.replica.get_serving_boot().is_some()
    }

    /// Returns whether the node would tell a reader that the subscriber was never removed.
    pub fn is_hiding_removal(&self) -> bool {
        self.replica
            .read_registers(&CHANNEL, &[SUBSCRIBER])
            .is_some_and(|values| values.registers == [Register::default()])
    }

    pub fn has_stored_removal(&self) -> bool {
        self.disk.entries.values().any(|entry| entry.subscriber == SUBSCRIBER)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Publisher {
    view: ViewTracker,
    pub probe_count: u8,
    pub probes: Vec<Option<FeedRequest>>,
    /// Whether the subscriber has presented its ticket.
    pub has_joined: bool,
    pub is_admitted: bool,
    /// The end of the current generation, which the subscriber holds once it is admitted.
    pub valid_until: Instant,
    /// Whether the revocation has arrived, after which no generation that the subscriber can hold is extended.
    pub is_frozen: bool,
}

impl Publisher {
    /// Applies the publisher's rules: a revocation freezes the generation, a view time extends it until then, and the
    /// subscriber is admitted once the view covers it.
    fn process_events(&mut self, model: &RosterModel) {
        while let Some(event) = self.view.poll_event() {
            match event {
                ViewEvent::Revocations(revocations) => {
                    let is_revoked = revocations.iter().any(|(subscriber, _)| *subscriber == SUBSCRIBER);
                    self.is_frozen |= is_revoked && model.defect != Some(Defect::NoFreeze);
                }
                ViewEvent::ViewTime(view_time) if !self.is_frozen => self.valid_until = view_time + VALIDITY,
                ViewEvent::ViewTime(_) | ViewEvent::LookupsCompleted => {}
            }
        }
        if self.has_joined && !self.is_admitted && !self.is_frozen {
            let is_covered = self.view.check_subscriber(SUBSCRIBER, Serial(1));
            self.is_admitted = is_covered || model.defect == Some(Defect::AdmissionBeforeLookup);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub machines: Vec<Arc<Machine>>,
    write: Option<QuorumWrite>,
    pub write_exchanges: Vec<WriteExchange>,
    /// The crash vector of each node. They are empty without `has_crash_vectors`, and after the confirmation.
    peer_boots: Vec<PeerBoots>,
    /// The boot ID of each node's first acknowledgement. Only [`Defect::OneRoundWrite`] uses it.
    first_boots: Vec<Option<BootId>>,
    pub confirmation_time: Option<Instant>,
    pub crash_count: usize,
    pub publisher: Arc<Publisher>,
    pub publisher_snapshot: Option<Arc<Publisher>>,
    pub reader: Option<Reader>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Delivers the request or reply of the exchange that the first node started with the second.
    DeliverSync(usize, usize),
    DeliverWrite(usize),
    DeliverRead(usize),
    SavePublisher,
    RestorePublisher,
    Fsync(usize),
    Crash {
        slot: usize,
        is_wiped: bool,
    },
    SendProbes,
    /// The subscriber presents its ticket to the publisher.
    Join,
    /// A limit of 0 entries stands for a backlog that does not fit the reply.
    AnswerProbe {
        slot: usize,
        max_entry_count: usize,
    },
}

impl State {
    /// Returns a roster that has come up, with the write's first requests in flight.
    pub fn new(model: &RosterModel) -> Self {
        let node_count = model.node_count;
        let disk = match model.history_page_count {
            Some(_) => Records::from_removals(EARLIER_SUBSCRIBERS.map(|subscriber| (CHANNEL, subscriber))),
            None => Records::default(),
        };
        let create_machine = |slot| Arc::new(Machine::new(model, slot, 0, disk.clone(), false));
        let mut state = Self {
            machines: (0..node_count).map(create_machine).collect(),
            write: Some(QuorumWrite::new(node_count)),
            write_exchanges: vec![Exchange::Idle; node_count],
            peer_boots: vec![Vec::new(); node_count],
            first_boots: vec![None; node_count],
            confirmation_time: None,
            crash_count: 0,
            publisher_snapshot: None,
            reader: model.has_reader.then(|| Reader::new(model)),
            publisher: Arc::new(Publisher {
                view: ViewTracker::new(node_count, 0),
                probe_count: 0,
                probes: vec![None; node_count],
                has_joined: model.history_page_count.is_none(),
                is_admitted: false,
                valid_until: Instant::ZERO,
                is_frozen: false,
            }),
        };
        (0..node_count).for_each(|slot| state.drain_outputs(model, slot));
        while !state.machines.iter().all(|machine| machine.is_serving()) || !state.list_syncs().is_empty() {
            let unsynced_slot = state.machines.iter().position(|machine| machine.unsynced.is_some());
            let sync = state.list_syncs().first().map(|(slot, peer)| Action::DeliverSync(*slot, *peer));
            state.apply_action(model, sync.or(unsynced_slot.map(Action::Fsync)).expect("the recovery makes progress"));
        }
        if model.has_crash_vectors {
            state.peer_boots = vec![state.list_boots(); node_count];
        }
        state.send_write_requests();
        state
    }

    fn list_boots(&self) -> PeerBoots {
        self.machines.iter().map(|machine| Some(machine.replica.get_log_end().boot)).collect()
    }

    pub fn list_syncs(&self) -> Vec<(usize, usize)> {
        let slots = 0..self.machines.len();
        let pairs = slots.clone().flat_map(|slot| slots.clone().map(move |peer| (slot, peer)));
        pairs.filter(|(slot, peer)| self.machines[*slot].syncs[*peer] != Exchange::Idle).collect()
    }

    /// Time advances by 100 ms with each round of probes, and everything else happens between two rounds.
    fn get_probe_time(&self) -> Instant {
        Instant::ZERO + Duration::from_millis(100) * self.publisher.probe_count.into()
    }

    fn get_machine_mut(&mut self, slot: usize) -> &mut Machine {
        Arc::make_mut(&mut self.machines[slot])
    }

    pub fn apply_action(&mut self, model: &RosterModel, action: Action) {
        match action {
            Action::DeliverSync(slot, peer) => self.deliver_sync(model, slot, peer),
            Action::DeliverWrite(slot) => self.deliver_write(model, slot),
            Action::DeliverRead(slot) => {
                let reader = self.reader.as_mut().expect("a read is in flight");
                let replica = &mut Arc::make_mut(&mut self.machines[slot]).replica;
                reader.deliver_request(model, slot, replica, self.peer_boots[slot].clone());
                self.drain_outputs(model, slot);
            }
            Action::SavePublisher => self.publisher_snapshot = Some(self.publisher.clone()),
            Action::RestorePublisher => {
                let snapshot = self.publisher_snapshot.as_deref().expect("a snapshot exists").clone();
                let (probe_count, probes) = (self.publisher.probe_count, vec![None; model.node_count]);
                self.publisher = Arc::new(Publisher { probe_count, probes, ..snapshot });
            }
            Action::Fsync(slot) => {
                let machine = self.get_machine_mut(slot);
                machine.disk.append(machine.unsynced.take().expect("a storage write is in flight"));
                machine.replica.finish_storage_write(NODE_TIME, true);
                self.drain_outputs(model, slot);
            }
            Action::Crash { slot, is_wiped } => {
                let old = &self.machines[slot];
                // A minority's wipes stand for restored backups too, which no node can detect.
                let is_detected = model.has_majority_wipes && model.defect != Some(Defect::UndetectedLoss);
                let provenance = if is_detected { Provenance::Lost } else { Provenance::New };
                let disk = if is_wiped { Records::from_provenance(provenance) } else { old.disk.clone() };
                let machine = Machine::new(model, slot, old.instance + 1, disk, is_wiped || old.is_stale);
                self.machines[slot] = Arc::new(machine);
                // A periodic sync may tell the new instance at any time which peers are running.
                if !self.peer_boots[slot].is_empty() {
                    self.peer_boots[slot] = self.list_boots();
                }
                self.crash_count += 1;
                self.drain_outputs(model, slot);
                self.reconnect_recovering_nodes(model, slot);
            }
            Action::SendProbes => {
                Arc::make_mut(&mut self.publisher).probe_count += 1;
                let (now, publisher) = (self.get_probe_time(), Arc::make_mut(&mut self.publisher));
                publisher.view.start_probe(now);
                publisher.probes =
                    (0..model.node_count).map(|slot| Some(publisher.view.create_request(slot, 1))).collect();
            }
            Action::Join => {
                let publisher = Arc::make_mut(&mut self.publisher);
                publisher.has_joined = true;
                publisher.process_events(model);
            }
            Action::AnswerProbe { slot, max_entry_count } => self.answer_probe(model, slot, max_entry_count),
        }
    }

    /// Makes the other recovering nodes ask `peer` again, unless a message is still on its way.
    fn reconnect_recovering_nodes(&mut self, model: &RosterModel, peer: usize) {
        for slot in (0..model.node_count).filter(|slot| *slot != peer) {
            if !self.machines[slot].is_serving() && self.machines[slot].syncs[peer] == Exchange::Idle {
                let machine = self.get_machine_mut(slot);
                machine.replica.handle_connection(peer);
                self.drain_outputs(model, slot);
            }
        }
    }

    fn drain_outputs(&mut self, model: &RosterModel, slot: usize) {
        let machine = self.get_machine_mut(slot);
        while let Some((peer, request)) = machine.replica.poll_sync(NODE_TIME) {
            machine.syncs[peer] = Exchange::Request(request);
        }
        if let Some(records) = machine.replica.poll_storage_write(NODE_TIME) {
            // Only the models with one crash delay a write of the header alone, which keeps the others tractable.
            let is_delayed = model.has_slow_disks && (!records.entries.is_empty() || model.max_crash_count == 1);
            machine.unsynced = Some(records);
            if !is_delayed {
                return self.apply_action(model, Action::Fsync(slot));
            }
        }
        for completion in machine.replica.take_completions() {
            match completion {
                Completion::Write(token @ READER_TOKEN_OFFSET..) => {
                    let boot = self.machines[slot].replica.get_serving_boot().expect("the node is serving");
                    self.reader.iter_mut().for_each(|reader| {
                        let peer_boots = self.peer_boots[slot].clone();
                        reader.handle_acknowledgement(model, slot, token - READER_TOKEN_OFFSET, boot, peer_boots)
                    });
                }
                Completion::Write(nonce) => self.acknowledge_write(model, slot, nonce, self.peer_boots[slot].clone()),
                Completion::Recovery => self.finish_recovery(model, slot),
            }
        }
        if self.reader.take_if(|reader| reader.result.is_some()).is_some_and(|reader| reader.result == Some(true)) {
            self.confirm_removal();
        }
    }

    fn confirm_removal(&mut self) {
        self.confirmation_time = Some(self.get_probe_time() + Duration::from_millis(50));
        (self.write, self.reader) = (None, None);
        self.write_exchanges.fill(Exchange::Idle);
        self.peer_boots.fill(Vec::new());
    }

    fn finish_recovery(&mut self, model: &RosterModel, slot: usize) {
        // A serving node's behaviour depends only on its boot ID and registers. Replacing it with a canonical node that
        // has the same ones merges the states that differ only in how the recovery went.
        let Machine { instance, disk, unsynced, replica, .. } = &*self.machines[slot];
        if unsynced.is_none() {
            let boot = replica.get_serving_boot().expect("it has recovered");
            let mut disk = disk.clone();
            if let Some(header) = &mut disk.header {
                header.checkpoints.clear();
                header.positions.clear();
            }
            let mut machine = Machine::new(model, slot, *instance, disk.clone(), false);
            machine.replica = create_replica(model, boot, 0, 1, disk);
            machine.replica.poll_storage_write(NODE_TIME);
            machine.replica.finish_storage_write(NODE_TIME, true);
            machine.replica.take_completions();
            self.machines[slot] = Arc::new(machine);
        }
        self.get_machine_mut(slot).is_stale = false;
        self.reconnect_recovering_nodes(model, slot);
        if let Some(write) = self.write.as_mut().filter(|_| self.write_exchanges[slot] == Exchange::Idle) {
            write.handle_connection(slot);
            self.send_write_requests();
        }
    }

    fn deliver_sync(&mut self, model: &RosterModel, slot: usize, peer: usize) {
        let reply = match std::mem::replace(&mut self.get_machine_mut(slot).syncs[peer], Exchange::Idle) {
            Exchange::Request(request) => {
                let mut reply = self.machines[peer].replica.answer_sync(&request);
                if let Some(boot) = self.peer_boots[peer].get_mut(slot)
                    && model.defect != Some(Defect::StaleCrashVector)
                {
                    *boot = request.checkpoints.last().map(|cursor| cursor.boot);
                }
                // No disk of the model has positions, and those of a canonical node are for another membership.
                reply.positions.clear();
                let machine = self.get_machine_mut(slot);
                if model.defect == Some(Defect::OneRoundRecovery) {
                    reply = machine.first_replies[peer].get_or_insert(reply).clone();
                    reply.nonce = request.nonce;
                }
                if model.has_slow_replies {
                    machine.syncs[peer] = Exchange::Reply(reply);
                    return;
                }
                reply
            }
            Exchange::Reply(reply) => reply,
            Exchange::Idle => unreachable!("the action is not enabled"),
        };
        self.get_machine_mut(slot).replica.handle_sync_reply(NODE_TIME, peer, reply);
        self.drain_outputs(model, slot);
    }

    fn send_write_requests(&mut self) {
        while let Some((slot, round, nonce)) = self.write.as_mut().and_then(QuorumWrite::poll_round) {
            self.write_exchanges[slot] = Exchange::Request((round, nonce));
        }
    }

    fn deliver_write(&mut self, model: &RosterModel, slot: usize) {
        match std::mem::replace(&mut self.write_exchanges[slot], Exchange::Idle) {
            Exchange::Request((Round::Write, nonce)) => {
                let update = Update::Subscribers(vec![(SUBSCRIBER, Register::removed(Serial(1)))]);
                assert_eq!(self.get_machine_mut(slot).replica.start_write(nonce, CHANNEL, &update), Some(Ok(())));
                self.drain_outputs(model, slot);
            }
            Exchange::Request((Round::Confirm, nonce)) => self.acknowledge_write(model, slot, nonce, Vec::new()),
            Exchange::Reply((nonce, boot, peer_boots)) => {
                let Some(write) = &mut self.write else { return };
                write.record_peer_boots(slot, boot, peer_boots);
                if write.handle_acknowledgement(slot, nonce, Ok(boot)) == Some(Ok(())) {
                    self.confirm_removal();
                }
                self.send_write_requests();
            }
            Exchange::Idle => unreachable!("the action is not enabled"),
        }
    }

    fn acknowledge_write(&mut self, model: &RosterModel, slot: usize, nonce: u64, peer_boots: PeerBoots) {
        let mut boot = self.machines[slot].replica.get_serving_boot().expect("only a serving node acknowledges");
        if model.defect == Some(Defect::OneRoundWrite) {
            boot = *self.first_boots[slot].get_or_insert(boot);
        }
        self.write_exchanges[slot] = Exchange::Reply((nonce, boot, peer_boots));
        if !model.has_slow_replies {
            self.deliver_write(model, slot);
        }
    }

    fn answer_probe(&mut self, model: &RosterModel, slot: usize, max_entry_count: usize) {
        let send_time = self.get_probe_time();
        let publisher = Arc::make_mut(&mut self.publisher);
        let request = publisher.probes[slot].take().expect("a probe is in flight");
        let replica = &mut Arc::make_mut(&mut self.machines[slot]).replica;
        let Some(mut page) = replica.read_feed(NODE_TIME, &CHANNEL, &request, max_entry_count) else { return };
        if model.defect == Some(Defect::NoRepeatedLookup) && publisher.is_admitted {
            page.coverage = page.coverage.max(Coverage::Lookups(1));
        }
        if model.defect == Some(Defect::SkippedFeedGap) {
            let gap_length = page.start.saturating_sub(request.acknowledgement.map_or(0, |(_, count)| count));
            (page.start, page.length) = (page.start - gap_length, page.length - gap_length);
        }
        publisher.view.handle_page(slot, Some(send_time), page, false);
        publisher.process_events(model);
    }
}
