//! Stored formats: keys, credentials, manifests, lists, tickets and invites.
//!
//! Every format implements [`Record`], and is one line of checksummed text that names its kind and version:
//!
//! ```
//! use blindrelay_client::store::{PrivateKey, Record};
//! use blindrelay_client::{Entropy, Identity};
//!
//! let key = PrivateKey(Identity::generate(&mut Entropy::from_system()));
//! let text = key.to_text();
//! assert!(text.starts_with("blindrelay-key-1-"));
//! assert_eq!(PrivateKey::from_text(&text)?.0.public(), key.0.public());
//! # Ok::<(), blindrelay_client::store::FormatError>(())
//! ```

mod access;
mod envelope;
mod file;
mod invite_revocations;
mod keys;
mod list_formats;
mod lists;
mod manifest;
mod redaction;
mod service_start;
mod staging;

use std::path::Path;

use blindrelay_proto::codec;
use blindrelay_proto::record_cipher::Secret;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub use access::{create_invite, format_invite_link, format_link, format_ticket_link};
pub use blindrelay_proto::IssuerRecord;
pub use blindrelay_proto::link::{ShortTicket, TicketShortener};
pub use blindrelay_proto::record_cipher::ListKey;
pub use blindrelay_proto::text::{FormatError, Kind};
pub use blindrelay_proto::{InviteEntry, StoredChannelSecret, TicketFile, create_invite_in_zone};
pub use envelope::Envelope;
pub use file::{FileError, read_record_text, read_text};
pub use invite_revocations::{InviteRevocations, InviteStatus};
pub use keys::{CredentialFile, OrganizationKey, PrivateKey};
pub use lists::{CredentialEntry, CredentialList, InviteList, ListedTicket, SubscriberEntry, SubscriberList};
pub use manifest::{ManifestFile, save_applied_trust, save_trust};
pub use redaction::{contains_secret, redact_secrets};
pub use service_start::ServiceStart;
pub use staging::{DirectoryLock, StagedFile, resolve_link};

use self::envelope::encode_record;

/// A type with a stored format.
pub trait Record: Serialize + DeserializeOwned {
    /// The kind in the text's prefix.
    const KIND: Kind;

    /// Decodes the unencrypted `body` of a record with the prefix `kind` and `version`, migrating an earlier version.
    fn decode_body(_kind: Kind, _version: u32, body: &[u8]) -> Result<Self, FormatError> {
        Ok(codec::decode(body)?)
    }

    /// Encodes the record as one line, without a line terminator.
    fn to_text(&self) -> Zeroizing<String> {
        encode_record(self, None)
    }

    /// Like [`to_text`](Self::to_text), encrypted under `passphrase`.
    fn to_encrypted_text(&self, passphrase: &str) -> Zeroizing<String> {
        encode_record(self, Some(Secret::Passphrase(passphrase)))
    }

    /// Like [`to_text`](Self::to_text), encrypted under `key`.
    fn to_sealed_text(&self, key: &ListKey) -> Zeroizing<String> {
        encode_record(self, Some(Secret::Key(key)))
    }

    /// Decodes an unencrypted record. Line breaks, quoting marks and surrounding prose are ignored.
    /// For a record that may be encrypted, use [`Envelope`].
    fn from_text(text: &str) -> Result<Self, FormatError> {
        text.parse::<Envelope>()?.open(None)
    }

    /// Reads an unencrypted record from the file at `path`.
    fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        load_record(path.as_ref())
    }

    /// Atomically replaces the file at `path`, or creates it with mode 0600.
    fn save(&self, path: impl AsRef<Path>) -> Result<(), FileError> {
        StagedFile::with_line(path.as_ref(), &self.to_text())?.replace()
    }
}

fn load_record<R: Record>(path: &Path) -> Result<R, FileError> {
    Envelope::load(path)?.open(None).map_err(|cause| FileError::format(path, cause))
}
