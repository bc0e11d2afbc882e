//! The frames that a publisher or a call party sends.

mod decoder;
mod held_input;
mod standard_input;
mod synthetic;
#[cfg(test)]
mod tests;
mod udp;

use std::cell::RefCell;
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindrelay_client::{OutgoingFrame, Track};
use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use clap::Args;
use tokio::time::timeout;

use self::decoder::InputDecoder;
use self::held_input::{HeldInput, MIN_PACED_DURATION};
use self::standard_input::{MAX_CATCH_UP_DURATION, StandardInput};
use self::synthetic::SyntheticSource;
use self::udp::UdpInput;
use super::endpoint::{MediaEndpoint, MediaFormat, parse_input};
use super::totals::Totals;
use crate::failure::failure;

/// After this long without input, a picture no longer waits for the start of the next.
const PAUSE_TIMEOUT: Duration = Duration::from_millis(150);
/// An input that is never empty has a producer without pacing. Its buffers are replaced many times within this time.
const MAX_DISCARD_DURATION: Duration = Duration::from_millis(1500);
/// More than a pipe or a socket, and the chunks that are read ahead, hold.
const MIN_DISCARD_CHUNK_COUNT: usize = 1024;
/// How often the kernel's count of dropped datagrams is read while datagrams arrive.
const DROP_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How often a caller judges an input that it observes.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(300);
/// An open input that is not paced counts as a file once it has supplied no audio or video for this long.
const MEDIA_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers `MAX_CATCH_UP_DURATION`, and then three bursts that are 1 s apart.
const MAX_OBSERVATION_DURATION: Duration = Duration::from_secs(8);
/// A producer is writing a backlog while its timestamps gain this much on the clock in each `OBSERVATION_INTERVAL`.
const MIN_CATCH_UP_GAIN: Duration = Duration::from_millis(60);

#[derive(Args)]
pub struct SourceOptions {
    /// The media to send: synthetic, - for standard input, or udp://IP:PORT to listen for datagrams
    #[arg(long, short, value_name = "SOURCE", default_value = "synthetic", value_parser = parse_input)]
    input: MediaEndpoint,
    /// The format of the input
    #[arg(long, value_name = "FORMAT", default_value = "auto")]
    input_format: MediaFormat,
    /// Allow a udp:// input off loopback, where anyone on the network can read and inject media
    #[arg(long)]
    allow_remote_input: bool,
    /// The bitrate of synthetic video, or one for each rendition, as in 100,450,1200; 0 sends only the 32 kbit/s audio
    #[arg(long, value_name = "RATES", default_value = "1200", value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(u32).range(..=20_000))]
    video_kbps: Vec<u32>,
}

impl SourceOptions {
    pub fn is_standard_input(&self) -> bool {
        matches!(self.input, MediaEndpoint::Standard)
    }

    /// Fails if both the media and the file at `path`, which is read to its end, are standard input.
    pub fn check_exclusive_input(&self, path: Option<&Path>, description: &str) -> Result<()> {
        if self.is_standard_input() && path == Some(Path::new("-")) {
            return Err(failure!(
                InvalidInput,
                "--input - and {description} cannot both be standard input; name a file"
            ));
        }
        Ok(())
    }
}

/// One frame, or the renditions of one picture.
pub struct Input {
    pub frames: Vec<OutgoingFrame>,
    /// Present if the producer cannot be made to wait.
    pub capture_time: Option<Instant>,
}

enum Producer {
    Synthetic(SyntheticSource),
    Stdin { input: StandardInput, has_ended: bool },
    Udp { input: UdpInput, arrival_time: Instant, next_drop_check: Instant },
}

