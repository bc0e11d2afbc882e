//! The time between two batches on a batched link. A worker's cost is mostly per send, so spare CPU buys low delay.

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_INTERVAL_STRETCH, MAX_PING_ALLOWANCE, MAX_SEND_INTERVAL};

use super::Controller;

const MAX_INTERVAL_S: f64 = MAX_SEND_INTERVAL.as_secs_f64();
/// The batches per second that a worker sends at most. It sets the interval before any load has been measured.
const MAX_BATCH_RATE: f64 = 100_000.0;
/// The interval grows while the worker is busier than a target, and shrinks otherwise. A longer interval saves ever less
/// time, and adds to the delay after a keyframe. So the target rises from the first utilization to the second between
/// the two intervals.
const TARGET_UTILIZATIONS: [f64; 2] = [0.75, 0.88];
const TARGET_INTERVALS_S: [f64; 2] = [0.05, 0.15];
const MAX_STRETCHED_INTERVAL_S: f64 = MAX_INTERVAL_S + MAX_INTERVAL_STRETCH.as_secs_f64();
/// The relative change of the interval per second and unit of error. With a utilization that is averaged over
/// 250 ms, the loop's damping ratio stays above 0.6.
const GAIN_PER_S: f64 = 1.0;
const MIN_IDLE_SHARE: f64 = 0.01;
/// An interval of zero grows as fast as one of this length.
const MIN_SCALE_S: f64 = 0.01;
/// A link with more loss than this pays for a short batch with redundancy and repair requests.
const MIN_LOSSY_LOSS: f64 = 0.02;
/// Its interval is this, plus the factor times that of a clean link.
const MIN_LOSSY_INTERVAL_S: f64 = 0.03;
const LOSSY_FACTOR: f64 = 2.5;
/// It also waits, up to a limit, until a batch has several symbols, because redundancy comes in whole symbols.
const MIN_LOSSY_BATCH_LENGTH: f64 = 3500.0;
const MAX_LOSSY_BATCH_INTERVAL_S: f64 = 0.08;
/// The headers and the signature of a batch, and the most that they may take of a link's rate.
const BATCH_OVERHEAD_LENGTH: f64 = 300.0;
const MAX_OVERHEAD_SHARE: f64 = 0.05;
/// What a link may spend on batching and two repairs together, unless that leaves less than the minimum.
const DELAY_BUDGET_S: f64 = 0.36;
const MIN_BUDGET_INTERVAL_S: f64 = 0.12;
/// The same for a stretched interval.
const STRETCHED_DELAY_BUDGET_S: f64 = 0.41;

/// The send interval of one worker.
#[derive(Default)]
pub struct SendInterval {
    /// The interval of a clean, fast link.
    interval_s: f64,
    last_update: Instant,
}

impl SendInterval {
    /// Follows the `utilization` of a worker that has `link_count` batched links.
    pub fn record_utilization(&mut self, now: Instant, utilization: f64, link_count: usize) {
        let elapsed_s = (now - self.last_update).as_secs_f64().min(MAX_INTERVAL_S);
        self.last_update = now;
        let ([low_target, high_target], [start_s, end_s]) = (TARGET_UTILIZATIONS, TARGET_INTERVALS_S);
        let position = ((self.interval_s - start_s) / (end_s - start_s)).clamp(0.0, 1.0);
        let target = low_target + (high_target - low_target) * position;
        // Utilization cannot exceed 1 however far behind the worker is, so the error is the ratio of the idle shares.
        let error = ((1.0 - target) / (1.0 - utilization).max(MIN_IDLE_SHARE)).ln();
        let change_s = GAIN_PER_S * error * elapsed_s * self.interval_s.max(MIN_SCALE_S);
        self.interval_s =
            (self.interval_s + change_s).max(link_count as f64 / MAX_BATCH_RATE).min(MAX_STRETCHED_INTERVAL_S);
    }

    pub fn raise_interval(&mut self, min_interval_s: f64) {
        self.interval_s = self.interval_s.max(min_interval_s.min(MAX_STRETCHED_INTERVAL_S));
    }

    /// Returns the interval in seconds that the load requires of every link.
    pub fn get_load_interval_s(&self) -> f64 {
        self.interval_s
    }

