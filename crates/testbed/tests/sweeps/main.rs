//! Simulations over many seeds. Every promise must hold on each seed, and each other bound on nine seeds of ten.

mod calls;
mod congestion;
mod failover;
mod load;
mod renditions;
mod scenarios;

use std::collections::BTreeMap;
use std::sync::Mutex;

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
    assert_seeds_pass(&Scenario::parse(text).unwrap(), SEED_COUNT, |scenario| simulate_judged(scenario, fault_config));
}

/// Asserts that the sweep passes. Late video is asserted last and has a message of its own, so that a test which is
/// expected to fail for it still checks everything else.
#[track_caller]
fn assert_seeds_pass(scenario: &Scenario, seed_count: usize, create_report: impl Fn(&Scenario) -> Report + Sync) {
    let late_video = Mutex::new(BTreeMap::new());
    let sweep = Sweep::run(scenario, seed_count, |scenario| {
        let mut report = create_report(scenario);
        if report.misses.is_video_only() {
            let index = report.promises.iter().position(|promise| promise.name == "P5").unwrap();
            late_video.lock().unwrap().insert(scenario.seed, report.promises.remove(index).details.join("; "));
        }
        report
    });
    assert!(sweep.is_passed, "{sweep}");
    let late_video = late_video.into_inner().unwrap();
    assert!(
        late_video.is_empty(),
        "only the video is late, on {} of {seed_count} seeds: {late_video:#?}",
        late_video.len()
    );
}
