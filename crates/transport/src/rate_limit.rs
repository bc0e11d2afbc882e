//! A limit on how often a peer may cause work.

use std::time::Duration;

use blindrelay_proto::Instant;

/// A token bucket that holds two seconds of its rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    /// When the bucket is full again.
    full_time: Instant,
}

impl RateLimit {
    /// Returns the used share of the bucket.
    pub fn get_usage(self, now: Instant) -> f64 {
        (self.full_time - now).as_secs_f64() / 2.0
    }

    /// Takes a token from a bucket that refills at `rate` per second. Returns false if it is empty.
    #[must_use]
    pub fn consume_token(&mut self, now: Instant, rate: f64) -> bool {
        let has_token = self.get_usage(now) < 1.0;
        if has_token {
            self.charge_tokens(now, rate, 1);
        }
        has_token
    }

    /// Takes `token_count` tokens for work that is already done. What the bucket lacks delays its refill.
    pub fn charge_tokens(&mut self, now: Instant, rate: f64, token_count: usize) {
        self.full_time = self.full_time.max(now) + Duration::from_secs_f64(token_count as f64 / rate);
    }
}
