//! Subscribers' addresses from a spreadsheet's CSV export, or from a file with one address per line.
//!
//! A row that may name a subscriber is never skipped silently: it is read, rejected by a filter, or reported.

mod filter;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use blindrelay_client::admin::Subscriber;
use blindrelay_client::names::normalize_subscriber_name;
use blindrelay_client::store::{Record, contains_secret};
use blindrelay_proto::PublicIdentity;
use zeroize::Zeroizing;

pub use self::filter::RowFilter;
use self::filter::RowSelector;
use super::names::quote_excerpt;
use super::rows::{
    Header, Row, Rows, detect_layout, is_address_heading, may_name_subscriber, normalize_heading, parse_address_cell,
};

const MAX_SUBSCRIBER_COUNT: usize = 2_000_000;
/// A file with more invalid rows is not a list of subscribers.
const MAX_INVALID_ROW_COUNT: usize = 10_000;
/// Excel's limit.
const MAX_COLUMN_COUNT: usize = 16_384;

/// Which column and rows of a file name subscribers.
#[derive(Clone, Copy, Default)]
pub struct ReadOptions<'a> {
    /// The heading of the address column, if it is not a usual one.
    pub column: Option<&'a str>,
    /// A row is read if all of these accept it.
    pub filters: &'a [RowFilter],
    /// Whether a row that is read and marks a former member is an error.
    pub checks_status: bool,
    /// Whether a subscriber is read only if the filters accept all of that subscriber's rows.
    pub requires_all_rows: bool,
}

/// A subscriber with the rest of their row.
#[derive(Debug)]
pub struct Member {
    pub subscriber: Subscriber,
    /// The cells under [`Spreadsheet::other_headings`]. Those at the end may be missing.
    pub other_cells: csv::StringRecord,
}

#[derive(Debug, Default)]
pub struct Spreadsheet {
    /// The distinct subscribers, in the order of their first rows.
    pub members: Vec<Member>,
    /// The headings of the columns that an output keeps.
    pub other_headings: Vec<String>,
    pub duplicate_count: usize,
    /// The subscribers whom [`ReadOptions::requires_all_rows`] has excluded although one of their rows is selected.
    pub partly_selected_names: Vec<String>,
    /// The rows that a filter rejected.
    pub filtered_count: usize,
    /// A description of each value of a negated filter that no row has.
    pub unused_exclusions: Vec<String>,
    /// The same for the filters that are not negated.
    pub unused_selections: Vec<String>,
    /// The number and defect of each invalid row.
    pub invalid_rows: Vec<String>,
    /// The number of a title row that mentions an address, such as that of the export's author.
    pub address_title_number: Option<usize>,
}

/// Reads the subscribers in `text`. An error concerns the whole file; invalid rows are part of the result.
pub fn parse_spreadsheet(text: &str, options: &ReadOptions<'_>) -> Result<Spreadsheet, String> {
    // Each of several concatenated files may start with a byte-order mark.
    let text = &*Zeroizing::new(text.replace("\n\u{feff}", "\n"));
    let (delimiter, header) = detect_layout(text, options.column)?;
    let header = header.as_ref();
    let mut selector = RowSelector::new(options.filters, header, Rows::new(text, delimiter))?;
    let mut builder = Builder::new(text, header)?;
    let mut unselected_names = HashSet::new();
    for row in Rows::new(text, delimiter) {
        let row = row?;
        row.check_quotes(delimiter)?;
        if let Some(header) = header.filter(|header| row.line_number < header.row.line_number) {
            builder.add_title(&row, header)?;
            continue;
        }
        if is_heading_or_comment(&row, header)? {
            continue;
        }
        selector.check_commas(&row)?;
        let selection = header.map_or(Ok(true), |header| selector.select_row(&row, header));
        if options.requires_all_rows && !options.filters.is_empty() && selection != Ok(true) {
            // The address of an ambiguous row may be in any column.
            let is_address_index = |index| selection.is_err() || header.is_some_and(|it| it.address_index == index);
            let cells = row.cells.iter().enumerate().filter(|(index, _)| is_address_index(*index));
            let names = cells.filter_map(|(_, cell)| parse_address_cell(cell).ok());
            unselected_names.extend(names.map(|name| normalize_subscriber_name(&name)));
            // A malformed address may be that of a selected row.
            let cell = header.filter(|_| selection.is_ok()).map_or("", |header| row.get_cell(header.address_index));
            if let (true, Err(cause)) = (cell.contains('@'), parse_address_cell(cell)) {
                builder.add_invalid_row(&row, &cause)?;
            }
        }
        match selection {
            Ok(true) => {}
            Ok(false) => {
                builder.spreadsheet.filtered_count += 1;
                continue;
            }
            Err(cause) => {
                builder.add_invalid_row(&row, &cause)?;
                continue;
            }
        }
        if options.checks_status {
            selector.check_status(&row, header)?;
        }
        builder.add_row(&row, header)?;
    }
    // The cause lists rejected cells, and one may be a line of a wrapped secret.
    selector
        .check_matches()
        .map_err(|cause| if contains_secret(text) { "--where selects no row".into() } else { cause })?;
    builder.exclude_members(&unselected_names);
    Ok(Spreadsheet {
        unused_exclusions: selector.list_unused_values(true),
        unused_selections: selector.list_unused_values(false),
        ..builder.spreadsheet
    })
}

