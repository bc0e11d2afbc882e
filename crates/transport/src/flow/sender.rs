//! The sending half of a flow: which symbols of which blocks are due.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::Instant;
use bytes::Bytes;

use super::WINDOW_BLOCK_COUNT;
use super::block::{Batch, Block, MAX_BATCH_MESSAGE_COUNT};
use super::redundancy::get_symbol_count;
use crate::Backoff;
use crate::packet::{DATA_OVERHEAD, RepairRequest, SYMBOL_HEADER_LENGTH, SymbolHeader};
use crate::path::Path;

/// The accepted probability that the answer to a repair request does not complete the block.
const REPAIR_FAILURE_TARGET: f64 = 0.045;
/// After this many answers for one block, further ones are `LATE_REPAIR_INTERVAL` apart. The peer controls the
/// estimates of round trip and rate, so they do not limit what its requests cost.
const MAX_PROMPT_ANSWER_COUNT: u8 = 6;
const LATE_REPAIR_INTERVAL: Duration = Duration::from_millis(250);
/// Queued messages are joined into batches of up to this length.
const MAX_JOINED_LENGTH: usize = 40_000;
/// No more messages are encoded while this much is unacknowledged, which the peer's buffers can hold.
const MAX_OUTSTANDING_LENGTH: usize = 1_500_000;
/// Added to the round trip before an unacknowledged block is probed. It covers the receiver's acknowledgement delay.
const PROBE_MARGIN: Duration = Duration::from_millis(30);

/// When a reliable message is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// At once, with redundancy.
    Immediate,
    /// One copy with each media batch until it is acknowledged, which saves the sends of its own.
    Deferred,
}

struct SentBlock {
    block: Arc<Block>,
    /// Symbols `sent_count..planned_count` of the sending order are due.
    sent_count: usize,
    planned_count: usize,
    last_sent: Instant,
    queued: Instant,
    first_burst_end: Option<Instant>,
    answered_round: u8,
    answer_count: u8,
}

impl SentBlock {
    fn get_datagram_length(&self) -> usize {
        DATA_OVERHEAD + SYMBOL_HEADER_LENGTH + self.block.symbol_length()
    }

    fn get_repair_start(&self, burst_allowance: Duration) -> Instant {
        let latest_start = self.queued + burst_allowance;
        self.first_burst_end.map_or(latest_start, |end| end.min(latest_start))
    }

    fn get_due_length(&self) -> usize {
        (self.planned_count - self.sent_count) * self.get_datagram_length()
    }
}

#[derive(Default)]
pub struct FlowSender {
    messages: VecDeque<Bytes>,
    message_length: usize,
    /// Blocks that are neither acknowledged nor expired, from `oldest_sequence` on.
    blocks: VecDeque<SentBlock>,
    /// The bytes of their source symbols.
    block_length: usize,
    oldest_sequence: u16,
    has_sent: bool,
    /// The bytes of all due datagrams.
    due_length: usize,
    /// Whether any unacknowledged message is [`Urgency::Immediate`].
    is_urgent: bool,
    last_sent: Instant,
    /// Probes since the last acknowledgement.
    probe_count: u32,
}

impl FlowSender {
    pub fn push_message(&mut self, now: Instant, message: Bytes, urgency: Urgency) {
        if self.is_idle() {
            self.last_sent = now;
        }
        self.is_urgent |= urgency == Urgency::Immediate;
        self.message_length += message.len();
        self.messages.push_back(message);
    }

    pub fn push_batch(&mut self, now: Instant, batch: &Batch, loss: f64, failure_target: f64) {
        for block in &batch.0 {
            let block = SentBlock {
                block: Arc::clone(block),
                sent_count: 0,
                planned_count: get_symbol_count(block.source_count(), loss, failure_target),
                last_sent: Instant::ZERO,
                queued: now,
                first_burst_end: None,
                answered_round: 0,
                answer_count: 0,
            };
            self.due_length += block.get_due_length();
            self.block_length += block.block.get_length();
            self.blocks.push_back(block);
        }
    }

    /// Turns queued messages into blocks while the window has room.
    pub fn encode_messages(&mut self, now: Instant, loss: f64, failure_target: f64) {
        while self.can_encode() {
            // The first message stands alone, so that it fits the receiver's limit for unauthorized links.
            let max_length = if std::mem::replace(&mut self.has_sent, true) { MAX_JOINED_LENGTH } else { 0 };
            let mut length = 0;
            let is_within_limit = |message: &&Bytes| {
                length += message.len() + 1;
                length <= max_length
            };
            let message_count =
                self.messages.iter().take(MAX_BATCH_MESSAGE_COUNT).take_while(is_within_limit).count().max(1);
            let batch = Batch::new(self.messages.range(..message_count));
            self.message_length -= self.messages.drain(..message_count).map(|message| message.len()).sum::<usize>();
            self.push_batch(now, &batch, loss, if self.is_urgent { failure_target } else { 1.0 });
        }
    }

    fn can_encode(&self) -> bool {
        !self.messages.is_empty()
            && self.blocks.len() < WINDOW_BLOCK_COUNT
            && self.block_length < MAX_OUTSTANDING_LENGTH
            && self.due_length < 4 * MAX_JOINED_LENGTH
    }

