//! A collision-resistant hash of a set, which is updated in constant time and does not depend on the order of updates.
//!
//! It is LtHash, a sum of 2,048 bytes. An administrator chooses the elements, and Wagner's algorithm finds collisions
//! of a 128-bit sum in seconds, so the sum must be this wide.

use std::hash::{Hash, Hasher};

use solana_lattice_hash::lt_hash::LtHash;

use crate::message::Digest;

const _: () = assert!(cfg!(target_endian = "little"), "LtHash has native-endian lanes, and all nodes must agree");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetHash(LtHash);

impl Default for SetHash {
    fn default() -> Self {
        Self(LtHash::identity())
    }
}

impl Hash for SetHash {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.0.hash(state);
    }
}

impl SetHash {
    /// Returns the hash of a set with one element.
    pub fn from_element(element_hash: [u8; 32]) -> Self {
        Self(LtHash::with(blake3::Hasher::new().update(&element_hash)))
    }

    pub fn add_set(&mut self, other: &Self) {
        self.0.mix_in(&other.0);
    }

    pub fn subtract_set(&mut self, other: &Self) {
        self.0.mix_out(&other.0);
    }

    pub fn compute_digest(&self) -> Digest {
        self.0.checksum().0
    }
}
