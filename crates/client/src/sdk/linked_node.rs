//! A node on the real network, or behind the link emulator if the application asked for one.

use std::net::SocketAddr;

use blindrelay_net::{Direction, Impaired, LinkProfile};
use blindrelay_proto::{Instant, Node, Now, Outbox};

pub(super) enum LinkedNode<N> {
    Direct(N),
    Emulated(Box<Impaired<N>>),
}

impl<N: Node> LinkedNode<N> {
    /// Emulates `profile` in both directions unless it is clean. `seed` determines the emulator's random decisions.
    pub fn new(node: N, profile: LinkProfile, seed: u64) -> Self {
        if profile.is_clean() {
            return Self::Direct(node);
        }
        let mut node = Impaired::new(node, seed);
        for direction in Direction::BOTH {
            node.set_default(direction, profile);
        }
        Self::Emulated(Box::new(node))
    }

    pub fn node_mut(&mut self) -> &mut N {
        match self {
            Self::Direct(node) => node,
            Self::Emulated(node) => node.node_mut(),
        }
    }

    /// Returns whether the emulator still holds datagrams that the node sent.
    pub fn is_sending(&self) -> bool {
        matches!(self, Self::Emulated(node) if node.is_sending())
    }
}

impl<N: Node> Node for LinkedNode<N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        match self {
            Self::Direct(node) => node.handle_datagram(now, source, datagram),
            Self::Emulated(node) => node.handle_datagram(now, source, datagram),
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        match self {
            Self::Direct(node) => node.advance(now, outbox),
            Self::Emulated(node) => node.advance(now, outbox),
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        match self {
            Self::Direct(node) => node.poll_timeout(),
            Self::Emulated(node) => node.poll_timeout(),
        }
    }
}
