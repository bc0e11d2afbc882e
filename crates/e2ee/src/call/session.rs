//! The keys and timers that one finished call handshake creates.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::bundle::CALL_INCARNATION_COUNT;
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::noise::{ExchangeSecret, SessionSecrets};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Bundle, Entropy, ExchangeKey, Incarnation, Instant, InviteId, Route, StreamId, Track, VerifyingKey,
};
use bytes::Bytes;
use zeroize::Zeroizing;

use super::held_frames::HeldFrames;
use super::ledger::{Ledger, get_frame_checksum};
use super::signal::{Answer, Body, CallEnd, CallSignal, EndStage, Message};
use super::stall_check::ReceiveHistory;
use super::{CallEvent, OutputCheck};
use crate::anchor::Anchor;
use crate::audio_packet::OpenAudioPacket;
use crate::audit::{Auditor, KeyLog, Scope, SecretName};
use crate::channel::SignalChannel;
use crate::epoch::Epoch;
use crate::frame::{Frame, OutgoingFrame, ReceivedFrame, SealError};
use crate::opener::FrameOpener;
use crate::output::{Output, SignalError};
use crate::plaintext::Trailer;
use crate::sealer::FrameSealer;

const FRESHNESS_WINDOW: Duration = Duration::from_secs(2);
/// A party challenges its peer when the bound on a frame's age exceeds this. Echoes in audio frames usually prevent that.
const CHALLENGE_AGE: Duration = Duration::from_millis(750);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// A generation seals frames for this long after its exchange began.
const VALIDITY: Duration = Duration::from_secs(60);
/// A party that has sent neither a frame nor a signal for this long sends a keep-alive.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(450);
/// A session or handshake that has sent nothing for this long has lapsed. Its process was suspended, and may be one
/// of several copies of a snapshot, which would repeat each other's nonces (I2).
pub const LAPSE_TIMEOUT: Duration = Duration::from_secs(3);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(400);

/// Twenty digits that both parties see if nobody is between them. It changes with every session.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SafetyCode([u32; 4]);

impl fmt::Display for SafetyCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.map(|group| format!("{group:05}")).join(" "))
    }
}

impl fmt::Debug for SafetyCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SafetyCode({self})")
    }
}

/// What a call's handshakes and sessions share.
pub struct Context {
    pub entropy: Entropy,
    pub key_log: Option<Arc<dyn KeyLog>>,
    pub output: Output<CallEvent>,
    /// What queues add to a round trip between the parties. Retries wait that much longer, or they would keep those full.
    pub queue_delay: Duration,
    /// The end of the newest suspension.
    pub resumed_at: Option<Instant>,
    pub is_output_full: Option<OutputCheck>,
}

/// One side's progress in renewing the keys. The caller starts every exchange.
enum Renewal {
    Caller {
        /// The next send of the caller's half.
        deadline: Instant,
        /// The secret of the unanswered half, and its first send.
        offer: Option<(ExchangeSecret, Instant)>,
    },
    Listener {
        /// The listener's half of the newest exchange.
        answer: Option<ExchangeKey>,
        /// The sending epoch and its expiry, until the caller proves that it has the epoch.
        pending: Option<(Epoch, Instant)>,
    },
}

pub struct Session {
    pub invite: InviteId,
    pub route: Route,
    pub safety_code: SafetyCode,
    pub sealer: FrameSealer,
    pub opener: FrameOpener,
    /// When the newest fresh, authentic frame or signal arrived.
    pub last_heard: Instant,
    /// The round trip to the peer, from the answers to challenges. It falls at once and rises slowly, because repairs add to it.
    pub round_trip: Duration,
    pub answer: Answer,
    pub ledger: Ledger,
    pub receive_history: ReceiveHistory,
    pub held_frames: HeldFrames,
    /// The successor of the last accepted counter, and how many of the lower ones belong to segments.
    pub next_peer_counter: u64,
    peer_segment_count: u64,
    audio_packet: Option<OpenAudioPacket>,
    last_audio: Option<Instant>,
    /// How many segments this side has sealed.
    segment_count: u64,
    /// Whether `advance` has found the session lapsed, which stops its timers.
    has_lapsed: bool,
    channel: SignalChannel,
    /// The listener's channel of the newest generation, until the caller has used it.
    next_channel: Option<SignalChannel>,
    /// Determines the newest generation's secrets, and is mixed into the next.
    chain_key: Zeroizing<[u8; 32]>,
    generation: u64,
    renewal: Renewal,
    last_sent: Instant,
    /// The start of the handshake, or the end of the newest suspension that `opener` has recorded.
    running_since: Instant,
    /// When the pending challenge was first requested, and its next send.
    challenge: Option<(Instant, Instant)>,
}

