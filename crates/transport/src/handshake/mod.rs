//! The link handshake: Noise NK, with cookies and rate limits at the responder.

mod initiator;
mod queue;
mod responder;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use blindrelay_proto::codec;
use serde::{Deserialize, Serialize};

pub(crate) use initiator::Initiator;
pub use initiator::RetryPolicy;
pub(crate) use responder::{Responder, Verdict};

use crate::packet::{ConnectionId, PREFIX_LENGTH, PROTOCOL_VERSION, PacketType, decode_prefix};
use crate::{DropReason, Features, ResumptionProof};

/// The longest answer that a handshake response is certain to carry.
pub const MAX_ANSWER_LENGTH: usize = 520;
/// A response is at most this many times as long as its initiation, whose source address may be forged.
const MAX_AMPLIFICATION: usize = 3;
/// The handshakes of an endpoint share this many copies in each attempt, which outlast a run of losses on its access
/// link. More would fill a narrow or overloaded path with responses.
const TOTAL_COPY_COUNT: usize = 4;
/// The most bytes of a response that are not its answer.
const RESPONSE_OVERHEAD: usize = 73;
/// An initiation with a request is padded to this length, which allows an answer of `MAX_ANSWER_LENGTH`.
const PADDED_INITIATION_LENGTH: usize = (MAX_ANSWER_LENGTH + RESPONSE_OVERHEAD).div_ceil(MAX_AMPLIFICATION);
/// A capacity refusal repeats this many bytes of the initiator's ephemeral key, so only an observer can forge one.
const REFUSAL_ECHO_LENGTH: usize = 12;

type Cookie = [u8; 16];

/// What a capacity refusal states about when and where to try again. It is not authenticated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusalHint {
    /// The version of the responder's manifest, which may list more relays than the initiator's.
    pub manifest_version: u32,
    /// The steering byte of a worker of the same relay that has a free slot.
    pub steering: Option<u8>,
    /// The initiator starts no other handshake with this relay for this long.
    pub retry_after_ms: u16,
}

/// The body of an initiation packet, before its padding. Every version starts with the first two fields.
#[derive(Serialize, Deserialize)]
pub(crate) struct Initiation<'a> {
    pub version: u8,
    pub initiator_id: ConnectionId,
    /// Zeros until the responder has sent one.
    pub cookie: Cookie,
    /// Whether the initiator is a viewer, which a busy responder serves after servers, publishers and calls.
    pub is_viewer: bool,
    /// Whether that viewer prefers the relays of another zone.
    pub is_remote: bool,
    /// Shows that another relay has served that viewer. It is bound to the ephemeral key that starts `noise_message`.
    pub resumption: Option<ResumptionProof>,
    pub noise_message: &'a [u8],
}

/// The payload of the first Noise message. It has no forward secrecy, and can be replayed.
#[derive(Serialize, Deserialize)]
struct InitiationPayload<'a> {
    /// All that the initiator supports.
    features: Features,
    request: &'a [u8],
}

/// The payload of the second Noise message. In both payloads, a reader ignores bytes after the known fields.
#[derive(Serialize, Deserialize)]
struct ResponsePayload<'a> {
    responder_id: ConnectionId,
    /// The features of the link.
    features: Features,
    load: u32,
    answer: &'a [u8],
}

/// Returns whether `datagram` starts the handshake of a viewer, which any worker of a relay can answer.
pub fn is_viewer_initiation(datagram: &[u8]) -> bool {
    matches!(decode_prefix(datagram), Some((PacketType::Initiation, _)))
        && matches!(codec::decode_prefix(&datagram[PREFIX_LENGTH..]), Ok((Initiation { is_viewer: true, .. }, _)))
}

/// Returns the protocol versions that the `body` of a version refusal names.
pub(crate) fn decode_version_refusal(body: &[u8]) -> Result<RangeInclusive<u8>, DropReason> {
    let [lowest, highest] = *body.first_chunk().ok_or(DropReason::MalformedDatagram)?;
    Ok(lowest..=highest)
}

/// Binds the cleartext fields of the initiation to the handshake.
fn encode_prologue(initiator_id: ConnectionId) -> Vec<u8> {
    [b"blindrelay link", &[PROTOCOL_VERSION, initiator_id.steering][..], &initiator_id.token].concat()
}
