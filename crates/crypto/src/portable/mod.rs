//! The primitives in pure Rust, for WebAssembly. `native` documents the interface, and the tests compare the two.

#![allow(missing_docs)]

mod aes;
mod curve25519;
mod hash;

pub use aes::{AesGcmKey, AesGcmSivKey, unwrap_key, wrap_key};
pub use curve25519::{AgreementKey, SigningKey, verify_signature};
pub use hash::{HmacKey, Sha256, derive_hkdf, is_equal_in_constant_time};
