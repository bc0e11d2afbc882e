//! A viewer's handshakes and session with one incarnation of a distributor, embedded or external.

use std::time::Duration;

use blindrelay_proto::key_update::KeySlice;
use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, DistributorId, Instant, KeyCursor, Now, StreamHeader, codec};
use bytes::Bytes;

use super::compact_ticket::CompactTicket;
use super::context::{Context, ReceiverEvent};
use super::hello_schedule::{CONSTANT_RETRY_COUNT, HelloSchedule, Retry};
use super::path::{KeyPath, SliceError, UnwrappedSecret};
use super::signal::{
    EarlierRun, Grant, JoinRequest, PublisherMessage, PublisherSignal, Refusal, Verdict, ViewerMessage, ViewerSignal,
    derive_leaf_key, encode_prologue,
};
use crate::audit::Auditor;
use crate::channel::SignalChannel;
use crate::output::SignalError;

/// After this long a hello anchors frame ages too loosely, so a retry replaces it.
const HELLO_LIFETIME: Duration = Duration::from_secs(5);
/// The most hellos whose replies are awaited.
const MAX_HELLO_COUNT: usize = 3;
/// The same once the publisher has reported a queue. Behind a narrow uplink, a reply can take most of a minute.
const MAX_QUEUED_HELLO_COUNT: usize = 8;
/// After this many unanswered challenges, while bundles arrive, the session is presumed lost.
const MAX_CHALLENGE_COUNT: u32 = 6;
/// A proof shows that the path works, so an unanswered challenge is probably queued. Its retry waits this long.
const QUEUED_CHALLENGE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the correct slice may take after a rejected or premature one, before a new handshake.
const SLICE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a frame may wait for its slice before a new handshake.
const KEY_TIMEOUT: Duration = Duration::from_millis(1200);

/// What an authentic signal means for the owner of a [`Session`].
pub enum SessionEvent {
    /// The reply to the hello that was first sent at `sent_at` and stated `earlier_run`.
    Granted { grant: Grant, sent_at: Instant, earlier_run: EarlierRun },
    /// The distributor's clock read `timestamp_ms` no earlier than `sent_at`.
    Answered { sent_at: Instant, timestamp_ms: u64 },
    /// A final refusal or eviction.
    Refused(Refusal),
}

struct PendingHello {
    handshake: Handshake,
    signal: Bytes,
    first_sent_at: Instant,
    earlier_run: EarlierRun,
}

/// What exists once the distributor has admitted the viewer. A new handshake replaces it.
struct Membership {
    channel: SignalChannel,
    path: KeyPath,
    /// Challenges carry the milliseconds since this instant as their nonce.
    admitted_at: Instant,
    /// The counters of `channel` follow the time since this instant.
    hello_sent_at: Instant,
    /// Whether `MAX_CHALLENGE_COUNT` challenges in a row have had no answer.
    lacks_answer: bool,
    /// Whether the distributor needs a challenge, to confirm the session or as the answer to a probe.
    owes_challenge: bool,
}

pub struct Session {
    header: StreamHeader,
    /// `None` for the embedded distributor.
    distributor: Option<DistributorId>,
    auditor: Auditor,
    hellos: Vec<PendingHello>,
    /// Exists while a handshake is unfinished.
    hello_schedule: Option<HelloSchedule>,
    challenge_retry: Option<Retry>,
    /// Whether an authentic bundle has arrived since the last challenge was sent.
    has_new_bundle: bool,
    membership: Option<Membership>,
    was_confirmed: bool,
    slice_deadline: Option<Instant>,
}

impl Session {
    /// Returns a session whose first hello is due at `hello_time`. `header` must have been verified.
    pub fn new(
        header: StreamHeader,
        distributor: Option<DistributorId>,
        hello_time: Instant,
        context: &Context,
    ) -> Self {
        Self {
            auditor: context.create_auditor(&header),
            header,
            distributor,
            hellos: Vec::new(),
            hello_schedule: Some(HelloSchedule::starting_at(hello_time)),
            challenge_retry: None,
            has_new_bundle: false,
            membership: None,
            was_confirmed: false,
            slice_deadline: None,
        }
    }

