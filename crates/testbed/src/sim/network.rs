//! The simulated wire. Apart from shared bottlenecks it neither loses nor reorders, because the actors impair their own links.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Outbox};
use rustc_hash::{FxHashMap, FxHasher};

use super::bottleneck::{SharedQueue, ZoneQueues};
use crate::actor::{Network, SocketId};
use crate::plan::Member;
use crate::record::Record;

/// The time that a datagram takes on a clean link.
const LATENCY: Duration = Duration::from_micros(100);
/// The first address of servers (10.0.0.0) and of clients (10.128.0.0). No datagram leaves the simulator.
const FIRST_ADDRESSES: [u32; 2] = [0x0a00_0000, 0x0a80_0000];
const PORT: u16 = 7000;

/// An index in the simulator's table of processes.
pub(super) type ProcessId = usize;

/// Returns the address of server number `index`.
pub(super) fn get_server_address(index: u32) -> SocketAddr {
    (Ipv4Addr::from(FIRST_ADDRESSES[0] + 1 + index), PORT).into()
}

/// Consecutive datagrams in flight between two sockets.
pub(super) struct Batch {
    pub arrival: Instant,
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub segment_length: usize,
    pub contents: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Wire {
    /// The batches that pass no queue, in the order of arrival.
    direct_batches: VecDeque<Batch>,
    /// The others, by their arrival and then in the order in which they were sent.
    queued_batches: BTreeMap<(Instant, u64), Batch>,
    queued_count: u64,
    pub shared_queue: Option<SharedQueue>,
    pub zone_queues: Option<ZoneQueues>,
    /// What processes have stored or handed over.
    pub record: Record,
    /// Covers the time, addresses and bytes of every datagram, but only the length of a QUIC packet.
    history: FxHasher,
    owners: FxHashMap<SocketAddr, (ProcessId, SocketId)>,
    members: FxHashMap<SocketAddr, Member>,
    addresses: FxHashMap<(ProcessId, SocketId), SocketAddr>,
    client_count: u32,
}

impl Wire {
    pub fn get_digest(&self) -> u64 {
        self.history.finish()
    }

    pub fn get_next_arrival(&self) -> Option<Instant> {
        let queued_batch = self.queued_batches.values().next();
        find_earliest([self.direct_batches.front(), queued_batch].map(|batch| Some(batch?.arrival)))
    }

    pub fn pop_batch(&mut self, now: Instant) -> Option<Batch> {
        self.direct_batches.pop_front_if(|batch| batch.arrival == now).or_else(|| {
            let entry = self.queued_batches.first_entry().filter(|entry| entry.get().arrival == now)?;
            Some(entry.remove())
        })
    }

    pub fn find_owner(&self, address: SocketAddr) -> Option<(ProcessId, SocketId)> {
        self.owners.get(&address).copied()
    }

    /// Binds a socket to `address`, or to a new client address.
    pub fn bind_socket(&mut self, owner: (ProcessId, SocketId), member: Member, address: Option<SocketAddr>) {
        self.close_socket(owner);
        self.client_count += 1;
        let address = address.unwrap_or((Ipv4Addr::from(FIRST_ADDRESSES[1] + self.client_count), PORT).into());
        tracing::debug!(%member, %address, "a socket was bound");
        self.addresses.insert(owner, address);
        self.owners.insert(address, owner);
        self.members.insert(address, member);
    }

    fn close_socket(&mut self, owner: (ProcessId, SocketId)) {
        self.addresses.remove(&owner).map(|address| self.owners.remove(&address));
    }
}

/// The wire as one process sees it at one instant.
pub(super) struct Port<'a> {
    pub wire: &'a mut Wire,
    pub process: ProcessId,
    pub now: Instant,
}

impl Network for Port<'_> {
    fn open(&mut self, socket: SocketId, member: Member) {
        // A server's socket is bound when its process starts.
        if !member.is_server() {
            self.wire.bind_socket((self.process, socket), member, None);
        }
    }

    fn close(&mut self, socket: SocketId) {
        self.wire.close_socket((self.process, socket));
    }

    fn send(&mut self, socket: SocketId, outbox: &mut Outbox) {
        for transmit in outbox.iter() {
            let (source, destination) = (self.wire.addresses[&(self.process, socket)], transmit.destination);
            // Only gateways have another port. The keys of their TLS do not follow from the seed.
            if source.port() == destination.port() {
                (self.now, source, destination, transmit.contents).hash(&mut self.wire.history);
            } else {
                (self.now, source, destination, transmit.contents.len()).hash(&mut self.wire.history);
            }
            let create_batch = |departure: Instant, contents: &[u8]| Batch {
                arrival: departure + LATENCY,
                source,
                destination,
                segment_length: transmit.segment_length,
                contents: contents.to_vec(),
            };
            let wire = &mut *self.wire;
            let mut queues = Vec::new();
            if wire.shared_queue.is_some() || wire.zone_queues.is_some() {
                let sender = wire.members[&source];
                let receiver = wire.members.get(&destination).copied();
                queues.extend(wire.shared_queue.as_mut().filter(|queue| queue.is_on_path(sender, receiver)));
                if let (Some(zone_queues), Some(receiver)) = (&mut wire.zone_queues, receiver) {
                    queues.extend(zone_queues.find_queues(sender, receiver));
                }
            }
            if queues.is_empty() {
                wire.direct_batches.push_back(create_batch(self.now, transmit.contents));
                continue;
            }
            for datagram in transmit.datagrams() {
                // A datagram enters all of its queues at once, and their delays add up.
                let add_delay = |departure: Instant, queue: &mut &mut SharedQueue| {
                    Some(departure + (queue.enqueue(self.now, datagram.len())? - self.now))
                };
                if let Some(departure) = queues.iter_mut().try_fold(self.now, add_delay) {
                    let batch = create_batch(departure, datagram);
                    wire.queued_count += 1;
                    wire.queued_batches.insert((batch.arrival, wire.queued_count), batch);
                }
            }
        }
        outbox.clear();
    }

    fn save_record(&mut self, record: Record) {
        self.wire.record.merge(record);
    }
}
