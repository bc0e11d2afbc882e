//! The text and the files of `call`.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use blindrelay_client::node::audience::normalize_line;
use blindrelay_client::node::chat::MAX_TEXT_LENGTH;
use blindrelay_client::sdk::check_file;
use blindrelay_client::store::StagedFile;
use blindrelay_client::{CallChat, CallHandle, ChatUpdate, DeliveryError};
use clap::Args;
use serde_json::json;
use tokio::sync::{mpsc, watch};

use super::line_input::check_line_input;
use crate::failure::failure;
use crate::output::{Output, format_count};
use crate::receipt::Receipt;
use crate::standard_error;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// How long a line waits for its confirmation, and a received text for its write: as long as a file waits for a receipt.
const LINE_TIMEOUT: Duration = Duration::from_secs(20);
/// The lines that await their confirmation at once. A chat allows twice as many texts.
const MAX_UNCONFIRMED_LINE_COUNT: usize = 128;

#[derive(Args)]
#[cfg_attr(test, derive(Default))]
#[command(next_help_heading = "Text and files")]
pub struct ChatOptions {
    /// Send this text at the answer; a listener sends it to its first caller only
    #[arg(long, value_name = "TEXT")]
    send_text: Vec<String>,
    /// Send this file of at most 1 GiB at the answer. Without any input, `call dial` then hangs up
    #[arg(long, value_name = "FILE")]
    send_file: Vec<PathBuf>,
    /// Send each line that comes from FILE during a call, such as a named pipe or another terminal
    #[arg(long, value_name = "FILE")]
    text_input: Option<PathBuf>,
    /// Store the other party's files in DIRECTORY, which is created if it is missing [default: decline them]
    #[arg(long, value_name = "DIRECTORY")]
    save_files: Option<PathBuf>,
}

impl ChatOptions {
    /// Returns whether the flags name all that there is to send.
    pub fn is_finite(&self) -> bool {
        self.send_text.len() + self.send_file.len() > 0 && self.text_input.is_none()
    }
}

/// A line of `--text-input` and its chat, or why it has none.
type QueuedLine = Result<(CallChat, String), &'static str>;

/// Passes the lines of `--text-input` to a [`ChatSession`].
pub struct LineSender {
    lines: mpsc::UnboundedSender<QueuedLine>,
    pending_count: watch::Sender<usize>,
}

impl LineSender {
    pub fn send_line(&self, chat: &CallChat, text: &str) {
        self.queue_line(Ok((chat.clone(), text.to_owned())));
    }

    /// Counts a line as failed because of `cause`.
    pub fn reject_line(&self, cause: &'static str) {
        self.queue_line(Err(cause));
    }

    fn queue_line(&self, line: QueuedLine) {
        self.pending_count.send_modify(|count| *count += 1);
        let _ = self.lines.send(line);
    }
}

/// The chats of a command's calls.
pub struct ChatSession {
    options: ChatOptions,
    output: Output,
    /// The chat of the connected call.
    current: watch::Sender<Option<CallChat>>,
    /// The first text or file of the flags that is not confirmed, and why.
    failure: RefCell<Option<String>>,
    /// Whether the texts and files of the flags are under way, or are about to be because the first call is connected.
    is_sending_items: watch::Sender<bool>,
    has_had_chat: Cell<bool>,
    /// The lines of `--text-input` that were read: those in progress, and those that have failed.
    pending_line_count: watch::Sender<usize>,
    failed_line_count: Cell<usize>,
    lines: Cell<Option<mpsc::UnboundedReceiver<QueuedLine>>>,
    /// The received texts that standard error has not taken.
    unwritten_text_count: Arc<AtomicUsize>,
}

impl ChatSession {
    /// Checks the flags, which precedes any traffic.
    pub fn new(options: ChatOptions, output: Output) -> Result<Self> {
        if options.send_text.iter().any(|text| text.len() > MAX_TEXT_LENGTH) {
            return Err(failure!(InvalidInput, "--send-text is longer than {MAX_TEXT_LENGTH} bytes; use --send-file"));
        }
        for path in &options.send_file {
            check_file(path).map_err(|error| failure!(InvalidInput, "--send-file {path:?}: {error}"))?;
        }
        options.text_input.iter().try_for_each(|path| check_line_input("--text-input", path))?;
        options.save_files.as_deref().map_or(Ok(()), prepare_directory)?;
        let has_items = options.send_text.len() + options.send_file.len() > 0;
        let failure = RefCell::new(has_items.then(|| "the text or the files were not confirmed".to_owned()));
        Ok(Self {
            options,
            output,
            current: watch::Sender::new(None),
            failure,
            is_sending_items: watch::Sender::new(false),
            pending_line_count: watch::Sender::new(0),
            failed_line_count: Cell::new(0),
            has_had_chat: Cell::new(false),
            lines: Cell::new(None),
            unwritten_text_count: Arc::default(),
        })
    }

