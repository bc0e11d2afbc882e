//! How a feed gets its first picture to the peer, and what it then does with the backlog since that keyframe.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::LayerSet;
use blindrelay_transport::{Endpoint, LinkId, MediaStatus};

use super::{Feed, Turn};
use crate::stream_cache::Cache;

const KEYFRAME_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A feed that skips its backlog goes on with the bundles of this period, without video.
const LIVE_DURATION: Duration = Duration::from_millis(200);
/// A keyframe's bundle starts the joiner's audio. Up to this age the rest of that audio is sent, so that it has no gap.
const MAX_CONTINUED_AGE: Duration = Duration::from_secs(4);
/// A link that is too narrow for the video still gets the keyframe if that takes less than a viewer's stall timeout.
const MAX_KEYFRAME_DURATION_S: f64 = 1.2;

impl Feed {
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
        }
        Some(Turn { has_sent: !is_sent, next_time: now + KEYFRAME_POLL_INTERVAL })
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
            let has_started = self.next_index > join.keyframe_index;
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
