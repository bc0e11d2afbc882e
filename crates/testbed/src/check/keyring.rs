//! What a subscriber can do with epoch keys outside the product: ratchet them, and try them on any frame.

use std::collections::VecDeque;
use std::sync::Mutex;

use blindrelay_e2ee::KeyLog;
use blindrelay_e2ee::audit::{Scope, SecretName};
use blindrelay_proto::bundle::FrameHeader;
use blindrelay_sframe::{BaseKey, CipherSuite, Header, KeyMaterial, OpeningKey};

use crate::record::lock;

const SUITE: CipherSuite = CipherSuite::Aes128GcmSivSha256;
/// A key is ratcheted this many steps ahead. A generation lasts for at most five.
const CHAIN_LENGTH: usize = 8;
/// An [`EpochKeyring`] keeps this many keys.
const MAX_KEY_COUNT: usize = 8;

/// Iterates over `key` and its next ratchet steps.
pub(super) fn iterate_chain(key: &[u8]) -> impl Iterator<Item = BaseKey> + use<> {
    std::iter::successors(Some(BaseKey::new(key)), |key| Some(key.ratchet(SUITE))).take(CHAIN_LENGTH)
}

/// Returns the frame key and the plaintext if `key` is the base key of the SFrame `ciphertext`.
pub(super) fn try_key(key: &BaseKey, metadata: &[u8], ciphertext: &[u8]) -> Option<(KeyMaterial, Vec<u8>)> {
    let material = KeyMaterial::derive(SUITE, Header::decode(ciphertext).ok()?.0.key_id, key);
    let plaintext = OpeningKey::new(&material).open(metadata, ciphertext).ok()?;
    Some((material, plaintext))
}

/// An audit hook that keeps the newest epoch keys of a viewer.
#[derive(Default)]
pub struct EpochKeyring(Mutex<VecDeque<(Scope, BaseKey)>>);

impl KeyLog for EpochKeyring {
    fn log_secret(&self, scope: Scope, name: SecretName, secret: &[u8]) {
        if let SecretName::Epoch(_) = name {
            let mut keys = lock(&self.0);
            keys.truncate(MAX_KEY_COUNT - 1);
            keys.push_front((scope, BaseKey::new(secret)));
        }
    }
}

impl EpochKeyring {
    /// Returns the metadata, the frame key and the plaintext of a frame, if a key or a later step of it opens the frame.
    pub fn open_frame(&self, header: FrameHeader, ciphertext: &[u8]) -> Option<(Vec<u8>, KeyMaterial, Vec<u8>)> {
        lock(&self.0).iter().find_map(|(scope, key)| {
            let metadata = header.encode_metadata(&scope.stream, scope.incarnation);
            let (material, plaintext) =
                iterate_chain(key.as_bytes()).find_map(|key| try_key(&key, &metadata, ciphertext))?;
            Some((metadata.to_vec(), material, plaintext))
        })
    }
}
