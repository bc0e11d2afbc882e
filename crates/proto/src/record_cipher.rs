//! The encryption of a stored record's body.
//!
//! An encrypted body is a random salt, then AES-256-GCM under a key that is derived from the salt and either a
//! passphrase (Argon2id) or a [`ListKey`] (HKDF-SHA-256).

use blindrelay_crypto::{AesGcmKey, Nonce, derive_passphrase_key};
use zeroize::Zeroizing;

use crate::id::{hash_parts, truncate};
use crate::identity::derive_secret;
use crate::text::{FormatError, Kind, Protection, TextRecord};
use crate::{Entropy, Identity, codec};

type Salt = [u8; 16];
/// Each encryption has its own salt and therefore its own key.
const NONCE: Nonce = [0; _];

/// The key of a private list.
#[derive(Clone)]
pub struct ListKey(Zeroizing<[u8; 32]>);

impl ListKey {
    /// Returns the key of the lists that all holders of `secret` share.
    pub fn derive(secret: &[u8]) -> Self {
        Self(derive_secret(secret, "blindrelay list key"))
    }

    /// Returns the key of the lists that belong to `identity` alone.
    pub fn for_identity(identity: &Identity) -> Self {
        Self::derive(&Zeroizing::new(codec::encode(identity)))
    }
}

/// What encrypts a record.
#[derive(Clone, Copy)]
pub enum Secret<'a> {
    /// A user's passphrase.
    Passphrase(&'a str),
    /// A key that a credential holds.
    Key(&'a ListKey),
}

impl Secret<'_> {
    fn get_protection(self) -> Protection {
        match self {
            Self::Passphrase(_) => Protection::Passphrase,
            Self::Key(_) => Protection::Key,
        }
    }

    fn derive_key(self, salt: &Salt) -> AesGcmKey {
        AesGcmKey::new(&*match self {
            Self::Passphrase(passphrase) => derive_passphrase_key(passphrase, salt),
            Self::Key(key) => derive_secret(&Zeroizing::new([&key.0[..], salt].concat()), "blindrelay sealed record"),
        })
    }
}

/// Returns a random salt that also depends on the record, because a restored memory snapshot can repeat `entropy`.
fn generate_salt(entropy: &mut Entropy, kind: Kind, body: &[u8]) -> Salt {
    let randomness = Zeroizing::new(entropy.generate_array::<32>());
    truncate(&hash_parts("blindrelay record salt", &[&*randomness, kind.to_string().as_bytes(), body]))
}

impl TextRecord {
    /// Returns this unencrypted record, encrypted under `secret`.
    pub fn encrypt_body(mut self, secret: Secret<'_>, entropy: &mut Entropy) -> Self {
        let salt = generate_salt(entropy, self.kind, &self.body);
        let tag = secret.derive_key(&salt).seal_in_place(NONCE, self.kind.to_string().as_bytes(), &mut self.body);
        Self { protection: secret.get_protection(), body: [&salt[..], &self.body, &tag].concat().into(), ..self }
    }

    /// Returns the unencrypted body. `secret` is ignored unless the record is encrypted.
    pub fn decrypt_body(&self, secret: Option<Secret<'_>>) -> Result<Zeroizing<Vec<u8>>, FormatError> {
        let (missing_error, incorrect_error) = match self.protection {
            Protection::None => return Ok(self.body.clone()),
            Protection::Passphrase => (FormatError::PassphraseRequired, FormatError::PassphraseIncorrect),
            Protection::Key => (FormatError::KeyRequired, FormatError::KeyIncorrect),
        };
        let secret = secret.filter(|secret| secret.get_protection() == self.protection).ok_or(missing_error)?;
        let (salt, ciphertext) = self.body.split_first_chunk().ok_or(FormatError::Malformed)?;
        let mut buffer = Zeroizing::new(ciphertext.to_vec());
        let plaintext = secret.derive_key(salt).open_in_place(NONCE, self.kind.to_string().as_bytes(), &mut buffer);
        let length = plaintext.map_err(|_| incorrect_error)?.len();
        buffer.truncate(length);
        Ok(buffer)
    }
}

#[test]
fn salt_differs_unless_randomness_and_record_both_repeat() {
    let generate = |seed, body| generate_salt(&mut Entropy::from_seed(seed), Kind::Key, body);
    assert_ne!(generate(1, b"one"), generate(1, b"two"));
    assert_ne!(generate(1, b"one"), generate(2, b"one"));
}
