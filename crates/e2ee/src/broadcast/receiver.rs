//! A viewer's end of a broadcast.

use std::sync::Arc;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Bundle, Counters, Delegated, Entropy, Identity, Incarnation, Instant, KeyCursor, Now, StreamHeader, Ticket,
};
use bytes::Bytes;

use super::path::{SliceError, decode_slice};
use super::signal::{Refusal, ViewerMessage};
use super::signature_cache::SignatureCache;
use super::subscription::{Context, FRESHNESS_WINDOW, Subscription};
use crate::audit::KeyLog;
use crate::frame::{BundleError, Position, ReceivedFrame};
use crate::output::{Output, SignalError, decode_signal};

/// Exceeds the rate at which a viewer starts handshakes.
const ATTEMPTS_PER_SECOND: u64 = 1000;

/// What a viewer's application should act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReceiverEvent {
    /// The next frame in sender order.
    Frame(ReceivedFrame),
    /// A handshake finished. The relay needs the new [`key_cursor`](BroadcastReceiver::key_cursor).
    Admitted,
    /// The publisher refused or evicted this viewer. No event follows.
    Refused(Refusal),
}

/// The incarnation before the adopted one. Signals overtake media, so its last bundles may arrive after the handshake.
struct Superseded {
    subscription: Box<Subscription>,
    /// When every frame that was sealed before that handshake is stale.
    expiry: Instant,
}

/// Joins a broadcast, follows its keys and accepts its frames, across relays and publisher restarts.
pub struct BroadcastReceiver {
    context: Context,
    /// The incarnation that admitted this viewer last.
    adopted: Option<Box<Subscription>>,
    /// A higher incarnation that has not admitted it yet. While there is one, all signals are for it.
    announced: Option<Box<Subscription>>,
    superseded: Option<Superseded>,
    has_ended: bool,
}

impl BroadcastReceiver {
    /// Returns a receiver for `ticket`, whose secret is `identity`. It accepts only frames after `last_position`.
    pub fn new(
        ticket: Delegated<Ticket>,
        identity: Identity,
        last_position: Option<Position>,
        mut entropy: Entropy,
    ) -> Self {
        let context = Context {
            ticket,
            identity,
            device: entropy.generate_u64(),
            attempt: 0,
            initial_position: last_position,
            entropy,
            signature_cache: None,
            key_log: None,
            output: Output::new(),
        };
        Self { context, adopted: None, announced: None, superseded: None, has_ended: false }
    }

    /// Shares the results of signature checks with the other users of `cache`.
    pub fn set_signature_cache(&mut self, cache: SignatureCache) {
        self.context.signature_cache = Some(cache);
    }

