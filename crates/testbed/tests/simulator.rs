//! Fault cases that need the whole system, and the simulator's own guarantees.

mod known_miss;

use std::path::{Path, PathBuf};
use std::time::Duration;

use blindrelay_testbed::report::Report;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate, simulate_random};
use rayon::prelude::*;

use self::known_miss::KnownMiss;

/// A small broadcast with 15% loss on every link.
struct Case {
    duration_s: u32,
    relay_count: u32,
    /// More keys of the broadcast's table.
    audience: &'static str,
    /// Inline tables.
    events: Vec<String>,
    /// The keys of the `[simulator]` table.
    simulator: &'static str,
    fault_config: FaultConfig,
}

impl Case {
    fn new(duration_s: u32, events: &[&str]) -> Self {
        let events = events.iter().map(ToString::to_string).collect();
        Self {
            duration_s,
            relay_count: 3,
            audience: "viewer_count = 8",
            events,
            simulator: "",
            fault_config: FaultConfig::default(),
        }
    }

    fn run_unchecked(&self) -> Report {
        let Self { duration_s, relay_count, audience, simulator, .. } = self;
        let text = format!(
            "name = 'case'\nseed = 1\nduration_s = {duration_s}\n\
             cluster = {{ relay_count = {relay_count}, roster_count = 3 }}\n\
             media.m = {{ audio_kbps = 32, video_kbps = 100 }}\n\
             link.l = {{ loss_percent = 15, rtt_ms = 60, jitter_ms = 10 }}\n\
             network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}\n\
             broadcast = [{{ name = 'b', media = 'm', ramp_s = 1, {audience} }}]\n\
             simulator = {{ {simulator} }}\nevent = [{}]",
            self.events.iter().map(|event| format!("{{ {event} }}")).collect::<Vec<_>>().join(",\n"),
        );
        simulate(&Scenario::parse(&text).unwrap(), &self.fault_config).report
    }

    /// Runs the case, which must keep every promise and end with every viewer playing.
    fn run(&self) -> Report {
        let report = self.run_unchecked();
        assert!(report.is_passed, "{report}");
        assert_audience_plays(&report);
        report
    }
}

fn assert_audience_plays(report: &Report) {
    let last_second = &report.viewers.timeline[report.duration_s as usize - 4];
    assert!(last_second.delivery.delivered_percent >= Some(95.0), "{last_second:?}\n{report}");
}

#[test]
fn one_seed_gives_one_history() {
    let [first, second, other] = [3, 3, 4].map(simulate_random);
    assert!(first == second, "{}\n{}", first.report, second.report);
    assert_ne!(first.history_digest, other.history_digest);
}

#[test]
fn schedules_that_exposed_defects_pass() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/schedules");
    let paths: Vec<_> = directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    let list_failures = |path| {
        let report = simulate(&Scenario::load(path).unwrap(), &FaultConfig::default()).report;
        report.list_failures().into_iter().map(move |failure| (report.seed, failure))
    };
    let failures: Vec<_> = paths.iter().map(PathBuf::as_path).flat_map(list_failures).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[should_panic(expected = "P5 is missed in part")]
fn random_fault_schedules_keep_every_promise_and_recover() {
    let mut reports: Vec<_> = (0..24).into_par_iter().map(|seed| simulate_random(seed).report).collect();
    reports.iter().for_each(|report| _ = KnownMiss { max_wait_ms: 25_000, max_count: 20 }.assert_covers(report));
    let partial_misses: Vec<_> = reports.iter_mut().filter_map(|it| Some((it.seed, it.take_partial_miss()?))).collect();
    for report in reports {
        assert!(report.list_failures().is_empty(), "{report}");
    }
    assert!(partial_misses.is_empty(), "P5 is missed in part: {partial_misses:#?}");
}

/// The seeds from 10^12 on kill, pause, partition and duplicate distributors.
#[test]
fn random_fault_schedules_with_distributors_keep_p1_to_p4() {
    (0..24).into_par_iter().for_each(|index| {
        let report = simulate_random(1_000_000_000_000 + index).report;
        assert!(report.violations.values().all(|count| *count == 0), "{report}");
    });
}

