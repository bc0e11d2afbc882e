//! `subscriber sync`: makes a channel match an export.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::Result;
use blindrelay_client::admin::{SyncChanges, SyncPolicy, apply_plan, plan_sync};
use clap::Args;
use serde_json::{Value, json};

use super::TicketOptions;
use super::export::{RowOptions, TicketTable, list_subscribers, require_members};
use super::issue::Issuer;
use super::messages::convert_error;
use crate::context::Context;
use crate::expiry::format_time;
use crate::failure::failure;
use crate::output::format_count;

/// Removing more than one in this many subscribers needs a confirmation.
const CONFIRMATION_DIVISOR: usize = 5;
/// The most names of one group that the plan prints as text, except in a dry run.
const MAX_PRINTED_NAME_COUNT: usize = 20;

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

pub async fn synchronize_subscribers(context: &Context, options: SyncOptions) -> Result<()> {
    let spreadsheet =
        options.rows.load_members(context, &options.file, options.ignore_status, options.record_local_list)?;
    let issuer = Issuer::open(context, &options.ticket)?;
    let channel = issuer.open_channel(context)?;
    let explain_error = |error| convert_error(error, channel.list());
    let output = options.output.as_ref().filter(|_| !options.dry_run);
    let table = output.map(|path| TicketTable::new(path, &spreadsheet, issuer.create_format(context))).transpose()?;
    let policy = SyncPolicy {
        readmits_members: options.readmit,
        confirms_suspended_tickets: options.yes,
        records_local_list: options.record_local_list,
    };
    let plan = plan_sync(&channel, &list_subscribers(&spreadsheet), policy).await.map_err(explain_error)?;
    let changes = plan.changes();
    // A channel without subscribers still has removals to restore.
    if changes.active_absent_count > 0 {
        require_members(&options.file, &spreadsheet)?;
    }

    let mut value = create_json(changes, policy);
    value["filtered_count"] = spreadsheet.filtered_count.into();
    value["invalid_count"] = spreadsheet.invalid_rows.len().into();
    value["dry_run"] = options.dry_run.into();
    let describe_plan = |max_name_count| match spreadsheet.filtered_count {
        0 => describe_changes(changes, policy, max_name_count),
        count => format!(
            "Skip {} because of --where.\n{}",
            format_count(count, "row"),
            describe_changes(changes, policy, max_name_count)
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
        confirm_removals(changes)?;
    }

    let skipped_names = apply_plan(&channel, &plan, issuer.expiry, table).await.map_err(explain_error)?;
    issuer.session.store_manifest(context);
    for name in &skipped_names {
        context.output.print_warning(format_args!("{name} has just been removed, and got no ticket"));
    }
    if !changes.deferred_names.is_empty() {
        context.output.print_warning(format_args!(
            "{} got no ticket; run `subscriber sync` without --record-local-list once every directory has \
             recorded its list",
            format_count(changes.deferred_names.len(), "unrecorded member")
        ));
    }

    let issued_count = plan.get_ticket_count() - skipped_names.len();
    let expiry = format_time(issuer.expiry);
    let text = format!(
        "Removed {}; the roster has confirmed it. Wrote {} to {path:?}, valid until {expiry}.",
        format_count(changes.get_removed_count(), "subscriber"),
        format_count(issued_count, "ticket"),
    );
    value["issued_count"] = issued_count.into();
    value["expiry"] = expiry.into();
    value["path"] = path.to_string_lossy().into();
    Ok(context.output.print_result(value, text)?)
}

fn create_json(changes: &SyncChanges<'_>, policy: SyncPolicy) -> Value {
    json!({
        "new": changes.new_names,
        "deferred": changes.deferred_names,
        "returning": changes.returning_names,
        "expired": changes.expired_names,
        "unverified": changes.unverified_names,
        "absent": changes.absent_names,
        "unnamed_absent_count": changes.absent_ids.len(),
        "removed_again": changes.repeated_names,
        "suspended": changes.suspended_names,
        "disputed": changes.disputed_names,
        "restored_count": changes.restored_count + changes.repeated_ids.len(),
        "unchanged_count": changes.unchanged_names.len(),
        "removed_count": changes.get_removed_count(),
        "readmitted_count": if policy.readmits_members { changes.returning_names.len() } else { 0 },
    })
}

fn describe_changes(changes: &SyncChanges<'_>, policy: SyncPolicy, max_name_count: usize) -> String {
    let returning_action = if policy.readmits_members { "Readmit" } else { "Without --readmit, skip" };
    let suspended_action =
        if policy.confirms_suspended_tickets { "Confirm" } else { "Without --yes, publishers refuse" };
    let mut lines = vec![format!("Keep {}.", format_count(changes.unchanged_names.len(), "subscriber"))];
    // Returning members need the administrator's decision, so all of them are named.
    for (action, noun, names, max_count) in [
        ("Only `subscriber import --reissue` renews", "expired or void ticket", &changes.expired_names, max_name_count),
        (
            "No valid ticket is known. `subscriber import --reissue` renews",
            "unverified member",
            &changes.unverified_names,
            max_name_count,
        ),
        ("Issue tickets to", "new member", &changes.new_names, max_name_count),
        ("Defer", "unrecorded member", &changes.deferred_names, max_name_count),
        ("Remove", "absent subscriber", &changes.absent_names, max_name_count),
        ("Repeat the earlier removal of", "member", &changes.repeated_names, usize::MAX),
        (suspended_action, "suspended ticket", &changes.suspended_names, usize::MAX),
        (
            &format!("Another directory's list shows a removal. {suspended_action}"),
            "disputed ticket",
            &changes.disputed_names,
            usize::MAX,
        ),
        (returning_action, "returning member", &changes.returning_names, usize::MAX),
    ] {
        if !names.is_empty() {
            lines.push(format!("{action} {}:", format_count(names.len(), noun)));
        }
        lines.extend(names.iter().take(max_count).map(|name| format!("  {name}")));
        if names.len() > max_count {
            lines.push(format!("  and {} more; --dry-run lists all", names.len() - max_count));
        }
    }
    if !changes.absent_ids.is_empty() {
        let subscribers = format_count(changes.absent_ids.len(), "absent subscriber");
        lines.push(format!("Remove {subscribers} whom the local list does not name."));
    }
    if let count @ 1.. = changes.restored_count + changes.repeated_ids.len() {
        lines.push(format!("Restore {} from the local list.", format_count(count, "lost record")));
    }
    lines.join("\n")
}

/// Asks at the terminal if the plan removes a large share of the channel, as a truncated export would.
fn confirm_removals(changes: &SyncChanges<'_>) -> Result<()> {
    let subscriber_count = changes.get_subscriber_count();
    if changes.active_absent_count * CONFIRMATION_DIVISOR <= subscriber_count {
        return Ok(());
    }
    let mut summary = format!(
        "this would remove {} of {}",
        changes.active_absent_count,
        format_count(subscriber_count, "subscriber")
    );
    if let count @ 1.. = changes.get_removed_count() - changes.active_absent_count {
        summary += &format!(", and repeat {}", format_count(count, "earlier removal"));
    }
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
