//! The captions of `publish`: a file's cues follow the input's time, and a pipe's are sent as they arrive.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindrelay_client::store::read_text;
use blindrelay_client::{Caption, Error, OutgoingFrame, Publisher, Track};
use tokio::sync::mpsc;

use crate::failure::failure;
use crate::input::web_vtt::{Cue, CueReader, parse_cues};
use crate::media::line_input::spawn_line_reader;
use crate::output::Output;

/// A file's cue is sent this long before its start, so that a lost one is repeated in time.
const CUE_LEAD: Duration = Duration::from_millis(1500);
/// A longer step of the presentation time, backwards or forwards, is a restart of the encoder.
const MAX_BACKWARD_STEP_US: u64 = 1_000_000;
const MAX_FORWARD_STEP_US: u64 = 60_000_000;
const PIPE_QUEUE_LENGTH: usize = 64;

/// The time since the input's first frame. It follows the audio if there is any, and goes on after a restart.
#[derive(Default)]
struct InputClock {
    position: Duration,
    /// The presentation time at `position`.
    time_us: Option<u64>,
    has_audio: bool,
    /// When the newest frame was read.
    last_frame: Option<Instant>,
}

impl InputClock {
    fn record_frame(&mut self, now: Instant, track: Track, time_us: Option<u64>) {
        self.has_audio |= track == Track::Audio;
        if self.has_audio && track != Track::Audio {
            return;
        }
        let last_frame = self.last_frame.replace(now);
        match self.time_us.zip(time_us) {
            // B-frames step back.
            Some((previous, time)) if time <= previous && previous - time <= MAX_BACKWARD_STEP_US => return,
            Some((previous, time)) if time > previous && time - previous <= MAX_FORWARD_STEP_US => {
                self.position += Duration::from_micros(time - previous)
            }
            _ => self.position += last_frame.map_or(Duration::ZERO, |time| now - time),
        }
        self.time_us = time_us;
    }

    /// Returns `cue` as a caption, if it is due. Without presentation times, a viewer shows it on arrival.
    fn convert_cue(&self, cue: &Cue) -> Option<Caption> {
        let lead = cue.start.saturating_sub(self.position);
        (lead <= self.time_us.map_or(Duration::ZERO, |_| CUE_LEAD)).then(|| {
            let mut caption =
                Caption::new(&cue.text, cue.duration.saturating_sub(self.position.saturating_sub(cue.start)));
            caption.start_time_us = self.time_us.map(|time_us| time_us.saturating_add(lead.as_micros() as u64));
            caption
        })
    }
}

pub struct CaptionInput {
    output: Output,
    pipe_path: Option<PathBuf>,
    /// The file's cues that have not been sent.
    cues: RefCell<VecDeque<Cue>>,
    clock: RefCell<InputClock>,
}

impl CaptionInput {
    /// Reads `path` if it is not a pipe or a terminal.
    pub fn open(path: PathBuf, output: Output) -> Result<Self> {
        let mut input = Self { output, pipe_path: None, cues: RefCell::default(), clock: RefCell::default() };
        if path.as_os_str() == "-" {
            return Err(failure!(InvalidInput, "--captions needs a file or a named pipe, and not standard input"));
        }
        if path.exists() && !path.is_file() && !path.is_dir() {
            input.pipe_path = Some(path);
            return Ok(input);
        }
        let text = read_text(&path).map_err(|error| failure!(InvalidInput, "--captions: {error}"))?;
        let cues = parse_cues(&text).map_err(|error| failure!(InvalidInput, "--captions {path:?}, {error}"))?;
        if cues.is_empty() {
            return Err(failure!(InvalidInput, "--captions {path:?} has no cue; for live captions, use a named pipe"));
        }
        input.cues = RefCell::new(cues.into());
        Ok(input)
    }

    /// Sends the file's cues that are due before `frame`.
    pub async fn send_due_cues(&self, publisher: &Publisher, frame: &OutgoingFrame) {
        self.clock.borrow_mut().record_frame(Instant::now(), frame.frame.track, frame.description.presentation_time_us);
        while let Some(caption) = self.take_due_caption() {
            if !caption.duration.is_zero() {
                self.send_caption(publisher, caption).await;
            }
        }
    }

    fn take_due_caption(&self) -> Option<Caption> {
        let mut cues = self.cues.borrow_mut();
        let caption = self.clock.borrow().convert_cue(cues.front()?)?;
        cues.pop_front();
        Some(caption)
    }

    /// Sends the cues of a pipe until it can no longer be opened.
    pub async fn send_piped_cues(&self, publisher: &Publisher) {
        let Some(path) = self.pipe_path.clone() else { return };
        let (sender, mut cues) = mpsc::channel(PIPE_QUEUE_LENGTH);
        let (output, mut reader) = (self.output, CueReader::default());
        spawn_line_reader(output, "--captions", path, move |line| match reader.push_line(&line) {
            Ok(cue) => drop(cue.map(|cue| sender.blocking_send(cue))),
            Err(error) => output.print_warning(format_args!("dropped a caption: {error}")),
        });
        while let Some(cue) = cues.recv().await {
            self.send_caption(publisher, Caption::new(cue.text, cue.duration)).await;
        }
    }

    async fn send_caption(&self, publisher: &Publisher, caption: Caption) {
        if let Err(Error::Text(error)) = publisher.send_caption(caption).await {
            self.output.print_warning(format_args!("dropped a caption: {error}"));
        }
    }
}

#[test]
fn cue_keeps_its_position_in_the_input_when_the_encoder_restarts() {
    let (mut clock, now) = (InputClock::default(), Instant::now());
    let cue = Cue { start: Duration::from_secs(5), duration: Duration::from_secs(2), text: "Text".to_owned() };
    let mut record_frame = |track, time_ms: u64| {
        clock.record_frame(now, track, Some(time_ms * 1000));
        clock.convert_cue(&cue).map(|caption| (caption.start_time_us.unwrap() / 1000, caption.duration.as_millis()))
    };
    assert_eq!([record_frame(Track::Audio, 1400), record_frame(Track::Audio, 4400)], [None; 2]);
    assert_eq!([record_frame(Track::Video, 9000), record_frame(Track::Audio, 1400)], [None; 2]);
    assert_eq!(record_frame(Track::Audio, 2400), Some((3400, 2000)));
    assert_eq!(record_frame(Track::Audio, 3900), Some((3900, 1500)));
}
