//! The budget that the links of one endpoint share.
//!
//! A bottleneck that many links pass, such as a relay's uplink, spreads no single link's trains. So the links vote on
//! whether they see it. The endpoint then sends fewer datagrams, and if that is not enough, the budget takes layers
//! from the newest links until the rest fit.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::REPORT_INTERVAL;

use super::sample::Sample;
use super::shared_limit::{Demand, EgressDemands, SharedLimit};
use super::{Controller, MIN_SHARED_QUEUE_DELAY_S, TARGET_DELAY_S};

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Votes lose this share of their weight in each update.
const VOTE_DECAY: f64 = 0.4;
/// An overload needs this many links with media, this mean vote, and this many standard deviations of random votes.
const MIN_LINK_COUNT: usize = 10;
const MIN_MEAN_VOTE: f64 = 0.3;
const MIN_DEVIATION_COUNT: f64 = 4.0;
/// A link votes only if it has recently been free of decreases for this long, or since its start for that.
const VOTE_WINDOW: Duration = Duration::from_secs(5);
const MIN_VOTER_AGE: Duration = Duration::from_millis(1500);
/// Runs of losses on a link within P5's limits rarely take this share of a sample.
const OVERFLOW_LOSS: f64 = 0.5;
/// The weight of a vote on such a loss or on a shared queue, which are no chance.
const CERTAIN_WEIGHT: i8 = 2;
/// A queue does not vote while its delay falls by this much each second.
const MIN_DRAIN_RATE: f64 = 0.1;
/// The first votes for an overload lower the budget only if the mean queue delay exceeds this.
const MAX_TRIAL_DELAY_S: f64 = 0.3;
/// A decrease leaves room to drain the queue in this time.
const DRAIN_DURATION_S: f64 = 2.0;
/// The duration of an overload that `record_overload` reports.
const BRIEF_OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// The endpoint counts as overloaded for this long after the last votes for that.
const OVERLOAD_DURATION: Duration = Duration::from_secs(10);
/// Its links then return to their usual load one by one in this time, so that a bottleneck fills again only slowly.
const RECOVERY_DURATION: Duration = Duration::from_secs(16);
/// The budget's share of a bottleneck. The rest is for keyframes, which all links send at once.
const BOTTLENECK_SHARE: f64 = 0.8;
/// At `t` after its decrease, a budget that is in use grows by the share `t² / GROWTH_S³` each second: by a fifth in
/// 5 s, and from the audio's rate to that of twenty times as much video in 13 s.
const GROWTH_S: f64 = 6.0;
/// A learned budget ends when it exceeds the demand by this factor.
const MAX_SPARE_RATIO: f64 = 1.5;
/// Keeps rounding from taking the last protected layer.
const ROUNDING_MARGIN: f64 = 1.001;

/// One link's evidence of a shared bottleneck.
#[derive(Clone, Copy, Debug)]
pub struct Vote {
    /// Positive for it, negative against it, or 0.
    weight: i8,
    /// The time since the link's last vote. A link in trouble reports more often, and must not count more for that.
    duration_s: f32,
    /// The evidence is about the packets that were sent from this time on.
    start: Instant,
}

/// The part of a link's controller that votes.
pub struct Voter {
    start: Instant,
    last_vote: Instant,
    vote_end: Instant,
    last_delay_s: f64,
    delivery_rate: f64,
}

impl Voter {
    pub fn new(now: Instant) -> Self {
        Self { start: now, last_vote: now, vote_end: now, last_delay_s: 0.0, delivery_rate: 0.0 }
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
        let duration = (sample.now - self.last_vote).min(REPORT_INTERVAL);
        if duration < UPDATE_INTERVAL.mul_f32(0.75) {
            return None;
        }
        self.last_vote = sample.now;
        let last_delay_s = std::mem::replace(&mut self.last_delay_s, sample.min_delay_s);
        let standing_delay_s = last_delay_s.min(sample.min_delay_s);
        let growth_s = sample.min_delay_s - last_delay_s;
        let weight = if standing_delay_s > MIN_SHARED_QUEUE_DELAY_S {
            CERTAIN_WEIGHT * i8::from(growth_s > -MIN_DRAIN_RATE * sample.duration_s)
        } else if sample.lost_count > sample.expected_count * OVERFLOW_LOSS {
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
        })
    }
}

/// Exponentially decayed sums over votes, each multiplied by its duration.
#[derive(Default)]
struct Tally {
    count: f64,
    sum: f64,
    variance: f64,
}

