//! The child processes of a run: relays, roster nodes and generators.

use std::fs::File;
use std::io::{self, BufWriter};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use blindrelay_carrier::listener::ListenerGroup;
use blindrelay_net::process::raise_descriptor_limit;
use blindrelay_net::{EventLoop, Socket, get_now};
use blindrelay_proto::{Counters, Entropy, Instant, Node, Now, Outbox};
use blindrelay_relay::RelayNode;
use blindrelay_relay::server::{Server, ServerConfig};
use blindrelay_roster::server::{self as roster_server, ServerHandle};
use blindrelay_roster::storage::DiskStorage;
use blindrelay_roster::{Provenance, RosterConfig, RosterNode};
use rand::RngExt;

use super::generator_loop::run_generator;
use super::pipe::{Instruction, Job, Status, WorkerConfig, read_messages, write_message};
use super::placement::pin_thread;
use crate::actor::{Colluder, Context, Credentials, Generator, ServerActor};
use crate::plan::{
    DRAIN_TIMEOUT, Deployment, Fault, Member, Plan, SESSION_LIMITS, create_certificate, create_generator,
};
use crate::record::{Record, RelaySample};
use crate::tamper::{SAMPLED_BYTES_PER_SECOND, TapHandle};

/// How often a relay's main thread reports the load and looks for SIGTERM.
const RELAY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const ROSTER_DATABASE_NAME: &str = "roster.redb";
const LOAD_INTERVAL: Duration = Duration::from_millis(250);
/// Lets the last datagrams of a drained relay pass its emulated links.
const DRAIN_FLUSH_DURATION: Duration = Duration::from_millis(50);

/// The arguments of the hidden subcommand [`WORKER_COMMAND`](super::WORKER_COMMAND).
#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArgs {
    /// Names the process in process lists. Its settings arrive on standard input
    pub name: String,
}

/// Runs one child process of `bench` or `demo`.
pub fn run_worker(arguments: &WorkerArgs) -> ExitCode {
    super::convert_result(Ok(run_job().map(|()| ExitCode::SUCCESS).context(arguments.name.clone())))
}

fn run_job() -> anyhow::Result<()> {
    let mut instructions = read_messages(io::stdin());
    let Some(Instruction::Configure(config)) = instructions.next() else { bail!("only `bench` can start a worker") };
    pin_thread(&config.cpus).context("cannot set the CPU affinity")?;
    raise_descriptor_limit()?;
    let scenario = config.workload.parse_scenario()?;
    let deployment = Deployment::for_scenario(config.layout.create_topology(&scenario), &scenario);
    let has_clients = matches!(&config.job, Job::Generator(share) if share.clients.is_some());
    let plan = if has_clients { Plan::new(scenario) } else { Plan::without_clients(scenario) };
    let credentials = match &config.job {
        Job::Generator(share) => Some(Credentials::prepare(&plan, &deployment, share, Entropy::from_system())),
        _ => None,
    };
    if matches!(config.job, Job::Roster(_)) && config.instance == 0 {
        let history = deployment.create_roster_history(&plan);
        let path = config.directory.join(ROSTER_DATABASE_NAME);
        DiskStorage::create_if_absent(&path, Provenance::New)?;
        DiskStorage::open(&path)?.0.append(&history)?;
    }
    write_message(&mut io::stdout(), &Status::Ready)?;

    let mut earlier_faults = Vec::new();
    let origin = loop {
        match instructions.next() {
            Some(Instruction::Fault(fault)) => earlier_faults.push(fault),
            Some(Instruction::Start { origin }) => break origin,
            _ => return Ok(()),
        }
    };
    let (fault_sender, faults) = mpsc::channel();
    thread::spawn(move || {
        instructions.all(
            |instruction| matches!(instruction, Instruction::Fault(fault) if fault_sender.send(fault.clone()).is_ok()),
        )
    });
    let context =
        Arc::new(Context { plan, deployment, origin, clocks: None, hostile_periods: Vec::new(), bottleneck: None });
    let worker = Worker { config: *config, context, earlier_faults };
    match (&worker.config.job, credentials) {
        (Job::Relay(index), _) => worker.run_relay(*index, &faults),
        (Job::Roster(index), _) => worker.run_roster(*index, faults),
        (Job::Generator(share), credentials) => {
            let (context, credentials) = (&worker.context, credentials.expect("a generator has credentials"));
            let mut generator =
                Generator::new(context.clone(), share, worker.config.instance, credentials, Entropy::from_system());
            worker.earlier_faults.iter().for_each(|fault| generator.handle_fault(fault.clone()));
            run_generator(generator, context, share, &worker.config, &faults)
        }
    }
}

