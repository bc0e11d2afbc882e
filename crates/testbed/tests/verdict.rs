//! The periods that the P5 verdict leaves out, and the clients to which they apply.

use blindrelay_testbed::record::ExemptionReason::{self, *};
use blindrelay_testbed::report::{Report, Status};
use blindrelay_testbed::scenario::{Scenario, ZoneLink};
use blindrelay_testbed::sim::{FaultConfig, simulate};

/// Returns a scenario of 12 s with four viewers and `events`, each of which lasts from 4 to 6 s unless it says otherwise.
fn create_scenario(events: &[&str]) -> Scenario {
    let format_event = |keys: &&str| match keys.contains("at_s") {
        true => format!("{{ {keys} }},"),
        false => format!("{{ at_s = 4, duration_s = 2, {keys} }},"),
    };
    let text = format!(
        "name = 'verdict'\nduration_s = 12\ncluster = {{ relay_count = 3, roster_count = 3 }}\n\
         media.m = {{ audio_kbps = 32 }}\nnetwork.clients = {{ near = 1 }}\n\
         link.near = {{ rtt_ms = 20 }}\nlink.lossy = {{ loss_percent = 21 }}\nlink.slow = {{ rtt_ms = 601 }}\n\
         link.narrow = {{ bandwidth_kbps = 31 }}\nlink.censored = {{ blocked_relay_percent = 100 }}\n\
         link.worst_covered = {{ loss_percent = 20, rtt_ms = 600, bandwidth_kbps = 1000, blocked_relay_percent = 67 }}\n\
         broadcast = [{{ name = 'b', media = 'm', viewer_count = 4 }}]\nevent = [{}]",
        events.iter().map(format_event).collect::<String>()
    );
    Scenario::parse(&text).unwrap()
}

fn create_report(scenario: &Scenario) -> Report {
    simulate(scenario, &FaultConfig::default()).report
}

fn list_exemptions(scenario: &Scenario) -> Vec<(f64, f64, ExemptionReason, u64)> {
    let exemptions = create_report(scenario).exemptions.into_iter();
    exemptions.map(|exemption| (exemption.start_s, exemption.end_s, exemption.reason, exemption.client_count)).collect()
}

#[test]
fn faults_that_leave_a_path_exempt_nobody() {
    for event in [
        "action = 'kill', target = 'relay:random', count = 2",
        "action = 'tamper', target = 'relay:ingest', mode = 'alter', percent = 100, replace = true",
        "action = 'set_link', target = 'relay:ingest', link = 'lossy'",
        "action = 'set_link', target = 'viewer:random', link = 'worst_covered'",
        "action = 'partition', target = 'relay:all', peer = 'relay:all'",
        "action = 'partition', target = 'publisher:b', peer = 'relay:ingest'",
        "action = 'kill', target = 'roster:random'",
    ] {
        assert_eq!(list_exemptions(&create_scenario(&[event])), [], "{event}");
    }
}

#[test]
fn a_fault_exempts_only_its_period_and_the_clients_that_it_cuts_off() {
    for (event, reason, client_count) in [
        ("action = 'pause', target = 'viewer:random'", ClientPaused, 1),
        ("action = 'partition', target = 'viewer:random', one_way = true", NoPath, 1),
        ("action = 'set_link', target = 'viewer:random', link = 'lossy'", NoPath, 1),
        ("action = 'set_link', target = 'viewer:random', link = 'slow'", NoPath, 1),
        ("action = 'set_link', target = 'viewer:random', link = 'censored'", NoPath, 1),
        ("action = 'set_link', target = 'publisher:b', link = 'narrow'", NoPath, 4),
        ("action = 'kill', target = 'relay:all'", NoPath, 4),
        ("action = 'pause', target = 'publisher:b'", SenderStopped, 4),
        ("action = 'kill', target = 'roster:random', count = 2", NoRosterMajority, 4),
    ] {
        assert_eq!(list_exemptions(&create_scenario(&[event])), [(4.0, 6.0, reason, client_count)], "{event}");
    }
}

#[test]
fn a_restarted_roster_node_is_no_voter_until_it_can_recover() {
    let events = [
        "at_s = 2, duration_s = 6, action = 'kill', target = 'roster:random'",
        "action = 'kill', target = 'roster:random', disk = 'empty'",
    ];
    assert_eq!(list_exemptions(&create_scenario(&events)), [(4.0, 8.0, NoRosterMajority, 4)]);
}

#[test]
fn only_the_scenario_can_declare_the_relays_full() {
    let mut scenario = create_scenario(&["action = 'kill', target = 'relay:random', count = 2"]);
    scenario.cluster.max_viewers_per_relay = 3;
    assert_eq!(list_exemptions(&scenario), [(4.0, 6.0, RelaysFull, 4)]);
}

#[test]
fn joins_during_a_readmission_count_in_restart_resume_ms() {
    let events = [
        "action = 'kill', target = 'publisher:b'",
        "at_s = 5, action = 'join', broadcast = 'b', count = 2",
        "at_s = 8.9, action = 'join', broadcast = 'b'",
    ];
    let report = create_report(&create_scenario(&events));
    assert_eq!(report.viewers.total.restart_resume_ms.count, 6);
    assert!(report.exemptions.iter().map(|exemption| exemption.reason).eq([SenderStopped]), "{report}");
}

