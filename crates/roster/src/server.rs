//! Runs a [`RosterNode`] on a socket and a database file. A second thread writes the file, so fsync delays no probe.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use blindrelay_net::{ContinuityMonitor, EventLoop, Socket, get_now};
use blindrelay_proto::{Entropy, ManifestId, Node, Now, Trust};

use crate::membership::Membership;
use crate::message::Provenance;
use crate::storage::{DiskStorage, Records, StorageError};
use crate::{MembershipError, RosterConfig, RosterNode, RosterStats};

/// How often the server exchanges state with its handle.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the storage thread waits before it repeats a failed write of the manifests.
const MANIFEST_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The settings of a server.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// The node's settings.
    pub node: RosterConfig,
    /// The database file. If there is none, it is created as [`Provenance::New`], so a caller whose key may have served
    /// before must create it first.
    pub database_path: PathBuf,
}

/// Why a server cannot start or continue.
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
    /// The database's path no longer leads to the open file.
    #[error("the roster database {} was moved, replaced or deleted while the node ran", .0.display())]
    Replaced(PathBuf),
    /// The event loop cannot be created.
    #[error("cannot start the event loop: {0}")]
    Io(#[from] io::Error),
}

#[derive(Debug, Default)]
struct SharedState {
    stats: RosterStats,
    /// The manifests of the node and of the handle's users.
    trust: Option<Trust>,
    /// The manifests in the owner's file.
    stored_manifest: Option<ManifestId>,
    /// The manifests in the database.
    database_manifest: ManifestId,
    has_manifest_write_failed: bool,
}

impl SharedState {
    fn merge_trust(&mut self, trust: &Trust) -> &Trust {
        let merged = self.trust.get_or_insert_with(|| trust.clone());
        merged.merge(trust);
        merged
    }
}

/// Controls a running server from other threads. Changes pass in either direction within 50 ms.
#[derive(Clone, Debug, Default)]
pub struct ServerHandle {
    is_stopped: Arc<AtomicBool>,
    state: Arc<Mutex<SharedState>>,
}

impl ServerHandle {
    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes the server return once it has finished its storage write.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Returns the node's figures.
    pub fn get_stats(&self) -> RosterStats {
        self.lock_state().stats.clone()
    }

    /// Returns the node's manifests, or `None` until it has opened its database.
    pub fn get_trust(&self) -> Option<Trust> {
        self.lock_state().trust.clone()
    }

    /// Gives the node the manifests of `trust`.
    pub fn merge_trust(&self, trust: &Trust) {
        self.lock_state().merge_trust(trust);
    }

    /// Reports that the node's next start would load the manifests `id`. A push is confirmed only after that, and
    /// once the database has them too.
    pub fn set_stored_manifest(&self, id: ManifestId) {
        self.lock_state().stored_manifest = Some(id);
    }

    fn exchange_state(&self, now: Now, node: &mut RosterNode, socket: &Socket) {
        let mut state = self.lock_state();
        let trust = state.merge_trust(node.trust());
        node.merge_trust(now, trust);
        state.trust = Some(node.trust().clone());
        if state.stored_manifest.is_some_and(|id| id == state.database_manifest) {
            node.set_stored_manifest(state.database_manifest);
        }
        node.set_manifest_write_failed(state.has_manifest_write_failed);
        state.stats = node.get_stats();
        state.stats.counters.merge(&socket.get_counters());
    }

    /// Writes the node's manifests to `storage`, unless it has them.
    fn store_manifests(&self, storage: &mut DiskStorage) -> Result<(), StorageError> {
        let state = self.lock_state();
        let unstored = state.trust.clone().filter(|trust| trust.manifest_id() != state.database_manifest);
        drop(state);
        if let Some(mut trust) = unstored {
            storage.merge_manifests(&mut trust)?;
            self.lock_state().database_manifest = trust.manifest_id();
        }
        Ok(())
    }
}

/// Serves on `socket` until `handle` is stopped, or the database's path leads to another file.
///
/// Other storage errors after the start do not end the server: it answers probes, refuses writes and retries.
pub fn run(config: ServerConfig, socket: Socket, handle: &ServerHandle) -> Result<(), ServerError> {
    run_with(config, socket, handle, |node| node)
}

