//! Lines from a named pipe or a terminal.

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Read};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::node::chat::MAX_TEXT_LENGTH;
use blindrelay_net::Blocking;
use nix::libc::{O_NOCTTY, O_NONBLOCK};
use nix::sys::termios::{LocalFlags, SetArg, SpecialCharacterIndices, tcgetattr, tcsetattr};
use nix::unistd::tcgetpgrp;

use crate::failure::failure;
use crate::output::Output;

/// The delay before the next read of an input that has ended without a byte, as `/dev/null` always does.
const REOPEN_DELAY: Duration = Duration::from_millis(20);
/// This leaves room for a byte-order mark and a carriage return.
const MAX_LINE_LENGTH: usize = MAX_TEXT_LENGTH + 4;
/// A terminal in canonical mode silently discards the bytes of a line beyond this length.
const MAX_CANONICAL_LENGTH: usize = 4095;
const READ_LENGTH: usize = 64 << 10;
const BACKSPACE: u8 = 0x08;
const CONTROL_U: u8 = 0x15;
const DELETE: u8 = 0x7f;

/// Fails unless `path`, the value of `flag`, is a pipe or a terminal.
pub fn check_line_input(flag: &str, path: &Path) -> Result<()> {
    if !path.exists() || path.is_file() || path.is_dir() {
        return Err(failure!(InvalidInput, "{flag} {path:?} is not a pipe or a terminal"));
    }
    Ok(())
}

/// Returns whether readers of `first` and `second` would take each other's lines.
pub fn is_same_input(first: &Path, second: &Path) -> bool {
    let get_pipe_id = |path: &Path| {
        let metadata = path.metadata().ok().filter(|metadata| metadata.file_type().is_fifo());
        metadata.map(|metadata| (metadata.dev(), metadata.ino()))
    };
    // Opening a pipe would admit a writer, whose line the close would discard.
    let open_terminal = |path: &Path| get_pipe_id(path).map_or_else(|| open_input(path).ok(), |_| None);
    match [first, second].map(|path| open_terminal(path).filter(File::is_terminal)) {
        // The controlling terminal has a second name with another device number.
        [Some(first), Some(second)] => {
            let get_device = |file: &File| file.metadata().ok().map(|metadata| metadata.rdev());
            (tcgetpgrp(&first).is_ok() && tcgetpgrp(&second).is_ok()) || get_device(&first) == get_device(&second)
        }
        _ => get_pipe_id(first).is_some_and(|id| get_pipe_id(second) == Some(id)),
    }
}

fn open_input(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(O_NONBLOCK | O_NOCTTY).open(path)
}

/// What a [`LineReader`] reports. A text has no line break.
#[derive(Debug, PartialEq, Eq)]
pub enum LineEvent {
    Line(String),
    /// A line above the limit of a text, or one that its terminal may have truncated.
    OverlongLine,
    /// The tag has changed inside a line. This event has the old tag.
    Interruption,
    /// What an interrupted line has had since the last change of the tag.
    Remainder(String),
    /// A pipe's last writer has closed it, or a terminal's user has typed Ctrl-D. Further lines may follow.
    End,
    /// The input can no longer be opened. It is the last event.
    Failure,
}

type EventHandler<T> = Box<dyn FnMut(&T, LineEvent) + Send>;

/// Splits bytes into lines.
struct LineSplitter<T> {
    tag: T,
    handle_event: EventHandler<T>,
    line: Vec<u8>,
    is_overlong: bool,
    is_interrupted: bool,
}

impl<T> LineSplitter<T> {
    /// A producer in the same pipeline, such as ffmpeg, may have turned off a terminal's line editing. Enter is then a
    /// carriage return.
    fn push_bytes(&mut self, bytes: &[u8], is_terminal: bool) {
        self.is_overlong |= is_terminal && bytes.iter().position(|byte| *byte == b'\n') == Some(MAX_CANONICAL_LENGTH);
        for byte in bytes {
            match (*byte, is_terminal) {
                (b'\n', _) | (b'\r', true) => self.finish_line(),
                // A character starts at the last byte that is no UTF-8 continuation.
                (BACKSPACE | DELETE, true) => {
                    self.line.truncate(self.line.iter().rposition(|byte| byte & 0xc0 != 0x80).unwrap_or(0))
                }
                (CONTROL_U, true) => (self.line, self.is_overlong, self.is_interrupted) = Default::default(),
                _ if self.line.len() == MAX_LINE_LENGTH => self.is_overlong = true,
                _ => self.line.push(*byte),
            }
        }
    }

