//! Turns the checks' outcomes into a verdict on each promise.

use std::time::Duration;

use super::fields::{AudienceReport, PromiseReport, Report, Status, TimelineEntry, compute_percent};
use crate::record::{
    Check, FrameCounts, Group, LeakSearch, Outcomes, Record, SETTLING_DURATION, Series, TAIL_DURATION,
};
use crate::scenario::{Action, Effect, Event, LinkProfile, Scenario, Selector, Target};

const MIN_DECODED_PERCENT: f64 = 99.0;
const MAX_RESUME_MS: u64 = 3000;
const MAX_LOSS_PERCENT: f64 = 20.0;
/// A join takes several round trips, so its bound is judged only up to this round-trip time.
const MAX_RTT_MS: f64 = 200.0;
/// A draining relay refuses newcomers for up to this long before it exits.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(10);

fn judge_checks(outcomes: &Outcomes, name: &'static str, title: &'static str, checks: &[Check]) -> PromiseReport {
    let mut promise = PromiseReport { name, title, status: Status::NotExamined, details: Vec::new() };
    for &check in checks {
        let outcome = outcomes.get(check);
        let unit = match check {
            Check::RelayLeak => "bytes",
            Check::NonceReuse => "key and nonce pairs",
            Check::RemovedDecrypt => "removed viewers",
            Check::LostRemoval => "roster reads and rejoins",
            _ => "accepted frames",
        };
        let label: &str = check.into();
        promise.details.push(format!("{label}: {} in {} {unit}", outcome.violation_count, outcome.case_count));
        promise.details.extend(outcome.examples.iter().cloned());
        if outcome.case_count + outcome.violation_count > 0 {
            promise.add_result(outcome.violation_count == 0);
        }
    }
    promise
}

impl PromiseReport {
    fn add_result(&mut self, is_kept: bool) {
        self.status = if is_kept && self.status != Status::Violated { Status::Held } else { Status::Violated };
    }

    fn add_decoded_percent(&mut self, decoded_percent: Option<f64>) {
        if let Some(percent) = decoded_percent {
            self.add_result(percent >= MIN_DECODED_PERCENT);
        }
    }
}

fn judge_blindness(outcomes: &Outcomes, search: &LeakSearch) -> PromiseReport {
    let mut promise = judge_checks(outcomes, "P1", "relays never hold plaintext or keys", &[Check::RelayLeak]);
    let sources: Vec<_> = search.searched_bytes.keys().map(String::as_str).collect();
    if !sources.is_empty() {
        promise.details.push(format!("searched {} for {} keys and the marker", sources.join(", "), search.key_count));
    }
    // Once a client has accepted a frame, a search that cannot find it there proves nothing about relays.
    if outcomes.get(Check::WrongPayload).case_count > 0 {
        let (marker_count, key_count) = (search.control_marker_count, search.control_key_count);
        promise.add_result(!sources.is_empty() && marker_count > 0 && key_count > 0);
        promise.details.push(format!(
            "the same search in a client found {marker_count} markers and {key_count} keys (it must find both)"
        ));
    }
    promise
}

fn is_lossy(link: &LinkProfile) -> bool {
    link.loss_percent > MAX_LOSS_PERCENT
}

fn is_slow(link: &LinkProfile) -> bool {
    link.rtt_ms > MAX_RTT_MS || link.bandwidth_kbps > 0.0 || link.mean_burst_ms > 0.0
}

/// Returns the name of a profile that satisfies `is_selected` and that `[network]` puts on the path of the viewers
/// with the profile `client_link`.
fn find_network_link<'a>(
    scenario: &'a Scenario,
    client_link: &str,
    is_selected: impl Fn(&LinkProfile) -> bool,
) -> Option<&'a str> {
    let is_on_path = |name: &String| {
        name == client_link
            || scenario.network.backbone.iter().chain(&scenario.network.publisher).any(|link| link == name)
    };
    scenario.links.iter().find(|(name, link)| is_on_path(name) && is_selected(link)).map(|(name, _)| name.as_str())
}

