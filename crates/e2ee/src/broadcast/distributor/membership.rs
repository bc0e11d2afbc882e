//! Admitted viewers: their signals, the device limit of a ticket, and evictions.

use std::time::Duration;

use blindrelay_proto::{Instant, Now, Route, Serial, SubscriberId, VerifyingKey, codec};
use bytes::Bytes;

use super::Distributor;
use super::handshake::{FinishedHandshake, HelloId, VerifiedTicket};
use super::hello_table::HelloState;
use super::sessions::{MAX_TICKET_SESSION_COUNT, Session};
use crate::broadcast::signal::{PublisherMessage, PublisherSignal, Refusal, ViewerMessage};
use crate::output::SignalError;

/// A session of a ticket above its device limit ends if it does not answer a probe within this time plus the longest
/// round trip of the probed sessions. A live device that answers later only has to repeat its handshake.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest round trip that extends `PROBE_TIMEOUT`.
const MAX_PROBE_ROUND_TRIP: Duration = Duration::from_secs(3);
/// The capacity of `leaf_signals`.
const MAX_LEAF_SIGNAL_COUNT: usize = 4096;

/// A ticket with more devices than its limit, whose older sessions were asked whether they still exist.
pub struct ProbeRound {
    pub deadline: Instant,
    ticket: VerifiedTicket,
    /// The confirmed sessions at the start, oldest first. Those that answer have all run at the same time.
    leaves: Vec<u32>,
    /// The handshakes of resuming devices, which wait for the outcome. The hello table bounds their number.
    handshakes: Vec<(HelloId, Box<FinishedHandshake>)>,
}

impl Distributor {
    /// Merges revoked serials. A new one evicts the sessions of the tickets that it voids.
    ///
    /// Pass the revocations of a roster reply before the view time that the reply completes.
    pub fn handle_revocations(&mut self, now: Now, revocations: &[(SubscriberId, Serial)]) {
        for &(subscriber, serial) in revocations {
            if serial <= self.get_revoked_serial(&subscriber) {
                continue;
            }
            self.revoked_serials.insert(subscriber, serial);
            if subscriber == SubscriberId::LOST_LINKS {
                self.evict_lost_links(now.instant);
            }
            let sessions = self.sessions.iter_subscriber(&subscriber).filter(|session| session.ticket.serial <= serial);
            for leaf in collect_leaves(sessions) {
                self.evict(now.instant, leaf, Some(Refusal::Removed));
            }
            let departed_leaves = self.departures.take_revoked(subscriber, serial);
            self.evict_leaves(departed_leaves);
        }
    }

    pub(super) fn is_lost_link(&self, ticket: &VerifiedTicket) -> bool {
        ticket.is_member_link && ticket.serial <= self.get_revoked_serial(&SubscriberId::LOST_LINKS)
    }

    fn evict_lost_links(&mut self, now: Instant) {
        for leaf in collect_leaves(self.sessions.iter().filter(|session| self.is_lost_link(&session.ticket))) {
            self.evict(now, leaf, Some(Refusal::Removed));
        }
        // A departure does not record its issuer's role.
        let departed_leaves = self.departures.take_issued(|_| true);
        self.evict_leaves(departed_leaves);
    }

