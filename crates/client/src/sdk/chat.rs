//! Text and files in a call, as the call pages exchange them.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::time::Duration;

use blindrelay_e2ee::{OutgoingFrame, ReceivedFrame, TransferId};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};

use super::{CallHandle, Error};
use crate::node::chat::{Chat, ChatError, ChatEvent, ChatFailure, ItemId};
use crate::store::{FileError, StagedFile};

/// A full queue makes [`CallChat::handle_frame`] wait, so that a slow disk slows the sender.
const MAX_COMMAND_COUNT: usize = 64;
/// A call refuses frames while it changes its session.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Why a text or a file has not arrived, or is not known to have.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum DeliveryError {
    /// It exceeds a limit, and nothing was sent.
    #[error(transparent)]
    Refused(#[from] ChatError),
    /// The transfer has failed.
    #[error(transparent)]
    Failed(#[from] ChatFailure),
    /// The file to send is unreadable, or has changed since its offer.
    #[error("cannot read it: {0}")]
    Read(io::Error),
    /// The received file cannot be stored.
    #[error(transparent)]
    Write(#[from] FileError),
    /// The other party has offered a file, and the chat has no directory for it.
    #[error("no directory is set for received files")]
    NoDirectory,
}

/// What a [`CallChat`] reports. A `name` is one path component without control characters.
#[derive(Debug)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum ChatUpdate {
    /// The other party's text. It may contain any character, so show it only as text.
    Text(String),
    /// The receiver of the file `name` has the first `position` of its `length` bytes.
    Progress { name: String, is_incoming: bool, position: u64, length: u64 },
    /// A received file is whole, verified and durably stored at `path`.
    FileSaved { path: PathBuf },
    /// The other party's file `name` was declined or has failed. Nothing of it is stored.
    FileFailed { name: String, error: DeliveryError },
}

type Reply = oneshot::Sender<Result<(), DeliveryError>>;
type PendingReply = oneshot::Receiver<Result<(), DeliveryError>>;
type TextWriter = Box<dyn FnMut(String) -> BoxFuture<'static, bool> + Send>;

enum Command {
    Frame(ReceivedFrame),
    Text(String, Reply),
    File(PathBuf, Reply),
    Close,
}

/// The texts and files of one call. It reads and writes files on a thread of its own, so that no disk delays the media.
#[derive(Clone)]
pub struct CallChat(mpsc::Sender<Command>);

impl CallChat {
    /// Starts the chat of a connected call. The other party's files are stored in `directory` under new names, or
    /// declined without one. `handle_update` runs on the chat's thread, and a text is confirmed when it has returned.
    pub fn start(
        call: CallHandle,
        directory: Option<PathBuf>,
        handle_update: impl FnMut(ChatUpdate) + Send + 'static,
    ) -> Result<Self, Error> {
        Self::spawn_worker(call, directory, Box::new(handle_update), None)
    }

    /// Like [`start`](Self::start), but each received text goes to `write_text` instead of `handle_update`. The text is
    /// confirmed if the returned future gives `true`, and fails at its sender if it gives `false`.
    pub fn start_with_text_writer<F: Future<Output = bool> + Send + 'static>(
        call: CallHandle,
        directory: Option<PathBuf>,
        handle_update: impl FnMut(ChatUpdate) + Send + 'static,
        mut write_text: impl FnMut(String) -> F + Send + 'static,
    ) -> Result<Self, Error> {
        let write_text = Box::new(move |text| write_text(text).boxed());
        Self::spawn_worker(call, directory, Box::new(handle_update), Some(write_text))
    }

    fn spawn_worker(
        call: CallHandle,
        directory: Option<PathBuf>,
        handle_update: Box<dyn FnMut(ChatUpdate) + Send>,
        write_text: Option<TextWriter>,
    ) -> Result<Self, Error> {
        let (sender, receiver) = mpsc::channel(MAX_COMMAND_COUNT);
        let (chat, items, text_writes) = Default::default();
        let worker = Worker { chat, directory, items, handle_update, write_text, text_writes };
        let run_worker = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
            runtime.map(|runtime| runtime.block_on(worker.run(call, receiver)))
        };
        std::thread::Builder::new().name("blindrelay-chat".into()).spawn(run_worker)?;
        Ok(Self(sender))
    }

    /// Takes a frame of [`CallEvent::TransferFrame`](crate::CallEvent::TransferFrame) for which
    /// [`is_chat_frame`](crate::is_chat_frame) holds.
    pub async fn handle_frame(&self, frame: ReceivedFrame) {
        let _ = self.0.send(Command::Frame(frame)).await;
    }

    /// Sends `text`, and waits until the other party has it. The call's events must be read meanwhile.
    pub async fn send_text(&self, text: impl Into<String>) -> Result<(), DeliveryError> {
        self.queue_text(text.into()).await.await
    }

    /// Queues `text` after the earlier ones, and returns the wait of [`send_text`](Self::send_text). So up to 256 texts can
    /// share a round trip.
    pub async fn queue_text(&self, text: String) -> impl Future<Output = Result<(), DeliveryError>> + use<> {
        wait_for_reply(self.queue_command(|reply| Command::Text(text, reply)).await)
    }

    /// Offers the file at `path`, and waits until the other party has accepted, verified and stored it. The call's
    /// events must be read meanwhile.
    pub async fn send_file(&self, path: impl Into<PathBuf>) -> Result<(), DeliveryError> {
        wait_for_reply(self.queue_command(|reply| Command::File(path.into(), reply)).await).await
    }

    /// Processes the frames that it was given, and fails what is still pending. Call it when the call has ended.
    pub async fn close(&self) {
        let _ = self.0.send(Command::Close).await;
        self.0.closed().await;
    }

    async fn queue_command(&self, create_command: impl FnOnce(Reply) -> Command) -> PendingReply {
        let (reply, result) = oneshot::channel();
        let _ = self.0.send(create_command(reply)).await;
        result
    }
}

