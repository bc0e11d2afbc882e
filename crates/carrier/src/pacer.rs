//! Spaces a thread's TLS handshakes, so that a flood of them leaves it time for the open sessions.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;

/// Handshakes per second until the owner sets a rate. With an ECDSA key they take a third of a core.
const DEFAULT_RATE: f64 = 1000.0;
/// The unused time that is credited. At the default rate, its handshakes hold the thread for under 3 ms.
const MAX_CREDIT: Duration = Duration::from_millis(8);

/// While both queues have clients, the crowded addresses get one of this many handshakes.
const CROWDED_TURN_INTERVAL: u8 = 8;

/// The clients that wait for the pacer. Those whose address has few sessions go first, but cannot starve the others.
pub struct HandshakeQueues<T> {
    /// The second queue has the addresses with many sessions.
    pub queues: [VecDeque<T>; 2],
    turn: u8,
}

impl<T> Default for HandshakeQueues<T> {
    fn default() -> Self {
        Self { queues: Default::default(), turn: 0 }
    }
}

impl<T> HandshakeQueues<T> {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn pop_client(&mut self) -> Option<T> {
        self.turn = (self.turn + 1) % CROWDED_TURN_INTERVAL;
        let index = usize::from(self.turn == 0);
        self.queues[index].pop_front().or_else(|| self.queues[1 - index].pop_front())
    }
}

pub struct HandshakePacer {
    interval: Duration,
    next_time: Instant,
    /// The handshakes since the owner last took this count.
    pub started_count: usize,
}

impl Default for HandshakePacer {
    fn default() -> Self {
        Self { interval: Duration::from_secs_f64(1.0 / DEFAULT_RATE), next_time: Instant::ZERO, started_count: 0 }
    }
}

impl HandshakePacer {
    /// Sets the handshakes per second. `rate` is positive.
    pub fn set_rate(&mut self, rate: f64) {
        self.interval = Duration::from_secs_f64(1.0 / rate);
    }

    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// Returns when the next handshake may start.
    pub fn next_time(&self) -> Instant {
        self.next_time
    }

    pub fn record_handshake(&mut self, now: Instant) {
        self.next_time = self.next_time.max(now - MAX_CREDIT) + self.interval;
        self.started_count += 1;
    }
}
