//! Decides whether and when each datagram crosses one direction of a link.

use std::time::Duration;

use blindrelay_proto::Instant;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::bottleneck::Bottleneck;
use super::competing_flows::{CompetingFlows, CompetingStats};
use super::profile::LinkProfile;

/// The extra delay of a reordered datagram.
const REORDER_DELAY: Duration = Duration::from_millis(10);

/// What happens to one datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The bottleneck dropped it.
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
    bottleneck: Bottleneck,
    competing_flows: CompetingFlows,
    /// The arrival time of the latest datagram, without its reordering delay.
    last_arrival: Instant,
}

impl LinkModel {
    /// Creates an idle link.
    pub fn new(profile: LinkProfile, seed: u64) -> Self {
        let generator = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            profile,
            generator,
            last_decision: None,
            bottleneck: Bottleneck::default(),
            competing_flows: CompetingFlows::default(),
            last_arrival: Instant::ZERO,
        }
    }

    /// Applies `profile` to later datagrams.
    pub fn set_profile(&mut self, profile: LinkProfile) {
        if profile != self.profile {
            // A datagram on a shorter route does not wait for those that are still on the longer one.
            if profile.rtt_ms < self.profile.rtt_ms {
                self.last_arrival = Instant::ZERO;
            }
            self.profile = profile;
            self.last_decision = None;
            self.competing_flows.stop();
        }
    }

    /// Returns what the competing flows have delivered up to the latest datagram.
    pub fn get_competing_stats(&self) -> CompetingStats {
        self.competing_flows.stats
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

    /// Returns when the datagram has left the bottleneck, or `None` if it is dropped there.
    pub(super) fn pass_bottleneck(&mut self, now: Instant, length: usize) -> Option<Instant> {
        if self.profile.bandwidth_kbps <= 0.0 {
            return Some(now);
        }
        let time_us = now.as_micros() as f64;
        if self.profile.competing_flow_count > 0.0 {
            self.competing_flows.advance(&self.profile, time_us, &mut self.bottleneck, &mut self.generator);
        }
        let departure_us = self.bottleneck.enqueue(&self.profile, time_us, length)?;
        Some(Instant::from_micros(departure_us.ceil() as u64))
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
