//! `relay`, `roster`, `distributor` and `gateway`: the process around a node, with its signals, logs, metrics and stored manifest.

mod acme;
mod descriptors;
pub mod distributor;
mod enrollment;
pub mod follower;
pub mod gateway;
pub mod http;
mod manifest;
pub mod membership;
pub mod metrics;
mod reachability;
pub mod relay;
pub mod roster;
pub mod roster_key;
mod tunnels;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindrelay_client::store::{PrivateKey, Record};
use blindrelay_net::{Socket, get_now, get_unspecified_ip};
use blindrelay_proto::{Contact, Identity, Manifest, ManifestId, Trust, UnixTime};
use clap::Args;
use signal_hook::consts::{SIGINT, SIGTERM};
use tracing::{info, warn};

use self::manifest::{ManifestKeeper, load_node_trust};
use self::metrics::{Health, MetricsServer, Sample};
use crate::context::{Context, MANIFEST_PATH};
use crate::expiry::{format_time, is_expiring};
use crate::failure::failure;

/// The default path of a node's key.
pub const NODE_KEY_PATH: &str = "node.key";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const VERSION_WARNING_INTERVAL: Duration = Duration::from_secs(60);
const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_secs(3600);
const CREDENTIAL_EXPIRY_MESSAGE: &str = "the credential expires; issue another";

/// The option of a node that has a key and no credential.
#[derive(Args)]
pub struct NodeKeyOption {
    /// This node's key
    #[arg(long = "key", id = "key", value_name = "FILE", default_value = NODE_KEY_PATH)]
    path: PathBuf,
}

/// The options that relays, roster nodes and key distributors share.
#[derive(Args)]
pub struct NodeOptions {
    /// The signed manifest; the node follows changes of the file, and replaces it when it receives a newer one
    #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
    manifest: PathBuf,
    /// The UDP address to listen on, if it differs from the one that the manifest advertises
    /// [default: the advertised port on all interfaces, or the advertised address if that is loopback]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The TCP address of /metrics and /health [default: 127.0.0.1, with the number of the UDP port]
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
}

/// A running node.
pub trait Service {
    /// Returns the node's state, or an error if it has failed.
    fn get_sample(&self) -> Result<Sample>;

    /// Returns the expiry of the node's credential, if it has one.
    fn get_credential_expiry(&self) -> Option<UnixTime> {
        None
    }

    /// Returns the manifests that the node applies.
    fn get_trust(&self) -> Trust;

    /// Returns the addresses of a node that has offered a newer manifest, unless the service fetches that itself.
    fn take_manifest_source(&self) -> Option<[SocketAddr; 2]> {
        None
    }

    /// Makes the node apply what is new in `trust`.
    fn merge_trust(&self, trust: &Trust);

    /// Tells the node which manifest is on its disk.
    fn set_stored_manifest(&self, manifest: ManifestId);
}

/// What a node needs to start.
struct NodeSetup {
    identity: Identity,
    trust: Trust,
    bind_address: SocketAddr,
    /// The value of `--listen`.
    fixed_address: Option<SocketAddr>,
    find_contacts: fn(&Manifest) -> Vec<Contact>,
}

impl NodeSetup {
    /// Adopts `trust`, and returns whether that changes `bind_address`. A node that is no longer listed keeps its address.
    fn update_trust(&mut self, trust: Trust) -> bool {
        self.trust = trust;
        let address = self.fixed_address.or_else(|| find_bind_address(&self.trust, &self.identity, self.find_contacts));
        address.is_some_and(|address| std::mem::replace(&mut self.bind_address, address) != address)
    }

    fn bind_socket(&self) -> Result<Socket> {
        Socket::bind(self.bind_address).with_context(|| format!("cannot listen on UDP {}", self.bind_address))
    }
}

impl NodeOptions {
    /// Reads the node's files. `find_contacts` lists all addresses of the manifest's nodes of the role `role_name`.
    fn load_setup(
        &self,
        key: &NodeKeyOption,
        role_name: &str,
        find_contacts: fn(&Manifest) -> Vec<Contact>,
    ) -> Result<NodeSetup> {
        let PrivateKey(identity) = PrivateKey::load(&key.path)?;
        self.create_setup(identity, &key.path, load_node_trust(&self.manifest)?, role_name, find_contacts)
    }

