//! The counter mode of RFC 8452 from RustCrypto, for WebAssembly and for CPUs without VAES.

use aes::Aes128Enc;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipher};
use ctr::{Ctr32LE, CtrCore};

use crate::Tag;

/// An expanded AES-128 key, which is erased on drop.
pub struct AesCounterKey(Box<Aes128Enc>);

impl AesCounterKey {
    pub fn new(key: &[u8; 16]) -> Self {
        Self(Box::new(Aes128Enc::new(key.into())))
    }

    /// Encrypts or decrypts `buffer`. The first counter block is `tag` with its last bit set.
    pub fn apply_keystream(&self, tag: &Tag, buffer: &mut [u8]) {
        let mut counter = *tag;
        counter[15] |= 0x80;
        Ctr32LE::from_core(CtrCore::inner_iv_init(&*self.0, &counter.into())).apply_keystream(buffer);
    }
}
