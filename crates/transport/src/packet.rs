//! The layout of datagrams, and of the plaintext inside data packets.

use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::{DecodeError, Instant, codec};
use serde::{Deserialize, Serialize};

use crate::{Backoff, Flow};

pub const PROTOCOL_VERSION: u8 = 2;
pub const TAG_LENGTH: usize = 16;
/// Packet type and connection ID.
pub const PREFIX_LENGTH: usize = 6;
/// The prefix and the counter. It is the nonce of a data packet.
pub const DATA_HEADER_LENGTH: usize = PREFIX_LENGTH + 4;
/// Timestamp and flags, at the start of the plaintext.
pub const PREAMBLE_LENGTH: usize = 3;
/// Everything in a data packet but its feedback and body.
pub const DATA_OVERHEAD: usize = DATA_HEADER_LENGTH + PREAMBLE_LENGTH + TAG_LENGTH;
pub const SYMBOL_HEADER_LENGTH: usize = 4;
pub const MAX_SYMBOL_LENGTH: usize = MAX_DATAGRAM_LENGTH - DATA_OVERHEAD - SYMBOL_HEADER_LENGTH;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum PacketType {
    Initiation = 1,
    Response = 2,
    Cookie = 3,
    Data = 4,
    VersionRefusal = 5,
}

/// Selects a link at the receiver, whatever address the packet came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionId {
    /// The receiver's kernel picks the worker thread by this byte.
    pub steering: u8,
    /// Opaque to the sender.
    pub token: [u8; 4],
}

pub fn encode_prefix(packet_type: PacketType, receiver: ConnectionId) -> [u8; PREFIX_LENGTH] {
    let [first, second, third, fourth] = receiver.token;
    [packet_type as u8, receiver.steering, first, second, third, fourth]
}

pub fn decode_prefix(datagram: &[u8]) -> Option<(PacketType, ConnectionId)> {
    let [packet_type, steering, token @ ..] = *datagram.first_chunk::<PREFIX_LENGTH>()?;
    Some((PacketType::from_repr(packet_type)?, ConnectionId { steering, token }))
}

/// What follows the preamble and the optional feedback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum BodyType {
    ControlSymbol = 0,
    BulkSymbol = 1,
    MediaSymbol = 2,
    /// Ignored bytes, possibly none.
    Padding = 3,
    Datagram = 4,
    PathChallenge = 5,
    PathResponse = 6,
    Close = 7,
}

impl From<Flow> for BodyType {
    fn from(flow: Flow) -> Self {
        [Self::ControlSymbol, Self::BulkSymbol, Self::MediaSymbol][flow as usize]
    }
}

/// The start of every data packet's plaintext.
#[derive(Clone, Copy, Debug)]
pub struct Preamble {
    /// The sender's clock in milliseconds, modulo 65,536.
    pub timestamp: u16,
    pub body_type: BodyType,
    pub has_feedback: bool,
    /// The sender asks for feedback soon.
    pub requests_feedback: bool,
    /// The sender has no more symbols of this block to send until it is asked.
    pub ends_burst: bool,
    pub backoff: Backoff,
}

impl Preamble {
    pub fn new(now: Instant, body_type: BodyType) -> Self {
        Self {
            timestamp: to_timestamp(now),
            body_type,
            has_feedback: false,
            requests_feedback: false,
            ends_burst: false,
            backoff: Backoff::None,
        }
    }

    pub fn encode(self) -> [u8; PREAMBLE_LENGTH] {
        let [high, low] = self.timestamp.to_be_bytes();
        let flags =
            u8::from(self.has_feedback) << 7 | u8::from(self.requests_feedback) << 6 | u8::from(self.ends_burst) << 5;
        [high, low, flags | (self.backoff as u8) << 3 | self.body_type as u8]
    }

