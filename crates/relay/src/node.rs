//! One relay worker: dispatches its peers' messages to the stream of their link.

mod anonymous_links;
mod bundle_queue;
mod enrollment;
mod input_priority;
mod key_streams;
mod peers;
mod pressure;
mod small_streams;
mod standby_hints;
mod status;
mod worker_availability;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::manifest_fetch::{MAX_REQUESTED_CHUNK_COUNT, ManifestChunk, ManifestResponder};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Entropy, ExchangeKey, Identity, Instant, Manifest, ManifestId, Node, Now, Outbox, Signed, StreamId, Trust,
    TrustError, VerifyingKey,
};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Message, Refusal};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkId, RateLimit, Tap};
use bytes::Bytes;

pub use self::enrollment::EnrollmentState;
pub use self::worker_availability::WorkerAvailability;
use crate::Context;
use crate::admission::{Grant, PeerRole};
use crate::broadcast::Broadcast;
use crate::capacity::Capacity;
use crate::line::{CallLoad, Line};
use crate::manifest::ManifestMessages;

/// Limits of one worker.
const MAX_STREAM_COUNT: usize = 16_384;
const MAX_NON_VIEWER_LINK_COUNT: usize = 32_768;
/// Messages per second from a viewer or source.
const MAX_CLIENT_MESSAGE_RATE: f64 = 20.0;
const GRANT_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A draining relay stops after this time even if peers remain.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(4);
/// Enrolled relays leave in groups, whose viewers the few listed ones admit at a limited rate.
const ENROLLED_DRAIN_TIMEOUT: Duration = Duration::from_secs(25);

/// The settings of one worker.
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// The relay's keys, as listed in the manifest.
    pub identity: Identity,
    /// The organization's key and the manifest. An enrolled relay has its own record among the enrolled relays.
    pub trust: Trust,
    /// This worker's index, below `worker_count`.
    pub worker_index: u8,
    /// The number of workers that share the relay's port.
    pub worker_count: u8,
    /// Where a worker reaches its siblings.
    pub local_address: SocketAddr,
    /// The most viewers of all workers that share a [`WorkerAvailability`].
    pub max_viewer_count: usize,
    /// The most that those workers send together, in UDP payload bytes per second.
    pub max_egress_rate: Option<f64>,
}

/// A relay may ask for any ID as a broadcast, so lines have a separate namespace.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum StreamKey {
    Broadcast(StreamId),
    Line(StreamId),
}

struct Peer {
    stream: StreamKey,
    /// The key streams that a viewer follows on the same link.
    key_streams: Vec<StreamKey>,
    /// Whether it has stated a cursor of one. Its hellos to other distributors then delay no joiner.
    has_key_cursor: bool,
    grant: Grant,
    message_limit: RateLimit,
}

enum Service {
    Broadcast(Box<Broadcast>),
    Line(Line),
}

struct Stream {
    service: Service,
    /// The stream's entry in `RelayNode::timers`.
    timer: Option<Instant>,
    /// The stream's entries in `RelayNode::parent_streams`.
    indexed_parents: Vec<LinkId>,
}

impl Stream {
    /// Makes `index` map the links that the service has opened to `id`.
    fn update_parent_index(&mut self, id: StreamKey, index: &mut BTreeMap<LinkId, StreamKey>) {
        let links: Vec<_> = match &self.service {
            Service::Broadcast(broadcast) => broadcast.parent_links().collect(),
            Service::Line(line) => line.parent_links().collect(),
        };
        if links != self.indexed_parents {
            for link in std::mem::replace(&mut self.indexed_parents, links) {
                index.remove(&link);
            }
            index.extend(self.indexed_parents.iter().map(|link| (*link, id)));
        }
    }
}

fn iterate_relay_keys(trust: &Trust) -> impl Iterator<Item = ExchangeKey> {
    trust.iterate_viewer_relays().map(|relay| relay.contact.key)
}