pub struct Source {
    producer: Producer,
    decoder: InputDecoder,
    /// Precedes the frames of `decoder`.
    held_input: HeldInput,
    /// The error that follows the frames of `held_input`.
    held_error: Option<anyhow::Error>,
    /// For how long the pipe has been read into `held_input`. It excludes suspensions of this process.
    read_duration: Duration,
    /// The `read_duration` at the last audio or video frame, or at the end of a slow start that has left a backlog.
    last_media_offset: Option<Duration>,
    /// When the command, and so the other commands of its pipeline, started.
    start_time: Instant,
    /// The time of a connection before which a pipe had supplied no frame for `MIN_PACED_DURATION` or more.
    /// It is cleared once the first frames are classified.
    idle_connection_time: Option<Instant>,
    /// The frames that followed `idle_connection_time` and were discarded.
    discarded_start_frame_count: u64,
}

pub fn count_payload_bytes(frames: &[OutgoingFrame]) -> u64 {
    frames.iter().map(|frame| frame.frame.payload.len() as u64).sum()
}

impl Source {
    pub async fn open(options: &SourceOptions) -> Result<Self> {
        options.input.check_loopback(options.allow_remote_input, "--allow-remote-input")?;
        if options.video_kbps.len() >= MAX_LAYER_COUNT {
            return Err(failure!(InvalidInput, "--video-kbps takes at most {} rates", MAX_LAYER_COUNT - 1));
        }
        let now = Instant::now();
        let producer = match options.input {
            MediaEndpoint::Internal => Producer::Synthetic(SyntheticSource::new(&options.video_kbps, now)),
            MediaEndpoint::Standard => {
                Producer::Stdin { input: StandardInput::start(std::io::stdin())?, has_ended: false }
            }
            MediaEndpoint::Udp(address) => {
                let input = UdpInput::bind(address).with_context(|| format!("cannot listen on udp://{address}"))?;
                Producer::Udp { input, arrival_time: now, next_drop_check: now }
            }
        };
        Ok(Self::new(producer, options.input_format))
    }

    fn new(producer: Producer, format: MediaFormat) -> Self {
        let (decoder, held_input) = (InputDecoder::new(format), HeldInput::default());
        Self {
            producer,
            decoder,
            held_input,
            held_error: None,
            read_duration: Duration::ZERO,
            last_media_offset: None,
            start_time: Instant::now(),
            idle_connection_time: None,
            discarded_start_frame_count: 0,
        }
    }

    /// Returns a source that reads `descriptor` like standard input.
    #[cfg(test)]
    pub fn from_descriptor(descriptor: impl std::os::fd::AsFd) -> Self {
        let producer = Producer::Stdin { input: StandardInput::start(descriptor).unwrap(), has_ended: false };
        Self::new(producer, MediaFormat::Auto)
    }

    /// Returns whether the producer can be made to wait.
    pub fn supports_backpressure(&self) -> bool {
        matches!(self.producer, Producer::Stdin { .. })
    }

    /// Records that the command ran for `delay` before it opened the source, which may have blocked the producer.
    pub fn record_start_delay(&mut self, delay: Duration) {
        self.start_time = Instant::now().checked_sub(delay).unwrap_or(self.start_time);
        if let Producer::Stdin { input, .. } = &mut self.producer
            && input.has_unread_bytes()
        {
            input.record_blocked_producer(delay);
            if delay >= MIN_PACED_DURATION {
                self.last_media_offset = Some(self.read_duration);
            }
        }
    }

    /// Returns whether the input is an open stream that is read as fast as it is produced.
    fn is_live(&self) -> bool {
        !matches!(&self.producer, Producer::Stdin { input, has_ended } if *has_ended || input.is_waiting())
            && (self.get_held_frame_count() == 0 || self.held_input.is_paced())
    }

    pub fn get_held_frame_count(&self) -> u64 {
        self.held_input.get_frame_count()
    }

