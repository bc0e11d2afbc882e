//! `sendmmsg` with segmentation offload, `recvmmsg` with receive offload, and steered `SO_REUSEPORT` groups.

#![allow(unsafe_code)]

use std::io;
use std::mem::zeroed;
use std::net::{SocketAddr, SocketAddrV6, UdpSocket};
use std::os::fd::AsRawFd;

use blindrelay_proto::{Outbox, Transmit};
use libc::c_int;
use smallvec::SmallVec;
use socket2::{SockAddr, SockRef};

use super::control::ControlBuffer;
use super::receive_buffer::Message;
use super::reply_addresses::ReplyAddresses;
use super::{
    MAX_DATAGRAM_LENGTH, MAX_MESSAGE_LENGTH, Protocol, RECEIVE_BATCH_SIZE, ReceiveBuffer, SendWait, Socket,
    normalize_address,
};
use crate::clock::get_instant;
use crate::system::check_result;

/// The most messages in one `sendmmsg` call.
const SEND_BATCH_SIZE: usize = 64;
/// The index of the payload byte that selects a socket of a group.
const STEERING_INDEX: usize = 1;
const MEMORY_INFO_COUNT: usize = libc::SK_MEMINFO_DROPS as usize + 1;

/// Which offloads a socket uses.
#[derive(Debug)]
pub(super) struct Offload {
    has_segmentation: bool,
    has_receive: bool,
}

/// What the header of an outgoing message points to.
struct OutgoingMessage<'a> {
    transmit: Transmit<'a>,
    address: SockAddr,
    vector: libc::iovec,
    control: ControlBuffer,
}

/// What the header of an incoming message points to.
struct IncomingMessage {
    address: RawAddress,
    vector: libc::iovec,
    control: ControlBuffer,
}

#[repr(C)]
union RawAddress {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

impl RawAddress {
    fn to_socket_address(&self) -> SocketAddr {
        // SAFETY: both variants consist of integers, and the union is fully initialized.
        let (v4, v6) = unsafe { (&self.v4, &self.v6) };
        if c_int::from(v4.sin_family) == libc::AF_INET {
            (v4.sin_addr.s_addr.to_ne_bytes(), u16::from_be(v4.sin_port)).into()
        } else {
            SocketAddrV6::new(v6.sin6_addr.s6_addr.into(), u16::from_be(v6.sin6_port), 0, v6.sin6_scope_id).into()
        }
    }
}

/// Sets the options that every socket has, and detects segmentation offload.
pub(super) fn configure_socket(socket: &UdpSocket) -> Offload {
    // This mode sets "don't fragment", for which the kernel generates no IP ID, and ignores ICMP reports of a lower
    // path MTU, which anyone can forge. A failure costs only speed.
    let _ = set_option(socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, &libc::IP_PMTUDISC_PROBE);
    let _ = set_option(socket, libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, &libc::IPV6_PMTUDISC_PROBE);
    // Kernels before 4.18 ignore the control message and would send a whole batch as one datagram.
    let has_segmentation = set_option::<c_int>(socket, libc::SOL_UDP, libc::UDP_SEGMENT, &0).is_ok();
    Offload { has_segmentation, has_receive: false }
}

/// Returns a table if `socket` listens on all interfaces, and makes the kernel report each datagram's local address.
pub(super) fn track_reply_addresses(socket: &UdpSocket, address: SocketAddr) -> io::Result<Option<ReplyAddresses>> {
    // A client's socket has no fixed port, and must follow the routing table when the client changes networks.
    if !address.ip().is_unspecified() || address.port() == 0 {
        return Ok(None);
    }
    if address.is_ipv4() {
        set_option::<c_int>(socket, libc::IPPROTO_IP, libc::IP_PKTINFO, &1)?;
    } else {
        set_option::<c_int>(socket, libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, &1)?;
    }
    Ok(Some(ReplyAddresses::default()))
}

/// Selects the socket of a group by the result of the instruction `load_key`, modulo `socket_count`.
pub(super) fn attach_steering_program(socket: &UdpSocket, load_key: (u32, u32), socket_count: u32) -> io::Result<()> {
    attach_program(socket, &[create_instruction(load_key)], socket_count)
}

/// Selects the socket of a group by the first byte of a QUIC packet's destination connection ID, modulo `socket_count`.
fn steer_quic_packets(socket: &impl AsRawFd, socket_count: u8) -> io::Result<()> {
    let load_byte = |index| create_instruction((libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, index));
    // The ID starts at byte 1 of a short header, and at byte 6 of a long one, whose first bit is set (RFC 8999).
    let load_key = [
        load_byte(0),
        libc::sock_filter { jt: 2, ..create_instruction((libc::BPF_JMP | libc::BPF_JSET | libc::BPF_K, 0x80)) },
        load_byte(1),
        create_instruction((libc::BPF_JMP | libc::BPF_JA, 1)),
        load_byte(6),
    ];
    attach_program(socket, &load_key, socket_count.into())
}

fn create_instruction((code, operand): (u32, u32)) -> libc::sock_filter {
    libc::sock_filter { code: code as u16, jt: 0, jf: 0, k: operand }
}

fn attach_program(socket: &impl AsRawFd, load_key: &[libc::sock_filter], socket_count: u32) -> io::Result<()> {
    let select_socket = [(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, socket_count), (libc::BPF_RET | libc::BPF_A, 0)];
    let mut instructions = [load_key, &select_socket.map(create_instruction)].concat();
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

/// Returns how many datagrams the kernel has dropped from the full receive buffer of `socket`.
pub(super) fn read_drop_count(socket: &UdpSocket) -> Option<u32> {
    read_memory_info(socket).map(|values| values[libc::SK_MEMINFO_DROPS as usize])
}

/// Returns the result of `SO_MEMINFO`, which the `SK_MEMINFO_*` constants index.
pub(super) fn read_memory_info(socket: &UdpSocket) -> Option<[u32; MEMORY_INFO_COUNT]> {
    let mut values = [0u32; MEMORY_INFO_COUNT];
    let mut length = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the pointer and `length` describe `values`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            values.as_mut_ptr().cast(),
            &mut length,
        )
    };
    check_result(result).ok().map(|_| values)
}

