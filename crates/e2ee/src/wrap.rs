//! 16-byte keys, which are wrapped under each other with AES-KW.

pub use blindrelay_crypto::{unwrap_key, wrap_key};
use zeroize::Zeroizing;

/// A leaf key, a tree key, a generation secret or a signal key.
pub type SecretKey = Zeroizing<[u8; 16]>;
