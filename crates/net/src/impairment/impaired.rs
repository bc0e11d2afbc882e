//! A node behind emulated links.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Node, Now, Outbox};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;

use super::competing_flows::CompetingStats;
use super::delay_queue::DelayQueue;
use super::model::{LinkModel, Outcome};
use super::profile::LinkProfile;

/// Release times are rounded up to multiples of this, so that a batch needs few wakeups. It adds half of this to the
/// mean delay of each direction.
const GRANULARITY_US: u64 = 2000;
/// The IPv4 and UDP headers.
const IPV4_HEADER_LENGTH: usize = 28;
/// The IPv6 and UDP headers.
const IPV6_HEADER_LENGTH: usize = 48;

/// A direction of traffic, as seen from the wrapped node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// What the node receives.
    Inbound,
    /// What the node sends.
    Outbound,
}

impl Direction {
    /// Both directions.
    pub const BOTH: [Self; 2] = [Self::Inbound, Self::Outbound];
}

/// How a link treats datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Impairment {
    /// All pass unchanged, without a copy.
    #[default]
    Clean,
    /// They pass through a [`LinkModel`].
    Profile(LinkProfile),
    /// All are dropped, as in a partition.
    Blocked,
}

impl From<LinkProfile> for Impairment {
    fn from(profile: LinkProfile) -> Self {
        if profile.is_clean() { Self::Clean } else { Self::Profile(profile) }
    }
}

/// Totals of one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficStats {
    /// UDP payload bytes, before any loss or duplication.
    pub byte_count: u64,
    /// Datagrams, before any loss or duplication.
    pub datagram_count: u64,
    /// Datagrams that the loss model dropped.
    pub lost_count: u64,
    /// Datagrams that a full queue dropped.
    pub overflow_count: u64,
    /// Datagrams that a blocked link dropped.
    pub blocked_count: u64,
    /// Datagrams that exceeded the MTU.
    pub oversized_count: u64,
}

struct Link {
    impairment: Impairment,
    model: LinkModel,
}

impl Link {
    fn new(generator: &mut Xoshiro256PlusPlus) -> Self {
        Self { impairment: Impairment::Clean, model: LinkModel::new(LinkProfile::default(), generator.random()) }
    }

    fn set_impairment(&mut self, direction: Direction, impairment: Impairment) {
        self.impairment = impairment;
        let mut profile = match impairment {
            Impairment::Profile(profile) => profile,
            Impairment::Clean => LinkProfile::default(),
            Impairment::Blocked => return,
        };
        if direction == Direction::Outbound {
            profile.competing_flow_count = 0.0;
        }
        self.model.set_profile(profile);
    }

    fn get_min_delay(&self) -> Duration {
        match &self.impairment {
            Impairment::Clean => Duration::ZERO,
            Impairment::Profile(profile) => Duration::from_micros((profile.rtt_ms / 2.0 * 1e3) as u64),
            Impairment::Blocked => Duration::MAX,
        }
    }

    fn exceeds_mtu(&self, packet_length: usize) -> bool {
        matches!(&self.impairment, Impairment::Profile(profile) if profile.mtu > 0.0 && packet_length as f64 > profile.mtu)
    }
}

/// The links and the datagrams in flight of one direction.
struct LinkSet {
    default_link: Link,
    peer_links: FxHashMap<SocketAddr, Link>,
    queue: DelayQueue,
    stats: TrafficStats,
}

impl LinkSet {
    fn new(generator: &mut Xoshiro256PlusPlus) -> Self {
        Self {
            default_link: Link::new(generator),
            peer_links: FxHashMap::default(),
            queue: DelayQueue::default(),
            stats: TrafficStats::default(),
        }
    }

    /// Returns true if the link to `peer` is clean, so that the caller forwards `datagrams` itself.
    /// Otherwise queues those that survive.
    fn submit(&mut self, now: Instant, peer: SocketAddr, datagrams: std::slice::Chunks<'_, u8>, length: usize) -> bool {
        let datagram_count = datagrams.len() as u64;
        self.stats.byte_count += length as u64;
        self.stats.datagram_count += datagram_count;
        let is_limited = matches!(&self.default_link.impairment, Impairment::Profile(profile) if profile.bandwidth_kbps > 0.0 || profile.mtu > 0.0);
        let (link, mut shared_link) = match self.peer_links.get_mut(&peer) {
            Some(link) => (link, is_limited.then_some(&mut self.default_link)),
            None => (&mut self.default_link, None),
        };
        match link.impairment {
            Impairment::Clean if shared_link.is_none() => return true,
            Impairment::Blocked => {
                self.stats.blocked_count += datagram_count;
                return false;
            }
            Impairment::Clean | Impairment::Profile(_) => {}
        }
        let header_length = if peer.ip().to_canonical().is_ipv4() { IPV4_HEADER_LENGTH } else { IPV6_HEADER_LENGTH };
        for datagram in datagrams {
            let packet_length = header_length + datagram.len();
            if link.exceeds_mtu(packet_length)
                || shared_link.as_ref().is_some_and(|link| link.exceeds_mtu(packet_length))
            {
                self.stats.oversized_count += 1;
                continue;
            }
            let departure = match &mut shared_link {
                Some(shared_link) => shared_link.model.pass_bottleneck(now, datagram.len()),
                None => Some(now),
            };
            match departure.map_or(Outcome::Overflowed, |time| link.model.decide_outcome(time, datagram.len())) {
                Outcome::Overflowed => self.stats.overflow_count += 1,
                Outcome::Lost => self.stats.lost_count += 1,
                Outcome::Delivered { arrival, copy_count } => {
                    let release_time = round_arrival(now, arrival);
                    for _ in 0..copy_count {
                        self.stats.overflow_count += u64::from(!self.queue.push(release_time, peer, datagram));
                    }
                }
            }
        }
        false
    }
}