async fn wait_for_reply(reply: PendingReply) -> Result<(), DeliveryError> {
    reply.await.unwrap_or(Err(ChatFailure::CallEnded.into()))
}

/// A file to send, and its metadata at the offer.
struct InputFile {
    file: File,
    metadata: Metadata,
}

impl InputFile {
    fn open(path: &Path) -> Result<Self, DeliveryError> {
        // Opening a named pipe would block.
        if !path.metadata().map_err(DeliveryError::Read)?.is_file() {
            return Err(DeliveryError::Read(io::Error::other("it is not a regular file")));
        }
        let file = File::open(path).map_err(DeliveryError::Read)?;
        let metadata = file.metadata().map_err(DeliveryError::Read)?;
        if metadata.len() > crate::node::chat::MAX_FILE_LENGTH {
            return Err(ChatError::FileTooLarge.into());
        }
        if file.read_at(&mut [0], metadata.len()).map_err(DeliveryError::Read)? > 0 {
            return Err(DeliveryError::Read(io::Error::other("it is longer than its stated length; send a copy")));
        }
        Ok(Self { file, metadata })
    }

    /// Fails if the file has changed since the offer, because the receiver would get a mix of two versions.
    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let result = self.file.read_exact_at(&mut bytes, range.start);
        if has_file_changed(&self.metadata, &self.file.metadata()?) {
            return Err(io::Error::other("it has changed during the transfer"));
        }
        result.map(|()| bytes)
    }
}

/// A pending text or file.
#[derive(Default)]
struct Item {
    name: String,
    length: u64,
    /// Present for what this party sends.
    reply: Option<Reply>,
    input: Option<InputFile>,
    output: Option<StagedFile>,
    output_path: PathBuf,
    /// Why this party has cancelled the file.
    error: Option<DeliveryError>,
}

struct Worker {
    chat: Chat,
    directory: Option<PathBuf>,
    items: BTreeMap<ItemId, Item>,
    handle_update: Box<dyn FnMut(ChatUpdate) + Send>,
    write_text: Option<TextWriter>,
    /// The pending results of `write_text`.
    text_writes: FuturesOrdered<BoxFuture<'static, (ItemId, bool)>>,
}

impl Worker {
    async fn run(mut self, call: CallHandle, mut commands: mpsc::Receiver<Command>) {
        let mut sending: Option<Pin<Box<_>>> = None;
        loop {
            self.read_file();
            self.handle_events();
            if sending.is_none() {
                sending = self.chat.peek_frame().map(|(transfer, frame)| Box::pin(send_frame(&call, transfer, frame)));
                self.chat.pop_frame();
            }
            tokio::select! {
                Some(()) = futures_util::future::OptionFuture::from(sending.as_mut()) => sending = None,
                Some((id, is_written)) = self.text_writes.next() => match is_written {
                    true => self.chat.confirm_text(id),
                    false => self.chat.reject_text(id),
                },
                // The frames that are queued by then are still processed.
                () = call.wait_for_drop(), if !commands.is_closed() => commands.close(),
                command = commands.recv() => match command {
                    Some(Command::Frame(frame)) => self.chat.handle_frame(&frame),
                    Some(Command::Text(text, reply)) => {
                        let result = self.chat.send_text(text).map(|id| (id, Item::default()));
                        self.add_item(result.map_err(Into::into), reply);
                    }
                    Some(Command::File(path, reply)) => {
                        let result = self.offer_file(&path);
                        self.add_item(result, reply);
                    }
                    Some(Command::Close) | None => break,
                },
            }
        }
        self.chat.end_call();
        self.handle_events();
    }

    fn add_item(&mut self, result: Result<(ItemId, Item), DeliveryError>, reply: Reply) {
        match result {
            Ok((id, item)) => drop(self.items.insert(id, Item { reply: Some(reply), ..item })),
            Err(error) => drop(reply.send(Err(error))),
        }
    }

