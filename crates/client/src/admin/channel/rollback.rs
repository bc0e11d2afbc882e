//! Finds the removals of a subscriber list that the roster has lost, and restores those since the last accepted loss.

use std::collections::HashSet;

use blindrelay_proto::SubscriberId;

use super::comparison::Comparison;
use super::migration::add_spellings;
use super::observer::Warning;
use super::overridden::find_overridden_ids;
use super::session::ChannelAdmin;
use super::standing::Standing;
use crate::admin::{Admin, AdminError, Register, SubscriberState};
use crate::store::SubscriberList;

/// Returns the registers of `list` whose revoked serial the roster lacks, whether or not the loss was accepted.
async fn find_lost_registers(
    admin: &Admin,
    list: &SubscriberList,
) -> Result<Vec<(SubscriberId, Register)>, AdminError> {
    if list.registers.is_empty() {
        return Ok(Vec::new());
    }
    let gap_serial = admin.read_gap_serial().await?;
    // After an accepted loss, `sync` does not restore the suspension of a serial that has since been revoked.
    let subscribers = list.registers.iter().filter(|(id, _)| !id.is_suspension_key());
    let keys = subscribers.map(|(id, register)| id.get_suspension_key(register.get_next_serial()));
    let current_keys: HashSet<_> = keys.filter(|key| list.registers.contains_key(key)).collect();
    let listed = list.registers.iter().filter(|(id, register)| {
        !id.is_suspension_key() || current_keys.contains(id) || register.revoked_serial >= gap_serial
    });
    let stored = admin.read_registers(list.get_channel(), listed.clone().map(|(id, _)| *id).collect()).await?;
    let lost = listed.zip(stored).filter(|((_, listed), stored)| listed.revoked_serial > stored.revoked_serial);
    let create_entry = |((id, listed), _): ((&SubscriberId, &Register), _)| match listed.state {
        // Only another directory's list can tell whether a readmission followed.
        SubscriberState::Removed => (*id, Register { state: SubscriberState::Unknown, ..*listed }),
        _ => (*id, *listed),
    };
    Ok(lost.map(create_entry).collect())
}

/// Counts the removals of `list` that the roster lacks: those with a serial, or else those without.
pub async fn count_lost_removals(admin: &Admin, list: &SubscriberList) -> Result<usize, AdminError> {
    if let count @ 1.. = find_lost_registers(admin, list).await?.len() {
        return Ok(count);
    }
    if !list.registers.is_empty() {
        let gap_serial = admin.read_gap_serial().await?;
        if let count @ 1.. = find_overridden_ids(admin, list, gap_serial, list.registers.keys().copied()).await?.len() {
            return Ok(count);
        }
    }
    add_spellings(admin, list);
    let mut names = Vec::new();
    for (name, _) in list.entries.iter().filter(|(_, entry)| entry.is_removed) {
        if !list.registers.contains_key(&admin.list_pseudonyms(name)?[0]) {
            names.push(name);
        }
    }
    if names.is_empty() {
        return Ok(0);
    }
    let records = Comparison::read_records(admin, list, &names).await?.records;
    Ok(records.iter().filter(|record| record.standing == Standing::RemovalLost).count())
}

/// Writes the result of [`find_lost_registers`] to the roster, and warns if there is any. Removals from before an
/// accepted loss are left to `sync`, which may have to repeat them.
pub(super) async fn restore_lost_registers(channel: &ChannelAdmin<'_>) -> Result<(), AdminError> {
    let ChannelAdmin { admin, list, observer, .. } = channel;
    let mut registers = find_lost_registers(admin, list).await?;
    if !registers.is_empty() {
        let gap_serial = admin.read_gap_serial().await?;
        registers.retain(|(_, register)| register.revoked_serial >= gap_serial);
    }
    if !registers.is_empty() {
        observer.handle_warning(Warning::Rollback(registers.len()));
        admin.restore_registers(list.get_channel(), list.gap_serial, registers).await?;
        observer.handle_warning(Warning::RollbackRepaired);
    }
    Ok(())
}
