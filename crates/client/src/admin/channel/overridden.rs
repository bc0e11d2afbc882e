//! What a list restores after a data loss for the membership service, which may have raised a subscriber's register since.
//!
//! Removals and readmissions are restored as records with their original times. So the result does not depend on the order
//! of the lists and of the site's events.

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_proto::{Serial, StreamId, SubscriberId};

use super::migration::UPGRADE_GAP_SERIAL;
use crate::admin::MemberField::{
    self, Activation, GapSerial, InvertedStartTime, IssuedSerial, LegacyOwnSerial, ReadmittedSerial, RemovedActivation,
    RevocableSerial,
};
use crate::admin::{
    Admin, AdminError, Register, RemovalRecord, SubscriberState, get_removal_time, get_repeated_serial,
    is_removal_overridden,
};
use crate::store::SubscriberList;

/// Reads `fields` in their order. Returns what gives the fields of the member with an index of `ids`.
async fn read_fields(
    admin: &Admin,
    channel: StreamId,
    gap_serial: Serial,
    ids: &[SubscriberId],
    fields: &[MemberField],
) -> Result<impl Fn(usize, MemberField) -> Register + use<>, AdminError> {
    let mut columns = BTreeMap::new();
    for field in fields {
        let keys = ids.iter().map(|id| field.get_key(*id)).collect();
        columns.insert(*field, admin.read_registers(field.get_table(channel), keys).await?);
    }
    Ok(
        move |index: usize, field| {
            if field == GapSerial { Register::removed(gap_serial) } else { columns[&field][index] }
        },
    )
}

/// Returns whether `list` has the subscriber `id` in `state` since before the loss with `gap_serial`.
fn precedes_loss(list: &SubscriberList, id: &SubscriberId, state: SubscriberState, gap_serial: Serial) -> bool {
    let listed = list.get_register(id);
    gap_serial > UPGRADE_GAP_SERIAL
        && !id.is_suspension_key()
        && listed.state == state
        && (Serial(1)..gap_serial).contains(&listed.revoked_serial)
}

/// Makes those of the `registers` of `ids` active that a publisher has restored together with the service's readmission.
/// Returns their IDs.
pub(super) async fn apply_service_readmissions(
    admin: &Admin,
    channel: StreamId,
    ids: &[SubscriberId],
    registers: &mut [Register],
) -> Result<BTreeSet<SubscriberId>, AdminError> {
    let is_restored =
        |register: &Register| register.state == SubscriberState::Unknown && register.revoked_serial > Serial(0);
    let restored: Vec<_> = ids.iter().zip(registers).filter(|(_, register)| is_restored(register)).collect();
    let keys = restored.iter().map(|(id, _)| ReadmittedSerial.get_key(**id)).collect();
    let mut readmitted_ids = BTreeSet::new();
    for ((id, register), readmitted) in restored.into_iter().zip(admin.read_registers(channel, keys).await?) {
        if readmitted.revoked_serial == register.revoked_serial {
            register.state = SubscriberState::Active;
            readmitted_ids.insert(*id);
        }
    }
    Ok(readmitted_ids)
}

/// Returns those of `subscribers`, each given with its revoked serial, whose tickets the service has voided last by a
/// replacement. They have no activation, so their links keep the expiry of those tickets.
pub(super) async fn find_replaced_ids(
    admin: &Admin,
    channel: StreamId,
    subscribers: Vec<(SubscriberId, Serial)>,
) -> Result<BTreeSet<SubscriberId>, AdminError> {
    let (ids, serials): (Vec<_>, Vec<_>) = subscribers.into_iter().unzip();
    let get_register =
        read_fields(admin, channel, Serial(0), &ids, &[ReadmittedSerial, LegacyOwnSerial, Activation]).await?;
    let is_replaced = |index: &usize| {
        [ReadmittedSerial, LegacyOwnSerial]
            .map(|field| get_register(*index, field).revoked_serial)
            .contains(&serials[*index])
            && get_register(*index, Activation) == Register::default()
    };
    Ok((0..ids.len()).filter(is_replaced).map(|index| ids[index]).collect())
}

