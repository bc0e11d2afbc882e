//! A viewer's state for one incarnation: its handshakes, its session and its waiting frames.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::key_update::KeySlice;
use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Delegated, Entropy, Identity, Instant, KeyCursor, Route, StreamHeader, Ticket, codec};
use blindrelay_sframe::BaseKey;
use bytes::Bytes;

use super::backlog::{Backlog, Progress, release_frames};
use super::path::{KeyPath, SliceError};
use super::receiver::ReceiverEvent;
use super::signal::{
    Application, Grant, PublisherMessage, PublisherSignal, Refusal, Verdict, ViewerMessage, ViewerSignal,
    derive_leaf_key, encode_prologue,
};
use super::signature_cache::SignatureCache;
use crate::anchor::Anchor;
use crate::audit::{Auditor, KeyLog, Scope};
use crate::channel::SignalChannel;
use crate::epoch::Epoch;
use crate::frame::{BundleError, Position};
use crate::opener::FrameOpener;
use crate::output::{Output, SignalError};

pub const FRESHNESS_WINDOW: Duration = Duration::from_secs(10);
/// Every hop repairs signals, so a retry matters only when the path has vanished or the publisher is overloaded.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(700);
/// A restarted publisher answers a large audience over seconds, and early retries would only lengthen its queue.
const SURGE_RETRY_INTERVAL: Duration = Duration::from_millis(1800);
const RETRY_INTERVAL_INCREMENT: Duration = Duration::from_millis(200);
/// The interval stays constant for this many retries, so that a joiner whose first three requests were lost in a
/// relay's failover still plays within 3 s.
const CONSTANT_RETRY_COUNT: u32 = 3;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// After this long a first message is replaced, because its first send would anchor frame ages too loosely.
const HELLO_LIFETIME: Duration = Duration::from_secs(5);
/// The most first messages whose replies are awaited.
const MAX_HELLO_COUNT: usize = 3;
/// After this many unanswered challenges the session is presumed lost.
const MAX_CHALLENGE_COUNT: u32 = 6;
/// How long the correct slice may take after a rejected or premature one, before a new handshake.
const SLICE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a frame may wait for its slice before a new handshake.
const KEY_TIMEOUT: Duration = Duration::from_millis(1200);

/// What a receiver's subscriptions share.
pub struct Context {
    pub ticket: Delegated<Ticket>,
    pub identity: Identity,
    pub device: u64,
    /// The `attempt` of the newest handshake.
    pub attempt: u64,
    pub initial_position: Option<Position>,
    pub entropy: Entropy,
    pub signature_cache: Option<SignatureCache>,
    pub key_log: Option<Arc<dyn KeyLog>>,
    pub output: Output<ReceiverEvent>,
}

impl Context {
    /// Erases the keys of `subscription`, and counts the frames that still wait for one.
    pub fn erase_subscription(&mut self, subscription: Option<Box<Subscription>>) {
        if let Some(mut subscription) = subscription {
            std::mem::take(&mut subscription.backlog).discard(&mut self.output.counters);
        }
    }
}

/// The retransmission timer of a request.
#[derive(Clone, Copy)]
struct Retry {
    deadline: Instant,
    send_count: u32,
}

impl Retry {
    const IMMEDIATE: Self = Self { deadline: Instant::ZERO, send_count: 0 };

    /// Returns whether a send is due, and if so schedules the next.
    fn poll_send(&mut self, now: Instant) -> bool {
        let is_due = self.deadline <= now;
        if is_due {
            let increment_count = (self.send_count + 1).saturating_sub(CONSTANT_RETRY_COUNT);
            let interval = FIRST_RETRY_INTERVAL + RETRY_INTERVAL_INCREMENT * increment_count;
            *self = Self { deadline: now + interval.min(MAX_RETRY_INTERVAL), send_count: self.send_count + 1 };
        }
        is_due
    }
}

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
    /// Challenges carry the microseconds since this instant as their nonce.
    admitted_at: Instant,
}

pub struct Subscription {
    pub header: StreamHeader,
    auditor: Auditor,
    hellos: Vec<PendingHello>,
    hello_retry: Option<Retry>,
    challenge_retry: Option<Retry>,
    membership: Option<Membership>,
    /// Whether the next first message competes with those of the whole audience.
    is_in_surge: bool,
    was_confirmed: bool,
    slice_deadline: Option<Instant>,
    backlog: Backlog,
}

