//! Epochs: a generation and a ratchet step, packed in the SFrame key ID as in RFC 9605, section 5.1.

use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::{ChannelSecret, StreamId};
use blindrelay_sframe::{BaseKey, CipherSuite, KeyMaterial};
use zeroize::Zeroizing;

use crate::wrap::SecretKey;

const SUITE: CipherSuite = CipherSuite::Aes128GcmSivSha256;
/// The number of low key ID bits that hold the ratchet step. A generation never lives for 2^5 steps.
const STEP_BITS: u32 = 5;

/// Returns the generation and the ratchet step that `key_id` names.
pub fn split_key_id(key_id: u64) -> (u64, u64) {
    (key_id >> STEP_BITS, key_id % (1 << STEP_BITS))
}

/// Returns the secret of the generation `label` of `channel`.
pub fn derive_generation_secret(
    share: &[u8; 16],
    channel_secret: &ChannelSecret,
    channel: &StreamId,
    label: ShareLabel,
) -> SecretKey {
    let numbers = [label.incarnation.to_be_bytes(), label.generation.to_be_bytes()];
    let input = Zeroizing::new([share, &channel_secret.as_bytes()[..], &channel.0, numbers.as_flattened()].concat());
    derive_secret(&input, "blindrelay generation secret")
}

/// The base key of one key ID.
#[derive(Clone)]
pub struct Epoch {
    /// The generation and the ratchet step.
    pub key_id: u64,
    /// The generation secret at step 0, and its ratcheted successors after that.
    pub base_key: BaseKey,
}

impl Epoch {
    /// Returns step 0 of `generation`.
    pub fn from_generation(generation: u64, secret: &[u8]) -> Self {
        Self { key_id: generation << STEP_BITS, base_key: BaseKey::new(secret) }
    }

    /// Returns the generation's number.
    pub fn generation(&self) -> u64 {
        split_key_id(self.key_id).0
    }

    /// Returns the epoch `key_id`, if it is this epoch or a later step of the same generation.
    pub fn ratchet_to(&self, key_id: u64) -> Option<Self> {
        (key_id >= self.key_id && split_key_id(key_id).0 == self.generation()).then(|| {
            let base_key = (self.key_id..key_id).fold(self.base_key.clone(), |key, _| key.ratchet(SUITE));
            Self { key_id, base_key }
        })
    }

    /// Derives the epoch's AEAD key and salt.
    pub fn derive_material(&self) -> KeyMaterial {
        KeyMaterial::derive(SUITE, self.key_id, &self.base_key)
    }
}
