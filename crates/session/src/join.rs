//! Viewers' hellos on their way to a publisher, under credit from each next hop.
//!
//! The receiver of a link allows as many hellos in flight and in its queue as it has recently passed on: those of a period
//! of somewhat more than a round trip. That window grows exponentially up to the rate of the narrowest hop, and keeps
//! queues short afterwards. So the backlog of a crowd waits at the edge of the relay tree, where a repeated hello
//! replaces the earlier one. It also shares a publisher's downlink between relays, which do not know each other's rate.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Instant, Route};
use blindrelay_transport::{Endpoint, Flow, LinkId};
use bytes::Bytes;

pub use crate::message::JoinMessage;
use crate::message::{Message, MessageEndpoint, Prefix};

/// The credit that a link to a publisher starts with, and its least window on the narrowest uplink.
pub const MIN_JOIN_CREDIT: u64 = 4;
/// The credit that a link between relays starts with, and the least window of a link that is not narrow.
/// It takes a publisher's downlink of 2 Mbit/s for about 70 ms.
pub const INITIAL_JOIN_CREDIT: u64 = 64;
/// The most hellos of one link that are in flight or held by its receiver.
/// It sustains 40,000 admissions a second over a round trip of 100 ms.
pub const MAX_JOIN_WINDOW: u64 = 4096;
/// The window's period exceeds the link's round trip by another round trip, and at least by this.
const MIN_QUEUE_ALLOWANCE: Duration = Duration::from_millis(60);
/// Exceeds the length of a hello with any ticket.
pub const MAX_HELLO_LENGTH: usize = 1024;
/// How many of the prefixes that were last sent in full both ends of a link remember.
const PREFIX_TABLE_LENGTH: usize = 32;
const PREFIX_LIFETIME: Duration = Duration::from_millis(500);
/// A sender without credit asks for it at this interval, since a faulty peer may have lost joins or credit.
const BLOCKED_INTERVAL: Duration = Duration::from_millis(500);
/// Admission traffic is added to a link only while less than this much of it waits there.
pub const MAX_ADMISSION_BACKLOG: Duration = Duration::from_millis(50);
const MIN_BACKLOG_LENGTH: f64 = 8192.0;
/// Below this many bytes a second, `INITIAL_JOIN_CREDIT` hellos take a link for over 150 ms.
const NARROW_LINK_RATE: f64 = 100_000.0;
/// The least result of [`get_queue_scale`].
pub const MIN_QUEUE_SCALE: f64 = MIN_JOIN_CREDIT as f64 / INITIAL_JOIN_CREDIT as f64;

/// A viewer's end-to-end hello, which relays do not parse.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Join {
    /// The return path.
    pub route: Route,
    /// The time that the hello has spent in the queues of relays.
    pub wait: Duration,
    /// The start of the hello, which many hellos share.
    pub prefix: Bytes,
    /// The remainder of the hello.
    pub suffix: Bytes,
}

impl JoinMessage {
    /// Returns a viewer's message for its hello, which needs no credit and no table.
    pub fn from_viewer(prefix: Bytes, suffix: Bytes) -> Self {
        Self { route: Route::default(), wait_ms: 0, prefix: Prefix::Literal(prefix), suffix }
    }

    /// Returns the hello that the viewer at `link` sent, unless it is malformed.
    pub fn into_viewer_join(self, link: LinkId) -> Option<Join> {
        JoinReceiver::default().decode(link, Self { route: Route::default(), wait_ms: 0, ..self })
    }
}

/// Sends a join or a viewer's signal between servers, or a publisher's reply, behind the link's keys and media.
pub fn send_admission_message(endpoint: &mut Endpoint, link: LinkId, message: &Message) {
    endpoint.send_message(link, Flow::Background, message.encode());
}

/// Returns the factor for the least sizes of admission queues and windows on a link of `rate` bytes a second. It is
/// below 1 on a narrow link, where a reply from a full-sized queue would arrive after its viewer has changed relays.
pub fn get_queue_scale(rate: f64) -> f64 {
    (rate / NARROW_LINK_RATE).clamp(MIN_QUEUE_SCALE, 1.0)
}

