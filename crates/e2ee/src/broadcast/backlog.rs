//! Authentic bundles that wait for their keys, and their release in order.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Bundle, Counters, DecodeError, Instant};
use blindrelay_sframe::Header;
use bytes::Bytes;

use super::context::ReceiverEvent;
use crate::epoch::{Epoch, split_key_id};
use crate::opener::{FrameOpener, OpenError};
use crate::output::Output;

const MAX_BUNDLE_COUNT: usize = 1024;
const MAX_TOTAL_LENGTH: usize = 16 << 20;

/// The keys of one incarnation that a viewer has.
pub struct FrameKeys {
    pub opener: FrameOpener,
    /// Frames of this generation and later ones wait for their key.
    pub next_generation: u64,
    /// Whether any key comes from an external distributor, and so lacks the publisher's commitment.
    pub has_shares: bool,
    /// The generation of a signed frame that such a key has failed to open.
    pub wrong_generation: Option<u64>,
}

impl FrameKeys {
    pub fn new(opener: FrameOpener) -> Self {
        Self { opener, next_generation: 0, has_shares: false, wrong_generation: None }
    }

    pub fn insert_epoch(&mut self, epoch: Epoch) {
        self.next_generation = self.next_generation.max(epoch.generation() + 1);
        self.opener.insert_epoch(epoch);
    }
}

/// How far the frames of a bundle were processed.
pub enum Progress {
    /// Every frame was accepted or dropped.
    Finished { is_stale: bool },
    /// The frame with this index belongs to a generation whose slice has not arrived.
    Blocked { frame_index: usize },
}

/// Decodes a bundle, and sorts its frames by counter, because its signature fixes their order only within a layer.
pub fn decode_in_counter_order(bytes: &[u8]) -> Result<Bundle<'_>, DecodeError> {
    let mut bundle = Bundle::decode(bytes)?;
    bundle.frames.sort_by_key(|frame| Header::decode(frame.ciphertext).ok().map(|(header, _)| header.counter));
    Ok(bundle)
}

/// Opens the frames of `bundle` from `first_index`, up to the first one of `keys.next_generation` or later.
pub fn release_frames(
    now: Instant,
    bundle: &Bundle<'_>,
    first_index: usize,
    keys: &mut FrameKeys,
    output: &mut Output<ReceiverEvent>,
) -> Progress {
    let mut is_stale = false;
    let opener = &mut keys.opener;
    for (frame_index, (header, ciphertext)) in bundle.frames().enumerate().skip(first_index) {
        let result = opener.open_broadcast_frame(now, header, ciphertext);
        is_stale = matches!(result, Err(OpenError::Stale));
        match result {
            Ok(mut frame) => {
                if let Some(gap) = opener.gaps.record_frame(bundle, frame_index, frame.position.counter) {
                    output.push_event(ReceiverEvent::Gap(gap));
                }
                frame.position.frame_counts = Some(opener.gaps.passed_counts());
                output.push_event(match opener.extensions.take() {
                    Some(extensions) => ReceiverEvent::ExtendedFrame(frame, extensions),
                    None => ReceiverEvent::Frame(frame),
                });
            }
            Err(OpenError::WithoutKey { generation }) if generation >= keys.next_generation => {
                return Progress::Blocked { frame_index };
            }
            Err(OpenError::Unauthentic)
                if keys.has_shares
                    && let Ok((Header { key_id, .. }, _)) = Header::decode(ciphertext)
                    && opener.discard_unused_epochs(split_key_id(key_id).0) =>
            {
                keys.next_generation = split_key_id(key_id).0;
                keys.wrong_generation = Some(keys.next_generation);
                return Progress::Blocked { frame_index };
            }
            Err(error) => output.counters.increment(error),
        }
    }
    Progress::Finished { is_stale }
}

struct WaitingBundle {
    sequence: u64,
    bytes: Bytes,
    arrived_at: Instant,
    frame_count: usize,
    next_frame_index: usize,
}

impl WaitingBundle {
    fn count_dropped_frames(&self, counters: &mut Counters) {
        counters.add(OpenError::WithoutKey { generation: 0 }, (self.frame_count - self.next_frame_index) as u64);
    }
}

/// Bundles in the order of their sequence numbers.
#[derive(Default)]
pub struct Backlog {
    bundles: VecDeque<WaitingBundle>,
    total_length: usize,
}

impl Backlog {
    /// Returns when the first waiting bundle arrived.
    pub fn get_first_arrival(&self) -> Option<Instant> {
        self.bundles.front().map(|bundle| bundle.arrived_at)
    }

    /// Returns the first waiting bundle, if it arrived before `time`.
    pub fn get_first_bundle_before(&self, time: Instant) -> Option<Bundle<'_>> {
        Bundle::decode(&self.bundles.front().filter(|waiting| waiting.arrived_at < time)?.bytes).ok()
    }

    /// Returns the newest waiting bundle that has a keyframe.
    pub fn find_newest_keyframe(&self) -> Option<Bundle<'_>> {
        self.bundles.iter().filter_map(|waiting| Bundle::decode(&waiting.bytes).ok()).rfind(Bundle::has_keyframe)
    }

    /// Adds `bundle`, whose encoding is `bytes`, unless it is a heartbeat or is already waiting.
    pub fn insert(&mut self, now: Instant, bundle: &Bundle<'_>, bytes: Bytes, next_frame_index: usize) {
        let (sequence, frame_count) = (bundle.sequence, bundle.frames.len());
        if frame_count > 0
            && let Err(index) = self.bundles.binary_search_by_key(&sequence, |waiting| waiting.sequence)
        {
            self.total_length += bytes.len();
            self.bundles
                .insert(index, WaitingBundle { sequence, bytes, arrived_at: now, frame_count, next_frame_index });
        }
    }

    /// Drops the first bundles while they have waited for over `max_wait` or the backlog is too large.
    pub fn enforce_limits(&mut self, now: Instant, max_wait: Duration, counters: &mut Counters) {
        while let Some(first) = self.bundles.front()
            && (now - first.arrived_at > max_wait
                || self.bundles.len() > MAX_BUNDLE_COUNT
                || self.total_length > MAX_TOTAL_LENGTH)
        {
            first.count_dropped_frames(counters);
            self.pop_first();
        }
    }

    /// Drops every bundle, and counts its frames.
    pub fn discard(self, counters: &mut Counters) {
        self.bundles.iter().for_each(|bundle| bundle.count_dropped_frames(counters));
    }

    fn pop_first(&mut self) {
        self.total_length -= self.bundles.pop_front().map_or(0, |bundle| bundle.bytes.len());
    }

    /// Releases frames up to the first one of `keys.next_generation` or later.
    pub fn release(&mut self, now: Instant, keys: &mut FrameKeys, output: &mut Output<ReceiverEvent>) {
        while let Some(first) = self.bundles.front_mut() {
            let bundle = decode_in_counter_order(&first.bytes).expect("the bundle was decoded before it was inserted");
            match release_frames(now, &bundle, first.next_frame_index, keys, output) {
                Progress::Finished { .. } => self.pop_first(),
                Progress::Blocked { frame_index } => return first.next_frame_index = frame_index,
            }
        }
    }
}
