//! The addresses under which a node sees the clients of its own sessions.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use crate::admission::Carrier;
use crate::session::SessionId;

/// How a node's datagram reaches its peer.
///
/// A node holds either kind as a `SocketAddr`, so its links, cookies and limits treat both alike. A tunnel's is the
/// client's address as IPv6 with a flow label, which a socket clears in every address that it reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerAddress {
    Udp(SocketAddr),
    Tunnel(TunnelAddress),
}

/// Identifies one session among those of all workers of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TunnelAddress {
    /// The address that the client proved in its handshake, in canonical form.
    pub client: (IpAddr, u16),
    pub carrier: Carrier,
    pub worker_index: u8,
    pub session: SessionId,
    /// Keeps what a node still sends to a closed session from the next session with its ID.
    pub serial_number: u16,
}

impl From<TunnelAddress> for SocketAddr {
    fn from(
        TunnelAddress { client: (ip, port), carrier, worker_index, session, serial_number }: TunnelAddress,
    ) -> Self {
        let ip = match ip {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let [high, low] = serial_number.to_be_bytes();
        let flow_label = u32::from_be_bytes([1 + carrier as u8, worker_index, high, low]);
        SocketAddrV6::new(ip, port, flow_label, session.0 as u32).into()
    }
}

impl From<SocketAddr> for PeerAddress {
    fn from(address: SocketAddr) -> Self {
        let SocketAddr::V6(encoded) = address else { return Self::Udp(address) };
        let [kind, worker_index, high, low] = encoded.flowinfo().to_be_bytes();
        let carrier = match kind {
            1 => Carrier::WebTransport,
            2 => Carrier::WebSocket,
            _ => return Self::Udp(address),
        };
        Self::Tunnel(TunnelAddress {
            client: (encoded.ip().to_canonical(), encoded.port()),
            carrier,
            worker_index,
            session: SessionId(encoded.scope_id() as usize),
            serial_number: u16::from_be_bytes([high, low]),
        })
    }
}

#[test]
fn tunnel_address_round_trips_and_keeps_the_client_ip() {
    for (carrier, client) in [(Carrier::WebTransport, "192.0.2.1:7"), (Carrier::WebSocket, "[2001:db8::1]:7")] {
        let address: SocketAddr = client.parse().unwrap();
        let client = (address.ip(), address.port());
        let tunnel =
            TunnelAddress { client, carrier, worker_index: 255, session: SessionId(70_000), serial_number: 258 };
        let encoded = SocketAddr::from(tunnel);
        assert_eq!(encoded.ip().to_canonical(), address.ip());
        assert_eq!([encoded, address].map(PeerAddress::from), [PeerAddress::Tunnel(tunnel), PeerAddress::Udp(address)]);
    }
}
