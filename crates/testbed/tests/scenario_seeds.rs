//! The scenarios of `scenarios/` that `sweeps` runs on few seeds or not at all, because of their CPU cost.

mod known_miss;

use std::path::Path;

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate, sweep_seeds};
use rayon::prelude::*;

use self::known_miss::KnownMiss;

fn load_scenario(name: &str) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"))).unwrap()
}

#[track_caller]
fn assert_scenario_passes(name: &str, seed_count: usize) {
    let sweep = sweep_seeds(&load_scenario(name), seed_count);
    assert!(sweep.is_passed, "{sweep}");
}

#[test]
fn audio_fallback_passes_on_20_seeds() {
    assert_scenario_passes("audio-fallback", 20);
}

#[test]
fn call_links_passes_on_20_seeds() {
    let sweep = Sweep::run(&load_scenario("call-links"), 20, |scenario| {
        let mut report = simulate(scenario, &FaultConfig::default()).report;
        report.take_rate_limited_miss();
        report
    });
    assert!(sweep.is_passed, "{sweep}");
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn video_of_call_links_returns_within_3_s_of_a_narrow_period() {
    let scenario = load_scenario("call-links");
    KnownMiss { max_wait_ms: 6500, max_count: 8 }.assert_p5_holds(1..=80, |seed| {
        simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report
    });
}

#[test]
fn call_video_start_passes_on_4_seeds() {
    assert_scenario_passes("call-video-start", 4);
}

#[test]
fn timed_outages_passes() {
    assert_scenario_passes("timed-outages", 1);
}

#[test]
fn tight_links_keeps_p5_on_20_seeds() {
    let scenario = load_scenario("tight-links");
    (scenario.seed..scenario.seed + 20).into_par_iter().for_each(|seed| {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report;
        assert!(report.list_violations().is_empty(), "seed {seed}:\n{report}");
    });
}
