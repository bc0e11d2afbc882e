//! Runs each carrier on non-blocking sockets, inside the event loop of the listener's owner.

mod drop_reporter;
mod interface;
mod quic_socket;
mod socket_group;
mod web_socket;
mod web_transport;

pub use self::drop_reporter::DropReporter;
pub use self::interface::{FIRST_TOKEN, Listener};
pub use self::web_socket::WebSocketListener;
pub use self::web_transport::WebTransportListener;
