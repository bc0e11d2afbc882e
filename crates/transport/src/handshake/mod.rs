//! The link handshake: Noise NK, with cookies and rate limits at the responder.

mod initiator;
mod responder;

use serde::{Deserialize, Serialize};

pub(crate) use initiator::Initiator;
pub(crate) use responder::{Responder, Verdict};

use crate::packet::{ConnectionId, PROTOCOL_VERSION};

type Cookie = [u8; 16];

/// The body of an initiation packet.
#[derive(Serialize, Deserialize)]
pub(crate) struct Initiation<'a> {
    pub version: u8,
    pub initiator_id: ConnectionId,
    /// Zeros until the responder has sent one.
    pub cookie: Cookie,
    pub noise_message: &'a [u8],
}

/// The payload of the second Noise message.
#[derive(Serialize, Deserialize)]
struct ResponsePayload {
    responder_id: ConnectionId,
    load: u32,
}

/// Binds the cleartext fields of the initiation to the handshake.
fn encode_prologue(initiator_id: ConnectionId) -> Vec<u8> {
    [b"blindrelay link", &[PROTOCOL_VERSION, initiator_id.steering][..], &initiator_id.token].concat()
}
