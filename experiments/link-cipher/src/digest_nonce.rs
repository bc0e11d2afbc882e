//! The option that lost: AEGIS, with a nonce that depends on a digest of the plaintext.
//!
//! A sender computes a symbol's digest once for all links, under a key of its own. The link's block cipher turns the digest
//! and the header into 8 more bytes of nonce, which are sent. Nobody has reviewed this composition.

use aes::Aes128;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use polyval::Polyval;
use polyval::universal_hash::UniversalHash;

use crate::{GROUP_PACKET_COUNT, HEADER_LENGTH, TAG_LENGTH};

const NONCE_SUFFIX_LENGTH: usize = 8;
pub const OVERHEAD: usize = HEADER_LENGTH + TAG_LENGTH + NONCE_SUFFIX_LENGTH;

pub fn compute_digest(sender_key: &[u8; 16], symbol: &[u8]) -> [u8; 16] {
    let mut hasher = Polyval::new(sender_key.into());
    hasher.update_padded(symbol);
    hasher.update_padded(&symbol.len().to_le_bytes());
    hasher.finalize().into()
}

/// `WIDTH` is the number of AEGIS states: 4 for AVX-512, 2 for AVX2, and 1 for AEGIS-128L.
pub struct DigestNonceKey<const WIDTH: usize> {
    nonce_key: Aes128,
    key: [u8; 16],
}

/// Evaluates `$body` with `$cipher` as the AEGIS of `WIDTH`.
macro_rules! with_cipher {
    ($key:expr, $nonce:expr, $cipher:ident => $body:expr) => {
        match WIDTH {
            1 => {
                let $cipher = aegis::aegis128l::Aegis128L::<TAG_LENGTH>::new($key, $nonce);
                $body
            }
            2 => {
                let $cipher = aegis::aegis128x2::Aegis128X2::<TAG_LENGTH>::new($key, $nonce);
                $body
            }
            _ => {
                let $cipher = aegis::aegis128x4::Aegis128X4::<TAG_LENGTH>::new($key, $nonce);
                $body
            }
        }
    };
}

/// Returns the header's timestamp and counter, followed by `suffix`.
fn build_nonce(header: &[u8], suffix: &[u8]) -> [u8; 16] {
    std::array::from_fn(|index| if index < 8 { header[4 + index] } else { suffix[index - 8] })
}

impl<const WIDTH: usize> DigestNonceKey<WIDTH> {
    pub fn new(nonce_key: &[u8; 16], key: [u8; 16]) -> Self {
        Self { nonce_key: Aes128::new(nonce_key.into()), key }
    }

    /// Each of `packets` is a header, a plaintext with this `digest`, and room for the tag and the nonce's suffix.
    pub fn seal_packets(&self, digest: &[u8; 16], packets: &mut [&mut [u8]]) {
        // A CBC-MAC of exactly two blocks for each packet.
        let blocks = &mut [aes::Block::from(*digest); GROUP_PACKET_COUNT][..packets.len()];
        self.nonce_key.encrypt_blocks(blocks);
        for (block, packet) in blocks.iter_mut().zip(&*packets) {
            block.iter_mut().zip(&packet[..HEADER_LENGTH]).for_each(|(byte, header_byte)| *byte ^= header_byte);
        }
        self.nonce_key.encrypt_blocks(blocks);
        for (block, packet) in blocks.iter().zip(packets) {
            let (header, remainder) = packet.split_at_mut(HEADER_LENGTH);
            let (plaintext, trailer) = remainder.split_at_mut(remainder.len() - TAG_LENGTH - NONCE_SUFFIX_LENGTH);
            let nonce = build_nonce(header, block);
            let tag = with_cipher!(&self.key, &nonce, cipher => cipher.encrypt_in_place(plaintext, header));
            trailer[..TAG_LENGTH].copy_from_slice(&tag);
            trailer[TAG_LENGTH..].copy_from_slice(&block[..NONCE_SUFFIX_LENGTH]);
        }
    }

    /// Decrypts `packet` in place, and returns whether it is authentic.
    pub fn open_packet(&self, packet: &mut [u8]) -> bool {
        let (header, remainder) = packet.split_at_mut(HEADER_LENGTH);
        let (ciphertext, trailer) = remainder.split_at_mut(remainder.len() - TAG_LENGTH - NONCE_SUFFIX_LENGTH);
        let (tag, suffix) = trailer.split_first_chunk().expect("the trailer starts with the tag");
        let nonce = build_nonce(header, suffix);
        with_cipher!(&self.key, &nonce, cipher => cipher.decrypt_in_place(ciphertext, tag, header)).is_ok()
    }
}

#[test]
fn repeated_header_repeats_no_keystream() {
    let key = DigestNonceKey::<1>::new(&[1; 16], [2; 16]);
    let [first, second] = [0, 1].map(|last_byte| {
        let mut packet = [0; OVERHEAD + 17];
        packet[HEADER_LENGTH + 16] = last_byte;
        key.seal_packets(&compute_digest(&[3; 16], &packet[HEADER_LENGTH..][..17]), &mut [&mut packet]);
        assert!(key.open_packet(&mut packet.clone()));
        packet
    });
    assert_ne!(first[HEADER_LENGTH..][..16], second[HEADER_LENGTH..][..16]);
}
