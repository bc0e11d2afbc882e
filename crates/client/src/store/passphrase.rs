//! Passphrase encryption of a record's body: a random salt, then AES-256-GCM under a key from Argon2id.

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use blindrelay_proto::Entropy;
use zeroize::Zeroizing;

use super::{FormatError, Kind};

const SALT_LENGTH: usize = 16;
// The format version fixes the costs, so a file cannot request unbounded memory.
const MEMORY_KIB: u32 = 64 * 1024;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;
/// Each encryption has its own salt and therefore its own key.
const NONCE: [u8; NONCE_LEN] = [0; NONCE_LEN];

pub(super) fn encrypt_body(kind: Kind, plaintext: &[u8], passphrase: &str) -> Vec<u8> {
    let salt = Entropy::from_system().generate_array();
    let mut ciphertext = plaintext.to_vec();
    let tag = derive_key(passphrase, &salt)
        .seal_in_place_separate_tag(Nonce::assume_unique_for_key(NONCE), Aad::from(kind.to_string()), &mut ciphertext)
        .expect("a record is shorter than the AES-GCM limit");
    [&salt[..], &ciphertext, tag.as_ref()].concat()
}

pub(super) fn decrypt_body(kind: Kind, body: &[u8], passphrase: &str) -> Result<Zeroizing<Vec<u8>>, FormatError> {
    let (salt, ciphertext) = body.split_first_chunk().ok_or(FormatError::Malformed)?;
    let mut plaintext = Zeroizing::new(ciphertext.to_vec());
    let length = derive_key(passphrase, salt)
        .open_in_place(Nonce::assume_unique_for_key(NONCE), Aad::from(kind.to_string()), &mut plaintext)
        .map_err(|_| FormatError::PassphraseIncorrect)?
        .len();
    plaintext.truncate(length);
    Ok(plaintext)
}

fn derive_key(passphrase: &str, salt: &[u8; SALT_LENGTH]) -> LessSafeKey {
    let parameters = Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the costs are in range");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_bytes(), salt, &mut *key)
        .expect("the passphrase, salt and key lengths are in range");
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("the key has 32 bytes"))
}
