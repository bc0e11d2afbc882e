//! The rate and the burst length of the pacer.
//!
//! A policer and a drop-tail queue both drop what exceeds a token bucket. So the two limits are learned separately,
//! and neither falls without evidence.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;

use super::pacer::TIMER_TICK_S;
use super::sample::Sample;
use super::{MIN_LONG_DATAGRAM_RATE, TARGET_DELAY_S};
use crate::packet::BASE_DATAGRAM_LENGTH;

pub const INITIAL_RATE: f64 = 250_000.0;
const MAX_HINTED_RATE: f64 = 1_500_000.0;
pub const MIN_RATE: f64 = 6_000.0;
const MAX_RATE: f64 = 125_000_000.0;
/// A burst fills half of a common drop-tail queue, and fits a default socket buffer.
const MAX_BURST_DURATION_S: f64 = 0.1;
const MAX_BURST_LENGTH: f64 = 128_000.0;
/// Multiples of the demand: a feed's first rate, which drains a joiner's backlog; the rate after an overflow, which
/// still passes a keyframe; and the target of a probe.
const INITIAL_HEADROOM: f64 = 1.35;
const MAX_HEADROOM: f64 = 2.5;
const PROBE_HEADROOM: f64 = 1.1;
/// A probe exceeds its target only up to this share of the train rate.
const MAX_PADDING_SHARE: f64 = 0.7;
pub const DECREASE_FACTOR: f64 = 0.9;
/// The rate grows to at most this share of the rate at which its trains arrive.
const MAX_LINK_SHARE: f64 = 0.95;
/// Jitter spreads a train by less than a burst's duration. One that takes this long has met a bottleneck.
const SPREAD_TRAIN_DURATION_S: f64 = 0.85 * MAX_BURST_DURATION_S;
/// A limit at most doubles in this time.
const MIN_DOUBLING_DURATION_S: f64 = 0.2;
/// At `t` after its decrease, a limit has doubled `(t / GROWTH_S)² / 2` times. A low rate costs video, and a low burst
/// limit only sends.
const RATE_GROWTH_S: f64 = 2.5;
const BURST_GROWTH_S: f64 = 8.0;
/// Before the first decrease and in a probe, a sample raises the rate by up to this factor, as far as half of its train rate.
const MAX_STARTUP_GROWTH: f64 = 4.0;
const MIN_USABLE_TRAIN_LENGTH: f64 = 2800.0;
/// A new feed is starved if this many packets were lost and the others arrived at this share of its demand.
const MIN_STARVED_COUNT: f64 = 16.0;
const MAX_STARVED_SHARE: f64 = 0.2;
const LINK_RATE_DECAY: f64 = 0.97;
/// The weight of a sample in the mean train rate.
const TRAIN_RATE_WEIGHT: f64 = 0.25;
const MAX_JITTER_RATIO: f64 = 1.2;
/// The memory of the longest train.
const TRAIN_WINDOW_S: f64 = 4.0;
/// A path is narrow if the demand exceeds its rate by this factor. Jitter slows trains by less.
const NARROW_RATIO: f64 = 1.5;
/// For this long a new feed is tested like a probe, because its layer is as unproven.
const START_DURATION: Duration = Duration::from_secs(1);
/// A token bucket passes a probe's trains at any rate, and the audio then waits behind all of the excess. So up to the second
/// multiple of the last limit, a cautious probe exceeds what arrives by at most the first.
const MAX_PROBE_EXCESS: f64 = 1.25;
const MAX_CAUTIOUS_RATIO: f64 = 3.0;
/// A lower delay shows no queue.
const MAX_JITTER_S: f64 = 0.03;
/// The rate stops counting as measured when it has grown to this multiple of the last bottleneck.
const MAX_MEASURED_RATIO: f64 = 2.0;

/// Returns the rate at which a probe for a layer with `demand` sends.
pub fn get_probe_target(demand: f64) -> f64 {
    demand * PROBE_HEADROOM
}

/// Returns whether a probe for `demand` can succeed on a link of `link_rate`.
pub fn fits_link(demand: f64, link_rate: f64) -> bool {
    get_probe_target(demand) <= link_rate * MAX_LINK_SHARE
}

/// What a sample lowered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    None,
    BurstLimit,
    /// The rate, to that of the trains.
    Rate,
    /// The rate, after an overflow that neither the trains nor the burst length explain.
    OverflowRate,
    /// The rate, because trains show that the new or probed layer does not fit.
    NarrowRate,
}

