//! A viewer's end of a broadcast.

mod questions;

use std::sync::Arc;

use blindrelay_proto::clock_proof::{ClockNonce, ClockProof};
use blindrelay_proto::distribution::{Distribution, PublisherOutage, ShareLabel};
use blindrelay_proto::time::{MAX_CLOCK_RATE, find_earliest};
use blindrelay_proto::{
    Bundle, ChannelSecret, Counters, Delegated, DistributorId, Entropy, Identity, Incarnation, Instant, KeyCursor, Now,
    StreamHeader, StreamKind, Ticket, Trust, TrustError,
};
use bytes::Bytes;

pub use self::questions::QuestionPath;
use super::backlog::decode_in_counter_order;
use super::context::{Context, KeyStreamRequest, ReceiverEvent};
use super::key_sources::KeySources;
use super::limits::FRESHNESS_WINDOW;
use super::path::{SliceError, decode_slice};
use super::subscription::Subscription;
use crate::audit::{KeyLog, SignatureCache};
use crate::frame::{BundleError, Position};
use crate::gap_counter::{Gap, GapCounter};
use crate::output::{Output, SignalError, decode_signal};

/// Exceeds the rate at which a viewer starts handshakes.
const ATTEMPTS_PER_SECOND: u64 = 1000;

/// How a valid stream header relates to the incarnation that a viewer follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Announcement {
    /// The viewer follows this incarnation from now on.
    New,
    /// The viewer already follows it.
    Current,
    /// The viewer does not go back to it.
    Obsolete,
    /// It does not exceed a revoked incarnation that admitted the viewer, or is below the stored position's.
    /// Pass it again at this time.
    Deferred(Instant),
    /// It is the header of an external distributor's key stream.
    KeyStream,
}

/// The incarnation before the adopted one. Signals overtake media, so its last bundles may arrive after the handshake.
struct Superseded {
    subscription: Box<Subscription>,
    /// When every frame that was sealed before that handshake is stale.
    expiry: Instant,
}

/// Erases the keys of `subscription`, and counts the frames that still wait for one.
fn erase_subscription(subscription: Option<Box<Subscription>>, context: &mut Context) {
    if let Some(subscription) = subscription {
        subscription.discard(&mut context.output.counters);
    }
}

/// Joins a broadcast, follows its keys and accepts its frames, across relays and publisher restarts.
pub struct BroadcastReceiver {
    context: Context,
    trust: Trust,
    sources: KeySources,
    /// When every frame that an earlier run accepted is stale, so that `Context::initial_position` has no more use.
    initial_position_expiry: Instant,
    /// The highest incarnation that admitted this viewer. No other one up to it is followed again (I6).
    highest_adopted: Option<Incarnation>,
    /// Set if that incarnation is revoked: when every accepted frame is stale, so that a lower one can repeat none.
    highest_adopted_expiry: Option<Instant>,
    /// The incarnation that admitted this viewer last.
    adopted: Option<Box<Subscription>>,
    /// A higher incarnation that has not admitted it yet. While there is one, all signals are for it.
    announced: Option<Box<Subscription>>,
    superseded: Option<Superseded>,
    has_ended: bool,
}

impl BroadcastReceiver {
    /// Returns a receiver for `ticket`, whose secret is `identity`. It accepts no frame up to `last_position` again.
    /// Without that, it asks the publisher which frames an earlier run may have accepted.
    pub fn new(
        now: Now,
        ticket: Delegated<Ticket>,
        identity: Identity,
        trust: Trust,
        last_position: Option<Position>,
        mut entropy: Entropy,
    ) -> Self {
        let context = Context {
            ticket,
            identity,
            device: entropy.generate_u64(),
            attempt: 0,
            channel_secret: None,
            earlier_run_end: Some(now.instant),
            requests: Default::default(),
            initial_position: last_position,
            gap_origin: last_position,
            exited_device: None,
            earlier_run_expiry: now.instant + FRESHNESS_WINDOW.mul_f64(MAX_CLOCK_RATE),
            resumed_at: None,
            clock_request: None,
            is_video_declined: false,
            entropy,
            signature_cache: None,
            key_log: None,
            output: Output::new(),
        };
        Self {
            context,
            trust,
            sources: KeySources::default(),
            initial_position_expiry: now.instant + FRESHNESS_WINDOW,
            highest_adopted: None,
            highest_adopted_expiry: None,
            adopted: None,
            announced: None,
            superseded: None,
            has_ended: false,
        }
    }

