//! The frames that applications send and receive, and the errors of both directions.

use blindrelay_proto::{Incarnation, Track};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One plaintext frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The frame's track.
    pub track: Track,
    /// Whether a video decoder can start at this frame.
    pub is_keyframe: bool,
    /// Opaque bytes, at most [`MAX_FRAME_LENGTH`](blindrelay_proto::bundle::MAX_FRAME_LENGTH).
    pub payload: Bytes,
}

/// A frame's position in sender order. The positions of the frames that a receiver accepts only increase (I6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The publisher's incarnation. In a call, the number counts this side's confirmed sessions and the key is zero.
    pub incarnation: Incarnation,
    /// The SFrame counter, which starts at 0 and covers all tracks and epochs of the incarnation.
    pub counter: u64,
}

/// An authentic, fresh frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceivedFrame {
    /// The frame as it was sent.
    pub frame: Frame,
    /// The frame's position in sender order.
    pub position: Position,
    /// When it was sealed, in milliseconds on the sender's clock since the start of the incarnation.
    pub timestamp_ms: u64,
}

/// Why a frame was not sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "seal_")]
pub enum SealError {
    /// No generation is valid at this time (I3, I4).
    #[error("the stream is paused because it has no valid key")]
    Paused,
    /// The payload exceeds the limit.
    #[error("the frame's payload exceeds 1 MiB")]
    TooLarge,
    /// The caller did not finish the bundle when `is_bundle_full` returned true.
    #[error("the bundle is full and must be finished before the next frame")]
    BundleFull,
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
