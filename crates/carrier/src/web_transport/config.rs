//! The server's QUIC settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use blindrelay_proto::Entropy;
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use quinn_proto::{
    ConnectionId, ConnectionIdGenerator, Endpoint, EndpointConfig, HashedConnectionIdGenerator, InvalidCid,
    TransportConfig,
};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use wtransport_proto::WEBTRANSPORT_ALPN;

use super::handoff::RecordingConfig;
use crate::session::IDLE_TIMEOUT;
use crate::tls::{CertificateResolver, create_provider_config};

/// A connection ID starts with a worker's index and a tag. One of `HashedConnectionIdGenerator` follows.
const PREFIX_LENGTH: usize = 3;
pub const CONNECTION_ID_LENGTH: usize = PREFIX_LENGTH + 8;
/// Replaces QUIC's 333 ms, with which one lost handshake packet costs a second.
const INITIAL_RTT: Duration = Duration::from_millis(50);
/// The most bytes of datagrams that quinn-proto queues for a session, and the longest that it announces.
const DATAGRAM_QUEUE_LENGTH: usize = 64 << 10;
/// The most bytes of further packets that are kept for a client whose handshake has not started.
const INCOMING_BUFFER_LENGTH: u64 = 8 << 10;
/// Streams carry only HTTP/3's settings and the one request.
const MAX_STREAM_COUNT: u32 = 8;
const STREAM_WINDOW_LENGTH: u32 = 16 << 10;

/// Passes the tag of a new connection to the generator of its first ID. Later IDs must not be linkable to that one.
#[derive(Debug, Default)]
pub struct TagSlot(AtomicU32);

impl TagSlot {
    pub fn set_tag(&self, tag: Option<u16>) {
        self.0.store(tag.map_or(0, |tag| u32::from(tag) + 1), Ordering::Relaxed);
    }

    pub fn take_tag(&self) -> Option<u16> {
        self.0.swap(0, Ordering::Relaxed).checked_sub(1).map(|tag| tag as u16)
    }
}

/// Issues connection IDs that start with a worker's index, by which the kernel selects that worker's socket.
struct SteeredIdGenerator {
    worker_index: u8,
    tag_slot: Arc<TagSlot>,
    suffix_generator: HashedConnectionIdGenerator,
}

impl ConnectionIdGenerator for SteeredIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        let suffix = self.suffix_generator.generate_cid();
        // The start of another ID is random.
        let random_id = self.suffix_generator.generate_cid();
        let tag = self.tag_slot.take_tag().map_or([random_id[0], random_id[1]], u16::to_be_bytes);
        ConnectionId::new(&[&[self.worker_index][..], &tag, &suffix].concat())
    }

    fn validate(&self, id: &ConnectionId) -> Result<(), InvalidCid> {
        let suffix = id.get(PREFIX_LENGTH..self.cid_len()).ok_or(InvalidCid)?;
        self.suffix_generator.validate(&ConnectionId::new(suffix))
    }

    fn cid_len(&self) -> usize {
        assert_eq!(PREFIX_LENGTH + self.suffix_generator.cid_len(), CONNECTION_ID_LENGTH);
        CONNECTION_ID_LENGTH
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

fn create_transport_config() -> TransportConfig {
    let mut transport = TransportConfig::default();
    transport
        .initial_rtt(INITIAL_RTT)
        .mtu_discovery_config(None)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .datagram_receive_buffer_size(Some(DATAGRAM_QUEUE_LENGTH))
        .max_concurrent_bidi_streams(MAX_STREAM_COUNT.into())
        .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
        .stream_receive_window(STREAM_WINDOW_LENGTH.into());
    transport
}

/// The settings that the servers of one address share.
#[derive(Clone, Debug)]
pub struct ServerConfig(rustls::ServerConfig);

impl ServerConfig {
    /// Returns the settings of servers that present `certificate`.
    pub fn new(certificate: CertificateResolver) -> Self {
        // Every QUIC client has this suite, since it protects the Initial packets.
        let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = CryptoProvider { cipher_suites, ..default_provider() };
        let mut tls = create_provider_config(provider, certificate, WEBTRANSPORT_ALPN);
        // Browsers do not resume these sessions, and a resumed handshake would cost as much.
        tls.send_tls13_tickets = 0;
        Self(tls)
    }

    pub(super) fn create_endpoint(
        &self,
        worker_index: u8,
        tag_slot: Arc<TagSlot>,
        entropy: &mut Entropy,
    ) -> (Endpoint, Arc<RecordingConfig>) {
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_DATAGRAM_LENGTH as u16).expect("the length is valid in QUIC");
        config.cid_generator(move || {
            Box::new(SteeredIdGenerator {
                worker_index,
                tag_slot: tag_slot.clone(),
                suffix_generator: HashedConnectionIdGenerator::new(),
            })
        });
        let recording_config = Arc::new(RecordingConfig::new(self.0.clone()));
        let mut server_config = quinn_proto::ServerConfig::with_crypto(recording_config.clone());
        server_config
            .transport_config(Arc::new(create_transport_config()))
            .incoming_buffer_size(INCOMING_BUFFER_LENGTH);
        let seed = Some(entropy.generate_array());
        (Endpoint::new(Arc::new(config), Some(Arc::new(server_config)), false, seed), recording_config)
    }
}
