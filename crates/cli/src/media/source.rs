//! The frames that a publisher or a call party sends.

use std::io::{ErrorKind, Read as _};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindrelay_client::Frame;
use blindrelay_proto::Track;
use blindrelay_testbed::media::{MediaPool, MediaSource};
use blindrelay_testbed::record::RunTime;
use blindrelay_testbed::scenario::MediaProfile;
use clap::Args;
use socket2::SockRef;
use tokio::io::{BufReader, Stdin};
use tokio::net::UdpSocket;

use super::endpoint::{MediaEndpoint, parse_input};
use super::framing::read_frame;

const SYNTHETIC_AUDIO_KBPS: f64 = 32.0;
const MAX_UDP_PAYLOAD_LENGTH: usize = 65_535;
/// Holds the burst of datagrams of one large keyframe.
const UDP_RECEIVE_BUFFER_LENGTH: usize = 4 << 20;
/// How often an empty socket is read again. A datagram's age is overestimated by up to this much.
const UDP_POLL_INTERVAL: Duration = Duration::from_millis(20);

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
    Synthetic {
        generator: Box<MediaSource>,
        start: Instant,
    },
    Stdin(BufReader<Stdin>),
    Udp {
        socket: UdpSocket,
        buffer: Vec<u8>,
        /// When `socket` was last found empty. It is the capture time of the queued datagrams, because the process
        /// may have been suspended at any time since.
        queue_start: Instant,
    },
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
                SockRef::from(&socket).set_recv_buffer_size(UDP_RECEIVE_BUFFER_LENGTH)?;
                Self::Udp { socket, buffer: vec![0; MAX_UDP_PAYLOAD_LENGTH], queue_start: Instant::now() }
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

    /// Waits for the next frame, or returns `None` at the end of the input. A live frame has its capture time.
    pub async fn read_frame(&mut self) -> Result<Option<(Frame, Option<Instant>)>> {
        match self {
            Self::Synthetic { generator, start } => loop {
                let capture_time =
                    *start + generator.poll_timeout().map_or(Duration::ZERO, |time| time - RunTime::ZERO);
                if let Some(frame) = generator.poll_frame(RunTime::ZERO + start.elapsed()) {
                    return Ok(Some((frame, Some(capture_time))));
                }
                tokio::time::sleep_until(capture_time.into()).await;
            },
            Self::Stdin(reader) => Ok(read_frame(reader).await?.map(|frame| (frame, None))),
            Self::Udp { socket, buffer, queue_start } => {
                // `read` never yields, so a flood would otherwise starve the session's other futures.
                tokio::task::consume_budget().await;
                let length = loop {
                    let read_time = Instant::now();
                    // `try_recv` would answer from cached readiness, which is stale after a suspension.
                    match (&*SockRef::from(&*socket)).read(buffer) {
                        Err(error) if error.kind() == ErrorKind::WouldBlock => *queue_start = read_time,
                        result => break result?,
                    }
                    let deadline = read_time + UDP_POLL_INTERVAL;
                    if let Ok(result) = tokio::time::timeout_at(deadline.into(), socket.recv(buffer)).await {
                        break result?;
                    }
                };
                let frame = Frame { track: Track::Data, is_keyframe: false, payload: buffer[..length].to_vec().into() };
                Ok(Some((frame, Some(*queue_start))))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read_capture_time(source: &mut Source) -> Instant {
        source.read_frame().await.unwrap().unwrap().1.unwrap()
    }

    #[tokio::test]
    async fn capture_time_includes_the_time_that_a_live_frame_was_queued() {
        const DELAY: Duration = Duration::from_millis(100);
        let open_source = async |input| Source::open(&SourceOptions { input, video_kbps: 0 }).await.unwrap();
        let mut synthetic = open_source(MediaEndpoint::Internal).await;
        let mut udp = open_source(MediaEndpoint::Udp(([127, 0, 0, 1], 0).into())).await;
        let Source::Udp { socket, .. } = &udp else { unreachable!() };
        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(socket.local_addr().unwrap()).unwrap();
        sender.send(b"queued").unwrap();
        tokio::time::sleep(DELAY).await;
        assert!(read_capture_time(&mut udp).await.elapsed() >= DELAY);
        assert!(synthetic.read_frame().await.unwrap().unwrap().1.is_some());

        let send_time = Instant::now() + DELAY;
        let send_later = async {
            tokio::time::sleep_until(send_time.into()).await;
            sender.send(b"fresh").unwrap();
        };
        let (capture_time, ()) = tokio::join!(biased; read_capture_time(&mut udp), send_later);
        assert!(capture_time + UDP_POLL_INTERVAL >= send_time);
    }
}
