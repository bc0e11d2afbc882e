//! `roster`.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use blindrelay_net::{Socket, get_now};
use blindrelay_proto::{Identity, ManifestId, Reachable, Trust};
use blindrelay_roster::server::{self, ServerConfig, ServerError, ServerHandle};
use blindrelay_roster::storage::{DiskStorage, StorageError};
use blindrelay_roster::{NodeState, Provenance, RosterConfig};
use clap::Args;
use serde_json::json;
use tracing::{error, info, warn};

use super::metrics::{Health, Sample};
use super::roster_key::RosterKeyFile;
use super::{Monitor, NodeKeyOption, NodeOptions, NodeSetup, Service, StopReason};
use crate::context::Context;

/// The default path of the database.
pub const DATABASE_PATH: &str = "roster.redb";
const START_POLL_INTERVAL: Duration = Duration::from_millis(5);
const DATA_LOSS_MESSAGE: &str = "too many roster databases are missing or restored, so removed tickets could play again; \
    start the nodes with their databases, or stop each node that reports this and run it once with --accept-data-loss";
const RESTORE_MESSAGE: &str = "a publisher has restored removals that this node had lost; if disks were rolled back, \
    others may be missing, so run `subscriber sync` for each channel in every administrator's directory";

#[derive(Args)]
pub struct RosterOptions {
    #[command(flatten)]
    key: NodeKeyOption,
    #[command(flatten)]
    node: NodeOptions,
    /// The database of subscribers; it is created if it does not exist
    #[arg(long, value_name = "FILE", default_value = DATABASE_PATH)]
    database: PathBuf,
    /// Record that the database may serve although confirmed removals may be lost, and exit
    #[arg(long)]
    accept_data_loss: bool,
}

/// A roster node on a thread of its own.
pub struct RosterService {
    handle: ServerHandle,
    has_reported_loss: Cell<bool>,
    reported_restored_count: Cell<u64>,
    thread: JoinHandle<Result<(), ServerError>>,
}

impl RosterService {
    /// Returns once the node has opened its database.
    pub fn start(identity: Identity, trust: Trust, socket: Socket, database_path: &Path) -> Result<Self> {
        let config = ServerConfig { node: RosterConfig::new(identity, trust), database_path: database_path.to_owned() };
        let handle = ServerHandle::default();
        let thread_handle = handle.clone();
        let run_server = move || server::run(config, socket, &thread_handle);
        let thread = thread::Builder::new().name("roster".into()).spawn(run_server)?;
        let service =
            Self { handle, has_reported_loss: Cell::new(false), reported_restored_count: Cell::new(0), thread };
        while service.handle.get_trust().is_none() {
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
        let has_lost_data = stats.status.state == NodeState::DataLoss;
        let has_reported_loss = self.has_reported_loss.replace(has_lost_data);
        if has_lost_data && !has_reported_loss {
            error!("{DATA_LOSS_MESSAGE}");
        }
        if self.reported_restored_count.replace(stats.restored_count) < stats.restored_count {
            error!(restored_count = stats.restored_count, "{RESTORE_MESSAGE}");
        }
        let sample = Sample {
            health: match stats.status.state {
                NodeState::Serving => Health::Serving,
                NodeState::DataLoss => Health::DataLoss,
                NodeState::StorageFailed => Health::StorageError,
                NodeState::StorageStalled => Health::StorageStalled,
                _ => Health::Recovering,
            },
            gauges: vec![
                ("roster_entries", "Subscribers that the node has a record of", stats.status.entry_count),
                (
                    "roster_entry_limit",
                    "The most subscribers that the node records; issues stop at nine tenths of it",
                    stats.status.max_entry_count,
                ),
                ("roster_channels", "Channels with a subscriber or a publisher", stats.status.channel_count),
                ("roster_sessions", "Authenticated links", stats.session_count as u64),
            ],
            totals: vec![
                ("roster_probes", "Publishers' probes that were answered", stats.probe_count),
                ("roster_writes", "Writes that were acknowledged", stats.write_count),
                ("roster_restored_removals", "Lost removals that publishers have restored", stats.restored_count),
            ],
            events: stats.counters,
            ..Sample::default()
        };
        Ok(sample)
    }

    fn get_trust(&self) -> Trust {
        self.handle.get_trust().expect("`start` waits for the node's manifests")
    }

    fn merge_trust(&self, trust: &Trust) {
        self.handle.merge_trust(trust);
    }

    fn set_stored_manifest(&self, manifest: ManifestId) {
        self.handle.set_stored_manifest(manifest);
    }
}

/// Creates the database if there is none, and marks the key file as used.
///
/// A new database belongs to a new node only if the key file is the original, has no mark and can be given one.
/// Otherwise the key may have acknowledged removals that are in another database. The release 0.1.0 marked no key, so
/// the same holds for every key of a manifest that it signed.
fn prepare_database(key_path: &Path, database_path: &Path, trust: &Trust) -> Result<()> {
    let key = RosterKeyFile::open(key_path)?;
    if key.may_be_copy() && !database_path.exists() {
        warn!("the key file may be a copy of one that has run a node, so the new database counts as lost");
    }
    let has_version_1_manifest = trust.signed_manifest().is_some_and(|signed| signed.get_format_version() == 1);
    let provenance =
        if key.is_unused_original() && !has_version_1_manifest { Provenance::New } else { Provenance::Lost };
    DiskStorage::create_if_absent(database_path, provenance).map_err(describe_storage_error(database_path))?;
    key.mark_as_used()
}

fn describe_storage_error(path: &Path) -> impl Fn(StorageError) -> ServerError {
    |error| ServerError::Storage { path: path.to_owned(), error }
}

/// Exits instead of serving, so that the flag cannot stay in a service's command line and accept the next loss too.
fn accept_data_loss(context: &Context, path: &Path) -> Result<()> {
    let (mut storage, stored) = DiskStorage::open(path).map_err(describe_storage_error(path))?;
    storage.append(&stored.create_loss_acceptance(get_now().wall)).map_err(describe_storage_error(path))?;
    let text = "Accepted the data loss. Start the node without this flag, then run \
                `subscriber sync --record-local-list` for each channel in every administrator's directory. Until then \
                removed tickets play.";
    Ok(context.output.print_result(json!({ "database": path.display().to_string() }), text)?)
}

pub fn run_roster(context: &Context, options: RosterOptions) -> Result<()> {
    let mut setup = options.node.load_setup(&options.key, "roster node", |manifest| {
        manifest.roster.iter().flat_map(Reachable::list_contacts).collect()
    })?;
    if options.accept_data_loss {
        prepare_database(&options.key.path, &options.database, &setup.trust)?;
        return accept_data_loss(context, &options.database);
    }
    let socket = setup.bind_socket()?;
    let mut monitor = Monitor::start(context, &options.node, &setup)?;
    prepare_database(&options.key.path, &options.database, &setup.trust)?;
    let start_service = |setup: &NodeSetup, socket| {
        RosterService::start(setup.identity.clone(), setup.trust.clone(), socket, &options.database)
            .inspect(|_| info!(port = setup.bind_address.port(), "the roster node started"))
    };
    let mut service = start_service(&setup, socket)?;
    loop {
        let result = monitor.run_until_stop(&service, &mut setup);
        if service.stop().and(result)? == StopReason::Signal {
            return Ok(());
        }
        service = start_service(&setup, setup.bind_socket()?)?;
        monitor.attach_service(&service, &options.node, &setup);
    }
}
