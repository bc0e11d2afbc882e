//! Overload of a queue that many links share, and paths that only resemble it, in the simulator.

use std::time::Duration;

use blindrelay_testbed::report::Report;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{Bottleneck, BottleneckScope, FaultConfig, Simulation, simulate};

const VIEWERS: &str = "broadcast = [{ name = 'b', media = 'video', ramp_s = 2, viewer_count = 30 }]";
const THIN_VIEWERS: &str = "broadcast = [{ name = 'b', media = 'thin', ramp_s = 2, viewer_count = 80, joins_per_s = 1, removals_per_s = 1 }]\n\
    calls = { count = 6, media = 'audio', ramp_s = 2, mean_duration_s = 1000 }\n\
    event = [{ at_s = 16, action = 'kill', target = 'relay:busiest' }]";
const CALLS: &str = "calls = { count = 10, media = 'audio', ramp_s = 2, mean_duration_s = 1000 }";

/// Runs `workload` for 24 s. The limits hold from 6 s on.
fn simulate_limits(workload: &str, scope: BottleneckScope, datagrams_per_s: f64, bytes_per_s: f64) -> Simulation {
    simulate_queue(workload, scope, [datagrams_per_s, bytes_per_s], Duration::from_secs(2))
}

fn simulate_queue(
    workload: &str,
    scope: BottleneckScope,
    [datagrams_per_s, bytes_per_s]: [f64; 2],
    max_queue_delay: Duration,
) -> Simulation {
    let text = format!(
        "name = 'congestion'\nseed = 1\nduration_s = 24\ncluster = {{ relay_count = 2, roster_count = 1 }}\n\
         media.video = {{ audio_kbps = 32, video_kbps = 400 }}\nmedia.audio = {{ audio_kbps = 32 }}\n\
         media.thin = {{ audio_kbps = 32, video_kbps = 100 }}\n\
         link.l = {{ loss_percent = 10, rtt_ms = 40 }}\n\
         network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}\n{workload}"
    );
    let period = Duration::from_secs(6)..Duration::MAX;
    let bottleneck = Some(Bottleneck { scope, period, datagrams_per_s, bytes_per_s, max_queue_delay });
    simulate(&Scenario::parse(&text).unwrap(), &FaultConfig { bottleneck, ..FaultConfig::default() })
}

/// Returns the mean datagrams and bytes per second that `workload` offers without a limit.
fn measure_demand(workload: &str, scope: BottleneckScope) -> (f64, f64) {
    let loads = simulate_limits(workload, scope, f64::INFINITY, f64::INFINITY).offered_loads;
    let add_second = |(datagram_count, byte_count), second: usize| {
        (datagram_count + loads[second].datagram_count, byte_count + loads[second].byte_count)
    };
    let (datagram_count, byte_count) = (6..16).fold((0, 0), add_second);
    (datagram_count as f64 / 10.0, byte_count as f64 / 10.0)
}

#[test]
fn viewers_omit_video_instead_of_falling_behind() {
    let (_, demand) = measure_demand(VIEWERS, BottleneckScope::Clients);
    let report = simulate_limits(VIEWERS, BottleneckScope::Clients, f64::INFINITY, demand / 1.2).report;
    let delivery = &report.viewers.total.deliveries.all;
    assert!(delivery.delay_ms.p99.unwrap() < 2000 && delivery.frozen_percent.unwrap() < 50.0, "{report}");
}

#[test]
fn a_relay_failure_at_a_datagram_limit_causes_no_collapse() {
    let (demand, _) = measure_demand(THIN_VIEWERS, BottleneckScope::Clients);
    let report = simulate_limits(THIN_VIEWERS, BottleneckScope::Clients, demand / 1.25, f64::INFINITY).report;
    assert!(report.is_passed && report.viewers.total.deliveries.all.delivered_percent.unwrap() > 90.0, "{report}");
}

#[test]
fn repair_does_not_multiply_the_load_on_a_short_queue() {
    let workload = "broadcast = [{ name = 'b', media = 'thin', ramp_s = 2, viewer_count = 200 }]";
    let (demand, _) = measure_demand(workload, BottleneckScope::Clients);
    let simulation =
        simulate_queue(workload, BottleneckScope::Clients, [demand / 1.1, f64::INFINITY], Duration::from_millis(25));
    let offered_count: u64 = simulation.offered_loads[10..20].iter().map(|load| load.datagram_count).sum();
    assert!(
        offered_count as f64 / 10.0 < demand * 1.1,
        "{offered_count} datagrams in 10 s, at a demand of {demand} a second"
    );
}

#[test]
fn viewers_leave_a_congested_uplink() {
    let scope = BottleneckScope::RelayUplink(1);
    let (_, demand) = measure_demand(VIEWERS, scope);
    let simulation = simulate_limits(VIEWERS, scope, f64::INFINITY, demand / 1.5);
    let report = &simulation.report;
    assert!(report.is_passed && report.viewers.timeline[19].delivery.frozen_percent.unwrap() < 5.0, "{report}");
}

#[test]
fn calls_send_fewer_datagrams_instead_of_losing_audio() {
    let (demand, _) = measure_demand(CALLS, BottleneckScope::Clients);
    let report = simulate_limits(CALLS, BottleneckScope::Clients, demand / 1.2, f64::INFINITY).report;
    let delivery = &report.calls.audio.deliveries.all;
    assert!(delivery.delivered_percent.unwrap() > 99.5 && delivery.delay_ms.p50.unwrap() < 150, "{report}");
}

