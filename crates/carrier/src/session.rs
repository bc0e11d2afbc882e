//! What the sessions of both carriers have in common.

use std::net::SocketAddr;
use std::time::Duration;

/// A client must finish its TLS and HTTP handshakes within this time.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A session closes once the node has sent it nothing for this long. Live links exchange pings several times a second.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// Identifies a session among those of one server or listener. The numbers are small, and are reused after [`Event::Closed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub usize);

/// What has happened in a session.
#[derive(Debug, PartialEq, Eq)]
#[allow(clippy::exhaustive_enums, reason = "a driver must handle every event")]
pub enum Event<'a> {
    /// The handshakes are complete, and the client has proven this address. It precedes all other events.
    Opened(SocketAddr),
    /// The client has sent this datagram, which is within the limits of length and rate.
    Datagram(&'a [u8]),
    /// An opened session has ended.
    Closed,
}
