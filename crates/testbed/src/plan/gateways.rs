//! What the relays of a run need to serve browsers.

use std::sync::Arc;

use blindrelay_carrier::{CertificateResolver, Limits};
use rcgen::{CertificateParams, KeyPair, SignatureAlgorithm};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

/// These never apply, because all clients of a generator may share one address.
pub const SESSION_LIMITS: Limits = Limits { max_session_count: 1 << 30, max_address_session_count: 1 << 30 };

/// Returns a new self-signed certificate with a key for `algorithm`.
pub fn create_certificate(algorithm: &'static SignatureAlgorithm) -> CertificateResolver {
    let key = KeyPair::generate_for(algorithm).expect("the algorithm is supported");
    let mut parameters = CertificateParams::default();
    // The length of the default serial number depends on the key.
    parameters.serial_number = Some(1.into());
    let certificate = parameters.self_signed(&key).expect("the parameters are valid");
    let key =
        CertifiedKey::from_der(vec![certificate.into()], key.into(), &rustls::crypto::aws_lc_rs::default_provider());
    Arc::new(SingleCertAndKey::from(key.expect("the key is that of the certificate")))
}
