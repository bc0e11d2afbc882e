//! The calling convention between a listener and its owner's event loop.

use std::io;

use blindrelay_proto::{Instant, Transmit};
use mio::{Registry, Token};

use crate::session::{Event, SessionId};

/// Listeners use the tokens from this one on. One listener of each carrier may share a registry with its owner's sockets.
pub const FIRST_TOKEN: Token = Token(1 << 30);

/// One thread's sockets and sessions of one carrier.
///
/// In each turn the owner waits for a socket or for [`poll_timeout`](Self::poll_timeout), and then calls
/// [`handle_ready`](Self::handle_ready), [`receive`](Self::receive) and [`flush`](Self::flush).
pub trait Listener {
    /// Registers the listener's present and future sockets with `registry`. Call it once, before any other method.
    fn register(&mut self, registry: &Registry) -> io::Result<()>;

    /// Records a readiness event. A `token` of another socket is ignored.
    fn handle_ready(&mut self, token: Token);

    /// Records that the owner has left readiness events unread, which may include the listener's.
    fn handle_event_backlog(&mut self) {}

    /// Reads a bounded part of what clients have sent. Returns whether more may be queued.
    fn receive(&mut self, handle_event: &mut impl FnMut(SessionId, Event<'_>)) -> bool;

    /// Sets how many TLS handshakes start in a second. Further clients wait. `rate` is positive.
    fn set_handshake_rate(&mut self, rate: f64);

    /// Returns how many TLS handshakes have started since the last call.
    fn take_handshake_count(&mut self) -> usize;

    /// Queues `datagrams` for the client of the session `id`, whatever their destination. They are dropped if that
    /// session is not open.
    fn queue_datagrams(&mut self, now: Instant, id: SessionId, datagrams: Transmit<'_>);

    /// Runs the timers that are due, and sends what is queued.
    fn flush(&mut self, now: Instant, handle_event: &mut impl FnMut(SessionId, Event<'_>));

    /// Makes the next `flush` close the session `id`.
    fn close_session(&mut self, now: Instant, id: SessionId);

    /// Returns when the next turn must run if no socket becomes ready.
    fn poll_timeout(&self) -> Option<Instant>;
}
