//! Broadcasts with external key distributors.

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, Sweep, simulate};

use crate::assert_seeds_pass;
use crate::known_miss::assert_bound_holds;

/// Returns an audio broadcast with the `cluster` keys, the `broadcast` keys and the tables of `rest`.
fn create_broadcast(cluster: &str, broadcast: &str, rest: &str) -> Scenario {
    let text = format!(
        "name = 'distributors'\nseed = 1\nduration_s = 26\n\
         cluster = {{ relay_count = 3, roster_count = 3, {cluster} }}\n\
         media.m = {{ audio_kbps = 32, video_kbps = 0 }}\n\
         link.server = {{ loss_percent = 5, rtt_ms = 20, jitter_ms = 2 }}\n\
         link.fringe = {{ loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }}\n\
         network = {{ backbone = 'server', publisher = 'server', clients = {{ server = 0.5, fringe = 0.5 }} }}\n\
         broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, {broadcast} }}]\n{rest}"
    );
    Scenario::parse(&text).unwrap()
}

#[track_caller]
fn assert_broadcast_passes(cluster: &str, broadcast: &str, rest: &str) {
    assert_seeds_pass(&create_broadcast(cluster, broadcast, rest), 10, |scenario| {
        simulate(scenario, &FaultConfig::default()).report
    });
}

/// Asserts the bounds and P1 to P4 of a `scenario` whose overload makes viewers wait longer than P5 allows.
#[track_caller]
fn assert_overload_meets_bounds(scenario: &Scenario, seed_count: usize) {
    let sweep = Sweep::run(scenario, seed_count, |scenario| {
        let report = simulate(scenario, &FaultConfig::default()).report;
        assert!(report.list_violations().iter().all(|violation| violation.starts_with("P5")), "{report}");
        report
    });
    assert!(sweep.bounds.iter().all(|bound| bound.is_met), "{sweep}");
}

/// More than a batch of viewers leave the embedded distributor, so their leaves are evicted while they play.
#[test]
fn viewers_keep_their_relay_when_they_return_from_the_embedded_distributor() {
    assert_broadcast_passes(
        "distributor_count = 1",
        "viewer_count = 80",
        "event = [{ at_s = 4, action = 'kill', target = 'distributor:all', duration_s = 4 }]\n\
         [expect]\n'viewers.false_failover_count' = { max = 0 }\n'viewers.all.delivered_percent' = { min = 99.9 }",
    );
}

/// They are those of QUIC, the session, the link and the hello. The first viewers open the key streams at the relays.
#[test]
fn browser_joins_in_four_round_trips() {
    let text = "name = 'join'\nseed = 1\nduration_s = 10\n\
         cluster = { relay_count = 2, roster_count = 3, distributor_count = 2 }\n\
         media.m = { audio_kbps = 32, video_kbps = 0 }\n\
         link.distant = { rtt_ms = 150 }\n\
         network = { clients = { distant = 1 }, carriers = { webtransport = 1 } }\n\
         broadcast = [{ name = 'b', media = 'm', viewer_count = 60, ramp_s = 5 }]";
    let report = simulate(&Scenario::parse(text).unwrap(), &FaultConfig::default()).report;
    assert!(report.is_passed && report.viewers.total.join_ms.p50.unwrap() < 150 * 9 / 2, "{report}");
}

#[test]
fn mixed_audience_outlasts_a_restart_with_removals() {
    assert_broadcast_passes(
        "distributor_count = 2, old_ticket_percent = 30",
        "viewer_count = 40, joins_per_s = 2, leaves_per_s = 1, removals_per_s = 1",
        "event = [{ at_s = 10, action = 'kill', target = 'publisher:b', duration_s = 1 },\n\
                  { at_s = 10.5, action = 'remove', broadcast = 'b', count = 5 }]\n\
         [expect]\n'viewers.restart_resume_ms.max' = { max = 2000 }",
    );
}