impl Subscription {
    pub fn new(header: StreamHeader, is_after_restart: bool, context: &Context) -> Self {
        let scope = Scope { stream: header.channel, incarnation: header.incarnation.number };
        Self {
            header,
            auditor: Auditor { scope, key_log: context.key_log.clone() },
            hellos: Vec::new(),
            hello_retry: Some(Retry::IMMEDIATE),
            challenge_retry: None,
            membership: None,
            is_in_surge: is_after_restart,
            was_confirmed: false,
            slice_deadline: None,
            backlog: Backlog::default(),
        }
    }

    pub fn get_cursor(&self) -> Option<KeyCursor> {
        self.membership.as_ref().map(|membership| membership.path.cursor)
    }

    pub fn has_accepted_frame(&self) -> bool {
        self.membership.as_ref().is_some_and(|membership| membership.opener.has_accepted_frame())
    }

    /// Processes `signal`, and returns the publisher's refusal if it is one.
    pub fn handle_signal(
        &mut self,
        now: Instant,
        signal: PublisherSignal<'_>,
        context: &mut Context,
    ) -> Result<Option<Refusal>, SignalError> {
        let sealed = match signal {
            PublisherSignal::Reply { handshake, sealed } => return self.handle_reply(now, handshake, sealed, context),
            PublisherSignal::Session(sealed) => sealed,
        };
        let membership = self.membership.as_mut().ok_or(SignalError::Unauthentic)?;
        match membership.channel.open(sealed)? {
            PublisherMessage::Response { nonce, timestamp_ms } => {
                let sent_at = membership.admitted_at + Duration::from_micros(nonce);
                membership.opener.anchor.tighten(now, sent_at, timestamp_ms);
                (self.was_confirmed, self.challenge_retry) = (true, None);
                Ok(None)
            }
            PublisherMessage::Evicted(refusal) => Ok(Some(refusal)),
        }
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
        let Grant { cursor, timestamp_ms, epochs } = match channel.open::<Verdict>(sealed)? {
            Ok(grant) => grant,
            Err(refusal) => return Ok(Some(refusal)),
        };
        let incarnation = self.header.incarnation;
        let mut opener = self.membership.take().map(|membership| membership.opener).unwrap_or_else(|| {
            let anchor = Anchor::new(now, FRESHNESS_WINDOW, hello.first_sent_at, timestamp_ms);
            let position = context.initial_position.filter(|position| position.incarnation == incarnation);
            FrameOpener::new(self.auditor.clone(), anchor, incarnation, position.map(|position| position.counter))
        });
        opener.anchor.tighten(now, hello.first_sent_at, timestamp_ms);
        for (key_id, base_key) in epochs {
            opener.insert_epoch(Epoch { key_id, base_key: BaseKey::new(&base_key) });
        }
        context.output.push_event(ReceiverEvent::Admitted);
        self.backlog.release(now, (&mut opener, cursor.next_generation), &mut context.output);
        let path = KeyPath::new(cursor, derive_leaf_key(&secrets.sending), incarnation.signing_key, &self.auditor);
        self.membership = Some(Membership { channel, path, opener, admitted_at: now });
        self.hellos = Vec::new();
        (self.hello_retry, self.slice_deadline, self.challenge_retry) = (None, None, Some(Retry::IMMEDIATE));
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
        let result = path.handle_slice(slice, context.signature_cache.as_ref(), opener);
        if path.cursor != previous_cursor {
            self.slice_deadline = None;
            self.backlog.release(now, (opener, path.cursor.next_generation), &mut context.output);
        }
        if result.is_err() || path.has_gap() {
            self.slice_deadline.get_or_insert(now + SLICE_TIMEOUT);
        }
        result
    }

    /// Returns whether this incarnation signed `bundle`, whose encoding is `bytes`.
    pub fn verify_bundle(&self, bundle: &Bundle<'_>, bytes: &[u8], context: &Context) -> bool {
        let (stream, key) = (self.header.channel, self.header.incarnation.signing_key);
        bundle.signature.is_some_and(|signature| {
            let (cache, verify) = (context.signature_cache.as_ref(), || bundle.verify(&stream, &key));
            SignatureCache::verify(cache, ("bundle", stream, key), signature, bytes, verify)
        })
    }

