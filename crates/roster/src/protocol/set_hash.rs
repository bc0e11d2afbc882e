//! A collision-resistant hash of a set, which is updated in constant time and does not depend on the order of updates.
//!
//! It is LtHash (Bellare and Micciancio) with the usual parameters: an element expands to 1,024 pseudorandom 16-bit
//! lanes, and a set is their sum in each lane. An administrator chooses the elements, and Wagner's algorithm finds
//! collisions of a 128-bit sum in seconds, so the sum must be this wide.

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use blindrelay_proto::id::hash_parts;

use crate::message::Digest;

/// The length of 1,024 little-endian lanes.
const SUM_LENGTH: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SetHash([u8; SUM_LENGTH]);

impl Default for SetHash {
    fn default() -> Self {
        Self([0; SUM_LENGTH])
    }
}

impl SetHash {
    /// Returns the hash of a set with one element, which is the AES-256-CTR key stream of its `element_hash`.
    pub fn from_element(element_hash: [u8; 32]) -> Self {
        let mut sum = Self::default();
        UnboundCipherKey::new(&AES_256, &element_hash)
            .and_then(EncryptingKey::ctr)
            .and_then(|key| key.less_safe_encrypt(&mut sum.0, EncryptionContext::Iv128([0; 16].into())))
            .expect("AES-256-CTR accepts a 32-byte key and a 16-byte counter block");
        sum
    }

    pub fn add_set(&mut self, other: &Self) {
        self.combine_lanes(other, u16::wrapping_add);
    }

    pub fn subtract_set(&mut self, other: &Self) {
        self.combine_lanes(other, u16::wrapping_sub);
    }

    pub fn compute_digest(&self) -> Digest {
        hash_parts("blindrelay register set", &[&self.0])
    }

    fn combine_lanes(&mut self, other: &Self, combine: impl Fn(u16, u16) -> u16) {
        for (lane, other_lane) in self.0.as_chunks_mut().0.iter_mut().zip(other.0.as_chunks().0) {
            *lane = combine(u16::from_le_bytes(*lane), u16::from_le_bytes(*other_lane)).to_le_bytes();
        }
    }
}
