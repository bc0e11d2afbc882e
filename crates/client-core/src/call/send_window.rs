//! Limits the frames that the other party has not confirmed, for input that can wait.
//!
//! A link's backlog follows from an estimated rate, which a shaper inflates. It also omits the bundles that await repair,
//! and the other party's link. Receipts cover all of these. Live audio and video are not limited and cause no requests,
//! which would displace them on a narrow link.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_e2ee::PeerProgress;
use blindrelay_proto::timeouts::MAX_ROUND_TRIP;
use blindrelay_proto::{Instant, Track};

use super::INTERRUPTION_TIMEOUT;

/// The window holds this many bytes, plus those that were confirmed within a round trip and `QUEUE_DURATION`.
const MIN_WINDOW_LENGTH: usize = 6000;
const QUEUE_DURATION: Duration = Duration::from_millis(400);
/// A window is split into this many bundles. A bundle is confirmed as a whole, so a single one would hide the path's rate,
/// and grow by `MIN_WINDOW_LENGTH` each time.
const MIN_BUNDLE_COUNT: usize = 6;
/// Input also waits while a frame is unconfirmed for a round trip plus this time.
const MAX_UNCONFIRMED_AGE: Duration = Duration::from_millis(750);
/// The frames of live input count for this long.
const LIVE_DURATION: Duration = Duration::from_millis(250);
/// The intervals between requests for a receipt: while input is being slowed, and otherwise. A relay accepts 20 signals
/// per second from a source, which also answers the other party's requests.
const SHORT_REQUEST_INTERVAL: Duration = Duration::from_millis(150);
const REQUEST_INTERVAL: Duration = Duration::from_millis(400);
/// The other party rejects older frames, so one that it lacks at this age is lost.
const FRESHNESS_WINDOW: Duration = Duration::from_secs(2);
/// Input counts as having video, or as being slowed, for this long after the last such frame.
const STATE_DURATION: Duration = Duration::from_secs(2);
/// The lowest round trip is replaced at this age.
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(10);
/// About the bytes of a frame's header.
const HEADER_LENGTH: usize = 8;

struct UnconfirmedFrame {
    counter: u64,
    seal_time: Instant,
    length: usize,
}

#[derive(Default)]
pub struct SendWindow {
    frames: VecDeque<UnconfirmedFrame>,
    unconfirmed_length: usize,
    /// The times and the bytes of the recent confirmations.
    confirmations: VecDeque<(Instant, usize)>,
    /// The lowest recent round trip between the parties, and when it was measured.
    round_trip: Option<(Duration, Instant)>,
    last_request: Instant,
    answered_request: Instant,
    /// Until when the input counts as having video, and as being faster than the path.
    video_end: Instant,
    saturation_end: Instant,
    /// Whether the input was mostly data at its newest frame.
    is_limiting: bool,
    /// Whether a frame was unconfirmed for `INTERRUPTION_TIMEOUT`. Nothing waits then until a request is answered.
    has_timed_out: bool,
}

impl SendWindow {
    /// Records the frame `counter`. With `is_link_full`, the link's backlog is about to make the input wait.
    pub fn record_frame(&mut self, now: Instant, counter: u64, track: Track, sealed_length: usize, is_link_full: bool) {
        let length = sealed_length + HEADER_LENGTH;
        self.frames.push_back(UnconfirmedFrame { counter, seal_time: now, length });
        self.unconfirmed_length += length;
        if track == Track::Video {
            self.video_end = now + STATE_DURATION;
        }
        // Live data can fill a narrow link too, so that alone does not start a saturation.
        if self.is_full() || (is_link_full && self.is_saturated(now)) {
            self.saturation_end = now + STATE_DURATION;
        }
    }

    /// Decides after a frame whether the window applies. Audio never counts as a file: live audio that has waited in a
    /// pipe looks the same, and would not catch up.
    pub fn update_mode(&mut self, is_mostly_data: bool) {
        self.is_limiting = is_mostly_data;
    }

