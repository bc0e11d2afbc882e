//! The frames that a publisher or a call party sends.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_client::Frame;
use blindrelay_proto::Track;
use blindrelay_testbed::media::{MediaPool, MediaSource};
use blindrelay_testbed::record::RunTime;
use blindrelay_testbed::scenario::MediaProfile;
use clap::Args;
use tokio::io::{BufReader, Stdin};
use tokio::net::UdpSocket;
use tokio::time::Instant;

use super::endpoint::{MediaEndpoint, parse_input};
use super::framing::read_frame;

const SYNTHETIC_AUDIO_KBPS: f64 = 32.0;
const MAX_UDP_PAYLOAD_LENGTH: usize = 65_535;
/// Holds the burst of datagrams of one large keyframe.
const UDP_RECEIVE_BUFFER_LENGTH: usize = 4 << 20;

#[derive(Args)]
pub struct SourceOptions {
    /// The frames to send: synthetic, - for standard input, or udp://IP:PORT to listen for datagrams
    #[arg(long, short, value_name = "SOURCE", default_value = "synthetic", value_parser = parse_input)]
    input: MediaEndpoint,
    /// The bitrate of synthetic video; 0 sends only the 32 kbit/s audio
    #[arg(long, value_name = "RATE", default_value_t = 1200, value_parser = clap::value_parser!(u32).range(..=20_000))]
    video_kbps: u32,
}

pub enum Source {
    Synthetic { generator: Box<MediaSource>, start: Instant },
    Stdin(BufReader<Stdin>),
    Udp { socket: UdpSocket, buffer: Vec<u8> },
}

impl Source {
    pub async fn open(options: &SourceOptions) -> Result<Self> {
        Ok(match options.input {
            MediaEndpoint::Internal => {
                let video_kbps = options.video_kbps.into();
                let profile = MediaProfile { audio_kbps: SYNTHETIC_AUDIO_KBPS, video_kbps, ..MediaProfile::default() };
                let generator = MediaSource::new(Arc::new(MediaPool::new(0)), 0, 0, 0, &profile, RunTime::ZERO);
                Self::Synthetic { generator: Box::new(generator), start: Instant::now() }
            }
            MediaEndpoint::Standard => Self::Stdin(BufReader::new(tokio::io::stdin())),
            MediaEndpoint::Udp(address) => {
                let socket =
                    UdpSocket::bind(address).await.with_context(|| format!("cannot listen on udp://{address}"))?;
                socket2::SockRef::from(&socket).set_recv_buffer_size(UDP_RECEIVE_BUFFER_LENGTH)?;
                Self::Udp { socket, buffer: vec![0; MAX_UDP_PAYLOAD_LENGTH] }
            }
        })
    }

    /// Returns whether the producer can be made to wait.
    pub fn supports_backpressure(&self) -> bool {
        matches!(self, Self::Stdin(_))
    }

    /// Makes the next synthetic video frame a keyframe.
    pub fn request_keyframe(&mut self) {
        if let Self::Synthetic { generator, .. } = self {
            generator.request_keyframe();
        }
    }

    /// Waits for the next frame, or returns `None` at the end of the input.
    pub async fn read_frame(&mut self) -> Result<Option<Frame>> {
        match self {
            Self::Synthetic { generator, start } => loop {
                if let Some(frame) = generator.poll_frame(RunTime::ZERO + start.elapsed()) {
                    return Ok(Some(frame));
                }
                let capture_time = generator.poll_timeout().map_or(Duration::ZERO, |time| time - RunTime::ZERO);
                tokio::time::sleep_until(*start + capture_time).await;
            },
            Self::Stdin(reader) => read_frame(reader).await,
            Self::Udp { socket, buffer } => {
                let length = socket.recv(buffer).await?;
                Ok(Some(Frame { track: Track::Data, is_keyframe: false, payload: buffer[..length].to_vec().into() }))
            }
        }
    }
}
