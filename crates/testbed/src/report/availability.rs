//! The verdict on P5: each wait against 3 s, and the decoded share of each viewer.

use std::collections::BTreeMap;

use strum::IntoEnumIterator;

use super::fields::{ExemptionReport, MissReport, PromiseReport, Report, Status, compute_percent};
use crate::record::{DecodedShare, Exemption, FrameCounts, MAX_WAIT, Record, RunTime, Series, Wait, WaitKind};
use crate::scenario::Scenario;

const MIN_DECODED_PERCENT: f64 = 99.0;
/// About a minute of audio and video. A viewer with fewer frames may leave 1% of this many undecoded, since 1% of a short
/// stay is less than one late batch. The share of its link profile has no such allowance.
const MIN_SAMPLE_COUNT: u64 = 5000;
const MAX_WAIT_MS: u32 = MAX_WAIT.as_millis() as u32;
/// The verdict's text lists this many exemptions. The report's `exemptions` has all.
const MAX_LISTED_EXEMPTION_COUNT: usize = 5;

fn convert_to_seconds(time: RunTime) -> f64 {
    (time - RunTime::ZERO).as_secs_f64()
}

/// The readmissions of the audience after each restart of a publisher. They delimit `restart_resume_ms`, and exempt nobody.
pub(super) struct Readmissions {
    /// When each ends, by the stream and the time of the restart.
    ends: BTreeMap<(u32, RunTime), RunTime>,
}

impl Readmissions {
    /// A viewer that is exempt, or that is never admitted, prolongs no readmission.
    pub fn new(scenario: &Scenario, record: &Record) -> Self {
        let run_end = RunTime::ZERO + scenario.get_duration();
        let mut ends = BTreeMap::new();
        for wait in record.waits.iter().filter(|wait| wait.kind == WaitKind::Readmission && wait.end < run_end) {
            let end = ends.entry((wait.group.stream, wait.start)).or_insert(wait.start);
            let duration_ms = wait.judged_ms + wait.readmission_ms;
            *end = (wait.start + std::time::Duration::from_millis(duration_ms.into())).max(*end);
        }
        Self { ends }
    }

    /// Returns the restart whose readmission includes the join `wait`.
    pub fn find_restart(&self, wait: &Wait) -> Option<RunTime> {
        let time = wait.restart_time?;
        (wait.start <= self.ends.get(&(wait.group.stream, time)).copied().unwrap_or(time)).then_some(time)
    }
}

pub(super) fn list_exemptions(record: &Record) -> Vec<ExemptionReport> {
    let create_report = |(exemption, &client_count): (&Exemption, &u64)| ExemptionReport {
        start_s: convert_to_seconds(exemption.start),
        end_s: convert_to_seconds(exemption.end),
        reason: exemption.reason,
        client_count,
    };
    record.exemptions.iter().map(create_report).collect()
}

fn sum_frames_by_link(record: &Record) -> BTreeMap<u16, FrameCounts> {
    let mut counts_by_link = BTreeMap::<u16, FrameCounts>::new();
    for (id, group) in
        record.groups.iter().filter(|(id, group)| id.series == Series::Viewers && group.arrival_count > 0)
    {
        counts_by_link.entry(id.link).or_default().merge(&group.all.counts);
    }
    counts_by_link
}

fn list_link_shares(counts_by_link: &BTreeMap<u16, FrameCounts>) -> impl Iterator<Item = (f64, u16)> {
    counts_by_link.iter().filter_map(|(link, counts)| {
        let arrived_count = counts.judged_accepted_count + counts.judged_undecoded_count;
        Some((compute_percent(counts.judged_accepted_count, arrived_count)?, *link))
    })
}

fn list_viewer_shares(record: &Record) -> impl Iterator<Item = (f64, &DecodedShare)> {
    record.decoded_shares.iter().filter_map(|share| {
        let frame_count = (share.accepted_count + share.undecoded_count).max(MIN_SAMPLE_COUNT);
        Some((compute_percent(frame_count - share.undecoded_count, frame_count)?, share))
    })
}

pub(super) fn count_misses(record: &Record) -> MissReport {
    let mut wait_counts = BTreeMap::new();
    let long_waits = record.waits.iter().filter(|wait| wait.judged_ms > MAX_WAIT_MS);
    for wait in long_waits.clone() {
        *wait_counts.entry(wait.kind).or_default() += 1;
    }
    let low_shares = list_viewer_shares(record).filter(|(percent, _)| *percent < MIN_DECODED_PERCENT);
    let low_link_count =
        list_link_shares(&sum_frames_by_link(record)).filter(|(percent, _)| *percent < MIN_DECODED_PERCENT).count();
    MissReport {
        wait_counts,
        rate_limited_count: long_waits.filter(|wait| wait.judged_ms - wait.rate_limited_ms <= MAX_WAIT_MS).count()
            as u64,
        max_wait_ms: record.waits.iter().map(|wait| wait.judged_ms).max().unwrap_or(0),
        undecoded_viewer_count: low_shares.count() as u64,
        undecoded_link_count: low_link_count as u64,
    }
}

