//! One subscription: its position, its send interval, and the choice between all tracks and no video.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::LayerSet;

use crate::message::Start;
use crate::stream_cache::{Cache, CachedBundle};
use blindrelay_transport::{Endpoint, LinkId, LinkStatus};

/// A peer that has been silent for this long has probably vanished, and gets no more until it speaks.
const SILENCE_LIMIT: Duration = Duration::from_secs(2);
/// Video is dropped when a link that is too slow for the stream is this far behind.
const SLOW_LINK_LAG: Duration = Duration::from_millis(300);
/// Video is dropped when any link is this far behind after its time to catch up.
const MAX_LAG: Duration = Duration::from_millis(1500);
const CATCH_UP_DURATION: Duration = Duration::from_secs(3);
/// `MAX_LAG` does not apply to a link whose rate exceeds the stream's by this factor.
const LAGGING_HEADROOM: f64 = 2.0;
/// Video returns when the link's rate exceeds the stream's by this factor.
const RESUME_HEADROOM: f64 = 1.08;
/// Below this factor a link gets less redundancy.
const CONSTRAINED_HEADROOM: f64 = 2.5;
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// A rate probe occupies the bottleneck for this long.
const PROBE_DURATION_S: f64 = 0.05;
const MIN_PROBE_LENGTH: f64 = 500.0;
const MAX_PROBE_LENGTH: f64 = 24_000.0;
/// A backlog that is sent in batches of this length forms trains that measure the rate without a probe.
const MIN_TRAIN_BATCH_LENGTH: usize = 3600;
/// A batch, or the queue ahead of it, occupies the bottleneck for at most this long.
const MAX_BATCH_DURATION_S: f64 = 0.2;
const MAX_BATCH_LENGTH: f64 = 90_000.0;

/// Returns whether a feed sends nothing to the link with this `status` until its peer speaks again.
pub fn exceeds_silence_limit(now: Instant, status: &LinkStatus) -> bool {
    now - status.last_received > SILENCE_LIMIT + status.rtt
}

pub struct Feed {
    /// The cache index of the next bundle to send.
    pub next_index: u64,
    pub next_send: Instant,
    started: Instant,
    /// Until this time congestion does not stop the video, because a joiner shows nothing before its first keyframe.
    join_end: Instant,
    /// The peer holds the bundles up to this sequence number, which may not have reached the cache yet.
    held_sequence: u64,
    /// Set while video is omitted: when the next rate probe is due.
    next_probe: Option<Instant>,
}

impl Feed {
    pub fn new(now: Instant, start: Start, cache: &Cache) -> Self {
        let held_sequence = if let Start::After(sequence) = start { sequence } else { 0 };
        let join_end = if start == Start::Keyframe { now + CATCH_UP_DURATION } else { now };
        Self {
            next_index: cache.find_start(now, start),
            held_sequence,
            next_send: now,
            started: now,
            join_end,
            next_probe: None,
        }
    }

    /// Omits video until a keyframe at which the link has room for it.
    pub fn omit_video(&mut self, now: Instant) {
        self.next_probe = Some(now + PROBE_INTERVAL);
    }

    /// Returns the length of the cached bundles that this feed has yet to send.
    pub fn get_unsent_length(&self, cache: &Cache) -> usize {
        cache.get_length_from(self.next_index, self.get_layers())
    }

    pub fn get_layers(&self) -> LayerSet {
        if self.next_probe.is_some() { LayerSet::WITHOUT_VIDEO } else { LayerSet::ALL }
    }

