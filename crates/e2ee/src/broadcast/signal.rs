//! The signals between a viewer and a publisher, and the values that both derive.

use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::{Credential, KeyCursor, Signed, StreamHeader, TrustError, codec};
use blindrelay_sframe::BaseKey;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::compact_ticket::CompactTicket;
use super::question::QuestionState;
use crate::audit::Scope;
use crate::epoch::Epoch;
use crate::wrap::SecretKey;

/// The signature context of a commitment to a generation secret.
pub const COMMITMENT_CONTEXT: &str = "blindrelay generation";

/// Why a publisher refused or evicted a viewer. The publisher authenticates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "viewer_")]
pub enum Refusal {
    /// The roster has revoked the ticket's serial.
    #[error("the subscriber was removed")]
    Removed,
    /// The ticket or its issuer's credential has expired.
    #[error("the ticket has expired")]
    Expired,
    /// Newer sessions of the same ticket fill its cap.
    #[error("the ticket is in use on too many other devices")]
    Replaced,
    /// The manifest revokes the administrator who issued the ticket.
    #[error("the ticket's issuer was revoked")]
    IssuerRevoked,
    /// The ticket has a bad signature, or names another channel or key.
    #[error("the ticket is not valid for this channel")]
    InvalidTicket,
    /// The release 0.1.0 issued the ticket after a removal, and no administrator has confirmed it.
    #[error("the ticket is suspended")]
    Suspended,
}

impl From<TrustError> for Refusal {
    fn from(error: TrustError) -> Self {
        match error {
            TrustError::Expired => Self::Expired,
            TrustError::Revoked => Self::IssuerRevoked,
            TrustError::InvalidSignature | TrustError::Unauthorized => Self::InvalidTicket,
        }
    }
}

/// A signal from a viewer.
#[derive(Serialize, Deserialize)]
pub enum ViewerSignal<'a> {
    /// The first Noise message, whose payload is a [`JoinRequest`].
    Hello {
        incarnation: u64,
        /// The credential of the administrator who signed the ticket.
        issuer: Box<Signed<Credential>>,
        #[serde(with = "serde_bytes")]
        handshake: &'a [u8],
    },
    /// A sealed [`ViewerMessage`].
    Session {
        leaf: u32,
        #[serde(with = "serde_bytes")]
        sealed: &'a [u8],
    },
}

/// If `signal` is a viewer's hello, returns the prefix that it shares with the other hellos of the same ticket issuer
/// and incarnation, and the remainder. A link needs to carry each prefix only once.
pub fn split_hello(signal: &Bytes) -> Option<(Bytes, Bytes)> {
    let ViewerSignal::Hello { handshake, .. } = codec::decode(signal).ok()? else { return None };
    let prefix_length = signal.len() - codec::encode(&serde_bytes::Bytes::new(handshake)).len();
    Some((signal.slice(..prefix_length), signal.slice(prefix_length..)))
}

/// A viewer's request for admission.
#[derive(Serialize, Deserialize)]
pub struct JoinRequest {
    pub ticket: CompactTicket,
    /// Random for each receiver. A new session replaces the same device's older ones, instead of another device's.
    pub device: u64,
    /// Whether this incarnation confirmed an earlier session of the device.
    pub is_resuming: bool,
    /// Increases with each handshake of the ticket, so that replays of earlier ones cannot occupy its sessions.
    pub attempt: u64,
    pub earlier_run: EarlierRun,
}

/// What a viewer knows of an earlier run whose frames may still be fresh.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EarlierRun {
    /// There is none, or this incarnation has admitted the viewer before.
    Absent,
    /// The viewer has that run's last position, so it may refuse the cached keyframe.
    Known,
    /// The viewer needs [`Grant::first_timestamp_ms`].
    Unknown,
    /// `device` has exited, and the viewer repeats none of its frames. Other runs may have followed it, so the viewer
    /// needs [`Grant::first_timestamp_ms`] for all other devices.
    Exited { device: u64 },
}

