//! Open bugs that the simulator shows. Each test searches many seeds for a miss, so that a change of timing cannot make
//! it pass, and fails if that miss is larger than known. After a fix, remove its `should_panic` and its line in docs/known-issues.md.

mod known_miss;

use blindrelay_testbed::report::{Report, Status};
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate, simulate_random};

use self::known_miss::{KnownMiss, assert_bound_holds};

const SEED_COUNT: u64 = 40;

fn simulate_seed(text: &str, seed: u64) -> Report {
    simulate(&Scenario { seed, ..Scenario::parse(text).unwrap() }, &FaultConfig::default()).report
}

fn simulate_seeds(text: &str) -> impl Iterator<Item = Report> {
    (1..=SEED_COUNT).map(move |seed| simulate_seed(text, seed))
}

fn get_p5_status(report: &Report) -> Status {
    report.promises.iter().find(|promise| promise.name == "P5").unwrap().status
}

fn assert_p5_holds(reports: impl Iterator<Item = Report>) {
    for report in reports {
        assert!(get_p5_status(&report) != Status::Violated, "P5 is violated:\n{report}");
    }
}

#[test]
fn call_leaves_two_altering_relays() {
    assert_p5_holds(simulate_seeds(include_str!("known-issues/altering-call-relays.toml")));
}

#[test]
fn publisher_leaves_two_isolated_relays() {
    assert_p5_holds(simulate_seeds(include_str!("known-issues/isolated-ingest-relays.toml")));
}

#[test]
fn publisher_leaves_two_relays_that_reach_only_each_other() {
    let text = include_str!("known-issues/isolated-ingest-relays.toml").replace("relay:all", "relay:others");
    assert_p5_holds(simulate_seeds(&text));
}

