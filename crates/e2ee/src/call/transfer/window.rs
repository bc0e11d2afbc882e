//! Limits the segments in flight, so that they arrive fresh.
//!
//! A link's own backlog omits a shaper's queue, the bundles that await repair, and the other party's link. Receipts cover
//! all of these. `journal/reliable-call-data.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::MAX_ROUND_TRIP;

use super::pacer::SegmentPacer;

/// The window holds this many bytes, plus those that were confirmed within a round trip and `QUEUE_DURATION`.
const MIN_WINDOW_LENGTH: usize = 6000;
const QUEUE_DURATION: Duration = Duration::from_millis(400);
/// The same for the default transfer beside live media. The duration covers the interval of receipts.
const MIN_LIVE_WINDOW_LENGTH: usize = 500;
const LIVE_QUEUE_DURATION: Duration = Duration::from_millis(150);
/// A window is split into this many segments. Each is confirmed as a whole, so a single one would hide the path's rate.
const SEGMENT_COUNT: usize = 12;
const MIN_SEGMENT_LENGTH: usize = 400;
const MAX_SEGMENT_LENGTH: usize = 56_000;
/// The lowest round trip is replaced at this age, by that of a segment that no others have delayed.
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(30);
/// The call counts as having live media for this long after such a frame.
const LIVE_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SendWindow {
    /// The times and the bytes of the recent confirmations.
    confirmations: VecDeque<(Instant, usize)>,
    /// The lowest round trip of a segment, and when it was measured.
    lowest_round_trip: Option<(Duration, Instant)>,
    live_end: Instant,
    pub pacer: SegmentPacer,
}

impl SendWindow {
    pub fn record_live_frame(&mut self, now: Instant) {
        self.live_end = now + LIVE_DURATION;
    }

    pub fn end_live_media(&mut self) {
        self.live_end = Instant::ZERO;
    }

    pub fn has_live_media(&self, now: Instant) -> bool {
        now < self.live_end
    }

    /// Drops the round trip of the previous path.
    pub fn forget_path(&mut self) {
        self.lowest_round_trip = None;
        self.pacer.forget_path();
    }

    fn get_round_trip(&self) -> Duration {
        self.lowest_round_trip.map_or(Duration::ZERO, |(round_trip, _)| round_trip)
    }

    /// Records a receipt for `length` bytes. Its newest segment took `round_trip`, and followed `flight_length` bytes.
    pub fn record_confirmation(&mut self, now: Instant, length: usize, round_trip: Duration, flight_length: usize) {
        let is_replaced = |(lowest, time)| {
            round_trip <= lowest || (flight_length <= MIN_WINDOW_LENGTH && now >= time + ROUND_TRIP_LIFETIME)
        };
        if self.lowest_round_trip.is_none_or(is_replaced) {
            self.lowest_round_trip = Some((round_trip.min(MAX_ROUND_TRIP * 3), now));
        }
        let start = now - (self.get_round_trip() + QUEUE_DURATION);
        while self.confirmations.pop_front_if(|(time, _)| *time < start).is_some() {}
        self.confirmations.push_back((now, length));
        if self.has_live_media(now) {
            self.pacer.record_receipt(now, round_trip, self.get_round_trip());
        }
    }

    /// Returns how many bytes may be in flight.
    pub fn get_length(&self, now: Instant) -> usize {
        MIN_WINDOW_LENGTH + self.sum_confirmations(now, QUEUE_DURATION)
    }

    /// Returns how many bytes may precede a live frame that must follow them.
    pub fn get_live_length(&self, now: Instant) -> usize {
        MIN_LIVE_WINDOW_LENGTH + self.sum_confirmations(now, LIVE_QUEUE_DURATION)
    }

    fn sum_confirmations(&self, now: Instant, queue_duration: Duration) -> usize {
        let start = now - (self.get_round_trip() + queue_duration);
        self.confirmations.iter().filter(|(time, _)| *time >= start).map(|(_, length)| length).sum()
    }

    /// Returns the length that a waiting segment may have, if it may now follow the `flight_length` bytes in flight.
    pub fn request_segment(&mut self, now: Instant, flight_length: usize, is_paced: bool) -> Option<usize> {
        // A first flight that overflows a short queue would take the live frames behind it along.
        let reduction = if self.has_live_media(now) { MIN_WINDOW_LENGTH / 2 } else { 0 };
        let mut length =
            Some(self.get_length(now) - reduction).filter(|length| flight_length < *length)? / SEGMENT_COUNT;
        if is_paced {
            length = length.min(self.pacer.request_segment(now)?);
        }
        Some(length.clamp(MIN_SEGMENT_LENGTH, MAX_SEGMENT_LENGTH))
    }
}
