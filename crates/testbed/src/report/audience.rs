//! Summarizes what viewers and call parties received.

use std::collections::BTreeMap;
use std::time::Duration;

use super::availability::Readmissions;
use super::fields::*;
use crate::record::{Group, GroupId, Interruption, Move, Record, Resumption, Second, Series, WaitKind, round_up_to_ms};
use crate::scenario::Scenario;

/// A relay fault also cut off a receiver on another relay, through the tree, if it got nothing new for this long.
const INDIRECT_CUT_OFF_MS: u32 = 1000;
/// A move away from a relay is justified until this long after the relay's fault ends.
const FAILOVER_GRACE: Duration = Duration::from_secs(3);
const PICTURES_PER_MINUTE: f64 = 1800.0;

fn merge_groups(record: &Record, is_selected: impl Fn(&GroupId) -> bool) -> Group {
    let mut total = Group::default();
    record.groups.iter().filter(|(id, _)| is_selected(id)).for_each(|(_, group)| total.merge(group));
    total
}

fn summarize_deliveries(group: &Group) -> Deliveries {
    let [all, steady] = [&group.all, &group.steady].map(|part| DeliveryReport::new(part, group.arrival_count > 0));
    Deliveries { all, steady }
}

pub(crate) fn is_cut_off(record: &Record, resumption: &Resumption) -> bool {
    let event_index = match resumption.interruption {
        Interruption::RelayFault { event_index } => event_index,
        Interruption::Rebind | Interruption::DistributorFault => return true,
        Interruption::PublisherRestart { .. } => return false,
    };
    let is_viewer = resumption.group.series == Series::Viewers;
    resumption.resume_ms > INDIRECT_CUT_OFF_MS
        || record.faults.iter().filter(|fault| fault.event_index == event_index).any(|fault| {
            resumption.relay.is_some_and(|relay| fault.relays.contains(&relay))
                || (is_viewer && fault.ingest_streams.contains(&resumption.group.stream))
        })
}

/// Returns the most renditions of any media profile.
fn summarize_renditions(scenario: &Scenario, group: &Group) -> BTreeMap<usize, f64> {
    let rendition_count = scenario.media.values().map(|profile| profile.list_renditions().len()).max().unwrap_or(0);
    (1..=rendition_count)
        .zip(group.rendition_counts)
        .filter_map(|(number, count)| Some((number, compute_percent(count, group.steady.counts.video_count)?)))
        .collect()
}

fn summarize_audience(
    scenario: &Scenario,
    record: &Record,
    series: Series,
    is_selected: impl Fn(&GroupId) -> bool,
) -> AudienceReport {
    let audio = merge_groups(record, |id| id.series == Series::ViewerAudio && is_selected(id));
    let is_selected = |id: &GroupId| id.series == series && is_selected(id);
    let group = merge_groups(record, is_selected);
    let resumptions = record.resumptions.iter().filter(|resumption| is_selected(&resumption.group));
    let cut_offs = resumptions.clone().filter(|resumption| is_cut_off(record, resumption));
    let restarts = resumptions.filter(|other| matches!(other.interruption, Interruption::PublisherRestart { .. }));
    let readmissions = Readmissions::new(scenario, record);
    let joins = record.waits.iter().filter(|wait| wait.kind == WaitKind::Join && is_selected(&wait.group));
    let restart_joins_ms =
        joins.filter_map(|wait| Some(round_up_to_ms(wait.end - readmissions.find_restart(wait)?.max(wait.start))));
    let picture_count = group.steady.counts.video_count;
    AudienceReport {
        deliveries: summarize_deliveries(&group),
        audio: summarize_deliveries(&audio),
        competing_kbps: divide(group.competing_bytes as f64 * 8e3, group.competing_us as f64),
        rendition_percent: summarize_renditions(scenario, &group),
        rendition_switches_per_minute: divide(group.switch_count as f64, picture_count as f64 / PICTURES_PER_MINUTE),
        false_gap_count: group.false_gap_count,
        join_ms: Distribution::from(&group.join_ms),
        resume_ms: cut_offs.clone().map(|resumption| resumption.resume_ms.into()).collect(),
        video_resume_ms: cut_offs.filter_map(|resumption| resumption.video_resume_ms).map(u64::from).collect(),
        restart_resume_ms: restarts.map(|resumption| resumption.resume_ms.into()).chain(restart_joins_ms).collect(),
        wire_ratio: divide(group.wire_bytes as f64, group.media_bytes as f64),
    }
}

