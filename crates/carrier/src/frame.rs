//! The wire format of QUIC (RFC 9000 and RFC 9221), for the server's open sessions and for the emulator.

use std::ops::Range;
use std::time::Duration;

use wtransport_proto::bytes::{BytesReader, BytesWriter};
use wtransport_proto::varint::VarInt;

pub const ACK: u8 = 0x02;
/// With a length, and without an offset.
pub const STREAM: u8 = 0x0a;
pub const RETIRE_CONNECTION_ID: u8 = 0x19;
pub const PATH_CHALLENGE: u8 = 0x1a;
pub const PATH_RESPONSE: u8 = 0x1b;
pub const TRANSPORT_CLOSE: u8 = 0x1c;
pub const APPLICATION_CLOSE: u8 = 0x1d;
pub const HANDSHAKE_DONE: u8 = 0x1e;
/// Without a length, so it ends its packet.
pub const DATAGRAM: u8 = 0x30;
/// The unit of an ACK frame's delay with the default `ack_delay_exponent`.
pub const ACK_DELAY_UNIT_US: u64 = 8;

/// The first byte of a 1-RTT packet, without its key phase and the length of its number.
pub const SHORT_HEADER: u8 = 0x40;
pub const KEY_PHASE_BIT: u8 = 0x04;
pub const TAG_LENGTH: usize = 16;
/// The sample of header protection starts this far after the start of the packet number.
pub const SAMPLE_OFFSET: usize = 4;
pub const SAMPLE_LENGTH: usize = 16;
/// The UDP payload that every path of QUIC carries.
pub const MIN_MTU: usize = 1200;
/// An unproven address gets at most this multiple of the bytes that it has sent.
pub const AMPLIFICATION_FACTOR: usize = 3;
const MAX_CONNECTION_ID_LENGTH: usize = 20;

/// A received frame.
#[cfg_attr(not(any(test, feature = "emulator")), expect(dead_code, reason = "only the emulator reads CRYPTO frames"))]
pub enum Frame<'a> {
    Padding,
    Ack(Ack<'a>),
    Crypto {
        offset: u64,
        data: &'a [u8],
    },
    NewToken,
    /// Data of a stream, or its reset. `is_final` says that nothing follows.
    Stream {
        id: u64,
        is_final: bool,
    },
    NewConnectionId(NewConnectionId<'a>),
    PathChallenge([u8; 8]),
    PathResponse([u8; 8]),
    Close,
    HandshakeDone,
    /// Of the extension for the frequency of acknowledgements, which quinn-proto announces.
    ImmediateAck,
    Datagram(&'a [u8]),
    /// A frame that needs only an acknowledgement.
    Other,
}

impl Frame<'_> {
    /// Returns whether a peer may send the frame on a path that it only probes (RFC 9000, section 9.1).
    pub fn is_probing(&self) -> bool {
        matches!(self, Self::Padding | Self::NewConnectionId(_) | Self::PathChallenge(_) | Self::PathResponse(_))
    }
}

#[derive(Clone, Copy)]
pub struct NewConnectionId<'a> {
    pub sequence_number: u64,
    pub retire_prior_to: u64,
    pub id: &'a [u8],
}

#[derive(Clone, Copy)]
pub struct Ack<'a> {
    pub largest_number: u64,
    #[cfg_attr(not(any(test, feature = "emulator")), expect(dead_code, reason = "the server measures no round trip"))]
    pub delay: Duration,
    pub range_count: u64,
    /// The length of the first range, and then a gap and a length for each further one.
    ranges: &'a [u8],
}

impl Ack<'_> {
    /// Iterates over the acknowledged packet numbers in descending order.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let mut input = self.ranges;
        let first_range = read_range(&mut input, self.largest_number);
        std::iter::successors(first_range, move |previous| read_next_range(&mut input, previous))
    }
}

/// An acknowledgement consists of these, mostly of one byte each, so that case avoids the library's call.
#[inline]
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    if let [value @ ..0x40, remainder @ ..] = *input {
        *input = remainder;
        return Some((*value).into());
    }
    input.get_varint().map(VarInt::into_inner)
}

/// Reads a length and that many bytes.
pub fn read_vector<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_varint(input)?.try_into().ok()?;
    input.split_off(..length)
}

fn skip_varints(input: &mut &[u8], varint_count: usize) -> Option<()> {
    (0..varint_count).try_for_each(|_| read_varint(input).map(drop))
}

pub fn write_varints(output: &mut Vec<u8>, values: &[u64]) {
    for &value in values {
        output.put_varint(VarInt::try_from_u64(value).expect("the value has 62 bits")).expect("a vector grows");
    }
}

