//! AES-GCM-SIV (RFC 8452). The tag is the initialization vector, so a repeated nonce repeats no keystream unless the
//! plaintext and the associated data are repeated too.

use aws_lc_rs::aead::{AES_128_GCM_SIV, AES_256_GCM_SIV};

use super::AesGcmKey;
use crate::{Nonce, Tag, Unauthentic};

/// An expanded key, which is erased on drop. It is for nonces that a restored memory snapshot can repeat.
pub struct AesGcmSivKey(AesGcmKey);

impl AesGcmSivKey {
    /// Expands `key`. Panics unless it has 16 or 32 bytes.
    pub fn new(key: &[u8]) -> Self {
        Self(AesGcmKey::with_algorithm(if key.len() == 16 { &AES_128_GCM_SIV } else { &AES_256_GCM_SIV }, key))
    }

    /// Encrypts `buffer`, which is shorter than 64 GiB, and returns the tag.
    pub fn seal_in_place(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> Tag {
        self.0.seal_in_place(nonce, associated_data, buffer)
    }

    /// Decrypts `buffer`, a ciphertext and its tag, and returns the plaintext at its start.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unauthentic> {
        self.0.open_in_place(nonce, associated_data, buffer)
    }
}
