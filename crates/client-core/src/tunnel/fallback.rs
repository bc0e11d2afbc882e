//! Decides between the preferred carrier and WebSocket, for all relays or all roster nodes of a client at once.
//!
//! One silent node is no reason for TCP: a failed relay would otherwise show its gateway's name to the resolver and the
//! network of each of its clients.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, MAX_ROUND_TRIP};

/// The preferred carrier has failed when no node has answered for this long. The rest of P5's bound is for connecting.
pub const FALLBACK_DELAY: Duration = Duration::from_millis(MAX_RESUME_DURATION.as_millis() as u64 / 3);
/// A client repeats an unanswered datagram sooner. Before a longer gap it sent an acknowledgement, or was suspended.
const MAX_SEND_GAP: Duration = MAX_ROUND_TRIP;
/// The interval between probes of UDP doubles between these limits.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(16);
/// A failure this soon after a return keeps the probe interval, so a network that passes only probes causes few stalls.
const STABLE_DURATION: Duration = Duration::from_secs(60);

const _: () = assert!(MAX_ROUND_TRIP.as_millis() < FALLBACK_DELAY.as_millis());

#[derive(Default)]
pub struct Fallback {
    /// The first send on the preferred carrier since its last answer.
    unanswered_since: Option<Instant>,
    last_send: Instant,
    /// It is set exactly while the client falls back.
    next_probe: Option<Instant>,
    probe_interval: Duration,
    last_return: Option<Instant>,
}

impl Fallback {
    pub fn is_active(&self) -> bool {
        self.next_probe.is_some()
    }

    /// Records a send on the preferred carrier. Only a send starts the fallback, so an idle client has none.
    pub fn record_send(&mut self, now: Instant) {
        if now > self.last_send + MAX_SEND_GAP {
            self.unanswered_since = None;
        }
        self.last_send = now;
        let unanswered_since = *self.unanswered_since.get_or_insert(now);
        if now >= unanswered_since + FALLBACK_DELAY {
            self.activate(now);
        }
    }

    /// Starts the fallback, unless it is active.
    pub fn activate(&mut self, now: Instant) {
        if self.is_active() {
            return;
        }
        if self.last_return.is_none_or(|time| now >= time + STABLE_DURATION) {
            self.probe_interval = MIN_PROBE_INTERVAL;
        }
        self.next_probe = Some(now + self.probe_interval);
    }

    /// Records that the preferred carrier works.
    pub fn record_answer(&mut self, now: Instant) {
        self.unanswered_since = None;
        if self.next_probe.take().is_some() {
            self.last_return = Some(now);
        }
    }

    /// Returns whether a probe is due, and schedules the next one if so.
    pub fn take_probe(&mut self, now: Instant) -> bool {
        let is_due = self.next_probe.is_some_and(|time| now >= time);
        if is_due {
            self.probe_interval = MAX_PROBE_INTERVAL.min(2 * self.probe_interval);
            self.next_probe = Some(now + self.probe_interval);
        }
        is_due
    }
}
