//! Long-term keys: one secret seed gives an Ed25519 signing key and an X25519 exchange key.

use std::fmt;
use std::sync::Arc;

pub use blindrelay_crypto::BatchKey;
use blindrelay_crypto::{HashAlgorithm, SigningKey, derive_hkdf, verify_signature, verify_signature_batch};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::byte_array::define_byte_array;
use crate::entropy::Entropy;
pub use crate::exchange::ExchangeKey;
use crate::exchange::ExchangeSecret;
use crate::hash::{hash_parts, truncate};

define_byte_array!(
    /// An Ed25519 public key.
    VerifyingKey, 32
);

/// An Ed25519 signature, as its halves R and S.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl VerifyingKey {
    /// Returns whether `signature` is the result of [`Identity::sign`] for this key, `context` and `parts`.
    #[must_use]
    pub fn verify(&self, context: &str, parts: &[&[u8]], signature: &Signature) -> bool {
        UnverifiedSignature::new(context, parts, *signature).verify(self)
    }
}

/// A signature with the hash of what it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnverifiedSignature {
    /// The hash of the context and the signed parts.
    pub digest: [u8; 32],
    signature: Signature,
}

impl UnverifiedSignature {
    /// Prepares the check that [`VerifyingKey::verify`] makes.
    pub fn new(context: &str, parts: &[&[u8]], signature: Signature) -> Self {
        Self { digest: hash_parts(context, parts), signature }
    }

    /// Returns whether `key` made the signature.
    #[must_use]
    pub fn verify(&self, key: &VerifyingKey) -> bool {
        verify_signature(&key.0, &self.digest, self.signature.0.as_flattened())
    }

    /// Returns whether every signature of `batch` is valid. See [`verify_signature_batch`].
    #[must_use]
    pub fn verify_batch(batch: &[(BatchKey, Self)]) -> bool {
        verify_signature_batch(
            batch.iter().map(|(key, item)| (*key, &item.digest[..], item.signature.0.as_flattened())),
        )
    }
}

/// The public half of an [`Identity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicIdentity {
    /// Verifies signatures.
    pub signing: VerifyingKey,
    /// The static key in Noise handshakes.
    pub exchange: ExchangeKey,
}

/// The first half of a seed whose second half is zero. A link holds it in place of the seed.
pub type ShortSeed = Zeroizing<[u8; 16]>;

/// A secret identity. Clones share one copy of the secrets, which is erased with the last clone.
///
/// It serializes as its 32-byte seed.
#[derive(Clone)]
pub struct Identity(Arc<Secrets>);

struct Secrets {
    seed: Zeroizing<[u8; 32]>,
    signing: SigningKey,
    exchange: ExchangeSecret,
    public: PublicIdentity,
}

impl Identity {
    /// Returns a new random identity.
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self::from_seed(Zeroizing::new(entropy.generate_array()))
    }

    /// Returns the identity that `seed` determines.
    pub fn from_seed(seed: Zeroizing<[u8; 32]>) -> Self {
        let signing = SigningKey::from_seed(&derive_secret(&*seed, "blindrelay signing key"));
        let exchange = ExchangeSecret::from_bytes(&derive_secret(&*seed, "blindrelay exchange key"));
        let public = PublicIdentity { signing: VerifyingKey(signing.public_key()), exchange: exchange.public_key() };
        Self(Arc::new(Secrets { seed, signing, exchange, public }))
    }

    /// Returns the identity whose seed is `short_seed` and zeros.
    pub fn from_short_seed(short_seed: &ShortSeed) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        seed[..short_seed.len()].copy_from_slice(&**short_seed);
        Self::from_seed(seed)
    }

    /// Returns the identity whose short seed is the first half of this one's seed.
    pub fn shorten_seed(&self) -> Self {
        Self::from_short_seed(&Zeroizing::new(truncate(&*self.0.seed)))
    }

    /// Returns the short seed, if the identity has one.
    pub fn get_short_seed(&self) -> Option<ShortSeed> {
        self.0.seed.ends_with(&[0; 16]).then(|| Zeroizing::new(truncate(&*self.0.seed)))
    }

    /// Returns the public keys.
    pub fn public(&self) -> &PublicIdentity {
        &self.0.public
    }

    /// Signs the hash of `context` and `parts` (see [`hash_parts`]).
    pub fn sign(&self, context: &str, parts: &[&[u8]]) -> Signature {
        let signature = self.0.signing.sign(&hash_parts(context, parts));
        Signature([truncate(&signature), truncate(&signature[32..])])
    }

    /// Derives a secret for `label` that only this identity and `peer` know, or `None` if `peer` has low order.
    pub fn derive_shared_secret(&self, peer: &ExchangeKey, label: &str) -> Option<Zeroizing<[u8; 32]>> {
        Some(derive_secret(&*self.0.exchange.agree(peer).ok()?, label))
    }

    /// Derives a secret for `label` that only this identity knows.
    pub fn derive_own_secret(&self, label: &str) -> Zeroizing<[u8; 32]> {
        derive_secret(&*derive_secret::<32>(&*self.0.seed, "blindrelay own secret"), label)
    }

    /// Returns an identity that only this one can derive, and that differs for each `context` and `parts`.
    pub fn derive_child(&self, context: &str, parts: &[&[u8]]) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        let info: [&[u8]; 2] = [b"blindrelay child identity", &hash_parts(context, parts)];
        derive_hkdf(HashAlgorithm::Sha256, &*self.0.seed, &info, &mut *seed);
        Self::from_seed(seed)
    }

    pub(crate) fn exchange_secret(&self) -> &ExchangeSecret {
        &self.0.exchange
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Identity").field(&self.public().signing).finish()
    }
}

impl Serialize for Identity {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.seed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Identity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Zeroizing::deserialize(deserializer).map(Self::from_seed)
    }
}

/// Derives `N` bytes from `secret` with HKDF-SHA-256, an empty salt and `label` as the info.
pub fn derive_secret<const N: usize>(secret: &[u8], label: &str) -> Zeroizing<[u8; N]> {
    let mut output = Zeroizing::new([0; N]);
    derive_hkdf(HashAlgorithm::Sha256, secret, &[label.as_bytes()], &mut *output);
    output
}
