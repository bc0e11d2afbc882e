//! A client's links to relays: selection, the hello, refusals and manifests.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Contact, Entropy, Identity, Instant, Node, Now, StreamId, Trust, TrustError};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Message, Refusal, get_home_steering};
use blindrelay_session::{Candidate, FailoverReason, RelaySelector, SelectorEvent, SelectorPolicy};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkId, MediaProfile};
use bytes::Bytes;

/// One relay may lie, so a client gives up only when this many in a row, or all that it knows, distrust it.
const REFUSAL_QUORUM: usize = 3;
/// Publishers and call parties choose among this many of a stream's best-ranked relays.
const RANKED_CANDIDATE_COUNT: usize = 16;

/// Publishers and call parties keep links to the two best relays that they reach, so failover needs no handshake.
pub const RANKED_POLICY: SelectorPolicy =
    SelectorPolicy { link_count: 2, race_count: 1, prefers_earlier: true, stall_timeout: None };

/// Who the client is, and for which stream.
pub struct Membership {
    pub stream: StreamId,
    pub admission: Admission,
    pub identity: Identity,
    pub profile: MediaProfile,
}

pub enum ConnectionEvent {
    /// The hello is on its way, and more messages may follow it.
    Activated(LinkId),
    Released(LinkId),
    Message(LinkId, Message),
    Bundle(LinkId, Bytes),
    ManifestChanged,
    /// The relays do not accept the client's admission.
    Refused(TrustError),
    /// An event of another link on the same endpoint.
    Foreign(Event),
}

pub struct RelayConnection {
    pub endpoint: Endpoint,
    pub selector: RelaySelector,
    pub trust: Trust,
    has_merged_trust: bool,
    membership: Membership,
    refusing_relays: BTreeSet<SocketAddr>,
}

impl RelayConnection {
    /// Returns a connection without candidates.
    pub fn new(membership: Membership, trust: Trust, policy: SelectorPolicy, entropy: Entropy) -> Self {
        let endpoint = Endpoint::new(EndpointConfig::default(), entropy);
        Self {
            endpoint,
            selector: RelaySelector::new(policy, []),
            trust,
            has_merged_trust: false,
            membership,
            refusing_relays: BTreeSet::new(),
        }
    }

    /// Adopts manifests that were learned elsewhere. A change is reported as if a relay had sent them.
    pub fn merge_trust(&mut self, trust: &Trust) {
        self.has_merged_trust |= self.trust.merge(trust);
    }

    pub fn stream(&self) -> StreamId {
        self.membership.stream
    }

    /// Takes the stream's best-ranked relays as candidates, or `bootstrap` without a manifest.
    pub fn select_ranked_relays(&mut self, bootstrap: &[Contact]) {
        let stream = self.stream();
        let contacts = match self.trust.manifest() {
            Some(manifest) => {
                manifest.rank_relays(&stream).iter().map(|relay| relay.contact).take(RANKED_CANDIDATE_COUNT).collect()
            }
            None => bootstrap.to_vec(),
        };
        self.selector.set_candidates(
            contacts.into_iter().map(|contact| Candidate { contact, steering: get_home_steering(&stream) }),
        );
    }

    pub fn get_address(&self, link: Option<LinkId>) -> Option<SocketAddr> {
        self.endpoint.get_status(link?).map(|status| status.address)
    }

    pub fn get_healthy_links(&self, now: Instant) -> Vec<LinkId> {
        self.selector.get_healthy_links(now, &self.endpoint)
    }

    /// Records that `link` has delivered what the client needs from it.
    pub fn report_progress(&mut self, now: Instant, link: LinkId) {
        self.selector.report_progress(now, link);
    }

    /// Closes `link` at once and avoids its relay for a while.
    pub fn reject(&mut self, now: Instant, link: LinkId, reason: FailoverReason) {
        self.endpoint.counters_mut().increment(reason);
        self.selector.reject(now, link, &mut self.endpoint);
    }

    pub fn advance_selector(&mut self, now: Instant) {
        self.selector.advance(now, &mut self.endpoint);
    }

    pub fn close(&mut self) {
        self.selector.close(&mut self.endpoint);
        self.endpoint.close_all();
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.endpoint.poll_timeout(), self.selector.poll_timeout()])
    }

    pub fn poll_event(&mut self, now: Now) -> Option<ConnectionEvent> {
        if std::mem::take(&mut self.has_merged_trust) {
            return Some(ConnectionEvent::ManifestChanged);
        }
        loop {
            match self.selector.poll_event() {
                Some(SelectorEvent::Activated(link)) => {
                    let Membership { stream, admission, identity, profile } = &self.membership;
                    self.endpoint.set_media_profile(link, *profile);
                    self.endpoint.send_hello(link, *stream, &self.trust, admission.clone(), identity);
                    return Some(ConnectionEvent::Activated(link));
                }
                Some(SelectorEvent::Released(link)) => return Some(ConnectionEvent::Released(link)),
                None => {}
            }
            let connection_event = match self.endpoint.poll_event()? {
                event if !self.selector.links().any(|link| link == event.link()) => {
                    Some(ConnectionEvent::Foreign(event))
                }
                Event::Message { link, flow: Flow::Media, payload } => Some(ConnectionEvent::Bundle(link, payload)),
                Event::Message { link, payload, .. } => {
                    self.endpoint.decode_message(&payload).and_then(|message| self.handle_message(now, link, message))
                }
                event => {
                    self.selector.handle_event(now.instant, &event);
                    None
                }
            };
            if connection_event.is_some() {
                return connection_event;
            }
        }
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) -> Option<ConnectionEvent> {
        match message {
            Message::Manifest(manifest) => {
                let is_newer = self.trust.update_manifest(manifest, now.wall);
                is_newer
                    .inspect_err(|_| self.endpoint.counters_mut().increment("invalid_manifest"))
                    .ok()?
                    .then_some(ConnectionEvent::ManifestChanged)
            }
            Message::Refusal(refusal) => {
                let address = self.get_address(Some(link));
                self.selector.handle_refusal(now.instant, link, refusal, &mut self.endpoint);
                let Refusal::Untrusted(error) = refusal else { return None };
                self.refusing_relays.extend(address);
                let is_final = self.refusing_relays.len() >= REFUSAL_QUORUM.min(self.selector.get_candidate_count());
                (is_final && self.get_healthy_links(now.instant).is_empty()).then_some(ConnectionEvent::Refused(error))
            }
            Message::Welcome { manifest } => {
                self.refusing_relays.clear();
                // Relays accept only small messages from viewers.
                if self.membership.profile != MediaProfile::Viewer {
                    self.endpoint.send_missing_manifests(link, &self.trust, manifest);
                }
                Some(ConnectionEvent::Message(link, message))
            }
            _ => Some(ConnectionEvent::Message(link, message)),
        }
    }
}