impl Session {
    /// Starts this side's clock at `now`. The peer's clock started no earlier than `first_sent_at`, the first send
    /// of this side's handshake message.
    pub fn new(
        now: Instant,
        first_sent_at: Instant,
        is_caller: bool,
        invite: InviteId,
        secrets: &SessionSecrets,
        context: &Context,
    ) -> Self {
        let derive_public = |label| hash_parts(label, &[&secrets.transcript_hash]);
        let incarnation = u32::from_be_bytes(truncate(&derive_public("blindrelay call incarnation"))).into();
        let create_auditor = |is_from_caller| {
            let label = if is_from_caller { "blindrelay caller stream" } else { "blindrelay listener stream" };
            let scope = Scope { stream: StreamId(truncate(&derive_public(label))), incarnation };
            Auditor { scope, key_log: context.key_log.clone() }
        };
        let code_hash = derive_public("blindrelay safety code");
        let code_groups = std::array::from_fn(|index| u64::from_be_bytes(code_hash.as_chunks().0[index]) % 100_000);
        let caller_secret = if is_caller { &secrets.sending } else { &secrets.receiving };
        let anchor = Anchor::new(now, FRESHNESS_WINDOW, CHALLENGE_AGE, first_sent_at, 0);
        let unnumbered = Incarnation { number: 0, signing_key: VerifyingKey([0; 32]) };
        let mut session = Self {
            invite,
            route: Route::default(),
            safety_code: SafetyCode(code_groups.map(|group| group as u32)),
            sealer: FrameSealer::new(now, create_auditor(is_caller)),
            opener: FrameOpener::new(create_auditor(!is_caller), anchor, unnumbered, None),
            last_heard: now,
            round_trip: Duration::ZERO,
            answer: Answer::Busy,
            ledger: Ledger::new(incarnation),
            receive_history: ReceiveHistory::default(),
            held_frames: HeldFrames::default(),
            next_peer_counter: 0,
            peer_segment_count: 0,
            audio_packet: None,
            last_audio: None,
            segment_count: 0,
            has_lapsed: false,
            channel: SignalChannel::new(secrets),
            next_channel: None,
            chain_key: derive_secret(&**caller_secret, "blindrelay call chain"),
            generation: 0,
            renewal: match is_caller {
                true => Renewal::Caller { deadline: now + RENEWAL_INTERVAL, offer: None },
                false => Renewal::Listener { answer: None, pending: None },
            },
            last_sent: now,
            running_since: first_sent_at,
            challenge: None,
        };
        session.channel.log_keys(&session.sealer.auditor);
        session.opener.echo_origin = Some(session.sealer.get_instant(0));
        let epoch = session.start_generation();
        session.sealer.activate(epoch, now + VALIDITY);
        session
    }

    /// Derives the next generation from the chain key, installs its receiving epoch and returns its sending epoch.
    fn start_generation(&mut self) -> Epoch {
        self.generation += 1;
        self.sealer.auditor.log_secret(SecretName::Session, &*self.chain_key);
        let [from_caller, from_listener] = ["blindrelay caller frames", "blindrelay listener frames"]
            .map(|label| Epoch::from_generation(self.generation, &*derive_secret::<16>(&*self.chain_key, label)));
        let (sending, receiving) = match self.renewal {
            Renewal::Caller { .. } => (from_caller, from_listener),
            Renewal::Listener { .. } => (from_listener, from_caller),
        };
        self.opener.insert_epoch(receiving);
        sending
    }

