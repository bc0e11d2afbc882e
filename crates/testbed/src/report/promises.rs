//! Turns the checks' outcomes into a verdict on each promise.

use std::time::Duration;

use super::fields::{PromiseReport, Report, Status};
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

/// Returns why no part of P5 applies to `scenario`, if none does.
fn find_exemption(scenario: &Scenario) -> Option<String> {
    if let Some((name, _)) = scenario.links.iter().find(|(_, link)| link.loss_percent > MAX_LOSS_PERCENT) {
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

/// Returns why P5's time bound does not apply to `scenario`, if it does not.
fn find_timing_exemption(scenario: &Scenario) -> Option<String> {
    let is_covered =
        |link: &LinkProfile| link.rtt_ms <= MAX_RTT_MS && link.bandwidth_kbps == 0.0 && link.mean_burst_ms == 0.0;
    if let Some((name, _)) = scenario.links.iter().find(|(_, link)| !is_covered(link)) {
        return Some(format!("link {name} is slow, narrow or has outages"));
    }
    let is_beyond_relays = |event: &&Event| match &event.action {
        Action::Fault { effect: Effect::Rebind | Effect::SetLink(_), .. } => false,
        Action::Fault { target: Target::Relay(_), .. } => {
            count_unusable_relays(scenario, event) >= scenario.cluster.relay_count
        }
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
    let exemption = record.availability_exemption.clone().or_else(|| find_exemption(scenario));
    let timing_exemption = exemption.clone().or_else(|| find_timing_exemption(scenario));
    if let Some(percent) = viewers.deliveries.all.decoded_percent {
        promise.details.push(format!("decoded {percent:.3}% of arriving frames"));
        if exemption.is_none() {
            promise.add_result(percent >= MIN_DECODED_PERCENT);
        }
    }
    for (label, distribution) in [("joins", &viewers.join_ms), ("resumptions", &viewers.resume_ms)] {
        if let Some(max) = distribution.max {
            promise.details.push(format!("the slowest of {} {label} took {max} ms", distribution.count));
            if timing_exemption.is_none() {
                promise.add_result(max <= MAX_RESUME_MS);
            }
        }
    }
    if let Some(reason) = timing_exemption {
        let subject = if exemption.is_some() { "these figures" } else { "these times" };
        promise.details.push(format!("only [expect] bounds {subject}, because {reason}"));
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

    #[test]
    fn relay_faults_that_spare_a_relay_are_not_exempt() {
        let find_exemptions =
            |text| Scenario::parse(text).map(|it| find_exemption(&it).or_else(|| find_timing_exemption(&it))).unwrap();
        assert_eq!(find_exemptions(include_str!("../../../../scenarios/relay-faults.toml")), None);
        assert_eq!(find_exemptions(include_str!("../../../../scenarios/smoke.toml")), None);
        let key_faults = include_str!("../../../../scenarios/key-faults.toml");
        assert_eq!(find_exemption(&Scenario::parse(key_faults).unwrap()), None);
        assert!(find_exemptions(key_faults).is_some());
    }
}
