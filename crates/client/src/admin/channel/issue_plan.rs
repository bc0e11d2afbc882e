//! Decides who gets a ticket.

use super::comparison::Comparison;
use super::error::{ChannelError, Outcome, Result, WithOutcome};
use super::migration::UPGRADE_GAP_SERIAL;
use super::session::ChannelAdmin;
use super::standing::Standing;
use crate::admin::Subscriber;
use crate::store::SubscriberEntry;

/// A subscriber with its index in the argument of the function that planned the issue.
pub(super) type Recipient<'a> = (usize, &'a Subscriber);

/// The result of [`plan_issue`] or [`plan_import`].
#[derive(Default)]
pub struct IssuePlan<'a> {
    pub(super) issued: Vec<Recipient<'a>>,
    pub(super) readmitted: Vec<Recipient<'a>>,
    /// The members who are skipped because they need a readmission.
    pub removed_names: Vec<&'a str>,
    /// The members who are skipped because their tickets are for their own keys, which are neither given nor listed.
    pub missing_key_names: Vec<&'a str>,
    /// The number of members who are skipped because they have a ticket.
    pub existing_count: usize,
}

/// Whom [`plan_issue`] accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum IssueKind {
    /// Someone who has no ticket and was not removed.
    First,
    /// Anyone who was not removed. Earlier tickets stay valid.
    Reissue,
    /// Someone who was removed. The removed tickets stay void.
    Readmission,
}

/// Plans a ticket for `subscriber`, and fails unless `kind` accepts the subscriber's standing.
pub async fn plan_issue<'a>(
    channel: &ChannelAdmin<'_>,
    subscriber: &'a Subscriber,
    kind: IssueKind,
) -> Result<IssuePlan<'a>> {
    let (name, recipients) = (subscriber.name.clone(), vec![(0, subscriber)]);
    let (standing, lacks_own_key) = read_standings(channel, &[subscriber], kind == IssueKind::Reissue).await?[0];
    match (kind, standing) {
        (IssueKind::Readmission, Standing::New) => Err(ChannelError::UnknownNames(vec![name])),
        (IssueKind::Readmission, Standing::Active) => Err(ChannelError::NotRemoved(name)),
        (IssueKind::Readmission, _) => Ok(IssuePlan { readmitted: recipients, ..IssuePlan::default() }),
        (_, standing) if standing.requires_readmission() => Err(ChannelError::Removed(name)),
        (IssueKind::First, Standing::Active) => Err(ChannelError::AlreadySubscribed(name)),
        _ if lacks_own_key => Err(ChannelError::MissingPublicKey(name)),
        _ => Ok(IssuePlan { issued: recipients, ..IssuePlan::default() }),
    }
}

/// Plans a ticket for each of the distinct `members` who was not removed and, unless `is_reissue`, has none.
pub async fn plan_import<'a>(
    channel: &ChannelAdmin<'_>,
    members: &[&'a Subscriber],
    is_reissue: bool,
) -> Result<IssuePlan<'a>> {
    let standings = read_standings(channel, members, is_reissue).await?;
    let mut plan = IssuePlan::default();
    for (index, (member, (standing, lacks_own_key))) in members.iter().zip(standings).enumerate() {
        match standing {
            _ if standing.requires_readmission() => plan.removed_names.push(&member.name),
            Standing::Active if !is_reissue => plan.existing_count += 1,
            _ if lacks_own_key => plan.missing_key_names.push(&member.name),
            _ => plan.issued.push((index, member)),
        }
    }
    Ok(plan)
}

/// Returns the standing of each of `members`, and whether a ticket would lack the member's own key. That is checked for
/// those who have a ticket only if `is_reissue`. Fails if the channel has no list, or one that anyone could have written.
async fn read_standings(
    channel: &ChannelAdmin<'_>,
    members: &[&Subscriber],
    is_reissue: bool,
) -> Result<Vec<(Standing, bool)>> {
    channel.require_list()?;
    channel.check_authentication().await?;
    let (admin, list) = (channel.admin, &channel.list);
    let Comparison { records, gap_serial, .. } =
        Comparison::read_records(admin, list, members).await.with_outcome(Outcome::NoTicket)?;
    let is_unchecked = |index: &usize| {
        let standing = records[*index].standing;
        (standing == Standing::Undelivered || (standing == Standing::Active && is_reissue))
            && members[*index].public_key.is_none()
    };
    let find_key = |index: usize| records[index].find_listed_key(list.find_entry(&members[index].name));
    let (listed, unlisted): (Vec<_>, Vec<_>) =
        (0..records.len()).filter(is_unchecked).partition(|index| find_key(*index).is_some());
    let keys = Vec::from_iter(listed.iter().filter_map(|index| Some((records[*index].id, find_key(*index)?))));
    let predates_loss = |index: &usize| {
        let max_serial = list.find_entry(&members[*index].name).and_then(SubscriberEntry::find_max_serial);
        gap_serial > UPGRADE_GAP_SERIAL && max_serial < Some(gap_serial)
    };
    let loss_flags = Vec::from_iter(listed.iter().map(predates_loss));
    let subscribers = unlisted.iter().map(|index| (records[*index].id, records[*index].register.get_next_serial()));
    let (replaced_flags, own_flags) = tokio::try_join!(
        admin.roster.check_replaced_keys(admin.timeout, list.get_channel(), &keys, &loss_flags),
        admin.roster.check_own_keys(admin.timeout, list.get_channel(), subscribers.collect())
    )
    .with_outcome(Outcome::NoTicket)?;
    let mut standings = Vec::from_iter(records.iter().map(|record| (record.standing, false)));
    for (index, lacks_key) in listed.into_iter().zip(replaced_flags).chain(unlisted.into_iter().zip(own_flags)) {
        standings[index].1 = lacks_key;
    }
    Ok(standings)
}
