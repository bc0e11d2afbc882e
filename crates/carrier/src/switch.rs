//! Connects the sessions of a node's workers to the links of those workers.
//!
//! The kernel gives a session to some worker before the client has sent a datagram, while a link belongs to the worker
//! that its steering byte selects. A viewer can use any worker, so its link starts at that of its session, and its media
//! stays on one thread. Other datagrams, such as those of a call, pass through the mailbox of their worker.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::{Outbox, Transmit, prefetch_value};
use blindrelay_transport::is_viewer_initiation;

use crate::admission::{Carrier, SessionTable};
use crate::peer_address::{PeerAddress, TunnelAddress};
use crate::session::{Event, SessionId};

/// The most bytes of datagrams that wait for a worker.
const MAX_MAILBOX_LENGTH: usize = 8 << 20;

/// Ends the wait of a worker.
pub type WorkerWaker = Box<dyn Fn() + Send + Sync>;

/// Datagrams with the address of their session.
#[derive(Default)]
struct Queues {
    /// From clients, for the worker's node.
    inbound: Outbox,
    /// From other workers' nodes, for the worker's sessions.
    outbound: Outbox,
    length: usize,
}

struct Mailbox {
    queues: Mutex<Queues>,
    has_datagrams: AtomicBool,
    wake_worker: WorkerWaker,
}

/// One worker's end of the switch. It reads no clock and does no I/O.
pub struct TunnelSwitch {
    /// Whether this worker has room for a viewer. Otherwise a viewer's link starts at the worker that it asks for.
    pub accepts_viewers: bool,
    worker_index: u8,
    /// The open sessions, by [`Carrier`] and then by ID.
    addresses: [Vec<Option<TunnelAddress>>; 2],
    next_serial_number: u16,
    mailboxes: Arc<[Mailbox]>,
    table: Arc<SessionTable>,
}

impl TunnelSwitch {
    /// Returns the end of each worker of `wakers`. Drops are counted in `table`.
    pub fn create_group(wakers: impl IntoIterator<Item = WorkerWaker>, table: &Arc<SessionTable>) -> Vec<Self> {
        let create_mailbox =
            |wake_worker| Mailbox { queues: Mutex::default(), has_datagrams: false.into(), wake_worker };
        let mailboxes: Arc<[_]> = wakers.into_iter().map(create_mailbox).collect();
        let create_switch = |worker_index| Self {
            accepts_viewers: false,
            worker_index,
            addresses: Default::default(),
            next_serial_number: 0,
            mailboxes: mailboxes.clone(),
            table: table.clone(),
        };
        (0..=u8::MAX).take(mailboxes.len()).map(create_switch).collect()
    }

    /// Records an `event` of one of this worker's sessions. A datagram for this worker's node goes to `handle_datagram`.
    pub fn handle_event(
        &mut self,
        (carrier, session): (Carrier, SessionId),
        event: Event<'_>,
        handle_datagram: impl FnOnce(SocketAddr, &mut [u8]),
    ) {
        let addresses = &mut self.addresses[carrier as usize];
        match event {
            Event::Opened(address) => {
                let client = (address.ip().to_canonical(), address.port());
                let (worker_index, serial_number) = (self.worker_index, self.next_serial_number);
                self.next_serial_number = serial_number.wrapping_add(1);
                addresses.resize(addresses.len().max(session.0 + 1), None);
                addresses[session.0] = Some(TunnelAddress { client, carrier, worker_index, session, serial_number });
            }
            Event::Datagram(datagram) => {
                let source = addresses[session.0].expect("the session is open").into();
                let index = usize::from(datagram.get(1).copied().unwrap_or(0)) % self.mailboxes.len();
                if index == usize::from(self.worker_index) || (self.accepts_viewers && is_viewer_initiation(datagram)) {
                    deliver_copy(source, datagram, handle_datagram);
                } else {
                    self.post_datagrams(index, datagram.len(), |queues| queues.inbound.push(source, datagram));
                }
            }
            Event::Closed => addresses[session.0] = None,
        }
    }

    /// Iterates over this worker's sessions of `carrier` that have datagrams in `outbox`, and starts to load what
    /// [`route_outbox`](Self::route_outbox) needs for them into the CPU cache.
    pub fn prefetch_routes(&self, outbox: &Outbox, carrier: Carrier) -> impl Iterator<Item = SessionId> {
        outbox.iter().filter_map(move |transmit| match transmit.destination.into() {
            PeerAddress::Tunnel(address) if (address.worker_index, address.carrier) == (self.worker_index, carrier) => {
                prefetch_value(self.addresses[carrier as usize].get(address.session.0)?);
                Some(address.session)
            }
            _ => None,
        })
    }

