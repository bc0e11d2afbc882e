//! A stream's recent bundles, and the subscriptions that are fed from them.

mod scheduler;

use std::cmp::Reverse;
use std::time::Duration;

use blindrelay_proto::bundle::LayerSet;
use blindrelay_proto::{Bundle, Instant, StreamId};
use blindrelay_transport::{Endpoint, LinkId};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

pub use self::scheduler::RenditionRequest;
pub use self::scheduler::is_silent;
use self::scheduler::{FeedScheduler, MAX_DATA_AGE, has_secondary_data};
use crate::keyframe_requests::KeyframeRequests;
use crate::message::Start;
use crate::stream_cache::{Cache, Hold, LayerRates, MAX_CACHED_LENGTH};

/// A new bundle triggers the feeds that are due within this time, so that they need not wait for the next.
const EARLY_MARGIN: Duration = Duration::from_millis(5);
/// One call serves this many links even if the endpoint is busy, and more until this many wait there.
/// The first must be well below the batches that fill an outbox, or repairs would queue behind ever more batches.
const MIN_TURN_COUNT: usize = 1;
const MAX_READY_COUNT: usize = 4;
/// Deadlines within one such period count as equal. While feeds wait for their turn, scans are this far apart.
const ORDER_RESOLUTION: Duration = Duration::from_millis(30);
/// [`Fanout::discard_sent`] keeps the bundles of this period, which a feed may have to resend.
const RESEND_DURATION: Duration = Duration::from_secs(1);
/// The backlog of a link that has not subscribed yet consists of the bundles of this period.
const UNSUBSCRIBED_BACKLOG_MS: u16 = 500;
const BASE_DRAIN_DURATION_S: f64 = 1.0;
/// Two copies of a stream need this multiple of its mean rate.
const COPY_HEADROOM: f64 = 2.5;
/// A forwarded final bundle is repeated after the first of these times, and then at the second. A link gives up on a
/// batch that it cannot repair in time, and no later bundle would show that loss.
const FIRST_END_REPEAT_DELAY: Duration = Duration::from_secs(2);
const END_REPEAT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct DueFeed {
    link: LinkId,
    /// The feed's index in `Fanout::feeds` at the time of the scan.
    feed_index: usize,
    /// The multiple of `ORDER_RESOLUTION` at its deadline, and its position in the cache.
    order: (u64, u64),
}

/// Caches one incarnation of a stream and sends it to subscribed links, each at its own position and rate.
///
/// Links at the same position share their blocks, so the erasure coding is done once.
pub struct Fanout {
    /// Feeds that wait for a keyframe record requests here, and appended keyframes answer them.
    pub keyframe_requests: KeyframeRequests,
    cache: Cache,
    feeds: IndexMap<LinkId, FeedScheduler, FxBuildHasher>,
    /// When each of `feeds` is due. A scan reads only this for the feeds that are not.
    due_times: Vec<Instant>,
    /// When the feeds are examined next, or `Instant::MAX`.
    next_scan: Instant,
    last_scan: Instant,
    /// The feeds that the latest scan found due and that have not had their turn, the next one last.
    due_feeds: Vec<DueFeed>,
    /// When the final bundle is repeated next, or `Instant::MAX`.
    next_end_repeat: Instant,
}

impl Fanout {
    /// Returns an empty fan-out for `stream`.
    pub fn new(stream: StreamId) -> Self {
        Self {
            keyframe_requests: KeyframeRequests::default(),
            cache: Cache::new(stream),
            feeds: IndexMap::default(),
            due_times: Vec::new(),
            next_scan: Instant::MAX,
            last_scan: Instant::ZERO,
            due_feeds: Vec::new(),
            next_end_repeat: Instant::MAX,
        }
    }

    /// Returns an empty fan-out for one direction of a call. Its live audio expires, and waits less behind a still.
    pub fn new_for_call(stream: StreamId) -> Self {
        let mut fanout = Self::new(stream);
        fanout.cache.is_call = true;
        fanout
    }