pub struct EgressBudget {
    /// The configured limit.
    limit: Option<SharedLimit>,
    release_time: Instant,
    /// What the votes have shown; infinite without a shared bottleneck.
    learned_rate: f64,
    tally: Tally,
    has_overload_votes: bool,
    next_update: Instant,
    decrease_time: Instant,
    overload_end: Instant,
    recovery_end: Instant,
    is_congested: bool,
    /// The share of the granted rate that the links of all endpoints of `limit` need without video.
    base_share: f64,
}

impl EgressBudget {
    pub fn new(max_rate: Option<f64>) -> Self {
        Self {
            limit: max_rate.map(|total_rate| SharedLimit { total_rate, demands: EgressDemands::new(1), index: 0 }),
            release_time: Instant::ZERO,
            learned_rate: f64::INFINITY,
            tally: Tally::default(),
            has_overload_votes: false,
            next_update: Instant::ZERO,
            decrease_time: Instant::ZERO,
            overload_end: Instant::ZERO,
            recovery_end: Instant::ZERO,
            is_congested: false,
            base_share: 0.0,
        }
    }

    /// Makes the configured limit that of all endpoints of `demands`, among which this one has `index`.
    pub fn share_limit(&mut self, demands: EgressDemands, index: usize) {
        self.limit = self.limit.take().map(|limit| SharedLimit { demands, index, ..limit });
    }

