//! Turns the checks' outcomes into a verdict on each promise.

use super::availability::evaluate_availability;
use super::fields::{PromiseReport, Report, Status};
use crate::record::{Check, LeakSearch, Outcomes, Record};
use crate::scenario::Scenario;

fn evaluate_checks(outcomes: &Outcomes, name: &'static str, title: &'static str, checks: &[Check]) -> PromiseReport {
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
    pub(super) fn add_result(&mut self, is_satisfied: bool) {
        self.status = if is_satisfied && self.status != Status::Violated { Status::Held } else { Status::Violated };
    }
}

fn evaluate_blindness(outcomes: &Outcomes, search: &LeakSearch) -> PromiseReport {
    let mut promise = evaluate_checks(outcomes, "P1", "relays never hold plaintext or keys", &[Check::RelayLeak]);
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

pub(super) fn evaluate_promises(
    scenario: &Scenario,
    record: &Record,
    outcomes: &Outcomes,
    report: &Report,
) -> Vec<PromiseReport> {
    let removal_checks = [Check::RemovedDecrypt, Check::LostRemoval];
    let mut removal = evaluate_checks(outcomes, "P3", "a removed subscriber is locked out within 3 s", &removal_checks);
    removal.details.extend(report.removal.lockout_ms.max.map(|max| format!("the slowest lockout took {max} ms")));
    let frame_checks =
        [Check::ForgedAccepted, Check::WrongPayload, Check::DuplicateAccepted, Check::OutOfOrder, Check::StaleAccepted];
    vec![
        evaluate_blindness(outcomes, &record.leak_search),
        evaluate_checks(outcomes, "P2", "no key and nonce pair is used twice", &[Check::NonceReuse]),
        removal,
        evaluate_checks(
            outcomes,
            "P4",
            "receivers accept only genuine, fresh frames, once and in order",
            &frame_checks,
        ),
        evaluate_availability(scenario, record, report),
    ]
}