    /// Appends `bytes`, which decode to `bundle`. It is never sent back to the link of its `origin`.
    pub fn append(&mut self, now: Instant, bytes: Bytes, bundle: &Bundle<'_>, origin: Option<LinkId>) {
        self.cache.append(now, bytes, bundle, origin);
        if bundle.has_keyframe() {
            self.keyframe_requests.record_keyframe(now);
        }
        let is_forwarded_end = bundle.is_final() && origin.is_some();
        self.next_end_repeat = if is_forwarded_end { now + FIRST_END_REPEAT_DELAY } else { Instant::MAX };
        self.next_scan = now;
    }

    /// Makes the links' controllers choose among `rates` instead of among the cached layers. The owner then appends only
    /// frames of layers up to a link's `max_layer`.
    pub fn set_offered_rates(&mut self, rates: Option<LayerRates>) {
        self.cache.offered_rates = rates;
    }

    /// Sets the bundles that every feed must deliver. The owner limits their age, and keeps them within the cache's capacity.
    pub fn set_hold(&mut self, hold: Option<Hold>) {
        self.cache.hold = hold;
    }

    /// Sets whether the source sends as fast as the link's backlog allows.
    pub fn set_adaptive_source(&mut self, is_adaptive: bool) {
        self.cache.has_adaptive_source = is_adaptive;
    }

    /// Returns whether the latest [`set_hold`](Self::set_hold) has set one.
    pub fn has_hold(&self) -> bool {
        self.cache.hold.is_some()
    }

    /// Returns the sequence number of the newest bundle.
    pub fn get_last_sequence(&self) -> Option<u64> {
        self.cache.get_last_sequence()
    }

    /// Returns the sequence number of the newest cached bundle that the feed of `link` has passed, if there is a hold.
    pub fn get_queued_sequence(&self, link: LinkId) -> Option<u64> {
        let index = self.feeds.get(&link)?.next_index.checked_sub(1)?;
        (self.cache.hold.is_some() && index >= self.cache.first_index()).then(|| self.cache.get(index).sequence)
    }

