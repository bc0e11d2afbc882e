//! One client and one server behind a lossy path.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use blindrelay_net::ShortPacketFilter;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Identity, Instant, Outbox, Transmit};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use crate::emulator::{Client, ClientState};
use crate::web_transport::{Server, ServerConfig};
use crate::{Event, Limits, SessionId, SessionTable};

pub const ONE_WAY_DELAY: Duration = Duration::from_millis(40);
pub const SERVER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 443);
pub const BATCH_SIZE: usize = 40;

/// Packets in flight, with their arrival and the client's address.
type Packets = VecDeque<(Instant, SocketAddr, Vec<u8>)>;

/// The methods of [`Client`] that a [`Network`] needs.
pub trait TestClient {
    fn connect(now: Instant, entropy: &mut Entropy) -> Self;
    fn get_state(&self) -> ClientState;
    fn receive_packet(&mut self, now: Instant, packet: &mut [u8], outbox: &mut Outbox, datagrams: &mut Vec<Vec<u8>>);
    fn send_datagram(&mut self, now: Instant, datagram: &[u8], outbox: &mut Outbox);
    /// Returns the next timeout.
    fn run_timers(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant>;
}

impl TestClient for Client {
    fn connect(now: Instant, entropy: &mut Entropy) -> Self {
        Self::new(now, SERVER_ADDRESS, entropy)
    }

    fn get_state(&self) -> ClientState {
        self.state()
    }

    fn receive_packet(&mut self, now: Instant, packet: &mut [u8], outbox: &mut Outbox, datagrams: &mut Vec<Vec<u8>>) {
        self.handle_packets(now, packet, outbox, &mut |datagram| datagrams.push(datagram.to_vec()));
    }

    fn send_datagram(&mut self, now: Instant, datagram: &[u8], outbox: &mut Outbox) {
        Self::send_datagram(self, now, datagram, outbox);
    }

    fn run_timers(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        self.advance(now, outbox);
        self.poll_timeout()
    }
}

/// Returns whether the kernel would drop `packet`.
fn is_filtered(filter: &ShortPacketFilter, packet: &[u8], entropy: &mut Entropy) -> bool {
    let Some(tag) = packet.get(ShortPacketFilter::TAG_INDEX..).and_then(<[u8]>::first_chunk) else { return true };
    packet.len() < filter.min_length
        && packet[0] < 0x80
        && !filter.is_exempt(u16::from_be_bytes(*tag))
        && !entropy.generate_u64().is_multiple_of(filter.sample_interval.into())
}

pub fn create_certificate() -> crate::CertificateResolver {
    let generated = rcgen::generate_simple_self_signed([]).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let key = CertifiedKey::from_der(vec![generated.cert.into()], generated.signing_key.into(), &provider).unwrap();
    Arc::new(SingleCertAndKey::from(key))
}

pub fn create_config(identity_seed: u64) -> ServerConfig {
    ServerConfig::new(create_certificate(), Identity::generate(&mut Entropy::from_seed(identity_seed)))
}

pub struct Network<C = Client> {
    pub now: Instant,
    pub server: Server,
    pub table: Arc<SessionTable>,
    pub client: C,
    pub client_address: SocketAddr,
    pub session: Option<SessionId>,
    pub uplink: Packets,
    pub downlink: Packets,
    pub loss_percent: u64,
    /// Whether each packet may pass those that were sent at the same time.
    pub reorders_packets: bool,
    pub entropy: Entropy,
    pub outbox: Outbox,
    pub server_outbox: Outbox,
    pub uplink_packet_count: usize,
    /// The packets that have passed the server's filter.
    pub read_count: usize,
    /// The server's segmented sends to the client.
    pub send_count: usize,
    /// The destination and the length of each of the server's packets.
    pub downlink_log: Vec<(SocketAddr, usize)>,
    pub server_datagrams: Vec<Vec<u8>>,
    pub client_datagrams: Vec<Vec<u8>>,
}

impl<C: TestClient> Network<C> {
    pub fn new(seed: u64, loss_percent: u64) -> Self {
        let config = create_config(0);
        let (mut entropy, table) = (Entropy::from_seed(seed), Arc::new(SessionTable::new(Limits::DEFAULT)));
        let now = Instant::ZERO + Duration::from_secs(1000);
        Self {
            now,
            server: Server::new(&config, 0, table.clone(), &mut entropy),
            table,
            client: C::connect(now, &mut entropy),
            client_address: ([192, 0, 2, 2], 1).into(),
            session: None,
            uplink: VecDeque::new(),
            downlink: VecDeque::new(),
            loss_percent,
            reorders_packets: false,
            entropy,
            outbox: Outbox::default(),
            server_outbox: Outbox::default(),
            uplink_packet_count: 0,
            read_count: 0,
            send_count: 0,
            downlink_log: Vec::new(),
            server_datagrams: Vec::new(),
            client_datagrams: Vec::new(),
        }
    }