    fn finish_line(&mut self) {
        let line = std::mem::take(&mut self.line);
        let text = String::from_utf8_lossy(&line).trim_start_matches('\u{feff}').trim_end_matches('\r').to_owned();
        let event = match (std::mem::take(&mut self.is_interrupted), std::mem::take(&mut self.is_overlong)) {
            (true, _) => LineEvent::Remainder(text),
            (false, true) => LineEvent::OverlongLine,
            (false, false) => LineEvent::Line(text),
        };
        self.report_event(event);
    }

    fn handle_end(&mut self) {
        if !self.line.is_empty() || self.is_interrupted {
            self.finish_line();
        }
        self.report_event(LineEvent::End);
    }

    fn set_tag(&mut self, tag: T) {
        let has_text = !std::mem::take(&mut self.line).trim_ascii().is_empty();
        if has_text && !std::mem::replace(&mut self.is_interrupted, true) {
            self.report_event(LineEvent::Interruption);
        }
        (self.tag, self.is_overlong) = (tag, false);
    }

    fn report_event(&mut self, event: LineEvent) {
        (self.handle_event)(&self.tag, event);
    }
}

/// It is locked from each read until its events are handled, so every byte is either in the kernel or has its tag.
struct ReaderState<T> {
    file: Arc<File>,
    splitter: LineSplitter<T>,
}

impl<T> ReaderState<T> {
    /// Reads at most `max_length` bytes without blocking, and returns their number.
    fn read_bytes(&mut self, max_length: usize) -> io::Result<usize> {
        let mut bytes = vec![0; max_length];
        let length = self.file.read(&mut bytes)?;
        self.splitter.push_bytes(&bytes[..length], self.file.is_terminal());
        Ok(length)
    }

    /// Reads the bytes that are readable now, and none that a writer adds meanwhile.
    fn read_backlog(&mut self) {
        let mut remaining_length = rustix::io::ioctl_fionread(&self.file).unwrap_or(0) as usize;
        while remaining_length > 0
            && let Ok(length @ 1..) = self.read_bytes(remaining_length)
        {
            remaining_length -= length;
        }
    }

    /// Reads the unfinished line of a terminal in canonical mode, which the kernel otherwise holds until Enter.
    fn read_unfinished_line(&mut self) -> nix::Result<()> {
        let settings = tcgetattr(&self.file)?;
        let mut raw_settings = settings.clone();
        raw_settings.local_flags.remove(LocalFlags::ICANON);
        raw_settings.control_chars[SpecialCharacterIndices::VMIN as usize] = 1;
        tcsetattr(&self.file, SetArg::TCSANOW, &raw_settings)?;
        self.read_backlog();
        tcsetattr(&self.file, SetArg::TCSANOW, &settings)
    }
}

/// Reads lines on a thread, and passes each with the tag that was set when it was written or typed.
pub struct LineReader<T>(Arc<Mutex<ReaderState<T>>>);

