//! Simulations over many seeds. Every promise must hold on each seed, and each other bound on nine seeds of ten.

mod calls;
mod congestion;
mod failover;
mod load;
mod renditions;
mod scenarios;

use blindrelay_testbed::report::Status;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};

const SEED_COUNT: usize = 20;

/// Asserts that the scenario `text`, with its `[expect]` table, passes on [`SEED_COUNT`] seeds.
#[track_caller]
fn assert_sweep_passes(text: &str, fault_config: &FaultConfig) {
    let scenario = Scenario::parse(text).unwrap();
    let sweep = Sweep::run(&scenario, SEED_COUNT, |scenario| {
        let mut report = simulate(scenario, fault_config).report;
        if report.promises.iter().any(|promise| promise.name == "P5" && promise.status == Status::NotExamined) {
            report.errors.push("P5 was not judged".to_owned());
        }
        report
    });
    assert!(sweep.is_passed, "{sweep}");
}
