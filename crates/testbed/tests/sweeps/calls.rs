//! Calls on the links of the busy night, while relays and parties fail.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{Bottleneck, BottleneckScope, FaultConfig, Sweep, simulate};

use crate::known_miss::KnownMiss;
use crate::{SEED_COUNT, assert_sweep_passes, simulate_judged};

/// Returns a scenario of `call_count` calls. `link_keys` apply to the mobile link, and `tail` is appended.
fn create_scenario(relay_count: u32, call_count: u32, link_keys: &str, tail: &str) -> String {
    format!(
        "name = 'calls'\nseed = 1\nduration_s = 16\ncluster = {{ relay_count = {relay_count}, roster_count = 1 }}
        media.call = {{ audio_kbps = 32, video_kbps = 600 }}
        link.server = {{ loss_percent = 5, rtt_ms = 20, jitter_ms = 2 }}
        link.home = {{ loss_percent = 5, rtt_ms = 30, jitter_ms = 5 }}
        link.mobile = {{ loss_percent = 15, rtt_ms = 60, jitter_ms = 10 {link_keys} }}
        link.fringe = {{ loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }}
        network = {{ backbone = 'server', publisher = 'server', clients = {{ home = 0.4, mobile = 0.4, fringe = 0.2 }} }}
        calls = {{ count = {call_count}, media = 'call', video_share = 0.5, ramp_s = 2, mean_duration_s = 100000 }}
        {tail}"
    )
}

#[test]
fn calls_resume_within_800_ms_after_a_sixth_of_the_relays_die() {
    let tail = "event = [{ at_s = 6, action = 'kill', target = 'relay:random', count = 2 }]
        expect = { 'calls.resume_ms.p99' = { max = 800 } }";
    assert_sweep_passes(&create_scenario(12, 30, "", tail), &FaultConfig::default());
}

#[test]
fn audio_through_a_busy_relay_arrives_within_250_ms() {
    let tail = "simulator = { relay_slowdown = 50 }
        expect = { 'calls.audio.steady.delay_ms.p99' = { max = 250 } }";
    let text = create_scenario(1, 30, "", tail).replace("ramp_s = 2", "ramp_s = 6");
    crate::assert_seeds_meet_bounds(&text, &[1, 2], |scenario| simulate_judged(scenario, &FaultConfig::default()));
}

/// The one call is in the zone of relay 0, so relay 1 is only its standby.
#[test]
fn call_passes_through_the_zone_of_its_reporter() {
    let text = create_scenario(2, 1, "", "").replace("roster_count = 1", "roster_count = 1, zone_count = 2");
    for seed in 0..SEED_COUNT as u64 {
        let scenario = Scenario { seed, ..Scenario::parse(&text).unwrap() };
        let [near_byte_count, far_byte_count] = [0, 1].map(|relay_index| {
            let bottleneck = Some(Bottleneck {
                scope: BottleneckScope::RelayUplink(relay_index),
                period: Duration::ZERO..Duration::ZERO,
                datagrams_per_s: f64::INFINITY,
                bytes_per_s: f64::INFINITY,
                max_queue_delay: Duration::ZERO,
            });
            let simulation = simulate(&scenario, &FaultConfig { bottleneck, ..FaultConfig::default() });
            simulation.offered_loads.iter().map(|load| load.byte_count).sum::<u64>()
        });
        assert!(near_byte_count > 5 * far_byte_count, "seed {seed}: {near_byte_count} and {far_byte_count} bytes");
    }
}

#[test]
fn calls_connect_and_resume_when_one_network_blocks_four_of_six_relays() {
    let tail = "event = [{ at_s = 8, action = 'set_link', target = 'caller:random', count = 6, link = 'mobile' }]
        expect = { 'calls.setup_ms.max' = { max = 3000 } }";
    assert_sweep_passes(&create_scenario(6, 12, ", blocked_relay_percent = 67", tail), &FaultConfig::default());
}

