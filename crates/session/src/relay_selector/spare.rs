//! A viewer's spare link: an idle link to a second relay, which saves a failover the handshake.
//!
//! That is a round trip for the viewer, and the public-key work for a relay that takes over a crowd.

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_SEND_INTERVAL, SPARE_PING_DELAY};
use blindrelay_proto::{Contact, ExchangeKey, Instant};
use blindrelay_transport::{Endpoint, LinkId};

use super::answers::{Attempt, AttemptState};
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
/// It tries a relay again this long after a failure. Each further point of the relay's penalty doubles that.
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// In a zone of more relays it has none. A crowd spreads there, and needs current greetings to do that evenly.
const MAX_ZONE_RELAY_COUNT: usize = 3;
/// Nor has it one for this long after its path was overloaded or narrow. The pings and handshakes would displace media.
const PAUSE_DURATION: Duration = Duration::from_secs(20);
/// A relay that has restarted answers only a handshake, which starts once a replacement has waited this long.
pub(super) const HANDSHAKE_DELAY: Duration = Duration::from_millis(100);
/// The time between two probes of the spare link, and between two checks for their answer.
const PROBE_INTERVAL: Duration = Duration::from_millis(70);
const ANSWER_CHECK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct SpareState {
    /// The spare link and its relay, until the owner has learned of them.
    new_link: Option<(LinkId, ExchangeKey)>,
    /// The first and the latest **probe**: a ping on the spare link while the selected link's packets are overdue.
    probes: Option<Range<Instant>>,
    /// Until then a nearby viewer has no spare link, because its path has no room for one.
    pause_end: Instant,
}

/// Returns the time for which the link with `channel_binding` must have played before a nearby viewer opens a spare one.
pub(super) fn get_spare_delay(channel_binding: Option<[u8; 32]>) -> Duration {
    MIN_DELAY + MAX_RANDOM_DELAY / 256 * channel_binding.map_or(0, |bytes| bytes[3].into())
}

/// Returns when the spare link is probed, so that its answer precedes the silence of `link`. A relay that answers pings
/// without media causes no probes.
fn find_probe_time(ActiveLink { monitor, .. }: &ActiveLink) -> Option<Instant> {
    let was_streaming = monitor.status.last_received < monitor.last_progress + MAX_SEND_INTERVAL;
    was_streaming.then(|| monitor.get_answer_deadline(&monitor.status) - monitor.status.rtt)
}

impl RelaySelector {
    /// Returns whether a handshake is a large part of the viewer's failover. It then takes any relay for its spare link,
    /// and uses that for any replacement.
    fn has_distant_link(&self) -> bool {
        self.links.iter().any(|link| self.is_distant(link, MAX_SEND_INTERVAL))
    }

    fn is_zone_small(&self) -> bool {
        let relays = self.candidates.entries.chunk_by(|a, b| a.candidate.contact.key == b.candidate.contact.key);
        relays.take_while(|entries| entries[0].rank == 0).nth(MAX_ZONE_RELAY_COUNT).is_none()
    }

    /// Pauses the spare link of a viewer whose path is overloaded or narrow.
    pub(super) fn update_spare_pause(&mut self, now: Instant, endpoint: &Endpoint) {
        let is_overloaded = || self.links.iter().any(|link| link.monitor.status.is_path_overloaded);
        if self.is_viewer() && (is_overloaded() || endpoint.find_narrow_rate(now).is_some()) {
            self.spare.pause_end = now + PAUSE_DURATION;
        }
    }

    pub(super) fn needs_spare(&self, now: Instant) -> bool {
        let is_due = |link: &ActiveLink| {
            let is_nearby_due = || {
                link.rank == 0
                    && link.monitor.proven_at.is_some_and(|time| now >= time + link.spare_delay)
                    && now <= link.monitor.last_progress + MAX_LAG
                    && now >= self.spare.pause_end
                    && self.is_zone_small()
                    && self.candidates.entries.iter().any(|entry| self.is_spare_candidate(now, entry))
            };
            link.monitor.is_proven()
                && link.is_sound()
                && !link.monitor.has_defect()
                && (self.has_distant_link() || is_nearby_due())
        };
        self.is_viewer() && self.candidates.relay_count > 1 && !self.has_spare() && self.selected_links().any(is_due)
    }

