//! Receives an encoder's bursts of datagrams without loss, however small `net.core.rmem_max` is.
//!
//! Linux limits the receive buffer of each socket, usually to less than one large keyframe, and no reader can be sure
//! to run before it fills. So several sockets share the port, the kernel spreads the datagrams over them, and their
//! arrival timestamps restore the order. Every socket gets a copy of a multicast datagram, so there a filter on each
//! socket accepts one share. See `journal/udp-input.md`.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::SystemTime;

use libc::c_int;
use socket2::SockRef;

use super::control::ControlBuffer;
use super::linux::{attach_steering_program, read_drop_count, set_option};
use super::{MAX_MESSAGE_LENGTH, create_socket};
use crate::system::check_result;

/// The kernel memory for all sockets together. It holds 3,600 datagrams of 1,316 bytes.
const TOTAL_BUFFER_LENGTH: usize = 8 << 20;
const MAX_SOCKET_COUNT: usize = 32;

/// A received datagram.
#[derive(Debug)]
pub struct TimedDatagram {
    /// The UDP payload.
    pub payload: Vec<u8>,
    /// When the kernel received it.
    pub arrival_time: SystemTime,
    socket_index: usize,
}

/// Non-blocking sockets on one address that together yield its datagrams in order of arrival.
#[derive(Debug)]
pub struct BurstReceiver {
    sockets: Vec<UdpSocket>,
    buffer: Box<[u8]>,
    /// Datagrams that were read, but that an unread one in another socket may precede.
    held: Vec<TimedDatagram>,
    /// Present if the sockets have share filters, whose rejections the kernel counts as drops too.
    overflow: Option<OverflowCounter>,
}

/// Counts the multicast datagrams that arrived and were not read. The arrival and read counts wrap.
#[derive(Debug)]
struct OverflowCounter {
    /// They reject every datagram. One is bound before the receiving sockets and one after them, so the kernel serves
    /// one of them last.
    sockets: [UdpSocket; 2],
    /// The datagrams that were read or are in `drop_count`.
    known_count: u32,
    drop_count: u64,
}

impl OverflowCounter {
    /// Returns how many datagrams beyond `known_count` have been offered to every receiving socket.
    fn count_new_arrivals(&self) -> i32 {
        let counts = self.sockets.iter().filter_map(read_drop_count);
        counts.map(|count| count.wrapping_sub(self.known_count).cast_signed()).min().unwrap_or(0)
    }

    /// Records that `read_count` datagrams emptied the sockets after `count_new_arrivals` returned `arrival_count`.
    fn record_pass(&mut self, arrival_count: i32, read_count: usize) {
        let lost_count = (i64::from(arrival_count) - read_count as i64).max(0) as u32;
        self.known_count = self.known_count.wrapping_add(read_count as u32).wrapping_add(lost_count);
        self.drop_count += u64::from(lost_count);
    }
}

/// Makes `socket` accept only the datagrams whose hash modulo `share_count` is `share_index`.
fn attach_share_filter(socket: &socket2::Socket, share_index: usize, share_count: usize) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_ADD, BPF_ALU, BPF_IND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LEN, BPF_MISC, BPF_MOD, BPF_MUL};
    use libc::{BPF_RET, BPF_RSH, BPF_SUB, BPF_TAX, BPF_X};
    const MULTIPLIER: u32 = 0x9e37_79b1;
    let (save_sum, add_sum) = ((BPF_MISC | BPF_TAX, 0), (BPF_ALU | BPF_ADD | BPF_X, 0));
    let mut instructions = [
        // The hash covers the last word, IPv4's identification, and UDP's length and checksum.
        (BPF_LD | BPF_LEN, 0),
        (BPF_ALU | BPF_SUB, 4),
        (BPF_MISC | BPF_TAX, 0),
        (BPF_LD | BPF_IND, 0),
        (BPF_ALU | BPF_MUL, MULTIPLIER),
        save_sum,
        (BPF_LD | BPF_ABS, (libc::SKF_NET_OFF + 2).cast_unsigned()),
        add_sum,
        save_sum,
        (BPF_LD | BPF_ABS, 4),
        add_sum,
        (BPF_ALU | BPF_MUL, MULTIPLIER),
        (BPF_ALU | BPF_RSH, 16),
        (BPF_ALU | BPF_MOD, share_count as u32),
        (BPF_JMP | BPF_JEQ, share_index as u32),
        (BPF_RET, u32::MAX),
        (BPF_RET, 0),
    ]
    .map(|(code, k)| libc::sock_filter { code: code as u16, jt: 0, jf: (code == BPF_JMP | BPF_JEQ).into(), k });
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, &program)
}

