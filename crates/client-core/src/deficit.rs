//! Detects a relay that delivers just enough frames to avoid the timeouts.

use blindrelay_proto::Instant;
use blindrelay_session::FailoverReason;
use blindrelay_transport::LinkId;

use crate::relay_connection::RelayConnection;

/// Each missing frame adds 1 to the deficit and each accepted frame subtracts this, so the deficit grows only while
/// less than a quarter of the frames arrive.
const FRAME_CREDIT: u64 = 3;
/// A relay is rejected above this deficit. One gap adds at most half of it, so that one outage rejects nothing.
const MAX_DEFICIT: u64 = 500;

/// How far the current link's deliveries are below a quarter of the sender's frames.
#[derive(Default)]
pub struct FrameDeficit {
    link: Option<LinkId>,
    frame_count: u64,
}

impl FrameDeficit {
    /// Records a frame that followed a gap of `missing_count`, and rejects `link` if its deficit is too large and
    /// `connection` knows another relay.
    pub fn record_frame(
        &mut self,
        now: Instant,
        missing_count: Option<u64>,
        link: Option<LinkId>,
        connection: &mut RelayConnection,
    ) {
        let previous_count = if self.link == link { self.frame_count } else { 0 };
        let added_count = missing_count.unwrap_or(0).min(MAX_DEFICIT / 2);
        *self = Self { link, frame_count: (previous_count + added_count).saturating_sub(FRAME_CREDIT) };
        if self.frame_count > MAX_DEFICIT
            && connection.selector.get_candidate_count() > 1
            && let Some(link) = self.link.take()
        {
            connection.endpoint.counters_mut().increment("relay_withheld_frames");
            connection.reject(now, link, FailoverReason::WithheldFrames);
        }
    }
}