    /// Returns the newest bundle.
    pub fn get_last_bundle(&self) -> Option<Bundle<'_>> {
        self.cache.get_last_bundle()
    }

    /// Returns whether `bytes` equal the cached bundle with this `sequence` number.
    pub fn contains(&self, sequence: u64, bytes: &[u8]) -> bool {
        self.cache.contains(sequence, bytes)
    }

    /// Starts or restarts feeding `link` with every layer that fits its rate.
    pub fn subscribe(&mut self, now: Instant, link: LinkId, start: Start) {
        self.insert_feed(now, link, FeedScheduler::new(now, start, None, &self.cache));
    }

    /// Like [`subscribe`](Self::subscribe), for a link that is still delivering the bundles up to `queued_sequence`.
    /// The feed sends those again only if the link abandons them.
    pub fn resubscribe(&mut self, now: Instant, link: LinkId, start: Start, queued_sequence: u64) {
        let held_sequence = if let Start::After(sequence) = start { sequence } else { 0 };
        let feed = FeedScheduler::new(now, Start::After(queued_sequence.max(held_sequence)), None, &self.cache);
        self.insert_feed(now, link, feed.with_held_sequence(held_sequence));
    }

    /// Like [`subscribe`](Self::subscribe), but each layer above 0 starts only after a probe has carried its rate.
    pub fn subscribe_with_probing(&mut self, now: Instant, link: LinkId, start: Start) {
        self.insert_feed(now, link, FeedScheduler::new(now, start, None, &self.cache).with_base_layer());
    }

    /// Like [`subscribe`](Self::subscribe), but each layer above 0 starts at its next keyframe.
    pub fn subscribe_from_next_keyframe(&mut self, now: Instant, link: LinkId, start: Start) {
        self.insert_feed(now, link, FeedScheduler::new(now, start, None, &self.cache).with_keyframe_wait());
    }

    /// Returns the bytes per second of all layers.
    pub fn get_offered_rate(&self) -> f64 {
        self.cache.cumulative_rates().iter().copied().fold(0.0, f32::max).into()
    }

    /// Starts or restarts feeding `link` with layer 0 and one rendition: at first the lowest or the one that the viewer
    /// is playing, and then the highest that fits its rate.
    pub fn subscribe_viewer(&mut self, now: Instant, link: LinkId, start: Start, request: RenditionRequest) {
        self.insert_feed(now, link, FeedScheduler::new(now, start, Some(request), &self.cache));
    }

    /// Sets the highest rendition of the viewer at `link`, or 0 for no video.
    pub fn set_max_rendition(&mut self, link: LinkId, rendition: u8) {
        if let Some(feed) = self.feeds.get_mut(&link) {
            feed.set_max_rendition(rendition);
        }
    }

    /// Omits the bundles before `start` for the viewer at `link`, which is playing `rendition` from elsewhere, or 0.
    pub fn skip_to(&mut self, now: Instant, link: LinkId, start: Start, rendition: u8) {
        if let Some(feed) = self.feeds.get_mut(&link) {
            tracing::debug!(?link, ?start, rendition, "the feed skipped ahead");
            feed.skip_to(now, start, rendition, &self.cache);
        }
    }

    /// Stops feeding `link`.
    pub fn unsubscribe(&mut self, link: LinkId) {
        if let Some((index, ..)) = self.feeds.swap_remove_full(&link) {
            self.due_times.swap_remove(index);
            // The feed that fills the gap loses its entry in `due_feeds`.
            if !self.due_feeds.is_empty() {
                self.next_scan = Instant::ZERO;
            }
        }
    }

    /// Returns whether `link` is being fed with the highest layer that is on offer and that its peer wants.
    pub fn is_complete(&self, link: LinkId) -> bool {
        self.feeds.get(&link).is_some_and(|feed| feed.is_complete(&self.cache))
    }

    /// Returns whether the stream has audio or data, and `link` is being fed nothing else.
    pub fn sends_only_base_layer(&self, link: LinkId) -> bool {
        let has_base_layer = self.cache.cumulative_rates()[0] > 0.0;
        has_base_layer && !self.cache.holds_video() && self.feeds.get(&link).is_some_and(FeedScheduler::omits_video)
    }

    /// Iterates over the links that are being fed, each with its highest layer.
    pub fn iterate_layers(&self) -> impl Iterator<Item = (LinkId, u8)> {
        self.feeds.iter().map(|(link, feed)| (*link, feed.layer))
    }

    /// Returns whether `link` is being fed.
    pub fn is_subscribed(&self, link: LinkId) -> bool {
        self.feeds.contains_key(&link)
    }

    /// Returns the media bytes per second that a source should offer to `link`, or `None` if it is not established.
    ///
    /// The endpoint's budget lowers a layer without lowering the pacing rate, so the offered rate is then too high anyway.
    pub fn get_media_rate(&self, link: LinkId, endpoint: &Endpoint) -> Option<f64> {
        let status = endpoint.get_status(link)?;
        let mean_rate = (f64::from(self.cache.cumulative_rates()[0]) + self.get_offered_rate()) / 2.0;
        Some(if status.is_congested { status.get_media_rate().min(mean_rate) } else { status.get_media_rate() })
    }

    /// Returns whether the measured bottleneck of `link` is too narrow for two copies of the stream with its keyframes.
    pub fn lacks_room_for_copy(&self, link: LinkId, endpoint: &Endpoint) -> bool {
        let stream_rate = self.get_offered_rate();
        endpoint
            .get_status(link)
            .is_some_and(|status| status.is_rate_measured && status.get_media_rate() < stream_rate * COPY_HEADROOM)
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
        let status = endpoint.get_status(link).filter(|status| !is_silent(now, status.last_received, status.rtt))?;
        let queued_length = if self.is_subscribed(link) { status.queued_media_length } else { 0 };
        let layers = self.feeds.get(&link).map_or(LayerSet::ALL, FeedScheduler::get_layers);
        let length = self.get_unsent_length(now, link, layers) + queued_length + extra_length;
        Some(Duration::from_secs_f64(length as f64 / status.get_media_rate().min(MAX_CACHED_LENGTH as f64)))
    }

    /// Like [`get_backlog`](Self::get_backlog) for layer 0 alone, without the part that the rate beyond that layer's drains
    /// within `BASE_DRAIN_DURATION_S`. Audio that has only waited behind video thereby delays no further audio.
    pub fn get_base_backlog(
        &self,
        now: Instant,
        link: LinkId,
        extra_length: usize,
        endpoint: &Endpoint,
    ) -> Option<Duration> {
        let status = endpoint.get_status(link).filter(|status| !is_silent(now, status.last_received, status.rtt))?;
        let queued_length = if self.cache.has_video() { 0 } else { status.queued_media_length };
        let length = self.get_unsent_length(now, link, LayerSet::with_rendition(0)) + queued_length + extra_length;
        let rate = status.get_media_rate().min(MAX_CACHED_LENGTH as f64 / (1.0 + BASE_DRAIN_DURATION_S));
        let drained_length = (rate - f64::from(self.cache.cumulative_rates()[0])).max(0.0) * BASE_DRAIN_DURATION_S;
        Some(Duration::from_secs_f64((length as f64 - drained_length).max(0.0) / rate))
    }

    /// Returns the length of `layers` of the cached bundles that `link` has yet to get.
    fn get_unsent_length(&self, now: Instant, link: LinkId, layers: LayerSet) -> usize {
        let find_recent_index = || self.cache.find_start(now, Start::Recent(UNSUBSCRIBED_BACKLOG_MS));
        let start_index = self.feeds.get(&link).map_or_else(find_recent_index, |feed| feed.next_index);
        self.cache.get_length(start_index..self.cache.get_end_index(), layers)
    }

    /// Hands a batch to the next few links that are due, and returns those links.
    ///
    /// Taking few at a time keeps their state in the CPU cache until they send, and lets repairs pass between them.
    /// When the owner falls behind, the remaining feeds get larger batches instead of more, which costs less.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) -> SmallVec<[LinkId; MAX_READY_COUNT]> {
        let mut served_links = SmallVec::new();
        if self.next_end_repeat <= now {
            let final_index = self.cache.get_end_index() - 1;
            self.feeds.values_mut().for_each(|feed| feed.next_index = feed.next_index.min(final_index));
            (self.next_scan, self.next_end_repeat) = (now, now + END_REPEAT_INTERVAL);
        }
        if self.next_scan <= now && (self.due_feeds.is_empty() || now >= self.last_scan + ORDER_RESOLUTION) {
            self.scan_feeds(now);
        }
        while (served_links.len() < MIN_TURN_COUNT || endpoint.get_ready_count() < MAX_READY_COUNT)
            && let Some(DueFeed { link, feed_index, .. }) = self.due_feeds.pop()
        {
            self.prefetch_feeds(link, endpoint);
            if self.feeds.get_index(feed_index).is_some_and(|(feed_link, _)| *feed_link == link) {
                served_links.extend(self.serve_feed(now, feed_index, endpoint));
            }
        }
        served_links
    }

    /// Starts to load the state of the due feeds that follow `link`. Each step needs the addresses that the previous one loads.
    fn prefetch_feeds(&self, link: LinkId, endpoint: &Endpoint) {
        endpoint.prefetch_blocks(link);
        if let Some(next) = self.due_feeds.last() {
            endpoint.prefetch_link(next.link);
            self.feeds
                .get_index(next.feed_index)
                .into_iter()
                .for_each(|(_, feed)| blindrelay_proto::prefetch_value(feed));
            self.due_times.get(next.feed_index).into_iter().for_each(blindrelay_proto::prefetch_value);
        }
    }

    /// Hands a batch to `link` ahead of its turn, if it is subscribed and lacks bundles.
    pub fn serve_link(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        if let Some(index) = self.feeds.get_index_of(&link) {
            self.serve_feed(now, index, endpoint);
        }
    }

    /// Drops the bundles that every feed has sent and will not resend, for an owner that expects no more subscriptions.
    pub fn discard_sent(&mut self, now: Instant) {
        let end_index =
            self.feeds.values().map(FeedScheduler::get_retained_index).fold(self.cache.get_end_index(), u64::min);
        let resend_duration = if has_secondary_data(now, &self.cache) { MAX_DATA_AGE } else { RESEND_DURATION };
        let is_recent = |index: &u64| self.cache.get(*index).arrival + resend_duration >= now;
        self.cache.discard_before((self.cache.first_index()..end_index).find(is_recent).unwrap_or(end_index));
    }

    /// Returns for how long the most urgent feed has waited for its turn.
    pub fn get_lateness(&self, now: Instant) -> Duration {
        let Some(&DueFeed { feed_index, .. }) = self.due_feeds.last() else { return Duration::ZERO };
        let entry = self.feeds.get_index(feed_index);
        entry.map_or(Duration::ZERO, |(_, feed)| feed.get_lateness(now, self.due_times[feed_index], &self.cache))
    }

    /// Returns when [`advance`](Self::advance) has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let time = if self.due_feeds.is_empty() { self.next_scan.min(self.next_end_repeat) } else { Instant::ZERO };
        Some(time).filter(|time| *time != Instant::MAX)
    }

    fn insert_feed(&mut self, now: Instant, link: LinkId, feed: FeedScheduler) {
        tracing::debug!(?link, layer = feed.layer, "a feed started");
        let (index, _) = self.feeds.insert_full(link, feed);
        self.due_times.resize(self.feeds.len(), now);
        self.due_times[index] = now;
        self.next_scan = now;
    }

    /// Queues the feeds that are due, and schedules a scan for the others.
    ///
    /// The earliest deadline goes first, so a child relay or a lossy link overtakes viewers that have slack. Among equal
    /// ones, feeds at one position follow each other, so their batch stays in the CPU cache.
    fn scan_feeds(&mut self, now: Instant) {
        (self.next_scan, self.last_scan) = (Instant::MAX, now);
        self.due_feeds.clear();
        let end_index = self.cache.get_end_index();
        for (feed_index, &due_time) in self.due_times.iter().enumerate() {
            if due_time > now + EARLY_MARGIN {
                // The next bundle normally triggers the feed first. The timer covers a stream that stops.
                self.next_scan = self.next_scan.min(due_time + EARLY_MARGIN);
            } else if let Some((&link, feed)) = self.feeds.get_index(feed_index)
                && feed.next_index < end_index
            {
                let order = (feed.deadline.as_micros() / ORDER_RESOLUTION.as_micros() as u64, feed.next_index);
                self.due_feeds.push(DueFeed { link, feed_index, order });
            }
        }
        self.due_feeds.sort_unstable_by_key(|feed| Reverse((feed.order, feed.feed_index)));
    }

    /// Returns the link of the feed at `index` if it got a batch.
    fn serve_feed(&mut self, now: Instant, index: usize, endpoint: &mut Endpoint) -> Option<LinkId> {
        let end_index = self.cache.get_end_index();
        let (&link, feed) = self.feeds.get_index_mut(index).filter(|(_, feed)| feed.next_index < end_index)?;
        let previous_layer = feed.layer;
        let turn = feed.run_turn(now, self.due_times[index], link, &mut self.cache, endpoint);
        if feed.layer != previous_layer {
            tracing::debug!(?link, previous_layer, layer = feed.layer, "the feed changed its layer");
        }
        (self.due_times[index], feed.deadline) = (turn.next_time, turn.deadline);
        if feed.is_awaiting_keyframe(&self.cache) {
            self.keyframe_requests.record_request();
        }
        if feed.next_index < end_index {
            self.next_scan = self.next_scan.min(turn.next_time);
        }
        turn.has_sent.then_some(link)
    }
}
