//! Batches of messages, cut into blocks that any number of links can share.
//!
//! A batch is its messages, each after its length plus 1 as a varint, and then zeros up to a whole number of symbols.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use blindrelay_erasure::{MAX_REPAIR_COUNT, MAX_SOURCE_COUNT, encode_repair};
use blindrelay_proto::{DecodeError, codec};
use bytes::Bytes;

use crate::packet::{MAX_SYMBOL_LENGTH, SymbolHeader};

/// The most messages in a batch. Each costs its receiver an event, however short it is.
pub const MAX_BATCH_MESSAGE_COUNT: usize = 4096;

/// Source symbols of one length, with the repair symbols that any link has asked for so far.
pub struct Block {
    source: Bytes,
    symbol_length: usize,
    starts_batch: bool,
    ends_batch: bool,
    repair: Mutex<Vec<u8>>,
}

impl Block {
    pub fn symbol_length(&self) -> usize {
        self.symbol_length
    }

    pub fn get_length(&self) -> usize {
        self.source.len()
    }

    pub fn source_count(&self) -> usize {
        self.source.len() / self.symbol_length
    }

    /// Calls `visit` with each symbol at `positions` in the sending order, which repeats after the last repair symbol.
    pub fn visit_symbols(
        &self,
        sequence: u16,
        positions: Range<usize>,
        mut visit: impl FnMut(usize, SymbolHeader, &[u8]),
    ) {
        let (source_count, length) = (self.source_count(), self.symbol_length);
        // Repair symbols stay in memory, so their number is proportional to the block.
        let repair_count = MAX_REPAIR_COUNT.min(4 * source_count + 8);
        let mut repair = self.repair.lock().unwrap_or_else(PoisonError::into_inner);
        for position in positions {
            // A single source symbol is simply repeated.
            let index = if source_count == 1 { 0 } else { position % (source_count + repair_count) };
            let symbol = match index.checked_sub(source_count) {
                None => &self.source[index * length..][..length],
                Some(repair_index) => {
                    for missing_index in repair.len() / length..=repair_index {
                        repair.resize((missing_index + 1) * length, 0);
                        encode_repair(&self.source, missing_index as u8, &mut repair[missing_index * length..]);
                    }
                    &repair[repair_index * length..][..length]
                }
            };
            let header = SymbolHeader {
                block: sequence,
                source_count: source_count as u8,
                starts_batch: self.starts_batch,
                ends_batch: self.ends_batch,
                index: index as u8,
            };
            visit(position, header, symbol);
        }
    }
}

/// The blocks of some messages. All their symbols have one length, so they fit one segmented send.
#[derive(Clone)]
pub struct Batch(pub(super) Vec<Arc<Block>>);

impl Batch {
    /// Cuts `messages` into blocks.
    pub fn new<'a>(messages: impl Iterator<Item = &'a Bytes> + Clone) -> Self {
        let capacity: usize = messages.clone().map(|message| message.len() + 5).sum();
        let mut contents = Vec::with_capacity(capacity + capacity / MAX_SYMBOL_LENGTH + 1);
        for message in messages {
            contents.extend(codec::encode(&(message.len() + 1)));
            contents.extend_from_slice(message);
        }
        let symbol_count = contents.len().div_ceil(MAX_SYMBOL_LENGTH);
        let symbol_length = contents.len().div_ceil(symbol_count.max(1));
        contents.resize(symbol_count * symbol_length, 0);
        let contents = Bytes::from(contents);
        let block_count = symbol_count.div_ceil(MAX_SOURCE_COUNT);
        let get_offset = |block_index: usize| symbol_count * block_index / block_count * symbol_length;
        let create_block = |block_index| Block {
            source: contents.slice(get_offset(block_index)..get_offset(block_index + 1)),
            symbol_length,
            starts_batch: block_index == 0,
            ends_batch: block_index + 1 == block_count,
            repair: Mutex::default(),
        };
        Self((0..block_count).map(create_block).map(Arc::new).collect())
    }
}

/// Calls `deliver` with each message in the `contents` of a batch.
pub fn split_messages(contents: &Bytes, mut deliver: impl FnMut(Bytes)) -> Result<(), DecodeError> {
    let mut remainder = &contents[..];
    let mut allowed_count = MAX_BATCH_MESSAGE_COUNT;
    while remainder.first().is_some_and(|byte| *byte != 0) {
        allowed_count = allowed_count.checked_sub(1).ok_or(DecodeError)?;
        let (prefix, after_prefix): (usize, _) = codec::decode_prefix(remainder)?;
        let message;
        (message, remainder) =
            after_prefix.split_at_checked(prefix.checked_sub(1).ok_or(DecodeError)?).ok_or(DecodeError)?;
        deliver(contents.slice_ref(message));
    }
    Ok(())
}
