//! The domain-separated hash.

use blindrelay_crypto::Sha256;

/// Returns the SHA-256 hash of `context` and `parts`, each preceded by its length as 4 big-endian bytes.
pub fn hash_parts(context: &str, parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Sha256::default();
    for part in [context.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u32).to_be_bytes());
        hasher.update(part);
    }
    hasher.finish()
}

/// Returns the first `N` bytes of a hash or tag that has at least `N` bytes.
pub fn truncate<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the digest is at least as long as the requested prefix")
}
