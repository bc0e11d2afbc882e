//! A credential that a page keeps under a passphrase, in the format of the command line's files.

use blindrelay_proto::record_cipher::Secret;
use blindrelay_proto::text::{FormatError, Kind, Protection, TextRecord};
use blindrelay_proto::{Entropy, Signer, VerifyingKey, codec};

use crate::site::parse_record;

/// The length of a passphrase that a page accepts, in characters.
const MIN_PASSPHRASE_LENGTH: usize = 10;

/// Returns the signer in the credential `text`, and the credential's text under `passphrase`. An encrypted `text` must
/// have that passphrase already. An error is the name of a state.
pub fn open_credential(text: &str, passphrase: &str) -> Result<(Signer, String), &'static str> {
    let describe_error = |error| match error {
        FormatError::PassphraseIncorrect => "wrong-passphrase",
        FormatError::Missing | FormatError::Kind { .. } => "not-a-credential",
        _ => "damaged-credential",
    };
    let (record, secret) =
        (parse_record(text, Kind::Credential).map_err(describe_error)?, Secret::Passphrase(passphrase));
    let body = record.decrypt_body(Some(secret)).map_err(describe_error)?;
    // Every format version starts with these.
    let ((_organization, credential, identity), _): ((VerifyingKey, _, _), _) =
        codec::decode_prefix(&body).map_err(|_| "damaged-credential")?;
    let signer = Signer { credential, identity, channel_secret: None };
    let record: TextRecord = match record.protection {
        Protection::None if passphrase.chars().count() < MIN_PASSPHRASE_LENGTH => return Err("short-passphrase"),
        Protection::None => record.encrypt_body(secret, &mut Entropy::from_system()),
        _ => record,
    };
    Ok((signer, record.encode().to_string()))
}