    /// Releases the frames of the authentic `bundle`, or keeps it until their keys arrive.
    pub fn accept_bundle(
        &mut self,
        now: Instant,
        bundle: &Bundle<'_>,
        bytes: &Bytes,
        context: &mut Context,
    ) -> Result<(), BundleError> {
        if let (Some(heartbeat), Some(membership)) = (bundle.heartbeat, &mut self.membership)
            && !membership.opener.anchor.check_freshness(now, heartbeat.timestamp_ms)
        {
            return Err(BundleError::Stale);
        }
        let keys = self.membership.as_mut().map(|member| (&mut member.opener, member.path.cursor.next_generation));
        match keys {
            Some(keys) if self.backlog.get_first_arrival().is_none() => {
                match release_frames(now, bundle, 0, keys, &mut context.output) {
                    Progress::Finished { is_stale } => return if is_stale { Err(BundleError::Stale) } else { Ok(()) },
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
        Ok(())
    }

    /// Makes the pending request due, or else a challenge, which gives the publisher the new return route.
    pub fn handle_path_change(&mut self) {
        match &mut self.hello_retry {
            Some(retry) => *retry = Retry::IMMEDIATE,
            None => self.challenge_retry = Some(Retry::IMMEDIATE),
        }
    }

    pub fn send_message(&mut self, message: &ViewerMessage, context: &mut Context) {
        if let Some(membership) = &mut self.membership {
            let sealed = membership.channel.seal(message, &self.auditor);
            let signal = ViewerSignal::Session { leaf: membership.path.cursor.leaf, sealed: &sealed };
            context.output.push_signal(Route::default(), &signal);
        }
    }

    fn send_hello(&mut self, now: Instant, context: &mut Context) {
        if self.hellos.last().is_none_or(|hello| now - hello.first_sent_at >= HELLO_LIFETIME) {
            let pattern = Pattern::IkInitiator { identity: &context.identity, responder: &self.header.exchange_key };
            let mut handshake = Handshake::new(pattern, &encode_prologue(&self.header), &mut context.entropy);
            context.attempt = context.attempt.saturating_add(1);
            let application = Application {
                attempt: context.attempt,
                ticket: context.ticket.clone(),
                device: context.device,
                is_resuming: self.was_confirmed,
            };
            let Ok(message) = handshake.write_message(&codec::encode(&application)) else {
                return context.output.counters.increment("header_exchange_key_invalid");
            };
            let signal = ViewerSignal::Hello { incarnation: self.header.incarnation.number, handshake: &message };
            if self.hellos.len() == MAX_HELLO_COUNT {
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
        let admitted_at = self.membership.as_ref().filter(|_| self.hello_retry.is_none())?.admitted_at;
        find_earliest([
            self.slice_deadline,
            self.backlog.get_first_arrival().map(|arrival| arrival.max(admitted_at) + KEY_TIMEOUT),
            self.challenge_retry.filter(|retry| retry.send_count >= MAX_CHALLENGE_COUNT).map(|retry| retry.deadline),
        ])
    }

    pub fn advance(&mut self, now: Instant, context: &mut Context) {
        self.backlog.enforce_limits(now, &mut context.output.counters);
        if self.get_rejoin_deadline().is_some_and(|deadline| deadline <= now) {
            context.output.counters.increment("handshake_repeated");
            (self.hello_retry, self.challenge_retry) = (Some(Retry::IMMEDIATE), None);
        }
        if self.hello_retry.as_mut().is_some_and(|retry| retry.poll_send(now)) {
            self.send_hello(now, context);
            if std::mem::take(&mut self.is_in_surge) {
                self.hello_retry =
                    Some(Retry { deadline: now + SURGE_RETRY_INTERVAL, send_count: CONSTANT_RETRY_COUNT });
            }
        }
        let Some(membership) = &mut self.membership else { return };
        if membership.opener.anchor.poll_challenge(now) {
            self.challenge_retry.get_or_insert(Retry::IMMEDIATE);
        }
        if self.challenge_retry.as_mut().is_some_and(|retry| retry.poll_send(now)) {
            let nonce = (now - membership.admitted_at).as_micros() as u64;
            self.send_message(&ViewerMessage::Challenge { nonce }, context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let retries = [self.hello_retry, self.challenge_retry].map(|retry| retry.map(|retry| retry.deadline));
        let anchor_deadline = self.membership.as_ref().and_then(|member| member.opener.anchor.get_challenge_deadline());
        find_earliest(retries.into_iter().chain([anchor_deadline, self.get_rejoin_deadline()]))
    }
}