impl Socket {
    pub(super) fn bind_steered_group(
        address: SocketAddr,
        socket_count: u8,
        protocol: Protocol,
    ) -> io::Result<Vec<Self>> {
        // The first socket sets SO_REUSEPORT only after binding. Otherwise it would join another process's group.
        let first = Self::bind_with(address, |_| Ok(()))?;
        SockRef::from(&first.socket).set_reuse_port(true)?;
        let address = first.local_address;
        let mut sockets = vec![first];
        // Receive offload stays off: it merges datagrams of one source regardless of their steering bytes.
        for _ in 1..socket_count {
            sockets.push(Self::bind_with(address, |socket| socket.set_reuse_port(true))?);
        }
        let load_byte = (libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, STEERING_INDEX as u32);
        match protocol {
            Protocol::Link => attach_steering_program(&sockets[0].socket, load_byte, socket_count.into())?,
            Protocol::Quic => steer_quic_packets(&sockets[0].socket, socket_count)?,
        }
        Ok(sockets)
    }

    /// Sets whether the kernel may merge received datagrams (`UDP_GRO`). [`Socket::bind`] enables it where available.
    /// Change it only before traffic arrives, and never on a socket of a group.
    pub fn set_receive_offload(&mut self, is_enabled: bool) {
        if set_option(&self.socket, libc::SOL_UDP, libc::UDP_GRO, &c_int::from(is_enabled)).is_ok() {
            self.offload.has_receive = is_enabled;
        }
    }

    /// Makes the kernel record when it receives each datagram.
    pub fn enable_timestamps(&mut self) -> io::Result<()> {
        set_option::<c_int>(&self.socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)
    }

    /// Sends each datagram separately from now on. The socket does so by itself if a device rejects `UDP_SEGMENT`.
    pub fn disable_segmentation_offload(&mut self) {
        self.offload.has_segmentation = false;
    }

    pub(super) fn get_kernel_drop_count(&self) -> Option<u32> {
        read_drop_count(&self.socket)
    }

