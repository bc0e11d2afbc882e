//! Runs the processes of one scenario on a virtual clock, on one thread.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Now, Outbox, UnixTime};
use blindrelay_roster::MemoryStorage;

use super::FaultConfig;
use super::bottleneck::{SharedQueue, ZoneQueues};
use super::clocks::SkewedClocks;
use super::cpu::HandshakeThreads;
use super::network::{Batch, Port, ProcessId, Wire, get_server_address};
use super::process::{GATEWAY_SOCKET, Process, Relay, Roster, Traffic};
use super::stalls::list_stall_steps;
use crate::actor::{Clocks, Colluder, Context, Credentials, Generator, ServerActor, Share};
use crate::check::leak::Searcher;
use crate::media::{MediaPool, MediaSource};
use crate::plan::{Deployment, Fault, FaultScheduler, Member, Plan, Step, Topology, WARM_UP};
use crate::record::{Record, RunTime, compute_marker, lock};
use crate::scenario::{ControlFaultPeriod, Disk, Scenario};

/// The true time at which the processes start.
const START: Instant = Instant::from_micros(1_000_000_000);
/// The wall clock at the true time 0, in January 2030.
const FIRST_UNIX_TIME: u64 = 1_893_456_000;
/// A process whose timeout stays in the past runs again after this time, so that it cannot stop the clock.
const MIN_STEP_INTERVAL: Duration = Duration::from_micros(20);
/// A paused process queues this many batches, as a socket's receive buffer would.
const MAX_PAUSED_BATCH_COUNT: usize = 2000;
/// Relay load and control faults are updated at this interval.
const TICK: Duration = Duration::from_millis(250);

struct Slot {
    process: Process,
    /// The time of the slot's live entry in the timer heap. Other entries are stale.
    deadline: Option<Instant>,
    /// The batches that wait for a paused process.
    paused_input: Option<Vec<Batch>>,
}

pub(super) struct World<'a> {
    context: Arc<Context>,
    fault_config: &'a FaultConfig,
    now: Now,
    entropy: Entropy,
    fault_scheduler: FaultScheduler,
    wire: Wire,
    outbox: Outbox,
    /// Every process that ever started. An ID is never reused.
    slots: Vec<Option<Slot>>,
    timers: BinaryHeap<Reverse<(Instant, ProcessId)>>,
    /// The newest process of each member, and how often it has been restarted.
    members: BTreeMap<Member, (ProcessId, u32)>,
    /// The colluding viewers of each relay process.
    colluders: BTreeMap<ProcessId, Vec<ProcessId>>,
    /// The older instance of each started entry of `simulator.duplicates`, if one was running.
    duplicates: BTreeMap<usize, Option<ProcessId>>,
    disks: Vec<Rc<RefCell<MemoryStorage>>>,
    disk_copies: BTreeMap<Duration, Vec<MemoryStorage>>,
    traffic: Traffic,
    viewer_counts: Vec<u32>,
}

/// Adds the simulated time and the name of the process `id` to log events. The process of the clients has no name.
fn enter_process_span(
    id: ProcessId,
    now: Now,
    members: &BTreeMap<Member, (ProcessId, u32)>,
) -> tracing::span::EnteredSpan {
    let find_name = || members.iter().find(|(_, (other, _))| *other == id).map(|(member, _)| member.to_string());
    tracing::error_span!("sim", time_ms = now.instant.as_micros() / 1000, process = find_name()).entered()
}

fn get_now(instant: Instant) -> Now {
    Now { instant, wall: UnixTime(FIRST_UNIX_TIME + instant.as_micros() / 1_000_000) }
}

