//! The frames that a publisher or a call party sends.

mod standard_input;
mod synthetic;
mod udp;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindrelay_client::Frame;
use blindrelay_proto::Track;
use clap::Args;

use self::standard_input::StandardInput;
use self::synthetic::SyntheticSource;
use self::udp::UdpInput;
use super::endpoint::{MediaEndpoint, parse_input};
use super::framing::FrameParser;
use super::totals::Totals;

/// How often the kernel's count of dropped datagrams is read.
const DROP_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct SourceOptions {
    /// The frames to send: synthetic, - for standard input, or udp://IP:PORT to listen for datagrams
    #[arg(long, short, value_name = "SOURCE", default_value = "synthetic", value_parser = parse_input)]
    input: MediaEndpoint,
    /// Allow a udp:// input off loopback, where anyone on the network can read and inject media
    #[arg(long)]
    allow_remote_input: bool,
    /// The bitrate of synthetic video; 0 sends only the 32 kbit/s audio
    #[arg(long, value_name = "RATE", default_value_t = 1200, value_parser = clap::value_parser!(u32).range(..=20_000))]
    video_kbps: u32,
}

pub enum Source {
    Synthetic(SyntheticSource),
    Stdin(StandardInput, FrameParser),
    Udp { input: UdpInput, next_drop_check: Instant },
}

impl Source {
    pub async fn open(options: &SourceOptions) -> Result<Self> {
        options.input.check_loopback(options.allow_remote_input, "--allow-remote-input")?;
        Ok(match options.input {
            MediaEndpoint::Internal => Self::Synthetic(SyntheticSource::new(options.video_kbps, Instant::now())),
            MediaEndpoint::Standard => Self::Stdin(StandardInput::start()?, FrameParser::default()),
            MediaEndpoint::Udp(address) => {
                let input = UdpInput::bind(address).with_context(|| format!("cannot listen on udp://{address}"))?;
                Self::Udp { input, next_drop_check: Instant::now() }
            }
        })
    }

    /// Returns whether the producer can be made to wait.
    pub fn supports_backpressure(&self) -> bool {
        matches!(self, Self::Stdin(..))
    }

    /// Makes the next synthetic video frame a keyframe.
    pub fn request_keyframe(&mut self) {
        if let Self::Synthetic(source) = self {
            source.request_keyframe();
        }
    }

    /// Waits for the next frame, or returns `None` at the end of the input. A live frame has its capture time.
    pub async fn read_frame(&mut self, totals: &RefCell<Totals>) -> Result<Option<(Frame, Option<Instant>)>> {
        match self {
            Self::Synthetic(source) => {
                let (frame, capture_time) = source.read_frame().await;
                Ok(Some((frame, Some(capture_time))))
            }
            Self::Stdin(input, parser) => loop {
                if let Some(frame) = parser.take_frame()? {
                    return Ok(Some((frame, None)));
                }
                match input.read_chunk().await? {
                    Some(chunk) => parser.push_bytes(&chunk),
                    None => return parser.check_end().map(|()| None),
                }
            },
            Self::Udp { input, next_drop_check } => loop {
                if Instant::now() >= *next_drop_check {
                    totals.borrow_mut().overflow_datagram_count = input.get_drop_count();
                    *next_drop_check = Instant::now() + DROP_CHECK_INTERVAL;
                }
                if let Ok(result) = tokio::time::timeout_at((*next_drop_check).into(), input.read_datagram()).await {
                    let (payload, capture_time) = result?;
                    let frame = Frame { track: Track::Data, is_keyframe: false, payload: payload.into() };
                    return Ok(Some((frame, Some(capture_time))));
                }
            },
        }
    }
}
