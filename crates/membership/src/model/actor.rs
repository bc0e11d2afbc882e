//! The processes of the model. Each call takes one snapshot, and returns the writes that follow from it.

use blindrelay_client::admin::MemberField::{self, GapSerial, IssuedSerial};
use blindrelay_client::admin::{Register, RemovalRecord, SubscriberState, is_removal_overridden};
use blindrelay_proto::Serial;

use super::release_0_4::LeaseRequest;
use crate::planner::{Decision, Operation, Planner, Step};
use crate::record::{Entry, Record};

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

/// The next step of a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RemovalStage {
    WriteRecord(Serial),
    CheckRecord,
    /// The first argument is the bound.
    Prepare(Serial),
    Write(Serial, Register),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Process {
    Request(Planner),
    LeaseRequest(LeaseRequest),
    Removal(RemovalStage),
    /// The argument is the list's register, which the first of these restores.
    Restoration(Register),
    RestorationCheck(Register),
    /// The command of 0.4.0, with the list's register and the number of steps that it has taken.
    LeaseRemoval(Register, u8),
}

pub fn create_subscriber_entry(register: Register, state: SubscriberState) -> Entry {
    (MemberField::Subscriber, Register { state, ..register })
}

impl RemovalStage {
    /// The steps from `Prepare` on are those of the roster's removal, whose quorums have a model of their own.
    pub fn plan_step(&mut self, record: &Record) -> Step {
        let register = record.get_subscriber();
        let (next_stage, write, decision) = match *self {
            Self::WriteRecord(bound) => {
                (Self::CheckRecord, (MemberField::RemovalRecord, RemovalRecord::Written(bound).to_register()), None)
            }
            Self::CheckRecord => {
                let stored = record.get_removal_record();
                let raised_bound = stored.get_raised_bound(Serial(record.get_value(IssuedSerial)), register);
                *self = raised_bound.map_or(Self::Prepare(stored.get_bound()), Self::WriteRecord);
                return Step { writes: Vec::new(), decision: None };
            }
            Self::Prepare(bound) => {
                (Self::Write(bound, register), create_subscriber_entry(register, SubscriberState::Removing), None)
            }
            Self::Write(bound, read) => {
                let serial = read.get_next_serial().max(bound).max(Serial(record.get_value(GapSerial)));
                (*self, (MemberField::Subscriber, Register::removed(serial)), Some(Decision::Lapsed))
            }
        };
        *self = next_stage;
        Step { writes: vec![write], decision }
    }
}

impl Process {
    pub fn plan_step(&mut self, record: &Record, clock_time: u32) -> Step {
        match self {
            Self::Request(planner) => planner.plan_step(record),
            Self::LeaseRequest(request) => request.plan_step(record, clock_time),
            Self::Removal(stage) => stage.plan_step(record),
            &mut Self::Restoration(listed) => {
                *self = Self::RestorationCheck(listed);
                let state =
                    if listed.state == SubscriberState::Removed { SubscriberState::Unknown } else { listed.state };
                Step { writes: vec![create_subscriber_entry(listed, state)], decision: None }
            }
            Self::RestorationCheck(listed) => {
                let is_overridden = listed.state == SubscriberState::Removed
                    && is_removal_overridden(listed.revoked_serial, |field| record.get_register(field));
                *self = Self::Removal(RemovalStage::WriteRecord(Serial(clock_time)));
                Step { writes: Vec::new(), decision: (!is_overridden).then_some(Decision::Unknown) }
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
