//! The local address to which each peer sends.
//!
//! For a socket on all interfaces, the kernel takes a datagram's source address from the routing table. On a host with
//! several addresses that can differ from the one that the peer asked, and a NAT or firewall then drops the reply.
//! The kernel's choice can change at any time, so every reply names its source.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use blindrelay_proto::Instant;
use foldhash::fast::RandomState;

/// A generation ends at this size. A peer is forgotten only if this many others appear between two of its datagrams.
const MAX_GENERATION_SIZE: usize = 100_000;
/// A generation ends at this age, so that the table keeps no address of a peer that left.
const MAX_GENERATION_AGE: Duration = Duration::from_secs(30);

type AddressMap = HashMap<SocketAddr, IpAddr, RandomState>;

/// A bounded table of the peers that were heard in the current or the previous generation.
#[derive(Debug, Default)]
pub(super) struct ReplyAddresses {
    current: AddressMap,
    previous: AddressMap,
    generation_end: Option<Instant>,
}

impl ReplyAddresses {
    /// Records that `peer` has sent a datagram to `local_address`.
    pub fn insert(&mut self, now: Instant, peer: SocketAddr, local_address: IpAddr) {
        let is_full = self.current.len() >= MAX_GENERATION_SIZE;
        if is_full || self.generation_end.is_none_or(|end| now >= end) {
            self.previous = std::mem::take(&mut self.current);
            self.generation_end = Some(now + MAX_GENERATION_AGE);
        }
        self.current.insert(peer, local_address);
    }

    /// Returns the source of datagrams for `peer`, or `None` if nothing is known.
    pub fn get(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.current.get(&peer).or_else(|| self.previous.get(&peer)).copied()
    }

    pub fn remove(&mut self, peer: SocketAddr) {
        self.current.remove(&peer);
        self.previous.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const SECONDARY_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

    fn create_peer(index: usize) -> SocketAddr {
        (Ipv4Addr::from(0x7f00_0001 + index as u32), 1).into()
    }

    #[test]
    fn source_is_the_address_that_the_peer_asked_last() {
        let (mut table, peer) = (ReplyAddresses::default(), create_peer(0));
        for address in [Ipv4Addr::LOCALHOST.into(), SECONDARY_ADDRESS, Ipv4Addr::LOCALHOST.into()] {
            table.insert(Instant::ZERO, peer, address);
            assert_eq!(table.get(peer), Some(address));
        }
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