/// Returns the file to which the relay with the disk `directory` appends samples of the traffic that it receives.
pub fn get_traffic_path(directory: &Path) -> PathBuf {
    directory.with_extension("traffic")
}

struct Worker {
    config: WorkerConfig,
    context: Arc<Context>,
    /// The faults that were announced before this process started.
    earlier_faults: Vec<Fault>,
}

impl Worker {
    fn get_bind_address(&self, member: Member) -> SocketAddr {
        let address = self.context.deployment.topology.get_address(member).expect("the member is a server");
        self.config.layout.get_bind_address(address.port())
    }

    fn wrap_server<N: Node>(
        &self,
        member: Member,
        worker_index: u8,
        node: N,
        tap: Option<TapHandle>,
    ) -> ServerActor<N> {
        let seed_index = u64::from(self.config.instance) << 8 | u64::from(worker_index);
        let mut actor = ServerActor::new(self.context.clone(), member, seed_index, get_now(), node, tap);
        self.earlier_faults.iter().for_each(|fault| actor.handle_fault(fault.clone()));
        actor
    }

    fn save_record(&self, record: &Record) -> io::Result<()> {
        record.append_to(&mut File::options().append(true).open(&self.config.record_path)?)
    }

    fn start_relay(
        &self,
        member: Member,
        listeners: Option<ListenerGroup>,
    ) -> anyhow::Result<Server<ServerActor<RelayNode>>> {
        let (scenario, deployment) = (&self.context.plan.scenario, &self.context.deployment);
        let bind_address = self.get_bind_address(member);
        let config = ServerConfig {
            identity: deployment.derive_identity(member),
            trust: deployment.trust.clone(),
            bind_address,
            worker_count: scenario.cluster.relay_thread_count,
            max_viewer_count: scenario.cluster.get_max_viewer_count(),
            max_egress_rate: scenario.cluster.get_max_egress_rate(),
        };
        let traffic =
            Arc::new(File::options().create(true).append(true).open(get_traffic_path(&self.config.directory))?);
        let mut generator =
            create_generator(scenario.seed, &format!("tampering of {member}"), self.config.instance.into());
        let wrap_relay = |mut relay: RelayNode, worker_index| {
            let tap = TapHandle::new(generator.random());
            relay.set_tap(tap.create_tap(Box::new(BufWriter::new(traffic.clone())), SAMPLED_BYTES_PER_SECOND));
            self.wrap_server(member, worker_index, relay, Some(tap))
        };
        Server::start_with(config, listeners, wrap_relay).with_context(|| format!("cannot listen on {bind_address}"))
    }

    /// Binds the address at which the relay `member` serves browsers.
    fn bind_listeners(&self, member: Member) -> anyhow::Result<ListenerGroup> {
        let address = self.context.deployment.topology.get_gateway_address(self.get_bind_address(member));
        let certificate = create_certificate(&rcgen::PKCS_ECDSA_P256_SHA256);
        let thread_count = self.context.plan.scenario.cluster.relay_thread_count;
        let identity = self.context.deployment.derive_identity(member);
        ListenerGroup::bind(address, thread_count, Some(certificate), Some(identity), SESSION_LIMITS)
            .with_context(|| format!("cannot listen on {address}"))
    }

    /// Runs a colluding viewer for each worker of the relay `index`, until the process exits.
    fn start_colluders(&self, index: u32, server: &Server<ServerActor<RelayNode>>) -> io::Result<()> {
        for (worker_index, tap) in (0..).zip(server.call_workers(|actor, _| actor.tap().cloned()).into_iter().flatten())
        {
            let mut event_loop = EventLoop::new(Socket::bind(self.config.layout.get_client_address(index as usize))?)?;
            let mut colluder =
                Colluder::new(&self.context, index << 8 | worker_index, &tap, get_now(), Entropy::from_system());
            thread::spawn(move || {
                loop {
                    event_loop.run_once(&mut colluder, None);
                }
            });
        }
        Ok(())
    }

