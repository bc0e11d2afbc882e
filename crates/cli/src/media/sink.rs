//! Where a viewer or a call party delivers frames.

use std::io::IsTerminal;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context as _, Result};
use blindrelay_client::Frame;
use clap::Args;
use tokio::io::{AsyncWriteExt, Stdout};
use tokio::net::UdpSocket;

use super::endpoint::{MediaEndpoint, parse_output};
use super::framing::encode_frame;
use crate::failure::failure;

#[derive(Args)]
pub struct SinkOptions {
    /// Where received frames go: none to count them, - for standard output, or udp://IP:PORT as datagrams
    #[arg(long, short, value_name = "DESTINATION", default_value = "none", value_parser = parse_output)]
    output: MediaEndpoint,
}

pub enum Sink {
    Discard,
    Stdout(Stdout),
    Udp(UdpSocket, SocketAddr),
}

impl Sink {
    pub async fn open(options: &SinkOptions) -> Result<Self> {
        Ok(match options.output {
            MediaEndpoint::Internal => Self::Discard,
            MediaEndpoint::Standard if std::io::stdout().is_terminal() => {
                return Err(failure!(InvalidInput, "--output - writes binary data; redirect standard output"));
            }
            MediaEndpoint::Standard => Self::Stdout(tokio::io::stdout()),
            MediaEndpoint::Udp(address) => {
                let ip: IpAddr =
                    if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
                // The socket is not connected, so a player that starts later causes no error.
                Self::Udp(UdpSocket::bind((ip, 0)).await?, address)
            }
        })
    }

    pub async fn write_frame(&mut self, frame: &Frame) -> Result<()> {
        match self {
            Self::Discard => {}
            Self::Stdout(stdout) => {
                stdout.write_all(&encode_frame(frame)).await?;
                stdout.flush().await?;
            }
            Self::Udp(socket, address) => {
                let result = socket.send_to(&frame.payload, *address).await;
                result.with_context(|| {
                    format!("cannot send a frame of {} bytes to udp://{address}", frame.payload.len())
                })?;
            }
        }
        Ok(())
    }
}
