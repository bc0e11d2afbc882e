//! Relays at their limits, and the return to a balanced load.

use std::sync::LazyLock;

use blindrelay_testbed::report::{ExpectationReport, Report};
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};
use rayon::prelude::*;

use crate::known_miss::{KnownMiss, assert_bound_holds, assert_known_size};
use crate::{SEED_COUNT, assert_seeds_pass, simulate_judged};

fn create_scenario(duration_s: u32, cluster: &str, viewer_count: u32, remainder: &str) -> Scenario {
    let text = format!(
        "name = 'load'\nseed = 1\nduration_s = {duration_s}\ncluster = {{ roster_count = 1, {cluster} }}
        media.m = {{ audio_kbps = 32 }}\nlink.l = {{ loss_percent = 2, rtt_ms = 40 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, viewer_count = {viewer_count} }}]\n{remainder}"
    );
    Scenario::parse(&text).unwrap()
}

/// Returns the most viewers that any relay has in second `time_s`.
fn get_max_viewer_count(report: &Report, time_s: u32) -> u64 {
    let entry = report.relay.load_timeline.iter().find(|entry| entry.time_s == time_s).unwrap();
    entry.viewer_counts.iter().flatten().copied().max().unwrap()
}

#[test]
fn viewers_spread_to_restarted_relays_without_losing_a_frame() {
    let remainder = "event = [{ at_s = 4, action = 'kill', target = 'relay:random', count = 2, duration_s = 3 }]
        [expect]
        'relay.final_max_to_mean_load' = { max = 1.5 }
        'viewers.steady.delivered_percent' = { min = 100 }
        'viewers.false_failover_count' = { max = 0 }";
    let scenario = create_scenario(24, "relay_count = 4, max_viewers_per_relay = 60", 112, remainder);
    let sweep = Sweep::run(&scenario, SEED_COUNT / 2, |scenario| {
        let mut report = simulate(scenario, &FaultConfig::default()).report;
        assert!(get_max_viewer_count(&report, 6) > 48);
        let viewer_count = get_max_viewer_count(&report, 17) as f64;
        report.expectations.push(ExpectationReport {
            field: "viewers of one relay 10 s after the others' return".to_owned(),
            min: None,
            max: Some(48.0),
            value: Some(viewer_count),
            is_met: viewer_count <= 48.0,
        });
        report
    });
    assert!(sweep.is_passed, "{sweep}");
}

/// P5 does not apply, because the relay cannot hold the audience.
#[test]
fn relay_whose_egress_is_too_small_for_the_audio_protects_the_viewers_that_it_has() {
    let mut scenario = create_scenario(14, "relay_count = 1, max_egress_mbps_per_relay = 2", 60, "");
    for seed in 0..5 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert!((10..40).contains(&get_max_viewer_count(&report, 12)), "{report}");
        let second = report.viewers.timeline.iter().find(|entry| entry.time_s == 10).unwrap();
        assert!(second.delivery.delay_ms.p99.is_some_and(|delay_ms| delay_ms <= 500), "{second:?}");
    }
}

/// Joiners wait throughout, so only resumption tokens can raise the survivor's count.
#[test]
fn full_relay_refuses_joiners_without_a_handshake_and_keeps_room_for_a_failover() {
    let event = "event = [{ at_s = 10, action = 'kill', target = 'relay:random' }]";
    let mut scenario = create_scenario(16, "relay_count = 2, max_egress_mbps_per_relay = 3", 120, event);
    scenario.broadcasts[0].ramp_s = 6.0;
    for seed in 0..5 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        let get_counts = |time_s: usize| report.relay.load_timeline[time_s].viewer_counts.iter();
        let (before, after) = get_counts(9).zip(get_counts(14)).find_map(|(before, after)| before.zip(*after)).unwrap();
        assert!(before < 55 && after * 10 >= before * 11, "{before} viewers, and then {after}:\n{report}");
        let get_count = |name| report.counters["relay"].get(name).copied().unwrap_or(0);
        assert!(get_count("handshake_refused") > 10 * get_count("refused_full"), "{:?}", report.counters["relay"]);
    }
}

