//! What the roster records about one member, and what follows from it. See `journal/membership-service.md`.

use blindrelay_client::admin::{Register, SubscriberState};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Serial, SubscriberId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Each concurrent repetition of a removal raises the serial by 1, so an instance's own can exceed its lease by this much.
const MAX_SERIAL_LEAD_S: u32 = 60;

/// The Unix time of an event in seconds, by the clock of the system that has decided it.
pub type EventTime = u32;

/// Whether a member may watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// The member gets a link.
    Active,
    /// Every link of the member is void.
    Lapsed,
}

/// One of a member's max-registers in the table of events. Its number is part of the register's key.
#[derive(Clone, Copy)]
pub enum Field {
    Activation = 0,
    Lapse = 1,
    AppliedLapse = 2,
    Replacement = 3,
    LeaseEnd = 4,
    OwnSerial = 5,
    EarlyActivation = 6,
}

impl Field {
    pub const ALL: [Self; 7] = [
        Self::Activation,
        Self::Lapse,
        Self::AppliedLapse,
        Self::Replacement,
        Self::LeaseEnd,
        Self::OwnSerial,
        Self::EarlyActivation,
    ];

    pub fn get_key(self, id: SubscriberId) -> SubscriberId {
        SubscriberId(truncate(&hash_parts("blindrelay member event", &[&id.0, &[self as u8]])))
    }

    /// A nearly full roster refuses new active registers first, so those that a removal needs have the state `Removed`.
    pub fn create_register(self, value: u32) -> Register {
        let state = if matches!(self, Self::Activation) { SubscriberState::Active } else { SubscriberState::Removed };
        Register { revoked_serial: Serial(value), state }
    }
}

/// The values of [`Field::ALL`]. A value that was never written is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Events {
    pub activation_time: EventTime,
    pub lapse_time: EventTime,
    /// The latest lapse whose removal is confirmed.
    pub applied_lapse_time: EventTime,
    /// The latest replacement whose removal is confirmed.
    pub replacement_time: EventTime,
    /// The Unix time until which an instance may be removing the member. No link is returned before it.
    pub lease_end: u32,
    /// The highest serial that an instance has revoked.
    pub own_serial: u32,
    /// The latest activation whose ticket was issued before its time, because the site's clock is ahead.
    pub early_activation_time: EventTime,
}

impl Events {
    pub fn from_registers(registers: &[Register]) -> Self {
        let get_value = |field: Field| registers[field as usize].revoked_serial.0;
        Self {
            activation_time: get_value(Field::Activation),
            lapse_time: get_value(Field::Lapse),
            applied_lapse_time: get_value(Field::AppliedLapse),
            replacement_time: get_value(Field::Replacement),
            lease_end: get_value(Field::LeaseEnd),
            own_serial: get_value(Field::OwnSerial),
            early_activation_time: get_value(Field::EarlyActivation),
        }
    }
}

/// A member's events, and the subscriber's registers while the events had those values.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    pub events: Events,
    pub register: Register,
    pub removal_bound: Serial,
    pub gap_serial: Serial,
}

impl Record {
    pub fn requires_readmission(&self) -> bool {
        self.register.state.requires_readmission() || self.removal_bound > self.register.revoked_serial
    }

    /// Returns whether every ticket is void, also one whose record the roster has lost.
    pub fn is_void(&self) -> bool {
        self.register.state == SubscriberState::Removed && self.register.revoked_serial >= self.gap_serial
    }

