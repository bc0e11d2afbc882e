//! What a party does with the signals and events of its end-to-end session.

use std::time::Duration;

use blindrelay_e2ee::{self as e2ee, TransferId};
use blindrelay_proto::{Instant, Now, Track};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::Message;
use blindrelay_transport::LinkId;

use super::listener::forget_source;
use super::paths::{MIN_HELLO_LENGTH, Path};
use super::sender::MediaSender;
use super::{CallEnd, CallEvent, CallNode, CallState, Phase, Role};

/// A keyframe request is a single signal, so it is repeated if no keyframe follows within this time plus the queue delay.
const KEYFRAME_TIMEOUT: Duration = Duration::from_secs(1);
/// A challenge gets its answer within this time after the end of an outage, if the listener still has the session.
const RESUMPTION_DURATION: Duration = Duration::from_millis(900);
/// A link whose round trip exceeds its minimum by this much has no room for a `Hello` beside the media.
const MIN_FULL_QUEUE_DELAY: Duration = Duration::from_millis(150);

impl CallNode {
    pub(super) fn process_session_output(&mut self, now: Now) {
        self.send_signals(now.instant);
        while let Some(event) = self.session.poll_event() {
            if self.phase != Phase::Ended {
                self.handle_session_event(now, event);
                self.send_signals(now.instant);
            }
        }
    }

    /// Drops the current call, and reports its lost frames.
    pub(super) fn abort_call(&mut self) {
        self.session.abort_call();
        self.events.extend(std::iter::from_fn(|| self.session.poll_event()).filter_map(|event| match event {
            e2ee::CallEvent::Gap { frame_count } => Some(CallEvent::Gap { frame_count }),
            e2ee::CallEvent::Unconfirmed { frame_count } => Some(CallEvent::Unconfirmed { frame_count }),
            _ => None,
        }));
    }

    fn send_signals(&mut self, now: Instant) {
        while let Some((mut route, payload)) = self.session.poll_signal() {
            let link = route.0.pop().map(LinkId).or(self.paths.get_current().map(|path| path.link));
            if link.is_some_and(|link| self.is_redundant_signal(now, link, &payload)) {
                continue;
            }
            let message = match self.role {
                Role::Caller(_) => Message::Request { route, payload },
                Role::Listener => Message::Reply { route, payload },
            };
            if let Some(link) = link {
                self.connection.endpoint.send(link, &message);
            }
        }
    }

    /// Returns whether `signal` is a retry that would delay the audio or the handshake on `link`. A link is reliable, so all
    /// retries of an outage and their replies would pass at its end. Behind a token bucket, only that shows a narrow link.
    fn is_redundant_signal(&mut self, now: Instant, link: LinkId, signal: &[u8]) -> bool {
        let Some(status) = self.connection.endpoint.get_status(link) else { return false };
        let (is_cut_off, has_call) = (self.last_outage == Some(now), self.session.has_call());
        let handshake_delay = self.paths.estimate_handshake_delay(&self.connection);
        let is_narrow = !handshake_delay.is_zero();
        if let Role::Caller(caller) = &mut self.role
            && signal.len() >= MIN_HELLO_LENGTH
        {
            let is_resuming = has_call
                && self.last_outage > Some(now - RESUMPTION_DURATION)
                && !self.session.is_changing_session(now);
            let is_unacknowledged = status.unacknowledged_control_length >= MIN_HELLO_LENGTH;
            let is_under_way = |(last_link, time)| last_link == link && now < time + handshake_delay + 2 * status.rtt;
            let is_redundant = (is_narrow && (is_resuming || caller.last_hello.is_some_and(is_under_way)))
                || (is_unacknowledged && (is_narrow || caller.is_media_suspended || is_cut_off || !has_call));
            caller.last_hello = if is_redundant { caller.last_hello } else { Some((link, now)) };
            return is_redundant;
        }
        has_call && is_narrow && is_cut_off && status.unacknowledged_control_length > 0 && !self.session.is_closing()
    }

