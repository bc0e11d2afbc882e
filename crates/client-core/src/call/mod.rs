//! One party of a call: a reporter who listens, or a source who dials an invite.
//!
//! Both parties keep links to the two best relays of the reporter's line that they reach. The source proposes each
//! relay at which the reporter is present, and the reporter asks that relay to bridge the two links.

mod audio_budget;
mod caller;
mod carried_rate;
mod event;
mod host_network;
mod listener;
mod loss_monitor;
mod paths;
mod relay_budget;
mod renditions;
mod routing;
mod sender;
mod session_output;
mod standby_probe;
mod transfer;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_e2ee::{AnswerMode, CallId, CallSession, OutgoingFrame, SealError, TransferId};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Bootstrap, Counters, Entropy, Instant, Invite, InviteId, Node, Now, Outbox, Signer, StreamId, Track, Trust,
    UnixTime,
};
use blindrelay_session::message::Admission;
use blindrelay_session::{LinkRole, SelectorRole};
use blindrelay_transport::{LinkId, Tap};
use zeroize::Zeroizing;

use self::caller::Caller;
pub use self::event::{CallEnd, CallEvent, CallState, PolledCalls};
pub use self::host_network::HostNetwork;
use self::host_network::NetworkMonitor;
use self::paths::PathSet;
pub use self::relay_budget::RelayBudget;
use self::sender::MediaSender;
use self::transfer::TransferState;
pub use self::transfer::{ReadCounter, TransferObserver};
use crate::TrustHolder;
use crate::relay_connection::{Membership, RelayConnection};
use crate::suspension::{RestoreCheck, detect_restore, was_suspended};

/// The call counts as reconnecting after this much silence.
const RECONNECTING_TIMEOUT: Duration = Duration::from_millis(1200);
/// The state and the bitrate estimate are updated at this interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A node runs every `CHECK_INTERVAL`, so this interval between two runs is a stall.
const MIN_STALL: Duration = Duration::from_millis(150);

