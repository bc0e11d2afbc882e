//! Keeps dead hosts on a local subnet from filling a socket's send buffer.
//!
//! While the kernel resolves a neighbor's link-layer address, it holds up to 208 KiB of datagrams for that neighbor for
//! 3 s, and charges them to the socket. Nothing frees them sooner, so they must be withheld before the buffer is full.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::{IpAddr, UdpSocket};
use std::time::Duration;

use blindrelay_proto::Instant;
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::SockaddrStorage;
use socket2::{Domain, Protocol, Type};

use super::linux::read_memory_info;

/// The occupancy is read whenever this fraction of the send buffer may have been added. That is one step.
const STEP_COUNT: usize = 8;
/// From this occupancy in steps, unresolved neighbors are filtered.
const MIN_FILTER_STEP_COUNT: usize = 2;
/// From this occupancy in steps, no failed resolution is restarted.
const MAX_RESTART_STEP_COUNT: usize = 4;
/// An estimate of what the kernel charges for a datagram beyond its payload.
const DATAGRAM_OVERHEAD: usize = 1200;
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);

/// The lengths of `struct nlmsghdr`, `struct ndmsg` and `struct rtattr`, and the alignment of each. See rtnetlink(7).
const MESSAGE_HEADER_LENGTH: usize = 16;
const NEIGHBOR_HEADER_LENGTH: usize = 12;
const ATTRIBUTE_HEADER_LENGTH: usize = 4;
const ALIGNMENT: usize = 4;
/// The longest datagram of a netlink dump.
const MAX_DUMP_LENGTH: usize = 32 << 10;

/// An address that has entries on several interfaces has the highest of their states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum NeighborState {
    /// The next datagram restarts the resolution.
    Failed,
    Resolving,
    Resolved,
}

#[derive(Debug)]
struct Subnet {
    local_address: IpAddr,
    mask: IpAddr,
}

