//! A viewer's keys in the key tree, and how slices replace them.

use std::collections::BTreeMap;

use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::key_update::{KeySlice, MAX_TREE_HEIGHT, NodeName};
use blindrelay_proto::{KeyCursor, VerifyingKey, codec};

use super::signal::{COMMITMENT_CONTEXT, encode_commitment};
use crate::audit::{Auditor, SecretName, SignatureCache};
use crate::wrap::{SecretKey, unwrap_key};

/// How many generations a slice may be ahead of the next expected one and still be kept.
const MAX_REORDER_DISTANCE: u64 = 32;
/// Exceeds the length of a slice of the highest tree.
const MAX_SLICE_LENGTH: usize = 512;

/// Why a key slice was rejected. The viewer's keys are unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "slice_")]
pub enum SliceError {
    /// The bytes are not a slice.
    #[error("the key slice is malformed")]
    Malformed,
    /// The slice was altered, or this viewer was evicted.
    #[error("the key slice does not unwrap to the committed generation secret")]
    Unauthentic,
}

/// Decodes a slice within the length limit.
pub fn decode_slice(bytes: &[u8]) -> Result<KeySlice<'_>, SliceError> {
    codec::decode(bytes).ok().filter(|_| bytes.len() <= MAX_SLICE_LENGTH).ok_or(SliceError::Malformed)
}

/// The secret of one key update.
pub struct UnwrappedSecret {
    /// The generation of the update itself.
    pub generation: u64,
    /// Present if the secret is a share.
    pub label: Option<ShareLabel>,
    pub secret: SecretKey,
}

pub struct KeyPath {
    pub cursor: KeyCursor,
    signing_key: VerifyingKey,
    /// By height, starting with the leaf key.
    keys: [SecretKey; MAX_TREE_HEIGHT as usize + 1],
    height: u8,
    /// Unauthenticated slices that arrived before their predecessors, by generation.
    early_slices: BTreeMap<u64, Vec<u8>>,
    highest_seen_generation: u64,
}

impl KeyPath {
    pub fn new(cursor: KeyCursor, leaf_key: SecretKey, signing_key: VerifyingKey, auditor: &Auditor) -> Self {
        let node = NodeName::on_path(cursor.leaf, 0);
        auditor.log_secret(SecretName::Tree { node, generation: cursor.next_generation }, &*leaf_key);
        let mut keys: [SecretKey; _] = Default::default();
        keys[0] = leaf_key;
        Self { cursor, signing_key, keys, height: 0, early_slices: BTreeMap::new(), highest_seen_generation: 0 }
    }

    /// Returns whether a slice arrived ahead of one that is still missing.
    pub fn has_gap(&self) -> bool {
        self.highest_seen_generation > self.cursor.next_generation
    }

    /// Applies `slice` and the kept slices that follow it, and gives their secrets to `use_secret`.
    /// Duplicates, and slices for another leaf or incarnation, are ignored.
    pub fn handle_slice(
        &mut self,
        slice: &KeySlice<'_>,
        cache: Option<&dyn SignatureCache>,
        auditor: &Auditor,
        mut use_secret: impl FnMut(UnwrappedSecret),
    ) -> Result<(), SliceError> {
        let generation = slice.cursor.next_generation;
        let is_for_this_leaf = KeyCursor { next_generation: generation, ..self.cursor } == slice.cursor;
        let Some(distance) = generation.checked_sub(self.cursor.next_generation).filter(|_| is_for_this_leaf) else {
            return Ok(());
        };
        if distance > 0 {
            self.highest_seen_generation = self.highest_seen_generation.max(generation);
            if distance <= MAX_REORDER_DISTANCE {
                self.early_slices.insert(generation, codec::encode(slice));
            }
            return Ok(());
        }
        use_secret(self.apply_slice(slice, cache, auditor)?);
        let mut result = Ok(());
        while result.is_ok()
            && let Some(bytes) = self.early_slices.remove(&self.cursor.next_generation)
        {
            result = self.apply_slice(&decode_slice(&bytes)?, cache, auditor).map(&mut use_secret);
        }
        // A forged generation number stops counting as a gap once an authentic slice arrives.
        self.highest_seen_generation = self.early_slices.last_key_value().map_or(0, |(generation, _)| *generation);
        result
    }

    /// Unwraps the slice of the next generation, and adopts its keys if they lead to the committed secret.
    pub fn apply_slice(
        &mut self,
        slice: &KeySlice<'_>,
        cache: Option<&dyn SignatureCache>,
        auditor: &Auditor,
    ) -> Result<UnwrappedSecret, SliceError> {
        let ([wrapped_secret, node_wraps @ ..], []) = slice.wraps.as_chunks() else {
            return Err(SliceError::Malformed);
        };
        let base_height = (usize::from(slice.height).checked_sub(node_wraps.len()))
            .filter(|&height| slice.height <= MAX_TREE_HEIGHT && height <= usize::from(self.height))
            .ok_or(SliceError::Unauthentic)?;
        let mut keys = self.keys.clone();
        for (height, wrapped) in (base_height..).zip(node_wraps.iter().rev()) {
            keys[height + 1] = unwrap_key(&keys[height], wrapped).ok_or(SliceError::Unauthentic)?;
        }
        let secret = unwrap_key(&keys[usize::from(slice.height)], wrapped_secret).ok_or(SliceError::Unauthentic)?;
        let generation = self.cursor.next_generation;
        let message = encode_commitment(auditor.scope, generation, slice.label, &secret);
        let verify = || self.signing_key.verify(COMMITMENT_CONTEXT, &[&message], &slice.commitment);
        let subject = (COMMITMENT_CONTEXT, auditor.scope.stream, self.signing_key);
        if !cache.map_or_else(verify, |cache| cache.verify(subject, slice.commitment, &message, &verify)) {
            return Err(SliceError::Unauthentic);
        }
        for height in base_height as u8 + 1..=slice.height {
            let node = NodeName::on_path(self.cursor.leaf, height);
            auditor.log_secret(SecretName::Tree { node, generation }, &*keys[usize::from(height)]);
        }
        self.keys = keys;
        self.height = slice.height;
        self.cursor.next_generation += 1;
        Ok(UnwrappedSecret { generation, label: slice.label, secret })
    }
}