    /// Mixes a new shared secret into the chain key, and derives the signal keys and frame keys of the next generation.
    fn renew(&mut self, shared_secret: &[u8; 32]) -> Epoch {
        let input = Zeroizing::new([*self.chain_key, *shared_secret]);
        self.chain_key = derive_secret(input.as_flattened(), "blindrelay call chain");
        let [from_caller, from_listener] = ["blindrelay caller signals", "blindrelay listener signals"]
            .map(|label| derive_secret(&*self.chain_key, label));
        let channel = match self.renewal {
            Renewal::Caller { .. } => {
                self.channel = SignalChannel::from_secrets(&from_caller, &from_listener);
                &self.channel
            }
            Renewal::Listener { .. } => {
                self.next_channel.insert(SignalChannel::from_secrets(&from_listener, &from_caller))
            }
        };
        channel.log_keys(&self.sealer.auditor);
        self.start_generation()
    }

    pub fn is_caller(&self) -> bool {
        matches!(self.renewal, Renewal::Caller { .. })
    }

    /// Returns the incarnation number of both directions.
    pub fn get_incarnation(&self) -> u64 {
        self.opener.auditor.scope.incarnation
    }

    /// Returns whether the unauthenticated header of `bundle` names this session.
    pub fn is_source_of(&self, bundle: &Bundle<'_>) -> bool {
        bundle.incarnation == self.get_incarnation() % CALL_INCARNATION_COUNT
    }

    /// Returns whether no key of this session may be used. That is final, since only a use postpones it.
    pub fn is_lapsed(&self, now: Instant) -> bool {
        now >= self.sealer.valid_until.min(self.last_sent + LAPSE_TIMEOUT)
    }

    /// Returns whether frames are accepted. A caller takes a frame as the listener's acceptance of a ringing call.
    pub fn can_receive_frames(&self, now: Instant) -> bool {
        !self.is_lapsed(now) && (self.is_caller() || self.answer == Answer::Accepted)
    }

    /// Seals a live frame, whose trailer states `reliable_count`. Audio gets its counter at once, and waits in a packet.
    pub fn seal_frame(&mut self, now: Instant, frame: OutgoingFrame, reliable_count: u64) -> Result<u64, SealError> {
        let counter = self.count_sealed_frames();
        if frame.frame.track == Track::Audio {
            self.queue_audio(now, frame, reliable_count)?;
            self.ledger.record_sent_frame(now);
        } else {
            self.seal_with_trailer(now, &frame, false, reliable_count)?;
            self.ledger.record_sent_frame(now);
            self.ledger.record_seal(get_frame_checksum(self.sealer.get_last_ciphertext()));
        }
        Ok(counter)
    }

    fn queue_audio(&mut self, now: Instant, frame: OutgoingFrame, reliable_count: u64) -> Result<(), SealError> {
        frame.check_limits()?;
        if self.is_lapsed(now) {
            return Err(SealError::Paused);
        }
        if self.is_bundle_full() {
            return Err(SealError::BundleFull);
        }
        (self.last_sent, self.last_audio) = (now, Some(now));
        if let Some(packet) = self.audio_packet.as_mut().filter(|packet| packet.can_append(&frame, reliable_count)) {
            packet.append_frame(frame);
        } else {
            self.seal_audio(now);
            self.audio_packet = Some(OpenAudioPacket::new(now, frame, reliable_count));
        }
        Ok(())
    }

    /// Seals the open audio packet. If the session has lapsed, its frames stay unconfirmed.
    fn seal_audio(&mut self, now: Instant) {
        let Some(packet) = self.audio_packet.take().filter(|_| !self.is_lapsed(now)) else { return };
        self.prepare_seal(now, false, packet.reliable_count);
        let echo_lead_ms = self.opener.get_echo_lead_ms(now);
        if self.sealer.seal_audio_packet(now, &packet, echo_lead_ms, &mut self.opener.audio_templates).is_ok() {
            self.ledger.record_seal(get_frame_checksum(self.sealer.get_last_ciphertext()));
        }
    }