impl Subnet {
    fn contains(&self, address: IpAddr) -> bool {
        match (self.local_address, self.mask, address) {
            (IpAddr::V4(local), IpAddr::V4(mask), IpAddr::V4(address)) => local & mask == address & mask,
            (IpAddr::V6(local), IpAddr::V6(mask), IpAddr::V6(address)) => local & mask == address & mask,
            _ => false,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct NeighborFilter {
    /// Empty while the send buffer has room.
    states: BTreeMap<IpAddr, NeighborState>,
    /// The subnets with a resolution under way. An address of these without a state would start another.
    subnets: Vec<Subnet>,
    /// The bytes that may be charged to the buffer before the next check.
    remaining_length: usize,
    may_restart: bool,
    refresh_time: Instant,
    /// The occupancy in bytes at `refresh_time`.
    refresh_occupancy: usize,
}

impl NeighborFilter {
    /// Returns whether the admitted datagrams must be sent, and `check_buffer` called, before more are admitted.
    pub fn is_check_due(&self) -> bool {
        self.remaining_length == 0
    }

    /// Makes a check due if the states are too old.
    pub fn expire_states(&mut self, get_time: impl FnOnce() -> Instant) {
        if !self.states.is_empty() && get_time() >= self.refresh_time + REFRESH_INTERVAL {
            self.remaining_length = 0;
        }
    }

    /// Reads the occupancy of the send buffer of `socket`, and the neighbor table if the buffer is filling.
    pub fn check_buffer(&mut self, now: Instant, socket: &UdpSocket) -> io::Result<()> {
        let Some(info) = read_memory_info(socket) else {
            *self = Self { remaining_length: usize::MAX, ..Self::default() };
            return Ok(());
        };
        let occupancy = info[libc::SK_MEMINFO_WMEM_ALLOC as usize] as usize;
        let step_length = info[libc::SK_MEMINFO_SNDBUF as usize] as usize / STEP_COUNT;
        self.remaining_length = step_length;
        self.may_restart = occupancy < MAX_RESTART_STEP_COUNT * step_length;
        if occupancy < MIN_FILTER_STEP_COUNT * step_length {
            self.states.clear();
            self.subnets.clear();
            self.refresh_occupancy = 0;
        } else if now >= self.refresh_time + REFRESH_INTERVAL || occupancy >= self.refresh_occupancy + step_length / 2 {
            (self.refresh_time, self.refresh_occupancy) = (now, occupancy);
            self.refresh_states()?;
        }
        Ok(())
    }

    fn refresh_states(&mut self) -> io::Result<()> {
        self.states.clear();
        self.subnets.clear();
        self.states = read_neighbor_states()?;
        let resolving = self.states.iter().filter(|(_, state)| **state == NeighborState::Resolving);
        let addresses: Vec<_> = resolving.map(|(address, _)| *address).collect();
        if !addresses.is_empty() {
            self.subnets = list_subnets()?;
            self.states.extend(self.subnets.iter().map(|subnet| (subnet.local_address, NeighborState::Resolved)));
            self.subnets.retain(|subnet| addresses.iter().any(|address| subnet.contains(*address)));
        }
        Ok(())
    }

    /// Returns how many of `datagram_count` datagrams of `segment_length` bytes may be sent to `destination`.
    pub fn admit_datagrams(&mut self, destination: IpAddr, datagram_count: usize, segment_length: usize) -> usize {
        let destination = destination.to_canonical();
        if self.subnets.iter().any(|subnet| subnet.contains(destination)) {
            self.states.entry(destination).or_insert(NeighborState::Failed);
        }
        let admitted_count = match self.states.get_mut(&destination) {
            None | Some(NeighborState::Resolved) => datagram_count,
            Some(state @ NeighborState::Failed) if self.may_restart => {
                *state = NeighborState::Resolving;
                1
            }
            Some(_) => 0,
        };
        self.remaining_length =
            self.remaining_length.saturating_sub(admitted_count * (segment_length + DATAGRAM_OVERHEAD));
        admitted_count
    }
}

/// Returns the subnets of the interfaces that resolve addresses.
fn list_subnets() -> io::Result<Vec<Subnet>> {
    let get_ip = |address: SockaddrStorage| {
        let ipv4_address = address.as_sockaddr_in().map(|address| IpAddr::from(address.ip()));
        ipv4_address.or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))
    };
    let subnets = nix::ifaddrs::getifaddrs()?
        .filter(|entry| !entry.flags.intersects(InterfaceFlags::IFF_LOOPBACK | InterfaceFlags::IFF_NOARP))
        .filter_map(|entry| Some(Subnet { local_address: get_ip(entry.address?)?, mask: get_ip(entry.netmask?)? }));
    Ok(subnets.collect())
}

/// Dumps the kernel's neighbor tables of IPv4 and IPv6, which needs no privilege.
fn read_neighbor_states() -> io::Result<BTreeMap<IpAddr, NeighborState>> {
    let protocol = Protocol::from(libc::NETLINK_ROUTE);
    let mut socket = socket2::Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(protocol))?;
    // The kernel queues each part of a dump within the preceding system call.
    socket.set_nonblocking(true)?;
    let mut request = [0; MESSAGE_HEADER_LENGTH + NEIGHBOR_HEADER_LENGTH];
    let request_length = request.len() as u32;
    request[..4].copy_from_slice(&request_length.to_ne_bytes());
    request[4..6].copy_from_slice(&libc::RTM_GETNEIGH.to_ne_bytes());
    request[6..8].copy_from_slice(&((libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16).to_ne_bytes());
    socket.send(&request)?;
    let (mut states, mut buffer) = (BTreeMap::new(), vec![0; MAX_DUMP_LENGTH]);
    loop {
        let length = socket.read(&mut buffer)?;
        let mut remainder = &buffer[..length];
        while !remainder.is_empty() {
            let (kind, body) = split_netlink_message(&mut remainder).ok_or(io::ErrorKind::InvalidData)?;
            if libc::c_int::from(kind) == libc::NLMSG_DONE {
                return Ok(states);
            }
            if kind == libc::RTM_NEWNEIGH
                && let Some((address, state)) = parse_neighbor(body)
            {
                let highest_state = states.entry(address).or_insert(state);
                *highest_state = state.max(*highest_state);
            }
        }
    }
}

/// Removes the first message from `remainder`, and returns its type and body.
fn split_netlink_message<'a>(remainder: &mut &'a [u8]) -> Option<(u16, &'a [u8])> {
    let length = u32::from_ne_bytes(*remainder.first_chunk()?) as usize;
    let message = (read_u16(remainder, 4)?, remainder.get(MESSAGE_HEADER_LENGTH..length)?);
    *remainder = remainder.get(length.next_multiple_of(ALIGNMENT)..).unwrap_or_default();
    Some(message)
}

fn parse_neighbor(body: &[u8]) -> Option<(IpAddr, NeighborState)> {
    let state = match read_u16(body, 8)? {
        libc::NUD_NONE | libc::NUD_FAILED => NeighborState::Failed,
        libc::NUD_INCOMPLETE => NeighborState::Resolving,
        _ => NeighborState::Resolved,
    };
    let mut attributes = body.get(NEIGHBOR_HEADER_LENGTH..)?;
    loop {
        let length = usize::from(read_u16(attributes, 0)?);
        let value = attributes.get(ATTRIBUTE_HEADER_LENGTH..length)?;
        if read_u16(attributes, 2)? == libc::NDA_DST {
            let ipv4_address = <[u8; 4]>::try_from(value).map(IpAddr::from);
            return Some((ipv4_address.or_else(|_| <[u8; 16]>::try_from(value).map(IpAddr::from)).ok()?, state));
        }
        attributes = attributes.get(length.next_multiple_of(ALIGNMENT)..)?;
    }
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}
