//! What the roster records about one subscriber of one channel.

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Serial, StreamId, SubscriberId, UnixTime};
use serde::{Deserialize, Serialize};

/// A reserved channel whose registers describe gaps in the roster's own records.
///
/// The register of [`GAP_SUBSCRIBER`] rises whenever tickets may exist that the roster does not know. The register of
/// [`get_completeness_marker`] reaches that value when an administrator has recorded all ticket holders of a channel.
pub const METADATA_CHANNEL: StreamId = StreamId([0; 16]);
/// The key of the gap serial in [`METADATA_CHANNEL`]. No removal writes a lower serial than the gap serial.
pub const GAP_SUBSCRIBER: SubscriberId = SubscriberId([0; 16]);
/// The key in [`METADATA_CHANNEL`] of the highest serial that a removal has taken from the Unix time while the roster
/// had no room for a bound per subscriber.
pub const CLOCK_REMOVAL_KEY: SubscriberId = SubscriberId([u8::MAX; 16]);
/// The highest serial that a clock can produce, which leaves serials for later readmissions.
const MAX_CLOCK_GAP_SERIAL: u32 = u32::MAX - (1 << 24);

/// Returns a serial that no ticket from before the time `wall` exceeds.
pub fn get_clock_serial(wall: UnixTime) -> Serial {
    Serial(wall.0.min(MAX_CLOCK_GAP_SERIAL.into()) as u32)
}

/// Returns the key in [`METADATA_CHANNEL`] that an administrator removes to mark the records of `channel` as complete.
pub fn get_completeness_marker(channel: StreamId) -> SubscriberId {
    SubscriberId(channel.0)
}

/// Returns the key in [`METADATA_CHANNEL`] of the highest gap serial for which an administrator has stated that every
/// subscriber list of `channel` is recorded.
pub fn get_recovery_marker(channel: StreamId) -> SubscriberId {
    SubscriberId(truncate(&hash_parts("blindrelay completed recovery", &[&channel.0])))
}

/// Returns the channel under which nodes store the highest incarnation of `channel` that completed its registration.
#[cfg_attr(not(feature = "server"), expect(dead_code, reason = "only a node stores completions"))]
pub(crate) fn get_completion_channel(channel: StreamId) -> StreamId {
    StreamId(truncate(&hash_parts("blindrelay completed incarnation", &[&channel.0])))
}

/// Whether a subscriber may hold a valid ticket. At the same revoked serial, a later variant replaces an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[non_exhaustive]
pub enum SubscriberState {
    /// The roster has no record of the subscriber.
    #[default]
    Absent,
    /// A removal may not have voided every ticket: it was interrupted, or it is from a database of format version 1,
    /// which does not record whether a readmission followed.
    Unknown,
    /// All tickets are void, and only a readmission issues another.
    Removed,
    /// A ticket was issued after the latest removal.
    Active,
    /// A removal has begun, and a minority may hold its result. Outside a [`Register`], it is reported as `Unknown`.
    Removing,
}

/// A max-register, ordered by `revoked_serial` and then by `state`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Register {
    /// Tickets with this serial or a lower one are void.
    pub revoked_serial: Serial,
    /// What followed the revocation of that serial.
    pub state: SubscriberState,
}

impl Register {
    /// Returns the register of a subscriber whose tickets up to `revoked_serial` were removed.
    pub fn removed(revoked_serial: Serial) -> Self {
        Self { revoked_serial, state: SubscriberState::Removed }
    }

    /// Returns the lowest serial that is not revoked. No ticket exceeds `u32::MAX`, so saturation leaves none valid.
    pub fn get_next_serial(self) -> Serial {
        Serial(self.revoked_serial.0.saturating_add(1))
    }
}

impl SubscriberState {
    /// Returns whether only a readmission issues a ticket in this state.
    pub fn requires_readmission(self) -> bool {
        matches!(self, Self::Unknown | Self::Removed | Self::Removing)
    }

    /// Returns whether the roster knows of a ticket that may be valid.
    pub fn may_hold_ticket(self) -> bool {
        matches!(self, Self::Unknown | Self::Active | Self::Removing)
    }
}

/// What is decided about the tickets that the release 0.1.0 may have issued after a removal, by a readmission or by an
/// import that lacked the removal. It is stored under [`SubscriberId::get_suspension_key`], and only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SuspensionState {
    /// Nothing is decided, so publishers refuse the tickets.
    Undecided = 1,
    /// An administrator has confirmed the tickets.
    Confirmed = 2,
    /// A list shows the subscriber as removed, so publishers refuse the tickets.
    Disputed = 3,
    /// An administrator has readmitted the subscriber, or confirmed the tickets after the dispute.
    Lifted = 4,
}

impl SuspensionState {
    /// Returns the state that `register` stores, if any.
    pub fn from_register(register: Register) -> Option<Self> {
        let states = [Self::Undecided, Self::Confirmed, Self::Disputed, Self::Lifted];
        states.into_iter().find(|state| state.to_register().revoked_serial == register.revoked_serial)
    }

    /// Returns the register that stores this state.
    pub fn to_register(self) -> Register {
        Register::removed(Serial(self as u32))
    }
}
