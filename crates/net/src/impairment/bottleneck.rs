//! The queue or policer that enforces a link's bandwidth. Times are fractional microseconds, so that rounding does not
//! change the rate.

use super::profile::{LinkProfile, QueueKind};

/// The length of a full IP packet.
pub(super) const FULL_PACKET_LENGTH: usize = 1500;
/// `TARGET` of RFC 8289.
const CODEL_TARGET_US: f64 = 5e3;
/// `INTERVAL` of RFC 8289.
const CODEL_INTERVAL_US: f64 = 100e3;

/// The drop decisions of RFC 8289.
#[derive(Clone, Debug, Default)]
struct Codel {
    /// When the sojourn time will have been above the target for a whole interval.
    first_above_time_us: Option<f64>,
    is_dropping: bool,
    next_drop_time_us: f64,
    drop_count: u32,
    /// `drop_count` at the start of the last dropping state.
    initial_drop_count: u32,
}

impl Codel {
    /// Returns whether the packet that reaches the head of the queue at `time_us` is dropped.
    fn decide_drop(&mut self, time_us: f64, is_above_target: bool) -> bool {
        if !is_above_target {
            self.first_above_time_us = None;
            self.is_dropping = false;
            return false;
        }
        let first_above_time_us = *self.first_above_time_us.get_or_insert(time_us + CODEL_INTERVAL_US);
        if time_us < first_above_time_us || (self.is_dropping && time_us < self.next_drop_time_us) {
            return false;
        }
        if self.is_dropping {
            self.drop_count += 1;
        } else {
            let is_recent = time_us - self.next_drop_time_us < 16.0 * CODEL_INTERVAL_US;
            self.drop_count = if is_recent { (self.drop_count - self.initial_drop_count).max(1) } else { 1 };
            self.initial_drop_count = self.drop_count;
            self.is_dropping = true;
            self.next_drop_time_us = time_us;
        }
        self.next_drop_time_us += CODEL_INTERVAL_US / f64::from(self.drop_count).sqrt();
        true
    }
}

/// A first-in, first-out queue. The departure time of a packet is known when it arrives, so no packet is stored.
#[derive(Clone, Debug, Default)]
pub(super) struct Bottleneck {
    /// When the queue becomes empty, or when the policer's bucket becomes full.
    idle_time_us: f64,
    codel: Codel,
}

impl Bottleneck {
    /// Returns when a packet of `length` bytes that arrives at `time_us` has left, or `None` if it is dropped.
    pub fn enqueue(&mut self, profile: &LinkProfile, time_us: f64, length: usize) -> Option<f64> {
        let us_per_byte = 8e3 / profile.bandwidth_kbps;
        let start_time_us = self.idle_time_us.max(time_us);
        let end_time_us = start_time_us + length as f64 * us_per_byte;
        let sojourn_us = start_time_us - time_us;
        let is_full = sojourn_us > profile.queue_ms * 1e3;
        let is_dropped = match profile.queue {
            QueueKind::DropTail => is_full,
            QueueKind::Codel => {
                // CoDel never drops from a queue that holds one packet or less.
                let target_us = CODEL_TARGET_US.max(FULL_PACKET_LENGTH as f64 * us_per_byte);
                is_full || self.codel.decide_drop(start_time_us, sojourn_us >= target_us)
            }
            QueueKind::Policer => end_time_us - time_us > profile.bucket_bytes * us_per_byte,
        };
        if is_dropped {
            return None;
        }
        self.idle_time_us = end_time_us;
        Some(if profile.queue == QueueKind::Policer { time_us } else { end_time_us })
    }
}
