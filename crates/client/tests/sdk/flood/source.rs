//! One thread that sends flood traffic from a loopback address.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_e2ee::{BroadcastReceiver, split_hello};
use blindrelay_net::{EventLoop, Socket, get_now};
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::{Contact, Delegated, Entropy, Now, Outbox, StreamHeader, Trust, ViewerAccess};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::join::JoinMessage;
use blindrelay_session::message::{Admission, Message};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, LinkId};

/// The most units that are sent between two turns of the event loop.
const MAX_BURST_COUNT: u64 = 64;
/// How long a source reads replies after its last unit.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// The unit of a flood.
#[derive(Clone, Copy, Debug)]
pub enum Traffic {
    /// A datagram of random length and content. Two in three have a valid packet type.
    Junk,
    /// A valid link handshake, with cookie and retries. The link then stays open and anonymous.
    LinkHandshake,
    /// A new, valid first end-to-end handshake message, spread over `link_count` admitted links for each source and
    /// over `ticket_count` tickets. Its session is never confirmed.
    ViewerHandshake { link_count: usize, ticket_count: usize },
}

/// What sources sent and received.
#[derive(Clone, Copy, Debug, Default)]
pub struct SourceTotals {
    pub sent_count: u64,
    /// Established links, or replies of the publisher.
    pub answered_count: u64,
}

pub struct Source {
    traffic: Traffic,
    target: Contact,
    tickets: Vec<ViewerAccess>,
    event_loop: EventLoop,
    endpoint: Endpoint,
    entropy: Entropy,
    /// The links on which the relay has announced the stream.
    links: Vec<(LinkId, Delegated<StreamHeader>)>,
    totals: SourceTotals,
}

impl Source {
    /// Binds to 127.0.0.(`index` + 2) on Linux, apart from the viewers, because responders limit each source address.
    pub fn new(index: u8, traffic: Traffic, target: Contact, tickets: Vec<ViewerAccess>) -> Self {
        assert!(target.address.ip().is_loopback(), "target {} is not a loopback address", target.address);
        let host = if cfg!(target_os = "linux") { index + 2 } else { 1 };
        let event_loop = EventLoop::new(Socket::bind(([127, 0, 0, host], 0).into()).unwrap()).unwrap();
        let mut entropy = Entropy::from_system();
        let endpoint = Endpoint::new(EndpointConfig::default(), entropy.fork());
        Self { traffic, target, tickets, event_loop, endpoint, entropy, links: vec![], totals: SourceTotals::default() }
    }

    /// Sends `rate` units per second for `duration`, or fewer if the thread cannot keep up.
    pub fn send_flood(mut self, rate: f64, duration: Duration) -> SourceTotals {
        let start = get_now().instant;
        if let Traffic::ViewerHandshake { link_count, .. } = self.traffic {
            (0..link_count).for_each(|_| self.start_link(get_now()));
        }
        let mut junk = JunkSender::new(self.event_loop.socket().local_address(), &mut self.entropy);
        let mut now = get_now();
        while now.instant < start + duration + REPLY_TIMEOUT {
            let due_count = ((now.instant - start).as_secs_f64() * rate) as u64;
            let is_sending = now.instant < start + duration && self.is_ready();
            let backlog_count = if is_sending { due_count.saturating_sub(self.totals.sent_count) } else { 0 };
            // Three hellos in one turn exceed the block that a relay accepts from a viewer, which would stall their link.
            let max_burst_count = if self.links.is_empty() { MAX_BURST_COUNT } else { self.links.len() as u64 };
            for _ in 0..backlog_count.min(max_burst_count) {
                match self.traffic {
                    Traffic::Junk => junk.queue_datagram(self.target.address, &mut self.entropy),
                    Traffic::LinkHandshake => self.start_link(now),
                    Traffic::ViewerHandshake { .. } => self.send_viewer_handshake(now),
                }
                self.totals.sent_count += 1;
            }
            junk.socket.send(&mut junk.outbox);
            let timeout = Duration::from_millis((backlog_count <= max_burst_count).into());
            now = self.event_loop.run_once(&mut self.endpoint, Some(now.instant + timeout));
            self.process_events();
        }
        self.totals
    }

    fn is_ready(&self) -> bool {
        !matches!(self.traffic, Traffic::ViewerHandshake { .. }) || !self.links.is_empty()
    }

    fn start_link(&mut self, now: Now) {
        self.endpoint.connect(now.instant, self.target, 0);
    }

    fn send_viewer_handshake(&mut self, now: Now) {
        let index = self.totals.sent_count as usize;
        let (access, (link, header)) =
            (&self.tickets[index % self.tickets.len()], &self.links[index % self.links.len()]);
        let mut receiver = BroadcastReceiver::new(
            now,
            access.ticket.clone(),
            access.identity.clone(),
            Trust::new(access.organization),
            None,
            self.entropy.fork(),
        );
        receiver.handle_announcement(now, header).unwrap();
        let payload = receiver.poll_signal().expect("a header starts a handshake");
        let (prefix, suffix) = split_hello(&payload).expect("the first signal is a hello");
        self.endpoint.send(*link, &Message::Join(JoinMessage::from_viewer(prefix, suffix)));
    }

    fn process_events(&mut self) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::Connected { .. } if self.tickets.is_empty() => self.totals.answered_count += 1,
                Event::Connected { link } => {
                    let access = &self.tickets[link.0 as usize % self.tickets.len()];
                    let (stream, trust) = (access.ticket.get_unverified().channel, Trust::new(access.organization));
                    self.endpoint.send_hello(
                        link,
                        stream,
                        &trust,
                        Admission::Ticket(access.ticket.clone()),
                        &access.identity,
                    );
                }
                Event::Message { link, payload, .. } => match self.endpoint.decode_message(&payload) {
                    Some(Message::Announce(header)) => self.links.push((link, *header)),
                    Some(Message::Reply { .. }) => self.totals.answered_count += 1,
                    _ => {}
                },
                _ => {}
            }
        }
    }
}

/// Sends slices of a block of random bytes.
struct JunkSender {
    socket: Socket,
    outbox: Outbox,
    random_bytes: [u8; 8192],
}

impl JunkSender {
    fn new(source: SocketAddr, entropy: &mut Entropy) -> Self {
        let socket = Socket::bind((source.ip(), 0).into()).unwrap();
        Self { socket, outbox: Outbox::default(), random_bytes: entropy.generate_array() }
    }

    fn queue_datagram(&mut self, destination: SocketAddr, entropy: &mut Entropy) {
        let random = entropy.generate_u64() as usize;
        let (length, offset) = (1 + random % MAX_DATAGRAM_LENGTH, (random >> 16) % 4096);
        let datagram = self.outbox.append(destination, length);
        datagram.copy_from_slice(&self.random_bytes[offset..][..length]);
        datagram[0] %= 6;
    }
}
