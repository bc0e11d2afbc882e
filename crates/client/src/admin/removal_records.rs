//! The record that an administrator's removal writes before anything else. See `journal/removal-records.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_proto::{Serial, StreamId, SubscriberId};
use blindrelay_roster::register::{CLOCK_REMOVAL_KEY, METADATA_CHANNEL};
use blindrelay_roster::tables::Table;

use super::roster::RosterClient;
use super::{AdminError, MemberField, Register, SubscriberState};

/// A lower serial of a removal is no Unix time: the releases up to 0.2.0 counted from 1.
const MIN_DATED_SERIAL: Serial = Serial(1_000_000_000);

/// Returns the Unix time of a removal that revoked `serial`, if that shows one.
pub fn get_removal_time(serial: Serial) -> Option<u32> {
    (serial >= MIN_DATED_SERIAL).then_some(serial.0)
}

/// Returns whether a list must repeat its removal up to `serial` after a data loss: the membership service has since acted
/// without knowing that removal, and no activation outranks it. `get_register` returns the member's fields.
pub fn is_removal_overridden(serial: Serial, get_register: impl Fn(MemberField) -> Register) -> bool {
    use MemberField::{Activation, GapSerial, InvertedStartTime, IssuedSerial, RemovedActivation, RevocableSerial};
    let get_serial = |field| get_register(field).revoked_serial;
    let is_unknown = match RemovalRecord::from_register(get_register(MemberField::RemovalRecord)) {
        RemovalRecord::Legacy(_) => false,
        RemovalRecord::Written(bound) => bound < get_serial(IssuedSerial),
        RemovalRecord::Outranked(bound) => bound < serial,
    };
    let has_acted = get_serial(IssuedSerial).max(get_serial(RevocableSerial)) >= get_serial(GapSerial);
    // A removal without a time preceded the service's first start.
    let time = get_removal_time(serial).unwrap_or((u32::MAX - get_serial(InvertedStartTime).0).saturating_sub(1));
    has_acted && is_unknown && get_serial(Activation).0 <= time.max(get_serial(RemovedActivation).0)
}

/// Returns the serial that a list revokes for an overridden removal, after it has restored the record and then read
/// the fields that `get_register` returns.
pub fn get_repeated_serial(get_register: impl Fn(MemberField) -> Register) -> Serial {
    let serials = [MemberField::IssuedSerial, MemberField::GapSerial].map(|field| get_register(field).revoked_serial);
    serials.into_iter().fold(get_register(MemberField::Subscriber).get_next_serial(), Serial::max)
}

/// The latest removal of a subscriber by an administrator. Its **bound** is both its Unix time and the lowest serial that it revokes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::exhaustive_enums, reason = "the membership service must decide every kind of record")]
pub enum RemovalRecord {
    /// The releases 0.3.0 and 0.4.0 stored this bound, or 0 if there is none. It may be the membership service's own.
    Legacy(Serial),
    /// The removal is in force until an activation outranks it, or an administrator readmits the subscriber.
    Written(Serial),
    /// The membership service has found no removal up to this bound in force.
    Outranked(Serial),
}

impl RemovalRecord {
    /// Returns the record that `register` stores.
    pub fn from_register(Register { revoked_serial, state }: Register) -> Self {
        match state {
            SubscriberState::Removed => Self::Written(revoked_serial),
            SubscriberState::Removing => Self::Outranked(revoked_serial),
            _ => Self::Legacy(revoked_serial),
        }
    }

    /// Returns the register that stores this record. At the same bound, `Outranked` replaces the others.
    pub fn to_register(self) -> Register {
        let state = match self {
            Self::Legacy(_) => SubscriberState::Active,
            Self::Written(_) => SubscriberState::Removed,
            Self::Outranked(_) => SubscriberState::Removing,
        };
        Register { revoked_serial: self.get_bound(), state }
    }

    /// Returns the bound.
    pub fn get_bound(self) -> Serial {
        let (Self::Legacy(bound) | Self::Written(bound) | Self::Outranked(bound)) = self;
        bound
    }

    /// Returns the lowest bound of a `Written` record that the roster stores over this one.
    pub fn get_next_bound(self) -> Serial {
        Serial(self.get_bound().0.saturating_add((!matches!(self, Self::Written(_))).into()))
    }

    /// Returns whether the subscriber's `register` shows a readmission that followed this removal.
    pub fn is_undone_by(self, register: Register) -> bool {
        register.state == SubscriberState::Active && register.revoked_serial >= self.get_bound()
    }

