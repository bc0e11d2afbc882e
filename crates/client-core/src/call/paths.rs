//! A party's paths to its peer, one for each link, and the choice among them.
//!
//! Every relay at which both parties have a link bridges the call in advance. A party accepts media from all of them
//! and sends on one. Either party may leave a path, and the other follows its proposal.

use std::time::Duration;

use blindrelay_e2ee::{CallSession, KEEP_ALIVE_INTERVAL, PathProposal};
use blindrelay_proto::{ExchangeKey, Instant, Route};
use blindrelay_session::FailoverReason;
use blindrelay_session::message::Presence;
use blindrelay_transport::LinkId;

use super::loss_monitor::LossMonitor;
use crate::relay_connection::RelayConnection;

/// The peer's next message may be late by this much plus two round trips to the relay, which covers its repair.
/// A failed link is noticed much sooner by the party at its end, which then asks the other to follow.
const SILENCE_MARGIN: Duration = Duration::from_millis(350);
/// The answer to a proposal may take this long plus three round trips to the relay.
const ANSWER_MARGIN: Duration = Duration::from_millis(450);
/// The standby often fails with the current relay, and that shows only later. So a failure adds a link at once.
const SEARCH_DURATION: Duration = Duration::from_millis(1500);
const SEARCH_LINK_COUNT: usize = 3;
/// A path without the reporter is tried only once the others have failed this many times more.
const ABSENCE_PENALTY: u32 = 2;

pub struct Path {
    pub link: LinkId,
    /// The relay's key.
    pub relay: ExchangeKey,
    /// Leads to the peer, and ends with `link`.
    pub route: Route,
    /// What the relay has told a source. A reporter has `Direct` where a source has proposed the path.
    pub presence: Presence,
    pub is_bridged: bool,
    /// Until this time the newest proposal may still be answered.
    pub answer_deadline: Instant,
    /// When a bundle or signal last arrived on the path. A peer that has lost its link to this relay is still heard on others.
    pub last_arrival: Instant,
    /// How often the path was left since the peer was last heard.
    failure_count: u32,
}

impl Path {
    pub fn create_proposal(&self, is_selected: bool) -> PathProposal {
        PathProposal { relay: (self.presence == Presence::Direct).then_some(self.relay), is_selected }
    }
}

#[derive(Default)]
pub struct PathSet {
    paths: Vec<Path>,
    current: Option<LinkId>,
    selected_at: Instant,
    /// The end of the search that the last failure of a link began.
    search_end: Instant,
    link_count: usize,
    pub loss_monitor: LossMonitor,
}

impl PathSet {
    pub fn add_link(&mut self, link: LinkId, relay: ExchangeKey, presence: Presence) {
        self.paths.push(Path {
            link,
            relay,
            route: Route(vec![link.0]),
            presence,
            is_bridged: false,
            answer_deadline: Instant::ZERO,
            last_arrival: Instant::ZERO,
            failure_count: 0,
        });
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.paths.retain(|path| path.link != link);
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
        self.current = None;
        self.loss_monitor = LossMonitor::default();
        connection.selector.pin(None);
    }

    pub fn forget_bridges(&mut self) {
        for path in &mut self.paths {
            path.is_bridged = false;
        }
    }

    pub fn select_link(&mut self, now: Instant, link: LinkId, connection: &mut RelayConnection) {
        if self.current != Some(link) {
            self.loss_monitor.restart(now);
        }
        self.current = Some(link);
        self.selected_at = now;
        connection.selector.pin(Some(link));
        if let Some(path) = self.get_mut(link) {
            path.answer_deadline = get_answer_deadline(now, link, connection);
        }
    }

    /// Keeps links to `min_count` relays, or to more shortly after a failure.
    pub fn update_link_count(&mut self, now: Instant, min_count: usize, connection: &mut RelayConnection) {
        let link_count = if now < self.search_end { min_count.max(SEARCH_LINK_COUNT) } else { min_count };
        if link_count != self.link_count {
            self.link_count = link_count;
            connection.selector.set_link_count(link_count);
        }
    }

    /// Returns when the current path fails unless the peer is heard, or the relay bridges the call.
    pub fn get_failure_time(&self, session: &CallSession, connection: &RelayConnection) -> Option<Instant> {
        let path = self.get_current()?;
        if let Some(last_answer) = session.get_last_answer() {
            return Some(get_answer_deadline(last_answer, path.link, connection).max(path.answer_deadline));
        }
        let Some(last_heard) = session.get_last_heard().filter(|_| path.is_bridged) else {
            return Some(path.answer_deadline);
        };
        let silence_time = last_heard.min(path.last_arrival)
            + KEEP_ALIVE_INTERVAL
            + SILENCE_MARGIN
            + get_round_trip(path.link, connection) * 2;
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
        let healthy_links = connection.get_healthy_links(now);
        let is_usable = |path: &Path| path.presence != Presence::Absent && healthy_links.contains(&path.link);
        let has_alternative = self.paths.iter().any(|path| Some(path.link) != self.current && is_usable(path));
        let has_failed = self.get_failure_time(session, connection) <= Some(now);
        let reason = match self.paths.iter().find(|path| Some(path.link) == self.current) {
            None => None,
            Some(path) if has_alternative && !is_usable(path) && connection.selector.is_proven(path.link) => {
                self.search_end = now + SEARCH_DURATION;
                Some(FailoverReason::Silence)
            }
            Some(_) if has_failed => Some(FailoverReason::WithheldSignals),
            Some(_) if has_alternative && self.loss_monitor.is_suspect(now) => Some(FailoverReason::WithheldFrames),
            Some(_) => return None,
        };
        if let Some(path) = self.current.and_then(|link| self.get_mut(link)) {
            path.failure_count += 1;
        }
        let get_cost = |path: &&Path| {
            let penalty = if path.presence == Presence::Absent { ABSENCE_PENALTY } else { 0 };
            (path.failure_count + penalty, !path.is_bridged, path.presence != Presence::Direct)
        };
        // Of equal paths, the first is at the relay with the best rank.
        let healthy_paths = healthy_links.iter().filter_map(|link| self.paths.iter().find(|path| path.link == *link));
        let link = healthy_paths
            .filter(|path| can_search || is_usable(path))
            .min_by_key(get_cost)
            .map(|path| path.link)
            .or(self.get_current().map(|path| path.link));
        if let Some(reason) = reason.filter(|_| link != self.current && session.has_call()) {
            connection.endpoint.counters_mut().increment("call_path_changed");
            connection.endpoint.counters_mut().increment(reason);
        }
        link
    }
}

fn get_round_trip(link: LinkId, connection: &RelayConnection) -> Duration {
    connection.endpoint.get_status(link).map_or(Duration::ZERO, |status| status.rtt)
}

/// Returns until when the answer to a proposal that is sent on `link` at `now` is expected.
pub fn get_answer_deadline(now: Instant, link: LinkId, connection: &RelayConnection) -> Instant {
    now + ANSWER_MARGIN + get_round_trip(link, connection) * 3
}
