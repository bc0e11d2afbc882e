//! Simulations over many seeds. Every promise must hold on each seed, and each other bound on nine seeds of ten.

mod calls;
mod congestion;
mod distributors;
mod failover;
#[path = "../known_miss/mod.rs"]
mod known_miss;
mod load;
mod narrow_links;
mod outages;
mod questions;
mod renditions;
mod scenarios;
mod standby_sessions;
mod video;
mod zones;

use std::collections::BTreeMap;
use std::sync::Mutex;

use blindrelay_testbed::report::{Report, Status};
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};
use rayon::prelude::*;

const SEED_COUNT: usize = 20;
const MAX_SEARCHED_SEED_COUNT: u64 = 400;

/// Returns the report of `scenario`, with an error if it left nothing for P5 to judge.
fn simulate_judged(scenario: &Scenario, fault_config: &FaultConfig) -> Report {
    let mut report = simulate(scenario, fault_config).report;
    if report.promises.iter().any(|promise| promise.name == "P5" && promise.status == Status::NotExamined) {
        report.errors.push("P5 was not judged".to_owned());
    }
    report
}

/// Like [`simulate_judged`], without the periods that lack a picture behind a rate limit. An expected failure covers those.
fn simulate_without_rate_limited_miss(scenario: &Scenario) -> Report {
    let mut report = simulate_judged(scenario, &FaultConfig::default());
    report.take_rate_limited_miss();
    report
}

fn simulate_seed(text: &str, seed: u64) -> Report {
    simulate_judged(&Scenario { seed, ..Scenario::parse(text).unwrap() }, &FaultConfig::default())
}

/// Asserts that the scenario `text`, with its `[expect]` table, passes on [`SEED_COUNT`] seeds.
#[track_caller]
fn assert_sweep_passes(text: &str, fault_config: &FaultConfig) {
    assert_seeds_pass(&Scenario::parse(text).unwrap(), SEED_COUNT, |scenario| simulate_judged(scenario, fault_config));
}

/// Asserts that each of `seeds` meets every bound of the scenario `text`, whereas a sweep lets one seed of ten miss it.
#[track_caller]
fn assert_seeds_meet_bounds(text: &str, seeds: &[u64], create_report: impl Fn(&Scenario) -> Report) {
    for &seed in seeds {
        let mut report = create_report(&Scenario { seed, ..Scenario::parse(text).unwrap() });
        report.take_partial_miss();
        assert!(report.list_failures().is_empty(), "{report}");
    }
}

/// Like [`assert_sweep_passes`], and each of `seeds` must meet every bound.
#[track_caller]
fn assert_sweep_and_seeds_pass(text: &str, seeds: &[u64], fault_config: &FaultConfig) {
    assert_seeds_meet_bounds(text, seeds, |scenario| simulate_judged(scenario, fault_config));
    assert_sweep_passes(text, fault_config);
}

/// Asserts that the sweep passes. Late video and the shares of single viewers are asserted last, with a message of their own.
#[track_caller]
fn assert_seeds_pass(scenario: &Scenario, seed_count: usize, create_report: impl Fn(&Scenario) -> Report + Sync) {
    let partial_misses = Mutex::new(BTreeMap::new());
    let sweep = Sweep::run(scenario, seed_count, |scenario| {
        let mut report = create_report(scenario);
        partial_misses.lock().unwrap().extend(report.take_partial_miss().map(|details| (scenario.seed, details)));
        report
    });
    assert!(sweep.is_passed, "{sweep}");
    let misses = partial_misses.into_inner().unwrap();
    assert!(misses.is_empty(), "P5 is missed in part, on {} of {seed_count} seeds: {misses:#?}", misses.len());
}

/// For a test that is expected to fail with "P5 is missed in part". It asserts everything else like [`assert_seeds_pass`],
/// and then searches further seeds for such a miss, so that a change of timing cannot make it pass.
#[track_caller]
fn assert_no_seed_misses(text: &str, create_report: impl Fn(&Scenario) -> Report + Sync) {
    let scenario = Scenario::parse(text).unwrap();
    assert_seeds_pass(&scenario, SEED_COUNT, &create_report);
    let find_miss = |seed| create_report(&Scenario { seed, ..scenario.clone() }).take_partial_miss();
    let seeds = (SEED_COUNT as u64..MAX_SEARCHED_SEED_COUNT).into_par_iter().map(|index| scenario.seed + index);
    if let Some(details) = seeds.find_map_any(find_miss) {
        panic!("P5 is missed in part: {details}");
    }
}

/// Searches `seed_count` seeds in parallel, and panics at one that misses a bound.
#[track_caller]
fn assert_no_seed_misses_a_bound(text: &str, seed_count: u64) {
    let scenario = Scenario::parse(text).unwrap();
    let find_miss = |seed| {
        let report = simulate_judged(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default());
        report.expectations.iter().find(|bound| !bound.is_met).map(|bound| format!("seed {seed}: {bound}"))
    };
    if let Some(details) = (scenario.seed..scenario.seed + seed_count).into_par_iter().find_map_any(find_miss) {
        panic!("a bound is missed on {details}");
    }
}
