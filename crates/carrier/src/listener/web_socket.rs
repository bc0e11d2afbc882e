//! WebSocket sessions on their TCP connections.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_net::clock::get_instant;
use blindrelay_net::tcp::configure_tunnel_socket;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Transmit};
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use slab::Slab;
use socket2::{Domain, SockAddr, Socket, Type};

use super::interface::{FIRST_TOKEN, Listener};
use crate::admission::SessionTable;
use crate::pacer::{HandshakePacer, HandshakeQueues};
use crate::session::{Event, SessionId};
use crate::tls::CertificateResolver;
use crate::web_socket::{ReadState, ServerConfig, Session, SessionClosed};

const LISTEN_BACKLOG: i32 = 4096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// The most connections that a turn accepts, and the most that it reads.
const MAX_RECEIVE_COUNT: usize = 32;
/// The most sessions in each queue for a TLS handshake.
const MAX_QUEUED_COUNT: usize = 4096;
/// How long a session is not read after its address has used up its rate.
const THROTTLE_DURATION: Duration = Duration::from_millis(50);
/// The sessions' deadlines are checked at this interval.
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
const LISTENER_TOKEN: Token = Token(FIRST_TOKEN.0 + 1);
/// A session's token is this plus its ID.
const FIRST_SESSION_TOKEN: Token = Token(FIRST_TOKEN.0 + 2);

struct Entry {
    session: Session<TcpStream>,
    /// Whether the session is in `ready_ids` or `throttled_ids`.
    is_ready: bool,
    /// Whether the session is in `unflushed_ids`.
    needs_flush: bool,
    is_closed: bool,
}

impl Entry {
    fn has_unanswered_hello(&self) -> bool {
        !self.is_closed && self.session.has_unanswered_hello()
    }
}

/// Serves WebSocket for one thread. Dropping it closes its sessions.
pub struct WebSocketListener {
    socket: TcpListener,
    local_address: SocketAddr,
    registry: Option<Registry>,
    config: ServerConfig,
    entries: Slab<Entry>,
    ready_ids: VecDeque<SessionId>,
    throttled_ids: VecDeque<SessionId>,
    /// When `throttled_ids` are read again.
    resume_time: Option<Instant>,
    /// The sessions whose ClientHello waits for the pacer.
    hellos: HandshakeQueues<SessionId>,
    unflushed_ids: Vec<SessionId>,
    /// When to accept connections. `None` waits for the socket.
    accept_time: Option<Instant>,
    pacer: HandshakePacer,
    sweep_time: Instant,
    table: Arc<SessionTable>,
}

impl WebSocketListener {
    /// Binds `listener_count` listeners to the TCP port of `address`. Without a `certificate` they use no TLS.
    pub(super) fn bind_group(
        address: SocketAddr,
        listener_count: u8,
        certificate: Option<CertificateResolver>,
        table: &Arc<SessionTable>,
    ) -> io::Result<Vec<Self>> {
        let config = certificate.map(ServerConfig::new).unwrap_or_default();
        let create_listener = |socket: Socket| {
            socket.listen(LISTEN_BACKLOG)?;
            let socket = TcpListener::from_std(socket.into());
            Ok(Self {
                local_address: socket.local_addr()?,
                socket,
                registry: None,
                config: config.clone(),
                entries: Slab::new(),
                ready_ids: VecDeque::new(),
                throttled_ids: VecDeque::new(),
                resume_time: None,
                hellos: Default::default(),
                unflushed_ids: Vec::new(),
                accept_time: None,
                pacer: HandshakePacer::default(),
                sweep_time: Instant::ZERO,
                table: table.clone(),
            })
        };
        bind_socket_group(address, listener_count)?.into_iter().map(create_listener).collect()
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    fn accept_connection(&mut self, now: Instant) -> io::Result<()> {
        let (mut stream, address) = self.socket.accept()?;
        configure_tunnel_socket(&stream);
        let token = Token(FIRST_SESSION_TOKEN.0 + self.entries.vacant_key());
        let registry = self.registry.as_ref().expect("the listener is registered");
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        if let Some(session) = Session::accept(now, stream, address, &self.config, &self.table) {
            self.entries.insert(Entry { session, is_ready: false, needs_flush: false, is_closed: false });
        }
        Ok(())
    }

    /// Starts the TLS handshakes that the pacer allows.
    fn answer_hellos(&mut self, now: Instant) {
        while self.pacer.next_time() <= now
            && let Some(id) = self.hellos.pop_client()
        {
            let Some(entry) = self.schedule_flush(id).filter(|entry| entry.has_unanswered_hello()) else { continue };
            entry.is_closed = entry.session.answer_hello().is_err();
            self.pacer.record_handshake(now);
            self.schedule_read(id);
        }
    }

    fn schedule_read(&mut self, id: SessionId) {
        if self.entries.get_mut(id.0).is_some_and(|entry| !std::mem::replace(&mut entry.is_ready, true)) {
            self.ready_ids.push_back(id);
        }
    }

    fn read_session(&mut self, now: Instant, id: SessionId, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        let Some(entry) = self.schedule_flush(id).filter(|entry| !entry.is_closed) else { return };
        let result = entry.session.receive(now, &mut |event| handle_event(id, event));
        entry.is_ready = matches!(result, Ok(ReadState::Ready | ReadState::Throttled));
        match result {
            Ok(ReadState::Drained) => {}
            Ok(ReadState::Ready) => self.ready_ids.push_back(id),
            Ok(ReadState::Throttled) => {
                self.throttled_ids.push_back(id);
                self.resume_time.get_or_insert(now + THROTTLE_DURATION);
            }
            Ok(ReadState::HelloReceived) => {
                let index = usize::from(entry.session.is_address_crowded());
                if self.hellos.queues[index].len() < MAX_QUEUED_COUNT {
                    self.hellos.queues[index].push_back(id);
                } else {
                    self.table.count_event("handshake_queue_full");
                    self.close_session(now, id);
                }
            }
            Err(SessionClosed) => entry.is_closed = true,
        }
    }

    /// Returns the entry of the session `id`, and makes the next `flush` serve it.
    fn schedule_flush(&mut self, id: SessionId) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(id.0)?;
        if !std::mem::replace(&mut entry.needs_flush, true) {
            self.unflushed_ids.push(id);
        }
        Some(entry)
    }
}

