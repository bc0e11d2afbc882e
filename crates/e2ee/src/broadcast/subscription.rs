//! A viewer's state for one incarnation: its handshakes, its session and its waiting frames.

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::clock_proof::ClockProof;
use blindrelay_proto::identity::UnverifiedSignature;
use blindrelay_proto::key_update::KeySlice;
use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Counters, Delegated, Instant, KeyCursor, Now, Route, StreamHeader, codec};
use blindrelay_sframe::BaseKey;
use bytes::Bytes;

use super::backlog::{Backlog, Progress, release_frames};
use super::clock_requests::{ClockQuery, ClockRequests};
use super::compact_ticket::CompactTicket;
use super::context::{Context, ReceiverEvent};
use super::hello_schedule::{CONSTANT_RETRY_COUNT, HelloSchedule, Retry};
use super::limits::FRESHNESS_WINDOW;
use super::path::{KeyPath, SliceError};
use super::signal::{
    EarlierRun, Grant, JoinRequest, PublisherMessage, PublisherSignal, Refusal, Verdict, ViewerMessage, ViewerSignal,
    derive_leaf_key, encode_prologue,
};
use crate::anchor::Anchor;
use crate::audit::{Auditor, Scope};
use crate::channel::SignalChannel;
use crate::epoch::Epoch;
use crate::frame::BundleError;
use crate::gap_counter::GapCounter;
use crate::opener::FrameOpener;
use crate::output::SignalError;

/// A viewer challenges the publisher when the bound on a frame's age exceeds a value in this range, about every 30 s.
/// It is drawn at random, so that the challenges of a crowd do not coincide.
const CHALLENGE_AGE_RANGE_MS: Range<u64> = 4000..6500;
/// A viewer challenges at least this often at any clock rates, because a publisher takes a long silence for an exit.
const MAX_CHALLENGE_INTERVAL: Duration = Duration::from_secs(50);
/// How long frames wait for a tighter anchor. It covers the round trip to the publisher, and delays fresher frames.
const ANCHOR_TIMEOUT: Duration = Duration::from_millis(800);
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

struct PendingHello {
    handshake: Handshake,
    signal: Bytes,
    first_sent_at: Instant,
}

/// What exists once the publisher has admitted the viewer. A new handshake replaces `channel` and `path`.
struct Membership {
    channel: SignalChannel,
    path: KeyPath,
    opener: FrameOpener,
    /// Challenges carry the milliseconds since this instant as their nonce.
    admitted_at: Instant,
    /// The counters of `channel` follow the time since this instant.
    hello_sent_at: Instant,
    /// When the newest challenge or clock request was sent.
    challenged_at: Instant,
    /// Until when frames wait for the answer to a challenge, because the anchor is too loose for one of them.
    anchor_deadline: Option<Instant>,
    /// How long the hello waited for its reply, or zero once a challenge has been answered.
    hello_delay: Duration,
    /// Whether `MAX_CHALLENGE_COUNT` challenges in a row have had no answer.
    lacks_answer: bool,
    /// Whether the publisher needs a challenge, to confirm the session or as the answer to a probe.
    owes_challenge: bool,
}

impl Membership {
    /// Returns the opener and the first generation that it lacks, if frames may be opened.
    fn get_keys(&mut self) -> Option<(&mut FrameOpener, u64)> {
        self.anchor_deadline.is_none().then_some((&mut self.opener, self.path.cursor.next_generation))
    }
}

pub struct Subscription {
    pub header: StreamHeader,
    /// `header` with the credential whose revocation ends this subscription.
    pub signed_header: Delegated<StreamHeader>,
    auditor: Auditor,
    hellos: Vec<PendingHello>,
    /// Exists while a handshake is unfinished.
    hello_schedule: Option<HelloSchedule>,
    challenge_retry: Option<Retry>,
    clock_requests: ClockRequests,
    /// Whether an authentic bundle has arrived since the last challenge was sent.
    has_new_bundle: bool,
    membership: Option<Membership>,
    was_confirmed: bool,
    /// The gap counter until the admission moves it to the opener.
    initial_gaps: GapCounter,
    /// Whether the publisher has signed the end of the broadcast.
    has_ended: bool,
    /// Whether the frames before that end were reported as missing, so that none may follow from a slower relay.
    has_final_gap: bool,
    slice_deadline: Option<Instant>,
    backlog: Backlog,
}

