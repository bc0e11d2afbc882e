//! Decides who gets a ticket.

use super::error::{ChannelError, Outcome, Result, WithOutcome};
use super::session::ChannelAdmin;
use super::standing::Standing;
use crate::admin::Subscriber;

/// A subscriber with its index in the argument of the function that planned the issue.
pub(super) type Recipient<'a> = (usize, &'a Subscriber);

/// The result of [`plan_issue`] or [`plan_import`].
#[derive(Default)]
pub struct IssuePlan<'a> {
    pub(super) issued: Vec<Recipient<'a>>,
    pub(super) readmitted: Vec<Recipient<'a>>,
    /// The members who are skipped because they need a readmission.
    pub removed_names: Vec<&'a str>,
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
    match (kind, read_standings(channel, &[subscriber]).await?[0]) {
        (IssueKind::Readmission, Standing::New) => Err(ChannelError::UnknownNames(vec![name])),
        (IssueKind::Readmission, Standing::Active) => Err(ChannelError::NotRemoved(name)),
        (IssueKind::Readmission, _) => Ok(IssuePlan { readmitted: recipients, ..IssuePlan::default() }),
        (_, standing) if standing.requires_readmission() => Err(ChannelError::Removed(name)),
        (IssueKind::First, Standing::Active) => Err(ChannelError::AlreadySubscribed(name)),
        _ => Ok(IssuePlan { issued: recipients, ..IssuePlan::default() }),
    }
}

/// Plans a ticket for each of the distinct `members` who was not removed and, unless `is_reissue`, has none.
pub async fn plan_import<'a>(
    channel: &ChannelAdmin<'_>,
    members: &[&'a Subscriber],
    is_reissue: bool,
) -> Result<IssuePlan<'a>> {
    let standings = read_standings(channel, members).await?;
    let mut plan = IssuePlan::default();
    for (index, (member, standing)) in members.iter().zip(standings).enumerate() {
        match standing {
            _ if standing.requires_readmission() => plan.removed_names.push(&member.name),
            Standing::Active if !is_reissue => plan.existing_count += 1,
            _ => plan.issued.push((index, member)),
        }
    }
    Ok(plan)
}

/// Fails if the channel has no list, or one that anyone could have written.
async fn read_standings(channel: &ChannelAdmin<'_>, members: &[&Subscriber]) -> Result<Vec<Standing>> {
    channel.require_list()?;
    channel.check_authentication().await?;
    channel.read_standings(members).await.with_outcome(Outcome::NoTicket)
}
