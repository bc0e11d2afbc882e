//! Applies a worker's [`Capacity`](crate::capacity::Capacity) to its peers.

use std::ops::Bound;
use std::time::Duration;

use blindrelay_proto::Now;
use blindrelay_proto::timeouts::{MAX_INTERVAL_STRETCH, MAX_SEND_INTERVAL};
use blindrelay_session::message::{Admission, Message, Refusal};
use blindrelay_session::{MessageEndpoint, is_silent};
use blindrelay_transport::LinkId;

use super::key_streams::answer_greeting_request;
use super::{Peer, RelayNode, Service, StreamKey};
use crate::admission::PeerRole;
use crate::capacity::{AdmissionState, PeerLoad, Plan};

/// The handshakes that one turn runs, about 0.3 ms of work, before the worker looks for other work again.
const TURN_HANDSHAKE_COUNT: usize = 4;
/// While batches are later than this, as after a keyframe, joiners wait for a moment.
const MAX_TOLERATED_LATENESS: Duration = Duration::from_millis(30);
/// A worker is **behind** if its batches are late, or datagrams have been unread for this long. Its viewers then ping, which
/// makes it later still. So its handshakes are further apart by this factor, and by at least this interval. Late batches
/// delay no resumption, whose backlog would only grow.
const MAX_INPUT_BACKLOG: Duration = Duration::from_millis(100);
const BEHIND_FACTOR: u32 = 4;
const MIN_BEHIND_INTERVAL: Duration = Duration::from_millis(5);
/// A handshake that is overdue by up to this, which is about one turn of a busy worker, does not delay the next one.
const MAX_HANDSHAKE_CREDIT: Duration = Duration::from_millis(5);
/// A busy worker accepts this many handshakes for each free slot, because a viewer tries several relays at once. Further
/// ones would only lead to a refusal.
const HANDSHAKES_PER_SLOT: usize = 3;

/// Congestion is judged by this many of the newest viewers. Less than half of them, or a single one, point to their own
/// networks instead.
const CONGESTION_SAMPLE_SIZE: usize = 64;
const MIN_CONGESTED_DIVISOR: usize = 2;
const MIN_CONGESTED_COUNT: usize = 2;

impl RelayNode {
    /// Returns how many handshakes of joiners, or of resuming viewers, the worker has room for.
    fn get_handshake_limit(&self, is_resuming: bool) -> usize {
        match self.capacity.get_viewer_limit(&self.config, is_resuming).saturating_sub(self.viewer_count) {
            0 => 0,
            count if self.capacity.limits().video.is_some() => count.saturating_mul(HANDSHAKES_PER_SLOT),
            _ => usize::MAX,
        }
    }

    /// Runs waiting handshakes: several if nothing else is due, and otherwise one in each interval.
    pub(super) fn accept_handshakes(&mut self, now: Now) {
        if !self.endpoint.has_deferred_handshake() {
            return;
        }
        // After a pause, the crowd is the worker's own, whose links recover by themselves.
        let has_resuming_crowd =
            self.endpoint.has_resuming_crowd() && !self.capacity.load_meter.is_catching_up(now.instant);
        let is_behind = self.small_streams.is_behind()
            || self.small_streams.get_backlog_duration(now.instant) > MAX_INPUT_BACKLOG
            || (self.capacity.load_meter.lateness > MAX_SEND_INTERVAL + MAX_INTERVAL_STRETCH && !has_resuming_crowd);
        let interval = self.capacity.limits().handshake_interval;
        let interval = if is_behind { MIN_BEHIND_INTERVAL.max(interval * BEHIND_FACTOR) } else { interval };
        let handshake_count = match self.get_work_time() {
            time if !self.small_streams.has_unread_input() && time.is_none_or(|time| time > now.instant) => {
                TURN_HANDSHAKE_COUNT
            }
            _ if self.capacity.load_meter.lateness > MAX_TOLERATED_LATENESS
                && self.endpoint.can_defer_handshakes(now.instant) =>
            {
                return;
            }
            _ if now.instant >= self.last_handshake + interval => {
                let due_count = (now.instant - self.last_handshake).div_duration_f64(interval);
                (due_count.min(1.0 + MAX_HANDSHAKE_CREDIT.div_duration_f64(interval)) as usize)
                    .clamp(1, TURN_HANDSHAKE_COUNT)
            }
            _ => return,
        };
        self.last_handshake = (self.last_handshake + interval * handshake_count as u32)
            .clamp(now.instant - MAX_HANDSHAKE_CREDIT, now.instant);
        let mut create_greeting = |request: &[u8]| answer_greeting_request(now.instant, &self.streams, request);
        for _ in 0..handshake_count {
            self.capacity.load_meter.period.handshake_count += usize::from(self.endpoint.has_deferred_handshake());
            self.endpoint.accept_handshake(now.instant, &mut create_greeting);
        }
    }

    /// Returns whether the worker's load excludes a peer with `admission`. It is checked before any signature.
    pub(super) fn is_excluded(&self, admission: &Admission, is_resuming: bool) -> bool {
        match admission {
            Admission::Ticket(_) => self.viewer_count >= self.capacity.get_viewer_limit(&self.config, is_resuming),
            Admission::Pass(_) if !is_resuming && self.call_load.is_full() => !self.is_open(),
            Admission::Pass(_) => !self.has_capacity_for_call(),
            // Other relays and the publisher of a stream serve more viewers than this worker has.
            _ => false,
        }
    }

