//! Counts the frames that a viewer missed, from the signed frame counts of the layers.
//!
//! SFrame counters cannot tell: they also count the renditions that the viewer was never meant to get.

use blindrelay_proto::bundle::{Bundle, MAX_LAYER_COUNT, PendingRenditions};

/// Frames that are missing before an accepted one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// How many frames of layer 0 and of the accepted frame's rendition are missing.
    pub frame_count: u64,
    /// Whether only video is missing, and it resumes at a keyframe.
    pub is_video_only: bool,
}

#[derive(Default)]
pub struct GapCounter {
    /// For each layer, the index of the frame that would follow without a gap.
    expected_indexes: [Option<u64>; MAX_LAYER_COUNT],
    /// The rendition of the last accepted video frame, or 0.
    rendition: u8,
}

impl GapCounter {
    /// Returns a counter for a viewer that was present at the start of the incarnation, and so expects all frames.
    pub fn from_start() -> Self {
        Self { expected_indexes: [Some(0); MAX_LAYER_COUNT], rendition: 0 }
    }

    /// Returns the frames that are missing at the end of a broadcast, once. `bundle` holds the final frame counts.
    pub fn record_end(&mut self, bundle: &Bundle<'_>) -> Option<Gap> {
        let frame_counts = bundle.get_frame_counts();
        let expected_indexes = std::mem::take(&mut self.expected_indexes);
        let count_missing =
            |layer: usize| expected_indexes[layer].map_or(0, |expected| frame_counts[layer].saturating_sub(expected));
        let base_count = count_missing(0);
        let frame_count = base_count.saturating_add(count_missing(self.rendition.max(1).into()));
        (frame_count > 0).then_some(Gap { frame_count, is_video_only: base_count == 0 })
    }

    /// Records that the frame at `frame_index` of `bundle` was accepted, and returns the gap before it.
    pub fn record_frame(&mut self, bundle: &Bundle<'_>, frame_index: usize) -> Option<Gap> {
        let header = bundle.frames[frame_index].header;
        let mut next_indexes = bundle.get_frame_counts();
        for later in &bundle.frames[frame_index + 1..] {
            let index = &mut next_indexes[usize::from(later.header.layer)];
            *index = index.saturating_sub(1);
        }
        let count_missing = |layer: u8| {
            let index = next_indexes[usize::from(layer)].saturating_sub(u64::from(layer == header.layer));
            self.expected_indexes[usize::from(layer)].map_or(0, |expected| index.saturating_sub(expected))
        };
        let base_count = count_missing(0);
        let video_count = if header.layer > 0 { count_missing(header.layer) } else { 0 };
        // A bundle counts each rendition of its pictures or lists it as pending, so after a video frame all are up to date.
        let updated_count = if header.layer > 0 { MAX_LAYER_COUNT } else { 1 };
        let pending_layers = PendingRenditions::decode(bundle.extensions).layers;
        for (layer, next_index) in (0..).zip(next_indexes).take(updated_count) {
            let is_pending = layer != header.layer && pending_layers.contains(layer);
            self.expected_indexes[usize::from(layer)] = Some(next_index.saturating_add(is_pending.into()));
        }
        if header.layer > 0 {
            self.rendition = header.layer;
        }
        let frame_count = base_count.saturating_add(video_count);
        (frame_count > 0).then_some(Gap { frame_count, is_video_only: base_count == 0 && header.is_keyframe })
    }
}