/// The state machine of one relay worker.
pub struct RelayNode {
    config: RelayConfig,
    endpoint: Endpoint,
    /// The admitted links that others opened.
    peers: BTreeMap<LinkId, Peer>,
    link_counts: BTreeMap<(VerifyingKey, StreamKey), usize>,
    viewer_count: usize,
    streams: BTreeMap<StreamKey, Stream>,
    timers: BTreeSet<(Instant, StreamKey)>,
    /// The stream of each link to a parent.
    parent_streams: BTreeMap<LinkId, StreamKey>,
    queued_bundles: Vec<bundle_queue::QueuedBundle>,
    manifest_messages: ManifestMessages,
    manifest_responder: ManifestResponder,
    stored_manifest: ManifestId,
    enrollment: enrollment::EnrollmentService,
    capacity: Capacity,
    worker_availability: WorkerAvailability,
    call_load: CallLoad,
    anonymous_links: anonymous_links::AnonymousLinks,
    /// The viewer that was last asked to move.
    last_redirected: LinkId,
    standby_hints: standby_hints::StandbyHints,
    next_grant_check: Instant,
    last_handshake: Instant,
    small_streams: small_streams::SmallStreams,
    input_priority: input_priority::InputPriority,
    drain_deadline: Option<Instant>,
    is_drained: bool,
}

impl RelayNode {
    /// Returns a worker without links.
    pub fn new(config: RelayConfig, now: Now, mut entropy: Entropy) -> Self {
        let endpoint_config = EndpointConfig {
            identity: Some(config.identity.clone()),
            max_link_count: config.max_viewer_count.saturating_add(MAX_NON_VIEWER_LINK_COUNT),
            steering: config.worker_index,
            max_egress_rate: config.max_egress_rate,
            ..EndpointConfig::default()
        };
        let capacity = Capacity::new(now.instant, entropy.fork());
        let mut endpoint = Endpoint::new(endpoint_config, entropy);
        endpoint.defer_handshakes();
        endpoint.set_resumption_relays(now, iterate_relay_keys(&config.trust));
        Self {
            capacity,
            worker_availability: WorkerAvailability::new(config.worker_count),
            call_load: CallLoad::default(),
            manifest_messages: ManifestMessages::new(&config.trust),
            manifest_responder: ManifestResponder::new(config.trust.organization()),
            stored_manifest: ManifestId::default(),
            enrollment: enrollment::EnrollmentService::new(&config, now.instant),
            config,
            endpoint,
            peers: BTreeMap::new(),
            link_counts: BTreeMap::new(),
            viewer_count: 0,
            streams: BTreeMap::new(),
            timers: BTreeSet::new(),
            parent_streams: BTreeMap::new(),
            queued_bundles: Vec::new(),
            anonymous_links: BTreeMap::new(),
            last_redirected: LinkId(u64::MAX),
            standby_hints: Default::default(),
            next_grant_check: now.instant + GRANT_CHECK_INTERVAL,
            last_handshake: Instant::ZERO,
            small_streams: Default::default(),
            input_priority: Default::default(),
            drain_deadline: None,
            is_drained: false,
        }
    }

    /// Refuses new clients and asks all peers to move. They are served until they have.
    pub fn start_drain(&mut self, now: Now) {
        if self.drain_deadline.is_none() {
            let timeout = if self.enrollment.is_enrolled() { ENROLLED_DRAIN_TIMEOUT } else { DRAIN_TIMEOUT };
            self.drain_deadline = Some(now.instant + timeout);
            self.peers.keys().for_each(|link| self.endpoint.send(*link, &Message::create_refusal(Refusal::Draining)));
        }
    }

    /// Returns whether a drain has ended, because no peer depends on this worker or its time is over.
    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Adopts what is new in `manifest`, passes that on, and returns whether there was anything.
    pub fn update_manifest(&mut self, now: Now, manifest: Signed<Manifest>) -> Result<bool, TrustError> {
        let has_changed = self.config.trust.update_manifest(manifest, now.wall)?;
        if has_changed {
            self.handle_manifest_change(now);
        }
        Ok(has_changed)
    }

    /// Like [`update_manifest`](Self::update_manifest), for all manifests of `trust`.
    pub fn merge_trust(&mut self, now: Now, trust: &Trust) -> bool {
        let has_changed = self.config.trust.merge(trust);
        if has_changed {
            self.handle_manifest_change(now);
        }
        has_changed
    }

    /// Sets the manifest that status replies report as being on disk.
    pub fn set_stored_manifest(&mut self, manifest: ManifestId) {
        self.stored_manifest = manifest;
    }