/// Returns whether `link` will soon have sent the admission traffic that it has accepted.
pub fn has_room_for_admissions(endpoint: &Endpoint, link: LinkId) -> bool {
    endpoint.get_status(link).is_some_and(|status| {
        let max_length =
            (status.rate * MAX_ADMISSION_BACKLOG.as_secs_f64()).max(MIN_BACKLOG_LENGTH * get_queue_scale(status.rate));
        (endpoint.get_flow_queued_length(link, Flow::Background) as f64) < max_length
    })
}

fn insert_prefix(table: &mut VecDeque<Bytes>, prefix: &[u8]) {
    table.truncate(PREFIX_TABLE_LENGTH - 1);
    table.push_front(Bytes::copy_from_slice(prefix));
}

/// A relay's end of a link towards the publisher.
pub struct JoinSender {
    prefixes: VecDeque<Bytes>,
    prefix_expiry: Instant,
    sent_count: u64,
    limit: u64,
    /// While hellos wait for credit, when to ask for it.
    next_blocked_report: Option<Instant>,
}

impl Default for JoinSender {
    fn default() -> Self {
        Self {
            prefixes: VecDeque::new(),
            prefix_expiry: Instant::ZERO,
            sent_count: 0,
            limit: INITIAL_JOIN_CREDIT,
            next_blocked_report: None,
        }
    }
}

impl JoinSender {
    /// Returns a sender that may send `limit` hellos before it gets any credit.
    pub fn with_limit(limit: u64) -> Self {
        Self { limit, ..Self::default() }
    }

    /// Applies a [`Message::JoinCredit`].
    pub fn handle_credit(&mut self, limit: u64) {
        self.limit = self.limit.max(limit);
    }

    /// Returns whether the receiver has granted credit for another hello.
    pub fn has_credit(&self) -> bool {
        self.sent_count < self.limit
    }

    /// Records that a hello waits for credit. Returns a request for it, once in `BLOCKED_INTERVAL`.
    pub fn poll_blocked_report(&mut self, now: Instant) -> Option<Message> {
        if now < *self.next_blocked_report.get_or_insert(now + BLOCKED_INTERVAL) {
            return None;
        }
        self.next_blocked_report = Some(now + BLOCKED_INTERVAL);
        Some(Message::JoinBlocked { sent_count: self.sent_count })
    }

    /// Makes the next hellos carry their prefixes in full, if `PREFIX_LIFETIME` has passed since the last time. That
    /// repairs a receiver's table that an altered or withheld message has corrupted.
    pub fn expire_prefixes(&mut self, now: Instant) {
        if now >= self.prefix_expiry {
            self.prefixes.clear();
            self.prefix_expiry = now + PREFIX_LIFETIME;
        }
    }

    /// Uses one credit, and returns the message for `join`. The link must deliver all such messages in order.
    pub fn encode(&mut self, join: Join) -> Message {
        self.sent_count += 1;
        self.next_blocked_report = None;
        let prefix = match self.prefixes.iter().position(|prefix| *prefix == join.prefix) {
            Some(index) => Prefix::Index(index as u8),
            None => {
                insert_prefix(&mut self.prefixes, &join.prefix);
                Prefix::Literal(join.prefix)
            }
        };
        let wait_ms = join.wait.as_millis().try_into().unwrap_or(u32::MAX);
        Message::Join(JoinMessage { route: join.route, wait_ms, prefix, suffix: join.suffix })
    }
}

/// The end of a link at which hellos arrive.
pub struct JoinReceiver {
    prefixes: VecDeque<Bytes>,
    received_count: u64,
    limit: u64,
    /// When the newest hellos were passed on, oldest first.
    departure_times: VecDeque<Instant>,
    /// Whether the link is between servers. Hellos cannot fill it, so a longer round trip is no reason to send fewer.
    pub is_backbone: bool,
}

impl Default for JoinReceiver {
    fn default() -> Self {
        Self { is_backbone: true, ..Self::with_limit(INITIAL_JOIN_CREDIT) }
    }
}

impl JoinReceiver {
    /// Returns a receiver that accepts `limit` hellos before it grants any credit.
    pub fn with_limit(limit: u64) -> Self {
        Self {
            prefixes: VecDeque::new(),
            received_count: 0,
            limit,
            departure_times: VecDeque::new(),
            is_backbone: false,
        }
    }

