//! Tells the link's own loss, which gets repair, from the loss that the sender causes.

use super::TARGET_DELAY_S;
use super::sample::Sample;

/// The loss that P5 tolerates, plus a margin. Any more counts as an overflow.
pub const MAX_LINK_LOSS: f64 = 0.25;
/// Assumed with the weight of `PRIOR_COUNT` packets, so that a new link protects its first messages.
const PRIOR_LOSS: f64 = 0.1;
const PRIOR_COUNT: f64 = 10.0;
/// The memory of the link's own loss.
const LOSS_WINDOW_S: f64 = 4.0;
const OVERFLOW_WINDOW_S: f64 = 1.0;
/// An overflow exceeds the noise of independent losses by this factor. Runs of three losses double that noise.
const OVERFLOW_DEVIATION_COUNT: f64 = 6.0;
/// A cut burst is evidence of its own. Few packets pass a shallow queue, so their counts alone would take a second.
const CUT_BURST_DEVIATION_COUNT: f64 = 2.0;

/// Exponentially decayed packet counts.
#[derive(Clone, Copy, Default)]
struct Counts {
    expected: f64,
    lost: f64,
    tail_lost: f64,
}

impl Counts {
    fn add_sample(&mut self, sample: &Sample, window_s: f64) {
        let decay = window_s / (window_s + sample.duration_s);
        self.expected = self.expected * decay + sample.expected_count;
        self.lost = self.lost * decay + sample.lost_count;
        self.tail_lost = self.tail_lost * decay + sample.tail_loss_count;
    }
}

/// Random loss hits both halves of a burst alike, however bursty it is. A full queue or a policer drops the second.
pub struct LossEstimator {
    link_loss: f64,
    recent: Counts,
    /// The samples that showed no overflow.
    baseline: Counts,
    /// All samples.
    total: Counts,
    /// Whether the previous tested sample had an outage.
    had_outage: bool,
}

impl Default for LossEstimator {
    fn default() -> Self {
        let baseline = Counts { expected: PRIOR_COUNT, lost: PRIOR_COUNT * PRIOR_LOSS, tail_lost: 0.0 };
        Self { link_loss: PRIOR_LOSS, recent: Counts::default(), baseline, total: Counts::default(), had_outage: false }
    }
}

impl LossEstimator {
    pub fn link_loss(&self) -> f64 {
        self.link_loss
    }

    /// Returns the share of packets that are lost for any reason.
    pub fn get_total_loss(&self) -> f64 {
        (self.total.lost / self.total.expected.max(1.0)).clamp(0.0, 1.0)
    }

    /// Updates the total loss.
    pub fn record_sample(&mut self, sample: &Sample) {
        self.total.add_sample(sample, LOSS_WINDOW_S);
    }

    /// Halves `link_loss`, because a full queue may have caused it.
    pub fn halve_link_loss(&mut self) {
        self.baseline.lost /= 2.0;
        self.baseline.tail_lost /= 2.0;
        self.update_link_loss();
    }

    /// Starts the test for an overflow anew, after a decrease.
    pub fn restart_test(&mut self) {
        self.recent = Counts::default();
    }

    /// Also removes the recent samples from `link_loss`, because an overflow may have begun in them.
    pub fn discard_recent_samples(&mut self) {
        let recent = std::mem::take(&mut self.recent);
        let expected = self.baseline.expected - recent.expected;
        if expected >= PRIOR_COUNT {
            let lost = (self.baseline.lost - recent.lost).max(0.0);
            self.baseline = Counts { expected, lost, tail_lost: self.baseline.tail_lost - recent.tail_lost };
        } else {
            let lost = PRIOR_COUNT * self.link_loss.min(PRIOR_LOSS);
            self.baseline = Counts { expected: PRIOR_COUNT, lost, tail_lost: 0.0 };
        }
        self.update_link_loss();
    }