/// The seeds from 3 × 10^12 on also restart publishers during a takeover, and have round trips of up to 2 s.
#[test]
fn random_fault_schedules_with_standbys_and_long_queues_keep_p1_to_p4_and_recover() {
    (0..24).into_par_iter().for_each(|index| {
        let report = simulate_random(3_000_000_000_000 + index).report;
        assert!(report.violations.values().all(|count| *count == 0) && report.errors.is_empty(), "{report}");
    });
}

#[test]
fn joiners_at_every_10_ms_of_a_rotation_play_within_3_seconds() {
    let events = [
        "at_s = 4, action = 'remove', broadcast = 'b'",
        "at_s = 3.5, action = 'join', broadcast = 'b', count = 200, duration_s = 2",
    ];
    let report = Case::new(12, &events).run();
    let joins = report.viewers.total.join_ms;
    assert!(joins.count == 208 && joins.max <= Some(3000), "{report}");
}

#[test]
fn removals_that_overlap_for_a_minute_wait_for_no_other() {
    let audience = "viewer_count = 30, joins_per_s = 12, removals_per_s = 10";
    let report = Case { audience, ..Case::new(64, &[]) }.run();
    let lockouts = report.removal.lockout_ms;
    assert!(lockouts.count > 500 && lockouts.max <= Some(2000) && report.publisher.paused_ms == 0, "{report}");
}

#[test]
fn removal_that_reaches_the_publisher_from_one_roster_node_locks_out() {
    let events = [
        "at_s = 4, action = 'partition', target = 'roster:random', count = 2, peer = 'publisher:b', duration_s = 6",
        "at_s = 4.1, action = 'remove', broadcast = 'b'",
    ];
    let report = Case::new(18, &events).run();
    assert!(report.checks["removed_decrypt"] == 1 && report.publisher.paused_ms > 3000, "{report}");
}

#[test]
fn removals_while_the_tree_grows_cause_no_pause() {
    let mut case = Case::new(14, &["at_s = 3, action = 'join', broadcast = 'b', count = 100, duration_s = 5"]);
    case.events.extend(
        (0..10).map(|index| format!("at_s = {}, action = 'remove', broadcast = 'b'", 3.5 + 0.5 * f64::from(index))),
    );
    let report = case.run();
    assert!(report.checks["removed_decrypt"] == 10 && report.publisher.paused_ms == 0, "{report}");
}

#[test]
fn removed_viewer_is_refused_before_and_after_a_publisher_restart() {
    let events = [
        "at_s = 4, action = 'remove', broadcast = 'b'",
        "at_s = 12, action = 'kill', target = 'publisher:b', duration_s = 1",
    ];
    let report = Case::new(23, &events).run();
    assert_eq!(report.checks["lost_removal"], 3, "expected two rejoins and one roster read\n{report}");
}

#[test]
fn publisher_suspended_for_a_minute_seals_nothing_for_a_removed_viewer() {
    let events = [
        "at_s = 4, action = 'pause', target = 'publisher:b', duration_s = 60",
        "at_s = 4.5, action = 'remove', broadcast = 'b'",
    ];
    let report = Case::new(74, &events).run();
    assert_eq!(report.removal.lockout_ms.max, Some(0), "{report}");
}

#[test]
fn publisher_that_moves_to_another_relay_during_a_removal_locks_out() {
    let events =
        ["at_s = 4, action = 'remove', broadcast = 'b'", "at_s = 4.2, action = 'kill', target = 'relay:ingest'"];
    assert_eq!(Case::new(14, &events).run().checks["removed_decrypt"], 1);
}

#[test]
fn relay_outage_across_two_rotations_causes_no_new_handshake() {
    // The removal puts the next rotations at about 14.3 and 24.3 s. Simulated timers are exact, so the pause makes the
    // second one late, as a real timer is. The first update is then over 10 s old, and no relay has received it.
    let events = [
        "at_s = 4, action = 'remove', broadcast = 'b'",
        "at_s = 13.5, action = 'partition', target = 'publisher:b', peer = 'relay:all', duration_s = 12",
        "at_s = 24, action = 'pause', target = 'publisher:b', duration_s = 0.6",
    ];
    let report = Case::new(35, &events).run();
    assert_eq!(report.counters["viewer"].get("handshake_repeated"), Some(&0), "{report}");
}

