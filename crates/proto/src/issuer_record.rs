//! An issuer's credential in the manifest, encrypted under a key that only its links hold. See `journal/short-links.md`.

use blindrelay_crypto::{AesGcmSivKey, NONCE_LENGTH};
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::credential::Credential;
use crate::id::{hash_parts, truncate};
use crate::identity::derive_secret;
use crate::signed::Signed;
use crate::time::UnixTime;

/// Finds and opens an [`IssuerRecord`]. It is a hash of the credential, so only who has seen a ticket knows it.
pub(crate) type IssuerKey = [u8; 12];

/// The credential of an administrator or membership service, as a manifest holds it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IssuerRecord {
    /// The credential's expiry, after which manifests leave the record out.
    pub expiry: UnixTime,
    #[serde(with = "serde_bytes")]
    ciphertext: Vec<u8>,
}

pub(crate) fn compute_issuer_key(credential: &Signed<Credential>) -> IssuerKey {
    truncate(&hash_parts("blindrelay issuer key", &[&encode(credential)]))
}

/// Each key encrypts one message.
fn create_issuer_cipher(key: &IssuerKey) -> AesGcmSivKey {
    AesGcmSivKey::new(&*derive_secret::<32>(key, "blindrelay issuer record"))
}

impl IssuerRecord {
    /// Encrypts `credential` under the key that the links of its tickets hold.
    pub fn seal(credential: &Signed<Credential>) -> Self {
        let mut ciphertext = encode(credential);
        let tag = create_issuer_cipher(&compute_issuer_key(credential)).seal_in_place(
            [0; NONCE_LENGTH],
            &[],
            &mut ciphertext,
        );
        ciphertext.extend(tag);
        Self { expiry: credential.get_unverified().expiry, ciphertext }
    }

    pub(crate) fn open(mut self, key: &IssuerKey) -> Option<Signed<Credential>> {
        decode(create_issuer_cipher(key).open_in_place([0; NONCE_LENGTH], &[], &mut self.ciphertext).ok()?).ok()
    }
}
