//! The publisher's end of a broadcast: it creates generations, and seals and signs frames.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::bundle::Heartbeat;
use blindrelay_proto::clock_proof::{ClockNonce, ClockProof};
use blindrelay_proto::distribution::{Applicant, Clearance, Distribution};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    ChannelSecret, Counters, DistributorId, Entropy, Identity, Instant, Now, Route, StreamHeader, StreamId, StreamKind,
};
use bytes::Bytes;

use super::distributor::{Distributor, SenderStats};
use super::offer::{DistributorReport, Offer};
use super::origin::StreamOrigin;
use super::schedule::KeySchedule;
use super::share_source::ShareSource;
use crate::audit::KeyLog;
use crate::epoch::Epoch;
use crate::frame::{OutgoingFrame, SealError};
use crate::sealer::FrameSealer;
use crate::wrap::SecretKey;

/// The interval between rotations of the frame key while leaves are evicted.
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
    /// Present with external distributors. Otherwise each update of the embedded one is a generation, which roster
    /// views extend until an eviction freezes it.
    shares: Option<ShareSource>,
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
    pub fn new(now: Now, channel: StreamId, incarnation_number: u64, identity: Identity, entropy: Entropy) -> Self {
        Self::with_distributors(now, channel, incarnation_number, identity, None, Vec::new(), entropy)
    }

    /// Like [`new`](Self::new), and uses the external `distributors` if there is a `channel_secret`.
    pub fn with_distributors(
        now: Now,
        channel: StreamId,
        incarnation_number: u64,
        identity: Identity,
        channel_secret: Option<&ChannelSecret>,
        distributors: Vec<DistributorId>,
        mut entropy: Entropy,
    ) -> Self {
        let channel_secret = channel_secret.filter(|_| !distributors.is_empty());
        let shares = channel_secret.map(|secret| ShareSource::new(now.instant, secret.clone(), &distributors));
        let distribution = channel_secret.map(|secret| Distribution { secret_id: secret.compute_id(), distributors });
        let kind = distribution.map_or(StreamKind::Media, StreamKind::DistributedMedia);
        let header = StreamHeader::new(channel, incarnation_number, identity.public(), kind);
        let distributor = Distributor::new(now.instant, header, identity.clone(), entropy.fork());
        let mut sealer = FrameSealer::new(now.instant, distributor.auditor.clone());
        sealer.bundle_generation = shares.is_some().then_some(0);
        Self {
            schedule: KeySchedule::new(sealer),
            distributor,
            shares,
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
        self.schedule.freeze(self.shares.as_ref().map_or(self.distributor.generation(), ShareSource::generation) + 1);
        self.is_frozen = true;
    }

    /// Records that every removal confirmed before `view_time` was passed to `handle_revocations`.
    pub fn handle_view_time(&mut self, now: Now, view_time: Instant) {
        // An expired generation stays expired: this process may be a restored snapshot whose original went on sealing.
        if self.distributor.take_eviction() || !self.distributor.is_view_fresh(now.instant) {
            self.freeze_generations();
        }
        let view_time = view_time.min(now.instant);
        self.distributor.handle_view_time(view_time);
        self.schedule.handle_view_time(now.instant, view_time);
        self.schedule.extend_generations(view_time);
        if self.shares.is_none() && self.distributor.generation() == 0 {
            self.advance(now);
            // Nobody needs the first update: every viewer gets that generation with its grant.
            self.distributor.skip_storage();
            self.schedule.handle_update_stored(now.instant, self.distributor.generation());
        }
    }

    /// Records that this is still the channel's publisher at `view_time`, and has applied every manifest that a roster
    /// majority had stored by then. With external distributors, new generations need no more than that.
    pub fn handle_manifest_view_time(&mut self, now: Now, view_time: Instant) {
        if self.shares.is_some() {
            self.schedule.handle_view_time(now.instant, view_time.min(now.instant));
        }
    }

    /// Returns the oldest offer for the external distributors from `generation` on.
    pub fn find_offer(&self, now: Now, generation: u64) -> Option<Offer> {
        self.shares.as_ref()?.find_offer(now.instant, generation)
    }

    /// Processes an authentic `report` of the external `distributor`.
    pub fn handle_report(&mut self, now: Now, distributor: DistributorId, report: DistributorReport) {
        match (report, &mut self.shares) {
            (DistributorReport::Stored(label), Some(shares))
                if label.incarnation == self.distributor.header().incarnation.number =>
            {
                shares.handle_stored(now.instant, Some(distributor), label.generation, &mut self.schedule)
            }
            (DistributorReport::Admitted { may_refuse_keyframe }, Some(_))
                if self.schedule.record_admission(now.instant, may_refuse_keyframe) =>
            {
                self.event = Some(SenderEvent::KeyframeRequested)
            }
            _ => {}
        }
    }

    /// Records a new link to the external `distributor`, which may have restarted.
    pub fn handle_new_distributor_link(&mut self, distributor: DistributorId) {
        self.shares.iter_mut().for_each(|shares| shares.handle_new_link(distributor));
    }

    /// Returns the generation that seals frames.
    pub fn get_active_generation(&self) -> u64 {
        self.schedule.sealer.get_generation()
    }

    /// Returns the newest generation whose frames no viewer can lose to an outage of the roster. After the end of the
    /// broadcast that includes all, unless an outage shows already.
    pub fn get_distributed_generation(&self, now: Now) -> u64 {
        let is_settled = self.has_ended && self.schedule.has_roster(now.instant);
        self.shares.as_ref().filter(|_| !is_settled).map_or(u64::MAX, ShareSource::get_distributed_generation)
    }

    /// Returns how many external distributors have recently stored a generation at a relay.
    pub fn count_active_distributors(&self) -> usize {
        self.shares.as_ref().map_or(0, ShareSource::count_active_distributors)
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
            self.schedule.push_generation(epoch, publication.length, None);
            self.last_rotation_at = Some(now);
            self.is_frozen = false;
        }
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

    /// Returns the encoded extensions that the next audio or data frame takes.
    pub fn extensions_mut(&mut self) -> &mut Vec<u8> {
        &mut self.schedule.sealer.extensions
    }

    /// Tells relays and viewers that `rendition` has no more frames for now.
    pub fn stop_rendition(&mut self, rendition: u8) {
        self.schedule.sealer.layers.stop_layer(rendition);
    }

    /// Returns whether no generation is valid at `now`.
    pub fn is_paused(&self, now: Now) -> bool {
        self.schedule.is_paused(now.instant)
    }

    /// Returns whether the roster view permits a new generation at `now`.
    pub fn is_view_fresh(&self, now: Now) -> bool {
        self.schedule.is_view_fresh(now.instant)
    }

    /// Returns whether the bundle must be finished before the next frame.
    pub fn is_bundle_full(&self) -> bool {
        self.schedule.sealer.is_bundle_full()
    }

    /// Makes all later heartbeats say that the broadcast has ended. Seal no frame afterwards.
    pub fn end_broadcast(&mut self) {
        self.has_ended = true;
    }

    /// Like [`finish_bundle`](Self::finish_bundle), for a bundle whose last picture continues with `pending_frames`.
    pub fn finish_partial_bundle(&mut self, now: Now, pending_frames: &[OutgoingFrame]) -> Bytes {
        let pause_time = (!self.schedule.is_view_fresh(now.instant)).then_some(now.wall);
        let health = self.shares.as_ref().map(|shares| shares.get_health(now.instant, self.get_active_generation()));
        let heartbeat = Heartbeat {
            pause_time,
            distributor_health: health.unwrap_or_default(),
            has_ended: self.has_ended,
            ..self.distributor.create_heartbeat(now)
        };
        self.schedule.sealer.finish_partial_bundle(Some(&self.identity), Some(heartbeat), pending_frames)
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<SenderEvent> {
        self.event.take()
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
        time.filter(|_| self.shares.is_none() && self.distributor.can_publish())
    }

    /// Returns the current sizes and totals.
    pub fn get_stats(&self) -> SenderStats {
        SenderStats { active_generation: self.get_active_generation(), ..self.distributor.get_stats() }
    }

    /// Returns the counts of dropped input and refused viewers.
    pub fn counters(&self) -> &Counters {
        self.distributor.counters()
    }
}

impl StreamOrigin for BroadcastSender {
    fn distributor(&self) -> &Distributor {
        &self.distributor
    }

    fn distributor_mut(&mut self) -> &mut Distributor {
        &mut self.distributor
    }

    fn poll_reply(&mut self, now: Now, check: impl FnMut(&Applicant) -> Clearance) -> Option<(Route, Bytes)> {
        self.distributor.poll_reply(now, check, |admission| {
            if self.schedule.record_admission(now.instant, admission.may_refuse_keyframe) {
                self.event = Some(SenderEvent::KeyframeRequested);
            }
            match &self.shares {
                Some(shares) => shares.embedded.collect_shares(now.instant, &admission),
                None => self.schedule.collect_epochs(now.instant, admission.member_since),
            }
        })
    }

    fn handle_update_stored(&mut self, now: Now, generation: u64) {
        let stored_generation = self.distributor.handle_update_stored(generation);
        let Some(shares) = &mut self.shares else {
            return self.schedule.handle_update_stored(now.instant, stored_generation);
        };
        self.schedule.sealer.bundle_generation = Some(stored_generation);
        while let Some(label) = shares.embedded.poll_stored_share(stored_generation) {
            shares.handle_stored(now.instant, None, label.generation, &mut self.schedule);
        }
    }

    fn finish_bundle(&mut self, now: Now) -> Bytes {
        self.finish_partial_bundle(now, &[])
    }

    fn advance(&mut self, now: Now) {
        self.distributor.advance(now);
        if self.distributor.take_eviction() {
            self.freeze_generations();
        }
        self.has_admission_queue = !self.distributor.get_admission_delay(now).is_zero();
        if let Some(shares) = &mut self.shares {
            shares.advance(now, &mut self.schedule, &mut self.entropy);
            shares.embedded.advance(now.instant, &mut self.distributor);
        } else if self.get_generation_time().is_some_and(|time| time <= now.instant) {
            self.create_generation(now.instant);
        }
        self.schedule.refresh(now.instant);
        if self.schedule.poll_deferred_keyframe_request(now.instant) {
            self.event = Some(SenderEvent::KeyframeRequested);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([
            self.get_generation_time(),
            self.shares.as_ref().and_then(|shares| shares.get_draw_time(&self.schedule)),
            self.shares.as_ref().and_then(|shares| shares.embedded.poll_timeout(&self.distributor)),
            self.distributor.poll_timeout(),
        ])
    }
}
