//! Results on standard output; notices and progress on standard error.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, BufWriter, Write};

use blindrelay_net::Blocking;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use serde_json::json;

use crate::failure::flatten_message;
use crate::standard_error;

/// The characters that make a spreadsheet evaluate a cell that starts with one.
pub const FORMULA_PREFIXES: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// Prints text for a person, or JSON.
#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints a command's result: `value` as one line of JSON, or `text`.
    pub fn print_result(self, value: impl Serialize, text: impl Display) -> io::Result<()> {
        let mut stdout = BufWriter::new(Blocking(io::stdout().lock()));
        if self.is_json {
            serde_json::to_writer(&mut stdout, &value)?;
        } else {
            write!(stdout, "{text}")?;
        }
        writeln!(stdout)?;
        stdout.flush()
    }

    /// Prints one line on standard error: `value` as JSON, or `text`.
    pub fn print_notice(self, value: impl Serialize, text: impl Display) {
        standard_error::write_line(self.format_notice(value, text));
    }

    /// Returns the line that [`print_notice`](Self::print_notice) prints.
    pub fn format_notice(self, value: impl Serialize, text: impl Display) -> Vec<u8> {
        let line = if self.is_json { json!(value).to_string() } else { flatten_message(&text.to_string()) };
        (line + "\n").into_bytes()
    }

    /// Makes all later writes to standard error return at once.
    pub fn start_log_thread(self) -> io::Result<()> {
        standard_error::start_thread(move |line_count| {
            self.format_notice(
                json!({ "event": "log_dropped", "line_count": line_count }),
                format_args!("warning: dropped {line_count} lines, because standard error was not read"),
            )
        })
    }

    /// Prints a warning on standard error.
    pub fn print_warning(self, message: impl Display) {
        let message = blindrelay_client::store::redact_secrets(&message.to_string());
        self.print_notice(json!({ "warning": message }), format_args!("warning: {message}"));
    }

    /// Returns a progress bar, which is drawn only on a terminal and is erased when dropped.
    pub fn create_progress_bar(self, label: &'static str, length: usize) -> ProgressBar {
        if self.is_json {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} {eta}")
            .expect("the template is valid");
        ProgressBar::new(length as u64).with_style(style).with_message(label).with_finish(ProgressFinish::AndClear)
    }
}

/// Aligns `rows` in columns under `header`.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Returns `count` and `noun`, in the plural unless `count` is 1.
pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Prefixes an apostrophe to a CSV cell that a spreadsheet would evaluate as a formula.
pub fn escape_cell(cell: &str) -> Cow<'_, str> {
    if cell.starts_with(FORMULA_PREFIXES) { format!("'{cell}").into() } else { cell.into() }
}
