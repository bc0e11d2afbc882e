//! What publishers and call parties share on the sending side: when a bundle closes, and bitrate estimates.

use std::time::Duration;

use blindrelay_proto::{Bundle, Instant, Track};
use blindrelay_session::Fanout;
use blindrelay_transport::LinkId;
use bytes::Bytes;

use crate::relay_connection::RelayConnection;

/// After its last frame, a sender stays this long to answer repair requests.
pub const FLUSH_DURATION: Duration = Duration::from_millis(500);
/// The open bundle counts this many times in the backlog. A link sends a bundle as a unit with one timeout,
/// so backpressure must keep each bundle much shorter than the whole backlog.
const OPEN_BUNDLE_WEIGHT: usize = 5;
/// After this many consecutive video frames, an input counts as one without audio or data.
const MAX_VIDEO_RUN_COUNT: u32 = 32;
const BITRATE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// An estimate is reported when it differs from the last by this factor.
const BITRATE_REPORT_RATIO: f64 = 1.1;

/// The sender's recent bundles and its subscribed links.
pub struct Outgoing {
    pub fanout: Fanout,
    pub bundle_interval: Duration,
    last_bundle: Instant,
    /// The payload bytes of the open bundle, or `None` if it has no frames.
    open_length: Option<usize>,
    /// The part of `open_length` that is video.
    open_video_length: usize,
    /// The video frames since the last frame of another track.
    video_run_count: u32,
    reported_rate: f64,
    next_rate_report: Instant,
}

impl Outgoing {
    /// Bundles are at least `bundle_interval` apart, unless one is full.
    pub fn new(fanout: Fanout, bundle_interval: Duration) -> Self {
        Self {
            fanout,
            bundle_interval,
            last_bundle: Instant::ZERO,
            open_length: None,
            open_video_length: 0,
            video_run_count: 0,
            reported_rate: 0.0,
            next_rate_report: Instant::ZERO,
        }
    }

    /// Notes that the open bundle has another frame of `payload_length` bytes.
    pub fn record_frame(&mut self, track: Track, payload_length: usize) {
        self.open_video_length += if track == Track::Video { payload_length } else { 0 };
        self.video_run_count = if track == Track::Video { self.video_run_count.saturating_add(1) } else { 0 };
        *self.open_length.get_or_insert(0) += payload_length;
    }

    pub fn get_open_length(&self) -> usize {
        self.open_length.unwrap_or(0)
    }

    pub fn last_bundle(&self) -> Instant {
        self.last_bundle
    }

    /// Returns when the open bundle closes, if it has frames.
    pub fn get_bundle_time(&self) -> Option<Instant> {
        self.open_length.map(|_| self.last_bundle + self.bundle_interval)
    }

    /// Forgets the open bundle, which has been appended or whose session has ended.
    pub fn discard_open_bundle(&mut self) {
        (self.open_length, self.open_video_length) = (None, 0);
    }

    pub fn append_bundle(&mut self, now: Instant, bytes: Bytes) {
        let bundle = Bundle::decode(&bytes).expect("the sender encodes valid bundles");
        self.fanout.append(now, bytes.clone(), &bundle, None);
        self.last_bundle = now;
        self.discard_open_bundle();
    }

    /// Returns how long `link` needs for the unsent bundles. It is zero once the relay has been silent for 2 s, and
    /// not before, because an unpaced source would overflow the cache in any moment without backpressure.
    pub fn get_backlog(&self, now: Instant, link: Option<LinkId>, connection: &RelayConnection) -> Duration {
        // Video that the link will not get must not delay the audio behind it.
        let omits_video = link.is_some_and(|link| self.fanout.sends_only_base_layer(link));
        let omitted_length = if omits_video { self.open_video_length } else { 0 };
        let extra_length = (self.get_open_length() - omitted_length) * OPEN_BUNDLE_WEIGHT;
        link.and_then(|link| self.fanout.get_backlog(now, link, extra_length, &connection.endpoint)).unwrap_or_default()
    }

    /// Returns the backlog by which live input waits. A wait for video would drop audio too, and hide from the feed that it
    /// has to omit the video. So only an input without other tracks waits for its video.
    pub fn get_live_backlog(&self, now: Instant, link: Option<LinkId>, connection: &RelayConnection) -> Duration {
        if self.video_run_count > MAX_VIDEO_RUN_COUNT {
            return self.get_backlog(now, link, connection);
        }
        let extra_length = (self.get_open_length() - self.open_video_length) * OPEN_BUNDLE_WEIGHT;
        link.and_then(|link| self.fanout.get_base_backlog(now, link, extra_length, &connection.endpoint))
            .unwrap_or_default()
    }

    /// Returns the bits per second to report for an estimate of `rate` bytes per second, if there is one and it has
    /// changed enough.
    pub fn update_bitrate(&mut self, now: Instant, rate: Option<f64>) -> Option<u64> {
        let rate = rate?;
        let has_changed =
            rate > self.reported_rate * BITRATE_REPORT_RATIO || rate * BITRATE_REPORT_RATIO < self.reported_rate;
        (has_changed && now >= self.next_rate_report).then(|| {
            self.reported_rate = rate;
            self.next_rate_report = now + BITRATE_REPORT_INTERVAL;
            (rate * 8.0) as u64
        })
    }
}
