//! Simulations over many seeds. Every promise must hold on each seed, and each other bound on nine seeds of ten.

mod calls;
mod congestion;
mod failover;
mod load;
mod renditions;
mod scenarios;

use blindrelay_testbed::report::{Report, Status};
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};

const SEED_COUNT: usize = 20;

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
    let scenario = Scenario::parse(text).unwrap();
    let sweep = Sweep::run(&scenario, SEED_COUNT, |scenario| simulate_judged(scenario, fault_config));
    assert!(sweep.is_passed, "{sweep}");
}
