//! Takes a sender's frames from its source under the backpressure and the frame expiry that the SDK applies.

use std::time::Duration;

use blindrelay_client::node::driver::{Driven, MAX_LIVE_FRAME_AGE, accepts_live_input, is_live_frame_expired};
use blindrelay_e2ee::Frame;
use blindrelay_proto::{Counters, Now};
use smallvec::SmallVec;

use crate::media::MediaSource;
use crate::record::RunTime;

#[derive(Default)]
pub struct LiveInput {
    /// Whether the source's next frame waits for the node's backlog.
    is_blocked: bool,
    pub counters: Counters,
}

impl LiveInput {
    /// Returns the next frames of `source` that `node` accepts, and drops those that have expired. `time` is the time of
    /// the run, and `now` that of the node's clock.
    pub fn poll_frames(
        &mut self,
        source: &mut MediaSource,
        time: RunTime,
        node: &impl Driven,
        now: Now,
    ) -> Option<SmallVec<[Frame; 1]>> {
        self.is_blocked = false;
        loop {
            let capture_time = source.poll_timeout().filter(|capture_time| *capture_time <= time)?;
            if !is_live_frame_expired(time - capture_time) {
                self.is_blocked = !accepts_live_input(node, now);
                return if self.is_blocked { None } else { source.poll_renditions(time) };
            }
            let frames = source.poll_renditions(time)?;
            source.handle_refusal(&frames[0]);
            self.counters.increment("late_frame_dropped");
        }
    }

    /// Returns when the next frame of `source` is captured, or expires if it is blocked.
    pub fn poll_timeout(&self, source: &MediaSource) -> Option<RunTime> {
        let delay = if self.is_blocked { MAX_LIVE_FRAME_AGE + Duration::from_micros(1) } else { Duration::ZERO };
        source.poll_timeout().map(|capture_time| capture_time + delay)
    }
}
