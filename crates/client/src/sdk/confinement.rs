//! The interface and the local address to which a client's traffic is confined.

use std::net::{IpAddr, SocketAddr};

use blindrelay_net::{Interface, Socket, has_route_from};
use blindrelay_proto::Reachable;

use crate::node::HostNetwork;

/// Where a client's traffic must stay.
#[derive(Clone, Default)]
pub struct Confinement {
    pub interface: Option<Interface>,
    pub local_address: Option<IpAddr>,
}

impl Confinement {
    /// An unspecified `bind_address` confines nothing.
    pub fn new(interface: Option<Interface>, bind_address: Option<SocketAddr>) -> Self {
        let local_address = bind_address.map(|address| address.ip()).filter(|address| !address.is_unspecified());
        Self { interface, local_address }
    }

    /// Binds a UDP socket to an ephemeral port within the confinement.
    pub fn bind_socket(&self) -> std::io::Result<Socket> {
        let socket = self.local_address.map_or_else(Socket::bind_ephemeral, |ip| Socket::bind((ip, 0).into()))?;
        self.interface.iter().try_for_each(|interface| interface.bind_socket(&socket))?;
        Ok(socket)
    }

    /// Fails if the kernel would answer one of `nodes` outside the interface.
    pub fn check_reply_routes(&self, nodes: &[impl Reachable]) -> std::io::Result<()> {
        let Some(interface) = &self.interface else { return Ok(()) };
        let contacts = nodes.iter().flat_map(|node| node.list_contacts());
        interface.check_reply_routes(&Vec::from_iter(contacts.map(|contact| contact.address.ip())))
    }

    /// Returns whether the client must not use the system's resolver, which no binding confines.
    pub fn is_confined(&self) -> bool {
        self.interface.is_some() || self.local_address.is_some()
    }
}

impl HostNetwork for Confinement {
    fn has_interface(&self) -> bool {
        self.interface.is_some()
    }

    fn is_interface_lost(&self) -> bool {
        self.interface.as_ref().is_some_and(|interface| !interface.is_up())
    }

    fn has_route(&self, address: SocketAddr) -> bool {
        has_route_from(self.local_address, self.interface.as_ref(), address)
    }
}
