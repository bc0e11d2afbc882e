//! A publisher: registers with the roster, seals frames while its view is fresh, and feeds its relays.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_e2ee::{
    BroadcastSender, HandshakeJob, HandshakeResult, KeyLog, OutgoingFrame, SealError, SenderEvent, SenderStats,
};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Delegated, Entropy, Identity, Instant, Node, Now, Outbox, Role, Route, Signer, StreamHeader, StreamId,
    Trust, TrustError, UpdateCache,
};
use blindrelay_roster::{Refusal as RosterRefusal, RosterWatcher, WatcherEvent};
use blindrelay_session::message::{Admission, Message};
use blindrelay_session::{FailoverReason, MessageEndpoint};
use blindrelay_transport::{LinkId, MediaProfile, Tap};

use crate::relay_connection::{ConnectionEvent, Membership, RANKED_POLICY, RelayConnection};
use crate::sending::{FLUSH_DURATION, Outgoing};

/// One signature covers the frames of this period.
const BUNDLE_INTERVAL: Duration = Duration::from_millis(40);
/// An idle or paused publisher sends an empty bundle at this interval.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// An ingest relay that has not subscribed after this long is replaced.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// Replies are dropped while this much waits on their link. Viewers retry.
const MAX_QUEUED_LENGTH: usize = 8 * 1024 * 1024;

/// The settings of a [`PublisherNode`].
pub struct PublisherConfig {
    /// The publisher's credential, which names the channel.
    pub signer: Signer,
    /// The organization's key and the manifest.
    pub trust: Trust,
    /// Receives every key. Only the testbed's promise checker sets it.
    pub audit: Option<Arc<dyn KeyLog>>,
}

/// Why a publisher has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublisherEnd {
    /// The application stopped it.
    #[error("the broadcast was stopped")]
    Stopped,
    /// A newer incarnation exists.
    #[error("another publisher has taken over the channel")]
    Superseded,
    /// The credential is not accepted.
    #[error("the publisher's credential was refused: {0}")]
    Refused(TrustError),
    /// The roster does not register the incarnation.
    #[error("the roster refused the publisher: {0}")]
    NotRegistered(RosterRefusal),
}

/// What a publisher is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublisherState {
    /// It waits for the roster and a relay.
    Starting,
    /// It seals frames.
    Live,
    /// It has no fresh view of the roster, so it refuses frames.
    Paused,
    /// The final state.
    Ended(PublisherEnd),
}

/// What a publisher reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublisherEvent {
    /// The state has changed.
    State(PublisherState),
    /// A joiner needs a keyframe.
    KeyframeRequested,
    /// The link to the relay carries at least this much media.
    Bitrate {
        /// The estimate, after headers and repair.
        bits_per_second: u64,
    },
}

/// The state that exists once the roster has registered the incarnation.
struct Broadcast {
    sender: BroadcastSender,
    header: Box<Delegated<StreamHeader>>,
    /// Recent key updates, for a relay that subscribes.
    updates: UpdateCache,
}

/// The state machine of a publisher.
pub struct PublisherNode {
    signer: Signer,
    /// The incarnation's keys, which exist only in this process.
    identity: Identity,
    audit: Option<Arc<dyn KeyLog>>,
    entropy: Entropy,
    connection: RelayConnection,
    watcher: RosterWatcher,
    broadcast: Option<Broadcast>,
    outgoing: Outgoing,
    primary_link: Option<LinkId>,
    /// Since when the ingest relay has not been taking the stream.
    unsubscribed_since: Option<Instant>,
    state: PublisherState,
    /// Set by `stop`: the links close at this time, after the last bundles.
    close_time: Option<Instant>,
    events: VecDeque<PublisherEvent>,
}

impl PublisherNode {
    /// Returns a publisher that starts connecting at its first `advance`.
    pub fn new(config: PublisherConfig, now: Now, mut entropy: Entropy) -> Self {
        let PublisherConfig { signer, trust, audit } = config;
        let channel =
            trust.verify_credential(&signer.credential, now.wall).and_then(|credential| match credential.role {
                Role::Publisher(channel) => Ok(channel),
                _ => Err(TrustError::Unauthorized),
            });
        let stream = channel.unwrap_or(StreamId([0; 16]));
        let identity = Identity::generate(&mut entropy);
        let admission = Admission::Credential(signer.credential.clone());
        let membership =
            Membership { stream, admission, identity: signer.identity.clone(), profile: MediaProfile::Backbone };
        let mut publisher = Self {
            watcher: RosterWatcher::new(
                trust.clone(),
                signer.clone(),
                stream,
                identity.public().signing,
                entropy.fork(),
            ),
            connection: RelayConnection::new(membership, trust, RANKED_POLICY, entropy.fork()),
            signer,
            identity,
            audit,
            entropy,
            broadcast: None,
            outgoing: Outgoing::new(stream, BUNDLE_INTERVAL),
            primary_link: None,
            unsubscribed_since: None,
            state: PublisherState::Starting,
            close_time: None,
            events: VecDeque::from([PublisherEvent::State(PublisherState::Starting)]),
        };
        match channel {
            Ok(_) => publisher.connection.select_ranked_relays(&[]),
            Err(error) => publisher.end(now.instant, PublisherEnd::Refused(error)),
        }
        publisher
    }

