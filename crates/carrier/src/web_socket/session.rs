//! One client's WebSocket, from its TLS handshake to its close.

use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_proto::Instant;
use blindrelay_proto::gateway_message::{MAX_MESSAGE_LENGTH, MAX_SENT_LENGTH, append_datagram, split_message};
use rustls::ServerConnection;
use tungstenite::handshake::MidHandshake;
use tungstenite::handshake::server::NoCallback;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{HandshakeError, Message, ServerHandshake, WebSocket};

use super::stream::Stream;
use crate::admission::{Carrier, Permit, SessionTable};
use crate::session::{Event, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT};
use crate::tls::{ACME_ALPN, CertificateResolver, create_tls_config};

/// The most bytes that wait for a client whose TCP connection is stalled. The link treats further messages as lost.
const MAX_QUEUED_LENGTH: usize = 256 * MAX_SENT_LENGTH;
/// Viewers send little, and every session holds this much.
const READ_BUFFER_LENGTH: usize = 4096;
/// One call of [`Session::receive`] stops reading after this many bytes.
const READ_BUDGET_LENGTH: usize = 64 << 10;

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

enum Phase<S: Read + Write> {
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
        let tls = config.0.clone().map(|config| ServerConnection::new(config).expect("the record length is valid"));
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_LENGTH)
            .write_buffer_size(4 * MAX_MESSAGE_LENGTH)
            .max_write_buffer_size(MAX_QUEUED_LENGTH)
            .max_message_size(Some(MAX_MESSAGE_LENGTH))
            .max_frame_size(Some(MAX_MESSAGE_LENGTH));
        let phase = Phase::Handshake(ServerHandshake::start(Stream::new(stream, tls), NoCallback, Some(config)));
        Some(Self { phase, address, deadline: now + HANDSHAKE_TIMEOUT, messages: Vec::new(), permit })
    }

    /// Returns whether the session has reported [`Event::Opened`].
    pub fn has_opened(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    /// Reads from the stream, and returns whether that may have more. Call it when the stream is readable or writable.
    pub fn receive(&mut self, now: Instant, handle_event: &mut impl FnMut(Event<'_>)) -> Result<bool, SessionClosed> {
        let Phase::Open(web_socket) = &mut self.phase else {
            let result = self.continue_handshake(now, handle_event);
            return result.inspect_err(|_| self.permit.table().count_event("handshake_failed"));
        };
        web_socket.get_mut().read_budget = READ_BUDGET_LENGTH;
        while let Some(message) = convert_result(web_socket.read())? {
            let forward_datagram = |datagram: &[u8]| {
                if self.permit.check_datagram(now, datagram) {
                    handle_event(Event::Datagram(datagram));
                }
            };
            let is_valid = match message {
                Message::Binary(message) => split_message(&message, forward_datagram).is_ok(),
                Message::Ping(_) | Message::Pong(_) => true,
                Message::Text(_) | Message::Frame(_) => false,
                Message::Close(_) => return Err(SessionClosed),
            };
            if !is_valid {
                self.permit.table().count_event("malformed_message");
                return Err(SessionClosed);
            }
        }
        Ok(web_socket.get_ref().read_budget == 0)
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
        self.permit.table().count_event(if self.has_opened() { "session_idle" } else { "handshake_failed" });
        Err(SessionClosed)
    }

    /// Returns whether the stream may have more bytes.
    fn continue_handshake(
        &mut self,
        now: Instant,
        handle_event: &mut impl FnMut(Event<'_>),
    ) -> Result<bool, SessionClosed> {
        let Phase::Handshake(mut handshake) = std::mem::replace(&mut self.phase, Phase::HandshakeFailed) else {
            return Err(SessionClosed);
        };
        handshake.get_mut().get_mut().read_budget = READ_BUDGET_LENGTH;
        match handshake.handshake() {
            Ok(web_socket) => {
                (self.phase, self.deadline) = (Phase::Open(web_socket), now + IDLE_TIMEOUT);
                handle_event(Event::Opened(self.address));
                Ok(true)
            }
            Err(HandshakeError::Interrupted(mut handshake)) => {
                let stream = handshake.get_mut().get_mut();
                convert_result(stream.flush().map_err(Into::into))?;
                let has_more = stream.read_budget == 0;
                self.phase = Phase::Handshake(handshake);
                Ok(has_more)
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

/// Returns `None` if the stream would block.
fn convert_result<T>(result: tungstenite::Result<T>) -> Result<Option<T>, SessionClosed> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(_) => Err(SessionClosed),
    }
}