/// The audio leaves 2 kbit/s of the uplink, so each handshake of 300 bytes takes 1.2 s.
#[test]
fn a_readmission_is_exempt_only_if_its_handshakes_need_the_uplink_for_over_3_s() {
    for (viewer_count, expected_end_s) in [(2, None), (4, Some(10.8))] {
        let mut scenario = create_scenario(&["action = 'kill', target = 'publisher:b'"]);
        scenario.links.get_mut("narrow").unwrap().bandwidth_kbps = 34.0;
        scenario.network.publisher = Some("narrow".to_owned());
        scenario.broadcasts[0].viewer_count = viewer_count;
        let readmission = list_exemptions(&scenario).into_iter().find(|exemption| exemption.2 == Readmission);
        assert_eq!(readmission, expected_end_s.map(|end_s| (6.0, end_s, Readmission, viewer_count.into())));
    }
}

#[test]
fn video_is_exempt_only_while_no_path_carries_it() {
    for (target, expected_exemptions) in [
        ("'relay:random', count = 2", vec![]),
        ("'relay:all'", vec![(4.0, 6.0, NoVideoPath, 4)]),
        ("'viewer:random'", vec![(4.0, 6.0, NoVideoPath, 1)]),
    ] {
        let mut scenario = create_scenario(&[&format!("action = 'set_link', target = {target}, link = 'narrow'")]);
        scenario.links.get_mut("narrow").unwrap().bandwidth_kbps = 200.0;
        scenario.media.get_mut("m").unwrap().video_kbps = 200.0;
        assert_eq!(list_exemptions(&scenario), expected_exemptions, "{target}");
    }
}

#[test]
fn a_run_that_is_exempt_throughout_is_not_judged() {
    let mut scenario = create_scenario(&[]);
    scenario.network.clients = [("lossy".to_owned(), 1.0)].into();
    let report = create_report(&scenario);
    assert_eq!(report.promises[4].status, Status::NotExamined, "{report}");
    assert!(report.to_string().contains("P5 not judged"), "{report}");
}

/// Returns a scenario with `events`, and 332 kbit/s of media on links of `bandwidth_kbps` and `loss_percent`.
fn create_video_scenario(bandwidth_kbps: f64, loss_percent: f64, events: &[&str]) -> Scenario {
    let mut scenario = create_scenario(events);
    let link = scenario.links.get_mut("near").unwrap();
    (link.bandwidth_kbps, link.loss_percent) = (bandwidth_kbps, loss_percent);
    scenario.media.get_mut("m").unwrap().video_kbps = 300.0;
    scenario
}

fn count_clients_without_room_for_repair(scenario: &Scenario) -> u64 {
    list_exemptions(scenario)
        .iter()
        .filter(|exemption| exemption.2 == NoRoomForRepair)
        .map(|exemption| exemption.3)
        .sum()
}

/// The media needs 381 kbit/s with its headers, and 544 with the repair of 20% loss.
#[test]
fn rate_limit_exempts_video_only_without_room_for_its_headers_and_repair() {
    for (bandwidth_kbps, loss_percent, expected_count) in
        [(375.0, 0.0, 4), (385.0, 0.0, 0), (540.0, 20.0, 4), (550.0, 20.0, 0)]
    {
        let scenario = create_video_scenario(bandwidth_kbps, loss_percent, &[]);
        assert_eq!(count_clients_without_room_for_repair(&scenario), expected_count, "{bandwidth_kbps} kbit/s");
    }
}

#[test]
fn rate_limit_exempts_no_video_while_a_relay_fault_lasts() {
    let event = "at_s = 0, duration_s = 12, action = 'partition', target = 'relay:random', peer = 'relay:all'";
    assert_eq!(list_exemptions(&create_video_scenario(630.0, 0.0, &[event])), []);
}

#[test]
fn zone_link_exempts_only_the_video_of_a_zone_without_a_relay() {
    for (events, expected_count) in [(&[][..], 0), (&["action = 'kill', target = 'relay:zone', count = 2"], 2)] {
        let mut scenario = create_video_scenario(0.0, 0.0, events);
        scenario.cluster.zone_count = 2;
        scenario.simulator.zone_link = Some(ZoneLink { bandwidth_kbps: 700.0, datagrams_per_s: 1e6, queue_ms: 200.0 });
        assert_eq!(count_clients_without_room_for_repair(&scenario), expected_count);
    }
}

/// Of the 450 ms of audio that were captured during the pause, the first 150 ms have expired.
#[test]
fn paused_publisher_drops_expired_frames_as_the_sdk_does() {
    let report =
        create_report(&create_scenario(&["at_s = 4, duration_s = 0.45, action = 'pause', target = 'publisher:b'"]));
    let counters = serde_json::to_value(&report.counters).unwrap();
    let drop_count = counters["publisher"]["late_frame_dropped"].as_u64();
    assert!(matches!(drop_count, Some(7 | 8)), "{counters}");
}