/// Returns the name of the profile that `event` sets, if it satisfies `is_selected` and can affect viewers.
fn find_event_link<'a>(
    scenario: &Scenario,
    event: &'a Event,
    is_selected: impl Fn(&LinkProfile) -> bool,
) -> Option<&'a str> {
    let Action::Fault { effect: Effect::SetLink(name), target, .. } = &event.action else { return None };
    (*target != Target::RandomCaller && scenario.links.get(name).is_some_and(is_selected)).then_some(name)
}

/// Returns why the decoded share of the viewers with the profile `client_link` is never judged, if it is not.
fn find_run_exemption(scenario: &Scenario, record: &Record, client_link: &str) -> Option<String> {
    let describe_link = |name| format!("link {name} loses over {MAX_LOSS_PERCENT}%");
    record
        .availability_exemption
        .clone()
        .or_else(|| find_network_link(scenario, client_link, is_lossy).map(describe_link))
}

/// Returns why the decoded share is not judged during `event`, if it is not.
fn find_event_exemption(scenario: &Scenario, event: &Event) -> Option<String> {
    if let Some(name) = find_event_link(scenario, event, is_lossy) {
        return Some(format!("link {name} loses over {MAX_LOSS_PERCENT}%"));
    }
    let Action::Fault { effect: Effect::Tamper(_), .. } = &event.action else { return None };
    if count_unusable_relays(scenario, event) >= scenario.cluster.relay_count {
        return Some(format!("`{event}` may leave no honest relay to deliver keys"));
    }
    event
        .is_reordering()
        .then(|| format!("`{event}` makes genuine frames arrive after later ones, and P4 forbids accepting those"))
}

/// Returns why P5's time bound does not apply to the viewers with the profile `client_link`, if it does not.
fn find_timing_exemption(scenario: &Scenario, client_link: &str) -> Option<String> {
    if let Some(reason) = scenario.events.iter().find_map(|event| find_event_exemption(scenario, event)) {
        return Some(reason);
    }
    let event_link = scenario.events.iter().find_map(|event| find_event_link(scenario, event, is_slow));
    if let Some(name) = find_network_link(scenario, client_link, is_slow).or(event_link) {
        return Some(format!("link {name} is slow, narrow or has outages"));
    }
    let event = scenario.events.iter().find(|event| is_beyond_relays(scenario, event))?;
    Some(format!("`{event}` is more than a failure of some relays"))
}

/// Returns whether `event` hits all relays, half of the roster, a publisher or viewers.
fn is_beyond_relays(scenario: &Scenario, event: &Event) -> bool {
    let count_failed_roster_nodes = |event: &Event| match &event.action {
        Action::Fault { effect: Effect::Rebind | Effect::SetLink(_), .. } => 0,
        Action::Fault { target: Target::RandomRoster, .. } => event.count,
        _ => 0,
    };
    // A restarted node recovers for an unknown time, so roster faults are summed over the whole run.
    let has_roster_majority = scenario.events.iter().map(count_failed_roster_nodes).fold(0, u32::saturating_add)
        < scenario.cluster.roster_count.div_ceil(2);
    match &event.action {
        Action::Fault { effect: Effect::Rebind | Effect::SetLink(_), .. } => false,
        Action::Fault { target: Target::Relay(_), .. } => {
            count_unusable_relays(scenario, event) >= scenario.cluster.relay_count
        }
        Action::Fault { target: Target::RandomCaller, .. } => false,
        Action::Fault { target: Target::RandomRoster, .. } => !has_roster_majority,
        Action::Fault { .. } => true,
        Action::Join(_) | Action::Leave(_) | Action::Remove(_) => false,
    }
}

/// Returns the latest time at which `event` can end.
fn get_end(event: &Event) -> Duration {
    let is_drain = matches!(event.action, Action::Fault { effect: Effect::Drain, .. });
    let drain_duration = if is_drain { MAX_DRAIN_DURATION } else { Duration::ZERO };
    event.duration.map_or(Duration::MAX, |duration| event.start + drain_duration + duration)
}

