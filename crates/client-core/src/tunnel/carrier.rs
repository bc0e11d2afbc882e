//! What carries a client's datagrams, and what a driver reports about it.

use blindrelay_proto::Gateway;

/// The protocol that carries a client's datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
#[non_exhaustive]
pub enum Carrier {
    /// UDP, directly to the nodes.
    Udp,
    /// QUIC datagrams, through gateways.
    WebTransport,
    /// TCP, through gateways. It tolerates far less packet loss.
    WebSocket,
}

impl Carrier {
    /// Returns the carrier that the scheme of `gateway` names.
    pub fn of_gateway(gateway: &Gateway) -> Option<Self> {
        if gateway.is_web_socket() {
            return Some(Self::WebSocket);
        }
        gateway.url.starts_with("https://").then_some(Self::WebTransport)
    }
}

/// Why a native client could not connect to a gateway. It keeps trying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum TunnelFault {
    /// No TCP connection was established.
    #[error("a gateway does not accept a TCP connection")]
    Connect,
    /// The proxy is unreachable, refuses the request, or cannot be used.
    #[error("the proxy in HTTPS_PROXY does not connect to a gateway; check its http:// address and credentials")]
    Proxy,
    /// The certificate is neither the pinned one nor valid under the system's authorities.
    #[error(
        "a gateway's certificate is not trusted; the network may intercept TLS, or the ticket, invite or \
         manifest may pin an earlier certificate"
    )]
    Certificate,
    /// The TLS or WebSocket handshake failed for another reason.
    #[error("a gateway, or the network before it, refused the WebSocket")]
    Handshake,
}

/// What a driver reports about the TCP fallback. A client starts on UDP, without an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum CarrierEvent {
    /// The client's datagrams now arrive over this carrier.
    Changed(Carrier),
    /// UDP gets no answer, and a connection to a gateway has failed.
    Failed(TunnelFault),
}
