//! A client on quinn-proto, which shares no code with the server's open sessions.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::{Entropy, Instant, Outbox};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    ClientConfig, Connection, ConnectionError, ConnectionHandle, DatagramEvent, Dir, Endpoint, EndpointConfig, Event,
    RandomConnectionIdGenerator, StreamEvent,
};

use super::network::{SERVER_ADDRESS, TestClient};
use crate::emulator::{ClientState, TLS_CONFIG, encode_request};
use crate::web_transport::clock::{from_quic_time, to_quic_time};

/// The client asks the server to retire its connection IDs at this interval.
const ID_LIFETIME: Duration = Duration::from_secs(5);
pub const MAX_PACKET_LENGTH: usize = 1300;

pub struct QuinnClient {
    pub connection: Connection,
    pub error: Option<ConnectionError>,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    state: ClientState,
}

impl TestClient for QuinnClient {
    fn connect(now: Instant, entropy: &mut Entropy) -> Self {
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_PACKET_LENGTH as u16).unwrap();
        config.cid_generator(|| Box::new(*RandomConnectionIdGenerator::new(8).set_lifetime(ID_LIFETIME)));
        let mut endpoint = Endpoint::new(Arc::new(config), None, false, Some(entropy.generate_array()));
        let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(TLS_CONFIG.clone()).unwrap()));
        let (handle, connection) =
            endpoint.connect(to_quic_time(now), config, SERVER_ADDRESS, "relay.invalid").unwrap();
        Self { connection, error: None, endpoint, handle, state: ClientState::Connecting }
    }

    fn get_state(&self) -> ClientState {
        self.state
    }

    fn receive_packet(&mut self, now: Instant, packet: &mut [u8], _: &mut Outbox, datagrams: &mut Vec<Vec<u8>>) {
        let event =
            self.endpoint.handle(to_quic_time(now), SERVER_ADDRESS, None, None, (*packet).into(), &mut Vec::new());
        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
            self.connection.handle_event(event);
        }
        while let Some(datagram) = self.connection.datagrams().recv() {
            datagrams.push(datagram.strip_prefix(&[0]).unwrap().to_vec());
        }
    }

    fn send_datagram(&mut self, _: Instant, datagram: &[u8], _: &mut Outbox) {
        self.connection.datagrams().send([&[0], datagram].concat().into(), true).unwrap();
    }

    fn run_timers(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        self.connection.handle_timeout(to_quic_time(now));
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Connected => {
                    let stream = self.connection.streams().open(Dir::Bi).unwrap();
                    self.connection.send_stream(stream).write(&encode_request()).unwrap();
                }
                Event::Stream(StreamEvent::Readable { id }) if id.dir() == Dir::Bi => self.state = ClientState::Open,
                Event::ConnectionLost { reason } => (self.state, self.error) = (ClientState::Closed, Some(reason)),
                _ => {}
            }
        }
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(reply) = self.endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(reply);
            }
        }
        let mut packet = Vec::new();
        while self.connection.poll_transmit(to_quic_time(now), 1, &mut packet).is_some() {
            outbox.push(SERVER_ADDRESS, &std::mem::take(&mut packet));
        }
        self.connection.poll_timeout().map(from_quic_time)
    }
}
