//! Decides the steps of one request, without I/O. See `journal/removal-records.md`.
//!
//! Each step follows from a snapshot of the member's registers. A request first announces the serial that it will revoke or
//! issue, and writes the subscriber's register only after a snapshot that has the announcement and still calls for it.
//! A removal covers every announced issue, and an issue exceeds every announced removal. So a write may land at any later time.

use blindrelay_client::admin::MemberField::{
    self, Activation, AppliedLapse, GapSerial, IssuedSerial, Lapse, ReadmittedSerial, Replacement, RevocableSerial,
};
use blindrelay_client::admin::{Register, RemovalRecord, SubscriberState};
use blindrelay_proto::Serial;

use crate::record::{Entry, EventTime, Record, Removal, Status};

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// Records an event, and makes the tickets match the newest.
    SetStatus(Status, EventTime),
    /// Returns the ticket of an active member.
    GetLink,
    /// Voids the tickets of an active member first, unless a replacement of this time or later is recorded.
    ReplaceLink(EventTime),
}

/// The answer to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Unknown,
    Lapsed,
    /// The member gets the ticket with this serial.
    Active(Serial),
}

/// Writes that may land in any order. Without a decision, a new snapshot and another step follow them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Step {
    pub writes: Vec<Entry>,
    pub decision: Option<Decision>,
}

impl Step {
    fn new(record: &Record, writes: impl IntoIterator<Item = Entry>, decision: Option<Decision>) -> Self {
        Self { writes: writes.into_iter().filter(|entry| !record.contains(entry)).collect(), decision }
    }

    /// Returns the step that writes those of `entries` that `record` lacks, if there are any.
    fn for_missing(record: &Record, entries: impl IntoIterator<Item = Entry>) -> Option<Self> {
        Some(Self::new(record, entries, None)).filter(|step| !step.writes.is_empty())
    }
}

/// The state of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Planner {
    operation: Operation,
    /// The roster's time at the start. A removal reaches it, which voids tickets whose serials a rollback has lost.
    clock_time: u32,
    /// The serial that a replacement revokes. It is fixed at first, so that concurrent requests for a link cannot prolong it.
    replaced_serial: Option<u32>,
}

fn create_record_entry(record: RemovalRecord) -> Entry {
    (MemberField::RemovalRecord, record.to_register())
}

fn create_subscriber_entry(serial: u32, state: SubscriberState) -> Entry {
    (MemberField::Subscriber, Register { revoked_serial: Serial(serial), state })
}

impl Planner {
    pub fn new(operation: Operation, clock_time: u32) -> Self {
        Self { operation, clock_time, replaced_serial: None }
    }

    /// Returns the next step. `stored` is what the member's registers were at one instant after the previous step.
    pub fn plan_step(&mut self, stored: &Record) -> Step {
        let removal = stored.find_removal(self.clock_time);
        let mut announcements = Vec::new();
        match self.operation {
            // Only a new activation outranks a removal. One that is recorded has preceded it, whatever the site's clock says.
            Operation::SetStatus(Status::Active, time) if time > stored.get_value(Activation) => {
                if let Some(Removal { bound, .. }) = removal.filter(|removal| time > removal.time) {
                    let serial = RevocableSerial.create_entry(stored.get_removed_serial().max(bound.0));
                    let record = create_record_entry(RemovalRecord::Outranked(bound));
                    return Step::new(stored, [if stored.contains(&serial) { record } else { serial }], None);
                }
                announcements.push(Activation.create_entry(time));
            }
            Operation::SetStatus(Status::Lapsed, time) if time >= stored.get_value(Activation) => {
                announcements.push(Lapse.create_entry(time));
            }
            _ => {}
        }
        let mut record = *stored;
        record.merge_entries(announcements.iter().copied());
        let plan = match record.get_status(self.clock_time) {
            None => Plan::for_decision(Decision::Unknown),
            Some(Status::Lapsed) => self.plan_lapse(&record, removal.is_some()),
            Some(Status::Active) => self.plan_link(&record),
        };
        if plan.needs_record {
            // Whose removal the subscriber's register shows must be explicit before the service changes that register.
            let first_entry = match removal {
                Some(removal) => create_record_entry(RemovalRecord::Written(removal.bound)),
                None => RevocableSerial.create_entry(stored.get_removed_serial()),
            };
            if let Some(step) = Step::for_missing(stored, (first_entry.1.revoked_serial.0 > 0).then_some(first_entry)) {
                return step;
            }
            // A list that finds the record after a data loss must also find the activation.
            if let Some(step) = Step::for_missing(stored, announcements.clone()).filter(|_| stored.precedes_gap()) {
                return step;
            }
            announcements.extend(removal.is_none().then(|| create_outranked_entry(stored)));
        }
        announcements.extend(plan.announcements);
        Step::for_missing(stored, announcements).unwrap_or_else(|| Step::new(stored, plan.writes, plan.decision))
    }

