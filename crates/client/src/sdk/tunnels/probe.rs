//! Checks each gateway of a manifest as a browser would reach it: at its URL, and with its certificate.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindrelay_proto::gateway_message::append_datagram;
use blindrelay_proto::manifest_fetch::create_probe;
use blindrelay_proto::{Entropy, Reachable, Trust, VerifyingKey};
use bytes::BytesMut;
use futures_util::stream::FuturesUnordered;
use futures_util::{SinkExt, StreamExt};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, ConnectionError, DatagramEvent, Endpoint, Event};
use tokio::net::{UdpSocket, lookup_host};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::http::Uri;

use super::connector::{Connector, strip_brackets};
use crate::node::tunnel::{CONNECT_TIMEOUT, GatewayTarget, TunnelFault, merge_pins};
use crate::sdk::confinement::Confinement;

/// The most URLs that are checked at once. Each needs a few file descriptors.
const MAX_CONCURRENT_COUNT: usize = 128;
/// The interval at which the node is asked again through a WebSocket.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const RECEIVE_BUFFER_LENGTH: usize = 2048;

/// The result of checking a gateway, in the order of decreasing progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
#[non_exhaustive]
pub enum GatewayState {
    /// A WebSocket has carried an answer of the node, or a WebTransport gateway has finished the QUIC handshake.
    Serving,
    /// A WebSocket opens, but the node does not answer through it.
    NoNode,
    /// A server answers, but refuses the handshake.
    Refused,
    /// The certificate is neither the pinned one nor valid for the URL's host under the system's authorities.
    BadCertificate,
    /// No server answers at the URL.
    Unreachable,
}

/// The state of one URL of a node.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct GatewayReport {
    /// The gateway's URL.
    pub url: String,
    /// The UDP address of its node.
    pub node_address: SocketAddr,
    /// The best result among the certificates that the manifest allows for `url`.
    pub state: GatewayState,
}

/// Checks every gateway of the manifest and the enrolled relays of `trust`, each for at most `timeout`. It needs a Tokio runtime with I/O and timers.
pub async fn probe_gateways(trust: &Trust, timeout: Duration) -> Vec<GatewayReport> {
    let Some(manifest) = trust.manifest() else { return Vec::new() };
    let relays = trust.iterate_viewer_relays().map(|node| (node.contact.address, merge_pins(node.list_gateways())));
    let other_nodes = manifest
        .roster
        .iter()
        .chain(trust.list_distributors())
        .map(|node| (node.contact.address, merge_pins(node.list_gateways())));
    let connector = &Connector::with_address_fallback(Confinement::default(), false);
    let mut probes = Vec::new();
    for (node_address, mut targets) in relays.chain(other_nodes) {
        targets.sort_by(|first, second| first.url.cmp(&second.url));
        for targets in targets.chunk_by(|first, second| first.url == second.url).map(<[_]>::to_vec) {
            probes.push(async move {
                let attempts = targets
                    .iter()
                    .map(|target| probe_target(connector, target, node_address, trust.organization(), timeout));
                GatewayReport {
                    url: targets[0].url.clone(),
                    node_address,
                    state: find_best_state(attempts, timeout).await,
                }
            });
        }
    }
    futures_util::stream::iter(probes).buffered(MAX_CONCURRENT_COUNT).collect().await
}

/// Runs `attempts` concurrently until one is `Serving`, all have ended or `timeout` has passed.
async fn find_best_state(
    attempts: impl Iterator<Item = impl Future<Output = Option<GatewayState>>>,
    timeout: Duration,
) -> GatewayState {
    let (mut attempts, mut best_state) = (FuturesUnordered::from_iter(attempts), GatewayState::Unreachable);
    let deadline = tokio::time::Instant::now() + timeout.min(CONNECT_TIMEOUT);
    while best_state != GatewayState::Serving
        && let Ok(Some(state)) = tokio::time::timeout_at(deadline, attempts.next()).await
    {
        best_state = best_state.min(state.unwrap_or(best_state));
    }
    best_state
}

