//! The budget that the links of one endpoint share.
//!
//! A bottleneck that many links pass, such as a relay's uplink, spreads no single link's trains. So the links vote on
//! whether they see it. The endpoint then sends fewer datagrams, and if that is not enough, the budget caps their layers.
//! So do a configured limit, the owner's limit of the video, and the [`RemoteBudget`].

use std::time::Duration;

use blindrelay_proto::Instant;

use super::allocation::{CapMode, VideoRequest, allocate_steps, sum_step_rates};
use super::episode::Episode;
use super::remote_budget::RemoteBudget;
use super::shared_limit::{Demand, EgressDemands, SharedLimit};
use super::votes::{OVERLOAD_DURATION, UPDATE_INTERVAL, VOTE_DECAY, VOTE_WINDOW, Vote, get_growth};
use super::{Controller, TARGET_DELAY_S};

/// An overload needs this many links with media, this mean vote, and this many standard deviations of random votes.
const MIN_LINK_COUNT: usize = 10;
const MIN_MEAN_VOTE: f64 = 0.3;
const MIN_DEVIATION_COUNT: f64 = 4.0;
/// The first votes for an overload lower the budget only if the mean queue delay exceeds this.
const MAX_TRIAL_DELAY_S: f64 = 0.3;
/// A decrease leaves room to drain the queue in this time.
const DRAIN_DURATION_S: f64 = 2.0;
/// The duration of an overload that `record_overload` reports.
const BRIEF_OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// After `OVERLOAD_DURATION`, the links return to their usual load one by one in this time, so that a bottleneck fills again only slowly.
const RECOVERY_DURATION: Duration = Duration::from_secs(16);
/// The budget's share of a bottleneck. The rest is for keyframes, which all links send at once.
const BOTTLENECK_SHARE: f64 = 0.8;
/// A learned budget ends when it exceeds the demand by this factor.
const MAX_SPARE_RATIO: f64 = 1.5;
/// Keeps rounding from taking the last protected layer.
const ROUNDING_MARGIN: f64 = 1.001;

/// The classes of links, in the order in which they get video. Both classes of viewers get each step together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkClass {
    /// Only a configured limit takes its layers.
    Protected,
    Unbatched,
    Viewer,
    RemoteViewer,
}

/// An owner's limit of the video of all batched links, in wire bytes per second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct VideoLimit {
    /// The most that they get with higher renditions.
    pub rate: f64,
    /// The most that they get without. It is at least `rate`.
    pub lowest_rate: f64,
    /// Whether a rendition beyond the limit stops at once, instead of at a keyframe of a lower one.
    pub is_urgent: bool,
}

impl VideoLimit {
    const NONE: Self = Self { rate: f64::INFINITY, lowest_rate: f64::INFINITY, is_urgent: false };
}

/// The media of an endpoint's batched links, in wire bytes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ViewerRates {
    /// Layer 0.
    pub base: f64,
    /// The video that the budget allows.
    pub granted_video: f64,
    /// The video that the links would send or probe without the budget.
    pub sought_video: f64,
    /// Whether a limit of the whole endpoint leaves a link without video.
    pub withholds_lowest_video: bool,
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
    episode: Episode,
    has_overload_votes: bool,
    next_update: Instant,
    decrease_time: Instant,
    overload_end: Instant,
    recovery_end: Instant,
    is_congested: bool,
    /// Whether `learned_rate` causes that, rather than the configured limit.
    is_learned_rate_reached: bool,
    /// Whether the budget is short of the lowest video. Until then, higher renditions give way before any repair does.
    is_exhausted: bool,
    /// The share of the granted rate that the links of all endpoints of `limit` need without video.
    base_share: f64,
    /// The owner's limit of the batched links' video.
    video_limit: Option<VideoLimit>,
    viewer_rates: ViewerRates,
    /// What new feeds may take until the next update: at any layer, and at the lowest video, which displaces higher renditions.
    spare_rate: f64,
    lowest_spare_rate: f64,
    /// Whether a link has a cap or is remote, so that the updates must go on.
    has_capped_links: bool,
    remote: RemoteBudget,
}

