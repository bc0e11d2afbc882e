//! The return of a viewer's video after a fault of its path.

use blindrelay_testbed::sim::FaultConfig;

use crate::{assert_sweep_passes, simulate_seed};

const TWO_RENDITIONS: &str = "obeys_keyframe_requests = false, \
    renditions = [{ kbps = 100, keyframe_interval_s = 2 }, { kbps = 1200, keyframe_interval_s = 2 }]";

/// Returns how many pictures the viewers of six seeds refuse because they lack the keyframe of that rendition.
fn count_refused_pictures(text: &str) -> u64 {
    let count_refusals = |seed| {
        let counters = serde_json::to_value(simulate_seed(text, seed).counters).unwrap();
        counters["viewer"]["frame_without_keyframe"].as_u64().unwrap_or(0)
    };
    (1..=6).map(count_refusals).sum()
}

/// Returns a scenario of 20 s with one relay. `keys` add the link `bad`, an event and any bounds.
fn create_scenario_text(video_keys: &str, viewer_count: u32, keys: &str) -> String {
    format!(
        "name = 'video'\nseed = 1\nduration_s = 20\ncluster = {{ relay_count = 1, roster_count = 1 }}
        media.m = {{ audio_kbps = 24, {video_keys} }}\nlink.l = {{ loss_percent = 5, rtt_ms = 40 }}
        network = {{ backbone = 'l', publisher = 'l', clients = {{ l = 1 }} }}
        broadcast = [{{ name = 'b', media = 'm', viewer_count = {viewer_count}, ramp_s = 1 }}]\n{keys}"
    )
}

#[test]
#[should_panic(expected = "P5 is missed in part")]
fn video_returns_after_the_round_trip_of_its_relay_was_3_s() {
    let keys = "link.bad = { rtt_ms = 3000 }
        event = [{ at_s = 6, action = 'set_link', target = 'relay:all', link = 'bad', duration_s = 4 }]";
    assert_sweep_passes(&create_scenario_text("video_kbps = 200", 15, keys), &FaultConfig::default());
}

#[test]
#[should_panic(expected = "worst misses.max_wait_ms")]
fn video_returns_within_2_s_after_its_relay_was_narrow() {
    let keys = "link.bad = { rtt_ms = 60, bandwidth_kbps = 200 }
        event = [{ at_s = 5, action = 'set_link', target = 'relay:all', link = 'bad', duration_s = 6 }]
        expect = { 'misses.max_wait_ms' = { max = 2000 } }";
    assert_sweep_passes(&create_scenario_text("video_kbps = 1200", 4, keys), &FaultConfig::default());
}

/// The joiners change to the higher rendition at 4 s, just after their links have failed.
#[test]
#[should_panic(expected = "refusal_count is")]
fn feed_sends_no_pictures_after_their_keyframe_has_expired() {
    let keys = "event = [
            { at_s = 2.1, action = 'join', broadcast = 'b', count = 8 },
            { at_s = 3.98, action = 'partition', target = 'viewer:random', count = 8, duration_s = 1.5 },
        ]";
    let text = create_scenario_text(TWO_RENDITIONS, 0, keys).replace("duration_s = 20", "duration_s = 12");
    let refusal_count = count_refused_pictures(&text);
    assert!(refusal_count <= 100, "refusal_count is {refusal_count}");
}

/// A joiner gets its key from the publisher after 1.5 s, and has tried a second relay by then.
#[test]
#[should_panic(expected = "pictures are refused")]
fn joiner_misses_no_picture_while_all_distributors_are_paused() {
    let keys = "event = [
            { at_s = 3, action = 'pause', target = 'distributor:all', duration_s = 9 },
            { at_s = 3.1, action = 'join', broadcast = 'b', count = 12, duration_s = 2 },
        ]";
    let text = create_scenario_text(TWO_RENDITIONS, 2, keys)
        .replace("relay_count = 1", "relay_count = 3, distributor_count = 3")
        .replace("loss_percent = 5, rtt_ms = 40", "loss_percent = 20, rtt_ms = 80")
        .replace("duration_s = 20", "duration_s = 12");
    assert_eq!(count_refused_pictures(&text), 0, "pictures are refused");
}

/// The queue holds 875 bytes, which is less than a batch of audio with its repair.
#[test]
#[should_panic(expected = "frozen_percents is")]
fn queue_that_is_shorter_than_a_datagram_does_not_lower_the_rate() {
    let text = create_scenario_text("video_kbps = 200", 15, "").replace(
        "clients = { l = 1 } }",
        "clients = { c = 1 } }\nlink.c = { rtt_ms = 150, bandwidth_kbps = 350, queue_ms = 20 }",
    );
    let frozen_percents =
        Vec::from_iter((1..=6).map(|seed| simulate_seed(&text, seed).viewers.total.deliveries.all.frozen_percent));
    assert!(frozen_percents.iter().flatten().sum::<f64>() <= 6.0 * 35.0, "frozen_percents is {frozen_percents:?}");
}
