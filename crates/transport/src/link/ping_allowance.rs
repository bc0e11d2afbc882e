//! How much later or sooner than configured a viewer pings its relay, according to the gaps between its batches.
//!
//! The batches of a relay that is short of CPU are far apart and often late. Pings would add to its load, and so make them
//! later still. Any other relay sends so often that its death shows well before the longest send interval has passed.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{
    BUNDLE_INTERVAL, FAST_PING_DELAY, MAX_INTERVAL_STRETCH, MAX_KEYFRAME_AGE, MAX_SEND_INTERVAL, SLOW_PING_DELAY,
    VIEWER_STALL_TIMEOUT,
};

/// A gap counts for this long, which covers the next two batches.
const MEMORY_DURATION: Duration = Duration::from_millis(700);
/// A later ping would find a dead relay no sooner than the stall timeout.
const MAX_ALLOWANCE: Duration = VIEWER_STALL_TIMEOUT.saturating_sub(SLOW_PING_DELAY);
/// The longest gap is that of this period and the previous one. Each has a keyframe, whose upload causes a gap.
const GAP_PERIOD: Duration = MAX_KEYFRAME_AGE;

#[derive(Default)]
pub struct PingAllowance {
    last_media: Option<Instant>,
    allowance: Duration,
    expiry: Instant,
    /// The longest gaps of the previous and the current `GAP_PERIOD`, and the end of that.
    max_gaps: [Duration; 2],
    period_end: Instant,
}

impl PingAllowance {
    /// Records the arrival of a media packet that states this `send_interval`.
    pub fn record_media(&mut self, now: Instant, send_interval: Duration) {
        let last_media = self.last_media.replace(now);
        let gap = last_media.map_or(Duration::ZERO, |last_media| now - last_media).max(send_interval);
        if now >= self.period_end {
            // The period before the first packet has shown nothing.
            let previous_gap = if last_media.is_some() { self.max_gaps[1] } else { MAX_SEND_INTERVAL };
            (self.max_gaps, self.period_end) = ([previous_gap, Duration::ZERO], now + GAP_PERIOD);
        }
        self.max_gaps[1] = self.max_gaps[1].max(gap);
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

    /// Returns whether recent batches were further apart than any send interval of a relay that keeps up.
    pub fn is_relay_late(&self) -> bool {
        self.allowance > MAX_INTERVAL_STRETCH
    }

    /// Returns how much sooner than `SLOW_PING_DELAY` after the packet at `last_received` the first ping is due. It is
    /// zero once a ping has been answered without media, because the stream may have stopped for the whole audience.
    pub fn get_lead(&self, last_received: Instant) -> Duration {
        let delay = (self.max_gaps[0].max(self.max_gaps[1]) + BUNDLE_INTERVAL / 2).max(FAST_PING_DELAY);
        let is_streaming = self.last_media.is_some_and(|last_media| last_received < last_media + delay);
        if is_streaming { SLOW_PING_DELAY.saturating_sub(delay) } else { Duration::ZERO }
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