/// Runs viewers with churn on links of `link_fields` at 20% loss. The profile `longer` has a round trip of 160 ms.
fn simulate_unlimited_links(seed: u64, video_kbps: u32, link_fields: &str, events: &str) -> Report {
    let text = format!(
        "name = 'links'\nseed = {seed}\nduration_s = 20\ncluster = {{ relay_count = 1, roster_count = 1 }}\n\
         media.m = {{ audio_kbps = 32, video_kbps = {video_kbps} }}\nlink.server = {{ rtt_ms = 20 }}\n\
         link.l = {{ loss_percent = 20, {link_fields} }}\nlink.longer = {{ loss_percent = 20, rtt_ms = 160 }}\n\
         network = {{ backbone = 'server', publisher = 'server', clients = {{ l = 1 }} }}\nevent = [{events}]\n\
         broadcast = [{{ name = 'b', media = 'm', viewer_count = 20, ramp_s = 2, joins_per_s = 3, leaves_per_s = 3 }}]"
    );
    simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report
}

#[test]
fn jitter_is_no_bottleneck() {
    for seed in 1..=2 {
        let report = simulate_unlimited_links(seed, 1200, "rtt_ms = 150, jitter_ms = 100", "");
        assert!(report.is_passed && report.viewers.total.deliveries.all.frozen_percent.unwrap() < 1.0, "{report}");
    }
}

#[test]
fn a_longer_route_is_no_congestion() {
    for seed in 1..=4 {
        let event = "{ at_s = 5, action = 'set_link', target = 'viewer:random', count = 20, link = 'longer' }";
        let report = simulate_unlimited_links(seed, 100, "rtt_ms = 40, jitter_ms = 10", event);
        let delivery = &report.viewers.total.deliveries.all;
        assert!(delivery.delivered_percent.unwrap() > 99.99 && delivery.delay_ms.p99.unwrap() < 500, "{report}");
    }
}

/// Runs 120 viewers whose links all change to `link_fields` at 10 s. A relay is killed 3 s later.
fn simulate_link_change(seed: u64, link_fields: &str) -> Report {
    let text = format!(
        "name = 'change'\nseed = {seed}\nduration_s = 22\ncluster = {{ relay_count = 3, roster_count = 1 }}\n\
         media.m = {{ audio_kbps = 32, video_kbps = 300 }}\nlink.server = {{ rtt_ms = 20 }}\n\
         link.l = {{ rtt_ms = 40, loss_percent = 5 }}\nlink.worse = {{ {link_fields} }}\n\
         network = {{ backbone = 'server', publisher = 'server', clients = {{ l = 1 }} }}\n\
         broadcast = [{{ name = 'b', media = 'm', viewer_count = 120, ramp_s = 2 }}]\n\
         event = [{{ at_s = 10, action = 'set_link', target = 'viewer:random', count = 120, link = 'worse' }},\n\
         {{ at_s = 13, action = 'kill', target = 'relay:busiest' }}]"
    );
    simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report
}

#[test]
fn a_longer_route_with_jitter_delays_no_failover() {
    for seed in [2, 5, 39, 86] {
        let report = simulate_link_change(seed, "rtt_ms = 200, loss_percent = 20, jitter_ms = 30");
        assert!(report.is_passed && report.viewers.total.deliveries.all.delivered_percent.unwrap() > 99.5, "{report}");
    }
}

#[test]
fn loss_of_20_percent_on_all_links_is_no_overflow() {
    let report = simulate_link_change(1, "rtt_ms = 40, loss_percent = 20");
    assert!(report.is_passed && !report.counters["relay"].contains_key("batch_backed_off"), "{report}");
}

#[test]
fn an_address_change_of_many_viewers_causes_no_lasting_backoff() {
    let workload = "broadcast = [{ name = 'b', media = 'thin', ramp_s = 2, viewer_count = 200 }]\n\
        event = [{ at_s = 10, action = 'rebind', target = 'viewer:random', count = 100 }]";
    let report = simulate_limits(workload, BottleneckScope::Clients, f64::INFINITY, f64::INFINITY).report;
    assert!(report.viewers.timeline[13].delivery.delay_ms.p50.unwrap() < 180, "{report}");
}

#[test]
fn call_audio_returns_after_both_links_were_limited_to_60_kbps() {
    let text = "name = 'dip'\nseed = 2\nduration_s = 30\ncluster = { relay_count = 2, roster_count = 1 }\n\
         media.m = { audio_kbps = 32, video_kbps = 1000 }\nlink.l = { rtt_ms = 40 }\n\
         link.thin = { rtt_ms = 40, bandwidth_kbps = 60 }\n\
         network = { backbone = 'l', publisher = 'l', clients = { l = 1 } }\n\
         calls = { count = 3, media = 'm', video_share = 1, ramp_s = 2 }\n\
         event = [{ at_s = 8, action = 'set_link', target = 'caller:random', count = 6, link = 'thin', duration_s = 5 }]";
    let report = simulate(&Scenario::parse(text).unwrap(), &FaultConfig::default()).report;
    for second in 19..24 {
        let delivered_percent = report.calls.audio.timeline[second].delivery.delivered_percent.unwrap();
        assert!(delivered_percent > 99.0, "delivered_percent is {delivered_percent} in second {second}");
    }
}
