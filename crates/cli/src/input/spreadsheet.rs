//! Subscribers' addresses from a spreadsheet's CSV export, or from a file with one address per line.
//!
//! A row that may name a subscriber is never skipped: it is either read or reported.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use blindrelay_client::admin::Subscriber;
use blindrelay_client::store::Record;
use blindrelay_proto::PublicIdentity;
use csv::StringRecord;

use super::names::{parse_address, quote_excerpt};
use crate::output::FORMULA_PREFIXES;

const MAX_SUBSCRIBER_COUNT: usize = 2_000_000;
/// The number of non-blank rows in which the header is searched.
const HEADER_SEARCH_ROW_COUNT: usize = 50;
/// The candidate delimiters. The last wins a tie.
const DELIMITERS: [u8; 4] = *b"|\t;,";
/// Headings of the address column, after [`normalize_heading`].
const ADDRESS_HEADINGS: [&str; 6] = ["email", "emails", "emailaddress", "emailaddresses", "emailadresse", "mail"];
const PUBLIC_KEY_HEADING: &str = "publickey";

/// The distinct subscribers of a file, in the order of their first rows.
#[derive(Debug, Default)]
pub struct Spreadsheet {
    pub subscribers: Vec<Subscriber>,
    pub duplicate_count: usize,
}

struct Row {
    /// The line on which the row starts, from 1.
    line_number: usize,
    cells: StringRecord,
}

struct Header {
    row: Row,
    address_index: usize,
    public_key_index: Option<usize>,
}

/// Reads the subscribers in `text`. `column` is the heading of the address column, if it is not a usual one.
pub fn parse_spreadsheet(text: &str, column: Option<&str>) -> Result<Spreadsheet, String> {
    let (delimiter, header) = detect_layout(text, column)?;
    let mut spreadsheet = Spreadsheet::default();
    let mut public_keys = HashMap::new();
    for row in read_rows(text, delimiter) {
        let mut add_row = || {
            check_quotes(&row, delimiter)?;
            let subscriber = match &header {
                Some(header) => parse_row(&row, header)?,
                None => parse_row_without_header(&row)?,
            };
            let Some(subscriber) = subscriber else { return Ok(()) };
            match public_keys.entry(subscriber.name.clone()) {
                Entry::Occupied(entry) if *entry.get() == subscriber.public_key => spreadsheet.duplicate_count += 1,
                Entry::Occupied(entry) => return Err(format!("{:?} is listed with another public key", entry.key())),
                Entry::Vacant(_) if spreadsheet.subscribers.len() == MAX_SUBSCRIBER_COUNT => {
                    return Err(format!("the file exceeds the limit of {MAX_SUBSCRIBER_COUNT} subscribers"));
                }
                Entry::Vacant(entry) => {
                    entry.insert(subscriber.public_key);
                    spreadsheet.subscribers.push(subscriber);
                }
            }
            Ok(())
        };
        add_row().map_err(|cause| format!("row {}: {cause}", row.line_number))?;
    }
    if spreadsheet.subscribers.is_empty() {
        return Err("the file contains no email address".to_owned());
    }
    Ok(spreadsheet)
}

/// Iterates over the rows that are not blank.
fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).trim(csv::Trim::All);
    let (mut line_number, mut offset) = (1, 0);
    builder.from_reader(text.as_bytes()).into_records().filter_map(move |record| {
        let cells = record.expect("a flexible reader of UTF-8 text in memory has no error case");
        // The reader's position precedes the line breaks that it skipped before the row.
        let position = cells.position().map_or(0, |position| position.byte() as usize);
        let start = text.len() - text[position..].trim_start_matches(['\r', '\n']).len();
        line_number += count_line_breaks(&text[offset..start]);
        offset = start;
        cells.iter().any(|cell| !cell.is_empty()).then_some(Row { line_number, cells })
    })
}

fn count_line_breaks(text: &str) -> usize {
    text.matches(['\r', '\n']).count() - text.matches("\r\n").count()
}

fn normalize_heading(heading: &str) -> String {
    heading.to_lowercase().chars().filter(|character| character.is_alphanumeric() || *character == '@').collect()
}

/// Returns the delimiter that yields the widest header, or without a header the widest row.
fn detect_layout(text: &str, column: Option<&str>) -> Result<(u8, Option<Header>), String> {
    let requested_heading = column.map(normalize_heading);
    let is_address_heading = |cell: &str| match &requested_heading {
        Some(heading) => normalize_heading(cell) == *heading,
        None => ADDRESS_HEADINGS.contains(&normalize_heading(cell).as_str()),
    };
    let read_first_rows = |delimiter| read_rows(text, delimiter).take(HEADER_SEARCH_ROW_COUNT);
    let candidates = DELIMITERS.into_iter().filter_map(|delimiter| {
        Some((delimiter, read_first_rows(delimiter).find(|row| row.cells.iter().any(is_address_heading))?))
    });
    let Some((delimiter, row)) = candidates.max_by_key(|(_, row)| row.cells.len()) else {
        if let Some(column) = column {
            return Err(format!("no column has the heading {}", quote_excerpt(column)));
        }
        let get_width = |delimiter: &u8| read_first_rows(*delimiter).map(|row| row.cells.len()).max();
        return Ok((DELIMITERS.into_iter().max_by_key(get_width).unwrap_or(b','), None));
    };
    let address_indexes: Vec<_> = (0..row.cells.len()).filter(|index| is_address_heading(&row.cells[*index])).collect();
    let [address_index] = address_indexes[..] else {
        return Err(format!("row {}: several columns have an email heading; rename all but one", row.line_number));
    };
    let public_key_index = row.cells.iter().position(|cell| normalize_heading(cell) == PUBLIC_KEY_HEADING);
    Ok((delimiter, Some(Header { row, address_index, public_key_index })))
}

