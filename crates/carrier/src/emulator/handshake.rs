//! The client's TLS handshake, and its HTTP/3 request.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::quic::{ClientConnection, KeyChange, Space, Version};
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use wtransport_proto::WEBTRANSPORT_ALPN;
use wtransport_proto::session::SessionRequest;

use crate::frame::{encode_data_frame, read_varint, read_vector, write_varints};

/// The type of a frame with TLS messages.
pub const CRYPTO: u8 = 0x06;
const SERVER_NAME: &str = "relay.invalid";
/// The hello has a post-quantum key share, so it takes two frames of this length. They leave room for a retry token.
const MAX_CRYPTO_LENGTH: usize = 1000;
/// The transport parameters by ID: the idle timeout, the longest packet, flow control, stream counts and the longest datagram.
const TRANSPORT_PARAMETERS: [(u64, u64); 9] = [
    (1, 30_000),
    (3, 1472),
    (4, 15 << 20),
    (5, 6 << 20),
    (6, 6 << 20),
    (7, 6 << 20),
    (8, 100),
    (9, 103),
    (0x20, 65_536),
];
/// The transport parameter `initial_source_connection_id`, which is empty.
const EMPTY_CONNECTION_ID_PARAMETER: [u8; 2] = [0x0f, 0];

const RESET_TOKEN_PARAMETER_ID: u64 = 2;

/// The end of a stateless reset.
pub type ResetToken = [u8; 16];

pub static TLS_CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let provider = CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![kx_group::X25519MLKEM768, kx_group::X25519],
        ..default_provider()
    };
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the cipher suite belongs to TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(NoVerification))
        .with_no_client_auth();
    config.alpn_protocols = vec![WEBTRANSPORT_ALPN.to_vec()];
    config.resumption = Resumption::disabled();
    Arc::new(config)
});

/// Verification costs the server nothing, and the link inside the session authenticates the node.
#[derive(Debug)]
struct NoVerification;

impl ServerCertVerifier for NoVerification {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        default_provider().signature_verification_algorithms.supported_schemes()
    }
}

/// A handshake that has not yet produced the 1-RTT keys.
pub struct Handshake {
    tls: ClientConnection,
    /// The frames of each packet of the hello, which a retry repeats.
    pub hello_frames: Vec<Vec<u8>>,
    /// The server's bytes in the current packet number space that follow a gap, by their offset.
    fragments: BTreeMap<u64, Vec<u8>>,
    read_offset: u64,
    space: Space,
}

impl Handshake {
    pub fn new() -> Self {
        let mut parameters = EMPTY_CONNECTION_ID_PARAMETER.to_vec();
        for (id, value) in TRANSPORT_PARAMETERS {
            let mut encoded_value = Vec::new();
            write_varints(&mut encoded_value, &[value]);
            write_varints(&mut parameters, &[id, encoded_value.len() as u64, value]);
        }
        let name = SERVER_NAME.try_into().expect("the name is valid");
        let mut tls =
            ClientConnection::new(TLS_CONFIG.clone(), Version::V1, name, parameters).expect("the settings fit QUIC");
        let mut hello = Vec::new();
        tls.write_hs(&mut hello);
        let chunks = (0..).step_by(MAX_CRYPTO_LENGTH).zip(hello.chunks(MAX_CRYPTO_LENGTH));
        let hello_frames = chunks.map(|(offset, data)| encode_data_frame(CRYPTO, offset, data)).collect();
        Self { tls, hello_frames, fragments: BTreeMap::new(), read_offset: 0, space: Space::Initial }
    }

    /// Processes a CRYPTO frame of the newest packet number space. If that completes the space, returns the keys of the
    /// next one, and appends the client's last message of this one to `reply`.
    pub fn handle_data(&mut self, offset: u64, data: &[u8], reply: &mut Vec<u8>) -> Result<Option<KeyChange>, Error> {
        let fragment = self.fragments.entry(offset).or_default();
        if data.len() > fragment.len() {
            *fragment = data.to_vec();
        }
        while let Some(entry) = self.fragments.first_entry().filter(|entry| *entry.key() <= self.read_offset) {
            let (offset, fragment) = entry.remove_entry();
            if let Some(data @ [_, ..]) = fragment.get((self.read_offset - offset) as usize..) {
                self.read_offset += data.len() as u64;
                self.tls.read_hs_in_space(data, self.space)?;
            }
        }
        let key_change = self.tls.write_hs(reply);
        if key_change.is_some() {
            (self.fragments, self.read_offset, self.space) = (BTreeMap::new(), 0, Space::Handshake);
        }
        Ok(key_change)
    }

    /// Returns the stateless reset token in the server's transport parameters.
    pub fn find_reset_token(&self) -> Option<ResetToken> {
        let mut parameters = self.tls.quic_transport_parameters()?;
        loop {
            let (id, value) = (read_varint(&mut parameters)?, read_vector(&mut parameters)?);
            if id == RESET_TOKEN_PARAMETER_ID {
                return value.try_into().ok();
            }
        }
    }
}

/// Returns the request that opens a session.
pub fn encode_request() -> Vec<u8> {
    let request = SessionRequest::new(format!("https://{SERVER_NAME}/")).expect("the URL is valid");
    let mut bytes = Vec::new();
    request.headers().generate_frame().write(&mut bytes).expect("a vector grows");
    bytes
}
