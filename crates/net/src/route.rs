//! Queries of the routing table.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::OnceLock;

use crate::{Interface, is_transient_error};

/// Returns `::`, which serves both address families, or `0.0.0.0` if the system lacks IPv6.
pub fn get_unspecified_ip() -> IpAddr {
    static HAS_IPV6: OnceLock<bool> = OnceLock::new();
    let has_ipv6 = HAS_IPV6.get().copied().unwrap_or_else(|| match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
        // The caller's own socket then fails or has IPv6, instead of silently lacking it.
        Err(error) if is_transient_error(&error) => true,
        result => *HAS_IPV6.get_or_init(|| result.is_ok()),
    });
    if has_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() }
}

/// Returns whether this machine has a route to `address`.
///
/// Connecting a UDP socket looks up the route, and sends nothing.
pub fn has_route(address: SocketAddr) -> bool {
    has_route_from(None, None, address)
}

/// Like [`has_route`], for a socket that is bound to `local_address` and, on Linux, to `interface`.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables, reason = "only Linux binds to an interface"))]
pub fn has_route_from(local_address: Option<IpAddr>, interface: Option<&Interface>, address: SocketAddr) -> bool {
    let ip: IpAddr = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let Ok(socket) = UdpSocket::bind((local_address.filter(|ip| *ip != Ipv6Addr::UNSPECIFIED).unwrap_or(ip), 0)) else {
        return false;
    };
    #[cfg(target_os = "linux")]
    if let Some(interface) = interface
        && socket2::SockRef::from(&socket).bind_device(Some(interface.name().as_bytes())).is_err()
    {
        return false;
    }
    socket.connect(address).is_ok()
}
