//! The publisher's end of a broadcast.

mod admission;
mod earlier_runs;
mod membership;
mod relay_wait;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::bundle::Heartbeat;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Entropy, Identity, Incarnation, Instant, KeyUpdate, Now, Route, Serial, StreamHeader, StreamId,
    SubscriberId, VerifyingKey,
};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use self::earlier_runs::EarlierRuns;
use self::membership::ProbeRound;
use self::relay_wait::RelayWait;
use super::handshake::{FinishedHandshake, HelloId};
use super::hello_table::HelloTable;
use super::schedule::KeySchedule;
use super::sessions::SessionTable;
use super::signal::{Refusal, ViewerSignal};
use super::tree::KeyTree;
use crate::audit::{Auditor, KeyLog, Scope};
use crate::epoch::Epoch;
use crate::frame::{OutgoingFrame, SealError};
use crate::output::{Output, SignalError, decode_signal};
use crate::sealer::FrameSealer;
use crate::wrap::SecretKey;

/// The interval between rotations of the frame key while viewers leave or are removed.
const MIN_ROTATION_INTERVAL: Duration = Duration::from_millis(400);
/// The same while hellos are queued. Each rotation adds a key to every grant, and grants then fill the uplink.
const QUEUED_ROTATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ROTATION_INTERVAL: Duration = Duration::from_secs(10);
/// The interval between generations that only enter joiners into the key tree.
const INSERTION_INTERVAL: Duration = Duration::from_millis(200);
/// No generation is created while this many updates are on their way to a relay, so a slow uplink merges them.
const MAX_UNSTORED_UPDATE_COUNT: u64 = 2;

/// What a publisher's application should act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderEvent {
    /// A viewer joined long after the newest keyframe.
    KeyframeRequested,
}

/// A publisher's sizes and totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct SenderStats {
    /// Confirmed sessions, including those of viewers that ended without a leave signal.
    pub session_count: usize,
    /// Sessions that wait for their third handshake message.
    pub unconfirmed_count: usize,
    /// Handshakes that are queued, running or waiting for their reply.
    pub pending_handshake_count: usize,
    /// Subscribers with a revoked serial.
    pub revocation_count: usize,
    /// Replies that released keys.
    pub admission_count: u64,
    /// The newest generation that was created.
    pub generation: u64,
    /// The generation that seals frames.
    pub active_generation: u64,
    /// The total length of all key updates.
    pub key_update_bytes: u64,
    /// Devices that were evicted or refused because their ticket was in use on too many others.
    pub replaced_device_count: u64,
}

/// One incarnation of a publisher: admits viewers, distributes keys and seals frames.
pub struct BroadcastSender {
    header: StreamHeader,
    identity: Identity,
    entropy: Entropy,
    started_at: Instant,
    schedule: KeySchedule,
    tree: KeyTree,
    sessions: SessionTable,
    hellos: HelloTable,
    /// They wait for a fresh roster view, and for room on the uplink and in the next key update.
    finished_handshakes: VecDeque<(HelloId, Box<FinishedHandshake>)>,
    earlier_runs: EarlierRuns,
    /// Signals that are addressed by leaf instead of by route.
    leaf_signals: VecDeque<(u32, Bytes)>,
    relay_wait: RelayWait,
    /// In the order of their deadlines, and at most one for each ticket.
    probe_rounds: VecDeque<ProbeRound>,
    revoked_serials: FxHashMap<SubscriberId, Serial>,
    revoked_issuers: FxHashSet<VerifyingKey>,
    generation: u64,
    /// The newest generation whose update a relay has.
    stored_generation: u64,
    last_generation_at: Instant,
    /// The creation of the newest generation that may seal frames.
    last_rotation_at: Option<Instant>,
    /// Whether that generation is frozen.
    is_frozen: bool,
    has_admission_queue: bool,
    has_ended: bool,
    updates: VecDeque<KeyUpdate>,
    admission_count: u64,
    key_update_bytes: u64,
    output: Output<SenderEvent>,
}

