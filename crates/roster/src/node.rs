//! A roster node: authenticates links, and passes their requests to the replica.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Delegated, Entropy, Identity, Instant, Manifest, Node, Now, Outbox, Role, Signed, Trust, TrustError,
    UnixTime, VerifyingKey,
};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, LinkId};

use crate::links::{LinkEvent, NodeLinks, send_message, share_manifest};
use crate::membership::MembershipError;
use crate::message::{
    Batch, BootId, HELLO_CONTEXT, Hello, MAX_BATCH_ENTRY_COUNT, NodeStatus, Principal, Refusal, Reply, Request, Update,
    WriteTag,
};
use crate::protocol::replica::{Completion, Replica};
use crate::storage::Records;
use crate::{DropReason, MAX_ENTRY_COUNT};

/// The most revocations in a reply to a probe datagram. Each takes up to 21 bytes.
const DATAGRAM_PAGE_ENTRY_COUNT: usize = 46;
/// The most revocations in a reply to a reliable probe.
const FETCH_PAGE_ENTRY_COUNT: usize = 65_536;

/// An incarnation number may exceed the Unix time by this much. The limit rises every second, so a stolen credential
/// cannot register a number that no later publisher can exceed.
const INCARNATION_NUMBER_MARGIN: u64 = 1 << 32;

/// The settings of a [`RosterNode`].
#[derive(Clone, Debug)]
pub struct RosterConfig {
    /// The node's keys, which the manifest of `trust` lists.
    pub identity: Identity,
    /// The organization and the first manifest.
    pub trust: Trust,
    /// The node refuses removals beyond this number.
    pub max_entry_count: usize,
}

impl RosterConfig {
    /// Returns the settings with the default limit, [`MAX_ENTRY_COUNT`].
    pub fn new(identity: Identity, trust: Trust) -> Self {
        Self { identity, trust, max_entry_count: MAX_ENTRY_COUNT }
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
    /// Dropped input and refusals by reason.
    pub counters: Counters,
}

struct Session {
    principal: Principal,
    /// A link with another membership can only exchange manifests.
    has_same_membership: bool,
    manifest_version: u64,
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
    /// The second at which the sessions' credentials were last checked.
    verification_time: UnixTime,
    probe_count: u64,
    write_count: u64,
}

impl RosterNode {
    /// Starts a node from the `stored` contents of its disk, which may be stale or empty.
    ///
    /// `entropy` supplies the boot ID, so a simulator must not give two instances the same seed.
    pub fn new(config: RosterConfig, stored: Records, now: Now, mut entropy: Entropy) -> Result<Self, MembershipError> {
        let RosterConfig { identity, trust, max_entry_count } = config;
        let signing_key = identity.public().signing;
        let peers = NodeLinks::new(trust, identity.clone(), Principal::Node(signing_key));
        peers.membership().find_slot(&signing_key)?;
        Ok(Self {
            endpoint: Endpoint::new(EndpointConfig { identity: Some(identity), ..Default::default() }, entropy.fork()),
            signing_key,
            replica: Replica::new(BootId(entropy.generate_array()), peers.get_node_count(), stored, max_entry_count),
            entropy,
            peers,
            sessions: BTreeMap::new(),
            verification_time: now.wall,
            probe_count: 0,
            write_count: 0,
        })
    }

    /// Returns the newest manifest. The driver persists it when its version rises.
    pub fn trust(&self) -> &Trust {
        self.peers.trust()
    }

    /// Returns what the node reports to administrators.
    pub fn get_status(&self) -> NodeStatus {
        self.replica.get_status(self.trust().manifest_version())
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn blindrelay_transport::Tap>) {
        self.endpoint.set_tap(tap);
    }

    /// Returns the current figures.
    pub fn get_stats(&self) -> RosterStats {
        RosterStats {
            status: self.get_status(),
            session_count: self.sessions.len(),
            probe_count: self.probe_count,
            write_count: self.write_count,
            counters: self.endpoint.counters().clone(),
        }
    }

    /// Returns records to append to storage and fsync. It returns no more until that write has finished.
    pub fn poll_storage_write(&mut self, now: Now) -> Option<Records> {
        self.replica.poll_storage_write(now.instant)
    }

