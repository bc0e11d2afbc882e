//! The frames that applications send and receive, and the errors of both directions.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use blindrelay_proto::bundle::{MAX_FRAME_LENGTH, MAX_LAYER_COUNT};
use blindrelay_proto::{Incarnation, Instant, Track};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One plaintext frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The frame's track.
    pub track: Track,
    /// Whether a video decoder can start at this frame.
    pub is_keyframe: bool,
    /// Opaque bytes, at most [`MAX_FRAME_LENGTH`].
    pub payload: Bytes,
}

/// What a player needs besides a frame's payload. It is encrypted with the payload.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FrameDescription {
    /// When to present the frame, in microseconds on a clock that all of the sender's tracks share.
    pub presentation_time_us: Option<u64>,
    /// What a decoder needs to start. At most [`MAX_CODEC_PARAMETERS_LENGTH`](Self::MAX_CODEC_PARAMETERS_LENGTH) bytes.
    pub codec_parameters: Bytes,
}

impl FrameDescription {
    /// The longest `codec_parameters`.
    pub const MAX_CODEC_PARAMETERS_LENGTH: usize = 1024;
}

/// A [`Frame`] with the optional settings for sending it. Create it with `from`, and then set its fields.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct OutgoingFrame {
    /// The frame.
    pub frame: Frame,
    /// Empty by default.
    pub description: FrameDescription,
    /// The rendition of a video frame, from 1 (the default) for the lowest bitrate to 7. Other tracks ignore it.
    pub rendition: u8,
    /// A shorter plaintext is padded to this length, which includes the description and up to 16 bytes of framing.
    pub padded_length: usize,
}

impl OutgoingFrame {
    /// Returns the rendition of a video frame, and 0 for any other frame.
    pub fn get_layer(&self) -> u8 {
        if self.frame.track == Track::Video { self.rendition } else { 0 }
    }

    /// Returns the length of the payload and the codec parameters, or `padded_length` if that is greater.
    pub fn get_content_length(&self) -> usize {
        (self.frame.payload.len() + self.description.codec_parameters.len()).max(self.padded_length)
    }

    /// Fails with [`SealError::TooLarge`] or [`SealError::InvalidRendition`] if no sender accepts the frame.
    pub fn check_limits(&self) -> Result<(), SealError> {
        if self.frame.payload.len().max(self.padded_length) > MAX_FRAME_LENGTH
            || self.description.codec_parameters.len() > FrameDescription::MAX_CODEC_PARAMETERS_LENGTH
        {
            return Err(SealError::TooLarge);
        }
        if self.frame.track == Track::Video && !(1..MAX_LAYER_COUNT).contains(&self.rendition.into()) {
            return Err(SealError::InvalidRendition);
        }
        Ok(())
    }
}

impl From<Frame> for OutgoingFrame {
    fn from(frame: Frame) -> Self {
        Self { frame, description: FrameDescription::default(), rendition: 1, padded_length: 0 }
    }
}

impl From<&Frame> for OutgoingFrame {
    fn from(frame: &Frame) -> Self {
        frame.clone().into()
    }
}

/// A frame's position in sender order. The positions of the frames that a receiver accepts only increase (I6).
///
/// Only `incarnation` and `counter` are compared, so a frame has the same position at every receiver.
/// A call's reliable frame has the position of the sealed frame that completed it, or of the first live frame that has
/// waited for it. So several frames can share one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Position {
    /// The publisher's incarnation. In a call, the number counts this side's confirmed sessions and the key is zero.
    pub incarnation: Incarnation,
    /// The SFrame counter, which starts at 0 and covers all tracks and epochs of the incarnation.
    pub counter: u64,
    /// For each layer of a broadcast, the number of frames up to this one. A restarted viewer counts its gap from them.
    #[serde(default)]
    pub frame_counts: Option<[u64; MAX_LAYER_COUNT]>,
}

impl Position {
    /// Returns a position without `frame_counts`.
    pub const fn new(incarnation: Incarnation, counter: u64) -> Self {
        Self { incarnation, counter, frame_counts: None }
    }

    fn get_sort_key(&self) -> (Incarnation, u64) {
        (self.incarnation, self.counter)
    }
}

impl PartialEq for Position {
    fn eq(&self, other: &Self) -> bool {
        self.get_sort_key() == other.get_sort_key()
    }
}

impl Eq for Position {}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Position {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_sort_key().cmp(&other.get_sort_key())
    }
}

impl Hash for Position {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_sort_key().hash(hasher);
    }
}

/// An authentic, fresh frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceivedFrame {
    /// The frame as it was sent.
    pub frame: Frame,
    /// The description that it was sent with.
    pub description: FrameDescription,
    /// The rendition of a video frame, from 1. It is 0 for other tracks.
    pub rendition: u8,
    /// The frame's position in sender order.
    pub position: Position,
    /// When it was sealed, in milliseconds on the sender's clock since the start of the incarnation.
    pub timestamp_ms: u64,
    /// Whether it is one of a call's reliable frames, which count as delivered once the application has read them.
    pub is_reliable: bool,
    /// When it leaves the window of 10 s, or of 2 s in a call, if both clocks have the same rate. A reliable frame never expires.
    pub expiry: Instant,
}

/// Why a frame was not sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "seal_")]
#[non_exhaustive]
pub enum SealError {
    /// No generation is valid at this time (I3, I4).
    #[error("the stream is paused because it has no valid key")]
    Paused,
    /// The payload, the padded length or the codec parameters exceed their limit.
    #[error("the frame's payload exceeds 1 MiB, or its codec parameters exceed 1 KiB")]
    TooLarge,
    /// A video frame's rendition is out of range.
    #[error("the frame's rendition is not between 1 and 7")]
    InvalidRendition,
    /// The caller did not finish the bundle when `is_bundle_full` returned true.
    #[error("the bundle is full and must be finished before the next frame")]
    BundleFull,
    /// Too many reliable frames of a call are pending. The SDK waits instead of returning this.
    #[error("the call's buffer for reliable frames is full")]
    BufferFull,
}

/// Why a bundle was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "bundle_")]
pub enum BundleError {
    /// The bytes are not a bundle.
    #[error("the bundle is malformed")]
    Malformed,
    /// A broadcast's signature, or a call frame's tag, does not verify.
    #[error("the bundle is not authentic")]
    BadSignature,
    /// The receiver has no header or session for the bundle's incarnation.
    #[error("the bundle belongs to an unknown incarnation")]
    UnknownIncarnation,
    /// The bundle's newest frame, or its heartbeat, is older than the freshness window (I7).
    #[error("the bundle is older than the freshness window")]
    Stale,
}
