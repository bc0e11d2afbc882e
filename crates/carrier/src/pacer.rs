//! Spaces a thread's TLS handshakes, so that a flood of them leaves it time for the open sessions.

use std::time::Duration;

use blindrelay_proto::Instant;

/// Handshakes per second until the owner sets a rate. With an ECDSA key they take a third of a core.
const DEFAULT_RATE: f64 = 1000.0;
/// The unused time that is credited. At the default rate, its handshakes hold the thread for under 3 ms.
const MAX_CREDIT: Duration = Duration::from_millis(8);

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
