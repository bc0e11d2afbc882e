//! Calls: two parties, one stream in each direction.

mod caller;
mod listener;
mod session;
mod signal;

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Counters, Entropy, Identity, Instant, Invite, InviteId, Now, Route, UnixTime};
use bytes::Bytes;
use zeroize::Zeroizing;

use self::caller::Caller;
use self::listener::Listener;
pub use self::session::SafetyCode;
use self::session::{Context, Session};
pub use self::signal::CallEnd;
use self::signal::{Body, CallSignal, Message};
use crate::audit::KeyLog;
use crate::frame::{BundleError, OutgoingFrame, ReceivedFrame, SealError};
use crate::opener::OpenError;
use crate::output::{Output, SignalError, decode_signal};

/// A listener ends a call after this much silence, so that its line does not stay busy.
const CALLER_TIMEOUT: Duration = Duration::from_secs(15);
const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_millis(300);

/// What a party's application should act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallEvent {
    /// A session is confirmed. It follows each reconnection too, and the peer then needs a keyframe.
    Connected {
        /// The caller's invite.
        invite: InviteId,
        /// For the parties to compare.
        safety_code: SafetyCode,
    },
    /// The listener has fresh, authentic proof that the caller is at the end of this route.
    PathConfirmed(Route),
    /// The peer's next frame.
    Frame(ReceivedFrame),
    /// The peer asks for a keyframe.
    KeyframeRequested,
    /// The call is over. A caller is then finished, and a listener waits for the next call.
    Ended(CallEnd),
}

enum Role {
    Caller(Caller),
    Listener(Listener),
    /// A caller whose call has ended.
    Finished,
}

/// Either end of a call, across reconnections.
pub struct CallSession {
    role: Role,
    active: Option<Session>,
    /// The session that this side ended last. It repeats the reason to a peer that missed it.
    ended: Option<(Session, CallEnd)>,
    session_count: u64,
    next_keyframe_request: Instant,
    context: Context,
}

impl CallSession {
    /// Returns a caller, which sends handshakes from its first `advance` until one is answered.
    pub fn new_caller(invite: &Invite, entropy: Entropy) -> Self {
        Self::new(Role::Caller(Caller::new(invite)), entropy)
    }

    /// Returns a listener, which ignores callers until the first `set_invites`.
    pub fn new_listener(identity: Identity, entropy: Entropy) -> Self {
        Self::new(Role::Listener(Listener::new(identity)), entropy)
    }

    fn new(role: Role, entropy: Entropy) -> Self {
        let context = Context { entropy, key_log: None, output: Output::new() };
        Self { role, active: None, ended: None, session_count: 0, next_keyframe_request: Instant::ZERO, context }
    }

