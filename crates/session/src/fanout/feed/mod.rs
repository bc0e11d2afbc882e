//! One subscription: its position in the cache, and the layers that it carries.

mod first_picture;

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::{LayerSet, MAX_LAYER_COUNT};
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_transport::{Endpoint, LinkId, MediaDemand, MediaStatus};
use serde::{Deserialize, Serialize};

use crate::message::Start;
use crate::stream_cache::{BatchKey, Cache, LayerRates, RETENTION};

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
/// The cached bundles from a joiner's keyframe on must arrive within this time, or the feed skips them.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
/// 2^64 divided by the golden ratio, which maps consecutive link IDs to evenly spread values.
const PHASE_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// In bytes per second.
const MAX_LIVE_AUDIO_RATE: f32 = 24_000.0;
/// An older bundle would reach a call's receiver stale, through a link that is behind.
pub const MAX_DATA_AGE: Duration = Duration::from_millis(1500);
/// Batches are abandoned for late audio only if the bundles with data are at most this share of the backlog's bytes.
/// Resending more would take the rate that the skip saves.
const MAX_RESENT_SHARE: f64 = 0.25;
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

/// The start of a feed at a cached keyframe.
struct Join {
    keyframe_index: u64,
    /// The backlog ends here.
    end_index: u64,
    deadline: Instant,
    /// Whether the feed skips the backlog after the keyframe.
    is_skipping: bool,
    /// Whether nothing follows the keyframe yet. It has the path to itself until it is acknowledged, and survives a step down.
    is_keyframe_pending: bool,
}

/// What a turn of a feed did.
pub struct Turn {
    pub has_sent: bool,
    /// When the next turn is due, provided that there are bundles to send.
    pub next_time: Instant,
}

pub struct Feed {
    /// The cache index of the next bundle to send.
    pub next_index: u64,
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
}

