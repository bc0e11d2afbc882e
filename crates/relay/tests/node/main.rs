//! One relay worker and its peers, on virtual time.

mod clock_requests;
mod enrollment;
mod hostile_relay;
mod joins;
mod keyframe_requests;
mod limits;
mod line;
mod sources;
mod spare_links;

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::bundle::{FrameHeader, Layer, SealedFrame, Track};
use blindrelay_proto::key_update::{KeySlice, UpdateBody};
use blindrelay_proto::{
    Bundle, Contact, Entropy, Identity, Incarnation, KeyCursor, KeyUpdate, Manifest, Node, Now, Outbox, RelayEntry,
    Role, Route, Serial, Signed, Signer, StreamHeader, StreamId, SubscriberId, Ticket, Trust, UnixTime, codec,
};
use blindrelay_relay::{RelayConfig, RelayNode};
use blindrelay_session::Fanout;
use blindrelay_session::MessageEndpoint;
use blindrelay_session::join::{INITIAL_JOIN_CREDIT, JoinMessage, JoinReceiver};
use blindrelay_session::message::{Admission, Message, Start};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkId};
use bytes::Bytes;

const CHANNEL: StreamId = StreamId([7; 16]);
const EXPIRY: UnixTime = UnixTime(u64::MAX);

/// One relay, and one endpoint that holds the links of all its peers.
struct Network {
    now: Now,
    entropy: Entropy,
    organization: Identity,
    hostile_identity: Identity,
    contact: Contact,
    relay: RelayNode,
    peers: Endpoint,
    messages: Vec<(LinkId, Message)>,
    sequences: Vec<(LinkId, u64)>,
    bundles: Vec<Bytes>,
    datagram_count: usize,
}

impl Network {
    fn new() -> Self {
        Self::with_viewer_limit(10)
    }

