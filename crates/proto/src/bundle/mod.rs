//! Bundles: sealed frames under one signature. Relays cache and forward bundles.
//!
//! The frames of each layer form a hash chain, and a signature covers the chains' newest values. So a relay, without
//! any key, can leave out a layer, and merge consecutive bundles under the newest signature.

mod frame;
mod layer;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::frame::{FrameHeader, SealedFrame, Track};
pub use self::layer::{Layer, LayerSet, MAX_LAYER_COUNT, PendingRenditions};
use crate::codec::{self, DecodeError};
use crate::distribution::HealthSet;
use crate::id::{StreamId, hash_parts};
use crate::identity::{Identity, Signature, UnverifiedSignature, VerifyingKey};
use crate::time::UnixTime;

/// The largest frame payload that a sender accepts.
pub const MAX_FRAME_LENGTH: usize = 1024 * 1024;
/// The largest encoded bundle.
pub const MAX_BUNDLE_LENGTH: usize = 2 * MAX_FRAME_LENGTH;
/// The most frames in one bundle.
pub const MAX_BUNDLE_FRAME_COUNT: usize = 256;

/// A call's bundles state their incarnation number modulo this.
pub const CALL_INCARNATION_COUNT: u64 = 128;

/// The compact encoding starts with the incarnation number as a varint of two bytes, which no other encoding does.
const COMPACT_FLAG: u8 = 0x80;
/// Enough for the encoding of a usual frame header, and of everything before the frames.
const FRAME_OVERHEAD: usize = 10;
const HEADER_CAPACITY: usize = 512;
const SIGNATURE_CONTEXT: &str = "blindrelay bundle";

/// The publisher's state, in a broadcast bundle that it closed without frames or while hellos were queued.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// When the bundle was signed, on the clock of [`FrameHeader::timestamp_ms`].
    pub timestamp_ms: u64,
    /// The publisher's wall clock, if it lacks a fresh roster view and so admits no viewer. A joiner has no other
    /// evidence of the heartbeat's age.
    pub pause_time: Option<UnixTime>,
    /// Whether the publisher has ended the broadcast. The bundle's layers then hold the final frame counts.
    pub has_ended: bool,
    /// How long the oldest unanswered hellos have waited, or 0 without a queue.
    pub admission_delay_ms: u32,
    /// How promptly each of the header's distributors stores generations.
    pub distributor_health: HealthSet,
}

/// A decoded bundle that borrows its ciphertexts. A call's bundles have no layers and no signature.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Bundle<'a> {
    /// The number of the sender's incarnation.
    pub incarnation: u64,
    /// Counts the incarnation's bundles from 1. A merged bundle has the number of its newest part. In a call it only
    /// increases, and is usually the successor of the last frame's timestamp.
    pub sequence: u64,
    /// How many earlier bundles were merged into this one. No signature covers it.
    pub merged_count: u32,
    /// The key generation that was active when the bundle was closed.
    pub generation: u64,
    /// The publisher's state, if it closed the bundle without frames or while hellos were queued.
    pub heartbeat: Option<Heartbeat>,
    /// Signed bytes: any [`PendingRenditions`], then bytes for later versions, which relays forward and receivers ignore.
    #[serde(with = "serde_bytes")]
    pub extensions: &'a [u8],
    /// Present in broadcasts.
    pub signature: Option<Signature>,
    /// Layer 0, then the renditions.
    pub layers: Vec<Layer>,
    /// The frames, which senders and honest relays keep in the order of their counters.
    pub frames: Vec<SealedFrame<'a>>,
}

