//! The send interfaces under comparison.

#![expect(unsafe_code, reason = "io_uring submissions and sendmmsg take raw pointers")]

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsRawFd;

use io_uring::{IoUring, cqueue, opcode, types};
use nix::errno::Errno;
use nix::sys::socket::{SockaddrIn, SockaddrLike, setsockopt, sockopt};

pub const DATAGRAM_LENGTH: usize = 1200;
/// Messages per system call.
const MESSAGE_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Interface {
    /// One message per datagram.
    SendmmsgWithoutGso,
    /// One system call per destination.
    Sendmsg,
    Sendmmsg,
    /// With `IP_PMTUDISC_DO`, under which the kernel generates no IP identification.
    SendmmsgDontFragment,
    IoUring,
    IoUringZeroCopy,
}

pub struct Sender {
    interface: Interface,
    socket: UdpSocket,
    ring: IoUring,
}

impl Sender {
    pub fn new(interface: Interface) -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        if interface != Interface::SendmmsgWithoutGso {
            setsockopt(&socket, sockopt::UdpGsoSegment, &(DATAGRAM_LENGTH as i32))?;
        }
        if interface == Interface::SendmmsgDontFragment {
            let (value, length) = (libc::IP_PMTUDISC_DO, size_of::<libc::c_int>() as libc::socklen_t);
            // SAFETY: the pointer and length describe `value`.
            Errno::result(unsafe {
                libc::setsockopt(
                    socket.as_raw_fd(),
                    libc::IPPROTO_IP,
                    libc::IP_MTU_DISCOVER,
                    (&raw const value).cast(),
                    length,
                )
            })?;
        }
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(MESSAGE_COUNT as u32)?;
        ring.submitter().register_files(&[socket.as_raw_fd()])?;
        Ok(Self { interface, socket, ring })
    }

    /// Sends `batch`, cut into datagrams, to each of `destinations`.
    pub fn send_to_all(&mut self, batch: &'static [u8], destinations: &[SockaddrIn]) -> io::Result<()> {
        let message_length =
            if self.interface == Interface::SendmmsgWithoutGso { DATAGRAM_LENGTH } else { batch.len() };
        let to_vector = |part: &[u8]| libc::iovec { iov_base: part.as_ptr().cast_mut().cast(), iov_len: part.len() };
        let vectors: Vec<_> = batch.chunks(message_length).map(to_vector).collect();
        let mut messages = Vec::with_capacity(MESSAGE_COUNT);
        for destination in destinations {
            for vector in &vectors {
                // SAFETY: all-zero bytes are a valid `mmsghdr`.
                let mut message: libc::mmsghdr = unsafe { std::mem::zeroed() };
                message.msg_hdr.msg_name = destination.as_ptr().cast_mut().cast();
                message.msg_hdr.msg_namelen = destination.len();
                message.msg_hdr.msg_iov = std::ptr::from_ref(vector).cast_mut();
                message.msg_hdr.msg_iovlen = 1;
                messages.push(message);
                if messages.len() == MESSAGE_COUNT {
                    self.flush_messages(&mut messages)?;
                }
            }
        }
        self.flush_messages(&mut messages)
    }

    /// The addresses and vectors of `messages` stay valid during the call, and their payload is static.
    fn flush_messages(&mut self, messages: &mut Vec<libc::mmsghdr>) -> io::Result<()> {
        let descriptor = self.socket.as_raw_fd();
        match self.interface {
            Interface::IoUring | Interface::IoUringZeroCopy => self.submit_messages(messages)?,
            Interface::Sendmsg => {
                for message in messages.iter() {
                    // SAFETY: the pointers of `message` are valid, and the kernel only reads through them.
                    Errno::result(unsafe { libc::sendmsg(descriptor, &message.msg_hdr, 0) })?;
                }
            }
            _ => {
                // SAFETY: as above; the kernel also writes `msg_len` within `messages`.
                Errno::result(unsafe { libc::sendmmsg(descriptor, messages.as_mut_ptr(), messages.len() as u32, 0) })?;
            }
        }
        messages.clear();
        Ok(())
    }

    /// Returns once every send and every zero-copy notification has completed.
    fn submit_messages(&mut self, messages: &[libc::mmsghdr]) -> io::Result<()> {
        for message in messages {
            let entry = match self.interface {
                Interface::IoUringZeroCopy => opcode::SendMsgZc::new(types::Fixed(0), &message.msg_hdr).build(),
                _ => opcode::SendMsg::new(types::Fixed(0), &message.msg_hdr).build(),
            };
            // SAFETY: the kernel copies the header, address and vector on submission below; the payload is static.
            unsafe { self.ring.submission().push(&entry) }.map_err(io::Error::other)?;
        }
        let mut pending_count = messages.len();
        while pending_count > 0 {
            self.ring.submit_and_wait(pending_count)?;
            for completion in self.ring.completion() {
                if completion.result() < 0 {
                    return Err(io::Error::from_raw_os_error(-completion.result()));
                }
                pending_count -= usize::from(!cqueue::more(completion.flags()));
            }
        }
        Ok(())
    }
}
