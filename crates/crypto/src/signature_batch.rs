//! Batch verification of Ed25519 signatures, which `aws-lc-rs` lacks.

use ed25519_dalek::{Signature, VerifyingKey};

/// A decoded public key. Decoding costs a quarter of a signature's share of a batch.
#[derive(Clone, Copy, Debug)]
pub struct BatchKey(VerifyingKey);

impl BatchKey {
    /// Returns `None` if `public_key` is not a point of the curve.
    pub fn decode(public_key: &[u8; 32]) -> Option<Self> {
        VerifyingKey::from_bytes(public_key).ok().map(Self)
    }
}

/// Returns whether every `(key, message, signature)` of `batch` is valid. From about eight on, each costs half as much
/// as [`verify_signature`](crate::verify_signature).
///
/// It accepts no forgery. The holder of a private key can craft a signature that only this function accepts.
#[must_use]
pub fn verify_signature_batch<'a>(batch: impl IntoIterator<Item = (BatchKey, &'a [u8], &'a [u8])>) -> bool {
    let mut keys = Vec::new();
    let mut messages = Vec::new();
    let mut signatures = Vec::new();
    for (BatchKey(key), message, signature) in batch {
        let Ok(signature) = Signature::from_slice(signature) else { return false };
        keys.push(key);
        messages.push(message);
        signatures.push(signature);
    }
    ed25519_dalek::verify_batch(&messages, &signatures, &keys).is_ok()
}

#[test]
fn one_changed_bit_fails_the_batch() {
    let create_entry = |index: u8| {
        let key = crate::SigningKey::from_seed(&[index; 32]);
        [&key.public_key()[..], &[index; 32], &key.sign(&[index; 32])].concat()
    };
    let verify = |entries: &[Vec<u8>]| {
        let batch: Option<Vec<_>> = entries
            .iter()
            .map(|entry| Some((BatchKey::decode(entry.first_chunk()?)?, &entry[32..64], &entry[64..])))
            .collect();
        batch.is_some_and(verify_signature_batch)
    };
    let entries: Vec<_> = (0..4).map(create_entry).collect();
    assert!(verify(&entries));
    for offset in 0..entries[0].len() {
        let mut changed = entries.clone();
        changed[offset % entries.len()][offset] ^= 1 << (offset % 8);
        assert!(!verify(&changed), "offset {offset}");
    }
}
