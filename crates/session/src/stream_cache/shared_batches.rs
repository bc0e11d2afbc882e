//! The batches that feeds share, and the boundaries at which a busy worker ends them.
//!
//! Making a batch costs as much as sending it to ten links. Feeds share one only if they start and end at the same
//! bundles, so with a long send interval they use few of the possible ends.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use blindrelay_transport::Batch;

use super::BatchKey;

/// Boundaries are at least this far apart. A batch that ends at one leaves out at most this much.
const BOUNDARY_INTERVAL: Duration = Duration::from_millis(30);
/// Covers the cache's usual retention.
const MAX_BOUNDARY_COUNT: usize = 128;
const MAX_BATCH_COUNT: usize = 16 * MAX_LAYER_COUNT;

struct SharedBatch {
    key: BatchKey,
    batch: Batch,
    /// Whether a feed has used it since the last boundary.
    is_used: bool,
}

#[derive(Default)]
pub struct SharedBatches {
    batches: Vec<SharedBatch>,
    /// The cache indexes before which a batch may end, each with its number in the sequence of all boundaries.
    boundaries: VecDeque<(u64, u32)>,
    last_boundary: Instant,
}

impl SharedBatches {
    /// Records a new bundle, after which the cache ends at `end_index`.
    pub fn record_bundle(&mut self, now: Instant, end_index: u64) {
        if now < self.last_boundary + BOUNDARY_INTERVAL {
            return;
        }
        self.last_boundary = now;
        let number = self.boundaries.back().map_or(1, |(_, number)| number.wrapping_add(1));
        if self.boundaries.len() == MAX_BOUNDARY_COUNT {
            self.boundaries.pop_front();
        }
        self.boundaries.push_back((end_index, number));
        self.batches.retain_mut(|batch| std::mem::take(&mut batch.is_used));
    }

    /// Returns the newest boundary.
    pub fn get_last_boundary(&self) -> Option<u64> {
        self.boundaries.back().map(|(index, _)| *index)
    }

    /// Returns the boundary in `indexes` whose number is divisible by the highest power of two. Feeds that split
    /// different backlogs there soon make the same batches.
    pub fn find_common_boundary(&self, indexes: Range<u64>) -> Option<u64> {
        let candidates = self.boundaries.iter().filter(|(index, _)| indexes.contains(index));
        candidates.max_by_key(|(_, number)| number.trailing_zeros()).map(|(index, _)| *index)
    }

    /// Returns the position of the batch for `key`, if it exists.
    pub fn find_batch(&mut self, key: &BatchKey) -> Option<usize> {
        let position = self.batches.iter().rposition(|batch| batch.key == *key)?;
        self.batches[position].is_used = true;
        Some(position)
    }

    /// Adds `batch`, and returns its position.
    pub fn insert_batch(&mut self, key: BatchKey, batch: Batch) -> usize {
        if self.batches.len() == MAX_BATCH_COUNT {
            self.batches.remove(0);
        }
        self.batches.push(SharedBatch { key, batch, is_used: false });
        self.batches.len() - 1
    }

    pub fn get_batch(&self, position: usize) -> &Batch {
        &self.batches[position].batch
    }
}

#[test]
fn backlogs_with_different_starts_converge_on_the_same_boundaries() {
    let mut shared = SharedBatches::default();
    (1..=200).for_each(|index| shared.record_bundle(Instant::from_micros(index * 12_500), index));
    let split_backlog = |start: u64| {
        std::iter::successors(Some(start), |index| shared.find_common_boundary(index + 20..index + 45)).last()
    };
    assert!((0..40).all(|start| split_backlog(start) == split_backlog(0)));
    assert_eq!(shared.get_last_boundary(), Some(198));
}