/// Restores the readmissions of `list` as outranked records, and the activations that its removals have followed.
pub(super) async fn restore_member_fields(
    admin: &Admin,
    list: &SubscriberList,
    gap_serial: Serial,
) -> Result<(), AdminError> {
    let channel = list.get_channel();
    let activations = list.registers.iter().filter(|(key, _)| RemovedActivation.get_key(**key) == **key);
    admin.write_registers(channel, activations.map(|(key, register)| (*key, *register)).collect()).await?;
    let readmitted = list.registers.iter().filter(|(id, register)| {
        precedes_loss(list, id, SubscriberState::Active, gap_serial)
            && get_removal_time(register.revoked_serial).is_some()
    });
    let records =
        readmitted.map(|(id, register)| (*id, RemovalRecord::Outranked(register.revoked_serial).to_register()));
    admin.write_registers(MemberField::RemovalRecord.get_table(channel), records.collect()).await
}

/// Returns those of `ids` whose removal `list` has from before the loss with `gap_serial`, and that the service has
/// served without knowing that removal or a newer activation.
pub(super) async fn find_overridden_ids(
    admin: &Admin,
    list: &SubscriberList,
    gap_serial: Serial,
    ids: impl Iterator<Item = SubscriberId>,
) -> Result<BTreeSet<SubscriberId>, AdminError> {
    let ids: Vec<_> = ids.filter(|id| precedes_loss(list, id, SubscriberState::Removed, gap_serial)).collect();
    // The service writes the activation first, so it is read last.
    let fields =
        [IssuedSerial, RevocableSerial, MemberField::RemovalRecord, RemovedActivation, InvertedStartTime, Activation];
    let get_register = read_fields(admin, list.get_channel(), gap_serial, &ids, &fields).await?;
    let is_overridden = |&(index, id): &(usize, &SubscriberId)| {
        is_removal_overridden(list.get_register(id).revoked_serial, |field| get_register(index, field))
    };
    Ok(ids.iter().enumerate().filter(is_overridden).map(|(_, id)| *id).collect())
}

/// Puts the overridden removals of `list` in force, voids the links since, and returns the new registers. Call it after
/// the list's registers are restored, since a request to the service may come just before that.
pub(super) async fn repeat_overridden_removals(
    admin: &Admin,
    list: &SubscriberList,
    gap_serial: Serial,
) -> Result<BTreeMap<SubscriberId, Register>, AdminError> {
    let channel = list.get_channel();
    let ids = find_overridden_ids(admin, list, gap_serial, list.registers.keys().copied()).await?;
    let get_serial = |id: &SubscriberId| list.get_register(id).revoked_serial;
    let (ids, undated_ids): (Vec<_>, Vec<_>) =
        ids.into_iter().partition(|id| get_removal_time(get_serial(id)).is_some());
    let table = MemberField::RemovalRecord.get_table(channel);
    let records = ids.iter().map(|id| (*id, RemovalRecord::Written(get_serial(id)).to_register()));
    admin.write_registers(table, records.collect()).await?;
    let get_register = read_fields(admin, channel, gap_serial, &ids, &[IssuedSerial, MemberField::Subscriber]).await?;
    let create_entry = |(index, id): (_, &SubscriberId)| {
        (*id, Register::removed(get_repeated_serial(|field| get_register(index, field))))
    };
    let entries = Vec::from_iter(ids.iter().enumerate().map(create_entry));
    // With this, the register alone does not keep the member removed once another list has restored a readmission.
    let revocable = entries.iter().map(|(id, register)| (RevocableSerial.get_key(*id), *register));
    admin.write_registers(table, revocable.collect()).await?;
    admin.write_registers(channel, entries.clone()).await?;
    let mut registers = admin.remove_pseudonyms(channel, &undated_ids).await?;
    registers.extend(entries);
    Ok(registers)
}
