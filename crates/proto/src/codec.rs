//! The encoding of structured messages and stored records: the postcard wire format, without trailing bytes.

use serde::{Deserialize, Serialize};

/// Most messages fit.
const DEFAULT_CAPACITY: usize = 128;

/// The input is not a valid encoding of the expected type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the data is malformed or truncated")]
pub struct DecodeError;

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_with_capacity(value, DEFAULT_CAPACITY)
}

/// Encodes `value`, with one allocation if the result has at most `capacity` bytes.
pub fn encode_with_capacity<T: Serialize + ?Sized>(value: &T, capacity: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(capacity);
    postcard::to_extend(value, &mut bytes).expect("protocol types have known lengths and infallible serializers");
    bytes
}

/// Encodes `value` into the start of `buffer`, and returns that part, or `None` if `buffer` is too short.
pub fn encode_into<'a, T: Serialize + ?Sized>(value: &T, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
    postcard::to_slice(value, buffer).ok().map(|encoding| &*encoding)
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError),
    }
}

/// Decodes a value from the start of `bytes`, and returns it with the remaining bytes.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(|_| DecodeError)
}
