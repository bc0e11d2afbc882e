//! A party's paths to its peer, one for each link, and the choice among them.
//!
//! Every relay at which both parties have a link bridges the call in advance. A party accepts media from all of them
//! and sends on one. Either party may leave a path, and the other follows its proposal.

use std::time::Duration;

use blindrelay_e2ee::{CallSession, KEEP_ALIVE_INTERVAL, PathProposal};
use blindrelay_proto::timeouts::{FAST_PING_DELAY, MAX_ROUND_TRIP, MAX_SEND_INTERVAL, PING_INTERVAL};
use blindrelay_proto::{ExchangeKey, Instant, ManifestHash, Route};
use blindrelay_session::message::{Message, Presence};
use blindrelay_session::{FailoverReason, MessageEndpoint};
use blindrelay_transport::LinkId;

use super::carried_rate::CarriedRate;
use super::loss_monitor::LossMonitor;
use super::standby_probe::StandbyProbe;
use crate::relay_connection::RelayConnection;

/// The peer's next message may be late by this much plus the time of a repair on either party's link.
/// A failed link is noticed much sooner by the party at its end, which then asks the other to follow.
const SILENCE_MARGIN: Duration = Duration::from_millis(350);
/// The answer to a proposal may take this long plus a round trip to the relay and the time of a repair.
const ANSWER_MARGIN: Duration = Duration::from_millis(450);
/// The standby often fails with the current relay, and that shows only later. So a failure adds a link at once.
const SEARCH_DURATION: Duration = Duration::from_millis(1500);
const SEARCH_LINK_COUNT: usize = 3;
/// Standbys are pinged at least this share of the current relay's silence apart.
const PING_BACKOFF_DIVISOR: u32 = 8;
/// A signal and its answer cross two links, and a full queue often costs each a repair.
const QUEUE_DELAY_FACTOR: u32 = 4;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1500);
/// Of a source's signals, only a `Hello` with its ML-KEM key has this many bytes.
pub const MIN_HELLO_LENGTH: usize = 1184;
/// A `Hello` and its reply cross two links each, with their redundancy.
const HANDSHAKE_LENGTH: f64 = 6.0 * MIN_HELLO_LENGTH as f64;
/// A path without the reporter, or with invalid data, is tried only once the others have failed this many times more.
const ABSENCE_PENALTY: u32 = 2;
/// A path that the call has left although it carried signals is suspect for this long. Its relay may alter or drop media.
const SUSPECT_DURATION: Duration = Duration::from_secs(10);

pub struct Path {
    pub link: LinkId,
    /// The relay's key.
    pub relay: ExchangeKey,
    /// The manifest that the relay applied when it admitted this party.
    pub manifest: Option<ManifestHash>,
    /// Leads to the peer, and ends with `link`.
    pub route: Route,
    /// What the relay has told a source. A reporter has `Direct` where a source has proposed the path.
    pub presence: Presence,
    /// Whether the relay has asked all others for the absent reporter.
    pub has_scan_failed: bool,
    pub is_bridged: bool,
    /// Until this time the newest proposal may still be answered.
    pub answer_deadline: Instant,
    /// When a bundle or signal last arrived on the path. A peer that has lost its link to this relay is still heard on others.
    pub last_arrival: Instant,
    /// How often the path was left since the peer was last heard.
    failure_count: u32,
    /// Until this time the path is suspect.
    suspicion_end: Instant,
    /// When the path last delivered a bundle that the peer has not sealed.
    last_invalid_bundle: Option<Instant>,
    /// Whether the latest rate that the relay was told is not 0.
    has_carried_rate: bool,
    pub has_delivered_bundle: bool,
    /// The call may move to such a path before its relay has sent another packet to state that it seems narrow.
    is_added_during_video: bool,
}

impl Path {
    pub fn is_suspect(&self, now: Instant) -> bool {
        now < self.suspicion_end || self.has_invalid_data(now)
    }

    /// Records a bundle from the path that failed authentication.
    pub fn record_invalid_bundle(&mut self, now: Instant) {
        self.last_invalid_bundle = Some(now);
    }