impl Listener for WebSocketListener {
    fn register(&mut self, registry: &Registry) -> io::Result<()> {
        self.registry = Some(registry.try_clone()?);
        registry.register(&mut self.socket, LISTENER_TOKEN, Interest::READABLE)
    }

    fn handle_ready(&mut self, token: Token) {
        if token == LISTENER_TOKEN {
            self.accept_time.get_or_insert(Instant::ZERO);
        } else if let Some(index) = token.0.checked_sub(FIRST_SESSION_TOKEN.0) {
            self.schedule_read(SessionId(index));
        }
    }

    fn receive(&mut self, handle_event: &mut impl FnMut(SessionId, Event<'_>)) -> bool {
        let now = get_instant();
        for _ in 0..MAX_RECEIVE_COUNT {
            if self.accept_time.is_none_or(|time| time > now) {
                break;
            }
            match self.accept_connection(now) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.accept_time = None,
                Err(_) => {
                    self.table.count_event("accept_failed");
                    self.accept_time = Some(now + ACCEPT_RETRY_INTERVAL);
                }
            }
        }
        self.answer_hellos(now);
        // A session that uses up the rate is throttled last, so that the address's other sessions go first now.
        if self.resume_time.take_if(|time| *time <= now).is_some() {
            self.ready_ids.append(&mut self.throttled_ids);
        }
        for _ in 0..self.ready_ids.len().min(MAX_RECEIVE_COUNT) {
            let Some(id) = self.ready_ids.pop_front() else { break };
            self.read_session(now, id, handle_event);
        }
        !self.ready_ids.is_empty()
    }

    fn take_handshake_count(&mut self) -> usize {
        std::mem::take(&mut self.pacer.started_count)
    }

    fn set_handshake_rate(&mut self, rate: f64) {
        self.pacer.set_rate(rate);
    }

    fn queue_datagrams(&mut self, now: Instant, id: SessionId, datagrams: Transmit<'_>) {
        if let Some(entry) = self.schedule_flush(id) {
            datagrams.datagrams().for_each(|datagram| entry.session.queue_datagram(now, datagram));
        }
    }

    fn flush(&mut self, now: Instant, handle_event: &mut impl FnMut(SessionId, Event<'_>)) {
        if now >= self.sweep_time {
            self.sweep_time = now + SWEEP_INTERVAL;
            let is_expired = |entry: &Entry| !entry.is_closed && entry.session.check_deadline(now).is_err();
            let expired = self.entries.iter().filter(|(_, entry)| is_expired(entry));
            for id in expired.map(|(index, _)| SessionId(index)).collect::<Vec<_>>() {
                self.close_session(now, id);
            }
            for queue in &mut self.hellos.queues {
                queue.retain(|id| self.entries.get(id.0).is_some_and(Entry::has_unanswered_hello));
            }
        }
        for id in self.unflushed_ids.drain(..) {
            let entry = &mut self.entries[id.0];
            entry.needs_flush = false;
            if (entry.is_closed || entry.session.flush().is_err()) && self.entries.remove(id.0).session.has_opened() {
                handle_event(id, Event::Closed);
            }
        }
    }

    fn close_session(&mut self, _now: Instant, id: SessionId) {
        if let Some(entry) = self.schedule_flush(id) {
            entry.is_closed = true;
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if !self.ready_ids.is_empty() || !self.unflushed_ids.is_empty() {
            return Some(Instant::ZERO);
        }
        let hello_time = (!self.hellos.is_empty()).then_some(self.pacer.next_time());
        let sweep_time = (!self.entries.is_empty()).then_some(self.sweep_time);
        find_earliest([self.accept_time, hello_time, self.resume_time, sweep_time])
    }
}

/// Binds `socket_count` non-blocking TCP sockets to `address`. The address `[::]` serves both IPv6 and IPv4.
fn bind_socket_group(address: SocketAddr, socket_count: u8) -> io::Result<Vec<Socket>> {
    let mut bound_address = SockAddr::from(address);
    let bind_socket = |index| {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        // The first socket sets SO_REUSEPORT only after binding. Otherwise it would join another process's group.
        socket.set_reuse_port(index > 0)?;
        socket.bind(&bound_address)?;
        socket.set_reuse_port(socket_count > 1)?;
        bound_address = socket.local_addr()?;
        Ok(socket)
    };
    (0..socket_count).map(bind_socket).collect()
}
