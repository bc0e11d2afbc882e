//! Summarizes the CPU time, memory and load of the servers.

use std::collections::BTreeMap;

use super::fields::*;
use crate::record::{ProcessRole, ProcessSample, Record, RunTime, get_second};
use crate::scenario::Scenario;

const BYTES_PER_MIB: f64 = 1024.0 * 1024.0;

/// Returns the CPU time between two consecutive samples of one process, which may have restarted in between.
fn get_cpu_delta_us(earlier: &ProcessSample, later: &ProcessSample) -> u64 {
    if earlier.instance == later.instance { later.cpu_us.saturating_sub(earlier.cpu_us) } else { later.cpu_us }
}

fn compute_cores(samples: &[&ProcessSample]) -> Option<f64> {
    let cpu_us: u64 = samples.windows(2).map(|pair| get_cpu_delta_us(pair[0], pair[1])).sum();
    divide(cpu_us as f64, (samples.last()?.time - samples.first()?.time).as_micros() as f64)
}

pub(super) fn summarize_usage(scenario: &Scenario, record: &Record, role: ProcessRole) -> UsageReport {
    let ramp_end = RunTime::ZERO + scenario.get_ramp_end();
    let mut samples: Vec<_> = record.samples.iter().filter(|sample| sample.role == role).collect();
    samples.sort_by_key(|sample| (sample.index, sample.time));
    let mut cpu_cores = None;
    let mut timeline = BTreeMap::<u32, UsageEntry>::new();
    for process in samples.chunk_by(|left, right| left.index == right.index) {
        if let Some(cores) = compute_cores(&process[process.partition_point(|sample| sample.time < ramp_end)..]) {
            *cpu_cores.get_or_insert(0.0) += cores;
        }
        let mut previous = process[0];
        for second in process.chunk_by(|left, right| get_second(left.time) == get_second(right.time)) {
            let sample = second[second.len() - 1];
            let time_s = get_second(sample.time);
            let entry = timeline.entry(time_s).or_insert(UsageEntry { time_s, ..UsageEntry::default() });
            let rss_mb = sample.rss_bytes as f64 / BYTES_PER_MIB;
            entry.cpu_cores += compute_cores(&[std::mem::replace(&mut previous, sample), sample]).unwrap_or(0.0);
            entry.rss_mb = entry.rss_mb.max(rss_mb);
            entry.total_rss_mb += rss_mb;
        }
    }
    let rss_mb = samples.iter().map(|sample| sample.rss_bytes).max().map(|bytes| bytes as f64 / BYTES_PER_MIB);
    UsageReport { cpu_cores, rss_mb, usage_timeline: timeline.into_values().collect() }
}

fn summarize_load(scenario: &Scenario, record: &Record) -> Vec<LoadEntry> {
    let mut worker_counts = BTreeMap::new();
    for sample in &record.relay_samples {
        worker_counts.insert((get_second(sample.time), sample.index, sample.worker), sample.viewer_count);
    }
    let mut seconds = BTreeMap::new();
    for ((time_s, index, _), viewer_count) in worker_counts {
        let counts = seconds.entry(time_s).or_insert_with(|| vec![None; scenario.cluster.relay_count as usize]);
        if let Some(count) = counts.get_mut(usize::from(index)) {
            *count.get_or_insert(0) += u64::from(viewer_count);
        }
    }
    let summarize_second = |(time_s, viewer_counts): (u32, Vec<Option<u64>>)| {
        let counts = viewer_counts.iter().flatten();
        let scaled_max = counts.clone().max().unwrap_or(&0) * counts.clone().count() as u64;
        let max_to_mean = divide(scaled_max as f64, counts.sum::<u64>() as f64);
        LoadEntry { time_s, viewer_counts, max_to_mean }
    };
    seconds.into_iter().map(summarize_second).collect()
}

pub(super) fn summarize_relays(scenario: &Scenario, record: &Record, viewers: &ViewersReport) -> RelayReport {
    let is_after_ramps = |time_s: u32| f64::from(time_s) >= scenario.get_ramp_end().as_secs_f64();
    let usage = summarize_usage(scenario, record, ProcessRole::Relay);
    let audience = viewers.timeline.iter().filter(|entry| is_after_ramps(entry.time_s));
    let mean_viewer_count =
        divide(audience.clone().map(|entry| entry.viewer_count as f64).sum(), audience.count() as f64);
    let mut backbone_bytes = BTreeMap::<_, u64>::new();
    for sample in &record.relay_samples {
        let total = backbone_bytes.entry((sample.index, sample.worker, sample.instance)).or_default();
        *total = sample.backbone_bytes.max(*total);
    }
    let load_timeline = summarize_load(scenario, record);
    let loads = load_timeline.iter().filter(|entry| is_after_ramps(entry.time_s)).filter_map(|entry| entry.max_to_mean);
    RelayReport {
        viewers_per_core: mean_viewer_count.zip(usage.cpu_cores).and_then(|(count, cores)| divide(count, cores)),
        backbone_bytes: backbone_bytes.values().sum(),
        wire_ratio: viewers.total.wire_ratio,
        final_max_to_mean_load: loads.clone().next_back(),
        max_to_mean_load: loads.reduce(f64::max),
        load_timeline,
        usage,
    }
}

pub(super) fn summarize_publishers(scenario: &Scenario, record: &Record) -> PublisherReport {
    let ramp_end = scenario.get_ramp_end();
    let updates = record.keys.instances.values().flat_map(|instance| &instance.key_updates);
    let update_bytes: usize =
        updates.filter(|(time, _)| *time >= RunTime::ZERO + ramp_end).map(|(_, update)| update.len()).sum();
    PublisherReport {
        paused_ms: record.paused_us.div_ceil(1000),
        key_update_kbps: divide(update_bytes as f64 * 0.008, scenario.duration_s - ramp_end.as_secs_f64()),
        uplink_kbps: divide(record.uplink_bytes as f64 * 0.008, scenario.duration_s),
        usage: summarize_usage(scenario, record, ProcessRole::Publisher),
    }
}
