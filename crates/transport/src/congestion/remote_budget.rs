//! The budget of the viewers of other zones.
//!
//! They share a link of unknown rate with the relay tree and the roster, so they are background traffic, as in LEDBAT
//! (RFC 6817): they start at the lowest video, gain rate slowly, and yield to a queue that other links still tolerate.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::allocation::{VideoRequest, allocate_steps, sum_step_rates};
use super::votes::{OVERLOAD_DURATION, UPDATE_INTERVAL, VOTE_DECAY, Vote, get_growth};

/// The rate grows by at most this factor in one update.
const MAX_GROWTH: f64 = 1.05;
/// Evidence needs half of the votes and this decayed count, which exceeds that of a single vote.
const MIN_VOTE_COUNT: f64 = 1.3;
/// Fewer links keep their lowest video, because their own networks may explain an overflow.
const MIN_LINK_COUNT: usize = 3;
/// The share of the rate that remains after a queue, and after an overflow.
const QUEUE_DECREASE: f64 = 0.6;
const OVERFLOW_DECREASE: f64 = 0.15;
/// Packets that are sent this soon after a decrease still meet the queue that caused it.
const DRAIN_DURATION: Duration = UPDATE_INTERVAL.saturating_mul(2);

#[derive(Default)]
pub struct RemoteBudget {
    /// In wire bytes per second, with layer 0.
    rate: f64,
    /// Whether `rate` may be too low for the lowest video of all links.
    withholds_lowest_video: bool,
    /// When the growth began.
    growth_start: Instant,
    decrease_time: Option<Instant>,
    /// Exponentially decayed counts: of all votes, of those with a queue or an overflow, and of those with an overflow.
    vote_counts: [f64; 3],
}

impl RemoteBudget {
    pub fn record_vote(&mut self, vote: Vote) {
        if self.decrease_time.is_none_or(|time| vote.start >= time + DRAIN_DURATION) {
            let flags = [true, vote.has_queue || vote.has_overflow, vote.has_overflow];
            self.vote_counts.iter_mut().zip(flags).for_each(|(count, flag)| *count += f64::from(flag));
        }
    }

    /// Returns the steps with which a new feed starts.
    pub fn get_initial_step_count(&self) -> usize {
        usize::from(!self.withholds_lowest_video)
    }

    /// Returns whether the links have recently shown a queue.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.decrease_time.is_some_and(|time| now < time + OVERLOAD_DURATION)
    }

    /// Adjusts the rate and lowers `requests` to it. Returns whether the path overflows, so that no link can wait for a keyframe.
    pub fn limit_requests(&mut self, now: Instant, requests: &mut [VideoRequest]) -> bool {
        let [_, has_queue, has_overflow] =
            self.vote_counts.map(|count| count >= MIN_VOTE_COUNT.max(self.vote_counts[0] / 2.0));
        self.vote_counts = self.vote_counts.map(|count| if has_queue { 0.0 } else { count * (1.0 - VOTE_DECAY) });
        let base_rate: f64 = requests.iter().map(|request| request.base_rate).sum();
        let step_rates = sum_step_rates(requests);
        let lowest_video_rate = base_rate + step_rates[0];
        if has_queue {
            let has_higher_rendition = requests.iter().any(|request| request.held_count > 1);
            self.withholds_lowest_video |= has_overflow && !has_higher_rendition && requests.len() >= MIN_LINK_COUNT;
            self.rate *= if has_overflow { OVERFLOW_DECREASE } else { QUEUE_DECREASE };
            (self.growth_start, self.decrease_time) = (now, Some(now));
            tracing::debug!(has_overflow, link_count = requests.len(), "the budget of remote viewers decreased");
        } else {
            if self.rate == 0.0 {
                self.growth_start = now;
            }
            self.rate *= get_growth(now - self.growth_start).min(MAX_GROWTH);
            self.withholds_lowest_video &= self.rate < lowest_video_rate || self.is_overloaded(now);
        }
        let min_rate = if self.withholds_lowest_video { base_rate } else { lowest_video_rate };
        // A rate that the links do not use is unproven. The margin lets them keep their layers while the demand fluctuates.
        let max_rate = (base_rate + step_rates.iter().sum::<f64>()) / QUEUE_DECREASE.sqrt();
        self.rate = self.rate.min(max_rate).max(min_rate);
        allocate_steps(requests, self.rate - base_rate);
        has_overflow
    }
}

#[test]
fn remote_viewers_start_at_the_lowest_video_and_lose_it_last() {
    let (mut budget, mut now, mut step_counts) = (RemoteBudget::default(), Instant::ZERO, [1; 4]);
    let mut run_updates = |update_count, has_queue, has_overflow| {
        for _ in 0..update_count {
            now += UPDATE_INTERVAL;
            let vote = Vote { weight: 0, duration_s: 0.25, start: now, has_queue, has_overflow };
            (0..4).for_each(|_| budget.record_vote(vote));
            let mut requests = super::allocation::create_requests(step_counts);
            budget.limit_requests(now, &mut requests);
            step_counts = requests.map(|request| request.step_count);
        }
        step_counts
    };
    assert_eq!(run_updates(16, false, false), [1; 4]);
    assert_eq!(run_updates(60, false, false), [3; 4]);
    assert_eq!(run_updates(20, true, false), [1; 4]);
    assert_eq!(run_updates(4, true, true), [0; 4]);
    assert_eq!(run_updates(100, false, false), [3; 4]);
}
