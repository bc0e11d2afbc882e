//! A systematic erasure code: any `k` distinct symbols of a block recover its `k` source symbols.
//!
//! # Definition
//!
//! Bytes are elements of GF(2^8) with the polynomial x^8 + x^4 + x^3 + x^2 + 1 (0x11D); bit `n` of
//! a byte is the coefficient of x^n. All symbols of a block have the same length. Byte `b` of the
//! repair symbol with index `r` (0 to 127) is the sum over the source indexes `s` (0 to `k` - 1) of
//!
//! ```text
//! C(r, s) * source[s][b]        C(r, s) = (128 + r) / ((128 + r) XOR s)
//! ```
//!
//! where `128 + r` is an integer sum, and the product and quotient are field operations. `C` is a
//! Cauchy matrix with each row scaled so that its first column is 1. Every square submatrix is
//! therefore invertible, and with one source symbol every repair symbol equals that symbol.
//!
//! ```
//! let original = *b"abcdefgh";
//! let mut repair_symbol = [0; 4];
//! blindrelay_erasure::encode_repair(&original, 7, &mut repair_symbol);
//!
//! let mut received = *b"abcd....";
//! blindrelay_erasure::reconstruct(&mut received, 4, 0b10, &[7], &mut repair_symbol)?;
//! assert_eq!(received, original);
//! # Ok::<(), blindrelay_erasure::ReconstructError>(())
//! ```

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

use fec_rs::galois;

/// The largest number of source symbols in a block.
pub const MAX_SOURCE_COUNT: usize = 40;
/// The number of distinct repair symbols of a block.
pub const MAX_REPAIR_COUNT: usize = 128;

/// The reason why [`reconstruct`] rejected its arguments. No buffer has been modified.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum ReconstructError {
    /// `source` is not 1 to [`MAX_SOURCE_COUNT`] symbols of `symbol_length` bytes.
    #[error("source must hold 1 to {MAX_SOURCE_COUNT} symbols of symbol_length bytes")]
    InvalidSourceLength,
    /// `missing_mask` names a symbol that is not in `source`.
    #[error("missing_mask has a bit set at or above the source symbol count")]
    InvalidMissingMask,
    /// There is not exactly one repair index and one repair symbol per missing symbol.
    #[error("repair_indexes and repair_symbols must hold one entry per bit of missing_mask")]
    InvalidRepairCount,
    /// A repair index is repeated, or is not below [`MAX_REPAIR_COUNT`].
    #[error("repair_indexes must be distinct and below {MAX_REPAIR_COUNT}")]
    InvalidRepairIndex,
}

/// Writes the repair symbol with `repair_index` of the block `source` to `output`.
///
/// `source.len()` is a multiple of `output.len()`, the symbol length. `repair_index` is taken
/// modulo [`MAX_REPAIR_COUNT`]. A partial last symbol, and symbols beyond [`MAX_SOURCE_COUNT`], are
/// ignored.
pub fn encode_repair(source: &[u8], repair_index: u8, output: &mut [u8]) {
    if output.is_empty() {
        return;
    }
    output.fill(0);
    let symbols = source.chunks_exact(output.len()).take(MAX_SOURCE_COUNT);
    for (source_index, symbol) in (0..).zip(symbols) {
        galois::mul_slice_xor(get_coefficient(repair_index, source_index), symbol, output);
    }
}

