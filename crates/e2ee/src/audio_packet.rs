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
/// With `TIME_FLAG` the packet states the sender's template, and without it the template describes the packet.
const TEMPLATE_FLAG: usize = 8;
/// The sender has its peer's template.
const ACKNOWLEDGEMENT_FLAG: usize = 16;
const LEAD_FLAG: usize = 32;
const FLAG_COUNT: u32 = 6;

/// The descriptions of a constant encoder's frames. It never changes within a session, so no loss can make it outdated.
struct AudioTemplate {
    codec_parameters: Bytes,
    /// The presentation time of the counter 0, and that between two counters. Both wrap.
    origin_us: u64,
    step_us: u64,
}

impl AudioTemplate {
    /// Returns the template of the `first` frame, which has `counter`, and of the `second`, if both have a time.
    fn new(counter: u64, first: &FrameDescription, second: &FrameDescription) -> Option<Self> {
        let step_us = second.presentation_time_us?.wrapping_sub(first.presentation_time_us?);
        let origin_us = first.presentation_time_us?.wrapping_sub(counter.wrapping_mul(step_us));
        Some(Self { codec_parameters: Bytes::copy_from_slice(&first.codec_parameters), origin_us, step_us })
    }

    fn describe_frame(&self, counter: u64) -> FrameDescription {
        let time_us = self.origin_us.wrapping_add(counter.wrapping_mul(self.step_us));
        FrameDescription { presentation_time_us: Some(time_us), codec_parameters: self.codec_parameters.clone() }
    }
}

/// The templates of both directions of a session.
#[derive(Default)]
pub struct AudioTemplates {
    /// From the first packet of several frames.
    own: Option<AudioTemplate>,
    peer: Option<AudioTemplate>,
    /// Whether the peer's newest packet has acknowledged `own`.
    is_acknowledged: bool,
}

