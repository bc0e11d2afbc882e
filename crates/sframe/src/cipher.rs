//! Sealing and opening (RFC 9605, sections 4.4.3 and 4.4.4).

use blindrelay_crypto::{AesGcmKey, NONCE_LENGTH, TAG_LENGTH};
use zeroize::Zeroizing;

use crate::{Error, Header, KeyMaterial};

/// The longest plaintext that AES-GCM encrypts under one nonce.
const MAX_PLAINTEXT_LENGTH: u64 = (1 << 36) - 32;
/// Associated data up to this length is assembled without an allocation.
const INLINE_AAD_LENGTH: usize = 96;

/// An expanded AEAD key with its salt.
struct Cipher {
    key_id: u64,
    key: AesGcmKey,
    salt: Zeroizing<[u8; NONCE_LENGTH]>,
}

impl Cipher {
    fn new(material: &KeyMaterial) -> Self {
        Self { key_id: material.key_id, key: AesGcmKey::new(material.key()), salt: material.salt.clone() }
    }

    fn compute_nonce(&self, counter: u64) -> [u8; NONCE_LENGTH] {
        let mut nonce = *self.salt;
        nonce[NONCE_LENGTH - 8..].iter_mut().zip(counter.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        nonce
    }
}

/// Calls `operation` with the concatenation of `header` and `metadata`.
fn call_with_aad<T>(header: &[u8], metadata: &[u8], operation: impl FnOnce(&[u8]) -> T) -> T {
    match [0; INLINE_AAD_LENGTH].get_mut(..header.len() + metadata.len()) {
        Some(aad) => {
            aad[..header.len()].copy_from_slice(header);
            aad[header.len()..].copy_from_slice(metadata);
            operation(aad)
        }
        None => operation(&[header, metadata].concat()),
    }
}

/// The values with which a frame was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealInfo {
    /// The frame's header.
    pub header: Header,
    /// The nonce that the AEAD received.
    pub nonce: [u8; NONCE_LENGTH],
}

/// Seals frames. It owns its counter and is not `Clone`, so it cannot repeat a nonce.
pub struct SealingKey {
    cipher: Cipher,
    next_counter: Option<u64>,
}

impl SealingKey {
    /// Returns a key that starts at `first_counter`. No other key may seal with `material` and the same counters.
    pub fn new(material: &KeyMaterial, first_counter: u64) -> Self {
        Self { cipher: Cipher::new(material), next_counter: Some(first_counter) }
    }

    /// Switches to `material`. The counter continues.
    pub fn rekey(&mut self, material: &KeyMaterial) {
        self.cipher = Cipher::new(material);
    }

    /// Appends the header, the ciphertext of `plaintext` and the tag to `output`. The tag also covers `metadata`.
    pub fn seal(&mut self, metadata: &[u8], plaintext: &[u8], output: &mut Vec<u8>) -> Result<SealInfo, Error> {
        if plaintext.len() as u64 > MAX_PLAINTEXT_LENGTH {
            return Err(Error::TooLong);
        }
        let counter = self.next_counter.ok_or(Error::CounterExhausted)?;
        self.next_counter = counter.checked_add(1);
        let header = Header { key_id: self.cipher.key_id, counter };
        let nonce = self.cipher.compute_nonce(counter);
        let start = output.len();
        header.encode(output);
        let header_length = output.len() - start;
        output.resize(output.len() + plaintext.len() + TAG_LENGTH, 0);
        let (header_bytes, body) = output[start..].split_at_mut(header_length);
        call_with_aad(header_bytes, metadata, |aad| self.cipher.key.seal(nonce, aad, plaintext, body));
        Ok(SealInfo { header, nonce })
    }
}

/// Opens the frames of one key ID. It keeps no state, so it accepts replays.
pub struct OpeningKey(Cipher);

impl OpeningKey {
    /// Expands `material`.
    pub fn new(material: &KeyMaterial) -> Self {
        Self(Cipher::new(material))
    }

    /// Returns the plaintext of `frame` if it was sealed with this key and `metadata`.
    pub fn open(&self, metadata: &[u8], frame: &[u8]) -> Result<Vec<u8>, Error> {
        let (header, body) = Header::decode(frame)?;
        let plaintext_length = body.len().checked_sub(TAG_LENGTH).ok_or(Error::Truncated)?;
        if header.key_id != self.0.key_id {
            return Err(Error::Unauthentic);
        }
        let nonce = self.0.compute_nonce(header.counter);
        let mut plaintext = vec![0; plaintext_length];
        call_with_aad(&frame[..frame.len() - body.len()], metadata, |aad| {
            self.0.key.open(nonce, aad, body, &mut plaintext)
        })
        .map_err(|_| Error::Unauthentic)?;
        Ok(plaintext)
    }
}
