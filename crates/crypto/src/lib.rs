//! Every call of a cryptographic primitive. No other crate names a cryptography library.
//!
//! This crate holds no keys and defines no protocol, so relays and roster nodes may depend on it.

mod aes_gcm;
mod ed25519;
mod hash;
mod key_wrap;
mod link_cipher;
#[cfg(feature = "passphrase")]
mod passphrase;
mod x25519;

pub use aes_gcm::{AesGcmKey, NONCE_LENGTH, Nonce, TAG_LENGTH, Tag};
pub use ed25519::{SigningKey, verify_signature};
pub use hash::{HashAlgorithm, HmacKey, Sha256, derive_hkdf, is_equal_in_constant_time};
pub use key_wrap::{unwrap_key, wrap_key};
pub use link_cipher::{LinkCipher, LinkKey};
#[cfg(feature = "passphrase")]
pub use passphrase::derive_passphrase_key;
pub use x25519::AgreementKey;

/// A ciphertext, tag or public key is not valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the input is not authentic")]
pub struct Unauthentic;

/// Fills `destination` from the kernel's generator, which is reseeded after a virtual machine's snapshot is restored.
pub fn fill_random(destination: &mut [u8]) {
    getrandom::fill(destination).expect("the operating system supplies randomness");
}

/// Copies a library's output, which has `N` bytes.
fn copy_array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("the algorithm's output has N bytes")
}
