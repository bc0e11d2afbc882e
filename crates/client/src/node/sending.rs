//! What publishers and call parties share on the sending side: when a bundle closes, and bitrate estimates.

use std::time::Duration;

use blindrelay_proto::{Bundle, Instant, StreamId};
use blindrelay_transport::{Fanout, LinkId};
use bytes::Bytes;

use super::uplink::Uplink;

/// After its last frame, a sender stays this long to answer repair requests.
pub const FLUSH_DURATION: Duration = Duration::from_millis(500);
/// The open bundle counts this many times in the backlog. A link sends a bundle as a unit within the media deadline,
/// so backpressure must keep each bundle much shorter than the whole backlog.
const OPEN_BUNDLE_WEIGHT: usize = 5;
const BITRATE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// An estimate is reported when it differs from the last by this factor.
const BITRATE_REPORT_RATIO: f64 = 1.1;
/// The time constant of the sent media rate, which spans a keyframe interval.
const SENT_RATE_WINDOW_S: f64 = 2.0;
/// The share of the sent media rate that remains when congestion starts.
const CONGESTION_DECREASE: f64 = 0.5;
/// The factor by which a congestion limit grows in each second without congestion.
const CONGESTION_RECOVERY: f64 = 1.1;
/// The least congestion limit in bytes per second. It leaves room for audio, which links never omit.
const MIN_CONGESTION_LIMIT: f64 = 4000.0;

/// The sender's recent bundles and its subscribed links.
pub struct Outgoing {
    pub fanout: Fanout,
    pub bundle_interval: Duration,
    last_bundle: Instant,
    /// The payload bytes of the open bundle, or `None` if it has no frames.
    open_length: Option<usize>,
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
            open_length: None,
            reported_rate: 0.0,
            next_rate_report: Instant::ZERO,
        }
    }

    /// Notes that the open bundle has another frame of `payload_length` bytes.
    pub fn record_frame(&mut self, payload_length: usize) {
        *self.open_length.get_or_insert(0) += payload_length;
    }

    pub fn last_bundle(&self) -> Instant {
        self.last_bundle
    }

    /// Returns when the open bundle closes, if it has frames.
    pub fn get_bundle_time(&self) -> Option<Instant> {
        self.open_length.map(|_| self.last_bundle + self.bundle_interval)
    }

    pub fn append_bundle(&mut self, now: Instant, bytes: Bytes) {
        let bundle = Bundle::decode(&bytes).expect("the sender encodes valid bundles");
        self.fanout.append(now, bytes.clone(), &bundle, None);
        (self.last_bundle, self.open_length) = (now, None);
    }

    /// Returns how long `link` needs for the unsent bundles. It is zero once the relay has been silent for 2 s, and
    /// not before, because an unpaced source would overflow the cache in any moment without backpressure.
    pub fn get_backlog(&self, now: Instant, link: Option<LinkId>, uplink: &Uplink) -> Duration {
        let extra_length = self.open_length.unwrap_or(0) * OPEN_BUNDLE_WEIGHT;
        link.and_then(|link| self.fanout.get_backlog(now, link, extra_length, &uplink.endpoint)).unwrap_or_default()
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

/// Bounds a call's bitrate estimate during and after shared congestion, which a link's rate estimate does not show.
///
/// The limit recovers gradually, because encoders that returned to their old rate at once would fill the queue again.
#[derive(Default)]
pub struct CongestionLimit {
    /// Exponentially decayed totals of the sent payload bytes and of the time.
    sent_length: f64,
    sent_duration_s: f64,
    last_update: Option<Instant>,
    was_congested: bool,
    /// In bytes per second, or `None` before the first congestion.
    limit: Option<f64>,
}

impl CongestionLimit {
    pub fn record_frame(&mut self, payload_length: usize) {
        self.sent_length += payload_length as f64;
    }

    /// Returns the bytes per second that the application should send on a path that is estimated at `path_rate`.
    pub fn limit_rate(&mut self, now: Instant, path_rate: f64, is_congested: bool) -> f64 {
        let elapsed_s = self.last_update.replace(now).map_or(0.0, |last_update| (now - last_update).as_secs_f64());
        let decay = (-elapsed_s / SENT_RATE_WINDOW_S).exp();
        (self.sent_length, self.sent_duration_s) =
            (self.sent_length * decay, (self.sent_duration_s + elapsed_s) * decay);
        if !is_congested {
            self.limit = self.limit.map(|limit| limit * CONGESTION_RECOVERY.powf(elapsed_s));
        } else if !self.was_congested {
            let sent_rate = self.sent_length / self.sent_duration_s.max(SENT_RATE_WINDOW_S / 2.0);
            self.limit = Some((sent_rate * CONGESTION_DECREASE).max(MIN_CONGESTION_LIMIT));
        }
        self.was_congested = is_congested;
        self.limit.map_or(path_rate, |limit| limit.min(path_rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_halves_the_sent_rate_once_and_the_limit_recovers_gradually() {
        const PATH_RATE: f64 = 1e6;
        let (mut limit, mut now) = (CongestionLimit::default(), Instant::ZERO);
        let mut send_media = |duration_s: u32, rate: usize, is_congested| {
            let send_frame = |_| {
                now += Duration::from_millis(100);
                limit.record_frame(rate / 10);
                limit.limit_rate(now, PATH_RATE, is_congested).round()
            };
            (0..duration_s * 10).map(send_frame).fold(0.0, |_, estimate| estimate)
        };
        assert_eq!(send_media(30, 100_000, false), PATH_RATE);
        assert_eq!(send_media(1, 100_000, true), 50_000.0);
        assert_eq!(send_media(5, 50_000, true), 50_000.0);
        assert_eq!(send_media(1, 50_000, false), 55_000.0);
        assert_eq!(send_media(40, 0, false), PATH_RATE);
        assert_eq!(send_media(1, 0, true), MIN_CONGESTION_LIMIT);
    }
}
