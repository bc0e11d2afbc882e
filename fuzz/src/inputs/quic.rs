//! The frames of an open WebTransport session, which a client with valid keys chooses freely.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use blindrelay_carrier::emulator::{Client, ClientState};
use blindrelay_carrier::web_transport::{Server, ServerConfig};
use blindrelay_carrier::{Event, Limits, SessionId, SessionTable};
use blindrelay_proto::{Entropy, Identity, Instant, Outbox, Transmit};
use blindrelay_testbed::plan::create_certificate;

static CONFIG: LazyLock<ServerConfig> = LazyLock::new(|| {
    ServerConfig::new(create_certificate(&rcgen::PKCS_ED25519), Identity::generate(&mut Entropy::from_seed(0)))
});
/// The client's own address, and one at which it cannot receive.
const PORTS: [u16; 2] = [1, 2];

struct Session {
    now: Instant,
    server: Server,
    client: Client,
    id: Option<SessionId>,
    uplink: Outbox,
    downlink: Outbox,
    /// The bytes from the second address, and those to it.
    forged_lengths: [usize; 2],
}

impl Session {
    /// Delivers the client's packets from `port`, and then the server's.
    fn exchange_packets(&mut self, port: u16) {
        let source = SocketAddr::from(([192, 0, 2, 2], port));
        let mut handle_event = |id, event: Event<'_>| self.id = (event != Event::Closed).then_some(id);
        self.client.advance(self.now, &mut self.uplink);
        for packet in self.uplink.iter().flat_map(|transmit| transmit.datagrams()) {
            self.forged_lengths[0] += if port == PORTS[1] { packet.len() } else { 0 };
            self.server.handle_packet(self.now, source, &mut packet.to_vec(), &mut self.downlink, &mut handle_event);
        }
        self.uplink.clear();
        self.server.advance(self.now, &mut self.downlink, &mut handle_event);
        for transmit in self.downlink.iter() {
            if transmit.destination.port() == PORTS[1] {
                self.forged_lengths[1] += transmit.contents.len();
                continue;
            }
            for packet in transmit.datagrams() {
                self.client.handle_packets(self.now, &mut packet.to_vec(), &mut self.uplink, &mut |_| {});
            }
        }
        self.downlink.clear();
        assert!(self.forged_lengths[1] <= 3 * self.forged_lengths[0], "amplification: {:?}", self.forged_lengths);
    }
}

/// Each packet in `input` has a byte of flags, a length byte and its frames. Returns whether the session stays open.
pub fn send_packets(mut input: &[u8]) -> bool {
    let (now, mut entropy) = (Instant::ZERO + Duration::from_secs(1000), Entropy::from_seed(0));
    let server = Server::new(&CONFIG, 0, Arc::new(SessionTable::new(Limits::DEFAULT)), &mut entropy);
    let client = Client::new(now, ([192, 0, 2, 1], 443).into(), &mut entropy);
    let (uplink, downlink) = Default::default();
    let mut session = Session { now, server, client, id: None, uplink, downlink, forged_lengths: [0; 2] };
    while session.client.state() == ClientState::Connecting {
        session.now += Duration::from_millis(10);
        session.exchange_packets(PORTS[0]);
    }
    session.client.send_datagram(session.now, b"hello", &mut session.uplink);
    session.exchange_packets(PORTS[0]);
    while let Some((&[flags, length], rest)) = input.split_first_chunk() {
        let frames;
        (frames, input) = rest.split_at(rest.len().min(length.into()));
        session.now += Duration::from_millis(u64::from(flags >> 2).pow(2));
        if let Some(id) = session.id.filter(|_| flags & 2 != 0) {
            let datagrams = Transmit { destination: ([0; 4], 0).into(), segment_length: 952, contents: &[7; 20_000] };
            session.server.send_datagrams(session.now, id, datagrams, &mut session.downlink);
        }
        session.client.send_frames(session.now, frames, &mut session.uplink);
        session.exchange_packets(PORTS[usize::from(flags & 1)]);
    }
    session.id.is_some()
}

pub fn create_packets() -> Vec<Vec<u8>> {
    let frame_lists: [&[u8]; 6] = [
        &[0x01, 0x00, 0x00],
        &[0x03, 2, 0, 1, 0, 0, 0, 0, 0, 0],
        &[0x1a, 1, 2, 3, 4, 5, 6, 7, 8, 0x1b, 1, 2, 3, 4, 5, 6, 7, 8],
        &[0x31, 2, 0, 7, 0x30, 0, 7],
        &[0x0e, 2, 9, 1, 7, 0x06, 0, 1, 7, 0x04, 6, 0, 0, 0x05, 3, 0, 0x19, 1],
        &[0x1f, 0x40, 0xaf, 0, 1, 1, 1, 0x10, 9],
    ];
    let encode_packets =
        |frames: &[u8]| [0, 7, 3, 40].map(|flags| [&[flags, frames.len() as u8], frames].concat()).concat();
    frame_lists.map(encode_packets).into()
}
