//! The congestion controller. It fits the pacer's token bucket to the path's, and chooses the layer that fits.
//!
//! The receiver's [`Arrivals`] produce reports. The sender's [`Controller`] turns them into samples, and those into a
//! [`SendPolicy`]. Rates are in bytes per second, lengths in bytes, and `f64` durations in seconds.
//! `docs/architecture.md` defines the terms.

mod allocation;
mod arrivals;
mod audio_path;
mod bucket;
mod budget;
mod delay;
mod episode;
mod layers;
mod loss;
mod overshoot;
mod pacer;
mod policer;
mod remote_budget;
mod sample;
mod send_interval;
mod shaper;
mod shared_limit;
#[cfg(test)]
mod tests;
mod votes;
mod windowed;

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::timeouts::MAX_ROUND_TRIP;

pub(crate) use arrivals::{Arrivals, ArrivedPacket};
pub(crate) use budget::{EgressBudget, LinkClass};
pub use budget::{VideoLimit, ViewerRates};
pub use layers::MediaDemand;
pub(crate) use pacer::{Pacer, TIMER_TICK_S};
pub(crate) use send_interval::SendInterval;
pub use shared_limit::EgressDemands;
pub(crate) use votes::Vote;

use self::allocation::{CapMode, VideoRequest};
use self::audio_path::AudioPath;
use self::bucket::BucketFit;
use self::delay::RoundTrip;
use self::layers::{LayerInput, LayerSelector, find_unprobed_layer};
use self::loss::LossEstimator;
use self::overshoot::OvershootGuard;
use self::policer::PolicerDetector;
use self::sample::{Sample, Sampler};
use self::shaper::ShaperDetector;
use self::votes::Voter;
use crate::LinkConfig;
use crate::packet::ArrivalReport;

/// A one-way delay this far above the path's minimum shows a queue. It lies above the jitter of a mobile link and below
/// the length of a common drop-tail queue.
const TARGET_DELAY_S: f64 = 0.1;
/// A shared queue is longer than most changes of route, and the link takes at most this share of its rate.
const MIN_SHARED_QUEUE_DELAY_S: f64 = 0.14;
const MAX_SHARED_QUEUE_SHARE: f64 = 0.33;
/// A path of a few times this rate is filled by one audio stream, however little that has just delivered.
const MIN_OWN_RATE: f64 = 12_000.0;
/// Below this rate a link sends no long datagrams, because two of them would fill its queue.
pub(crate) const MIN_LONG_DATAGRAM_RATE: f64 = 30_000.0;
/// A path counts as overloaded for this long after the last evidence.
pub(crate) const OVERLOAD_DURATION: Duration = Duration::from_secs(4);
/// The least pacing rate, as a multiple of the demand of layer 0.
const BASE_LAYER_HEADROOM: f64 = 1.25;
/// Layer 0 has that floor only up to this demand, because a data track may use any rate.
const MAX_PROTECTED_DEMAND: f64 = 24_000.0;
/// A call's link with only audio paces at this share of its path's rate, and may use this multiple of the audio's for repair.
pub(crate) const AUDIO_PATH_SHARE: f64 = 0.95;
const AUDIO_HEADROOM: f64 = 6.0;
/// It paces at this share while its own packets fill a queue of this delay.
const DRAIN_SHARE: f64 = 0.6;
const MIN_DRAINED_DELAY: Duration = Duration::from_millis(300);
const MIN_AUDIO_RATE: f64 = 2500.0;
/// A call's path with a lower rate is narrow.
pub const MAX_NARROW_RATE: f64 = 20_000.0;

/// What the controller allows a link to send.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SendPolicy {
    /// The rate at which the pacer's bucket fills.
    pub pacing_rate: f64,
    /// The capacity of that bucket.
    pub burst_length: f64,
    /// The share of datagrams that the path loses by itself, from which redundancy is computed.
    pub repair_loss: f64,
    /// The highest layer that fits the path.
    pub max_layer: usize,
    /// A feed may keep a layer up to this one until the next keyframe of `max_layer`.
    pub max_continued_layer: u8,
    /// During a probe, padding fills the link up to this rate. Otherwise it is 0.
    pub padding_rate: f64,
}

