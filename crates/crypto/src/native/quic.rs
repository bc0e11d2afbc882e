//! The primitives of QUIC's packet protection with TLS_AES_128_GCM_SHA256 (RFC 9001).

use aws_lc_rs::aead::quic::{AES_128, HeaderProtectionKey};

use super::AesGcmKey;
use crate::{Nonce, Tag, Unauthentic};

/// An expanded key of AES-128-GCM, in the library that is fastest on this CPU. It is erased on drop.
pub struct QuicPacketKey(Implementation);

enum Implementation {
    AwsLc(AesGcmKey),
    #[cfg(target_arch = "x86_64")]
    Ring(Box<avx2::RingKey>),
}

impl QuicPacketKey {
    /// Expands `key`.
    pub fn new(key: &[u8; 16]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if avx2::is_ring_faster() {
            return Self(Implementation::Ring(Box::new(avx2::RingKey::new(key))));
        }
        Self(Implementation::AwsLc(AesGcmKey::new(key)))
    }

    /// Encrypts `buffer`, which is shorter than 64 GiB, and returns the tag.
    pub fn seal_in_place(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> Tag {
        match &self.0 {
            Implementation::AwsLc(key) => key.seal_in_place(nonce, associated_data, buffer),
            #[cfg(target_arch = "x86_64")]
            Implementation::Ring(key) => key.seal_in_place(nonce, associated_data, buffer),
        }
    }

    /// Decrypts `buffer`, a ciphertext and its tag, and returns the plaintext at its start.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unauthentic> {
        match &self.0 {
            Implementation::AwsLc(key) => key.open_in_place(nonce, associated_data, buffer),
            #[cfg(target_arch = "x86_64")]
            Implementation::Ring(key) => key.open_in_place(nonce, associated_data, buffer),
        }
    }
}

/// An expanded key of header protection, which is erased on drop.
pub struct QuicHeaderKey(Box<HeaderProtectionKey>);

impl QuicHeaderKey {
    /// Expands `key`.
    pub fn new(key: &[u8; 16]) -> Self {
        Self(Box::new(HeaderProtectionKey::new(&AES_128, key).expect("an AES-128 key has 16 bytes")))
    }

    /// Returns the mask of a header's first byte and packet number.
    #[inline]
    pub fn compute_mask(&self, sample: &[u8; 16]) -> [u8; 5] {
        self.0.new_mask(sample).expect("a sample has 16 bytes")
    }
}

/// `aws-lc` uses VAES only together with AVX-512, while `ring` uses it with AVX2. See `journal/browser-capacity.md`.
#[cfg(target_arch = "x86_64")]
mod avx2 {
    use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};

    use crate::{Nonce, Tag, Unauthentic, copy_array};

    pub fn is_ring_faster() -> bool {
        is_x86_feature_detected!("vaes")
            && is_x86_feature_detected!("vpclmulqdq")
            && !is_x86_feature_detected!("avx512f")
    }

    pub struct RingKey(LessSafeKey);

    fn expand_key(key: &[u8; 16]) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("an AES-128 key has 16 bytes"))
    }

    impl RingKey {
        pub fn new(key: &[u8; 16]) -> Self {
            Self(expand_key(key))
        }

        pub fn seal_in_place(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> Tag {
            let nonce = aead::Nonce::assume_unique_for_key(nonce);
            let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(associated_data), buffer);
            copy_array(tag.expect("the buffer is below the AES-GCM length limit").as_ref())
        }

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
    impl Drop for RingKey {
        fn drop(&mut self) {
            self.0 = expand_key(&[0; 16]);
            std::hint::black_box(&self.0);
        }
    }

    #[test]
    fn ring_agrees_with_aws_lc_and_rejects_an_altered_header() {
        let (ring_key, aws_lc_key) = (RingKey::new(&[7; 16]), crate::AesGcmKey::new(&[7; 16]));
        for length in 0..1500 {
            let (nonce, plaintext) = ([length as u8; 12], Vec::from_iter((0..length).map(|index| index as u8)));
            let (mut sealed, mut expected) = (plaintext.clone(), vec![0; length + crate::TAG_LENGTH]);
            aws_lc_key.seal(nonce, b"header", &plaintext, &mut expected);
            let tag = ring_key.seal_in_place(nonce, b"header", &mut sealed);
            sealed.extend(tag);
            assert_eq!(sealed, expected, "length {length}");
            assert_eq!(ring_key.open_in_place(nonce, b"Header", &mut expected), Err(Unauthentic));
            assert_eq!(ring_key.open_in_place(nonce, b"header", &mut sealed).as_deref(), Ok(&plaintext[..]));
        }
    }
}