/// Writes each of `writes` and reports whether it is durable, until the channel closes or the file is replaced.
/// It also stores each change of the manifests of `handle`.
fn run_storage(
    mut storage: DiskStorage,
    handle: &ServerHandle,
    writes: Receiver<Records>,
    report_result: impl Fn(bool),
) -> Result<(), StorageError> {
    let mut next_manifest_write = get_now().instant;
    loop {
        let mut result = match writes.recv_timeout(POLL_INTERVAL) {
            Ok(records) => {
                let result = storage.append(&records);
                report_result(result.is_ok());
                result
            }
            Err(RecvTimeoutError::Timeout) => storage.check_path(),
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        if result.is_ok() && next_manifest_write <= get_now().instant {
            result = handle.store_manifests(&mut storage);
            handle.lock_state().has_manifest_write_failed = result.is_err();
            if result.is_err() {
                next_manifest_write = get_now().instant + MANIFEST_RETRY_INTERVAL;
            }
        }
        match result {
            Ok(()) => {}
            Err(error @ StorageError::Replaced) => return Err(error),
            Err(error) => tracing::error!(%error, "roster storage write failed"),
        }
    }
}

/// Like [`run`], and drives the result of `wrap_node` instead of the node itself.
pub fn run_with<W: Node + AsMut<RosterNode>>(
    config: ServerConfig,
    socket: Socket,
    handle: &ServerHandle,
    wrap_node: impl FnOnce(RosterNode) -> W,
) -> Result<(), ServerError> {
    let ServerConfig { node: mut config, database_path: path } = config;
    let create_storage_error = |error| ServerError::Storage { path: path.clone(), error };
    // A node that is not listed fails before it creates a file.
    Membership::new(&config.trust).find_assignment(&config.identity.public().signing)?;
    DiskStorage::create_if_absent(&path, Provenance::New).map_err(create_storage_error)?;
    let (mut storage, stored) = DiskStorage::open(&path).map_err(create_storage_error)?;
    // The database's manifest comes first, so that a fork in the owner's file does not replace it.
    let mut trust = storage.load_manifests(*config.trust.organization()).map_err(create_storage_error)?;
    trust.merge(&config.trust);
    config.trust = trust;
    storage.merge_manifests(&mut config.trust).map_err(create_storage_error)?;
    handle.lock_state().database_manifest = config.trust.manifest_id();
    let mut node = RosterNode::new(config, stored, get_now(), Entropy::from_system())?;
    match ContinuityMonitor::new() {
        Ok(monitor) => node.set_continuity_monitor(monitor),
        Err(error) => tracing::warn!(%error, "cannot tell a pause from a restore, so a pause will count as a restart"),
    }
    let mut wrapper = wrap_node(node);
    let mut event_loop = EventLoop::new(socket)?;
    let waker = event_loop.create_waker();

    let (write_sender, writes) = mpsc::channel();
    let (result_sender, results) = mpsc::channel();
    let report_result = move |is_durable| {
        // The receiver is gone only after the server has stopped.
        _ = result_sender.send(is_durable);
        waker.wake();
    };
    let storage_handle = handle.clone();
    let storage_thread =
        std::thread::Builder::new().spawn(move || run_storage(storage, &storage_handle, writes, report_result))?;
    let mut next_poll = get_now().instant;
    while !handle.is_stopped.load(Ordering::Relaxed) && !storage_thread.is_finished() {
        event_loop.wait_and_receive(&mut wrapper, Some(next_poll));
        results.try_iter().for_each(|is_durable| wrapper.as_mut().finish_storage_write(get_now(), is_durable));
        let now = event_loop.flush(&mut wrapper);
        let node = wrapper.as_mut();
        if let Some(records) = node.poll_storage_write(now) {
            // The receiver is gone only after the storage thread has ended, which ends this loop.
            _ = write_sender.send(records);
        }
        if next_poll <= now.instant {
            next_poll = now.instant + POLL_INTERVAL;
            handle.exchange_state(now, node, event_loop.socket());
        }
    }
    wrapper.as_mut().close_sessions();
    event_loop.flush(&mut wrapper);
    drop(write_sender);
    let result = storage_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    result.map_err(|_| ServerError::Replaced(path))
}
