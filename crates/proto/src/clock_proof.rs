//! One signed timestamp of a publisher that answers the nonces of many viewers.
//!
//! Each relay hashes the nonces that it receives into a Merkle tree, and forwards the root as its own nonce. A chain of
//! hashes from a nonce to the signed root shows that the publisher signed after the nonce existed, whoever built it.

use serde::{Deserialize, Serialize};

use crate::hash::hash_parts;
use crate::{Identity, Signature, StreamHeader, codec};

const SIGNATURE_CONTEXT: &str = "blindrelay clock proof";
/// The most hashes in the path of a valid proof.
const MAX_PATH_LENGTH: usize = 96;

/// An unpredictable value, or the root of a [`NonceTree`].
pub type ClockNonce = [u8; 32];

/// Shows that the publisher's clock read `timestamp_ms` after `nonce` was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockProof {
    /// The nonce that this proof answers.
    pub nonce: ClockNonce,
    /// The sibling hashes from `nonce` to the signed root.
    pub path: Vec<ClockNonce>,
    /// The time on the clock of the incarnation's frames.
    pub timestamp_ms: u64,
    signature: Signature,
}

fn hash_pair(first: &ClockNonce, second: &ClockNonce) -> ClockNonce {
    hash_parts("blindrelay clock tree", &[first.min(second), first.max(second)])
}

fn encode_statement(header: &StreamHeader, root: &ClockNonce, timestamp_ms: u64) -> Vec<u8> {
    codec::encode(&(header.channel, header.incarnation.number, root, timestamp_ms))
}

impl ClockProof {
    /// Answers `nonce` with the signature of `identity`, which belongs to the incarnation of `header`.
    pub fn sign(header: &StreamHeader, identity: &Identity, nonce: ClockNonce, timestamp_ms: u64) -> Self {
        let signature = identity.sign(SIGNATURE_CONTEXT, &[&encode_statement(header, &nonce, timestamp_ms)]);
        Self { nonce, path: Vec::new(), timestamp_ms, signature }
    }

    /// Returns whether the incarnation of `header` signed `timestamp_ms` with a root that depends on `nonce`.
    #[must_use]
    pub fn verify(&self, header: &StreamHeader) -> bool {
        if self.path.len() > MAX_PATH_LENGTH {
            return false;
        }
        let root = self.path.iter().fold(self.nonce, |hash, sibling| hash_pair(&hash, sibling));
        let statement = encode_statement(header, &root, self.timestamp_ms);
        header.incarnation.signing_key.verify(SIGNATURE_CONTEXT, &[&statement], &self.signature)
    }
}

/// A Merkle tree of nonces. A node without a sibling moves up unchanged.
pub struct NonceTree {
    /// The levels below `root`, leaves first.
    levels: Vec<Vec<ClockNonce>>,
    root: ClockNonce,
}

impl NonceTree {
    /// Returns the tree with the leaves `nonces`, or `None` if there are none.
    pub fn new(nonces: Vec<ClockNonce>) -> Option<Self> {
        let (mut levels, mut level) = (Vec::new(), nonces);
        while level.len() > 1 {
            let get_parent = |pair: &[ClockNonce]| pair.get(1).map_or(pair[0], |second| hash_pair(&pair[0], second));
            let parents = level.chunks(2).map(get_parent).collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        Some(Self { levels, root: level.pop()? })
    }

    /// Returns the hash that depends on every leaf.
    pub fn root(&self) -> ClockNonce {
        self.root
    }

    /// Returns the nonce at `leaf_index`, which must be below the number of nonces.
    pub fn get_leaf(&self, leaf_index: usize) -> ClockNonce {
        self.levels.first().map_or(self.root, |leaves| leaves[leaf_index])
    }

    /// Derives the proof for the leaf at `leaf_index` from `root_proof`, which answers the root.
    pub fn derive_proof(&self, leaf_index: usize, root_proof: &ClockProof) -> ClockProof {
        let siblings =
            self.levels.iter().enumerate().filter_map(|(height, level)| level.get((leaf_index >> height) ^ 1));
        ClockProof {
            nonce: self.get_leaf(leaf_index),
            path: siblings.chain(&root_proof.path).copied().collect(),
            ..*root_proof
        }
    }
}