    fn plan_lapse(&self, record: &Record, has_removal: bool) -> Plan {
        let (register, lapse_time) = (record.get_subscriber(), record.get_value(Lapse));
        // A lapse is applied once, so its repetition undoes no later readmission by an administrator.
        let is_applied =
            record.get_value(AppliedLapse) >= lapse_time && register.revoked_serial.0 >= record.get_value(GapSerial);
        let is_new_lapse = record.has_lapsed() && !is_applied;
        let is_pending = is_new_lapse || record.has_unfinished_removal() || (has_removal && !record.is_void());
        // A request that is refused changes nothing.
        if !is_pending || !(matches!(self.operation, Operation::SetStatus(..)) || self.replaced_serial.is_some()) {
            return Plan::for_decision(Decision::Lapsed);
        }
        let serial = record.get_voiding_serial().max(if is_new_lapse { self.clock_time } else { 0 });
        if register.revoked_serial.0 < serial {
            return Plan::for_revocation(serial);
        }
        let mut writes = vec![create_subscriber_entry(serial, SubscriberState::Removed)];
        writes.extend(is_new_lapse.then(|| AppliedLapse.create_entry(lapse_time)));
        Plan { writes, ..Plan::for_decision(Decision::Lapsed) }
    }

    fn plan_link(&mut self, record: &Record) -> Plan {
        let register = record.get_subscriber();
        let mut announcements = Vec::new();
        if let Operation::ReplaceLink(time) = self.operation
            && time > record.get_value(Replacement)
        {
            let serial = *self.replaced_serial.get_or_insert(record.get_voiding_serial().max(self.clock_time));
            if register.revoked_serial.0 < serial {
                return Plan::for_revocation(serial);
            }
            announcements.push(Replacement.create_entry(time));
        }
        // A data loss may have dropped a lapse or replacement before the latest activation, so the earlier serials are revoked.
        // Only an event does that. A roster that the release 0.4.0 has recovered gets none, and its members keep their tickets.
        let (activation_time, gap_serial) = (record.get_value(Activation), record.get_value(GapSerial));
        let lost_serial =
            if activation_time > 0 && self.operation != Operation::GetLink { gap_serial.saturating_sub(1) } else { 0 };
        let bound = record.get_removal_record().get_bound();
        let revoked_serial = register.revoked_serial.max(bound).0.max(record.get_removed_serial()).max(lost_serial);
        let exceeded_serial = revoked_serial.max(record.get_value(RevocableSerial));
        let serial = exceeded_serial.saturating_add(1).max(gap_serial);
        // A removal infers the serial of a first issue and of an unchanged register.
        let is_implied = serial == register.get_next_serial().0 && !register.state.requires_readmission();
        announcements.extend((!is_implied).then(|| IssuedSerial.create_entry(serial)));
        let mut writes = vec![create_subscriber_entry(revoked_serial, SubscriberState::Active)];
        writes.extend((!is_implied && revoked_serial > 0).then(|| ReadmittedSerial.create_entry(revoked_serial)));
        Plan {
            // After an early activation, a removal needs its record to win, so that must have room on a full roster.
            needs_record: !is_implied || activation_time > self.clock_time,
            announcements,
            writes,
            decision: Some(Decision::Active(Serial(serial))),
        }
    }
}

