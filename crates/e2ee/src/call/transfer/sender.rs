//! Keeps reliable frames until their receipt, and decides which segment is sealed next.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use blindrelay_proto::Instant;
use bytes::Bytes;

use super::format::{Segment, StreamHeader, TransferId, compute_checksum, encode_record};
use super::send_queue::SendQueue;
use super::window::SendWindow;
use crate::call::session::Session;
use crate::call::signal::{Checksum, TransferReceipt, combine_checksums};
use crate::frame::OutgoingFrame;

/// The most frames, and about the most bytes, that the peer's application has not confirmed.
pub const MAX_PENDING_COUNT: usize = 6144;
pub const MAX_PENDING_LENGTH: usize = 8 << 20;
/// Only a later frame shows that the last one is lost, and only a later receipt replaces a lost one. So a probe follows
/// the newest segment at this interval while frames are pending.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// Live frames show the loss of a segment too.
const LIVE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A listener has ended a call that is silent for this long, and a peer that gets probes answers far sooner.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(20);
/// A longer interval between two runs is a suspension of this process, and counts as this much towards the timeout.
const MAX_RUN_INTERVAL: Duration = Duration::from_secs(1);

/// What has become of the reliable frames of all transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct TransferProgress {
    /// The frames that the other party's application has read.
    pub confirmed_count: u64,
    /// The frames that were given up, because their call ended. Some of them may have been read. Those of a chat are
    /// left out, because it reports each text and file itself.
    pub undelivered_count: u64,
    /// All other accepted frames.
    pub pending_count: u64,
    /// Whether frames are pending, and no receipt has come for 20 s. They are still sent if the call recovers.
    pub has_timed_out: bool,
}

impl TransferProgress {
    /// Returns the progress without the frames that were confirmed or given up in `earlier`.
    pub fn subtract_settled(self, earlier: Self) -> Self {
        let confirmed_count = self.confirmed_count.saturating_sub(earlier.confirmed_count);
        Self {
            confirmed_count,
            undelivered_count: self.undelivered_count.saturating_sub(earlier.undelivered_count),
            ..self
        }
    }
}

/// One sealing of a segment in the current session.
struct Transmission {
    counter: u64,
    index: u64,
    length: usize,
    seal_time: Instant,
    /// The bytes that were in flight before it.
    flight_length: usize,
}

struct Stream {
    header: StreamHeader,
    /// The incarnation of the newest session that is known to belong to the same call at the peer.
    incarnation: u64,
    /// The encoded segments from `first_index` on, each with the checksum of all before it. The peer has the earlier ones.
    segments: VecDeque<(Bytes, Checksum)>,
    /// Of all segments.
    checksum: Checksum,
    first_index: u64,
    /// The successor of the newest segment of the default transfer.
    default_end_index: u64,
    /// The segments that are new or lost.
    unsent_indexes: BTreeSet<u64>,
    flight: VecDeque<Transmission>,
    flight_length: usize,
    /// The transfers and the lengths of the records that have ended in a segment, after the `read_count` confirmed ones.
    records: VecDeque<(TransferId, usize)>,
    read_count: u64,
    last_seal: Instant,
}

impl Stream {
    fn new(now: Instant, session: &Session, earlier_frame_count: u64, call_start_count: u64) -> Self {
        let incarnation = session.get_incarnation();
        // Unlike a random number, the time differs between a restored memory snapshot and its original.
        let id = incarnation.wrapping_add(session.sealer.get_timestamp_ms(now) + earlier_frame_count) as u32;
        Self {
            header: StreamHeader::new(id, earlier_frame_count, earlier_frame_count == call_start_count),
            incarnation,
            segments: VecDeque::new(),
            checksum: Checksum::default(),
            first_index: 0,
            default_end_index: 0,
            unsent_indexes: BTreeSet::new(),
            flight: VecDeque::new(),
            flight_length: 0,
            records: VecDeque::new(),
            read_count: 0,
            last_seal: now,
        }
    }

    fn get_segment(&self, index: u64) -> Option<&(Bytes, Checksum)> {
        self.segments.get(index.checked_sub(self.first_index)? as usize)
    }

    /// Makes the next segment of about `max_length` bytes of `queue`, and marks it as unsent.
    fn append_segment(&mut self, queue: &mut SendQueue, max_length: usize) {
        let (index, earlier_checksum) = (self.get_end_index(), queue.continues_record().then_some(self.checksum));
        let chunks = queue.take_chunks(max_length, &mut self.records);
        if chunks.iter().any(|chunk| chunk.transfer == TransferId::DEFAULT) {
            self.default_end_index = index + 1;
        }
        let payload = Segment { stream: self.header, index, earlier_checksum, chunks }.encode();
        let checksum = combine_checksums(self.checksum, compute_checksum(&payload));
        self.segments.push_back((payload, std::mem::replace(&mut self.checksum, checksum)));
        self.unsent_indexes.insert(index);
    }

    fn get_end_index(&self) -> u64 {
        self.first_index + self.segments.len() as u64
    }

