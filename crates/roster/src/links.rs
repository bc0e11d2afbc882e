//! Authenticated links to every roster node: connection, reconnection and the exchange of manifests.

use std::time::Duration;

use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::{Identity, Instant, Manifest, Now, Signed, Signer, Trust, TrustError};
use blindrelay_transport::{Endpoint, Event, Flow, LinkId};
use serde::Serialize;

use crate::DropReason;
use crate::membership::Membership;
use crate::message::{HELLO_CONTEXT, Hello, Principal, Reply, Request};
use crate::protocol::quorum::get_blocking_count;

/// A restarted node is silent on its old links. After this much silence plus a round trip, a second link is tried.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(350);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// Longer messages use the bulk flow, so that they do not delay short ones.
const MAX_CONTROL_LENGTH: usize = 4096;

/// Sends `message` reliably. Only short messages keep their order.
pub(crate) fn send_message(endpoint: &mut Endpoint, link: LinkId, message: &impl Serialize) {
    let payload = encode(message);
    let flow = if payload.len() <= MAX_CONTROL_LENGTH { Flow::Control } else { Flow::Bulk };
    endpoint.send_message(link, flow, payload.into());
}

/// Sends the manifest of `trust` if it is newer than `peer_version`, in order with short messages.
pub(crate) fn share_manifest<M: Serialize>(
    endpoint: &mut Endpoint,
    link: LinkId,
    trust: &Trust,
    peer_version: &mut u64,
    create_message: fn(Box<Signed<Manifest>>) -> M,
) {
    if let Some(manifest) = trust.signed_manifest().filter(|_| *peer_version < trust.manifest_version()) {
        *peer_version = trust.manifest_version();
        endpoint.send_message(link, Flow::Control, encode(&create_message(Box::new(manifest.clone()))).into());
    }
}

pub(crate) enum LinkEvent {
    /// The node in this slot has accepted a new link. Requests on earlier links may be lost.
    Connected(usize),
    /// So many nodes refuse the credential that no majority is left.
    Refused(TrustError),
    /// A node sent a manifest, which the owner may pass to [`NodeLinks::update_manifest`].
    Manifest(Box<Signed<Manifest>>),
    Reply {
        slot: usize,
        reply: Reply,
        is_datagram: bool,
    },
}

#[derive(Clone, Default)]
struct Connection {
    link: Option<LinkId>,
    /// A link that is still connecting. It replaces `link` unless that is heard from first.
    candidate: Option<LinkId>,
    /// The newest version that the node is known to have, once it has accepted `link`.
    manifest_version: Option<u64>,
    /// Whether the node has announced on `link` that it is serving.
    is_serving: bool,
    refusal: Option<TrustError>,
    next_check: Instant,
}

impl Connection {
    fn replace_link(&mut self, endpoint: &mut Endpoint, link: Option<LinkId>) {
        if let Some(old_link) = std::mem::replace(&mut self.link, link) {
            endpoint.close(old_link);
        }
        (self.manifest_version, self.is_serving) = (None, false);
    }

    /// Returns when `link` counts as silent.
    fn get_silence_time(&self, endpoint: &Endpoint) -> Instant {
        let status = self.link.and_then(|link| endpoint.get_status(link));
        status.map_or(Instant::ZERO, |status| status.last_received + SILENCE_TIMEOUT + status.rtt)
    }
}

pub(crate) struct NodeLinks {
    trust: Trust,
    membership: Membership,
    identity: Identity,
    principal: Principal,
    /// By slot.
    connections: Vec<Connection>,
}

impl NodeLinks {
    pub fn new(trust: Trust, identity: Identity, principal: Principal) -> Self {
        let membership = Membership::new(&trust);
        let mut links = Self { trust, membership, identity, principal, connections: Vec::new() };
        links.reset_connections();
        links
    }

