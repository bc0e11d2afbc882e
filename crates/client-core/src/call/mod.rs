//! One party of a call: a reporter who listens, or a source who dials an invite.
//!
//! Both parties keep links to the two best relays of the reporter's line that they reach. The source proposes each
//! relay at which the reporter is present, and the reporter asks that relay to bridge the two links.

mod caller;
mod event;
mod listener;
mod loss_monitor;
mod paths;
mod renditions;
mod sender;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_e2ee::{self as e2ee, AnswerMode, CallId, CallSession, OutgoingFrame, PathProposal, SealError};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Entropy, Instant, Invite, InviteId, Node, Now, Outbox, Route, Signer, StreamId, Track, Trust, UnixTime,
};
use blindrelay_session::message::{Admission, Message, Presence};
use blindrelay_session::{FailoverReason, LinkRole, MessageEndpoint};
use blindrelay_transport::{LinkId, Tap};
use zeroize::Zeroizing;

use self::caller::Caller;
pub use self::event::{CallEnd, CallEvent, CallState};
pub use self::listener::PolledCalls;
use self::listener::{Listener, request_bridge};
use self::paths::PathSet;
use self::sender::MediaSender;
use crate::TrustHolder;
use crate::relay_connection::{ConnectionEvent, Membership, RANKED_POLICY, RelayConnection};

/// The call counts as reconnecting after this much silence.
const RECONNECTING_TIMEOUT: Duration = Duration::from_millis(1200);
/// A node whose timer is this late was suspended.
const SUSPENSION_DURATION: Duration = Duration::from_secs(3);
/// The state and the bitrate estimate are updated at this interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

enum Role {
    Caller(Box<Caller>),
    Listener(Listener),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// The node ends with its call.
    Stopping,
    /// The links are closing.
    Ended,
}

/// The state machine of a call party.
pub struct CallNode {
    role: Role,
    phase: Phase,
    connection: RelayConnection,
    session: CallSession,
    paths: PathSet,
    sender: MediaSender,
    relay: Option<SocketAddr>,
    /// Whether frames were lost since the last video frame.
    has_gap: bool,
    /// When the peer's last frame arrived.
    last_frame: Instant,
    next_check: Instant,
    state: CallState,
    /// The `Ringing` or `Connected` state of the current call.
    call_state: Option<CallState>,
    events: VecDeque<CallEvent>,
}

impl CallNode {
    /// Returns a source that dials the reporter of `invite`.
    pub fn new_caller(invite: Invite, now: Now, mut entropy: Entropy) -> Self {
        let session = CallSession::new_caller(&invite, entropy.fork());
        let Invite { organization, bootstrap, pass, identity, .. } = invite;
        let stream = StreamId::for_line(&pass.credential.get_unverified().identity.signing);
        let trust = Trust::new(organization);
        let validity = trust.verify(&pass, now.wall).map(drop);
        let membership =
            Membership { stream, admission: Admission::Pass(pass.clone()), identity, profile: LinkRole::Call };
        let mut connection = RelayConnection::new(membership, trust, RANKED_POLICY, entropy);
        connection.select_ranked_relays(&bootstrap.list_contacts());
        let mut node = Self::new(Role::Caller(Box::new(Caller::new(now.instant, pass))), connection, session, now);
        if let Err(error) = validity {
            node.abort(CallEnd::Refused(error));
        }
        node
    }

    /// Returns a reporter that accepts the invites of [`set_invites`](Self::set_invites), one call at a time.
    pub fn new_listener(signer: Signer, trust: Trust, now: Now, entropy: Entropy) -> Self {
        Self::new_listener_with_mode(signer, trust, AnswerMode::Automatic, now, entropy)
    }

    /// Like [`new_listener`](Self::new_listener), with a choice of whether calls ring.
    pub fn new_listener_with_mode(
        signer: Signer,
        trust: Trust,
        answer_mode: AnswerMode,
        now: Now,
        mut entropy: Entropy,
    ) -> Self {
        let session = CallSession::new_listener(now, signer.identity.clone(), answer_mode, entropy.fork());
        let stream = StreamId::for_line(&signer.identity.public().signing);
        let admission = Admission::Credential(signer.credential);
        let membership = Membership { stream, admission, identity: signer.identity, profile: LinkRole::Call };
        let mut connection = RelayConnection::new(membership, trust, RANKED_POLICY, entropy);
        connection.select_ranked_relays(&[]);
        Self::new(Role::Listener(Listener::default()), connection, session, now)
    }