impl<'a> World<'a> {
    pub fn new(scenario: &Scenario, fault_config: &'a FaultConfig) -> Self {
        let (seed, cluster) = (scenario.seed, &scenario.cluster);
        let topology = Topology {
            relays: (0..cluster.relay_count).map(get_server_address).collect(),
            rosters: (0..cluster.roster_count).map(|index| get_server_address(cluster.relay_count + index)).collect(),
            distributors: (0..cluster.distributor_count)
                .map(|index| get_server_address(cluster.relay_count + cluster.roster_count + index))
                .collect(),
            zone_count: cluster.zone_count,
        };
        let plan = Plan::new(scenario.clone());
        let simulator = &scenario.simulator;
        let has_clock_rates = scenario.links.values().any(|link| link.clock_rate_percent > 0.0);
        let is_skewed = has_clock_rates || simulator.max_drift_ppm > 0 || simulator.max_wall_step_s > 0;
        let clocks = is_skewed.then(|| Arc::new(SkewedClocks(plan.clone())) as Arc<dyn Clocks>);
        // A control fault ends at the first tick after its period.
        let get_hostile_period = |fault: &ControlFaultPeriod| {
            let period = fault.get_period();
            (Member::Relay(fault.relay), period.start..period.end + TICK)
        };
        let hostile_periods = simulator.control_faults.iter().map(get_hostile_period).collect();
        let bottleneck =
            fault_config.bottleneck.as_ref().filter(|it| it.datagrams_per_s.min(it.bytes_per_s).is_finite());
        let mut wire = Wire::default();
        wire.shared_queue =
            fault_config.bottleneck.clone().map(|bottleneck| SharedQueue::new(bottleneck, START + WARM_UP));
        wire.zone_queues =
            simulator.zone_link.as_ref().map(|link| ZoneQueues::new(link, cluster.zone_count, START + WARM_UP));
        let deployment = Deployment::for_scenario(topology, scenario);
        let disk = MemoryStorage::from(deployment.create_roster_history(&plan));
        Self {
            fault_scheduler: FaultScheduler::new(&plan),
            context: Arc::new(Context {
                plan,
                deployment,
                origin: START + WARM_UP,
                clocks,
                hostile_periods,
                bottleneck: bottleneck.cloned(),
            }),
            fault_config,
            now: get_now(START),
            entropy: Entropy::from_seed(seed),
            wire,
            outbox: Outbox::default(),
            slots: Vec::new(),
            timers: BinaryHeap::new(),
            members: BTreeMap::new(),
            colluders: BTreeMap::new(),
            duplicates: BTreeMap::new(),
            disks: (0..cluster.roster_count).map(|_| Rc::new(RefCell::new(disk.clone()))).collect(),
            disk_copies: BTreeMap::new(),
            traffic: Traffic::default(),
            viewer_counts: vec![0; cluster.relay_count as usize],
        }
    }

    /// Runs the scenario. Returns the wire, which holds its record.
    pub fn run(mut self) -> Wire {
        let context = self.context.clone();
        let streams = 0..context.plan.streams.len() as u32;
        let servers = context.deployment.topology.list_servers().map(|(member, _)| member);
        servers
            .chain(streams.clone().map(Member::Publisher))
            .chain(streams.filter(|stream| context.plan.has_standby(*stream)).map(Member::Standby))
            .for_each(|member| self.start_member(member));
        let clients = self.create_generator(
            &Share { clients: Some((0, 1)), streams: Vec::new(), is_standby: false, distributor: None },
            0,
        );
        self.insert_process(clients);

        let end = context.origin + context.plan.scenario.get_duration();
        let mut second_publisher_start = self.fault_config.second_publisher_start.map(|time| context.origin + time);
        let mut next_tick = context.origin;
        let mut stall_steps = list_stall_steps(&context.plan.scenario);
        while self.now.instant < end {
            let step_times = self.fault_scheduler.poll_timeout().into_iter().chain(stall_steps.front().map(|it| it.0));
            let step_time = step_times.min().map(|time| context.origin + time);
            self.run_until(find_earliest([step_time, second_publisher_start, Some(next_tick)]).unwrap_or(end).min(end));
            if self.now.instant >= next_tick {
                next_tick += TICK;
                self.observe_relays();
                self.update_duplicates();
            }
            if second_publisher_start.take_if(|time| *time <= self.now.instant).is_some() {
                self.start_member(Member::Publisher(0));
            }
            let time = context.get_elapsed(self.now);
            while self.now.instant >= context.origin
                && let Some(step) =
                    self.fault_scheduler.poll_step(time, &context.plan, &context.deployment, &self.viewer_counts)
            {
                self.apply_step(step);
            }
            while let Some((_, step)) = stall_steps.pop_front_if(|(time, _)| context.origin + *time <= self.now.instant)
            {
                self.apply_step(step);
            }
        }
        self.finish()
    }

