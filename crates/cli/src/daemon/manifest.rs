//! Keeps a node, its manifest file and the other relays at the same manifest.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use blindrelay_client::store::{StagedFile, save_trust};
use blindrelay_net::{EventLoop, Socket, get_now};
use blindrelay_proto::manifest_fetch::ManifestFetcher;
use blindrelay_proto::{Entropy, ManifestId, Reachable, Trust};
use signal_hook::consts::SIGHUP;
use tracing::{error, info};

use super::Service;
use crate::context::{ExpiryPolicy, load_trust, read_trust, refresh_trust};

/// The relays that a node asks in each round. A new manifest then reaches 1,000 relays in about nine rounds.
const POLLED_RELAY_COUNT: usize = 2;

/// Reads the manifest with which a node starts. A file that the node cannot replace may lack the manifests that the
/// node applied before its restart, so the relays are asked for them first.
pub fn load_node_trust(path: &Path) -> Result<Trust> {
    let trust = load_trust(path, ExpiryPolicy::Refuse)?;
    if StagedFile::new(path).is_ok() { Ok(trust) } else { refresh_trust(trust) }
}

/// The inode, length and modification time of a file.
type FileStamp = (u64, u64, SystemTime);

pub struct ManifestKeeper {
    path: PathBuf,
    /// The state of the file when it was last read.
    stamp: Option<FileStamp>,
    /// The contents of the file, or the default if it is missing or invalid.
    stored_id: ManifestId,
    /// The manifest whose failure to be stored was logged.
    unstored_id: Option<ManifestId>,
    is_reload_requested: Arc<AtomicBool>,
    fetcher: ManifestFetcher,
    event_loop: EventLoop,
    entropy: Entropy,
}

impl ManifestKeeper {
    /// Starts from `trust`, and makes SIGHUP a request to read the file at `path`.
    pub fn new(path: PathBuf, trust: Trust) -> Result<Self> {
        let is_reload_requested = Arc::new(AtomicBool::new(true));
        signal_hook::flag::register(SIGHUP, is_reload_requested.clone())?;
        let mut entropy = Entropy::from_system();
        Ok(Self {
            path,
            stamp: None,
            stored_id: ManifestId::default(),
            unstored_id: None,
            is_reload_requested,
            fetcher: ManifestFetcher::new(trust, entropy.fork()),
            event_loop: EventLoop::new(Socket::bind_ephemeral()?)?,
            entropy,
        })
    }

    /// Returns the manifests from all sources.
    pub fn trust(&self) -> &Trust {
        self.fetcher.trust()
    }

    /// Returns whether the file has everything in [`trust`](Self::trust).
    pub fn is_stored(&self) -> bool {
        self.stored_id == self.trust().manifest_id()
    }

    /// Asks random relays for their manifests, and returns after `duration` or as soon as one was new.
    pub fn poll_relays(&mut self, duration: Duration) {
        let now = get_now().instant;
        let trust = self.trust().clone();
        let relays = trust.manifest().map_or(&[][..], |manifest| &manifest.relays);
        for _ in 0..POLLED_RELAY_COUNT.min(relays.len()) {
            let relay = &relays[self.entropy.generate_u64() as usize % relays.len()];
            relay.list_contacts().for_each(|contact| self.fetcher.add_source(now, contact.address));
        }
        let deadline = now + duration;
        while self.trust().manifest_id() == trust.manifest_id() && get_now().instant < deadline {
            self.event_loop.run_once(&mut self.fetcher, Some(deadline));
        }
    }

    /// Gives each of `service` and the file what the other, or a relay, has supplied.
    pub fn synchronize(&mut self, service: &impl Service) {
        let previous_stored_id = self.stored_id;
        self.fetcher.merge_trust(&service.get_trust());
        self.read_changed_file();
        service.merge_trust(self.trust());
        if !self.is_stored() {
            self.write_file();
        }
        if self.stored_id != previous_stored_id {
            service.set_stored_manifest(self.stored_id);
        }
    }

    fn read_changed_file(&mut self) {
        let metadata = self.path.metadata().ok();
        let stamp = metadata.and_then(|metadata| Some((metadata.ino(), metadata.len(), metadata.modified().ok()?)));
        let is_requested = self.is_reload_requested.swap(false, Ordering::Relaxed);
        if stamp == self.stamp && !is_requested {
            return;
        }
        self.stamp = stamp;
        self.stored_id = ManifestId::default();
        match read_trust(&self.path) {
            Ok(trust) if trust.organization() == self.trust().organization() => {
                self.stored_id = trust.manifest_id();
                self.fetcher.merge_trust(&trust);
            }
            Ok(_) => error!("the manifest file belongs to another organization"),
            Err(cause) => error!(cause = format!("{cause:#}"), "cannot read the manifest"),
        }
    }

    /// A failed write is logged once, and retried in every round.
    fn write_file(&mut self) {
        let id = self.trust().manifest_id();
        match save_trust(self.trust(), &self.path) {
            Ok(_) => {
                info!(manifest_version = id.version, "stored a newer manifest");
                self.is_reload_requested.store(true, Ordering::Relaxed);
                self.read_changed_file();
            }
            Err(cause) if self.unstored_id != Some(id) => {
                error!(manifest_version = id.version, %cause, "cannot store the manifest");
                self.unstored_id = Some(id);
            }
            Err(_) => {}
        }
    }
}