/// Returns the share of a link's rate that remains for media after packet headers and the least repair for `loss`.
pub(crate) fn get_media_share(loss: f64) -> f64 {
    // Headers take 4%, and the repair beyond the loss itself grows with its standard deviation.
    (1.0 - loss) * (0.96 - 0.2 * loss.sqrt())
}

/// The sending side of one link's congestion control. The fields that every send reads come first.
#[repr(C)]
pub(crate) struct Controller {
    policy: SendPolicy,
    /// `get_media_share` of `policy.repair_loss`.
    media_share: f64,
    /// Whether the pacer has held bytes back since the last sample with a train.
    is_limited: bool,
    /// Whether the latest sample showed a standing queue.
    has_queue: bool,
    is_rate_measured: bool,
    is_rate_capped: bool,
    is_path_overloaded: bool,
    /// The time and the length of the oldest long burst that no sample covers.
    long_burst: Option<(Instant, f64)>,
    round_trip: RoundTrip,
    layers: LayerSelector,
    bucket: BucketFit,
    loss: LossEstimator,
    sampler: Sampler,
    policer: PolicerDetector,
    voter: Voter,
    overload_end: Instant,
    /// The rate at which trains arrived on the peer's previous link, or 0.
    hinted_rate: f64,
    audio_path: AudioPath,
    /// The pacing rate while the link carries only a call's audio.
    audio_rate: Option<f64>,
    /// Only a call's link uses these.
    shaper: ShaperDetector,
    overshoot: OvershootGuard,
}

impl Controller {
    /// `rtt` stands until the first report. `seed` spreads the probes of different links in time.
    pub fn new(now: Instant, rtt: Duration, seed: u8) -> Self {
        let bucket = BucketFit::new(now);
        let loss = LossEstimator::default();
        let policy = SendPolicy {
            pacing_rate: bucket.rate(),
            burst_length: bucket.get_burst_length(),
            repair_loss: loss.link_loss(),
            max_layer: 0,
            max_continued_layer: 0,
            padding_rate: 0.0,
        };
        Self {
            policy,
            media_share: get_media_share(policy.repair_loss),
            is_limited: false,
            has_queue: false,
            is_rate_measured: false,
            is_rate_capped: false,
            is_path_overloaded: false,
            long_burst: None,
            round_trip: RoundTrip::new(rtt),
            layers: LayerSelector::new(seed),
            bucket,
            loss,
            sampler: Sampler::new(now),
            policer: PolicerDetector::default(),
            voter: Voter::new(now),
            overload_end: Instant::ZERO,
            hinted_rate: 0.0,
            audio_path: AudioPath::default(),
            audio_rate: None,
            shaper: ShaperDetector::default(),
            overshoot: OvershootGuard::default(),
        }
    }

    /// Replaces the round trip that stands until the first report.
    pub fn set_initial_rtt(&mut self, rtt: Duration) {
        self.round_trip = RoundTrip::new(rtt);
    }

    pub fn get_total_loss(&self) -> f64 {
        self.loss.get_total_loss()
    }

    pub fn policy(&self) -> &SendPolicy {
        &self.policy
    }

    pub fn rtt(&self) -> Duration {
        self.round_trip.smoothed()
    }

    pub fn base_rtt(&self) -> Duration {
        self.round_trip.base()
    }

    /// Returns the part of the round trip that is spent in queues. A link that began behind a full queue has seen no
    /// shorter round trip, so the part beyond the longest one that P5 tolerates always counts.
    pub fn get_queue_delay(&self) -> Duration {
        self.rtt().saturating_sub(self.base_rtt().min(MAX_ROUND_TRIP))
    }