    pub fn get_cursor(&self) -> Option<KeyCursor> {
        self.membership.as_ref().map(|membership| membership.path.cursor)
    }

    /// Returns whether the distributor reports a queue in which this viewer's hello may still be waiting.
    pub fn is_waiting_in_queue(&self, now: Instant) -> bool {
        self.hello_schedule.as_ref().is_some_and(|schedule| schedule.is_waiting_in_queue(now))
    }

    pub fn lacks_answer(&self) -> bool {
        self.membership.as_ref().is_some_and(|membership| membership.lacks_answer)
    }

    pub fn is_challenging(&self) -> bool {
        self.challenge_retry.is_some()
    }

    /// Returns whether the retry of an unanswered challenge is due.
    pub fn repeats_challenge(&self, now: Instant) -> bool {
        self.challenge_retry.is_some_and(|retry| retry.send_count > 0 && retry.deadline <= now)
    }

    /// Makes a challenge due, unless one is being repeated.
    pub fn request_challenge(&mut self) {
        self.challenge_retry.get_or_insert_default();
    }

    /// Makes a challenge due at once.
    pub fn restart_challenge(&mut self) {
        self.challenge_retry = Some(Retry::default());
    }

    /// Makes the hello of an unfinished handshake due at once. Returns whether there is one.
    pub fn restart_hello(&mut self) -> bool {
        self.hello_schedule.as_mut().map(std::mem::take).is_some()
    }

    pub fn handle_signal(
        &mut self,
        now: Now,
        signal: PublisherSignal<'_>,
        context: &mut Context,
    ) -> Result<Option<SessionEvent>, SignalError> {
        let event = match signal {
            PublisherSignal::Reply { handshake, sealed } => Some(self.handle_reply(now.instant, handshake, sealed)?),
            PublisherSignal::Session(sealed) => self.handle_session_signal(now.instant, sealed, context)?,
        };
        let expiry = context.ticket.get_unverified().expiry.min(context.ticket.credential.get_unverified().expiry);
        if matches!(event, Some(SessionEvent::Refused(Refusal::Expired))) && now.wall < expiry {
            // One of the two wall clocks is wrong, and it may be corrected.
            context.output.counters.increment("expiry_disputed");
            self.hellos.clear();
            self.hello_schedule = Some(HelloSchedule::after_refusal(now.instant));
            self.challenge_retry = None;
            return Ok(None);
        }
        Ok(event)
    }

    fn handle_session_signal(
        &mut self,
        now: Instant,
        sealed: &[u8],
        context: &mut Context,
    ) -> Result<Option<SessionEvent>, SignalError> {
        let membership = self.membership.as_mut().ok_or(SignalError::Unauthentic)?;
        match membership.channel.open(sealed)? {
            PublisherMessage::Response { nonce, timestamp_ms } => {
                let sent_at = membership.admitted_at + Duration::from_millis(nonce);
                membership.owes_challenge = false;
                self.was_confirmed = true;
                return Ok(Some(SessionEvent::Answered { sent_at, timestamp_ms }));
            }
            PublisherMessage::Probe => {
                membership.owes_challenge = true;
                self.restart_challenge();
            }
            PublisherMessage::Ping { nonce } => self.send_message(now, &ViewerMessage::Pong { nonce }, context),
            PublisherMessage::QuestionState { nonce, state } => {
                context.output.push_event(ReceiverEvent::Question(nonce, state))
            }
            PublisherMessage::Evicted(refusal) => return Ok(Some(SessionEvent::Refused(refusal))),
        }
        Ok(None)
    }