enum Role {
    Caller(Box<Caller>),
    Listener,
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
    /// The current call. A source's first call has no identifier.
    call: Option<CallId>,
    polled_calls: PolledCalls,
    phase: Phase,
    connection: RelayConnection,
    /// A source's invite lists these relays and names. It is empty for a reporter.
    bootstrap: Bootstrap,
    relay_budget: RelayBudget,
    /// Whether the current `NoRelay` state has had its `RelayLimitReached` event.
    has_reported_limit: bool,
    session: CallSession,
    paths: PathSet,
    sender: MediaSender,
    transfers: TransferState,
    relay: Option<SocketAddr>,
    /// Whether frames were lost since the last video frame.
    has_gap: bool,
    /// When a keyframe was last requested, until one has arrived.
    last_keyframe_request: Option<Instant>,
    dropped_picture_count: u64,
    /// When the peer's last frame arrived.
    last_frame: Instant,
    /// When the newest authentic packet of any relay arrived.
    last_packet: Instant,
    /// When the party was last cut off from all relays.
    last_outage: Option<Instant>,
    /// When the driver last passed a datagram or a frame, or ran the timers.
    last_run: Option<Instant>,
    restore_check: Option<RestoreCheck>,
    network_monitor: Option<NetworkMonitor>,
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
        let mut connection = RelayConnection::new(membership, trust, SelectorRole::CallParty, entropy);
        connection.first_zone = bootstrap.get_first_zone().map(str::to_owned);
        let mut node = Self::new(Role::Caller(Box::new(Caller::new(now.instant, pass))), connection, session, now);
        node.bootstrap = bootstrap;
        node.select_relays();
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
        let connection = RelayConnection::new(membership, trust, SelectorRole::CallParty, entropy);
        let mut node = Self::new(Role::Listener, connection, session, now);
        node.select_relays();
        node
    }

    fn new(role: Role, connection: RelayConnection, session: CallSession, now: Now) -> Self {
        Self {
            role,
            call: None,
            polled_calls: PolledCalls::default(),
            phase: Phase::Running,
            sender: MediaSender::new(connection.stream()),
            transfers: TransferState::default(),
            connection,
            bootstrap: Bootstrap::default(),
            relay_budget: RelayBudget::default(),
            has_reported_limit: false,
            session,
            paths: PathSet::default(),
            relay: None,
            has_gap: false,
            last_keyframe_request: None,
            dropped_picture_count: 0,
            last_frame: Instant::ZERO,
            last_packet: now.instant,
            last_outage: None,
            last_run: None,
            restore_check: None,
            network_monitor: None,
            next_check: now.instant,
            state: CallState::Connecting,
            call_state: None,
            events: VecDeque::from([CallEvent::State(CallState::Connecting)]),
        }
    }

    /// Makes a reporter take its calls at a relay of `zone`, as its invites should state too.
    pub fn set_zone(&mut self, zone: Option<String>) {
        if matches!(self.role, Role::Listener) {
            self.connection.first_zone = zone;
            self.select_relays();
        }
    }

    /// Replaces the default budget of six relays. Call it before the first `advance`.
    pub fn set_relay_budget(&mut self, relay_budget: RelayBudget) {
        self.relay_budget = relay_budget;
        self.select_relays();
    }

    /// Returns the budget, to which the owner must charge its own manifest fetches.
    pub fn relay_budget_mut(&mut self) -> &mut RelayBudget {
        &mut self.relay_budget
    }

    /// Replaces the invites that a reporter accepts. A call under an invite that is missing ends.
    pub fn set_invites(&mut self, invites: Vec<(InviteId, Zeroizing<[u8; 32]>, UnixTime)>) {
        self.session.set_invites(invites);
    }

    /// Returns the current call. A source's first call has no identifier.
    pub fn get_call(&self) -> Option<CallId> {
        self.call
    }

    /// Returns whether the party is a source.
    pub fn is_caller(&self) -> bool {
        matches!(self.role, Role::Caller(_))
    }

    /// Seals `frame` and returns its counter. A call with an identifier is paused until the owner has polled its `Connected`.
    ///
    /// A data frame joins the default transfer. Unlike [`send_reliable_frame`](Self::send_reliable_frame), this suits a live
    /// source that cannot wait: it accepts the frame even if later live frames then become stale behind it.
    pub fn send_frame(&mut self, now: Now, frame: impl Into<OutgoingFrame>) -> Result<u64, SealError> {
        let frame = frame.into();
        if frame.frame.track == Track::Data {
            return self.queue_frame(now, TransferId::DEFAULT, frame, true);
        }
        self.detect_suspension(now.instant);
        self.check_sending()?;
        let track = frame.frame.track;
        let payload_length = frame.frame.payload.len();
        // Nothing may depend on the length of an audio payload, which follows the speech.
        let padded_length = match track {
            Track::Audio => self.session.get_audio_slot_length(payload_length).max(frame.padded_length),
            _ => frame.get_content_length(),
        };
        if track != Track::Video {
            self.sender.renditions.record_other_frame(now.instant, padded_length);
        }
        let counter = self.session.seal_frame(now, frame)?;
        self.sender.record_frame(now.instant, track, payload_length, padded_length, &mut self.session);
        Ok(counter)
    }

    /// Seals the one of a picture's renditions that fits the path. Each of the video `frames` states its `rendition`.
    /// Frames of other tracks are all sealed. A picture without the rendition that is being sent, and without a keyframe
    /// to change at, is counted as `rendition_frame_dropped`.
    pub fn send_renditions(&mut self, now: Now, mut frames: Vec<OutgoingFrame>) -> Result<(), SealError> {
        self.detect_suspension(now.instant);
        self.check_sending()?;
        for frame in frames.extract_if(.., |frame| frame.frame.track != Track::Video) {
            self.send_frame(now, frame)?;
        }
        self.select_rendition(now, frames)?.map_or(Ok(()), |frame| self.send_frame(now, frame).map(drop))
    }

    /// Returns the one of a picture's video `frames` that [`send_renditions`](Self::send_renditions) would send.
    pub fn select_rendition(
        &mut self,
        now: Now,
        frames: Vec<OutgoingFrame>,
    ) -> Result<Option<OutgoingFrame>, SealError> {
        self.check_sending()?;
        let (path_rate, has_picture) = (self.sender.get_path_rate(), !frames.is_empty());
        let frame = self.sender.renditions.select_frame(now.instant, frames, path_rate)?;
        if self.sender.renditions.take_keyframe_request() {
            self.events.push_back(CallEvent::KeyframeRequested);
        }
        if has_picture && frame.is_none() {
            self.dropped_picture_count += 1;
        }
        Ok(frame)
    }

    /// Returns the counter `rendition_frame_dropped`.
    pub fn get_dropped_picture_count(&self) -> u64 {
        self.dropped_picture_count
    }

    fn check_sending(&self) -> Result<(), SealError> {
        // Until the owner knows that the current call is connected, a frame was meant for another.
        let is_known = self.call == self.polled_calls.connected;
        let can_send = self.phase != Phase::Ended && is_known && self.session.is_connected();
        can_send.then_some(()).ok_or(SealError::Paused)
    }

    /// Returns how long the link to the relay needs for the frames that it has not sent, or zero without a relay.
    ///
    /// It does not depend on the other party. Live input that waited for that party would be sealed as fresh (P4).
    pub fn get_backlog(&self, now: Instant) -> Duration {
        self.sender.get_backlog(now, self.get_media_link(), &self.connection)
    }

    /// Returns the backlog by which live input waits. It excludes the video that the link can still omit.
    pub fn get_input_backlog(&self, now: Instant) -> Duration {
        self.sender.get_live_backlog(now, self.get_media_link(), &self.connection)
    }

    fn get_media_link(&self) -> Option<LinkId> {
        self.paths.get_current().map(|path| path.link).filter(|_| self.session.is_connected())
    }

    fn is_peer_heard(&self, now: Instant) -> bool {
        self.session.get_last_heard().is_some_and(|time| now < time + RECONNECTING_TIMEOUT)
    }

    /// Asks the other party for a keyframe, and again each second in which its video continues without one.
    pub fn request_keyframe(&mut self, now: Now) {
        self.send_keyframe_request(now);
        self.process_session_output(now);
    }

    /// Connects the call that rings at a reporter.
    pub fn accept_call(&mut self, now: Now) {
        self.session.accept_call(now);
        self.process_session_output(now);
    }

    /// Ends the current call once its last frames have arrived, or declines one that rings. A reporter goes on listening.
    pub fn hang_up(&mut self, now: Now) {
        self.detect_suspension(now.instant);
        self.sender.finish_bundle(now.instant, &mut self.session);
        self.update_read_count(now.instant);
        self.session.hang_up(now);
        self.process_session_output(now);
    }

    /// Hangs up, and then closes the links.
    pub fn stop(&mut self, now: Now) {
        self.detect_suspension(now.instant);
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
        self.abort_call();
        self.report_progress(false);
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

    /// Returns the estimates of the links to relays that are in use.
    pub fn list_link_statuses(&self) -> Vec<blindrelay_transport::LinkStatus> {
        self.connection.list_link_statuses()
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> Counters {
        let mut counters = self.connection.endpoint.counters().clone();
        counters.merge(self.session.counters());
        if self.dropped_picture_count > 0 {
            counters.add("rendition_frame_dropped", self.dropped_picture_count);
        }
        counters
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<CallEvent> {
        let event = self.events.pop_front()?;
        self.transfers.polled_frame_count += u64::from(event.get_frame().is_some());
        self.polled_calls.record_event(&event);
        Some(event)
    }

    /// Lets the node accept the frames of a pause that `check` shows to be no restore.
    pub fn set_restore_check(&mut self, check: RestoreCheck) {
        self.restore_check = Some(check);
    }

    /// Makes the party use only address families with a route in `network`, and end when its interface is lost.
    pub fn set_host_network(&mut self, network: Box<dyn HostNetwork>, now: Instant) {
        self.network_monitor = Some(NetworkMonitor::new(network, now));
    }

    fn check_host_network(&mut self, now: Instant) {
        let Some(monitor) = &mut self.network_monitor else { return };
        if monitor.poll_interface_loss(now) {
            self.abort(CallEnd::InterfaceLost);
        } else if monitor.update_address_families(now, &mut self.relay_budget) {
            self.select_relays();
        }
    }

    fn detect_suspension(&mut self, now: Instant) {
        let last_run = self.last_run.replace(now);
        let is_suspension = was_suspended(now, last_run, || self.poll_timeout());
        let is_restore = detect_restore(&mut self.restore_check, now, is_suspension);
        if is_restore || last_run.is_some_and(|time| now - time >= MIN_STALL) {
            self.session.record_stall(now);
        }
        if is_restore {
            self.session.record_suspension(now);
        }
    }

    fn set_state(&mut self, state: CallState) {
        if self.state != state && self.phase != Phase::Ended {
            // The invite and the safety code identify the source.
            match &state {
                CallState::Ringing { .. } => tracing::info!(state = %"Ringing", "the call's state changed"),
                CallState::Connected { .. } => tracing::info!(state = %"Connected", "the call's state changed"),
                _ => tracing::info!(?state, "the call's state changed"),
            }
            self.state = state.clone();
            self.events.push_back(CallEvent::State(state));
        }
    }

    fn update_state(&mut self, now: Instant) {
        let is_served = !self.connection.get_healthy_links(now).is_empty();
        let state = match (&self.call_state, self.connection.get_relay_fault(now), &self.role) {
            (Some(call_state), ..) if self.is_peer_heard(now) => call_state.clone(),
            (_, Some(fault), _) => CallState::NoRelay(fault),
            (Some(_), ..) => CallState::Reconnecting,
            _ if !is_served && self.state == CallState::Connecting => CallState::Connecting,
            (.., Role::Caller(caller)) => caller.get_dialing_state(now),
            (.., Role::Listener) => CallState::Waiting,
        };
        self.set_state(state);
        let limit = self.relay_budget.get_binding_limit().filter(|_| matches!(self.state, CallState::NoRelay(_)));
        if !std::mem::replace(&mut self.has_reported_limit, limit.is_some()) {
            self.events.extend(limit.map(|max_count| CallEvent::RelayLimitReached { max_count }));
        }
    }

    fn report_bitrate(&mut self, now: Instant) {
        let had_shortfall = self.sender.get_shortfall().is_some();
        let estimate = self.sender.update_bitrate(now, &self.connection);
        // A link that has left out the video resumes it only at a keyframe.
        if had_shortfall && self.sender.get_shortfall().is_none() {
            self.events.push_back(CallEvent::KeyframeRequested);
        }
        self.events.extend(estimate.map(|bits_per_second| CallEvent::Bitrate { bits_per_second }));
        let advice = self.sender.update_audio_bitrate(now);
        self.events.extend(advice.map(|bits_per_second| CallEvent::AudioBitrate { bits_per_second }));
    }

    fn advance_call(&mut self, now: Now) {
        self.advance_paths(now);
        if self.sender.poll_keep_alive(now.instant) {
            self.session.send_keep_alive(now);
        }
        self.update_read_count(now.instant);
        self.session.advance(now);
        self.process_session_output(now);
        if self.next_check <= now.instant {
            self.next_check = now.instant + CHECK_INTERVAL;
            self.session.set_queue_delay(self.paths.estimate_queue_delay(&self.connection));
            self.update_state(now.instant);
            self.sender.update_bundle_interval(&self.connection);
            self.report_bitrate(now.instant);
            self.session.set_max_transfer_rate(self.sender.get_spare_rate(&self.connection));
            self.paths.report_carried_rate(now.instant, &mut self.connection);
            self.probe_standby(now.instant);
            if self.sender.follow_refusal(now.instant) {
                self.events.push_back(CallEvent::KeyframeRequested);
            }
            if self.session.is_closing() {
                self.sender.repeat_last_bundle(now.instant, &self.connection);
            }
        }
        if self.sender.keyframe_requests_mut().poll_request(now.instant) {
            self.events.push_back(CallEvent::KeyframeRequested);
        }
        self.seal_segments(now);
        self.sender.advance(now.instant, &mut self.session, &mut self.connection);
    }
}

impl TrustHolder for CallNode {
    fn trust(&self) -> &Trust {
        &self.connection.trust
    }

    fn merge_trust(&mut self, trust: &Trust) {
        self.connection.merge_trust(trust);
        // The fetch may have contacted another listed relay, which is a candidate even if the manifest is unchanged.
        self.select_relays();
    }
}

impl Node for CallNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.detect_suspension(now.instant);
        self.connection.endpoint.handle_datagram(now, source, datagram);
        self.detect_outage(now.instant);
        self.process_events(now);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.check_host_network(now.instant);
        self.detect_suspension(now.instant);
        if self.phase != Phase::Ended {
            self.detect_outage(now.instant);
            self.replace_suspended_links(now.instant);
            self.update_link_count(now.instant);
            self.connection.advance_selector(now.instant);
            self.process_events(now);
        }
        if self.phase != Phase::Ended {
            self.advance_call(now);
        }
        self.connection.endpoint.advance(now, outbox);
        outbox.iter().for_each(|transmit| self.relay_budget.record_contact(transmit.destination));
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
            self.network_monitor.as_ref().and_then(NetworkMonitor::poll_timeout),
            Some(self.next_check),
        ])
    }
}
