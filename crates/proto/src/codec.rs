//! The encoding of structured messages and stored records: the postcard wire format, without trailing bytes.

use serde::{Deserialize, Serialize};

/// The input is not a valid encoding of the expected type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the data is malformed or truncated")]
pub struct DecodeError;

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("protocol types have known lengths and infallible serializers")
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
