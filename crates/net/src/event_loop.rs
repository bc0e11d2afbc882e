//! Drives one [`Node`] on one [`Socket`], a turn at a time.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Node, Now, Outbox};

use crate::Alarm;
use crate::clock::{get_instant, get_now};
use crate::socket::{ReceiveBuffer, Socket};
use crate::system::poll_descriptors;
use crate::tunnels::{NoTunnels, Tunnels};

/// How long one turn may receive, and how long it may send, so that neither starves the other or the loop's owner.
const PHASE_DURATION: Duration = Duration::from_millis(2);

#[derive(Debug)]
struct WakeChannel {
    sender: UnixDatagram,
    receiver: UnixDatagram,
    /// Set from the first `wake` until the loop notices it, so that further calls need no system call.
    is_pending: AtomicBool,
}

/// Ends the current or next wait of an [`EventLoop`] from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<WakeChannel>);

impl Waker {
    /// Makes the loop run a turn that observes everything this thread did before the call.
    pub fn wake(&self) {
        if !self.0.is_pending.swap(true, Ordering::AcqRel) {
            // The channel holds at most this one datagram, and both ends live as long as `self`.
            let _ = self.0.sender.send(&[0]);
        }
    }

    fn reset(&self) {
        let _ = self.0.receiver.recv(&mut [0]);
        self.0.is_pending.swap(false, Ordering::AcqRel);
    }
}

/// An event loop whose owner keeps the node and runs the turns.
///
/// A turn waits, receives, advances the node and sends. Between turns the owner drains the node's events. It calls the
/// node's own methods either after [`wait_and_receive`](Self::wait_and_receive) or between turns, and then
/// [`flush`](Self::flush).
pub struct EventLoop<T = NoTunnels> {
    socket: Socket,
    tunnels: Option<T>,
    waker: Waker,
    alarm: Option<Alarm>,
    buffer: ReceiveBuffer,
    outbox: Outbox,
    quantum: Duration,
    /// When the latest turn stopped waiting.
    turn_start: Instant,
    last_received: Instant,
    /// Whether the latest two turns were close enough for coalescing to save wakeups.
    is_loaded: bool,
    /// Whether the next turn must not wait: it is the first, or the latest one left work undone.
    has_backlog: bool,
}

impl EventLoop {
    /// Creates a loop on `socket`, without coalescing.
    pub fn new(socket: Socket) -> io::Result<Self> {
        Self::for_tunnels(socket)
    }
}

impl<T: Tunnels> EventLoop<T> {
    /// Like [`new`](EventLoop::new), for a loop that can be given [tunnels](Self::tunnels_mut).
    pub fn for_tunnels(socket: Socket) -> io::Result<Self> {
        let (sender, receiver) = UnixDatagram::pair()?;
        sender.set_nonblocking(true)?;
        receiver.set_nonblocking(true)?;
        Ok(Self {
            socket,
            tunnels: None,
            waker: Waker(Arc::new(WakeChannel { sender, receiver, is_pending: AtomicBool::new(false) })),
            alarm: None,
            buffer: ReceiveBuffer::default(),
            outbox: Outbox::default(),
            quantum: Duration::ZERO,
            turn_start: Instant::ZERO,
            last_received: Instant::ZERO,
            is_loaded: false,
            has_backlog: true,
        })
    }

    /// Under load, starts turns at least `quantum` apart, so that one wakeup serves many datagrams and timers.
    /// Each is then delayed by up to `quantum`. A [`Waker`] is never delayed, and neither is a lightly loaded node.
    pub fn set_coalescing_quantum(&mut self, quantum: Duration) {
        self.quantum = quantum;
    }

    /// Returns a handle that interrupts this loop's wait.
    pub fn create_waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Returns a handle that ends this loop's wait at a given time.
    pub fn create_alarm(&mut self) -> Alarm {
        self.alarm.get_or_insert_with(|| Alarm::new(self.waker.clone())).clone()
    }

    /// Returns the socket.
    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    /// Returns the tunnels that the loop serves beside its socket.
    pub fn tunnels_mut(&mut self) -> &mut Option<T> {
        &mut self.tunnels
    }

    /// Continues on `socket`, and returns the previous one.
    pub fn replace_socket(&mut self, socket: Socket) -> Socket {
        std::mem::replace(&mut self.socket, socket)
    }

    /// Returns when a turn last found the socket readable, or `Instant::ZERO`.
    pub fn last_received(&self) -> Instant {
        self.last_received
    }