    pub fn is_bundle_full(&self) -> bool {
        self.sealer.is_bundle_full_with(self.audio_packet.as_ref().map(OpenAudioPacket::get_length))
    }

    pub fn finish_bundle(&mut self, now: Instant) -> Bytes {
        self.seal_audio(now);
        self.sealer.finish_call_bundle()
    }

    pub fn seal_segment(&mut self, now: Instant, payload: Bytes) -> Result<u64, SealError> {
        self.seal_with_trailer(now, &Frame { track: Track::Data, is_keyframe: false, payload }.into(), true, 0)
    }

    fn seal_with_trailer(
        &mut self,
        now: Instant,
        frame: &OutgoingFrame,
        is_segment: bool,
        reliable_count: u64,
    ) -> Result<u64, SealError> {
        if self.is_lapsed(now) {
            return Err(SealError::Paused);
        }
        self.seal_audio(now);
        self.prepare_seal(now, is_segment, reliable_count);
        let counter = self.sealer.seal_frame(now, frame)?;
        (self.segment_count, self.last_sent) = (self.sealer.trailer.segment_count, now);
        Ok(counter)
    }

    /// Sets the key and the trailer of the next seal.
    fn prepare_seal(&mut self, now: Instant, is_segment: bool, reliable_count: u64) {
        self.sealer.ratchet_if_due(now);
        let timestamp_ms = self.sealer.get_timestamp_ms(now);
        let offset_ms = self.opener.newest_timestamp_ms.and_then(|peer_ms| timestamp_ms.checked_signed_diff(peer_ms));
        // An offset of 0 would mean no echo, and the echo of an earlier timestamp is true as well.
        let echo_offset_ms = offset_ms.map_or(0, |offset_ms| if offset_ms == 0 { 1 } else { offset_ms });
        let segment_count = self.segment_count + u64::from(is_segment);
        self.sealer.trailer = Trailer { echo_offset_ms, segment_count, is_segment, reliable_count };
    }

    pub fn record_stall(&mut self, now: Instant) {
        let (timestamp_ms, sent_count) = (self.sealer.get_timestamp_ms(now), self.ledger.sent_count);
        self.ledger.stall_check.record_stall(timestamp_ms, sent_count, self.count_sealed_frames());
    }

    pub fn count_sealed_frames(&self) -> u64 {
        self.ledger.sent_count + self.segment_count
    }

    /// Records the `frame` that `opener` has just accepted, and returns how many segments are missing before it.
    pub fn record_received_frame(&mut self, now: Instant, frame: &ReceivedFrame) -> u64 {
        let Trailer { segment_count, is_segment, .. } = self.opener.trailer;
        self.receive_history.record_frame(frame.timestamp_ms, self.next_peer_counter);
        self.next_peer_counter = frame.position.counter.saturating_add(1);
        self.last_heard = now;
        let expected_count = std::mem::replace(&mut self.peer_segment_count, segment_count) + u64::from(is_segment);
        segment_count.saturating_sub(expected_count)
    }

    /// Lapses the session, because the peer has frames that this process has not sent. The process was restored from a
    /// memory snapshot, and the peer would discard its frames as repeats until a new handshake.
    pub fn record_rollback(&mut self, now: Instant) {
        self.sealer.valid_until = now;
    }

    /// Skips the frames that were sealed before `context.resumed_at`, if the handshake began before that.
    pub fn apply_suspension(&mut self, now: Instant, context: &Context) {
        if let Some(resumed_at) = context.resumed_at.filter(|time| *time > self.running_since) {
            self.running_since = resumed_at;
            self.opener.record_suspension(resumed_at);
            self.held_frames = HeldFrames::default();
            self.schedule_challenge(now, Duration::ZERO);
        }
    }

