//! Counts a channel's viewers over all relays, although one that fails over has links to several.
//!
//! Each worker reports its number of links, and the lowest hashes of their viewers' IDs. Below the least of the workers'
//! limits, the merged hashes are a uniform sample of the viewers with all of their links. Its share of repeated hashes
//! corrects the sum of the links. See `journal/bug-status-counts-trials.md`.

use std::collections::BTreeSet;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Entropy, UnixTime};
use serde::{Deserialize, Serialize};

/// The most hashes of one worker, which take under 2 KB.
const MAX_HASH_COUNT: usize = 256;
const HASH_BIT_COUNT: u32 = 48;
/// A worker reports no hashes for a `sample_time` further from its own clock. Otherwise an administrator could repeat one
/// `sample_time`, and recognize a viewer for as long as it watches.
const MAX_CLOCK_OFFSET_S: u64 = 300;

/// A random value for one run of a viewer. Only its relays learn it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewerId([u8; 16]);

impl ViewerId {
    /// Returns a new ID.
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self(entropy.generate_array())
    }

    fn compute_hash(self, sample_time: UnixTime) -> u64 {
        let digest = hash_parts("blindrelay viewer sample", &[&self.0, &sample_time.0.to_be_bytes()]);
        u64::from_be_bytes(truncate(&digest)) >> (u64::BITS - HASH_BIT_COUNT)
    }
}

/// The viewers of one channel at some workers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewerSample {
    link_count: u64,
    /// How many of the links have a hash. Each of the others counts as one viewer.
    hashed_count: u64,
    /// `hashes` has the hash of every link below this value, or with `None` of every link.
    limit: Option<u64>,
    hashes: Vec<u64>,
}

impl ViewerSample {
    /// Returns the sample of a worker whose clock shows `wall`, from the `viewer_ids` of its links.
    pub fn new(wall: UnixTime, sample_time: UnixTime, viewer_ids: impl Iterator<Item = Option<ViewerId>>) -> Self {
        let is_current = wall.0.abs_diff(sample_time.0) <= MAX_CLOCK_OFFSET_S;
        let (mut link_count, mut hashes) = (0, Vec::new());
        for viewer_id in viewer_ids {
            link_count += 1;
            hashes.extend(viewer_id.filter(|_| is_current).map(|viewer_id| viewer_id.compute_hash(sample_time)));
        }
        hashes.sort_unstable();
        let (hashed_count, limit) = (hashes.len() as u64, hashes.get(MAX_HASH_COUNT).copied());
        hashes.truncate(MAX_HASH_COUNT);
        Self { link_count, hashed_count, limit, hashes }
    }

    /// Adds the links of `other`, which other workers have reported for the same `sample_time`.
    pub fn merge(&mut self, other: &Self) {
        self.link_count = self.link_count.saturating_add(other.link_count);
        self.hashed_count = self.hashed_count.saturating_add(other.hashed_count);
        self.limit = self.limit.into_iter().chain(other.limit).min();
        self.hashes.extend(&other.hashes);
    }

    /// Returns the number of distinct viewers in the `samples` of several relays. It is exact if no worker has more than
    /// 256 links, or no viewer has several. Each sample is corrected by its own hashes, so a false one hides no other's viewers.
    pub fn count_viewers(samples: &[&Self]) -> u64 {
        let limit = samples.iter().filter_map(|sample| sample.limit).min();
        let mut known_hashes = BTreeSet::new();
        let count_sample = |sample: &&Self| {
            let hashes = Vec::from_iter(sample.hashes.iter().filter(|hash| limit.is_none_or(|limit| **hash < limit)));
            let repeated_count = hashes.iter().filter(|hash| !known_hashes.insert(***hash)).count();
            let repeated_share = repeated_count as f64 / hashes.len().max(1) as f64;
            sample.link_count.saturating_sub((sample.hashed_count as f64 * repeated_share).round() as u64)
        };
        samples.iter().map(count_sample).fold(0, u64::saturating_add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALL: UnixTime = UnixTime(1_000_000);

    /// Returns the count of `viewer_count` viewers at random workers, of which `trial_count` have a second link.
    fn count_viewers(worker_count: usize, viewer_count: u64, trial_count: u64) -> u64 {
        let mut entropy = Entropy::from_seed(viewer_count);
        let mut workers = vec![Vec::new(); worker_count];
        for index in 0..viewer_count {
            let viewer_id = ViewerId::generate(&mut entropy);
            for _ in 0..=u8::from(index < trial_count) {
                workers[entropy.generate_u64() as usize % worker_count].push(Some(viewer_id));
            }
        }
        let mut relays = vec![ViewerSample::default(); worker_count / 4];
        for (index, viewer_ids) in workers.into_iter().enumerate() {
            let sample = ViewerSample::new(WALL, WALL, viewer_ids.into_iter());
            assert!(blindrelay_proto::codec::encode(&sample).len() < 2000);
            relays[index / 4].merge(&sample);
        }
        ViewerSample::count_viewers(&Vec::from_iter(&relays))
    }

    #[test]
    fn false_sample_hides_no_viewer_of_another_relay() {
        let honest = ViewerSample::new(WALL, WALL, (0..100).map(|index| Some(ViewerId([index; 16]))));
        for hashed_count in [256, u64::MAX] {
            let forged = ViewerSample { link_count: 256, hashed_count, limit: Some(1), hashes: vec![0; 256] };
            for samples in [[&honest, &forged], [&forged, &honest]] {
                assert!(ViewerSample::count_viewers(&samples) >= 100, "hashed_count = {hashed_count}");
            }
        }
    }

    #[test]
    fn count_is_exact_for_a_small_audience_or_without_trials() {
        assert_eq!(count_viewers(4, 0, 0), 0);
        assert_eq!(count_viewers(4, 10, 10), 10);
        assert_eq!(count_viewers(60, 8000, 3001), 8000);
        assert_eq!(count_viewers(4, 40_001, 0), 40_001);
    }

    #[test]
    fn million_viewers_in_a_failover_are_counted_within_1_percent() {
        let count = count_viewers(240, 1_000_000, 500_000);
        assert!(count.abs_diff(1_000_000) < 10_000, "count = {count}");
    }

    #[test]
    fn viewer_cannot_be_recognized_in_a_later_sample() {
        let viewer_ids = || [Some(ViewerId([1; 16]))].into_iter();
        let later = UnixTime(WALL.0 + MAX_CLOCK_OFFSET_S + 1);
        let first = ViewerSample::new(WALL, WALL, viewer_ids());
        for sample_time in [WALL, later] {
            let second = ViewerSample::new(later, sample_time, viewer_ids());
            assert!(!second.hashes.contains(&first.hashes[0]));
            assert_eq!(ViewerSample::count_viewers(&[&second]), 1);
        }
    }
}
