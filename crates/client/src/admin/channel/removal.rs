//! Removals. They need only the roster: a list that is locked, unreadable or read-only never prevents one.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_net::get_now;
use blindrelay_proto::SubscriberId;

use super::error::Outcome::RemovalUnconfirmed;
use super::error::{ChannelError, Result, WithOutcome};
use super::observer::{Phase, Warning};
use super::rollback::restore_lost_registers;
use super::session::{ChannelAdmin, ListState};
use crate::admin::{Admin, Register, SubscriberState};
use crate::names::normalize_subscriber_name;
use crate::store::SubscriberList;

/// The number of removals between reports of progress. A roster client keeps as many in flight.
const BATCH_SIZE: usize = 131_072;
/// How long a confirmed removal waits to note itself in the list.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of [`plan_removal`].
pub struct RemovalPlan {
    names: Vec<String>,
    /// The names that prevent the removal.
    unknown_names: Vec<String>,
    includes_unknown: bool,
}

impl RemovalPlan {
    /// Returns the distinct names to remove.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Fails with [`ChannelError::UnknownNames`] if [`apply_removal`] would.
    pub fn check_names(&self) -> Result<()> {
        if self.unknown_names.is_empty() { Ok(()) } else { Err(ChannelError::UnknownNames(self.unknown_names.clone())) }
    }
}

/// Plans the removal of `names`. Without `includes_unknown`, a name of which neither the roster nor the list has a
/// record counts as a typo, and prevents the whole removal.
pub async fn plan_removal(
    channel: &ChannelAdmin<'_>,
    names: Vec<String>,
    includes_unknown: bool,
) -> Result<RemovalPlan> {
    let names = deduplicate_names(channel.admin, names);
    let is_list_missing = channel.list_state == ListState::Missing;
    // Even with `includes_unknown`, a channel without a list needs one known name, since its name may be mistyped.
    let unknown_names = if includes_unknown && !is_list_missing {
        Vec::new()
    } else {
        find_unknown_names(channel.admin, &channel.list, &names).await.with_outcome(RemovalUnconfirmed)?
    };
    if is_list_missing && unknown_names.len() == names.len() {
        channel.require_list()?;
    }
    Ok(RemovalPlan {
        names,
        unknown_names: if includes_unknown { Vec::new() } else { unknown_names },
        includes_unknown,
    })
}

/// Voids every ticket of the subscribers of `plan`, and returns once a majority of the roster has stored that.
pub async fn apply_removal(channel: &ChannelAdmin<'_>, plan: &RemovalPlan) -> Result<()> {
    plan.check_names()?;
    let removals = remove_names(channel, &plan.names, &[]).await?;
    let record_removals = async {
        channel.check_authentication().await?;
        channel.update_list(LOCK_TIMEOUT, |list| removals.record_in_list(list, !plan.includes_unknown))
    };
    if channel.list_state != ListState::Unreadable
        && let Err(error) = record_removals.await
    {
        channel.observer.handle_warning(Warning::RemovalUnrecorded(error));
    }
    if let Err(error) = restore_lost_registers(channel).await {
        channel.observer.handle_warning(Warning::RollbackUnchecked(error.into()));
    }
    Ok(())
}

/// Returns the first spelling of each of `names`, sorted by canonical name, and reports every spelling to `admin`.
fn deduplicate_names(admin: &Admin, names: Vec<String>) -> Vec<String> {
    let mut first_spellings = BTreeMap::new();
    for name in names {
        let canonical_name = normalize_subscriber_name(&name);
        if name != canonical_name {
            admin.add_spelling(&name);
        }
        first_spellings.entry(canonical_name).or_insert(name);
    }
    first_spellings.into_values().collect()
}

/// Removals that the roster has confirmed.
pub(super) struct Removals<'a> {
    /// Each name with its canonical pseudonym.
    names: Vec<(&'a str, SubscriberId)>,
    registers: BTreeMap<SubscriberId, Register>,
}

impl Removals<'_> {
    /// Records the register of every pseudonym. Only with `adds_names` does a name without an entry get one.
    pub fn record_in_list(&self, list: &mut SubscriberList, adds_names: bool) {
        for (name, id) in &self.names {
            if adds_names && list.find_entry(name).is_none() {
                list.insert_entry(name);
            }
            list.record_register(name, *id, self.registers[id]);
        }
        self.registers.iter().for_each(|(id, register)| list.merge_register(*id, *register));
    }
}

/// Removes `names` and `unnamed_ids` whatever their state, since another administrator may have readmitted them a
/// moment ago.
pub(super) async fn remove_names<'a>(
    ChannelAdmin { admin, list, observer, .. }: &ChannelAdmin<'_>,
    names: &'a [impl AsRef<str>],
    unnamed_ids: &[SubscriberId],
) -> Result<Removals<'a>> {
    let mut removals = Removals { names: Vec::new(), registers: BTreeMap::new() };
    let mut ids = unnamed_ids.to_vec();
    for name in names.iter().map(AsRef::as_ref) {
        let pseudonyms = admin.list_pseudonyms(name)?;
        removals.names.push((name, pseudonyms[0]));
        ids.extend(pseudonyms);
    }
    // The removal exceeds every serial that the list has seen, whatever the roster has lost.
    let channel = list.get_channel();
    admin.restore_registers(channel, list.gap_serial, Vec::new()).await.with_outcome(RemovalUnconfirmed)?;
    let report_progress = observer.start_phase(Phase::Removal, ids.len());
    for batch in ids.chunks(BATCH_SIZE) {
        let listed_registers = batch.iter().filter_map(|id| Some((*id, *list.registers.get(id)?))).collect();
        let registers = admin.remove_pseudonyms_above(channel, batch, listed_registers).await;
        removals.registers.extend(registers.with_outcome(RemovalUnconfirmed)?);
        report_progress(batch.len());
    }
    drop(report_progress);
    let lead_s = get_now().wall.0.saturating_sub(admin.get_roster_time().await.with_outcome(RemovalUnconfirmed)?.0);
    if lead_s > 0 && !ids.is_empty() {
        observer.handle_warning(Warning::FastClock(Duration::from_secs(lead_s)));
    }
    Ok(removals)
}

/// Returns those of `names` that neither `list` nor the roster has a record of.
async fn find_unknown_names(admin: &Admin, list: &SubscriberList, names: &[String]) -> Result<Vec<String>> {
    let unlisted_names: Vec<_> = names.iter().filter(|name| list.find_entry(name).is_none()).collect();
    let states = admin.read_states(list.get_channel(), &unlisted_names).await?;
    let is_absent = |(_, state): &(_, SubscriberState)| *state == SubscriberState::Absent;
    Ok(unlisted_names.into_iter().zip(states).filter(is_absent).map(|(name, _)| name.clone()).collect())
}
