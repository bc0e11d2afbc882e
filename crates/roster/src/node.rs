//! A roster node: authenticates links, and passes their requests to the replica.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_net::ContinuityMonitor;
use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::manifest_fetch::{ManifestFetcher, ManifestResponder};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Delegated, Entropy, Identity, Incarnation, Instant, ManifestId, Node, Now, Outbox, Role, StreamId,
    SubscriberId, Trust, TrustError, UnixTime, VerifyingKey,
};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Features, LinkId};

use crate::links::{Change, LinkEvent, NodeLinks, ROSTER_FEATURES, send_message, send_ordered_message};
use crate::manifest_exchange::ManifestExchange;
use crate::membership::MembershipError;
use crate::message::{
    Assignment, Batch, BootId, FeedRequest, HELLO_CONTEXT, Hello, MAX_BATCH_ENTRY_COUNT, MAX_RECEIPT_COUNT,
    ManifestUpdate, NodeState, NodeStatus, PeerBoots, Principal, ProbeReply, ProbeRequest, RECEIPT_CONTEXT, Receipt,
    Refusal, RegisterValues, Reply, Request, Update, WriteTag,
};
use crate::packing::{KeyListCache, pack_reply};
use crate::presence::{Occupancy, Presence};
use crate::protocol::registration::get_max_incarnation_number;
use crate::protocol::replica::{Completion, HistoryLimits, Limits, Replica};
use crate::register::get_completion_channel;
use crate::storage::Records;
use crate::tables;
use crate::{DropReason, MAX_ENTRY_COUNT};

/// The most revocations in a reply to a probe datagram. Each takes up to 21 bytes.
const DATAGRAM_PAGE_ENTRY_COUNT: usize = 32;
/// A report on claims is at most as long as this many revocations.
const CLAIM_REPORT_ENTRY_COUNT: usize = 5;
/// The most revocations in a reply to a reliable probe.
const FETCH_PAGE_ENTRY_COUNT: usize = 16_384;
/// An initial history takes at most 35 ms for each node at 2 Mbit/s. A longer one travels in probe datagrams.
const HISTORY_LIMITS: HistoryLimits = HistoryLimits { max_initial_count: 512, page_count: DATAGRAM_PAGE_ENTRY_COUNT };

/// A node that has not run for this long may be a restored memory snapshot. It recovers again, unless its
/// [`ContinuityMonitor`] shows that only the process was paused.
const MAX_CLOCK_GAP: Duration = Duration::from_secs(1);
/// An idle node runs at this interval, so that it sees no gap.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The settings of a [`RosterNode`].
#[derive(Clone, Debug)]
pub struct RosterConfig {
    /// The node's keys, which the manifest of `trust` lists.
    pub identity: Identity,
    /// The organization and the first manifest.
    pub trust: Trust,
    /// The most subscribers that the node records.
    pub max_entry_count: usize,
    /// Whether the key has never served, so that no claim can have been lost with an earlier process. A daemon cannot
    /// know that, because its disk may have been erased.
    pub is_first_start: bool,
}

impl RosterConfig {
    /// Returns the settings with the default limit, [`MAX_ENTRY_COUNT`].
    pub fn new(identity: Identity, trust: Trust) -> Self {
        Self { identity, trust, max_entry_count: MAX_ENTRY_COUNT, is_first_start: false }
    }
}

/// A snapshot of a [`RosterNode`].
#[derive(Clone, Debug, Default)]
pub struct RosterStats {
    /// What the node reports to administrators.
    pub status: NodeStatus,
    /// The authenticated links of clients and peers.
    pub session_count: usize,
    /// The probes answered so far.
    pub probe_count: u64,
    /// The writes acknowledged so far.
    pub write_count: u64,
    /// The removals that the node had lost, and that publishers have restored.
    pub restored_count: u64,
    /// Dropped input and refusals by reason.
    pub counters: Counters,
}

struct Session {
    principal: Principal,
    /// A link with another membership can only exchange manifests.
    has_same_membership: bool,
    exchange: ManifestExchange,
    key_lists: KeyListCache<Vec<SubscriberId>>,
}

impl Session {
    fn send_manifest_update(&mut self, endpoint: &mut Endpoint, link: LinkId, trust: &Trust) {
        if let Some(update) = self.exchange.poll_update(trust, true) {
            send_ordered_message(endpoint, link, &Reply::Manifests(update));
        }
    }
}

