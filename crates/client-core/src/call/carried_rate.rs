//! Measures the rate of the peer's media while all of it arrives.
//!
//! An idle link keeps the limits that it once met. Only the party can tell a relay that its own link no longer has them.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_transport::MAX_NARROW_RATE;

/// It includes a keyframe of most encoders.
const WINDOW_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct CarriedRate {
    window_start: Instant,
    window_length: usize,
    rate: u32,
}

impl CarriedRate {
    pub fn record_frame(&mut self, length: usize) {
        self.window_length += length;
    }

    pub fn record_gap(&mut self, now: Instant) {
        *self = Self { window_start: now, ..Self::default() };
    }

    /// Returns the result of the latest [`update_rate`](Self::update_rate), or 0 after a gap.
    pub fn rate(&self) -> u32 {
        self.rate
    }

    /// Returns the bytes per second of the latest window, or 0 if a frame was missing since or a narrow link carries as much.
    pub fn update_rate(&mut self, now: Instant) -> u32 {
        if now >= self.window_start + WINDOW_DURATION {
            let rate = self.window_length as f64 / (now - self.window_start).as_secs_f64();
            *self = Self {
                window_start: now,
                window_length: 0,
                rate: if rate > MAX_NARROW_RATE { rate as u32 } else { 0 },
            };
        }
        self.rate
    }
}
