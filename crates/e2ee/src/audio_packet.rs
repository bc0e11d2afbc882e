//! Consecutive live audio frames of a call under one seal, which saves a tag and a description for each.
//!
//! Every frame fills a slot of the same length, so the length of a packet does not depend on the payloads.

use std::time::Duration;

use blindrelay_proto::{Instant, Track, codec};
use bytes::Bytes;

use crate::frame::{Frame, FrameDescription, OutgoingFrame};
use crate::plaintext::Trailer;

/// One byte holds the count, and for each frame whether it is shorter than its slot.
const MAX_FRAME_COUNT: usize = 7;
/// Longer frames would gain little from sharing a seal.
const MAX_SHARED_LENGTH: usize = 2048;
/// The most bytes that a sealed packet has besides its slots and its codec parameters.
const MAX_OVERHEAD: usize = 160;
/// It ends a payload that is shorter than its slot, and zeros follow.
const PADDING_MARKER: u8 = 0x80;
/// The echo and the age are rounded up to these units, so that each usually has one byte.
const ECHO_UNIT_MS: i64 = 16;
const AGE_UNIT_MS: u64 = 2;
/// Every Opus frame lasts a multiple of this, which gives such times a shorter encoding.
const PRESENTATION_UNIT_US: u64 = 2500;
const MARK_FLAG: usize = 1;
const TIME_FLAG: usize = 2;
const KEYFRAME_FLAG: usize = 4;
const FLAG_COUNT: u32 = 3;

/// The frames that wait for their seal.
pub struct OpenAudioPacket {
    /// When the first frame was accepted.
    start: Instant,
    /// It is never empty.
    frames: Vec<OutgoingFrame>,
    /// As in the trailer.
    pub reliable_count: u64,
}

fn get_slot_length(frame: &OutgoingFrame) -> usize {
    frame.padded_length.max(frame.frame.payload.len())
}

fn encode_time(time_us: u64) -> Vec<u8> {
    match time_us % PRESENTATION_UNIT_US {
        0 => codec::encode(&(time_us / PRESENTATION_UNIT_US * 2)),
        _ => codec::encode(&(u128::from(time_us) * 2 + 1)),
    }
}

fn decode_time(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (code, remainder) = codec::decode_prefix::<u128>(bytes).ok()?;
    let unit_us = if code % 2 == 0 { PRESENTATION_UNIT_US } else { 1 };
    Some((u64::try_from(code / 2).ok()?.checked_mul(unit_us)?, remainder))
}

impl OpenAudioPacket {
    /// The `padded_length` of each frame is that of its slot.
    pub fn new(now: Instant, frame: OutgoingFrame, reliable_count: u64) -> Self {
        Self { start: now, frames: vec![frame], reliable_count }
    }

    pub fn get_frame_count(&self) -> u64 {
        self.frames.len() as u64
    }

    /// Returns an upper bound of the packet's sealed length.
    pub fn get_length(&self) -> usize {
        let first = &self.frames[0];
        self.frames.len() * get_slot_length(first) + first.description.codec_parameters.len() + MAX_OVERHEAD
    }

    pub fn can_append(&self, frame: &OutgoingFrame, reliable_count: u64) -> bool {
        let first = &self.frames[0];
        self.frames.len() < MAX_FRAME_COUNT
            && (self.frames.len() + 1) * get_slot_length(frame) <= MAX_SHARED_LENGTH
            && (reliable_count == 0 || reliable_count == self.reliable_count)
            && get_slot_length(frame) == get_slot_length(first)
            && frame.frame.is_keyframe == first.frame.is_keyframe
            && frame.description.codec_parameters == first.description.codec_parameters
            && frame.description.presentation_time_us.is_some() == first.description.presentation_time_us.is_some()
    }

    pub fn append_frame(&mut self, frame: OutgoingFrame) {
        self.frames.push(frame);
    }

    /// Returns the plaintext of a packet that is sealed at `now`.
    pub fn encode(&self, now: Instant, trailer: Trailer) -> Vec<u8> {
        let (first, mark) = (&self.frames[0], trailer.encode_mark());
        let (slot_length, parameters) = (get_slot_length(first), &first.description.codec_parameters);
        let add_bit = |bits: u8, frame: &OutgoingFrame| bits << 1 | u8::from(frame.frame.payload.len() < slot_length);
        let flags = parameters.len() << FLAG_COUNT
            | (usize::from(first.frame.is_keyframe) * KEYFRAME_FLAG)
            | (usize::from(first.description.presentation_time_us.is_some()) * TIME_FLAG)
            | (usize::from(!mark.is_empty()) * MARK_FLAG);
        // The echo of an earlier timestamp is true as well. 0 stays the absence of an echo.
        let echo = match trailer.echo_offset_ms.div_euclid(ECHO_UNIT_MS) + 1 {
            _ if trailer.echo_offset_ms == 0 => 0,
            0 => 1,
            echo => echo,
        };
        let age = (now - self.start).as_micros().div_ceil(u128::from(AGE_UNIT_MS) * 1000) as u64;
        let mut plaintext = codec::encode(&(self.frames.iter().rev().fold(1, add_bit), flags, echo, age));
        plaintext.extend(mark);
        plaintext.extend_from_slice(parameters);
        let mut previous_us = 0;
        for time_us in self.frames.iter().filter_map(|frame| frame.description.presentation_time_us) {
            plaintext.extend(encode_time(time_us.wrapping_sub(std::mem::replace(&mut previous_us, time_us))));
        }
        plaintext.reserve_exact(self.frames.len() * slot_length);
        for frame in &self.frames {
            let end = plaintext.len() + slot_length;
            plaintext.extend_from_slice(&frame.frame.payload);
            plaintext.extend((plaintext.len() < end).then_some(PADDING_MARKER));
            plaintext.resize(end, 0);
        }
        plaintext
    }
}