#[test]
fn publisher_killed_at_any_point_repeats_no_nonce_although_wall_clocks_step() {
    // Instance number `index` lasts for `index` times 70 ms, which covers its registration and its first generations.
    let mut case = Case::new(
        46,
        &["at_s = 2, action = 'tamper', target = 'relay:all', mode = 'replay', percent = 20, duration_s = 36"],
    );
    let mut at_s = 3.0;
    for index in 1..=28 {
        case.events.push(format!("at_s = {at_s}, action = 'kill', target = 'publisher:b', duration_s = 0.15"));
        at_s += 0.15 + 0.07 * f64::from(index);
    }
    case.simulator = "max_drift_ppm = 200, max_wall_step_s = 86400";
    let report = case.run();
    assert!(report.checks["nonce_reuse"] > 1500, "{report}");
}

#[test]
fn one_of_two_publishers_that_start_together_exits() {
    // The first copy restarts at 5 s, and the second starts at the same instant.
    let mut case = Case::new(16, &["at_s = 4, action = 'kill', target = 'publisher:b', duration_s = 1"]);
    case.fault_config.second_publisher_start = Some(Duration::from_millis(5001));
    let report = case.run_unchecked();
    assert!(matches!(&report.errors[..], [error] if error.contains("the publisher of stream 0 ended")), "{report}");
    assert!(report.violations.values().all(|count| *count == 0), "{report}");
    assert_audience_plays(&report);
}

#[test]
fn frames_that_every_relay_delays_beyond_the_window_are_rejected() {
    let events = [
        "at_s = 3, action = 'tamper', target = 'relay:all', mode = 'delay', percent = 100, replace = true, duration_s = 30",
        "at_s = 5, action = 'join', broadcast = 'b', count = 4",
    ];
    let report = Case::new(44, &events).run();
    let delayed_seconds = &report.viewers.timeline[4..22];
    assert!(delayed_seconds.iter().all(|second| second.delivery.delivered_percent == Some(0.0)), "{report}");
}

#[test]
fn forgeries_under_the_real_frame_key_are_rejected() {
    let event = "at_s = 4, action = 'tamper', target = 'relay:busiest', mode = 'forge', percent = 10, duration_s = 6";
    let report = Case::new(18, &[event]).run();
    assert!(report.counters["relay"]["keyed_forgery"] > 0, "{report}");
}

#[test]
fn a_thousand_relay_switches_deliver_the_source_bytes_once() {
    let mut case = Case { relay_count: 2, audience: "viewer_count = 50", ..Case::new(134, &[]) };
    let create_kill =
        |index| format!("at_s = {}, action = 'kill', target = 'relay:busiest', duration_s = 2", 4 + 5 * index);
    case.events.extend((0..25).map(create_kill));
    let report = case.run();
    let viewers = &report.viewers.total;
    assert!(viewers.resume_ms.count >= 1000 && viewers.deliveries.all.delivered_percent >= Some(99.0), "{report}");
}

#[test]
fn browsers_keep_their_video_through_a_change_of_address() {
    let scenario = Scenario::parse(include_str!("browser-changes-address.toml")).unwrap();
    for seed in 1..=40 {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report;
        assert!(report.is_passed, "seed {seed}: {report}");
    }
}

#[test]
fn browsers_keep_the_promises_through_faults_and_repeat_their_history() {
    let scenario = Scenario::parse(include_str!("../../../scenarios/browsers.toml")).unwrap();
    let run_scenario = || simulate(&scenario, &FaultConfig::default());
    let (first, second) = rayon::join(run_scenario, run_scenario);
    assert!(first.report.is_passed, "{}", first.report);
    assert_audience_plays(&first.report);
    assert_eq!(first, second);
}
