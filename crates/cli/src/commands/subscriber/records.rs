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
    /// The other pseudonyms, with their states in the roster.
    pub aliases: Vec<(SubscriberId, SubscriberState)>,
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
        let mut states: Vec<_> = registers.iter().map(|register| register.state).collect();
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

        // Lists of format versions 1 and 2 record a removal without its serial.
        if listed.state != Removed && entry.is_some_and(|entry| entry.is_removed) {
            if registers.iter().all(|register| register.revoked_serial < gap_serial.max(UPGRADE_GAP_SERIAL)) {
                standing = Standing::RemovalLost;
            }
            if matches!(standing, Standing::RemovalLost | Standing::Unknown) {
                repair = Repair::Removal;
            }
        }
        Self { id: ids[0], aliases: ids.iter().copied().zip(states).skip(1).collect(), register, standing, repair }
    }

    pub fn iterate_ids(&self) -> impl Iterator<Item = SubscriberId> {
        std::iter::once(self.id).chain(self.aliases.iter().map(|(id, _)| *id))
    }

    pub fn has_holding_alias(&self) -> bool {
        self.aliases.iter().any(|(_, state)| state.may_hold_ticket())
    }

    /// Returns whether [`Repair::Merge`] restores a removal or a readmission, and not only the record of a holder.
    pub fn is_history_lost(&self) -> bool {
        self.repair == Repair::Merge && self.register.revoked_serial > Serial(0)
    }
}

/// The records of some names.
pub struct Comparison {
    /// In the order of the names.
    pub records: Vec<SubscriberRecord>,
    /// The higher of the roster's and the list's gap serial.
    pub gap_serial: Serial,
}

impl Comparison {
    /// Reads the roster's registers of `names`.
    pub async fn read_records(admin: &Admin, list: &SubscriberList, names: &[impl AsRef<str>]) -> Result<Self> {
        let channel = list.get_channel();
        let gap_serial = admin.read_gap_serial().await?.max(list.gap_serial);
        let id_groups = names.iter().map(|name| admin.list_pseudonyms(name.as_ref())).collect::<Result<Vec<_>, _>>()?;
        let registers = admin.read_registers(channel, id_groups.concat()).await?;
        let mut records = Vec::with_capacity(names.len());
        let mut offset = 0;
        for (name, ids) in names.iter().zip(id_groups) {
            let entry = list.find_entry(name.as_ref());
            records.push(SubscriberRecord::new(list, entry, &ids, &registers[offset..][..ids.len()], gap_serial));
            offset += ids.len();
        }

        // A directory that does not know of a lost removal may have issued a ticket since the loss.
        let is_unsettled = |record: &&mut SubscriberRecord| {
            matches!(record.standing, Standing::RemovalLost | Standing::Unknown)
                && list.get_register(&record.id).state == SubscriberState::Removed
        };
        let lost: Vec<_> = records.iter_mut().filter(is_unsettled).collect();
        let serials = admin.read_gap_issues(channel, lost.iter().map(|record| record.id).collect()).await?;
        for (record, serial) in lost.into_iter().zip(serials) {
            if serial > record.register.revoked_serial {
                record.repair = Repair::Removal;
            }
        }
        Ok(Self { records, gap_serial })
    }

    /// Applies every [`Repair::Merge`].
    pub async fn restore_registers(&self, admin: &Admin, list: &SubscriberList) -> Result<()> {
        let merged = self.records.iter().filter(|record| record.repair == Repair::Merge);
        let registers = merged.map(|record| (record.id, record.register)).collect();
        Ok(admin.restore_registers(list.get_channel(), self.gap_serial, registers).await?)
    }

    /// Returns the pseudonyms, other than the canonical ones of the records, whose removal the roster lacks.
    pub async fn find_lost_ids(&self, admin: &Admin, list: &SubscriberList) -> Result<BTreeSet<SubscriberId>> {
        let named_ids: HashSet<_> = self.records.iter().map(|record| record.id).collect();
        let ids: Vec<_> = list.registers.keys().copied().filter(|id| !named_ids.contains(id)).collect();
        let registers = admin.read_registers(list.get_channel(), ids.clone()).await?;
        let is_lost = |(id, stored): &(_, Register)| list.get_register(id).revoked_serial > stored.revoked_serial;
        let mut lost_ids: BTreeSet<_> = ids.into_iter().zip(registers).filter(is_lost).map(|(id, _)| id).collect();
        // A removal from a directory that lacked a spelling has missed the tickets of the release 0.1.0 for it.
        for SubscriberRecord { register, aliases, .. } in &self.records {
            if register.revoked_serial.min(self.gap_serial) > Serial(0)
                && matches!(register.state, SubscriberState::Active | SubscriberState::Removed)
            {
                let missed = aliases.iter().filter(|(_, state)| *state != SubscriberState::Removed);
                lost_ids.extend(missed.map(|(id, _)| id));
            }
        }
        Ok(lost_ids)
    }
}
