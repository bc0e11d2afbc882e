//! The listeners of all threads that share one address.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_proto::{Entropy, Identity};

use super::web_socket::WebSocketListener;
use super::web_transport::WebTransportListener;
use crate::admission::{Limits, SessionTable};
use crate::tls::CertificateResolver;
use crate::web_transport::ServerConfig;

/// An ephemeral TCP port may be in use for UDP, so this many are tried.
const EPHEMERAL_ATTEMPT_COUNT: usize = 20;

/// One listener of each carrier for each thread.
pub struct ListenerGroup {
    /// Empty without a certificate.
    pub web_transport: Vec<WebTransportListener>,
    /// Without a certificate these use no TLS.
    pub web_socket: Vec<WebSocketListener>,
    /// Counts the sessions of all listeners.
    pub table: Arc<SessionTable>,
}

impl ListenerGroup {
    /// Binds the TCP port of `address`, and with a `certificate` also its UDP port. `thread_count` is at least 1.
    /// `identity` is as in [`ServerConfig::new`]. Without one, no later process can end the sessions.
    pub fn bind(
        address: SocketAddr,
        thread_count: u8,
        certificate: Option<CertificateResolver>,
        identity: Option<Identity>,
        limits: Limits,
    ) -> io::Result<Self> {
        let identity = identity.unwrap_or_else(|| Identity::generate(&mut Entropy::from_system()));
        let config = certificate.clone().map(|certificate| ServerConfig::new(certificate, identity));
        let bind_once = || {
            let table = Arc::new(SessionTable::new(limits));
            let web_socket = WebSocketListener::bind_group(address, thread_count, certificate.clone(), &table)?;
            let address = web_socket[0].local_address();
            // Only Linux steers a client's packets to one socket of several.
            let thread_count = if cfg!(target_os = "linux") { thread_count } else { 1 };
            let bind_udp = |config| WebTransportListener::bind_group(address, thread_count, config, &table);
            let web_transport = config.as_ref().map(bind_udp).transpose()?.unwrap_or_default();
            Ok(Self { web_transport, web_socket, table })
        };
        let retry_count = if address.port() == 0 { EPHEMERAL_ATTEMPT_COUNT - 1 } else { 0 };
        (0..retry_count).fold(bind_once(), |result, _| result.or_else(|_| bind_once()))
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.web_socket[0].local_address()
    }
}
