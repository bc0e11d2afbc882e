//! The event loop of one thread: its QUIC endpoint and its sessions.
//!
//! A turn reads the clients' packets first, and then serves a few sessions, each from its node's socket to the wire. So
//! under load the backlog waits in those sockets, where it merges into longer and cheaper sends, and acknowledgements
//! and repair requests are not delayed by it.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, Incoming, Transmit};
use quinn_udp::RecvMeta;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use super::session::{Phase, Session};
use super::socket::{PacketBuffer, QuicSocket};
use crate::Shared;
use crate::drop_reporter::DropReporter;

/// The most handshakes in progress whose source address is unproven. Further clients must first answer a QUIC retry.
const MAX_UNVALIDATED_HANDSHAKE_COUNT: usize = 256;
/// The most sessions that a turn serves.
const MAX_EVENT_COUNT: usize = 32;
/// The most batches of the clients' packets that a turn reads, so that a flood of them cannot stop the forwarding.
const MAX_RECEIVE_COUNT: usize = 8;
/// The other tokens are connection handles.
const SOCKET_TOKEN: Token = Token(usize::MAX);
const STOP_TOKEN: Token = Token(usize::MAX - 1);

struct Entry {
    session: Session,
    /// The session's key in `Worker::timers`. It may be earlier than the session's timeout.
    timer: Option<Instant>,
}

pub struct Worker {
    poll: Poll,
    socket: Arc<QuicSocket>,
    endpoint: Endpoint,
    entries: FxHashMap<ConnectionHandle, Entry>,
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    unvalidated_slots: Arc<Semaphore>,
    send_buffer: Vec<u8>,
    drop_reporter: DropReporter,
    shared: Arc<Shared>,
}

