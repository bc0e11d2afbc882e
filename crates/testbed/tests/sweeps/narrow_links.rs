//! Links that are narrower than a new link assumes, and the return of video after a narrow period.

use blindrelay_testbed::record::WaitKind;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};
use rayon::prelude::*;

use crate::assert_sweep_passes;

const ONE_CALL: &str = "calls = { count = 1, media = 'm', video_share = 1, ramp_s = 0.1, mean_duration_s = 100000 }";

/// Returns a scenario of `workload` with `video_keys`, in which the link of `target` has 300 kbit/s during `period_keys`.
fn create_scenario_text(workload: &str, video_keys: &str, target: &str, period_keys: &str, bounds: &str) -> String {
    format!(
        "name = 'narrow'\nseed = 1\nduration_s = 18\ncluster = {{ relay_count = 2, roster_count = 1 }}
        media.m = {{ audio_kbps = 32, {video_keys} }}
        link.l = {{ rtt_ms = 40 }}\nlink.thin = {{ rtt_ms = 40, bandwidth_kbps = 300 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}\n{workload}
        event = [{{ action = 'set_link', target = '{target}', link = 'thin', {period_keys} }}]\n[expect]\n{bounds}"
    )
}

#[test]
fn a_first_picture_costs_no_audio_on_a_link_below_the_video_rate() {
    let bounds = "'calls.audio.all.delivered_percent' = { min = 99 }";
    let text = create_scenario_text(ONE_CALL, "video_kbps = 1000", "caller:random", "at_s = 0", bounds);
    assert_sweep_passes(&text, &FaultConfig::default());
}

const POLICER_KEYS: &str = "bandwidth_kbps = 1500, queue = 'policer', bucket_bytes = 64000";

fn create_uplink_text(uplink_keys: &str) -> String {
    format!(
        "name = 'uplink'\nseed = 1\nduration_s = 20\ncluster = {{ relay_count = 2, roster_count = 1 }}
        media.m = {{ audio_kbps = 32, video_kbps = 1900, keyframe_interval_s = 1.0 }}
        link.l = {{ rtt_ms = 20 }}\nlink.uplink = {{ rtt_ms = 40, {uplink_keys} }}
        network = {{ backbone = 'l', publisher = 'uplink', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 0.1, viewer_count = 1 }}]
        expect = {{ 'viewers.audio.all.delivered_percent' = {{ min = 99.9 }} }}"
    )
}

#[test]
fn publisher_loses_no_audio_behind_a_long_queue_or_a_policer_below_the_video_rate() {
    for uplink_keys in ["bandwidth_kbps = 500, queue_ms = 2000", POLICER_KEYS] {
        assert_sweep_passes(&create_uplink_text(uplink_keys), &FaultConfig::default());
    }
}

#[test]
#[should_panic(expected = "audio is lost")]
fn publisher_loses_no_audio_behind_a_policer_on_any_seed() {
    let (text, seeds) = (create_uplink_text(POLICER_KEYS), 1..=crate::MAX_SEARCHED_SEED_COUNT);
    crate::known_miss::assert_bound_holds("audio is lost", seeds, 0.1, 10.0, |seed| {
        100.0 - crate::simulate_seed(&text, seed).expectations[0].value.unwrap()
    });
}

#[test]
fn a_sender_requests_a_keyframe_when_its_link_carries_the_video_again() {
    let broadcast = "broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 2 }]";
    for (workload, target, series) in
        [(ONE_CALL, "caller:random", "calls.video"), (broadcast, "publisher:b", "viewers")]
    {
        let bounds = format!("'{series}.timeline.13.delivered_percent' = {{ min = 99 }}");
        let video_keys = "video_kbps = 1000, keyframe_interval_s = 30.0";
        let text = create_scenario_text(workload, video_keys, target, "at_s = 4, duration_s = 3", &bounds);
        assert_sweep_passes(&text, &FaultConfig::default());
    }
}

/// The rest is an open bug, which `known_issues.rs` shows.
#[test]
fn at_most_2_percent_of_the_listeners_on_narrow_links_resume_late() {
    let scenario = Scenario::parse(include_str!("../known-issues/narrow-failover.toml")).unwrap();
    let count_late = |seed| {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report;
        report.misses.wait_counts.get(&WaitKind::Resumption).copied().unwrap_or(0)
    };
    let late_counts: Vec<_> = (1..=6).into_par_iter().map(count_late).collect();
    assert!(late_counts.iter().sum::<u64>() <= 6 * 400 / 50, "late_counts is {late_counts:?}");
}

/// No relay can send the keyframe. The audio that waited for it must not also wait for the next bundle.
#[test]
fn joiner_on_a_narrow_link_plays_audio_as_soon_as_its_wait_for_a_keyframe_ends() {
    let text = "name = 'join'\nseed = 1\nduration_s = 9\ncluster = { relay_count = 3, roster_count = 1 }
        media.m = { audio_kbps = 32, video_kbps = 1200 }\nlink.s = { rtt_ms = 20 }
        link.l = { loss_percent = 15, mean_burst_length = 2, rtt_ms = 120, bandwidth_kbps = 160 }
        network = { backbone = 's', publisher = 's', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 3, viewer_count = 10 }]
        [expect]\n'viewers.join_ms.max' = { max = 2010 }";
    assert_sweep_passes(text, &FaultConfig::default());
}
