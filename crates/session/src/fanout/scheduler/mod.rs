//! The media policy of one subscription: what it sends next, and what it leaves out. It serves every hop of broadcasts
//! and calls.
//!
//! Bundles leave in the sender's order (P4), so a priority decides only what is omitted. Layer 0 has the highest, then come
//! single keyframes, and then the video up to the layer that the link carries.

mod expiry;
mod keyframes;
mod layers;

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::{LayerSet, MAX_LAYER_COUNT};
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_transport::{Endpoint, LinkId, MediaStatus};
use serde::{Deserialize, Serialize};

pub use self::expiry::{MAX_DATA_AGE, has_secondary_data};
use self::keyframes::{BACKLOG_TIMEOUT, Join};
use crate::message::Start;
use crate::stream_cache::{BatchKey, Cache};

/// After this much silence, plus a round trip, a peer gets no media until a packet arrives from it.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A feed that cannot send checks its link again within these limits.
const MIN_POLL_INTERVAL_S: f64 = 0.002;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// A feed keeps one burst in its link's queue, plus this much of the pacing rate, which outlasts a late poll.
const QUEUE_MARGIN_S: f64 = 0.02;
/// A longer delay of a turn is a pause of the process, which says nothing about the next turn.
const MAX_LATENESS: Duration = Duration::from_millis(400);
/// A batch occupies the pacer for at most this long, because none of it is delivered before all has arrived.
const MAX_BATCH_DURATION_S: f64 = 0.2;
const MAX_BATCH_LENGTH: f64 = 120_000.0;
/// From this send interval on, batches end at the cache's boundaries, so that more feeds share them.
const MIN_ALIGNED_INTERVAL: Duration = Duration::from_millis(150);
/// 2^64 divided by the golden ratio, which maps consecutive link IDs to evenly spread values.
const PHASE_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// A link can lower its layer before its rate, so the first still waits for the next reports.
const STEP_DOWN_STILL_DELAY: Duration = Duration::from_millis(500);
const TOP_LAYER: u8 = MAX_LAYER_COUNT as u8 - 1;

/// Which rendition a viewer gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenditionRequest {
    /// The rendition that a resuming viewer is playing, which continues without a keyframe, or 0.
    pub current: u8,
    /// The highest rendition that the viewer wants, or 0 for no video.
    pub max: u8,
}

impl Default for RenditionRequest {
    fn default() -> Self {
        Self { current: 0, max: TOP_LAYER }
    }
}

/// Returns whether a feed sends nothing to a link with this `last_received` and `rtt`.
pub fn is_silent(now: Instant, last_received: Instant, rtt: Duration) -> bool {
    now > last_received + SILENCE_TIMEOUT + rtt
}

/// What a turn of a feed did.
pub struct Turn {
    pub has_sent: bool,
    /// When the next turn is due, provided that there are bundles to send.
    pub next_time: Instant,
    /// When it should have run at the latest. A worker that is behind serves the earliest deadline first.
    pub deadline: Instant,
}

impl Turn {
    /// Returns a turn whose successor has no slack.
    fn new(has_sent: bool, next_time: Instant) -> Self {
        Self { has_sent, next_time, deadline: next_time }
    }
}

