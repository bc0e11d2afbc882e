//! Passphrase encryption of a record's body: a random salt, then AES-256-GCM under a key from Argon2id.

use blindrelay_crypto::{AesGcmKey, Nonce, derive_passphrase_key};
use blindrelay_proto::Entropy;
use zeroize::Zeroizing;

use super::{FormatError, Kind};

const SALT_LENGTH: usize = 16;
/// Each encryption has its own salt and therefore its own key.
const NONCE: Nonce = [0; _];

pub(super) fn encrypt_body(kind: Kind, plaintext: &[u8], passphrase: &str) -> Vec<u8> {
    let salt = Entropy::from_system().generate_array();
    let mut ciphertext = plaintext.to_vec();
    let tag = derive_key(passphrase, &salt).seal_in_place(NONCE, kind.to_string().as_bytes(), &mut ciphertext);
    [&salt[..], &ciphertext, &tag].concat()
}

pub(super) fn decrypt_body(kind: Kind, body: &[u8], passphrase: &str) -> Result<Zeroizing<Vec<u8>>, FormatError> {
    let (salt, ciphertext) = body.split_first_chunk().ok_or(FormatError::Malformed)?;
    let mut plaintext = Zeroizing::new(ciphertext.to_vec());
    let length = derive_key(passphrase, salt)
        .open_in_place(NONCE, kind.to_string().as_bytes(), &mut plaintext)
        .map_err(|_| FormatError::PassphraseIncorrect)?
        .len();
    plaintext.truncate(length);
    Ok(plaintext)
}

fn derive_key(passphrase: &str, salt: &[u8; SALT_LENGTH]) -> AesGcmKey {
    AesGcmKey::new(&*derive_passphrase_key(passphrase, salt))
}