    /// Returns the time of the latest lapse. A removal by an administrator counts as one, and its bound is its time.
    pub fn get_lapse_time(&self) -> EventTime {
        let Events { lapse_time, lease_end, own_serial, early_activation_time, .. } = self.events;
        let bound_time = Some(self.removal_bound.0).filter(|bound| *bound >= lease_end);
        // A full roster and the release 0.1.0 store no bound, so only the serial shows their removals.
        let min_serial = if lease_end == 0 { 0 } else { lease_end.saturating_add(MAX_SERIAL_LEAD_S) };
        let serial = self.register.revoked_serial.0.max(1);
        let serial_time = Some(serial).filter(|serial| *serial > own_serial && *serial >= min_serial);
        let removal_time = bound_time.max(serial_time).filter(|time| *time > 0 && self.requires_readmission());
        // A removal that is in force has followed every activation whose ticket was issued.
        lapse_time.max(removal_time.map_or(0, |time| time.max(early_activation_time)))
    }

    /// Returns `None` for an unknown member. Of two events with the same time, the lapse counts.
    pub fn get_status(&self) -> Option<Status> {
        match (self.events.activation_time, self.get_lapse_time()) {
            (0, 0) => (self.register.state != SubscriberState::Absent).then_some(Status::Active),
            (activation_time, lapse_time) if activation_time > lapse_time => Some(Status::Active),
            _ => Some(Status::Lapsed),
        }
    }

    /// Returns whether a lapsed member must still be removed. A lapse is applied once, so its repetition undoes no
    /// later readmission by an administrator.
    pub fn requires_removal(&self) -> bool {
        let is_applied = self.events.applied_lapse_time >= self.get_lapse_time();
        !self.is_void() && (!is_applied || self.register.revoked_serial < self.gap_serial)
    }
}

#[cfg(test)]
mod tests {
    use SubscriberState::{Absent, Active, Removed, Removing};

    use super::*;

    fn create_record(activation_time: u32, lapse_time: u32, serial: u32, state: SubscriberState) -> Record {
        let events = Events { activation_time, lapse_time, lease_end: 502, ..Events::default() };
        Record { events, register: Register { revoked_serial: Serial(serial), state }, ..Record::default() }
    }

    #[test]
    fn newest_event_decides_and_an_external_removal_is_one() {
        let cases = [
            ((0, 0, 0, Absent), None),
            ((0, 0, 0, Active), Some(Status::Active)),
            ((100, 0, 0, Absent), Some(Status::Active)),
            ((100, 100, 0, Active), Some(Status::Lapsed)),
            // The service has removed at the time 500.
            ((101, 100, 500, Removed), Some(Status::Active)),
            ((0, 0, 500, Removed), Some(Status::Active)),
            // An administrator has removed at the time 600.
            ((101, 100, 600, Removed), Some(Status::Lapsed)),
            ((600, 100, 600, Removed), Some(Status::Lapsed)),
            ((601, 100, 600, Removed), Some(Status::Active)),
            ((101, 100, 600, Active), Some(Status::Active)),
        ];
        for ((activation_time, lapse_time, serial, state), expected_status) in cases {
            let record = create_record(activation_time, lapse_time, serial, state);
            assert_eq!(record.get_status(), expected_status, "{record:?}");
        }
    }

    #[test]
    fn bound_tells_repeated_own_removals_from_an_external_one() {
        for (bound, expected_status) in [(500, Status::Active), (502, Status::Lapsed)] {
            let record = Record { removal_bound: Serial(bound), ..create_record(101, 100, 502, Removed) };
            assert_eq!(record.get_status(), Some(expected_status), "{record:?}");
        }
    }

    #[test]
    fn interrupted_external_removal_is_completed() {
        for state in [Active, Removing] {
            let record = Record { removal_bound: Serial(600), ..create_record(100, 0, 0, state) };
            assert_eq!((record.get_status(), record.requires_removal()), (Some(Status::Lapsed), true));
        }
    }

    #[test]
    fn applied_lapse_is_repeated_only_after_a_data_loss() {
        let mut record = create_record(0, 100, 500, Active);
        assert!(record.requires_removal());
        record.events.applied_lapse_time = 100;
        assert!(!record.requires_removal());
        record.gap_serial = Serial(700);
        assert!(record.requires_removal());
    }
}
