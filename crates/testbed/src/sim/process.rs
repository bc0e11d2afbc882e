//! The simulator's counterparts of the processes of `bench`.

use std::cell::RefCell;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Node, Now, Outbox};
use blindrelay_relay::{RelayConfig, RelayNode, WorkerAvailability};
use blindrelay_roster::{MemoryStorage, RosterConfig, RosterNode};

use super::cpu::{CpuShare, HandshakeThreads, WorkerThread};
use super::network::Port;
use super::tunnels::Tunnels;
use crate::actor::{Colluder, Context, Generator, Network, ServerActor, SocketId};
use crate::plan::{Fault, Member};
use crate::record::{Record, RelaySample, lock};
use crate::tamper::TapHandle;

/// A relay's socket for WebTransport. Its own has the ID 0.
pub(super) const GATEWAY_SOCKET: SocketId = 1;
/// A draining relay exits after this time at the latest.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// An fsync takes between 1 ms and this time.
const MAX_SYNC_DURATION_US: u64 = 30_000;
/// A run keeps about this much of the relays' traffic for P1. A small run keeps all of it.
const MAX_TRAFFIC_LENGTH: f64 = 1e9;

/// The messages that relays received beneath link encryption. They are all that a relay can know.
#[derive(Clone, Default)]
pub(super) struct Traffic(pub Arc<Mutex<Vec<u8>>>);

impl Write for Traffic {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        lock(&self.0).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) struct Relay {
    pub workers: Vec<ServerActor<RelayNode>>,
    /// One for each worker, or none if workers compute in no time.
    threads: Vec<WorkerThread>,
    /// `None` in a run without browsers.
    tunnels: Option<Tunnels>,
    index: u32,
    instance: u32,
    drain_deadline: Option<Instant>,
}

impl Relay {
    pub fn new(
        context: &Arc<Context>,
        index: u32,
        instance: u32,
        now: Now,
        traffic: &Traffic,
        entropy: &mut Entropy,
    ) -> Self {
        let (member, deployment, scenario) = (Member::Relay(index), &context.deployment, &context.plan.scenario);
        let worker_count = scenario.cluster.relay_thread_count;
        let flow_count = 3.0 * f64::from(scenario.cluster.relay_count) * f64::from(worker_count);
        let bytes_per_second = (MAX_TRAFFIC_LENGTH / flow_count / scenario.duration_s) as u64;
        let create_worker = |worker_index| {
            let config = RelayConfig {
                identity: deployment.derive_identity(member),
                trust: deployment.trust.clone(),
                worker_index,
                worker_count,
                local_address: deployment.topology.relays[index as usize],
                max_viewer_count: scenario.cluster.get_max_viewer_count(),
                max_egress_rate: scenario.cluster.get_max_egress_rate(),
            };
            let mut node = RelayNode::new(config, context.get_local_now(member, now), entropy.fork());
            let tap = TapHandle::new(entropy.generate_u64());
            node.set_tap(tap.create_tap(Box::new(traffic.clone()), bytes_per_second));
            ServerActor::new(
                context.clone(),
                member,
                u64::from(instance) << 8 | u64::from(worker_index),
                now,
                node,
                Some(tap),
            )
        };
        let slowdown = scenario.simulator.relay_slowdown;
        let create_thread = |_| {
            let periods = scenario.simulator.cpu_shares.iter().filter(|period| period.relays.contains(&index));
            WorkerThread::new(slowdown, periods.map(|period| CpuShare::new(period, context.origin)).collect())
        };
        let threads = (0..worker_count).filter(|_| slowdown > 0).map(create_thread).collect();
        let mut workers: Vec<ServerActor<RelayNode>> = (0..worker_count).map(create_worker).collect();
        let availability = WorkerAvailability::new(worker_count);
        workers.iter_mut().for_each(|worker| worker.as_mut().set_worker_availability(availability.clone()));
        let tunnels = scenario
            .network
            .has_browsers()
            .then(|| Tunnels::new(worker_count, deployment.derive_identity(member), entropy));
        Self { workers, threads, tunnels, index, instance, drain_deadline: None }
    }

