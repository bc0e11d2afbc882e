//! Limits the segments in flight, so that they arrive fresh. Beside live media it also paces them, to keep queues short.
//!
//! A link's own backlog omits a shaper's queue, the bundles that await repair, and the other party's link. Receipts cover
//! all of these. `journal/reliable-call-data.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::MAX_ROUND_TRIP;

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
/// The pacing rate in bytes per second: at first, and at least.
const INITIAL_RATE: f64 = 2000.0;
const MIN_RATE: f64 = 250.0;
/// The rate grows while the queue delay is below the first of these, and is halved above the second.
const LOW_QUEUE_DELAY: Duration = Duration::from_millis(40);
const HIGH_QUEUE_DELAY: Duration = Duration::from_millis(70);
/// This multiple of the jitter is no queue delay. A lower rate would not remove it. One round trip adds at most `MAX_JITTER`.
const JITTER_FACTOR: u32 = 2;
const MAX_JITTER: Duration = Duration::from_millis(300);
/// A receipt raises the rate by a share that starts at `GROWTH_STEP` after a queue, and rises by as much up to `MAX_GROWTH`.
const GROWTH_STEP: f64 = 0.03;
const MAX_GROWTH: f64 = 0.2;
/// A link measures a higher rate only if it is filled, so after `t` at `max_rate` that has doubled `(t / this)²` times.
const CEILING_GROWTH_DURATION: Duration = Duration::from_secs(90);
/// More jitter spreads the trains from which links measure their rate, so `max_rate` does not apply.
const MAX_CEILING_JITTER: Duration = Duration::from_millis(20);
/// A paced segment has the bytes of this time, and the pacer makes up for as much lateness.
const SEGMENT_DURATION: Duration = Duration::from_millis(40);
/// About the bytes that a segment and its receipt add to the path.
const SEGMENT_OVERHEAD: usize = 100;

#[derive(Default)]
pub struct SendWindow {
    /// The times and the bytes of the recent confirmations.
    confirmations: VecDeque<(Instant, usize)>,
    /// The lowest round trip of a segment, and when it was measured.
    lowest_round_trip: Option<(Duration, Instant)>,
    /// The previous round trip, and the smoothed difference between consecutive ones, as in RFC 3550.
    last_round_trip: Option<Duration>,
    jitter: Duration,
    live_end: Instant,
    /// `None` stands for `INITIAL_RATE`.
    rate: Option<f64>,
    /// What the links' measured rates leave beside the live media.
    pub max_rate: Option<f64>,
    /// For how long that has limited the segments since the last decrease.
    capped_duration: Duration,
    /// `None` stands for `MAX_GROWTH`.
    growth: Option<f64>,
    last_decrease: Option<Instant>,
    /// The pacer holds segments until this time.
    release_time: Instant,
    /// Whether the pacer has held a segment since the last receipt, for which the window had room.
    is_rate_limited: bool,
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

    /// Drops the round trip of the previous path, and a rate that its failure has lowered.
    pub fn forget_path(&mut self) {
        (self.lowest_round_trip, self.growth) = (None, None);
        self.rate.take_if(|rate| *rate < INITIAL_RATE);
    }

    fn get_round_trip(&self) -> Duration {
        self.lowest_round_trip.map_or(Duration::ZERO, |(round_trip, _)| round_trip)
    }

    fn get_rate(&self) -> f64 {
        self.rate.unwrap_or(INITIAL_RATE).min(self.get_ceiling())
    }

    fn get_ceiling(&self) -> f64 {
        let growth = self.capped_duration.div_duration_f64(CEILING_GROWTH_DURATION).powi(2).exp2();
        let max_rate = self.max_rate.filter(|_| self.jitter <= MAX_CEILING_JITTER);
        max_rate.map_or(f64::INFINITY, |rate| rate.max(INITIAL_RATE) * growth)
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
            self.update_rate(now, round_trip);
        }
    }

    fn update_rate(&mut self, now: Instant, round_trip: Duration) {
        let is_rate_limited = std::mem::take(&mut self.is_rate_limited);
        let difference = self.last_round_trip.replace(round_trip).unwrap_or(round_trip).abs_diff(round_trip);
        self.jitter = (self.jitter * 7 + difference.min(MAX_JITTER)) / 8;
        let added_delay = round_trip.saturating_sub(self.get_round_trip());
        let queue_delay = added_delay.saturating_sub(self.jitter * JITTER_FACTOR);
        if queue_delay >= LOW_QUEUE_DELAY {
            self.growth = Some(0.0);
        }
        if queue_delay > HIGH_QUEUE_DELAY && self.last_decrease < Some(now - round_trip) {
            self.rate = Some((self.get_rate() / 2.0).max(MIN_RATE));
            (self.last_decrease, self.capped_duration) = (Some(now), Duration::ZERO);
        } else if queue_delay < LOW_QUEUE_DELAY && is_rate_limited {
            let growth = self.growth.map_or(MAX_GROWTH, |growth| MAX_GROWTH.min(growth + GROWTH_STEP));
            // What passes for jitter may be the start of a queue.
            let growth = if added_delay < LOW_QUEUE_DELAY { growth } else { GROWTH_STEP };
            self.growth = Some(growth);
            self.rate = Some(self.get_rate() * (1.0 + growth));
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
            if now < self.release_time {
                self.is_rate_limited = true;
                return None;
            }
            length = length.min((self.get_rate() * SEGMENT_DURATION.as_secs_f64()) as usize);
        }
        Some(length.clamp(MIN_SEGMENT_LENGTH, MAX_SEGMENT_LENGTH))
    }

    pub fn record_paced_segment(&mut self, now: Instant, length: usize) {
        let duration = Duration::from_secs_f64((length + SEGMENT_OVERHEAD) as f64 / self.get_rate());
        if self.get_rate() >= self.get_ceiling() {
            self.capped_duration += duration;
        }
        self.release_time = self.release_time.max(now - SEGMENT_DURATION) + duration;
    }
}
