//! SHA-256, HMAC and HKDF.

use aws_lc_rs::{constant_time, digest, hkdf, hmac};

use crate::{HashAlgorithm, copy_array};

/// An incremental SHA-256 computation.
pub struct Sha256(digest::Context);

impl Default for Sha256 {
    fn default() -> Self {
        Self(digest::Context::new(&digest::SHA256))
    }
}

impl Sha256 {
    /// Appends `data` to the input.
    pub fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    /// Returns the hash of the input.
    pub fn finish(self) -> [u8; 32] {
        copy_array(self.0.finish().as_ref())
    }
}

/// A key for HMAC-SHA-256.
pub struct HmacKey(hmac::Key);

impl HmacKey {
    /// Expands `key`.
    pub fn new(key: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, key))
    }

    /// Returns the tag of `message`.
    pub fn compute_tag(&self, message: &[u8]) -> [u8; 32] {
        copy_array(hmac::sign(&self.0, message).as_ref())
    }
}

/// Fills `output`, at most 255 hashes long, by HKDF from `secret`, an empty salt and the concatenation of `info`.
pub fn derive_hkdf(algorithm: HashAlgorithm, secret: &[u8], info: &[&[u8]], output: &mut [u8]) {
    let algorithm = match algorithm {
        HashAlgorithm::Sha256 => hkdf::HKDF_SHA256,
        HashAlgorithm::Sha512 => hkdf::HKDF_SHA512,
    };
    expand_key(&hkdf::Salt::new(algorithm, &[]).extract(secret), info, output);
}

/// Like [`derive_hkdf`] with SHA-256, for a `key` that is already pseudorandom, so without the extraction.
pub fn expand_hkdf_sha256(key: &[u8], info: &[&[u8]], output: &mut [u8]) {
    expand_key(&hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, key), info, output);
}

fn expand_key(key: &hkdf::Prk, info: &[&[u8]], output: &mut [u8]) {
    struct OutputLength(usize);
    impl hkdf::KeyType for OutputLength {
        fn len(&self) -> usize {
            self.0
        }
    }
    key.expand(info, OutputLength(output.len()))
        .and_then(|material| material.fill(output))
        .expect("the output is below the HKDF length limit");
}

/// Compares `first` and `second` in a time that depends only on their lengths.
#[must_use]
pub fn is_equal_in_constant_time(first: &[u8], second: &[u8]) -> bool {
    constant_time::verify_slices_are_equal(first, second).is_ok()
}
