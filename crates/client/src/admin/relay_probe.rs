//! Asks every worker of every relay, or every key distributor, for its status, and optionally gives it a newer manifest.
//!
//! Relays fetch manifests from each other, so a push sends a long manifest to only a few of them at a time. Most
//! have it before their turn comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Delegated, DistributorEntry, Enrollment, Entropy, ExchangeKey, Instant, ManifestId, Node, Now, Outbox, Reachable,
    RelayEntry, Signer, StreamId, Trust, UnixTime,
};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Message, Refusal, RelayStatus};
use blindrelay_session::viewer_sample::ViewerSample;
use blindrelay_transport::{Endpoint, EndpointConfig, Event, LinkId};

use crate::node::tunnel::FALLBACK_DELAY;
use crate::sdk::driver::{Driven, QueuedEvent};

/// The time between two new links. It keeps the handshakes of a large cluster below about 10 Mbit/s.
const CONNECT_INTERVAL: Duration = Duration::from_millis(2);
/// The shortest time after which a relay is asked again until it has stored the pushed manifest.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// What each waiting relay adds to the poll interval, so that all together get at most 2,000 requests a second.
const POLL_INTERVAL_PER_QUERY: Duration = Duration::from_micros(500);
/// The most bytes of manifests that are on their way. One transfer is always allowed.
const MAX_TRANSFER_LENGTH: usize = 256 * 1024;
/// After this long, a transfer no longer counts towards `MAX_TRANSFER_LENGTH`.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
/// Every listed relay knows all enrolled ones, apart from faults, so only this many are asked for them.
const ENROLLMENT_SOURCE_COUNT: usize = 3;
const MAX_LINK_COUNT: usize = 1 << 18;

/// What one relay answered. Relays are not trusted, so this is for monitoring only.
#[derive(Clone, Debug)]
pub struct RelayReport {
    /// The relay's entry in the manifest, or in its enrollment.
    pub entry: RelayEntry,
    /// The record of an enrolled relay.
    pub enrollment: Option<Delegated<Enrollment>>,
    /// The combined status of the workers that answered, or `None` if none did.
    pub status: Option<RelayStatus>,
    /// Why the relay refused the administrator.
    pub refusal: Option<Refusal>,
    /// Whether the relay has completed a handshake at its first address. Only that shows that an enrolled one is there.
    pub is_address_proven: bool,
    viewers: ViewerSample,
}

impl RelayReport {
    /// Returns how many viewers watch the channel at the relays of `reports`. One with links to several counts once.
    ///
    /// While viewers change relays, and a worker has more than 256 of them, it is an estimate from a sample.
    pub fn count_viewers(reports: &[Self]) -> u64 {
        ViewerSample::count_viewers(&Vec::from_iter(reports.iter().map(|report| &report.viewers)))
    }
}

/// The event that follows the last answer.
pub(super) struct ProbeFinished;

impl QueuedEvent for ProbeFinished {}

/// Whom a probe asks, and whether it pushes the manifest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProbeKind {
    /// It includes the enrolled relays that the listed ones report.
    RelayStatus,
    RelayPush,
    DistributorStatus,
    DistributorPush,
}

impl ProbeKind {
    pub fn list_nodes(self, trust: &Trust) -> Vec<RelayEntry> {
        let convert_entry = |entry: &DistributorEntry| RelayEntry {
            alternatives: entry.alternatives.clone(),
            ..RelayEntry::new(entry.contact, entry.signing_key, String::new())
        };
        match self {
            Self::RelayStatus => trust.iterate_viewer_relays().cloned().collect(),
            Self::RelayPush => trust.manifest().map(|manifest| manifest.relays.clone()).unwrap_or_default(),
            Self::DistributorStatus | Self::DistributorPush => trust.list_distributors().map(convert_entry).collect(),
        }
    }

    fn is_push(self) -> bool {
        matches!(self, Self::RelayPush | Self::DistributorPush)
    }
}

/// What a [`RelayProbe`] does.
pub(super) struct ProbeConfig {
    pub kind: ProbeKind,
    pub trust: Trust,
    pub signer: Signer,
    /// The stream that relays report on.
    pub stream: StreamId,
    /// The probe finishes after this long without progress.
    pub timeout: Duration,
}

/// One worker of a relay.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Target {
    relay: ExchangeKey,
    worker_index: u8,
}

