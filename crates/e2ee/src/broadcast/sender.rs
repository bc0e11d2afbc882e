//! The publisher's end of a broadcast: it creates generations, and seals and signs frames.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::bundle::Heartbeat;
use blindrelay_proto::clock_proof::{ClockNonce, ClockProof};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Entropy, Identity, Incarnation, Instant, Now, Route, Serial, StreamHeader, StreamId, SubscriberId,
};
use bytes::Bytes;

use super::distributor::{Distributor, SenderStats};
use super::schedule::KeySchedule;
use crate::audit::KeyLog;
use crate::epoch::Epoch;
use crate::frame::{OutgoingFrame, SealError};
use crate::sealer::FrameSealer;
use crate::wrap::SecretKey;

/// The interval between rotations of the frame key while viewers leave or are removed.
const MIN_ROTATION_INTERVAL: Duration = Duration::from_millis(400);
/// The same while hellos are queued. Each rotation adds a key to every grant, and grants then fill the uplink.
const QUEUED_ROTATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ROTATION_INTERVAL: Duration = Duration::from_secs(10);

/// What a publisher's application should act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderEvent {
    /// A viewer joined long after the newest keyframe.
    KeyframeRequested,
}

/// One incarnation of a publisher.
pub struct BroadcastSender {
    /// The embedded distributor, which gives the generations to viewers.
    pub distributor: Distributor,
    identity: Identity,
    entropy: Entropy,
    schedule: KeySchedule,
    /// The creation of the newest generation that may seal frames.
    last_rotation_at: Option<Instant>,
    /// Whether that generation is frozen.
    is_frozen: bool,
    has_admission_queue: bool,
    has_ended: bool,
    event: Option<SenderEvent>,
}

impl BroadcastSender {
    /// Starts an incarnation. `identity` must be new. Nothing is sealed and nobody admitted before the first view time.
    pub fn new(now: Now, channel: StreamId, incarnation_number: u64, identity: Identity, mut entropy: Entropy) -> Self {
        let incarnation = Incarnation { number: incarnation_number, signing_key: identity.public().signing };
        let header = StreamHeader { channel, incarnation, exchange_key: identity.public().exchange };
        let distributor = Distributor::new(now.instant, header, identity.clone(), entropy.fork());
        Self {
            schedule: KeySchedule::new(FrameSealer::new(now.instant, distributor.auditor.clone())),
            distributor,
            identity,
            entropy,
            last_rotation_at: None,
            is_frozen: false,
            has_admission_queue: false,
            has_ended: false,
            event: None,
        }
    }

