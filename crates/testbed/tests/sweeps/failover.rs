//! Failover after faults whose effect depends on an earlier fault or on a second relay.

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::FaultConfig;

use crate::known_miss::{KnownMiss, assert_bound_holds};
use crate::{assert_seeds_meet_bounds, assert_sweep_and_seeds_pass, assert_sweep_passes, simulate_judged};

const ALTER_ALL_FRAMES: &str = "action = 'tamper', mode = 'alter', percent = 100, replace = true";

#[track_caller]
fn assert_viewers_resume(relay_count: u32, events: &str) {
    let text = format!(
        "name = 'failover'\nseed = 1\nduration_s = 22\ncluster = {{ relay_count = {relay_count}, roster_count = 1 }}
        media.m = {{ audio_kbps = 32 }}\nlink.l = {{ loss_percent = 5, rtt_ms = 40 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 8 }}]\nevent = [{events}]
        expect = {{ 'viewers.resume_ms.max' = {{ max = 3000 }} }}"
    );
    assert_sweep_passes(&text, &FaultConfig::default());
}

#[test]
fn publisher_regains_a_standby_after_its_ingest_relay_was_silent() {
    for fault in ["action = 'pause'", "action = 'partition', one_way = true"] {
        let events = format!(
            "{{ at_s = 3, {fault}, target = 'relay:ingest', duration_s = 3 }},
             {{ at_s = 13, {ALTER_ALL_FRAMES}, target = 'relay:ingest', duration_s = 6 }}"
        );
        assert_viewers_resume(2, &events);
    }
}

#[test]
fn rejected_relays_are_retried_early_when_no_other_delivers() {
    let events = format!("{{ at_s = 5, {ALTER_ALL_FRAMES}, target = 'relay:ingest', count = 2, duration_s = 0.4 }}");
    assert_viewers_resume(4, &events);
}

/// The median leaves no room for a probe within the 800 ms of `busy-night-faults.toml`. The tail is that of
/// `relay-faults.toml`.
#[test]
fn relays_fetch_the_backlog_from_a_new_parent_without_probing_the_rate() {
    let text = "name = 'failover'\nseed = 1\nduration_s = 12\ncluster = { relay_count = 6, roster_count = 1 }
        media.m = { audio_kbps = 32, video_kbps = 3000 }\nlink.l = { rtt_ms = 60 }
        network = { backbone = 'l', publisher = 'l', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 12 }]
        event = [{ at_s = 6, action = 'kill', target = 'relay:ingest' }]
        expect = { 'viewers.resume_ms.p50' = { max = 780 }, 'viewers.resume_ms.p99' = { max = 1500 } }";
    assert_sweep_and_seeds_pass(text, &[2], &FaultConfig::default());
}

/// The three round trips and the pings take 190 ms, which leaves no room for the longest send interval.
#[test]
fn viewers_of_a_relay_with_frequent_batches_notice_its_death_early() {
    let text = "name = 'failover'\nseed = 1\nduration_s = 12\ncluster = { relay_count = 2, roster_count = 1 }
        media.m = { audio_kbps = 32 }\nlink.l = { rtt_ms = 40 }\nlink.server = { rtt_ms = 2 }
        network = { backbone = 'server', publisher = 'server', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 12 }]
        event = [{ at_s = 7, action = 'kill', target = 'relay:ingest' }]
        expect = { 'viewers.resume_ms.max' = { max = 340 } }";
    assert_sweep_passes(text, &FaultConfig::default());
}

#[test]
fn a_rolling_restart_leaves_the_load_balanced() {
    let create_event =
        |index| format!("{{ at_s = {}, action = 'drain', target = 'relay:random', duration_s = 1 }},", 3 + 3 * index);
    let text = format!(
        "name = 'failover'\nseed = 1\nduration_s = 28\ncluster = {{ relay_count = 12, roster_count = 1 }}
        media.m = {{ audio_kbps = 32 }}\nlink.l = {{ rtt_ms = 20 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, viewer_count = 480 }}]\nevent = [{}]
        expect = {{ 'relay.max_to_mean_load' = {{ max = 1.3 }} }}",
        (0..8).map(create_event).collect::<String>()
    );
    assert_sweep_and_seeds_pass(&text, &[1], &FaultConfig::default());
}

