//! Frames in a byte stream. Each is a 32-bit big-endian word and then the payload. The word's low 24 bits are the
//! payload's length, and its high byte is the frame's kind, so a plain length prefix denotes a data frame.

use anyhow::Result;
use blindrelay_client::Frame;
use blindrelay_proto::Track;
use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

use crate::failure::failure;

/// The track and keyframe flag of each kind.
const KINDS: [(Track, bool); 4] =
    [(Track::Data, false), (Track::Audio, false), (Track::Video, false), (Track::Video, true)];

/// Returns `frame` with its prefix.
pub fn encode_frame(frame: &Frame) -> Vec<u8> {
    let kind = (frame.track, frame.is_keyframe && frame.track == Track::Video);
    let mut prefix = (frame.payload.len() as u32).to_be_bytes();
    prefix[0] = KINDS.iter().position(|candidate| *candidate == kind).expect("every track has a kind") as u8;
    [&prefix[..], &frame.payload].concat()
}

/// Reads one frame, or returns `None` at the end of `reader`.
pub async fn read_frame(reader: &mut (impl AsyncBufRead + Unpin)) -> Result<Option<Frame>> {
    if reader.fill_buf().await?.is_empty() {
        return Ok(None);
    }
    let describe_error = |cause| failure!(InvalidInput, "standard input ended inside a frame: {cause}");
    let prefix = reader.read_u32().await.map_err(describe_error)?;
    let length = (prefix & 0x00ff_ffff) as usize;
    let Some(&(track, is_keyframe)) = KINDS.get((prefix >> 24) as usize).filter(|_| length <= MAX_FRAME_LENGTH) else {
        return Err(failure!(
            InvalidInput,
            "standard input has the frame prefix {prefix:#010x}; expected a kind of 0 to 3 in the first byte and a \
             big-endian length of at most {MAX_FRAME_LENGTH}"
        ));
    };
    let mut payload = vec![0; length];
    reader.read_exact(&mut payload).await.map_err(describe_error)?;
    Ok(Some(Frame { track, is_keyframe, payload: payload.into() }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_kind_round_trips() {
        for (kind, (track, is_keyframe)) in KINDS.into_iter().enumerate() {
            let bytes = encode_frame(&Frame { track, is_keyframe, payload: "abc".into() });
            assert_eq!(bytes, [kind as u8, 0, 0, 3, b'a', b'b', b'c']);
            let mut reader = &bytes[..];
            let frame = read_frame(&mut reader).await.unwrap().unwrap();
            assert_eq!((frame.track, frame.is_keyframe, &frame.payload[..]), (track, is_keyframe, &b"abc"[..]));
            assert!(read_frame(&mut reader).await.unwrap().is_none());
        }
    }

    #[tokio::test]
    async fn truncated_oversized_and_unknown_frames_are_errors() {
        for mut bytes in [&[0, 0][..], &[0, 0, 0, 2, 1], &[0, 0x10, 0, 1], &[4, 0, 0, 0]] {
            assert!(read_frame(&mut bytes).await.is_err());
        }
    }
}
