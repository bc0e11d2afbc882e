//! Sessions over WebTransport: one QUIC datagram for each of the node's datagrams.

use std::any::Any;
use std::io;
use std::net::UdpSocket;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindrelay_net::clock::get_instant;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wtransport::endpoint::IncomingSession;
use wtransport::endpoint::endpoint_side::Server;
use wtransport::error::SendDatagramError;
use wtransport::quinn::TransportConfig;
use wtransport::quinn::congestion::{Controller, ControllerFactory};
use wtransport::tls::WEBTRANSPORT_ALPN;
use wtransport::{Connection, Endpoint, ServerConfig};

use crate::admission::{Carrier, Permit};
use crate::node_socket::NodeSocket;
use crate::{Certificate, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, Shared};

/// The most handshakes in progress whose source address is unproven. Further clients must first answer a QUIC retry.
const MAX_UNVALIDATED_HANDSHAKE_COUNT: usize = 256;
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

pub fn create_endpoint(socket: UdpSocket, certificate: &Arc<Certificate>) -> io::Result<Endpoint<Server>> {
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
    let tls = certificate.create_tls_config(WEBTRANSPORT_ALPN);
    Endpoint::server(
        ServerConfig::builder().with_bind_socket(socket).with_custom_tls_and_transport(tls, transport).build(),
    )
}

/// What a handshake holds.
enum Reservation {
    Session(Permit),
    /// A forged source address must not use up the limits of that address's owner.
    UnvalidatedHandshake {
        _slot: OwnedSemaphorePermit,
    },
}

pub async fn accept_sessions(endpoint: Endpoint<Server>, shared: Arc<Shared>) {
    let unvalidated_slots = Arc::new(Semaphore::new(MAX_UNVALIDATED_HANDSHAKE_COUNT));
    loop {
        let incoming = endpoint.accept().await;
        let reservation = if incoming.remote_address_validated() {
            admit_session(incoming.remote_address(), &shared).map(Reservation::Session)
        } else if let Ok(slot) = unvalidated_slots.clone().try_acquire_owned() {
            Some(Reservation::UnvalidatedHandshake { _slot: slot })
        } else {
            shared.count_event("quic_retry_sent");
            incoming.retry();
            continue;
        };
        match reservation {
            Some(reservation) => drop(tokio::spawn(serve_session(incoming, reservation, shared.clone()))),
            None => incoming.refuse(),
        }
    }
}

fn admit_session(address: std::net::SocketAddr, shared: &Shared) -> Option<Permit> {
    let result = shared.sessions.admit_session(get_instant(), address.ip(), Carrier::WebTransport);
    result.inspect_err(|reason| shared.count_event(reason)).ok()
}

async fn serve_session(incoming: IncomingSession, reservation: Reservation, shared: Arc<Shared>) {
    // The handshake proves this address. A later one may be unproven.
    let address = incoming.remote_address();
    let Ok(Ok(request)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, incoming).await else {
        return shared.count_event("handshake_failed");
    };
    let permit = match reservation {
        Reservation::Session(permit) => Some(permit),
        handshake => {
            drop(handshake);
            admit_session(address, &shared)
        }
    };
    // Dropping the request closes its connection.
    let Some(node) = permit.and_then(|permit| NodeSocket::bind(permit, shared.clone())) else { return };
    let Ok(Ok(connection)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, request.accept()).await else {
        return shared.count_event("handshake_failed");
    };
    forward_datagrams(&connection, node, &shared).await;
}

async fn forward_datagrams(connection: &Connection, mut node: NodeSocket, shared: &Shared) {
    let send_datagram = |datagram: &[u8]| {
        if connection.quic_connection().datagram_send_buffer_space() < datagram.len() {
            shared.count_event("client_queue_full");
        } else if let Err(SendDatagramError::TooLarge) = connection.send_datagram(datagram) {
            // These are the link's probes for a greater datagram length.
            shared.count_event("datagram_exceeds_mtu");
        }
    };
    let mut idle_timer = pin!(tokio::time::sleep_until(node.get_idle_deadline()));
    loop {
        tokio::select! {
            result = node.receive_datagrams(send_datagram) => {
                if result.is_err() {
                    return;
                }
            }
            result = connection.receive_datagram() => {
                let Ok(datagram) = result else { return };
                node.queue_datagram(&datagram);
                node.flush_datagrams();
            }
            () = &mut idle_timer => {
                if idle_timer.deadline() == node.get_idle_deadline() {
                    return shared.count_event("session_idle");
                }
                idle_timer.as_mut().reset(node.get_idle_deadline());
            }
        }
    }
}