/// Returns a broadcast with churn on four relays, with an `event` that starts at 5 s and lasts to the end.
fn create_broadcast_text(event: &str, publisher_kbps: u32, expect: &str) -> String {
    format!(
        "name = 'failover'\nseed = 1\nduration_s = 18\ncluster = {{ relay_count = 4, roster_count = 1 }}
        media.m = {{ audio_kbps = 32, video_kbps = 300, keyframe_interval_s = 1.0 }}
        link.l = {{ loss_percent = 5, rtt_ms = 40 }}\nlink.up = {{ rtt_ms = 40, bandwidth_kbps = {publisher_kbps} }}
        network = {{ backbone = 'l', publisher = 'up', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 12, joins_per_s = 2, removals_per_s = 2 }}]
        event = [{{ at_s = 5, duration_s = 12.9, {event} }}]\nexpect = {{ {expect} }}"
    )
}

#[track_caller]
fn assert_broadcast_survives(event: &str, publisher_kbps: u32, expect: &str) {
    assert_sweep_passes(&create_broadcast_text(event, publisher_kbps, expect), &FaultConfig::default());
}

/// A fault that is repaired within P5's 3 s freezes at most that and one keyframe interval of the 17 s.
const SHORT_FREEZE: &str = "'viewers.all.frozen_percent' = { max = 23.5 }";

#[test]
fn ingest_relay_cannot_withhold_keys_or_replies() {
    for mode in ["withhold_keys", "withhold_replies"] {
        let event = format!("action = 'tamper', target = 'relay:ingest', mode = '{mode}', percent = 100");
        assert_broadcast_survives(&event, 0, SHORT_FREEZE);
    }
}

#[test]
fn ingest_relay_cannot_withhold_video() {
    let event = "action = 'tamper', target = 'relay:ingest', mode = 'withhold_video', percent = 100";
    let text = create_broadcast_text(event, 0, SHORT_FREEZE);
    assert_sweep_passes(&text, &FaultConfig::default());
}

/// Without an answer to its challenges, a viewer rejects every frame after about 55 s.
#[track_caller]
fn assert_frames_stay_fresh(relay_count: u32, viewer_count: u32, tamper: &str) {
    let text = format!(
        "name = 'failover'\nseed = 1\nduration_s = 65\ncluster = {{ relay_count = {relay_count}, roster_count = 1 }}
        media.m = {{ audio_kbps = 32 }}\nlink.l = {{ loss_percent = 5, rtt_ms = 40 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 1, viewer_count = {viewer_count} }}]
        event = [{{ at_s = 3, action = 'tamper', percent = 100, {tamper} }}]
        expect = {{ 'viewers.all.delivered_percent' = {{ min = 99.9 }} }}"
    );
    assert_sweep_passes(&text, &FaultConfig::default());
}

#[test]
fn playing_viewers_leave_a_relay_that_withholds_replies() {
    assert_frames_stay_fresh(3, 6, "target = 'relay:busiest', mode = 'withhold_replies'");
}

#[test]
fn relays_leave_an_ingest_relay_whose_replies_their_viewers_reject() {
    assert_frames_stay_fresh(8, 10, "target = 'relay:ingest', mode = 'alter_replies'");
}

#[test]
fn ingest_relay_cannot_withhold_keys_on_an_uplink_with_room_for_one_copy() {
    let event = "action = 'tamper', target = 'relay:ingest', mode = 'withhold_keys', percent = 100";
    assert_broadcast_survives(event, 650, "'viewers.audio.all.delivered_percent' = { min = 99.0 }");
}

#[test]
fn ingest_relay_that_is_cut_from_the_other_relays_stops_no_join() {
    for one_way in [false, true] {
        let event = format!("action = 'partition', target = 'relay:ingest', peer = 'relay:all', one_way = {one_way}");
        assert_broadcast_survives(&event, 0, SHORT_FREEZE);
    }
}

