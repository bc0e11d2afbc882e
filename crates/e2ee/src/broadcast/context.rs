//! The state that all parts of a receiver share, and its events.

use std::sync::Arc;

use blindrelay_proto::clock_proof::ClockNonce;
use blindrelay_proto::{Delegated, Entropy, Identity, Instant, Ticket};

use super::signal::{EarlierRun, Refusal};
use crate::audit::{KeyLog, SignatureCache};
use crate::frame::{Position, ReceivedFrame};
use crate::gap_counter::Gap;
use crate::output::Output;

/// What a viewer's application should act on.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is a frame")]
pub enum ReceiverEvent {
    /// The next frame in sender order.
    Frame(ReceivedFrame),
    /// Frames before the next one are missing.
    Gap(Gap),
    /// A handshake finished. The relay needs the new [`key_cursor`](crate::BroadcastReceiver::key_cursor).
    Admitted,
    /// The publisher refused or evicted this viewer. No event follows.
    Refused(Refusal),
}

/// What a receiver's subscriptions share.
pub struct Context {
    pub ticket: Delegated<Ticket>,
    pub identity: Identity,
    pub device: u64,
    /// The `attempt` of the newest handshake.
    pub attempt: u64,
    /// The last frame that an earlier run accepted, while frames up to it can still be fresh.
    pub initial_position: Option<Position>,
    /// The same at any age. The missing frames are counted from it.
    pub gap_origin: Option<Position>,
    /// Until when an earlier run may have accepted a frame that is still fresh.
    pub earlier_run_expiry: Instant,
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
    pub output: Output<ReceiverEvent>,
}

impl Context {
    pub fn get_earlier_run(&self, now: Instant) -> EarlierRun {
        match (self.exited_device, self.initial_position) {
            _ if now >= self.earlier_run_expiry => EarlierRun::Absent,
            (Some(device), _) => EarlierRun::Exited { device },
            (None, Some(_)) => EarlierRun::Known,
            (None, None) => EarlierRun::Unknown,
        }
    }
}
