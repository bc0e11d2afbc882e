//! Plans how a channel comes to match its members, by the roster's record of who holds tickets.

use std::collections::{BTreeSet, HashSet};

use blindrelay_proto::SubscriberId;

use super::comparison::Comparison;
use super::error::Outcome::HoldersUnknown;
use super::error::{ChannelError, Result, WithOutcome};
use super::issue_plan::{IssuePlan, Recipient, plan_import};
use super::migration::UPGRADE_GAP_SERIAL;
use super::observer::Warning;
use super::record::{Repair, SubscriberRecord};
use super::session::ChannelAdmin;
use super::standing::Standing;
use super::validity::find_expired_names;
use crate::admin::{Holders, Register, Subscriber, SubscriberState, SuspensionState};
use crate::names::normalize_subscriber_name;
use crate::store::SubscriberList;

/// The administrator's decisions in a synchronization.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncPolicy {
    /// Whether the members who were removed earlier get a ticket.
    pub readmits_members: bool,
    /// Whether the suspended and disputed tickets are confirmed.
    pub confirms_suspended_tickets: bool,
    /// Whether the list is recorded in a roster that lacks ticket holders, after an upgrade or a data loss.
    /// False states that every administrator's list has been recorded.
    pub records_local_list: bool,
}

/// What a [`SyncPlan`] does for whom.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct SyncChanges<'a> {
    /// Members who get their first ticket.
    pub new_names: Vec<&'a str>,
    /// Members without a known ticket, of whom another directory may have a record that the roster has lost.
    pub deferred_names: Vec<&'a str>,
    /// Members who need a readmission.
    pub returning_names: Vec<&'a str>,
    /// Members who keep their tickets.
    pub unchanged_names: Vec<&'a str>,
    /// Those of the unchanged members whose tickets have expired or are from a revoked administrator.
    pub expired_names: Vec<&'a str>,
    /// The same, for those who may have another ticket that the local list and the roster do not confirm.
    pub unverified_names: Vec<&'a str>,
    /// Holders who are not members, by the names in the local list.
    pub absent_names: Vec<&'a str>,
    /// Holders who are not members and whom the local list does not name.
    pub absent_ids: Vec<SubscriberId>,
    /// Those of the absent holders who may be subscribers; the others were removed before.
    pub active_absent_count: usize,
    /// Those of the returning members who are subscribers by the local list.
    pub active_returning_count: usize,
    /// Returning members whose earlier removal is repeated, which voids all of their tickets.
    pub repeated_names: Vec<&'a str>,
    /// Pseudonyms without a name, and aliases, whose earlier removal is repeated.
    pub repeated_ids: BTreeSet<SubscriberId>,
    /// Members whose tickets from the release 0.1.0 are refused, and whom the local list shows as subscribers.
    pub suspended_names: Vec<&'a str>,
    /// The same, for those whom another directory's list shows as removed.
    pub disputed_names: Vec<&'a str>,
    /// The number of members whose removal or readmission is restored from the local list.
    pub restored_count: usize,
}

impl SyncChanges<'_> {
    /// Returns the number of subscribers who are removed.
    pub fn get_removed_count(&self) -> usize {
        self.absent_names.len() + self.absent_ids.len() + self.repeated_names.len()
    }

    /// Returns the number of subscribers before the synchronization.
    pub fn get_subscriber_count(&self) -> usize {
        self.unchanged_names.len() + self.active_returning_count + self.active_absent_count
    }
}

/// The result of [`plan_sync`].
pub struct SyncPlan<'a> {
    pub(super) changes: SyncChanges<'a>,
    pub(super) issue: IssuePlan<'a>,
    pub(super) policy: SyncPolicy,
    /// Whether other lists may still have to restore removals that the roster has lost.
    pub(super) is_recovery: bool,
    /// The names of the members, followed by the other names in the list.
    pub(super) names: Vec<&'a str>,
    pub(super) member_count: usize,
    /// Has one record for each of `names`.
    pub(super) comparison: Comparison,
    pub(super) unnamed_removals: Vec<(SubscriberId, Register)>,
}

impl<'a> SyncPlan<'a> {
    /// Returns what the plan does for whom.
    pub fn changes(&self) -> &SyncChanges<'a> {
        &self.changes
    }

    /// Returns the number of tickets that the plan issues, including those of readmissions.
    pub fn get_ticket_count(&self) -> usize {
        self.issue.issued.len() + self.issue.readmitted.len()
    }
}

