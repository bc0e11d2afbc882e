//! Frames with the sizes and timing of an encoder's, and no content.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use blindrelay_client::{Frame, OutgoingFrame, Track};
use tokio::time::Sleep;

const AUDIO_INTERVAL: Duration = Duration::from_millis(20);
/// 32 kbit/s.
const AUDIO_FRAME_LENGTH: usize = 80;
const PICTURES_PER_SECOND: u32 = 30;
const KEYFRAME_INTERVAL_S: u32 = 2;
/// The lowest of several renditions has more keyframes, because a viewer whose link slows down waits for the next.
const LOWEST_KEYFRAME_INTERVAL_S: u32 = 1;
/// A keyframe is this many times as long as another picture.
const KEYFRAME_LENGTH_RATIO: u32 = 8;
/// A process that was suspended for longer than this skips the frames that it missed, as a capture device would.
const MAX_CAPTURE_BACKLOG: Duration = Duration::from_millis(500);

pub struct SyntheticSource {
    /// The rate of each rendition, lowest first.
    rates_kbps: Vec<u32>,
    next_audio_time: Instant,
    next_video_time: Instant,
    /// The pictures since the last one at which every rendition had a keyframe.
    picture_count: u32,
    /// Expires at the next capture.
    timer: Option<Pin<Box<Sleep>>>,
}

impl SyntheticSource {
    /// A rate of 0 is no rendition.
    pub fn new(rates_kbps: &[u32], start: Instant) -> Self {
        let mut rates_kbps: Vec<_> = rates_kbps.iter().copied().filter(|rate| *rate > 0).collect();
        rates_kbps.sort_unstable();
        Self { rates_kbps, next_audio_time: start, next_video_time: start, picture_count: 0, timer: None }
    }

    pub fn request_keyframe(&mut self) {
        self.picture_count = 0;
    }

    /// Returns the frames of the next capture, and its time.
    pub fn poll_frames(&mut self, context: &mut Context<'_>) -> Poll<(Vec<OutgoingFrame>, Instant)> {
        if self.next_audio_time.elapsed() > MAX_CAPTURE_BACKLOG {
            *self = Self::new(&self.rates_kbps, Instant::now());
        }
        let is_audio = self.rates_kbps.is_empty() || self.next_audio_time <= self.next_video_time;
        let capture_time = if is_audio { self.next_audio_time } else { self.next_video_time };
        let timer = self.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(capture_time.into())));
        ready!(timer.as_mut().poll(context));
        self.timer = None;
        let frames = if is_audio { self.create_audio() } else { self.create_picture() };
        Poll::Ready((frames, capture_time))
    }

    fn create_audio(&mut self) -> Vec<OutgoingFrame> {
        self.next_audio_time += AUDIO_INTERVAL;
        vec![Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; AUDIO_FRAME_LENGTH].into() }.into()]
    }

    fn create_picture(&mut self) -> Vec<OutgoingFrame> {
        let create_frame = |(rendition, rate_kbps): (u8, &u32)| {
            let is_lowest = rendition == 1 && self.rates_kbps.len() > 1;
            let interval_s = if is_lowest { LOWEST_KEYFRAME_INTERVAL_S } else { KEYFRAME_INTERVAL_S };
            let interval_picture_count = interval_s * PICTURES_PER_SECOND;
            let is_keyframe = self.picture_count.is_multiple_of(interval_picture_count);
            let delta_length = rate_kbps * 125 * interval_s / (interval_picture_count - 1 + KEYFRAME_LENGTH_RATIO);
            let length = if is_keyframe { delta_length * KEYFRAME_LENGTH_RATIO } else { delta_length };
            let payload = vec![0; length as usize].into();
            let mut frame = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe, payload });
            frame.rendition = rendition;
            frame
        };
        let frames = (1..).zip(&self.rates_kbps).map(create_frame).collect();
        self.next_video_time += Duration::from_secs(1) / PICTURES_PER_SECOND;
        self.picture_count = (self.picture_count + 1) % (KEYFRAME_INTERVAL_S * PICTURES_PER_SECOND);
        frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_seconds_of_each_rendition_have_the_stated_rate() {
        let mut source = SyntheticSource::new(&[1200, 0, 100], Instant::now());
        let frames: Vec<_> = (0..300).flat_map(|_| source.create_picture()).collect();
        let measure_rendition = |rendition| {
            let frames = || frames.iter().filter(|frame| frame.rendition == rendition).map(|frame| &frame.frame);
            let rate_kbps = frames().map(|frame| frame.payload.len()).sum::<usize>() as f64 / 1250.0;
            (rate_kbps.round(), frames().filter(|frame| frame.is_keyframe).count())
        };
        assert_eq!([1, 2].map(measure_rendition), [(100.0, 10), (1200.0, 5)]);
    }
}