    /// Returns whether queues add more than `delay` to the round trip, even if they have stood for long. A link that began
    /// behind one has seen no shorter round trip, so the part beyond the longest one that P5 tolerates always counts.
    pub fn is_rtt_inflated(&self, delay: Duration) -> bool {
        self.round_trip.get_total_rise() > delay || self.rtt() > MAX_ROUND_TRIP + delay / 2
    }

    pub fn needs_report(&self, now: Instant) -> bool {
        self.overshoot.needs_report(now, self.base_rtt())
    }

    pub fn needs_ping(&self, now: Instant) -> bool {
        self.overshoot.needs_ping(now, self.base_rtt())
    }

    pub fn has_queue(&self) -> bool {
        self.has_queue
    }

    /// Returns whether a queue or an overflow that the link's own trains do not explain was seen recently. Pacing does
    /// not relieve such a path, but fewer datagrams from every link on it do.
    pub fn is_path_overloaded(&self) -> bool {
        self.is_path_overloaded
    }

    /// Returns whether the pacing rate is near a bottleneck that the link has met, rather than a lower bound.
    pub fn is_rate_measured(&self) -> bool {
        self.is_rate_measured
    }

    /// Returns whether the pacing rate is measured or follows slow trains, so that media should leave a part of it spare.
    pub fn is_rate_limited(&self) -> bool {
        self.is_rate_measured || self.is_rate_capped
    }

    /// Returns whether the link carries less than the highest layer that its feed offers.
    pub fn is_congested(&self) -> bool {
        self.layers.is_lowered()
    }

    /// Returns whether the endpoint's budget has no room for any video on the link.
    pub fn is_video_withheld(&self) -> bool {
        self.layers.is_video_withheld()
    }

    /// Returns the media bytes per second that fit the pacing rate.
    pub fn get_media_rate(&self) -> f64 {
        self.policy.pacing_rate * self.media_share
    }

    /// Like [`get_media_rate`](Self::get_media_rate), for at most the rate of the last bottleneck.
    pub fn get_confirmed_media_rate(&self) -> f64 {
        self.bucket.get_confirmed_rate() * self.media_share
    }

    /// Returns the media bytes per second of the layer that the link may send.
    pub fn get_source_rate(&self) -> f64 {
        self.layers.get_source_rate()
    }

    /// Returns the peer's latest report.
    pub fn last_report(&self) -> &ArrivalReport {
        self.sampler.last_report()
    }

    /// Records a send of `length` bytes.
    pub fn record_burst(&mut self, now: Instant, length: usize) {
        if self.layers.is_held() {
            self.policer.record_burst(length);
        }
        if length > 2 * MAX_DATAGRAM_LENGTH {
            self.long_burst.get_or_insert((now, length as f64));
        }
    }

    /// Records that the first `packet_count` packets went to an address that the peer has left.
    pub fn record_address_change(&mut self, packet_count: u32) {
        self.sampler.old_path_count = packet_count;
    }

    /// Records that the pacer holds bytes back, which permits the rate to grow.
    pub fn record_limit(&mut self) {
        self.is_limited = true;
    }

    /// Starts from the `rate` that the peer measured on another link, instead of the assumed one. 0 means unknown.
    pub fn apply_rate_hint(&mut self, now: Instant, rate: f64) {
        self.bucket.apply_hint(rate);
        self.hinted_rate = rate;
        self.update_policy(now);
    }

    /// Discards the limits that an idle link has met.
    pub fn discard_limits(&mut self, now: Instant) {
        self.bucket = BucketFit::new(now);
        self.layers.discard_limits();
        self.audio_path.replace_rate(now, self.bucket.rate());
        (self.audio_rate, self.has_queue) = (None, false);
        (self.policer, self.shaper, self.overshoot) = Default::default();
        self.update_policy(now);
    }

    /// The `rate` is that of a bottleneck on the path, so an earlier hint no longer shows room for video.
    pub fn set_start_rate(&mut self, rate: f64) {
        (self.bucket.start_rate, self.hinted_rate) = (rate, 0.0);
    }