#[test]
fn small_streams_keep_their_long_bundles_after_the_standby_relay_took_a_copy() {
    let measure_uplink_kbps = |events: &str| {
        let text = format!(
            "name = 'streams'\nseed = 1\nduration_s = 6\ncluster = {{ relay_count = 2, roster_count = 1 }}
            media.m = {{ audio_kbps = 32 }}\nlink.l = {{ loss_percent = 1, rtt_ms = 20 }}
            network = {{ backbone = 'l', publisher = 'l' }}
            broadcast = [{{ name = 'b', media = 'm', viewer_count = 1, stream_count = 360 }}]\nevent = [{events}]"
        );
        simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report.publisher.uplink_kbps.unwrap()
    };
    let undisturbed_kbps = measure_uplink_kbps("");
    let disturbed_kbps = measure_uplink_kbps(
        "{ at_s = 0.5, action = 'partition', target = 'relay:random', peer = 'relay:all', duration_s = 1 }",
    );
    // The second copy lasts for about a third of the run.
    assert!(disturbed_kbps < undisturbed_kbps * 1.4, "{disturbed_kbps} kbit/s against {undisturbed_kbps}");
}

/// Returns how many viewers play in second `time_s`.
fn get_playing_count(report: &Report, time_s: u32) -> u64 {
    report.viewers.timeline.iter().find(|entry| entry.time_s == time_s).unwrap().playing_count
}

#[test]
fn audience_of_twice_the_capacity_plays_within_5_s_of_its_return() {
    let remainder = "event = [{ at_s = 4, action = 'kill', target = 'relay:random', count = 2, duration_s = 8 }]";
    let mut scenario = create_scenario(21, "relay_count = 4, max_viewers_per_relay = 25", 100, remainder);
    for seed in 0..5 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert_eq!([7, 11, 17].map(|time_s| get_playing_count(&report, time_s)), [50, 50, 100], "{report}");
    }
}

#[test]
fn full_relay_gives_the_slots_of_crashed_viewers_away_within_4_s() {
    let remainder = "event = [{ at_s = 4, action = 'kill', target = 'viewer:random', count = 10 },
        { at_s = 4, action = 'join', broadcast = 'b', count = 10 }]";
    let mut scenario = create_scenario(12, "relay_count = 1, max_viewers_per_relay = 20", 20, remainder);
    for seed in 0..5 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert!(report.viewers.total.join_ms.max.is_some_and(|join_ms| join_ms <= 4000), "{report}");
    }
}

/// The two relay threads hold about 500 viewers beside their calls.
#[test]
fn cpu_bound_relays_keep_serving_and_admit_everyone_within_10_s_once_the_load_fits() {
    let text = "name = 'cpu'\nseed = 1\nduration_s = 36\ncluster = { relay_count = 2, roster_count = 1 }
        simulator = { relay_slowdown = 20 }
        media.m = { audio_kbps = 32, video_kbps = 1200 }\nmedia.c = { audio_kbps = 32, video_kbps = 600 }
        link.s = { loss_percent = 5, rtt_ms = 20 }\nlink.l = { loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }
        network = { backbone = 's', publisher = 's', clients = { s = 0.5, l = 0.5 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 10, viewer_count = 1500 }]
        calls = { count = 24, media = 'c', video_share = 0.5, ramp_s = 2, mean_duration_s = 300 }
        event = [{ at_s = 22, action = 'kill', target = 'viewer:random', count = 1200, duration_s = 100 }]";
    let report = simulate(&Scenario::parse(text).unwrap(), &FaultConfig::default()).report;
    let playing_counts: Vec<_> = (10..=32).map(|time_s| get_playing_count(&report, time_s)).collect();
    assert!(playing_counts[..11].iter().all(|count| *count >= 400), "{playing_counts:?}");
    assert_eq!(playing_counts.last(), Some(&300), "{playing_counts:?}");
    assert!(report.calls.audio.deliveries.steady.delivered_percent >= Some(99.0), "{report}");
}

#[test]
fn joiners_find_the_last_free_slots_of_a_relay_with_threads_within_3_s() {
    let mut scenario =
        create_scenario(8, "relay_count = 1, relay_thread_count = 16, max_viewers_per_relay = 32", 32, "");
    for seed in 0..5 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert_eq!(get_playing_count(&report, 6), 32, "{report}");
        assert!(report.viewers.total.join_ms.max.is_some_and(|join_ms| join_ms <= 3000), "{report}");
    }
}

