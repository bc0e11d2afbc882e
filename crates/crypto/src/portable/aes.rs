//! AES-GCM, AES-GCM-SIV and AES-KW from RustCrypto.

use aes_gcm::aead::consts::{U12, U16};
use aes_gcm::{AeadInOut, Aes128Gcm, Aes256Gcm, KeyInit};
use aes_gcm_siv::{Aes128GcmSiv, Aes256GcmSiv};
use aes_kw::KwAes128;
use zeroize::Zeroizing;

use crate::{Nonce, TAG_LENGTH, Tag, TagInput, Unauthentic, split_packet};

enum Cipher<Aes128, Aes256> {
    Aes128(Box<Aes128>),
    Aes256(Box<Aes256>),
}

pub struct AeadKey<Aes128, Aes256>(Cipher<Aes128, Aes256>);

pub type AesGcmKey = AeadKey<Aes128Gcm, Aes256Gcm>;
pub type AesGcmSivKey = AeadKey<Aes128GcmSiv, Aes256GcmSiv>;

impl<Aes128, Aes256> AeadKey<Aes128, Aes256>
where
    Aes128: KeyInit + AeadInOut<NonceSize = U12, TagSize = U16>,
    Aes256: KeyInit + AeadInOut<NonceSize = U12, TagSize = U16>,
{
    pub fn new(key: &[u8]) -> Self {
        Self(match Aes128::new_from_slice(key) {
            Ok(cipher) => Cipher::Aes128(Box::new(cipher)),
            Err(_) => Cipher::Aes256(Box::new(Aes256::new_from_slice(key).expect("an AES key has 16 or 32 bytes"))),
        })
    }

    pub fn seal_in_place(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> Tag {
        let tag = match &self.0 {
            Cipher::Aes128(cipher) => cipher.encrypt_inout_detached(&nonce.into(), associated_data, buffer.into()),
            Cipher::Aes256(cipher) => cipher.encrypt_inout_detached(&nonce.into(), associated_data, buffer.into()),
        };
        tag.expect("the buffer is below the AES-GCM length limit").into()
    }

    pub fn seal_packets(&self, packets: &mut [&mut [u8]]) {
        for (nonce, plaintext, tag) in packets.iter_mut().map(|packet| split_packet(packet)) {
            *tag = self.seal_in_place(*nonce, &[], plaintext);
        }
    }

    pub(crate) fn compute_tags(&self, inputs: &[TagInput], tags: &mut [Tag]) {
        for (input, tag) in inputs.iter().zip(tags) {
            *tag = self.seal_in_place(input.nonce, input.associated_data.as_flattened(), &mut []);
        }
    }

    pub fn seal(&self, nonce: Nonce, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) {
        let (body, tag) = output.split_at_mut(plaintext.len());
        body.copy_from_slice(plaintext);
        tag.copy_from_slice(&self.seal_in_place(nonce, associated_data, body));
    }

    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unauthentic> {
        let (body, tag) = buffer.split_last_chunk_mut::<TAG_LENGTH>().ok_or(Unauthentic)?;
        self.decrypt_body(nonce, associated_data, body, *tag).map(|()| body)
    }

    pub fn open(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        sealed: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Unauthentic> {
        let (ciphertext, tag) = sealed.split_last_chunk::<TAG_LENGTH>().ok_or(Unauthentic)?;
        let body = output.get_mut(..ciphertext.len()).ok_or(Unauthentic)?;
        body.copy_from_slice(ciphertext);
        self.decrypt_body(nonce, associated_data, body, *tag).map(|()| ciphertext.len())
    }

    fn decrypt_body(&self, nonce: Nonce, associated_data: &[u8], body: &mut [u8], tag: Tag) -> Result<(), Unauthentic> {
        let (nonce, tag) = (&nonce.into(), &tag.into());
        match &self.0 {
            Cipher::Aes128(cipher) => cipher.decrypt_inout_detached(nonce, associated_data, body.into(), tag),
            Cipher::Aes256(cipher) => cipher.decrypt_inout_detached(nonce, associated_data, body.into(), tag),
        }
        .map_err(|_| Unauthentic)
    }
}

pub fn wrap_key(wrapping_key: &[u8; 16], key: &[u8; 16]) -> [u8; 24] {
    let mut wrapped = [0; 24];
    KwAes128::new(wrapping_key.into()).wrap_key(key, &mut wrapped).expect("the output is 8 bytes longer than the key");
    wrapped
}

pub fn unwrap_key(wrapping_key: &[u8; 16], wrapped: &[u8; 24]) -> Option<Zeroizing<[u8; 16]>> {
    let mut key = Zeroizing::new([0; 16]);
    KwAes128::new(wrapping_key.into()).unwrap_key(wrapped, &mut *key).ok()?;
    Some(key)
}
