//! A selector and emulated relays on virtual time. A relay's stream is a datagram on each activated link every step.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_net::impairment::{Direction, Impaired, LinkProfile};
use blindrelay_proto::{Contact, Entropy, Identity, Instant, Node, Now, Outbox, StreamId};
use blindrelay_session::message::{Greeting, Message, Refusal, Supply};
use blindrelay_session::{
    Candidate, FailoverReason, MessageEndpoint, RelaySelector, SelectorEvent, SelectorRole, ZoneId, send_train,
};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, LinkId};

const STEP: Duration = Duration::from_millis(10);
const COMPLETE_MEDIA: &[u8] = b"complete";
const INCOMPLETE_MEDIA: &[u8] = b"incomplete";

pub fn create_profile(loss_percent: f64, rtt_ms: f64) -> LinkProfile {
    LinkProfile { loss_percent, rtt_ms, ..LinkProfile::default() }
}

pub struct Relay {
    pub contact: Contact,
    pub endpoint: Endpoint,
    pub is_running: bool,
    /// Whether the client's packets reach it.
    pub is_hearing: bool,
    /// Whether it answers the initiations that it has queued.
    pub is_accepting: bool,
    /// What it delivers, and what its greeting states.
    pub supply: Supply,
    pub stated_supply: Supply,
    pub poll_interval_ms: u16,
    /// How long before its media arrives that was new.
    pub lag: Duration,
    /// Its answer to a hello.
    pub refusal: Option<Refusal>,
    pub links: Vec<LinkId>,
    /// The initiations that have reached it.
    pub initiation_count: usize,
}

pub struct Network {
    pub now: Now,
    pub relays: Vec<Relay>,
    pub client: Impaired<Endpoint>,
    pub selector: RelaySelector,
    pub activation_count: usize,
    /// The datagrams that the client has sent.
    pub datagram_count: usize,
    /// The links of all handshakes that the client has started.
    pub attempted_links: BTreeSet<LinkId>,
    pub failovers: Vec<FailoverReason>,
    last_media: Instant,
    /// The number of datagrams from relays whose supply was complete.
    pub complete_media_count: usize,
    /// The longest time without media since [`start`](Self::start) returned.
    pub max_gap: Duration,
}

impl Network {
    /// Returns a network with clean links of 40 ms, in which nothing has run yet.
    pub fn new(role: SelectorRole, relay_count: u16, seed: u64) -> Self {
        let mut entropy = Entropy::from_seed(seed);
        let create_relay = |port| {
            let identity = Identity::generate(&mut entropy);
            Relay {
                contact: Contact { address: ([127, 0, 0, 1], port).into(), key: identity.public().exchange },
                endpoint: Endpoint::new(
                    EndpointConfig { identity: Some(identity), ..Default::default() },
                    entropy.fork(),
                ),
                is_running: true,
                is_hearing: true,
                is_accepting: true,
                supply: Supply::Complete,
                stated_supply: Supply::Complete,
                poll_interval_ms: 0,
                lag: Duration::ZERO,
                refusal: None,
                links: Vec::new(),
                initiation_count: 0,
            }
        };
        let relays: Vec<_> = (0..relay_count).map(create_relay).collect();
        let mut selector = RelaySelector::new(
            role,
            relays.iter().map(|relay| Candidate { contact: relay.contact, steering: 0, zone: None }),
        );
        selector.stream = Some(StreamId([1; 16]));
        let mut network = Self {
            now: Now { instant: Instant::from_micros(1_000_000_000), ..Now::default() },
            relays,
            client: Impaired::new(Endpoint::new(EndpointConfig::default(), entropy), seed),
            selector,
            activation_count: 0,
            datagram_count: 0,
            attempted_links: BTreeSet::new(),
            failovers: Vec::new(),
            last_media: Instant::ZERO,
            complete_media_count: 0,
            max_gap: Duration::ZERO,
        };
        network.set_own_link(create_profile(0.0, 40.0));
        network
    }

    /// Like [`new`](Self::new), once the selector has settled.
    pub fn start(role: SelectorRole, relay_count: u16, seed: u64) -> Self {
        let mut network = Self::new(role, relay_count, seed);
        network.run_for_ms(2000);
        assert_eq!(network.selector.links().count(), role.get_link_count());
        network.activation_count = 0;
        network.max_gap = Duration::ZERO;
        network.relays.iter_mut().for_each(|relay| relay.initiation_count = 0);
        network
    }

    /// Puts each `relay_count` consecutive relays into one zone, and the client into the first.
    pub fn set_zones(&mut self, relay_count: usize) {
        let create_candidate = |(index, relay): (usize, &Relay)| {
            let zone = Some(ZoneId::new(&(index / relay_count).to_string()));
            Candidate { contact: relay.contact, steering: 0, zone }
        };
        self.selector.set_candidates(self.relays.iter().enumerate().map(create_candidate));
        self.selector.set_local_count(relay_count);
    }

    pub fn set_own_link(&mut self, profile: LinkProfile) {
        Direction::BOTH.into_iter().for_each(|direction| self.client.set_default(direction, profile));
    }