impl Report {
    /// If only late video or the decoded shares of single viewers violate P5, removes P5 from `promises` and returns its
    /// details. A test of such an open bug can thereby assert everything else first.
    pub fn take_partial_miss(&mut self) -> Option<String> {
        let is_partial =
            self.misses.wait_counts.keys().all(|kind| kind.is_video()) && self.misses.undecoded_link_count == 0;
        is_partial.then(|| self.take_miss()).flatten()
    }

    /// Like [`take_partial_miss`](Self::take_partial_miss), if only periods without a picture behind a rate limit violate P5.
    pub fn take_rate_limited_miss(&mut self) -> Option<String> {
        let MissReport { wait_counts, rate_limited_count, undecoded_viewer_count, undecoded_link_count, .. } =
            &self.misses;
        let other_count =
            wait_counts.values().sum::<u64>() - rate_limited_count + undecoded_viewer_count + undecoded_link_count;
        (other_count == 0).then(|| self.take_miss()).flatten()
    }

    fn take_miss(&mut self) -> Option<String> {
        let is_missed = |promise: &PromiseReport| promise.name == "P5" && promise.status == Status::Violated;
        let index = self.promises.iter().position(is_missed)?;
        Some(self.promises.remove(index).details.join("; "))
    }
}

fn get_link_name(scenario: &Scenario, link: u16) -> &str {
    scenario.links.keys().nth(link.into()).map_or("default", String::as_str)
}

fn describe_wait(scenario: &Scenario, wait: &Wait) -> String {
    let [start_s, end_s] = [wait.start, wait.end].map(convert_to_seconds);
    format!("{} on link {}, {start_s:.2} to {end_s:.2} s", wait.member, get_link_name(scenario, wait.group.link))
}

fn evaluate_waits(scenario: &Scenario, record: &Record, misses: &MissReport, promise: &mut PromiseReport) {
    for kind in WaitKind::iter() {
        let waits = record.waits.iter().filter(|wait| wait.kind == kind);
        let Some(longest) = waits.filter(|wait| wait.judged_ms > 0).max_by_key(|wait| wait.judged_ms) else { continue };
        let max_ms = longest.judged_ms;
        let mut detail = format!("the longest {kind} took {max_ms} ms");
        promise.add_result(max_ms <= MAX_WAIT_MS);
        if let Some(miss_count) = misses.wait_counts.get(&kind) {
            detail += &format!(" ({}), and {miss_count} took over {MAX_WAIT_MS} ms", describe_wait(scenario, longest));
        }
        promise.details.push(detail);
    }
}

fn evaluate_decoded_share(scenario: &Scenario, record: &Record, misses: &MissReport, promise: &mut PromiseReport) {
    let counts_by_link = sum_frames_by_link(record);
    if let Some((percent, link)) = list_link_shares(&counts_by_link).min_by(|left, right| left.0.total_cmp(&right.0)) {
        promise.add_result(percent >= MIN_DECODED_PERCENT);
        let name = get_link_name(scenario, link);
        promise.details.push(format!("the lowest decoded share is {percent:.3}%, on link {name}"));
    }
    if let Some((percent, lowest)) = list_viewer_shares(record).min_by(|left, right| left.0.total_cmp(&right.0)) {
        promise.add_result(percent >= MIN_DECODED_PERCENT);
        promise.details.push(format!(
            "the worst viewer ({} on link {}) left {} of {} frames undecoded, and {} decoded too few",
            lowest.member,
            get_link_name(scenario, lowest.link),
            lowest.undecoded_count,
            lowest.accepted_count + lowest.undecoded_count,
            misses.undecoded_viewer_count,
        ));
    }
    let count_excluded = |counts: &FrameCounts| counts.undecoded_count - counts.judged_undecoded_count;
    let excluded_count: u64 = counts_by_link.values().map(count_excluded).sum();
    if excluded_count > 0 {
        promise.details.push(format!("not judged: {excluded_count} undecoded frames of the exempt periods"));
    }
}

pub(super) fn evaluate_availability(scenario: &Scenario, record: &Record, report: &Report) -> PromiseReport {
    let Report { exemptions, misses, .. } = report;
    let title = "viewers decode 99% of arriving frames, and no client waits over 3 s";
    let mut promise = PromiseReport { name: "P5", title, status: Status::NotExamined, details: Vec::new() };
    evaluate_waits(scenario, record, misses, &mut promise);
    evaluate_decoded_share(scenario, record, misses, &mut promise);
    if let count @ 1.. = misses.rate_limited_count {
        promise.details.push(format!("{count} of the periods without a picture were behind a rate limit"));
    }
    for ExemptionReport { start_s, end_s, reason, client_count } in exemptions.iter().take(MAX_LISTED_EXEMPTION_COUNT) {
        promise
            .details
            .push(format!("not judged: {start_s:.2} to {end_s:.2} s for {client_count} client(s), as {reason}"));
    }
    if let Some(other_count @ 1..) = exemptions.len().checked_sub(MAX_LISTED_EXEMPTION_COUNT) {
        promise.details.push(format!("not judged: {other_count} more periods, listed in the report's `exemptions`"));
    }
    promise
}
