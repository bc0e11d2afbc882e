//! `subscriber import`.

use std::path::PathBuf;

use anyhow::Result;
use blindrelay_client::admin::{apply_issue, plan_import};
use clap::Args;
use serde_json::json;

use super::TicketOptions;
use super::export::{RowOptions, TicketTable, list_subscribers};
use super::issue::Issuer;
use super::messages::{convert_error, describe_missing_key};
use crate::context::Context;
use crate::expiry::format_time;
use crate::output::format_count;

#[derive(Args)]
pub struct ImportOptions {
    /// The CSV file (- for standard input)
    file: PathBuf,
    /// The new CSV file of addresses and tickets, with the other columns of the input
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    rows: RowOptions,
    /// Read rows that have a value such as "cancelled" or "inactive" too
    #[arg(long)]
    ignore_status: bool,
    /// Also issue tickets to existing subscribers, for example to renew them
    #[arg(long)]
    reissue: bool,
    #[command(flatten)]
    ticket: TicketOptions,
}

pub async fn import_subscribers(context: &Context, options: ImportOptions) -> Result<()> {
    let spreadsheet = options.rows.load_members(context, &options.file, options.ignore_status, false)?;
    let issuer = Issuer::open(context, &options.ticket)?;
    let channel = issuer.open_channel(context)?;
    let explain_error = |error| convert_error(error, channel.list());
    channel.require_list().map_err(explain_error)?;
    let table = TicketTable::new(&options.output, &spreadsheet, issuer.create_format(context))?;

    let members = list_subscribers(&spreadsheet);
    let plan = plan_import(&channel, &members, options.reissue).await.map_err(explain_error)?;
    let skipped_names = apply_issue(&channel, &plan, issuer.expiry, table).await.map_err(explain_error)?;
    issuer.session.store_manifest(context);
    let (existing_count, removed_names) = (plan.existing_count, [plan.removed_names, skipped_names].concat());
    let issued_count = members.len() - existing_count - removed_names.len() - plan.missing_key_names.len();
    for name in &plan.missing_key_names {
        context.output.print_warning(describe_missing_key((*name).to_owned()));
    }

    let expiry = format_time(issuer.expiry);
    let value = json!({
        "issued_count": issued_count,
        "existing_count": existing_count,
        "removed_count": removed_names.len(),
        "removed": removed_names,
        "missing_key": plan.missing_key_names,
        "duplicate_count": spreadsheet.duplicate_count,
        "filtered_count": spreadsheet.filtered_count,
        "invalid_count": spreadsheet.invalid_rows.len(),
        "expiry": expiry,
        "path": options.output.to_string_lossy(),
    });
    let mut text =
        format!("Wrote {} to {:?}, valid until {expiry}.", format_count(issued_count, "ticket"), options.output);
    for (count, noun, ending) in [
        (spreadsheet.duplicate_count, "duplicate row", "."),
        (spreadsheet.invalid_rows.len(), "invalid row", "."),
        (spreadsheet.filtered_count, "row", " because of --where."),
        (existing_count, "existing subscriber", "; --reissue includes them."),
        (plan.missing_key_names.len(), "subscriber", " whose own key is missing."),
        (removed_names.len(), "removed subscriber", "; `subscriber readmit` admits one again:"),
    ] {
        if count > 0 {
            text += &format!("\nSkipped {}{ending}", format_count(count, noun));
        }
    }
    text.extend(removed_names.iter().map(|name| format!("\n  {name}")));
    Ok(context.output.print_result(value, text)?)
}
