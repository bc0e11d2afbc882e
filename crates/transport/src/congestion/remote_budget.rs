//! The budget of the viewers of other zones.
//!
//! They share a link of unknown rate with the relay tree and the roster, so they are background traffic, as in LEDBAT
//! (RFC 6817): they gain higher renditions slowly, and yield to a queue that other links still tolerate.
//!
//! A dead zone's viewers arrive together. If their video filled that link, the handshakes of the rest would be lost. So a
//! crowd whose lowest rendition is large starts with audio, and gets the video in a **slow start** once it has arrived.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::allocation::{VideoRequest, allocate_steps, sum_step_rates};
use super::episode::Episode;
use super::votes::{OVERLOAD_DURATION, UPDATE_INTERVAL, VOTE_DECAY, Vote, get_growth};

/// A lowest video of up to this multiple of the audio's rate needs no slow start.
const MAX_INITIAL_RATIO: f64 = 3.0;
/// Nor do this many feeds in one update, beyond the unused rate. The half covers the differences between their rates.
const FREE_FEED_COUNT: f64 = 3.5;
/// A slow start waits for this long. It then grants this share of the lowest video, and doubles that in each update.
const ARRIVAL_DURATION: Duration = Duration::from_millis(750);
const INITIAL_SHARE: f64 = 0.25;
/// A higher mean queue delay ends it. The backlog of the crowd's audio causes that on a link without room for the video.
const MAX_START_DELAY_S: f64 = 0.015;
/// Otherwise the rate grows by at most this factor in one update.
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

/// How much of the lowest video the links get at least.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Phase {
    #[default]
    Steady,
    /// The growth begins at this time.
    SlowStart(Instant),
    /// An overflow has shown that it does not fit.
    Overflow,
}

#[derive(Default)]
pub struct RemoteBudget {
    /// In wire bytes per second, with layer 0.
    rate: f64,
    /// What new feeds may take until the next update.
    spare_rate: f64,
    phase: Phase,
    /// When the growth began.
    growth_start: Instant,
    decrease_time: Option<Instant>,
    /// Exponentially decayed counts: of all votes, of those with a queue, and of those with an overflow.
    vote_counts: [f64; 3],
    episode: Episode,
}

impl RemoteBudget {
    pub fn record_vote(&mut self, vote: Vote) {
        if self.decrease_time.is_none_or(|time| vote.start >= time + DRAIN_DURATION) {
            self.episode.record_vote(&vote);
            let flags = [true, vote.has_queue, vote.has_overflow];
            self.vote_counts.iter_mut().zip(flags).for_each(|(count, flag)| *count += f64::from(flag));
        }
    }

    /// Returns the steps with which a new feed that seeks `request` starts.
    pub fn admit_feed(&mut self, now: Instant, request: &VideoRequest) -> usize {
        let is_large = request.step_count > 0 && request.step_rates[0] > request.base_rate * MAX_INITIAL_RATIO;
        if is_large && self.phase == Phase::Steady {
            self.spare_rate -= request.step_rates[0];
            if self.spare_rate < -request.step_rates[0] * FREE_FEED_COUNT {
                tracing::debug!("a slow start of remote viewers began");
                self.phase = Phase::SlowStart(now + ARRIVAL_DURATION);
            } else {
                self.rate += request.base_rate + request.step_rates[0];
            }
        }
        request.step_count.min((self.phase == Phase::Steady || (!is_large && self.phase != Phase::Overflow)).into())
    }

