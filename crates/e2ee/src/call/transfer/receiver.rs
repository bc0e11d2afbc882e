//! Orders and deduplicates segments, reassembles their frames, and confirms those that the application has read.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Instant;
use bytes::Bytes;
use zeroize::Zeroizing;

use super::format::{Chunk, MAX_FRAMING_LENGTH, Segment, TransferId, compute_checksum, decode_record};
use super::sender::{MAX_PENDING_COUNT, MAX_PENDING_LENGTH};
use crate::call::CallEvent;
use crate::call::signal::{Checksum, TransferReceipt, combine_checksums};
use crate::frame::ReceivedFrame;
use crate::output::Output;

/// The limits of what is buffered or unread. They exceed those of a correct sender, and the frames fit the event queue.
const MAX_HELD_COUNT: usize = MAX_PENDING_COUNT + 1024;
const MAX_HELD_LENGTH: usize = MAX_PENDING_LENGTH * 3 / 2;
const MAX_RANGE_COUNT: usize = 16;
/// A receipt waits this long after a segment, so that it usually states that the application has read the frames too.
const RECEIPT_DELAY: Duration = Duration::from_millis(3);
/// The least time between receipts. A relay accepts 20 signals per second from a source.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(100);

/// A complete frame that is not yet output.
pub struct ReliableFrame {
    pub transfer: TransferId,
    pub frame: ReceivedFrame,
    /// The successor of its index among the reliable frames if it belongs to the default transfer, and otherwise 0.
    pub reliable_count: u64,
    length: usize,
}

struct UnreadFrame {
    /// Its index among all frames of the output, including live ones.
    output_index: u64,
    length: usize,
}

#[derive(Default)]
struct Buffers {
    /// The segments after a missing one.
    segments: BTreeMap<u64, (Segment, Checksum)>,
    /// The chunks of each transfer's incomplete record.
    records: BTreeMap<TransferId, Vec<Bytes>>,
    /// The bytes of both, and the frames that end in `segments`.
    length: usize,
    frame_count: usize,
}

/// The reliable frames from the current or the last peer.
#[derive(Default)]
pub struct TransferReceiver {
    /// How many frames the peer has accepted, as far as it is known, and how many of them were output or reported missing.
    pub peer_accepted_count: u64,
    settled_count: u64,
    /// Whether an earlier call of this peer has ended here, so that `settled_count` covers it.
    has_earlier_call: bool,
    /// That of the newest frame of the default transfer that was output in this session.
    pub reliable_count: u64,
    stream_id: Option<u32>,
    next_index: u64,
    checksum: Checksum,
    /// How many frames of the stream were output.
    frame_count: u64,
    buffers: Buffers,
    /// It includes those of earlier streams and peers.
    unread_frames: VecDeque<UnreadFrame>,
    unread_length: usize,
    output_count: u64,
    last_arrival: Option<Instant>,
    receipt_time: Option<Instant>,
    earliest_receipt_time: Instant,
}

impl TransferReceiver {
    /// Counts a live frame of the output.
    pub fn record_live_frame(&mut self) {
        self.output_count += 1;
    }

    /// Records that the application has read the first `read_count` frames of the output.
    pub fn set_read_count(&mut self, now: Instant, read_count: u64) {
        while let Some(frame) = self.unread_frames.pop_front_if(|frame| frame.output_index < read_count) {
            self.unread_length -= frame.length;
            // The frames of an earlier stream come first, and need no receipt.
            if (self.unread_frames.len() as u64) < self.frame_count {
                self.schedule_receipt(now);
            }
        }
    }

    pub fn schedule_receipt(&mut self, now: Instant) {
        self.receipt_time.get_or_insert(self.earliest_receipt_time.max(now + RECEIPT_DELAY));
    }

    pub fn get_receipt_time(&self) -> Option<Instant> {
        self.receipt_time
    }

    pub fn record_sent_receipt(&mut self, now: Instant) {
        (self.receipt_time, self.earliest_receipt_time) = (None, now + RECEIPT_INTERVAL);
    }

    pub fn has_stream(&self) -> bool {
        self.stream_id.is_some()
    }

    pub fn create_receipt(&self, now: Instant) -> TransferReceipt {
        let mut later_ranges: Vec<Range<u64>> = Vec::new();
        for &index in self.buffers.segments.keys() {
            let start = later_ranges.pop_if(|range| range.end == index).map_or(index, |range| range.start);
            later_ranges.truncate(MAX_RANGE_COUNT - 1);
            later_ranges.push(start..index.saturating_add(1));
        }
        let read_count = self.frame_count.saturating_sub(self.unread_frames.len() as u64);
        let delay_ms = (now - self.last_arrival.unwrap_or(now)).as_millis().try_into().unwrap_or(u16::MAX);
        TransferReceipt {
            stream_id: self.stream_id,
            next_index: self.next_index,
            checksum: self.checksum,
            later_ranges,
            read_count,
            delay_ms,
        }
    }

