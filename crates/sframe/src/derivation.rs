//! Key derivation (RFC 9605, section 4.4.2) and the ratchet (section 5.1).

use aws_lc_rs::{aead, hkdf};
use zeroize::Zeroizing;

/// A cipher suite of RFC 9605. Both have 16-byte tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CipherSuite {
    /// `AES_128_GCM_SHA256_128`.
    Aes128GcmSha256 = 4,
    /// `AES_256_GCM_SHA512_128`.
    Aes256GcmSha512 = 5,
}

impl CipherSuite {
    pub(crate) fn get_algorithms(self) -> (&'static aead::Algorithm, hkdf::Algorithm) {
        match self {
            Self::Aes128GcmSha256 => (&aead::AES_128_GCM, hkdf::HKDF_SHA256),
            Self::Aes256GcmSha512 => (&aead::AES_256_GCM, hkdf::HKDF_SHA512),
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
        let mut next = Zeroizing::new(vec![0; hkdf::KeyType::len(&suite.get_algorithms().1)]);
        expand(&self.extract(suite), &[b"SFrame 1.0 Ratchet"], &mut next);
        Self(next)
    }

    fn extract(&self, suite: CipherSuite) -> hkdf::Prk {
        hkdf::Salt::new(suite.get_algorithms().1, &[]).extract(&self.0)
    }
}

/// The AEAD key and the salt of one key ID. They are erased on drop.
pub struct KeyMaterial {
    pub(crate) suite: CipherSuite,
    pub(crate) key_id: u64,
    key: Zeroizing<[u8; 32]>,
    pub(crate) salt: Zeroizing<[u8; aead::NONCE_LEN]>,
}

impl KeyMaterial {
    /// Derives `sframe_key` and `sframe_salt` for `key_id` from `base_key`.
    pub fn derive(suite: CipherSuite, key_id: u64, base_key: &BaseKey) -> Self {
        let secret = base_key.extract(suite);
        let (key_id_bytes, suite_bytes) = (key_id.to_be_bytes(), (suite as u16).to_be_bytes());
        let mut material = Self { suite, key_id, key: Zeroizing::default(), salt: Zeroizing::default() };
        let key = &mut material.key[..suite.get_algorithms().0.key_len()];
        expand(&secret, &[b"SFrame 1.0 Secret key ", &key_id_bytes, &suite_bytes], key);
        expand(&secret, &[b"SFrame 1.0 Secret salt ", &key_id_bytes, &suite_bytes], &mut *material.salt);
        material
    }

    /// Returns the secret AEAD key.
    pub fn key(&self) -> &[u8] {
        &self.key[..self.suite.get_algorithms().0.key_len()]
    }
}

fn expand(secret: &hkdf::Prk, info: &[&[u8]], output: &mut [u8]) {
    struct OutputLength(usize);
    impl hkdf::KeyType for OutputLength {
        fn len(&self) -> usize {
            self.0
        }
    }
    let result = secret.expand(info, OutputLength(output.len())).and_then(|material| material.fill(output));
    result.expect("no output is longer than one hash");
}
