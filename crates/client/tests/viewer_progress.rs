//! What a viewer counts as progress, with two emulated relays, on virtual time.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_client::node::ViewerNode;
use blindrelay_client::{Frame, Track, ViewerConfig, ViewerEvent};
use blindrelay_e2ee::{BroadcastSender, BundleError};
use blindrelay_proto::{
    Bundle, Contact, Delegated, Entropy, Identity, Instant, Manifest, Node, Now, Outbox, Role, Route, Serial, Signed,
    Signer, StreamHeader, StreamId, SubscriberId, Ticket, Trust, UnixTime, VerifyingKey, ViewerAccess,
};
use blindrelay_transport::message::{Message, Start};
use blindrelay_transport::{Backoff, Endpoint, EndpointConfig, Event, Fanout, Flow, LinkId, MediaProfile, Tap};
use bytes::Bytes;

const CHANNEL: StreamId = StreamId([7; 16]);
const EXPIRY: UnixTime = UnixTime(u64::MAX);
const STEP_MS: u64 = 5;
const BUNDLE_INTERVAL_MS: u64 = 40;
const HEARTBEAT_INTERVAL_MS: u64 = 200;

struct Relay {
    address: SocketAddr,
    endpoint: Endpoint,
    fanout: Fanout,
    /// Bundles that the relay has not forwarded.
    bundles: VecDeque<Bytes>,
    /// Above `STEP_MS`, the relay forwards one bundle in each interval.
    forwarding_interval_ms: u64,
    /// The relay answers only at this interval, which emulates a round trip.
    response_interval_ms: u64,
    forwards_signals: bool,
    /// Whether the relay sends `SourceLost` between its heartbeats.
    reports_source_loss: bool,
    viewer_link: Option<LinkId>,
    /// The relay receives one in this many of the viewer's datagrams.
    receive_stride: usize,
    datagram_count: usize,
}

struct Network {
    now: Now,
    organization: Identity,
    sender: BroadcastSender,
    header: Box<Delegated<StreamHeader>>,
    has_roster: bool,
    has_frames: bool,
    relays: Vec<Relay>,
    viewer: ViewerNode,
    /// The index of the relay of each `RelayChanged` event.
    used_relays: Vec<usize>,
    accepted_link_count: usize,
    /// The counter of each accepted frame.
    frame_counters: Vec<u64>,
    /// The start of the newest subscription.
    last_start: Option<Start>,
}

impl Network {
    /// Returns a network whose publisher has no roster view yet, once the viewer has chosen a relay.
    /// No signal has reached the publisher by then.
    fn start() -> Self {
        let (mut entropy, now) = (Entropy::from_seed(1), Now::default());
        let [organization, administrator, publisher, identity] = [(); 4].map(|()| Identity::generate(&mut entropy));
        let trust = Trust::new(organization.public().signing);
        let sender = BroadcastSender::new(now, CHANNEL, 1, publisher.clone(), trust, entropy.fork());
        let header = Signer::issue(&organization, publisher, Role::Publisher(CHANNEL), EXPIRY).sign(sender.header());
        let create_relay = |port| {
            let (identity, address) = (Identity::generate(&mut entropy), ([127, 0, 0, 1], port).into());
            let contact = Contact { address, key: identity.public().exchange };
            let config = EndpointConfig { identity: Some(identity), ..Default::default() };
            let relay = Relay {
                address,
                endpoint: Endpoint::new(config, entropy.fork()),
                fanout: Fanout::new(CHANNEL),
                bundles: VecDeque::new(),
                forwarding_interval_ms: STEP_MS,
                response_interval_ms: STEP_MS,
                forwards_signals: false,
                reports_source_loss: false,
                viewer_link: None,
                receive_stride: 1,
                datagram_count: 0,
            };
            (contact, relay)
        };
        let (bootstrap, relays) = (1..=2).map(create_relay).unzip();
        let (subscriber, serial) = (SubscriberId([1; 16]), Serial(1));
        let ticket = Ticket { channel: CHANNEL, subscriber, serial, expiry: EXPIRY, identity: *identity.public() };
        let ticket = Signer::issue(&organization, administrator, Role::Administrator, EXPIRY).sign(ticket);
        let access = ViewerAccess { organization: organization.public().signing, bootstrap, ticket, identity };
        let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
        let mut network = Self {
            now,
            organization,
            sender,
            header: Box::new(header),
            has_roster: false,
            has_frames: false,
            relays,
            viewer: ViewerNode::new(config, now, entropy),
            used_relays: Vec::new(),
            accepted_link_count: 0,
            frame_counters: Vec::new(),
            last_start: None,
        };
        network.run_for(1);
        assert_eq!(network.used_relays.len(), 1);
        network.relays.iter_mut().for_each(|relay| relay.forwards_signals = true);
        network
    }

