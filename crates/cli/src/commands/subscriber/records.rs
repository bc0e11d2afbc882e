//! Compares the subscriber list with the roster, and finds what the roster has lost.
//!
//! The list keeps the highest register that it has seen of each subscriber who was ever removed. Registers merge by
//! their maximum, so the lists of several directories restore the roster in any order.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use blindrelay_client::admin::{Admin, Register, SubscriberState, combine_states};
use blindrelay_client::store::{SubscriberEntry, SubscriberList};
use blindrelay_proto::{Serial, SubscriberId};

use super::store::Standing;
use super::suspensions::{Suspensions, has_listed_dispute};

/// The gap serial of a roster that was upgraded from the release 0.1.0 and has lost no data.
pub const UPGRADE_GAP_SERIAL: Serial = Serial(1);

/// What the roster needs in order to hold all that the list knows about a subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    None,
    /// A write of [`SubscriberRecord::register`], which voids only tickets that were removed.
    Merge,
    /// A new removal, because the list cannot tell which serials its removal must cover.
    Removal,
}

/// What the roster and the list together know about one name.
pub struct SubscriberRecord {
    /// The pseudonym of new tickets.
    pub id: SubscriberId,
    /// The other pseudonyms, with their registers in the roster, or in the list if that shows a lost readmission.
    pub aliases: Vec<(SubscriberId, Register)>,
    /// Whether a register of `aliases` is from the list.
    has_lost_alias: bool,
    /// Whether another directory may have undone the list's removal under the release 0.1.0.
    pub is_disputed: bool,
    /// Whether the list shows a removal and records its serial.
    has_removal_serial: bool,
    /// Whether the roster has a suspension, in any state, of the next serial of `id`.
    pub has_suspension: bool,
    /// The register of `id` in the roster, or the one that [`Repair::Merge`] writes.
    pub register: Register,
    pub standing: Standing,
    pub repair: Repair,
}

impl SubscriberRecord {
    /// `registers` are the roster's for each of `ids`, of which the first is canonical.
    fn new(
        list: &SubscriberList,
        entry: Option<&SubscriberEntry>,
        ids: &[SubscriberId],
        registers: &[Register],
        gap_serial: Serial,
    ) -> Self {
        use SubscriberState::{Absent, Active, Removed, Unknown};
        let (stored, listed) = (registers[0], list.get_register(&ids[0]));
        let merge_alias = |(id, stored): (&SubscriberId, &Register)| match list.get_register(id) {
            Register { state: Removed, .. } => (*id, *stored),
            listed => (*id, listed.max(*stored)),
        };
        let aliases: Vec<_> = ids.iter().zip(registers).skip(1).map(merge_alias).collect();
        let alias_registers = aliases.iter().map(|(_, register)| register);
        let has_lost_alias = alias_registers.clone().ne(&registers[1..]);
        let mut states: Vec<_> = [&stored].into_iter().chain(alias_registers).map(|register| register.state).collect();
        let is_removal_lost = listed.state == Removed && listed.revoked_serial > stored.revoked_serial;
        let register = match listed.state {
            // Only another directory's list can tell whether a readmission followed.
            Removed => stored.max(Register { state: Unknown, ..listed }),
            Absent if gap_serial > Serial(0) && entry.is_some_and(|entry| !entry.is_removed) => {
                let is_holder = matches!(combine_states(&states), Absent | Active);
                if is_holder { Register { state: Active, ..stored } } else { stored }
            }
            _ => stored.max(listed),
        };
        // The readmission that followed a removal in a restored database may be lost.
        let is_outdated = register.state == Removed && register.revoked_serial < gap_serial;
        states[0] = if is_outdated { Unknown } else { register.state };
        let mut standing =
            if is_removal_lost { Standing::RemovalLost } else { Standing::new(combine_states(&states), entry) };
        let mut repair = if register == stored { Repair::None } else { Repair::Merge };

        // Lists of format versions 1 and 2 record a removal without its serial, until `sync` repeats it or disputes
        // the next serial.
        let mut has_removal_serial = listed.state == Removed;
        if !has_removal_serial && entry.is_some_and(|entry| entry.is_removed) {
            // The dispute of an alias does not cover a ticket of the canonical ID that no readmission has issued.
            let has_first_issue = register == Register { revoked_serial: Serial(0), state: Active };
            let is_covered =
                |(id, state): (_, &_)| has_listed_dispute(list, id) && (*state == Active || !has_first_issue);
            has_removal_serial = ids.iter().zip(&states).any(is_covered);
            let is_lost = if has_removal_serial {
                standing == Standing::Unknown && (has_lost_alias || register != stored)
            } else {
                registers.iter().all(|register| register.revoked_serial < gap_serial.max(UPGRADE_GAP_SERIAL))
            };
            if is_lost {
                standing = Standing::RemovalLost;
            }
            match standing {
                Standing::RemovalLost | Standing::Unknown if !has_removal_serial => repair = Repair::Removal,
                // Only an alias is removed, so the canonical register has no serial for the list to record.
                Standing::Removed if register.state != Removed => repair = Repair::Removal,
                _ => {}
            }
        }
        let (is_disputed, has_suspension) = (false, false);
        Self {
            id: ids[0],
            aliases,
            has_lost_alias,
            is_disputed,
            has_removal_serial,
            has_suspension,
            register,
            standing,
            repair,
        }
    }

