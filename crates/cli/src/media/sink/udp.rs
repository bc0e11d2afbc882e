//! The datagrams of `--output udp://`.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use tokio::net::UdpSocket;

/// The most that is sent in one `BURST_INTERVAL`. A player's default receive buffer holds twice as much, and the
/// frames that follow a join or a keyframe would overflow it at once.
const MAX_BURST_LENGTH: usize = 96 << 10;
const BURST_INTERVAL: Duration = Duration::from_millis(2);
/// About what the kernel adds to each datagram in a receive buffer.
const DATAGRAM_OVERHEAD: usize = 1000;

pub struct UdpOutput {
    /// It is not connected, so a player that starts later causes no error.
    socket: UdpSocket,
    address: SocketAddr,
    burst_start: Instant,
    burst_length: usize,
}

impl UdpOutput {
    pub async fn open(address: SocketAddr) -> io::Result<Self> {
        let ip: IpAddr = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((ip, 0)).await?;
        socket.set_broadcast(true)?;
        Ok(Self { socket, address, burst_start: Instant::now(), burst_length: 0 })
    }

    pub async fn send_datagram(&mut self, payload: &[u8]) -> io::Result<()> {
        if self.burst_length >= MAX_BURST_LENGTH {
            tokio::time::sleep_until((self.burst_start + BURST_INTERVAL).into()).await;
        }
        if self.burst_start.elapsed() >= BURST_INTERVAL {
            self.burst_start = Instant::now();
            self.burst_length = 0;
        }
        self.burst_length += payload.len() + DATAGRAM_OVERHEAD;
        self.socket.send_to(payload, self.address).await.map(drop).map_err(|cause| {
            let message = format!("cannot send {} bytes to udp://{}: {cause}", payload.len(), self.address);
            io::Error::new(cause.kind(), message)
        })
    }
}
