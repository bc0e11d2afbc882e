//! The receiving half of a flow: decodes blocks, releases messages in order, and asks for what is missing.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_erasure::{MAX_REPAIR_COUNT, MAX_SOURCE_COUNT, reconstruct};
use blindrelay_proto::Instant;
use bytes::Bytes;

use super::block::split_messages;
use super::{Flow, WINDOW_BLOCK_COUNT};
use crate::packet::{RepairRequest, SymbolHeader};
use crate::{Backoff, DropReason, MAX_MESSAGE_LENGTH};

/// A request may be lost too, so each round is sent several times, and once less for each step of backoff.
const REQUEST_COPY_COUNT: u8 = 3;
const REQUEST_COPY_INTERVAL: Duration = Duration::from_millis(12);
/// Added to the round trip before a new round of requests.
const ROUND_MARGIN: Duration = Duration::from_millis(25);
const MAX_REQUEST_COUNT: usize = 64;

/// The memory that a peer may occupy with one flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiveLimits {
    pub max_batch_length: usize,
    pub max_buffered_length: usize,
    pub max_block_count: usize,
}

impl ReceiveLimits {
    pub const SMALL: Self = Self { max_batch_length: 4096, max_buffered_length: 8192, max_block_count: 32 };
    pub const LARGE: Self = Self {
        max_batch_length: MAX_MESSAGE_LENGTH + 8192,
        max_buffered_length: MAX_MESSAGE_LENGTH,
        max_block_count: WINDOW_BLOCK_COUNT,
    };
}

/// A block of which at least one symbol has arrived.
struct PartialBlock {
    header: SymbolHeader,
    symbol_length: usize,
    /// Source symbols at their offsets. It grows as they arrive, and gaps hold zeros.
    source: Vec<u8>,
    missing_mask: u64,
    repair_indexes: Vec<u8>,
    repair_symbols: Vec<u8>,
}

impl PartialBlock {
    fn new(header: SymbolHeader, symbol_length: usize) -> Self {
        Self {
            header,
            symbol_length,
            source: Vec::with_capacity(usize::from(header.source_count) * symbol_length),
            missing_mask: (1 << header.source_count) - 1,
            repair_indexes: Vec::new(),
            repair_symbols: Vec::new(),
        }
    }

    fn get_length(&self) -> usize {
        usize::from(self.header.source_count) * self.symbol_length
    }

    fn get_missing_count(&self) -> usize {
        self.missing_mask.count_ones() as usize - self.repair_indexes.len()
    }

    fn insert_symbol(&mut self, index: u8, symbol: &[u8]) -> Result<(), DropReason> {
        match index.checked_sub(self.header.source_count) {
            None if self.missing_mask & 1 << index != 0 => {
                self.missing_mask &= !(1 << index);
                let offset = usize::from(index) * self.symbol_length;
                if offset < self.source.len() {
                    self.source[offset..][..symbol.len()].copy_from_slice(symbol);
                } else {
                    self.source.resize(offset, 0);
                    self.source.extend_from_slice(symbol);
                }
            }
            Some(repair_index) if !self.repair_indexes.contains(&repair_index) => {
                self.repair_symbols.reserve(self.get_missing_count() * symbol.len());
                self.repair_indexes.push(repair_index);
                self.repair_symbols.extend_from_slice(symbol);
            }
            _ => {}
        }
        if self.missing_mask != 0 && self.get_missing_count() == 0 {
            self.source.resize(self.get_length(), 0);
            let (indexes, mut symbols) =
                (std::mem::take(&mut self.repair_indexes), std::mem::take(&mut self.repair_symbols));
            reconstruct(&mut self.source, self.symbol_length, self.missing_mask, &indexes, &mut symbols)
                .map_err(|_| DropReason::MalformedDatagram)?;
            self.missing_mask = 0;
        }
        Ok(())
    }
}

/// One position in the window.
struct Slot {
    block: Option<PartialBlock>,
    /// When the block was first known to exist, or when it last got a new symbol as the newest block.
    wait_start: Instant,
    next_request: Instant,
    round: u8,
    /// Copies of the current round that are still to be sent; at 0 the next request starts a new round.
    remaining_copy_count: u8,
}

impl Slot {
    fn is_complete(&self) -> bool {
        self.block.as_ref().is_some_and(|block| block.missing_mask == 0)
    }
}

#[derive(Default)]
pub struct FlowReceiver {
    /// The window, from `next_sequence` to the newest block that is known to exist.
    slots: VecDeque<Slot>,
    next_sequence: u16,
    buffered_length: usize,
    /// The delivered blocks of an unfinished batch. `None` after a skip, until the next batch starts.
    partial_batch: Option<Vec<u8>>,
}

impl FlowReceiver {
    pub fn next_sequence(&self) -> u16 {
        self.next_sequence
    }

    /// Returns how far `sequence` is ahead of the next block, or `None` if it is behind.
    pub fn get_offset(&self, sequence: u16) -> Option<usize> {
        usize::try_from(sequence.wrapping_sub(self.next_sequence) as i16).ok()
    }

