//! What a link adds to the batches of its feed: redundancy, padding and probes of the datagram size.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_INTERVAL_STRETCH, MAX_SEND_INTERVAL};

use super::audio_repair::AudioRepair;
use super::datagram_size::DatagramSize;
use super::{BURST_ALLOWANCE, LONG_RTT, Link};
use crate::congestion::MIN_LONG_DATAGRAM_RATE;
use crate::flow::get_symbol_count;
use crate::{Batch, BatchShape, Flow, MediaDemand, RateLimit, SendPolicy};

/// From this send interval on, the worker is short of CPU or the link of rate.
const LONG_INTERVAL_S: f32 = 0.1;
/// Sending a stream's bytes to all its links takes a busy worker about this share of their duration.
const BYTE_TIME_SHARE: f32 = 0.7;
/// With a long interval and more loss than this, batches are split. Five lost batches in a row would be a stall.
const MIN_SPLIT_LOSS: f64 = 0.05;
/// Everything waits for a feed's first batches, so they get this failure target.
const START_DURATION: Duration = Duration::from_millis(250);
const START_FAILURE_TARGET: f64 = 0.005;
/// Redundancy up to the median loss may overdraw half of the credit, because most of it would be requested anyway.
const MEDIAN_FAILURE_TARGET: f64 = 0.5;
/// The wire bytes of a batched link per byte of its batches: a base, a slope per unit of loss, and two limits for
/// short and long round trips.
const BASE_WIRE_RATIO: f64 = 1.04;
const WIRE_RATIO_SLOPE: f64 = 2.4;
const MAX_WIRE_RATIO: f64 = 1.4;
const MAX_LONG_RTT_WIRE_RATIO: f64 = 1.8;
/// A batched link may use this rate beyond that ratio, which protects a stream of low rate.
const SPARE_RATE: f64 = 3000.0;
/// An idle worker's short batches need more redundancy, so below this interval the ratio is higher by this factor.
const SHORT_INTERVAL_S: f32 = 0.035;
const SHORT_INTERVAL_FACTOR: f64 = 1.035;
/// A link that saves sends has that ratio too, and this factor on its failure target. See `journal/steady-capacity.md`.
const BUSY_FAILURE_FACTOR: f64 = 0.5;
/// Media and its redundancy fill at most this share of a measured bottleneck.
const MAX_BOTTLENECK_SHARE: f64 = 0.75;
/// Below this multiple of the source rate, a second copy of each batch takes more than that share of the pacing rate.
const MIN_PROBE_RATIO: f64 = 2.0 / MAX_BOTTLENECK_SHARE;
/// The limits of the credit for redundancy. The debt covers the repair of several runs of losses, so little is forgiven.
const MAX_CREDIT_LENGTH: f32 = 12_000.0;
const MAX_DEBT_LENGTH: f32 = 48_000.0;
/// A probe's trains hold this much of its rate, and at least two datagrams.
const PADDING_TRAIN_DURATION_S: f64 = 0.1;
/// Below this source rate, few batches fill a long datagram.
const MIN_SIZE_PROBE_RATE: f64 = 12_000.0;
/// A link whose feed has sent nothing for this long takes no part in the endpoint's budget.
const MEDIA_IDLE_DURATION: Duration = Duration::from_secs(2);

/// What the feed of a link may send.
#[derive(Clone, Copy, Debug)]
pub struct MediaStatus {
    /// The controller's decisions.
    pub policy: SendPolicy,
    /// The media bytes per second that fit the pacing rate.
    pub media_rate: f64,
    /// The same for at most the rate of the last bottleneck, which a probe exceeds.
    pub confirmed_rate: f64,
    /// Whether the pacing rate is near a bottleneck that the link has met, rather than a lower bound.
    pub is_rate_measured: bool,
    /// The least time between two batches.
    pub send_interval: Duration,
    /// On a batched link of a busy worker, the time between two batches beyond which the link misses its delay budget.
    pub max_gap: Option<Duration>,
    /// How batches must be cut for this link.
    pub shape: BatchShape,
    /// The bytes of media that the pacer holds back.
    pub queued_length: usize,
    /// The position of the oldest batch that the peer has not acknowledged, and whose repair has not timed out.
    pub oldest_position: Option<u64>,
    /// When the last authentic packet arrived.
    pub last_received: Instant,
    /// The smoothed round trip.
    pub rtt: Duration,
    /// The part of `rtt` that is spent in queues.
    pub queue_delay: Duration,
    /// Whether the endpoint's budget has no room for any video on this link.
    pub is_video_withheld: bool,
    /// Whether the path no longer carries the unacknowledged batches, so that the feed must abandon and resend them.
    pub needs_resend: bool,
}

