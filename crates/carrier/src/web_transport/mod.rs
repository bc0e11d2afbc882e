//! Sessions over WebTransport: one QUIC datagram for each of the node's datagrams.

mod acceptor;
pub(crate) mod clock;
mod config;
mod established;
mod handoff;
mod handshake;
pub(crate) mod http;
mod redundancy;
mod server;
pub(crate) mod shedding;

pub use self::config::ServerConfig;
pub use self::server::Server;