impl Subscription {
    /// `signed_header` must have been verified. `is_successor` states that the viewer followed an earlier incarnation,
    /// so that frames before its first one count as missing.
    pub fn new(signed_header: Delegated<StreamHeader>, is_successor: bool, context: &Context) -> Self {
        let header = signed_header.get_unverified().clone();
        let scope = Scope { stream: header.channel, incarnation: header.incarnation.number };
        Self {
            header,
            signed_header,
            auditor: Auditor { scope, key_log: context.key_log.clone() },
            hellos: Vec::new(),
            hello_schedule: Some(HelloSchedule::default()),
            challenge_retry: None,
            clock_requests: ClockRequests::default(),
            has_new_bundle: false,
            membership: None,
            was_confirmed: false,
            initial_gaps: if is_successor { GapCounter::from_start() } else { GapCounter::default() },
            has_ended: false,
            has_final_gap: false,
            slice_deadline: None,
            backlog: Backlog::default(),
        }
    }

    /// Erases the keys, and counts the frames that still wait for one.
    pub fn discard(mut self: Box<Self>, counters: &mut Counters) {
        std::mem::take(&mut self.backlog).discard(counters);
    }

    pub fn get_cursor(&self) -> Option<KeyCursor> {
        self.membership.as_ref().map(|membership| membership.path.cursor)
    }

    pub fn get_gap_counter(&mut self) -> &mut GapCounter {
        self.membership.as_mut().map_or(&mut self.initial_gaps, |membership| &mut membership.opener.gaps)
    }

    /// Reports the frames that an ended broadcast lacks, once none waits for a key.
    fn report_final_gap(&mut self, context: &mut Context) {
        if self.has_ended
            && self.backlog.get_first_arrival().is_none()
            && let Some(gap) = self.get_gap_counter().take_final_gap()
        {
            self.has_final_gap = true;
            context.output.push_event(ReceiverEvent::Gap(gap));
        }
    }

    pub fn has_accepted_frame(&self) -> bool {
        self.membership.as_ref().is_some_and(|membership| membership.opener.has_accepted_frame())
    }

    /// Returns whether the publisher reports a queue in which this viewer's hello may still be waiting.
    pub fn is_waiting_in_queue(&self, now: Instant) -> bool {
        self.hello_schedule.as_ref().is_some_and(|schedule| schedule.is_waiting_in_queue(now))
    }

    pub fn lacks_answer(&self) -> bool {
        self.membership.as_ref().is_some_and(|membership| membership.lacks_answer)
    }

    /// Processes `signal`, and returns the publisher's refusal if it is a final one.
    pub fn handle_signal(
        &mut self,
        now: Now,
        signal: PublisherSignal<'_>,
        context: &mut Context,
    ) -> Result<Option<Refusal>, SignalError> {
        let refusal = match signal {
            PublisherSignal::Reply { handshake, sealed } => {
                self.handle_reply(now.instant, handshake, sealed, context)?
            }
            PublisherSignal::Session(sealed) => self.handle_session_signal(now.instant, sealed, context)?,
        };
        let expiry = context.ticket.get_unverified().expiry.min(context.ticket.credential.get_unverified().expiry);
        if refusal == Some(Refusal::Expired) && now.wall < expiry {
            // One of the two wall clocks is wrong, and it may be corrected.
            context.output.counters.increment("expiry_disputed");
            self.hellos.clear();
            self.hello_schedule = Some(HelloSchedule::after_refusal(now.instant));
            self.challenge_retry = None;
            return Ok(None);
        }
        Ok(refusal)
    }

