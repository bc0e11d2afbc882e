//! Sockets that share one address.

use std::io;
use std::net::SocketAddr;

use socket2::{Domain, SockAddr, Socket, Type};

/// Binds `socket_count` non-blocking sockets to `address`. The address `[::]` serves both IPv6 and IPv4.
pub fn bind_socket_group(address: SocketAddr, socket_type: Type, socket_count: u8) -> io::Result<Vec<Socket>> {
    let mut bound_address = SockAddr::from(address);
    let bind_socket = |index| {
        let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
        socket.set_nonblocking(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(socket_type == Type::STREAM)?;
        // The first socket sets SO_REUSEPORT only after binding. Otherwise it would join another process's group.
        socket.set_reuse_port(index > 0)?;
        socket.bind(&bound_address)?;
        socket.set_reuse_port(socket_count > 1)?;
        bound_address = socket.local_addr()?;
        Ok(socket)
    };
    (0..socket_count).map(bind_socket).collect()
}
