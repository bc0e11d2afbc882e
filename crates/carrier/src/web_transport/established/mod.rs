//! An open session after its first datagram: a QUIC connection that has only 1-RTT packets and sends no new stream data.
//!
//! Datagrams are never retransmitted, and the link inside has its own congestion control. So this keeps no record of
//! sent packets, seals each datagram straight into the outbox, and takes one number from an acknowledgement.
//! `journal/quic-sender.md` compares it with quinn-proto, and lists its duties under RFC 9000 and RFC 9001.

mod acks;
mod closing;
mod error;
mod key_schedule;
mod keys;
mod path;
mod peer_ids;
mod receive;
mod send;
mod window;

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant};

use self::acks::AckSchedule;
pub use self::closing::Closing;
pub use self::key_schedule::TrafficSecret;
use self::keys::Protection;
pub use self::keys::{Direction, KeyHandoff};
use self::path::Path;
pub use self::peer_ids::PeerIds;
pub use self::send::DATAGRAM_PREFIX;
pub use self::window::ReceiveWindow;
use super::http::{SERVER_CONTROL_STREAM_ID, SESSION_STREAM_ID, encode_control_stream, encode_response};
use super::shedding::Exemption;
use crate::admission::Permit;
use crate::frame::{HANDSHAKE_DONE, STREAM, encode_data_frame, read_varint, read_vector};
use crate::session::IDLE_TIMEOUT;

/// The IDs of the client's transport parameters that limit the server's packets.
const MAX_UDP_PAYLOAD_SIZE: u64 = 0x03;
const MAX_DATAGRAM_FRAME_SIZE: u64 = 0x20;
/// The first wait for the acknowledgement of reliable frames. It doubles with each copy.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// The state of a connection that quinn-proto no longer has.
pub struct Handoff {
    pub keys: KeyHandoff,
    pub window: ReceiveWindow,
    pub peer_ids: PeerIds,
    /// The client's transport parameters, encoded.
    pub parameters: Vec<u8>,
}

/// What the sessions of one server share.
pub struct Resources {
    /// Whether an acknowledgement may wait for the next datagram, beyond the announced delay.
    pub defers_acks: bool,
    entropy: Entropy,
    frames: Vec<u8>,
}

impl Resources {
    pub fn new(entropy: Entropy) -> Self {
        Self { defers_acks: false, entropy, frames: Vec::new() }
    }
}

/// Frames that are sent together until the client acknowledges a copy.
#[derive(Default)]
struct ReliableFrames {
    frames: Vec<u8>,
    /// The packets that have carried all of `frames`.
    packet_numbers: Vec<u64>,
    send_time: Option<Instant>,
    /// That of the handshake, whose last frames these are. Their acknowledgement is a short packet.
    _exemption: Option<Exemption>,
}

impl ReliableFrames {
    /// Sends the frames at `now`, after some were appended.
    fn restart(&mut self, now: Instant) {
        self.packet_numbers.clear();
        self.send_time = Some(now);
    }

    fn record_copy(&mut self, now: Instant, packet_number: u64) {
        self.send_time = Some(now + RETRANSMISSION_TIMEOUT * (1 << self.packet_numbers.len().min(16)));
        self.packet_numbers.push(packet_number);
    }
}

pub struct Established {
    protection: Protection,
    peer_ids: PeerIds,
    path: Path,
    window: ReceiveWindow,
    /// When the packet with the largest number arrived.
    last_received: Instant,
    /// When the node last sent a datagram.
    last_sent: Instant,
    acks: AckSchedule,
    max_packet_length: usize,
    max_datagram_frame_length: usize,
    reliable: ReliableFrames,
    /// The node's datagrams while the client's address is unproven.
    held_datagrams: Vec<Vec<u8>>,
    is_closed: bool,
    /// The server's close, if that went to a proven address.
    close_packet: Option<(SocketAddr, Vec<u8>)>,
    permit: Permit,
}

impl Established {
    /// Continues a connection whose handshake has proven `proven_address`, and whose client is now at `address`.
    pub fn new(
        now: Instant,
        handoff: Handoff,
        [proven_address, address]: [SocketAddr; 2],
        permit: Permit,
        exemption: Exemption,
        resources: &mut Resources,
    ) -> Self {
        let mut path = Path::new(proven_address);
        path.change_address(now, address, &mut resources.entropy);
        // quinn-proto does not tell which of its frames the client has, so all that matter are repeated.
        let mut frames = vec![HANDSHAKE_DONE];
        frames.extend(encode_data_frame(STREAM, SERVER_CONTROL_STREAM_ID, &encode_control_stream()));
        frames.extend(encode_data_frame(STREAM, SESSION_STREAM_ID, &encode_response()));
        let mut acks = AckSchedule::default();
        acks.request_ack(Some(now));
        Self {
            protection: Protection::new(handoff.keys),
            peer_ids: handoff.peer_ids,
            path,
            window: handoff.window,
            last_received: now,
            last_sent: now,
            acks,
            max_packet_length: find_parameter(&handoff.parameters, MAX_UDP_PAYLOAD_SIZE)
                .map_or(MAX_DATAGRAM_LENGTH, |length| length.min(MAX_DATAGRAM_LENGTH)),
            max_datagram_frame_length: find_parameter(&handoff.parameters, MAX_DATAGRAM_FRAME_SIZE).unwrap_or(0),
            reliable: ReliableFrames {
                frames,
                packet_numbers: Vec::new(),
                send_time: Some(now),
                _exemption: Some(exemption),
            },
            held_datagrams: Vec::new(),
            is_closed: false,
            close_packet: None,
            permit,
        }
    }

    /// Starts to load what a packet of `direction` needs beyond `self` into the CPU cache.
    pub fn prefetch_state(&self, direction: Direction) {
        self.protection.prefetch_keys(direction);
        if direction == Direction::Receive {
            self.permit.prefetch_rate();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Returns the state that replaces this one, once the session has ended. It then sends and accepts nothing.
    pub fn take_closing(&mut self, now: Instant) -> Option<Closing> {
        self.is_closed.then(|| Closing::new(now, self.close_packet.take()))
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) is due, or at once if the session has ended.
    pub fn poll_timeout(&self) -> Instant {
        let [ack_deadline, copy_deadline] = self.get_frame_deadlines();
        let timeouts = [ack_deadline, copy_deadline, self.path.poll_timeout()];
        let timeout = find_earliest(timeouts).unwrap_or(Instant::MAX).min(self.get_idle_deadline());
        if self.is_closed { Instant::ZERO } else { timeout }
    }

    /// Returns when an acknowledgement and the reliable frames are due. An unproven address gets only challenges.
    fn get_frame_deadlines(&self) -> [Option<Instant>; 2] {
        if self.path.is_proven() { [self.acks.deadline(), self.reliable.send_time] } else { [None; 2] }
    }

    fn get_idle_deadline(&self) -> Instant {
        self.last_received.min(self.last_sent) + IDLE_TIMEOUT
    }
}

/// Returns the integer with `id` in the encoded transport `parameters`.
fn find_parameter(mut parameters: &[u8], id: u64) -> Option<usize> {
    let mut entries = std::iter::from_fn(|| Some((read_varint(&mut parameters)?, read_vector(&mut parameters)?)));
    let (_, mut value) = entries.find(|(other_id, _)| *other_id == id)?;
    read_varint(&mut value).map(|value| value.try_into().unwrap_or(usize::MAX))
}
