//! A publisher's client of the roster.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::distribution::{Applicant, ClaimKey, Clearance};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::VIEW_LEASE;
use blindrelay_proto::{
    Entropy, Incarnation, Instant, Manifest, ManifestHash, Now, Serial, Signed, Signer, StreamId, SubscriberId, Trust,
    TrustError, UnixTime, VerifyingKey,
};
use blindrelay_transport::{Endpoint, Event};

use crate::links::{Change, LinkEvent, NodeLinks, send_message};
use crate::message::{
    Cursor, FeedRequest, Heartbeat, ProbeReply, ProbeRequest, Receipt, Refusal, Reply, Request, Revocation,
};
use crate::protocol::receipts::ReceiptLog;
use crate::protocol::registration::{Registration, RegistrationState, Takeover};
use crate::protocol::view::{ViewEvent, ViewTracker};

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A probe that is this late shows that the process was suspended, so the replies in its socket are outdated.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(300);
/// The most lookups in a probe datagram, which repeats those that a reliable request carries. Each takes 3 bytes.
pub(crate) const DATAGRAM_LOOKUP_COUNT: usize = 32;

/// What a [`RosterWatcher`] reports. `Revocations`, `ViewTime` and `LookupsCompleted` come only after `Registered`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatcherEvent {
    /// A roster node sent this manifest, which is not verified yet. The node does not count for the view time until the
    /// owner has applied the manifest's revocations and called [`RosterWatcher::set_trust`].
    Manifest(Box<Signed<Manifest>>),
    /// A majority has stored this incarnation, which exceeds every one that was registered before.
    Registered(Incarnation),
    /// Revoked serials of any age, to be merged by maximum. Each node reports its own, so most arrive several times.
    Revocations(Vec<(SubscriberId, Serial)>),
    /// Earlier events have reported every removal that was confirmed before this instant, for each subscriber whom
    /// [`RosterWatcher::check_applicant`] has cleared.
    ViewTime(Instant),
    /// [`RosterWatcher::check_applicant`] now clears some applicants that were pending.
    LookupsCompleted,
    /// Another publisher has registered a higher incarnation. This is the last event.
    Superseded,
    /// Relays follow this higher incarnation, whose record the roster has lost. This is the last event. The owner needs
    /// new keys and a new watcher, and passes the value to its [`RosterWatcher::handle_announcement`].
    Outranked(Incarnation),
    /// The roster refuses the credential or the registration. This is the last event.
    Refused(Refusal),
}

impl From<ViewEvent> for WatcherEvent {
    fn from(event: ViewEvent) -> Self {
        match event {
            ViewEvent::Revocations(revocations) => Self::Revocations(revocations),
            ViewEvent::ViewTime(view_time) => Self::ViewTime(view_time),
            ViewEvent::LookupsCompleted => Self::LookupsCompleted,
        }
    }
}

/// Registers an incarnation and follows the removals of one channel, over links of its owner's [`Endpoint`].
pub struct RosterWatcher {
    links: NodeLinks,
    credential_expiry: UnixTime,
    view: ViewTracker,
    receipts: ReceiptLog,
    /// The revocations of an earlier watcher that the owner has not taken yet.
    inherited_revocations: Vec<Revocation>,
    registration: Registration,
    reported_state: RegistrationState,
    manifests: VecDeque<Signed<Manifest>>,
    input_time: Option<Instant>,
    next_probe: Instant,
    /// When the process last continued after a suspension.
    resume_time: Instant,
    /// When the watcher last ran with a pending registration.
    pending_time: Instant,
    can_send: bool,
    /// Whether the latest probes asked for a feed.
    has_requested_feeds: bool,
    is_closed: bool,
}

impl RosterWatcher {
    /// Returns a watcher of `channel`, on which `signer` may publish. `trust` must have a manifest.
    ///
    /// It connects at once, and registers after [`start_registration`](Self::start_registration).
    pub fn new(
        trust: Trust,
        signer: Signer,
        channel: StreamId,
        incarnation_signing_key: VerifyingKey,
        mut entropy: Entropy,
    ) -> Self {
        let links = NodeLinks::for_client(trust, &signer, true);
        let membership = links.membership().hash;
        let node_count = links.get_node_count();
        let mut receipts = ReceiptLog::default();
        receipts.set_nodes(links.list_signing_keys());
        Self {
            links,
            receipts,
            inherited_revocations: Vec::new(),
            credential_expiry: signer.credential.get_unverified().expiry,
            view: ViewTracker::new(node_count, entropy.generate_u64()),
            registration: Registration::new(signer, channel, incarnation_signing_key, membership, node_count),
            reported_state: RegistrationState::Pending,
            manifests: VecDeque::new(),
            input_time: None,
            next_probe: Instant::ZERO,
            resume_time: Instant::ZERO,
            pending_time: Instant::ZERO,
            can_send: true,
            has_requested_feeds: false,
            is_closed: false,
        }
    }