    /// Reads a pipe ahead until `connection` is ready, and then discards its audio and video if they were paced.
    /// Returns the output of `connection`, or `None` at once if the input is no pipe or ends without a frame.
    pub async fn hold_input<F: Future>(&mut self, connection: F, totals: &RefCell<Totals>) -> Option<F::Output> {
        if !matches!(&self.producer, Producer::Stdin { input, .. } if !input.is_regular_file()) {
            return None;
        }
        let mut connection = pin!(connection);
        let output = loop {
            tokio::select! {
                biased;
                output = &mut connection => break output,
                can_continue = self.hold_next_chunk(totals) => match can_continue {
                    true => {}
                    false if self.get_held_frame_count() == 0 && !self.held_input.is_paced() => return None,
                    false => break connection.await,
                },
            }
        };
        if self.start_time.elapsed() >= MIN_PACED_DURATION {
            // After a suspension, the connection can precede the read of media that was written before it.
            if matches!(&self.producer, Producer::Stdin { input, .. } if input.has_unread_bytes()) {
                self.hold_next_chunk(totals).await;
            }
            self.observe_input(totals).await;
            let is_idle = self.get_held_frame_count() == 0 && !self.held_input.is_paced();
            self.idle_connection_time = is_idle.then(Instant::now);
        }
        self.discard_paced_media(totals);
        if self.held_input.is_paced() {
            // A suspension of this process leaves a backlog in the pipe and in the producer.
            let deadline = Instant::now() + MAX_CATCH_UP_DURATION;
            while matches!(&self.producer, Producer::Stdin { input, .. } if input.has_backlog())
                && Instant::now() < deadline
                && self.hold_next_chunk(totals).await
            {}
            self.discard_paced_media(totals);
        }
        Some(output)
    }

    /// Holds the first frames of a pipe that had none in [`hold_input`](Self::hold_input) while they are a backlog, as after
    /// an encoder has probed its own input. Discards them if they are paced and began before the connection.
    pub async fn hold_first_frames(&mut self, totals: &RefCell<Totals>) {
        let Some(connection_time) = self.idle_connection_time else { return };
        let earlier_late_count = totals.borrow().late_frame_count;
        while self.get_held_frame_count() == 0 && self.hold_next_chunk(totals).await {}
        let (deadline, mut previous_start) = (Instant::now() + MAX_OBSERVATION_DURATION, None);
        while let Some(capture_start) = self.held_input.get_capture_start() {
            // The margin admits the initial burst of an `ffmpeg -re` that was started after the connection.
            if capture_start + MIN_PACED_DURATION <= connection_time {
                self.observe_input(totals).await;
                self.discard_paced_media(totals);
                break;
            }
            let is_catching_up =
                previous_start.replace(capture_start).is_none_or(|start| capture_start + MIN_CATCH_UP_GAIN <= start);
            if !is_catching_up || Instant::now() >= deadline || !self.hold_next_interval(totals).await {
                break;
            }
        }
        self.idle_connection_time = None;
        self.discarded_start_frame_count = totals.borrow().late_frame_count - earlier_late_count;
    }

    /// Classifies the frames of a canceled [`hold_first_frames`](Self::hold_first_frames), if any. Returns whether the input is live.
    pub async fn finish_observation(&mut self, totals: &RefCell<Totals>) -> bool {
        if self.idle_connection_time.take().is_none() {
            return self.is_live();
        }
        self.observe_input(totals).await;
        self.held_input.is_paced() && matches!(self.producer, Producer::Stdin { has_ended: false, .. })
    }

    /// Holds the input until it is paced, or until it ends, fills the queue or becomes idle, as a file does.
    /// After `MAX_OBSERVATION_DURATION` it counts as paced, unless it has more media than can have been captured.
    async fn observe_input(&mut self, totals: &RefCell<Totals>) {
        let deadline = Instant::now() + MAX_OBSERVATION_DURATION;
        while !self.held_input.is_paced()
            && self.last_media_offset.is_some_and(|offset| self.read_duration < offset + MEDIA_IDLE_TIMEOUT)
            && self.hold_next_interval(totals).await
        {
            if Instant::now() >= deadline {
                if self.held_input.get_capture_start().is_none_or(|start| start + MIN_PACED_DURATION > self.start_time)
                {
                    self.held_input.mark_as_paced();
                }
                return;
            }
        }
    }

    /// Holds the frames of the next `OBSERVATION_INTERVAL`. Returns `false` as soon as nothing more can be held.
    async fn hold_next_interval(&mut self, totals: &RefCell<Totals>) -> bool {
        let deadline = self.read_duration + OBSERVATION_INTERVAL;
        while self.hold_next_chunk(totals).await {
            if self.read_duration >= deadline {
                return true;
            }
        }
        false
    }

