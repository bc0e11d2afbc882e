//! Observes the genuine frames that reach a receiver whole, whether or not it can decrypt them.

use std::sync::{Arc, Mutex};

use blindrelay_e2ee::audit::decode_sframe_header;
use blindrelay_proto::{Bundle, Instant, Track};
use blindrelay_transport::{Flow, Tap};

use super::lock;
use crate::tamper_mark::is_tampered;

/// Identifies a frame to both its cleartext header and the receiver that accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FrameId {
    /// The low bits of the SFrame counter.
    pub counter: u32,
    /// The low bits of the sender's timestamp.
    pub timestamp_ms: u32,
}

/// A frame that arrived.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub id: FrameId,
    pub incarnation: u64,
    pub track: Track,
}

/// The arrivals that the receiver's recorder has not processed yet.
pub(super) type ArrivalQueue = Arc<Mutex<Vec<Arrival>>>;

pub(super) struct ArrivalTap(pub ArrivalQueue);

impl Tap for ArrivalTap {
    fn observe(&mut self, _now: Instant, flow: Flow, payload: &[u8]) {
        let (Flow::Media, Ok(bundle)) = (flow, Bundle::decode(payload)) else { return };
        let arrivals = bundle.frames().filter(|(_, ciphertext)| !is_tampered(ciphertext)).filter_map(|frame| {
            let (header, ciphertext) = frame;
            let counter = decode_sframe_header(ciphertext)?.1;
            let id = FrameId { counter: counter as u32, timestamp_ms: header.timestamp_ms as u32 };
            Some(Arrival { id, incarnation: bundle.incarnation, track: header.track })
        });
        lock(&self.0).extend(arrivals);
    }
}