    /// Tells the peer that this side has ended the call and waits for nothing.
    pub fn send_close(&mut self, now: Instant, reason: CallEnd, context: &mut Context) {
        self.send(now, Body::End { reason, sent_count: self.ledger.sent_count, stage: EndStage::Closed }, context);
    }

    pub fn send(&mut self, now: Instant, body: Body, context: &mut Context) {
        self.send_on_route(now, self.route.clone(), body, context);
    }

    pub fn send_on_route(&mut self, now: Instant, route: Route, body: Body, context: &mut Context) {
        if self.is_lapsed(now) {
            return;
        }
        let message = Message {
            timestamp_ms: self.sealer.get_timestamp_ms(now),
            generation: self.sealer.get_generation(),
            answer: self.answer,
            receipt: self.ledger.receipt,
            body,
        };
        let sealed = self.channel.seal(message.timestamp_ms, &message, &self.sealer.auditor);
        context.output.push_signal(route, &CallSignal::Session(&sealed));
        self.last_sent = now;
    }

    /// Sends a challenge now, and again until one that was sent from now on is answered.
    pub fn send_challenge(&mut self, now: Instant, context: &mut Context) {
        self.schedule_challenge(now, RETRY_INTERVAL + context.queue_delay);
        self.send(now, Body::Challenge, context);
    }

    /// Like [`send_challenge`](Self::send_challenge), but the first one is sent after `delay`.
    pub fn schedule_challenge(&mut self, now: Instant, delay: Duration) {
        self.challenge = Some((now, now + delay));
    }

    /// Authenticates a signal, and returns it with whether it is fresh.
    pub fn open_message(&mut self, now: Instant, sealed: &[u8]) -> Result<(Message, bool), SignalError> {
        if self.is_lapsed(now) {
            return Err(SignalError::Stale);
        }
        let message: Message = match self.next_channel.as_mut().map(|channel| channel.open(sealed)) {
            Some(Ok(message)) => {
                self.channel = self.next_channel.take().expect("next_channel has just opened a message");
                message
            }
            _ => self.channel.open(sealed)?,
        };
        // An `End` is still acted on, because no handshake follows it.
        if self.ledger.handle_receipt(message.receipt) && !matches!(message.body, Body::End { .. }) {
            self.record_rollback(now);
            return Err(SignalError::Stale);
        }
        if let Body::Response { challenge_timestamp_ms } = message.body {
            let sent_at = self.sealer.get_instant(challenge_timestamp_ms);
            self.opener.record_answer(now, sent_at, message.timestamp_ms);
            let sample = now - sent_at;
            self.round_trip =
                if self.round_trip.is_zero() { sample } else { sample.min((self.round_trip * 3 + sample) / 4) };
            self.challenge.take_if(|(since, _)| challenge_timestamp_ms >= self.sealer.get_timestamp_ms(*since));
        }
        if let Body::CountReport { timestamp_ms, received_count } = message.body
            && self.ledger.stall_check.handle_report(timestamp_ms, received_count)
        {
            self.record_rollback(now);
            return Err(SignalError::Stale);
        }
        // The report may have lifted the limit on confirmations.
        self.ledger.handle_receipt(message.receipt);
        // After an outage, a signal may have to supply the route on which a challenge can tighten the anchor.
        let is_fresh = self.opener.anchor.check_freshness(now, message.timestamp_ms)
            || self.opener.anchor.is_doubtful(now, message.timestamp_ms, Duration::ZERO);
        if is_fresh {
            self.last_heard = now;
        }
        Ok((message, is_fresh))
    }

    /// Returns the body of an authentic, fresh message that a later one has overtaken, or that is replayed.
    pub fn open_overtaken(&mut self, now: Instant, sealed: &[u8]) -> Option<Body> {
        let message: Message = self.channel.open_overtaken(sealed).ok().filter(|_| !self.is_lapsed(now))?;
        self.opener.anchor.check_freshness(now, message.timestamp_ms).then_some(message.body)
    }

