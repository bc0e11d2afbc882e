//! Sessions over WebTransport: one QUIC datagram for each of the node's datagrams.

mod http;
mod session;
mod socket;
mod worker;

use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mio::Waker;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{Endpoint, ServerConfig, TransportConfig};
use wtransport_proto::WEBTRANSPORT_ALPN;

use self::socket::QuicSocket;
use self::worker::Worker;
use crate::{Certificate, IDLE_TIMEOUT, Shared, THREAD_NAME};

/// The most unacknowledged bytes of a session. It is far above what a link sends in a round trip.
const WINDOW_LENGTH: u64 = 4 << 20;
/// Replaces QUIC's 333 ms, with which one lost handshake packet costs a second.
const INITIAL_RTT: Duration = Duration::from_millis(50);
/// The most bytes of datagrams that a session queues in each direction.
const DATAGRAM_QUEUE_LENGTH: usize = 512 << 10;
/// Streams carry only HTTP/3's settings and the one request.
const MAX_STREAM_COUNT: u32 = 8;
const STREAM_WINDOW_LENGTH: u32 = 16 << 10;

/// Turns QUIC's congestion control off. The link inside the session has its own, which tolerates loss that is not
/// congestion; QUIC's would deliver a fifth of the stream at 5% loss.
#[derive(Clone)]
struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _is_persistent: bool, _lost_bytes: u64) {}

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        WINDOW_LENGTH
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn initial_window(&self) -> u64 {
        WINDOW_LENGTH
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

fn create_server_config(certificate: &Arc<Certificate>) -> io::Result<ServerConfig> {
    let mut transport = TransportConfig::default();
    transport
        .congestion_controller_factory(Arc::new(FixedWindow))
        .initial_rtt(INITIAL_RTT)
        // QUIC's least MTU carries a link's base datagram length, and no MTU up to 1,500 carries its greatest.
        .mtu_discovery_config(None)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .datagram_send_buffer_size(DATAGRAM_QUEUE_LENGTH)
        .datagram_receive_buffer_size(Some(DATAGRAM_QUEUE_LENGTH))
        .max_concurrent_bidi_streams(MAX_STREAM_COUNT.into())
        .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
        .stream_receive_window(STREAM_WINDOW_LENGTH.into());
    let tls = QuicServerConfig::try_from(certificate.create_tls_config(WEBTRANSPORT_ALPN)).map_err(io::Error::other)?;
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(Arc::new(transport));
    Ok(config)
}

/// A thread that serves WebTransport. Dropping it closes its sessions.
pub struct WorkerThread {
    stop_waker: Waker,
    /// `None` only during the drop.
    thread: Option<JoinHandle<()>>,
}

impl WorkerThread {
    /// Starts `thread_count` threads on `address`. They share no QUIC state, so with several a client whose address
    /// changes must open a new session.
    pub fn start_group(
        address: SocketAddr,
        thread_count: usize,
        certificate: &Arc<Certificate>,
        shared: &Arc<Shared>,
    ) -> io::Result<Vec<Self>> {
        let config = Arc::new(create_server_config(certificate)?);
        let start_thread = |socket| {
            let endpoint = Endpoint::new(Arc::default(), Some(config.clone()), false, None);
            let (worker, stop_waker) = Worker::new(socket, endpoint, shared.clone())?;
            let thread = std::thread::Builder::new().name(THREAD_NAME.to_owned()).spawn(|| worker.run())?;
            Ok(Self { stop_waker, thread: Some(thread) })
        };
        QuicSocket::bind_group(address, thread_count)?.into_iter().map(start_thread).collect()
    }

    /// Returns whether the thread has panicked.
    pub fn has_failed(&self) -> bool {
        self.thread.as_ref().is_some_and(JoinHandle::is_finished)
    }
}

impl Drop for WorkerThread {
    fn drop(&mut self) {
        if self.stop_waker.wake().is_ok() {
            let _ = self.thread.take().map(JoinHandle::join);
        }
    }
}
