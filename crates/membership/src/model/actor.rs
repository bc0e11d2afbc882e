//! The processes of the model. Each call takes one snapshot, and returns the writes that follow from it.

use blindrelay_client::admin::MemberField::{self, Activation, RemovedActivation, RevocableSerial};
use blindrelay_client::admin::{Register, RemovalRecord, SubscriberState, get_repeated_serial, is_removal_overridden};
use blindrelay_proto::Serial;

use super::release_0_4::LeaseRequest;
use super::removal::{RemovalStage, create_subscriber_entry};
use crate::planner::{Decision, Operation, Planner, Step};
use crate::record::Record;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Design {
    Records,
    Release04,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Task {
    Request(Operation),
    /// `subscriber remove`.
    Removal,
    /// A `subscriber sync` that only copies the subscriber's register to the list.
    Listing,
    /// The roster loses its databases, and the loss is accepted.
    DataLoss,
    /// `subscriber sync --record-local-list` with an export that has the member.
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Process {
    Request(Planner),
    LeaseRequest(LeaseRequest),
    Removal(RemovalStage),
    /// The list's fields, the number of steps taken, and the serial of a repeated removal.
    Recovery(Record, u8, Serial),
    /// The command of 0.4.0, with the list's register and the number of steps that it has taken.
    LeaseRemoval(Register, u8),
}

impl Process {
    pub fn plan_step(&mut self, record: &Record, clock_time: u32) -> Step {
        match self {
            Self::Request(planner) => planner.plan_step(record),
            Self::LeaseRequest(request) => request.plan_step(record, clock_time),
            Self::Removal(stage) => {
                let activation_time = record.get_value(Activation);
                let is_early = *stage == RemovalStage::CheckRecord && activation_time > clock_time;
                let mut step = stage.plan_step(record);
                step.writes.extend(is_early.then(|| RemovedActivation.create_entry(activation_time)));
                step
            }
            Self::Recovery(list, step_count, serial) => {
                *step_count += 1;
                let (listed, get_register) = (list.get_subscriber(), |field| record.get_register(field));
                let is_removed = listed.state == SubscriberState::Removed;
                let create_record = |record: RemovalRecord| vec![(MemberField::RemovalRecord, record.to_register())];
                let writes = match step_count {
                    1 if is_removed => vec![(RemovedActivation, list.get_register(RemovedActivation))],
                    1 if listed.revoked_serial > Serial(0) => {
                        create_record(RemovalRecord::Outranked(listed.revoked_serial))
                    }
                    1 => Vec::new(),
                    2 if is_removed => vec![create_subscriber_entry(listed, SubscriberState::Unknown)],
                    2 => vec![(MemberField::Subscriber, listed)],
                    3 if is_removed && is_removal_overridden(listed.revoked_serial, get_register) => {
                        create_record(RemovalRecord::Written(listed.revoked_serial))
                    }
                    3 => return Step { writes: Vec::new(), decision: Some(Decision::Unknown) },
                    4 => {
                        *serial = get_repeated_serial(get_register);
                        vec![RevocableSerial.create_entry(serial.0)]
                    }
                    _ => vec![(MemberField::Subscriber, Register::removed(*serial))],
                };
                Step { writes, decision: (*step_count == 5).then_some(Decision::Unknown) }
            }
            Self::LeaseRemoval(listed, step_count) => {
                *step_count += 1;
                let write = match step_count {
                    1 => create_subscriber_entry(*listed, SubscriberState::Removing),
                    _ => (MemberField::RemovalRecord, RemovalRecord::Legacy(Serial(clock_time)).to_register()),
                };
                if *step_count == 2 {
                    *self = Self::Removal(RemovalStage::Prepare(Serial(clock_time)));
                }
                Step { writes: vec![write], decision: None }
            }
        }
    }
}
