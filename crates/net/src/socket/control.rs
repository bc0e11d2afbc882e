//! The control messages (ancillary data) of `sendmsg` and `recvmsg`.

#![allow(unsafe_code)]

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use libc::c_int;

const HEADER_LENGTH: usize = size_of::<libc::cmsghdr>();
/// The alignment of `CMSG_ALIGN`.
const ALIGNMENT: usize = size_of::<usize>();
/// Holds an `in6_pktinfo`, a `timespec` and one integer, with their headers.
const CAPACITY: usize = 96;

/// The type of a control message's value.
///
/// # Safety
///
/// The type consists of integers and has no padding, so that any bytes are a valid value and the reverse.
pub(super) unsafe trait ControlValue: Copy {}

// SAFETY: an integer.
unsafe impl ControlValue for u16 {}
// SAFETY: an integer.
unsafe impl ControlValue for c_int {}
// SAFETY: three 32-bit integers.
unsafe impl ControlValue for libc::in_pktinfo {}
// SAFETY: 16 bytes and a 32-bit integer.
unsafe impl ControlValue for libc::in6_pktinfo {}
// SAFETY: two integers of the same width.
unsafe impl ControlValue for libc::timespec {}

/// A sequence of control messages.
#[repr(C, align(8))]
pub(super) struct ControlBuffer {
    bytes: [u8; CAPACITY],
    length: usize,
}

impl ControlBuffer {
    pub fn new() -> Self {
        Self { bytes: [0; CAPACITY], length: 0 }
    }

    pub fn push<T: ControlValue>(&mut self, level: c_int, kind: c_int, value: T) {
        let message_length = HEADER_LENGTH + size_of::<T>();
        let message = &mut self.bytes[self.length..self.length + message_length];
        // SAFETY: the structure consists of integers.
        let mut header: libc::cmsghdr = unsafe { std::mem::zeroed() };
        header.cmsg_len = message_length as _;
        header.cmsg_level = level;
        header.cmsg_type = kind;
        // SAFETY: `message` has the length of both values.
        unsafe {
            message.as_mut_ptr().cast::<libc::cmsghdr>().write_unaligned(header);
            message[HEADER_LENGTH..].as_mut_ptr().cast::<T>().write_unaligned(value);
        }
        self.length += message_length.next_multiple_of(ALIGNMENT);
    }

    /// Makes a datagram leave from `address`, which has the socket's address family.
    pub fn push_source_address(&mut self, address: IpAddr) {
        match address {
            IpAddr::V4(address) => {
                let address = libc::in_addr { s_addr: u32::from_ne_bytes(address.octets()) };
                let value = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
                self.push(libc::IPPROTO_IP, libc::IP_PKTINFO, value);
            }
            IpAddr::V6(address) => {
                let value =
                    libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: address.octets() }, ipi6_ifindex: 0 };
                self.push(libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, value);
            }
        }
    }

    /// Points `header` to the messages that were pushed. The kernel only reads them.
    pub fn attach_for_send(&self, header: &mut libc::msghdr) {
        header.msg_control = self.bytes.as_ptr().cast_mut().cast();
        header.msg_controllen = self.length as _;
    }

    /// Points `header` to the whole storage.
    pub fn attach_for_receive(&mut self, header: &mut libc::msghdr) {
        header.msg_control = self.bytes.as_mut_ptr().cast();
        header.msg_controllen = CAPACITY as _;
    }

    /// Returns the value of the received message with `level` and `kind`. `header` is the one that the kernel filled.
    pub fn find_value<T: ControlValue>(&self, header: &libc::msghdr, level: c_int, kind: c_int) -> Option<T> {
        #[allow(clippy::unnecessary_cast, reason = "the field's type differs between C libraries")]
        let mut remainder = self.bytes.get(..header.msg_controllen as usize)?;
        while remainder.len() >= HEADER_LENGTH {
            // SAFETY: `remainder` has the length of the structure, which consists of integers.
            let message = unsafe { remainder.as_ptr().cast::<libc::cmsghdr>().read_unaligned() };
            if message.cmsg_level == level && message.cmsg_type == kind {
                let bytes = remainder.get(HEADER_LENGTH..HEADER_LENGTH + size_of::<T>())?;
                // SAFETY: `bytes` has the length of `T`, for which any bytes are valid.
                return Some(unsafe { bytes.as_ptr().cast::<T>().read_unaligned() });
            }
            #[allow(clippy::unnecessary_cast, reason = "the field's type differs between C libraries")]
            let message_length = (message.cmsg_len as usize).max(HEADER_LENGTH);
            remainder = remainder.get(message_length.next_multiple_of(ALIGNMENT)..)?;
        }
        None
    }

    /// Returns when the kernel received a datagram, if its socket has `SO_TIMESTAMPNS`.
    pub fn find_timestamp(&self, header: &libc::msghdr) -> Option<SystemTime> {
        let time = self.find_value::<libc::timespec>(header, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS)?;
        Some(SystemTime::UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    /// Returns the local address at which a datagram arrived, in the socket's address family.
    pub fn find_local_address(&self, header: &libc::msghdr) -> Option<IpAddr> {
        if let Some(value) = self.find_value::<libc::in6_pktinfo>(header, libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) {
            return Some(value.ipi6_addr.s6_addr.into());
        }
        let value = self.find_value::<libc::in_pktinfo>(header, libc::IPPROTO_IP, libc::IP_PKTINFO)?;
        Some(value.ipi_spec_dst.s_addr.to_ne_bytes().into())
    }
}
