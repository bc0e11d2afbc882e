//! The layout of datagrams, and of the plaintext inside data packets.

use std::time::Duration;

use blindrelay_proto::{DecodeError, Instant, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Flow;

pub const PROTOCOL_VERSION: u8 = 4;
pub const TAG_LENGTH: usize = 16;
/// Packet type and connection ID.
pub const PREFIX_LENGTH: usize = 6;
/// The prefix, the timestamp and the counter. It is the nonce of a data packet.
pub const DATA_HEADER_LENGTH: usize = PREFIX_LENGTH + 2 + 4;
/// Two bytes of flags at the start of the plaintext.
pub const PREAMBLE_LENGTH: usize = 2;
/// Everything in a data packet but its feedback and body.
pub const DATA_OVERHEAD: usize = DATA_HEADER_LENGTH + PREAMBLE_LENGTH + TAG_LENGTH;
pub const SYMBOL_HEADER_LENGTH: usize = 4;
const _: () = assert!(PREAMBLE_LENGTH + SYMBOL_HEADER_LENGTH == blindrelay_crypto::PAYLOAD_OFFSET);
/// Everything in a packet but its symbol.
pub const SYMBOL_OVERHEAD: usize = DATA_OVERHEAD + SYMBOL_HEADER_LENGTH;
/// The longest datagram until the path has carried a longer one. It fits an MTU of 1,000 with IPv6.
pub const BASE_DATAGRAM_LENGTH: usize = 952;
/// The longest datagram after that. It fits an MTU of 1,500 with IPv6 even inside a QUIC packet to a browser.
pub const LONG_DATAGRAM_LENGTH: usize = 1420;
pub const MAX_REQUEST_COUNT: usize = 64;
/// The values of [`Preamble::send_interval`], by their code of three bits.
const SEND_INTERVALS_MS: [u16; 8] = [0, 200, 220, 240, 260, 280, 300, 380];

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum PacketType {
    Initiation = 1,
    Response = 2,
    Cookie = 3,
    Data = 4,
    VersionRefusal = 5,
    CapacityRefusal = 6,
    /// A data packet with a symbol that many links send, whose tag covers the symbol's digest.
    SharedData = 7,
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

/// Returns the [`EndpointConfig::steering`](crate::EndpointConfig::steering) of the endpoint that `datagram` is for.
pub fn get_steering(datagram: &[u8]) -> Option<u8> {
    decode_prefix(datagram).map(|(_, receiver)| receiver.steering)
}

pub fn decode_prefix(datagram: &[u8]) -> Option<(PacketType, ConnectionId)> {
    let [packet_type, steering, token @ ..] = *datagram.first_chunk::<PREFIX_LENGTH>()?;
    Some((PacketType::from_repr(packet_type)?, ConnectionId { steering, token }))
}

/// What follows the preamble and the optional feedback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum BodyType {
    MediaSymbol = 0,
    ControlSymbol = 1,
    BulkSymbol = 2,
    BackgroundSymbol = 3,
    /// Ignored bytes, possibly none.
    Padding = 4,
    Datagram = 5,
    Signal = 6,
    /// Reserved for negotiated features. The packet counts as received, and its feedback applies.
    Extension = 7,
}

impl From<Flow> for BodyType {
    fn from(flow: Flow) -> Self {
        [Self::MediaSymbol, Self::ControlSymbol, Self::BulkSymbol, Self::BackgroundSymbol][flow as usize]
    }
}

/// A message about the link itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// Asks for feedback at once, in `copy_count` packets.
    Ping {
        copy_count: u8,
    },
    PathChallenge([u8; 8]),
    PathResponse([u8; 8]),
    Close,
}

/// Where a packet is in its burst. The halves have equal counts, and all other packets are in neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum BurstHalf {
    Neither = 0,
    First = 1,
    Second = 2,
}

impl BurstHalf {
    /// Returns the half of the packet at `index` in a burst of `count` packets.
    pub fn from_index(index: usize, count: usize) -> Self {
        if index < count / 2 {
            Self::First
        } else if index >= count.div_ceil(2) && index < count {
            Self::Second
        } else {
            Self::Neither
        }
    }

    /// Returns what the packet's arrival adds to [`ArrivalTotals::tail_loss_count`].
    pub fn get_sign(self) -> i16 {
        [0, 1, -1][self as usize]
    }
}

