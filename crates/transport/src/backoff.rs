//! How far a link reduces its load while a queue stands on its path. See `journal/backoff.md`.

use std::time::Duration;

/// Every packet states its sender's backoff, and both ends follow the higher of the two.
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
