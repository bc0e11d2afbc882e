//! An administrator's client of the roster.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Entropy, Instant, Manifest, Node, Now, Outbox, Serial, Signer, StreamId, SubscriberId, Trust, TrustError,
    UnixTime,
};
use blindrelay_transport::{Endpoint, EndpointConfig};

use crate::links::{Change, LinkEvent, NodeLinks};
use crate::message::{Entry, NodeStatus, Refusal, RegisterValues, Reply, Request};
use crate::packing::decode_runs;
use crate::protocol::coordinator::{Coordinator, RequestError, RequestId};
use crate::protocol::listing::Listing;
use crate::protocol::operation::Kind;
use crate::protocol::quorum::find_majority_value;
use crate::register::{Register, SubscriberState};
use crate::transfer::Transfer;

/// How long a request may make no progress, unless [`AdminNode::set_timeout`] changes it.
pub const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that a status request waits for its first answer. It covers the TCP fallback and a search for moved nodes.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest that a status request waits for each further node.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest that a push waits for a node to store the manifests.
const PUSH_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a push asks the nodes whether they have stored the manifests.
const PUSH_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How far a node's time can be ahead of its estimate, which rounds down twice and omits the reply's delay.
const NODE_TIME_ERROR_S: u64 = 2;

/// Returns how long a survey of the nodes waits. `limit` shortens every `timeout` up to the default.
pub fn limit_survey_timeout(timeout: Duration, limit: Duration) -> Duration {
    if timeout > DEFAULT_REQUEST_TIMEOUT { timeout } else { timeout.min(limit) }
}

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

/// The result of an issue or readmission for one subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Issuance {
    /// The subscriber's state before the request.
    pub previous_state: SubscriberState,
    /// The serial for a new ticket, or `None` if only a readmission gives the subscriber one.
    pub serial: Option<Serial>,
}

/// The end of a request. Results are in the order of the request's subscribers.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum AdminEvent {
    /// A majority has recorded each subscriber who gets a serial as active.
    Issued { request: RequestId, issuances: Vec<Issuance> },
    /// The removal is confirmed: it voids every ticket whose issue ended before the removal started. A majority has
    /// stored `registers`.
    Removed { request: RequestId, registers: Vec<Register> },
    /// Registers that a majority has stored, and that include every write that was confirmed before the request.
    Read { request: RequestId, registers: Vec<Register> },
    /// Every recorded subscriber who may hold a ticket, and perhaps some who are removed.
    Listed { request: RequestId, subscribers: Vec<SubscriberId> },
    /// The state of each node, by slot.
    Status { request: RequestId, nodes: Vec<NodeReport> },
    /// An issue, removal, read or listing is not confirmed.
    Failed { request: RequestId, error: RequestError },
}

impl AdminEvent {
    /// Returns the request that has ended.
    pub fn request(&self) -> RequestId {
        let (Self::Issued { request, .. }
        | Self::Removed { request, .. }
        | Self::Read { request, .. }
        | Self::Listed { request, .. }
        | Self::Status { request, .. }
        | Self::Failed { request, .. }) = self;
        *request
    }
}

struct Survey {
    channel: Option<StreamId>,
    start: Instant,
    deadline: Instant,
    /// For a push, when the nodes are asked again.
    next_poll: Option<Instant>,
    statuses: BTreeMap<usize, NodeStatus>,
}

impl Survey {
    fn create_request(&self, request: RequestId) -> Request {
        Request::Status { operation: request.0, channel: self.channel }
    }
}

/// Issues serials and removes subscribers. Requests in flight are concurrent: they take effect in any order.
pub struct AdminNode {
    endpoint: Endpoint,
    links: NodeLinks,
    coordinator: Coordinator,
    surveys: BTreeMap<RequestId, Survey>,
    /// Each with its timeout.
    listings: BTreeMap<RequestId, (Listing, Duration)>,
    /// By slot.
    transfers: BTreeMap<usize, Transfer>,
    /// By slot, the wall time in the node's latest registers, and their arrival.
    node_times: BTreeMap<usize, Now>,
    reports: Vec<AdminEvent>,
    last_request: u64,
    /// The manifests that roster nodes have sent, without those that are not pushed yet.
    received_trust: Trust,
}

