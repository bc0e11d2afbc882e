//! The records that are not yet part of a segment.

use std::collections::VecDeque;

use bytes::Bytes;

use super::format::{Chunk, TransferId};

/// About the bytes that a chunk needs besides its contents.
const CHUNK_HEADER_LENGTH: usize = 4;

struct Record {
    /// Counts the reliable frames of all transfers.
    frame_index: u64,
    length: usize,
    remainder: Bytes,
}

struct Transfer {
    id: TransferId,
    /// It is never empty.
    records: VecDeque<Record>,
    queued_length: usize,
}

/// The transfers with queued records, in the order of their turns.
#[derive(Default)]
pub struct SendQueue(VecDeque<Transfer>);

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the next chunk is not the first of its record.
    pub fn continues_record(&self) -> bool {
        self.0.front().is_some_and(|transfer| transfer.records[0].remainder.len() < transfer.records[0].length)
    }

    pub fn get_queued_length(&self, id: TransferId) -> usize {
        self.0.iter().find(|transfer| transfer.id == id).map_or(0, |transfer| transfer.queued_length)
    }

    /// Gives the transfer `id` the next turn.
    pub fn prioritize_transfer(&mut self, id: TransferId) {
        if let Some(index) = self.0.iter().position(|transfer| transfer.id == id) {
            self.0.make_contiguous()[..=index].rotate_right(1);
        }
    }

    pub fn push_record(&mut self, id: TransferId, frame_index: u64, record: Bytes) {
        let index = self.0.iter().position(|transfer| transfer.id == id).unwrap_or_else(|| {
            self.0.push_back(Transfer { id, records: VecDeque::new(), queued_length: 0 });
            self.0.len() - 1
        });
        self.0[index].queued_length += record.len();
        self.0[index].records.push_back(Record { frame_index, length: record.len(), remainder: record });
    }

    /// Removes about `max_length` bytes of the transfer whose turn it is, and adds the transfer and the length of each
    /// record that ends in them to `ended_records`.
    pub fn take_chunks(
        &mut self,
        mut max_length: usize,
        ended_records: &mut VecDeque<(TransferId, usize)>,
    ) -> Vec<Chunk> {
        let mut chunks = Vec::new();
        let Some(mut transfer) = self.0.pop_front() else { return chunks };
        while let Some(record) = transfer.records.front_mut().filter(|_| max_length > 0) {
            let bytes = record.remainder.split_to(record.remainder.len().min(max_length));
            max_length = max_length.saturating_sub(bytes.len() + CHUNK_HEADER_LENGTH);
            transfer.queued_length -= bytes.len();
            let ended_record = transfer.records.pop_front_if(|record| record.remainder.is_empty());
            chunks.push(Chunk { transfer: transfer.id, ends_record: ended_record.is_some(), bytes });
            ended_records.extend(ended_record.map(|record| (transfer.id, record.length)));
        }
        if !transfer.records.is_empty() {
            self.0.push_back(transfer);
        }
        chunks
    }

    /// Returns how many records before `frame_index` belong to a chat.
    pub fn count_chat_records(&self, frame_index: u64) -> usize {
        let records = self.0.iter().filter(|transfer| transfer.id.is_chat()).flat_map(|transfer| &transfer.records);
        records.filter(|record| record.frame_index < frame_index).count()
    }

    /// Drops the records before `frame_index`, and returns the bytes of the others, which must be whole.
    pub fn discard_before(&mut self, frame_index: u64) -> usize {
        self.0.retain_mut(|transfer| {
            transfer.records.retain(|record| record.frame_index >= frame_index);
            transfer.queued_length = transfer.records.iter().map(|record| record.length).sum();
            !transfer.records.is_empty()
        });
        self.0.iter().map(|transfer| transfer.queued_length).sum()
    }
}
