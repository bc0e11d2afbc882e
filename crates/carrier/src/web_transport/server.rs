//! The QUIC endpoint of one worker, and its sessions.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_net::ShortPacketFilter;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Outbox, Transmit, prefetch_value};
use blindrelay_transport::RateLimit;
use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::acceptor::Acceptor;
use super::clock::to_quic_time;
use super::config::{CONNECTION_ID_LENGTH, ServerConfig, TagSlot};
use super::established::{Closing, Direction, Established, Resources};
use super::handoff::RecordingConfig;
use super::handshake::{Handshake, Phase};
use super::shedding::{MIN_SESSION_COUNT, TagClock};
use crate::admission::SessionTable;
use crate::session::{Event, SessionId};

/// Stateless resets per second. Each is shorter than the packet that it answers.
const RESET_RATE: f64 = 2000.0;

/// A connection ID that the server has issued.
type LocalId = [u8; CONNECTION_ID_LENGTH];

/// quinn-proto runs a connection until the session's first datagram, and [`Established`] from then on.
#[expect(clippy::large_enum_variant, reason = "a packet of an open session must not need a further cache miss")]
enum Session {
    Handshake(Box<Handshake>),
    Established(Established),
    Closing(Closing),
}

struct Entry {
    session: Session,
    /// The session's key in `Server::timers`. It may be earlier than the session's timeout.
    timer: Option<Instant>,
    /// The session's key in `Server::routes`.
    local_id: Option<LocalId>,
}

/// Serves WebTransport on one UDP socket. It reads no clock and does no I/O.
///
/// When [`poll_timeout`](Self::poll_timeout) is due, which any other call may cause, call [`advance`](Self::advance).
pub struct Server {
    /// Keeps the connection IDs of every session, also of an established one.
    endpoint: Endpoint,
    recording_config: Arc<RecordingConfig>,
    /// By the index of the endpoint's handle, which is the session's ID.
    entries: Vec<Option<Entry>>,
    /// The connection ID that each established session has used last. It spares those packets the endpoint's copy.
    routes: FxHashMap<LocalId, SessionId>,
    timers: BTreeSet<(Instant, SessionId)>,
    acceptor: Acceptor,
    reset_limit: RateLimit,
    tag_clock: TagClock,
    tag_slot: Arc<TagSlot>,
    resources: Resources,
    table: Arc<SessionTable>,
}

impl Server {
    /// Returns the server of the worker `worker_index`, which is the first byte of each connection ID that it issues.
    pub fn new(config: &ServerConfig, worker_index: u8, table: Arc<SessionTable>, entropy: &mut Entropy) -> Self {
        let tag_slot = Arc::new(TagSlot::default());
        let (endpoint, recording_config) = config.create_endpoint(worker_index, tag_slot.clone(), entropy);
        Self {
            endpoint,
            recording_config,
            entries: Vec::new(),
            routes: FxHashMap::default(),
            timers: BTreeSet::new(),
            acceptor: Acceptor::new(table.clone()),
            reset_limit: RateLimit::default(),
            tag_clock: TagClock::new(entropy),
            tag_slot,
            resources: Resources::new(entropy.fork()),
            table,
        }
    }

    /// Sets how many handshakes start in a second. Further clients wait. `rate` is positive.
    pub fn set_handshake_rate(&mut self, rate: f64) {
        self.acceptor.pacer.set_rate(rate);
    }

    /// Returns which of the clients' packets the socket should drop at `now`. It changes up to 16 times a second.
    pub fn update_packet_filter(&mut self, now: Instant) -> Option<&ShortPacketFilter> {
        self.is_shedding().then(|| self.tag_clock.update_filter(now))
    }

    fn is_shedding(&self) -> bool {
        self.routes.len() >= MIN_SESSION_COUNT
    }

    /// Returns how many handshakes have started since the last call.
    pub fn take_handshake_count(&mut self) -> usize {
        std::mem::take(&mut self.acceptor.pacer.started_count)
    }