/// Returns whether the second that starts at `time_s` overlaps `event` or the settling time after it.
fn is_second_affected(event: &Event, time_s: u32) -> bool {
    let start = Duration::from_secs(time_s.into());
    event.start < start + Duration::from_secs(1) && start < get_end(event).saturating_add(SETTLING_DURATION)
}

/// Returns an upper bound on the relays that are failed or hostile at some time during `event`.
fn count_unusable_relays(scenario: &Scenario, event: &Event) -> u32 {
    let count_relays = |other: &Event| match &other.action {
        Action::Fault { effect: Effect::SetLink(_), .. } => 0,
        Action::Fault { target: Target::Relay(Selector::All), .. } => scenario.cluster.relay_count,
        Action::Fault { target: Target::Relay(_), .. } => other.count,
        _ => 0,
    };
    scenario
        .events
        .iter()
        .filter(|other| other.start <= get_end(event) && event.start <= get_end(other))
        .map(count_relays)
        .sum()
}

/// Returns whether the viewers with the profile `client_link` had a path on which they could have accepted a frame.
fn has_honest_path(scenario: &Scenario, record: &Record, timeline: &[TimelineEntry], client_link: &str) -> bool {
    let is_impaired = |link: &LinkProfile| is_lossy(link) || is_slow(link);
    let is_usable = |second: &TimelineEntry| {
        let is_blocking = |event: &Event| {
            let spares_viewers = matches!(event.action, Action::Fault { target: Target::RandomViewer, .. })
                && u64::from(event.count) < second.viewer_count;
            is_second_affected(event, second.time_s)
                && !spares_viewers
                && (is_beyond_relays(scenario, event) || find_event_link(scenario, event, is_impaired).is_some())
        };
        second.viewer_count > 0 && !scenario.events.iter().any(is_blocking)
    };
    let counted_seconds = &timeline[..timeline.len().saturating_sub(TAIL_DURATION.as_secs() as usize)];
    let usable_ms = 1000 * counted_seconds.split(|it| !is_usable(it)).map(<[_]>::len).max().unwrap_or(0) as u64;
    let has_arrivals = list_viewer_groups(scenario, record, client_link).any(|group| group.arrival_count > 0);
    // Without an arrival as evidence, only a path that P5 covers for longer than a join may take counts.
    if has_arrivals {
        usable_ms > 0
    } else {
        usable_ms > MAX_RESUME_MS && find_network_link(scenario, client_link, is_impaired).is_none()
    }
}

/// Returns the decoded share of all viewers over the seconds that none of `events` affects.
fn compute_decoded_percent_outside(record: &Record, events: &[&Event]) -> Option<f64> {
    let mut counts = FrameCounts::default();
    for (&(series, time_s), second) in &record.timeline.0 {
        if series == Series::Viewers && !events.iter().any(|event| is_second_affected(event, time_s)) {
            counts.merge(&second.delivery.counts);
        }
    }
    compute_judged_decoded_percent(&counts)
}

/// Returns the decoded share in the steady time of the viewers with the profile `client_link`.
fn compute_steady_decoded_percent(scenario: &Scenario, record: &Record, client_link: &str) -> Option<f64> {
    let mut counts = FrameCounts::default();
    list_viewer_groups(scenario, record, client_link).for_each(|group| counts.merge(&group.steady.counts));
    compute_judged_decoded_percent(&counts)
}

/// Returns the accepted share of the arrived frames, apart from those that P4 forbids accepting. A relay can reorder
/// frames that were captured before its fault, so their capture time does not exempt them.
fn compute_judged_decoded_percent(counts: &FrameCounts) -> Option<f64> {
    compute_percent(counts.accepted_count, counts.accepted_count + counts.undecoded_count - counts.reordered_count)
}