/// Without the distributors' statements, each of the 40 viewers searches. Lost pings still make a few do so.
#[test]
fn viewers_search_for_no_relay_while_the_publisher_is_down() {
    let scenario = create_broadcast(
        "distributor_count = 2",
        "viewer_count = 40",
        "event = [{ at_s = 10, action = 'kill', target = 'publisher:b', duration_s = 6 }]\n\
         [expect]\n'viewers.restart_resume_ms.max' = { max = 1200 }",
    );
    assert_seeds_pass(&scenario, 10, |scenario| {
        let mut report = simulate(scenario, &FaultConfig::default()).report;
        let search_count = report.counters["viewer"].get("stall_search").copied().unwrap_or(0);
        report.errors.extend((search_count > 8).then(|| format!("stall_search = {search_count}")));
        report
    });
}

/// No later batch reveals the loss of the last one in time for its repair. The probe can be lost too, and
/// without it about 36 blocks are.
#[test]
fn lossy_viewers_get_the_last_batch_before_a_pause_of_the_publisher() {
    let format_pause = |at_s| format!("{{ at_s = {at_s}, action = 'pause', target = 'publisher:b', duration_s = 2 }}");
    let events = [6, 12, 18].map(format_pause).join(", ");
    let mut scenario = create_broadcast("distributor_count = 2", "viewer_count = 30", &format!("event = [{events}]"));
    let count_skipped_blocks = |seed| {
        scenario.seed = seed;
        let report = simulate(&scenario, &FaultConfig::default()).report;
        report.counters["viewer"].get("media_block_skipped").copied().unwrap_or(0)
    };
    let skipped_count: u64 = (1..=4).map(count_skipped_blocks).sum();
    assert!(skipped_count <= 4, "{skipped_count} blocks were skipped in 360 pauses of a viewer");
}

#[test]
fn viewers_leave_a_cut_off_relay_during_an_outage_of_the_publisher_or_of_its_offers() {
    for events in [
        "{ at_s = 8, action = 'kill', target = 'publisher:b', duration_s = 4 },
         { at_s = 10, action = 'partition', target = 'relay:random', peer = 'relay:others', duration_s = 10 }",
        "{ at_s = 6, action = 'partition', target = 'publisher:b', peer = 'distributor:all', duration_s = 16 },
         { at_s = 13, action = 'partition', target = 'relay:random', peer = 'relay:others', duration_s = 8 }",
    ] {
        assert_broadcast_passes("distributor_count = 2", "viewer_count = 30", &format!("event = [{events}]"));
    }
}

/// The relay still passes on the key streams' statements, so only their end starts the search.
#[test]
fn viewers_leave_a_relay_that_withholds_the_publishers_return() {
    assert_broadcast_passes(
        "distributor_count = 2",
        "viewer_count = 30",
        "event = [{ at_s = 8, action = 'kill', target = 'publisher:b', duration_s = 4 },\n\
                  { at_s = 10, action = 'tamper', target = 'relay:random', mode = 'delay', \
                    percent = 100, replace = true, duration_s = 10 }]",
    );
}

/// The roster still hears the publisher, so the distributors state no outage.
#[test]
fn viewers_leave_a_withholding_relay_while_the_distributors_lack_the_publisher() {
    assert_broadcast_passes(
        "distributor_count = 2",
        "viewer_count = 30",
        "event = [{ at_s = 6, action = 'partition', target = 'publisher:b', peer = 'distributor:all', duration_s = 16 },\n\
                  { at_s = 13, action = 'tamper', target = 'relay:random', mode = 'delay', \
                    percent = 100, replace = true, duration_s = 8 }]",
    );
}

/// At this rate of joins nearly every batch of clock requests is sent, so a higher one adds nothing.
#[test]
fn eight_distributors_and_their_joiners_take_under_200_kbps_of_the_uplink() {
    let [media_kbps, total_kbps] = [(0, 0), (8, 60)].map(|(distributor_count, change_rate)| {
        let scenario = create_broadcast(
            &format!("distributor_count = {distributor_count}"),
            &format!("viewer_count = 60, joins_per_s = {change_rate}, leaves_per_s = {change_rate}"),
            "",
        );
        simulate(&scenario, &FaultConfig::default()).report.publisher.uplink_kbps.unwrap()
    });
    assert!(total_kbps - media_kbps < 200.0, "{total_kbps} kbit/s against {media_kbps}");
}