    /// Splits `plaintext` into the preamble, the feedback and the body.
    pub fn decode(plaintext: &[u8]) -> Result<(Self, Option<Feedback>, &[u8]), DecodeError> {
        let (&[high, low, flags], remainder) = plaintext.split_first_chunk().ok_or(DecodeError)?;
        let preamble = Self {
            timestamp: u16::from_be_bytes([high, low]),
            body_type: BodyType::from_repr(flags & 0x07).ok_or(DecodeError)?,
            has_feedback: flags & 0x80 != 0,
            requests_feedback: flags & 0x40 != 0,
            ends_burst: flags & 0x20 != 0,
            backoff: Backoff::from_repr(flags >> 3 & 0x03).ok_or(DecodeError)?,
        };
        if !preamble.has_feedback {
            return Ok((preamble, None, remainder));
        }
        codec::decode_prefix(remainder).map(|(feedback, body)| (preamble, Some(feedback), body))
    }
}

pub fn to_timestamp(now: Instant) -> u16 {
    (now.as_micros() / 1000) as u16
}

/// Precedes a symbol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SymbolHeader {
    /// Counts the flow's blocks, modulo 65,536.
    pub block: u16,
    pub source_count: u8,
    pub starts_batch: bool,
    pub ends_batch: bool,
    /// Below `source_count` a source symbol, otherwise a repair symbol.
    pub index: u8,
}

impl SymbolHeader {
    pub fn encode(self) -> [u8; SYMBOL_HEADER_LENGTH] {
        let [high, low] = self.block.to_be_bytes();
        [high, low, u8::from(self.starts_batch) << 7 | u8::from(self.ends_batch) << 6 | self.source_count, self.index]
    }

    /// Splits `body` into the header and the symbol.
    pub fn decode(body: &[u8]) -> Option<(Self, &[u8])> {
        let (&[high, low, shape, index], symbol) = body.split_first_chunk()?;
        let header = Self {
            block: u16::from_be_bytes([high, low]),
            source_count: shape & 0x3f,
            starts_batch: shape & 0x80 != 0,
            ends_batch: shape & 0x40 != 0,
            index,
        };
        Some((header, symbol))
    }
}

/// A receiver's report on the packets and blocks that it has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feedback {
    pub arrivals: ArrivalReport,
    /// For each flow, the first block that the reporter has neither delivered nor skipped.
    pub next_blocks: [u16; 3],
    /// The oldest block of the reporter's own media flow that it can still repair.
    pub oldest_media_block: u16,
    pub requests: Vec<RepairRequest>,
}

/// The input of the sender's path estimates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalReport {
    /// The timestamp of the packet with the highest counter, plus the milliseconds since it arrived.
    pub echoed_timestamp: u16,
    /// The highest counter received, plus 1; 0 before the first packet.
    pub expected_count: u32,
    pub received_count: u32,
    /// The bytes received, modulo 2^32.
    pub received_length: u32,
    /// The least and the greatest one-way delay since the last report, above the path's minimum.
    pub queue_delays_ms: Option<(u16, u16)>,
    /// The packet train with the highest rate since the last report.
    pub train: Train,
}

/// Packets that were sent back to back, as they arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Train {
    /// The bytes after the first packet that arrived, up to the last, lost packets included.
    pub length: u32,
    /// The time between those two arrivals.
    pub spread_ms: u16,
}

impl Train {
    pub fn select_faster(self, other: Self) -> Self {
        if other.get_rate_bound() > self.get_rate_bound() { other } else { self }
    }

    /// Returns a lower bound of the bottleneck's rate in bytes per second, allowing for 10 ms of jitter.
    pub fn get_rate_bound(self) -> f64 {
        f64::from(self.length) * 1000.0 / (f64::from(self.spread_ms) + 10.0)
    }
}

/// Asks for more symbols of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRequest {
    pub flow: Flow,
    pub block: u16,
    /// How many symbols are missing; 0 if none has arrived.
    pub missing_count: u8,
    /// Copies of one request have the same round, and the sender answers a round once.
    pub round: u8,
}