/// One replica of the roster.
///
/// Storage writes are outputs. After each `advance`, the driver calls [`poll_storage_write`](Self::poll_storage_write),
/// makes the records durable without blocking the node, and calls [`finish_storage_write`](Self::finish_storage_write).
pub struct RosterNode {
    endpoint: Endpoint,
    signing_key: VerifyingKey,
    entropy: Entropy,
    peers: NodeLinks,
    replica: Replica<(LinkId, WriteTag)>,
    sessions: BTreeMap<LinkId, Session>,
    /// The newest link of each peer, and the instance that has sent a sync on it.
    peer_instances: BTreeMap<VerifyingKey, (LinkId, Option<BootId>)>,
    presence: Presence,
    stored_manifest: ManifestId,
    has_manifest_write_failed: bool,
    manifest_responder: ManifestResponder,
    /// Asks nodes that the manifest does not list. They may be the members of a later one.
    manifest_fetcher: ManifestFetcher,
    /// The time of the latest `advance`. The sessions' credentials are checked whenever its second changes.
    advance_time: Now,
    /// The time of the latest check for a gap in the clock.
    clock_check_time: Instant,
    continuity_monitor: Option<ContinuityMonitor>,
    probe_count: u64,
    write_count: u64,
    restored_count: u64,
}

impl RosterNode {
    /// Starts a node from the `stored` contents of its disk, which may be stale or empty.
    ///
    /// `entropy` supplies the boot ID, so a simulator must not give two instances the same seed.
    pub fn new(config: RosterConfig, stored: Records, now: Now, mut entropy: Entropy) -> Result<Self, MembershipError> {
        let RosterConfig { identity, trust, max_entry_count, is_first_start } = config;
        let signing_key = identity.public().signing;
        let peers = NodeLinks::new(trust, identity.clone(), Principal::Node(signing_key), true);
        let assignment = peers.membership().find_assignment(&signing_key)?;
        let limits = Limits { max_entry_count, history: HISTORY_LIMITS };
        let features = Features::WITH_DISTRIBUTOR_RECEIPTS.union(ROSTER_FEATURES);
        let endpoint =
            Endpoint::new(EndpointConfig { identity: Some(identity), features, ..Default::default() }, entropy.fork());
        let mut replica = Replica::new(BootId(entropy.generate_array()), assignment, stored, limits);
        if is_first_start {
            replica.record_first_start();
        }
        Ok(Self {
            endpoint,
            signing_key,
            replica,
            manifest_fetcher: ManifestFetcher::new(peers.trust().clone(), entropy.fork()),
            entropy,
            stored_manifest: peers.trust().manifest_id(),
            manifest_responder: ManifestResponder::new(peers.trust().organization()),
            peers,
            has_manifest_write_failed: false,
            sessions: BTreeMap::new(),
            peer_instances: BTreeMap::new(),
            presence: Presence::default(),
            advance_time: now,
            clock_check_time: now.instant,
            continuity_monitor: None,
            probe_count: 0,
            write_count: 0,
            restored_count: 0,
        })
    }

    /// Returns the node's manifests. The driver stores them when they change.
    pub fn trust(&self) -> &Trust {
        self.peers.trust()
    }

    /// Reports that the node's next start would load the manifests `id`.
    pub fn set_stored_manifest(&mut self, id: ManifestId) {
        self.stored_manifest = id;
    }

    /// Reports whether the driver's latest attempt to write the manifests to the database has failed.
    pub fn set_manifest_write_failed(&mut self, has_failed: bool) {
        self.has_manifest_write_failed = has_failed;
    }

    /// Returns what the node reports to administrators.
    pub fn get_status(&self) -> NodeStatus {
        let status = self.replica.get_status(self.advance_time.instant);
        NodeStatus {
            state: if self.has_manifest_write_failed { NodeState::StorageFailed } else { status.state },
            manifest: self.trust().manifest_id(),
            stored_manifest: self.stored_manifest,
            ..status
        }
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn blindrelay_transport::Tap>) {
        self.endpoint.set_tap(tap);
    }

