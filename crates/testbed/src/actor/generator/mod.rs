//! Runs a share of a plan's clients, each on its own socket, from one timer heap.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_e2ee::{HandshakeJob, HandshakeResult};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Now, Outbox};
use slab::Slab;

use super::administrator::Administrator;
use super::client::{Client, Exit, Shared, Task};
use super::distributor::Distributor;
use super::faults::Edge;
use super::party::{LISTENER_LEAD, Party};
use super::publisher::Publisher;
use super::slot::Slot;
use super::viewer::{RejoiningViewer, Viewer};
use super::{Context, Credentials, Progress, Share};
use crate::media::MediaPool;
use crate::plan::{Fault, Member};
use crate::record::{Record, Recorder, Schedule, TAIL_DURATION};
use crate::scenario::Effect;

/// The most clients and tasks that one call of [`Generator::advance`] runs, so that its clock reading stays fresh.
const MAX_STEP_COUNT: usize = 16;
/// Less than the time by which faults are announced, and short enough for a socket's receive buffer.
const MAX_LOOKAHEAD: Duration = Duration::from_millis(40);
/// About this many removed viewers of a run try to return.
const REJOINING_VIEWER_COUNT: usize = 200;
/// They try again this long after their publisher has restarted.
const RESTART_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Names an open socket of one generator. The numbers are small, and are reused after [`Network::close`].
pub type SocketId = usize;

/// The sockets and the storage of a generator.
pub trait Network {
    /// Binds `socket` to a new address. If it is open, its old address stops receiving.
    fn open(&mut self, socket: SocketId, member: Member);

    /// Closes `socket`.
    fn close(&mut self, socket: SocketId);

    /// Passes each datagram that waits at `socket` to `handle_datagram`, with the time after the read, how long it had
    /// waited by then, and its source. The simulator has none.
    fn receive(&mut self, _socket: SocketId, _handle_datagram: impl FnMut(Now, Duration, SocketAddr, &mut [u8])) {}

    /// Sends `outbox` from `socket` and clears it.
    fn send(&mut self, socket: SocketId, outbox: &mut Outbox);

    /// Stores `record` so that it survives a kill. A publisher calls it before sending what the record describes.
    fn save_record(&mut self, record: Record);
}

/// The viewers, calls, administrator and publishers of one [`Share`].
///
/// A driver calls [`advance`](Self::advance) while [`poll_timeout`](Self::poll_timeout) is due. The simulator passes
/// each datagram to [`handle_datagram`](Self::handle_datagram), and calls [`finish_receiving`](Self::finish_receiving)
/// after a socket's last one. A driver with real sockets calls [`handle_readable`](Self::handle_readable) instead.
pub struct Generator {
    shared: Shared,
    slots: Slab<Slot>,
    sockets: BTreeMap<Member, SocketId>,
    timers: BinaryHeap<Reverse<(Instant, u32)>>,
    /// When the clients that look ahead have datagrams to send. These go first, since a turn can wait and they cannot.
    releases: BinaryHeap<Reverse<(Instant, u32)>>,
    max_lookahead: Duration,
    outbox: Outbox,
    administrator: Option<Member>,
    /// The next instance of each client that has had one end early.
    instances: BTreeMap<Member, u32>,
    /// One in this many removed viewers tries to return.
    rejoin_interval: usize,
    expired_removal_count: usize,
    rejoining_viewers: Vec<u32>,
}