    /// Makes a new watcher report and restore the revocations that the `previous` one of its channel has received.
    pub fn inherit_receipts(&mut self, previous: &mut Self) {
        self.receipts = std::mem::take(&mut previous.receipts);
        self.inherited_revocations = self.receipts.list_revocations();
        for watcher in [self, previous] {
            watcher.receipts.set_nodes(watcher.links.list_signing_keys());
        }
    }

    /// Lets the watcher register its incarnation, which ends the channel's current publisher. Repeated calls are free.
    pub fn start_registration(&mut self, now: Now, takeover: Takeover) {
        self.registration.start(now, takeover);
    }

    /// Lets the watcher reserve a number before [`start_registration`](Self::start_registration), if `takeover` waits for
    /// no other publisher. That ends no publisher, and saves a round trip. Repeated calls are free.
    pub fn prepare_registration(&mut self, now: Now, takeover: Takeover) {
        self.registration.start_early_write(now, takeover);
    }

    /// Keeps a pending registration from completing until the next [`start_registration`](Self::start_registration).
    pub fn suspend_registration(&mut self) {
        self.registration.suspend_takeover();
    }

    /// Returns whether the registration waits for no other publisher.
    pub fn is_takeover_immediate(&self) -> bool {
        self.registration.is_immediate()
    }

    /// Returns the number of the highest incarnation that a node has reported of another publisher.
    pub fn get_highest_foreign_number(&self) -> Option<u64> {
        self.registration.get_highest_foreign_number()
    }

    /// States whether the publisher sends test data, which never replaces a publisher of media that has not ended.
    pub fn set_test_data(&mut self, is_test_data: bool) {
        self.registration.is_test_data = is_test_data;
    }

    /// Returns whether test data, or a registration with [`Takeover::AfterEnd`], waits for a publisher of media to end.
    pub fn is_yielding(&self) -> bool {
        self.registration.is_yielding()
    }

    /// States whether a relay takes the stream and its keys. Otherwise a registered publisher lets a standby take over.
    pub fn set_can_send(&mut self, can_send: bool) {
        self.can_send = can_send;
    }

    /// Reports a relay's verified announcement of `incarnation`. A pending registration will exceed it. A lower
    /// registered one ends with [`WatcherEvent::Superseded`] or [`WatcherEvent::Outranked`].
    pub fn handle_announcement(&mut self, now: Now, incarnation: Incarnation) {
        self.registration.handle_announcement(now, incarnation);
    }

    /// Returns the manifest that the roster applies, as far as is known. If the owner has it as a fork, it must
    /// [select](Trust::select_fork) it and call [`set_trust`](Self::set_trust).
    pub fn get_roster_manifest(&self) -> ManifestHash {
        self.links.get_roster_manifest()
    }

    /// Adopts the manifests of `trust`, whose revocations the owner has applied, and passes them on to the roster.
    pub fn set_trust(&mut self, now: Now, endpoint: &mut Endpoint, trust: &Trust) {
        if !self.is_closed && self.links.merge_trust(now.instant, endpoint, trust) >= Change::Address {
            self.receipts.set_nodes(self.links.list_signing_keys());
            self.view.reset_sources(self.links.get_node_count());
            self.registration.set_membership(self.links.membership().hash, self.links.get_node_count());
        }
    }

    /// Returns whether the view times cover `applicant`. The owner must not give it keys while the result is
    /// [`Clearance::Pending`], nor if the reported revocations void its ticket.
    ///
    /// While it is pending, a lookup is under way. Ask again after [`WatcherEvent::LookupsCompleted`].
    pub fn check_applicant(&mut self, applicant: &Applicant) -> Clearance {
        self.view.check_applicant(applicant)
    }

    /// Returns a time at which no successor had registered, and before which the owner has applied every manifest that a
    /// majority had stored. Unlike a view time, it waits for no lookup.
    pub fn get_manifest_view_time(&self) -> Option<Instant> {
        self.view.find_completed_time()
    }

    /// States that other key distributors may serve the channel. Call it before the first check of an applicant.
    pub fn enable_claims(&mut self, key: ClaimKey) {
        self.view.enable_claims(key);
    }

    /// Lets the claims of subscribers lapse for whom `has_session` stays false. Call it in every turn.
    pub fn release_claims(&mut self, now: Instant, has_session: impl Fn(&SubscriberId) -> bool) {
        self.view.release_claims(now, has_session);
    }

    /// Returns whether a majority has answered within the last 2 s, and has left no registration unstored for that long.
    pub fn has_majority(&self, now: Instant) -> bool {
        let time = now - Duration::from_secs(2);
        self.registration.has_majority_since(time) && !self.registration.has_pending_write_since(time)
    }

