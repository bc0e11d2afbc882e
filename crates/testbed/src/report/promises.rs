//! Turns the checks' outcomes into a verdict on each promise.

use super::fields::{PromiseReport, Report, Status};
use crate::record::{Check, LeakSearch, Outcomes, Record};
use crate::scenario::{Action, Effect, Event, LinkProfile, Scenario, Selector, TamperMode, Target};

const MIN_DECODED_PERCENT: f64 = 99.0;
const MAX_RESUME_MS: u64 = 3000;
const MAX_LOSS_PERCENT: f64 = 20.0;
/// A join takes several round trips, so its bound is judged only up to this round-trip time.
const MAX_RTT_MS: f64 = 200.0;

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
    let count_hostile_relays = |event: &Event| match event.action {
        Action::Fault { effect: Effect::Tamper(_), .. } => count_hit_relays(event),
        _ => 0,
    };
    if let Some(event) = find_total_failure(scenario, count_hostile_relays) {
        return Some(format!("`{event}` leaves no honest relay to deliver keys"));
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
    let count_failed_relays = |event: &Event| match &event.action {
        Action::Fault { effect: Effect::Rebind | Effect::SetLink(_), .. } => 0,
        Action::Fault { .. } => count_hit_relays(event),
        Action::Join(_) | Action::Leave(_) | Action::Remove(_) => 0,
    };
    let event = find_total_failure(scenario, count_failed_relays)?;
    Some(format!("`{event}` is more than a failure of some relays"))
}

/// Returns how many relays the fault `event` hits. A fault of any other target counts as hitting all of them.
fn count_hit_relays(event: &Event) -> u32 {
    match &event.action {
        Action::Fault { target: Target::Relay(selector), .. } if *selector != Selector::All => event.count,
        _ => u32::MAX,
    }
}

/// Returns an event at whose start the active events, by `count_relays`, may leave no relay untouched.
fn find_total_failure(scenario: &Scenario, count_relays: impl Fn(&Event) -> u32) -> Option<&Event> {
    scenario.events.iter().find(|event| {
        let is_active = |other: &&Event| {
            other.start <= event.start && other.duration.is_none_or(|duration| event.start <= other.start + duration)
        };
        scenario.events.iter().filter(is_active).map(&count_relays).fold(0, u32::saturating_add)
            >= scenario.cluster.relay_count
    })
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
