//! A session's UDP socket, which exchanges datagrams with the node and with nobody else.

use std::cell::RefCell;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use blindrelay_carrier::listener::DropReporter;
use blindrelay_carrier::{ClientAddress, SessionTable};
use blindrelay_net::clock::get_instant;
use blindrelay_net::{ReceiveBuffer, Socket};
use blindrelay_proto::{Instant, Outbox, Transmit};

/// Bounds the kernel memory of a session that is not read. It holds the burst of a keyframe.
const RECEIVE_BUFFER_LENGTH: usize = 1 << 20;

thread_local! {
    static RECEIVE_BUFFER: RefCell<ReceiveBuffer> = RefCell::default();
}

/// What all sessions share.
pub struct Shared {
    node_address: SocketAddr,
    /// Keys the mapping from a client's address to its source address at the node.
    source_hasher: RandomState,
    pub sessions: Arc<SessionTable>,
    pub node_sent_bytes: AtomicU64,
    pub node_received_bytes: AtomicU64,
}

impl Shared {
    pub fn new(node_address: SocketAddr, sessions: Arc<SessionTable>) -> Self {
        Self {
            node_address,
            source_hasher: RandomState::new(),
            sessions,
            node_sent_bytes: AtomicU64::new(0),
            node_received_bytes: AtomicU64::new(0),
        }
    }
}

pub struct NodeSocket {
    socket: Socket,
    outbox: Outbox,
    drop_reporter: DropReporter,
    shared: Arc<Shared>,
}

impl NodeSocket {
    pub fn bind(client: ClientAddress, shared: Arc<Shared>) -> io::Result<Self> {
        let socket = Socket::bind((select_source_address(client, &shared), 0).into())?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_LENGTH)?;
        Ok(Self { socket, outbox: Outbox::default(), drop_reporter: DropReporter::default(), shared })
    }

    /// Queues `datagram` for [`flush_datagrams`](Self::flush_datagrams).
    pub fn queue_datagram(&mut self, datagram: &[u8]) {
        self.shared.node_sent_bytes.fetch_add(datagram.len() as u64, Ordering::Relaxed);
        self.outbox.push(self.shared.node_address, datagram);
    }

    pub fn flush_datagrams(&mut self) {
        self.socket.send(&mut self.outbox);
    }

    /// Passes one batch of the node's datagrams to `handle_datagram` without blocking. Returns whether more may be queued.
    pub fn receive_datagrams(&mut self, now: Instant, mut handle_datagram: impl FnMut(Transmit<'_>)) -> bool {
        let mut received_length = 0;
        let has_more = RECEIVE_BUFFER.with_borrow_mut(|buffer| {
            self.socket.receive(buffer, |source, datagram| {
                if source == self.shared.node_address {
                    received_length += datagram.len() as u64;
                    handle_datagram(Transmit {
                        destination: source,
                        segment_length: datagram.len(),
                        contents: datagram,
                    });
                } else {
                    self.shared.sessions.count_event("foreign_datagram");
                }
            })
        });
        if received_length > 0 {
            self.shared.node_received_bytes.fetch_add(received_length, Ordering::Relaxed);
            if self.drop_reporter.is_due(now) {
                self.drop_reporter.report_drops(now, self.socket.get_counters(), &self.shared.sessions);
            }
        }
        has_more
    }
}

impl AsRawFd for NodeSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl Drop for NodeSocket {
    fn drop(&mut self) {
        self.drop_reporter.report_drops(get_instant(), self.socket.get_counters(), &self.shared.sessions);
    }
}

/// A node limits handshakes for each source address. All of 127.0.0.0/8 is local on Linux, so each client address gets
/// its own address there, and one client cannot use up the limit of the others.
fn select_source_address(client: ClientAddress, shared: &Shared) -> IpAddr {
    match shared.node_address.ip() {
        IpAddr::V4(node) if node.is_loopback() && cfg!(target_os = "linux") => {
            let [first, second, third, ..] = shared.source_hasher.hash_one(client).to_le_bytes();
            // 127.0.0.0/16 stays with the host's own services, and 127.255.255.255 is a broadcast address.
            Ipv4Addr::new(127, first.clamp(1, 254), second, third).into()
        }
        node if node.is_loopback() => node,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn kernel_drops_are_counted_once_while_the_session_is_open() {
        let node = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let shared =
            Arc::new(Shared::new(node.local_addr().unwrap(), SessionTable::new(crate::Limits::DEFAULT).into()));
        let mut socket = NodeSocket::bind(IpAddr::from(Ipv4Addr::LOCALHOST).into(), shared.clone()).unwrap();
        socket.queue_datagram(b"hello");
        socket.flush_datagrams();
        let (_, session_address) = node.recv_from(&mut [0; 5]).unwrap();
        (0..5000).for_each(|_| _ = node.send_to(&[0; 1400], session_address).unwrap());

        let mut received_count = 0;
        while socket.receive_datagrams(get_instant(), |_| received_count += 1) {}
        let get_drop_count = || shared.sessions.get_counters().get("socket_receive_buffer_full");
        assert!(get_drop_count() > 0);
        drop(socket);
        assert!(get_drop_count() + received_count <= 5000);
    }
}