    /// Closes the links of clients and peers, which then reconnect without waiting for a timeout.
    pub fn close_sessions(&mut self) {
        std::mem::take(&mut self.sessions).into_keys().for_each(|link| self.endpoint.close(link));
    }

    /// Lets the node keep serving after a pause that `monitor` tells from a restore. It needs the system clock.
    pub fn set_continuity_monitor(&mut self, monitor: ContinuityMonitor) {
        self.continuity_monitor = Some(monitor);
    }

    /// Returns the current figures.
    pub fn get_stats(&self) -> RosterStats {
        RosterStats {
            status: self.get_status(),
            session_count: self.sessions.len(),
            probe_count: self.probe_count,
            write_count: self.write_count,
            restored_count: self.restored_count,
            counters: self.endpoint.counters().clone(),
        }
    }

    /// Returns records to append to storage and fsync. It returns no more until that write has finished.
    pub fn poll_storage_write(&mut self, now: Now) -> Option<Records> {
        // Every write passes this point between its arrival and its acknowledgement.
        if let Some(monitor) = &mut self.continuity_monitor {
            monitor.record_step(self.clock_check_time);
        }
        self.replica.poll_storage_write(now.instant)
    }

    /// Reports the end of the storage write. Unless it `is_durable`, the node repeats it later.
    pub fn finish_storage_write(&mut self, now: Now, is_durable: bool) {
        self.check_clock_gap(now.instant);
        let had_error = self.replica.has_storage_failed();
        self.replica.finish_storage_write(now.instant, is_durable);
        self.send_completions();
        if !is_durable {
            self.endpoint.counters_mut().increment(DropReason::StorageFailed);
        } else if had_error {
            self.announce_serving();
        }
    }

    /// Adopts the manifests of `trust`, and passes them on.
    ///
    /// With other roster keys the node stops serving the old membership, and recovers in the new one if it is listed.
    pub fn merge_trust(&mut self, now: Now, trust: &Trust) {
        let old_generation = self.peers.membership().generation;
        let change = self.peers.merge_trust(now.instant, &mut self.endpoint, trust);
        if change == Change::None {
            return;
        }
        for (link, session) in &mut self.sessions {
            session.send_manifest_update(&mut self.endpoint, *link, self.peers.trust());
        }
        // A recovery must not count the replies of an instance at a former address.
        // Nor may it keep the positions of an earlier generation of the same nodes.
        let is_outdated = change == Change::Address || self.peers.membership().generation > old_generation;
        if change == Change::Membership || (is_outdated && self.replica.get_serving_boot().is_none()) {
            self.close_sessions();
            self.peers.reconnect(&mut self.endpoint);
            self.restart_replica();
        }
        self.verify_sessions(now.wall);
    }

    /// Draws a new boot ID and recovers again. Clients repeat their requests when the node announces that it serves.
    fn restart_replica(&mut self) {
        let assignment = self.peers.membership().find_assignment(&self.signing_key).ok();
        self.replica.restart(BootId(self.entropy.generate_array()), assignment);
        if let Some(Assignment { node_count, slot, .. }) = assignment {
            (0..node_count).filter(|peer| *peer != slot).for_each(|peer| self.replica.handle_connection(peer.into()));
        }
    }

    /// Runs before any input is processed. A node without peers has nothing to recover from.
    fn check_clock_gap(&mut self, now: Instant) {
        if now >= self.clock_check_time + MAX_CLOCK_GAP
            && self.peers.get_node_count() > 1
            && !self.continuity_monitor.as_mut().is_some_and(ContinuityMonitor::verify_continuity)
        {
            self.endpoint.counters_mut().increment(DropReason::ClockGap);
            self.restart_replica();
        }
        self.clock_check_time = self.clock_check_time.max(now);
    }

    fn handle_manifest_update(&mut self, now: Now, link: LinkId, update: ManifestUpdate) {
        let trust = self.peers.verify_manifests(now, &mut self.endpoint, update.manifests);
        self.sessions.entry(link).and_modify(|session| session.exchange.peer_id = update.id);
        self.merge_trust(now, &trust);
        if let Some(session) = self.sessions.get_mut(&link) {
            session.send_manifest_update(&mut self.endpoint, link, self.peers.trust());
        }
    }

