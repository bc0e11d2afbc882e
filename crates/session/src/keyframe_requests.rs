//! Coalesces keyframe requests, so that their rate at the publisher does not depend on the audience.

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{KEYFRAME_REQUEST_INTERVAL, MAX_KEYFRAME_AGE};
use blindrelay_transport::{Endpoint, Features, LinkId};

use crate::message::{Message, MessageEndpoint};

/// The need of a viewer, or of all subscribers of a relay, for a keyframe.
///
/// It has no timer, because its owner runs at every bundle, and a stream without bundles has no keyframes either.
#[derive(Default)]
pub struct KeyframeRequests {
    is_pending: bool,
    next_send: Instant,
}

impl KeyframeRequests {
    /// Records that somebody cannot decode the video until the next keyframe.
    pub fn record_request(&mut self) {
        self.is_pending = true;
    }

    /// Records a keyframe, which answers all requests so far. The publisher adds none within `MAX_KEYFRAME_AGE`.
    pub fn record_keyframe(&mut self, now: Instant) {
        *self = Self { is_pending: false, next_send: now + MAX_KEYFRAME_AGE };
    }

    /// Sends one request for all recorded ones on `source_link`, which leads to the publisher, if that is due.
    pub fn send_due_request(&mut self, now: Instant, source_link: Option<LinkId>, endpoint: &mut Endpoint) {
        if self.is_pending
            && now >= self.next_send
            && let Some(link) = source_link.filter(|link| endpoint.has_feature(*link, Features::KEYFRAME_REQUESTS))
        {
            *self = Self { is_pending: false, next_send: now + KEYFRAME_REQUEST_INTERVAL };
            endpoint.send(link, &Message::KeyframeRequest);
        }
    }
}
