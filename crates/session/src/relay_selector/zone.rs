//! Keeps a viewer in its zone.
//!
//! A zone's viewers may share one link to all other zones, which the stream of their own relays needs too. A few of
//! them fill it, the local relays then stall, and the others follow. So a viewer tries remote relays only after the
//! local ones have had their time, and less and less often while that path is slow.

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_ROUND_TRIP, MAX_SEND_INTERVAL};
use blindrelay_proto::{Contact, Instant};
use blindrelay_transport::Endpoint;

use super::goal::Goal;
use super::search::Attempt;
use super::{ActiveLink, RelaySelector};
use crate::message::Supply;

/// A relay answers a handshake within this time plus a round trip, unless it is dead or its path is congested.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(300);
/// A local relay that is busy with the handshakes of a crowd gets this time.
const BUSY_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl RelaySelector {
    pub(super) fn is_remote(&self, rank: usize) -> bool {
        !self.policy.prefers_earlier && rank > 0
    }

    /// Returns whether a local relay is reachable, whatever it delivers.
    pub(super) fn has_local_link(&self) -> bool {
        self.links.iter().any(|link| !self.is_remote(link.rank) && !link.monitor.is_silent())
    }

    pub(super) fn is_overdue(&self, now: Instant, attempt: &Attempt) -> bool {
        let rtt = self.links.iter().map(|link| link.monitor.base_rtt()).min().unwrap_or_default();
        attempt.answered_at.unwrap_or(now) >= attempt.started_at + ANSWER_TIMEOUT + rtt
    }

    /// Returns whether a round may try a remote relay.
    pub(super) fn may_leave_zone(&self, now: Instant, endpoint: &Endpoint) -> bool {
        let is_awaited = |attempt: &Attempt| {
            let is_busy = endpoint.is_responder_busy(attempt.link) && now < attempt.started_at + BUSY_ANSWER_TIMEOUT;
            !self.is_remote(attempt.rank) && (is_busy || !self.is_overdue(now, attempt))
        };
        // A distant viewer's second link is no reason to leave.
        let is_local_and_sound =
            |link: &ActiveLink| !self.is_remote(link.rank) && !link.needs_replacement() && !link.monitor.is_degraded();
        if self.selected_links().any(is_local_and_sound) && self.redirect.is_none() {
            return false;
        }
        let is_path_free =
            self.remote_backoff.is_due(now) && self.search.attempts.iter().all(|attempt| !self.is_remote(attempt.rank));
        !self.search.attempts.iter().any(is_awaited) && (is_path_free || !self.has_local_link())
    }

    /// Returns whether `attempt` suggests that the path to other zones is congested, while a local relay is reachable.
    pub(super) fn is_slow_remote_attempt(&self, now: Instant, attempt: &Attempt) -> bool {
        self.is_remote(attempt.rank) && self.has_local_link() && self.is_overdue(now, attempt)
    }

    /// Returns whether the slow `attempt` has taken longer than even a distant zone explains.
    pub(super) fn is_congested_attempt(&self, now: Instant, attempt: &Attempt) -> bool {
        self.is_slow_remote_attempt(now, attempt)
            && attempt.answered_at.unwrap_or(now) >= attempt.started_at + MAX_ROUND_TRIP + MAX_SEND_INTERVAL
    }

    /// Returns whether `attempt` shows that another zone is reachable and lacks the stream too, so that no congestion
    /// explains the local stall.
    pub(super) fn has_remote_stall(&self, now: Instant, attempt: &Attempt) -> bool {
        self.is_remote(attempt.rank)
            && attempt.greeting.supply == Supply::Stalled
            && !self.is_congested_attempt(now, attempt)
    }

    /// Records that the path to `contact` is as narrow as the degraded link's. Returns whether their zone may be the cause
    /// instead of the own link, so that the comparison continues with another zone. It does so once.
    pub(super) fn record_narrow_neighbor(&mut self, now: Instant, contact: Contact) -> bool {
        let is_neighbor = matches!(self.search.goal(), Some(Goal::Comparison(_)))
            && self.search.narrow_neighbor.is_none()
            && self.candidates.has_other_zone(&contact)
            && self.selected_links().any(|link| self.candidates.is_colocated(&link.contact, &contact));
        if is_neighbor {
            self.search.narrow_neighbor = Some(contact);
            self.search.make_round_due(now);
        }
        is_neighbor
    }

    /// Returns whether the remote `link` has failed, so that even a local `trial` without the stream is better.
    pub(super) fn should_return(&self, link: &ActiveLink, trial: &ActiveLink) -> bool {
        self.is_remote(link.rank)
            && !self.is_remote(trial.rank)
            && link.monitor.has_failed()
            && trial.monitor.has_failed()
            && !trial.monitor.is_silent()
    }
}
