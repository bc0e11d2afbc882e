//! The plaintext of a frame: its description, its payload, and zeros as padding.
//!
//! In a call the padding starts with an echo if that fits: the frame's timestamp minus the newest one of the peer. It
//! proves that the frame was sealed after that, which makes each such frame the answer to a challenge (I7).
//! Once a session has carried reliable frames, the echo is followed by the count of their segments, and while some of
//! the default transfer are under way, by the count of the reliable frames that precede the frame.
//! A broadcast's frame may have extensions after a trailer of zeros.

use blindrelay_proto::codec;
use bytes::{Buf, Bytes};
use zeroize::Zeroize;

use crate::frame::{FrameDescription, OutgoingFrame};

/// A trailer without an echo, and with a low `segment_count`, has this many bytes.
pub const MIN_TRAILER_LENGTH: usize = 2;
/// The most bytes that a plaintext has beyond [`OutgoingFrame::get_content_length`].
pub const MAX_PLAINTEXT_OVERHEAD: usize = 48;

/// What a call's frame states after its payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trailer {
    /// 0 is no echo.
    pub echo_offset_ms: i64,
    /// How many of the session's frames, up to this one, are segments of reliable frames. Their loss is no gap.
    pub segment_count: u64,
    /// Whether this frame is one of them.
    pub is_segment: bool,
    /// The successor of the index of the newest frame of the default transfer that the sender accepted up to this frame,
    /// among all reliable frames. It is 0 if the peer is known to have that one, or it was given up.
    pub reliable_count: u64,
}

impl Trailer {
    /// Returns the fields after the echo, which have no bytes in a session without reliable frames.
    pub fn encode_mark(&self) -> Vec<u8> {
        match (self.segment_count * 4 + u64::from(self.is_segment), self.reliable_count) {
            (0, 0) => Vec::new(),
            (mark, 0) => codec::encode(&mark),
            (mark, reliable_count) => codec::encode(&(mark + 2, reliable_count)),
        }
    }

    /// Returns the trailer whose mark starts `bytes`, with the bytes after that.
    pub fn decode_mark(echo_offset_ms: i64, bytes: &[u8]) -> (Self, &[u8]) {
        let (mark, bytes) = codec::decode_prefix::<u64>(bytes).unwrap_or_default();
        let (reliable_count, bytes) =
            if mark & 2 == 0 { (0, bytes) } else { codec::decode_prefix(bytes).unwrap_or_default() };
        (Self { echo_offset_ms, segment_count: mark / 4, is_segment: mark & 1 == 1, reliable_count }, bytes)
    }
}

/// Replaces the contents of `plaintext` with those of `frame`.
pub fn encode_plaintext(frame: &OutgoingFrame, trailer: Trailer, plaintext: &mut Vec<u8>) {
    let FrameDescription { presentation_time_us, codec_parameters } = &frame.description;
    // A buffer that grows would leave its contents in freed memory.
    let max_length = frame.get_content_length() + MAX_PLAINTEXT_OVERHEAD;
    if plaintext.capacity() < max_length {
        plaintext.zeroize();
    }
    plaintext.clear();
    plaintext.reserve(max_length);
    plaintext.extend(codec::encode(&(presentation_time_us, codec_parameters, frame.frame.payload.len())));
    plaintext.extend_from_slice(&frame.frame.payload);
    let mark = trailer.encode_mark();
    // The length does not depend on the payload's, if that leaves `MIN_TRAILER_LENGTH` bytes of padding.
    let length = match mark.len() {
        0 => plaintext.len().max(frame.padded_length),
        mark_length => (plaintext.len() + MIN_TRAILER_LENGTH).max(frame.padded_length) + mark_length - 1,
    };
    let echo = (trailer.echo_offset_ms != 0).then(|| codec::encode(&trailer.echo_offset_ms));
    let echo = echo.filter(|echo| plaintext.len() + echo.len() + mark.len() <= length);
    plaintext.extend_from_slice(echo.as_deref().unwrap_or(&[0]));
    plaintext.extend(mark);
    plaintext.resize(length, 0);
}

