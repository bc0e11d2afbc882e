//! Receipts: a relay's statement to the publisher of which frames it has received.
//!
//! The acknowledgements of a link cannot serve as that, because they also cover the blocks that the receiver skipped.

use std::collections::VecDeque;
use std::ops::Range;

use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use serde::{Deserialize, Serialize};

/// With more gaps in one layer, the two oldest are merged, so the frames between them count as missing.
const MAX_GAP_COUNT: usize = 64;

/// For each layer, a number of frames since the start of the incarnation.
pub type FrameCounts = [u64; MAX_LAYER_COUNT];

/// What a relay has received of an incarnation, from any source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The number of the incarnation.
    pub incarnation: u64,
    /// The sequence number of the newest bundle, or 0.
    pub sequence: u64,
    /// The frame counts of that bundle.
    pub frame_counts: FrameCounts,
    /// For each layer, the indexes of the frames below `frame_counts` that did not arrive, in ascending order.
    pub gaps: [Vec<Range<u64>>; MAX_LAYER_COUNT],
}

/// The frames of an incarnation that a relay has missed.
#[derive(Default)]
pub struct GapLog([VecDeque<Range<u64>>; MAX_LAYER_COUNT]);

impl GapLog {
    /// Records that the frames from `start` to `end` are missing.
    pub fn record_gap(&mut self, start: &FrameCounts, end: &FrameCounts) {
        for (layer, gaps) in self.0.iter_mut().enumerate().filter(|(layer, _)| start[*layer] < end[*layer]) {
            match gaps.back_mut() {
                Some(last) if last.end >= start[layer] => last.end = end[layer],
                _ => gaps.push_back(start[layer]..end[layer]),
            }
            if gaps.len() > MAX_GAP_COUNT {
                gaps[1].start = gaps[0].start;
                gaps.pop_front();
            }
        }
    }

    /// Returns the gaps that end after `start`.
    pub fn list_gaps(&self, start: &FrameCounts) -> [Vec<Range<u64>>; MAX_LAYER_COUNT] {
        std::array::from_fn(|layer| self.0[layer].iter().filter(|gap| gap.end > start[layer]).cloned().collect())
    }
}

#[test]
fn full_gap_log_still_reports_every_missing_frame() {
    let mut log = GapLog::default();
    (0..100).for_each(|index| log.record_gap(&[2 * index; MAX_LAYER_COUNT], &[2 * index + 1; MAX_LAYER_COUNT]));
    let [gaps, ..] = log.list_gaps(&FrameCounts::default());
    assert_eq!(gaps.len(), MAX_GAP_COUNT);
    assert!((0..100).all(|index| gaps.iter().any(|gap| gap.contains(&(2 * index)))));
    assert_eq!(log.list_gaps(&[195; MAX_LAYER_COUNT])[7], [196..197, 198..199]);
}