    /// Returns whether the path has delivered an invalid bundle within `SUSPECT_DURATION`.
    pub fn has_invalid_data(&self, now: Instant) -> bool {
        self.last_invalid_bundle.is_some_and(|time| now < time + SUSPECT_DURATION)
    }

    pub fn create_proposal(&self, is_selected: bool) -> PathProposal {
        PathProposal { relay: (self.presence == Presence::Direct).then_some(self.relay), is_selected }
    }
}

#[derive(Default)]
pub struct PathSet {
    paths: Vec<Path>,
    current: Option<LinkId>,
    selected_at: Instant,
    /// Whether a relay of the reporter's zone has carried the call.
    has_used_zone: bool,
    /// When the call last left a silent link. A short silence is mostly loss, after which it may return to the zone.
    last_silence: Option<Instant>,
    has_returned: bool,
    /// The end of the latest search.
    search_end: Instant,
    next_ping: Instant,
    pub loss_monitor: LossMonitor,
    pub carried_rate: CarriedRate,
    pub standby_probe: StandbyProbe,
}

impl PathSet {
    pub fn add_link(&mut self, link: LinkId, relay: ExchangeKey, presence: Presence) {
        self.paths.push(Path {
            link,
            relay,
            manifest: None,
            route: Route(vec![link.0]),
            presence,
            has_scan_failed: false,
            is_bridged: false,
            answer_deadline: Instant::ZERO,
            last_arrival: Instant::ZERO,
            failure_count: 0,
            suspicion_end: Instant::ZERO,
            last_invalid_bundle: None,
            has_carried_rate: false,
            has_delivered_bundle: false,
            is_added_during_video: self.carried_rate.rate() > 0,
        });
    }

    /// Returns the manifest that all relays which have admitted this party apply, if they are at least `min_count`.
    pub fn find_common_manifest(&self, min_count: usize) -> Option<ManifestHash> {
        let hashes = || self.paths.iter().filter_map(|path| path.manifest);
        hashes().next().filter(|first| hashes().count() >= min_count && hashes().all(|hash| hash == *first))
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.paths.retain(|path| path.link != link);
        self.standby_probe.remove_link(link);
    }

    pub fn get_mut(&mut self, link: LinkId) -> Option<&mut Path> {
        self.paths.iter_mut().find(|path| path.link == link)
    }

