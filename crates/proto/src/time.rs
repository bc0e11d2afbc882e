//! Time values that drivers pass to state machines. Nothing here reads a clock.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// P3 and P4 hold while every monotonic clock is this close to the true rate. It is the default limit of chrony's slewing.
const MAX_CLOCK_RATE_ERROR: f64 = 1.0 / 12.0;
/// The least seconds that a monotonic clock is assumed to count in a true second.
pub const MIN_CLOCK_RATE: f64 = 1.0 - MAX_CLOCK_RATE_ERROR;
/// The most seconds that a monotonic clock is assumed to count in a true second.
pub const MAX_CLOCK_RATE: f64 = 1.0 + MAX_CLOCK_RATE_ERROR;

/// A reading of a monotonic clock that counts suspend, in microseconds from an arbitrary origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(u64);

impl Instant {
    /// The clock's origin. As a deadline it means "at once".
    pub const ZERO: Self = Self(0);
    /// As a deadline it means "never".
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the instant that lies `micros` after the origin.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    /// Returns the microseconds since the origin.
    pub const fn as_micros(self) -> u64 {
        self.0
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(to_micros(duration)))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// Saturates at the origin.
impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(to_micros(duration)))
    }
}

/// Saturates at zero.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

fn to_micros(duration: Duration) -> u64 {
    duration.as_secs().saturating_mul(1_000_000).saturating_add(u64::from(duration.subsec_micros()))
}

/// Returns the earliest of the `deadlines` that are set.
pub fn find_earliest(deadlines: impl IntoIterator<Item = Option<Instant>>) -> Option<Instant> {
    deadlines.into_iter().flatten().min()
}

/// Wall-clock seconds since 1970. Only expiry dates depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnixTime(pub u64);

impl Add<Duration> for UnixTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_secs()))
    }
}

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Drives timers and every guarantee.
    pub instant: Instant,
    /// Compared with expiry dates.
    pub wall: UnixTime,
}
