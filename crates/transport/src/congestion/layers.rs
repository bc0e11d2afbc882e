//! The choice of layer: down when the link lags, and up when a probe has carried the next layer's rate.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::MAX_LAYER_COUNT;

use super::allocation::{CapMode, VideoRequest};
use super::bucket::{Change, fits_link, get_probe_target};
use super::sample::Sample;
use super::{TARGET_DELAY_S, get_media_share};
use crate::LinkConfig;

/// A probe succeeds once the layer's rate has arrived for this long, which outlasts a policer's bucket.
const PROBE_HOLD_S: f64 = 0.5;
/// A link that loses its video after this long has probably met a brief fault. So its first probe needs no hold if its
/// trains arrive at this multiple of the demand. Nor does that of a feed that starts without video.
const MIN_PROVEN_DURATION: Duration = Duration::from_secs(4);
const MIN_UNHELD_RATIO: f64 = 2.0;
const SHARED_QUEUE_WEIGHT: f64 = 0.5;
/// For this long a feed keeps its first layer, unless that needs this multiple of the rate, which is still growing.
const START_DURATION: Duration = Duration::from_secs(2);
const MAX_START_DEFICIT: f64 = 1.3;
/// The wait before a probe is this share of the time since the layer was first lowered, within limits.
const PROBE_WAIT_SHARE: f64 = 0.25;
const MIN_PROBE_WAIT_S: f64 = 0.4;
const MAX_PROBE_WAIT_S: f64 = 4.0;
/// The limit after a probe that its trains ended, which costs the link little.
const MAX_HARMLESS_PROBE_WAIT_S: f64 = 1.0;
/// Trains within this share of a rate come from the same bottleneck, and postpone a probe past the next report.
const NARROW_RATE_TOLERANCE: f64 = 0.3;
const PROBE_POSTPONEMENT: Duration = Duration::from_millis(1100);
/// That time starts anew if the link has kept a raised layer for this long.
const STABLE_DURATION: Duration = Duration::from_secs(15);

/// What a feed has to send.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MediaDemand {
    /// For each layer, the bytes per second of a feed on that layer, or 0 if it is not on offer. Layer 0 is
    /// always sent.
    pub layer_rates: [f32; MAX_LAYER_COUNT],
    /// The bytes that are due and not yet handed to the link.
    pub backlog_length: u32,
    /// Whether the media has data frames, which are worth a longer repair than audio and video.
    pub has_data: bool,
    /// Whether the source waits for the link, so that both ends repair a block for `DELIVERY_TIMEOUT`.
    pub is_held: bool,
    /// Whether the rate of layer 0 follows that of the link, so that it must not raise the link's above the bottleneck's.
    pub is_adaptive: bool,
}

/// Returns the lowest video layer of `demand` if trains at `media_rate` would pass its first probe, and otherwise 0.
pub fn find_unprobed_layer(demand: &MediaDemand, media_rate: f64) -> usize {
    let lowest_layer = (1..MAX_LAYER_COUNT).find(|layer| demand.layer_rates[*layer] > 0.0);
    lowest_layer.filter(|layer| media_rate > f64::from(demand.layer_rates[*layer]) * MIN_UNHELD_RATIO).unwrap_or(0)
}

pub struct LayerInput<'a> {
    pub sample: &'a Sample,
    pub change: Change,
    pub rate: f64,
    /// The rate at which a backlog drains, or `None` while the rate has met no bottleneck.
    pub drain_rate: Option<f64>,
    pub link_loss: f64,
    pub backlog_length: f64,
}

/// The arrivals since a probe reached its target.
#[derive(Clone, Copy, Default)]
struct Hold {
    received_length: f64,
    duration_s: f64,
}

#[repr(C)]
pub struct LayerSelector {
    demand: MediaDemand,
    max_layer: u8,
    /// The highest layer that the endpoint's budget has room for.
    budget_layer: u8,
    /// The layer that the link carried before the budget lowered it, or 0. It returns without a probe.
    proven_layer: u8,
    /// The layer that may continue until the next keyframe of `max_layer`, or 0.
    continued_layer: u8,
    /// Whether the layer has been lowered since the feed started.
    has_lowered: bool,
    /// Whether the video was unproven at `lower_time`, or a probe has since overflowed or ended without a hold.
    needs_hold: bool,
    /// A low-discrepancy sequence, which scales the waits before probes.
    wait_phase: u8,
    /// The link rate that ended the last probe harmlessly, or 0.
    narrow_rate: f32,
    /// The link rate and the time of the last decrease, if trains explained it.
    bottleneck: Option<(f32, Instant)>,
    probe_time: Instant,
    last_probe_end: Instant,
    hold: Option<Hold>,
    /// When the feed started or its layer was first lowered, and when it was last raised.
    lower_time: Instant,
    raise_time: Instant,
}