    /// Ends the sessions whose credential has expired or was revoked. Their signatures were checked at the start.
    fn verify_sessions(&mut self, wall: UnixTime) {
        let find_error = |session: &Session| {
            let Principal::Client(credential) = &session.principal else { return None };
            let credential = credential.get_unverified();
            let is_revoked = self.trust().is_revoked(&credential.identity.signing);
            is_revoked.then_some(TrustError::Revoked).or((credential.expiry <= wall).then_some(TrustError::Expired))
        };
        let refused: Vec<_> =
            self.sessions.iter().filter_map(|(link, session)| Some((*link, find_error(session)?))).collect();
        refused.into_iter().for_each(|(link, error)| self.refuse_link(link, error));
    }

    fn refuse_link(&mut self, link: LinkId, error: TrustError) {
        self.sessions.remove(&link);
        self.endpoint.counters_mut().increment(DropReason::CredentialRefused);
        send_message(&mut self.endpoint, link, &Reply::Refused(error));
        self.endpoint.close(link);
    }

    fn verify_hello(&self, now: Now, link: LinkId, hello: &Hello) -> Result<(), TrustError> {
        let key = match &hello.principal {
            Principal::Client(credential) => {
                let credential = self.trust().verify_credential(credential, now.wall)?;
                (!matches!(credential.role, Role::Reporter | Role::Enrollment { .. }))
                    .then_some(&credential.identity.signing)
            }
            Principal::Node(key) => self.peers.membership().find_assignment(key).is_ok().then_some(key),
        };
        let key = key.ok_or(TrustError::Unauthorized)?;
        let binding = self.endpoint.get_channel_binding(link).ok_or(TrustError::InvalidSignature)?;
        let is_valid = key.verify(HELLO_CONTEXT, &[&binding, &hello.membership.0], &hello.signature);
        is_valid.then_some(()).ok_or(TrustError::InvalidSignature)
    }

    fn handle_hello(&mut self, now: Now, link: LinkId, hello: Hello) {
        if let Err(error) = self.verify_hello(now, link, &hello) {
            if matches!(hello.principal, Principal::Node(_))
                && self.trust().needs_download(hello.manifest)
                && let Some(status) = self.endpoint.get_status(link)
            {
                self.manifest_fetcher.merge_applied_trust(self.peers.trust());
                self.manifest_fetcher.add_source(now.instant, status.address);
            }
            return self.refuse_link(link, error);
        }
        if let Principal::Node(key) = hello.principal {
            self.peer_instances.insert(key, (link, None));
        }
        let trust = self.peers.trust();
        let mut session = Session {
            principal: hello.principal,
            has_same_membership: hello.membership == self.peers.membership().hash,
            exchange: ManifestExchange::new(trust.manifest_id(), hello.manifest),
            key_lists: KeyListCache::default(),
        };
        session.exchange.is_peer_withholding = matches!(&session.principal, Principal::Client(credential)
            if matches!(credential.get_unverified().role, Role::Administrator | Role::Monitor | Role::Membership(_)));
        self.endpoint.set_authorized(link);
        send_message(&mut self.endpoint, link, &Reply::Welcome { manifest: trust.manifest_id() });
        session.send_manifest_update(&mut self.endpoint, link, trust);
        if session.has_same_membership && self.replica.get_serving_boot().is_some() {
            send_message(&mut self.endpoint, link, &Reply::Serving);
        }
        self.sessions.insert(link, session);
    }

    fn announce_serving(&mut self) {
        let is_serving = self.replica.get_serving_boot().is_some();
        for (link, _) in self.sessions.iter().filter(|(_, session)| is_serving && session.has_same_membership) {
            send_message(&mut self.endpoint, *link, &Reply::Serving);
        }
    }

    /// Closes `link` if a packed `request` is invalid, so that the client repeats it with an empty cache.
    fn unpack_request(&mut self, link: LinkId, request: Request) -> Result<Request, DropReason> {
        let Request::Packed(packed) = request else { return Ok(request) };
        let session = self.sessions.get_mut(&link).ok_or(DropReason::UnauthenticatedRequest)?;
        session.key_lists.unpack_request(*packed).ok_or_else(|| {
            self.sessions.remove(&link);
            self.endpoint.close(link);
            DropReason::MalformedMessage
        })
    }

