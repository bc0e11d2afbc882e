//! A connection after its close (RFC 9000, section 10.2).

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::{Instant, Outbox};

/// The client's packets in flight have arrived by then. Later ones get a stateless reset.
const CLOSING_DURATION: Duration = Duration::from_secs(1);

/// Holds no key and no permit.
pub struct Closing {
    /// The server's close, with the proven address that it went to.
    packet: Option<(SocketAddr, Vec<u8>)>,
    received_count: u32,
    pub deadline: Instant,
}

impl Closing {
    pub fn new(now: Instant, packet: Option<(SocketAddr, Vec<u8>)>) -> Self {
        Self { packet, received_count: 0, deadline: now + CLOSING_DURATION }
    }

    /// Answers a packet from `source` with the close, less often with each one.
    pub fn handle_packet(&mut self, source: SocketAddr, outbox: &mut Outbox) {
        if let Some((address, packet)) = self.packet.as_ref().filter(|(address, _)| *address == source) {
            self.received_count += 1;
            if self.received_count.is_power_of_two() {
                outbox.push(*address, packet);
            }
        }
    }
}
