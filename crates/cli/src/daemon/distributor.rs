//! `distributor`.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use blindrelay_client::node::{ChannelFault, ChannelStatus, DistributorConfig, DistributorNode, TrustHolder};
use blindrelay_net::{EventLoop, JobPool, Socket, get_now};
use blindrelay_proto::{
    Counters, Credential, Entropy, Instant, ManifestId, Now, Reachable, Signed, Signer, Trust, UnixTime,
};
use clap::Args;
use tracing::info;

use super::manifest::{load_node_trust, refresh_trust};
use super::metrics::{Health, Sample};
use super::reachability::ProbingDistributor;
use super::{Monitor, NodeOptions, NodeSetup, Service, StopReason};
use crate::context::Context;

/// How often the node's thread exchanges state with the service.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct DistributorOptions {
    /// The distributor's credential, whose public key the manifest lists
    #[arg(long, value_name = "FILE", default_value = "distributor.key")]
    credential: PathBuf,
    #[command(flatten)]
    node: NodeOptions,
}

struct SharedState {
    sample: Sample,
    /// The manifests of the node and of the service's owner.
    trust: Trust,
    stored_manifest: ManifestId,
}

struct Shared {
    state: Mutex<SharedState>,
    is_stopped: AtomicBool,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A key distributor on a thread of its own. Further threads run its viewers' handshakes.
pub struct DistributorService {
    credential: Signed<Credential>,
    shared: Arc<Shared>,
    thread: JoinHandle<()>,
}

impl DistributorService {
    pub fn start(signer: Signer, trust: Trust, socket: Socket) -> Result<Self> {
        let credential = signer.credential.clone();
        let state =
            SharedState { sample: Sample::default(), trust: trust.clone(), stored_manifest: ManifestId::default() };
        let shared = Arc::new(Shared { state: Mutex::new(state), is_stopped: AtomicBool::new(false) });
        let node = DistributorNode::new(DistributorConfig { signer, trust, audit: None }, Entropy::from_system());
        let (event_loop, thread_shared) = (EventLoop::new(socket)?, shared.clone());
        let thread = thread::Builder::new()
            .name("distributor".into())
            .spawn(move || run_node(node, event_loop, &thread_shared))?;
        Ok(Self { credential, shared, thread })
    }

    /// Stops the node, which erases its keys.
    pub fn stop(self) -> Result<()> {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        self.thread.join().map_err(|_| anyhow!("the distributor thread panicked"))
    }
}

fn run_node(node: DistributorNode, mut event_loop: EventLoop, shared: &Shared) {
    let mut distributor = ProbingDistributor::new(node, get_now().instant, Entropy::from_system());
    let mut jobs = JobPool::new(1, Some(event_loop.create_waker()));
    let mut next_exchange = Instant::ZERO;
    while !shared.is_stopped.load(Ordering::Relaxed) {
        event_loop.wait_and_receive(&mut distributor, Some(next_exchange));
        while let Some(result) = jobs.take_result() {
            distributor.node.handle_job_result(get_now(), result);
        }
        let now = event_loop.flush(&mut distributor);
        jobs.submit_jobs(|| distributor.node.poll_job().map(|job| Box::new(move || job.run()) as _));
        if now.instant >= next_exchange {
            next_exchange = now.instant + EXCHANGE_INTERVAL;
            distributor.update_probes(now);
            let node = &mut distributor.node;
            let sample = create_sample(now, node, &event_loop.socket().get_counters());
            let mut state = shared.lock_state();
            node.merge_trust(&state.trust);
            node.set_stored_manifest(state.stored_manifest);
            (state.sample, state.trust) = (sample, node.trust().clone());
        }
    }
}

fn create_sample(now: Now, node: &DistributorNode, socket_counters: &Counters) -> Sample {
    let channels = node.list_channels(now);
    let sum_channels = |get_count: fn(&ChannelStatus) -> usize| channels.iter().map(get_count).sum::<usize>() as u64;
    let admission_delay = channels.iter().map(|channel| channel.admission_delay).max().unwrap_or_default();
    let mut events = node.counters();
    events.merge(socket_counters);
    Sample {
        health: match node.get_fault(now) {
            None => Health::Serving,
            Some(ChannelFault::NoRoster) => Health::Paused,
            Some(_) => Health::Unreachable,
        },
        gauges: vec![
            ("channels", "Channels that had a publisher in the last ten minutes", channels.len() as u64),
            ("publishers", "Links of publishers, standby links included", node.get_publisher_count() as u64),
            (
                "audience",
                "Viewers' sessions, including those that ended without notice",
                sum_channels(|channel| channel.audience.session_count),
            ),
            (
                "admission_queue",
                "Joiners whose handshake waits at the distributor",
                sum_channels(|channel| channel.audience.pending_handshake_count),
            ),
        ],
        measurements: vec![(
            "admission_delay_seconds",
            "How long the oldest joiner has waited",
            admission_delay.as_secs_f64(),
        )],
        totals: vec![("admissions", "Joiners that were admitted", node.count_admissions())],
        events,
    }
}

impl Service for DistributorService {
    fn get_sample(&self) -> Result<Sample> {
        ensure!(!self.thread.is_finished(), "the distributor thread panicked");
        (self.get_trust().verify_credential(&self.credential, get_now().wall))
            .context("the distributor's credential is no longer valid")?;
        Ok(self.shared.lock_state().sample.clone())
    }

    fn get_credential_expiry(&self) -> Option<UnixTime> {
        Some(self.credential.get_unverified().expiry)
    }

    fn get_trust(&self) -> Trust {
        self.shared.lock_state().trust.clone()
    }

    fn merge_trust(&self, trust: &Trust) {
        self.shared.lock_state().trust.merge(trust);
    }

    fn set_stored_manifest(&self, manifest: ManifestId) {
        self.shared.lock_state().stored_manifest = manifest;
    }
}

pub fn run_distributor(context: &Context, options: DistributorOptions) -> Result<()> {
    let DistributorOptions { credential: path, node: options } = options;
    let trust = load_node_trust(&options.manifest)?;
    let file =
        context.verify_credential(context.load_secret(&path)?, &path, &trust, &options.manifest, &["distributor"])?;
    let signer = file.signer;
    let mut setup = options.create_setup(signer.identity.clone(), &path, trust, "distributor", |manifest| {
        manifest.distributors.iter().flat_map(Reachable::list_contacts).collect()
    })?;
    // The file may be a backup, or lack a revocation that was pushed while the distributor was down.
    setup.update_trust(refresh_trust(setup.trust.clone())?);
    let start_service = |setup: &NodeSetup| {
        DistributorService::start(signer.clone(), setup.trust.clone(), setup.bind_socket()?)
            .inspect(|_| info!(port = setup.bind_address.port(), "the distributor started"))
    };
    let mut service = start_service(&setup)?;
    let mut monitor = Monitor::start(context, &options, &setup)?;
    loop {
        let result = monitor.run_until_stop(&service, &mut setup);
        if service.stop().and(result)? == StopReason::Signal {
            return Ok(());
        }
        service = start_service(&setup)?;
        monitor.attach_service(&service, &options, &setup);
    }
}
