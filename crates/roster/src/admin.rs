//! An administrator's client of the roster.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Entropy, Instant, Manifest, Node, Now, Outbox, Serial, Signed, Signer, StreamId, SubscriberId, Trust,
    TrustError,
};
use blindrelay_transport::{Endpoint, EndpointConfig};

use crate::links::{LinkEvent, NodeLinks};
use crate::message::{NodeStatus, Refusal, Reply, Request};
use crate::protocol::coordinator::{Coordinator, Kind, RequestError, RequestId};

/// How long a request may make no progress, unless [`AdminNode::set_timeout`] changes it.
pub const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that a status request waits for a node.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// One node's answer to a status request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeReport {
    /// The node's address in the manifest.
    pub address: SocketAddr,
    /// `None` if the node is unreachable or refuses the credential.
    pub status: Option<NodeStatus>,
    /// Why the node refuses the credential, if it does.
    pub refusal: Option<TrustError>,
}

/// The end of a request. Serials are in the order of the request's subscribers.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum AdminEvent {
    /// The serials for new tickets.
    Issued { request: RequestId, serials: Vec<Serial> },
    /// The removal is confirmed: it voids every ticket whose issue ended before the removal started.
    Removed { request: RequestId },
    /// The revoked serials, which are 0 for subscribers who were never removed.
    Read { request: RequestId, serials: Vec<Serial> },
    /// The state of each node, by slot.
    Status { request: RequestId, nodes: Vec<NodeReport> },
    /// An issue, removal or read is not confirmed.
    Failed { request: RequestId, error: RequestError },
}

impl AdminEvent {
    /// Returns the request that has ended.
    pub fn request(&self) -> RequestId {
        let (Self::Issued { request, .. }
        | Self::Removed { request }
        | Self::Read { request, .. }
        | Self::Status { request, .. }
        | Self::Failed { request, .. }) = self;
        *request
    }
}

struct Survey {
    deadline: Instant,
    statuses: BTreeMap<usize, NodeStatus>,
}

/// Issues serials and removes subscribers. Requests in flight are concurrent: they take effect in any order.
pub struct AdminNode {
    endpoint: Endpoint,
    links: NodeLinks,
    coordinator: Coordinator,
    surveys: BTreeMap<RequestId, Survey>,
    reports: Vec<AdminEvent>,
    last_request: u64,
}

impl AdminNode {
    /// Returns a client of the roster in the manifest of `trust`, and starts to connect.
    pub fn new(trust: Trust, signer: Signer, now: Now, entropy: Entropy) -> Self {
        let mut endpoint = Endpoint::new(EndpointConfig::default(), entropy);
        let mut links = NodeLinks::for_client(trust, &signer);
        links.advance(now.instant, &mut endpoint);
        let coordinator =
            Coordinator::new(signer, links.membership().hash, links.get_node_count(), DEFAULT_REQUEST_TIMEOUT);
        Self { endpoint, links, coordinator, surveys: BTreeMap::new(), reports: Vec::new(), last_request: 0 }
    }