/// A data packet's timestamp, which is in its header, and the flags that start its plaintext.
#[derive(Clone, Copy, Debug)]
pub struct Preamble {
    /// The sender's clock in milliseconds, modulo 65,536. The packets of one burst have the same.
    pub timestamp: u16,
    pub body_type: BodyType,
    pub has_feedback: bool,
    /// The sender's controller needs reports at the short interval.
    pub requests_report: bool,
    /// The sender has no more symbols of this block to send until it is asked.
    pub ends_block: bool,
    pub half: BurstHalf,
    /// The sender has found its path overloaded by traffic other than this link's.
    pub is_overloaded: bool,
    /// The sender's pacer holds more symbols back. That requests reports too.
    pub is_paced: bool,
    /// The symbol belongs to a deferred message, whose acknowledgement can wait for the next report.
    pub is_deferred: bool,
    /// The body has several media symbols, each with its header after its length as a varint.
    pub is_combined: bool,
    /// The sender has found that the path of this call's link has little room beside audio.
    pub is_narrow: bool,
    /// The expected time until the sender's next batch. It arrives rounded down, as 200 to 380 ms or as zero.
    pub send_interval: Duration,
}

impl Preamble {
    pub fn new(timestamp: u16, body_type: BodyType) -> Self {
        Self {
            timestamp,
            body_type,
            has_feedback: false,
            requests_report: false,
            ends_block: false,
            half: BurstHalf::Neither,
            is_overloaded: false,
            is_paced: false,
            is_deferred: false,
            is_combined: false,
            is_narrow: false,
            send_interval: Duration::ZERO,
        }
    }

    pub fn encode(self) -> [u8; PREAMBLE_LENGTH] {
        let flags =
            u8::from(self.has_feedback) << 7 | u8::from(self.requests_report) << 6 | u8::from(self.ends_block) << 5;
        let more_flags = u8::from(self.is_narrow) << 4
            | u8::from(self.is_combined) << 3
            | u8::from(self.is_deferred) << 2
            | u8::from(self.is_paced) << 1
            | u8::from(self.is_overloaded);
        let interval_ms = self.send_interval.as_millis().min(u16::MAX.into()) as u16;
        let interval_code = SEND_INTERVALS_MS[1..].iter().filter(|step_ms| **step_ms <= interval_ms).count() as u8;
        [flags | (self.half as u8) << 3 | self.body_type as u8, interval_code << 5 | more_flags]
    }

    /// Splits `plaintext` into the preamble and the rest.
    pub fn decode(timestamp: u16, plaintext: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let (&[flags, more_flags], remainder) = plaintext.split_first_chunk().ok_or(DecodeError)?;
        let preamble = Self {
            timestamp,
            body_type: BodyType::from_repr(flags & 0x07).ok_or(DecodeError)?,
            has_feedback: flags & 0x80 != 0,
            requests_report: flags & 0x40 != 0,
            ends_block: flags & 0x20 != 0,
            half: BurstHalf::from_repr(flags >> 3 & 0x03).ok_or(DecodeError)?,
            is_overloaded: more_flags & 0x01 != 0,
            is_paced: more_flags & 0x02 != 0,
            is_deferred: more_flags & 0x04 != 0,
            is_combined: more_flags & 0x08 != 0,
            is_narrow: more_flags & 0x10 != 0,
            send_interval: Duration::from_millis(SEND_INTERVALS_MS[usize::from(more_flags >> 5)].into()),
        };
        Ok((preamble, remainder))
    }
}

pub fn to_timestamp(now: Instant) -> u16 {
    (now.as_micros() / 1000) as u16
}

/// Returns the milliseconds by which `later` follows `earlier`, which are less than 32 s apart.
pub fn subtract_timestamps(later: u16, earlier: u16) -> i32 {
    (later.wrapping_sub(earlier) as i16).into()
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
    pub next_blocks: [u16; Flow::ALL.len()],
    /// The oldest block of the reporter's own media flow that it can still repair.
    pub oldest_media_block: u16,
    pub media_flags: u8,
    pub requests: SmallVec<[RepairRequest; 4]>,
}

