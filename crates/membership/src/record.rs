//! What the roster records about one member, and the status that follows from it.

use blindrelay_client::admin::MemberField::{
    self, Activation, GapSerial, InvertedStartTime, IssuedSerial, Lapse, LegacyEarlyActivation, ReadmittedSerial,
    RemovedActivation, RevocableSerial,
};
use blindrelay_client::admin::{Register, RemovalRecord, SubscriberState, get_removal_time};
use blindrelay_proto::Serial;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::legacy::find_legacy_removal;

/// The Unix time of an event in seconds, by the clock of the system that has decided it.
pub type EventTime = u32;

/// A value for one register of a member.
pub type Entry = (MemberField, Register);

/// Whether a member may watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// The member gets a link.
    Active,
    /// Every link of the member is void.
    Lapsed,
}

/// A removal that is in force, and that the service has not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Removal {
    /// Only a new activation with a later time outranks it.
    pub time: EventTime,
    /// The bound of its [`RemovalRecord::Written`], which the roster may not have yet.
    pub bound: Serial,
}

/// The registers of a member, by the numbers of their fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record([Register; MemberField::ALL.len()]);

impl Record {
    pub fn get_register(&self, field: MemberField) -> Register {
        self.0[field as usize]
    }

    /// Returns the number in `field`, or 0 if it was never written.
    pub fn get_value(&self, field: MemberField) -> u32 {
        self.get_register(field).revoked_serial.0
    }

    pub fn contains(&self, &(field, register): &Entry) -> bool {
        self.get_register(field) >= register
    }

    pub fn merge_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for (field, register) in entries {
            self.0[field as usize] = self.get_register(field).max(register);
        }
    }

    pub fn get_subscriber(&self) -> Register {
        self.get_register(MemberField::Subscriber)
    }

    pub fn get_removal_record(&self) -> RemovalRecord {
        RemovalRecord::from_register(self.get_register(MemberField::RemovalRecord))
    }

    /// Returns the serial that the removal in the subscriber's register has revoked or may yet revoke, or 0 without one.
    pub fn get_removed_serial(&self) -> u32 {
        match self.get_subscriber() {
            register if register.state == SubscriberState::Removing => register.get_next_serial().0,
            register if register.state.requires_readmission() => register.revoked_serial.0,
            _ => 0,
        }
    }

    /// Returns whether the subscriber's register has the first of the two values that the service's own removal writes.
    pub fn has_unfinished_removal(&self) -> bool {
        let Register { revoked_serial, state } = self.get_subscriber();
        state == SubscriberState::Unknown
            && revoked_serial.0 <= self.get_value(RevocableSerial)
            && !matches!(self.get_removal_record(), RemovalRecord::Legacy(_))
    }

    /// Returns the lowest revoked serial that voids every ticket, also one from before an accepted data loss.
    pub fn get_voiding_serial(&self) -> u32 {
        let register = self.get_subscriber();
        let has_no_ticket = register.state == SubscriberState::Removed || self.has_unfinished_removal();
        let serial = if has_no_ticket { register.revoked_serial } else { register.get_next_serial() };
        let bound = self.get_removal_record().get_bound();
        serial.max(bound).0.max(self.get_value(IssuedSerial)).max(self.get_value(GapSerial))
    }

    /// Returns whether the subscriber's register leaves serials from before an accepted data loss valid.
    pub fn precedes_gap(&self) -> bool {
        self.get_subscriber().get_next_serial().0 < self.get_value(GapSerial)
    }

    pub fn is_void(&self) -> bool {
        self.get_subscriber() == Register::removed(Serial(self.get_voiding_serial()))
    }

    /// Returns the removal that is in force. One without a time preceded the service's first start, or else `clock_time`.
    pub fn find_removal(&self, clock_time: u32) -> Option<Removal> {
        let (record, register) = (self.get_removal_record(), self.get_subscriber());
        let removed_activation_time = self.get_value(RemovedActivation);
        let is_unexplained = self.get_removed_serial() > self.get_value(RevocableSerial);
        // A publisher has restored a revocation that a replacement or renewal had followed.
        let is_readmission_restored = register.state == SubscriberState::Unknown
            && self.get_register(ReadmittedSerial) != Register::default()
            && self.get_value(ReadmittedSerial) == register.revoked_serial.0;
        let serial = match record {
            // A rollback has brought back a record that such a readmission had undone. One from before a data loss may be a list's.
            RemovalRecord::Written(bound)
                if is_readmission_restored
                    && (self.get_value(GapSerial)..register.revoked_serial.0).contains(&bound.0) =>
            {
                return None;
            }
            RemovalRecord::Written(bound) => {
                // The record of a restored removal may lie below a readmission that the service had already begun.
                let is_own_readmission =
                    bound.0 < self.get_value(GapSerial) && register.revoked_serial.0 < self.get_value(IssuedSerial);
                return (!record.is_undone_by(register) || is_own_readmission)
                    .then_some(Removal { time: bound.0.max(removed_activation_time), bound });
            }
            _ if is_readmission_restored && record.get_bound() <= register.revoked_serial => return None,
            // A command that was delayed past an activation, or a removal that was restored.
            RemovalRecord::Outranked(bound) => is_unexplained.then_some(bound.max(register.revoked_serial))?,
            RemovalRecord::Legacy(bound) => find_legacy_removal(register, bound, |field| self.get_value(field))?,
        };
        let start_time = clock_time.min(u32::MAX - self.get_value(InvertedStartTime));
        let time = get_removal_time(serial).unwrap_or(start_time.saturating_sub(1));
        let bound = Serial(time).max(record.get_next_bound());
        let time = time.max(removed_activation_time);
        // A command of 0.4.0 may still write one after the upgrade.
        let is_old_record = matches!(record, RemovalRecord::Legacy(bound) if bound.0 < start_time);
        // Without a record, only the times order it and an activation. A list restores a lost removal at any time.
        let is_outranked = (is_old_record || serial.0 < self.get_value(GapSerial))
            && self.get_value(Activation) > time.max(self.get_value(LegacyEarlyActivation));
        (!is_outranked).then_some(Removal { time, bound })
    }

    /// Returns whether the site's newest event is a lapse. Of two events with the same time, the lapse counts.
    pub fn has_lapsed(&self) -> bool {
        self.get_value(Lapse) >= self.get_value(Activation).max(1)
    }

    /// Returns `None` for an unknown member.
    pub fn get_status(&self, clock_time: u32) -> Option<Status> {
        if self.has_lapsed() || self.find_removal(clock_time).is_some() {
            return Some(Status::Lapsed);
        }
        let is_known = self.get_value(Activation) > 0 || self.get_subscriber().state != SubscriberState::Absent;
        is_known.then_some(Status::Active)
    }
}
