//! The text encoding of a stored record: `blindrelay-KIND-VERSION-[encrypted-|sealed-]BASE32-end`.
//!
//! The Base32 part (RFC 4648, lower case, no padding) holds the postcard body and a checksum. The encoding uses only
//! letters, digits and hyphens, so a parser can discard every other character that mail or chat software inserts.

use std::sync::LazyLock;

use data_encoding::{Encoding, Specification};
use strum::IntoEnumIterator;
use zeroize::Zeroizing;

use crate::codec::DecodeError;
use crate::id::{hash_parts, truncate};

const PREFIX: &str = "blindrelay-";
const TERMINATOR: &str = "-end";
const CHECKSUM_LENGTH: usize = 4;
/// The characters that editors substitute for a hyphen: U+2010 to U+2015, and the minus sign.
const DASHES: [char; 7] = ['\u{2010}', '\u{2011}', '\u{2012}', '\u{2013}', '\u{2014}', '\u{2015}', '\u{2212}'];

static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = Specification::new();
    specification.symbols.push_str("abcdefghijklmnopqrstuvwxyz234567");
    specification.encoding().expect("the alphabet has 32 distinct symbols")
});

/// The kind of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
#[non_exhaustive]
pub enum Kind {
    /// The secrets of an organization.
    OrganizationKey,
    /// The secret key of a node or subscriber.
    Key,
    /// A [`PublicIdentity`](crate::PublicIdentity).
    PublicKey,
    /// A credential with its secrets.
    Credential,
    /// A signed manifest.
    Manifest,
    /// A [`TicketFile`](crate::TicketFile).
    Ticket,
    /// A [`TicketFile`](crate::TicketFile) without a secret, in format version 1. It is read and never written.
    KeylessTicket,
    /// An [`Invite`](crate::Invite).
    Invite,
    /// The credentials that an organization has issued.
    CredentialList,
    /// The subscribers of a channel.
    SubscriberList,
    /// The invites of a reporter.
    InviteList,
    /// The time of a membership service's first start.
    ServiceStart,
}

impl Kind {
    /// Returns the format version in which records of this kind are written. Every earlier version is read too.
    pub fn get_version(self) -> u32 {
        match self {
            Self::OrganizationKey | Self::Key | Self::PublicKey | Self::KeylessTicket | Self::ServiceStart => 1,
            Self::Invite | Self::InviteList => 2,
            Self::Credential | Self::Manifest | Self::Ticket | Self::SubscriberList => 3,
            Self::CredentialList => 4,
        }
    }
}

/// Why text is not a valid record. No variant contains any of the text, which may be secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum FormatError {
    /// The text has no record prefix.
    #[error("no blindrelay record found; expected text that starts with \"blindrelay-\"")]
    Missing,
    /// The text has several different records.
    #[error("the text contains more than one blindrelay record")]
    Multiple,
    /// The record has no terminator.
    #[error("the text is truncated; it must end with \"-end\"")]
    Truncated,
    /// The record's body is not what was written.
    #[error("the checksum does not match; characters are missing or changed")]
    Checksum,
    /// The record's version is not supported.
    #[error("format version {0} is not supported; upgrade blindrelay")]
    Version(u32),
    /// The record is of another kind.
    #[error("expected a record of kind \"{expected}\", found \"{found}\"")]
    Kind {
        /// The kind that the caller asked for.
        expected: Kind,
        /// The kind in the text.
        found: Kind,
    },
    /// The checksum matches, but the body does not decode.
    #[error("the record is malformed")]
    Malformed,
    /// The record is encrypted, and the caller gave no passphrase.
    #[error("the record is encrypted and needs a passphrase")]
    PassphraseRequired,
    /// Decryption failed.
    #[error("the passphrase is incorrect")]
    PassphraseIncorrect,
    /// The record is a sealed list or a ticket without a secret, and the caller gave no key.
    #[error("the record can be used only with the key or credential that it was made for")]
    KeyRequired,
    /// The record is a sealed list or a ticket without a secret, and the caller gave another key.
    #[error("the record was made for another key or credential")]
    KeyIncorrect,
    /// The text is a link that only [`ShortTicket`](crate::link::ShortTicket) reads.
    #[error("the text is a short link, which opens only together with the manifest")]
    ManifestRequired,
}

impl From<DecodeError> for FormatError {
    fn from(_: DecodeError) -> Self {
        Self::Malformed
    }
}

/// How the body of a record is encrypted. The discriminant is an input of the checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protection {
    /// Not at all.
    None = 0,
    /// Under a passphrase.
    Passphrase = 1,
    /// Under a key that a credential holds.
    Key = 2,
}

impl Protection {
    fn get_marker(self) -> &'static str {
        match self {
            Self::None => "",
            Self::Passphrase => "encrypted-",
            Self::Key => "sealed-",
        }
    }
}

/// A record whose body is not yet decrypted or decoded. Parsing ignores line breaks, quoting marks, surrounding prose
/// and identical copies, and verifies the checksum.
#[derive(PartialEq, Eq)]
pub struct TextRecord {
    /// The kind in the prefix.
    pub kind: Kind,
    /// The format version of the body.
    pub version: u32,
    /// How the body is encrypted.
    pub protection: Protection,
    /// The postcard encoding of the record, or its ciphertext.
    pub body: Zeroizing<Vec<u8>>,
}

impl TextRecord {
    /// Returns a record in the current format version of `kind`.
    pub fn new(kind: Kind, protection: Protection, body: Vec<u8>) -> Self {
        Self { kind, version: kind.get_version(), protection, body: Zeroizing::new(body) }
    }

