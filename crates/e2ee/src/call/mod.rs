//! Calls: two parties, one stream in each direction.

mod caller;
mod delivery;
mod handshake;
mod held_frames;
mod ledger;
mod listener;
mod padding;
mod session;
mod signal;
mod slot;
mod stall_check;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Counters, Entropy, Identity, Instant, Invite, InviteId, Now, Route, UnixTime};
use bytes::Bytes;
use zeroize::Zeroizing;

use self::caller::Caller;
use self::listener::Listener;
use self::padding::AudioPadding;
use self::session::{Context, Session};
pub use self::session::{KEEP_ALIVE_INTERVAL, SafetyCode};
use self::signal::{Answer, Body, CallSignal};
pub use self::signal::{CallEnd, PathProposal};
use self::slot::CallSlot;
pub use self::transfer::{TransferId, TransferProgress};
use crate::audit::KeyLog;
use crate::frame::{BundleError, OutgoingFrame, ReceivedFrame, SealError};
use crate::output::{Output, SignalError, decode_signal};

const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_millis(300);

/// Names one call of a party. A call keeps it across reconnections, and no other call of that party gets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CallId(u64);

/// How a listener answers a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AnswerMode {
    /// Every call connects at once.
    #[default]
    Automatic,
    /// A call rings until the application accepts or declines it, for at most 60 s. Neither party sends media meanwhile.
    Manual,
}

/// What a party's owner should act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallEvent {
    /// A listener has a new call. `Ringing` or `Connected` follows.
    Incoming {
        /// Names the call.
        call: CallId,
        /// The caller's invite.
        invite: InviteId,
    },
    /// A caller's listener has lost the call, and has taken a new one. `Ringing` or `Connected` follows.
    Redialed {
        /// Names the new call.
        call: CallId,
    },
    /// A holder of `invite` has found the listener in another call.
    BusyCaller {
        /// The caller's invite.
        invite: InviteId,
    },
    /// A session is confirmed, and waits for the listener to accept the call.
    Ringing {
        /// The caller's invite.
        invite: InviteId,
        /// For the parties to compare.
        safety_code: SafetyCode,
    },
    /// Frames may flow. It follows each new session too, and the peer then needs a keyframe.
    Connected {
        /// The caller's invite.
        invite: InviteId,
        /// For the parties to compare.
        safety_code: SafetyCode,
    },
    /// A fresh, authentic proposal of the peer has arrived.
    PathProposed {
        /// The route on which it arrived.
        route: Route,
        /// What the peer states about that route.
        proposal: PathProposal,
    },
    /// The peer's next live frame.
    Frame(ReceivedFrame),
    /// The next frame of one of the peer's transfers. It is confirmed once [`CallSession::set_read_count`] includes it.
    ReliableFrame {
        /// Its transfer.
        transfer: TransferId,
        /// The frame.
        frame: ReceivedFrame,
    },
    /// The path has delivered a segment of reliable frames.
    SegmentReceived,
    /// The path has lost segments, which the peer will send again.
    SegmentsLost {
        /// How many.
        segment_count: u64,
    },
    /// Frames of the peer are missing, before the next frame or the end of the call.
    Gap {
        /// How many, over all tracks. At the end of a call whose peer was not heard it is a lower bound, and may be 0.
        frame_count: u64,
    },
    /// The peer's last frames of earlier sessions are missing. That says nothing about the current path.
    SessionGap {
        /// How many, over all tracks. If the peer has restarted it is a lower bound, and may be 0.
        frame_count: u64,
    },
    /// The peer's next frame has arrived while the output was full. It is dropped, and receipts count it as skipped.
    FrameRefused,
    /// A session has ended, and the peer did not accept some of this side's frames, or is not known to have.
    Unconfirmed {
        /// How many, over all tracks.
        frame_count: u64,
    },
    /// The peer asks for a keyframe.
    KeyframeRequested,
    /// The call is over. A caller is then finished, and a listener waits for the next call.
    Ended(CallEnd),
}