/// Iterates over the groups of the viewers with the profile `client_link`, or all if `scenario` has no such profile.
fn list_viewer_groups<'a>(
    scenario: &Scenario,
    record: &'a Record,
    client_link: &str,
) -> impl Iterator<Item = &'a Group> {
    let link_index = scenario.links.keys().position(|name| name == client_link);
    record.groups.iter().filter_map(move |(id, group)| {
        (id.series == Series::Viewers && link_index.is_none_or(|index| index == usize::from(id.link))).then_some(group)
    })
}

fn judge_availability(scenario: &Scenario, record: &Record, report: &Report) -> PromiseReport {
    let title = "viewers decode 99% of arriving frames, and join and resume within 3 s";
    let mut promise = PromiseReport { name: "P5", title, status: Status::NotExamined, details: Vec::new() };
    let viewers = &report.viewers.total;
    let decoded_percent = viewers.deliveries.all.decoded_percent;
    promise.details.extend(decoded_percent.map(|percent| format!("decoded {percent:.3}% of arriving frames")));
    for (label, distribution) in [("joins", &viewers.join_ms), ("resumptions", &viewers.resume_ms)] {
        let count = distribution.count;
        promise.details.extend(distribution.max.map(|max| format!("the slowest of {count} {label} took {max} ms")));
    }
    let mut audiences: Vec<(&str, &AudienceReport)> =
        report.viewers.by_link.iter().map(|(link, audience)| (link.as_str(), audience)).collect();
    if audiences.is_empty() {
        audiences.push(("default", viewers));
    }
    let exempt_events: Vec<_> =
        scenario.events.iter().filter(|event| find_event_exemption(scenario, event).is_some()).collect();
    // Each link profile is judged alone, so that one that P5 does not cover exempts no other.
    for &(link, audience) in &audiences {
        let all = &audience.deliveries.all;
        // A viewer's arrivals count only from its first accepted frame, so the decoded share misses this case.
        let is_never_playing = all.delay_ms.count == 0 && audience.join_ms.max > Some(MAX_RESUME_MS);
        if is_never_playing && has_honest_path(scenario, record, &report.viewers.timeline, link) {
            promise.add_result(false);
            promise.details.push(format!("viewers on link {link} tried to join, and none accepted a frame"));
        }
        if let Some(reason) = find_run_exemption(scenario, record, link) {
            promise.details.push(format!("only [expect] bounds the figures on link {link}, because {reason}"));
            continue;
        }
        if exempt_events.is_empty() {
            promise.add_decoded_percent(all.decoded_percent);
        } else if exempt_events.iter().all(|event| event.duration.is_some()) {
            // `steady` includes most of a fault without a duration, so only the timeline can exclude that.
            let steady_percent = decoded_percent.and(compute_steady_decoded_percent(scenario, record, link));
            promise.add_decoded_percent(steady_percent);
            let describe = |percent| format!("decoded {percent:.3}% on link {link} in steady time");
            promise.details.extend(steady_percent.map(describe));
        }
        if let Some(reason) = find_timing_exemption(scenario, link) {
            promise.details.push(format!("only [expect] bounds the times on link {link}, because {reason}"));
        } else if let Some(max) = audience.join_ms.max.max(audience.resume_ms.max) {
            promise.add_result(max <= MAX_RESUME_MS);
        }
    }
    // The timeline sums all link profiles, so it is judged only if P5 covers each of them.
    if let Some(first_event) = exempt_events.first()
        && audiences.iter().all(|(link, _)| find_run_exemption(scenario, record, link).is_none())
        && let Some(percent) = decoded_percent.and(compute_decoded_percent_outside(record, &exempt_events))
    {
        promise.add_decoded_percent(Some(percent));
        promise
            .details
            .push(format!("decoded {percent:.3}% outside the exempt faults, of which the first is `{first_event}`"));
    }
    promise
}