pub struct Input<'a> {
    pub sample: &'a Sample,
    /// The share of packets that passed the bottleneck, if it overflows.
    pub passed_share: Option<f64>,
    /// Whether the pacer has held bytes back.
    pub is_limited: bool,
    /// The wire rates of the present layer and of the probed one.
    pub demand: f64,
    pub probe_demand: Option<f64>,
    /// Whether a probe grows slowly near the last limit, because its queue would delay a call or a whole audience.
    pub is_cautious: bool,
}

impl Input<'_> {
    /// Returns whether a delay or an overflow shows that the sample's trains have met a bottleneck, and not jitter.
    fn has_queue_sign(&self) -> bool {
        self.sample.train_rate > 0.0 && (self.sample.max_delay_s > TARGET_DELAY_S || self.passed_share.is_some())
    }
}

pub struct BucketFit {
    rate: f64,
    /// The rate when it last met a limit, or 0.
    bottleneck_rate: f64,
    /// The last decrease of either limit.
    decrease_time: Instant,
    /// The last decrease that no train explained, unless a probe has followed. Without one, trains bound the growth.
    rate_decrease_time: Option<Instant>,
    /// The limit that overflows have put on the burst length, and the time of its last decrease.
    burst_limit: Option<(f64, Instant)>,
    /// A decaying maximum of the bytes that one burst has passed.
    passed_length: f64,
    /// The link rate of the latest samples with trains.
    link_rate: f64,
    /// The latest train rate, however short the trains were.
    last_train_rate: f64,
    /// Whether the latest train of a probe allowed no growth.
    is_capped: bool,
    /// Whether the latest sample had a delay, and a link rate below the pacing rate.
    is_slow: bool,
    start_end: Instant,
    /// The rate of a link without a limit, unless its trains are slower than that.
    assumed_rate: f64,
    /// The smoothed rate of the trains, beginning with the peer's hint. Jitter spreads or compresses a single short one.
    mean_train_rate: Option<f64>,
    /// The train rate before `last_train_rate`.
    previous_train_rate: f64,
    /// The length of the latest long burst that the reports cover, unless half of it has passed. Otherwise 0.
    unproven_length: f64,
    has_policer: bool,
    /// What passed at the last decrease, if that was an overflow with fast trains. Otherwise `MAX_RATE`.
    policed_rate: f64,
    /// What arrived at the last decrease, or the first rate of a lowered feed. It is 0 once the rate has left that behind.
    limit_rate: f64,
    /// The least rate of a lowered feed, which another link has measured on the same uplink, or 0.
    pub start_rate: f64,
}

