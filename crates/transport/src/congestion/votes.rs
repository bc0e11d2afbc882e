//! Each link's evidence of a bottleneck that it shares with others, and the timing of the budgets that follow it.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::REPORT_INTERVAL;

use super::sample::Sample;
use super::{MIN_SHARED_QUEUE_DELAY_S, TARGET_DELAY_S};

pub const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Votes lose this share of their weight in each update.
pub const VOTE_DECAY: f64 = 0.4;
/// The endpoint counts as overloaded for this long after the last votes for that.
pub const OVERLOAD_DURATION: Duration = Duration::from_secs(10);
/// A link votes only if it has recently been free of decreases for this long, or since its start for that.
pub const VOTE_WINDOW: Duration = Duration::from_secs(5);
const MIN_VOTER_AGE: Duration = Duration::from_millis(1500);
/// Runs of losses on a link within P5's limits rarely take this share of a sample.
const OVERFLOW_LOSS: f64 = 0.5;
/// The weight of a vote on such a loss or on a shared queue, which are no chance.
const CERTAIN_WEIGHT: i8 = 2;
/// A queue does not vote while its delay falls by this much each second.
const MIN_DRAIN_RATE: f64 = 0.1;
/// At `t` after its decrease, a budget that is in use grows by the share `t² / GROWTH_S³` each second: by a fifth in
/// 5 s, and from the audio's rate to that of twenty times as much video in 13 s.
const GROWTH_S: f64 = 6.0;
/// Background traffic yields to a standing queue of this delay.
const BACKGROUND_DELAY_S: f64 = 0.04;

/// Returns the factor by which a budget grows in one update, `elapsed` after its decrease.
pub fn get_growth(elapsed: Duration) -> f64 {
    1.0 + UPDATE_INTERVAL.as_secs_f64() * elapsed.as_secs_f64().powi(2) / GROWTH_S.powi(3)
}

/// One link's evidence of a shared bottleneck.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vote {
    /// Positive for it, negative against it, or 0.
    pub weight: i8,
    /// The time since the link's last vote. A link in trouble reports more often, and must not count more for that.
    pub duration_s: f32,
    /// The evidence is about the packets that were sent from this time on.
    pub start: Instant,
    /// Whether a queue of `BACKGROUND_DELAY_S` stands, and whether a long one or heavy loss does, that the link does not explain.
    pub has_queue: bool,
    pub has_overflow: bool,
    /// The sample's packets, and those of them that were lost.
    pub expected_count: f64,
    pub lost_count: f64,
}

/// The part of a link's controller that votes.
pub struct Voter {
    start: Instant,
    last_vote: Instant,
    vote_end: Instant,
    had_heavy_loss: bool,
    pub last_delay_s: f64,
    /// The same, or 0 if the link's own bottleneck explains it.
    pub shared_delay_s: f64,
    pub delivery_rate: f64,
}

impl Voter {
    pub fn new(now: Instant) -> Self {
        Self {
            start: now,
            last_vote: now,
            vote_end: now,
            had_heavy_loss: false,
            last_delay_s: 0.0,
            shared_delay_s: 0.0,
            delivery_rate: 0.0,
        }
    }

    /// A new link, and one that overflows a bottleneck of its own again and again, vote only on queues.
    /// One whose trains show a bottleneck of its own does not vote.
    /// Random loss, jitter and a longer route give as many votes against as for.
    pub fn cast_vote(&mut self, sample: &Sample, decrease_time: Instant) -> Option<Vote> {
        self.delivery_rate += (sample.delivery_rate - self.delivery_rate) * sample.duration_s.min(1.0);
        let min_age = if decrease_time == self.start { MIN_VOTER_AGE } else { VOTE_WINDOW };
        if sample.now > decrease_time + min_age {
            self.vote_end = sample.now + VOTE_WINDOW;
        }
        // One sample has all the loss of an outage, whereas an overflow lasts.
        let had_heavy_loss = std::mem::replace(&mut self.had_heavy_loss, sample.has_heavy_loss());
        let is_outage = sample.has_outage && !had_heavy_loss;
        let duration = (sample.now - self.last_vote).min(REPORT_INTERVAL);
        if duration < UPDATE_INTERVAL.mul_f32(0.75) {
            return None;
        }
        self.last_vote = sample.now;
        let last_delay_s = std::mem::replace(&mut self.last_delay_s, sample.min_delay_s);
        let standing_delay_s = last_delay_s.min(sample.min_delay_s);
        self.shared_delay_s = if sample.has_small_share() { sample.min_delay_s } else { 0.0 };
        let growth_s = sample.min_delay_s - last_delay_s;
        let weight = if standing_delay_s > MIN_SHARED_QUEUE_DELAY_S {
            CERTAIN_WEIGHT * i8::from(growth_s > -MIN_DRAIN_RATE * sample.duration_s)
        } else if !is_outage && sample.lost_count > sample.expected_count * OVERFLOW_LOSS {
            CERTAIN_WEIGHT
        } else {
            let has_queue = standing_delay_s > TARGET_DELAY_S;
            let is_queue_decisive = has_queue && (sample.tail_loss_count == 0.0 || growth_s > TARGET_DELAY_S / 4.0);
            let evidence = if is_queue_decisive { growth_s } else { sample.tail_loss_count };
            i8::from(evidence > 0.0) - i8::from(evidence < 0.0)
        };
        let may_vote = (sample.now < self.vote_end && sample.has_small_share()) || sample.has_shared_queue();
        Some(Vote {
            weight: if may_vote { weight } else { 0 },
            duration_s: duration.as_secs_f32(),
            start: sample.start,
            has_queue: sample.has_small_share() && standing_delay_s > BACKGROUND_DELAY_S,
            has_overflow: sample.has_small_share() && (weight == CERTAIN_WEIGHT || sample.has_heavy_loss()),
            expected_count: sample.expected_count,
            lost_count: sample.lost_count,
        })
    }
}
