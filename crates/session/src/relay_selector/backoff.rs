//! A pause between attempts that grows while their cause lasts.

use std::time::Duration;

use blindrelay_proto::Instant;

const MIN_PAUSE: Duration = Duration::from_millis(700);
const PAUSE_FACTOR: u32 = 3;
/// The pauses start over once their cause has been absent for this long.
const QUIET_DURATION: Duration = Duration::from_secs(10);

pub(super) struct Backoff {
    max_pause: Duration,
    pause: Duration,
    pause_end: Instant,
    last_cause: Instant,
}

impl Backoff {
    pub fn new(max_pause: Duration) -> Self {
        Self { max_pause, pause: Duration::ZERO, pause_end: Instant::ZERO, last_cause: Instant::ZERO }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.pause_end
    }

    /// Records that the reason for the attempts applies at `now`.
    pub fn record_cause(&mut self, now: Instant) {
        if now >= self.last_cause + QUIET_DURATION {
            *self = Self::new(self.max_pause);
        }
        self.last_cause = now;
    }

    /// Starts the pauses over, because their reason has ended. The current one lasts at most `max_pause` in all.
    pub fn reset(&mut self, max_pause: Duration) {
        self.limit_pause(max_pause);
        self.pause = Duration::ZERO;
    }

    /// Shortens the current pause to `max_pause` in all.
    pub fn limit_pause(&mut self, max_pause: Duration) {
        self.pause_end = self.pause_end - self.pause.saturating_sub(max_pause);
        self.pause = self.pause.min(max_pause);
    }

    /// Starts a pause that is longer than the last one, and at least `min_pause`.
    pub fn start_pause(&mut self, now: Instant, min_pause: Duration) {
        self.pause = (self.pause * PAUSE_FACTOR).max(MIN_PAUSE).max(min_pause).min(self.max_pause);
        self.pause_end = now + self.pause;
    }
}
