//! The steps of an administrator's removal.

use blindrelay_client::admin::MemberField::{self, GapSerial, IssuedSerial};
use blindrelay_client::admin::{Register, RemovalRecord, SubscriberState};
use blindrelay_proto::Serial;

use crate::planner::{Decision, Step};
use crate::record::{Entry, Record};

/// The next step of a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RemovalStage {
    WriteRecord(Serial),
    CheckRecord,
    /// The first argument is the bound.
    Prepare(Serial),
    Write(Serial, Register),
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