impl Feed {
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
                keyframe_index,
                end_index: cache.get_end_index(),
                deadline: now + BACKLOG_TIMEOUT,
                is_skipping: layer == 0,
                is_keyframe_pending: request.is_some() && layer > 0,
            })
        };
        Self {
            next_index,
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
            picture_deadline: match (request, start) {
                (None, Start::Recent(_)) | (Some(_), Start::Keyframe) => Instant::MAX,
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

    /// Returns whether the feed has bundles that its link cannot take, and they are live audio. Data, and audio from a file
    /// that arrives as fast as the link allows, must wait instead of being skipped.
    pub fn has_audio_backlog(&self, now: Instant, cache: &Cache) -> bool {
        self.has_base_layer_backlog(cache) && !has_recent_data(now, cache)
    }

    pub fn has_base_layer_backlog(&self, cache: &Cache) -> bool {
        self.is_behind
            && find_offered_layer(cache.cumulative_rates(), self.layer) == 0
            && cache.cumulative_rates()[0] <= MAX_LIVE_AUDIO_RATE
    }

    /// Returns how many bundles it has skipped.
    pub fn skip_late_bundles(&mut self, now: Instant, max_wait: Duration, cache: &Cache) -> u64 {
        let index = self.pending_index.max(self.live_index).max(self.step_down_index).max(cache.first_index());
        let has_picture = self.has_pending_picture(now);
        if has_picture || index >= cache.get_end_index() || now < cache.get(index).arrival + max_wait {
            return 0;
        }
        let newest_index = cache.get_end_index() - 1;
        self.next_index = self.next_index.max(newest_index);
        self.pending_index = self.next_index;
        newest_index - index
    }

    /// Skips the bundles without data before the newest, if one of them has waited for `max_wait`.
    pub fn skip_audio_between_data(
        &mut self,
        now: Instant,
        max_wait: Duration,
        link: LinkId,
        cache: &Cache,
        endpoint: &mut Endpoint,
    ) {
        let pending_index = self.pending_index.max(cache.first_index());
        let start_index = pending_index.max(self.live_index).max(self.step_down_index).max(self.late_end_index);
        let newest_index = cache.get_end_index() - 1;
        let oldest_audio = (start_index..newest_index).map(|index| cache.get(index)).find(|bundle| !bundle.has_data);
        if self.has_pending_picture(now) || oldest_audio.is_none_or(|bundle| now < bundle.arrival + max_wait) {
            return;
        }
        self.late_end_index = newest_index;
        self.min_switch_index = self.min_switch_index.max(newest_index);
        let get_length = |indexes| cache.get_length(indexes, self.get_layers()) as f64;
        let data_indexes = (pending_index..newest_index).filter(|index| cache.get(*index).has_data);
        let data_length: f64 = data_indexes.map(|index| get_length(index..index + 1)).sum();
        // A link abandons all of its batches or none, so the feed goes back to resend those with data.
        if data_length <= get_length(pending_index..newest_index) * MAX_RESENT_SHARE {
            self.resend_bundles(link, cache, endpoint);
        }
    }

    fn has_pending_picture(&self, now: Instant) -> bool {
        now < self.picture_deadline && self.first_keyframe_index >= Some(self.pending_index)
    }

    fn is_late(&self, now: Instant, index: u64, cache: &Cache) -> bool {
        index < self.late_end_index && (!cache.get(index).has_data || cache.get(index).arrival + MAX_DATA_AGE < now)
    }

    pub fn omits_video(&self) -> bool {
        self.layer == 0
    }

    /// Returns whether the feed omits video that its peer wants and its link has room for.
    pub fn is_awaiting_keyframe(&self, cache: &Cache) -> bool {
        self.omits_video()
            && self.next_index == cache.get_end_index()
            && find_offered_layer(&self.get_layer_rates(cache), self.allowed_layer) > 0
    }

    pub fn set_max_rendition(&mut self, rendition: u8) {
        if self.is_selective {
            self.requested_layer = rendition.min(TOP_LAYER);
        }
    }

    /// Returns whether the feed carries the highest layer that is on offer and that its peer wants.
    pub fn is_complete(&self, cache: &Cache) -> bool {
        self.layer >= find_offered_layer(&self.get_layer_rates(cache), TOP_LAYER)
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
        let demand = self.get_demand(now, cache);
        if !std::mem::replace(&mut self.is_started, true) {
            endpoint.start_media(now, link, &demand, self.allowed_layer.into());
        }
        let Some(mut status) = endpoint.update_media(now, link, &demand) else {
            self.next_index = cache.get_end_index();
            return Turn { has_sent: false, next_time: now };
        };
        if is_silent(now, status.last_received, status.rtt) {
            return Turn { has_sent: false, next_time: now + MAX_POLL_INTERVAL };
        }
        if let Some(turn) = self.send_keyframe(now, link, &status, cache, endpoint) {
            return turn;
        }
        let max_layer = if cache.holds_video() { TOP_LAYER } else { status.policy.max_layer as u8 };
        self.allowed_layer = max_layer;
        let is_lowered = max_layer.max(status.policy.max_continued_layer) < self.layer;
        if is_lowered || status.needs_resend {
            self.resend_bundles(link, cache, endpoint);
            status.queued_length = 0;
            status.oldest_position = None;
        }
        let target_layer = self.get_target_layer(&demand.layer_rates);
        // On a worker that is behind, the next turn will be about as late as this one.
        let margin_s = QUEUE_MARGIN_S + self.get_lateness(now, due_time, cache).min(MAX_LATENESS).as_secs_f64();
        let max_queued_length = status.policy.burst_length + status.policy.pacing_rate * margin_s;
        let mut queued_length = status.queued_length as f64;
        let mut has_sent = false;
        let picture = self.find_first_picture(now, &status, cache);
        if let Some((index, layer)) = picture.filter(|(index, _)| *index == self.next_index) {
            self.layer = self.layer.max(layer);
            self.allowed_layer = self.allowed_layer.max(layer);
            self.join = Some(Box::new(Join {
                keyframe_index: index,
                end_index: index + 1,
                deadline: now,
                is_skipping: false,
                is_keyframe_pending: true,
            }));
            return Turn { has_sent: false, next_time: now };
        }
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
        let next_time = if self.is_behind {
            let drain_s = (queued_length - max_queued_length) / status.policy.pacing_rate;
            now + Duration::from_secs_f64(drain_s.max(MIN_POLL_INTERVAL_S)).min(MAX_POLL_INTERVAL)
        } else {
            self.get_next_send(now, due_time, link, status.send_interval)
        };
        Turn { has_sent, next_time }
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

    pub fn get_layers(&self) -> LayerSet {
        if self.is_selective { LayerSet::with_rendition(self.layer) } else { (0..=self.layer).collect() }
    }

    fn get_layer_rates(&self, cache: &Cache) -> LayerRates {
        let mut rates = *if self.is_selective { cache.rendition_rates() } else { cache.cumulative_rates() };
        if self.requested_layer < TOP_LAYER {
            // A viewer that wants video gets the lowest rendition on offer even if that exceeds its maximum.
            let max_layer = if self.requested_layer == 0 { 0 } else { cache.get_lowest_rendition() };
            rates[usize::from(self.requested_layer.max(max_layer)) + 1..].fill(0.0);
        }
        rates
    }

    fn get_demand(&self, now: Instant, cache: &Cache) -> MediaDemand {
        let indexes = self.next_index.max(self.live_index)..cache.get_end_index();
        let backlog_length = if self.is_behind { cache.get_length(indexes, self.get_layers()) } else { 0 };
        let mut layer_rates = cache.offered_rates.unwrap_or_else(|| self.get_layer_rates(cache));
        // The controller cannot choose less than the lowest rendition, so that counts as a part of layer 0.
        if cache.holds_video()
            && let Some(lowest_rate) = layer_rates[1..].iter_mut().find(|rate| **rate > 0.0)
        {
            layer_rates[0] = std::mem::take(lowest_rate);
        }
        MediaDemand {
            layer_rates,
            backlog_length: backlog_length as u32,
            has_data: has_recent_data(now, cache),
            is_held: cache.hold.is_some(),
            is_adaptive: cache.has_adaptive_source,
        }
    }

    /// Returns the layer to which the feed switches at that layer's next keyframe.
    fn get_target_layer(&mut self, rates: &LayerRates) -> u8 {
        if self.requested_layer == 0 {
            self.layer = 0;
        }
        match find_offered_layer(rates, self.allowed_layer) {
            layer if self.is_selective && layer > 0 => layer,
            _ if self.is_selective => self.layer,
            _ => self.allowed_layer,
        }
    }

    /// Abandons the batches that the peer has not acknowledged, and goes back to their bundles. After a step down they
    /// are sent without the layer, so that their audio does not wait behind video that cannot arrive in time.
    fn resend_bundles(&mut self, link: LinkId, cache: &Cache, endpoint: &mut Endpoint) {
        let abandoned_index = endpoint.abandon_media(link).unwrap_or(self.next_index);
        self.first_keyframe_index.take_if(|index| *index >= abandoned_index);
        let resend_index = abandoned_index.max(cache.first_index());
        let sent_index = std::mem::replace(&mut self.next_index, resend_index);
        if self.layer <= self.allowed_layer {
            return;
        }
        endpoint.counters_mut().increment("layer_lowered");
        self.min_switch_index = self.min_switch_index.max(sent_index);
        self.step_down_index = cache.get_end_index();
        if let Some(join) = &mut self.join {
            join.is_skipping = true;
        }
        self.layer = if self.is_selective { 0 } else { self.layer.min(self.allowed_layer) };
    }

    /// Moves past the bundles that the feed does not send, and returns whether any others remain.
    fn skip_bundles(
        &mut self,
        now: Instant,
        link: LinkId,
        status: &MediaStatus,
        cache: &Cache,
        endpoint: &mut Endpoint,
    ) -> bool {
        let end_index = cache.get_end_index();
        if self.join.is_some() {
            self.follow_join(now, status, cache, endpoint);
        }
        let held_index = cache.find_held_index();
        let is_expired = |index| {
            index < cache.first_index()
                || (self.join.is_none() && index < held_index && cache.get(index).arrival + RETENTION < now)
        };
        if self.next_index < end_index && is_expired(self.next_index) {
            let index = cache.find_since(now, RETENTION).min(held_index);
            endpoint.counters_mut().add("bundle_expired_unsent", index - self.next_index);
            self.next_index = index;
            if !cache.holds_video() {
                self.layer = 0;
            }
        }
        while self.next_index < end_index
            && let bundle = cache.get(self.next_index)
            && let is_late = self.is_late(now, self.next_index, cache)
            && (is_late || bundle.origin == Some(link) || bundle.sequence <= self.held_sequence)
        {
            if is_late {
                endpoint.counters_mut().increment("bundle_expired_unsent");
            }
            self.next_index += 1;
        }
        self.next_index < end_index
    }

    /// Returns the layer with which the feed goes on at the bundle at `index`.
    fn get_layer_at(&self, index: u64, target_layer: u8, cache: &Cache) -> u8 {
        let bundle = cache.get(index);
        let keyframe_layers = if self.is_selective { bundle.switch_layers } else { bundle.keyframe_layers };
        if keyframe_layers.is_empty() || index < self.min_switch_index {
            return self.layer;
        }
        let has_keyframe = |layer: &u8| keyframe_layers.contains(*layer);
        if self.is_selective {
            return ((self.layer + 1).min(target_layer)..=target_layer).rfind(has_keyframe).unwrap_or(self.layer);
        }
        // A layer that is on offer joins only together with those below it.
        let can_start = |layer: &u8| has_keyframe(layer) || cache.cumulative_rates()[usize::from(*layer)] == 0.0;
        (self.layer + 1..=target_layer).take_while(can_start).last().unwrap_or(self.layer)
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
        let layers = self.get_layers();
        let max_length = (status.policy.pacing_rate * MAX_BATCH_DURATION_S).min(MAX_BATCH_LENGTH) as usize;
        let mut end_index = self.get_turn_end(now, status, cache);
        if self.join.as_ref().is_some_and(|join| join.keyframe_index == start_index) {
            end_index = start_index + 1;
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

/// Returns whether the stream has data that is the smaller part of its media.
pub fn has_secondary_data(now: Instant, cache: &Cache) -> bool {
    has_recent_data(now, cache) && !cache.has_adaptive_source
}

fn has_recent_data(now: Instant, cache: &Cache) -> bool {
    cache.last_data_arrival.is_some_and(|time| now < time + RETENTION)
}

/// Returns the highest layer up to `max_layer` that `rates` offers, or 0.
fn find_offered_layer(rates: &LayerRates, max_layer: u8) -> u8 {
    (1..=max_layer).rfind(|layer| rates[usize::from(*layer)] > 0.0).unwrap_or(0)
}
