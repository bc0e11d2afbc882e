//! Batches of messages, cut into blocks that any number of links can share.
//!
//! A batch is its messages, each after its length plus 1 as a varint, and then zeros up to a whole number of symbols.

use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use blindrelay_crypto::PayloadDigest;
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
/// Hashing a symbol costs as much as its digest saves on about this many links.
const MIN_SHARING_LINK_COUNT: u32 = 6;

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

/// What any link has asked for so far, of one block.
#[derive(Clone, Default)]
struct BlockCache {
    repair: Vec<u8>,
    /// Of the symbols in sending order.
    digests: Vec<PayloadDigest>,
}

/// The bytes of a symbol, and their digest if many links send them.
pub struct Symbol<'a> {
    bytes: &'a [u8],
    pub digest: Option<&'a PayloadDigest>,
}

impl Deref for Symbol<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.bytes
    }
}

struct Contents {
    source: Vec<u8>,
    symbol_length: usize,
    symbol_count: usize,
    block_count: usize,
    /// See [`Batch::record_busy_link`].
    busy_link_count: AtomicU32,
    block_caches: Mutex<SmallVec<[BlockCache; 2]>>,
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
        let block_caches = Mutex::new(SmallVec::from_elem(BlockCache::default(), block_count));
        let busy_link_count = AtomicU32::new(0);
        Self(Arc::new(Contents { source, symbol_length, symbol_count, block_count, busy_link_count, block_caches }))
    }

    /// Records that a link of a busy worker sends the batch. After a few of them its symbols have digests, which make
    /// sealing cheaper and opening dearer.
    pub(crate) fn record_busy_link(&self) {
        if self.0.busy_link_count.load(Ordering::Relaxed) < MIN_SHARING_LINK_COUNT {
            self.0.busy_link_count.fetch_add(1, Ordering::Relaxed);
        }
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
        mut visit: impl FnMut(usize, SymbolHeader, &Symbol<'_>),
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
        let mut caches = contents.block_caches.lock().unwrap_or_else(PoisonError::into_inner);
        let BlockCache { repair, digests } = &mut caches[usize::from(self.index)];
        let required_count = positions.end.min(period);
        let encoded_count = repair.len() / length;
        if source_count + encoded_count < required_count {
            repair.resize((required_count - source_count) * length, 0);
            for (repair_index, output) in repair.chunks_exact_mut(length).enumerate().skip(encoded_count) {
                encode_repair(source, repair_index as u8, output);
            }
        }
        let get_symbol = |index: usize| match index.checked_sub(source_count) {
            None => &source[index * length..][..length],
            Some(repair_index) => &repair[repair_index * length..][..length],
        };
        if contents.busy_link_count.load(Ordering::Relaxed) >= MIN_SHARING_LINK_COUNT {
            digests.extend((digests.len()..required_count).map(|index| PayloadDigest::compute(get_symbol(index))));
        }
        for position in positions {
            let index = if position < period { position } else { position % period };
            header.index = index as u8;
            visit(position, header, &Symbol { bytes: get_symbol(index), digest: digests.get(index) });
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
