//! Tells a stall from a restored memory snapshot, whose original has used the next frame counters.
//!
//! The peer's count would confirm the copy's frames with those counters, although it has accepted the original's.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;

const MAX_HISTORY_LENGTH: usize = 4096;
const MAX_HISTORY_AGE_MS: u64 = 15_000;
/// The oldest this many stalls are checked at once. More than that do not fit in a round trip.
const MAX_REQUEST_COUNT: usize = 16;

/// The end of a stall.
#[derive(Clone)]
struct Stall {
    timestamp_ms: u64,
    /// The live frames that were sealed before it, and all frames.
    sent_count: u64,
    sealed_count: u64,
    next_request: Instant,
}

/// The sender's stalls that the peer has not yet reported on.
#[derive(Clone, Default)]
pub struct StallCheck {
    /// Oldest first.
    stalls: VecDeque<Stall>,
}

impl StallCheck {
    pub fn record_stall(&mut self, timestamp_ms: u64, sent_count: u64, sealed_count: u64) {
        self.stalls.push_back(Stall { timestamp_ms, sent_count, sealed_count, next_request: Instant::ZERO });
    }

    /// Returns the most frames that the peer's count can confirm, while a report is missing or has shown a rollback.
    pub fn get_confirmation_limit(&self) -> Option<u64> {
        self.stalls.front().map(|stall| stall.sent_count)
    }

    /// Returns the timestamp of a request that is due, and schedules its retry.
    pub fn poll_request(&mut self, now: Instant, retry_interval: Duration) -> Option<u64> {
        let stall = self.stalls.iter_mut().take(MAX_REQUEST_COUNT).find(|stall| stall.next_request <= now)?;
        stall.next_request = now + retry_interval;
        Some(stall.timestamp_ms)
    }

    /// Applies the peer's `received_count` for the frames before `timestamp_ms`. Returns whether it shows a rollback.
    pub fn handle_report(&mut self, timestamp_ms: u64, received_count: u64) -> bool {
        let Some(index) = self.stalls.iter().position(|stall| stall.timestamp_ms == timestamp_ms) else { return false };
        let is_rollback = received_count > self.stalls[index].sealed_count;
        if !is_rollback {
            self.stalls.remove(index);
        }
        is_rollback
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.stalls.iter().take(MAX_REQUEST_COUNT).map(|stall| stall.next_request).min()
    }
}

/// The recent timestamps of accepted frames, each with the receiver's count before its first frame.
#[derive(Default)]
pub struct ReceiveHistory(VecDeque<(u64, u64)>);

impl ReceiveHistory {
    pub fn record_frame(&mut self, timestamp_ms: u64, previous_count: u64) {
        if self.0.back().is_none_or(|(newest_ms, _)| *newest_ms < timestamp_ms) {
            self.0.push_back((timestamp_ms, previous_count));
            while self.0.len() > MAX_HISTORY_LENGTH || timestamp_ms - self.0[0].0 > MAX_HISTORY_AGE_MS {
                self.0.pop_front();
            }
        }
    }

    /// Returns the count before the first frame from `timestamp_ms` on, if there is one. Beyond the history it is too high.
    pub fn find_count(&self, timestamp_ms: u64) -> Option<u64> {
        self.0.get(self.0.partition_point(|entry| entry.0 < timestamp_ms)).map(|(_, count)| *count)
    }
}

#[test]
fn stalls_within_a_round_trip_are_checked_in_one_round_trip() {
    let mut check = StallCheck::default();
    (1..=3).for_each(|index| check.record_stall(200 * index, 10 * index, 10 * index));
    let requests = Vec::from_iter(std::iter::from_fn(|| check.poll_request(Instant::ZERO, Duration::from_secs(1))));
    assert_eq!(requests, [200, 400, 600]);
    for (timestamp_ms, received_count, expected_limit) in [(400, 20, Some(10)), (200, 10, Some(30)), (600, 30, None)] {
        assert!(!check.handle_report(timestamp_ms, received_count));
        assert_eq!(check.get_confirmation_limit(), expected_limit);
    }
}
