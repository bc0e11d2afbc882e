//! The QUIC endpoint of one worker, and its sessions.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Outbox, Transmit};
use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, Incoming};
use rustc_hash::FxHashMap;

use super::acceptor::Acceptor;
use super::clock::to_quic_time;
use super::config::ServerConfig;
use super::session::{Phase, Session};
use crate::admission::SessionTable;
use crate::session::{Event, SessionId};

/// This many packets of QUIC's least MTU fit one message.
const MAX_SEGMENT_COUNT: usize = 50;

struct Entry {
    session: Session,
    /// The session's key in `Server::timers`. It may be earlier than the session's timeout.
    timer: Option<Instant>,
    /// Whether the session is in `Server::pending_ids`.
    is_pending: bool,
}

/// Serves WebTransport on one UDP socket. It reads no clock and does no I/O.
///
/// After any other call, and when [`poll_timeout`](Self::poll_timeout) is due, call [`advance`](Self::advance).
pub struct Server {
    endpoint: Endpoint,
    table: Arc<SessionTable>,
    entries: FxHashMap<SessionId, Box<Entry>>,
    timers: BTreeSet<(Instant, SessionId)>,
    /// The sessions that may have events or packets.
    pending_ids: VecDeque<SessionId>,
    acceptor: Acceptor,
    send_buffer: Vec<u8>,
}

impl Server {
    /// Returns the server of the worker `worker_index`, which is the first byte of each connection ID that it issues.
    pub fn new(config: &ServerConfig, worker_index: u8, table: Arc<SessionTable>, entropy: &mut Entropy) -> Self {
        Self {
            endpoint: config.create_endpoint(worker_index, entropy),
            acceptor: Acceptor::new(table.clone()),
            table,
            entries: FxHashMap::default(),
            timers: BTreeSet::new(),
            pending_ids: VecDeque::new(),
            send_buffer: Vec::new(),
        }
    }

    /// Sets how many handshakes start in a second. Further clients wait. `rate` is positive.
    pub fn set_handshake_rate(&mut self, rate: f64) {
        self.acceptor.pacer.set_rate(rate);
    }

    /// Processes a UDP payload from `source`, which it may overwrite. An immediate reply goes to `outbox`.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packet: &mut [u8],
        outbox: &mut Outbox,
        handle_event: &mut impl FnMut(SessionId, Event<'_>),
    ) {
        if matches!(packet, [0x80..=0xff, ..]) && !self.acceptor.admit_long_packet(now, source) {
            return;
        }
        let mut buffer = Vec::new();
        let response = match self.endpoint.handle(to_quic_time(now), source, None, None, (*packet).into(), &mut buffer)
        {
            Some(DatagramEvent::ConnectionEvent(ConnectionHandle(index), event)) => {
                if let Some(session) = self.schedule_session(SessionId(index)) {
                    session.connection.handle_event(event);
                    session.handle_events(now, &mut |event| handle_event(SessionId(index), event));
                }
                None
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.acceptor.handle_incoming(now, incoming, &mut self.endpoint, &mut buffer)
            }
            Some(DatagramEvent::Response(transmit)) => Some(transmit),
            None => None,
        };
        response.into_iter().for_each(|transmit| outbox.push(transmit.destination, &buffer[..transmit.size]));
    }

    /// Sends `datagrams` to the client of the session `id`. They are dropped if that session is not open.
    pub fn send_datagrams(&mut self, now: Instant, id: SessionId, datagrams: Transmit<'_>, _outbox: &mut Outbox) {
        if let Some(session) = self.schedule_session(id) {
            datagrams.datagrams().for_each(|datagram| session.queue_datagram(now, datagram));
        }
    }

    /// Closes the session `id`, and tells its client.
    pub fn close_session(&mut self, now: Instant, id: SessionId, _outbox: &mut Outbox) {
        if let Some(session) = self.schedule_session(id) {
            session.close(now);
        }
    }

