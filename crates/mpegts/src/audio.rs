//! Reads the length and the duration of an audio frame from its header.

use crate::AudioCodec;

pub const ADTS_HEADER_LENGTH: usize = 7;
/// The sample rates of AAC, by the sampling frequency index of an ADTS header.
pub const ADTS_SAMPLE_RATES: [u64; 13] =
    [96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025, 8000, 7350];
const AAC_BLOCK_SAMPLE_COUNT: u64 = 1024;

/// The first 11 bits of an Opus control header, and its flags.
const OPUS_PREFIX: [u8; 2] = [0x7f, 0xe0];
const OPUS_START_TRIM_FLAG: u8 = 0x10;
const OPUS_END_TRIM_FLAG: u8 = 0x08;
const OPUS_EXTENSION_FLAG: u8 = 0x04;
/// 120 ms of eight channels at the highest bitrate of Opus fit in this length.
const MAX_OPUS_PACKET_LENGTH: usize = 1 << 16;

/// The bitrates of AC-3 in kbit/s.
const AC3_BITRATES: [u64; 19] =
    [32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 576, 640];
/// A padded frame of layer 3 at 640 kbit/s and 8 kHz.
const MAX_FREE_FORMAT_LENGTH: usize = 5761;
/// In kbit/s, from bitrate index 1 on: layers 1, 2 and 3 of MPEG-1, then layer 1 and the other layers of MPEG-2.
const MPEG_BITRATES: [[u64; 14]; 5] = [
    [32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448],
    [32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384],
    [32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320],
    [32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256],
    [8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160],
];

#[derive(Default)]
pub struct FrameHeader {
    /// The length of the frame with its header.
    pub length: usize,
    /// Where the payload of the frame's unit starts.
    pub payload_index: usize,
    /// `None` if it is that of the previous frame.
    pub duration_us: Option<u64>,
    /// Whether the frame has further channels for the time of the previous one.
    pub is_substream: bool,
    /// Whether the header states no bitrate. `length` is then only the frame's padding.
    pub is_free_format: bool,
}

impl FrameHeader {
    fn new(length: usize, sample_count: u64, sample_rate: u64) -> Self {
        Self { length, duration_us: Some(sample_count * 1_000_000 / sample_rate), ..Self::default() }
    }
}

pub enum FrameError {
    /// More bytes are needed.
    Incomplete,
    Malformed,
}

/// Reads the header at the start of `bytes`.
pub fn read_frame_header(codec: AudioCodec, bytes: &[u8]) -> Result<FrameHeader, FrameError> {
    let read_header = match codec {
        AudioCodec::Opus => return read_opus_header(bytes),
        AudioCodec::Aac => read_adts_header,
        AudioCodec::AacLatm => read_latm_header,
        AudioCodec::Mpeg1 | AudioCodec::Mpeg2 => read_mpeg_header,
        AudioCodec::Ac3 | AudioCodec::EnhancedAc3 => read_ac3_header,
    };
    read_header(bytes.first_chunk().ok_or(FrameError::Incomplete)?).ok_or(FrameError::Malformed)
}

/// No other header needs more bytes than that of ADTS.
type HeaderBytes = [u8; ADTS_HEADER_LENGTH];

fn read_adts_header(header: &HeaderBytes) -> Option<FrameHeader> {
    let length = usize::from(header[3] & 0x03) << 11 | usize::from(header[4]) << 3 | usize::from(header[5] >> 5);
    if header[0] != 0xff || header[1] & 0xf6 != 0xf0 || length < ADTS_HEADER_LENGTH {
        return None;
    }
    let sample_rate = ADTS_SAMPLE_RATES.get(usize::from(header[2] >> 2 & 0x0f))?;
    let sample_count = AAC_BLOCK_SAMPLE_COUNT * (u64::from(header[6] & 0x03) + 1);
    Some(FrameHeader::new(length, sample_count, *sample_rate))
}

/// Reads the `AudioSyncStream` of ISO/IEC 14496-3, section 1.7. Only some frames have a `StreamMuxConfig`.
fn read_latm_header(header: &HeaderBytes) -> Option<FrameHeader> {
    if header[0] != 0x56 || header[1] & 0xe0 != 0xe0 {
        return None;
    }
    let length = 3 + (usize::from(header[1] & 0x1f) << 8 | usize::from(header[2]));
    let has_version_0_config = header[3] & 0xc0 == 0;
    let block_count = u64::from((header[3] & 0x1f) << 1 | header[4] >> 7) + 1;
    Some(match ADTS_SAMPLE_RATES.get(usize::from((header[5] & 0x07) << 1 | header[6] >> 7)) {
        Some(sample_rate) if has_version_0_config => {
            FrameHeader::new(length, AAC_BLOCK_SAMPLE_COUNT * block_count, *sample_rate)
        }
        _ => FrameHeader { length, ..FrameHeader::default() },
    })
}