    /// Seals `frame` and returns its counter. `now` must be read after the payload was obtained (I3).
    pub fn send_frame(&mut self, now: Now, frame: impl Into<OutgoingFrame>) -> Result<u64, SealError> {
        self.send_renditions(now, vec![frame.into()])
    }

    /// Seals the renditions of one picture into one bundle, and returns the counter of the last.
    pub fn send_renditions(&mut self, now: Now, frames: Vec<OutgoingFrame>) -> Result<u64, SealError> {
        let has_ended = self.has_ended();
        let sender = &mut self.broadcast.as_mut().filter(|_| !has_ended).ok_or(SealError::Paused)?.sender;
        // A keyframe starts a bundle, so that a viewer can start there without earlier frames.
        let has_keyframe = frames.iter().any(|frame| frame.get_layer() > 0 && frame.frame.is_keyframe);
        if has_keyframe && self.outgoing.get_bundle_time().is_some() {
            self.outgoing.append_bundle(now.instant, sender.finish_bundle(now));
        }
        let mut counter = Err(SealError::InvalidRendition);
        for frame in frames {
            let length = frame.frame.payload.len();
            counter = Ok(sender.seal_frame(now, frame)?);
            self.outgoing.record_frame(length);
            if sender.is_bundle_full() {
                self.outgoing.append_bundle(now.instant, sender.finish_bundle(now));
            }
        }
        counter
    }

    /// Returns how long the link to the relay needs for the frames that it has not sent, or zero without a relay.
    pub fn get_backlog(&self, now: Instant) -> Duration {
        self.outgoing.get_backlog(now, self.primary_link, &self.connection)
    }

    /// Returns a viewer's handshake, for the driver to run on another thread.
    pub fn poll_job(&mut self) -> Option<HandshakeJob> {
        self.broadcast.as_mut()?.sender.poll_job(&self.connection.trust)
    }

    /// Applies the result of a job.
    pub fn handle_job_result(&mut self, now: Now, result: HandshakeResult) {
        if let Some(broadcast) = &mut self.broadcast {
            broadcast.sender.handle_job_result(result);
        }
        self.process_sender_output(now);
    }

    /// Sends the remaining frames and closes the links.
    pub fn stop(&mut self, now: Now) {
        self.end(now.instant, PublisherEnd::Stopped);
    }

    /// Returns whether the publisher has ended and has nothing more to send.
    pub fn is_finished(&self) -> bool {
        self.has_ended() && self.close_time.is_none() && !self.connection.endpoint.has_links()
    }

    /// Returns the end-to-end sender's gauges and totals.
    pub fn get_stats(&self) -> SenderStats {
        self.broadcast.as_ref().map(|broadcast| broadcast.sender.get_stats()).unwrap_or_default()
    }