    pub fn set_relay_link(&mut self, index: usize, profile: LinkProfile) {
        let address = self.relays[index].contact.address;
        Direction::BOTH.into_iter().for_each(|direction| self.client.set_peer(address, direction, profile));
    }

    pub fn get_healthy_links(&self) -> Vec<LinkId> {
        self.selector.get_healthy_links(self.now.instant, self.client.node())
    }

    /// Returns the indexes of the healthy relays, best first.
    pub fn get_healthy_relays(&self) -> Vec<usize> {
        let get_index = |link| usize::from(self.selector.get_contact(link).unwrap().address.port());
        self.get_healthy_links().into_iter().map(get_index).collect()
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end = self.now.instant + Duration::from_millis(duration_ms);
        while self.now.instant < end {
            self.now.instant += STEP;
            self.advance_client();
            (0..self.relays.len()).for_each(|index| self.advance_relay(index));
            self.max_gap = self.max_gap.max(self.now.instant - self.last_media);
        }
    }

    fn advance_client(&mut self) {
        let now = self.now.instant;
        let endpoint = self.client.node_mut();
        while let Some(event) = endpoint.poll_event() {
            match &event {
                Event::Datagram { link, payload } if [COMPLETE_MEDIA, INCOMPLETE_MEDIA].contains(&&payload[..]) => {
                    self.last_media = now;
                    self.complete_media_count += usize::from(payload == COMPLETE_MEDIA);
                    let index = self.selector.get_contact(*link).map_or(0, |contact| contact.address.port());
                    self.selector.report_progress(now - self.relays[usize::from(index)].lag, *link);
                    if payload == INCOMPLETE_MEDIA {
                        self.selector.report_defect(now, *link, FailoverReason::MissingLayer);
                    }
                }
                Event::Message { link, payload, .. } => {
                    if let Some(Message::Refusal { refusal, retry_after_ms }) = endpoint.decode_message(payload) {
                        self.selector.handle_refusal(now, *link, refusal, retry_after_ms, endpoint);
                    }
                }
                _ => self.selector.handle_event(now, &event),
            }
        }
        // The selector runs only when its timeout is due, so a missing timer fails the tests.
        if self.selector.poll_timeout().is_some_and(|timeout| timeout <= now) {
            self.selector.advance(now, endpoint);
        }
        self.attempted_links.extend(self.selector.links());
        self.failovers.extend(self.selector.take_failover_reason());
        while let Some(event) = self.selector.poll_event() {
            if let SelectorEvent::Activated(link) = event {
                self.activation_count += 1;
                endpoint.send(link, &Message::Unsubscribe);
            }
        }
        // Nothing acknowledges the emulated media, so the relay would otherwise close the link as idle.
        for link in self.selector.active_links().filter(|_| now.as_micros().is_multiple_of(200_000)) {
            endpoint.send_datagram(link, &[]);
        }
        let mut outbox = Outbox::default();
        self.client.advance(self.now, &mut outbox);
        let client_address: SocketAddr = ([127, 0, 0, 2], 1).into();
        for transmit in outbox.iter() {
            self.datagram_count += transmit.datagrams().len();
            let relay = &mut self.relays[usize::from(transmit.destination.port())];
            for datagram in transmit.datagrams().filter(|_| relay.is_running && relay.is_hearing) {
                relay.endpoint.defer_handshakes();
                relay.endpoint.handle_datagram(self.now, client_address, &mut datagram.to_vec());
                if !relay.is_accepting {
                    continue;
                }
                relay.endpoint.accept_handshake(now, &mut |_| {
                    relay.initiation_count += 1;
                    let (supply, poll_interval_ms) = (relay.stated_supply, relay.poll_interval_ms);
                    Greeting { supply, poll_interval_ms, ..Greeting::default() }.encode()
                });
            }
        }
    }

    fn advance_relay(&mut self, index: usize) {
        let relay = &mut self.relays[index];
        if !relay.is_running {
            return;
        }
        while let Some(event) = relay.endpoint.poll_event() {
            let Event::Message { link, payload, .. } = event else { continue };
            match (relay.endpoint.decode_message(&payload), relay.refusal) {
                (Some(Message::TrainRequest), _) => send_train(&mut relay.endpoint, link),
                (Some(Message::KeepOpen), _) => relay.endpoint.set_authorized_for_small_messages(link),
                (_, Some(refusal)) => relay.endpoint.send(link, &Message::create_refusal(refusal)),
                (_, None) => {
                    relay.endpoint.set_authorized(link);
                    relay.links.push(link);
                }
            }
        }
        for link in &relay.links {
            match relay.supply {
                Supply::Complete => relay.endpoint.send_datagram(*link, COMPLETE_MEDIA),
                Supply::Incomplete => relay.endpoint.send_datagram(*link, INCOMPLETE_MEDIA),
                Supply::Stalled => {}
            }
        }
        let mut outbox = Outbox::default();
        relay.endpoint.advance(self.now, &mut outbox);
        for datagram in outbox.iter().flat_map(|transmit| transmit.datagrams()) {
            self.client.handle_datagram(self.now, relay.contact.address, &mut datagram.to_vec());
        }
    }
}
