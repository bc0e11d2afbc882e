//! Frames in a byte stream. Each is a 32-bit big-endian word and then the payload. The word's low 24 bits are the
//! payload's length, and its high byte is the frame's kind, so a plain length prefix denotes a data frame.

use anyhow::Result;
use blindrelay_client::Frame;
use blindrelay_proto::Track;
use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use bytes::{Buf, BytesMut};

use crate::failure::failure;

/// The track and keyframe flag of each kind.
const KINDS: [(Track, bool); 4] =
    [(Track::Data, false), (Track::Audio, false), (Track::Video, false), (Track::Video, true)];

const PREFIX_LENGTH: usize = 4;

/// Appends `frame` with its prefix to `buffer`.
pub fn append_frame(buffer: &mut Vec<u8>, frame: &Frame) {
    let kind = (frame.track, frame.is_keyframe && frame.track == Track::Video);
    let mut prefix = (frame.payload.len() as u32).to_be_bytes();
    prefix[0] = KINDS.iter().position(|candidate| *candidate == kind).expect("every track has a kind") as u8;
    buffer.extend_from_slice(&prefix);
    buffer.extend_from_slice(&frame.payload);
}

/// Splits a byte stream into frames.
#[derive(Default)]
pub struct FrameParser {
    buffer: BytesMut,
    discards_next_frame: bool,
}

impl FrameParser {
    /// Appends the next part of the stream.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Discards the incomplete frame, if there is one, and returns whether there is.
    /// [`take_frame`](Self::take_frame) must have returned `None`.
    pub fn discard_partial_frame(&mut self) -> bool {
        !self.buffer.is_empty() && !std::mem::replace(&mut self.discards_next_frame, true)
    }

    /// Returns the next frame, or `None` if it is incomplete.
    pub fn take_frame(&mut self) -> Result<Option<Frame>> {
        let Some(prefix) = self.buffer.first_chunk().copied().map(u32::from_be_bytes) else { return Ok(None) };
        let length = (prefix & 0x00ff_ffff) as usize;
        let kind = KINDS.get((prefix >> 24) as usize).filter(|_| length <= MAX_FRAME_LENGTH);
        let Some(&(track, is_keyframe)) = kind else {
            return Err(failure!(
                InvalidInput,
                "the input has the frame prefix {prefix:#010x}; expected a kind of 0 to 3 in the first byte and \
                 a big-endian length of at most {MAX_FRAME_LENGTH}"
            ));
        };
        if self.buffer.len() < PREFIX_LENGTH + length {
            return Ok(None);
        }
        self.buffer.advance(PREFIX_LENGTH);
        let frame = Frame { track, is_keyframe, payload: self.buffer.split_to(length).freeze() };
        if std::mem::take(&mut self.discards_next_frame) { self.take_frame() } else { Ok(Some(frame)) }
    }

    /// Fails if the stream has ended inside a frame.
    pub fn check_end(&self) -> Result<()> {
        match self.buffer.len() {
            0 => Ok(()),
            length => Err(failure!(InvalidInput, "the input ended inside a frame, after {length} of its bytes")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_round_trips_a_byte_at_a_time() {
        let mut parser = FrameParser::default();
        for (kind, (track, is_keyframe)) in KINDS.into_iter().enumerate() {
            let frame = Frame { track, is_keyframe, payload: "abc".into() };
            let mut bytes = Vec::new();
            append_frame(&mut bytes, &frame);
            assert_eq!(bytes, [kind as u8, 0, 0, 3, b'a', b'b', b'c']);
            for byte in bytes {
                assert_eq!(parser.take_frame().unwrap(), None);
                parser.push_bytes(&[byte]);
            }
            assert_eq!(parser.take_frame().unwrap(), Some(frame));
            parser.check_end().unwrap();
        }
    }

    #[test]
    fn truncated_oversized_and_unknown_frames_are_errors() {
        for bytes in [&[0, 0][..], &[0, 0, 0, 2, 1], &[0, 0x10, 0, 1], &[4, 0, 0, 0]] {
            let mut parser = FrameParser::default();
            parser.push_bytes(bytes);
            assert!(parser.take_frame().and_then(|_| parser.check_end()).is_err());
        }
    }
}
