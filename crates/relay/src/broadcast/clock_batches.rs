//! Combines the clock requests of a worker's links, so that the publisher's load does not depend on the audience.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::clock_proof::{ClockNonce, ClockProof, NonceTree};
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
/// Those are divided by this during the first `RESTART_DURATION` of an incarnation, whose whole audience waits for a proof.
/// That takes 20 of the 100 requests that a publisher answers in a burst.
const RESTART_INTERVAL_DIVISOR: u32 = 8;
const RESTART_DURATION: Duration = Duration::from_millis(100);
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
    /// The end of `RESTART_DURATION`.
    restart_end: Instant,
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

    /// Queues each viewer's newest unanswered nonce for a new incarnation. Other relays do the same for their viewers.
    pub(super) fn requeue_clock_requests(&mut self, now: Instant) {
        let batches = &mut self.clock_batches;
        (batches.next_send_time, batches.restart_end) = (now, now + RESTART_DURATION);
        for SentBatch { tree, links, .. } in batches.sent_batches.drain(..).rev() {
            for (leaf_index, link) in links.into_iter().enumerate() {
                if let Some(link) = link.filter(|link| self.audience.contains(*link)) {
                    batches.queued_nonces.entry(link).or_insert_with(|| [tree.get_leaf(leaf_index)].into());
                }
            }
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
        let send_time = self.clock_batches.get_send_time();
        if send_time.is_none_or(|time| now < time) {
            return send_time;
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
        let distribution = self.content.as_ref().and_then(|content| content.header.get_unverified().get_distribution());
        let interval = match (distribution, role) {
            (None, Some(PeerRole::Publisher)) => PUBLISHER_INTERVAL,
            (None, _) => RELAY_INTERVAL,
            (Some(_), Some(PeerRole::Publisher)) => JOIN_PUBLISHER_INTERVAL,
            (Some(_), _) => JOIN_RELAY_INTERVAL,
        };
        let divisor = if now < self.clock_batches.restart_end { RESTART_INTERVAL_DIVISOR } else { 1 };
        self.clock_batches.next_send_time = now + interval / divisor;
        let remaining_repeat_count = if has_viewer && distribution.is_some() { MAX_REPEAT_COUNT } else { 0 };
        self.clock_batches.sent_batches.push_back(SentBatch { tree, links, sent_at: now, remaining_repeat_count });
        self.clock_batches.get_send_time()
    }
}