    fn handle_request(&mut self, now: Now, link: LinkId, payload: &[u8], is_datagram: bool) -> Result<(), DropReason> {
        let request = decode(payload).map_err(|_| DropReason::MalformedMessage)?;
        let is_packed = matches!(request, Request::Packed(_));
        let request = self.unpack_request(link, request)?;
        let Some(session) = self.sessions.get(&link) else {
            let Request::Hello(hello) = request else { return Err(DropReason::UnauthenticatedRequest) };
            self.handle_hello(now, link, *hello);
            return Ok(());
        };
        let role = match &session.principal {
            Principal::Client(credential) => Some(credential.get_unverified().role),
            Principal::Node(_) => None,
        };
        let can_read = |id| match &session.principal {
            Principal::Client(credential) => {
                tables::can_read(credential.get_unverified(), id, |table| self.replica.iterate_keys(table))
            }
            Principal::Node(_) => false,
        };
        let reply = match (request, role) {
            (Request::Manifests(update), _) => {
                self.handle_manifest_update(now, link, update);
                return Ok(());
            }
            _ if !session.has_same_membership => return Err(DropReason::MembershipMismatch),
            (Request::Probe(request), Some(Role::Publisher(channel))) => self
                .answer_probe(now.instant, channel, &request, is_datagram)
                .map(|reply| self.sign_probe_reply(channel, reply)),
            (Request::Observe { channel, nonce, feed }, Some(Role::Distributor)) => {
                let Occupancy { is_vacant, has_media, .. } =
                    self.presence.get_observed_occupancy(now.instant, &channel);
                let reply = self.create_probe_reply(now.instant, channel, nonce, Some(&feed), is_datagram);
                let reply = reply.map(|reply| ProbeReply { is_vacant, has_media, ..reply });
                match self.endpoint.has_feature(link, Features::DISTRIBUTOR_RECEIPTS) {
                    true => reply.map(|reply| self.sign_probe_reply(channel, reply)),
                    false => reply.map(Reply::Probe),
                }
            }
            _ if is_datagram => return Err(DropReason::UnauthorizedRequest),
            (Request::End { incarnation }, Some(Role::Publisher(channel))) => {
                self.presence.record_end(&channel, incarnation);
                self.replica.record_end(channel, incarnation);
                return Ok(());
            }
            (Request::Restore { nonce, receipts }, Some(Role::Publisher(channel)))
            | (Request::RestoreObserved { channel, nonce, receipts }, Some(Role::Distributor)) => {
                self.restore_receipts(channel, &receipts)?;
                self.replica
                    .get_serving_boot()
                    .map(|_| Reply::Instances { nonce, instances: self.replica.list_instances() })
            }
            (Request::Read { subscribers, .. }, _) if subscribers.len() > MAX_BATCH_ENTRY_COUNT => {
                return Err(DropReason::MalformedMessage);
            }
            (Request::Read { tag, channel, subscribers }, _) if can_read(channel) => {
                self.create_registers_reply(now, tag, &channel, &subscribers)
            }
            (Request::List { tag, channel, start, bucket_mask }, _) if can_read(channel) => {
                self.replica.list_holders(&channel, start, bucket_mask).map(|page| Reply::Holders { tag, page })
            }
            (Request::Prepare { tag, batch }, Some(_)) => {
                let Batch { channel, update: Update::Subscribers(entries), .. } = batch.get_unverified() else {
                    return Err(DropReason::MalformedMessage);
                };
                self.handle_write(now, link, tag, &batch, false)?;
                let subscribers: Vec<_> = entries.iter().map(|(subscriber, _)| *subscriber).collect();
                self.create_registers_reply(now, tag, channel, &subscribers)
            }
            (Request::Write { tag, batch }, Some(_)) => return self.handle_write(now, link, tag, &batch, true),
            (Request::Confirm { tag }, Some(_)) => {
                self.replica.get_serving_boot().map(|boot| Reply::Acknowledgement { tag, result: Ok(boot) })
            }
            (Request::Status { operation, channel }, Some(_)) => {
                let publisher = channel.and_then(|channel| self.presence.get_status(now.instant, &channel));
                Some(Reply::Status { operation, status: NodeStatus { publisher, ..self.get_status() } })
            }
            (Request::Sync(request), None) => {
                if let Principal::Node(key) = &session.principal
                    && let Some((newest_link, boot)) = self.peer_instances.get_mut(key)
                {
                    // A request on an older link may be a delayed one of an earlier instance.
                    *boot = request.checkpoints.last().map(|cursor| cursor.boot).filter(|_| *newest_link == link);
                }
                if self.replica.is_rolled_back(&request) {
                    self.endpoint.counters_mut().increment(DropReason::RolledBack);
                    self.restart_replica();
                }
                Some(Reply::Sync {
                    manifest: self.trust().manifest_id(),
                    reply: Box::new(self.replica.answer_sync(&request)),
                })
            }
            _ => return Err(DropReason::UnauthorizedRequest),
        };
        let reply = reply.ok_or(DropReason::Recovering)?;
        let reply = if is_packed { pack_reply(reply) } else { reply };
        if is_datagram {
            self.endpoint.send_datagram(link, &encode(&reply));
        } else {
            send_message(&mut self.endpoint, link, &reply);
        }
        Ok(())
    }

