//! A record between its text and its type, and the encryption of its body.
//!
//! An encrypted body is a random salt, then AES-256-GCM under a key that is derived from the salt and either a
//! passphrase (Argon2id) or a [`ListKey`] (HKDF-SHA-256).

use std::path::Path;
use std::str::FromStr;

use blindrelay_crypto::{AesGcmKey, Nonce, derive_passphrase_key};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::text::{Protection, TextRecord};
use blindrelay_proto::{Entropy, codec};
use zeroize::Zeroizing;

use super::file::read_record_text;
use super::{FileError, FormatError, Kind, Record};

type Salt = [u8; 16];
/// Each encryption has its own salt and therefore its own key.
const NONCE: Nonce = [0; _];

/// The key of a private list. [`CredentialFile::derive_list_key`](super::CredentialFile::derive_list_key) returns it.
#[derive(Clone)]
pub struct ListKey(Zeroizing<[u8; 32]>);

impl ListKey {
    pub(super) fn derive(secret: &[u8]) -> Self {
        Self(derive_secret(secret, "blindrelay list key"))
    }
}

/// What encrypts a record.
#[derive(Clone, Copy)]
pub(super) enum Secret<'a> {
    Passphrase(&'a str),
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

/// Encodes `record` as one line, encrypted under `secret` if that is set.
pub(super) fn encode_record<T: Record>(record: &T, secret: Option<Secret<'_>>) -> Zeroizing<String> {
    let mut body = codec::encode(record);
    let Some(secret) = secret else { return TextRecord::new(T::KIND, Protection::None, body).encode() };
    let salt = generate_salt(&mut Entropy::from_system(), T::KIND, &body);
    let tag = secret.derive_key(&salt).seal_in_place(NONCE, T::KIND.to_string().as_bytes(), &mut body);
    TextRecord::new(T::KIND, secret.get_protection(), [&salt[..], &body, &tag].concat()).encode()
}

/// A record whose checksum is verified and whose body is not yet decrypted or decoded.
pub struct Envelope(TextRecord);

impl Envelope {
    /// Reads the record in the file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        read_record_text(path)?.parse().map_err(|cause| FileError::format(path, cause))
    }

    /// Returns the record's kind.
    pub fn kind(&self) -> Kind {
        self.0.kind
    }

    /// Returns whether [`open`](Self::open) needs a passphrase.
    pub fn is_encrypted(&self) -> bool {
        self.0.protection == Protection::Passphrase
    }

    /// Returns whether the record opens only with [`open_sealed`](Self::open_sealed).
    pub fn is_sealed(&self) -> bool {
        self.0.protection == Protection::Key
    }

    /// Decodes the record. `passphrase` is ignored unless the record is encrypted.
    pub fn open<T: Record>(&self, passphrase: Option<&str>) -> Result<T, FormatError> {
        self.open_with(passphrase.map(Secret::Passphrase))
    }

    /// Decodes the record. `key` is ignored unless the record is sealed.
    pub fn open_sealed<T: Record>(&self, key: &ListKey) -> Result<T, FormatError> {
        self.open_with(Some(Secret::Key(key)))
    }

    fn open_with<T: Record>(&self, secret: Option<Secret<'_>>) -> Result<T, FormatError> {
        let TextRecord { kind, version, protection, ref body } = self.0;
        if kind != T::KIND && (kind, T::KIND) != (Kind::KeylessTicket, Kind::Ticket) {
            return Err(FormatError::Kind { expected: T::KIND, found: kind });
        }
        let (missing_error, incorrect_error) = match protection {
            Protection::None => return T::decode_body(kind, version, body),
            Protection::Passphrase => (FormatError::PassphraseRequired, FormatError::PassphraseIncorrect),
            Protection::Key => (FormatError::KeyRequired, FormatError::KeyIncorrect),
        };
        let secret = secret.filter(|secret| secret.get_protection() == protection).ok_or(missing_error)?;
        let (salt, ciphertext) = body.split_first_chunk().ok_or(FormatError::Malformed)?;
        let mut buffer = Zeroizing::new(ciphertext.to_vec());
        let plaintext = secret.derive_key(salt).open_in_place(NONCE, kind.to_string().as_bytes(), &mut buffer);
        T::decode_body(kind, version, plaintext.map_err(|_| incorrect_error)?)
    }
}

impl FromStr for Envelope {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        text.parse().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::Identity;

    use super::*;
    use crate::store::PrivateKey;

    fn create_key() -> PrivateKey {
        PrivateKey(Identity::generate(&mut Entropy::from_seed(1)))
    }

    #[test]
    fn record_of_another_kind_is_refused() {
        let error = PrivateKey::from_text(&create_key().0.public().to_text()).unwrap_err();
        assert_eq!(error, FormatError::Kind { expected: Kind::Key, found: Kind::PublicKey });
    }

    #[test]
    fn encrypted_record_opens_only_with_its_passphrase() {
        let key = create_key();
        let envelope: Envelope = key.to_encrypted_text("correct horse").parse().unwrap();
        let open_key = |passphrase| envelope.open::<PrivateKey>(passphrase).map(|key| *key.0.public());
        assert_eq!(open_key(None), Err(FormatError::PassphraseRequired));
        assert_eq!(open_key(Some("correct horsf")), Err(FormatError::PassphraseIncorrect));
        assert_eq!(open_key(Some("correct horse")), Ok(*key.0.public()));
    }

    #[test]
    fn salt_differs_unless_randomness_and_record_both_repeat() {
        let generate = |seed, body| generate_salt(&mut Entropy::from_seed(seed), PrivateKey::KIND, body);
        assert_ne!(generate(1, b"one"), generate(1, b"two"));
        assert_ne!(generate(1, b"one"), generate(2, b"one"));
    }

    #[test]
    fn sealed_record_opens_only_with_its_key() {
        let key = create_key();
        let envelope: Envelope = key.to_sealed_text(&ListKey::derive(b"first")).parse().unwrap();
        let open_key = |secret| envelope.open_sealed::<PrivateKey>(&ListKey::derive(secret)).map(|key| *key.0.public());
        assert_eq!(envelope.open::<PrivateKey>(Some("first")).unwrap_err(), FormatError::KeyRequired);
        assert_eq!(open_key(b"other"), Err(FormatError::KeyIncorrect));
        assert_eq!(open_key(b"first"), Ok(*key.0.public()));
    }
}