fn summarize_timeline(scenario: &Scenario, record: &Record, series: Series) -> Vec<TimelineEntry> {
    let has_arrivals = record.groups.iter().any(|(id, group)| id.series == series && group.arrival_count > 0);
    let empty = Second::default();
    let summarize_second = |time_s| {
        let second = record.timeline.0.get(&(series, time_s)).unwrap_or(&empty);
        let delivery = DeliveryReport::new(&second.delivery, has_arrivals);
        TimelineEntry { time_s, viewer_count: second.client_count, playing_count: second.playing_count, delivery }
    };
    (0..scenario.duration_s as u32).map(summarize_second).collect()
}

/// Summarizes the receivers of `series` on each link profile that has some.
fn split_by_link<T>(
    scenario: &Scenario,
    record: &Record,
    series: Series,
    summarize: impl Fn(u16) -> T,
) -> BTreeMap<String, T> {
    let is_used = |link: u16| record.groups.keys().any(|id| id.series == series && id.link == link);
    (0..)
        .zip(scenario.links.keys())
        .filter(|(link, _)| is_used(*link))
        .map(|(link, name)| (name.clone(), summarize(link)))
        .collect()
}

/// Returns the numbers of planned moves and of false failovers.
fn classify_moves(record: &Record) -> (u64, u64) {
    let is_justified = |viewer_move: &&Move| {
        record.faults.iter().filter(|fault| fault.relays.contains(&viewer_move.relay)).any(|fault| {
            viewer_move.time >= fault.time && fault.end_time.is_none_or(|end| viewer_move.time < end + FAILOVER_GRACE)
        })
    };
    let planned_count = record.moves.iter().filter(|viewer_move| viewer_move.is_planned).count();
    let false_count =
        record.moves.iter().filter(|viewer_move| !viewer_move.is_planned && !is_justified(viewer_move)).count();
    (planned_count as u64, false_count as u64)
}

fn count_failover_reasons(record: &Record) -> BTreeMap<String, u64> {
    let counters = record.counters.get("viewer").into_iter().flatten();
    counters.filter_map(|(name, count)| Some((name.strip_prefix("failover_")?.to_owned(), *count))).collect()
}

pub(super) fn summarize_viewers(scenario: &Scenario, record: &Record) -> ViewersReport {
    let series = Series::Viewers;
    let mut by_stream = BTreeMap::new();
    let mut first_stream = 0;
    for broadcast in &scenario.broadcasts {
        let streams = first_stream..first_stream + broadcast.stream_count;
        first_stream = streams.end;
        for (rank, stream) in (1..).zip(streams.clone()).filter(|_| broadcast.stream_count > 1) {
            let name = format!("{}-{rank}", broadcast.name);
            by_stream
                .entry(name)
                .or_insert_with(|| summarize_audience(scenario, record, series, |id| id.stream == stream));
        }
        by_stream.insert(
            broadcast.name.clone(),
            summarize_audience(scenario, record, series, |id| streams.contains(&id.stream)),
        );
    }
    let (planned_move_count, false_failover_count) = classify_moves(record);
    ViewersReport {
        total: summarize_audience(scenario, record, series, |_| true),
        by_link: split_by_link(scenario, record, series, |link| {
            summarize_audience(scenario, record, series, |id| id.link == link)
        }),
        by_stream,
        timeline: summarize_timeline(scenario, record, series),
        false_failover_count,
        planned_move_count,
        failover_reasons: count_failover_reasons(record),
    }
}

fn summarize_parties(scenario: &Scenario, record: &Record, is_selected: impl Fn(&GroupId) -> bool) -> CallsReport {
    let video = merge_groups(record, |id| id.series == Series::CallVideo && is_selected(id));
    let parties = summarize_audience(scenario, record, Series::CallAudio, is_selected);
    CallsReport {
        audio: CallTrackReport { deliveries: parties.deliveries, timeline: Vec::new() },
        video: CallTrackReport { deliveries: summarize_deliveries(&video), timeline: Vec::new() },
        setup_ms: parties.join_ms,
        resume_ms: parties.resume_ms,
        wire_ratio: parties.wire_ratio,
        rendition_percent: summarize_renditions(scenario, &video),
        by_link: BTreeMap::new(),
    }
}

pub(super) fn summarize_calls(scenario: &Scenario, record: &Record) -> CallsReport {
    let mut calls = summarize_parties(scenario, record, |_| true);
    if scenario.calls.is_some() {
        calls.audio.timeline = summarize_timeline(scenario, record, Series::CallAudio);
        calls.video.timeline = summarize_timeline(scenario, record, Series::CallVideo);
    }
    calls.by_link = split_by_link(scenario, record, Series::CallAudio, |link| {
        summarize_parties(scenario, record, |id| id.link == link)
    });
    calls
}