    /// Like [`load_setup`](Self::load_setup), for the `identity` that was read from `key_path`.
    fn create_setup(
        &self,
        identity: Identity,
        key_path: &Path,
        trust: Trust,
        role_name: &str,
        find_contacts: fn(&Manifest) -> Vec<Contact>,
    ) -> Result<NodeSetup> {
        let Some(listed_address) = find_bind_address(&trust, &identity, find_contacts) else {
            return Err(failure!(
                InvalidInput,
                "the manifest {:?} lists no {role_name} with the key {key_path:?}",
                self.manifest
            ));
        };
        let bind_address = self.listen.unwrap_or(listed_address);
        Ok(NodeSetup { identity, trust, bind_address, fixed_address: self.listen, find_contacts })
    }

    fn get_metrics_address(&self, setup: &NodeSetup) -> SocketAddr {
        self.metrics.unwrap_or((Ipv4Addr::LOCALHOST, setup.bind_address.port()).into())
    }
}

/// Returns the default of `--listen`, or `None` if the manifest of `trust` does not list `identity`.
fn find_bind_address(
    trust: &Trust,
    identity: &Identity,
    find_contacts: fn(&Manifest) -> Vec<Contact>,
) -> Option<SocketAddr> {
    let mut contacts = find_contacts(trust.manifest()?);
    contacts.retain(|contact| contact.key == identity.public().exchange);
    Some(select_bind_address(contacts.first()?.address, contacts.len()))
}

fn select_bind_address(advertised: SocketAddr, address_count: usize) -> SocketAddr {
    if advertised.ip().is_loopback() && address_count == 1 {
        advertised
    } else {
        get_unspecified_address(advertised.port())
    }
}

/// Prefers a dual-stack socket, since peers may have either address family.
fn get_unspecified_address(port: u16) -> SocketAddr {
    (get_unspecified_ip(), port).into()
}

/// Returns a flag that SIGTERM or SIGINT sets.
fn register_stop_flag() -> Result<Arc<AtomicBool>> {
    let is_stop_requested = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // A second signal ends the process without waiting for a drain.
        signal_hook::flag::register_conditional_default(signal, is_stop_requested.clone())?;
        signal_hook::flag::register(signal, is_stop_requested.clone())?;
    }
    Ok(is_stop_requested)
}

/// Logs once an hour that something expires soon.
#[derive(Default)]
struct ExpiryWarning {
    logged_at: Option<Instant>,
}

