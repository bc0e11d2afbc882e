//! A client's links to relays: selection, the hello, refusals and manifests.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::manifest_fetch::LinkFetcher;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_proto::{Entropy, Identity, Instant, Node, Now, StreamId, Trust, TrustError};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Hello, Message, Refusal, get_home_steering};
use blindrelay_session::viewer_sample::ViewerId;
use blindrelay_session::{Candidate, FailoverReason, LinkRole, RelaySelector, SelectorEvent, SelectorRole};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkId};
use bytes::Bytes;

use crate::relay_subset::select_relay_subset;
use crate::supply_probe::SupplyProbe;

/// A client reports a fault once no relay has served it for this long, which no failover takes.
const FAULT_DELAY: Duration = MAX_RESUME_DURATION.saturating_sub(Duration::from_secs(1));
/// A refusal explains a fault for this long. Refusing relays are asked again sooner.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);
/// Publishers try this many of a stream's best-ranked relays before the others.
const RANKED_CANDIDATE_COUNT: usize = 16;
/// A publisher prefers this many relays of other zones as its standby. It keeps retrying each one that is down.
const STANDBY_CANDIDATE_COUNT: usize = 3;

/// Why no relay serves a client. Relays are not trusted, so the client keeps trying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RelayFault {
    /// No relay answers.
    #[error("no relay answers; the network may be down or may block UDP")]
    Unreachable,
    /// The relays that answer are at their limits, or are shutting down.
    #[error("the relays are full")]
    Full,
    /// The relays refuse an admission that is valid by the client's own clock and manifest.
    #[error("the relays refuse access ({0}); their clock or manifest may differ from this device's")]
    Refused(TrustError),
    /// A relay supports only other versions of the protocol.
    #[error("the relays need another version of this program")]
    Incompatible,
}

/// Who the client is, and for which stream.
pub struct Membership {
    pub stream: StreamId,
    pub admission: Admission,
    pub identity: Identity,
    pub profile: LinkRole,
}

#[allow(clippy::large_enum_variant, reason = "nearly every event is a message, and none is stored")]
pub enum ConnectionEvent {
    /// The hello is on its way, and more messages may follow it.
    Activated(LinkId),
    Released(LinkId),
    Message(LinkId, Message),
    Bundle(LinkId, Bytes),
    ManifestChanged,
    /// A relay has refused the client's admission, and the client's own verification agrees.
    Refused(TrustError),
    /// An event of another link on the same endpoint, or a datagram on an activated link.
    Foreign(Event),
}

pub struct RelayConnection {
    pub endpoint: Endpoint,
    pub selector: RelaySelector,
    pub trust: Trust,
    /// The zone whose best relay ranks first.
    pub first_zone: Option<String>,
    /// A publisher's relays in rank order, each with its addresses, and the index of the best one that it uses.
    ranking: Vec<Vec<Candidate>>,
    leading_index: Option<usize>,
    supply_probe: SupplyProbe,
    has_merged_trust: bool,
    manifest_fetcher: LinkFetcher<LinkId>,
    membership: Membership,
    /// The links on which the relay has accepted the hello.
    welcomed_links: Vec<LinkId>,
    /// The newest packet on such a link, or the start.
    last_served: Option<Instant>,
    viewer_id: Option<ViewerId>,
    last_refusal: Option<(RelayFault, Instant)>,
    /// The newest link, while its greeting may imply further announcements.
    greeted_link: Option<LinkId>,
}

impl RelayConnection {
    /// Returns a connection without candidates.
    pub fn new(membership: Membership, trust: Trust, role: SelectorRole, mut entropy: Entropy) -> Self {
        let viewer_id = (membership.profile == LinkRole::Viewer).then(|| ViewerId::generate(&mut entropy));
        let endpoint = Endpoint::new(EndpointConfig::default(), entropy);
        Self {
            endpoint,
            selector: RelaySelector::new(role, []),
            trust,
            first_zone: None,
            ranking: Vec::new(),
            leading_index: None,
            supply_probe: SupplyProbe::default(),
            has_merged_trust: false,
            manifest_fetcher: LinkFetcher::default(),
            membership,
            welcomed_links: Vec::new(),
            last_served: None,
            last_refusal: None,
            viewer_id,
            greeted_link: None,
        }
    }