    /// Sets how long later requests may make no progress before they fail.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.coordinator.timeout = timeout;
    }

    /// Returns the newest manifest, which may have come from a roster node.
    pub fn trust(&self) -> &Trust {
        self.links.trust()
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn blindrelay_transport::Tap>) {
        self.endpoint.set_tap(tap);
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> &Counters {
        self.endpoint.counters()
    }

    /// Obtains serials for new tickets. Ends with [`AdminEvent::Issued`] or [`AdminEvent::Failed`].
    pub fn start_issue(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Issue, channel, subscribers)
    }

    /// Voids the tickets of `subscribers`. Ends with [`AdminEvent::Removed`] or [`AdminEvent::Failed`].
    pub fn start_removal(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Removal, channel, subscribers)
    }

    /// Reads revoked serials from a majority. Ends with [`AdminEvent::Read`] or [`AdminEvent::Failed`].
    pub fn start_read(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Read, channel, subscribers)
    }

    /// Asks every node for its state. Ends with [`AdminEvent::Status`] when all have answered, or after 2 s.
    pub fn start_status(&mut self, now: Now) -> RequestId {
        let request = self.allocate_request_id();
        let deadline = now.instant + STATUS_TIMEOUT.min(self.coordinator.timeout);
        self.surveys.insert(request, Survey { deadline, statuses: BTreeMap::new() });
        for slot in 0..self.links.get_node_count() {
            self.links.send_request(&mut self.endpoint, slot, &Request::Status { operation: request.0 });
        }
        request
    }

    /// Adopts `manifest` if it is newer and sends it to every node. Ends with [`AdminEvent::Status`], which has the
    /// version that each node holds afterwards.
    pub fn push_manifest(&mut self, now: Now, manifest: Signed<Manifest>) -> Result<RequestId, TrustError> {
        self.update_manifest(now, manifest)?;
        Ok(self.start_status(now))
    }

    /// Returns the next request that has ended.
    pub fn poll_event(&mut self) -> Option<AdminEvent> {
        self.reports.pop().or_else(|| {
            let (request, result) = self.coordinator.poll_outcome()?;
            Some(match result {
                Ok((Kind::Issue, serials)) => AdminEvent::Issued { request, serials },
                Ok((Kind::Removal, _)) => AdminEvent::Removed { request },
                Ok((Kind::Read, serials)) => AdminEvent::Read { request, serials },
                Err(error) => AdminEvent::Failed { request, error },
            })
        })
    }

    fn allocate_request_id(&mut self) -> RequestId {
        self.last_request += 1;
        RequestId(self.last_request)
    }

    fn start_request(&mut self, now: Now, kind: Kind, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        let request = self.allocate_request_id();
        self.coordinator.start_request(now.instant, request, kind, channel, subscribers);
        request
    }

    fn update_manifest(&mut self, now: Now, manifest: Signed<Manifest>) -> Result<(), TrustError> {
        if self.links.update_manifest(now, &mut self.endpoint, manifest)? {
            self.coordinator.set_membership(self.links.membership().hash, self.links.get_node_count());
            self.surveys.values_mut().for_each(|survey| survey.statuses.clear());
        }
        Ok(())
    }

    fn handle_link_event(&mut self, now: Now, event: LinkEvent) {
        match event {
            LinkEvent::Connected(slot) => self.surveys.keys().for_each(|request| {
                self.links.send_request(&mut self.endpoint, slot, &Request::Status { operation: request.0 });
            }),
            LinkEvent::Refused(error) => {
                self.coordinator.fail_all_requests(RequestError::Refused(Refusal::Untrusted(error)));
            }
            // The links count an invalid manifest.
            LinkEvent::Manifest(manifest) => self.update_manifest(now, *manifest).unwrap_or_default(),
            LinkEvent::Reply { slot, reply, .. } => match reply {
                Reply::Serving => self.coordinator.handle_connection(slot),
                Reply::Serials { operation, serials } => {
                    self.coordinator.handle_serials(now.instant, slot, operation, &serials);
                }
                Reply::Acknowledgement { tag, result } => {
                    self.coordinator.handle_acknowledgement(now.instant, slot, tag, result);
                }
                Reply::Status { operation, status } => {
                    self.surveys
                        .entry(RequestId(operation))
                        .and_modify(|survey| _ = survey.statuses.insert(slot, status));
                }
                _ => {}
            },
        }
    }

    fn finish_surveys(&mut self, now: Instant) {
        self.surveys.retain(|request, survey| {
            let entries = self.links.membership().nodes.iter().enumerate();
            let nodes: Vec<_> = entries
                .map(|(slot, node)| NodeReport {
                    address: node.contact.address,
                    status: survey.statuses.get(&slot).copied(),
                    refusal: self.links.get_refusal(slot),
                })
                .collect();
            let is_pending =
                now < survey.deadline && nodes.iter().any(|node| node.status.is_none() && node.refusal.is_none());
            if !is_pending {
                self.reports.push(AdminEvent::Status { request: *request, nodes });
            }
            is_pending
        });
    }
}

impl Node for AdminNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.endpoint.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(event) = self.endpoint.poll_event() {
            if let Some(slot) = self.links.find_slot(event.link())
                && let Some(event) = self.links.handle_event(now.instant, &mut self.endpoint, slot, &event)
            {
                self.handle_link_event(now, event);
            }
        }
        self.links.advance(now.instant, &mut self.endpoint);
        self.coordinator.advance(now.instant);
        while let Some((slot, request)) = self.coordinator.poll_request() {
            self.links.send_request(&mut self.endpoint, slot, &request);
        }
        self.finish_surveys(now.instant);
        self.endpoint.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let survey_deadline = self.surveys.values().map(|survey| survey.deadline).min();
        let timeouts = [self.links.poll_timeout(), self.coordinator.poll_timeout(), survey_deadline];
        find_earliest(timeouts.into_iter().chain([self.endpoint.poll_timeout()]))
    }
}