    /// Returns the random identifier by which the publisher knows this run.
    pub fn get_device_id(&self) -> u64 {
        self.context.device
    }

    /// States that the run with `device_id` has exited, and that its frames end at `last_position` or are stale. The
    /// publisher then bounds the frames of all other runs. Call it before the first header.
    pub fn set_exited_device(&mut self, device_id: u64) {
        self.context.exited_device = Some(device_id);
    }

    /// Lets the viewer use external distributors. Call it before the first header.
    pub fn set_channel_secret(&mut self, channel_secret: Option<ChannelSecret>) {
        self.context.channel_secret = channel_secret;
    }

    /// Returns the external distributor that the viewer will try first, if the publisher has the manifest of `trust`.
    pub fn find_best_distributor(&self, trust: &Trust) -> Option<DistributorId> {
        let secret_id = self.context.channel_secret.as_ref()?.compute_id();
        let distributors = trust.list_distributors().map(|entry| DistributorId::for_key(&entry.signing_key)).collect();
        let subscriber = self.context.ticket.get_unverified().subscriber;
        Distribution { secret_id, distributors }.rank_distributors(&subscriber).first().copied()
    }

    /// Shares the results of signature checks with the other users of `cache`.
    pub fn set_signature_cache(&mut self, cache: Arc<dyn SignatureCache>) {
        self.context.signature_cache = Some(cache);
    }

