//! A non-blocking UDP socket that sends and receives in batches.

#[cfg(target_os = "linux")]
mod burst_receiver;
#[cfg(target_os = "linux")]
mod control;
#[cfg(target_os = "linux")]
mod linux;
#[cfg(target_os = "linux")]
mod neighbors;
#[cfg_attr(target_os = "linux", allow(dead_code))]
mod portable;
mod receive_buffer;
#[cfg(target_os = "linux")]
mod reply_addresses;
#[cfg(target_os = "linux")]
mod short_packet_filter;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::time::{Duration, SystemTime};

use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::{Counters, Outbox};
use socket2::{Domain, Type};

#[cfg(target_os = "linux")]
pub use self::burst_receiver::{BurstReceiver, TimedDatagram};
pub use self::receive_buffer::ReceiveBuffer;
use crate::system::poll_descriptors;

/// The size requested for each kernel buffer. Linux caps it at `net.core.rmem_max` and `net.core.wmem_max`.
const KERNEL_BUFFER_LENGTH: usize = 16 << 20;
/// The most messages that one call of [`Socket::receive`] reads. With receive offload a message has many datagrams.
const RECEIVE_BATCH_SIZE: usize = 32;
/// The largest message that receive offload produces.
const MAX_MESSAGE_LENGTH: usize = 1 << 16;
/// How long one call of [`Socket::send`] waits for a full send buffer before it drops datagrams.
const SEND_TIMEOUT: Duration = Duration::from_millis(2);

/// The protocol of a socket's datagrams. It determines which of their bytes selects a socket of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Protocol {
    Link,
    Quic,
}

/// Which QUIC packets with a short header the kernel drops before they reach a [`Socket`]. It needs Linux.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShortPacketFilter {
    /// Packets of at least this length pass.
    pub min_length: usize,
    /// One of this many other packets passes, at random. It is positive.
    pub sample_interval: u32,
    /// So do all whose tag is among the `exempt_tag_count` values from this one, which may wrap.
    pub first_exempt_tag: u16,
    /// See `first_exempt_tag`.
    pub exempt_tag_count: u16,
    /// Further exempt tags, at most [`MAX_LISTED_COUNT`](Self::MAX_LISTED_COUNT).
    pub listed_tags: Vec<u16>,
}

impl ShortPacketFilter {
    /// The index in a packet of its big-endian tag, which follows the first byte of the connection ID.
    pub const TAG_INDEX: usize = 2;
    /// A jump in the kernel's filter language skips at most 255 instructions.
    pub const MAX_LISTED_COUNT: usize = 240;

    /// Returns whether every packet with `tag` passes.
    pub fn is_exempt(&self, tag: u16) -> bool {
        tag.wrapping_sub(self.first_exempt_tag) < self.exempt_tag_count || self.listed_tags.contains(&tag)
    }
}

/// A non-blocking, unconnected UDP socket. Errors that concern single datagrams are counted, not returned.
///
/// IPv4 peers always appear as IPv4 addresses, also on a dual-stack socket. On Linux, a socket with a fixed port on all
/// interfaces answers each peer from the address to which that peer last sent.
#[derive(Debug)]
pub struct Socket {
    socket: UdpSocket,
    local_address: SocketAddr,
    protocol: Protocol,
    #[cfg(target_os = "linux")]
    offload: linux::Offload,
    #[cfg(target_os = "linux")]
    reply_addresses: Option<reply_addresses::ReplyAddresses>,
    #[cfg(target_os = "linux")]
    neighbor_filter: neighbors::NeighborFilter,
    #[cfg(target_os = "linux")]
    filter_state: short_packet_filter::FilterState,
    counters: Counters,
}