/// Returns the record of a member without a removal in force. After a data loss, its bound tells subscriber lists which
/// removals the service has known.
fn create_outranked_entry(record: &Record) -> Entry {
    let known_serial = if record.precedes_gap() { record.get_subscriber().revoked_serial } else { Serial(0) };
    create_record_entry(RemovalRecord::Outranked(record.get_removal_record().get_bound().max(known_serial)))
}

/// What a status calls for.
struct Plan {
    /// Whether the member's [`RemovalRecord`] must be explicit before `writes`.
    needs_record: bool,
    /// What a snapshot must show before `writes`.
    announcements: Vec<Entry>,
    writes: Vec<Entry>,
    decision: Option<Decision>,
}

impl Plan {
    fn for_decision(decision: Decision) -> Self {
        Self { needs_record: false, announcements: Vec::new(), writes: Vec::new(), decision: Some(decision) }
    }

    /// The state is not `Removed`, because a newer ticket may exist when the write lands, whose holder listings must include.
    fn for_revocation(serial: u32) -> Self {
        Self {
            needs_record: true,
            announcements: vec![RevocableSerial.create_entry(serial)],
            writes: vec![create_subscriber_entry(serial, SubscriberState::Unknown)],
            decision: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_client::admin::MemberField::{LegacyLeaseEnd, LegacyOwnSerial};

    use super::*;

    const TIME: u32 = 1_800_000_000;

    /// Runs `operation` on a member with `entries`, and returns its decision and the registers after it.
    fn run_operation(entries: &[Entry], operation: Operation) -> (Decision, Record) {
        let (mut record, mut planner) = (Record::default(), Planner::new(operation, TIME + 100));
        record.merge_entries(entries.iter().copied());
        loop {
            let Step { writes, decision } = planner.plan_step(&record);
            record.merge_entries(writes);
            if let Some(decision) = decision {
                return (decision, record);
            }
        }
    }

    fn is_activated(entries: &[Entry], time: u32) -> bool {
        matches!(run_operation(entries, Operation::SetStatus(Status::Active, time)).0, Decision::Active(_))
    }

    #[test]
    fn removal_outranks_an_activation_of_the_same_second() {
        for record in [RemovalRecord::Written(Serial(TIME)), RemovalRecord::Legacy(Serial(TIME))] {
            let entries = [create_record_entry(record), create_subscriber_entry(TIME, SubscriberState::Removed)];
            assert_eq!([TIME, TIME + 1].map(|time| is_activated(&entries, time)), [false, true], "{record:?}");
        }
    }

    #[test]
    fn interrupted_removal_is_completed_by_the_next_event() {
        for record in [RemovalRecord::Written(Serial(TIME)), RemovalRecord::Legacy(Serial(TIME))] {
            for state in [SubscriberState::Active, SubscriberState::Removing] {
                let activation = Activation.create_entry(TIME - 500);
                let entries = [activation, create_record_entry(record), create_subscriber_entry(0, state)];
                let (decision, result) = run_operation(&entries, Operation::SetStatus(Status::Active, TIME - 500));
                assert!(matches!(decision, Decision::Lapsed) && result.is_void(), "{record:?}, {state:?}: {result:?}");
            }
        }
    }

    #[test]
    fn lease_of_release_0_4_tells_its_own_removal_from_a_command() {
        for (bound, is_own) in [(TIME + 1, true), (TIME + 2, false)] {
            let entries = [
                Lapse.create_entry(TIME - 400),
                LegacyLeaseEnd.create_entry(TIME + 2),
                LegacyOwnSerial.create_entry(TIME),
                create_record_entry(RemovalRecord::Legacy(Serial(bound))),
                create_subscriber_entry(TIME + 2, SubscriberState::Removed),
            ];
            assert_eq!(is_activated(&entries, TIME - 399), is_own, "bound {bound}");
        }
    }
}
