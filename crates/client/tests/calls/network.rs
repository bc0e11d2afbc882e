//! Relays, a listener and its callers, which exchange datagrams once in a millisecond.

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use blindrelay_client::node::{CallEvent, CallNode, PublisherNode};
use blindrelay_client::store::InviteEntry;
use blindrelay_client::store::{OrganizationKey, create_invite};
use blindrelay_client::{OutgoingFrame, PublisherConfig, SealError, TransferId};
use blindrelay_net::{Direction, Impaired, LinkProfile};
use blindrelay_proto::{
    Contact, Entropy, Identity, Invite, Manifest, Node, Now, Outbox, RelayEntry, Role, Signer, StreamId, Trust,
    UnixTime,
};
use blindrelay_relay::{RelayConfig, RelayNode};

pub const LISTENER: usize = 0;
const EXPIRY: UnixTime = UnixTime(1 << 40);
const DOWNLOAD_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(127, 0, 4, 0)), 1);

pub struct Host<N> {
    pub node: Impaired<N>,
    /// The process does not run, and its socket keeps the datagrams that arrive.
    pub is_suspended: bool,
    /// Every datagram from and to the host is lost.
    pub is_partitioned: bool,
    /// Every datagram from these addresses is lost.
    pub blocked_sources: Vec<SocketAddr>,
    /// The addresses to which the host has sent.
    pub destinations: BTreeSet<SocketAddr>,
    /// When a datagram of how many bytes has left the host, after the loss of its link.
    pub sent_lengths: Vec<(blindrelay_proto::Instant, usize)>,
    pub address: SocketAddr,
    /// Limits the datagrams that the host sends.
    pub shaper: Option<Shaper>,
    /// Limits the datagrams that the host receives.
    pub inbound_shaper: Option<Shaper>,
    socket_buffer: Vec<(SocketAddr, Vec<u8>)>,
}

#[derive(Clone)]
struct Datagram {
    source: SocketAddr,
    destination: SocketAddr,
    payload: Vec<u8>,
}

/// A token bucket with a queue, like Linux's `tbf`.
pub struct Shaper {
    bytes_per_ms: usize,
    bucket_length: usize,
    max_queued_length: usize,
    token_count: usize,
    header_length: usize,
    queue: VecDeque<Datagram>,
    /// The number of segments that a competing download keeps in the queue.
    pub download_segment_count: usize,
}

impl Shaper {
    pub fn new(rate_kbps: usize, bucket_length: usize, latency_ms: usize) -> Self {
        let bytes_per_ms = rate_kbps / 8;
        let max_queued_length = bucket_length + bytes_per_ms * latency_ms;
        Self {
            bytes_per_ms,
            bucket_length,
            max_queued_length,
            token_count: bucket_length,
            header_length: 42,
            queue: VecDeque::new(),
            download_segment_count: 0,
        }
    }

    /// Returns a link of `ip_kbps` without a bucket.
    pub fn new_link(ip_kbps: usize, queue_ms: usize) -> Self {
        Self { header_length: 28, ..Self::new(ip_kbps, 0, queue_ms) }
    }

    /// Queues the `arrivals` that fit, and returns the datagrams that leave in this millisecond.
    fn forward_datagrams(&mut self, arrivals: Vec<Datagram>) -> Vec<Datagram> {
        let header_length = self.header_length;
        let get_length = |datagram: &Datagram| datagram.payload.len() + header_length;
        let queued_count = self.queue.iter().filter(|datagram| datagram.source == DOWNLOAD_ADDRESS).count();
        let create_segment =
            |_| Datagram { source: DOWNLOAD_ADDRESS, destination: DOWNLOAD_ADDRESS, payload: vec![0; 1472] };
        for datagram in arrivals.into_iter().chain((queued_count..self.download_segment_count).map(create_segment)) {
            if self.queue.iter().chain([&datagram]).map(get_length).sum::<usize>() <= self.max_queued_length {
                self.queue.push_back(datagram);
            }
        }
        let max_token_count = self.queue.front().map_or(0, |datagram| get_length(datagram) + self.bytes_per_ms);
        let max_token_count = if self.bucket_length == 0 { max_token_count } else { self.bucket_length };
        self.token_count = (self.token_count + self.bytes_per_ms).min(max_token_count);
        Vec::from_iter(
            std::iter::from_fn(|| {
                let datagram = self.queue.pop_front_if(|datagram| get_length(datagram) <= self.token_count)?;
                self.token_count -= get_length(&datagram);
                Some(datagram)
            })
            .filter(|datagram| datagram.source != DOWNLOAD_ADDRESS),
        )
    }
}