    /// Reports every secret that this viewer learns to `key_log`. Call it before the first header.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.context.key_log = Some(key_log);
    }

    /// States whether the application has asked for no video, which then does not count as missing.
    pub fn set_video_declined(&mut self, is_declined: bool) {
        self.report_gaps(GapCounter::take_passed_gap);
        self.context.is_video_declined = is_declined;
    }

    /// Reports the result of `take_gap` for each incarnation, oldest first.
    fn report_gaps(&mut self, take_gap: fn(&mut GapCounter) -> Option<Gap>) {
        let superseded = self.superseded.as_mut().map(|superseded| &mut superseded.subscription);
        for subscription in superseded.into_iter().chain(&mut self.adopted).chain(&mut self.announced) {
            if let Some(gap) = take_gap(subscription.get_gap_counter()) {
                self.context.output.push_event(ReceiverEvent::Gap(gap));
            }
        }
    }

    /// Erases `subscription`, and reports its missing frames before any frame of a later incarnation.
    fn finish_subscription(&mut self, mut subscription: Option<Box<Subscription>>) {
        if let Some(subscription) = &mut subscription
            && let Some(gap) = subscription.get_gap_counter().take_final_gap()
        {
            let incarnation = subscription.header.incarnation;
            let is_later = |event: &_| matches!(event, ReceiverEvent::Frame(frame) | ReceiverEvent::ExtendedFrame(frame, _) if frame.position.incarnation > incarnation);
            self.context.output.push_event(ReceiverEvent::Gap(gap));
            let events = self.context.output.events.make_contiguous();
            if let Some(index) = events.iter().position(is_later) {
                events[index..].rotate_right(1);
            }
        }
        erase_subscription(subscription, &mut self.context);
    }

    fn get_newest(&mut self) -> Option<(&mut Subscription, &mut Context)> {
        Some((self.announced.as_mut().or(self.adopted.as_mut())?, &mut self.context))
    }

    /// Returns the incarnation that this viewer follows: the highest announced one that is not revoked.
    pub fn get_incarnation(&self) -> Option<Incarnation> {
        self.announced.as_ref().or(self.adopted.as_ref()).map(|subscription| subscription.header.incarnation)
    }

    /// Verifies `signed`, and starts a handshake if it announces a higher incarnation of the ticket's channel.
    pub fn handle_announcement(
        &mut self,
        now: Now,
        signed: &Delegated<StreamHeader>,
    ) -> Result<Announcement, TrustError> {
        if self.get_newest().is_some_and(|(subscription, _)| subscription.signed_header == *signed) {
            return Ok(Announcement::Current);
        }
        // A relay announces a key stream again although its greeting had the header. `advance` checks the credential.
        let is_verified = self.sources.has_header(signed);
        let header = if is_verified { signed.get_unverified() } else { self.trust.verify(signed, now.wall)? };
        let channel = self.context.ticket.get_unverified().channel;
        if header.kind == (StreamKind::Keys { channel }) {
            self.sources.handle_announcement(now.instant, signed, &mut self.context);
            self.advance(now);
            return Ok(Announcement::KeyStream);
        }
        if header.channel != channel {
            return Err(TrustError::Unauthorized);
        }
        if now.instant >= self.initial_position_expiry {
            self.context.initial_position = None;
        }
        match self.highest_adopted_expiry {
            Some(expiry) if now.instant >= expiry => (self.highest_adopted, self.highest_adopted_expiry) = (None, None),
            Some(expiry) if Some(header.incarnation) <= self.highest_adopted => {
                return Ok(Announcement::Deferred(expiry));
            }
            _ => {}
        }
        if self.has_ended || Some(header.incarnation) <= self.get_incarnation().max(self.highest_adopted) {
            return Ok(Announcement::Obsolete);
        }
        if self.context.initial_position.is_some_and(|position| header.incarnation < position.incarnation) {
            return Ok(Announcement::Deferred(self.initial_position_expiry));
        }
        // The wall clock orders the handshakes of different runs. It has no effect below the ticket's cap.
        self.context.attempt = self.context.attempt.max(now.wall.0.saturating_mul(ATTEMPTS_PER_SECOND));
        let clock_requests = self.get_newest().map(|(it, _)| it.clock_requests.create_successor()).unwrap_or_default();
        let replaced = self.announced.take();
        self.finish_subscription(replaced);
        let is_successor = self.highest_adopted.is_some()
            || self.context.initial_position.is_some_and(|position| position.incarnation < header.incarnation);
        self.announced = Some(Box::new(Subscription::new(signed.clone(), is_successor, clock_requests)));
        self.sources.follow_incarnation(now.instant, header, &mut self.context);
        self.advance(now);
        Ok(Announcement::New)
    }

    /// Adopts a newer manifest. Erases the keys and waiting frames of every incarnation whose credential is no longer
    /// valid, which may change [`get_incarnation`](Self::get_incarnation).
    pub fn set_trust(&mut self, now: Now, trust: Trust) {
        let previous_incarnation = self.get_incarnation();
        let is_invalid = |subscription: &Subscription| trust.verify(&subscription.signed_header, now.wall).is_err();
        erase_subscription(self.announced.take_if(|announced| is_invalid(announced)), &mut self.context);
        if let Some(adopted) = self.adopted.take_if(|adopted| is_invalid(adopted)) {
            // A thief need not register its number, so no genuine publisher may ever exceed it.
            self.highest_adopted_expiry = Some(now.instant + FRESHNESS_WINDOW.mul_f64(MAX_CLOCK_RATE));
            erase_subscription(Some(adopted), &mut self.context);
        }
        if self.superseded.as_ref().is_some_and(|superseded| is_invalid(&superseded.subscription)) {
            self.erase_superseded_incarnation();
        }
        self.expire_superseded_incarnation(now.instant);
        if let Some(adopted) = self.adopted.as_ref().filter(|_| self.get_incarnation() != previous_incarnation) {
            self.sources.follow_incarnation(now.instant, &adopted.header, &mut self.context);
        }
        self.sources.check_credentials(now, &trust, &mut self.context);
        self.trust = trust;
    }

    /// Returns whether a distributor's signed heartbeat reports a queue in which this viewer's hello may be waiting.
    pub fn is_waiting_in_queue(&self, now: Instant) -> bool {
        self.announced.as_ref().or(self.adopted.as_ref()).is_some_and(|newest| newest.is_waiting_in_queue(now))
            || self.sources.is_waiting_in_queue(now)
    }

    /// Returns whether the publisher states that every distributor that this viewer asks is late.
    pub fn are_distributors_late(&self) -> bool {
        self.sources.are_open_sources_late()
    }

    /// Returns whether a distributor that has admitted this viewer is known to be neither late nor stalled.
    pub fn has_working_session(&self) -> bool {
        self.key_cursor().is_some() || self.sources.has_working_session()
    }

    /// Returns whether the viewer has or seeks a session with the embedded distributor.
    pub fn uses_embedded_distributor(&self) -> bool {
        self.sources.uses_embedded()
    }

    /// Returns whether the publisher has stopped answering this admitted viewer. Its bound on the age of frames then
    /// loosens until it accepts none, which takes at least 20 s from the first challenge.
    pub fn lacks_answer(&self) -> bool {
        self.announced.as_ref().or(self.adopted.as_ref()).is_some_and(|newest| newest.lacks_answer())
    }

    /// Erases the keys that are kept for late frames of the incarnation before the adopted one.
    fn erase_superseded_incarnation(&mut self) {
        let subscription = self.superseded.take().map(|superseded| superseded.subscription);
        self.finish_subscription(subscription);
    }

    /// Erases the superseded incarnation at its expiry, or once a frame of the adopted one was accepted (I6).
    fn expire_superseded_incarnation(&mut self, now: Instant) {
        if let Some(superseded) = &self.superseded
            && (now >= superseded.expiry || self.adopted.as_ref().is_none_or(|adopted| adopted.has_accepted_frame()))
        {
            self.erase_superseded_incarnation();
        }
    }

    /// Processes a signal from a distributor.
    pub fn handle_signal(&mut self, now: Now, signal: &[u8]) {
        let result = decode_signal(signal).and_then(|signal| {
            let (subscription, context) = self.get_newest().ok_or(SignalError::UnknownIncarnation)?;
            (subscription.handle_signal(now, signal, context))
                .or_else(|error| self.sources.handle_signal(now, signal, &mut self.context).map_err(|_| error))
        });
        match result {
            Ok(None) => self.advance(now),
            Ok(Some(refusal)) => {
                self.report_gaps(GapCounter::take_passed_gap);
                self.context.output.push_event(ReceiverEvent::Refused(refusal));
                self.erase_subscriptions(now.instant);
            }
            Err(error) => self.context.output.counters.increment(error),
        }
    }

    /// Passes new keys between the sources and the subscriptions, and adopts an incarnation that has become readable.
    fn apply_keys(&mut self, now: Instant) {
        // A roster that has lost its data can repeat a number. The shares with that label are then the successor's.
        let announced_number = self.announced.as_ref().map(|announced| announced.header.incarnation.number);
        let adopted = self.adopted.iter_mut().filter(|it| Some(it.header.incarnation.number) != announced_number);
        for subscription in adopted.chain(&mut self.announced) {
            subscription.take_shares(now, &mut self.sources, &mut self.context);
        }
        if let Some(admitted) = self.announced.take_if(|announced| announced.get_next_generation().is_some()) {
            self.highest_adopted = Some(admitted.header.incarnation);
            self.highest_adopted_expiry = None;
            self.erase_superseded_incarnation();
            self.superseded = (self.adopted.replace(admitted))
                .map(|subscription| Superseded { subscription, expiry: now + FRESHNESS_WINDOW });
        }
        // The sources know of every generation but those of the embedded distributor.
        let is_adopted = self.announced.is_none() && self.key_cursor().is_some();
        self.sources.record_embedded_delivery(now, self.get_newest_key().filter(|_| is_adopted), &mut self.context);
        let uses_embedded = self.sources.uses_embedded();
        if let Some((subscription, context)) = self.get_newest() {
            subscription.set_embedded(now, uses_embedded, context);
        }
    }

    fn erase_subscriptions(&mut self, now: Instant) {
        self.sources.close(now, &mut self.context);
        erase_subscription(self.adopted.take(), &mut self.context);
        erase_subscription(self.announced.take(), &mut self.context);
        erase_subscription(self.superseded.take().map(|superseded| superseded.subscription), &mut self.context);
        self.has_ended = true;
    }

    /// Returns the next signal for the publisher.
    pub fn poll_signal(&mut self) -> Option<Bytes> {
        self.context.output.signals.pop_front().map(|(_, signal)| signal)
    }

    /// Returns the next request for the key stream of an external distributor.
    pub fn poll_key_stream_request(&mut self) -> Option<(DistributorId, KeyStreamRequest)> {
        self.context.requests.pop_front()
    }

    /// Iterates over the key streams that a new relay must be asked to follow, each with its cursor.
    pub fn iterate_key_streams(&self) -> impl Iterator<Item = (DistributorId, Option<KeyCursor>)> {
        self.sources.iterate_streams()
    }

    /// Returns the external distributor that supplies the keys, if one does.
    pub fn get_distributor(&self) -> Option<DistributorId> {
        self.sources.get_current()
    }

    /// Records the relay's statement that the key stream of `distributor` does not arrive.
    pub fn handle_key_stream_stall(&mut self, distributor: DistributorId) {
        self.sources.handle_stall(distributor);
    }

    /// Processes a key stream's `heartbeat`, which explains why a hello has no reply yet, or why no bundle arrives.
    /// Returns a stated outage of the followed incarnation, and until when that is known to have lasted.
    ///
    /// Each such statement causes a clock request. The relay passes the newest to the next incarnation, so that its proof
    /// needs no round trip to the viewer.
    pub fn handle_key_stream_heartbeat(&mut self, now: Now, heartbeat: &[u8]) -> Option<(PublisherOutage, Instant)> {
        // A viewer that joined during the outage does not know when the last share was offered.
        let number = self.get_newest_key().filter(|_| self.announced.is_none()).map(|key| key.incarnation);
        let (outage, time) = (self.sources.handle_heartbeat(now.instant, heartbeat, &self.context))
            .filter(|(outage, _)| Some(outage.last_share.incarnation) == number)?;
        let (subscription, context) = self.get_newest()?;
        context.clock_request = Some(subscription.clock_requests.create_nonce(now.instant, &mut context.entropy));
        Some((outage, time))
    }

    /// Returns the nonce of the next clock request for the relay.
    pub fn poll_clock_request(&mut self) -> Option<ClockNonce> {
        self.context.clock_request.take()
    }

    /// Tightens the bound on frame ages, if `proof` is authentic and answers a clock request of this viewer.
    pub fn handle_clock_proof(&mut self, now: Now, proof: &ClockProof) {
        let mut result = Err(SignalError::UnknownIncarnation);
        for subscription in self.announced.iter_mut().chain(&mut self.adopted) {
            result = result.or_else(|_| subscription.handle_clock_proof(now.instant, proof, &mut self.context));
        }
        match result {
            Ok(()) => self.apply_keys(now.instant),
            Err(error) => self.context.output.counters.increment(error),
        }
    }

    /// Sends the pending request, or else a challenge, at once. Call it after switching to another relay.
    pub fn handle_path_change(&mut self, now: Now) {
        self.context.output.signals.clear();
        self.context.requests.retain(|(_, request)| !matches!(request, KeyStreamRequest::Signal(_)));
        self.sources.handle_path_change();
        if let Some((subscription, _)) = self.get_newest() {
            subscription.handle_path_change();
        }
        self.advance(now);
    }

    /// Skips every frame that was sealed before `now`, the end of a suspension. This process may be a restored memory
    /// snapshot, whose original has accepted them.
    pub fn record_suspension(&mut self, now: Instant) {
        self.context.resumed_at = Some(now);
        self.erase_superseded_incarnation();
        if let Some(adopted) = &mut self.adopted {
            adopted.record_suspension(now);
        }
    }

    /// Returns the newest generation that this viewer has, of the newest incarnation that it can read.
    pub fn get_newest_key(&self) -> Option<ShareLabel> {
        let adopted = self.adopted.as_ref()?;
        let generation = adopted.get_next_generation()?.saturating_sub(1);
        Some(ShareLabel { incarnation: adopted.header.incarnation.number, generation })
    }

    /// Returns whether a key is missing for the newest `bundle`, or `None` if the viewer cannot read its incarnation.
    pub fn lacks_key(&self, bundle: &Bundle<'_>) -> Option<bool> {
        self.adopted
            .as_ref()
            .filter(|adopted| adopted.header.incarnation.number == bundle.incarnation)?
            .lacks_key(bundle)
    }

    /// Returns which slices of the embedded distributor this viewer needs, once that has admitted it.
    pub fn key_cursor(&self) -> Option<KeyCursor> {
        self.adopted.as_ref()?.get_cursor()
    }

    /// Applies a slice of a key update. If no correct slice follows an error or a gap, the viewer handshakes again.
    pub fn handle_key_slice(&mut self, now: Now, slice: &[u8]) -> Result<(), SliceError> {
        let result = decode_slice(slice).and_then(|slice| {
            self.sources.handle_slice(now.instant, &slice, &mut self.context)?;
            (self.adopted.as_mut())
                .map_or(Ok(()), |adopted| adopted.handle_slice(now.instant, &slice, &mut self.context))
        });
        self.apply_keys(now.instant);
        result.inspect_err(|error| self.context.output.counters.increment(*error))
    }

    /// Verifies a bundle and releases its frames, or keeps them for up to 10 s until their keys arrive.
    /// Returns the bundle's authenticated incarnation and sequence number, also for a fresh heartbeat or a duplicate.
    pub fn handle_bundle(&mut self, now: Now, bytes: Bytes) -> Result<(Incarnation, u64), BundleError> {
        let result = self.accept_bundle(now, &bytes);
        self.apply_keys(now.instant);
        result.inspect_err(|error| self.context.output.counters.increment(*error))
    }

    fn accept_bundle(&mut self, now: Now, bytes: &Bytes) -> Result<(Incarnation, u64), BundleError> {
        let bundle = decode_in_counter_order(bytes).map_err(|_| BundleError::Malformed)?;
        let (mut error, followed) = (BundleError::UnknownIncarnation, self.get_incarnation());
        self.expire_superseded_incarnation(now.instant);
        let superseded = self.superseded.as_mut().map(|superseded| &mut superseded.subscription);
        for subscription in self.announced.iter_mut().chain(&mut self.adopted).chain(superseded) {
            let has_expired = subscription.signed_header.credential.get_unverified().expiry <= now.wall;
            if subscription.header.incarnation.number == bundle.incarnation && !has_expired {
                if self.context.verify_bundle(&subscription.header, &bundle, bytes) {
                    if followed == Some(subscription.header.incarnation) {
                        let (header, lacks_key) = (&subscription.header, subscription.lacks_key(&bundle) == Some(true));
                        self.sources.record_media_bundle(now.instant, header, &bundle, lacks_key, &mut self.context);
                    }
                    return subscription
                        .accept_bundle(now.instant, &bundle, bytes, &mut self.context)
                        .map(|()| (subscription.header.incarnation, bundle.sequence));
                }
                error = BundleError::BadSignature;
            }
        }
        Err(error)
    }

    /// Records the frame counts of the final bundle `bytes` of a replaced incarnation. The frames that have not arrived
    /// by the first one of the next incarnation are then reported as missing.
    pub fn handle_previous_end(&mut self, now: Now, bytes: &Bytes) {
        let Ok(bundle) = decode_in_counter_order(bytes) else {
            return self.context.output.counters.increment(BundleError::Malformed);
        };
        let superseded = self.superseded.as_mut().map(|superseded| &mut superseded.subscription);
        for subscription in self.announced.iter_mut().chain(&mut self.adopted).chain(superseded) {
            if subscription.header.incarnation.number == bundle.incarnation
                && bundle.is_final()
                && self.context.verify_bundle(&subscription.header, &bundle, bytes)
            {
                subscription.get_gap_counter().record_bundle(now.instant, &bundle, self.context.is_video_declined);
            }
        }
    }

    /// Reports the missing frames, queues the leave signal, which ends this viewer's session, and erases the keys.
    pub fn leave(&mut self, now: Now) {
        self.report_gaps(GapCounter::take_exit_gap);
        if let Some(subscription) = &mut self.adopted {
            subscription.set_embedded(now.instant, false, &mut self.context);
        }
        self.erase_subscriptions(now.instant);
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ReceiverEvent> {
        if self.superseded.is_some() && self.adopted.as_ref().is_some_and(|adopted| adopted.has_accepted_frame()) {
            self.erase_superseded_incarnation();
        }
        self.context.output.events.pop_front()
    }

    /// Retransmits requests, challenges the publisher if frame ages are in doubt, and handshakes again if keys are late.
    pub fn advance(&mut self, now: Now) {
        self.expire_superseded_incarnation(now.instant);
        self.sources.check_credentials(now, &self.trust, &mut self.context);
        self.apply_keys(now.instant);
        if let Some(subscription) = self.announced.as_mut().or(self.adopted.as_mut()) {
            subscription.advance(now.instant, self.sources.iterate_streams().next().is_some(), &mut self.context);
            self.sources.advance(now.instant, subscription.get_next_generation().is_some(), &mut self.context);
        }
    }

    /// Returns when `advance` must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let newest = self.announced.as_ref().or(self.adopted.as_ref())?;
        find_earliest([
            newest.poll_timeout(),
            self.sources.poll_timeout(),
            self.superseded.as_ref().map(|superseded| superseded.expiry),
        ])
    }

    /// Returns the counts of dropped input. `frame_without_key` counts authentic frames that could not be decrypted.
    pub fn counters(&self) -> &Counters {
        &self.context.output.counters
    }
}
