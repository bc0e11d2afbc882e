//! The hellos of one broadcast that wait for credit, or for a link towards the publisher.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_session::join::{
    Join, JoinMessage, JoinReceiver, JoinSender, MAX_ADMISSION_BACKLOG, MIN_JOIN_CREDIT, MIN_QUEUE_SCALE,
    has_room_for_admissions, send_admission_message,
};
use blindrelay_transport::{Endpoint, LinkId};
use rustc_hash::FxHashMap;

/// A viewer has rejected its replies if this many of its hellos were answered and it has stated no key cursor since.
const REJECTED_REPLY_COUNT: u8 = 3;
/// After a hello that has waited longer, its link gets the least window. Hellos then stay at their viewer's relay, where
/// a repeat replaces them, instead of outliving the viewer's handshake in a queue further up.
const MAX_SHORT_WAIT: Duration = Duration::from_secs(1);

struct QueuedJoin {
    join: Join,
    arrived_at: Instant,
}

/// Both directions of the link to a publisher or another relay.
#[derive(Default)]
struct Neighbor {
    sender: JoinSender,
    receiver: JoinReceiver,
    queue: VecDeque<QueuedJoin>,
    /// How long the last hello that left `queue` had waited, here and at earlier relays.
    last_wait: Duration,
}

impl Neighbor {
    fn grant_credit(&mut self, now: Instant, endpoint: &mut Endpoint, link: LinkId) {
        let queue_scale = if self.last_wait > MAX_SHORT_WAIT { MIN_QUEUE_SCALE } else { 1.0 };
        self.receiver.grant_credit(now, endpoint, link, self.queue.len(), queue_scale);
    }
}

/// A queue of hellos.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// Viewers without a key cursor. After a publisher's restart they do not wait behind the whole audience.
    Joiners,
    /// Viewers that were admitted before.
    Members,
    Neighbor(LinkId),
}

/// Serves the sources in turn, so that none of them can starve the others.
#[derive(Default)]
pub struct JoinQueue {
    /// At most one hello for each viewer's link. A ticket has few links, which bounds its share.
    /// `None` stands for a discarded hello.
    viewer_joins: FxHashMap<LinkId, Option<QueuedJoin>>,
    /// Together the keys of `viewer_joins`, oldest first, and links that have closed since.
    joiner_order: VecDeque<LinkId>,
    member_order: VecDeque<LinkId>,
    neighbors: BTreeMap<LinkId, Neighbor>,
    /// The audience's hellos that were forwarded to `last_hop` and have no reply yet.
    unanswered: BTreeMap<LinkId, Join>,
    /// For each viewer's link, the replies of `last_hop` to its hellos since it last stated a key cursor.
    reply_counts: BTreeMap<LinkId, u8>,
    /// The entries of `reply_counts` that have reached `REJECTED_REPLY_COUNT`.
    rejecting_count: usize,
    last_hop: Option<LinkId>,
    /// The sources that may have a hello, in the order of their turns.
    turns: VecDeque<Source>,
}

impl JoinQueue {
    /// Starts the publisher's `link` with the least credit, because only the publisher knows how narrow it is.
    pub fn add_publisher(&mut self, link: LinkId) {
        self.neighbors.entry(link).or_default().sender = JoinSender::with_limit(MIN_JOIN_CREDIT);
    }

    /// Queues a viewer's hello. It replaces an earlier one of `link`, and keeps that one's position.
    /// `is_member` states that the viewer has a key cursor.
    pub fn push_from_viewer(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        link: LinkId,
        is_member: bool,
        message: JoinMessage,
    ) {
        let Some(join) = message.into_viewer_join(link) else {
            return endpoint.counters_mut().increment("invalid_join");
        };
        if let Some(queued) = self.viewer_joins.get_mut(&link) {
            *queued = Some(QueuedJoin { join, arrived_at: queued.as_ref().map_or(now, |queued| queued.arrived_at) });
            return endpoint.counters_mut().increment("join_replaced");
        }
        self.viewer_joins.insert(link, Some(QueuedJoin { join, arrived_at: now }));
        let (order, source) = match is_member {
            true => (&mut self.member_order, Source::Members),
            false => (&mut self.joiner_order, Source::Joiners),
        };
        order.push_back(link);
        self.add_turn(source);
    }

