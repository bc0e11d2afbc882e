//! The frames of RFC 9000 and RFC 9221.

use std::ops::Range;
use std::time::Duration;

use wtransport_proto::bytes::{BytesReader, BytesWriter};
use wtransport_proto::varint::VarInt;

pub const PING: u8 = 0x01;
pub const ACK: u8 = 0x02;
pub const CRYPTO: u8 = 0x06;
/// With a length, and without an offset.
pub const STREAM: u8 = 0x0a;
pub const PATH_RESPONSE: u8 = 0x1b;
pub const APPLICATION_CLOSE: u8 = 0x1d;
/// Without a length, so it ends its packet.
pub const DATAGRAM: u8 = 0x30;
/// The unit of an ACK frame's delay with the default `ack_delay_exponent`.
pub const ACK_DELAY_UNIT_US: u64 = 8;

/// A received frame.
pub enum Frame<'a> {
    Padding,
    /// The acknowledged packet numbers are in descending order.
    Ack {
        ranges: Vec<Range<u64>>,
        delay: Duration,
    },
    Crypto {
        offset: u64,
        data: &'a [u8],
    },
    Stream {
        id: u64,
    },
    NewConnectionId {
        sequence_number: u64,
    },
    PathChallenge(&'a [u8]),
    Close,
    HandshakeDone,
    Datagram(&'a [u8]),
    /// A frame that needs only an acknowledgement.
    Other,
}

pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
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
        0x00 => Some(Frame::Padding),
        0x01 => Some(Frame::Other),
        0x02 | 0x03 => {
            let ecn_count = if frame_type == 0x03 { 3 } else { 0 };
            read_ack(input).filter(|_| skip_varints(input, ecn_count).is_some())
        }
        0x04 => skip_varints(input, 3).map(|()| Frame::Other),
        0x05 | 0x11 | 0x15 => skip_varints(input, 2).map(|()| Frame::Other),
        0x06 => Some(Frame::Crypto { offset: read_varint(input)?, data: read_vector(input)? }),
        0x07 => read_vector(input).map(|_| Frame::Other),
        0x08..=0x0f => {
            let (has_offset, has_length) = (frame_type & 4 != 0, frame_type & 2 != 0);
            let id = read_varint(input)?;
            skip_varints(input, has_offset.into())?;
            let data = if has_length { read_vector(input) } else { Some(std::mem::take(input)) };
            data.map(|_| Frame::Stream { id })
        }
        0x10 | 0x12..=0x14 | 0x16 | 0x17 | 0x19 => skip_varints(input, 1).map(|()| Frame::Other),
        0x18 => {
            let sequence_number = read_varint(input)?;
            skip_varints(input, 1)?;
            read_vector(input)?;
            input.split_off(..16).map(|_reset_token| Frame::NewConnectionId { sequence_number })
        }
        0x1a => input.split_off(..8).map(Frame::PathChallenge),
        0x1c | 0x1d => {
            *input = &[];
            Some(Frame::Close)
        }
        0x1e => Some(Frame::HandshakeDone),
        0x30 => Some(Frame::Datagram(std::mem::take(input))),
        0x31 => read_vector(input).map(Frame::Datagram),
        _ => None,
    }
}

fn read_ack(input: &mut &[u8]) -> Option<Frame<'static>> {
    let mut largest = read_varint(input)?;
    let delay = Duration::from_micros(read_varint(input)?.saturating_mul(ACK_DELAY_UNIT_US));
    let mut ranges: Vec<Range<u64>> = Vec::new();
    for _ in 0..=read_varint(input)? {
        if let Some(previous) = ranges.last() {
            largest = previous.start.checked_sub(read_varint(input)? + 2)?;
        }
        ranges.push(largest.checked_sub(read_varint(input)?)?..largest + 1);
    }
    Some(Frame::Ack { ranges, delay })
}