    /// Delivers datagrams and fires timers, in the order of time, until `end`.
    fn run_until(&mut self, end: Instant) {
        loop {
            let arrival = self.wire.get_next_arrival();
            let timer = self.timers.peek().map(|Reverse(timer)| *timer);
            let time = find_earliest([arrival, timer.map(|(time, _)| time)]).unwrap_or(end).min(end);
            self.now = get_now(time.max(self.now.instant));
            if time == end {
                return;
            }
            if let Some(batch) = self.wire.pop_batch(time) {
                self.deliver_batch(batch);
            } else if let Some(Reverse((_, id))) = self.timers.pop()
                && let Some(slot) = self.slots[id].as_mut().filter(|slot| slot.deadline == Some(time))
            {
                slot.deadline = None;
                self.advance_process(id);
            }
        }
    }

    fn deliver_batch(&mut self, mut batch: Batch) {
        let Some((id, socket)) = self.wire.find_owner(batch.destination) else { return };
        let Some(slot) = &mut self.slots[id] else { return };
        if let Some(queue) = &mut slot.paused_input {
            return queue.extend((queue.len() < MAX_PAUSED_BATCH_COUNT).then_some(batch));
        }
        let _span = enter_process_span(id, self.now, &self.members);
        let mut port = Port { wire: &mut self.wire, process: id, now: self.now.instant };
        slot.process.receive(
            self.now,
            (socket, batch.source),
            batch.contents.chunks_mut(batch.segment_length),
            &mut port,
        );
        // The process runs after the other batches of this instant, as an event loop drains its socket first.
        self.set_timer(id, self.now.instant);
    }

    fn set_timer(&mut self, id: ProcessId, time: Instant) {
        if let Some(slot) = self.slots[id].as_mut().filter(|slot| slot.deadline.is_none_or(|deadline| time < deadline))
        {
            slot.deadline = Some(time);
            self.timers.push(Reverse((time, id)));
        }
    }

    fn advance_process(&mut self, id: ProcessId) {
        let Some(slot) = self.slots[id].as_mut().filter(|slot| slot.paused_input.is_none()) else { return };
        let now = self.now.instant;
        let _span = enter_process_span(id, self.now, &self.members);
        slot.process.advance(self.now, &mut Port { wire: &mut self.wire, process: id, now }, &mut self.outbox);
        if let Some(timeout) = slot.process.poll_timeout() {
            self.set_timer(id, if timeout > now { timeout } else { now + MIN_STEP_INTERVAL });
        }
    }

    fn create_generator(&mut self, share: &Share, instance: u32) -> Process {
        let credentials =
            Credentials::prepare(&self.context.plan, &self.context.deployment, share, self.entropy.fork());
        let generator = Generator::new(self.context.clone(), share, instance, credentials, self.entropy.fork());
        let threads = HandshakeThreads::new(self.context.plan.scenario.simulator.publisher_handshakes_per_s);
        Process::Generator(Box::new(generator), Box::new(threads))
    }

    fn insert_process(&mut self, mut process: Process) -> ProcessId {
        self.fault_scheduler.faults().iter().for_each(|fault| process.handle_fault(fault));
        self.slots.push(Some(Slot { process, deadline: None, paused_input: None }));
        self.set_timer(self.slots.len() - 1, self.now.instant);
        self.slots.len() - 1
    }

    fn start_member(&mut self, member: Member) {
        let (context, instance) =
            (self.context.clone(), self.members.get(&member).map_or(0, |(_, instance)| instance + 1));
        let process = match member {
            Member::Relay(index) => {
                Process::Relay(Relay::new(&context, index, instance, self.now, &self.traffic, &mut self.entropy))
            }
            Member::Roster(index) => {
                let disk = self.disks[index as usize].clone();
                Process::Roster(Box::new(Roster::new(&context, index, instance, self.now, disk, self.entropy.fork())))
            }
            Member::Publisher(stream) | Member::Standby(stream) => {
                let is_standby = member == Member::Standby(stream);
                self.create_generator(
                    &Share { clients: None, streams: vec![stream], is_standby, distributor: None },
                    instance,
                )
            }
            Member::Distributor(index) => self.create_generator(&Share::for_distributor(index), instance),
            _ => unreachable!("{member} is not a process"),
        };
        let id = self.insert_process(process);
        self.members.insert(member, (id, instance));
        if let Some(address) = context.deployment.topology.get_address(member) {
            self.wire.bind_socket((id, 0), member, Some(address));
            if matches!(member, Member::Relay(_)) && context.plan.scenario.network.has_browsers() {
                let address = context.deployment.topology.get_gateway_address(address);
                self.wire.bind_socket((id, GATEWAY_SOCKET), member, Some(address));
            }
            self.start_colluders(member);
        }
    }

