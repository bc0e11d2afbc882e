//! The sending half of a flow: which symbols of which blocks are due.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use blindrelay_proto::{Instant, prefetch_value};
use bytes::Bytes;

use super::block::{Batch, BatchShape, Block, MAX_BATCH_MESSAGE_COUNT, Symbol};
use super::redundancy::get_symbol_count;
use super::{Parity, ReceiveLimits, WINDOW_BLOCK_COUNT};
use crate::packet::{BASE_DATAGRAM_LENGTH, RepairRequest, SymbolHeader};

/// The accepted probability that the first answer to a repair request does not complete the block.
const REPAIR_FAILURE_TARGET: f64 = 0.045;
const LEAN_REPAIR_FAILURE_TARGET: f64 = 0.25;
/// Each further answer has this many more symbols, because repeated failures point to runs of losses.
const ESCALATION_COUNT: usize = 2;
/// A run of losses with a mean of three outlasts this many more symbols once in a hundred times.
const MAX_SPARE_COUNT: usize = 12;
/// After this many answers for one block, further ones are `LATE_REPAIR_INTERVAL` apart. The peer controls the
/// estimates of round trip and rate, so they do not limit what its requests cost.
const MAX_PROMPT_ANSWER_COUNT: u8 = 6;
const LATE_REPAIR_INTERVAL: Duration = Duration::from_millis(250);
const MAX_FAILED_LONG_ANSWER_COUNT: u8 = 2;
/// Queued messages are joined into batches of up to this length.
const MAX_JOINED_LENGTH: usize = 36_000;
/// The same for the first batch. With its length prefixes and padding, it fits the limit of an unauthorized link.
const MAX_FIRST_JOINED_LENGTH: usize = ReceiveLimits::SMALL.max_batch_length / 2;
/// No more messages are encoded while this much is unacknowledged, which the peer's buffers can hold.
const MAX_OUTSTANDING_LENGTH: usize = 3_000_000;
/// Added to the round trip before an unacknowledged block is probed. It covers the receiver's acknowledgement delay.
const PROBE_MARGIN: Duration = Duration::from_millis(30);
/// A run of losses can outlast many datagrams, so on a lossy link an urgent flow does not wait for a round trip. It
/// repeats its oldest blocks this many times in each round trip, with a least interval, up to a total.
const REPEATS_PER_RTT: u32 = 5;
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(40);
const MAX_REPEAT_COUNT: u16 = 12;
const MAX_REPEATED_BLOCK_COUNT: usize = 3;
/// Repeats take at most this many bytes per second, and at most this share of the pacing rate.
const MAX_REPEAT_RATE: f64 = 10_000.0;
const MAX_REPEAT_SHARE: f64 = 0.25;
/// A deferred message becomes urgent after this many unanswered probes. It ends a batch, which a short queue may drop each time.
const MAX_DEFERRED_PROBE_COUNT: u16 = 2;
/// One unanswered probe is mostly loss, and more are an outage.
const MAX_UNHELD_PROBE_COUNT: u16 = 1;
/// A flow that repeats splits a longer batch, so that each repeat is short.
const MAX_UNSPLIT_LENGTH: usize = 250;
/// A viewer's link has about this many unacknowledged blocks.
const MAX_PREFETCHED_COUNT: usize = 4;

/// When a reliable message is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// At once, with redundancy.
    Immediate,
    /// One copy with each media batch until it is acknowledged, which saves the sends of its own.
    Deferred,
}

/// How many symbols answer a repair request.
pub struct RepairPolicy {
    /// The share of them that will be lost.
    pub loss: f64,
    /// Without a margin they only replace the missing symbols and their loss.
    pub has_margin: bool,
    /// Further bytes, which outlast a run of losses.
    pub spare_length: usize,
    /// The least and the most symbols beyond the missing ones.
    pub extra_counts: RangeInclusive<usize>,
}

