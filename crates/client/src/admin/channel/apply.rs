//! Carries out a synchronization. Its removals come first, so a later failure admits nobody.

use blindrelay_proto::{Serial, UnixTime};

use super::error::Outcome::{RemovalUnconfirmed, TicketsPending};
use super::error::{ChannelError, Result, WithOutcome};
use super::issue::{TicketSink, apply_issue};
use super::overridden::{repeat_overridden_removals, restore_member_fields};
use super::removal::remove_names;
use super::session::{ChannelAdmin, LOCK_TIMEOUT};
use super::sync_plan::SyncPlan;
use super::validity::{record_link_expiries, restore_ticket_expiries};
use crate::store::SubscriberList;

/// Makes the removals of `plan`, restores what the roster has lost, and commits the new tickets with `expiry` to `sink`.
/// Returns the names of those who got no ticket because they were removed after the planning.
pub async fn apply_plan<'a>(
    channel: &ChannelAdmin<'_>,
    plan: &SyncPlan<'a>,
    expiry: UnixTime,
    sink: impl TicketSink,
) -> Result<Vec<&'a str>> {
    let ChannelAdmin { admin, list, .. } = channel;
    let SyncPlan { changes, comparison, names, unnamed_removals, .. } = plan;
    let removed_names = [&changes.absent_names[..], &changes.repeated_names].concat();
    let removed_ids: Vec<_> = changes.absent_ids.iter().chain(&changes.repeated_ids).copied().collect();
    if plan.is_recovery {
        restore_member_fields(admin, list, comparison.gap_serial).await.with_outcome(RemovalUnconfirmed)?;
    }
    let removals = remove_names(channel, &removed_names, &removed_ids).await?;
    comparison.restore_registers(admin, list).await.with_outcome(RemovalUnconfirmed)?;
    let late_removals =
        repeat_overridden_removals(admin, list, comparison.gap_serial).await.with_outcome(RemovalUnconfirmed)?;
    if comparison.gap_serial > Serial(0) {
        let spellings: Vec<_> = list.entries.values().flat_map(|entry| &entry.spellings).collect();
        admin.record_spellings(list.get_channel(), &spellings).await.with_outcome(TicketsPending)?;
    }
    if plan.is_recovery {
        restore_ticket_expiries(admin, list, &names[..plan.member_count], comparison)
            .await
            .with_outcome(TicketsPending)?;
    }
    record_link_expiries(admin, list, &names[..plan.member_count], comparison).await.with_outcome(TicketsPending)?;
    if plan.policy.records_local_list {
        if !admin.restore_revocations().await.with_outcome(TicketsPending)? {
            return Err(ChannelError::MissingRevocation);
        }
        admin.complete_holders(list.get_channel(), &[""; 0]).await.with_outcome(TicketsPending)?;
    } else if comparison.is_recovery_pending {
        admin.complete_recovery(list.get_channel(), comparison.gap_serial).await.with_outcome(TicketsPending)?;
    }
    let change = |list: &mut SubscriberList| {
        removals.record_in_list(list, false);
        // The list learns the names of members whom another administrator added, and every removal.
        changes.unchanged_names.iter().for_each(|name| _ = list.insert_entry(name));
        for (name, record) in names.iter().zip(&comparison.records) {
            let register = *late_removals.get(&record.id).unwrap_or(&record.register);
            if comparison.replaced_ids.contains(&record.id) {
                list.record_replacement(name, record.id, register);
            } else {
                list.record_register(name, record.id, register);
            }
        }
        late_removals.iter().for_each(|(id, register)| list.merge_register(*id, *register));
        let aliases = comparison.records.iter().flat_map(|record| &record.aliases);
        aliases.chain(unnamed_removals).for_each(|(id, register)| list.merge_register(*id, *register));
        comparison.suspensions.record_in_list(list);
        list.gap_serial = list.gap_serial.max(comparison.gap_serial);
    };
    channel.update_list(LOCK_TIMEOUT, change).with_outcome(TicketsPending)?;
    apply_issue(channel, &plan.issue, expiry, sink).await.with_outcome(TicketsPending)
}
