//! What a party does about its relays: their links and messages, and the path that it sends on.

use std::time::Duration;

use blindrelay_e2ee::{BundleError, PathProposal};
use blindrelay_proto::{Instant, Now, Reachable, Route};
use blindrelay_session::message::{Message, Presence, get_home_steering};
use blindrelay_session::{Candidate, FailoverReason, ZoneId};
use blindrelay_transport::{Event, LinkId, LinkStatus};

use super::listener::request_bridge;
use super::paths::{get_answer_deadline, record_path_change};
use super::sender::MAX_STANDBY_QUEUE_DELAY;
use super::{CallEnd, CallEvent, CallNode, Phase, Role};
use crate::relay_connection::ConnectionEvent;
use crate::relay_subset::RANKED_LINK_COUNT;

/// A node whose timer is this late was suspended.
const SUSPENSION_DURATION: Duration = Duration::from_secs(3);
/// Relays answer pings well within this time, so a party that hears none of them is cut off or suspended.
const OUTAGE_TIMEOUT: Duration = Duration::from_millis(700);
/// A reporter's route through one relay has the source's link and its own.
const DIRECT_ROUTE_LENGTH: usize = 2;

impl CallNode {
    pub(super) fn process_events(&mut self, now: Now) {
        while let Some(event) = self.connection.poll_event(now) {
            match event {
                _ if self.phase == Phase::Ended => {}
                ConnectionEvent::Activated(link) => self.add_link(now, link),
                ConnectionEvent::Released(link) => self.paths.remove_link(link),
                ConnectionEvent::Message(link, message) => self.handle_message(now, link, message),
                ConnectionEvent::Bundle(link, bytes) => {
                    // The session counts a bad bundle. An honest relay can deliver one that is stale or of another session.
                    let result = self.session.handle_bundle(now, bytes);
                    if let Some(path) = self.paths.get_mut(link) {
                        (path.last_arrival, path.has_delivered_bundle) = (now.instant, true);
                        if matches!(result, Err(BundleError::BadSignature | BundleError::Malformed)) {
                            path.record_invalid_bundle(now.instant);
                        }
                    }
                }
                ConnectionEvent::ManifestChanged => self.handle_manifest_change(now),
                ConnectionEvent::Refused(error) => self.abort(CallEnd::Refused(error)),
                ConnectionEvent::Foreign(Event::Datagram { link, payload }) => self.handle_probe(now, link, &payload),
                ConnectionEvent::Foreign(_) => {}
            }
            self.process_session_output(now);
        }
    }

    fn add_link(&mut self, now: Now, link: LinkId) {
        let Some(contact) = self.connection.selector.get_contact(link) else { return };
        if matches!(self.role, Role::Listener) {
            return self.paths.add_link(link, contact.key, Presence::Absent);
        }
        // A source expects the reporter, so that its first signal travels with the link's hello.
        self.paths.add_link(link, contact.key, Presence::Direct);
        let has_failed = |link| self.connection.has_failed(now.instant, link);
        // Links come up in any order, and a move costs nothing before there is media.
        let get_rank = |link| self.connection.selector.get_rank(link);
        let is_outranked = |current_link| !self.session.has_call() && get_rank(link) < get_rank(current_link);
        if self.paths.get_current().is_none_or(|path| has_failed(path.link) || is_outranked(path.link)) {
            self.select_path(now, link);
        }
    }

    /// A source ends its call when the manifest revokes the reporter.
    fn handle_manifest_change(&mut self, now: Now) {
        if let Role::Caller(caller) = &self.role
            && let Err(error) = self.connection.trust.verify(&caller.pass, now.wall)
        {
            return self.abort(CallEnd::Refused(error));
        }
        self.leave_fork();
        self.select_relays();
    }

