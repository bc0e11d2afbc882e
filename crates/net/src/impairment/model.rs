//! Decides whether and when each datagram crosses one direction of a link.

use std::time::Duration;

use blindrelay_proto::Instant;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// A datagram that would wait longer than this for the bottleneck is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// The extra delay of a reordered datagram.
const REORDER_DELAY: Duration = Duration::from_millis(10);

/// A `[link.NAME]` table of a scenario. The default is a clean link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkProfile {
    /// The long-run share of datagrams that are lost.
    pub loss_percent: f64,
    /// Above 1, losses come in bursts of this mean number of datagrams (Gilbert model). Otherwise they are independent.
    pub mean_burst_length: f64,
    /// Above 0, losses come in outages of this mean duration. Excludes `mean_burst_length`.
    pub mean_burst_ms: f64,
    /// The round-trip time. Each direction adds half.
    pub rtt_ms: f64,
    /// The upper bound of a uniform extra delay, which keeps the order of datagrams.
    pub jitter_ms: f64,
    /// The share of datagrams that are held 10 ms longer, so that others pass them.
    pub reorder_percent: f64,
    /// The share of datagrams that arrive twice.
    pub duplicate_percent: f64,
    /// The rate of UDP payload through a 200 ms drop-tail queue that precedes the loss. 0 is unlimited.
    pub bandwidth_kbps: f64,
}

/// Why a [`LinkProfile`] is invalid.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ProfileError {
    /// A value is negative, too large or not a number.
    #[error("{key} is {value}, but must be between 0 and {maximum}")]
    OutOfRange {
        /// The name of the field.
        key: &'static str,
        /// Its value.
        value: f64,
        /// Its upper bound.
        maximum: f64,
    },
    /// Both burst models are selected.
    #[error("mean_burst_length and mean_burst_ms exclude each other")]
    ConflictingBurstModels,
}

impl LinkProfile {
    /// Checks the range of every field.
    pub fn validate(&self) -> Result<(), ProfileError> {
        for (key, value, maximum) in [
            ("loss_percent", self.loss_percent, 100.0),
            ("mean_burst_length", self.mean_burst_length, 1e6),
            ("mean_burst_ms", self.mean_burst_ms, 1e6),
            ("rtt_ms", self.rtt_ms, 1e6),
            ("jitter_ms", self.jitter_ms, 1e6),
            ("reorder_percent", self.reorder_percent, 100.0),
            ("duplicate_percent", self.duplicate_percent, 100.0),
            ("bandwidth_kbps", self.bandwidth_kbps, 1e9),
        ] {
            if !(0.0..=maximum).contains(&value) {
                return Err(ProfileError::OutOfRange { key, value, maximum });
            }
        }
        if self.mean_burst_length > 1.0 && self.mean_burst_ms > 0.0 {
            return Err(ProfileError::ConflictingBurstModels);
        }
        Ok(())
    }

    /// Returns whether every datagram passes once and without delay.
    pub fn is_clean(&self) -> bool {
        Self { mean_burst_length: 0.0, mean_burst_ms: 0.0, ..*self } == Self::default()
    }
}

/// What happens to one datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The bottleneck's queue was full.
    Overflowed,
    /// The loss model dropped it.
    Lost,
    /// It reaches the other end.
    Delivered {
        /// When it arrives.
        arrival: Instant,
        /// 1, or 2 if it is duplicated.
        copy_count: u8,
    },
}

/// The state of one direction of a link. The same seed and inputs give the same outcomes.
#[derive(Clone, Debug)]
pub struct LinkModel {
    profile: LinkProfile,
    generator: Xoshiro256PlusPlus,
    /// When the loss model decided last, and whether that datagram was lost.
    last_decision: Option<(Instant, bool)>,
    /// When the bottleneck becomes idle, in fractional microseconds so that rounding does not change the rate.
    idle_time_us: f64,
    /// The arrival time of the latest datagram, without its reordering delay.
    last_arrival: Instant,
}

impl LinkModel {
    /// Creates an idle link.
    pub fn new(profile: LinkProfile, seed: u64) -> Self {
        let generator = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { profile, generator, last_decision: None, idle_time_us: 0.0, last_arrival: Instant::ZERO }
    }

    /// Applies `profile` to later datagrams.
    pub fn set_profile(&mut self, profile: LinkProfile) {
        if profile != self.profile {
            self.profile = profile;
            self.last_decision = None;
        }
    }

    /// Returns the outcome of a datagram of `length` bytes that is sent at `now`.
    pub fn decide_outcome(&mut self, now: Instant, length: usize) -> Outcome {
        let Some(departure) = self.pass_bottleneck(now, length) else { return Outcome::Overflowed };
        if self.decide_loss(departure) {
            return Outcome::Lost;
        }
        let delay_ms = self.profile.rtt_ms / 2.0 + self.profile.jitter_ms * self.generator.random::<f64>();
        let arrival = Instant::from_micros(departure.as_micros().saturating_add((delay_ms * 1e3) as u64));
        self.last_arrival = self.last_arrival.max(arrival);
        let is_reordered = self.draw_event(self.profile.reorder_percent / 100.0);
        Outcome::Delivered {
            arrival: if is_reordered { self.last_arrival + REORDER_DELAY } else { self.last_arrival },
            copy_count: 1 + u8::from(self.draw_event(self.profile.duplicate_percent / 100.0)),
        }
    }

    /// Returns when the datagram has left the bottleneck, or `None` if the queue is full.
    fn pass_bottleneck(&mut self, now: Instant, length: usize) -> Option<Instant> {
        if self.profile.bandwidth_kbps <= 0.0 {
            return Some(now);
        }
        if self.idle_time_us > (now + MAX_QUEUE_DELAY).as_micros() as f64 {
            return None;
        }
        let duration_us = length as f64 * 8e3 / self.profile.bandwidth_kbps;
        self.idle_time_us = self.idle_time_us.max(now.as_micros() as f64) + duration_us;
        Some(Instant::from_micros(self.idle_time_us.ceil() as u64))
    }

    fn decide_loss(&mut self, now: Instant) -> bool {
        let LinkProfile { loss_percent, mean_burst_length, mean_burst_ms, .. } = self.profile;
        let loss = loss_percent / 100.0;
        let probability = match self.last_decision {
            _ if loss <= 0.0 || loss >= 1.0 => loss,
            // A two-state Markov process in continuous time decays exponentially to its stationary distribution.
            Some((time, was_lost)) if mean_burst_ms > 0.0 => {
                let elapsed_ms = (now - time).as_secs_f64() * 1e3;
                loss + (f64::from(was_lost) - loss) * (-elapsed_ms / (mean_burst_ms * (1.0 - loss))).exp()
            }
            Some((_, was_lost)) if mean_burst_length > 1.0 => {
                // Gaps last at least one datagram, so a very high loss rate lengthens the bursts.
                let recovery = (1.0 / mean_burst_length).min((1.0 - loss) / loss);
                if was_lost { 1.0 - recovery } else { recovery * loss / (1.0 - loss) }
            }
            _ => loss,
        };
        let is_lost = self.draw_event(probability);
        self.last_decision = Some((now, is_lost));
        is_lost
    }

    fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.generator.random::<f64>() < probability
    }
}
