//! The model's state: real replicas, a real write of one removal, a real view tracker, and the messages between them.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::{Instant, Serial, StreamId, SubscriberId};

use super::{Defect, RosterModel};
use crate::message::{BootId, PageRequest, SyncReply, SyncRequest, Update};
use crate::protocol::replica::{Completion, Replica};
use crate::protocol::view::{ViewEvent, ViewTracker};
use crate::protocol::write::{QuorumWrite, Round};
use crate::storage::Records;

const CHANNEL: StreamId = StreamId([1; 16]);
const SUBSCRIBER: SubscriberId = SubscriberId([2; 16]);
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

impl Machine {
    fn new(slot: usize, node_count: usize, instance: u8, disk: Records, is_stale: bool) -> Self {
        let mut replica = Replica::new(BootId([slot as u8 * 16 + instance; 16]), node_count, disk.clone(), 1);
        (0..node_count).filter(|peer| *peer != slot).for_each(|peer| replica.handle_connection(peer));
        let (syncs, first_replies) = (vec![Exchange::Idle; node_count], vec![None; node_count]);
        Self { replica, instance, disk, unsynced: None, is_stale, syncs, first_replies }
    }

    pub fn is_serving(&self) -> bool {
        self.replica.get_serving_boot().is_some()
    }

    /// Returns whether the node would tell a reader that the subscriber was never removed.
    pub fn is_hiding_removal(&self) -> bool {
        self.replica.read_serials(&CHANNEL, &[SUBSCRIBER]) == Some(vec![Serial(0)])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Publisher {
    view: ViewTracker,
    pub probe_count: u8,
    pub probes: Vec<Option<PageRequest>>,
    /// The state of the generation that the removed subscriber holds.
    pub valid_until: Instant,
    pub is_frozen: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub machines: Vec<Arc<Machine>>,
    write: Option<QuorumWrite>,
    pub write_exchanges: Vec<Exchange<(Round, u64), (u64, BootId)>>,
    /// The boot ID of each node's first acknowledgement. Only [`Defect::OneRoundWrite`] uses it.
    first_boots: Vec<Option<BootId>>,
    pub confirmation_time: Option<Instant>,
    pub crash_count: usize,
    pub publisher: Arc<Publisher>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Delivers the request or reply of the exchange that the first node started with the second.
    DeliverSync(usize, usize),
    DeliverWrite(usize),
    Fsync(usize),
    Crash {
        slot: usize,
        is_wiped: bool,
    },
    SendProbes,
    /// A limit of 0 entries stands for a backlog that does not fit the reply.
    AnswerProbe {
        slot: usize,
        max_entry_count: usize,
    },
}

impl State {
    /// Returns a roster that has come up from empty disks, with the write's first requests in flight.
    pub fn new(model: &RosterModel) -> Self {
        let node_count = model.node_count;
        let create_machine = |slot| Arc::new(Machine::new(slot, node_count, 0, Records::default(), false));
        let mut state = Self {
            machines: (0..node_count).map(create_machine).collect(),
            write: Some(QuorumWrite::new(node_count)),
            write_exchanges: vec![Exchange::Idle; node_count],
            first_boots: vec![None; node_count],
            confirmation_time: None,
            crash_count: 0,
            publisher: Arc::new(Publisher {
                view: ViewTracker::new(node_count, 0),
                probe_count: 0,
                probes: vec![None; node_count],
                valid_until: Instant::ZERO,
                is_frozen: false,
            }),
        };
        (0..node_count).for_each(|slot| state.drain_outputs(model, slot));
        while let Some((slot, peer)) = state.list_syncs().first().copied() {
            state.apply_action(model, Action::DeliverSync(slot, peer));
        }
        state.send_write_requests();
        state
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
            Action::Fsync(slot) => {
                let machine = self.get_machine_mut(slot);
                machine.disk.append(machine.unsynced.take().expect("a storage write is in flight"));
                machine.replica.finish_storage_write(NODE_TIME, true);
                self.drain_outputs(model, slot);
            }
            Action::Crash { slot, is_wiped } => {
                let old = &self.machines[slot];
                let disk = if is_wiped { Records::default() } else { old.disk.clone() };
                let machine = Machine::new(slot, model.node_count, old.instance + 1, disk, is_wiped || old.is_stale);
                self.machines[slot] = Arc::new(machine);
                self.crash_count += 1;
                self.drain_outputs(model, slot);
                self.reconnect_recovering_nodes(model, slot);
            }
            Action::SendProbes => {
                Arc::make_mut(&mut self.publisher).probe_count += 1;
                let (now, publisher) = (self.get_probe_time(), Arc::make_mut(&mut self.publisher));
                publisher.view.start_probe(now);
                publisher.probes =
                    (0..model.node_count).map(|slot| Some(publisher.view.create_request(slot))).collect();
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
            machine.unsynced = Some(records);
            if !model.has_slow_disks {
                return self.apply_action(model, Action::Fsync(slot));
            }
        }
        for completion in machine.replica.take_completions() {
            match completion {
                Completion::Write(nonce) => self.acknowledge_write(model, slot, nonce),
                Completion::Recovery => self.finish_recovery(model, slot),
            }
        }
    }

    fn finish_recovery(&mut self, model: &RosterModel, slot: usize) {
        // A serving node's behaviour depends only on its boot ID and registers. Replacing it with a canonical node that
        // has the same ones merges the states that differ only in how the recovery went.
        let Machine { instance, disk, unsynced, replica, .. } = &*self.machines[slot];
        if unsynced.is_none() {
            let mut machine = Machine::new(slot, model.node_count, *instance, disk.clone(), false);
            machine.replica = Replica::new(replica.get_serving_boot().expect("it has recovered"), 1, disk.clone(), 1);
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
                let machine = self.get_machine_mut(slot);
                if model.defect == Some(Defect::OneRoundRecovery) {
                    reply = machine.first_replies[peer].get_or_insert(reply).clone();
                    reply.page.nonce = request.page.nonce;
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
                let update = Update::Revocations(vec![(SUBSCRIBER, Serial(1))]);
                assert_eq!(self.get_machine_mut(slot).replica.start_write(nonce, CHANNEL, &update), Some(Ok(())));
                self.drain_outputs(model, slot);
            }
            Exchange::Request((Round::Confirm, nonce)) => self.acknowledge_write(model, slot, nonce),
            Exchange::Reply((nonce, boot)) => {
                let Some(write) = &mut self.write else { return };
                if write.handle_acknowledgement(slot, nonce, Ok(boot)) == Some(Ok(())) {
                    self.confirmation_time = Some(self.get_probe_time() + Duration::from_millis(50));
                    self.write = None;
                    self.write_exchanges.fill(Exchange::Idle);
                }
                self.send_write_requests();
            }
            Exchange::Idle => unreachable!("the action is not enabled"),
        }
    }

    fn acknowledge_write(&mut self, model: &RosterModel, slot: usize, nonce: u64) {
        let mut boot = self.machines[slot].replica.get_serving_boot().expect("only a serving node acknowledges");
        if model.defect == Some(Defect::OneRoundWrite) {
            boot = *self.first_boots[slot].get_or_insert(boot);
        }
        self.write_exchanges[slot] = Exchange::Reply((nonce, boot));
        if !model.has_slow_replies {
            self.deliver_write(model, slot);
        }
    }

    /// Applies the publisher's rule: a revocation freezes the generation, and a view time extends it until then.
    fn answer_probe(&mut self, model: &RosterModel, slot: usize, max_entry_count: usize) {
        let publisher = Arc::make_mut(&mut self.publisher);
        let request = publisher.probes[slot].take().expect("a probe is in flight");
        let Some(reply) = self.machines[slot].replica.answer_probe(&CHANNEL, &request, max_entry_count) else { return };
        publisher.view.handle_page(slot, reply.page, false);
        while let Some(event) = publisher.view.poll_event() {
            match event {
                ViewEvent::Revocations(_) => publisher.is_frozen = model.defect != Some(Defect::NoFreeze),
                ViewEvent::ViewTime(view_time) if !publisher.is_frozen => publisher.valid_until = view_time + VALIDITY,
                ViewEvent::ViewTime(_) => {}
            }
        }
    }
}
