//! Counts the frames that a viewer missed, from the signed frame counts of the layers.
//!
//! SFrame counters cannot tell: they also count the renditions that the viewer was never meant to get.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::{Bundle, LayerSet, MAX_LAYER_COUNT, PendingRenditions};

/// While only audio or data arrives, the missing video is reported at this interval, directly after a missing picture.
const REPORT_INTERVAL_MS: u64 = 1000;
/// For this long after a viewer asks for video, its absence may be the wait for a keyframe.
pub const MAX_KEYFRAME_WAIT: Duration = Duration::from_secs(10);

type FrameIndexes = [u64; MAX_LAYER_COUNT];

/// Frames that the viewer will not accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// How many frames of layer 0 and of the viewer's rendition are missing.
    pub frame_count: u64,
    /// Whether only video is missing, and the next picture is a keyframe or follows another gap.
    pub is_video_only: bool,
}

#[derive(Default)]
pub struct GapCounter {
    /// For each layer, the index of the first frame that is neither accepted nor reported. `None` before the first frame.
    expected_indexes: Option<FrameIndexes>,
    /// For each layer, how many frames do not follow the last accepted one.
    passed_counts: FrameIndexes,
    /// The sequence number of the last accepted frame's bundle.
    accepted_sequence: u64,
    /// The sequence number and the frame counts of the newest authentic bundle.
    newest_sequence: u64,
    newest_counts: FrameIndexes,
    /// The rendition of the last accepted video frame, or 0.
    rendition: u8,
    /// The rendition in which missing video is counted until the next picture.
    expected_rendition: usize,
    /// The timestamp of the frame with which the count of missing video was last up to date.
    video_timestamp_ms: Option<u64>,
    /// Whether video was reported or declined since the last accepted picture.
    has_video_gap: bool,
    /// Until when absent video is the viewer's own choice.
    declined_until: Option<Instant>,
}

impl GapCounter {
    /// Returns a counter for a viewer that was present at the start of the incarnation, and so expects all frames.
    pub fn from_start() -> Self {
        Self { expected_indexes: Some([0; MAX_LAYER_COUNT]), ..Self::default() }
    }

    /// Records that an earlier run may have accepted frames, so the first picture may lack its reference.
    /// With the `passed_counts` of that run's last frame, all later frames are expected.
    pub fn record_earlier_run(&mut self, passed_counts: Option<FrameIndexes>) {
        self.has_video_gap = true;
        if let Some(passed_counts) = passed_counts {
            (self.expected_indexes, self.passed_counts) = (Some(passed_counts), passed_counts);
        }
    }

    /// Returns for each layer how many frames do not follow the last accepted one.
    pub fn passed_counts(&self) -> FrameIndexes {
        self.passed_counts
    }

    /// Records the frame counts of the authentic `bundle`, before any of its frames.
    pub fn record_bundle(&mut self, now: Instant, bundle: &Bundle<'_>, is_video_declined: bool) {
        if is_video_declined {
            self.declined_until = Some(now + MAX_KEYFRAME_WAIT);
        } else if self.declined_until.is_some_and(|time| time <= now) {
            self.take_video_count(self.newest_counts, self.expected_rendition);
            self.declined_until = None;
        }
        if bundle.sequence >= self.newest_sequence {
            (self.newest_sequence, self.newest_counts) = (bundle.sequence, bundle.get_frame_counts());
            self.expected_rendition = bundle.find_expected_rendition(self.rendition);
        }
    }

    /// Returns the unreported video before the last accepted frame.
    pub fn take_passed_gap(&mut self) -> Option<Gap> {
        self.take_gap(self.passed_counts)
    }

    /// Returns all unreported frames up to the newest bundle, for a broadcast that has ended.
    pub fn take_final_gap(&mut self) -> Option<Gap> {
        self.take_gap(self.newest_counts)
    }

    /// Returns the unreported frames of a viewer that leaves. If it is playing, its stream ends with its last frame.
    pub fn take_exit_gap(&mut self) -> Option<Gap> {
        if self.accepted_sequence == self.newest_sequence { self.take_passed_gap() } else { self.take_final_gap() }
    }

    fn take_gap(&mut self, end_indexes: FrameIndexes) -> Option<Gap> {
        let base_count = self.take_layer_count(0, end_indexes[0]);
        let frame_count = base_count.saturating_add(self.take_video_count(end_indexes, self.expected_rendition));
        (frame_count > 0).then_some(Gap { frame_count, is_video_only: base_count == 0 })
    }

