//! Expected failures that also bound the size of their miss.
//!
//! A known miss panics with the text that the test's `should_panic` names. A larger one panics with another, and fails.
//! The limits are about 1.5 times the worst of many seeds, because any change of timing draws a new sample.

use std::ops::RangeInclusive;

use blindrelay_testbed::report::{Report, Status};
use rayon::prelude::*;

/// The search examines this many seeds at a time, and all of them are checked against the limits.
const BATCH_SEED_COUNT: usize = 8;
const MAX_WAIT_MS: f64 = 3000.0;

/// Searches `seeds` for one whose `measure` exceeds `bound`, and then panics with `description`, unless it also exceeds
/// `known_max`.
#[track_caller]
pub fn assert_bound_holds(
    description: &str,
    seeds: RangeInclusive<u64>,
    bound: f64,
    known_max: f64,
    measure: impl Fn(u64) -> f64 + Sync,
) {
    for batch in Vec::from_iter(seeds).chunks(BATCH_SEED_COUNT) {
        let results = batch.par_iter().map(|seed| (measure(*seed), *seed));
        let (value, seed) = results.max_by(|left, right| left.0.total_cmp(&right.0)).unwrap();
        assert!(value <= known_max, "the miss has grown: {value} on seed {seed}, where known_max is {known_max}");
        assert!(value <= bound, "{description}: {value} on seed {seed}, where the bound is {bound}");
    }
}

/// The largest violation of P5 that an open bug causes in one run.
#[derive(Clone, Copy)]
pub struct KnownMiss {
    pub max_wait_ms: u32,
    /// The waits of over 3 s, and the viewers and link profiles that decode too few frames.
    pub max_count: u64,
}

impl KnownMiss {
    /// Searches `seeds` for a report that violates P5, and then panics with "P5 is violated", unless the miss exceeds `self`.
    #[track_caller]
    pub fn assert_p5_holds(self, seeds: RangeInclusive<u64>, create_report: impl Fn(u64) -> Report + Sync) {
        assert_bound_holds("P5 is violated", seeds, MAX_WAIT_MS, self.max_wait_ms.into(), |seed| {
            let Report { promises, misses, .. } = create_report(seed);
            let violated = Vec::from_iter(promises.iter().filter(|promise| promise.status == Status::Violated));
            assert!(violated.iter().all(|promise| promise.name == "P5"), "seed {seed} breaks {violated:#?}");
            let count =
                misses.wait_counts.values().sum::<u64>() + misses.undecoded_viewer_count + misses.undecoded_link_count;
            assert!(count <= self.max_count, "the miss has grown: seed {seed} has {misses:?}");
            if count == 0 { 0.0 } else { f64::from(misses.max_wait_ms).max(MAX_WAIT_MS + 1.0) }
        });
    }
}
