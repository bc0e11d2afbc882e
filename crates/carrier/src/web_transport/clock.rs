//! Converts between the driver's time and the `std::time::Instant` of quinn-proto.

use std::sync::LazyLock;

use blindrelay_proto::Instant;

/// Stands for `Instant::ZERO`. Only differences reach the protocol, so its value has no effect.
#[allow(clippy::disallowed_methods, reason = "`std::time::Instant` has no other constructor")]
static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

pub fn to_quic_time(time: Instant) -> std::time::Instant {
    *ORIGIN + (time - Instant::ZERO)
}

/// Rounds up, so that a timeout has expired at the returned time.
pub fn from_quic_time(time: std::time::Instant) -> Instant {
    Instant::from_micros(time.duration_since(*ORIGIN).as_nanos().div_ceil(1000) as u64)
}
