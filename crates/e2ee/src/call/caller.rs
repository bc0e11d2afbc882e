//! The caller's handshakes.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{Instant, Invite, InviteId, PublicIdentity, Route, Signature};
use zeroize::Zeroizing;

use super::session::{Context, Session};
use super::signal::{CallEnd, CallSignal, HelloId, REFUSAL_CONTEXT, compute_hello_id, encode_prologue, encode_refusal};
use crate::output::SignalError;

const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// The retry interval once `MAX_HELLO_COUNT` handshakes are unanswered.
const LATER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_HELLO_COUNT: usize = 8;
/// After this much silence, plus the handshake's round trip, the listener may have restarted.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Caller {
    invite: InviteId,
    listener: PublicIdentity,
    psk: Zeroizing<[u8; 32]>,
    /// Unanswered handshakes with their send times. Each retry is a new handshake, which keeps the anchor tight.
    hellos: VecDeque<(HelloId, Handshake, Instant)>,
    next_hello: Instant,
    round_trip: Duration,
}

impl Caller {
    pub fn new(invite: &Invite) -> Self {
        Self {
            invite: invite.pass.get_unverified().invite,
            listener: invite.pass.credential.get_unverified().identity,
            psk: invite.psk.clone(),
            hellos: VecDeque::new(),
            next_hello: Instant::ZERO,
            round_trip: Duration::ZERO,
        }
    }

    /// Returns when to start the next handshake, given the current `session`.
    pub fn get_deadline(&self, session: Option<&Session>) -> Instant {
        let silence_deadline = session.map(|session| session.last_heard + SILENCE_TIMEOUT + self.round_trip);
        self.next_hello.max(silence_deadline.unwrap_or_default())
    }

    /// Makes the next handshake due as soon as the session is silent.
    pub fn reset_retry(&mut self) {
        self.next_hello = Instant::ZERO;
    }

    /// Abandons the pending handshakes, because the current session works.
    pub fn cancel_hellos(&mut self) {
        self.hellos.clear();
    }

    pub fn send_hello(&mut self, now: Instant, context: &mut Context) {
        let is_full = self.hellos.len() == MAX_HELLO_COUNT;
        self.next_hello = now + if is_full { LATER_RETRY_INTERVAL } else { FIRST_RETRY_INTERVAL };
        let pattern = Pattern::NkInitiator { responder: &self.listener.exchange, psk: Some(&self.psk) };
        let mut handshake = Handshake::new(pattern, &encode_prologue(&self.invite), &mut context.entropy);
        let Ok(message) = handshake.write_message(&[]) else {
            return context.output.counters.increment("invite_exchange_key_invalid");
        };
        if is_full {
            self.hellos.pop_front();
        }
        self.hellos.push_back((compute_hello_id(&self.invite, &message), handshake, now));
        context.output.push_signal(Route::default(), &CallSignal::Hello { invite: self.invite, handshake: &message });
    }

    /// Returns the session that the listener's `message` completes.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        hello_id: &HelloId,
        message: &[u8],
        context: &Context,
    ) -> Result<Session, SignalError> {
        let (_, handshake, sent_at) =
            self.hellos.iter_mut().find(|(id, ..)| id == hello_id).ok_or(SignalError::Duplicate)?;
        handshake.read_message(message).map_err(|_| SignalError::Unauthentic)?;
        let session = Session::new(now, *sent_at, true, (self.invite, Route::default()), &handshake.split(), context);
        self.round_trip = (now - *sent_at).min(SILENCE_TIMEOUT);
        self.cancel_hellos();
        Ok(session)
    }

    /// Checks that the listener refused a pending handshake for `reason`.
    pub fn verify_refusal(
        &self,
        hello_id: &HelloId,
        reason: CallEnd,
        signature: &Signature,
    ) -> Result<(), SignalError> {
        let is_authentic = self.hellos.iter().any(|(id, ..)| id == hello_id)
            && self.listener.signing.verify(REFUSAL_CONTEXT, &[&encode_refusal(hello_id, reason)], signature);
        is_authentic.then_some(()).ok_or(SignalError::Unauthentic)
    }
}