#[derive(Default)]
pub struct MediaState {
    pub size: DatagramSize,
    pub audio: AudioRepair,
    start_end: Instant,
    /// A feed's first batch is repeated by a timer until it is acknowledged or another one follows.
    is_first_batch: bool,
    last_batch: Instant,
    interval_s: f32,
    /// The time in which the source produces the bytes of the batches at `last_batch`.
    batch_duration_s: f32,
    is_worker_busy: bool,
    /// The bytes that redundancy may still take. Requested repair counts too.
    repair_credit: f32,
    /// The padding that is due. It is negative after a batch that exceeded the probe's rate.
    pub padding_length: f32,
    /// Padding waits until it makes a train that jitter cannot distort.
    pub is_padding_due: bool,
    pub is_size_probe_due: bool,
    pub needs_resend: bool,
    /// Whether media has been sent or received.
    pub has_started: bool,
    /// Whether the media of each direction has data frames.
    pub sends_data: bool,
    pub receives_data: bool,
    /// [`MediaDemand::is_held`] of each direction.
    pub sends_held_media: bool,
    pub receives_held_media: bool,
    /// [`MediaDemand::is_adaptive`] of each direction.
    pub sends_adaptive_media: bool,
    pub receives_adaptive_media: bool,
}

impl MediaState {
    pub fn get_interval(&self) -> Duration {
        Duration::from_micros((self.interval_s * 1e6) as u64)
    }

    /// Returns the expected time until the next batch. A busy worker's time goes mostly to bytes, and all its links get
    /// a keyframe at once, so the next batch after a long one is late.
    pub fn get_expected_gap(&self) -> Duration {
        let round_s = if self.is_worker_busy { BYTE_TIME_SHARE * self.batch_duration_s } else { 0.0 };
        // An overloaded path's interval can be longer, but its viewer has an allowance of its own for that.
        let interval = self.get_interval().min(MAX_SEND_INTERVAL + MAX_INTERVAL_STRETCH);
        interval.max(Duration::from_micros((round_s * 1e6) as u64))
    }

    pub fn has_repair_credit(&self) -> bool {
        self.repair_credit > -MAX_CREDIT_LENGTH / 2.0
    }

    pub fn record_repair(&mut self, length: usize) {
        self.repair_credit = (self.repair_credit - length as f32).max(-MAX_DEBT_LENGTH);
    }
}

impl Link {
    pub fn start_media(&mut self, now: Instant, demand: &MediaDemand, layer: usize) {
        self.controller.start_media(now, demand, layer);
        self.media.start_end = now + START_DURATION;
        self.media.is_first_batch = true;
        self.media.has_started = true;
        self.media.last_batch = now;
        self.media.repair_credit = MAX_CREDIT_LENGTH;
    }

    pub fn has_media(&self, now: Instant) -> bool {
        self.media.last_batch != Instant::ZERO && now < self.media.last_batch + MEDIA_IDLE_DURATION
    }

