//! The QUIC endpoint of one worker, and its sessions.

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use blindrelay_proto::{Entropy, Instant};
use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, Incoming, Transmit};
use rustc_hash::FxHashMap;

use super::clock::to_quic_time;
use super::config::ServerConfig;
use super::session::{Phase, Session};
use crate::admission::SessionTable;
use crate::session::{Event, SessionId};

/// The most handshakes in progress whose source address is unproven. Further clients must first answer a QUIC retry.
const MAX_UNVALIDATED_HANDSHAKE_COUNT: usize = 256;
/// The most packets without a session, such as retries, that wait for [`Server::advance`].
const MAX_RESPONSE_COUNT: usize = 1024;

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
    /// Each session in [`Phase::Unvalidated`] holds a clone.
    unvalidated_slot: Arc<()>,
    responses: Vec<(Transmit, Vec<u8>)>,
    send_buffer: Vec<u8>,
}

impl Server {
    /// Returns the server of the worker `worker_index`, which is the first byte of each connection ID that it issues.
    pub fn new(config: &ServerConfig, worker_index: u8, table: Arc<SessionTable>, entropy: &mut Entropy) -> Self {
        Self {
            endpoint: config.create_endpoint(worker_index, entropy),
            table,
            entries: FxHashMap::default(),
            timers: BTreeSet::new(),
            pending_ids: VecDeque::new(),
            unvalidated_slot: Arc::default(),
            responses: Vec::new(),
            send_buffer: Vec::new(),
        }
    }

    /// Processes a UDP payload that `source` has sent to the local address `destination`.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        (source, destination): (SocketAddr, Option<IpAddr>),
        packet: &[u8],
        handle_event: &mut impl FnMut(SessionId, Event<'_>),
    ) {
        let mut buffer = Vec::new();
        let response =
            match self.endpoint.handle(to_quic_time(now), source, destination, None, packet.into(), &mut buffer) {
                Some(DatagramEvent::ConnectionEvent(ConnectionHandle(index), event)) => {
                    if let Some(session) = self.schedule_session(SessionId(index)) {
                        session.connection.handle_event(event);
                        session.handle_events(now, &mut |event| handle_event(SessionId(index), event));
                    }
                    None
                }
                Some(DatagramEvent::NewConnection(incoming)) => self.accept_connection(now, incoming, &mut buffer),
                Some(DatagramEvent::Response(transmit)) => Some(transmit),
                None => None,
            };
        match response {
            Some(transmit) if self.responses.len() < MAX_RESPONSE_COUNT => self.responses.push((transmit, buffer)),
            Some(_) => self.table.count_event("quic_response_queue_full"),
            None => {}
        }
    }

    /// Queues `datagram` for the client of the session `id`. It is dropped if that session is not open.
    pub fn queue_datagram(&mut self, now: Instant, id: SessionId, datagram: &[u8]) {
        if let Some(session) = self.schedule_session(id) {
            session.queue_datagram(now, datagram);
        }
    }

    /// Closes the session `id`, and tells its client.
    pub fn close_session(&mut self, now: Instant, id: SessionId) {
        if let Some(session) = self.schedule_session(id) {
            session.close(now);
        }
    }

    /// Closes all sessions, including those in their handshake.
    pub fn close_all_sessions(&mut self, now: Instant) {
        for id in self.entries.keys().copied().collect::<Vec<_>>() {
            self.close_session(now, id);
        }
    }

    /// Runs the timers that are due, and passes all packets to `send_packets`, at most `max_segment_count` in a call.
    pub fn advance(
        &mut self,
        now: Instant,
        max_segment_count: usize,
        handle_event: &mut impl FnMut(SessionId, Event<'_>),
        mut send_packets: impl FnMut(&Transmit, &[u8]),
    ) {
        self.responses.drain(..).for_each(|(transmit, buffer)| send_packets(&transmit, &buffer[..transmit.size]));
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
            entry.session.send_packets(now, max_segment_count, &mut self.send_buffer, &mut send_packets);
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
        let is_idle = self.pending_ids.is_empty() && self.responses.is_empty();
        if is_idle { self.timers.first().map(|(time, _)| *time) } else { Some(Instant::ZERO) }
    }

    /// Returns the session `id`, and makes the next `advance` serve it.
    fn schedule_session(&mut self, id: SessionId) -> Option<&mut Session> {
        let entry = self.entries.get_mut(&id)?;
        if !std::mem::replace(&mut entry.is_pending, true) {
            self.pending_ids.push_back(id);
        }
        Some(&mut entry.session)
    }

    /// Returns the response to a connection that is not accepted, whose bytes are in `buffer`.
    fn accept_connection(&mut self, now: Instant, incoming: Incoming, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let address = incoming.remote_address();
        let phase = if incoming.remote_address_validated() {
            Phase::admit_client(now, address, &self.table)
        } else if Arc::strong_count(&self.unvalidated_slot) <= MAX_UNVALIDATED_HANDSHAKE_COUNT {
            Some(Phase::Unvalidated { _slot: self.unvalidated_slot.clone() })
        } else {
            self.table.count_event("quic_retry_sent");
            let result = self.endpoint.retry(incoming, buffer);
            return result.map_err(|error| self.endpoint.ignore(error.into_incoming())).ok();
        };
        let Some(phase) = phase else { return Some(self.endpoint.refuse(incoming, buffer)) };
        match self.endpoint.accept(incoming, to_quic_time(now), buffer, None) {
            Ok((ConnectionHandle(index), connection)) => {
                let session = Session::new(now, connection, phase, self.table.clone());
                self.entries.insert(SessionId(index), Box::new(Entry { session, timer: None, is_pending: false }));
                self.schedule_session(SessionId(index));
                None
            }
            Err(error) => {
                self.table.count_event("handshake_failed");
                error.response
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