#[test]
fn viewers_find_the_last_relay() {
    assert_p5_holds(simulate_seeds(include_str!("known-issues/most-relays-down.toml")));
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn viewers_resume_after_a_pause_of_their_zone() {
    let text = include_str!("known-issues/paused-zone.toml");
    KnownMiss { max_wait_ms: 20_000, max_count: 340 }.assert_p5_holds(1..=SEED_COUNT, |seed| simulate_seed(text, seed));
}

#[test]
fn browsers_resume_at_a_relay_that_has_just_restarted() {
    assert_p5_holds(simulate_seeds(include_str!("known-issues/relays-die-in-turn.toml")));
}

#[test]
#[should_panic(expected = "5 s after the restart")]
fn browsers_play_soon_after_the_restart_of_a_zone_behind_a_narrow_link() {
    assert_bound_holds("listeners that do not play 5 s after the restart", 1..=SEED_COUNT, 0.0, 50.0, |seed| {
        let second = &simulate_seed(include_str!("known-issues/browsers-of-dead-zone.toml"), seed).viewers.timeline[30];
        (second.viewer_count - second.playing_count) as f64
    });
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn listeners_on_narrow_links_resume_after_a_relay_failure() {
    let text = include_str!("known-issues/narrow-failover.toml");
    KnownMiss { max_wait_ms: 6500, max_count: 12 }.assert_p5_holds(1..=SEED_COUNT, |seed| simulate_seed(text, seed));
}

/// About one seed of 100 fails.
#[test]
#[should_panic(expected = "P5 is violated")]
fn viewers_resume_when_they_fill_the_last_relay_of_their_zone() {
    let text = include_str!("known-issues/full-zone-survivor.toml");
    KnownMiss { max_wait_ms: 7000, max_count: 60 }
        .assert_p5_holds(1..=10 * SEED_COUNT, |seed| simulate_seed(text, seed));
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn viewers_regain_their_video_after_the_ingest_relay_narrows() {
    let text = include_str!("known-issues/narrow-ingest-relay.toml");
    KnownMiss { max_wait_ms: 6000, max_count: 12 }.assert_p5_holds(1..=SEED_COUNT, |seed| simulate_seed(text, seed));
}

#[test]
fn remote_viewers_regain_their_video_after_a_second_of_heavy_loss() {
    assert_p5_holds(simulate_seeds(include_str!("known-issues/false-remote-overflow.toml")));
}

#[test]
#[should_panic(expected = "audio resumes late")]
fn audio_resumes_through_the_narrow_link_of_a_dead_zone() {
    assert_bound_holds("audio resumes late", 1..=SEED_COUNT, 3000.0, 8000.0, |seed| {
        simulate_seed(include_str!("known-issues/dead-zone.toml"), seed).viewers.total.resume_ms.max.unwrap() as f64
    });
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn viewers_on_distant_links_keep_p5() {
    let text = include_str!("../../../scenarios/far-links.toml");
    KnownMiss { max_wait_ms: 6000, max_count: 12 }
        .assert_p5_holds(1..=2 * SEED_COUNT, |seed| simulate_seed(text, seed));
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn every_random_schedule_keeps_p5() {
    KnownMiss { max_wait_ms: 20_000, max_count: 60 }
        .assert_p5_holds(91_000_000..=91_000_999, |seed| simulate_random(seed).report);
}

/// This schedule stalled with wire version 3. Its cause was not fixed, so a change of timing can show it again.
#[test]
fn viewers_resume_after_both_relays_have_forged_bundles() {
    let scenario = Scenario::parse(include_str!("known-issues/random-140001921.toml")).unwrap();
    let failures = simulate(&scenario, &FaultConfig::default()).report.list_failures();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// The publisher restarts behind a hop with a round trip of 600 ms and 20% loss.
#[test]
#[should_panic(expected = "P5 is violated")]
fn audience_returns_after_a_restart_behind_a_distant_lossy_hop() {
    let texts = [include_str!("known-issues/random-7000448.toml"), include_str!("known-issues/random-5202438.toml")];
    let reports = texts.map(|text| simulate(&Scenario::parse(text).unwrap(), &FaultConfig::default()).report);
    for report in &reports {
        assert!(report.list_failures().iter().all(|failure| failure.starts_with("P5")), "{report}");
        // The rest of P5 holds, and the readmission that starts before 5 s ends within the run.
        assert_eq!(report.misses.undecoded_link_count + report.misses.undecoded_viewer_count, 0, "{report}");
        assert!(report.calls.setup_ms.max.max(report.calls.resume_ms.max) <= Some(3000), "{report}");
        let resume_s = report.viewers.total.restart_resume_ms.max.unwrap() as f64 / 1000.0;
        assert!(5.0 + resume_s < report.duration_s, "{report}");
        KnownMiss { max_wait_ms: 18_000, max_count: 34 }.assert_covers(report);
    }
    assert_p5_holds(reports.into_iter());
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn audience_returns_within_3_s_of_a_restart_on_a_narrow_uplink() {
    let text = include_str!("known-issues/restart-on-narrow-uplink.toml");
    KnownMiss { max_wait_ms: 7000, max_count: 400 }.assert_p5_holds(1..=SEED_COUNT, |seed| simulate_seed(text, seed));
}

/// Returns the runs in which 300 listeners return to a publisher that computes `handshake_rate` handshakes a second.
fn simulate_cpu_bound_restarts(handshake_rate: u32) -> impl Iterator<Item = Report> {
    let text = include_str!("known-issues/restart-on-slow-cpu.toml");
    let mut scenario = Scenario::parse(text).unwrap();
    scenario.simulator.publisher_handshakes_per_s = handshake_rate;
    (1..=4).map(move |seed| simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report)
}

#[test]
fn audience_returns_within_3_s_of_a_restart_if_its_handshakes_take_2_s() {
    assert_p5_holds(simulate_cpu_bound_restarts(150));
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn audience_returns_within_3_s_of_a_restart_if_its_handshakes_take_4_s() {
    let reports = Vec::from_iter(simulate_cpu_bound_restarts(75));
    reports.iter().for_each(|report| _ = KnownMiss { max_wait_ms: 6500, max_count: 400 }.assert_covers(report));
    assert_p5_holds(reports.into_iter());
}

#[test]
fn slow_readmission_violates_p5() {
    for report in simulate_seeds(include_str!("known-issues/restart-on-narrow-uplink.toml")) {
        let resume_ms = report.viewers.total.restart_resume_ms.max.unwrap();
        let is_held = get_p5_status(&report) == Status::Held;
        assert!(resume_ms <= 3000 || !is_held, "P5 is reported as held after {resume_ms} ms without a frame");
    }
}

/// A restarted publisher goes live 0.1 s before its standby learns of that, and both have the same live input.
#[test]
fn takeover_from_a_live_publisher_repeats_no_capture() {
    for report in simulate_seeds(include_str!("known-issues/random-3000009200088.toml")).take(12) {
        assert!(report.violations.values().all(|count| *count == 0), "a capture is repeated:\n{report}");
    }
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn video_returns_within_3_s_of_the_start_of_a_brief_cpu_shortage() {
    let text = "name = 'shortage'\nseed = 1\nduration_s = 20\ncluster = { relay_count = 1, roster_count = 1 }
        media.m = { audio_kbps = 32, video_kbps = 1500 }\nlink.c = { rtt_ms = 40, loss_percent = 2 }\nnetwork.clients = { c = 1 }
        broadcast = [{ name = 'b', media = 'm', viewer_count = 40, ramp_s = 3 }]\nsimulator.relay_slowdown = 40
        simulator.cpu_shares = [{ relays = [0], at_s = 8.5, duration_s = 1.8, percent = 2, slice_ms = 2 }]";
    KnownMiss { max_wait_ms: 5500, max_count: 80 }.assert_p5_holds(1..=3, |seed| simulate_seed(text, seed));
}
