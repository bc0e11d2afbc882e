//! What a relay holds of a broadcast's newest incarnation.

use std::ops::Range;

use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use blindrelay_proto::identity::{BatchKey, UnverifiedSignature};
use blindrelay_proto::key_update::KeyUpdate;
use blindrelay_proto::{Bundle, Delegated, Incarnation, Instant, StreamHeader, UpdateCache};
use blindrelay_session::message::{Message, Start};
use blindrelay_session::receipt::{FrameCounts, GapLog, Receipt};
use blindrelay_session::{Fanout, StreamMonitor, VideoNeed};
use blindrelay_transport::LinkId;
use bytes::Bytes;

use super::Broadcast;
use super::neighbor::Neighbor;
use super::rollback::RollbackDetector;
use crate::Context;

/// Why a neighbor's bundle or key update is discarded.
pub enum Rejection {
    /// It belongs to another incarnation, which happens around a publisher's restart.
    OtherIncarnation,
    /// No honest neighbor would have sent it.
    Invalid,
}

pub struct Content {
    pub header: Box<Delegated<StreamHeader>>,
    pub fanout: Fanout,
    pub monitor: StreamMonitor,
    pub rollback_detector: RollbackDetector,
    batch_key: Option<BatchKey>,
    /// The bundle whose signature a batch has just verified.
    batch_verified_bundle: Option<Bytes>,
    /// The arrival of the newest keyframe, and when the next one is due by the interval before it.
    keyframe_period: Range<Instant>,
    /// Whether frames are missing since the newest keyframe.
    has_gap: bool,
    updates: UpdateCache,
    /// The frame counts of the newest cached bundle.
    frame_counts: [u64; MAX_LAYER_COUNT],
    gaps: GapLog,
    pub last_bundle: Option<Instant>,
    pub last_frame: Option<Instant>,
    /// The first arrival of a bundle that ends the broadcast.
    pub final_arrival: Option<Instant>,
}