impl BroadcastSender {
    /// Starts an incarnation. `identity` must be new. Nothing is sealed and nobody admitted before the first view time.
    pub fn new(now: Now, channel: StreamId, incarnation_number: u64, identity: Identity, entropy: Entropy) -> Self {
        let incarnation = Incarnation { number: incarnation_number, signing_key: identity.public().signing };
        let auditor = Auditor { scope: Scope { stream: channel, incarnation: incarnation_number }, key_log: None };
        Self {
            header: StreamHeader { channel, incarnation, exchange_key: identity.public().exchange },
            identity,
            entropy,
            started_at: now.instant,
            schedule: KeySchedule::new(FrameSealer::new(now.instant, auditor)),
            tree: KeyTree::new(),
            sessions: SessionTable::default(),
            hellos: HelloTable::default(),
            finished_handshakes: VecDeque::new(),
            earlier_runs: EarlierRuns::default(),
            leaf_signals: VecDeque::new(),
            relay_wait: RelayWait::default(),
            probe_rounds: VecDeque::new(),
            revoked_serials: FxHashMap::default(),
            revoked_issuers: FxHashSet::default(),
            generation: 0,
            stored_generation: 0,
            last_generation_at: Instant::ZERO,
            last_rotation_at: None,
            is_frozen: false,
            has_admission_queue: false,
            has_ended: false,
            updates: VecDeque::new(),
            admission_count: 0,
            key_update_bytes: 0,
            output: Output::new(),
        }
    }