    fn list_peer_boots(&self) -> PeerBoots {
        self.peers.list_signing_keys().iter().map(|key| self.peer_instances.get(key)?.1).collect()
    }

    /// Returns `None` unless the node is serving.
    fn create_registers_reply(
        &self,
        now: Now,
        tag: WriteTag,
        channel: &StreamId,
        keys: &[SubscriberId],
    ) -> Option<Reply> {
        let values =
            RegisterValues { peer_boots: self.list_peer_boots(), ..self.replica.read_registers(channel, keys)? };
        Some(Reply::Registers { tag, values, wall: now.wall })
    }

    /// Returns `None` unless the node is serving.
    fn answer_probe(
        &mut self,
        now: Instant,
        channel: StreamId,
        request: &ProbeRequest,
        is_datagram: bool,
    ) -> Option<ProbeReply> {
        let reply = self.create_probe_reply(now, channel, request.nonce, request.feed.as_ref(), is_datagram)?;
        let incarnation = self.replica.get_incarnation(&channel);
        if let Some(completed) = self.replica.get_incarnation(&get_completion_channel(channel)) {
            self.presence.record_completion(now, channel, completed);
        }
        let Occupancy { is_vacant, has_media, is_superseded } =
            self.presence.handle_probe(now, channel, request, incarnation);
        let needs_end = request.is_test_data || request.heartbeat.is_some_and(|heartbeat| heartbeat.is_registered);
        let has_media = has_media || (needs_end && self.replica.get_unended_media_incarnation(channel).is_some());
        Some(ProbeReply { incarnation, is_vacant, has_media, is_superseded, ..reply })
    }

    /// Returns a reply that says nothing about publishers, or `None` unless the node is serving.
    fn create_probe_reply(
        &mut self,
        now: Instant,
        channel: StreamId,
        nonce: u64,
        feed: Option<&FeedRequest>,
        is_datagram: bool,
    ) -> Option<ProbeReply> {
        self.replica.get_serving_boot()?;
        self.probe_count += 1;
        let max_count = match (is_datagram, feed.is_some_and(|feed| feed.claims.is_some())) {
            (false, _) => FETCH_PAGE_ENTRY_COUNT,
            (true, false) => DATAGRAM_PAGE_ENTRY_COUNT,
            (true, true) => DATAGRAM_PAGE_ENTRY_COUNT - CLAIM_REPORT_ENTRY_COUNT,
        };
        Some(ProbeReply {
            nonce,
            manifest: self.trust().manifest_id(),
            incarnation: None,
            is_vacant: false,
            has_media: false,
            is_superseded: false,
            page: feed.and_then(|feed| self.replica.read_feed(now, &channel, feed, max_count)),
        })
    }

    fn sign_probe_reply(&self, channel: StreamId, reply: ProbeReply) -> Reply {
        let Some(page) = reply.page.as_ref().filter(|page| !page.revocations.is_empty()) else {
            return Reply::Probe(reply);
        };
        let signature = self.peers.identity().sign(RECEIPT_CONTEXT, &[&channel.0, &encode(&page.revocations)]);
        Reply::SignedProbe { reply: Box::new(reply), log_length: self.replica.get_log_end().index, signature }
    }

