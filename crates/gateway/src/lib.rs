//! A gateway turns WebTransport datagrams and WebSocket messages into the UDP datagrams of one relay or roster node.
//!
//! Each session has its own UDP socket, whose only destination is that node. The client's encrypted link ends at the
//! node, so a gateway holds no key but that of its certificate.

mod identity;
mod node_socket;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use blindrelay_carrier::listener::ListenerGroup;
pub use blindrelay_carrier::listener::{Certificate, CertificateError};
pub use blindrelay_carrier::{Carrier, Limits};
use blindrelay_carrier::{CertificateResolver, SessionTable};
use blindrelay_proto::Counters;

use self::identity::derive_identity;
use self::node_socket::Shared;
use self::worker::WorkerThread;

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
    /// The number of threads for each carrier, from 1 to 255.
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

/// A running gateway. Dropping it closes all sessions.
pub struct Gateway {
    threads: Vec<WorkerThread>,
    local_address: SocketAddr,
    shared: Arc<Shared>,
}

impl Gateway {
    /// Binds the sockets and starts the worker threads.
    pub fn start(config: GatewayConfig) -> io::Result<Self> {
        let Ok(thread_count @ 1..) = u8::try_from(config.thread_count) else {
            let message = format!("thread_count {} is not between 1 and 255", config.thread_count);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        };
        let certificate = config.certificate.map(|certificate| certificate as CertificateResolver);
        let identity = derive_identity(config.bind_address);
        let group = ListenerGroup::bind(config.bind_address, thread_count, certificate, identity, config.limits)?;
        let local_address = group.local_address();
        let shared = Arc::new(Shared::new(config.node_address, group.table));
        let mut threads = Vec::new();
        for listener in group.web_transport {
            threads.push(WorkerThread::start(listener, shared.clone())?);
        }
        for listener in group.web_socket {
            threads.push(WorkerThread::start(listener, shared.clone())?);
        }
        Ok(Self { threads, local_address, shared })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns whether a thread has panicked, so that some clients are no longer served.
    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(WorkerThread::has_failed)
    }

    /// Returns the table of all sessions.
    pub fn sessions(&self) -> &SessionTable {
        &self.shared.sessions
    }

    /// Returns the current gauges and totals.
    pub fn get_stats(&self) -> GatewayStats {
        GatewayStats {
            web_transport_session_count: self.shared.sessions.get_session_count(Carrier::WebTransport),
            web_socket_session_count: self.shared.sessions.get_session_count(Carrier::WebSocket),
            node_sent_bytes: self.shared.node_sent_bytes.load(Ordering::Relaxed),
            node_received_bytes: self.shared.node_received_bytes.load(Ordering::Relaxed),
            counters: self.shared.sessions.get_counters(),
        }
    }
}