pub struct FeedScheduler {
    /// The cache index of the next bundle to send.
    pub next_index: u64,
    /// The [`Turn::deadline`] of its next turn.
    pub deadline: Instant,
    /// The feed carries layer 0 and this one if it `is_selective`, and otherwise every layer up to this one.
    pub layer: u8,
    is_selective: bool,
    /// The highest layer that the peer wants, and the highest that the link's controller last allowed.
    requested_layer: u8,
    allowed_layer: u8,
    is_started: bool,
    /// Whether the last turn left bundles unsent.
    is_behind: bool,
    /// The index of the oldest bundle that the link was still delivering then.
    pending_index: u64,
    /// The bundles before this index were cached when the feed started, so they are no sign of a slow link.
    live_index: u64,
    /// The bundles before this index were cached at the last step down. They waited behind video, so they may still catch up.
    step_down_index: u64,
    /// No layer starts before this index, because the peer may have accepted later frames already (I6).
    min_switch_index: u64,
    /// The peer holds the bundles up to this sequence number, which may not have reached the cache yet.
    held_sequence: u64,
    /// Of the bundles before this index, only those with data are sent, up to `MAX_DATA_AGE`.
    late_end_index: u64,
    interval_us: u32,
    join: Option<Box<Join>>,
    /// The cache index of the first keyframe that was sent and not abandoned.
    first_keyframe_index: Option<u64>,
    /// Until this time a peer without a picture gets a keyframe although its link carries no video. That delays its audio,
    /// so the time is limited from the first attempt on.
    picture_deadline: Instant,
    /// When the feed may send its next still, which is a keyframe without the video after it.
    next_still_time: Instant,
    /// Whether the feed omits its video, and a still would not make the audio late.
    has_room_for_still: bool,
    /// Whether the peer has got no picture since the feed started or last stepped down.
    is_picture_missing: bool,
}

impl FeedScheduler {
    /// Returns a feed of one rendition if there is a `request`, and otherwise one of all layers.
    pub fn new(now: Instant, start: Start, request: Option<RenditionRequest>, cache: &Cache) -> Self {
        let next_index = cache.find_start(now, start);
        let keyframe = cache.find_keyframe(now).filter(|_| matches!(start, Start::Keyframe | Start::Backfill));
        let requested_layer = request.map_or(TOP_LAYER, |request| request.max.min(TOP_LAYER));
        let layer = match (request, start) {
            (None, _) => TOP_LAYER,
            (Some(request), Start::After(_)) if request.current <= requested_layer => request.current,
            (Some(_), Start::Keyframe) if requested_layer > 0 => keyframe.map_or(0, |(_, layer)| layer),
            (Some(_), _) => 0,
        };
        let lowest_layer = cache.get_lowest_rendition();
        let has_video = requested_layer > 0 && cache.rendition_rates()[usize::from(lowest_layer)] > 0.0;
        let resumes_without_video = matches!(start, Start::After(_)) && layer == 0 && has_video;
        let create_join = |(keyframe_index, _)| {
            Box::new(Join {
                start_index: next_index,
                keyframe_index,
                end_index: cache.get_end_index(),
                deadline: now + BACKLOG_TIMEOUT,
                is_skipping: layer == 0,
                is_keyframe_pending: request.is_some() && layer > 0,
            })
        };
        Self {
            next_index,
            deadline: now,
            layer,
            is_selective: request.is_some(),
            requested_layer,
            allowed_layer: if resumes_without_video { 0 } else { layer.max(lowest_layer) },
            is_started: false,
            is_behind: false,
            pending_index: next_index,
            live_index: cache.get_end_index(),
            step_down_index: 0,
            min_switch_index: 0,
            held_sequence: if let Start::After(sequence) = start { sequence } else { 0 },
            late_end_index: 0,
            interval_us: 0,
            join: keyframe.map(create_join),
            first_keyframe_index: None,
            next_still_time: now,
            is_picture_missing: true,
            has_room_for_still: false,
            picture_deadline: match (request, start) {
                (_, Start::Recent(_)) | (Some(_), Start::Keyframe) => Instant::MAX,
                _ => Instant::ZERO,
            },
        }
    }

    pub fn with_base_layer(self) -> Self {
        Self { layer: 0, allowed_layer: 0, picture_deadline: Instant::ZERO, ..self }
    }

    pub fn with_held_sequence(self, held_sequence: u64) -> Self {
        Self { held_sequence, ..self }
    }

    pub fn with_keyframe_wait(self) -> Self {
        Self { layer: 0, min_switch_index: self.live_index, picture_deadline: Instant::ZERO, ..self }
    }