    fn get_first_relay(&mut self) -> &mut Relay {
        &mut self.relays[self.used_relays[0]]
    }

    /// Starts incarnation `number` under a new credential, and returns that credential's key.
    fn restart_publisher(&mut self, number: u64) -> VerifyingKey {
        let key = self.replace_sender(number, number);
        self.send_to_viewer(&Message::Announce(self.header.clone()));
        key
    }

    /// Like [`restart_publisher`](Self::restart_publisher), but announces nothing.
    fn replace_sender(&mut self, number: u64, seed: u64) -> VerifyingKey {
        let mut entropy = Entropy::from_seed(seed);
        let (publisher, trust) = (Identity::generate(&mut entropy), Trust::new(self.organization.public().signing));
        let key = publisher.public().signing;
        self.sender = BroadcastSender::new(self.now, CHANNEL, number, publisher.clone(), trust, entropy);
        let signer = Signer::issue(&self.organization, publisher, Role::Publisher(CHANNEL), EXPIRY);
        *self.header = signer.sign(self.sender.header());
        key
    }

    fn send_manifest(&mut self, version: u64, revoked: Vec<VerifyingKey>) {
        let manifest = Manifest { version, expiry: EXPIRY, relays: Vec::new(), roster: Vec::new(), revoked };
        self.send_to_viewer(&Message::Manifest(Signed::new(manifest, &self.organization)));
    }

    /// Sends `message` from the first relay, and runs for 200 ms.
    fn send_to_viewer(&mut self, message: &Message) {
        let relay = self.get_first_relay();
        relay.endpoint.send(relay.viewer_link.unwrap(), message);
        self.run_for_ms(200);
    }

    /// Returns a bundle of one frame that no relay has received.
    fn seal_bundle(&mut self) -> Bytes {
        let frame = Frame { track: Track::Audio, is_keyframe: false, payload: Bytes::new() };
        self.sender.seal_frame(self.now, &frame).unwrap();
        self.sender.finish_bundle(self.now)
    }

