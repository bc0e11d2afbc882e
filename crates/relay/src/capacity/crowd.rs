//! Detects the viewers of a failed relay by the rate at which they resume, before they have made the worker late.
//!
//! Once batches are late, every viewer pings, and the answers make them later still. See `journal/last-relay.md`.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::Limits;

/// About the time over which the viewers of a dead relay arrive.
const TIME_CONSTANT: Duration = Duration::from_millis(250);
/// Resumptions are a **crowd** if they take more of the thread than this, which a busy one has to spare.
const MIN_THREAD_SHARE: f64 = 0.2;
/// The backlog that a crowd leaves adds to the lateness of the next two keyframes.
const BACKLOG_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct CrowdDetector {
    /// The resumptions, exponentially decayed until `last_resumption`.
    count: f64,
    last_resumption: Instant,
    backlog_end: Instant,
    /// [`Limits::catch_up_limit`] from before the crowd, whose feeds state their demand only after their first batches.
    catch_up_limit: usize,
}

impl CrowdDetector {
    /// Records a resumption at a worker with `limits`, and returns whether it is part of a crowd.
    pub fn record_resumption(&mut self, now: Instant, limits: &Limits) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_resumption, now);
        self.count = self.count * (-elapsed.div_duration_f64(TIME_CONSTANT)).exp() + 1.0;
        if !self.has_backlog(now) {
            self.catch_up_limit = limits.catch_up_limit;
        }
        let is_crowd = self.count * limits.join_duration.div_duration_f64(TIME_CONSTANT) > MIN_THREAD_SHARE;
        if is_crowd {
            self.backlog_end = now + BACKLOG_DURATION;
        }
        is_crowd
    }

    /// Returns whether the worker may still be working off a crowd.
    pub fn has_backlog(&self, now: Instant) -> bool {
        now < self.backlog_end
    }

    /// Returns whether a worker with `viewer_count` viewers has the time for the video that the crowd has missed.
    pub fn can_catch_up(&self, viewer_count: usize) -> bool {
        viewer_count <= self.catch_up_limit
    }
}