    fn handle_session_signal(
        &mut self,
        now: Instant,
        sealed: &[u8],
        context: &mut Context,
    ) -> Result<Option<Refusal>, SignalError> {
        let membership = self.membership.as_mut().ok_or(SignalError::Unauthentic)?;
        match membership.channel.open(sealed)? {
            PublisherMessage::Response { nonce, timestamp_ms } => {
                let sent_at = membership.admitted_at + Duration::from_millis(nonce);
                membership.owes_challenge = false;
                self.was_confirmed = true;
                self.record_answer(now, sent_at, timestamp_ms, context);
            }
            PublisherMessage::Probe => {
                membership.owes_challenge = true;
                self.challenge_retry = Some(Retry::default());
            }
            PublisherMessage::Ping { nonce } => self.send_message(now, &ViewerMessage::Pong { nonce }, context),
            PublisherMessage::Evicted(refusal) => return Ok(Some(refusal)),
        }
        Ok(None)
    }

    pub fn handle_clock_proof(
        &mut self,
        now: Instant,
        proof: &ClockProof,
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let sent_at = self.clock_requests.accept_proof(proof, &self.header).ok_or(SignalError::Unauthentic)?;
        self.record_answer(now, sent_at, proof.timestamp_ms, context);
        Ok(())
    }

    /// Records that the publisher's clock read `timestamp_ms` no earlier than `sent_at`.
    fn record_answer(&mut self, now: Instant, sent_at: Instant, timestamp_ms: u64, context: &mut Context) {
        let Some(membership) = &mut self.membership else { return };
        membership.opener.record_answer(now, sent_at, timestamp_ms);
        membership.anchor_deadline = None;
        membership.hello_delay = Duration::ZERO;
        membership.lacks_answer = false;
        // The answer to a request from before a suspension does not bound the timestamp of its end.
        if !membership.opener.awaits_answer() {
            self.clock_requests.stop_requests();
            self.challenge_retry.take_if(|_| !membership.owes_challenge);
            if let Some(retry) = &mut self.challenge_retry {
                retry.extend_interval(QUEUED_CHALLENGE_TIMEOUT);
            }
        }
        self.release_backlog(now, context);
    }

    fn release_backlog(&mut self, now: Instant, context: &mut Context) {
        if let Some(keys) = self.membership.as_mut().and_then(Membership::get_keys) {
            self.backlog.release(now, keys, &mut context.output);
        }
        self.report_final_gap(context);
    }

    fn handle_reply(
        &mut self,
        now: Instant,
        message: &[u8],
        sealed: &[u8],
        context: &mut Context,
    ) -> Result<Option<Refusal>, SignalError> {
        let index = self.hellos.iter_mut().rposition(|hello| hello.handshake.read_message(message).is_ok());
        let mut hello = self.hellos.remove(index.ok_or(SignalError::Unauthentic)?);
        let secrets = hello.handshake.split();
        let mut channel = SignalChannel::new(&secrets);
        channel.log_keys(&self.auditor);
        let Grant { cursor, timestamp_ms, first_timestamp_ms, epochs } = match channel.open::<Verdict>(sealed)? {
            Ok(grant) => grant,
            Err(refusal) => return Ok(Some(refusal)),
        };
        let incarnation = self.header.incarnation;
        let mut opener = self.membership.take().map(|membership| membership.opener).unwrap_or_else(|| {
            let Range { start, end } = CHALLENGE_AGE_RANGE_MS;
            let challenge_age = Duration::from_millis(start + context.entropy.generate_u64() % (end - start));
            let anchor = Anchor::new(now, FRESHNESS_WINDOW, challenge_age, hello.first_sent_at, timestamp_ms);
            let position = context.initial_position.filter(|position| position.incarnation == incarnation);
            let last_counter = position.map(|position| position.counter);
            let mut opener = FrameOpener::new(self.auditor.clone(), anchor, incarnation, last_counter);
            opener.first_timestamp_ms = first_timestamp_ms;
            if let Some(resumed_at) = context.resumed_at {
                opener.record_suspension(resumed_at);
            }
            opener.gaps = std::mem::take(&mut self.initial_gaps);
            let gap_origin = context.gap_origin.take_if(|position| position.incarnation == incarnation);
            if gap_origin.is_some() || last_counter.is_some() || first_timestamp_ms > 0 {
                opener.gaps.record_earlier_run(gap_origin.and_then(|position| position.frame_counts));
            }
            opener
        });
        opener.record_answer(now, hello.first_sent_at, timestamp_ms);
        for (key_id, base_key) in epochs {
            opener.insert_epoch(Epoch { key_id, base_key: BaseKey::new(&base_key) });
        }
        context.output.push_event(ReceiverEvent::Admitted);
        let path = KeyPath::new(cursor, derive_leaf_key(&secrets.sending), incarnation.signing_key, &self.auditor);
        let hello_sent_at = hello.first_sent_at;
        let hello_delay = now - hello_sent_at;
        let anchor_deadline = (self.backlog.find_newest_keyframe())
            .filter(|bundle| opener.has_doubtful_frame(now, bundle, hello_delay))
            .map(|_| now + ANCHOR_TIMEOUT);
        self.hello_schedule = None;
        self.membership = Some(Membership {
            channel,
            path,
            opener,
            admitted_at: now,
            challenged_at: now,
            hello_sent_at,
            anchor_deadline,
            hello_delay,
            lacks_answer: false,
            owes_challenge: true,
        });
        self.hellos = Vec::new();
        self.slice_deadline = None;
        self.challenge_retry = Some(Retry::default());
        self.release_backlog(now, context);
        Ok(None)
    }

