//! A worker with many small broadcasts. Each costs it more than its few viewers do, and its cost is in receiving. So the
//! worker judges its overload by the datagrams that it leaves unread, and sheds and refuses whole streams.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_proto::{Instant, Now};
use blindrelay_session::message::Refusal;

use super::{RelayNode, Service};
use crate::broadcast::{Broadcast, get_small_stream_interval};

/// A worker sheds streams if its socket has not been empty for this long. A shorter backlog may be the setup of many
/// streams at once, which ends by itself.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(2);
/// One in this many small streams is shed in one update.
const SHED_DIVISOR: usize = 10;
/// The limit that shedding has set grows by one in this many streams in each update without overload.
const GROWTH_DIVISOR: usize = 100;

#[derive(Default)]
pub(super) struct SmallStreams {
    /// What the worker asks of their publishers. It is zero while the worker has few broadcasts.
    bundle_interval: Duration,
    /// Since when every turn has left datagrams unread.
    backlog_start: Option<Instant>,
    /// The stream count at which new broadcasts are refused.
    stream_limit: Option<usize>,
}

impl SmallStreams {
    pub fn bundle_interval(&self) -> Duration {
        self.bundle_interval
    }

    /// Returns for how long every turn has left datagrams unread.
    pub fn get_backlog_duration(&self, now: Instant) -> Duration {
        self.backlog_start.map_or(Duration::ZERO, |start| now - start)
    }

    pub fn has_unread_input(&self) -> bool {
        self.backlog_start.is_some()
    }

    /// Returns whether the worker has many broadcasts and unread datagrams.
    pub fn is_behind(&self) -> bool {
        !self.bundle_interval.is_zero() && self.backlog_start.is_some()
    }

    /// Returns whether overload closes all of `broadcast`, instead of its newest peers.
    pub fn includes(&self, broadcast: &Broadcast) -> bool {
        !self.bundle_interval.is_zero() && broadcast.is_small()
    }

    pub fn has_room(&self, stream_count: usize) -> bool {
        self.stream_limit.is_none_or(|limit| stream_count < limit)
    }
}

impl RelayNode {
    /// Records whether datagrams remain in the socket after the receiving half of the turn that began at `now`.
    pub fn record_input(&mut self, now: Instant, has_unread_input: bool) {
        // After a crowd of resumptions, most of the input is from viewers that wait for their batches.
        let has_call_input = self.call_load.has_calls() && !self.capacity.crowd_detector.has_backlog(now);
        self.input_priority.record_turn(has_unread_input && has_call_input);
        let backlog_start = &mut self.small_streams.backlog_start;
        *backlog_start = has_unread_input.then(|| backlog_start.unwrap_or(now));
    }

    /// Follows the number of broadcasts, and sheds some of the small ones if the worker keeps falling behind.
    pub(super) fn update_small_streams(&mut self, now: Now) {
        let broadcasts = self.streams.values().filter(|stream| matches!(stream.service, Service::Broadcast(_)));
        let state = &mut self.small_streams;
        state.bundle_interval = get_small_stream_interval(broadcasts.count());
        if state.is_behind() && state.backlog_start.is_some_and(|start| now.instant >= start + MAX_BACKLOG_DURATION) {
            self.shed_small_streams(now);
            self.small_streams.stream_limit = Some(self.streams.len());
        } else {
            state.stream_limit = state.stream_limit.and_then(|limit| limit.checked_add(limit.div_ceil(GROWTH_DIVISOR)));
        }
    }

    /// Closes the streams with the fewest viewers. Among equals, all relays close the same ones first. A key stream
    /// stays while it has followers, because their links belong to the media stream and would get no refusal.
    fn shed_small_streams(&mut self, now: Now) {
        let mut candidates: Vec<_> = (self.streams.iter())
            .filter_map(|(id, stream)| match &stream.service {
                Service::Broadcast(broadcast)
                    if self.small_streams.includes(broadcast) && !broadcast.has_followers() =>
                {
                    Some((broadcast.get_viewer_count(), *id))
                }
                _ => None,
            })
            .collect();
        candidates.sort_unstable();
        let shed_count = candidates.len() / SHED_DIVISOR;
        let ids: BTreeSet<_> = candidates.into_iter().take(shed_count).map(|(_, id)| id).collect();
        let links: Vec<_> =
            self.peers.iter().filter(|(_, peer)| ids.contains(&peer.stream)).map(|(link, _)| *link).collect();
        for link in links {
            self.refuse_link(link, Refusal::Full);
            self.remove_peer(now, link);
        }
        for id in ids {
            self.update_stream(now, id, |service, context| {
                if let Service::Broadcast(broadcast) = service {
                    broadcast.close_parents(context);
                }
            });
            let Some(mut stream) = self.streams.remove(&id) else { continue };
            stream.update_parent_index(id, &mut self.parent_streams);
            stream.timer.iter().for_each(|timer| _ = self.timers.remove(&(*timer, id)));
            tracing::info!(
                remaining_count = self.streams.len(),
                "a stream was closed, because the worker is behind its socket"
            );
            self.endpoint.counters_mut().increment("stream_shed");
        }
    }
}
