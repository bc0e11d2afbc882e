//! One client's QUIC connection, from its handshake to its close.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Instant;

use blindrelay_net::clock::get_instant;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_proto::{Connection, Dir, Event, ReadError, SendDatagramError, Side, StreamId, VarInt};
use tokio::sync::OwnedSemaphorePermit;

use super::http::{encode_control_stream, encode_response};
use crate::admission::{Carrier, Permit};
use crate::node_socket::NodeSocket;
use crate::{HANDSHAKE_TIMEOUT, Shared};

/// HTTP/3's error code for a close without an error.
const NO_ERROR: VarInt = VarInt::from_u32(0x100);
/// A connection carries one session, on the client's first stream. Each datagram starts with that stream's index.
const SESSION_STREAM_INDEX: u8 = 0;

pub enum Phase {
    /// A forged source address must not use up the limits of that address's owner, so this holds no [`Permit`].
    Unvalidated {
        address: SocketAddr,
        _slot: OwnedSemaphorePermit,
    },
    /// Waits for the client's request.
    Admitted(Permit),
    Forwarding(Box<NodeSocket>),
    Closed,
}

impl Phase {
    /// Returns the phase of a client that has proven `address`, or `None` if it exceeds a limit.
    pub fn admit_client(address: SocketAddr, shared: &Shared) -> Option<Self> {
        let result = shared.sessions.admit_session(get_instant(), address.ip(), Carrier::WebTransport);
        result.inspect_err(|reason| shared.count_event(reason)).ok().map(Self::Admitted)
    }
}

pub struct Session {
    pub connection: Connection,
    phase: Phase,
    handshake_deadline: Instant,
    has_control_stream: bool,
    shared: Arc<Shared>,
}

impl Session {
    pub fn new(now: Instant, connection: Connection, phase: Phase, shared: Arc<Shared>) -> Self {
        Self { connection, phase, handshake_deadline: now + HANDSHAKE_TIMEOUT, has_control_stream: false, shared }
    }

    /// Handles the connection's events. The socket to the node is registered with `token` when the session opens.
    pub fn handle_events(&mut self, now: Instant, registry: &Registry, token: Token) {
        while let Some(event) = self.connection.poll() {
            match event {
                Event::HandshakeDataReady => self.send_settings(),
                Event::Connected => {
                    self.send_settings();
                    // The handshake proves the address that it started from. A later one may be unproven.
                    if let Phase::Unvalidated { address, .. } = self.phase {
                        match Phase::admit_client(address, &self.shared) {
                            Some(phase) => self.phase = phase,
                            None => self.close(now),
                        }
                    }
                }
                Event::Stream(_) => self.read_session_stream(now, registry, token),
                Event::DatagramReceived => self.forward_client_datagrams(),
                Event::ConnectionLost { .. } => self.abort(now),
                Event::DatagramsUnblocked => {}
            }
        }
    }

    /// Queues all datagrams that the node has sent.
    pub fn forward_node_datagrams(&mut self) {
        let Phase::Forwarding(node) = &mut self.phase else { return };
        let mut send_datagram = |payload: &[u8]| {
            let datagram = [&[SESSION_STREAM_INDEX], payload].concat();
            match self.connection.datagrams().send(datagram.into(), false) {
                Ok(()) => {}
                // These are the link's probes for a greater datagram length.
                Err(SendDatagramError::TooLarge) => self.shared.count_event("datagram_exceeds_mtu"),
                Err(_) => self.shared.count_event("client_queue_full"),
            }
        };
        while node.receive_datagrams(&mut send_datagram) {}
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) is due.
    pub fn poll_timeout(&mut self) -> Option<Instant> {
        self.connection.poll_timeout().into_iter().chain(self.get_deadline()).min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.connection.handle_timeout(now);
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            if matches!(self.phase, Phase::Forwarding(_)) {
                self.shared.count_event("session_idle");
            }
            self.abort(now);
        }
    }

    /// Releases the session's permit and socket, and tells the client.
    pub fn close(&mut self, now: Instant) {
        self.phase = Phase::Closed;
        self.connection.close(now, NO_ERROR, Default::default());
    }

    /// Closes the session, and counts a failed handshake if it had not opened.
    fn abort(&mut self, now: Instant) {
        if matches!(self.phase, Phase::Unvalidated { .. } | Phase::Admitted(_)) {
            self.shared.count_event("handshake_failed");
        }
        self.close(now);
    }

    fn get_deadline(&self) -> Option<Instant> {
        match &self.phase {
            Phase::Unvalidated { .. } | Phase::Admitted(_) => Some(self.handshake_deadline),
            Phase::Forwarding(node) => Some(node.get_idle_deadline()),
            Phase::Closed => None,
        }
    }

    /// A client sends its request only once it has the settings. In the handshake's first flight they save a round trip.
    fn send_settings(&mut self) {
        if !self.has_control_stream
            && let Some(stream) = self.connection.streams().open(Dir::Uni)
        {
            self.has_control_stream = true;
            // If the client's flow control refuses these few bytes, the handshake times out.
            let _ = self.connection.send_stream(stream).write(&encode_control_stream());
        }
    }

    /// Opens the session when its stream starts, and closes it when that ends.
    fn read_session_stream(&mut self, now: Instant, registry: &Registry, token: Token) {
        let stream = StreamId::new(Side::Client, Dir::Bi, SESSION_STREAM_INDEX.into());
        let is_new = self.connection.streams().accept(Dir::Bi) == Some(stream);
        if !discard_stream_data(&mut self.connection, stream) {
            self.abort(now);
        } else if is_new {
            match self.start_forwarding(registry, token) {
                Some(()) => drop(self.connection.send_stream(stream).write(&encode_response())),
                None => self.close(now),
            }
        }
    }

    /// Returns `None`, and counts it, if the system refuses a socket.
    fn start_forwarding(&mut self, registry: &Registry, token: Token) -> Option<()> {
        let Phase::Admitted(permit) = std::mem::replace(&mut self.phase, Phase::Closed) else { return None };
        let node = NodeSocket::bind(permit, self.shared.clone()).and_then(|node| {
            registry.register(&mut SourceFd(&node.as_raw_fd()), token, Interest::READABLE)?;
            Ok(Box::new(node))
        });
        self.phase = Phase::Forwarding(node.inspect_err(|_| self.shared.count_event("node_socket_failed")).ok()?);
        Some(())
    }

    fn forward_client_datagrams(&mut self) {
        while let Some(datagram) = self.connection.datagrams().recv() {
            match (&mut self.phase, &*datagram) {
                (Phase::Forwarding(node), [SESSION_STREAM_INDEX, payload @ ..]) => node.queue_datagram(payload),
                _ => self.shared.count_event("datagram_without_session"),
            }
        }
        if let Phase::Forwarding(node) = &mut self.phase {
            node.flush_datagrams();
        }
    }
}

/// Returns whether the client may send more on `stream`.
fn discard_stream_data(connection: &mut Connection, stream: StreamId) -> bool {
    let mut receiver = connection.recv_stream(stream);
    let Ok(mut chunks) = receiver.read(true) else { return false };
    let is_open = loop {
        match chunks.next(usize::MAX) {
            Ok(Some(_)) => {}
            Err(ReadError::Blocked) => break true,
            Ok(None) | Err(ReadError::Reset(_)) => break false,
        }
    };
    // The worker polls the connection for packets after every event.
    let _ = chunks.finalize();
    is_open
}
