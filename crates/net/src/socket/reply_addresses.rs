//! The local address to which each peer sends.
//!
//! For a socket on all interfaces, the kernel takes a datagram's source address from the routing table. On a host with
//! several addresses that can differ from the one that the peer asked, and a NAT or firewall then drops the reply.
//! Naming the source costs 0.4 µs a message, so only the peers that need it get one. See `journal/reply-addresses.md`.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use blindrelay_proto::Instant;
use foldhash::fast::RandomState;

/// A generation ends at this size. A peer is forgotten only if this many others appear between two of its datagrams.
const MAX_GENERATION_SIZE: usize = 100_000;
/// A generation ends at this age, so that the table follows route changes and keeps no address of a peer that left.
const MAX_GENERATION_AGE: Duration = Duration::from_secs(30);
/// Bounds the cost of a flood of new sources. Until its route is looked up, a peer gets an explicit source.
const ROUTE_LOOKUP_INTERVAL: Duration = Duration::from_micros(500);

type AddressMap = HashMap<SocketAddr, IpAddr, RandomState>;

/// A bounded table of the peers that were heard in the current or the previous generation.
#[derive(Debug, Default)]
pub(super) struct ReplyAddresses {
    /// The peers whose route was looked up in this generation, with the address that they asked at that time.
    checked: AddressMap,
    /// The peers that need an explicit source.
    current: AddressMap,
    previous: AddressMap,
    generation_end: Option<Instant>,
    next_lookup_time: Option<Instant>,
}

impl ReplyAddresses {
    /// Records that `peer` has sent a datagram to `local_address`.
    pub fn insert(&mut self, now: Instant, peer: SocketAddr, local_address: IpAddr) {
        let is_full = self.checked.len().max(self.current.len()) >= MAX_GENERATION_SIZE;
        if is_full || self.generation_end.is_none_or(|end| now >= end) {
            self.previous = std::mem::take(&mut self.current);
            self.checked.clear();
            self.generation_end = Some(now + MAX_GENERATION_AGE);
        }
        if self.checked.get(&peer) == Some(&local_address) {
            return;
        }
        self.remove(peer);
        if self.next_lookup_time.is_none_or(|time| now >= time) {
            self.next_lookup_time = Some(now + ROUTE_LOOKUP_INTERVAL);
            self.checked.insert(peer, local_address);
            if find_route_source(peer) == Some(local_address.to_canonical()) {
                return;
            }
        }
        self.current.insert(peer, local_address);
    }

    /// Returns the source of datagrams for `peer`, or `None` if the kernel's choice is right or nothing is known.
    pub fn get(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.current.get(&peer).or_else(|| self.previous.get(&peer)).copied()
    }

    pub fn remove(&mut self, peer: SocketAddr) {
        self.checked.remove(&peer);
        self.current.remove(&peer);
        self.previous.remove(&peer);
    }
}

/// Returns the source address that the kernel selects for `peer`. Sends nothing.
fn find_route_source(peer: SocketAddr) -> Option<IpAddr> {
    let wildcard: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((wildcard, 0)).ok()?;
    socket.connect(peer).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECONDARY_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

    fn create_peer(index: usize) -> SocketAddr {
        (Ipv4Addr::from(0x7f00_0001 + index as u32), 1).into()
    }

    #[test]
    fn only_a_peer_of_another_address_than_the_route_source_gets_an_explicit_source() {
        let (mut table, peer) = (ReplyAddresses::default(), create_peer(0));
        let primary_address = Ipv4Addr::LOCALHOST.into();
        table.insert(Instant::ZERO, peer, primary_address);
        assert_eq!(table.get(peer), None);
        table.insert(Instant::ZERO, peer, SECONDARY_ADDRESS);
        assert_eq!(table.get(peer), Some(SECONDARY_ADDRESS));
        table.insert(Instant::ZERO, peer, primary_address);
        assert_eq!(table.get(peer), Some(primary_address));
        table.insert(Instant::ZERO + ROUTE_LOOKUP_INTERVAL, peer, primary_address);
        assert_eq!(table.get(peer), None);
    }

    #[test]
    fn flood_is_bounded_and_keeps_an_active_peer() {
        let mut table = ReplyAddresses::default();
        for index in 0..5 * MAX_GENERATION_SIZE {
            if index.is_multiple_of(MAX_GENERATION_SIZE / 2) {
                table.insert(Instant::ZERO, create_peer(0), SECONDARY_ADDRESS);
            }
            table.insert(Instant::ZERO, create_peer(index), SECONDARY_ADDRESS);
            assert_eq!(table.get(create_peer(0)), Some(SECONDARY_ADDRESS));
        }
        assert!(table.current.len() + table.previous.len() <= 2 * MAX_GENERATION_SIZE);
    }

    #[test]
    fn silent_peer_is_forgotten_after_two_generations() {
        let mut table = ReplyAddresses::default();
        for index in 0..3 {
            table.insert(Instant::ZERO + MAX_GENERATION_AGE * index as u32, create_peer(index), SECONDARY_ADDRESS);
        }
        assert_eq!([0, 1, 2].map(|index| table.get(create_peer(index)).is_some()), [false, true, true]);
    }
}