    /// Returns whether a source leaves its full link to the handshake, which the reporter's silence has started. That
    /// lasts until the reporter is heard, although the link's queue drains meanwhile.
    pub(super) fn update_media_suspension(&mut self, now: Instant) -> bool {
        let is_peer_silent = !self.is_peer_heard(now);
        let Role::Caller(caller) = &mut self.role else { return false };
        // A link behind a token bucket can have a full queue without having measured its rate, and can even take that
        // queue for its base round trip. Its hellos then pile up, as they also do in an outage of a wide link.
        let has_queue = |path: &Path| {
            let status = self.connection.endpoint.get_status(path.link);
            status.is_some_and(|status| {
                status.rtt >= status.base_rtt + MIN_FULL_QUEUE_DELAY
                    || (status.rtt >= 2 * MIN_FULL_QUEUE_DELAY
                        && status.unacknowledged_control_length >= 2 * MIN_HELLO_LENGTH)
            })
        };
        let is_link_full =
            || self.paths.iter().any(has_queue) || !self.paths.estimate_handshake_delay(&self.connection).is_zero();
        caller.is_media_suspended = is_peer_silent && (caller.is_media_suspended || is_link_full());
        caller.is_media_suspended
    }

    fn handle_session_event(&mut self, now: Now, event: e2ee::CallEvent) {
        let event = match event {
            e2ee::CallEvent::Frame(frame) => {
                self.last_frame = now.instant;
                self.paths.loss_monitor.record_frame();
                self.paths.carried_rate.record_frame(frame.frame.payload.len());
                if frame.frame.track == Track::Video {
                    self.handle_picture(now, frame.frame.is_keyframe);
                }
                CallEvent::Frame(frame)
            }
            e2ee::CallEvent::Gap { frame_count } => {
                self.paths.loss_monitor.record_gap(now.instant, frame_count);
                self.paths.carried_rate.record_gap(now.instant);
                self.has_gap = true;
                CallEvent::Gap { frame_count }
            }
            e2ee::CallEvent::ReliableFrame { transfer: TransferId::DEFAULT, frame } => CallEvent::Frame(frame),
            e2ee::CallEvent::ReliableFrame { transfer, frame } => CallEvent::TransferFrame { transfer, frame },
            e2ee::CallEvent::SegmentReceived => {
                self.last_frame = now.instant;
                return self.paths.loss_monitor.record_frame();
            }
            e2ee::CallEvent::SegmentsLost { segment_count } => {
                return self.paths.loss_monitor.record_gap(now.instant, segment_count);
            }
            e2ee::CallEvent::FrameRefused => {
                self.last_frame = now.instant;
                self.paths.loss_monitor.record_frame();
                self.has_gap = true;
                CallEvent::Gap { frame_count: 1 }
            }
            e2ee::CallEvent::SessionGap { frame_count } => CallEvent::Gap { frame_count },
            e2ee::CallEvent::Incoming { call, invite } => {
                self.call = Some(call);
                forget_source(&mut self.paths);
                CallEvent::Incoming { call, invite }
            }
            e2ee::CallEvent::Redialed { call } => {
                self.call = Some(call);
                CallEvent::Redialed { call }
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

    pub(super) fn send_keyframe_request(&mut self, now: Now) {
        self.last_keyframe_request = Some(now.instant);
        self.session.request_keyframe(now);
    }

    fn handle_picture(&mut self, now: Now, is_keyframe: bool) {
        let has_gap = std::mem::take(&mut self.has_gap);
        let is_overdue =
            |time| now.instant >= time + KEYFRAME_TIMEOUT + self.paths.estimate_queue_delay(&self.connection);
        // After a gap, a link that has only left out video resumes it at a keyframe, and needs no other.
        if is_keyframe {
            self.last_keyframe_request = None;
        } else if has_gap || self.last_keyframe_request.is_some_and(is_overdue) {
            self.send_keyframe_request(now);
        }
    }

    fn start_session(&mut self, now: Now, state: CallState) {
        // The bundles of an earlier session would not open. The encoder still follows the advice of that session.
        self.sender.audio_budget =
            std::mem::replace(&mut self.sender, MediaSender::new(self.connection.stream())).audio_budget;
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
        self.last_keyframe_request = None;
        self.sender = MediaSender::new(self.connection.stream());
        if self.is_caller() {
            return self.abort(CallEnd::Session(reason));
        }
        self.reset_progress();
        self.call = None;
        self.paths.reset_selection(&mut self.connection);
        self.set_state(CallState::Ended(CallEnd::Session(reason)));
        match self.phase {
            Phase::Running => self.update_state(now),
            Phase::Stopping | Phase::Ended => self.abort(CallEnd::Stopped),
        }
    }
}
