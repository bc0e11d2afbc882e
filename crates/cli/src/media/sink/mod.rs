//! Where a viewer or a call party delivers frames.

mod reader_lag;
mod standard_output;
mod udp;

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::io::{self, IsTerminal};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::{ReceivedFrame, Track, get_now};
use blindrelay_mpegts::Multiplexer;
use blindrelay_proto::Incarnation;
use clap::Args;
use tokio::sync::Notify;

use self::standard_output::{Chunk, StandardOutput};
use self::udp::UdpOutput;
use super::endpoint::{MediaEndpoint, MediaFormat, parse_output};
use super::framing::append_frame;
use super::totals::Totals;
use super::transport_stream::convert_to_unit;
use crate::failure::failure;
use crate::receipt::{Receipt, issue_receipts};

/// Buffered output is flushed at this length, even if more frames are ready.
const MAX_BUFFER_LENGTH: usize = 256 << 10;
/// A frame that was accepted just before its expiry has this long to reach the output.
const EXPIRY_MARGIN: Duration = Duration::from_millis(200);
const READER_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Args)]
pub struct SinkOptions {
    /// Where received media goes: none to count its frames, - for standard output, or udp://IP:PORT as datagrams
    #[arg(long, short, value_name = "DESTINATION", default_value = "none", value_parser = parse_output)]
    output: MediaEndpoint,
    /// The format of the output
    #[arg(long, value_name = "FORMAT", default_value = "auto")]
    output_format: MediaFormat,
    /// Allow a udp:// output off loopback, where anyone on the network can read the media
    #[arg(long)]
    allow_remote_output: bool,
}

#[derive(Default)]
enum Destination {
    #[default]
    Discard,
    Stdout(StandardOutput),
    Udp(UdpOutput),
}

/// By default it discards all frames.
#[derive(Default)]
pub struct Sink {
    destination: Destination,
    requested_format: MediaFormat,
    /// On standard output, the first frame of each `incarnation` (a publisher, or a session of a call) replaces `Auto`,
    /// and its first unit of a transport stream replaces a detected `Frames`.
    format: MediaFormat,
    incarnation: Option<Incarnation>,
    multiplexer: Multiplexer,
    /// Encoded frames that are not yet written.
    buffer: Chunk,
    /// Whether a picture has expired since the last keyframe, and whether a later one has made a keyframe request due.
    has_expired_picture: bool,
    needs_keyframe: bool,
    pub has_refused_reliable_frame: bool,
    /// Once it is set, no frame waits for a reader that is behind, which may read only after the exit.
    pub is_closing: Rc<Cell<bool>>,
}

impl Sink {
    pub async fn open(options: &SinkOptions) -> Result<Self> {
        options.output.check_loopback(options.allow_remote_output, "--allow-remote-output")?;
        let destination = match options.output {
            MediaEndpoint::Internal => Destination::Discard,
            MediaEndpoint::Standard if io::stdout().is_terminal() => {
                return Err(failure!(InvalidInput, "--output - writes binary data; redirect standard output"));
            }
            MediaEndpoint::Standard => Destination::Stdout(StandardOutput::start()?),
            MediaEndpoint::Udp(address) => Destination::Udp(UdpOutput::open(address).await?),
        };
        Ok(Self { destination, requested_format: options.output_format, ..Self::default() })
    }

    pub fn is_discarding(&self) -> bool {
        matches!(self.destination, Destination::Discard)
    }

    /// Returns a handle whose `notify_one` stops the wait for a slow reader. All frames that are not yet written then
    /// count as unwritten, and [`close`](Self::close) fails.
    pub fn get_abort_handle(&self) -> Arc<Notify> {
        if let Destination::Stdout(output) = &self.destination { output.abort_request.clone() } else { Arc::default() }
    }

