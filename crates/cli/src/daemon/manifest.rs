//! Keeps a node, its manifest file and the other nodes at the same manifest.

use std::collections::VecDeque;
use std::fs::{File, Metadata};
use std::io;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use blindrelay_client::discovery::{ManifestSources, fetch_trust};
use blindrelay_client::store::{FileError, ManifestFile, Record, StagedFile, save_applied_trust};
use blindrelay_net::{EventLoop, Socket, get_now};
use blindrelay_proto::manifest_fetch::{ManifestFetcher, ManifestResponder};
use blindrelay_proto::{
    Counters, Entropy, HostName, Instant, Manifest, ManifestId, Node, Now, Outbox, Reachable, Trust,
};
use signal_hook::consts::SIGHUP;
use tracing::{error, info, warn};

use super::Service;
use crate::context::{ExpiryPolicy, FORK_REMEDY, load_trust, read_trust};

/// The nodes that a node asks in each round. A new manifest then reaches 1,000 nodes in about nine rounds.
const POLLED_NODE_COUNT: usize = 2;
/// A missing or invalid file may be a copy in progress, so it is repaired only after this long without a change.
const REPAIR_DELAY: Duration = Duration::from_secs(2);
const MAX_REPLACED_FILE_COUNT: usize = 8;
/// A write that takes longer continues in the background.
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
/// The least time between two fetches from the bootstrap names.
const MIN_BOOTSTRAP_INTERVAL: Duration = Duration::from_secs(5);
/// Limits a large cluster to ten such fetches a second.
const BOOTSTRAP_INTERVAL_PER_NODE: Duration = Duration::from_millis(100);

/// Reads the manifest with which a node starts. A file that the node cannot replace may lack the manifests that the
/// node applied before its restart, so the other nodes are asked for them first.
pub fn load_node_trust(path: &Path) -> Result<Trust> {
    let trust = load_trust(path, ExpiryPolicy::Refuse)?;
    if StagedFile::new(path).is_ok() { Ok(trust) } else { refresh_trust(trust) }
}

/// Returns `trust` with the manifests of its roster nodes and a sample of its relays, if any of them answers.
pub fn refresh_trust(trust: Trust) -> Result<Trust> {
    Ok(fetch_newest_trust(&trust)?.unwrap_or(trust))
}

/// Like [`refresh_trust`], but returns `None` if no node answers.
pub fn fetch_newest_trust(trust: &Trust) -> Result<Option<Trust>> {
    let roster = trust.manifest().into_iter().flat_map(|manifest| &manifest.roster);
    let addresses = roster.flat_map(Reachable::list_contacts).map(|contact| contact.address).collect();
    let mut sources = ManifestSources { addresses, names: Vec::new() };
    sources.merge(ManifestSources::from_trust(trust));
    Ok(fetch_trust(trust, &sources)?)
}

/// Returns the addresses of the node at `index`, where the roster nodes follow the relays.
fn list_node_addresses(manifest: &Manifest, index: usize) -> Vec<SocketAddr> {
    match index.checked_sub(manifest.relays.len()) {
        None => manifest.relays[index].list_contacts().map(|contact| contact.address).collect(),
        Some(slot) => manifest.roster[slot].list_contacts().map(|contact| contact.address).collect(),
    }
}

/// The inode, length and modification time of a file.
type FileStamp = (u64, u64, SystemTime);

fn get_stamp(metadata: io::Result<Metadata>) -> Option<FileStamp> {
    metadata.ok().and_then(|metadata| Some((metadata.ino(), metadata.len(), metadata.modified().ok()?)))
}

/// A write of the file. It has a thread, so that a stalled disk blocks neither a drain nor further manifests.
struct PendingWrite {
    id: ManifestId,
    previous_file: Option<File>,
    result: Receiver<Result<(bool, Option<FileStamp>), FileError>>,
}