    pub(super) fn send_batches(&mut self, outbox: &Outbox, wait: &mut SendWait) {
        let mut messages = SmallVec::<[OutgoingMessage<'_>; SEND_BATCH_SIZE]>::new();
        self.neighbor_filter.expire_states(get_instant);
        for mut remainder in outbox.iter() {
            while !remainder.contents.is_empty() {
                if self.neighbor_filter.is_check_due() {
                    self.send_messages(&messages, wait);
                    messages.clear();
                    if self.neighbor_filter.check_buffer(get_instant(), &self.socket).is_err() {
                        self.counters.increment("socket_neighbor_lookup_failed");
                    }
                }
                let transmit = split_message(&mut remainder, self.offload.has_segmentation, self.protocol);
                let Some(transmit) = self.filter_message(transmit) else { continue };
                messages.push(self.prepare_message(transmit));
                if messages.len() == SEND_BATCH_SIZE {
                    self.send_messages(&messages, wait);
                    messages.clear();
                }
            }
        }
        self.send_messages(&messages, wait);
    }

    /// Returns the part of `transmit` that the neighbor filter admits, and counts the rest.
    fn filter_message<'a>(&mut self, transmit: Transmit<'a>) -> Option<Transmit<'a>> {
        let (datagram_count, segment_length) = (transmit.datagrams().len(), transmit.segment_length);
        let admitted_count =
            self.neighbor_filter.admit_datagrams(transmit.destination.ip(), datagram_count, segment_length);
        if admitted_count == datagram_count {
            return Some(transmit);
        }
        self.counters.add("socket_neighbor_unresolved", (datagram_count - admitted_count) as u64);
        (admitted_count > 0)
            .then(|| Transmit { contents: &transmit.contents[..admitted_count * segment_length], ..transmit })
    }

    fn prepare_message<'a>(&self, transmit: Transmit<'a>) -> OutgoingMessage<'a> {
        let mut control = ControlBuffer::new();
        if transmit.contents.len() > transmit.segment_length {
            control.push(libc::SOL_UDP, libc::UDP_SEGMENT, transmit.segment_length as u16);
        }
        if let Some(address) = self.reply_addresses.as_ref().and_then(|table| table.get(transmit.destination)) {
            control.push_source_address(address);
        }
        let contents = transmit.contents;
        let vector = libc::iovec { iov_base: contents.as_ptr().cast_mut().cast(), iov_len: contents.len() };
        OutgoingMessage { transmit, address: self.map_destination(transmit.destination).into(), vector, control }
    }

    /// Returns whether the kernel accepted every message as it is.
    fn send_messages(&mut self, messages: &[OutgoingMessage<'_>], wait: &mut SendWait) -> bool {
        let mut headers = SmallVec::<[libc::mmsghdr; SEND_BATCH_SIZE]>::new();
        headers.extend(messages.iter().map(build_send_header));
        let mut index = 0;
        let mut is_all_sent = true;
        while index < headers.len() {
            let pending = &mut headers[index..];
            // SAFETY: the headers point into `messages` and the outbox, which outlive the call. The kernel writes only
            // to the headers themselves.
            let result = unsafe { libc::sendmmsg(self.as_raw_fd(), pending.as_mut_ptr(), pending.len() as _, 0) };
            // The call stops at the first message that fails, and reports the error only if that is the first of all.
            match check_result(result) {
                Ok(sent_count) => index += sent_count.max(1),
                Err(error) if wait.prepare_retry(&self.socket, &error) => {}
                Err(error) => {
                    self.handle_send_error(messages[index].transmit, &error, wait);
                    index += 1;
                    is_all_sent = false;
                }
            }
        }
        is_all_sent
    }

    fn handle_send_error(&mut self, transmit: Transmit<'_>, error: &io::Error, wait: &mut SendWait) {
        let datagram_count = transmit.datagrams().len();
        if datagram_count == 1 || !matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL)) {
            // The host may have lost the address. If not, the peer's next datagram restores the entry.
            if let Some(table) = self.reply_addresses.as_mut().filter(|_| error.kind() != io::ErrorKind::WouldBlock) {
                table.remove(transmit.destination);
            }
            return self.count_send_error(error, datagram_count);
        }
        // Port 0 or a segment above the MTU also gives EINVAL. Offload is the cause only if the plain sends succeed.
        let messages: Vec<_> =
            transmit.datagrams().map(|contents| self.prepare_message(Transmit { contents, ..transmit })).collect();
        if self.send_messages(&messages, wait) && self.offload.has_segmentation {
            self.disable_segmentation_offload();
            self.counters.increment("socket_segmentation_disabled");
        }
    }

    pub(super) fn receive_batch(&mut self, buffer: &mut ReceiveBuffer) -> io::Result<usize> {
        // Without offload, small slots keep a batch in few pages.
        let slot_length = if self.offload.has_receive { MAX_MESSAGE_LENGTH } else { MAX_DATAGRAM_LENGTH };
        // SAFETY: both structures consist of integers and raw pointers.
        let (mut messages, mut headers): ([IncomingMessage; RECEIVE_BATCH_SIZE], [libc::mmsghdr; RECEIVE_BATCH_SIZE]) =
            unsafe { zeroed() };
        for ((message, header), slot) in
            messages.iter_mut().zip(&mut headers).zip(buffer.storage.chunks_mut(slot_length))
        {
            message.vector = libc::iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: slot.len() };
            header.msg_hdr.msg_name = (&raw mut message.address).cast();
            header.msg_hdr.msg_namelen = size_of::<RawAddress>() as _;
            header.msg_hdr.msg_iov = &raw mut message.vector;
            header.msg_hdr.msg_iovlen = 1;
            message.control.attach_for_receive(&mut header.msg_hdr);
        }
        // SAFETY: each header points to its own element of `messages` and its own slot of `buffer`, with their lengths.
        let message_count = check_result(unsafe {
            libc::recvmmsg(self.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0, std::ptr::null_mut())
        })?;
        let now = get_instant();
        for ((message, header), start) in messages.iter().zip(&headers[..message_count]).zip((0..).step_by(slot_length))
        {
            if header.msg_hdr.msg_flags & (libc::MSG_TRUNC | libc::MSG_CTRUNC) != 0 {
                self.counters.increment("socket_bad_length");
                continue;
            }
            let length = header.msg_len as usize;
            let merged_length = message.control.find_value::<c_int>(&header.msg_hdr, libc::SOL_UDP, libc::UDP_GRO);
            let segment_length = merged_length.map_or(length, |length| length as usize);
            let source = message.address.to_socket_address();
            if let Some(table) = &mut self.reply_addresses
                && let Some(local_address) = message.control.find_local_address(&header.msg_hdr)
            {
                table.insert(now, normalize_address(source), local_address);
            }
            let timestamp = message.control.find_timestamp(&header.msg_hdr);
            self.accept_message(buffer, Message { timestamp, source, range: start..start + length, segment_length });
        }
        Ok(message_count)
    }
}