    pub fn update_media(
        &mut self,
        now: Instant,
        demand: &MediaDemand,
        interval_s: f64,
        max_gap_s: Option<f64>,
    ) -> MediaStatus {
        self.controller.set_demand(now, demand);
        if self.config.is_interactive {
            self.controller.limit_overshoot(now, self.media.last_batch);
        }
        if !std::mem::replace(&mut self.media.sends_data, demand.has_data) && demand.has_data {
            self.schedule_feedback(now);
        }
        if !std::mem::replace(&mut self.media.sends_held_media, demand.is_held) && demand.is_held {
            self.schedule_feedback(now);
        }
        if !std::mem::replace(&mut self.media.sends_adaptive_media, demand.is_adaptive) && demand.is_adaptive {
            self.schedule_feedback(now);
        }
        // Longer blocks need less repair for each byte.
        let is_in_debt = self.config.is_batched && self.media.repair_credit < -MAX_DEBT_LENGTH / 2.0;
        let interval_s = if is_in_debt { interval_s.max(LONG_INTERVAL_S.into()) } else { interval_s };
        self.media.interval_s = interval_s as f32;
        self.media.is_worker_busy = max_gap_s.is_some();
        MediaStatus {
            policy: *self.controller.policy(),
            media_rate: self.controller.get_media_rate(),
            confirmed_rate: self.controller.get_confirmed_media_rate(),
            is_rate_measured: self.controller.is_rate_measured(),
            send_interval: self.media.get_interval(),
            max_gap: max_gap_s.map(|gap_s| Duration::from_micros((gap_s * 1e6) as u64)),
            shape: self.get_batch_shape(),
            queued_length: self.get_queued_length(Flow::Media),
            oldest_position: self.senders[Flow::Media as usize].get_oldest_position(),
            last_received: self.last_received,
            rtt: self.controller.rtt(),
            queue_delay: self.controller.get_queue_delay(),
            is_video_withheld: self.controller.is_video_withheld(),
            needs_resend: self.media.needs_resend,
        }
    }

    pub fn get_batch_shape(&self) -> BatchShape {
        BatchShape {
            has_long_datagrams: self.media.size.is_long()
                && self.controller.policy().pacing_rate >= MIN_LONG_DATAGRAM_RATE,
            is_split: self.media.interval_s >= LONG_INTERVAL_S
                && self.controller.policy().repair_loss > MIN_SPLIT_LOSS
                && !self.is_overloaded(),
        }
    }

    pub fn push_media(&mut self, now: Instant, batch: &Batch, position: u64) {
        let policy = *self.controller.policy();
        let source_rate = self.controller.get_source_rate();
        let loss = self.get_repair_loss();
        let failure_target = self.get_failure_target(now);
        let max_failure_target = if self.media.has_repair_credit() { MEDIAN_FAILURE_TARGET } else { 1.0 };
        let datagram_length = batch.get_datagram_length() as f32;
        let allowed_length = (self.get_max_wire_ratio(source_rate) * batch.get_length() as f64) as f32;
        // Only a train raises the rate, and redundancy from saved credit would leave the padding no room for one.
        let is_probe_at_low_rate = policy.padding_rate > 0.0 && policy.pacing_rate < source_rate * MIN_PROBE_RATIO;
        if is_probe_at_low_rate {
            self.media.repair_credit = self.media.repair_credit.min(datagram_length);
        }
        // Redundancy beyond one burst would wait in the pacer, in front of the next batch.
        if self.controller.is_rate_limited() {
            self.media.repair_credit = self.media.repair_credit.min(policy.burst_length as f32);
        }
        let is_audio_packet = self.uses_audio_repair() && batch.get_symbol_count() == 1;
        let mut credit = self.media.repair_credit + allowed_length;
        let mut wire_length = 0.0;
        let mut remaining_length = batch.get_length() as f32;
        let get_count = |source_count: usize| {
            remaining_length -= source_count as f32 * datagram_length;
            // The source symbols of the batch's later blocks keep their share of the credit.
            let reserved_length = allowed_length * remaining_length.max(0.0) / batch.get_length() as f32;
            let affordable_count = ((credit - reserved_length) / datagram_length) as usize;
            let mut count = get_symbol_count(source_count, loss, failure_target);
            if count > affordable_count {
                count = affordable_count.max(get_symbol_count(source_count, loss, max_failure_target));
            }
            count = if is_audio_packet { 1 } else { count };
            credit -= count as f32 * datagram_length;
            wire_length += count as f32 * datagram_length;
            count
        };
        // After an idle period, such as before a repeat of a broadcast's end, no later batch may reveal a loss.
        let is_urgent = std::mem::take(&mut self.media.is_first_batch) || !self.has_media(now);
        if self.media.interval_s >= LONG_INTERVAL_S {
            batch.record_busy_link();
        }
        let sender = &mut self.senders[Flow::Media as usize];
        sender.push_batch(batch, position, now + BURST_ALLOWANCE, get_count);
        sender.set_urgent(is_urgent);
        self.sending_flows.set_flow(Flow::Media, true);
        if is_audio_packet {
            wire_length += self.plan_audio_parities(now, batch) as f32;
        }

        let min_train_length = 2.0 * self.get_batch_shape().get_max_datagram_length() as f64;
        let media = &mut self.media;
        media.repair_credit = credit.clamp(-MAX_DEBT_LENGTH, MAX_CREDIT_LENGTH);
        let elapsed = now - std::mem::replace(&mut media.last_batch, now);
        let earlier_duration_s = if elapsed.is_zero() { media.batch_duration_s } else { 0.0 };
        media.batch_duration_s = earlier_duration_s + (batch.get_length() as f64 / source_rate.max(SPARE_RATE)) as f32;
        let train_length = (policy.padding_rate * PADDING_TRAIN_DURATION_S).max(min_train_length) as f32;
        let max_padding_length = if policy.padding_rate > 0.0 { 3.0 * train_length } else { 0.0 };
        media.padding_length += (policy.padding_rate * elapsed.as_secs_f64()) as f32 - wire_length;
        media.padding_length = media.padding_length.clamp(-max_padding_length, max_padding_length);
        media.is_padding_due = media.padding_length > 0.0 && media.padding_length + wire_length >= train_length;
        media.is_size_probe_due |= source_rate >= MIN_SIZE_PROBE_RATE
            && policy.pacing_rate >= MIN_LONG_DATAGRAM_RATE
            && media.size.take_probe(now);
    }

