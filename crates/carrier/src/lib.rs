//! The carriers of clients without UDP: sessions of WebTransport and WebSocket, each of which carries one client's datagrams.
//!
//! [`web_transport`] and [`web_socket`] hold the protocols, which read no clock and own no socket. [`listener`] runs
//! them on non-blocking sockets inside its owner's event loop. The datagrams stay encrypted by their link, so nothing
//! here holds a key but those of TLS.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
#[cfg(any(test, feature = "emulator"))]
pub mod emulator;
mod frame;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this module is the driver")]
pub mod listener;
mod pacer;
mod peer_address;
mod session;
mod switch;
#[cfg(test)]
mod tests;
mod tls;
pub mod web_socket;
pub mod web_transport;

pub use self::admission::{Carrier, ClientAddress, Limits, SessionTable};
pub use self::session::{Event, SessionId};
pub use self::switch::{TunnelSwitch, WorkerWaker};
pub use self::tls::{CertificateResolver, create_tls_config};
