//! Bundles: the sealed frames of one send interval under one signature. Relays cache and forward whole bundles.
//!
//! The signature covers a hash of each frame, so a relay can replace a video frame with its hash on a thin link
//! and the audio still verifies.

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::id::{StreamId, hash_parts};
use crate::identity::{Identity, Signature, VerifyingKey};

/// The largest frame payload that a sender accepts.
pub const MAX_FRAME_LENGTH: usize = 1024 * 1024;
/// The largest encoded bundle.
pub const MAX_BUNDLE_LENGTH: usize = 2 * MAX_FRAME_LENGTH;
/// The most frames in one bundle.
pub const MAX_BUNDLE_FRAME_COUNT: usize = 256;

const SIGNATURE_CONTEXT: &str = "blindrelay bundle";

/// The kind of a frame. Payloads are opaque on every track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
pub struct FrameHeader {
    /// The frame's track.
    pub track: Track,
    /// Whether a video decoder can start at this frame.
    pub is_keyframe: bool,
    /// When the frame was sealed, in milliseconds on the sender's clock since the start of the incarnation.
    pub timestamp_ms: u64,
}

impl FrameHeader {
    /// Returns the SFrame metadata of this frame in incarnation number `incarnation` of `stream`.
    pub fn encode_metadata(&self, stream: &StreamId, incarnation: u64) -> [u8; 34] {
        let mut metadata = [0; 34];
        metadata[..16].copy_from_slice(&stream.0);
        metadata[16..24].copy_from_slice(&incarnation.to_be_bytes());
        metadata[24] = self.track as u8;
        metadata[25] = u8::from(self.is_keyframe);
        metadata[26..].copy_from_slice(&self.timestamp_ms.to_be_bytes());
        metadata
    }
}

/// One frame of a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// The cleartext header and the SFrame ciphertext.
    Frame(FrameHeader, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The hash of a frame that a relay dropped.
    Omitted([u8; 32]),
}

/// The publisher's state in a broadcast bundle without frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// When the bundle was signed, on the clock of [`FrameHeader::timestamp_ms`].
    pub timestamp_ms: u64,
    /// Whether the publisher lacks a fresh roster view, and so admits no viewer.
    pub is_paused: bool,
    /// How long the oldest unanswered hellos have waited, or 0 without a queue.
    pub admission_delay_ms: u32,
}

/// A decoded bundle that borrows its ciphertexts. A bundle without entries is a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Bundle<'a> {
    /// The number of the sender's incarnation.
    pub incarnation: u64,
    /// Counts the incarnation's bundles from 1.
    pub sequence: u64,
    /// Present in a broadcast bundle without entries.
    pub heartbeat: Option<Heartbeat>,
    /// Present in broadcasts, absent in calls.
    pub signature: Option<Signature>,
    /// The frames in the order of their counters.
    pub entries: Vec<Entry<'a>>,
}

impl<'a> Bundle<'a> {
    /// Decodes `bytes` within the size limits. Nothing is authenticated yet.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let ((incarnation, sequence, heartbeat, signature, entry_count), mut remainder): ((_, _, _, _, usize), _) =
            codec::decode_prefix(bytes)?;
        if bytes.len() > MAX_BUNDLE_LENGTH || entry_count > MAX_BUNDLE_FRAME_COUNT {
            return Err(DecodeError);
        }
        let mut entries = Vec::with_capacity(entry_count);
        for _ in 0..entry_count {
            let entry;
            (entry, remainder) = codec::decode_prefix(remainder)?;
            entries.push(entry);
        }
        remainder.is_empty().then_some(Self { incarnation, sequence, heartbeat, signature, entries }).ok_or(DecodeError)
    }

    /// Encodes the bundle.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Iterates over the headers and ciphertexts of the frames that are present.
    pub fn frames(&self) -> impl Iterator<Item = (FrameHeader, &'a [u8])> + '_ {
        self.entries.iter().filter_map(|entry| match entry {
            Entry::Frame(header, ciphertext) => Some((*header, *ciphertext)),
            Entry::Omitted(_) => None,
        })
    }

    /// Returns whether a video decoder can start in this bundle.
    pub fn has_keyframe(&self) -> bool {
        self.frames().any(|(header, _)| header.track == Track::Video && header.is_keyframe)
    }

    /// Returns the bundle with each video frame replaced by its hash. The signature stays valid.
    pub fn omit_video(&self, stream: &StreamId) -> Self {
        let replace_video = |entry: &Entry<'a>| match entry {
            Entry::Frame(header, _) if header.track == Track::Video => Entry::Omitted(self.hash_entry(stream, entry)),
            _ => *entry,
        };
        Self { entries: self.entries.iter().map(replace_video).collect(), ..*self }
    }

    /// Signs the bundle with the incarnation's `identity`.
    pub fn sign(&mut self, stream: &StreamId, identity: &Identity) {
        self.signature = Some(identity.sign(SIGNATURE_CONTEXT, &[&self.encode_signed_fields(stream)]));
    }

    /// Returns whether `key` signed this bundle for `stream`.
    #[must_use]
    pub fn verify(&self, stream: &StreamId, key: &VerifyingKey) -> bool {
        self.signature
            .is_some_and(|signature| key.verify(SIGNATURE_CONTEXT, &[&self.encode_signed_fields(stream)], &signature))
    }

    fn encode_signed_fields(&self, stream: &StreamId) -> Vec<u8> {
        let mut fields = [&stream.0[..], &self.incarnation.to_be_bytes(), &self.sequence.to_be_bytes()].concat();
        fields.extend(codec::encode(&self.heartbeat));
        fields.extend(self.entries.iter().flat_map(|entry| self.hash_entry(stream, entry)));
        fields
    }

    fn hash_entry(&self, stream: &StreamId, entry: &Entry<'_>) -> [u8; 32] {
        match entry {
            Entry::Frame(header, ciphertext) => {
                hash_parts("blindrelay frame", &[&header.encode_metadata(stream, self.incarnation), ciphertext])
            }
            Entry::Omitted(hash) => *hash,
        }
    }
}