    /// Advances `layer` to `end_index`, and returns how many frames that skips.
    fn take_layer_count(&mut self, layer: usize, end_index: u64) -> u64 {
        let Some(indexes) = &mut self.expected_indexes else { return 0 };
        let frame_count = end_index.saturating_sub(indexes[layer]);
        indexes[layer] += frame_count;
        frame_count
    }

    /// Advances all renditions to `end_indexes`, and returns how many frames of `rendition` are missing.
    fn take_video_count(&mut self, end_indexes: FrameIndexes, rendition: usize) -> u64 {
        let frame_counts: FrameIndexes =
            std::array::from_fn(|layer| if layer > 0 { self.take_layer_count(layer, end_indexes[layer]) } else { 0 });
        self.has_video_gap |= frame_counts[rendition] > 0;
        if self.declined_until.is_some() { 0 } else { frame_counts[rendition] }
    }

    /// Records that the frame at `frame_index` of `bundle` was accepted with `counter`, and returns the gap before it.
    pub fn record_frame(&mut self, bundle: &Bundle<'_>, frame_index: usize, counter: u64) -> Option<Gap> {
        let header = bundle.frames[frame_index].header;
        let layer = usize::from(header.layer);
        let previous_counts =
            std::mem::replace(&mut self.passed_counts, count_passed_frames(bundle, frame_index, counter));
        self.accepted_sequence = bundle.sequence;
        let mut end_indexes = self.passed_counts;
        end_indexes[layer] = end_indexes[layer].saturating_sub(1);
        self.expected_indexes.get_or_insert(end_indexes);
        let base_count = self.take_layer_count(0, end_indexes[0]);
        let report_ms = self.video_timestamp_ms.get_or_insert(header.timestamp_ms).saturating_add(REPORT_INTERVAL_MS);
        let mut frame_count = base_count;
        let follows_omission = end_indexes[self.expected_rendition] > previous_counts[self.expected_rendition];
        if layer > 0 || (follows_omission && header.timestamp_ms >= report_ms) {
            self.video_timestamp_ms = Some(header.timestamp_ms);
            let rendition = if layer > 0 { layer } else { self.expected_rendition };
            frame_count = frame_count.saturating_add(self.take_video_count(end_indexes, rendition));
        }
        self.take_layer_count(layer, self.passed_counts[layer]);
        let mut lacks_reference = false;
        if layer > 0 {
            (self.rendition, self.expected_rendition, self.declined_until) = (header.layer, layer, None);
            lacks_reference = std::mem::take(&mut self.has_video_gap) && !header.is_keyframe;
        }
        let is_video_only = base_count == 0 && !lacks_reference;
        (frame_count > 0 || lacks_reference).then_some(Gap { frame_count, is_video_only })
    }
}

/// Returns for each layer how many frames do not follow the one at `frame_index` of `bundle`, which has `counter`.
/// All renditions of a picture have the same position.
fn count_passed_frames(bundle: &Bundle<'_>, frame_index: usize, counter: u64) -> FrameIndexes {
    let mut counts = bundle.get_frame_counts();
    for later in &bundle.frames[frame_index + 1..] {
        let count = &mut counts[usize::from(later.header.layer)];
        *count = count.saturating_sub(1);
    }
    let own_layer = bundle.frames[frame_index].header.layer;
    if own_layer > 0 {
        // A bundle counts each rendition of its pictures or lists it as pending.
        let pending_layers = PendingRenditions::decode(bundle.extensions).layers;
        for (layer, count) in (0..).zip(&mut counts) {
            *count = count.saturating_add((layer != own_layer && pending_layers.contains(layer)).into());
        }
        return counts;
    }
    // Counters number the frames of all layers, so they show how many omitted frames follow. The omitted renditions share them.
    let total_count = counts.iter().fold(0u64, |sum, count| sum.saturating_add(*count));
    let later_count = total_count.saturating_sub(counter.saturating_add(1));
    if later_count > 0 {
        let present_layers: LayerSet = bundle.frames.iter().map(|frame| frame.header.layer).collect();
        let omitted_layers = (1..bundle.layers.len().min(MAX_LAYER_COUNT))
            .filter(|layer| bundle.layers[*layer].kbps > 0 && !present_layers.contains(*layer as u8));
        let share = later_count / omitted_layers.clone().count().max(1) as u64;
        omitted_layers.for_each(|layer| counts[layer] = counts[layer].saturating_sub(share));
    }
    counts
}
