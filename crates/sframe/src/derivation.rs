//! Key derivation (RFC 9605, section 4.4.2) and the ratchet (section 5.1).

use blindrelay_crypto::{HashAlgorithm, NONCE_LENGTH, derive_hkdf};
use zeroize::Zeroizing;

/// A cipher suite. All have 16-byte tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CipherSuite {
    /// `AES_128_GCM_SHA256_128`.
    Aes128GcmSha256 = 4,
    /// `AES_256_GCM_SHA512_128`.
    Aes256GcmSha512 = 5,
    /// A private-use suite for senders whose counter a restored memory snapshot can repeat: suite 4 with AES-128-GCM-SIV
    /// (RFC 8452). The last four bytes of the metadata, which should be a timestamp, are XORed into the nonce's first four.
    Aes128GcmSivSha256 = 0xf000,
}

impl CipherSuite {
    fn key_length(self) -> usize {
        match self {
            Self::Aes128GcmSha256 | Self::Aes128GcmSivSha256 => 16,
            Self::Aes256GcmSha512 => 32,
        }
    }

    fn hash_algorithm(self) -> HashAlgorithm {
        match self {
            Self::Aes128GcmSha256 | Self::Aes128GcmSivSha256 => HashAlgorithm::Sha256,
            Self::Aes256GcmSha512 => HashAlgorithm::Sha512,
        }
    }
}

/// The secret from which a frame key is derived. It is erased on drop.
#[derive(Clone)]
pub struct BaseKey(Zeroizing<Vec<u8>>);

impl BaseKey {
    /// Copies `bytes`, which should be at least as long as the suite's AEAD key.
    pub fn new(bytes: &[u8]) -> Self {
        Self(Zeroizing::new(bytes.to_vec()))
    }

    /// Returns the secret bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the base key of the next ratchet step, from which this one cannot be computed.
    pub fn ratchet(&self, suite: CipherSuite) -> Self {
        let mut next = Zeroizing::new(vec![0; suite.hash_algorithm().output_length()]);
        self.derive(suite, &[b"SFrame 1.0 Ratchet"], &mut next);
        Self(next)
    }

    fn derive(&self, suite: CipherSuite, info: &[&[u8]], output: &mut [u8]) {
        derive_hkdf(suite.hash_algorithm(), &self.0, info, output);
    }
}

/// The AEAD key and the salt of one key ID. They are erased on drop.
pub struct KeyMaterial {
    pub(crate) suite: CipherSuite,
    pub(crate) key_id: u64,
    key: Zeroizing<[u8; 32]>,
    pub(crate) salt: Zeroizing<[u8; NONCE_LENGTH]>,
}

impl KeyMaterial {
    /// Derives `sframe_key` and `sframe_salt` for `key_id` from `base_key`.
    pub fn derive(suite: CipherSuite, key_id: u64, base_key: &BaseKey) -> Self {
        let (key_id_bytes, suite_bytes) = (key_id.to_be_bytes(), (suite as u16).to_be_bytes());
        let mut material = Self { suite, key_id, key: Zeroizing::default(), salt: Zeroizing::default() };
        let key = &mut material.key[..suite.key_length()];
        base_key.derive(suite, &[b"SFrame 1.0 Secret key ", &key_id_bytes, &suite_bytes], key);
        base_key.derive(suite, &[b"SFrame 1.0 Secret salt ", &key_id_bytes, &suite_bytes], &mut *material.salt);
        material
    }

    /// Returns the secret AEAD key.
    pub fn key(&self) -> &[u8] {
        &self.key[..self.suite.key_length()]
    }
}