    pub fn handle_slice(
        &mut self,
        now: Instant,
        slice: &KeySlice<'_>,
        context: &mut Context,
    ) -> Result<(), SliceError> {
        let Some(Membership { path, opener, .. }) = &mut self.membership else { return Ok(()) };
        let previous_cursor = path.cursor;
        let result = path.handle_slice(slice, context.signature_cache.as_deref(), opener);
        let has_gap = path.has_gap();
        if path.cursor != previous_cursor {
            self.slice_deadline = None;
            self.release_backlog(now, context);
        }
        if result.is_err() || has_gap {
            self.slice_deadline.get_or_insert(now + SLICE_TIMEOUT);
        }
        result
    }

    /// Returns whether this incarnation signed `bundle`, whose encoding is `bytes`.
    pub fn verify_bundle(&self, bundle: &Bundle<'_>, bytes: &[u8], context: &Context) -> bool {
        let (stream, key) = (self.header.channel, self.header.incarnation.signing_key);
        let Some(signature) = bundle.signature else { return false };
        let verify_once = |kind, bytes: &[u8], verify: &dyn Fn() -> bool| {
            let cache = context.signature_cache.as_deref();
            cache.map_or_else(verify, |cache| cache.verify((kind, stream, key), signature, bytes, verify))
        };
        // Relays merge the bundles before a signature differently for each viewer, but all have the same digest.
        let verify_digest =
            |signed: UnverifiedSignature| verify_once("digest", &signed.digest, &|| signed.verify(&key));
        verify_once("bundle", bytes, &|| bundle.prepare_verification(&stream).is_some_and(verify_digest))
    }