    #[cfg(test)]
    pub fn set_measured_rate(&mut self, now: Instant, rate: f64) {
        self.bucket.set_measured_rate(rate);
        self.update_policy(now);
    }

    /// Starts a feed on `layer`. Layer 0 means that the peer's previous link carried no more, so the video needs a probe
    /// unless the peer's hint shows room for it.
    pub fn start_media(&mut self, now: Instant, demand: &MediaDemand, layer: usize) {
        let layer = if layer == 0 { find_unprobed_layer(demand, self.hinted_rate * self.media_share) } else { layer };
        self.layers.start(now, demand, layer);
        self.overshoot.start_feed();
        self.bucket.start_media(now, self.get_source_rate() / self.media_share, self.layers.is_lowered());
        self.update_policy(now);
    }

    fn get_video_request(&self, time: Instant) -> VideoRequest {
        self.layers.get_video_request(time, self.media_share)
    }

    /// Limits the feed to its lowest `step_count` video layers.
    pub fn cap_steps(&mut self, now: Instant, step_count: Option<usize>, mode: CapMode) {
        self.layers.cap_steps(now, step_count, mode);
        if self.layers.max_layer() > self.policy.max_layer {
            self.bucket.add_headroom(self.get_source_rate() / self.media_share);
        }
        self.update_policy(now);
    }

    /// Records what the link's feed has to send.
    pub fn set_demand(&mut self, now: Instant, demand: &MediaDemand) {
        if self.layers.set_demand(demand) {
            self.update_policy(now);
        }
    }

    /// Stops a call's new video that no report covers, and ends a drain that is due.
    pub fn limit_overshoot(&mut self, now: Instant, last_batch: Instant) {
        let is_unreported =
            self.overshoot.detect_unreported_video(now, !self.layers.is_base_layer_only(), last_batch, self.base_rtt());
        if is_unreported {
            tracing::debug!("the link stopped its video, which no report covers");
            self.layers.lower_layer(now, 0);
        }
        if self.overshoot.poll_drain_end(now) || is_unreported {
            self.update_policy(now);
        }
    }