    /// Sends the next bundles to `link` if it has room, and returns whether it did.
    pub fn send_batch(&mut self, now: Instant, link: LinkId, cache: &mut Cache, endpoint: &mut Endpoint) -> bool {
        let end_index = cache.get_end_index();
        let (Some(status), Some(profile)) = (endpoint.get_status(link), endpoint.get_media_profile(link)) else {
            self.next_index = end_index;
            return false;
        };
        if exceeds_silence_limit(now, &status) {
            self.next_send = now + PROBE_INTERVAL;
            return false;
        }
        if self.next_index < cache.first_index() {
            endpoint.counters_mut().add("bundle_expired_unsent", cache.first_index() - self.next_index);
            self.next_index = cache.first_index();
        }
        let is_held = |bundle: &CachedBundle| bundle.origin == Some(link) || bundle.sequence <= self.held_sequence;
        while self.next_index < end_index && is_held(cache.get(self.next_index)) {
            self.next_index += 1;
        }
        if self.next_index == end_index {
            return false;
        }
        let max_length = (status.rate * MAX_BATCH_DURATION_S).min(MAX_BATCH_LENGTH) as usize;
        if status.queued_media_length > max_length / 2 {
            self.next_send = now;
            return false;
        }

        let is_path_full = status.is_congested || endpoint.has_shared_loss(now);
        let can_resume_video = self.select_tracks(now, &status, is_path_full, cache);
        let omits_video = self.next_probe.is_some();
        let layers = self.get_layers();
        let start_index = self.next_index;
        let mut length = 0;
        while self.next_index < end_index {
            let bundle = cache.get(self.next_index);
            length += bundle.get_length(layers);
            let ends_before = length > max_length
                || bundle.origin == Some(link)
                || (can_resume_video && !bundle.keyframe_layers.is_empty());
            if ends_before && self.next_index > start_index {
                break;
            }
            self.next_index += 1;
        }
        let indexes = start_index..self.next_index;
        let position = cache.prepare_batch(indexes.clone(), layers);
        let is_constrained =
            omits_video || status.get_media_rate() < cache.get_rate() * CONSTRAINED_HEADROOM && status.is_rate_measured;
        endpoint.send_media(link, cache.get_batch(position), is_constrained, || cache.encode_bundles(indexes, layers));

        if let Some(next_probe) = &mut self.next_probe {
            endpoint.counters_mut().add("bundle_video_omitted", self.next_index - start_index);
            let needs_probe = self.next_index == end_index || length < MIN_TRAIN_BATCH_LENGTH;
            if *next_probe <= now && needs_probe && !can_resume_video && !is_path_full {
                *next_probe = now + PROBE_INTERVAL;
                endpoint.send_rate_probe(
                    link,
                    (status.rate * PROBE_DURATION_S).clamp(MIN_PROBE_LENGTH, MAX_PROBE_LENGTH) as usize,
                );
            }
        }
        if self.next_index == end_index {
            self.schedule_next_send(now, profile.get_send_interval(status.base_rtt, status.loss, status.backoff));
        }
        true
    }

    /// Starts or stops omitting video. Returns whether omitted video resumes at the next keyframe.
    fn select_tracks(&mut self, now: Instant, status: &LinkStatus, is_path_full: bool, cache: &Cache) -> bool {
        let next_bundle = cache.get(self.next_index);
        let lag = now - next_bundle.arrival;
        let headroom = status.get_media_rate() / cache.get_rate();
        if self.next_probe.is_none() {
            let is_too_slow = status.is_rate_measured && headroom < 1.0 && lag > SLOW_LINK_LAG;
            if is_too_slow
                || (status.is_congested && now >= self.join_end)
                || (lag > MAX_LAG && now > self.started + CATCH_UP_DURATION && headroom < LAGGING_HEADROOM)
            {
                self.omit_video(now);
            }
            return false;
        }
        let can_resume_video = headroom >= RESUME_HEADROOM && !is_path_full;
        if can_resume_video && !next_bundle.keyframe_layers.is_empty() {
            self.next_probe = None;
            return false;
        }
        can_resume_video
    }

    /// Keeps the feed's phase, so that feeds that a stall made due together spread out again.
    fn schedule_next_send(&mut self, now: Instant, interval: Duration) {
        let elapsed_count = (now - self.next_send).as_micros().checked_div(interval.as_micros());
        self.next_send = elapsed_count.map_or(now, |count| self.next_send + interval * (count as u32 + 1));
    }
}
