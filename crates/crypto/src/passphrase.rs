//! Argon2id.

use argon2::{Algorithm, Argon2, Params, Version};
use zeroize::Zeroizing;

// Stored formats depend on these costs. They are fixed, so that a file cannot request unbounded memory.
const MEMORY_KIB: u32 = 64 * 1024;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;

/// Derives a key from `passphrase` and `salt` with 64 MiB of memory, three passes and four lanes.
pub fn derive_passphrase_key(passphrase: &str, salt: &[u8; 16]) -> Zeroizing<[u8; 32]> {
    let parameters = Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the costs are in range");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_bytes(), salt, &mut *key)
        .expect("the passphrase, salt and key lengths are in range");
    key
}