    /// Adopts manifests that were learned elsewhere. A change is reported as if a relay had sent them.
    pub fn merge_trust(&mut self, trust: &Trust) {
        self.has_merged_trust |= self.trust.merge(trust);
    }

    pub fn list_link_statuses(&self) -> Vec<blindrelay_transport::LinkStatus> {
        self.selector.active_links().filter_map(|link| self.endpoint.get_status(link)).collect()
    }

    pub fn stream(&self) -> StreamId {
        self.membership.stream
    }

    /// Takes the stream's relays as candidates. The first few cover gateways, address families and a second zone.
    pub fn select_ranked_relays(&mut self) {
        let stream = self.stream();
        let steering = get_home_steering(&stream);
        let Some(manifest) = self.trust.manifest() else { return };
        let mut relays = manifest.rank_relays(&stream);
        let ranking = Vec::from_iter(relays.iter().copied().map(Into::into));
        let subset = select_relay_subset(&ranking, RANKED_CANDIDATE_COUNT, |_| false);
        relays.sort_by_key(|relay| subset.iter().all(|selected| selected.contact != relay.contact));
        // A fault of a whole zone must not hit a publisher's ingest relay and its standby together.
        if self.membership.profile == LinkRole::Backbone
            && let Some(index) = relays.iter().position(|relay| relay.zone != relays[0].zone)
        {
            relays[1..=index].rotate_right(1);
        }
        self.ranking = relays.into_iter().map(|relay| Candidate::from_relay(relay, steering).collect()).collect();
        self.leading_index = None;
        self.selector.set_candidates(self.ranking.concat());
    }

    /// Ranks a few relays of other zones right after the best of `healthy_links`, so that the second link moves to one of
    /// them. No fixed order achieves that for every relay that may be down.
    pub fn separate_zones(&mut self, healthy_links: &[LinkId]) {
        let find_index = |link: &LinkId| {
            let contact = self.selector.get_contact(*link).filter(|_| self.selector.is_selected(*link))?;
            self.ranking.iter().position(|relay| relay[0].contact.key == contact.key)
        };
        let Some(index) = healthy_links.iter().filter_map(find_index).min().filter(|_| healthy_links.len() > 1) else {
            return;
        };
        if self.leading_index.replace(index) != Some(index) {
            let mut relays = self.ranking.clone();
            let zone = relays[index][0].zone;
            let others = relays.extract_if(index + 1.., |relay| relay[0].zone != zone).take(STANDBY_CANDIDATE_COUNT);
            let others = Vec::from_iter(others);
            relays.splice(index + 1..index + 1, others);
            self.selector.set_candidates(relays.concat());
        }
    }

    /// Advances a publisher's probe while `is_enabled`. Returns whether an unused relay has just stated a stall.
    pub fn probe_supply(&mut self, now: Instant, is_enabled: bool) -> bool {
        if !is_enabled {
            self.supply_probe.postpone(now, &mut self.endpoint);
        }
        let used_contacts = || self.selector.active_links().filter_map(|link| self.selector.get_contact(link));
        let is_unused = |candidate: &Candidate| used_contacts().all(|contact| contact.key != candidate.contact.key);
        let candidates = self.ranking.iter().flatten().copied().filter(is_unused);
        self.supply_probe.advance(now, &self.membership.stream, candidates, &mut self.endpoint)
    }

    pub fn get_address(&self, link: Option<LinkId>) -> Option<SocketAddr> {
        self.endpoint.get_status(link?).map(|status| status.address)
    }

    pub fn get_healthy_links(&self, now: Instant) -> Vec<LinkId> {
        self.selector.get_healthy_links(now, &self.endpoint)
    }

    /// Returns whether `link` was healthy once, and is not now.
    pub fn has_failed(&self, now: Instant, link: LinkId) -> bool {
        self.selector.is_proven(link) && !self.get_healthy_links(now).contains(&link)
    }

