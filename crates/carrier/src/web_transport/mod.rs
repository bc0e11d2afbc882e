//! Sessions over WebTransport: one QUIC datagram for each of the node's datagrams.

mod acceptor;
mod clock;
mod config;
pub(crate) mod http;
mod redundancy;
mod server;
mod session;

pub use self::config::ServerConfig;
pub use self::server::Server;
