//! The primitives of QUIC's packet protection with TLS_AES_128_GCM_SHA256 (RFC 9001).
//!
//! They come from `ring`, which uses VAES also without AVX-512. Its keys hold no pointer, so their owner can prefetch them.
//! See `journal/steady-capacity.md`.

use ring::aead::quic::{AES_128, HeaderProtectionKey};
use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};

use crate::{Nonce, Tag, Unauthentic, copy_array};

/// An expanded key of AES-128-GCM, which is erased on drop.
pub struct QuicPacketKey(LessSafeKey);

fn expand_packet_key(key: &[u8; 16]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("an AES-128 key has 16 bytes"))
}

impl QuicPacketKey {
    /// Expands `key`.
    pub fn new(key: &[u8; 16]) -> Self {
        Self(expand_packet_key(key))
    }

    /// Encrypts `buffer`, which is shorter than 64 GiB, and returns the tag.
    #[inline]
    pub fn seal_in_place(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> Tag {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(associated_data), buffer);
        copy_array(tag.expect("the buffer is below the AES-GCM length limit").as_ref())
    }

    /// Decrypts `buffer`, a ciphertext and its tag, and returns the plaintext at its start.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unauthentic> {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        self.0.open_in_place(nonce, Aad::from(associated_data), buffer).map_err(|_| Unauthentic)
    }
}

/// `ring` erases no key, so this overwrites it with the expansion of a public one.
impl Drop for QuicPacketKey {
    fn drop(&mut self) {
        self.0 = expand_packet_key(&[0; 16]);
        std::hint::black_box(&self.0);
    }
}

/// An expanded key of header protection, which is erased on drop.
pub struct QuicHeaderKey(HeaderProtectionKey);

fn expand_header_key(key: &[u8; 16]) -> HeaderProtectionKey {
    HeaderProtectionKey::new(&AES_128, key).expect("an AES-128 key has 16 bytes")
}

impl QuicHeaderKey {
    /// Expands `key`.
    pub fn new(key: &[u8; 16]) -> Self {
        Self(expand_header_key(key))
    }

    /// Returns the mask of a header's first byte and packet number.
    #[inline]
    pub fn compute_mask(&self, sample: &[u8; 16]) -> [u8; 5] {
        self.0.new_mask(sample).expect("a sample has 16 bytes")
    }
}

impl Drop for QuicHeaderKey {
    fn drop(&mut self) {
        self.0 = expand_header_key(&[0; 16]);
        std::hint::black_box(&self.0);
    }
}

#[test]
fn packet_key_agrees_with_aws_lc_and_rejects_an_altered_header() {
    let (key, aws_lc_key) = (QuicPacketKey::new(&[7; 16]), crate::AesGcmKey::new(&[7; 16]));
    for length in 0..1500 {
        let (nonce, plaintext) = ([length as u8; 12], Vec::from_iter((0..length).map(|index| index as u8)));
        let (mut sealed, mut expected) = (plaintext.clone(), vec![0; length + crate::TAG_LENGTH]);
        aws_lc_key.seal(nonce, b"header", &plaintext, &mut expected);
        let tag = key.seal_in_place(nonce, b"header", &mut sealed);
        sealed.extend(tag);
        assert_eq!(sealed, expected, "length {length}");
        assert_eq!(key.open_in_place(nonce, b"Header", &mut expected), Err(Unauthentic));
        assert_eq!(key.open_in_place(nonce, b"header", &mut sealed).as_deref(), Ok(&plaintext[..]));
    }
}
