//! A gateway turns WebTransport datagrams and WebSocket messages into the UDP datagrams of one relay or roster node.
//!
//! Each session has its own UDP socket, whose only destination is that node. The client's encrypted link ends at the
//! node, so a gateway holds no key but that of its certificate.

mod admission;
mod certificate;
mod drop_reporter;
mod node_socket;
mod web_socket;
mod web_transport;

use std::hash::RandomState;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use blindrelay_proto::Counters;
use socket2::{Domain, Socket, Type};
use tokio::runtime::Runtime;

use self::admission::SessionTable;
pub use self::admission::{Carrier, Limits};
pub use self::certificate::{Certificate, CertificateError};
use self::web_transport::WorkerThread;

/// A client must finish its TLS and HTTP handshakes within this time.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A session closes once the node has sent it nothing for this long. Live links exchange pings several times a second.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const LISTEN_BACKLOG: i32 = 4096;
const THREAD_NAME: &str = "blindrelay-gateway";

/// The settings of a [`Gateway`].
#[derive(Debug)]
pub struct GatewayConfig {
    /// The TCP address for WebSocket, and with a certificate also the UDP address for WebTransport.
    pub bind_address: SocketAddr,
    /// The UDP address of the node.
    pub node_address: SocketAddr,
    /// Without a certificate the gateway serves only WebSocket, without TLS.
    pub certificate: Option<Arc<Certificate>>,
    /// The limits on sessions.
    pub limits: Limits,
    /// The number of threads for each carrier, at least 1.
    pub thread_count: usize,
}

/// A reading of a gateway's gauges and totals.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct GatewayStats {
    /// Open WebTransport sessions.
    pub web_transport_session_count: usize,
    /// Open WebSocket sessions, including those in their handshake.
    pub web_socket_session_count: usize,
    /// UDP payload sent to the node.
    pub node_sent_bytes: u64,
    /// UDP payload received from the node.
    pub node_received_bytes: u64,
    /// Drops and refusals by reason.
    pub counters: Counters,
}

/// What all sessions share.
struct Shared {
    node_address: SocketAddr,
    /// Keys the mapping from a client's address to its source address at the node.
    source_hasher: RandomState,
    sessions: Arc<SessionTable>,
    node_sent_bytes: AtomicU64,
    node_received_bytes: AtomicU64,
    counters: Mutex<Counters>,
}

impl Shared {
    fn count_event(&self, reason: &'static str) {
        self.counters.lock().unwrap_or_else(PoisonError::into_inner).increment(reason);
    }

    fn merge_counters(&self, counters: &Counters) {
        self.counters.lock().unwrap_or_else(PoisonError::into_inner).merge(counters);
    }
}

/// A running gateway. Dropping it closes all sessions.
pub struct Gateway {
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    web_transport_threads: Vec<WorkerThread>,
    local_address: SocketAddr,
    shared: Arc<Shared>,
}

impl Gateway {
    /// Binds the sockets and starts the worker threads.
    pub fn start(config: GatewayConfig) -> io::Result<Self> {
        let listener = bind_tcp_listener(config.bind_address)?;
        let local_address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(config.thread_count)
            .thread_name(THREAD_NAME)
            .enable_all()
            .build()?;
        let shared = Arc::new(Shared {
            node_address: config.node_address,
            source_hasher: RandomState::new(),
            sessions: Arc::new(SessionTable::new(config.limits)),
            node_sent_bytes: AtomicU64::new(0),
            node_received_bytes: AtomicU64::new(0),
            counters: Mutex::default(),
        });
        let handle = runtime.handle().clone();
        let mut gateway =
            Self { runtime: Some(runtime), web_transport_threads: Vec::new(), local_address, shared: shared.clone() };
        let _guard = handle.enter();
        if let Some(certificate) = &config.certificate {
            gateway.web_transport_threads =
                WorkerThread::start_group(local_address, config.thread_count, certificate, &shared)?;
        }
        let acceptor = config.certificate.as_ref().map(web_socket::create_acceptor);
        handle.spawn(web_socket::accept_sessions(listener.try_into()?, acceptor, shared));
        Ok(gateway)
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns whether a thread has panicked, so that some clients are no longer served.
    pub fn has_failed(&self) -> bool {
        self.web_transport_threads.iter().any(WorkerThread::has_failed)
    }

    /// Returns the current gauges and totals.
    pub fn get_stats(&self) -> GatewayStats {
        GatewayStats {
            web_transport_session_count: self.shared.sessions.get_session_count(Carrier::WebTransport),
            web_socket_session_count: self.shared.sessions.get_session_count(Carrier::WebSocket),
            node_sent_bytes: self.shared.node_sent_bytes.load(Ordering::Relaxed),
            node_received_bytes: self.shared.node_received_bytes.load(Ordering::Relaxed),
            counters: self.shared.counters.lock().unwrap_or_else(PoisonError::into_inner).clone(),
        }
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        // Unlike the runtime's own drop, this is allowed inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Returns a non-blocking socket for `address`. The address `[::]` serves both IPv6 and IPv4.
fn create_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}