    /// Returns whether `receipt` lies between what was confirmed and what was sent. Otherwise either party is a restored
    /// memory snapshot.
    fn is_consistent(&self, receipt: &TransferReceipt) -> bool {
        (self.first_index..=self.get_end_index()).contains(&receipt.next_index)
            && receipt.checksum == self.get_segment(receipt.next_index).map_or(self.checksum, |(_, checksum)| *checksum)
            && receipt.later_ranges.iter().all(|range| range.end <= self.get_end_index())
            && (self.read_count..=self.read_count + self.records.len() as u64).contains(&receipt.read_count)
    }
}

/// The reliable frames to one peer.
#[derive(Default)]
pub struct TransferSender {
    pub window: SendWindow,
    /// How many frames were accepted for this peer.
    pub accepted_count: u64,
    /// Its value after the newest frame of the default transfer.
    default_count: u64,
    pub progress: TransferProgress,
    pending_length: usize,
    queue: SendQueue,
    /// It starts with its first segment.
    stream: Option<Stream>,
    /// `accepted_count` at a caller's latest redial, and at the start of the current session.
    pub call_start_count: u64,
    session_start_count: u64,
    /// How long frames have been pending without a receipt, as of `last_run`.
    unanswered_duration: Duration,
    last_run: Instant,
}

impl TransferSender {
    /// Returns whether a frame of `transfer` may be queued. A queue of one window keeps the path busy, and is short enough
    /// for a hang-up to deliver. A source that `is_live` cannot wait, or its live frames would be sealed late, as fresh ones.
    pub fn has_room(&self, now: Instant, transfer: TransferId, is_live: bool) -> bool {
        let queued_length = self.queue.get_queued_length(transfer);
        let is_short = match self.window.has_live_media(now) {
            false => queued_length < self.window.get_length(now),
            true if is_live || transfer != TransferId::DEFAULT => true,
            // All later live frames wait for these bytes.
            true => {
                let flight_length = self.stream.as_ref().map_or(0, |stream| stream.flight_length);
                queued_length + flight_length < self.window.get_live_length(now)
            }
        };
        is_short && self.progress.pending_count < MAX_PENDING_COUNT as u64 && self.pending_length < MAX_PENDING_LENGTH
    }

    /// Returns the `reliable_count` of the next live frame's trailer.
    pub fn get_reliable_count(&self) -> u64 {
        let is_in_stream = self.stream.as_ref().is_some_and(|stream| stream.first_index < stream.default_end_index);
        if is_in_stream || self.queue.get_queued_length(TransferId::DEFAULT) > 0 { self.default_count } else { 0 }
    }

    /// Returns whether live frames wait at the peer for a segment that is yet to be sealed.
    pub fn is_blocking_live_media(&self, now: Instant) -> bool {
        let has_unsent_segment =
            |stream: &Stream| stream.unsent_indexes.range(..stream.default_end_index).next().is_some();
        self.window.has_live_media(now)
            && (self.queue.get_queued_length(TransferId::DEFAULT) > 0
                || self.stream.as_ref().is_some_and(has_unsent_segment))
    }

    /// Queues `frame`, and returns its index among the reliable frames to this peer.
    pub fn push_frame(&mut self, transfer: TransferId, frame: &OutgoingFrame) -> u64 {
        let is_default = transfer == TransferId::DEFAULT;
        if is_default {
            self.default_count = self.accepted_count + 1;
        }
        let record = encode_record(frame, if is_default { self.default_count } else { 0 });
        self.pending_length += record.len();
        self.progress.pending_count += 1;
        self.queue.push_record(transfer, self.accepted_count, record);
        self.accepted_count += 1;
        self.accepted_count - 1
    }

