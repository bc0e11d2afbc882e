//! How far a link reduces its load while a queue stands on its path. See `journal/congestion.md`.

use std::time::Duration;

use blindrelay_proto::Instant;

/// How long a link keeps a backoff before it takes the next lower one. Those with the lowest thresholds recover last.
const HOLD_DURATIONS_S: [f64; 2] = [6.0, 2.0];

/// Every packet states the backoff that its sender's arrivals call for, and both ends follow the higher of the two.
///
/// Many networks are limited in datagrams rather than bytes. Larger batches and fewer retries relieve those at the cost
/// of delay only, so they come before the omission of video.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr)]
#[repr(u8)]
pub enum Backoff {
    /// The path has no queue.
    #[default]
    None,
    /// Batches, reports and retries are further apart, and have less redundancy.
    Light,
    /// They are further apart still.
    Heavy,
    /// The peer also omits video.
    Congested,
}

impl Backoff {
    /// Returns the time that is added between batches, reports and retries.
    pub fn get_delay(self) -> Duration {
        Duration::from_millis(match self {
            Self::None => 0,
            Self::Light => 120,
            Self::Heavy | Self::Congested => 240,
        })
    }

    /// Returns whether the link reduces its load at all.
    pub fn is_active(self) -> bool {
        self != Self::None
    }
}

/// A link's position in each range of thresholds. Links with the lowest reduce their load first, and the others keep
/// their delay and their video.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tolerance(pub u8);

impl Tolerance {
    pub fn interpolate(self, [start, end]: [f64; 2]) -> f64 {
        start + (end - start) * f64::from(self.0) / f64::from(u8::MAX)
    }
}

/// A backoff that rises at once and falls step by step, so that the queue drains before the load returns.
#[derive(Default)]
pub(crate) struct HeldBackoff {
    pub backoff: Backoff,
    hold_end: Instant,
}

impl HeldBackoff {
    /// Records that `backoff` is called for.
    pub fn update(&mut self, now: Instant, backoff: Backoff, tolerance: Tolerance) {
        if backoff >= self.backoff || now >= self.hold_end {
            let lower = Backoff::from_repr((self.backoff as u8).saturating_sub(1)).unwrap_or_default();
            self.backoff = backoff.max(lower);
            self.hold_end = now + Duration::from_secs_f64(tolerance.interpolate(HOLD_DURATIONS_S));
        }
    }
}