struct SentBlock {
    block: Block,
    /// What the owner needs to make the block's batch again.
    position: u64,
    /// When the first burst or the latest answer ended.
    last_sent: Instant,
    /// When the first burst ended, or when it counts as ended if it is still held back then.
    repair_start: Instant,
    /// Symbols `sent_count..planned_count` of the sending order are due.
    sent_count: u32,
    planned_count: u32,
    answer_count: u8,
    /// Whether the peer has reported a part of the block.
    has_arrived: bool,
    /// Whether the latest planned symbols are a probe, which is too short to stand for an answer.
    is_probed: bool,
}

impl SentBlock {
    fn get_due_count(&self) -> usize {
        (self.planned_count - self.sent_count) as usize
    }

    fn get_due_length(&self) -> usize {
        self.get_due_count() * self.block.get_datagram_length()
    }
}

#[derive(Default)]
#[repr(C)]
pub struct FlowSender {
    /// Blocks that are neither acknowledged nor expired, from `oldest_sequence` on.
    blocks: VecDeque<SentBlock>,
    /// The bytes of all due datagrams.
    due_length: usize,
    /// The bytes of the source symbols of `blocks`.
    block_length: usize,
    last_sent: Instant,
    /// No block has an earlier `repair_start`. It spares most turns of a link the cache miss on `blocks`.
    earliest_repair_start: Instant,
    oldest_sequence: u16,
    /// The blocks before this offset have no due symbols.
    first_due_offset: u16,
    /// Probes since the last acknowledgement.
    probe_count: u16,
    has_sent: bool,
    /// Whether the block before `oldest_sequence` was abandoned.
    is_after_abandonment: bool,
    /// Whether any unacknowledged message is [`Urgency::Immediate`].
    is_urgent: bool,
    /// Whether messages wait for the next acknowledgement.
    holds_messages: bool,
    message_length: usize,
    messages: VecDeque<Bytes>,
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

    /// Queues the blocks of `batch`, with as many symbols as `get_count` returns for each block's source symbols.
    pub fn push_batch(
        &mut self,
        batch: &Batch,
        position: u64,
        latest_repair_start: Instant,
        mut get_count: impl FnMut(usize) -> usize,
    ) {
        self.earliest_repair_start = self.earliest_repair_start.min(latest_repair_start);
        for block in batch.iterate_blocks() {
            let block = SentBlock {
                planned_count: get_count(block.source_count()) as u32,
                block,
                position,
                last_sent: Instant::ZERO,
                repair_start: latest_repair_start,
                sent_count: 0,
                answer_count: 0,
                has_arrived: false,
                is_probed: false,
            };
            self.due_length += block.get_due_length();
            self.block_length += block.block.get_length();
            self.blocks.push_back(block);
        }
    }

    /// Sets whether the blocks of a media flow are repeated like urgent messages.
    pub fn set_urgent(&mut self, is_urgent: bool) {
        self.is_urgent = is_urgent;
    }

    /// Turns queued messages into blocks while the window has room and fewer than `max_due_length` bytes are due.
    /// The first message stands alone unless it `joins_first_messages`, which saves the peer datagrams.
    pub fn encode_messages(
        &mut self,
        loss: f64,
        failure_target: f64,
        may_repeat: bool,
        max_due_length: usize,
        joins_first_messages: bool,
    ) {
        let failure_target = if self.is_urgent { failure_target } else { 1.0 };
        while self.can_encode() && self.due_length < max_due_length {
            let max_length = match std::mem::replace(&mut self.has_sent, true) {
                true => MAX_JOINED_LENGTH,
                false if joins_first_messages => MAX_FIRST_JOINED_LENGTH,
                false => 0,
            };
            let mut length = 0;
            let is_within_limit = |message: &&Bytes| {
                length += message.len() + 1;
                length <= max_length
            };
            let message_count =
                self.messages.iter().take(MAX_BATCH_MESSAGE_COUNT).take_while(is_within_limit).count().max(1);
            let length: usize = self.messages.range(..message_count).map(Bytes::len).sum();
            let is_split = may_repeat && self.is_urgent && length > MAX_UNSPLIT_LENGTH;
            let batch =
                Batch::new(self.messages.range(..message_count), BatchShape { is_split, ..BatchShape::default() });
            self.messages.drain(..message_count);
            self.message_length -= length;
            self.push_batch(&batch, 0, Instant::ZERO, |count| get_symbol_count(count, loss, failure_target));
        }
    }