    /// Starts to load what [`handle_packet`](Self::handle_packet) needs for each of `packets` into the CPU cache.
    pub fn prefetch_receivers<'a>(&self, packets: impl Iterator<Item = &'a [u8]>) {
        let ids = packets.filter_map(|packet| self.routes.get(packet.get(1..)?.first_chunk()?).copied());
        self.prefetch_sessions(ids, Direction::Receive);
    }

    /// Does the same for [`send_datagrams`](Self::send_datagrams).
    pub fn prefetch_senders(&self, ids: impl Iterator<Item = SessionId>) {
        self.prefetch_sessions(ids, Direction::Send);
    }

    /// Each pass needs what the previous one has loaded, and the cache misses within a pass overlap.
    fn prefetch_sessions(&self, ids: impl Iterator<Item = SessionId>, direction: Direction) {
        let entries: SmallVec<[_; 32]> = ids.filter_map(|id| self.entries.get(id.0)).collect();
        entries.iter().for_each(|entry| prefetch_value(*entry));
        for entry in entries {
            if let Some(Entry { session: Session::Established(session), .. }) = entry {
                session.prefetch_state(direction);
            }
        }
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
        let local_id = match packet {
            [..0x80, rest @ ..] => rest.first_chunk().copied(),
            _ if self.acceptor.admit_long_packet(now, source) => None,
            _ => return,
        };
        self.resources.defers_acks = self.is_shedding();
        let route = local_id.and_then(|local_id| self.routes.get(&local_id).copied());
        let Some(id) = route.or_else(|| self.handle_unrouted_packet(now, (source, packet), outbox, handle_event))
        else {
            return;
        };
        // A long header belongs to the session's finished handshake.
        let (Some(local_id), Some(entry)) = (local_id, &mut self.entries[id.0]) else { return };
        match &mut entry.session {
            Session::Established(session) => {
                let handle_event = &mut |event: Event<'_>| handle_event(id, event);
                let is_authentic =
                    session.handle_packet(now, (source, packet), &mut self.resources, outbox, handle_event);
                if is_authentic && route.is_none() {
                    entry.local_id.replace(local_id).map(|last_id| self.routes.remove(&last_id));
                    self.routes.insert(local_id, id);
                }
                self.update_timer(id);
            }
            Session::Closing(closing) => closing.handle_packet(source, outbox),
            Session::Handshake(_) => unreachable!("quinn-proto has taken the packet"),
        }
    }

    /// Appends packets with `datagrams` for the client of the session `id` to `outbox`, whatever their destination.
    /// They are dropped unless that client has sent a datagram.
    pub fn send_datagrams(&mut self, now: Instant, id: SessionId, datagrams: Transmit<'_>, outbox: &mut Outbox) {
        if let Some(Some(Entry { session: Session::Established(session), .. })) = self.entries.get_mut(id.0) {
            session.send_datagrams(now, datagrams, &mut self.resources, outbox);
            // Otherwise sending only postpones timeouts.
            if session.is_closed() {
                self.update_timer(id);
            }
        }
    }

    /// Closes the session `id`, and tells its client.
    pub fn close_session(&mut self, now: Instant, id: SessionId, outbox: &mut Outbox) {
        match self.entries.get_mut(id.0).and_then(Option::as_mut).map(|entry| &mut entry.session) {
            Some(Session::Handshake(handshake)) => handshake.close(now),
            Some(Session::Established(session)) => session.close(outbox),
            Some(Session::Closing(_)) | None => return,
        }
        self.schedule_session(id, Instant::ZERO);
    }

    /// Closes all sessions, including those in their handshake.
    pub fn close_all_sessions(&mut self, now: Instant, outbox: &mut Outbox) {
        self.acceptor.clear_queues(&mut self.endpoint);
        (0..self.entries.len()).for_each(|index| self.close_session(now, SessionId(index), outbox));
    }

    /// Runs the handshakes and the timers that are due, and appends the resulting packets to `outbox`.
    pub fn advance(&mut self, now: Instant, outbox: &mut Outbox, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        while let Some((incoming, phase)) = self.acceptor.take_request(now, &mut self.endpoint) {
            self.start_handshake(now, incoming, phase, outbox);
        }
        // A session that is due again waits for the next call.
        for (_, id) in Vec::from_iter(self.timers.extract_if(..=(now, SessionId(usize::MAX)), |_| true)) {
            let entry = self.entries[id.0].as_mut().expect("a timer has its session");
            entry.timer = None;
            let has_ended = match &mut entry.session {
                Session::Handshake(handshake) => {
                    handshake.advance(now, outbox, &mut |event| handle_event(id, event));
                    handshake.exchange_endpoint_events(id, &mut self.endpoint);
                    handshake.connection.is_drained()
                }
                Session::Established(session) => {
                    session.handle_timeout(now, &mut self.resources, outbox);
                    if let Some(closing) = session.take_closing(now) {
                        entry.session = Session::Closing(closing);
                        handle_event(id, Event::Closed);
                    }
                    false
                }
                // The endpoint frees the session's connection IDs.
                Session::Closing(_) => {
                    self.endpoint.handle_event(ConnectionHandle(id.0), EndpointEvent::drained());
                    true
                }
            };
            if has_ended {
                entry.local_id.map(|local_id| self.routes.remove(&local_id));
                self.entries[id.0] = None;
            }
            self.update_timer(id);
        }
    }

    /// Returns when [`advance`](Self::advance) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.timers.first().map(|(time, _)| *time), self.acceptor.poll_timeout()])
    }

    /// Lets quinn-proto process `packet`. Returns the ID of an established session if the packet is for that instead.
    fn handle_unrouted_packet(
        &mut self,
        now: Instant,
        (source, packet): (SocketAddr, &[u8]),
        outbox: &mut Outbox,
        handle_event: &mut impl FnMut(SessionId, Event<'_>),
    ) -> Option<SessionId> {
        let mut buffer = Vec::new();
        let response = match self.endpoint.handle(to_quic_time(now), source, None, None, packet.into(), &mut buffer)? {
            DatagramEvent::ConnectionEvent(ConnectionHandle(index), event) => {
                let id = SessionId(index);
                let Session::Handshake(handshake) = &mut self.entries.get_mut(index)?.as_mut()?.session else {
                    return Some(id);
                };
                if !handshake.admit_packet(now) {
                    return None;
                }
                handshake.connection.handle_event(event);
                handshake.handle_events(now, &mut |event| handle_event(id, event));
                if handshake.is_complete() {
                    self.establish_session(now, id, handle_event);
                }
                self.schedule_session(id, Instant::ZERO);
                return None;
            }
            DatagramEvent::NewConnection(incoming) => {
                let reply = self.acceptor.handle_incoming(now, incoming, &mut self.endpoint, &mut buffer)?;
                // Like the handshake's other packets, it is sent twice. Both copies are far shorter than the request.
                outbox.push(reply.destination, &buffer[..reply.size]);
                reply
            }
            DatagramEvent::Response(_) if packet[0] < 0x80 && !self.reset_limit.consume_token(now, RESET_RATE) => {
                self.table.count_event("quic_reset_rate_exceeded");
                return None;
            }
            DatagramEvent::Response(transmit) => transmit,
        };
        outbox.push(response.destination, &buffer[..response.size]);
        None
    }

    fn start_handshake(&mut self, now: Instant, incoming: Incoming, phase: Phase, outbox: &mut Outbox) {
        let mut buffer = Vec::new();
        self.tag_slot.set_tag(Some(self.tag_clock.get_tag(now)));
        let result = self.endpoint.accept(incoming, to_quic_time(now), &mut buffer, None);
        self.tag_slot.set_tag(None);
        let recorder = self.recording_config.take_recorder();
        match result {
            Ok((ConnectionHandle(index), connection)) => {
                let recorder = recorder.expect("a connection has a TLS session");
                let exemption = self.tag_clock.exempt_tag(now);
                let handshake = Handshake::new(now, connection, recorder, phase, exemption, self.table.clone());
                self.entries.resize_with(self.entries.len().max(index + 1), || None);
                let session = Session::Handshake(Box::new(handshake));
                self.entries[index] = Some(Entry { session, timer: None, local_id: None });
                self.schedule_session(SessionId(index), Instant::ZERO);
            }
            Err(error) => {
                self.table.count_event("handshake_failed");
                error.response.iter().for_each(|transmit| outbox.push(transmit.destination, &buffer[..transmit.size]));
            }
        }
    }

    fn establish_session(&mut self, now: Instant, id: SessionId, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        let Some(Entry { session: Session::Handshake(mut handshake), timer, .. }) = self.entries[id.0].take() else {
            unreachable!("the session {id:?} is in its handshake");
        };
        timer.map(|time| self.timers.remove(&(time, id)));
        handshake.exchange_endpoint_events(id, &mut self.endpoint);
        let session = handshake.into_established(now, &mut self.resources).map_or_else(
            || {
                self.table.count_event("quic_handoff_failed");
                handle_event(id, Event::Closed);
                Session::Closing(Closing::new(now, None))
            },
            Session::Established,
        );
        self.entries[id.0] = Some(Entry { session, timer: None, local_id: None });
    }

    fn update_timer(&mut self, id: SessionId) {
        let timeout = self.entries[id.0].as_mut().and_then(|entry| match &mut entry.session {
            Session::Handshake(handshake) => handshake.poll_timeout(),
            Session::Established(session) => Some(session.poll_timeout()),
            Session::Closing(closing) => Some(closing.deadline),
        });
        timeout.into_iter().for_each(|timeout| self.schedule_session(id, timeout));
    }

    /// Makes `advance` serve the session `id` by `time`. Every packet postpones some timeout, so a timer is moved only
    /// when it would be late.
    fn schedule_session(&mut self, id: SessionId, time: Instant) {
        if let Some(entry) = self.entries[id.0].as_mut().filter(|entry| entry.timer.is_none_or(|timer| time < timer)) {
            entry.timer.replace(time).map(|timer| self.timers.remove(&(timer, id)));
            self.timers.insert((time, id));
        }
    }
}
