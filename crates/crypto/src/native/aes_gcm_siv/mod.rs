//! AES-GCM-SIV (RFC 8452). The tag is the initialization vector, so a repeated nonce repeats no keystream unless the
//! plaintext and the associated data are repeated too.
//!
//! `aws-lc-rs` uses 128-bit instructions for it, which would take half of a relay's time. So 128-bit keys use `vectorized`
//! on x86-64 CPUs with VAES and VPCLMULQDQ. See `journal/link-cipher.md`.

#[cfg(all(test, target_arch = "x86_64"))]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vectorized;
#[cfg(target_arch = "x86_64")]
mod x86;

use aws_lc_rs::aead::{AES_128_GCM_SIV, AES_256_GCM_SIV};

use super::AesGcmKey;
use crate::{Nonce, Tag, TagInput, Unauthentic, aes_counter, split_packet};

/// An expanded key, which is erased on drop. It is for nonces that a restored memory snapshot can repeat.
pub struct AesGcmSivKey(Implementation);

enum Implementation {
    Library(Box<AesGcmKey>),
    #[cfg(target_arch = "x86_64")]
    Vectorized(x86::VectorizedKey),
}

impl AesGcmSivKey {
    /// Expands `key`. Panics unless it has 16 or 32 bytes.
    pub fn new(key: &[u8]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let (Ok(key), Some(instructions)) = (key.try_into(), x86::Instructions::detect_all().next()) {
            return Self(Implementation::Vectorized(x86::VectorizedKey::new(instructions, key)));
        }
        Self::with_library(key)
    }

    fn with_library(key: &[u8]) -> Self {
        let algorithm = if key.len() == 16 { &AES_128_GCM_SIV } else { &AES_256_GCM_SIV };
        Self(Implementation::Library(Box::new(AesGcmKey::with_algorithm(algorithm, key))))
    }

    /// Encrypts `buffer`, which is shorter than 64 GiB, and returns the tag.
    pub fn seal_in_place(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> Tag {
        match &self.0 {
            Implementation::Library(key) => key.seal_in_place(nonce, associated_data, buffer),
            #[cfg(target_arch = "x86_64")]
            Implementation::Vectorized(key) => key.seal_in_place(nonce, associated_data, buffer),
        }
    }

    /// Seals each of `packets` in place, which is faster than one at a time. A packet is a nonce, a plaintext and room for
    /// the tag, and has no associated data. Panics if one is shorter than a nonce and a tag.
    pub fn seal_packets(&self, packets: &mut [&mut [u8]]) {
        match &self.0 {
            Implementation::Library(key) => {
                for (nonce, plaintext, tag) in packets.iter_mut().map(|packet| split_packet(packet)) {
                    *tag = key.seal_in_place(*nonce, &[], plaintext);
                }
            }
            #[cfg(target_arch = "x86_64")]
            Implementation::Vectorized(key) => key.seal_packets(packets),
        }
    }

    /// Sets the first of `tags` to those of `inputs`, which is faster than one at a time.
    pub(crate) fn compute_tags(&self, inputs: &[TagInput], tags: &mut [Tag]) {
        match &self.0 {
            Implementation::Library(key) => {
                for (input, tag) in inputs.iter().zip(tags) {
                    *tag = key.seal_in_place(input.nonce, input.associated_data.as_flattened(), &mut []);
                }
            }
            #[cfg(target_arch = "x86_64")]
            Implementation::Vectorized(key) => key.compute_tags(inputs, tags),
        }
    }

    /// Decrypts `buffer`, a ciphertext and its tag, and returns the plaintext at its start.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unauthentic> {
        match &self.0 {
            Implementation::Library(key) => key.open_in_place(nonce, associated_data, buffer),
            #[cfg(target_arch = "x86_64")]
            Implementation::Vectorized(key) => key.open_in_place(nonce, associated_data, buffer),
        }
    }
}

/// An expanded AES-128 key for the RFC's counter mode alone, which is erased on drop.
pub(crate) enum AesCounterKey {
    Library(aes_counter::AesCounterKey),
    #[cfg(target_arch = "x86_64")]
    Vectorized(x86::VectorizedKey),
}

impl AesCounterKey {
    pub fn new(key: &[u8; 16]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(instructions) = x86::Instructions::detect_all().next() {
            return Self::Vectorized(x86::VectorizedKey::new(instructions, key));
        }
        Self::Library(aes_counter::AesCounterKey::new(key))
    }

    /// Encrypts or decrypts `buffer`. The first counter block is `tag` with its last bit set.
    pub fn apply_keystream(&self, tag: &Tag, buffer: &mut [u8]) {
        match self {
            Self::Library(key) => key.apply_keystream(tag, buffer),
            #[cfg(target_arch = "x86_64")]
            Self::Vectorized(key) => key.apply_keystream(tag, buffer),
        }
    }
}
