//! One channel at a key distributor: its view of the roster, and its key stream on the links to relays.

use std::net::SocketAddr;

use blindrelay_e2ee::{
    DistributorReport, HandshakeJob, HandshakeResult, KeyStreamSender, Offer, QuestionBatch, QuestionRequest,
    ShareStore,
};
use blindrelay_proto::distribution::ClaimKey;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::VIEW_LEASE;
use blindrelay_proto::{
    Counters, Delegated, DistributorId, Entropy, ExchangeKey, Instant, Node, Now, Outbox, StreamHeader, StreamId, Trust,
};
use blindrelay_roster::{RosterObserver, WatcherEvent};
use blindrelay_session::message::{Admission, Message};
use blindrelay_session::{LinkRole, SelectorRole};
use blindrelay_transport::{Endpoint, EndpointConfig, Features};

use super::config::{ChannelFault, ChannelStatus, DistributorConfig};
use crate::publisher::{Broadcast, Ingest};
use crate::relay_connection::{ConnectionEvent, Membership, RelayConnection};

/// Incarnation numbers are the Unix time times this, plus a remainder that depends on the distributor. So the cursors of
/// distributors that start together differ.
const INCARNATION_STEP: u64 = 1 << 16;

pub struct Channel {
    pub id: StreamId,
    pub claim_key: ClaimKey,
    /// When a publisher of the channel last had a link.
    pub last_linked_at: Instant,
    config: DistributorConfig,
    entropy: Entropy,
    connection: RelayConnection,
    /// Each incarnation has its own, so that the roster reports the claims of the earlier ones as another watcher's.
    observer: RosterObserver,
    /// `None` from the announcement of a higher incarnation until the next offer.
    broadcast: Option<Broadcast<KeyStreamSender>>,
    /// The shares of the incarnation that has ended, and until when they wait for that offer.
    retained_shares: Option<(ShareStore, Instant)>,
    /// The highest incarnation number that a relay has announced.
    announced_number: u64,
    /// When the newest incarnation started.
    started_at: Instant,
    /// The admissions of the incarnations that have ended.
    past_admission_count: u64,
    ingest: Ingest,
}

impl Channel {
    /// Starts serving the channel `id`, on links whose packets carry `steering`.
    pub fn new(
        now: Now,
        config: DistributorConfig,
        id: StreamId,
        claim_key: ClaimKey,
        steering: u8,
        mut entropy: Entropy,
    ) -> Self {
        let DistributorConfig { signer, trust, .. } = &config;
        let membership = Membership {
            stream: config.get_id().get_key_stream(&id),
            admission: Admission::Distributor { credential: signer.credential.clone(), channel: id },
            identity: signer.identity.clone(),
            profile: LinkRole::Backbone,
        };
        let mut connection = RelayConnection::new(membership, trust.clone(), SelectorRole::Publisher, entropy.fork());
        let endpoint_config =
            EndpointConfig { steering, features: Features::WITH_DISTRIBUTOR_RECEIPTS, ..Default::default() };
        connection.endpoint = Endpoint::new(endpoint_config, entropy.fork());
        connection.select_ranked_relays();
        let observer = RosterObserver::new(trust.clone(), signer, id, claim_key.clone(), &mut entropy);
        let mut channel = Self {
            id,
            claim_key,
            last_linked_at: now.instant,
            config,
            entropy,
            connection,
            observer,
            broadcast: None,
            retained_shares: None,
            announced_number: 0,
            started_at: now.instant,
            past_admission_count: 0,
            ingest: Ingest::default(),
        };
        channel.start_incarnation(now);
        channel
    }

    /// Starts an incarnation unless there is one, and returns its sender.
    fn start_incarnation(&mut self, now: Now) -> &mut KeyStreamSender {
        let create_broadcast = || {
            let distributor @ DistributorId(id_bytes) = self.config.get_id();
            let step_count = now.wall.0.max(self.announced_number / INCARNATION_STEP + 1);
            let remainder = u64::from(u32::from_be_bytes(id_bytes)) % INCARNATION_STEP;
            let number = step_count.saturating_mul(INCARNATION_STEP).saturating_add(remainder);
            tracing::info!(channel = %self.id, incarnation = number, "started a key stream");
            self.started_at = now.instant;
            let mut sender = KeyStreamSender::new(now, self.id, distributor, number, self.entropy.fork());
            if let Some(key_log) = self.config.audit.clone() {
                sender.set_key_log(key_log);
            }
            let broadcast = Broadcast::new(sender, &self.config.signer);
            for link in self.connection.selector.active_links() {
                broadcast.send_announcement(&mut self.connection.endpoint, link);
            }
            broadcast
        };
        &mut self.broadcast.get_or_insert_with(create_broadcast).sender
    }

