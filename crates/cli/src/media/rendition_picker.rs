//! A call carries one video stream, so its sender picks one of the input's renditions from the path's rate.

use std::time::{Duration, Instant};

use blindrelay_client::{OutgoingFrame, Track};
use blindrelay_proto::bundle::MAX_LAYER_COUNT;

/// The time constant of the mean rates. It spans the usual keyframe interval.
const AVERAGING_TIME: Duration = Duration::from_secs(2);
/// A higher rendition must fit this many times, so that a rate near its own causes no repeated switches.
const RISE_HEADROOM: f64 = 1.2;
/// The current rendition counts as stopped after this long without a picture.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RenditionPicker {
    /// The decayed byte count of audio and data, and then of each rendition.
    byte_counts: [f64; MAX_LAYER_COUNT],
    /// The decayed time that `byte_counts` cover, in seconds.
    covered_time_s: f64,
    last_input_time: Option<Instant>,
    path_bits_per_second: u64,
    /// The rendition that is sent, and when it last had a picture.
    current: Option<(u8, Instant)>,
}

impl RenditionPicker {
    pub fn set_path_rate(&mut self, bits_per_second: u64) {
        self.path_bits_per_second = bits_per_second;
    }

    /// Returns which of `frames` to send. They are one frame, or the renditions of one picture, lowest first.
    pub fn pick_frame(&mut self, now: Instant, frames: Vec<OutgoingFrame>) -> Option<OutgoingFrame> {
        self.record_frames(now, &frames);
        if frames.first()?.frame.track != Track::Video {
            return frames.into_iter().next();
        }
        let current = self.current.filter(|(_, time)| now - *time < STOP_TIMEOUT).map(|(rendition, _)| rendition);
        let target = self.select_target(current);
        let is_switch = |frame: &&OutgoingFrame| frame.rendition == target && frame.frame.is_keyframe;
        let rendition =
            frames.iter().find(is_switch).map(|frame| frame.rendition).or(current).unwrap_or(frames[0].rendition);
        let mut frame = frames.into_iter().find(|frame| frame.rendition == rendition)?;
        self.current = Some((rendition, now));
        frame.rendition = 1;
        Some(frame)
    }

    fn record_frames(&mut self, now: Instant, frames: &[OutgoingFrame]) {
        let elapsed = self.last_input_time.replace(now).map_or(Duration::ZERO, |time| now - time);
        let decay = (-elapsed.div_duration_f64(AVERAGING_TIME)).exp();
        self.covered_time_s = self.covered_time_s * decay + elapsed.as_secs_f64();
        self.byte_counts.iter_mut().for_each(|count| *count *= decay);
        for frame in frames {
            self.byte_counts[usize::from(frame.get_layer())] += frame.frame.payload.len() as f64;
        }
    }

    /// Returns the highest rendition that fits the path together with the audio, or else the lowest.
    fn select_target(&self, current: Option<u8>) -> u8 {
        let capacity = self.path_bits_per_second as f64 / 8.0 * self.covered_time_s;
        let has_room = |rendition: &u8| {
            let headroom = if Some(*rendition) > current { RISE_HEADROOM } else { 1.0 };
            let byte_count = self.byte_counts[usize::from(*rendition)];
            byte_count >= 1.0 && (self.byte_counts[0] + byte_count) * headroom <= capacity
        };
        (1..MAX_LAYER_COUNT as u8).rfind(has_room).unwrap_or(1)
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_client::Frame;

    use super::*;

    #[test]
    fn rendition_follows_the_path_and_changes_only_at_keyframes() {
        // 96, 480 and 1,200 kbit/s at 30 pictures a second.
        const LENGTHS: [usize; 3] = [400, 2000, 5000];
        let (mut picker, start) = (RenditionPicker::default(), Instant::now());
        let mut picture_indices = 0..;
        let mut previous_length = LENGTHS[0];
        for (path_kbps, expected_index) in [(0, 0), (5000, 2), (1300, 2), (700, 1), (1300, 1), (50, 0)] {
            picker.set_path_rate(path_kbps * 1000);
            for index in picture_indices.by_ref().take(90) {
                let create_frame = |(rendition, length)| {
                    let payload = vec![0; length].into();
                    let mut frame =
                        OutgoingFrame::from(Frame { track: Track::Video, is_keyframe: index % 60 == 0, payload });
                    frame.rendition = rendition;
                    frame
                };
                let now = start + Duration::from_secs(1) * index / 30;
                let frame = picker.pick_frame(now, (1..).zip(LENGTHS).map(create_frame).collect()).unwrap().frame;
                assert!(frame.is_keyframe || frame.payload.len() == previous_length);
                previous_length = frame.payload.len();
            }
            assert_eq!(previous_length, LENGTHS[expected_index], "at {path_kbps} kbit/s");
        }
    }
}
