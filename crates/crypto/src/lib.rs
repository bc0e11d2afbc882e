//! Every call of a cryptographic primitive. No other crate names a cryptography library.
//!
//! This crate holds no keys and defines no protocol, so relays and roster nodes may depend on it.

mod aes_counter;
#[cfg(test)]
mod backend_tests;
mod digest_siv;
mod kem;
#[cfg(not(target_family = "wasm"))]
mod native;
#[cfg(feature = "passphrase")]
mod passphrase;
#[cfg(any(target_family = "wasm", test))]
mod portable;
mod signature_batch;

#[cfg(target_family = "wasm")]
use aes_counter::AesCounterKey;
pub use digest_siv::{DigestSivKey, PAYLOAD_OFFSET, PayloadDigest};
pub use kem::{DecapsulationKey, encapsulate};
#[cfg(not(target_family = "wasm"))]
pub use native::*;
#[cfg(feature = "passphrase")]
pub use passphrase::derive_passphrase_key;
#[cfg(target_family = "wasm")]
pub use portable::*;
pub use signature_batch::{BatchKey, verify_signature_batch};

/// The length of a [`Nonce`].
pub const NONCE_LENGTH: usize = 12;
/// The length of a [`Tag`].
pub const TAG_LENGTH: usize = 16;

/// A nonce. The caller uses it at most once for sealing with one key.
pub type Nonce = [u8; NONCE_LENGTH];
/// An authentication tag.
pub type Tag = [u8; TAG_LENGTH];

/// A message of AES-GCM-SIV without a plaintext.
#[derive(Clone, Copy, Default)]
struct TagInput {
    nonce: Nonce,
    associated_data: [[u8; 16]; 3],
}

/// The hash function of [`derive_hkdf`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashAlgorithm {
    /// SHA-256.
    Sha256,
    /// SHA-512.
    Sha512,
}

impl HashAlgorithm {
    /// Returns the length of a hash in bytes.
    pub fn output_length(self) -> usize {
        match self {
            Self::Sha256 => 32,
            Self::Sha512 => 64,
        }
    }
}

/// A ciphertext, tag or public key is not valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the input is not authentic")]
pub struct Unauthentic;

/// Fills `destination` from the browser's generator.
#[cfg(target_family = "wasm")]
pub fn fill_random(destination: &mut [u8]) {
    getrandom::fill(destination).expect("the operating system supplies randomness");
}

/// Returns the nonce, the plaintext and the tag of an argument of `AesGcmSivKey::seal_packets`.
#[inline(always)]
fn split_packet(packet: &mut [u8]) -> (&mut Nonce, &mut [u8], &mut Tag) {
    let (nonce, remainder) = packet.split_first_chunk_mut().expect("a packet starts with a nonce");
    let (plaintext, tag) = remainder.split_last_chunk_mut().expect("a packet has room for a tag");
    (nonce, plaintext, tag)
}

/// Copies a library's output, which has `N` bytes.
fn copy_array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("the algorithm's output has N bytes")
}
