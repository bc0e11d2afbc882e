//! Repair per block: by retransmission of the lost symbols, or by the product's erasure code.

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_erasure::{MAX_REPAIR_COUNT, encode_repair, reconstruct};
use blindrelay_net::LinkProfile;

use crate::hop::{BURST_TIMEOUT_MS, RequestPolicy, RequestTimer, Scheme, get_symbol_count};
use crate::traffic::Block;

#[derive(Clone)]
pub struct Symbol {
    block_index: usize,
    /// Source symbols come first, then repair symbols.
    index: usize,
    ends_burst: bool,
    payload: Vec<u8>,
}

pub struct Request {
    block_index: usize,
    round: u32,
    received_count: usize,
    /// Only retransmission reads it.
    received_mask: u64,
}

#[derive(Default)]
struct SentBlock {
    is_available: bool,
    sent_indexes: BTreeSet<usize>,
    answered_round: u32,
    /// What the receiver is expected to hold, if it asked before a forwarding relay had decoded the block.
    pending_received_count: Option<usize>,
}

#[derive(Default)]
struct PartialBlock {
    symbols: BTreeMap<usize, Vec<u8>>,
    round: u32,
    timer: RequestTimer,
}

pub struct BlockScheme<'a> {
    blocks: &'a [Block],
    /// The accepted probability that a first burst does not decode. `None` selects retransmission.
    failure_target: Option<f64>,
    policy: RequestPolicy,
    link: LinkProfile,
    sent_blocks: Vec<SentBlock>,
    partial_blocks: BTreeMap<usize, PartialBlock>,
    known_block_count: usize,
    /// Symbols that were new to the receiver, for a relay that forwards them at once.
    pub new_symbols: Option<Vec<Symbol>>,
}

impl<'a> BlockScheme<'a> {
    pub fn new(blocks: &'a [Block], failure_target: Option<f64>, policy: RequestPolicy, link: LinkProfile) -> Self {
        Self {
            blocks,
            failure_target,
            policy,
            link,
            sent_blocks: blocks.iter().map(|_| SentBlock::default()).collect(),
            partial_blocks: BTreeMap::new(),
            known_block_count: 0,
            new_symbols: None,
        }
    }

    /// Passes on a symbol of a block that this sender has not decoded yet.
    pub fn forward_symbol(&mut self, symbol: Symbol, output: &mut Vec<Symbol>) {
        let sent = &mut self.sent_blocks[symbol.block_index];
        sent.sent_indexes.insert(symbol.index);
        if let Some(received_count) = &mut sent.pending_received_count {
            *received_count += 1;
        }
        output.push(Symbol { ends_burst: false, ..symbol });
    }

    fn send_burst(&self, block_index: usize, indexes: &[usize], output: &mut Vec<Symbol>) {
        let block = &self.blocks[block_index];
        for (position, &index) in indexes.iter().enumerate() {
            let mut payload = vec![0; block.symbol_length];
            match index.checked_sub(block.get_source_count()) {
                None => payload.copy_from_slice(&block.source[index * block.symbol_length..][..block.symbol_length]),
                Some(repair_index) => encode_repair(&block.source, repair_index as u8, &mut payload),
            }
            output.push(Symbol { block_index, index, ends_burst: position + 1 == indexes.len(), payload });
        }
    }

    fn send_unsent_symbols(&mut self, block_index: usize, count: usize, output: &mut Vec<Symbol>) {
        let index_count = self.blocks[block_index].get_source_count() + MAX_REPAIR_COUNT;
        let sent_indexes = &mut self.sent_blocks[block_index].sent_indexes;
        if sent_indexes.len() + count > index_count {
            sent_indexes.clear();
        }
        let indexes: Vec<_> = (0..index_count).filter(|&index| sent_indexes.insert(index)).take(count).collect();
        self.send_burst(block_index, &indexes, output);
    }

    fn get_reply_count(&self, missing_count: usize) -> usize {
        get_symbol_count(missing_count.max(1), &self.link, self.policy.reply_failure_target)
    }
}

