//! Unverified bundles that wait for another relay: to fill the gap that an invalid bundle has left before them, or to
//! deliver a copy with more layers.

use std::time::Duration;

use blindrelay_e2ee::ReceivedFrame;
use blindrelay_proto::{Bundle, Instant};
use bytes::Bytes;

use super::arrival_estimator::ArrivalEstimator;

const HOLD_DURATION: Duration = Duration::from_millis(1500);
pub const MAX_HELD_BUNDLE_COUNT: usize = 256;
const MAX_HELD_LENGTH: usize = 16 << 20;

/// Returns the unverified incarnation number of a bundle and the sequence number of its oldest part, unless it is malformed.
fn decode_position(bytes: &[u8]) -> Option<(u64, u64)> {
    Bundle::decode(bytes).ok().map(|bundle| (bundle.incarnation, bundle.get_first_sequence()))
}

struct HeldBundle {
    /// When it is released even if the gap before it remains.
    release_time: Instant,
    position: (u64, u64),
    bytes: Bytes,
}

/// Every method that takes bundles returns them in the order of their positions (I6).
#[derive(Default)]
pub struct ReorderBuffer {
    bundles: Vec<HeldBundle>,
    arrival_estimator: ArrivalEstimator,
}

impl ReorderBuffer {
    /// Records that `frame` was accepted at `now`.
    pub fn record_frame(&mut self, now: Instant, frame: &ReceivedFrame) {
        self.arrival_estimator.record_frame(now, frame.position.incarnation.number, frame.timestamp_ms);
    }

    /// Holds `bytes` until `HOLD_DURATION` after they would have arrived without a stall, so that the hold does not add
    /// to the delay of a backlog. Returns false if they are malformed, or exceed `MAX_HELD_BUNDLE_COUNT` or `MAX_HELD_LENGTH`.
    pub fn insert(&mut self, now: Instant, bytes: &[u8]) -> bool {
        let held_length: usize = self.bundles.iter().map(|held| held.bytes.len()).sum();
        if self.bundles.len() == MAX_HELD_BUNDLE_COUNT || held_length + bytes.len() > MAX_HELD_LENGTH {
            return false;
        }
        let Ok(bundle) = Bundle::decode(bytes) else { return false };
        let estimated_arrival = (bundle.frames().next())
            .and_then(|(header, _)| self.arrival_estimator.estimate_arrival(bundle.incarnation, header.timestamp_ms));
        let release_time = estimated_arrival.map_or(now, |arrival| arrival.min(now)) + HOLD_DURATION;
        // `bytes` may be a slice that keeps a much longer batch allocated.
        let bytes = Bytes::copy_from_slice(bytes);
        self.bundles.push(HeldBundle { release_time, position: (bundle.incarnation, bundle.sequence), bytes });
        true
    }

    /// Releases the bundles that are held now at `deadline` at the latest.
    pub fn limit_hold(&mut self, deadline: Instant) {
        self.bundles.iter_mut().for_each(|held| held.release_time = held.release_time.min(deadline));
    }

    /// Returns whether a held bundle that precedes `next_bundle` satisfies `predicate`.
    pub fn has_earlier_bundle(&self, next_bundle: &Bundle<'_>, predicate: impl Fn(&Bundle<'_>) -> bool) -> bool {
        let next_position = (next_bundle.incarnation, next_bundle.get_first_sequence());
        self.bundles.iter().any(|held| {
            held.position < next_position && Bundle::decode(&held.bytes).is_ok_and(|bundle| predicate(&bundle))
        })
    }

    /// Takes the bundles that precede `next_bundle`. A relay sends in order, so it will not supply those, and the
    /// receiver would reject them after `next_bundle`. A forged position only forfeits the gap, as a genuine one can.
    pub fn take_earlier_bundles(&mut self, next_bundle: &[u8]) -> Vec<Bytes> {
        if self.bundles.is_empty() {
            return Vec::new();
        }
        let next_position = decode_position(next_bundle);
        self.take_bundles(|held| Some(held.position) < next_position)
    }

    /// Takes the bundles whose `release_time` has passed, and those that precede them.
    pub fn take_due_bundles(&mut self, now: Instant) -> Vec<Bytes> {
        let last_position = self.bundles.iter().filter(|held| held.release_time <= now).map(|held| held.position).max();
        self.take_bundles(|held| Some(held.position) <= last_position)
    }

    pub fn take_all_bundles(&mut self) -> Vec<Bytes> {
        self.take_bundles(|_| true)
    }

    fn take_bundles(&mut self, is_released: impl Fn(&mut HeldBundle) -> bool) -> Vec<Bytes> {
        let mut released: Vec<_> = self.bundles.extract_if(.., is_released).collect();
        released.sort_by_key(|held| held.position);
        released.into_iter().map(|held| held.bytes).collect()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.bundles.iter().map(|held| held.release_time).min()
    }
}

#[test]
fn malformed_bundles_and_those_beyond_the_length_limit_are_not_held() {
    use blindrelay_proto::bundle::{FrameHeader, SealedFrame, Track};

    let mut reorder_buffer = ReorderBuffer::default();
    assert!(!reorder_buffer.insert(Instant::ZERO, &[0xff; 100]));
    let (header, payload) = (FrameHeader::new(Track::Data, false, 0), vec![0; 1 << 20]);
    let frames = vec![SealedFrame { header, ciphertext: &payload }];
    let bytes = Bundle { incarnation: 1, sequence: 1, frames, ..Bundle::default() }.encode();
    assert_eq!((0..20).filter(|_| reorder_buffer.insert(Instant::ZERO, &bytes)).count(), 15);
}
