//! Reading an export of members, and writing their tickets for a mail merge.

use std::path::Path;

use anyhow::Result;
use blindrelay_client::admin::{ChannelError, Subscriber, TicketSink};
use blindrelay_client::store::{StagedFile, TicketFile, read_text};
use blindrelay_net::job_pool::map_in_parallel;
use clap::Args;
use serde_json::json;
use zeroize::Zeroizing;

use super::TicketFormat;
use super::messages::wrap_sink_error;
use crate::context::{Context, check_absent};
use crate::failure::failure;
use crate::input::spreadsheet::{ReadOptions, RowFilter, Spreadsheet, parse_spreadsheet};
use crate::output::{escape_cell, format_count};

/// The options that select the column and rows of an export.
#[derive(Args)]
pub struct RowOptions {
    /// The heading of the column of email addresses, if it is not "email"
    #[arg(long, value_name = "HEADING", requires = "file")]
    column: Option<String>,
    /// Read only rows with one of these values in a column, or with none (HEADING!=VALUE); may be repeated
    #[arg(long = "where", value_name = "HEADING=VALUE,...", requires = "file")]
    filters: Vec<RowFilter>,
    /// List invalid rows and go on without them
    #[arg(long, requires = "file")]
    skip_invalid: bool,
}

impl RowOptions {
    /// Reads an export of current members. An empty one is an error unless `allows_empty`.
    pub fn load_members(
        &self,
        context: &Context,
        path: &Path,
        ignores_status: bool,
        allows_empty: bool,
    ) -> Result<Spreadsheet> {
        let spreadsheet =
            self.load_spreadsheet(context, path, ReadOptions { checks_status: !ignores_status, ..Default::default() })?;
        if !allows_empty {
            require_members(path, &spreadsheet)?;
        }
        warn_unused_exclusions(context, path, &spreadsheet);
        Ok(spreadsheet)
    }

    /// Reads a file of subscribers to remove. A negated filter that leaves all of them selected is an error.
    pub fn load_removals(&self, context: &Context, path: &Path) -> Result<Spreadsheet> {
        let spreadsheet =
            self.load_spreadsheet(context, path, ReadOptions { requires_all_rows: true, ..Default::default() })?;
        if let (0, Some(exclusion)) = (spreadsheet.filtered_count, spreadsheet.unused_exclusions.first()) {
            return Err(failure!(
                InvalidInput,
                "{path:?}: {exclusion}, so nobody was removed; correct the filter, or omit it to remove everyone in the file"
            ));
        }
        warn_unused_exclusions(context, path, &spreadsheet);
        Ok(spreadsheet)
    }

    /// Reads the file at `path` with `options`, whose column and filters it sets.
    fn load_spreadsheet(&self, context: &Context, path: &Path, options: ReadOptions<'_>) -> Result<Spreadsheet> {
        let options = ReadOptions { column: self.column.as_deref(), filters: &self.filters, ..options };
        let spreadsheet = parse_spreadsheet(&read_text(path)?, &options);
        let spreadsheet = spreadsheet.map_err(|cause| failure!(InvalidInput, "{path:?}: {cause}"))?;
        for selection in &spreadsheet.unused_selections {
            context.output.print_warning(format_args!("{path:?}: {selection}"));
        }
        let has_no_member = spreadsheet.members.is_empty() && spreadsheet.partly_selected_names.is_empty();
        if let Some(number) = spreadsheet.address_title_number {
            let message = format!("{path:?}: row {number} is above the header, so its email address is not read");
            if has_no_member {
                return Err(failure!(InvalidInput, "{message}, and no other row has one"));
            }
            context.output.print_warning(message);
        }
        if let ([row], false) = (&spreadsheet.invalid_rows[..], self.skip_invalid) {
            return Err(failure!(InvalidInput, "{path:?}: {row}; correct it, or pass --skip-invalid"));
        }
        for row in &spreadsheet.invalid_rows {
            context
                .output
                .print_notice(json!({ "event": "invalid_row", "cause": row }), format_args!("{path:?}: {row}"));
        }
        // A file of which no row is valid is the wrong file, and must not read as an empty list.
        let invalid_count = spreadsheet.invalid_rows.len();
        if invalid_count > 0 && has_no_member {
            return Err(failure!(InvalidInput, "{path:?} has no valid row"));
        }
        if invalid_count > 0 && !self.skip_invalid {
            let rows = format_count(invalid_count, "invalid row");
            return Err(failure!(InvalidInput, "{path:?} has {rows}; correct them, or pass --skip-invalid"));
        }
        Ok(spreadsheet)
    }
}

/// Fails for an empty file, as a failed export leaves.
pub fn require_members(path: &Path, spreadsheet: &Spreadsheet) -> Result<()> {
    if spreadsheet.members.is_empty() {
        return Err(failure!(InvalidInput, "{path:?}: the file contains no email address"));
    }
    Ok(())
}

fn warn_unused_exclusions(context: &Context, path: &Path, spreadsheet: &Spreadsheet) {
    for exclusion in &spreadsheet.unused_exclusions {
        context.output.print_warning(format_args!("{path:?}: {exclusion}"));
    }
}

pub fn list_subscribers(spreadsheet: &Spreadsheet) -> Vec<&Subscriber> {
    spreadsheet.members.iter().map(|member| &member.subscriber).collect()
}

/// A new CSV file with the columns `email`, `ticket` and the other columns of an export.
pub struct TicketTable<'a> {
    file: StagedFile,
    spreadsheet: &'a Spreadsheet,
    format: TicketFormat<'a>,
}

impl<'a> TicketTable<'a> {
    /// Fails if `path` exists or cannot be created.
    pub fn new(path: &Path, spreadsheet: &'a Spreadsheet, format: TicketFormat<'a>) -> Result<Self> {
        check_absent(path)?;
        let mut table = Self { file: StagedFile::new(path)?, spreadsheet, format };
        table.append_rows(&[["email", "ticket"]
            .into_iter()
            .chain(spreadsheet.other_headings.iter().map(String::as_str))
            .collect()])?;
        Ok(table)
    }

    fn append_rows(&mut self, rows: &[Vec<&str>]) -> Result<()> {
        // A reallocation would leave tickets in freed memory. Quoting at most doubles a cell and adds four characters.
        let capacity = rows.iter().flatten().map(|cell| 2 * cell.len() + 4).sum();
        let mut bytes = Zeroizing::new(Vec::with_capacity(capacity));
        let mut writer = csv::Writer::from_writer(&mut *bytes);
        for row in rows {
            row.iter().try_for_each(|cell| writer.write_field(&*escape_cell(cell)))?;
            writer.write_record(None::<&str>)?;
        }
        writer.flush()?;
        drop(writer);
        Ok(self.file.append(&bytes)?)
    }
}

impl TicketSink for TicketTable<'_> {
    fn append_tickets(&mut self, tickets: &[(usize, &TicketFile)]) -> Result<(), ChannelError> {
        let Spreadsheet { members, other_headings, .. } = self.spreadsheet;
        let texts = map_in_parallel(tickets, |(_, ticket)| self.format.format_ticket(ticket));
        let rows = tickets.iter().zip(&texts).map(|((index, _), text)| {
            let member = &members[*index];
            let other_cells = member.other_cells.iter().chain(std::iter::repeat("")).take(other_headings.len());
            [member.subscriber.name.as_str(), text].into_iter().chain(other_cells).collect()
        });
        self.append_rows(&rows.collect::<Vec<_>>()).map_err(wrap_sink_error)
    }

    fn commit(self) -> Result<(), ChannelError> {
        Ok(self.file.create()?)
    }
}
