//! Where a viewer or a call party delivers frames.

mod standard_output;
mod udp;

use std::cell::RefCell;
use std::io::{self, IsTerminal};
use std::sync::Arc;

use anyhow::Result;
use blindrelay_client::ReceivedFrame;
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

/// Buffered output is flushed at this length, even if more frames are ready.
const MAX_BUFFER_LENGTH: usize = 256 << 10;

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
    /// Encoded frames that are not yet written, and the offset at which each ends.
    buffer: Vec<u8>,
    frame_ends: Vec<usize>,
    has_buffered_reliable_frame: bool,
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

    /// Returns a handle whose `notify_one` stops the wait for a slow reader. All frames that are not yet written then
    /// count as unwritten, and [`close`](Self::close) fails.
    pub fn get_abort_handle(&self) -> Arc<Notify> {
        if let Destination::Stdout(output) = &self.destination { output.abort_request.clone() } else { Arc::default() }
    }

    /// Writes `received`, or buffers it until [`flush`](Self::flush). A frame that is lost is added to `totals`, and an
    /// error means that the output has failed for good.
    pub async fn write_frame(&mut self, received: &ReceivedFrame, totals: &RefCell<Totals>) -> io::Result<()> {
        if matches!(self.destination, Destination::Discard) {
            return Ok(());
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
            if self.multiplexer.write_unit(&unit, &mut self.buffer) {
                self.has_buffered_reliable_frame |= received.is_reliable;
                self.frame_ends.push(self.buffer.len());
            } else {
                totals.borrow_mut().undecodable_picture_count += 1;
            }
        } else if self.format == MediaFormat::Mpegts {
            totals.borrow_mut().record_unwritten_frames(
                1,
                received.is_reliable,
                "the output is MPEG-TS, and the sender's input is not",
            );
        } else if matches!(self.destination, Destination::Stdout(_)) {
            append_frame(&mut self.buffer, &received.frame);
            self.frame_ends.push(self.buffer.len());
        } else {
            self.flush(totals).await?;
            if let Destination::Udp(output) = &mut self.destination
                && let Err(error) = output.send_datagram(&received.frame.payload).await
            {
                totals.borrow_mut().record_unwritten_frames(1, received.is_reliable, error);
            }
        }
        if self.buffer.len() >= MAX_BUFFER_LENGTH { self.flush(totals).await } else { Ok(()) }
    }

    pub async fn flush(&mut self, totals: &RefCell<Totals>) -> io::Result<()> {
        let buffer = std::mem::take(&mut self.buffer);
        let frame_ends = std::mem::take(&mut self.frame_ends);
        let is_reliable = std::mem::take(&mut self.has_buffered_reliable_frame);
        match &mut self.destination {
            Destination::Stdout(output) if !buffer.is_empty() => {
                output.write_chunk(Chunk { bytes: buffer, frame_ends }, totals).await?
            }
            Destination::Udp(output) => {
                if let Err(error) = output.send_packets(&buffer).await {
                    totals.borrow_mut().record_unwritten_frames(frame_ends.len() as u64, is_reliable, error);
                    self.multiplexer = Multiplexer::default();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Waits until every frame is written.
    pub async fn close(mut self, totals: &RefCell<Totals>) -> io::Result<()> {
        self.flush(totals).await?;
        if let Destination::Stdout(output) = self.destination { output.close(totals).await } else { Ok(()) }
    }
}