/// Returns whether it replaced the file at `path`, and the state of the file that is durable.
fn store_durably(trust: &Trust, path: &Path, has_failed: bool) -> Result<(bool, Option<FileStamp>), FileError> {
    let mut is_replaced = save_applied_trust(trust, path)?;
    // After a failed `fsync`, the next one succeeds without writing the lost pages.
    if has_failed && !is_replaced {
        ManifestFile::load(path)?.save(path)?;
        is_replaced = true;
    }
    let stamp = get_stamp(path.metadata());
    // A file that an operator has copied needs no change, but may be only in the page cache.
    let synchronize = || path.canonicalize()?.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all());
    match synchronize() {
        // These mean that the file system is immutable, or that the node may not open the directory.
        Err(cause) if !matches!(cause.kind(), InvalidInput | ReadOnlyFilesystem | PermissionDenied) => {
            Err(FileError::Write { path: path.to_owned(), cause })
        }
        _ => Ok((is_replaced, stamp)),
    }
}

/// Polls other nodes, and serves the manifests to those that know no current address to poll.
struct ManifestPoller<'a> {
    fetcher: &'a mut ManifestFetcher,
    responder: ManifestResponder,
}

impl Node for ManifestPoller<'_> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        if ManifestResponder::is_request(datagram) {
            self.responder.handle_request(self.fetcher.trust(), source, datagram, &mut Counters::default());
        } else {
            self.fetcher.handle_datagram(now, source, datagram);
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.fetcher.advance(now, outbox);
        self.responder.flush_responses(outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.responder.has_responses().then_some(Instant::ZERO).or_else(|| self.fetcher.poll_timeout())
    }
}

/// Fetches from `sources` on a thread. A fetch that fails, or whose thread cannot start, yields nothing.
fn spawn_fetch(trust: Trust, sources: ManifestSources) -> Option<JoinHandle<Option<Trust>>> {
    let run_fetch = move || fetch_trust(&trust, &sources).ok().flatten();
    thread::Builder::new().name("blindrelay-search".into()).spawn(run_fetch).ok()
}

fn take_fetched_trust(fetch: &mut Option<JoinHandle<Option<Trust>>>) -> Option<Trust> {
    fetch.take_if(|fetch| fetch.is_finished())?.join().ok()?
}

pub struct ManifestKeeper {
    path: PathBuf,
    /// The state of the file when it was last read.
    stamp: Option<FileStamp>,
    /// The state of the file when it was last made durable.
    durable_stamp: Option<FileStamp>,
    /// The state of the file when that last failed.
    failed_stamp: Option<FileStamp>,
    /// The contents of the file, or the default if it is missing or invalid.
    stored_id: ManifestId,
    /// The manifest whose failure to be stored was logged.
    unstored_id: Option<ManifestId>,
    /// When a missing or invalid file may be replaced.
    repair_time: Instant,
    /// The files that the node has replaced, oldest first. A copy that had one open continues to write to it.
    replaced_files: VecDeque<(File, Option<FileStamp>)>,
    pending_write: Option<PendingWrite>,
    is_reload_requested: Arc<AtomicBool>,
    fetcher: ManifestFetcher,
    event_loop: EventLoop,
    entropy: Entropy,
    /// Has a thread, since the resolver blocks.
    bootstrap_fetch: Option<JoinHandle<Option<Trust>>>,
    last_bootstrap_fetch: Instant,
    /// From a node that has offered a newer manifest.
    offer_fetch: Option<JoinHandle<Option<Trust>>>,
}