    /// Queues a hello from another relay, whose credit bounds the queue.
    pub fn push_from_relay(&mut self, now: Instant, endpoint: &mut Endpoint, link: LinkId, message: JoinMessage) {
        let neighbor = self.neighbors.entry(link).or_default();
        let Some(join) = neighbor.receiver.decode(link, message) else {
            neighbor.grant_credit(now, endpoint, link);
            return endpoint.counters_mut().increment("invalid_join");
        };
        neighbor.queue.push_back(QueuedJoin { join, arrived_at: now });
        self.add_turn(Source::Neighbor(link));
    }

    fn add_turn(&mut self, source: Source) {
        if !self.turns.contains(&source) {
            self.turns.push_back(source);
        }
    }

    pub fn handle_credit(&mut self, link: LinkId, limit: u64) {
        self.neighbors.entry(link).or_default().sender.handle_credit(limit);
    }

    pub fn handle_blocked_report(&mut self, now: Instant, endpoint: &mut Endpoint, link: LinkId, sent_count: u64) {
        let neighbor = self.neighbors.entry(link).or_default();
        neighbor.receiver.handle_blocked_report(endpoint, link, sent_count);
        neighbor.grant_credit(now, endpoint, link);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.neighbors.remove(&link);
        self.forget_replies(link);
        self.unanswered.remove(&link);
        let order_length = self.joiner_order.len() + self.member_order.len();
        if self.viewer_joins.remove(&link).is_some() && order_length > 2 * self.viewer_joins.len() {
            for order in [&mut self.joiner_order, &mut self.member_order] {
                order.retain(|link| self.viewer_joins.contains_key(link));
            }
        }
    }

    /// Records that the viewer at `link` has stated a key cursor. If that follows a reply, its repeated hello is obsolete,
    /// and would cost the publisher another reply, an eviction and a rotation.
    pub fn handle_key_cursor(&mut self, endpoint: &mut Endpoint, link: LinkId) {
        if self.reply_counts.contains_key(&link) && self.viewer_joins.get_mut(&link).and_then(Option::take).is_some() {
            endpoint.counters_mut().increment("join_obsolete");
        }
        self.forget_replies(link);
    }

    /// Records that a reply has been passed to the viewer at `link`.
    pub fn handle_reply(&mut self, link: LinkId) {
        if self.unanswered.remove(&link).is_none() {
            return;
        }
        let count = self.reply_counts.entry(link).or_default();
        *count = count.saturating_add(1);
        self.rejecting_count += usize::from(*count == REJECTED_REPLY_COUNT);
    }

    /// Records that the viewer at `link` has accepted a reply, or has left.
    fn forget_replies(&mut self, link: LinkId) {
        let count = self.reply_counts.remove(&link);
        self.rejecting_count -= usize::from(count >= Some(REJECTED_REPLY_COUNT));
    }

    /// Returns whether a third of the relay's `viewer_count` viewers have rejected the replies of `hop`. Only they can
    /// authenticate a reply, and fewer could lie.
    pub fn are_replies_rejected(&self, hop: LinkId, viewer_count: usize) -> bool {
        self.last_hop == Some(hop) && self.rejecting_count * 3 >= viewer_count.max(1)
    }

    /// Returns whether any hello waits to be forwarded or answered.
    pub fn has_joins(&self) -> bool {
        !self.turns.is_empty() || !self.unanswered.is_empty()
    }

    /// Iterates over the viewers whose hello is queued here, or was forwarded and has no reply.
    pub fn iterate_waiting_viewers(&self) -> impl Iterator<Item = LinkId> {
        let forwarded = self.unanswered.keys().filter(|link| !self.viewer_joins.contains_key(link));
        self.viewer_joins.keys().chain(forwarded).copied()
    }

