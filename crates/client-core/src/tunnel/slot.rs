//! The tunnel of one carrier to one node, over its connections and failures.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::TunnelId;

/// A tunnel must open within this time, which allows for a proxy and for lost handshake packets.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// An open tunnel has failed when nothing has answered for this long. A restarted gateway gives no other sign.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// An unused tunnel is closed after this time.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
/// A standby tunnel is probed at the first interval, and at the second until it answers.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The wait after a failure starts at this and doubles.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
enum State {
    Closed { since: Instant },
    Connecting { id: TunnelId, since: Instant },
    Open { id: TunnelId, last_used: Instant, unanswered_since: Option<Instant> },
}

pub struct Slot {
    state: State,
    /// The failures since the last message.
    failure_count: u32,
    /// Selects among the node's gateways, and advances with each failure.
    gateway_index: usize,
}

impl Slot {
    pub fn new() -> Self {
        Self { state: State::Closed { since: Instant::ZERO }, failure_count: 0, gateway_index: 0 }
    }

    pub fn id(&self) -> Option<TunnelId> {
        match self.state {
            State::Closed { .. } => None,
            State::Connecting { id, .. } | State::Open { id, .. } => Some(id),
        }
    }

    pub fn gateway_index(&self) -> usize {
        self.gateway_index
    }

    pub fn set_gateway_index(&mut self, index: usize) {
        self.gateway_index = index;
    }

    pub fn is_connecting(&self) -> bool {
        matches!(self.state, State::Connecting { .. })
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    /// Returns whether the slot is closed and has waited for its retry interval, capped at `max_retry_interval`.
    pub fn can_connect(&self, now: Instant, max_retry_interval: Duration) -> bool {
        let State::Closed { since } = self.state else { return false };
        let Some(doubling_count) = self.failure_count.checked_sub(1) else { return true };
        now >= since + max_retry_interval.min(MIN_RETRY_INTERVAL.saturating_mul(2_u32.saturating_pow(doubling_count)))
    }

    pub fn is_probe_due(&self, now: Instant) -> bool {
        let State::Open { last_used, unanswered_since, .. } = self.state else { return false };
        now >= last_used + if unanswered_since.is_some() { PROBE_RETRY_INTERVAL } else { PROBE_INTERVAL }
    }

    pub fn start_connecting(&mut self, now: Instant, id: TunnelId) {
        self.state = State::Connecting { id, since: now };
    }

    pub fn handle_opened(&mut self, now: Instant) {
        if let State::Connecting { id, .. } = self.state {
            self.state = State::Open { id, last_used: now, unanswered_since: None };
        }
    }

    pub fn handle_failure(&mut self, now: Instant) {
        self.state = State::Closed { since: now };
        self.failure_count = self.failure_count.saturating_add(1);
        self.gateway_index = self.gateway_index.wrapping_add(1);
    }

    /// Records a send and returns the tunnel for it, if that is open.
    pub fn record_send(&mut self, now: Instant) -> Option<TunnelId> {
        let State::Open { id, last_used, unanswered_since } = &mut self.state else { return None };
        *last_used = now;
        unanswered_since.get_or_insert(now);
        Some(*id)
    }

    pub fn record_message(&mut self) {
        if let State::Open { unanswered_since, .. } = &mut self.state {
            *unanswered_since = None;
            self.failure_count = 0;
        }
    }

    /// Closes the slot if it has timed out, and returns the tunnel that the driver must then close.
    pub fn advance(&mut self, now: Instant) -> Option<TunnelId> {
        let id = self.id().filter(|_| self.poll_timeout().is_some_and(|timeout| now >= timeout))?;
        if self.get_failure_deadline().is_some() {
            self.handle_failure(now);
        } else {
            self.state = State::Closed { since: now };
        }
        Some(id)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.state {
            State::Open { last_used, .. } => self.get_failure_deadline().or(Some(last_used + IDLE_TIMEOUT)),
            _ => self.get_failure_deadline(),
        }
    }

    fn get_failure_deadline(&self) -> Option<Instant> {
        match self.state {
            State::Closed { .. } => None,
            State::Connecting { since, .. } => Some(since + CONNECT_TIMEOUT),
            State::Open { unanswered_since, .. } => unanswered_since.map(|time| time + SILENCE_TIMEOUT),
        }
    }
}
