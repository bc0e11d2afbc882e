//! Splits a PES packet of audio into codec packets.

use crate::AudioCodec;

const ADTS_HEADER_LENGTH: usize = 7;
const MAX_ADTS_FRAME_LENGTH: usize = 8191;
/// The sample rates of AAC, by the sampling frequency index of an ADTS header.
pub const ADTS_SAMPLE_RATES: [u64; 13] =
    [96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025, 8000, 7350];
const AAC_BLOCK_SAMPLE_COUNT: u64 = 1024;

/// The first 11 bits of an Opus control header, and its flags.
const OPUS_PREFIX: [u8; 2] = [0x7f, 0xe0];
const OPUS_START_TRIM_FLAG: u8 = 0x10;
const OPUS_END_TRIM_FLAG: u8 = 0x08;
const OPUS_EXTENSION_FLAG: u8 = 0x04;

pub struct AudioPacket<'a> {
    pub payload: &'a [u8],
    pub duration_us: u64,
}

/// Removes the first packet from `bytes`. Returns `None` if it is malformed.
pub fn split_packet<'a>(codec: AudioCodec, bytes: &mut &'a [u8]) -> Option<AudioPacket<'a>> {
    match codec {
        AudioCodec::Aac => split_adts_frame(bytes),
        AudioCodec::Opus => split_opus_packet(bytes),
        _ => Some(AudioPacket { payload: std::mem::take(bytes), duration_us: 0 }),
    }
}

/// Returns the length of the whole ADTS frames at the start of `bytes`, which may end inside a further frame.
/// Returns `None` if a header is malformed.
pub fn measure_adts_frames(bytes: &[u8]) -> Option<usize> {
    let mut end = 0;
    while let Some(header) = bytes[end..].first_chunk() {
        let (length, _) = read_adts_header(header)?;
        if end + length > bytes.len() {
            break;
        }
        end += length;
    }
    Some(end)
}

/// Returns the index of the first ADTS frame in `bytes`, which may start inside another frame.
pub fn find_adts_frame(bytes: &[u8]) -> Option<usize> {
    let mut indices = (0..(bytes.len() + 1).saturating_sub(ADTS_HEADER_LENGTH)).take(MAX_ADTS_FRAME_LENGTH);
    indices.find(|index| measure_adts_frames(&bytes[*index..bytes.len().min(3 * MAX_ADTS_FRAME_LENGTH)]).is_some())
}

fn split_adts_frame<'a>(bytes: &mut &'a [u8]) -> Option<AudioPacket<'a>> {
    let (length, duration_us) = read_adts_header(bytes.first_chunk()?)?;
    Some(AudioPacket { payload: bytes.split_off(..length)?, duration_us })
}

/// Returns the frame's length, and its duration in microseconds.
fn read_adts_header(header: &[u8; ADTS_HEADER_LENGTH]) -> Option<(usize, u64)> {
    let length = usize::from(header[3] & 0x03) << 11 | usize::from(header[4]) << 3 | usize::from(header[5] >> 5);
    if header[0] != 0xff || header[1] & 0xf6 != 0xf0 || length < ADTS_HEADER_LENGTH {
        return None;
    }
    let sample_rate = ADTS_SAMPLE_RATES.get(usize::from(header[2] >> 2 & 0x0f))?;
    let sample_count = AAC_BLOCK_SAMPLE_COUNT * (u64::from(header[6] & 0x03) + 1);
    Some((length, sample_count * 1_000_000 / sample_rate))
}

fn split_opus_packet<'a>(bytes: &mut &'a [u8]) -> Option<AudioPacket<'a>> {
    let &[first, flags] = bytes.split_off(..2)? else { return None };
    if [first, flags & OPUS_PREFIX[1]] != OPUS_PREFIX {
        return None;
    }
    let mut length = 0;
    loop {
        let part = *bytes.split_off_first()?;
        length += usize::from(part);
        if part != u8::MAX {
            break;
        }
    }
    for flag in [OPUS_START_TRIM_FLAG, OPUS_END_TRIM_FLAG] {
        if flags & flag != 0 {
            bytes.split_off(..2)?;
        }
    }
    if flags & OPUS_EXTENSION_FLAG != 0 {
        let extension_length = usize::from(*bytes.split_off_first()?);
        bytes.split_off(..extension_length)?;
    }
    let payload = bytes.split_off(..length)?;
    Some(AudioPacket { payload, duration_us: read_opus_duration_us(payload)? })
}

/// Reads the table-of-contents byte of RFC 6716, section 3.1.
fn read_opus_duration_us(packet: &[u8]) -> Option<u64> {
    let table = *packet.first()?;
    let configuration = usize::from(table >> 3);
    let frame_duration_us = match configuration {
        0..12 => [10_000, 20_000, 40_000, 60_000][configuration % 4],
        12..16 => [10_000, 20_000][configuration % 2],
        _ => [2500, 5000, 10_000, 20_000][configuration % 4],
    };
    let frame_count = match table & 0x03 {
        0 => 1,
        1 | 2 => 2,
        _ => packet.get(1)? & 0x3f,
    };
    Some(frame_duration_us * u64::from(frame_count))
}

/// Returns `packet` with the control header that it has in a transport stream.
pub fn add_opus_header(packet: &[u8]) -> Vec<u8> {
    let mut bytes = OPUS_PREFIX.to_vec();
    bytes.extend(std::iter::repeat_n(u8::MAX, packet.len() / 255));
    bytes.push((packet.len() % 255) as u8);
    bytes.extend_from_slice(packet);
    bytes
}
