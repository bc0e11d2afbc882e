//! Text messages and files in a call, on top of its reliable frames.
//!
//! A file is offered, and flows only once the other party has accepted it. Its sender learns whether it arrived whole.
//! The owner passes received frames to [`Chat::handle_frame`], sends those of [`Chat::peek_frame`], and drains
//! [`Chat::poll_event`].

mod message;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use blindrelay_e2ee::{OutgoingFrame, ReceivedFrame, TransferId};
use blindrelay_proto::id::hash_parts;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::message::{AirMessage, is_chat_frame};
use self::message::{Body, Digest, Message, sanitize_file_name};

/// The most bytes of a text message.
pub const MAX_TEXT_LENGTH: usize = 16 << 10;
/// The most bytes of a file.
pub const MAX_FILE_LENGTH: u64 = 1 << 30;
/// The most files of one direction that are offered or under way.
const MAX_FILE_COUNT: usize = 16;
/// The most files that wait to be offered.
const MAX_QUEUED_FILE_COUNT: usize = 4096;
/// The most texts of one direction that await their confirmation.
const MAX_TEXT_COUNT: usize = 256;
/// Beyond this many unsent messages, a peer that does not read gets no further replies.
const MAX_OUTBOX_COUNT: usize = 4096;
/// The unconfirmed bytes of all files. It bounds the memory, and what is still sent after a cancellation.
const WINDOW_LENGTH: u64 = 512 << 10;
/// The receiver confirms each chunk, so this is the resolution of the progress.
const CHUNK_LENGTH: usize = 16 << 10;

/// Names a text or a file. The lowest bit is set if it came from the other party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ItemId(pub u32);

impl ItemId {
    /// Returns whether the other party sends the item.
    pub fn is_incoming(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Why a text or a file is not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ChatError {
    /// The text exceeds [`MAX_TEXT_LENGTH`].
    #[error("the text is longer than 16 KiB")]
    TextTooLong,
    /// The file exceeds [`MAX_FILE_LENGTH`].
    #[error("the file is larger than 1 GiB")]
    FileTooLarge,
    /// 256 texts are pending, or 4,096 files wait to be offered.
    #[error("too many earlier texts or files are still pending")]
    TooManyPending,
}

/// Why a text or a file is not known to have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
#[non_exhaustive]
pub enum ChatFailure {
    /// This party has called [`Chat::cancel_file`].
    #[error("it was cancelled")]
    Cancelled,
    /// The other party has, or it has called [`Chat::reject_text`].
    #[error("the other party declined or cancelled it")]
    PeerCancelled,
    /// The other party has called [`Chat::abort_file`].
    #[error("the other party could not read or store it")]
    PeerFailed,
    /// The bytes differ from the offered length or from the sender's digest.
    #[error("its length or its digest does not match")]
    Damaged,
    /// The call has ended first.
    #[error("the call ended before it was confirmed")]
    CallEnded,
}

/// What a [`Chat`] reports. Each sent text and each file ends with exactly one `Completed` or `Failed`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::exhaustive_enums, reason = "an owner that ignores an event loses data")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum ChatEvent {
    /// The other party's `text`. It may contain any character, so show it only as text. Then call [`Chat::confirm_text`].
    Text { id: ItemId, text: String },
    /// The other party offers a file. `name` has no directory, control character or leading dot.
    FileOffered { id: ItemId, name: String, length: u64 },
    /// The next `bytes` of an accepted file.
    FileData { id: ItemId, bytes: Bytes },
    /// All bytes of the file have come and match its digest. Store them, and then call [`Chat::confirm_file`].
    FileVerified { id: ItemId },
    /// The receiver has the first `length` bytes. The first report, of 0, is the acceptance.
    Progress { id: ItemId, length: u64 },
    /// The receiver has confirmed the whole text or file.
    Completed { id: ItemId },
    /// The text or file has failed. A receiver discards the bytes that it has.
    Failed { id: ItemId, failure: ChatFailure },
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Offered,
    Accepted,
    /// The digest is sent, or verified.
    Ended,
    /// The sender has cancelled after sending the digest. The receiver's answer decides the outcome.
    Cancelling,
}

#[derive(Default)]
struct File {
    phase: Phase,
    length: u64,
    /// The bytes that this side has queued or received, and their digest.
    position: u64,
    digest: Digest,
    confirmed_length: u64,
}

impl File {
    fn append_chunk(&mut self, chunk: &[u8]) {
        self.position += chunk.len() as u64;
        self.digest = hash_parts("blindrelay chat file", &[&self.digest, chunk]);
    }
}

/// One party's texts and files.
#[derive(Default)]
pub struct Chat {
    next_id: u32,
    unconfirmed_texts: BTreeSet<ItemId>,
    /// The other party's texts that the owner has neither confirmed nor rejected, oldest first.
    received_texts: Vec<ItemId>,
    files: BTreeMap<ItemId, File>,
    /// The identifiers, names and lengths of the files beyond `MAX_FILE_COUNT`.
    queued_files: VecDeque<(ItemId, String, u64)>,
    outbox: VecDeque<Message>,
    events: VecDeque<ChatEvent>,
    air_message: Option<AirMessage>,
    /// Whether this party decodes VP8, and so permits it on request.
    pub accepts_vp8: bool,
    /// `None` until this party has asked in the current call.
    is_vp8_permitted: Option<bool>,
}

impl Chat {
    /// Queues `text`.
    pub fn send_text(&mut self, text: String) -> Result<ItemId, ChatError> {
        if text.len() > MAX_TEXT_LENGTH {
            return Err(ChatError::TextTooLong);
        }
        if self.unconfirmed_texts.len() >= MAX_TEXT_COUNT {
            return Err(ChatError::TooManyPending);
        }
        let id = self.allocate_id();
        self.unconfirmed_texts.insert(id);
        self.queue_message(id, Body::Text(text));
        Ok(id)
    }

