//! Simulations over many seeds. Every promise must hold on each seed, and each other bound on nine seeds of ten.

mod calls;
mod congestion;
mod distributors;
mod failover;
mod load;
mod narrow_links;
mod questions;
mod renditions;
mod scenarios;

use std::collections::BTreeMap;
use std::sync::Mutex;

use blindrelay_testbed::report::{Report, Status};
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};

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

/// For a test that is expected to fail with "P5 is missed on seed". It asserts the bounds and the other promises on
/// [`SEED_COUNT`] seeds, and then searches for a seed that misses any part of P5.
#[track_caller]
fn assert_every_seed_keeps_p5(text: &str, create_report: impl Fn(&Scenario) -> Report + Sync) {
    let scenario = Scenario::parse(text).unwrap();
    let sweep = Sweep::run(&scenario, SEED_COUNT, |scenario| {
        let report = create_report(scenario);
        assert!(report.list_violations().iter().all(|violation| violation.starts_with("P5")), "{report}");
        report
    });
    assert!(sweep.bounds.iter().all(|bound| bound.is_met), "{sweep}");
    for seed in scenario.seed..scenario.seed + MAX_SEARCHED_SEED_COUNT {
        let violations = create_report(&Scenario { seed, ..scenario.clone() }).list_violations();
        assert!(violations.iter().all(|violation| violation.starts_with("P5")), "{violations:?}");
        assert!(violations.is_empty(), "P5 is missed on seed {seed}: {violations:?}");
    }
}
