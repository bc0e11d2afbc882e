//! The revocations that a node owes to each publisher.
//!
//! A feed covers the subscribers that its publisher has looked up, and a range of IDs that grows by one page whenever
//! the feed is empty. A subscriber's stored serial enters the feed when the coverage begins, and whenever it rises. So
//! neither a long history nor a bulk removal of other subscribers delays the revocations that a publisher waits for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindrelay_proto::distribution::ClaimTag;
use blindrelay_proto::{Instant, Serial, StreamId, SubscriberId};

use super::table::Table;
use crate::message::{
    BootId, CLAIM_LIFETIME, ClaimChange, ClaimReport, Coverage, FeedId, FeedPage, FeedRequest, Lookups, Prefix,
    Revocation,
};

/// Beyond this count, the channel's feed that was probed least recently is discarded.
const MAX_CHANNEL_FEED_COUNT: usize = 64;
/// A feed with more claims counts as if it had claimed every subscriber.
const MAX_CLAIM_COUNT: usize = 1 << 20;
/// A report that would list more shared claims calls none exclusive, so that it fits a datagram.
const MAX_SHARED_CLAIM_COUNT: usize = 8;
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
    /// `None` once the feed has overflowed. It then remains only for its claims.
    watcher: Option<u64>,
    probe_time: Instant,
    max_backlog: u64,
    prefixes: PrefixSet,
    lookup_count: u64,
    /// `None` once they have exceeded `MAX_CLAIM_COUNT`.
    claims: Option<BTreeSet<ClaimTag>>,
    report: ClaimReport,
    /// The feed covers the IDs below this one, or all IDs if it is `None`.
    history_end: Option<SubscriberId>,
    /// The serial that the feed has revoked under [`SubscriberId::LOST_LINKS`].
    lost_link_serial: Serial,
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

    /// Returns whether the feed has accepted `lookups`.
    fn add_lookups(&mut self, table: &Table, channel: &StreamId, lookups: &Lookups) -> bool {
        if !(lookups.start..lookups.end).contains(&self.lookup_count) || self.queue.len() >= LOOKUP_QUEUE_LIMIT {
            return false;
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
        true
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
    /// The latest time at which a feed that this node no longer has may have been probed. `None` stands for the present.
    lost_feed_time: Option<Instant>,
}

impl Feeds {
    pub fn new(boot: BootId, limits: HistoryLimits) -> Self {
        Self { boot, limits, channels: BTreeMap::new(), created_count: 0, lost_feed_time: None }
    }

    /// Records that no earlier instance has had a feed.
    pub fn record_first_start(&mut self) {
        self.lost_feed_time = Some(Instant::ZERO);
    }

    /// Reports revoked serials of `channel` that rose.
    pub fn push_revocations(&mut self, channel: &StreamId, revocations: &[Revocation]) {
        for feed in self.channels.get_mut(channel).into_iter().flatten().filter(|feed| feed.watcher.is_some()) {
            if !feed.push_revocations(revocations) {
                (feed.watcher, feed.prefixes, feed.queue) = Default::default();
            }
        }
    }

    fn discard_feed(&mut self, feed: Feed) {
        if feed.report.state.is_some() {
            self.lost_feed_time = self.lost_feed_time.map(|time| time.max(feed.probe_time));
        }
    }

    /// Returns the tags that `changes` insert and a stored feed of `channel` has, or `None` if a lost feed may have had any.
    fn find_shared_tags(&self, now: Instant, channel: &StreamId, changes: &[ClaimChange]) -> Option<Vec<ClaimTag>> {
        self.lost_feed_time.filter(|time| now >= *time + CLAIM_LIFETIME)?;
        let feeds = self.channels.get(channel).into_iter().flatten();
        let recent_claims =
            feeds.filter(|feed| now < feed.probe_time + CLAIM_LIFETIME).map(|feed| feed.claims.as_ref());
        let find_shared_tag = |change: &ClaimChange| match change {
            ClaimChange::Insert(tag) if recent_claims.clone().any(|it| it.is_none_or(|it| it.contains(tag))) => {
                Some(*tag)
            }
            _ => None,
        };
        Some(changes.iter().filter_map(find_shared_tag).collect())
    }

    /// Adds the lookups and claims of `request` to `feed`, which is not among the stored feeds.
    fn apply_request(&self, now: Instant, table: &Table, channel: &StreamId, feed: &mut Feed, request: &FeedRequest) {
        let FeedRequest { lookups, claims, .. } = request;
        let is_applicable = claims.as_ref().is_none_or(|claims| {
            claims.base == feed.report.state && (!claims.omits_prefixes || feed.history_end.is_none())
        });
        let is_accepted = is_applicable && feed.add_lookups(table, channel, lookups);
        let Some(claims) = claims.as_ref().filter(|_| is_accepted) else { return };
        if let Some(tags) = &mut feed.claims {
            for change in &claims.changes {
                match change {
                    ClaimChange::Insert(tag) => tags.insert(*tag),
                    ClaimChange::Release(tag) => tags.remove(tag),
                };
            }
        }
        feed.claims.take_if(|tags| tags.len() > MAX_CLAIM_COUNT);
        let shared = self.find_shared_tags(now, channel, &claims.changes);
        let shared = shared.filter(|shared| shared.len() <= MAX_SHARED_CLAIM_COUNT);
        feed.report.state = Some(claims.state);
        feed.report.start = if shared.is_some() { lookups.start } else { lookups.end };
        feed.report.shared = shared.unwrap_or_default();
    }

    pub fn discard_idle_feeds(&mut self, now: Instant) {
        self.lost_feed_time.get_or_insert(now);
        self.channels.retain(|_, feeds| {
            feeds.retain(|feed| now < feed.probe_time + FEED_TIMEOUT);
            !feeds.is_empty()
        });
    }

    fn take_feed(&mut self, channel: &StreamId, watcher: u64) -> Option<Feed> {
        let feeds = self.channels.get_mut(channel)?;
        let index = feeds.iter().position(|feed| feed.watcher == Some(watcher))?;
        Some(feeds.remove(index))
    }

    fn create_feed(&mut self, table: &Table, channel: &StreamId, watcher: u64) -> Feed {
        self.created_count += 1;
        let mut feed = Feed {
            id: FeedId { boot: self.boot, number: self.created_count },
            watcher: Some(watcher),
            probe_time: Instant::ZERO,
            max_backlog: 0,
            prefixes: PrefixSet::default(),
            lookup_count: 0,
            claims: Some(BTreeSet::new()),
            report: ClaimReport::default(),
            history_end: Some(SubscriberId([0; 16])),
            lost_link_serial: Serial(0),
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
        let mut feed = self.take_feed(channel, request.watcher);
        if let Some(rejected) = feed.take_if(|feed| Some(feed.id) == request.rejected_feed) {
            self.discard_feed(rejected);
        }
        let mut feed = feed.unwrap_or_else(|| self.create_feed(table, channel, request.watcher));
        feed.probe_time = now;
        feed.max_backlog = request.max_backlog;
        if let Some((_, received_count)) = request.acknowledgement.filter(|(id, _)| *id == feed.id) {
            feed.handle_acknowledgement(received_count);
        }
        self.apply_request(now, table, channel, &mut feed, request);
        if feed.queue.is_empty() {
            feed.extend_history(table, channel, self.limits.page_count);
        }
        let lost_link_serial = Serial(table.get_published_gap_serial().0.saturating_sub(1));
        if std::mem::replace(&mut feed.lost_link_serial, lost_link_serial) < lost_link_serial {
            feed.queue.push_back((SubscriberId::LOST_LINKS, lost_link_serial));
        }
        feed.report.covers_all = feed.history_end.is_none();
        let page = FeedPage {
            feed: feed.id,
            start: feed.queue_start,
            length: feed.queue_start + feed.queue.len() as u64,
            coverage: if feed.history_end.is_none() && request.claims.is_none() {
                Coverage::All
            } else {
                Coverage::Lookups(feed.lookup_count)
            },
            revocations: feed.queue.iter().take(max_count).copied().collect(),
            claims: request.claims.is_some().then(|| Box::new(feed.report.clone())),
        };
        let feeds = self.channels.entry(*channel).or_default();
        feeds.push(feed);
        if feeds.len() > MAX_CHANNEL_FEED_COUNT {
            let oldest = feeds.remove(0);
            self.discard_feed(oldest);
        }
        page
    }
}

#[cfg(test)]
mod tests;