    /// Ends the incarnation if `signed` announces a higher one: that of another instance, or of an earlier run whose
    /// clock was ahead. Only the instance that gets the publisher's offers starts again.
    fn handle_announcement(&mut self, now: Now, signed: &Delegated<StreamHeader>) {
        let (connection, DistributorConfig { signer, .. }) = (&mut self.connection, &self.config);
        // Only this distributor's credential can sign a header of its key stream.
        if let Ok(header) = connection.trust.verify(signed, now.wall)
            && header.channel == connection.stream()
            && let Some(broadcast) = self.broadcast.take_if(|broadcast| broadcast.incarnation() < header.incarnation)
        {
            tracing::warn!(channel = %self.id, "another instance of this distributor has replaced its key stream");
            connection.endpoint.counters_mut().increment("key_stream_superseded");
            connection.endpoint.counters_mut().merge(broadcast.sender.distributor.counters());
            self.past_admission_count += broadcast.sender.distributor.get_stats().admission_count;
            self.retained_shares = Some((broadcast.sender.into_shares(), now.instant + VIEW_LEASE));
            self.announced_number = header.incarnation.number;
            let (trust, claim_key) = (connection.trust.clone(), self.claim_key.clone());
            let observer = RosterObserver::new(trust, signer, self.id, claim_key, &mut self.entropy);
            std::mem::replace(&mut self.observer, observer).close(&mut connection.endpoint);
        }
    }

    pub fn handle_offer(&mut self, now: Now, offer: Offer) {
        let retained_shares = self.retained_shares.take();
        for offer in retained_shares.iter().flat_map(|(shares, _)| shares.iterate_offers(now.instant)).chain([offer]) {
            let required_view = self.observer.request_view(now.instant, &offer.compute_binding());
            self.start_incarnation(now).handle_offer(now, offer, required_view);
        }
    }

    pub fn has_queued_question(&self) -> bool {
        self.broadcast.as_ref().is_some_and(|broadcast| broadcast.sender.distributor.has_queued_question())
    }

    pub fn handle_question_request(
        &mut self,
        now: Now,
        reader: ExchangeKey,
        request: QuestionRequest,
    ) -> Option<QuestionBatch> {
        let batch = self.broadcast.as_mut()?.sender.distributor.handle_question_request(now, reader, request);
        self.send_output(now);
        batch
    }

    pub fn poll_report(&mut self) -> Option<DistributorReport> {
        self.broadcast.as_mut()?.sender.poll_report()
    }

    pub fn poll_job(&mut self) -> Option<HandshakeJob> {
        self.broadcast.as_mut()?.sender.distributor.poll_job(&self.connection.trust)
    }

    pub fn get_key_stream(&self) -> StreamId {
        self.connection.stream()
    }

    pub fn handle_job_result(&mut self, now: Now, result: HandshakeResult) {
        if let Some(applicant) = result.get_applicant() {
            // Sends the claim while earlier handshakes wait for theirs.
            self.observer.check_applicant(&applicant);
        }
        if let Some(broadcast) = &mut self.broadcast {
            broadcast.sender.distributor.handle_job_result(result);
        }
        self.send_output(now);
    }

    pub fn trust(&self) -> &Trust {
        &self.connection.trust
    }

    pub fn merge_trust(&mut self, trust: &Trust) {
        self.connection.merge_trust(trust);
    }

    pub fn get_status(&self, now: Now) -> ChannelStatus {
        let distributor = self.broadcast.as_ref().map(|broadcast| &broadcast.sender.distributor);
        let roster_view_age = distributor.and_then(|distributor| distributor.get_view_age(now));
        let fault = if distributor.is_none() || now.instant < self.started_at + VIEW_LEASE {
            None
        } else if roster_view_age.is_none_or(|age| age >= VIEW_LEASE) {
            Some(ChannelFault::NoRoster)
        } else {
            self.ingest
                .last_served_at()
                .is_none_or(|time| now.instant >= time + VIEW_LEASE)
                .then_some(ChannelFault::NoRelay)
        };
        ChannelStatus {
            channel: self.id,
            relay: self.connection.get_address(self.ingest.link()),
            audience: distributor.map(|distributor| distributor.get_stats()).unwrap_or_default(),
            admission_delay: distributor.map(|distributor| distributor.get_admission_delay(now)).unwrap_or_default(),
            roster_view_age,
            fault,
        }
    }

