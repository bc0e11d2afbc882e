//! The frames that a caller reads from a pipe before its call is connected.
//!
//! A blocked pipe looks the same for a microphone and for a file, so it is read ahead, and the arrival times decide.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use blindrelay_client::{OutgoingFrame, Track};
use bytes::Bytes;

/// The producer is blocked once the frames take this much memory.
const MAX_BYTE_COUNT: usize = 16 << 20;
/// A track whose frames have arrived within less than this time is not paced.
pub const MIN_PACED_DURATION: Duration = Duration::from_secs(1);
/// The recent pace is measured over the second half of the arrivals, which omits an encoder's start, up to this long.
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(3);
/// One longer pause is no evidence of pacing. ffmpeg's default multiplexing delay is 0.7 s.
const MAX_ARRIVAL_INTERVAL: Duration = Duration::from_millis(900);
/// A frame is on time if its delay exceeds the least delay of its track by at most this much.
const MAX_JITTER: Duration = Duration::from_millis(150);
/// A track without presentation times is not paced above this rate.
const MAX_FRAMES_PER_SECOND: f64 = 250.0;

#[derive(Default)]
pub struct HeldInput {
    /// One frame, or the renditions of one picture, with its arrival time.
    entries: VecDeque<(Instant, Vec<OutgoingFrame>)>,
    byte_count: usize,
    has_discarded_media: bool,
}

impl HeldInput {
    pub fn push_frames(&mut self, arrival_time: Instant, mut frames: Vec<OutgoingFrame>) {
        // A data frame must not keep alive the buffer that it shares with discarded media.
        for frame in frames.iter_mut().filter(|frame| frame.frame.track == Track::Data) {
            frame.frame.payload = Bytes::copy_from_slice(&frame.frame.payload);
        }
        self.byte_count += get_memory_size(&frames);
        self.entries.push_back((arrival_time, frames));
    }

    pub fn take_frames(&mut self) -> Option<Vec<OutgoingFrame>> {
        let (_, frames) = self.entries.pop_front()?;
        self.byte_count -= get_memory_size(&frames);
        Some(frames)
    }

    pub fn get_frame_count(&self) -> u64 {
        self.entries.len() as u64
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_BYTE_COUNT
    }

    /// Returns the latest time at which a live encoder can have begun to capture the frames, if they have presentation times.
    pub fn get_capture_start(&self) -> Option<Instant> {
        let get_track_start = |track| {
            let samples = self.list_samples(track);
            let first_us = samples.first()?.1?;
            let starts = samples.iter().filter_map(|&(time, presentation_us)| {
                time.checked_sub(Duration::from_micros(presentation_us?.saturating_sub(first_us)))
            });
            starts.min()
        };
        [Track::Audio, Track::Video].into_iter().filter_map(get_track_start).min()
    }

    /// Makes the input count as paced regardless of its arrival times.
    pub fn mark_as_paced(&mut self) {
        self.has_discarded_media = true;
    }

    /// Returns whether the audio or the video has arrived in real time.
    pub fn is_paced(&self) -> bool {
        self.has_discarded_media || self.is_track_paced(Track::Audio) || self.is_track_paced(Track::Video)
    }

    /// Removes all but the data frames if the input is paced, and passes each removed entry to `handle_frames`.
    pub fn discard_paced_media(&mut self, mut handle_frames: impl FnMut(&[OutgoingFrame])) {
        self.has_discarded_media = self.is_paced();
        self.entries.retain(|(_, frames)| {
            let is_discarded = self.has_discarded_media && frames[0].frame.track != Track::Data;
            if is_discarded {
                self.byte_count -= get_memory_size(frames);
                handle_frames(frames);
            }
            !is_discarded
        });
    }

    /// Returns the arrival and presentation times of `track`.
    fn list_samples(&self, track: Track) -> Vec<(Instant, Option<u64>)> {
        let entries = self.entries.iter().filter(|(_, frames)| frames[0].frame.track == track);
        entries.map(|(time, frames)| (*time, frames[0].description.presentation_time_us)).collect()
    }

    fn is_track_paced(&self, track: Track) -> bool {
        // Without presentation times, the parts between pauses are judged separately.
        self.list_samples(track)
            .chunk_by(|previous, next| next.1.is_some() || next.0 - previous.0 <= MAX_ARRIVAL_INTERVAL)
            .any(are_samples_paced)
    }
}

fn are_samples_paced(samples: &[(Instant, Option<u64>)]) -> bool {
    let [(first_time, _), .., (end_time, end_us)] = samples[..] else { return false };
    if end_time - first_time < MIN_PACED_DURATION {
        return false;
    }
    let window_start = end_time - ((end_time - first_time) / 2).min(MAX_WINDOW_DURATION);
    let window = &samples[samples.partition_point(|(time, _)| *time <= window_start) - 1..];
    if end_us.is_some() {
        return get_on_time_duration(samples).max(get_on_time_duration(window)) >= MIN_PACED_DURATION;
    }
    window.len() as f64 <= MAX_FRAMES_PER_SECOND * (end_time - window[0].0).as_secs_f64()
}

