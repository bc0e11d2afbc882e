//! `subscriber sync`: makes a channel match an export, by the roster's record of who holds tickets.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::{Holders, SubscriberState};
use blindrelay_client::store::SubscriberList;
use blindrelay_proto::SubscriberId;
use clap::Args;
use serde_json::{Value, json};

use super::TicketOptions;
use super::export::{RowOptions, TicketTable};
use super::issue::{Issuer, LOCK_TIMEOUT};
use super::remove::{NOT_CONFIRMED, remove_names};
use super::store::{Standing, create_unknown_channel_error, find_lost_removals, mark_removed};
use crate::context::Context;
use crate::expiry::format_time;
use crate::failure::failure;
use crate::input::spreadsheet::Member;
use crate::output::format_count;

/// Removing more than one in this many subscribers needs a confirmation.
const CONFIRMATION_DIVISOR: usize = 5;
/// The most names of one group that the plan prints as text, except in a dry run.
const MAX_PRINTED_NAME_COUNT: usize = 20;
const NO_TICKETS: &str = "the removals are confirmed; run the command again for the tickets";
const UNKNOWN_HOLDERS: &str = "nothing was changed, because it is not known who holds tickets";

#[derive(Args)]
pub struct SyncOptions {
    /// The CSV file of all current members (- for standard input)
    file: PathBuf,
    /// The new CSV file of the new members' tickets, with the other columns of the input
    #[arg(long, short, value_name = "FILE", required_unless_present = "dry_run")]
    output: Option<PathBuf>,
    #[command(flatten)]
    rows: RowOptions,
    /// Read rows that have a value such as "cancelled" or "inactive" too
    #[arg(long)]
    ignore_status: bool,
    /// Issue a ticket to each member who was removed earlier
    #[arg(long)]
    readmit: bool,
    /// Print the plan with all names, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask before removing more than a fifth of the channel
    #[arg(long, short)]
    yes: bool,
    /// State that the local list has every ticket holder whom the roster lacks, after an upgrade or a loss of its data
    #[arg(long, conflicts_with = "dry_run")]
    record_local_list: bool,
    #[command(flatten)]
    ticket: TicketOptions,
}

#[derive(Default)]
struct Plan<'a> {
    new: Vec<&'a Member>,
    /// Members who need a readmission.
    returning: Vec<&'a Member>,
    /// Members who keep their tickets.
    unchanged: Vec<&'a Member>,
    /// Holders who are not members, by the names in the local list.
    absent_names: Vec<String>,
    /// Holders who are not members and whom the local list does not name.
    absent_ids: Vec<SubscriberId>,
    /// Those of the absent holders who are known to be subscribers; the others have a removal from the release 0.1.0.
    active_absent_count: usize,
}

