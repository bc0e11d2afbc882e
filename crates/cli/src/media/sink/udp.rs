//! The datagrams of `--output udp://`.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use blindrelay_mpegts::PACKET_LENGTH;
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// The most that is sent in one `BURST_INTERVAL`. A player's default receive buffer holds twice as much, and the
/// frames that follow a join or a keyframe would overflow it at once.
const MAX_BURST_LENGTH: usize = 96 << 10;
const BURST_INTERVAL: Duration = Duration::from_millis(2);
/// About what the kernel adds to each datagram in a receive buffer.
const DATAGRAM_OVERHEAD: usize = 1000;
/// The usual length of a transport stream's datagrams, which fits any MTU.
const SEGMENT_LENGTH: u16 = 7 * PACKET_LENGTH as u16;
/// The datagrams of one system call, which fill about half of a burst.
const SEGMENT_COUNT: usize = 21;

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
        self.wait_for_burst(payload.len() + DATAGRAM_OVERHEAD).await;
        self.socket.send_to(payload, self.address).await.map(drop).map_err(|cause| {
            let message = format!("cannot send {} bytes to udp://{}: {cause}", payload.len(), self.address);
            io::Error::new(cause.kind(), message)
        })
    }

    /// Sends `packets` of a transport stream in datagrams of `SEGMENT_LENGTH`.
    pub async fn send_packets(&mut self, packets: &[u8]) -> io::Result<()> {
        for message in packets.chunks(SEGMENT_COUNT * usize::from(SEGMENT_LENGTH)) {
            let datagrams = message.chunks(SEGMENT_LENGTH.into());
            self.wait_for_burst(message.len() + datagrams.len() * DATAGRAM_OVERHEAD).await;
            // Not every device supports segmentation offload. Any other error recurs.
            if self.send_segmented_message(message).await.is_err() {
                for datagram in datagrams {
                    self.send_datagram(datagram).await?;
                }
            }
        }
        Ok(())
    }

    async fn send_segmented_message(&self, message: &[u8]) -> io::Result<usize> {
        let address = SockaddrStorage::from(self.address);
        let control = [ControlMessage::UdpGsoSegments(&SEGMENT_LENGTH)];
        let send_message = || {
            Ok(sendmsg(self.socket.as_raw_fd(), &[IoSlice::new(message)], &control, MsgFlags::empty(), Some(&address))?)
        };
        self.socket.async_io(Interest::WRITABLE, send_message).await
    }

    /// Waits until the current burst is not full, and adds `length` to it.
    async fn wait_for_burst(&mut self, length: usize) {
        if self.burst_length >= MAX_BURST_LENGTH {
            tokio::time::sleep_until((self.burst_start + BURST_INTERVAL).into()).await;
        }
        if self.burst_start.elapsed() >= BURST_INTERVAL {
            self.burst_start = Instant::now();
            self.burst_length = 0;
        }
        self.burst_length += length;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn transport_stream_arrives_in_datagrams_of_seven_packets() {
        let player = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut output = UdpOutput::open(player.local_addr().unwrap()).await.unwrap();
        let packets: Vec<_> = (0..200).flat_map(|index| [index; PACKET_LENGTH]).collect();
        output.send_packets(&packets).await.unwrap();
        for expected in packets.chunks(7 * PACKET_LENGTH) {
            let mut buffer = [0; 4000];
            let length = player.recv(&mut buffer).await.unwrap();
            assert_eq!(&buffer[..length], expected);
        }
    }
}
