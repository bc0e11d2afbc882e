//! Simulations over many seeds. Every promise must hold on each seed, and each other bound on nine seeds of ten.

mod calls;
mod congestion;
mod failover;
mod load;
mod scenarios;

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};

const SEED_COUNT: usize = 20;

/// Asserts that the scenario `text`, with its `[expect]` table, passes on [`SEED_COUNT`] seeds.
#[track_caller]
fn assert_sweep_passes(text: &str, fault_config: &FaultConfig) {
    let scenario = Scenario::parse(text).unwrap();
    let sweep = Sweep::run(&scenario, SEED_COUNT, |scenario| simulate(scenario, fault_config).report);
    assert!(sweep.is_passed, "{sweep}");
}
