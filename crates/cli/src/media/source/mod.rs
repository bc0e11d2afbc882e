//! The frames that a publisher or a call party sends.

mod command;
mod decoder;
mod options;
mod pipe;
mod process_group;
mod synthetic;
mod udp;

use std::collections::VecDeque;
use std::fs::{File, Metadata};
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindrelay_client::sdk::has_file_changed;
use blindrelay_client::{OutgoingFrame, Track};
use tokio::time::Sleep;

use self::command::CommandInput;
pub use self::decoder::is_data;
use self::decoder::{DiscardedFrames, InputDecoder};
use self::options::InputKind;
pub use self::options::{InputMode, SenderRole, SourceOptions};
use self::pipe::{Chunk, PipeReader, ProducerEvent};
use self::synthetic::SyntheticSource;
use self::udp::UdpInput;
use super::endpoint::MediaFormat;
use super::totals::Totals;
use crate::failure::failure;
use crate::output::Output;

/// After this long without input, a picture no longer waits for the start of the next.
const PAUSE_TIMEOUT: Duration = Duration::from_millis(150);
/// How far a pipe is read ahead if a slow link makes its producer wait.
const BLOCKING_CHUNK_COUNT: usize = 2;
/// How far a call reads a live pipe ahead, so that a backlog forms here, where its age is known, and not in the encoder.
const LIVE_CHUNK_COUNT: usize = 1024;
/// For this long after its start, a broadcast that is not yet live keeps a live pipe's encoder from building a backlog.
const READ_AHEAD_DURATION: Duration = Duration::from_secs(3);
/// What a command that follows the advice is told at the answer, and the frames that it must make of that.
const INITIAL_AUDIO_BITRATE: u64 = 32_000;
const AUDIO_FRAMES_PER_SECOND: u64 = 50;

/// One frame, or the renditions of one picture.
pub struct Input {
    pub frames: Vec<OutgoingFrame>,
    /// Present if the frames are dropped when they are late.
    pub capture_time: Option<Instant>,
    /// Whether [`Source::mark_start`] has found it waiting.
    pub precedes_start: bool,
}

enum Producer {
    Synthetic(SyntheticSource),
    Stdin(PipeReader),
    Command(Box<CommandInput>),
    Udp(UdpInput),
}

pub struct Source {
    pub role: SenderRole,
    pub mode: InputMode,
    /// Whether the input counts as live although it may be a file.
    pub is_mode_assumed: bool,
    /// Is printed when the session starts.
    pub warning: Option<&'static str>,
    producer: Producer,
    pub follows_audio_bitrate: bool,
    /// The newest advice. A source keeps it when it dials again, whereas a listener's next caller has another path.
    audio_bitrate: u64,
    decoder: InputDecoder,
    /// The frames that waited at [`mark_start`](Self::mark_start).
    start_backlog: VecDeque<Vec<OutgoingFrame>>,
    opened_at: Instant,
    /// When the newest input of `decoder` arrived.
    arrival_time: Instant,
    /// Runs while `producer` is pending.
    pause_timer: Option<Pin<Box<Sleep>>>,
    has_ended: bool,
    /// That of standard input at the start, if it is a regular file.
    file_metadata: Option<Metadata>,
}

fn duplicate_standard_input() -> std::io::Result<OwnedFd> {
    std::io::stdin().as_fd().try_clone_to_owned()
}

fn get_standard_input_metadata() -> std::io::Result<Metadata> {
    File::from(duplicate_standard_input()?).metadata()
}

impl Source {
    /// Opens the input. A command does not run before [`start`](Self::start).
    pub fn open(options: &SourceOptions, role: SenderRole, output: Output) -> Result<Self> {
        let kind = options.select_kind()?;
        let file_metadata =
            (kind == InputKind::Standard).then(get_standard_input_metadata).transpose()?.filter(Metadata::is_file);
        let mode = options.select_mode(&kind, role, file_metadata.is_some())?;
        let is_live = mode == InputMode::Live;
        let chunk_count = if is_live && role.is_call_party() { LIVE_CHUNK_COUNT } else { BLOCKING_CHUNK_COUNT };
        let producer = match kind {
            InputKind::Synthetic { rates_kbps } => {
                Producer::Synthetic(SyntheticSource::new(&rates_kbps, Instant::now()))
            }
            InputKind::Standard => Producer::Stdin(PipeReader::start(duplicate_standard_input()?, chunk_count)?),
            InputKind::Command(script) => {
                let restarts = is_live && !role.is_call_party();
                Producer::Command(Box::new(CommandInput::new(script, restarts, chunk_count, output)))
            }
            InputKind::Udp(address) => {
                Producer::Udp(UdpInput::bind(address).with_context(|| format!("cannot listen on udp://{address}"))?)
            }
        };
        Ok(Self {
            warning: options.get_warning(role),
            is_mode_assumed: options.is_mode_assumed(role, mode),
            file_metadata,
            ..Self::new(producer, role, mode, options.input_format)
        })
    }

