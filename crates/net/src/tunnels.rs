//! The interface between an event loop and the further sockets through which its node reaches some peers.

use std::os::fd::BorrowedFd;

use blindrelay_proto::{Instant, Node, Now, Outbox};

/// Sessions on sockets of their own, each of which carries the datagrams of one peer of a node.
pub trait Tunnels {
    /// Returns the descriptors that end the loop's wait when they become readable.
    fn get_descriptors(&self) -> [Option<BorrowedFd<'_>>; 2];

    /// Records which of those descriptors are readable.
    fn handle_readiness(&mut self, are_readable: [bool; 2]);

    /// Passes a bounded part of the peers' datagrams to `node`. Returns whether more may be queued.
    fn receive_datagrams<N: Node + ?Sized>(&mut self, node: &mut N) -> bool;

    /// Takes the datagrams for tunnels out of the `outbox` of `node` and sends them. Also runs the timers that are due.
    fn send_datagrams<N: Node + ?Sized>(&mut self, node: &mut N, now: Now, outbox: &mut Outbox);

    /// Returns when the next turn must run if no descriptor becomes readable.
    fn poll_timeout(&self) -> Option<Instant>;
}

/// The tunnels of a node that has only its UDP socket.
#[derive(Debug)]
pub struct NoTunnels;

impl Tunnels for NoTunnels {
    fn get_descriptors(&self) -> [Option<BorrowedFd<'_>>; 2] {
        [None; 2]
    }

    fn handle_readiness(&mut self, _are_readable: [bool; 2]) {}

    fn receive_datagrams<N: Node + ?Sized>(&mut self, _node: &mut N) -> bool {
        false
    }

    fn send_datagrams<N: Node + ?Sized>(&mut self, _node: &mut N, _now: Now, _outbox: &mut Outbox) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
