//! Both carriers inside the event loop of a node's worker, so that the node needs no gateway.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use blindrelay_net::{Tunnels, Waker, get_now};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Node, Now, Outbox, Transmit};
use mio::{Events, Poll};

use super::group::ListenerGroup;
use super::interface::Listener;
use super::web_socket::WebSocketListener;
use super::web_transport::WebTransportListener;
use crate::admission::Carrier;
use crate::session::{Event, SessionId};
use crate::switch::{TunnelSwitch, WorkerWaker};

/// The most readiness events of TCP connections that one turn reads.
const MAX_EVENT_COUNT: usize = 256;

struct Listeners {
    web_transport: Option<WebTransportListener>,
    web_socket: WebSocketListener,
}

impl Listeners {
    fn queue_datagrams(&mut self, now: Instant, carrier: Carrier, id: SessionId, datagrams: Transmit<'_>) {
        match (carrier, &mut self.web_transport) {
            (Carrier::WebTransport, Some(listener)) => listener.queue_datagrams(now, id, datagrams),
            _ => self.web_socket.queue_datagrams(now, id, datagrams),
        }
    }
}

/// One worker's sessions. Dropping it closes them.
pub struct WorkerTunnels {
    listeners: Listeners,
    switch: TunnelSwitch,
    /// Has only the TCP sockets. A registration of the UDP socket would cost a callback for each packet.
    poll: Poll,
    events: Events,
}

impl WorkerTunnels {
    /// Returns the tunnels of each worker. `group` has one listener for each of the workers' `wakers`.
    pub fn create_group(group: ListenerGroup, wakers: &[Waker]) -> io::Result<Vec<Self>> {
        assert_eq!(group.web_socket.len(), wakers.len(), "each worker needs one listener");
        let wakers = wakers.iter().cloned().map(|waker| Box::new(move || waker.wake()) as WorkerWaker);
        let switches = TunnelSwitch::create_group(wakers, &group.table);
        let mut web_transport_listeners = group.web_transport.into_iter();
        let create_tunnels = |(mut web_socket, switch): (WebSocketListener, _)| {
            let poll = Poll::new()?;
            web_socket.register(poll.registry())?;
            let listeners = Listeners { web_transport: web_transport_listeners.next(), web_socket };
            Ok(Self { listeners, switch, poll, events: Events::with_capacity(MAX_EVENT_COUNT) })
        };
        group.web_socket.into_iter().zip(switches).map(create_tunnels).collect()
    }

    /// Returns how many TLS handshakes have started since the last call.
    pub fn take_handshake_count(&mut self) -> usize {
        let Listeners { web_transport, web_socket } = &mut self.listeners;
        web_transport.as_mut().map_or(0, Listener::take_handshake_count) + web_socket.take_handshake_count()
    }

    /// Sets whether the worker has room for a viewer, and how many TLS handshakes each carrier may start in a second.
    pub fn set_capacity(&mut self, accepts_viewers: bool, handshake_rate: f64) {
        self.switch.accepts_viewers = accepts_viewers;
        self.listeners.web_socket.set_handshake_rate(handshake_rate);
        self.listeners.web_transport.iter_mut().for_each(|listener| listener.set_handshake_rate(handshake_rate));
    }
}

/// The clock is read after the system call, so that a pause of the process cannot make a late datagram look fresh.
fn deliver_datagram<N: Node + ?Sized>(node: &mut N) -> impl FnMut(SocketAddr, &mut [u8]) {
    |source, datagram| node.handle_datagram(get_now(), source, datagram)
}

fn create_event_handler<N: Node + ?Sized>(
    carrier: Carrier,
    switch: &mut TunnelSwitch,
    node: &mut N,
) -> impl FnMut(SessionId, Event<'_>) {
    move |id, event| switch.handle_event((carrier, id), event, deliver_datagram(node))
}

impl Tunnels for WorkerTunnels {
    fn get_descriptors(&self) -> [Option<BorrowedFd<'_>>; 2] {
        [self.listeners.web_transport.as_ref().map(AsFd::as_fd), Some(self.poll.registry().as_fd())]
    }

    fn handle_readiness(&mut self, [has_packets, has_events]: [bool; 2]) {
        if let Some(listener) = self.listeners.web_transport.as_mut().filter(|_| has_packets) {
            listener.handle_event_backlog();
        }
        if has_events && self.poll.poll(&mut self.events, Some(Duration::ZERO)).is_ok() {
            self.events.iter().for_each(|event| self.listeners.web_socket.handle_ready(event.token()));
        }
    }

    fn receive_datagrams<N: Node + ?Sized>(&mut self, node: &mut N) -> bool {
        self.switch.read_mailbox(deliver_datagram(node), |carrier, id, datagrams| {
            self.listeners.queue_datagrams(get_now().instant, carrier, id, datagrams);
        });
        let Listeners { web_transport, web_socket } = &mut self.listeners;
        let has_packets = web_transport.as_mut().is_some_and(|listener| {
            listener.receive(&mut create_event_handler(Carrier::WebTransport, &mut self.switch, node))
        });
        web_socket.receive(&mut create_event_handler(Carrier::WebSocket, &mut self.switch, node)) || has_packets
    }

    fn send_datagrams<N: Node + ?Sized>(&mut self, node: &mut N, now: Now, outbox: &mut Outbox) {
        let now = now.instant;
        if let Some(listener) = &self.listeners.web_transport {
            listener.prefetch_senders(self.switch.prefetch_routes(outbox, Carrier::WebTransport));
        }
        self.switch
            .route_outbox(outbox, |carrier, id, datagrams| self.listeners.queue_datagrams(now, carrier, id, datagrams));
        if let Some(listener) = &mut self.listeners.web_transport {
            listener.flush(now, &mut create_event_handler(Carrier::WebTransport, &mut self.switch, node));
        }
        self.listeners.web_socket.flush(now, &mut create_event_handler(Carrier::WebSocket, &mut self.switch, node));
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let Listeners { web_transport, web_socket } = &self.listeners;
        find_earliest([web_transport.as_ref().and_then(Listener::poll_timeout), web_socket.poll_timeout()])
    }
}