    fn new(producer: Producer, role: SenderRole, mode: InputMode, format: MediaFormat) -> Self {
        Self {
            role,
            mode,
            is_mode_assumed: false,
            warning: None,
            follows_audio_bitrate: false,
            audio_bitrate: INITIAL_AUDIO_BITRATE,
            producer,
            decoder: InputDecoder::new(format, mode),
            start_backlog: VecDeque::new(),
            opened_at: Instant::now(),
            arrival_time: Instant::now(),
            pause_timer: None,
            has_ended: false,
            file_metadata: None,
        }
    }

    /// Returns a source that reads `descriptor` like standard input.
    #[cfg(test)]
    pub fn from_descriptor(descriptor: impl Into<OwnedFd>, role: SenderRole, mode: InputMode) -> Self {
        let producer = Producer::Stdin(PipeReader::start(descriptor.into(), BLOCKING_CHUNK_COUNT).unwrap());
        Self::new(producer, role, mode, MediaFormat::Auto)
    }

    /// Returns a source that runs `script` like a call's `--input-command`.
    #[cfg(test)]
    pub fn from_script(script: &str, role: SenderRole) -> Self {
        let command = CommandInput::new(script.to_owned(), false, LIVE_CHUNK_COUNT, Output { is_json: true });
        Self::new(Producer::Command(Box::new(command)), role, InputMode::Live, MediaFormat::Frames)
    }

    pub fn is_live_call(&self) -> bool {
        self.mode == InputMode::Live && self.role.is_call_party()
    }

    /// Returns whether a publisher's standard input is declared as live, so that it is no file.
    fn is_live_broadcast_pipe(&self) -> bool {
        let is_live = self.mode == InputMode::Live && !self.is_mode_assumed;
        is_live && self.role == SenderRole::Publisher && matches!(self.producer, Producer::Stdin(_))
    }

    /// Lets the producer of such a pipe go on writing, so that [`mark_start`](Self::mark_start) reaches all of it.
    pub fn read_ahead(&mut self) {
        if self.is_live_broadcast_pipe()
            && self.opened_at.elapsed() < READ_AHEAD_DURATION
            && let Producer::Stdin(reader) = &mut self.producer
        {
            reader.read_ahead();
        }
    }

    /// Returns whether the input is such a pipe, whose newest decoded bytes may have been written before `end`.
    pub fn has_live_input_before(&self, end: Instant) -> bool {
        self.is_live_broadcast_pipe() && self.arrival_time < end
    }

    /// Sets [`Input::precedes_start`] for all that such a pipe may have supplied before `end`.
    pub fn mark_start(&mut self, end: Instant, totals: &mut Totals) -> Result<()> {
        let Producer::Stdin(reader) = &mut self.producer else { return Ok(()) };
        let mut take_frames = |bytes: &[u8]| {
            self.decoder.push_bytes(bytes);
            while let Some(frames) = self.decoder.take_frames()? {
                self.start_backlog.push_back(frames);
            }
            anyhow::Ok(())
        };
        take_frames(&[])?;
        reader.drain_until(Some(end), take_frames)?;
        if self.decoder.starts_with_keyframe == Some(false) {
            totals.unsent_frame_count += self.decoder.discard_partial_input();
        }
        Ok(())
    }

    /// Returns whether `input` is video of an encoder that has started with this command. No other publisher has sent it.
    pub fn is_new_video(&self, input: &Input) -> bool {
        input.frames[0].frame.track == Track::Video && self.decoder.starts_with_keyframe == Some(true)
    }