#[test]
fn second_instance_of_a_distributor_breaks_no_promise() {
    assert_broadcast_passes(
        "distributor_count = 2",
        "viewer_count = 30, joins_per_s = 2, removals_per_s = 2",
        "simulator.duplicates = [{ distributor = 0, at_s = 6, duration_s = 8 }]\n\
         [expect]\n'viewers.all.delivered_percent' = { min = 99.5 }",
    );
}

/// A third of the viewers need a second session. They once gave it up between two stalls, for up to 152 admissions.
#[test]
fn viewers_of_a_stalling_distributor_handshake_with_another_only_once() {
    assert_broadcast_passes(
        "distributor_count = 3",
        "viewer_count = 40, removals_per_s = 0.3",
        "simulator.stalls = [{ distributors = [0], at_s = 4, duration_s = 18, max_stall_ms = 3000, max_run_ms = 600 }]\n\
         [expect]\n'counters.distributor.admission' = { max = 65 }\n'viewers.false_failover_count' = { max = 0 }",
    );
}

#[test]
fn stalls_of_all_distributors_cost_each_viewer_one_handshake_with_each() {
    assert_broadcast_passes(
        "distributor_count = 3",
        "viewer_count = 40, removals_per_s = 0.3",
        "[[simulator.stalls]]\ndistributors = [0, 1, 2]\nat_s = 4\nduration_s = 18\nmax_stall_ms = 3000\nmax_run_ms = 300\n\
         [expect]\n'counters.distributor.admission' = { max = 120 }\n'viewers.false_failover_count' = { max = 0 }",
    );
}

#[test]
fn viewers_keep_their_distributor_while_all_are_late() {
    assert_broadcast_passes(
        "distributor_count = 3",
        "viewer_count = 40",
        "event = [{ at_s = 5, action = 'pause', target = 'distributor:all', duration_s = 1.2 },\n\
                  { at_s = 12, action = 'pause', target = 'roster:all', duration_s = 1.2 }]\n\
         [expect]\n'counters.distributor.admission' = { max = 45 }",
    );
}

#[test]
fn viewers_keep_their_relay_while_they_wait_for_the_embedded_distributor() {
    let scenario = create_broadcast(
        "distributor_count = 2",
        "viewer_count = 80",
        "event = [{ at_s = 10, action = 'kill', target = 'distributor:all' }]\n\
         simulator.publisher_handshakes_per_s = 20\n\
         [expect]\n'viewers.false_failover_count' = { max = 8 }",
    );
    assert_overload_meets_bounds(&scenario, 4);
}

/// A relay that is short of CPU time lengthens the round trip in the same way. The window of hellos must grow with it.
#[test]
fn crowd_moves_to_a_distributor_whose_round_trip_has_just_grown() {
    let text = "name = 'late'\nseed = 1\nduration_s = 20
        cluster = { relay_count = 3, roster_count = 3, distributor_count = 2 }\nmedia.m = { audio_kbps = 10 }
        link.near = { loss_percent = 1, rtt_ms = 20, jitter_ms = 2 }\nlink.late = { loss_percent = 1, rtt_ms = 300, jitter_ms = 2 }
        network = { backbone = 'near', publisher = 'near', clients = { near = 1 } }
        broadcast = [{ name = 'b', media = 'm', viewer_count = 1000, ramp_s = 5, joins_per_s = 10 }]
        event = [{ at_s = 7, action = 'set_link', target = 'distributor:all', link = 'late' },
            { at_s = 10, action = 'kill', target = 'distributor:random' }]
        [expect]\n'viewers.resume_ms.max' = { max = 5000 }";
    assert_overload_meets_bounds(&Scenario::parse(text).unwrap(), 2);
}