    fn handle_manifest_change(&mut self, now: Now) {
        self.manifest_messages = ManifestMessages::new(&self.config.trust);
        self.endpoint.set_resumption_relays(now, iterate_relay_keys(&self.config.trust));
        self.capacity.survey.drop_unlisted_relays(&self.config, &mut self.endpoint);
        let peers = self.peers.iter().map(|(link, peer)| (*link, peer.grant.role));
        let parents = self.parent_streams.keys().map(|link| (*link, PeerRole::Parent));
        // An administrator that pushes a manifest has it already.
        for (link, role) in peers.chain(parents).filter(|(_, role)| *role != PeerRole::Administrator) {
            for payload in self.manifest_messages.select_messages(role, ManifestId::default()) {
                self.endpoint.send_message(link, Flow::Bulk, payload.clone());
            }
        }
        for stream in self.streams.keys().copied().collect::<Vec<_>>() {
            self.update_stream(now, stream, |service, context| {
                if let Service::Broadcast(broadcast) = service {
                    broadcast.handle_manifest_change(context);
                }
            });
        }
        self.next_grant_check = now.instant;
    }

    /// Returns the organization's key and the newest manifest.
    pub fn trust(&self) -> &Trust {
        &self.config.trust
    }

    /// Records that the worker's thread was working from `start` to `end`.
    pub fn record_work(&mut self, start: Instant, end: Instant) {
        self.capacity.load_meter.record_work(start, end);
    }

    /// Records that the worker's thread has started `started_count` TLS handshakes, and returns how many it may start in a second.
    pub fn update_tls_rate(&mut self, now: Instant, started_count: usize) -> f64 {
        self.capacity.update_tls_rate(now, started_count)
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn Tap>) {
        self.endpoint.set_tap(tap);
    }