    /// Returns a network without loss whose session has had its first datagram and is idle.
    pub fn establish(seed: u64) -> Self {
        let mut network = Self::new(seed, 0);
        network.connect_client();
        network.client.send_datagram(network.now, b"hello", &mut network.outbox);
        network.run_for(Duration::from_millis(500));
        assert_eq!(std::mem::take(&mut network.server_datagrams), [b"hello"]);
        network.downlink_log.clear();
        network
    }

    /// Returns when the next step is due.
    pub fn run_step(&mut self) -> Option<Instant> {
        let (now, arrival) = (self.now, self.now + ONE_WAY_DELAY);
        let mut sampler = Entropy::from_seed(now.as_micros());
        let mut send_packet = |queue: &mut Packets, address, packet: &[u8]| {
            if self.entropy.generate_u64() % 100 >= self.loss_percent {
                let peer_count = queue.iter().rev().take_while(|(time, ..)| self.reorders_packets && *time == arrival);
                let passed_count =
                    (peer_count.count() as u64).checked_sub(1).map(|count| self.entropy.generate_u64() % (count + 2));
                queue.insert(queue.len() - passed_count.unwrap_or(0) as usize, (arrival, address, packet.to_vec()));
            }
        };
        let mut handle_event = |id, event: Event<'_>| match event {
            Event::Opened(address) if address == self.client_address => self.session = Some(id),
            Event::Datagram(datagram) => self.server_datagrams.push(datagram.to_vec()),
            Event::Closed if self.session == Some(id) => self.session = None,
            Event::Opened(_) | Event::Closed => {}
        };
        while let Some((_, source, mut packet)) = self.uplink.pop_front_if(|(time, ..)| *time <= now) {
            if self.server.update_packet_filter(now).is_some_and(|filter| is_filtered(filter, &packet, &mut sampler)) {
                continue;
            }
            self.read_count += 1;
            self.server.handle_packet(now, source, &mut packet, &mut self.server_outbox, &mut handle_event);
        }
        self.server.advance(now, &mut self.server_outbox, &mut handle_event);
        for transmit in self.server_outbox.iter() {
            self.send_count += usize::from(transmit.destination == self.client_address);
            for packet in transmit.datagrams() {
                self.downlink_log.push((transmit.destination, packet.len()));
                send_packet(&mut self.downlink, transmit.destination, packet);
            }
        }
        self.server_outbox.clear();
        while let Some((_, destination, mut packet)) = self.downlink.pop_front_if(|(time, ..)| *time <= now) {
            if destination == self.client_address {
                self.client.receive_packet(now, &mut packet, &mut self.outbox, &mut self.client_datagrams);
            }
        }
        let client_time = self.client.run_timers(now, &mut self.outbox);
        for packet in self.outbox.iter().flat_map(|transmit| transmit.datagrams()) {
            self.uplink_packet_count += 1;
            send_packet(&mut self.uplink, self.client_address, packet);
        }
        self.outbox.clear();
        let [uplink_time, downlink_time] = [&self.uplink, &self.downlink].map(|packets| Some(packets.front()?.0));
        find_earliest([uplink_time, downlink_time, self.server.poll_timeout(), client_time])
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.run_step().unwrap_or(end).clamp(self.now, end);
        }
    }

    /// Returns the duration of the handshakes, or `Duration::MAX` if they fail.
    pub fn connect_client(&mut self) -> Duration {
        let start = self.now;
        loop {
            let next_time = self.run_step();
            match self.client.get_state() {
                ClientState::Connecting => self.now = next_time.unwrap().max(self.now),
                ClientState::Open => return self.now - start,
                ClientState::Closed => return Duration::MAX,
            }
        }
    }

    /// Makes the server send `contents`, cut into datagrams of `segment_length`.
    pub fn send_to_client(&mut self, contents: &[u8], segment_length: usize) {
        let datagrams = Transmit { destination: self.client_address, segment_length, contents };
        self.server.send_datagrams(self.now, self.session.unwrap(), datagrams, &mut self.server_outbox);
    }

    /// Sends `batch_count` batches of datagrams to the client, 200 ms apart, and a datagram to the server with each.
    pub fn send_batches(&mut self, batch_count: usize) {
        for _ in 0..batch_count {
            self.send_to_client(&Vec::from_iter((0..BATCH_SIZE).flat_map(|index| [index as u8; 952])), 952);
            self.client.send_datagram(self.now, b"report", &mut self.outbox);
            self.run_for(Duration::from_millis(200));
        }
    }

    /// Returns the bytes in `downlink_log` for `address`.
    pub fn get_sent_length(&self, address: SocketAddr) -> usize {
        self.downlink_log.iter().filter(|(destination, _)| *destination == address).map(|(_, length)| length).sum()
    }

    /// Removes and returns the packet that the client has just sent.
    pub fn take_client_packet(&mut self) -> Vec<u8> {
        self.run_step();
        self.uplink.pop_back().unwrap().2
    }

    /// Delivers `packet` from `source` in the next step.
    pub fn inject_packet(&mut self, source: SocketAddr, packet: &[u8]) {
        let index = self.uplink.partition_point(|(time, ..)| *time <= self.now);
        self.uplink.insert(index, (self.now, source, packet.to_vec()));
    }
}