#[test]
fn viewers_find_the_stream_when_no_relay_reaches_another() {
    assert_broadcast_survives("action = 'partition', target = 'relay:all', peer = 'relay:all'", 0, SHORT_FREEZE);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn viewers_leave_a_narrow_site_within_3_s() {
    let text = include_str!("../known-issues/degraded-site.toml");
    KnownMiss { max_wait_ms: 9000, max_count: 12 }.assert_p5_holds(1..=200, |seed| crate::simulate_seed(text, seed));
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn ingest_relay_that_forges_some_replies_delays_no_join() {
    let text = include_str!("../known-issues/forged-replies.toml");
    KnownMiss { max_wait_ms: 14_000, max_count: 20 }.assert_p5_holds(1..=200, |seed| crate::simulate_seed(text, seed));
}

#[test]
fn publisher_does_not_return_to_its_dead_ingest_relay() {
    let text = "name = 'failover'\nseed = 1\nduration_s = 9\ncluster = { relay_count = 3, roster_count = 1 }
        media.m = { audio_kbps = 32 }\nlink.l = { rtt_ms = 10 }\nlink.up = { loss_percent = 5, rtt_ms = 30 }
        network = { backbone = 'l', publisher = 'up', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 9 }]
        event = [{ at_s = 5, action = 'kill', target = 'relay:ingest' }]
        expect = { 'viewers.resume_ms.p50' = { max = 420 } }";
    assert_sweep_passes(text, &FaultConfig::default());
}

#[test]
fn viewer_that_leaves_a_narrow_relay_requests_a_keyframe() {
    let text = "name = 'failover'\nseed = 1\nduration_s = 15\ncluster = { relay_count = 3, roster_count = 1 }
        media.m = { audio_kbps = 32, video_kbps = 1200, keyframe_interval_s = 20 }
        link.l = { rtt_ms = 30 }\nlink.sick = { rtt_ms = 60, bandwidth_kbps = 200 }
        network = { backbone = 'l', publisher = 'l', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 9 }]
        event = [{ at_s = 6, action = 'set_link', target = 'relay:random', link = 'sick' }]";
    assert_sweep_passes(text, &FaultConfig::default());
}

/// One relay loses all others, and the publisher's uplink has room for one copy of the stream.
fn create_isolation_text(relay_count: u32) -> String {
    format!(
        "name = 'isolation'\nseed = 1\nduration_s = 24\ncluster = {{ relay_count = {relay_count}, roster_count = 1 }}
        media.m = {{ audio_kbps = 32, video_kbps = 600, keyframe_interval_s = 2.0 }}
        link.l = {{ rtt_ms = 10 }}\nlink.up = {{ rtt_ms = 10, bandwidth_kbps = 1200 }}
        network = {{ backbone = 'l', publisher = 'up', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 6 }}]
        event = [{{ at_s = 5, action = 'partition', target = 'relay:random', peer = 'relay:all', duration_s = 17 }}]
        expect = {{ 'viewers.all.frozen_percent' = {{ max = 7.5 }} }}"
    )
}

#[test]
fn one_isolated_relay_freezes_no_broadcast_on_an_uplink_with_room_for_one_copy() {
    for relay_count in [3, 6] {
        let seeds = Vec::from_iter(1..=20);
        let create_report = |scenario: &Scenario| simulate_judged(scenario, &FaultConfig::default());
        assert_seeds_meet_bounds(&create_isolation_text(relay_count), &seeds, create_report);
    }
}

/// P5's 3 s are 7.5% of the run.
#[test]
fn one_isolated_relay_freezes_no_broadcast_on_any_seed() {
    crate::assert_no_seed_misses_a_bound(include_str!("isolated-standby.toml"), 1000);
}

#[test]
#[should_panic(expected = "frozen_percent")]
fn two_relays_that_lose_each_other_freeze_no_broadcast_on_an_uplink_with_room_for_one_copy() {
    assert_bound_holds("frozen_percent", 1..=20, 7.5, 50.0, |seed| {
        crate::simulate_seed(&create_isolation_text(2), seed).viewers.total.deliveries.all.frozen_percent.unwrap()
    });
}