    pub fn get_current(&self) -> Option<&Path> {
        self.paths.iter().find(|path| Some(path.link) == self.current)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Path> {
        self.paths.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Path> {
        self.paths.iter_mut()
    }

    /// Forgets the choices of the previous call.
    pub fn reset_selection(&mut self, connection: &mut RelayConnection) {
        (self.current, self.has_returned) = (None, false);
        self.paths.iter_mut().for_each(|path| (path.suspicion_end, path.last_invalid_bundle) = (Instant::ZERO, None));
        self.loss_monitor = LossMonitor::default();
        self.standby_probe = StandbyProbe::default();
        connection.selector.pin(None);
    }

    /// Tells each standby whose link may have met a limit when all of the peer's video begins and ceases to arrive. Its
    /// feed may start before a move is known here.
    pub fn report_carried_rate(&mut self, now: Instant, connection: &mut RelayConnection) {
        let rate = self.carried_rate.update_rate(now);
        for path in self.paths.iter_mut().filter(|path| path.has_carried_rate != (rate > 0)) {
            let is_narrow = || connection.endpoint.get_status(path.link).is_some_and(|status| status.is_peer_narrow);
            if rate == 0
                || path.is_added_during_video
                || (Some(path.link) != self.current && (path.has_delivered_bundle || is_narrow()))
            {
                path.has_carried_rate = rate > 0;
                connection.endpoint.send(path.link, &Message::ReceiveRate(rate));
            }
        }
    }

    pub fn forget_bridges(&mut self) {
        for path in &mut self.paths {
            path.is_bridged = false;
        }
    }

    /// Records that the call moves to `link`, at the request of either party. Both thereby suspect the same paths.
    pub fn record_move(&mut self, now: Instant, link: LinkId, connection: &RelayConnection) {
        let selected_at = self.selected_at;
        let previous_link = self.current.filter(|current| *current != link && !connection.has_failed(now, *current));
        if let Some(path) = previous_link.and_then(|link| self.get_mut(link))
            && path.is_bridged
            && path.last_arrival > selected_at
        {
            path.suspicion_end = now + SUSPECT_DURATION;
        }
    }

    /// Returns a bridged path without suspicion, if the call has returned to a suspect one and left another, and
    /// `last_frame` is from before that.
    pub fn find_unsuspected(&self, now: Instant, last_frame: Instant, connection: &RelayConnection) -> Option<LinkId> {
        self.get_current().filter(|path| path.is_suspect(now) && last_frame <= self.selected_at)?;
        self.iter().filter(|path| path.is_suspect(now)).nth(1)?;
        self.find_standby(now, connection)
    }

    /// Returns a bridged path in the reporter's zone for a call that has begun outside it, because the zone's best relay
    /// is down or has answered late. In the second case its path may be slow, and the call then does not move to it.
    /// That is the choice of the party that `is_source`, whereas either party undoes its own move after a short silence.
    pub fn find_zone_path(&mut self, now: Instant, is_source: bool, connection: &RelayConnection) -> Option<LinkId> {
        let selector = &connection.selector;
        self.has_used_zone = self.has_used_zone || selector.is_in_first_zone(self.current?);
        // Only the manifest states the relays' zones.
        let may_return = !self.has_returned && self.last_silence.is_some_and(|time| now < time + SEARCH_DURATION);
        let is_outside = !selector.is_in_first_zone(self.current?);
        let may_move = if self.has_used_zone { may_return && is_outside } else { is_source };
        if !may_move || connection.trust.manifest().is_none() {
            return None;
        }
        let max_rtt = get_round_trip(self.current?, connection) + MAX_SEND_INTERVAL;
        let link = self.find_bridged(now, connection, |path| {
            selector.is_in_first_zone(path.link)
                && !(self.has_used_zone && path.is_suspect(now))
                && (selector.get_rank(path.link) > Some(0) || get_round_trip(path.link, connection) <= max_rtt)
        })?;
        // A lossy relay is silent again and again, so the call returns only once.
        self.has_returned |= self.has_used_zone;
        Some(link)
    }

    pub fn select_link(&mut self, now: Instant, link: LinkId, session: &CallSession, connection: &mut RelayConnection) {
        if self.current != Some(link) {
            self.loss_monitor.restart(now);
        }
        self.current = Some(link);
        self.selected_at = now;
        connection.selector.pin(Some(link));
        if let Some(path) = self.get_mut(link) {
            path.answer_deadline = get_answer_deadline(now, link, session, connection);
        }
    }

    /// Returns the best healthy link, other than the current one, at which the call is bridged without suspicion.
    pub fn find_standby(&self, now: Instant, connection: &RelayConnection) -> Option<LinkId> {
        self.find_bridged(now, connection, |path| !path.is_suspect(now))
    }

    fn find_bridged(
        &self,
        now: Instant,
        connection: &RelayConnection,
        is_eligible: impl Fn(&Path) -> bool,
    ) -> Option<LinkId> {
        let is_bridged =
            |link: &LinkId| self.iter().any(|path| path.link == *link && path.is_bridged && is_eligible(path));
        connection.get_healthy_links(now).into_iter().filter(|link| Some(*link) != self.current).find(is_bridged)
    }

    /// Keeps `SEARCH_LINK_COUNT` links for `SEARCH_DURATION`.
    pub fn start_search(&mut self, now: Instant) {
        self.search_end = now + SEARCH_DURATION;
    }

    /// Keeps links to `min_count` relays, or to more after a failure or while all are suspect. The selector must not have
    /// seen the failure yet, or its first round of handshakes lacks the added one.
    pub fn update_link_count(&mut self, now: Instant, min_count: usize, connection: &mut RelayConnection) {
        if self.current.is_some_and(|link| connection.has_failed(now, link)) {
            self.start_search(now);
        }
        // The selector drops the link with the worst rank, and the current one may have been chosen over a better-ranked one.
        let get_rank = |link| connection.selector.get_rank(link);
        let current_rank = self.current.and_then(get_rank);
        let is_preferred = |path: &&Path| get_rank(path.link) < current_rank && !connection.has_failed(now, path.link);
        let min_count = min_count.max(self.paths.iter().filter(is_preferred).count() + 1);
        let min_count = min_count.max(self.paths.iter().filter(|path| path.is_suspect(now)).count() + 1);
        let link_count = if now < self.search_end { min_count.max(SEARCH_LINK_COUNT) } else { min_count };
        connection.selector.set_link_count(link_count);
    }

    /// Pings the other relays while a ping of the current one is overdue. That ping is `added_delay` later than usual.
    pub fn ping_standbys(&mut self, now: Instant, added_delay: Duration, connection: &mut RelayConnection) {
        let Some(status) = self.current.and_then(|link| connection.endpoint.get_status(link)) else { return };
        if now < self.next_ping.max(status.last_received + FAST_PING_DELAY + added_delay + status.rtt) {
            return;
        }
        self.next_ping = now + PING_INTERVAL.max((now - status.last_received) / PING_BACKOFF_DIVISOR);
        for path in &self.paths {
            if Some(path.link) != self.current && !self.has_outlived_current(path.link, connection) {
                connection.endpoint.send_ping(path.link);
            }
        }
    }

    /// Returns whether the relay at `link` was heard well after the current one. Otherwise it may have failed too, or the
    /// party's own link has, and media on another path would only add to the queue there.
    fn has_outlived_current(&self, link: LinkId, connection: &RelayConnection) -> bool {
        let get_last_received = |link| connection.endpoint.get_status(link).map(|status| status.last_received);
        get_last_received(link) > self.current.and_then(get_last_received).map(|time| time + FAST_PING_DELAY)
    }

    /// Returns what queues add to a round trip between the parties, if the peer's link is like this party's.
    pub fn estimate_queue_delay(&self, connection: &RelayConnection) -> Duration {
        let status = self.current.and_then(|link| connection.endpoint.get_status(link));
        status.map_or(Duration::ZERO, |status| (status.queue_delay * QUEUE_DELAY_FACTOR).min(MAX_QUEUE_DELAY))
    }

    /// Returns how long a handshake is in transmission if the peer's link is like this party's, or zero unless that is narrow.
    pub fn estimate_handshake_delay(&self, connection: &RelayConnection) -> Duration {
        let rates = self.iter().filter_map(|path| connection.endpoint.get_status(path.link)?.narrow_rate);
        let delay = |rate| Duration::from_secs_f64(HANDSHAKE_LENGTH / rate).min(MAX_QUEUE_DELAY);
        rates.reduce(f64::max).map_or(Duration::ZERO, delay)
    }

    /// Returns whether `link` is a second link to the current path's relay, whose bridge would replace the current one.
    pub fn duplicates_current(&self, link: LinkId) -> bool {
        let is_duplicate = |current: &Path| self.iter().any(|path| path.link == link && path.relay == current.relay);
        self.get_current().is_some_and(|current| current.link != link && is_duplicate(current))
    }

    /// Returns when the current path fails unless the peer is heard, or the relay bridges the call.
    pub fn get_failure_time(&self, session: &CallSession, connection: &RelayConnection) -> Option<Instant> {
        let path = self.get_current()?;
        if let Some(last_answer) = session.get_last_answer() {
            return Some(get_answer_deadline(last_answer, path.link, session, connection).max(path.answer_deadline));
        }
        let Some(last_heard) = session.get_last_heard().filter(|_| path.is_bridged) else {
            let delay = if session.has_call() { Duration::ZERO } else { self.estimate_handshake_delay(connection) };
            return Some(path.answer_deadline + delay);
        };
        let silence_time = last_heard.min(path.last_arrival)
            + KEEP_ALIVE_INTERVAL
            + SILENCE_MARGIN
            + get_repair_duration(path.link, session, connection);
        Some(silence_time.max(path.answer_deadline))
    }

    /// Returns the link to select if the current path has failed. That may be the current link, for another attempt.
    /// Only a source `can_search` on a path without the peer.
    pub fn find_replacement(
        &mut self,
        now: Instant,
        can_search: bool,
        session: &CallSession,
        connection: &mut RelayConnection,
    ) -> Option<LinkId> {
        if session.get_last_heard() > Some(self.selected_at) {
            self.paths.iter_mut().for_each(|path| path.failure_count = 0);
        }
        let mut healthy_links = connection.get_healthy_links(now);
        let status = self.current.and_then(|link| connection.endpoint.get_status(link));
        let is_silent = status.is_some_and(|status| now >= status.last_received + FAST_PING_DELAY + status.rtt);
        if is_silent && self.current.is_some_and(|link| !healthy_links.contains(&link)) {
            healthy_links.retain(|link| self.has_outlived_current(*link, connection));
        }
        let is_usable = |path: &Path| path.presence != Presence::Absent && healthy_links.contains(&path.link);
        let is_alternative = |path: &Path| Some(path.link) != self.current && !path.has_invalid_data(now);
        let has_alternative = self.paths.iter().any(|path| is_alternative(path) && is_usable(path));
        let has_failed = self.get_failure_time(session, connection) <= Some(now);
        let reason = match self.paths.iter().find(|path| Some(path.link) == self.current) {
            None => None,
            Some(path) if has_alternative && !is_usable(path) && connection.selector.is_proven(path.link) => {
                Some(FailoverReason::Silence)
            }
            Some(_) if has_failed => Some(FailoverReason::WithheldSignals),
            Some(path)
                if has_alternative
                    && self.loss_monitor.is_suspect(now)
                    && !self.standby_probe.is_active(now, path.link) =>
            {
                Some(FailoverReason::WithheldFrames)
            }
            Some(_) => return None,
        };
        if let Some(path) = self.current.and_then(|link| self.get_mut(link)) {
            path.failure_count += 1;
        }
        let get_cost = |path: &&Path| {
            let is_penalized = path.presence == Presence::Absent || path.has_invalid_data(now);
            let penalty = if is_penalized { ABSENCE_PENALTY } else { 0 };
            (path.failure_count + penalty, path.is_suspect(now), !path.is_bridged, path.presence != Presence::Direct)
        };
        // Of equal paths, the first is at the relay with the best rank.
        let healthy_paths = healthy_links.iter().filter_map(|link| self.paths.iter().find(|path| path.link == *link));
        let link = healthy_paths
            .filter(|path| can_search || is_usable(path))
            .min_by_key(get_cost)
            .map(|path| path.link)
            .or(self.get_current().map(|path| path.link));
        if let Some(reason) = reason.filter(|_| link != self.current && session.has_call()) {
            record_path_change(reason, connection);
            let is_draining = self.current.is_some_and(|link| connection.selector.get_drain_time(link).is_some());
            self.last_silence = Some(now).filter(|_| reason == FailoverReason::Silence && !is_draining);
        }
        link
    }
}

pub fn record_path_change(reason: FailoverReason, connection: &mut RelayConnection) {
    connection.endpoint.counters_mut().increment("call_path_changed");
    connection.endpoint.counters_mut().increment(reason);
}

fn get_round_trip(link: LinkId, connection: &RelayConnection) -> Duration {
    connection.endpoint.get_status(link).map_or(Duration::ZERO, |status| status.rtt)
}

/// Returns the round trip to the peer through `link`. The peer's link counts as at least as long as the own one.
fn get_repair_duration(link: LinkId, session: &CallSession, connection: &RelayConnection) -> Duration {
    (get_round_trip(link, connection) * 2).max(session.get_round_trip().min(MAX_ROUND_TRIP * 2))
}

/// Returns until when the answer to a proposal that is sent on `link` at `now` is expected.
pub fn get_answer_deadline(now: Instant, link: LinkId, session: &CallSession, connection: &RelayConnection) -> Instant {
    now + ANSWER_MARGIN + get_round_trip(link, connection) + get_repair_duration(link, session, connection)
}
