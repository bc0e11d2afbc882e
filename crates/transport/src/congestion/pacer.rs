//! A token bucket of bytes.

use std::time::Duration;

use blindrelay_proto::Instant;

/// The resolution that the pacer expects of its driver's timers.
pub const TIMER_TICK_S: f64 = 0.001;

/// It stores the bytes that the bucket lacks, so a longer burst length takes effect at once.
#[derive(Default)]
pub struct Pacer {
    deficit: f64,
    refill_time: Instant,
}

impl Pacer {
    /// A deficit beyond `max_deficit` is forgiven. After a sudden decrease those bytes were dropped, not queued.
    pub fn refill_tokens(&mut self, now: Instant, rate: f64, max_deficit: f64) {
        let elapsed_s = now.as_micros().saturating_sub(self.refill_time.as_micros()) as f64 / 1e6;
        self.deficit = (self.deficit - elapsed_s * rate).clamp(0.0, max_deficit);
        self.refill_time = now;
    }

    /// Returns the bytes in a bucket of `burst_length`. They are negative after an overdraft.
    pub fn get_tokens(&self, burst_length: f64) -> f64 {
        burst_length - self.deficit
    }

    pub fn consume_tokens(&mut self, length: usize) {
        self.deficit += length as f64;
    }

    /// Returns when a bucket of `burst_length` that fills at `rate` holds `length` bytes.
    pub fn get_release_time(&self, length: f64, rate: f64, burst_length: f64) -> Instant {
        let missing_length = length - self.get_tokens(burst_length);
        if missing_length <= 0.0 {
            return Instant::ZERO;
        }
        self.refill_time + Duration::from_micros((missing_length / rate * 1e6) as u64 + 1)
    }
}
