//! Waits that the random schedules have shown, each reduced to its cause. The scenarios are in `outages/`.

use blindrelay_testbed::sim::FaultConfig;
use rayon::prelude::*;

use crate::known_miss::KnownMiss;
use crate::{assert_sweep_passes, simulate_seed};

#[test]
fn viewer_passes_a_remote_relay_that_it_cannot_reach() {
    assert_sweep_passes(include_str!("outages/blocked-remote-relay.toml"), &FaultConfig::default());
}

#[test]
fn viewer_leaves_its_zone_without_awaiting_its_silent_relay_again() {
    assert_sweep_passes(include_str!("outages/dead-zone-behind-queue.toml"), &FaultConfig::default());
}

#[test]
fn standby_with_invalid_data_gets_its_copy_although_the_uplink_is_congested() {
    assert_sweep_passes(include_str!("outages/forging-ingest-relay.toml"), &FaultConfig::default());
}

#[test]
fn standby_replaces_a_publisher_without_a_relay_in_time() {
    assert_sweep_passes(include_str!("outages/isolated-publisher.toml"), &FaultConfig::default());
}

#[test]
fn viewer_leaves_a_lossy_relay_whose_bundles_trickle() {
    assert_sweep_passes(include_str!("outages/lossy-relay.toml"), &FaultConfig::default());
}

#[test]
fn publisher_needs_no_probe_after_leaving_a_relay_that_has_narrowed() {
    assert_sweep_passes(include_str!("outages/narrowing-ingest-relay.toml"), &FaultConfig::default());
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn small_audience_leaves_a_relay_that_withholds_its_readmission() {
    KnownMiss { max_wait_ms: 7000, max_count: 80 }
        .assert_p5_holds(1..=100, |seed| simulate_seed(include_str!("outages/withheld-readmission.toml"), seed));
}

#[test]
fn audience_leaves_a_relay_that_delivers_only_some_keys_in_time() {
    assert_sweep_passes(include_str!("outages/intermittent-keys.toml"), &FaultConfig::default());
}

/// A known issue: the lag of the lossy relay, its stall and the trial's catch-up add up for single viewers.
#[test]
#[should_panic(expected = "P5 is violated")]
fn every_viewer_leaves_two_lossy_relays_within_3_s() {
    KnownMiss { max_wait_ms: 6000, max_count: 8 }
        .assert_p5_holds(1..=64, |seed| simulate_seed(include_str!("outages/lossy-relays-in-turn.toml"), seed));
}

/// A known issue: the viewers cannot tell the relay's delay from the one that their own number causes.
#[test]
#[should_panic(expected = "P5 is violated")]
fn crowd_leaves_a_relay_that_withholds_its_readmission_within_3_s() {
    KnownMiss { max_wait_ms: 6500, max_count: 3200 }
        .assert_p5_holds(1..=1, |seed| simulate_seed(include_str!("outages/withheld-crowd-readmission.toml"), seed));
}

/// A known issue: the viewers' trials double the subscriptions, and the egress limit then withholds the video.
#[test]
#[should_panic(expected = "P5 is violated")]
fn video_returns_within_3_s_after_a_publishers_outage_at_an_egress_limit() {
    KnownMiss { max_wait_ms: 24_000, max_count: 200 }.assert_p5_holds(21..=28, |seed| {
        simulate_seed(include_str!("outages/publisher-outage-at-egress-limit.toml"), seed)
    });
}

/// A publisher that returns to that relay at once freezes 4% of the video.
#[test]
fn publisher_does_not_return_to_a_restarted_relay_that_stalls() {
    const SEED_COUNT: u64 = 24;
    let text = include_str!("outages/returning-ingest-relay.toml");
    let measure_frozen_percent = |seed| {
        let relays = &simulate_seed(&text.replace("duration_s = 28", "duration_s = 14"), seed).events[0].relays;
        let stall = format!("relays = {relays:?}, at_s = 13, duration_s = 12, max_stall_ms = 700, max_run_ms = 200");
        let report = simulate_seed(&format!("{text}simulator.stalls = [{{ {stall} }}]"), seed);
        report.viewers.total.deliveries.all.frozen_percent.unwrap()
    };
    let frozen_percents: Vec<f64> = (1..=SEED_COUNT).into_par_iter().map(measure_frozen_percent).collect();
    assert!(frozen_percents.iter().sum::<f64>() <= 2.0 * SEED_COUNT as f64, "frozen_percents is {frozen_percents:?}");
}
