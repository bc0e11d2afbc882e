//! The registers that the membership service and the commands keep about one member, and where the roster has them.

use blindrelay_proto::{Serial, StreamId, SubscriberId};
use blindrelay_roster::register::{GAP_SUBSCRIBER, METADATA_CHANNEL};
use blindrelay_roster::tables::{Table, get_field_key};

use super::{Register, SubscriberState};

/// One max-register of a member. Its number is part of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[non_exhaustive]
pub enum MemberField {
    /// The time of the latest activation.
    Activation = 0,
    /// The time of the latest lapse.
    Lapse = 1,
    /// The time of the latest lapse whose tickets are void.
    AppliedLapse = 2,
    /// The time of the latest replacement whose tickets are void.
    Replacement = 3,
    /// Only the release 0.4.0 wrote this: the end of its latest lease.
    LegacyLeaseEnd = 4,
    /// Only the release 0.4.0 wrote this: the highest serial that its service revoked.
    LegacyOwnSerial = 5,
    /// Only the release 0.4.0 wrote this: the latest activation that it applied before that activation's time.
    LegacyEarlyActivation = 6,
    /// The next serial under which an administrator recorded the expiry of a ticket that the service has replaced.
    ExpirySerial = 7,
    /// The highest serial that the service may revoke, or whose removal an activation has outranked. Its tickets exceed it.
    RevocableSerial = 8,
    /// The highest serial that the service may give to a ticket, if the subscriber's register does not imply it.
    IssuedSerial = 9,
    /// `u32::MAX` minus the Unix time of the service's first start. All members share it.
    InvertedStartTime = 10,
    /// See [`RemovalRecord`](super::RemovalRecord).
    RemovalRecord = 11,
    /// The subscriber's register, which publishers enforce.
    Subscriber = 12,
    /// The roster's gap serial.
    GapSerial = 13,
    /// The highest revoked serial above which the service has issued. It is in the channel, so a publisher restores it with that revocation.
    ReadmittedSerial = 14,
    /// The latest activation that a removal has followed although it is dated after that removal. It is in the channel, so
    /// lists and publishers restore it.
    RemovedActivation = 15,
}

impl MemberField {
    /// Every field, by its number.
    pub const ALL: [Self; 16] = [
        Self::Activation,
        Self::Lapse,
        Self::AppliedLapse,
        Self::Replacement,
        Self::LegacyLeaseEnd,
        Self::LegacyOwnSerial,
        Self::LegacyEarlyActivation,
        Self::ExpirySerial,
        Self::RevocableSerial,
        Self::IssuedSerial,
        Self::InvertedStartTime,
        Self::RemovalRecord,
        Self::Subscriber,
        Self::GapSerial,
        Self::ReadmittedSerial,
        Self::RemovedActivation,
    ];

    /// Returns the ID of the channel or table that has this field for the members of `channel`.
    pub fn get_table(self, channel: StreamId) -> StreamId {
        match self {
            Self::Subscriber | Self::ReadmittedSerial | Self::RemovedActivation => channel,
            Self::GapSerial => METADATA_CHANNEL,
            Self::RemovalRecord | Self::RevocableSerial | Self::IssuedSerial => Table::RemovalBounds.get_id(channel),
            _ => Table::MemberEvents.get_id(channel),
        }
    }

    /// Returns the key of this field for the member `id`.
    pub fn get_key(self, id: SubscriberId) -> SubscriberId {
        match self {
            Self::Subscriber | Self::RemovalRecord => id,
            Self::GapSerial => GAP_SUBSCRIBER,
            // No ticket has these serials.
            Self::ReadmittedSerial => id.get_suspension_key(Serial(0)),
            Self::RemovedActivation => id.get_suspension_key(Serial(u32::MAX)),
            Self::InvertedStartTime => get_field_key(&[], self as u8),
            _ => get_field_key(&id.0, self as u8),
        }
    }

    /// Returns the number of this field, if its key is the result of [`get_field_key`] for each member.
    pub(super) fn get_hashed_number(self) -> Option<u8> {
        (self <= Self::IssuedSerial).then_some(self as u8)
    }

    /// Returns this field with the register that stores the number `value`. A nearly full roster refuses new active
    /// registers first, so those that a removal needs have the state `Removed`.
    pub fn create_entry(self, value: u32) -> (Self, Register) {
        let state = if self == Self::Activation { SubscriberState::Active } else { SubscriberState::Removed };
        (self, Register { revoked_serial: Serial(value), state })
    }
}
