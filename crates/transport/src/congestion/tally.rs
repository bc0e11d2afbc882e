//! Decides from the votes of an endpoint's links whether they share a bottleneck.

use super::episode::is_heavy_loss;
use super::votes::{CERTAIN_WEIGHT, VOTE_DECAY, Vote};

/// An overload needs this mean vote, and this many standard deviations of random votes.
const MIN_MEAN_VOTE: f64 = 0.3;
const MIN_DEVIATION_COUNT: f64 = 4.0;

/// The weights of votes, each multiplied by its duration.
#[derive(Clone, Copy, Default)]
struct WeightSum {
    sum: f64,
    variance: f64,
}

impl WeightSum {
    fn add_weight(&mut self, weight: i8, duration_s: f64) {
        self.sum += duration_s * f64::from(weight);
        self.variance += (duration_s * f64::from(weight.signum())).powi(2);
    }

    fn scale(self, factor: f64) -> Self {
        Self { sum: self.sum * factor, variance: self.variance * factor * factor }
    }
}

/// Exponentially decayed sums over votes.
#[derive(Default)]
pub struct Tally {
    duration_s: f64,
    weights: WeightSum,
    /// The same if each sample that lost most of its packets is certain. One run of losses can take most of a sample of
    /// audio, so this applies only while all links together have heavy loss.
    heavy_loss_weights: WeightSum,
    expected_count: f64,
    lost_count: f64,
}

impl Tally {
    pub fn record_vote(&mut self, vote: &Vote) {
        let duration_s = f64::from(vote.duration_s);
        self.duration_s += duration_s;
        self.weights.add_weight(vote.weight, duration_s);
        self.heavy_loss_weights.add_weight(if vote.has_lost_most { CERTAIN_WEIGHT } else { vote.weight }, duration_s);
        self.expected_count += vote.expected_count;
        self.lost_count += vote.lost_count;
    }

    /// Returns whether the votes show an overload, and then discards them. Call it once in each update.
    pub fn poll_overload(&mut self) -> bool {
        let has_heavy_loss = is_heavy_loss(self.lost_count, self.expected_count);
        let WeightSum { sum, variance } = if has_heavy_loss { self.heavy_loss_weights } else { self.weights };
        let is_overloaded = sum > (self.duration_s * MIN_MEAN_VOTE).max(MIN_DEVIATION_COUNT * variance.sqrt());
        let factor = if is_overloaded { 0.0 } else { 1.0 - VOTE_DECAY };
        *self = Self {
            duration_s: self.duration_s * factor,
            weights: self.weights.scale(factor),
            heavy_loss_weights: self.heavy_loss_weights.scale(factor),
            expected_count: self.expected_count * factor,
            lost_count: self.lost_count * factor,
        };
        is_overloaded
    }
}

#[test]
fn samples_that_lost_most_packets_show_an_overload_only_if_all_links_together_have_heavy_loss() {
    for (other_lost_count, is_expected) in [(0.0, false), (2.0, true)] {
        let mut tally = Tally::default();
        for index in 0..100 {
            let has_lost_most = index % 4 == 0;
            let lost_count = if has_lost_most { 4.0 } else { other_lost_count };
            tally.record_vote(&Vote {
                duration_s: 0.25,
                has_lost_most,
                expected_count: 5.0,
                lost_count,
                ..Vote::default()
            });
        }
        assert_eq!(tally.poll_overload(), is_expected);
    }
}
