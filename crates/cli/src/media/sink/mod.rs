//! Where a viewer or a call party delivers frames.

mod standard_output;
mod udp;

use std::io::{self, IsTerminal};

use anyhow::Result;
use blindrelay_client::Frame;
use clap::Args;

use self::standard_output::StandardOutput;
use self::udp::UdpOutput;
use super::endpoint::{MediaEndpoint, parse_output};
use super::framing::append_frame;
use crate::failure::failure;

/// Buffered output is flushed at this length, even if more frames are ready.
const MAX_BUFFER_LENGTH: usize = 256 << 10;

#[derive(Args)]
pub struct SinkOptions {
    /// Where received frames go: none to count them, - for standard output, or udp://IP:PORT as datagrams
    #[arg(long, short, value_name = "DESTINATION", default_value = "none", value_parser = parse_output)]
    output: MediaEndpoint,
    /// Allow a udp:// output off loopback, where anyone on the network can read the media
    #[arg(long)]
    allow_remote_output: bool,
}

/// Why a frame was not written.
pub enum WriteError {
    /// Only this frame is lost.
    Dropped(String),
    /// The output has failed for good.
    Fatal(io::Error),
}

pub enum Sink {
    Discard,
    Stdout { output: StandardOutput, buffer: Vec<u8> },
    Udp(UdpOutput),
}

impl Sink {
    pub async fn open(options: &SinkOptions) -> Result<Self> {
        options.output.check_loopback(options.allow_remote_output, "--allow-remote-output")?;
        Ok(match options.output {
            MediaEndpoint::Internal => Self::Discard,
            MediaEndpoint::Standard if io::stdout().is_terminal() => {
                return Err(failure!(InvalidInput, "--output - writes binary data; redirect standard output"));
            }
            MediaEndpoint::Standard => Self::Stdout { output: StandardOutput::start()?, buffer: Vec::new() },
            MediaEndpoint::Udp(address) => Self::Udp(UdpOutput::open(address).await?),
        })
    }

    /// Writes `frame`, or buffers it until [`flush`](Self::flush).
    pub async fn write_frame(&mut self, frame: &Frame) -> Result<(), WriteError> {
        match self {
            Self::Discard => Ok(()),
            Self::Stdout { buffer, .. } => {
                append_frame(buffer, frame);
                if buffer.len() >= MAX_BUFFER_LENGTH { self.flush().await.map_err(WriteError::Fatal) } else { Ok(()) }
            }
            Self::Udp(output) => {
                output.send_datagram(&frame.payload).await.map_err(|error| WriteError::Dropped(error.to_string()))
            }
        }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Stdout { output, buffer } if !buffer.is_empty() => output.write_chunk(std::mem::take(buffer)).await,
            _ => Ok(()),
        }
    }

    /// Waits until every frame is written.
    pub async fn close(mut self) -> io::Result<()> {
        self.flush().await?;
        if let Self::Stdout { output, .. } = self { output.close().await } else { Ok(()) }
    }
}
