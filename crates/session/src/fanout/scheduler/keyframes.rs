//! The keyframes that a feed sends by themselves: a peer's first picture, and stills on a link without room for the video.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::LayerSet;
use blindrelay_proto::timeouts::{MAX_KEYFRAME_AGE, MAX_SEND_INTERVAL};
use blindrelay_transport::{Endpoint, LinkId, MediaStatus};

use super::layers::find_offered_layer;
use super::{FeedScheduler, Turn};
use crate::stream_cache::Cache;

const KEYFRAME_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A feed that skips its backlog goes on with the bundles of this period, without video.
const LIVE_DURATION: Duration = Duration::from_millis(200);
/// A keyframe's bundle starts the joiner's audio. Up to this age the rest of that audio is sent, so that it has no gap.
const MAX_CONTINUED_AGE: Duration = Duration::from_secs(4);
/// A link that is too narrow for the video still gets the keyframe if that takes less than a viewer's stall timeout.
const MAX_KEYFRAME_DURATION_S: f64 = 1.2;
/// The cached bundles from a joiner's keyframe on must arrive within this time, or the feed skips them.
pub const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
/// A still may delay the audio behind it by this much, including the queues. With one in each interval, stills take at
/// most about half of the link's rate.
const MAX_STILL_DELAY_S: f64 = 0.5;
const MAX_CALL_STILL_DELAY_S: f64 = 0.25;
const MIN_STILL_INTERVAL: Duration = Duration::from_millis(900);
/// A busy worker continues the video of a viewer that is at most this far behind, as in a planned move.
const MAX_CONTINUED_LAG: Duration = MAX_SEND_INTERVAL.saturating_mul(2);
/// Any other starts at a keyframe of at most this age. After an older one, the next is due as soon.
const MAX_CATCH_UP_AGE: Duration = Duration::from_millis(MAX_KEYFRAME_AGE.as_millis() as u64 / 2);

/// The start of a feed at a cached keyframe.
pub struct Join {
    /// The feed's first bundle. That of a backfill may precede the keyframe.
    pub start_index: u64,
    pub keyframe_index: u64,
    /// The backlog ends here.
    pub end_index: u64,
    pub deadline: Instant,
    /// Whether the feed skips the backlog after the keyframe.
    pub is_skipping: bool,
    /// Whether nothing follows the keyframe yet. It has the path to itself until it is acknowledged, and survives a step down.
    pub is_keyframe_pending: bool,
}

impl FeedScheduler {
    /// Returns whether a keyframe would start the video that the feed omits, or give its peer a first still.
    pub fn is_awaiting_keyframe(&self, cache: &Cache) -> bool {
        self.omits_video()
            && self.next_index == cache.get_end_index()
            && ((self.is_picture_missing && self.has_room_for_still)
                || find_offered_layer(&self.get_layer_rates(cache), self.allowed_layer) > 0)
    }

    /// Returns whether a keyframe like the lowest rendition's newest would leave the audio behind it in time.
    pub(super) fn is_still_affordable(&self, now: Instant, status: &MediaStatus, cache: &Cache) -> bool {
        // Before a broadcast's last hop, a lost still would cost every viewer the audio in its batch.
        let is_last_hop_or_call = self.is_selective || cache.is_call;
        if !is_last_hop_or_call || self.requested_layer == 0 || status.is_video_withheld || now < self.next_still_time {
            return false;
        }
        let keyframe_length = cache.get_keyframe_length(LayerSet::with_rendition(cache.get_lowest_rendition()));
        let unsent_length = cache.get_length(self.next_index..cache.get_end_index(), LayerSet::WITHOUT_VIDEO);
        let length = (keyframe_length + unsent_length + status.queued_length) as f64;
        // Only the first still may risk a rate that a probe is testing, because the audio would be late at every one.
        let duration_s = match self.is_picture_missing {
            true => length / status.media_rate,
            false => length / status.confirmed_rate + status.send_interval.as_secs_f64(),
        };
        let max_delay_s = if cache.is_call { MAX_CALL_STILL_DELAY_S } else { MAX_STILL_DELAY_S };
        keyframe_length > 0 && duration_s + status.queue_delay.as_secs_f64() <= max_delay_s
    }

    /// Returns the index and the layer of an unsent keyframe that the feed sends as a still.
    pub(super) fn find_still(&self, now: Instant, cache: &Cache) -> Option<(u64, u8)> {
        if self.layer > 0 || !self.has_room_for_still {
            return None;
        }
        cache.find_keyframe(now).filter(|(index, _)| *index >= self.next_index.max(self.min_switch_index))
    }

    pub(super) fn record_still(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        tracing::debug!(?link, "the feed sent a still");
        endpoint.counters_mut().increment("still_sent");
        (self.next_still_time, self.is_picture_missing) = (now + MIN_STILL_INTERVAL, false);
    }

