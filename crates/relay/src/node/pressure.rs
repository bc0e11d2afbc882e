//! Applies a worker's [`Capacity`](crate::capacity::Capacity) to its peers.

use std::ops::Bound;
use std::time::Duration;

use blindrelay_proto::{Instant, Now, StreamId, codec};
use blindrelay_session::message::{Admission, Message, Refusal};
use blindrelay_session::{MessageEndpoint, is_silent};
use blindrelay_transport::LinkId;

use super::{Peer, RelayNode, Service, Stream, StreamKey};
use crate::admission::PeerRole;
use crate::capacity::{Plan, Pressure, is_cpu_bound};

/// The handshakes that one turn runs, about 0.3 ms of work, before the worker looks for other work again.
const TURN_HANDSHAKE_COUNT: usize = 4;
/// A worker that is never free runs one handshake in this period. It makes room by lengthening its send interval.
const HANDSHAKE_INTERVAL: Duration = Duration::from_micros(500);
/// The same for a worker that cannot make room.
const FULL_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(20);
/// A worker that is short of CPU runs as many viewers' handshakes in this period as it has free slots, and at least one in
/// `FULL_HANDSHAKE_INTERVAL`. Further ones would only lead to a refusal.
const SLOT_HANDSHAKE_PERIOD: Duration = Duration::from_millis(250);
/// It queues this many for each free slot, because a viewer tries several relays at once.
const HANDSHAKES_PER_SLOT: usize = 3;

/// Congestion is judged by this many of the newest viewers. Less than half of them, or a single one, point to their own
/// networks instead.
const CONGESTION_SAMPLE_SIZE: usize = 64;
const MIN_CONGESTED_DIVISOR: usize = 2;
const MIN_CONGESTED_COUNT: usize = 2;

impl RelayNode {
    fn get_free_slot_count(&self) -> usize {
        self.capacity.get_viewer_limit(&self.config).saturating_sub(self.viewer_count)
    }

    /// Returns how many viewers may wait for a handshake. The others are refused at once.
    fn get_viewer_queue_limit(&self) -> usize {
        match self.get_free_slot_count() {
            0 => 0,
            _ if self.capacity.get_pressure() == Pressure::Saturated => 0,
            count if self.capacity.is_thread_limited() => count.saturating_mul(HANDSHAKES_PER_SLOT),
            _ => usize::MAX,
        }
    }

    /// Returns the least time between two handshakes, even in spare time.
    fn get_min_handshake_interval(&self) -> Duration {
        if !self.capacity.is_thread_limited() || self.endpoint.has_urgent_handshake() {
            return Duration::ZERO;
        }
        SLOT_HANDSHAKE_PERIOD.div_f64(self.get_free_slot_count().max(1) as f64).min(FULL_HANDSHAKE_INTERVAL)
    }

    /// Returns when the next waiting handshake may run.
    pub(super) fn get_handshake_time(&self) -> Option<Instant> {
        self.endpoint.has_deferred_handshake().then(|| self.last_handshake + self.get_min_handshake_interval())
    }

    /// Runs waiting handshakes if nothing else is due. A crowd then joins as fast as the spare time allows, and does
    /// not delay the media of those who are already there.
    pub(super) fn accept_handshakes(&mut self, now: Now) {
        let is_free = self.get_work_time().is_none_or(|time| time > now.instant);
        let has_spare_time = is_free && !self.small_streams.is_behind();
        let is_full =
            (is_cpu_bound(&self.endpoint) && !self.endpoint.has_urgent_handshake()) || self.small_streams.is_behind();
        let interval = if is_full { FULL_HANDSHAKE_INTERVAL } else { HANDSHAKE_INTERVAL };
        let is_accepting = self.get_handshake_time().is_some_and(|time| time <= now.instant)
            && (has_spare_time || now.instant >= self.last_handshake + interval);
        self.capacity.load_meter.record_turn(now.instant, is_free, is_accepting);
        if !is_accepting {
            return;
        }
        let elapsed = now.instant - std::mem::replace(&mut self.last_handshake, now.instant);
        let due_count = elapsed.as_micros().checked_div(self.get_min_handshake_interval().as_micros());
        let max_count = if has_spare_time { TURN_HANDSHAKE_COUNT } else { 1 };
        let handshake_count = due_count.map_or(max_count, |count| max_count.min(count as usize));
        let mut create_greeting = |request: &[u8]| {
            let key = <[u8; 16]>::try_from(request).map(|id| StreamKey::Broadcast(StreamId(id)));
            match key.ok().and_then(|key| self.streams.get(&key)) {
                Some(Stream { service: Service::Broadcast(broadcast), .. }) => {
                    codec::encode(&broadcast.create_greeting(now.instant))
                }
                _ => Vec::new(),
            }
        };
        for _ in 0..handshake_count {
            self.endpoint.accept_handshake(now.instant, &mut create_greeting);
        }
    }

