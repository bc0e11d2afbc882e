//! Controls the send interval during a burst of joins, such as the viewers of a failed relay, at a thread with spare CPU time.
//!
//! Their handshakes and backlogs take all spare time at any send interval, so the utilization says nothing about the
//! thread's capacity. Following it would lengthen the interval too late to free time for them, and then so far that the
//! thread counts as short of CPU, refuses viewers and suspends video.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, MAX_SEND_INTERVAL};

use super::MAX_LATENESS;

/// The send interval while handshakes wait. Lossy links are then at their longest, and the thread is not yet short of CPU.
pub const BURST_SEND_INTERVAL: Duration = MAX_SEND_INTERVAL.checked_div(2).unwrap();
/// Batches that are this late show an overload even during a burst.
const MAX_BURST_LATENESS: Duration = MAX_LATENESS.saturating_mul(2);

#[derive(Default)]
pub struct JoinBurst {
    /// When the latest burst ends or ended.
    end_time: Option<Instant>,
}

impl JoinBurst {
    /// Records that handshakes wait. That starts a burst of `MAX_RESUME_DURATION` if `send_interval` shows spare CPU time,
    /// unless a burst has ended within that duration.
    pub fn record_backlog(&mut self, now: Instant, send_interval: Duration) {
        if send_interval < BURST_SEND_INTERVAL && self.end_time.is_none_or(|time| now >= time + MAX_RESUME_DURATION) {
            self.end_time = Some(now + MAX_RESUME_DURATION);
        }
    }

    /// Returns whether a burst explains the utilization of a thread whose most urgent batch has waited for `lateness`.
    pub fn explains_utilization(&self, now: Instant, lateness: Duration) -> bool {
        Some(now) < self.end_time && lateness < MAX_BURST_LATENESS
    }
}

#[test]
fn burst_hides_no_lasting_overload() {
    let list_explained_seconds = |send_interval, lateness| {
        let mut burst = JoinBurst::default();
        Vec::from_iter((0..8).filter(|time_s| {
            let now = Instant::from_micros(time_s * 1_000_000);
            burst.record_backlog(now, send_interval);
            burst.explains_utilization(now, lateness)
        }))
    };
    assert_eq!(list_explained_seconds(Duration::ZERO, MAX_LATENESS), [0, 1, 2, 6, 7]);
    assert!(list_explained_seconds(Duration::ZERO, MAX_BURST_LATENESS).is_empty());
    assert!(list_explained_seconds(BURST_SEND_INTERVAL, Duration::ZERO).is_empty());
}
