//! SFrame (RFC 9605) with cipher suites 4 and 5, a private-use suite with AES-GCM-SIV, and the ratchet of section 5.1.
//!
//! Key distribution, replay protection and sender authentication are the application's job.
//!
//! ```
//! use blindrelay_sframe::{BaseKey, CipherSuite, KeyMaterial, OpeningKey, SealingKey};
//!
//! let material = KeyMaterial::derive(CipherSuite::Aes128GcmSha256, 7, &BaseKey::new(b"16 random bytes."));
//! let mut frame = Vec::new();
//! SealingKey::new(&material, 0).seal(b"metadata", b"payload", &mut frame)?;
//! assert_eq!(OpeningKey::new(&material).open(b"metadata", &frame)?, b"payload");
//! # Ok::<(), blindrelay_sframe::Error>(())
//! ```

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod cipher;
mod derivation;
mod header;

pub use cipher::{OpeningKey, SealInfo, SealingKey};
pub use derivation::{BaseKey, CipherSuite, KeyMaterial};
pub use header::Header;

/// Why a frame cannot be sealed or opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The frame ends inside its header or its tag.
    #[error("the frame is truncated")]
    Truncated,
    /// The key, the metadata or the frame differs from what was sealed.
    #[error("the frame does not authenticate under this key and metadata")]
    Unauthentic,
    /// The key has sealed a frame with the highest counter.
    #[error("the sealing key's counter is exhausted")]
    CounterExhausted,
    /// The plaintext exceeds the AES-GCM limit of about 64 GiB.
    #[error("the plaintext is too long for AES-GCM")]
    TooLong,
}