    /// Returns whether the worker's pressure excludes a peer with `admission`. It is checked before any signature.
    pub(super) fn is_excluded(&self, admission: &Admission, is_resuming: bool) -> bool {
        let max_pressure = match admission {
            Admission::Ticket(_) if !is_resuming => Pressure::None,
            Admission::Pass(_) if !is_resuming && self.call_load.is_full() => Pressure::None,
            Admission::Ticket(_) => Pressure::Overloaded,
            Admission::Pass(_) => self.get_max_call_pressure(),
            // Other relays and the publisher of a stream serve more viewers than this worker has.
            _ => Pressure::Saturated,
        };
        self.capacity.get_pressure() > max_pressure
    }

    /// Returns the highest pressure at which calls are admitted. Shedding viewers makes room for them, whereas a refused
    /// party costs another handshake, and moves its call to another zone.
    fn get_max_call_pressure(&self) -> Pressure {
        if self.viewer_count > 0 && !self.call_load.is_full() { Pressure::Saturated } else { Pressure::Overloaded }
    }

    /// Returns whether the worker has the capacity to start serving the stream `id`.
    pub(super) fn has_capacity_for_stream(&self, id: StreamKey) -> bool {
        match id {
            StreamKey::Line(_) => self.capacity.get_pressure() <= self.get_max_call_pressure(),
            StreamKey::Broadcast(_) => {
                self.capacity.get_pressure() == Pressure::None && self.small_streams.has_room(self.streams.len())
            }
        }
    }

    /// Sheds and moves peers if that is due, and updates the load that handshakes state.
    pub(super) fn advance_capacity(&mut self, now: Now) {
        self.update_sibling_viewer_count();
        let is_update_due = self.capacity.poll_timeout() <= now.instant;
        if is_update_due {
            self.update_small_streams(now);
            self.close_silent_viewers(now);
            self.endpoint.update_resumption_keys(now);
        }
        let is_congested = is_update_due && self.is_congested();
        let actions =
            self.capacity.advance(now.instant, &self.config, self.viewer_count, is_congested, &mut self.endpoint);
        let viewer_queue_limit = self.get_viewer_queue_limit();
        self.endpoint.set_viewer_queue_limit(now.instant, viewer_queue_limit);
        let refuses_joiners = self.capacity.get_pressure() > Pressure::None;
        self.endpoint.set_resumption_required(refuses_joiners);
        // A worker that is short of CPU must not attract the viewers that all its siblings refuse.
        self.update_refusal_hint(viewer_queue_limit == usize::MAX && !refuses_joiners);
        if self.drain_deadline.is_some() {
            return self.endpoint.set_load(u32::MAX);
        }
        self.shed_peers(now, actions.shed_count);
        self.suspend_video(actions.suspended_count);
        if let Some(plan) = actions.moves {
            self.redirect_viewers(&plan);
        }
        self.endpoint.set_load(self.capacity.get_load(&self.config, self.viewer_count));
    }