    /// Writes `received`, or buffers it until [`flush`](Self::flush), and then issues its `receipt`. A frame that is lost
    /// is added to `totals`, and an error means that the output has failed for good.
    pub async fn write_frame(
        &mut self,
        received: &ReceivedFrame,
        receipt: Option<Receipt>,
        totals: &RefCell<Totals>,
    ) -> io::Result<()> {
        if self.is_discarding() {
            return issue_receipts(Ok(()), receipt);
        }
        if received.frame.track == Track::Video {
            self.needs_keyframe = std::mem::take(&mut self.has_expired_picture) && !received.frame.is_keyframe;
        }
        if self.incarnation.replace(received.position.incarnation) != Some(received.position.incarnation)
            && std::mem::replace(&mut self.format, self.requested_format) == MediaFormat::Frames
        {
            self.multiplexer = Multiplexer::default();
        }
        let unit = convert_to_unit(received).filter(|_| self.requested_format != MediaFormat::Frames);
        // Stray datagrams can precede the transport stream at the sender's input.
        if (self.format == MediaFormat::Auto || unit.is_some()) && matches!(self.destination, Destination::Stdout(_)) {
            self.format = if unit.is_some() { MediaFormat::Mpegts } else { MediaFormat::Frames };
        }
        if let Some(unit) = unit {
            if self.multiplexer.write_unit(&unit, &mut self.buffer.bytes) {
                self.buffer.end_frame(receipt);
            } else {
                // The sender's input lacks the picture that this one refers to, so no output could use it.
                totals.borrow_mut().undecodable_picture_count += 1;
                issue_receipts(Ok::<_, io::Error>(()), receipt)?;
            }
        } else if self.format == MediaFormat::Mpegts {
            self.refuse_frames(1, received.is_reliable, "the output is MPEG-TS, and the sender's input is not", totals);
        } else if matches!(self.destination, Destination::Stdout(_)) {
            append_frame(&mut self.buffer.bytes, &received.frame);
            self.buffer.end_frame(receipt);
        } else {
            self.flush(totals).await?;
            if let Destination::Udp(output) = &mut self.destination
                && let Err(error) = issue_receipts(output.send_datagram(&received.frame.payload).await, receipt)
            {
                self.refuse_frames(1, received.is_reliable, error, totals);
            }
        }
        if self.buffer.bytes.len() >= MAX_BUFFER_LENGTH { self.flush(totals).await } else { Ok(()) }
    }

    fn refuse_frames(&mut self, frame_count: u64, is_reliable: bool, cause: impl ToString, totals: &RefCell<Totals>) {
        self.has_refused_reliable_frame |= is_reliable;
        totals.borrow_mut().record_unwritten_frames(frame_count, is_reliable, cause);
    }

    /// Holds live audio and video back while the reader of standard output is behind, because a frame in a pipe cannot be
    /// withdrawn. Returns `false` if `received` expires first, and must not be written.
    pub async fn wait_for_reader(&mut self, received: &ReceivedFrame, totals: &RefCell<Totals>) -> io::Result<bool> {
        if received.is_reliable || received.frame.track == Track::Data {
            return Ok(true);
        }
        while let Destination::Stdout(output) = &mut self.destination
            && output.has_reader()
        {
            if get_now().instant - received.expiry > EXPIRY_MARGIN {
                self.has_expired_picture |= received.frame.track == Track::Video;
                totals.borrow_mut().expired_frame_count += 1;
                return Ok(false);
            }
            if self.is_closing.get() || !output.is_reader_behind() {
                break;
            }
            self.flush(totals).await?;
            tokio::time::sleep(READER_POLL_INTERVAL).await;
        }
        Ok(true)
    }

    /// Returns whether the newest picture follows an expired one, and is no keyframe.
    pub fn poll_keyframe_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_keyframe)
    }

    pub async fn flush(&mut self, totals: &RefCell<Totals>) -> io::Result<()> {
        let chunk = std::mem::take(&mut self.buffer);
        match &mut self.destination {
            Destination::Stdout(output) if !chunk.bytes.is_empty() => output.write_chunk(chunk, totals).await?,
            Destination::Udp(output) => {
                let (frame_count, is_reliable) = (chunk.frames.len() as u64, chunk.count_reliable_frames() > 0);
                let receipts = chunk.frames.into_iter().filter_map(|frame| frame.receipt);
                if let Err(error) = issue_receipts(output.send_packets(&chunk.bytes).await, receipts) {
                    self.refuse_frames(frame_count, is_reliable, error, totals);
                    self.multiplexer = Multiplexer::default();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns when a write has failed after [`flush`](Self::flush) had returned. [`close`](Self::close) has the error.
    pub async fn wait_for_failure(&self) {
        if let Destination::Stdout(output) = &self.destination {
            output.wait_for_failure().await
        } else {
            pending().await
        }
    }

    /// Waits until every frame is written.
    pub async fn close(mut self, totals: &RefCell<Totals>) -> io::Result<()> {
        self.flush(totals).await?;
        if let Destination::Stdout(output) = self.destination { output.close(totals).await } else { Ok(()) }
    }
}
