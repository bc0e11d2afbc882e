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

use crate::packet::{BASE_DATAGRAM_LENGTH, ConnectionId, PREFIX_LENGTH, PROTOCOL_VERSION, PacketType, decode_prefix};
use crate::{DropReason, Features, ResumptionProof};

/// The longest answer that a handshake response is certain to carry.
pub const MAX_ANSWER_LENGTH: usize = 520;
/// The same for a request with an extension.
pub const MAX_EXTENDED_ANSWER_LENGTH: usize = BASE_DATAGRAM_LENGTH - RESPONSE_OVERHEAD;
/// A relay of release 0.4.0 answers no longer request. Further bytes are the request's **extension**, and follow the
/// payload's other fields, where it ignores them.
const BASE_REQUEST_LENGTH: usize = 16;
/// A response is at most this many times as long as its initiation, whose source address may be forged.
const MAX_AMPLIFICATION: usize = 3;
/// The handshakes of an endpoint share this many copies in each attempt, which outlast a run of losses on its access
/// link. More would fill a narrow or overloaded path with responses.
const TOTAL_COPY_COUNT: usize = 4;
/// The most bytes of a response that are not its answer.
const RESPONSE_OVERHEAD: usize = 73;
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

/// Returns the payload of the first Noise message, with the extension of `request` if it has one.
fn encode_initiation_payload(features: Features, request: &[u8]) -> Vec<u8> {
    let (request, extension) = request.split_at(request.len().min(BASE_REQUEST_LENGTH));
    let payload = InitiationPayload { features, request };
    if extension.is_empty() { codec::encode(&payload) } else { codec::encode(&(payload, extension)) }
}

/// Returns the features and the whole request of the first Noise message's `payload`.
fn decode_initiation_payload(payload: &[u8]) -> Result<(Features, Vec<u8>), DropReason> {
    let (InitiationPayload { features, request }, later_fields) =
        codec::decode_prefix(payload).map_err(|_| DropReason::MalformedDatagram)?;
    let (extension, _): (&[u8], _) = codec::decode_prefix(later_fields).unwrap_or_default();
    Ok((features, [request, extension].concat()))
}

/// Returns the longest answer to `request`.
fn get_max_answer_length(request: &[u8]) -> usize {
    if request.len() > BASE_REQUEST_LENGTH { MAX_EXTENDED_ANSWER_LENGTH } else { MAX_ANSWER_LENGTH }
}

/// Returns the length to which an initiation with `request` is padded, which allows its longest answer.
fn get_padded_length(request: &[u8]) -> usize {
    if request.is_empty() {
        0
    } else {
        (get_max_answer_length(request) + RESPONSE_OVERHEAD).div_ceil(MAX_AMPLIFICATION)
    }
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