impl BucketFit {
    pub fn new(now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            bottleneck_rate: 0.0,
            decrease_time: now,
            rate_decrease_time: None,
            burst_limit: None,
            passed_length: 0.0,
            link_rate: MAX_RATE,
            last_train_rate: MAX_RATE,
            is_capped: false,
            is_slow: false,
            start_end: Instant::ZERO,
            assumed_rate: INITIAL_RATE,
            mean_train_rate: None,
            previous_train_rate: MAX_RATE,
            unproven_length: 0.0,
            has_policer: false,
            policed_rate: MAX_RATE,
            limit_rate: 0.0,
            start_rate: 0.0,
        }
    }

    /// Returns the rate up to which a probe for `demand` pads. Random loss often takes the margin of its target, so it
    /// is higher if the trains leave room for that.
    pub fn get_padding_target(&self, demand: f64) -> f64 {
        let link_rate = self.link_rate.min(self.last_train_rate);
        get_probe_target(demand).max((demand * INITIAL_HEADROOM).min(link_rate * MAX_PADDING_SHARE))
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn last_train_rate(&self) -> f64 {
        self.last_train_rate
    }

    pub fn decrease_time(&self) -> Instant {
        self.decrease_time
    }

    pub fn is_rate_measured(&self) -> bool {
        self.rate < self.bottleneck_rate * MAX_MEASURED_RATIO
    }

    /// A burst holds at least two datagrams, which make a train, unless they overflow the path.
    pub fn get_burst_length(&self) -> f64 {
        let limit = self.burst_limit.map_or(MAX_BURST_LENGTH, |(length, _)| length.min(MAX_BURST_LENGTH));
        let datagram_length =
            if self.rate < MIN_LONG_DATAGRAM_RATE { BASE_DATAGRAM_LENGTH } else { MAX_DATAGRAM_LENGTH };
        let train_length = 2.0 * datagram_length as f64 + self.rate * TIMER_TICK_S;
        limit.min((self.rate * MAX_BURST_DURATION_S).max(train_length)).max(self.get_min_burst_length())
    }

    /// A burst holds at least one datagram, and what accumulates in one timer tick.
    fn get_min_burst_length(&self) -> f64 {
        MAX_DATAGRAM_LENGTH as f64 + self.rate * TIMER_TICK_S
    }

    pub fn apply_hint(&mut self, rate: f64) {
        if self.has_no_limit() {
            self.apply_floor(rate.min(MAX_HINTED_RATE));
            self.assumed_rate = self.rate;
            self.mean_train_rate = (rate > 0.0).then_some(rate).or(self.mean_train_rate);
        }
    }

    /// Returns whether slow trains keep a link that has met no limit below the rate that it would assume.
    pub fn is_rate_capped(&self) -> bool {
        self.has_no_limit() && self.rate < self.assumed_rate
    }

    /// Until a link has met a limit, its rate follows its trains, between what `demand` needs and `assumed_rate`. Their
    /// rate may be that of jitter, so it lowers no layer, and it lowers the rate only if the feed `is_starting`.
    fn follow_trains(&mut self, demand: f64, is_starting: bool) {
        let is_assumed = self.has_no_limit() && self.rate <= self.assumed_rate && demand > 0.0;
        if let Some(train_rate) = self.mean_train_rate.filter(|_| is_assumed) {
            let rate = (train_rate * MAX_LINK_SHARE).max(demand * INITIAL_HEADROOM).min(self.assumed_rate);
            self.rate = rate.max(if is_starting { MIN_RATE } else { self.rate });
        }
    }

    /// Returns the mean rate of the earlier trains, unless `sample` has a train that jitter cannot compress much.
    pub fn get_max_link_rate(&self, sample: &Sample) -> Option<f64> {
        self.mean_train_rate.filter(|_| sample.max_train_length < MIN_USABLE_TRAIN_LENGTH)
    }

    fn record_train_rate(&mut self, sample: &Sample) {
        let rate = sample.get_link_rate();
        self.previous_train_rate = std::mem::replace(&mut self.last_train_rate, sample.train_rate);
        // The mean is that of the time per byte, so that trains without a duration do not dominate it.
        let blend = |mean: f64| 1.0 / ((1.0 - TRAIN_RATE_WEIGHT) / mean + TRAIN_RATE_WEIGHT / rate);
        let is_long = sample.max_train_length >= MIN_USABLE_TRAIN_LENGTH;
        let confirmed_rate = if is_long { rate.min(self.previous_train_rate) } else { 0.0 };
        self.mean_train_rate = Some(self.mean_train_rate.map_or(rate, blend).max(confirmed_rate));
    }

    /// Returns whether the latest long burst was cut to less than half, and no recent one has passed further.
    /// `burst_length` is that of a long burst that `sample` covers.
    pub fn detect_cut_burst(&mut self, sample: &Sample, burst_length: Option<f64>) -> bool {
        let length = burst_length.unwrap_or(self.unproven_length);
        let is_cut = length > 2.0 * self.passed_length.max(sample.max_train_length);
        self.unproven_length = if is_cut { length } else { 0.0 };
        is_cut
    }

    /// A feed that `is_lowered` from the start follows one on which its path carried no more.
    pub fn start_media(&mut self, now: Instant, demand: f64, is_lowered: bool) {
        self.start_end = now + START_DURATION;
        if is_lowered {
            self.rate = self.rate.min(demand * MAX_HEADROOM).max(self.start_rate).max(MIN_RATE);
            (self.assumed_rate, self.limit_rate) = (self.rate, self.rate);
        } else if self.has_no_limit() {
            self.apply_floor(demand * INITIAL_HEADROOM);
            self.assumed_rate = self.assumed_rate.max(self.rate);
            self.follow_trains(demand, true);
        }
    }

    /// Returns the highest rate that the latest trains support.
    pub fn get_max_rate(&self) -> f64 {
        self.link_rate * DECREASE_FACTOR
    }

    /// Returns the rate to which the pacer can grow at once, as far as trains show.
    pub fn get_reachable_rate(&self) -> f64 {
        let grows_freely = self.rate_decrease_time.is_none() && self.burst_limit.is_none();
        if grows_freely { self.rate.max(self.link_rate.min(self.last_train_rate) * DECREASE_FACTOR) } else { self.rate }
    }

    /// Makes room for the keyframe with which a layer with `demand` starts, as far as trains show that the path has it.
    pub fn add_headroom(&mut self, demand: f64) {
        self.apply_floor(self.get_reachable_rate().min(demand * MAX_HEADROOM));
    }

    #[cfg(test)]
    pub fn set_measured_rate(&mut self, rate: f64) {
        (self.rate, self.bottleneck_rate) = (rate, rate);
    }

    /// Lowers the rate below the `rate` that a policer passes.
    pub fn apply_policer(&mut self, now: Instant, rate: f64) {
        self.rate = self.rate.min(rate * DECREASE_FACTOR).max(MIN_RATE);
        (self.bottleneck_rate, self.decrease_time, self.rate_decrease_time) = (self.rate, now, Some(now));
        self.has_policer = true;
    }

    /// Returns the rate without its growth since the last bottleneck, which a policer's bucket may have allowed.
    pub fn get_confirmed_rate(&self) -> f64 {
        if self.has_no_limit() { self.rate } else { self.rate.min(self.bottleneck_rate).min(self.policed_rate) }
    }

    pub fn has_policer(&self) -> bool {
        self.has_policer
    }

    pub fn apply_floor(&mut self, floor: f64) {
        self.rate = self.rate.max(floor).clamp(MIN_RATE, MAX_RATE);
    }

    pub fn apply_ceiling(&mut self, ceiling: f64) {
        self.rate = self.rate.min(ceiling).max(MIN_RATE);
    }

    /// Takes a sample that began before the last decrease. Its trains can still show that the path is far narrower.
    pub fn handle_old_sample(&mut self, input: &Input<'_>) -> Change {
        let sample = input.sample;
        let link_rate = sample.get_link_rate();
        let change = if input.probe_demand.is_none() && self.detect_narrow_path(input) {
            Change::NarrowRate
        } else if sample.max_train_duration_s > MAX_BURST_DURATION_S && self.rate > link_rate * NARROW_RATIO {
            Change::Rate
        } else {
            return Change::None;
        };
        self.last_train_rate = link_rate;
        self.rate = self.rate.min(link_rate * DECREASE_FACTOR).max(MIN_RATE);
        self.decrease_time = sample.now;
        self.bottleneck_rate = self.rate;
        change
    }

    pub fn handle_sample(&mut self, input: &Input<'_>) -> Change {
        let sample = input.sample;
        let decay = TRAIN_WINDOW_S / (TRAIN_WINDOW_S + sample.duration_s);
        self.passed_length = (self.passed_length * decay).max(sample.max_train_length);
        if sample.train_rate > 0.0 {
            self.record_train_rate(sample);
        }
        // Without a train, the delivery rate may be far below the bottleneck's. A narrow link's bursts have two
        // datagrams, so there any loss leaves no train.
        let rate_share = if self.rate < MIN_LONG_DATAGRAM_RATE { DECREASE_FACTOR } else { 0.5 };
        let link_rate = match sample.train_rate > 0.0 || self.has_starved_start(input) {
            true => sample.get_link_rate(),
            false => sample.delivery_rate.max(self.last_train_rate.min(self.rate * rate_share)),
        };
        if sample.train_rate > 0.0 && self.has_usable_train(sample) {
            // Jitter slows some trains, so the previous ones count if they were a little faster.
            self.link_rate = (self.link_rate * LINK_RATE_DECAY).clamp(link_rate, link_rate * MAX_JITTER_RATIO);
        }
        let previous_rate = self.rate;
        let mut change = Change::None;
        // A longer route or another flow's queue leaves trains fast, and so lowers nothing.
        let is_slow =
            sample.min_delay_s > TARGET_DELAY_S && self.rate > link_rate * (DECREASE_FACTOR + MAX_LINK_SHARE) / 2.0;
        // Jitter slows a single short train, and loss leaves a sample without one, so such a sample needs a second.
        let was_slow = std::mem::replace(&mut self.is_slow, is_slow);
        let has_bottleneck_sign = sample.max_train_duration_s > MAX_BURST_DURATION_S
            || (input.passed_share.is_some() && input.has_queue_sign());
        if self.detect_narrow_path(input) {
            change = Change::NarrowRate;
        } else if (is_slow && (was_slow || sample.has_decisive_train()))
            || (self.rate > link_rate && has_bottleneck_sign)
        {
            change = Change::Rate;
        }
        if change != Change::None {
            self.rate = self.rate.min(link_rate * DECREASE_FACTOR);
        }
        match input.passed_share {
            Some(passed_share) => change = self.handle_overflow(input, passed_share, previous_rate, change),
            None if change == Change::None => self.grow_limits(input),
            None => {}
        }
        self.limit_probe(input, change, previous_rate);
        self.rate = self.rate.clamp(MIN_RATE, MAX_RATE);
        if change != Change::None {
            self.decrease_time = sample.now;
            self.bottleneck_rate = self.rate;
            let is_policed = input.passed_share.is_some() && sample.train_rate > previous_rate * MAX_MEASURED_RATIO;
            self.policed_rate = if is_policed { sample.delivery_rate } else { MAX_RATE };
            self.unproven_length = 0.0;
            self.is_slow = false;
        }
        self.follow_trains(input.probe_demand.unwrap_or(input.demand), sample.start < self.start_end);
        change
    }

    /// Keeps a cautious probe near the last limit, unless its bytes arrive.
    fn limit_probe(&mut self, input: &Input<'_>, change: Change, previous_rate: f64) {
        let delivery_rate = input.sample.delivery_rate;
        if change != Change::None {
            self.limit_rate = delivery_rate.max(self.rate.min(self.limit_rate));
        } else if previous_rate.min(delivery_rate) > self.limit_rate * MAX_CAUTIOUS_RATIO {
            self.limit_rate = 0.0;
        } else if input.is_cautious && input.probe_demand.is_some() {
            // A sample holds few trains, so its delivery rate often understates a rate that passed without a queue.
            let passed_rate = if has_passed(input.sample) { delivery_rate.max(previous_rate) } else { delivery_rate };
            self.rate = self.rate.min((passed_rate * MAX_PROBE_EXCESS).max(previous_rate));
        }
    }

    /// Returns whether `sample` has a train that jitter does not make much faster than the path. Near a
    /// bottleneck, the head of a train that a report has cut short does not count.
    pub fn has_usable_train(&self, sample: &Sample) -> bool {
        let min_length = self.get_burst_length() / 3.0;
        sample.max_train_length
            >= if self.is_rate_measured() { min_length } else { min_length.min(MIN_USABLE_TRAIN_LENGTH) }
    }

    fn has_no_limit(&self) -> bool {
        self.bottleneck_rate == 0.0
    }

    /// Returns whether most packets of a new feed were lost, and the others arrived at a small share of the demand.
    /// A full queue may admit too few packets of a burst for any train.
    fn has_starved_start(&self, input: &Input<'_>) -> bool {
        let sample = input.sample;
        let has_rate = sample.train_rate > 0.0 || (self.link_rate == MAX_RATE && sample.min_delay_s > TARGET_DELAY_S);
        sample.start < self.start_end
            && sample.lost_count >= MIN_STARVED_COUNT
            && sample.has_heavy_loss()
            && has_rate
            && sample.get_link_rate() < input.demand * MAX_STARVED_SHARE
    }

    /// Returns whether the trains of a probe or of a new feed show that its layer does not fit.
    fn detect_narrow_path(&mut self, input: &Input<'_>) -> bool {
        let sample = input.sample;
        let link_rate = sample.get_link_rate();
        let has_spread_train = sample.max_train_duration_s >= SPREAD_TRAIN_DURATION_S;
        let has_delay = has_spread_train || input.has_queue_sign();
        // A probe also ends when two trains in a row leave the rate no room to grow.
        let has_train = sample.train_rate > 0.0 && self.has_usable_train(sample);
        let is_capped = has_train && link_rate * MAX_LINK_SHARE < self.rate * PROBE_HEADROOM;
        let is_capped_again = self.is_capped && is_capped;
        if has_train || input.probe_demand.is_none() {
            self.is_capped = is_capped && !is_capped_again && input.probe_demand.is_some();
        }
        match input.probe_demand {
            Some(demand) if has_spread_train || is_capped_again => !fits_link(demand, self.link_rate),
            Some(demand) => has_delay && demand > link_rate * NARROW_RATIO,
            None if self.has_starved_start(input) => true,
            None => has_delay && sample.start < self.start_end && input.demand > link_rate * NARROW_RATIO,
        }
    }

    /// Blames the burst length if no recent burst of that length has passed, and otherwise the rate.
    fn handle_overflow(&mut self, input: &Input<'_>, passed_share: f64, previous_rate: f64, change: Change) -> Change {
        let demand = input.probe_demand.unwrap_or(input.demand).max(input.sample.delivery_rate);
        self.rate = self.rate.min(demand * MAX_HEADROOM);
        let previous_rate = previous_rate.min(demand * MAX_HEADROOM);
        // A burst is a whole number of datagrams, so even one that passes is shorter than the bucket.
        let proven_length = self.passed_length + self.passed_length.min(MAX_DATAGRAM_LENGTH as f64) * 0.9;
        if self.get_burst_length() > proven_length.max(self.get_min_burst_length()) {
            self.burst_limit = Some((self.passed_length * DECREASE_FACTOR, input.sample.now));
            return if change == Change::None { Change::BurstLimit } else { change };
        }
        let passed_rate = previous_rate * passed_share * DECREASE_FACTOR;
        if change != Change::None && passed_rate > self.rate / 2.0 {
            return change;
        }
        self.rate = self.rate.min(passed_rate);
        self.rate_decrease_time = Some(input.sample.now);
        if change == Change::None { Change::OverflowRate } else { change }
    }

    fn grow_limits(&mut self, input: &Input<'_>) {
        let sample = input.sample;
        let probe_target = input.probe_demand.map(|demand| self.get_padding_target(demand));
        let needs_more = input.is_limited || probe_target.is_some_and(|target| self.rate < target);
        if needs_more && self.has_usable_train(sample) && !sample.has_heavy_loss() {
            if probe_target.is_some() {
                self.rate_decrease_time = None;
            }
            let mut rate = self.rate * get_growth(sample, self.rate_decrease_time, RATE_GROWTH_S);
            if self.has_no_limit() || probe_target.is_some() {
                rate = rate.max((self.rate * MAX_STARTUP_GROWTH).min(sample.train_rate / 2.0));
            }
            // Bursts of one datagram make no trains, so the last ones stand.
            let mut train_rate = if sample.train_rate > 0.0 { sample.get_proven_rate() } else { self.last_train_rate };
            // Jitter compresses some short trains, so a measured bottleneck stands until two samples exceed it.
            if self.is_rate_measured() {
                train_rate = train_rate.min(self.previous_train_rate);
            }
            let max_rate = train_rate * MAX_LINK_SHARE;
            let has_full_train = sample.max_train_length > self.get_burst_length() / 2.0;
            self.rate = self.rate.max(rate.min(max_rate));
            if has_full_train && max_rate < rate {
                self.bottleneck_rate = self.rate;
            }
            if let Some((length, time)) = &mut self.burst_limit {
                *length = (*length * get_growth(sample, Some(*time), BURST_GROWTH_S)).min(MAX_BURST_LENGTH);
            }
        } else if probe_target.is_some() && sample.train_rate == 0.0 && has_passed(sample) {
            // Audio that fills the rate leaves the padding no room for a train.
            self.rate = self.rate.max((self.rate * MAX_PROBE_EXCESS).min(input.demand * 2.0));
        }
        if let Some(target) = probe_target.filter(|_| !self.has_no_limit()) {
            self.rate = self.rate.min(target.max(input.demand * MAX_HEADROOM));
        }
    }
}

/// Returns whether `sample` shows neither a queue nor an overflow.
fn has_passed(sample: &Sample) -> bool {
    sample.max_delay_s < MAX_JITTER_S && !sample.has_heavy_loss()
}

/// Returns the factor by which a limit grows in `sample`.
fn get_growth(sample: &Sample, decrease_time: Option<Instant>, growth_s: f64) -> f64 {
    let max_doubling_count = (sample.duration_s / MIN_DOUBLING_DURATION_S).min(1.0);
    let get_doubling_count = |time: Instant| sample.duration_s * (sample.now - time).as_secs_f64() / growth_s.powi(2);
    decrease_time.map_or(max_doubling_count, get_doubling_count).min(max_doubling_count).exp2()
}