    /// Reports the secrets and seals of all later sessions to `key_log`.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.context.key_log = Some(key_log);
    }

    /// Replaces a listener's invites, each with its pre-shared key and expiry. A missing invite is revoked, and its
    /// call ends at the next `advance`.
    pub fn set_invites(&mut self, invites: Vec<(InviteId, Zeroizing<[u8; 32]>, UnixTime)>) {
        if let Role::Listener(listener) = &mut self.role {
            listener.set_invites(invites.iter().map(|(id, psk, expiry)| (*id, (psk.clone(), *expiry))).collect());
        }
    }

    /// Processes a signal from the peer. A listener's replies go back along `route`, whose last token
    /// must name the link on which the signal arrived.
    pub fn handle_signal(&mut self, now: Now, route: Route, signal: &[u8]) {
        self.expire_sessions(now);
        if let Err(error) = self.dispatch_signal(now, route, signal) {
            self.context.output.counters.increment(error);
        }
    }

    fn dispatch_signal(&mut self, now: Now, route: Route, signal: &[u8]) -> Result<(), SignalError> {
        match (decode_signal(signal)?, &mut self.role) {
            (CallSignal::Hello { invite, handshake }, Role::Listener(listener)) => {
                let active_invite = self.active.as_ref().map(|session| session.invite);
                listener.handle_hello(now, (invite, route), handshake, active_invite, &mut self.context)?;
            }
            (CallSignal::Reply { hello_id, handshake }, Role::Caller(caller)) => {
                let mut session = caller.handle_reply(now.instant, &hello_id, handshake, &self.context)?;
                session.send_challenge(now.instant, &mut self.context);
                self.switch_session(now.instant, session);
            }
            (CallSignal::Refusal { hello_id, reason, signature }, Role::Caller(caller)) => {
                caller.verify_refusal(&hello_id, reason, &signature)?;
                self.finish_call(reason);
            }
            (CallSignal::Session(sealed), _) => self.handle_sealed(now.instant, route, sealed)?,
            _ => return Err(SignalError::Malformed),
        }
        Ok(())
    }

    fn handle_sealed(&mut self, now: Instant, route: Route, sealed: &[u8]) -> Result<(), SignalError> {
        if let Some(Ok((message, is_fresh))) = self.active.as_mut().map(|session| session.open_message(now, sealed)) {
            self.handle_message(now, route, message, is_fresh);
            return Ok(());
        }
        if let Some((session, reason)) = &mut self.ended
            && let Ok((message, _)) = session.open_message(now, sealed)
        {
            if !matches!(message.body, Body::End(_)) {
                session.send_on_route(now, route, Body::End(*reason), &mut self.context);
            }
            return Ok(());
        }
        let Role::Listener(listener) = &mut self.role else { return Err(SignalError::Unauthentic) };
        let (index, (message, is_fresh)) = (listener.candidates.iter_mut().enumerate())
            .find_map(|(index, candidate)| Some((index, candidate.session.open_message(now, sealed).ok()?)))
            .ok_or(SignalError::Unauthentic)?;
        let mut session = is_fresh.then(|| listener.take_candidate(index)).flatten().ok_or(SignalError::Stale)?;
        session.route = route.clone();
        self.switch_session(now, session);
        self.handle_message(now, route, message, is_fresh);
        Ok(())
    }

    /// Acts on an authentic message of the active session.
    fn handle_message(&mut self, now: Instant, route: Route, message: Message, is_fresh: bool) {
        let (Some(session), context) = (&mut self.active, &mut self.context) else { return };
        session.handle_peer_generation(message.generation);
        match &mut self.role {
            Role::Caller(caller) if is_fresh => caller.cancel_hellos(),
            Role::Listener(_) if is_fresh && (session.route != route || matches!(message.body, Body::Challenge)) => {
                session.route = route.clone();
                context.output.push_event(CallEvent::PathConfirmed(route.clone()));
            }
            _ => {}
        }
        match message.body {
            Body::Challenge => {
                let response = Body::Response { challenge_timestamp_ms: message.timestamp_ms };
                session.send_on_route(now, route, response, context);
            }
            Body::End(reason) => self.finish_call(reason),
            _ if !is_fresh => context.output.counters.increment(SignalError::Stale),
            Body::KeyframeRequest => context.output.push_event(CallEvent::KeyframeRequested),
            Body::Renewal { generation, key } => session.handle_renewal(now, generation, &key, context),
            Body::Response { .. } | Body::KeepAlive => {}
        }
    }

    /// Makes the confirmed `session` the active one.
    fn switch_session(&mut self, now: Instant, mut session: Session) {
        self.session_count += 1;
        session.opener.set_incarnation_number(self.session_count);
        if let Role::Listener(_) = self.role {
            self.notify_end(now, CallEnd::Replaced);
            self.context.output.push_event(CallEvent::PathConfirmed(session.route.clone()));
        }
        self.context
            .output
            .push_event(CallEvent::Connected { invite: session.invite, safety_code: session.safety_code });
        self.active = Some(session);
    }

    /// Tells the peer of the active session that this side has ended it.
    fn notify_end(&mut self, now: Instant, reason: CallEnd) {
        if let Some(mut session) = self.active.take() {
            session.send(now, Body::End(reason), &mut self.context);
            self.ended = Some((session, reason));
        }
    }

    fn finish_call(&mut self, reason: CallEnd) {
        self.active = None;
        match &mut self.role {
            Role::Listener(listener) => listener.candidates.clear(),
            role => *role = Role::Finished,
        }
        self.context.output.push_event(CallEvent::Ended(reason));
    }

    /// Returns the next signal to send. A caller's route is to be ignored.
    pub fn poll_signal(&mut self) -> Option<(Route, Bytes)> {
        self.context.output.signals.pop_front()
    }

    /// Proves this side on a new relay path, or restarts a pending handshake there.
    pub fn handle_path_change(&mut self, now: Now) {
        if let Some(session) = &mut self.active {
            session.send_challenge(now.instant, &mut self.context);
        }
        if let Role::Caller(caller) = &mut self.role {
            caller.reset_retry();
        }
        self.advance(now);
    }

    /// Seals `frame` into the open bundle and returns its counter. Without a session the call is paused.
    pub fn seal_frame(&mut self, now: Now, frame: impl Into<OutgoingFrame>) -> Result<u64, SealError> {
        self.expire_sessions(now);
        let session = self.active.as_mut().ok_or(SealError::Paused);
        let result = session.and_then(|session| session.seal_frame(now.instant, &frame.into()));
        result.inspect_err(|error| self.context.output.counters.increment(*error))
    }

    /// Returns whether the bundle must be finished before the next frame.
    pub fn is_bundle_full(&self) -> bool {
        self.active.as_ref().is_some_and(|session| session.sealer.is_bundle_full())
    }

    /// Returns the open bundle, which is unsigned. Its incarnation number is random for each session.
    /// Without a session it is an empty bundle of incarnation 0.
    pub fn finish_bundle(&mut self, _now: Now) -> Bytes {
        match &mut self.active {
            Some(session) => session.sealer.finish_bundle(None, None),
            None => Bundle::default().encode().into(),
        }
    }

    /// Releases the bundle's authentic frames. Only they move any state, because the bundle's header is unsigned.
    pub fn handle_bundle(&mut self, now: Now, bytes: Bytes) -> Result<(), BundleError> {
        self.expire_sessions(now);
        self.accept_bundle(now.instant, &bytes).inspect_err(|error| self.context.output.counters.increment(*error))
    }

    fn accept_bundle(&mut self, now: Instant, bytes: &[u8]) -> Result<(), BundleError> {
        let bundle = Bundle::decode(bytes).map_err(|_| BundleError::Malformed)?;
        let mut result = Ok(());
        for (header, ciphertext) in bundle.frames() {
            let (candidate_index, session) = self.find_session(bundle.incarnation)?;
            match session.opener.open_frame(now, header, ciphertext) {
                Ok(mut frame) => {
                    session.last_heard = now;
                    let confirmed_session = match &mut self.role {
                        Role::Listener(listener) => candidate_index.and_then(|index| listener.take_candidate(index)),
                        Role::Caller(caller) => {
                            caller.cancel_hellos();
                            None
                        }
                        Role::Finished => None,
                    };
                    if let Some(session) = confirmed_session {
                        self.switch_session(now, session);
                        frame.position.incarnation.number = self.session_count;
                    }
                    self.context.output.push_event(CallEvent::Frame(frame));
                }
                Err(error) => {
                    self.context.output.counters.increment(error);
                    match error {
                        OpenError::Duplicate | OpenError::Malformed => {}
                        OpenError::Stale => result = Err(BundleError::Stale),
                        OpenError::Unauthentic | OpenError::WithoutKey { .. } => return Err(BundleError::BadSignature),
                    }
                }
            }
        }
        result
    }

    /// Returns the session whose bundles carry `incarnation`, with its index if it is an unconfirmed candidate.
    fn find_session(&mut self, incarnation: u64) -> Result<(Option<usize>, &mut Session), BundleError> {
        let candidates = match &mut self.role {
            Role::Listener(listener) => Some(listener.candidates.iter_mut().enumerate()),
            _ => None,
        };
        (self.active.iter_mut().map(|session| (None, session)))
            .chain(candidates.into_iter().flatten().map(|(index, candidate)| (Some(index), &mut candidate.session)))
            .find(|(_, session)| session.opener.auditor.scope.incarnation == incarnation)
            .ok_or(BundleError::UnknownIncarnation)
    }

    /// Asks the peer for a keyframe, at most once in 300 ms.
    pub fn request_keyframe(&mut self, now: Now) {
        if let Some(session) = self.active.as_mut().filter(|_| now.instant >= self.next_keyframe_request) {
            self.next_keyframe_request = now.instant + KEYFRAME_REQUEST_INTERVAL;
            session.send(now.instant, Body::KeyframeRequest, &mut self.context);
        }
    }

    /// Ends the current call, or a caller's attempt to connect.
    pub fn hang_up(&mut self, now: Now) {
        if self.active.is_some() || matches!(self.role, Role::Caller(_)) {
            self.notify_end(now.instant, CallEnd::HungUp);
            self.finish_call(CallEnd::HungUp);
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<CallEvent> {
        self.context.output.events.pop_front()
    }

    /// Returns whether there is a confirmed session.
    pub fn is_connected(&self) -> bool {
        self.active.is_some()
    }

    /// Returns when the peer's newest fresh, authentic frame or signal arrived. A live peer sends one every 450 ms.
    pub fn get_last_heard(&self) -> Option<Instant> {
        self.active.as_ref().map(|session| session.last_heard)
    }

    /// Drops a listener's expired candidates, and ends its call if the invite is no longer valid.
    fn expire_sessions(&mut self, now: Now) {
        let Role::Listener(listener) = &mut self.role else { return };
        listener.expire_candidates(now.instant);
        if let Some(reason) =
            self.active.as_ref().and_then(|session| listener.check_invite(&session.invite, now.wall).err())
        {
            self.notify_end(now.instant, reason);
            self.finish_call(reason);
        }
    }

    /// Returns when a caller starts a new handshake, or when a listener gives up on its caller.
    fn get_silence_deadline(&self) -> Option<Instant> {
        match &self.role {
            Role::Caller(caller) => Some(caller.get_deadline(self.active.as_ref())),
            Role::Listener(_) => self.get_last_heard().map(|last_heard| last_heard + CALLER_TIMEOUT),
            Role::Finished => None,
        }
    }

    /// Runs the timers: handshake retries, keep-alives, challenges and key renewal.
    pub fn advance(&mut self, now: Now) {
        self.expire_sessions(now);
        self.ended.take_if(|(session, _)| now.instant - session.last_heard > CALLER_TIMEOUT);
        if self.get_silence_deadline().is_some_and(|deadline| deadline <= now.instant) {
            if let Role::Caller(caller) = &mut self.role {
                // The challenge goes first: a listener that still has the session answers it before the handshake.
                if let Some(session) = &mut self.active {
                    session.send_challenge(now.instant, &mut self.context);
                }
                caller.send_hello(now.instant, &mut self.context);
            } else {
                self.finish_call(CallEnd::TimedOut);
            }
        }
        if let Some(session) = &mut self.active {
            session.advance(now.instant, &mut self.context);
        }
    }

    /// Returns when `advance` must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.get_silence_deadline(), self.active.as_ref().and_then(Session::poll_timeout)])
    }

    /// Returns the counts of dropped input.
    pub fn counters(&self) -> &Counters {
        &self.context.output.counters
    }
}
