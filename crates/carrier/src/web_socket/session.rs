//! One client's WebSocket, from its TLS handshake to its close.

use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_proto::Instant;
use blindrelay_proto::gateway_message::{MAX_MESSAGE_LENGTH, MAX_SENT_LENGTH, append_datagram, split_message};
use blindrelay_transport::RateLimit;
use tungstenite::handshake::MidHandshake;
use tungstenite::handshake::server::NoCallback;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{HandshakeError, Message, ServerHandshake, WebSocket};

use super::hello::HelloReader;
use super::stream::Stream;
use crate::admission::{Carrier, Permit, SessionTable};
use crate::session::{Event, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT};
use crate::tls::{ACME_ALPN, CertificateResolver, create_tls_config};

/// The most bytes that wait for a client whose TCP connection is stalled. The link treats further messages as lost.
const MAX_QUEUED_LENGTH: usize = 256 * MAX_SENT_LENGTH;
/// Viewers send little, and every session holds this much.
const READ_BUFFER_LENGTH: usize = 4096;
/// One call of [`Session::receive`] stops reading after this many bytes.
const READ_BUDGET_LENGTH: usize = 32 << 10;
/// The bytes of headers that a datagram may have, in TCP's stream. It needs about 35.
const DATAGRAM_OVERHEAD_LENGTH: usize = 96;
/// A session closes once it has sent this many bytes that datagrams do not account for. One incomplete TLS record, one
/// incomplete message and the read buffer fit. Empty frames and records cost time, and never reach the rate limit.
const MAX_UNACCOUNTED_LENGTH: usize = (17 << 10) + MAX_MESSAGE_LENGTH + READ_BUFFER_LENGTH;
/// This many bytes of a ClientHello count as a datagram.
const HELLO_CHARGE_LENGTH: usize = 256;
/// A session that sends more pings and pongs a second is closed. Browsers send none, and proxies a few a minute.
const CONTROL_FRAME_RATE: f64 = 2.0;

/// The settings that all sessions share. The default has no TLS, for a reverse proxy on the same host.
#[derive(Clone, Debug, Default)]
pub struct ServerConfig(Option<Arc<rustls::ServerConfig>>);

impl ServerConfig {
    /// Returns the settings of sessions that present `certificate`.
    pub fn new(certificate: CertificateResolver) -> Self {
        let mut config = create_tls_config(certificate, b"http/1.1");
        config.alpn_protocols.push(ACME_ALPN.to_vec());
        // A client decrypts only whole records, so a record of several messages would deliver them together.
        config.max_fragment_size = Some(MAX_SENT_LENGTH);
        Self(Some(Arc::new(config)))
    }
}

/// The session has ended, and the driver must drop it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionClosed;

/// What a session needs after [`Session::receive`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadState {
    /// The stream's next readiness event.
    Drained,
    /// Another call, because the stream may have more.
    Ready,
    /// Another call after a pause, because the client's address has used up its rate. TCP holds the rest back.
    Throttled,
    /// [`Session::answer_hello`], when the thread has the time for a TLS handshake.
    HelloReceived,
}

enum Phase<S: Read + Write> {
    Hello(Box<HelloReader<S>>),
    Handshake(MidHandshake<ServerHandshake<Stream<S>, NoCallback>>),
    Open(WebSocket<Stream<S>>),
    HandshakeFailed,
}

/// A session on a byte stream `S` of the driver, which reports `WouldBlock` instead of waiting.
pub struct Session<S: Read + Write> {
    phase: Phase<S>,
    address: SocketAddr,
    /// The end of the handshake's timeout, and later of the idle timeout.
    deadline: Instant,
    /// The messages for the next [`flush`](Self::flush).
    messages: Vec<Vec<u8>>,
    permit: Permit,
    control_frame_rate: RateLimit,
    /// See [`MAX_UNACCOUNTED_LENGTH`].
    unaccounted_length: usize,
}