impl<N: Node> Host<N> {
    fn new(node: N, address: SocketAddr, link: LinkProfile, entropy: &mut Entropy) -> Self {
        let mut node = Impaired::new(node, entropy.generate_u64());
        Direction::BOTH.into_iter().for_each(|direction| node.set_default(direction, link));
        Self {
            node,
            is_suspended: false,
            is_partitioned: false,
            blocked_sources: Vec::new(),
            destinations: BTreeSet::new(),
            sent_lengths: Vec::new(),
            address,
            shaper: None,
            inbound_shaper: None,
            socket_buffer: Vec::new(),
        }
    }

    fn run_turn(&mut self, now: Now, arrivals: &[Datagram], departures: &mut Vec<Datagram>) {
        let arrivals =
            arrivals.iter().filter(|datagram| datagram.destination.ip() == self.address.ip() && !self.is_partitioned);
        let arrivals = arrivals.filter(|datagram| !self.blocked_sources.contains(&datagram.source));
        let mut arrivals = Vec::from_iter(arrivals.cloned());
        if let Some(shaper) = &mut self.inbound_shaper {
            arrivals = shaper.forward_datagrams(arrivals);
        }
        // A datagram for a closed port has still crossed the link.
        arrivals.retain(|datagram| datagram.destination == self.address);
        self.socket_buffer.extend(arrivals.into_iter().map(|datagram| (datagram.source, datagram.payload)));
        if self.is_suspended {
            return;
        }
        for (source, mut payload) in self.socket_buffer.drain(..) {
            self.node.handle_datagram(now, source, &mut payload);
        }
        let mut outbox = Outbox::default();
        self.node.advance(now, &mut outbox);
        let start_index = departures.len();
        for transmit in outbox.iter().filter(|_| !self.is_partitioned) {
            let (source, destination) = (self.address, transmit.destination);
            self.destinations.insert(destination);
            self.sent_lengths.extend(transmit.datagrams().map(|bytes| (now.instant, bytes.len())));
            departures.extend(transmit.datagrams().map(|bytes| Datagram {
                source,
                destination,
                payload: bytes.to_vec(),
            }));
        }
        if let Some(shaper) = &mut self.shaper {
            let datagrams = shaper.forward_datagrams(departures.split_off(start_index));
            departures.extend(datagrams);
        }
    }
}

fn create_relay(
    identity: &Identity,
    trust: &Trust,
    local_address: SocketAddr,
    now: Now,
    entropy: &mut Entropy,
) -> Host<RelayNode> {
    let config = RelayConfig {
        identity: identity.clone(),
        trust: trust.clone(),
        worker_index: 0,
        worker_count: 1,
        local_address,
        max_viewer_count: 10,
        max_egress_rate: None,
    };
    Host::new(RelayNode::new(config, now, entropy.fork()), local_address, LinkProfile::default(), entropy)
}

pub struct Network {
    pub now: Now,
    pub relays: Vec<Host<RelayNode>>,
    /// The addresses of the relays, in the rank order of the line.
    pub ranking: Vec<SocketAddr>,
    /// The listener, then the callers.
    pub parties: Vec<Host<CallNode>>,
    /// The events of each party.
    pub events: Vec<Vec<CallEvent>>,
    pub publishers: Vec<Host<PublisherNode>>,
    relay_identities: Vec<Identity>,
    organization: OrganizationKey,
    invite: Invite,
    entry: InviteEntry,
    reporter: (Signer, Trust),
    entropy: Entropy,
    in_flight: Vec<Datagram>,
}

impl Network {
    /// Returns a network whose listener has waited for a second.
    pub fn new(relay_count: u8, seed: u64) -> Self {
        Self::with_zones(relay_count, 1, seed)
    }

    /// Like [`new`](Self::new), with each relay in the zone of its index modulo `zone_count`.
    pub fn with_zones(relay_count: u8, zone_count: u8, seed: u64) -> Self {
        Self::with_listener_link(relay_count, zone_count, LinkProfile::default(), seed)
    }

    /// Like [`with_zones`](Self::with_zones), with the listener behind `link`.
    pub fn with_listener_link(relay_count: u8, zone_count: u8, link: LinkProfile, seed: u64) -> Self {
        let mut entropy = Entropy::from_seed(seed);
        let mut now = Now::default();
        now.instant += Duration::from_secs(100);
        let organization = OrganizationKey::generate(&mut entropy);
        let identities = Vec::from_iter((0..relay_count).map(|_| Identity::generate(&mut entropy)));
        let get_address = |index| SocketAddr::from(([127, 0, 1, index], 1));
        let create_entry = |(index, identity): (u8, &Identity)| {
            let contact = Contact { address: get_address(index), key: identity.public().exchange };
            RelayEntry::new(contact, identity.public().signing, "z".repeat((index % zone_count).into()))
        };
        let relays = (0..).zip(&identities).map(create_entry).collect();
        let manifest = Manifest { version: 1, expiry: EXPIRY, relays, ..Manifest::default() };
        let trust = organization.sign_manifest(manifest).to_trust(now.wall).unwrap();
        let start_relay = |(index, identity)| create_relay(identity, &trust, get_address(index), now, &mut entropy);
        let relays = (0..).zip(&identities).map(start_relay).collect();
        let signer = Signer::issue(&organization.identity, Identity::generate(&mut entropy), Role::Reporter, EXPIRY);
        let (invite, entry) = create_invite(&signer, &trust, EXPIRY, &mut entropy);
        let line = StreamId::for_line(&signer.identity.public().signing);
        let ranking = trust.manifest().unwrap().rank_relays(&line).iter().map(|relay| relay.contact.address).collect();
        let reporter = (signer.clone(), trust.clone());
        let mut listener = CallNode::new_listener(signer, trust, now, entropy.fork());
        listener.set_invites(vec![(entry.id, entry.psk.clone(), entry.expiry)]);
        let mut network = Self {
            now,
            relays,
            ranking,
            parties: vec![],
            events: vec![],
            publishers: vec![],
            relay_identities: identities,
            organization,
            reporter,
            invite,
            entry,
            entropy,
            in_flight: vec![],
        };
        network.add_party(listener, link);
        network.run_for(1000);
        network
    }