    /// Runs `update` on the service of `id`, if it exists, and schedules the service for the next `advance`.
    fn update_stream(&mut self, now: Now, id: StreamKey, update: impl FnOnce(&mut Service, &mut Context<'_>)) {
        self.run_service(now, id, |service, context| {
            update(service, context);
            Some(Instant::ZERO)
        });
    }

    /// Runs `step` on the service of `id`, if it exists, and schedules the service by the time that `step` returns.
    fn run_service(
        &mut self,
        now: Now,
        id: StreamKey,
        step: impl FnOnce(&mut Service, &mut Context<'_>) -> Option<Instant>,
    ) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let context =
            &mut Context { now, config: &self.config, endpoint: &mut self.endpoint, call_load: &mut self.call_load };
        let deadline = step(&mut stream.service, context);
        if let Some(deadline) = deadline.filter(|deadline| stream.timer.is_none_or(|timer| *deadline < timer)) {
            if let Some(timer) = stream.timer.replace(deadline) {
                self.timers.remove(&(timer, id));
            }
            self.timers.insert((deadline, id));
        }
    }

    fn process_events(&mut self, now: Now) {
        while let Some(event) = self.endpoint.poll_event() {
            if !matches!(event, Event::Message { flow: Flow::Media, .. }) {
                self.process_queued_bundles(now);
            }
            match event {
                _ if self.handle_registration_event(now, &event) => {}
                Event::Connected { .. }
                    if self.capacity.survey.handle_event(
                        now.instant,
                        &event,
                        self.capacity.get_configured_load(&self.config, self.viewer_count),
                        &mut self.endpoint,
                    ) => {}
                Event::Message { link, flow, payload } => self.handle_payload(now, link, flow, &payload),
                Event::Closed { link } if self.anonymous_links.contains_key(&link) => {
                    self.anonymous_links.remove(&link);
                }
                Event::Closed { link } if self.peers.contains_key(&link) => self.remove_peer(now, link),
                Event::Datagram { link, payload } if !self.parent_streams.contains_key(&link) => {
                    self.handle_probe(now, link, &payload)
                }
                Event::Connected { .. } | Event::Datagram { .. } | Event::Closed { .. } => {
                    self.handle_parent_event(now, &event)
                }
                Event::Accepted { .. } => {}
            }
        }
    }

    fn handle_probe(&mut self, now: Now, link: LinkId, payload: &[u8]) {
        let Some(peer) = self.peers.get(&link) else {
            return self.endpoint.counters_mut().increment("unexpected_message");
        };
        self.run_service(now, peer.stream, |service, context| {
            match service {
                Service::Broadcast(_) => context.count_drop("unexpected_message"),
                Service::Line(line) => line.handle_probe(context, link, payload),
            }
            None
        });
    }

    fn handle_parent_event(&mut self, now: Now, event: &Event) {
        let link = event.link();
        let Some(stream) = self.parent_streams.get(&link).copied() else { return };
        self.update_stream(now, stream, |service, _| match service {
            Service::Broadcast(broadcast) => broadcast.handle_parent_event(now.instant, event),
            Service::Line(line) => line.handle_parent_event(now.instant, event),
        });
    }

    fn handle_payload(&mut self, now: Now, link: LinkId, flow: Flow, payload: &Bytes) {
        let membership = match self.peers.get_mut(&link) {
            Some(peer) => {
                let is_limited = matches!(
                    peer.grant.role,
                    PeerRole::Viewer | PeerRole::Source | PeerRole::Transit | PeerRole::Registrant
                ) && flow != Flow::Media;
                if is_limited && !peer.message_limit.consume_token(now.instant, MAX_CLIENT_MESSAGE_RATE) {
                    return self.endpoint.counters_mut().increment("message_rate_exceeded");
                }
                Some((peer.stream, peer.grant.role))
            }
            None => self.parent_streams.get(&link).map(|stream| (*stream, PeerRole::Parent)),
        };
        if let (Some((stream, _)), Flow::Media) = (membership, flow) {
            if let StreamKey::Broadcast(_) = stream {
                return self.queue_bundle(now, stream, link, payload.clone());
            }
            return self.run_service(now, stream, |service, context| match service {
                Service::Broadcast(_) => None,
                Service::Line(line) => line.handle_bundle(context, link, payload),
            });
        }
        match (membership, self.endpoint.decode_message(payload)) {
            // It may be a message of a later release. A link without a hello still times out.
            (_, None) => {}
            (None, Some(message)) => self.handle_anonymous_message(now, link, message),
            (Some(_), Some(Message::ManifestChunkRequest(indexes))) => {
                for index in indexes.into_iter().take(MAX_REQUESTED_CHUNK_COUNT) {
                    self.endpoint
                        .send(link, &Message::ManifestChunk(ManifestChunk::new(&self.config.trust, Some(index))));
                }
            }
            (Some(_), Some(Message::Manifest(manifest))) => {
                if self.update_manifest(now, manifest).is_err() {
                    self.endpoint.counters_mut().increment("invalid_manifest");
                }
            }
            (Some((_, PeerRole::Viewer | PeerRole::Source)), Some(Message::ResumptionRequest(targets))) => {
                if let Some(grant) = self.endpoint.issue_resumption_grant(&self.peers[&link].grant.key, &targets) {
                    self.endpoint.send_deferred_message(link, Message::ResumptionGrant(grant).encode());
                }
            }
            (
                Some((StreamKey::Broadcast(channel), PeerRole::Administrator)),
                Some(Message::StatusRequest { sample_time }),
            ) => {
                let status = Box::new(self.get_status(now.instant, channel));
                let viewers = self.sample_viewers(now.wall, channel, sample_time);
                self.endpoint.send(link, &Message::Status { status, viewers });
            }
            (Some(_), Some(Message::EnrolledRelayRequest)) => self.answer_enrollment_request(link),
            // Only a child that has announced the stream can become a source of it.
            (Some(_), Some(Message::Announce(_))) if self.enrollment.is_enrolled_child(link) => {
                self.endpoint.counters_mut().increment("unexpected_message")
            }
            (Some((_, PeerRole::Viewer)), Some(Message::KeyStream(distributor, message))) => {
                self.handle_key_stream_message(now, link, distributor, message)
            }
            (Some((stream, role)), Some(message)) => {
                self.update_stream(now, stream, |service, context| match service {
                    Service::Broadcast(broadcast) => broadcast.handle_message(context, link, role, message),
                    Service::Line(line) => line.handle_message(context, link, role, message),
                })
            }
        }
    }

    /// The second-ranked relay has no other parent than the root, so it stays connected while the root drains.
    fn has_dependent_peers(&self) -> bool {
        self.peers.iter().any(|(link, peer)| match (peer.grant.role, self.streams.get(&peer.stream)) {
            (PeerRole::Child, Some(Stream { service: Service::Broadcast(broadcast), .. })) => {
                broadcast.is_supplying(*link)
            }
            (role, _) => role.has_stream(),
        })
    }

    fn update_drain(&mut self, now: Instant) {
        let Some(deadline) = self.drain_deadline.filter(|_| !self.is_drained) else { return };
        if !self.has_dependent_peers() {
            self.is_drained = true;
        } else if now >= deadline {
            self.is_drained = true;
            self.endpoint.counters_mut().increment("drain_timeout");
        }
    }

    fn advance_stream(&mut self, now: Now, id: StreamKey) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let context =
            &mut Context { now, config: &self.config, endpoint: &mut self.endpoint, call_load: &mut self.call_load };
        let (deadline, is_unused) = match &mut stream.service {
            Service::Line(line) => (line.advance(context), line.is_unused()),
            Service::Broadcast(broadcast) => {
                broadcast.request_bundle_interval(self.small_streams.bundle_interval(), context.endpoint);
                self.capacity.load_meter.record_lateness(now.instant, broadcast.get_lateness(now.instant));
                let deadline = broadcast.advance(context);
                let is_unused = broadcast.is_unused(now.instant, self.drain_deadline.is_some());
                if is_unused {
                    broadcast.close_parents(context);
                }
                (deadline, is_unused)
            }
        };
        stream.update_parent_index(id, &mut self.parent_streams);
        stream.timer = deadline;
        if is_unused {
            self.streams.remove(&id);
        } else if let Some(deadline) = deadline {
            self.timers.insert((deadline, id));
        }
    }
}

