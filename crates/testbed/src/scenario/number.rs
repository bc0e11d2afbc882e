//! Integers that a scenario may also write as floats.

use std::fmt;

use serde::Deserializer;
use serde::de::{Error, Unexpected, Visitor};

/// The largest float below which every integer is exact.
const MAX_EXACT_FLOAT: f64 = (1_u64 << 53) as f64;

struct IntegerVisitor;

impl Visitor<'_> for IntegerVisitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a non-negative integer")
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<u64, E> {
        Ok(value)
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<u64, E> {
        u64::try_from(value).map_err(|_| E::invalid_value(Unexpected::Signed(value), &self))
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<u64, E> {
        let is_integer = value.fract() == 0.0 && (0.0..=MAX_EXACT_FLOAT).contains(&value);
        is_integer.then_some(value as u64).ok_or_else(|| E::invalid_value(Unexpected::Float(value), &self))
    }
}

/// Deserializes `3` or `3.0`.
pub fn deserialize_integer<'de, D: Deserializer<'de>, T: TryFrom<u64>>(deserializer: D) -> Result<T, D::Error> {
    let value = deserializer.deserialize_any(IntegerVisitor)?;
    T::try_from(value).map_err(|_| Error::custom(format!("the value {value} is too large")))
}

/// Like [`deserialize_integer`], for an optional key.
pub fn deserialize_optional_integer<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u32>, D::Error> {
    deserialize_integer(deserializer).map(Some)
}
