//! What only a source does: it follows the reporter's presence, proposes paths and widens its search.

use std::time::Duration;

use blindrelay_e2ee::{CallSession, PathProposal};
use blindrelay_proto::{Delegated, Instant, Now, Pass};
use blindrelay_session::message::Presence;
use blindrelay_transport::LinkId;

use super::CallState;
use super::paths::{PathSet, get_answer_deadline};
use crate::relay_connection::RelayConnection;
use crate::relay_subset::RANKED_LINK_COUNT;

/// A source that has not heard the reporter adds the next relay in rank order after each such interval.
const WIDENING_INTERVAL: Duration = Duration::from_secs(3);
/// The search ends at this many links, because the relays look for the reporter at all others.
const MAX_LINK_COUNT: usize = 6;
/// The relays look for the reporter at other relays, so its absence counts only after this time.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Caller {
    /// The relay pass, which carries the reporter's credential.
    pub pass: Delegated<Pass>,
    /// When the reporter was last heard, or the source started.
    last_heard: Instant,
    /// When a relay last reported the reporter's presence, or no relay served the source.
    last_present: Instant,
    /// Whether a relay has since asked all others for the reporter in vain.
    has_scan_failed: bool,
    /// The link and the time of the newest `Hello`.
    pub last_hello: Option<(LinkId, Instant)>,
    pub is_media_suspended: bool,
}

impl Caller {
    pub fn new(now: Instant, pass: Delegated<Pass>) -> Self {
        Self {
            pass,
            last_heard: now,
            last_present: now,
            has_scan_failed: false,
            last_hello: None,
            is_media_suspended: false,
        }
    }

    /// Returns the state while a relay serves the source and there is no call.
    pub fn get_dialing_state(&self, now: Instant) -> CallState {
        if !self.has_scan_failed || now < self.last_present + ABSENCE_TIMEOUT {
            CallState::Waiting
        } else {
            CallState::ReporterAbsent
        }
    }

    /// Returns how many relays the source should have links to.
    pub fn get_link_count(&self, now: Instant) -> usize {
        let added_count = (now - self.last_heard).div_duration_f64(WIDENING_INTERVAL) as usize;
        (RANKED_LINK_COUNT + added_count).min(MAX_LINK_COUNT)
    }

    pub fn advance(
        &mut self,
        now: Now,
        paths: &mut PathSet,
        session: &mut CallSession,
        connection: &mut RelayConnection,
    ) {
        let healthy_links = connection.get_healthy_links(now.instant);
        let is_present = |link| paths.iter().any(|path| path.link == link && path.presence != Presence::Absent);
        if healthy_links.is_empty() || healthy_links.iter().copied().any(is_present) {
            self.last_present = now.instant;
            self.has_scan_failed = false;
        } else {
            self.has_scan_failed |= paths.iter().any(|path| path.has_scan_failed);
        }

        self.last_heard = self.last_heard.max(session.get_last_heard().unwrap_or_default());

        let has_link_failed = paths.get_current().is_some_and(|path| connection.has_failed(now.instant, path.link));
        if session.has_call() && (has_link_failed || paths.loss_monitor.is_suspect(now.instant)) {
            request_transit(now, &healthy_links, paths, session, connection);
        }

        // A transit path ends at a relay that the source cannot name, and a standby there would replace its bridge.
        // The proposal of a standby would also void that of the current path, if it overtook that.
        let current_path = paths
            .get_current()
            .filter(|path| path.presence == Presence::Direct && path.is_bridged && session.has_call());
        let Some(current_relay) = current_path.map(|path| path.relay) else { return };
        for path in paths.iter_mut().filter(|path| path.relay != current_relay) {
            let is_usable = healthy_links.contains(&path.link) || !connection.selector.is_proven(path.link);
            if is_usable && path.presence == Presence::Direct && !path.is_bridged && path.answer_deadline <= now.instant
            {
                path.answer_deadline = get_answer_deadline(now.instant, path.link, session, connection);
                session.propose_path(now, path.route.clone(), path.create_proposal(false));
            }
        }
    }
}

/// Makes the relays at `healthy_links` look for the reporter, unless one other than the current one reaches it already.
/// A relay looks only after a signal, and then reports the reporter's presence.
fn request_transit(
    now: Now,
    healthy_links: &[LinkId],
    paths: &mut PathSet,
    session: &mut CallSession,
    connection: &RelayConnection,
) {
    let current_link = paths.get_current().map(|path| path.link);
    let is_standby = |link| Some(link) != current_link && healthy_links.contains(&link);
    if paths.iter().any(|path| is_standby(path.link) && path.presence != Presence::Absent) {
        return;
    }
    for path in paths.iter_mut().filter(|path| is_standby(path.link) && path.answer_deadline <= now.instant) {
        path.answer_deadline = get_answer_deadline(now.instant, path.link, session, connection);
        // The reporter ignores this proposal at any other relay than `path.relay`, so the current bridge stays.
        session.propose_path(now, path.route.clone(), PathProposal { relay: Some(path.relay), is_selected: false });
    }
}