#[test]
fn workers_with_two_slots_do_not_occupy_the_free_ones_by_exchanging_viewers() {
    let mut scenario =
        create_scenario(8, "relay_count = 3, relay_thread_count = 8, max_viewers_per_relay = 16", 47, "");
    for seed in 0..5 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert!(report.viewers.total.join_ms.max.is_some_and(|join_ms| join_ms <= 5000), "{report}");
    }
}

#[test]
fn crowd_fills_every_slot_of_several_relays_with_threads_within_3_s() {
    let mut scenario =
        create_scenario(8, "relay_count = 3, relay_thread_count = 8, max_viewers_per_relay = 16", 48, "");
    for seed in 0..8 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert!(report.viewers.total.join_ms.max.is_some_and(|join_ms| join_ms <= 3000), "{report}");
    }
}

#[test]
fn viewer_limit_covers_all_threads_together() {
    for limit in [3, 9] {
        let cluster = format!("relay_count = 1, relay_thread_count = 8, max_viewers_per_relay = {limit}");
        let report = simulate(&create_scenario(8, &cluster, 16, ""), &FaultConfig::default()).report;
        assert_eq!(get_playing_count(&report, 6), limit, "{report}");
    }
}

#[test]
fn egress_limit_covers_all_threads_together() {
    let simulate_audience = |thread_count: u8, viewer_count| {
        let text = format!(
            "name = 'egress'\nseed = 1\nduration_s = 14
            cluster = {{ relay_count = 1, roster_count = 1, relay_thread_count = {thread_count}, max_egress_mbps_per_relay = 30 }}
            media.m = {{ audio_kbps = 32, video_kbps = 1200 }}\nlink.l = {{ rtt_ms = 40 }}
            network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
            broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, viewer_count = {viewer_count} }}]"
        );
        simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report
    };
    for thread_count in [8, 32] {
        let report = simulate_audience(thread_count, 12);
        assert_eq!(report.viewers.total.deliveries.steady.delivered_percent, Some(100.0), "{report}");
        // The limit carries at most 24 of 48 streams.
        let report = simulate_audience(thread_count, 48);
        assert!(report.relay.wire_ratio.is_some_and(|ratio| (0.25..0.5).contains(&ratio)), "{report}");
        assert!(report.viewers.total.audio.steady.delivered_percent >= Some(99.0), "{report}");
    }
}

/// Simulates seeds 1 to 8 of `relay_count` relays with 8 threads and a limit of 10 Mbit/s each.
fn simulate_limited_relays(relay_count: u32, viewer_count: u32, video_kbps: u32) -> impl Iterator<Item = Report> {
    let text = format!(
        "name = 'egress'\nseed = 1\nduration_s = 14
        cluster = {{ relay_count = {relay_count}, roster_count = 1, relay_thread_count = 8, max_egress_mbps_per_relay = 10 }}
        media.m = {{ audio_kbps = 32, video_kbps = {video_kbps} }}\nlink.l = {{ rtt_ms = 10 }}\nlink.c = {{ rtt_ms = 2 }}
        network = {{ backbone = 'c', publisher = 'c', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 3, viewer_count = {viewer_count} }}]"
    );
    let scenario = Scenario::parse(&text).unwrap();
    (1..=8).map(move |seed| simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report)
}

#[test]
fn threads_deliver_all_video_that_fits_their_egress_limit() {
    for report in simulate_limited_relays(1, 30, 150).chain(simulate_limited_relays(1, 14, 400)) {
        assert_eq!(report.viewers.total.deliveries.steady.delivered_percent, Some(100.0), "{report}");
    }
}

#[test]
fn every_thread_serves_its_joiners_within_3_s_while_the_egress_limit_withholds_video() {
    for report in simulate_limited_relays(1, 16, 1200) {
        assert!(report.viewers.total.join_ms.max.is_some_and(|join_ms| join_ms <= 3000), "{report}");
        assert_eq!(report.viewers.total.audio.steady.delivered_percent, Some(100.0), "{report}");
    }
}

