//! Bounds the age of a sender's timestamps without synchronized clocks (I7).
//!
//! A slow clock at the receiver looks exactly like a relay that falls behind. So the bound assumes the worst rate of
//! both clocks, loosens as time passes, and is tightened by the next challenge.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::time::{MAX_CLOCK_RATE, MIN_CLOCK_RATE};

/// The fact that the sender's clock read `timestamp_ms` no earlier than the local instant `sent_at`.
///
/// `sent_at` is the first send of a challenge that the sender answered, so a delay only makes ages look greater.
pub struct Anchor {
    window: Duration,
    /// A greater bound calls for a challenge.
    challenge_age: Duration,
    sent_at: Instant,
    timestamp_ms: u64,
    next_challenge: Instant,
    is_loose: bool,
}

impl Anchor {
    pub fn new(now: Instant, window: Duration, challenge_age: Duration, sent_at: Instant, timestamp_ms: u64) -> Self {
        Self { window, challenge_age, sent_at, timestamp_ms, next_challenge: now + window / 4, is_loose: false }
    }

    /// Returns the seconds from the anchor to `timestamp_ms` on the sender's clock, at least.
    fn get_sender_elapsed(&self, timestamp_ms: u64) -> f64 {
        // Timestamps are rounded down to a millisecond.
        (i128::from(timestamp_ms) - i128::from(self.timestamp_ms) - 1) as f64 / 1000.0
    }

    /// Returns an upper bound on the true age of `timestamp_ms` in seconds. It is negative only if a clock's rate is
    /// beyond the assumed limits.
    fn bound_age(&self, now: Instant, timestamp_ms: u64) -> f64 {
        let sender_elapsed = self.get_sender_elapsed(timestamp_ms);
        let sender_rate = if sender_elapsed < 0.0 { MIN_CLOCK_RATE } else { MAX_CLOCK_RATE };
        (now - self.sent_at).as_secs_f64() / MIN_CLOCK_RATE - sender_elapsed / sender_rate
    }

    /// Returns whether `timestamp_ms` is within the window.
    pub fn is_fresh(&self, now: Instant, timestamp_ms: u64) -> bool {
        self.bound_age(now, timestamp_ms) <= self.window.as_secs_f64()
    }

    /// Returns when `timestamp_ms` leaves the window, or `now` if it has. It assumes equal clock rates, because their margin
    /// grows to most of a window before the next challenge, which cannot lengthen an expiry that was returned.
    pub fn get_expiry(&self, now: Instant, timestamp_ms: u64) -> Instant {
        let window_s = self.window.as_secs_f64();
        let age_s = (now - self.sent_at).as_secs_f64() - self.get_sender_elapsed(timestamp_ms);
        now + Duration::from_secs_f64((window_s - age_s).clamp(0.0, window_s))
    }

    /// Returns whether the bound on the age of `timestamp_ms` calls for a challenge.
    pub fn is_bound_loose(&self, now: Instant, timestamp_ms: u64) -> bool {
        !(0.0..=self.challenge_age.as_secs_f64()).contains(&self.bound_age(now, timestamp_ms))
    }

    /// Returns whether the authentic `timestamp_ms` is within the window, and notes a loose bound.
    pub fn check_freshness(&mut self, now: Instant, timestamp_ms: u64) -> bool {
        let age = self.bound_age(now, timestamp_ms);
        self.is_loose = self.is_bound_loose(now, timestamp_ms);
        age <= self.window.as_secs_f64()
    }

    /// Returns whether `timestamp_ms` is outside the window only by what a challenge may remove: the margin for clock
    /// rates, and `request_delay`, for which the anchor's request may have waited.
    pub fn is_doubtful(&self, now: Instant, timestamp_ms: u64, request_delay: Duration) -> bool {
        let nominal_age = (now - (self.sent_at + request_delay)).as_secs_f64() - self.get_sender_elapsed(timestamp_ms);
        (nominal_age / MIN_CLOCK_RATE..self.bound_age(now, timestamp_ms)).contains(&self.window.as_secs_f64())
    }

    /// Adopts the answer to a challenge that was sent at `sent_at`, if it gives a tighter bound or refutes this one.
    pub fn tighten(&mut self, now: Instant, sent_at: Instant, timestamp_ms: u64) {
        let answer = Self { sent_at, timestamp_ms, ..*self };
        if !(0.0..=answer.bound_age(now, timestamp_ms)).contains(&self.bound_age(now, timestamp_ms)) {
            *self = answer;
        }
    }

    /// Returns when to challenge the sender again: after a loose bound, at most four times in a window.
    pub fn get_challenge_deadline(&self) -> Option<Instant> {
        self.is_loose.then_some(self.next_challenge)
    }

    /// Returns whether a challenge is due, and if so counts it as sent.
    pub fn poll_challenge(&mut self, now: Instant) -> bool {
        self.is_loose && self.try_challenge(now)
    }

    /// Returns whether the rate limit permits a challenge, and if so counts it as sent.
    pub fn try_challenge(&mut self, now: Instant) -> bool {
        let is_permitted = self.next_challenge <= now;
        if is_permitted {
            self.is_loose = false;
            self.next_challenge = now + self.window / 4;
        }
        is_permitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(10);

    #[test]
    fn no_timestamp_beyond_the_window_is_fresh_at_any_clock_rates() {
        const ANCHOR_TIME_S: f64 = 100.0;
        let rates = [MIN_CLOCK_RATE, 0.93, 1.0, 1.07, MAX_CLOCK_RATE];
        for (receiver_rate, sender_rate) in rates.into_iter().flat_map(|first| rates.map(|second| (first, second))) {
            let read_receiver_clock = |time_s: f64| Instant::from_micros((time_s * receiver_rate * 1e6) as u64);
            let read_sender_clock = |time_s: f64| (time_s * sender_rate * 1e3) as u64;
            let sent_at = read_receiver_clock(ANCHOR_TIME_S);
            let mut anchor = Anchor::new(sent_at, WINDOW, WINDOW / 2, sent_at, read_sender_clock(ANCHOR_TIME_S));
            for elapsed_s in [0.0, 1.0, 10.0, 30.0, 1000.0] {
                let now = read_receiver_clock(ANCHOR_TIME_S + elapsed_s);
                let timestamp_ms = read_sender_clock(ANCHOR_TIME_S + elapsed_s - 10.001);
                assert!(!anchor.check_freshness(now, timestamp_ms), "{receiver_rate} {sender_rate} {elapsed_s}");
            }
            assert!(anchor.check_freshness(sent_at, read_sender_clock(ANCHOR_TIME_S - 8.4)));
        }
    }
}

#[test]
fn expiry_does_not_shrink_as_the_bound_loosens() {
    let (start, window) = (Instant::ZERO + Duration::from_secs(100), Duration::from_secs(10));
    let anchor = Anchor::new(start, window, window / 2, start, 0);
    for elapsed_s in [0, 30] {
        let remaining = anchor.get_expiry(start + Duration::from_secs(elapsed_s + 1), elapsed_s * 1000) - start;
        assert_eq!((remaining.as_secs_f64() - elapsed_s as f64).round(), 10.0);
    }
}