    /// Returns whether the producer can be made to wait.
    pub fn supports_backpressure(&self) -> bool {
        matches!(self.producer, Producer::Stdin(_) | Producer::Command(_))
    }

    pub fn is_command(&self) -> bool {
        matches!(self.producer, Producer::Command(_))
    }

    /// Begins the input of a new recipient: starts a command, or discards all that a call's live input has supplied.
    pub fn start(&mut self, totals: &mut Totals) -> Result<()> {
        if let Producer::Command(command) = &mut self.producer {
            command.audio_bitrate = self.follows_audio_bitrate.then_some(self.audio_bitrate);
            command.start();
        } else if self.is_live_call() {
            self.discard_backlog(totals)?;
        }
        self.request_keyframe();
        Ok(())
    }

    /// Ends the input of a recipient, and stops a command. Returns the frames that were still waiting.
    pub fn stop(&mut self, totals: &mut Totals) -> Result<DiscardedFrames> {
        let result = self.discard_backlog(totals);
        if let Producer::Command(command) = &mut self.producer {
            command.stop();
            self.decoder.reset();
            self.has_ended = false;
        }
        result
    }

    /// Records the advice of `bits_per_second` for the next [`start`](Self::start).
    pub fn set_audio_bitrate(&mut self, bits_per_second: u64) {
        if self.role == SenderRole::Caller {
            self.audio_bitrate = bits_per_second;
        }
    }

    /// Restarts a command that follows the advice with `bits_per_second`. Returns the frames that were still waiting.
    pub fn follow_audio_bitrate(&mut self, bits_per_second: u64, totals: &mut Totals) -> Result<DiscardedFrames> {
        if !self.follows_audio_bitrate || self.has_ended {
            return Ok(DiscardedFrames::default());
        }
        let result = self.stop(totals);
        if let Producer::Command(command) = &mut self.producer {
            command.audio_bitrate = Some(bits_per_second);
            command.start();
        }
        result
    }

    /// Discards all input up to now, and counts it as unsent in `totals`. In a live call, that includes the kernel's buffers.
    fn discard_backlog(&mut self, totals: &mut Totals) -> Result<DiscardedFrames> {
        let (start_time, mut discarded) = (Instant::now(), DiscardedFrames::default());
        discarded.count += std::mem::take(&mut self.start_backlog).len() as u64;
        let (is_live_call, decoder) = (self.is_live_call(), &mut self.decoder);
        decoder.discard_frames(&mut discarded)?;
        let discard_bytes = |bytes: &[u8]| {
            decoder.push_bytes(bytes);
            decoder.discard_frames(&mut discarded)
        };
        match &mut self.producer {
            Producer::Stdin(reader) if is_live_call => reader.drain_backlog(discard_bytes)?,
            Producer::Command(command) if is_live_call => command.drain_backlog(discard_bytes)?,
            Producer::Udp(input) => {
                while let Some(Chunk { bytes, arrival_time }) = input.take_datagram()? {
                    decoder.push_datagram(bytes);
                    decoder.discard_frames(&mut discarded)?;
                    if arrival_time > start_time {
                        break;
                    }
                }
            }
            _ => {}
        }
        totals.unsent_frame_count += discarded.count + decoder.discard_partial_input();
        Ok(discarded)
    }

    /// Fails if a command was restarted and never supplied anything.
    pub fn check_output(&self) -> Result<()> {
        if let Producer::Command(command) = &self.producer { command.check_output() } else { Ok(()) }
    }

    /// Makes the next synthetic picture a keyframe.
    pub fn request_keyframe(&mut self) {
        if let Producer::Synthetic(source) = &mut self.producer {
            source.request_keyframe();
        }
    }

    /// Skips the pictures of a transport stream that depend on `input`, which was not sent.
    pub fn handle_unsent_input(&mut self, input: &Input) {
        self.decoder.handle_unsent_frames(&input.frames);
    }

    /// Skips the pictures of any format that depend on `input`, which had no recipient.
    pub fn handle_discarded_input(&mut self, input: &Input) {
        self.decoder.handle_discarded_frames(&input.frames);
    }

    /// Returns how many renditions the input has now, if it is a transport stream.
    pub fn count_renditions(&self) -> Option<u8> {
        self.decoder.count_renditions()
    }

