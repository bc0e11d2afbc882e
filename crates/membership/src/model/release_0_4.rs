//! A request of the release 0.4.0, which told its own removals from a command's by a lease. Any process may be delayed beyond
//! the lease, so the model omits the wait for it.

use blindrelay_client::admin::MemberField::{
    self, Activation, AppliedLapse, Lapse, LegacyEarlyActivation, LegacyLeaseEnd, LegacyOwnSerial, Replacement,
};
use blindrelay_client::admin::{Register, RemovalRecord, SubscriberState};
use blindrelay_proto::Serial;

use super::removal::{RemovalStage, create_subscriber_entry};
use crate::legacy::find_legacy_removal;
use crate::planner::{Decision, Operation, Step};
use crate::record::{Entry, Record, Status};

const LEASE_DURATION_S: u32 = 2;

/// The fields that a request compared to notice a concurrent event, without the lease.
type Events = [u32; 6];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Decide,
    /// Each of these three has the write that completes the removal.
    CheckLease(Events, Entry),
    Remove(RemovalStage, Entry),
    Complete(Entry),
    Issue(Events, bool),
    CheckIssue(Events, Serial),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LeaseRequest {
    operation: Operation,
    stage: Stage,
}

impl LeaseRequest {
    pub fn new(operation: Operation) -> Self {
        Self { operation, stage: Stage::Decide }
    }

    pub fn plan_step(&mut self, record: &Record, clock_time: u32) -> Step {
        let fields = [Activation, Lapse, AppliedLapse, Replacement, LegacyOwnSerial, LegacyEarlyActivation];
        let (events, register) = (fields.map(|field| record.get_value(field)), record.get_subscriber());
        let bound = record.get_removal_record().get_bound();
        let is_removed = register.state.requires_readmission() || bound > register.revoked_serial;
        let (stage, writes) = match self.stage {
            Stage::Decide => return self.decide_step(record, events, is_removed, clock_time),
            Stage::CheckLease(expected, completion) if expected == events => (
                Stage::Remove(RemovalStage::Prepare(Serial(clock_time)), completion),
                vec![(MemberField::RemovalRecord, RemovalRecord::Legacy(Serial(clock_time)).to_register())],
            ),
            Stage::Remove(mut removal, completion) => {
                let Step { writes, decision } = removal.plan_step(record);
                (
                    if decision.is_some() { Stage::Complete(completion) } else { Stage::Remove(removal, completion) },
                    writes,
                )
            }
            Stage::Complete(completion) => {
                (Stage::Decide, vec![LegacyOwnSerial.create_entry(register.revoked_serial.0), completion])
            }
            Stage::Issue(expected, is_readmission) if is_readmission || !is_removed => {
                let revoked_serial = Serial(record.get_removed_serial()).max(register.revoked_serial).max(bound);
                let issued = Register { revoked_serial, ..register };
                let mut writes = vec![create_subscriber_entry(issued, SubscriberState::Active)];
                writes.extend((expected[0] > clock_time).then(|| LegacyEarlyActivation.create_entry(expected[0])));
                (Stage::CheckIssue(expected, issued.get_next_serial()), writes)
            }
            Stage::CheckIssue(expected, serial) if expected == events => {
                return Step { writes: Vec::new(), decision: Some(Decision::Active(serial)) };
            }
            _ => (Stage::Decide, Vec::new()),
        };
        self.stage = stage;
        Step { writes, decision: None }
    }

    fn decide_step(&mut self, record: &Record, events: Events, is_removed: bool, clock_time: u32) -> Step {
        let create_step = |write| Step { writes: vec![write], decision: None };
        if let Operation::SetStatus(status, time) = self.operation {
            self.operation = Operation::GetLink;
            return create_step(if status == Status::Active { Activation } else { Lapse }.create_entry(time));
        }
        let [activation_time, event_lapse_time, applied_time, replacement_time, _, early_time] = events;
        let bound = record.get_removal_record().get_bound();
        let removal = find_legacy_removal(record.get_subscriber(), bound, |field| record.get_value(field));
        let lapse_time = event_lapse_time.max(removal.map_or(0, |serial| serial.0.max(early_time)));
        let completion = match self.operation {
            _ if activation_time <= lapse_time => {
                if record.get_subscriber().state == SubscriberState::Removed || applied_time >= lapse_time {
                    return Step { writes: Vec::new(), decision: Some(Decision::Lapsed) };
                } else if lapse_time > event_lapse_time {
                    return create_step(Lapse.create_entry(lapse_time));
                }
                AppliedLapse.create_entry(lapse_time)
            }
            Operation::ReplaceLink(time) if time > replacement_time => Replacement.create_entry(time),
            _ => {
                self.stage = Stage::Issue(events, is_removed);
                return Step { writes: Vec::new(), decision: None };
            }
        };
        self.stage = Stage::CheckLease(events, completion);
        create_step(LegacyLeaseEnd.create_entry(clock_time + LEASE_DURATION_S))
    }
}