impl Socket {
    /// Binds to `address`. The address `[::]` serves both IPv6 and IPv4.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let mut socket = Self::bind_with(address, |_| Ok(()))?;
        socket.set_receive_offload(true);
        Ok(socket)
    }

    /// Binds a client's socket to an ephemeral port: dual-stack, or IPv4 if the system lacks IPv6.
    pub fn bind_ephemeral() -> io::Result<Self> {
        Self::bind((Ipv6Addr::UNSPECIFIED, 0).into()).or_else(|error| {
            if crate::is_transient_error(&error) { Err(error) } else { Self::bind((Ipv4Addr::UNSPECIFIED, 0).into()) }
        })
    }

    /// Binds `socket_count` sockets to `address`. A datagram arrives at the socket whose index is its byte 1 modulo
    /// `socket_count`. Closing one socket renumbers the others, so keep all open for as long as any is in use.
    ///
    /// Fails if the address is in use, also by another group. More than one socket needs Linux.
    pub fn bind_group(address: SocketAddr, socket_count: u8) -> io::Result<Vec<Self>> {
        Self::bind_protocol_group(address, socket_count, Protocol::Link)
    }

    /// Like [`bind_group`](Self::bind_group), for QUIC: the first byte of a packet's connection ID selects the socket.
    pub fn bind_quic_group(address: SocketAddr, socket_count: u8) -> io::Result<Vec<Self>> {
        Self::bind_protocol_group(address, socket_count, Protocol::Quic)
    }

    fn bind_protocol_group(address: SocketAddr, socket_count: u8, protocol: Protocol) -> io::Result<Vec<Self>> {
        let mut sockets = match socket_count {
            // A browser's packets are rarely merged, and without offload a batch of them takes few pages.
            1 if protocol == Protocol::Quic => vec![Self::bind_with(address, |_| Ok(()))?],
            1 => vec![Self::bind(address)?],
            #[cfg(target_os = "linux")]
            2.. => Self::bind_steered_group(address, socket_count, protocol)?,
            _ => {
                let message = format!("socket_count {socket_count} is unsupported");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
        };
        sockets.iter_mut().for_each(|socket| socket.protocol = protocol);
        Ok(sockets)
    }

    fn bind_with(address: SocketAddr, configure: impl FnOnce(&socket2::Socket) -> io::Result<()>) -> io::Result<Self> {
        let socket = create_socket(address, |socket| {
            // Linux caps an excessive size, while other systems refuse it.
            let lengths = [KERNEL_BUFFER_LENGTH, KERNEL_BUFFER_LENGTH / 4, KERNEL_BUFFER_LENGTH / 16];
            lengths.iter().any(|&length| socket.set_recv_buffer_size(length).is_ok());
            lengths.iter().any(|&length| socket.set_send_buffer_size(length).is_ok());
            configure(socket)
        })?;
        Ok(Self {
            local_address: socket.local_addr()?,
            protocol: Protocol::Link,
            #[cfg(target_os = "linux")]
            offload: linux::configure_socket(&socket),
            #[cfg(target_os = "linux")]
            reply_addresses: linux::track_reply_addresses(&socket, address)?,
            #[cfg(target_os = "linux")]
            neighbor_filter: neighbors::NeighborFilter::default(),
            #[cfg(target_os = "linux")]
            filter_state: short_packet_filter::FilterState::default(),
            socket,
            counters: Counters::default(),
        })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the counts of dropped datagrams, including those that the kernel dropped from a full receive buffer.
    pub fn get_counters(&self) -> Counters {
        let mut counters = self.counters.clone();
        let drop_count = self.get_kernel_drop_count();
        #[cfg(target_os = "linux")]
        let drop_count = drop_count.map(|count| self.filter_state.count_new_overflows(count));
        if let Some(drop_count @ 1..) = drop_count {
            counters.add("socket_receive_buffer_full", drop_count.into());
        }
        counters
    }

    /// Sends all of `outbox` and clears it. A datagram that the kernel refuses is dropped and does not affect the rest.
    pub fn send(&mut self, outbox: &mut Outbox) {
        if !outbox.is_empty() {
            self.send_batches(outbox, &mut SendWait::default());
            outbox.clear();
        }
    }

    /// Reads one batch without blocking and passes each datagram and its source to `handle_datagram`.
    /// Returns whether more may be queued. With edge-triggered readiness, repeat the call until it returns false.
    pub fn receive(
        &mut self,
        buffer: &mut ReceiveBuffer,
        mut handle_datagram: impl FnMut(SocketAddr, &mut [u8]),
    ) -> bool {
        self.receive_with_timestamps(buffer, |_, source, datagram| handle_datagram(source, datagram))
    }

    /// Like [`receive`](Self::receive), with the time at which the kernel received each datagram, if that is enabled.
    pub fn receive_with_timestamps(
        &mut self,
        buffer: &mut ReceiveBuffer,
        handle_datagram: impl FnMut(Option<SystemTime>, SocketAddr, &mut [u8]),
    ) -> bool {
        let has_more = self.fill_buffer(buffer);
        buffer.visit_datagrams(handle_datagram);
        has_more
    }

    /// Like [`receive`](Self::receive), but makes the batch the contents of `buffer`.
    pub fn fill_buffer(&mut self, buffer: &mut ReceiveBuffer) -> bool {
        buffer.messages.clear();
        #[cfg(target_os = "linux")]
        self.check_receive_buffer();
        match self.receive_batch(buffer) {
            Ok(message_count) => message_count == RECEIVE_BATCH_SIZE,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => false,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => true,
            Err(_) => {
                self.counters.increment("socket_receive_failed");
                false
            }
        }
    }

    /// Converts `destination` to this socket's address family where that is possible.
    fn map_destination(&self, destination: SocketAddr) -> SocketAddr {
        match (self.local_address, destination) {
            (SocketAddr::V6(_), SocketAddr::V4(address)) => (address.ip().to_ipv6_mapped(), address.port()).into(),
            (SocketAddr::V4(_), SocketAddr::V6(_)) => normalize_address(destination),
            _ => destination,
        }
    }

    fn count_send_error(&mut self, error: &io::Error, datagram_count: usize) {
        let is_full = error.kind() == io::ErrorKind::WouldBlock;
        self.counters
            .add(if is_full { "socket_send_buffer_full" } else { "socket_send_failed" }, datagram_count as u64);
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

/// Returns a non-blocking socket that is bound to `address` after `configure` has run. `[::]` is dual-stack.
fn create_socket(
    address: SocketAddr,
    configure: impl FnOnce(&socket2::Socket) -> io::Result<()>,
) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    configure(&socket)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Limits one call of [`Socket::send`] to a single wait for buffer space.
#[derive(Default)]
struct SendWait {
    has_waited: bool,
}

impl SendWait {
    /// Returns whether to repeat the system call that failed with `error`, after waiting for `socket` if that can help.
    fn prepare_retry(&mut self, socket: &UdpSocket, error: &io::Error) -> bool {
        match error.kind() {
            io::ErrorKind::Interrupted => true,
            io::ErrorKind::WouldBlock if !self.has_waited => {
                self.has_waited = true;
                poll_descriptors([socket.as_fd()], libc::POLLOUT, Some(SEND_TIMEOUT));
                true
            }
            _ => false,
        }
    }
}

/// Turns an IPv4-mapped address into an IPv4 address, and clears the flow label, so that a peer has one representation.
fn normalize_address(mut address: SocketAddr) -> SocketAddr {
    if let SocketAddr::V6(address) = &mut address {
        address.set_flowinfo(0);
    }
    address.set_ip(address.ip().to_canonical());
    address
}
