//! A publisher's client of the roster.

use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Entropy, Incarnation, Instant, Manifest, Now, Serial, Signed, Signer, StreamId, SubscriberId, Trust, TrustError,
    VerifyingKey,
};
use blindrelay_transport::{Endpoint, Event};

use crate::links::{LinkEvent, NodeLinks};
use crate::message::{Refusal, Reply, Request};
use crate::protocol::registration::{Registration, RegistrationState};
use crate::protocol::view::{ViewEvent, ViewTracker};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// What a [`RosterWatcher`] reports. `Revocations` and `ViewTime` come only after `Registered`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatcherEvent {
    /// A majority has stored this incarnation, which exceeds every one that was registered before.
    Registered(Incarnation),
    /// Revoked serials, to be merged by maximum. Each node reports its own, so most arrive several times.
    Revocations(Vec<(SubscriberId, Serial)>),
    /// Earlier events have reported every removal that was confirmed before this instant.
    ViewTime(Instant),
    /// Another publisher has registered a higher incarnation. This is the last event.
    Superseded,
    /// The roster refuses the credential or the registration. This is the last event.
    Refused(Refusal),
}

/// Registers an incarnation and follows the removals of one channel, over links of its owner's [`Endpoint`].
pub struct RosterWatcher {
    links: NodeLinks,
    view: ViewTracker,
    registration: Registration,
    reported_state: RegistrationState,
    next_probe: Instant,
    is_closed: bool,
}

impl RosterWatcher {
    /// Returns a watcher of `channel`, on which `signer` may publish. `trust` must have a manifest.
    pub fn new(
        trust: Trust,
        signer: Signer,
        channel: StreamId,
        incarnation_signing_key: VerifyingKey,
        mut entropy: Entropy,
    ) -> Self {
        let links = NodeLinks::for_client(trust, &signer);
        let (membership, node_count) = (links.membership().hash, links.get_node_count());
        Self {
            links,
            view: ViewTracker::new(node_count, entropy.generate_u64()),
            registration: Registration::new(signer, channel, incarnation_signing_key, membership, node_count),
            reported_state: RegistrationState::Pending,
            next_probe: Instant::ZERO,
            is_closed: false,
        }
    }

    /// Returns the newest manifest, which may have come from a roster node.
    pub fn trust(&self) -> &Trust {
        self.links.trust()
    }

    /// Adopts `manifest` if it is newer, and passes it on to the roster.
    pub fn update_manifest(
        &mut self,
        now: Now,
        endpoint: &mut Endpoint,
        manifest: Signed<Manifest>,
    ) -> Result<(), TrustError> {
        if !self.is_closed && self.links.update_manifest(now, endpoint, manifest)? {
            self.view.reset_sources(self.links.get_node_count());
            self.registration.set_membership(self.links.membership().hash, self.links.get_node_count());
        }
        Ok(())
    }

    /// Processes `event` if it concerns one of the watcher's links, and returns whether it did.
    pub fn handle_event(&mut self, now: Now, endpoint: &mut Endpoint, event: &Event) -> bool {
        let Some(slot) = self.links.find_slot(event.link()) else { return false };
        match self.links.handle_event(now.instant, endpoint, slot, event) {
            Some(LinkEvent::Reply { slot, reply: Reply::Serving, .. }) => {
                self.view.handle_connection(slot);
                self.registration.handle_connection(slot);
                self.next_probe = now.instant;
            }
            Some(LinkEvent::Reply { slot, reply: Reply::Probe(reply), is_datagram }) => {
                self.registration.handle_incarnation(slot, reply.incarnation);
                self.view.handle_page(slot, reply.page, !is_datagram);
            }
            Some(LinkEvent::Reply { slot, reply: Reply::Acknowledgement { tag, result }, .. }) => {
                self.registration.handle_acknowledgement(slot, tag, result);
            }
            Some(LinkEvent::Refused(error)) => {
                self.registration.finish(RegistrationState::Refused(Refusal::Untrusted(error)));
            }
            // The links count an invalid manifest.
            Some(LinkEvent::Manifest(manifest)) => self.update_manifest(now, endpoint, *manifest).unwrap_or_default(),
            Some(LinkEvent::Connected(_) | LinkEvent::Reply { .. }) | None => {}
        }
        if matches!(self.registration.state(), RegistrationState::Superseded | RegistrationState::Refused(_)) {
            self.close(endpoint);
        }
        true
    }

    /// Sends what is due. Call it after the events of a turn, and before the endpoint's own `advance`.
    pub fn advance(&mut self, now: Now, endpoint: &mut Endpoint) {
        if self.is_closed {
            return;
        }
        self.links.advance(now.instant, endpoint);
        if self.next_probe <= now.instant {
            self.next_probe = now.instant + PROBE_INTERVAL;
            self.view.start_probe(now.instant);
            for slot in 0..self.links.get_node_count() {
                self.links.send_datagram(endpoint, slot, &Request::Probe(self.view.create_request(slot)));
            }
        }
        while let Some((slot, request)) = self.registration.poll_request() {
            self.links.send_request(endpoint, slot, &request);
        }
        while let Some((slot, request)) = self.view.poll_fetch(now.instant) {
            self.links.send_request(endpoint, slot, &Request::Probe(request));
        }
    }

    /// Closes the watcher's links and stops probing.
    pub fn close(&mut self, endpoint: &mut Endpoint) {
        self.is_closed = true;
        self.links.close(endpoint);
    }

    /// Returns when [`advance`](Self::advance) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.links.poll_timeout(), (!self.is_closed).then_some(self.next_probe)])
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<WatcherEvent> {
        let state = self.registration.state();
        let has_changed = std::mem::replace(&mut self.reported_state, state) != state;
        match state {
            RegistrationState::Registered(incarnation) if has_changed => Some(WatcherEvent::Registered(incarnation)),
            RegistrationState::Superseded if has_changed => Some(WatcherEvent::Superseded),
            RegistrationState::Refused(refusal) if has_changed => Some(WatcherEvent::Refused(refusal)),
            RegistrationState::Registered(_) => self.view.poll_event().map(|event| match event {
                ViewEvent::Revocations(revocations) => WatcherEvent::Revocations(revocations),
                ViewEvent::ViewTime(view_time) => WatcherEvent::ViewTime(view_time),
            }),
            _ => None,
        }
    }
}
