//! The small scenarios of `scenarios/`, unchanged. The seed count of each follows from its CPU cost.

use std::path::Path;

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};

use crate::known_miss::KnownMiss;
use crate::{assert_seeds_pass, simulate_seed, simulate_without_rate_limited_miss};

const BANDWIDTH_DIP: &str = include_str!("../../../../scenarios/bandwidth-dip.toml");
const REAL_NETWORKS: &str = include_str!("../../../../scenarios/real-networks.toml");

#[track_caller]
fn assert_scenario_passes(name: &str, seed_count: usize) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    let create_report = |scenario: &Scenario| simulate(scenario, &FaultConfig::default()).report;
    assert_seeds_pass(&Scenario::load(&path).unwrap(), seed_count, create_report);
}

#[test]
fn thin_uplink_passes() {
    assert_scenario_passes("thin-uplink", 10);
}

#[test]
fn reordering_passes() {
    assert_scenario_passes("reordering", 10);
}

#[test]
fn bandwidth_dip_passes() {
    assert_seeds_pass(&Scenario::parse(BANDWIDTH_DIP).unwrap(), 10, simulate_without_rate_limited_miss);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn video_returns_within_3_s_of_a_bandwidth_dip() {
    KnownMiss { max_wait_ms: 6000, max_count: 8 }.assert_p5_holds(1..=160, |seed| simulate_seed(BANDWIDTH_DIP, seed));
}

#[test]
fn smoke_passes() {
    assert_scenario_passes("smoke", 3);
}

#[test]
fn tight_links_passes() {
    assert_scenario_passes("tight-links", 3);
}

#[test]
fn audio_fallback_passes() {
    assert_scenario_passes("audio-fallback", 3);
}

#[test]
fn layers_passes() {
    assert_scenario_passes("layers", 3);
}

#[test]
fn real_networks_passes() {
    assert_seeds_pass(&Scenario::parse(REAL_NETWORKS).unwrap(), 2, simulate_without_rate_limited_miss);
}

/// About one seed of 20 fails. The search starts with the seeds of [`real_networks_passes`], so it bounds their misses too.
#[test]
#[should_panic(expected = "P5 is violated")]
fn video_returns_within_3_s_on_real_networks() {
    let first_seed = Scenario::parse(REAL_NETWORKS).unwrap().seed;
    KnownMiss { max_wait_ms: 11_500, max_count: 6 }
        .assert_p5_holds(first_seed..=first_seed + 159, |seed| simulate_seed(REAL_NETWORKS, seed));
}

#[test]
fn fixed_keyframes_passes() {
    assert_scenario_passes("fixed-keyframes", 2);
}

#[test]
fn zone_links_passes() {
    assert_scenario_passes("zone-links", 1);
}

#[test]
fn standby_passes() {
    assert_scenario_passes("standby", 1);
}

#[test]
fn standby_partition_passes() {
    assert_scenario_passes("standby-partition", 1);
}

#[test]
fn layers_on_narrow_uplinks_pass() {
    assert_scenario_passes("layers-uplink", 3);
    assert_scenario_passes("layers-thin-uplink", 3);
}

#[test]
fn restart_uplink_passes() {
    assert_scenario_passes("restart-uplink", 1);
}
