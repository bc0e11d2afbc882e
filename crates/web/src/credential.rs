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
    let signer = decode_signer(record.version, &body).ok_or("damaged-credential")?;
    let record: TextRecord = match record.protection {
        Protection::None if passphrase.chars().count() < MIN_PASSPHRASE_LENGTH => return Err("short-passphrase"),
        Protection::None => record.encrypt_body(secret, &mut Entropy::from_system()),
        _ => record,
    };
    Ok((signer, record.encode().to_string()))
}

/// Every format version starts with the organization and the signer, which has a channel secret from version 3 on.
fn decode_signer(version: u32, body: &[u8]) -> Option<Signer> {
    let (_organization, body): (VerifyingKey, _) = codec::decode_prefix(body).ok()?;
    if version > 2 {
        return Some(codec::decode_prefix(body).ok()?.0);
    }
    let ((credential, identity), _) = codec::decode_prefix(body).ok()?;
    Some(Signer { credential, identity, channel_secret: None })
}

#[test]
fn only_a_publishers_credential_of_version_3_has_a_channel_secret() {
    for (text, expected) in [
        (include_str!("../../client/tests/samples/version-1/credential"), false),
        (include_str!("../../client/tests/samples/version-2/credential"), false),
        (include_str!("../../client/tests/samples/version-3/credential-publisher"), true),
    ] {
        let record = parse_record(text, Kind::Credential).unwrap();
        assert_eq!(decode_signer(record.version, &record.body).unwrap().channel_secret.is_some(), expected);
    }
}