    /// Sets the counts of the input that was lost before it became a frame.
    pub fn update_totals(&self, totals: &mut Totals) {
        self.decoder.update_totals(totals);
        if let Producer::Udp(input) = &self.producer {
            totals.overflow_datagram_count = input.get_drop_count();
        }
    }

    /// Returns the next input, or `None` at its end. After [`start`](Self::start), it must be polled again.
    pub fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Input>>> {
        if let Some(frames) = self.start_backlog.pop_front() {
            return Poll::Ready(Ok(Some(Input { frames, capture_time: None, precedes_start: true })));
        }
        loop {
            if let Some(mut frames) = self.decoder.take_frames()? {
                if let (Producer::Command(command), Track::Audio) = (&self.producer, frames[0].frame.track) {
                    frames[0].padded_length =
                        (command.audio_bitrate.unwrap_or(0) / 8 / AUDIO_FRAMES_PER_SECOND) as usize;
                }
                let can_be_late = !self.supports_backpressure() || self.is_live_call();
                let capture_time = can_be_late.then_some(self.arrival_time);
                return Poll::Ready(Ok(Some(Input { frames, capture_time, precedes_start: false })));
            }
            if self.has_ended {
                return Poll::Ready(self.check_file_version().and_then(|()| self.decoder.check_end()).map(|()| None));
            }
            let event = match &mut self.producer {
                Producer::Synthetic(source) => {
                    let (frames, capture_time) = ready!(source.poll_frames(context));
                    return Poll::Ready(Ok(Some(Input {
                        frames,
                        capture_time: Some(capture_time),
                        precedes_start: false,
                    })));
                }
                Producer::Stdin(reader) => {
                    reader.poll_chunk(context)?.map(|chunk| chunk.map_or(ProducerEvent::End, ProducerEvent::Bytes))
                }
                Producer::Command(command) => command.poll_event(context)?,
                Producer::Udp(input) => input.poll_datagram(context)?.map(ProducerEvent::Datagram),
            };
            if let Poll::Ready(event) = event {
                self.handle_event(event);
            } else {
                let timer = self.pause_timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(PAUSE_TIMEOUT)));
                ready!(timer.as_mut().poll(context));
                self.decoder.handle_pause();
            }
            self.pause_timer = None;
        }
    }

    /// Fails if a regular file has changed since the start, because a part or a mix of two versions was read.
    fn check_file_version(&self) -> Result<()> {
        match &self.file_metadata {
            Some(metadata) if has_file_changed(metadata, &get_standard_input_metadata()?) => {
                Err(failure!(Unavailable, "the input was not delivered whole: the file has changed while it was sent"))
            }
            _ => Ok(()),
        }
    }

    fn handle_event(&mut self, event: ProducerEvent) {
        match event {
            ProducerEvent::Bytes(chunk) => {
                self.arrival_time = chunk.arrival_time;
                self.decoder.push_bytes(&chunk.bytes);
            }
            ProducerEvent::Datagram(chunk) => {
                self.arrival_time = chunk.arrival_time;
                self.decoder.push_datagram(chunk.bytes);
            }
            ProducerEvent::Restart => self.decoder.handle_restart(),
            ProducerEvent::End => {
                self.has_ended = true;
                self.decoder.handle_end();
            }
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn command_is_restarted_with_the_advised_audio_bitrate() {
    for (role, next_call) in [(SenderRole::Listener, ("32000", 80)), (SenderRole::Caller, ("12000", 30))] {
        let script = r#"printf '\1\0\0\5%s' "$BLINDRELAY_AUDIO_BITRATE"; exec sleep 600"#;
        let mut source = Source::from_script(script, role);
        source.follows_audio_bitrate = true;
        let totals = &mut Totals::default();
        for (advice, (expected_bitrate, expected_length)) in
            [(None, ("32000", 80)), (Some(12_000), ("12000", 30)), (None, next_call)]
        {
            match advice {
                Some(bits_per_second) => {
                    source.set_audio_bitrate(bits_per_second);
                    source.follow_audio_bitrate(bits_per_second, totals).unwrap();
                }
                None => source.start(totals).unwrap(),
            }
            let input = std::future::poll_fn(|context| source.poll_input(context)).await.unwrap().unwrap();
            assert_eq!(
                (&input.frames[0].frame.payload[..], input.frames[0].padded_length),
                (expected_bitrate.as_bytes(), expected_length)
            );
        }
    }
}
