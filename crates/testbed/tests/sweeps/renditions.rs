//! Viewers and calls with the media and the links of `scenarios/layers.toml`.

use blindrelay_testbed::report::{Report, TimelineEntry};
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};
use rayon::prelude::*;

use crate::known_miss::KnownMiss;
use crate::{SEED_COUNT, assert_sweep_passes};

const LAYERS: &str = include_str!("../../../../scenarios/layers.toml");
const CALL: &str = "[calls]\ncount = 1\nmedia = 'ladder'\nvideo_share = 1";
/// Steady time starts this long after the end of an event.
const STEADY_DELAY_S: f64 = 3.0;
const PICTURES_PER_S: f64 = 30.0;
const FRAMES_PER_S: f64 = PICTURES_PER_S + 50.0;

fn get_media_and_links() -> &'static str {
    LAYERS.split_once("[network]").unwrap().0
}

/// Drops the link of one `target` to 300 kbit/s for a while. The seed also sets the length of the drop,
/// and its start within the keyframe interval.
fn simulate_drop(workload: &str, target: &str, links: &[&str], seed: usize) -> Report {
    let media_and_links = get_media_and_links();
    let text = format!(
        "{media_and_links}\n[network]\nbackbone = 'core'\npublisher = 'core'\nclients = {{ {} = 1 }}\n{workload}\n\
         [[event]]\nat_s = {}\naction = 'set_link'\ntarget = '{target}'\nlink = 'thin'\nduration_s = {}",
        links[seed % links.len()],
        12.0 + 0.1 * seed as f64,
        3 + seed,
    );
    simulate(&Scenario { seed: seed as u64, ..Scenario::parse(&text).unwrap() }, &FaultConfig::default()).report
}

fn simulate_drops(workload: &str, target: &str, links: &[&str]) -> Vec<Report> {
    let simulate_seed = |seed: usize| {
        let mut report = simulate_drop(workload, target, links, seed);
        if workload == CALL {
            report.take_rate_limited_miss();
        }
        assert!(report.list_failures().is_empty(), "seed {seed}: {:?}", report.list_failures());
        report
    };
    (0..SEED_COUNT).into_par_iter().map(simulate_seed).collect()
}

/// Returns the seconds from the end of the drop to the top rendition, plus any that it took after the start.
fn compute_return_s(steady_s: f64, top_percent: f64) -> f64 {
    STEADY_DELAY_S + steady_s * (1.0 - top_percent / 100.0)
}

fn sum_seconds(timeline: &[TimelineEntry], get_percent: impl Fn(&TimelineEntry) -> Option<f64>) -> f64 {
    timeline.iter().filter_map(get_percent).sum::<f64>() / 100.0
}

/// Asserts that each limit holds on nine seeds of ten.
#[track_caller]
fn assert_within_limits(results: &[[f64; 2]], limits: [f64; 2]) {
    for (index, limit) in limits.into_iter().enumerate() {
        let failure_count = results.iter().filter(|result| result[index] > limit).count();
        assert!(failure_count <= SEED_COUNT / 10, "the limits are {limits:?}, and the results by seed {results:.1?}");
    }
}

#[test]
fn viewer_freezes_for_2_s_and_gets_the_top_rendition_back_within_8_s() {
    let workload = "[[broadcast]]\nname = 'briefing'\nmedia = 'ladder'\nviewer_count = 1";
    let measure_viewer = |Report { viewers, .. }: &Report| {
        assert_eq!(viewers.total.false_gap_count, 0);
        let steady_s = viewers.total.deliveries.steady.frame_count as f64 / FRAMES_PER_S;
        let frozen_s = sum_seconds(&viewers.timeline, |second| second.delivery.frozen_percent);
        [frozen_s, compute_return_s(steady_s, viewers.total.rendition_percent[&3])]
    };
    let reports = simulate_drops(workload, "viewer:random", &["cable", "dsl"]);
    assert_within_limits(&reports.iter().map(measure_viewer).collect::<Vec<_>>(), [2.0, 8.0]);
}

#[test]
fn call_resumes_its_video_during_the_drop_and_returns_to_the_top_rendition() {
    let measure_call = |Report { calls, .. }: &Report| {
        let steady_s = calls.video.deliveries.steady.frame_count as f64 / (2.0 * PICTURES_PER_S);
        let missing_s = sum_seconds(&calls.video.timeline, |second| Some(100.0 - second.delivery.delivered_percent?));
        [missing_s, compute_return_s(steady_s, calls.rendition_percent[&3])]
    };
    let reports = simulate_drops(CALL, "caller:random", &["cable"]);
    assert_within_limits(&reports.iter().map(measure_call).collect::<Vec<_>>(), [10.0, 12.0]);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn call_has_a_picture_within_3_s_of_a_drop() {
    KnownMiss { max_wait_ms: 9000, max_count: 6 }
        .assert_p5_holds(0..=31, |seed| simulate_drop(CALL, "caller:random", &["cable"], seed as usize));
}

/// The second rendition of a decoded picture would count as undecoded.
#[test]
fn joiners_that_try_a_second_relay_get_one_rendition_from_both() {
    let workload = "[link.jittery]\nloss_percent = 3\nrtt_ms = 40\njitter_ms = 20\n[link.bad]\nloss_percent = 24\nrtt_ms = 20\n\
        [network]\nbackbone = 'core'\npublisher = 'core'\nclients = { jittery = 1 }\n\
        [[broadcast]]\nname = 'briefing'\nmedia = 'ladder'\nviewer_count = 60\nramp_s = 8\n\
        [[event]]\nat_s = 5\naction = 'set_link'\ntarget = 'relay:random'\nlink = 'bad'\nduration_s = 10\n\
        [expect]\n'viewers.all.frozen_percent' = { max = 0.1 }";
    let media_and_links = get_media_and_links().replace("duration_s = 60", "duration_s = 20");
    assert_sweep_passes(&(media_and_links + workload), &FaultConfig::default());
}
