//! A network interface to which a socket can be confined, such as that of a VPN.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use nix::ifaddrs::getifaddrs;
use nix::net::if_::{InterfaceFlags, if_nametoindex};

/// Documentation addresses, whose routes stand for those of any host on the internet. Nothing is sent to them.
const ARBITRARY_DESTINATIONS: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(203, 0, 113, 1)), IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0xffff, 0, 0, 0, 0, 1))];

/// One instance of an interface. A new interface with the same name is another.
#[derive(Clone, Debug)]
pub struct Interface {
    name: String,
    index: u32,
}

impl Interface {
    /// Returns the interface called `name`. Fails unless it exists, is up, and passes
    /// [`check_reply_routes`](Self::check_reply_routes) for an arbitrary host.
    pub fn find(name: &str) -> io::Result<Self> {
        let interface = if_nametoindex(name).ok().map(|index| Self { name: name.to_owned(), index });
        let interface = interface.filter(Self::is_up).ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("the network interface {name:?} does not exist or is down"))
        })?;
        interface.check_reply_routes(&ARBITRARY_DESTINATIONS)?;
        Ok(interface)
    }

    /// Fails if the route from one of the interface's addresses to one of `destinations` uses another interface. The
    /// error gives the commands that correct it.
    ///
    /// The kernel answers a packet for a closed socket along that route, so binding sockets cannot confine the answer.
    #[cfg(target_os = "linux")]
    pub fn check_reply_routes(&self, destinations: &[IpAddr]) -> io::Result<()> {
        crate::reply_route::check_reply_routes(&self.name, self.index, destinations)
    }

    /// Fails like [`bind_socket`](Self::bind_socket).
    #[cfg(not(target_os = "linux"))]
    pub fn check_reply_routes(&self, _destinations: &[IpAddr]) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "binding to a network interface needs Linux"))
    }

    /// Returns the interface's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns whether the interface still exists and is up.
    pub fn is_up(&self) -> bool {
        let has_up_flag = getifaddrs().is_ok_and(|mut entries| {
            entries.any(|entry| entry.interface_name == self.name && entry.flags.contains(InterfaceFlags::IFF_UP))
        });
        has_up_flag && if_nametoindex(self.name.as_str()) == Ok(self.index)
    }

    /// Makes `socket` send and receive only through this interface, whatever the routing table says.
    #[cfg(target_os = "linux")]
    pub fn bind_socket(&self, socket: &crate::Socket) -> io::Result<()> {
        socket2::SockRef::from(socket).bind_device(Some(self.name.as_bytes()))
    }

    /// Fails, because only Linux is known to confine both address families.
    #[cfg(not(target_os = "linux"))]
    pub fn bind_socket(&self, _socket: &crate::Socket) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "binding to a network interface needs Linux"))
    }
}
