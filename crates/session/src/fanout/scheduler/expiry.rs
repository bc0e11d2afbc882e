//! What a feed leaves out when it is behind: first video, then a call's live audio, and last whatever the cache has dropped.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::LayerSet;
use blindrelay_proto::timeouts::MAX_CALL_BACKLOG;
use blindrelay_transport::{Endpoint, LinkId, MediaStatus};

use super::FeedScheduler;
use super::layers::{find_offered_layer, has_recent_data};
use crate::stream_cache::{Cache, RETENTION};

/// Video expires once its backlog takes longer than this to send, unless the link's spare rate drains that in
/// `MAX_CATCH_UP_DURATION_S`.
const MAX_VIDEO_BACKLOG_S: f64 = 1.0;
const MAX_CATCH_UP_DURATION_S: f64 = 3.0;
/// The video then resumes at a keyframe of at most this age.
const MAX_RESUMED_AGE: Duration = Duration::from_millis(500);
/// In bytes per second. Faster audio is from a file, which waits for the link instead of expiring.
const MAX_LIVE_AUDIO_RATE: f32 = 24_000.0;
/// Late audio that a silent link has not been sent may occupy it for this long.
const MAX_AUDIO_BURST_S: f64 = 0.1;
/// An older bundle would reach a call's receiver stale, through a link that is behind.
pub const MAX_DATA_AGE: Duration = Duration::from_millis(1500);
/// Batches are abandoned for late audio only if the bundles with data are at most this share of the backlog's bytes.
/// Resending more would take the rate that the skip saves.
const MAX_RESENT_SHARE: f64 = 0.25;

impl FeedScheduler {
    /// Returns whether the audio would stay late behind the video that the feed has yet to send, as after an outage or a
    /// resumption on a narrow link. One keyframe does not count, because no later picture could replace it.
    pub(super) fn is_video_expired(&self, status: &MediaStatus, cache: &Cache) -> bool {
        if !status.is_rate_measured || self.layer == 0 || self.join.is_some() || cache.hold.is_some() {
            return false;
        }
        let (indexes, layers) = (self.next_index..cache.get_end_index(), self.get_layers());
        let length = cache.get_length(indexes.clone(), layers) + status.queued_length;
        if length as f64 <= status.media_rate * MAX_VIDEO_BACKLOG_S {
            return false;
        }
        let rates = self.get_layer_rates(cache);
        let spare_rate = status.media_rate - f64::from(rates[usize::from(find_offered_layer(&rates, self.layer))]);
        let base_length = cache.get_length(indexes, LayerSet::WITHOUT_VIDEO);
        let video_length = length.saturating_sub(cache.get_keyframe_length(layers) + base_length) as f64;
        video_length > (status.media_rate * MAX_VIDEO_BACKLOG_S).max(spare_rate * MAX_CATCH_UP_DURATION_S)
    }

    /// Drops the video up to a recent keyframe. The link keeps its layer, so the video returns without a probe.
    pub(super) fn expire_video(&mut self, now: Instant, link: LinkId, cache: &Cache, endpoint: &mut Endpoint) {
        tracing::debug!(?link, "the feed's video backlog expired");
        endpoint.counters_mut().increment("video_backlog_expired");
        self.step_down(0, link, cache, endpoint);
        self.min_switch_index = self.min_switch_index.max(cache.find_since(now, MAX_RESUMED_AGE));
    }

    /// Skips a call's bundles without data before the newest, if a feed without video is `MAX_CALL_BACKLOG` beyond a round
    /// trip behind, or cannot send at once what a silence has left. They would make the audio behind them late too.
    pub(super) fn expire_audio(&mut self, now: Instant, link: LinkId, cache: &Cache, endpoint: &mut Endpoint) {
        let is_live_audio = cache.is_call
            && find_offered_layer(cache.cumulative_rates(), self.layer) == 0
            && cache.cumulative_rates()[0] <= MAX_LIVE_AUDIO_RATE
            && !(has_recent_data(now, cache) && cache.has_adaptive_source);
        if !is_live_audio || self.has_pending_picture(now) {
            return;
        }
        let pending_index = if self.is_behind { self.pending_index } else { self.next_index }.max(cache.first_index());
        let start_index = pending_index.max(self.live_index).max(self.step_down_index).max(self.late_end_index);
        let newest_index = cache.get_end_index() - 1;
        let oldest_audio = (start_index..newest_index).map(|index| cache.get(index)).find(|bundle| !bundle.has_data);
        let Some(age) = oldest_audio.map(|bundle| now - bundle.arrival).filter(|age| *age >= MAX_CALL_BACKLOG / 2)
        else {
            return;
        };
        let Some(status) = endpoint.get_status(link) else { return };
        let get_length = |indexes| cache.get_length(indexes, self.get_layers()) as f64;
        let backlog_length = get_length(pending_index..newest_index);
        let is_expired = match self.is_behind {
            true => age >= MAX_CALL_BACKLOG + status.base_rtt,
            false => backlog_length > status.get_media_rate() * MAX_AUDIO_BURST_S,
        };
        if !is_expired {
            return;
        }
        tracing::debug!(?link, "the feed's audio backlog expired");
        let data_indexes = (pending_index..newest_index).filter(|index| cache.get(*index).has_data);
        let data_length: f64 = data_indexes.map(|index| get_length(index..index + 1)).sum();
        self.late_end_index = newest_index;
        self.min_switch_index = self.min_switch_index.max(newest_index);
        // A link abandons all of its batches or none, so the feed goes back to resend those with data.
        if data_length <= backlog_length * MAX_RESENT_SHARE {
            self.resend_bundles(link, cache, endpoint);
        }
    }

    /// Abandons the batches that the peer has not acknowledged, and goes back to their bundles.
    pub(super) fn resend_bundles(&mut self, link: LinkId, cache: &Cache, endpoint: &mut Endpoint) {
        let abandoned_index = match endpoint.abandon_media(link) {
            // The batch is an earlier feed's, whose cache may have been another call's or incarnation's.
            Some(index) if index > self.next_index => self.live_index.min(self.next_index),
            index => index.unwrap_or(self.next_index),
        };
        self.first_keyframe_index.take_if(|index| *index >= abandoned_index);
        self.next_index = abandoned_index.max(cache.first_index());
    }

    /// Resends the unacknowledged bundles without the layers above `max_layer`, so that their audio does not wait behind
    /// video that cannot arrive in time.
    pub(super) fn step_down(&mut self, max_layer: u8, link: LinkId, cache: &Cache, endpoint: &mut Endpoint) {
        self.min_switch_index = self.min_switch_index.max(self.next_index);
        self.resend_bundles(link, cache, endpoint);
        self.step_down_index = cache.get_end_index();
        self.is_picture_missing = true;
        if let Some(join) = &mut self.join {
            join.is_skipping = true;
        }
        self.layer = if self.is_selective { 0 } else { max_layer };
    }

    pub(super) fn is_late(&self, now: Instant, index: u64, cache: &Cache) -> bool {
        index < self.late_end_index && (!cache.get(index).has_data || cache.get(index).arrival + MAX_DATA_AGE < now)
    }

    /// Moves past the bundles that the feed does not send, and returns whether any others remain.
    pub(super) fn skip_bundles(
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
}

/// Returns whether the stream has data that is the smaller part of its media.
pub fn has_secondary_data(now: Instant, cache: &Cache) -> bool {
    has_recent_data(now, cache) && !cache.has_adaptive_source
}
