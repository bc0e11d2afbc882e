//! A network interface to which a socket can be confined, such as that of a VPN.

use std::io;

use nix::ifaddrs::getifaddrs;
use nix::net::if_::{InterfaceFlags, if_nametoindex};

/// One instance of an interface. A new interface with the same name is another.
#[derive(Clone, Debug)]
pub struct Interface {
    name: String,
    index: u32,
}

impl Interface {
    /// Returns the interface called `name`. Fails unless it exists and is up.
    pub fn find(name: &str) -> io::Result<Self> {
        let interface = if_nametoindex(name).ok().map(|index| Self { name: name.to_owned(), index });
        interface.filter(Self::is_up).ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("the network interface {name:?} does not exist or is down"))
        })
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
