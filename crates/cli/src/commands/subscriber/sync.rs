//! `subscriber sync`: makes a channel match an export, by the roster's record of who holds tickets.

use std::collections::{BTreeSet, HashSet};
use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::{Holders, SubscriberState, SuspensionState};
use blindrelay_client::names::normalize_subscriber_name;
use blindrelay_client::store::SubscriberList;
use blindrelay_proto::{Serial, SubscriberId};
use clap::Args;
use serde_json::{Value, json};

use super::TicketOptions;
use super::export::{RowOptions, TicketTable};
use super::issue::{Issuer, LOCK_TIMEOUT};
use super::records::{Comparison, Repair, SubscriberRecord, UPGRADE_GAP_SERIAL};
use super::remove::{NOT_CONFIRMED, remove_names};
use super::store::{Standing, create_unknown_channel_error};
use super::validity::{find_expired_names, restore_ticket_expiries};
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
    /// Do not ask before removing more than a fifth of the channel, and confirm the suspended tickets that the plan names
    #[arg(long, short)]
    yes: bool,
    /// Go on although the roster lacks ticket holders, after an upgrade or a loss of its data; run it in every directory
    #[arg(long)]
    record_local_list: bool,
    #[command(flatten)]
    ticket: TicketOptions,
}

#[derive(Default)]
struct Plan<'a> {
    new: Vec<&'a Member>,
    /// Members without a known ticket, of whom another directory may have a record that the roster has lost.
    deferred: Vec<&'a Member>,
    /// Members who need a readmission.
    returning: Vec<&'a Member>,
    /// Members who keep their tickets.
    unchanged: Vec<&'a Member>,
    /// Those of the unchanged members whose tickets have expired or are from a revoked administrator.
    expired_names: Vec<&'a str>,
    /// The same, for those who may have another ticket that the local list and the roster do not confirm.
    unverified_names: Vec<&'a str>,
    /// Holders who are not members, by the names in the local list.
    absent_names: Vec<String>,
    /// Holders who are not members and whom the local list does not name.
    absent_ids: Vec<SubscriberId>,
    /// Those of the absent holders who may be subscribers; the others were removed before.
    active_absent_count: usize,
    /// Those of the returning members who are subscribers by the local list.
    active_returning_count: usize,
    /// Returning members whose earlier removal is repeated, which voids all of their tickets.
    repeated_names: Vec<String>,
    /// Pseudonyms without a name, and aliases, whose earlier removal is repeated.
    repeated_ids: BTreeSet<SubscriberId>,
    /// Members whose tickets from the release 0.1.0 are refused, and whom the local list shows as subscribers.
    suspended_names: Vec<&'a str>,
    /// The same, for those whom another directory's list shows as removed.
    disputed_names: Vec<&'a str>,
    /// Whether the tickets of both groups are confirmed.
    is_confirming: bool,
    /// The number of members whose removal or readmission is restored from the local list.
    restored_count: usize,
}

