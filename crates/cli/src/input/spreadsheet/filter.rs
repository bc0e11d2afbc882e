//! Selecting the rows of current members from an export that also holds former ones.

use std::collections::BTreeSet;
use std::str::FromStr;

use blindrelay_client::names::fold_text;

use crate::input::names::quote_excerpt;
use crate::input::rows::{DELIMITERS, Header, Row, Rows, find_cells, is_address_cell, normalize_heading};

/// The values, after [`normalize_heading`], with which membership and mailing systems mark a former member.
const LAPSED_VALUES: [&str; 20] = [
    "archived",
    "bounced",
    "canceled",
    "cancelled",
    "churned",
    "cleaned",
    "deactivated",
    "deceased",
    "deleted",
    "disabled",
    "ended",
    "expired",
    "former",
    "inactive",
    "lapsed",
    "removed",
    "suspended",
    "terminated",
    "unpaid",
    "unsubscribed",
];
/// No value above is longer, even with punctuation.
const MAX_STATUS_LENGTH: usize = 32;
/// The most distinct values of a column that an error message lists.
const MAX_REPORTED_VALUE_COUNT: usize = 8;
/// The number of rows from which the usual cell count is taken.
const WIDTH_SAMPLE_ROW_COUNT: usize = 1000;

/// `HEADING=VALUE,...` or `HEADING!=VALUE,...`. Letter case, character width, surrounding spaces and quotes, and
/// a final period make no difference.
#[derive(Clone, Debug)]
pub struct RowFilter {
    heading: String,
    values: Vec<String>,
    is_negated: bool,
}

impl FromStr for RowFilter {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const SYNTAX: &str = "expected HEADING=VALUE or HEADING!=VALUE";
        let (left_side, values) = text.split_once('=').ok_or(SYNTAX)?;
        let negated_heading = left_side.trim_end().strip_suffix('!');
        let heading = negated_heading.unwrap_or(left_side).trim();
        // Headings are compared without punctuation, so any other operator would act as `=`.
        if heading.ends_with(['<', '>', '~', '^', '$', '*', '!', '/', '|'])
            || heading.starts_with('!')
            || values.starts_with(['=', '<', '>', '~', '!'])
        {
            return Err(format!(
                "{SYNTAX}, and no other operator; leave out a heading's punctuation, and put a space before a value's"
            ));
        }
        Ok(Self { heading: heading.to_owned(), values: split_values(values), is_negated: negated_heading.is_some() })
    }
}

/// Splits `text` like a row of CSV. An empty text is one empty value.
fn split_values(text: &str) -> Vec<String> {
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(text.as_bytes());
    let record = reader.records().flatten().next().unwrap_or_else(|| vec![""].into());
    record.iter().map(normalize_value).collect()
}

fn normalize_value(value: &str) -> String {
    // CSV keeps the quotes of a value that follows a space, and a negated filter would then match every row.
    fold_text(value.trim().trim_matches(['"', '\'', '“', '”', '„', '‘', '’']).trim().trim_end_matches('.'))
}

struct ColumnFilter<'a> {
    filter: &'a RowFilter,
    index: usize,
    has_accepted_row: bool,
    /// The filter's values that no row has had.
    unused_values: BTreeSet<&'a String>,
    /// Some of the values of the rows that were rejected.
    rejected_values: BTreeSet<String>,
}

impl ColumnFilter<'_> {
    /// Returns whether a listed value would be in the column if the `missing_count` cells that `row` lacks came before it,
    /// or if a missing quote had not merged several cells.
    fn has_shifted_value(&self, row: &Row, missing_count: usize) -> bool {
        let is_listed = |text: &str| self.filter.values.contains(&normalize_value(text));
        let mut indexes = self.index.saturating_sub(missing_count)..row.cells.len().min(self.index + 1);
        let has_listed_part = |cell: &str| is_listed(cell) || cell.split(DELIMITERS.map(char::from)).any(is_listed);
        missing_count > 0
            && indexes.any(|index| has_listed_part(row.get_cell(index)))
            && !is_listed(row.get_cell(self.index))
    }
}

