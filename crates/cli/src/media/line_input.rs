//! Lines from a named pipe or a terminal.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::node::chat::MAX_TEXT_LENGTH;

use crate::failure::failure;
use crate::output::Output;

const REOPEN_DELAY: Duration = Duration::from_millis(100);

/// Fails unless `path`, the value of `flag`, is a pipe or a terminal.
pub fn check_line_input(flag: &str, path: &Path) -> Result<()> {
    if !path.exists() || path.is_file() || path.is_dir() {
        return Err(failure!(InvalidInput, "{flag} {path:?} is not a pipe or a terminal"));
    }
    Ok(())
}

/// Starts a thread that passes each line of `path` to `handle_line`, and an empty line whenever a writer has closed it.
/// `handle_line` must refuse a line above `MAX_TEXT_LENGTH` bytes, which may be truncated.
pub fn spawn_line_reader(
    output: Output,
    flag: &'static str,
    path: PathBuf,
    mut handle_line: impl FnMut(String) + Send + 'static,
) {
    spawn_tagged_line_reader(output, flag, path, || (), move |(), line| handle_line(line));
}

/// Like [`spawn_line_reader`], with each line's result of `get_tag`, which is called when the line's first byte arrives.
pub fn spawn_tagged_line_reader<T>(
    output: Output,
    flag: &'static str,
    path: PathBuf,
    get_tag: impl Fn() -> T + Send + 'static,
    mut handle_line: impl FnMut(T, String) + Send + 'static,
) {
    // A named pipe opens only once it has a writer, and ends with each writer.
    std::thread::spawn(move || {
        while let Ok(mut reader) = File::open(&path).map(BufReader::new) {
            while wait_for_bytes(&mut reader)
                && let (tag, Some(line)) = (get_tag(), read_line(&mut reader))
            {
                handle_line(tag, line);
            }
            handle_line(get_tag(), String::new());
            std::thread::sleep(REOPEN_DELAY);
        }
        output.print_warning(format_args!("{flag} {path:?} can no longer be opened"));
    });
}

/// Returns false at the end of `reader`.
fn wait_for_bytes(reader: &mut impl BufRead) -> bool {
    loop {
        match reader.fill_buf() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result.is_ok_and(|bytes| !bytes.is_empty()),
        }
    }
}

/// Returns the next line, or `None` at the end. Of a line that exceeds `MAX_TEXT_LENGTH`, it returns a prefix that does too.
fn read_line(reader: &mut impl BufRead) -> Option<String> {
    // This leaves room for a byte-order mark and CRLF.
    let (mut line, max_length) = (Vec::new(), MAX_TEXT_LENGTH + 5);
    reader.by_ref().take(max_length as u64).read_until(b'\n', &mut line).ok().filter(|length| *length > 0)?;
    if line.len() == max_length && !line.ends_with(b"\n") {
        reader.skip_until(b'\n').ok()?;
        return Some(String::from_utf8_lossy(&line).into_owned());
    }
    Some(String::from_utf8_lossy(&line).trim_start_matches('\u{feff}').trim_end().to_owned())
}
