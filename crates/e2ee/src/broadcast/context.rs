//! The state that all parts of a receiver share, and its events.

use std::collections::VecDeque;
use std::sync::Arc;

use blindrelay_proto::clock_proof::ClockNonce;
use blindrelay_proto::identity::UnverifiedSignature;
use blindrelay_proto::{
    Bundle, ChannelSecret, Delegated, DistributorId, Entropy, Identity, Instant, KeyCursor, Route, StreamHeader, Ticket,
};
use bytes::Bytes;

use super::question::QuestionState;
use super::signal::{EarlierRun, Refusal};
use crate::audit::{Auditor, KeyLog, Scope, SignatureCache};
use crate::frame::{Position, ReceivedFrame};
use crate::gap_counter::Gap;
use crate::output::Output;

/// The most requests for key streams that wait to be polled.
const MAX_REQUEST_COUNT: usize = 256;

/// What a viewer's application should act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReceiverEvent {
    /// The next frame in sender order.
    Frame(ReceivedFrame),
    /// The same, for a frame with extensions.
    ExtendedFrame(ReceivedFrame, Bytes),
    /// A distributor has stated what has become of the question with this nonce.
    Question(u64, QuestionState),
    /// Frames before the next one are missing.
    Gap(Gap),
    /// A handshake finished. The relay needs the new [`key_cursor`](crate::BroadcastReceiver::key_cursor).
    Admitted,
    /// The publisher refused or evicted this viewer. No event follows.
    Refused(Refusal),
}

/// What a viewer asks of its relay for the key stream of an external distributor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyStreamRequest {
    /// Asks for the stream's header and state, and with a cursor for the slices from there on.
    Follow(Option<KeyCursor>),
    /// Ends that.
    Close,
    /// A signal for the distributor.
    Signal(Bytes),
}

/// What a receiver's subscriptions share.
pub struct Context {
    pub ticket: Delegated<Ticket>,
    pub identity: Identity,
    pub channel_secret: Option<ChannelSecret>,
    pub device: u64,
    /// The `attempt` of the newest handshake.
    pub attempt: u64,
    /// The last frame that an earlier run accepted, while frames up to it can still be fresh.
    pub initial_position: Option<Position>,
    /// The same at any age. The missing frames are counted from it.
    pub gap_origin: Option<Position>,
    /// Until when an earlier run may have accepted a frame that is still fresh.
    pub earlier_run_expiry: Instant,
    /// When all earlier runs had ended, or `None` if none can have accepted a fresh frame. It is this run's start until an
    /// external distributor reports better.
    pub earlier_run_end: Option<Instant>,
    /// An exited device whose frames are stale or precede `initial_position`. It need not be the newest earlier run.
    pub exited_device: Option<u64>,
    /// The end of the newest suspension.
    pub resumed_at: Option<Instant>,
    /// The nonce of a clock request that has not been polled.
    pub clock_request: Option<ClockNonce>,
    /// Whether the application has asked for no video.
    pub is_video_declined: bool,
    pub entropy: Entropy,
    pub signature_cache: Option<Arc<dyn SignatureCache>>,
    pub key_log: Option<Arc<dyn KeyLog>>,
    pub requests: VecDeque<(DistributorId, KeyStreamRequest)>,
    pub output: Output<ReceiverEvent>,
}

impl Context {
    pub fn create_auditor(&self, header: &StreamHeader) -> Auditor {
        let scope = Scope { stream: header.channel, incarnation: header.incarnation.number };
        Auditor { scope, key_log: self.key_log.clone() }
    }

    /// Queues `signal` for `distributor`, or for the embedded one.
    pub fn send_signal(&mut self, distributor: Option<DistributorId>, signal: Bytes) {
        match distributor {
            Some(id) => self.push_request(id, KeyStreamRequest::Signal(signal)),
            None => self.output.push_encoded_signal(Route::default(), signal),
        }
    }

    pub fn push_request(&mut self, distributor: DistributorId, request: KeyStreamRequest) {
        if self.requests.len() < MAX_REQUEST_COUNT {
            self.requests.push_back((distributor, request));
        } else {
            self.output.counters.increment("signal_queue_full");
        }
    }

    /// Returns whether the incarnation of `header` signed `bundle`, whose encoding is `bytes`.
    pub fn verify_bundle(&self, header: &StreamHeader, bundle: &Bundle<'_>, bytes: &[u8]) -> bool {
        let (stream, key) = (header.channel, header.incarnation.signing_key);
        let Some(signature) = bundle.signature else { return false };
        let verify_once = |kind, bytes: &[u8], verify: &dyn Fn() -> bool| {
            let cache = self.signature_cache.as_deref();
            cache.map_or_else(verify, |cache| cache.verify((kind, stream, key), signature, bytes, verify))
        };
        // Relays merge the bundles before a signature differently for each viewer, but all have the same digest.
        let verify_digest =
            |signed: UnverifiedSignature| verify_once("digest", &signed.digest, &|| signed.verify(&key));
        verify_once("bundle", bytes, &|| bundle.prepare_verification(&stream).is_some_and(verify_digest))
    }

    pub fn get_earlier_run(&self, now: Instant) -> EarlierRun {
        match (self.exited_device, self.initial_position) {
            _ if now >= self.earlier_run_expiry => EarlierRun::Absent,
            (Some(device), _) => EarlierRun::Exited { device },
            (None, Some(_)) => EarlierRun::Known,
            (None, None) => EarlierRun::Unknown,
        }
    }
}
