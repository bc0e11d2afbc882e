//! Puts the parities of a call's audio into packets. One that shares a packet saves the 58 bytes of headers of its own.

use std::collections::VecDeque;

use blindrelay_proto::codec;

use crate::flow::Parity;
use crate::packet::{BASE_DATAGRAM_LENGTH, DATA_OVERHEAD, SYMBOL_HEADER_LENGTH, SymbolHeader};

/// A body leaves this much room for feedback.
const MAX_BODY_LENGTH: usize = BASE_DATAGRAM_LENGTH - DATA_OVERHEAD - 64;
/// The most bytes of a symbol's length and header in a combined body.
const MAX_SYMBOL_OVERHEAD: usize = 2 + SYMBOL_HEADER_LENGTH;

pub struct MediaPacket {
    pub body: Vec<u8>,
    pub is_combined: bool,
    pub ends_block: bool,
}

/// Appends the packet of `symbol` to `packets`, with the leading `parities` that belong to its block. Those of earlier
/// blocks share the packet if they fit, and the others follow in their own.
pub fn append_packets(
    header: SymbolHeader,
    symbol: &[u8],
    ends_block: bool,
    parities: &mut VecDeque<Parity>,
    packets: &mut Vec<MediaPacket>,
) {
    // Their blocks were abandoned.
    while parities.pop_front_if(|parity| (header.block.wrapping_sub(parity.block) as i16) > 0).is_some() {}
    let encode_parity = |parity: Parity| [&parity.get_header().encode()[..], &parity.symbol].concat();
    let mut body = [&header.encode(), symbol].concat();
    let (mut prefix, max_length) = (Vec::new(), MAX_BODY_LENGTH.saturating_sub(2 * MAX_SYMBOL_OVERHEAD + symbol.len()));
    while let Some(parity) = parities.pop_front_if(|parity| {
        parity.block == header.block
            && Parity::is_inline(parity.mask)
            && prefix.len() + parity.symbol.len() <= max_length
    }) {
        prefix.extend(codec::encode(&encode_parity(parity)));
    }
    let is_combined = !prefix.is_empty();
    if is_combined {
        body = [prefix, codec::encode(&body)].concat();
    }
    packets.push(MediaPacket { body, is_combined, ends_block });
    while let Some(parity) = parities.pop_front_if(|parity| parity.block == header.block) {
        packets.push(MediaPacket { body: encode_parity(parity), is_combined: false, ends_block: true });
    }
}