    /// Tells the sender that a received text is shown or stored.
    pub fn confirm_text(&mut self, id: ItemId) {
        self.settle_text(id, Body::Confirmation);
    }

    /// Tells the sender that a received text could not be shown or stored.
    pub fn reject_text(&mut self, id: ItemId) {
        self.settle_text(id, Body::Cancellation);
    }

    fn settle_text(&mut self, id: ItemId, reply: Body) {
        let Some(index) = self.received_texts.iter().position(|received_id| *received_id == id) else { return };
        self.received_texts.remove(index);
        // A peer that has restarted within the call uses its identifiers again, and would apply `reply` to a later text.
        if !self.received_texts.contains(&id) {
            self.queue_reply(id, reply);
        }
    }

    /// Queues `message` in the order of the texts.
    pub fn send_air_message(&mut self, message: AirMessage) {
        self.queue_reply(ItemId(0), Body::Air(message));
    }

    /// Returns the other party's newest [`AirMessage`], once.
    pub fn take_air_message(&mut self) -> Option<AirMessage> {
        self.air_message.take()
    }

    /// Returns whether the other party has permitted video in VP8, and asks it once in each call. A command never answers.
    pub fn request_vp8(&mut self) -> bool {
        if self.is_vp8_permitted.is_none() {
            self.queue_reply(ItemId(0), Body::Vp8Request);
        }
        *self.is_vp8_permitted.get_or_insert(false)
    }

    /// Offers a file of `length` bytes, which [`get_file_request`](Self::get_file_request) asks for once it is accepted.
    /// Beyond 16 pending files, the offer waits for the end of an earlier one.
    pub fn offer_file(&mut self, name: &str, length: u64) -> Result<ItemId, ChatError> {
        if length > MAX_FILE_LENGTH {
            return Err(ChatError::FileTooLarge);
        }
        if self.queued_files.len() >= MAX_QUEUED_FILE_COUNT {
            return Err(ChatError::TooManyPending);
        }
        let id = self.allocate_id();
        self.queued_files.push_back((id, sanitize_file_name(name), length));
        self.offer_queued_files();
        Ok(id)
    }

    /// Accepts an offered file.
    pub fn accept_file(&mut self, id: ItemId) {
        if let Some(file) = self.find_file(id, true, Phase::Offered) {
            file.phase = Phase::Accepted;
            self.report_progress(id, 0);
        }
    }

    /// Tells the sender that a verified file is stored.
    pub fn confirm_file(&mut self, id: ItemId) {
        if self.find_file(id, true, Phase::Ended).is_some() {
            self.queue_message(id, Body::Confirmation);
            self.complete_file(id);
        }
    }

    /// Declines or withdraws a file of either direction. One that the other party has confirmed meanwhile completes.
    pub fn cancel_file(&mut self, id: ItemId) {
        if let Some(index) = self.queued_files.iter().position(|(queued_id, ..)| *queued_id == id) {
            self.queued_files.remove(index);
            return self.events.push_back(ChatEvent::Failed { id, failure: ChatFailure::Cancelled });
        }
        let has_unsent_data = self.outbox.iter().any(|message| message.id == id && message.body.is_file_data());
        let Some(file) = self.files.get_mut(&id).filter(|file| file.phase != Phase::Cancelling) else { return };
        if !id.is_incoming() && file.phase == Phase::Ended && !has_unsent_data {
            file.phase = Phase::Cancelling;
        } else {
            self.fail_file(id, ChatFailure::Cancelled);
        }
        self.queue_message(id, Body::Cancellation);
        self.offer_queued_files();
    }

