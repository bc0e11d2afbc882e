//! X25519 key agreement.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use zeroize::Zeroizing;

use crate::{Unauthentic, copy_array};

/// A private key, which is erased on drop.
pub struct AgreementKey(PrivateKey);

impl AgreementKey {
    /// Returns the key with the secret scalar `bytes`.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(PrivateKey::from_private_key(&X25519, bytes).expect("any 32 bytes are an X25519 key"))
    }

    /// Computes the public key.
    pub fn compute_public_key(&self) -> [u8; 32] {
        copy_array(self.0.compute_public_key().expect("X25519 keys have a public key").as_ref())
    }

    /// Returns the shared secret with `peer_key`. Fails if `peer_key` has low order.
    pub fn agree(&self, peer_key: &[u8; 32]) -> Result<Zeroizing<[u8; 32]>, Unauthentic> {
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
        agreement::agree(&self.0, peer_key, Unauthentic, |secret| Ok(Zeroizing::new(copy_array(secret))))
    }
}
