//! Detects a path that delivers enough to avoid the timeouts, but loses many frames.

use std::time::Duration;

use blindrelay_proto::Instant;

/// Each missing frame adds this to the deficit and each accepted frame subtracts 1, so the deficit grows only while
/// more than a tenth of the frames are missing.
const MISSING_FRAME_WEIGHT: u64 = 9;
/// About 0.3 s of audio and video.
const MAX_DEFICIT: u64 = 24 * MISSING_FRAME_WEIGHT;
/// Gaps this soon after a change of path are the previous path's.
const SETTLING_DURATION: Duration = Duration::from_millis(500);
/// The least time between two suspicions. It doubles while they recur, since the party's own link is then the cause.
const MIN_HOLD_OFF: Duration = Duration::from_secs(2);
const MAX_HOLD_OFF: Duration = Duration::from_secs(64);

#[derive(Default)]
pub struct LossMonitor {
    deficit: u64,
    counts_from: Instant,
    next_suspicion: Instant,
    hold_off: Duration,
}

impl LossMonitor {
    /// Starts to observe another path.
    pub fn restart(&mut self, now: Instant) {
        self.deficit = 0;
        self.counts_from = now + SETTLING_DURATION;
    }

    pub fn record_frame(&mut self) {
        self.deficit = self.deficit.saturating_sub(1);
    }

    pub fn record_gap(&mut self, now: Instant, frame_count: u64) {
        if now >= self.counts_from {
            let added = frame_count.saturating_mul(MISSING_FRAME_WEIGHT);
            self.deficit = self.deficit.saturating_add(added).min(2 * MAX_DEFICIT);
        }
    }

    /// Returns whether to try another path now.
    pub fn take_suspicion(&mut self, now: Instant) -> bool {
        if self.deficit < MAX_DEFICIT || now < self.next_suspicion {
            return false;
        }
        let has_recurred = now < self.next_suspicion + self.hold_off;
        self.hold_off = if has_recurred { (self.hold_off * 2).min(MAX_HOLD_OFF) } else { MIN_HOLD_OFF };
        self.next_suspicion = now + self.hold_off;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds at which a minute of 80 frames a second, of which one in `period` is missing, is suspect.
    fn list_suspicions(period: u64) -> Vec<u64> {
        let mut monitor = LossMonitor::default();
        let mut suspicions = Vec::new();
        for index in 0..60 * 80 {
            let now = Instant::from_micros(index * 12_500);
            if index % period == 0 {
                monitor.record_gap(now, 1);
            } else {
                monitor.record_frame();
            }
            if monitor.take_suspicion(now) {
                monitor.restart(now);
                suspicions.push(index / 80);
            }
        }
        suspicions
    }

    #[test]
    fn light_loss_is_not_suspect_and_lasting_heavy_loss_backs_off() {
        assert_eq!(list_suspicions(12), []);
        assert_eq!(list_suspicions(2), [0, 2, 6, 14, 30]);
    }
}
