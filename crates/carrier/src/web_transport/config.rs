//! The server's QUIC settings.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindrelay_proto::Entropy;
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{
    ConnectionId, ConnectionIdGenerator, Endpoint, EndpointConfig, HashedConnectionIdGenerator, InvalidCid,
    TransportConfig,
};
use wtransport_proto::WEBTRANSPORT_ALPN;

use crate::session::IDLE_TIMEOUT;
use crate::tls::{CertificateResolver, create_tls_config};

/// The most unacknowledged bytes of a session. It is far above what a link sends in a round trip.
const WINDOW_LENGTH: u64 = 4 << 20;
/// Replaces QUIC's 333 ms, with which one lost handshake packet costs a second.
const INITIAL_RTT: Duration = Duration::from_millis(50);
/// The most bytes of datagrams that a session queues in each direction.
const DATAGRAM_QUEUE_LENGTH: usize = 512 << 10;
/// The most bytes of further packets that are kept for a client whose handshake has not started.
const INCOMING_BUFFER_LENGTH: u64 = 8 << 10;
/// Streams carry only HTTP/3's settings and the one request.
const MAX_STREAM_COUNT: u32 = 8;
const STREAM_WINDOW_LENGTH: u32 = 16 << 10;

/// Turns QUIC's congestion control off. The link inside the session has its own, which tolerates loss that is not
/// congestion; QUIC's would deliver a fifth of the stream at 5% loss.
#[derive(Clone)]
struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _is_persistent: bool, _lost_bytes: u64) {}

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        WINDOW_LENGTH
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn initial_window(&self) -> u64 {
        WINDOW_LENGTH
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

/// Issues connection IDs that start with a worker's index, by which the kernel selects that worker's socket.
struct SteeredIdGenerator {
    worker_index: u8,
    suffix_generator: HashedConnectionIdGenerator,
}

impl ConnectionIdGenerator for SteeredIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        ConnectionId::new(&[&[self.worker_index], &*self.suffix_generator.generate_cid()].concat())
    }

    fn validate(&self, id: &ConnectionId) -> Result<(), InvalidCid> {
        let suffix = id.get(1..self.cid_len()).ok_or(InvalidCid)?;
        self.suffix_generator.validate(&ConnectionId::new(suffix))
    }

    fn cid_len(&self) -> usize {
        1 + self.suffix_generator.cid_len()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

fn create_transport_config() -> TransportConfig {
    let mut transport = TransportConfig::default();
    transport
        .congestion_controller_factory(Arc::new(FixedWindow))
        .initial_rtt(INITIAL_RTT)
        // QUIC's least MTU carries a link's base datagram length, and no MTU up to 1,500 carries its greatest.
        .mtu_discovery_config(None)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .datagram_send_buffer_size(DATAGRAM_QUEUE_LENGTH)
        .datagram_receive_buffer_size(Some(DATAGRAM_QUEUE_LENGTH))
        .max_concurrent_bidi_streams(MAX_STREAM_COUNT.into())
        .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
        .stream_receive_window(STREAM_WINDOW_LENGTH.into());
    transport
}

/// The settings that the servers of one address share.
#[derive(Clone, Debug)]
pub struct ServerConfig(Arc<quinn_proto::ServerConfig>);

impl ServerConfig {
    /// Returns the settings of servers that present `certificate`.
    pub fn new(certificate: CertificateResolver) -> Self {
        let tls = QuicServerConfig::try_from(create_tls_config(certificate, WEBTRANSPORT_ALPN))
            .expect("the default provider has QUIC's initial cipher suite");
        let mut config = quinn_proto::ServerConfig::with_crypto(Arc::new(tls));
        config.transport_config(Arc::new(create_transport_config())).incoming_buffer_size(INCOMING_BUFFER_LENGTH);
        Self(Arc::new(config))
    }

    pub(super) fn create_endpoint(&self, worker_index: u8, entropy: &mut Entropy) -> Endpoint {
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_DATAGRAM_LENGTH as u16).expect("the length is valid in QUIC");
        config.cid_generator(move || {
            Box::new(SteeredIdGenerator { worker_index, suffix_generator: HashedConnectionIdGenerator::new() })
        });
        Endpoint::new(Arc::new(config), Some(self.0.clone()), false, Some(entropy.generate_array()))
    }
}