pub async fn synchronize_subscribers(context: &Context, options: SyncOptions) -> Result<()> {
    let spreadsheet = options.rows.load_members(context, &options.file, options.ignore_status)?;
    let issuer = Issuer::open_with_optional_list(context, &options.ticket)?;
    let output = options.output.as_ref().filter(|_| !options.dry_run);
    let table = output.map(|path| TicketTable::new(path, &spreadsheet.other_headings)).transpose()?;
    let (admin, channel) = (&issuer.session.admin, issuer.list.get_channel());
    let holders = read_holders(&issuer, options.record_local_list).await?;
    let names = list_compared_names(&issuer.list, &spreadsheet.members);
    let mut comparison = Comparison::read_records(admin, &issuer.list, &names).await.context(UNKNOWN_HOLDERS)?;
    let member_names = &names[..spreadsheet.members.len()];
    let [suspended_names, disputed_names] = [SuspensionState::Undecided, SuspensionState::Disputed]
        .map(|state| comparison.suspensions.list_confirmable_names(member_names, state));
    if options.yes {
        comparison.suspensions.confirm_tickets(&mut comparison.records[..member_names.len()]);
    }
    let unnamed_removals = comparison.read_unnamed_removals(admin, &issuer.list).await.context(UNKNOWN_HOLDERS)?;
    // Only the omission of `--record-local-list` states that every directory has restored its removals.
    let is_recovery = options.record_local_list && comparison.gap_serial > UPGRADE_GAP_SERIAL;
    let mut plan = create_plan(&issuer.list, &spreadsheet.members, &names, &comparison.records, &holders, is_recovery);
    plan.repeated_ids = comparison.find_lost_ids(admin, &issuer.list).await.context(UNKNOWN_HOLDERS)?;
    (plan.suspended_names, plan.disputed_names, plan.is_confirming) = (suspended_names, disputed_names, options.yes);
    (plan.expired_names, plan.unverified_names) =
        find_expired_names(admin, &issuer.list, member_names, &comparison).await.context(UNKNOWN_HOLDERS)?;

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

    let removed_names = [&plan.absent_names[..], &plan.repeated_names].concat();
    let removed_ids: Vec<_> = plan.absent_ids.iter().chain(&plan.repeated_ids).copied().collect();
    let removals = remove_names(context, admin, &issuer.list, &removed_names, &removed_ids).await?;
    comparison.restore_registers(admin, &issuer.list).await.context(NOT_CONFIRMED)?;
    if comparison.gap_serial > Serial(0) {
        let spellings: Vec<_> = issuer.list.entries.values().flat_map(|entry| &entry.spellings).collect();
        admin.record_spellings(channel, &spellings).await.context(NO_TICKETS)?;
    }
    if is_recovery {
        restore_ticket_expiries(admin, &issuer.list, member_names, &comparison).await.context(NO_TICKETS)?;
    }
    if options.record_local_list {
        if !admin.restore_revocations().await.context(NO_TICKETS)? {
            return Err(failure!(
                Unavailable,
                "the roster lacks a revocation of the local manifest; run `blindrelay manifest push`, and then this again"
            ));
        }
        admin.complete_holders(channel, &[""; 0]).await.context(NO_TICKETS)?;
    }
    let change = |list: &mut SubscriberList| {
        removals.record_in_list(list, false);
        // The list learns the names of members whom another administrator added, and every removal.
        plan.unchanged.iter().for_each(|member| _ = list.insert_entry(&member.subscriber.name));
        for (name, record) in names.iter().zip(&comparison.records) {
            list.record_register(name, record.id, record.register);
        }
        let aliases = comparison.records.iter().flat_map(|record| &record.aliases);
        aliases.chain(&unnamed_removals).for_each(|(id, register)| list.merge_register(*id, *register));
        comparison.suspensions.record_in_list(list);
        list.gap_serial = list.gap_serial.max(comparison.gap_serial);
    };
    issuer.store.update_list(LOCK_TIMEOUT, change).context(NO_TICKETS)?;
    let readmitted = if options.readmit { &plan.returning[..] } else { &[] };
    let skipped = issuer.write_tickets(context, table, &plan.new, readmitted).await.context(NO_TICKETS)?;
    for member in &skipped {
        context
            .output
            .print_warning(format_args!("{} has just been removed, and got no ticket", member.subscriber.name));
    }
    if !plan.deferred.is_empty() {
        context.output.print_warning(format_args!(
            "{} got no ticket; run `subscriber sync` without --record-local-list once every directory has \
             recorded its list",
            format_count(plan.deferred.len(), "unrecorded member")
        ));
    }

    let issued_count = plan.new.len() + readmitted.len() - skipped.len();
    let expiry = format_time(issuer.expiry);
    let text = format!(
        "Removed {}; the roster has confirmed it. Wrote {} to {path:?}, valid until {expiry}.",
        format_count(plan.get_removed_count(), "subscriber"),
        format_count(issued_count, "ticket"),
    );
    value["issued_count"] = issued_count.into();
    value["expiry"] = expiry.into();
    value["path"] = path.to_string_lossy().into();
    Ok(context.output.print_result(value, text)?)
}

/// Returns the roster's record of the channel's ticket holders, which must be complete unless `records_local_list`.
async fn read_holders(issuer: &Issuer, records_local_list: bool) -> Result<Holders> {
    let admin = &issuer.session.admin;
    let channel = issuer.list.get_channel();
    let holders = admin.list_holders(channel).await.context(UNKNOWN_HOLDERS)?;
    if !issuer.has_list_file && (holders.subscribers.is_empty() || records_local_list) {
        return Err(create_unknown_channel_error(&issuer.list.channel_name));
    }
    if records_local_list {
        return Ok(holders);
    }
    if !holders.is_complete {
        return Err(failure!(
            Unavailable,
            "{UNKNOWN_HOLDERS}: the roster has no record of tickets from before its upgrade or a loss of its data. \
             Run this once with --record-local-list in every administrator's directory"
        ));
    }
    issuer.store.check_encryption(admin).await?;
    Ok(holders)
}

/// Returns the names of `members`, followed by the other names in `list`.
fn list_compared_names<'a>(list: &'a SubscriberList, members: &'a [Member]) -> Vec<&'a String> {
    let member_names = members.iter().map(|member| &member.subscriber.name);
    let canonical_names: HashSet<_> = member_names.clone().map(|name| normalize_subscriber_name(name)).collect();
    let others = list.entries.keys().zip(list.iterate_entries()).filter(|(name, _)| !canonical_names.contains(*name));
    member_names.chain(others.map(|(_, (name, _))| name)).collect()
}

