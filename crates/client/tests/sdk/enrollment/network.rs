//! Listed and enrolled relays, a roster node, a publisher and clients, on virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_client::node::{CallNode, PublisherNode, ViewerNode};
use blindrelay_client::store::OrganizationKey;
use blindrelay_client::{Frame, PublisherConfig, PublisherEvent, PublisherState, Track, ViewerConfig, ViewerEvent};
use blindrelay_proto::{
    Bootstrap, Contact, Enrollment, Entropy, Identity, Instant, Manifest, Node, Now, Outbox, RelayEntry, Role,
    RosterEntry, Serial, Signer, SubscriberId, Ticket, Trust, UnixTime, ViewerAccess,
};
use blindrelay_relay::{RelayConfig, RelayNode};
use blindrelay_roster::{MemoryStorage, RosterConfig, RosterNode};

use crate::cluster::CHANNEL;

pub const EXPIRY: UnixTime = UnixTime(1 << 40);
/// The one-way delay of every path.
const STEP_MS: u64 = 5;
const FRAME_INTERVAL_MS: u64 = 20;

type Inboxes = BTreeMap<SocketAddr, Vec<(SocketAddr, Vec<u8>)>>;

pub struct Host<N> {
    pub node: N,
    pub address: SocketAddr,
    /// The addresses to which the host has sent.
    pub destinations: BTreeSet<SocketAddr>,
}

impl<N: Node> Host<N> {
    fn run_turn(&mut self, now: Now, arrivals: &mut Inboxes, departures: &mut Inboxes) {
        for (source, mut payload) in arrivals.remove(&self.address).unwrap_or_default() {
            self.node.handle_datagram(now, source, &mut payload);
        }
        let mut outbox = Outbox::default();
        self.node.advance(now, &mut outbox);
        for _ in 0..8 {
            if self.node.poll_timeout().is_some_and(|time| time <= now.instant) {
                self.node.advance(now, &mut outbox);
            }
        }
        for transmit in outbox.iter() {
            self.destinations.insert(transmit.destination);
            let inbox = departures.entry(transmit.destination).or_default();
            inbox.extend(transmit.datagrams().map(|bytes| (self.address, bytes.to_vec())));
        }
    }
}

pub struct Viewer {
    pub host: Host<ViewerNode>,
    /// The index and arrival time of each frame.
    pub frames: Vec<(u64, Instant)>,
}

pub struct Network {
    pub now: Now,
    pub entropy: Entropy,
    pub organization: OrganizationKey,
    pub trust: Trust,
    pub listed: Vec<Host<RelayNode>>,
    pub enrolled: Vec<Host<RelayNode>>,
    pub publisher: Host<PublisherNode>,
    pub viewers: Vec<Viewer>,
    pub parties: Vec<Host<CallNode>>,
    /// The sources whose datagrams no listed relay receives.
    pub blocked_addresses: BTreeSet<SocketAddr>,
    /// The pairs of relays that lose all datagrams between them.
    pub cut_pairs: Vec<(SocketAddr, SocketAddr)>,
    listed_identities: Vec<Identity>,
    roster: (Host<RosterNode>, MemoryStorage),
    in_flight: Inboxes,
    host_count: u16,
    elapsed_ms: u64,
}

fn create_host<N>(node: N, address: SocketAddr) -> Host<N> {
    Host { node, address, destinations: BTreeSet::new() }
}

fn create_relay(identity: Identity, trust: Trust, address: SocketAddr, now: Now, entropy: Entropy) -> Host<RelayNode> {
    let config = RelayConfig {
        identity,
        trust,
        worker_index: 0,
        worker_count: 1,
        local_address: address,
        max_viewer_count: 1000,
        max_egress_rate: None,
    };
    create_host(RelayNode::new(config, now, entropy), address)
}

fn create_entry(identity: &Identity, address: SocketAddr) -> RelayEntry {
    RelayEntry::new(Contact { address, key: identity.public().exchange }, identity.public().signing, String::new())
}

impl Network {
    /// Returns a network whose broadcast has been live for a second.
    pub fn new(listed_count: u8, seed: u64) -> Self {
        let (mut entropy, mut now) = (Entropy::from_seed(seed), Now::default());
        now.instant += Duration::from_secs(100);
        let organization = OrganizationKey::generate(&mut entropy);
        let get_address = |index| SocketAddr::from(([10, 0, 0, index], 1));
        let listed_identities = Vec::from_iter((0..listed_count).map(|_| Identity::generate(&mut entropy)));
        let relays = (0..).zip(&listed_identities).map(|(index, it)| create_entry(it, get_address(index))).collect();
        let roster_identity = Identity::generate(&mut entropy);
        let RelayEntry { contact, signing_key, .. } = create_entry(&roster_identity, get_address(200));
        let roster = vec![RosterEntry::new(contact, signing_key)];
        let manifest = Manifest { version: 1, expiry: EXPIRY, relays, roster, ..Manifest::default() };
        let trust = organization.sign_manifest(manifest).to_trust(now.wall).unwrap();

        let config = RosterConfig { is_first_start: true, ..RosterConfig::new(roster_identity, trust.clone()) };
        let roster = RosterNode::new(config, Default::default(), now, entropy.fork()).unwrap();
        let signer =
            Signer::issue(&organization.identity, Identity::generate(&mut entropy), Role::Publisher(CHANNEL), EXPIRY);
        let publisher =
            PublisherNode::new(PublisherConfig { signer, trust: trust.clone(), audit: None }, now, entropy.fork());
        let start_relay = |(index, identity): (u8, &Identity)| {
            create_relay(identity.clone(), trust.clone(), get_address(index), now, entropy.fork())
        };
        let mut network = Self {
            now,
            listed: (0..).zip(&listed_identities).map(start_relay).collect(),
            entropy,
            organization,
            trust,
            enrolled: Vec::new(),
            publisher: create_host(publisher, get_address(201)),
            viewers: Vec::new(),
            parties: Vec::new(),
            blocked_addresses: BTreeSet::new(),
            cut_pairs: Vec::new(),
            listed_identities,
            roster: (create_host(roster, contact.address), MemoryStorage::default()),
            in_flight: Inboxes::new(),
            host_count: 0,
            elapsed_ms: 0,
        };
        network.run_for(2000);
        let events = Vec::from_iter(std::iter::from_fn(|| network.publisher.node.poll_event()));
        assert!(events.iter().any(|event| matches!(event, PublisherEvent::State(PublisherState::Live))), "{events:?}");
        network
    }

