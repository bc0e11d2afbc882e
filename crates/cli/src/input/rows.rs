//! The rows of a CSV file, and the detection of its delimiter and header.

use std::io::{Read, Take};

use blindrelay_client::names::fold_text;
use csv::StringRecord;

use crate::input::names::{parse_address, quote_excerpt};
use crate::output::FORMULA_PREFIXES;

/// The longest row, with any empty lines before it. It bounds the memory that a row's cells take.
const MAX_ROW_LENGTH: u64 = 4 << 20;
/// The number of non-blank rows in which the header is searched.
const HEADER_SEARCH_ROW_COUNT: usize = 50;
/// The candidate delimiters. The last wins a tie.
pub const DELIMITERS: [u8; 4] = *b"|\t;,";
/// Headings of the address column, after [`normalize_heading`].
const ADDRESS_HEADINGS: [&str; 6] = ["email", "emails", "emailaddress", "emailaddresses", "emailadresse", "mail"];
const PUBLIC_KEY_HEADING: &str = "publickey";

pub struct Row {
    /// The line on which the row starts, from 1.
    pub line_number: usize,
    pub cells: StringRecord,
}

impl Row {
    /// Returns the cell at `index`, which is empty if the row is shorter.
    pub fn get_cell(&self, index: usize) -> &str {
        self.cells.get(index).unwrap_or("")
    }

    /// Returns whether the row has an email address, under any delimiter.
    pub fn has_address(&self) -> bool {
        self.cells.iter().flat_map(|cell| cell.split(DELIMITERS.map(char::from))).any(may_name_subscriber)
    }

    /// Detects a cell that has absorbed the rest of its row and the following rows.
    pub fn check_quotes(&self, delimiter: u8) -> Result<(), String> {
        let has_absorbed_address = |cell: &str| {
            let mut parts = cell.split(['\r', '\n', '"', char::from(delimiter)]);
            cell.contains(['\r', '\n']) && parts.any(is_address_cell)
        };
        if self.cells.iter().any(has_absorbed_address) {
            let cause = "a quoted cell spans lines that contain email addresses; a closing quote may be missing";
            return Err(format!("row {}: {cause}", self.line_number));
        }
        Ok(())
    }
}

pub struct Header {
    pub row: Row,
    pub address_index: usize,
    pub public_key_index: Option<usize>,
}

impl Header {
    /// Returns the index of the one column with `heading`.
    pub fn find_column(&self, heading: &str) -> Result<usize, String> {
        match find_cells(&self.row, |cell| normalize_heading(cell) == normalize_heading(heading))[..] {
            [index] => Ok(index),
            [] => Err(format!("no column has the heading {}", quote_excerpt(heading))),
            _ => Err(format!("several columns have the heading {}", quote_excerpt(heading))),
        }
    }
}

/// Iterates over the rows that are not blank. It ends after an error.
pub struct Rows<'a> {
    text: &'a str,
    reader: csv::Reader<Take<&'a [u8]>>,
    /// The start of the previous row.
    offset: usize,
    line_number: usize,
}

impl<'a> Rows<'a> {
    pub fn new(text: &'a str, delimiter: u8) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        builder.has_headers(false).flexible(true).delimiter(delimiter).trim(csv::Trim::All);
        Self { text, reader: builder.from_reader(text.as_bytes().take(0)), offset: 0, line_number: 1 }
    }
}

impl Iterator for Rows<'_> {
    type Item = Result<Row, String>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut cells = StringRecord::new();
        while cells.iter().all(str::is_empty) {
            if self.reader.is_done() {
                return None;
            }
            // The reader's position precedes the line breaks that it skips before the row.
            let position = self.reader.position().byte() as usize;
            let start = self.text.len() - self.text[position..].trim_start_matches(['\r', '\n']).len();
            self.line_number += count_line_breaks(&self.text[self.offset..start]);
            self.offset = start;
            self.reader.get_mut().set_limit(MAX_ROW_LENGTH);
            let result = self.reader.read_record(&mut cells);
            if self.reader.get_ref().limit() == 0 {
                *self = Self { line_number: self.line_number, ..Self::new("", b',') };
                return Some(Err(format!("row {}: it exceeds the limit of 4 MiB", self.line_number)));
            }
            result.expect("a flexible reader of whole rows of UTF-8 text in memory has no error case");
        }
        Some(Ok(Row { line_number: self.line_number, cells }))
    }
}

fn count_line_breaks(text: &str) -> usize {
    text.matches(['\r', '\n']).count() - text.matches("\r\n").count()
}

/// Returns `heading` in lower case, without spaces and punctuation.
pub fn normalize_heading(heading: &str) -> String {
    fold_text(heading).chars().filter(|character| character.is_alphanumeric() || *character == '@').collect()
}

pub fn is_address_heading(heading: &str) -> bool {
    ADDRESS_HEADINGS.contains(&normalize_heading(heading).as_str())
}

