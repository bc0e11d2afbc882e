//! The options of a TCP connection that carries a link's datagrams.

use std::os::fd::AsFd;

use socket2::SockRef;

/// The most unsent bytes in the kernel. Beyond it, datagrams wait in a queue that can drop them.
#[cfg(target_os = "linux")]
const MAX_UNSENT_LENGTH: u32 = 32 << 10;

/// Makes `stream` send at once, keep a short send queue, and use BBR, which keeps its rate under random loss.
///
/// The connection works without any of these, so an option that the system lacks or forbids is skipped.
pub fn configure_tunnel_socket(stream: &impl AsFd) {
    let socket = SockRef::from(stream);
    let _ = socket.set_tcp_nodelay(true);
    #[cfg(target_os = "linux")]
    {
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_LENGTH);
        let _ = socket.set_tcp_congestion(b"bbr");
    }
}
