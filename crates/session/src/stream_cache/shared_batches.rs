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
/// A batch of a backlog is kept for this many boundaries after its last use, because the next joiner needs it too. One that
/// ends with the newest bundles is soon of no use.
const BACKLOG_BOUNDARY_COUNT: u8 = 16;

struct SharedBatch {
    key: BatchKey,
    batch: Batch,
    /// The boundaries that it outlasts unless a feed uses it again.
    remaining_count: u8,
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
        self.batches.retain_mut(|batch| {
            let is_kept = batch.remaining_count > 0;
            batch.remaining_count -= u8::from(is_kept);
            is_kept
        });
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
        self.batches[position].remaining_count = self.get_retention_count(key);
        Some(position)
    }

    /// Adds `batch`, and returns its position.
    pub fn insert_batch(&mut self, key: BatchKey, batch: Batch) -> usize {
        if self.batches.len() == MAX_BATCH_COUNT {
            self.batches.remove(0);
        }
        let remaining_count = self.get_retention_count(&key) - 1;
        self.batches.push(SharedBatch { key, batch, remaining_count });
        self.batches.len() - 1
    }

    fn get_retention_count(&self, key: &BatchKey) -> u8 {
        if Some(key.indexes.end) < self.get_last_boundary() { BACKLOG_BOUNDARY_COUNT } else { 1 }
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

#[test]
fn batch_of_a_backlog_outlasts_one_of_the_newest_bundles() {
    let mut shared = SharedBatches::default();
    let record_bundles = |shared: &mut SharedBatches, indexes: Range<u64>| {
        indexes.for_each(|index| shared.record_bundle(Instant::from_micros(index * 40_000), index));
    };
    record_bundles(&mut shared, 1..11);
    let keys = [0..5, 5..10].map(|indexes| BatchKey { indexes, layers: Default::default(), shape: Default::default() });
    for key in &keys {
        shared.insert_batch(key.clone(), Batch::new([].iter(), key.shape));
    }
    record_bundles(&mut shared, 11..20);
    assert_eq!(keys.each_ref().map(|key| shared.find_batch(key).is_some()), [true, false]);
    record_bundles(&mut shared, 20..40);
    assert_eq!(shared.find_batch(&keys[0]), None);
}
