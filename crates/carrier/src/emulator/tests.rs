//! The emulated client against the real server, in simulated time.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Outbox, Transmit};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::{Client, ClientState};
use crate::web_transport::{Server, ServerConfig};
use crate::{Event, Limits, SessionId, SessionTable};

const ONE_WAY_DELAY: Duration = Duration::from_millis(40);

/// Packets in flight, with their arrival and the client's address.
type Packets = VecDeque<(Instant, SocketAddr, Vec<u8>)>;

struct Network {
    now: Instant,
    server: Server,
    table: Arc<SessionTable>,
    client: Client,
    client_address: SocketAddr,
    session: Option<SessionId>,
    uplink: Packets,
    downlink: Packets,
    loss_percent: u64,
    entropy: Entropy,
    outbox: Outbox,
    server_outbox: Outbox,
    uplink_packet_count: usize,
    downlink_length: usize,
    server_datagrams: Vec<Vec<u8>>,
    client_datagrams: Vec<Vec<u8>>,
}

impl Network {
    fn new(seed: u64, loss_percent: u64) -> Self {
        let generated = rcgen::generate_simple_self_signed([]).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let key = CertifiedKey::from_der(vec![generated.cert.into()], generated.signing_key.into(), &provider).unwrap();
        let config = ServerConfig::new(Arc::new(SingleCertAndKey::from(key)));
        let (mut entropy, table) = (Entropy::from_seed(seed), Arc::new(SessionTable::new(Limits::DEFAULT)));
        let now = Instant::ZERO + Duration::from_secs(1000);
        Self {
            now,
            server: Server::new(&config, 0, table.clone(), &mut entropy),
            table,
            client: Client::new(now, ([192, 0, 2, 1], 443).into(), &mut entropy),
            client_address: ([192, 0, 2, 2], 1).into(),
            session: None,
            uplink: VecDeque::new(),
            downlink: VecDeque::new(),
            loss_percent,
            entropy,
            outbox: Outbox::default(),
            server_outbox: Outbox::default(),
            uplink_packet_count: 0,
            downlink_length: 0,
            server_datagrams: Vec::new(),
            client_datagrams: Vec::new(),
        }
    }

    /// Returns when the next step is due.
    fn run_step(&mut self) -> Option<Instant> {
        let (now, arrival) = (self.now, self.now + ONE_WAY_DELAY);
        let mut is_delivered = || self.entropy.generate_u64() % 100 >= self.loss_percent;
        let mut handle_event = |id, event: Event<'_>| match event {
            Event::Opened(_) => self.session = Some(id),
            Event::Datagram(datagram) => self.server_datagrams.push(datagram.to_vec()),
            Event::Closed => self.session = None,
        };
        while let Some((_, source, mut packet)) = self.uplink.pop_front_if(|(time, ..)| *time <= now) {
            self.server.handle_packet(now, source, &mut packet, &mut self.server_outbox, &mut handle_event);
        }
        self.server.advance(now, &mut self.server_outbox, &mut handle_event);
        for transmit in self.server_outbox.iter() {
            self.downlink_length += transmit.contents.len();
            let packets = transmit.datagrams().filter(|_| is_delivered());
            self.downlink.extend(packets.map(|packet| (arrival, transmit.destination, packet.to_vec())));
        }
        self.server_outbox.clear();
        while let Some((_, destination, mut packet)) = self.downlink.pop_front_if(|(time, ..)| *time <= now) {
            if destination == self.client_address {
                let mut handle_datagram = |datagram: &[u8]| self.client_datagrams.push(datagram.to_vec());
                self.client.handle_packets(now, &mut packet, &mut self.outbox, &mut handle_datagram);
            }
        }
        self.client.advance(now, &mut self.outbox);
        for packet in self.outbox.iter().flat_map(|transmit| transmit.datagrams()) {
            self.uplink_packet_count += 1;
            self.uplink.extend(is_delivered().then(|| (arrival, self.client_address, packet.to_vec())));
        }
        self.outbox.clear();
        let [uplink_time, downlink_time] = [&self.uplink, &self.downlink].map(|packets| Some(packets.front()?.0));
        find_earliest([uplink_time, downlink_time, self.server.poll_timeout(), self.client.poll_timeout()])
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.run_step().unwrap_or(end).clamp(self.now, end);
        }
    }

    /// Returns the duration of the handshakes, or `Duration::MAX` if they fail.
    fn connect_client(&mut self) -> Duration {
        let start = self.now;
        loop {
            let next_time = self.run_step();
            match self.client.state() {
                ClientState::Connecting => self.now = next_time.unwrap().max(self.now),
                ClientState::Open => return self.now - start,
                ClientState::Closed => return Duration::MAX,
            }
        }
    }

    /// Sends `batch_count` batches of 40 datagrams to the client, and a datagram to the server with each.
    fn send_batches(&mut self, batch_count: usize) {
        for _ in 0..batch_count {
            let contents = &Vec::from_iter((0..40).flat_map(|index| [index; 952]));
            let datagrams = Transmit { destination: self.client_address, segment_length: 952, contents };
            self.server.send_datagrams(self.now, self.session.unwrap(), datagrams, &mut self.server_outbox);
            self.client.send_datagram(self.now, b"report", &mut self.outbox);
            self.run_for(Duration::from_millis(200));
        }
    }
}

