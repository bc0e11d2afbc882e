//! Parity over the recent blocks of one symbol, which are a call's audio packets.
//!
//! A parity symbol is the XOR of some of them, each extended with zeros. It has the length of a copy and repairs any one
//! of them. A batch may end in zeros, so the repaired block needs no length.

use std::collections::VecDeque;

use blindrelay_proto::Instant;

use super::{FlowReceiver, ReceiveLimits, RequestTiming};
use crate::DropReason;
use crate::packet::SymbolHeader;

/// The blocks that the receiver keeps. A mask reaches back half as far, so a parity can wait for later ones.
const HISTORY_COUNT: usize = 16;
const MAX_PENDING_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parity {
    pub block: u16,
    /// Bit `i` is set if `symbol` includes the block `block - i`.
    pub mask: u8,
    pub symbol: Vec<u8>,
}

impl Parity {
    /// Returns the parity of those blocks of `mask` for which `get_symbol` has a symbol, if there are any.
    pub fn encode<'a>(block: u16, mask: u8, get_symbol: impl Fn(u16) -> Option<&'a [u8]>) -> Option<Self> {
        let mut parity = Self { block, mask, symbol: Vec::new() };
        parity.remove_blocks(get_symbol);
        parity.mask ^= mask;
        (parity.mask != 0).then_some(parity)
    }

    /// Returns the parity that `header` precedes, unless that belongs to a symbol of one block.
    fn decode(header: SymbolHeader, symbol: &[u8]) -> Option<Self> {
        (header.source_count == 0).then(|| Self { block: header.block, mask: header.index, symbol: symbol.to_vec() })
    }

    /// Returns whether a parity with `mask` has only blocks before its own, and so may share that block's packet.
    pub fn is_inline(mask: u8) -> bool {
        mask & 1 == 0
    }

    pub fn get_header(&self) -> SymbolHeader {
        SymbolHeader { source_count: 0, index: self.mask, ..create_header(self.block) }
    }

    /// XORs the blocks for which `get_symbol` has a symbol into `symbol`, and clears their bits.
    fn remove_blocks<'a>(&mut self, get_symbol: impl Fn(u16) -> Option<&'a [u8]>) {
        for age in 0..u8::BITS as u16 {
            if self.mask & 1 << age != 0
                && let Some(symbol) = get_symbol(self.block.wrapping_sub(age))
            {
                self.mask ^= 1 << age;
                self.symbol.resize(self.symbol.len().max(symbol.len()), 0);
                self.symbol.iter_mut().zip(symbol).for_each(|(sum, byte)| *sum ^= byte);
            }
        }
    }
}

/// Returns the header of a batch that has one symbol.
fn create_header(block: u16) -> SymbolHeader {
    SymbolHeader { block, source_count: 1, starts_batch: true, ends_batch: true, index: 0 }
}

#[derive(Default)]
pub struct ParityDecoder {
    /// The newest blocks that have arrived, each at its number modulo `HISTORY_COUNT`.
    history: [Option<(u16, Vec<u8>)>; HISTORY_COUNT],
    /// The parities that lack more than one block, oldest first.
    pending: VecDeque<Parity>,
}

impl ParityDecoder {
    /// Passes `symbol` to `receiver` unless it is a parity, and then the blocks that it repairs.
    pub fn handle_symbol(
        &mut self,
        now: Instant,
        header: SymbolHeader,
        symbol: &[u8],
        timing: RequestTiming,
        limits: ReceiveLimits,
        receiver: &mut FlowReceiver,
    ) -> Result<(), DropReason> {
        if header.source_count > 0 {
            receiver.handle_symbol(now, header, symbol, timing, limits)?;
        }
        self.record_symbol(header, symbol, receiver.next_sequence());
        while let Some((header, symbol)) = self.poll_block() {
            receiver.handle_symbol(now, header, &symbol, timing, limits)?;
            self.record_symbol(header, &symbol, receiver.next_sequence());
        }
        Ok(())
    }