    /// Cancels a file that this party cannot read or store, and tells the other party so.
    pub fn abort_file(&mut self, id: ItemId) {
        if self.files.contains_key(&id) {
            self.fail_file(id, ChatFailure::Cancelled);
            // A party of release 0.4 knows only the second.
            self.queue_message(id, Body::Failure);
            self.queue_message(id, Body::Cancellation);
            self.offer_queued_files();
        }
    }

    /// Returns a file and the range of its bytes that [`write_file`](Self::write_file) can take now.
    pub fn get_file_request(&self) -> Option<(ItemId, std::ops::Range<u64>)> {
        let outgoing = || self.files.iter().filter(|(id, _)| !id.is_incoming());
        let flight_length: u64 = outgoing().map(|(_, file)| file.position - file.confirmed_length).sum();
        let (id, file) = outgoing().find(|(_, file)| file.phase == Phase::Accepted)?;
        let room = WINDOW_LENGTH.checked_sub(flight_length).filter(|room| *room >= CHUNK_LENGTH as u64)?;
        Some((*id, file.position..file.length.min(file.position + room)))
    }

    /// Queues the `bytes` of the last [request](Self::get_file_request). It ignores those of a file that has failed.
    pub fn write_file(&mut self, id: ItemId, mut bytes: Bytes) {
        while let Some(file) = self.find_file(id, false, Phase::Accepted) {
            let chunk = bytes.split_to(bytes.len().min(CHUNK_LENGTH));
            let body = if !chunk.is_empty() {
                file.append_chunk(&chunk);
                Body::Chunk(chunk)
            } else if file.position >= file.length {
                file.phase = Phase::Ended;
                Body::End(file.digest)
            } else {
                return;
            };
            self.queue_message(id, body);
        }
    }

    /// Processes a frame for which [`is_chat_frame`] holds. It ignores a message of a later release.
    pub fn handle_frame(&mut self, frame: &ReceivedFrame) {
        let Some(Message { id, body }) = Message::decode(frame) else { return };
        let id = ItemId(id.0 ^ 1);
        match body {
            Body::Text(text) if id.is_incoming() && text.len() <= MAX_TEXT_LENGTH => {
                if self.received_texts.len() >= MAX_TEXT_COUNT {
                    return self.queue_reply(id, Body::Cancellation);
                }
                self.received_texts.push(id);
                self.events.push_back(ChatEvent::Text { id, text });
            }
            Body::Offer { name, length } if id.is_incoming() => self.handle_offer(id, &name, length),
            Body::Chunk(bytes) => match self.find_file(id, true, Phase::Accepted) {
                Some(file) if !bytes.is_empty() && bytes.len() as u64 <= file.length - file.position => {
                    file.append_chunk(&bytes);
                    let length = file.position;
                    self.events.push_back(ChatEvent::FileData { id, bytes });
                    self.report_progress(id, length);
                }
                _ => self.reject_message(id),
            },
            Body::End(digest) => match self.find_file(id, true, Phase::Accepted) {
                Some(file) if file.position == file.length && file.digest == digest => {
                    file.phase = Phase::Ended;
                    self.events.push_back(ChatEvent::FileVerified { id });
                }
                _ => self.reject_message(id),
            },
            Body::Progress(length) if !id.is_incoming() => self.handle_progress(id, length),
            Body::Confirmation if self.unconfirmed_texts.remove(&id) => {
                self.events.push_back(ChatEvent::Completed { id })
            }
            Body::Confirmation if self.is_awaiting_outcome(id) => self.complete_file(id),
            Body::Cancellation if self.unconfirmed_texts.remove(&id) => {
                self.events.push_back(ChatEvent::Failed { id, failure: ChatFailure::PeerCancelled })
            }
            Body::Cancellation => self.handle_cancellation(id),
            Body::Failure => self.fail_file(id, ChatFailure::PeerFailed),
            Body::Air(message) => self.air_message = Some(message),
            Body::Vp8Request if self.accepts_vp8 => self.queue_reply(id, Body::Vp8Permission),
            Body::Vp8Permission => self.is_vp8_permitted = Some(true),
            _ => {}
        }
        self.offer_queued_files();
    }

    /// Fails everything that is pending. Call it at the end of each call, so that nothing reaches the next caller.
    pub fn end_call(&mut self) {
        self.outbox.clear();
        self.received_texts.clear();
        (self.air_message, self.is_vp8_permitted) = (None, None);
        let ids =
            std::mem::take(&mut self.unconfirmed_texts).into_iter().chain(std::mem::take(&mut self.files).into_keys());
        let ids = ids.chain(self.queued_files.drain(..).map(|(id, ..)| id));
        self.events.extend(ids.map(|id| ChatEvent::Failed { id, failure: ChatFailure::CallEnded }));
    }

