//! The verdict on P5: each wait against 3 s, and the decoded share of the viewers on each link profile.

use std::collections::BTreeMap;

use super::fields::{ExemptionReport, PromiseReport, Status, compute_percent};
use crate::record::{Exemption, ExemptionReason, FrameCounts, Record, RunTime, Series, Wait, WaitKind};
use crate::scenario::Scenario;

const MIN_DECODED_PERCENT: f64 = 99.0;
const MAX_WAIT_MS: u32 = 3000;
/// The verdict's text lists this many exemptions. The report's `exemptions` has all.
const MAX_LISTED_EXEMPTION_COUNT: usize = 5;

fn convert_to_seconds(time: RunTime) -> f64 {
    (time - RunTime::ZERO).as_secs_f64()
}

/// The readmissions of the audience after each restart of a publisher.
pub(super) struct Readmissions {
    /// When each ends and how many viewers it admits, by the stream and the time of the restart.
    periods: BTreeMap<(u32, RunTime), (RunTime, u64)>,
    run_end: RunTime,
}

impl Readmissions {
    /// A viewer that is exempt for another reason, or that is never admitted, prolongs no readmission.
    pub fn new(scenario: &Scenario, record: &Record) -> Self {
        let run_end = RunTime::ZERO + scenario.get_duration();
        let mut periods = BTreeMap::new();
        for wait in record.waits.iter().filter(|wait| wait.kind == WaitKind::Readmission && wait.end < run_end) {
            let (end, viewer_count) = periods.entry((wait.group.stream, wait.start)).or_insert((wait.start, 0));
            *end = (wait.start + std::time::Duration::from_millis(wait.judged_ms.into())).max(*end);
            *viewer_count += 1;
        }
        Self { periods, run_end }
    }

    /// Returns the restart whose readmission includes `wait`.
    pub fn find_restart(&self, wait: &Wait) -> Option<RunTime> {
        let time = wait.restart?.time;
        let end = self.periods.get(&(wait.group.stream, time)).map_or(time, |(end, _)| *end);
        (wait.kind != WaitKind::Join || wait.start <= end).then_some(time)
    }

    /// Returns the part of `wait` that P5 bounds. A readmission that never ends is judged like any other wait.
    fn get_judged_ms(&self, wait: &Wait) -> u32 {
        match wait.restart {
            Some(restart) if wait.end < self.run_end && self.find_restart(wait).is_some() => restart.earlier_judged_ms,
            _ => wait.judged_ms,
        }
    }
}

pub(super) fn list_exemptions(record: &Record, readmissions: &Readmissions) -> Vec<ExemptionReport> {
    let mut exemptions = record.exemptions.clone();
    for (&(_, start), &(end, viewer_count)) in &readmissions.periods {
        *exemptions.entry(Exemption { start, end, reason: ExemptionReason::Readmission }).or_default() += viewer_count;
    }
    let create_report = |(exemption, client_count): (Exemption, u64)| ExemptionReport {
        start_s: convert_to_seconds(exemption.start),
        end_s: convert_to_seconds(exemption.end),
        reason: exemption.reason,
        client_count,
    };
    exemptions.into_iter().map(create_report).collect()
}

fn get_link_name(scenario: &Scenario, link: u16) -> &str {
    scenario.links.keys().nth(link.into()).map_or("default", String::as_str)
}

fn evaluate_waits(scenario: &Scenario, record: &Record, readmissions: &Readmissions, promise: &mut PromiseReport) {
    for kind in [WaitKind::Join, WaitKind::Resumption, WaitKind::Gap, WaitKind::Readmission] {
        let waits = record.waits.iter().filter(|wait| wait.kind == kind);
        let judged = waits.map(|wait| (readmissions.get_judged_ms(wait), wait)).filter(|(judged_ms, _)| *judged_ms > 0);
        let Some((max_ms, longest)) = judged.clone().max_by_key(|(judged_ms, _)| *judged_ms) else { continue };
        let mut detail = format!("the longest {kind} took {max_ms} ms");
        promise.add_result(max_ms <= MAX_WAIT_MS);
        if max_ms > MAX_WAIT_MS {
            detail += &format!(
                " ({} on link {}, {:.2} to {:.2} s), and {} took over {MAX_WAIT_MS} ms",
                longest.member,
                get_link_name(scenario, longest.group.link),
                convert_to_seconds(longest.start),
                convert_to_seconds(longest.end),
                judged.filter(|(judged_ms, _)| *judged_ms > MAX_WAIT_MS).count(),
            );
        }
        promise.details.push(detail);
    }
}

fn evaluate_decoded_share(scenario: &Scenario, record: &Record, promise: &mut PromiseReport) {
    let mut counts_by_link = BTreeMap::<u16, FrameCounts>::new();
    for (id, group) in
        record.groups.iter().filter(|(id, group)| id.series == Series::Viewers && group.arrival_count > 0)
    {
        counts_by_link.entry(id.link).or_default().merge(&group.all.counts);
    }
    let compute_share = |(link, counts): (&u16, &FrameCounts)| {
        let arrived_count = counts.judged_accepted_count + counts.judged_undecoded_count;
        Some((compute_percent(counts.judged_accepted_count, arrived_count)?, *link))
    };
    let shares = counts_by_link.iter().filter_map(compute_share);
    if let Some((percent, link)) = shares.min_by(|left, right| left.0.total_cmp(&right.0)) {
        promise.add_result(percent >= MIN_DECODED_PERCENT);
        let name = get_link_name(scenario, link);
        promise.details.push(format!("the lowest decoded share is {percent:.3}%, on link {name}"));
    }
    let count_excluded = |counts: &FrameCounts| counts.undecoded_count - counts.judged_undecoded_count;
    let excluded_count: u64 = counts_by_link.values().map(count_excluded).sum();
    if excluded_count > 0 {
        promise.details.push(format!("left out: {excluded_count} undecoded frames of the exempt periods"));
    }
}

pub(super) fn evaluate_availability(
    scenario: &Scenario,
    record: &Record,
    exemptions: &[ExemptionReport],
) -> PromiseReport {
    let title = "viewers decode 99% of arriving frames, and no client waits over 3 s";
    let mut promise = PromiseReport { name: "P5", title, status: Status::NotExamined, details: Vec::new() };
    evaluate_waits(scenario, record, &Readmissions::new(scenario, record), &mut promise);
    evaluate_decoded_share(scenario, record, &mut promise);
    for ExemptionReport { start_s, end_s, reason, client_count } in exemptions.iter().take(MAX_LISTED_EXEMPTION_COUNT) {
        promise
            .details
            .push(format!("left out: {start_s:.2} to {end_s:.2} s for {client_count} client(s), as {reason}"));
    }
    if let Some(other_count @ 1..) = exemptions.len().checked_sub(MAX_LISTED_EXEMPTION_COUNT) {
        promise.details.push(format!("left out: {other_count} more periods, listed in the report's `exemptions`"));
    }
    promise
}
