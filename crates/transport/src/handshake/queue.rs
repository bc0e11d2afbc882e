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
/// A joiner may wait this long for the media of those who play. It outlasts the work that a keyframe causes.
const JOINER_GRACE_PERIOD: Duration = Duration::from_millis(400);
/// An initiation that has waited this long is dropped, because its initiator is about to give up.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(2200);

const SAMPLE_COUNT: usize = 32;

/// The source and the ephemeral key.
pub type InitiationKey = (SocketAddr, [u8; 32]);

/// An initiation that has passed the rate limits.
pub struct QueuedInitiation {
    pub key: InitiationKey,
    pub arrival: Instant,
    pub initiator_id: ConnectionId,
    pub is_remote: bool,
    /// Whether it has a proof of resumption, which may not have been checked.
    pub is_resuming: bool,
    pub noise_message: Vec<u8>,
    pub max_response_length: usize,
}

/// One queue for viewers, at index 1, and one for all others.
#[derive(Default)]
pub struct InitiationQueue {
    queues: [VecDeque<QueuedInitiation>; 2],
    /// The arrival of the newest viewer that resumes.
    last_resumption: Option<Instant>,
}

impl InitiationQueue {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// Returns how long the oldest initiation of this kind has waited.
    pub fn get_delay(&self, now: Instant, is_viewer: bool) -> Duration {
        self.queues[usize::from(is_viewer)].front().map_or(Duration::ZERO, |oldest| now - oldest.arrival)
    }

    /// Returns whether all who wait are viewers that play nothing yet, and none has waited for `JOINER_GRACE_PERIOD`.
    pub fn is_deferrable(&self, now: Instant) -> bool {
        self.queues[0].is_empty() && !self.has_resumption() && self.get_delay(now, true) < JOINER_GRACE_PERIOD
    }

    /// Returns whether a viewer that resumes is among those who wait.
    fn has_resumption(&self) -> bool {
        self.queues[1].front().is_some_and(|oldest| Some(oldest.arrival) <= self.last_resumption)
    }

    pub fn has_room(&self, now: Instant, is_viewer: bool) -> bool {
        self.queues[usize::from(is_viewer)].len() < MAX_QUEUED_COUNT
            && !(is_viewer && self.get_delay(now, is_viewer) > MAX_VIEWER_DELAY)
    }

    pub fn push(&mut self, initiation: QueuedInitiation, is_viewer: bool) {
        if initiation.is_resuming {
            self.last_resumption = Some(initiation.arrival);
        }
        self.queues[usize::from(is_viewer)].push_back(initiation);
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<QueuedInitiation> {
        self.queues.iter_mut().find_map(|queue| queue.pop_front_if(|oldest| now >= oldest.arrival + QUEUE_TIMEOUT))
    }

    pub fn get_viewer_count(&self) -> usize {
        self.queues[1].len()
    }

    /// Returns whether most of the viewers who wait resume, judged by the oldest `SAMPLE_COUNT`.
    pub fn has_resumption_majority(&self) -> bool {
        let resuming_count = self.queues[1].iter().take(SAMPLE_COUNT).filter(|it| it.is_resuming).count();
        2 * resuming_count > self.get_viewer_count().min(SAMPLE_COUNT)
    }

    /// Removes the newest viewer if more than `limit` wait.
    pub fn pop_excess_viewer(&mut self, limit: usize) -> Option<QueuedInitiation> {
        if self.get_viewer_count() > limit { self.queues[1].pop_back() } else { None }
    }

    pub fn pop(&mut self) -> Option<QueuedInitiation> {
        self.queues.iter_mut().find_map(VecDeque::pop_front)
    }
}

#[test]
fn only_joiners_that_have_not_waited_long_are_deferrable() {
    let to_instant = |time_ms: u64| Instant::from_micros(time_ms * 1000);
    let create_initiation = |arrival_ms, is_resuming| QueuedInitiation {
        key: (SocketAddr::from(([127, 0, 0, 1], 1)), [0; 32]),
        arrival: to_instant(arrival_ms),
        initiator_id: ConnectionId::default(),
        is_remote: false,
        is_resuming,
        noise_message: Vec::new(),
        max_response_length: 0,
    };
    let mut queue = InitiationQueue::default();
    queue.push(create_initiation(0, false), true);
    assert_eq!([399, 400].map(|time_ms| queue.is_deferrable(to_instant(time_ms))), [true, false]);
    queue.push(create_initiation(10, true), true);
    queue.push(create_initiation(20, false), true);
    for is_expected in [false, false, true] {
        assert_eq!(queue.is_deferrable(to_instant(30)), is_expected);
        queue.pop();
    }
    queue.push(create_initiation(30, false), false);
    assert!(!queue.is_deferrable(to_instant(30)));
}
