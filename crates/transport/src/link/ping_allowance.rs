//! How much later than configured a viewer pings a relay that is short of CPU.
//!
//! Such a relay's batches are far apart and often late. Pings would add to its load, and so make them later still.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{BUNDLE_INTERVAL, MAX_SEND_INTERVAL, SLOW_PING_DELAY, VIEWER_STALL_TIMEOUT};

/// A gap counts for this long, which covers the next two batches.
const MEMORY_DURATION: Duration = Duration::from_millis(700);
/// A later ping would find a dead relay no sooner than the stall timeout.
const MAX_ALLOWANCE: Duration = VIEWER_STALL_TIMEOUT.saturating_sub(SLOW_PING_DELAY);

#[derive(Default)]
pub struct PingAllowance {
    last_media: Option<Instant>,
    allowance: Duration,
    expiry: Instant,
}

impl PingAllowance {
    /// Records the arrival of a media packet that states this `send_interval`.
    pub fn record_media(&mut self, now: Instant, send_interval: Duration) {
        let gap = self.last_media.replace(now).map_or(Duration::ZERO, |last_media| now - last_media).max(send_interval);
        if now >= self.expiry {
            self.allowance = Duration::ZERO;
        }
        if gap >= MAX_SEND_INTERVAL - BUNDLE_INTERVAL / 2 {
            let allowance = 2 * (gap + BUNDLE_INTERVAL - MAX_SEND_INTERVAL);
            // It decays slowly, because a repair splits one gap into two shorter ones.
            self.allowance = allowance.clamp(self.allowance * 7 / 8, MAX_ALLOWANCE);
            self.expiry = now + MEMORY_DURATION;
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.allowance
    }
}

#[test]
fn allowance_follows_long_gaps_only() {
    for (gap_ms, expected_ms) in [(100, 0), (200, 80), (250, 180), (300, 280), (2000, 420)] {
        let mut allowance = PingAllowance::default();
        (1..5).for_each(|index| allowance.record_media(Instant::from_micros(index * gap_ms * 1000), Duration::ZERO));
        assert_eq!(allowance.get_duration(), Duration::from_millis(expected_ms), "gap_ms = {gap_ms}");
    }
}

#[test]
fn stated_interval_counts_before_the_first_gap() {
    let mut allowance = PingAllowance::default();
    allowance.record_media(Instant::from_micros(1), Duration::from_millis(300));
    assert_eq!(allowance.get_duration(), Duration::from_millis(280));
}