struct Builder<'a> {
    text: &'a str,
    has_secret: OnceCell<bool>,
    address_index: Option<usize>,
    spreadsheet: Spreadsheet,
    /// The public key of each member, by canonical name.
    public_keys: HashMap<String, Option<PublicIdentity>>,
    /// The indexes of [`Spreadsheet::other_headings`], in ascending order.
    other_indexes: Vec<usize>,
}

impl<'a> Builder<'a> {
    fn new(text: &'a str, header: Option<&Header>) -> Result<Self, String> {
        let mut builder = Self {
            text,
            has_secret: OnceCell::new(),
            address_index: header.map(|header| header.address_index),
            spreadsheet: Spreadsheet::default(),
            public_keys: HashMap::new(),
            other_indexes: Vec::new(),
        };
        let Some(header) = header else { return Ok(builder) };
        if header.row.cells.len() > MAX_COLUMN_COUNT {
            return Err(format!("row {}: it has more than {MAX_COLUMN_COUNT} columns", header.row.line_number));
        }
        for (index, heading) in header.row.cells.iter().enumerate() {
            // The tickets of an earlier output are secrets, and a second address heading would make the output ambiguous.
            if index != header.address_index && !heading.is_empty() && !heading.eq_ignore_ascii_case("ticket") {
                let prefix = if is_address_heading(heading) { "other " } else { "" };
                builder.spreadsheet.other_headings.push(format!("{prefix}{heading}"));
                builder.other_indexes.push(index);
            }
        }
        Ok(builder)
    }

    fn add_row(&mut self, row: &Row, header: Option<&Header>) -> Result<(), String> {
        if is_commented_out(row, header) {
            let cause = format!(
                "{} is commented out; delete the row, or leave only the address",
                quote_excerpt(row.get_cell(0))
            );
            return self.add_invalid_row(row, &cause);
        }
        let subscriber = header.map_or_else(|| parse_row_without_header(row), |header| parse_row(row, header));
        if let Err(cause) = subscriber.and_then(|subscriber| self.add_member(subscriber, row)) {
            self.add_invalid_row(row, &cause)?;
        }
        if self.spreadsheet.members.len() > MAX_SUBSCRIBER_COUNT {
            return Err(format!("the file exceeds the limit of {MAX_SUBSCRIBER_COUNT} subscribers"));
        }
        Ok(())
    }

    /// Fails if `row`, which is above `header`, may name a subscriber.
    fn add_title(&mut self, row: &Row, header: &Header) -> Result<(), String> {
        let mut words = row.cells.iter().flat_map(|cell| cell.split([' ', '<', '>', '(', ')', '"', ':']));
        if !row.has_address() && !words.any(may_name_subscriber) {
            return Ok(());
        }
        let is_second = self.spreadsheet.address_title_number.replace(row.line_number).is_some();
        let cells = [header.address_index, 0].map(|index| row.get_cell(index));
        let other_cell = row.cells.iter().find(|cell| is_second && cell.contains('@'));
        let Some(cell) = cells.into_iter().find(|cell| may_name_subscriber(cell)).or(other_cell) else { return Ok(()) };
        let header_number = header.row.line_number;
        Err(format!("row {}: {} is above the header in row {header_number}", row.line_number, quote_excerpt(cell)))
    }

    fn add_invalid_row(&mut self, row: &Row, cause: &str) -> Result<(), String> {
        // Nothing marks the later lines of a wrapped secret, and `cause` may quote one.
        let cell = self.address_index.map_or(row.cells.as_slice(), |index| row.get_cell(index));
        let may_be_secret =
            !cell.is_empty() && !cell.contains('@') && *self.has_secret.get_or_init(|| contains_secret(self.text));
        let cause =
            if may_be_secret { "it has no email address, and may be part of a key, ticket or link" } else { cause };
        let invalid_rows = &mut self.spreadsheet.invalid_rows;
        invalid_rows.push(format!("row {}: {cause}", row.line_number));
        if invalid_rows.len() > MAX_INVALID_ROW_COUNT {
            return Err(format!(
                "more than {MAX_INVALID_ROW_COUNT} rows are invalid, starting with {}",
                invalid_rows[0]
            ));
        }
        Ok(())
    }

