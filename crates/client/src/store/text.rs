//! The text encoding of a record: `blindrelay-KIND-VERSION-[encrypted-]BASE32-end`.
//!
//! The Base32 part (RFC 4648, lower case, no padding) holds the postcard body and a checksum. The encoding uses only
//! letters, digits and hyphens, so a parser can discard every other character that mail or chat software inserts.

use std::path::Path;
use std::str::FromStr;
use std::sync::LazyLock;

use blindrelay_proto::codec;
use blindrelay_proto::id::{hash_parts, truncate};
use data_encoding::{Encoding, Specification};
use strum::IntoEnumIterator;
use zeroize::Zeroizing;

use super::{FileError, FormatError, Record, passphrase, read_text};

const VERSION: u32 = 1;
const PREFIX: &str = "blindrelay-";
const ENCRYPTED_MARKER: &str = "encrypted-";
const TERMINATOR: &str = "-end";
const CHECKSUM_LENGTH: usize = 4;

static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = Specification::new();
    specification.symbols.push_str("abcdefghijklmnopqrstuvwxyz234567");
    specification.encoding().expect("the alphabet has 32 distinct symbols")
});

/// The kind of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Kind {
    /// An [`OrganizationKey`](super::OrganizationKey).
    OrganizationKey,
    /// A [`PrivateKey`](super::PrivateKey).
    Key,
    /// A [`PublicIdentity`](blindrelay_proto::PublicIdentity).
    PublicKey,
    /// A [`CredentialFile`](super::CredentialFile).
    Credential,
    /// A [`ManifestFile`](super::ManifestFile).
    Manifest,
    /// A [`ViewerAccess`](blindrelay_proto::ViewerAccess).
    Ticket,
    /// A [`KeylessTicket`](super::KeylessTicket).
    KeylessTicket,
    /// An [`Invite`](blindrelay_proto::Invite).
    Invite,
    /// A [`CredentialList`](super::CredentialList).
    CredentialList,
    /// A [`SubscriberList`](super::SubscriberList).
    SubscriberList,
    /// An [`InviteList`](super::InviteList).
    InviteList,
}

/// A record whose checksum is verified and whose body is not yet decrypted or decoded.
pub struct Envelope {
    kind: Kind,
    is_encrypted: bool,
    body: Zeroizing<Vec<u8>>,
}

impl Envelope {
    /// Reads the record in the file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        read_text(path)?.parse().map_err(|cause| FileError::format(path, cause))
    }

    /// Returns the record's kind.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// Returns whether [`open`](Self::open) needs a passphrase.
    pub fn is_encrypted(&self) -> bool {
        self.is_encrypted
    }

    /// Decodes the record. `passphrase` is ignored unless the record is encrypted.
    pub fn open<T: Record>(&self, passphrase: Option<&str>) -> Result<T, FormatError> {
        if self.kind != T::KIND {
            return Err(FormatError::Kind { expected: T::KIND, found: self.kind });
        }
        let record = if self.is_encrypted {
            let passphrase = passphrase.ok_or(FormatError::PassphraseRequired)?;
            codec::decode(&passphrase::decrypt_body(self.kind, &self.body, passphrase)?)
        } else {
            codec::decode(&self.body)
        };
        record.map_err(|_| FormatError::Malformed)
    }
}

impl FromStr for Envelope {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        let mut compact = Zeroizing::new(String::with_capacity(text.len()));
        compact.extend(text.chars().filter(|character| character.is_ascii_alphanumeric() || *character == '-'));
        compact.make_ascii_lowercase();

