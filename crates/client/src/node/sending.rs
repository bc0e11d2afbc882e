//! What publishers and call parties share on the sending side: when a bundle closes, and bitrate estimates.

use std::time::Duration;

use blindrelay_proto::{Bundle, Instant, StreamId};
use blindrelay_transport::Fanout;
use bytes::Bytes;

/// After its last frame, a sender stays this long to answer repair requests.
pub const FLUSH_DURATION: Duration = Duration::from_millis(500);
const BITRATE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// An estimate is reported when it differs from the last by this factor.
const BITRATE_REPORT_RATIO: f64 = 1.1;

/// The sender's recent bundles and its subscribed links.
pub struct Outgoing {
    pub fanout: Fanout,
    bundle_interval: Duration,
    last_bundle: Instant,
    has_frames: bool,
    reported_rate: f64,
    next_rate_report: Instant,
}

impl Outgoing {
    /// Bundles are at least `bundle_interval` apart, unless one is full.
    pub fn new(stream: StreamId, bundle_interval: Duration) -> Self {
        Self {
            fanout: Fanout::new(stream),
            bundle_interval,
            last_bundle: Instant::ZERO,
            has_frames: false,
            reported_rate: 0.0,
            next_rate_report: Instant::ZERO,
        }
    }

    /// Notes that the open bundle has a frame.
    pub fn record_frame(&mut self) {
        self.has_frames = true;
    }

    pub fn last_bundle(&self) -> Instant {
        self.last_bundle
    }

    /// Returns when the open bundle closes, if it has frames.
    pub fn get_bundle_time(&self) -> Option<Instant> {
        self.has_frames.then(|| self.last_bundle + self.bundle_interval)
    }

    pub fn append_bundle(&mut self, now: Instant, bytes: Bytes) {
        let bundle = Bundle::decode(&bytes).expect("the sender encodes valid bundles");
        self.fanout.append(now, bytes.clone(), &bundle, None);
        (self.last_bundle, self.has_frames) = (now, false);
    }

    /// Returns the bits per second to report for an estimate of `rate` bytes per second, if it has changed enough.
    pub fn update_bitrate(&mut self, now: Instant, rate: f64) -> Option<u64> {
        let has_changed =
            rate > self.reported_rate * BITRATE_REPORT_RATIO || rate * BITRATE_REPORT_RATIO < self.reported_rate;
        (has_changed && now >= self.next_rate_report).then(|| {
            (self.reported_rate, self.next_rate_report) = (rate, now + BITRATE_REPORT_INTERVAL);
            (rate * 8.0) as u64
        })
    }
}