    /// Records a response or a clock proof. Unless the viewer `needs_later_answer`, it ends or slows the challenges.
    pub fn record_answer(&mut self, needs_later_answer: bool) {
        let Some(membership) = &mut self.membership else { return };
        membership.lacks_answer = false;
        if !needs_later_answer {
            self.challenge_retry.take_if(|_| !membership.owes_challenge);
            if let Some(retry) = &mut self.challenge_retry {
                retry.extend_interval(QUEUED_CHALLENGE_TIMEOUT);
            }
        }
    }

    fn handle_reply(&mut self, now: Instant, message: &[u8], sealed: &[u8]) -> Result<SessionEvent, SignalError> {
        let index = self.hellos.iter_mut().rposition(|hello| hello.handshake.read_message(message).is_ok());
        let PendingHello { mut handshake, first_sent_at: sent_at, earlier_run, .. } =
            self.hellos.remove(index.ok_or(SignalError::Unauthentic)?);
        let secrets = handshake.split();
        let mut channel = SignalChannel::new(&secrets);
        channel.log_keys(&self.auditor);
        let grant = match channel.open::<Verdict>(sealed)? {
            Ok(grant) => grant,
            Err(refusal) => return Ok(SessionEvent::Refused(refusal)),
        };
        let signing_key = self.header.incarnation.signing_key;
        self.membership = Some(Membership {
            channel,
            path: KeyPath::new(grant.cursor, derive_leaf_key(&secrets.sending), signing_key, &self.auditor),
            admitted_at: now,
            hello_sent_at: sent_at,
            lacks_answer: false,
            owes_challenge: true,
        });
        self.hello_schedule = None;
        self.hellos = Vec::new();
        self.slice_deadline = None;
        self.restart_challenge();
        Ok(SessionEvent::Granted { grant, sent_at, earlier_run })
    }

    /// Applies `slice`, and passes the secrets that it and any kept slices unwrap to `use_secret`.
    pub fn handle_slice(
        &mut self,
        now: Instant,
        slice: &KeySlice<'_>,
        context: &Context,
        use_secret: impl FnMut(UnwrappedSecret),
    ) -> Result<(), SliceError> {
        let Some(Membership { path, .. }) = &mut self.membership else { return Ok(()) };
        let previous_cursor = path.cursor;
        let result = path.handle_slice(slice, context.signature_cache.as_deref(), &self.auditor, use_secret);
        if path.cursor != previous_cursor {
            self.slice_deadline = None;
            // A viewer gets no bundles of a key stream.
            self.has_new_bundle |= self.distributor.is_some();
        }
        if result.is_err() || path.has_gap() {
            self.slice_deadline.get_or_insert(now + SLICE_TIMEOUT);
        }
        result
    }

    /// Records an authentic `bundle` of the distributor's stream.
    pub fn record_bundle(&mut self, now: Instant, bundle: &Bundle<'_>) {
        self.has_new_bundle = true;
        if let (Some(heartbeat), Some(schedule)) = (bundle.heartbeat, &mut self.hello_schedule) {
            schedule.handle_admission_delay(now, Duration::from_millis(heartbeat.admission_delay_ms.into()));
        }
    }

    pub fn send_message(&mut self, now: Instant, message: &ViewerMessage, context: &mut Context) {
        if let Some(membership) = &mut self.membership {
            let elapsed_ms = (now - membership.hello_sent_at).as_millis() as u64;
            let sealed = membership.channel.seal(elapsed_ms, message, &self.auditor);
            let signal = ViewerSignal::Session { leaf: membership.path.cursor.leaf, sealed: &sealed };
            context.send_signal(self.distributor, codec::encode(&signal).into());
        }
    }

