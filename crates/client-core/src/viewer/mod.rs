//! A viewer: follows a broadcast through whichever relay is healthy.

mod arrival_estimator;
mod audience;
mod bundles;
mod enrolled_relays;
mod event;
mod playback;
mod relay_candidates;
mod relay_monitor;
mod renditions;
mod reorder_buffer;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;

use blindrelay_e2ee::{Announcement, BroadcastReceiver, KeyStreamRequest, Position, split_hello};
use blindrelay_proto::manifest_fetch::create_probe;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::OUTAGE_NOTICE_INTERVAL;
use blindrelay_proto::{
    Bootstrap, Counters, Delegated, Entropy, Incarnation, Instant, Node, Now, Outbox, Route, StreamHeader, Trust,
    TrustError, ViewerAccess,
};
use blindrelay_session::join::JoinMessage;
use blindrelay_session::message::{Admission, KeyStreamMessage, Message, Start};
use blindrelay_session::{FailoverReason, KeyframeRequests, LinkRole, MessageEndpoint, SelectorRole};
use blindrelay_transport::{LinkId, Tap};
use bytes::Bytes;

pub use self::event::{ViewerEnd, ViewerEvent, ViewerState};
use self::relay_candidates::select_candidates;
use self::relay_monitor::{INITIAL_TRIAL_RATE, RelayMonitor};
pub use self::renditions::Rendition;
use self::renditions::RenditionTracker;
use self::reorder_buffer::ReorderBuffer;
use crate::audience::{Asker, TextReceiver};
use crate::relay_connection::{ConnectionEvent, Membership, RelayConnection};
use crate::suspension::{RestoreCheck, detect_restore, was_suspended};

/// The settings of a [`ViewerNode`].
#[derive(Clone, Debug)]
pub struct ViewerConfig {
    /// The ticket with its secret.
    pub access: ViewerAccess,
    /// A manifest that the application already holds. Otherwise the first relay supplies one.
    pub trust: Option<Trust>,
    /// Relays of this zone are preferred.
    pub zone: Option<String>,
    /// The last frame that an earlier run accepted. No frame up to it is accepted again. Without it, the viewer skips
    /// every frame that a device of the subscriber may have accepted before it exited.
    pub last_position: Option<Position>,
}

/// The state machine of a viewer.
pub struct ViewerNode {
    connection: RelayConnection,
    receiver: BroadcastReceiver,
    entropy: Entropy,
    zone: Option<String>,
    needs_gateway: bool,
    /// The relays to which the next `advance` sends a probe, which makes the driver open a tunnel.
    standby_addresses: BTreeSet<SocketAddr>,
    relay_monitor: RelayMonitor,
    /// The link that delivers the stream, and its relay.
    media_link: Option<LinkId>,
    relay: Option<SocketAddr>,
    first_admission: Option<Instant>,
    last_frame: Option<Instant>,
    /// The newest period in which the signed frame counts rose without a pause.
    publisher_activity: Option<Range<Instant>>,
    /// When the driver last passed a datagram or ran the timers.
    last_run: Option<Instant>,
    restore_check: Option<RestoreCheck>,
    /// The last accepted frame, which may be that of an earlier run.
    last_position: Option<Position>,
    /// The newest incarnation that has signed its end.
    ended_incarnation: Option<Incarnation>,
    /// The highest announcement that the receiver has deferred, and until when.
    deferred_header: Option<(Instant, Box<Delegated<StreamHeader>>)>,
    /// The newest authentic bundle that a link has delivered, or empty.
    newest_bundle: Bytes,
    /// Whether the viewer used the embedded distributor when it last sent its signals.
    uses_embedded: bool,
    reorder_buffer: ReorderBuffer,
    /// The recent bundles of an unknown incarnation, each with its arrival and link.
    early_bundles: Vec<(Instant, LinkId, Bytes)>,
    renditions: RenditionTracker,
    /// When the last `Skip` has taken effect.
    next_skip: Instant,
    /// Whether no bundle has been fresh since a suspension, so that the viewer would refuse a backlog.
    is_resuming: bool,
    keyframe_requests: KeyframeRequests,
    /// The receiver's `frame_without_keyframe` at the last request.
    refused_picture_count: u64,
    text: TextReceiver,
    asker: Asker,
    state: ViewerState,
    events: VecDeque<ViewerEvent>,
}

