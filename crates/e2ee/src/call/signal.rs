//! The signals between the two parties of a call.

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{ExchangeKey, InviteId, Signature, codec};
use serde::{Deserialize, Serialize};

/// The signature context of a listener's refusal.
pub const REFUSAL_CONTEXT: &str = "blindrelay call refusal";

/// Why a call ended or was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallEnd {
    /// Either party hung up.
    #[error("the call was hung up")]
    HungUp,
    /// The listener is in a call on another invite.
    #[error("the line is busy")]
    Busy,
    /// The listener does not know the invite.
    #[error("the invite was revoked")]
    Revoked,
    /// The invite has expired.
    #[error("the invite has expired")]
    Expired,
    /// Another caller connected with the same invite.
    #[error("the invite is in use on another device")]
    Replaced,
    /// The listener has not heard the caller for 15 s.
    #[error("the caller stopped responding")]
    TimedOut,
}

/// A truncated hash of an invite ID and a first handshake message.
pub type HelloId = [u8; 16];

#[derive(Serialize, Deserialize)]
pub enum CallSignal<'a> {
    /// The caller's Noise message.
    Hello {
        invite: InviteId,
        #[serde(with = "serde_bytes")]
        handshake: &'a [u8],
    },
    /// The listener's Noise message.
    Reply {
        hello_id: HelloId,
        #[serde(with = "serde_bytes")]
        handshake: &'a [u8],
    },
    /// It is signed, because a listener has no pre-shared key for a revoked invite.
    Refusal { hello_id: HelloId, reason: CallEnd, signature: Signature },
    /// A sealed [`Message`].
    Session(#[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Serialize, Deserialize)]
pub struct Message {
    /// The sender's clock, as in its frames.
    pub timestamp_ms: u64,
    /// The generation with which the sender seals frames.
    pub generation: u64,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    /// Confirms the session, its path and the sender's generation, and asks for the peer's clock.
    Challenge,
    Response {
        challenge_timestamp_ms: u64,
    },
    KeepAlive,
    KeyframeRequest,
    /// The caller's or the listener's half of the Diffie-Hellman exchange for `generation`.
    Renewal {
        generation: u64,
        key: ExchangeKey,
    },
    End(CallEnd),
}

pub fn compute_hello_id(invite: &InviteId, message: &[u8]) -> HelloId {
    truncate(&hash_parts("blindrelay call hello", &[&invite.0, message]))
}

/// Returns the Noise prologue, which binds a handshake to the protocol version and to `invite`.
pub fn encode_prologue(invite: &InviteId) -> Vec<u8> {
    [&b"blindrelay call 1"[..], &invite.0].concat()
}

/// Returns the bytes that a refusal signs.
pub fn encode_refusal(hello_id: &HelloId, reason: CallEnd) -> Vec<u8> {
    codec::encode(&(hello_id, reason))
}