    /// Takes the relays that the budget permits as the only candidates.
    pub(super) fn select_relays(&mut self) {
        if self.phase == Phase::Ended {
            return;
        }
        let (line, connection) = (self.connection.stream(), &mut self.connection);
        self.relay_budget.select_relays(&connection.trust, &self.bootstrap, &line, connection.first_zone.as_deref());
        let steering = get_home_steering(&line);
        let has_manifest = connection.trust.manifest().is_some();
        connection.selector.set_candidates(self.relay_budget.list_relays().iter().flat_map(|relay| {
            let zone = has_manifest.then(|| ZoneId::new(&relay.zone));
            relay.list_contacts().map(move |contact| Candidate { contact, steering, zone })
        }));
    }

    /// Makes a reporter whose file is a fork apply its relays' manifest, by which sources rank the relays.
    /// Returns whether the manifest has changed.
    fn leave_fork(&mut self) -> bool {
        let trust = &mut self.connection.trust;
        let relay_count = trust.manifest().map_or(0, |manifest| manifest.relays.len());
        let hash = self.paths.find_common_manifest(relay_count.min(RANKED_LINK_COUNT));
        matches!(self.role, Role::Listener) && hash.is_some_and(|hash| trust.select_fork(hash))
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) {
        let is_current = self.paths.get_current().is_some_and(|path| path.link == link);
        let Some(path) = self.paths.get_mut(link) else { return };
        if matches!(message, Message::Request { .. } | Message::Reply { .. }) {
            path.last_arrival = now.instant;
        }
        match (&self.role, message) {
            (_, Message::Welcome { manifest }) => {
                path.manifest = Some(manifest.hash());
                if self.leave_fork() {
                    self.handle_manifest_change(now);
                }
                self.connection.report_progress(now.instant, link);
                self.update_state(now.instant);
            }
            (Role::Listener, Message::Request { mut route, payload }) if route.0.len() < Route::MAX_LENGTH => {
                route.0.push(link.0);
                self.session.handle_signal(now, route, &payload);
            }
            (Role::Caller(_), Message::Reply { payload, .. }) => {
                self.session.handle_signal(now, path.route.clone(), &payload);
            }
            (Role::Caller(_), Message::Presence(presence)) => {
                path.has_scan_failed = presence == Presence::NotFound;
                let presence = if path.has_scan_failed { Presence::Absent } else { presence };
                let has_new_route = presence != path.presence && presence != Presence::Absent;
                let ends_transit = std::mem::replace(&mut path.presence, presence) == Presence::Transit;
                if has_new_route && is_current {
                    // The relay is about to replace the transit's bridge, which discards the frames on their way.
                    if ends_transit && std::mem::take(&mut path.is_bridged) {
                        self.sender.plan_move(now.instant);
                    }
                    self.select_path(now, link);
                } else if has_new_route {
                    path.answer_deadline = now.instant;
                }
            }
            (_, Message::Bridged) => path.is_bridged = true,
            (role, Message::Unbridged) => {
                // The relay changes the far end of its transit, and has discarded the frames on their way.
                if std::mem::take(&mut path.is_bridged) && is_current && path.presence == Presence::Transit {
                    self.sender.plan_move(now.instant);
                }
                if matches!(role, Role::Listener) {
                    path.presence = Presence::Absent;
                } else if is_current && now.instant < path.answer_deadline && self.session.has_call() {
                    // The latest proposal is void. Its deadline stays, or a relay could hold the call with this message.
                    self.session.propose_path(now, path.route.clone(), path.create_proposal(true));
                }
            }
            (_, Message::CallStatus { peer_rate, added_interval_ms, refuses_video }) if is_current => {
                let added_interval = Duration::from_millis(added_interval_ms.into());
                self.sender.handle_status(peer_rate, added_interval, &mut self.connection);
                self.sender.is_video_refused = refuses_video;
            }
            (_, Message::KeyframeRequest) if is_current => self.sender.keyframe_requests_mut().record_request(),
            (_, Message::CallStatus { .. } | Message::KeyframeRequest) => {}
            _ => self.connection.endpoint.counters_mut().increment("unexpected_message"),
        }
    }

