//! Decides which of the clients' first packets start a handshake, and when.
//!
//! A handshake costs as much as sending a stream for a second, and anybody can ask for one. So each step is limited:
//! the packets whose keys are derived, the handshakes of unproven addresses, those of each proven one, and their sum.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_transport::RateLimit;
use quinn_proto::{Endpoint, Incoming, Transmit};

use super::handshake::Phase;
use crate::admission::{ClientAddress, SessionTable};
use crate::pacer::{HandshakePacer, HandshakeQueues};

/// The most handshakes in progress whose source address is unproven. Further clients must first answer a QUIC retry.
const MAX_UNVALIDATED_COUNT: usize = 256;
/// So must those that would wait for longer than this, or forged requests would delay the clients that have answered one.
const MAX_UNVALIDATED_DELAY: Duration = Duration::from_millis(100);
/// The most clients in each queue.
const MAX_QUEUED_COUNT: usize = 1024;
/// Chromium gives up after 4 s without a reply, so a later one would be wasted.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);
/// Packets with a long header per second. A handshake has about five, and one from a new client costs up to 15 µs.
const LONG_PACKET_RATE: f64 = 6000.0;
/// Once half the burst of that rate is used, this rate applies to each address.
const ADDRESS_LONG_PACKET_RATE: f64 = 100.0;
/// Addresses share this many rate limits by their hash, because forged ones would fill any table.
const ADDRESS_BUCKET_COUNT: usize = 4096;

struct Request {
    deadline: Instant,
    incoming: Incoming,
    phase: Phase,
}

pub struct Acceptor {
    pub pacer: HandshakePacer,
    requests: HandshakeQueues<Request>,
    /// Each client in [`Phase::Unvalidated`] holds a clone.
    unvalidated_slot: Arc<()>,
    packet_limit: RateLimit,
    address_limits: Vec<RateLimit>,
    address_hasher: RandomState,
    table: Arc<SessionTable>,
}

impl Acceptor {
    pub fn new(table: Arc<SessionTable>) -> Self {
        Self {
            pacer: HandshakePacer::default(),
            requests: Default::default(),
            unvalidated_slot: Arc::default(),
            packet_limit: RateLimit::default(),
            address_limits: vec![RateLimit::default(); ADDRESS_BUCKET_COUNT],
            address_hasher: RandomState::new(),
            table,
        }
    }

    /// Returns whether a packet with a long header from `source` is processed, and counts it otherwise.
    pub fn admit_long_packet(&mut self, now: Instant, source: SocketAddr) -> bool {
        let is_within_share = self.packet_limit.get_usage(now) < 0.5 || {
            let index = self.address_hasher.hash_one(ClientAddress::from(source.ip())) as usize % ADDRESS_BUCKET_COUNT;
            self.address_limits[index].consume_token(now, ADDRESS_LONG_PACKET_RATE)
        };
        let is_admitted = is_within_share && self.packet_limit.consume_token(now, LONG_PACKET_RATE);
        if !is_admitted {
            self.table.count_event("quic_handshake_rate_exceeded");
        }
        is_admitted
    }

    /// Queues `incoming`, or returns the response that declines it, whose bytes are in `buffer`.
    pub fn handle_incoming(
        &mut self,
        now: Instant,
        incoming: Incoming,
        endpoint: &mut Endpoint,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let phase = if incoming.remote_address_validated() {
            Phase::admit_client(now, incoming.remote_address(), &self.table)
        } else if Arc::strong_count(&self.unvalidated_slot) <= MAX_UNVALIDATED_COUNT
            && self.pacer.interval() * self.requests.queues[0].len() as u32 <= MAX_UNVALIDATED_DELAY
        {
            Some(Phase::Unvalidated { _slot: self.unvalidated_slot.clone() })
        } else {
            self.table.count_event("quic_retry_sent");
            return endpoint.retry(incoming, buffer).map_err(|error| endpoint.ignore(error.into_incoming())).ok();
        };
        let Some(phase) = phase else { return Some(endpoint.refuse(incoming, buffer)) };
        let is_crowded = matches!(&phase, Phase::Admitted(permit) if permit.is_address_crowded());
        let queue = &mut self.requests.queues[usize::from(is_crowded)];
        if queue.len() < MAX_QUEUED_COUNT {
            queue.push_back(Request { deadline: now + MAX_QUEUE_DELAY, incoming, phase });
        } else {
            self.table.count_event("handshake_queue_full");
            endpoint.ignore(incoming);
        }
        None
    }

    /// Returns the next client whose handshake may start.
    pub fn take_request(&mut self, now: Instant, endpoint: &mut Endpoint) -> Option<(Incoming, Phase)> {
        for queue in &mut self.requests.queues {
            while let Some(request) = queue.pop_front_if(|request| request.deadline <= now) {
                self.table.count_event("handshake_queue_timeout");
                endpoint.ignore(request.incoming);
            }
        }
        if now < self.pacer.next_time() {
            return None;
        }
        let request = self.requests.pop_client()?;
        self.pacer.record_handshake(now);
        Some((request.incoming, request.phase))
    }

    /// Discards the waiting clients.
    pub fn clear_queues(&mut self, endpoint: &mut Endpoint) {
        self.requests
            .queues
            .iter_mut()
            .flat_map(|queue| queue.drain(..))
            .for_each(|request| endpoint.ignore(request.incoming));
    }

    /// Returns when [`take_request`](Self::take_request) has a client.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.requests.is_empty()).then_some(self.pacer.next_time())
    }
}