    /// Reports every secret that this viewer learns to `key_log`. Call it before the first header.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.context.key_log = Some(key_log);
    }

    fn get_newest(&mut self) -> Option<(&mut Subscription, &mut Context)> {
        Some((self.announced.as_mut().or(self.adopted.as_mut())?, &mut self.context))
    }

    /// Starts a handshake if `header`, which the caller has verified, announces a higher incarnation of the channel.
    pub fn handle_header(&mut self, now: Now, header: &StreamHeader) {
        let newest_incarnation = self.get_newest().map(|(subscription, _)| subscription.header.incarnation);
        if !self.has_ended
            && header.channel == self.context.ticket.get_unverified().channel
            && Some(header.incarnation) > newest_incarnation
            && self.context.initial_position.is_none_or(|position| header.incarnation >= position.incarnation)
        {
            // The wall clock orders the handshakes of different runs. It has no effect below the ticket's cap.
            self.context.attempt = self.context.attempt.max(now.wall.0.saturating_mul(ATTEMPTS_PER_SECOND));
            self.context.erase_subscription(self.announced.take());
            self.announced = Some(Box::new(Subscription::new(header.clone(), self.adopted.is_some(), &self.context)));
            self.advance(now);
        }
    }

    /// Erases the keys and waiting frames of `incarnation`, whose credential is revoked, and accepts no more of it.
    /// If it had admitted this viewer, only higher incarnations are accepted afterwards (I6).
    pub fn revoke_incarnation(&mut self, incarnation: Incarnation) {
        self.context
            .erase_subscription(self.announced.take_if(|announced| announced.header.incarnation == incarnation));
        self.erase_superseded_incarnation();
        if self.adopted.as_ref().is_some_and(|adopted| adopted.header.incarnation == incarnation) {
            self.context.erase_subscription(self.adopted.take());
            self.context.initial_position = Some(Position { incarnation, counter: u64::MAX });
        }
    }

    /// Erases the keys that are kept for late frames of the incarnation before the adopted one.
    /// Call it when that incarnation's credential may have been revoked.
    pub fn erase_superseded_incarnation(&mut self) {
        self.context.erase_subscription(self.superseded.take().map(|superseded| superseded.subscription));
    }

    /// Erases the superseded incarnation at its expiry, or once a frame of the adopted one was accepted (I6).
    fn expire_superseded_incarnation(&mut self, now: Instant) {
        if let Some(superseded) = &self.superseded
            && (now >= superseded.expiry || self.adopted.as_ref().is_none_or(|adopted| adopted.has_accepted_frame()))
        {
            self.erase_superseded_incarnation();
        }
    }

    /// Processes a signal from the publisher.
    pub fn handle_signal(&mut self, now: Now, signal: &[u8]) {
        let result = decode_signal(signal).and_then(|signal| {
            let (subscription, context) = self.get_newest().ok_or(SignalError::UnknownIncarnation)?;
            subscription.handle_signal(now.instant, signal, context)
        });
        match result {
            Ok(None) => {
                if let Some(admitted) = self.announced.take_if(|announced| announced.get_cursor().is_some()) {
                    self.erase_superseded_incarnation();
                    self.superseded = (self.adopted.replace(admitted))
                        .map(|subscription| Superseded { subscription, expiry: now.instant + FRESHNESS_WINDOW });
                }
                self.advance(now);
            }
            Ok(Some(refusal)) => {
                self.context.output.push_event(ReceiverEvent::Refused(refusal));
                self.erase_subscriptions();
            }
            Err(error) => self.context.output.counters.increment(error),
        }
    }

    fn erase_subscriptions(&mut self) {
        self.context.erase_subscription(self.adopted.take());
        self.context.erase_subscription(self.announced.take());
        self.erase_superseded_incarnation();
        self.has_ended = true;
    }

    /// Returns the next signal for the publisher.
    pub fn poll_signal(&mut self) -> Option<Bytes> {
        self.context.output.signals.pop_front().map(|(_, signal)| signal)
    }

    /// Sends the pending request, or else a challenge, at once. Call it after switching to another relay.
    pub fn handle_path_change(&mut self, now: Now) {
        self.context.output.signals.clear();
        if let Some((subscription, context)) = self.get_newest() {
            subscription.handle_path_change();
            subscription.advance(now.instant, context);
        }
    }

    /// Returns the incarnation that admitted this viewer last, unless it was revoked.
    pub fn get_adopted_incarnation(&self) -> Option<Incarnation> {
        self.adopted.as_ref().map(|adopted| adopted.header.incarnation)
    }

    /// Returns which slices this viewer needs, once it is admitted.
    pub fn key_cursor(&self) -> Option<KeyCursor> {
        self.adopted.as_ref()?.get_cursor()
    }

    /// Applies a slice of a key update. If no correct slice follows an error or a gap, the viewer handshakes again.
    pub fn handle_key_slice(&mut self, now: Now, slice: &[u8]) -> Result<(), SliceError> {
        let result = decode_slice(slice).and_then(|slice| match &mut self.adopted {
            Some(subscription) => subscription.handle_slice(now.instant, &slice, &mut self.context),
            None => Ok(()),
        });
        result.inspect_err(|error| self.context.output.counters.increment(*error))
    }

    /// Verifies a bundle and releases its frames, or keeps them for up to 5 s until their keys arrive.
    /// Returns the bundle's authenticated incarnation and sequence number, also for a fresh heartbeat or a duplicate.
    pub fn handle_bundle(&mut self, now: Now, bytes: Bytes) -> Result<(Incarnation, u64), BundleError> {
        self.accept_bundle(now.instant, &bytes).inspect_err(|error| self.context.output.counters.increment(*error))
    }

    fn accept_bundle(&mut self, now: Instant, bytes: &Bytes) -> Result<(Incarnation, u64), BundleError> {
        let bundle = Bundle::decode(bytes).map_err(|_| BundleError::Malformed)?;
        let mut error = BundleError::UnknownIncarnation;
        self.expire_superseded_incarnation(now);
        let superseded = self.superseded.as_mut().map(|superseded| &mut superseded.subscription);
        for subscription in self.announced.iter_mut().chain(&mut self.adopted).chain(superseded) {
            if subscription.header.incarnation.number == bundle.incarnation {
                if subscription.verify_bundle(&bundle, bytes, &self.context) {
                    return subscription
                        .accept_bundle(now, &bundle, bytes, &mut self.context)
                        .map(|()| (subscription.header.incarnation, bundle.sequence));
                }
                error = BundleError::BadSignature;
            }
        }
        Err(error)
    }

    /// Queues a goodbye, which evicts this viewer's leaf, and erases the keys.
    pub fn leave(&mut self, _now: Now) {
        if let Some(subscription) = &mut self.adopted {
            subscription.send_message(&ViewerMessage::Goodbye, &mut self.context);
        }
        self.erase_subscriptions();
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ReceiverEvent> {
        self.context.output.events.pop_front()
    }

    /// Retransmits requests, challenges the publisher if frame ages are in doubt, and handshakes again if keys are late.
    pub fn advance(&mut self, now: Now) {
        self.expire_superseded_incarnation(now.instant);
        if let Some((subscription, context)) = self.get_newest() {
            subscription.advance(now.instant, context);
        }
    }

    /// Returns when `advance` must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let newest = self.announced.as_ref().or(self.adopted.as_ref())?;
        find_earliest([newest.poll_timeout(), self.superseded.as_ref().map(|superseded| superseded.expiry)])
    }

    /// Returns the counts of dropped input. `frame_without_key` counts authentic frames that could not be decrypted.
    pub fn counters(&self) -> &Counters {
        &self.context.output.counters
    }
}