#[test]
fn relays_with_threads_do_not_exchange_viewers_near_their_egress_limits() {
    for report in simulate_limited_relays(2, 8, 1200) {
        assert!(report.viewers.planned_move_count <= 3, "{} moves:\n{report}", report.viewers.planned_move_count);
    }
}

/// Simulates one relay thread that holds about 350 viewers, and a broadcast with the fields `audience`.
fn simulate_slow_relay(seed: u64, duration_s: u32, audience: &str, remainder: &str) -> Report {
    let text = format!(
        "name = 'pause'\nseed = {seed}\nduration_s = {duration_s}\ncluster = {{ relay_count = 1, roster_count = 1 }}
        simulator = {{ relay_slowdown = 20 }}\nmedia.m = {{ audio_kbps = 32, video_kbps = 1200 }}
        link.s = {{ loss_percent = 5, rtt_ms = 20 }}\nlink.l = {{ loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }}
        network = {{ backbone = 's', publisher = 's', clients = {{ s = 0.5, l = 0.5 }} }}
        broadcast = [{{ name = 'b', media = 'm', {audience} }}]\n{remainder}"
    );
    simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report
}

/// On about half of the seeds, one or two viewers get no frame in the first of these seconds.
#[test]
#[should_panic(expected = "viewers still wait")]
fn busy_relay_serves_everyone_within_3_s_of_a_pause() {
    let event = "event = [{ at_s = 10, action = 'pause', target = 'relay:all', duration_s = 1 }]";
    for seed in 1..=20 {
        let report = simulate_slow_relay(seed, 24, "ramp_s = 6, viewer_count = 260", event);
        let playing_counts: Vec<_> = (14..21).map(|time_s| get_playing_count(&report, time_s)).collect();
        assert_known_size(playing_counts.iter().map(|count| 260 - count).sum::<u64>() as f64, 60.0);
        assert_eq!(playing_counts, [260; 7], "viewers still wait");
    }
}

#[test]
fn busy_relay_sheds_nobody_after_a_pause() {
    for pause_s in [0.8, 1.0, 1.5] {
        let event =
            format!("event = [{{ at_s = 11.3, action = 'pause', target = 'relay:all', duration_s = {pause_s} }}]");
        let mut report = simulate_slow_relay(1, 19, "ramp_s = 6, viewer_count = 260", &event);
        assert_eq!(report.counters["relay"].get("peer_shed"), None, "{report}");
        // The next test judges late video.
        report.take_partial_miss();
        assert!(report.list_failures().is_empty(), "{report}");
    }
}

#[test]
#[should_panic(expected = "P5 is missed in part")]
fn busy_relay_resumes_video_within_3_s_of_a_pause() {
    let event = "event = [{ at_s = 11.3, action = 'pause', target = 'relay:all', duration_s = 2 }]";
    for seed in 1..=200 {
        let mut report = simulate_slow_relay(seed, 22, "ramp_s = 6, viewer_count = 260", event);
        KnownMiss { max_wait_ms: 12_000, max_count: 300 }.assert_covers(&report);
        assert_eq!(report.take_partial_miss(), None, "P5 is missed in part");
    }
}

/// The thread has time for the video of about 350 viewers, or for the audio of 1,200. Each keyframe keeps it busy for a second.
static FULL_RELAY_REPORT: LazyLock<Report> = LazyLock::new(|| {
    let calls = "media.c = { audio_kbps = 32, video_kbps = 600 }
        calls = { count = 12, media = 'c', video_share = 0.5, ramp_s = 15, mean_duration_s = 300 }";
    simulate_slow_relay(1, 44, "ramp_s = 15, viewer_count = 600", calls)
});

/// Returns how many of that relay's viewers have video in each steady second.
fn list_video_counts() -> Vec<f64> {
    let seconds = FULL_RELAY_REPORT.viewers.timeline[20..40].iter();
    seconds.map(|second| 6.0 * (100.0 - second.delivery.frozen_percent.unwrap())).collect()
}

