//! `roster`.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use blindrelay_net::{Socket, get_now};
use blindrelay_proto::{Identity, Manifest, ManifestId, Reachable, Signed, Trust};
use blindrelay_roster::RosterConfig;
use blindrelay_roster::server::{self, ServerConfig, ServerError, ServerHandle};
use clap::Args;
use tracing::info;

use super::metrics::{Health, Sample};
use super::{Monitor, NodeOptions, Service};
use crate::context::Context;

/// The default path of the database.
pub const DATABASE_PATH: &str = "roster.redb";
const START_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Args)]
pub struct RosterOptions {
    #[command(flatten)]
    node: NodeOptions,
    /// The database of removals; it is created if it does not exist
    #[arg(long, value_name = "FILE", default_value = DATABASE_PATH)]
    database: PathBuf,
}

/// A roster node on a thread of its own.
pub struct RosterService {
    handle: ServerHandle,
    trust: Arc<Mutex<Trust>>,
    thread: JoinHandle<Result<(), ServerError>>,
}

impl RosterService {
    /// Returns once the node has opened its database.
    pub fn start(identity: Identity, trust: Trust, socket: Socket, database_path: &Path) -> Result<Self> {
        let config =
            ServerConfig { node: RosterConfig::new(identity, trust.clone()), database_path: database_path.to_owned() };
        let (handle, trust) = (ServerHandle::default(), Arc::new(Mutex::new(trust)));
        let (thread_handle, thread_trust) = (handle.clone(), trust.clone());
        let share_manifest = move |manifest: &Signed<Manifest>| {
            // The node has verified the manifest, so this fails only if it has expired since.
            let _ = thread_trust
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
                .update_manifest(manifest.clone(), get_now().wall);
        };
        let run_server = move || server::run(config, socket, &thread_handle, share_manifest);
        let service = Self { handle, trust, thread: thread::Builder::new().name("roster".into()).spawn(run_server)? };
        // The node publishes its limit once it has opened the database.
        while service.handle.get_stats().status.max_entry_count == 0 {
            if service.thread.is_finished() {
                return service.stop().and(Err(anyhow!("the roster thread has exited")));
            }
            thread::sleep(START_POLL_INTERVAL);
        }
        Ok(service)
    }

    /// Stops the node, and returns the error that ended it earlier, if any.
    pub fn stop(self) -> Result<()> {
        self.handle.stop();
        Ok(self.thread.join().map_err(|_| anyhow!("the roster thread panicked"))??)
    }
}

impl Service for RosterService {
    fn get_sample(&self) -> Result<Sample> {
        ensure!(!self.thread.is_finished(), "the roster thread has exited");
        let stats = self.handle.get_stats();
        let sample = Sample {
            health: match stats.status {
                status if status.has_storage_error => Health::StorageError,
                status if status.is_serving => Health::Serving,
                _ => Health::Recovering,
            },
            gauges: vec![
                ("roster_entries", "Removals that the node holds", stats.status.entry_count),
                (
                    "roster_entry_limit",
                    "The number of removals at which the node refuses more",
                    stats.status.max_entry_count,
                ),
                ("roster_channels", "Channels with a removal or a publisher", stats.status.channel_count),
                ("roster_sessions", "Authenticated links", stats.session_count as u64),
            ],
            totals: vec![
                ("roster_probes", "Publishers' probes that were answered", stats.probe_count),
                ("roster_writes", "Writes that were acknowledged", stats.write_count),
            ],
            events: stats.counters,
            ..Sample::default()
        };
        Ok(sample)
    }

    fn get_trust(&self) -> Trust {
        self.trust.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn merge_trust(&self, trust: &Trust) {
        self.trust.lock().unwrap_or_else(PoisonError::into_inner).merge(trust);
    }

    fn set_stored_manifest(&self, _manifest: ManifestId) {}
}

pub fn run_roster(context: &Context, options: RosterOptions) -> Result<()> {
    let setup = options
        .node
        .load_setup("roster node", |manifest| manifest.roster.iter().flat_map(Reachable::list_contacts).collect())?;
    let socket =
        Socket::bind(setup.bind_address).with_context(|| format!("cannot listen on UDP {}", setup.bind_address))?;
    let mut monitor = Monitor::start(context, &options.node, &setup)?;
    let service = RosterService::start(setup.identity, setup.trust, socket, &options.database)?;
    info!(port = setup.bind_address.port(), "the roster node started");
    let result = monitor.run_until_signal(&service);
    service.stop().and(result)
}