    /// Returns the next reliable frame to send, which stays the next until [`pop_frame`](Self::pop_frame).
    pub fn peek_frame(&self) -> Option<(TransferId, OutgoingFrame)> {
        self.outbox.front().map(Message::encode)
    }

    /// Records that the call has accepted the frame of [`peek_frame`](Self::peek_frame).
    pub fn pop_frame(&mut self) {
        self.outbox.pop_front();
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ChatEvent> {
        self.events.pop_front()
    }

    fn allocate_id(&mut self) -> ItemId {
        self.next_id = self.next_id.wrapping_add(2);
        ItemId(self.next_id)
    }

    fn has_room_for_file(&self, is_incoming: bool) -> bool {
        self.files.keys().filter(|id| id.is_incoming() == is_incoming).count() < MAX_FILE_COUNT
    }

    /// Call it after the cancellation of an earlier file is queued, so that the other party has room too.
    fn offer_queued_files(&mut self) {
        while self.has_room_for_file(false)
            && let Some((id, name, length)) = self.queued_files.pop_front()
        {
            self.files.insert(id, File { length, ..File::default() });
            self.queue_message(id, Body::Offer { name, length });
        }
    }

    fn is_awaiting_outcome(&self, id: ItemId) -> bool {
        !id.is_incoming()
            && self.files.get(&id).is_some_and(|file| matches!(file.phase, Phase::Ended | Phase::Cancelling))
    }

    fn handle_cancellation(&mut self, id: ItemId) {
        let phase = self.files.get(&id).map(|file| file.phase);
        let failure =
            if phase == Some(Phase::Cancelling) { ChatFailure::Cancelled } else { ChatFailure::PeerCancelled };
        self.fail_file(id, failure);
        // The sender awaits an answer. In an earlier phase, the digest that follows is rejected with one.
        if id.is_incoming() && phase == Some(Phase::Ended) {
            self.queue_reply(id, Body::Cancellation);
        }
    }

    fn find_file(&mut self, id: ItemId, is_incoming: bool, phase: Phase) -> Option<&mut File> {
        self.files.get_mut(&id).filter(|file| id.is_incoming() == is_incoming && file.phase == phase)
    }

    fn handle_offer(&mut self, id: ItemId, name: &str, length: u64) {
        // A peer that has restarted within the call uses its identifiers again.
        self.fail_file(id, ChatFailure::PeerCancelled);
        if length > MAX_FILE_LENGTH || !self.has_room_for_file(true) {
            return self.queue_reply(id, Body::Cancellation);
        }
        self.files.insert(id, File { length, ..File::default() });
        self.events.push_back(ChatEvent::FileOffered { id, name: sanitize_file_name(name), length });
    }

    fn handle_progress(&mut self, id: ItemId, length: u64) {
        let Some(file) =
            self.files.get_mut(&id).filter(|file| (file.confirmed_length..=file.position).contains(&length))
        else {
            return;
        };
        file.confirmed_length = length;
        if file.phase == Phase::Offered {
            file.phase = Phase::Accepted;
        }
        self.events.push_back(ChatEvent::Progress { id, length });
        // This ends an empty file.
        self.write_file(id, Bytes::new());
    }

    fn report_progress(&mut self, id: ItemId, length: u64) {
        self.queue_reply(id, Body::Progress(length));
        self.events.push_back(ChatEvent::Progress { id, length });
    }

    /// Cancels the file of a message that does not fit it. The file is unknown if this party has restarted.
    fn reject_message(&mut self, id: ItemId) {
        self.fail_file(id, ChatFailure::Damaged);
        self.queue_reply(id, Body::Cancellation);
    }

    fn complete_file(&mut self, id: ItemId) {
        self.files.remove(&id);
        self.events.push_back(ChatEvent::Completed { id });
    }

    fn fail_file(&mut self, id: ItemId, failure: ChatFailure) {
        if self.files.remove(&id).is_some() {
            self.outbox.retain(|message| message.id != id);
            self.events.push_back(ChatEvent::Failed { id, failure });
        }
    }

    fn queue_message(&mut self, id: ItemId, body: Body) {
        // A call may refuse a file's frames for long, and those must not hold up the others.
        let index = self.outbox.partition_point(|message| body.is_file_data() || !message.body.is_file_data());
        self.outbox.insert(index, Message { id, body });
    }

    fn queue_reply(&mut self, id: ItemId, body: Body) {
        if self.outbox.len() < MAX_OUTBOX_COUNT {
            self.queue_message(id, body);
        }
    }
}