impl<'a> Bundle<'a> {
    /// Decodes `bytes` within the size limits. Nothing is authenticated yet.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        if let [first @ COMPACT_FLAG..=u8::MAX, 0, remainder @ ..] = bytes
            && bytes.len() <= MAX_BUNDLE_LENGTH
        {
            let (timestamp_ms, ciphertext) = codec::decode_prefix(remainder)?;
            return Ok(Self::create_compact(first - COMPACT_FLAG, timestamp_ms, ciphertext));
        }
        let (fields, remainder) = codec::decode_prefix(bytes)?;
        let (incarnation, sequence, merged_count, generation, heartbeat, extensions) = fields;
        let (signature, remainder) = decode_signature(remainder)?;
        let (layers, remainder) = decode_list(remainder, MAX_LAYER_COUNT, decode_layer)?;
        let (frames, remainder) = decode_list(remainder, MAX_BUNDLE_FRAME_COUNT, codec::decode_prefix)?;
        if bytes.len() > MAX_BUNDLE_LENGTH || !remainder.is_empty() {
            return Err(DecodeError);
        }
        Ok(Self { incarnation, sequence, merged_count, generation, heartbeat, extensions, signature, layers, frames })
    }

    /// Returns the usual bundle of a call's audio, whose encoding has only these three fields.
    fn create_compact(incarnation: u8, timestamp_ms: u64, ciphertext: &'a [u8]) -> Self {
        let frames = vec![SealedFrame { header: FrameHeader::new(Track::Audio, false, timestamp_ms), ciphertext }];
        Self { incarnation: incarnation.into(), sequence: timestamp_ms.saturating_add(1), frames, ..Self::default() }
    }

    /// Encodes the bundle.
    pub fn encode(&self) -> Vec<u8> {
        let incarnation = (self.incarnation % CALL_INCARNATION_COUNT) as u8;
        if let (None, &[SealedFrame { header, ciphertext }]) = (self.signature, &self.frames[..])
            && *self == Self::create_compact(incarnation, header.timestamp_ms, ciphertext)
        {
            let mut bytes = codec::encode(&([incarnation | COMPACT_FLAG, 0], header.timestamp_ms));
            bytes.extend_from_slice(ciphertext);
            return bytes;
        }
        let frames_length: usize = self.frames.iter().map(|frame| frame.ciphertext.len() + FRAME_OVERHEAD).sum();
        codec::encode_with_capacity(self, frames_length + HEADER_CAPACITY)
    }

    /// Iterates over the headers and ciphertexts of the frames.
    pub fn frames(&self) -> impl Iterator<Item = (FrameHeader, &'a [u8])> + '_ {
        self.frames.iter().map(|frame| (frame.header, frame.ciphertext))
    }

    /// Returns the sequence number of the oldest bundle that was merged into this one. It is not authenticated.
    pub fn get_first_sequence(&self) -> u64 {
        self.sequence.saturating_sub(self.merged_count.into())
    }

    /// Returns the renditions in which a video decoder can start in this bundle.
    pub fn get_keyframe_layers(&self) -> LayerSet {
        let headers = self.frames.iter().map(|frame| frame.header);
        headers.filter(|header| header.is_keyframe && header.layer > 0).map(|header| header.layer).collect()
    }

    /// Returns the renditions to which a viewer can change before this bundle: their next frame is a keyframe, of a
    /// picture that has no frame in an earlier bundle. The bundle must have its lowest renditions.
    pub fn get_switch_layers(&self) -> LayerSet {
        match self.frames.iter().find(|frame| frame.header.layer > 0) {
            Some(frame) if frame.header.picture_offset > 0 => LayerSet::default(),
            _ => self.get_keyframe_layers().union(PendingRenditions::decode(self.extensions).keyframe_layers),
        }
    }

    /// Returns whether the sender currently sends video, whether or not this bundle has any.
    pub fn offers_video(&self) -> bool {
        self.layers.iter().skip(1).any(|layer| layer.kbps > 0)
    }

    /// Returns whether the bundle ends its broadcast.
    pub fn is_final(&self) -> bool {
        self.heartbeat.is_some_and(|heartbeat| heartbeat.has_ended)
    }

    /// Returns the rendition whose frames a viewer of `current_rendition` expects: that one while the sender sends it,
    /// and otherwise the lowest on offer. `current_rendition` is 0 for a viewer without video.
    pub fn find_expected_rendition(&self, current_rendition: u8) -> usize {
        let is_offered = |index: &usize| self.layers.get(*index).is_some_and(|layer| layer.kbps > 0);
        let current_index = usize::from(current_rendition.max(1));
        std::iter::once(current_index).chain(1..MAX_LAYER_COUNT).find(is_offered).unwrap_or(current_index)
    }

    /// Returns whether a frame of any rendition is present.
    pub fn has_video(&self) -> bool {
        self.frames.iter().any(|frame| frame.header.layer > 0)
    }

    /// Returns whether a video decoder can start in this bundle.
    pub fn has_keyframe(&self) -> bool {
        !self.get_keyframe_layers().is_empty()
    }

    /// Returns the [`Layer::frame_count`] of each layer.
    pub fn get_frame_counts(&self) -> [u64; MAX_LAYER_COUNT] {
        std::array::from_fn(|index| self.layers.get(index).map_or(0, |layer| layer.frame_count))
    }

    /// Returns how many frames of each layer precede those that are present. Where that exceeds the
    /// [frame count](Self::get_frame_counts) of the preceding bundle, frames were lost or left out.
    pub fn get_preceding_counts(&self) -> [u64; MAX_LAYER_COUNT] {
        let mut counts = self.get_frame_counts();
        for frame in &self.frames {
            let count = &mut counts[usize::from(frame.header.layer)];
            *count = count.saturating_sub(1);
        }
        counts
    }

    /// Leaves out the frames that are not in `layers`. The signature stays valid.
    pub fn retain_layers(&mut self, stream: &StreamId, layers: LayerSet) {
        for frame in self.frames.extract_if(.., |frame| !layers.contains(frame.header.layer)) {
            extend_chain(&mut self.layers, stream, self.incarnation, &frame);
        }
    }

    /// Leaves out the frames that the [`frame_counts`](Self::get_frame_counts) of an earlier bundle already count.
    /// The signature stays valid.
    pub fn remove_earlier_frames(&mut self, stream: &StreamId, frame_counts: &[u64; MAX_LAYER_COUNT]) {
        let mut next_indexes = self.get_preceding_counts();
        let is_earlier = |frame: &mut SealedFrame<'_>| {
            let layer = usize::from(frame.header.layer);
            let index = next_indexes[layer];
            next_indexes[layer] = index.saturating_add(1);
            index < frame_counts[layer]
        };
        for frame in self.frames.extract_if(.., is_earlier) {
            extend_chain(&mut self.layers, stream, self.incarnation, &frame);
        }
    }

    /// Returns whether the signed bundle `next` continues this one in each of `layers`, and both fit one bundle.
    pub fn can_merge(&self, next: &Self, layers: LayerSet) -> bool {
        let (end_counts, start_counts) = (self.get_frame_counts(), next.get_preceding_counts());
        let is_continuous = |index: usize| !layers.contains(index as u8) || end_counts[index] == start_counts[index];
        let get_length = |bundle: &Self| bundle.frames.iter().map(|frame| frame.ciphertext.len()).sum::<usize>();
        next.signature.is_some()
            && next.incarnation == self.incarnation
            && next.layers.len() >= self.layers.len()
            && (0..MAX_LAYER_COUNT).all(is_continuous)
            && self.frames.len() + next.frames.len() <= MAX_BUNDLE_FRAME_COUNT
            && get_length(self) + get_length(next) <= MAX_FRAME_LENGTH
    }

    /// Becomes `next`, preceded by this bundle's frames of `layers`. Call it only if [`can_merge`](Self::can_merge).
    pub fn merge(&mut self, mut next: Self, layers: LayerSet) {
        for (index, (earlier, later)) in (0..).zip(self.layers.iter().zip(&mut next.layers)) {
            if layers.contains(index) {
                later.hash = earlier.hash;
            }
        }
        next.merged_count = u32::try_from(next.sequence.saturating_sub(self.get_first_sequence())).unwrap_or(u32::MAX);
        self.frames.retain(|frame| layers.contains(frame.header.layer));
        self.frames.append(&mut next.frames);
        *self = Self { frames: std::mem::take(&mut self.frames), ..next };
    }

    /// Signs the bundle with the incarnation's `identity`. Returns the layers with the hashes after its frames.
    pub fn sign(&mut self, stream: &StreamId, identity: &Identity) -> Vec<Layer> {
        let final_layers = self.compute_final_layers(stream);
        self.signature = Some(identity.sign(SIGNATURE_CONTEXT, &[&self.encode_signed_fields(stream, &final_layers)]));
        final_layers
    }

    /// Returns whether `key` signed this bundle, and so each of its frames, for `stream`.
    #[must_use]
    pub fn verify(&self, stream: &StreamId, key: &VerifyingKey) -> bool {
        self.prepare_verification(stream).is_some_and(|signature| signature.verify(key))
    }

    /// Hashes the frames, and returns the rest of [`verify`](Self::verify), unless that has already failed.
    pub fn prepare_verification(&self, stream: &StreamId) -> Option<UnverifiedSignature> {
        let has_layers = self.frames.iter().all(|frame| usize::from(frame.header.layer) < self.layers.len());
        let signature = self.signature.filter(|_| has_layers)?;
        let signed_fields = self.encode_signed_fields(stream, &self.compute_final_layers(stream));
        Some(UnverifiedSignature::new(SIGNATURE_CONTEXT, &[&signed_fields], signature))
    }

    fn compute_final_layers(&self, stream: &StreamId) -> Vec<Layer> {
        let mut layers = self.layers.clone();
        self.frames.iter().for_each(|frame| extend_chain(&mut layers, stream, self.incarnation, frame));
        layers
    }

    fn encode_signed_fields(&self, stream: &StreamId, final_layers: &[Layer]) -> Vec<u8> {
        let Self { incarnation, sequence, generation, heartbeat, extensions, .. } = self;
        codec::encode(&(stream, incarnation, sequence, generation, heartbeat, extensions, final_layers))
    }
}

