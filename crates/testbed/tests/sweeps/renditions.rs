//! One viewer of `scenarios/layers.toml` whose link drops to 300 kbit/s and recovers.

use blindrelay_testbed::report::ViewersReport;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};
use rayon::prelude::*;

use crate::SEED_COUNT;

const LAYERS: &str = include_str!("../../../../scenarios/layers.toml");
/// Steady time starts this long after the end of an event.
const STEADY_DELAY_S: f64 = 3.0;
const FRAMES_PER_S: f64 = 80.0;

/// The seed also sets the link, the length of the drop, and its start within the keyframe interval.
fn simulate_drop(seed: usize) -> ViewersReport {
    let (media_and_links, _) = LAYERS.split_once("[network]").unwrap();
    let text = format!(
        "{media_and_links}\n[network]\nbackbone = 'core'\npublisher = 'core'\nclients = {{ {} = 1 }}\n\
         [[broadcast]]\nname = 'briefing'\nmedia = 'ladder'\nviewer_count = 1\n\
         [[event]]\nat_s = {}\naction = 'set_link'\ntarget = 'viewer:random'\nlink = 'thin'\nduration_s = {}",
        ["cable", "dsl"][seed % 2],
        12.0 + 0.1 * seed as f64,
        3 + seed,
    );
    let scenario = Scenario { seed: seed as u64, ..Scenario::parse(&text).unwrap() };
    let report = simulate(&scenario, &FaultConfig::default()).report;
    assert!(report.is_passed, "seed {seed}: {:?}", report.list_violations());
    report.viewers
}

#[test]
fn drop_to_300_kbps_freezes_for_2_s_and_the_top_rendition_returns_within_8_s() {
    let reports: Vec<_> = (0..SEED_COUNT).into_par_iter().map(simulate_drop).collect();
    let mut failures = Vec::new();
    for (seed, ViewersReport { total, timeline, .. }) in reports.iter().enumerate() {
        assert_eq!(total.false_gap_count, 0, "seed {seed}");
        let frozen_s = timeline.iter().filter_map(|second| second.delivery.frozen_percent).sum::<f64>() / 100.0;
        // This also counts any time below the top rendition that follows the join.
        let steady_s = total.deliveries.steady.frame_count as f64 / FRAMES_PER_S;
        let return_s = STEADY_DELAY_S + steady_s * (1.0 - total.rendition_percent[&3] / 100.0);
        if frozen_s > 2.0 || return_s > 8.0 {
            failures.push(format!("seed {seed}: frozen_s {frozen_s:.1}, return_s {return_s:.1}"));
        }
    }
    assert!(failures.len() <= SEED_COUNT / 10, "{failures:#?}");
}
