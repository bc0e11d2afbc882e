//! Turns the checks' outcomes into a verdict on each promise.

use std::time::Duration;

use super::fields::{AudienceReport, PromiseReport, Report, Status};
use crate::record::{Check, LeakSearch, Outcomes, Record};
use crate::scenario::{Action, Effect, Event, LinkProfile, Scenario, Selector, TamperMode, Target};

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

/// Returns the name of a profile that satisfies `is_selected` and can affect the viewers with the profile `client_link`.
fn find_link<'a>(
    scenario: &'a Scenario,
    client_link: &str,
    is_selected: impl Fn(&LinkProfile) -> bool,
) -> Option<&'a str> {
    let is_on_path = |name: &String| {
        let is_set = |event: &Event| matches!(&event.action, Action::Fault { effect: Effect::SetLink(link), .. } if link == name);
        name == client_link
            || scenario.network.backbone.iter().chain(&scenario.network.publisher).any(|link| link == name)
            || scenario.events.iter().any(is_set)
    };
    scenario.links.iter().find(|(name, link)| is_on_path(name) && is_selected(link)).map(|(name, _)| name.as_str())
}

/// Returns why no part of P5 applies to the viewers with the profile `client_link`, if none does.
fn find_exemption(scenario: &Scenario, client_link: &str) -> Option<String> {
    if let Some(name) = find_link(scenario, client_link, |link| link.loss_percent > MAX_LOSS_PERCENT) {
        return Some(format!("link {name} loses over {MAX_LOSS_PERCENT}%"));
    }
    let mut tampering =
        scenario.events.iter().filter(|event| matches!(event.action, Action::Fault { effect: Effect::Tamper(_), .. }));
    if let Some(event) = tampering.find(|event| count_unusable_relays(scenario, event) >= scenario.cluster.relay_count)
    {
        return Some(format!("`{event}` may leave no honest relay to deliver keys"));
    }
    let is_reordering = |event: &&Event| {
        matches!(event.action, Action::Fault { effect: Effect::Tamper(tamper), .. }
            if tamper.is_replacing && matches!(tamper.mode, TamperMode::Replay | TamperMode::Delay))
    };
    let event = scenario.events.iter().find(is_reordering)?;
    Some(format!("`{event}` makes genuine frames arrive after later ones, and P4 forbids accepting those"))
}

/// Returns why P5's time bound does not apply to the viewers with the profile `client_link`, if it does not.
fn find_timing_exemption(scenario: &Scenario, client_link: &str) -> Option<String> {
    let is_covered =
        |link: &LinkProfile| link.rtt_ms <= MAX_RTT_MS && link.bandwidth_kbps == 0.0 && link.mean_burst_ms == 0.0;
    if let Some(name) = find_link(scenario, client_link, |link| !is_covered(link)) {
        return Some(format!("link {name} is slow, narrow or has outages"));
    }
    let count_failed_roster_nodes = |event: &Event| match &event.action {
        Action::Fault { effect: Effect::Rebind | Effect::SetLink(_), .. } => 0,
        Action::Fault { target: Target::RandomRoster, .. } => event.count,
        _ => 0,
    };
    // A restarted node recovers for an unknown time, so roster faults are summed over the whole run.
    let has_roster_majority = scenario.events.iter().map(count_failed_roster_nodes).fold(0, u32::saturating_add)
        < scenario.cluster.roster_count.div_ceil(2);
    let is_beyond_relays = |event: &&Event| match &event.action {
        Action::Fault { effect: Effect::Rebind | Effect::SetLink(_), .. } => false,
        Action::Fault { target: Target::Relay(_), .. } => {
            count_unusable_relays(scenario, event) >= scenario.cluster.relay_count
        }
        Action::Fault { target: Target::RandomCaller, .. } => false,
        Action::Fault { target: Target::RandomRoster, .. } => !has_roster_majority,
        Action::Fault { .. } => true,
        Action::Join(_) | Action::Leave(_) | Action::Remove(_) => false,
    };
    let event = scenario.events.iter().find(is_beyond_relays)?;
    Some(format!("`{event}` is more than a failure of some relays"))
}

/// Returns an upper bound on the relays that are failed or hostile at some time during `event`.
fn count_unusable_relays(scenario: &Scenario, event: &Event) -> u32 {
    let get_end = |event: &Event| {
        let is_drain = matches!(event.action, Action::Fault { effect: Effect::Drain, .. });
        let drain_duration = if is_drain { MAX_DRAIN_DURATION } else { Duration::ZERO };
        event.duration.map_or(Duration::MAX, |duration| event.start + drain_duration + duration)
    };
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
    // Each link profile is judged alone, so that one that P5 does not cover exempts no other.
    let mut judge_audience = |link: &str, audience: &AudienceReport| {
        let exemption = record.availability_exemption.clone().or_else(|| find_exemption(scenario, link));
        let timing_exemption = exemption.clone().or_else(|| find_timing_exemption(scenario, link));
        if let Some(percent) = audience.deliveries.all.decoded_percent.filter(|_| exemption.is_none()) {
            promise.add_result(percent >= MIN_DECODED_PERCENT);
        }
        if let Some(reason) = timing_exemption {
            let subject = if exemption.is_some() { "figures" } else { "times" };
            promise.details.push(format!("only [expect] bounds the {subject} on link {link}, because {reason}"));
        } else if let Some(max) = audience.join_ms.max.max(audience.resume_ms.max) {
            promise.add_result(max <= MAX_RESUME_MS);
        }
    };
    if report.viewers.by_link.is_empty() {
        judge_audience("default", viewers);
    }
    report.viewers.by_link.iter().for_each(|(link, audience)| judge_audience(link, audience));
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

    #[test]
    fn relay_faults_that_spare_a_relay_are_not_exempt() {
        let find_exemptions = |text| {
            Scenario::parse(text)
                .map(|it| find_exemption(&it, "fringe").or_else(|| find_timing_exemption(&it, "fringe")))
                .unwrap()
        };
        assert_eq!(find_exemptions(include_str!("../../../../scenarios/relay-faults.toml")), None);
        assert_eq!(find_exemptions(include_str!("../../../../scenarios/smoke.toml")), None);
        let key_faults = include_str!("../../../../scenarios/key-faults.toml");
        assert_eq!(find_exemption(&Scenario::parse(key_faults).unwrap(), "fringe"), None);
        assert!(find_exemptions(key_faults).is_some());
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