fn decode_block(symbols: BTreeMap<usize, Vec<u8>>, source_count: usize, symbol_length: usize) -> Vec<u8> {
    let mut source = vec![0; source_count * symbol_length];
    let (mut missing_mask, mut repair_indexes, mut repair_symbols) = ((1 << source_count) - 1, Vec::new(), Vec::new());
    for (index, payload) in symbols {
        if index < source_count {
            source[index * symbol_length..][..symbol_length].copy_from_slice(&payload);
            missing_mask ^= 1 << index;
        } else {
            repair_indexes.push((index - source_count) as u8);
            repair_symbols.extend(payload);
        }
    }
    reconstruct(&mut source, symbol_length, missing_mask, &repair_indexes, &mut repair_symbols)
        .expect("symbols holds source_count distinct symbols");
    source
}

impl Scheme for BlockScheme<'_> {
    type Datagram = Symbol;
    type Request = Request;

    fn get_payload_length(symbol: &Symbol) -> usize {
        symbol.payload.len()
    }

    fn send_block(&mut self, _now_ms: u32, block_index: usize, output: &mut Vec<Symbol>) {
        let source_count = self.blocks[block_index].get_source_count();
        self.sent_blocks[block_index].is_available = true;
        let sent = &self.sent_blocks[block_index];
        let count = match (self.failure_target, sent.pending_received_count) {
            (None, _) => source_count,
            (Some(_), Some(received_count)) => self.get_reply_count(source_count.saturating_sub(received_count)),
            (Some(target), None) => get_symbol_count(source_count, &self.link, target) - sent.sent_indexes.len(),
        };
        self.send_unsent_symbols(block_index, count, output);
    }

    fn handle_request(&mut self, request: Request, output: &mut Vec<Symbol>) {
        let source_count = self.blocks[request.block_index].get_source_count();
        let sent = &mut self.sent_blocks[request.block_index];
        if request.round <= sent.answered_round {
            return;
        }
        sent.answered_round = request.round;
        if !sent.is_available {
            sent.pending_received_count = Some(request.received_count);
        } else if self.failure_target.is_some() {
            let count = self.get_reply_count(source_count - request.received_count);
            self.send_unsent_symbols(request.block_index, count, output);
        } else {
            let missing: Vec<_> = (0..source_count).filter(|index| request.received_mask >> index & 1 == 0).collect();
            self.send_burst(request.block_index, &missing.repeat(self.get_reply_count(1)), output);
        }
    }

    fn handle_datagram(&mut self, now_ms: u32, symbol: Symbol, decoded_indexes: &mut Vec<usize>) {
        let block_index = symbol.block_index;
        while self.known_block_count <= block_index {
            self.partial_blocks.insert(self.known_block_count, PartialBlock::default());
            self.known_block_count += 1;
        }
        let Some(partial) = self.partial_blocks.get_mut(&block_index) else { return };
        let due_ms = now_ms + if symbol.ends_burst { 0 } else { BURST_TIMEOUT_MS };
        partial.timer = RequestTimer { due_ms, sent_count: 0 };
        if let Some(new_symbols) = &mut self.new_symbols {
            new_symbols.push(symbol.clone());
        }
        partial.symbols.insert(symbol.index, symbol.payload);
        let block = &self.blocks[block_index];
        if partial.symbols.len() == block.get_source_count() {
            let source =
                decode_block(std::mem::take(&mut partial.symbols), block.get_source_count(), block.symbol_length);
            assert!(source == block.source, "block {block_index} decoded to other bytes than were sent");
            self.partial_blocks.remove(&block_index);
            decoded_indexes.push(block_index);
        }
    }

    fn take_requests(&mut self, now_ms: u32) -> Vec<Request> {
        let due_blocks = self.partial_blocks.iter_mut().filter(|(_, partial)| partial.timer.due_ms <= now_ms);
        due_blocks
            .map(|(&block_index, partial)| {
                partial.timer.sent_count %= self.policy.copy_count;
                partial.round += u32::from(partial.timer.sent_count == 0);
                partial.timer.record_copy(now_ms, &self.policy, &self.link);
                let received_mask = partial.symbols.range(..64).map(|(index, _)| 1 << index).sum();
                Request { block_index, round: partial.round, received_count: partial.symbols.len(), received_mask }
            })
            .collect()
    }
}