    /// Sends the hello that is due. `is_continuing` states that the viewer reads the publisher's incarnation already.
    pub fn send_due_hello(&mut self, now: Instant, is_continuing: bool, context: &mut Context) {
        if !self.hello_schedule.as_mut().is_some_and(|schedule| schedule.poll_send(now)) {
            return;
        }
        if self.hellos.last().is_none_or(|hello| now - hello.first_sent_at >= HELLO_LIFETIME) {
            let pattern = Pattern::IkInitiator { identity: &context.identity, responder: &self.header.exchange_key };
            let issuer = Box::new(context.ticket.credential.clone());
            let mut handshake = Handshake::new(pattern, &encode_prologue(&self.header, &issuer), &mut context.entropy);
            context.attempt = context.attempt.saturating_add(1);
            let earlier_run = if is_continuing { EarlierRun::Absent } else { context.get_earlier_run(now) };
            let request = JoinRequest {
                attempt: context.attempt,
                ticket: CompactTicket::new(&context.ticket.record),
                device: context.device,
                is_resuming: self.was_confirmed,
                earlier_run,
            };
            let Ok(message) = handshake.write_message(&codec::encode(&request)) else {
                return context.output.counters.increment("header_exchange_key_invalid");
            };
            let signal =
                ViewerSignal::Hello { incarnation: self.header.incarnation.number, issuer, handshake: &message };
            let was_queued = self.hello_schedule.as_ref().is_some_and(HelloSchedule::was_queue_reported);
            if self.hellos.len() >= if was_queued { MAX_QUEUED_HELLO_COUNT } else { MAX_HELLO_COUNT } {
                self.hellos.remove(0);
            }
            self.hellos.push(PendingHello {
                handshake,
                signal: codec::encode(&signal).into(),
                first_sent_at: now,
                earlier_run,
            });
        }
        if let Some(hello) = self.hellos.last() {
            context.send_signal(self.distributor, hello.signal.clone());
        }
    }

    /// Returns when missing keys or an unanswered challenge call for a new handshake. `key_wait_start` is since when a
    /// frame has waited for a slice of this session.
    fn get_rejoin_deadline(&self, key_wait_start: Option<Instant>) -> Option<Instant> {
        let membership = self.membership.as_ref().filter(|_| self.hello_schedule.is_none())?;
        find_earliest([
            self.slice_deadline,
            key_wait_start.map(|start| start.max(membership.admitted_at) + KEY_TIMEOUT),
            self.challenge_retry.filter(|retry| retry.send_count >= MAX_CHALLENGE_COUNT).map(|retry| retry.deadline),
        ])
    }

    /// Starts a new handshake if the session seems lost. While the viewer `awaits_answer`, it goes on challenging too.
    pub fn check_membership(
        &mut self,
        now: Instant,
        key_wait_start: Option<Instant>,
        awaits_answer: bool,
        context: &mut Context,
    ) {
        if self.get_rejoin_deadline(key_wait_start).is_some_and(|deadline| deadline <= now)
            && let Some(membership) = &mut self.membership
        {
            context.output.counters.increment("handshake_repeated");
            self.hello_schedule = Some(HelloSchedule::default());
            membership.lacks_answer = self.challenge_retry.is_some_and(|retry| retry.send_count >= MAX_CHALLENGE_COUNT);
            // The hello may wait in the distributor's queue, while the session still answers.
            self.challenge_retry.take_if(|_| !awaits_answer);
        }
    }

    /// Sends the challenge that is due, and returns whether there was one.
    pub fn send_due_challenge(&mut self, now: Instant, context: &mut Context) -> bool {
        let (Some(membership), Some(retry)) = (&self.membership, &mut self.challenge_retry) else { return false };
        if !retry.poll_send(now) {
            return false;
        }
        // While the stream is interrupted, a missing answer says nothing about the session.
        if !std::mem::take(&mut self.has_new_bundle) {
            retry.send_count = retry.send_count.min(CONSTANT_RETRY_COUNT);
        }
        let nonce = (now - membership.admitted_at).as_millis() as u64;
        self.send_message(now, &ViewerMessage::Challenge { nonce }, context);
        true
    }

    pub fn poll_timeout(&self, key_wait_start: Option<Instant>) -> Option<Instant> {
        find_earliest([
            self.hello_schedule.as_ref().map(HelloSchedule::get_deadline),
            self.challenge_retry.map(|retry| retry.deadline),
            self.get_rejoin_deadline(key_wait_start),
        ])
    }
}
