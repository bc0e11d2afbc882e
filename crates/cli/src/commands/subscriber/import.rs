//! `subscriber import`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::json;

use super::TicketOptions;
use super::export::{RowOptions, TicketTable};
use super::issue::Issuer;
use super::store::Standing;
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
    let spreadsheet = options.rows.load_members(context, &options.file, options.ignore_status)?;
    let issuer = Issuer::open(context, &options.ticket).await?;
    let table = TicketTable::new(&options.output, &spreadsheet.other_headings)?;

    let names: Vec<_> = spreadsheet.members.iter().map(|member| &member.subscriber).collect();
    let mut issued = Vec::new();
    let mut removed = Vec::new();
    let mut existing_count = 0;
    for (member, standing) in spreadsheet.members.iter().zip(issuer.read_standings(&names).await?) {
        match standing {
            _ if standing.requires_readmission() => removed.push(member),
            Standing::Active if !options.reissue => existing_count += 1,
            _ => issued.push(member),
        }
    }
    let skipped = issuer.write_tickets(context, table, &issued, &[]).await?;
    let issued_count = issued.len() - skipped.len();
    let removed_names: Vec<_> = removed.iter().chain(&skipped).map(|member| &member.subscriber.name).collect();

    let expiry = format_time(issuer.expiry);
    let value = json!({
        "issued_count": issued_count,
        "existing_count": existing_count,
        "removed_count": removed_names.len(),
        "removed": removed_names,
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
        (removed_names.len(), "removed subscriber", "; `subscriber readmit` admits one again:"),
    ] {
        if count > 0 {
            text += &format!("\nSkipped {}{ending}", format_count(count, noun));
        }
    }
    text.extend(removed_names.iter().map(|name| format!("\n  {name}")));
    Ok(context.output.print_result(value, text)?)
}
