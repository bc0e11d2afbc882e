//! What the WebSocket listener lets a client cost, on loopback.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindrelay_net::clock::get_instant;
use mio::{Events, Poll};
use socket2::{Domain, Socket, Type};

use super::network::create_certificate;
use crate::listener::{Listener, ListenerGroup, WebSocketListener};
use crate::{Event, Limits, SessionTable};

const TIMEOUT: Duration = Duration::from_secs(60);
const UPGRADE_REQUEST: &[u8] = b"GET / HTTP/1.1\r\nHost: relay\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
const PING: &[u8] = b"\x89\x80\0\0\0\0";
const DATAGRAM_MESSAGE: &[u8] = b"\x82\x83\0\0\0\0\0\x01x";

struct Fixture {
    listener: WebSocketListener,
    table: Arc<SessionTable>,
    poll: Poll,
    opened_count: usize,
    closed_count: usize,
    datagram_count: usize,
}

impl Fixture {
    fn start(has_tls: bool) -> Self {
        let address = (Ipv4Addr::LOCALHOST, 0).into();
        let mut group =
            ListenerGroup::bind(address, 1, has_tls.then(create_certificate), None, Limits::DEFAULT).unwrap();
        let (mut listener, poll) = (group.web_socket.remove(0), Poll::new().unwrap());
        listener.register(poll.registry()).unwrap();
        Self { listener, table: group.table, poll, opened_count: 0, closed_count: 0, datagram_count: 0 }
    }

    /// Connects from 127.0.0.`host`, and sends `bytes`.
    fn connect_client(&self, host: u8, bytes: &[u8]) -> TcpStream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
        socket.connect(&self.listener.local_address().into()).unwrap();
        let mut stream = TcpStream::from(socket);
        stream.write_all(bytes).unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    }

    fn open_session(&mut self) -> TcpStream {
        let (stream, expected_count) = (self.connect_client(1, UPGRADE_REQUEST), self.opened_count + 1);
        self.run_until(|fixture| fixture.opened_count == expected_count);
        stream
    }

    #[track_caller]
    fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) {
        let (start, mut events) = (Instant::now(), Events::with_capacity(64));
        while !is_done(self) {
            assert!(start.elapsed() < TIMEOUT, "{:?}", self.table.get_counters());
            self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
            events.iter().for_each(|event| self.listener.handle_ready(event.token()));
            let mut handle_event = |_, event: Event<'_>| match event {
                Event::Opened(_) => self.opened_count += 1,
                Event::Datagram(_) => self.datagram_count += 1,
                Event::Closed => self.closed_count += 1,
            };
            self.listener.receive(&mut handle_event);
            self.listener.flush(get_instant(), &mut handle_event);
        }
    }

    /// Writes `bytes` to `stream` as fast as that takes them, until `is_done`.
    #[track_caller]
    fn send_until(&mut self, mut stream: &TcpStream, mut bytes: &[u8], is_done: impl Fn(&Self) -> bool) {
        self.run_until(|fixture| {
            bytes = &bytes[stream.write(bytes).unwrap_or(0)..];
            is_done(fixture)
        });
    }
}

fn create_client_hello() -> Vec<u8> {
    let builder = rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = builder.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let mut hello = Vec::new();
    let mut connection = rustls::ClientConnection::new(config.into(), "relay".try_into().unwrap()).unwrap();
    connection.write_tls(&mut hello).unwrap();
    hello
}

fn has_reply(stream: &TcpStream) -> bool {
    stream.peek(&mut [0]).is_ok_and(|length| length > 0)
}

#[test]
fn one_ping_is_answered_and_a_flood_closes_its_session() {
    let mut fixture = Fixture::start(false);
    let (mut stream, mut replies) = (fixture.open_session(), Vec::new());
    stream.write_all(PING).unwrap();
    fixture.run_until(|_| {
        assert_eq!(stream.read_to_end(&mut replies).unwrap_err().kind(), ErrorKind::WouldBlock);
        replies.ends_with(b"\x8a\0")
    });
    let bytes = [&PING.repeat(1000), DATAGRAM_MESSAGE].concat();
    fixture.send_until(&stream, &bytes, |fixture| fixture.closed_count + fixture.datagram_count > 0);
    assert_eq!(fixture.table.get_counters().get("control_frame_rate_exceeded"), 1);
}

#[test]
fn frames_without_datagrams_close_their_session() {
    let (empty_message, first_fragment) = (b"\x82\x80\0\0\0\0", b"\x02\x80\0\0\0\0");
    let (empty_fragment, last_fragment) = (b"\0\x80\0\0\0\0", b"\x80\x80\0\0\0\0");
    let fragments = [&first_fragment[..], &empty_fragment.repeat(15_000), last_fragment].concat();
    for frames in [empty_message.repeat(15_000), fragments] {
        let mut fixture = Fixture::start(false);
        let (stream, bytes) = (fixture.open_session(), [&frames, DATAGRAM_MESSAGE].concat());
        fixture.send_until(&stream, &bytes, |fixture| fixture.closed_count + fixture.datagram_count > 0);
        assert_eq!(fixture.table.get_counters().get("excess_framing"), 1);
    }
}

#[test]
fn datagrams_beyond_the_rate_wait_in_the_socket() {
    const DATAGRAM_COUNT: usize = 40_000;
    let mut fixture = Fixture::start(false);
    let (stream, start) = (fixture.open_session(), Instant::now());
    let bytes = DATAGRAM_MESSAGE.repeat(DATAGRAM_COUNT);
    fixture.send_until(&stream, &bytes, |fixture| fixture.datagram_count == DATAGRAM_COUNT);
    // The burst is 20,000, and the rate 10,000 a second.
    assert!(start.elapsed() > Duration::from_millis(1900), "{:?}", start.elapsed());
}

#[test]
fn connections_without_a_hello_use_none_of_the_handshake_rate() {
    let mut fixture = Fixture::start(true);
    fixture.listener.set_handshake_rate(0.001);
    let hello = create_client_hello();
    let _streams = [&[][..], &hello[..20], b"GET / HTTP/1.1\r\n"].map(|bytes| fixture.connect_client(2, bytes));
    drop(fixture.connect_client(2, &[]));
    let stream = fixture.connect_client(1, &hello);
    fixture.run_until(|_| has_reply(&stream));
    assert_eq!(fixture.listener.take_handshake_count(), 1);
}

#[test]
fn hello_from_an_address_with_few_sessions_goes_first() {
    let mut fixture = Fixture::start(true);
    fixture.listener.set_handshake_rate(10.0);
    let hello = create_client_hello();
    let crowd = Vec::from_iter((0..60).map(|_| fixture.connect_client(2, &hello)));
    let stream = fixture.connect_client(1, &hello);
    fixture.run_until(|_| has_reply(&stream));
    let answered_count = crowd.iter().filter(|stream| has_reply(stream)).count();
    assert!(answered_count < 20, "answered_count = {answered_count}");
}

#[test]
fn hellos_from_many_addresses_do_not_starve_a_crowded_one() {
    let mut fixture = Fixture::start(true);
    fixture.listener.set_handshake_rate(10.0);
    let hello = create_client_hello();
    let _idle_streams = Vec::from_iter((0..10).map(|_| fixture.connect_client(1, &[])));
    let others = Vec::from_iter((2..62).map(|host| fixture.connect_client(host, &hello)));
    let stream = fixture.connect_client(1, &hello);
    fixture.run_until(|_| has_reply(&stream));
    let answered_count = others.iter().filter(|stream| has_reply(stream)).count();
    assert!(answered_count < 20, "answered_count = {answered_count}");
}
