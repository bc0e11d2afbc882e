//! Runs a [`RosterNode`] on a socket and a database file. A second thread writes the file, so fsync delays no probe.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use blindrelay_net::{EventLoop, Socket, get_now};
use blindrelay_proto::{Entropy, Manifest, Node, Signed};

use crate::storage::{DiskStorage, Records, StorageError};
use crate::{MembershipError, RosterConfig, RosterNode, RosterStats};

/// How often the server publishes its stats and looks at its handle.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The settings of a server.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// The node's settings.
    pub node: RosterConfig,
    /// The database file. It is created if its directory exists.
    pub database_path: PathBuf,
}

/// Why a server cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The manifest does not permit this node.
    #[error(transparent)]
    Membership(#[from] MembershipError),
    /// The database cannot be opened.
    #[error("cannot open the roster database {}: {error}", path.display())]
    Storage {
        /// The database file.
        path: PathBuf,
        /// The cause.
        error: StorageError,
    },
    /// The event loop cannot be created.
    #[error("cannot start the event loop: {0}")]
    Io(#[from] io::Error),
}

/// Controls a running server from other threads.
#[derive(Clone, Debug, Default)]
pub struct ServerHandle {
    is_stopped: Arc<AtomicBool>,
    stats: Arc<Mutex<RosterStats>>,
}

impl ServerHandle {
    /// Makes the server return within 50 ms of finishing its storage write.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Returns figures that are at most 50 ms old.
    pub fn get_stats(&self) -> RosterStats {
        self.stats.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Serves on `socket` until `handle` is stopped. The storage thread calls `persist_manifest` with each newer manifest.
///
/// A storage error after the start does not end the server: it answers probes, refuses writes and retries.
pub fn run(
    config: ServerConfig,
    socket: Socket,
    handle: &ServerHandle,
    persist_manifest: impl FnMut(&Signed<Manifest>) + Send,
) -> Result<(), ServerError> {
    run_with(config, socket, handle, persist_manifest, |node| node)
}

enum Job {
    Records(Records),
    Manifest(Box<Signed<Manifest>>),
}

/// Like [`run`], and drives the result of `wrap_node` instead of the node itself.
pub fn run_with<W: Node + AsMut<RosterNode>>(
    config: ServerConfig,
    socket: Socket,
    handle: &ServerHandle,
    mut persist_manifest: impl FnMut(&Signed<Manifest>) + Send,
    wrap_node: impl FnOnce(RosterNode) -> W,
) -> Result<(), ServerError> {
    let ServerConfig { node: config, database_path: path } = config;
    // A node that is not listed fails before it creates a file.
    crate::membership::Membership::new(&config.trust).find_slot(&config.identity.public().signing)?;
    let (mut storage, stored) = DiskStorage::open(&path).map_err(|error| ServerError::Storage { path, error })?;
    let mut manifest_version = config.trust.manifest_version();
    let mut wrapper = wrap_node(RosterNode::new(config, stored, get_now(), Entropy::from_system())?);
    let mut event_loop = EventLoop::new(socket)?;
    let waker = event_loop.create_waker();

    std::thread::scope(|scope| {
        let (job_sender, jobs) = mpsc::channel();
        let (result_sender, results) = mpsc::channel();
        scope.spawn(move || {
            for job in jobs {
                match job {
                    Job::Manifest(manifest) => persist_manifest(&manifest),
                    Job::Records(records) => {
                        let result = storage.append(&records);
                        let result = result.inspect_err(|error| tracing::error!(%error, "roster storage write failed"));
                        _ = result_sender.send(result.is_ok());
                        waker.wake();
                    }
                }
            }
        });
        let mut next_poll = get_now().instant;
        while !handle.is_stopped.load(Ordering::Relaxed) {
            event_loop.wait_and_receive(&mut wrapper, Some(next_poll));
            results.try_iter().for_each(|is_durable| wrapper.as_mut().finish_storage_write(get_now(), is_durable));
            let now = event_loop.flush(&mut wrapper);
            let node = wrapper.as_mut();
            let mut manifest = None;
            if std::mem::replace(&mut manifest_version, node.trust().manifest_version()) != manifest_version {
                manifest = node.trust().signed_manifest().cloned().map(Box::new);
            }
            for job in node.poll_storage_write(now).map(Job::Records).into_iter().chain(manifest.map(Job::Manifest)) {
                job_sender.send(job).expect("the storage thread runs until the job channel closes");
            }
            if next_poll <= now.instant {
                next_poll = now.instant + POLL_INTERVAL;
                let mut stats = node.get_stats();
                stats.counters.merge(&event_loop.socket().get_counters());
                *handle.stats.lock().unwrap_or_else(PoisonError::into_inner) = stats;
            }
        }
    });
    Ok(())
}