    /// Closes all sessions, including those in their handshake.
    pub fn close_all_sessions(&mut self, now: Instant, outbox: &mut Outbox) {
        self.acceptor.clear_queues(&mut self.endpoint);
        for id in self.entries.keys().copied().collect::<Vec<_>>() {
            self.close_session(now, id, outbox);
        }
    }

    /// Runs the handshakes and the timers that are due, and appends the resulting packets to `outbox`.
    pub fn advance(&mut self, now: Instant, outbox: &mut Outbox, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        while let Some((incoming, phase)) = self.acceptor.take_request(now, &mut self.endpoint) {
            self.start_handshake(now, incoming, phase, outbox);
        }
        let mut send_packets = |transmit: &quinn_proto::Transmit, contents: &[u8]| {
            let packets = contents.chunks(transmit.segment_size.unwrap_or(transmit.size));
            packets.for_each(|packet| outbox.push(transmit.destination, packet));
        };
        while let Some(&(_, id)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.pop_first();
            self.entries.entry(id).and_modify(|entry| entry.timer = None);
            if let Some(session) = self.schedule_session(id) {
                session.handle_timeout(now);
            }
        }
        while let Some(id) = self.pending_ids.pop_front() {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            entry.is_pending = false;
            entry.session.handle_events(now, &mut |event| handle_event(id, event));
            entry.session.send_packets(now, MAX_SEGMENT_COUNT, &mut self.send_buffer, &mut send_packets);
            let connection = &mut entry.session.connection;
            // A reply holds only new connection IDs, which can wait for the next packet.
            while let Some(event) = connection.poll_endpoint_events() {
                if let Some(reply) = self.endpoint.handle_event(ConnectionHandle(id.0), event) {
                    connection.handle_event(reply);
                }
            }
            self.update_timer(id);
        }
    }

    /// Returns when [`advance`](Self::advance) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let pending_time = (!self.pending_ids.is_empty()).then_some(Instant::ZERO);
        find_earliest([pending_time, self.timers.first().map(|(time, _)| *time), self.acceptor.poll_timeout()])
    }

    /// Returns the session `id`, and makes the next `advance` serve it.
    fn schedule_session(&mut self, id: SessionId) -> Option<&mut Session> {
        let entry = self.entries.get_mut(&id)?;
        if !std::mem::replace(&mut entry.is_pending, true) {
            self.pending_ids.push_back(id);
        }
        Some(&mut entry.session)
    }

    fn start_handshake(&mut self, now: Instant, incoming: Incoming, phase: Phase, outbox: &mut Outbox) {
        let mut buffer = Vec::new();
        match self.endpoint.accept(incoming, to_quic_time(now), &mut buffer, None) {
            Ok((ConnectionHandle(index), connection)) => {
                let session = Session::new(now, connection, phase, self.table.clone());
                self.entries.insert(SessionId(index), Box::new(Entry { session, timer: None, is_pending: false }));
                self.schedule_session(SessionId(index));
            }
            Err(error) => {
                self.table.count_event("handshake_failed");
                error.response.iter().for_each(|transmit| outbox.push(transmit.destination, &buffer[..transmit.size]));
            }
        }
    }

    /// Schedules the timeout of the session `id`, or removes the session if its connection has ended.
    fn update_timer(&mut self, id: SessionId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let is_drained = entry.session.connection.is_drained();
        let timeout = if is_drained { None } else { entry.session.poll_timeout() };
        // Every packet postpones some timeout, so a timer is moved only when it would be late.
        if is_drained || timeout.is_some_and(|timeout| entry.timer.is_none_or(|time| timeout < time)) {
            if let Some(time) = std::mem::replace(&mut entry.timer, timeout) {
                self.timers.remove(&(time, id));
            }
            self.timers.extend(timeout.map(|time| (time, id)));
        }
        if is_drained {
            self.entries.remove(&id);
        }
    }
}