    fn restore_receipts(&mut self, channel: StreamId, receipts: &[Receipt]) -> Result<(), DropReason> {
        if receipts.len() > MAX_RECEIPT_COUNT {
            return Err(DropReason::MalformedMessage);
        }
        for Receipt { revocations, signature } in receipts {
            if !self.signing_key.verify(RECEIPT_CONTEXT, &[&channel.0, &encode(revocations)], signature) {
                return Err(DropReason::UnauthorizedRequest);
            }
            self.restored_count +=
                self.replica.restore_revocations(channel, revocations).ok_or(DropReason::Recovering)?;
        }
        Ok(())
    }

    /// Returns a reservation of the next number, if `update` reserves one that the node knows with another key. Shares,
    /// bundles and key cursors name an incarnation only by its number, so majorities must acknowledge each for one key.
    fn renumber_reservation(&self, channel: StreamId, update: &Update) -> Option<Update> {
        let Update::Incarnation(own) = *update else { return None };
        let stored = [channel, get_completion_channel(channel)].map(|channel| self.replica.get_incarnation(&channel));
        // A sync can replace the stored reservation by `own` before its write arrives.
        let mut known = stored.into_iter().chain([self.presence.get_reservation(&channel)]).flatten();
        known
            .any(|other| other.number == own.number && other != own)
            .then(|| Update::Incarnation(Incarnation { number: own.number.saturating_add(1), ..own }))
    }

    /// Merges `batch` or sends a refusal. If it `needs_acknowledgement`, one is sent once it is durable.
    fn handle_write(
        &mut self,
        now: Now,
        link: LinkId,
        tag: WriteTag,
        batch: &Delegated<Batch>,
        needs_acknowledgement: bool,
    ) -> Result<(), DropReason> {
        let Batch { membership, channel, update } = batch.get_unverified();
        if *membership != self.peers.membership().hash {
            return Err(DropReason::MembershipMismatch);
        }
        if matches!(update, Update::Subscribers(entries) if entries.len() > MAX_BATCH_ENTRY_COUNT) {
            return Err(DropReason::MalformedMessage);
        }
        let max_number = get_max_incarnation_number(now.wall);
        // A publisher and a standby can write concurrently. The author of a lower write gets no acknowledgement, so it
        // does not register and is not superseded: its next probe shows the higher incarnation, which it exceeds.
        let is_outbid =
            matches!(update, Update::Incarnation(own) if Some(*own) < self.replica.get_incarnation(channel));
        // The same holds for a number that another key has reserved, and the node reserves the next one for the author.
        let renumbered = self.renumber_reservation(*channel, update).filter(|_| !is_outbid);
        let update = renumbered.as_ref().unwrap_or(update);
        let result = match self.trust().verify(batch, now.wall) {
            Ok(_) if matches!(update, Update::Incarnation(own) | Update::Completion(own) | Update::TestDataCompletion(own) if own.number > max_number) => {
                Err(Refusal::Untrusted(TrustError::Unauthorized))
            }
            Ok(_)
                if tables::list_membership_scope(batch.credential.get_unverified())
                    .is_some_and(|scope| self.replica.exceeds_quota(scope, channel, update)) =>
            {
                Err(Refusal::Full)
            }
            Ok(_) if !needs_acknowledgement || renumbered.is_some() => {
                self.replica.merge_update(*channel, update).ok_or(DropReason::Recovering)?
            }
            Ok(_) if is_outbid => return Ok(()),
            Ok(_) => self.replica.start_write((link, tag), *channel, update).ok_or(DropReason::Recovering)?,
            Err(error) => Err(Refusal::Untrusted(error)),
        };
        if let (Ok(()), Update::Incarnation(incarnation)) = (result, update)
            && self.replica.get_incarnation(channel) == Some(*incarnation)
        {
            self.presence.reserve_channel(now.instant, *channel, *incarnation);
        }
        result.map_err(|refusal| {
            send_message(&mut self.endpoint, link, &Reply::Acknowledgement { tag, result: Err(refusal) });
            DropReason::WriteRefused
        })
    }

