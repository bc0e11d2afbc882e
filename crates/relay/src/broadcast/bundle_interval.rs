//! Asks the publishers of small streams for longer bundles when a worker has many streams.
//!
//! Each bundle costs a signature check, which is as much as sending it to about ten viewers.

use std::time::Duration;

use blindrelay_proto::timeouts::{BUNDLE_INTERVAL, MAX_REQUESTED_BUNDLE_INTERVAL};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::Message;
use blindrelay_transport::Endpoint;

use super::Broadcast;
use crate::admission::PeerRole;

/// Each such number of broadcasts adds one `BUNDLE_INTERVAL`, which bounds a worker's checks to about 3,000 a second.
const STEP_STREAM_COUNT: usize = 120;
/// A stream with more viewers and neighbors than this keeps its short bundles.
const MAX_SMALL_PEER_COUNT: usize = 16;

/// Returns the bundle interval for the small streams of a worker that has `broadcast_count` broadcasts.
pub fn get_small_stream_interval(broadcast_count: usize) -> Duration {
    (BUNDLE_INTERVAL * (broadcast_count / STEP_STREAM_COUNT) as u32).min(MAX_REQUESTED_BUNDLE_INTERVAL)
}

impl Broadcast {
    pub fn get_viewer_count(&self) -> usize {
        self.audience.len()
    }

    /// Returns whether the stream itself costs the worker more than its peers do.
    pub fn is_small(&self) -> bool {
        self.audience.len() + self.neighbors.len() <= MAX_SMALL_PEER_COUNT
    }

    /// Asks a directly connected publisher for `small_stream_interval` if this stream is small, and otherwise for none.
    /// A standby relay asks too, so that a failover starts with the long interval.
    pub fn request_bundle_interval(&mut self, small_stream_interval: Duration, endpoint: &mut Endpoint) {
        let is_small = self.is_small();
        let interval_ms = if is_small { small_stream_interval.as_millis() as u16 } else { 0 };
        self.parents.set_relaxed(is_small && small_stream_interval > BUNDLE_INTERVAL);
        for (link, neighbor) in self.neighbors.iter_mut().filter(|(_, neighbor)| neighbor.role == PeerRole::Publisher) {
            // A publisher takes the request only once it has an incarnation.
            if neighbor.offer.is_some() && neighbor.bundle_interval_ms != interval_ms {
                neighbor.bundle_interval_ms = interval_ms;
                endpoint.send(*link, &Message::SetBundleInterval { interval_ms });
            }
        }
    }
}

#[test]
fn only_a_worker_with_many_broadcasts_lengthens_their_bundles() {
    let intervals_ms = [1, 100, 250, 10_000].map(|count| get_small_stream_interval(count).as_millis());
    assert_eq!(intervals_ms, [0, 0, 80, 160]);
}
