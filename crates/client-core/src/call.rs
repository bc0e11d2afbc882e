//! One party of a call: a reporter who listens, or a source who dials an invite.
//!
//! Both parties keep links to the two best relays of the reporter's line. The source chooses the path and proves
//! itself on it; the reporter follows the newest proof and asks that relay to bridge the two links.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_e2ee::{self as e2ee, CallSession, OutgoingFrame, ReceivedFrame, SafetyCode, SealError};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Delegated, Entropy, Instant, Invite, InviteId, Node, Now, Outbox, Pass, Route, Signer, StreamId, Trust,
    TrustError, UnixTime,
};
use blindrelay_session::message::{Admission, Message, Start};
use blindrelay_session::{FailoverReason, MessageEndpoint};
use blindrelay_transport::{LinkId, MediaProfile, Tap};
use zeroize::Zeroizing;

use crate::GapDetector;
use crate::bundle_interval::{MIN_BUNDLE_INTERVAL, adjust_bundle_interval};
use crate::congestion_limit::CongestionLimit;
use crate::deficit::FrameDeficit;
use crate::relay_connection::{ConnectionEvent, Membership, RANKED_POLICY, RelayConnection};
use crate::sending::{FLUSH_DURATION, Outgoing};

/// The source takes the other path after this much silence from the reporter, plus three round trips to the relay.
const PATH_TIMEOUT: Duration = Duration::from_millis(650);
/// The call counts as reconnecting after this much silence.
const RECONNECTING_TIMEOUT: Duration = Duration::from_millis(1200);
/// A source that has not reached the reporter for this long also tries relays other than the best two.
const EXPLORATION_DELAY: Duration = Duration::from_secs(4);
/// A new path repeats the frames since the other party's last frame, and those of this time before it.
const REPLAY_MARGIN: Duration = Duration::from_millis(350);
const MAX_REPLAY_DURATION: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Why a call has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallEnd {
    /// The application stopped the node.
    #[error("the call was stopped")]
    Stopped,
    /// The end-to-end session ended.
    #[error(transparent)]
    Session(e2ee::CallEnd),
    /// The relays or the manifest do not accept the invite or credential.
    #[error("access was refused: {0}")]
    Refused(TrustError),
}

/// What a call party is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallState {
    /// A reporter is listening, or a source is dialing.
    Waiting,
    /// Frames flow in both directions.
    Connected {
        /// The invite that the source used.
        invite: InviteId,
        /// Both parties see the same code unless someone is in the middle. It changes with every handshake.
        safety_code: SafetyCode,
    },
    /// The other party has been silent.
    Reconnecting,
    /// The call is over. A reporter then returns to `Waiting`, unless the node was stopped or refused.
    Ended(CallEnd),
}

/// What a call party reports.
#[derive(Clone, Debug)]
pub enum CallEvent {
    /// The state has changed.
    State(CallState),
    /// The other party's next frame, authentic and in order.
    Frame(ReceivedFrame),
    /// Frames before the next one are missing.
    Gap {
        /// How many, over all tracks.
        frame_count: u64,
    },
    /// The other party needs a keyframe.
    KeyframeRequested,
    /// The media rate to send: what the path to the other party carries, or less during and after shared congestion.
    Bitrate {
        /// The estimate, after headers and repair.
        bits_per_second: u64,
    },
    /// The call now passes through another relay.
    RelayChanged {
        /// The relay's address.
        address: SocketAddr,
    },
}