impl ExpiryWarning {
    fn log_if_due(&mut self, expiry: UnixTime, message: &str) {
        if is_expiring(expiry) && self.logged_at.is_none_or(|time| time.elapsed() >= EXPIRY_WARNING_INTERVAL) {
            warn!(expiry = format_time(expiry), "{message}");
            self.logged_at = Some(Instant::now());
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StopReason {
    /// SIGTERM or SIGINT has arrived.
    Signal,
    /// A manifest has changed [`NodeSetup::bind_address`].
    AddressChange,
}

/// Publishes a node's metrics, logs its changes and stores its manifest.
struct Monitor {
    metrics: MetricsServer,
    metrics_address: SocketAddr,
    manifests: ManifestKeeper,
    health: Health,
    manifest_warning: ExpiryWarning,
    credential_warning: ExpiryWarning,
    next_version_warning: Instant,
    /// The handshakes of protocol version 1 that have been logged.
    version_1_count: u64,
    is_stop_requested: Arc<AtomicBool>,
}

impl Monitor {
    fn start(context: &Context, options: &NodeOptions, setup: &NodeSetup) -> Result<Self> {
        context.output.start_log_thread()?;
        let is_stop_requested = register_stop_flag()?;
        let metrics_address = options.get_metrics_address(setup);
        Ok(Self {
            metrics: MetricsServer::start(metrics_address)?,
            metrics_address,
            manifests: ManifestKeeper::new(options.manifest.clone(), setup.trust.clone(), setup.bind_address.port())?,
            health: Health::Starting,
            manifest_warning: ExpiryWarning::default(),
            credential_warning: ExpiryWarning::default(),
            next_version_warning: Instant::now(),
            version_1_count: 0,
            is_stop_requested,
        })
    }

    /// Samples `service`, which was started from `setup`, until it must stop.
    fn run_until_stop(&mut self, service: &impl Service, setup: &mut NodeSetup) -> Result<StopReason> {
        loop {
            self.update_state(service)?;
            if self.is_stop_requested.load(Ordering::Relaxed) {
                return Ok(StopReason::Signal);
            }
            let trust = self.manifests.trust();
            if trust.manifest_id() != setup.trust.manifest_id() && setup.update_trust(trust.clone()) {
                info!(address = %setup.bind_address, "the manifest changes the address to listen on");
                return Ok(StopReason::AddressChange);
            }
            self.manifests.poll_relays(SAMPLE_INTERVAL);
        }
    }

    /// Continues with `service`, which was started from `setup` after [`StopReason::AddressChange`].
    fn attach_service(&mut self, service: &impl Service, options: &NodeOptions, setup: &NodeSetup) {
        service.set_stored_manifest(self.manifests.stored_id());
        let address = options.get_metrics_address(setup);
        if address != self.metrics_address {
            match MetricsServer::start(address) {
                Ok(metrics) => (self.metrics, self.metrics_address) = (metrics, address),
                Err(cause) => warn!(%cause, address = %self.metrics_address, "the metrics keep their address"),
            }
        }
    }

    /// Samples `service` until `is_finished` holds, and once more after that.
    fn run_until(&mut self, service: &impl Service, is_finished: impl Fn() -> bool) -> Result<()> {
        while !is_finished() {
            self.update_state(service)?;
            self.manifests.poll_relays(SAMPLE_INTERVAL);
        }
        self.update_state(service)
    }

    /// Version 1 of the protocol has no message that tells a peer that it is too old, so only the operator can.
    fn warn_about_version_1(&mut self, sample: &Sample) {
        let total_count = sample.events.get("version_1_handshake");
        if total_count > self.version_1_count && Instant::now() >= self.next_version_warning {
            let handshake_count = total_count - self.version_1_count;
            warn!(handshake_count, "a client or node of release 0.1 tried to connect; it must be upgraded");
            self.version_1_count = total_count;
            self.next_version_warning = Instant::now() + VERSION_WARNING_INTERVAL;
        }
    }

    fn update_state(&mut self, service: &impl Service) -> Result<()> {
        let mut sample = service.get_sample()?;
        self.warn_about_version_1(&sample);
        self.manifests.synchronize(service);
        let manifest = self.manifests.trust().manifest().expect("a node starts with a manifest");
        self.manifest_warning.log_if_due(manifest.expiry, "the manifest expires; sign and push a new one");
        if let Some(expiry) = service.get_credential_expiry() {
            self.credential_warning.log_if_due(expiry, CREDENTIAL_EXPIRY_MESSAGE);
            sample.gauges.push(("credential_expiry_timestamp_seconds", "When the credential expires", expiry.0));
        }
        // Clients refuse an expired manifest, so the node is of no use to a new one.
        if sample.health == Health::Serving && get_now().wall >= manifest.expiry {
            sample.health = Health::ManifestExpired;
        }
        let health = sample.health;
        sample.gauges.extend([
            ("manifest_version", "The version of the node's manifest", manifest.version),
            ("manifest_expiry_timestamp_seconds", "When the manifest expires", manifest.expiry.0),
            ("manifest_stored", "1 if the node's manifest is on its disk", self.manifests.is_stored().into()),
        ]);
        self.metrics.set_sample(sample);
        if std::mem::replace(&mut self.health, health) != health {
            info!(state = <&str>::from(health), manifest_version = manifest.version, "the state changed");
        }
        Ok(())
    }
}
