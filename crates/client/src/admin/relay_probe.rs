//! Asks every worker of every relay for its status, and optionally gives relays a newer manifest.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Node, Now, Outbox, RelayEntry, Signer, StreamId, Trust};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Message, Refusal, RelayStatus};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, LinkId};

use crate::sdk::driver::{Driven, QueuedEvent};

/// How often a worker is asked again until it reports the pushed manifest.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LINK_COUNT: usize = 1 << 18;

/// What one relay answered. Relays are not trusted, so this is for monitoring only.
#[derive(Clone, Debug)]
pub struct RelayReport {
    /// The relay's entry in the manifest.
    pub entry: RelayEntry,
    /// The combined status of the workers that answered, or `None` if none did.
    pub status: Option<RelayStatus>,
    /// Why the relay refused the administrator.
    pub refusal: Option<Refusal>,
}

/// The event that follows the last answer.
pub(super) struct ProbeFinished;

impl QueuedEvent for ProbeFinished {}

struct Query {
    relay_index: usize,
    worker_index: u8,
    next_request: Option<Instant>,
}

pub(super) struct RelayProbe {
    endpoint: Endpoint,
    trust: Trust,
    signer: Signer,
    stream: StreamId,
    is_pushing: bool,
    queries: BTreeMap<LinkId, Query>,
    reports: Vec<RelayReport>,
    has_reported_finish: bool,
    is_stopping: bool,
}

impl RelayProbe {
    pub fn new(trust: Trust, signer: Signer, stream: StreamId, is_pushing: bool, now: Now, entropy: Entropy) -> Self {
        let entries = trust.manifest().into_iter().flat_map(|manifest| manifest.relays.iter().cloned());
        let reports: Vec<_> = entries.map(|entry| RelayReport { entry, status: None, refusal: None }).collect();
        let config = EndpointConfig { max_link_count: MAX_LINK_COUNT, ..EndpointConfig::default() };
        let endpoint = Endpoint::new(config, entropy);
        let queries = BTreeMap::new();
        let mut probe = Self {
            endpoint,
            trust,
            signer,
            stream,
            is_pushing,
            queries,
            reports,
            has_reported_finish: false,
            is_stopping: false,
        };
        (0..probe.reports.len()).for_each(|relay_index| probe.start_query(now, relay_index, 0));
        probe
    }

    /// Returns the answers so far, in the order of the manifest.
    pub fn reports(&self) -> &[RelayReport] {
        &self.reports
    }

    fn start_query(&mut self, now: Now, relay_index: usize, worker_index: u8) {
        let link = self.endpoint.connect(now.instant, self.reports[relay_index].entry.contact, worker_index);
        self.queries.insert(link, Query { relay_index, worker_index, next_request: None });
    }

    fn handle_event(&mut self, now: Now, event: Event) {
        match event {
            Event::Connected { link } => {
                let admission = Admission::Credential(self.signer.credential.clone());
                self.endpoint.send_hello(link, self.stream, &self.trust, admission, &self.signer.identity);
            }
            Event::Message { link, payload, .. } => {
                if let Some(message) = self.endpoint.decode_message(&payload) {
                    self.handle_message(now, link, message);
                }
            }
            Event::Closed { link } => {
                if let Some(query) = self.queries.remove(&link) {
                    self.start_query(now, query.relay_index, query.worker_index);
                }
            }
            Event::Accepted { .. } | Event::Datagram { .. } => {}
        }
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) {
        let Some(query) = self.queries.get_mut(&link) else { return };
        let (relay_index, worker_index) = (query.relay_index, query.worker_index);
        match message {
            Message::Welcome { manifest_version } => {
                if self.is_pushing {
                    self.endpoint.send_newer_manifest(link, &self.trust, manifest_version);
                }
                query.next_request = Some(now.instant);
                return;
            }
            Message::Status(status) if self.is_pushing && status.manifest_version < self.trust.manifest_version() => {
                query.next_request = Some(now.instant + POLL_INTERVAL);
                return;
            }
            Message::Status(status) => {
                let total = &mut self.reports[relay_index].status;
                *total = Some(total.map_or(status, |total| merge_status(total, status)));
                // The workers of one relay share a manifest, so a push needs only the first.
                if worker_index == 0 && !self.is_pushing {
                    (1..status.worker_count).for_each(|worker_index| self.start_query(now, relay_index, worker_index));
                }
            }
            Message::Refusal(refusal) => self.reports[relay_index].refusal = Some(refusal),
            _ => return,
        }
        self.queries.remove(&link);
        self.endpoint.close(link);
    }
}

fn merge_status(first: RelayStatus, second: RelayStatus) -> RelayStatus {
    RelayStatus {
        manifest_version: first.manifest_version.min(second.manifest_version),
        worker_count: first.worker_count,
        is_draining: first.is_draining || second.is_draining,
        viewer_count: first.viewer_count.saturating_add(second.viewer_count),
        call_count: first.call_count.saturating_add(second.call_count),
        stream_viewer_count: first.stream_viewer_count.saturating_add(second.stream_viewer_count),
        has_publisher: first.has_publisher || second.has_publisher,
        bundle_age_ms: first.bundle_age_ms.into_iter().chain(second.bundle_age_ms).min(),
        frame_age_ms: first.frame_age_ms.into_iter().chain(second.frame_age_ms).min(),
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
        for (link, query) in &mut self.queries {
            if query.next_request.take_if(|deadline| *deadline <= now.instant).is_some() {
                self.endpoint.send(*link, &Message::StatusRequest);
            }
        }
        self.endpoint.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest(self.queries.values().map(|query| query.next_request).chain([self.endpoint.poll_timeout()]))
    }
}

impl Driven for RelayProbe {
    type Event = ProbeFinished;

    fn take_event(&mut self) -> Option<ProbeFinished> {
        (self.queries.is_empty() && !std::mem::replace(&mut self.has_reported_finish, true)).then_some(ProbeFinished)
    }

    fn start_shutdown(&mut self, _now: Now) {
        self.is_stopping = true;
        std::mem::take(&mut self.queries).into_keys().for_each(|link| self.endpoint.close(link));
    }

    fn has_ended(&self) -> bool {
        self.is_stopping && !self.endpoint.has_links()
    }
}