impl Generator {
    /// Returns the generator of `share`. `instance` counts how often its publishers have been restarted.
    pub fn new(
        context: Arc<Context>,
        share: &Share,
        instance: u32,
        credentials: Credentials,
        entropy: Entropy,
    ) -> Self {
        let plan = &context.plan;
        let mut shared = Shared {
            context: context.clone(),
            recorder: Recorder::new(Arc::new(Schedule::new(&plan.scenario))),
            faults: Default::default(),
            exemption_cache: Default::default(),
            credentials,
            entropy,
            pool: Arc::new(MediaPool::new(plan.scenario.seed)),
            signature_caches: Default::default(),
            killed_viewers: Default::default(),
            removal_queue: Vec::new(),
            jobs: Default::default(),
            has_unsaved_seals: false,
            counters: Default::default(),
            progress: Default::default(),
            tasks: Default::default(),
            task_count: 0,
        };
        let has_removals = share.select_items(&plan.viewers).any(|(_, viewer)| viewer.is_removed());
        let administrator = share.clients.filter(|_| has_removals).map(|(residue, _)| Member::Administrator(residue));
        let create_member = if share.is_standby { Member::Standby } else { Member::Publisher };
        let processes =
            share.streams.iter().copied().map(create_member).chain(share.distributor.map(Member::Distributor));
        // The first publisher takes the channel during the warm-up.
        let start = if share.is_standby { context.origin } else { Instant::ZERO };
        for member in processes.clone().chain(administrator) {
            shared.schedule_task(start, Task::Start(member));
        }
        for (index, viewer) in share.select_items(&plan.viewers) {
            shared.schedule_task(context.origin + viewer.join_time, Task::Start(Member::Viewer(index)));
        }
        for (index, call) in share.select_items(&plan.calls) {
            shared.schedule_task(context.origin + call.start - LISTENER_LEAD, Task::Start(Member::Listener(index)));
            shared.schedule_task(context.origin + call.start, Task::Start(Member::Caller(index)));
        }
        let removal_count = plan.viewers.iter().filter(|viewer| viewer.is_removed()).count();
        Self {
            shared,
            slots: Slab::new(),
            sockets: BTreeMap::new(),
            timers: BinaryHeap::new(),
            releases: BinaryHeap::new(),
            max_lookahead: Duration::ZERO,
            outbox: Outbox::default(),
            administrator,
            instances: processes.map(|member| (member, instance)).collect(),
            rejoin_interval: removal_count.div_ceil(REJOINING_VIEWER_COUNT).max(1),
            expired_removal_count: 0,
            rejoining_viewers: Vec::new(),
        }
    }

    /// Applies `fault` to the clients from its start to its end. The driver itself kills and pauses publishers.
    pub fn handle_fault(&mut self, fault: Fault) {
        if let (Effect::Kill(_), Some(end), [Member::Publisher(stream)]) =
            (&fault.effect, fault.end, &fault.targets[..])
        {
            self.shared
                .schedule_task(self.shared.context.origin + end + RESTART_RETRY_DELAY, Task::RetryRemoved(*stream));
        }
        self.shared.faults.insert(&self.shared.context, fault);
        self.shared.exemption_cache = Default::default();
        for sink in self.slots.iter_mut().filter_map(|(_, slot)| slot.client.sink_mut()) {
            sink.update_exemptions(&mut self.shared);
        }
    }

    /// Processes a datagram that has arrived at `socket`.
    pub fn handle_datagram(&mut self, now: Now, socket: SocketId, source: SocketAddr, datagram: &mut [u8]) {
        if let Some(slot) = self.slots.get_mut(socket) {
            let _span = tracing::debug_span!("client", member = %slot.member).entered();
            slot.handle_datagram(&self.shared, now, Duration::ZERO, source, datagram);
        }
    }

    /// Lets clients behind delayed links run in few, long turns. Call it before the first `advance`, and only if
    /// [`Network::receive`] yields the datagrams.
    pub fn enable_lookahead(&mut self) {
        self.max_lookahead = MAX_LOOKAHEAD;
    }

    /// Schedules the turn that reads the datagrams that have entered `socket` by `now`.
    pub fn handle_readable(&mut self, now: Instant, socket: SocketId) {
        if let Some(slot) = self.slots.get_mut(socket) {
            let read_time = slot.handle_readable(now);
            self.set_timer(socket, read_time);
        }
    }

