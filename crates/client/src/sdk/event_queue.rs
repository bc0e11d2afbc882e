//! The bounded queue between a node's thread and the application.

use std::collections::VecDeque;
use std::mem::discriminant;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use blindrelay_proto::Counters;
use tokio::sync::Notify;

/// The most unread events, unless they are part of a burst.
pub const MAX_EVENT_COUNT: usize = 1024;
/// Events younger than this belong to a burst, which even a fast reader needs some time for.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// The most unread events of a burst.
const MAX_BURST_EVENT_COUNT: usize = 65_536;
/// The most payload bytes in unread events.
pub const MAX_QUEUED_LENGTH: usize = 16 << 20;

/// An event that a [`Driver`](super::driver::Driver) can queue. The defaults suit nodes that receive no frames.
pub trait QueuedEvent: Send + Sized + 'static {
    /// Returns the payload length if this event is a frame.
    fn get_frame_length(&self) -> Option<usize> {
        None
    }

    /// Returns the number of missing frames if this event is a gap.
    fn get_gap_size(&self) -> Option<u64> {
        None
    }

    /// Returns the event that reports `frame_count` missing frames.
    fn create_gap(_frame_count: u64) -> Option<Self> {
        None
    }

    /// Returns whether this event ends a call or a broadcast, so that later frames belong to another.
    fn is_stream_end(&self) -> bool {
        false
    }

    /// Returns whether the application needs this event to tell one stream from the next, or to know of a loss.
    fn is_essential(&self) -> bool {
        self.is_stream_end()
    }
}

/// Implements [`QueuedEvent`] for an enum with the variant `Gap { frame_count }`.
/// `$get_frame` returns an event's frame, and `$stream_end` matches the events that end a stream. With those,
/// `$essential` matches the essential ones.
/// Further arguments name other variants that report missing frames.
macro_rules! implement_media_event {
    ($event:ty, $get_frame:expr, $stream_end:pat, $essential:pat $(, $other_gap:ident)*) => {
        impl $crate::sdk::driver::QueuedEvent for $event {
            fn get_frame_length(&self) -> Option<usize> {
                let get_frame: fn(&Self) -> Option<&$crate::ReceivedFrame> = $get_frame;
                get_frame(self).map(|received| received.frame.payload.len())
            }

            fn get_gap_size(&self) -> Option<u64> {
                match self {
                    Self::Gap { frame_count } $(| Self::$other_gap { frame_count })* => Some(*frame_count),
                    _ => None,
                }
            }

            fn create_gap(frame_count: u64) -> Option<Self> {
                Some(Self::Gap { frame_count })
            }

            fn is_stream_end(&self) -> bool {
                matches!(self, $stream_end)
            }

            fn is_essential(&self) -> bool {
                self.is_stream_end() || matches!(self, $essential)
            }
        }
    };
}
pub(super) use implement_media_event;

struct Entry<E> {
    arrival: Instant,
    /// The evicted frames that are reported before `event`.
    gap_size: u64,
    event: E,
}

struct State<E> {
    events: VecDeque<Entry<E>>,
    frame_count: usize,
    queued_length: usize,
    /// Whether frames are never evicted, because the producer adds none while the queue is full.
    keeps_frames: bool,
    counters: Counters,
    is_closed: bool,
}

/// Never blocks the producer. When full, it replaces the oldest frames with one gap event for each stream, so that a slow
/// reader stays near the live position. It drops another event only if it holds no frame: the oldest that is not the
/// newest of its variant, and an essential one only as a last resort.
pub(super) struct EventQueue<E> {
    state: Mutex<State<E>>,
    notify: Notify,
}

impl<E> Default for EventQueue<E> {
    fn default() -> Self {
        let counters = Counters::default();
        let state = State {
            events: VecDeque::new(),
            frame_count: 0,
            queued_length: 0,
            keeps_frames: false,
            counters,
            is_closed: false,
        };
        Self { state: Mutex::new(state), notify: Notify::new() }
    }
}