    /// Drops the incomplete frames of a call that has ended, and returns how many of the peer's frames are missing.
    pub fn end_call(&mut self) -> u64 {
        self.buffers = Buffers::default();
        self.has_earlier_call = true;
        let missing_count = self.peer_accepted_count.saturating_sub(self.settled_count);
        self.settled_count += missing_count;
        missing_count
    }

    /// Settles the peer's first `call_start_count` frames if they were sent in calls that this party has no record of.
    pub fn skip_earlier_calls(&mut self, call_start_count: u64) {
        if !self.has_earlier_call {
            self.settled_count = self.settled_count.max(call_start_count);
        }
    }

    pub fn forget_peer(&mut self) {
        self.start_stream(None, 0);
        self.has_earlier_call = false;
        (self.receipt_time, self.last_arrival) = (None, None);
    }

    fn start_stream(&mut self, stream_id: Option<u32>, earlier_frame_count: u64) {
        (self.stream_id, self.next_index, self.frame_count) = (stream_id, 0, 0);
        self.reliable_count = 0;
        self.checksum = Checksum::default();
        (self.settled_count, self.peer_accepted_count) = (earlier_frame_count, earlier_frame_count);
        self.buffers = Buffers::default();
    }

    /// Adds the frames that the segment in `carrier` completes to `frames`. Each must then be passed to `output_frame`.
    pub fn handle_segment(
        &mut self,
        now: Instant,
        carrier: &ReceivedFrame,
        frames: &mut Vec<ReliableFrame>,
        output: &mut Output<CallEvent>,
    ) {
        let Some(segment) = Segment::decode(&carrier.frame.payload) else {
            return output.counters.increment("segment_malformed");
        };
        self.schedule_receipt(now);
        // Sealed frames are accepted in sender order, so another stream is a newer one.
        if self.stream_id != Some(segment.stream.id) {
            let earlier_frame_count = segment.stream.get_earlier_frame_count();
            if segment.stream.is_first_of_call() {
                self.skip_earlier_calls(earlier_frame_count);
            }
            if let frame_count @ 1.. = earlier_frame_count.saturating_sub(self.settled_count) {
                output.push_event(CallEvent::SessionGap { frame_count });
            }
            self.start_stream(Some(segment.stream.id), earlier_frame_count);
        }
        if segment.chunks.is_empty() {
            return;
        }
        self.last_arrival = Some(now);
        if segment.index < self.next_index || self.buffers.segments.contains_key(&segment.index) {
            return output.counters.increment("segment_duplicate");
        }
        if self.unread_frames.len() + self.buffers.frame_count + segment.count_frames() > MAX_HELD_COUNT
            || self.unread_length + self.buffers.length + segment.get_max_length() > MAX_HELD_LENGTH
        {
            return output.counters.increment("segment_over_limit");
        }
        self.buffers.length += segment.get_max_length();
        self.buffers.frame_count += segment.count_frames();
        self.buffers.segments.insert(segment.index, (segment, compute_checksum(&carrier.frame.payload)));
        while let Some((segment, checksum)) = self.buffers.segments.remove(&self.next_index) {
            self.buffers.length -= segment.get_max_length();
            self.buffers.frame_count -= segment.count_frames();
            if segment.earlier_checksum.is_some_and(|expected| expected != self.checksum) {
                return output.counters.increment("segment_of_restored_sender");
            }
            self.next_index += 1;
            self.checksum = combine_checksums(self.checksum, checksum);
            frames.extend(segment.chunks.into_iter().filter_map(|chunk| self.append_chunk(chunk, carrier, output)));
        }
    }

    fn append_chunk(
        &mut self,
        chunk: Chunk,
        carrier: &ReceivedFrame,
        output: &mut Output<CallEvent>,
    ) -> Option<ReliableFrame> {
        let Chunk { transfer, ends_record, mut bytes } = chunk;
        if !ends_record {
            self.buffers.length += bytes.len() + MAX_FRAMING_LENGTH;
            self.buffers.records.entry(transfer).or_default().push(bytes);
            return None;
        }
        if let Some(mut parts) = self.buffers.records.remove(&transfer) {
            self.buffers.length -= parts.iter().map(|part| part.len() + MAX_FRAMING_LENGTH).sum::<usize>();
            parts.push(bytes);
            bytes = Bytes::from_owner(Zeroizing::new(parts.concat()));
        }
        self.settled_count = self.settled_count.saturating_add(1);
        let length = bytes.len();
        let Some((frame, reliable_count)) = decode_record(bytes, carrier) else {
            self.frame_count += 1;
            output.counters.increment("segment_malformed");
            output.push_event(CallEvent::SessionGap { frame_count: 1 });
            return None;
        };
        Some(ReliableFrame { transfer, frame, reliable_count, length })
    }

    pub fn output_frame(&mut self, reliable: ReliableFrame, output: &mut Output<CallEvent>) {
        let ReliableFrame { transfer, frame, reliable_count, length } = reliable;
        self.frame_count += 1;
        self.reliable_count = self.reliable_count.max(reliable_count);
        self.unread_frames.push_back(UnreadFrame { output_index: self.output_count, length });
        self.unread_length += length;
        self.output_count += 1;
        output.push_event(CallEvent::ReliableFrame { transfer, frame });
    }
}