    /// A nearby viewer takes a relay of its zone that has not failed it lately, and that knows its address already.
    pub(super) fn is_spare_candidate(&self, now: Instant, Entry { candidate, rank, history }: &Entry) -> bool {
        self.has_distant_link()
            || (*rank == 0
                && history.last_attempt.is_some()
                && (history.penalty == 0 || now >= history.last_failure + RETRY_DELAY * (1 << (history.penalty - 1)))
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
        self.spare.new_link.take()
    }

    pub(super) fn keep_spare_open(&mut self, link: LinkId, relay: ExchangeKey, endpoint: &mut Endpoint) {
        (self.spare.new_link, self.spare.probes) = (Some((link, relay)), None);
        endpoint.send(link, &Message::KeepOpen);
        endpoint.set_ping_delay(link, if self.has_distant_link() { IDLE_PING_DELAY } else { SPARE_PING_DELAY });
    }

    /// Returns since when the replacement has waited for the spare link to `contact`, if it does.
    pub(super) fn find_spare_wait_start(&self, contact: &Contact) -> Option<Instant> {
        let is_awaited =
            |it: &&Attempt| matches!(it.state, AttemptState::AwaitedSpare) && it.candidate.contact == *contact;
        self.attempts.iter().find(is_awaited).map(|attempt| attempt.started_at)
    }

    /// Returns when the spare link next needs a check.
    pub(super) fn find_spare_check_time(&self, now: Instant) -> Option<Instant> {
        if self.attempts.iter().any(|attempt| matches!(attempt.state, AttemptState::AwaitedSpare)) {
            return Some(now + ANSWER_CHECK_INTERVAL);
        }
        let link = self.selected_links().next().filter(|_| self.has_spare() && !self.has_distant_link())?;
        find_probe_time(link).filter(|time| *time > now)
    }

    /// Probes the spare link at `index`, and makes it an answered attempt if that is due. Returns whether it stays.
    ///
    /// A nearby viewer uses it only if its relay answers while the selected one is silent. An outage or a full queue
    /// silences both, and a second subscription would then fill that queue. A stall or a planned move needs a current greeting.
    pub(super) fn update_spare(&mut self, now: Instant, index: usize, endpoint: &mut Endpoint) -> bool {
        let Attempt { link, candidate, rank, .. } = self.attempts[index];
        let Some(status) = endpoint.get_status(link) else { return false };
        let mut new_attempt = Attempt::new(now, link, candidate, rank);
        let is_replacing = self.search.goal == Some(Goal::Replacement);
        let is_silent = is_replacing && self.selected_links().all(|link| link.monitor.is_silent());
        if self.has_distant_link() {
            if is_replacing {
                new_attempt.answered_at = Some(now);
                self.attempts[index] = new_attempt;
            } else {
                self.attempts[index].state = AttemptState::Spare;
            }
            return true;
        }
        if now < self.spare.pause_end || !self.is_zone_small() {
            return false;
        }
        let is_overdue = |link: &ActiveLink| find_probe_time(link).is_some_and(|time| now >= time);
        let last_received = self.selected_links().map(|link| link.monitor.status.last_received).max();
        self.spare.probes.take_if(|probes| Some(probes.start) <= last_received);
        let has_answered = self.spare.probes.as_ref().is_some_and(|probes| status.last_received > probes.start);
        if !has_answered
            && (is_silent || self.selected_links().any(is_overdue))
            && self.spare.probes.as_ref().is_none_or(|probes| now >= probes.end + PROBE_INTERVAL)
        {
            self.spare.probes.get_or_insert(now..now).end = now;
            endpoint.send_ping(link);
        }
        let attempt = &self.attempts[index];
        match (&attempt.state, is_silent) {
            (_, true) if has_answered => new_attempt.answered_at = Some(now),
            // The cause may be a restart or the own link, so the handshake that has started meanwhile judges the relay.
            (AttemptState::AwaitedSpare, true) => return !self.is_overdue(now, attempt),
            (_, true) => new_attempt.state = AttemptState::AwaitedSpare,
            (_, false) if now >= status.last_received + SILENCE_TIMEOUT => {
                self.record_failure(now, candidate.contact, false);
                return false;
            }
            (_, false) => new_attempt.state = AttemptState::Spare,
        }
        self.attempts[index] = new_attempt;
        true
    }
}