/// When such a relay refused the rest, it gave 335 viewers 92% of their frames.
#[test]
#[should_panic(expected = "viewers have video")]
fn full_relay_keeps_the_video_of_as_many_viewers_as_at_its_capacity() {
    let mean_count = list_video_counts().iter().sum::<f64>() / 20.0;
    assert_known_size(335.0 - mean_count, 120.0);
    assert!(mean_count >= 335.0 * 0.92, "{mean_count} viewers have video");
}

#[test]
fn full_relay_gives_everyone_audio_and_keeps_its_video_through_keyframes() {
    let (report, video_counts) = (&*FULL_RELAY_REPORT, list_video_counts());
    let seconds = &report.viewers.timeline[20..40];
    assert!(report.viewers.total.join_ms.max.is_some_and(|join_ms| join_ms <= 3000), "{report}");
    assert!(report.viewers.total.audio.steady.delivered_percent >= Some(99.9), "{report}");
    assert!(report.calls.audio.deliveries.steady.delivered_percent >= Some(99.0), "{report}");
    let playing_counts = Vec::from_iter(seconds.iter().map(|second| second.playing_count));
    let is_kept = playing_counts.iter().all(|count| *count == 600) && video_counts.iter().all(|count| *count >= 180.0);
    assert!(is_kept, "{playing_counts:?} viewers play, and {video_counts:?} viewers have video");
}

/// Two of three relays die. The third holds about 350 viewers, but the handshakes and backlogs keep it busy for 2 s.
#[test]
fn last_relay_takes_a_burst_of_resumptions_for_no_overload() {
    let text = "name = 'survivor'\nseed = 1\nduration_s = 18\ncluster = { relay_count = 3, roster_count = 1 }
        simulator = { relay_slowdown = 20 }\nmedia.m = { audio_kbps = 32, video_kbps = 1200 }
        link.s = { loss_percent = 5, rtt_ms = 20 }\nlink.l = { loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }
        network = { backbone = 's', publisher = 's', clients = { s = 0.5, l = 0.5 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 5, viewer_count = 220 }]
        event = [{ at_s = 11, action = 'kill', target = 'relay:random', count = 2 }]";
    assert_seeds_pass(&Scenario::parse(text).unwrap(), SEED_COUNT, |scenario| {
        let report = simulate_judged(scenario, &FaultConfig::default());
        assert_eq!(report.counters["relay"].get("peer_shed"), None, "{report}");
        // Viewers that resume in time have their video back in the next second, unless the thread withholds it.
        assert!(report.viewers.timeline[13].delivery.frozen_percent <= Some(5.0), "{report}");
        report
    });
}

/// The last relay has time for the video of about 120 browsers, but not for that and the resumptions' TLS and cached video.
#[test]
fn browsers_resume_within_3_s_at_a_last_relay_near_its_cpu_limit() {
    let text = "name = 'survivor'\nseed = 1\nduration_s = 20\ncluster = { relay_count = 3, roster_count = 1 }
        simulator = { relay_slowdown = 28 }\nmedia.m = { audio_kbps = 32, video_kbps = 1200 }
        link.s = { loss_percent = 5, rtt_ms = 20 }\nlink.l = { loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }
        network = { backbone = 's', publisher = 's', clients = { s = 0.5, l = 0.5 }, carriers = { webtransport = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 4, viewer_count = 100 }]
        event = [{ at_s = 13, action = 'kill', target = 'relay:random', count = 2 }]";
    let mut scenario = Scenario::parse(text).unwrap();
    for seed in 1..=3 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert!(report.viewers.total.resume_ms.max.is_some_and(|resume_ms| resume_ms <= 3000), "{report}");
    }
}

/// The relays die 0.6 s before a keyframe, so the next one is too late for P5. A large audience has used up the early
/// keyframes that an encoder grants.
#[test]
fn video_resumes_at_a_recent_keyframe_of_a_busy_last_relay() {
    let text = "name = 'survivor'\nseed = 1\nduration_s = 18\ncluster = { relay_count = 3, roster_count = 1 }
        simulator = { relay_slowdown = 28 }
        media.m = { audio_kbps = 32, video_kbps = 1200, obeys_keyframe_requests = false }
        link.s = { loss_percent = 5, rtt_ms = 20 }\nlink.l = { loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }
        network = { backbone = 's', publisher = 's', clients = { s = 0.5, l = 0.5 }, carriers = { webtransport = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 5, viewer_count = 80 }]
        event = [{ at_s = 11.4, action = 'kill', target = 'relay:random', count = 2 }]";
    let mut scenario = Scenario::parse(text).unwrap();
    for seed in 1..=5 {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        assert!(report.is_passed, "{report}");
    }
}