    /// Returns whether the egress budget withholds video, or many viewers lack it on a path that other traffic overloads.
    fn is_congested(&self) -> bool {
        let viewers = self.peers.iter().rev().filter(|(_, peer)| peer.grant.role == PeerRole::Viewer);
        let statuses = viewers.take(CONGESTION_SAMPLE_SIZE).filter_map(|(link, _)| self.endpoint.get_status(*link));
        let congested_count = statuses.filter(|status| status.is_congested && status.is_path_overloaded).count();
        let min_count =
            (self.viewer_count.min(CONGESTION_SAMPLE_SIZE) / MIN_CONGESTED_DIVISOR).max(MIN_CONGESTED_COUNT);
        self.endpoint.is_egress_congested() || congested_count >= min_count
    }

    /// Frees the slots of crashed viewers before their idle timeout, while others are refused.
    fn close_silent_viewers(&mut self, now: Now) {
        if self.viewer_count < self.capacity.get_viewer_limit(&self.config) {
            return;
        }
        // A paused process has not received what its viewers sent.
        let pause_end = self.capacity.load_meter.last_pause_end();
        let is_gone = |link: &LinkId| {
            self.endpoint
                .get_status(*link)
                .is_some_and(|status| is_silent(now.instant, status.last_received.max(pause_end), status.rtt))
        };
        let viewers = self.peers.iter().filter(|(_, peer)| peer.grant.role == PeerRole::Viewer);
        for link in viewers.map(|(link, _)| *link).filter(is_gone).collect::<Vec<_>>() {
            self.endpoint.counters_mut().increment("silent_viewer_closed");
            self.endpoint.close(link);
            self.remove_peer(now, link);
        }
    }

    /// Closes the newest `count` viewers, and newer publishers whose stream nobody takes from this worker.
    fn shed_peers(&mut self, now: Now, count: usize) {
        let is_sheddable =
            |peer: &Peer| match (peer.grant.role, self.streams.get(&peer.stream).map(|stream| &stream.service)) {
                (_, Some(Service::Broadcast(broadcast))) if self.small_streams.includes(broadcast) => false,
                (PeerRole::Publisher, Some(Service::Broadcast(broadcast))) => !broadcast.has_subscribers(),
                (role, _) => role == PeerRole::Viewer,
            };
        let links: Vec<_> =
            self.peers.iter().rev().filter(|(_, peer)| is_sheddable(peer)).take(count).map(|(link, _)| *link).collect();
        for link in links {
            self.endpoint.counters_mut().increment("peer_shed");
            self.refuse_link(link, Refusal::Full);
            self.remove_peer(now, link);
        }
    }

    /// Leaves out the video of the newest `count` viewers that have any, until their next keyframe.
    fn suspend_video(&mut self, count: usize) {
        let viewers = self.peers.iter().rev().filter(|(_, peer)| peer.grant.role == PeerRole::Viewer);
        let suspended_viewers = viewers.filter(|(link, peer)| match self.streams.get_mut(&peer.stream) {
            Some(Stream { service: Service::Broadcast(broadcast), .. }) => broadcast.suspend_video(**link),
            _ => false,
        });
        if let suspended_count @ 1.. = suspended_viewers.take(count).count() {
            self.endpoint.counters_mut().add("video_suspended", suspended_count as u64);
        }
    }

    /// Asks viewers in turn. While the egress is congested, it asks only those that lack video.
    fn redirect_viewers(&mut self, plan: &Plan) {
        let is_congested = self.is_congested();
        let is_affected =
            |link| !is_congested || self.endpoint.get_status(link).is_some_and(|status| status.is_congested);
        let older_peers = self.peers.range(..self.last_redirected).rev();
        let newer_peers = self.peers.range((Bound::Included(self.last_redirected), Bound::Unbounded)).rev();
        let viewers = older_peers
            .chain(newer_peers)
            .filter(|(link, peer)| peer.grant.role == PeerRole::Viewer && is_affected(**link));
        let links: Vec<LinkId> = viewers.take(plan.viewer_count).map(|(link, _)| *link).collect();
        for (link, target) in links.into_iter().zip(plan.targets.iter().cycle()) {
            self.endpoint.send(link, &Message::Redirect { target: *target, max_load: plan.max_load });
            self.endpoint.counters_mut().increment("viewer_redirected");
            self.last_redirected = link;
        }
    }
}