    /// Gives each worker of the relay `member` a colluding viewer, if an announced fault makes it forge.
    fn start_colluders(&mut self, member: Member) {
        let is_forging = self.fault_scheduler.faults().iter().any(|fault| fault.is_forged_by(member));
        let Some(id) = self.find_process(member).filter(|id| is_forging && !self.colluders.contains_key(id)) else {
            return;
        };
        let Some(relay) = self.get_relay(id) else { return };
        let taps: Vec<_> = relay.workers.iter().filter_map(ServerActor::tap).cloned().collect();
        for tap in taps {
            let colluder = Colluder::new(&self.context, self.slots.len() as u32, &tap, self.now, self.entropy.fork());
            let colluder_id = self.insert_process(Process::Colluder(Box::new(colluder)));
            self.wire.bind_socket((colluder_id, 0), member, None);
            self.colluders.entry(id).or_default().push(colluder_id);
        }
    }

    fn find_process(&self, member: Member) -> Option<ProcessId> {
        self.members.get(&member).map(|(id, _)| *id).filter(|id| self.slots[*id].is_some())
    }

    fn get_relay(&mut self, id: ProcessId) -> Option<&mut Relay> {
        match &mut self.slots[id].as_mut()?.process {
            Process::Relay(relay) => Some(relay),
            _ => None,
        }
    }

    fn kill_member(&mut self, member: Member) {
        let Some(id) = self.find_process(member) else { return };
        // A killed publisher hands over nothing: the checks get only what it had saved, as in `bench`.
        if let Some(slot) = self.slots[id].take().filter(|_| member.is_server()) {
            slot.process.finish(self.now, &mut self.wire.record);
        }
        self.colluders.remove(&id).into_iter().flatten().for_each(|id| self.slots[id] = None);
        if let (Member::Roster(index), true) = (member, self.context.plan.scenario.simulator.is_kill_power_loss) {
            self.disks[index as usize].borrow_mut().drop_unsynced();
        }
    }

    fn announce_fault(&mut self, fault: &Fault) {
        self.wire.record.faults.push(fault.create_record(fault.start));
        for id in 0..self.slots.len() {
            if let Some(slot) = &mut self.slots[id] {
                slot.process.handle_fault(fault);
            }
            self.set_timer(id, self.now.instant);
        }
        fault.targets.iter().for_each(|member| self.start_colluders(*member));
    }

    fn apply_step(&mut self, step: Step) {
        match step {
            Step::Announce(fault) => self.announce_fault(&fault),
            Step::CopyDisks(time) => {
                self.disk_copies.insert(time, self.disks.iter().map(|disk| disk.borrow().clone()).collect());
            }
            Step::Kill(member) => self.kill_member(member),
            Step::Drain(member) => {
                let (Some(id), now) = (self.find_process(member), self.now) else { return };
                if let Some(relay) = self.get_relay(id) {
                    relay.start_drain(now);
                }
                self.set_timer(id, now.instant);
            }
            Step::Pause(member) => {
                if let Some(slot) = self.find_process(member).and_then(|id| self.slots[id].as_mut()) {
                    slot.paused_input.get_or_insert_default();
                }
            }
            Step::Resume(member) => {
                let Some(id) = self.find_process(member) else { return };
                let batches = self.slots[id].as_mut().and_then(|slot| slot.paused_input.take());
                // A resumed process may run its timers before it reads its socket, or after.
                if self.entropy.generate_u64().is_multiple_of(2) {
                    self.advance_process(id);
                }
                batches.into_iter().flatten().for_each(|batch| self.deliver_batch(batch));
                self.set_timer(id, self.now.instant);
            }
            Step::Restart(member, _) if self.find_process(member).is_some() => {}
            Step::Restart(member, disk) => {
                match (member, disk) {
                    (Member::Roster(index), Disk::Empty) => drop(self.disks[index as usize].take()),
                    (Member::Roster(index), Disk::Stale(time)) => {
                        self.disks[index as usize].replace(self.disk_copies[&time][index as usize].clone());
                    }
                    _ => {}
                }
                self.start_member(member);
            }
        }
    }

