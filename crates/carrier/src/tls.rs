//! The server's side of TLS, for both carriers.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::server::ResolvesServerCert;

/// The protocol that an ACME authority offers to validate a name (RFC 8737).
pub const ACME_ALPN: &[u8] = b"acme-tls/1";

/// Supplies the certificate of each handshake, so a renewed one needs no restart.
pub type CertificateResolver = Arc<dyn ResolvesServerCert>;

/// Returns a TLS configuration that presents `certificate` and negotiates `alpn_protocol`.
pub fn create_tls_config(certificate: CertificateResolver, alpn_protocol: &[u8]) -> ServerConfig {
    create_provider_config(default_provider(), certificate, alpn_protocol)
}

/// Like [`create_tls_config`], with the algorithms of `provider`.
pub fn create_provider_config(
    provider: CryptoProvider,
    certificate: CertificateResolver,
    alpn_protocol: &[u8],
) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("the provider supports one of the default versions")
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    config.alpn_protocols = vec![alpn_protocol.to_vec()];
    config
}
