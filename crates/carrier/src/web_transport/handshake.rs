//! One client's QUIC connection in quinn-proto, from its first packet to the first datagram of its session.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::gateway_message::strip_padding;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Outbox};
use quinn_proto::{Connection, ConnectionHandle, Dir, Endpoint, Event as QuicEvent, ReadError, Side, StreamId};

use super::clock::{from_quic_time, to_quic_time};
use super::established::{Established, Resources};
use super::handoff::Recorder;
use super::http::{NO_ERROR, SESSION_STREAM_INDEX, encode_control_stream, encode_response};
use super::redundancy::HandshakeRedundancy;
use super::shedding::Exemption;
use crate::admission::{Carrier, Permit, SessionTable};
use crate::session::{Event, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, SessionId};

/// The server pings at this interval from the end of the QUIC handshake to the client's first datagram. The
/// acknowledgements show both peers their losses without a probe timeout, which doubles. Probes alone can even stall:
/// one of quinn-proto may hold only a repeated connection ID, which Chromium does not acknowledge.
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// A client that has sent no datagram after this many pings does not use its session, or is behind a long queue. Further pings are
/// this many times further apart.
const MAX_PROMPT_PING_COUNT: u32 = 20;
const LATE_PING_FACTOR: u32 = 10;

pub enum Phase {
    /// A forged source address must not use up the limits of that address's owner, so this holds no [`Permit`].
    Unvalidated {
        _slot: Arc<()>,
    },
    /// Waits for the client's request.
    Admitted(Permit),
    Open(Permit),
    /// The session was open, and has not yet reported its end.
    Closing,
    Closed,
}

impl Phase {
    /// Returns the phase of a client that has proven `address`, or `None` if it exceeds a limit.
    pub fn admit_client(now: Instant, address: SocketAddr, table: &Arc<SessionTable>) -> Option<Self> {
        table.admit_client(now, address, Carrier::WebTransport).map(Self::Admitted)
    }
}

pub struct Handshake {
    pub connection: Connection,
    recorder: Recorder,
    phase: Phase,
    /// The handshake proves the address that it started from. A later one may be unproven.
    first_address: SocketAddr,
    /// The end of the handshake's timeout, and later of the idle timeout.
    deadline: Instant,
    has_control_stream: bool,
    /// Whether a datagram has shown that the client's handshakes are complete.
    has_datagram: bool,
    redundancy: HandshakeRedundancy,
    ping_time: Instant,
    ping_count: u32,
    exemption: Exemption,
    table: Arc<SessionTable>,
}

impl Handshake {
    pub fn new(
        now: Instant,
        connection: Connection,
        recorder: Recorder,
        phase: Phase,
        exemption: Exemption,
        table: Arc<SessionTable>,
    ) -> Self {
        let (first_address, deadline) = (connection.remote_address(), now + HANDSHAKE_TIMEOUT);
        Self {
            connection,
            recorder,
            phase,
            first_address,
            deadline,
            has_control_stream: false,
            has_datagram: false,
            redundancy: HandshakeRedundancy::default(),
            ping_time: now,
            ping_count: 0,
            exemption,
            table,
        }
    }

    /// Returns whether the client's address may send another packet. An unproven client has no keys for a reply yet.
    pub fn admit_packet(&self, now: Instant) -> bool {
        match &self.phase {
            Phase::Admitted(permit) | Phase::Open(permit) => permit.admit_input(now),
            Phase::Unvalidated { .. } | Phase::Closing | Phase::Closed => true,
        }
    }