    /// Samples the load of each running relay, applies its control faults, and notices the end of its draining.
    fn observe_relays(&mut self) {
        let context = self.context.clone();
        let control_faults = &context.plan.scenario.simulator.control_faults;
        let now = self.now;
        let time = context.get_elapsed(now);
        for index in 0..self.viewer_counts.len() {
            let member = Member::Relay(index as u32);
            let Some(relay) = self.find_process(member).and_then(|id| self.get_relay(id)) else {
                self.viewer_counts[index] = 0;
                continue;
            };
            let period = control_faults.iter().find(|it| it.relay == index as u32 && it.get_period().contains(&time));
            let taps = relay.workers.iter().filter_map(ServerActor::tap).filter(|_| !control_faults.is_empty());
            taps.for_each(|tap| tap.set_control_fault(period.map(ControlFaultPeriod::get_fault)));
            let (sample, has_exited) = (relay.take_sample(&context, now), relay.has_exited(now));
            self.viewer_counts[index] = sample.viewer_count;
            self.wire.record.relay_samples.extend((time.subsec_nanos() == 0).then_some(sample));
            if has_exited {
                self.kill_member(member);
                self.fault_scheduler.handle_exit(time, member);
            }
        }
    }

    /// Starts and ends the periods of `simulator.duplicates`. A distributor that is down or paused gets no duplicate.
    fn update_duplicates(&mut self) {
        let context = self.context.clone();
        let time_s = context.get_elapsed(self.now).as_secs_f64();
        for (index, period) in context.plan.scenario.simulator.duplicates.iter().enumerate() {
            let member = Member::Distributor(period.distributor);
            match self.duplicates.get(&index) {
                None if time_s >= period.at_s => {
                    let is_running =
                        |id: &ProcessId| self.slots[*id].as_ref().is_some_and(|it| it.paused_input.is_none());
                    let original = self.find_process(member).filter(is_running);
                    self.duplicates.insert(index, original);
                    if let Some(id) = original {
                        self.wire.bind_socket((id, 0), member, None);
                        self.start_member(member);
                    }
                }
                Some(&Some(id)) if time_s >= period.at_s + period.duration_s => {
                    if let Some(slot) = self.slots[id].take() {
                        slot.process.finish(self.now, &mut self.wire.record);
                    }
                }
                _ => {}
            }
        }
    }

    fn finish(mut self) -> Wire {
        let record = &mut self.wire.record;
        self.slots.drain(..).flatten().for_each(|slot| slot.process.finish(self.now, record));
        search_traffic(&self.context.plan.scenario, &self.traffic, record);
        self.wire
    }
}

/// Checks P1. All nodes share one address space, so the search covers what relays received and not their memory.
///
/// The control is a payload with the keys that a viewer learned, searched for the keys that senders made.
fn search_traffic(scenario: &Scenario, traffic: &Traffic, record: &mut Record) {
    let mut control = std::mem::take(&mut record.keys.viewer_secrets).into_flattened();
    if control.is_empty() {
        control.extend(record.keys.secrets.first().into_iter().flatten());
    }
    for profile in scenario.media.values() {
        let mut source =
            MediaSource::new(Arc::new(MediaPool::new(scenario.seed)), scenario.seed, 0, 0, profile, RunTime::ZERO);
        let frames = std::iter::from_fn(|| source.poll_frame(source.poll_timeout()?));
        frames.take(4).for_each(|frame| control.extend(frame.payload));
    }
    let searcher = Searcher::new(record, compute_marker(scenario.seed));
    let search = |bytes: &[u8]| searcher.search(bytes).expect("reading a slice cannot fail");
    search(&lock(&traffic.0)).record_for_relay(record, "traffic", "the relays");
    search(&control).record_for_control(record);
}