struct Query {
    target: Target,
    is_connected: bool,
    is_first_address: bool,
    next_request: Option<Instant>,
    has_sent_manifest: bool,
}

pub(super) struct RelayProbe {
    config: ProbeConfig,
    endpoint: Endpoint,
    status_request: Message,
    waiting_targets: VecDeque<Target>,
    next_connect: Instant,
    queries: BTreeMap<LinkId, Query>,
    /// The start of each transfer of the manifest that is under way.
    transfers: BTreeMap<LinkId, Instant>,
    /// The relays that have had a transfer. Another is no progress, since the transfer may be what closes the link.
    supplied_relays: BTreeSet<ExchangeKey>,
    reports: BTreeMap<ExchangeKey, RelayReport>,
    /// The links on which it has asked for enrolled relays.
    enrollment_sources: Vec<LinkId>,
    /// When the probe finishes without further progress, or `None` once it has finished.
    deadline: Option<Instant>,
    event: Option<ProbeFinished>,
    is_stopping: bool,
    /// A relay that answers before this time has done so over UDP.
    fallback_time: Instant,
    /// Set once UDP has worked. It hides the enrolled relays from the driver, which would try a silent one's gateways.
    listed_trust: Option<Trust>,
}

impl RelayProbe {
    pub fn new(config: ProbeConfig, now: Now, mut entropy: Entropy) -> Self {
        let endpoint_config = EndpointConfig { max_link_count: MAX_LINK_COUNT, ..EndpointConfig::default() };
        let mut probe = Self {
            endpoint: Endpoint::new(endpoint_config, entropy.fork()),
            status_request: Message::StatusRequest { sample_time: now.wall },
            waiting_targets: VecDeque::new(),
            next_connect: now.instant,
            queries: BTreeMap::new(),
            transfers: BTreeMap::new(),
            supplied_relays: BTreeSet::new(),
            reports: BTreeMap::new(),
            enrollment_sources: Vec::new(),
            deadline: Some(now.instant + config.timeout),
            event: None,
            is_stopping: false,
            fallback_time: now.instant + FALLBACK_DELAY,
            listed_trust: None,
            config,
        };
        probe.update_targets();
        entropy.shuffle(probe.waiting_targets.make_contiguous());
        probe
    }

    /// Returns the manifests that the probe started with or, unless it pushes, has learned.
    pub fn trust(&self) -> &Trust {
        &self.config.trust
    }

    /// Returns the answers so far, in the order of the manifest, with the enrolled relays last.
    pub fn list_reports(&self) -> Vec<RelayReport> {
        self.config
            .kind
            .list_nodes(self.trust())
            .iter()
            .filter_map(|relay| self.reports.get(&relay.contact.key).cloned())
            .collect()
    }

    fn update_listed_trust(&mut self) {
        self.listed_trust.insert(self.config.trust.clone()).set_enrolled_relays([], UnixTime(0));
    }

    /// Makes the reports and queries match the relays of the manifest.
    fn update_targets(&mut self) {
        if self.listed_trust.is_some() {
            self.update_listed_trust();
        }
        let mut previous_reports = std::mem::take(&mut self.reports);
        for entry in self.config.kind.list_nodes(self.trust()) {
            let relay = entry.contact.key;
            let report = previous_reports.remove(&relay).filter(|report| report.entry == entry).unwrap_or_else(|| {
                self.waiting_targets.push_back(Target { relay, worker_index: 0 });
                let enrollment = self.config.trust.enrolled_relays().find_record(&entry.signing_key).cloned();
                RelayReport {
                    entry,
                    enrollment,
                    status: None,
                    refusal: None,
                    is_address_proven: false,
                    viewers: ViewerSample::default(),
                }
            });
            self.reports.insert(relay, report);
        }
        self.close_queries(|query| previous_reports.contains_key(&query.target.relay));
    }

    fn close_queries(&mut self, is_closed: impl Fn(&Query) -> bool) {
        for (link, _) in self.queries.extract_if(.., |_, query| is_closed(query)) {
            self.transfers.remove(&link);
            self.endpoint.close(link);
        }
    }