/// The state machine of a call party.
pub struct CallNode {
    connection: RelayConnection,
    session: CallSession,
    /// The relay pass of a source, which carries the reporter's credential. A reporter has none.
    pass: Option<Delegated<Pass>>,
    /// The source's chosen link, or the link on which the reporter last confirmed the source.
    path: Option<LinkId>,
    path_since: Instant,
    /// The relay has said that the other party is not at `path`.
    is_peer_absent: bool,
    relay: Option<SocketAddr>,
    outgoing: Outgoing,
    /// What the other party's link carries, in bytes per second.
    peer_rate: Option<f64>,
    /// The relay has said that the other party's link omits video because of shared congestion.
    is_peer_congested: bool,
    congestion_limit: CongestionLimit,
    relay_utilization_percent: u8,
    /// When the other party was last heard, or the node started.
    last_heard: Instant,
    last_frame: Instant,
    next_check: Option<Instant>,
    state: CallState,
    /// The `Connected` state of the current session.
    connected_state: Option<CallState>,
    /// Set once the node has ended: the links close at this time.
    close_time: Option<Instant>,
    gaps: GapDetector,
    frame_deficit: FrameDeficit,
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
            Membership { stream, admission: Admission::Pass(pass.clone()), identity, profile: MediaProfile::Call };
        let mut connection = RelayConnection::new(membership, trust, RANKED_POLICY, entropy);
        connection.select_ranked_relays(&bootstrap.list_contacts());
        let mut node = Self::new(connection, session, Some(pass), now.instant);
        if let Err(error) = validity {
            node.end(now.instant, CallEnd::Refused(error));
        }
        node
    }

    /// Returns a reporter that accepts the invites of [`set_invites`](Self::set_invites), one call at a time.
    pub fn new_listener(signer: Signer, trust: Trust, now: Now, mut entropy: Entropy) -> Self {
        let session = CallSession::new_listener(signer.identity.clone(), entropy.fork());
        let stream = StreamId::for_line(&signer.identity.public().signing);
        let admission = Admission::Credential(signer.credential);
        let membership = Membership { stream, admission, identity: signer.identity, profile: MediaProfile::Call };
        let mut connection = RelayConnection::new(membership, trust, RANKED_POLICY, entropy);
        connection.select_ranked_relays(&[]);
        Self::new(connection, session, None, now.instant)
    }

    fn new(connection: RelayConnection, session: CallSession, pass: Option<Delegated<Pass>>, now: Instant) -> Self {
        Self {
            outgoing: Outgoing::new(connection.stream(), MIN_BUNDLE_INTERVAL),
            connection,
            session,
            pass,
            path: None,
            path_since: now,
            is_peer_absent: false,
            relay: None,
            peer_rate: None,
            is_peer_congested: false,
            congestion_limit: CongestionLimit::default(),
            relay_utilization_percent: 0,
            last_heard: now,
            last_frame: now,
            next_check: None,
            state: CallState::Waiting,
            connected_state: None,
            close_time: None,
            gaps: GapDetector::default(),
            frame_deficit: FrameDeficit::default(),
            events: VecDeque::from([CallEvent::State(CallState::Waiting)]),
        }
    }

    /// Replaces the invites that a reporter accepts. A call under an invite that is missing ends.
    pub fn set_invites(&mut self, invites: Vec<(InviteId, Zeroizing<[u8; 32]>, UnixTime)>) {
        self.session.set_invites(invites);
    }

    /// Seals `frame` and returns its counter.
    pub fn send_frame(&mut self, now: Now, frame: impl Into<OutgoingFrame>) -> Result<u64, SealError> {
        let frame = frame.into();
        let length = frame.frame.payload.len();
        let counter = self.session.seal_frame(now, frame)?;
        self.outgoing.record_frame(length);
        self.congestion_limit.record_frame(length);
        if self.session.is_bundle_full() {
            self.finish_bundle(now);
        }
        Ok(counter)
    }

    /// Returns how long the link to the relay needs for the frames that it has not sent, or zero without a relay.
    pub fn get_backlog(&self, now: Instant) -> Duration {
        // A frame must not wait beyond the end of its call, or it would reach the next caller.
        self.outgoing.get_backlog(now, self.path.filter(|_| self.connected_state.is_some()), &self.connection)
    }

    /// Asks the other party for a keyframe.
    pub fn request_keyframe(&mut self, now: Now) {
        self.session.request_keyframe(now);
        self.process_session_output(now.instant);
    }

    /// Ends the current call. A reporter goes on listening.
    pub fn hang_up(&mut self, now: Now) {
        if self.outgoing.get_bundle_time().is_some() {
            self.finish_bundle(now);
        }
        self.outgoing.fanout.advance(now.instant, &mut self.connection.endpoint);
        self.session.hang_up(now);
        self.process_session_output(now.instant);
    }

    /// Hangs up and closes the links.
    pub fn stop(&mut self, now: Now) {
        self.hang_up(now);
        self.end(now.instant, CallEnd::Stopped);
    }

    /// Returns whether the node has ended and has nothing more to send.
    pub fn is_finished(&self) -> bool {
        self.close_time.is_some() && !self.connection.endpoint.has_links()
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
        self.events.pop_front()
    }

    fn end(&mut self, now: Instant, reason: CallEnd) {
        self.set_state(CallState::Ended(reason));
        self.close_time.get_or_insert(if self.relay.is_some() { now + FLUSH_DURATION } else { now });
    }

    fn close_links(&mut self) {
        self.close_time = Some(Instant::ZERO);
        self.connection.close();
    }

    fn is_source(&self) -> bool {
        self.pass.is_some()
    }

    fn set_state(&mut self, state: CallState) {
        if self.state != state && self.close_time.is_none() {
            self.state = state.clone();
            self.events.push_back(CallEvent::State(state));
        }
    }

    fn finish_bundle(&mut self, now: Now) {
        self.outgoing.append_bundle(now.instant, self.session.finish_bundle(now));
    }

    fn process_events(&mut self, now: Now) {
        while let Some(event) = self.connection.poll_event(now) {
            match event {
                _ if self.close_time.is_some() => {}
                ConnectionEvent::Activated(link) if self.is_source() && self.path.is_none() => {
                    self.switch_path(now.instant, link);
                    self.session.handle_path_change(now);
                }
                ConnectionEvent::Released(link) => self.outgoing.fanout.unsubscribe(link),
                ConnectionEvent::Message(link, message) => self.handle_message(now, link, message),
                // The session counts a bad bundle, and a relay that sends only those is left for its silence.
                ConnectionEvent::Bundle(_, bytes) => drop(self.session.handle_bundle(now, bytes)),
                ConnectionEvent::ManifestChanged => self.handle_manifest_change(now),
                ConnectionEvent::Refused(error) => self.end(now.instant, CallEnd::Refused(error)),
                ConnectionEvent::Activated(_) | ConnectionEvent::Foreign(_) => {}
            }
            self.process_session_output(now.instant);
        }
    }

    /// A source ends its call when the manifest revokes the reporter.
    fn handle_manifest_change(&mut self, now: Now) {
        let Some(error) = self.pass.as_ref().and_then(|pass| self.connection.trust.verify(pass, now.wall).err()) else {
            return self.connection.select_ranked_relays(&[]);
        };
        self.end(now.instant, CallEnd::Refused(error));
        self.session.hang_up(now);
        // The links close without a flush, which would deliver queued frames and repairs to the revoked reporter.
        self.close_links();
    }

    fn handle_message(&mut self, now: Now, link: LinkId, message: Message) {
        let is_on_path = self.path == Some(link);
        match message {
            Message::Welcome { .. } => self.connection.report_progress(now.instant, link),
            Message::Request { mut route, payload } if !self.is_source() && route.0.len() < Route::MAX_LENGTH => {
                route.0.push(link.0);
                self.session.handle_signal(now, route, &payload);
            }
            Message::Reply { payload, .. } if self.is_source() => {
                self.session.handle_signal(now, Route::default(), &payload)
            }
            Message::Bridged if is_on_path => {
                self.is_peer_absent = false;
                if !self.outgoing.fanout.is_subscribed(link) {
                    // The previous path failed at about the same time in both directions.
                    let age = (now.instant - self.last_frame + REPLAY_MARGIN).min(MAX_REPLAY_DURATION);
                    self.outgoing.fanout.subscribe(now.instant, link, Start::Recent(age.as_millis() as u16));
                }
                if let Some(address) =
                    self.connection.get_address(self.path).filter(|address| self.relay != Some(*address))
                {
                    self.relay = Some(address);
                    self.events.push_back(CallEvent::RelayChanged { address });
                }
            }
            Message::PeerAbsent => {
                self.is_peer_absent |= is_on_path;
                self.outgoing.fanout.unsubscribe(link);
            }
            Message::CallStatus { peer_rate, utilization_percent } if is_on_path => {
                (self.is_peer_congested, self.relay_utilization_percent) = (peer_rate == 0, utilization_percent);
                if !self.is_peer_congested {
                    self.peer_rate = Some(peer_rate.into());
                }
            }
            Message::Bridged | Message::CallStatus { .. } => {}
            _ => self.connection.endpoint.counters_mut().increment("unexpected_message"),
        }
    }

    fn switch_path(&mut self, now: Instant, link: LinkId) {
        if let Some(previous) = self.path.replace(link).filter(|previous| *previous != link) {
            self.outgoing.fanout.unsubscribe(previous);
        }
        self.connection.selector.pin(Some(link));
        (self.path_since, self.is_peer_absent) = (now, false);
        self.next_check = Some(now + CHECK_INTERVAL);
    }

    fn process_session_output(&mut self, now: Instant) {
        while let Some((mut route, payload)) = self.session.poll_signal() {
            let link = if self.is_source() { self.path } else { route.0.pop().map(LinkId) };
            let message =
                if self.is_source() { Message::Request { route, payload } } else { Message::Reply { route, payload } };
            if let Some(link) = link {
                self.connection.endpoint.send(link, &message);
            }
        }
        while let Some(event) = self.session.poll_event() {
            self.handle_session_event(now, event);
        }
    }

    fn handle_session_event(&mut self, now: Instant, event: e2ee::CallEvent) {
        match event {
            e2ee::CallEvent::Frame(frame) => {
                self.last_frame = now;
                let missing_count = self.gaps.record_position(frame.position);
                self.frame_deficit.record_frame(now, missing_count, self.path, &mut self.connection);
                self.events.extend(missing_count.map(|frame_count| CallEvent::Gap { frame_count }));
                self.events.push_back(CallEvent::Frame(frame));
            }
            e2ee::CallEvent::Connected { invite, safety_code } => {
                // The bundles of an earlier session would not open.
                self.outgoing = Outgoing::new(self.connection.stream(), MIN_BUNDLE_INTERVAL);
                (self.is_peer_congested, self.congestion_limit) = (false, CongestionLimit::default());
                let state = CallState::Connected { invite, safety_code };
                (self.connected_state, self.last_heard) = (Some(state.clone()), now);
                self.set_state(state);
            }
            e2ee::CallEvent::PathConfirmed(mut route) => {
                if let Some(link) = route.0.pop().map(LinkId) {
                    self.switch_path(now, link);
                    self.connection.endpoint.send(link, &Message::Bridge(route));
                }
            }
            e2ee::CallEvent::KeyframeRequested => self.events.push_back(CallEvent::KeyframeRequested),
            e2ee::CallEvent::Ended(reason) if self.is_source() => self.end(now, CallEnd::Session(reason)),
            e2ee::CallEvent::Ended(reason) => {
                (self.connected_state, self.next_check) = (None, None);
                self.connection.selector.pin(None);
                self.set_state(CallState::Ended(CallEnd::Session(reason)));
                self.set_state(CallState::Waiting);
            }
        }
    }

    /// Updates the state and the bitrate estimate, and lets a source leave a failed path.
    /// Returns whether the source has switched.
    fn check_path(&mut self, now: Instant) -> bool {
        self.next_check = Some(now + CHECK_INTERVAL);
        self.last_heard = self.last_heard.max(self.session.get_last_heard().unwrap_or_default());
        if let Some(connected_state) = self.connected_state.clone() {
            self.set_state(if now < self.last_heard + RECONNECTING_TIMEOUT {
                connected_state
            } else {
                CallState::Reconnecting
            });
        }
        let status = self.path.and_then(|link| self.connection.endpoint.get_status(link));
        if let Some(status) = &status {
            self.outgoing.bundle_interval =
                adjust_bundle_interval(self.outgoing.bundle_interval, status.backoff, self.relay_utilization_percent);
        }
        if let Some(status) = status {
            let path_rate = status.get_media_rate().min(self.peer_rate.unwrap_or(f64::INFINITY));
            let is_congested = status.is_congested || self.is_peer_congested;
            let rate = self.congestion_limit.limit_rate(now, path_rate, is_congested);
            if self.peer_rate.is_some() || is_congested {
                let estimate = self.outgoing.update_bitrate(now, rate);
                self.events.extend(estimate.map(|bits_per_second| CallEvent::Bitrate { bits_per_second }));
            }
        }
        if !self.is_source() {
            return false;
        }
        let healthy_links = self.connection.get_healthy_links(now);
        let path_timeout =
            PATH_TIMEOUT + status.map_or(Duration::ZERO, |status| (status.rtt + status.backoff.get_delay()) * 3);
        let is_peer_silent = now >= self.last_heard.max(self.path_since) + path_timeout;
        let has_relay_failed = self.path.is_none_or(|link| {
            !healthy_links.contains(&link) && (status.is_none() || self.connection.selector.is_proven(link))
        });
        let is_refused = self.is_peer_absent && now >= self.path_since + 2 * CHECK_INTERVAL;
        let is_unbridged = self.connected_state.is_some()
            && now >= self.path_since + path_timeout
            && self.path.is_some_and(|link| !self.outgoing.fanout.is_subscribed(link));
        if !(is_peer_silent || has_relay_failed || is_refused || is_unbridged) {
            return false;
        }
        let other_link = healthy_links.iter().find(|link| self.path != Some(**link));
        let Some(&link) = other_link.or(healthy_links.first()) else { return false };
        let has_failed_long = now >= self.last_heard + EXPLORATION_DELAY && healthy_links.first() == Some(&link);
        if let Some(previous) = self.path.filter(|previous| has_failed_long && *previous != link) {
            self.connection.reject(now, previous, FailoverReason::WithheldSignals);
        }
        self.switch_path(now, link);
        true
    }
}

impl crate::TrustHolder for CallNode {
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
        match self.close_time {
            Some(close_time) if close_time <= now.instant => self.close_links(),
            Some(_) => {}
            None => {
                self.connection.advance_selector(now.instant);
                self.process_events(now);
                if self.next_check.is_some_and(|next_check| next_check <= now.instant) && self.check_path(now.instant) {
                    self.session.handle_path_change(now);
                }
                self.session.advance(now);
                self.process_session_output(now.instant);
                if self.outgoing.get_bundle_time().is_some_and(|bundle_time| bundle_time <= now.instant) {
                    self.finish_bundle(now);
                }
                self.outgoing.fanout.advance(now.instant, &mut self.connection.endpoint);
            }
        }
        self.connection.endpoint.advance(now, outbox);
        self.process_events(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if let Some(close_time) = self.close_time {
            return find_earliest([
                self.connection.endpoint.poll_timeout(),
                Some(close_time).filter(|time| *time > Instant::ZERO),
            ]);
        }
        let own_times = [self.next_check, self.outgoing.get_bundle_time(), self.outgoing.fanout.poll_timeout()];
        find_earliest([self.connection.poll_timeout(), self.session.poll_timeout()].into_iter().chain(own_times))
    }
}
