//! The current call of either party: its messages, its frames and its end.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Instant, InviteId, Route};

use super::CallEvent;
use super::delivery::FrameDelivery;
use super::handshake::CallerToken;
use super::ledger::{LedgerHistory, get_frame_checksum};
use super::padding::AudioPadding;
use super::session::{Context, RETRY_INTERVAL, Session};
use super::signal::{Answer, Body, CallEnd, Checksum, EndStage, Message, PathProposal, SessionSummary, TransferStatus};
use super::transfer::{TransferEndpoint, TransferId};
use crate::frame::{BundleError, OutgoingFrame, ReceivedFrame, SealError};
use crate::opener::OpenError;
use crate::output::SignalError;

/// A listener ends a call after this much silence. The session of the previous call is kept for as long.
pub const CALLER_TIMEOUT: Duration = Duration::from_secs(15);
/// A hang-up waits this long for the last frames of both directions. A frame is stale soon afterwards.
const CLOSING_TIMEOUT: Duration = Duration::from_millis(1800);
/// The callers of this many ended calls learn the reason at their next handshake, instead of starting a new call.
const MAX_END_REASON_COUNT: usize = 4096;

/// A hang-up in progress.
struct Closing {
    deadline: Instant,
    next_send: Instant,
    stage: EndStage,
    is_peer_drained: bool,
}

struct Call {
    session: Session,
    token: CallerToken,
    /// The next request for the peer's summary of the earlier sessions, until that has arrived.
    next_summary: Option<Instant>,
    closing: Option<Closing>,
    padding: AudioPadding,
}

/// Holds at most one call, and repeats the end of an earlier one to a peer that missed it.
#[derive(Default)]
pub struct CallSlot {
    pub transfers: TransferEndpoint,
    call: Option<Call>,
    ended: Option<(Call, CallEnd)>,
    end_reasons: VecDeque<(CallerToken, CallEnd)>,
    /// The ended sessions of the newest caller. They outlast its call, since it may not have learned of the end.
    history: LedgerHistory,
    history_token: Option<CallerToken>,
    session_count: u64,
    has_ended: bool,
    initial_padding: AudioPadding,
}

impl CallSlot {
    pub fn get_session(&self) -> Option<&Session> {
        self.call.as_ref().map(|call| &call.session)
    }

    pub fn get_session_mut(&mut self) -> Option<&mut Session> {
        self.call.as_mut().map(|call| &mut call.session)
    }

    pub fn set_padding(&mut self, padding: AudioPadding) {
        self.initial_padding = padding;
        self.call.iter_mut().for_each(|call| call.padding = padding);
    }

    /// Pads and seals `frame`. A refused frame does not change the padding of later ones.
    pub fn seal_frame(&mut self, now: Instant, mut frame: OutgoingFrame) -> Result<u64, SealError> {
        let call = self.call.as_mut().ok_or(SealError::Paused)?;
        let mut padding = call.padding;
        padding.pad_live_frame(&mut frame);
        let counter = call.session.seal_frame(now, frame, self.transfers.sender.get_reliable_count())?;
        call.padding = padding;
        self.transfers.sender.window.record_live_frame(now);
        Ok(counter)
    }

    /// Returns the length of the slot of an audio frame with `payload_length` bytes.
    pub fn get_audio_slot_length(&self, payload_length: usize) -> usize {
        self.call.as_ref().map_or(self.initial_padding, |call| call.padding).get_slot_length(payload_length)
    }

    /// Pads `frame` and queues it in `transfer`.
    pub fn queue_frame(
        &mut self,
        now: Instant,
        transfer: TransferId,
        mut frame: OutgoingFrame,
        is_live: bool,
    ) -> Result<u64, SealError> {
        let call = self.call.as_mut().ok_or(SealError::Paused)?;
        frame.check_limits()?;
        if !self.transfers.sender.has_room(now, transfer, is_live) {
            return Err(SealError::BufferFull);
        }
        call.padding.pad_frame(&mut frame);
        Ok(self.transfers.sender.push_frame(transfer, &frame))
    }