/// Returns whether the application has no room for another frame.
pub type OutputCheck = Box<dyn Fn() -> bool + Send>;

enum Role {
    Caller(Box<Caller>),
    Listener(Box<Listener>),
    /// A caller whose call has ended.
    Finished,
}

/// Either end of a call, across reconnections.
pub struct CallSession {
    role: Role,
    slot: CallSlot,
    next_keyframe_request: Instant,
    context: Context,
}

impl CallSession {
    /// Returns a caller, which sends handshakes from its first `advance` until one is answered.
    pub fn new_caller(invite: &Invite, mut entropy: Entropy) -> Self {
        Self::new(Role::Caller(Box::new(Caller::new(invite, &mut entropy))), entropy)
    }

    /// Returns a listener, which ignores callers until the first `set_invites`.
    pub fn new_listener(now: Now, identity: Identity, answer_mode: AnswerMode, entropy: Entropy) -> Self {
        Self::new(Role::Listener(Box::new(Listener::new(now.instant, identity, answer_mode))), entropy)
    }

    fn new(role: Role, entropy: Entropy) -> Self {
        let context = Context {
            entropy,
            key_log: None,
            output: Output::new(),
            queue_delay: Duration::ZERO,
            resumed_at: None,
            is_output_full: None,
        };
        Self { role, slot: CallSlot::default(), next_keyframe_request: Instant::ZERO, context }
    }