/// Returns a CRYPTO frame whose `field` is its offset, or a STREAM frame whose `field` is its stream ID.
pub fn encode_data_frame(frame_type: u8, field: u64, data: &[u8]) -> Vec<u8> {
    let mut frame = vec![frame_type];
    write_varints(&mut frame, &[field, data.len() as u64]);
    frame.extend(data);
    frame
}

/// Returns `None` if the frame is malformed or unknown.
pub fn read_frame<'a>(input: &mut &'a [u8]) -> Option<Frame<'a>> {
    let frame_type = read_varint(input)?;
    match frame_type {
        0x00 => {
            *input = &input[input.iter().take_while(|byte| **byte == 0).count()..];
            Some(Frame::Padding)
        }
        0x01 => Some(Frame::Other),
        0x02 | 0x03 => {
            let ecn_count = if frame_type == 0x03 { 3 } else { 0 };
            read_ack(input).filter(|_| skip_varints(input, ecn_count).is_some())
        }
        0x04 => {
            let id = read_varint(input)?;
            skip_varints(input, 2).map(|()| Frame::Stream { id, is_final: true })
        }
        0x05 | 0x11 | 0x15 => skip_varints(input, 2).map(|()| Frame::Other),
        0x06 => Some(Frame::Crypto { offset: read_varint(input)?, data: read_vector(input)? }),
        0x07 => read_vector(input).map(|_| Frame::NewToken),
        0x08..=0x0f => {
            let (has_offset, has_length, is_final) = (frame_type & 4 != 0, frame_type & 2 != 0, frame_type & 1 != 0);
            let id = read_varint(input)?;
            skip_varints(input, has_offset.into())?;
            let data = if has_length { read_vector(input) } else { Some(std::mem::take(input)) };
            data.map(|_| Frame::Stream { id, is_final })
        }
        0x10 | 0x12..=0x14 | 0x16 | 0x17 | 0x19 => skip_varints(input, 1).map(|()| Frame::Other),
        0x18 => read_new_connection_id(input).map(Frame::NewConnectionId),
        0x1a => input.split_off(..8)?.try_into().ok().map(Frame::PathChallenge),
        0x1b => input.split_off(..8)?.try_into().ok().map(Frame::PathResponse),
        0x1c | 0x1d => {
            *input = &[];
            Some(Frame::Close)
        }
        0x1e => Some(Frame::HandshakeDone),
        0x1f => Some(Frame::ImmediateAck),
        0x30 => Some(Frame::Datagram(std::mem::take(input))),
        0x31 => read_vector(input).map(Frame::Datagram),
        0xaf => skip_varints(input, 4).map(|()| Frame::Other),
        _ => None,
    }
}

fn read_new_connection_id<'a>(input: &mut &'a [u8]) -> Option<NewConnectionId<'a>> {
    let (sequence_number, retire_prior_to) = (read_varint(input)?, read_varint(input)?);
    let length = usize::from(*input.split_off_first()?);
    let (id, _reset_token) = (input.split_off(..length)?, input.split_off(..16)?);
    let is_valid = (1..=MAX_CONNECTION_ID_LENGTH).contains(&length) && retire_prior_to <= sequence_number;
    is_valid.then_some(NewConnectionId { sequence_number, retire_prior_to, id })
}

fn read_ack<'a>(input: &mut &'a [u8]) -> Option<Frame<'a>> {
    let largest_number = read_varint(input)?;
    let delay = Duration::from_micros(read_varint(input)?.saturating_mul(ACK_DELAY_UNIT_US));
    let (further_count, start) = (read_varint(input)?, *input);
    (0..further_count).try_fold(read_range(input, largest_number)?, |previous, _| read_next_range(input, &previous))?;
    Some(Frame::Ack(Ack {
        largest_number,
        delay,
        range_count: further_count + 1,
        ranges: &start[..start.len() - input.len()],
    }))
}

fn read_range(input: &mut &[u8], largest_number: u64) -> Option<Range<u64>> {
    Some(largest_number.checked_sub(read_varint(input)?)?..largest_number + 1)
}

fn read_next_range(input: &mut &[u8], previous: &Range<u64>) -> Option<Range<u64>> {
    let largest_number = previous.start.checked_sub(read_varint(input)? + 2)?;
    read_range(input, largest_number)
}

/// Returns the packet number that ends in `truncated` and is closest to `expected_number`.
pub fn expand_number(truncated: &[u8], expected_number: u64) -> u64 {
    let window = 1 << (8 * truncated.len());
    let suffix = truncated.iter().fold(0, |value, byte| value << 8 | u64::from(*byte));
    let least_number = (expected_number + 1).saturating_sub(window / 2);
    least_number + (suffix.wrapping_sub(least_number) & (window - 1))
}