    /// Connects to every address of the target. The first link that answers is kept.
    fn start_query(&mut self, now: Instant, target: Target) {
        self.record_progress(now);
        let contacts = self.reports.get(&target.relay).into_iter().flat_map(|report| report.entry.list_contacts());
        for (index, contact) in contacts.enumerate() {
            let link = self.endpoint.connect(now, contact, target.worker_index);
            let query = Query {
                target,
                is_connected: false,
                is_first_address: index == 0,
                next_request: None,
                has_sent_manifest: false,
            };
            self.queries.insert(link, query);
        }
    }

    fn record_progress(&mut self, now: Instant) {
        self.deadline = self.deadline.map(|_| now + self.config.timeout);
    }

    fn handle_event(&mut self, now: Now, event: Event) {
        let link = event.link();
        let Some(query) = self.queries.get_mut(&link) else { return };
        let target = query.target;
        match event {
            Event::Connected { .. } => {
                query.is_connected = true;
                let Some(report) = self.reports.get_mut(&target.relay) else { return };
                report.is_address_proven |= query.is_first_address;
                let is_listed = report.enrollment.is_none();
                let has_used_udp = now.instant < self.fallback_time || report.entry.list_gateways().next().is_none();
                if has_used_udp && self.listed_trust.is_none() {
                    self.update_listed_trust();
                }
                if self.queries.values().filter(|other| other.target == target && other.is_connected).count() > 1 {
                    return self.close_queries(|other| other.target == target && other.is_first_address);
                }
                // An enrolled relay's first address may still answer, until this query ends.
                let is_needed = |other: &Query| other.is_connected || (other.is_first_address && !is_listed);
                self.close_queries(|other| other.target == target && !is_needed(other));
                let ProbeConfig { trust, signer, stream, .. } = &self.config;
                let admission = Admission::Credential(signer.credential.clone());
                self.endpoint.send_hello(link, *stream, trust, admission, &signer.identity);
                if self.config.kind == ProbeKind::RelayStatus
                    && is_listed
                    && target.worker_index == 0
                    && self.enrollment_sources.len() < ENROLLMENT_SOURCE_COUNT
                {
                    self.enrollment_sources.push(link);
                    self.endpoint.send(link, &Message::EnrolledRelayRequest);
                }
            }
            Event::Message { payload, .. } => {
                if let Some(message) = self.endpoint.decode_message(&payload) {
                    self.handle_message(now, link, target, message);
                }
            }
            Event::Closed { .. } => {
                self.close_queries(|other| other.target == target);
                // A new attempt is no progress, so a relay that closes every link cannot extend the probe.
                let deadline = self.deadline;
                self.start_query(now.instant, target);
                self.deadline = deadline;
            }
            _ => {}
        }
    }

    fn handle_message(&mut self, now: Now, link: LinkId, target: Target, message: Message) {
        match message {
            // A relay's newer manifest follows its welcome, and may list relays that must be asked too.
            Message::Welcome { manifest }
                if self.config.kind.is_push() || manifest.version <= self.trust().manifest_version() =>
            {
                self.endpoint.send(link, &self.status_request);
            }
            Message::Manifest(manifest) if !self.config.kind.is_push() => {
                if self.config.trust.update_manifest(manifest, now.wall) == Ok(true) {
                    self.update_targets();
                }
                self.endpoint.send(link, &self.status_request);
            }
            Message::Status { status, .. } if self.config.kind.is_push() => {
                self.handle_push_status(now.instant, link, target, *status)
            }
            Message::Status { status, viewers } => {
                let Some(report) = self.reports.get_mut(&target.relay) else { return };
                report.status = Some(report.status.map_or(*status, |total| merge_status(total, *status)));
                report.viewers.merge(&viewers);
                if target.worker_index == 0 {
                    let workers = (1..status.worker_count).map(|worker_index| Target { worker_index, ..target });
                    self.waiting_targets.extend(workers);
                }
                self.finish_query(now.instant, target);
            }
            Message::EnrolledRelays { records, .. } if self.enrollment_sources.contains(&link) => {
                let known_records = self.trust().enrolled_relays().records().to_vec();
                if self.config.trust.set_enrolled_relays(known_records.into_iter().chain(records), now.wall) {
                    self.update_targets();
                }
            }
            Message::Refusal { refusal, .. } => {
                self.reports.entry(target.relay).and_modify(|report| report.refusal = Some(refusal));
                self.finish_query(now.instant, target);
            }
            _ => {}
        }
    }