/// Like [`encode_plaintext`] for a broadcast's frame, with `extensions` between an empty trailer and the padding.
pub fn encode_extended_plaintext(frame: &OutgoingFrame, extensions: &[u8], plaintext: &mut Vec<u8>) {
    plaintext.zeroize();
    plaintext.reserve(frame.get_content_length() + MAX_PLAINTEXT_OVERHEAD + extensions.len());
    encode_plaintext(&OutgoingFrame { padded_length: 0, ..frame.clone() }, Trailer::default(), plaintext);
    plaintext.extend([0; MIN_TRAILER_LENGTH].iter().chain(extensions));
    plaintext.resize(plaintext.len().max(frame.padded_length), 0);
}

/// Returns the description, the payload and the trailer in `plaintext`.
pub fn decode_plaintext(plaintext: Bytes) -> Option<(FrameDescription, Bytes, Trailer)> {
    decode_extended_plaintext(plaintext).map(|(description, payload, trailer, _)| (description, payload, trailer))
}

/// Like [`decode_plaintext`], and also returns the extensions with the padding after them, if there are any.
pub fn decode_extended_plaintext(mut plaintext: Bytes) -> Option<(FrameDescription, Bytes, Trailer, Option<Bytes>)> {
    let ((presentation_time_us, codec_parameters, payload), padding): ((_, _, &[u8]), _) =
        codec::decode_prefix(&plaintext).ok()?;
    let description =
        FrameDescription { presentation_time_us, codec_parameters: plaintext.slice_ref(codec_parameters) };
    let (echo_offset_ms, remainder) = codec::decode_prefix(padding).unwrap_or_default();
    let (trailer, remainder) = Trailer::decode_mark(echo_offset_ms, remainder);
    let extensions = remainder.first().is_some_and(|byte| *byte != 0).then(|| plaintext.slice_ref(remainder));
    // Unlike a slice, this allocates no reference count for a frame without padding and parameters.
    let payload_length = payload.len();
    plaintext.advance(plaintext.len() - padding.len() - payload_length);
    plaintext.truncate(payload_length);
    Some((description, plaintext, trailer, extensions))
}

#[test]
fn padding_hides_the_lengths_of_the_payload_and_the_description() {
    use crate::Frame;

    for (payload_length, presentation_time_us) in
        [(0, None), (127, Some(0)), (128, Some(u64::MAX)), (280, None), (290, None)]
    {
        let payload = Bytes::from(vec![7; payload_length]);
        let mut frame =
            OutgoingFrame::from(Frame { track: blindrelay_proto::Track::Audio, is_keyframe: false, payload });
        frame.description = FrameDescription { presentation_time_us, codec_parameters: Bytes::from_static(b"opus") };
        frame.padded_length = 300;
        let mut plaintext = Vec::new();
        for (segment_count, is_segment, reliable_count, expected_length) in
            [(0, false, 0, 300), (5, false, 0, 300), (200, true, 0, 301), (0, false, 9, 301)]
        {
            let mut trailer = Trailer { echo_offset_ms: -10_000, segment_count, is_segment, reliable_count };
            encode_plaintext(&frame, trailer, &mut plaintext);
            assert_eq!(plaintext.len(), expected_length);
            trailer.echo_offset_ms *= i64::from(payload_length < 290);
            let expected = (frame.description.clone(), frame.frame.payload.clone(), trailer);
            assert_eq!(decode_plaintext(plaintext.clone().into()), Some(expected));
        }
    }
}

#[test]
fn extensions_of_a_later_release_after_the_trailer_are_ignored() {
    let plaintext = codec::encode(&(None::<u64>, "", "audio", 0, 0, (1_u8, "timed text")));
    let expected = (FrameDescription::default(), Bytes::from("audio"), Trailer::default());
    assert_eq!(decode_plaintext(plaintext.into()), Some(expected));
}
