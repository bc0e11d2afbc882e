//! Divides one shard's nodes among processes and CPUs.

use std::path::Path;

use anyhow::ensure;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use super::Options;
use super::pipe::{Job, WorkerConfig};
use super::process::Process;
use crate::actor::Share;
use crate::plan::{Member, Plan, StreamPlan};
use crate::record::ProcessRole;

/// The load at which another generator process pays off, in viewers.
const VIEWERS_PER_GENERATOR: f64 = 300.0;
/// A viewer whose video has more than this in a keyframe interval counts as several, because a generator's viewers all
/// receive a keyframe at once.
const MAX_INTERVAL_KILOBITS: f64 = 5000.0;
/// A call costs a generator as much as this many viewers.
const VIEWERS_PER_CALL: f64 = 5.0;
/// Stays below the descriptor limit of common systems' hard limits.
const MAX_SOCKETS_PER_GENERATOR: f64 = 15_000.0;
/// A stream with this many viewers gets a publisher process of its own, like the largest stream of each broadcast.
const LARGE_STREAM_VIEWER_COUNT: f64 = 1000.0;
const SMALL_STREAMS_PER_PROCESS: usize = 50;

/// Returns the CPUs on which this thread may run.
fn list_allowed_cpus() -> nix::Result<Vec<usize>> {
    let set = sched_getaffinity(Pid::from_raw(0))?;
    Ok((0..CpuSet::count()).filter(|cpu| set.is_set(*cpu) == Ok(true)).collect())
}

/// Restricts this thread and the threads that it starts later to `cpus`, unless that is empty.
pub fn pin_thread(cpus: &[usize]) -> nix::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().try_for_each(|cpu| set.set(*cpu))?;
    if cpus.is_empty() { Ok(()) } else { sched_setaffinity(Pid::from_raw(0), &set) }
}

/// Returns the allowed CPUs that are not in `relay_cpus`.
pub fn list_other_cpus(relay_cpus: &[usize]) -> anyhow::Result<Vec<usize>> {
    let mut cpus = list_allowed_cpus()?;
    ensure!(
        relay_cpus.iter().all(|cpu| cpus.contains(cpu)),
        "--relay-cpus {relay_cpus:?} is not a subset of the available CPUs {cpus:?}"
    );
    cpus.retain(|cpu| !relay_cpus.contains(cpu));
    ensure!(!cpus.is_empty(), "--relay-cpus leaves no CPU for the other processes");
    Ok(cpus)
}

fn choose_generator_count(plan: &Plan, client_shard_count: u32, cpu_count: usize) -> u32 {
    let mut changes: Vec<_> = plan.viewers.iter().map(|viewer| (viewer.join_time, 1)).collect();
    changes.extend(plan.viewers.iter().filter_map(|viewer| Some((viewer.departure?.0, -1))));
    changes.sort_unstable();
    let accumulate = |(count, peak): (i32, i32), (_, change): &(_, i32)| (count + change, peak.max(count + change));
    let viewer_count = f64::from(changes.iter().fold((0, 0), accumulate).1) / f64::from(client_shard_count);
    let call_count =
        plan.scenario.calls.as_ref().map_or(0.0, |calls| f64::from(calls.count)) / f64::from(client_shard_count);
    let get_weight =
        |stream: &StreamPlan| stream.media.video_kbps * stream.media.keyframe_interval_s / MAX_INTERVAL_KILOBITS;
    let viewer_weight = plan.streams.iter().map(get_weight).fold(1.0, f64::max);
    let by_load = ((viewer_count * viewer_weight + VIEWERS_PER_CALL * call_count) / VIEWERS_PER_GENERATOR)
        .min(cpu_count as f64 * 0.75);
    by_load.max((viewer_count + 2.0 * call_count) / MAX_SOCKETS_PER_GENERATOR).ceil().max(1.0) as u32
}

/// Returns the processes of this shard, not yet started. Their files are in `directory`.
pub fn create_processes(options: &Options, plan: &Plan, directory: &Path) -> anyhow::Result<Vec<Process>> {
    let (layout, cluster) = (&options.layout, &plan.scenario.cluster);
    let other_cpus = list_other_cpus(&options.relay_cpus)?;
    let mut processes = Vec::new();
    let mut add_process = |role, index, job, cpus| {
        let (workload, layout, directory) = (options.workload.clone(), layout.clone(), directory.to_owned());
        let config =
            WorkerConfig { job, workload, layout, instance: 0, directory, record_path: Default::default(), cpus };
        processes.push(Process::new(role, index, config));
    };

    let mut relay_cpus = options.relay_cpus.iter().copied().cycle();
    for index in (0..cluster.relay_count).filter(|index| layout.is_local(Member::Relay(*index))) {
        let cpus = relay_cpus.by_ref().take(cluster.relay_thread_count.into()).collect();
        add_process(ProcessRole::Relay, index, Job::Relay(index), cpus);
    }
    for index in (0..cluster.roster_count).filter(|index| layout.is_local(Member::Roster(*index))) {
        add_process(ProcessRole::Roster, index, Job::Roster(index), other_cpus.clone());
    }
    for index in (0..cluster.distributor_count).filter(|index| layout.is_local(Member::Distributor(*index))) {
        add_process(ProcessRole::Distributor, index, Job::Generator(Share::for_distributor(index)), other_cpus.clone());
    }

    let is_large = |index: &u32| {
        let stream = &plan.streams[*index as usize];
        let viewer_count = plan.scenario.broadcasts[usize::from(stream.broadcast)].viewer_count;
        stream.rank == 0 || stream.share * f64::from(viewer_count) >= LARGE_STREAM_VIEWER_COUNT
    };
    let local_streams = (0..plan.streams.len() as u32).filter(|index| layout.is_local(Member::Publisher(*index)));
    let (large, small): (Vec<_>, Vec<_>) = local_streams.partition(is_large);
    for streams in large.chunks(1).chain(small.chunks(SMALL_STREAMS_PER_PROCESS)) {
        let share = Share { clients: None, streams: streams.to_vec(), is_standby: false, distributor: None };
        add_process(ProcessRole::Publisher, streams[0], Job::Generator(share), other_cpus.clone());
        let streams: Vec<_> = streams.iter().copied().filter(|stream| plan.has_standby(*stream)).collect();
        if let Some(&first_stream) = streams.first() {
            let share = Share { clients: None, streams, is_standby: true, distributor: None };
            let index = plan.streams.len() as u32 + first_stream;
            add_process(ProcessRole::Publisher, index, Job::Generator(share), other_cpus.clone());
        }
    }

    if let Some((shard_index, shard_count)) = layout.get_client_shard() {
        let count =
            options.generator_count.unwrap_or_else(|| choose_generator_count(plan, shard_count, other_cpus.len()));
        let residues = (0..count).map(|index| index * shard_count + shard_index);
        for (residue, cpu) in residues.zip(other_cpus.iter().cycle()) {
            let share = Share {
                clients: Some((residue, count * shard_count)),
                streams: Vec::new(),
                is_standby: false,
                distributor: None,
            };
            // A guest's scheduler otherwise queues generators on one CPU while others are idle. Pinning is off by default,
            // because a pinned generator cannot avoid other programs. See `journal/where-the-time-goes.md`.
            let cpus = if options.pins_generators { vec![*cpu] } else { other_cpus.clone() };
            add_process(ProcessRole::Generator, residue, Job::Generator(share), cpus);
        }
    }
    Ok(processes)
}