    /// Reports all later secrets and seals to `key_log`. No secret exists before the first view time.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.distributor.auditor.key_log = Some(key_log.clone());
        self.schedule.sealer.auditor.key_log = Some(key_log);
    }

    /// Returns the header that announces this incarnation, for the publisher's credential to sign.
    pub fn header(&self) -> StreamHeader {
        self.distributor.header().clone()
    }

    /// Fixes the expiry of every existing generation, and schedules a new one.
    pub fn freeze_generations(&mut self) {
        self.schedule.freeze(self.distributor.generation() + 1);
        self.is_frozen = true;
    }

    /// Records that every removal confirmed before `view_time` was passed to `handle_revocations`.
    pub fn handle_view_time(&mut self, now: Now, view_time: Instant) {
        // An expired generation stays expired: this process may be a restored snapshot whose original went on sealing.
        if self.distributor.take_eviction() || !self.schedule.is_view_fresh(now.instant) {
            self.freeze_generations();
        }
        self.distributor.handle_view_time(view_time.min(now.instant));
        self.schedule.handle_view_time(view_time.min(now.instant));
        if self.distributor.generation() == 0 {
            self.advance(now);
            // Nobody needs the first update: every viewer gets that generation with its grant.
            self.distributor.skip_storage();
            self.schedule.handle_update_stored(now.instant, self.distributor.generation());
        }
    }

    /// Admits or refuses the viewer of the oldest finished job, and returns the reply with its route.
    /// Call it only while the uplink has room, so that the queue stays where duplicates are recognized.
    ///
    /// `is_covered` returns whether roster views cover a ticket's subscriber and serial. Until then the job waits.
    pub fn poll_reply(
        &mut self,
        now: Now,
        is_covered: impl FnMut(SubscriberId, Serial) -> bool,
    ) -> Option<(Route, Bytes)> {
        self.distributor.poll_reply(now, is_covered, |admission| {
            if self.schedule.poll_keyframe_request(now.instant) {
                self.event = Some(SenderEvent::KeyframeRequested);
            } else if admission.may_refuse_keyframe {
                self.schedule.defer_keyframe_request();
            }
            self.schedule.collect_epochs(now.instant, admission.member_since)
        })
    }

    /// Signs the current timestamp for `nonce`.
    pub fn sign_clock_proof(&mut self, now: Now, nonce: ClockNonce) -> ClockProof {
        self.distributor.record_clock_proof(now.instant);
        let timestamp_ms = self.schedule.sealer.get_timestamp_ms(now.instant);
        ClockProof::sign(self.distributor.header(), &self.identity, nonce, timestamp_ms)
    }

    /// Commits the changes of the key tree. Without a rotation that is due, the new secret seals no frame.
    fn create_generation(&mut self, now: Instant) {
        let is_rotation = self.get_rotation_time() <= now;
        let secret = SecretKey::new(self.entropy.generate_array());
        let publication = self.distributor.publish_secret(now, &secret);
        let epoch = Epoch::from_generation(self.distributor.generation(), &*secret);
        self.schedule.sealer.auditor.log_epoch(&epoch);
        // Evicted viewers can unwrap the secret of an incomplete commit, so the rotation stays due.
        if is_rotation && publication.is_complete {
            self.schedule.push_generation(epoch, publication.length);
            self.last_rotation_at = Some(now);
            self.is_frozen = false;
        }
    }

    /// Records that a relay has the updates up to `generation`, which starts their lead time.
    pub fn handle_update_stored(&mut self, now: Now, generation: u64) {
        self.schedule.handle_update_stored(now.instant, self.distributor.handle_update_stored(generation));
    }

    /// Seals `frame` into the open bundle and returns its counter. Read `now` after receiving the payload.
    pub fn seal_frame(&mut self, now: Now, frame: impl Into<OutgoingFrame>) -> Result<u64, SealError> {
        self.seal_rendition(now, &frame.into(), false)
    }

    /// Like [`seal_frame`](Self::seal_frame). With `continues_picture`, a frame that follows a lower rendition belongs to
    /// the same picture, and a viewer accepts only one of them.
    pub fn seal_rendition(
        &mut self,
        now: Now,
        frame: &OutgoingFrame,
        continues_picture: bool,
    ) -> Result<u64, SealError> {
        let result = self.schedule.seal_frame(now.instant, frame, continues_picture);
        result.inspect_err(|error| self.distributor.counters_mut().increment(*error))
    }

    /// Tells relays and viewers that `rendition` has no more frames for now.
    pub fn stop_rendition(&mut self, rendition: u8) {
        self.schedule.sealer.layers.stop_layer(rendition);
    }

    /// Returns whether no generation is valid at `now`.
    pub fn is_paused(&self, now: Now) -> bool {
        self.schedule.is_paused(now.instant)
    }

    /// Returns whether the bundle must be finished before the next frame.
    pub fn is_bundle_full(&self) -> bool {
        self.schedule.sealer.is_bundle_full()
    }

    /// Makes all later heartbeats say that the broadcast has ended. Seal no frame afterwards.
    pub fn end_broadcast(&mut self) {
        self.has_ended = true;
    }

    /// Signs and returns the open bundle. It carries a heartbeat if it has no frames, or while hellos are queued.
    pub fn finish_bundle(&mut self, now: Now) -> Bytes {
        self.finish_partial_bundle(now, &[])
    }

    /// Like [`finish_bundle`](Self::finish_bundle), for a bundle whose last picture continues with `pending_frames`.
    pub fn finish_partial_bundle(&mut self, now: Now, pending_frames: &[OutgoingFrame]) -> Bytes {
        let heartbeat = Heartbeat { has_ended: self.has_ended, ..self.distributor.create_heartbeat(now) };
        self.schedule.sealer.finish_partial_bundle(Some(&self.identity), Some(heartbeat), pending_frames)
    }

    /// Raises [`SenderEvent::KeyframeRequested`] as soon as the rate of keyframes allows, unless one is sealed first.
    pub fn request_keyframe(&mut self) {
        self.schedule.defer_keyframe_request();
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<SenderEvent> {
        self.event.take()
    }

    /// Expires sessions, and creates a generation if one is due.
    pub fn advance(&mut self, now: Now) {
        self.distributor.advance(now);
        if self.distributor.take_eviction() {
            self.freeze_generations();
        }
        self.has_admission_queue = !self.distributor.get_admission_delay(now).is_zero();
        if self.get_generation_time().is_some_and(|time| time <= now.instant) {
            self.create_generation(now.instant);
        }
        self.schedule.refresh(now.instant);
        if self.schedule.poll_deferred_keyframe_request(now.instant) {
            self.event = Some(SenderEvent::KeyframeRequested);
        }
    }

    fn get_rotation_time(&self) -> Instant {
        let interval = match (self.is_frozen || self.distributor.has_eviction(), self.has_admission_queue) {
            (false, _) => MAX_ROTATION_INTERVAL,
            (true, false) => MIN_ROTATION_INTERVAL,
            (true, true) => QUEUED_ROTATION_INTERVAL,
        };
        self.last_rotation_at.map_or(Instant::ZERO, |time| time + interval)
    }

    fn get_generation_time(&self) -> Option<Instant> {
        let time = find_earliest([Some(self.get_rotation_time()), self.distributor.get_insertion_time()]);
        time.filter(|_| self.distributor.can_publish())
    }

    /// Returns when `advance` must run next. Expiries need no timer: they matter only to the next generation.
    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.get_generation_time(), self.distributor.poll_timeout()])
    }

    /// Returns the current sizes and totals.
    pub fn get_stats(&self) -> SenderStats {
        SenderStats { active_generation: self.schedule.sealer.get_generation(), ..self.distributor.get_stats() }
    }

    /// Returns the counts of dropped input and refused viewers.
    pub fn counters(&self) -> &Counters {
        self.distributor.counters()
    }
}
