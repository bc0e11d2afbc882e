//! A zone that loses most or all of its relays.

use blindrelay_testbed::report::Report;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};
use rayon::prelude::*;

use crate::known_miss::{KnownMiss, assert_bound_holds};
use crate::{assert_sweep_passes, simulate_seed};

/// The video of the zone's 100 viewers takes about 90% of the last relay's thread, and the encoder grants no early keyframe.
const LAST_RELAY: &str = "name = 'zone'\nseed = 1\nduration_s = 17\ncluster = { relay_count = 6, roster_count = 1, zone_count = 2 }
    simulator = { relay_slowdown = 32, zone_link = { bandwidth_kbps = 25000, datagrams_per_s = 100000, queue_ms = 200 } }
    media.m = { audio_kbps = 32, video_kbps = 1200, obeys_keyframe_requests = false }
    link.s = { loss_percent = 5, rtt_ms = 20 }\nlink.l = { loss_percent = 20, rtt_ms = 80, jitter_ms = 10 }
    network = { backbone = 's', publisher = 's', clients = { s = 0.5, l = 0.5 }, carriers = { webtransport = 1 } }
    broadcast = [{ name = 'b', media = 'm', ramp_s = 6, viewer_count = 200 }]
    event = [{ at_s = 9.3, action = 'kill', target = 'relay:zone', count = 2 }]";

fn simulate_seeds(text: &str, seed_count: u64) -> Vec<Report> {
    let simulate_seed = |seed| simulate(&Scenario { seed, ..Scenario::parse(text).unwrap() }, &FaultConfig::default());
    (1..=seed_count).into_par_iter().map(|seed| simulate_seed(seed).report).collect()
}

/// The zone's link carries the audio of half of its 50 listeners, and their search for relays must not keep it full.
#[test]
fn nine_of_ten_browsers_play_10_s_after_the_restart_of_their_zone() {
    let text =
        "name = 'zone'\nseed = 1\nduration_s = 39\ncluster = { relay_count = 15, roster_count = 1, zone_count = 5 }
        simulator = { zone_link = { bandwidth_kbps = 2200, datagrams_per_s = 1000000, queue_ms = 200 } }
        media.m = { audio_kbps = 32 }
        link.s = { loss_percent = 5, rtt_ms = 20 }\nlink.l = { loss_percent = 15, rtt_ms = 60, jitter_ms = 10 }
        network = { backbone = 's', publisher = 's', clients = { l = 1 }, carriers = { webtransport = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 5, viewer_count = 250 }]
        event = [{ at_s = 10, action = 'kill', target = 'relay:zone', count = 3, duration_s = 15 }]";
    for report in simulate_seeds(text, 2) {
        let second = &report.viewers.timeline[35];
        assert!(second.viewer_count - second.playing_count <= 5, "{} play:\n{report}", second.playing_count);
    }
}

/// The viewers take about 80% of the last thread. Its resumptions need no handshake, and it withholds nobody's video.
#[test]
fn last_relay_resumes_half_of_a_crowd_within_720_ms() {
    let text = "name = 'zone'\nseed = 1\nduration_s = 20\ncluster = { relay_count = 2, roster_count = 1 }
        simulator = { relay_slowdown = 24 }\nmedia.m = { audio_kbps = 32, video_kbps = 1200 }
        link.s = { loss_percent = 5, rtt_ms = 20 }\nlink.l = { loss_percent = 15, rtt_ms = 60, jitter_ms = 10 }
        network = { backbone = 's', publisher = 's', clients = { s = 0.4, l = 0.6 }, carriers = { webtransport = 1 } }
        broadcast = [{ name = 'b', media = 'm', ramp_s = 5, viewer_count = 130 }]
        event = [{ at_s = 13, action = 'kill', target = 'relay:busiest' }]";
    for report in simulate_seeds(text, 4) {
        let viewers = &report.viewers.total;
        assert!(report.is_passed && viewers.resume_ms.p50.is_some_and(|resume_ms| resume_ms <= 720), "{report}");
        assert!(report.viewers.timeline[17].delivery.frozen_percent <= Some(1.0), "{report}");
    }
}

#[test]
fn audio_resumes_within_2500_ms_at_the_last_relay_of_a_zone() {
    for report in simulate_seeds(LAST_RELAY, 4) {
        assert!(report.viewers.total.resume_ms.max.is_some_and(|resume_ms| resume_ms <= 2500), "{report}");
    }
}

/// About one seed of 40 fails.
#[test]
#[should_panic(expected = "video resumes late")]
fn video_resumes_within_3_s_at_the_last_relay_of_a_zone() {
    assert_bound_holds("video resumes late", 1..=400, 3000.0, 14_000.0, |seed| {
        simulate_seed(LAST_RELAY, seed).viewers.total.video_resume_ms.max.unwrap() as f64
    });
}

/// A keyframe follows this failure after 0.2 s, so the crowd needs it and everything since.
#[test]
#[should_panic(expected = "P5 is violated")]
fn no_viewer_lacks_video_for_3_s_if_a_keyframe_follows_the_failure() {
    let text = LAST_RELAY.replace("at_s = 9.3", "at_s = 9.8");
    KnownMiss { max_wait_ms: 9000, max_count: 60 }.assert_p5_holds(1..=40, |seed| simulate_seed(&text, seed));
}

/// The relays return at 12 s. Until then the zone's link carries no video, so each viewer's trial at home starts without it.
#[test]
fn viewers_without_video_return_to_their_restarted_zone() {
    let text = include_str!("../known-issues/dead-zone.toml").replace("duration_s = 18", "duration_s = 24");
    for report in simulate_seeds(&text, 2) {
        assert!(report.viewers.timeline[20].delivery.frozen_percent <= Some(1.0), "{report}");
    }
}

/// The backlog of each resumption queues at the viewer's own link, and nothing limits the link between the zones.
#[test]
fn queues_of_their_own_links_do_not_cost_remote_viewers_their_video() {
    let text =
        "name = 'zone'\nseed = 1\nduration_s = 11\ncluster = { relay_count = 2, roster_count = 1, zone_count = 2 }
        media.m = { audio_kbps = 24, video_kbps = 1200 }
        link.s = { rtt_ms = 20 }\nlink.l = { rtt_ms = 20, loss_percent = 10, bandwidth_kbps = 2400 }
        network = { backbone = 's', publisher = 's', clients = { l = 1 } }
        broadcast = [{ name = 'news', media = 'm', ramp_s = 1, viewer_count = 9 }]
        event = [{ at_s = 3.6, action = 'kill', target = 'relay:interior' }]";
    assert_sweep_passes(text, &FaultConfig::default());
}