    /// Replaces the relay at `index` with a new process.
    pub fn restart_relay(&mut self, index: usize) {
        let (identity, address) = (&self.relay_identities[index], self.relays[index].address);
        self.relays[index] = create_relay(identity, &self.reporter.1, address, self.now, &mut self.entropy);
    }

    fn add_party(&mut self, node: CallNode, link: LinkProfile) -> usize {
        let address = SocketAddr::from(([127, 0, 2, self.parties.len() as u8], 1));
        self.parties.push(Host::new(node, address, link, &mut self.entropy));
        self.events.push(Vec::new());
        self.parties.len() - 1
    }

    /// Starts another holder of the invite behind `link`, and returns its index.
    pub fn add_caller(&mut self, link: LinkProfile) -> usize {
        let node = CallNode::new_caller(self.invite.clone(), self.now, self.entropy.fork());
        self.add_party(node, link)
    }

    /// Starts another device of the reporter, without invites, and returns its index.
    pub fn add_listener(&mut self) -> usize {
        let (signer, trust) = self.reporter.clone();
        let node = CallNode::new_listener(signer, trust, self.now, self.entropy.fork());
        self.add_party(node, LinkProfile::default())
    }

    /// Suspends the listener, and returns the index of a new one with the same invite.
    pub fn replace_listener(&mut self) -> usize {
        self.parties[LISTENER].is_suspended = true;
        let index = self.add_listener();
        self.parties[index].node.node_mut().set_invites(vec![(
            self.entry.id,
            self.entry.psk.clone(),
            self.entry.expiry,
        )]);
        index
    }

    /// Starts a publisher, which links to relays but finds no roster.
    pub fn add_publisher(&mut self) {
        let (identity, role) = (Identity::generate(&mut self.entropy), Role::Publisher(StreamId([1; 16])));
        let signer = Signer::issue(&self.organization.identity, identity, role, EXPIRY);
        let config = PublisherConfig { signer, trust: self.reporter.1.clone(), audit: None };
        let node = PublisherNode::new(config, self.now, self.entropy.fork());
        let address = SocketAddr::from(([127, 0, 3, self.publishers.len() as u8], 1));
        self.publishers.push(Host::new(node, address, LinkProfile::default(), &mut self.entropy));
    }

    /// Offers `frame` to the default transfer of the party `index`, and returns whether its buffer had room.
    pub fn offer_frame(&mut self, index: usize, frame: impl Into<OutgoingFrame>) -> bool {
        match self.parties[index].node.node_mut().send_reliable_frame(self.now, TransferId::DEFAULT, frame) {
            Err(SealError::BufferFull) => false,
            result => result.map(|_| true).unwrap(),
        }
    }

    /// Runs until the party `index` has no pending reliable frame, which must take at most `timeout_ms`.
    #[track_caller]
    pub fn wait_for_receipts(&mut self, index: usize, timeout_ms: u64) {
        let deadline = self.now.instant + Duration::from_millis(timeout_ms);
        while let count @ 1.. = self.parties[index].node.node().get_transfer_progress().pending_count {
            assert!(self.now.instant < deadline, "{count} frames are pending after {timeout_ms} ms");
            self.run_for(1);
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now.instant += Duration::from_millis(1);
            let arrivals = std::mem::take(&mut self.in_flight);
            self.relays.iter_mut().for_each(|relay| relay.run_turn(self.now, &arrivals, &mut self.in_flight));
            self.publishers.iter_mut().for_each(|host| host.run_turn(self.now, &arrivals, &mut self.in_flight));
            for (party, events) in self.parties.iter_mut().zip(&mut self.events) {
                party.run_turn(self.now, &arrivals, &mut self.in_flight);
                events.extend(std::iter::from_fn(|| party.node.node_mut().poll_event()));
            }
        }
    }
}
