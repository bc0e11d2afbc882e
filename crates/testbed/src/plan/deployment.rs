//! The organization of a run: long-term keys, the manifest, tickets and invites, all derived from one secret.
//!
//! Frame, session and link keys do not come from here. Each node draws them from its own [`Entropy`].

use std::collections::BTreeSet;
use std::net::SocketAddr;

use blindrelay_client::store::{InviteEntry, create_invite_in_zone};
use blindrelay_proto::distribution::ChannelRoot;
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{
    ChannelSecret, Contact, DistributorEntry, Entropy, Gateway, Identity, Invite, Manifest, NodeEndpoint, RelayEntry,
    Role, RosterEntry, Serial, Signed, Signer, StreamId, SubscriberId, Ticket, Trust, UnixTime, ViewerAccess,
};
use blindrelay_relay::tree::list_parents;
use blindrelay_roster::Records;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Member, Plan, create_generator};
use crate::scenario::Scenario;

/// The year 2200. A constant expiry gives every machine the same signed manifest.
const EXPIRY: UnixTime = UnixTime(7_258_118_400);

/// Where the servers are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// The address of each relay.
    pub relays: Vec<SocketAddr>,
    /// The address of each roster node.
    pub rosters: Vec<SocketAddr>,
    /// The address of each key distributor.
    pub distributors: Vec<SocketAddr>,
    /// Relay, viewer or call number `i` is in zone `i % zone_count`. Below 2, zones are not used.
    pub zone_count: u32,
}

impl Topology {
    /// Iterates over the relays, the roster nodes and then the key distributors.
    pub fn list_servers(&self) -> impl Iterator<Item = (Member, SocketAddr)> + '_ {
        let relays = (0..).map(Member::Relay).zip(self.relays.iter().copied());
        relays
            .chain((0..).map(Member::Roster).zip(self.rosters.iter().copied()))
            .chain((0..).map(Member::Distributor).zip(self.distributors.iter().copied()))
    }

    /// Returns the address of `member` if it is a server.
    pub fn get_address(&self, member: Member) -> Option<SocketAddr> {
        match member {
            Member::Relay(index) => Some(self.relays[index as usize]),
            Member::Roster(index) => Some(self.rosters[index as usize]),
            Member::Distributor(index) => Some(self.distributors[index as usize]),
            _ => None,
        }
    }

    /// Returns where the relay at `address` serves WebTransport. These ports follow those of all servers.
    pub fn get_gateway_address(&self, address: SocketAddr) -> SocketAddr {
        SocketAddr::new(address.ip(), address.port() + self.list_servers().count() as u16)
    }

    /// Returns the index of the relay at `address`.
    pub fn find_relay(&self, address: SocketAddr) -> Option<u16> {
        self.relays.iter().position(|relay| *relay == address).map(|index| index as u16)
    }

    /// Returns the index of the relay whose gateway is at `address`.
    pub fn find_gateway(&self, address: SocketAddr) -> Option<u16> {
        let port = address.port().checked_sub(self.list_servers().count() as u16)?;
        self.find_relay(SocketAddr::new(address.ip(), port))
    }

    /// Returns the zone of relay, viewer or call number `index`.
    pub fn get_zone(&self, index: u32) -> Option<String> {
        (self.zone_count > 1).then(|| format!("zone-{}", index % self.zone_count))
    }
}

/// The keys and the manifest of a run.
pub struct Deployment {
    /// Where the servers are.
    pub topology: Topology,
    /// The organization's key with the manifest.
    pub trust: Trust,
    /// Issues the tickets and removes subscribers.
    pub administrator: Signer,
    secret: u64,
    organization: Identity,
}

fn derive_identity(secret: u64, label: &str) -> Identity {
    let seed = hash_parts("blindrelay testbed identity", &[&secret.to_le_bytes(), label.as_bytes()]);
    Identity::from_seed(Zeroizing::new(seed))
}

impl Deployment {
    /// Derives the organization of `secret`. The ranking of relays depends on it.
    pub fn new(topology: Topology, secret: u64) -> Self {
        Self::with_gateways(topology, secret, false)
    }

    /// Derives the organization of a run of `scenario`.
    pub fn for_scenario(topology: Topology, scenario: &Scenario) -> Self {
        Self::with_gateways(topology, scenario.seed, scenario.network.has_browsers())
    }

    fn with_gateways(topology: Topology, secret: u64, has_gateways: bool) -> Self {
        let organization = derive_identity(secret, "organization");
        let (mut relays, mut roster, mut distributors) = (Vec::new(), Vec::new(), Vec::new());
        for (member, address) in topology.list_servers() {
            let keys = *derive_identity(secret, &member.to_string()).public();
            let (contact, signing_key) = (Contact { address, key: keys.exchange }, keys.signing);
            match member {
                Member::Relay(index) => {
                    let mut relay = RelayEntry::new(contact, signing_key, topology.get_zone(index).unwrap_or_default());
                    if has_gateways {
                        let url = format!("https://{}/", topology.get_gateway_address(address));
                        relay.alternatives.push(NodeEndpoint::Gateway(Gateway { url, certificate_hash: None }));
                    }
                    relays.push(relay);
                }
                Member::Distributor(_) => distributors.push(DistributorEntry::new(contact, signing_key)),
                _ => roster.push(RosterEntry::new(contact, signing_key)),
            }
        }
        let manifest = Manifest { version: 1, expiry: EXPIRY, relays, roster, distributors, ..Manifest::default() };
        let trust =
            Trust::with_manifest(organization.public().signing, Signed::new(manifest, &organization), UnixTime(0))
                .expect("the organization has just signed the manifest");
        let administrator =
            Signer::issue(&organization, derive_identity(secret, "administrator"), Role::Administrator, EXPIRY);
        Self { topology, trust, administrator, secret, organization }
    }