fn is_media(event: &impl QueuedEvent) -> bool {
    event.get_frame_length().is_some() || event.get_gap_size().is_some()
}

impl<E: QueuedEvent> State<E> {
    fn remove_entry(&mut self, index: usize) -> Option<Entry<E>> {
        let entry = self.events.remove(index)?;
        self.frame_count -= usize::from(entry.event.get_frame_length().is_some());
        self.queued_length -= entry.event.get_frame_length().unwrap_or(0);
        Some(entry)
    }

    fn is_over_limit(&self, now: Instant) -> bool {
        let has_old_event = self.events.front().is_some_and(|entry| now - entry.arrival > BURST_DURATION);
        (has_old_event && self.events.len() > MAX_EVENT_COUNT)
            || self.events.len() > MAX_BURST_EVENT_COUNT
            || self.queued_length > MAX_QUEUED_LENGTH
    }

    /// Returns the index of the event that has to make room, if any.
    fn find_evicted_index(&self, now: Instant) -> Option<usize> {
        let find_index = |predicate: fn(&E) -> bool| self.events.iter().position(|entry| predicate(&entry.event));
        if !self.keeps_frames {
            return self
                .is_over_limit(now)
                .then(|| find_index(is_media).unwrap_or_else(|| self.find_superseded_index()));
        }
        if self.events.len() - self.frame_count <= MAX_EVENT_COUNT {
            return None;
        }
        find_index(|event| event.get_gap_size().is_some()).or_else(|| Some(self.find_superseded_index()))
    }

    /// Returns the index of the least needed event that is no frame or gap, in a queue with too many of those.
    fn find_superseded_index(&self) -> usize {
        let is_superseded = |index: &usize| {
            let variant = discriminant(&self.events[*index].event);
            self.events.range(index + 1..).any(|later| discriminant(&later.event) == variant)
        };
        let indexes = (0..self.events.len()).filter(|index| !is_media(&self.events[*index].event));
        let mut dispensable_indexes = indexes.clone().filter(|index| !self.events[*index].event.is_essential());
        dispensable_indexes.find(is_superseded).or_else(|| indexes.clone().find(is_superseded)).unwrap_or(0)
    }

    /// Returns `event`, merged with the last one if both are gaps of a known size in a full queue.
    fn merge_gap(&mut self, now: Instant, event: E) -> E {
        let get_size = |event: &E| event.get_gap_size().filter(|frame_count| *frame_count > 0);
        if self.keeps_frames
            && self.is_over_limit(now)
            && let Some((size, last)) = get_size(&event).zip(self.events.back())
            && let Some(last_size) = get_size(&last.event)
            && let Some(gap) = E::create_gap(size.saturating_add(last_size).saturating_add(last.gap_size))
        {
            self.events.pop_back();
            return gap;
        }
        event
    }

    fn evict_event(&mut self, index: usize) {
        let Some(Entry { event, mut gap_size, .. }) = self.remove_entry(index) else { return };
        if let Some(frame_count) = event.get_gap_size() {
            gap_size = gap_size.saturating_add(frame_count);
        } else if event.get_frame_length().is_some() {
            gap_size = gap_size.saturating_add(1);
            self.counters.increment("slow_consumer_frame_dropped");
        } else {
            self.counters.increment("slow_consumer_event_dropped");
        }
        // The gap precedes the next frame or the end of its stream, or else the last event.
        let follows_gap =
            |index: &usize| is_media(&self.events[*index].event) || self.events[*index].event.is_stream_end();
        let next_index = (index..self.events.len()).find(follows_gap).unwrap_or(self.events.len().saturating_sub(1));
        if let Some(entry) = self.events.get_mut(next_index) {
            entry.gap_size = entry.gap_size.saturating_add(gap_size);
        }
    }

    fn take_event(&mut self) -> Option<E> {
        let gap_size = std::mem::take(&mut self.events.front_mut()?.gap_size);
        E::create_gap(gap_size).filter(|_| gap_size > 0).or_else(|| self.remove_entry(0).map(|entry| entry.event))
    }
}