    /// Releases the frames of the authentic `bundle`, or keeps it until their keys arrive.
    pub fn accept_bundle(
        &mut self,
        now: Instant,
        bundle: &Bundle<'_>,
        bytes: &Bytes,
        context: &mut Context,
    ) -> Result<(), BundleError> {
        if self.has_final_gap && !bundle.frames.is_empty() {
            return Err(BundleError::Stale);
        }
        self.clock_requests.record_bundle();
        self.get_gap_counter().record_bundle(now, bundle, context.is_video_declined);
        // The end of a broadcast is true at any age.
        if let (Some(heartbeat), Some(membership)) = (bundle.heartbeat, &mut self.membership)
            && !heartbeat.has_ended
            && !membership.opener.anchor.check_freshness(now, heartbeat.timestamp_ms)
        {
            // A challenge is answered sooner than requests that the publisher ignores.
            if !self.clock_requests.has_proof() && membership.opener.anchor.try_challenge(now) {
                self.challenge_retry.get_or_insert_default();
            }
            return Err(BundleError::Stale);
        }
        self.has_new_bundle = true;
        if let (Some(heartbeat), Some(schedule)) = (bundle.heartbeat, &mut self.hello_schedule) {
            schedule.handle_admission_delay(now, Duration::from_millis(heartbeat.admission_delay_ms.into()));
        }
        // Of the frames from before its start, a joiner needs only a keyframe.
        if let Some(membership) = &mut self.membership
            && (membership.opener.has_accepted_frame() || bundle.has_keyframe())
            && membership.opener.has_doubtful_frame(now, bundle, membership.hello_delay)
            && (self.challenge_retry.is_some()
                || self.clock_requests.get_deadline().is_some()
                || membership.opener.anchor.try_challenge(now))
        {
            membership.anchor_deadline.get_or_insert(now + ANCHOR_TIMEOUT);
            if self.clock_requests.has_proof() {
                self.clock_requests.start_requests();
            } else {
                self.challenge_retry.get_or_insert_default();
            }
        }
        let keys = self.membership.as_mut().and_then(Membership::get_keys);
        match keys {
            Some(keys) if self.backlog.get_first_arrival().is_none() => {
                match release_frames(now, bundle, 0, keys, &mut context.output) {
                    Progress::Finished { is_stale: true } if !bundle.is_final() => return Err(BundleError::Stale),
                    Progress::Finished { .. } => {}
                    Progress::Blocked { frame_index } => self.backlog.insert(now, bundle, bytes.clone(), frame_index),
                }
            }
            keys => {
                self.backlog.insert(now, bundle, bytes.clone(), 0);
                if let Some(keys) = keys {
                    self.backlog.release(now, keys, &mut context.output);
                }
            }
        }
        self.backlog.enforce_limits(now, &mut context.output.counters);
        self.has_ended |= bundle.is_final();
        self.report_final_gap(context);
        // A relay that withholds the answer must not seem to make progress.
        if self.get_anchor_deadline().is_some() { Err(BundleError::Stale) } else { Ok(()) }
    }

    fn get_anchor_deadline(&self) -> Option<Instant> {
        self.membership.as_ref()?.anchor_deadline
    }

    /// Makes the pending request due, or else a challenge, which gives the publisher the new return route.
    /// A publisher that sends proofs has no room for the challenges of a failed relay's audience.
    pub fn handle_path_change(&mut self) {
        match &mut self.hello_schedule {
            Some(schedule) => *schedule = HelloSchedule::default(),
            None if self.clock_requests.has_proof() && self.challenge_retry.is_none() => {}
            None => self.challenge_retry = Some(Retry::default()),
        }
    }

    pub fn record_suspension(&mut self, resumed_at: Instant) {
        if let Some(membership) = &mut self.membership {
            membership.opener.record_suspension(resumed_at);
            self.challenge_retry = Some(Retry::default());
        }
    }

    pub fn send_message(&mut self, now: Instant, message: &ViewerMessage, context: &mut Context) {
        if let Some(membership) = &mut self.membership {
            let elapsed_ms = (now - membership.hello_sent_at).as_millis() as u64;
            let sealed = membership.channel.seal(elapsed_ms, message, &self.auditor);
            let signal = ViewerSignal::Session { leaf: membership.path.cursor.leaf, sealed: &sealed };
            context.output.push_signal(Route::default(), &signal);
        }
    }

