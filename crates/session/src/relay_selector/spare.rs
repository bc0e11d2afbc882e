//! A viewer's spare link: an idle link to a second relay, which saves a failover the handshake.
//!
//! That is a round trip for the viewer, and half of the public-key work for a relay that takes over a crowd.

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_SEND_INTERVAL, SPARE_PING_DELAY};
use blindrelay_proto::{ExchangeKey, Instant};
use blindrelay_transport::{Endpoint, LinkId};

use super::candidates::{Entry, Response};
use super::{ActiveLink, Goal, IDLE_PING_DELAY, RelaySelector};
use crate::message::{Message, MessageEndpoint};

/// A nearby viewer opens its spare link once it has played for the first time plus a random share of the second. So the
/// handshakes of a crowd neither delay its joins nor arrive together.
const MIN_DELAY: Duration = Duration::from_millis(2500);
const MAX_RANDOM_DELAY: Duration = Duration::from_millis(2500);
/// It waits while its link lags by more than this. That may be a stall, during which the whole audience asks other relays.
const MAX_LAG: Duration = MAX_SEND_INTERVAL.saturating_mul(2);
/// It closes the link after this silence. A page would otherwise reopen its session to a dead relay, for a penalty.
const SILENCE_TIMEOUT: Duration = SPARE_PING_DELAY.saturating_add(Duration::from_millis(1500));

/// Returns the time for which the link with `channel_binding` must have played before a nearby viewer opens a spare one.
pub(super) fn get_spare_delay(channel_binding: Option<[u8; 32]>) -> Duration {
    MIN_DELAY + MAX_RANDOM_DELAY / 256 * channel_binding.map_or(0, |bytes| bytes[3].into())
}

impl RelaySelector {
    /// Returns whether a handshake is a large part of the viewer's failover. It then takes any relay for its spare link,
    /// and uses that for any replacement.
    fn has_distant_link(&self) -> bool {
        self.links.iter().any(|link| self.is_distant(link, MAX_SEND_INTERVAL))
    }

    pub(super) fn needs_spare(&self, now: Instant) -> bool {
        let is_due = |link: &ActiveLink| {
            let is_nearby_due = || {
                link.rank == 0
                    && link.monitor.proven_at.is_some_and(|time| now >= time + link.spare_delay)
                    && now <= link.monitor.last_progress + MAX_LAG
                    && self.candidates.entries.iter().any(|entry| self.is_spare_candidate(entry))
            };
            link.monitor.is_proven()
                && link.is_sound()
                && !link.monitor.has_defect()
                && (self.has_distant_link() || is_nearby_due())
        };
        self.is_viewer() && self.candidates.relay_count > 1 && !self.has_spare() && self.selected_links().any(is_due)
    }

    /// A nearby viewer takes a relay of its zone that has never failed it, and that knows its address already.
    pub(super) fn is_spare_candidate(&self, Entry { candidate, rank, history }: &Entry) -> bool {
        self.has_distant_link()
            || (*rank == 0
                && history.last_attempt.is_some()
                && history.penalty == 0
                && self.links.iter().all(|link| link.key() != candidate.contact.key))
    }

    /// Makes the relay with `key`, which is said to run again, a candidate for the spare link unless it has served badly.
    pub fn handle_relay_return(&mut self, now: Instant, key: ExchangeKey) {
        let entries = self.candidates.entries.iter_mut().filter(|entry| entry.candidate.contact.key == key);
        for Entry { history, .. } in entries.filter(|entry| !entry.history.is_suspect(now)) {
            (history.penalty, history.last_response) = (0, Response::Greeting);
        }
    }

    /// Returns a new spare link and the key of its relay, once.
    pub fn take_new_spare(&mut self) -> Option<(LinkId, ExchangeKey)> {
        self.new_spare.take()
    }

    pub(super) fn keep_spare_open(&mut self, link: LinkId, relay: ExchangeKey, endpoint: &mut Endpoint) {
        self.new_spare = Some((link, relay));
        endpoint.send(link, &Message::KeepOpen);
        endpoint.set_ping_delay(link, if self.has_distant_link() { IDLE_PING_DELAY } else { SPARE_PING_DELAY });
    }

    pub(super) fn is_spare_silent(&self, now: Instant, link: LinkId, endpoint: &Endpoint) -> bool {
        !self.has_distant_link()
            && endpoint.get_status(link).is_some_and(|status| now >= status.last_received + SILENCE_TIMEOUT)
    }

    /// A spare link has no current greeting. A stall or a planned move needs one, because the whole audience would otherwise
    /// subscribe twice during the publisher's outage, or ignore the loads.
    pub(super) fn may_use_spare(&self) -> bool {
        self.search.goal == Some(Goal::Replacement)
            && (self.has_distant_link() || self.selected_links().all(|link| link.monitor.is_silent()))
    }
}
