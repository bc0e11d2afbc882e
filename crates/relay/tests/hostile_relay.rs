//! What another relay of the manifest can do to the clients of an honest one, on virtual time.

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
}

impl Network {
    fn new() -> Self {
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
            max_viewer_count: 10,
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

    fn connect_viewer(&mut self) -> LinkId {
        let identity = Identity::generate(&mut self.entropy);
        let (subscriber, serial) = (SubscriberId([1; 16]), Serial(1));
        let ticket = Ticket { channel: CHANNEL, subscriber, serial, expiry: EXPIRY, identity: *identity.public() };
        let ticket = self.issue_signer(Role::Administrator).sign(ticket);
        self.connect(CHANNEL, Admission::Ticket(ticket), &identity)
    }

    /// Returns the link of a publisher that has announced its incarnation, and the incarnation's keys.
    fn connect_publisher(&mut self) -> (LinkId, Identity, Incarnation) {
        let Signer { credential, identity } = self.issue_signer(Role::Publisher(CHANNEL));
        let link = self.connect(CHANNEL, Admission::Credential(credential.clone()), &identity);
        let incarnation = Incarnation { number: 1, signing_key: identity.public().signing };
        let header = StreamHeader { channel: CHANNEL, incarnation, exchange_key: identity.public().exchange };
        let header = Signer { credential, identity: identity.clone() }.sign(header);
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

#[test]
fn child_that_names_a_line_as_a_broadcast_does_not_exclude_the_reporter() {
    let mut network = Network::new();
    let Signer { credential, identity } = network.issue_signer(Role::Reporter);
    let line = StreamId::for_line(&identity.public().signing);
    network.connect_hostile_relay(line);
    network.connect(line, Admission::Credential(credential), &identity);
    assert_eq!(network.relay.get_stats().counters.get("refused_untrusted"), 0);
}

#[test]
fn only_short_replies_of_the_neighbor_that_got_a_request_reach_a_viewer() {
    let mut network = Network::new();
    let (publisher, ..) = network.connect_publisher();
    let (viewer, child) = (network.connect_viewer(), network.connect_hostile_relay(CHANNEL));
    network.send_message(viewer, &Message::Request { route: Route::default(), payload: Bytes::new() });
    let Some(Message::Request { route, .. }) = network.find_messages(publisher).last().cloned() else {
        panic!("the publisher's last message is not the request");
    };
    for (link, length) in [(child, 1), (publisher, 4097), (publisher, 2)] {
        network.send_message(link, &Message::Reply { route: route.clone(), payload: vec![0; length].into() });
    }
    let get_length =
        |message: &Message| if let Message::Reply { payload, .. } = message { Some(payload.len()) } else { None };
    assert_eq!(network.find_messages(viewer).filter_map(get_length).collect::<Vec<_>>(), [2]);
}

#[test]
fn child_supplies_bundles_only_after_the_source_has_stalled() {
    let mut network = Network::new();
    let (publisher, identity, incarnation) = network.connect_publisher();
    let (viewer, child) = (network.connect_viewer(), network.connect_hostile_relay(CHANNEL));
    network.send_message(
        viewer,
        &Message::Subscribe {
            incarnation,
            start: Start::Keyframe,
            next_generation: None,
            renditions: Default::default(),
        },
    );
    network.send_heartbeat(publisher, &identity, 1);
    let announcement = network.find_messages(child).last().cloned().unwrap();
    network.send_message(child, &announcement);
    network.send_heartbeat(child, &identity, 3);
    network.send_heartbeat(publisher, &identity, 2);
    network.run_for(400);
    assert!(matches!(network.find_messages(child).last(), Some(Message::Subscribe { .. })));
    network.send_heartbeat(child, &identity, 3);
    network.run_for(400);
    assert_eq!(network.sequences, [1, 2, 3].map(|sequence| (viewer, sequence)));
}

#[test]
fn key_update_is_served_until_10_seconds_after_its_successor_arrived() {
    let mut network = Network::new();
    let (publisher, identity, _) = network.connect_publisher();
    network.send_key_update(publisher, &identity, 1);
    for generation in [2, 3] {
        network.run_for(11_000);
        network.send_key_update(publisher, &identity, generation);
    }
    let viewer = network.connect_viewer();
    network.send_message(viewer, &Message::FollowKeys(KeyCursor { incarnation: 1, leaf: 0, next_generation: 1 }));
    let get_generation = |message: &Message| match message {
        Message::KeySlice(bytes) => Some(codec::decode::<KeySlice<'_>>(bytes).unwrap().cursor.next_generation),
        _ => None,
    };
    assert_eq!(network.find_messages(viewer).filter_map(get_generation).collect::<Vec<_>>(), [2, 3]);
}

#[test]
fn flood_of_hellos_stays_within_the_credit_and_delays_a_viewer_by_one_turn() {
    let mut network = Network::new();
    let (publisher, identity, _) = network.connect_publisher();
    network.send_heartbeat(publisher, &identity, 1);
    let (hostile, viewer) = (network.connect_hostile_relay(CHANNEL), network.connect_viewer());
    let create_join = |suffix| Message::Join(JoinMessage::from_viewer(Bytes::new(), vec![suffix].into()));
    for _ in 0..4 {
        (0..50).for_each(|_| network.peers.send(hostile, &create_join(0)));
        network.run_for(10);
    }
    // The second hello replaces the first, which is still waiting for credit.
    network.send_message(viewer, &create_join(1));
    network.send_message(viewer, &create_join(2));
    network.send_message(publisher, &Message::JoinCredit { limit: INITIAL_JOIN_CREDIT + 4 });
    network.run_for(20);

    let suffixes: Vec<_> = (network.messages.iter())
        .filter_map(|(link, message)| match message {
            Message::Join(join) if *link == publisher => Some(join.clone()),
            _ => None,
        })
        .scan(JoinReceiver::with_limit(u64::MAX), |receiver, join| receiver.decode(publisher, join))
        .map(|join| join.suffix[0])
        .collect();
    assert_eq!(suffixes[INITIAL_JOIN_CREDIT as usize..], [0, 2, 0, 0]);
}

#[test]
fn frames_that_a_source_repeats_under_newer_signatures_are_forwarded_once() {
    let mut network = Network::new();
    let (source, identity, incarnation) = network.connect_publisher();
    let viewer = network.connect_viewer();
    let renditions = Default::default();
    let subscription = Message::Subscribe { incarnation, start: Start::Keyframe, next_generation: None, renditions };
    network.send_message(viewer, &subscription);
    // Each bundle is what merging all earlier ones gives, which needs no key.
    let mut bundle = Bundle { incarnation: 1, layers: vec![Layer::default()], ..Bundle::default() };
    for sequence in 1..=10 {
        let header = FrameHeader::new(Track::Audio, false, sequence);
        bundle.frames.push(SealedFrame { header, ciphertext: b"ciphertext" });
        bundle.sequence = sequence;
        bundle.layers[0].frame_count = sequence;
        bundle.sign(&CHANNEL, &identity);
        network.send_bundle(source, &bundle);
        network.run_for(35);
    }
    network.run_for(400);
    let bundles: Vec<_> = network.bundles.iter().map(|bytes| Bundle::decode(bytes).unwrap()).collect();
    assert!(bundles.iter().all(|bundle| bundle.verify(&CHANNEL, &incarnation.signing_key)));
    let timestamps_ms = bundles.iter().flat_map(Bundle::frames).map(|(header, _)| header.timestamp_ms);
    assert_eq!(timestamps_ms.collect::<Vec<_>>(), Vec::from_iter(1..=10));
}

#[test]
fn forged_bundle_among_those_of_one_turn_is_the_only_one_dropped() {
    for forged_sequence in 1..=6 {
        let mut network = Network::new();
        let (publisher, identity, incarnation) = network.connect_publisher();
        let viewer = network.connect_viewer();
        let renditions = Default::default();
        let subscription =
            Message::Subscribe { incarnation, start: Start::Backfill, next_generation: None, renditions };
        network.send_message(viewer, &subscription);
        for sequence in 1..=5 {
            let mut bundle = Bundle { incarnation: 1, sequence, ..Bundle::default() };
            bundle.sign(&CHANNEL, if sequence == forged_sequence { &network.hostile_identity } else { &identity });
            network.queue_bundle(publisher, &bundle);
        }
        network.run_for(300);
        let is_genuine = |bytes: &Bytes| Bundle::decode(bytes).unwrap().verify(&CHANNEL, &incarnation.signing_key);
        assert!(network.bundles.iter().all(is_genuine), "forged_sequence = {forged_sequence}");
        assert_eq!(network.sequences.last(), Some(&(viewer, if forged_sequence == 5 { 4 } else { 5 })));
        assert_eq!(network.relay.get_stats().counters.get("invalid_bundle"), u64::from(forged_sequence <= 5));
    }
}

#[test]
fn worker_that_stays_behind_its_socket_sheds_and_refuses_the_streams_with_the_fewest_viewers() {
    let mut network = Network::new();
    network.connect_publisher();
    let viewer = network.connect_viewer();
    for index in 100..250 {
        network.connect_hostile_relay(StreamId([index; 16]));
    }
    let set_backlog = |network: &mut Network, has_unread_input, duration_ms| {
        network.relay.record_input(network.now.instant, has_unread_input);
        network.run_for(duration_ms);
        network.relay.get_stats().counters.get("stream_shed")
    };
    assert_eq!(set_backlog(&mut network, true, 1900), 0);
    assert_eq!(set_backlog(&mut network, false, 600), 0);
    assert_eq!(set_backlog(&mut network, true, 2499), 15);
    set_backlog(&mut network, false, 0);
    assert_eq!(network.relay.get_stats().stream_count, 136);
    assert!(!network.find_messages(viewer).any(|message| matches!(message, Message::Refusal(_))));

    let identity = network.hostile_identity.clone();
    let mut is_admitted = |index| {
        let link =
            network.request_admission(StreamId([index; 16]), Admission::Relay(identity.public().signing), &identity);
        network.find_messages(link).any(|message| matches!(message, Message::Welcome { .. }))
    };
    assert!((10..20).filter(|index| is_admitted(*index)).count() <= 2);
    network.run_for(500);
    network.connect_hostile_relay(StreamId([20; 16]));
}
