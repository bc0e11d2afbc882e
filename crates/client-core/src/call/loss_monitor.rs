//! Detects a path that delivers enough to avoid the timeouts, but loses many frames.

use std::time::Duration;

use blindrelay_proto::Instant;

/// The deficit grows only while more than half of the frames are missing, so audio is among them.
const HEAVY_LOSS: Deficit = Deficit { missing_weight: 1, limit: 80, value: 0 };
/// It grows while more than a tenth is missing, and reaches the limit after about 3 s without video.
const LASTING_LOSS: Deficit = Deficit { missing_weight: 9, limit: 660, value: 0 };
/// Gaps this soon after a change of path are the previous path's.
const SETTLING_DURATION: Duration = Duration::from_millis(500);
/// The least time from a change of path during loss to the next suspicion. It doubles with each such change, since a
/// party's own link is then the cause, and every change delays its audio.
const MIN_HOLD_OFF: Duration = Duration::from_secs(16);
const MAX_HOLD_OFF: Duration = Duration::from_secs(128);

/// Each missing frame adds `missing_weight`, and each accepted frame subtracts 1.
struct Deficit {
    missing_weight: u64,
    limit: u64,
    value: u64,
}

pub struct LossMonitor {
    deficits: [Deficit; 2],
    counts_from: Instant,
    last_change: Option<Instant>,
    hold_off: Duration,
}

impl Default for LossMonitor {
    fn default() -> Self {
        Self {
            deficits: [HEAVY_LOSS, LASTING_LOSS],
            counts_from: Instant::ZERO,
            last_change: None,
            hold_off: MIN_HOLD_OFF,
        }
    }
}

impl LossMonitor {
    /// Starts to observe another path.
    pub fn restart(&mut self, now: Instant) {
        // The peer usually sees the same loss, and either party may be the first to leave.
        if self.deficits.iter().any(|deficit| deficit.value >= deficit.limit / 4) {
            let has_recurred = self.last_change.is_some_and(|time| now < time + MAX_HOLD_OFF * 2);
            self.hold_off = if has_recurred { (self.hold_off * 2).min(MAX_HOLD_OFF) } else { MIN_HOLD_OFF };
            self.last_change = Some(now);
        }
        self.deficits = [HEAVY_LOSS, LASTING_LOSS];
        self.counts_from = now + SETTLING_DURATION;
    }

    pub fn record_frame(&mut self) {
        self.deficits.iter_mut().for_each(|deficit| deficit.value = deficit.value.saturating_sub(1));
    }

    pub fn record_gap(&mut self, now: Instant, frame_count: u64) {
        for deficit in self.deficits.iter_mut().filter(|_| now >= self.counts_from) {
            // One long gap is an outage that has ended, so it raises no suspicion by itself.
            let added = frame_count.saturating_mul(deficit.missing_weight).min(deficit.limit * 3 / 4);
            // A deficit falls below its limit soon after the loss has ended.
            deficit.value = deficit.value.saturating_add(added).min(deficit.limit + deficit.limit / 16);
        }
    }

    /// Returns whether to try another path now.
    pub fn is_suspect(&self, now: Instant) -> bool {
        self.deficits.iter().any(|deficit| deficit.value >= deficit.limit)
            && self.last_change.is_none_or(|time| now >= time + self.hold_off)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds at which a minute of 80 frames a second, with `missing_count` of each 16 missing, is suspect.
    fn list_suspicions(missing_count: u64) -> Vec<u64> {
        let mut monitor = LossMonitor::default();
        let mut suspicions = Vec::new();
        for index in 0..60 * 80 {
            let now = Instant::from_micros(index * 12_500);
            if index % 16 < missing_count {
                monitor.record_gap(now, 1);
            } else {
                monitor.record_frame();
            }
            if monitor.is_suspect(now) {
                monitor.restart(now);
                suspicions.push(index / 80);
            }
        }
        suspicions
    }

    #[test]
    fn heavy_loss_is_suspect_sooner_than_missing_video_and_light_loss_never() {
        assert_eq!(list_suspicions(13), [1, 17, 49]);
        assert_eq!(list_suspicions(6), [2, 18, 50]);
        assert_eq!(list_suspicions(1), []);
    }
}
