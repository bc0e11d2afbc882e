//! Checks the code against its documented definition, and recovery from arbitrary erasures.

use blindrelay_erasure::{MAX_REPAIR_COUNT, MAX_SOURCE_COUNT, ReconstructError, encode_repair, reconstruct};
use proptest::collection::vec;
use proptest::prelude::*;

/// Bitwise multiplication modulo 0x11D, independent of the library's tables.
fn multiply_elements(mut left: u8, right: u8) -> u8 {
    let mut product = 0;
    for bit in 0..8 {
        product ^= left * (right >> bit & 1);
        left = (left << 1) ^ (0x1D * (left >> 7));
    }
    product
}

/// Generates a symbol length and a block of such symbols.
fn generate_block() -> impl Strategy<Value = (usize, Vec<u8>)> {
    (1..=MAX_SOURCE_COUNT, prop_oneof![1..=130usize, 1100..=1165usize])
        .prop_flat_map(|(count, length)| (Just(length), vec(any::<u8>(), count * length)))
}

proptest! {
    #[test]
    fn repair_symbols_match_the_documented_definition(
        (symbol_length, source) in generate_block(),
        repair_index in 0..MAX_REPAIR_COUNT as u8,
    ) {
        let row_point = 128 + repair_index;
        let mut expected = vec![0; symbol_length];
        for (source_index, symbol) in (0..).zip(source.chunks(symbol_length)) {
            let coefficient = (0..=255)
                .find(|&quotient| multiply_elements(quotient, row_point ^ source_index) == row_point)
                .unwrap();
            for (sum, &byte) in expected.iter_mut().zip(symbol) {
                *sum ^= multiply_elements(coefficient, byte);
            }
        }
        let mut output = vec![0xAA; symbol_length];
        encode_repair(&source, repair_index, &mut output);
        prop_assert_eq!(output, expected);
    }

    #[test]
    fn any_distinct_repair_symbols_recover_the_block(
        (symbol_length, source) in generate_block(),
        mask in prop_oneof![any::<u64>(), Just(u64::MAX)],
        indexes in Just((0..MAX_REPAIR_COUNT as u8).collect::<Vec<_>>()).prop_shuffle(),
    ) {
        let missing_mask = mask & ((1 << (source.len() / symbol_length)) - 1);
        let repair_indexes = &indexes[..missing_mask.count_ones() as usize];
        let mut repair_symbols = vec![0; repair_indexes.len() * symbol_length];
        for (&index, symbol) in repair_indexes.iter().zip(repair_symbols.chunks_mut(symbol_length)) {
            encode_repair(&source, index, symbol);
        }
        let mut received = source.clone();
        for (index, symbol) in received.chunks_mut(symbol_length).enumerate() {
            if missing_mask >> index & 1 == 1 {
                symbol.fill(0xAA);
            }
        }
        reconstruct(&mut received, symbol_length, missing_mask, repair_indexes, &mut repair_symbols)?;
        prop_assert_eq!(received, source);
    }
}

#[test]
fn invalid_arguments_are_rejected_without_modifying_the_source() {
    use ReconstructError::*;
    let assert_rejected = |source_length, symbol_length, mask, indexes: &[u8], repair_length, expected| {
        let mut source = vec![1; source_length];
        let result = reconstruct(&mut source, symbol_length, mask, indexes, &mut vec![2; repair_length]);
        assert_eq!(result, Err(expected));
        assert_eq!(source, vec![1; source_length]);
    };
    assert_rejected(8, 0, 1, &[0], 0, InvalidSourceLength);
    assert_rejected(0, 4, 0, &[], 0, InvalidSourceLength);
    assert_rejected(9, 4, 1, &[0], 4, InvalidSourceLength);
    assert_rejected(41, 1, 1, &[0], 1, InvalidSourceLength);
    assert_rejected(8, 4, 0b100, &[0], 4, InvalidMissingMask);
    assert_rejected(8, 4, 0b11, &[0], 8, InvalidRepairCount);
    assert_rejected(8, 4, 0b11, &[0, 1], 7, InvalidRepairCount);
    assert_rejected(8, 4, 0b11, &[5, 5], 8, InvalidRepairIndex);
    assert_rejected(8, 4, 0b01, &[128], 4, InvalidRepairIndex);
}

#[test]
fn encoding_ignores_what_is_outside_the_limits() {
    encode_repair(&[1, 2, 3], 0, &mut []);
    let source: Vec<u8> = (0..=254).collect();
    let (mut output, mut expected) = ([0; 2], [0; 2]);
    encode_repair(&source, 255, &mut output);
    encode_repair(&source[..2 * MAX_SOURCE_COUNT], 127, &mut expected);
    assert_eq!(output, expected);
}