impl BurstReceiver {
    /// Binds to `address`, and joins the group if it is a multicast address. Fails if the address is in use.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::bind_with_limit(address, TOTAL_BUFFER_LENGTH / 2, Ipv4Addr::UNSPECIFIED)
    }

    /// Requests `buffer_length` for each socket. The kernel caps it at `rmem_max`, and then doubles it. An IPv4 group is
    /// joined at `interface_address`.
    fn bind_with_limit(address: SocketAddr, buffer_length: usize, interface_address: Ipv4Addr) -> io::Result<Self> {
        let bind_socket = |address, is_shared, share: Option<(usize, usize)>| {
            create_socket(address, |socket| {
                socket.set_reuse_port(is_shared)?;
                socket.set_recv_buffer_size(buffer_length)?;
                share.map_or(Ok(()), |(index, count)| attach_share_filter(socket, index, count))?;
                set_option::<c_int>(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)
            })
        };
        // The first socket sets SO_REUSEPORT only after binding. Otherwise it would join another process's group.
        let first = bind_socket(address, false, None)?;
        let address = first.local_addr()?;
        let socket_count =
            TOTAL_BUFFER_LENGTH.div_ceil(SockRef::from(&first).recv_buffer_size()?).min(MAX_SOCKET_COUNT);
        let (mut sockets, mut overflow) = (vec![first], None);
        if socket_count > 1 {
            SockRef::from(&sockets[0]).set_reuse_port(true)?;
            if address.ip().is_multicast() {
                // No hash modulo 1 is 1.
                let first = sockets.remove(0);
                attach_share_filter(&SockRef::from(&first), 1, 1)?;
                for index in 0..socket_count {
                    sockets.push(bind_socket(address, true, Some((index, socket_count)))?);
                }
                let last = bind_socket(address, true, Some((1, 1)))?;
                overflow = Some(OverflowCounter { sockets: [first, last], known_count: 0, drop_count: 0 });
            } else {
                for _ in 1..socket_count {
                    sockets.push(bind_socket(address, true, None)?);
                }
                let load_random =
                    (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32);
                attach_steering_program(&sockets[0], load_random, socket_count as u32)?;
            }
        }
        // One socket's membership serves all that are bound to the group's address.
        match address.ip() {
            IpAddr::V4(group) if group.is_multicast() => sockets[0].join_multicast_v4(&group, &interface_address)?,
            IpAddr::V6(group) if group.is_multicast() => sockets[0].join_multicast_v6(&group, 0)?,
            _ => {}
        }
        Ok(Self { sockets, buffer: vec![0; MAX_MESSAGE_LENGTH].into(), held: Vec::new(), overflow })
    }

    /// Returns the bound address.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.sockets[0].local_addr()
    }

    /// Iterates over the descriptors. Call [`receive`](Self::receive) when any of them is readable.
    pub fn iter_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sockets.iter().map(AsFd::as_fd)
    }

    /// Returns how many datagrams the kernel has dropped from full buffers. For multicast, that is as of the last
    /// [`receive`](Self::receive).
    pub fn get_drop_count(&self) -> u64 {
        if let Some(overflow) = &self.overflow {
            return overflow.drop_count;
        }
        self.sockets.iter().filter_map(read_drop_count).map(u64::from).sum()
    }

    /// Appends the queued datagrams to `datagrams`, in order. If it appends none, all sockets are empty.
    pub fn receive(&mut self, datagrams: &mut VecDeque<TimedDatagram>) -> io::Result<()> {
        if self.held.is_empty() {
            self.read_sockets()?;
        }
        let Some(newest_time) = self.held.iter().map(|datagram| datagram.arrival_time).max() else { return Ok(()) };
        if self.sockets.len() > 1 {
            // Whatever arrived before `newest_time` is in a socket by now, so this pass finds it.
            self.read_sockets()?;
            self.held.sort_by_key(|datagram| datagram.arrival_time);
            // Every socket gets a copy of a broadcast datagram.
            self.held.dedup_by(|copy, first| {
                copy.socket_index != first.socket_index
                    && copy.arrival_time == first.arrival_time
                    && copy.payload == first.payload
            });
        }
        let ordered_count = self.held.partition_point(|datagram| datagram.arrival_time <= newest_time);
        datagrams.extend(self.held.drain(..ordered_count));
        Ok(())
    }

    /// Moves the datagrams of every socket into `held`.
    fn read_sockets(&mut self) -> io::Result<()> {
        let held_count = self.held.len();
        let arrival_count = self.overflow.as_ref().map_or(0, OverflowCounter::count_new_arrivals);
        let create_entry =
            |socket: &UdpSocket| libc::pollfd { fd: socket.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        let mut entries: Vec<_> = self.sockets.iter().map(create_entry).collect();
        // SAFETY: the pointer and length describe `entries`.
        while let Err(error) = check_result(unsafe { libc::poll(entries.as_mut_ptr(), entries.len() as _, 0) }) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        for (socket_index, _) in entries.iter().enumerate().filter(|(_, entry)| entry.revents != 0) {
            // The limit exceeds what the socket can hold, and ends the pass during a flood.
            let mut remaining_length = 2 * TOTAL_BUFFER_LENGTH / self.sockets.len();
            while remaining_length > 0
                && let Some(datagram) = self.read_datagram(socket_index)?
            {
                remaining_length = remaining_length.saturating_sub(size_of::<TimedDatagram>() + datagram.payload.len());
                self.held.push(datagram);
            }
        }
        if let Some(overflow) = &mut self.overflow {
            overflow.record_pass(arrival_count, self.held.len() - held_count);
        }
        Ok(())
    }

    fn read_datagram(&mut self, socket_index: usize) -> io::Result<Option<TimedDatagram>> {
        let mut vector = libc::iovec { iov_base: self.buffer.as_mut_ptr().cast(), iov_len: self.buffer.len() };
        let mut control = ControlBuffer::new();
        // SAFETY: the structure consists of integers and raw pointers.
        let mut header: libc::msghdr = unsafe { std::mem::zeroed() };
        header.msg_iov = &raw mut vector;
        header.msg_iovlen = 1;
        control.attach_for_receive(&mut header);
        // SAFETY: `header` points to `buffer` and `control`, with their lengths.
        let result = unsafe { libc::recvmsg(self.sockets[socket_index].as_raw_fd(), &mut header, 0) };
        let length = match check_result(result as c_int) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            result => result?,
        };
        let arrival_time = control.find_timestamp(&header).unwrap_or_else(SystemTime::now);
        Ok(Some(TimedDatagram { payload: self.buffer[..length].to_vec(), arrival_time, socket_index }))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Linux's default `net.core.rmem_max`.
    const DEFAULT_BUFFER_LIMIT: usize = 212_992;

    /// The multicast group is joined and sent to on the loopback interface.
    const ADDRESSES: [Ipv4Addr; 2] = [Ipv4Addr::LOCALHOST, Ipv4Addr::new(239, 255, 0, 1)];

    fn create_pair(address: Ipv4Addr) -> (UdpSocket, BurstReceiver) {
        let mut receiver =
            BurstReceiver::bind_with_limit((address, 0).into(), DEFAULT_BUFFER_LIMIT, Ipv4Addr::LOCALHOST).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        SockRef::from(&sender).set_multicast_if_v4(&Ipv4Addr::LOCALHOST).unwrap();
        sender.connect(receiver.get_local_address().unwrap()).unwrap();
        // The kernel enables timestamps asynchronously, and until then stamps a datagram when it is read.
        loop {
            sender.send(&[]).unwrap();
            std::thread::sleep(Duration::from_millis(1));
            let read_time = SystemTime::now();
            if receive_all(&mut receiver).iter().any(|datagram| datagram.arrival_time < read_time) {
                return (sender, receiver);
            }
        }
    }

    fn receive_all(receiver: &mut BurstReceiver) -> VecDeque<TimedDatagram> {
        let mut datagrams = VecDeque::new();
        loop {
            let count = datagrams.len();
            receiver.receive(&mut datagrams).unwrap();
            if datagrams.len() == count {
                return datagrams;
            }
        }
    }

    fn send_indices(sender: &UdpSocket, indices: std::ops::Range<u32>) {
        for index in indices {
            sender.send(&index.to_be_bytes().repeat(1316 / 4)).unwrap();
        }
    }

    fn list_indices(datagrams: &VecDeque<TimedDatagram>) -> Vec<u32> {
        datagrams.iter().map(|datagram| u32::from_be_bytes(*datagram.payload.first_chunk().unwrap())).collect()
    }

    #[test]
    fn unread_burst_of_two_mebibytes_arrives_in_order() {
        for (sender, mut receiver) in ADDRESSES.map(create_pair) {
            send_indices(&sender, 0..1600);
            assert_eq!(list_indices(&receive_all(&mut receiver)), Vec::from_iter(0..1600));
            assert_eq!(receiver.get_drop_count(), 0);
        }
    }

    #[test]
    fn order_holds_while_the_sender_runs() {
        for (sender, mut receiver) in ADDRESSES.map(create_pair) {
            for _ in 0..20 {
                let mut datagrams = VecDeque::new();
                std::thread::scope(|scope| {
                    let thread = scope.spawn(|| send_indices(&sender, 0..1000));
                    while !thread.is_finished() {
                        receiver.receive(&mut datagrams).unwrap();
                    }
                });
                datagrams.extend(receive_all(&mut receiver));
                assert_eq!(list_indices(&datagrams), Vec::from_iter(0..1000));
                assert_eq!(receiver.get_drop_count(), 0);
            }
        }
    }

    #[test]
    fn every_dropped_datagram_is_counted() {
        for (sender, mut receiver) in ADDRESSES.map(create_pair) {
            send_indices(&sender, 0..10_000);
            assert_eq!(receive_all(&mut receiver).len() as u64 + receiver.get_drop_count(), 10_000);
            assert!(receiver.get_drop_count() > 0);
        }
    }

    #[test]
    fn address_in_use_is_refused() {
        for (_, receiver) in ADDRESSES.map(create_pair) {
            let error = BurstReceiver::bind(receiver.get_local_address().unwrap()).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::AddrInUse);
        }
    }
}