    /// Records that `link` has delivered what the client needs from it.
    pub fn report_progress(&mut self, now: Instant, link: LinkId) {
        self.selector.report_progress(now, link);
    }

    /// Closes `link` at once and avoids its relay for a while.
    pub fn reject(&mut self, now: Instant, link: LinkId, reason: FailoverReason) {
        self.selector.reject(now, link, reason, &mut self.endpoint);
    }

    /// Returns why no relay has served the client for `FAULT_DELAY`, if that is so.
    pub fn get_relay_fault(&self, now: Instant) -> Option<RelayFault> {
        let last_served = self.last_served.filter(|last_served| now >= *last_served + FAULT_DELAY)?;
        let refusal = self.last_refusal.filter(|(_, time)| *time >= last_served && now < *time + REFUSAL_LIFETIME);
        let fallback = if self.endpoint.get_peer_versions().is_some() {
            RelayFault::Incompatible
        } else {
            RelayFault::Unreachable
        };
        Some(refusal.map_or(fallback, |(fault, _)| fault))
    }

    pub fn advance_selector(&mut self, now: Instant) {
        let statuses = self.welcomed_links.iter().filter_map(|link| self.endpoint.get_status(*link));
        let last_received = statuses.map(|status| status.last_received).max();
        self.last_served = self.last_served.max(last_received).or(Some(now));
        self.selector.advance(now, &mut self.endpoint);
        self.send_spare_hello();
        // Relays admit publishers and reporters at any load.
        if let (Some(link), Admission::Ticket(_) | Admission::Pass(_)) =
            (self.welcomed_links.last(), &self.membership.admission)
        {
            self.selector.refresh_resumption_tokens(now, *link, &mut self.endpoint);
        }
        let is_new = |time: &Instant| self.last_refusal.is_none_or(|(_, last_time)| last_time < *time);
        if let Some(time) = self.selector.get_refusal_time().filter(is_new) {
            self.last_refusal = Some((RelayFault::Full, time));
        }
    }

    /// Lets the relay of a new spare link check the signatures ahead of a failover. An enrolled relay learns the ticket only
    /// if it serves the viewer.
    fn send_spare_hello(&mut self) {
        let Some((link, key)) = self.selector.take_new_spare() else { return };
        if self.trust.manifest().is_some_and(|manifest| manifest.relays.iter().any(|relay| relay.contact.key == key))
            && let Some(hello) = self.create_hello(link)
        {
            self.endpoint.send(link, &Message::SpareHello(Box::new(hello)));
        }
    }

    fn create_hello(&self, link: LinkId) -> Option<Hello> {
        let Membership { stream, admission, identity, .. } = &self.membership;
        Hello::create(&self.endpoint, link, *stream, &self.trust, admission.clone(), identity)
    }

    /// Sends the request for chunks that is due, and returns whether a download has changed the manifests.
    fn advance_manifest_fetcher(&mut self, now: Now) -> bool {
        let previous_id = self.trust.manifest_id();
        if let Some((link, indexes)) = self.manifest_fetcher.advance(now, &mut self.trust, self.endpoint.counters_mut())
        {
            self.endpoint.send(link, &Message::ManifestChunkRequest(indexes));
        }
        self.trust.manifest_id() != previous_id
    }

    pub fn close(&mut self) {
        self.manifest_fetcher = LinkFetcher::default();
        self.selector.close(&mut self.endpoint);
        self.endpoint.close_all();
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([
            self.endpoint.poll_timeout(),
            self.selector.poll_timeout(),
            self.manifest_fetcher.poll_timeout(),
        ])
    }

