//! A server and a client on virtual time, with the client's link impaired in both directions.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use blindrelay_net::impairment::{Direction, Impaired, LinkProfile};
use blindrelay_proto::{Contact, Entropy, Identity, Instant, Node, Now, Outbox, UnixTime};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, LinkId};

pub const fn create_address(port: u16) -> SocketAddr {
    SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), port)
}

pub const SERVER_ADDRESS: SocketAddr = create_address(1);

pub fn create_profile(loss_percent: f64, rtt_ms: f64) -> LinkProfile {
    LinkProfile { loss_percent, rtt_ms, jitter_ms: rtt_ms.min(10.0), ..LinkProfile::default() }
}

pub struct Pair {
    pub now: Now,
    pub server: Endpoint,
    pub client: Impaired<Endpoint>,
    pub contact: Contact,
    pub client_address: SocketAddr,
    pub server_link: LinkId,
    pub client_link: LinkId,
    /// Every datagram that reached the server.
    pub client_datagrams: Vec<Vec<u8>>,
    /// The bytes that the server sent to addresses other than the client's.
    pub stray_length: usize,
    /// While this is set, the client does not run, and its impaired link holds what arrives.
    pub is_client_stalled: bool,
}

impl Pair {
    /// Returns a pair with an established link, which the server has authorized.
    pub fn connect(profile: LinkProfile, seed: u64) -> Self {
        Self::connect_with_egress_limit(profile, seed, None)
    }

    /// Like [`connect`](Self::connect), with a server that sends at most `max_egress_rate` bytes per second.
    pub fn connect_with_egress_limit(profile: LinkProfile, seed: u64, max_egress_rate: Option<f64>) -> Self {
        let mut entropy = Entropy::from_seed(seed);
        let identity = Identity::generate(&mut entropy);
        let contact = Contact { address: SERVER_ADDRESS, key: identity.public().exchange };
        let now = Now { instant: Instant::from_micros(60_000_000), wall: UnixTime(0) };
        let mut client = Endpoint::new(EndpointConfig::default(), entropy.fork());
        let client_link = client.connect(now.instant, contact, 0);
        let mut pair = Self {
            now,
            server: Endpoint::new(
                EndpointConfig { identity: Some(identity), max_egress_rate, ..EndpointConfig::default() },
                entropy,
            ),
            client: Impaired::new(client, seed),
            contact,
            client_address: create_address(2),
            server_link: LinkId(0),
            client_link,
            client_datagrams: Vec::new(),
            stray_length: 0,
            is_client_stalled: false,
        };
        pair.set_profile(profile);
        pair.server_link = loop {
            pair.step();
            match pair.server.poll_event() {
                Some(Event::Accepted { link }) => break link,
                event => {
                    assert!(event.is_none() && pair.now.instant < now.instant + Duration::from_secs(5), "{event:?}")
                }
            }
        };
        assert_eq!(pair.client.node_mut().poll_event(), Some(Event::Connected { link: client_link }));
        pair.server.set_authorized(pair.server_link);
        pair
    }

    pub fn set_profile(&mut self, profile: LinkProfile) {
        Direction::BOTH.into_iter().for_each(|direction| self.client.set_default(direction, profile));
    }

    /// Advances one millisecond. A node runs only when its timeout is due, so a missing timer fails the tests.
    pub fn step(&mut self) {
        self.now.instant += Duration::from_millis(1);
        let mut outbox = Outbox::default();
        if self.server.poll_timeout().is_some_and(|timeout| timeout <= self.now.instant) {
            self.server.advance(self.now, &mut outbox);
        }
        for transmit in outbox.iter() {
            match transmit.destination == self.client_address {
                true => transmit
                    .datagrams()
                    .for_each(|datagram| self.client.handle_datagram(self.now, SERVER_ADDRESS, &mut datagram.to_vec())),
                false => self.stray_length += transmit.contents.len(),
            }
        }
        outbox.clear();
        if !self.is_client_stalled && self.client.poll_timeout().is_some_and(|timeout| timeout <= self.now.instant) {
            self.client.advance(self.now, &mut outbox);
        }
        for datagram in outbox.iter().flat_map(|transmit| transmit.datagrams()) {
            self.client_datagrams.push(datagram.to_vec());
            self.server.handle_datagram(self.now, self.client_address, &mut datagram.to_vec());
        }
    }

    /// Runs for `duration_ms` and returns the client's events.
    pub fn run_for(&mut self, duration_ms: u64) -> Vec<Event> {
        (0..duration_ms).for_each(|_| self.step());
        std::iter::from_fn(|| self.client.node_mut().poll_event()).collect()
    }
}