    fn run_for(&mut self, duration_s: u64) {
        self.run_for_ms(duration_s * 1000);
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now.instant += Duration::from_millis(STEP_MS);
            self.advance_publisher();
            self.advance_viewer();
            (0..self.relays.len()).for_each(|index| self.advance_relay(index));
        }
    }

    fn is_due(&self, interval_ms: u64) -> bool {
        self.now.instant.as_micros().is_multiple_of(interval_ms * 1000)
    }

    fn advance_publisher(&mut self) {
        if self.has_roster {
            self.sender.handle_view_time(self.now, self.now.instant);
        }
        while let Some(job) = self.sender.poll_job() {
            self.sender.handle_job_result(self.now, job.run());
        }
        while let Some((mut route, payload)) = self.sender.poll_signal() {
            let relay = &mut self.relays[route.0.pop().unwrap() as usize];
            relay.endpoint.send(relay.viewer_link.unwrap(), &Message::Reply { route, payload });
        }
        if self.is_due(if self.has_frames { BUNDLE_INTERVAL_MS } else { HEARTBEAT_INTERVAL_MS }) {
            if self.has_frames {
                let frame = Frame { track: Track::Audio, is_keyframe: false, payload: Bytes::new() };
                self.sender.seal_frame(self.now, &frame).unwrap();
            }
            let bundle = self.sender.finish_bundle(self.now);
            self.relays.iter_mut().for_each(|relay| relay.bundles.push_back(bundle.clone()));
        }
    }

    fn advance_viewer(&mut self) {
        let mut outbox = Outbox::default();
        self.viewer.advance(self.now, &mut outbox);
        let find_relay = |address: SocketAddr| usize::from(address.port() - 1);
        for transmit in outbox.iter() {
            let relay = &mut self.relays[find_relay(transmit.destination)];
            for datagram in transmit.datagrams() {
                relay.datagram_count += 1;
                if relay.datagram_count.is_multiple_of(relay.receive_stride) {
                    relay.endpoint.handle_datagram(self.now, ([127, 0, 0, 1], 3).into(), &mut datagram.to_vec());
                }
            }
        }
        while let Some(event) = self.viewer.poll_event() {
            match event {
                ViewerEvent::RelayChanged { address } => self.used_relays.push(find_relay(address)),
                ViewerEvent::Frame(frame) => self.frame_counters.push(frame.position.counter),
                _ => {}
            }
        }
    }

    fn advance_relay(&mut self, index: usize) {
        let (now, is_forwarding_due) = (self.now, self.is_due(self.relays[index].forwarding_interval_ms));
        let is_report_due = self.is_due(HEARTBEAT_INTERVAL_MS / 4);
        if !self.is_due(self.relays[index].response_interval_ms) {
            return;
        }
        let relay = &mut self.relays[index];
        while let Some(event) = relay.endpoint.poll_event() {
            self.accepted_link_count += usize::from(matches!(event, Event::Accepted { .. }));
            let Event::Message { link, payload, .. } = event else { continue };
            match relay.endpoint.decode_message(&payload).unwrap() {
                Message::Hello(_) => {
                    relay.viewer_link = Some(link);
                    relay.endpoint.set_authorized(link);
                    // This profile sends bundles without batching.
                    relay.endpoint.set_media_profile(link, MediaProfile::Backbone);
                    relay.endpoint.send(link, &Message::Announce(self.header.clone()));
                }
                Message::Subscribe { start, .. } if !relay.fanout.is_subscribed(link) => {
                    self.last_start = Some(start);
                    relay.fanout.subscribe(now.instant, link, Start::Recent(0));
                }
                Message::Request { payload, .. } if relay.forwards_signals => {
                    let mut route = Route::default();
                    route.0.push(index as _);
                    self.sender.handle_signal(now, route, &payload);
                }
                _ => {}
            }
        }
        let bundle_count = if relay.forwarding_interval_ms == STEP_MS { usize::MAX } else { is_forwarding_due.into() };
        for bytes in std::iter::from_fn(|| relay.bundles.pop_front()).take(bundle_count) {
            relay.fanout.append(now.instant, bytes.clone(), &Bundle::decode(&bytes).unwrap(), None);
        }
        if let Some(link) = relay.viewer_link.filter(|_| relay.reports_source_loss && is_report_due) {
            relay.endpoint.send(link, &Message::SourceLost);
        }
        relay.fanout.advance(now.instant, &mut relay.endpoint);
        let mut outbox = Outbox::default();
        relay.endpoint.advance(now, &mut outbox);
        for datagram in outbox.iter().flat_map(|transmit| transmit.datagrams()) {
            self.viewer.handle_datagram(now, relay.address, &mut datagram.to_vec());
        }
    }
}

#[test]
fn viewer_leaves_a_relay_whose_heartbeats_are_older_than_the_freshness_window() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    assert_eq!(network.sender.get_stats().session_count, 1);
    // The heartbeats are 10 s old after 18 s.
    network.get_first_relay().forwarding_interval_ms = 450;
    network.run_for(21);
    assert_eq!(network.used_relays.len(), 2);
}

#[test]
fn joiner_leaves_a_relay_that_forwards_only_heartbeats() {
    for reports_source_loss in [false, true] {
        let mut network = Network::start();
        let relay = network.get_first_relay();
        (relay.forwards_signals, relay.reports_source_loss) = (false, reports_source_loss);
        network.has_roster = true;
        network.run_for(5);
        assert_eq!((network.used_relays.len(), network.sender.get_stats().session_count), (1, 0));
        network.run_for(4);
        assert_eq!((network.used_relays.len(), network.sender.get_stats().session_count), (2, 1));
    }
}