    /// Encodes the record as one line, without a line terminator.
    pub fn encode(&self) -> Zeroizing<String> {
        let bytes = Zeroizing::new([&self.body[..], &self.compute_checksum()].concat());
        let header = format!("{PREFIX}{}-{}-{}", self.kind, self.version, self.protection.get_marker());
        // The exact capacity prevents a reallocation, which would leave a copy of the secret in freed memory.
        let capacity = header.len() + BASE32.encode_len(bytes.len()) + TERMINATOR.len();
        let mut text = Zeroizing::new(String::with_capacity(capacity));
        text.push_str(&header);
        BASE32.encode_append(&bytes, &mut text);
        text.push_str(TERMINATOR);
        text
    }

    fn compute_checksum(&self) -> [u8; CHECKSUM_LENGTH] {
        let version = self.version.to_be_bytes();
        let parts = [<&str>::from(self.kind).as_bytes(), &[self.protection as u8], &self.body, &version];
        // The checksum of version 1 does not cover the version.
        let part_count = if self.version == 1 { parts.len() - 1 } else { parts.len() };
        truncate(&hash_parts("blindrelay checksum", &parts[..part_count]))
    }

    /// Parses `rest`, the text that follows `KIND-VERSION-`.
    fn parse_body(kind: Kind, version: u32, rest: &str) -> Result<Self, FormatError> {
        if !(1..=kind.get_version()).contains(&version) {
            return Err(FormatError::Version(version));
        }
        let (protection, rest) = [Protection::Passphrase, Protection::Key]
            .into_iter()
            .find_map(|protection| Some((protection, rest.strip_prefix(protection.get_marker())?)))
            .unwrap_or((Protection::None, rest));
        let (base32, _) = rest.split_once(TERMINATOR).ok_or(FormatError::Truncated)?;
        let mut body = Zeroizing::new(BASE32.decode(base32.as_bytes()).map_err(|_| FormatError::Checksum)?);
        let body_length = body.len().checked_sub(CHECKSUM_LENGTH).ok_or(FormatError::Checksum)?;
        let checksum = body.split_off(body_length);
        let record = Self { kind, version, protection, body };
        if checksum == record.compute_checksum() { Ok(record) } else { Err(FormatError::Checksum) }
    }

    /// Returns the record in `text`, or `None` if it has no header. `FromStr` also reads the short form of a link.
    pub(crate) fn find_in(text: &str) -> Result<Option<Self>, FormatError> {
        let mut compact = Zeroizing::new(String::with_capacity(text.len()));
        compact.extend(text.chars().filter_map(|character| match character {
            '-' | '0'..='9' | 'a'..='z' | 'A'..='Z' => Some(character.to_ascii_lowercase()),
            _ => DASHES.contains(&character).then_some('-'),
        }));
        let mut records = compact
            .match_indices(PREFIX)
            .filter_map(|(index, _)| parse_header(&compact[index + PREFIX.len()..]))
            .map(|(kind, version, rest)| Self::parse_body(kind, version, rest));
        let Some(first) = records.next().transpose()? else { return Ok(None) };
        if records.all(|other| other.as_ref() == Ok(&first)) { Ok(Some(first)) } else { Err(FormatError::Multiple) }
    }
}

/// Splits `KIND-VERSION-REST`.
fn parse_header(text: &str) -> Option<(Kind, u32, &str)> {
    Kind::iter().find_map(|kind| {
        let (version, rest) = text.strip_prefix(<&str>::from(kind))?.strip_prefix('-')?.split_once('-')?;
        Some((kind, version.parse().ok()?, rest))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY: &[u8] = b"the body of a ticket";

    fn create_text(body: &[u8]) -> String {
        TextRecord::new(Kind::Ticket, Protection::None, body.to_vec()).encode().to_string()
    }

    fn parse_body(text: &str) -> Result<Vec<u8>, FormatError> {
        text.parse::<TextRecord>().map(|record| record.body.to_vec())
    }

    #[test]
    fn text_survives_wrapping_and_quoting_at_every_width() {
        let text = create_text(BODY);
        for width in 1..text.len() {
            let lines: Vec<_> = text.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap()).collect();
            let email = format!("\u{feff}Your blindrelay-key:\r\n> > {}\r\n-- \r\nAda", lines.join("=\r\n> >\u{a0}"));
            assert_eq!(parse_body(&email).unwrap(), BODY, "width {width}");
        }
    }

    #[test]
    fn text_survives_editors_replies_and_links() {
        let text = create_text(BODY);
        for variant in [
            text.to_uppercase(),
            text.replace('-', "\u{2011}"),
            format!("{text}\n\n> {text}\n<p>{text}</p>"),
            format!("https://watch.example.org/#{text}"),
        ] {
            assert_eq!(parse_body(&variant).unwrap(), BODY, "{variant}");
        }
    }

    #[test]
    fn every_changed_or_missing_character_is_detected() {
        let text = create_text(BODY);
        for index in 0..text.len() {
            let (head, tail) = (&text[..index], &text[index + 1..]);
            let replacement = if text.as_bytes()[index] == b'a' { 'b' } else { 'a' };
            for damaged in [head.to_owned(), format!("{head}{tail}"), format!("{head}{replacement}{tail}")] {
                assert!(parse_body(&damaged).is_err(), "index {index}");
            }
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let text = create_text(BODY);
        assert_eq!(parse_body("hello"), Err(FormatError::Missing));
        assert_eq!(parse_body(&text[..40]), Err(FormatError::Truncated));
        assert_eq!(parse_body(&format!("{text} {}", create_text(b"another"))), Err(FormatError::Multiple));
        assert_eq!(parse_body(&text.replace("-3-", "-1-")), Err(FormatError::Checksum));
        assert_eq!(parse_body(&text.replace("-3-", "-4-")), Err(FormatError::Version(4)));
    }
}
