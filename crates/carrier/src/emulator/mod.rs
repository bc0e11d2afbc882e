//! A WebTransport client that handshakes, retransmits and acknowledges as Chromium does, for load generators.
//!
//! A server's cost depends on how often its clients acknowledge, and a join on a lossy link depends on their timeouts.
//! quinn-proto can be configured for neither, so this is a small QUIC client on rustls. It has no congestion control and
//! **verifies no certificate**. `journal/browser-carrier.md` compares it with Chromium.

mod client;
mod handshake;
mod protection;
mod received_packets;
mod sent_packets;

pub use self::client::{Client, ClientState};
#[cfg(test)]
pub(crate) use self::handshake::{TLS_CONFIG, encode_request};