    pub fn max_rate(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.total_rate)
    }

    pub fn limited_length(&self) -> u64 {
        self.limit.as_ref().map_or(0, SharedLimit::get_sent_length)
    }

    /// Returns whether the budget keeps a link from a layer that it seeks.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Returns whether a new feed must wait for a grant, because this endpoint or one that shares its limit is congested.
    pub fn withholds_new_feeds(&self) -> bool {
        self.is_congested || self.limit.as_ref().is_some_and(SharedLimit::is_congested)
    }

    /// Returns whether every link should send as few datagrams and as little redundancy as it can.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.is_congested || now < self.overload_end
    }

    /// Returns whether the link with this random `phase` should.
    pub fn is_link_overloaded(&self, now: Instant, phase: u8) -> bool {
        self.is_overloaded(now)
            || (now < self.recovery_end && self.recovery_end - now > RECOVERY_DURATION / 256 * phase.into())
    }

    /// Returns whether any link does.
    pub fn is_recovering(&self, now: Instant) -> bool {
        self.is_link_overloaded(now, 0)
    }

    pub fn base_share(&self) -> f64 {
        self.base_share
    }

    /// Treats the endpoint as overloaded for a moment, without votes.
    pub fn record_overload(&mut self, now: Instant) {
        self.overload_end = self.overload_end.max(now + BRIEF_OVERLOAD_DURATION);
    }

    /// Ignores a vote on packets that were sent before the last decrease.
    pub fn record_vote(&mut self, vote: Vote) {
        if vote.start < self.decrease_time {
            return;
        }
        let duration_s = f64::from(vote.duration_s);
        self.tally.count += duration_s;
        self.tally.sum += duration_s * f64::from(vote.weight);
        self.tally.variance += (duration_s * f64::from(vote.weight.signum())).powi(2);
    }

    pub fn record_send(&mut self, now: Instant, length: usize) {
        if let Some(limit) = self.limit.as_ref().filter(|_| length > 0) {
            self.release_time = limit.record_send(now, length);
        }
    }

    /// Returns when the configured limit permits the next send.
    pub fn get_release_time(&self) -> Instant {
        self.release_time
    }

    /// Returns whether `update_links` is due and has something to decide.
    pub fn needs_update(&mut self, now: Instant) -> bool {
        if now < self.next_update {
            return false;
        }
        self.next_update = now + UPDATE_INTERVAL;
        let Tally { count, sum, variance } = self.tally;
        self.has_overload_votes = sum > (count * MIN_MEAN_VOTE).max(MIN_DEVIATION_COUNT * variance.sqrt());
        let weight = if self.has_overload_votes { 0.0 } else { 1.0 - VOTE_DECAY };
        self.tally = Tally { count: count * weight, sum: sum * weight, variance: variance * weight * weight };
        self.limit.is_some() || self.learned_rate.is_finite() || self.has_overload_votes
    }

    /// Adjusts the budget and divides it. The controllers that come first in `links` keep their layers, and
    /// only a configured limit takes those of the first `protected_count`. The first `unbatched_count` also precede the video
    /// of the other endpoints that share the limit.
    pub fn update_links(
        &mut self,
        now: Instant,
        links: &mut [&mut Controller],
        protected_count: usize,
        unbatched_count: usize,
    ) {
        let next_update = self.next_update;
        let get_demand = |link: &&mut Controller| link.layers.get_sought_rate(next_update) / link.media_share;
        let get_base_demand = |link: &&mut Controller| link.layers.get_base_rate() / link.media_share;
        let demand: f64 = links.iter().map(get_demand).sum();
        let base_demand: f64 = links.iter().map(get_base_demand).sum();
        let priority_demand: f64 =
            links[..unbatched_count].iter().map(|link| get_demand(link) - get_base_demand(link)).sum();
        let delivery_rate: f64 = links.iter().map(|link| link.voter.delivery_rate).sum();
        if links.len() >= MIN_LINK_COUNT && self.has_overload_votes {
            let delay_s = links.iter().map(|link| link.voter.last_delay_s).sum::<f64>() / links.len() as f64;
            // Fewer datagrams may suffice. Behind a long queue the links have tried that by themselves.
            if self.is_overloaded(now) || delay_s > MAX_TRIAL_DELAY_S {
                let bottleneck_rate = delivery_rate.min(demand).min(self.learned_rate);
                self.learned_rate = bottleneck_rate * BOTTLENECK_SHARE / (1.0 + delay_s.max(0.0) / DRAIN_DURATION_S);
            }
            self.decrease_time = now;
            self.overload_end = now + OVERLOAD_DURATION;
            self.recovery_end = self.overload_end + RECOVERY_DURATION;
        } else if self.learned_rate > demand * MAX_SPARE_RATIO {
            self.learned_rate = f64::INFINITY;
        } else {
            let elapsed_s = (now - self.decrease_time).as_secs_f64();
            self.learned_rate *= 1.0 + UPDATE_INTERVAL.as_secs_f64() * elapsed_s.powi(2) / GROWTH_S.powi(3);
            if now > self.decrease_time + VOTE_WINDOW {
                // What has been delivered without votes passes the bottleneck.
                self.learned_rate = self.learned_rate.max(delivery_rate * BOTTLENECK_SHARE);
            }
        }
        // A lower budget would take nothing more from the links, and would take longer to grow back.
        let (protected_links, other_links) = links.split_at(protected_count);
        let min_rate: f64 = protected_links.iter().map(get_demand).chain(other_links.iter().map(get_base_demand)).sum();
        self.learned_rate = self.learned_rate.max(min_rate * ROUNDING_MARGIN);
        let first_rate = (base_demand + priority_demand) / BOTTLENECK_SHARE;
        let available_rate = self.limit.as_ref().map_or(f64::INFINITY, |limit| limit.get_available_rate(first_rate));
        let rate = self.learned_rate.min(available_rate * BOTTLENECK_SHARE);
        let siblings = self.limit.as_ref().map(SharedLimit::get_sibling_demand).unwrap_or_default();
        let sibling_rate = (siblings.base_rate + siblings.priority_rate + siblings.granted_rate) * BOTTLENECK_SHARE;
        let total_base_demand = base_demand + siblings.base_rate * BOTTLENECK_SHARE;
        self.base_share = (total_base_demand / (demand.min(rate) + sibling_rate).max(1.0)).min(1.0);
        self.is_congested = demand > rate;
        let mut granted_rate = demand;
        if self.is_congested {
            let mut spare_rate = rate - base_demand;
            for link in links {
                let base_rate = link.layers.get_base_rate();
                let layer_rate = link.layers.apply_budget(now, next_update, base_rate + spare_rate * link.media_share);
                spare_rate -= (layer_rate - base_rate) / link.media_share;
                link.update_policy(now);
            }
            granted_rate = rate - spare_rate;
        } else {
            links.iter_mut().for_each(|link| link.layers.remove_budget());
        }
        if let Some(limit) = &self.limit {
            limit.set_congested(demand > available_rate * BOTTLENECK_SHARE);
            limit.set_demand(Demand {
                base_rate: base_demand / BOTTLENECK_SHARE,
                priority_rate: priority_demand / BOTTLENECK_SHARE,
                granted_rate: (granted_rate - base_demand - priority_demand).max(0.0) / BOTTLENECK_SHARE,
            });
        }
    }
}