    /// Takes the datagrams for sessions out of the node's `outbox`. Those for this worker's go to `queue_datagrams`.
    pub fn route_outbox(&self, outbox: &mut Outbox, mut queue_datagrams: impl FnMut(Carrier, SessionId, Transmit<'_>)) {
        outbox.retain(|transmit| {
            let PeerAddress::Tunnel(address) = transmit.destination.into() else { return true };
            if address.worker_index != self.worker_index {
                self.post_datagrams(address.worker_index.into(), transmit.contents.len(), |queues| {
                    transmit.datagrams().for_each(|datagram| queues.outbound.push(transmit.destination, datagram));
                });
            } else if self.addresses[address.carrier as usize].get(address.session.0) == Some(&Some(address)) {
                queue_datagrams(address.carrier, address.session, transmit);
            } else {
                self.table.count_event("datagram_for_closed_session");
            }
            false
        });
    }

    /// Returns whether [`read_mailbox`](Self::read_mailbox) has datagrams.
    pub fn has_mail(&self) -> bool {
        self.mailboxes[usize::from(self.worker_index)].has_datagrams.load(Ordering::Acquire)
    }

    /// Passes on the datagrams of other workers: those of their clients, and those for this worker's sessions.
    pub fn read_mailbox(
        &self,
        mut handle_datagram: impl FnMut(SocketAddr, &mut [u8]),
        queue_datagrams: impl FnMut(Carrier, SessionId, Transmit<'_>),
    ) {
        let mailbox = &self.mailboxes[usize::from(self.worker_index)];
        if !mailbox.has_datagrams.swap(false, Ordering::AcqRel) {
            return;
        }
        let mut queues = std::mem::take(&mut *mailbox.queues.lock().unwrap_or_else(PoisonError::into_inner));
        for transmit in queues.inbound.iter() {
            transmit
                .datagrams()
                .for_each(|datagram| deliver_copy(transmit.destination, datagram, &mut handle_datagram));
        }
        self.route_outbox(&mut queues.outbound, queue_datagrams);
    }

    /// Lets `append_datagrams` add `length` bytes to the mailbox of the worker `index`, unless that is full.
    fn post_datagrams(&self, index: usize, length: usize, append_datagrams: impl FnOnce(&mut Queues)) {
        let mailbox = &self.mailboxes[index];
        let mut queues = mailbox.queues.lock().unwrap_or_else(PoisonError::into_inner);
        if queues.length + length > MAX_MAILBOX_LENGTH {
            return self.table.count_event("worker_mailbox_full");
        }
        queues.length += length;
        append_datagrams(&mut queues);
        drop(queues);
        if !mailbox.has_datagrams.swap(true, Ordering::AcqRel) {
            (mailbox.wake_worker)();
        }
    }
}

/// A node decrypts a datagram in place, so it gets a copy.
fn deliver_copy(source: SocketAddr, datagram: &[u8], handle_datagram: impl FnOnce(SocketAddr, &mut [u8])) {
    let buffer = &mut [0; MAX_DATAGRAM_LENGTH][..datagram.len()];
    buffer.copy_from_slice(datagram);
    handle_datagram(source, buffer);
}

#[test]
fn datagrams_cross_to_the_worker_of_their_link_and_back_until_the_session_closes() {
    let table = Arc::new(SessionTable::new(crate::Limits::DEFAULT));
    let mut switches = TunnelSwitch::create_group([(); 2].map(|()| Box::new(|| {}) as WorkerWaker), &table);
    let (session, client) = ((Carrier::WebSocket, SessionId(3)), ([192, 0, 2, 1], 7).into());
    for event in [Event::Opened(client), Event::Datagram(&[9, 1, 9])] {
        switches[0].handle_event(session, event, |_, _| panic!("the datagram is for worker 1"));
    }
    let mut received = Vec::new();
    switches[1].read_mailbox(|source, datagram| received.push((source, datagram.to_vec())), |_, _, _| {});
    assert!(matches!(&received[..], [(_, datagram)] if *datagram == [9, 1, 9]));
    for expected in [vec![(session, b"reply".to_vec())], Vec::new()] {
        let (mut outbox, mut replies) = (Outbox::default(), Vec::new());
        outbox.push(received[0].0, b"reply");
        outbox.push(client, b"over UDP");
        switches[1].route_outbox(&mut outbox, |_, _, _| panic!("the session is at worker 0"));
        assert!(outbox.iter().map(|transmit| transmit.contents).eq([b"over UDP"]));
        switches[0]
            .read_mailbox(|_, _| {}, |carrier, id, transmit| replies.push(((carrier, id), transmit.contents.to_vec())));
        assert_eq!(replies, expected);
        [Event::Closed, Event::Opened(client)]
            .into_iter()
            .for_each(|event| switches[0].handle_event(session, event, |_, _| {}));
    }
    assert_eq!(table.get_counters().get("datagram_for_closed_session"), 1);
}
