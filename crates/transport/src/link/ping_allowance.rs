//! How much later than configured a viewer pings a relay that is short of CPU.
//!
//! Such a relay's batches are far apart and often late. Pings would add to its load, and so make them later still.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{BUNDLE_INTERVAL, MAX_PING_ALLOWANCE, MAX_SEND_INTERVAL, SLOW_PING_DELAY};

/// A gap counts for this long, which covers the next two batches.
const MEMORY_DURATION: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct PingAllowance {
    last_media: Instant,
    allowance: Duration,
    expiry: Instant,
}

impl PingAllowance {
    /// Records the arrival of a media packet.
    pub fn record_media(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.last_media, now);
        if now >= self.expiry {
            self.allowance = Duration::ZERO;
        }
        if gap >= MAX_SEND_INTERVAL - BUNDLE_INTERVAL / 2 && gap < SLOW_PING_DELAY + 2 * MAX_PING_ALLOWANCE {
            let allowance = (gap + 2 * BUNDLE_INTERVAL).saturating_sub(SLOW_PING_DELAY);
            self.allowance = allowance.min(MAX_PING_ALLOWANCE);
            self.expiry = now + MEMORY_DURATION;
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.allowance
    }
}

#[test]
fn allowance_follows_long_gaps_only() {
    for (gap_ms, expected_ms) in [(100, 0), (200, 60), (300, 160), (500, 200), (2000, 0)] {
        let mut allowance = PingAllowance::default();
        (1..5).for_each(|index| allowance.record_media(Instant::from_micros(index * gap_ms * 1000)));
        assert_eq!(allowance.get_duration(), Duration::from_millis(expected_ms), "gap_ms = {gap_ms}");
    }
}