    /// Reports the secrets and seals of all later sessions to `key_log`.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.context.key_log = Some(key_log);
    }

    /// Refuses the peer's frames while `is_output_full` returns true, so that no receipt confirms a frame that is dropped.
    pub fn set_output_check(&mut self, is_output_full: OutputCheck) {
        self.context.is_output_full = Some(is_output_full);
    }

    /// Pads audio frames as if each had `payload_length` bytes, instead of 160.
    pub fn set_max_audio_length(&mut self, payload_length: usize) {
        self.slot.set_padding(AudioPadding::new(payload_length));
    }

    /// Sets what queues add to a round trip between the parties, which lengthens the retry intervals.
    pub fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.context.queue_delay = queue_delay;
    }

    /// Replaces a listener's invites, each with its pre-shared key and expiry. A missing invite is revoked, and its
    /// call ends at the next `advance`.
    pub fn set_invites(&mut self, invites: Vec<(InviteId, Zeroizing<[u8; 32]>, UnixTime)>) {
        if let Role::Listener(listener) = &mut self.role {
            listener.set_invites(invites.iter().map(|(id, psk, expiry)| (*id, (psk.clone(), *expiry))).collect());
        }
    }

    /// Removes one of a listener's invites without revoking it, so that it is refused as unknown.
    pub fn forget_invite(&mut self, invite: InviteId) {
        if let Role::Listener(listener) = &mut self.role {
            listener.forget_invite(invite);
        }
    }

    /// Tells a listener that nothing could reach it from `start` until `now`, so that this time does not free its line
    /// for another caller.
    pub fn record_outage(&mut self, start: Instant, now: Instant) {
        if let Role::Listener(listener) = &mut self.role {
            listener.record_outage(start, now, &self.slot);
        }
    }

    /// Skips every frame that was sealed before `now`, the end of a suspension. This process may be a restored memory
    /// snapshot, whose original has accepted them.
    pub fn record_suspension(&mut self, now: Instant) {
        self.context.resumed_at = Some(now);
        if let Some(session) = self.slot.get_session_mut() {
            session.apply_suspension(now, &self.context);
        }
    }

    /// Records that this process did not run until `now`. Later frames count as confirmed only once the peer has reported
    /// that no original of a memory snapshot used their counters.
    pub fn record_stall(&mut self, now: Instant) {
        if let Some(session) = self.slot.get_session_mut().filter(|session| !session.is_lapsed(now)) {
            session.record_stall(now);
        }
    }

    /// Processes a signal from the peer. Replies go back along `route`, whose last token must name the link on which
    /// the signal arrived.
    pub fn handle_signal(&mut self, now: Now, route: Route, signal: &[u8]) {
        self.expire_sessions(now);
        if let Err(error) = self.dispatch_signal(now, route, signal) {
            self.context.output.counters.increment(error);
        }
    }

    fn dispatch_signal(&mut self, now: Now, route: Route, signal: &[u8]) -> Result<(), SignalError> {
        let Self { role, slot, context, .. } = self;
        let signal = decode_signal(signal)?;
        if let CallSignal::Session(sealed) = signal
            && slot.handle_sealed(now.instant, &route, sealed, context)
        {
            return Ok(());
        }
        match (signal, role) {
            (CallSignal::Hello { invite, handshake }, Role::Listener(listener)) => {
                listener.handle_hello(now, route, invite, handshake, slot, context)
            }
            (CallSignal::Reply { hello_id, handshake }, Role::Caller(caller)) => {
                caller.handle_reply(now.instant, &hello_id, handshake, context)
            }
            (CallSignal::Refusal { hello_id, reason, signature }, Role::Caller(caller)) => {
                caller.handle_refusal(now.instant, &hello_id, reason, &signature, slot, context)
            }
            (CallSignal::Session(sealed), Role::Listener(listener)) => {
                listener.handle_sealed(now.instant, route, sealed, slot, context)
            }
            (CallSignal::Session(sealed), Role::Caller(caller)) => {
                caller.handle_sealed(now.instant, sealed, slot, context)
            }
            (_, Role::Finished) => Err(SignalError::Unauthentic),
            _ => Err(SignalError::Malformed),
        }
    }

    /// Returns the next signal to send. An empty route stands for a caller's current path.
    pub fn poll_signal(&mut self) -> Option<(Route, Bytes)> {
        self.context.output.signals.pop_front()
    }

    /// Sends `proposal` along `route`. If it selects the path, the call's later signals take that route, and a caller
    /// repeats a pending handshake there.
    pub fn propose_path(&mut self, now: Now, route: Route, proposal: PathProposal) {
        self.expire_sessions(now);
        if let Some(session) = self.slot.get_session_mut() {
            session.send_on_route(now.instant, route.clone(), Body::Path(proposal), &mut self.context);
        }
        if proposal.is_selected {
            self.set_route(route);
            if let Role::Caller(caller) = &mut self.role {
                caller.handle_path_change(now.instant, &mut self.context);
            }
            self.advance(now);
        }
    }

    /// Sends the call's later signals along `route`.
    pub fn set_route(&mut self, route: Route) {
        if let Some(session) = self.slot.get_session_mut() {
            session.route = route;
        }
    }

    /// Asks the peer for a sign that it is reachable.
    pub fn send_challenge(&mut self, now: Now) {
        self.slot.send_challenge(now.instant, &mut self.context);
    }

    /// Queues `frame` for reliable delivery in `transfer`, and returns its index among the call's reliable frames.
    /// If its source `is_live`, the buffer is not kept short for the sake of the live frames that follow.
    pub fn queue_frame(
        &mut self,
        now: Now,
        transfer: TransferId,
        frame: OutgoingFrame,
        is_live: bool,
    ) -> Result<u64, SealError> {
        self.expire_sessions(now);
        if self.is_connected() {
            self.slot.queue_frame(now.instant, transfer, frame, is_live)
        } else {
            Err(SealError::Paused)
        }
    }

    /// Seals the next segment of the reliable frames into the open bundle, if one is due, and returns its length. While the
    /// link has room, call it after every other call, and at least every 100 ms.
    pub fn seal_segment(&mut self, now: Now) -> Option<usize> {
        self.expire_sessions(now);
        self.slot.seal_segment(now.instant)
    }

    /// Returns what has become of the reliable frames of all calls.
    pub fn get_transfer_progress(&self) -> TransferProgress {
        self.slot.transfers.sender.progress
    }

    /// Returns whether this side has sealed a live frame within 2 s.
    pub fn has_live_media(&self, now: Instant) -> bool {
        self.slot.transfers.sender.window.has_live_media(now)
    }

    /// Returns whether live frames wait at the peer for a segment that is yet to be sealed.
    pub fn is_blocking_live_media(&self, now: Instant) -> bool {
        self.slot.transfers.sender.is_blocking_live_media(now)
    }

    /// Limits the bytes per second of the transfers that are paced beside live media.
    pub fn set_max_transfer_rate(&mut self, rate: Option<f64>) {
        self.slot.transfers.sender.window.pacer.max_rate = rate;
    }

    /// Records that the frames take another path from now on, whose round trip may be longer.
    pub fn record_path_change(&mut self) {
        self.slot.transfers.sender.window.forget_path();
    }

    /// Records that the application has read the first `read_count` of all `Frame` and `ReliableFrame` events.
    pub fn set_read_count(&mut self, now: Instant, read_count: u64) {
        self.slot.transfers.receiver.set_read_count(now, read_count);
    }

    /// Sends a keep-alive now. Otherwise sealed frames replace keep-alives, however long their delivery takes.
    pub fn send_keep_alive(&mut self, now: Now) {
        if let Some(session) = self.slot.get_session_mut() {
            session.send(now.instant, Body::KeepAlive, &mut self.context);
        }
    }

    /// Seals `frame` into the open bundle and returns its counter. Without a connected call it is paused.
    pub fn seal_frame(&mut self, now: Now, frame: impl Into<OutgoingFrame>) -> Result<u64, SealError> {
        self.expire_sessions(now);
        let result =
            if self.is_connected() { self.slot.seal_frame(now.instant, frame.into()) } else { Err(SealError::Paused) };
        result.inspect_err(|error| self.context.output.counters.increment(*error))
    }

    /// Returns the length to which a live audio frame with `payload_length` bytes is padded.
    pub fn get_audio_slot_length(&self, payload_length: usize) -> usize {
        self.slot.get_audio_slot_length(payload_length)
    }

    /// Returns whether the bundle must be finished before the next frame.
    pub fn is_bundle_full(&self) -> bool {
        self.slot.get_session().is_some_and(Session::is_bundle_full)
    }

    /// Returns the open bundle, which is unsigned, or `None` without a call. Its incarnation number is random for each
    /// session.
    pub fn finish_bundle(&mut self, now: Instant) -> Option<Bytes> {
        self.slot.get_session_mut().map(|session| session.finish_bundle(now))
    }

    /// Releases the bundle's authentic frames.
    pub fn handle_bundle(&mut self, now: Now, bytes: Bytes) -> Result<(), BundleError> {
        self.expire_sessions(now);
        self.accept_bundle(now.instant, &bytes).inspect_err(|error| self.context.output.counters.increment(*error))
    }

    fn accept_bundle(&mut self, now: Instant, bytes: &[u8]) -> Result<(), BundleError> {
        let bundle = Bundle::decode(bytes).map_err(|_| BundleError::Malformed)?;
        if let Role::Caller(caller) = &mut self.role {
            caller.handle_bundle(now, &bundle, &mut self.slot, &mut self.context);
        }
        self.slot.handle_bundle(now, &bundle, &mut self.context)
    }

    /// Asks the peer for a keyframe, at most once in 300 ms.
    pub fn request_keyframe(&mut self, now: Now) {
        if let Some(session) = self.slot.get_session_mut().filter(|_| now.instant >= self.next_keyframe_request) {
            self.next_keyframe_request = now.instant + KEYFRAME_REQUEST_INTERVAL;
            session.send(now.instant, Body::KeyframeRequest, &mut self.context);
        }
    }

    /// Connects the call that rings at a listener.
    pub fn accept_call(&mut self, now: Now) {
        self.expire_sessions(now);
        if matches!(self.role, Role::Listener(_)) {
            self.slot.accept_call(&mut self.context);
            // The challenge carries the answer, and is repeated until the caller responds.
            self.slot.send_challenge(now.instant, &mut self.context);
        }
    }

    /// Ends a caller's attempt to connect, or declines a ringing call. A connected call ends once each party has the
    /// other's last frame, or after 1.8 s.
    pub fn hang_up(&mut self, now: Now) {
        self.expire_sessions(now);
        let Self { role, slot, context, .. } = self;
        match (role, slot.get_session().map(|session| session.answer)) {
            (_, Some(Answer::Accepted)) => slot.hang_up(now.instant, context),
            (Role::Caller(caller), _) => caller.end_call(now.instant, CallEnd::HungUp, slot, context),
            (_, Some(_)) => slot.end_call(now.instant, CallEnd::Declined, context),
            (_, None) => {}
        }
    }

    /// Drops the call without telling the peer. Its `Gap` and `Unconfirmed` events follow, and no `Ended`.
    pub fn abort_call(&mut self) {
        self.slot.abort_call(&mut self.context);
    }

    /// Returns whether the call's session has lapsed or is being replaced, so that a frame would not arrive.
    pub fn is_changing_session(&self, now: Instant) -> bool {
        self.slot.get_session().is_some_and(|session| session.is_lapsed(now)) || self.get_last_answer().is_some()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<CallEvent> {
        self.context.output.events.pop_front()
    }

    /// Returns whether there is a call, in any state from ringing to its hang-up.
    pub fn has_call(&self) -> bool {
        self.slot.get_session().is_some()
    }

    /// Returns whether a hang-up waits for the last frames.
    pub fn is_closing(&self) -> bool {
        self.slot.is_closing()
    }

    /// Returns whether there is an accepted call that neither party is known to have hung up.
    pub fn is_connected(&self) -> bool {
        self.slot.get_session().is_some_and(|session| session.answer == Answer::Accepted) && !self.slot.is_closing()
    }

    /// Returns when the peer's newest fresh, authentic frame or signal arrived.
    pub fn get_last_heard(&self) -> Option<Instant> {
        self.slot.get_last_heard()
    }

    /// Returns the round trip to the peer, or zero until a challenge is answered.
    pub fn get_round_trip(&self) -> Duration {
        self.slot.get_session().map_or(Duration::ZERO, |session| session.round_trip)
    }

    /// Returns the seal time from which the peer may lack frames, according to its receipts and the echoes in its frames.
    pub fn get_unconfirmed_time(&self) -> Option<Instant> {
        let session = self.slot.get_session()?;
        let echoed_time = Some(session.opener.echoed_time).filter(|time| *time > Instant::ZERO);
        session.ledger.get_outstanding_time().max(echoed_time)
    }

    /// Returns when the listener last answered a caller's handshake that is not yet its call.
    pub fn get_last_answer(&self) -> Option<Instant> {
        match &self.role {
            Role::Caller(caller) => caller.get_pending_last_heard(),
            _ => None,
        }
    }

    /// Drops what has lapsed. It precedes every use of a key.
    fn expire_sessions(&mut self, now: Now) {
        match &mut self.role {
            Role::Caller(_) if self.slot.has_ended() => self.role = Role::Finished,
            Role::Caller(caller) => caller.expire_handshakes(now.instant, &self.slot),
            Role::Listener(listener) => listener.expire_sessions(now, &mut self.slot, &mut self.context),
            Role::Finished => {}
        }
    }

    /// Runs the timers: handshake retries, keep-alives, challenges, key renewal and the hang-up.
    pub fn advance(&mut self, now: Now) {
        self.expire_sessions(now);
        match &mut self.role {
            Role::Caller(caller) => caller.advance(now.instant, &mut self.slot, &mut self.context),
            Role::Listener(listener) => listener.advance(now.instant, &mut self.slot, &mut self.context),
            Role::Finished => {}
        }
        self.slot.advance(now.instant, &mut self.context);
    }

    /// Returns when `advance` must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let role_time = match &self.role {
            Role::Caller(caller) => caller.poll_timeout(&self.slot, &self.context),
            Role::Listener(listener) => listener.poll_timeout(&self.slot),
            Role::Finished => None,
        };
        find_earliest([role_time, self.slot.poll_timeout()])
    }

    /// Returns the counts of dropped input.
    pub fn counters(&self) -> &Counters {
        &self.context.output.counters
    }
}
