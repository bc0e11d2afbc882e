//! Moves a client to a new UDP port when its current one receives nothing.
//!
//! Stale state in a NAT or firewall can drop every reply to one port, while any other port works.

use std::io;
use std::time::Duration;

use blindrelay_net::{EventLoop, Interface, Socket};
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_proto::{Counters, Instant};

/// Clients send pings several times a second, so this much silence is a fault. It doubles with each new port, which
/// lets replies arrive over a very long path.
const MIN_SILENCE: Duration = Duration::from_millis(MAX_RESUME_DURATION.as_millis() as u64 / 2);
const MAX_SILENCE: Duration = Duration::from_secs(12);

pub(super) struct PortRotation {
    interface: Option<Interface>,
    bound_at: Instant,
    max_silence: Duration,
    /// Those of the earlier sockets.
    counters: Counters,
}

impl PortRotation {
    pub fn new(now: Instant, interface: Option<Interface>) -> Self {
        Self { interface, bound_at: now, max_silence: MIN_SILENCE, counters: Counters::default() }
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Replaces the socket of `event_loop` if it has been silent for too long.
    pub fn advance(&mut self, now: Instant, event_loop: &mut EventLoop) {
        if event_loop.last_received() > self.bound_at {
            self.max_silence = MIN_SILENCE;
        }
        if now < event_loop.last_received().max(self.bound_at) + self.max_silence {
            return;
        }
        self.bound_at = now;
        self.max_silence = (self.max_silence * 2).min(MAX_SILENCE);
        match self.bind_socket() {
            Ok(socket) => {
                self.counters.merge(&event_loop.replace_socket(socket).get_counters());
                self.counters.increment("port_changed");
            }
            Err(_) => self.counters.increment("port_change_failed"),
        }
    }

    fn bind_socket(&self) -> io::Result<Socket> {
        let socket = Socket::bind_ephemeral()?;
        if let Some(interface) = &self.interface {
            interface.bind_socket(&socket)?;
        }
        Ok(socket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_port_is_replaced_at_growing_intervals() {
        let mut event_loop = EventLoop::new(Socket::bind_ephemeral().unwrap()).unwrap();
        let mut rotation = PortRotation::new(Instant::ZERO, None);
        let changes_port = |time_ms: &u64| {
            let previous_port = event_loop.socket().local_address().port();
            rotation.advance(Instant::from_micros(time_ms * 1000), &mut event_loop);
            event_loop.socket().local_address().port() != previous_port
        };
        let change_times_ms: Vec<_> = (0..40_000).step_by(100).filter(changes_port).collect();
        assert_eq!(change_times_ms, [1500, 4500, 10_500, 22_500, 34_500]);
    }
}
