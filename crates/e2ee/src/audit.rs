//! An explicit hook that reveals secrets, and the pure functions with which a checker models a key holder.
//!
//! Nothing is reported unless the application installs a [`KeyLog`]. Whoever reads that log can decrypt the stream.

use std::sync::Arc;

use blindrelay_proto::bundle::FrameHeader;
use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::key_update::NodeName;
use blindrelay_proto::{Instant, KeyUpdate, Signature, StreamHeader, StreamId, VerifyingKey};
use blindrelay_sframe::{Header, KeyMaterial, OpeningKey, SealingKey};

pub use crate::epoch::{Epoch, derive_generation_secret, split_key_id};
pub use crate::plaintext::decode_plaintext;
pub use crate::wrap::{SecretKey, unwrap_key, wrap_key};
pub use blindrelay_sframe::BaseKey;

/// Receives every secret that a sender, receiver or call creates or learns, and every encryption that it performs.
pub trait KeyLog: Send + Sync {
    /// Reports a secret. The same secret may be reported more than once.
    fn log_secret(&self, _scope: Scope, _name: SecretName, _secret: &[u8]) {}

    /// Reports a sealed frame.
    fn log_seal(&self, _scope: Scope, _record: &SealRecord) {}

    /// Reports the SFrame metadata and ciphertext of the frame that `log_seal` has just reported.
    fn log_ciphertext(&self, _key_id: u64, _metadata: &[u8], _ciphertext: &[u8]) {}

    /// Reports a key update of the incarnation that `header` announces.
    fn log_key_update(&self, _header: &StreamHeader, _update: &KeyUpdate) {}

    /// Reports a sealed signal.
    fn log_signal_seal(&self, _key_fingerprint: Fingerprint, _nonce: [u8; 12]) {}
}

/// The kind of signed bytes, their stream, and the key that signed them.
pub type SignatureSubject = (&'static str, StreamId, VerifyingKey);

/// Lets the viewers of a load generator verify each signature once. A wrong implementation admits forgeries.
pub trait SignatureCache: Send + Sync {
    /// Returns the result of `verify`, which may be skipped if it has succeeded for the same other arguments.
    fn verify(&self, subject: SignatureSubject, signature: Signature, bytes: &[u8], verify: &dyn Fn() -> bool) -> bool;
}

/// The stream and incarnation number that authenticate a frame as part of its metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Scope {
    /// The channel, or one direction of one call session.
    pub stream: StreamId,
    /// The incarnation number in the stream's bundles.
    pub incarnation: u64,
}

/// The kind and the name of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SecretName {
    /// A key that protects a session's signals, or the chain key of a call's renewals.
    Session,
    /// A key of the tree. A leaf key has height 0.
    Tree {
        /// The node that has this key.
        node: NodeName,
        /// The first generation whose update uses this key.
        generation: u64,
    },
    /// The channel secret.
    Channel,
    /// The share of a generation, which opens frames only together with the channel secret.
    Share(ShareLabel),
    /// The base key of the [`Epoch`] with this key ID. At step 0 it is the generation secret.
    Epoch(u64),
    /// The AEAD key of the epoch with this key ID.
    Frame(u64),
}

/// A truncated hash of an AEAD key.
pub type Fingerprint = [u8; 16];

/// The values with which one frame was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealRecord {
    /// Identifies the key that the AEAD received.
    pub key_fingerprint: Fingerprint,
    /// The nonce that the AEAD received.
    pub nonce: [u8; 12],
    /// The SFrame key ID.
    pub key_id: u64,
    /// The SFrame counter.
    pub counter: u64,
    /// The clock reading that was compared with `valid_until`.
    pub time: Instant,
}

/// Returns the fingerprint of the AEAD key `key`.
pub fn compute_fingerprint(key: &[u8]) -> Fingerprint {
    truncate(&hash_parts("blindrelay key fingerprint", &[key]))
}

/// Returns the key ID and the counter in the SFrame header of `ciphertext`.
pub fn decode_sframe_header(ciphertext: &[u8]) -> Option<(u64, u64)> {
    Header::decode(ciphertext).ok().map(|(header, _)| (header.key_id, header.counter))
}

/// Decrypts a frame with `epoch`, ratcheted forward as required. It checks no signature, order or age.
pub fn open_frame(scope: Scope, epoch: &Epoch, header: &FrameHeader, ciphertext: &[u8]) -> Option<Vec<u8>> {
    let material = epoch.ratchet_to(decode_sframe_header(ciphertext)?.0)?.derive_material();
    let metadata = header.encode_metadata(&scope.stream, scope.incarnation);
    let plaintext = OpeningKey::new(&material).open(&metadata, ciphertext).ok()?;
    Some(decode_plaintext(plaintext.into())?.1.to_vec())
}

/// Encrypts a frame with `epoch` and `counter`, as any holder of the epoch can. Nothing prevents a repeated nonce.
pub fn seal_frame(scope: Scope, epoch: &Epoch, counter: u64, header: &FrameHeader, payload: &[u8]) -> Vec<u8> {
    let mut ciphertext = Vec::new();
    SealingKey::new(&epoch.derive_material(), counter)
        .seal(&header.encode_metadata(&scope.stream, scope.incarnation), payload, &mut ciphertext)
        .expect("a new key has an unused counter and the payload is below the AES-GCM limit");
    ciphertext
}

/// An optional [`KeyLog`] with the scope of its owner.
#[derive(Clone)]
pub(crate) struct Auditor {
    pub scope: Scope,
    pub key_log: Option<Arc<dyn KeyLog>>,
}

impl Auditor {
    pub fn log_secret(&self, name: SecretName, secret: &[u8]) {
        if let Some(key_log) = &self.key_log {
            key_log.log_secret(self.scope, name, secret);
        }
    }

    pub fn log_epoch(&self, epoch: &Epoch) {
        self.log_secret(SecretName::Epoch(epoch.key_id), epoch.base_key.as_bytes());
    }

    /// Reports `epoch` and the `material` that was derived from it.
    pub fn log_material(&self, epoch: &Epoch, material: &KeyMaterial) {
        self.log_epoch(epoch);
        self.log_secret(SecretName::Frame(epoch.key_id), material.key());
    }
}
