//! A worker's UDP socket for QUIC.
//!
//! `blindrelay_net::Socket` does not fit: it ends a segmented send wherever a datagram's second byte changes, and that
//! byte is random in the packets to a browser.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};

use blindrelay_net::socket::read_drop_count;
use blindrelay_proto::Counters;
use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use socket2::{Socket, Type};

use super::socket_group::bind_socket_group;

/// The size requested for each kernel buffer, which all sessions of a worker share.
const KERNEL_BUFFER_LENGTH: usize = 16 << 20;
/// The longest message that receive offload produces.
const MAX_MESSAGE_LENGTH: usize = 1 << 16;
/// This many packets of QUIC's least MTU fit one message.
const MAX_SEGMENT_COUNT: usize = 50;

pub struct QuicSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// Storage for [`QuicSocket::receive_packets`].
pub struct PacketBuffer(Box<[u8]>);

impl Default for PacketBuffer {
    fn default() -> Self {
        Self(vec![0; BATCH_SIZE * MAX_MESSAGE_LENGTH].into())
    }
}

impl QuicSocket {
    /// Binds `socket_count` sockets to `address`. Linux picks one by the first byte of a packet's connection ID.
    pub fn bind_group(address: SocketAddr, socket_count: u8) -> io::Result<Vec<Self>> {
        let configure_socket = |socket: Socket| {
            // Linux caps an excessive size. Other systems refuse it and keep their default.
            let _ = socket.set_recv_buffer_size(KERNEL_BUFFER_LENGTH);
            let _ = socket.set_send_buffer_size(KERNEL_BUFFER_LENGTH);
            Ok(Self { state: UdpSocketState::new((&socket).into())?, socket: socket.into() })
        };
        let sockets = bind_socket_group(address, Type::DGRAM, socket_count)?;
        #[cfg(target_os = "linux")]
        if let [socket, _, ..] = &sockets[..] {
            blindrelay_net::socket::steer_quic_packets(socket, socket_count)?;
        }
        sockets.into_iter().map(configure_socket).collect()
    }

    /// Returns the most packets of one [`Transmit`].
    pub fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments().min(MAX_SEGMENT_COUNT)
    }

    /// Returns the count of packets that the kernel dropped from the full receive buffer.
    pub fn get_counters(&self) -> Counters {
        let mut counters = Counters::default();
        counters.add("socket_receive_buffer_full", read_drop_count(&self.socket).unwrap_or(0).into());
        counters
    }

    /// Sends `contents`, which are the packets of `transmit`.
    pub fn send_packets(&self, transmit: &Transmit, contents: &[u8]) -> io::Result<()> {
        let message = quinn_udp::Transmit {
            destination: transmit.destination,
            // Congestion control is off, so the packets must not claim to react to congestion marks.
            ecn: None,
            contents,
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        };
        self.state.try_send((&self.socket).into(), &message)
    }

    /// Reads one batch without blocking, and passes on each packet. Returns whether more may be queued.
    pub fn receive_packets(&self, buffer: &mut PacketBuffer, mut handle_packet: impl FnMut(&RecvMeta, &[u8])) -> bool {
        let mut chunks = buffer.0.chunks_mut(MAX_MESSAGE_LENGTH);
        let mut slots: [_; BATCH_SIZE] = std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut messages = [RecvMeta::default(); BATCH_SIZE];
        let message_count = match self.state.recv((&self.socket).into(), &mut slots, &mut messages) {
            Ok(message_count) => message_count,
            Err(error) => return error.kind() != io::ErrorKind::WouldBlock,
        };
        for (message, slot) in messages[..message_count].iter().zip(&slots) {
            slot[..message.len].chunks(message.stride.max(1)).for_each(|packet| handle_packet(message, packet));
        }
        message_count == BATCH_SIZE
    }
}

impl AsRawFd for QuicSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}
