//! Ed25519 and X25519 from the dalek crates.

use ed25519_dalek::{Signature, Signer, Verifier, VerifyingKey};
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

use crate::Unauthentic;

pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    pub fn public_key(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}

/// It does not use `verify_strict`, because a viewer must accept exactly the bundles that its relay accepts.
#[must_use]
pub fn verify_signature(public_key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
    let (Ok(key), Ok(signature)) = (VerifyingKey::from_bytes(public_key), Signature::from_slice(signature)) else {
        return false;
    };
    // Unlike `aws-lc-rs`, dalek would accept a public key whose encoding is not canonical.
    key.to_edwards().compress().as_bytes() == public_key && key.verify(message, &signature).is_ok()
}

pub struct AgreementKey(StaticSecret);

impl AgreementKey {
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(StaticSecret::from(*bytes))
    }

    pub fn compute_public_key(&self) -> [u8; 32] {
        PublicKey::from(&self.0).to_bytes()
    }

    pub fn agree(&self, peer_key: &[u8; 32]) -> Result<Zeroizing<[u8; 32]>, Unauthentic> {
        let secret = self.0.diffie_hellman(&PublicKey::from(*peer_key));
        secret.was_contributory().then(|| Zeroizing::new(secret.to_bytes())).ok_or(Unauthentic)
    }
}