/// Returns for how long `samples`, which are arrival and presentation times, kept their least delay between the two.
///
/// A live encoder cannot run ahead of the clock, so it returns to that delay after each burst, stall or backlog.
/// An unpaced producer has it only once: at the end if it is faster than the clock, and at the start if it is slower.
fn get_on_time_duration(samples: &[(Instant, Option<u64>)]) -> Duration {
    let delays = samples.iter().filter_map(|&(time, presentation_us)| {
        Some((time, (time - samples[0].0).as_micros() as i128 - i128::from(presentation_us?)))
    });
    let min_delay_us = delays.clone().map(|(_, delay_us)| delay_us).min().unwrap_or_default();
    let on_time =
        Vec::from_iter(delays.filter(|(_, delay_us)| delay_us.abs_diff(min_delay_us) <= MAX_JITTER.as_micros()));
    on_time.windows(2).map(|pair| (pair[1].0 - pair[0].0).min(MAX_ARRIVAL_INTERVAL)).sum()
}

fn get_memory_size(frames: &[OutgoingFrame]) -> usize {
    size_of_val(frames) + super::count_payload_bytes(frames) as usize
}

#[cfg(test)]
mod tests {
    use blindrelay_client::Frame;

    use super::*;

    /// Returns whether 500 frames of 20 ms are paced if `get_arrival_ms` maps their indexes to their arrival times.
    fn is_paced(track: Track, has_timestamps: bool, get_arrival_ms: fn(u64) -> u64) -> bool {
        let (mut input, start) = (HeldInput::default(), Instant::now());
        for index in 0..500u32 {
            let mut frame = OutgoingFrame::from(Frame { track, is_keyframe: false, payload: Bytes::new() });
            frame.description.presentation_time_us = has_timestamps.then_some((index * 20_000).into());
            input.push_frames(start + Duration::from_millis(get_arrival_ms(index.into())), vec![frame]);
        }
        input.is_paced()
    }

    #[test]
    fn only_media_that_arrives_in_real_time_is_paced() {
        for (track, has_timestamps) in [(Track::Audio, false), (Track::Audio, true), (Track::Video, true)] {
            assert!(is_paced(track, has_timestamps, |index| index * 20));
            assert!(is_paced(track, has_timestamps, |index| index / 20 * 400), "periodic bursts");
            assert!(is_paced(track, has_timestamps, |index| index.saturating_sub(400) * 20), "an initial burst");
            assert!(!is_paced(track, has_timestamps, |_| 0), "a file");
            assert!(!is_paced(track, has_timestamps, |index| index / 250 * 5000), "two files");
            assert!(!is_paced(track, has_timestamps, |index| index * 3), "a fast transcoder");
        }
        assert!(!is_paced(Track::Audio, true, |index| index * 14), "a transcoder above real time");
        assert!(!is_paced(Track::Audio, true, |index| index * 30), "a transcoder below real time");
        assert!(!is_paced(Track::Data, false, |index| index * 20));
    }

    #[test]
    fn timestamps_show_the_pace_despite_bursts_stalls_and_backlogs() {
        assert!(is_paced(Track::Audio, true, |index| index / 50 * 1000), "one burst a second");
        assert!(is_paced(Track::Audio, true, |index| index / 150 * 3000), "one burst in 3 s");
        assert!(is_paced(Track::Audio, true, |index| index * 20 + index / 475 * 1000), "a late stall");
        assert!(is_paced(Track::Audio, true, |index| index * 20 + index.min(1) * 1000), "an early stall");
        assert!(is_paced(Track::Audio, true, |index| index * 20 + index.saturating_sub(400) * 20), "an overload");
        assert!(is_paced(Track::Audio, true, |index| index * 5 + index.saturating_sub(440) * 15), "a backlog");
        assert!(!is_paced(Track::Audio, true, |index| index / 100 * 1000), "bursts above real time");
        assert!(!is_paced(Track::Audio, true, |index| index / 25 * 1000), "bursts below real time");
    }

    #[test]
    fn live_input_that_stalls_just_before_the_call_is_paced() {
        let get_arrival_ms = |index| index * 20 + index / 450 * 1000;
        assert!(is_paced(Track::Audio, false, get_arrival_ms), "a live input that stalled is sent whole");
    }

    #[test]
    fn full_queue_keeps_its_data_and_stays_paced_after_a_discard() {
        let (mut input, mut arrival_time) = (HeldInput::default(), Instant::now());
        let create_frames = |track| vec![Frame { track, is_keyframe: false, payload: vec![0; 50_000].into() }.into()];
        input.push_frames(arrival_time, create_frames(Track::Data));
        while !input.is_full() {
            arrival_time += Duration::from_millis(30);
            input.push_frames(arrival_time, create_frames(Track::Video));
        }
        input.discard_paced_media(|frames| assert_eq!(frames[0].frame.track, Track::Video));
        assert_eq!((input.is_full(), input.is_paced(), input.get_frame_count()), (false, true, 1));
    }
}
