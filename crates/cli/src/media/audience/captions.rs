//! The captions of `publish`: a file's cues follow the input's time, and a pipe's are sent as they arrive.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindrelay_client::store::read_text;
use blindrelay_client::{Caption, Error, OutgoingFrame, Publisher, TextError};
use tokio::sync::Mutex;

use super::input_clock::InputClock;
use crate::failure::failure;
use crate::input::web_vtt::{Cue, CueError, CueReader, parse_cues};
use crate::media::line_input::{LineEvent, read_line_events};
use crate::output::{Output, format_count};

const PIPE_QUEUE_LENGTH: usize = 64;
/// How often a file's cues are checked between frames, and a caption is offered to a full queue.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A cue ends with its writer unless the next writer continues it within this time, as consecutive `echo` commands do.
const CONTINUATION_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest wait for a pipe's unfinished cue at the end of the input.
const FINAL_CUE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct CaptionInput {
    output: Output,
    pipe_path: Option<PathBuf>,
    /// The file's cues that have not been sent.
    cues: Mutex<VecDeque<Cue>>,
    clock: RefCell<InputClock>,
    /// Whether a frame waits for the publisher, so that the input stands still.
    is_frame_pending: Cell<bool>,
    /// Whether the pipe has supplied a cue, or a part of one, that the publisher has not taken.
    is_cue_pending: Cell<bool>,
}

impl CaptionInput {
    /// Reads `path` if it is not a pipe or a terminal.
    pub fn open(path: PathBuf, output: Output) -> Result<Self> {
        let (pipe_path, cues, clock, is_frame_pending, is_cue_pending) = Default::default();
        let mut input = Self { output, pipe_path, cues, clock, is_frame_pending, is_cue_pending };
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
        input.cues = Mutex::new(cues.into());
        Ok(input)
    }

    /// Sends the file's cues that are due before `frame`. Call [`handle_sent_frame`](Self::handle_sent_frame) once the
    /// publisher has taken or refused that.
    pub async fn handle_frame(&self, publisher: &Publisher, frame: &OutgoingFrame) {
        self.is_frame_pending.set(true);
        self.clock.borrow_mut().record_frame(Instant::now(), frame.frame.track, frame.description.presentation_time_us);
        self.send_due_cues(publisher).await;
    }

    pub fn handle_sent_frame(&self) {
        self.is_frame_pending.set(false);
    }

    /// Sends the cues of a file that fall between two frames, or those of a pipe until it can no longer be opened.
    pub async fn send_cues(&self, publisher: &Publisher) {
        if let Some(path) = self.pipe_path.clone() {
            return self.send_piped_cues(publisher, path).await;
        }
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if !self.is_frame_pending.get() {
                self.send_due_cues(publisher).await;
            }
        }
    }

    /// Waits at the end of the input until the publisher has the cues that were written to the pipe.
    pub async fn wait_for_piped_cues(&self) {
        let deadline = Instant::now() + FINAL_CUE_TIMEOUT;
        while self.pipe_path.is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
            if !self.is_cue_pending.get() {
                return;
            } else if Instant::now() >= deadline {
                return self.output.print_warning("dropped a caption: the input has ended before it was complete");
            }
        }
    }

    async fn send_due_cues(&self, publisher: &Publisher) {
        let (mut cues, mut skipped_count) = (self.cues.lock().await, 0);
        while let Some(cue) = cues.front() {
            if self.clock.borrow().is_in_outage(cue) {
                skipped_count += 1;
            } else {
                let Some(caption) = self.clock.borrow().convert_cue(Instant::now(), cue) else { break };
                if !caption.duration.is_zero() && !self.offer_caption(publisher, caption).await {
                    break;
                }
            }
            cues.pop_front();
        }
        if skipped_count > 0 {
            let captions = format_count(skipped_count, "caption");
            self.output.print_warning(format_args!("dropped {captions} of the time in which the encoder was down"));
        }
    }

    async fn send_piped_cues(&self, publisher: &Publisher, path: PathBuf) {
        let mut events = read_line_events(self.output, "--captions", path, PIPE_QUEUE_LENGTH);
        let (mut reader, mut has_writer) = (CueReader::default(), false);
        loop {
            self.is_cue_pending.set(reader.has_open_cue());
            let event = tokio::select! {
                biased;
                event = events.recv() => event,
                () = tokio::time::sleep(CONTINUATION_TIMEOUT), if !has_writer && reader.has_open_cue() => {
                    self.send_piped_cue(publisher, reader.finish_block()).await;
                    continue;
                }
            };
            self.is_cue_pending.set(event.is_some());
            has_writer = event != Some(LineEvent::End);
            match event {
                Some(LineEvent::Line(text)) => {
                    for line in text.split('\r') {
                        self.send_piped_cue(publisher, reader.push_line(line)).await;
                    }
                }
                Some(LineEvent::End) => self.send_piped_cue(publisher, reader.push_boundary()).await,
                Some(_) => {
                    drop(reader.finish_block());
                    self.output.print_warning("dropped a caption: one of its lines is too long");
                }
                None => return self.send_piped_cue(publisher, reader.finish_block()).await,
            }
        }
    }

    async fn send_piped_cue(&self, publisher: &Publisher, result: Result<Option<Cue>, CueError>) {
        match result {
            Ok(Some(cue)) => {
                while !self.offer_caption(publisher, Caption::new(&cue.text, cue.duration)).await {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
            Ok(None) => {}
            Err(error) => self.output.print_warning(format_args!("dropped a caption: {error}")),
        }
    }

    /// Returns `false` if the publisher has no room for `caption` yet.
    async fn offer_caption(&self, publisher: &Publisher, caption: Caption) -> bool {
        match publisher.send_caption(caption).await {
            Err(Error::Text(TextError::QueueFull)) => return false,
            Err(Error::Text(error)) => self.output.print_warning(format_args!("dropped a caption: {error}")),
            _ => {}
        }
        true
    }
}
