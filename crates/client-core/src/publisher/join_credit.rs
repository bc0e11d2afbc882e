//! The credit for hellos that a publisher grants to its relays.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_e2ee::StreamOrigin;
use blindrelay_proto::{Instant, Now};
use blindrelay_session::join::{
    JoinMessage, JoinReceiver, MAX_JOIN_WINDOW, MIN_JOIN_CREDIT, get_queue_scale, has_room_for_admissions,
};
use blindrelay_transport::{Endpoint, LinkId};

use super::broadcast::{Broadcast, MAX_QUEUED_LENGTH};

/// A longer queue on a link shows that it has no room for a burst of hellos, whatever its estimated rate.
const MAX_IDLE_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Hellos that wait longer show that the distributor is slow, and not that its threads need more of them.
const MAX_SHORT_WAIT: Duration = Duration::from_millis(300);

/// The credit of each link to a relay. It outlasts an incarnation, like the link.
#[derive(Default)]
pub struct JoinCredit(BTreeMap<LinkId, JoinReceiver>);

impl JoinCredit {
    pub fn add_link(&mut self, link: LinkId) {
        self.0.insert(link, JoinReceiver::with_limit(MIN_JOIN_CREDIT));
    }

    /// Passes a viewer's hello to `broadcast`, if there is one.
    pub fn handle_join(
        &mut self,
        now: Now,
        endpoint: &mut Endpoint,
        link: LinkId,
        message: JoinMessage,
        broadcast: Option<&mut Broadcast<impl StreamOrigin>>,
    ) {
        let receiver = self.0.entry(link).or_default();
        let (Some(join), Some(broadcast)) = (receiver.decode(link, message), broadcast) else {
            return endpoint.counters_mut().increment("invalid_join");
        };
        receiver.record_departure(now.instant);
        broadcast.sender.distributor_mut().record_relay_wait(now, join.wait);
        broadcast.sender.distributor_mut().handle_signal(now, join.route, &[join.prefix, join.suffix].concat());
    }

    pub fn handle_blocked_report(&mut self, endpoint: &mut Endpoint, link: LinkId, sent_count: u64) {
        self.0.entry(link).or_default().handle_blocked_report(endpoint, link, sent_count);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    /// Renews the credit of the links that keep up with their replies, while `queued_count` hellos are unanswered, the
    /// oldest for `wait`. `uplink_scale` is [`get_queue_scale`] of the uplink.
    pub fn grant_credit(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        uplink_scale: f64,
        (queued_count, wait): (usize, Duration),
    ) {
        let is_narrow = uplink_scale < 1.0;
        // The worker threads need a queue of their own, so only the hellos beyond it count against the credit. Behind a
        // narrow uplink or a slow distributor, hellos wait at relays instead, which discard those of viewers that have moved.
        let own_queue_length = if is_narrow || wait > MAX_SHORT_WAIT { 0 } else { MAX_JOIN_WINDOW as usize };
        let excess_count = queued_count.saturating_sub(own_queue_length);
        for (&link, receiver) in &mut self.0 {
            if endpoint.get_queued_length(link) < MAX_QUEUED_LENGTH / 2
                && (!is_narrow || has_room_for_admissions(endpoint, link))
                && let Some(status) = endpoint.get_status(link)
            {
                let spare_rate = if status.queue_delay > MAX_IDLE_QUEUE_DELAY { 0.0 } else { status.rate };
                let queue_scale = uplink_scale.min(get_queue_scale(spare_rate));
                receiver.grant_credit(now, endpoint, link, excess_count, queue_scale);
            }
        }
    }
}