impl Feedback {
    /// The reporter resends the contents of the earlier blocks, so that even complete ones must be discarded.
    pub const MEDIA_RESENT_FLAG: u8 = 1;
    /// See [`MediaDemand::has_data`](crate::MediaDemand::has_data).
    pub const MEDIA_DATA_FLAG: u8 = 2;
    /// See [`MediaDemand::is_held`](crate::MediaDemand::is_held).
    pub const MEDIA_HELD_FLAG: u8 = 4;
    /// See [`MediaDemand::is_adaptive`](crate::MediaDemand::is_adaptive).
    pub const MEDIA_ADAPTIVE_FLAG: u8 = 8;
    /// The reporter loses packets in runs, so copies that follow each other are lost together.
    pub const LOSS_RUN_FLAG: u8 = 16;
    /// The longest encoding with `MAX_REQUEST_COUNT` requests.
    pub const MAX_LENGTH: usize = 80 + 5 * MAX_REQUEST_COUNT;

    /// Splits `bytes` into the feedback and the body.
    pub fn decode(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        codec::decode_prefix::<Self>(bytes)
            .ok()
            .filter(|(feedback, _)| feedback.requests.len() <= MAX_REQUEST_COUNT)
            .ok_or(DecodeError)
    }
}

/// The input of the sender's controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalReport {
    pub totals: ArrivalTotals,
    /// The one-way delays since the last report, or the same as in that report if no packet has arrived.
    pub delay_range: DelayRange,
    /// The longest train since the last report, complete or not.
    pub longest_train: Train,
    /// The packets of padding that had the greatest length, modulo 256.
    pub size_probe_count: u8,
    /// The packets that were longer than `BASE_DATAGRAM_LENGTH`, modulo 256.
    pub long_count: u8,
}

/// Cumulative counts, so that a lost report loses no information. Lengths and durations wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalTotals {
    /// The highest counter, plus 1; 0 before the first packet.
    pub expected_count: u32,
    pub received_count: u32,
    /// The lost packets that were beyond the 16th of their run.
    pub outage_count: u32,
    pub received_length: u32,
    /// Over completed bursts, the arrivals from first halves minus those from second halves.
    pub tail_loss_count: i16,
    /// The bytes after each burst's first arrival up to its last, lost packets included, and the time between the two.
    pub train_length: u32,
    pub train_duration_us: u32,
    /// The timestamp of the packet with the highest counter, and its arrival on the reporter's clock.
    pub send_timestamp: u16,
    pub arrival_timestamp: u16,
}

impl ArrivalTotals {
    /// Returns the timestamp of a packet that would have arrived just as the report left at `report_timestamp`.
    pub fn get_echo(&self, report_timestamp: u16) -> u16 {
        self.send_timestamp.wrapping_add(report_timestamp.wrapping_sub(self.arrival_timestamp))
    }
}

/// The packets of one burst from the first arrival to the latest, lost ones included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Train {
    pub length: u32,
    /// The first packet's part of `length`, which took none of `duration_ms`.
    pub first_length: u16,
    pub duration_ms: u16,
}

impl Train {
    /// Returns a lower bound of the bottleneck's bytes per second.
    pub fn get_rate_bound(self) -> f64 {
        (f64::from(self.length) - f64::from(self.first_length)).max(0.0) * 1000.0 / (f64::from(self.duration_ms) + 1.0)
    }

    pub fn keep_longer(&mut self, other: Self) {
        if other.length > self.length {
            *self = other;
        }
    }
}

/// Arrival timestamps minus send timestamps. They include the offset between the two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayRange {
    pub least: u16,
    /// The greatest minus the least.
    pub spread_ms: u16,
}

/// Asks for more symbols of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRequest {
    pub flow: Flow,
    pub block: u16,
    /// How many symbols are missing; 0 if none has arrived.
    pub missing_count: u8,
}

#[test]
fn send_interval_arrives_rounded_down_and_leaves_the_flags_alone() {
    for (interval_ms, expected_ms) in [(0, 0), (199, 0), (200, 200), (259, 240), (300, 300), (5000, 380)] {
        let send_interval = Duration::from_millis(interval_ms);
        let encoding = Preamble { send_interval, ..Preamble::new(0, BodyType::MediaSymbol) }.encode();
        assert_eq!(Preamble::decode(0, &encoding).unwrap().0.send_interval, Duration::from_millis(expected_ms));
        assert_eq!([encoding[0], encoding[1] & 0x1f], [0, 0]);
    }
}