    /// Returns whether data without video arrives faster than the path delivers it, as a file does.
    pub fn is_saturated(&self, now: Instant) -> bool {
        self.is_limiting && now < self.saturation_end && now >= self.video_end
    }

    /// Removes the frames that `progress` shows to have arrived or to be lost.
    pub fn handle_progress(&mut self, now: Instant, progress: PeerProgress) {
        if progress.answered_request > self.answered_request {
            self.answered_request = progress.answered_request;
            self.has_timed_out = false;
            let sample = now - progress.answered_request;
            if self.round_trip.is_none_or(|(lowest, time)| sample <= lowest || now >= time + ROUND_TRIP_LIFETIME) {
                self.round_trip = Some((sample.min(MAX_ROUND_TRIP * 2), now));
            }
        }
        let confirmed_length = self.remove_frames(|frame| frame.counter < progress.received_count);
        if confirmed_length > 0 {
            self.confirmations.push_back((now, confirmed_length));
        }
        let duration = self.get_round_trip() + QUEUE_DURATION;
        while self.confirmations.pop_front_if(|(time, _)| *time + duration < now).is_some() {}
        self.remove_frames(|frame| frame.seal_time + FRESHNESS_WINDOW <= progress.answered_request);
        self.has_timed_out |= self.remove_frames(|frame| frame.seal_time + INTERRUPTION_TIMEOUT <= now) > 0;
        if !self.is_limiting {
            self.remove_frames(|frame| frame.seal_time + LIVE_DURATION <= now);
        } else if self.is_saturated(now) && self.is_blocking(now) {
            self.saturation_end = now + STATE_DURATION;
        }
    }

    /// Removes the oldest frames while `is_settled` holds, and returns their bytes.
    fn remove_frames(&mut self, is_settled: impl Fn(&UnconfirmedFrame) -> bool) -> usize {
        let length =
            std::iter::from_fn(|| self.frames.pop_front_if(|frame| is_settled(frame))).map(|frame| frame.length).sum();
        self.unconfirmed_length -= length;
        length
    }

    fn get_round_trip(&self) -> Duration {
        self.round_trip.map_or(Duration::ZERO, |(round_trip, _)| round_trip)
    }

    fn get_max_length(&self) -> usize {
        MIN_WINDOW_LENGTH + self.confirmations.iter().map(|(_, length)| length).sum::<usize>()
    }

    fn is_full(&self) -> bool {
        self.unconfirmed_length > self.get_max_length()
    }

    /// Returns whether a bundle of `open_length` payload bytes must end.
    pub fn is_bundle_full(&self, now: Instant, open_length: usize) -> bool {
        self.is_saturated(now) && open_length * MIN_BUNDLE_COUNT >= self.get_max_length()
    }

    /// Returns the age of the oldest frame that may still arrive and is not known to have.
    pub fn get_replay_duration(&self, now: Instant) -> Duration {
        self.get_oldest_seal_time().map_or(Duration::ZERO, |time| (now - time).min(FRESHNESS_WINDOW))
    }

    fn get_oldest_seal_time(&self) -> Option<Instant> {
        self.frames.front().filter(|_| self.is_limiting).map(|frame| frame.seal_time)
    }

    pub fn is_blocking(&self, now: Instant) -> bool {
        let seal_time = self.get_oldest_seal_time().filter(|_| !self.has_timed_out);
        seal_time.is_some_and(|time| self.is_full() || now - time > self.get_round_trip() + MAX_UNCONFIRMED_AGE)
    }

    /// Returns when the next receipt is to be requested.
    pub fn get_request_time(&self) -> Option<Instant> {
        let interval = if self.last_request < self.saturation_end { SHORT_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
        Some((self.last_request + interval).max(self.get_oldest_seal_time()? + SHORT_REQUEST_INTERVAL / 2))
    }

    /// Returns whether a request is due, and if so counts it as sent.
    pub fn poll_request(&mut self, now: Instant) -> bool {
        let is_due = self.get_request_time().is_some_and(|time| time <= now);
        if is_due {
            self.last_request = now;
        }
        is_due
    }
}
