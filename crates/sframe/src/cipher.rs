//! Sealing and opening (RFC 9605, sections 4.4.3 and 4.4.4).

use blindrelay_crypto::{AesGcmKey, AesGcmSivKey, NONCE_LENGTH, TAG_LENGTH};
use zeroize::Zeroizing;

use crate::{CipherSuite, Error, Header, KeyMaterial};

/// The longest plaintext that AES-GCM encrypts under one nonce.
const MAX_PLAINTEXT_LENGTH: u64 = (1 << 36) - 32;
/// Associated data up to this length is assembled without an allocation.
const INLINE_AAD_LENGTH: usize = 96;

enum AeadKey {
    Gcm(AesGcmKey),
    GcmSiv(AesGcmSivKey),
}

/// An expanded AEAD key with its salt.
struct Cipher {
    key_id: u64,
    key: AeadKey,
    salt: Zeroizing<[u8; NONCE_LENGTH]>,
}

impl Cipher {
    fn new(material: &KeyMaterial) -> Self {
        let key = match material.suite {
            CipherSuite::Aes128GcmSha256 | CipherSuite::Aes256GcmSha512 => AeadKey::Gcm(AesGcmKey::new(material.key())),
            CipherSuite::Aes128GcmSivSha256 => AeadKey::GcmSiv(AesGcmSivKey::new(material.key())),
        };
        Self { key_id: material.key_id, key, salt: material.salt.clone() }
    }

    fn compute_nonce(&self, counter: u64, metadata: &[u8]) -> [u8; NONCE_LENGTH] {
        let prefix = match self.key {
            AeadKey::Gcm(_) => [0; 4],
            AeadKey::GcmSiv(_) => metadata.last_chunk().copied().unwrap_or_default(),
        };
        let mut nonce = *self.salt;
        nonce.iter_mut().zip(prefix.into_iter().chain(counter.to_be_bytes())).for_each(|(byte, mask)| *byte ^= mask);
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

    /// Returns the counter of the next frame, unless the counters are used up.
    pub fn next_counter(&self) -> Option<u64> {
        self.next_counter
    }

    /// Leaves the next `count` counters unused.
    pub fn skip_counters(&mut self, count: u64) {
        self.next_counter = self.next_counter.and_then(|counter| counter.checked_add(count));
    }

    /// Appends the header, the ciphertext of `plaintext` and the tag to `output`. The tag also covers `metadata`.
    pub fn seal(&mut self, metadata: &[u8], plaintext: &[u8], output: &mut Vec<u8>) -> Result<SealInfo, Error> {
        self.seal_with_encoder(metadata, plaintext, output, Header::encode)
    }

    /// Like [`seal`](Self::seal), but `encode_header` appends the header, whose encoding need not be the shortest.
    pub fn seal_with_encoder(
        &mut self,
        metadata: &[u8],
        plaintext: &[u8],
        output: &mut Vec<u8>,
        encode_header: impl FnOnce(&Header, &mut Vec<u8>),
    ) -> Result<SealInfo, Error> {
        if plaintext.len() as u64 > MAX_PLAINTEXT_LENGTH {
            return Err(Error::TooLong);
        }
        let counter = self.next_counter.ok_or(Error::CounterExhausted)?;
        self.next_counter = counter.checked_add(1);
        let header = Header { key_id: self.cipher.key_id, counter };
        let nonce = self.cipher.compute_nonce(counter, metadata);
        let start = output.len();
        encode_header(&header, output);
        let header_length = output.len() - start;
        output.resize(output.len() + plaintext.len() + TAG_LENGTH, 0);
        let (header_bytes, body) = output[start..].split_at_mut(header_length);
        call_with_aad(header_bytes, metadata, |aad| match &self.cipher.key {
            AeadKey::Gcm(key) => key.seal(nonce, aad, plaintext, body),
            AeadKey::GcmSiv(key) => {
                let (ciphertext, tag) = body.split_at_mut(plaintext.len());
                ciphertext.copy_from_slice(plaintext);
                tag.copy_from_slice(&key.seal_in_place(nonce, aad, ciphertext));
            }
        });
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
        let nonce = self.0.compute_nonce(header.counter, metadata);
        let mut plaintext = body.to_vec();
        call_with_aad(&frame[..frame.len() - body.len()], metadata, |aad| match &self.0.key {
            AeadKey::Gcm(key) => key.open_in_place(nonce, aad, &mut plaintext).map(drop),
            AeadKey::GcmSiv(key) => key.open_in_place(nonce, aad, &mut plaintext).map(drop),
        })
        .map_err(|_| Error::Unauthentic)?;
        plaintext.truncate(plaintext_length);
        Ok(plaintext)
    }
}
