//! Checks the routes of the kernel's own replies, such as ICMP errors and TCP resets, which belong to no socket.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_indextoname;

/// The routing table that an error suggests is this plus the interface's index.
const FIRST_SUGGESTED_TABLE: u64 = 7400;
/// The results of a lookup without a route, and of the route types `unreachable`, `prohibit` and `blackhole`.
const NO_ROUTE_ERRORS: [i32; 4] = [libc::ENETUNREACH, libc::EHOSTUNREACH, libc::EACCES, libc::EINVAL];

#[derive(Default)]
struct NextHop {
    interface_index: u32,
    gateway: Option<IpAddr>,
}

/// See [`Interface::check_reply_routes`](crate::Interface::check_reply_routes).
pub fn check_reply_routes(name: &str, index: u32, destinations: &[IpAddr]) -> io::Result<()> {
    let table = FIRST_SUGGESTED_TABLE + u64::from(index);
    let (mut commands, mut other_index) = (Vec::new(), None);
    for source in list_routable_addresses(name)? {
        for &destination in destinations.iter().filter(|destination| destination.is_ipv4() == source.is_ipv4()) {
            let Some(hop) = find_next_hop(destination, RouteAttribute::Source(source.into()))?
                .filter(|hop| hop.interface_index != index)
            else {
                continue;
            };
            other_index = Some(hop.interface_index);
            let gateway = find_next_hop(destination, RouteAttribute::Oif(index))?.and_then(|hop| hop.gateway);
            let via = gateway.map(|gateway| format!(" via {gateway}")).unwrap_or_default();
            let program = if source.is_ipv4() { "ip" } else { "ip -6" };
            commands.push(format!("{program} route replace default{via} dev {name} table {table}"));
            commands.push(format!("{program} rule add from {source} table {table}"));
            break;
        }
    }
    let Some(other_index) = other_index else { return Ok(()) };
    Err(io::Error::other(format!(
        "the routes from the addresses of {name:?} use {:?}, so the kernel's replies to a relay would leave outside \
         {name:?}; run as root: {}",
        if_indextoname(other_index)?,
        commands.join(" && ")
    )))
}

/// Returns the addresses of the interface `name` that a host on another link can reach.
fn list_routable_addresses(name: &str) -> io::Result<Vec<IpAddr>> {
    let addresses = getifaddrs()?.filter(|entry| entry.interface_name == name).filter_map(|entry| {
        let address = entry.address?;
        let ipv6 = address.as_sockaddr_in6().map(|address| address.ip()).filter(|ip| !ip.is_unicast_link_local());
        address.as_sockaddr_in().map(|address| IpAddr::V4(address.ip())).or(ipv6.map(IpAddr::V6))
    });
    Ok(addresses.filter(|address| !address.is_loopback()).collect())
}

/// Returns where the kernel would send its own packet, or `None` if that would not leave the host. `selector` is the
/// packet's source address, or the interface whose routes are to be considered.
fn find_next_hop(destination: IpAddr, selector: RouteAttribute) -> io::Result<Option<NextHop>> {
    let mut query = RouteMessage::default();
    let (family, prefix_length) =
        if destination.is_ipv4() { (AddressFamily::Inet, 32) } else { (AddressFamily::Inet6, 128) };
    query.header.address_family = family;
    query.header.source_prefix_length = if matches!(selector, RouteAttribute::Source(_)) { prefix_length } else { 0 };
    query.header.destination_prefix_length = prefix_length;
    // The kernel routes its replies as root, so a rule for the user of this process does not apply to them.
    query.attributes = vec![selector, RouteAttribute::Destination(destination.into()), RouteAttribute::Uid(0)];
    let route = match query_route(query) {
        Ok(route) if route.header.kind == RouteType::Local => return Ok(None),
        Ok(route) => route,
        Err(error) if error.raw_os_error().is_some_and(|code| NO_ROUTE_ERRORS.contains(&code)) => return Ok(None),
        Err(error) => {
            return Err(io::Error::new(error.kind(), format!("cannot look up the route to {destination}: {error}")));
        }
    };
    let mut hop = NextHop::default();
    for attribute in route.attributes {
        match attribute {
            RouteAttribute::Oif(index) => hop.interface_index = index,
            RouteAttribute::Gateway(RouteAddress::Inet(address)) => hop.gateway = Some(address.into()),
            RouteAttribute::Gateway(RouteAddress::Inet6(address)) => hop.gateway = Some(address.into()),
            _ => {}
        }
    }
    Ok(Some(hop))
}

/// Does what `ip route get` does.
fn query_route(query: RouteMessage) -> io::Result<RouteMessage> {
    let mut request = NetlinkMessage::from(RouteNetlinkMessage::GetRoute(query));
    request.header.flags = NLM_F_REQUEST;
    let mut bytes = Vec::new();
    request.emit(&mut bytes).map_err(io::Error::other)?;
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    socket.send(&bytes, 0)?;
    let (bytes, _) = socket.recv_from_full()?;
    match NetlinkMessage::deserialize(&bytes).map_err(io::Error::other)?.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) => Ok(route),
        NetlinkPayload::Error(error) => Err(error.to_io()),
        _ => Err(io::Error::other("the kernel's reply to RTM_GETROUTE is not a route")),
    }
}
