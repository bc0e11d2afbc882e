//! The file of `bench merge --trace`: one line of JSON for each shard, with times in microseconds.

use std::io::{self, Write};

use serde::Serialize;

use crate::member::Member;
use crate::record::{Interruption, Record, Resumption, RunTime, Schedule};
use crate::report::is_cut_off;
use crate::scenario::{Action, Scenario};

#[derive(Serialize)]
struct Event {
    description: String,
    action: &'static str,
    start: RunTime,
    end: RunTime,
}

/// Leaves out the receivers that a relay fault did not affect, as the report does.
fn is_affected(record: &Record, resumption: &Resumption) -> bool {
    matches!(resumption.interruption, Interruption::PublisherRestart { .. }) || is_cut_off(record, resumption)
}

/// Appends the line of one shard's `record`, which holds no keys, to `writer`.
pub fn write_shard_trace(
    writer: &mut impl Write,
    scenario: &Scenario,
    shard_index: u32,
    record: &Record,
) -> io::Result<()> {
    let schedule = Schedule::new(scenario);
    let events = scenario.events.iter().map(|event| Event {
        description: event.to_string(),
        action: match event.action {
            Action::Fault { .. } => "fault",
            Action::Join { .. } => "join",
            Action::Leave { .. } => "leave",
            Action::Remove { .. } => "remove",
        },
        start: RunTime::ZERO + event.start,
        end: RunTime::ZERO + event.start + event.duration.unwrap_or_default(),
    });
    let resumptions = record.resumptions.iter().filter(|resumption| is_affected(record, resumption));
    let resumptions = resumptions.map(|it| (it.member, it.group.link, it.start, it.resume_ms, it.video_resume_ms));
    let waits = record.waits.iter().map(|it| (it.member, it.group.link, it.kind, it.start, it.end, it.judged_ms));
    let clients: Vec<(Member, _)> = record.client_traces.iter().map(|it| (it.member, &it.milestones)).collect();
    let loads = record.relay_samples.iter().map(|it| (it.index, it.worker, it.time, it.viewer_count));
    let trace = serde_json::json!({
        "shard_index": shard_index,
        "ramp_end": schedule.ramp_end,
        "end": schedule.end,
        "links": Vec::from_iter(scenario.links.keys()),
        "events": Vec::from_iter(events),
        "interruptions": schedule.interruptions,
        "faults": record.faults,
        "waits": Vec::from_iter(waits),
        "resumptions": Vec::from_iter(resumptions),
        "removals": Vec::from_iter(record.removals.iter().map(|it| (it.request_time, it.confirm_time))),
        "clients": clients,
        "relay_loads": Vec::from_iter(loads),
        "machine_samples": record.machine_samples,
        "generator_lag_timeline_ms": record.generator_lag_timeline_ms,
        "counters": record.counters,
    });
    serde_json::to_writer(&mut *writer, &trace)?;
    writer.write_all(b"\n")
}
