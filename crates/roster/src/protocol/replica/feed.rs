//! The revocations that a node owes to each publisher.
//!
//! A feed covers the subscribers that its publisher has looked up, and a range of IDs that grows by one page whenever
//! the feed is empty. A subscriber's stored serial enters the feed when the coverage begins, and whenever it rises. So
//! neither a long history nor a bulk removal of other subscribers delays the revocations that a publisher waits for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::{Instant, StreamId, SubscriberId};

use super::table::Table;
use crate::message::{BootId, Coverage, FeedId, FeedPage, FeedRequest, Lookups, Prefix, Revocation};

/// Beyond this count, the channel's feed that was probed least recently is discarded.
const MAX_CHANNEL_FEED_COUNT: usize = 8;
/// A feed that is not probed for this long is discarded.
const FEED_TIMEOUT: Duration = Duration::from_secs(60);
/// A feed whose queue reaches this length is discarded, whatever it contains.
const MAX_QUEUE_LENGTH: usize = 1 << 20;
/// A feed accepts no lookups while its queue is this long.
const LOOKUP_QUEUE_LIMIT: usize = 1 << 16;

/// How fast a feed extends its coverage to the whole channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HistoryLimits {
    /// A new feed starts with all revocations of a channel that has at most this many.
    pub max_initial_count: usize,
    /// Otherwise each probe that finds the feed empty adds this many.
    pub page_count: usize,
}

/// A sparse bitmap, which takes at most 6 MB.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct PrefixSet(BTreeMap<u32, u64>);

impl PrefixSet {
    fn locate_bit(Prefix([first, second, third]): Prefix) -> (u32, u64) {
        let value = u32::from_be_bytes([0, first, second, third]);
        (value / u64::BITS, 1 << (value % u64::BITS))
    }

    fn contains(&self, prefix: Prefix) -> bool {
        let (word_index, mask) = Self::locate_bit(prefix);
        self.0.get(&word_index).is_some_and(|word| word & mask != 0)
    }

    fn insert(&mut self, prefix: Prefix) {
        let (word_index, mask) = Self::locate_bit(prefix);
        *self.0.entry(word_index).or_default() |= mask;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Feed {
    id: FeedId,
    watcher: u64,
    probe_time: Instant,
    max_backlog: u64,
    prefixes: PrefixSet,
    lookup_count: u64,
    /// The feed covers the IDs below this one, or all IDs if it is `None`.
    history_end: Option<SubscriberId>,
    /// The revocations that are not acknowledged, of which the first has the index `queue_start`.
    queue: VecDeque<Revocation>,
    queue_start: u64,
}

impl Feed {
    fn is_in_history(&self, subscriber: &SubscriberId) -> bool {
        self.history_end.is_none_or(|end| *subscriber < end)
    }

    /// Queues the `revocations` that the feed covers. Returns false if the feed has overflowed and must be discarded.
    fn push_revocations(&mut self, revocations: &[Revocation]) -> bool {
        for revocation in revocations {
            let is_looked_up = self.prefixes.contains(Prefix::from(&revocation.0));
            if !is_looked_up && !self.is_in_history(&revocation.0) {
                continue;
            }
            if self.queue.len() >= MAX_QUEUE_LENGTH || (!is_looked_up && self.queue.len() as u64 >= self.max_backlog) {
                return false;
            }
            self.queue.push_back(*revocation);
        }
        true
    }

    fn handle_acknowledgement(&mut self, received_count: u64) {
        let count = received_count.saturating_sub(self.queue_start).min(self.queue.len() as u64);
        self.queue.drain(..count as usize);
        self.queue_start += count;
    }

    fn add_lookups(&mut self, table: &Table, channel: &StreamId, lookups: &Lookups) {
        if !(lookups.start..lookups.end).contains(&self.lookup_count) || self.queue.len() >= LOOKUP_QUEUE_LIMIT {
            return;
        }
        self.lookup_count = lookups.end;
        for &prefix in &lookups.prefixes {
            if self.prefixes.contains(prefix) {
                continue;
            }
            self.prefixes.insert(prefix);
            let [first, last] = [u8::MIN, u8::MAX].map(|filler| {
                let mut bytes = [filler; 16];
                bytes[..prefix.0.len()].copy_from_slice(&prefix.0);
                SubscriberId(bytes)
            });
            if !self.is_in_history(&last) {
                self.queue.extend(table.iterate_revocations(channel, first..=last));
            }
        }
    }

    fn extend_history(&mut self, table: &Table, channel: &StreamId, revocation_count: usize) {
        let Some(start) = self.history_end else { return };
        let mut revocations = table.iterate_revocations(channel, start..);
        self.queue.extend(revocations.by_ref().take(revocation_count));
        self.history_end = revocations.next().map(|(subscriber, _)| subscriber);
    }
}

/// The feeds of one instance of a node.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Feeds {
    boot: BootId,
    limits: HistoryLimits,
    /// The feeds of each channel, with the most recently probed one last.
    channels: BTreeMap<StreamId, Vec<Feed>>,
    created_count: u64,
}

impl Feeds {
    pub fn new(boot: BootId, limits: HistoryLimits) -> Self {
        Self { boot, limits, channels: BTreeMap::new(), created_count: 0 }
    }

