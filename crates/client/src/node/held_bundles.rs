//! Unverified bundles that arrived behind an invalid one, and wait for another relay to fill the gap before them.

use std::time::Duration;

use blindrelay_e2ee::ReceivedFrame;
use blindrelay_proto::{Bundle, Instant};
use bytes::Bytes;

use super::arrival_estimator::ArrivalEstimator;

const HOLD_DURATION: Duration = Duration::from_millis(1500);
pub const MAX_HELD_BUNDLE_COUNT: usize = 256;

/// Returns the unverified incarnation number and sequence number of a bundle, unless it is malformed.
pub fn decode_position(bytes: &[u8]) -> Option<(u64, u64)> {
    Bundle::decode(bytes).ok().map(|bundle| (bundle.incarnation, bundle.sequence))
}

struct HeldBundle {
    /// When it is released even if the gap before it remains.
    release_time: Instant,
    position: Option<(u64, u64)>,
    bytes: Bytes,
}

/// Every method that takes bundles returns them in the order of their positions (I6).
#[derive(Default)]
pub struct HeldBundles {
    bundles: Vec<HeldBundle>,
    arrival_estimator: ArrivalEstimator,
}

impl HeldBundles {
    /// Records that `frame` was accepted at `now`.
    pub fn record_frame(&mut self, now: Instant, frame: &ReceivedFrame) {
        self.arrival_estimator.record_frame(now, frame.position.incarnation.number, frame.timestamp_ms);
    }

    /// Holds `bytes` until `HOLD_DURATION` after they would have arrived without a stall, so that the hold does not add
    /// to the delay of a backlog. Returns false if `MAX_HELD_BUNDLE_COUNT` bundles are held already.
    pub fn insert(&mut self, now: Instant, bytes: Bytes) -> bool {
        if self.bundles.len() == MAX_HELD_BUNDLE_COUNT {
            return false;
        }
        let estimated_arrival = Bundle::decode(&bytes).ok().and_then(|bundle| {
            let (header, _) = bundle.frames().next()?;
            self.arrival_estimator.estimate_arrival(bundle.incarnation, header.timestamp_ms)
        });
        let release_time = estimated_arrival.map_or(now, |arrival| arrival.min(now)) + HOLD_DURATION;
        self.bundles.push(HeldBundle { release_time, position: decode_position(&bytes), bytes });
        true
    }

    /// Takes the bundles that precede `next_bundle`. A relay sends in order, so it will not supply those, and the
    /// receiver would reject them after `next_bundle`. A forged position only forfeits the gap, as a genuine one can.
    pub fn take_earlier_bundles(&mut self, next_bundle: &[u8]) -> Vec<Bytes> {
        if self.bundles.is_empty() {
            return Vec::new();
        }
        let next_position = decode_position(next_bundle);
        self.take_bundles(|held| held.position < next_position)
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
