//! X25519 keys.

use blindrelay_crypto::AgreementKey;
use zeroize::Zeroizing;

use crate::byte_array::define_byte_array;
use crate::entropy::Entropy;

define_byte_array!(
    /// An X25519 public key.
    ExchangeKey, 32
);

/// A handshake message is malformed, unauthentic or out of turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the handshake message is malformed or unauthentic")]
pub struct HandshakeError;

/// An X25519 private key.
pub struct ExchangeSecret {
    key: AgreementKey,
    public: ExchangeKey,
}

impl ExchangeSecret {
    /// Returns a new random key.
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self::from_bytes(&Zeroizing::new(entropy.generate_array()))
    }

    pub(crate) fn from_bytes(bytes: &[u8; 32]) -> Self {
        let key = AgreementKey::from_bytes(bytes);
        let public = ExchangeKey(key.compute_public_key());
        Self { key, public }
    }

    /// Returns the public key.
    pub fn public_key(&self) -> ExchangeKey {
        self.public
    }

    /// Returns the shared secret with `peer`. Fails if `peer` has low order.
    pub fn agree(&self, peer: &ExchangeKey) -> Result<Zeroizing<[u8; 32]>, HandshakeError> {
        self.key.agree(&peer.0).map_err(|_| HandshakeError)
    }
}