/// Adds `frame` to the hash chain of its layer, if `layers` has that layer.
fn extend_chain(layers: &mut [Layer], stream: &StreamId, incarnation: u64, frame: &SealedFrame<'_>) {
    if let Some(layer) = layers.get_mut(usize::from(frame.header.layer)) {
        let metadata = frame.header.encode_metadata(stream, incarnation);
        layer.hash = hash_parts("blindrelay frame", &[&layer.hash, &metadata, frame.ciphertext]);
    }
}

/// A decoded value, with the remaining bytes.
type Decoded<'a, T> = Result<(T, &'a [u8]), DecodeError>;

/// Copies the array at once, where serde would decode each byte by itself.
fn decode_array(bytes: &[u8]) -> Decoded<'_, [u8; 32]> {
    bytes.split_first_chunk().map(|(array, remainder)| (*array, remainder)).ok_or(DecodeError)
}

fn decode_signature(bytes: &[u8]) -> Decoded<'_, Option<Signature>> {
    let (is_present, remainder): (bool, _) = codec::decode_prefix(bytes)?;
    if !is_present {
        return Ok((None, remainder));
    }
    let (point, remainder) = decode_array(remainder)?;
    let (scalar, remainder) = decode_array(remainder)?;
    Ok((Some(Signature([point, scalar])), remainder))
}

fn decode_layer(bytes: &[u8]) -> Decoded<'_, Layer> {
    let ((frame_count, kbps), remainder) = codec::decode_prefix(bytes)?;
    let (hash, remainder) = decode_array(remainder)?;
    Ok((Layer { frame_count, kbps, hash }, remainder))
}

/// Decodes a list of at most `max_count` items.
fn decode_list<'a, T>(
    bytes: &'a [u8],
    max_count: usize,
    decode_item: impl Fn(&'a [u8]) -> Decoded<'a, T>,
) -> Decoded<'a, Vec<T>> {
    let (count, mut remainder) = codec::decode_prefix::<usize>(bytes)?;
    if count > max_count {
        return Err(DecodeError);
    }
    let mut items = Vec::with_capacity(count);
    for _ in 0..count {
        let (item, tail) = decode_item(remainder)?;
        items.push(item);
        remainder = tail;
    }
    Ok((items, remainder))
}
