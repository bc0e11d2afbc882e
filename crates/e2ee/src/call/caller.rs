//! The caller's handshakes, up to the listener's answer.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Entropy, Instant, Invite, InviteId, PublicIdentity, Route, Signature};
use zeroize::Zeroizing;

use super::handshake::{CallRequest, CallerToken, Initiation};
use super::session::{Context, LAPSE_TIMEOUT, Session};
use super::signal::{Answer, Body, CallEnd, CallSignal, HelloId, REFUSAL_CONTEXT, compute_hello_id, encode_refusal};
use super::slot::{CALLER_TIMEOUT, CallSlot};
use super::{CallEvent, CallId};
use crate::output::SignalError;

const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// The retry interval once `MAX_HELLO_COUNT` handshakes are unanswered.
const LATER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_HELLO_COUNT: usize = 8;
/// After this much silence, plus the handshake's round trip, the listener may have restarted.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A busy line or an unknown invite is retried for this long. It outlasts the listener's `BUSY_TIMEOUT`, so the
/// redial of a crashed caller succeeds, and it lets a listener load an invite that was just created.
const REFUSAL_RETRY_DURATION: Duration = Duration::from_secs(3);
/// A busy listener is challenged again after this time.
const BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(150);

struct Hello {
    id: HelloId,
    initiation: Initiation,
    sent_at: Instant,
}

pub struct Caller {
    invite: InviteId,
    listener: PublicIdentity,
    psk: Zeroizing<[u8; 32]>,
    token: CallerToken,
    /// Each retry is a new handshake, which keeps the anchor tight.
    hellos: VecDeque<Hello>,
    unanswered_count: usize,
    next_hello: Instant,
    round_trip: Duration,
    /// A finished handshake that the listener has not taken as its call.
    pending: Option<Session>,
    /// The first hellos of the calls to which `pending` and the current session belong.
    pending_call: HelloId,
    current_call: Option<HelloId>,
    redial_count: u64,
    /// When the listener first refused for a reason that is retried.
    refused_since: Option<Instant>,
}

impl Caller {
    pub fn new(invite: &Invite, entropy: &mut Entropy) -> Self {
        Self {
            invite: invite.pass.get_unverified().invite,
            listener: invite.pass.credential.get_unverified().identity,
            psk: invite.psk.clone(),
            token: CallerToken::generate(entropy),
            hellos: VecDeque::new(),
            unanswered_count: 0,
            next_hello: Instant::ZERO,
            round_trip: Duration::ZERO,
            pending: None,
            pending_call: HelloId::default(),
            current_call: None,
            redial_count: 0,
            refused_since: None,
        }
    }

    /// Repeats the pending step at once, because the previous path has failed.
    pub fn handle_path_change(&mut self, now: Instant, context: &mut Context) {
        self.next_hello = Instant::ZERO;
        if let Some(session) = &mut self.pending {
            session.send_challenge(now, context);
        }
    }

    /// Drops lapsed handshakes and sessions, and the handshakes that the listener's last message made unnecessary.
    pub fn expire_handshakes(&mut self, now: Instant, slot: &CallSlot) {
        let last_heard = slot.get_last_heard().unwrap_or_default();
        if self.hellos.back().is_some_and(|hello| hello.sent_at < last_heard) {
            self.cancel_hellos();
            self.refused_since = None;
        }
        self.hellos.retain(|hello| now < hello.sent_at + LAPSE_TIMEOUT);
        // A listener that still uses the current session, and does not answer the pending one, has dropped that.
        let is_orphaned = |session: &Session| last_heard > session.last_heard + SILENCE_TIMEOUT + self.round_trip;
        self.pending.take_if(|session| session.is_lapsed(now) || is_orphaned(session));
    }

    /// Returns when the listener was last heard in the pending session, if there is one.
    pub fn get_pending_last_heard(&self) -> Option<Instant> {
        self.pending.as_ref().map(|session| session.last_heard)
    }

    fn cancel_hellos(&mut self) {
        self.hellos.clear();
        self.unanswered_count = 0;
    }