    /// Stores `symbol`. If its block is still incomplete at `request_time`, the rest is requested.
    pub fn handle_symbol(
        &mut self,
        now: Instant,
        header: SymbolHeader,
        symbol: &[u8],
        request_time: Instant,
        limits: ReceiveLimits,
    ) -> Result<(), DropReason> {
        let source_count = usize::from(header.source_count);
        if symbol.is_empty()
            || !(1..=MAX_SOURCE_COUNT).contains(&source_count)
            || usize::from(header.index) >= source_count + MAX_REPAIR_COUNT
        {
            return Err(DropReason::MalformedDatagram);
        }
        let Some(offset) = self.get_offset(header.block) else { return Ok(()) };
        if offset >= limits.max_block_count {
            return Err(DropReason::ReceiveBufferFull);
        }
        while self.slots.len() <= offset {
            self.slots.push_back(Slot {
                block: None,
                wait_start: now,
                next_request: now,
                round: 0,
                remaining_copy_count: 0,
            });
        }
        let is_newest = offset + 1 == self.slots.len();
        let slot = &mut self.slots[offset];
        if slot.is_complete() {
            return Ok(());
        }
        let block = match &mut slot.block {
            Some(block) => block,
            None => {
                let length = source_count * symbol.len();
                if length > limits.max_batch_length
                    || (offset > 0 && self.buffered_length + length > limits.max_buffered_length)
                {
                    return Err(DropReason::ReceiveBufferFull);
                }
                self.buffered_length += length;
                slot.block.insert(PartialBlock::new(header, symbol.len()))
            }
        };
        if block.symbol_length != symbol.len() || block.header.source_count != header.source_count {
            return Err(DropReason::MalformedDatagram);
        }
        slot.next_request = request_time;
        slot.remaining_copy_count = 0;
        let missing_count = block.get_missing_count();
        block.insert_symbol(header.index, symbol)?;
        if is_newest && block.get_missing_count() < missing_count {
            slot.wait_start = now;
        }
        Ok(())
    }

    /// Passes the messages of the leading complete blocks to `deliver`.
    pub fn deliver_messages(
        &mut self,
        limits: ReceiveLimits,
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), DropReason> {
        while self.slots.front().is_some_and(Slot::is_complete) {
            let Some(PartialBlock { header, source, .. }) = self.remove_oldest_slot() else { break };
            match &mut self.partial_batch {
                _ if header.starts_batch => self.partial_batch = Some(source),
                Some(batch) if batch.len() + source.len() <= limits.max_batch_length => batch.extend(source),
                Some(_) => {
                    self.partial_batch = None;
                    return Err(DropReason::MessageTooLong);
                }
                None => {}
            }
            if let Some(batch) = self.partial_batch.take_if(|_| header.ends_batch) {
                split_messages(&batch.into(), &mut deliver).map_err(|_| DropReason::MalformedDatagram)?;
            }
        }
        Ok(())
    }

    /// Gives up the next block, or `max_count` blocks at once if the window is empty. Returns how many it gave up.
    pub fn skip_blocks(&mut self, max_count: usize) -> usize {
        let count = if self.slots.is_empty() { max_count } else { 1 };
        self.remove_oldest_slot();
        self.next_sequence = self.next_sequence.wrapping_add(count as u16 - 1);
        self.partial_batch = None;
        count
    }

    fn remove_oldest_slot(&mut self) -> Option<PartialBlock> {
        self.next_sequence = self.next_sequence.wrapping_add(1);
        self.slots.pop_front()?.block.inspect(|block| self.buffered_length -= block.get_length())
    }

    /// Returns when the next block has been missing for `deadline`. One that delays no other block may still be in its
    /// first burst, and gets `burst_allowance` more.
    pub fn get_skip_time(&self, deadline: Duration, burst_allowance: Duration) -> Option<Instant> {
        let timeout = if self.slots.len() > 1 { deadline } else { deadline + burst_allowance };
        self.slots.front().map(|slot| slot.wait_start + timeout)
    }

    pub fn get_request_time(&self) -> Option<Instant> {
        self.slots.iter().filter(|slot| !slot.is_complete()).map(|slot| slot.next_request).min()
    }

    /// Appends the requests that are due.
    pub fn take_requests(
        &mut self,
        now: Instant,
        flow: Flow,
        rtt: Duration,
        backoff: Backoff,
        requests: &mut Vec<RepairRequest>,
    ) {
        let due_slots =
            self.slots.iter_mut().enumerate().filter(|(_, slot)| !slot.is_complete() && slot.next_request <= now);
        for (offset, slot) in due_slots.take(MAX_REQUEST_COUNT - requests.len()) {
            if slot.remaining_copy_count == 0 {
                slot.round = slot.round % u8::MAX + 1;
                slot.remaining_copy_count = REQUEST_COPY_COUNT.saturating_sub(backoff as u8).max(1);
            }
            slot.remaining_copy_count -= 1;
            slot.next_request = now
                + if slot.remaining_copy_count > 0 {
                    REQUEST_COPY_INTERVAL
                } else {
                    rtt + backoff.get_delay() / 2 + ROUND_MARGIN - REQUEST_COPY_INTERVAL
                };
            requests.push(RepairRequest {
                flow,
                block: self.next_sequence.wrapping_add(offset as u16),
                missing_count: slot.block.as_ref().map_or(0, |block| block.get_missing_count() as u8),
                round: slot.round,
            });
        }
    }
}