/// The filters of a command, applied to the columns of one file.
pub struct RowSelector<'a> {
    columns: Vec<ColumnFilter<'a>>,
    /// The cell count of the header, or of the narrowest row if that is wider: some exports end rows with a delimiter.
    max_cell_count: usize,
    /// The columns whose heading contains "status", in which each word of a cell counts.
    status_indexes: BTreeSet<usize>,
}

impl<'a> RowSelector<'a> {
    pub fn new(filters: &'a [RowFilter], header: Option<&Header>, rows: Rows<'_>) -> Result<Self, String> {
        let bind_filter = |filter: &'a RowFilter| {
            let header = header.ok_or("--where needs a header row, with the heading \"email\" or that of --column")?;
            let index = header.find_column(&filter.heading)?;
            let is_condition =
                |value: &&String| value.split_once('=').is_some_and(|(heading, _)| header.find_column(heading).is_ok());
            if let Some(value) = filter.values.iter().skip(1).find(is_condition) {
                return Err(format!(
                    "the value {} is a second condition; give it its own --where",
                    quote_excerpt(value)
                ));
            }
            let unused_values = filter.values.iter().collect();
            Ok(ColumnFilter { filter, index, has_accepted_row: false, unused_values, rejected_values: BTreeSet::new() })
        };
        let max_cell_count = header.map_or(0, |Header { row: header_row, .. }| {
            let is_member = |row: &Row| row.line_number > header_row.line_number && row.cells.as_slice().contains('@');
            let cell_counts = rows.flatten().filter(is_member).take(WIDTH_SAMPLE_ROW_COUNT).map(|row| row.cells.len());
            // The width of a single row shows no convention.
            let cell_counts = Vec::from_iter(cell_counts);
            cell_counts.iter().copied().min().filter(|_| cell_counts.len() > 1).unwrap_or(0).max(header_row.cells.len())
        });
        let is_status_heading = |heading: &str| normalize_heading(heading).contains("status");
        let status_indexes = header.iter().flat_map(|header| find_cells(&header.row, is_status_heading)).collect();
        let columns = filters.iter().map(bind_filter).collect::<Result<_, String>>()?;
        Ok(Self { columns, max_cell_count, status_indexes })
    }

    /// Returns whether every filter accepts `row`, or why its cells may not be under their headings.
    pub fn select_row(&mut self, row: &Row, header: &Header) -> Result<bool, String> {
        let is_selected = self.apply_filters(row);
        // Without a filter, only a second address can be read in the place of the right one.
        let (min_address_count, width) =
            if self.columns.is_empty() { (2, header.row.cells.len()) } else { (1, usize::MAX) };
        if row.cells.iter().take(width).filter(|cell| cell.contains('@')).count() < min_address_count {
            return Ok(is_selected);
        }
        let (cell_count, address_cell) = (row.cells.len(), row.get_cell(header.address_index));
        let heading_count = header.row.cells.iter().rev().skip_while(|heading| heading.is_empty()).count();
        if !address_cell.is_empty() && !address_cell.contains('@') && cell_count == heading_count {
            return Err(format!("{} is not an email address", quote_excerpt(address_cell)));
        }
        let is_shifted = cell_count > self.max_cell_count
            || row.cells.iter().skip(heading_count).any(|cell| !cell.is_empty())
            || (cell_count != heading_count && !is_address_cell(address_cell))
            || self
                .columns
                .iter()
                .any(|column| column.has_shifted_value(row, heading_count.saturating_sub(cell_count)));
        if is_shifted || (!is_selected && self.columns.iter().any(|column| column.index >= cell_count)) {
            return Err(format!(
                "its cell count is {cell_count} and the header's is {heading_count}, so its columns are ambiguous"
            ));
        }
        Ok(is_selected)
    }

    /// Fails if a cell of `row` equals several consecutive values of a filter, which may have been meant as one.
    pub fn check_commas(&self, row: &Row) -> Result<(), String> {
        for column in &self.columns {
            let cell = row.get_cell(column.index);
            if cell.contains(',') {
                let parts = Vec::from_iter(cell.split(',').map(normalize_value));
                if column.filter.values.windows(parts.len()).any(|values| values == parts) {
                    return Err(format!(
                        "row {}: --where is ambiguous for the cell {}; put one value with a comma in double quotes, \
                         or list separate values in another order",
                        row.line_number,
                        quote_excerpt(cell)
                    ));
                }
            }
        }
        Ok(())
    }

    fn apply_filters(&mut self, row: &Row) -> bool {
        let mut is_selected = true;
        for column in &mut self.columns {
            let value = normalize_value(row.get_cell(column.index));
            let is_accepted = column.filter.values.contains(&value) != column.filter.is_negated;
            column.unused_values.remove(&value);
            if !is_accepted && column.rejected_values.len() < MAX_REPORTED_VALUE_COUNT {
                column.rejected_values.insert(value);
            }
            column.has_accepted_row |= is_accepted;
            is_selected &= is_accepted;
        }
        is_selected
    }

    /// Fails if a selected row marks a former member, in a column whose values no filter lists.
    pub fn check_status(&self, row: &Row, header: Option<&Header>) -> Result<(), String> {
        let is_listed = |index| self.columns.iter().any(|column| column.index == index && !column.filter.is_negated);
        let is_lapsed =
            |cell: &str| cell.len() <= MAX_STATUS_LENGTH && LAPSED_VALUES.contains(&&*normalize_heading(cell));
        let has_lapsed_word = |index, cell: &str| {
            self.status_indexes.contains(&index)
                && cell.split(|character: char| !character.is_alphanumeric()).any(is_lapsed)
        };
        let Some((index, cell)) = row
            .cells
            .iter()
            .enumerate()
            .find(|(index, cell)| (is_lapsed(cell) || has_lapsed_word(*index, cell)) && !is_listed(*index))
        else {
            return Ok(());
        };
        let column = match header.map(|header| header.row.get_cell(index)).filter(|heading| !heading.is_empty()) {
            Some(heading) => format!("the column {}", quote_excerpt(heading)),
            None => format!("column {}, which has no heading,", index + 1),
        };
        Err(format!(
            "row {}: {column} holds {cell:?}, so the file seems to include former members; select the current ones \
             with --where HEADING=VALUE, or pass --ignore-status",
            row.line_number
        ))
    }

    /// Returns each value that no row has, of the filters with the given `is_negated`.
    pub fn list_unused_values(&self, is_negated: bool) -> Vec<String> {
        let verb = if is_negated { "excludes" } else { "selects" };
        let columns =
            self.columns.iter().filter(|column| column.filter.is_negated == is_negated && column.has_accepted_row);
        let values =
            columns.flat_map(|column| column.unused_values.iter().map(|value| (&column.filter.heading, value)));
        let describe_value = |(heading, value): (&String, &&String)| {
            format!("--where {verb} {}, which is not in the column {}", quote_excerpt(value), quote_excerpt(heading))
        };
        values.map(describe_value).collect()
    }

    /// Fails if a filter rejected every row, as one with a mistyped value does.
    pub fn check_matches(&self) -> Result<(), String> {
        let is_mistyped = |column: &&ColumnFilter<'_>| !column.has_accepted_row && !column.rejected_values.is_empty();
        let Some(column) = self.columns.iter().filter(|column| !column.filter.is_negated).find(is_mistyped) else {
            return Ok(());
        };
        let values: Vec<_> = column.rejected_values.iter().map(|value| quote_excerpt(value)).collect();
        let heading = quote_excerpt(&column.filter.heading);
        Err(format!("--where selects no row: the column {heading} holds {}", values.join(", ")))
    }
}
