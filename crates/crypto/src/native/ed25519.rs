//! Ed25519 signatures.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::copy_array;

/// A private key, which is erased on drop.
pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    /// Returns the key that `seed` determines.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are an Ed25519 seed"))
    }

    /// Returns the public key.
    pub fn public_key(&self) -> [u8; 32] {
        copy_array(self.0.public_key().as_ref())
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        copy_array(self.0.sign(message).as_ref())
    }
}

/// Returns whether the holder of `public_key` made `signature` over `message`.
#[must_use]
pub fn verify_signature(public_key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
    UnparsedPublicKey::new(&ED25519, public_key).verify(message, signature).is_ok()
}