    /// Sends the next bundles to `link` if it has room. The turn was due at `due_time`.
    pub fn run_turn(
        &mut self,
        now: Instant,
        due_time: Instant,
        link: LinkId,
        cache: &mut Cache,
        endpoint: &mut Endpoint,
    ) -> Turn {
        // A join may skip its backlog.
        if cache.hold.is_some() {
            (self.join, self.picture_deadline) = (None, Instant::ZERO);
        }
        self.expire_audio(now, link, cache, endpoint);
        let demand = self.get_demand(now, cache);
        if !std::mem::replace(&mut self.is_started, true) {
            endpoint.start_media(now, link, &demand, self.allowed_layer.into());
            if endpoint.skips_backlog(now, link) {
                self.skip_cached_video(now, cache, endpoint);
            }
        }
        let Some(mut status) = endpoint.update_media(now, link, &demand) else {
            self.next_index = cache.get_end_index();
            return Turn::new(false, now);
        };
        if is_silent(now, status.last_received, status.rtt) {
            return Turn::new(false, now + MAX_POLL_INTERVAL);
        }
        if let Some(turn) = self.send_keyframe(now, link, &status, cache, endpoint) {
            return turn;
        }
        let max_layer = if cache.holds_video() { TOP_LAYER } else { status.policy.max_layer as u8 };
        self.allowed_layer = max_layer;
        if max_layer.max(status.policy.max_continued_layer) < self.layer {
            endpoint.counters_mut().increment("layer_lowered");
            self.step_down(max_layer, link, cache, endpoint);
            self.next_still_time = now + STEP_DOWN_STILL_DELAY;
            (status.queued_length, status.oldest_position) = (0, None);
        } else if self.is_video_expired(&status, cache) {
            self.expire_video(now, link, cache, endpoint);
            (status.queued_length, status.oldest_position) = (0, None);
        } else if status.needs_resend {
            self.resend_bundles(link, cache, endpoint);
            (status.queued_length, status.oldest_position) = (0, None);
        }
        let target_layer = self.get_target_layer(&demand.layer_rates);
        // On a worker that is behind, the next turn will be about as late as this one.
        let margin_s = QUEUE_MARGIN_S + self.get_lateness(now, due_time, cache).min(MAX_LATENESS).as_secs_f64();
        let max_queued_length = status.policy.burst_length + status.policy.pacing_rate * margin_s;
        let mut queued_length = status.queued_length as f64;
        let mut has_sent = false;
        if self.start_first_picture(now, &status, cache) {
            return Turn::new(false, now);
        }
        self.has_room_for_still = self.layer == 0 && self.is_still_affordable(now, &status, cache);
        let end_index = self.get_turn_end(now, &status, cache);
        while queued_length < max_queued_length
            && self.skip_bundles(now, link, &status, cache, endpoint)
            && self.next_index < end_index
        {
            queued_length += self.send_batch(now, link, target_layer, &status, cache, endpoint) as f64;
            has_sent = true;
        }
        self.is_behind = self.next_index < end_index;
        self.pending_index = status.oldest_position.filter(|_| self.is_behind).unwrap_or(self.next_index);
        if self.is_behind {
            let drain_s = (queued_length - max_queued_length) / status.policy.pacing_rate;
            let delay = Duration::from_secs_f64(drain_s.max(MIN_POLL_INTERVAL_S)).min(MAX_POLL_INTERVAL);
            return Turn::new(has_sent, now + delay);
        }
        let next_time = self.get_next_send(now, due_time, link, status.send_interval);
        Turn { has_sent, next_time, deadline: status.max_gap.map_or(next_time, |gap| now + gap) }
    }

    /// Keeps the feed's phase, so that feeds that a stall made due together spread out again. When the interval grows,
    /// each feed takes another share of the growth at first, which spreads their phases over the new interval.
    fn get_next_send(&mut self, now: Instant, due_time: Instant, link: LinkId, interval: Duration) -> Instant {
        let interval_us = interval.as_micros() as u64;
        let growth_us = interval_us.saturating_sub(std::mem::replace(&mut self.interval_us, interval_us as u32).into());
        let share = link.0.wrapping_mul(PHASE_MULTIPLIER) >> 56;
        let Some(elapsed_count) = ((now - due_time).as_micros() as u64).checked_div(interval_us) else { return now };
        let delay_us = interval_us * (elapsed_count + 1) - growth_us * share / 256;
        due_time.min(now + interval) + Duration::from_micros(delay_us)
    }

