//! The listener's invites and handshakes, and its decision on each caller.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Identity, Instant, InviteId, Now, Route, UnixTime, codec};
use bytes::Bytes;
use zeroize::Zeroizing;

use super::handshake::{CallRequest, CallerToken, Response};
use super::session::{Context, Session};
use super::signal::{
    Answer, Body, CallEnd, CallSignal, HelloId, PathProposal, REFUSAL_CONTEXT, compute_hello_id, encode_refusal,
};
use super::slot::{CALLER_TIMEOUT, CallSlot};
use super::{AnswerMode, CallEvent, CallId};
use crate::output::SignalError;

/// A caller with the invite of the current call replaces that call once it has been silent for this long while the
/// listener could have heard it. Any other caller waits for the call's end.
const BUSY_TIMEOUT: Duration = Duration::from_secs(2);
/// A caller that finds the line busy retries sooner than this. It gets the line at the moment when that is free.
const WAITING_TIMEOUT: Duration = Duration::from_millis(700);
const RING_TIMEOUT: Duration = Duration::from_secs(60);
/// The call of another running listener with the same credential is taken only after this much silence.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// Allows for the delay of the messages from which a caller measures its listener's silence.
const SILENCE_MARGIN: Duration = Duration::from_millis(500);
const MAX_CANDIDATE_COUNT: usize = 64;
/// The limit for one link, so that replays through one relay displace no candidate of another.
const MAX_LINK_CANDIDATE_COUNT: usize = 16;
/// The most first messages of one link that are processed in a second, for each known invite and for all others
/// together. They are counted before authentication, so a limit over all links would let one relay block the invite.
const MAX_HELLO_RATE: u32 = 20;
/// Invites that were revoked before the newest this many are refused as unknown.
const MAX_REVOKED_COUNT: usize = 4096;

/// A session that is not the listener's call. It affects nothing until the caller confirms its keys.
struct Candidate {
    session: Session,
    token: CallerToken,
    hello_id: HelloId,
    /// The first hello of the call that `reply` names.
    resumed_call: Option<HelloId>,
    reply: Bytes,
    has_found_busy: bool,
}

type InviteTable = BTreeMap<InviteId, (Zeroizing<[u8; 32]>, UnixTime)>;

pub struct Listener {
    identity: Identity,
    answer_mode: AnswerMode,
    /// `None` until the application has supplied them, so that no valid invite is refused.
    invites: Option<InviteTable>,
    revoked_invites: VecDeque<InviteId>,
    candidates: VecDeque<Candidate>,
    /// The first messages since `rate_window_start`, by link and invite. `None` stands for all unknown invites.
    hello_counts: BTreeMap<(Option<u64>, Option<InviteId>), u32>,
    rate_window_start: Instant,
    /// When the listener started, or last timed a call out. A caller may have heard this listener until then.
    idle_since: Instant,
    /// The end of the newest outage, and the time of the caller's last message plus the duration of all outages since.
    outage_end: Instant,
    silence_start: Instant,
    /// The newest call, and when it stops ringing.
    call: CallId,
    ring_deadline: Instant,
    /// The hello by which the caller knows the newest call.
    first_hello: HelloId,
}

/// Returns the last token of `route`, which names the listener's own link. No relay can choose it.
fn get_link(route: &Route) -> Option<u64> {
    route.0.last().copied()
}

impl Listener {
    pub fn new(now: Instant, identity: Identity, answer_mode: AnswerMode) -> Self {
        Self {
            identity,
            answer_mode,
            invites: None,
            revoked_invites: VecDeque::new(),
            candidates: VecDeque::new(),
            hello_counts: BTreeMap::new(),
            rate_window_start: Instant::ZERO,
            idle_since: now,
            outage_end: Instant::ZERO,
            silence_start: Instant::ZERO,
            call: CallId(0),
            ring_deadline: Instant::ZERO,
            first_hello: HelloId::default(),
        }
    }

