//! Each library behind one interface. Whatever depends only on the block's shape is prepared outside the timing.

use raptorq::{EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockEncodingPlan};

#[derive(Clone, Copy)]
pub struct Shape {
    pub source_count: usize,
    pub symbol_length: usize,
    /// Also the number of repair symbols.
    pub missing_count: usize,
}

pub trait Codec {
    fn encode_block(&mut self, source: &[u8], repair: &mut [u8]);
    /// Returns false if the code needs more symbols than are missing, which only RaptorQ may.
    fn decode_block(&mut self, source: &mut [u8], missing_indexes: &[usize], repair: &mut [u8]) -> bool;
}

pub fn create_codecs(shape: Shape) -> Vec<(&'static str, Box<dyn Codec>)> {
    let Shape { source_count, symbol_length, missing_count } = shape;
    let matrix = rusty_erasure::Matrix::cauchy(source_count, missing_count).unwrap();
    let encoder = reed_solomon_simd::ReedSolomonEncoder::new(source_count, missing_count, symbol_length).unwrap();
    let decoder = reed_solomon_simd::ReedSolomonDecoder::new(source_count, missing_count, symbol_length).unwrap();
    let config = ObjectTransmissionInformation::new(0, symbol_length as u16, 0, 1, 1);
    vec![
        ("blindrelay-erasure", Box::new(Product(shape))),
        ("fec-rs", Box::new(FecRs(shape, fec_rs::ReedSolomon::new(source_count, missing_count).unwrap()))),
        ("rusty_erasure", Box::new(RustyErasure(shape, rusty_erasure::coder(matrix).unwrap()))),
        ("raptorq", Box::new(RaptorQ(shape, config, SourceBlockEncodingPlan::generate(source_count as u16)))),
        ("reed-solomon-simd", Box::new(Leopard(shape, encoder, decoder))),
    ]
}

impl Shape {
    /// Returns the source and repair symbols, each with whether it was received.
    fn split_symbols<'a>(
        self,
        source: &'a mut [u8],
        missing_indexes: &[usize],
        repair: &'a mut [u8],
    ) -> Vec<(&'a mut [u8], bool)> {
        let symbols = source.chunks_mut(self.symbol_length).chain(repair.chunks_mut(self.symbol_length));
        symbols.enumerate().map(|(index, symbol)| (symbol, !missing_indexes.contains(&index))).collect()
    }

    fn split_for_encoding<'a>(self, source: &'a [u8], repair: &'a mut [u8]) -> (Vec<&'a [u8]>, Vec<&'a mut [u8]>) {
        (source.chunks(self.symbol_length).collect(), repair.chunks_mut(self.symbol_length).collect())
    }
}

struct Product(Shape);

impl Codec for Product {
    fn encode_block(&mut self, source: &[u8], repair: &mut [u8]) {
        for (index, output) in (0..).zip(repair.chunks_mut(self.0.symbol_length)) {
            blindrelay_erasure::encode_repair(source, index, output);
        }
    }

    fn decode_block(&mut self, source: &mut [u8], missing_indexes: &[usize], repair: &mut [u8]) -> bool {
        let missing_mask = missing_indexes.iter().map(|index| 1 << index).sum();
        let repair_indexes: Vec<u8> = (0..missing_indexes.len() as u8).collect();
        blindrelay_erasure::reconstruct(source, self.0.symbol_length, missing_mask, &repair_indexes, repair).unwrap();
        true
    }
}

struct FecRs(Shape, fec_rs::ReedSolomon);

impl Codec for FecRs {
    fn encode_block(&mut self, source: &[u8], repair: &mut [u8]) {
        let (inputs, mut outputs) = self.0.split_for_encoding(source, repair);
        self.1.encode_sep(&inputs, &mut outputs).unwrap();
    }

    fn decode_block(&mut self, source: &mut [u8], missing_indexes: &[usize], repair: &mut [u8]) -> bool {
        let mut symbols = self.0.split_symbols(source, missing_indexes, repair);
        let mut shards: Vec<_> =
            symbols.iter().map(|(symbol, is_received)| is_received.then(|| symbol.to_vec())).collect();
        self.1.reconstruct_data(&mut shards).unwrap();
        for &index in missing_indexes {
            symbols[index].0.copy_from_slice(shards[index].as_ref().unwrap());
        }
        true
    }
}

struct RustyErasure(Shape, rusty_erasure::Coder);

impl Codec for RustyErasure {
    fn encode_block(&mut self, source: &[u8], repair: &mut [u8]) {
        let (inputs, mut outputs) = self.0.split_for_encoding(source, repair);
        self.1.encode(&inputs, &mut outputs).unwrap();
    }

    fn decode_block(&mut self, source: &mut [u8], missing_indexes: &[usize], repair: &mut [u8]) -> bool {
        let (mut inputs, mut output_indexes, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (symbol, is_received)) in
            self.0.split_symbols(source, missing_indexes, repair).into_iter().enumerate()
        {
            if is_received {
                inputs.push(Some(&*symbol));
            } else {
                inputs.push(None);
                output_indexes.push(index);
                outputs.push(symbol);
            }
        }
        self.1.recover(&inputs, &output_indexes, &mut outputs).unwrap();
        true
    }
}

struct RaptorQ(Shape, ObjectTransmissionInformation, SourceBlockEncodingPlan);

impl Codec for RaptorQ {
    fn encode_block(&mut self, source: &[u8], repair: &mut [u8]) {
        let encoder = raptorq::SourceBlockEncoder::with_encoding_plan(0, &self.1, source, &self.2);
        let packets = encoder.repair_packets(0, self.0.missing_count as u32);
        for (output, packet) in repair.chunks_mut(self.0.symbol_length).zip(packets) {
            output.copy_from_slice(packet.data());
        }
    }

    fn decode_block(&mut self, source: &mut [u8], missing_indexes: &[usize], repair: &mut [u8]) -> bool {
        let mut decoder = raptorq::SourceBlockDecoder::new(0, &self.1, source.len() as u64);
        let packets = (0..)
            .zip(self.0.split_symbols(source, missing_indexes, repair))
            .filter(|(_, (_, is_received))| *is_received)
            .map(|(index, (symbol, _))| EncodingPacket::new(PayloadId::new(0, index), symbol.to_vec()));
        decoder.decode(packets).map(|decoded| source.copy_from_slice(&decoded)).is_some()
    }
}

struct Leopard(Shape, reed_solomon_simd::ReedSolomonEncoder, reed_solomon_simd::ReedSolomonDecoder);

impl Codec for Leopard {
    fn encode_block(&mut self, source: &[u8], repair: &mut [u8]) {
        source.chunks(self.0.symbol_length).for_each(|symbol| self.1.add_original_shard(symbol).unwrap());
        for (output, symbol) in repair.chunks_mut(self.0.symbol_length).zip(self.1.encode().unwrap().recovery_iter()) {
            output.copy_from_slice(symbol);
        }
    }

    fn decode_block(&mut self, source: &mut [u8], missing_indexes: &[usize], repair: &mut [u8]) -> bool {
        let mut symbols = self.0.split_symbols(source, missing_indexes, repair);
        for (index, (symbol, _)) in symbols.iter().enumerate().filter(|(_, (_, is_received))| *is_received) {
            match index.checked_sub(self.0.source_count) {
                None => self.2.add_original_shard(index, symbol).unwrap(),
                Some(repair_index) => self.2.add_recovery_shard(repair_index, symbol).unwrap(),
            }
        }
        for (index, symbol) in self.2.decode().unwrap().restored_original_iter() {
            symbols[index].0.copy_from_slice(symbol);
        }
        true
    }
}