    /// `next_block` is the oldest block that the flow still waits for.
    fn record_symbol(&mut self, header: SymbolHeader, symbol: &[u8], next_block: u16) {
        // Block numbers wrap, so nothing may outlive the window.
        let is_recent = |block: u16| (next_block.wrapping_sub(block) as i16) < HISTORY_COUNT as i16;
        self.pending.retain(|parity| is_recent(parity.block));
        self.history.iter_mut().for_each(|entry| drop(entry.take_if(|(block, _)| !is_recent(*block))));
        if let Some(parity) = Parity::decode(header, symbol) {
            if self.pending.len() == MAX_PENDING_COUNT {
                self.pending.pop_front();
            }
            self.pending.push_back(parity);
        } else if header == create_header(header.block) && is_recent(header.block) {
            self.history[usize::from(header.block) % HISTORY_COUNT] = Some((header.block, symbol.to_vec()));
        }
    }

    /// Returns a block that the recorded symbols determine, and that has not arrived. The caller records it in turn.
    fn poll_block(&mut self) -> Option<(SymbolHeader, Vec<u8>)> {
        let get_symbol = |block: u16| {
            let (number, symbol) = self.history[usize::from(block) % HISTORY_COUNT].as_ref()?;
            (*number == block).then_some(&symbol[..])
        };
        self.pending.retain_mut(|parity| {
            parity.remove_blocks(get_symbol);
            parity.mask != 0
        });
        let parity = self.pending.remove(self.pending.iter().position(|parity| parity.mask.is_power_of_two())?)?;
        Some((create_header(parity.block.wrapping_sub(parity.mask.ilog2() as u16)), parity.symbol))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_BLOCK: u16 = u16::MAX - 1;
    const SYMBOLS: [&[u8]; 4] = [b"first", b"second", b"3", b"the fourth"];

    /// Returns the indexes of the blocks that `masks` repair if only those of `arrived_indexes` arrive.
    fn list_repaired_indexes(arrived_indexes: &[u16], masks: &[u8]) -> Vec<usize> {
        let get_symbol = |block: u16| SYMBOLS.get(usize::from(block.wrapping_sub(FIRST_BLOCK))).copied();
        let mut decoder = ParityDecoder::default();
        for mask in masks {
            let parity = Parity::encode(FIRST_BLOCK.wrapping_add(3), *mask, get_symbol).unwrap();
            decoder.record_symbol(parity.get_header(), &parity.symbol, FIRST_BLOCK);
        }
        for block in arrived_indexes.iter().map(|index| FIRST_BLOCK.wrapping_add(*index)) {
            decoder.record_symbol(create_header(block), get_symbol(block).unwrap(), FIRST_BLOCK);
        }
        Vec::from_iter(std::iter::from_fn(|| {
            let (header, symbol) = decoder.poll_block()?;
            decoder.record_symbol(header, &symbol, FIRST_BLOCK);
            let padding = symbol.strip_prefix(get_symbol(header.block).unwrap()).unwrap();
            assert!(padding.iter().all(|byte| *byte == 0), "padding is {padding:?}");
            Some(usize::from(header.block.wrapping_sub(FIRST_BLOCK)))
        }))
    }

    #[test]
    fn parity_repairs_any_one_of_its_blocks() {
        assert_eq!(list_repaired_indexes(&[0, 1, 3], &[0xff]), [2]);
        assert_eq!(list_repaired_indexes(&[0, 1, 2], &[0xff]), [3]);
        assert!(list_repaired_indexes(&[0, 1], &[0xff]).is_empty());
        assert!(list_repaired_indexes(&[0, 1, 2, 3], &[0xff]).is_empty());
    }

    #[test]
    fn overlapping_parities_repair_a_run() {
        assert_eq!(list_repaired_indexes(&[3], &[0b1100, 0b0110, 0b0011]), [2, 1, 0]);
    }

    #[test]
    fn block_from_before_the_numbers_wrapped_repairs_nothing() {
        let mut decoder = ParityDecoder::default();
        decoder.record_symbol(create_header(0), b"old", 0);
        decoder.record_symbol(SymbolHeader { source_count: 2, ..create_header(100) }, b"video", 100);
        let parity = Parity::encode(1, 0b11, |_| Some(b"new")).unwrap();
        decoder.record_symbol(parity.get_header(), &parity.symbol, 0);
        assert_eq!(decoder.poll_block(), None);
    }
}