    /// Returns the trust with the next manifest, which revokes `member`.
    pub fn create_revocation(&self, member: Member) -> Trust {
        let revoked = vec![self.derive_identity(member).public().signing];
        let manifest = Manifest { version: 2, revoked, ..self.get_manifest().clone() };
        Trust::with_manifest(self.organization.public().signing, Signed::new(manifest, &self.organization), UnixTime(0))
            .expect("the organization has just signed the manifest")
    }

    /// Returns the manifest, which is also that of the pages' site.
    pub fn get_manifest(&self) -> &Manifest {
        self.trust.manifest().expect("the deployment's trust has a manifest")
    }

    /// Returns the long-term identity of `member`.
    pub fn derive_identity(&self, member: Member) -> Identity {
        derive_identity(self.secret, &member.to_string())
    }

    /// Returns the channel of `stream`.
    pub fn get_channel(&self, stream: u32) -> StreamId {
        StreamId::for_channel(self.trust.organization(), &format!("stream-{stream}"))
    }

    /// Returns the pseudonym of `viewer`.
    pub fn get_subscriber(&self, viewer: u32) -> SubscriberId {
        SubscriberId(truncate(&hash_parts("blindrelay testbed subscriber", &[&viewer.to_le_bytes()])))
    }

    /// Returns what each roster node holds before the run: the `earlier_removal_count` of each broadcast.
    pub fn create_roster_history(&self, plan: &Plan) -> Records {
        let mut removals = Vec::new();
        let mut generator = create_generator(self.secret, "earlier removals", 0);
        for (index, stream) in (0..).zip(&plan.streams) {
            let total_count = plan.scenario.broadcasts[usize::from(stream.broadcast)].earlier_removal_count;
            let channel = self.get_channel(index);
            for _ in 0..(f64::from(total_count) * stream.share).round() as u32 {
                removals.push((channel, SubscriberId(generator.random())));
            }
        }
        Records::from_removals(removals)
    }

    /// Returns the indices of the relays in the rendezvous order of `stream`.
    pub fn rank_relays(&self, stream: u32) -> Vec<u32> {
        let ranking = self.get_manifest().rank_relays(&self.get_channel(stream));
        ranking.iter().filter_map(|relay| self.topology.find_relay(relay.contact.address)).map(u32::from).collect()
    }

    /// Returns the relays that feed other relays in the tree of `stream` while all are running.
    pub fn list_parent_relays(&self, stream: u32) -> BTreeSet<Member> {
        let (manifest, channel) = (self.get_manifest(), self.get_channel(stream));
        let find_parent = |relay: &RelayEntry| {
            let parent = list_parents(manifest, &channel, &relay.contact.key).first()?.contact;
            self.topology.find_relay(parent.address).map(|index| Member::Relay(index.into()))
        };
        manifest.relays.iter().filter_map(find_parent).collect()
    }

    /// Returns the credential of the publisher of `stream`.
    pub fn issue_publisher(&self, stream: u32) -> Signer {
        self.issue_publisher_to(Member::Publisher(stream), stream)
    }

    /// Returns a credential to publish `stream` for the identity of `member`.
    pub fn issue_publisher_to(&self, member: Member, stream: u32) -> Signer {
        let identity = self.derive_identity(member);
        let signer = Signer::issue(&self.organization, identity, Role::Publisher(self.get_channel(stream)), EXPIRY);
        Signer { channel_secret: Some(self.derive_channel_secret(stream)), ..signer }
    }

    /// Returns the credential of the key distributor `index`.
    pub fn issue_distributor(&self, index: u32) -> Signer {
        Signer::issue(&self.organization, self.derive_identity(Member::Distributor(index)), Role::Distributor, EXPIRY)
    }

    fn derive_channel_secret(&self, stream: u32) -> ChannelSecret {
        ChannelRoot::derive(&self.organization).derive_channel_secret(&self.get_channel(stream))
    }

    /// Returns the first ticket of `viewer` for `stream`.
    pub fn issue_ticket(&self, viewer: u32, stream: u32) -> ViewerAccess {
        let identity = self.derive_identity(Member::Viewer(viewer));
        let ticket = self.administrator.sign(Ticket {
            channel: self.get_channel(stream),
            subscriber: self.get_subscriber(viewer),
            serial: Serial(1),
            expiry: EXPIRY,
            identity: *identity.public(),
        });
        let mut entropy = Entropy::from_seed(create_generator(self.secret, "bootstrap", viewer.into()).random());
        let bootstrap = blindrelay_proto::Bootstrap::for_ticket(self.get_manifest(), &mut entropy);
        let channel_secret = Some(self.derive_channel_secret(stream));
        ViewerAccess { organization: *self.trust.organization(), bootstrap, ticket, identity, channel_secret }
    }

    /// Returns the reporter and the invite of `call`.
    pub fn issue_invite(&self, call: u32, entropy: &mut Entropy) -> (Signer, Invite, InviteEntry) {
        let identity = self.derive_identity(Member::Listener(call));
        let reporter = Signer::issue(&self.organization, identity, Role::Reporter, EXPIRY);
        let zone = self.topology.get_zone(call);
        let (invite, entry) = create_invite_in_zone(&reporter, &self.trust, zone.as_deref(), EXPIRY, entropy);
        (reporter, invite, entry)
    }
}
