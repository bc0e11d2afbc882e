//! Standard error. A long-running command writes it from a thread, so that a full pipe or a stopped terminal cannot
//! delay media, health checks or the handling of signals.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use blindrelay_net::Blocking;
use indicatif::ProgressBar;

use crate::receipt::{Receipt, issue_receipts};

/// Beyond this many unwritten lines, the oldest are dropped and counted, those with a receipt last.
const MAX_LINE_COUNT: usize = 1024;
/// How long the exit waits for a reader of the remaining lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

struct Queue {
    has_thread: bool,
    lines: VecDeque<(Vec<u8>, Option<Receipt>)>,
    dropped_count: u64,
    /// The next text of the status line. An empty one erases it.
    status: Option<String>,
    is_writing: bool,
}

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { has_thread: false, lines: VecDeque::new(), dropped_count: 0, status: None, is_writing: false });
static QUEUE_CHANGED: Condvar = Condvar::new();

impl Queue {
    fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.status.is_none()
    }
}

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes all later writes return at once. `format_drop_notice` returns the line that reports a number of dropped lines.
pub fn start_thread(format_drop_notice: impl Fn(u64) -> Vec<u8> + Send + 'static) -> io::Result<()> {
    let mut queue = lock_queue();
    if !queue.has_thread {
        std::thread::Builder::new().name("blindrelay-log".into()).spawn(move || run_writer(format_drop_notice))?;
        queue.has_thread = true;
    }
    Ok(())
}

/// Writes `line`, which includes its line break.
pub fn write_line(line: Vec<u8>) {
    queue_line(line, None);
}

/// Writes a `line` that is received data, and issues its `receipt` if that succeeds.
pub fn write_payload_line(line: Vec<u8>, receipt: Receipt) {
    queue_line(line, Some(receipt));
}

fn queue_line(line: Vec<u8>, receipt: Option<Receipt>) {
    let mut queue = lock_queue();
    if !queue.has_thread {
        drop(queue);
        return write_blocking(&line, receipt);
    }
    if queue.lines.len() == MAX_LINE_COUNT {
        let index = queue.lines.iter().position(|(_, receipt)| receipt.is_none());
        queue.lines.remove(index.unwrap_or(0));
        queue.dropped_count += 1;
    }
    queue.lines.push_back((line, receipt));
    drop(queue);
    QUEUE_CHANGED.notify_all();
}

/// Shows `text` in a status line, if standard error is a terminal. An empty `text` erases the line.
pub fn set_status(text: String) {
    lock_queue().status = Some(text);
    QUEUE_CHANGED.notify_all();
}

/// Waits until the thread has written every line, for at most `FLUSH_TIMEOUT`.
pub fn flush() {
    let is_pending = |queue: &mut Queue| queue.has_thread && (queue.is_writing || !queue.is_empty());
    drop(QUEUE_CHANGED.wait_timeout_while(lock_queue(), FLUSH_TIMEOUT, is_pending));
}

/// A closed standard error must not end a command.
fn write_blocking(line: &[u8], receipt: Option<Receipt>) {
    // A full disk can take a part of a line, which would corrupt the next one.
    static HAS_FAILED: AtomicBool = AtomicBool::new(false);
    let separator: &[u8] = if HAS_FAILED.load(Ordering::Relaxed) { b"\n" } else { b"" };
    let result = [separator, line].into_iter().try_for_each(|bytes| Blocking(io::stderr()).write_all(bytes));
    HAS_FAILED.store(issue_receipts(result, receipt).is_err(), Ordering::Relaxed);
}

fn run_writer(format_drop_notice: impl Fn(u64) -> Vec<u8>) {
    let mut spinner = ProgressBar::hidden();
    loop {
        let mut queue =
            QUEUE_CHANGED.wait_while(lock_queue(), |queue| queue.is_empty()).unwrap_or_else(PoisonError::into_inner);
        let status = queue.status.take();
        let line = match std::mem::take(&mut queue.dropped_count) {
            0 => queue.lines.pop_front(),
            line_count => Some((format_drop_notice(line_count), None)),
        };
        queue.is_writing = true;
        drop(queue);
        match status {
            Some(text) if text.is_empty() => std::mem::replace(&mut spinner, ProgressBar::hidden()).finish_and_clear(),
            Some(text) if spinner.is_hidden() => spinner = ProgressBar::new_spinner().with_message(text),
            Some(text) => spinner.set_message(text),
            None => {}
        }
        if let Some((line, receipt)) = line {
            spinner.suspend(|| write_blocking(&line, receipt));
        }
        lock_queue().is_writing = false;
        QUEUE_CHANGED.notify_all();
    }
}

/// A destination for a logger that passes each line in one call.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        write_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
