//! SHA-256, HMAC and HKDF from RustCrypto.

use hkdf::Hkdf;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Digest;
use subtle::ConstantTimeEq;

use crate::HashAlgorithm;

#[derive(Default)]
pub struct Sha256(sha2::Sha256);

impl Sha256 {
    pub fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    pub fn finish(self) -> [u8; 32] {
        self.0.finalize().into()
    }
}

pub struct HmacKey(Hmac<sha2::Sha256>);

impl HmacKey {
    pub fn new(key: &[u8]) -> Self {
        Self(Hmac::new_from_slice(key).expect("HMAC accepts a key of any length"))
    }

    pub fn compute_tag(&self, message: &[u8]) -> [u8; 32] {
        self.0.clone().chain_update(message).finalize().into_bytes().into()
    }
}

pub fn derive_hkdf(algorithm: HashAlgorithm, secret: &[u8], info: &[&[u8]], output: &mut [u8]) {
    match algorithm {
        HashAlgorithm::Sha256 => Hkdf::<sha2::Sha256>::new(None, secret).expand_multi_info(info, output),
        HashAlgorithm::Sha512 => Hkdf::<sha2::Sha512>::new(None, secret).expand_multi_info(info, output),
    }
    .expect("the output is below the HKDF length limit");
}

#[must_use]
pub fn is_equal_in_constant_time(first: &[u8], second: &[u8]) -> bool {
    first.ct_eq(second).into()
}