    /// Returns how long the feed has had bundles to send since `due_time`.
    pub fn get_lateness(&self, now: Instant, due_time: Instant, cache: &Cache) -> Duration {
        let is_cached = (cache.first_index()..cache.get_end_index()).contains(&self.next_index);
        let arrival = if is_cached { cache.get(self.next_index).arrival } else { due_time };
        now - due_time.max(arrival)
    }

    /// Returns the cache index before which the current turn stops.
    fn get_turn_end(&self, now: Instant, status: &MediaStatus, cache: &Cache) -> u64 {
        if let Some((index, _)) =
            self.find_first_picture(now, status, cache).filter(|(index, _)| *index > self.next_index)
        {
            return index;
        }
        let is_aligned = status.send_interval >= MIN_ALIGNED_INTERVAL;
        let boundary = cache.batches.get_last_boundary().filter(|boundary| is_aligned && *boundary > self.next_index);
        boundary.unwrap_or(cache.get_end_index())
    }

    /// Returns the length of the batch.
    fn send_batch(
        &mut self,
        now: Instant,
        link: LinkId,
        target_layer: u8,
        status: &MediaStatus,
        cache: &mut Cache,
        endpoint: &mut Endpoint,
    ) -> usize {
        let start_index = self.next_index;
        self.layer = self.get_layer_at(start_index, target_layer, cache);
        let mut layers = self.get_layers();
        let max_length = (status.policy.pacing_rate * MAX_BATCH_DURATION_S).min(MAX_BATCH_LENGTH) as usize;
        let mut end_index = self.get_turn_end(now, status, cache);
        if self.join.as_ref().is_some_and(|join| join.keyframe_index == start_index) {
            end_index = start_index + 1;
        }
        match self.find_still(now, cache) {
            Some((index, layer)) if index == start_index => {
                (end_index, layers) = (index + 1, LayerSet::with_rendition(layer));
                self.record_still(now, link, endpoint);
            }
            Some((index, _)) => end_index = end_index.min(index),
            None => self.is_picture_missing &= self.layer == 0,
        }
        let mut length = cache.get_length(start_index..end_index, layers);
        if length > max_length || self.layer != target_layer || !self.is_selective || start_index < self.late_end_index
        {
            let ends_batch = |index: &u64| {
                cache.get_length(start_index..index + 1, layers) > max_length
                    || cache.get(*index).origin == Some(link)
                    || self.is_late(now, *index, cache)
                    || self.get_layer_at(*index, target_layer, cache) != self.layer
            };
            let is_too_long = length > max_length;
            end_index = (start_index + 1..end_index).find(ends_batch).unwrap_or(end_index);
            if is_too_long && self.layer == target_layer && status.send_interval >= MIN_ALIGNED_INTERVAL {
                let second_half = (start_index + end_index) / 2 + 1..end_index + 1;
                end_index = cache.batches.find_common_boundary(second_half).unwrap_or(end_index);
            }
            length = cache.get_length(start_index..end_index, layers);
        }
        if self.first_keyframe_index.is_none() && self.layer > 0 {
            let has_keyframe = |index: &u64| cache.get(*index).keyframe_layers.intersects(layers);
            self.first_keyframe_index = (start_index..end_index).find(has_keyframe);
            if self.first_keyframe_index.is_some() {
                self.picture_deadline = self.picture_deadline.min(now + MAX_RESUME_DURATION);
            }
        }
        let key = BatchKey { indexes: start_index..end_index, layers, shape: status.shape.simplify(length / 2) };
        let position = cache.prepare_batch(&key);
        let batch = cache.get_batch(position);
        endpoint.send_media(now, link, batch, start_index, || cache.encode_bundles(key.indexes, layers));
        self.next_index = end_index;
        batch.get_length()
    }
}
