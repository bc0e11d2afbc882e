//! Queries of the routing table.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

/// Returns whether this machine has a route to `address`.
///
/// Connecting a UDP socket looks up the route, and sends nothing.
pub fn has_route(address: SocketAddr) -> bool {
    let ip: IpAddr = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    UdpSocket::bind((ip, 0)).and_then(|socket| socket.connect(address)).is_ok()
}
