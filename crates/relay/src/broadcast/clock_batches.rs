//! Combines the clock requests of a worker's links, so that the publisher's load does not depend on the audience.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::clock_proof::{ClockNonce, ClockProof, NonceTree};
use blindrelay_proto::timeouts::RELAY_STALL_TIMEOUT;
use blindrelay_session::message::Message;
use blindrelay_transport::{Flow, LinkId};

use super::Broadcast;
use crate::Context;
use crate::admission::PeerRole;
use crate::signal::send_signal;

/// The least interval between two requests to a relay.
const RELAY_INTERVAL: Duration = Duration::from_millis(100);
/// The least interval between two requests to a publisher.
const PUBLISHER_INTERVAL: Duration = Duration::from_millis(500);
/// The same two for a publisher with external distributors, whose viewers play only after a proof.
const JOIN_RELAY_INTERVAL: Duration = Duration::from_millis(20);
const JOIN_PUBLISHER_INTERVAL: Duration = Duration::from_millis(40);
/// The most nonces of another relay in one batch. A viewer has one. Newer nonces replace the oldest.
const MAX_RELAY_NONCE_COUNT: usize = 8;
/// A batch waits this long for its proof. With the intervals, that bounds the number of batches.
const BATCH_LIFETIME: Duration = Duration::from_secs(5);
/// While viewers wait for it, the root of an unanswered batch joins a later one at this interval. The tree changes when a
/// publisher restarts, which loses requests, and a viewer repeats its own only after 700 ms.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_REPEAT_COUNT: u32 = 2;

struct SentBatch {
    tree: NonceTree,
    /// The link of each leaf of `tree`, or `None` for the root of an earlier batch.
    links: Vec<Option<LinkId>>,
    sent_at: Instant,
    remaining_repeat_count: u32,
}

impl SentBatch {
    fn get_repeat_time(&self) -> Option<Instant> {
        let remaining_count = self.remaining_repeat_count;
        (remaining_count > 0).then(|| self.sent_at + REPEAT_INTERVAL * (MAX_REPEAT_COUNT + 1 - remaining_count))
    }
}

#[derive(Default)]
pub struct ClockBatches {
    queued_nonces: BTreeMap<LinkId, VecDeque<ClockNonce>>,
    /// Oldest first.
    sent_batches: VecDeque<SentBatch>,
    next_send_time: Instant,
    /// Whether the newest batch is from a stall of the current incarnation. It is repeated once, when the stall ends.
    is_cumulative: bool,
}

impl ClockBatches {
    /// Returns when the next batch is due.
    fn get_send_time(&self) -> Option<Instant> {
        let repeat_times = self.sent_batches.iter().filter_map(SentBatch::get_repeat_time);
        let time = if self.queued_nonces.is_empty() { repeat_times.min()? } else { Instant::ZERO };
        Some(time.max(self.next_send_time))
    }
}

impl Broadcast {
    /// Adds the `nonce` of the peer at `link` to the next batch.
    pub(super) fn handle_clock_request(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        role: PeerRole,
        nonce: ClockNonce,
    ) {
        let nonces = self.clock_batches.queued_nonces.entry(link).or_default();
        if nonces.len() == if role == PeerRole::Viewer { 1 } else { MAX_RELAY_NONCE_COUNT } {
            nonces.pop_front();
            context.count_drop("clock_request_replaced");
        }
        nonces.push_back(nonce);
    }

    /// Queues the nonces of the newest batch again, unless their links have closed or have sent newer ones.
    ///
    /// During a stall each batch so has the newest nonce of every link, and the ingest relay's covers the whole audience.
    /// A new publisher answers that within one round trip.
    fn requeue_clock_requests(&mut self) {
        let ClockBatches { queued_nonces, sent_batches, .. } = &mut self.clock_batches;
        let Some(SentBatch { tree, links, .. }) = sent_batches.back() else { return };
        for (leaf_index, link) in links.iter().enumerate().rev() {
            if let Some(link) = link.filter(|link| self.audience.contains(*link) || self.neighbors.contains_key(link)) {
                queued_nonces.entry(link).or_insert_with(|| [tree.get_leaf(leaf_index)].into());
            }
        }
    }