    fn allocate_address(&mut self) -> SocketAddr {
        self.host_count += 1;
        let [high, low] = self.host_count.to_be_bytes();
        ([10, 1, high, low], 1).into()
    }

    pub fn issue_signer(&mut self, role: Role, expiry: UnixTime) -> Signer {
        Signer::issue(&self.organization.identity, Identity::generate(&mut self.entropy), role, expiry)
    }

    /// Starts `count` relays with the enrollment credential `signer`.
    pub fn enroll_relays(&mut self, signer: &Signer, count: usize) {
        for _ in 0..count {
            self.enroll_relay(signer, None);
        }
    }

    /// Starts a relay that advertises `false_address`, or else its own.
    pub fn enroll_relay(&mut self, signer: &Signer, false_address: Option<SocketAddr>) {
        let (identity, address) = (Identity::generate(&mut self.entropy), self.allocate_address());
        let record = signer.sign(Enrollment(create_entry(&identity, false_address.unwrap_or(address))));
        let mut trust = self.trust.clone();
        assert!(trust.set_enrolled_relays([record], self.now.wall));
        self.enrolled.push(create_relay(identity, trust, address, self.now, self.entropy.fork()));
    }

    /// Replaces the listed relay at `index` with a new process.
    pub fn restart_listed_relay(&mut self, index: usize) {
        let (identity, address) = (self.listed_identities[index].clone(), self.listed[index].address);
        self.listed[index] = create_relay(identity, self.trust.clone(), address, self.now, self.entropy.fork());
    }

    /// Starts `count` viewers. They have no manifest, like those that open a link.
    pub fn add_viewers(&mut self, count: usize) {
        let administrator = self.issue_signer(Role::Administrator, EXPIRY);
        for _ in 0..count {
            let (identity, subscriber) =
                (Identity::generate(&mut self.entropy), SubscriberId(self.entropy.generate_array()));
            let ticket = Ticket {
                channel: CHANNEL,
                subscriber,
                serial: Serial(1),
                expiry: EXPIRY,
                identity: *identity.public(),
            };
            let access = ViewerAccess {
                organization: self.organization.public_key(),
                bootstrap: Bootstrap::for_ticket(self.trust.manifest().unwrap(), &mut self.entropy),
                ticket: administrator.sign(ticket),
                identity,
                channel_secret: None,
            };
            let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
            let host = create_host(ViewerNode::new(config, self.now, self.entropy.fork()), self.allocate_address());
            self.viewers.push(Viewer { host, frames: Vec::new() });
        }
    }

    pub fn add_party(&mut self, node: CallNode) {
        let address = self.allocate_address();
        self.parties.push(create_host(node, address));
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.elapsed_ms += STEP_MS;
            self.now.instant += Duration::from_millis(STEP_MS);
            self.now.wall = UnixTime(self.elapsed_ms / 1000);
            let (now, arrivals) = (self.now, &mut std::mem::take(&mut self.in_flight));
            if self.elapsed_ms.is_multiple_of(FRAME_INTERVAL_MS) {
                let payload = (self.elapsed_ms / FRAME_INTERVAL_MS).to_le_bytes().to_vec().into();
                // It fails until the publisher is live.
                let _ = self.publisher.node.send_frame(now, Frame { track: Track::Audio, is_keyframe: false, payload });
            }
            let (roster, storage) = &mut self.roster;
            roster.run_turn(now, arrivals, &mut self.in_flight);
            if storage.start_write(now, &mut roster.node) {
                storage.finish_write(now, &mut roster.node);
            }
            while let Some(job) = self.publisher.node.poll_job() {
                self.publisher.node.handle_job_result(now, job.run());
            }
            self.publisher.run_turn(now, arrivals, &mut self.in_flight);
            for (first, second) in self.cut_pairs.iter().flat_map(|&(first, second)| [(first, second), (second, first)])
            {
                arrivals.entry(first).or_default().retain(|(source, _)| *source != second);
            }
            for relay in &self.listed {
                arrivals
                    .entry(relay.address)
                    .or_default()
                    .retain(|(source, _)| !self.blocked_addresses.contains(source));
            }
            for relay in self.listed.iter_mut().chain(&mut self.enrolled) {
                relay.run_turn(now, arrivals, &mut self.in_flight);
            }
            self.parties.iter_mut().for_each(|party| party.run_turn(now, arrivals, &mut self.in_flight));
            for Viewer { host, frames } in &mut self.viewers {
                host.run_turn(now, arrivals, &mut self.in_flight);
                while let Some(event) = host.node.poll_event() {
                    if let ViewerEvent::Frame(frame) = event {
                        frames.push((u64::from_le_bytes(*frame.frame.payload.first_chunk().unwrap()), now.instant));
                    }
                }
            }
        }
    }
}