    pub fn for_client(trust: Trust, signer: &Signer) -> Self {
        Self::new(trust, signer.identity.clone(), Principal::Client(Box::new(signer.credential.clone())))
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn get_node_count(&self) -> usize {
        self.membership.nodes.len()
    }

    pub fn get_refusal(&self, slot: usize) -> Option<TrustError> {
        self.connections[slot].refusal
    }

    fn reset_connections(&mut self) {
        self.connections = vec![Connection::default(); self.get_node_count()];
        if let Principal::Node(key) = &self.principal {
            match self.membership.find_slot(key) {
                Ok(slot) => self.connections[slot].next_check = Instant::from_micros(u64::MAX),
                Err(_) => self.connections.clear(),
            }
        }
    }

    /// Closes all links, and opens no more.
    pub fn close(&mut self, endpoint: &mut Endpoint) {
        let links = self.connections.drain(..).flat_map(|connection| [connection.link, connection.candidate]);
        links.flatten().for_each(|link| endpoint.close(link));
    }

    /// Adopts `manifest` if it is newer, and passes it on. Returns whether the membership changed, which closes all
    /// links and gives slots a new meaning.
    pub fn update_manifest(
        &mut self,
        now: Now,
        endpoint: &mut Endpoint,
        manifest: Signed<Manifest>,
    ) -> Result<bool, TrustError> {
        let result = self.trust.update_manifest(manifest, now.wall);
        if !result.inspect_err(|_| endpoint.counters_mut().increment(DropReason::InvalidManifest))? {
            return Ok(false);
        }
        for connection in &mut self.connections {
            if let (Some(link), Some(version)) = (connection.link, &mut connection.manifest_version) {
                share_manifest(endpoint, link, &self.trust, version, Request::Manifest);
            }
        }
        let old_membership = std::mem::replace(&mut self.membership, Membership::new(&self.trust));
        let has_changed = old_membership.hash != self.membership.hash;
        if has_changed {
            self.close(endpoint);
            self.reset_connections();
        }
        Ok(has_changed)
    }

    /// Sends `request` reliably if the node in `slot` can answer it, and otherwise discards it.
    pub fn send_request(&self, endpoint: &mut Endpoint, slot: usize, request: &Request) {
        let connection = &self.connections[slot];
        let is_ready = match request {
            Request::Sync(_) | Request::Status { .. } => connection.manifest_version.is_some(),
            _ => connection.is_serving,
        };
        if let Some(link) = connection.link.filter(|_| is_ready) {
            send_message(endpoint, link, request);
        }
    }

    /// Sends `request` once if the node in `slot` is serving.
    pub fn send_datagram(&self, endpoint: &mut Endpoint, slot: usize, request: &Request) {
        if let Connection { link: Some(link), is_serving: true, .. } = self.connections[slot] {
            endpoint.send_datagram(link, &encode(request));
        }
    }

    /// Returns the slot that `link` leads to, if it is one of these links.
    pub fn find_slot(&self, link: LinkId) -> Option<usize> {
        self.connections.iter().position(|connection| [connection.link, connection.candidate].contains(&Some(link)))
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
                (connection.candidate, connection.next_check) = (None, now);
                if now < connection.get_silence_time(endpoint) {
                    endpoint.close(*link);
                } else {
                    connection.replace_link(endpoint, Some(*link));
                    self.send_hello(endpoint, *link);
                }
            }
            Event::Closed { link } => {
                if connection.candidate.take_if(|candidate| candidate == link).is_none() {
                    connection.replace_link(endpoint, None);
                }
                connection.next_check = now + RECONNECT_DELAY;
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
            manifest_version: self.trust.manifest_version(),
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
            Reply::Welcome { manifest_version } => {
                connection.refusal = None;
                let version = connection.manifest_version.insert(manifest_version);
                share_manifest(endpoint, connection.link?, &self.trust, version, Request::Manifest);
                Some(LinkEvent::Connected(slot))
            }
            Reply::Manifest(manifest) => {
                connection.manifest_version = connection.manifest_version.max(Some(manifest.get_unverified().version));
                Some(LinkEvent::Manifest(manifest))
            }
            Reply::Refused(error) => {
                connection.replace_link(endpoint, None);
                (connection.refusal, connection.next_check) = (Some(error), now + REFUSAL_DELAY);
                let refusal_count = self.connections.iter().filter(|connection| connection.refusal.is_some()).count();
                (refusal_count >= get_blocking_count(self.get_node_count())).then_some(LinkEvent::Refused(error))
            }
            reply => {
                connection.is_serving |= matches!(reply, Reply::Serving);
                Some(LinkEvent::Reply { slot, reply, is_datagram })
            }
        }
    }

    /// Connects to the nodes that have no link or a silent one.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) {
        for (connection, node) in self.connections.iter_mut().zip(&self.membership.nodes) {
            if connection.candidate.is_none() && connection.next_check <= now {
                connection.next_check = connection.get_silence_time(endpoint);
                connection.candidate = (connection.next_check <= now).then(|| endpoint.connect(now, node.contact, 0));
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let idle_connections = self.connections.iter().filter(|connection| connection.candidate.is_none());
        idle_connections.map(|connection| connection.next_check).min()
    }
}
