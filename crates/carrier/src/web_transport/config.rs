//! The server's QUIC settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use blindrelay_crypto::{HmacKey, is_equal_in_constant_time};
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::{Entropy, Identity};
use quinn_proto::crypto::{self, CryptoError};
use quinn_proto::{
    ConnectionId, ConnectionIdGenerator, Endpoint, EndpointConfig, InvalidCid, RandomConnectionIdGenerator,
    TransportConfig,
};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use wtransport_proto::WEBTRANSPORT_ALPN;

use super::handoff::RecordingConfig;
use crate::session::IDLE_TIMEOUT;
use crate::tls::{CertificateResolver, create_provider_config};

/// A connection ID has a worker's index, a tag of two bytes, random bytes, and from this index on their MAC.
const MAC_INDEX: usize = 7;
pub const CONNECTION_ID_LENGTH: usize = 11;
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
    /// Only an ID that this worker has issued gets a stateless reset, so nobody can collect the tokens of future IDs.
    key: Arc<HmacKey>,
}

impl ConnectionIdGenerator for SteeredIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id = RandomConnectionIdGenerator::new(MAC_INDEX).generate_cid().to_vec();
        id[0] = self.worker_index;
        // The tag of another ID is random.
        if let Some(tag) = self.tag_slot.take_tag() {
            id[1..3].copy_from_slice(&tag.to_be_bytes());
        }
        id.extend(self.key.compute_tag(&id));
        ConnectionId::new(&id[..CONNECTION_ID_LENGTH])
    }

    fn validate(&self, id: &ConnectionId) -> Result<(), InvalidCid> {
        let (start, mac) = id.split_at_checked(MAC_INDEX).ok_or(InvalidCid)?;
        let expected_mac = &self.key.compute_tag(start)[..CONNECTION_ID_LENGTH - MAC_INDEX];
        is_equal_in_constant_time(expected_mac, mac).then_some(()).ok_or(InvalidCid)
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_LENGTH
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// Derives the stateless reset token of a connection ID.
struct ResetKey(HmacKey);

impl crypto::HmacKey for ResetKey {
    fn sign(&self, data: &[u8], signature: &mut [u8]) {
        signature.copy_from_slice(&self.0.compute_tag(data));
    }

    fn signature_len(&self) -> usize {
        32
    }

    fn verify(&self, data: &[u8], signature: &[u8]) -> Result<(), CryptoError> {
        is_equal_in_constant_time(&self.0.compute_tag(data), signature).then_some(()).ok_or(CryptoError)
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
pub struct ServerConfig {
    tls: rustls::ServerConfig,
    identity: Identity,
}

impl ServerConfig {
    /// Returns the settings of servers that present `certificate`.
    ///
    /// A later process with the same `identity` ends their sessions with stateless resets (RFC 9000, section 10.3), so
    /// that a page does not wait on them after a crash. Servers of different addresses must not share an identity.
    pub fn new(certificate: CertificateResolver, identity: Identity) -> Self {
        // Every QUIC client has this suite, since it protects the Initial packets.
        let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = CryptoProvider { cipher_suites, ..default_provider() };
        let mut tls = create_provider_config(provider, certificate, WEBTRANSPORT_ALPN);
        // Browsers do not resume these sessions, and a resumed handshake would cost as much.
        tls.send_tls13_tickets = 0;
        Self { tls, identity }
    }

    pub(super) fn create_endpoint(
        &self,
        worker_index: u8,
        tag_slot: Arc<TagSlot>,
        entropy: &mut Entropy,
    ) -> (Endpoint, Arc<RecordingConfig>) {
        // With a shared key, a worker would disclose the tokens of another worker's open sessions.
        let derive_key =
            |name| HmacKey::new(&*self.identity.derive_own_secret(&format!("blindrelay QUIC {name} {worker_index}")));
        let mut config = EndpointConfig::new(Arc::new(ResetKey(derive_key("reset key"))));
        // The server limits their rate instead, and so allows a burst.
        config.min_reset_interval(Duration::ZERO);
        config.max_udp_payload_size(MAX_DATAGRAM_LENGTH as u16).expect("the length is valid in QUIC");
        let id_key = Arc::new(derive_key("connection ID key"));
        config.cid_generator(move || {
            Box::new(SteeredIdGenerator { worker_index, tag_slot: tag_slot.clone(), key: id_key.clone() })
        });
        let recording_config = Arc::new(RecordingConfig::new(self.tls.clone()));
        let mut server_config = quinn_proto::ServerConfig::with_crypto(recording_config.clone());
        server_config
            .transport_config(Arc::new(create_transport_config()))
            .incoming_buffer_size(INCOMING_BUFFER_LENGTH);
        let seed = Some(entropy.generate_array());
        (Endpoint::new(Arc::new(config), Some(Arc::new(server_config)), false, seed), recording_config)
    }
}