impl EgressBudget {
    pub fn new(max_rate: Option<f64>) -> Self {
        Self {
            limit: max_rate.map(|total_rate| SharedLimit { total_rate, demands: EgressDemands::new(1), index: 0 }),
            release_time: Instant::ZERO,
            learned_rate: f64::INFINITY,
            tally: Tally::default(),
            episode: Episode::default(),
            has_overload_votes: false,
            next_update: Instant::ZERO,
            decrease_time: Instant::ZERO,
            overload_end: Instant::ZERO,
            recovery_end: Instant::ZERO,
            is_congested: false,
            is_learned_rate_reached: false,
            is_exhausted: false,
            base_share: 0.0,
            video_limit: None,
            viewer_rates: ViewerRates::default(),
            spare_rate: f64::INFINITY,
            lowest_spare_rate: f64::INFINITY,
            has_capped_links: false,
            remote: RemoteBudget::default(),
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

    pub fn set_video_limit(&mut self, now: Instant, limit: Option<VideoLimit>) {
        self.video_limit = limit;
        if limit.is_some() {
            self.next_update = now;
        }
    }

    pub fn viewer_rates(&self) -> ViewerRates {
        self.viewer_rates
    }

    /// Caps the new feed of the batched `link` to what the last update has left. The viewers of a failed relay arrive
    /// together, and would fill a queue before the next one.
    pub fn admit_feed(&mut self, now: Instant, link: &mut Controller, class: LinkClass) {
        let request = link.get_video_request(now);
        // A network that is limited in datagrams may be overloaded without a learned rate.
        let needs_probe = self.is_learned_rate_reached || now < self.recovery_end;
        let (shared_rate, shared_lowest_rate) =
            self.limit.as_ref().map_or((f64::INFINITY, f64::INFINITY), |limit| limit.get_spare_rates(BOTTLENECK_SHARE));
        let mut step_count = match request.get_video_rate() {
            _ if needs_probe => 0,
            rate if rate <= self.spare_rate.min(shared_rate) => request.step_count,
            _ => {
                request.step_count.min((request.step_rates[0] <= self.lowest_spare_rate.min(shared_lowest_rate)).into())
            }
        };
        let mut is_urgent = step_count < request.step_count;
        if class == LinkClass::RemoteViewer {
            step_count = self.remote.admit_feed(now, &VideoRequest { step_count, ..request });
            is_urgent |= self.remote.is_overloaded(now);
        }
        let grant = VideoRequest { step_count, ..request };
        if let Some(limit) = &self.limit {
            limit.add_feed(&grant);
        }
        self.spare_rate -= grant.get_video_rate();
        self.lowest_spare_rate -= VideoRequest { step_count: step_count.min(1), ..request }.get_video_rate();
        if step_count < request.step_count || class == LinkClass::RemoteViewer {
            link.cap_steps(now, Some(step_count), CapMode { is_urgent, needs_probe });
            self.has_capped_links = true;
        }
    }

    /// Returns whether every link should send as few datagrams and as little redundancy as it can.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.is_exhausted || self.is_learned_rate_reached || now < self.overload_end
    }

    /// Returns whether the links of viewers of other zones should.
    pub fn is_remote_overloaded(&self) -> bool {
        self.remote.is_limited()
    }

    /// Returns whether the link with this random `phase` should.
    pub fn is_link_overloaded(&self, now: Instant, phase: u8) -> bool {
        self.is_overloaded(now)
            || (now < self.recovery_end && self.recovery_end - now > RECOVERY_DURATION / 256 * phase.into())
    }

    pub fn base_share(&self) -> f64 {
        self.base_share
    }

    /// Treats the endpoint as overloaded for a moment, without votes.
    pub fn record_overload(&mut self, now: Instant) {
        self.overload_end = self.overload_end.max(now + BRIEF_OVERLOAD_DURATION);
    }

    /// Ignores a vote on packets that were sent before the last decrease. A full link to another zone costs no local viewer its video.
    pub fn record_vote(&mut self, vote: Vote, class: LinkClass) {
        if class == LinkClass::RemoteViewer {
            return self.remote.record_vote(vote);
        }
        if vote.start < self.decrease_time {
            return;
        }
        self.episode.record_vote(&vote);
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
        // An owner that limits the video triggers the updates.
        self.next_update = now + if self.video_limit.is_some() { 2 * UPDATE_INTERVAL } else { UPDATE_INTERVAL };
        let Tally { count, sum, variance } = self.tally;
        self.has_overload_votes = sum > (count * MIN_MEAN_VOTE).max(MIN_DEVIATION_COUNT * variance.sqrt());
        let weight = if self.has_overload_votes { 0.0 } else { 1.0 - VOTE_DECAY };
        self.tally = Tally { count: count * weight, sum: sum * weight, variance: variance * weight * weight };
        let has_limit = self.limit.is_some() || self.video_limit.is_some() || self.spare_rate.is_finite();
        has_limit || self.has_capped_links || self.has_overload_votes
    }

    /// Adjusts `learned_rate` to the votes of `links`, which seek `demand`.
    fn update_learned_rate(&mut self, now: Instant, links: &[(LinkClass, &mut Controller)], demand: f64) {
        let delivery_rate: f64 = links.iter().map(|(_, link)| link.voter.delivery_rate).sum();
        if links.len() >= MIN_LINK_COUNT && self.has_overload_votes {
            let delay_s = links.iter().map(|(_, link)| link.voter.last_delay_s).sum::<f64>() / links.len() as f64;
            tracing::debug!(delivery_rate, demand, delay_s, "the links voted for an overload");
            let is_first = now >= self.recovery_end && self.learned_rate.is_infinite();
            self.episode.record_decrease(now, is_first, delay_s > TARGET_DELAY_S);
            // Fewer datagrams may suffice. Behind a long queue the links have tried that by themselves.
            if self.is_overloaded(now) || delay_s > MAX_TRIAL_DELAY_S {
                let bottleneck_rate = delivery_rate.min(demand).min(self.learned_rate);
                self.learned_rate = bottleneck_rate * BOTTLENECK_SHARE / (1.0 + delay_s.max(0.0) / DRAIN_DURATION_S);
            }
            self.decrease_time = now;
            self.overload_end = now + OVERLOAD_DURATION;
            self.recovery_end = self.overload_end + RECOVERY_DURATION;
        } else if (self.learned_rate.is_finite() && self.episode.poll_undo(now))
            || self.learned_rate > demand * MAX_SPARE_RATIO
        {
            self.learned_rate = f64::INFINITY;
        } else {
            self.learned_rate *= get_growth(now - self.decrease_time);
            if now > self.decrease_time + VOTE_WINDOW {
                // What has been delivered without votes passes the bottleneck.
                self.learned_rate = self.learned_rate.max(delivery_rate * BOTTLENECK_SHARE);
            }
        }
    }

    /// Adjusts the budget and divides it among `links`, which are sorted by class and then by age.
    pub fn update_links(&mut self, now: Instant, links: &mut [(LinkClass, &mut Controller)]) {
        let [unbatched_start, viewer_start, remote_start] =
            [LinkClass::Unbatched, LinkClass::Viewer, LinkClass::RemoteViewer]
                .map(|class| links.partition_point(|(other_class, _)| *other_class < class));
        let mut requests: Vec<_> =
            links.iter().map(|(_, link)| link.get_video_request(now + UPDATE_INTERVAL)).collect();
        let remote_delays_s = links[remote_start..].iter().map(|(_, link)| link.voter.shared_delay_s);
        let has_remote_overflow = self.remote.limit_requests(now, &mut requests[remote_start..], remote_delays_s);
        let sum_video_rates =
            |requests: &[VideoRequest]| requests.iter().map(VideoRequest::get_video_rate).sum::<f64>();
        let base_rate: f64 = requests.iter().map(|request| request.base_rate).sum();
        let priority_rate = sum_video_rates(&requests[..viewer_start]);
        let step_rates = sum_step_rates(&requests[viewer_start..]);
        let sought_rate: f64 = step_rates.iter().sum();
        let total_rate = base_rate + priority_rate + sought_rate;

        self.update_learned_rate(now, links, total_rate);
        // A lower budget would take nothing more from the links, and would take longer to grow back.
        let min_rate = base_rate + sum_video_rates(&requests[..unbatched_start]);
        self.learned_rate = self.learned_rate.max(min_rate * ROUNDING_MARGIN);
        let mut demand = Demand { base_rate, priority_rate, step_rates, granted_rate: 0.0 };
        let available_rate = self.limit.as_ref().map(|limit| limit.get_available_rate(&demand, BOTTLENECK_SHARE));
        let rate = self.learned_rate.min(available_rate.unwrap_or(f64::INFINITY));
        self.is_congested = total_rate > rate;
        self.is_learned_rate_reached = self.is_congested && rate == self.learned_rate;
        self.is_exhausted = base_rate + priority_rate + step_rates[0] > rate;

        let mut video_rate = rate - base_rate;
        for request in requests[..viewer_start].chunks_mut(1) {
            allocate_steps(request, video_rate);
            video_rate -= sum_video_rates(request);
        }
        let owner_limit = self.video_limit.unwrap_or(VideoLimit::NONE);
        let lowest_rate = video_rate.min(owner_limit.lowest_rate);
        let video_rate = video_rate.min(owner_limit.rate).max(lowest_rate.min(step_rates[0]));
        let short_step = allocate_steps(&mut requests[viewer_start..], video_rate);
        let is_short = short_step.is_some();
        demand.granted_rate = sum_video_rates(&requests[viewer_start..]);
        self.viewer_rates = ViewerRates {
            base: requests[viewer_start..].iter().map(|request| request.base_rate).sum(),
            granted_video: demand.granted_rate,
            sought_video: sought_rate,
            withholds_lowest_video: short_step == Some(0),
        };
        (self.spare_rate, self.lowest_spare_rate) = (video_rate - demand.granted_rate, lowest_rate - step_rates[0]);
        self.has_capped_links = self.is_congested || is_short || remote_start < links.len();
        for ((class, link), request) in links.iter_mut().zip(&requests) {
            let is_remote = *class == LinkClass::RemoteViewer;
            let is_capped = self.is_congested || is_remote || (is_short && *class == LinkClass::Viewer);
            let is_urgent = *class < LinkClass::Viewer
                || owner_limit.is_urgent
                || self.decrease_time == now
                || (is_remote && has_remote_overflow);
            link.cap_steps(
                now,
                is_capped.then_some(request.step_count),
                CapMode {
                    is_urgent,
                    needs_probe: self.is_learned_rate_reached || (is_remote && self.remote.is_overloaded(now)),
                },
            );
        }
        if let Some(limit) = &self.limit {
            limit.set_demand(demand);
            self.base_share = limit.get_base_share(BOTTLENECK_SHARE);
        }
    }
}