/// The host withholds the thread's CPU for 100 of every 250 ms, which leaves the time for the audio of about 700 viewers.
#[test]
fn full_relay_on_a_contended_host_keeps_everyone_playing() {
    let format_pause = |index| {
        format!("{{ at_s = {}, action = 'pause', target = 'relay:all', duration_s = 0.1 }}", f64::from(index) / 4.0)
    };
    let events = format!("event = [{}]", Vec::from_iter((64..128).map(format_pause)).join(", "));
    for seed in 1..=3 {
        let report = simulate_slow_relay(seed, 35, "ramp_s = 10, viewer_count = 600", &events);
        let playing_counts: Vec<_> = (22..32).map(|time_s| get_playing_count(&report, time_s)).collect();
        assert!(playing_counts.iter().all(|count| *count == 600), "{playing_counts:?} viewers play");
    }
}

/// Simulates a zone of two relay threads with 16 calls. With all of their CPU time, they hold the video of about 300 viewers
/// and the audio of 900. `contention` has the keys of the `simulator` table that take some of it from 14 s on.
fn simulate_contended_zone(seed: u64, audience: &str, carriers: &str, contention: &str) -> Report {
    let text = format!(
        "name = 'contention'\nseed = {seed}\nduration_s = 36\ncluster = {{ relay_count = 2, roster_count = 1 }}
        simulator = {{ relay_slowdown = 40, {contention} }}
        media.m = {{ audio_kbps = 32, video_kbps = 1200 }}\nmedia.c = {{ audio_kbps = 32, video_kbps = 600 }}
        link.s = {{ loss_percent = 5, rtt_ms = 20, jitter_ms = 2 }}\nlink.l = {{ loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }}
        network = {{ backbone = 's', publisher = 's', clients = {{ s = 0.5, l = 0.5 }}, carriers = {{ {carriers} }} }}
        broadcast = [{{ name = 'b', media = 'm', {audience}, joins_per_s = 1, leaves_per_s = 0.5, removals_per_s = 0.5 }}]
        calls = {{ count = 16, media = 'c', video_share = 0.5, ramp_s = 8, mean_duration_s = 300 }}"
    );
    simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report
}

const HALF_CPU_SHARE: &str =
    "cpu_shares = [{ relays = [0, 1], at_s = 14, duration_s = 22, percent = 50, slice_ms = 3 }]";

/// Returns the share of the audience that plays in a mean second of the contention.
fn get_playing_share(report: &Report) -> f64 {
    let seconds = &report.viewers.timeline[14..33];
    let sum_counts = |get_count: fn(&_) -> u64| seconds.iter().map(get_count).sum::<u64>() as f64;
    sum_counts(|second| second.playing_count) / sum_counts(|second| second.viewer_count)
}

#[test]
#[should_panic(expected = "of the audience plays")]
fn relays_that_lose_half_of_their_cpu_time_keep_their_audience_playing() {
    let stalls = "stalls = [{ relays = [0, 1], at_s = 14, duration_s = 22, max_stall_ms = 300, max_run_ms = 300 }]";
    let cases = [
        ("ramp_s = 8, viewer_count = 240", "udp = 1", HALF_CPU_SHARE),
        ("ramp_s = 8, viewer_count = 240", "udp = 1", stalls),
        ("ramp_s = 8, viewer_count = 140", "udp = 0.1, webtransport = 0.9", HALF_CPU_SHARE),
    ];
    cases.into_par_iter().for_each(|(audience, carriers, contention)| {
        let report = simulate_contended_zone(1, audience, carriers, contention);
        let share = get_playing_share(&report);
        assert!(share >= 0.9, "{share} of the audience plays with {carriers} and {contention}:\n{report}");
        assert!(report.viewers.total.audio.all.delivered_percent >= Some(99.0), "{report}");
        assert_eq!(report.counters["relay"].get("peer_shed"), None, "{report}");
    });
}

