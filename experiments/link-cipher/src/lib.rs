//! The compared ciphers behind one interface. `main.rs` times them natively, and `measure-wasm.mjs` in WebAssembly.

#![allow(missing_docs)]

mod digest_nonce;
mod shared_digest;
// The product's files, so that each set of instructions can be selected.
#[cfg(target_arch = "x86_64")]
#[path = "../../../crates/crypto/src/native/aes_gcm_siv/vectorized.rs"]
mod vectorized;
#[cfg(target_arch = "x86_64")]
#[path = "../../../crates/crypto/src/native/aes_gcm_siv/x86.rs"]
pub mod x86;

use std::hint::black_box;

use aes_gcm_siv::{AeadInOut, Aes128GcmSiv, KeyInit};
#[cfg(target_arch = "x86_64")]
use blindrelay_crypto::{Nonce, Tag, Unauthentic};
use digest_nonce::DigestNonceKey;

const HEADER_LENGTH: usize = 12;
const TAG_LENGTH: usize = 16;
/// The packets that a link seals at once.
pub const GROUP_PACKET_COUNT: usize = 8;

/// The included files name it.
pub struct TagInput {
    pub nonce: [u8; HEADER_LENGTH],
    pub associated_data: [[u8; 16]; 3],
}

#[inline(always)]
fn split_packet(packet: &mut [u8]) -> (&mut [u8; HEADER_LENGTH], &mut [u8], &mut [u8; TAG_LENGTH]) {
    let (nonce, remainder) = packet.split_first_chunk_mut().expect("a packet starts with a nonce");
    let (plaintext, tag) = remainder.split_last_chunk_mut().expect("a packet has room for a tag");
    (nonce, plaintext, tag)
}

pub trait Cipher {
    fn get_overhead(&self) -> usize {
        HEADER_LENGTH + TAG_LENGTH
    }

    /// Each plaintext has this `digest`.
    fn seal_packets(&self, digest: &[u8; 16], packets: &mut [&mut [u8]]);
    fn open_packet(&self, packet: &mut [u8]) -> bool;
}

impl Cipher for Aes128GcmSiv {
    fn seal_packets(&self, _: &[u8; 16], packets: &mut [&mut [u8]]) {
        for (nonce, plaintext, tag) in packets.iter_mut().map(|packet| split_packet(packet)) {
            *tag = self.encrypt_inout_detached(&(*nonce).into(), &[], plaintext.into()).unwrap().into();
        }
    }

    fn open_packet(&self, packet: &mut [u8]) -> bool {
        let (nonce, ciphertext, tag) = split_packet(packet);
        self.decrypt_inout_detached(&(*nonce).into(), &[], ciphertext.into(), &(*tag).into()).is_ok()
    }
}

impl<const WIDTH: usize> Cipher for DigestNonceKey<WIDTH> {
    fn get_overhead(&self) -> usize {
        digest_nonce::OVERHEAD
    }

    fn seal_packets(&self, digest: &[u8; 16], packets: &mut [&mut [u8]]) {
        self.seal_packets(digest, packets);
    }

    fn open_packet(&self, packet: &mut [u8]) -> bool {
        self.open_packet(packet)
    }
}

#[cfg(target_arch = "x86_64")]
impl Cipher for x86::VectorizedKey {
    fn seal_packets(&self, _: &[u8; 16], packets: &mut [&mut [u8]]) {
        self.seal_packets(packets);
    }

    fn open_packet(&self, packet: &mut [u8]) -> bool {
        let (nonce, sealed) = packet.split_first_chunk_mut().unwrap();
        self.open_in_place(*nonce, &[], sealed).is_ok()
    }
}

#[cfg(target_arch = "x86_64")]
impl Cipher for aws_lc_rs::aead::LessSafeKey {
    fn seal_packets(&self, _: &[u8; 16], packets: &mut [&mut [u8]]) {
        for (nonce, plaintext, tag) in packets.iter_mut().map(|packet| split_packet(packet)) {
            let nonce = aws_lc_rs::aead::Nonce::assume_unique_for_key(*nonce);
            let result = self.seal_in_place_separate_tag(nonce, aws_lc_rs::aead::Aad::empty(), plaintext);
            tag.copy_from_slice(result.unwrap().as_ref());
        }
    }

    fn open_packet(&self, packet: &mut [u8]) -> bool {
        let (nonce, sealed) = packet.split_first_chunk_mut().unwrap();
        let nonce = aws_lc_rs::aead::Nonce::assume_unique_for_key(*nonce);
        self.open_in_place(nonce, aws_lc_rs::aead::Aad::empty(), sealed).is_ok()
    }
}

/// Returns the ciphers that also run in WebAssembly.
pub fn list_portable_ciphers() -> Vec<(String, Box<dyn Cipher>)> {
    vec![
        ("GCM-SIV, RustCrypto".into(), Box::new(Aes128GcmSiv::new(&[1; 16].into()))),
        ("Digest nonce, AEGIS-128L".into(), Box::new(DigestNonceKey::<1>::new(&[1; 16], [2; 16]))),
        ("Digest nonce, AEGIS-128X2".into(), Box::new(DigestNonceKey::<2>::new(&[1; 16], [2; 16]))),
        ("Digest nonce, AEGIS-128X4".into(), Box::new(DigestNonceKey::<4>::new(&[1; 16], [2; 16]))),
        ("Shared digest, RustCrypto".into(), Box::new(shared_digest::SharedDigestKey::new([1; 16], [2; 16]))),
    ]
}

/// Copies a symbol of `length` bytes into `group_size` packets and seals them, until there were `packet_count`. Returns
/// the first of the last group.
pub fn seal_repeatedly(cipher: &dyn Cipher, length: usize, group_size: usize, packet_count: usize) -> Vec<u8> {
    let (symbol, packet_length) = (vec![7; length], length + cipher.get_overhead());
    let digest = digest_nonce::compute_digest(&[3; 16], &symbol);
    let mut buffer = vec![0; GROUP_PACKET_COUNT * packet_length];
    let mut chunks = buffer.chunks_mut(packet_length);
    let mut packets: [_; GROUP_PACKET_COUNT] = std::array::from_fn(|_| chunks.next().unwrap());
    for first_counter in (0..packet_count as u32).step_by(group_size) {
        for (counter, packet) in (first_counter..).zip(&mut packets[..group_size]) {
            packet[HEADER_LENGTH - 4..HEADER_LENGTH].copy_from_slice(&counter.to_le_bytes());
            packet[HEADER_LENGTH..][..length].copy_from_slice(black_box(&symbol));
        }
        cipher.seal_packets(&digest, &mut packets[..group_size]);
    }
    packets[0].to_vec()
}

/// Copies and opens a packet with `length` bytes of plaintext `packet_count` times.
pub fn open_repeatedly(cipher: &dyn Cipher, length: usize, packet_count: usize) {
    let sealed = seal_repeatedly(cipher, length, 1, 1);
    let mut packet = sealed.clone();
    for _ in 0..packet_count {
        packet.copy_from_slice(&sealed);
        assert!(cipher.open_packet(black_box(&mut packet)));
    }
}

/// Runs [`open_repeatedly`] with the portable cipher at `index`.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
pub extern "C" fn open_with_portable_cipher(index: usize, length: usize, packet_count: usize) {
    open_repeatedly(&*list_portable_ciphers()[index].1, length, packet_count);
}
