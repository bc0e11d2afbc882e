//! AES-KW (RFC 3394) of 16-byte keys.

use aws_lc_rs::key_wrap::{AES_128, AesKek, KeyWrap};
use zeroize::Zeroizing;

fn load_key(wrapping_key: &[u8; 16]) -> AesKek {
    AesKek::new(&AES_128, wrapping_key).expect("an AES-128 key has 16 bytes")
}

/// Wraps `key` under `wrapping_key`.
pub fn wrap_key(wrapping_key: &[u8; 16], key: &[u8; 16]) -> [u8; 24] {
    let mut wrapped = [0; 24];
    load_key(wrapping_key).wrap(key, &mut wrapped).expect("the output is 8 bytes longer than the key");
    wrapped
}

/// Returns the key in `wrapped` if `wrapping_key` wrapped it.
pub fn unwrap_key(wrapping_key: &[u8; 16], wrapped: &[u8; 24]) -> Option<Zeroizing<[u8; 16]>> {
    let mut key = Zeroizing::new([0; 16]);
    load_key(wrapping_key).unwrap(wrapped, &mut *key).ok()?;
    Some(key)
}