/// Detects a cell that has absorbed the following rows.
fn check_quotes(row: &Row, delimiter: u8) -> Result<(), String> {
    let is_data_line = |line: &str| line.split(char::from(delimiter)).any(|cell| parse_address(cell).is_ok());
    if row.cells.iter().any(|cell| cell.split(['\r', '\n']).skip(1).any(is_data_line)) {
        return Err("a quoted cell spans lines that contain email addresses; a closing quote may be missing".to_owned());
    }
    Ok(())
}

/// Returns `None` for a title or header row.
fn parse_row(row: &Row, header: &Header) -> Result<Option<Subscriber>, String> {
    let cell = row.cells.get(header.address_index).unwrap_or("");
    if row.line_number < header.row.line_number && parse_address(cell).is_ok() {
        return Err(format!("{} is above the header in row {}", quote_excerpt(cell), header.row.line_number));
    }
    if row.line_number <= header.row.line_number || row.cells == header.row.cells {
        return Ok(None);
    }
    if row.cells.iter().skip(header.row.cells.len()).any(|cell| cell.contains('@')) {
        return Err("an email address is in a column without a heading".to_owned());
    }
    if cell.is_empty() {
        return Err(format!("the column {:?} is empty", &header.row.cells[header.address_index]));
    }
    let public_key = header.public_key_index.and_then(|index| row.cells.get(index)).filter(|cell| !cell.is_empty());
    let public_key = public_key.map(PublicIdentity::from_text).transpose();
    Ok(Some(Subscriber {
        name: parse_address_cell(cell)?,
        public_key: public_key.map_err(|cause| format!("invalid public key: {cause}"))?,
    }))
}

/// Returns `None` for a comment.
fn parse_row_without_header(row: &Row) -> Result<Option<Subscriber>, String> {
    const HINT: &str = "give the address column the heading \"email\", or name its heading with --column";
    let addresses: Vec<_> = row.cells.iter().filter(|cell| cell.contains('@')).collect();
    let first_cell = row.cells.iter().find(|cell| !cell.is_empty()).unwrap_or("");
    match addresses[..] {
        [] if first_cell.starts_with('#') => Ok(None),
        [] => {
            Err(format!("{} is not an email address; if it is a title or heading, {HINT}", quote_excerpt(first_cell)))
        }
        [address] => Ok(Some(Subscriber { name: parse_address_cell(address)?, public_key: None })),
        _ => Err(format!("several cells contain an email address; put one on each row, or {HINT}")),
    }
}

/// Parses an address after reversing [`escape_cell`](crate::output::escape_cell).
fn parse_address_cell(cell: &str) -> Result<String, String> {
    parse_address(cell.strip_prefix('\'').filter(|rest| rest.starts_with(FORMULA_PREFIXES)).unwrap_or(cell))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_names(text: &str, column: Option<&str>) -> Result<Vec<String>, String> {
        Ok(parse_spreadsheet(text, column)?.subscribers.into_iter().map(|subscriber| subscriber.name).collect())
    }

    #[test]
    fn export_variants_give_the_same_subscribers() {
        for text in [
            "name,email\nA,a@x.org\nB,b@x.org\n",
            "\u{feff}E-Mail;Name\r\n A@X.org ;\"Last, First\"\r\n;\r\n\r\nb@x.org;B",
            "sep=;\nMembers, 2027\nExported by;;admin@x.org\n\nName;Email Address\nA;a@x.org\nB;b@x.org\nA;A@x.org\n",
            "name\temail\rA\ta@x.org\rB\tb@x.org\r",
            "email,note\na@x.org,\"two\nlines\"\nemail,note\nb@x.org,\n",
            "\u{feff}a@x.org\r\n\r\n# lapsed\r\n  B@x.org\r\n",
            "A;a@x.org\nB;b@x.org\n",
        ] {
            assert_eq!(parse_names(text, None).unwrap(), ["a@x.org", "b@x.org"], "{text:?}");
        }
        assert_eq!(parse_names("email,Courriel\nz@x.org,a@x.org", Some("courriel")).unwrap(), ["a@x.org"]);
        assert_eq!(parse_names("email\n'=a@x.org", None).unwrap(), ["=a@x.org"]);
    }

    #[test]
    fn ambiguous_rows_are_reported_with_their_number() {
        for (text, expected) in [
            ("name,email\r\n\r\nA,a@x.org\r\n\r\nB,b.x.org\r\n", "row 5: \"b.x.org\" is not an email address"),
            ("name,email\rA,a@x.org\rB,\r", "row 3: the column \"email\" is empty"),
            ("a.x.org\nb@x.org\n", "row 1: \"a.x.org\" is not an email address"),
            ("a@x.org, b@x.org\n", "row 1: several cells"),
            ("a@x.org\nemail\nb@x.org\n", "row 1: \"a@x.org\" is above the header in row 2"),
            ("email\na@x.org,b@x.org\n", "row 2: an email address is in a column without a heading"),
            ("email,name\na@x.org,\"A\nb@x.org,B\n", "row 2: a quoted cell spans lines"),
            ("email,mail\na@x.org,b@x.org\n", "row 1: several columns"),
            ("email,public key\na@x.org,abc\n", "row 2: invalid public key"),
            ("email\n", "the file contains no email address"),
        ] {
            let error = parse_names(text, None).unwrap_err();
            assert!(error.starts_with(expected), "{text:?}: {error}");
        }
    }
}