/// `names` is the result of [`list_compared_names`], and `records` has one element for each.
fn create_plan<'a>(
    list: &SubscriberList,
    members: &'a [Member],
    names: &[&String],
    records: &[SubscriberRecord],
    holders: &Holders,
    is_recovery: bool,
) -> Plan<'a> {
    let mut plan = Plan::default();
    for (member, record) in members.iter().zip(records) {
        let name = &member.subscriber.name;
        match record.standing {
            standing if standing.requires_readmission() => plan.returning.push(member),
            Standing::Active if record.register.state == SubscriberState::Active => plan.unchanged.push(member),
            Standing::Active if record.has_holding_alias() => plan.unchanged.push(member),
            _ if is_recovery => plan.deferred.push(member),
            _ => plan.new.push(member),
        }
        if record.repair == Repair::Removal && !record.is_disputed {
            plan.repeated_names.push(name.clone());
        }
        if record.standing == Standing::Unknown && list.find_entry(name).is_some_and(|entry| !entry.is_removed) {
            plan.active_returning_count += 1;
        }
        plan.restored_count += usize::from(record.is_history_lost());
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
            plan.absent_names.push(name.to_string());
            plan.active_absent_count += usize::from(may_be_subscriber);
        }
    }
    let named_ids: HashSet<_> = records.iter().flat_map(SubscriberRecord::iterate_ids).collect();
    plan.absent_ids = holders.subscribers.iter().map(|(id, _)| *id).filter(|id| !named_ids.contains(id)).collect();
    plan.active_absent_count += plan.absent_ids.len();
    plan
}

fn list_names<'a>(members: &[&'a Member]) -> Vec<&'a str> {
    members.iter().map(|member| member.subscriber.name.as_str()).collect()
}

impl Plan<'_> {
    fn get_removed_count(&self) -> usize {
        self.absent_names.len() + self.absent_ids.len() + self.repeated_names.len()
    }

    fn to_json(&self, is_readmitting: bool) -> Value {
        json!({
            "new": list_names(&self.new),
            "deferred": list_names(&self.deferred),
            "returning": list_names(&self.returning),
            "expired": self.expired_names,
            "unverified": self.unverified_names,
            "absent": self.absent_names,
            "unnamed_absent_count": self.absent_ids.len(),
            "removed_again": self.repeated_names,
            "suspended": self.suspended_names,
            "disputed": self.disputed_names,
            "restored_count": self.restored_count + self.repeated_ids.len(),
            "unchanged_count": self.unchanged.len(),
            "removed_count": self.get_removed_count(),
            "readmitted_count": if is_readmitting { self.returning.len() } else { 0 },
        })
    }

    fn describe(&self, is_readmitting: bool, max_name_count: usize) -> String {
        let returning_action = if is_readmitting { "Readmit" } else { "Without --readmit, skip" };
        let suspended_action = if self.is_confirming { "Confirm" } else { "Without --yes, publishers refuse" };
        let absent_names = self.absent_names.iter().map(String::as_str).collect();
        let repeated_names = self.repeated_names.iter().map(String::as_str).collect();
        let mut lines = vec![format!("Keep {}.", format_count(self.unchanged.len(), "subscriber"))];
        // Returning members need the administrator's decision, so all of them are named.
        for (action, noun, names, max_count) in [
            (
                "Only `subscriber import --reissue` renews",
                "expired or void ticket",
                self.expired_names.clone(),
                max_name_count,
            ),
            (
                "No valid ticket is known. `subscriber import --reissue` renews",
                "unverified member",
                self.unverified_names.clone(),
                max_name_count,
            ),
            ("Issue tickets to", "new member", list_names(&self.new), max_name_count),
            ("Defer", "unrecorded member", list_names(&self.deferred), max_name_count),
            ("Remove", "absent subscriber", absent_names, max_name_count),
            ("Repeat the earlier removal of", "member", repeated_names, usize::MAX),
            (suspended_action, "suspended ticket", self.suspended_names.clone(), usize::MAX),
            (
                &format!("Another directory's list shows a removal. {suspended_action}"),
                "disputed ticket",
                self.disputed_names.clone(),
                usize::MAX,
            ),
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
        if let count @ 1.. = self.restored_count + self.repeated_ids.len() {
            lines.push(format!("Restore {} from the local list.", format_count(count, "lost record")));
        }
        lines.join("\n")
    }
}

/// Asks at the terminal if the plan removes a large share of the channel, as a truncated export would.
fn confirm_removals(plan: &Plan<'_>) -> Result<()> {
    let subscriber_count = plan.unchanged.len() + plan.active_returning_count + plan.active_absent_count;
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
