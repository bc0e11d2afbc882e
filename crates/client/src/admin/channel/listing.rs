//! The states of a list's subscribers.

use std::collections::HashSet;

use blindrelay_proto::Trust;

use super::comparison::Comparison;
use super::error::{Outcome, Result, WithOutcome};
use super::migration::get_migrated_expiry;
use super::observer::Warning;
use super::record::SubscriberRecord;
use super::session::ChannelAdmin;
use super::standing::Standing;
use super::validity::{EntryState, ListedState, TicketChecker, is_expired};
use crate::admin::{Renewal, SubscriberState};
use crate::store::{SubscriberEntry, SubscriberList};

/// Returns the state of each entry of the list of `channel`, in order, and warns about what the list lacks.
pub async fn list_subscribers(channel: &ChannelAdmin<'_>) -> Result<Vec<EntryState>> {
    channel.require_list()?;
    channel.check_authentication().await?;
    query_roster(channel).await.with_outcome(Outcome::StatesUnknown)
}

/// Returns the state that `list` last recorded for each entry, in order. `trust` supplies the revoked issuers.
pub fn list_subscribers_offline(list: &SubscriberList, trust: Option<&Trust>) -> Vec<EntryState> {
    let checker = TicketChecker::new(list, trust, None);
    let get_state = |entry: &SubscriberEntry| {
        let state = if entry.is_removed { SubscriberState::Removed } else { SubscriberState::Active };
        checker.get_state(entry, Standing::new(state, Some(entry)), None, Renewal::default())
    };
    list.entries.values().map(get_state).collect()
}

async fn query_roster(channel: &ChannelAdmin<'_>) -> Result<Vec<EntryState>> {
    let ChannelAdmin { admin, list, observer, .. } = channel;
    let names: Vec<_> = list.entries.keys().collect();
    let comparison = Comparison::read_records(admin, list, &names).await?;
    let listed_ids: HashSet<_> = comparison.records.iter().flat_map(SubscriberRecord::iterate_ids).collect();
    let holders = admin.list_holders(list.get_channel()).await?.subscribers;
    let is_unlisted = |(id, state): &&(_, _)| *state == SubscriberState::Active && !listed_ids.contains(id);
    if let count @ 1.. = holders.iter().filter(is_unlisted).count() {
        observer.handle_warning(Warning::UnlistedSubscribers(count));
    }
    let lost_ids = comparison.find_lost_ids(admin, list).await?;
    if !lost_ids.is_empty() {
        observer.handle_warning(Warning::UnnamedRemovalsLost(lost_ids.len()));
    }

    let trust = admin.get_newest_trust();
    let migrated_count =
        list.entries.values().filter_map(get_migrated_expiry).filter(|time| !is_expired(*time)).count();
    if migrated_count > 0 && trust.list_revoked_keys().next().is_some() {
        observer.handle_warning(Warning::UnknownIssuers(migrated_count));
    }
    let subscribers: Vec<_> = comparison.records.iter().map(|record| (record.id, record.register)).collect();
    let renewals = admin.read_renewals(list.get_channel(), &subscribers).await?;
    let checker = TicketChecker::new(list, Some(&trust), Some(&comparison));
    let get_state = |((entry, record), renewal): ((_, &SubscriberRecord), _)| {
        let state = checker.get_state(entry, record.standing, Some(record), renewal);
        let is_readmission_lost = record.is_history_lost() && record.standing != Standing::RemovalLost;
        if is_readmission_lost { EntryState { state: ListedState::ReadmissionLost, ..state } } else { state }
    };
    Ok(list.entries.values().zip(&comparison.records).zip(renewals).map(get_state).collect())
}
