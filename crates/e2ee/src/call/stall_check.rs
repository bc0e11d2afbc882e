//! Tells a stall from a restored memory snapshot, whose original has used the next frame counters.
//!
//! The peer's count would confirm the copy's frames with those counters, although it has accepted the original's.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;

const MAX_HISTORY_LENGTH: usize = 4096;
const MAX_HISTORY_AGE_MS: u64 = 15_000;

/// The sender's stalls that the peer has not yet reported on.
#[derive(Default)]
pub struct StallCheck {
    /// The timestamp and the count of sealed frames at the end of each, oldest first.
    stalls: VecDeque<(u64, u64)>,
    next_request: Instant,
}

impl StallCheck {
    pub fn record_stall(&mut self, timestamp_ms: u64, sent_count: u64) {
        self.stalls.push_back((timestamp_ms, sent_count));
    }

    /// Returns the most frames that the peer's count can confirm, while a report is missing or has shown a rollback.
    pub fn get_confirmation_limit(&self) -> Option<u64> {
        self.stalls.front().map(|(_, sent_count)| *sent_count)
    }

    /// Returns the timestamp of a request that is due, and schedules its retry.
    pub fn poll_request(&mut self, now: Instant, retry_interval: Duration) -> Option<u64> {
        let (timestamp_ms, _) = self.stalls.front().filter(|_| self.next_request <= now)?;
        self.next_request = now + retry_interval;
        Some(*timestamp_ms)
    }

    /// Applies the peer's `received_count` for the frames before `timestamp_ms`. Returns whether it shows a rollback.
    pub fn handle_report(&mut self, timestamp_ms: u64, received_count: u64) -> bool {
        let Some(&(_, sent_count)) = self.stalls.front().filter(|stall| stall.0 == timestamp_ms) else { return false };
        if received_count <= sent_count {
            self.stalls.pop_front();
            self.next_request = Instant::ZERO;
        }
        received_count > sent_count
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.stalls.front().map(|_| self.next_request)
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
