//! A WebTransport server on its UDP socket.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use blindrelay_net::clock::get_instant;
use blindrelay_net::{ReceiveBuffer, ShortPacketFilter, Socket};
use blindrelay_proto::{Entropy, Instant, Outbox, Transmit};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::drop_reporter::DropReporter;
use super::interface::{FIRST_TOKEN, Listener};
use crate::admission::SessionTable;
use crate::session::{Event, SessionId};
use crate::web_transport::{Server, ServerConfig};

/// The most batches of the clients' packets that a turn reads, so that a flood of them cannot stop the sending.
const MAX_RECEIVE_COUNT: usize = 8;
const SOCKET_TOKEN: Token = FIRST_TOKEN;

/// Serves WebTransport for one thread. Dropping it closes its sessions.
pub struct WebTransportListener {
    socket: Socket,
    server: Server,
    buffer: ReceiveBuffer,
    outbox: Outbox,
    is_readable: bool,
    packet_filter: Option<ShortPacketFilter>,
    drop_reporter: DropReporter,
    table: Arc<SessionTable>,
}

impl WebTransportListener {
    /// Binds `listener_count` listeners to the UDP port of `address`. A client whose address changes stays with its
    /// listener. More than one needs Linux.
    pub(super) fn bind_group(
        address: SocketAddr,
        listener_count: u8,
        config: &ServerConfig,
        table: &Arc<SessionTable>,
    ) -> io::Result<Vec<Self>> {
        let create_listener = |(socket, index)| Self {
            socket,
            server: Server::new(config, index, table.clone(), &mut Entropy::from_system()),
            buffer: ReceiveBuffer::default(),
            outbox: Outbox::default(),
            is_readable: false,
            packet_filter: None,
            drop_reporter: DropReporter::default(),
            table: table.clone(),
        };
        let sockets = Socket::bind_quic_group(address, listener_count)?;
        Ok(sockets.into_iter().zip(0..listener_count).map(create_listener).collect())
    }

    /// Starts to load what `queue_datagrams` needs for the sessions `ids` into the CPU cache.
    pub(super) fn prefetch_senders(&self, ids: impl Iterator<Item = SessionId>) {
        self.server.prefetch_senders(ids);
    }

    /// Runs before the first packet of a handshake is sent, so that the client's replies are exempt.
    fn update_packet_filter(&mut self, now: Instant) {
        let filter = self.server.update_packet_filter(now);
        // The socket counts the filter's drops when it is replaced.
        if self.packet_filter.as_ref() != filter || self.drop_reporter.is_due(now) {
            self.packet_filter = filter.cloned();
            #[cfg(target_os = "linux")]
            if self.socket.set_short_packet_filter(filter).is_err() {
                self.table.count_event("socket_filter_failed");
            }
        }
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

    fn receive(&mut self, handle_event: &mut impl FnMut(SessionId, Event<'_>)) -> bool {
        for _ in 0..MAX_RECEIVE_COUNT {
            if !self.is_readable {
                break;
            }
            let now = get_instant();
            self.is_readable = self.socket.fill_buffer(&mut self.buffer);
            self.server.prefetch_receivers(self.buffer.iterate_datagrams());
            self.buffer.visit_datagrams(|_, source, packet| {
                self.server.handle_packet(now, source, packet, &mut self.outbox, handle_event);
            });
        }
        self.is_readable
    }

    fn set_handshake_rate(&mut self, rate: f64) {
        self.server.set_handshake_rate(rate);
    }

    fn take_handshake_count(&mut self) -> usize {
        self.server.take_handshake_count()
    }

    fn queue_datagrams(&mut self, now: Instant, id: SessionId, datagrams: Transmit<'_>) {
        self.server.send_datagrams(now, id, datagrams, &mut self.outbox);
    }

    fn flush(&mut self, now: Instant, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        self.server.advance(now, &mut self.outbox, handle_event);
        self.update_packet_filter(now);
        self.socket.send(&mut self.outbox);
        if self.drop_reporter.is_due(now) {
            self.drop_reporter.report_drops(now, self.socket.get_counters(), &self.table);
        }
    }

    fn close_session(&mut self, now: Instant, id: SessionId) {
        self.server.close_session(now, id, &mut self.outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if self.is_readable || !self.outbox.is_empty() { Some(Instant::ZERO) } else { self.server.poll_timeout() }
    }
}

impl AsFd for WebTransportListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Drop for WebTransportListener {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let now = get_instant();
            self.server.close_all_sessions(now, &mut self.outbox);
            self.flush(now, &mut |_, _| {});
        }
    }
}