    fn run_relay(&self, index: u32, faults: &Receiver<Fault>) -> anyhow::Result<()> {
        let (member, context) = (Member::Relay(index), &self.context);
        let is_terminated = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(signal_hook::consts::SIGTERM, is_terminated.clone())?;
        let listeners =
            context.plan.scenario.network.has_browsers().then(|| self.bind_listeners(member)).transpose()?;
        let sessions = listeners.as_ref().map(|listeners| listeners.table.clone());
        let server = self.start_relay(member, listeners)?;
        let (mut next_load, mut next_sample, mut has_colluders) = (Instant::ZERO, context.origin, false);
        let mut needs_colluders = self.earlier_faults.iter().any(|fault| fault.is_forged_by(member));
        let mut saved_counters = Counters::default();
        // A killed relay saves nothing at its exit, so each sample carries the counts since the previous one.
        let mut save_counters = |mut record: Record, mut counters: Counters| {
            let forgery_counts =
                server.call_workers(|actor, _| actor.tap().map_or(0, TapHandle::get_keyed_forgery_count));
            counters.add("keyed_forgery", forgery_counts.iter().sum());
            sessions.iter().for_each(|table| counters.merge(&table.get_counters()));
            let mut increments = Counters::default();
            for (reason, count) in counters.iter() {
                increments.add(reason, count.saturating_sub(saved_counters.get(reason)));
            }
            saved_counters.merge(&increments);
            record.add_counters("relay", &increments);
            self.save_record(&record)
        };
        let mut save_sample = |now: Now| {
            let stats = server.get_stats();
            let (instance, time, viewer_count) =
                (self.config.instance, context.get_run_time(now), stats.viewer_count as u32);
            let sample = RelaySample {
                index: index as u16,
                worker: 0,
                instance,
                time,
                viewer_count,
                backbone_bytes: stats.backbone_bytes,
            };
            save_counters(Record { relay_samples: vec![sample], ..Record::default() }, stats.counters)
        };
        while !is_terminated.load(Ordering::Relaxed) {
            match faults.recv_timeout(RELAY_POLL_INTERVAL) {
                Ok(fault) => {
                    needs_colluders |= fault.is_forged_by(member);
                    server.call_workers(move |actor, _| actor.handle_fault(fault.clone()));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            ensure!(server.is_running(), "a worker thread has panicked");
            if needs_colluders && !std::mem::replace(&mut has_colluders, true) {
                self.start_colluders(index, &server)?;
            }
            let now = get_now();
            if now.instant >= next_load {
                next_load = now.instant + LOAD_INTERVAL;
                write_message(&mut io::stdout(), &Status::Load(server.get_stats().viewer_count as u32))?;
            }
            if now.instant >= next_sample && context.get_elapsed(now) < context.plan.scenario.get_duration() {
                next_sample = context.origin + Duration::from_secs(context.get_elapsed(now).as_secs() + 1);
                save_sample(now)?;
            }
        }
        let mut counters = server.get_stats().counters;
        if is_terminated.load(Ordering::Relaxed) {
            counters.add("drain_timeout", u64::from(!server.drain(DRAIN_TIMEOUT)));
            thread::sleep(DRAIN_FLUSH_DURATION);
        }
        save_counters(Record::default(), counters)?;
        Ok(server.stop()?)
    }

    fn run_roster(&self, index: u32, faults: Receiver<Fault>) -> anyhow::Result<()> {
        let (member, deployment) = (Member::Roster(index), &self.context.deployment);
        let address = self.get_bind_address(member);
        let socket = Socket::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let mut node = RosterConfig::new(deployment.derive_identity(member), deployment.trust.clone());
        node.is_first_start = self.config.instance == 0;
        let config =
            roster_server::ServerConfig { node, database_path: self.config.directory.join(ROSTER_DATABASE_NAME) };
        let handle = ServerHandle::default();
        let wrap_node =
            |node| RosterDriver { actor: self.wrap_server(member, 0, node, None), faults, handle: handle.clone() };
        roster_server::run_with(config, socket, &handle, wrap_node)?;
        let mut record = Record::default();
        record.add_counters("roster", &handle.get_stats().counters);
        Ok(self.save_record(&record)?)
    }
}

/// Passes the supervisor's faults to a roster node in each turn of its server, and stops the server after the last.
struct RosterDriver {
    actor: ServerActor<RosterNode>,
    faults: Receiver<Fault>,
    handle: ServerHandle,
}

impl AsMut<RosterNode> for RosterDriver {
    fn as_mut(&mut self) -> &mut RosterNode {
        self.actor.as_mut()
    }
}

impl Node for RosterDriver {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.actor.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        match self.faults.try_recv() {
            Ok(fault) => self.actor.handle_fault(fault),
            Err(mpsc::TryRecvError::Empty) => {}
            Err(mpsc::TryRecvError::Disconnected) => self.handle.stop(),
        }
        self.actor.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.actor.poll_timeout()
    }
}
