//! The graceful shutdown of a node: it sends its backlog and then its leave signal, within a fixed time.

use std::time::Duration;

use blindrelay_proto::{Instant, Now};

use super::driven::Driven;

/// How long a stopping node may take to deliver its leave signal.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// The part of `STOP_TIMEOUT` in which the node may send its backlog, before its own shutdown starts.
const BACKLOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// A requested shutdown. The driver runs the node until it [has ended](Driven::has_ended) or this
/// [has timed out](Self::has_timed_out), and then calls [`Driven::abort_shutdown`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shutdown {
    request_time: Instant,
    /// Whether [`Driven::start_shutdown`] still waits for the backlog.
    is_flushing: bool,
}

impl Shutdown {
    /// Returns a shutdown that ends at most 3 s after `request_time`.
    pub fn new(request_time: Instant) -> Self {
        Self { request_time, is_flushing: true }
    }

    /// Starts the shutdown of `node` once it has sent its backlog, or after 1 s. Call it before each `advance` of `node`.
    pub fn advance(&mut self, node: &mut impl Driven, now: Now) {
        if self.is_flushing && (node.get_send_backlog(now).is_zero() || now.instant >= self.get_deadline()) {
            self.is_flushing = false;
            node.start_shutdown(now);
        }
    }

    /// Returns whether the driver must drop the node although it has not ended.
    pub fn has_timed_out(&self, now: Instant) -> bool {
        !self.is_flushing && now >= self.get_deadline()
    }

    /// Returns when the current phase times out.
    pub fn get_deadline(&self) -> Instant {
        self.request_time + if self.is_flushing { BACKLOG_FLUSH_TIMEOUT } else { STOP_TIMEOUT }
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::{Node, Outbox, UnixTime};

    use super::*;

    /// A node whose backlog is sent at `flush_time`, and which never ends.
    struct BackloggedNode {
        flush_time: Instant,
        shutdown_times: Vec<Instant>,
    }

    impl Node for BackloggedNode {
        fn handle_datagram(&mut self, _now: Now, _source: std::net::SocketAddr, _datagram: &mut [u8]) {}

        fn advance(&mut self, _now: Now, _outbox: &mut Outbox) {}

        fn poll_timeout(&self) -> Option<Instant> {
            None
        }
    }

    impl Driven for BackloggedNode {
        type Event = ();

        fn take_event(&mut self) -> Option<()> {
            None
        }

        fn get_send_backlog(&self, now: Now) -> Duration {
            self.flush_time - now.instant
        }

        fn start_shutdown(&mut self, now: Now) {
            self.shutdown_times.push(now.instant);
        }

        fn has_ended(&self) -> bool {
            false
        }
    }

    #[test]
    fn backlog_delays_the_leave_signal_by_at_most_1_s_and_never_the_timeout() {
        let get_instant = |time_ms: u64| Instant::from_micros(time_ms * 1000);
        for (backlog_ms, expected_ms) in [(0, 0), (400, 400), (5000, 1000)] {
            let mut node = BackloggedNode { flush_time: get_instant(backlog_ms), shutdown_times: Vec::new() };
            let mut shutdown = Shutdown::new(Instant::ZERO);
            let timeout_ms = (0..10_000).find(|time_ms| {
                shutdown.advance(&mut node, Now { instant: get_instant(*time_ms), wall: UnixTime(0) });
                shutdown.has_timed_out(get_instant(*time_ms))
            });
            assert_eq!(node.shutdown_times, [get_instant(expected_ms)]);
            assert_eq!(timeout_ms, Some(3000));
        }
    }
}
