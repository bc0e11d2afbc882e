//! The signals between the two parties of a call.

use std::ops::Range;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{ExchangeKey, InviteId, Signature, codec};
use serde::{Deserialize, Serialize};

/// The signature context of a listener's refusal.
pub const REFUSAL_CONTEXT: &str = "blindrelay call refusal";

/// Why a call ended or was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
pub enum CallEnd {
    /// Either party hung up.
    #[error("the call was hung up")]
    HungUp,
    /// The listener was in another call for 3 s.
    #[error("the line is busy")]
    Busy,
    /// The listener has removed the invite.
    #[error("the invite was revoked")]
    Revoked,
    /// The invite has expired.
    #[error("the invite has expired")]
    Expired,
    /// The caller was silent for 2 s, and another one connected.
    #[error("the connection was interrupted, and another call took the line")]
    Replaced,
    /// The listener has not heard the caller for 15 s.
    #[error("the caller stopped responding")]
    TimedOut,
    /// The listener has no record of the invite. It was removed before the listener started, or the listener has
    /// another list of invites.
    #[error("the reporter's device does not list this invite")]
    UnknownInvite,
    /// The listener declined the call.
    #[error("the call was declined")]
    Declined,
    /// The call rang for 60 s.
    #[error("the call was not answered")]
    Unanswered,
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

/// The listener's decision on a session. Every message repeats it, so it needs no acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The session is not the listener's call: it is unconfirmed, or another call holds the line.
    Busy,
    Ringing,
    Accepted,
}

#[derive(Serialize, Deserialize)]
pub struct Message {
    /// The sender's clock, as in its frames.
    pub timestamp_ms: u64,
    /// The generation with which the sender seals frames.
    pub generation: u64,
    /// The listener's decision, as the sender knows it.
    pub answer: Answer,
    pub receipt: Receipt,
    pub body: Body,
}

/// The XOR of the last bytes of some frames' authentication tags, or of the hashes of some segments.
pub type Checksum = [u8; 4];

pub fn combine_checksums(first: Checksum, second: Checksum) -> Checksum {
    std::array::from_fn(|index| first[index] ^ second[index])
}

/// What a party has received of its peer's live frames in one session.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// The successor of the last accepted frame's index.
    pub received_count: u64,
    /// How many of the lower indexes were not accepted.
    pub skipped_count: u64,
    /// Of the accepted frames. It tells those of a restored memory snapshot from its original's with the same counters.
    pub checksum: Checksum,
}

/// What a party has of its peer's newest stream of segments.
#[derive(Default, Serialize, Deserialize)]
pub struct TransferReceipt {
    pub stream_id: Option<u32>,
    /// Every segment with a lower index has arrived.
    pub next_index: u64,
    /// Of those segments. It tells the ones of a restored memory snapshot from its original's with the same indexes.
    pub checksum: Checksum,
    /// Later segments that have arrived, ascending. Some may be left out, but not the last.
    pub later_ranges: Vec<Range<u64>>,
    /// How many of the stream's frames the application has read.
    pub read_count: u64,
    /// How long ago the newest segment arrived.
    pub delay_ms: u16,
}

impl TransferReceipt {
    pub fn contains(&self, index: u64) -> bool {
        index < self.next_index || self.later_ranges.iter().any(|range| range.contains(&index))
    }
}

/// A party's state of the reliable frames of both directions.
#[derive(Serialize, Deserialize)]
pub struct TransferStatus {
    /// How many reliable frames it has accepted from its application.
    pub accepted_count: u64,
    /// How many of those belong to a caller's earlier calls.
    pub call_start_count: u64,
    /// It accepts no lower counter in this session, so a segment that was sealed under one and is not in `receipt` is lost.
    pub next_counter: u64,
    pub receipt: TransferReceipt,
}

/// A party's final counts of a session that has ended.
#[derive(Serialize, Deserialize)]
pub struct SessionSummary {
    pub incarnation: u64,
    pub sent_count: u64,
    pub receipt: Receipt,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    /// Confirms the session and the sender's generation, and asks for the peer's clock.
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
    /// The sender has sealed its last frame, and `sent_count` live frames in all.
    End {
        reason: CallEnd,
        sent_count: u64,
        stage: EndStage,
    },
    Path(PathProposal),
    /// Follows a stall of the sender that ended at `timestamp_ms`.
    CountRequest {
        timestamp_ms: u64,
    },
    /// How many of the requester's frames before `timestamp_ms` were accepted or skipped.
    CountReport {
        timestamp_ms: u64,
        received_count: u64,
    },
    /// The call's newest ended sessions. With `needs_reply`, the sender lacks the peer's.
    Summary {
        sessions: Vec<SessionSummary>,
        needs_reply: bool,
    },
    /// The sender's state of the reliable frames.
    Transfer(TransferStatus),
    /// The sender's reliable frames were last sealed in the session `incarnation`.
    ResumptionRequest {
        incarnation: u64,
    },
    /// States whether that session belongs to the sender's current call.
    Resumption {
        is_same_call: bool,
        status: TransferStatus,
    },
}

/// How far the sender of [`Body::End`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndStage {
    /// It waits for the peer's last frames.
    Draining,
    /// It has the peer's last frame.
    Drained,
    /// It accepts no more frames and expects no answer.
    Closed,
}

/// Proves that the sender is at the end of the route on which this message travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathProposal {
    /// The relay at which the sender expects to meet the peer, so that no other relay can redirect the proposal.
    /// `None` if the route may cross two relays.
    pub relay: Option<ExchangeKey>,
    /// Whether the sender now uses this path and asks the peer to follow. Otherwise the path is a standby.
    pub is_selected: bool,
}

pub fn compute_hello_id(invite: &InviteId, message: &[u8]) -> HelloId {
    truncate(&hash_parts("blindrelay call hello", &[&invite.0, message]))
}

/// Returns the bytes that a refusal signs.
pub fn encode_refusal(hello_id: &HelloId, reason: CallEnd) -> Vec<u8> {
    codec::encode(&(hello_id, reason))
}
