//! Stored formats: keys, credentials, manifests, lists, tickets and invites.
//!
//! Every format implements [`Record`], and is one line of checksummed text that names its kind and version:
//!
//! ```
//! use blindrelay_client::store::{PrivateKey, Record};
//! use blindrelay_proto::{Entropy, Identity};
//!
//! let key = PrivateKey(Identity::generate(&mut Entropy::from_system()));
//! let text = key.to_text();
//! assert!(text.starts_with("blindrelay-key-1-"));
//! assert_eq!(PrivateKey::from_text(&text)?.0.public(), key.0.public());
//! # Ok::<(), blindrelay_client::store::FormatError>(())
//! ```

mod access;
mod file;
mod keys;
mod lists;
mod passphrase;
mod text;

use std::path::Path;

use blindrelay_proto::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub use access::{KeylessTicket, create_invite, select_bootstrap};
pub use file::{DirectoryLock, FileError, StagedFile, read_text};
pub use keys::{CredentialFile, ManifestFile, OrganizationKey, PrivateKey};
pub use lists::{CredentialEntry, CredentialList, InviteEntry, InviteList, SubscriberEntry, SubscriberList};
pub use text::{Envelope, Kind};

/// Why text is not a valid record. No variant contains any of the text, which may be secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The text has no record prefix.
    #[error("no blindrelay record found; expected text that starts with \"blindrelay-\"")]
    Missing,
    /// The text has several records.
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
}

/// A type with a stored format.
pub trait Record: Serialize + DeserializeOwned {
    /// The kind in the text's prefix.
    const KIND: Kind;

    /// Encodes the record as one line, without a line terminator.
    fn to_text(&self) -> Zeroizing<String> {
        text::encode_envelope(Self::KIND, false, &Zeroizing::new(codec::encode(self)))
    }

    /// Like [`to_text`](Self::to_text), encrypted under `passphrase`.
    fn to_encrypted_text(&self, passphrase: &str) -> Zeroizing<String> {
        let body = passphrase::encrypt_body(Self::KIND, &Zeroizing::new(codec::encode(self)), passphrase);
        text::encode_envelope(Self::KIND, true, &body)
    }

    /// Decodes an unencrypted record. Line breaks, quoting marks and surrounding prose are ignored.
    /// For a record that may be encrypted, use [`Envelope`].
    fn from_text(text: &str) -> Result<Self, FormatError> {
        text.parse::<Envelope>()?.open(None)
    }

    /// Reads an unencrypted record from the file at `path`.
    fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        Envelope::load(path.as_ref())?.open(None).map_err(|cause| FileError::format(path.as_ref(), cause))
    }

    /// Atomically creates or replaces the file at `path`, with mode 0600.
    fn save(&self, path: impl AsRef<Path>) -> Result<(), FileError> {
        StagedFile::with_line(path.as_ref(), &self.to_text())?.replace()
    }
}