    pub fn count_admissions(&self) -> u64 {
        let stats = self.broadcast.as_ref().map(|broadcast| broadcast.sender.distributor.get_stats());
        self.past_admission_count + stats.map_or(0, |stats| stats.admission_count)
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        counters.merge(self.connection.endpoint.counters());
        self.broadcast.iter().for_each(|broadcast| counters.merge(broadcast.sender.distributor.counters()));
    }

    fn process_events(&mut self, now: Now) {
        while let Some(event) = self.connection.poll_event(now) {
            match self.ingest.handle_event(now, &mut self.connection, self.broadcast.as_mut(), event) {
                Some(ConnectionEvent::Message(_, Message::Announce(header))) => self.handle_announcement(now, &header),
                Some(ConnectionEvent::Message(link, message)) => {
                    if let Some(broadcast) = &mut self.broadcast {
                        broadcast.handle_message(now, &mut self.connection.endpoint, link, message);
                    }
                }
                Some(ConnectionEvent::ManifestChanged) => self.handle_manifest_change(now),
                Some(ConnectionEvent::Foreign(event)) => {
                    self.observer.handle_event(now, &mut self.connection.endpoint, &event)
                }
                Some(_) => self.connection.endpoint.counters_mut().increment("credential_refused"),
                None => {}
            }
        }
        while let Some(event) = self.observer.poll_event() {
            match (event, &mut self.broadcast) {
                (WatcherEvent::Revocations(revocations), Some(broadcast)) => {
                    broadcast.sender.distributor.handle_revocations(now, &revocations)
                }
                (WatcherEvent::ViewTime(view_time), Some(broadcast)) => {
                    broadcast.sender.handle_view_time(now, view_time)
                }
                (WatcherEvent::Manifest(manifest), _) => {
                    match self.connection.trust.update_manifest(*manifest, now.wall) {
                        Ok(true) => self.handle_manifest_change(now),
                        Ok(false) => {}
                        Err(_) => self.connection.endpoint.counters_mut().increment("invalid_manifest"),
                    }
                }
                _ => {}
            }
        }
        if self.observer.select_roster_fork(&mut self.connection.trust) {
            self.handle_manifest_change(now);
        }
        self.send_output(now);
    }

    fn handle_manifest_change(&mut self, now: Now) {
        self.connection.select_ranked_relays();
        if let Some(broadcast) = &mut self.broadcast {
            broadcast.sender.distributor.revoke_issuers(now, self.connection.trust.list_revoked_keys());
        }
        self.observer.set_trust(now, &mut self.connection.endpoint, &self.connection.trust);
    }

    fn send_output(&mut self, now: Now) {
        if let Some(broadcast) = &mut self.broadcast {
            self.ingest.send_output(now, &mut self.connection, broadcast, |it| self.observer.check_applicant(it));
        }
    }
}

impl Node for Channel {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.connection.endpoint.handle_datagram(now, source, datagram);
        self.process_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.retained_shares.take_if(|(_, expiry)| *expiry <= now.instant);
        self.connection.advance_selector(now.instant);
        self.process_events(now);
        self.ingest.update(now, &mut self.connection, self.broadcast.as_mut());
        // Without an incarnation the observer must not connect, because nobody would apply its revocations.
        if let Some(broadcast) = &mut self.broadcast {
            self.observer.release_claims(now.instant, |it| broadcast.sender.distributor.has_session(it));
            self.observer.advance(now, &mut self.connection.endpoint);
            broadcast
                .sender
                .set_roster_silence(self.observer.find_publisher_silence(now.instant).map(|it| it.has_ended));
            broadcast.advance(now, &mut self.connection);
        }
        self.connection.endpoint.advance(now, outbox);
        self.process_events(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let observer_time = self.observer.poll_timeout().filter(|_| self.broadcast.is_some());
        let broadcast_time = self.broadcast.as_ref().and_then(Broadcast::poll_timeout);
        let share_expiry = self.retained_shares.as_ref().map(|(_, expiry)| *expiry);
        find_earliest([self.connection.poll_timeout(), observer_time, broadcast_time, share_expiry])
    }
}
