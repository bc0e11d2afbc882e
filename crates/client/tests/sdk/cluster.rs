//! Relays and three roster nodes in this process, on loopback.

use std::thread::JoinHandle;
use std::time::Duration;

use blindrelay_client::store::OrganizationKey;
use blindrelay_client::{NetworkOptions, ViewerConfig, get_now};
use blindrelay_net::Socket;
use blindrelay_proto::{
    Bootstrap, Contact, Entropy, Identity, Manifest, RelayEntry, Role, RosterEntry, Serial, Signer, StreamId,
    SubscriberId, Ticket, Trust, UnixTime, ViewerAccess,
};
use blindrelay_relay::server::{Server, ServerConfig};
use blindrelay_roster::{RosterConfig, server as roster};

pub const CHANNEL: StreamId = StreamId([7; 16]);

pub fn get_loopback_options() -> NetworkOptions {
    NetworkOptions { bind_address: Some(([127, 0, 0, 1], 0).into()), ..Default::default() }
}

pub fn get_expiry() -> UnixTime {
    get_now().wall + Duration::from_secs(3600)
}

fn generate_identity() -> Identity {
    Identity::generate(&mut Entropy::from_system())
}

pub struct Cluster {
    pub trust: Trust,
    pub relays: Vec<Server>,
    pub organization: OrganizationKey,
    roster: Vec<(roster::ServerHandle, JoinHandle<()>)>,
    _directory: tempfile::TempDir,
}

impl Cluster {
    /// Starts two relays, one of which has two workers on Linux.
    pub fn start() -> Self {
        Self::start_with(&[1, if cfg!(target_os = "linux") { 2 } else { 1 }], 100)
    }

    /// Starts one relay for each of `worker_counts`.
    pub fn start_with(worker_counts: &[u8], max_viewer_count: usize) -> Self {
        Self::start_with_limits(&Vec::from_iter(worker_counts.iter().map(|&count| (count, max_viewer_count))))
    }

    /// Starts one relay for each `(worker_count, max_viewer_count)` in `limits`.
    pub fn start_with_limits(limits: &[(u8, usize)]) -> Self {
        let organization = OrganizationKey::generate(&mut Entropy::from_system());
        let bind_address = ([127, 0, 0, 1], 0).into();
        let mut manifest = Manifest { version: 1, expiry: get_expiry(), ..Manifest::default() };
        let relays = limits.iter().map(|&(worker_count, max_viewer_count)| {
            let (identity, trust) = (generate_identity(), Trust::new(organization.public_key()));
            let keys = *identity.public();
            let config =
                ServerConfig { identity, trust, bind_address, worker_count, max_viewer_count, max_egress_rate: None };
            let relay = Server::start(config).unwrap();
            let contact = Contact { address: relay.local_address(), key: keys.exchange };
            manifest.relays.push(RelayEntry::new(contact, keys.signing, String::new()));
            relay
        });
        let relays: Vec<_> = relays.collect();
        let roster_nodes = [(); 3].map(|()| {
            let (identity, socket) = (generate_identity(), Socket::bind(bind_address).unwrap());
            let contact = Contact { address: socket.local_address(), key: identity.public().exchange };
            manifest.roster.push(RosterEntry::new(contact, identity.public().signing));
            (identity, socket)
        });
        let manifest_file = organization.sign_manifest(manifest);
        let trust = manifest_file.to_trust(get_now().wall).unwrap();
        relays.iter().for_each(|relay| assert!(relay.merge_trust(&trust)));

        let directory = tempfile::tempdir().unwrap();
        let roster = roster_nodes.map(|(identity, socket)| {
            let database_path = directory.path().join(socket.local_address().port().to_string());
            let config = roster::ServerConfig { node: RosterConfig::new(identity, trust.clone()), database_path };
            let handle = roster::ServerHandle::default();
            (handle.clone(), std::thread::spawn(move || roster::run(config, socket, &handle).unwrap()))
        });
        Self { trust, relays, organization, roster: roster.into(), _directory: directory }
    }

    pub fn issue_signer(&self, role: Role) -> Signer {
        Signer::issue(&self.organization.identity, generate_identity(), role, get_expiry())
    }

    /// Returns the settings of a viewer with a new ticket for [`CHANNEL`].
    pub fn issue_ticket(&self) -> ViewerConfig {
        let (identity, mut entropy) = (generate_identity(), Entropy::from_system());
        let subscriber = SubscriberId(entropy.generate_array());
        let ticket = Ticket {
            channel: CHANNEL,
            subscriber,
            serial: Serial(1),
            expiry: get_expiry(),
            identity: *identity.public(),
        };
        let access = ViewerAccess {
            channel_secret: None,
            organization: self.organization.public_key(),
            bootstrap: Bootstrap::for_ticket(self.trust.manifest().unwrap(), &mut entropy),
            ticket: self.issue_signer(Role::Administrator).sign(ticket),
            identity,
        };
        ViewerConfig { access, trust: None, zone: None, last_position: None }
    }

    pub fn stop_roster(&mut self) {
        self.roster.iter().for_each(|(handle, _)| handle.stop());
        self.roster.drain(..).for_each(|(_, thread)| thread.join().unwrap());
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_roster();
    }
}