pub async fn synchronize_subscribers(context: &Context, options: SyncOptions) -> Result<()> {
    let spreadsheet = options.rows.load_members(context, &options.file, options.ignore_status)?;
    let issuer = Issuer::open_with_optional_list(context, &options.ticket)?;
    let output = options.output.as_ref().filter(|_| !options.dry_run);
    let table = output.map(|path| TicketTable::new(path, &spreadsheet.other_headings)).transpose()?;
    let holders = read_holders(context, &issuer, options.record_local_list).await?;
    let plan = create_plan(&issuer, &spreadsheet.members, &holders).await?;

    let mut value = plan.to_json(options.readmit);
    value["filtered_count"] = spreadsheet.filtered_count.into();
    value["invalid_count"] = spreadsheet.invalid_rows.len().into();
    value["dry_run"] = options.dry_run.into();
    let describe_plan = |max_name_count| match spreadsheet.filtered_count {
        0 => plan.describe(options.readmit, max_name_count),
        count => format!(
            "Skip {} because of --where.\n{}",
            format_count(count, "row"),
            plan.describe(options.readmit, max_name_count)
        ),
    };
    let (Some(path), Some(table)) = (output, table) else {
        let text = describe_plan(usize::MAX) + "\nDry run: nothing was changed.";
        return Ok(context.output.print_result(value, text)?);
    };
    if context.output.is_json {
        context.output.print_notice(json!({ "event": "plan", "plan": value }), "");
    } else {
        context.output.print_result((), describe_plan(MAX_PRINTED_NAME_COUNT))?;
    }
    if !options.yes {
        confirm_removals(&plan)?;
    }

    let admin = &issuer.session.admin;
    let channel = issuer.list.get_channel();
    remove_names(context, admin, channel, &plan.absent_names).await?;
    admin.remove_pseudonyms(channel, &plan.absent_ids).await.context(NOT_CONFIRMED)?;
    let change = |list: &mut SubscriberList| {
        mark_removed(list, &plan.absent_names);
        // The list learns the names of members whom another administrator added.
        plan.unchanged.iter().for_each(|member| list.insert_entry(&member.subscriber.name).is_removed = false);
    };
    issuer.store.update_list(LOCK_TIMEOUT, change).context(NO_TICKETS)?;
    let readmitted = if options.readmit { &plan.returning[..] } else { &[] };
    let skipped = issuer.write_tickets(context, table, &plan.new, readmitted).await.context(NO_TICKETS)?;
    for member in &skipped {
        context
            .output
            .print_warning(format_args!("{} has just been removed, and got no ticket", member.subscriber.name));
    }

    let issued_count = plan.new.len() + readmitted.len() - skipped.len();
    let expiry = format_time(issuer.expiry);
    let text = format!(
        "Removed {}; the roster has confirmed it. Wrote {} to {path:?}, valid until {expiry}.",
        format_count(plan.get_absent_count(), "subscriber"),
        format_count(issued_count, "ticket"),
    );
    value["issued_count"] = issued_count.into();
    value["expiry"] = expiry.into();
    value["path"] = path.to_string_lossy().into();
    Ok(context.output.print_result(value, text)?)
}

/// Returns the roster's complete record of the channel's ticket holders.
async fn read_holders(context: &Context, issuer: &Issuer, records_local_list: bool) -> Result<Holders> {
    let admin = &issuer.session.admin;
    let channel = issuer.list.get_channel();
    let holders = admin.list_holders(channel).await.context(UNKNOWN_HOLDERS)?;
    if !issuer.has_list_file && (holders.subscribers.is_empty() || records_local_list) {
        return Err(create_unknown_channel_error(&issuer.list.channel_name));
    }
    if holders.is_complete {
        return Ok(holders);
    }
    if !records_local_list {
        return Err(failure!(
            Unavailable,
            "{UNKNOWN_HOLDERS}: the roster has no record of tickets from before its upgrade or a loss of its data. \
             Run this once with --record-local-list, where the subscriber list has everyone who got a ticket"
        ));
    }
    let names: Vec<_> = issuer.list.entries.keys().collect();
    let lost_names = find_lost_removals(admin, &issuer.list, &names).await.context(UNKNOWN_HOLDERS)?;
    remove_names(context, admin, channel, &lost_names.into_iter().map(str::to_owned).collect::<Vec<_>>()).await?;
    let subscribed = issuer.list.entries.iter().filter(|(_, entry)| !entry.is_removed);
    let spellings = subscribed.flat_map(|(name, entry)| entry.spellings.iter().chain([name]));
    admin.complete_holders(channel, &spellings.collect::<Vec<_>>()).await.context(UNKNOWN_HOLDERS)?;
    admin.list_holders(channel).await.context(UNKNOWN_HOLDERS)
}

