//! Signed, versioned records.

use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::identity::{Identity, Signature, VerifyingKey};

/// A record type that can be signed.
pub trait Signable: Serialize {
    /// Separates this type's signatures from those of every other type.
    const CONTEXT: &'static str;
}

/// The format version of a stored or signed record. Decoding any version but 1 fails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct FormatVersion;

impl From<FormatVersion> for u8 {
    fn from(_: FormatVersion) -> Self {
        1
    }
}

impl TryFrom<u8> for FormatVersion {
    type Error = String;

    fn try_from(version: u8) -> Result<Self, String> {
        (version == u8::from(Self)).then_some(Self).ok_or_else(|| format!("unsupported format version {version}"))
    }
}

/// A record with its format version and a signature over both.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signed<T> {
    version: FormatVersion,
    body: T,
    signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Signs `body` with `identity`.
    pub fn new(body: T, identity: &Identity) -> Self {
        let signature = identity.sign(T::CONTEXT, &[&encode(&(FormatVersion, &body))]);
        Self { version: FormatVersion, body, signature }
    }

    /// Returns the body if `key` signed it.
    pub fn verify(&self, key: &VerifyingKey) -> Option<&T> {
        key.verify(T::CONTEXT, &[&encode(&(self.version, &self.body))], &self.signature).then_some(&self.body)
    }

    /// Returns the body without checking the signature.
    pub fn get_unverified(&self) -> &T {
        &self.body
    }
}