/// Gives one relay's links the profile `link_keys` at 3 s, and bounds the calls' second that begins 4 s later.
#[track_caller]
fn assert_calls_recover(link_keys: &str) {
    let tail = format!(
        "link.sick = {{ {link_keys} }}
        event = [{{ at_s = 3, action = 'set_link', target = 'relay:random', link = 'sick' }}]
        [expect]\n'calls.audio.timeline.7.delivered_percent' = {{ min = 99 }}
        'calls.video.timeline.7.frozen_percent' = {{ max = 3 }}"
    );
    assert_sweep_passes(&create_scenario(6, 18, "", &tail), &FaultConfig::default());
}

#[test]
fn calls_leave_a_lossy_slow_or_narrow_relay_within_4_seconds() {
    for link_keys in ["loss_percent = 50, rtt_ms = 60", "rtt_ms = 3000", "rtt_ms = 60, bandwidth_kbps = 400"] {
        assert_calls_recover(link_keys);
    }
}

/// Bounds the whole run, in which the link of a relay changes to `keys`. The video is asserted last.
fn assert_calls_leave_relay(keys: &str, first_seed_offset: u64) {
    let tail = format!(
        "link.sick = {{ {keys} }}
        event = [{{ at_s = 5, action = 'set_link', target = 'relay:random', link = 'sick' }}]
        expect = {{ 'calls.audio.all.delivered_percent' = {{ min = 99 }}, 'calls.video.all.frozen_percent' = {{ max = 3 }} }}"
    );
    let mut scenario = Scenario::parse(&create_scenario(6, 18, "", &tail)).unwrap();
    scenario.seed += first_seed_offset;
    let late_video_count = AtomicUsize::new(0);
    let sweep = Sweep::run(&scenario, SEED_COUNT, |scenario| {
        let mut report = simulate_judged(scenario, &FaultConfig::default());
        KnownMiss { max_wait_ms: 8000, max_count: 8 }.assert_covers(&report);
        late_video_count.fetch_add(report.take_partial_miss().iter().len(), Ordering::Relaxed);
        report
    });
    let [audio, video] = &sweep.bounds[..] else { panic!("{sweep}") };
    assert!(sweep.violations.is_empty() && audio.is_met, "{sweep}");
    let count = late_video_count.into_inner();
    assert!(video.is_met && count == 0, "the video freezes too long, on {count} seeds for over 3 s:\n{sweep}");
}

#[test]
fn calls_leave_a_relay_that_is_lossy() {
    assert_calls_leave_relay("loss_percent = 50, rtt_ms = 60", 0);
}

#[test]
fn calls_leave_a_relay_that_is_slow() {
    assert_calls_leave_relay("rtt_ms = 3000", 0);
}

#[test]
#[should_panic(expected = "the video freezes too long")]
fn calls_leave_a_relay_that_is_narrow() {
    // About one seed of 20 shows the fault, so the search goes on until one does.
    for first_seed_offset in (0..crate::MAX_SEARCHED_SEED_COUNT).step_by(SEED_COUNT) {
        assert_calls_leave_relay("rtt_ms = 60, bandwidth_kbps = 400", first_seed_offset);
    }
}

/// With two relays, the standby of the second fault is the relay of the first.
fn create_successive_narrowing() -> Scenario {
    let tail = "link.sick = { rtt_ms = 60, bandwidth_kbps = 400 }
        event = [{ at_s = 3, action = 'set_link', target = 'relay:busiest', link = 'sick', duration_s = 4 },
            { at_s = 20, action = 'set_link', target = 'relay:busiest', link = 'sick' }]";
    let text = create_scenario(2, 4, "", tail).replace("duration_s = 16", "duration_s = 28");
    Scenario::parse(&text.replace("video_share = 0.5", "video_share = 1")).unwrap()
}