    /// Processes `report`, which the peer sent at `report_timestamp` on its clock. `queued_length` is the media that
    /// the pacer holds back. Returns the link's vote on the endpoint's budget if the report completes a sample.
    pub fn handle_report(
        &mut self,
        now: Instant,
        report: &ArrivalReport,
        report_timestamp: u16,
        queued_length: usize,
        config: &LinkConfig,
    ) -> Option<Vote> {
        if report.totals.expected_count == 0 {
            return None;
        }
        self.round_trip.record_report(now, &report.totals, report_timestamp);
        self.audio_path.record_trains(now, &report.totals);
        let mut sample = self.sampler.take_sample(now, report, report_timestamp, self.loss.link_loss())?;
        self.loss.record_sample(&sample);
        self.audio_path.record_sample(&sample, self.is_rtt_inflated(MIN_DRAINED_DELAY));
        let is_audio_call = self.is_audio_call(config);
        if is_audio_call && sample.spans_outage() {
            sample.discard_loss();
        }
        sample.previous_link_rate = self.bucket.last_train_rate();
        sample.max_link_rate = self.bucket.get_max_link_rate(&sample);
        self.has_queue = sample.min_delay_s > TARGET_DELAY_S;
        let vote = self.voter.cast_vote(&sample, self.bucket.decrease_time());
        let is_limited = self.is_limited;
        self.is_limited &= !self.bucket.has_usable_train(&sample);
        let change = self.update_bucket(&mut sample, is_limited, config);
        if self.layers.is_held()
            && let Some(rate) = self.policer.detect_policer(&sample)
        {
            tracing::debug!(rate, "the link found a policer");
            self.bucket.apply_policer(now, rate);
            self.loss.discard_recent_samples();
            self.loss.halve_link_loss();
        }
        if config.is_interactive {
            self.shaper.record_sample(&sample);
            let lacks_video = self.layers.is_base_layer_only() && self.layers.is_lowered();
            if let Some(rate) = self.shaper.get_max_probe_rate().filter(|_| lacks_video) {
                self.bucket.apply_ceiling(rate);
            }
        }
        // A link without media has too few trains to tell a shared queue from a narrow path.
        let has_shared_queue = sample.has_shared_queue() && self.get_source_rate() > 0.0;
        if has_shared_queue || (change == bucket::Change::OverflowRate && sample.has_heavy_loss()) {
            self.overload_end = now + OVERLOAD_DURATION;
        }
        self.is_path_overloaded = now < self.overload_end;
        let backlog_length = (queued_length + self.layers.backlog_length()) as f64;
        self.apply_rate_floor(&sample, backlog_length, config);
        let input = LayerInput {
            sample: &sample,
            change,
            rate: self.bucket.rate(),
            drain_rate: self.bucket.is_rate_measured().then(|| self.bucket.get_reachable_rate()),
            link_loss: self.loss.link_loss(),
            backlog_length,
        };
        self.layers.select_layer(&input, config);
        if self.layers.max_layer() > self.policy.max_layer {
            self.bucket.add_headroom(self.get_source_rate() / self.media_share);
        }
        if config.is_interactive {
            let is_exceeding = !self.layers.is_base_layer_only() || self.layers.get_probed_rate(now).is_some();
            self.overshoot.record_sample(&sample, is_exceeding);
        }
        // A probe for video needs the bucket's rate.
        let is_paced_for_audio = self.is_audio_call(config) && self.layers.get_probed_rate(now).is_none();
        let applies = |rate: &f64| is_paced_for_audio && (self.get_source_rate() > 0.0 || *rate < MAX_NARROW_RATE);
        self.audio_rate = self.audio_path.get_rate().filter(applies).map(|rate| self.get_audio_rate(rate));
        self.update_policy(now);
        tracing::trace!(
            ?change,
            rate = self.policy.pacing_rate as u64,
            burst_length = self.policy.burst_length as u64,
            loss_percent = (self.policy.repair_loss * 100.0) as u8,
            layer = self.policy.max_layer,
            padding_rate = self.policy.padding_rate as u64,
            source_rate = self.get_source_rate() as u64,
            delivery_rate = sample.delivery_rate as u64,
            train_rate = sample.train_rate as u64,
            lost_count = sample.lost_count,
            expected_count = sample.expected_count,
            queue_delay_s = sample.min_delay_s,
            backlog_length,
            is_overloaded = self.is_path_overloaded,
            "a report completed a sample"
        );
        vote
    }

    fn update_bucket(&mut self, sample: &mut Sample, is_limited: bool, config: &LinkConfig) -> bucket::Change {
        // Bursts that were sent before the last decrease say nothing about the present bucket.
        let is_current = sample.start >= self.bucket.decrease_time();
        let long_burst = self.long_burst.take_if(|(time, _)| *time <= sample.end);
        let burst_length =
            long_burst.filter(|(time, _)| *time >= self.bucket.decrease_time()).map(|(_, length)| length);
        sample.has_cut_burst = self.bucket.detect_cut_burst(sample, burst_length);
        let sample = &*sample;
        let passed_share = if is_current { self.loss.detect_overflow(sample) } else { None };
        // A few messages that never emptied the bucket did not overflow the path, however many of them were lost.
        let passed_share = passed_share.filter(|_| is_limited || self.get_source_rate() > 0.0);
        let input = bucket::Input {
            sample,
            passed_share,
            is_limited,
            is_cautious: !config.is_batched,
            demand: self.get_source_rate() / self.media_share,
            probe_demand: self.layers.get_probed_rate(sample.now).map(|rate| rate / self.media_share),
        };
        let change = if is_current { self.bucket.handle_sample(&input) } else { self.bucket.handle_old_sample(&input) };
        if passed_share.is_some() {
            self.loss.discard_recent_samples();
        } else if change != bucket::Change::None {
            self.loss.restart_test();
        }
        change
    }