    pub fn poll_event(&mut self, now: Now) -> Option<ConnectionEvent> {
        if let Some(link) = self.greeted_link.take()
            && let Some(header) = self.selector.take_header(link)
        {
            self.greeted_link = Some(link);
            return Some(ConnectionEvent::Message(link, Message::Announce(header)));
        }
        if std::mem::take(&mut self.has_merged_trust) || self.advance_manifest_fetcher(now) {
            return Some(ConnectionEvent::ManifestChanged);
        }
        loop {
            match self.selector.poll_event() {
                Some(SelectorEvent::Activated(link)) => {
                    self.endpoint.set_link_config(link, self.membership.profile.get_config());
                    if let Some(hello) = self.create_hello(link) {
                        let resumption = self.selector.create_resumption_proof(link, &self.endpoint);
                        let hello = Hello { resumption, viewer_id: self.viewer_id, ..hello };
                        self.endpoint.send(link, &Message::Hello(Box::new(hello)));
                    }
                    self.greeted_link = Some(link);
                    return Some(ConnectionEvent::Activated(link));
                }
                Some(SelectorEvent::Released(link)) => {
                    self.welcomed_links.retain(|welcomed_link| *welcomed_link != link);
                    self.manifest_fetcher.remove_link(link);
                    return Some(ConnectionEvent::Released(link));
                }
                None => {}
            }
            let connection_event = match self.endpoint.poll_event()? {
                event if !self.selector.links().any(|link| link == event.link()) => {
                    self.supply_probe.handle_event(&event);
                    Some(ConnectionEvent::Foreign(event))
                }
                event @ Event::Datagram { link, .. } if self.selector.get_contact(link).is_some() => {
                    Some(ConnectionEvent::Foreign(event))
                }
                Event::Message { link, flow: Flow::Media, payload } => {
                    self.manifest_fetcher.handle_media(now.instant);
                    Some(ConnectionEvent::Bundle(link, payload))
                }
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

    /// Checks the client's admission against its own clock and manifest.
    fn verify_admission(&self, now: Now) -> Result<(), TrustError> {
        match &self.membership.admission {
            Admission::Ticket(ticket) => self.trust.verify(ticket, now.wall).map(drop),
            Admission::Pass(pass) => self.trust.verify(pass, now.wall).map(drop),
            Admission::Credential(credential) => self.trust.verify_credential(credential, now.wall).map(drop),
            _ => Err(TrustError::Unauthorized),
        }
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) -> Option<ConnectionEvent> {
        tracing::trace!(?link, name = message.get_name(), "a message arrived");
        match message {
            Message::Manifest(manifest) => {
                let result = self.trust.update_manifest(manifest, now.wall);
                let has_changed =
                    result.inspect_err(|_| self.endpoint.counters_mut().increment("invalid_manifest")).ok()?;
                has_changed.then_some(ConnectionEvent::ManifestChanged)
            }
            Message::ManifestOffer(offer) => {
                self.manifest_fetcher.handle_offer(now.instant, link, offer, self.endpoint.counters_mut());
                None
            }
            Message::ManifestChunk(chunk) => {
                self.manifest_fetcher.handle_chunk(now.instant, link, chunk, self.endpoint.counters_mut());
                None
            }
            Message::Refusal { refusal, retry_after_ms } => {
                self.selector.handle_refusal(now.instant, link, refusal, retry_after_ms, &mut self.endpoint);
                let Refusal::Untrusted(error) = refusal else {
                    self.last_refusal = Some((RelayFault::Full, now.instant));
                    // A viewer that was shed must not displace another.
                    if refusal == Refusal::Full && self.welcomed_links.contains(&link) {
                        self.selector.discard_resumption_tokens();
                    }
                    return None;
                };
                self.last_refusal = Some((RelayFault::Refused(error), now.instant));
                self.verify_admission(now).err().map(ConnectionEvent::Refused)
            }
            Message::Redirect { target, max_load } if matches!(self.membership.admission, Admission::Ticket(_)) => {
                self.selector.handle_redirect(now.instant, link, target, max_load);
                None
            }
            Message::ResumptionGrant(grant) => {
                self.selector.handle_resumption_grant(link, grant);
                None
            }
            Message::Welcome { manifest } => {
                self.selector.handle_welcome();
                if !self.welcomed_links.contains(&link) {
                    self.welcomed_links.push(link);
                }
                // Relays accept only small messages from viewers.
                if self.membership.profile != LinkRole::Viewer {
                    self.endpoint.send_missing_manifests(link, &self.trust, manifest);
                }
                Some(ConnectionEvent::Message(link, message))
            }
            _ => Some(ConnectionEvent::Message(link, message)),
        }
    }
}
