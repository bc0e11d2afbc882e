//! The bitrate estimates of call parties behind a queue that they share, in the simulator.

use std::time::Duration;

use blindrelay_testbed::record::RunTime;
use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{Bottleneck, BottleneckScope, FaultConfig, simulate};

const SCENARIO: &str = "name = 'bitrate'\nseed = 1\nduration_s = 60\ncluster = { relay_count = 1, roster_count = 1 }\n\
    media.video = { audio_kbps = 32, video_kbps = 400 }\nlink.l = { loss_percent = 10, rtt_ms = 40 }\n\
    network = { backbone = 'l', publisher = 'l', clients = { l = 1 } }\n\
    calls = { count = 10, media = 'video', video_share = 1, ramp_s = 2, mean_duration_s = 100000 }";
const PARTY_COUNT: usize = 20;
const MEDIA_BITS_PER_SECOND: u64 = 432_000;

/// Limits `scope` to `capacity_ratio` times the parties' media from 8 to 20 s.
/// Returns for each second how many parties have an estimate below their media rate.
fn count_limited_parties(scope: BottleneckScope, capacity_ratio: f64) -> Vec<usize> {
    let bottleneck = Some(Bottleneck {
        scope,
        period: Duration::from_secs(8)..Duration::from_secs(20),
        datagrams_per_s: f64::INFINITY,
        bytes_per_s: capacity_ratio * PARTY_COUNT as f64 * MEDIA_BITS_PER_SECOND as f64 / 8.0,
        max_queue_delay: Duration::from_secs(1),
    });
    let simulation =
        simulate(&Scenario::parse(SCENARIO).unwrap(), &FaultConfig { bottleneck, ..FaultConfig::default() });
    assert_eq!(simulation.call_bitrates.len(), PARTY_COUNT);
    let count_at_second = |second| {
        let is_due = |(time, _): &&(RunTime, u64)| *time <= RunTime::ZERO + Duration::from_secs(second);
        let estimates = simulation.call_bitrates.iter().filter_map(|events| events.iter().rfind(is_due));
        estimates.filter(|(_, bits_per_second)| *bits_per_second < MEDIA_BITS_PER_SECOND).count()
    };
    (0..60).map(count_at_second).collect()
}

#[test]
fn estimates_fall_during_shared_congestion_and_recover_after_it() {
    // Behind `RelayUplink` only the relay's links are congested, so the parties depend on its reports.
    for (scope, capacity_ratio) in [(BottleneckScope::Clients, 1.2), (BottleneckScope::RelayUplink(0), 0.6)] {
        let counts = count_limited_parties(scope, capacity_ratio);
        assert!(counts[7] == 0 && counts[12] >= PARTY_COUNT / 2 && counts[59] == 0, "{scope:?}: {counts:?}");
    }
}

#[test]
fn estimates_stay_above_the_media_rate_without_congestion() {
    let counts = count_limited_parties(BottleneckScope::Clients, f64::INFINITY);
    assert!(counts[7..].iter().all(|count| *count == 0), "{counts:?}");
}
