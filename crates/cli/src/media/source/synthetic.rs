//! Frames with the sizes and timing of an encoder's, and no content.

use std::time::{Duration, Instant};

use blindrelay_client::Frame;
use blindrelay_proto::Track;

const AUDIO_INTERVAL: Duration = Duration::from_millis(20);
/// 32 kbit/s.
const AUDIO_FRAME_LENGTH: usize = 80;
const VIDEO_FRAMES_PER_SECOND: u32 = 30;
const KEYFRAME_INTERVAL_FRAME_COUNT: u32 = 2 * VIDEO_FRAMES_PER_SECOND;
/// A keyframe is this many times as long as another video frame.
const KEYFRAME_LENGTH_RATIO: u32 = 8;
/// A process that was suspended for longer than this skips the frames that it missed, as a capture device would.
const MAX_CAPTURE_BACKLOG: Duration = Duration::from_millis(500);

pub struct SyntheticSource {
    video_kbps: u32,
    next_audio_time: Instant,
    next_video_time: Instant,
    /// The video frames until the next keyframe.
    remaining_frame_count: u32,
}

impl SyntheticSource {
    pub fn new(video_kbps: u32, start: Instant) -> Self {
        Self { video_kbps, next_audio_time: start, next_video_time: start, remaining_frame_count: 0 }
    }

    pub fn request_keyframe(&mut self) {
        self.remaining_frame_count = 0;
    }

    /// Waits for the next frame, and returns it with its capture time.
    pub async fn read_frame(&mut self) -> (Frame, Instant) {
        if self.next_audio_time.elapsed() > MAX_CAPTURE_BACKLOG {
            *self = Self::new(self.video_kbps, Instant::now());
        }
        let (frame, capture_time) = self.create_frame();
        tokio::time::sleep_until(capture_time.into()).await;
        (frame, capture_time)
    }

    fn create_frame(&mut self) -> (Frame, Instant) {
        if self.video_kbps == 0 || self.next_audio_time <= self.next_video_time {
            let capture_time = self.next_audio_time;
            self.next_audio_time += AUDIO_INTERVAL;
            let payload = vec![0; AUDIO_FRAME_LENGTH].into();
            return (Frame { track: Track::Audio, is_keyframe: false, payload }, capture_time);
        }
        let capture_time = self.next_video_time;
        self.next_video_time += Duration::from_secs(1) / VIDEO_FRAMES_PER_SECOND;
        let is_keyframe = self.remaining_frame_count == 0;
        if is_keyframe {
            self.remaining_frame_count = KEYFRAME_INTERVAL_FRAME_COUNT;
        }
        self.remaining_frame_count -= 1;
        let interval_length = self.video_kbps * 125 * (KEYFRAME_INTERVAL_FRAME_COUNT / VIDEO_FRAMES_PER_SECOND);
        let delta_length = interval_length / (KEYFRAME_INTERVAL_FRAME_COUNT - 1 + KEYFRAME_LENGTH_RATIO);
        let length = if is_keyframe { delta_length * KEYFRAME_LENGTH_RATIO } else { delta_length };
        (Frame { track: Track::Video, is_keyframe, payload: vec![0; length as usize].into() }, capture_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_seconds_have_the_stated_rates() {
        let mut source = SyntheticSource::new(1200, Instant::now());
        let frames: Vec<_> = (0..800).map(|_| source.create_frame().0).collect();
        let measure_kbps = |track| {
            let lengths = frames.iter().filter(|frame| frame.track == track).map(|frame| frame.payload.len());
            (lengths.sum::<usize>() as f64 / 1250.0).round()
        };
        assert_eq!([Track::Audio, Track::Video].map(measure_kbps), [32.0, 1200.0]);
        assert_eq!(frames.iter().filter(|frame| frame.is_keyframe).count(), 5);
    }
}