    fn send_hello(&mut self, now: Instant, context: &mut Context) {
        if self.hellos.last().is_none_or(|hello| now - hello.first_sent_at >= HELLO_LIFETIME) {
            let pattern = Pattern::IkInitiator { identity: &context.identity, responder: &self.header.exchange_key };
            let issuer = Box::new(context.ticket.credential.clone());
            let mut handshake = Handshake::new(pattern, &encode_prologue(&self.header, &issuer), &mut context.entropy);
            context.attempt = context.attempt.saturating_add(1);
            let request = JoinRequest {
                attempt: context.attempt,
                ticket: CompactTicket::new(&context.ticket.record),
                device: context.device,
                is_resuming: self.was_confirmed,
                earlier_run: if self.membership.is_some() { EarlierRun::Absent } else { context.get_earlier_run(now) },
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
            self.hellos.push(PendingHello { handshake, signal: codec::encode(&signal).into(), first_sent_at: now });
        }
        if let Some(hello) = self.hellos.last() {
            context.output.push_encoded_signal(Route::default(), hello.signal.clone());
        }
    }

    /// Returns when missing keys or an unanswered challenge call for a new handshake.
    fn get_rejoin_deadline(&self) -> Option<Instant> {
        let membership = self.membership.as_ref().filter(|_| self.hello_schedule.is_none())?;
        let first_arrival = self.backlog.get_first_arrival().filter(|_| membership.anchor_deadline.is_none());
        find_earliest([
            self.slice_deadline,
            first_arrival.map(|arrival| arrival.max(membership.admitted_at) + KEY_TIMEOUT),
            self.challenge_retry.filter(|retry| retry.send_count >= MAX_CHALLENGE_COUNT).map(|retry| retry.deadline),
        ])
    }

    pub fn advance(&mut self, now: Instant, context: &mut Context) {
        if let Some(membership) = &mut self.membership
            && membership.anchor_deadline.take_if(|deadline| *deadline <= now).is_some()
        {
            self.release_backlog(now, context);
        }
        self.backlog.enforce_limits(now, &mut context.output.counters);
        self.report_final_gap(context);
        if self.get_rejoin_deadline().is_some_and(|deadline| deadline <= now) {
            context.output.counters.increment("handshake_repeated");
            self.hello_schedule = Some(HelloSchedule::default());
            let retry = self.challenge_retry.take();
            let is_unanswered = retry.is_some_and(|retry| retry.send_count >= MAX_CHALLENGE_COUNT);
            if let Some(membership) = &mut self.membership {
                membership.lacks_answer = is_unanswered;
                // The hello may wait in the publisher's queue, while the session still answers.
                self.challenge_retry = retry.filter(|_| membership.opener.awaits_answer());
            }
        }
        if self.hello_schedule.as_mut().is_some_and(|schedule| schedule.poll_send(now)) {
            self.send_hello(now, context);
        }
        let Some(membership) = &mut self.membership else { return };
        if membership.opener.anchor.poll_challenge(now) || now >= membership.challenged_at + MAX_CHALLENGE_INTERVAL {
            self.clock_requests.start_requests();
        }
        let query = self.clock_requests.poll_query(now);
        if matches!(query, Some(ClockQuery::Challenge)) {
            self.challenge_retry.get_or_insert_default();
        }
        // A challenge may lack its answer because challenges fill the publisher's link.
        let repeats_challenge = self.challenge_retry.is_some_and(|retry| retry.send_count > 0 && retry.deadline <= now);
        if matches!(query, Some(ClockQuery::Request)) || repeats_challenge {
            membership.challenged_at = now;
            context.clock_request = Some(self.clock_requests.create_nonce(now, &mut context.entropy));
        }
        if let Some(retry) = &mut self.challenge_retry
            && retry.poll_send(now)
        {
            // While the stream is interrupted, a missing answer says nothing about the session.
            if !std::mem::take(&mut self.has_new_bundle) {
                retry.send_count = retry.send_count.min(CONSTANT_RETRY_COUNT);
            }
            membership.challenged_at = now;
            let nonce = (now - membership.admitted_at).as_millis() as u64;
            self.send_message(now, &ViewerMessage::Challenge { nonce }, context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let hello_deadline = self.hello_schedule.as_ref().map(HelloSchedule::get_deadline);
        let challenge_deadline = self.challenge_retry.map(|retry| retry.deadline);
        let next_challenge = self.membership.as_ref().and_then(|member| member.opener.anchor.get_challenge_deadline());
        find_earliest([
            hello_deadline,
            challenge_deadline,
            next_challenge,
            self.get_anchor_deadline(),
            self.get_rejoin_deadline(),
        ])
    }
}