    /// Lets the client of `socket` act on its new datagrams, while its state is in the CPU cache.
    pub fn finish_receiving(&mut self, now: Now, socket: SocketId, network: &mut impl Network) {
        match self.slots.get(socket).and_then(|slot| slot.client.poll_timeout(&self.shared.context)) {
            Some(timeout) if timeout <= now.instant => self.run_client(now, socket, network),
            Some(timeout) => self.set_timer(socket, timeout),
            None => {}
        }
    }

    /// Returns a publisher's handshake with its stream. The driver runs it, on any thread.
    pub fn poll_job(&mut self) -> Option<(u32, HandshakeJob)> {
        self.shared.jobs.pop_front()
    }

    /// Gives the result of a job to the publisher of `stream`, or to the distributor with that index.
    pub fn handle_job_result(&mut self, now: Now, stream: u32, result: HandshakeResult) {
        let members = [Member::Publisher(stream), Member::Standby(stream), Member::Distributor(stream)];
        if let Some(&socket) = members.iter().find_map(|member| self.sockets.get(member)) {
            self.slots[socket].client.handle_job_result(now, result);
            self.set_timer(socket, now.instant);
        }
    }

    /// Returns when [`advance`](Self::advance) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let task_time = self.shared.tasks.first_key_value().map(|((time, _), _)| *time);
        let [timer_time, release_time] = [&self.timers, &self.releases].map(|heap| heap.peek().map(|entry| entry.0.0));
        find_earliest([self.shared.faults.poll_timeout(), task_time, timer_time, release_time])
    }

    /// Runs some of the faults, tasks and clients that are due, earliest first.
    pub fn advance(&mut self, now: Now, network: &mut impl Network) {
        if self.shared.faults.poll_timeout().is_some_and(|time| time <= now.instant) {
            self.synchronize_clients(now, network);
            while let Some((fault, edge)) = self.shared.faults.poll_edge(now) {
                self.apply_fault(now, &fault, edge, network);
            }
            self.synchronize_clients(now, network);
        }
        while let Some(&Reverse((time, socket))) = self.releases.peek().filter(|entry| entry.0.0 <= now.instant) {
            self.releases.pop();
            if self
                .slots
                .get_mut(socket as usize)
                .and_then(|slot| slot.release_time.take_if(|due| *due == time))
                .is_some()
            {
                self.send_datagrams(now, socket as usize, network);
            }
        }
        for _ in 0..MAX_STEP_COUNT {
            let timer = self.timers.peek().map(|timer| timer.0).filter(|(time, _)| *time <= now.instant);
            let limit = timer.map_or(now.instant, |(time, _)| time);
            if let Some(entry) = self.shared.tasks.first_entry().filter(|entry| entry.key().0 <= limit) {
                let task = entry.remove();
                self.run_task(now, task, network);
                continue;
            }
            let Some((time, socket)) = timer else { return };
            self.timers.pop();
            if let Some(slot) = self.slots.get_mut(socket as usize).filter(|slot| slot.deadline == time) {
                slot.deadline = Instant::MAX;
                self.run_client(now, socket as usize, network);
            }
        }
    }

    /// Returns the figures for a progress display.
    pub fn get_progress(&self) -> Progress {
        let mut progress = self.shared.progress;
        self.slots.iter().for_each(|(_, slot)| slot.client.add_progress(&mut progress));
        progress
    }

    /// Returns what has been recorded since the last call. Clients that are still running add more when they finish.
    pub fn take_record(&mut self) -> Record {
        self.shared.recorder.take_record()
    }

    /// Ends the run and returns the rest of the record.
    pub fn finish(mut self, now: Now) -> Record {
        self.slots.drain().for_each(|slot| slot.finish(&mut self.shared, now, Exit::Finished));
        let mut record = self.take_record();
        self.shared.counters.iter().for_each(|(role, counters)| record.add_counters(role, counters));
        record
    }

    /// Makes the client of `socket` run at `time` at the latest.
    fn set_timer(&mut self, socket: SocketId, time: Instant) {
        let slot = &mut self.slots[socket];
        if time < slot.deadline {
            slot.deadline = time;
            self.timers.push(Reverse((time, socket as u32)));
        }
    }

    /// Reads `socket` and gives its client a turn.
    fn run_client(&mut self, mut now: Now, socket: SocketId, network: &mut impl Network) {
        let slot = &mut self.slots[socket];
        let _span = tracing::debug_span!("client", member = %slot.member).entered();
        if slot.take_read_request() {
            network.receive(socket, |read_time, age, source, datagram| {
                now = read_time;
                slot.handle_datagram(&self.shared, now, age, source, datagram);
            });
        }
        if !slot.is_paused() {
            slot.run_turn(&mut self.shared, now, &mut self.outbox);
        }
        self.send_datagrams(now, socket, network);
    }

    /// Sends what has crossed the links of the client of `socket`, and then schedules or drops the client.
    fn send_datagrams(&mut self, now: Now, socket: SocketId, network: &mut impl Network) {
        let slot = &mut self.slots[socket];
        if slot.is_paused() {
            return;
        }
        let previous_release_time = slot.release_time;
        let timeout = slot.release_outbound(now.instant, &mut self.outbox);
        if let Some(time) = slot.release_time.filter(|time| Some(*time) != previous_release_time) {
            self.releases.push(Reverse((time, socket as u32)));
        }
        if !self.outbox.is_empty() {
            if std::mem::take(&mut self.shared.has_unsaved_seals) {
                network.save_record(self.shared.recorder.take_record());
            }
            network.send(socket, &mut self.outbox);
        }
        match timeout {
            Some(timeout) => self.set_timer(socket, timeout),
            None => self.remove_client(now, socket, Exit::Finished, network),
        }
        if !self.shared.removal_queue.is_empty()
            && let Some(&socket) = self.administrator.and_then(|member| self.sockets.get(&member))
        {
            self.set_timer(socket, now.instant);
        }
    }

    fn insert_client(&mut self, now: Now, member: Member, mut client: Box<dyn Client>, network: &mut impl Network) {
        client.links_mut().apply_faults(&self.shared.context, &self.shared.faults, now);
        if let Some(sink) = client.sink_mut() {
            sink.update_exemptions(&mut self.shared);
        }
        let socket = self.slots.insert(Slot::new(now.instant, member, client));
        self.slots[socket].update_lookahead(self.max_lookahead);
        self.sockets.insert(member, socket);
        network.open(socket, member);
        self.run_client(now, socket, network);
    }

    fn remove_client(&mut self, now: Now, socket: SocketId, exit: Exit, network: &mut impl Network) {
        let slot = self.slots.remove(socket);
        self.sockets.remove(&slot.member);
        network.close(socket);
        slot.finish(&mut self.shared, now, exit);
    }

    fn run_task(&mut self, now: Now, task: Task, network: &mut impl Network) {
        match task {
            Task::Start(member) => {
                let (shared, instance) = (&mut self.shared, self.instances.get(&member).copied().unwrap_or(0));
                let client: Box<dyn Client> = match member {
                    Member::Viewer(index) => Box::new(Viewer::new(shared, now, index, instance)),
                    Member::Caller(call) => Box::new(Party::new(shared, now, call, true, instance)),
                    Member::Listener(call) => Box::new(Party::new(shared, now, call, false, instance)),
                    Member::Publisher(stream) | Member::Standby(stream) => {
                        Box::new(Publisher::new(shared, now, member, stream, instance))
                    }
                    Member::Distributor(index) => Box::new(Distributor::new(shared, now, index, instance)),
                    Member::Administrator(index) => Box::new(Administrator::new(shared, now, index)),
                    Member::Relay(_) | Member::Roster(_) => unreachable!("{member} is not a client"),
                };
                self.insert_client(now, member, client, network);
            }
            Task::ExpireRemoval(viewer) => {
                if let Some(&socket) = self.sockets.get(&Member::Viewer(viewer)) {
                    self.remove_client(now, socket, Exit::Finished, network);
                }
                if self.expired_removal_count.is_multiple_of(self.rejoin_interval) {
                    self.rejoining_viewers.push(viewer);
                    self.start_rejoin(now, viewer, network);
                }
                self.expired_removal_count += 1;
            }
            Task::RetryRemoved(stream) => {
                for viewer in self.rejoining_viewers.clone() {
                    if self.shared.context.plan.viewers[viewer as usize].stream == stream {
                        self.start_rejoin(now, viewer, network);
                    }
                }
            }
        }
    }

    fn start_rejoin(&mut self, now: Now, viewer: u32, network: &mut impl Network) {
        let (member, context) = (Member::Viewer(viewer), &self.shared.context);
        let has_time = context.get_elapsed(now) + TAIL_DURATION <= context.plan.scenario.get_duration();
        if has_time && !self.sockets.contains_key(&member) {
            let instance = self.increment_instance(member);
            let client = Box::new(RejoiningViewer::new(&mut self.shared, now, viewer, instance));
            self.insert_client(now, member, client, network);
        }
    }

    fn increment_instance(&mut self, member: Member) -> u32 {
        *self.instances.entry(member).and_modify(|instance| *instance += 1).or_insert(1)
    }

    /// Gives every client that may look ahead a turn: before a fault, so that it cannot act on the client's past, and
    /// after it, because it may have shortened the lookahead.
    fn synchronize_clients(&mut self, now: Now, network: &mut impl Network) {
        if !self.max_lookahead.is_zero() {
            let sockets: Vec<_> = self.slots.iter().map(|(socket, _)| socket).collect();
            sockets.into_iter().for_each(|socket| self.run_client(now, socket, network));
        }
    }

    fn apply_fault(&mut self, now: Now, fault: &Fault, edge: Edge, network: &mut impl Network) {
        if let Effect::Partition { .. } | Effect::SetLink(_) = fault.effect {
            for (_, slot) in &mut self.slots {
                slot.client.links_mut().apply_faults(&self.shared.context, &self.shared.faults, now);
                slot.update_lookahead(self.max_lookahead);
            }
            return;
        }
        for &member in &fault.targets {
            let Some(&socket) = self.sockets.get(&member) else { continue };
            let slot = &mut self.slots[socket];
            match (&fault.effect, edge) {
                (Effect::Rebind, Edge::Start) => {
                    network.open(socket, member);
                    let time = self.shared.context.get_run_time(now);
                    if let Some(sink) = slot.client.sink_mut() {
                        sink.recorder.record_rebind(time);
                    }
                }
                _ if member.is_process() => {}
                (Effect::Kill(_), Edge::Start) => self.kill_client(now, socket, fault.end, network),
                (Effect::Pause, Edge::Start) => slot.pause(),
                (Effect::Pause, Edge::End) => {
                    slot.resume(&self.shared, now);
                    self.run_client(now, socket, network);
                }
                _ => {}
            }
        }
    }

    fn kill_client(&mut self, now: Now, socket: SocketId, restart_time: Option<Duration>, network: &mut impl Network) {
        let (member, context) = (self.slots[socket].member, self.shared.context.clone());
        self.remove_client(now, socket, Exit::Killed, network);
        let (peer, call) = match member {
            Member::Caller(call) => (Some(Member::Listener(call)), Some(call)),
            Member::Listener(call) => (Some(Member::Caller(call)), Some(call)),
            _ => (None, None),
        };
        let is_needed = |time: &Duration| call.is_none_or(|call| context.plan.calls[call as usize].is_active(*time));
        if let Some(time) = restart_time.filter(is_needed) {
            self.increment_instance(member);
            self.shared.schedule_task(context.origin + time, Task::Start(member));
        } else if let Some(sink) = peer.and_then(|peer| self.slots[*self.sockets.get(&peer)?].client.sink_mut()) {
            // Nothing more is due from a party that does not return.
            sink.recorder.close(&mut self.shared.recorder, context.get_run_time(now));
        }
    }
}