#[test]
fn session_opens_in_two_round_trips_and_carries_datagrams_across_a_key_update() {
    let mut network = Network::new(0, 0);
    assert_eq!(network.connect_client(), 4 * ONE_WAY_DELAY);
    // quinn-proto updates its keys within the first 1,000 packets.
    network.send_batches(50);
    assert!(
        network.client_datagrams.iter().eq(&(0..2000).map(|index| vec![(index % 40) as u8; 952]).collect::<Vec<_>>())
    );
    assert_eq!(network.server_datagrams, [b"report"; 50]);
    network.client.close(network.now, &mut network.outbox);
    network.run_for(2 * ONE_WAY_DELAY);
    assert_eq!(network.session, None);
    assert_eq!(network.table.get_counters(), Default::default());
}

#[test]
fn client_acknowledges_every_tenth_packet_and_each_of_four_after_a_gap() {
    // At 15% loss, 0.85 × (1 − 0.85⁴) = 41% of the sent packets arrive within four of a gap.
    for (loss_percent, expected_percent) in [(0, 12..14), (15, 43..50)] {
        let mut network = Network::new(0, 0);
        network.connect_client();
        network.send_batches(5);
        (network.loss_percent, network.uplink_packet_count) = (loss_percent, 0);
        network.send_batches(250);
        let percent = network.uplink_packet_count / 100;
        assert!(expected_percent.contains(&percent), "{percent}% at {loss_percent}% loss");
    }
}

#[test]
fn session_survives_a_change_of_the_client_address() {
    let mut network = Network::new(0, 0);
    network.connect_client();
    network.client_address = ([198, 51, 100, 1], 2).into();
    network.send_batches(2);
    network.client_datagrams.clear();
    network.send_batches(25);
    assert_eq!(network.client_datagrams.len(), 1000);
}

#[test]
fn client_connects_through_a_retry_while_unproven_handshakes_are_at_their_limit() {
    let mut network = Network::new(0, 0);
    for port in 0..256 {
        let (address, mut outbox) = (([203, 0, 113, 1], port).into(), Outbox::default());
        Client::new(network.now, address, &mut network.entropy).advance(network.now, &mut outbox);
        let packet = outbox.iter().next().unwrap().datagrams().next().unwrap();
        network.uplink.push_back((network.now, address, packet.to_vec()));
    }
    network.server.set_handshake_rate(1e6);
    assert_eq!(network.connect_client(), 6 * ONE_WAY_DELAY);
    assert!(network.table.get_counters().get("quic_retry_sent") > 0);
}

#[test]
fn handshakes_at_20_percent_loss_rarely_take_over_a_second() {
    let durations: Vec<_> = (0..1000).map(|seed| Network::new(seed, 20).connect_client()).collect();
    let [slow_count, late_count] =
        [1, 3].map(|limit_s| durations.iter().filter(|duration| **duration > Duration::from_secs(limit_s)).count());
    assert!(slow_count < 80 && late_count < 5, "{slow_count} handshakes took over 1 s, and {late_count} over 3 s");
}

#[test]
fn server_pings_until_the_first_datagram() {
    let mut network = Network::new(0, 0);
    network.connect_client();
    for is_ping_expected in [true, false] {
        network.run_for(Duration::from_secs(1));
        network.downlink_length = 0;
        network.run_for(Duration::from_millis(150));
        assert_eq!(network.downlink_length > 0, is_ping_expected);
        network.client.send_datagram(network.now, b"hello", &mut network.outbox);
    }
}

#[test]
fn unproven_address_gets_at_most_three_times_its_bytes() {
    let mut network = Network::new(0, 0);
    network.run_step();
    network.client.close(network.now, &mut network.outbox);
    network.run_for(Duration::from_secs(20));
    assert_eq!(network.uplink_packet_count, 2);
    assert!((4800..=3 * 2500).contains(&network.downlink_length), "{} bytes", network.downlink_length);
}
