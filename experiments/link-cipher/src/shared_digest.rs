//! The product's cipher for shared symbols, from RustCrypto as in a browser.

use aes::Aes128Enc;
use aes::cipher::{InnerIvInit, StreamCipher};
use aes_gcm_siv::{AeadInOut, Aes128GcmSiv, KeyInit};
use ctr::{Ctr32LE, CtrCore};
use sha2::{Digest, Sha256};

use crate::{Cipher, split_packet};

pub struct SharedDigestKey(Aes128GcmSiv, Aes128Enc);

impl SharedDigestKey {
    pub fn new(tag_key: [u8; 16], counter_key: [u8; 16]) -> Self {
        Self(Aes128GcmSiv::new(&tag_key.into()), Aes128Enc::new(&counter_key.into()))
    }

    fn compute_tag(&self, nonce: [u8; 12], plaintext: &[u8]) -> [u8; 16] {
        let mut data = [0; 48];
        data[..6].copy_from_slice(&plaintext[..6]);
        data[16..].copy_from_slice(&Sha256::digest(&plaintext[6..]));
        self.0.encrypt_inout_detached(&nonce.into(), &data, (&mut [][..]).into()).unwrap().into()
    }

    fn apply_keystream(&self, mut counter: [u8; 16], buffer: &mut [u8]) {
        counter[15] |= 0x80;
        Ctr32LE::from_core(CtrCore::inner_iv_init(&self.1, &counter.into())).apply_keystream(buffer);
    }
}

impl Cipher for SharedDigestKey {
    /// It hashes each packet, unlike a relay.
    fn seal_packets(&self, _: &[u8; 16], packets: &mut [&mut [u8]]) {
        for (nonce, plaintext, tag) in packets.iter_mut().map(|packet| split_packet(packet)) {
            *tag = self.compute_tag(*nonce, plaintext);
            self.apply_keystream(*tag, plaintext);
        }
    }

    fn open_packet(&self, packet: &mut [u8]) -> bool {
        let (nonce, body, tag) = split_packet(packet);
        self.apply_keystream(*tag, body);
        self.compute_tag(*nonce, body) == *tag
    }
}
