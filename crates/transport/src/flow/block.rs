//! Batches of messages, cut into blocks that any number of links can share.
//!
//! A batch is its messages, each after its length plus 1 as a varint, and then zeros up to a whole number of symbols.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use blindrelay_erasure::{MAX_REPAIR_COUNT, MAX_SOURCE_COUNT, encode_repair};
use blindrelay_proto::{DecodeError, codec};
use bytes::Bytes;
use smallvec::SmallVec;

use crate::packet::{BASE_DATAGRAM_LENGTH, LONG_DATAGRAM_LENGTH, SYMBOL_OVERHEAD, SymbolHeader};

/// The most messages in a batch. Each costs its receiver an event, however short it is.
pub const MAX_BATCH_MESSAGE_COUNT: usize = 4096;
const MAX_VARINT_LENGTH: usize = 10;
/// The least symbols of a batch that [`BatchShape::is_split`].
const MIN_SPLIT_COUNT: usize = 4;

/// How a batch is cut into symbols. There are few shapes, so that links still share batches and repair symbols.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchShape {
    /// Whether datagrams may exceed the length that every path carries.
    pub(crate) has_long_datagrams: bool,
    /// Whether even a short batch has several symbols, so that a run of lost packets lasts less long.
    pub(crate) is_split: bool,
}

impl BatchShape {
    pub(crate) fn get_max_datagram_length(self) -> usize {
        if self.has_long_datagrams { LONG_DATAGRAM_LENGTH } else { BASE_DATAGRAM_LENGTH }
    }

    /// Returns the simplest shape that cuts a batch of at least `length` bytes as this one does.
    pub fn simplify(self, length: usize) -> Self {
        Self { is_split: self.is_split && length < MIN_SPLIT_COUNT * self.get_max_datagram_length(), ..self }
    }
}

struct Contents {
    source: Vec<u8>,
    symbol_length: usize,
    symbol_count: usize,
    block_count: usize,
    /// For each block, the repair symbols that any link has asked for so far.
    repair: Mutex<SmallVec<[Vec<u8>; 2]>>,
}

/// The blocks of some messages. All their symbols have one length, so they fit one segmented send.
#[derive(Clone)]
pub struct Batch(Arc<Contents>);

impl Batch {
    /// Cuts `messages` into blocks.
    pub fn new<'a>(messages: impl Iterator<Item = &'a Bytes> + Clone, shape: BatchShape) -> Self {
        let max_symbol_length = shape.get_max_datagram_length() - SYMBOL_OVERHEAD;
        let capacity: usize = messages.clone().map(|message| message.len() + MAX_VARINT_LENGTH).sum();
        let mut source = Vec::with_capacity(capacity + capacity / max_symbol_length + MIN_SPLIT_COUNT);
        for message in messages {
            let mut prefix = [0; MAX_VARINT_LENGTH];
            source.extend_from_slice(codec::encode_into(&(message.len() + 1), &mut prefix).expect("a varint fits"));
            source.extend_from_slice(message);
        }
        let min_count = if shape.is_split { MIN_SPLIT_COUNT.min(source.len()) } else { 0 };
        let symbol_count = source.len().div_ceil(max_symbol_length).max(min_count);
        let symbol_length = source.len().div_ceil(symbol_count.max(1));
        source.resize(symbol_count * symbol_length, 0);
        let block_count = symbol_count.div_ceil(MAX_SOURCE_COUNT);
        let repair = Mutex::new(SmallVec::from_elem(Vec::new(), block_count));
        Self(Arc::new(Contents { source, symbol_length, symbol_count, block_count, repair }))
    }

    /// Returns the bytes of the source symbols.
    pub fn get_length(&self) -> usize {
        self.0.source.len()
    }

    pub(crate) fn get_symbol_count(&self) -> usize {
        self.0.symbol_count
    }

    pub(crate) fn get_datagram_length(&self) -> usize {
        SYMBOL_OVERHEAD + self.0.symbol_length
    }

    pub(crate) fn iterate_blocks(&self) -> impl Iterator<Item = Block> {
        let Contents { symbol_count, block_count, symbol_length, .. } = *self.0;
        let get_first_symbol = move |index: usize| symbol_count * index / block_count;
        (0..block_count).map(move |index| Block {
            batch: self.clone(),
            first_symbol: get_first_symbol(index) as u32,
            index: index as u16,
            symbol_length: symbol_length as u16,
            source_count: (get_first_symbol(index + 1) - get_first_symbol(index)) as u8,
        })
    }
}

/// Up to `MAX_SOURCE_COUNT` consecutive source symbols of a batch.
pub struct Block {
    batch: Batch,
    first_symbol: u32,
    index: u16,
    symbol_length: u16,
    source_count: u8,
}

impl Block {
    pub fn get_datagram_length(&self) -> usize {
        SYMBOL_OVERHEAD + usize::from(self.symbol_length)
    }

    pub fn get_length(&self) -> usize {
        self.source_count() * usize::from(self.symbol_length)
    }

    pub fn source_count(&self) -> usize {
        self.source_count.into()
    }

    /// Returns the block's symbol, if its batch has no other.
    pub fn get_only_symbol(&self) -> Option<&[u8]> {
        (self.batch.get_symbol_count() == 1).then_some(&self.batch.0.source)
    }

    /// Calls `visit` with each symbol at `positions` in the sending order, which repeats after the last repair symbol.
    pub fn visit_symbols(
        &self,
        sequence: u16,
        positions: Range<usize>,
        mut visit: impl FnMut(usize, SymbolHeader, &[u8]),
    ) {
        let contents = &*self.batch.0;
        let (source_count, length) = (self.source_count(), contents.symbol_length);
        let source = &contents.source[self.first_symbol as usize * length..][..source_count * length];
        // Repair symbols stay in memory, so their number is proportional to the block. A single symbol is repeated.
        let period = if source_count == 1 { 1 } else { source_count + MAX_REPAIR_COUNT.min(4 * source_count + 8) };
        let mut header = SymbolHeader {
            block: sequence,
            source_count: self.source_count,
            starts_batch: self.index == 0,
            ends_batch: usize::from(self.index) + 1 == contents.block_count,
            index: 0,
        };
        let mut repair_guard = None;
        let end = positions.end;
        for position in positions {
            let index = if position < period { position } else { position % period };
            header.index = index as u8;
            let Some(repair_index) = index.checked_sub(source_count) else {
                visit(position, header, &source[index * length..][..length]);
                continue;
            };
            let guard =
                repair_guard.get_or_insert_with(|| contents.repair.lock().unwrap_or_else(PoisonError::into_inner));
            let repair = &mut guard[usize::from(self.index)];
            let required_length = (end.min(period) - source_count) * length;
            repair.reserve(required_length.saturating_sub(repair.len()));
            while repair.len() <= repair_index * length {
                let offset = repair.len();
                repair.resize(offset + length, 0);
                encode_repair(source, (offset / length) as u8, &mut repair[offset..]);
            }
            visit(position, header, &repair[repair_index * length..][..length]);
        }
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