impl<T: Default + Send + 'static> LineReader<T> {
    /// Opens `path`, and passes its events to `handle_event`. If that blocks, so does [`set_tag`](Self::set_tag).
    pub fn start(path: PathBuf, handle_event: impl FnMut(&T, LineEvent) + Send + 'static) -> io::Result<Self> {
        let (tag, line, is_overlong, is_interrupted) = Default::default();
        let splitter = LineSplitter { tag, handle_event: Box::new(handle_event), line, is_overlong, is_interrupted };
        let state = Arc::new(Mutex::new(ReaderState { file: open_input(&path)?.into(), splitter }));
        let reader = Self(state.clone());
        std::thread::Builder::new().name("blindrelay-lines".into()).spawn(move || reader.read_lines(&path))?;
        Ok(Self(state))
    }

    /// Gives `tag` to all later input. Everything up to now keeps the old one, including what is only typed.
    pub fn set_tag(&self, tag: T) {
        let mut state = self.lock_state();
        state.read_backlog();
        // This fails for a pipe, and for a terminal that is gone.
        let _ = state.read_unfinished_line();
        state.splitter.set_tag(tag);
    }

    fn read_lines(&self, path: &Path) {
        let mut has_bytes = false;
        loop {
            let file = self.lock_state().file.clone();
            // A read of a named pipe that has had no writer would report its end.
            while !Blocking(&file).poll_readable(None) {}
            let mut state = self.lock_state();
            match state.read_bytes(READ_LENGTH) {
                Ok(1..) => has_bytes = true,
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Ok(0) | Err(_) => {
                    state.splitter.handle_end();
                    // A new descriptor waits for the next writer. The old one is closed later, because a pipe without
                    // any discards its bytes.
                    let Ok(next_file) = open_input(path) else {
                        return state.splitter.report_event(LineEvent::Failure);
                    };
                    state.file = next_file.into();
                    drop(state);
                    if !std::mem::take(&mut has_bytes) {
                        std::thread::sleep(REOPEN_DELAY);
                    }
                }
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, ReaderState<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the events of `path`, the value of `flag`, until it can no longer be opened. Its writers wait while
/// `queue_length` events are unread.
pub fn read_line_events(
    output: Output,
    flag: &'static str,
    path: PathBuf,
    queue_length: usize,
) -> tokio::sync::mpsc::Receiver<LineEvent> {
    let (sender, events) = tokio::sync::mpsc::channel(queue_length);
    let warning = format!("{flag} {path:?} can no longer be opened");
    let handle_event = move |(): &(), event| match event {
        LineEvent::Failure => output.print_warning(&warning),
        event => drop(sender.blocking_send(event)),
    };
    if let Err(error) = LineReader::start(path, handle_event) {
        output.print_warning(format_args!("{flag} cannot be opened: {error}"));
    }
    events
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::mpsc;

    use super::LineEvent::*;
    use super::*;

    fn start_reader(path: PathBuf) -> (LineReader<u8>, impl Iterator<Item = (u8, LineEvent)>) {
        let (sender, events) = mpsc::channel();
        let reader = LineReader::start(path, move |tag, event| drop(sender.send((*tag, event)))).unwrap();
        let events = std::iter::from_fn(move || events.recv_timeout(Duration::from_secs(30)).ok());
        (reader, events.filter(|(_, event)| *event != End))
    }

    #[test]
    fn no_line_of_consecutive_writers_is_lost() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("pipe");
        nix::unistd::mkfifo(&path, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let (_reader, events) = start_reader(path.clone());
        for index in 0..2000 {
            std::fs::write(&path, format!("{index}\n")).unwrap();
            std::thread::sleep(Duration::from_micros(index % 200));
        }
        assert!(events.take(2000).eq((0..2000).map(|index| (0, Line(index.to_string())))));
    }

    #[test]
    fn typed_text_keeps_its_tag_and_a_truncated_line_is_reported() {
        let terminal = nix::pty::openpty(None, None).unwrap();
        let (reader, mut events) = start_reader(nix::unistd::ttyname(&terminal.slave).unwrap());
        let mut keyboard = File::from(terminal.master);
        keyboard.write_all(b"first\nsecret").unwrap();
        // The echo shows that the terminal has the bytes.
        keyboard.read_exact(&mut [0; 13]).unwrap();
        reader.set_tag(1);
        keyboard.write_all(b" end\nsecond\n").unwrap();
        let expected =
            [(0, Line("first".into())), (0, Interruption), (1, Remainder(" end".into())), (1, Line("second".into()))];
        assert_eq!(Vec::from_iter(events.by_ref().take(4)), expected);
        keyboard.write_all(("a".repeat(5000) + "\n").as_bytes()).unwrap();
        assert_eq!(events.next(), Some((1, OverlongLine)));
    }

    #[test]
    fn terminal_without_line_editing_ends_and_erases_lines() {
        let terminal = nix::pty::openpty(None, None).unwrap();
        let mut settings = tcgetattr(&terminal.slave).unwrap();
        nix::sys::termios::cfmakeraw(&mut settings);
        tcsetattr(&terminal.slave, SetArg::TCSANOW, &settings).unwrap();
        let (_reader, events) = start_reader(nix::unistd::ttyname(&terminal.slave).unwrap());
        let mut keyboard = File::from(terminal.master);
        keyboard.write_all("y\x7fn\r\x7fé\x08y\nyes\x15no\ry\x7f\r".as_bytes()).unwrap();
        assert_eq!(Vec::from_iter(events.take(4)), ["n", "y", "no", ""].map(|text| (0, Line(text.into()))));
    }
}