    /// Moves the members whose canonical names are in `names` to [`Spreadsheet::partly_selected_names`].
    fn exclude_members(&mut self, names: &HashSet<String>) {
        let is_excluded = |member: &mut Member| {
            !names.is_empty() && names.contains(&normalize_subscriber_name(&member.subscriber.name))
        };
        let excluded = self.spreadsheet.members.extract_if(.., is_excluded);
        self.spreadsheet.partly_selected_names = excluded.map(|member| member.subscriber.name).collect();
    }

    fn add_member(&mut self, subscriber: Subscriber, row: &Row) -> Result<(), String> {
        match self.public_keys.entry(normalize_subscriber_name(&subscriber.name)) {
            Entry::Occupied(entry) if *entry.get() == subscriber.public_key => self.spreadsheet.duplicate_count += 1,
            Entry::Occupied(_) => return Err(format!("{:?} is listed with another public key", subscriber.name)),
            Entry::Vacant(entry) => {
                entry.insert(subscriber.public_key);
                let other_cells = self.other_indexes.iter().map_while(|index| row.cells.get(*index)).collect();
                self.spreadsheet.members.push(Member { subscriber, other_cells });
            }
        }
        Ok(())
    }
}

/// Returns whether `row` is the header, a repetition of it, or a comment in a file without a header.
fn is_heading_or_comment(row: &Row, header: Option<&Header>) -> Result<bool, String> {
    let has_address = row.cells.as_slice().contains('@');
    let Some(header) = header else { return Ok(row.cells.as_slice().starts_with('#') && !has_address) };
    if row.cells == header.row.cells || has_address {
        return Ok(row.cells == header.row.cells);
    }
    let address_heading = normalize_heading(header.row.get_cell(header.address_index));
    let is_heading =
        |cell: &&str| !cell.is_empty() && header.row.cells.iter().any(|heading| heading.eq_ignore_ascii_case(cell));
    if row.cells.iter().any(|cell| normalize_heading(cell) == address_heading)
        && row.cells.iter().take(MAX_COLUMN_COUNT).filter(is_heading).count() > 1
    {
        return Err(format!(
            "row {}: a second header differs from that in row {}",
            row.line_number, header.row.line_number
        ));
    }
    Ok(false)
}

/// Returns whether `row` starts with a comment marker. Below a header, codes such as `#1001` and `#N/A` are values.
fn is_commented_out(row: &Row, header: Option<&Header>) -> bool {
    let cell = row.get_cell(0);
    let is_code = || cell.len() > 1 && cell.bytes().all(|byte| byte.is_ascii_graphic() && !byte.is_ascii_lowercase());
    cell.starts_with("//") || (cell.starts_with('#') && !(header.is_some() && is_code()))
}

fn parse_row(row: &Row, header: &Header) -> Result<Subscriber, String> {
    let cell = row.get_cell(header.address_index);
    if row.cells.iter().skip(header.row.cells.len()).any(|cell| cell.contains('@')) {
        return Err("an email address is in a column without a heading".to_owned());
    }
    if cell.is_empty() {
        return Err(format!("the column {} is empty", quote_excerpt(header.row.get_cell(header.address_index))));
    }
    let public_key = header.public_key_index.map(|index| row.get_cell(index)).filter(|cell| !cell.is_empty());
    let public_key = public_key.map(PublicIdentity::from_text).transpose();
    Ok(Subscriber {
        name: parse_address_cell(cell)?,
        public_key: public_key.map_err(|cause| format!("invalid public key: {cause}"))?,
    })
}

fn parse_row_without_header(row: &Row) -> Result<Subscriber, String> {
    const HINT: &str = "give the address column the heading \"email\", or name its heading with --column";
    let addresses: Vec<_> = row.cells.iter().filter(|cell| cell.contains('@')).collect();
    let first_cell = row.cells.iter().find(|cell| !cell.is_empty()).unwrap_or("");
    match addresses[..] {
        [] => {
            Err(format!("{} is not an email address; if it is a title or heading, {HINT}", quote_excerpt(first_cell)))
        }
        [address] => Ok(Subscriber { name: parse_address_cell(address)?, public_key: None }),
        _ => Err(format!("several cells contain an email address; put one on each row, or {HINT}")),
    }
}