    /// Returns the longest time in seconds between two batches that keeps `link` within its delay budget, if the worker
    /// is so busy that a keyframe makes it late.
    pub fn get_max_gap_s(&self, link: &Controller) -> Option<f64> {
        (self.interval_s > TARGET_INTERVALS_S[0])
            .then(|| (STRETCHED_DELAY_BUDGET_S - get_repair_duration_s(link)).max(MIN_BUDGET_INTERVAL_S))
    }

    /// Returns the interval in seconds for `link`. An overloaded path gets the longest, plus its queue delay,
    /// because many networks are limited in datagrams rather than bytes.
    pub fn get_interval_s(&self, link: &Controller, is_overloaded: bool) -> f64 {
        if is_overloaded {
            let queue_delay_s = link.get_queue_delay().as_secs_f64() / 2.0;
            return (MAX_INTERVAL_S + queue_delay_s.min(MAX_PING_ALLOWANCE.as_secs_f64())).max(self.interval_s);
        }
        let rate_interval_s = BATCH_OVERHEAD_LENGTH / MAX_OVERHEAD_SHARE / link.policy.pacing_rate;
        let mut interval_s = self.interval_s;
        let repair_duration_s = get_repair_duration_s(link);
        if link.policy.repair_loss > MIN_LOSSY_LOSS {
            interval_s = MIN_LOSSY_INTERVAL_S + LOSSY_FACTOR * self.interval_s;
            let batch_interval_s = MIN_LOSSY_BATCH_LENGTH / link.get_source_rate();
            interval_s = interval_s.max(batch_interval_s.min(MAX_LOSSY_BATCH_INTERVAL_S));
        }
        interval_s = interval_s.min((DELAY_BUDGET_S - repair_duration_s).max(MIN_BUDGET_INTERVAL_S));
        if link.is_rate_limited() || link.is_congested() {
            interval_s = interval_s.max(rate_interval_s);
        }
        let stretched_interval_s = self.interval_s.min(STRETCHED_DELAY_BUDGET_S - repair_duration_s);
        if stretched_interval_s > MAX_INTERVAL_S { stretched_interval_s } else { interval_s.min(MAX_INTERVAL_S) }
    }
}

/// Returns the part of the delay budget that the path of `link` takes.
fn get_repair_duration_s(link: &Controller) -> f64 {
    link.base_rtt().as_secs_f64() * if link.policy.repair_loss > MIN_LOSSY_LOSS { 2.0 } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the intervals in each second on a worker whose sends take `send_cost_s` each, beside a fixed load.
    fn simulate_worker(link_count: usize, send_cost_s: f64, fixed_utilization: f64) -> Vec<f64> {
        let mut interval = SendInterval::default();
        let mut utilization = 0.0;
        let mut intervals_s = Vec::new();
        for step in 0..6000 {
            let batch_rate = link_count as f64 / interval.interval_s.max(0.0125);
            utilization += ((fixed_utilization + batch_rate * send_cost_s).min(1.0) - utilization) * 0.04;
            interval.record_utilization(Instant::from_micros(step * 10_000), utilization, link_count);
            if step % 100 == 99 {
                intervals_s.push(interval.interval_s);
            }
        }
        intervals_s
    }

    #[test]
    fn idle_worker_sends_at_once_and_full_worker_at_the_longest_interval() {
        assert!(simulate_worker(100, 10e-6, 0.01)[59] <= 0.001);
        assert!((simulate_worker(7000, 10e-6, 0.53)[59] - MAX_INTERVAL_S).abs() < 0.002);
        assert_eq!(simulate_worker(7000, 10e-6, 0.66)[59], MAX_STRETCHED_INTERVAL_S);
    }

    #[test]
    fn interval_settles_at_the_target_utilization_without_oscillation() {
        // The second interval is 64 ms, where the target rises.
        for (link_count, target_utilization) in [(2000, TARGET_UTILIZATIONS[0]), (3000, 0.768)] {
            let intervals_s = simulate_worker(link_count, 10e-6, 0.3);
            let expected_s = link_count as f64 * 10e-6 / (target_utilization - 0.3);
            assert!(intervals_s.iter().all(|interval_s| *interval_s < expected_s * 1.15), "{intervals_s:?}");
            assert!(intervals_s[12..].iter().all(|interval_s| (interval_s / expected_s - 1.0).abs() < 0.02));
        }
    }
}