    /// Makes the requests from the outage due if the neighbor at `link`, which has announced a new incarnation, is its
    /// publisher. Any other neighbor has passed them on.
    pub(super) fn restart_clock_requests(&mut self, now: Instant, link: LinkId) {
        self.clock_batches.is_cumulative = false;
        if self.neighbors.get(&link).is_some_and(|neighbor| neighbor.role == PeerRole::Publisher) {
            self.requeue_clock_requests();
            self.clock_batches.next_send_time = now;
        }
    }

    /// Answers every request of the batch whose root `proof` answers.
    pub(super) fn handle_clock_proof(&mut self, context: &mut Context<'_>, proof: &ClockProof) {
        let batches = &mut self.clock_batches.sent_batches;
        let batch = (batches.iter().position(|batch| batch.tree.root() == proof.nonce))
            .filter(|_| self.content.as_ref().is_some_and(|content| proof.verify(content.header.get_unverified())))
            .and_then(|index| batches.remove(index));
        let Some(SentBatch { tree, links, .. }) = batch else { return context.count_drop("unexpected_clock_proof") };
        for (leaf_index, link) in links.into_iter().enumerate() {
            match link {
                None => self.handle_clock_proof(context, &tree.derive_proof(leaf_index, proof)),
                Some(link) if self.audience.contains(link) || self.neighbors.contains_key(&link) => {
                    let message = Message::ClockProof(Box::new(tree.derive_proof(leaf_index, proof)));
                    send_signal(context, Flow::Control, Some(link), &message);
                }
                Some(_) => {}
            }
        }
    }

    /// Sends the root of the queued nonces toward the publisher if that is due, and otherwise returns when it will be.
    pub(super) fn forward_clock_requests(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let now = context.now.instant;
        while self.clock_batches.sent_batches.pop_front_if(|batch| now >= batch.sent_at + BATCH_LIFETIME).is_some() {}
        let is_stalled = now >= self.last_progress + RELAY_STALL_TIMEOUT;
        if self.clock_batches.is_cumulative && !is_stalled {
            self.clock_batches.is_cumulative = false;
            self.requeue_clock_requests();
        }
        let send_time = self.clock_batches.get_send_time();
        if send_time.is_none_or(|time| now < time) {
            return send_time;
        }
        let has_distributors =
            self.content.as_ref().is_some_and(|content| content.header.get_unverified().get_distribution().is_some());
        let is_cumulative = has_distributors && is_stalled;
        self.clock_batches.is_cumulative = is_cumulative;
        if is_cumulative {
            self.requeue_clock_requests();
        }
        let next_hop = self.find_next_hop(now, context);
        let (mut links, mut nonces): (Vec<_>, Vec<_>) = (std::mem::take(&mut self.clock_batches.queued_nonces)
            .into_iter())
        .filter(|(link, _)| Some(*link) != next_hop)
        .flat_map(|(link, nonces)| nonces.into_iter().map(move |nonce| (Some(link), nonce)))
        .unzip();
        let has_viewer = links.iter().flatten().any(|link| self.audience.contains(*link));
        for batch in self.clock_batches.sent_batches.iter_mut() {
            if batch.get_repeat_time().is_some_and(|time| time <= now) {
                batch.remaining_repeat_count -= 1;
                links.push(None);
                nonces.push(batch.tree.root());
            }
        }
        let Some(tree) = NonceTree::new(nonces) else { return self.clock_batches.get_send_time() };
        send_signal(context, Flow::Control, next_hop, &Message::ClockRequest(tree.root()));
        let role = next_hop.and_then(|link| self.neighbors.get(&link)).map(|neighbor| neighbor.role);
        let interval = match (has_distributors, role) {
            _ if is_cumulative => RELAY_INTERVAL,
            (false, Some(PeerRole::Publisher)) => PUBLISHER_INTERVAL,
            (false, _) => RELAY_INTERVAL,
            (true, Some(PeerRole::Publisher)) => JOIN_PUBLISHER_INTERVAL,
            (true, _) => JOIN_RELAY_INTERVAL,
        };
        self.clock_batches.next_send_time = now + interval;
        let remaining_repeat_count =
            if has_viewer && has_distributors && !is_cumulative { MAX_REPEAT_COUNT } else { 0 };
        self.clock_batches.sent_batches.push_back(SentBatch { tree, links, sent_at: now, remaining_repeat_count });
        self.clock_batches.get_send_time()
    }
}