/// Fills in the symbols of `source` whose bit is set in `missing_mask` (bit 0 is the first symbol).
///
/// `repair_symbols` holds one symbol per missing symbol, back to back in the order of
/// `repair_indexes`, and may be overwritten. The previous content of the missing symbols is ignored.
pub fn reconstruct(
    source: &mut [u8],
    symbol_length: usize,
    missing_mask: u64,
    repair_indexes: &[u8],
    repair_symbols: &mut [u8],
) -> Result<(), ReconstructError> {
    validate_source(source.len(), symbol_length, missing_mask)?;
    let missing_count = missing_mask.count_ones() as usize;
    if repair_indexes.len() != missing_count || repair_symbols.len() != missing_count * symbol_length {
        return Err(ReconstructError::InvalidRepairCount);
    }
    validate_repair_indexes(repair_indexes)?;

    // Subtracting the known symbols leaves a square system in the missing ones.
    let mut missing_indexes = [0; MAX_SOURCE_COUNT];
    let mut column = 0;
    for (source_index, symbol) in (0..).zip(source.chunks_exact(symbol_length)) {
        if missing_mask >> source_index & 1 == 1 {
            missing_indexes[column] = source_index;
            column += 1;
            continue;
        }
        for (&repair_index, residual) in repair_indexes.iter().zip(repair_symbols.chunks_exact_mut(symbol_length)) {
            galois::mul_slice_xor(get_coefficient(repair_index, source_index), symbol, residual);
        }
    }
    let missing_indexes = &missing_indexes[..missing_count];

    // The inverse of a Cauchy matrix has a closed form, so no elimination is needed.
    let mut row_points = [0; MAX_SOURCE_COUNT];
    for (point, &repair_index) in row_points.iter_mut().zip(repair_indexes) {
        *point = get_row_point(repair_index);
    }
    let row_points = &row_points[..missing_count];
    let mut row_weights = [0; MAX_SOURCE_COUNT];
    for (weight, &point) in row_weights.iter_mut().zip(row_points) {
        *weight = galois::div(compute_weight(point, row_points, missing_indexes), point);
    }
    for &source_index in missing_indexes {
        let column_weight = compute_weight(source_index, missing_indexes, row_points);
        let symbol = &mut source[usize::from(source_index) * symbol_length..][..symbol_length];
        symbol.fill(0);
        for (row, residual) in repair_symbols.chunks_exact(symbol_length).enumerate() {
            let weight = galois::mul(column_weight, row_weights[row]);
            galois::mul_slice_xor(galois::div(weight, row_points[row] ^ source_index), residual, symbol);
        }
    }
    Ok(())
}

fn validate_source(source_length: usize, symbol_length: usize, missing_mask: u64) -> Result<(), ReconstructError> {
    let source_count = source_length.checked_div(symbol_length).unwrap_or(0);
    if !(1..=MAX_SOURCE_COUNT).contains(&source_count) || source_count * symbol_length != source_length {
        return Err(ReconstructError::InvalidSourceLength);
    }
    if missing_mask >> source_count != 0 {
        return Err(ReconstructError::InvalidMissingMask);
    }
    Ok(())
}

fn validate_repair_indexes(repair_indexes: &[u8]) -> Result<(), ReconstructError> {
    let mut seen_mask = 0u128;
    for &repair_index in repair_indexes {
        if usize::from(repair_index) >= MAX_REPAIR_COUNT || seen_mask >> repair_index & 1 == 1 {
            return Err(ReconstructError::InvalidRepairIndex);
        }
        seen_mask |= 1 << repair_index;
    }
    Ok(())
}

/// The field element of a matrix row. It differs from every source index, so no divisor is zero.
fn get_row_point(repair_index: u8) -> u8 {
    0x80 | repair_index
}

fn get_coefficient(repair_index: u8, source_index: u8) -> u8 {
    let row_point = get_row_point(repair_index);
    galois::div(row_point, row_point ^ source_index)
}

/// The product of the differences between `point` and `opposite_points`, divided by the product of
/// the differences between `point` and the other elements of `own_points`.
fn compute_weight(point: u8, own_points: &[u8], opposite_points: &[u8]) -> u8 {
    let multiply_differences = |points: &[u8]| {
        let differences = points.iter().filter(|&&other| other != point).map(|other| other ^ point);
        differences.fold(1, galois::mul)
    };
    galois::div(multiply_differences(opposite_points), multiply_differences(own_points))
}