    fn offer_file(&mut self, path: &Path) -> Result<(ItemId, Item), DeliveryError> {
        let input = InputFile::open(path)?;
        let length = input.metadata.len();
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok((self.chat.offer_file(&name, length)?, Item { name, length, input: Some(input), ..Item::default() }))
    }

    fn read_file(&mut self) {
        let Some((id, range)) = self.chat.get_file_request() else { return };
        let Some(input) = self.items.get(&id).and_then(|item| item.input.as_ref()) else { return };
        match input.read_range(range) {
            Ok(bytes) => self.chat.write_file(id, bytes.into()),
            Err(cause) => self.cancel_file(id, DeliveryError::Read(cause)),
        }
    }

    fn cancel_file(&mut self, id: ItemId, error: DeliveryError) {
        self.items.entry(id).and_modify(|item| (item.output, item.error) = (None, Some(error)));
        self.chat.cancel_file(id);
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.chat.poll_event() {
            match event {
                ChatEvent::Text { id, text } => self.handle_text(id, text),
                ChatEvent::FileOffered { id, name, length } => {
                    self.accept_file(id, name, length).unwrap_or_else(|error| self.cancel_file(id, error));
                }
                ChatEvent::FileData { id, bytes } => {
                    let output = self.items.get_mut(&id).and_then(|item| item.output.as_mut());
                    if let Some(Err(error)) = output.map(|output| output.append(&bytes)) {
                        self.cancel_file(id, error.into());
                    }
                }
                ChatEvent::FileVerified { id } => {
                    match self.items.get_mut(&id).and_then(|item| item.output.take()).map(StagedFile::create) {
                        Some(Ok(())) => self.chat.confirm_file(id),
                        Some(Err(error)) => self.cancel_file(id, error.into()),
                        None => {}
                    }
                }
                ChatEvent::Progress { id, length } => self.report_progress(id, length),
                ChatEvent::Completed { id } => self.finish_item(id, None),
                ChatEvent::Failed { id, failure } => self.finish_item(id, Some(failure)),
            }
        }
    }

    fn handle_text(&mut self, id: ItemId, text: String) {
        if let Some(write_text) = &mut self.write_text {
            self.text_writes.push_back(write_text(text).map(move |is_written| (id, is_written)).boxed());
        } else {
            (self.handle_update)(ChatUpdate::Text(text));
            self.chat.confirm_text(id);
        }
    }

    fn accept_file(&mut self, id: ItemId, name: String, length: u64) -> Result<(), DeliveryError> {
        let is_unused = |path: &PathBuf| {
            path.symlink_metadata().is_err() && self.items.values().all(|item| item.output_path != *path)
        };
        let output_path = self.directory.as_ref().and_then(|directory| {
            let numbered_names = (2_u32..).map(|number| format!("{number}-{name}"));
            [name.clone()].into_iter().chain(numbered_names).map(|name| directory.join(name)).find(is_unused)
        });
        let item = self.items.entry(id).or_insert(Item { name, length, ..Item::default() });
        item.output_path = output_path.ok_or(DeliveryError::NoDirectory)?;
        item.output = Some(StagedFile::new(&item.output_path)?);
        self.chat.accept_file(id);
        Ok(())
    }

    fn report_progress(&mut self, id: ItemId, position: u64) {
        if let Some(Item { name, length, .. }) = self.items.get(&id) {
            let (name, length) = (name.clone(), *length);
            (self.handle_update)(ChatUpdate::Progress { name, is_incoming: id.is_incoming(), position, length });
        }
    }

    fn finish_item(&mut self, id: ItemId, failure: Option<ChatFailure>) {
        let Some(Item { name, reply, output_path, error, .. }) = self.items.remove(&id) else { return };
        match (reply, error.or(failure.map(Into::into))) {
            (Some(reply), error) => drop(reply.send(error.map_or(Ok(()), Err))),
            (None, Some(error)) => (self.handle_update)(ChatUpdate::FileFailed { name, error }),
            (None, None) => (self.handle_update)(ChatUpdate::FileSaved { path: output_path }),
        }
    }
}

/// Returns whether a file was written between two readings of its metadata.
pub fn has_file_changed(earlier: &Metadata, later: &Metadata) -> bool {
    earlier.len() != later.len() || earlier.modified().ok() != later.modified().ok()
}

/// Returns the length of the file at `path`, or why [`CallChat::send_file`] would refuse it.
pub fn check_file(path: &Path) -> Result<u64, DeliveryError> {
    InputFile::open(path).map(|input| input.metadata.len())
}

/// Offers `frame` until the call takes it. After the call's end that is never, and the chat is closed instead.
async fn send_frame(call: &CallHandle, transfer: TransferId, frame: OutgoingFrame) {
    while call.send_reliable_frame(transfer, frame.clone()).await.is_err() {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