impl<S: Read + Write> Session<S> {
    /// Starts the session of a client that has connected from `address`. Returns `None` if it exceeds a limit of `table`.
    pub fn accept(
        now: Instant,
        stream: S,
        address: SocketAddr,
        config: &ServerConfig,
        table: &Arc<SessionTable>,
    ) -> Option<Self> {
        let permit = table.admit_client(now, address, Carrier::WebSocket)?;
        let phase = match &config.0 {
            Some(config) => Phase::Hello(Box::new(HelloReader::new(stream, config.clone()))),
            None => start_upgrade(Stream::new(stream, None)),
        };
        Some(Self {
            phase,
            address,
            deadline: now + HANDSHAKE_TIMEOUT,
            messages: Vec::new(),
            permit,
            control_frame_rate: RateLimit::default(),
            unaccounted_length: 0,
        })
    }

    /// Returns whether the session has reported [`Event::Opened`].
    pub fn has_opened(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    /// Returns whether the client's address had more than its fair share of sessions.
    pub fn is_address_crowded(&self) -> bool {
        self.permit.is_address_crowded()
    }

    /// Returns whether the session waits for [`answer_hello`](Self::answer_hello).
    pub fn has_unanswered_hello(&self) -> bool {
        matches!(&self.phase, Phase::Hello(reader) if reader.has_hello())
    }

    /// Starts the TLS handshake after [`ReadState::HelloReceived`]. Call [`receive`](Self::receive) next.
    pub fn answer_hello(&mut self) -> Result<(), SessionClosed> {
        if let Phase::Hello(reader) = std::mem::replace(&mut self.phase, Phase::HandshakeFailed)
            && let Ok(stream) = reader.answer_hello()
        {
            self.phase = start_upgrade(stream);
            return Ok(());
        }
        Err(self.count_close("handshake_failed"))
    }

    /// Reads from the stream. Call it when the stream is readable or writable.
    pub fn receive(
        &mut self,
        now: Instant,
        handle_event: &mut impl FnMut(Event<'_>),
    ) -> Result<ReadState, SessionClosed> {
        if !self.permit.charge_input(now, 0) {
            self.permit.table().count_event("address_datagram_rate_exceeded");
            return Ok(ReadState::Throttled);
        }
        let state = match &mut self.phase {
            Phase::Open(_) => self.read_messages(now, handle_event)?,
            Phase::Hello(reader) => {
                let (read_length, result) = reader.read_hello();
                self.permit.charge_input(now, read_length.div_ceil(HELLO_CHARGE_LENGTH));
                match result {
                    Ok(()) if read_length > 0 && reader.has_hello() => ReadState::HelloReceived,
                    Ok(()) => ReadState::Drained,
                    Err(_) => return Err(self.count_close("handshake_failed")),
                }
            }
            _ => self.continue_handshake(now, handle_event).map_err(|_| self.count_close("handshake_failed"))?,
        };
        if self.unaccounted_length > MAX_UNACCOUNTED_LENGTH {
            return Err(self.count_close("excess_framing"));
        }
        Ok(state)
    }

    fn count_close(&self, reason: &'static str) -> SessionClosed {
        self.permit.table().count_event(reason);
        SessionClosed
    }

    fn read_messages(
        &mut self,
        now: Instant,
        handle_event: &mut impl FnMut(Event<'_>),
    ) -> Result<ReadState, SessionClosed> {
        let Phase::Open(web_socket) = &mut self.phase else { return Err(SessionClosed) };
        web_socket.get_mut().read_budget = READ_BUDGET_LENGTH;
        let (mut accounted_length, mut has_room) = (0, true);
        while has_room && let Some(message) = convert_result(web_socket.read())? {
            let mut datagram_count = 0;
            let forward_datagram = |datagram: &[u8]| {
                datagram_count += 1;
                accounted_length += datagram.len() + DATAGRAM_OVERHEAD_LENGTH;
                handle_event(Event::Datagram(datagram));
            };
            match message {
                Message::Binary(message) if split_message(&message, forward_datagram).is_ok() => {}
                Message::Ping(_) | Message::Pong(_) => {
                    if !self.control_frame_rate.consume_token(now, CONTROL_FRAME_RATE) {
                        return Err(self.count_close("control_frame_rate_exceeded"));
                    }
                }
                Message::Close(_) => return Err(SessionClosed),
                _ => return Err(self.count_close("malformed_message")),
            }
            has_room = self.permit.charge_input(now, datagram_count.max(1));
        }
        let read_length = std::mem::take(&mut web_socket.get_mut().read_length);
        // A read costs system calls even if it completes no message.
        self.permit.charge_input(now, usize::from(read_length > 0 && accounted_length == 0));
        self.unaccounted_length = (self.unaccounted_length + read_length).saturating_sub(accounted_length);
        Ok(if has_room && web_socket.get_ref().read_budget > 0 { ReadState::Drained } else { ReadState::Ready })
    }

    /// Queues `datagram` for [`flush`](Self::flush), so that the datagrams of one batch share a write.
    pub fn queue_datagram(&mut self, now: Instant, datagram: &[u8]) {
        if self.has_opened() {
            self.deadline = now + IDLE_TIMEOUT;
            append_datagram(&mut self.messages, datagram);
        }
    }

    /// Writes as much as the stream takes. Call it again when the stream is writable.
    pub fn flush(&mut self) -> Result<(), SessionClosed> {
        let Phase::Open(web_socket) = &mut self.phase else { return Ok(()) };
        for message in self.messages.drain(..) {
            match web_socket.write(Message::binary(message)) {
                Err(tungstenite::Error::WriteBufferFull(_)) => self.permit.table().count_event("client_queue_full"),
                result => _ = convert_result(result)?,
            }
        }
        convert_result(web_socket.flush()).map(drop)
    }

    /// Fails if the handshake has timed out, or the node has sent nothing for too long.
    pub fn check_deadline(&self, now: Instant) -> Result<(), SessionClosed> {
        if now < self.deadline {
            return Ok(());
        }
        Err(self.count_close(if self.has_opened() { "session_idle" } else { "handshake_failed" }))
    }

    fn continue_handshake(
        &mut self,
        now: Instant,
        handle_event: &mut impl FnMut(Event<'_>),
    ) -> Result<ReadState, SessionClosed> {
        let Phase::Handshake(mut handshake) = std::mem::replace(&mut self.phase, Phase::HandshakeFailed) else {
            return Err(SessionClosed);
        };
        self.permit.charge_input(now, 1);
        handshake.get_mut().get_mut().read_budget = READ_BUDGET_LENGTH;
        match handshake.handshake() {
            Ok(web_socket) => {
                (self.phase, self.deadline) = (Phase::Open(web_socket), now + IDLE_TIMEOUT);
                handle_event(Event::Opened(self.address));
                Ok(ReadState::Ready)
            }
            Err(HandshakeError::Interrupted(mut handshake)) => {
                let stream = handshake.get_mut().get_mut();
                convert_result(stream.flush().map_err(Into::into))?;
                self.unaccounted_length += std::mem::take(&mut stream.read_length);
                let state = if stream.read_budget == 0 { ReadState::Ready } else { ReadState::Drained };
                self.phase = Phase::Handshake(handshake);
                Ok(state)
            }
            Err(HandshakeError::Failure(_)) => Err(SessionClosed),
        }
    }
}

/// Sends a close frame, or answers the client's. Without one, a browser takes the end for a failure.
impl<S: Read + Write> Drop for Session<S> {
    fn drop(&mut self) {
        if let Phase::Open(web_socket) = &mut self.phase {
            let _ = web_socket.close(None);
        }
    }
}

fn start_upgrade<S: Read + Write>(stream: Stream<S>) -> Phase<S> {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_LENGTH)
        .write_buffer_size(4 * MAX_MESSAGE_LENGTH)
        .max_write_buffer_size(MAX_QUEUED_LENGTH)
        .max_message_size(Some(MAX_MESSAGE_LENGTH))
        .max_frame_size(Some(MAX_MESSAGE_LENGTH));
    Phase::Handshake(ServerHandshake::start(stream, NoCallback, Some(config)))
}

/// Returns `None` if the stream would block.
fn convert_result<T>(result: tungstenite::Result<T>) -> Result<Option<T>, SessionClosed> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(_) => Err(SessionClosed),
    }
}