    /// Leaves the time from `start` to `now` out of the caller's silence. Successive periods may overlap.
    pub fn record_outage(&mut self, start: Instant, now: Instant, slot: &CallSlot) {
        let Some(last_heard) = slot.get_last_heard() else { return };
        self.silence_start = self.silence_start.max(last_heard) + (now - start.max(self.outage_end).max(last_heard));
        self.outage_end = now;
    }

    /// Returns when the current caller loses the line to a holder of its invite unless it is heard.
    fn get_free_time(&self, slot: &CallSlot) -> Option<Instant> {
        slot.get_last_heard().map(|last_heard| last_heard.max(self.silence_start) + BUSY_TIMEOUT)
    }

    fn is_line_free(&self, now: Instant, invite: InviteId, slot: &CallSlot) -> bool {
        let is_replaceable = |session: &Session| session.invite == invite && self.get_free_time(slot) <= Some(now);
        !slot.is_closing() && slot.get_session().is_none_or(is_replaceable)
    }

    pub fn set_invites(&mut self, invites: InviteTable) {
        let previous_ids = self.invites.iter().flat_map(BTreeMap::keys);
        self.revoked_invites.extend(previous_ids.filter(|id| !invites.contains_key(id)));
        self.revoked_invites.drain(..self.revoked_invites.len().saturating_sub(MAX_REVOKED_COUNT));
        self.candidates.retain(|candidate| invites.contains_key(&candidate.session.invite));
        self.invites = Some(invites);
    }

    pub fn forget_invite(&mut self, invite: InviteId) {
        self.invites.iter_mut().for_each(|invites| drop(invites.remove(&invite)));
        self.candidates.retain(|candidate| candidate.session.invite != invite);
    }

    /// Returns the pre-shared key of `invite`, or why it is not valid at `wall`.
    fn check_invite(&self, invite: &InviteId, wall: UnixTime) -> Result<&[u8; 32], CallEnd> {
        match self.invites.as_ref().and_then(|invites| invites.get(invite)) {
            Some((psk, expiry)) if wall < *expiry => Ok(psk),
            Some(_) => Err(CallEnd::Expired),
            None if self.revoked_invites.contains(invite) => Err(CallEnd::Revoked),
            None => Err(CallEnd::UnknownInvite),
        }
    }

    /// Drops lapsed candidates, and ends the call if its invite is no longer valid.
    pub fn expire_sessions(&mut self, now: Now, slot: &mut CallSlot, context: &mut Context) {
        self.candidates.retain(|candidate| !candidate.session.is_lapsed(now.instant));
        if let Some(Err(reason)) = slot.get_session().map(|session| self.check_invite(&session.invite, now.wall)) {
            slot.end_call(now.instant, reason, context);
        }
    }

    fn check_rate(&mut self, now: Instant, link: Option<u64>, invite: InviteId) -> Result<(), SignalError> {
        let is_known = self.invites.as_ref().ok_or(SignalError::OverLimit)?.contains_key(&invite);
        if now - self.rate_window_start >= Duration::from_secs(1) {
            self.rate_window_start = now;
            self.hello_counts.clear();
        }
        let count = self.hello_counts.entry((link, is_known.then_some(invite))).or_default();
        *count = count.saturating_add(1);
        if *count <= MAX_HELLO_RATE { Ok(()) } else { Err(SignalError::OverLimit) }
    }