    /// Returns whether any pseudonym was ever removed.
    pub fn has_revoked_serial(&self) -> bool {
        let registers = self.aliases.iter().map(|(_, register)| register);
        registers.chain([&self.register]).any(|register| register.revoked_serial > Serial(0))
    }

    /// Returns whether `id` has a confirmed removal, which must cover every alias, whether or not a readmission followed.
    pub fn has_canonical_removal(&self) -> bool {
        self.register.revoked_serial > Serial(0)
            && matches!(self.register.state, SubscriberState::Active | SubscriberState::Removed)
    }

    pub fn iterate_ids(&self) -> impl Iterator<Item = SubscriberId> {
        std::iter::once(self.id).chain(self.aliases.iter().map(|(id, _)| *id))
    }

    pub fn has_holding_alias(&self) -> bool {
        self.aliases.iter().any(|(_, register)| register.state.may_hold_ticket())
    }

    /// Returns whether [`Repair::Merge`] restores a removal or a readmission, and not only the record of a holder.
    pub fn is_history_lost(&self) -> bool {
        self.has_lost_alias || (self.repair == Repair::Merge && self.register.revoked_serial > Serial(0))
    }
}

/// Returns the serial of a ticket of `entry` that took a gap serial, unless it may be a readmission since the latest loss.
fn find_gap_issue(entry: Option<&SubscriberEntry>, listed: Register, stored_gap_serial: Serial) -> Option<Serial> {
    let serial = entry.filter(|entry| !entry.is_removed)?.tickets.iter().map(|ticket| ticket.serial).max()?;
    let may_be_readmission = listed.revoked_serial > Serial(0) && serial == stored_gap_serial;
    (serial > listed.get_next_serial() && !may_be_readmission).then_some(serial)
}

/// The records of some names.
pub struct Comparison {
    /// In the order of the names.
    pub records: Vec<SubscriberRecord>,
    /// The higher of the roster's and the list's gap serial.
    pub gap_serial: Serial,
    pub suspensions: Suspensions,
    /// The list's tickets that took the gap serial, and that a restored removal therefore does not void.
    gap_issues: Vec<(SubscriberId, Serial)>,
}

impl Comparison {
    /// Reads the roster's registers of `names`.
    pub async fn read_records(admin: &Admin, list: &SubscriberList, names: &[impl AsRef<str>]) -> Result<Self> {
        let channel = list.get_channel();
        let stored_gap_serial = admin.read_gap_serial().await?;
        let gap_serial = stored_gap_serial.max(list.gap_serial);
        let id_groups = names.iter().map(|name| admin.list_pseudonyms(name.as_ref())).collect::<Result<Vec<_>, _>>()?;
        let registers = admin.read_subscriber_registers(channel, id_groups.concat()).await?;
        let mut records = Vec::with_capacity(names.len());
        let mut offset = 0;
        let mut suspensions = Suspensions::default();
        let (mut gap_issues, mut uncovered_indices) = (Vec::new(), Vec::new());
        for (name, ids) in names.iter().zip(id_groups) {
            let entry = list.find_entry(name.as_ref());
            let stored = &registers[offset..][..ids.len()];
            if gap_serial > Serial(0) {
                suspensions.add_candidates(records.len(), entry, &ids, stored);
            }
            let record = SubscriberRecord::new(list, entry, &ids, stored, gap_serial);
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
        Ok(Self { records, gap_serial, suspensions, gap_issues })
    }

    /// Applies every [`Repair::Merge`], restores the aliases, and writes what is decided about suspended tickets.
    pub async fn restore_registers(&self, admin: &Admin, list: &SubscriberList) -> Result<()> {
        let merged = self.records.iter().filter(|record| record.repair == Repair::Merge);
        let aliases = self.records.iter().filter(|record| record.has_lost_alias).flat_map(|record| &record.aliases);
        let registers = merged.map(|record| (record.id, record.register)).chain(aliases.copied()).collect();
        admin.restore_gap_issues(list.get_channel(), self.gap_issues.clone()).await?;
        self.suspensions.write_decisions(admin, list.get_channel()).await?;
        Ok(admin.restore_registers(list.get_channel(), self.gap_serial, registers).await?)
    }

    /// Returns the roster's removals of the pseudonyms that no record has.
    pub async fn read_unnamed_removals(
        &self,
        admin: &Admin,
        list: &SubscriberList,
    ) -> Result<Vec<(SubscriberId, Register)>> {
        let named_ids: HashSet<_> = self.records.iter().flat_map(SubscriberRecord::iterate_ids).collect();
        let mut ids = admin.list_recorded_ids(list.get_channel()).await?;
        ids.retain(|id| !named_ids.contains(id));
        let registers = admin.read_registers(list.get_channel(), ids.clone()).await?;
        Ok(ids.into_iter().zip(registers).filter(|(_, register)| register.state == SubscriberState::Removed).collect())
    }

    /// Returns the pseudonyms whose removal the roster lacks, other than those that the records restore.
    pub async fn find_lost_ids(&self, admin: &Admin, list: &SubscriberList) -> Result<BTreeSet<SubscriberId>> {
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