    /// Reports all later secrets and seals to `key_log`. No secret exists before the first view time.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.schedule.sealer.auditor.key_log = Some(key_log);
    }

    /// Returns the header that announces this incarnation, for the publisher's credential to sign.
    pub fn header(&self) -> StreamHeader {
        self.header.clone()
    }

    /// Fixes the expiry of every existing generation, and schedules a new one.
    pub fn freeze_generations(&mut self) {
        self.schedule.freeze(self.generation + 1);
        self.is_frozen = true;
    }

    /// Records that every removal confirmed before `view_time` was passed to `handle_revocations`.
    pub fn handle_view_time(&mut self, now: Now, view_time: Instant) {
        // An expired generation stays expired: this process may be a restored snapshot whose original went on sealing.
        if !self.schedule.is_view_fresh(now.instant) {
            self.freeze_generations();
        }
        self.schedule.handle_view_time(view_time.min(now.instant));
        if self.generation == 0 {
            self.advance(now);
            // Nobody needs the first update: every viewer gets that generation with its grant.
            self.stored_generation = self.generation;
            self.schedule.handle_update_stored(now.instant, self.generation);
        }
    }

    /// Returns the age of the newest roster view.
    pub fn get_view_age(&self, now: Now) -> Option<Duration> {
        self.schedule.get_view_time().map(|view_time| now.instant - view_time)
    }

    /// Processes a viewer's signal. Replies go back along `route`.
    pub fn handle_signal(&mut self, now: Now, route: Route, signal: &[u8]) {
        let result = decode_signal(signal).and_then(|decoded| match decoded {
            _ if route.0.len() > Route::MAX_LENGTH => Err(SignalError::Malformed),
            ViewerSignal::Hello { incarnation, .. } if incarnation != self.header.incarnation.number => {
                Err(SignalError::UnknownIncarnation)
            }
            ViewerSignal::Hello { .. } => self.handle_hello(now, route, signal),
            ViewerSignal::Session { leaf, sealed } => self.handle_session_signal(now.instant, route, leaf, sealed),
        });
        if let Err(error) = result {
            self.output.counters.increment(error);
        }
    }

    /// Returns the next signal to send, with its route. First replies to hellos come from `poll_reply` instead.
    pub fn poll_signal(&mut self) -> Option<(Route, Bytes)> {
        self.output.signals.pop_front()
    }

    /// Returns the next signal that travels along the stream to every relay, with the leaf of its viewer.
    pub fn poll_leaf_signal(&mut self) -> Option<(u32, Bytes)> {
        self.leaf_signals.pop_front()
    }

    /// Commits the changes of the key tree. Without a rotation that is due, the new secret seals no frame.
    fn create_generation(&mut self, now: Instant) {
        let is_rotation = self.get_rotation_time() <= now;
        self.generation += 1;
        self.last_generation_at = now;
        let auditor = &self.schedule.sealer.auditor;
        let secret = SecretKey::new(self.entropy.generate_array());
        let epoch = Epoch::from_generation(self.generation, &*secret);
        auditor.log_epoch(&epoch);
        let commit = self.tree.commit(self.generation, &secret, &mut self.entropy, auditor);
        let update = commit.sign_update(auditor.scope, self.generation, &secret, &self.identity);
        if let Some(key_log) = &auditor.key_log {
            key_log.log_key_update(&self.header, &update);
        }
        self.key_update_bytes += update.bytes().len() as u64;
        // Evicted viewers can unwrap the secret of an incomplete commit, so the rotation stays due.
        if is_rotation && commit.is_complete {
            self.schedule.push_generation(epoch, update.bytes().len());
            self.last_rotation_at = Some(now);
            self.is_frozen = false;
        }
        self.updates.push_back(update);
    }

    /// Returns the next key update for the ingest relay.
    pub fn poll_key_update(&mut self) -> Option<KeyUpdate> {
        self.updates.pop_front()
    }

    /// Records that a relay has the updates up to `generation`, which starts their lead time.
    pub fn handle_update_stored(&mut self, now: Now, generation: u64) {
        // An update that has not been polled cannot have reached a relay.
        let generation = generation.min(self.generation - self.updates.len() as u64);
        self.stored_generation = self.stored_generation.max(generation);
        self.schedule.handle_update_stored(now.instant, generation);
    }

    /// Returns the oldest generation whose update no relay has acknowledged.
    pub fn get_unstored_generation(&self) -> Option<u64> {
        (self.stored_generation < self.generation).then_some(self.stored_generation + 1)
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
        result.inspect_err(|error| self.output.counters.increment(*error))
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
        let heartbeat = Heartbeat {
            timestamp_ms: self.schedule.sealer.get_timestamp_ms(now.instant),
            pause_time: (!self.schedule.is_view_fresh(now.instant)).then_some(now.wall),
            admission_delay_ms: self.get_admission_delay(now).as_millis().try_into().unwrap_or(u32::MAX),
            has_ended: self.has_ended,
        };
        self.schedule.sealer.finish_partial_bundle(Some(&self.identity), Some(heartbeat), pending_frames)
    }

    /// Raises [`SenderEvent::KeyframeRequested`] as soon as the rate of keyframes allows, unless one is sealed first.
    pub fn request_keyframe(&mut self) {
        self.schedule.defer_keyframe_request();
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<SenderEvent> {
        self.output.events.pop_front()
    }

    /// Expires sessions, and creates a generation if one is due.
    pub fn advance(&mut self, now: Now) {
        self.expire_sessions(now);
        self.advance_earlier_runs(now.instant);
        self.expire_hellos(now.instant);
        self.has_admission_queue = !self.get_admission_delay(now).is_zero();
        if self.get_generation_time().is_some_and(|time| time <= now.instant) {
            self.create_generation(now.instant);
        }
        self.schedule.refresh(now.instant);
        if self.schedule.poll_deferred_keyframe_request(now.instant) {
            self.output.push_event(SenderEvent::KeyframeRequested);
        }
    }

    fn get_rotation_time(&self) -> Instant {
        let interval = match (self.is_frozen, self.has_admission_queue) {
            (false, _) => MAX_ROTATION_INTERVAL,
            (true, false) => MIN_ROTATION_INTERVAL,
            (true, true) => QUEUED_ROTATION_INTERVAL,
        };
        self.last_rotation_at.map_or(Instant::ZERO, |time| time + interval)
    }

    fn get_generation_time(&self) -> Option<Instant> {
        if !self.schedule.has_view() || self.generation - self.stored_generation >= MAX_UNSTORED_UPDATE_COUNT {
            return None;
        }
        let insertion_time = self.tree.has_many_insertions().then(|| self.last_generation_at + INSERTION_INTERVAL);
        find_earliest([Some(self.get_rotation_time()), insertion_time])
    }

    /// Returns when `advance` must run next. Expiries need no timer: they matter only to the next generation.
    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([
            self.get_generation_time(),
            self.probe_rounds.front().map(|round| round.deadline),
            self.earlier_runs.poll_timeout(),
        ])
    }

    /// Returns the current sizes and totals.
    pub fn get_stats(&self) -> SenderStats {
        SenderStats {
            session_count: self.sessions.get_confirmed_count(),
            unconfirmed_count: self.sessions.get_unconfirmed_count(),
            pending_handshake_count: self.hellos.get_running_count(),
            revocation_count: self.revoked_serials.len(),
            admission_count: self.admission_count,
            generation: self.generation,
            active_generation: self.schedule.sealer.get_generation(),
            key_update_bytes: self.key_update_bytes,
            replaced_device_count: self.output.counters.get(Refusal::Replaced.into()),
        }
    }

    /// Returns the counts of dropped input and refused viewers.
    pub fn counters(&self) -> &Counters {
        &self.output.counters
    }
}
