//! The average bitrate of a sequence of frames.

use crate::time::Instant;

/// The time constant of the bitrate's average, which spans several keyframe intervals.
const RATE_WINDOW_S: f64 = 5.0;
/// The bitrate is averaged over at least this long, so that a first keyframe does not inflate it.
const MIN_RATE_DURATION_S: f64 = 1.0;

/// The bitrate of one layer. It does not decay without frames, so it is still valid when they resume.
#[derive(Clone, Default)]
pub struct BitrateEstimator {
    /// Exponentially decayed totals of the bytes and of the time.
    length: f64,
    duration_s: f64,
    last_frame: Option<Instant>,
}

impl BitrateEstimator {
    /// Counts a frame of `length` bytes.
    pub fn record_frame(&mut self, now: Instant, length: usize) {
        let elapsed_s = self.last_frame.map_or(0.0, |last_frame| (now - last_frame).as_secs_f64());
        let decay = RATE_WINDOW_S / (RATE_WINDOW_S + elapsed_s);
        self.length = self.length * decay + length as f64;
        self.duration_s = self.duration_s * decay + elapsed_s;
        self.last_frame = Some(now);
    }

    /// Leaves the time until the next frame out of the average.
    pub fn interrupt(&mut self) {
        self.last_frame = None;
    }

    /// Returns the time of the newest frame since the last interruption.
    pub fn last_frame(&self) -> Option<Instant> {
        self.last_frame
    }

    /// Returns the average in kbit/s.
    pub fn get_kbps(&self) -> u32 {
        (self.length * 8.0 / 1000.0 / self.duration_s.max(MIN_RATE_DURATION_S)).ceil() as u32
    }
}