    fn send_completions(&mut self) {
        for completion in self.replica.take_completions() {
            match (completion, self.replica.get_serving_boot()) {
                (Completion::Write((link, tag)), Some(boot)) => {
                    self.write_count += 1;
                    let reply = match self.endpoint.has_feature(link, Features::ROSTER_CRASH_VECTORS) {
                        true => Reply::Stored { tag, boot, peer_boots: self.list_peer_boots() },
                        false => Reply::Acknowledgement { tag, result: Ok(boot) },
                    };
                    send_message(&mut self.endpoint, link, &reply);
                }
                _ => {
                    self.presence.start_serving(self.clock_check_time);
                    self.announce_serving();
                }
            }
        }
    }

    fn handle_event(&mut self, now: Now, event: &Event) {
        if let Some(slot) = self.peers.find_slot(event.link()) {
            return match self.peers.handle_event(now.instant, &mut self.endpoint, slot, event) {
                Some(LinkEvent::Connected(slot)) => self.replica.handle_connection(slot),
                Some(LinkEvent::Reply { slot, reply: Reply::Sync { manifest, reply }, .. }) => {
                    // A recovered node must hold the revoked credentials too. The manifests are on their way.
                    if self.peers.has_manifests(manifest) {
                        self.replica.handle_sync_reply(now.instant, slot, *reply);
                    } else {
                        self.replica.handle_connection(slot);
                    }
                }
                Some(LinkEvent::Manifests(manifests)) => {
                    let trust = self.peers.verify_manifests(now, &mut self.endpoint, manifests);
                    self.merge_trust(now, &trust);
                }
                Some(LinkEvent::Refused(_) | LinkEvent::Reply { .. }) | None => {}
            };
        }
        match event {
            Event::Message { link, payload, .. } | Event::Datagram { link, payload } => {
                if let Err(reason) = self.handle_request(now, *link, payload, matches!(event, Event::Datagram { .. })) {
                    self.endpoint.counters_mut().increment(reason);
                }
            }
            Event::Closed { link } => _ = self.sessions.remove(link),
            Event::Accepted { .. } | Event::Connected { .. } => {}
        }
    }

    fn handle_events(&mut self, now: Now) {
        while let Some(event) = self.endpoint.poll_event() {
            self.handle_event(now, &event);
        }
    }
}

impl AsMut<Self> for RosterNode {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

impl Node for RosterNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.check_clock_gap(now.instant);
        if ManifestResponder::is_request(datagram) {
            let counters = self.endpoint.counters_mut();
            self.manifest_responder.handle_request(self.peers.trust(), source, datagram, counters);
            if let Some([address, _]) =
                self.manifest_responder.take_newer_source().filter(|_| self.manifest_fetcher.is_idle())
            {
                self.manifest_fetcher.merge_applied_trust(self.peers.trust());
                self.manifest_fetcher.add_source(now.instant, address);
            }
            return;
        }
        if ManifestFetcher::is_response(datagram) && !self.manifest_fetcher.is_idle() {
            let old_id = self.manifest_fetcher.trust().manifest_id();
            self.manifest_fetcher.handle_datagram(now, source, datagram);
            if self.manifest_fetcher.trust().manifest_id() != old_id {
                self.merge_trust(now, &self.manifest_fetcher.trust().clone());
            }
            return;
        }
        self.endpoint.handle_datagram(now, source, datagram);
        self.handle_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.check_clock_gap(now.instant);
        if self.advance_time.wall != now.wall {
            self.verify_sessions(now.wall);
            self.replica.discard_idle_feeds(now.instant);
        }
        self.advance_time = now;
        self.handle_events(now);
        self.send_completions();
        self.replica.update_generation(self.peers.membership().generation);
        if self.peers.find_majority_fork().is_some() {
            self.merge_trust(now, &self.trust().clone());
        }
        self.manifest_responder.flush_responses(outbox);
        self.manifest_fetcher.advance(now, outbox);
        self.peers.advance(now.instant, &mut self.endpoint);
        while let Some((slot, request)) = self.replica.poll_sync(now.instant) {
            self.peers.send_request(&mut self.endpoint, slot, &Request::Sync(request));
        }
        self.endpoint.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let check_time = Some(self.clock_check_time + CLOCK_CHECK_INTERVAL);
        let response_time = self.manifest_responder.has_responses().then_some(Instant::ZERO);
        find_earliest([
            response_time,
            self.manifest_fetcher.poll_timeout(),
            self.endpoint.poll_timeout(),
            self.peers.poll_timeout(),
            self.replica.poll_timeout(),
            check_time,
        ])
    }
}