    /// Returns whether the link carries a call's live audio, at most with a little data.
    pub fn is_audio_call(&self, config: &LinkConfig) -> bool {
        config.is_interactive && self.layers.has_only_live_audio() && self.get_source_rate() <= MAX_PROTECTED_DEMAND
    }

    /// Starts a call's link from the narrow `rate` that is known from elsewhere, unless it has measured its path.
    pub fn assume_audio_rate(&mut self, now: Instant, rate: f64) {
        if self.audio_path.assume_rate(now, rate) {
            self.audio_rate = Some(rate * AUDIO_PATH_SHARE);
            self.update_policy(now);
        }
    }

    pub fn audio_path(&self) -> &AudioPath {
        &self.audio_path
    }

    /// Returns the pacing rate of an audio call on a path of `path_rate`.
    fn get_audio_rate(&self, path_rate: f64) -> f64 {
        if self.audio_path.is_draining() {
            return (path_rate * DRAIN_SHARE).max(MIN_AUDIO_RATE);
        }
        let demand = self.get_source_rate() / self.media_share;
        // Jitter spreads trains too, so without a queue they slow no audio.
        let min_rate = if self.has_queue { 0.0 } else { demand * BASE_LAYER_HEADROOM };
        // The rate that video or data has met stands, since a token bucket passes the short trains of audio at any rate.
        let headroom = if self.layers.is_lowered() || self.layers.has_data() { 0.0 } else { AUDIO_HEADROOM };
        (path_rate * AUDIO_PATH_SHARE).min(self.bucket.rate().max(demand * headroom)).max(min_rate).max(MIN_AUDIO_RATE)
    }

    fn apply_rate_floor(&mut self, sample: &Sample, backlog_length: f64, config: &LinkConfig) {
        // A source that waits for the link would follow the floor, and raise it in turn.
        if self.layers.is_held() && self.bucket.has_policer() {
            return;
        }
        let base_demand = self.layers.get_base_rate() / self.media_share;
        let mut floor = base_demand.min(MAX_PROTECTED_DEMAND) * BASE_LAYER_HEADROOM;
        // With no layer left to drop and no queue, a backlog means that other flows' packets displace the audio.
        let has_only_audio = self.layers.is_base_layer_only() && base_demand <= MAX_PROTECTED_DEMAND;
        if has_only_audio && sample.max_delay_s <= TARGET_DELAY_S {
            let drain_rate = backlog_length.min(base_demand) / config.max_lag.as_secs_f64();
            floor = floor.max((floor + drain_rate).min(self.bucket.get_max_rate()));
        }
        if self.layers.is_adaptive() {
            // A stall of the receiver slows one train, but not the one before.
            floor = floor.min(self.bucket.last_train_rate().max(sample.previous_link_rate) * bucket::DECREASE_FACTOR);
        }
        self.bucket.apply_floor(floor);
    }

    fn update_policy(&mut self, now: Instant) {
        let repair_loss = self.loss.link_loss();
        self.media_share = get_media_share(repair_loss);
        self.is_rate_measured = self.bucket.is_rate_measured();
        self.is_rate_capped = self.bucket.is_rate_capped();
        let probe_target =
            self.layers.get_probed_rate(now).map(|rate| self.bucket.get_padding_target(rate / self.media_share));
        let pacing_rate = self.audio_rate.unwrap_or(self.bucket.rate());
        self.policy = SendPolicy {
            pacing_rate: (pacing_rate * self.overshoot.get_pacing_share(now)).max(pacing_rate.min(MIN_AUDIO_RATE)),
            burst_length: self.bucket.get_burst_length(),
            repair_loss,
            max_layer: self.layers.max_layer(),
            max_continued_layer: self.layers.get_continued_layer() as u8,
            padding_rate: probe_target.map_or(0.0, |target| target.min(self.bucket.rate())),
        };
    }
}
