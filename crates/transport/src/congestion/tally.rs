//! Decides from the votes of an endpoint's links whether they share a bottleneck.

use super::votes::{VOTE_DECAY, Vote};

/// An overload needs this mean vote, and this many standard deviations of random votes.
const MIN_MEAN_VOTE: f64 = 0.3;
const MIN_DEVIATION_COUNT: f64 = 4.0;

/// Exponentially decayed sums over votes, each multiplied by its duration.
#[derive(Default)]
pub struct Tally {
    count: f64,
    sum: f64,
    variance: f64,
}

impl Tally {
    pub fn record_vote(&mut self, vote: &Vote) {
        let duration_s = f64::from(vote.duration_s);
        self.count += duration_s;
        self.sum += duration_s * f64::from(vote.weight);
        self.variance += (duration_s * f64::from(vote.weight.signum())).powi(2);
    }

    /// Returns whether the votes show an overload, and then discards them. Call it once in each update.
    pub fn poll_overload(&mut self) -> bool {
        let Self { count, sum, variance } = *self;
        let is_overloaded = sum > (count * MIN_MEAN_VOTE).max(MIN_DEVIATION_COUNT * variance.sqrt());
        let factor = if is_overloaded { 0.0 } else { 1.0 - VOTE_DECAY };
        *self = Self { count: count * factor, sum: sum * factor, variance: variance * factor * factor };
        is_overloaded
    }
}
