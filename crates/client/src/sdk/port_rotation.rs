//! Moves a client to a new UDP port when its current one receives nothing, or nothing from a group of nodes that it needs.
//!
//! Stale state in a NAT or firewall can drop every reply to one port, while any other port works. A port mapping
//! in front of a node does the same to the flows of that node alone, and retries keep its stale entries alive.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_net::{EventLoop, Interface, Socket};
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_proto::{Counters, Instant, Node, Now, Outbox, Reachable, Trust};

/// Clients send pings several times a second, so this much silence is a fault. It doubles with each new port, which
/// lets replies arrive over a very long path.
const MIN_SILENCE: Duration = Duration::from_millis(MAX_RESUME_DURATION.as_millis() as u64 / 2);
const MAX_SILENCE: Duration = Duration::from_secs(12);
/// A client repeats an unanswered handshake at least once a second. After a longer gap it no longer waits for an answer.
const MAX_SEND_GAP: Duration = Duration::from_millis(1250);

/// At one change in `MIN_SILENCE`, the oldest of these has outlasted the relays' links to it.
const MAX_RETIRED_SOCKET_COUNT: usize = 32;

/// The index of all relays in `PortRotation::unanswered_sends`, since any of them can serve. Each roster node follows.
const RELAYS_INDEX: usize = 0;

#[derive(Clone, Copy)]
struct UnansweredSends {
    first: Instant,
    last: Instant,
}

pub(super) struct PortRotation {
    /// The index in `unanswered_sends` for each address of the manifest.
    peer_indices: BTreeMap<SocketAddr, usize>,
    unanswered_sends: Vec<Option<UnansweredSends>>,
    interface: Option<Interface>,
    bound_at: Instant,
    max_silence: Duration,
    /// Those of the earlier sockets.
    counters: Counters,
    /// Earlier sockets that stay open if there is an `interface`, oldest first. The kernel answers a datagram for a
    /// closed port through any interface.
    retired_sockets: VecDeque<Socket>,
}

impl PortRotation {
    pub fn new(now: Instant, interface: Option<Interface>) -> Self {
        Self {
            peer_indices: BTreeMap::new(),
            unanswered_sends: Vec::new(),
            interface,
            bound_at: now,
            max_silence: MIN_SILENCE,
            counters: Counters::default(),
            retired_sockets: VecDeque::new(),
        }
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Takes the addresses of the nodes from the manifest of `trust`.
    pub fn update_directory(&mut self, trust: &Trust) {
        let Some(manifest) = trust.manifest() else { return };
        let relay_contacts = trust.iterate_viewer_relays().flat_map(Reachable::list_contacts);
        self.peer_indices = relay_contacts.map(|contact| (contact.address, RELAYS_INDEX)).collect();
        for (node, index) in manifest.roster.iter().zip(RELAYS_INDEX + 1..) {
            self.peer_indices.extend(node.list_contacts().map(|contact| (contact.address, index)));
        }
        self.unanswered_sends = vec![None; 1 + manifest.roster.len()];
    }

    /// Returns `node`, with its traffic over any carrier reported to `rotation` if there is one.
    pub fn observe_node(rotation: &mut Option<Self>, node: impl Node) -> impl Node {
        ObservedNode { node, rotation: rotation.as_mut() }
    }

    fn find_sends(&mut self, address: SocketAddr) -> Option<&mut Option<UnansweredSends>> {
        self.peer_indices.get(&address).map(|index| &mut self.unanswered_sends[*index])
    }

    /// Returns whether no relay answers, or so few roster nodes that they are no majority.
    fn has_silent_group(&self, now: Instant) -> bool {
        let Some((relays, roster)) = self.unanswered_sends.split_first() else { return false };
        let is_silent =
            |sends: &UnansweredSends| sends.last >= sends.first + MIN_SILENCE && now <= sends.last + MAX_SEND_GAP;
        let silent_count = roster.iter().flatten().copied().filter(is_silent).count();
        relays.as_ref().is_some_and(is_silent) || (silent_count > 0 && 2 * silent_count >= roster.len())
    }

    /// Replaces the socket of `event_loop` if it, or a group of nodes, has been silent for too long.
    pub fn advance(&mut self, now: Instant, event_loop: &mut EventLoop) {
        let last_received = if self.has_silent_group(now) { Instant::ZERO } else { event_loop.last_received() };
        if last_received > self.bound_at {
            self.max_silence = MIN_SILENCE;
        }
        if now < last_received.max(self.bound_at) + self.max_silence {
            return;
        }
        self.bound_at = now;
        self.max_silence = (self.max_silence * 2).min(MAX_SILENCE);
        match self.bind_socket() {
            Ok(socket) => {
                let retired_socket = event_loop.replace_socket(socket);
                self.counters.merge(&retired_socket.get_counters());
                if self.interface.is_some() {
                    self.retired_sockets.push_back(retired_socket);
                }
                if self.retired_sockets.len() > MAX_RETIRED_SOCKET_COUNT {
                    self.retired_sockets.pop_front();
                }
                self.counters.increment("port_changed");
            }
            Err(_) => self.counters.increment("port_change_failed"),
        }
    }

    fn bind_socket(&self) -> io::Result<Socket> {
        let socket = Socket::bind_ephemeral()?;
        if let Some(interface) = &self.interface {
            interface.bind_socket(&socket)?;
        }
        Ok(socket)
    }
}

struct ObservedNode<'a, N> {
    node: N,
    rotation: Option<&'a mut PortRotation>,
}

impl<N: Node> Node for ObservedNode<'_, N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        if let Some(sends) = self.rotation.as_mut().and_then(|rotation| rotation.find_sends(source)) {
            *sends = None;
        }
        self.node.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.node.advance(now, outbox);
        let Some(rotation) = &mut self.rotation else { return };
        for transmit in outbox.iter() {
            if let Some(sends) = rotation.find_sends(transmit.destination) {
                let recent_sends = sends.filter(|sends| now.instant <= sends.last + MAX_SEND_GAP);
                let first = recent_sends.map_or(now.instant, |sends| sends.first);
                *sends = Some(UnansweredSends { first, last: now.instant });
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.node.poll_timeout()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn confined_client_keeps_its_earlier_port_open() {
        let mut event_loop = EventLoop::new(Socket::bind_ephemeral().unwrap()).unwrap();
        let mut rotation = PortRotation::new(Instant::ZERO, Some(Interface::find("lo").unwrap()));
        let previous_address = event_loop.socket().local_address();
        rotation.advance(Instant::ZERO + MIN_SILENCE, &mut event_loop);
        assert_ne!(event_loop.socket().local_address(), previous_address);
        assert_eq!(std::net::UdpSocket::bind(previous_address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }

    #[test]
    fn silent_port_is_replaced_at_growing_intervals() {
        let mut event_loop = EventLoop::new(Socket::bind_ephemeral().unwrap()).unwrap();
        let mut rotation = PortRotation::new(Instant::ZERO, None);
        let changes_port = |time_ms: &u64| {
            let previous_port = event_loop.socket().local_address().port();
            rotation.advance(Instant::from_micros(time_ms * 1000), &mut event_loop);
            event_loop.socket().local_address().port() != previous_port
        };
        let change_times_ms: Vec<_> = (0..40_000).step_by(100).filter(changes_port).collect();
        assert_eq!(change_times_ms, [1500, 4500, 10_500, 22_500, 34_500]);
    }
}