impl Worker {
    /// Returns a worker, and the waker that ends its [`run`](Self::run).
    pub fn new(socket: QuicSocket, endpoint: Endpoint, shared: Arc<Shared>) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), SOCKET_TOKEN, Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), STOP_TOKEN)?;
        let worker = Self {
            poll,
            socket: Arc::new(socket),
            endpoint,
            entries: FxHashMap::default(),
            timers: BTreeSet::new(),
            unvalidated_slots: Arc::new(Semaphore::new(MAX_UNVALIDATED_HANDSHAKE_COUNT)),
            send_buffer: Vec::new(),
            drop_reporter: DropReporter::default(),
            shared,
        };
        Ok((worker, waker))
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(MAX_EVENT_COUNT);
        let mut buffer = PacketBuffer::default();
        let mut has_packets = false;
        loop {
            let timeout = self.timers.first().map(|(time, _)| time.saturating_duration_since(Instant::now()));
            if self.poll.poll(&mut events, if has_packets { Some(Duration::ZERO) } else { timeout }).is_err() {
                // A signal has interrupted the wait.
                continue;
            }
            // After a full list of events, the socket's own may wait behind those of all other sessions.
            has_packets |= events.iter().count() == MAX_EVENT_COUNT;
            if has_packets || events.iter().any(|event| event.token() == SOCKET_TOKEN) {
                has_packets = self.receive_packets(&mut buffer);
            }
            for event in &events {
                match event.token() {
                    SOCKET_TOKEN => {}
                    STOP_TOKEN => return self.close_sessions(),
                    Token(index) => {
                        self.update_session(ConnectionHandle(index), |session, _| session.forward_node_datagrams());
                    }
                }
            }
            self.run_timers();
        }
    }

    /// Returns whether more packets may be queued.
    fn receive_packets(&mut self, buffer: &mut PacketBuffer) -> bool {
        let (socket, now) = (self.socket.clone(), Instant::now());
        if self.drop_reporter.is_due(now) {
            self.drop_reporter.report_drops(now, socket.get_counters(), &self.shared);
        }
        (0..MAX_RECEIVE_COUNT).all(|_| socket.receive_packets(buffer, |meta, packet| self.handle_packet(meta, packet)))
    }

    fn handle_packet(&mut self, meta: &RecvMeta, packet: &[u8]) {
        let now = Instant::now();
        let response =
            match self.endpoint.handle(now, meta.addr, meta.dst_ip, None, packet.into(), &mut self.send_buffer) {
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    return self.update_session(handle, |session, _| session.connection.handle_event(event));
                }
                Some(DatagramEvent::NewConnection(incoming)) => self.accept_connection(now, incoming),
                Some(DatagramEvent::Response(transmit)) => Some(transmit),
                None => None,
            };
        if let Some(transmit) = response {
            send_packets(&self.socket, &transmit, &mut self.send_buffer, &self.shared);
        }
    }

    /// Returns the response to a connection that is not accepted.
    fn accept_connection(&mut self, now: Instant, incoming: Incoming) -> Option<Transmit> {
        let address = incoming.remote_address();
        let phase = if incoming.remote_address_validated() {
            Phase::admit_client(address, &self.shared)
        } else if let Ok(slot) = self.unvalidated_slots.clone().try_acquire_owned() {
            Some(Phase::Unvalidated { address, _slot: slot })
        } else {
            self.shared.count_event("quic_retry_sent");
            let result = self.endpoint.retry(incoming, &mut self.send_buffer);
            return result.map_err(|error| self.endpoint.ignore(error.into_incoming())).ok();
        };
        let Some(phase) = phase else { return Some(self.endpoint.refuse(incoming, &mut self.send_buffer)) };
        match self.endpoint.accept(incoming, now, &mut self.send_buffer, None) {
            Ok((handle, connection)) => {
                let session = Session::new(now, connection, phase, self.shared.clone());
                self.entries.insert(handle, Entry { session, timer: None });
                self.update_session(handle, |_, _| {});
                None
            }
            Err(error) => {
                self.shared.count_event("handshake_failed");
                error.response
            }
        }
    }

    fn run_timers(&mut self) {
        let now = Instant::now();
        let due_timers: Vec<_> = self.timers.iter().take_while(|(time, _)| *time <= now).copied().collect();
        for (time, handle) in due_timers {
            self.timers.remove(&(time, handle));
            self.entries.entry(handle).and_modify(|entry| entry.timer = None);
            self.update_session(handle, Session::handle_timeout);
        }
    }

    fn close_sessions(&mut self) {
        for handle in self.entries.keys().copied().collect::<Vec<_>>() {
            self.update_session(handle, Session::close);
        }
    }

    /// Calls `update` with the session of `handle` and the time, and then does all that the session has pending.
    fn update_session(&mut self, handle: ConnectionHandle, update: impl FnOnce(&mut Session, Instant)) {
        let Some(Entry { session, timer }) = self.entries.get_mut(&handle) else { return };
        let now = Instant::now();
        update(session, now);
        session.handle_events(now, self.poll.registry(), Token(handle.0));
        let segment_count = self.socket.get_max_segment_count();
        while let Some(transmit) = session.connection.poll_transmit(now, segment_count, &mut self.send_buffer) {
            send_packets(&self.socket, &transmit, &mut self.send_buffer, &self.shared);
        }
        // A reply holds only new connection IDs, which can wait for the next packet.
        while let Some(event) = session.connection.poll_endpoint_events() {
            if let Some(reply) = self.endpoint.handle_event(handle, event) {
                session.connection.handle_event(reply);
            }
        }

        let is_drained = session.connection.is_drained();
        let timeout = if is_drained { None } else { session.poll_timeout() };
        // Every packet postpones some timeout, so a timer is moved only when it would be late.
        if is_drained || timeout.is_some_and(|timeout| timer.is_none_or(|time| timeout < time)) {
            if let Some(time) = std::mem::replace(timer, timeout) {
                self.timers.remove(&(time, handle));
            }
            self.timers.extend(timeout.map(|time| (time, handle)));
        }
        if is_drained {
            self.entries.remove(&handle);
        }
    }
}

fn send_packets(socket: &QuicSocket, transmit: &Transmit, buffer: &mut Vec<u8>, shared: &Shared) {
    if let Err(error) = socket.send_packets(transmit, buffer) {
        let is_full = error.kind() == io::ErrorKind::WouldBlock;
        shared.count_event(if is_full { "socket_send_buffer_full" } else { "quic_send_failed" });
    }
}
