//! AES-GCM with 96-bit nonces and 128-bit tags.

use aws_lc_rs::aead::{self, AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, UnboundKey};

use crate::{Nonce, TAG_LENGTH, Tag, Unauthentic, copy_array};

/// An expanded key, which is erased on drop.
pub struct AesGcmKey(LessSafeKey);

impl AesGcmKey {
    /// Expands `key`. Panics unless it has 16 or 32 bytes.
    pub fn new(key: &[u8]) -> Self {
        Self::with_algorithm(if key.len() == 16 { &AES_128_GCM } else { &AES_256_GCM }, key)
    }

    pub(super) fn with_algorithm(algorithm: &'static aead::Algorithm, key: &[u8]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(algorithm, key).expect("an AES key has 16 or 32 bytes")))
    }

    /// Encrypts `buffer`, which is shorter than 64 GiB, and returns the tag.
    pub fn seal_in_place(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> Tag {
        let tag = self.0.seal_in_place_separate_tag(convert_nonce(nonce), Aad::from(associated_data), buffer);
        copy_array(tag.expect("the buffer is below the AES-GCM length limit").as_ref())
    }

    /// Writes the encryption of `plaintext` and the tag to `output`, which is [`TAG_LENGTH`] bytes longer.
    pub fn seal(&self, nonce: Nonce, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) {
        let (ciphertext, tag) = output.split_at_mut(plaintext.len());
        self.0
            .seal_out_of_place_scatter(
                convert_nonce(nonce),
                Aad::from(associated_data),
                plaintext,
                ciphertext,
                &[],
                tag,
            )
            .expect("the output has the length of the plaintext and the tag");
    }

    /// Decrypts `buffer`, a ciphertext and its tag, and returns the plaintext at its start.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unauthentic> {
        self.0.open_in_place(convert_nonce(nonce), Aad::from(associated_data), buffer).map_err(|_| Unauthentic)
    }

    /// Decrypts `sealed`, a ciphertext and its tag, to the start of `output`, and returns the plaintext's length.
    pub fn open(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        sealed: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Unauthentic> {
        let (ciphertext, tag) = sealed.split_last_chunk::<TAG_LENGTH>().ok_or(Unauthentic)?;
        let plaintext = output.get_mut(..ciphertext.len()).ok_or(Unauthentic)?;
        self.0
            .open_separate_gather(convert_nonce(nonce), Aad::from(associated_data), ciphertext, tag, plaintext)
            .map_err(|_| Unauthentic)?;
        Ok(ciphertext.len())
    }
}

fn convert_nonce(nonce: Nonce) -> aead::Nonce {
    aead::Nonce::assume_unique_for_key(nonce)
}