impl AdminNode {
    /// Returns a client of the roster in the manifest of `trust`, and starts to connect.
    pub fn new(trust: Trust, signer: Signer, now: Now, entropy: Entropy) -> Self {
        let mut endpoint = Endpoint::new(EndpointConfig::default(), entropy);
        let mut links = NodeLinks::for_client(trust, &signer, false);
        links.advance(now.instant, &mut endpoint);
        let coordinator =
            Coordinator::new(signer, links.membership().hash, links.get_node_count(), DEFAULT_REQUEST_TIMEOUT);
        Self {
            endpoint,
            received_trust: Trust::new(*links.trust().organization()),
            links,
            coordinator,
            surveys: BTreeMap::new(),
            listings: BTreeMap::new(),
            transfers: BTreeMap::new(),
            node_times: BTreeMap::new(),
            reports: Vec::new(),
            last_request: 0,
        }
    }

    /// Sets how long later requests may make no progress before they fail.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.coordinator.timeout = timeout;
    }

    /// Returns the manifests, which include those of the roster nodes.
    pub fn trust(&self) -> &Trust {
        self.links.trust()
    }

    /// Returns the manifest that the roster nodes apply, if one of them has ever had another than this client.
    pub fn get_received_manifest(&self) -> Option<&Manifest> {
        self.received_trust.manifest()
    }

    /// Returns the manifests that a majority of the nodes is known to apply now. Those of [`trust`](Self::trust) may not
    /// be pushed yet.
    pub fn find_applied_trust(&self) -> Option<&Trust> {
        let hash = self.links.find_majority_manifest()?;
        [self.trust(), &self.received_trust].into_iter().find(|trust| trust.manifest_id().hash() == hash)
    }

    /// Returns `now.wall`, unless it is ahead of or behind most nodes that have answered a read: then it is the nearest
    /// median of their times. So one wrong clock has no effect among two nodes, nor among three if this host shares it.
    pub fn get_corrected_time(&self, now: Now) -> UnixTime {
        let get_time = |time: &Now| time.wall.0.saturating_add((now.instant - time.instant).as_secs());
        let mut times = Vec::from_iter(self.node_times.values().map(get_time));
        times.sort_unstable();
        match (times.get(times.len().saturating_sub(1) / 2).copied(), times.get(times.len() / 2).copied()) {
            (Some(min_time), _) if now.wall.0 < min_time => UnixTime(min_time),
            (_, Some(max_time)) if now.wall.0 > max_time.saturating_add(NODE_TIME_ERROR_S) => UnixTime(max_time),
            _ => now.wall,
        }
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn blindrelay_transport::Tap>) {
        self.endpoint.set_tap(tap);
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> &Counters {
        self.endpoint.counters()
    }

    /// Obtains serials for those `subscribers` who need no readmission. Ends with [`AdminEvent::Issued`] or [`AdminEvent::Failed`].
    pub fn start_issue(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Issue, channel, subscribers)
    }

    /// Obtains serials for all `subscribers`, and undoes their removals. Ends like [`start_issue`](Self::start_issue).
    pub fn start_readmission(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Readmission, channel, subscribers)
    }

    /// Voids the tickets of `subscribers`. Ends with [`AdminEvent::Removed`] or [`AdminEvent::Failed`].
    pub fn start_removal(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Removal, channel, subscribers)
    }

    /// Like [`start_removal`](Self::start_removal), and revokes at least the serials up to `min_serial`. The caller must
    /// keep later tickets above `min_serial` even if the request fails.
    pub fn start_removal_up_to(
        &mut self,
        now: Now,
        channel: StreamId,
        subscribers: Vec<SubscriberId>,
        min_serial: Serial,
    ) -> RequestId {
        let (request, previous) =
            (self.allocate_request_id(), Register::removed(Serial(min_serial.0.saturating_sub(1))));
        let entries = subscribers.into_iter().map(|subscriber| (subscriber, previous)).collect();
        self.coordinator.start_request(now.instant, request, Kind::Removal, channel, entries);
        request
    }

    /// Like [`start_merge`](Self::start_merge) without its read, so the result repeats the values in `entries`.
    pub fn start_write(&mut self, now: Now, channel: StreamId, entries: Vec<Entry>) -> RequestId {
        let request = self.allocate_request_id();
        self.coordinator.start_request(now.instant, request, Kind::Write, channel, entries);
        request
    }

    /// Reads registers from a majority. Ends with [`AdminEvent::Read`] or [`AdminEvent::Failed`].
    pub fn start_read(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Read, channel, subscribers)
    }

    /// Like [`start_read`](Self::start_read) of the [key](crate::tables::get_field_key) of `field` for each of `members`.
    pub fn start_field_read(&mut self, now: Now, table: StreamId, field: u8, members: Vec<SubscriberId>) -> RequestId {
        let request = self.allocate_request_id();
        self.coordinator.start_field_read(now.instant, request, table, field, members);
        request
    }

    /// Like [`start_read`](Self::start_read), in one round. A result may be on a minority only, so use it only to check that
    /// registers still have values that are known to be stored.
    pub fn start_peek(&mut self, now: Now, channel: StreamId, subscribers: Vec<SubscriberId>) -> RequestId {
        self.start_request(now, Kind::Peek, channel, subscribers)
    }

    /// Raises registers to at least the values in `entries`. Ends like [`start_read`](Self::start_read).
    pub fn start_merge(&mut self, now: Now, channel: StreamId, entries: Vec<Entry>) -> RequestId {
        let request = self.allocate_request_id();
        self.coordinator.start_request(now.instant, request, Kind::Read, channel, entries);
        request
    }

    /// Lists the ticket holders of `channel`. Ends with [`AdminEvent::Listed`] or [`AdminEvent::Failed`].
    pub fn start_listing(&mut self, now: Now, channel: StreamId) -> RequestId {
        self.insert_listing(self.create_listing(now, channel))
    }

    /// Like [`start_listing`](Self::start_listing), but lists every key of `channel` that has a register.
    pub fn start_full_listing(&mut self, now: Now, channel: StreamId) -> RequestId {
        self.insert_listing(self.create_listing(now, channel).include_removed())
    }

    fn create_listing(&self, now: Now, channel: StreamId) -> Listing {
        Listing::new(channel, now.instant + self.coordinator.timeout, self.links.get_node_count())
    }

    fn insert_listing(&mut self, listing: Listing) -> RequestId {
        let request = self.allocate_request_id();
        self.listings.insert(request, (listing, self.coordinator.timeout));
        self.send_listing_requests();
        request
    }

    /// Asks every node for its state, and about the publisher of `channel`. Ends with [`AdminEvent::Status`] when all
    /// have answered, after 5 s without any answer, or at least 2 s after the latest. See [`limit_survey_timeout`].
    pub fn start_status(&mut self, now: Now, channel: Option<StreamId>) -> RequestId {
        let deadline = now.instant + limit_survey_timeout(self.coordinator.timeout, FIRST_STATUS_TIMEOUT);
        self.start_survey(Survey { channel, start: now.instant, deadline, next_poll: None, statuses: BTreeMap::new() })
    }

    /// Sends the manifests to every node, which no other request does. Ends with [`AdminEvent::Status`] when all nodes
    /// have stored them, or after 5 s.
    pub fn start_push(&mut self, now: Now) -> RequestId {
        self.links.start_sharing(&mut self.endpoint);
        self.follow_applied_roster(now);
        let deadline = now.instant + limit_survey_timeout(self.coordinator.timeout, PUSH_TIMEOUT);
        let next_poll = Some(now.instant + PUSH_POLL_INTERVAL);
        self.start_survey(Survey { channel: None, start: now.instant, deadline, next_poll, statuses: BTreeMap::new() })
    }

    /// Adopts the manifests of `trust`. Pending requests start over if a node has moved or was replaced.
    pub fn merge_trust(&mut self, now: Now, trust: &Trust) {
        if self.links.merge_trust(now.instant, &mut self.endpoint, trust) >= Change::Address {
            self.restart_requests(now);
        }
    }

    /// Keeps a roster change that is signed and not yet pushed from cutting this client off.
    fn follow_applied_roster(&mut self, now: Now) {
        if self.links.follow_applied_roster(&mut self.endpoint, &self.received_trust) == Change::Membership {
            self.restart_requests(now);
        }
    }

    fn restart_requests(&mut self, now: Now) {
        self.coordinator.set_membership(self.links.membership().hash, self.links.get_node_count());
        self.node_times.clear();
        for survey in self.surveys.values_mut() {
            survey.statuses.clear();
            survey.deadline = now.instant + limit_survey_timeout(self.coordinator.timeout, FIRST_STATUS_TIMEOUT);
        }
        let node_count = self.links.get_node_count();
        self.listings.values_mut().for_each(|(listing, _)| listing.reset_nodes(node_count));
        self.send_listing_requests();
        (0..node_count).for_each(|slot| self.repeat_surveys(slot));
    }

    /// Returns the next request that has ended.
    pub fn poll_event(&mut self) -> Option<AdminEvent> {
        self.reports.pop().or_else(|| {
            let (request, result) = self.coordinator.poll_outcome()?;
            Some(match result {
                Ok((kind @ (Kind::Issue | Kind::Readmission), registers)) => {
                    let create_issuance = |register: Register| Issuance {
                        previous_state: register.state,
                        serial: kind.issues_ticket(register).then(|| register.get_next_serial()),
                    };
                    AdminEvent::Issued { request, issuances: registers.into_iter().map(create_issuance).collect() }
                }
                Ok((Kind::Removal, registers)) => AdminEvent::Removed { request, registers },
                Ok((Kind::Read | Kind::Peek | Kind::Write, registers)) => AdminEvent::Read { request, registers },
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
        let entries = subscribers.into_iter().map(|subscriber| (subscriber, Register::default())).collect();
        self.coordinator.start_request(now.instant, request, kind, channel, entries);
        request
    }

    fn start_survey(&mut self, survey: Survey) -> RequestId {
        let request = self.allocate_request_id();
        self.links.broadcast_request(&mut self.endpoint, &survey.create_request(request));
        self.surveys.insert(request, survey);
        request
    }

    fn repeat_surveys(&mut self, slot: usize) {
        for (request, survey) in &self.surveys {
            self.links.send_request(&mut self.endpoint, slot, &survey.create_request(*request));
        }
    }

    fn send_listing_requests(&mut self) {
        for (id, (listing, _)) in &mut self.listings {
            while let Some((slot, request)) = listing.poll_request(id.0) {
                self.links.send_request(&mut self.endpoint, slot, &request);
            }
        }
    }

    fn send_batch_requests(&mut self) {
        while let Some((slot, request)) = self.coordinator.poll_request() {
            let Some(before) = self.links.get_serving_status(&self.endpoint, slot) else { continue };
            self.links.send_batch_request(
                &mut self.endpoint,
                slot,
                &request,
                self.coordinator.get_field_keys(&request),
            );
            if let Request::Read { tag, .. } | Request::Prepare { tag, .. } | Request::Write { tag, .. } = request
                && let Some(after) = self.links.get_serving_status(&self.endpoint, slot)
            {
                self.transfers.entry(slot).or_default().record_request(tag.operation, before.bulk, after.bulk);
            }
        }
    }

    /// Extends the deadlines of the requests that wait for a transfer that has advanced. The progress is dated to when a
    /// majority was last heard, because no request finishes without one.
    fn record_transfer_progress(&mut self) {
        let node_count = self.links.get_node_count();
        let get_status = |slot| self.links.get_serving_status(&self.endpoint, slot);
        for (slot, transfer) in &mut self.transfers {
            let Some(progress) = get_status(*slot).and_then(|status| transfer.poll_progress(status.bulk)) else {
                continue;
            };
            let receive_times = (0..node_count).filter_map(get_status).map(|status| status.last_received);
            let Some(time) = find_majority_value(node_count, receive_times) else { continue };
            for operation in progress.sending_operations {
                self.coordinator.record_send_progress(time, operation);
            }
            if progress.is_receiving {
                self.coordinator.record_receive_progress(time);
                for (listing, timeout) in self.listings.values_mut() {
                    listing.deadline = listing.deadline.max(time + *timeout);
                }
            }
        }
    }

    fn handle_link_event(&mut self, now: Now, event: LinkEvent) {
        match event {
            LinkEvent::Connected(slot) => {
                self.transfers.entry(slot).or_default().handle_connection();
                self.repeat_surveys(slot);
                self.follow_applied_roster(now);
            }
            LinkEvent::Refused(error) => {
                let error = RequestError::Refused(Refusal::Untrusted(error));
                self.coordinator.fail_all_requests(error);
                let requests = std::mem::take(&mut self.listings).into_keys();
                self.reports.extend(requests.map(|request| AdminEvent::Failed { request, error }));
            }
            LinkEvent::Manifests(manifests) => {
                if let Some(applied) = manifests.first() {
                    // `verify_manifests` counts an invalid one.
                    _ = self.received_trust.update_manifest(applied.clone(), UnixTime(0));
                }
                let trust = self.links.verify_manifests(now, &mut self.endpoint, manifests);
                self.merge_trust(now, &trust);
                self.follow_applied_roster(now);
            }
            LinkEvent::Reply { slot, reply, .. } => self.handle_reply(now.instant, slot, reply),
        }
    }

    fn handle_reply(&mut self, now: Instant, slot: usize, reply: Reply) {
        if matches!(reply, Reply::Registers { .. } | Reply::Acknowledgement { .. } | Reply::Holders { .. }) {
            self.transfers.entry(slot).or_default().record_reply();
        }
        match reply {
            Reply::Serving => {
                self.coordinator.handle_connection(slot);
                self.listings.values_mut().for_each(|(listing, _)| listing.handle_connection(slot));
            }
            Reply::Registers { tag, values, wall } => {
                self.node_times.insert(slot, Now { instant: now, wall });
                self.coordinator.handle_registers(now, slot, tag, values);
            }
            Reply::PackedRegisters { tag, values, wall, runs } => {
                let Some(registers) = decode_runs(&runs) else { return };
                self.handle_reply(
                    now,
                    slot,
                    Reply::Registers { tag, values: RegisterValues { registers, ..values }, wall },
                );
            }
            Reply::Stored { tag, boot, peer_boots } => {
                self.coordinator.record_peer_boots(slot, tag, boot, peer_boots);
                self.handle_reply(now, slot, Reply::Acknowledgement { tag, result: Ok(boot) });
            }
            Reply::Acknowledgement { tag, result } => self.coordinator.handle_acknowledgement(now, slot, tag, result),
            Reply::Status { operation, status } => {
                if let Some(survey) = self.surveys.get_mut(&RequestId(operation)) {
                    let is_new = survey.statuses.insert(slot, status).is_none();
                    if is_new && survey.next_poll.is_none() {
                        // On a network that delayed this answer, the others may need as long again.
                        let limit = STATUS_TIMEOUT.max(now - survey.start);
                        survey.deadline = now + limit_survey_timeout(self.coordinator.timeout, limit);
                    }
                }
            }
            Reply::Holders { tag, page } => {
                let Some((listing, timeout)) = self.listings.get_mut(&RequestId(tag.operation)) else { return };
                listing.add_page(slot, tag.nonce, page);
                listing.deadline = now + *timeout;
            }
            _ => {}
        }
    }

    fn finish_listings(&mut self, now: Instant) {
        let node_count = self.links.get_node_count();
        let has_ended = |_: &_, (listing, _): &mut (Listing, _)| listing.is_complete() || listing.deadline <= now;
        for (request, (listing, timeout)) in self.listings.extract_if(.., has_ended) {
            self.reports.push(if listing.is_complete() {
                AdminEvent::Listed { request, subscribers: listing.into_subscribers() }
            } else {
                AdminEvent::Failed { request, error: RequestError::Timeout { node_count, timeout } }
            });
        }
    }

    fn advance_surveys(&mut self, now: Instant) {
        let manifest = self.links.trust().manifest_id();
        self.surveys.retain(|request, survey| {
            let entries = self.links.membership().nodes.iter().enumerate();
            let nodes: Vec<_> = entries
                .map(|(slot, node)| NodeReport {
                    address: node.contact.address,
                    status: survey.statuses.get(&slot).copied(),
                    refusal: self.links.get_refusal(slot),
                })
                .collect();
            let is_final = |status: NodeStatus| {
                survey.next_poll.is_none() || [status.manifest, status.stored_manifest] == [manifest; 2]
            };
            let has_answered = |node: &NodeReport| node.refusal.is_some() || node.status.is_some_and(is_final);
            if survey.deadline <= now || nodes.iter().all(has_answered) {
                self.reports.push(AdminEvent::Status { request: *request, nodes });
                return false;
            }
            if survey.next_poll.is_some_and(|time| time <= now) {
                survey.next_poll = Some(now + PUSH_POLL_INTERVAL);
                self.links.broadcast_request(&mut self.endpoint, &survey.create_request(*request));
            }
            true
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
        if self.links.find_majority_fork().is_some() {
            self.merge_trust(now, &self.trust().clone());
        }
        self.links.advance(now.instant, &mut self.endpoint);
        self.record_transfer_progress();
        self.coordinator.advance(now.instant);
        self.send_batch_requests();
        self.finish_listings(now.instant);
        self.send_listing_requests();
        self.advance_surveys(now.instant);
        self.endpoint.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let survey_times = self.surveys.values().flat_map(|survey| [Some(survey.deadline), survey.next_poll]);
        let listing_times = self.listings.values().map(|(listing, _)| Some(listing.deadline));
        let timeouts = [self.links.poll_timeout(), self.coordinator.poll_timeout(), self.endpoint.poll_timeout()];
        find_earliest(timeouts.into_iter().chain(survey_times).chain(listing_times))
    }
}