    pub fn abandon_media(&mut self) -> Option<u64> {
        self.media.needs_resend = false;
        // The debt of the abandoned blocks must not block the repair of what replaces them.
        self.media.repair_credit = self.media.repair_credit.max(0.0);
        self.retry_limit = RateLimit::default();
        let position = self.senders[Flow::Media as usize].abandon_blocks()?;
        // The feedback's `oldest_media_block` tells the peer to stop waiting.
        self.schedule_feedback(Instant::ZERO);
        Some(position)
    }

    pub(super) fn get_failure_target(&self, now: Instant) -> f64 {
        // On an overloaded path, the repair of a joiner's keyframe waits in the queue twice.
        if self.is_overloaded() && !self.media.is_first_batch {
            return self.relax_failure_target(self.config.failure_target);
        }
        if now < self.media.start_end {
            return self.config.failure_target.min(START_FAILURE_TARGET);
        }
        if self.media.interval_s < LONG_INTERVAL_S || self.controller.base_rtt() >= LONG_RTT {
            return self.config.failure_target;
        }
        // A repair request costs a send. Avoiding it costs few bytes at low loss, and many at high loss.
        let failure_target = (7.0 * self.controller.policy().repair_loss.powi(2)).clamp(0.08, 0.3);
        // On a busy worker, a repair costs as much CPU time as 30 symbols, and follows a long wait.
        if self.saves_sends() { failure_target * BUSY_FAILURE_FACTOR } else { failure_target }
    }

    /// Returns the most wire bytes per byte of a batch.
    fn get_max_wire_ratio(&self, source_rate: f64) -> f64 {
        let policy = self.controller.policy();
        let source_rate = source_rate.max(SPARE_RATE);
        let mut ratio = f64::from(u8::MAX);
        if self.config.is_batched || self.is_overloaded() {
            ratio = match self.controller.base_rtt() >= LONG_RTT && !self.is_overloaded() {
                true => MAX_LONG_RTT_WIRE_RATIO,
                false => (BASE_WIRE_RATIO + WIRE_RATIO_SLOPE * policy.repair_loss).min(MAX_WIRE_RATIO),
            };
            ratio += SPARE_RATE / source_rate;
            if (self.media.interval_s < SHORT_INTERVAL_S && self.config.is_batched) || self.saves_sends() {
                ratio *= SHORT_INTERVAL_FACTOR;
            }
        }
        if self.controller.is_rate_limited() {
            ratio = ratio.min(MAX_BOTTLENECK_SHARE * policy.pacing_rate / source_rate);
        }
        ratio
    }
}