        let mut headers =
            compact.match_indices(PREFIX).filter_map(|(index, _)| parse_header(&compact[index + PREFIX.len()..]));
        let (kind, version, rest) = headers.next().ok_or(FormatError::Missing)?;
        if headers.next().is_some() {
            return Err(FormatError::Multiple);
        }
        if version != VERSION {
            return Err(FormatError::Version(version));
        }
        let (is_encrypted, rest) = rest.strip_prefix(ENCRYPTED_MARKER).map_or((false, rest), |rest| (true, rest));
        let (base32, _) = rest.split_once(TERMINATOR).ok_or(FormatError::Truncated)?;
        let mut body = Zeroizing::new(BASE32.decode(base32.as_bytes()).map_err(|_| FormatError::Checksum)?);
        let body_length = body.len().checked_sub(CHECKSUM_LENGTH).ok_or(FormatError::Checksum)?;
        if body[body_length..] != compute_checksum(kind, is_encrypted, &body[..body_length]) {
            return Err(FormatError::Checksum);
        }
        body.truncate(body_length);
        Ok(Self { kind, is_encrypted, body })
    }
}

/// Splits `KIND-VERSION-REST`.
fn parse_header(text: &str) -> Option<(Kind, u32, &str)> {
    Kind::iter().find_map(|kind| {
        let (version, rest) = text.strip_prefix(<&str>::from(kind))?.strip_prefix('-')?.split_once('-')?;
        Some((kind, version.parse().ok()?, rest))
    })
}

pub(super) fn encode_envelope(kind: Kind, is_encrypted: bool, body: &[u8]) -> Zeroizing<String> {
    let bytes = Zeroizing::new([body, &compute_checksum(kind, is_encrypted, body)].concat());
    let header = format!("{PREFIX}{kind}-{VERSION}-{}", if is_encrypted { ENCRYPTED_MARKER } else { "" });
    // The exact capacity prevents a reallocation, which would leave a copy of the secret in freed memory.
    let capacity = header.len() + BASE32.encode_len(bytes.len()) + TERMINATOR.len();
    let mut text = Zeroizing::new(String::with_capacity(capacity));
    text.push_str(&header);
    BASE32.encode_append(&bytes, &mut text);
    text.push_str(TERMINATOR);
    text
}

fn compute_checksum(kind: Kind, is_encrypted: bool, body: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    truncate(&hash_parts("blindrelay checksum", &[<&str>::from(kind).as_bytes(), &[is_encrypted.into()], body]))
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::{Entropy, Identity, PublicIdentity};

    use super::*;
    use crate::store::PrivateKey;

    fn create_key() -> PrivateKey {
        PrivateKey(Identity::generate(&mut Entropy::from_seed(1)))
    }

    fn parse_public_key(text: &str) -> Result<PublicIdentity, FormatError> {
        PrivateKey::from_text(text).map(|key| *key.0.public())
    }

    #[test]
    fn text_survives_wrapping_and_quoting_at_every_width() {
        let key = create_key();
        let text = key.to_text();
        for width in 1..text.len() {
            let lines: Vec<_> = text.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap()).collect();
            let email = format!("\u{feff}Your blindrelay-key:\r\n> > {}\r\n-- \r\nAda", lines.join("=\r\n> >\u{a0}"));
            assert_eq!(parse_public_key(&email), Ok(*key.0.public()), "width {width}");
        }
        assert_eq!(parse_public_key(&text.to_uppercase()), Ok(*key.0.public()));
    }

    #[test]
    fn every_changed_or_missing_character_is_detected() {
        let text = create_key().to_text();
        for index in 0..text.len() {
            let (head, tail) = (&text[..index], &text[index + 1..]);
            let replacement = if text.as_bytes()[index] == b'a' { 'b' } else { 'a' };
            for damaged in [head.to_owned(), format!("{head}{tail}"), format!("{head}{replacement}{tail}")] {
                assert!(parse_public_key(&damaged).is_err(), "index {index}");
            }
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let key = create_key();
        let text = key.to_text();
        assert_eq!(parse_public_key("hello"), Err(FormatError::Missing));
        assert_eq!(parse_public_key(&text[..40]), Err(FormatError::Truncated));
        assert_eq!(parse_public_key(&text.repeat(2)), Err(FormatError::Multiple));
        assert_eq!(parse_public_key(&text.replace("-1-", "-2-")), Err(FormatError::Version(2)));
        assert_eq!(
            parse_public_key(&key.0.public().to_text()),
            Err(FormatError::Kind { expected: Kind::Key, found: Kind::PublicKey })
        );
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
}