#[test]
#[should_panic(expected = "joins are late")]
fn browsers_join_within_3_s_while_their_relays_lose_half_of_their_cpu_time() {
    assert_bound_holds("joins are late", 1..=3, 3000.0, 25_000.0, |seed| {
        let report =
            simulate_contended_zone(seed, "ramp_s = 8, viewer_count = 140", "webtransport = 1", HALF_CPU_SHARE);
        report.viewers.total.join_ms.max.unwrap() as f64
    });
}

/// Asserts the night's bound on the return of 300 listeners, whose audio takes over half of their relays' threads.
fn assert_listeners_return_to_busy_relays(distributor_count: u32, known_max_ms: f64) {
    let text = format!(
        "name = 'restart'\nseed = 1\nduration_s = 22\nsimulator = {{ relay_slowdown = 100 }}
        cluster = {{ relay_count = 3, roster_count = 1, distributor_count = {distributor_count} }}\nmedia.m = {{ audio_kbps = 32 }}
        link.s = {{ loss_percent = 5, rtt_ms = 20 }}\nlink.l = {{ loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }}
        network = {{ backbone = 's', publisher = 's', clients = {{ s = 0.5, l = 0.5 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 8, viewer_count = 300 }}]
        event = [{{ at_s = 12, action = 'kill', target = 'publisher:b', duration_s = 2 }}]"
    );
    assert_bound_holds("the return is slow", 1..=4, 1200.0, known_max_ms, |seed| {
        let report = simulate(&Scenario { seed, ..Scenario::parse(&text).unwrap() }, &FaultConfig::default()).report;
        report.viewers.total.restart_resume_ms.p99.unwrap() as f64
    });
}

#[test]
#[should_panic(expected = "the return is slow")]
fn listeners_of_busy_relays_return_within_1200_ms_of_a_restart() {
    assert_listeners_return_to_busy_relays(1, 3500.0);
}

/// Each of them searches for another relay meanwhile. At idle relays they return within 0.5 s.
#[test]
#[should_panic(expected = "the return is slow")]
fn listeners_of_busy_relays_return_within_1200_ms_of_a_restart_without_distributors() {
    assert_listeners_return_to_busy_relays(0, 7000.0);
}

/// Half of the threads' time holds the audio of about 400 viewers. The others' searches take a part of it.
#[test]
#[should_panic(expected = "the audience collapses")]
fn relays_whose_audio_stops_fitting_keep_nine_tenths_of_the_viewers_that_fit() {
    assert_bound_holds("the audience collapses", 1..=2, 40.0, 380.0, |seed| {
        let report = simulate_contended_zone(seed, "ramp_s = 12, viewer_count = 700", "udp = 1", HALF_CPU_SHARE);
        400.0 - (14..33).map(|time_s| get_playing_count(&report, time_s)).min().unwrap() as f64
    });
}

#[test]
fn rebalancing_loses_no_frame_on_links_with_room_for_one_copy() {
    let count_false_failovers = |(bandwidth_kbps, seed): (u32, u64)| {
        let text = format!(
            "name = 'load'\nseed = {seed}\nduration_s = 24
            cluster = {{ roster_count = 1, relay_count = 4, max_viewers_per_relay = 30 }}
            media.m = {{ audio_kbps = 32, video_kbps = 1200 }}\nlink.l = {{ rtt_ms = 40 }}
            link.v = {{ rtt_ms = 40, bandwidth_kbps = {bandwidth_kbps}, queue_ms = 200 }}
            network = {{ backbone = 'l', publisher = 'l', clients = {{ v = 1 }} }}
            broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, viewer_count = 56 }}]
            event = [{{ at_s = 4, action = 'kill', target = 'relay:random', count = 2, duration_s = 3 }}]"
        );
        let viewers = simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report.viewers;
        assert!(viewers.planned_move_count > 0);
        viewers.false_failover_count
    };
    assert_eq!(count_false_failovers((20_000, 1)), 0);
    let false_failover_count: u64 = [1800, 2000, 2200].into_iter().cycle().zip(1..=6).map(count_false_failovers).sum();
    assert_eq!(false_failover_count, 0, "rebalancing disrupts narrow links");
}