    fn can_encode(&self) -> bool {
        !self.messages.is_empty()
            && !self.holds_messages
            && self.blocks.len() < WINDOW_BLOCK_COUNT
            && self.block_length < MAX_OUTSTANDING_LENGTH
    }

    /// Starts to load the oldest and the newest blocks into the CPU cache.
    pub fn prefetch_blocks(&self) {
        self.blocks.iter().take(MAX_PREFETCHED_COUNT).chain(self.blocks.back()).for_each(prefetch_value);
    }

    pub fn is_idle(&self) -> bool {
        self.blocks.is_empty() && self.messages.is_empty()
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn has_due_symbols(&self) -> bool {
        self.due_length > 0
    }

    pub fn last_sent(&self) -> Instant {
        self.last_sent
    }

    pub fn oldest_sequence(&self) -> u16 {
        self.oldest_sequence
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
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
        if self.blocks.len() > WINDOW_BLOCK_COUNT {
            return self.blocks.range(..WINDOW_BLOCK_COUNT).map(SentBlock::get_due_length).sum();
        }
        self.due_length + if self.can_encode() { self.message_length.max(1) } else { 0 }
    }

    pub fn handle_acknowledgement(&mut self, next_sequence: u16) {
        let acknowledged_count = usize::from(next_sequence.wrapping_sub(self.oldest_sequence));
        if (1..=self.blocks.len()).contains(&acknowledged_count) {
            (0..acknowledged_count).for_each(|_| self.remove_oldest_block());
            (self.probe_count, self.holds_messages) = (0, false);
            self.is_urgent &= !self.is_idle();
        }
    }

    /// Discards the blocks whose first burst ended before `min_repair_start`. One whose repair the pacer still holds
    /// back, or has sent since then, gets up to `burst_allowance` more.
    pub fn expire_blocks(&mut self, min_repair_start: Instant, burst_allowance: Duration) {
        if self.earliest_repair_start >= min_repair_start {
            return;
        }
        let is_expired = |block: &SentBlock| {
            let is_in_repair =
                block.answer_count > 0 && (block.get_due_count() > 0 || block.last_sent >= min_repair_start);
            block.repair_start + if is_in_repair { burst_allowance } else { Duration::ZERO } < min_repair_start
        };
        while self.blocks.front().is_some_and(is_expired) {
            self.remove_oldest_block();
        }
        self.earliest_repair_start =
            self.blocks.iter().map(|block| block.repair_start).fold(Instant::MAX, Instant::min);
    }

    /// Returns the position of the oldest block.
    pub fn get_oldest_position(&self) -> Option<u64> {
        self.blocks.front().map(|block| block.position)
    }

    /// Discards all blocks, and returns the position of the oldest.
    pub fn abandon_blocks(&mut self) -> Option<u64> {
        let position = self.get_oldest_position()?;
        while !self.blocks.is_empty() {
            self.remove_oldest_block();
        }
        self.is_after_abandonment = true;
        Some(position)
    }

    pub fn is_after_abandonment(&self) -> bool {
        self.is_after_abandonment
    }

    /// Returns whether the oldest block shows that the path drops long datagrams. Nothing of it has arrived, and either
    /// its repair failed repeatedly, or its first burst ended in `silent_period`, since which no long datagram arrived.
    pub fn has_lost_long_block(&self, silent_period: Range<Instant>) -> bool {
        self.blocks.front().is_some_and(|block| {
            !block.has_arrived
                && block.block.get_datagram_length() > BASE_DATAGRAM_LENGTH
                && (block.answer_count > MAX_FAILED_LONG_ANSWER_COUNT || silent_period.contains(&block.repair_start))
        })
    }

    fn remove_oldest_block(&mut self) {
        if let Some(block) = self.blocks.pop_front() {
            self.due_length -= block.get_due_length();
            self.block_length -= block.block.get_length();
            self.oldest_sequence = self.oldest_sequence.wrapping_add(1);
            self.first_due_offset = self.first_due_offset.saturating_sub(1);
            self.is_after_abandonment = false;
        }
    }

    /// Returns whether the block of `request` is still held.
    pub fn holds_block(&self, request: &RepairRequest) -> bool {
        self.get_offset(request) < self.blocks.len()
    }

    fn get_offset(&self, request: &RepairRequest) -> usize {
        request.block.wrapping_sub(self.oldest_sequence).into()
    }

    /// Plans more symbols for `request`, which knows of everything that was sent until `covered_time`, if
    /// `is_affordable` accepts their bytes.
    pub fn handle_request(
        &mut self,
        now: Instant,
        request: &RepairRequest,
        covered_time: Instant,
        policy: &RepairPolicy,
        is_affordable: impl FnOnce(usize) -> bool,
    ) {
        let offset = self.get_offset(request);
        let Some(block) = self.blocks.get_mut(offset).filter(|_| offset < WINDOW_BLOCK_COUNT) else { return };
        block.has_arrived |= request.missing_count > 0;
        let is_too_frequent =
            block.answer_count >= MAX_PROMPT_ANSWER_COUNT && now < block.last_sent + LATE_REPAIR_INTERVAL;
        // A request that crossed the block's last symbols on the wire overstates what is missing.
        if (block.get_due_count() > 0 && !block.is_probed) || covered_time < block.last_sent || is_too_frequent {
            return;
        }
        let source_count = block.block.source_count();
        let missing_count = match usize::from(request.missing_count) {
            0 => source_count,
            missing_count => missing_count.min(source_count),
        };
        let extra_count = if block.answer_count < MAX_PROMPT_ANSWER_COUNT { block.answer_count.into() } else { 0 };
        let spare_count = (policy.spare_length / block.block.get_datagram_length()).min(MAX_SPARE_COUNT);
        let count = match policy.has_margin {
            true => {
                get_symbol_count(missing_count, policy.loss, REPAIR_FAILURE_TARGET)
                    + spare_count.max(ESCALATION_COUNT * extra_count)
            }
            false => get_symbol_count(missing_count, policy.loss, LEAN_REPAIR_FAILURE_TARGET),
        };
        let count =
            missing_count + (count - missing_count).clamp(*policy.extra_counts.start(), *policy.extra_counts.end());
        if is_affordable(count * block.block.get_datagram_length()) {
            block.answer_count = block.answer_count.saturating_add(1);
            block.is_probed = false;
            self.plan_symbols(offset, count);
        }
    }

    /// Returns the parity of the unacknowledged batches of one symbol in `mask`, whose lowest bit is the newest block.
    pub fn encode_parity(&self, mask: u8) -> Option<Parity> {
        let newest_sequence = self.oldest_sequence.wrapping_add(self.blocks.len().checked_sub(1)? as u16);
        let get_block = |sequence: u16| self.blocks.get(sequence.wrapping_sub(self.oldest_sequence).into());
        Parity::encode(newest_sequence, mask, |sequence| get_block(sequence)?.block.get_only_symbol())
    }

    fn plan_symbols(&mut self, offset: usize, count: usize) {
        let block = &mut self.blocks[offset];
        block.planned_count += count as u32;
        self.due_length += count * block.block.get_datagram_length();
        self.first_due_offset = self.first_due_offset.min(offset as u16);
    }

    fn is_repeating(&self, may_repeat: bool) -> bool {
        may_repeat && self.is_urgent && self.probe_count < MAX_REPEAT_COUNT
    }

    /// Returns when a reliable flow sends a probe, which completes a block or makes the receiver report what it lacks.
    pub fn get_probe_time(&self, rtt: Duration, may_repeat: bool, pacing_rate: f64) -> Option<Instant> {
        if self.blocks.is_empty() || self.get_sendable_length() > 0 {
            return None;
        }
        if !self.is_repeating(may_repeat) {
            return Some(self.last_sent + (rtt + PROBE_MARGIN) * (1 + u32::from(self.probe_count) / 8));
        }
        let offsets = self.iterate_probed_offsets(may_repeat);
        let length: usize = offsets.map(|offset| 2 * self.blocks[offset].block.get_datagram_length()).sum();
        let repeat_rate = MAX_REPEAT_RATE.min(pacing_rate * MAX_REPEAT_SHARE);
        let rate_interval = Duration::from_millis((length as f64 * 1000.0 / repeat_rate) as u64);
        let interval = MIN_REPEAT_INTERVAL.max(rtt / REPEATS_PER_RTT).max(rate_interval);
        Some(self.last_sent + interval.min(rtt + PROBE_MARGIN))
    }

    /// A probe covers the newest block, and a repeat also the oldest.
    fn iterate_probed_offsets(&self, may_repeat: bool) -> impl Iterator<Item = usize> + use<> {
        let newest_offset = self.blocks.len().min(WINDOW_BLOCK_COUNT).checked_sub(1);
        let repeated_count = if self.is_repeating(may_repeat) { MAX_REPEATED_BLOCK_COUNT - 1 } else { 0 };
        (0..repeated_count.min(newest_offset.unwrap_or(0))).chain(newest_offset)
    }

    /// Plans one more symbol of each probed block, or two if the flow is urgent.
    pub fn plan_probe(&mut self, may_repeat: bool) {
        self.is_urgent |= self.probe_count >= MAX_DEFERRED_PROBE_COUNT;
        for offset in self.iterate_probed_offsets(may_repeat) {
            self.blocks[offset].is_probed = true;
            self.plan_symbols(offset, 1 + usize::from(self.is_urgent));
        }
        self.probe_count = self.probe_count.saturating_add(1);
    }

    /// Plans `count` more symbols of the newest block, unless the peer has reported any of it or symbols are due.
    pub fn plan_tail_probe(&mut self, count: usize) {
        if let Some(offset) = self.iterate_probed_offsets(false).next()
            && !self.blocks[offset].has_arrived
            && !self.has_due_symbols()
        {
            self.blocks[offset].is_probed = true;
            self.plan_symbols(offset, count);
        }
    }

    /// Keeps further messages until an acknowledgement arrives, if `MAX_UNHELD_PROBE_COUNT` probes have had none. They
    /// then form one batch, whereas a block for each would need its own request and answer.
    pub fn hold_messages_if_unanswered(&mut self) {
        self.holds_messages = self.probe_count > MAX_UNHELD_PROBE_COUNT;
    }

    /// Returns the count and the bytes of the first due datagrams that fit `max_length`.
    pub fn measure_symbols(&self, max_length: usize) -> (usize, usize) {
        let mut count = 0;
        let mut length = 0;
        for block in self.blocks.range(self.first_due_offset.into()..self.blocks.len().min(WINDOW_BLOCK_COUNT)) {
            if length + block.get_due_length() > max_length {
                let datagram_length = block.block.get_datagram_length();
                let fitting_count = (max_length - length) / datagram_length;
                return (count + fitting_count, length + fitting_count * datagram_length);
            }
            count += block.get_due_count();
            length += block.get_due_length();
        }
        (count, length)
    }

    /// Passes the first `count` due symbols to `send`, oldest block first, with whether each is its block's last.
    pub fn send_symbols(
        &mut self,
        now: Instant,
        mut count: usize,
        mut send: impl FnMut(SymbolHeader, &Symbol<'_>, bool),
    ) {
        while count > 0
            && let Some(block) = self.blocks.get_mut(self.first_due_offset.into())
        {
            let (start, end) = (block.sent_count as usize, block.planned_count as usize);
            let sent_count = count.min(end - start);
            if sent_count > 0 {
                let sequence = self.oldest_sequence.wrapping_add(self.first_due_offset);
                block.block.visit_symbols(sequence, start..start + sent_count, |position, header, symbol| {
                    send(header, symbol, position + 1 == end);
                });
                block.sent_count += sent_count as u32;
                if !block.is_probed {
                    block.last_sent = now;
                }
                self.due_length -= sent_count * block.block.get_datagram_length();
                self.last_sent = now;
                count -= sent_count;
            }
            if block.get_due_count() == 0 {
                block.repair_start = block.repair_start.min(block.last_sent);
                self.earliest_repair_start = self.earliest_repair_start.min(block.repair_start);
                self.first_due_offset += 1;
            }
        }
    }
}