/// Returns `None` if no server answers.
async fn probe_target(
    connector: &Connector,
    target: &GatewayTarget,
    node_address: SocketAddr,
    organization: &VerifyingKey,
    timeout: Duration,
) -> Option<GatewayState> {
    let url: Uri = target.url.parse().ok()?;
    if url.scheme_str() == Some("https") {
        let host = strip_brackets(url.host()?);
        let mut tls = rustls::ClientConfig::clone(connector.create_tls_connector(target).config());
        tls.alpn_protocols = vec![b"h3".to_vec()];
        let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).ok()?));
        let addresses = lookup_host((host, url.port_u16().unwrap_or(443))).await.ok()?;
        return Some(
            find_best_state(addresses.map(|address| probe_quic(config.clone(), host, address)), timeout).await,
        );
    }
    let mut web_socket = match connector.connect_gateway(target, node_address).await {
        Ok(web_socket) => web_socket,
        Err(TunnelFault::Certificate) => return Some(GatewayState::BadCertificate),
        Err(TunnelFault::Handshake) => return Some(GatewayState::Refused),
        Err(_) => return None,
    };
    let mut messages = Vec::new();
    append_datagram(&mut messages, &create_probe(organization, &mut Entropy::from_system()));
    let deadline = Instant::now() + timeout.min(CONNECT_TIMEOUT) / 2;
    while Instant::now() < deadline && web_socket.send(Message::binary(messages.concat())).await.is_ok() {
        match tokio::time::timeout(RETRY_INTERVAL, web_socket.next()).await {
            Ok(Some(Ok(Message::Binary(_)))) => {
                _ = web_socket.close(None).await;
                return Some(GatewayState::Serving);
            }
            Ok(None | Some(Err(_))) => break,
            Ok(Some(Ok(_))) | Err(_) => {}
        }
    }
    Some(GatewayState::NoNode)
}

/// Runs a QUIC handshake with `host` at `address`. Returns `None` if no server answers.
async fn probe_quic(config: ClientConfig, host: &str, address: SocketAddr) -> Option<GatewayState> {
    let local_address =
        if address.is_ipv4() { IpAddr::V4(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((local_address, 0)).await.ok()?;
    socket.connect(address).await.ok()?;
    let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
    let (_, mut connection) = endpoint.connect(Instant::now(), config, address, host).ok()?;
    let (mut buffer, mut result) = (Vec::new(), None);
    loop {
        buffer.clear();
        if let Some(transmit) = connection.poll_transmit(Instant::now(), 1, &mut buffer) {
            socket.send(&buffer[..transmit.size]).await.ok()?;
            continue;
        }
        match connection.poll() {
            _ if result.is_some() => return result,
            Some(Event::Connected) => {
                connection.close(Instant::now(), Default::default(), Default::default());
                result = Some(GatewayState::Serving);
            }
            // This side has raised a TLS alert, which QUIC numbers from 0x100 to 0x1ff.
            Some(Event::ConnectionLost { reason: ConnectionError::TransportError(error) })
                if u64::from(error.code) >> 8 == 1 =>
            {
                result = Some(GatewayState::BadCertificate);
            }
            Some(Event::ConnectionLost { .. }) => result = Some(GatewayState::Refused),
            Some(_) => {}
            None => {
                let mut datagram = BytesMut::zeroed(RECEIVE_BUFFER_LENGTH);
                let Ok(length) =
                    tokio::time::timeout_at(connection.poll_timeout()?.into(), socket.recv(&mut datagram)).await
                else {
                    connection.handle_timeout(Instant::now());
                    continue;
                };
                datagram.truncate(length.ok()?);
                if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                    endpoint.handle(Instant::now(), address, None, None, datagram, &mut buffer)
                {
                    connection.handle_event(event);
                }
            }
        }
    }
}
