//! The plaintext of a frame: its description, its payload, and zeros as padding.

use blindrelay_proto::codec;
use bytes::Bytes;

use crate::frame::{FrameDescription, OutgoingFrame};

/// Replaces the contents of `plaintext` with those of `frame`.
pub fn encode_plaintext(frame: &OutgoingFrame, plaintext: &mut Vec<u8>) {
    let FrameDescription { presentation_time_us, codec_parameters } = &frame.description;
    plaintext.clear();
    plaintext.extend(codec::encode(&(presentation_time_us, codec_parameters, frame.frame.payload.len())));
    plaintext.extend_from_slice(&frame.frame.payload);
    plaintext.resize(plaintext.len().max(frame.padded_length), 0);
}

/// Returns the description and the payload in `plaintext`.
pub fn decode_plaintext(plaintext: Bytes) -> Option<(FrameDescription, Bytes)> {
    let ((presentation_time_us, codec_parameters, payload), _padding) = codec::decode_prefix(&plaintext).ok()?;
    let description =
        FrameDescription { presentation_time_us, codec_parameters: plaintext.slice_ref(codec_parameters) };
    Some((description, plaintext.slice_ref(payload)))
}

#[test]
fn padding_hides_the_lengths_of_the_payload_and_the_description() {
    use crate::Frame;

    for (payload_length, presentation_time_us) in [(0, None), (127, Some(0)), (128, Some(u64::MAX)), (280, None)] {
        let payload = Bytes::from(vec![7; payload_length]);
        let mut frame =
            OutgoingFrame::from(Frame { track: blindrelay_proto::Track::Audio, is_keyframe: false, payload });
        frame.description = FrameDescription { presentation_time_us, codec_parameters: Bytes::from_static(b"opus") };
        frame.padded_length = 300;
        let mut plaintext = Vec::new();
        encode_plaintext(&frame, &mut plaintext);
        assert_eq!(plaintext.len(), 300);
        assert_eq!(decode_plaintext(plaintext.into()), Some((frame.description, frame.frame.payload)));
    }
}