pub(super) fn judge_promises(
    scenario: &Scenario,
    record: &Record,
    outcomes: &Outcomes,
    report: &Report,
) -> Vec<PromiseReport> {
    let removal_checks = [Check::RemovedDecrypt, Check::LostRemoval];
    let mut removal = judge_checks(outcomes, "P3", "a removed subscriber is locked out within 3 s", &removal_checks);
    removal.details.extend(report.removal.lockout_ms.max.map(|max| format!("the slowest lockout took {max} ms")));
    let frame_checks =
        [Check::ForgedAccepted, Check::WrongPayload, Check::DuplicateAccepted, Check::OutOfOrder, Check::StaleAccepted];
    vec![
        judge_blindness(outcomes, &record.leak_search),
        judge_checks(outcomes, "P2", "no key and nonce pair is used twice", &[Check::NonceReuse]),
        removal,
        judge_checks(outcomes, "P4", "receivers accept only genuine, fresh frames, once and in order", &frame_checks),
        judge_availability(scenario, record, report),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{GroupId, Second};

    const PUBLISHER_KILL: &str = "at_s = 8, duration_s = 1, action = 'kill', target = 'publisher:b'";
    const EXEMPT_FAULTS: [&str; 3] = [
        "action = 'set_link', target = 'viewer:random', link = 'lossy'",
        "action = 'tamper', target = 'relay:random', mode = 'replay', percent = 50, replace = true",
        "action = 'tamper', target = 'relay:all', mode = 'alter', percent = 50",
    ];

    /// Returns a scenario of 20 s with `event`, whose viewers have the profile with index 0.
    fn create_scenario(event: &str) -> Scenario {
        let text = format!(
            "name = 'case'\nseed = 1\nduration_s = 20\ncluster = {{ relay_count = 3, roster_count = 3 }}\n\
             media.m = {{ audio_kbps = 32 }}\nlink = {{ clean = {{ rtt_ms = 20 }}, lossy = {{ loss_percent = 30 }} }}\n\
             network.clients = {{ clean = 1 }}\ncalls = {{ count = 1, media = 'm' }}\n\
             broadcast = [{{ name = 'b', media = 'm', viewer_count = 4 }}]\nevent = [{{ {event} }}]"
        );
        Scenario::parse(&text).unwrap()
    }

    /// Returns the verdict on P5 for four viewers with the totals `group` and the counts `get_counts(time_s)`.
    fn judge_group(scenario: &Scenario, group: Group, get_counts: impl Fn(u32) -> FrameCounts) -> Status {
        let mut record = Record::default();
        record.groups.insert(GroupId { series: Series::Viewers, link: 0, stream: 0 }, group);
        for time_s in 0..20 {
            let mut second = Second { client_count: 4, ..Second::default() };
            second.delivery.counts = get_counts(time_s);
            record.timeline.0.insert((Series::Viewers, time_s), second);
        }
        Report::new(scenario, &record).promises[4].status
    }

    /// Returns the verdict on P5 if viewers decode half of the frames in `failing_seconds`, and all others.
    fn judge_decoding(event: &str, failing_seconds: std::ops::Range<u32>) -> Status {
        let scenario = create_scenario(event);
        let get_counts = |time_s| {
            let undecoded_count = if failing_seconds.contains(&time_s) { 100 } else { 0 };
            FrameCounts { due_count: 200, accepted_count: 200 - undecoded_count, undecoded_count, ..Default::default() }
        };
        let mut group = Group { arrival_count: 4000, ..Group::default() };
        let event =
            Event { duration: scenario.events[0].duration.or(Some(Duration::ZERO)), ..scenario.events[0].clone() };
        for time_s in 0..20 {
            group.all.counts.merge(&get_counts(time_s));
            if time_s >= 3 && !is_second_affected(&event, time_s) {
                group.steady.counts.merge(&get_counts(time_s));
            }
        }
        judge_group(&scenario, group, get_counts)
    }

    #[test]
    fn viewers_that_never_accept_a_frame_violate_p5_if_a_path_existed() {
        let judge_event = |event, arrival_count| {
            let mut group = Group { arrival_count, ..Group::default() };
            group.join_ms.record_value(20_000);
            judge_group(&create_scenario(event), group, |_| FrameCounts::default())
        };
        for arrival_count in [0, 4000] {
            assert_eq!(judge_event(PUBLISHER_KILL, arrival_count), Status::Violated);
            assert_eq!(
                judge_event("at_s = 0, action = 'kill', target = 'viewer:random'", arrival_count),
                Status::Violated
            );
            assert_eq!(
                judge_event("at_s = 0, action = 'kill', target = 'relay:all'", arrival_count),
                Status::NotExamined
            );
        }
    }

    #[test]
    fn delayed_frames_and_links_of_call_parties_exempt_no_viewer() {
        for fault in [
            "action = 'tamper', target = 'relay:random', mode = 'delay', percent = 50, replace = true",
            "action = 'set_link', target = 'caller:random', link = 'lossy'",
        ] {
            let event = format!("at_s = 8, duration_s = 2, {fault}");
            assert_eq!(judge_decoding(&event, 8..10), Status::Violated, "{fault}");
            assert_eq!(find_timing_exemption(&create_scenario(&event), "clean"), None);
        }
    }

    #[test]
    fn exempt_fault_waives_the_decoded_share_only_while_it_lasts() {
        for fault in EXEMPT_FAULTS {
            let (finite, permanent) = (format!("at_s = 8, duration_s = 2, {fault}"), format!("at_s = 8, {fault}"));
            assert_eq!(judge_decoding(&finite, 8..13), Status::Held, "{fault}");
            assert_eq!(judge_decoding(&finite, 13..14), Status::Violated, "{fault}");
            assert_eq!(judge_decoding(&permanent, 8..20), Status::Held, "{fault}");
            assert_eq!(judge_decoding(&permanent, 7..8), Status::Violated, "{fault}");
        }
    }

    #[test]
    fn relay_faults_that_spare_a_relay_are_not_exempt() {
        let find_exemptions = |text| {
            let scenario = Scenario::parse(text).unwrap();
            let event_exemption = scenario.events.iter().find_map(|event| find_event_exemption(&scenario, event));
            let share_exemption = find_run_exemption(&scenario, &Record::default(), "fringe").or(event_exemption);
            (share_exemption, find_timing_exemption(&scenario, "fringe"))
        };
        assert_eq!(find_exemptions(include_str!("../../../../scenarios/relay-faults.toml")), (None, None));
        assert_eq!(find_exemptions(include_str!("../../../../scenarios/smoke.toml")), (None, None));
        assert!(matches!(find_exemptions(include_str!("../../../../scenarios/key-faults.toml")), (None, Some(_))));
    }

    #[test]
    fn time_bound_is_waived_only_for_viewers_that_a_link_or_fault_can_delay() {
        let is_exempt = |link: &str, event: &str| {
            let text = format!(
                "name = 'case'\nseed = 1\nduration_s = 20\ncluster = {{ relay_count = 3, roster_count = 3 }}\n\
                 media.m = {{ audio_kbps = 32 }}\nlink = {{ near = {{ rtt_ms = 20 }}, far = {{ rtt_ms = 600 }} }}\n\
                 network.clients = {{ near = 1, far = 1 }}\ncalls = {{ count = 1, media = 'm' }}\n\
                 broadcast = [{{ name = 'b', media = 'm', viewer_count = 4 }}]\n\
                 event = [{{ at_s = 5, duration_s = 1, {event} }}]"
            );
            find_timing_exemption(&Scenario::parse(&text).unwrap(), link).is_some()
        };
        for target in ["relay:ingest", "caller:random", "roster:random"] {
            let event = format!("action = 'kill', target = '{target}'");
            assert!(!is_exempt("near", &event) && is_exempt("far", &event), "{event}");
        }
        for event in [
            "action = 'kill', target = 'roster:random', count = 2",
            "action = 'kill', target = 'publisher:b'",
            "action = 'set_link', target = 'relay:random', link = 'far'",
        ] {
            assert!(is_exempt("near", event), "{event}");
        }
    }
}