    /// Reports revoked serials of `channel` that rose.
    pub fn push_revocations(&mut self, channel: &StreamId, revocations: &[Revocation]) {
        if let Some(feeds) = self.channels.get_mut(channel) {
            feeds.retain_mut(|feed| feed.push_revocations(revocations));
        }
    }

    pub fn discard_idle_feeds(&mut self, now: Instant) {
        self.channels.retain(|_, feeds| {
            feeds.retain(|feed| now < feed.probe_time + FEED_TIMEOUT);
            !feeds.is_empty()
        });
    }

    fn take_feed(&mut self, channel: &StreamId, watcher: u64) -> Option<Feed> {
        let feeds = self.channels.get_mut(channel)?;
        let index = feeds.iter().position(|feed| feed.watcher == watcher)?;
        Some(feeds.remove(index))
    }

    fn create_feed(&mut self, table: &Table, channel: &StreamId, watcher: u64) -> Feed {
        self.created_count += 1;
        let mut feed = Feed {
            id: FeedId { boot: self.boot, number: self.created_count },
            watcher,
            probe_time: Instant::ZERO,
            max_backlog: 0,
            prefixes: PrefixSet::default(),
            lookup_count: 0,
            history_end: Some(SubscriberId([0; 16])),
            queue: VecDeque::new(),
            queue_start: 0,
        };
        if table.get_revocation_count(channel) <= self.limits.max_initial_count {
            feed.extend_history(table, channel, self.limits.max_initial_count);
        }
        feed
    }

    /// Applies `request`, and returns up to `max_count` revocations.
    pub fn read_page(
        &mut self,
        now: Instant,
        table: &Table,
        channel: &StreamId,
        request: &FeedRequest,
        max_count: usize,
    ) -> FeedPage {
        let feed = self.take_feed(channel, request.watcher).filter(|feed| Some(feed.id) != request.rejected_feed);
        let mut feed = feed.unwrap_or_else(|| self.create_feed(table, channel, request.watcher));
        feed.probe_time = now;
        feed.max_backlog = request.max_backlog;
        if let Some((_, received_count)) = request.acknowledgement.filter(|(id, _)| *id == feed.id) {
            feed.handle_acknowledgement(received_count);
        }
        feed.add_lookups(table, channel, &request.lookups);
        if feed.queue.is_empty() {
            feed.extend_history(table, channel, self.limits.page_count);
        }
        let page = FeedPage {
            feed: feed.id,
            start: feed.queue_start,
            length: feed.queue_start + feed.queue.len() as u64,
            coverage: if feed.history_end.is_none() { Coverage::All } else { Coverage::Lookups(feed.lookup_count) },
            revocations: feed.queue.iter().take(max_count).copied().collect(),
        };
        let feeds = self.channels.entry(*channel).or_default();
        if feeds.len() == MAX_CHANNEL_FEED_COUNT {
            feeds.remove(0);
        }
        feeds.push(feed);
        page
    }
}
