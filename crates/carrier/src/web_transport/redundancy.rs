//! Sends each packet of a session's handshakes twice.
//!
//! The handshakes are a chain of flights, in which every lost packet costs a timeout that doubles. At 20% loss they
//! would otherwise take too much of P5's bound. See `journal/browser-carrier.md`.

use std::net::SocketAddr;
use std::time::Instant;

use blindrelay_proto::Outbox;
use quinn_proto::{Connection, Transmit};

use crate::frame::{AMPLIFICATION_FACTOR, MIN_MTU};

/// The least length of a client's first datagram, which the statistics of its connection leave out.
const MIN_FIRST_LENGTH: u64 = MIN_MTU as u64;

/// Keeps the copies within the amplification limit, since quinn-proto counts only the originals.
#[derive(Default)]
pub struct HandshakeRedundancy {
    /// The bytes of originals and copies.
    sent_length: u64,
}

impl HandshakeRedundancy {
    /// Appends the pending packets of `connection` to `outbox`, and then their copies.
    /// `proven_address` is the client's address once the handshake has proven it.
    pub fn send_packets(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        proven_address: Option<SocketAddr>,
        outbox: &mut Outbox,
    ) {
        let poll_packet = || {
            let mut packet = Vec::new();
            Some((connection.poll_transmit(now, 1, &mut packet)?, packet))
        };
        let packets: Vec<_> = std::iter::from_fn(poll_packet).collect();
        let stats = connection.stats();
        let max_length = AMPLIFICATION_FACTOR as u64 * (MIN_FIRST_LENGTH + stats.udp_rx.bytes);
        let mut send_within = |max_length, (transmit, packet): &(Transmit, Vec<u8>)| {
            if self.sent_length + transmit.size as u64 <= max_length {
                self.sent_length += transmit.size as u64;
                outbox.push(transmit.destination, &packet[..transmit.size]);
            }
        };
        // quinn-proto passes the limit by more than a packet only once the address is proven. A long chain needs that.
        let is_proven =
            proven_address.is_some() || stats.udp_tx.bytes > max_length + u64::from(connection.current_mtu());
        packets.iter().for_each(|packet| send_within(if is_proven { u64::MAX } else { max_length }, packet));
        for packet in &packets {
            match proven_address {
                None => send_within(max_length, packet),
                Some(address) if address == packet.0.destination => send_within(u64::MAX, packet),
                Some(_) => {}
            }
        }
    }
}