    /// Records that the publisher was given a frame. Roster nodes report its age to administrators.
    pub fn report_input(&mut self, now: Instant) {
        self.input_time = Some(now);
    }

    /// Processes `event` if it concerns one of the watcher's links, and returns whether it did.
    pub fn handle_event(&mut self, now: Now, endpoint: &mut Endpoint, event: &Event) -> bool {
        let Some(slot) = self.links.find_slot(event.link()) else { return false };
        self.detect_suspension(now.instant);
        match self.links.handle_event(now.instant, endpoint, slot, event) {
            Some(LinkEvent::Reply { slot, reply: Reply::Serving, .. }) => {
                self.view.handle_connection(slot);
                self.receipts.handle_connection(slot);
                self.registration.handle_connection(slot);
                self.next_probe = now.instant;
            }
            Some(LinkEvent::Reply { slot, reply: Reply::Probe(reply), is_datagram }) => {
                self.handle_probe_reply(now, slot, reply, is_datagram);
            }
            Some(LinkEvent::Reply {
                slot,
                reply: Reply::SignedProbe { reply, log_length, signature },
                is_datagram,
            }) => {
                if let Some(page) = &reply.page {
                    let receipt = Receipt { revocations: page.revocations.clone(), signature };
                    self.receipts.insert_receipt(slot, Cursor { boot: page.feed.boot, index: log_length }, receipt);
                }
                self.handle_probe_reply(now, slot, *reply, is_datagram);
            }
            Some(LinkEvent::Reply { slot, reply: Reply::Instances { nonce, instances }, .. }) => {
                self.receipts.handle_instances(slot, nonce, &instances);
                self.send_receipts(endpoint, slot);
            }
            Some(LinkEvent::Reply { slot, reply: Reply::Acknowledgement { tag, result }, .. }) => {
                self.registration.handle_acknowledgement(now, slot, tag, result);
                self.schedule_registration_probe(now.instant);
            }
            Some(LinkEvent::Reply { slot, reply: Reply::Stored { tag, boot, peer_boots }, .. }) => {
                self.registration.handle_stored(now, slot, tag, boot, peer_boots);
                self.schedule_registration_probe(now.instant);
            }
            // The nodes' clocks may be wrong, and the links try again.
            Some(LinkEvent::Refused(TrustError::Expired)) if now.wall < self.credential_expiry => {}
            Some(LinkEvent::Refused(error)) => {
                self.registration.finish(RegistrationState::Refused(Refusal::Untrusted(error)));
            }
            Some(LinkEvent::Manifests(manifests)) => self.manifests.extend(manifests),
            Some(LinkEvent::Connected(_) | LinkEvent::Reply { .. }) | None => {}
        }
        // The registration's read follows the hello without a round trip.
        if let Event::Connected { link } = *event
            && self.links.get_unconfirmed_link(slot) == Some(link)
            && !self.registration.has_taken_over()
        {
            send_message(endpoint, link, &self.create_probe(now.instant, None));
        }
        self.close_if_ended(endpoint);
        true
    }

    fn schedule_registration_probe(&mut self, now: Instant) {
        if self.registration.needs_probe() {
            self.next_probe = now;
        }
    }

    fn close_if_ended(&mut self, endpoint: &mut Endpoint) {
        if self.registration.has_ended() {
            self.close(endpoint);
        }
    }

    fn detect_suspension(&mut self, now: Instant) {
        if now > self.next_probe + MAX_PROBE_DELAY {
            self.resume_time = now;
        }
    }

    fn handle_probe_reply(&mut self, now: Now, slot: usize, reply: ProbeReply, is_datagram: bool) {
        if reply.is_superseded {
            return self.registration.finish(RegistrationState::Superseded);
        }
        if let Some(send_time) = self.view.get_send_time(reply.nonce).filter(|time| *time >= self.resume_time) {
            self.registration.handle_probe_reply(now, slot, send_time, &reply);
        }
        // Key distributors admit whomever the nodes allow, so a node that has lost a removal must let no key be drawn.
        let is_complete =
            self.view.get_send_time(reply.nonce).is_some_and(|time| self.receipts.check_reply(slot, time));
        let is_current = is_complete && self.links.has_manifests(reply.manifest);
        self.view.handle_reply(slot, is_current, reply, !is_datagram);
    }

    fn send_receipts(&mut self, endpoint: &mut Endpoint, slot: usize) {
        if let Some(request) = self.receipts.poll_request(slot) {
            self.links.send_request(endpoint, slot, &request);
        }
    }