    pub fn seal_segment(&mut self, now: Instant) -> Option<usize> {
        let call = self.call.as_mut().filter(|call| call.session.answer == Answer::Accepted)?;
        self.transfers.sender.seal_segment(now, &mut call.session)
    }

    pub fn get_last_heard(&self) -> Option<Instant> {
        self.get_session().map(|session| session.last_heard)
    }

    pub fn is_closing(&self) -> bool {
        self.call.as_ref().is_some_and(|call| call.closing.is_some())
    }

    /// Returns whether a hang-up has waited for as long as it may.
    pub fn is_closing_overdue(&self, now: Instant) -> bool {
        self.call.as_ref().and_then(|call| call.closing.as_ref()).is_some_and(|closing| closing.deadline <= now)
    }

    /// Returns whether any call, or attempt to connect, has ended.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn is_current_caller(&self, invite: InviteId, token: &CallerToken) -> bool {
        self.call.as_ref().is_some_and(|call| call.session.invite == invite && call.token == *token)
    }

    /// Returns why the call of the caller with `token` ended, if it has.
    pub fn find_end_reason(&self, token: &CallerToken) -> Option<CallEnd> {
        self.end_reasons.iter().find(|(ended_token, _)| ended_token == token).map(|(_, reason)| *reason)
    }

    /// Starts a call with the confirmed `session`, or continues the current call with it.
    pub fn set_session(&mut self, now: Instant, mut session: Session, token: CallerToken, context: &mut Context) {
        let previous = self.retire_call(context);
        if self.history_token.replace(token.clone()).is_some_and(|previous_token| previous_token != token) {
            self.history = LedgerHistory::default();
            self.transfers.forget_peer();
        }
        self.transfers.start_session(now, &session);
        self.session_count += 1;
        session.opener.set_incarnation_number(self.session_count);
        session.last_heard = now;
        session.apply_suspension(now, context);
        report_answer(&session, context);
        let padding = previous.as_ref().map_or(self.initial_padding, |call| call.padding);
        let closing = previous.and_then(|call| call.closing).map(|closing| Closing::new(now, closing.deadline));
        let next_summary = (!self.history.is_empty()).then_some(now);
        self.call = Some(Call { session, token, next_summary, closing, padding });
        self.request_summary(now, context);
    }

    /// Removes the current call, and adds its session to the history.
    fn retire_call(&mut self, context: &mut Context) -> Option<Call> {
        let call = self.call.take()?;
        let Session { ledger, answer, .. } = &call.session;
        self.history.push_ledger(ledger.clone(), *answer == Answer::Accepted, &mut context.output);
        Some(call)
    }

    fn request_summary(&mut self, now: Instant, context: &mut Context) {
        if let Some(Call { session, next_summary: Some(deadline), .. }) = &mut self.call
            && *deadline <= now
        {
            *deadline = now + RETRY_INTERVAL + context.queue_delay;
            session.send(now, Body::Summary { sessions: self.history.list_summaries(), needs_reply: true }, context);
        }
    }

    /// Sends the summary of the ended call of the caller with `token` in `session`, unless another call has followed it.
    pub fn send_summary(&mut self, now: Instant, token: &CallerToken, session: &mut Session, context: &mut Context) {
        if self.history_token.as_ref() == Some(token) {
            session.send(now, Body::Summary { sessions: self.history.list_summaries(), needs_reply: false }, context);
            self.transfers.send_status(now, session, context);
        }
    }

    /// Applies the peer's state of the reliable frames.
    pub fn handle_transfer_status(&mut self, now: Instant, status: &TransferStatus, context: &mut Context) {
        if let Some(call) = &mut self.call {
            self.transfers.handle_status(now, &mut call.session, status, None, context);
        }
    }

    /// Applies the peer's final counts of `sessions`.
    pub fn handle_summary(&mut self, sessions: &[SessionSummary], context: &mut Context) {
        if let Some(Call { session, next_summary, .. }) = &mut self.call {
            *next_summary = None;
            let is_caller = session.is_caller();
            self.history.handle_summaries(sessions, &mut session.ledger, is_caller, &mut context.output);
        }
    }

    /// Connects a ringing call.
    pub fn accept_call(&mut self, context: &mut Context) {
        let ringing_call = self.call.as_mut().filter(|call| call.session.answer == Answer::Ringing);
        if let Some(call) = ringing_call.filter(|call| call.closing.is_none()) {
            call.session.answer = Answer::Accepted;
            report_answer(&call.session, context);
        }
    }

    pub fn send_challenge(&mut self, now: Instant, context: &mut Context) {
        if let Some(session) = self.get_session_mut() {
            session.send_challenge(now, context);
        }
    }

    /// Processes a message of the current or the previous call. Returns whether it belongs to either.
    pub fn handle_sealed(&mut self, now: Instant, route: &Route, sealed: &[u8], context: &mut Context) -> bool {
        if let Some(Ok((message, is_fresh))) = self.get_session_mut().map(|session| session.open_message(now, sealed)) {
            self.handle_message(now, route.clone(), message, is_fresh, context);
            return true;
        }
        if let Some(body) = self.get_session_mut().and_then(|session| session.open_overtaken(now, sealed)) {
            // Paths differ in delay. A proposal that names its relay can still make that relay a standby.
            match body {
                Body::Path(PathProposal { relay: relay @ Some(_), .. }) => {
                    let proposal = PathProposal { relay, is_selected: false };
                    context.output.push_event(CallEvent::PathProposed { route: route.clone(), proposal });
                }
                _ => context.output.counters.increment(SignalError::Duplicate),
            }
            return true;
        }
        let Some((Call { session, token, .. }, reason)) = &mut self.ended else { return false };
        let Ok((message, _)) = session.open_message(now, sealed) else { return false };
        if !matches!(message.body, Body::End { stage: EndStage::Closed, .. }) {
            session.route = route.clone();
            if self.call.is_none() && self.history_token.as_ref() == Some(token) {
                self.transfers.send_status(now, session, context);
            }
            session.send_close(now, *reason, context);
        }
        true
    }

    /// Acts on an authentic message of the current call.
    pub fn handle_message(
        &mut self,
        now: Instant,
        route: Route,
        message: Message,
        is_fresh: bool,
        context: &mut Context,
    ) {
        if message.answer == Answer::Accepted && self.get_session().is_some_and(Session::is_caller) {
            self.accept_call(context);
        }
        let Some(call) = &mut self.call else { return };
        let session = &mut call.session;
        session.handle_peer_generation(message.generation);
        let anchor = &mut session.opener.anchor;
        if anchor.is_doubtful(now, message.timestamp_ms, Duration::ZERO) && anchor.try_challenge(now) {
            session.send_on_route(now, route.clone(), Body::Challenge, context);
        }
        match message.body {
            Body::Challenge => {
                let response = Body::Response { challenge_timestamp_ms: message.timestamp_ms };
                session.send_on_route(now, route, response, context);
            }
            Body::CountRequest { timestamp_ms } => {
                let received_count =
                    session.receive_history.find_count(timestamp_ms).unwrap_or(session.next_peer_counter);
                session.send_on_route(now, route, Body::CountReport { timestamp_ms, received_count }, context);
            }
            Body::Summary { sessions, needs_reply } => {
                if needs_reply {
                    let reply = Body::Summary { sessions: self.history.list_summaries(), needs_reply: false };
                    session.send_on_route(now, route, reply, context);
                }
                self.handle_summary(&sessions, context);
            }
            Body::Transfer(status) => {
                self.handle_transfer_status(now, &status, context);
                self.advance_closing(now, context);
            }
            Body::ResumptionRequest { incarnation } => {
                session.send_on_route(now, route, self.transfers.create_resumption(now, session, incarnation), context);
            }
            Body::Resumption { is_same_call, status } => {
                self.transfers.handle_status(now, session, &status, Some(is_same_call), context);
            }
            Body::End { reason, sent_count, stage } => {
                session.ledger.peer_sent_count = Some(sent_count);
                if stage == EndStage::Closed {
                    return self.finish_call(reason, context);
                }
                call.start_closing(now).is_peer_drained |= stage == EndStage::Drained;
                self.advance_closing(now, context);
            }
            _ if !is_fresh => context.output.counters.increment(SignalError::Stale),
            Body::KeyframeRequest => context.output.push_event(CallEvent::KeyframeRequested),
            Body::Renewal { generation, key } => session.handle_renewal(now, generation, &key, context),
            Body::Path(proposal) => context.output.push_event(CallEvent::PathProposed { route, proposal }),
            Body::Response { .. } | Body::CountReport { .. } | Body::KeepAlive => {}
        }
    }

    /// Releases the authentic frames of `bundle`. Only they move any state, because its header is unsigned.
    pub fn handle_bundle(
        &mut self,
        now: Instant,
        bundle: &Bundle<'_>,
        context: &mut Context,
    ) -> Result<(), BundleError> {
        let mut result = Ok(());
        for (header, ciphertext) in bundle.frames() {
            let session = (self.get_session_mut())
                .filter(|session| session.is_source_of(bundle) && session.can_receive_frames(now))
                .ok_or(BundleError::UnknownIncarnation)?;
            match session.opener.open_call_frames(now, header, ciphertext) {
                Ok(frames) => self.release_frames(now, frames, ciphertext, context),
                Err(error) => {
                    context.output.counters.increment(error);
                    match error {
                        OpenError::Duplicate
                        | OpenError::Malformed
                        | OpenError::RepeatedPicture
                        | OpenError::WithoutKeyframe => {}
                        OpenError::Stale => result = Err(BundleError::Stale),
                        OpenError::Unauthentic | OpenError::WithoutKey { .. } => return Err(BundleError::BadSignature),
                    }
                }
            }
        }
        self.advance_closing(now, context);
        result
    }

    /// Reports the `frames` of the current call that were accepted from `ciphertext`, and the gap before them.
    pub fn release_frames(
        &mut self,
        now: Instant,
        frames: Vec<ReceivedFrame>,
        ciphertext: &[u8],
        context: &mut Context,
    ) {
        // A listener seals frames only after it has accepted the call.
        self.accept_call(context);
        let Some(Call { session, .. }) = &mut self.call else { return };
        let mut delivery = FrameDelivery { now, session, receiver: &mut self.transfers.receiver, context };
        for (later_count, mut frame) in (0..frames.len()).rev().zip(frames) {
            frame.position.incarnation.number = self.session_count;
            delivery.handle_frame(
                frame,
                if later_count == 0 { get_frame_checksum(ciphertext) } else { Checksum::default() },
            );
        }
    }

    /// Accepts no more frames, and ends the call once both parties have the other's last frame.
    pub fn hang_up(&mut self, now: Instant, context: &mut Context) {
        if let Some(call) = &mut self.call {
            call.start_closing(now);
            self.advance_closing(now, context);
        }
    }

    fn advance_closing(&mut self, now: Instant, context: &mut Context) {
        let Some(Call { session, next_summary, closing: Some(closing), .. }) = &mut self.call else { return };
        self.transfers.sender.window.end_live_media();
        let ledger = &session.ledger;
        let is_drained = ledger.peer_sent_count.is_some_and(|sent_count| ledger.receipt.received_count >= sent_count)
            && ledger.stall_check.get_confirmation_limit().is_none()
            && next_summary.is_none()
            && self.transfers.sender.progress.pending_count == 0;
        if (is_drained && closing.is_peer_drained) || now >= closing.deadline {
            return self.end_call(now, CallEnd::HungUp, context);
        }
        let stage = if is_drained { EndStage::Drained } else { EndStage::Draining };
        if stage != closing.stage || now >= closing.next_send {
            closing.stage = stage;
            closing.next_send = now + RETRY_INTERVAL;
            self.transfers.send_status(now, session, context);
            session.send(
                now,
                Body::End { reason: CallEnd::HungUp, sent_count: session.ledger.sent_count, stage },
                context,
            );
        }
    }

    /// Ends the call at once, or the attempt to connect, and tells the peer.
    pub fn end_call(&mut self, now: Instant, reason: CallEnd, context: &mut Context) {
        let reason = if reason == CallEnd::TimedOut && self.is_closing() { CallEnd::HungUp } else { reason };
        // A caller that returns after a timeout starts a new call.
        if let Some(Call { session, .. }) = self.call.as_mut().filter(|_| reason != CallEnd::TimedOut) {
            self.transfers.send_status(now, session, context);
            session.send_close(now, reason, context);
        }
        self.finish_call(reason, context);
    }

    /// Removes the current call, and reports the frames of either direction that did not arrive, or are not known to have.
    fn settle_call(&mut self, context: &mut Context) -> Option<Call> {
        let call = self.retire_call(context)?;
        self.history.report_losses(|frame_count| CallEvent::Gap { frame_count }, &mut context.output);
        self.transfers.end_call(context);
        Some(call)
    }

    /// Drops the current call without telling the peer, and reports only its lost frames.
    pub fn abort_call(&mut self, context: &mut Context) {
        self.settle_call(context);
    }

    fn finish_call(&mut self, reason: CallEnd, context: &mut Context) {
        if let Some(call) = self.settle_call(context)
            && reason != CallEnd::TimedOut
        {
            if self.end_reasons.len() == MAX_END_REASON_COUNT {
                self.end_reasons.pop_front();
            }
            self.end_reasons.push_back((call.token.clone(), reason));
            self.ended = Some((call, reason));
        }
        self.has_ended = true;
        context.output.push_event(CallEvent::Ended(reason));
    }

    fn get_erase_time(&self) -> Option<Instant> {
        self.ended.as_ref().map(|(call, _)| call.session.last_heard + CALLER_TIMEOUT)
    }

    pub fn advance(&mut self, now: Instant, context: &mut Context) {
        if self.get_erase_time().is_some_and(|erase_time| erase_time <= now) {
            self.ended = None;
        }
        self.request_summary(now, context);
        self.advance_closing(now, context);
        if let Some(Call { session, .. }) = &mut self.call {
            self.transfers.advance(now, session, context);
            session.advance(now, context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let closing = self.call.as_ref().and_then(|call| call.closing.as_ref());
        let closing_time = closing.map(|closing| closing.deadline.min(closing.next_send));
        let summary_time = self.call.as_ref().and_then(|call| call.next_summary);
        find_earliest([
            closing_time,
            summary_time,
            self.call.as_ref().and(self.transfers.poll_timeout()),
            self.get_erase_time(),
            self.get_session().and_then(Session::poll_timeout),
        ])
    }
}

impl Closing {
    fn new(now: Instant, deadline: Instant) -> Self {
        Self { deadline, next_send: now, stage: EndStage::Draining, is_peer_drained: false }
    }
}

impl Call {
    fn start_closing(&mut self, now: Instant) -> &mut Closing {
        self.closing.get_or_insert(Closing::new(now, now + CLOSING_TIMEOUT))
    }
}

fn report_answer(session: &Session, context: &mut Context) {
    let Session { invite, safety_code, .. } = *session;
    context.output.push_event(match session.answer {
        Answer::Accepted => CallEvent::Connected { invite, safety_code },
        Answer::Ringing | Answer::Busy => CallEvent::Ringing { invite, safety_code },
    });
}
