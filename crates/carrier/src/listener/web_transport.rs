//! A WebTransport server on its UDP socket.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use blindrelay_net::clock::get_instant;
use blindrelay_proto::{Entropy, Instant};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::drop_reporter::DropReporter;
use super::interface::{FIRST_TOKEN, Listener};
use super::quic_socket::{PacketBuffer, QuicSocket};
use crate::admission::SessionTable;
use crate::session::{Event, SessionId};
use crate::tls::CertificateResolver;
use crate::web_transport::{Server, ServerConfig};

/// The most batches of the clients' packets that a turn reads, so that a flood of them cannot stop the sending.
const MAX_RECEIVE_COUNT: usize = 8;
const SOCKET_TOKEN: Token = FIRST_TOKEN;

/// Serves WebTransport for one thread. Dropping it closes its sessions.
pub struct WebTransportListener {
    socket: QuicSocket,
    server: Server,
    buffer: PacketBuffer,
    is_readable: bool,
    drop_reporter: DropReporter,
    table: Arc<SessionTable>,
}

impl WebTransportListener {
    /// Binds `listener_count` listeners to the UDP port of `address`. On Linux, a client whose address changes stays
    /// with its listener.
    pub fn bind_group(
        address: SocketAddr,
        listener_count: u8,
        certificate: CertificateResolver,
        table: &Arc<SessionTable>,
    ) -> io::Result<Vec<Self>> {
        let config = ServerConfig::new(certificate);
        let create_listener = |(socket, index)| Self {
            socket,
            server: Server::new(&config, index, table.clone(), &mut Entropy::from_system()),
            buffer: PacketBuffer::default(),
            is_readable: false,
            drop_reporter: DropReporter::default(),
            table: table.clone(),
        };
        let sockets = QuicSocket::bind_group(address, listener_count)?;
        Ok(sockets.into_iter().zip(0..listener_count).map(create_listener).collect())
    }
}

impl Listener for WebTransportListener {
    fn register(&mut self, registry: &Registry) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.socket.as_raw_fd()), SOCKET_TOKEN, Interest::READABLE)
    }

    fn handle_ready(&mut self, token: Token) {
        self.is_readable |= token == SOCKET_TOKEN;
    }

    fn handle_event_backlog(&mut self) {
        self.is_readable = true;
    }

    fn receive(&mut self, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        for _ in 0..MAX_RECEIVE_COUNT {
            if !self.is_readable {
                return;
            }
            let now = get_instant();
            if self.drop_reporter.is_due(now) {
                self.drop_reporter.report_drops(now, self.socket.get_counters(), &self.table);
            }
            self.is_readable = self.socket.receive_packets(&mut self.buffer, |message, packet| {
                self.server.handle_packet(now, (message.addr, message.dst_ip), packet, handle_event);
            });
        }
    }

    fn queue_datagram(&mut self, now: Instant, id: SessionId, datagram: &[u8]) {
        self.server.queue_datagram(now, id, datagram);
    }

    fn flush(&mut self, now: Instant, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        self.server.advance(now, self.socket.get_max_segment_count(), handle_event, |transmit, contents| {
            if let Err(error) = self.socket.send_packets(transmit, contents) {
                let is_full = error.kind() == io::ErrorKind::WouldBlock;
                self.table.count_event(if is_full { "socket_send_buffer_full" } else { "quic_send_failed" });
            }
        });
    }

    fn close_session(&mut self, now: Instant, id: SessionId) {
        self.server.close_session(now, id);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if self.is_readable { Some(Instant::ZERO) } else { self.server.poll_timeout() }
    }
}

impl Drop for WebTransportListener {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let now = get_instant();
            self.server.close_all_sessions(now);
            self.flush(now, &mut |_, _| {});
        }
    }
}
