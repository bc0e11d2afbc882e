//! Combines the clock requests of a worker's links, so that the publisher's load does not depend on the audience.
//!
//! During a stall of a stream with distributors, each batch is **cumulative**: it has the newest unanswered nonce of every
//! link. So the ingest relay's batch covers the whole audience, and a new publisher answers that in one round trip.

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
    is_cumulative: bool,
}

impl SentBatch {
    fn get_repeat_time(&self) -> Option<Instant> {
        let remaining_count = self.remaining_repeat_count;
        (remaining_count > 0).then(|| self.sent_at + REPEAT_INTERVAL * (MAX_REPEAT_COUNT + 1 - remaining_count))
    }
}

/// The newest unanswered nonce of a link, which every cumulative batch has.
struct PendingNonce {
    nonce: ClockNonce,
    expiry: Instant,
    /// Whether the link has got the proof for an older nonce.
    has_older_proof: bool,
}

#[derive(Default)]
pub struct ClockBatches {
    queued_nonces: BTreeMap<LinkId, VecDeque<ClockNonce>>,
    /// Oldest first.
    sent_batches: VecDeque<SentBatch>,
    next_send_time: Instant,
    pending_nonces: BTreeMap<LinkId, PendingNonce>,
    /// Whether one more cumulative batch is due once the stream is not stalled.
    needs_cumulative_repeat: bool,
}

impl ClockBatches {
    /// Makes the queue hold the newest unanswered nonce of each link.
    fn accumulate_nonces(&mut self, now: Instant) {
        self.pending_nonces.retain(|_, pending| now < pending.expiry);
        for (link, mut nonces) in std::mem::take(&mut self.queued_nonces) {
            let expiry = now + BATCH_LIFETIME;
            let pending = nonces.pop_back().map(|nonce| (link, PendingNonce { nonce, expiry, has_older_proof: false }));
            self.pending_nonces.extend(pending);
        }
        self.queued_nonces.extend(self.pending_nonces.iter().map(|(link, pending)| (*link, [pending.nonce].into())));
    }

    /// Returns whether `link` gets the proof for its `nonce` in a cumulative batch. A publisher that resumes answers all
    /// batches of the stall, of which a link needs only the first and the one with its newest nonce.
    fn accept_cumulative_proof(&mut self, link: LinkId, nonce: ClockNonce) -> bool {
        match self.pending_nonces.get_mut(&link) {
            Some(pending) if pending.nonce != nonce => !std::mem::replace(&mut pending.has_older_proof, true),
            _ => self.pending_nonces.remove(&link).is_some(),
        }
    }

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

    /// Makes a cumulative batch due if the neighbor at `link`, which has announced a new incarnation, is its publisher.
    /// Any other neighbor has passed the requests on.
    pub(super) fn restart_clock_requests(&mut self, now: Instant, link: LinkId) {
        let is_publisher = self.neighbors.get(&link).is_some_and(|neighbor| neighbor.role == PeerRole::Publisher);
        (self.clock_batches.needs_cumulative_repeat, self.clock_batches.next_send_time) = (is_publisher, now);
    }

    /// Answers every request of the batch whose root `proof` answers.
    pub(super) fn handle_clock_proof(&mut self, context: &mut Context<'_>, proof: &ClockProof) {
        let batches = &mut self.clock_batches.sent_batches;
        let batch = (batches.iter().position(|batch| batch.tree.root() == proof.nonce))
            .filter(|_| self.content.as_ref().is_some_and(|content| proof.verify(content.header.get_unverified())))
            .and_then(|index| batches.remove(index));
        let Some(SentBatch { tree, links, is_cumulative, .. }) = batch else {
            return context.count_drop("unexpected_clock_proof");
        };
        for (leaf_index, link) in links.into_iter().enumerate() {
            match link {
                None => self.handle_clock_proof(context, &tree.derive_proof(leaf_index, proof)),
                Some(link)
                    if is_cumulative
                        && !self.clock_batches.accept_cumulative_proof(link, tree.get_leaf(leaf_index)) => {}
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
        let is_repeat = self.clock_batches.needs_cumulative_repeat && !is_stalled;
        let send_time = if is_repeat { Some(now) } else { self.clock_batches.get_send_time() };
        if send_time.is_none_or(|time| now < time) {
            return send_time;
        }
        let has_distributors =
            self.content.as_ref().is_some_and(|content| content.header.get_unverified().get_distribution().is_some());
        self.clock_batches.needs_cumulative_repeat = has_distributors && is_stalled;
        let is_cumulative = self.clock_batches.needs_cumulative_repeat || is_repeat;
        if is_cumulative {
            self.clock_batches.accumulate_nonces(now);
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
            _ if is_stalled && has_distributors => RELAY_INTERVAL,
            (false, Some(PeerRole::Publisher)) => PUBLISHER_INTERVAL,
            (false, _) => RELAY_INTERVAL,
            (true, Some(PeerRole::Publisher)) => JOIN_PUBLISHER_INTERVAL,
            (true, _) => JOIN_RELAY_INTERVAL,
        };
        self.clock_batches.next_send_time = now + interval;
        let remaining_repeat_count =
            if has_viewer && has_distributors && !is_cumulative { MAX_REPEAT_COUNT } else { 0 };
        self.clock_batches.sent_batches.push_back(SentBatch {
            tree,
            links,
            sent_at: now,
            remaining_repeat_count,
            is_cumulative,
        });
        self.clock_batches.get_send_time()
    }
}
