//! The authenticated signals of one end-to-end session.

use blindrelay_crypto::AesGcmSivKey;
use blindrelay_proto::codec;
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::noise::{SessionSecrets, encode_nonce};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::audit::{Auditor, SecretName, compute_fingerprint};
use crate::output::SignalError;
use crate::wrap::SecretKey;

const KEY_LABEL: &str = "blindrelay signal key";

/// Seals and opens messages with explicit counters. It accepts a message only after all that it has accepted.
///
/// Keys are expanded for each message, because a publisher holds one rarely used channel for each viewer.
pub struct SignalChannel {
    sending_key: SecretKey,
    receiving_key: SecretKey,
    sent_counter: u64,
    received_counter: u64,
}

impl SignalChannel {
    pub fn new(secrets: &SessionSecrets) -> Self {
        Self::from_secrets(&secrets.sending, &secrets.receiving)
    }

    /// No other channel may send with `sending_secret`.
    pub fn from_secrets(sending_secret: &[u8; 32], receiving_secret: &[u8; 32]) -> Self {
        Self {
            sending_key: derive_secret(sending_secret, KEY_LABEL),
            receiving_key: derive_secret(receiving_secret, KEY_LABEL),
            sent_counter: 0,
            received_counter: 0,
        }
    }

    pub fn log_keys(&self, auditor: &Auditor) {
        auditor.log_secret(SecretName::Session, &*self.sending_key);
        auditor.log_secret(SecretName::Session, &*self.receiving_key);
    }

    /// Returns the counter as a varint, then the ciphertext of `message` and its tag.
    ///
    /// The counter is at least `elapsed_ms`, which counts from before this side's handshake message was written. A process
    /// that is restored from a memory snapshot therefore skips the counters that the original used in the meantime (P2).
    /// If its clock was restored too, AES-GCM-SIV still gives different messages different keystreams.
    pub fn seal(&mut self, elapsed_ms: u64, message: &impl Serialize, auditor: &Auditor) -> Vec<u8> {
        self.sent_counter = elapsed_ms.max(self.sent_counter + 1);
        let nonce = encode_nonce(self.sent_counter);
        if let Some(key_log) = &auditor.key_log {
            key_log.log_signal_seal(compute_fingerprint(&*self.sending_key), nonce);
        }
        let mut body = codec::encode(message);
        let tag = AesGcmSivKey::new(&*self.sending_key).seal_in_place(nonce, &[], &mut body);
        [&codec::encode(&self.sent_counter)[..], &body, &tag].concat()
    }

    pub fn open<Message: DeserializeOwned>(&mut self, sealed: &[u8]) -> Result<Message, SignalError> {
        let (counter, plaintext) = self.decrypt(sealed, self.received_counter)?;
        self.received_counter = counter;
        codec::decode(&plaintext).map_err(|_| SignalError::Malformed)
    }

    /// Opens a message that a later one has overtaken. It may be a replay, so acting on it must be idempotent.
    pub fn open_overtaken<Message: DeserializeOwned>(&self, sealed: &[u8]) -> Result<Message, SignalError> {
        codec::decode(&self.decrypt(sealed, 0)?.1).map_err(|_| SignalError::Malformed)
    }

    /// Returns the counter, which must exceed `last_counter`, and the plaintext.
    fn decrypt(&self, sealed: &[u8], last_counter: u64) -> Result<(u64, Zeroizing<Vec<u8>>), SignalError> {
        let (counter, ciphertext): (u64, _) = codec::decode_prefix(sealed).map_err(|_| SignalError::Malformed)?;
        if counter <= last_counter {
            return Err(SignalError::Unauthentic);
        }
        let mut buffer = Zeroizing::new(ciphertext.to_vec());
        let length = AesGcmSivKey::new(&*self.receiving_key)
            .open_in_place(encode_nonce(counter), &[], &mut buffer)
            .map_err(|_| SignalError::Unauthentic)?
            .len();
        buffer.truncate(length);
        Ok((counter, buffer))
    }
}