impl ViewerNode {
    /// Returns a viewer that starts connecting at its first `advance`.
    pub fn new(config: ViewerConfig, now: Now, mut entropy: Entropy) -> Self {
        let ViewerAccess { organization, bootstrap, ticket, identity, channel_secret } = config.access;
        let trust = config.trust.unwrap_or_else(|| Trust::new(organization));
        let (stream, expiry) = (ticket.get_unverified().channel, ticket.get_unverified().expiry);
        let membership = Membership {
            stream,
            admission: Admission::Ticket(ticket.clone()),
            identity: identity.clone(),
            profile: LinkRole::Viewer,
        };
        let mut viewer = Self {
            connection: RelayConnection::new(membership, trust.clone(), SelectorRole::Viewer, entropy.fork()),
            receiver: BroadcastReceiver::new(now, ticket, identity, trust, config.last_position, entropy.fork()),
            entropy,
            zone: config.zone,
            needs_gateway: false,
            standby_addresses: BTreeSet::new(),
            relay_monitor: RelayMonitor::new(now.instant),
            media_link: None,
            relay: None,
            first_admission: None,
            last_frame: None,
            publisher_activity: None,
            last_run: None,
            restore_check: None,
            last_position: config.last_position,
            ended_incarnation: None,
            deferred_header: None,
            newest_bundle: Bytes::new(),
            uses_embedded: false,
            reorder_buffer: ReorderBuffer::default(),
            early_bundles: Vec::new(),
            renditions: RenditionTracker::default(),
            next_skip: Instant::ZERO,
            is_resuming: false,
            keyframe_requests: KeyframeRequests::default(),
            refused_picture_count: 0,
            text: TextReceiver::default(),
            asker: Asker::default(),
            state: ViewerState::Connecting,
            events: VecDeque::from([ViewerEvent::State(ViewerState::Connecting)]),
        };
        viewer.receiver.set_channel_secret(channel_secret);
        viewer.connection.selector.stream = Some(stream);
        viewer.connection.selector.trial_rate = Some(INITIAL_TRIAL_RATE);
        viewer.select_relays(&bootstrap);
        viewer.predict_distributor(&viewer.connection.trust.clone());
        if now.wall >= expiry {
            viewer.end(ViewerEnd::Expired);
        }
        viewer
    }

    /// Reports the frames that wait behind a gap, says goodbye to the publisher and closes the links.
    pub fn leave(&mut self, now: Now) {
        self.detect_suspension(now.instant);
        for bytes in self.reorder_buffer.take_all_bundles() {
            self.use_held_bundle(now, bytes);
        }
        self.receiver.leave(now);
        self.process_receiver_output(now);
        self.end(ViewerEnd::Left);
    }

    /// Returns the highest manifest version that a full relay has stated since the last call, or 0. It is not
    /// authenticated.
    pub fn take_hinted_manifest_version(&mut self) -> u64 {
        self.connection.endpoint.take_hinted_manifest_version().into()
    }

    /// Returns whether the viewer has ended and has nothing more to send.
    pub fn is_finished(&self) -> bool {
        self.has_ended() && !self.connection.endpoint.has_links()
    }

    /// Returns the relay that delivered the newest bundle.
    pub fn get_relay(&self) -> Option<SocketAddr> {
        self.relay
    }

    /// Returns the renditions that the publisher currently sends, lowest bitrate first.
    pub fn renditions(&self) -> &[Rendition] {
        self.renditions.renditions()
    }

    /// Limits the video to the rendition with this number, from its next keyframe on. `Some(0)` stops the video, and
    /// `None` removes the limit.
    pub fn set_max_rendition(&mut self, rendition: Option<u8>) {
        self.renditions.set_max_rendition(rendition);
        self.receiver.set_video_declined(rendition == Some(0));
        self.relay_monitor.set_video_needed(rendition != Some(0));
        self.update_max_rendition();
    }

    fn update_max_rendition(&mut self) {
        let selector = &self.connection.selector;
        let Some(rendition) = self.renditions.update_max_rendition(selector.active_links().count()) else { return };
        for link in selector.active_links() {
            self.connection.endpoint.send(link, &Message::SetMaxRendition(rendition));
        }
    }

