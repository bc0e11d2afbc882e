//! Broadcasts with external key distributors.

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};

use crate::assert_seeds_pass;

/// Asserts that an audio broadcast with the `cluster` keys, the `broadcast` keys and the tables of `rest` passes.
#[track_caller]
fn assert_broadcast_passes(cluster: &str, broadcast: &str, rest: &str) {
    let text = format!(
        "name = 'distributors'\nseed = 1\nduration_s = 26\n\
         cluster = {{ relay_count = 3, roster_count = 3, {cluster} }}\n\
         media.m = {{ audio_kbps = 32, video_kbps = 0 }}\n\
         link.server = {{ loss_percent = 5, rtt_ms = 20, jitter_ms = 2 }}\n\
         link.fringe = {{ loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }}\n\
         network = {{ backbone = 'server', publisher = 'server', clients = {{ server = 0.5, fringe = 0.5 }} }}\n\
         broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, {broadcast} }}]\n{rest}"
    );
    assert_seeds_pass(&Scenario::parse(&text).unwrap(), 10, |scenario| {
        simulate(scenario, &FaultConfig::default()).report
    });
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

#[test]
fn second_instance_of_a_distributor_breaks_no_promise() {
    assert_broadcast_passes(
        "distributor_count = 2",
        "viewer_count = 30, joins_per_s = 2, removals_per_s = 2",
        "simulator.duplicates = [{ distributor = 0, at_s = 6, duration_s = 8 }]\n\
         [expect]\n'viewers.all.delivered_percent' = { min = 99.5 }",
    );
}
