//! Compares the subscriber list with the roster, and finds what the roster has lost.
//!
//! The list keeps the highest register that it has seen of each subscriber who was ever removed. Registers merge by
//! their maximum, so the lists of several directories restore the roster in any order.

use std::collections::{BTreeSet, HashSet};

use blindrelay_proto::{PublicIdentity, Serial, SubscriberId};

use super::migration::{Suspensions, UPGRADE_GAP_SERIAL, apply_migrated_removal};
use super::overridden::{apply_service_readmissions, find_overridden_ids, find_replaced_ids};
use super::record::{Repair, SubscriberRecord};
use super::standing::Standing;
use crate::admin::{Admin, AdminError, Register, SubscriberState};
use crate::store::{SubscriberEntry, SubscriberList};

/// Returns the serial of a ticket of `entry` that took a gap serial, unless it may be a readmission since the latest loss.
fn find_gap_issue(entry: Option<&SubscriberEntry>, listed: Register, stored_gap_serial: Serial) -> Option<Serial> {
    let serial = entry.filter(|entry| !entry.is_removed)?.find_max_serial()?;
    let may_be_readmission = listed.revoked_serial > Serial(0) && serial == stored_gap_serial;
    (serial > listed.get_next_serial() && !may_be_readmission).then_some(serial)
}

/// The records of some names.
pub struct Comparison {
    /// In the order of the names.
    pub records: Vec<SubscriberRecord>,
    /// The higher of the roster's and the list's gap serial.
    pub gap_serial: Serial,
    /// Whether another list may have tickets that the roster has lost, and that are still to be recorded.
    pub is_recovery_pending: bool,
    pub suspensions: Suspensions,
    /// The subscribers whose listed tickets the membership service has replaced by a link with their expiry.
    pub replaced_ids: BTreeSet<SubscriberId>,
    /// The list's tickets that took the gap serial, and that a restored removal therefore does not void.
    gap_issues: Vec<(SubscriberId, Serial)>,
    /// The next serial of each subscriber whose own key the list has, or the serial of its ticket if that is void.
    own_keys: Vec<(SubscriberId, Serial)>,
    /// Those keys, unless their tickets are void.
    listed_keys: Vec<(SubscriberId, PublicIdentity)>,
}

impl Comparison {
    /// Reads the roster's registers of `names`.
    pub async fn read_records(
        admin: &Admin,
        list: &SubscriberList,
        names: &[impl AsRef<str>],
    ) -> Result<Self, AdminError> {
        let channel = list.get_channel();
        let stored_gap_serial = admin.read_gap_serial().await?;
        let gap_serial = stored_gap_serial.max(list.gap_serial);
        let id_groups = names.iter().map(|name| admin.list_pseudonyms(name.as_ref())).collect::<Result<Vec<_>, _>>()?;
        let mut registers = admin.read_subscriber_registers(channel, id_groups.concat()).await?;
        let readmitted_ids = apply_service_readmissions(admin, channel, &id_groups.concat(), &mut registers).await?;
        let mut records = Vec::with_capacity(names.len());
        let mut offset = 0;
        let mut suspensions = Suspensions::default();
        let (mut gap_issues, mut own_keys, mut uncovered_indices) = (Vec::new(), Vec::new(), Vec::new());
        let mut listed_keys = Vec::new();
        for (name, ids) in names.iter().zip(id_groups) {
            let entry = list.find_entry(name.as_ref());
            let stored = &registers[offset..][..ids.len()];
            if gap_serial > Serial(0) {
                suspensions.add_candidates(records.len(), entry, &ids, stored);
            }
            let mut record = SubscriberRecord::new(list, entry, &ids, stored, gap_serial);
            if record.repair == Repair::None && readmitted_ids.contains(&record.id) {
                record.repair = Repair::Merge;
            }
            if !record.has_removal_serial && entry.is_some_and(|entry| entry.is_removed) {
                apply_migrated_removal(&mut record, list, stored, gap_serial);
            }
            if let Some(serial) = find_gap_issue(entry, list.get_register(&record.id), stored_gap_serial) {
                gap_issues.push((record.id, serial));
                // Another directory has restored a removal, and the roster may have lost this ticket's gap issue.
                if record.standing.requires_readmission()
                    && matches!(record.register.state, SubscriberState::Absent | SubscriberState::Unknown)
                    && serial > record.register.revoked_serial
                {
                    uncovered_indices.push(records.len());
                }
            }
            if let Some(key) = record.find_listed_key(entry) {
                own_keys.push((record.id, record.register.get_next_serial()));
                listed_keys.push((record.id, key));
            } else if let Some(entry) = entry.filter(|entry| entry.public_key.is_some()) {
                own_keys.extend(entry.find_max_serial().map(|serial| (record.id, serial)));
            }
            records.push(record);
            offset += ids.len();
        }
        suspensions.read_states(admin, list, &mut records).await?;
        for index in uncovered_indices {
            if records[index].standing.requires_readmission() {
                records[index].repair = Repair::Removal;
            }
        }

        // A directory that does not know of a lost removal may have issued a ticket since the loss.
        let is_unsettled = |record: &&mut SubscriberRecord| {
            matches!(record.standing, Standing::RemovalLost | Standing::Unknown) && record.has_removal_serial
        };
        let lost: Vec<_> = records.iter_mut().filter(is_unsettled).collect();
        let serials = admin.read_gap_issues(channel, lost.iter().map(|record| record.id).collect()).await?;
        for (record, serial) in lost.into_iter().zip(serials) {
            if serial > record.register.revoked_serial {
                (record.repair, record.is_disputed) = (Repair::Removal, false);
            }
        }
        let overridden_ids =
            find_overridden_ids(admin, list, gap_serial, records.iter().map(|record| record.id)).await?;
        for record in records.iter_mut().filter(|record| overridden_ids.contains(&record.id)) {
            record.standing = Standing::RemovalLost;
        }
        let has_voided_expiry = |(name, record): &(&str, &SubscriberRecord)| {
            record.standing == Standing::Active
                && record.register.revoked_serial > list.get_register(&record.id).revoked_serial
                && list.find_entry(name).is_some_and(|entry| entry.expiry.is_some() && !entry.is_removed)
        };
        let voided = names.iter().map(AsRef::as_ref).zip(&records).filter(has_voided_expiry);
        let voided = voided.map(|(_, record)| (record.id, record.register.revoked_serial)).collect();
        let replaced_ids = find_replaced_ids(admin, channel, voided).await?;
        let is_recovery_pending =
            gap_serial > UPGRADE_GAP_SERIAL && admin.read_recovered_serial(channel).await? < gap_serial;
        Ok(Self {
            records,
            gap_serial,
            is_recovery_pending,
            suspensions,
            replaced_ids,
            gap_issues,
            own_keys,
            listed_keys,
        })
    }