    fn handle_datagram(&mut self, now: Now, socket: SocketId, source: SocketAddr, datagram: &mut [u8]) {
        let worker_count = self.workers.len();
        let mut deliver = create_datagram_handler(now, &mut self.workers, &mut self.threads);
        match self.tunnels.as_mut().filter(|_| socket == GATEWAY_SOCKET) {
            Some(tunnels) => tunnels.handle_packet(now.instant, source, datagram, deliver),
            None => deliver(usize::from(datagram.get(1).copied().unwrap_or(0)) % worker_count, source, datagram),
        }
    }

    fn poll_worker_timeout(&self, index: usize) -> Option<Instant> {
        let worker = &self.workers[index];
        self.threads.get(index).map_or_else(|| worker.poll_timeout(), |thread| thread.poll_timeout(worker))
    }

    pub fn start_drain(&mut self, now: Now) {
        self.drain_deadline.get_or_insert(now.instant + DRAIN_TIMEOUT);
        for worker in &mut self.workers {
            let local_now = worker.get_local_now(now);
            worker.as_mut().start_drain(local_now);
        }
    }

    pub fn has_exited(&mut self, now: Now) -> bool {
        self.drain_deadline.is_some_and(|deadline| {
            deadline <= now.instant || self.workers.iter_mut().all(|worker| worker.as_mut().is_drained())
        })
    }

    pub fn take_sample(&mut self, context: &Context, now: Now) -> RelaySample {
        let (index, instance, time) = (self.index as u16, self.instance, context.get_run_time(now));
        let mut sample = RelaySample { index, worker: 0, instance, time, viewer_count: 0, backbone_bytes: 0 };
        for stats in self.workers.iter_mut().map(|worker| worker.as_mut().get_stats()) {
            sample.viewer_count += stats.viewer_count as u32;
            sample.backbone_bytes += stats.backbone_bytes;
        }
        sample
    }
}

/// Returns a function that passes a datagram to the worker with an index, through its thread if it has one.
fn create_datagram_handler(
    now: Now,
    workers: &mut [ServerActor<RelayNode>],
    threads: &mut [WorkerThread],
) -> impl FnMut(usize, SocketAddr, &mut [u8]) {
    move |index, source, datagram| match threads.get_mut(index) {
        Some(thread) => thread.queue_datagram(source, datagram),
        None => workers[index].handle_datagram(now, source, datagram),
    }
}

pub(super) struct Roster {
    actor: ServerActor<RosterNode>,
    /// Outlives the process.
    disk: Rc<RefCell<MemoryStorage>>,
    sync_end: Option<Instant>,
    entropy: Entropy,
}

impl Roster {
    pub fn new(
        context: &Arc<Context>,
        index: u32,
        instance: u32,
        now: Now,
        disk: Rc<RefCell<MemoryStorage>>,
        mut entropy: Entropy,
    ) -> Self {
        let (member, deployment) = (Member::Roster(index), &context.deployment);
        let mut config = RosterConfig::new(deployment.derive_identity(member), deployment.trust.clone());
        config.is_first_start = instance == 0;
        let node =
            RosterNode::new(config, disk.borrow_mut().load(), context.get_local_now(member, now), entropy.fork())
                .expect("the deployment's manifest lists the node");
        Self {
            actor: ServerActor::new(context.clone(), member, instance.into(), now, node, None),
            disk,
            sync_end: None,
            entropy,
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        let (local_now, mut disk) = (self.actor.get_local_now(now), self.disk.borrow_mut());
        if self.sync_end.take_if(|end| *end <= now.instant).is_some() {
            disk.finish_write(local_now, self.actor.as_mut());
        }
        self.actor.advance(now, outbox);
        if disk.start_write(local_now, self.actor.as_mut()) {
            self.sync_end =
                Some(now.instant + Duration::from_micros(1000 + self.entropy.generate_u64() % MAX_SYNC_DURATION_US));
        }
    }
}

/// Something that the simulator schedules, kills and pauses as a whole.
pub(super) enum Process {
    Relay(Relay),
    Roster(Box<Roster>),
    /// All clients, or one publisher.
    Generator(Box<Generator>, Box<HandshakeThreads>),
    Colluder(Box<Colluder>),
}

impl Process {
    pub fn handle_fault(&mut self, fault: &Fault) {
        match self {
            Self::Relay(relay) => relay.workers.iter_mut().for_each(|worker| worker.handle_fault(fault.clone())),
            Self::Roster(roster) => roster.actor.handle_fault(fault.clone()),
            Self::Generator(generator, _) => generator.handle_fault(fault.clone()),
            Self::Colluder(_) => {}
        }
    }

