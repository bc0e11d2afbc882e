//! A publisher, two emulated relays and a viewer.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_client_core::ViewerNode;
use blindrelay_client_core::{ViewerConfig, ViewerEvent, ViewerState};
use blindrelay_e2ee::Frame;
use blindrelay_e2ee::{BroadcastSender, StreamOrigin};
use blindrelay_proto::Track;
use blindrelay_proto::distribution::Clearance;
use blindrelay_proto::{
    Bundle, Contact, Delegated, Entropy, Identity, Manifest, Node, Now, Outbox, Role, Route, Serial, Signed, Signer,
    StreamHeader, StreamId, SubscriberId, Ticket, Trust, UnixTime, VerifyingKey, ViewerAccess,
};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Message, Refusal, Start};
use blindrelay_session::{Fanout, LinkRole, send_train};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, LinkId};
use bytes::Bytes;

pub const CHANNEL: StreamId = StreamId([7; 16]);
pub const EXPIRY: UnixTime = UnixTime(u64::MAX);
pub const STEP_MS: u64 = 5;
pub const BUNDLE_INTERVAL_MS: u64 = 40;
pub const HEARTBEAT_INTERVAL_MS: u64 = 200;

pub struct Relay {
    address: SocketAddr,
    pub endpoint: Endpoint,
    pub fanout: Fanout,
    /// Bundles that the relay has not forwarded.
    pub bundles: VecDeque<Bytes>,
    /// Above `STEP_MS`, the relay forwards one bundle in each interval.
    pub forwarding_interval_ms: u64,
    /// The relay answers only at this interval, which emulates a round trip.
    pub response_interval_ms: u64,
    pub forwards_signals: bool,
    /// Whether the relay sends `SourceLost` between its heartbeats.
    pub reports_source_loss: bool,
    /// The relay's answer to a hello, if it admits nobody.
    pub refusal: Option<Refusal>,
    pub viewer_link: Option<LinkId>,
}

pub struct Network {
    pub now: Now,
    pub organization: Identity,
    pub sender: BroadcastSender,
    pub header: Box<Delegated<StreamHeader>>,
    pub has_roster: bool,
    pub has_frames: bool,
    pub relays: Vec<Relay>,
    pub viewer: ViewerNode,
    /// How far the viewer's wall clock is ahead when it receives a datagram.
    pub viewer_wall_offset: Duration,
    /// The index of the relay of each `RelayChanged` event.
    pub used_relays: Vec<usize>,
    pub state: ViewerState,
    pub accepted_link_count: usize,
    /// Whether the viewer has opened its first spare link, which `accepted_link_count` leaves out.
    has_spare_link: bool,
    /// The counter of each accepted frame.
    pub frame_counters: Vec<u64>,
    /// The `frame_count` of each `Gap` event.
    pub gap_sizes: Vec<u64>,
    /// The start of the newest subscription.
    pub last_start: Option<Start>,
    /// The `FollowKeys` messages that the relays have received.
    pub key_cursor_count: usize,
}

impl Network {
    /// Returns a network whose publisher has no roster view yet, once the viewer has chosen a relay.
    /// No signal has reached the publisher by then.
    pub fn start() -> Self {
        Self::start_with_egress_limit(None)
    }

    /// Like `start`, with relays that send at most `max_egress_rate` bytes per second.
    pub fn start_with_egress_limit(max_egress_rate: Option<f64>) -> Self {
        Self::start_after_pause(max_egress_rate, 0)
    }