    /// Returns the share of packets that passed the bottleneck if it overflows, and otherwise updates `link_loss`.
    pub fn detect_overflow(&mut self, sample: &Sample) -> Option<f64> {
        let mut recent = self.recent;
        recent.add_sample(sample, OVERFLOW_WINDOW_S);
        let Counts { expected, lost, tail_lost } = recent;
        let excess_count = tail_lost.max(lost - MAX_LINK_LOSS * expected);
        // A bottleneck passes the head of a burst. An outage takes all of it, and counts only if it repeats or meets a queue.
        let has_tail = tail_lost >= 1.0;
        let is_suspect = has_tail && sample.has_cut_burst && sample.has_heavy_loss();
        let deviation_count = if is_suspect { CUT_BURST_DEVIATION_COUNT } else { OVERFLOW_DEVIATION_COUNT };
        let is_repeated = std::mem::replace(&mut self.had_outage, sample.has_outage);
        let is_outage = sample.has_outage && !is_repeated && !has_tail && sample.max_delay_s <= TARGET_DELAY_S;
        if !is_outage && excess_count > deviation_count * (self.link_loss * expected + 1.0).sqrt() {
            return Some(((1.0 - lost / expected) / (1.0 - self.link_loss)).clamp(0.0, 1.0));
        }
        self.recent = recent;
        self.baseline.add_sample(sample, LOSS_WINDOW_S);
        // A late packet cancels a loss that may have been discarded already.
        self.baseline.lost = self.baseline.lost.max(0.0);
        self.update_link_loss();
        None
    }

    fn update_link_loss(&mut self) {
        // Random loss has a tail too, of about its square root.
        let own_lost = self.baseline.lost - (self.baseline.tail_lost - self.baseline.lost.max(0.0).sqrt()).max(0.0);
        self.link_loss = (own_lost / self.baseline.expected.max(1.0)).clamp(0.0, MAX_LINK_LOSS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(lost_count: f64, tail_loss_count: f64) -> Sample {
        Sample { duration_s: 0.2, expected_count: 40.0, lost_count, tail_loss_count, ..Sample::default() }
    }

    #[test]
    fn even_loss_of_20_percent_is_the_links_own() {
        let mut estimator = LossEstimator::default();
        for index in 0..100 {
            assert_eq!(estimator.detect_overflow(&create_sample(8.0, [4.0, -4.0][index % 2])), None);
        }
        assert!((estimator.link_loss() - 0.2).abs() < 0.01, "link_loss is {}", estimator.link_loss());
    }

    #[test]
    fn tail_loss_of_20_percent_is_an_overflow_and_gets_no_repair() {
        let mut estimator = LossEstimator::default();
        let sample_count = (1..10).find(|_| estimator.detect_overflow(&create_sample(8.0, 8.0)).is_some());
        assert!(sample_count.is_some_and(|count| count <= 3), "sample_count is {sample_count:?}");
        estimator.discard_recent_samples();
        (0..2).for_each(|_| _ = estimator.detect_overflow(&create_sample(0.0, 0.0)));
        assert!(estimator.link_loss() < 0.03, "link_loss is {}", estimator.link_loss());
    }

    #[test]
    fn a_lost_burst_is_an_overflow_only_if_its_head_has_passed_or_the_next_is_lost_too() {
        let sample = Sample { expected_count: 18.0, has_outage: true, has_cut_burst: true, ..create_sample(16.0, 0.0) };
        let mut estimator = LossEstimator::default();
        assert_eq!([(); 2].map(|()| estimator.detect_overflow(&sample).is_some()), [false, true]);
        assert!(LossEstimator::default().detect_overflow(&Sample { tail_loss_count: 2.0, ..sample }).is_some());
    }

    #[test]
    fn late_packets_hide_no_later_loss() {
        let mut estimator = LossEstimator::default();
        (0..5).for_each(|_| _ = estimator.detect_overflow(&create_sample(-40.0, 0.0)));
        (0..20).for_each(|_| _ = estimator.detect_overflow(&create_sample(6.0, 0.0)));
        assert!(estimator.link_loss() > 0.1, "link_loss is {}", estimator.link_loss());
    }

    #[test]
    fn even_loss_beyond_the_limit_is_an_overflow() {
        let mut estimator = LossEstimator::default();
        assert!((0..5).any(|_| estimator.detect_overflow(&create_sample(24.0, 0.0)).is_some()));
    }
}