    /// Returns the ingest relay.
    pub fn get_relay(&self) -> Option<SocketAddr> {
        self.connection.get_address(self.primary_link)
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn Tap>) {
        self.connection.endpoint.set_tap(tap);
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> Counters {
        let mut counters = self.connection.endpoint.counters().clone();
        if let Some(broadcast) = &self.broadcast {
            counters.merge(broadcast.sender.counters());
        }
        counters
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<PublisherEvent> {
        self.events.pop_front()
    }

    fn has_ended(&self) -> bool {
        matches!(self.state, PublisherState::Ended(_))
    }

    fn end(&mut self, now: Instant, reason: PublisherEnd) {
        if !self.has_ended() {
            self.set_state(PublisherState::Ended(reason));
            self.close_time = Some(if reason == PublisherEnd::Stopped { now + FLUSH_DURATION } else { now });
        }
    }

    fn set_state(&mut self, state: PublisherState) {
        if self.state != state && !self.has_ended() {
            self.state = state;
            self.events.push_back(PublisherEvent::State(state));
        }
    }

    fn process_events(&mut self, now: Now) {
        while let Some(event) = self.connection.poll_event(now) {
            match event {
                ConnectionEvent::Activated(link) => {
                    self.connection.endpoint.send(link, &Message::SetPrimary(false));
                    self.send_announcement(link);
                }
                ConnectionEvent::Released(link) => self.outgoing.fanout.unsubscribe(link),
                ConnectionEvent::Message(link, message) => self.handle_message(now, link, message),
                ConnectionEvent::ManifestChanged => self.handle_manifest_change(now),
                ConnectionEvent::Refused(error) => self.end(now.instant, PublisherEnd::Refused(error)),
                ConnectionEvent::Foreign(event) => {
                    self.watcher.handle_event(now, &mut self.connection.endpoint, &event);
                }
                ConnectionEvent::Bundle(..) => self.connection.endpoint.counters_mut().increment("unexpected_bundle"),
            }
        }
        self.process_watcher_events(now);
        self.process_sender_output(now);
    }

    fn handle_manifest_change(&mut self, now: Now) {
        if let Err(error) = self.connection.trust.verify_credential(&self.signer.credential, now.wall) {
            return self.end(now.instant, PublisherEnd::Refused(error));
        }
        self.connection.select_ranked_relays(&[]);
        if let Some(manifest) = self.connection.trust.signed_manifest()
            && self.watcher.update_manifest(now, &mut self.connection.endpoint, manifest.clone()).is_err()
        {
            self.connection.endpoint.counters_mut().increment("invalid_manifest");
        }
        self.revoke_issuers(now);
    }

    fn revoke_issuers(&mut self, now: Now) {
        if let Some(broadcast) = &mut self.broadcast {
            broadcast.sender.revoke_issuers(now, self.connection.trust.list_revoked_keys());
        }
    }

    fn send_announcement(&mut self, link: LinkId) {
        if let Some(broadcast) = &self.broadcast {
            self.connection.endpoint.send(link, &Message::Announce(broadcast.header.clone()));
        }
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) {
        if let Message::Welcome { .. } = message {
            return self.connection.report_progress(now.instant, link);
        }
        let Some(broadcast) = &mut self.broadcast else { return };
        let own_header = broadcast.header.get_unverified();
        match message {
            Message::Subscribe { incarnation, start, next_generation } if incarnation == own_header.incarnation => {
                self.outgoing.fanout.subscribe(now.instant, link, start);
                broadcast.sender.handle_update_stored(now, next_generation.unwrap_or(0).saturating_sub(1));
                for update in broadcast.updates.iterate_updates(next_generation.unwrap_or(0)) {
                    self.connection.endpoint.send(link, &Message::KeyUpdate(update.bytes().clone()));
                }
            }
            Message::Unsubscribe => self.outgoing.fanout.unsubscribe(link),
            Message::KeyUpdateStored { generation } => broadcast.sender.handle_update_stored(now, generation),
            Message::Request { mut route, payload } if route.0.len() < Route::MAX_LENGTH => {
                route.0.push(link.0);
                broadcast.sender.handle_signal(now, route, &payload);
            }
            Message::Announce(signed) => {
                let is_newer = |header: &StreamHeader| {
                    header.channel == own_header.channel && header.incarnation > own_header.incarnation
                };
                if self.connection.trust.verify(&signed, now.wall).is_ok_and(is_newer) {
                    self.end(now.instant, PublisherEnd::Superseded);
                }
            }
            _ => self.connection.endpoint.counters_mut().increment("unexpected_message"),
        }
    }

    fn process_watcher_events(&mut self, now: Now) {
        while let Some(event) = self.watcher.poll_event() {
            match (event, &mut self.broadcast) {
                (WatcherEvent::Registered(incarnation), _) => self.start_broadcast(now, incarnation.number),
                (WatcherEvent::Revocations(revocations), Some(broadcast)) => {
                    broadcast.sender.handle_revocations(now, &revocations)
                }
                (WatcherEvent::ViewTime(view_time), Some(broadcast)) => {
                    broadcast.sender.handle_view_time(now, view_time)
                }
                (WatcherEvent::Revocations(_) | WatcherEvent::ViewTime(_), None) => {}
                (WatcherEvent::Superseded, _) => self.end(now.instant, PublisherEnd::Superseded),
                (WatcherEvent::Refused(RosterRefusal::Untrusted(error)), _) => {
                    self.end(now.instant, PublisherEnd::Refused(error))
                }
                (WatcherEvent::Refused(refusal), _) => self.end(now.instant, PublisherEnd::NotRegistered(refusal)),
            }
        }
        let trust = self.watcher.trust();
        if trust.manifest_version() > self.connection.trust.manifest_version() {
            self.connection.trust = trust.clone();
            self.handle_manifest_change(now);
        }
    }

    fn start_broadcast(&mut self, now: Now, incarnation_number: u64) {
        let channel = self.connection.stream();
        let mut sender =
            BroadcastSender::new(now, channel, incarnation_number, self.identity.clone(), self.entropy.fork());
        if let Some(key_log) = self.audit.take() {
            sender.set_key_log(key_log);
        }
        let header = Box::new(self.signer.sign(sender.header()));
        self.broadcast = Some(Broadcast { sender, header, updates: UpdateCache::default() });
        for link in self.connection.selector.active_links().collect::<Vec<_>>() {
            self.send_announcement(link);
        }
    }

    fn process_sender_output(&mut self, now: Now) {
        let Some(broadcast) = &mut self.broadcast else { return };
        let endpoint = &mut self.connection.endpoint;
        while let Some(update) = broadcast.sender.poll_key_update() {
            for link in self.connection.selector.active_links().filter(|link| self.outgoing.fanout.is_subscribed(*link))
            {
                endpoint.send(link, &Message::KeyUpdate(update.bytes().clone()));
            }
            broadcast.updates.insert_update(now.instant, update);
        }
        while let Some((mut route, payload)) =
            broadcast.sender.poll_signal().or_else(|| broadcast.sender.poll_reply(now, |_, _| true))
        {
            match route.0.pop().map(LinkId).filter(|link| endpoint.get_queued_length(*link) < MAX_QUEUED_LENGTH) {
                Some(link) => endpoint.send(link, &Message::Reply { route, payload }),
                None => endpoint.counters_mut().increment("signal_queue_full"),
            }
        }
        while let Some(SenderEvent::KeyframeRequested) = broadcast.sender.poll_event() {
            self.events.push_back(PublisherEvent::KeyframeRequested);
        }
    }

    /// Makes the best healthy relay the ingest relay.
    fn update_primary_link(&mut self, now: Instant) {
        let Some(best_link) = self.connection.get_healthy_links(now).first().copied() else { return };
        if self.primary_link != Some(best_link) || self.outgoing.fanout.is_subscribed(best_link) {
            self.unsubscribed_since = None;
        } else if self.broadcast.is_some() && now >= *self.unsubscribed_since.get_or_insert(now) + SUBSCRIPTION_TIMEOUT
        {
            return self.connection.reject(now, best_link, FailoverReason::Stall);
        }
        if self.primary_link != Some(best_link) {
            if let Some(link) = self.primary_link.replace(best_link) {
                self.connection.endpoint.send(link, &Message::SetPrimary(false));
            }
            self.connection.endpoint.send(best_link, &Message::SetPrimary(true));
        }
        let estimate = self
            .connection
            .endpoint
            .get_status(best_link)
            .and_then(|status| self.outgoing.update_bitrate(now, status.get_media_rate()));
        self.events.extend(estimate.map(|bits_per_second| PublisherEvent::Bitrate { bits_per_second }));
    }

    fn get_bundle_time(&self) -> Option<Instant> {
        self.broadcast
            .as_ref()
            .map(|_| self.outgoing.get_bundle_time().unwrap_or(self.outgoing.last_bundle() + HEARTBEAT_INTERVAL))
    }

    fn advance_broadcast(&mut self, now: Now) {
        let is_bundle_due = self.get_bundle_time().is_some_and(|bundle_time| bundle_time <= now.instant);
        let Some(broadcast) = &mut self.broadcast else { return };
        broadcast.sender.advance(now);
        if is_bundle_due {
            self.outgoing.append_bundle(now.instant, broadcast.sender.finish_bundle(now));
        }
        match (!broadcast.sender.is_paused(now), self.state) {
            (true, _) if self.primary_link.is_some() => self.set_state(PublisherState::Live),
            (false, PublisherState::Live) => self.set_state(PublisherState::Paused),
            _ => {}
        }
        self.process_sender_output(now);
        self.outgoing.fanout.advance(now.instant, &mut self.connection.endpoint);
    }

    fn is_running(&self) -> bool {
        !self.has_ended() || self.close_time.is_some()
    }
}

impl Node for PublisherNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.connection.endpoint.handle_datagram(now, source, datagram);
        self.process_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        if self.close_time.take_if(|close_time| *close_time <= now.instant).is_some() {
            self.broadcast = None;
            self.watcher.close(&mut self.connection.endpoint);
            self.connection.close();
        }
        if self.is_running() {
            self.watcher.advance(now, &mut self.connection.endpoint);
            self.connection.advance_selector(now.instant);
            self.process_events(now);
            self.update_primary_link(now.instant);
            self.advance_broadcast(now);
        }
        self.connection.endpoint.advance(now, outbox);
        self.process_events(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if !self.is_running() {
            return self.connection.poll_timeout();
        }
        let sender_time = self.broadcast.as_ref().and_then(|broadcast| broadcast.sender.poll_timeout());
        let own_times = [self.get_bundle_time(), self.outgoing.fanout.poll_timeout(), self.close_time];
        find_earliest(
            [self.connection.poll_timeout(), self.watcher.poll_timeout(), sender_time].into_iter().chain(own_times),
        )
    }
}
