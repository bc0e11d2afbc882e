//! The rules for what the release 0.1.0, and lists of format versions 1 and 2, have left unrecorded.

mod suspensions;

use blindrelay_proto::{Serial, SubscriberId, UnixTime};

pub use self::suspensions::Suspensions;
use super::record::{Repair, SubscriberRecord};
use super::standing::Standing;
use crate::admin::SuspensionState::{self, Disputed, Lifted};
use crate::admin::{Admin, AdminError, Register, SubscriberState};
use crate::store::{SubscriberEntry, SubscriberList};

/// The gap serial of a roster that was upgraded from the release 0.1.0 and has lost no data.
pub const UPGRADE_GAP_SERIAL: Serial = Serial(1);

/// Makes the operations of `admin` cover every spelling that `list` records.
pub fn add_spellings(admin: &Admin, list: &SubscriberList) {
    list.entries.values().flat_map(|entry| &entry.spellings).for_each(|spelling| admin.add_spelling(spelling));
}

/// Returns whether no list has been recorded since the channel's upgrade from 0.1.0, whose lists are not encrypted.
pub async fn is_upgrade_pending(admin: &Admin, list: &SubscriberList) -> Result<bool, AdminError> {
    Ok(admin.read_gap_serial().await? == UPGRADE_GAP_SERIAL
        && !admin.list_holders(list.get_channel()).await?.is_complete)
}

/// Returns the expiry of a ticket without a recorded serial and issuer: one of format version 1 or 2, or a replacement link.
pub fn get_migrated_expiry(entry: &SubscriberEntry) -> Option<UnixTime> {
    entry.expiry.filter(|expiry| !entry.is_removed && entry.tickets.iter().all(|ticket| ticket.expiry < *expiry))
}

/// Updates the `record` of a subscriber whose removal `list` has without its serial, as it does until a synchronization
/// repeats the removal or disputes the next serial. `registers` are the roster's, the canonical one first.
pub fn apply_migrated_removal(
    record: &mut SubscriberRecord,
    list: &SubscriberList,
    registers: &[Register],
    gap_serial: Serial,
) {
    use SubscriberState::{Active, Removed};
    // The dispute of an alias does not cover a ticket of the canonical ID that no readmission has issued.
    let has_first_issue = record.register == Register { revoked_serial: Serial(0), state: Active };
    let is_covered = |(id, state)| has_listed_dispute(list, &id) && (state == Active || !has_first_issue);
    let has_removal_serial = record.iterate_states(gap_serial).any(is_covered);
    record.has_removal_serial = has_removal_serial;
    let is_lost = if has_removal_serial {
        record.standing == Standing::Unknown && (record.has_lost_alias || record.register != registers[0])
    } else {
        registers.iter().all(|register| register.revoked_serial < gap_serial.max(UPGRADE_GAP_SERIAL))
    };
    if is_lost {
        record.standing = Standing::RemovalLost;
    }
    match record.standing {
        Standing::RemovalLost | Standing::Unknown if !has_removal_serial => record.repair = Repair::Removal,
        // Only an alias is removed, so the canonical register has no serial for the list to record.
        Standing::Removed if record.register.state != Removed => record.repair = Repair::Removal,
        _ => {}
    }
}

/// Returns whether `list` records a suspension of any serial of `id` as disputed or lifted.
fn has_listed_dispute(list: &SubscriberList, id: &SubscriberId) -> bool {
    let mut registers =
        list.registers.range(id.get_suspension_key(Serial(0))..=id.get_suspension_key(Serial(u32::MAX)));
    registers.any(|(key, register)| {
        key.is_suspension_key() && matches!(SuspensionState::from_register(*register), Some(Disputed | Lifted))
    })
}
