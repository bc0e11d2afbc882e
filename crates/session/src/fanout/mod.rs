//! A stream's recent bundles, and the subscriptions that are fed from them.

mod feed;

use std::time::Duration;

use blindrelay_proto::bundle::LayerSet;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Instant, StreamId};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use self::feed::{Feed, exceeds_silence_limit};
use crate::message::Start;
use crate::stream_cache::{Cache, MAX_CACHED_LENGTH};
use blindrelay_transport::{Endpoint, LinkId};

/// A new bundle triggers the feeds that are due within this time, so that they need not wait for the next.
const EARLY_MARGIN: Duration = Duration::from_millis(20);
/// One call serves this many links even if the endpoint is busy, and more until this many wait there.
const MIN_TURN_COUNT: usize = 2;
const MAX_READY_COUNT: usize = 6;
/// The owner is falling behind when a scan takes this long, which is more than a publisher's bundle interval.
const MAX_SCAN_DURATION: Duration = Duration::from_millis(50);
/// The backlog of a link that has not subscribed yet consists of the bundles of this period.
const UNSUBSCRIBED_BACKLOG_MS: u16 = 500;

/// Caches one incarnation of a stream and sends it to subscribed links, each at its own position and rate.
///
/// Links at the same position share their blocks, so the erasure coding is done once.
pub struct Fanout {
    cache: Cache,
    feeds: IndexMap<LinkId, Feed, FxBuildHasher>,
    /// When the feeds are examined next.
    next_scan: Option<Instant>,
    /// The next feed of the scan that is in progress.
    scan_index: Option<usize>,
    scan_start: Instant,
    /// How long the latest complete scan took.
    scan_duration: Duration,
}

impl Fanout {
    /// Returns an empty fan-out for `stream`.
    pub fn new(stream: StreamId) -> Self {
        Self {
            cache: Cache::new(stream),
            feeds: IndexMap::default(),
            next_scan: None,
            scan_index: None,
            scan_start: Instant::ZERO,
            scan_duration: Duration::ZERO,
        }
    }

    /// Appends `bytes`, which decode to `bundle`. It is never sent back to the link of its `origin`.
    pub fn append(&mut self, now: Instant, bytes: Bytes, bundle: &Bundle<'_>, origin: Option<LinkId>) {
        self.cache.append(now, bytes, bundle, origin);
        self.next_scan = Some(now);
    }

    /// Returns the sequence number of the newest bundle.
    pub fn get_last_sequence(&self) -> Option<u64> {
        self.cache.get_last_sequence()
    }

    /// Returns whether `bytes` equal the cached bundle with this `sequence` number.
    pub fn contains(&self, sequence: u64, bytes: &[u8]) -> bool {
        self.cache.contains(sequence, bytes)
    }

    /// Starts or restarts feeding `link`.
    pub fn subscribe(&mut self, now: Instant, link: LinkId, start: Start) {
        self.feeds.insert(link, Feed::new(now, start, &self.cache));
        self.next_scan = Some(now);
    }

    /// Stops feeding `link`.
    pub fn unsubscribe(&mut self, link: LinkId) {
        // The feed that fills the gap may be one that the current scan has yet to reach.
        if self.feeds.swap_remove(&link).is_some() && self.scan_index.is_some() {
            self.next_scan = Some(Instant::ZERO);
        }
    }

    /// Returns whether `link` is being fed.
    pub fn is_subscribed(&self, link: LinkId) -> bool {
        self.feeds.contains_key(&link)
    }

    /// Returns whether `link` is being fed with every layer.
    pub fn is_complete(&self, link: LinkId) -> bool {
        self.feeds.get(&link).is_some_and(|feed| feed.get_layers() == blindrelay_proto::bundle::LayerSet::ALL)
    }

    /// Returns how long `link` needs for the media that it has not sent and for `extra_length` more bytes, or `None`
    /// if it is not established or its peer has been silent for so long that it gets no media.
    ///
    /// The rate counts as at most one cache capacity per second, so a backlog below 1 s fits the cache.
    pub fn get_backlog(
        &self,
        now: Instant,
        link: LinkId,
        extra_length: usize,
        endpoint: &Endpoint,
    ) -> Option<Duration> {
        let status = endpoint.get_status(link).filter(|status| !exceeds_silence_limit(now, status))?;
        let unsent_length = match self.feeds.get(&link) {
            Some(feed) => feed.get_unsent_length(&self.cache) + status.queued_media_length,
            None => self
                .cache
                .get_length_from(self.cache.find_start(now, Start::Recent(UNSUBSCRIBED_BACKLOG_MS)), LayerSet::ALL),
        };
        let rate = status.get_media_rate().min(MAX_CACHED_LENGTH as f64);
        Some(Duration::from_secs_f64((unsent_length + extra_length) as f64 / rate))
    }

    /// Hands a batch to the next few links that are due, and returns those links.
    ///
    /// Taking few at a time keeps their state in the CPU cache until they send, and lets repairs pass between them.
    /// When the owner falls behind, the remaining feeds get larger batches instead of more, which costs less.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) -> Vec<LinkId> {
        if self.scan_index.is_none() && self.next_scan.take_if(|next_scan| *next_scan <= now).is_some() {
            (self.scan_index, self.scan_start) = (Some(0), now);
        }
        let mut served_links = Vec::new();
        let end_index = self.cache.get_end_index();
        while let Some(index) = self.scan_index
            && (served_links.len() < MIN_TURN_COUNT || endpoint.get_ready_count() < MAX_READY_COUNT)
        {
            let Some((link, feed)) = self.feeds.get_index_mut(index) else {
                (self.scan_index, self.scan_duration) = (None, now - self.scan_start);
                break;
            };
            self.scan_index = Some(index + 1);
            if feed.next_index < end_index
                && feed.next_send <= now + EARLY_MARGIN
                && feed.send_batch(now, *link, &mut self.cache, endpoint)
            {
                served_links.push(*link);
            }
            if feed.next_index < end_index {
                // The next bundle normally triggers the feed first. The timer covers a stream that stops.
                self.next_scan = find_earliest([self.next_scan, Some(feed.next_send + EARLY_MARGIN)]);
            }
        }
        served_links
    }

    /// Hands a batch to `link` ahead of its turn, if it is subscribed and lacks bundles.
    pub fn serve_link(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        if let Some(feed) = self.feeds.get_mut(&link).filter(|feed| feed.next_index < self.cache.get_end_index()) {
            feed.send_batch(now, link, &mut self.cache, endpoint);
        }
    }

    /// Serves the subscribed viewer at `link` ahead of its turn, after it has lost another relay.
    ///
    /// A crowd of such viewers can saturate the owner or its network. They then get no video until the next keyframe.
    pub fn resume_viewer(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        let current_duration = self.scan_index.map_or(Duration::ZERO, |_| now - self.scan_start);
        if (endpoint.has_shared_loss(now) || self.scan_duration.max(current_duration) >= MAX_SCAN_DURATION)
            && let Some(feed) = self.feeds.get_mut(&link)
        {
            feed.omit_video(now);
        }
        self.serve_link(now, link, endpoint);
    }

    /// Drops the bundles that every feed has sent, for an owner that expects no more subscriptions.
    pub fn discard_sent(&mut self) {
        self.cache.discard_before(self.feeds.values().map(|feed| feed.next_index).min().unwrap_or(u64::MAX));
    }

    /// Returns when [`advance`](Self::advance) has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.scan_index.map(|_| Instant::ZERO).or(self.next_scan)
    }
}