/// The relay drops its acknowledgements of key updates from the moment at which a removal needs a new key.
#[test]
fn ingest_relay_that_acknowledges_no_key_update_pauses_no_broadcast() {
    let text = "name = 'failover'\nseed = 1\nduration_s = 12\ncluster = { relay_count = 2, roster_count = 1 }
        media.m = { audio_kbps = 32 }\nlink.l = { rtt_ms = 20 }\nlink.up = { rtt_ms = 400 }
        network = { backbone = 'l', publisher = 'up', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 4 }]
        event = [{ at_s = 5, action = 'remove', broadcast = 'b' }]
        simulator.control_faults = [{ relay = 0, at_s = 4.9, duration_s = 6, drop_percent = 100 }]
        expect = { 'viewers.all.delivered_percent' = { min = 99.0 } }";
    assert_sweep_passes(text, &FaultConfig::default());
}

/// The relay of the other zone starts a viewer at the lowest rendition, while its own still sends the highest.
#[test]
fn viewer_with_two_relays_gets_one_rendition_from_both() {
    let text = "name = 'failover'\nseed = 1\nduration_s = 14
        cluster = { relay_count = 2, roster_count = 1, zone_count = 2 }
        media.m = { audio_kbps = 24, renditions = [{ kbps = 60, keyframe_interval_s = 2 }, { kbps = 200, keyframe_interval_s = 2 }] }
        link.l = { loss_percent = 5, rtt_ms = 40 }
        network = { backbone = 'l', publisher = 'l', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 6, removals_per_s = 0.3, joins_per_s = 0.3 }]
        event = [{ at_s = 4, action = 'tamper', target = 'relay:interior', mode = 'withhold_keys', percent = 100, duration_s = 9 }]
        expect = { 'viewers.all.decoded_percent' = { min = 99.0 } }";
    assert_sweep_passes(text, &FaultConfig::default());
}

/// A resumed viewer refuses every frame from before its pause, and cannot judge later ones before the publisher answers.
#[test]
fn paused_viewer_fetches_no_backlog_and_keeps_the_frames_that_precede_the_answer() {
    let text = "name = 'failover'\nseed = 1\nduration_s = 12
        cluster = { relay_count = 2, roster_count = 1 }
        media.m = { audio_kbps = 24 }
        link.l = { loss_percent = 15, rtt_ms = 150 }
        link.c = { rtt_ms = 20 }
        network = { backbone = 'l', publisher = 'c', clients = { l = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 1, viewer_count = 4 }]
        event = [{ at_s = 3, action = 'pause', target = 'viewer:random', count = 4, duration_s = 5.5 }]
        expect = { 'viewers.all.decoded_percent' = { min = 99.0 } }";
    assert_sweep_passes(text, &FaultConfig::default());
}

/// The next relay's link starts with a probe, during which its idle standby seems to be better.
#[test]
fn publisher_stays_at_the_relay_that_it_probes() {
    let text = include_str!("../known-issues/narrow-ingest-relay.toml")
        .replace("viewer_count = 30", "viewer_count = 1")
        .replace("publisher = \"server\"", "publisher = \"distant\"")
        + "link.distant = { loss_percent = 15, rtt_ms = 200 }";
    let count_failovers = |seed| -> u64 {
        let report = simulate_judged(&Scenario { seed, ..Scenario::parse(&text).unwrap() }, &FaultConfig::default());
        report.counters["publisher"]
            .iter()
            .filter(|(name, _)| name.starts_with("failover_"))
            .map(|(_, count)| count)
            .sum()
    };
    let failover_counts = Vec::from_iter((1..=12).map(count_failovers));
    assert!(failover_counts.iter().filter(|count| **count > 1).count() <= 2, "{failover_counts:?}");
}

#[test]
fn nearby_publisher_leaves_a_narrow_relay_only_once() {
    let text =
        include_str!("../known-issues/narrow-ingest-relay.toml").replace("viewer_count = 30", "viewer_count = 3");
    for seed in 1..=12 {
        let report = simulate_judged(&Scenario { seed, ..Scenario::parse(&text).unwrap() }, &FaultConfig::default());
        assert!(report.counters["publisher"].get("failover_missing_layer").is_none_or(|count| *count <= 1), "{report}");
    }
}
