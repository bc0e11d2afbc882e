//! Expected failures that also bound the size of their miss.
//!
//! A known miss panics with the text that the test's `should_panic` names. A larger one panics with another, and fails.
//! The limits are about twice the worst that was seen, because any change of timing draws a new sample.

// Each test binary uses a part of this module.
#![allow(dead_code)]

use std::ops::RangeInclusive;

use blindrelay_testbed::report::{Report, Status};
use rayon::prelude::*;

/// The search examines this many seeds at a time, and all of them are checked against the limits.
const BATCH_SEED_COUNT: usize = 8;
const MAX_WAIT_MS: f64 = 3000.0;

/// For a test that compares `size` with its bound by itself.
#[track_caller]
pub fn assert_known_size(size: f64, known_max: f64) {
    assert!(size <= known_max, "the miss has grown to {size}, where known_max is {known_max}");
}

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
        assert_known_size(value, known_max);
        assert!(value <= bound, "{description}: {value} on seed {seed}, where the bound is {bound}");
    }
}

/// The largest violation of P5 that an open bug causes in one run.
#[derive(Clone, Copy, Debug)]
pub struct KnownMiss {
    pub max_wait_ms: u32,
    /// The waits of over 3 s, and the viewers and link profiles that decode too few frames.
    pub max_count: u64,
}

impl KnownMiss {
    /// Asserts that `report` violates no other promise, and P5 by at most `self`. Returns whether it violates P5.
    pub fn assert_covers(self, report: &Report) -> bool {
        let Report { promises, misses, seed, .. } = report;
        let violated = Vec::from_iter(promises.iter().filter(|promise| promise.status == Status::Violated));
        assert!(violated.iter().all(|promise| promise.name == "P5"), "seed {seed} breaks {violated:#?}");
        let count =
            misses.wait_counts.values().sum::<u64>() + misses.undecoded_viewer_count + misses.undecoded_link_count;
        let is_covered = count <= self.max_count && misses.max_wait_ms <= self.max_wait_ms;
        assert!(is_covered, "the miss has grown on seed {seed}: {misses:?} exceeds {self:?}");
        count > 0
    }

    /// Searches `seeds` for a report that violates P5, and then panics with "P5 is violated", unless the miss exceeds `self`.
    #[track_caller]
    pub fn assert_p5_holds(self, seeds: RangeInclusive<u64>, create_report: impl Fn(u64) -> Report + Sync) {
        assert_bound_holds("P5 is violated", seeds, MAX_WAIT_MS, f64::INFINITY, |seed| {
            let report = create_report(seed);
            if self.assert_covers(&report) { f64::from(report.misses.max_wait_ms).max(MAX_WAIT_MS + 1.0) } else { 0.0 }
        });
    }
}