    /// Sends on the path at `link`, and asks the peer to follow.
    pub(super) fn select_path(&mut self, now: Now, link: LinkId) {
        self.paths.select_link(now.instant, link, &self.session, &mut self.connection);
        if let Some(path) = self.paths.get_current() {
            self.session.propose_path(now, path.route.clone(), path.create_proposal(true));
            // A peer that is idle would not be heard on the new path in time.
            self.session.send_challenge(now);
        }
    }

    pub(super) fn handle_proposal(&mut self, now: Now, route: Route, proposal: PathProposal) {
        let Some(link) = route.0.last().copied().map(LinkId) else { return };
        if !proposal.is_selected && self.paths.duplicates_current(link) {
            return;
        }
        let is_current = self.paths.get_current().is_some_and(|path| path.link == link);
        let Some(path) = self.paths.get_mut(link) else { return };
        if matches!(self.role, Role::Listener) {
            if proposal.relay.is_some_and(|relay| relay != path.relay) {
                return self.connection.endpoint.counters_mut().increment("call_proposal_redirected");
            }
            // The relay is about to replace a transit's bridge. The link stays, so nothing else repeats the frames on their way.
            let has_transit = path.route.0.len() > DIRECT_ROUTE_LENGTH;
            if is_current && has_transit && path.is_bridged && path.route != route {
                self.sender.plan_move(now.instant);
            }
            request_bridge(path, route.clone(), &mut self.connection);
        }
        if proposal.is_selected {
            self.paths.record_move(now.instant, link, &self.connection);
            self.paths.select_link(now.instant, link, &self.session, &mut self.connection);
            self.session.set_route(route);
        }
    }

    pub(super) fn update_link_count(&mut self, now: Instant) {
        let min_count = match &self.role {
            Role::Caller(caller) => caller.get_link_count(now),
            Role::Listener => RANKED_LINK_COUNT,
        };
        self.paths.update_link_count(now, min_count, &mut self.connection);
    }

    pub(super) fn probe_standby(&mut self, now: Instant) {
        let shortfall = self.sender.get_shortfall();
        let standby = shortfall.and_then(|_| self.paths.find_standby(now, &self.connection));
        self.paths.standby_probe.advance(now, shortfall, standby, &mut self.connection.endpoint);
        // Earlier faults can leave the parties with different standbys. The first ones may still await their bridge.
        if !self.sender.is_starting(now) && self.paths.standby_probe.poll_search(now) {
            self.paths.start_search(now);
        }
    }

    /// Moves to the path at `link` with all media, if `payload` shows that it carries them.
    fn handle_probe(&mut self, now: Now, link: LinkId, payload: &[u8]) {
        if !self.paths.standby_probe.handle_datagram(now.instant, link, payload, &mut self.connection.endpoint) {
            return;
        }
        // A queue that many links share spreads no train. Any other estimate of an idle link is older than the train.
        let is_current = self.paths.get_current().is_some_and(|path| path.link == link);
        let has_queue = |status: LinkStatus| status.queue_delay > MAX_STANDBY_QUEUE_DELAY;
        if self.connection.endpoint.get_status(link).is_some_and(has_queue)
            || (is_current && self.sender.is_too_narrow(link, &self.connection))
        {
            return;
        }
        if !is_current {
            // A relay that withholds or alters media can still forward a train.
            if self.paths.get_mut(link).is_some_and(|path| path.is_suspect(now.instant)) {
                return;
            }
            record_path_change(FailoverReason::MissingLayer, &mut self.connection);
            self.select_path(now, link);
        }
        self.sender.set_proven_link(now.instant, link, &self.session);
        self.events.push_back(CallEvent::KeyframeRequested);
    }

