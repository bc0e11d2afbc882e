//! A pause between attempts that triples while their cause lasts.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::VIEWER_STALL_TIMEOUT;

/// The pauses start over once their cause has been absent for this long.
pub(super) const QUIET_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Backoff {
    step_count: u32,
    pause_end: Instant,
    last_cause: Instant,
}

impl Backoff {
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.pause_end
    }

    pub fn has_paused(&self) -> bool {
        self.step_count > 0
    }

    /// Records that the reason for the attempts applies at `now`.
    pub fn record_cause(&mut self, now: Instant) {
        if now >= self.last_cause + QUIET_DURATION {
            *self = Self::default();
        }
        self.last_cause = now;
    }

    /// Starts the pauses over, and ends the current one by `pause_end`.
    pub fn reset(&mut self, pause_end: Instant) {
        (self.step_count, self.pause_end) = (0, self.pause_end.min(pause_end));
    }

    /// Starts a pause that is `added_count` steps longer than the last one, and at most `max_count` steps long.
    /// The steps last about 0.6, 2, 6, 17, 52 and 156 s.
    pub fn start_pause(&mut self, now: Instant, added_count: u32, max_count: u32) {
        self.step_count = (self.step_count + added_count).min(max_count);
        self.pause_end = now + VIEWER_STALL_TIMEOUT * 3u32.pow(self.step_count) / 3;
    }
}