impl ManifestKeeper {
    /// Starts from `trust`, and makes SIGHUP a request to read the file at `path`.
    pub fn new(path: PathBuf, trust: Trust, node_port: u16) -> Result<Self> {
        let is_reload_requested = Arc::new(AtomicBool::new(true));
        signal_hook::flag::register(SIGHUP, is_reload_requested.clone())?;
        let mut entropy = Entropy::from_system();
        let mut fetcher = ManifestFetcher::new(trust, entropy.fork());
        fetcher.offer_manifests(node_port);
        Ok(Self {
            path,
            stamp: None,
            durable_stamp: None,
            failed_stamp: None,
            stored_id: ManifestId::default(),
            unstored_id: None,
            repair_time: Instant::ZERO,
            replaced_files: VecDeque::new(),
            pending_write: None,
            is_reload_requested,
            fetcher,
            event_loop: EventLoop::new(Socket::bind_ephemeral()?)?,
            entropy,
            bootstrap_fetch: None,
            last_bootstrap_fetch: get_now().instant,
            offer_fetch: None,
        })
    }

    /// Returns the manifests from all sources.
    pub fn trust(&self) -> &Trust {
        self.fetcher.trust()
    }

    /// Returns the contents of the file, or the default if it is missing, invalid or not yet durable.
    pub fn stored_id(&self) -> ManifestId {
        if self.stamp == self.durable_stamp { self.stored_id } else { ManifestId::default() }
    }

    /// Returns whether the file has everything in [`trust`](Self::trust).
    pub fn is_stored(&self) -> bool {
        self.stored_id() == self.trust().manifest_id()
    }

    /// Asks random relays and roster nodes for their manifests, and returns after `duration` or as soon as one was new.
    pub fn poll_relays(&mut self, duration: Duration) {
        let now = get_now().instant;
        let trust = self.trust().clone();
        if let Some(manifest) = trust.manifest() {
            let node_count = manifest.relays.len() + manifest.roster.len();
            for _ in 0..POLLED_NODE_COUNT.min(node_count) {
                let addresses = list_node_addresses(manifest, self.entropy.generate_u64() as usize % node_count);
                addresses.into_iter().for_each(|address| self.fetcher.add_source(now, address));
            }
            let interval = MIN_BOOTSTRAP_INTERVAL.max(BOOTSTRAP_INTERVAL_PER_NODE * node_count as u32);
            self.poll_bootstrap_names(now, &manifest.bootstrap_names, interval);
        }
        let deadline = now + duration;
        let mut poller =
            ManifestPoller { fetcher: &mut self.fetcher, responder: ManifestResponder::new(trust.organization()) };
        while poller.fetcher.trust().manifest_id() == trust.manifest_id() && get_now().instant < deadline {
            self.event_loop.run_once(&mut poller, Some(deadline));
        }
    }

    /// Asks the relays of `names` once in each `interval`. All other nodes of the manifest may have moved, and clients
    /// do not search for them while this one answers.
    fn poll_bootstrap_names(&mut self, now: Instant, names: &[HostName], interval: Duration) {
        if let Some(trust) = take_fetched_trust(&mut self.bootstrap_fetch) {
            self.fetcher.merge_trust(&trust);
        }
        if self.bootstrap_fetch.is_none() && !names.is_empty() && now >= self.last_bootstrap_fetch + interval {
            self.last_bootstrap_fetch = now;
            let sources = ManifestSources { names: names.to_vec(), ..ManifestSources::default() };
            self.bootstrap_fetch = spawn_fetch(self.trust().clone(), sources);
        }
    }

    /// Gives each of `service` and the file what the other, or another node, has supplied.
    pub fn synchronize(&mut self, service: &impl Service) {
        let previous_stored_id = self.stamp.map(|_| self.stored_id());
        self.fetcher.merge_applied_trust(&service.get_trust());
        if let Some(trust) = take_fetched_trust(&mut self.offer_fetch) {
            self.fetcher.merge_trust(&trust);
        }
        if let Some(addresses) = service.take_manifest_source().filter(|_| self.offer_fetch.is_none()) {
            let sources = ManifestSources { addresses: addresses.into(), ..ManifestSources::default() };
            self.offer_fetch = spawn_fetch(self.trust().clone(), sources);
        }
        // During a write, the file can have contents that are not yet durable.
        if self.pending_write.is_none() {
            self.read_changed_file();
        }
        self.read_replaced_files();
        service.merge_trust(self.trust());
        let may_be_incomplete = self.stored_id == ManifestId::default() && get_now().instant < self.repair_time;
        if self.pending_write.is_some() {
            self.finish_write(Duration::ZERO);
        } else if !self.is_stored() && !may_be_incomplete {
            self.write_file();
        }
        if Some(self.stored_id()) != previous_stored_id {
            service.set_stored_manifest(self.stored_id());
        }
    }