#[test]
fn joiner_leaves_a_relay_that_withholds_signals_for_a_more_distant_one() {
    let mut network = Network::start();
    network.relays[1 - network.used_relays[0]].response_interval_ms = 100;
    network.get_first_relay().forwards_signals = false;
    (network.has_roster, network.has_frames) = (true, true);
    network.run_for(6);
    assert_eq!((network.used_relays.len(), network.sender.get_stats().session_count), (2, 1));
}

#[test]
fn viewer_keeps_an_honest_relay_while_the_publisher_is_paused_or_idle() {
    let mut network = Network::start();
    let link_count = network.accepted_link_count;
    for has_roster in [false, true, false, true] {
        network.has_roster = has_roster;
        network.run_for(30);
    }
    assert_eq!(network.sender.get_stats().session_count, 1);
    assert_eq!((network.used_relays.len(), network.accepted_link_count), (1, link_count));
}

#[test]
fn bundles_behind_an_altered_one_are_accepted_if_the_next_relay_starts_after_them() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    for counter in 0..4 {
        let frame = Frame { track: Track::Audio, is_keyframe: false, payload: Bytes::new() };
        network.sender.seal_frame(network.now, &frame).unwrap();
        let mut bundle = network.sender.finish_bundle(network.now).to_vec();
        *bundle.last_mut().unwrap() ^= u8::from(counter == 0);
        network.get_first_relay().bundles.push_back(bundle.into());
    }
    network.has_frames = true;
    network.run_for(2);
    assert_eq!((network.used_relays.len(), &network.frame_counters[..3]), (2, &[1, 2, 3][..]));
}

/// Sends an altered copy before each bundle.
struct AlteredCopyTap;

impl Tap for AlteredCopyTap {
    fn is_rewriting(&self, _now: Instant) -> bool {
        true
    }

    fn rewrite(&mut self, _now: Instant, _link: LinkId, flow: Flow, payload: Bytes) -> Vec<Bytes> {
        let mut altered = payload.to_vec();
        *altered.last_mut().unwrap() ^= 1;
        if flow == Flow::Media { vec![altered.into(), payload] } else { vec![payload] }
    }
}

#[test]
fn bundles_behind_an_altered_copy_wait_only_for_a_gap_and_are_not_requested_again() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    network.get_first_relay().endpoint.set_tap(Box::new(AlteredCopyTap));
    let mut last_sequence = 0;
    for counter in 0..5 {
        let frame = Frame { track: Track::Audio, is_keyframe: false, payload: Bytes::new() };
        network.sender.seal_frame(network.now, &frame).unwrap();
        let bytes = network.sender.finish_bundle(network.now);
        last_sequence = Bundle::decode(&bytes).unwrap().sequence;
        network.get_first_relay().bundles.extend((counter != 3).then_some(bytes));
    }
    network.run_for_ms(100);
    assert_eq!(network.frame_counters, [0, 1, 2]);

    // Both relays stall, so the viewer keeps subscribing.
    network.relays.iter_mut().for_each(|relay| relay.forwarding_interval_ms = 1_000_000);
    network.run_for(8);
    assert_eq!(network.frame_counters, [0, 1, 2, 4]);
    assert_eq!(network.last_start, Some(Start::After(last_sequence)));
}