    /// The workers of one relay share a manifest, so a push asks only the first.
    fn handle_push_status(&mut self, now: Instant, link: LinkId, target: Target, status: RelayStatus) {
        self.reports.entry(target.relay).and_modify(|report| report.status = Some(status));
        let own_id = self.trust().manifest_id();
        let is_confirmed = status.manifest == own_id && status.stored_manifest == own_id;
        if is_confirmed || status.manifest.version > own_id.version {
            return self.finish_query(now, target);
        }
        if status.manifest == own_id {
            self.transfers.remove(&link);
        } else {
            self.start_transfer(now, link, status.manifest);
        }
        let interval = MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_QUERY * self.queries.len() as u32);
        self.queries.entry(link).and_modify(|query| query.next_request = Some(now + interval));
    }

    fn start_transfer(&mut self, now: Instant, link: LinkId, peer_manifest: ManifestId) {
        self.transfers.retain(|_, start| now < *start + TRANSFER_TIMEOUT);
        let has_room = self.transfers.len() * self.trust().encoded_manifests().len() < MAX_TRANSFER_LENGTH;
        if let Some(query) = self.queries.get_mut(&link).filter(|query| has_room && !query.has_sent_manifest) {
            query.has_sent_manifest = true;
            self.transfers.insert(link, now);
            self.endpoint.send_missing_manifests(link, &self.config.trust, peer_manifest);
            if self.supplied_relays.insert(query.target.relay) {
                self.record_progress(now);
            }
        }
    }

    fn finish_query(&mut self, now: Instant, target: Target) {
        self.close_queries(|query| query.target == target);
        self.record_progress(now);
    }
}

fn merge_status(first: RelayStatus, second: RelayStatus) -> RelayStatus {
    RelayStatus {
        manifest: std::cmp::min_by_key(first.manifest, second.manifest, |id| id.version),
        is_draining: first.is_draining || second.is_draining,
        viewer_count: first.viewer_count.saturating_add(second.viewer_count),
        call_count: first.call_count.saturating_add(second.call_count),
        stream_viewer_count: first.stream_viewer_count.saturating_add(second.stream_viewer_count),
        has_publisher: first.has_publisher || second.has_publisher,
        bundle_age_ms: first.bundle_age_ms.into_iter().chain(second.bundle_age_ms).min(),
        frame_age_ms: first.frame_age_ms.into_iter().chain(second.frame_age_ms).min(),
        ..first
    }
}

impl Node for RelayProbe {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.endpoint.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(event) = self.endpoint.poll_event() {
            self.handle_event(now, event);
        }
        if now.instant >= self.next_connect
            && let Some(target) = self.waiting_targets.pop_front()
        {
            self.next_connect = self.next_connect.max(now.instant - CONNECT_INTERVAL) + CONNECT_INTERVAL;
            self.start_query(now.instant, target);
        }
        for (link, query) in &mut self.queries {
            if query.next_request.take_if(|deadline| *deadline <= now.instant).is_some() {
                self.endpoint.send(*link, &self.status_request);
            }
        }
        let is_complete = self.queries.is_empty() && self.waiting_targets.is_empty();
        if self.deadline.is_some_and(|deadline| is_complete || now.instant >= deadline) {
            self.deadline = None;
            self.event = Some(ProbeFinished);
        }
        self.endpoint.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let next_connect = (!self.waiting_targets.is_empty()).then_some(self.next_connect);
        let next_requests = self.queries.values().map(|query| query.next_request);
        find_earliest(next_requests.chain([next_connect, self.deadline, self.endpoint.poll_timeout()]))
    }
}

impl Driven for RelayProbe {
    type Event = ProbeFinished;

    fn take_event(&mut self) -> Option<ProbeFinished> {
        self.event.take()
    }

    fn get_trust(&self) -> Option<&Trust> {
        self.listed_trust.as_ref().or(Some(self.trust()))
    }

    fn adopt_trust(&mut self, _now: Now, trust: &Trust) {
        if !self.config.kind.is_push() && self.config.trust.merge(trust) {
            self.update_targets();
        }
    }

    fn start_shutdown(&mut self, _now: Now) {
        self.is_stopping = true;
        self.waiting_targets.clear();
        self.close_queries(|_| true);
    }

    fn has_ended(&self) -> bool {
        self.is_stopping && !self.endpoint.has_links()
    }
}