    /// Merges the signing keys of revoked credentials. The tickets that they issued are treated as removed.
    pub fn revoke_issuers<'a>(&mut self, now: Now, issuers: impl IntoIterator<Item = &'a VerifyingKey>) {
        let previous_count = self.revoked_issuers.len();
        self.revoked_issuers.extend(issuers);
        if self.revoked_issuers.len() == previous_count {
            return;
        }
        let sessions = self.sessions.iter().filter(|session| self.revoked_issuers.contains(&session.ticket.issuer));
        for leaf in collect_leaves(sessions) {
            self.evict(now.instant, leaf, Some(Refusal::IssuerRevoked));
        }
        let departed_leaves = self.departures.take_issued(|issuer| self.revoked_issuers.contains(issuer));
        self.evict_leaves(departed_leaves);
    }

    pub(super) fn get_revoked_serial(&self, subscriber: &SubscriberId) -> Serial {
        self.revoked_serials.get(subscriber).copied().unwrap_or_default()
    }

    pub(super) fn handle_session_signal(
        &mut self,
        Now { instant: now, wall }: Now,
        route: Route,
        leaf: u32,
        sealed: &[u8],
    ) -> Result<(), SignalError> {
        let session = self.sessions.get_mut(leaf).ok_or(SignalError::Unauthentic)?;
        let nonce = match session.channel.open(sealed)? {
            ViewerMessage::Challenge { nonce } => nonce,
            ViewerMessage::Leave => {
                session.has_left = true;
                self.departures.insert(wall, leaf, &session.ticket);
                self.end_session(now, leaf);
                return Ok(());
            }
            ViewerMessage::Question { nonce, ciphertext } => {
                session.route = route;
                self.handle_question(now, leaf, nonce, ciphertext);
                return Ok(());
            }
            ViewerMessage::Pong { nonce } => {
                session.route = route;
                self.handle_pong(now, leaf, nonce);
                return Ok(());
            }
        };
        session.challenged_at = now;
        session.round_trip.get_or_insert(now - session.admitted_at);
        session.route = route;
        let ticket = session.ticket;
        let was_confirmed = session.is_confirmed;
        let was_probed = std::mem::take(&mut session.is_probed);
        if let Some(HelloState::Answered { reply, .. }) = self.hellos.get_state(&session.hello_id) {
            *reply = None;
        }
        let timestamp_ms = self.get_timestamp_ms(now);
        self.send_message(now, leaf, &PublisherMessage::Response { nonce, timestamp_ms });
        if !was_confirmed {
            self.relay_wait.record_confirmation(now, ticket.subscriber);
            for older_leaf in self.sessions.confirm(leaf) {
                self.evict(now, older_leaf, None);
            }
            self.probe_other_devices(now, ticket);
        } else if was_probed
            && self.sessions.iter_confirmed(&ticket).all(|session| !session.is_probed)
            && let Some(round) = self.find_probe_round(&ticket).and_then(|index| self.probe_rounds.remove(index))
        {
            self.enforce_device_limit(now, round);
        }
        Ok(())
    }

    /// Starts a probe round if `ticket` is above its limit. A crashed device sends no leave signal, so without the round
    /// its session would displace a live one.
    fn probe_other_devices(&mut self, now: Instant, ticket: VerifiedTicket) {
        if self.sessions.iter_confirmed(&ticket).count() > MAX_TICKET_SESSION_COUNT {
            let newest = self.sessions.iter_confirmed(&ticket).max_by_key(|session| session.get_confirmation_time());
            self.start_probe_round(now, ticket, newest.map(|session| session.leaf));
        }
    }

    /// Moves the oldest finished handshake, whose valid ticket is `ticket`, to a probe round. That decides whether the
    /// devices that fill the ticket's limit still exist.
    pub(super) fn hold_resuming_handshake(&mut self, now: Instant, ticket: VerifiedTicket) {
        let round_index = self.start_probe_round(now, ticket, None);
        self.probe_rounds[round_index].handshakes.extend(self.finished_handshakes.pop_front());
    }

    fn find_probe_round(&self, ticket: &VerifiedTicket) -> Option<usize> {
        self.probe_rounds
            .iter()
            .position(|round| (round.ticket.subscriber, round.ticket.key) == (ticket.subscriber, ticket.key))
    }

    /// Probes the confirmed sessions of `ticket` except `newest_leaf`, unless a round is running. Returns the round's index.
    fn start_probe_round(&mut self, now: Instant, ticket: VerifiedTicket, newest_leaf: Option<u32>) -> usize {
        if let Some(round_index) = self.find_probe_round(&ticket) {
            return round_index;
        }
        let leaves = collect_leaves(self.sessions.iter_confirmed(&ticket));
        let mut round_trip = Duration::ZERO;
        for &leaf in leaves.iter().filter(|leaf| Some(**leaf) != newest_leaf) {
            self.send_liveness_check(now, leaf, &PublisherMessage::Probe);
            if let Some(session) = self.sessions.get_mut(leaf) {
                session.is_probed = true;
                round_trip = round_trip.max(session.round_trip.unwrap_or_default());
            }
        }
        let deadline = now + PROBE_TIMEOUT + round_trip.min(MAX_PROBE_ROUND_TRIP);
        let round_index = self.probe_rounds.partition_point(|round| round.deadline <= deadline);
        self.probe_rounds.insert(round_index, ProbeRound { deadline, ticket, leaves, handshakes: Vec::new() });
        round_index
    }

    /// Ends the sessions of `round` that have not answered their probe, and then its oldest ones above the limit. A
    /// session that was confirmed during the round may be the successor of one that answered, so it needs another round.
    fn enforce_device_limit(&mut self, now: Instant, round: ProbeRound) {
        let ProbeRound { ticket, mut leaves, handshakes, .. } = round;
        for leaf in collect_leaves(self.sessions.iter_confirmed(&ticket).filter(|session| session.is_probed)) {
            self.output.counters.increment("silent_session_evicted");
            self.evict(now, leaf, None);
        }
        leaves.retain(|leaf| self.sessions.get(*leaf).is_some());
        for &leaf in &leaves[..leaves.len().saturating_sub(MAX_TICKET_SESSION_COUNT)] {
            self.evict(now, leaf, Some(Refusal::Replaced));
        }
        for (hello_id, mut handshake) in handshakes.into_iter().rev() {
            if leaves.len() >= MAX_TICKET_SESSION_COUNT {
                handshake.ticket = Err(Refusal::Replaced);
            } else if let Ok(ticket) = &mut handshake.ticket {
                ticket.is_resuming = false;
            }
            self.finished_handshakes.push_front((hello_id, handshake));
        }
        self.probe_other_devices(now, ticket);
    }

    /// Ends the sessions whose ticket has expired or whose probe has timed out, and evicts the departures that are due.
    pub(super) fn expire_sessions(&mut self, now: Now) {
        while let Some(leaf) = self.sessions.find_expired(now.wall) {
            self.evict(now.instant, leaf, Some(Refusal::Expired));
        }
        while let Some(round) = self.probe_rounds.pop_front_if(|round| round.deadline <= now.instant) {
            self.enforce_device_limit(now.instant, round);
        }
        let departed_leaves = self.departures.take_due(now.wall, self.sessions.get_confirmed_count());
        self.evict_leaves(departed_leaves);
    }

    /// Ends the session `leaf` and evicts its leaf. Tells the viewer the `reason` if there is one.
    pub(super) fn evict(&mut self, now: Instant, leaf: u32, reason: Option<Refusal>) {
        if let Some(reason) = reason {
            self.output.counters.increment(reason);
            self.send_message(now, leaf, &PublisherMessage::Evicted(reason));
        }
        if self.end_session(now, leaf) {
            self.evict_leaves([leaf]);
        }
    }

    /// Erases the session `leaf`, whose key stays in the tree. Returns whether there was one.
    fn end_session(&mut self, now: Instant, leaf: u32) -> bool {
        let Some(session) = self.sessions.remove(leaf) else { return false };
        self.record_ended_session(now, &session);
        self.release_answered_handshakes(session.ticket.subscriber);
        true
    }

    /// Every eviction freezes, so a later removal of its viewer needs no record of the leaf (P3).
    fn evict_leaves(&mut self, leaves: impl IntoIterator<Item = u32>) {
        for leaf in leaves {
            self.tree.remove(leaf);
            self.has_eviction = true;
        }
    }

    pub(super) fn send_message(&mut self, now: Instant, leaf: u32, message: &PublisherMessage) {
        if let Some((route, signal)) = self.seal_message(now, leaf, message) {
            self.output.push_encoded_signal(route, signal);
        }
    }

    /// Sends `message` on the session's route and along the stream. A viewer does not notice a failover above its own
    /// relay, so silence on the route alone does not show that it has exited.
    pub(super) fn send_liveness_check(&mut self, now: Instant, leaf: u32, message: &PublisherMessage) {
        self.send_message(now, leaf, message);
        if self.leaf_signals.len() == MAX_LEAF_SIGNAL_COUNT {
            self.output.counters.increment("signal_queue_full");
        } else if let Some((_, signal)) = self.seal_message(now, leaf, message) {
            self.leaf_signals.push_back((leaf, signal));
        }
    }

    /// Returns the route of the session `leaf`, and the encoded signal with `message`.
    fn seal_message(&mut self, now: Instant, leaf: u32, message: &PublisherMessage) -> Option<(Route, Bytes)> {
        let timestamp_ms = self.get_timestamp_ms(now);
        let session = self.sessions.get_mut(leaf)?;
        let sealed = session.channel.seal(timestamp_ms, message, &self.auditor);
        Some((session.route.clone(), codec::encode(&PublisherSignal::Session(&sealed)).into()))
    }
}

pub(super) fn collect_leaves<'a>(sessions: impl Iterator<Item = &'a Session>) -> Vec<u32> {
    sessions.map(|session| session.leaf).collect()
}
