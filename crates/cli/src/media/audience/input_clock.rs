//! The time since the first frame of a publisher's input, which decides when a file's cues are due.

use std::ops::Range;
use std::time::{Duration, Instant};

use blindrelay_client::{Caption, Track};

use crate::input::web_vtt::Cue;

/// A file's cue is sent this long before its start, so that a lost one is repeated in time.
const CUE_LEAD: Duration = Duration::from_millis(1500);
/// A longer step of the presentation time, backwards or forwards, is a restart of the encoder.
const MAX_BACKWARD_STEP_US: u64 = 1_000_000;
const MAX_FORWARD_STEP_US: u64 = 60_000_000;
/// A track without a frame for this long has ended, or consists of slides.
const TRACK_TIMEOUT: Duration = Duration::from_secs(1);

/// It follows the audio while there is any, and goes on after a restart.
#[derive(Default)]
pub struct InputClock {
    position: Duration,
    /// The presentation time at `position`.
    time_us: Option<u64>,
    /// When the frame at `position` was read.
    last_frame: Option<Instant>,
    /// Whether that frame is audio.
    follows_audio: bool,
    /// The `position` at the newest picture.
    picture_position: Option<Duration>,
    /// The positions that the encoder's last restart has skipped.
    outage: Range<Duration>,
}

impl InputClock {
    pub fn record_frame(&mut self, now: Instant, track: Track, time_us: Option<u64>) {
        let elapsed = self.last_frame.map_or(Duration::ZERO, |time| now - time);
        let step_us = self.time_us.zip(time_us).map(|(previous, time)| i128::from(time) - i128::from(previous));
        let is_restart = |step_us| !(-i128::from(MAX_BACKWARD_STEP_US)..=MAX_FORWARD_STEP_US.into()).contains(&step_us);
        let step = match step_us.filter(|step_us| !is_restart(*step_us)) {
            // B-frames step back.
            Some(step_us) => Duration::from_micros(step_us.max(0) as u64),
            None => elapsed,
        };
        let has_audio_ended = step.min(elapsed) >= TRACK_TIMEOUT || step >= 10 * TRACK_TIMEOUT;
        if track == Track::Audio || !self.follows_audio || has_audio_ended {
            if step_us.is_some_and(is_restart) {
                self.outage = self.position..self.position + step;
            }
            if !step.is_zero() || step_us.is_none_or(is_restart) {
                (self.position, self.time_us) = (self.position + step, time_us);
            }
            (self.last_frame, self.follows_audio) = (Some(now), track == Track::Audio);
        }
        if track == Track::Video {
            self.picture_position = Some(self.position);
        }
    }

    /// Returns the time of the input at `now`. It runs on between pictures, which may be slides. An input that stops
    /// in the middle of its audio, and has no slides, has stalled instead.
    fn get_position(&self, now: Instant) -> Duration {
        let has_slides = self.picture_position.is_some_and(|position| self.position >= position + TRACK_TIMEOUT);
        let running_since = self.last_frame.filter(|_| has_slides || !self.follows_audio);
        self.position + running_since.map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns whether all of `cue` lies in the time for which the encoder was down.
    pub fn is_in_outage(&self, cue: &Cue) -> bool {
        self.outage.contains(&cue.start) && self.outage.contains(&(cue.start + cue.duration))
    }

    /// Returns `cue` as a caption, if it is due at `now`. Without presentation times, a viewer shows it on arrival.
    pub fn convert_cue(&self, now: Instant, cue: &Cue) -> Option<Caption> {
        let max_lead = self.time_us.map_or(Duration::ZERO, |_| CUE_LEAD);
        (self.last_frame.is_some() && cue.start <= self.get_position(now) + max_lead).then(|| {
            let (lead, delay) = (cue.start.saturating_sub(self.position), self.position.saturating_sub(cue.start));
            // A cue that the input has stepped over keeps its own time.
            let elapsed = if delay < cue.duration { delay } else { Duration::ZERO };
            let mut caption = Caption::new(&cue.text, cue.duration - elapsed);
            let [lead_us, delay_us] = [lead, delay - elapsed].map(|duration| duration.as_micros() as u64);
            caption.start_time_us =
                self.time_us.map(|time_us| time_us.saturating_add(lead_us).saturating_sub(delay_us));
            caption
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the start and the duration in ms of a cue from 5 to 7 s after each frame, if it is due. A frame is its
    /// arrival in ms, its track and its presentation time in ms.
    fn list_captions(frames: &[(u64, Option<(Track, u64)>)]) -> Vec<Option<(u64, u128)>> {
        let (mut clock, start_time) = (InputClock::default(), Instant::now());
        let cue = Cue { start: Duration::from_secs(5), duration: Duration::from_secs(2), text: "Text".to_owned() };
        let convert_cue = |&(arrival_ms, frame): &(u64, Option<(Track, u64)>)| {
            let now = start_time + Duration::from_millis(arrival_ms);
            frame.into_iter().for_each(|(track, time_ms)| clock.record_frame(now, track, Some(time_ms * 1000)));
            let caption = clock.convert_cue(now, &cue)?;
            Some((caption.start_time_us.unwrap() / 1000, caption.duration.as_millis()))
        };
        frames.iter().map(convert_cue).collect()
    }

    #[test]
    fn cue_keeps_its_position_in_the_input_when_the_encoder_restarts() {
        let (audio, video) = (Track::Audio, Track::Video);
        let frames = [(audio, 1400), (audio, 4400), (video, 9000), (audio, 1400), (audio, 2400), (audio, 3900)];
        let captions = list_captions(&frames.map(|frame| (0, Some(frame))));
        assert_eq!(captions, [None, None, None, None, Some((3400, 2000)), Some((3900, 1500))]);
    }

    #[test]
    fn clock_follows_the_video_after_the_end_of_the_audio() {
        let frames =
            [(0, Some((Track::Audio, 1000))), (500, Some((Track::Video, 1500))), (4000, Some((Track::Video, 5000)))];
        assert_eq!(list_captions(&frames), [None, None, Some((6000, 2000))]);
    }

    #[test]
    fn clock_runs_between_slides_but_not_while_the_audio_stalls() {
        for (track, expected) in [(Track::Video, Some((6000, 2000))), (Track::Audio, None)] {
            assert_eq!(list_captions(&[(0, Some((track, 1000))), (3000, None), (4000, None)]), [None, None, expected]);
        }
    }

    #[test]
    fn cue_that_the_input_steps_over_is_still_sent() {
        let frames = [(0, Some((Track::Video, 1000))), (0, Some((Track::Video, 21_000)))];
        assert_eq!(list_captions(&frames), [None, Some((6000, 2000))]);
    }
}