    fn read_changed_file(&mut self) {
        let stamp = get_stamp(self.path.metadata());
        let is_requested = self.is_reload_requested.swap(false, Ordering::Relaxed);
        if stamp == self.stamp && !is_requested {
            return;
        }
        self.stamp = stamp;
        self.repair_time = get_now().instant + REPAIR_DELAY;
        self.stored_id = ManifestId::default();
        match read_trust(&self.path) {
            Ok(trust) if trust.organization() == self.trust().organization() => {
                self.stored_id = trust.manifest_id();
                self.fetcher.merge_trust(&trust);
                if self.trust().find_fork(self.stored_id.hash()).is_some() {
                    warn!(
                        file_version = self.stored_id.version,
                        "the manifest file is a fork, so only its revocations apply; {FORK_REMEDY}"
                    );
                }
            }
            Ok(_) => error!("the manifest file belongs to another organization"),
            Err(cause) => error!(cause = format!("{cause:#}"), "cannot read the manifest"),
        }
    }

    fn read_replaced_files(&mut self) {
        for (file, previous_stamp) in &mut self.replaced_files {
            let stamp = get_stamp(file.metadata());
            if std::mem::replace(previous_stamp, stamp) != stamp
                && let Ok(trust) = read_trust(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd())))
            {
                self.fetcher.merge_trust(&trust);
            }
        }
    }

    /// A failed write is logged once, and retried in every round.
    fn write_file(&mut self) {
        let (trust, path) = (self.trust().clone(), self.path.clone());
        let has_failed = self.failed_stamp.is_some() && self.failed_stamp == self.stamp;
        let (sender, result) = mpsc::channel();
        self.pending_write =
            Some(PendingWrite { id: trust.manifest_id(), previous_file: File::open(&path).ok(), result });
        let run_write = move || drop(sender.send(store_durably(&trust, &path, has_failed)));
        if let Err(cause) = thread::Builder::new().name("blindrelay-store".into()).spawn(run_write) {
            error!(%cause, "cannot start the thread that stores the manifest");
        }
        self.finish_write(WRITE_TIMEOUT);
    }

    fn finish_write(&mut self, timeout: Duration) {
        let Some(write) = self.pending_write.take() else { return };
        let id = write.id;
        let result = write.result.recv_timeout(timeout);
        if matches!(result, Ok(Err(_))) {
            self.failed_stamp = self.stamp;
        }
        match result {
            Ok(Ok((is_replaced, stamp))) => {
                self.durable_stamp = stamp;
                self.replaced_files.extend(write.previous_file.filter(|_| is_replaced).map(|file| (file, None)));
                if self.replaced_files.len() > MAX_REPLACED_FILE_COUNT {
                    self.replaced_files.pop_front();
                }
                if is_replaced {
                    info!(manifest_version = id.version, "stored a newer manifest");
                }
                self.is_reload_requested.store(true, Ordering::Relaxed);
                self.read_changed_file();
            }
            Ok(Err(cause)) if self.unstored_id != Some(id) => {
                error!(manifest_version = id.version, %cause, "cannot store the manifest");
                self.unstored_id = Some(id);
            }
            Err(RecvTimeoutError::Timeout) => self.pending_write = Some(write),
            Ok(Err(_)) | Err(RecvTimeoutError::Disconnected) => {}
        }
    }
}