impl<E: QueuedEvent> EventQueue<E> {
    /// Returns a queue that evicts no frame. Its producer must add none while [`is_full`](Self::is_full).
    pub fn new_keeping_frames() -> Self {
        let queue = Self::default();
        queue.lock_state().keeps_frames = true;
        queue
    }

    pub fn is_full(&self) -> bool {
        self.lock_state().is_over_limit(Instant::now())
    }

    pub fn push(&self, event: E) {
        self.push_at(Instant::now(), event);
    }

    fn push_at(&self, now: Instant, event: E) {
        let mut state = self.lock_state();
        let event = state.merge_gap(now, event);
        state.frame_count += usize::from(event.get_frame_length().is_some());
        state.queued_length += event.get_frame_length().unwrap_or(0);
        state.events.push_back(Entry { arrival: now, gap_size: 0, event });
        while let Some(index) = state.find_evicted_index(now) {
            state.evict_event(index);
        }
        drop(state);
        self.notify.notify_waiters();
    }

    /// Makes `pop` return `None` once the queue is empty.
    pub fn close(&self) {
        self.lock_state().is_closed = true;
        self.notify.notify_waiters();
    }

    pub async fn pop(&self) -> Option<E> {
        loop {
            // The future observes every `notify_waiters` call after its creation.
            let notified = self.notify.notified();
            {
                let mut state = self.lock_state();
                let event = state.take_event();
                if event.is_some() || state.is_closed {
                    return event;
                }
            }
            notified.await;
        }
    }

    pub fn get_counters(&self) -> Counters {
        self.lock_state().counters.clone()
    }

    fn lock_state(&self) -> MutexGuard<'_, State<E>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq)]
    enum Event {
        Frame(usize),
        Gap(u64),
        State(usize),
        Caption,
        Ended,
    }

    impl QueuedEvent for Event {
        fn get_frame_length(&self) -> Option<usize> {
            if let Self::Frame(length) = *self { Some(length) } else { None }
        }

        fn get_gap_size(&self) -> Option<u64> {
            if let Self::Gap(frame_count) = *self { Some(frame_count) } else { None }
        }

        fn create_gap(frame_count: u64) -> Option<Self> {
            Some(Self::Gap(frame_count))
        }

        fn is_stream_end(&self) -> bool {
            *self == Self::Ended
        }
    }

    /// Pushes all of `events`, 10 ms apart, before reading any.
    async fn pass_events(events: impl IntoIterator<Item = Event>) -> (Vec<Event>, Counters) {
        pass_events_at_interval(events, Duration::from_millis(10)).await
    }

    async fn pass_events_at_interval(
        events: impl IntoIterator<Item = Event>,
        interval: Duration,
    ) -> (Vec<Event>, Counters) {
        let (queue, start) = (EventQueue::default(), Instant::now());
        (0..).zip(events).for_each(|(index, event)| queue.push_at(start + interval * index, event));
        queue.close();
        let mut received = Vec::new();
        while let Some(event) = queue.pop().await {
            received.push(event);
        }
        (received, queue.get_counters())
    }

    #[tokio::test]
    async fn oldest_frames_become_one_gap_and_states_survive() {
        let prefix = [Event::State(0), Event::Frame(0), Event::Gap(7), Event::State(1)];
        let (received, counters) = pass_events(prefix.into_iter().chain((1..=MAX_EVENT_COUNT).map(Event::Frame))).await;
        assert_eq!(received[..4], [Event::State(0), Event::State(1), Event::Gap(10), Event::Frame(3)]);
        assert_eq!(received.last(), Some(&Event::Frame(MAX_EVENT_COUNT)));
        assert_eq!(counters.get("slow_consumer_frame_dropped"), 3);
    }