/// The crowd's links carry only the audio, which keeps the run short.
#[test]
fn crowd_at_the_embedded_distributor_freezes_no_video() {
    let text = "name = 'crowd'\nseed = 1\nduration_s = 14\n\
        cluster = { relay_count = 3, roster_count = 5, distributor_count = 2, old_ticket_percent = 90 }\n\
        media.m = { audio_kbps = 32, video_kbps = 400 }\n\
        link.server = { loss_percent = 5, rtt_ms = 20, jitter_ms = 2 }\n\
        link.thin = { rtt_ms = 30, bandwidth_kbps = 150 }\n\
        link.uplink = { loss_percent = 5, rtt_ms = 30, jitter_ms = 5, bandwidth_kbps = 1800 }\n\
        network = { backbone = 'server', publisher = 'uplink', clients = { server = 0.1, thin = 0.9 } }\n\
        broadcast = [{ name = 'b', media = 'm', viewer_count = 60, ramp_s = 1 }]\n\
        event = [{ at_s = 4, action = 'join', broadcast = 'b', count = 700, duration_s = 0.5 }]\n\
        [expect]\n'viewers.by_link.server.all.frozen_percent' = { max = 0.5 }";
    assert_overload_meets_bounds(&Scenario::parse(text).unwrap(), 2);
}

/// Its three round trips outlast the administrator's timeout of 10 s, after which it once started over.
#[test]
fn removal_behind_a_long_queue_is_confirmed() {
    let scenario = create_broadcast(
        "distributor_count = 1",
        "viewer_count = 4",
        "link.slow = { rtt_ms = 3600 }\n\
         event = [{ at_s = 3, action = 'set_link', target = 'roster:all', link = 'slow' },\n\
                  { at_s = 8, action = 'remove', broadcast = 'b' }]\n\
         [expect]\n'removal.confirm_ms.max' = { max = 15000 }",
    );
    assert_overload_meets_bounds(&scenario, 4);
}

/// The outages start at each phase of the 500 ms between two shares, so some distributors release a share that others cannot.
#[test]
fn frames_from_the_start_of_a_long_roster_outage_get_their_key() {
    for (distributor_count, start_ms) in [1, 3].into_iter().flat_map(|n| (5000..5500).step_by(50).map(move |t| (n, t)))
    {
        let at_s = f64::from(start_ms) / 1000.0;
        let scenario = create_broadcast(
            &format!("distributor_count = {distributor_count}"),
            "viewer_count = 4",
            &format!("event = [{{ at_s = {at_s:?}, action = 'partition', target = 'roster:all', duration_s = 9 }}]"),
        );
        assert_no_frame_lacks_its_key(&scenario);
    }
}

/// A known issue: the embedded distributor admits only as fast as the publisher's CPU and uplink allow.
#[test]
#[should_panic(expected = "frames lacked their key")]
fn large_audience_loses_no_frame_when_all_distributors_fail() {
    let scenario = create_broadcast(
        "distributor_count = 2",
        "viewer_count = 80",
        "event = [{ at_s = 10, action = 'kill', target = 'distributor:all' }]\n\
         simulator.publisher_handshakes_per_s = 8",
    );
    crate::known_miss::assert_bound_holds("frames lacked their key", 1..=4, 0.0, 3300.0, |seed| {
        count_frames_without_key(&scenario, seed) as f64
    });
}

#[track_caller]
fn count_frames_without_key(scenario: &Scenario, seed: u64) -> u64 {
    let report = simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report;
    report.counters["viewer"].get("frame_without_key").copied().unwrap_or(0)
}

fn assert_no_frame_lacks_its_key(scenario: &Scenario) {
    for seed in 1..=4 {
        let frame_count = count_frames_without_key(scenario, seed);
        assert_eq!(frame_count, 0, "seed {seed}: {frame_count} frames lacked their key");
    }
}

/// Returns events that raise the round trip of `target` by 200 ms a second from 3 s on, up to `rtt_ms`, and their links.
fn create_growing_queue(target: &str, rtt_ms: u32) -> String {
    let steps = (1..=rtt_ms.div_ceil(200)).map(|index| (index + 2, rtt_ms.min(index * 200)));
    let format_link = |(at_s, rtt_ms)| format!("link.queue{at_s} = {{ rtt_ms = {rtt_ms} }}\n");
    let format_event =
        |(at_s, _)| format!("{{ at_s = {at_s}, action = 'set_link', target = '{target}', link = 'queue{at_s}' }},");
    let (links, events): (String, String) = steps.map(|step| (format_link(step), format_event(step))).unzip();
    format!("{links}event = [{events}]\n")
}