    /// Processes the datagrams that arrived together at `socket`. The caller then calls [`advance`](Self::advance).
    pub fn receive<'a>(
        &mut self,
        now: Now,
        (socket, source): (SocketId, SocketAddr),
        datagrams: impl Iterator<Item = &'a mut [u8]>,
        port: &mut Port<'_>,
    ) {
        for datagram in datagrams {
            match self {
                Self::Relay(relay) => relay.handle_datagram(now, socket, source, datagram),
                Self::Roster(roster) => roster.actor.handle_datagram(now, source, datagram),
                Self::Generator(generator, _) => generator.handle_datagram(now, socket, source, datagram),
                Self::Colluder(colluder) => colluder.handle_datagram(now, source, datagram),
            }
        }
        if let Self::Generator(generator, _) = self {
            generator.finish_receiving(now, socket, port);
        }
    }

    pub fn advance(&mut self, now: Now, port: &mut Port<'_>, outbox: &mut Outbox) {
        let is_due = |timeout: Option<Instant>| timeout.is_some_and(|timeout| timeout <= now.instant);
        match self {
            Self::Relay(relay) => {
                for index in 0..relay.workers.len() {
                    if !is_due(relay.poll_worker_timeout(index)) {
                        continue;
                    }
                    match relay.threads.get_mut(index) {
                        Some(thread) => thread.run_step(now, &mut relay.workers[index], outbox),
                        None => relay.workers[index].advance(now, outbox),
                    }
                    if let Some(tunnels) = &mut relay.tunnels {
                        tunnels.route_outbox(
                            now.instant,
                            index,
                            relay.workers[index].as_mut().accepts_viewers(),
                            outbox,
                        );
                    }
                    port.send(0, outbox);
                }
                if let Some(tunnels) = &mut relay.tunnels {
                    tunnels.advance(
                        now.instant,
                        outbox,
                        create_datagram_handler(now, &mut relay.workers, &mut relay.threads),
                    );
                    port.send(GATEWAY_SOCKET, outbox);
                    for (index, (thread, worker)) in relay.threads.iter_mut().zip(&mut relay.workers).enumerate() {
                        let (work, local_now) = (tunnels.take_work(index), worker.get_local_now(now).instant);
                        thread.record_quic_work(work);
                        tunnels.set_handshake_rate(
                            index,
                            worker.as_mut().update_tls_rate(local_now, work.handshake_count),
                        );
                    }
                }
            }
            Self::Roster(roster) => roster.advance(now, outbox),
            Self::Generator(generator, threads) => loop {
                threads.run_jobs(now, generator);
                if !is_due(generator.poll_timeout()) {
                    break;
                }
                generator.advance(now, port);
            },
            Self::Colluder(colluder) => colluder.advance(now, outbox),
        }
        port.send(0, outbox);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self {
            Self::Relay(relay) => {
                let timeouts = (0..relay.workers.len()).map(|index| relay.poll_worker_timeout(index));
                find_earliest(
                    timeouts.chain([relay.drain_deadline, relay.tunnels.as_ref().and_then(Tunnels::poll_timeout)]),
                )
            }
            Self::Roster(roster) => find_earliest([roster.actor.poll_timeout(), roster.sync_end]),
            Self::Generator(generator, threads) => find_earliest([generator.poll_timeout(), threads.poll_timeout()]),
            Self::Colluder(colluder) => colluder.poll_timeout(),
        }
    }

    /// Adds the rest of the process's record to `record`.
    pub fn finish(self, now: Now, record: &mut Record) {
        match self {
            Self::Relay(relay) => {
                relay.tunnels.iter().for_each(|tunnels| record.add_counters("relay", &tunnels.get_counters()));
                for mut worker in relay.workers {
                    let mut counters = worker.as_mut().get_stats().counters;
                    counters.add("keyed_forgery", worker.tap().map_or(0, TapHandle::get_keyed_forgery_count));
                    record.add_counters("relay", &counters);
                }
            }
            Self::Roster(mut roster) => record.add_counters("roster", &roster.actor.as_mut().get_stats().counters),
            Self::Generator(generator, _) => record.merge(generator.finish(now)),
            Self::Colluder(_) => {}
        }
    }
}
