//! A record between its text and its type.

use std::path::Path;
use std::str::FromStr;

use blindrelay_proto::record_cipher::{ListKey, Secret};
use blindrelay_proto::text::{Protection, TextRecord};
use blindrelay_proto::{Entropy, codec};
use zeroize::Zeroizing;

use super::file::read_record_text;
use super::{FileError, FormatError, Kind, Record};

/// Encodes `record` as one line, encrypted under `secret` if that is set.
pub(super) fn encode_record<T: Record>(record: &T, secret: Option<Secret<'_>>) -> Zeroizing<String> {
    let record = TextRecord::new(T::KIND, Protection::None, codec::encode(record));
    match secret {
        Some(secret) => record.encrypt_body(secret, &mut Entropy::from_system()).encode(),
        None => record.encode(),
    }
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
        let TextRecord { kind, version, .. } = self.0;
        if kind != T::KIND && (kind, T::KIND) != (Kind::KeylessTicket, Kind::Ticket) {
            return Err(FormatError::Kind { expected: T::KIND, found: kind });
        }
        T::decode_body(kind, version, &self.0.decrypt_body(secret)?)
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
    fn sealed_record_opens_only_with_its_key() {
        let key = create_key();
        let envelope: Envelope = key.to_sealed_text(&ListKey::derive(b"first")).parse().unwrap();
        let open_key = |secret| envelope.open_sealed::<PrivateKey>(&ListKey::derive(secret)).map(|key| *key.0.public());
        assert_eq!(envelope.open::<PrivateKey>(Some("first")).unwrap_err(), FormatError::KeyRequired);
        assert_eq!(open_key(b"other"), Err(FormatError::KeyIncorrect));
        assert_eq!(open_key(b"first"), Ok(*key.0.public()));
    }
}
