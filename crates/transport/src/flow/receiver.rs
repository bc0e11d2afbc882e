//! The receiving half of a flow: decodes blocks, releases messages in order, and asks for what is missing.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_erasure::{MAX_REPAIR_COUNT, MAX_SOURCE_COUNT, reconstruct};
use blindrelay_proto::Instant;
use bytes::Bytes;

use super::block::split_messages;
use super::{Flow, WINDOW_BLOCK_COUNT};
use crate::packet::{Feedback, MAX_REQUEST_COUNT, RepairRequest, SymbolHeader};
use crate::{DropReason, MAX_MESSAGE_LENGTH};

/// A request may be lost too, so each round begins with several copies.
const REQUEST_COPY_COUNT: u8 = 3;
const REQUEST_COPY_INTERVAL: Duration = Duration::from_millis(12);
/// Further copies follow at this interval, which matters on a long round trip.
const LATE_COPY_INTERVAL: Duration = Duration::from_millis(70);
/// Added to the round trip before a new round of requests.
const ROUND_MARGIN: Duration = Duration::from_millis(25);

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

/// When requests become due after the arrival of a symbol.
#[derive(Clone, Copy)]
pub struct RequestTiming {
    /// For the rest of the symbol's block.
    pub block: Instant,
    /// For earlier blocks that the symbol reveals as incomplete.
    pub gap: Instant,
    /// Whether the sender's pacer holds more symbols back.
    pub is_paced: bool,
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
    /// When the answer to the current round of requests is overdue.
    round_end: Instant,
    /// The requests of that round so far.
    copy_count: u8,
}

impl Slot {
    fn is_complete(&self) -> bool {
        self.block.as_ref().is_some_and(|block| block.missing_mask == 0)
    }

    /// Schedules the request that follows the one at `now`.
    fn schedule_request(&mut self, now: Instant, rtt: Duration, may_repeat: bool) {
        if now >= self.round_end {
            self.round_end = now + rtt + ROUND_MARGIN;
            self.copy_count = 0;
        }
        self.copy_count = self.copy_count.saturating_add(1);
        let interval = if self.copy_count < REQUEST_COPY_COUNT { REQUEST_COPY_INTERVAL } else { LATE_COPY_INTERVAL };
        self.next_request = if may_repeat { (now + interval).min(self.round_end) } else { self.round_end };
    }
}

#[derive(Default)]
pub struct FlowReceiver {
    /// The window, from `next_sequence` to the newest block that is known to exist.
    slots: VecDeque<Slot>,
    next_sequence: u16,
    buffered_length: usize,
    /// When the oldest block last got a new symbol from a pacer that held more back.
    last_paced_symbol: Instant,
    /// The delivered blocks of an unfinished batch. `None` after a skip, until the next batch starts.
    partial_batch: Option<Vec<u8>>,
}

impl FlowReceiver {
    pub fn next_sequence(&self) -> u16 {
        self.next_sequence
    }

    pub fn is_idle(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns how far `sequence` is ahead of the next block, or `None` if it is behind.
    pub fn get_offset(&self, sequence: u16) -> Option<usize> {
        usize::try_from(sequence.wrapping_sub(self.next_sequence) as i16).ok()
    }

    /// Stores `symbol`. What is still missing at the times in `timing` is requested.
    pub fn handle_symbol(
        &mut self,
        now: Instant,
        header: SymbolHeader,
        symbol: &[u8],
        timing: RequestTiming,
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
            // The sender finishes a block's first burst before it starts the next block.
            if let Some(previous) = self.slots.back_mut().filter(|slot| slot.copy_count == 0) {
                previous.next_request = previous.next_request.min(timing.gap);
            }
            let next_request = timing.gap;
            self.slots.push_back(Slot { block: None, wait_start: now, next_request, round_end: now, copy_count: 0 });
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
        slot.next_request = timing.block;
        slot.round_end = now;
        slot.copy_count = 0;
        let missing_count = block.get_missing_count();
        block.insert_symbol(header.index, symbol)?;
        let is_new = block.get_missing_count() < missing_count;
        if is_new && is_newest {
            slot.wait_start = now;
        }
        if is_new && offset == 0 && timing.is_paced {
            self.last_paced_symbol = now;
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

    /// Skips the next block, or `max_count` blocks at once if the window is empty. Returns how many it skipped.
    pub fn skip_blocks(&mut self, max_count: usize) -> usize {
        let count = if self.slots.is_empty() { max_count } else { 1 };
        self.remove_oldest_slot();
        self.next_sequence = self.next_sequence.wrapping_add(count as u16 - 1);
        self.partial_batch = None;
        count
    }

    /// Drops what has arrived of the blocks before `sequence`, so that a skip delivers none of them.
    pub fn discard_blocks_before(&mut self, sequence: u16) {
        let count = self.get_offset(sequence).unwrap_or(0);
        for block in self.slots.iter_mut().take(count).filter_map(|slot| slot.block.take()) {
            self.buffered_length -= block.get_length();
        }
    }

    fn remove_oldest_slot(&mut self) -> Option<PartialBlock> {
        self.next_sequence = self.next_sequence.wrapping_add(1);
        self.slots.pop_front()?.block.inspect(|block| self.buffered_length -= block.get_length())
    }

    /// Returns when the next block has been missing for `deadline`. It gets up to `burst_allowance` more while a pacer
    /// may be holding it back: while it delays no other block, or the pacer keeps releasing symbols of the oldest.
    pub fn get_skip_time(&self, deadline: Duration, burst_allowance: Duration) -> Option<Instant> {
        let wait_start = self.slots.front()?.wait_start;
        let progress_time = if self.slots.len() > 1 { self.last_paced_symbol } else { Instant::MAX };
        Some(progress_time.clamp(wait_start, wait_start + burst_allowance) + deadline)
    }

    pub fn get_request_time(&self) -> Option<Instant> {
        self.slots.iter().filter(|slot| !slot.is_complete()).map(|slot| slot.next_request).min()
    }

    /// Adds the requests that are due or unanswered to `feedback`. The sender ignores those that crossed its answer.
    /// Without `may_repeat`, a round has one request.
    pub fn take_requests(
        &mut self,
        now: Instant,
        flow: Flow,
        rtt: Duration,
        may_repeat: bool,
        feedback: &mut Feedback,
    ) {
        let is_requested = |slot: &Slot| !slot.is_complete() && (slot.next_request <= now || slot.copy_count > 0);
        let slots = self.slots.iter_mut().enumerate().filter(|(_, slot)| is_requested(slot));
        for (offset, slot) in slots.take(MAX_REQUEST_COUNT - feedback.requests.len()) {
            if slot.next_request <= now {
                slot.schedule_request(now, rtt, may_repeat);
            }
            feedback.requests.push(RepairRequest {
                flow,
                block: self.next_sequence.wrapping_add(offset as u16),
                missing_count: slot.block.as_ref().map_or(0, |block| block.get_missing_count() as u8),
            });
        }
    }
}
