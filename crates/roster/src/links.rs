//! Authenticated links to every roster node: connection, reconnection and the exchange of manifests.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::timeouts::{PING_TIMEOUT, SLOW_PING_DELAY};
use blindrelay_proto::{
    Identity, Instant, Manifest, ManifestHash, ManifestId, Now, Reachable, RosterEntry, Signed, Signer, Trust,
    TrustError, VerifyingKey,
};
use blindrelay_transport::{Endpoint, Event, Features, Flow, LinkId, LinkStatus};
use serde::Serialize;

use crate::DropReason;
use crate::manifest_exchange::ManifestExchange;
use crate::membership::Membership;
use crate::message::{HELLO_CONTEXT, Hello, Principal, Reply, Request};
use crate::packing::KeyListCache;
use crate::protocol::quorum::get_blocking_count;
use crate::tables::FieldKeys;

/// The optional messages that only links to roster nodes have.
pub(crate) const ROSTER_FEATURES: Features = Features::PACKED_ROSTER_REQUESTS.union(Features::ROSTER_CRASH_VECTORS);
/// A restarted node is silent on its old links. After this much silence plus a round trip, a second link is tried.
const SILENCE_TIMEOUT: Duration = SLOW_PING_DELAY.saturating_add(PING_TIMEOUT);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// Longer messages use the bulk flow, so that they do not delay short ones.
const MAX_CONTROL_LENGTH: usize = 4096;
/// The number of its own most recent manifest IDs that a side recognizes.
const MANIFEST_HISTORY_LENGTH: usize = 8;

/// Sends `message` reliably. Only short messages keep their order.
pub(crate) fn send_message(endpoint: &mut Endpoint, link: LinkId, message: &impl Serialize) {
    let payload = encode(message);
    let flow = if payload.len() <= MAX_CONTROL_LENGTH { Flow::Control } else { Flow::Bulk };
    endpoint.send_message(link, flow, payload.into());
}

/// Sends `message` in order with short messages, so that no acknowledgement overtakes the manifest that moves a node.
pub(crate) fn send_ordered_message(endpoint: &mut Endpoint, link: LinkId, message: &impl Serialize) {
    endpoint.send_message(link, Flow::Control, encode(message).into());
}

#[allow(clippy::large_enum_variant, reason = "it is never stored, and a box would allocate for each probe")]
pub(crate) enum LinkEvent {
    /// The node in this slot has accepted a new link. Requests on earlier links may be lost.
    Connected(usize),
    /// So many nodes refuse the credential that no majority is left.
    Refused(TrustError),
    /// A node sent manifests, which are not verified yet.
    Manifests(Vec<Signed<Manifest>>),
    Reply {
        slot: usize,
        reply: Reply,
        is_datagram: bool,
    },
}

/// What a new manifest changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Change {
    None,
    /// Only relays, revocations, or additional addresses.
    Manifest,
    /// A node has left an address. An instance that still runs there no longer counts for the slot, nor do its replies.
    Address,
    /// The keys of the nodes, which gives slots a new meaning.
    Membership,
}

#[derive(Clone, Default)]
struct Connection {
    link: Option<LinkId>,
    /// Links that are still connecting, one for each address. The first replaces `link` unless that is heard from.
    candidates: Vec<LinkId>,
    /// The ID in the hello on `link`.
    hello_manifest: ManifestId,
    /// `None` until the node has accepted `link`.
    exchange: Option<ManifestExchange>,
    /// Whether the node has announced on `link` that it is serving.
    is_serving: bool,
    /// The key lists that the node has cached for `link`.
    key_lists: KeyListCache<()>,
    refusal: Option<TrustError>,
    next_check: Instant,
}

impl Connection {
    fn replace_link(&mut self, endpoint: &mut Endpoint, link: Option<LinkId>) {
        if let Some(old_link) = std::mem::replace(&mut self.link, link) {
            endpoint.close(old_link);
        }
        self.exchange = None;
        self.is_serving = false;
        self.key_lists = KeyListCache::default();
    }

    fn close(&mut self, endpoint: &mut Endpoint) {
        self.replace_link(endpoint, None);
        self.candidates.drain(..).for_each(|link| endpoint.close(link));
    }

    /// Returns when `link` counts as silent.
    fn get_silence_time(&self, endpoint: &Endpoint) -> Instant {
        let status = self.link.and_then(|link| endpoint.get_status(link));
        status.map_or(Instant::ZERO, |status| status.last_received + SILENCE_TIMEOUT + status.rtt)
    }
}

fn has_left_address(old: &RosterEntry, new: &RosterEntry) -> bool {
    old.list_contacts().any(|old_contact| new.list_contacts().all(|contact| contact != old_contact))
}

