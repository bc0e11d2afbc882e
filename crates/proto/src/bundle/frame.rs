//! The cleartext side of a sealed frame.

use serde::{Deserialize, Serialize};

use super::layer::MAX_LAYER_COUNT;
use crate::codec::DecodeError;
use crate::id::StreamId;

const TRACK_MASK: u8 = 0x03;
const KEYFRAME_FLAG: u8 = 0x04;
const LAYER_SHIFT: u8 = 3;
const LAYER_MASK: u8 = MAX_LAYER_COUNT as u8 - 1;
/// The position of the two low bits of `picture_offset`.
const OFFSET_SHIFT: u8 = 6;
/// In a video frame, whose track needs only the other bit of `TRACK_MASK`, this adds 4 to `picture_offset`.
const HIGH_OFFSET_FLAG: u8 = 0x02;

/// The kind of a frame. Payloads are opaque on every track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::FromRepr)]
#[repr(u8)]
pub enum Track {
    /// Kept on a thin link.
    Audio,
    /// Dropped on a thin link, up to the next keyframe. Viewers start at a keyframe.
    Video,
    /// Any other bytes, such as a multiplexed container. Kept on a thin link.
    Data,
}

/// The cleartext fields of a frame, which relays can read and SFrame authenticates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "(u8, u64)", try_from = "(u8, u64)")]
pub struct FrameHeader {
    /// The frame's track.
    pub track: Track,
    /// 0 for audio and data, and the rendition, from 1 to 7, for video.
    pub layer: u8,
    /// How many lower renditions of the same picture directly precede this frame. The frame's counter minus this
    /// identifies the picture. It is less than `layer`, or 0 for audio and data.
    pub picture_offset: u8,
    /// Whether a video decoder can start at this frame.
    pub is_keyframe: bool,
    /// When the frame was sealed, in milliseconds on the sender's clock since the start of the incarnation.
    pub timestamp_ms: u64,
}

impl FrameHeader {
    /// Returns the header of a frame of a stream with one rendition.
    pub fn new(track: Track, is_keyframe: bool, timestamp_ms: u64) -> Self {
        Self { track, layer: u8::from(track == Track::Video), picture_offset: 0, is_keyframe, timestamp_ms }
    }

    /// Returns the SFrame metadata of this frame in incarnation number `incarnation` of `stream`.
    pub fn encode_metadata(&self, stream: &StreamId, incarnation: u64) -> [u8; 33] {
        let mut metadata = [0; 33];
        metadata[..16].copy_from_slice(&stream.0);
        metadata[16..24].copy_from_slice(&incarnation.to_be_bytes());
        metadata[24] = self.encode_flags();
        metadata[25..].copy_from_slice(&self.timestamp_ms.to_be_bytes());
        metadata
    }

    fn encode_flags(&self) -> u8 {
        let keyframe_flag = if self.is_keyframe { KEYFRAME_FLAG } else { 0 };
        let offset_flag = if self.picture_offset >= 4 { HIGH_OFFSET_FLAG } else { 0 };
        self.track as u8 | offset_flag | keyframe_flag | self.layer << LAYER_SHIFT | self.picture_offset << OFFSET_SHIFT
    }
}

impl From<FrameHeader> for (u8, u64) {
    fn from(header: FrameHeader) -> Self {
        (header.encode_flags(), header.timestamp_ms)
    }
}

impl TryFrom<(u8, u64)> for FrameHeader {
    type Error = DecodeError;

    fn try_from((flags, timestamp_ms): (u8, u64)) -> Result<Self, DecodeError> {
        let layer = flags >> LAYER_SHIFT & LAYER_MASK;
        let offset_flag = if layer > 0 { flags & HIGH_OFFSET_FLAG } else { 0 };
        let picture_offset = flags >> OFFSET_SHIFT | offset_flag << 1;
        let track = Track::from_repr(flags & TRACK_MASK & !offset_flag).ok_or(DecodeError)?;
        if picture_offset >= layer.max(1) || (layer > 0) != (track == Track::Video) {
            return Err(DecodeError);
        }
        Ok(Self { track, layer, picture_offset, is_keyframe: flags & KEYFRAME_FLAG != 0, timestamp_ms })
    }
}

/// One frame of a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedFrame<'a> {
    /// The cleartext fields.
    pub header: FrameHeader,
    /// The SFrame header, ciphertext and tag.
    #[serde(with = "serde_bytes")]
    pub ciphertext: &'a [u8],
}
