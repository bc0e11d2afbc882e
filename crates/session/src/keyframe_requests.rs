//! Coalesces keyframe requests, so that their rate at the encoder does not depend on the audience.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{KEYFRAME_REQUEST_INTERVAL, MAX_KEYFRAME_AGE, MIN_KEYFRAME_AGE};
use blindrelay_transport::{Endpoint, Features, LinkId};

use crate::message::{Message, MessageEndpoint};

/// A broadcast's encoder gets one request for each such interval before `MAX_KEYFRAME_AGE`, and this many in a burst.
const EARLY_REQUEST_INTERVAL: Duration = Duration::from_secs(10);
const MAX_EARLY_REQUEST_COUNT: u32 = 4;

/// The need of a viewer, or of all subscribers of a relay or sender, for a keyframe.
///
/// It has no timer, because its owner runs at every bundle, and a stream without bundles has no keyframes either.
#[derive(Default)]
pub struct KeyframeRequests {
    is_pending: bool,
    next_send: Instant,
    last_keyframe: Instant,
    /// When the token bucket of early requests is full again.
    refill_time: Instant,
}

impl KeyframeRequests {
    /// Records that somebody cannot decode the video until the next keyframe.
    pub fn record_request(&mut self) {
        self.is_pending = true;
    }

    /// Records a keyframe, which answers all requests so far.
    pub fn record_keyframe(&mut self, now: Instant) {
        (self.is_pending, self.next_send, self.last_keyframe) = (false, now + MIN_KEYFRAME_AGE, now);
    }

    /// Returns whether one request for all recorded ones is due.
    pub fn poll_request(&mut self, now: Instant) -> bool {
        let is_due = self.is_pending && now >= self.next_send;
        if is_due {
            (self.is_pending, self.next_send) = (false, now + KEYFRAME_REQUEST_INTERVAL);
        }
        is_due
    }

    /// Like [`poll_request`](Self::poll_request) for a broadcast's encoder, whose bitrate no viewer may raise much.
    pub fn poll_limited_request(&mut self, now: Instant) -> bool {
        let is_early = now <= self.last_keyframe + MAX_KEYFRAME_AGE;
        let refill_time = self.refill_time.max(now) + EARLY_REQUEST_INTERVAL;
        let has_token = refill_time <= now + EARLY_REQUEST_INTERVAL * MAX_EARLY_REQUEST_COUNT;
        let is_due = (has_token || !is_early) && self.poll_request(now);
        if is_due && is_early {
            self.refill_time = refill_time;
        }
        is_due
    }

    /// Sends the request on `source_link`, which leads to the encoder, if it is due.
    pub fn send_due_request(&mut self, now: Instant, source_link: Option<LinkId>, endpoint: &mut Endpoint) {
        if self.is_pending
            && let Some(link) = source_link.filter(|link| endpoint.has_feature(*link, Features::KEYFRAME_REQUESTS))
            && self.poll_request(now)
        {
            endpoint.send(link, &Message::KeyframeRequest);
        }
    }
}

#[test]
fn continuous_requests_get_four_early_keyframes_and_then_one_in_10_s() {
    let mut requests = KeyframeRequests::default();
    let mut times_ms = vec![10_000];
    requests.record_keyframe(Instant::from_micros(10_000_000));
    for time_ms in (10_000..110_000).step_by(10) {
        let now = Instant::from_micros(time_ms * 1000);
        requests.record_request();
        if requests.poll_limited_request(now) {
            requests.record_keyframe(now);
            times_ms.push(time_ms);
        }
    }
    let intervals_ms: Vec<_> = times_ms.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert_eq!(intervals_ms[..5], [500, 500, 500, 500, 2210]);
    assert_eq!(intervals_ms.iter().filter(|interval_ms| **interval_ms <= 2200).count(), 4 + 9);
}
