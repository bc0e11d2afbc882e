//! Overload of a queue that many links share, and paths that only resemble it.

use std::time::Duration;

use blindrelay_testbed::report::{ExpectationReport, Report};
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{Bottleneck, BottleneckScope, FaultConfig, simulate};

use crate::known_miss::{KnownMiss, assert_bound_holds, assert_known_size};
use crate::{
    SEED_COUNT, assert_no_seed_misses, assert_seeds_meet_bounds, assert_seeds_pass, assert_sweep_and_seeds_pass,
    assert_sweep_passes, simulate_judged,
};

const VIEWERS: &str = "broadcast = [{ name = 'b', media = 'video', ramp_s = 2, viewer_count = 30 }]";
const MANY_VIEWERS: &str = "broadcast = [{ name = 'b', media = 'thin', ramp_s = 2, viewer_count = 200 }]";
/// The bounds of the busy night on its worst link.
const QUALITY_BOUNDS: &str = "'viewers.steady.delivered_percent' = { min = 99.9 }
    'viewers.steady.frozen_percent' = { max = 1 }
    'viewers.steady.delay_ms.p99' = { max = 500 }";

/// Returns a scenario of 24 s with `workload` on links that lose 10%.
fn create_scenario_text(workload: &str, expectations: &str) -> String {
    format!(
        "name = 'congestion'\nseed = 1\nduration_s = 24\ncluster = {{ relay_count = 2, roster_count = 1 }}
        media.video = {{ audio_kbps = 32, video_kbps = 400 }}\nmedia.audio = {{ audio_kbps = 32 }}
        media.thin = {{ audio_kbps = 32, video_kbps = 100 }}
        link.l = {{ loss_percent = 10, rtt_ms = 40 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
        {workload}\n[expect]\n{expectations}"
    )
}

/// Returns a bottleneck from 6 s on, whose limits equal the mean load that the scenario `text` offers without one.
fn measure_demand(text: &str, scope: BottleneckScope) -> Bottleneck {
    let unlimited = Bottleneck {
        scope,
        period: Duration::from_secs(6)..Duration::MAX,
        datagrams_per_s: f64::INFINITY,
        bytes_per_s: f64::INFINITY,
        max_queue_delay: Duration::from_secs(2),
    };
    let simulation = simulate(&Scenario::parse(text).unwrap(), &create_config(unlimited.clone()));
    let loads = &simulation.offered_loads[6..16];
    Bottleneck {
        datagrams_per_s: loads.iter().map(|load| load.datagram_count as f64).sum::<f64>() / 10.0,
        bytes_per_s: loads.iter().map(|load| load.byte_count as f64).sum::<f64>() / 10.0,
        ..unlimited
    }
}

fn create_upper_bound(field: &str, value: f64, max: f64) -> ExpectationReport {
    ExpectationReport { field: field.to_owned(), min: None, max: Some(max), value: Some(value), is_met: value <= max }
}

/// Simulates `scenario` with the bound that relays send at most `max_count` batches as on an overloaded path.
fn simulate_with_backoff_bound(scenario: &Scenario, max_count: f64) -> Report {
    let mut report = simulate_judged(scenario, &FaultConfig::default());
    let count = report.counters["relay"].get("batch_backed_off").copied().unwrap_or(0);
    report.expectations.push(create_upper_bound("batch_backed_off", count as f64, max_count));
    report
}

fn create_config(bottleneck: Bottleneck) -> FaultConfig {
    FaultConfig { bottleneck: Some(bottleneck), ..FaultConfig::default() }
}

fn limit_bytes(demand: Bottleneck, overload_ratio: f64) -> FaultConfig {
    create_config(Bottleneck {
        datagrams_per_s: f64::INFINITY,
        bytes_per_s: demand.bytes_per_s / overload_ratio,
        ..demand
    })
}

fn limit_datagrams(demand: Bottleneck, overload_ratio: f64) -> FaultConfig {
    create_config(Bottleneck {
        datagrams_per_s: demand.datagrams_per_s / overload_ratio,
        bytes_per_s: f64::INFINITY,
        ..demand
    })
}

#[test]
fn viewers_omit_video_instead_of_falling_behind() {
    let expectations = "'viewers.all.delay_ms.p99' = { max = 2000 }\n'viewers.all.frozen_percent' = { max = 50 }";
    let text = create_scenario_text(VIEWERS, expectations);
    assert_sweep_and_seeds_pass(&text, &[1], &limit_bytes(measure_demand(&text, BottleneckScope::Clients), 1.2));
}

#[test]
fn joiners_get_a_keyframe_while_the_budget_withholds_video() {
    let workload = "broadcast = [{ name = 'b', media = 'video', ramp_s = 2, viewer_count = 30, joins_per_s = 1, leaves_per_s = 1 }]";
    let text = create_scenario_text(workload, "'viewers.join_ms.max' = { max = 3000 }");
    let text = text.replace("relay_count = 2", "relay_count = 1, max_egress_mbps_per_relay = 12");
    assert_sweep_passes(&text, &FaultConfig::default());
}

/// The limit fits the second rendition with its repair. With less repair, lossy links would lose keyframes.
#[test]
fn viewers_keep_their_repair_while_an_egress_limit_takes_only_higher_renditions() {
    let text = "name = 'limit'\nseed = 1\nduration_s = 14
        cluster = { relay_count = 1, roster_count = 1, max_egress_mbps_per_relay = 16 }
        media.m = { audio_kbps = 32, renditions = [{ kbps = 100 }, { kbps = 450 }, { kbps = 1200 }] }
        link.server = { rtt_ms = 20 }\nlink.l = { loss_percent = 20, mean_burst_length = 3, rtt_ms = 80, jitter_ms = 10 }
        network = { backbone = 'server', publisher = 'server', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', viewer_count = 16, ramp_s = 2 }]
        [expect]\n'viewers.all.frozen_percent' = { max = 1.5 }\n'viewers.rendition_percent.2' = { min = 80 }";
    assert_sweep_passes(text, &FaultConfig::default());
}

#[test]
#[should_panic(expected = "P5 is missed in part")]
fn a_relay_failure_at_a_datagram_limit_causes_no_collapse() {
    let workload = "calls = { count = 6, media = 'audio', ramp_s = 2, mean_duration_s = 1000 }
        broadcast = [{ name = 'b', media = 'thin', ramp_s = 2, viewer_count = 80, joins_per_s = 1, removals_per_s = 1 }]
        event = [{ at_s = 16, action = 'kill', target = 'relay:busiest' }]";
    let text = create_scenario_text(workload, "'viewers.all.delivered_percent' = { min = 90 }");
    let fault_config = limit_datagrams(measure_demand(&text, BottleneckScope::Clients), 1.25);
    let create_report = |scenario: &Scenario| {
        let report = simulate_judged(scenario, &fault_config);
        KnownMiss { max_wait_ms: 18_000, max_count: 240 }.assert_covers(&report);
        report
    };
    assert_seeds_meet_bounds(&text, &[1], create_report);
    assert_seeds_pass(&Scenario::parse(&text).unwrap(), SEED_COUNT, create_report);
}

#[test]
#[should_panic(expected = "P5 is missed in part")]
fn repair_does_not_multiply_the_load_on_a_short_queue() {
    const MAX_LOAD_RATIO: f64 = 1.1;
    let text = create_scenario_text(MANY_VIEWERS, "");
    let demand = measure_demand(&text, BottleneckScope::Clients);
    let fault_config =
        limit_datagrams(Bottleneck { max_queue_delay: Duration::from_millis(25), ..demand.clone() }, 1.1);
    let create_report = |scenario: &Scenario| {
        let mut simulation = simulate(scenario, &fault_config);
        KnownMiss { max_wait_ms: 20_000, max_count: 500 }.assert_covers(&simulation.report);
        let offered_count: u64 = simulation.offered_loads[10..20].iter().map(|load| load.datagram_count).sum();
        let load_ratio = offered_count as f64 / 10.0 / demand.datagrams_per_s;
        simulation.report.expectations.push(create_upper_bound(
            "offered datagrams / demand",
            load_ratio,
            MAX_LOAD_RATIO,
        ));
        simulation.report
    };
    assert_seeds_meet_bounds(&text, &[1], create_report);
    assert_no_seed_misses(&text, create_report);
}

#[test]
fn viewers_leave_a_congested_uplink() {
    let text = create_scenario_text(VIEWERS, "'viewers.timeline.19.frozen_percent' = { max = 5 }");
    assert_sweep_and_seeds_pass(&text, &[1], &limit_bytes(measure_demand(&text, BottleneckScope::RelayUplink(1)), 1.5));
}

/// On a few seeds, a single viewer decodes too few frames or lacks video for just over 3 s.
#[test]
#[should_panic(expected = "P5 is missed in part")]
fn viewers_leave_a_congested_uplink_on_every_seed() {
    let text = create_scenario_text(VIEWERS, "'viewers.timeline.19.frozen_percent' = { max = 5 }");
    let fault_config = limit_bytes(measure_demand(&text, BottleneckScope::RelayUplink(1)), 1.5);
    let create_report = |scenario: &Scenario| {
        let report = simulate_judged(scenario, &fault_config);
        KnownMiss { max_wait_ms: 4500, max_count: 4 }.assert_covers(&report);
        report
    };
    assert_seeds_meet_bounds(&text, &[1], create_report);
    assert_no_seed_misses(&text, create_report);
}

#[test]
fn calls_send_fewer_datagrams_instead_of_losing_audio() {
    let workload = "calls = { count = 10, media = 'audio', ramp_s = 2, mean_duration_s = 1000 }";
    let expectations =
        "'calls.audio.all.delivered_percent' = { min = 99.5 }\n'calls.audio.all.delay_ms.p50' = { max = 150 }";
    let text = create_scenario_text(workload, expectations);
    assert_sweep_and_seeds_pass(&text, &[1], &limit_datagrams(measure_demand(&text, BottleneckScope::Clients), 1.2));
}

/// Returns a scenario of viewers with churn on links of `link_fields` at 20% loss. The profile `longer` has a round trip of 160 ms.
fn create_unlimited_links_text(video_kbps: u32, link_fields: &str, events: &str, expectations: &str) -> String {
    format!(
        "name = 'links'\nseed = 1\nduration_s = 20\ncluster = {{ relay_count = 1, roster_count = 1 }}
        media.m = {{ audio_kbps = 32, video_kbps = {video_kbps} }}\nlink.server = {{ rtt_ms = 20 }}
        link.l = {{ loss_percent = 20, {link_fields} }}\nlink.longer = {{ loss_percent = 20, rtt_ms = 160 }}
        network = {{ backbone = 'server', publisher = 'server', clients = {{ l = 1 }} }}\nevent = [{events}]
        broadcast = [{{ name = 'b', media = 'm', viewer_count = 20, ramp_s = 2, joins_per_s = 3, leaves_per_s = 3 }}]
        [expect]\n{expectations}"
    )
}

#[test]
fn jitter_is_no_bottleneck() {
    let expectations = "'viewers.all.frozen_percent' = { max = 1 }";
    let text = create_unlimited_links_text(1200, "rtt_ms = 150, jitter_ms = 100", "", expectations);
    assert_sweep_and_seeds_pass(&text, &[1, 2], &FaultConfig::default());
}

#[test]
fn a_longer_route_is_no_congestion() {
    let event = "{ at_s = 5, action = 'set_link', target = 'viewer:random', count = 20, link = 'longer' }";
    let expectations = "'viewers.all.delivered_percent' = { min = 99.99 }\n'viewers.all.delay_ms.p99' = { max = 500 }";
    let text = create_unlimited_links_text(100, "rtt_ms = 40, jitter_ms = 10", event, expectations);
    assert_sweep_and_seeds_pass(&text, &[1, 2, 3, 4], &FaultConfig::default());
}

/// Returns a scenario of 120 viewers whose links all change to `link_fields` at 10 s. A relay is killed 3 s later.
fn create_link_change_text(link_fields: &str, expectations: &str) -> String {
    format!(
        "name = 'change'\nseed = 1\nduration_s = 22\ncluster = {{ relay_count = 3, roster_count = 1 }}
        media.m = {{ audio_kbps = 32, video_kbps = 300 }}\nlink.server = {{ rtt_ms = 20 }}
        link.l = {{ rtt_ms = 40, loss_percent = 5 }}\nlink.worse = {{ {link_fields} }}
        network = {{ backbone = 'server', publisher = 'server', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', viewer_count = 120, ramp_s = 2 }}]
        event = [
            {{ at_s = 10, action = 'set_link', target = 'viewer:random', count = 120, link = 'worse' }},
            {{ at_s = 13, action = 'kill', target = 'relay:busiest' }},
        ]
        [expect]\n{expectations}"
    )
}

#[test]
fn a_longer_route_with_jitter_delays_no_failover() {
    let expectations = "'viewers.all.delivered_percent' = { min = 99.5 }";
    let text = create_link_change_text("rtt_ms = 200, loss_percent = 20, jitter_ms = 30", expectations);
    assert_sweep_and_seeds_pass(&text, &[2, 5, 39, 86], &FaultConfig::default());
}

#[test]
fn loss_of_20_percent_on_all_links_is_no_overflow() {
    // `steady` leaves out the seconds after the change, in which a wrong reaction to the loss is most likely.
    let format_bound = |second| format!("\n'viewers.timeline.{second}.frozen_percent' = {{ max = 1 }}");
    let expectations = QUALITY_BOUNDS.to_owned() + &[10, 11].map(format_bound).concat();
    let text = create_link_change_text("rtt_ms = 40, loss_percent = 20", &expectations);
    let create_report = |scenario: &Scenario| simulate_with_backoff_bound(scenario, 0.0);
    assert_seeds_meet_bounds(&text, &[1], create_report);
    assert_seeds_pass(&Scenario::parse(&text).unwrap(), SEED_COUNT, create_report);
}

#[test]
fn an_address_change_of_half_of_the_viewers_causes_no_lasting_delay() {
    let event = "event = [{ at_s = 10, action = 'rebind', target = 'viewer:random', count = 100 }]";
    let text =
        create_scenario_text(&format!("{MANY_VIEWERS}\n{event}"), "'viewers.timeline.13.delay_ms.p50' = { max = 179 }");
    assert_sweep_and_seeds_pass(&text, &[1], &FaultConfig::default());
}

/// Every link loses about 0.4 s of packets at once. A relay that took this for an overload would cut its repair for 26 s.
#[test]
fn an_address_change_or_a_brief_outage_of_all_viewers_is_no_overload() {
    for (video_kbps, action) in [(1200, "'rebind'"), (100, "'rebind'"), (1200, "'partition', duration_s = 0.45")] {
        let text = format!(
            "name = 'pause'\nseed = 1\nduration_s = 16\ncluster = {{ relay_count = 1, roster_count = 1 }}
            media.m = {{ audio_kbps = 32, video_kbps = {video_kbps} }}\nlink.server = {{ rtt_ms = 20 }}
            link.l = {{ loss_percent = 20, mean_burst_length = 3, rtt_ms = 90, jitter_ms = 20 }}
            network = {{ backbone = 'server', publisher = 'server', clients = {{ l = 1 }} }}
            broadcast = [{{ name = 'b', media = 'm', viewer_count = 40, ramp_s = 2 }}]
            event = [{{ at_s = 7, target = 'viewer:random', count = 40, action = {action} }}]
            [expect]\n'viewers.all.frozen_percent' = {{ max = 1.5 }}"
        );
        // One link that backs off by itself sends about 100 batches so, and all links over 1,500.
        let create_report = |scenario: &Scenario| simulate_with_backoff_bound(scenario, 300.0);
        assert_seeds_pass(&Scenario::parse(&text).unwrap(), SEED_COUNT, create_report);
    }
}

fn create_call_dip_text() -> String {
    let format_bound = |second| format!("'calls.audio.timeline.{second}.delivered_percent' = {{ min = 99 }}\n");
    format!(
        "name = 'dip'\nseed = 1\nduration_s = 30\ncluster = {{ relay_count = 2, roster_count = 1 }}
        media.m = {{ audio_kbps = 32, video_kbps = 1000 }}\nlink.l = {{ rtt_ms = 40 }}
        link.thin = {{ rtt_ms = 40, bandwidth_kbps = 60 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
        calls = {{ count = 3, media = 'm', video_share = 1, ramp_s = 2 }}
        event = [{{ at_s = 8, action = 'set_link', target = 'caller:random', count = 6, link = 'thin', duration_s = 5 }}]
        [expect]\n{}",
        (19..24).map(format_bound).collect::<String>()
    )
}

#[test]
fn call_audio_returns_after_both_links_were_limited_to_60_kbps() {
    let text = create_call_dip_text();
    assert_seeds_meet_bounds(&text, &[2], crate::simulate_without_rate_limited_miss);
    assert_seeds_pass(&Scenario::parse(&text).unwrap(), SEED_COUNT, crate::simulate_without_rate_limited_miss);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn call_video_returns_within_3_s_after_both_links_were_limited_to_60_kbps() {
    KnownMiss { max_wait_ms: 7500, max_count: 6 }
        .assert_p5_holds(1..=40, |seed| crate::simulate_seed(&create_call_dip_text(), seed));
}

/// Simulates `workload` with a demand of `overload_ratio` times the network's datagram limit from 6 s to 16 s.
fn simulate_full_network(workload: &str, overload_ratio: f64) -> Report {
    let text = create_scenario_text(workload, "");
    let period = Duration::from_secs(6)..Duration::from_secs(16);
    let demand = Bottleneck { period, ..measure_demand(&text, BottleneckScope::Clients) };
    simulate(&Scenario::parse(&text).unwrap(), &limit_datagrams(demand, overload_ratio)).report
}

const JOINING_VIEWERS: &str = "broadcast = [{ name = 'b', media = 'thin', ramp_s = 2, viewer_count = 200 }]
    event = [{ at_s = 6, action = 'join', broadcast = 'b', count = 20, duration_s = 10 }]";
const SHORT_CALLS: &str = "calls = { count = 60, media = 'audio', ramp_s = 2, mean_duration_s = 4 }";

#[test]
fn everyone_plays_within_3_s_of_the_end_of_a_twofold_network_overload() {
    let report = simulate_full_network(JOINING_VIEWERS, 2.0);
    assert_eq!(report.viewers.timeline[18].playing_count, 220, "{report}");
}

#[test]
#[should_panic(expected = "the slowest join takes")]
fn viewers_join_during_a_twofold_network_overload() {
    let join_ms = simulate_full_network(JOINING_VIEWERS, 2.0).viewers.total.join_ms.max.unwrap();
    assert_known_size(join_ms as f64, 18_000.0);
    assert!(join_ms <= 3000, "the slowest join takes {join_ms} ms");
}

#[test]
fn fifteen_calls_a_second_start_in_a_full_network() {
    let setup_ms = simulate_full_network(SHORT_CALLS, 1.2).calls.setup_ms.max.unwrap();
    assert!(setup_ms <= 3000, "the slowest setup takes {setup_ms} ms");
}

/// The media and links of `large-keyframes.toml`. Each viewer stalls as those of a lagging generator did.
#[test]
fn joiners_that_stall_during_a_large_keyframe_play_within_3_s() {
    let create_stall = |at_s| {
        format!("{{ at_s = {at_s}, action = 'pause', target = 'viewer:random', count = 12, duration_s = 0.7 }},")
    };
    let text = format!(
        "name = 'stalls'\nseed = 1\nduration_s = 9\ncluster = {{ relay_count = 1, roster_count = 1 }}
        media.m = {{ audio_kbps = 64, video_kbps = 4000, keyframe_interval_s = 10.0, keyframe_size_ratio = 50.0 }}
        link.server = {{ loss_percent = 5, rtt_ms = 20, jitter_ms = 2 }}
        link.fringe = {{ loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }}
        network = {{ backbone = 'server', publisher = 'server', clients = {{ fringe = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 12 }}]\nevent = [{}]",
        [1.1, 2.0].map(create_stall).concat()
    );
    assert_sweep_passes(&text, &FaultConfig::default());
}

#[test]
fn video_returns_within_3_s_after_a_period_of_heavy_loss_at_the_relay() {
    let text = "name = 'loss'\nseed = 1\nduration_s = 18\ncluster = { relay_count = 1, roster_count = 1 }
        media.m = { audio_kbps = 24, video_kbps = 200 }
        link.l = { loss_percent = 5, rtt_ms = 20 }\nlink.lossy = { loss_percent = 50, rtt_ms = 20 }
        network = { backbone = 'l', publisher = 'l', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 20 }]
        event = [{ at_s = 5, action = 'set_link', target = 'relay:all', link = 'lossy', duration_s = 4 }]";
    assert_sweep_passes(text, &FaultConfig::default());
}

/// Simulates the `full_network` example's case of 160% of a datagram limit.
fn simulate_datagram_limit(seed: u64) -> Report {
    let text = "name = 'full'\nseed = 1\nduration_s = 42\ncluster = { relay_count = 4, roster_count = 1 }
        media.thin = { audio_kbps = 32, video_kbps = 100 }\nmedia.audio = { audio_kbps = 32 }
        link.good = { loss_percent = 5, rtt_ms = 30 }\nlink.poor = { loss_percent = 15, rtt_ms = 60 }
        link.bad = { loss_percent = 20, rtt_ms = 80 }
        network = { backbone = 'good', publisher = 'good', clients = { good = 40, poor = 40, bad = 20 } }
        broadcast = [{ name = 'b', media = 'thin', ramp_s = 4, viewer_count = 200, joins_per_s = 2, leaves_per_s = 2 }]
        calls = { count = 15, media = 'audio', ramp_s = 4, mean_duration_s = 1000 }";
    let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
    let simulate_limit = |datagrams_per_s| {
        let bottleneck = Bottleneck {
            scope: BottleneckScope::Clients,
            period: Duration::from_secs(12)..Duration::from_secs(32),
            datagrams_per_s,
            bytes_per_s: f64::INFINITY,
            max_queue_delay: Duration::from_secs(1),
        };
        simulate(&scenario, &FaultConfig { bottleneck: Some(bottleneck), ..FaultConfig::default() })
    };
    let loads = simulate_limit(f64::INFINITY).offered_loads;
    let demand = loads[12..32].iter().map(|load| load.datagram_count).sum::<u64>() as f64 / 20.0;
    simulate_limit(demand / 1.6).report
}

fn measure_missing_percent(seed: u64) -> f64 {
    100.0 - simulate_datagram_limit(seed).viewers.total.deliveries.all.delivered_percent.unwrap()
}

#[test]
#[should_panic(expected = "frames are missing")]
fn viewers_get_96_percent_of_the_frames_at_160_percent_of_a_datagram_limit() {
    assert_bound_holds("frames are missing", 1..=2, 4.0, 45.0, measure_missing_percent);
}

#[test]
#[should_panic(expected = "joins are late")]
fn viewers_join_within_3_s_at_160_percent_of_a_datagram_limit() {
    assert_bound_holds("joins are late", 1..=12, 3000.0, 35_000.0, |seed| {
        simulate_datagram_limit(seed).viewers.total.join_ms.max.unwrap() as f64
    });
}