    /// Returns whether the current relay is draining, still bridges the call, and the source's proposal is not overdue.
    /// A reporter stays until then. Both parties learn of a drain at once, and each would follow the other's proposal.
    fn is_proposal_expected(&self, now: Instant) -> bool {
        let Some(path) = self.paths.get_current().filter(|path| path.is_bridged) else { return false };
        let Some(drain_time) = self.connection.selector.get_drain_time(path.link) else { return false };
        now < get_answer_deadline(drain_time, path.link, &self.session, &self.connection)
            && Some(now) < self.paths.get_failure_time(&self.session, &self.connection)
    }

    /// Leaves a failed path, and directs the media to the current one.
    pub(super) fn advance_paths(&mut self, now: Now) {
        let is_source = matches!(self.role, Role::Caller(_));
        self.sender.record_drain(now.instant, &self.connection);
        if (is_source || (self.session.has_call() && !self.is_proposal_expected(now.instant)))
            && let Some(link) = self.paths.find_replacement(now.instant, is_source, &self.session, &mut self.connection)
        {
            self.paths.record_move(now.instant, link, &self.connection);
            self.select_path(now, link);
        } else if self.paths.get_current().is_some_and(|path| path.has_invalid_data(now.instant))
            && let Some(link) = self.paths.find_standby(now.instant, &self.connection)
        {
            record_path_change(FailoverReason::InvalidData, &mut self.connection);
            self.select_path(now, link);
        } else if let Some(link) = self.paths.find_unsuspected(now.instant, self.last_frame, &self.connection) {
            record_path_change(FailoverReason::WithheldFrames, &mut self.connection);
            self.select_path(now, link);
        } else if self.session.has_call()
            && let Some(link) = self.paths.find_zone_path(now.instant, is_source, &self.connection)
        {
            record_path_change(FailoverReason::Preference, &mut self.connection);
            self.select_path(now, link);
        }
        if let Role::Caller(caller) = &mut self.role {
            caller.advance(now, &mut self.paths, &mut self.session, &mut self.connection);
        }
        if !self.session.has_call() {
            return;
        }
        let is_suspended = self.update_media_suspension(now.instant);
        self.paths.ping_standbys(now.instant, self.sender.get_added_ping_delay(), &mut self.connection);
        let link = self.paths.get_current().filter(|path| path.is_bridged).map(|path| path.link);
        // The relay holds the bundles that precede its bridge only briefly, so the first ones of a session wait for it.
        // So do those after a drain, whose replay must start anew with each bridge.
        let can_send_early = self.sender.has_had_link() && !self.sender.is_move_planned(now.instant);
        let early_link = self.paths.get_current().filter(|_| can_send_early).map(|path| path.link);
        let media_link = link.or(early_link).filter(|_| !is_suspended);
        self.sender.set_link(now.instant, media_link, self.last_frame, &self.session, &mut self.connection);
        if let Some(address) = self.connection.get_address(link).filter(|address| self.relay != Some(*address)) {
            self.relay = Some(address);
            self.session.record_path_change();
            tracing::info!(relay = %address, "the call's relay changed");
            self.events.push_back(CallEvent::RelayChanged { address });
        }
    }

    /// Reports to the session the time in which no relay was heard. It precedes the processing of any signal.
    pub(super) fn detect_outage(&mut self, now: Instant) {
        if now >= self.last_packet + OUTAGE_TIMEOUT {
            self.session.record_outage(self.last_packet, now);
            self.last_outage = Some(now);
        }
        let statuses = self.paths.iter().filter_map(|path| self.connection.endpoint.get_status(path.link));
        self.last_packet = statuses.map(|status| status.last_received).fold(self.last_packet, Instant::max);
    }

    /// After a suspension, both ends of each link hold seconds of backlog and take the pause for congestion. A new link to
    /// the same relay is faster.
    pub(super) fn replace_suspended_links(&mut self, now: Instant) {
        if now >= self.next_check + SUSPENSION_DURATION {
            for link in Vec::from_iter(self.connection.selector.active_links()) {
                self.connection.reject(now, link, FailoverReason::Preference);
            }
        }
    }
}