    /// Activates the listener's pending epoch once the caller seals with `peer_generation`.
    pub fn handle_peer_generation(&mut self, peer_generation: u64) {
        if let Renewal::Listener { pending, .. } = &mut self.renewal
            && let Some((epoch, valid_until)) = pending.take_if(|(epoch, _)| epoch.generation() <= peer_generation)
        {
            self.sealer.activate(epoch, valid_until);
        }
    }

    /// Processes the peer's half of the exchange for `generation`.
    pub fn handle_renewal(&mut self, now: Instant, generation: u64, peer_key: &ExchangeKey, context: &mut Context) {
        let is_next = generation == self.generation + 1;
        match &self.renewal {
            Renewal::Caller { offer: Some((secret, started_at)), .. } if is_next => {
                let (Ok(shared_secret), started_at) = (secret.agree(peer_key), *started_at) else { return };
                let epoch = self.renew(&shared_secret);
                self.sealer.activate(epoch, started_at + VALIDITY);
                self.renewal = Renewal::Caller { deadline: started_at + RENEWAL_INTERVAL, offer: None };
                self.send_challenge(now, context);
            }
            // Only the holder of the newest signal keys may start the next exchange.
            Renewal::Listener { .. } if is_next && self.next_channel.is_none() => {
                let secret = ExchangeSecret::generate(&mut context.entropy);
                let Ok(shared_secret) = secret.agree(peer_key) else { return };
                let (key, epoch) = (secret.public_key(), self.renew(&shared_secret));
                self.renewal = Renewal::Listener { answer: Some(key), pending: Some((epoch, now + VALIDITY)) };
                self.send(now, Body::Renewal { generation, key }, context);
            }
            &Renewal::Listener { answer: Some(key), .. } if generation == self.generation => {
                self.send(now, Body::Renewal { generation, key }, context);
            }
            _ => context.output.counters.increment(SignalError::Duplicate),
        }
    }

    pub fn advance(&mut self, now: Instant, context: &mut Context) {
        self.has_lapsed = self.is_lapsed(now);
        if self.has_lapsed {
            return;
        }
        // While both parties send audio, each packet is a challenge and an answer.
        let has_echoes = self.opener.trailer.echo_offset_ms != 0 && self.last_audio > Some(now - KEEP_ALIVE_INTERVAL);
        if self.challenge.is_none() && self.opener.anchor.poll_challenge(now) && !has_echoes {
            self.send_challenge(now, context);
        }
        if let Some((_, deadline)) = &mut self.challenge
            && *deadline <= now
        {
            *deadline = now + RETRY_INTERVAL + context.queue_delay;
            self.send(now, Body::Challenge, context);
        }
        if let Renewal::Caller { deadline, offer } = &mut self.renewal
            && *deadline <= now
        {
            *deadline = now + RETRY_INTERVAL;
            let key = offer.get_or_insert_with(|| (ExchangeSecret::generate(&mut context.entropy), now)).0.public_key();
            self.send(now, Body::Renewal { generation: self.generation + 1, key }, context);
        }
        if let Some(timestamp_ms) = self.ledger.stall_check.poll_request(now, RETRY_INTERVAL + context.queue_delay) {
            self.send(now, Body::CountRequest { timestamp_ms }, context);
        }
        if self.last_sent + KEEP_ALIVE_INTERVAL <= now {
            self.send(now, Body::KeepAlive, context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let renewal_deadline = match self.renewal {
            Renewal::Caller { deadline, .. } => Some(deadline),
            Renewal::Listener { .. } => None,
        };
        let challenge_deadline =
            self.challenge.map(|(_, deadline)| deadline).or(self.opener.anchor.get_challenge_deadline());
        find_earliest([
            renewal_deadline,
            challenge_deadline,
            self.ledger.stall_check.poll_timeout(),
            Some(self.last_sent + KEEP_ALIVE_INTERVAL),
        ])
        .filter(|_| !self.has_lapsed)
    }
}