    fn with_viewer_limit(max_viewer_count: usize) -> Self {
        let (mut entropy, now) = (Entropy::from_seed(1), Now::default());
        let [organization, identity, hostile_identity] = [(); 3].map(|()| Identity::generate(&mut entropy));
        let create_frame = |identity: &Identity, port| RelayEntry {
            contact: Contact { address: SocketAddr::from(([127, 0, 0, 1], port)), key: identity.public().exchange },
            alternatives: Vec::new(),
            signing_key: identity.public().signing,
            zone: String::new(),
        };
        let relays = vec![create_frame(&identity, 1), create_frame(&hostile_identity, 2)];
        let contact = relays[0].contact;
        let manifest = Manifest { version: 1, expiry: EXPIRY, relays, ..Manifest::default() };
        let trust = Trust::with_manifest(organization.public().signing, Signed::new(manifest, &organization), now.wall)
            .unwrap();
        let config = RelayConfig {
            identity,
            trust,
            worker_index: 0,
            worker_count: 1,
            local_address: contact.address,
            max_viewer_count,
            max_egress_rate: None,
        };
        let relay = RelayNode::new(config, now, entropy.fork());
        let peers = Endpoint::new(EndpointConfig::default(), entropy.fork());
        Self {
            now,
            entropy,
            organization,
            hostile_identity,
            contact,
            relay,
            peers,
            messages: vec![],
            sequences: vec![],
            bundles: vec![],
            datagram_count: 0,
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        let exchange = |now, sender: &mut dyn Node, receiver: &mut dyn Node| {
            let mut outbox = Outbox::default();
            sender.advance(now, &mut outbox);
            for datagram in outbox.iter().flat_map(|transmit| transmit.datagrams()) {
                receiver.handle_datagram(now, ([127, 0, 0, 1], 3).into(), &mut datagram.to_vec());
            }
        };
        for _ in 0..duration_ms {
            self.now.instant += Duration::from_millis(1);
            exchange(self.now, &mut self.peers, &mut self.relay);
            exchange(self.now, &mut self.relay, &mut self.peers);
            while let Some(event) = self.peers.poll_event() {
                match event {
                    Event::Message { link, flow: Flow::Media, payload } => {
                        self.sequences.push((link, Bundle::decode(&payload).unwrap().sequence));
                        self.bundles.push(payload);
                    }
                    Event::Message { link, payload, .. } => {
                        self.messages.push((link, self.peers.decode_message(&payload).unwrap()));
                    }
                    Event::Datagram { .. } => self.datagram_count += 1,
                    _ => {}
                }
            }
        }
    }

    fn issue_signer(&mut self, role: Role) -> Signer {
        Signer::issue(&self.organization, Identity::generate(&mut self.entropy), role, EXPIRY)
    }

    fn request_admission(&mut self, stream: StreamId, admission: Admission, identity: &Identity) -> LinkId {
        let link = self.peers.connect(self.now.instant, self.contact, 0);
        self.run_for(5);
        self.peers.send_hello(link, stream, self.relay.trust(), admission, identity);
        self.run_for(5);
        link
    }

    /// Returns a link that the relay has welcomed.
    #[track_caller]
    fn connect(&mut self, stream: StreamId, admission: Admission, identity: &Identity) -> LinkId {
        let link = self.request_admission(stream, admission, identity);
        let welcome = Message::Welcome { manifest: self.relay.trust().manifest_id() };
        assert!(self.messages.contains(&(link, welcome)), "{:?}", self.messages);
        link
    }

    fn connect_hostile_relay(&mut self, stream: StreamId) -> LinkId {
        let identity = self.hostile_identity.clone();
        self.connect(stream, Admission::Relay(identity.public().signing), &identity)
    }

    fn issue_ticket(&mut self) -> (Admission, Identity) {
        self.issue_channel_ticket(CHANNEL)
    }

    fn issue_channel_ticket(&mut self, channel: StreamId) -> (Admission, Identity) {
        let identity = Identity::generate(&mut self.entropy);
        let (subscriber, serial) = (SubscriberId([1; 16]), Serial(1));
        let ticket = Ticket { channel, subscriber, serial, expiry: EXPIRY, identity: *identity.public() };
        (Admission::Ticket(self.issue_signer(Role::Administrator).sign(ticket)), identity)
    }

    fn connect_viewer(&mut self) -> LinkId {
        let (admission, identity) = self.issue_ticket();
        self.connect(CHANNEL, admission, &identity)
    }

    /// Returns the link of a publisher that has announced its incarnation, and the incarnation's keys.
    fn connect_publisher(&mut self) -> (LinkId, Identity, Incarnation) {
        self.connect_publisher_of_kind(blindrelay_proto::StreamKind::Media)
    }

    fn connect_publisher_of_kind(&mut self, kind: blindrelay_proto::StreamKind) -> (LinkId, Identity, Incarnation) {
        let Signer { credential, identity, .. } = self.issue_signer(Role::Publisher(CHANNEL));
        let link = self.connect(CHANNEL, Admission::Credential(credential.clone()), &identity);
        let incarnation = Incarnation { number: 1, signing_key: identity.public().signing };
        let header = StreamHeader { channel: CHANNEL, incarnation, exchange_key: identity.public().exchange, kind };
        let header = Signer { credential, identity: identity.clone(), channel_secret: None }.sign(header);
        self.send_message(link, &Message::Announce(Box::new(header)));
        (link, identity, incarnation)
    }

    fn send_message(&mut self, link: LinkId, message: &Message) {
        self.peers.send(link, message);
        self.run_for(5);
    }

    fn send_heartbeat(&mut self, link: LinkId, identity: &Identity, sequence: u64) {
        let mut bundle = Bundle { incarnation: 1, sequence, ..Bundle::default() };
        bundle.sign(&CHANNEL, identity);
        self.send_bundle(link, &bundle);
    }

    fn send_bundle(&mut self, link: LinkId, bundle: &Bundle<'_>) {
        self.queue_bundle(link, bundle);
        self.run_for(5);
    }

    fn queue_bundle(&mut self, link: LinkId, bundle: &Bundle<'_>) {
        let mut fanout = Fanout::new(CHANNEL);
        fanout.subscribe(self.now.instant, link, Start::Backfill);
        fanout.append(self.now.instant, bundle.encode().into(), bundle, None);
        fanout.advance(self.now.instant, &mut self.peers);
    }

    fn send_key_update(&mut self, link: LinkId, identity: &Identity, generation: u64) {
        let body = UpdateBody {
            label: None,
            generation,
            height: 1,
            commitment: identity.sign("commitment", &[]),
            wrapped_secret: [0; 24],
            evicted_leaves: Vec::new(),
            masks: &[1],
            wraps: &[0; 24],
        };
        let update = KeyUpdate::sign(&body, &CHANNEL, 1, identity).unwrap();
        self.send_message(link, &Message::KeyUpdate(update.bytes().clone()));
    }

    fn find_messages(&self, link: LinkId) -> impl Iterator<Item = &Message> {
        self.messages.iter().filter(move |(receiver, _)| *receiver == link).map(|(_, message)| message)
    }
}