impl AudioTemplates {
    /// Returns the template flags of a packet whose `frames` begin with `first_counter`.
    fn select_flags(&mut self, first_counter: u64, frames: &[OutgoingFrame]) -> usize {
        if let (None, [first, second, ..]) = (&self.own, frames) {
            self.own = AudioTemplate::new(first_counter, &first.description, &second.description);
        }
        let is_match = self.own.as_ref().is_some_and(|template| {
            (first_counter..).zip(frames).all(|(counter, frame)| template.describe_frame(counter) == frame.description)
        });
        let flags = match is_match {
            true if self.is_acknowledged => TEMPLATE_FLAG,
            true if frames.len() > 1 => TEMPLATE_FLAG | TIME_FLAG,
            _ => usize::from(frames[0].description.presentation_time_us.is_some()) * TIME_FLAG,
        };
        flags | (usize::from(self.peer.is_some()) * ACKNOWLEDGEMENT_FLAG)
    }
}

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

    /// Returns the plaintext of a packet that is sealed at `now`, and whose frames begin with `first_counter`.
    /// With `echo_lead_ms` it states that the peer's clock has advanced by that much since the echoed timestamp.
    pub fn encode(
        &self,
        now: Instant,
        trailer: Trailer,
        echo_lead_ms: Option<u8>,
        first_counter: u64,
        templates: &mut AudioTemplates,
    ) -> Vec<u8> {
        let (first, mark) = (&self.frames[0], trailer.encode_mark());
        let (slot_length, template_flags) =
            (get_slot_length(first), templates.select_flags(first_counter, &self.frames));
        let is_implied = template_flags & (TEMPLATE_FLAG | TIME_FLAG) == TEMPLATE_FLAG;
        let parameters = if is_implied { &[][..] } else { &first.description.codec_parameters };
        let add_bit = |bits: u8, frame: &OutgoingFrame| bits << 1 | u8::from(frame.frame.payload.len() < slot_length);
        let flags = parameters.len() << FLAG_COUNT
            | (usize::from(first.frame.is_keyframe) * KEYFRAME_FLAG)
            | template_flags
            | (usize::from(echo_lead_ms.is_some()) * LEAD_FLAG)
            | (usize::from(!mark.is_empty()) * MARK_FLAG);
        // The echo of an earlier timestamp is true as well. 0 stays the absence of an echo.
        let echo = match trailer.echo_offset_ms.div_euclid(ECHO_UNIT_MS) + 1 {
            _ if trailer.echo_offset_ms == 0 => 0,
            0 => 1,
            echo => echo,
        };
        let age = (now - self.start).as_micros().div_ceil(u128::from(AGE_UNIT_MS) * 1000) as u64;
        let mut plaintext = codec::encode(&(self.frames.iter().rev().fold(1, add_bit), flags, echo, age));
        let rounding_ms = (echo * ECHO_UNIT_MS - trailer.echo_offset_ms) as u8;
        plaintext.extend(echo_lead_ms.map(|lead_ms| lead_ms.saturating_add(rounding_ms)));
        plaintext.extend(mark);
        plaintext.extend_from_slice(parameters);
        let mut previous_us = 0;
        for time_us in
            self.frames.iter().filter_map(|frame| frame.description.presentation_time_us.filter(|_| !is_implied))
        {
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
    /// When the packet was sealed, the receiver's clock was at least this far beyond the echoed timestamp.
    pub echo_lead: Duration,
    /// How long the first frame had waited when the packet was sealed, at most.
    pub age: Duration,
}

impl AudioPacket {
    /// Returns the packet whose last frame has `counter`. A restored memory snapshot may lack the template that it needs.
    pub fn decode(plaintext: &Bytes, counter: u64, templates: &mut AudioTemplates) -> Option<Self> {
        let ((short_bits, flags, echo, age), bytes) = codec::decode_prefix::<(u8, usize, i32, u16)>(plaintext).ok()?;
        let frame_count = short_bits.checked_ilog2().filter(|count| *count > 0)? as usize;
        let echo_offset_ms = i64::from(echo) * ECHO_UNIT_MS;
        let (lead_ms, bytes) = if flags & LEAD_FLAG == 0 { (&0, bytes) } else { bytes.split_first()? };
        let echo_lead = Duration::from_millis((*lead_ms).into());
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
        let first_counter = counter.checked_sub(frame_count as u64 - 1)?;
        let is_implied = flags & (TEMPLATE_FLAG | TIME_FLAG) == TEMPLATE_FLAG;
        let decode_frame = |index: usize| {
            let slot = &bytes[index * slot_length..][..slot_length];
            let length =
                if short_bits >> index & 1 == 0 { slot_length } else { slot.iter().rposition(|byte| *byte != 0)? };
            let payload = plaintext.slice_ref(&slot[..length]);
            let frame = Frame { track: Track::Audio, is_keyframe: flags & KEYFRAME_FLAG != 0, payload };
            if is_implied {
                return Some((frame, templates.peer.as_ref()?.describe_frame(first_counter + index as u64)));
            }
            let codec_parameters = plaintext.slice_ref(parameters);
            Some((frame, FrameDescription { presentation_time_us: times_us[index], codec_parameters }))
        };
        let frames: Vec<_> = (0..frame_count).map(decode_frame).collect::<Option<_>>()?;
        templates.is_acknowledged = flags & ACKNOWLEDGEMENT_FLAG != 0;
        if let (None, [(_, first), (_, second), ..]) = (&templates.peer, &frames[..])
            && flags & TEMPLATE_FLAG != 0
        {
            templates.peer = AudioTemplate::new(first_counter, first, second);
        }
        let age = Duration::from_millis(u64::from(age) * AGE_UNIT_MS);
        (!trailer.is_segment).then_some(Self { frames, trailer, echo_lead, age })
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
                let plaintext =
                    open.encode(Instant::from_micros(20_000), trailer, Some(5), 0, &mut AudioTemplates::default());
                let packet = AudioPacket::decode(&plaintext.into(), 6, &mut AudioTemplates::default()).unwrap();
                assert_eq!(
                    packet.frames,
                    Vec::from_iter(open.frames.into_iter().map(|sent| (sent.frame, sent.description)))
                );
                assert_eq!(
                    (packet.trailer, packet.age.as_millis()),
                    (Trailer { echo_offset_ms: expected_ms, ..trailer }, 20)
                );
                assert_eq!(packet.echo_lead.as_millis() as i64 - expected_ms, 5 - echo_offset_ms);
            }
        }
    }

    #[test]
    fn length_does_not_depend_on_the_payloads() {
        for payloads in [[&b""[..], b""], [b"abcd", b"abcd"], [b"abc", b"abcd"]] {
            let packet = create_packet(&payloads, &[60_000_000, 60_020_000]);
            assert_eq!(
                packet.encode(Instant::ZERO, Trailer::default(), None, 0, &mut AudioTemplates::default()).len(),
                13 + 2 * 4
            );
        }
    }

    #[test]
    fn descriptions_are_left_out_while_they_match_an_acknowledged_template() {
        let [mut own, mut peer] = [(); 2].map(|()| AudioTemplates::default());
        let send_packet = |sender: &mut _, receiver: &mut _, first_counter: u64, first_time_us: u64| {
            let open = create_packet(&[b"abcd", b"abcd"], &[first_time_us, first_time_us + 20_000]);
            let plaintext = Bytes::from(open.encode(Instant::ZERO, Trailer::default(), None, first_counter, sender));
            let frames = AudioPacket::decode(&plaintext, first_counter + 1, receiver).unwrap().frames;
            assert_eq!(frames, Vec::from_iter(open.frames.into_iter().map(|sent| (sent.frame, sent.description))));
            plaintext.len() - 2 * 4
        };
        // The first packet is lost, and the second does not match the template.
        assert_eq!(send_packet(&mut own, &mut AudioTemplates::default(), 0, 7), 11);
        send_packet(&mut own, &mut peer, 2, 9);
        send_packet(&mut peer, &mut own, 0, 0);
        assert!(send_packet(&mut own, &mut peer, 4, 80_007) > 4);
        send_packet(&mut peer, &mut own, 2, 40_000);
        assert_eq!(send_packet(&mut own, &mut peer, 6, 120_007), 4);
        assert!(send_packet(&mut own, &mut peer, 9, 160_007) > 4);
    }

    #[test]
    fn truncated_header_is_malformed() {
        let templates = &mut AudioTemplates::default();
        let plaintext = Bytes::from(create_packet(&[b"a", b"b"], &[7, 8]).encode(
            Instant::ZERO,
            Trailer::default(),
            None,
            0,
            templates,
        ));
        assert!(
            (0..plaintext.len() - 7)
                .all(|length| AudioPacket::decode(&plaintext.slice(..length), 1, templates).is_none())
        );
    }
}