    /// Returns the hello in `message` with `link` added to its route, unless it is malformed or exceeds the credit.
    pub fn decode(&mut self, link: LinkId, message: JoinMessage) -> Option<Join> {
        let JoinMessage { mut route, wait_ms, prefix, suffix } = message;
        if self.received_count == self.limit {
            return None;
        }
        self.received_count += 1;
        let prefix = match prefix {
            Prefix::Literal(prefix) if prefix.len() > MAX_HELLO_LENGTH => return None,
            Prefix::Literal(prefix) => {
                insert_prefix(&mut self.prefixes, &prefix);
                prefix
            }
            Prefix::Index(index) => self.prefixes.get(usize::from(index))?.clone(),
        };
        if route.0.len() >= Route::MAX_LENGTH || prefix.len() + suffix.len() > MAX_HELLO_LENGTH {
            return None;
        }
        route.0.push(link.0);
        Some(Join { route, wait: Duration::from_millis(wait_ms.into()), prefix, suffix })
    }

    /// Applies a [`Message::JoinBlocked`], which follows all joins that it counts, and repeats the current limit.
    pub fn handle_blocked_report(&mut self, endpoint: &mut Endpoint, link: LinkId, sent_count: u64) {
        self.received_count = sent_count.clamp(self.received_count, self.limit);
        endpoint.send(link, &Message::JoinCredit { limit: self.limit });
    }

    /// Records that a hello of this link has been passed on.
    pub fn record_departure(&mut self, now: Instant) {
        if self.departure_times.len() as u64 == MAX_JOIN_WINDOW {
            self.departure_times.pop_front();
        }
        self.departure_times.push_back(now);
    }

    /// Renews the credit of `link`, while `queued_count` of its hellos wait to be passed on.
    /// The least window is `INITIAL_JOIN_CREDIT` times `queue_scale`.
    pub fn grant_credit(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        link: LinkId,
        queued_count: usize,
        queue_scale: f64,
    ) {
        let Some(status) = endpoint.get_status(link) else { return };
        // A period below the actual round trip, as to a relay that is short of CPU time, keeps the window from growing.
        let rtt = if self.is_backbone { status.rtt } else { status.base_rtt };
        let period = rtt + rtt.max(MIN_QUEUE_ALLOWANCE);
        while self.departure_times.pop_front_if(|time| *time + period < now).is_some() {}
        let min_window = (INITIAL_JOIN_CREDIT as f64 * queue_scale) as u64;
        let window = min_window.max(self.departure_times.len() as u64);
        let limit = self.received_count + window.saturating_sub(queued_count as u64);
        if limit > self.limit + window / 8 {
            self.limit = limit;
            endpoint.send(link, &Message::JoinCredit { limit });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: LinkId = LinkId(9);

    fn create_join(prefix_byte: u8) -> Join {
        let prefix = vec![prefix_byte; 100].into();
        Join { route: Route::default(), wait: Duration::from_millis(5), prefix, suffix: vec![1; 10].into() }
    }

    fn decode(receiver: &mut JoinReceiver, message: Message) -> Option<Join> {
        let Message::Join(message) = message else { panic!("{message:?} is no join") };
        receiver.decode(LINK, message)
    }

    #[test]
    fn prefix_is_sent_again_only_after_it_has_left_the_table() {
        let (mut sender, mut receiver) = (JoinSender::default(), JoinReceiver::with_limit(u64::MAX));
        let mut is_sent_in_full = |prefix_byte| {
            let message = sender.encode(create_join(prefix_byte));
            let length = message.encode().len();
            let expected = Join { route: Route(vec![LINK.0]), ..create_join(prefix_byte) };
            assert_eq!(decode(&mut receiver, message), Some(expected));
            length > 100
        };
        assert!((0..32).all(&mut is_sent_in_full));
        assert!(!(0..32).any(&mut is_sent_in_full));
        assert_eq!([32, 1, 0].map(is_sent_in_full), [true, false, true]);
    }

    #[test]
    fn hellos_beyond_the_credit_are_rejected() {
        let (mut sender, mut receiver) = (JoinSender::default(), JoinReceiver::default());
        while sender.has_credit() {
            assert!(decode(&mut receiver, sender.encode(create_join(0))).is_some());
        }
        assert_eq!(sender.sent_count, INITIAL_JOIN_CREDIT);
        assert_eq!(decode(&mut receiver, sender.encode(create_join(0))), None);
    }
}