#[test]
fn publisher_behind_a_long_queue_sends_every_frame() {
    for rtt_ms in [1300, 1700] {
        let events = create_growing_queue("publisher:b", rtt_ms);
        assert_broadcast_passes(
            "distributor_count = 2, old_ticket_percent = 30",
            "viewer_count = 10",
            &format!(
                "{events}[expect]\n'publisher.paused_ms' = {{ max = 0 }}\n'viewers.all.delivered_percent' = {{ min = 99.9 }}"
            ),
        );
    }
}

/// A known issue: a generation is stored a round trip after its draw, and expires before the next one is.
#[test]
#[should_panic(expected = "frames are lost")]
fn publisher_with_a_round_trip_of_2100_ms_sends_every_frame() {
    let events = create_growing_queue("publisher:b", 2100);
    let scenario = create_broadcast("distributor_count = 2", "viewer_count = 4", &events);
    assert_bound_holds("frames are lost, in percent", 1..=8, 0.1, 30.0, |seed| {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report;
        100.0 - report.viewers.total.deliveries.all.delivered_percent.unwrap()
    });
}

/// Its roster view stays fresh, but its shares are stored too late to seal all frames.
#[test]
fn standby_replaces_a_publisher_whose_round_trip_leaves_gaps_between_generations() {
    let events = create_growing_queue("publisher:b", 2200);
    let scenario = create_broadcast("distributor_count = 2", "viewer_count = 4, standby = true", &events);
    for seed in 1..=10 {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report;
        let delivery = &report.viewers.timeline[20].delivery;
        assert!(delivery.delivered_percent >= Some(99.0), "seed {seed}: {:?}", delivery.delivered_percent);
    }
}

#[test]
fn viewers_lose_no_frame_behind_slow_distributors() {
    for rtt_ms in [1300, 2000] {
        let events = create_growing_queue("distributor:all", rtt_ms);
        let bounds = "[expect]\n'viewers.all.delivered_percent' = { min = 99.9 }";
        assert_broadcast_passes("distributor_count = 1", "viewer_count = 10", &format!("{events}{bounds}"));
        let events = "event = [{ at_s = 0, action = 'set_link', target = 'distributor:random', link = 'slow' }]";
        assert_broadcast_passes(
            "distributor_count = 2",
            "viewer_count = 10, removals_per_s = 0.1",
            &format!("link.slow = {{ rtt_ms = {rtt_ms} }}\n{events}\n{bounds}"),
        );
    }
}

/// The viewers need the roster to join another distributor, and the publisher seals for 2.5 s without it.
fn assert_keys_outlast_a_roster_outage_during_a_failover(outage_s: u32) {
    assert_keys_outlast_a_roster_outage("", outage_s);
}

fn assert_keys_outlast_a_roster_outage(first_events: &str, outage_s: u32) {
    iterate_roster_outages(first_events, outage_s).for_each(|scenario| assert_no_frame_lacks_its_key(&scenario));
}

const DISTANT_VIEWERS_EVENT: &str =
    "{ at_s = 2.5, action = 'set_link', target = 'viewer:random', count = 6, link = 'distant' },";

/// Iterates over broadcasts whose roster fails for `outage_s` at each phase of a distributor's failover.
fn iterate_roster_outages(first_events: &str, outage_s: u32) -> impl Iterator<Item = Scenario> {
    (5600..7400).step_by(200).map(move |start_ms| {
        let at_s = f64::from(start_ms) / 1000.0;
        let events = format!(
            "link.distant = {{ rtt_ms = 600 }}\n\
             event = [{first_events}{{ at_s = 5, action = 'kill', target = 'distributor:random' }},\n\
                      {{ at_s = {at_s:?}, action = 'partition', target = 'roster:all', duration_s = {outage_s} }}]"
        );
        create_broadcast("distributor_count = 2", "viewer_count = 6", &events)
    })
}