    /// Returns whether the latest turn has left work undone: after its first half, unread datagrams.
    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Runs one turn, which waits for a datagram, the node's timeout, the waker or `deadline`. Returns the time that
    /// the node saw last.
    pub fn run_once<N: Node + ?Sized>(&mut self, node: &mut N, deadline: Option<Instant>) -> Now {
        self.wait_and_receive(node, deadline);
        self.flush(node)
    }

    /// Runs the first half of a turn. The caller completes it with [`flush`](Self::flush). Returns when the wait ended.
    pub fn wait_and_receive<N: Node + ?Sized>(&mut self, node: &mut N, deadline: Option<Instant>) -> Instant {
        let tunnel_timeout = self.tunnels.as_ref().and_then(T::poll_timeout);
        let is_readable = self.wait_for_work(find_earliest([node.poll_timeout(), tunnel_timeout, deadline]));
        let now = get_instant();
        self.is_loaded = now - self.turn_start < 2 * self.quantum;
        self.turn_start = now;
        if is_readable {
            self.last_received = now;
        }
        self.has_backlog = self.receive_datagrams(node, is_readable);
        now
    }

    /// Advances `node` and sends its datagrams, without waiting or receiving. Returns the time that the node saw last.
    pub fn flush<N: Node + ?Sized>(&mut self, node: &mut N) -> Now {
        let mut now = get_now();
        let phase_end = now.instant + PHASE_DURATION;
        loop {
            node.advance(now, &mut self.outbox);
            let (is_full, has_sent) = (self.outbox.is_full(), !self.outbox.is_empty());
            if let Some(tunnels) = &mut self.tunnels {
                tunnels.send_datagrams(node, now, &mut self.outbox);
            }
            self.socket.send(&mut self.outbox);
            let has_more = is_full || node.poll_timeout().is_some_and(|timeout| timeout <= now.instant);
            // A node that is due but sends nothing may be waiting for its owner.
            if !(has_more && has_sent) || now.instant >= phase_end {
                self.has_backlog |= has_more;
                return now;
            }
            now = get_now();
        }
    }

    /// Returns whether the socket is readable.
    fn wait_for_work(&mut self, mut deadline: Option<Instant>) -> bool {
        let wake_descriptor = self.waker.0.receiver.as_fd();
        if self.has_backlog {
            deadline = Some(Instant::ZERO);
        } else if self.is_loaded {
            let remaining = (self.turn_start + self.quantum) - get_instant();
            poll_descriptors([wake_descriptor], libc::POLLIN, Some(remaining));
        }
        let timeout = deadline.map(|deadline| deadline - get_instant());
        let alarm_descriptor = self.alarm.as_ref().and_then(Alarm::get_descriptor).unwrap_or(wake_descriptor);
        let tunnel_descriptors = self.tunnels.as_ref().map_or([None; 2], T::get_descriptors);
        let [first, second] = tunnel_descriptors.map(|descriptor| descriptor.unwrap_or(wake_descriptor));
        let descriptors = [self.socket.as_fd(), wake_descriptor, alarm_descriptor, first, second];
        let [is_readable, is_woken, is_alarm_due, tunnel_readiness @ ..] =
            poll_descriptors(descriptors, libc::POLLIN, timeout);
        if let Some(tunnels) = &mut self.tunnels {
            tunnels.handle_readiness(tunnel_readiness);
        }
        if let Some(alarm) = self.alarm.as_ref().filter(|_| is_alarm_due) {
            alarm.reset();
        }
        if is_woken {
            self.waker.reset();
        }
        is_readable
    }

    /// Reads the socket, if it `is_readable`, and the tunnels in turn. Returns whether datagrams may remain queued.
    fn receive_datagrams<N: Node + ?Sized>(&mut self, node: &mut N, mut is_readable: bool) -> bool {
        loop {
            // The clock is read after the system call, so that a pause of the process cannot make a late datagram look fresh.
            let mut now = None;
            is_readable = is_readable
                && self.socket.receive(&mut self.buffer, |source, datagram| {
                    node.handle_datagram(*now.get_or_insert_with(get_now), source, datagram);
                });
            let has_more = self.tunnels.as_mut().is_some_and(|tunnels| tunnels.receive_datagrams(node)) || is_readable;
            if !has_more || get_instant() >= self.turn_start + PHASE_DURATION {
                return has_more;
            }
        }
    }
}