    /// Handles the connection's events, and passes the session's own to `handle_event`.
    pub fn handle_events(&mut self, now: Instant, handle_event: &mut impl FnMut(Event<'_>)) {
        while let Some(event) = self.connection.poll() {
            match event {
                QuicEvent::HandshakeDataReady => self.send_settings(),
                QuicEvent::Connected => {
                    self.ping_time = now + PING_INTERVAL;
                    self.send_settings();
                    if let Phase::Unvalidated { .. } = self.phase {
                        match Phase::admit_client(now, self.first_address, &self.table) {
                            Some(phase) => self.phase = phase,
                            None => self.close(now),
                        }
                    }
                }
                QuicEvent::Stream(_) => self.read_session_stream(now, handle_event),
                QuicEvent::DatagramReceived => self.forward_client_datagrams(now, handle_event),
                QuicEvent::ConnectionLost { .. } => self.abort(now),
                QuicEvent::DatagramsUnblocked => {}
            }
        }
        if let Phase::Closing = self.phase {
            self.phase = Phase::Closed;
            handle_event(Event::Closed);
        }
    }

    /// Returns whether the session is ready for [`into_established`](Self::into_established).
    pub fn is_complete(&self) -> bool {
        self.has_datagram && matches!(self.phase, Phase::Open(_)) && !self.connection.is_closed()
    }

    /// Takes the connection from quinn-proto. `None` means that the library has not behaved as [`Recorder`] expects.
    pub fn into_established(self, now: Instant, resources: &mut Resources) -> Option<Established> {
        let Phase::Open(permit) = self.phase else { return None };
        let addresses = [self.first_address, self.connection.remote_address()];
        let handoff = self.recorder.take_handoff(self.connection)?;
        Some(Established::new(now, handoff, addresses, permit, self.exemption, resources))
    }

    /// Runs the timers that are due, and appends all pending packets to `outbox`.
    pub fn advance(&mut self, now: Instant, outbox: &mut Outbox, handle_event: &mut impl FnMut(Event<'_>)) {
        self.handle_timeout(now);
        self.handle_events(now, handle_event);
        let proven_address = matches!(self.phase, Phase::Admitted(_) | Phase::Open(_)).then_some(self.first_address);
        self.redundancy.send_packets(to_quic_time(now), &mut self.connection, proven_address, outbox);
    }

    /// Lets `endpoint` issue and retire the connection IDs of this session, which is `id`. New ones wait for the next packet.
    pub fn exchange_endpoint_events(&mut self, id: SessionId, endpoint: &mut Endpoint) {
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(reply) = endpoint.handle_event(ConnectionHandle(id.0), event) {
                self.connection.handle_event(reply);
            }
        }
    }

    /// Returns when [`advance`](Self::advance) is due.
    pub fn poll_timeout(&mut self) -> Option<Instant> {
        find_earliest([self.connection.poll_timeout().map(from_quic_time), self.get_deadline(), self.get_ping_time()])
    }

    fn handle_timeout(&mut self, now: Instant) {
        if self.get_ping_time().is_some_and(|time| time <= now) {
            self.ping_count += 1;
            self.ping_time =
                now + PING_INTERVAL * if self.ping_count < MAX_PROMPT_PING_COUNT { 1 } else { LATE_PING_FACTOR };
            self.connection.ping();
        }
        self.connection.handle_timeout(to_quic_time(now));
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            if let Phase::Open(_) = self.phase {
                self.table.count_event("session_idle");
            }
            self.abort(now);
        }
    }

    /// Releases the session's permit, and tells the client.
    pub fn close(&mut self, now: Instant) {
        self.phase = if matches!(self.phase, Phase::Open(_) | Phase::Closing) { Phase::Closing } else { Phase::Closed };
        self.connection.close(to_quic_time(now), NO_ERROR.into(), Default::default());
    }

    /// Closes the session, and counts a failed handshake if it had not opened.
    fn abort(&mut self, now: Instant) {
        if matches!(self.phase, Phase::Unvalidated { .. } | Phase::Admitted(_)) {
            self.table.count_event("handshake_failed");
        }
        self.close(now);
    }

    fn get_ping_time(&self) -> Option<Instant> {
        let is_connected =
            matches!(self.phase, Phase::Admitted(_) | Phase::Open(_)) && !self.connection.is_handshaking();
        is_connected.then_some(self.ping_time)
    }

    fn get_deadline(&self) -> Option<Instant> {
        (!matches!(self.phase, Phase::Closing | Phase::Closed)).then_some(self.deadline)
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
    fn read_session_stream(&mut self, now: Instant, handle_event: &mut impl FnMut(Event<'_>)) {
        let stream = StreamId::new(Side::Client, Dir::Bi, SESSION_STREAM_INDEX.into());
        let is_new = self.connection.streams().accept(Dir::Bi) == Some(stream);
        if !discard_stream_data(&mut self.connection, stream) {
            self.abort(now);
        } else if is_new {
            let Phase::Admitted(permit) = std::mem::replace(&mut self.phase, Phase::Closed) else {
                return self.close(now);
            };
            (self.phase, self.deadline) = (Phase::Open(permit), now + IDLE_TIMEOUT);
            let _ = self.connection.send_stream(stream).write(&encode_response());
            handle_event(Event::Opened(self.first_address));
        }
    }

    fn forward_client_datagrams(&mut self, now: Instant, handle_event: &mut impl FnMut(Event<'_>)) {
        while let Some(datagram) = self.connection.datagrams().recv() {
            match (&self.phase, &*datagram) {
                (Phase::Open(permit), [SESSION_STREAM_INDEX, payload @ ..]) => {
                    self.has_datagram = true;
                    let payload = strip_padding(payload);
                    if permit.admit_input(now) && permit.check_datagram(payload) {
                        handle_event(Event::Datagram(payload));
                    }
                }
                _ => self.table.count_event("datagram_without_session"),
            }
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
    // The server polls the connection for packets after every event.
    let _ = chunks.finalize();
    is_open
}