    /// Like `start_with_egress_limit`, after a pause of `pause_ms`, whose heartbeats the first relay replays at their pace.
    pub fn start_after_pause(max_egress_rate: Option<f64>, pause_ms: u64) -> Self {
        let (mut entropy, now) = (Entropy::from_seed(1), Now::default());
        let [organization, administrator, publisher, identity] = [(); 4].map(|()| Identity::generate(&mut entropy));
        let sender = BroadcastSender::new(now, CHANNEL, 1, publisher.clone(), entropy.fork());
        let header = Signer::issue(&organization, publisher, Role::Publisher(CHANNEL), EXPIRY).sign(sender.header());
        let create_relay = |port| {
            let (identity, address) = (Identity::generate(&mut entropy), ([127, 0, 0, 1], port).into());
            let contact = Contact { address, key: identity.public().exchange };
            let config = EndpointConfig { identity: Some(identity), max_egress_rate, ..Default::default() };
            let relay = Relay {
                address,
                endpoint: Endpoint::new(config, entropy.fork()),
                fanout: Fanout::new(CHANNEL),
                bundles: VecDeque::new(),
                forwarding_interval_ms: STEP_MS,
                response_interval_ms: STEP_MS,
                forwards_signals: false,
                reports_source_loss: false,
                refusal: None,
                viewer_link: None,
            };
            (contact, relay)
        };
        let (contacts, relays): (Vec<_>, _) = (1..=2).map(create_relay).unzip();
        let (subscriber, serial) = (SubscriberId([1; 16]), Serial(1));
        let ticket = Ticket { channel: CHANNEL, subscriber, serial, expiry: EXPIRY, identity: *identity.public() };
        let ticket = Signer::issue(&organization, administrator, Role::Administrator, EXPIRY).sign(ticket);
        let access = ViewerAccess {
            organization: organization.public().signing,
            bootstrap: contacts.into(),
            ticket,
            identity,
            channel_secret: None,
        };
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
            viewer_wall_offset: Duration::ZERO,
            used_relays: Vec::new(),
            state: ViewerState::Connecting,
            accepted_link_count: 0,
            has_spare_link: false,
            frame_counters: Vec::new(),
            gap_sizes: Vec::new(),
            last_start: None,
            key_cursor_count: 0,
        };
        for _ in 0..pause_ms / HEARTBEAT_INTERVAL_MS {
            network.now.instant += Duration::from_millis(HEARTBEAT_INTERVAL_MS);
            network.advance_publisher();
            network.relays.iter_mut().for_each(|relay| relay.forwarding_interval_ms = HEARTBEAT_INTERVAL_MS);
        }
        network.now.wall = network.now.wall + Duration::from_millis(pause_ms);
        network.run_for(1);
        assert_eq!(network.used_relays.len(), 1);
        network.relays[1 - network.used_relays[0]].forwarding_interval_ms = STEP_MS;
        network.relays.iter_mut().for_each(|relay| relay.forwards_signals = true);
        network
    }

    pub fn get_first_relay(&mut self) -> &mut Relay {
        &mut self.relays[self.used_relays[0]]
    }

    /// Starts incarnation `number` under a new credential, and returns that credential's key.
    pub fn restart_publisher(&mut self, number: u64) -> VerifyingKey {
        let key = self.replace_sender(number, number);
        self.send_to_viewer(&Message::Announce(self.header.clone()));
        key
    }

    /// Like [`restart_publisher`](Self::restart_publisher), but announces nothing.
    pub fn replace_sender(&mut self, number: u64, seed: u64) -> VerifyingKey {
        let mut entropy = Entropy::from_seed(seed);
        let publisher = Identity::generate(&mut entropy);
        let key = publisher.public().signing;
        self.sender = BroadcastSender::new(self.now, CHANNEL, number, publisher.clone(), entropy);
        let signer = Signer::issue(&self.organization, publisher, Role::Publisher(CHANNEL), EXPIRY);
        *self.header = signer.sign(self.sender.header());
        key
    }

    pub fn send_manifest(&mut self, version: u64, revoked: Vec<VerifyingKey>) {
        let manifest = Manifest { version, expiry: EXPIRY, revoked, ..Manifest::default() };
        self.send_to_viewer(&Message::Manifest(Signed::new(manifest, &self.organization)));
    }

    /// Sends `message` from the first relay, and runs for 200 ms.
    pub fn send_to_viewer(&mut self, message: &Message) {
        let relay = self.get_first_relay();
        relay.endpoint.send(relay.viewer_link.unwrap(), message);
        self.run_for_ms(200);
    }

    /// Returns a bundle of one frame that no relay has received.
    pub fn seal_bundle(&mut self) -> Bytes {
        let frame = Frame { track: Track::Audio, is_keyframe: false, payload: Bytes::new() };
        self.sender.seal_frame(self.now, &frame).unwrap();
        self.sender.finish_bundle(self.now)
    }

    /// Returns four consecutive bundles of one frame each. The first has an invalid signature.
    pub fn create_bundles_with_altered_first(&mut self) -> [Bytes; 4] {
        std::array::from_fn(|index| {
            let bytes = self.seal_bundle();
            let mut bundle = Bundle::decode(&bytes).unwrap();
            // An altered count also keeps the relay from merging this bundle with the genuine ones.
            bundle.layers[0].frame_count += if index == 0 { 100 } else { 0 };
            bundle.encode().into()
        })
    }

    pub fn run_for(&mut self, duration_s: u64) {
        self.run_for_ms(duration_s * 1000);
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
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
        while let Some(job) = self.sender.distributor.poll_job(&Trust::new(self.organization.public().signing)) {
            self.sender.distributor.handle_job_result(job.run());
        }
        while let Some((mut route, payload)) =
            self.sender.distributor.poll_signal().or_else(|| self.sender.poll_reply(self.now, |_| Clearance::Exclusive))
        {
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
                relay.endpoint.handle_datagram(self.now, ([127, 0, 0, 1], 3).into(), &mut datagram.to_vec());
            }
        }
        while let Some(event) = self.viewer.poll_event() {
            match event {
                ViewerEvent::State(state) => self.state = state,
                ViewerEvent::RelayChanged { address } => self.used_relays.push(find_relay(address)),
                ViewerEvent::Gap { frame_count } => self.gap_sizes.push(frame_count),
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
                Message::KeepOpen => {
                    self.accepted_link_count -= usize::from(!std::mem::replace(&mut self.has_spare_link, true));
                    relay.endpoint.set_authorized_for_small_messages(link);
                }
                Message::Hello(_) => {
                    if let Some(refusal) = relay.refusal {
                        relay.endpoint.send(link, &Message::create_refusal(refusal));
                        continue;
                    }
                    relay.viewer_link = Some(link);
                    relay.endpoint.set_authorized(link);
                    // This profile sends bundles without batching.
                    relay.endpoint.set_link_config(link, LinkRole::Backbone.get_config());
                    relay.endpoint.send(link, &Message::Announce(self.header.clone()));
                }
                _ if relay.refusal.is_some() => {}
                Message::TrainRequest => send_train(&mut relay.endpoint, link),
                Message::Subscribe { start, .. } if !relay.fanout.is_subscribed(link) => {
                    self.last_start = Some(start);
                    relay.fanout.subscribe(now.instant, link, Start::Recent(0));
                }
                Message::FollowKeys(_) => self.key_cursor_count += 1,
                Message::Join(message) if relay.forwards_signals => {
                    let join = message.into_viewer_join(LinkId(index as u64)).unwrap();
                    self.sender.distributor.handle_signal(now, join.route, &[join.prefix, join.suffix].concat());
                }
                Message::Request { payload, .. } if relay.forwards_signals => {
                    let mut route = Route::default();
                    route.0.push(index as _);
                    self.sender.distributor.handle_signal(now, route, &payload);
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
            self.viewer.handle_datagram(
                Now { wall: now.wall + self.viewer_wall_offset, ..now },
                relay.address,
                &mut datagram.to_vec(),
            );
        }
    }
}