impl LayerSelector {
    pub fn new(seed: u8) -> Self {
        Self {
            demand: MediaDemand::default(),
            max_layer: 0,
            budget_layer: u8::MAX,
            proven_layer: 0,
            continued_layer: 0,
            has_lowered: false,
            needs_hold: false,
            wait_phase: seed,
            narrow_rate: 0.0,
            bottleneck: None,
            probe_time: Instant::ZERO,
            last_probe_end: Instant::ZERO,
            hold: None,
            lower_time: Instant::ZERO,
            raise_time: Instant::ZERO,
        }
    }

    pub fn discard_limits(&mut self) {
        *self = Self::new(self.wait_phase);
    }

    pub fn start(&mut self, now: Instant, demand: &MediaDemand, layer: usize) {
        *self = Self {
            demand: *demand,
            max_layer: layer.min(MAX_LAYER_COUNT - 1) as u8,
            probe_time: now,
            lower_time: now,
            ..Self::new(self.wait_phase)
        };
        if layer == 0 {
            self.lower_layer(now, 0);
            self.probe_time = now;
        }
    }

    /// Returns whether a higher layer is on offer, so that a probe may be due.
    pub fn set_demand(&mut self, demand: &MediaDemand) -> bool {
        let had_next_layer = self.find_next_layer().is_some();
        self.demand = *demand;
        had_next_layer || self.find_next_layer().is_some()
    }

    pub fn max_layer(&self) -> usize {
        self.max_layer.into()
    }

    pub fn is_video_withheld(&self) -> bool {
        self.budget_layer == 0
    }

    pub fn is_held(&self) -> bool {
        self.demand.is_held
    }

    pub fn is_adaptive(&self) -> bool {
        self.demand.is_adaptive
    }

    pub fn backlog_length(&self) -> usize {
        self.demand.backlog_length as usize
    }

    pub fn is_lowered(&self) -> bool {
        self.has_lowered && self.find_next_layer().is_some()
    }

    pub fn is_base_layer_only(&self) -> bool {
        self.find_layer(self.max_layer(), f64::INFINITY) == 0
    }

    /// Returns whether the link sends no video, and nothing from a source that follows its rate.
    pub fn has_only_live_audio(&self) -> bool {
        self.get_source_rate() <= self.get_base_rate() && !self.demand.is_adaptive
    }

    pub fn has_data(&self) -> bool {
        self.demand.has_data
    }

    pub fn get_base_rate(&self) -> f64 {
        self.get_rate(0)
    }

    /// Returns the rate of the highest layer on offer up to `max_layer`.
    pub fn get_source_rate(&self) -> f64 {
        self.get_rate(self.find_layer(self.max_layer(), f64::INFINITY))
    }

    /// Returns the rate of the layer that a probe is testing at `now`.
    pub fn get_probed_rate(&self, now: Instant) -> Option<f64> {
        self.find_probed_layer(now).filter(|layer| *layer <= self.budget_layer.into()).map(|layer| self.get_rate(layer))
    }

    /// Returns the highest layer that a feed need not interrupt.
    pub fn get_continued_layer(&self) -> usize {
        self.max_layer.max(self.continued_layer).into()
    }

    fn iterate_video_layers(&self) -> impl Iterator<Item = usize> {
        (1..MAX_LAYER_COUNT).filter(|layer| self.demand.layer_rates[*layer] > 0.0)
    }

    /// Returns what the link would send or probe by `time` without a cap. `media_share` of its wire rate is media.
    pub fn get_video_request(&self, time: Instant, media_share: f64) -> VideoRequest {
        let active_layer = self.find_probed_layer(time).unwrap_or(self.max_layer());
        let held_layer = if self.budget_layer == u8::MAX { self.max_layer } else { self.budget_layer };
        let mut rate = self.get_base_rate();
        let mut request = VideoRequest { base_rate: rate / media_share, ..VideoRequest::default() };
        for layer in
            self.iterate_video_layers().take_while(|layer| *layer <= active_layer.max(self.proven_layer.into()))
        {
            let step_rate = (self.get_rate(layer) - rate).max(0.0);
            rate += step_rate;
            request.step_rates[request.step_count] = step_rate / media_share;
            request.step_count += 1;
            request.held_count += usize::from(layer <= held_layer.into());
        }
        request
    }