#[test]
fn frames_get_their_key_after_a_short_roster_outage_during_a_failover() {
    assert_keys_outlast_a_roster_outage_during_a_failover(7);
}

/// The frames would be stale before any distributor can admit their viewers, so the publisher must not seal them.
#[test]
fn frames_get_their_key_after_a_long_roster_outage_during_a_failover() {
    assert_keys_outlast_a_roster_outage_during_a_failover(13);
}

/// A known issue: the publisher must seal again before these viewers have their next admission.
#[test]
#[should_panic(expected = "frames lacked their key")]
fn frames_of_distant_viewers_get_their_key_after_a_long_roster_outage_during_a_failover() {
    assert_keys_outlast_a_roster_outage(DISTANT_VIEWERS_EVENT, 13);
}

#[test]
fn publisher_confirms_no_frame_whose_key_distant_viewers_lack() {
    let mut total_count = 0;
    for (scenario, seed) in iterate_roster_outages(DISTANT_VIEWERS_EVENT, 13).flat_map(|it| [(it.clone(), 1), (it, 2)])
    {
        let report = simulate(&Scenario { seed, ..scenario }, &FaultConfig::default()).report;
        let lost_count = report.counters["viewer"].get("frame_without_key").copied().unwrap_or(0);
        let unconfirmed_count = report.counters["publisher"].get("frame_key_undistributed").copied().unwrap_or(0);
        assert!(lost_count <= 6 * unconfirmed_count, "seed {seed}: {lost_count} lost, {unconfirmed_count} unconfirmed");
        total_count += lost_count;
    }
    assert!(total_count > 0, "no viewer has lacked a key");
}

#[test]
fn death_of_a_distributor_pauses_only_a_very_distant_publisher_and_leaves_no_frame_unconfirmed() {
    for (rtt_ms, duration_s, max_pause_ms) in [(20, 1, 0), (600, 20, 0), (1000, 20, 0), (1500, 20, 1100)] {
        let events = create_growing_queue("publisher:b", rtt_ms).replace(
            "},]",
            &format!("}}, {{ at_s = 15, action = 'kill', target = 'distributor:random', duration_s = {duration_s} }}]"),
        );
        let bounds = format!("[expect]\n'publisher.paused_ms' = {{ max = {max_pause_ms} }}");
        let scenario = create_broadcast("distributor_count = 2", "viewer_count = 4", &format!("{events}{bounds}"));
        assert_seeds_pass(&scenario, 4, |scenario| {
            let report = simulate(scenario, &FaultConfig::default()).report;
            assert_eq!(report.counters["publisher"].get("frame_key_undistributed"), None);
            report
        });
    }
}

/// The restarted publisher is so distant that it reserves the number under which the standby goes live.
#[test]
fn viewers_play_after_a_restart_during_the_takeover_of_a_standby() {
    for duration_s in [0.1, 0.2] {
        assert_broadcast_passes(
            "distributor_count = 2",
            "viewer_count = 4, standby = true",
            &format!(
                "simulator.is_restart_immediate = true\nlink.distant = {{ rtt_ms = 300 }}\n\
                 event = [{{ at_s = 0, action = 'set_link', target = 'publisher:b', link = 'distant' }},\n\
                          {{ at_s = 3.5, action = 'kill', target = 'publisher:b', duration_s = {duration_s} }}]"
            ),
        );
    }
}

#[test]
fn standby_waits_for_a_relay_whose_round_trip_exceeds_2_s() {
    let events = create_growing_queue("relay:all", 2100)
        .replace("},]", "}, { at_s = 15, action = 'kill', target = 'publisher:b' }]");
    let mut scenario = create_broadcast("distributor_count = 0", "viewer_count = 3, standby = true", &events);
    (scenario.cluster.relay_count, scenario.duration_s) = (1, 40.0);
    for seed in 1..=4 {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, &FaultConfig::default()).report;
        let delivery = &report.viewers.timeline[32].delivery;
        assert!(delivery.delivered_percent >= Some(99.0), "seed {seed}: {:?}", delivery.delivered_percent);
    }
}
