//! The initiations that wait for the responder's CPU time.
//!
//! Viewers wait behind everyone else, because a relay that cannot connect to its parent serves none of them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;

use crate::packet::ConnectionId;

const MAX_QUEUED_COUNT: usize = 8192;
/// No more viewers are queued while one has waited this long. They would use up the rate limits, and then expire.
const MAX_VIEWER_DELAY: Duration = Duration::from_millis(1500);
/// An initiation that has waited this long is dropped, because its initiator is about to give up.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(2200);

/// The source and the ephemeral key.
pub type InitiationKey = (SocketAddr, [u8; 32]);

/// An initiation that has passed the rate limits.
pub struct QueuedInitiation {
    pub key: InitiationKey,
    pub arrival: Instant,
    pub initiator_id: ConnectionId,
    pub is_remote: bool,
    pub noise_message: Vec<u8>,
    pub max_response_length: usize,
}

/// One queue for viewers, at index 1, and one for all others.
#[derive(Default)]
pub struct InitiationQueue([VecDeque<QueuedInitiation>; 2]);

impl InitiationQueue {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    /// Returns how long the oldest initiation of this kind has waited.
    pub fn get_delay(&self, now: Instant, is_viewer: bool) -> Duration {
        self.0[usize::from(is_viewer)].front().map_or(Duration::ZERO, |oldest| now - oldest.arrival)
    }

    pub fn has_room(&self, now: Instant, is_viewer: bool) -> bool {
        self.0[usize::from(is_viewer)].len() < MAX_QUEUED_COUNT
            && !(is_viewer && self.get_delay(now, is_viewer) > MAX_VIEWER_DELAY)
    }

    pub fn push(&mut self, initiation: QueuedInitiation, is_viewer: bool) {
        self.0[usize::from(is_viewer)].push_back(initiation);
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<QueuedInitiation> {
        self.0.iter_mut().find_map(|queue| queue.pop_front_if(|oldest| now >= oldest.arrival + QUEUE_TIMEOUT))
    }

    pub fn get_viewer_count(&self) -> usize {
        self.0[1].len()
    }

    /// Removes the newest viewer if more than `limit` wait.
    pub fn pop_excess_viewer(&mut self, limit: usize) -> Option<QueuedInitiation> {
        if self.get_viewer_count() > limit { self.0[1].pop_back() } else { None }
    }

    pub fn pop(&mut self) -> Option<QueuedInitiation> {
        self.0.iter_mut().find_map(VecDeque::pop_front)
    }
}