    fn create_probe(&self, now: Instant, feed: Option<FeedRequest>) -> Request {
        let is_registered = self.registration.has_taken_over();
        let is_ready = if is_registered {
            self.can_send && now < self.view.view_time().unwrap_or_default().max(self.pending_time) + VIEW_LEASE
        } else {
            self.registration.is_ready(now)
        };
        let heartbeat = self.registration.get_incarnation().map(|incarnation| Heartbeat {
            incarnation: incarnation.into(),
            is_registered,
            view_age: self.view.view_time().map(|time| now - time),
            input_idle: self.input_time.map(|time| now - time),
        });
        let is_test_data = self.registration.is_test_data || (!is_registered && self.registration.waits_for_end());
        Request::Probe(ProbeRequest { nonce: self.view.nonce(), is_ready, is_test_data, heartbeat, feed })
    }

    /// A standby has no feeds, so it queues no revocations while it waits.
    fn requires_feeds(&self) -> bool {
        self.registration.get_incarnation().is_some()
    }

    fn get_probe_time(&self) -> Instant {
        if self.requires_feeds() && !self.has_requested_feeds { Instant::ZERO } else { self.next_probe }
    }

    /// Sends what is due. Call it after the events of a turn, and before the endpoint's own `advance`.
    pub fn advance(&mut self, now: Now, endpoint: &mut Endpoint) {
        if self.registration.state() == RegistrationState::Pending {
            self.pending_time = now.instant;
        }
        if self.is_closed {
            return;
        }
        self.detect_suspension(now.instant);
        self.registration.update_state(now);
        self.links.advance(now.instant, endpoint);
        for slot in 0..self.links.get_node_count() {
            if let Some(link) = self.links.get_unconfirmed_link(slot)
                && let Some(request) = self.registration.poll_early_request(slot)
            {
                send_message(endpoint, link, &request);
            }
        }
        while let Some((slot, request)) = self.registration.poll_request() {
            self.links.send_request(endpoint, slot, &request);
        }
        if self.get_probe_time() <= now.instant {
            self.next_probe = now.instant + PROBE_INTERVAL;
            self.has_requested_feeds = self.requires_feeds();
            self.view.start_probe(now.instant);
            for slot in 0..self.links.get_node_count() {
                let feed = self.requires_feeds().then(|| self.view.create_request(slot, DATAGRAM_LOOKUP_COUNT));
                self.links.send_datagram(endpoint, slot, &self.create_probe(now.instant, feed));
                self.send_receipts(endpoint, slot);
            }
        }
        while let Some((slot, feed)) = self.view.poll_fetch() {
            self.links.send_request(endpoint, slot, &self.create_probe(now.instant, Some(feed)));
        }
        self.close_if_ended(endpoint);
    }

    /// Tells the nodes that the publisher has ended.
    pub fn state_end(&mut self, endpoint: &mut Endpoint) {
        if let Some(incarnation) = self.registration.get_incarnation() {
            self.links.broadcast_request(endpoint, &Request::End { incarnation: incarnation.into() });
            self.registration.discard_media_reports();
        }
    }

    /// Returns whether a majority has recorded the end since [`state_end`](Self::state_end).
    pub fn has_recorded_end(&self) -> bool {
        self.registration.is_without_media()
    }

    /// Does as [`state_end`](Self::state_end), and then as [`close`](Self::close).
    pub fn close_after_end(&mut self, endpoint: &mut Endpoint) {
        self.state_end(endpoint);
        self.close(endpoint);
    }

    /// Closes the watcher's links and stops probing.
    pub fn close(&mut self, endpoint: &mut Endpoint) {
        self.is_closed = true;
        self.links.close(endpoint);
    }

    /// Returns when [`advance`](Self::advance) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        if self.is_closed {
            return None;
        }
        let fetch_time = self.view.find_due_fetch().map(|_| Instant::ZERO);
        find_earliest([self.links.poll_timeout(), Some(self.get_probe_time()), fetch_time])
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<WatcherEvent> {
        if let Some(manifest) = self.manifests.pop_front() {
            return Some(WatcherEvent::Manifest(Box::new(manifest)));
        }
        let state = self.registration.state();
        let has_changed = std::mem::replace(&mut self.reported_state, state) != state;
        match state {
            RegistrationState::Registered(incarnation) if has_changed => Some(WatcherEvent::Registered(incarnation)),
            RegistrationState::Superseded if has_changed => Some(WatcherEvent::Superseded),
            RegistrationState::Outranked(incarnation) if has_changed => Some(WatcherEvent::Outranked(incarnation)),
            RegistrationState::Refused(refusal) if has_changed => Some(WatcherEvent::Refused(refusal)),
            RegistrationState::Registered(_) if !self.inherited_revocations.is_empty() => {
                Some(WatcherEvent::Revocations(std::mem::take(&mut self.inherited_revocations)))
            }
            RegistrationState::Registered(_) => self.view.poll_event().map(Into::into),
            _ => None,
        }
    }
}
