//! Limits what it costs a call's audio when video or a probe exceeds the path's rate.
//!
//! The reports of such a link wait in the queue of the other direction, which the peer's video fills at the same time. And
//! audio leaves so little of a narrow path that a long queue would outlast the video by many seconds.
//! `journal/narrow-calls.md` has the measurements behind the constants.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::TARGET_DELAY_S;
use super::sample::Sample;

/// In its first period, video asks for reports if none covers a packet of the first age plus a round trip, pings at the
/// second, and stops at the third.
const UNPROVEN_DURATION: Duration = Duration::from_secs(4);
const MIN_REQUESTED_AGE: Duration = Duration::from_millis(200);
const MIN_PINGED_AGE: Duration = Duration::from_millis(350);
const MAX_UNREPORTED_AGE: Duration = Duration::from_millis(550);
/// A feed with audio has batches at a shorter interval.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(180);
/// A longer queue than the first is drained to the second, by pacing at `DRAIN_SHARE` of the rate.
const MIN_DRAINED_DELAY_S: f64 = 0.3;
const KEPT_DELAY_S: f64 = 0.15;
const DRAIN_SHARE: f64 = 0.3;
/// Other links and repairs refill the queue, so a late report still gets a drain of this share of its delay.
const MIN_DRAIN_RATIO: f64 = 0.75;

#[derive(Default)]
pub struct OvershootGuard {
    /// Since when the link has sent video.
    video_start: Option<Instant>,
    /// The end of the latest pause of its batches, in which there was nothing to report.
    pause_end: Instant,
    /// When the newest reported packet was sent.
    reported_time: Instant,
    /// Whether the link sent video or a probe at the last sample, and whether a sample has shown those without a queue.
    was_exceeding: bool,
    had_short_queue: bool,
    /// When they stopped after that. Another flow's queue, which stood before them, would not shrink.
    drain_start: Instant,
    drain_end: Option<Instant>,
}

impl OvershootGuard {
    pub fn start_feed(&mut self) {
        self.video_start = None;
    }

    /// Records `sample`, after which the link `is_exceeding` the audio's rate with video or a probe.
    pub fn record_sample(&mut self, sample: &Sample, is_exceeding: bool) {
        self.reported_time = sample.end;
        let was_exceeding = std::mem::replace(&mut self.was_exceeding, is_exceeding);
        self.had_short_queue |= sample.min_delay_s < TARGET_DELAY_S && (is_exceeding || was_exceeding);
        if was_exceeding && !is_exceeding && std::mem::take(&mut self.had_short_queue) {
            self.drain_start = sample.now;
        }
        // A later sample includes the drain's effect.
        if !is_exceeding && sample.start < self.drain_start && sample.min_delay_s > MIN_DRAINED_DELAY_S {
            let excess = Duration::from_secs_f64(sample.min_delay_s - KEPT_DELAY_S);
            let end = self.drain_start + excess.div_f64(1.0 - DRAIN_SHARE);
            self.drain_end = self.drain_end.max(Some(end.max(sample.now + excess.mul_f64(MIN_DRAIN_RATIO))));
        }
    }

    /// Returns whether the link sends video in its first period, and no report covers a packet of `age`.
    fn is_unreported(&self, now: Instant, age: Duration) -> bool {
        self.video_start.is_some_and(|start| {
            now < start + UNPROVEN_DURATION && now > start.max(self.reported_time).max(self.pause_end) + age
        })
    }

    /// Returns whether the link must ask for a report, or its video could stop although the path carries it.
    pub fn needs_report(&self, now: Instant, round_trip: Duration) -> bool {
        self.is_unreported(now, round_trip + MIN_REQUESTED_AGE)
    }

    /// Returns whether the link must ping. Only three requested reports precede a stop, and a lossy path loses those now
    /// and then. Behind a queue, the answers to pings cover old packets too, so that video stops all the same.
    pub fn needs_ping(&self, now: Instant, round_trip: Duration) -> bool {
        self.is_unreported(now, round_trip + MIN_PINGED_AGE)
    }

    /// Records whether the link `has_video`, and returns whether that must stop for lack of reports.
    pub fn detect_unreported_video(
        &mut self,
        now: Instant,
        has_video: bool,
        last_batch: Instant,
        round_trip: Duration,
    ) -> bool {
        if now > last_batch + MIN_PAUSE_DURATION {
            self.pause_end = now;
        }
        self.video_start = has_video.then(|| self.video_start.unwrap_or(now));
        self.is_unreported(now, round_trip + MAX_UNREPORTED_AGE)
    }

    /// Returns whether a drain has ended, once.
    pub fn poll_drain_end(&mut self, now: Instant) -> bool {
        self.drain_end.take_if(|end| now >= *end).is_some()
    }

    /// Returns the share of its rate at which the link paces.
    pub fn get_pacing_share(&self, now: Instant) -> f64 {
        if Some(now) < self.drain_end { DRAIN_SHARE } else { 1.0 }
    }
}