/// Parses an address after reversing [`escape_cell`](crate::output::escape_cell).
pub fn parse_address_cell(cell: &str) -> Result<String, String> {
    let address =
        parse_address(cell.strip_prefix('\'').filter(|rest| rest.starts_with(FORMULA_PREFIXES)).unwrap_or(cell))?;
    // A domain has no quote or bracket, unless it is an address literal.
    let domain = address.rsplit_once('@').map_or("", |(_, domain)| domain);
    let is_quote_or_bracket = |character| matches!(character, '\'' | '`' | '‘'..='‟' | '«' | '»' | '‹' | '›' | ')' | '）' | ']' | '}' | '⟩' | '〈'..='】' | '〔'..='〛');
    let is_enclosed = address.starts_with('\'') || (!domain.starts_with('[') && domain.contains(is_quote_or_bracket));
    if is_enclosed || address.starts_with('#') || cell.trim_start().starts_with('#') {
        return Err(format!("{} is quoted, bracketed or commented out; leave only the address", quote_excerpt(cell)));
    }
    // `_x000D_` is Excel's escape of a carriage return.
    if domain.contains(['?', '/', '*', '!', '#']) || domain.contains("_x000") {
        return Err(format!("{} has text after its domain; leave only the address", quote_excerpt(cell)));
    }
    match address.contains('|') {
        true => Err(format!("{} is not an email address, since it contains the separator \"|\"", quote_excerpt(cell))),
        false => Ok(address),
    }
}

/// Like [`is_address_cell`], but also true for an address that is quoted, bracketed or commented out.
pub fn may_name_subscriber(cell: &str) -> bool {
    parse_address(cell).is_ok() || is_address_cell(cell)
}

pub fn is_address_cell(cell: &str) -> bool {
    parse_address_cell(cell).is_ok()
}

pub fn find_cells(row: &Row, is_match: impl Fn(&str) -> bool) -> Vec<usize> {
    (0..row.cells.len()).filter(|index| is_match(&row.cells[*index])).collect()
}

fn read_first_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    Rows::new(text, delimiter).take(HEADER_SEARCH_ROW_COUNT).flatten()
}

/// Returns how many of the first rows have a cell that is an address.
fn count_address_rows(text: &str, delimiter: u8) -> usize {
    read_first_rows(text, delimiter).filter(|row| row.cells.iter().any(is_address_cell)).count()
}

/// Returns the first row that has no address and a cell for which `is_heading` holds, with the delimiter that yields
/// the most addresses, and then the widest header. That row is a title if a later such row heads the first address,
/// and is wider, has the heading in another column, or directly follows a row of one cell.
pub fn find_header_row(text: &str, is_heading: impl Fn(&str) -> bool) -> Option<(u8, Row)> {
    let count_filled_cells = |row: &Row| find_cells(row, |cell| !cell.is_empty()).len();
    let find_row = |delimiter| {
        let mut rows = read_first_rows(text, delimiter);
        let first_row = rows.find(|row| row.cells.iter().any(&is_heading) && !row.has_address())?;
        let mut later_rows: Vec<Row> = Vec::new();
        for (index, row) in rows.enumerate() {
            if row.has_address() {
                let has_address_below = |header: &Row| {
                    find_cells(header, &is_heading).into_iter().any(|index| is_address_cell(row.get_cell(index)))
                };
                return later_rows.into_iter().rfind(has_address_below).or(Some(first_row));
            }
            if find_cells(&row, &is_heading) != find_cells(&first_row, &is_heading)
                || count_filled_cells(&row) > count_filled_cells(&first_row)
                || (index == 0 && count_filled_cells(&first_row) == 1)
            {
                later_rows.push(row);
            }
        }
        Some(first_row)
    };
    let candidates = DELIMITERS.into_iter().filter_map(|delimiter| Some((delimiter, find_row(delimiter)?)));
    candidates.max_by_key(|(delimiter, row)| (count_address_rows(text, *delimiter), row.cells.len()))
}

/// Returns the delimiter of the header, or without one that which yields the most addresses, and then the widest row.
pub fn detect_layout(text: &str, column: Option<&str>) -> Result<(u8, Option<Header>), String> {
    let requested_heading = column.map(normalize_heading);
    let is_heading = |cell: &str| match &requested_heading {
        Some(heading) => normalize_heading(cell) == *heading,
        None => is_address_heading(cell),
    };
    let Some((delimiter, row)) = find_header_row(text, is_heading) else {
        if let Some(column) = column {
            return Err(format!("no column has the heading {}", quote_excerpt(column)));
        }
        let get_width = |delimiter| read_first_rows(text, delimiter).map(|row| row.cells.len()).max();
        let get_score = |delimiter: &u8| (count_address_rows(text, *delimiter), get_width(*delimiter));
        return Ok((DELIMITERS.into_iter().max_by_key(get_score).unwrap_or(b','), None));
    };
    let [address_index] = find_cells(&row, is_heading)[..] else {
        return Err(format!("row {}: several columns have an email heading; rename all but one", row.line_number));
    };
    let public_key_index = row.cells.iter().position(|cell| normalize_heading(cell) == PUBLIC_KEY_HEADING);
    Ok((delimiter, Some(Header { row, address_index, public_key_index })))
}
