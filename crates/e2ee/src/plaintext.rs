//! The plaintext of a frame: its description, its payload, and zeros as padding.
//!
//! In a call the padding starts with an echo if that fits: the frame's timestamp minus the newest one of the peer. It
//! proves that the frame was sealed after that, which makes each such frame the answer to a challenge (I7).

use blindrelay_proto::codec;
use bytes::{Buf, Bytes};

use crate::frame::{FrameDescription, OutgoingFrame};

/// Replaces the contents of `plaintext` with those of `frame`. An `echo_offset_ms` of 0 is no echo.
pub fn encode_plaintext(frame: &OutgoingFrame, echo_offset_ms: i64, plaintext: &mut Vec<u8>) {
    let FrameDescription { presentation_time_us, codec_parameters } = &frame.description;
    plaintext.clear();
    plaintext.extend(codec::encode(&(presentation_time_us, codec_parameters, frame.frame.payload.len())));
    plaintext.extend_from_slice(&frame.frame.payload);
    if echo_offset_ms != 0 {
        let echo = codec::encode(&echo_offset_ms);
        if plaintext.len() + echo.len() <= frame.padded_length {
            plaintext.extend(echo);
        }
    }
    plaintext.resize(plaintext.len().max(frame.padded_length), 0);
}

/// Returns the description, the payload and the echo's offset in `plaintext`.
pub fn decode_plaintext(mut plaintext: Bytes) -> Option<(FrameDescription, Bytes, i64)> {
    let ((presentation_time_us, codec_parameters, payload), padding): ((_, _, &[u8]), _) =
        codec::decode_prefix(&plaintext).ok()?;
    let description =
        FrameDescription { presentation_time_us, codec_parameters: plaintext.slice_ref(codec_parameters) };
    let echo_offset_ms = codec::decode_prefix(padding).map_or(0, |(offset_ms, _)| offset_ms);
    // Unlike a slice, this allocates no reference count for a frame without padding and parameters.
    let payload_length = payload.len();
    plaintext.advance(plaintext.len() - padding.len() - payload_length);
    plaintext.truncate(payload_length);
    Some((description, plaintext, echo_offset_ms))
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
        encode_plaintext(&frame, -10_000, &mut plaintext);
        assert_eq!(plaintext.len(), 300);
        let expected_offset_ms = if payload_length < 290 { -10_000 } else { 0 };
        let expected = (frame.description, frame.frame.payload, expected_offset_ms);
        assert_eq!(decode_plaintext(plaintext.into()), Some(expected));
    }
}