async fn create_plan<'a>(issuer: &Issuer, members: &'a [Member], holders: &Holders) -> Result<Plan<'a>> {
    let admin = &issuer.session.admin;
    let holder_ids: HashSet<_> = holders.subscribers.iter().map(|(id, _)| id).collect();
    let subscribers: Vec<_> = members.iter().map(|member| &member.subscriber).collect();
    let mut member_ids = HashSet::new();
    let mut plan = Plan::default();
    for (member, standing) in members.iter().zip(issuer.read_standings(&subscribers).await?) {
        let ids = admin.list_pseudonyms(&member.subscriber.name)?;
        match standing {
            _ if standing.requires_readmission() => plan.returning.push(member),
            Standing::Active if ids.iter().any(|id| holder_ids.contains(id)) => plan.unchanged.push(member),
            _ => plan.new.push(member),
        }
        member_ids.extend(ids);
    }

    let mut listed_names = HashMap::new();
    for (name, _) in issuer.list.iterate_entries() {
        listed_names.extend(admin.list_pseudonyms(name)?.into_iter().map(|id| (id, name)));
    }
    let mut absent_names = BTreeSet::new();
    for (id, state) in holders.subscribers.iter().filter(|(id, _)| !member_ids.contains(id)) {
        let is_first_id = match listed_names.get(id) {
            Some(name) => absent_names.insert(*name),
            None => {
                plan.absent_ids.push(*id);
                true
            }
        };
        plan.active_absent_count += usize::from(is_first_id && *state == SubscriberState::Active);
    }
    plan.absent_names = absent_names.into_iter().cloned().collect();
    Ok(plan)
}

fn list_names<'a>(members: &[&'a Member]) -> Vec<&'a str> {
    members.iter().map(|member| member.subscriber.name.as_str()).collect()
}

impl Plan<'_> {
    fn get_absent_count(&self) -> usize {
        self.absent_names.len() + self.absent_ids.len()
    }

    fn to_json(&self, is_readmitting: bool) -> Value {
        json!({
            "new": list_names(&self.new),
            "returning": list_names(&self.returning),
            "absent": self.absent_names,
            "unnamed_absent_count": self.absent_ids.len(),
            "unchanged_count": self.unchanged.len(),
            "removed_count": self.get_absent_count(),
            "readmitted_count": if is_readmitting { self.returning.len() } else { 0 },
        })
    }

    fn describe(&self, is_readmitting: bool, max_name_count: usize) -> String {
        let returning_action = if is_readmitting { "Readmit" } else { "Without --readmit, skip" };
        let absent_names = self.absent_names.iter().map(String::as_str).collect();
        let mut lines = vec![format!("Keep {}.", format_count(self.unchanged.len(), "subscriber"))];
        // Returning members need the administrator's decision, so all of them are named.
        for (action, noun, names, max_count) in [
            ("Issue tickets to", "new member", list_names(&self.new), max_name_count),
            ("Remove", "absent subscriber", absent_names, max_name_count),
            (returning_action, "returning member", list_names(&self.returning), usize::MAX),
        ] {
            if !names.is_empty() {
                lines.push(format!("{action} {}:", format_count(names.len(), noun)));
            }
            lines.extend(names.iter().take(max_count).map(|name| format!("  {name}")));
            if names.len() > max_count {
                lines.push(format!("  and {} more; --dry-run lists all", names.len() - max_count));
            }
        }
        if !self.absent_ids.is_empty() {
            let subscribers = format_count(self.absent_ids.len(), "absent subscriber");
            lines.push(format!("Remove {subscribers} whom the local list does not name."));
        }
        lines.join("\n")
    }
}

/// Asks at the terminal if the plan removes a large share of the channel, as a truncated export would.
fn confirm_removals(plan: &Plan<'_>) -> Result<()> {
    let subscriber_count = plan.unchanged.len() + plan.active_absent_count;
    if plan.active_absent_count * CONFIRMATION_DIVISOR <= subscriber_count {
        return Ok(());
    }
    let summary =
        format!("this would remove {} of {}", plan.active_absent_count, format_count(subscriber_count, "subscriber"));
    if !std::io::stdin().is_terminal() {
        return Err(failure!(InvalidInput, "nothing was changed: {summary}; check the file, then pass --yes"));
    }
    eprint!("Confirm: {summary}. Continue? [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    if matches!(answer.trim().to_lowercase().as_str(), "y" | "yes") {
        Ok(())
    } else {
        Err(failure!(InvalidInput, "nothing was changed: the removals were not confirmed"))
    }
}