    /// Limits the link to the lowest `step_count` video layers on offer.
    pub fn cap_steps(&mut self, now: Instant, step_count: Option<usize>, mode: CapMode) {
        let find_cap = |count| self.iterate_video_layers().take(count).last().unwrap_or(0) as u8;
        self.budget_layer = step_count.map_or(u8::MAX, find_cap);
        if usize::from(self.budget_layer) < self.find_layer(self.max_layer(), f64::INFINITY) {
            let layers = (self.proven_layer.max(self.max_layer), self.continued_layer.max(self.max_layer));
            self.lower_layer(now, self.budget_layer.into());
            (self.proven_layer, self.continued_layer) = layers;
        }
        if mode.needs_probe {
            self.proven_layer = 0;
        }
        self.max_layer = self.max_layer.max(self.proven_layer.min(self.budget_layer));
        if mode.is_urgent || self.budget_layer == 0 {
            self.continued_layer = 0;
        }
    }

    pub fn select_layer(&mut self, input: &LayerInput<'_>, config: &LinkConfig) {
        let sample = input.sample;
        let media_share = get_media_share(input.link_loss);
        let layer = self.find_layer(self.max_layer(), f64::INFINITY);
        let demand = self.get_rate(layer) / media_share;
        let is_probing = self.get_probed_rate(sample.now).is_some();
        let max_lag_s = config.max_lag.as_secs_f64();
        // A lower layer shortens a shared queue only if the other links lower theirs too, which the budget arranges.
        let queue_lag_s = sample.min_delay_s * if sample.has_shared_queue() { SHARED_QUEUE_WEIGHT } else { 1.0 };
        let mut lag_s = queue_lag_s;
        // A rate that has met no bottleneck is still growing, so its backlog proves nothing.
        // Nor does a new feed's, which was cached before it started.
        let is_starting = !self.has_lowered
            && sample.now < self.lower_time + START_DURATION
            && input.rate * MAX_START_DEFICIT >= demand;
        if let Some(drain_rate) = input.drain_rate.filter(|_| !is_starting) {
            let catch_up_length = (drain_rate - demand).max(0.0) * config.catch_up_duration.as_secs_f64();
            lag_s += (input.backlog_length - catch_up_length).max(0.0) / drain_rate;
        }
        self.follow_bottleneck(input);
        let is_too_narrow = input.change == Change::NarrowRate && !is_probing;
        if layer > 0 && (lag_s > max_lag_s || is_too_narrow) {
            self.lower_layer(sample.now, self.find_layer(layer - 1, input.rate * media_share));
        } else if is_probing {
            let is_rate_lowered = !matches!(input.change, Change::None | Change::BurstLimit);
            if is_rate_lowered || queue_lag_s > max_lag_s {
                let is_harmless = input.change == Change::NarrowRate;
                self.needs_hold |= !is_harmless;
                self.narrow_rate = if is_harmless { sample.get_link_rate() as f32 } else { 0.0 };
                self.last_probe_end = sample.now;
                self.schedule_probe(sample.now, if is_harmless { MAX_HARMLESS_PROBE_WAIT_S } else { MAX_PROBE_WAIT_S });
            } else {
                self.continue_probe(input, media_share);
            }
        } else {
            self.hold = None;
            self.postpone_probe(sample, media_share);
        }
    }

    /// Brings the next probe forward once trains have left the bottleneck behind that last lowered the rate.
    fn follow_bottleneck(&mut self, input: &LayerInput<'_>) {
        let sample = input.sample;
        if input.change != Change::None {
            let is_measured = matches!(input.change, Change::Rate | Change::NarrowRate) && sample.train_rate > 0.0;
            self.bottleneck = is_measured.then(|| (sample.get_link_rate() as f32, sample.now));
        } else if let Some((rate, time)) = self.bottleneck
            && sample.train_rate > f64::from(rate) * (1.0 + 2.0 * NARROW_RATE_TOLERANCE)
            && sample.min_delay_s < TARGET_DELAY_S
        {
            self.probe_time = self.probe_time.min(time + PROBE_POSTPONEMENT);
        }
    }