impl EarlierRun {
    /// Returns whether the viewer needs [`Grant::first_timestamp_ms`].
    pub fn needs_bound(self) -> bool {
        matches!(self, Self::Unknown | Self::Exited { .. })
    }
}

#[derive(Serialize, Deserialize)]
pub enum ViewerMessage {
    /// Asks for the publisher's clock, confirms the session and sets its return route.
    Challenge {
        nonce: u64,
    },
    Leave,
    /// Answers a [`PublisherMessage::Ping`].
    Pong {
        nonce: u64,
    },
    /// The fields of a [`SealedQuestion`](super::SealedQuestion) of the session's subscriber.
    Question {
        nonce: u64,
        ciphertext: Bytes,
    },
}

/// A signal from a publisher.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum PublisherSignal<'a> {
    /// The second Noise message, then a sealed [`Verdict`].
    Reply {
        #[serde(with = "serde_bytes")]
        handshake: &'a [u8],
        #[serde(with = "serde_bytes")]
        sealed: &'a [u8],
    },
    /// A sealed [`PublisherMessage`].
    Session(#[serde(with = "serde_bytes")] &'a [u8]),
}

pub type Verdict = Result<Grant, Refusal>;

/// What a joiner needs to play at once and to follow the key tree.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub cursor: KeyCursor,
    pub timestamp_ms: u64,
    /// An earlier run of the viewer may have accepted the frames with a lower timestamp.
    pub first_timestamp_ms: u64,
    pub keys: GrantedKeys,
}

/// The readable generations that no update from a grant's cursor on carries.
#[derive(Serialize, Deserialize)]
pub enum GrantedKeys {
    /// Key IDs with their base keys, from an incarnation without external distributors.
    Epochs(Vec<(u64, Zeroizing<Vec<u8>>)>),
    /// Shares. Those of the embedded distributor are the generation secrets themselves.
    Shares(Vec<(ShareLabel, SecretKey)>),
}

impl GrantedKeys {
    /// Returns the epochs in a grant of the embedded distributor.
    pub fn list_epochs(&self) -> Vec<Epoch> {
        match self {
            Self::Epochs(keys) => {
                keys.iter().map(|(key_id, key)| Epoch { key_id: *key_id, base_key: BaseKey::new(key) }).collect()
            }
            Self::Shares(secrets) => {
                secrets.iter().map(|(label, secret)| Epoch::from_generation(label.generation, &**secret)).collect()
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum PublisherMessage {
    Response {
        nonce: u64,
        timestamp_ms: u64,
    },
    Evicted(Refusal),
    /// Asks for a challenge, as proof that the device still exists.
    Probe,
    /// Asks for a pong. Unlike a challenge, a pong cannot be a delayed signal of a device that has exited.
    Ping {
        nonce: u64,
    },
    QuestionState {
        nonce: u64,
        state: QuestionState,
    },
}

/// Returns the Noise prologue, which binds a handshake to the protocol version, to `header` and to the cleartext
/// `issuer`. A relay that could replace the issuer could provoke a final refusal.
pub fn encode_prologue(header: &StreamHeader, issuer: &Signed<Credential>) -> Vec<u8> {
    [b"blindrelay broadcast 2", &codec::encode(&(header, issuer))[..]].concat()
}

/// Derives the leaf key from the session's secret for the direction from the viewer to the publisher.
pub fn derive_leaf_key(viewer_secret: &[u8; 32]) -> SecretKey {
    derive_secret(viewer_secret, "blindrelay leaf key")
}

/// Returns the bytes that a commitment signs.
pub fn encode_commitment(
    scope: Scope,
    generation: u64,
    label: Option<ShareLabel>,
    secret: &[u8; 16],
) -> Zeroizing<Vec<u8>> {
    let numbers = [scope.incarnation.to_be_bytes(), generation.to_be_bytes()];
    Zeroizing::new([&scope.stream.0, numbers.as_flattened(), &codec::encode(&label), secret].concat())
}
