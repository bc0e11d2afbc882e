//! Failover in the simulator, for faults whose effect depends on an earlier fault or on a second relay.

use blindrelay_testbed::report::Report;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};

const ALTER_ALL_FRAMES: &str = "action = 'tamper', mode = 'alter', percent = 100, replace = true";

fn simulate_events(relay_count: u32, events: &str) -> Report {
    let text = format!(
        "name = 'failover'\nseed = 1\nduration_s = 22\ncluster = {{ relay_count = {relay_count}, roster_count = 1 }}\n\
         media.m = {{ audio_kbps = 32 }}\nlink.l = {{ loss_percent = 5, rtt_ms = 40 }}\n\
         network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}\n\
         broadcast = [{{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 8 }}]\nevent = [{events}]"
    );
    simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report
}

#[track_caller]
fn assert_viewers_resume(report: &Report) {
    assert!(report.is_passed && report.viewers.total.resume_ms.max.is_some_and(|max| max <= 3000), "{report}");
}

#[test]
fn publisher_regains_a_standby_after_its_ingest_relay_was_silent() {
    for fault in ["action = 'pause'", "action = 'partition', one_way = true"] {
        let events = format!(
            "{{ at_s = 3, {fault}, target = 'relay:ingest', duration_s = 3 }},
             {{ at_s = 13, {ALTER_ALL_FRAMES}, target = 'relay:ingest', duration_s = 6 }}"
        );
        assert_viewers_resume(&simulate_events(2, &events));
    }
}

#[test]
fn rejected_relays_are_retried_early_when_no_other_delivers() {
    let events = format!("{{ at_s = 5, {ALTER_ALL_FRAMES}, target = 'relay:ingest', count = 2, duration_s = 0.4 }}");
    assert_viewers_resume(&simulate_events(4, &events));
}

#[test]
fn relays_fetch_the_backlog_from_a_new_parent_without_probing_the_rate() {
    let text = "name = 'failover'\nseed = 2\nduration_s = 12\ncluster = { relay_count = 6, roster_count = 1 }\n\
         media.m = { audio_kbps = 32, video_kbps = 3000 }\nlink.l = { rtt_ms = 60 }\n\
         network = { backbone = 'l', publisher = 'l', clients = { l = 1 } }\n\
         broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 12 }]\n\
         event = [{ at_s = 6, action = 'kill', target = 'relay:ingest' }]";
    let report = simulate(&Scenario::parse(text).unwrap(), &FaultConfig::default()).report;
    assert!(report.viewers.total.resume_ms.p50.unwrap() < 780, "{report}");
}

#[test]
fn a_rolling_restart_leaves_the_load_balanced() {
    let create_event =
        |index| format!("{{ at_s = {}, action = 'drain', target = 'relay:random', duration_s = 1 }},", 3 + 3 * index);
    let text = format!(
        "name = 'failover'\nseed = 1\nduration_s = 28\ncluster = {{ relay_count = 12, roster_count = 1 }}\n\
         media.m = {{ audio_kbps = 32 }}\nlink.l = {{ rtt_ms = 20 }}\n\
         network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}\n\
         broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, viewer_count = 480 }}]\nevent = [{}]",
        (0..8).map(create_event).collect::<String>()
    );
    let report = simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report;
    assert!(report.is_passed && report.relay.max_to_mean_load.unwrap() < 1.3, "{report}");
}
