//! The primitives of `aws-lc-rs`, and those of `ring` for QUIC.

mod aes_gcm;
mod aes_gcm_siv;
mod ed25519;
mod hash;
mod key_wrap;
mod quic;
mod random;
mod x25519;

pub use aes_gcm::AesGcmKey;
pub(crate) use aes_gcm_siv::AesCounterKey;
pub use aes_gcm_siv::AesGcmSivKey;
pub use ed25519::{SigningKey, verify_signature};
pub use hash::{HmacKey, Sha256, derive_hkdf, expand_hkdf_sha256, is_equal_in_constant_time};
pub use key_wrap::{unwrap_key, wrap_key};
pub use quic::{QuicHeaderKey, QuicPacketKey};
pub use random::fill_random;
pub use x25519::AgreementKey;