/// The contents of an opened packet.
pub struct AudioPacket {
    /// It is never empty.
    pub frames: Vec<(Frame, FrameDescription)>,
    pub trailer: Trailer,
    /// How long the first frame had waited when the packet was sealed, at most.
    pub age: Duration,
}

impl AudioPacket {
    pub fn decode(plaintext: &Bytes) -> Option<Self> {
        let ((short_bits, flags, echo, age), bytes) = codec::decode_prefix::<(u8, usize, i32, u16)>(plaintext).ok()?;
        let frame_count = short_bits.checked_ilog2().filter(|count| *count > 0)? as usize;
        let echo_offset_ms = i64::from(echo) * ECHO_UNIT_MS;
        let (trailer, bytes) = match flags & MARK_FLAG {
            0 => (Trailer { echo_offset_ms, ..Trailer::default() }, bytes),
            _ => Trailer::decode_mark(echo_offset_ms, bytes),
        };
        let (parameters, mut bytes) = bytes.split_at_checked(flags >> FLAG_COUNT)?;
        let (mut times_us, mut previous_us) = ([None; MAX_FRAME_COUNT], 0_u64);
        for time_us in times_us[..frame_count].iter_mut().filter(|_| flags & TIME_FLAG != 0) {
            let step_us;
            (step_us, bytes) = decode_time(bytes)?;
            previous_us = previous_us.wrapping_add(step_us);
            *time_us = Some(previous_us);
        }
        let slot_length = bytes.len() / frame_count;
        let decode_frame = |index: usize| {
            let slot = &bytes[index * slot_length..][..slot_length];
            let length =
                if short_bits >> index & 1 == 0 { slot_length } else { slot.iter().rposition(|byte| *byte != 0)? };
            let payload = plaintext.slice_ref(&slot[..length]);
            let frame = Frame { track: Track::Audio, is_keyframe: flags & KEYFRAME_FLAG != 0, payload };
            let codec_parameters = plaintext.slice_ref(parameters);
            Some((frame, FrameDescription { presentation_time_us: times_us[index], codec_parameters }))
        };
        let frames = (0..frame_count).map(decode_frame).collect::<Option<_>>()?;
        let age = Duration::from_millis(u64::from(age) * AGE_UNIT_MS);
        (!trailer.is_segment).then_some(Self { frames, trailer, age })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_packet(payloads: &[&[u8]], times_us: &[u64]) -> OpenAudioPacket {
        let create_frame = |(index, payload): (usize, &&[u8])| {
            let payload = Bytes::copy_from_slice(payload);
            let mut frame = OutgoingFrame::from(Frame { track: Track::Audio, is_keyframe: false, payload });
            let presentation_time_us = times_us.get(index).copied();
            frame.description =
                FrameDescription { presentation_time_us, codec_parameters: Bytes::from_static(b"opus") };
            frame.padded_length = 4;
            frame
        };
        let frames = payloads.iter().enumerate().map(create_frame).collect();
        OpenAudioPacket { start: Instant::ZERO, frames, reliable_count: 0 }
    }

    #[test]
    fn packet_keeps_its_frames_and_overstates_the_echo_and_the_age() {
        let payloads: [&[u8]; 7] = [b"", b"\0", b"\x80\0\0", b"abcd", b"\0\0\0\0", b"ab\x80", b"abc\x80"];
        for times_us in [&[][..], &[0, 20_000, 41_333, 7, u64::MAX, 2500, 2500]] {
            for (echo_offset_ms, expected_ms) in [(0, 0), (1, 16), (-1, 16), (-17, -16), (100, 112)] {
                let open = create_packet(&payloads, times_us);
                let trailer = Trailer { echo_offset_ms, segment_count: 70, is_segment: false, reliable_count: 3 };
                let packet = AudioPacket::decode(&open.encode(Instant::from_micros(20_000), trailer).into()).unwrap();
                assert_eq!(
                    packet.frames,
                    Vec::from_iter(open.frames.into_iter().map(|sent| (sent.frame, sent.description)))
                );
                assert_eq!(
                    (packet.trailer, packet.age.as_millis()),
                    (Trailer { echo_offset_ms: expected_ms, ..trailer }, 20)
                );
            }
        }
    }

    #[test]
    fn length_does_not_depend_on_the_payloads() {
        for payloads in [[&b""[..], b""], [b"abcd", b"abcd"], [b"abc", b"abcd"]] {
            let packet = create_packet(&payloads, &[60_000_000, 60_020_000]);
            assert_eq!(packet.encode(Instant::ZERO, Trailer::default()).len(), 12 + 2 * 4);
        }
    }

    #[test]
    fn truncated_header_is_malformed() {
        let plaintext = Bytes::from(create_packet(&[b"a", b"b"], &[7, 8]).encode(Instant::ZERO, Trailer::default()));
        assert!((0..plaintext.len() - 7).all(|length| AudioPacket::decode(&plaintext.slice(..length)).is_none()));
    }
}