    pub fn is_idle(&self) -> bool {
        self.messages.is_empty() && self.blocks.is_empty()
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn last_sent(&self) -> Instant {
        self.last_sent
    }

    pub fn oldest_sequence(&self) -> u16 {
        self.oldest_sequence
    }

    /// Returns the bytes that wait to be sent.
    pub fn get_queued_length(&self) -> usize {
        self.message_length + self.due_length
    }

    /// Returns the bytes of the messages that are not acknowledged, sent or not.
    pub fn get_unacknowledged_length(&self) -> usize {
        self.message_length + self.block_length
    }

    /// Returns the bytes that only the pacer holds back.
    pub fn get_sendable_length(&self) -> usize {
        let blocked_length: usize = self.blocks.iter().skip(WINDOW_BLOCK_COUNT).map(SentBlock::get_due_length).sum();
        self.due_length - blocked_length + if self.can_encode() { self.message_length.max(1) } else { 0 }
    }

    pub fn handle_acknowledgement(&mut self, next_sequence: u16) {
        let acknowledged_count = usize::from(next_sequence.wrapping_sub(self.oldest_sequence));
        if (1..=self.blocks.len()).contains(&acknowledged_count) {
            (0..acknowledged_count).for_each(|_| self.remove_oldest_block());
            self.probe_count = 0;
            self.is_urgent &= !self.is_idle();
        }
    }

    /// Forgets the blocks whose first burst ended more than `repair_duration` ago. It counts as ended
    /// `burst_allowance` after the block was queued.
    pub fn expire_blocks(&mut self, now: Instant, repair_duration: Duration, burst_allowance: Duration) {
        while self.blocks.front().is_some_and(|block| block.get_repair_start(burst_allowance) + repair_duration < now) {
            self.remove_oldest_block();
        }
    }

    fn remove_oldest_block(&mut self) {
        if let Some(block) = self.blocks.pop_front() {
            self.due_length -= block.get_due_length();
            self.block_length -= block.block.get_length();
            self.oldest_sequence = self.oldest_sequence.wrapping_add(1);
        }
    }

    /// Plans more symbols for `request`. Returns false if the block is no longer held.
    pub fn handle_request(&mut self, now: Instant, request: &RepairRequest, rtt: Duration, loss: f64) -> bool {
        let Some(block) = self.blocks.get_mut(usize::from(request.block.wrapping_sub(self.oldest_sequence))) else {
            return false;
        };
        let min_interval =
            if block.answer_count < MAX_PROMPT_ANSWER_COUNT { Duration::ZERO } else { LATE_REPAIR_INTERVAL };
        // A request that crossed the block's last symbols on the wire overstates what is missing.
        let is_current = block.sent_count == block.planned_count && now - block.last_sent >= min_interval.max(rtt / 2);
        if is_current && request.round != block.answered_round {
            (block.answered_round, block.answer_count) = (request.round, block.answer_count.saturating_add(1));
            let source_count = block.block.source_count();
            let missing_count = match usize::from(request.missing_count) {
                0 => source_count,
                missing_count => missing_count.min(source_count),
            };
            block.planned_count += get_symbol_count(missing_count, loss, REPAIR_FAILURE_TARGET);
            self.due_length += block.get_due_length();
        }
        true
    }

    /// Returns when a reliable flow sends a probe, which makes the receiver report what it lacks.
    pub fn get_probe_time(&self, rtt: Duration) -> Option<Instant> {
        let factor = 1 + self.probe_count / 8;
        (!self.blocks.is_empty() && self.get_sendable_length() == 0)
            .then(|| self.last_sent + (rtt + PROBE_MARGIN) * factor)
    }

    /// Plans one more symbol of the newest block, or two if the flow is urgent and has no `backoff`.
    pub fn plan_probe(&mut self, backoff: Backoff) {
        let newest_index = self.blocks.len().min(WINDOW_BLOCK_COUNT).saturating_sub(1);
        if let Some(block) = self.blocks.get_mut(newest_index) {
            let symbol_count = 1 + usize::from(self.is_urgent && !backoff.is_active());
            block.planned_count += symbol_count;
            self.due_length += symbol_count * block.get_datagram_length();
            self.probe_count += 1;
        }
    }

    /// Passes due symbols to `send`, oldest block first, with whether each ends its burst.
    ///
    /// It stops after `max_length` bytes and, if `is_paced`, when `path` has no tokens.
    pub fn send_symbols(
        &mut self,
        now: Instant,
        path: &mut Path,
        is_paced: bool,
        max_length: usize,
        mut send: impl FnMut(SymbolHeader, &[u8], bool),
    ) {
        let final_due_length = self.due_length.saturating_sub(max_length);
        for (offset, block) in self.blocks.iter_mut().take(WINDOW_BLOCK_COUNT).enumerate() {
            if self.due_length <= final_due_length {
                break;
            }
            if block.sent_count == block.planned_count {
                continue;
            }
            let length = block.get_datagram_length();
            let allowed_count = if is_paced { path.get_allowed_count(length) } else { usize::MAX };
            let count = (block.planned_count - block.sent_count).min(allowed_count);
            if count == 0 {
                break;
            }
            let sequence = self.oldest_sequence.wrapping_add(offset as u16);
            block.block.visit_symbols(
                sequence,
                block.sent_count..block.sent_count + count,
                |position, header, symbol| {
                    send(header, symbol, position + 1 == block.planned_count);
                },
            );
            block.sent_count += count;
            block.last_sent = now;
            if block.sent_count == block.planned_count {
                block.first_burst_end.get_or_insert(now);
            }

            path.consume_tokens(count * length);
            self.due_length -= count * length;
            self.last_sent = now;
        }
    }
}