    /// Starts the pending session that the listener's `message` completes.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        hello_id: &HelloId,
        message: &[u8],
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let hello = self.hellos.iter_mut().find(|hello| hello.id == *hello_id).ok_or(SignalError::Duplicate)?;
        let (secrets, resumed_call) = hello.initiation.finish(message)?;
        self.pending_call = resumed_call.unwrap_or(*hello_id);
        let mut session = Session::new(now, hello.sent_at, true, self.invite, &secrets, context);
        self.round_trip = (now - hello.sent_at).min(SILENCE_TIMEOUT);
        self.cancel_hellos();
        session.send_challenge(now, context);
        self.pending = Some(session);
        Ok(())
    }

    /// Acts on the listener's signed refusal of an unanswered handshake.
    pub fn handle_refusal(
        &mut self,
        now: Instant,
        hello_id: &HelloId,
        reason: CallEnd,
        signature: &Signature,
        slot: &mut CallSlot,
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let is_authentic = self.hellos.iter().any(|hello| hello.id == *hello_id)
            && self.listener.signing.verify(REFUSAL_CONTEXT, &[&encode_refusal(hello_id, reason)], signature);
        if !is_authentic {
            return Err(SignalError::Unauthentic);
        }
        // The refusal may come from another device of the reporter, while the one in the call is interrupted.
        let can_resume = slot.get_last_heard().is_some_and(|last_heard| now < last_heard + CALLER_TIMEOUT);
        if reason != CallEnd::UnknownInvite || (self.record_refusal(now) && !can_resume) {
            self.end_call(now, reason, slot, context);
        }
        Ok(())
    }

    /// Returns whether refusals have lasted for `REFUSAL_RETRY_DURATION`.
    fn record_refusal(&mut self, now: Instant) -> bool {
        now >= *self.refused_since.get_or_insert(now) + REFUSAL_RETRY_DURATION
    }

    /// Processes a message of the pending session.
    pub fn handle_sealed(
        &mut self,
        now: Instant,
        sealed: &[u8],
        slot: &mut CallSlot,
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let session = self.pending.as_mut().ok_or(SignalError::Unauthentic)?;
        let (message, is_fresh) = session.open_message(now, sealed)?;
        match (&message.body, message.answer) {
            (Body::End { reason, .. }, Answer::Busy) => self.end_call(now, *reason, slot, context),
            (Body::Summary { sessions, .. }, Answer::Busy) => slot.handle_summary(sessions, context),
            (Body::Transfer(status), Answer::Busy) => slot.handle_transfer_status(now, status, context),
            _ if !is_fresh => return Err(SignalError::Stale),
            (_, Answer::Busy) => {
                session.schedule_challenge(now, BUSY_RETRY_INTERVAL);
                if self.record_refusal(now) {
                    self.end_call(now, CallEnd::Busy, slot, context);
                }
            }
            (_, answer) => {
                self.adopt_pending(now, answer, slot, context);
                slot.handle_message(now, Route::default(), message, is_fresh, context);
            }
        }
        Ok(())
    }

    /// Takes an authentic frame of the pending session as the listener's acceptance, which it may overtake.
    pub fn handle_bundle(&mut self, now: Instant, bundle: &Bundle<'_>, slot: &mut CallSlot, context: &mut Context) {
        let Some(session) = self.pending.as_mut().filter(|session| session.is_source_of(bundle)) else {
            return;
        };
        let Some((header, ciphertext)) = bundle.frames().next() else { return };
        session.apply_suspension(now, context);
        if let Ok(frames) = session.opener.open_call_frames(now, header, ciphertext) {
            self.adopt_pending(now, Answer::Accepted, slot, context);
            slot.release_frames(now, frames, ciphertext, context);
        }
    }

    fn adopt_pending(&mut self, now: Instant, answer: Answer, slot: &mut CallSlot, context: &mut Context) {
        if let Some(mut session) = self.pending.take() {
            self.cancel_hellos();
            self.refused_since = None;
            session.answer = answer;
            if self.current_call.replace(self.pending_call).is_some_and(|call| call != self.pending_call) {
                slot.transfers.handle_redial(now, context);
                self.redial_count += 1;
                context.output.push_event(CallEvent::Redialed { call: CallId(self.redial_count) });
            }
            slot.set_session(now, session, self.token.clone(), context);
        }
    }

    /// Ends the call, or the attempt to connect, without waiting for frames.
    pub fn end_call(&mut self, now: Instant, reason: CallEnd, slot: &mut CallSlot, context: &mut Context) {
        // The listener may have taken the pending session as its call already.
        if let Some(mut session) = self.pending.take() {
            session.send_close(now, reason, context);
        }
        self.cancel_hellos();
        slot.end_call(now, reason, context);
    }

    /// Returns when to start the next handshake. A hang-up needs one too if either party's session has lapsed.
    fn get_hello_time(&self, slot: &CallSlot, context: &Context) -> Instant {
        let last_heard = slot.get_last_heard().max(self.get_pending_last_heard());
        let silence_timeout = SILENCE_TIMEOUT + self.round_trip + context.queue_delay;
        let silence_deadline = last_heard.map(|last_heard| last_heard + silence_timeout);
        self.next_hello.max(silence_deadline.unwrap_or_default())
    }

    pub fn advance(&mut self, now: Instant, slot: &mut CallSlot, context: &mut Context) {
        if slot.is_closing_overdue(now) {
            return self.end_call(now, CallEnd::HungUp, slot, context);
        }
        if self.get_hello_time(slot, context) <= now {
            // The challenge goes first: a listener that still has the session answers it before the handshake.
            slot.send_challenge(now, context);
            self.send_hello(now, slot.get_last_heard(), context);
        }
        if let Some(session) = &mut self.pending {
            session.advance(now, context);
        }
    }

    pub fn poll_timeout(&self, slot: &CallSlot, context: &Context) -> Option<Instant> {
        find_earliest([Some(self.get_hello_time(slot, context)), self.pending.as_ref().and_then(Session::poll_timeout)])
    }

    fn send_hello(&mut self, now: Instant, last_heard: Option<Instant>, context: &mut Context) {
        let is_early = self.unanswered_count < MAX_HELLO_COUNT;
        self.next_hello =
            now + context.queue_delay + if is_early { FIRST_RETRY_INTERVAL } else { LATER_RETRY_INTERVAL };
        self.unanswered_count += 1;
        let silence_ms = last_heard.map(|last_heard| (now - last_heard).as_millis().try_into().unwrap_or(u32::MAX));
        let request = CallRequest { token: self.token.clone(), silence_ms };
        let Some((initiation, message)) =
            Initiation::new(&self.invite, &self.listener.exchange, &self.psk, &request, &mut context.entropy)
        else {
            return context.output.counters.increment("invite_exchange_key_invalid");
        };
        if self.hellos.len() == MAX_HELLO_COUNT {
            self.hellos.pop_front();
        }
        self.hellos.push_back(Hello { id: compute_hello_id(&self.invite, &message), initiation, sent_at: now });
        context.output.push_signal(Route::default(), &CallSignal::Hello { invite: self.invite, handshake: &message });
    }
}