    /// Reports the end of the storage write. Unless it `is_durable`, the node repeats it later.
    pub fn finish_storage_write(&mut self, now: Now, is_durable: bool) {
        let had_error = self.get_status().has_storage_error;
        self.replica.finish_storage_write(now.instant, is_durable);
        self.send_completions();
        if !is_durable {
            self.endpoint.counters_mut().increment(DropReason::StorageFailed);
        } else if had_error {
            self.announce_serving();
        }
    }

    /// Adopts `manifest` if it is newer, passes it on, and returns whether it did.
    ///
    /// With other roster keys the node stops serving the old membership, and recovers in the new one if it is listed.
    pub fn update_manifest(&mut self, now: Now, manifest: Signed<Manifest>) -> Result<bool, TrustError> {
        let old_version = self.trust().manifest_version();
        let has_membership_changed = self.peers.update_manifest(now, &mut self.endpoint, manifest)?;
        if self.trust().manifest_version() == old_version {
            return Ok(false);
        }
        for (link, session) in &mut self.sessions {
            let version = &mut session.manifest_version;
            share_manifest(&mut self.endpoint, *link, self.peers.trust(), version, Reply::Manifest);
        }
        if has_membership_changed {
            std::mem::take(&mut self.sessions).into_keys().for_each(|link| self.endpoint.close(link));
            let is_listed = self.peers.membership().find_slot(&self.signing_key).is_ok();
            let node_count = if is_listed { self.peers.get_node_count() } else { 0 };
            self.replica.restart(BootId(self.entropy.generate_array()), node_count);
        }
        self.verify_sessions(now.wall);
        Ok(true)
    }