/// Removes and returns the leading datagrams of `remainder` that can share one message.
///
/// Over loopback and virtual devices a message reaches the receiver unsegmented, and its first datagram selects the
/// socket of a group for all. So a message of links ends where the steering byte changes. A browser has one socket.
fn split_message<'a>(remainder: &mut Transmit<'a>, has_segmentation: bool, protocol: Protocol) -> Transmit<'a> {
    let steering = remainder.contents.get(STEERING_INDEX);
    let is_compatible =
        |datagram: &&[u8]| has_segmentation && (protocol == Protocol::Quic || datagram.get(STEERING_INDEX) == steering);
    let datagram_count = 1 + remainder.datagrams().skip(1).take_while(is_compatible).count();
    let length = remainder.contents.len().min(datagram_count * remainder.segment_length);
    let (contents, rest) = remainder.contents.split_at(length);
    remainder.contents = rest;
    Transmit { contents, ..*remainder }
}

fn build_send_header(message: &OutgoingMessage<'_>) -> libc::mmsghdr {
    // SAFETY: the structure consists of integers and raw pointers.
    let mut header: libc::mmsghdr = unsafe { zeroed() };
    header.msg_hdr.msg_name = message.address.as_ptr().cast_mut().cast();
    header.msg_hdr.msg_namelen = message.address.len();
    header.msg_hdr.msg_iov = (&raw const message.vector).cast_mut();
    header.msg_hdr.msg_iovlen = 1;
    message.control.attach_for_send(&mut header.msg_hdr);
    header
}

pub(super) fn set_option<T>(socket: &impl AsRawFd, level: c_int, name: c_int, value: &T) -> io::Result<()> {
    let pointer = std::ptr::from_ref(value).cast();
    // SAFETY: the pointer and length describe `value`, which the kernel only reads.
    check_result(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, size_of::<T>() as _) }).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejected_segmentation_falls_back_without_loss() {
        let [mut sender, receiver] = [(); 2].map(|()| Socket::bind(([127, 0, 0, 1], 0).into()).unwrap());
        // The kernel rejects segmentation without checksums, as it does on devices that cannot compute them.
        set_option::<c_int>(&sender.socket, libc::SOL_SOCKET, libc::SO_NO_CHECK, &1).unwrap();
        let mut outbox = Outbox::default();
        for length in [100, 100, 200, 200] {
            outbox.push(receiver.local_address(), &vec![5; length]);
        }
        sender.send(&mut outbox);
        receiver.socket.set_nonblocking(false).unwrap();
        receiver.socket.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
        assert_eq!([(); 4].map(|()| receiver.socket.recv(&mut [0; 1000]).unwrap()), [100, 100, 200, 200]);
        assert_eq!(sender.get_counters().iter().collect::<Vec<_>>(), [("socket_segmentation_disabled", 1)]);
    }
}