    /// Returns whether the next bundle is the peer's first picture, which the next turn then sends alone.
    pub(super) fn start_first_picture(&mut self, now: Instant, status: &MediaStatus, cache: &Cache) -> bool {
        let picture = self.find_first_picture(now, status, cache);
        let Some((index, layer)) = picture.filter(|(index, _)| *index == self.next_index) else { return false };
        self.layer = self.layer.max(layer);
        self.join = Some(Box::new(Join {
            start_index: index,
            keyframe_index: index,
            end_index: index + 1,
            deadline: now,
            is_skipping: false,
            is_keyframe_pending: true,
        }));
        true
    }

    pub(super) fn has_pending_picture(&self, now: Instant) -> bool {
        now < self.picture_deadline && self.first_keyframe_index >= Some(self.pending_index)
    }

    /// Returns the index from which the cache must keep the bundles. The feed abandons a pending keyframe that it lacks.
    pub fn get_retained_index(&self) -> u64 {
        self.join.as_ref().filter(|join| join.is_keyframe_pending).map_or(self.next_index, |join| join.keyframe_index)
    }

    /// Sends a joiner's keyframe and waits for it. Returns `None` once it has arrived, or cannot arrive in time.
    pub(super) fn send_keyframe(
        &mut self,
        now: Instant,
        link: LinkId,
        status: &MediaStatus,
        cache: &mut Cache,
        endpoint: &mut Endpoint,
    ) -> Option<Turn> {
        let join = self.join.as_mut().filter(|join| join.is_keyframe_pending)?;
        let index = join.keyframe_index;
        let is_sent = self.next_index > index;
        let has_arrived = is_sent && status.oldest_position.is_none();
        join.is_keyframe_pending = !has_arrived && index >= cache.first_index();
        if join.is_keyframe_pending && status.policy.max_layer < self.layer.into() {
            join.is_keyframe_pending = is_keyframe_affordable(index, cache.get_lowest_rendition(), status, cache);
        }
        if !join.is_keyframe_pending {
            return None;
        }
        if !is_sent {
            self.send_batch(now, link, self.layer, status, cache, endpoint);
            // A call's picture need not be its feed's first batch, so its report could take `REPORT_INTERVAL`.
            if cache.is_call {
                endpoint.send_ping(link);
            }
        }
        Some(Turn::new(!is_sent, now + KEYFRAME_POLL_INTERVAL))
    }

    /// Returns the index and layer of an unsent keyframe, if the peer has no picture and it must be sent alone.
    pub(super) fn find_first_picture(&self, now: Instant, status: &MediaStatus, cache: &Cache) -> Option<(u64, u8)> {
        let needs_picture =
            now < self.picture_deadline && self.first_keyframe_index.is_none() && self.requested_layer > 0;
        // In a call, the frames behind a keyframe would fill a narrow link's queue until its short repair timeout ends.
        if !needs_picture || (self.is_selective && self.layer.max(self.allowed_layer) > 0) {
            return None;
        }
        cache
            .find_keyframe(now)
            .filter(|(index, layer)| *index >= self.next_index && is_keyframe_affordable(*index, *layer, status, cache))
    }

    /// Makes the video of a feed that is over `MAX_CONTINUED_LAG` behind start at a keyframe of at most `MAX_CATCH_UP_AGE`.
    pub(super) fn skip_cached_video(&mut self, now: Instant, cache: &Cache, endpoint: &mut Endpoint) {
        let recent_index = cache.find_since(now, MAX_CATCH_UP_AGE);
        if self.layer > 0 && self.join.is_none() && self.next_index < cache.find_since(now, MAX_CONTINUED_LAG) {
            (self.layer, self.min_switch_index) = (0, self.min_switch_index.max(recent_index));
            endpoint.counters_mut().increment("cached_video_skipped");
        }
    }

    /// Skips a joiner's backlog after its keyframe if that cannot arrive in time.
    pub(super) fn follow_join(&mut self, now: Instant, status: &MediaStatus, cache: &Cache, endpoint: &mut Endpoint) {
        let layers = self.get_layers();
        let Some(join) = &mut self.join else { return };
        if self.next_index >= join.end_index {
            self.join.take_if(|join| now >= join.deadline);
            return;
        }
        let backlog_length = cache.get_length(self.next_index..join.end_index, layers) as f64;
        let is_too_long = backlog_length > status.media_rate * (join.deadline - now).as_secs_f64();
        join.is_skipping |= is_too_long && (status.is_rate_measured || now >= join.deadline);
        if join.is_skipping && (self.next_index > join.keyframe_index || self.layer == 0) {
            let has_started = self.next_index > join.start_index;
            if !has_started || self.next_index < cache.find_since(now, MAX_CONTINUED_AGE) {
                let live_index = cache.find_since(now, LIVE_DURATION).min(cache.get_end_index() - 1);
                self.next_index = self.next_index.max(live_index);
            }
            self.layer = 0;
            self.join = None;
            endpoint.counters_mut().increment("join_backlog_skipped");
        }
    }
}

/// Returns whether a link with `status` carries `layer` of the bundle at `index` within `MAX_KEYFRAME_DURATION_S`.
fn is_keyframe_affordable(index: u64, layer: u8, status: &MediaStatus, cache: &Cache) -> bool {
    let length = cache.get_length(index..index + 1, LayerSet::with_rendition(layer));
    length as f64 <= status.media_rate * MAX_KEYFRAME_DURATION_S
}