    /// The feed's own trains make a probe needless while they show the bottleneck that ended the last one, and
    /// the next layer still exceeds it.
    fn postpone_probe(&mut self, sample: &Sample, media_share: f64) {
        let narrow_rate = f64::from(self.narrow_rate);
        let is_too_narrow = |layer| !fits_link(self.get_rate(layer) / media_share, narrow_rate);
        let is_same_bottleneck = (sample.train_rate - narrow_rate).abs() < narrow_rate * NARROW_RATE_TOLERANCE;
        if is_same_bottleneck && self.find_next_layer().is_some_and(is_too_narrow) {
            self.probe_time =
                self.probe_time.max((sample.now + PROBE_POSTPONEMENT).min(self.last_probe_end + STABLE_DURATION));
        } else if narrow_rate > 0.0 && sample.train_rate > narrow_rate * (1.0 + 2.0 * NARROW_RATE_TOLERANCE) {
            self.probe_time = self.probe_time.min(self.last_probe_end + PROBE_POSTPONEMENT);
        }
    }

    fn continue_probe(&mut self, input: &LayerInput<'_>, media_share: f64) {
        let Some(layer) = self.find_next_layer() else { return };
        let demand = self.get_rate(layer) / media_share;
        // The tolerance covers the change of the loss estimate since the rate was capped at the target.
        let has_reached_target = input.rate >= get_probe_target(demand) * 0.97;
        let has_room = input.change == Change::None && input.sample.train_rate > demand * MIN_UNHELD_RATIO;
        if has_reached_target && has_room && !self.needs_hold && self.is_base_layer_only() {
            self.needs_hold = true;
            return self.raise_layer(input.sample.now, layer);
        }
        let Some(hold) = self.hold.as_mut().filter(|_| input.change == Change::None) else {
            self.hold = has_reached_target.then(Hold::default);
            return;
        };
        hold.received_length += input.sample.received_length;
        hold.duration_s += input.sample.duration_s;
        if hold.duration_s < PROBE_HOLD_S {
            return;
        }
        if hold.received_length / hold.duration_s >= demand * (1.0 - input.link_loss) {
            self.raise_layer(input.sample.now, layer);
        } else {
            // A sample holds a whole number of trains, so a short hold can miss the rate by one of them.
            *hold = Hold { received_length: hold.received_length / 2.0, duration_s: hold.duration_s / 2.0 };
        }
    }

    fn raise_layer(&mut self, now: Instant, layer: usize) {
        (self.max_layer, self.raise_time, self.hold) = (layer as u8, now, None);
    }

    pub fn lower_layer(&mut self, now: Instant, layer: usize) {
        if !self.has_lowered || now > self.raise_time.max(self.lower_time) + STABLE_DURATION {
            self.needs_hold = self.max_layer > 0 && now < self.lower_time + MIN_PROVEN_DURATION;
            self.lower_time = now;
        }
        self.max_layer = layer as u8;
        (self.proven_layer, self.continued_layer) = (0, 0);
        self.has_lowered = true;
        self.schedule_probe(now, MAX_PROBE_WAIT_S);
    }

    fn schedule_probe(&mut self, now: Instant, max_wait_s: f64) {
        let wait_s = ((now - self.lower_time).as_secs_f64() * PROBE_WAIT_SHARE).clamp(MIN_PROBE_WAIT_S, max_wait_s);
        self.wait_phase = self.wait_phase.wrapping_add(157);
        self.probe_time = now + Duration::from_secs_f64(wait_s * (0.5 + f64::from(self.wait_phase) / 256.0));
        self.hold = None;
    }

    fn get_rate(&self, layer: usize) -> f64 {
        self.demand.layer_rates[layer].into()
    }

    /// Returns the highest layer up to `max_layer` that is on offer and fits `max_rate`, or 0.
    fn find_layer(&self, max_layer: usize, max_rate: f64) -> usize {
        (1..=max_layer).rfind(|layer| self.get_rate(*layer) > 0.0 && self.get_rate(*layer) <= max_rate).unwrap_or(0)
    }

    fn find_next_layer(&self) -> Option<usize> {
        (self.max_layer() + 1..MAX_LAYER_COUNT).find(|layer| self.demand.layer_rates[*layer] > 0.0)
    }

    fn find_probed_layer(&self, time: Instant) -> Option<usize> {
        self.find_next_layer().filter(|_| time >= self.probe_time)
    }
}
