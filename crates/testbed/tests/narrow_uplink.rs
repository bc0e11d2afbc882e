//! Audiences whose challenges or handshakes exceed what the publisher's link carries beside the media.

use blindrelay_testbed::record::WaitKind;
use blindrelay_testbed::report::Status;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};
use rayon::prelude::*;

const CHALLENGE_UPLINK: &str = include_str!("challenge-uplink.toml");

/// Asserts that every promise holds on the seeds from 1 to `seed_count`.
fn assert_audience_plays(text: &str, seed_count: usize) {
    let scenario = Scenario { seed: 1, ..Scenario::parse(text).unwrap() };
    let sweep = Sweep::run(&scenario, seed_count, |scenario| {
        let report = simulate(scenario, &FaultConfig::default()).report;
        let is_held = report.promises.iter().any(|promise| promise.name == "P5" && promise.status == Status::Held);
        assert!(is_held, "P5 does not hold:\n{report}");
        report
    });
    assert!(sweep.is_passed, "{sweep}");
}

#[test]
fn clock_challenges_fit_a_narrow_uplink() {
    assert_audience_plays(CHALLENGE_UPLINK, 40);
}

#[test]
fn audience_behind_a_narrow_uplink_plays_for_ten_minutes() {
    let text = CHALLENGE_UPLINK.replace("duration_s = 60\n", "duration_s = 600\n");
    assert_ne!(text, CHALLENGE_UPLINK);
    assert_audience_plays(&text, 1);
}

/// Asserts that every viewer plays within `max_resume_s` of a restart. The handshakes alone take the link for over 3 s.
fn assert_audience_returns(viewer_count: u32, uplink_kbps: u32, loss_percent: u32, max_resume_s: u32) {
    let duration_s = max_resume_s + 15;
    let text = format!(
        "name = 'restart'\nseed = 1\nduration_s = {duration_s}\ncluster = {{ relay_count = 3, roster_count = 3 }}
        media.speech = {{ audio_kbps = 16 }}
        link.core = {{ loss_percent = 1, rtt_ms = 20 }}\nlink.fiber = {{ rtt_ms = 20 }}\nlink.wide = {{ rtt_ms = 40 }}
        link.narrow = {{ rtt_ms = 40, bandwidth_kbps = {uplink_kbps}, loss_percent = {loss_percent} }}
        network = {{ backbone = 'core', publisher = 'wide', clients = {{ fiber = 1 }} }}
        broadcast = [{{ name = 'news', media = 'speech', viewer_count = {viewer_count}, ramp_s = 4 }}]
        event = [
            {{ at_s = 6, action = 'set_link', target = 'publisher:news', link = 'narrow' }},
            {{ at_s = 8, action = 'kill', target = 'publisher:news', duration_s = 1 }},
        ]"
    );
    (1..=4).into_par_iter().for_each(|seed| {
        let report = simulate(&Scenario { seed, ..Scenario::parse(&text).unwrap() }, &FaultConfig::default()).report;
        let resume_ms = report.viewers.total.restart_resume_ms.max.unwrap();
        assert!(resume_ms as f64 <= f64::from(max_resume_s * 1000), "a viewer waited for {resume_ms} ms:\n{report}");
        let is_safe = report.promises.iter().all(|promise| promise.name == "P5" || promise.status != Status::Violated);
        assert!(is_safe, "{report}");
    });
}

#[test]
fn audience_returns_after_a_restart_on_a_narrow_uplink() {
    assert_audience_returns(500, 150, 0, 150);
}

/// The limit is less than a third of what the return takes if the publisher adds redundancy against its own loss.
#[test]
fn redundancy_does_not_displace_admissions_on_a_narrow_uplink() {
    assert_audience_returns(500, 150, 0, 40);
}

#[test]
fn audience_returns_after_a_restart_on_a_nearly_full_uplink() {
    assert_audience_returns(200, 108, 0, 180);
}

#[test]
fn audience_returns_after_a_restart_on_a_narrow_lossy_uplink() {
    assert_audience_returns(300, 150, 5, 180);
}

/// The audience needs about 7 s to return, and the joiners arrive after 2.5 s of those.
#[test]
fn joiners_do_not_wait_behind_a_returning_audience() {
    let text = "name = 'joiners'\nseed = 1\nduration_s = 17\ncluster = { relay_count = 4, roster_count = 1 }
        media.speech = { audio_kbps = 32 }
        link.home = { loss_percent = 1, rtt_ms = 40 }\nlink.narrow = { rtt_ms = 40, bandwidth_kbps = 500 }
        network = { backbone = 'home', publisher = 'home', clients = { home = 1 } }
        broadcast = [{ name = 'news', media = 'speech', viewer_count = 800, ramp_s = 4 }]
        event = [
            { at_s = 5, action = 'set_link', target = 'publisher:news', link = 'narrow' },
            { at_s = 7, action = 'kill', target = 'publisher:news', duration_s = 1 },
            { at_s = 10.5, action = 'join', broadcast = 'news', count = 10, duration_s = 1 },
        ]";
    (1..=3).into_par_iter().for_each(|seed| {
        let report = simulate(&Scenario { seed, ..Scenario::parse(text).unwrap() }, &FaultConfig::default()).report;
        assert!(report.viewers.total.restart_resume_ms.max > Some(6000), "{report}");
        assert_eq!(report.misses.wait_counts.get(&WaitKind::Join), None, "{report}");
    });
}