/// Plans tickets for those of the distinct `members` who have none, and the removal of every other ticket holder.
/// It changes nothing; [`apply_plan`](crate::admin::apply_plan) does.
pub async fn plan_sync<'a>(
    channel: &'a ChannelAdmin<'_>,
    members: &[&'a Subscriber],
    policy: SyncPolicy,
) -> Result<SyncPlan<'a>> {
    let ChannelAdmin { admin, list, .. } = channel;
    let mut holders = read_holders(channel, policy.records_local_list).await?;
    let names = list_compared_names(list, members);
    let mut comparison = Comparison::read_records(admin, list, &names).await.with_outcome(HoldersUnknown)?;
    let member_names = &names[..members.len()];
    let [suspended_names, disputed_names] = [SuspensionState::Undecided, SuspensionState::Disputed]
        .map(|state| comparison.suspensions.list_confirmable_names(member_names, state));
    if policy.confirms_suspended_tickets {
        comparison.suspensions.confirm_tickets(&mut comparison.records[..members.len()]);
    }
    let mut unnamed_removals = comparison.read_unnamed_removals(admin, list).await.with_outcome(HoldersUnknown)?;
    let incomplete = unnamed_removals.extract_if(.., |(_, register)| register.state != SubscriberState::Removed);
    holders.subscribers.extend(incomplete.map(|(id, _)| (id, SubscriberState::Unknown)));
    holders.subscribers.sort_unstable();
    holders.subscribers.dedup_by_key(|(id, _)| *id);
    let is_recovery = policy.records_local_list && comparison.gap_serial > UPGRADE_GAP_SERIAL;
    let (mut changes, mut issue) = classify_names(list, members, &names, &comparison.records, &holders, is_recovery);
    if !policy.readmits_members {
        issue.readmitted.clear();
    }
    let undelivered =
        issue.issued.iter().filter(|(index, _)| comparison.records[*index].standing == Standing::Undelivered);
    let undelivered = Vec::from_iter(undelivered.map(|(_, member)| *member));
    if !undelivered.is_empty() {
        let skipped_names = BTreeSet::from_iter(plan_import(channel, &undelivered, false).await?.missing_key_names);
        issue.issued.retain(|(_, member)| !skipped_names.contains(member.name.as_str()));
        changes.new_names.retain(|name| !skipped_names.contains(name));
        skipped_names
            .iter()
            .for_each(|name| channel.observer.handle_warning(Warning::PublicKeyMissing((*name).into())));
    }
    let repeated_ids = comparison.find_lost_ids(admin, list).await.with_outcome(HoldersUnknown)?;
    let (expired_names, unverified_names) =
        find_expired_names(admin, list, member_names, &comparison).await.with_outcome(HoldersUnknown)?;
    let changes =
        SyncChanges { repeated_ids, suspended_names, disputed_names, expired_names, unverified_names, ..changes };
    Ok(SyncPlan {
        changes,
        issue,
        policy,
        is_recovery,
        names,
        member_count: members.len(),
        comparison,
        unnamed_removals,
    })
}

/// Returns the roster's record of the channel's ticket holders, which must be complete unless `records_local_list`.
async fn read_holders(channel: &ChannelAdmin<'_>, records_local_list: bool) -> Result<Holders> {
    let holders = channel.admin.list_holders(channel.list.get_channel()).await.with_outcome(HoldersUnknown)?;
    if holders.subscribers.is_empty() || records_local_list {
        channel.require_list()?;
    }
    if records_local_list {
        return Ok(holders);
    }
    if !holders.is_complete {
        return Err(ChannelError::IncompleteHolders).with_outcome(HoldersUnknown);
    }
    channel.check_authentication().await?;
    Ok(holders)
}

/// Returns the names of `members`, followed by the other names in `list`.
fn list_compared_names<'a>(list: &'a SubscriberList, members: &[&'a Subscriber]) -> Vec<&'a str> {
    let member_names = members.iter().map(|member| member.name.as_str());
    let canonical_names: HashSet<_> = member_names.clone().map(normalize_subscriber_name).collect();
    let others = list.entries.keys().zip(list.iterate_entries()).filter(|(name, _)| !canonical_names.contains(*name));
    member_names.chain(others.map(|(_, (name, _))| name.as_str())).collect()
}

/// `names` is the result of [`list_compared_names`], and `records` has one element for each.
fn classify_names<'a>(
    list: &SubscriberList,
    members: &[&'a Subscriber],
    names: &[&'a str],
    records: &[SubscriberRecord],
    holders: &Holders,
    is_recovery: bool,
) -> (SyncChanges<'a>, IssuePlan<'a>) {
    let (mut changes, mut issue) = (SyncChanges::default(), IssuePlan::default());
    for (index, (&member, record)) in members.iter().zip(records).enumerate() {
        let name = member.name.as_str();
        match record.standing {
            standing if standing.requires_readmission() => issue.readmitted.push((index, member)),
            Standing::Active if record.register.state == SubscriberState::Active => changes.unchanged_names.push(name),
            Standing::Active if record.has_holding_alias() => changes.unchanged_names.push(name),
            _ if is_recovery => changes.deferred_names.push(name),
            _ => issue.issued.push((index, member)),
        }
        if record.repair == Repair::Removal && !record.is_disputed {
            changes.repeated_names.push(name);
        }
        if record.standing == Standing::Unknown && list.find_entry(name).is_some_and(|entry| !entry.is_removed) {
            changes.active_returning_count += 1;
        }
        changes.restored_count += usize::from(record.is_history_lost());
    }
    for (name, record) in names.iter().zip(records).skip(members.len()) {
        let (needs_removal, may_be_subscriber) = match record.standing {
            Standing::Removed => {
                (record.has_holding_alias() || record.register.state != SubscriberState::Removed, false)
            }
            Standing::RemovalLost => (true, false),
            Standing::Unknown => (true, list.find_entry(name).is_some_and(|entry| !entry.is_removed)),
            Standing::Active => (true, true),
            Standing::New | Standing::Undelivered => (record.register.state.may_hold_ticket(), true),
        };
        if needs_removal {
            changes.absent_names.push(name);
            changes.active_absent_count += usize::from(may_be_subscriber);
        }
    }
    let named_ids: HashSet<_> = records.iter().flat_map(SubscriberRecord::iterate_ids).collect();
    changes.absent_ids = holders.subscribers.iter().map(|(id, _)| *id).filter(|id| !named_ids.contains(id)).collect();
    changes.active_absent_count += changes.absent_ids.len();
    let list_names = |recipients: &[Recipient<'a>]| recipients.iter().map(|(_, member)| member.name.as_str()).collect();
    (changes.new_names, changes.returning_names) = (list_names(&issue.issued), list_names(&issue.readmitted));
    (changes, issue)
}