impl Content {
    /// `header` must have been verified.
    pub fn new(header: Box<Delegated<StreamHeader>>) -> Self {
        Self {
            fanout: Fanout::new(header.get_unverified().channel),
            batch_key: BatchKey::decode(&header.get_unverified().incarnation.signing_key.0),
            header,
            batch_verified_bundle: None,
            monitor: StreamMonitor::new(VideoNeed::AllRenditions),
            keyframe_period: Instant::MAX..Instant::ZERO,
            has_gap: false,
            rollback_detector: RollbackDetector::default(),
            updates: UpdateCache::default(),
            frame_counts: [0; MAX_LAYER_COUNT],
            gaps: GapLog::default(),
            last_bundle: None,
            last_frame: None,
            final_arrival: None,
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.header.get_unverified().incarnation
    }

    pub fn create_announcement(&self) -> Message {
        Message::Announce(self.header.clone())
    }

    /// Returns the start of the bundles that this relay lacks.
    pub fn get_next_start(&self) -> Start {
        self.fanout.get_last_sequence().map_or(Start::Backfill, Start::After)
    }

    /// Returns the request for everything that this relay lacks.
    pub fn create_subscription(&self) -> Message {
        Message::Subscribe {
            incarnation: self.incarnation(),
            start: self.get_next_start(),
            next_generation: Some(self.updates.get_next_generation()),
            renditions: Default::default(),
        }
    }

    /// Returns which frames have arrived, from the frame counts `start` on.
    pub fn create_receipt(&self, start: &FrameCounts) -> Message {
        Message::Receipt(Box::new(Receipt {
            incarnation: self.incarnation().number,
            sequence: self.fanout.get_last_sequence().unwrap_or(0),
            frame_counts: self.frame_counts,
            gaps: self.gaps.list_gaps(start),
        }))
    }

    /// Decodes and verifies the bundle `bytes`.
    pub fn verify_bundle<'a>(&self, bytes: &'a Bytes) -> Result<Bundle<'a>, Rejection> {
        let header = self.header.get_unverified();
        let bundle = Bundle::decode(bytes).map_err(|_| Rejection::Invalid)?;
        if bundle.incarnation != header.incarnation.number {
            return Err(Rejection::OtherIncarnation);
        }
        if self.batch_verified_bundle.as_ref() != Some(bytes)
            && !self.fanout.contains(bundle.sequence, bytes)
            && !bundle.verify(&header.channel, &header.incarnation.signing_key)
        {
            return Err(Rejection::Invalid);
        }
        Ok(bundle)
    }

    /// Returns whether `bundle` has all frames that follow the cached ones.
    pub fn is_contiguous(&self, bundle: &Bundle<'_>) -> bool {
        bundle.get_preceding_counts().iter().zip(&self.frame_counts).all(|(preceding, cached)| preceding <= cached)
    }

    /// Caches the verified `bundle` from `origin`, whose encoding is `bytes`, if it is the newest. Returns whether it did.
    ///
    /// Anyone can merge old frames under a new signature. They are left out, or a source could multiply this relay's egress.
    pub fn insert_bundle(&mut self, now: Instant, origin: LinkId, bytes: &Bytes, bundle: &mut Bundle<'_>) -> bool {
        if Some(bundle.sequence) <= self.fanout.get_last_sequence() {
            return false;
        }
        let frame_count = bundle.frames.len();
        bundle.remove_earlier_frames(&self.header.get_unverified().channel, &self.frame_counts);
        let bytes = if bundle.frames.len() == frame_count { bytes.clone() } else { bundle.encode().into() };
        self.fanout.append(now, bytes, bundle, Some(origin));
        let preceding_counts = bundle.get_preceding_counts();
        if preceding_counts != self.frame_counts {
            self.has_gap = true;
            self.gaps.record_gap(&self.frame_counts, &preceding_counts);
        }
        if bundle.has_keyframe() {
            self.keyframe_period = now..now + (now - self.keyframe_period.start);
            self.has_gap = false;
        }
        self.frame_counts = bundle.get_frame_counts();
        self.last_bundle = Some(now);
        self.last_frame = self.last_frame.max((!bundle.frames.is_empty()).then_some(now));
        self.final_arrival = self.final_arrival.or(bundle.is_final().then_some(now));
        true
    }

    /// Returns the signed proof that the incarnation has passed the sequence number of `bundle`, if it has.
    pub fn create_rollback_proof(&self, bundle: &Bundle<'_>) -> Option<Message> {
        self.fanout.get_last_sequence().filter(|sequence| *sequence > bundle.sequence)?;
        Some(Message::create_newest_bundle(&self.header.get_unverified().channel, self.fanout.get_last_bundle()?))
    }

    /// Returns whether a keyframe after the cached one has probably been missed. A joiner gets no key for the older one.
    pub fn is_keyframe_superseded(&self, now: Instant) -> bool {
        self.has_gap && now >= self.keyframe_period.end
    }

    /// Returns the generation after that of the newest key update.
    pub fn get_next_generation(&self) -> u64 {
        self.updates.get_next_generation()
    }

    /// Verifies a key update and caches it if it is the newest. Returns it with whether it was cached.
    pub fn insert_update(&mut self, now: Instant, bytes: Bytes) -> Option<(KeyUpdate, bool)> {
        let header = self.header.get_unverified();
        let update = KeyUpdate::verify(bytes, &header.channel, &header.incarnation)?;
        let is_new = self.updates.insert_update(now, update.clone());
        Some((update, is_new))
    }

    /// Iterates over the cached updates from `generation` on.
    pub fn iterate_updates(&self, generation: u64) -> impl Iterator<Item = &KeyUpdate> {
        self.updates.iterate_updates(generation)
    }
}

impl Broadcast {
    /// Returns the signature check that [`handle_bundle`](Self::handle_bundle) would make for `bytes` from `link`, if any.
    pub fn prepare_verification(&self, link: LinkId, bytes: &[u8]) -> Option<(BatchKey, UnverifiedSignature)> {
        let may_supply = self.neighbors.get(&link).is_some_and(Neighbor::may_supply);
        let content = self.content.as_ref().filter(|_| may_supply)?;
        let header = content.header.get_unverified();
        let bundle = Bundle::decode(bytes).ok()?;
        if bundle.incarnation != header.incarnation.number || content.fanout.contains(bundle.sequence, bytes) {
            return None;
        }
        content.batch_key.zip(bundle.prepare_verification(&header.channel))
    }

    /// Like [`handle_bundle`](Self::handle_bundle), for `bytes` whose [check](Self::prepare_verification) has succeeded
    /// since the last announcement.
    pub fn handle_verified_bundle(&mut self, context: &mut Context<'_>, link: LinkId, bytes: &Bytes) {
        self.content.iter_mut().for_each(|content| content.batch_verified_bundle = Some(bytes.clone()));
        self.handle_bundle(context, link, bytes);
        self.content.iter_mut().for_each(|content| content.batch_verified_bundle = None);
    }
}