    pub fn get_chat(&self) -> Option<CallChat> {
        self.current.borrow().clone()
    }

    /// Returns the path of `--text-input`, and the sender of the lines that [`send_lines`](Self::send_lines) sends.
    pub fn create_line_sender(&self) -> Option<(PathBuf, LineSender)> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.lines.set(Some(receiver));
        let path = self.options.text_input.clone()?;
        Some((path, LineSender { lines: sender, pending_count: self.pending_line_count.clone() }))
    }

    /// Starts and returns the chat of `call`, unless that has one.
    pub fn start_chat(&self, call: CallHandle) -> Option<CallChat> {
        if self.get_chat().is_some() {
            return None;
        }
        let (output, mut next_progress_time) = (self.output, Instant::now());
        let handle_update = move |update| print_update(output, update, &mut next_progress_time);
        let unwritten_count = self.unwritten_text_count.clone();
        let write_text = move |text| print_text(output, text, unwritten_count.clone());
        let chat = CallChat::start_with_text_writer(call, self.options.save_files.clone(), handle_update, write_text)
            .inspect_err(|error| output.print_warning(format_args!("this call has no text or files: {error}")))
            .ok()?;
        if !self.has_had_chat.replace(true) {
            self.is_sending_items.send_replace(true);
        }
        self.current.send_replace(Some(chat.clone()));
        Some(chat)
    }

    pub async fn close_chat(&self) {
        if let Some(chat) = self.current.send_replace(None) {
            chat.close().await;
        }
    }

    /// Sends the texts and files of the flags in the first call, and returns when they are confirmed or one has failed.
    /// `outage` is polled from the answer on, and fails them.
    pub async fn send_items(&self, outage: impl Future<Output = ()>) {
        let chat = self.current.subscribe().wait_for(Option::is_some).await.ok().and_then(|chat| chat.clone());
        let Some(chat) = chat else { return };
        let send_all = async {
            for text in &self.options.send_text {
                self.report_delivery("the text", chat.send_text(text).await)?;
            }
            for path in &self.options.send_file {
                self.report_delivery(&format!("{path:?}"), chat.send_file(path).await)?;
            }
            Ok(())
        };
        self.failure.replace(tokio::select! {
            result = send_all => result.err(),
            () = outage => Some("the text or the files were not confirmed, because the other party does not answer".to_owned()),
        });
        self.is_sending_items.send_replace(false);
    }

    /// Sends the lines of `--text-input`. It never returns.
    pub async fn send_lines(&self) {
        let Some(mut lines) = self.lines.take() else { return pending().await };
        let (delivery_sender, mut deliveries) = mpsc::channel(MAX_UNCONFIRMED_LINE_COUNT);
        let queue_lines = async {
            while let Some(line) = lines.recv().await {
                match line {
                    Ok((chat, text)) => drop(delivery_sender.send(chat.queue_text(text).await).await),
                    Err(cause) => self.settle_line(Err(format!("a line of --text-input was dropped, because {cause}"))),
                }
            }
        };
        let settle_lines = async {
            while let Some(delivery) = deliveries.recv().await {
                self.settle_line(self.report_delivery("the text", delivery.await));
            }
        };
        tokio::join!(queue_lines, settle_lines, pending::<()>());
    }

    fn settle_line(&self, result: Result<(), String>) {
        if let Err(message) = result {
            self.failed_line_count.update(|count| count + 1);
            self.output.print_warning(message);
        }
        self.pending_line_count.send_modify(|count| *count -= 1);
    }

    /// Waits until the texts and files of the flags, if they are under way, are confirmed or one has failed.
    pub async fn wait_for_items(&self) {
        let _ = self.is_sending_items.subscribe().wait_for(|is_sending| !is_sending).await;
    }

    /// Waits until each line of `--text-input` that has been read is confirmed or has failed, or none is for `LINE_TIMEOUT`.
    pub async fn wait_for_lines(&self) {
        self.wait_for_lines_with_timeout(LINE_TIMEOUT).await;
    }

    async fn wait_for_lines_with_timeout(&self, timeout: Duration) {
        let mut counts = self.pending_line_count.subscribe();
        while let count @ 1.. = { *counts.borrow_and_update() } {
            if tokio::time::timeout(timeout, counts.wait_for(|new_count| *new_count < count)).await.is_err() {
                return;
            }
        }
    }

    /// Fails unless all texts and files of the flags, and all lines that were read, are confirmed, and all received texts are printed.
    pub fn check_delivery(&self) -> Result<()> {
        if self.unwritten_text_count.load(Ordering::SeqCst) > 0 {
            standard_error::flush();
        }
        if let count @ 1.. = self.unwritten_text_count.load(Ordering::SeqCst) {
            let texts = format_count(count, "received text");
            return Err(failure!(Unavailable, "standard error was not read or not writable, and has lost {texts}"));
        }
        self.failure.take().map_or(Ok(()), |message| Err(failure!(Unavailable, "{message}")))?;
        match self.failed_line_count.get() + *self.pending_line_count.borrow() {
            0 => Ok(()),
            count => Err(failure!(Unavailable, "{} of --text-input did not arrive", format_count(count, "line"))),
        }
    }

    fn report_delivery(&self, subject: &str, result: Result<(), DeliveryError>) -> Result<(), String> {
        result.map_err(|error| format!("{subject} was not delivered: {error}"))?;
        self.output
            .print_notice(json!({ "event": "delivered", "item": subject }), format_args!("delivered: {subject}"));
        Ok(())
    }
}