    #[tokio::test]
    async fn evicted_frames_are_reported_before_the_end_of_their_stream() {
        let create_stream = |frame_count| (0..frame_count).map(Event::Frame).chain([Event::Ended]);
        let (received, _) = pass_events([5, 7, MAX_EVENT_COUNT].into_iter().flat_map(create_stream)).await;
        let expected = [Event::Gap(5), Event::Ended, Event::Gap(7), Event::Ended, Event::Gap(3), Event::Frame(3)];
        assert_eq!(received[..6], expected);
    }

    #[tokio::test]
    async fn events_keep_their_order_at_every_queue_length() {
        // Frames of very different lengths stand for keyframes and audio.
        let create_event = |index: usize| match index % 7 {
            0 => Event::Frame(20_000 + index),
            3 => Event::State(index),
            5 => Event::Gap(index as u64),
            _ => Event::Frame(index % 100),
        };
        for event_count in [2, 63, 64, 65, 500, MAX_EVENT_COUNT] {
            let (received, _) = pass_events((0..event_count).map(create_event)).await;
            assert_eq!(received, (0..event_count).map(create_event).collect::<Vec<_>>());
        }
    }

    #[tokio::test]
    async fn burst_is_kept_whole_up_to_its_limit() {
        for (frame_count, expected_drop_count) in [(3000, 0), (MAX_BURST_EVENT_COUNT + 5, 5)] {
            let frames = (0..frame_count).map(|_| Event::Frame(10));
            let (_, counters) = pass_events_at_interval(frames, Duration::ZERO).await;
            assert_eq!(counters.get("slow_consumer_frame_dropped"), expected_drop_count);
        }
    }

    #[tokio::test]
    async fn payload_bytes_are_bounded() {
        let length = MAX_QUEUED_LENGTH / 2;
        let (received, _) = pass_events((0..5).map(|_| Event::Frame(length))).await;
        assert_eq!(received, [Event::Gap(3), Event::Frame(length), Event::Frame(length)]);
    }

    #[tokio::test]
    async fn queue_that_keeps_frames_merges_gaps_and_bounds_other_events() {
        let queue = EventQueue::new_keeping_frames();
        [Event::State(0), Event::Frame(MAX_QUEUED_LENGTH)].into_iter().for_each(|event| queue.push(event));
        assert!(!queue.is_full());
        queue.push(Event::Frame(1));
        assert!(queue.is_full());
        (0..5000).for_each(|_| queue.push(Event::Gap(1)));
        assert_eq!(queue.lock_state().events.len(), 4);
        (1..=MAX_EVENT_COUNT).for_each(|index| queue.push(Event::State(index)));
        queue.close();
        let mut received = Vec::new();
        while let Some(event) = queue.pop().await {
            received.push(event);
        }
        assert_eq!(received[..3], [Event::Frame(MAX_QUEUED_LENGTH), Event::Frame(1), Event::State(1)]);
        assert!(received.contains(&Event::Gap(5000)));
        assert_eq!(received.len(), 3 + MAX_EVENT_COUNT);
    }

    #[tokio::test]
    async fn newest_state_and_the_ends_of_streams_survive_an_overflow_of_other_events() {
        for queue in [EventQueue::default(), EventQueue::new_keeping_frames()] {
            let events = [Event::Ended, Event::State(0), Event::Ended, Event::State(1)];
            let events = events.into_iter().chain((0..2 * MAX_EVENT_COUNT).map(|_| Event::Caption));
            let start = Instant::now();
            (0..)
                .zip(events)
                .for_each(|(index, event)| queue.push_at(start + Duration::from_millis(10) * index, event));
            for expected in [Event::Ended, Event::Ended, Event::State(1), Event::Caption] {
                assert_eq!(queue.pop().await, Some(expected));
            }
        }
    }

    #[tokio::test]
    async fn newest_state_survives_an_overflow_of_states() {
        let (received, counters) = pass_events((0..MAX_EVENT_COUNT + 5).map(Event::State)).await;
        assert_eq!(received, (5..MAX_EVENT_COUNT + 5).map(Event::State).collect::<Vec<_>>());
        assert_eq!(counters.get("slow_consumer_event_dropped"), 5);
    }
}