    /// Returns whether the links have recently shown a queue.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.decrease_time.is_some_and(|time| now < time + OVERLOAD_DURATION)
    }

    /// Returns whether the links should send as few datagrams and as little redundancy as they can.
    pub fn is_limited(&self) -> bool {
        self.phase == Phase::Overflow
    }

    /// Adjusts the rate and lowers `requests` to it. `delays_s` are the delays of the queues that their links share.
    /// Returns whether the path overflows, so that no link can wait for a keyframe.
    pub fn limit_requests(
        &mut self,
        now: Instant,
        requests: &mut [VideoRequest],
        delays_s: impl Iterator<Item = f64>,
    ) -> bool {
        let [_, has_queue, has_overflow] =
            self.vote_counts.map(|count| count >= MIN_VOTE_COUNT.max(self.vote_counts[0] / 2.0));
        // A run of losses can take most of a few links' samples.
        let has_overflow = has_overflow && (has_queue || self.episode.has_heavy_loss());
        let is_starting = matches!(self.phase, Phase::SlowStart(_));
        let delay_sum_s: f64 = delays_s.map(|delay_s| delay_s.min(4.0 * MAX_START_DELAY_S)).sum();
        let must_decrease =
            has_queue || has_overflow || (is_starting && delay_sum_s > MAX_START_DELAY_S * requests.len() as f64);
        self.vote_counts = self.vote_counts.map(|count| if must_decrease { 0.0 } else { count * (1.0 - VOTE_DECAY) });
        let base_rate: f64 = requests.iter().map(|request| request.base_rate).sum();
        let step_rates = sum_step_rates(requests);
        if must_decrease {
            let has_higher_rendition = requests.iter().any(|request| request.held_count > 1);
            self.episode.record_decrease(now, !self.is_overloaded(now), has_queue || is_starting);
            if (has_overflow || is_starting) && !has_higher_rendition && requests.len() >= MIN_LINK_COUNT {
                self.phase = Phase::Overflow;
            }
            self.rate *= if has_overflow { OVERFLOW_DECREASE } else { QUEUE_DECREASE };
            (self.growth_start, self.decrease_time) = (now, Some(now));
            tracing::debug!(has_overflow, link_count = requests.len(), "the budget of remote viewers decreased");
        } else {
            if self.episode.poll_undo(now) && self.phase == Phase::Overflow {
                self.phase = Phase::SlowStart(now - UPDATE_INTERVAL);
            }
            if self.rate == 0.0 {
                self.growth_start = now;
            }
            self.rate *= get_growth(now - self.growth_start).min(MAX_GROWTH);
        }
        let lowest_share = match self.phase {
            Phase::Steady => 1.0,
            Phase::SlowStart(time) if now < time => 0.0,
            Phase::SlowStart(time) => INITIAL_SHARE * (now - time).div_duration_f64(UPDATE_INTERVAL).exp2(),
            Phase::Overflow => f64::from(self.rate >= base_rate + step_rates[0] && !self.is_overloaded(now)),
        };
        if lowest_share >= 1.0 {
            self.phase = Phase::Steady;
        }
        // A rate that the links do not use is unproven. The margin lets them keep their layers while the demand fluctuates.
        let max_rate = (base_rate + step_rates.iter().sum::<f64>()) / QUEUE_DECREASE.sqrt();
        self.rate = self.rate.min(max_rate).max(base_rate + step_rates[0] * lowest_share.min(1.0));
        self.spare_rate = (self.rate - base_rate - step_rates[0]).max(0.0);
        allocate_steps(requests, self.rate - base_rate);
        has_overflow
    }
}

#[cfg(test)]
mod tests {
    use super::super::allocation::create_requests;
    use super::*;

    #[test]
    fn remote_viewers_start_at_the_lowest_video_and_lose_it_last() {
        let (mut budget, mut now, mut step_counts) = (RemoteBudget::default(), Instant::ZERO, [1; 4]);
        let mut run_updates = |update_count, has_queue, has_overflow| {
            for _ in 0..update_count {
                now += UPDATE_INTERVAL;
                let vote = Vote { start: now, has_queue, has_overflow, ..Vote::default() };
                (0..4).for_each(|_| budget.record_vote(vote));
                let mut requests = create_requests(step_counts);
                budget.limit_requests(now, &mut requests, std::iter::empty());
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

    #[test]
    fn crowd_gets_a_small_video_at_once_and_a_large_one_in_a_slow_start() {
        for (base_rate, expected_counts) in [(50.0, [40; 6]), (5.0, [3, 1, 1, 9, 19, 40])] {
            let mut budget = RemoteBudget::default();
            let mut requests = create_requests([0; 40]).map(|request| VideoRequest { base_rate, ..request });
            let mut counts = vec![requests.iter().map(|request| budget.admit_feed(Instant::ZERO, request)).sum()];
            for update_index in 1..6 {
                requests.iter_mut().for_each(|request| request.step_count = 1);
                budget.limit_requests(
                    Instant::ZERO + UPDATE_INTERVAL * update_index,
                    &mut requests,
                    std::iter::empty(),
                );
                counts.push(requests.iter().map(|request| request.step_count).sum::<usize>());
            }
            assert_eq!(counts, expected_counts, "base_rate = {base_rate}");
        }
    }
}