/// Creates the directory of `--save-files` unless it exists, and checks that it takes files.
fn prepare_directory(directory: &Path) -> Result<()> {
    match std::fs::DirBuilder::new().mode(0o700).create(directory) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => {
            Err(failure!(InvalidInput, "--save-files: cannot create {directory:?}: {error}"))
        }
        _ => StagedFile::new(&directory.join("file"))
            .map(drop)
            .map_err(|error| failure!(InvalidInput, "--save-files: {error}")),
    }
}

/// Prints a received `text`, and returns a future of whether that has succeeded within `LINE_TIMEOUT`.
fn print_text(output: Output, text: String, unwritten_count: Arc<AtomicUsize>) -> impl Future<Output = bool> + use<> {
    unwritten_count.fetch_add(1, Ordering::SeqCst);
    let (receipt, is_written) = Receipt::create_with_future(move || _ = unwritten_count.fetch_sub(1, Ordering::SeqCst));
    // A direction override would reorder the terminal's line.
    let shown_text = normalize_line(&text, usize::MAX).unwrap_or_default();
    let line = output.format_notice(json!({ "event": "text", "text": text }), format_args!("text: {shown_text}"));
    standard_error::write_payload_line(line, receipt);
    async { tokio::time::timeout(LINE_TIMEOUT, is_written).await == Ok(true) }
}

fn print_update(output: Output, update: ChatUpdate, next_progress_time: &mut Instant) {
    match update {
        ChatUpdate::Progress { name, is_incoming, position, length } if Instant::now() >= *next_progress_time => {
            *next_progress_time = Instant::now() + PROGRESS_INTERVAL;
            output.print_notice(
                json!({ "event": "file_progress", "name": name, "is_incoming": is_incoming, "position": position, "length": length }),
                format_args!("{}: {name:?}, {position} of {length} bytes", if is_incoming { "receiving" } else { "sending" }),
            );
        }
        ChatUpdate::FileSaved { path } => output.print_notice(
            json!({ "event": "file_saved", "path": path.to_string_lossy() }),
            format_args!("saved: {path:?}"),
        ),
        ChatUpdate::FileFailed { name, error } => {
            let advice = if matches!(error, DeliveryError::NoDirectory) { "; pass --save-files" } else { "" };
            output.print_notice(
                json!({ "event": "file_failed", "name": name, "message": error.to_string() }),
                format_args!("warning: the other party's file {name:?} was not saved: {error}{advice}"),
            );
        }
        _ => {}
    }
}

#[cfg(test)]
#[tokio::test]
async fn unconfirmed_line_times_out_although_further_lines_are_read() {
    let session = ChatSession::new(ChatOptions::default(), Output { is_json: true }).unwrap();
    session.pending_line_count.send_replace(1);
    let read_lines = async {
        for _ in 0..3000 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            session.pending_line_count.send_modify(|count| *count += 1);
        }
    };
    let (start_time, timeout) = (Instant::now(), Duration::from_millis(100));
    tokio::select! {
        () = session.wait_for_lines_with_timeout(timeout) => assert!(start_time.elapsed() >= timeout),
        () = read_lines => panic!("the wait has not timed out after 30 s"),
    }
    assert!(session.check_delivery().unwrap_err().to_string().ends_with("of --text-input did not arrive"));
}