#[test]
fn viewer_resumes_within_3_s_from_a_relay_that_states_a_backoff_and_reports_source_loss() {
    for report_time_ms in (0..2000).step_by(100) {
        let mut network = Network::start();
        (network.has_roster, network.has_frames) = (true, true);
        network.run_for(2);

        // Loss from the viewer makes the relay state a backoff, which it still holds during the stall.
        let relay = network.get_first_relay();
        let link = relay.viewer_link.unwrap();
        relay.endpoint.set_media_profile(link, MediaProfile::Viewer);
        relay.receive_stride = 3;
        let has_backoff = (0..60).any(|_| {
            network.run_for(1);
            network.get_first_relay().endpoint.get_status(link).unwrap().backoff >= Backoff::Heavy
        });
        assert!(has_backoff && network.used_relays.len() == 1);
        let relay = network.get_first_relay();
        (relay.receive_stride, relay.forwarding_interval_ms) = (1, 1_000_000);

        let (mut frame_count, mut last_frame_ms, mut max_gap_ms) = (network.frame_counters.len(), 0, 0);
        for time_ms in (0..5000).step_by(STEP_MS as usize) {
            if time_ms == report_time_ms {
                network.get_first_relay().endpoint.send(link, &Message::SourceLost);
            }
            network.run_for_ms(STEP_MS);
            max_gap_ms = max_gap_ms.max(time_ms - last_frame_ms);
            if network.frame_counters.len() > frame_count {
                (frame_count, last_frame_ms) = (network.frame_counters.len(), time_ms);
            }
        }
        assert!(max_gap_ms < 3000, "report_time_ms = {report_time_ms}, max_gap_ms = {max_gap_ms}");
    }
}

#[test]
fn manifest_that_revokes_the_superseded_publisher_erases_its_keys() {
    let mut network = Network::start();
    network.has_roster = true;
    let revoked_key = network.restart_publisher(2);
    let [first_bundle, second_bundle] = [(); 2].map(|()| network.seal_bundle());
    network.restart_publisher(3);
    assert_eq!(network.viewer.receiver_mut().key_cursor().unwrap().incarnation, 3);
    network.viewer.receiver_mut().handle_bundle(network.now, first_bundle).unwrap();

    network.send_manifest(1, vec![revoked_key]);
    let result = network.viewer.receiver_mut().handle_bundle(network.now, second_bundle);
    network.run_for_ms(STEP_MS);
    assert_eq!((result, network.frame_counters), (Err(BundleError::UnknownIncarnation), vec![0]));
}

#[test]
fn revoked_publisher_is_rejected_after_the_replay_of_an_older_header() {
    let mut network = Network::start();
    network.has_roster = true;
    let older_header = network.header.clone();
    let adopted_key = network.restart_publisher(2);

    // `older_header` follows the revocation of an incarnation that has not admitted the viewer.
    let publisher = Identity::generate(&mut Entropy::from_seed(3));
    let (announced_key, mut header) = (publisher.public().signing, network.sender.header());
    header.incarnation.number = 3;
    let header = Signer::issue(&network.organization, publisher, Role::Publisher(CHANNEL), EXPIRY).sign(header);
    network.send_to_viewer(&Message::Announce(Box::new(header)));
    network.send_manifest(1, vec![announced_key]);
    network.header = older_header.clone();
    network.send_to_viewer(&Message::Announce(older_header));

    // An invalid slice repeats the handshake with incarnation 2.
    let mut slice = blindrelay_proto::codec::encode(&network.viewer.receiver_mut().key_cursor().unwrap());
    slice.extend([0; 66]);
    network.send_to_viewer(&Message::KeySlice(slice.into()));
    network.run_for(1);
    assert_eq!(network.viewer.counters().get("handshake_repeated"), 1);

    network.send_manifest(2, vec![announced_key, adopted_key]);
    network.has_frames = true;
    network.run_for(1);
    assert_eq!(network.frame_counters.len(), 0);
}

#[test]
fn bundle_of_another_incarnation_with_the_same_number_does_not_advance_the_subscription() {
    let mut network = Network::start();
    network.has_roster = true;
    network.restart_publisher(2);
    (0..2000).for_each(|_| drop(network.sender.finish_bundle(network.now)));
    let (previous_bundle, previous_incarnation) = (network.seal_bundle(), network.sender.header().incarnation);
    (10..).find(|seed| {
        network.replace_sender(2, *seed);
        network.sender.header().incarnation > previous_incarnation
    });
    network.get_first_relay().forwards_signals = false;
    network.send_to_viewer(&Message::Announce(network.header.clone()));
    network.get_first_relay().bundles.push_back(previous_bundle);
    network.run_for_ms(50);
    (network.get_first_relay().forwards_signals, network.has_frames) = (true, true);
    let link_count = network.accepted_link_count;
    network.run_for(12);
    assert!(!network.frame_counters.is_empty());
    assert_eq!(network.accepted_link_count, link_count);
}