    pub fn update_timeout(&mut self, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.last_run, now)).min(MAX_RUN_INTERVAL);
        self.unanswered_duration =
            if self.progress.pending_count > 0 { self.unanswered_duration + elapsed } else { Duration::ZERO };
        self.progress.has_timed_out = self.unanswered_duration >= RECEIPT_TIMEOUT;
    }

    pub fn start_session(&mut self) {
        self.session_start_count = self.accepted_count;
        if let Some(stream) = &mut self.stream {
            stream.unsent_indexes.extend(stream.flight.drain(..).map(|transmission| transmission.index));
            stream.flight_length = 0;
        }
    }

    pub fn has_stream(&self) -> bool {
        self.stream.is_some()
    }

    /// Returns the incarnation of the stream's last session, until the peer has said whether `session` continues that call.
    pub fn get_interrupted_incarnation(&self, session: &Session) -> Option<u64> {
        self.stream.as_ref().map(|stream| stream.incarnation).filter(|number| *number != session.get_incarnation())
    }

    /// Continues the stream in `session` if that `is_same_call`. Otherwise gives up the frames from before `session`.
    pub fn resume_stream(&mut self, now: Instant, session: &Session, receipt: &TransferReceipt, is_same_call: bool) {
        if self.get_interrupted_incarnation(session).is_none() {
            return;
        }
        if self.apply_receipt(now, receipt, 0) && is_same_call {
            self.stream.iter_mut().for_each(|stream| stream.incarnation = session.get_incarnation());
        } else {
            self.abandon_before(self.session_start_count);
        }
    }

    /// Drops what `receipt` confirms, and schedules the other segments that were sealed before `next_counter` again.
    /// Returns false, and changes nothing, if the stream cannot continue.
    pub fn apply_receipt(&mut self, now: Instant, receipt: &TransferReceipt, next_counter: u64) -> bool {
        let Some(stream) = &mut self.stream else { return true };
        let receipt = if receipt.stream_id == Some(stream.header.id) { receipt } else { &TransferReceipt::default() };
        if !stream.is_consistent(receipt) {
            return false;
        }
        self.unanswered_duration = Duration::ZERO;
        let (mut confirmed_length, mut newest) = (0, None);
        while let Some(transmission) = stream.flight.pop_front_if(|transmission| transmission.counter < next_counter) {
            stream.flight_length -= transmission.length;
            if receipt.contains(transmission.index) {
                confirmed_length += transmission.length;
                newest = Some(transmission);
            } else {
                stream.unsent_indexes.insert(transmission.index);
            }
        }
        if let Some(newest) = newest {
            let round_trip = now - (newest.seal_time + Duration::from_millis(receipt.delay_ms.into()));
            self.window.record_confirmation(now, confirmed_length, round_trip, newest.flight_length);
        }
        stream.unsent_indexes.retain(|index| !receipt.contains(*index));
        // A peer that was restored from a snapshot can lack a segment that an earlier receipt has listed.
        if stream.flight.is_empty() && receipt.next_index < stream.get_end_index() {
            stream.unsent_indexes.insert(receipt.next_index);
        }
        stream.segments.drain(..(receipt.next_index - stream.first_index) as usize);
        let read_count = receipt.read_count - stream.read_count;
        (stream.first_index, stream.read_count) = (receipt.next_index, receipt.read_count);
        self.pending_length -= stream.records.drain(..read_count as usize).map(|(_, length)| length).sum::<usize>();
        self.progress.pending_count -= read_count;
        self.progress.confirmed_count += read_count;
        true
    }

    /// Gives up all pending frames.
    pub fn abandon_frames(&mut self) {
        self.abandon_before(self.accepted_count);
    }

    /// Gives up the stream, and the pending frames before `frame_index`. No later one may be part of a segment.
    fn abandon_before(&mut self, frame_index: u64) {
        let sent_records = self.stream.take().map(|stream| stream.records).unwrap_or_default();
        let chat_count = sent_records.iter().filter(|(transfer, _)| transfer.is_chat()).count()
            + self.queue.count_chat_records(frame_index);
        self.pending_length = self.queue.discard_before(frame_index);
        let kept_count = self.accepted_count - frame_index;
        self.progress.undelivered_count += self.progress.pending_count - kept_count - chat_count as u64;
        self.progress.pending_count = kept_count;
    }

    /// Seals a lost segment, a new one or a probe, if one is due, and returns its length.
    pub fn seal_segment(&mut self, now: Instant, session: &mut Session) -> Option<usize> {
        // A restored snapshot must not give the indexes of its original's segments to others.
        let may_be_restored = session.ledger.stall_check.get_confirmation_limit().is_some();
        if self.progress.pending_count == 0 || may_be_restored || self.get_interrupted_incarnation(session).is_some() {
            return None;
        }
        let is_blocking = self.is_blocking_live_media(now);
        if is_blocking {
            self.queue.prioritize_transfer(TransferId::DEFAULT);
        }
        let is_paced = self.window.has_live_media(now) && !is_blocking;
        let earlier_frame_count = self.accepted_count - self.progress.pending_count;
        let stream =
            self.stream.get_or_insert_with(|| Stream::new(now, session, earlier_frame_count, self.call_start_count));
        let is_idle = stream.unsent_indexes.is_empty() && self.queue.is_empty();
        let max_length = if is_idle { None } else { self.window.request_segment(now, stream.flight_length, is_paced) };
        if let Some(max_length) = max_length.filter(|_| stream.unsent_indexes.is_empty()) {
            stream.append_segment(&mut self.queue, max_length);
        }
        let index = max_length.and(stream.unsent_indexes.first().copied());
        let probe_interval = if self.window.has_live_media(now) { LIVE_PROBE_INTERVAL } else { PROBE_INTERVAL };
        let payload = match index {
            Some(index) => stream.get_segment(index)?.0.clone(),
            None if now < stream.last_seal + probe_interval => return None,
            None => Segment { stream: stream.header, index: 0, earlier_checksum: None, chunks: Vec::new() }.encode(),
        };
        let length = payload.len();
        let counter = session.seal_segment(now, payload).ok()?;
        stream.last_seal = now;
        if let Some(index) = index {
            stream.unsent_indexes.remove(&index);
            let flight_length = stream.flight_length;
            stream.flight.push_back(Transmission { counter, index, length, seal_time: now, flight_length });
            stream.flight_length += length;
            if is_paced {
                self.window.pacer.record_segment(now, length);
            }
        }
        Some(length)
    }
}
