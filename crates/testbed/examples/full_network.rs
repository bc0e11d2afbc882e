//! Simulates clients that share a bottleneck below their demand, and prints the table in `docs/performance.md`.

use std::time::Duration;

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{Bottleneck, BottleneckScope, FaultConfig, simulate};
use rayon::prelude::*;

const SEED_COUNT: u32 = 4;
const THIN_WORKLOAD: &str = "broadcast = [{ name = 'b', media = 'thin', ramp_s = 4, viewer_count = 200, joins_per_s = 2, leaves_per_s = 2 }]\n\
    calls = { count = 15, media = 'audio', ramp_s = 4, mean_duration_s = 1000 }";
const VIDEO_WORKLOAD: &str =
    "broadcast = [{ name = 'b', media = 'video', ramp_s = 4, viewer_count = 120, joins_per_s = 2, leaves_per_s = 2 }]";
/// The seconds of a run in which the limit holds.
const LIMITED_SECONDS: std::ops::Range<u64> = 12..32;
/// The unit of the limit, the demand in percent of it, and the queue in milliseconds.
const CASES: [(Unit, f64, u64); 7] = [
    (Unit::Datagrams, 110.0, 3000),
    (Unit::Datagrams, 130.0, 3000),
    (Unit::Datagrams, 130.0, 200),
    (Unit::Datagrams, 130.0, 30),
    (Unit::Datagrams, 160.0, 1000),
    (Unit::Datagrams, 200.0, 1000),
    (Unit::Bytes, 120.0, 1000),
];

#[derive(Clone, Copy, Debug)]
enum Unit {
    Datagrams,
    Bytes,
}

fn create_scenario(workload: &str, seed: u32) -> Scenario {
    let text = format!(
        "name = 'full-network'\nseed = {seed}\nduration_s = 42\ncluster = {{ relay_count = 4, roster_count = 1 }}\n\
         media.video = {{ audio_kbps = 32, video_kbps = 1200 }}\nmedia.thin = {{ audio_kbps = 32, video_kbps = 100 }}\n\
         media.audio = {{ audio_kbps = 32 }}\nlink.good = {{ loss_percent = 5, rtt_ms = 30 }}\n\
         link.poor = {{ loss_percent = 15, rtt_ms = 60 }}\nlink.bad = {{ loss_percent = 20, rtt_ms = 80 }}\n\
         network = {{ backbone = 'good', publisher = 'good', clients = {{ good = 40, poor = 40, bad = 20 }} }}\n{workload}"
    );
    Scenario::parse(&text).expect("the scenario is valid")
}

/// Returns the slowest join in seconds and the percentage of delivered frames.
fn measure_overload(unit: Unit, demand_percent: f64, max_queue_delay: Duration, seed: u32) -> (f64, f64) {
    let workload = match unit {
        Unit::Datagrams => THIN_WORKLOAD,
        Unit::Bytes => VIDEO_WORKLOAD,
    };
    let simulate_limits = |datagrams_per_s, bytes_per_s| {
        let period = Duration::from_secs(LIMITED_SECONDS.start)..Duration::from_secs(LIMITED_SECONDS.end);
        let scope = BottleneckScope::Clients;
        let bottleneck = Some(Bottleneck { scope, period, datagrams_per_s, bytes_per_s, max_queue_delay });
        simulate(&create_scenario(workload, seed), &FaultConfig { bottleneck, ..FaultConfig::default() })
    };
    let unlimited = simulate_limits(f64::INFINITY, f64::INFINITY);
    let loads = LIMITED_SECONDS.map(|second| &unlimited.offered_loads[second as usize]);
    let get_limit = |total: u64| total as f64 / LIMITED_SECONDS.count() as f64 * 100.0 / demand_percent;
    let limited = match unit {
        Unit::Datagrams => simulate_limits(get_limit(loads.map(|load| load.datagram_count).sum()), f64::INFINITY),
        Unit::Bytes => simulate_limits(f64::INFINITY, get_limit(loads.map(|load| load.byte_count).sum())),
    };
    let viewers = limited.report.viewers.total;
    let max_join_ms = viewers.join_ms.max.expect("viewers join");
    (max_join_ms as f64 / 1000.0, viewers.deliveries.all.delivered_percent.expect("frames are sent"))
}

/// Returns one row of the table.
fn measure_row(unit: Unit, demand_percent: f64, queue_ms: u64) -> String {
    let measure_seed = |seed| measure_overload(unit, demand_percent, Duration::from_millis(queue_ms), seed);
    let (joins_s, delivered_percents): (Vec<f64>, Vec<f64>) =
        (1..=SEED_COUNT).into_par_iter().map(measure_seed).unzip();
    let get_mean = |values: Vec<f64>| values.iter().sum::<f64>() / f64::from(SEED_COUNT);
    format!(
        "{unit:?} at {demand_percent}%, queue {queue_ms} ms: slowest join {:.1} s, {:.1}% delivered",
        get_mean(joins_s),
        get_mean(delivered_percents)
    )
}

fn main() {
    let rows: Vec<_> =
        CASES.into_par_iter().map(|(unit, percent, queue_ms)| measure_row(unit, percent, queue_ms)).collect();
    println!("{}", rows.join("\n"));
}
