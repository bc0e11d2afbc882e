//! Puts the short symbols of different blocks into one packet, which saves the 58 bytes of headers of each further one.

use blindrelay_proto::codec;

use crate::packet::{BASE_DATAGRAM_LENGTH, DATA_OVERHEAD, SYMBOL_HEADER_LENGTH, SymbolHeader};

/// A body leaves this much room for feedback.
const MAX_BODY_LENGTH: usize = BASE_DATAGRAM_LENGTH - DATA_OVERHEAD - 64;
const MAX_PREFIX_LENGTH: usize = 2;

#[derive(Default)]
pub struct CombinedPacket {
    /// Each with its header.
    pub symbols: Vec<Vec<u8>>,
    /// Whether that holds for every symbol.
    pub ends_block: bool,
    has_new_block: bool,
    last_block: u16,
    length: usize,
}

impl CombinedPacket {
    pub fn encode(&self) -> Vec<u8> {
        match &self.symbols[..] {
            [symbol] => symbol.clone(),
            symbols => symbols.iter().flat_map(codec::encode).collect(),
        }
    }
}

pub struct SymbolCombiner {
    first_unsent_sequence: u16,
    pub packets: Vec<CombinedPacket>,
}

impl SymbolCombiner {
    pub fn new(first_unsent_sequence: u16) -> Self {
        Self { first_unsent_sequence, packets: Vec::new() }
    }

    /// The symbols must come in the order of their blocks. Those of one block go into different packets. A new block
    /// ends its packet, because it would otherwise wait for the transmission of the later ones.
    pub fn add_symbol(&mut self, header: SymbolHeader, symbol: &[u8], ends_block: bool) {
        let length = MAX_PREFIX_LENGTH + SYMBOL_HEADER_LENGTH + symbol.len();
        let has_room = |packet: &CombinedPacket| {
            !packet.has_new_block && packet.last_block != header.block && packet.length + length <= MAX_BODY_LENGTH
        };
        let index = self.packets.iter().position(has_room).unwrap_or_else(|| {
            self.packets.push(CombinedPacket { ends_block: true, ..CombinedPacket::default() });
            self.packets.len() - 1
        });
        let packet = &mut self.packets[index];
        packet.symbols.push([&header.encode(), symbol].concat());
        packet.ends_block &= ends_block;
        packet.has_new_block = header.block.wrapping_sub(self.first_unsent_sequence) as i16 >= 0;
        (packet.last_block, packet.length) = (header.block, packet.length + length);
    }
}