    /// Takes only relays with a gateway from later manifests, for a driver that has no UDP.
    pub fn require_gateways(&mut self) {
        self.needs_gateway = true;
        self.connection.selector.has_costly_handshakes = true;
    }

    /// Asks relays for the header of the key distributor that `trust` makes the best, which saves the join a round trip.
    /// `trust` has no other effect, so it may be outdated. Call it before the first `advance`.
    pub fn predict_distributor(&mut self, trust: &Trust) {
        self.connection.selector.distributor = self.receiver.find_best_distributor(trust);
    }

    /// Returns whether a tunnel to the relay at `address` would lead back into the viewer's zone.
    pub fn is_return_target(&self, address: SocketAddr) -> bool {
        self.connection.selector.is_return_target(address)
    }

    /// Returns the end-to-end receiver, to install a signature cache or an audit hook.
    pub fn receiver_mut(&mut self) -> &mut BroadcastReceiver {
        &mut self.receiver
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn Tap>) {
        self.connection.endpoint.set_tap(tap);
    }

    /// Returns the estimates of the links to relays that are in use.
    pub fn list_link_statuses(&self) -> Vec<blindrelay_transport::LinkStatus> {
        self.connection.list_link_statuses()
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> Counters {
        let mut counters = self.connection.endpoint.counters().clone();
        counters.merge(self.receiver.counters());
        counters
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ViewerEvent> {
        self.events.pop_front()
    }

    fn has_ended(&self) -> bool {
        matches!(self.state, ViewerState::Ended(_))
    }

    fn end(&mut self, reason: ViewerEnd) {
        self.set_state(ViewerState::Ended(reason));
        self.connection.close();
    }

    /// Lets the node accept the frames of a pause that `check` shows to be no restore.
    pub fn set_restore_check(&mut self, check: RestoreCheck) {
        self.restore_check = Some(check);
    }

    fn detect_suspension(&mut self, now: Instant) {
        let is_suspension = was_suspended(now, self.last_run.replace(now), || self.poll_timeout());
        if detect_restore(&mut self.restore_check, now, is_suspension) {
            self.receiver.record_suspension(now);
            self.is_resuming = true;
            for link in self.connection.selector.active_links() {
                self.connection.endpoint.send(link, &Message::Skip { start: Start::Recent(0), rendition: 0 });
            }
        }
    }

    fn set_state(&mut self, state: ViewerState) {
        if self.state != state && !self.has_ended() {
            self.state = state;
            tracing::info!(?state, "the viewer's state changed");
            self.events.push_back(ViewerEvent::State(state));
        }
    }

    fn select_relays(&mut self, bootstrap: &Bootstrap) {
        select_candidates(&mut self.connection, bootstrap, self.zone.as_deref(), self.needs_gateway, &mut self.entropy);
    }

    fn process_events(&mut self, now: Now) {
        while let Some(event) = self.connection.poll_event(now) {
            match event {
                _ if self.has_ended() => {}
                ConnectionEvent::Activated(link) => {
                    let endpoint = &self.connection.endpoint;
                    let status = self.media_link.and_then(|previous| endpoint.get_status(previous));
                    if let Some(rate) = status.map(|it| it.receive_rate).or(endpoint.find_narrow_rate(now.instant))
                        && !self.connection.selector.is_comparison(link)
                    {
                        self.connection.endpoint.send(link, &Message::ReceiveRate(rate as u32));
                    }
                    if let Some(previous) = self.media_link {
                        self.relay_monitor.hand_over_link(now.instant, previous, &mut self.connection);
                    }
                    self.send_subscription(link);
                    self.send_key_cursor(link);
                    // Such a trial's video starts between keyframes, so its relay requests none.
                    if self.connection.selector.is_comparison(link) && self.renditions.is_video_omitted(now.instant) {
                        self.keyframe_requests.record_request();
                        self.keyframe_requests.send_due_request(now.instant, Some(link), &mut self.connection.endpoint);
                    }
                }
                ConnectionEvent::Bundle(link, bytes) => self.handle_bundle(now, link, bytes),
                ConnectionEvent::Message(link, message) => self.handle_message(now, link, message),
                ConnectionEvent::ManifestChanged => self.handle_manifest_change(now),
                ConnectionEvent::Refused(error) => self.end(error.into()),
                ConnectionEvent::Released(link) => {
                    // A resumed clock shows no gap. A relay that lies about this could withhold those frames anyway.
                    if self.media_link == Some(link) && self.connection.endpoint.was_rolled_back(link) {
                        self.receiver.record_suspension(now.instant);
                    }
                    self.relay_monitor.handle_release(link);
                }
                ConnectionEvent::Foreign(_) => {}
            }
            self.process_receiver_output(now);
        }
    }

    fn handle_manifest_change(&mut self, now: Now) {
        self.select_relays(&Bootstrap::default());
        let previous_incarnation = self.receiver.get_incarnation();
        self.receiver.set_trust(now, self.connection.trust.clone());
        if self.receiver.get_incarnation() != previous_incarnation {
            self.relay_monitor.reset(now.instant, &mut self.connection);
            self.send_subscriptions();
        }
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) {
        let (previous_cursor, previous_key) = (self.receiver.key_cursor(), self.receiver.get_newest_key());
        let lacked_answer = self.receiver.lacks_answer();
        match message {
            Message::Announce(header) => self.handle_announcement(now, link, &header),
            Message::Reply { payload, .. } => self.receiver.handle_signal(now, &payload),
            Message::ClockProof(proof) => self.receiver.handle_clock_proof(now, &proof),
            // The receiver counts a bad slice and recovers by itself.
            Message::KeySlice(slice) => drop(self.receiver.handle_key_slice(now, &slice)),
            // A relay on trial may itself be cut off.
            Message::KeyStream(_, KeyStreamMessage::Stalled) if self.relay_monitor.signal_link() != Some(link) => {}
            Message::KeyStream(distributor, KeyStreamMessage::Stalled) => {
                self.receiver.handle_key_stream_stall(distributor)
            }
            Message::KeyStream(_, KeyStreamMessage::Heartbeat(bytes)) => {
                // Another relay may have the final bundle.
                if let Some((outage, time)) = self.receiver.handle_key_stream_heartbeat(now, &bytes)
                    && !(outage.has_ended && self.get_unfinished_incarnation().is_some())
                {
                    self.connection.selector.excuse_stall(time + OUTAGE_NOTICE_INTERVAL);
                    self.connection.endpoint.send(link, &Message::SubscribeNext(self.renditions.request()));
                }
            }
            Message::SourceLost | Message::CrowdSourceLost => {
                let is_crowded = message == Message::CrowdSourceLost;
                self.relay_monitor.handle_source_lost(now.instant, link, is_crowded, &mut self.connection)
            }
            Message::NewestBundle(bytes) => self.receiver.handle_previous_end(now, &bytes),
            Message::NewestBundleRequest => self.send_newest_bundle(link),
            Message::EnrolledRelays { records, replaces } => {
                if enrolled_relays::adopt_enrolled_relays(&mut self.connection, records, replaces, now.wall)
                    && self.connection.trust.manifest().is_some()
                {
                    self.select_relays(&Bootstrap::default());
                }
            }
            Message::StandbyRelay(key) => {
                let selector = &mut self.connection.selector;
                selector.handle_relay_return(now.instant, key);
                self.standby_addresses.extend(selector.find_local_address(key).filter(|_| self.needs_gateway));
            }
            Message::Welcome { .. } => {}
            _ => self.connection.endpoint.counters_mut().increment("unexpected_message"),
        }
        // A key does not clear a relay that still owes an answer.
        let has_new_key =
            self.receiver.key_cursor() != previous_cursor || self.receiver.get_newest_key() != previous_key;
        if !self.receiver.lacks_answer() && (lacked_answer || has_new_key) {
            self.relay_monitor.record_key(now.instant, link, &mut self.connection);
            if previous_key.is_none() {
                self.connection.selector.distributor = None;
                self.connection.selector.restart_stall_timeout(now.instant, link);
            }
        }
    }

    fn handle_announcement(&mut self, now: Now, link: LinkId, header: &Delegated<StreamHeader>) {
        match self.receiver.handle_announcement(now, header) {
            Ok(Announcement::New) => {
                // Any stall was the publisher's.
                self.connection.selector.restart_stall_timeout(now.instant, link);
                self.relay_monitor.reset(now.instant, &mut self.connection);
                self.send_subscription(link);
                return self.use_early_bundles(now);
            }
            Ok(Announcement::Current) => {}
            Ok(Announcement::Obsolete | Announcement::KeyStream) => return,
            Ok(Announcement::Deferred(time)) => {
                self.deferred_header
                    .take_if(|(_, other)| other.get_unverified().incarnation < header.get_unverified().incarnation);
                self.deferred_header.get_or_insert_with(|| (time, Box::new(header.clone())));
                return;
            }
            // A relay keeps the header of the last publisher, whose credential may expire.
            Err(TrustError::Expired) => {
                return self.connection.endpoint.counters_mut().increment("invalid_stream_header");
            }
            Err(_) => {
                self.connection.endpoint.counters_mut().increment("invalid_stream_header");
                return self.connection.reject(now.instant, link, FailoverReason::InvalidData);
            }
        }
        // The relay ignores this if the subscription that was sent with the hello has taken effect.
        self.send_subscription(link);
    }

    fn follow_deferred_header(&mut self, now: Now) {
        if let Some((_, header)) = self.deferred_header.take_if(|(time, _)| *time <= now.instant) {
            match self.receiver.handle_announcement(now, &header) {
                Ok(Announcement::New) => {
                    self.relay_monitor.reset(now.instant, &mut self.connection);
                    self.send_subscriptions();
                }
                Ok(Announcement::Deferred(time)) => self.deferred_header = Some((time, header)),
                _ => {}
            }
        }
    }

    fn send_subscriptions(&mut self) {
        for link in self.connection.selector.active_links().collect::<Vec<_>>() {
            self.send_subscription(link);
            self.send_key_cursor(link);
        }
    }

    fn send_subscription(&mut self, link: LinkId) {
        let Some(incarnation) = self.receiver.get_incarnation() else { return };
        // The keyframe that a joiner has received may be too old for the keys that it will get.
        let last_sequence = self.relay_monitor.last_sequence().filter(|_| self.last_frame.is_some());
        let start =
            if self.is_resuming { Start::Recent(0) } else { last_sequence.map_or(Start::Keyframe, Start::After) };
        let mut renditions = self.renditions.request();
        if self.connection.selector.is_comparison(link) {
            // The trial must show that it delivers video, without waiting for a keyframe.
            renditions.current = renditions.current.max(1).min(renditions.max);
        }
        self.connection
            .endpoint
            .send(link, &Message::Subscribe { incarnation, start, next_generation: None, renditions });
    }

    /// The relay keeps the cursor, and answers each one with every slice from there on.
    fn send_key_cursor(&mut self, link: LinkId) {
        if let Some(cursor) = self.receiver.key_cursor() {
            self.connection.endpoint.send(link, &Message::FollowKeys(cursor));
        }
        for (distributor, cursor) in self.receiver.iterate_key_streams() {
            self.connection.endpoint.send(link, &Message::KeyStream(distributor, KeyStreamMessage::Follow(cursor)));
        }
    }

    /// Reports a change of the selected relay, once that has delivered.
    fn update_relay(&mut self) {
        let selector = &self.connection.selector;
        let link = selector.active_links().find(|link| selector.is_selected(*link) && selector.is_proven(*link));
        let Some(link) = link.filter(|link| self.media_link != Some(*link)) else { return };
        self.media_link = Some(link);
        let reason = self.connection.selector.take_failover_reason();
        if let Some(address) = self.connection.get_address(Some(link)).filter(|address| self.relay != Some(*address)) {
            self.events.extend(reason.filter(|_| self.relay.is_some()).map(|reason| ViewerEvent::Failover { reason }));
            self.relay = Some(address);
            tracing::info!(relay = %address, "the viewer changed its relay");
            self.events.push_back(ViewerEvent::RelayChanged { address });
        }
    }

    fn send_signals(&mut self, now: Now) {
        let used_embedded = std::mem::replace(&mut self.uses_embedded, self.receiver.uses_embedded_distributor());
        if used_embedded && !self.uses_embedded && self.receiver.get_distributor().is_some() {
            for link in self.connection.selector.active_links() {
                self.connection.endpoint.send(link, &Message::UnfollowKeys);
            }
        }
        let awaits_admission = self.receiver.get_newest_key().map(|key| key.incarnation)
            != self.receiver.get_incarnation().map(|incarnation| incarnation.number)
            || self.receiver.lacks_answer();
        if self.relay_monitor.update_signal_link(now.instant, awaits_admission, &self.connection) {
            self.receiver.handle_path_change(now);
        }
        if let (Some(nonce), Some(link)) = (self.receiver.poll_clock_request(), self.relay_monitor.signal_link()) {
            self.connection.endpoint.send(link, &Message::ClockRequest(nonce));
        }
        self.keyframe_requests.send_due_request(now.instant, self.media_link, &mut self.connection.endpoint);
        while let Some(payload) = self.receiver.poll_signal() {
            let message = match split_hello(&payload) {
                Some((prefix, suffix)) => Message::Join(JoinMessage::from_viewer(prefix, suffix)),
                None => Message::Request { route: Route::default(), payload },
            };
            if let Some(link) = self.relay_monitor.signal_link() {
                self.connection.endpoint.send(link, &message);
            }
        }
        self.send_key_stream_requests();
    }

    /// Sends the signals for external distributors on the signal link, and all other requests on every link.
    fn send_key_stream_requests(&mut self) {
        while let Some((distributor, request)) = self.receiver.poll_key_stream_request() {
            let is_signal = matches!(request, KeyStreamRequest::Signal(_));
            let message = match request {
                KeyStreamRequest::Follow(cursor) => KeyStreamMessage::Follow(cursor),
                KeyStreamRequest::Close => KeyStreamMessage::Close,
                KeyStreamRequest::Signal(payload) => match split_hello(&payload) {
                    Some((prefix, suffix)) => KeyStreamMessage::Join(JoinMessage::from_viewer(prefix, suffix)),
                    None => KeyStreamMessage::Request(payload),
                },
            };
            if !is_signal {
                tracing::debug!(%distributor, request = ?message, "the viewer changed a key stream");
            }
            let (message, signal_link) = (Message::KeyStream(distributor, message), self.relay_monitor.signal_link());
            for link in self.connection.selector.active_links().filter(|link| !is_signal || Some(*link) == signal_link)
            {
                self.connection.endpoint.send(link, &message);
            }
        }
    }
}

impl crate::TrustHolder for ViewerNode {
    fn trust(&self) -> &Trust {
        &self.connection.trust
    }

    fn merge_trust(&mut self, trust: &Trust) {
        self.connection.merge_trust(trust);
    }
}

impl Node for ViewerNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.detect_suspension(now.instant);
        self.connection.endpoint.handle_datagram(now, source, datagram);
        self.process_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.detect_suspension(now.instant);
        if !self.has_ended() {
            for bytes in self.reorder_buffer.take_due_bundles(now.instant) {
                self.use_held_bundle(now, bytes);
            }
            self.relay_monitor.check_shortages(now.instant, &mut self.connection);
            self.connection.selector.unfinished_incarnation = self.get_unfinished_incarnation();
            self.connection.advance_selector(now.instant);
            self.process_events(now);
            self.follow_deferred_header(now);
            self.receiver.advance(now);
            self.advance_question(now);
            self.process_receiver_output(now);
            self.expire_info(now.instant);
            self.update_idle_state(now.instant);
            while let Some(address) = self.standby_addresses.pop_first() {
                outbox.push(address, &create_probe(self.connection.trust.organization(), &mut self.entropy));
            }
        }
        self.connection.endpoint.advance(now, outbox);
        self.process_events(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let header_time = self.deferred_header.as_ref().map(|(time, _)| *time);
        let receiver_time = find_earliest([self.receiver.poll_timeout(), header_time, self.asker.poll_timeout()])
            .filter(|_| !self.has_ended());
        let release_time = self.reorder_buffer.poll_timeout().filter(|_| !self.has_ended());
        find_earliest([self.connection.poll_timeout(), receiver_time, release_time, self.get_playing_deadline()])
    }
}