    /// Holds the frames of the next chunk. Returns `false` if nothing more can be held. It is cancel safe.
    async fn hold_next_chunk(&mut self, totals: &RefCell<Totals>) -> bool {
        if self.held_input.is_full() {
            self.discard_paced_media(totals);
        }
        let Producer::Stdin { input, has_ended: has_ended @ false } = &mut self.producer else { return false };
        if self.held_input.is_full() || self.held_error.is_some() {
            return false;
        }
        let read_start = Instant::now();
        let read_frames = async {
            *has_ended = read_next_chunk(input, &mut self.decoder).await?;
            let arrival_time = Instant::now();
            // A read exceeds `PAUSE_TIMEOUT` only while this process does not run.
            self.read_duration += (arrival_time - read_start).min(PAUSE_TIMEOUT);
            while let Some(frames) = self.decoder.take_frames()? {
                if frames[0].frame.track != Track::Data {
                    self.last_media_offset = Some(self.read_duration);
                }
                self.held_input.push_frames(arrival_time, frames);
            }
            anyhow::Ok(())
        };
        self.held_error = read_frames.await.err();
        self.decoder.update_totals(&mut totals.borrow_mut());
        true
    }

    /// Counts the discarded frames as late, or as unsent if the input has ended, so that none of its media is sent.
    fn discard_paced_media(&mut self, totals: &RefCell<Totals>) {
        let totals = &mut *totals.borrow_mut();
        let has_ended = matches!(self.producer, Producer::Stdin { has_ended: true, .. });
        let frame_count = if has_ended { &mut totals.unsent_frame_count } else { &mut totals.late_frame_count };
        self.held_input.discard_paced_media(|frames| {
            *frame_count += 1;
            totals.input_byte_count += count_payload_bytes(frames);
            self.decoder.handle_discarded_frames(frames);
        });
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

    /// Discards all input up to now, including that in the kernel's buffers, and counts it as unsent in `totals`.
    pub async fn discard_backlog(&mut self, totals: &RefCell<Totals>) -> Result<()> {
        let (start, mut chunk_count) = (Instant::now(), 0);
        loop {
            while self.decoder.take_frames()?.is_some() {
                totals.borrow_mut().unsent_frame_count += 1;
            }
            match &mut self.producer {
                Producer::Stdin { input, has_ended: has_ended @ false } if input.has_backlog() => {
                    if chunk_count >= MIN_DISCARD_CHUNK_COUNT && start.elapsed() >= MAX_DISCARD_DURATION {
                        break;
                    }
                    chunk_count = if input.has_unread_bytes() { chunk_count + 1 } else { 0 };
                    *has_ended = read_next_chunk(input, &mut self.decoder).await?;
                }
                Producer::Udp { input, arrival_time, .. } if *arrival_time <= start => {
                    let Some((datagram, time)) = input.take_datagram()? else { break };
                    *arrival_time = time;
                    self.decoder.push_datagram(datagram);
                }
                _ => break,
            }
        }
        totals.borrow_mut().unsent_frame_count += self.decoder.discard_partial_input();
        Ok(())
    }

    /// Counts the input that was read and not yet returned as unsent in `totals`, at the end of the session.
    pub async fn count_remaining_input(&mut self, totals: &RefCell<Totals>) -> Result<()> {
        if let Producer::Stdin { has_ended, .. } = &mut self.producer {
            *has_ended = true;
        }
        while let Some(frames) = self.held_input.take_frames() {
            totals.borrow_mut().unsent_frame_count += 1;
            totals.borrow_mut().input_byte_count += count_payload_bytes(&frames);
        }
        let result = self.discard_backlog(totals).await;
        if let Producer::Udp { input, .. } = &self.producer {
            totals.borrow_mut().overflow_datagram_count = input.get_drop_count();
        }
        self.decoder.update_totals(&mut totals.borrow_mut());
        result
    }

    /// Fails if standard input, which has ended, was invalid, or may have been a recording that lost its start.
    fn check_end(&self) -> Result<()> {
        self.decoder.check_end()?;
        match self.discarded_start_frame_count {
            0 => Ok(()),
            frame_count => Err(failure!(
                Unavailable,
                "standard input was not delivered whole: its first {frame_count} frames were dropped, because they \
                 began with a burst that may have been captured before the call; before playing a recording, wait \
                 after `connected` for the duration of its initial burst"
            )),
        }
    }

    /// Waits for the next input, or returns `None` at its end. Adds the input's losses to `totals`. It is cancel safe.
    pub async fn read_input(&mut self, totals: &RefCell<Totals>) -> Result<Option<Input>> {
        if let Some(frames) = self.held_input.take_frames() {
            return Ok(Some(Input { frames, capture_time: None }));
        }
        if let Some(error) = self.held_error.take() {
            return Err(error);
        }
        loop {
            let frames = self.decoder.take_frames()?;
            self.decoder.update_totals(&mut totals.borrow_mut());
            match (&mut self.producer, frames) {
                (Producer::Synthetic(source), _) => return Ok(Some(source.read_input().await)),
                (Producer::Stdin { .. }, Some(frames)) => return Ok(Some(Input { frames, capture_time: None })),
                (Producer::Stdin { has_ended: true, .. }, None) => return self.check_end().map(|()| None),
                (Producer::Stdin { input, has_ended }, None) => {
                    *has_ended = read_next_chunk(input, &mut self.decoder).await?;
                }
                (Producer::Udp { arrival_time, .. }, Some(frames)) => {
                    return Ok(Some(Input { frames, capture_time: Some(*arrival_time) }));
                }
                (Producer::Udp { input, arrival_time, next_drop_check }, None) => {
                    if Instant::now() >= *next_drop_check {
                        totals.borrow_mut().overflow_datagram_count = input.get_drop_count();
                        *next_drop_check = Instant::now() + DROP_CHECK_INTERVAL;
                    }
                    match timeout(PAUSE_TIMEOUT, input.read_datagram()).await {
                        Ok(result) => {
                            let (datagram, time) = result?;
                            *arrival_time = time;
                            self.decoder.push_datagram(datagram);
                        }
                        Err(_) => self.decoder.handle_pause(),
                    }
                }
            }
        }
    }
}

/// Passes the next chunk, a pause or the end of `input` to `decoder`. Returns whether the input has ended.
async fn read_next_chunk(input: &mut StandardInput, decoder: &mut InputDecoder) -> Result<bool> {
    match timeout(PAUSE_TIMEOUT, input.read_chunk()).await {
        Ok(chunk) => match chunk? {
            Some(bytes) => decoder.push_bytes(&bytes),
            None => {
                decoder.handle_end();
                return Ok(true);
            }
        },
        Err(_) => decoder.handle_pause(),
    }
    Ok(false)
}

#[tokio::test]
async fn backlog_of_a_slow_start_is_discarded_also_if_the_producer_catches_up_slowly() {
    use std::io::Write;

    const AUDIO_FRAME: &[u8] = b"\x01\0\0\0";
    const BACKLOG_FRAME_COUNT: u64 = 1000;
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(AUDIO_FRAME).unwrap();
    let (mut source, totals, start) = (Source::from_descriptor(reader), RefCell::default(), Instant::now());
    source.record_start_delay(Duration::from_secs(10));
    // It ends with the reader.
    std::thread::spawn(move || {
        (0u64..).try_for_each(|index| {
            let write_time = Duration::from_millis(index * 2 + index.saturating_sub(BACKLOG_FRAME_COUNT) * 18);
            std::thread::sleep(write_time.saturating_sub(start.elapsed()));
            writer.write_all(AUDIO_FRAME)
        })
    });
    source.hold_input(async {}, &totals).await;
    assert_eq!(source.get_held_frame_count(), 0);
    assert!(totals.borrow().late_frame_count > BACKLOG_FRAME_COUNT);
}
