//! A stream's recent bundles, and the subscriptions that are fed from them.

mod cache;
mod feed;

use std::time::Duration;

use blindrelay_proto::{Bundle, Instant, StreamId};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use self::cache::Cache;
use self::feed::Feed;
use crate::message::Start;
use crate::{Endpoint, LinkId};

/// A new bundle triggers the feeds that are due within this time, so that they need not wait for the next.
const EARLY_MARGIN: Duration = Duration::from_millis(20);

/// Caches one incarnation of a stream and sends it to subscribed links, each at its own position and rate.
///
/// Links at the same position share their blocks, so the erasure coding is done once.
pub struct Fanout {
    cache: Cache,
    feeds: IndexMap<LinkId, Feed, FxBuildHasher>,
    /// When the feeds are examined next.
    next_scan: Option<Instant>,
}

impl Fanout {
    /// Returns an empty fan-out for `stream`.
    pub fn new(stream: StreamId) -> Self {
        Self { cache: Cache::new(stream), feeds: IndexMap::default(), next_scan: None }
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
        self.feeds.swap_remove(&link);
    }

    /// Returns whether `link` is being fed.
    pub fn is_subscribed(&self, link: LinkId) -> bool {
        self.feeds.contains_key(&link)
    }

    /// Hands a batch to each link that is due.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if self.next_scan.is_none_or(|next_scan| next_scan > now) {
            return;
        }
        let end_index = self.cache.get_end_index();
        let mut next_scan = None;
        for (link, feed) in self.feeds.iter_mut().filter(|(_, feed)| feed.next_index < end_index) {
            if feed.next_send <= now + EARLY_MARGIN {
                feed.send_batch(now, *link, &mut self.cache, endpoint);
            }
            if feed.next_index < end_index {
                // The next bundle normally triggers the feed first. The timer covers a stream that stops.
                let deadline = feed.next_send + EARLY_MARGIN;
                next_scan = Some(next_scan.map_or(deadline, |earliest: Instant| earliest.min(deadline)));
            }
        }
        self.next_scan = next_scan;
    }

    /// Drops the bundles that every feed has sent, for an owner that expects no more subscriptions.
    pub fn discard_sent(&mut self) {
        self.cache.discard_before(self.feeds.values().map(|feed| feed.next_index).min().unwrap_or(u64::MAX));
    }

    /// Returns when [`advance`](Self::advance) has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_scan
    }
}
