//! Runs each carrier on non-blocking sockets, inside the event loop of the listener's owner.

mod certificate;
mod drop_reporter;
mod group;
mod interface;
mod web_socket;
mod web_transport;
mod worker_tunnels;

pub use self::certificate::{Certificate, CertificateError};
pub use self::drop_reporter::DropReporter;
pub use self::group::ListenerGroup;
pub use self::interface::{FIRST_TOKEN, Listener};
pub use self::web_socket::WebSocketListener;
pub use self::web_transport::WebTransportListener;
pub use self::worker_tunnels::WorkerTunnels;
