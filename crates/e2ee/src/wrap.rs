//! AES-KW (RFC 3394) of 16-byte keys.

use aws_lc_rs::key_wrap::{AES_128, AesKek, KeyWrap};
use blindrelay_proto::key_update::{WRAP_LENGTH, WrappedKey};
use zeroize::Zeroizing;

/// A leaf key, a tree key, a generation secret or a signal key.
pub type SecretKey = Zeroizing<[u8; 16]>;

fn load_key(wrapping_key: &[u8; 16]) -> AesKek {
    AesKek::new(&AES_128, wrapping_key).expect("an AES-128 key has 16 bytes")
}

/// Wraps `key` under `wrapping_key`.
pub fn wrap_key(wrapping_key: &[u8; 16], key: &[u8; 16]) -> WrappedKey {
    let mut wrapped = [0; WRAP_LENGTH];
    load_key(wrapping_key).wrap(key, &mut wrapped).expect("the output is 8 bytes longer than the key");
    wrapped
}

/// Returns the key in `wrapped` if `wrapping_key` wrapped it.
pub fn unwrap_key(wrapping_key: &[u8; 16], wrapped: &WrappedKey) -> Option<SecretKey> {
    let mut key = SecretKey::default();
    load_key(wrapping_key).unwrap(wrapped, &mut *key).ok()?;
    Some(key)
}