    /// Ends the sessions whose credential has expired or was revoked. Their signatures were checked at the start.
    fn verify_sessions(&mut self, wall: UnixTime) {
        self.verification_time = wall;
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
                (credential.role != Role::Reporter).then_some(&credential.identity.signing)
            }
            Principal::Node(key) => self.peers.membership().find_slot(key).is_ok().then_some(key),
        };
        let key = key.ok_or(TrustError::Unauthorized)?;
        let binding = self.endpoint.get_channel_binding(link).ok_or(TrustError::InvalidSignature)?;
        let is_valid = key.verify(HELLO_CONTEXT, &[&binding, &hello.membership.0], &hello.signature);
        is_valid.then_some(()).ok_or(TrustError::InvalidSignature)
    }

    fn handle_hello(&mut self, now: Now, link: LinkId, hello: Hello) {
        if let Err(error) = self.verify_hello(now, link, &hello) {
            return self.refuse_link(link, error);
        }
        let Hello { principal, membership, mut manifest_version, .. } = hello;
        let has_same_membership = membership == self.peers.membership().hash;
        self.endpoint.set_authorized(link);
        let trust = self.peers.trust();
        send_message(&mut self.endpoint, link, &Reply::Welcome { manifest_version: trust.manifest_version() });
        share_manifest(&mut self.endpoint, link, trust, &mut manifest_version, Reply::Manifest);
        if has_same_membership && self.replica.get_serving_boot().is_some() {
            send_message(&mut self.endpoint, link, &Reply::Serving);
        }
        self.sessions.insert(link, Session { principal, has_same_membership, manifest_version });
    }

    fn announce_serving(&mut self) {
        let is_serving = self.replica.get_serving_boot().is_some();
        for (link, _) in self.sessions.iter().filter(|(_, session)| is_serving && session.has_same_membership) {
            send_message(&mut self.endpoint, *link, &Reply::Serving);
        }
    }

    fn handle_request(&mut self, now: Now, link: LinkId, payload: &[u8], is_datagram: bool) -> Result<(), DropReason> {
        let request = decode(payload).map_err(|_| DropReason::MalformedMessage)?;
        let Some(session) = self.sessions.get_mut(&link) else {
            let Request::Hello(hello) = request else { return Err(DropReason::UnauthenticatedRequest) };
            self.handle_hello(now, link, *hello);
            return Ok(());
        };
        let role = match &session.principal {
            Principal::Client(credential) => Some(credential.get_unverified().role),
            Principal::Node(_) => None,
        };
        let reply = match (request, role) {
            (Request::Manifest(manifest), _) => {
                session.manifest_version = session.manifest_version.max(manifest.get_unverified().version);
                // The links count an invalid manifest.
                self.update_manifest(now, *manifest).unwrap_or_default();
                return Ok(());
            }
            _ if !session.has_same_membership => return Err(DropReason::MembershipMismatch),
            (Request::Probe(request), Some(Role::Publisher(channel))) => {
                let max_entry_count = if is_datagram { DATAGRAM_PAGE_ENTRY_COUNT } else { FETCH_PAGE_ENTRY_COUNT };
                let reply = self.replica.answer_probe(&channel, &request, max_entry_count);
                self.probe_count += u64::from(reply.is_some());
                reply.map(Reply::Probe)
            }
            _ if is_datagram => return Err(DropReason::UnauthorizedRequest),
            (Request::Read { subscribers, .. }, _) if subscribers.len() > MAX_BATCH_ENTRY_COUNT => {
                return Err(DropReason::MalformedMessage);
            }
            (Request::Read { operation, channel, subscribers }, Some(Role::Administrator)) => {
                self.replica.read_serials(&channel, &subscribers).map(|serials| Reply::Serials { operation, serials })
            }
            (Request::Write { tag, batch }, Some(_)) => return self.handle_write(now, link, tag, &batch),
            (Request::Confirm { tag }, Some(_)) => {
                self.replica.get_serving_boot().map(|boot| Reply::Acknowledgement { tag, result: Ok(boot) })
            }
            (Request::Status { operation }, Some(_)) => Some(Reply::Status { operation, status: self.get_status() }),
            (Request::Sync(request), None) => Some(Reply::Sync(self.replica.answer_sync(&request))),
            _ => return Err(DropReason::UnauthorizedRequest),
        };
        let reply = reply.ok_or(DropReason::Recovering)?;
        if is_datagram {
            self.endpoint.send_datagram(link, &encode(&reply));
        } else {
            send_message(&mut self.endpoint, link, &reply);
        }
        Ok(())
    }

    fn handle_write(
        &mut self,
        now: Now,
        link: LinkId,
        tag: WriteTag,
        batch: &Delegated<Batch>,
    ) -> Result<(), DropReason> {
        let Batch { membership, channel, update } = batch.get_unverified();
        if *membership != self.peers.membership().hash {
            return Err(DropReason::MembershipMismatch);
        }
        if matches!(update, Update::Revocations(revocations) if revocations.len() > MAX_BATCH_ENTRY_COUNT) {
            return Err(DropReason::MalformedMessage);
        }
        let max_number = now.wall.0.saturating_add(INCARNATION_NUMBER_MARGIN);
        let result = match self.trust().verify(batch, now.wall) {
            Ok(_) if matches!(update, Update::Incarnation(incarnation) if incarnation.number > max_number) => {
                Err(Refusal::Untrusted(TrustError::Unauthorized))
            }
            Ok(_) => self.replica.start_write((link, tag), *channel, update).ok_or(DropReason::Recovering)?,
            Err(error) => Err(Refusal::Untrusted(error)),
        };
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
                    send_message(&mut self.endpoint, link, &Reply::Acknowledgement { tag, result: Ok(boot) });
                }
                _ => self.announce_serving(),
            }
        }
    }

    fn handle_event(&mut self, now: Now, event: &Event) {
        if let Some(slot) = self.peers.find_slot(event.link()) {
            return match self.peers.handle_event(now.instant, &mut self.endpoint, slot, event) {
                Some(LinkEvent::Connected(slot)) => self.replica.handle_connection(slot),
                Some(LinkEvent::Reply { slot, reply: Reply::Sync(reply), .. }) => {
                    self.replica.handle_sync_reply(now.instant, slot, reply);
                }
                // The links count an invalid manifest.
                Some(LinkEvent::Manifest(manifest)) => _ = self.update_manifest(now, *manifest),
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
        self.endpoint.handle_datagram(now, source, datagram);
        self.handle_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        if self.verification_time != now.wall {
            self.verify_sessions(now.wall);
        }
        self.handle_events(now);
        self.send_completions();
        self.peers.advance(now.instant, &mut self.endpoint);
        while let Some((slot, request)) = self.replica.poll_sync(now.instant) {
            self.peers.send_request(&mut self.endpoint, slot, &Request::Sync(request));
        }
        self.endpoint.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.endpoint.poll_timeout(), self.peers.poll_timeout(), self.replica.poll_timeout()])
    }
}