/// Reads the header of ISO/IEC 11172-3 and 13818-3.
fn read_mpeg_header(header: &HeaderBytes) -> Option<FrameHeader> {
    let (version, layer) = (header[1] >> 3 & 3, usize::from(4 - (header[1] >> 1 & 3)));
    if header[0] != 0xff || header[1] & 0xe0 != 0xe0 || version == 1 || layer == 4 {
        return None;
    }
    let is_mpeg1 = version == 3;
    let bitrates = MPEG_BITRATES[if is_mpeg1 { layer - 1 } else { 2 + layer.min(2) }];
    let bitrate = 1000 * usize::from(header[2] >> 4).checked_sub(1).map_or(Some(&0), |index| bitrates.get(index))?;
    let sample_rate = [44_100, 48_000, 32_000].get(usize::from(header[2] >> 2 & 3))? >> (3 - version).min(2);
    let (sample_count, slot_length) = match layer {
        1 => (384, 4),
        3 if !is_mpeg1 => (576, 1),
        _ => (1152, 1),
    };
    let slot_count = sample_count / 8 / slot_length * bitrate / sample_rate + u64::from(header[2] >> 1 & 1);
    let header = FrameHeader::new((slot_count * slot_length) as usize, sample_count, sample_rate);
    Some(FrameHeader { is_free_format: bitrate == 0, ..header })
}

/// Returns the length of the free-format frame at the start of `bytes`, which is the distance to the next such header.
pub fn measure_free_format_frame(bytes: &[u8]) -> Result<usize, FrameError> {
    let is_header = |next: &[u8]| next[..2] == bytes[..2] && (next[2] ^ bytes[2]) & 0xfc == 0;
    let distance = bytes.windows(3).take(MAX_FREE_FORMAT_LENGTH + 1).skip(ADTS_HEADER_LENGTH).position(is_header);
    let error = if bytes.len() < MAX_FREE_FORMAT_LENGTH + 3 { FrameError::Incomplete } else { FrameError::Malformed };
    distance.map(|distance| ADTS_HEADER_LENGTH + distance).ok_or(error)
}

/// Reads the synchronization frame of ATSC A/52, whose `bsid` distinguishes AC-3 from E-AC-3.
fn read_ac3_header(header: &HeaderBytes) -> Option<FrameHeader> {
    const SAMPLE_RATES: [u64; 3] = [48_000, 44_100, 32_000];
    const SAMPLE_COUNTS: [u64; 4] = [256, 512, 768, 1536];
    if header[..2] != [0x0b, 0x77] {
        return None;
    }
    let sample_rate = SAMPLE_RATES.get(usize::from(header[4] >> 6)).copied();
    match header[5] >> 3 {
        0..=10 => {
            let (sample_rate, size_code) = (sample_rate?, header[4] & 0x3f);
            let bit_count = AC3_BITRATES.get(usize::from(size_code / 2))? * 1000 * SAMPLE_COUNTS[3] / sample_rate;
            let word_count = bit_count / 16 + u64::from(sample_rate == 44_100 && size_code % 2 == 1);
            Some(FrameHeader::new(2 * word_count as usize, SAMPLE_COUNTS[3], sample_rate))
        }
        11..=16 => {
            let word_count = (usize::from(header[2] & 0x07) << 8 | usize::from(header[3])) + 1;
            let code = usize::from(header[4] >> 4 & 3);
            let (sample_count, sample_rate) = match sample_rate {
                Some(sample_rate) => (SAMPLE_COUNTS[code], sample_rate),
                None => (SAMPLE_COUNTS[3], SAMPLE_RATES.get(code)? / 2),
            };
            let is_substream = header[2] >> 6 == 1 || header[2] >> 3 & 7 != 0;
            Some(FrameHeader { is_substream, ..FrameHeader::new(2 * word_count, sample_count, sample_rate) })
        }
        _ => None,
    }
}

fn read_opus_header(bytes: &[u8]) -> Result<FrameHeader, FrameError> {
    let read_byte = |index: usize| bytes.get(index).copied().ok_or(FrameError::Incomplete);
    let flags = read_byte(1)?;
    if [bytes[0], flags & OPUS_PREFIX[1]] != OPUS_PREFIX {
        return Err(FrameError::Malformed);
    }
    let (mut payload_index, mut payload_length) = (OPUS_PREFIX.len(), 0);
    loop {
        let part = read_byte(payload_index)?;
        payload_index += 1;
        payload_length += usize::from(part);
        if !(1..=MAX_OPUS_PACKET_LENGTH).contains(&payload_length) {
            return Err(FrameError::Malformed);
        }
        if part != u8::MAX {
            break;
        }
    }
    payload_index += 2 * (flags & (OPUS_START_TRIM_FLAG | OPUS_END_TRIM_FLAG)).count_ones() as usize;
    if flags & OPUS_EXTENSION_FLAG != 0 {
        payload_index += 1 + usize::from(read_byte(payload_index)?);
    }
    let table = bytes.get(payload_index..payload_index + payload_length.min(2)).ok_or(FrameError::Incomplete)?;
    let duration_us = Some(read_opus_duration_us(table).ok_or(FrameError::Malformed)?);
    Ok(FrameHeader { length: payload_index + payload_length, payload_index, duration_us, ..FrameHeader::default() })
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
