//! A hook beneath link encryption, for inspecting a node's traffic and injecting faults in tests.

use blindrelay_proto::Instant;
use bytes::Bytes;

use crate::{Flow, LinkId};

/// Sees and may replace the messages of an [`Endpoint`](crate::Endpoint). No production node installs one.
pub trait Tap: Send {
    /// Called with every message that the endpoint receives.
    fn observe(&mut self, _now: Instant, _flow: Flow, _payload: &[u8]) {}

    /// Returns whether outgoing messages pass through [`rewrite`](Self::rewrite).
    fn is_rewriting(&self, _now: Instant) -> bool {
        false
    }

    /// Returns the messages to send on `link` instead of `payload`.
    fn rewrite(&mut self, _now: Instant, _link: LinkId, _flow: Flow, payload: Bytes) -> Vec<Bytes> {
        vec![payload]
    }
}