    fn new(role: Role, connection: RelayConnection, session: CallSession, now: Now) -> Self {
        Self {
            role,
            phase: Phase::Running,
            sender: MediaSender::new(connection.stream()),
            connection,
            session,
            paths: PathSet::default(),
            relay: None,
            has_gap: false,
            last_frame: Instant::ZERO,
            next_check: now.instant,
            state: CallState::Connecting,
            call_state: None,
            events: VecDeque::from([CallEvent::State(CallState::Connecting)]),
        }
    }

    /// Replaces the invites that a reporter accepts. A call under an invite that is missing ends.
    pub fn set_invites(&mut self, invites: Vec<(InviteId, Zeroizing<[u8; 32]>, UnixTime)>) {
        self.session.set_invites(invites);
    }

    /// Returns a reporter's current call. A source has only one call, without an identifier.
    pub fn get_call(&self) -> Option<CallId> {
        match &self.role {
            Role::Caller(_) => None,
            Role::Listener(listener) => listener.call,
        }
    }

    /// Seals `frame` and returns its counter. A reporter is paused until its owner has polled the call's `Connected`.
    pub fn send_frame(&mut self, now: Now, frame: impl Into<OutgoingFrame>) -> Result<u64, SealError> {
        self.check_sending()?;
        let frame = frame.into();
        let track = frame.frame.track;
        let payload_length = frame.frame.payload.len();
        if track != Track::Video {
            self.sender.renditions.record_other_frame(now.instant, payload_length);
        }
        let counter = self.session.seal_frame(now, frame)?;
        self.sender.record_frame(now.instant, track, payload_length, &mut self.session);
        Ok(counter)
    }

    /// Seals the one of a picture's renditions that fits the path. Each of the video `frames` states its `rendition`.
    /// Frames of other tracks are all sealed.
    pub fn send_renditions(&mut self, now: Now, mut frames: Vec<OutgoingFrame>) -> Result<(), SealError> {
        self.check_sending()?;
        for frame in frames.extract_if(.., |frame| frame.frame.track != Track::Video) {
            self.send_frame(now, frame)?;
        }
        let path_rate = self.sender.get_path_rate();
        let frame = self.sender.renditions.select_frame(now.instant, frames, path_rate)?;
        if self.sender.renditions.take_keyframe_request() {
            self.events.push_back(CallEvent::KeyframeRequested);
        }
        frame.map_or(Ok(()), |frame| self.send_frame(now, frame).map(drop))
    }

    fn check_sending(&self) -> Result<(), SealError> {
        let is_known = !matches!(&self.role, Role::Listener(listener) if !listener.can_send());
        let can_send = self.phase != Phase::Ended && is_known && self.session.is_connected();
        can_send.then_some(()).ok_or(SealError::Paused)
    }

    /// Returns how long the link to the relay needs for the frames that it has not sent, or zero without a relay.
    pub fn get_backlog(&self, now: Instant) -> Duration {
        let link = self.paths.get_current().map(|path| path.link).filter(|_| self.session.is_connected());
        self.sender.get_backlog(now, link, &self.connection)
    }

    /// Asks the other party for a keyframe.
    pub fn request_keyframe(&mut self, now: Now) {
        self.session.request_keyframe(now);
        self.process_session_output(now);
    }

    /// Connects the call that rings at a reporter.
    pub fn accept_call(&mut self, now: Now) {
        self.session.accept_call(now);
        self.process_session_output(now);
    }

    /// Ends the current call once its last frames have arrived, or declines one that rings. A reporter goes on listening.
    pub fn hang_up(&mut self, now: Now) {
        self.sender.finish_bundle(now.instant, &mut self.session);
        self.session.hang_up(now);
        self.process_session_output(now);
    }

    /// Hangs up, and then closes the links.
    pub fn stop(&mut self, now: Now) {
        if self.phase == Phase::Running {
            self.phase = Phase::Stopping;
            self.hang_up(now);
            if !self.session.has_call() {
                self.abort(CallEnd::Stopped);
            }
        }
    }

    /// Ends the node for `reason` and closes its links, without delivering queued frames or repairs.
    pub fn abort(&mut self, reason: CallEnd) {
        self.set_state(CallState::Ended(reason));
        self.phase = Phase::Ended;
        self.connection.close();
    }