    /// Queues the unanswered hellos again, because the hop that has them may have failed.
    fn repeat_unanswered(&mut self, now: Instant) {
        for (link, join) in std::mem::take(&mut self.unanswered) {
            if let Entry::Vacant(entry) = self.viewer_joins.entry(link) {
                entry.insert(Some(QueuedJoin { join, arrived_at: now }));
                self.member_order.push_front(link);
                self.add_turn(Source::Members);
            }
        }
    }

    /// Discards all hellos, because the incarnation that they address has been replaced.
    pub fn clear(&mut self, now: Instant, endpoint: &mut Endpoint) {
        self.unanswered.clear();
        while self.pop_join(now, endpoint).is_some() {
            endpoint.counters_mut().increment("join_obsolete");
        }
    }

    /// Returns when to call `forward` again. No event tells that a link's queue has drained.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        (!self.turns.is_empty()).then(|| now + MAX_ADMISSION_BACKLOG / 4)
    }

    /// Sends hellos to `next_hop` as far as its credit and its link allow. Returns whether it now owes a reply or credit.
    pub fn forward(&mut self, now: Instant, endpoint: &mut Endpoint, next_hop: LinkId) -> bool {
        if self.last_hop != Some(next_hop) {
            self.last_hop = Some(next_hop);
            self.reply_counts.clear();
            self.rejecting_count = 0;
            self.repeat_unanswered(now);
        }
        let mut has_sent = false;
        self.neighbors.entry(next_hop).or_default().sender.expire_prefixes(now);
        while !self.turns.is_empty()
            && self.neighbors.entry(next_hop).or_default().sender.has_credit()
            && has_room_for_admissions(endpoint, next_hop)
            && let Some(QueuedJoin { mut join, arrived_at }) = self.pop_join(now, endpoint)
        {
            if join.route.0.last() == Some(&next_hop.0) {
                endpoint.counters_mut().increment("signal_without_route");
                continue;
            }
            join.wait += now - arrived_at;
            if let [link] = join.route.0[..] {
                self.unanswered.insert(LinkId(link), join.clone());
            }
            send_admission_message(
                endpoint,
                next_hop,
                &self.neighbors.entry(next_hop).or_default().sender.encode(join),
            );
            has_sent = true;
        }
        let sender = &mut self.neighbors.entry(next_hop).or_default().sender;
        let is_blocked = !self.turns.is_empty() && !sender.has_credit();
        if is_blocked && let Some(report) = sender.poll_blocked_report(now) {
            send_admission_message(endpoint, next_hop, &report);
            has_sent = true;
        }
        has_sent
    }

    fn pop_join(&mut self, now: Instant, endpoint: &mut Endpoint) -> Option<QueuedJoin> {
        loop {
            let source = self.turns.pop_front()?;
            let join = match source {
                Source::Joiners => pop_viewer_join(&mut self.joiner_order, &mut self.viewer_joins),
                Source::Members => pop_viewer_join(&mut self.member_order, &mut self.viewer_joins),
                Source::Neighbor(link) => self.pop_relay_join(now, endpoint, link),
            };
            if join.is_some() {
                self.turns.push_back(source);
                return join;
            }
        }
    }

    fn pop_relay_join(&mut self, now: Instant, endpoint: &mut Endpoint, link: LinkId) -> Option<QueuedJoin> {
        let neighbor = self.neighbors.get_mut(&link)?;
        let join = neighbor.queue.pop_front()?;
        neighbor.last_wait = join.join.wait + (now - join.arrived_at);
        neighbor.receiver.record_departure(now);
        neighbor.grant_credit(now, endpoint, link);
        Some(join)
    }
}

fn pop_viewer_join(
    order: &mut VecDeque<LinkId>,
    joins: &mut FxHashMap<LinkId, Option<QueuedJoin>>,
) -> Option<QueuedJoin> {
    std::iter::from_fn(|| order.pop_front()).find_map(|link| joins.remove(&link).flatten())
}