/// Rounds a future `arrival` up to a multiple of `GRANULARITY_US`.
fn round_arrival(now: Instant, arrival: Instant) -> Instant {
    if arrival <= now {
        return arrival;
    }
    Instant::from_micros(arrival.as_micros().div_ceil(GRANULARITY_US).saturating_mul(GRANULARITY_US))
}

/// Wraps a node and impairs what it sends and receives. All links start clean.
///
/// In each direction, a peer with its own setting has its own link, like a pair of servers. All other peers share the
/// default link, with one bottleneck queue and one loss process, like a client's access network. The default link's
/// bottleneck and MTU apply to every peer. A change of settings does not affect datagrams that are in flight.
pub struct Impaired<N> {
    node: N,
    /// Indexed by [`Direction`].
    links: [LinkSet; 2],
    generator: Xoshiro256PlusPlus,
}

impl<N> Impaired<N> {
    /// Wraps `node`. The `seed` determines every random decision.
    pub fn new(node: N, seed: u64) -> Self {
        let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { node, links: Direction::BOTH.map(|_| LinkSet::new(&mut generator)), generator }
    }

    /// Returns the wrapped node.
    pub fn node(&self) -> &N {
        &self.node
    }

    /// Returns the wrapped node.
    pub fn node_mut(&mut self) -> &mut N {
        &mut self.node
    }

    /// Sets the impairment of the link that peers without their own setting share.
    pub fn set_default(&mut self, direction: Direction, impairment: impl Into<Impairment>) {
        self.links[direction as usize].default_link.set_impairment(direction, impairment.into());
    }

    /// Gives `peer` its own link, or changes that link's impairment.
    pub fn set_peer(&mut self, peer: SocketAddr, direction: Direction, impairment: impl Into<Impairment>) {
        let link = self.links[direction as usize].peer_links.entry(peer);
        link.or_insert_with(|| Link::new(&mut self.generator)).set_impairment(direction, impairment.into());
    }

    /// Returns `peer` to the default link.
    pub fn clear_peer(&mut self, peer: SocketAddr, direction: Direction) {
        self.links[direction as usize].peer_links.remove(&peer);
    }

    /// Returns all peers to the default link.
    pub fn clear_peers(&mut self, direction: Direction) {
        self.links[direction as usize].peer_links.clear();
    }

    /// Returns the totals of `direction`.
    pub fn get_stats(&self, direction: Direction) -> TrafficStats {
        self.links[direction as usize].stats
    }

    /// Returns what the competing flows of the default link have delivered.
    pub fn get_competing_stats(&self) -> CompetingStats {
        self.links[Direction::Inbound as usize].default_link.model.get_competing_stats()
    }

    /// Returns whether datagrams that the node sent are still in flight. Dropping the wrapper loses them.
    pub fn is_sending(&self) -> bool {
        self.poll_release_time().is_some()
    }

    /// Returns the least time that a datagram takes on any link, in either direction.
    pub fn get_min_delay(&self) -> Duration {
        let links = self.links.iter().flat_map(|set| set.peer_links.values().chain([&set.default_link]));
        links.map(Link::get_min_delay).fold(Duration::MAX, Duration::min)
    }

    /// Returns when [`release_outbound`](Self::release_outbound) has a datagram.
    pub fn poll_release_time(&self) -> Option<Instant> {
        self.links[Direction::Outbound as usize].queue.get_next_release_time()
    }

    /// Appends the node's datagrams that have crossed their links by `now` to `outbox`.
    pub fn release_outbound(&mut self, now: Instant, outbox: &mut Outbox) {
        let queue = &mut self.links[Direction::Outbound as usize].queue;
        while queue.release_next(now, |destination, datagram| outbox.push(destination, datagram)) {}
    }
}

impl<N: Node> Impaired<N> {
    /// Passes the inbound datagrams that are due to the node and advances it. Only what it sends on clean links
    /// reaches `outbox`. The rest waits for [`release_outbound`](Self::release_outbound).
    pub fn advance_node(&mut self, now: Now, outbox: &mut Outbox) {
        if !outbox.is_empty() {
            // The filter below works in place, and must not see datagrams of other nodes.
            let mut own_outbox = Outbox::default();
            self.advance_node(now, &mut own_outbox);
            for transmit in own_outbox.iter() {
                transmit.datagrams().for_each(|datagram| outbox.push(transmit.destination, datagram));
            }
            return;
        }
        let [inbound, outbound] = &mut self.links;
        while inbound
            .queue
            .release_next(now.instant, |source, datagram| self.node.handle_datagram(now, source, datagram))
        {}
        self.node.advance(now, outbox);
        outbox.retain(|transmit| {
            outbound.submit(now.instant, transmit.destination, transmit.datagrams(), transmit.contents.len())
        });
    }

    /// Returns when [`advance_node`](Self::advance_node) must run next.
    pub fn poll_node_timeout(&self) -> Option<Instant> {
        let inbound_time = self.links[Direction::Inbound as usize].queue.get_next_release_time();
        find_earliest([self.node.poll_timeout(), inbound_time])
    }
}

impl<N> AsMut<N> for Impaired<N> {
    fn as_mut(&mut self) -> &mut N {
        &mut self.node
    }
}

impl<N: Node> Node for Impaired<N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        let length = datagram.len();
        if self.links[Direction::Inbound as usize].submit(now.instant, source, datagram.chunks(length.max(1)), length) {
            self.node.handle_datagram(now, source, datagram);
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.advance_node(now, outbox);
        self.release_outbound(now.instant, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.poll_node_timeout(), self.poll_release_time()])
    }
}