    /// Applies every [`Repair::Merge`], restores the aliases, and writes what is decided about suspended tickets.
    pub async fn restore_registers(&self, admin: &Admin, list: &SubscriberList) -> Result<(), AdminError> {
        let merged = self.records.iter().filter(|record| record.repair == Repair::Merge);
        let aliases = self.records.iter().filter(|record| record.has_lost_alias).flat_map(|record| &record.aliases);
        let registers = merged.map(|record| (record.id, record.register)).chain(aliases.copied()).collect();
        admin.restore_gap_issues(list.get_channel(), self.gap_issues.clone()).await?;
        match tokio::try_join!(
            admin.roster.record_own_keys(admin.timeout, list.get_channel(), self.own_keys.clone()),
            admin.roster.record_listed_keys(admin.timeout, list.get_channel(), &self.listed_keys)
        ) {
            // The removals of a synchronization must succeed on a full roster.
            Err(error) if error.is_roster_full() => {}
            result => _ = result?,
        }
        self.suspensions.write_decisions(admin, list.get_channel()).await?;
        admin.restore_registers(list.get_channel(), self.gap_serial, registers).await
    }

    /// Returns the roster's removals of the pseudonyms that no record has, including the incomplete ones.
    pub async fn read_unnamed_removals(
        &self,
        admin: &Admin,
        list: &SubscriberList,
    ) -> Result<Vec<(SubscriberId, Register)>, AdminError> {
        let named_ids: HashSet<_> = self.records.iter().flat_map(SubscriberRecord::iterate_ids).collect();
        let mut ids = admin.list_recorded_ids(list.get_channel()).await?;
        ids.retain(|id| !named_ids.contains(id));
        let registers = admin.read_subscriber_registers(list.get_channel(), ids.clone()).await?;
        let is_removal =
            |register: &Register| matches!(register.state, SubscriberState::Removed | SubscriberState::Removing);
        Ok(ids.into_iter().zip(registers).filter(|(_, register)| is_removal(register)).collect())
    }

    /// Returns the pseudonyms whose removal the roster lacks, other than those that the records restore.
    pub async fn find_lost_ids(
        &self,
        admin: &Admin,
        list: &SubscriberList,
    ) -> Result<BTreeSet<SubscriberId>, AdminError> {
        let aliases = self.records.iter().flat_map(|record| &record.aliases);
        let merged_ids = aliases.filter(|(id, register)| *register >= list.get_register(id)).map(|(id, _)| *id);
        let named_ids: HashSet<_> = self.records.iter().map(|record| record.id).chain(merged_ids).collect();
        let ids: Vec<_> =
            list.registers.keys().copied().filter(|id| !named_ids.contains(id) && !id.is_suspension_key()).collect();
        let registers = admin.read_registers(list.get_channel(), ids.clone()).await?;
        let is_lost = |(id, stored): &(_, Register)| list.get_register(id).revoked_serial > stored.revoked_serial;
        let mut lost_ids: BTreeSet<_> = ids.into_iter().zip(registers).filter(is_lost).map(|(id, _)| id).collect();
        // A removal from a directory that lacked a spelling has missed the tickets of the release 0.1.0 for it.
        for record in &self.records {
            if self.gap_serial > Serial(0) && record.has_canonical_removal() {
                let missed = record.aliases.iter().filter(|(_, register)| register.state != SubscriberState::Removed);
                lost_ids.extend(missed.map(|(id, _)| id));
            }
        }
        Ok(lost_ids)
    }
}