    /// Answers or refuses a first message.
    pub fn handle_hello(
        &mut self,
        now: Now,
        route: Route,
        invite: InviteId,
        message: &[u8],
        slot: &CallSlot,
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let link = get_link(&route);
        self.check_rate(now.instant, link, invite)?;
        let hello_id = compute_hello_id(&invite, message);
        if let Some(candidate) = self.candidates.iter().find(|candidate| candidate.hello_id == hello_id) {
            context.output.push_encoded_signal(route, candidate.reply.clone());
            return Ok(());
        }
        let psk = match self.check_invite(&invite, now.wall) {
            Ok(psk) => psk,
            Err(reason) => {
                self.send_refusal(hello_id, route, reason, context);
                return Ok(());
            }
        };
        let find_call = |token: &CallerToken| slot.is_current_caller(invite, token).then_some(self.first_hello);
        let Response { request, resumed_call, reply, secrets } =
            Response::new(&invite, &self.identity, psk, message, find_call, &mut context.entropy)?;
        if self.is_call_of_another_listener(now.instant, invite, &request, slot) {
            context.output.counters.increment("call_of_another_listener");
            return Ok(());
        }
        let reply = Bytes::from(codec::encode(&CallSignal::Reply { hello_id, handshake: &reply }));
        context.output.push_encoded_signal(route.clone(), reply.clone());
        if let Some(index) = self.find_excess_candidate(link) {
            self.candidates.remove(index);
            context.output.counters.increment("unconfirmed_sessions_full");
        }
        let mut session = Session::new(now.instant, now.instant, false, invite, &secrets, context);
        session.route = route;
        self.candidates.push_back(Candidate {
            session,
            token: request.token,
            hello_id,
            resumed_call,
            reply,
            has_found_busy: false,
        });
        Ok(())
    }

    /// Returns whether the caller heard a listener after `idle_since`. That is another one, and this one is not its restart.
    /// The other may be interrupted only briefly.
    fn is_call_of_another_listener(
        &self,
        now: Instant,
        invite: InviteId,
        request: &CallRequest,
        slot: &CallSlot,
    ) -> bool {
        let Some(silence) = request.silence_ms.map(|silence_ms| Duration::from_millis(silence_ms.into())) else {
            return false;
        };
        silence < TAKEOVER_TIMEOUT
            && now - self.idle_since > silence + SILENCE_MARGIN
            && !slot.is_current_caller(invite, &request.token)
            && slot.find_end_reason(&request.token).is_none()
    }

    /// Returns the index of the candidate that a new one from `link` displaces.
    fn find_excess_candidate(&self, link: Option<u64>) -> Option<usize> {
        let mut indices =
            (0..self.candidates.len()).filter(|index| get_link(&self.candidates[*index].session.route) == link);
        if indices.clone().count() >= MAX_LINK_CANDIDATE_COUNT {
            return indices.next();
        }
        (self.candidates.len() == MAX_CANDIDATE_COUNT).then_some(0)
    }

    fn send_refusal(&self, hello_id: HelloId, route: Route, reason: CallEnd, context: &mut Context) {
        let signature = self.identity.sign(REFUSAL_CONTEXT, &[&encode_refusal(&hello_id, reason)]);
        context.output.counters.increment("call_refused");
        context.output.push_signal(route, &CallSignal::Refusal { hello_id, reason, signature });
    }

    /// Processes a message of a candidate. It resumes the call, starts one, or finds the line busy.
    pub fn handle_sealed(
        &mut self,
        now: Instant,
        route: Route,
        sealed: &[u8],
        slot: &mut CallSlot,
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let (index, (message, is_fresh)) = (self.candidates.iter_mut().enumerate())
            .find_map(|(index, candidate)| Some((index, candidate.session.open_message(now, sealed).ok()?)))
            .ok_or(SignalError::Unauthentic)?;
        if !is_fresh {
            return Err(SignalError::Stale);
        }
        if matches!(message.body, Body::End { .. }) {
            self.candidates.remove(index);
            return Ok(());
        }
        let invite = self.candidates[index].session.invite;
        let is_line_free = self.is_line_free(now, invite, slot);
        let candidate = &mut self.candidates[index];
        candidate.session.route = route.clone();
        if let Some(reason) = slot.find_end_reason(&candidate.token) {
            slot.send_summary(now, &candidate.token, &mut candidate.session, context);
            candidate.session.send_close(now, reason, context);
            return Ok(());
        }
        let is_resumption = slot.is_current_caller(invite, &candidate.token);
        // The call has timed out since the reply, so the caller would take a new call for the old one.
        if candidate.resumed_call.is_some_and(|first_hello| !is_resumption || first_hello != self.first_hello) {
            self.candidates.remove(index);
            return Err(SignalError::Stale);
        }
        if !is_line_free && !is_resumption {
            candidate.session.send(now, Body::Response { challenge_timestamp_ms: message.timestamp_ms }, context);
            if !candidate.has_found_busy {
                candidate.has_found_busy = true;
                context.output.push_event(CallEvent::BusyCaller { invite });
            }
            return Ok(());
        }

        self.connect_candidate(now, index, slot, context);
        slot.handle_message(now, route, message, is_fresh, context);
        Ok(())
    }

