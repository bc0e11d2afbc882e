//! Measures the thread CPU time of encoding and decoding short blocks with each library, and prints a Markdown table.
//!
//! The results are in `journal/erasure-library.md`.

mod codecs;

use std::hint::black_box;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use codecs::{Codec, Shape};

const SHAPES: [Shape; 6] = [
    Shape { source_count: 1, symbol_length: 60, missing_count: 1 },
    Shape { source_count: 4, symbol_length: 1100, missing_count: 1 },
    Shape { source_count: 14, symbol_length: 1150, missing_count: 3 },
    Shape { source_count: 14, symbol_length: 1152, missing_count: 3 },
    Shape { source_count: 21, symbol_length: 1150, missing_count: 4 },
    Shape { source_count: 40, symbol_length: 1164, missing_count: 8 },
];
const ITERATION_COUNT: usize = 1000;
const REPEAT_COUNT: usize = 3;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("the thread CPU clock exists").into()
}

/// Returns the mean microseconds of `operation`, which takes the iteration's index.
fn measure_operation(operation: impl FnMut(usize)) -> String {
    let start = read_cpu_time();
    (0..ITERATION_COUNT).for_each(operation);
    format!("{:.2}", (read_cpu_time() - start).as_secs_f64() * 1e6 / ITERATION_COUNT as f64)
}

/// Returns the costs of encoding and of decoding. Each decode has new erasures, so no cached inverse helps.
fn measure_codec(codec: &mut dyn Codec, shape: Shape, seed: u64) -> [String; 2] {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
    let source: Vec<u8> = (0..shape.source_count * shape.symbol_length).map(|_| generator.random()).collect();
    let mut repair = vec![0; shape.missing_count * shape.symbol_length];
    let encode_cost = measure_operation(|_| codec.encode_block(black_box(&source), black_box(&mut repair)));
    let erasures: Vec<_> = (0..ITERATION_COUNT)
        .map(|_| rand::seq::index::sample(&mut generator, shape.source_count, shape.missing_count).into_vec())
        .collect();
    let (mut received, mut received_repair) = (source.clone(), repair.clone());
    let decode_cost = measure_operation(|iteration| {
        for index in &erasures[iteration] {
            received[index * shape.symbol_length..][..shape.symbol_length].fill(0);
        }
        received_repair.copy_from_slice(&repair);
        if !codec.decode_block(&mut received, &erasures[iteration], &mut received_repair) {
            received.copy_from_slice(&source);
        }
    });
    assert!(received == source, "the decoded block differs from the source");
    [encode_cost, decode_cost]
}

fn main() {
    println!("| Symbols x bytes, missing | Library | Encode µs | Decode µs |\n| --- | --- | --- | --- |");
    for shape in SHAPES {
        let mut codecs = codecs::create_codecs(shape);
        let repeats: Vec<Vec<_>> = (0..REPEAT_COUNT as u64)
            .map(|seed| codecs.iter_mut().map(|(_, codec)| measure_codec(codec.as_mut(), shape, seed)).collect())
            .collect();
        for (index, (name, _)) in codecs.iter().enumerate() {
            let [encode, decode] =
                [0, 1].map(|column| repeats.iter().map(|costs| &*costs[index][column]).collect::<Vec<_>>().join("/"));
            let Shape { source_count, symbol_length, missing_count } = shape;
            println!("| {source_count} x {symbol_length}, {missing_count} | {name} | {encode} | {decode} |");
        }
    }
}