impl Node for RelayNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        if ManifestResponder::is_request(datagram) {
            let counters = self.endpoint.counters_mut();
            return self.manifest_responder.handle_request(&self.config.trust, source, datagram, counters);
        }
        self.capacity.load_meter.period.received_count += 1;
        self.endpoint.handle_datagram(now, source, datagram);
        self.process_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.process_queued_bundles(now);
        if now.instant >= self.next_grant_check {
            self.next_grant_check = now.instant + GRANT_CHECK_INTERVAL;
            self.remove_unauthorized_peers(now);
        }
        let defers_broadcasts = self.input_priority.defers_broadcasts();
        let may_run = |(_, id): &(Instant, StreamKey)| !defers_broadcasts || matches!(id, StreamKey::Line(_));
        let due_timers: Vec<_> =
            self.timers.extract_if(..=(now.instant, StreamKey::Line(StreamId([u8::MAX; 16]))), may_run).collect();
        due_timers.into_iter().for_each(|(_, id)| self.advance_stream(now, id));
        self.manifest_responder.flush_responses(outbox);
        let utilization = self.capacity.load_meter.recent_utilization();
        self.capacity.update_send_interval(now.instant, &mut self.endpoint);
        self.call_load.record_send_interval(now.instant, self.endpoint.get_send_interval());
        self.call_load.record_utilization(now.instant, utilization, self.viewer_count);
        let send_count = outbox.iter().len();
        self.endpoint.advance(now, outbox);
        self.capacity.load_meter.period.send_count += outbox.iter().len() - send_count;
        self.process_events(now);
        self.accept_handshakes(now);
        self.advance_capacity(now);
        self.update_drain(now.instant);
        self.advance_enrollment(now);
        self.capacity.load_meter.record_turn(now.instant, self.poll_timeout().unwrap_or(Instant::MAX));
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if self.endpoint.has_deferred_handshake() { Some(Instant::ZERO) } else { self.get_work_time() }
    }
}

impl RelayNode {
    /// Returns when anything other than a handshake is due.
    fn get_work_time(&self) -> Option<Instant> {
        let stream_time = self.timers.first().map(|(deadline, _)| *deadline);
        let drain_time =
            self.drain_deadline.map(|deadline| if self.has_dependent_peers() { deadline } else { Instant::ZERO });
        find_earliest([
            self.endpoint.poll_timeout(),
            (!self.queued_bundles.is_empty()).then_some(Instant::ZERO),
            stream_time,
            self.manifest_responder.has_responses().then_some(Instant::ZERO),
            Some(self.next_grant_check),
            Some(self.capacity.poll_timeout()),
            drain_time.filter(|_| !self.is_drained),
        ])
    }
}