    fn is_open(&self) -> bool {
        self.capacity.limits().state == AdmissionState::Open
    }

    /// Shedding viewers makes room for a call, whereas a refused party costs another handshake, and moves its call to
    /// another zone.
    fn has_capacity_for_call(&self) -> bool {
        self.capacity.limits().state < AdmissionState::Saturated || (self.viewer_count > 0 && !self.call_load.is_full())
    }

    /// Returns whether the worker has the capacity to start serving the stream `id`.
    pub(super) fn has_capacity_for_stream(&self, id: StreamKey) -> bool {
        match id {
            StreamKey::Line(_) => self.has_capacity_for_call(),
            StreamKey::Broadcast(_) => self.is_open() && self.small_streams.has_room(self.streams.len()),
        }
    }

    /// Updates the limits if that is due, and applies them to handshakes.
    pub(super) fn advance_capacity(&mut self, now: Now) {
        self.update_sibling_viewer_count();
        if self.capacity.poll_timeout() <= now.instant {
            self.update_capacity(now);
        }
        self.endpoint.set_viewer_queue_limit(now.instant, self.get_handshake_limit(true));
        // The hellos of the latest handshakes are still on their way.
        let handshake_count =
            self.capacity.load_meter.period.handshake_count + self.endpoint.get_waiting_viewer_count();
        let refuses_joiners = handshake_count >= self.get_handshake_limit(false);
        self.endpoint.set_resumption_required(refuses_joiners);
        // A worker that is short of CPU must not attract the viewers that all its siblings refuse.
        self.update_refusal_hint(
            !refuses_joiners && self.capacity.limits().video.is_none_or(|limit| limit.lowest_rate > 0.0),
        );
        let load = self.capacity.get_load(&self.config, self.viewer_count);
        self.endpoint.set_load(if self.drain_deadline.is_some() {
            blindrelay_session::message::DRAINING_LOAD
        } else {
            load
        });
    }

    fn update_capacity(&mut self, now: Now) {
        let peers = PeerLoad {
            viewer_count: self.viewer_count,
            call_bundle_count: self.call_load.take_bundle_count(),
            is_congested: self.is_congested(),
        };
        let moves = self.capacity.update(now.instant, &self.config, &peers, &mut self.endpoint);
        if self.capacity.is_balancing() {
            self.update_small_streams(now);
            self.close_silent_viewers(now);
            self.send_standby_hints();
            self.endpoint.update_resumption_keys(now);
        }
        if self.drain_deadline.is_none() {
            self.shed_peers(now, self.capacity.limits().shed_count);
            moves.inspect(|plan| self.redirect_viewers(plan));
        }
    }

    /// Returns whether the egress budget withholds video, or many viewers lack it on a path that other traffic overloads.
    fn is_congested(&self) -> bool {
        let viewers = self.peers.iter().rev().filter(|(_, peer)| peer.grant.role == PeerRole::Viewer);
        let links = viewers.take(CONGESTION_SAMPLE_SIZE).filter(|(link, _)| !self.endpoint.is_remote_viewer(**link));
        let statuses = links.filter_map(|(link, _)| self.endpoint.get_status(*link));
        let congested_count = statuses.filter(|status| status.is_congested && status.is_path_overloaded).count();
        let min_count =
            (self.viewer_count.min(CONGESTION_SAMPLE_SIZE) / MIN_CONGESTED_DIVISOR).max(MIN_CONGESTED_COUNT);
        self.endpoint.is_egress_congested() || congested_count >= min_count
    }

    /// Frees the slots of crashed viewers before their idle timeout, while others are refused.
    fn close_silent_viewers(&mut self, now: Now) {
        if self.viewer_count < self.capacity.get_viewer_limit(&self.config, false) {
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

    /// Asks viewers in turn. While the egress is congested, it asks only those that lack video.
    fn redirect_viewers(&mut self, plan: &Plan) {
        tracing::debug!(self.config.worker_index, plan.viewer_count, "asking viewers to move");
        let is_congested = self.is_congested() || self.endpoint.get_viewer_rates().withholds_lowest_video;
        let is_affected =
            |link| !is_congested || self.endpoint.get_status(link).is_some_and(|status| status.is_congested);
        let older_peers = self.peers.range(..self.last_redirected).rev();
        let newer_peers = self.peers.range((Bound::Included(self.last_redirected), Bound::Unbounded)).rev();
        let viewers = older_peers
            .chain(newer_peers)
            .filter(|(link, peer)| peer.grant.role == PeerRole::Viewer && is_affected(**link));
        let links: Vec<LinkId> = viewers.take(plan.viewer_count).map(|(link, _)| *link).collect();
        let targets = plan.targets.iter().cycle().skip(self.enrollment.redirect_count % plan.targets.len());
        for (link, target) in links.into_iter().zip(targets) {
            self.introduce_target(link, target);
            self.endpoint.send(link, &Message::Redirect { target: *target, max_load: plan.max_load });
            self.endpoint.counters_mut().increment("viewer_redirected");
            self.last_redirected = link;
        }
    }
}
