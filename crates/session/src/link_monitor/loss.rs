//! Detects loss far above the 20% that P5 tolerates.

/// Halfway between the tolerated loss and a loss of one half.
pub const HEAVY_LOSS: f64 = 0.35;
/// The suspicion starts once this many more packets were lost than `HEAVY_LOSS` explains. At 20% loss in bursts of
/// four, that happens a few times in a million packets; at 50% loss it takes about 240 packets.
const MAX_EXCESS_COUNT: f64 = 36.0;
/// The loss has paused once the excess is this far below its maximum, which takes a dozen packets without a loss.
const MIN_PAUSE_COUNT: f64 = 4.0;
/// An estimate needs this many packets.
const MIN_SAMPLE_COUNT: f64 = 32.0;
/// An estimate follows about this many of the latest packets.
const MAX_SAMPLE_COUNT: f64 = 400.0;

/// A cumulative sum test on a link's packet counts, and an estimate of its loss.
#[derive(Default)]
pub struct LossDetector {
    last_expected_count: u64,
    last_received_count: u64,
    excess_count: f64,
    is_heavy: bool,
    sample_count: f64,
    lost_count: f64,
}

impl LossDetector {
    /// Records the link's totals of the packets that the peer sent and of those that arrived.
    pub fn record_counts(&mut self, expected_count: u64, received_count: u64) {
        let sample_count = expected_count.saturating_sub(self.last_expected_count) as f64;
        // A reordered packet makes this negative, which corrects the earlier loss.
        let lost_count = sample_count - received_count.saturating_sub(self.last_received_count) as f64;
        self.last_expected_count = expected_count;
        self.last_received_count = received_count;

        let scale = (MAX_SAMPLE_COUNT / (self.sample_count + sample_count)).min(1.0);
        self.sample_count = (self.sample_count + sample_count) * scale;
        self.lost_count = (self.lost_count + lost_count) * scale;

        self.excess_count = (self.excess_count + lost_count - sample_count * HEAVY_LOSS).clamp(0.0, MAX_EXCESS_COUNT);
        if self.excess_count == MAX_EXCESS_COUNT && !self.is_heavy {
            self.is_heavy = true;
            // The packets that raised the suspicion are a biased sample, so the comparison does not use them.
            self.sample_count = 0.0;
            self.lost_count = 0.0;
        } else if self.excess_count == 0.0 {
            self.is_heavy = false;
        }
    }

    pub fn is_heavy(&self) -> bool {
        self.is_heavy
    }

    /// Returns whether the latest packets still show heavy loss.
    pub fn is_ongoing(&self) -> bool {
        self.excess_count > MAX_EXCESS_COUNT - MIN_PAUSE_COUNT
    }

    /// Returns the recent share of lost packets, or `None` with fewer than `MIN_SAMPLE_COUNT` packets.
    pub fn estimate_loss(&self) -> Option<f64> {
        (self.sample_count >= MIN_SAMPLE_COUNT).then(|| self.lost_count / self.sample_count)
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::Entropy;

    use super::*;

    /// Returns how many packets pass before the first suspicion, with losses in bursts of four on average.
    fn count_packets_until_suspicion(loss: f64, seed: u64, max_count: u64) -> Option<u64> {
        let mut entropy = Entropy::from_seed(seed);
        let mut detector = LossDetector::default();
        let mut is_lost = false;
        let mut received_count = 0;
        (1..max_count).find(|expected_count| {
            let probability = if is_lost { 0.75 } else { 0.25 * loss / (1.0 - loss) };
            is_lost = (entropy.generate_u64() as f64) < probability * u64::MAX as f64;
            received_count += u64::from(!is_lost);
            detector.record_counts(*expected_count, received_count);
            detector.is_heavy()
        })
    }

    #[test]
    fn tolerated_loss_rarely_raises_a_suspicion() {
        // 10,000 packets are a minute of video.
        let suspicion_count = (0..100).filter_map(|seed| count_packets_until_suspicion(0.2, seed, 10_000)).count();
        assert!(suspicion_count <= 10, "{suspicion_count}");
    }

    #[test]
    fn loss_of_one_half_raises_a_suspicion_within_1000_packets() {
        assert!((0..100).all(|seed| count_packets_until_suspicion(0.5, seed, 1000).is_some()));
    }

    #[test]
    fn suspicion_ends_with_the_loss() {
        let mut detector = LossDetector::default();
        detector.record_counts(1000, 400);
        assert!(detector.is_heavy() && detector.estimate_loss().is_none());
        detector.record_counts(1200, 600);
        assert_eq!((detector.is_heavy(), detector.estimate_loss()), (false, Some(0.0)));
    }
}