    /// Returns whether the node has ended and has nothing more to send.
    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Ended && !self.connection.endpoint.has_links()
    }

    /// Returns the relay that bridged the call last.
    pub fn get_relay(&self) -> Option<SocketAddr> {
        self.relay
    }

    /// Returns the end-to-end session, to install an audit hook.
    pub fn session_mut(&mut self) -> &mut CallSession {
        &mut self.session
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn Tap>) {
        self.connection.endpoint.set_tap(tap);
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> Counters {
        let mut counters = self.connection.endpoint.counters().clone();
        counters.merge(self.session.counters());
        counters
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<CallEvent> {
        let event = self.events.pop_front()?;
        if let Role::Listener(listener) = &mut self.role {
            listener.record_polled_event(&event);
        }
        Some(event)
    }

    fn set_state(&mut self, state: CallState) {
        if self.state != state && self.phase != Phase::Ended {
            self.state = state.clone();
            self.events.push_back(CallEvent::State(state));
        }
    }

    fn update_state(&mut self, now: Instant) {
        let is_served = !self.connection.get_healthy_links(now).is_empty();
        let is_peer_heard = self.session.get_last_heard().is_some_and(|time| now < time + RECONNECTING_TIMEOUT);
        let state = match (&self.call_state, self.connection.get_relay_fault(now), &self.role) {
            (Some(call_state), ..) if is_peer_heard => call_state.clone(),
            (_, Some(fault), _) => CallState::NoRelay(fault),
            (Some(_), ..) => CallState::Reconnecting,
            _ if !is_served && self.state == CallState::Connecting => CallState::Connecting,
            (.., Role::Caller(caller)) => caller.get_dialing_state(now),
            (.., Role::Listener(_)) => CallState::Waiting,
        };
        self.set_state(state);
    }

    fn process_events(&mut self, now: Now) {
        while let Some(event) = self.connection.poll_event(now) {
            match event {
                _ if self.phase == Phase::Ended => {}
                ConnectionEvent::Activated(link) => self.add_link(now, link),
                ConnectionEvent::Released(link) => self.paths.remove_link(link),
                ConnectionEvent::Message(link, message) => self.handle_message(now, link, message),
                // The session counts a bad bundle, and a relay that sends only those is left for its silence.
                ConnectionEvent::Bundle(link, bytes) => {
                    if let Some(path) = self.paths.get_mut(link) {
                        path.last_arrival = now.instant;
                    }
                    let _ = self.session.handle_bundle(now, bytes);
                }
                ConnectionEvent::ManifestChanged => self.handle_manifest_change(now),
                ConnectionEvent::Refused(error) => self.abort(CallEnd::Refused(error)),
                ConnectionEvent::Foreign(_) => {}
            }
            self.process_session_output(now);
        }
    }

    fn add_link(&mut self, now: Now, link: LinkId) {
        let Some(contact) = self.connection.selector.get_contact(link) else { return };
        if matches!(self.role, Role::Listener(_)) {
            return self.paths.add_link(link, contact.key, Presence::Absent);
        }
        // A source expects the reporter, so that its first signal travels with the link's hello.
        self.paths.add_link(link, contact.key, Presence::Direct);
        let is_healthy = |link| self.connection.get_healthy_links(now.instant).contains(&link);
        let has_failed = |link| self.connection.selector.is_proven(link) && !is_healthy(link);
        if self.paths.get_current().is_none_or(|path| has_failed(path.link)) {
            self.select_path(now, link);
        }
    }

    /// A source ends its call when the manifest revokes the reporter.
    fn handle_manifest_change(&mut self, now: Now) {
        if let Role::Caller(caller) = &self.role
            && let Err(error) = self.connection.trust.verify(&caller.pass, now.wall)
        {
            return self.abort(CallEnd::Refused(error));
        }
        self.connection.select_ranked_relays(&[]);
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) {
        let is_current = self.paths.get_current().is_some_and(|path| path.link == link);
        let Some(path) = self.paths.get_mut(link) else { return };
        if matches!(message, Message::Request { .. } | Message::Reply { .. }) {
            path.last_arrival = now.instant;
        }
        match (&self.role, message) {
            (_, Message::Welcome { .. }) => {
                self.connection.report_progress(now.instant, link);
                self.update_state(now.instant);
            }
            (Role::Listener(_), Message::Request { mut route, payload }) if route.0.len() < Route::MAX_LENGTH => {
                route.0.push(link.0);
                self.session.handle_signal(now, route, &payload);
            }
            (Role::Caller(_), Message::Reply { payload, .. }) => {
                self.session.handle_signal(now, path.route.clone(), &payload);
            }
            (Role::Caller(_), Message::Presence(presence)) => {
                let has_new_route = presence != path.presence && presence != Presence::Absent;
                path.presence = presence;
                if has_new_route && is_current {
                    self.select_path(now, link);
                } else if has_new_route {
                    path.answer_deadline = now.instant;
                }
            }
            (_, Message::Bridged) => path.is_bridged = true,
            (role, Message::Unbridged) => {
                path.is_bridged = false;
                if matches!(role, Role::Listener(_)) {
                    path.presence = Presence::Absent;
                }
            }
            (_, Message::CallStatus { peer_rate, send_interval_ms }) if is_current => {
                self.sender.handle_status(peer_rate, Duration::from_millis(send_interval_ms.into()));
            }
            (_, Message::CallStatus { .. }) => {}
            _ => self.connection.endpoint.counters_mut().increment("unexpected_message"),
        }
    }

    /// Sends on the path at `link`, and asks the peer to follow.
    fn select_path(&mut self, now: Now, link: LinkId) {
        self.paths.select_link(now.instant, link, &mut self.connection);
        if let Some(path) = self.paths.get_current() {
            self.session.propose_path(now, path.route.clone(), path.create_proposal(true));
            // A peer that is idle would not be heard on the new path in time.
            self.session.send_challenge(now);
        }
    }

    fn handle_proposal(&mut self, now: Now, route: Route, proposal: PathProposal) {
        let Some(path) = route.0.last().and_then(|token| self.paths.get_mut(LinkId(*token))) else { return };
        let link = path.link;
        if matches!(self.role, Role::Listener(_)) {
            if proposal.relay.is_some_and(|relay| relay != path.relay) {
                return self.connection.endpoint.counters_mut().increment("call_proposal_redirected");
            }
            request_bridge(path, route.clone(), &mut self.connection);
        }
        if proposal.is_selected {
            self.paths.select_link(now.instant, link, &mut self.connection);
            self.session.set_route(route);
        }
    }

    fn process_session_output(&mut self, now: Now) {
        self.send_signals();
        while let Some(event) = self.session.poll_event() {
            if self.phase != Phase::Ended {
                self.handle_session_event(now, event);
                self.send_signals();
            }
        }
    }

    fn send_signals(&mut self) {
        while let Some((mut route, payload)) = self.session.poll_signal() {
            let link = route.0.pop().map(LinkId).or(self.paths.get_current().map(|path| path.link));
            let message = match self.role {
                Role::Caller(_) => Message::Request { route, payload },
                Role::Listener(_) => Message::Reply { route, payload },
            };
            if let Some(link) = link {
                self.connection.endpoint.send(link, &message);
            }
        }
    }

    fn handle_session_event(&mut self, now: Now, event: e2ee::CallEvent) {
        let event = match event {
            e2ee::CallEvent::Frame(frame) => {
                self.last_frame = now.instant;
                self.paths.loss_monitor.record_frame();
                // After a gap, a link that has only left out video resumes it at a keyframe, and needs no other.
                if frame.frame.track == Track::Video && std::mem::take(&mut self.has_gap) && !frame.frame.is_keyframe {
                    self.session.request_keyframe(now);
                }
                CallEvent::Frame(frame)
            }
            e2ee::CallEvent::Gap { frame_count } => {
                self.paths.loss_monitor.record_gap(now.instant, frame_count);
                self.has_gap = true;
                CallEvent::Gap { frame_count }
            }
            e2ee::CallEvent::Incoming { call, invite } => {
                if let Role::Listener(listener) = &mut self.role {
                    listener.start_call(call, &mut self.paths);
                }
                CallEvent::Incoming { call, invite }
            }
            e2ee::CallEvent::BusyCaller { invite } => CallEvent::BusyCaller { invite },
            e2ee::CallEvent::Unconfirmed { frame_count } => CallEvent::Unconfirmed { frame_count },
            e2ee::CallEvent::KeyframeRequested => CallEvent::KeyframeRequested,
            e2ee::CallEvent::Ringing { invite, safety_code } => {
                return self.start_session(now, CallState::Ringing { invite, safety_code });
            }
            e2ee::CallEvent::Connected { invite, safety_code } => {
                self.start_session(now, CallState::Connected { invite, safety_code });
                CallEvent::KeyframeRequested
            }
            e2ee::CallEvent::PathProposed { route, proposal } => return self.handle_proposal(now, route, proposal),
            e2ee::CallEvent::Ended(reason) => return self.finish_call(now.instant, reason),
        };
        self.events.push_back(event);
    }

    fn start_session(&mut self, now: Now, state: CallState) {
        // The bundles of an earlier session would not open.
        self.sender = MediaSender::new(self.connection.stream());
        if matches!(self.role, Role::Caller(_)) {
            // A bridge may lead to a listener that has crashed.
            self.paths.forget_bridges();
            if let Some(path) = self.paths.get_current() {
                self.select_path(now, path.link);
            }
        }
        self.call_state = Some(state.clone());
        self.set_state(state);
    }

    fn finish_call(&mut self, now: Instant, reason: e2ee::CallEnd) {
        self.call_state = None;
        self.sender = MediaSender::new(self.connection.stream());
        let Role::Listener(listener) = &mut self.role else { return self.abort(CallEnd::Session(reason)) };
        listener.call = None;
        self.paths.reset_selection(&mut self.connection);
        self.set_state(CallState::Ended(CallEnd::Session(reason)));
        match self.phase {
            Phase::Running => self.update_state(now),
            Phase::Stopping | Phase::Ended => self.abort(CallEnd::Stopped),
        }
    }

    /// Leaves a failed path, and directs the media to the current one.
    fn advance_paths(&mut self, now: Now) {
        let is_source = matches!(self.role, Role::Caller(_));
        if (is_source || self.session.has_call())
            && let Some(link) = self.paths.find_replacement(now.instant, is_source, &self.session, &mut self.connection)
        {
            self.select_path(now, link);
        }
        let mut link_count = RANKED_POLICY.link_count;
        if let Role::Caller(caller) = &mut self.role {
            caller.advance(now, &mut self.paths, &mut self.session, &mut self.connection);
            link_count = caller.get_link_count(now.instant);
        }
        self.paths.update_link_count(now.instant, link_count, &mut self.connection);
        if !self.session.has_call() {
            return;
        }
        let link = self.paths.get_current().filter(|path| path.is_bridged).map(|path| path.link);
        self.sender.set_link(now.instant, link, self.last_frame, &self.connection);
        if let Some(address) = self.connection.get_address(link).filter(|address| self.relay != Some(*address)) {
            self.relay = Some(address);
            self.events.push_back(CallEvent::RelayChanged { address });
        }
    }

    fn report_bitrate(&mut self, now: Instant) {
        let estimate = self.sender.update_bitrate(now, &self.connection);
        self.events.extend(estimate.map(|bits_per_second| CallEvent::Bitrate { bits_per_second }));
    }

    /// After a suspension, both ends of each link hold seconds of backlog and take the pause for congestion. A new link to
    /// the same relay is faster.
    fn replace_suspended_links(&mut self, now: Instant) {
        if now >= self.next_check + SUSPENSION_DURATION {
            for link in Vec::from_iter(self.connection.selector.active_links()) {
                self.connection.reject(now, link, FailoverReason::Preference);
            }
        }
    }

    fn advance_call(&mut self, now: Now) {
        self.advance_paths(now);
        self.session.advance(now);
        self.process_session_output(now);
        if self.next_check <= now.instant {
            self.next_check = now.instant + CHECK_INTERVAL;
            self.update_state(now.instant);
            self.sender.update_bundle_interval(&self.connection);
            self.report_bitrate(now.instant);
            if self.session.is_closing() {
                self.sender.repeat_last_bundle(now.instant, &self.connection);
            }
        }
        self.sender.advance(now.instant, &mut self.session, &mut self.connection);
    }
}

impl TrustHolder for CallNode {
    fn trust(&self) -> &Trust {
        &self.connection.trust
    }

    fn merge_trust(&mut self, trust: &Trust) {
        self.connection.merge_trust(trust);
    }
}

impl Node for CallNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.connection.endpoint.handle_datagram(now, source, datagram);
        self.process_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        if self.phase != Phase::Ended {
            self.replace_suspended_links(now.instant);
            self.connection.advance_selector(now.instant);
            self.process_events(now);
        }
        if self.phase != Phase::Ended {
            self.advance_call(now);
        }
        self.connection.endpoint.advance(now, outbox);
        self.process_events(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if self.phase == Phase::Ended {
            return self.connection.endpoint.poll_timeout();
        }
        find_earliest([
            self.connection.poll_timeout(),
            self.session.poll_timeout(),
            self.sender.poll_timeout(),
            self.paths.get_failure_time(&self.session, &self.connection),
            Some(self.next_check),
        ])
    }
}