pub(crate) struct NodeLinks {
    trust: Trust,
    /// The IDs that `trust` has had, newest last. It includes every revocation of each.
    manifest_ids: VecDeque<ManifestId>,
    /// Whether the nodes are sent the manifests that they lack.
    is_sharing: bool,
    membership: Membership,
    /// The latest ID of `trust` that a node was seen to apply.
    confirmed_id: Option<ManifestId>,
    identity: Identity,
    principal: Principal,
    /// By slot.
    connections: Vec<Connection>,
}

impl NodeLinks {
    pub fn new(trust: Trust, identity: Identity, principal: Principal, is_sharing: bool) -> Self {
        let mut links = Self {
            manifest_ids: [trust.manifest_id()].into(),
            is_sharing,
            membership: Membership::new(&trust),
            confirmed_id: None,
            trust,
            identity,
            principal,
            connections: Vec::new(),
        };
        links.reset_connections();
        links
    }

    pub fn for_client(trust: Trust, signer: &Signer, is_sharing: bool) -> Self {
        Self::new(trust, signer.identity.clone(), Principal::Client(Box::new(signer.credential.clone())), is_sharing)
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    #[cfg(feature = "server")]
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns the nodes' signing keys by slot.
    pub fn list_signing_keys(&self) -> Vec<VerifyingKey> {
        self.membership.nodes.iter().map(|node| node.signing_key).collect()
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn get_node_count(&self) -> usize {
        self.membership.nodes.len()
    }

    /// Returns the status of the link to `slot`, if that node is serving.
    pub fn get_serving_status(&self, endpoint: &Endpoint, slot: usize) -> Option<LinkStatus> {
        endpoint.get_status(self.connections.get(slot).filter(|connection| connection.is_serving)?.link?)
    }

    pub fn get_refusal(&self, slot: usize) -> Option<TrustError> {
        self.connections[slot].refusal
    }

    /// Returns whether this side is known to have all that a node with the manifests `id` has.
    pub fn has_manifests(&self, id: ManifestId) -> bool {
        self.manifest_ids.contains(&id)
    }

    /// Returns the manifest that a majority of the nodes has announced, if there is one.
    pub fn find_majority_manifest(&self) -> Option<ManifestHash> {
        let hashes = || self.connections.iter().filter_map(|connection| Some(connection.exchange?.peer_id.hash()));
        hashes().find(|hash| hashes().filter(|other| other == hash).count() > self.get_node_count() / 2)
    }

    /// Returns the fork that a majority of the nodes applies instead of this side's manifest, if there is one.
    pub fn find_majority_fork(&self) -> Option<ManifestHash> {
        self.find_majority_manifest().filter(|hash| self.trust.find_fork(*hash).is_some())
    }

    /// Returns the manifest that the roster applies, as far as is known.
    pub fn get_roster_manifest(&self) -> ManifestHash {
        self.find_majority_fork().unwrap_or_else(|| self.trust.manifest_id().hash())
    }

    fn is_own_slot(&self, slot: usize) -> bool {
        matches!(&self.principal, Principal::Node(key) if *key == self.membership.nodes[slot].signing_key)
    }

    fn reset_connections(&mut self) {
        let is_unlisted =
            matches!(&self.principal, Principal::Node(key) if self.membership.find_assignment(key).is_err());
        self.connections = vec![Connection::default(); if is_unlisted { 0 } else { self.get_node_count() }];
    }

    /// Closes all links, and opens no more.
    pub fn close(&mut self, endpoint: &mut Endpoint) {
        self.connections.drain(..).for_each(|mut connection| connection.close(endpoint));
    }

    /// Closes all links, and opens new ones.
    pub fn reconnect(&mut self, endpoint: &mut Endpoint) {
        self.close(endpoint);
        self.reset_connections();
    }

    /// Sends the nodes the manifests that they lack, now and in future.
    pub fn start_sharing(&mut self, endpoint: &mut Endpoint) {
        self.is_sharing = true;
        self.send_manifest_updates(endpoint);
    }

    fn send_manifest_updates(&mut self, endpoint: &mut Endpoint) {
        for connection in &mut self.connections {
            if let (Some(link), Some(exchange)) = (connection.link, &mut connection.exchange)
                && let Some(update) = exchange.poll_update(&self.trust, self.is_sharing)
            {
                send_ordered_message(endpoint, link, &Request::Manifests(update));
            }
        }
    }

    /// Returns the result of adding the valid `manifests` to the current ones, and counts the others.
    pub fn verify_manifests(&self, now: Now, endpoint: &mut Endpoint, manifests: Vec<Signed<Manifest>>) -> Trust {
        let mut trust = self.trust.clone();
        for manifest in manifests {
            if trust.update_manifest(manifest, now.wall).is_err() {
                endpoint.counters_mut().increment(DropReason::InvalidManifest);
            }
        }
        trust
    }

    /// Adopts the manifests of `trust`, passes them on, and closes the links that they invalidate.
    /// It also applies the result of [`find_majority_fork`](Self::find_majority_fork).
    pub fn merge_trust(&mut self, now: Instant, endpoint: &mut Endpoint, trust: &Trust) -> Change {
        let has_merged = self.trust.merge(trust);
        let has_selected = self.find_majority_fork().is_some_and(|hash| self.trust.select_fork(hash));
        if !has_merged && !has_selected {
            return Change::None;
        }
        if self.manifest_ids.len() == MANIFEST_HISTORY_LENGTH {
            self.manifest_ids.pop_front();
        }
        self.manifest_ids.push_back(self.trust.manifest_id());
        self.send_manifest_updates(endpoint);
        let old_membership = std::mem::replace(&mut self.membership, Membership::new(&self.trust));
        if old_membership.hash != self.membership.hash {
            self.reconnect(endpoint);
            return Change::Membership;
        }
        let mut change = Change::Manifest;
        for (slot, connection) in self.connections.iter_mut().enumerate() {
            if has_left_address(&old_membership.nodes[slot], &self.membership.nodes[slot]) {
                connection.close(endpoint);
                connection.next_check = now;
                change = Change::Address;
            }
        }
        change
    }

    /// Links to the roster of `received`, the newest manifest that the nodes have sent, while a majority of this side's
    /// roster still awaits a roster change. It returns to this side's once a node has that, or is sent it.
    pub fn follow_applied_roster(&mut self, endpoint: &mut Endpoint, received: &Trust) -> Change {
        let (id, own_membership) = (self.trust.manifest_id(), Membership::new(&self.trust));
        let peer_ids = || self.connections.iter().filter_map(|connection| Some(connection.exchange?.peer_id));
        if self.is_sharing || peer_ids().any(|peer_id| peer_id.hash() == id.hash()) {
            self.confirmed_id = Some(id);
        }
        let has_old_majority = self.membership.hash != own_membership.hash
            || peer_ids().filter(|peer_id| received.descends_from(*peer_id)).count() > self.get_node_count() / 2;
        let is_pending = self.confirmed_id != Some(id)
            && has_old_majority
            && received.manifest().is_some()
            && self.trust.descends_from(received.manifest_id());
        let membership = if is_pending { Membership::new(received) } else { own_membership };
        if membership.hash == self.membership.hash {
            return Change::None;
        }
        self.membership = membership;
        self.reconnect(endpoint);
        Change::Membership
    }

    /// Sends `request` reliably if the node in `slot` can answer it, and otherwise discards it.
    pub fn send_request(&self, endpoint: &mut Endpoint, slot: usize, request: &Request) {
        let connection = &self.connections[slot];
        let is_ready = match request {
            Request::Sync(_) | Request::Status { .. } => connection.exchange.is_some(),
            _ => connection.is_serving,
        };
        if let Some(link) = connection.link.filter(|_| is_ready) {
            send_message(endpoint, link, request);
        }
    }

    /// Returns the link to `slot` while its hello has no answer. The node processes further requests after that hello.
    pub fn get_unconfirmed_link(&self, slot: usize) -> Option<LinkId> {
        self.connections.get(slot).filter(|connection| connection.exchange.is_none())?.link
    }

    /// Like [`send_request`](Self::send_request), and packs `request` if the node supports that. `field_keys` is the
    /// origin of the keys of a read.
    pub fn send_batch_request(
        &mut self,
        endpoint: &mut Endpoint,
        slot: usize,
        request: &Request,
        field_keys: Option<&FieldKeys>,
    ) {
        if let Connection { link: Some(link), is_serving: true, key_lists, .. } = &mut self.connections[slot]
            && endpoint.has_feature(*link, Features::PACKED_ROSTER_REQUESTS)
            && let Some(packed) = key_lists.pack_request(request, field_keys)
        {
            endpoint.send_message(*link, Flow::Bulk, encode(&packed).into());
        } else {
            self.send_request(endpoint, slot, request);
        }
    }

    /// Sends `request` to every node that can answer it.
    pub fn broadcast_request(&self, endpoint: &mut Endpoint, request: &Request) {
        (0..self.connections.len()).for_each(|slot| self.send_request(endpoint, slot, request));
    }

    /// Sends `request` once if the node in `slot` is serving.
    pub fn send_datagram(&self, endpoint: &mut Endpoint, slot: usize, request: &Request) {
        if let Connection { link: Some(link), is_serving: true, .. } = self.connections[slot] {
            endpoint.send_datagram(link, &encode(request));
        }
    }

    /// Returns the slot that `link` leads to, if it is one of these links.
    pub fn find_slot(&self, link: LinkId) -> Option<usize> {
        self.connections
            .iter()
            .position(|connection| connection.link == Some(link) || connection.candidates.contains(&link))
    }

    /// Processes an `event` of a link to `slot`.
    pub fn handle_event(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        slot: usize,
        event: &Event,
    ) -> Option<LinkEvent> {
        let connection = &mut self.connections[slot];
        match event {
            Event::Message { payload, .. } | Event::Datagram { payload, .. } => match decode(payload) {
                Ok(reply) => {
                    return self.handle_reply(now, endpoint, slot, reply, matches!(event, Event::Datagram { .. }));
                }
                Err(_) => endpoint.counters_mut().increment(DropReason::MalformedMessage),
            },
            Event::Connected { link } => {
                connection.candidates.drain(..).filter(|other| other != link).for_each(|other| endpoint.close(other));
                connection.next_check = now;
                if now < connection.get_silence_time(endpoint) {
                    endpoint.close(*link);
                } else {
                    connection.replace_link(endpoint, Some(*link));
                    connection.hello_manifest = self.trust.manifest_id();
                    self.send_hello(endpoint, *link);
                }
            }
            Event::Closed { link } => {
                connection.candidates.retain(|candidate| candidate != link);
                let is_current = connection.link == Some(*link);
                // A new view takes four round trips after a node's restart, which can be nearly the whole lease.
                connection.next_check = if is_current && connection.is_serving { now } else { now + RECONNECT_DELAY };
                if is_current {
                    connection.replace_link(endpoint, None);
                }
            }
            Event::Accepted { .. } => {}
        }
        None
    }

    fn send_hello(&self, endpoint: &mut Endpoint, link: LinkId) {
        let Some(binding) = endpoint.get_channel_binding(link) else { return };
        let hello = Hello {
            principal: self.principal.clone(),
            membership: self.membership.hash,
            manifest: self.trust.manifest_id(),
            signature: self.identity.sign(HELLO_CONTEXT, &[&binding, &self.membership.hash.0]),
        };
        send_message(endpoint, link, &Request::Hello(Box::new(hello)));
    }

    fn handle_reply(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        slot: usize,
        reply: Reply,
        is_datagram: bool,
    ) -> Option<LinkEvent> {
        let connection = &mut self.connections[slot];
        match reply {
            Reply::Welcome { manifest } => {
                connection.refusal = None;
                connection.exchange = Some(ManifestExchange::new(connection.hello_manifest, manifest));
                self.send_manifest_updates(endpoint);
                Some(LinkEvent::Connected(slot))
            }
            Reply::Manifests(update) => {
                connection.exchange.as_mut()?.peer_id = update.id;
                self.send_manifest_updates(endpoint);
                Some(LinkEvent::Manifests(update.manifests))
            }
            Reply::Refused(error) => {
                connection.replace_link(endpoint, None);
                connection.refusal = Some(error);
                connection.next_check = now + REFUSAL_DELAY;
                let refusal_count = self.connections.iter().filter(|connection| connection.refusal.is_some()).count();
                (refusal_count >= get_blocking_count(self.get_node_count())).then_some(LinkEvent::Refused(error))
            }
            reply => {
                connection.is_serving |= matches!(reply, Reply::Serving);
                Some(LinkEvent::Reply { slot, reply, is_datagram })
            }
        }
    }

    /// Returns when the link to `slot` must be checked, unless it is this node's own slot or a connection is under way.
    fn get_check_time(&self, slot: usize) -> Option<Instant> {
        let connection = &self.connections[slot];
        (connection.candidates.is_empty() && !self.is_own_slot(slot)).then_some(connection.next_check)
    }

    /// Connects to the nodes that have no link or a silent one.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) {
        for slot in 0..self.connections.len() {
            if self.get_check_time(slot).is_none_or(|time| now < time) {
                continue;
            }
            let connection = &mut self.connections[slot];
            connection.next_check = connection.get_silence_time(endpoint);
            if connection.next_check <= now {
                // A congested link pings rarely, and replacing it would repeat its whole transfer.
                connection.link.into_iter().for_each(|link| endpoint.send_ping(link));
                let contacts = self.membership.nodes[slot].list_contacts();
                connection.candidates =
                    contacts.map(|contact| endpoint.connect_with_features(now, contact, ROSTER_FEATURES)).collect();
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (0..self.connections.len()).filter_map(|slot| self.get_check_time(slot)).min()
    }
}