    /// Returns the bound with which a removal must write its record again, after it has written one and then read this
    /// one, `issued_serial` and the subscriber's `register`. `None` means that it is in force, and covers every ticket of the service.
    pub fn get_raised_bound(self, issued_serial: Serial, register: Register) -> Option<Serial> {
        let readmitted_serial = if self.is_undone_by(register) { register.get_next_serial() } else { Serial(0) };
        Some(self.get_next_bound().max(issued_serial).max(readmitted_serial)).filter(|bound| *bound > self.get_bound())
    }
}

impl RosterClient {
    /// Puts a record with at least `clock_serial` in force for each of `ids`. Returns the IDs by their bounds.
    pub async fn record_removals(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: Vec<SubscriberId>,
        clock_serial: Serial,
    ) -> Result<BTreeMap<Serial, Vec<SubscriberId>>, AdminError> {
        let table = Table::RemovalBounds.get_id(channel);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut pending = Vec::from_iter(ids.into_iter().map(|id| (id, clock_serial)));
        while !pending.is_empty() {
            let entries = pending.iter().map(|(id, bound)| (*id, RemovalRecord::Written(*bound).to_register()));
            let entries: Vec<_> = entries.collect();
            let ids = Vec::from_iter(pending.drain(..).map(|(id, _)| id));
            let unrecorded_ids = match self.write_registers(timeout, table, entries.clone()).await {
                Err(error) if error.is_roster_full() => {
                    self.write_without_room(timeout, table, entries, clock_serial).await?
                }
                result => result.map(|()| BTreeSet::new())?,
            };
            let read_field = |field| self.read_field(timeout, channel, field, ids.clone());
            let (records, issued, registers) = tokio::try_join!(
                read_field(MemberField::RemovalRecord),
                read_field(MemberField::IssuedSerial),
                read_field(MemberField::Subscriber)
            )?;
            for (index, id) in ids.into_iter().enumerate() {
                let record = RemovalRecord::from_register(records[index]);
                match record.get_raised_bound(issued[index].revoked_serial, registers[index]) {
                    Some(bound) if !unrecorded_ids.contains(&id) => pending.push((id, bound)),
                    _ => groups.entry(record.get_bound().max(clock_serial)).or_default().push(id),
                }
            }
        }
        Ok(groups)
    }

    /// Records the activations of `ids` that are dated after `clock_serial`, which a removal follows. Returns those entries.
    pub async fn record_removed_activations(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: &[SubscriberId],
        clock_serial: Serial,
    ) -> Result<Vec<(SubscriberId, Register)>, AdminError> {
        let activations = self.read_field(timeout, channel, MemberField::Activation, ids.to_vec()).await?;
        let early = ids.iter().zip(activations).filter(|(_, activation)| activation.revoked_serial > clock_serial);
        let entries = Vec::from_iter(early.map(|(id, activation)| {
            (MemberField::RemovedActivation.get_key(*id), Register::removed(activation.revoked_serial))
        }));
        // Only a recovery needs them, so a full roster does without.
        match self.write_registers(timeout, channel, entries.clone()).await {
            Err(error) if error.is_roster_full() => Ok(Vec::new()),
            result => result.map(|()| entries),
        }
    }

    /// Writes those of `entries` that a full roster has room for, and returns the keys of the others. Those share one
    /// bound. The membership service announces no serial for a subscriber without a record, so it needs none of theirs.
    async fn write_without_room(
        &self,
        timeout: Duration,
        table: StreamId,
        entries: Vec<(SubscriberId, Register)>,
        clock_serial: Serial,
    ) -> Result<BTreeSet<SubscriberId>, AdminError> {
        let stored = self.read_registers(timeout, table, entries.iter().map(|(id, _)| *id).collect()).await?;
        let (absent, present): (Vec<_>, Vec<_>) =
            entries.into_iter().zip(stored).partition(|(_, stored)| *stored == Register::default());
        self.write_registers(timeout, table, present.into_iter().map(|(entry, _)| entry).collect()).await?;
        let shared_bound = vec![(CLOCK_REMOVAL_KEY, Register::removed(clock_serial))];
        match self.write_registers(timeout, METADATA_CHANNEL, shared_bound).await {
            // A membership credential may not write the reserved channel. An invalid credential fails in the next step.
            Ok(()) | Err(AdminError::Untrusted(_)) => Ok(absent.into_iter().map(|((id, _), _)| id).collect()),
            Err(error) => Err(error),
        }
    }
}