    /// Makes the confirmed candidate `index` the session of the current call, or of a new one.
    fn connect_candidate(&mut self, now: Instant, index: usize, slot: &mut CallSlot, context: &mut Context) {
        let Candidate { mut session, token, hello_id, resumed_call, .. } = self.take_candidate(index);
        self.first_hello = resumed_call.unwrap_or(hello_id);
        let invite = session.invite;
        let is_resumption = slot.is_current_caller(invite, &token);
        session.answer = match slot.get_session() {
            Some(previous) if is_resumption => previous.answer,
            _ => self.start_call(now, invite, slot, context),
        };
        let proposal = PathProposal { relay: None, is_selected: true };
        context.output.push_event(CallEvent::PathProposed { route: session.route.clone(), proposal });
        slot.set_session(now, session, token, context);
    }

    /// Removes the candidate `index` and the caller's older ones, whose delayed confirmations would undo the switch.
    fn take_candidate(&mut self, index: usize) -> Candidate {
        let newer_candidates = self.candidates.split_off(index + 1);
        let candidate = self.candidates.pop_back().expect("index names a candidate");
        self.candidates.retain(|older| older.token != candidate.token);
        self.candidates.extend(newer_candidates);
        candidate
    }

    /// Ends the call of a silent caller, reports a new call, and returns the answer to it.
    fn start_call(&mut self, now: Instant, invite: InviteId, slot: &mut CallSlot, context: &mut Context) -> Answer {
        if slot.get_session().is_some() {
            slot.end_call(now, CallEnd::Replaced, context);
        }
        self.call.0 += 1;
        self.ring_deadline = now + RING_TIMEOUT;
        context.output.push_event(CallEvent::Incoming { call: self.call, invite });
        match self.answer_mode {
            AnswerMode::Automatic => Answer::Accepted,
            AnswerMode::Manual => Answer::Ringing,
        }
    }

    fn get_ring_deadline(&self, slot: &CallSlot) -> Option<Instant> {
        slot.get_session().filter(|session| session.answer == Answer::Ringing).map(|_| self.ring_deadline)
    }

    pub fn advance(&mut self, now: Instant, slot: &mut CallSlot, context: &mut Context) {
        if slot.get_last_heard().is_some_and(|last_heard| last_heard + CALLER_TIMEOUT <= now) {
            self.idle_since = now;
            slot.end_call(now, CallEnd::TimedOut, context);
        } else if self.get_ring_deadline(slot).is_some_and(|deadline| deadline <= now) {
            slot.end_call(now, CallEnd::Unanswered, context);
        }
        if let Some(index) = self.find_waiting_candidate(now, slot) {
            self.connect_candidate(now, index, slot, context);
            slot.send_challenge(now, context);
        }
    }

    /// Returns the first candidate that has found the line busy, still retries at `time`, and may then have the line.
    fn find_waiting_candidate(&self, time: Instant, slot: &CallSlot) -> Option<usize> {
        self.candidates.iter().position(|Candidate { session, has_found_busy, .. }| {
            *has_found_busy
                && time < session.last_heard + WAITING_TIMEOUT
                && self.is_line_free(time, session.invite, slot)
        })
    }

    pub fn poll_timeout(&self, slot: &CallSlot) -> Option<Instant> {
        let silence_deadline = slot.get_last_heard().map(|last_heard| last_heard + CALLER_TIMEOUT);
        let takeover_time = self.get_free_time(slot).filter(|time| self.find_waiting_candidate(*time, slot).is_some());
        find_earliest([silence_deadline, takeover_time, self.get_ring_deadline(slot)])
    }
}