/// A tenth of the seeds still has a late picture. A stale rate estimate of the standby makes that seven tenths.
#[test]
fn calls_leave_a_narrow_relay_for_one_that_was_narrow_before() {
    let scenario = create_successive_narrowing();
    let sweep = Sweep::run(&scenario, 40, |scenario| simulate_judged(scenario, &FaultConfig::default()));
    assert!(sweep.violations.iter().all(|(_, violation)| violation.starts_with("P5")), "{sweep}");
    assert!(sweep.violations.len() <= 11, "{sweep}");
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn calls_keep_p5_when_two_relays_narrow_in_turn() {
    let scenario = create_successive_narrowing();
    KnownMiss { max_wait_ms: 12_000, max_count: 8 }.assert_p5_holds(1..=crate::MAX_SEARCHED_SEED_COUNT, |seed| {
        simulate_judged(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default())
    });
}

/// Some parties cannot reach one relay, so their standby is not their peer's.
#[test]
fn calls_leave_a_narrow_relay_although_their_parties_have_different_standbys() {
    let text = "name = 'calls'\nseed = 1\nduration_s = 15\ncluster = { relay_count = 4, roster_count = 1 }
        media.call = { audio_kbps = 32, video_kbps = 600 }
        link.l = { rtt_ms = 30 }\nlink.blocked = { rtt_ms = 30, blocked_relay_percent = 25 }
        link.sick = { rtt_ms = 60, bandwidth_kbps = 400 }
        network = { backbone = 'l', publisher = 'l', clients = { l = 1, blocked = 1 } }
        calls = { count = 8, media = 'call', video_share = 1, ramp_s = 1 }
        event = [{ at_s = 6, action = 'set_link', target = 'relay:random', link = 'sick' }]";
    assert_sweep_passes(text, &FaultConfig::default());
}

/// Forging costs a real relay so much CPU time that its links seem narrow at first. It still forwards probes afterwards.
#[test]
fn calls_leave_an_altering_relay_at_once_and_do_not_return() {
    let tail = "link.sick = { rtt_ms = 20, bandwidth_kbps = 400 }
        event = [{ at_s = 5, action = 'tamper', target = 'relay:zone', mode = 'alter', percent = 100, replace = true },
            { at_s = 5, action = 'set_link', target = 'relay:zone', link = 'sick', duration_s = 1.5 }]";
    let text = create_scenario(3, 12, "", tail).replace("roster_count = 1", "roster_count = 1, zone_count = 3");
    assert_sweep_passes(&text.replace("video_share = 0.5", "video_share = 1"), &FaultConfig::default());
}

#[test]
fn calls_resume_when_a_relay_stops_hearing_their_parties() {
    let tail = "event = [{ at_s = 6, action = 'partition', target = 'caller:random', count = 12, peer = 'relay:random', one_way = true }]";
    assert_sweep_passes(&create_scenario(4, 6, "", tail), &FaultConfig::default());
}

#[test]
fn calls_resume_after_a_party_crashes_or_is_suspended() {
    for action in ["action = 'kill', duration_s = 0.1", "action = 'pause', duration_s = 4"] {
        let tail = format!("event = [{{ at_s = 6, {action}, target = 'caller:random', count = 4 }}]");
        assert_sweep_passes(&create_scenario(4, 6, "", &tail), &FaultConfig::default());
    }
}

const BARELY_SUFFICIENT_LINKS: &str = "name = 'narrow'
        seed = 1
        duration_s = 9
        cluster = { relay_count = 2, roster_count = 1 }
        media.m = { audio_kbps = 24, video_kbps = 200 }
        link.server = { rtt_ms = 20 }
        link.a = { loss_percent = 20, rtt_ms = 20, bandwidth_kbps = 350, queue_ms = 2000 }
        link.b = { loss_percent = 15, rtt_ms = 150, bandwidth_kbps = 350, queue = 'codel' }
        link.c = { rtt_ms = 150, jitter_ms = 10, bandwidth_kbps = 330 }
        network = { backbone = 'server', publisher = 'server', clients = { a = 1, b = 1, c = 1 } }
        calls = { count = 6, media = 'm', video_share = 1, ramp_s = 1 }";

#[test]
fn calls_show_a_first_picture_on_links_that_barely_carry_the_video() {
    let scenario = Scenario::parse(BARELY_SUFFICIENT_LINKS).unwrap();
    crate::assert_seeds_pass(&scenario, SEED_COUNT, crate::simulate_without_rate_limited_miss);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn calls_keep_their_picture_on_links_that_barely_carry_the_video() {
    KnownMiss { max_wait_ms: 7500, max_count: 4 }
        .assert_p5_holds(1..=200, |seed| crate::simulate_seed(BARELY_SUFFICIENT_LINKS, seed));
}
