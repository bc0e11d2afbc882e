//! Bounds the age of a sender's timestamps without synchronized clocks (I7).

use std::time::Duration;

use blindrelay_proto::Instant;

/// The two clocks' rates are assumed to differ by at most one part in this many.
const DRIFT_DIVISOR: i128 = 1000;

/// The fact that the sender's clock read `timestamp_ms` no earlier than the local instant `sent_at`.
///
/// `sent_at` is the first send of a challenge that the sender answered, so a delay only makes ages look greater.
pub struct Anchor {
    window: Duration,
    sent_at: Instant,
    timestamp_ms: u64,
    next_challenge: Instant,
    is_loose: bool,
}

impl Anchor {
    pub fn new(now: Instant, window: Duration, sent_at: Instant, timestamp_ms: u64) -> Self {
        Self { window, sent_at, timestamp_ms, next_challenge: now + window / 4, is_loose: false }
    }

    /// Returns an upper bound on the age of `timestamp_ms` in microseconds. It is negative only if the clocks' rates
    /// differ by more than is assumed.
    fn bound_age(&self, now: Instant, timestamp_ms: u64) -> i128 {
        let elapsed = (i128::from(timestamp_ms) - i128::from(self.timestamp_ms)) * 1000;
        // Timestamps are rounded down to a millisecond.
        let margin = elapsed.abs() / DRIFT_DIVISOR + 1000;
        i128::from(now.as_micros()) - i128::from(self.sent_at.as_micros()) - elapsed + margin
    }

    /// Returns whether the authentic `timestamp_ms` is within the window, and notes a doubtful age.
    pub fn check_freshness(&mut self, now: Instant, timestamp_ms: u64) -> bool {
        let (age, window) = (self.bound_age(now, timestamp_ms), self.window.as_micros() as i128);
        self.is_loose = !(0..=window / 4).contains(&age);
        age <= window
    }

    /// Adopts the answer to a challenge that was sent at `sent_at`, if it gives a tighter bound or refutes this one.
    pub fn tighten(&mut self, now: Instant, sent_at: Instant, timestamp_ms: u64) {
        if !(0..=(now - sent_at).as_micros() as i128).contains(&self.bound_age(now, timestamp_ms)) {
            self.sent_at = sent_at;
            self.timestamp_ms = timestamp_ms;
        }
    }

    /// Returns when to challenge the sender again: after a doubtful age, at most four times in a window.
    pub fn get_challenge_deadline(&self) -> Option<Instant> {
        self.is_loose.then_some(self.next_challenge)
    }

    /// Returns whether a challenge is due, and if so counts it as sent.
    pub fn poll_challenge(&mut self, now: Instant) -> bool {
        let is_due = self.get_challenge_deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            self.is_loose = false;
            self.next_challenge = now + self.window / 4;
        }
        is_due
    }
}
