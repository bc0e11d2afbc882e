//! The credit for hellos that a publisher grants to its relays.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_e2ee::{SenderStats, StreamOrigin};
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
/// The queue of a slow distributor holds as many hellos as it has admitted in this time. So a distributor that merely
/// waits for the roster still doubles its rate.
const SERVICE_PERIOD: Duration = Duration::from_secs(1);

/// Limits the hellos that wait at a distributor without counting against the credit.
#[derive(Default)]
struct OwnQueueLimit {
    /// The times at which the admission count has changed within `SERVICE_PERIOD`, each with the count before.
    changes: VecDeque<(Instant, u64)>,
    admission_count: u64,
}

impl OwnQueueLimit {
    /// Returns the limit after `admission_count` admissions in total, while the oldest hello has waited for `wait`.
    fn update(&mut self, now: Instant, admission_count: u64, wait: Duration) -> usize {
        let previous_count = std::mem::replace(&mut self.admission_count, admission_count);
        self.changes.extend((previous_count != admission_count).then_some((now, previous_count)));
        while self.changes.pop_front_if(|(time, _)| now >= *time + SERVICE_PERIOD).is_some() {}
        let recent_count = self.changes.front().map_or(0, |(_, count)| admission_count.saturating_sub(*count));
        (if wait > MAX_SHORT_WAIT { recent_count.min(MAX_JOIN_WINDOW) } else { MAX_JOIN_WINDOW }) as usize
    }
}

/// The credit of each link to a relay. It outlasts an incarnation, like the link.
#[derive(Default)]
pub struct JoinCredit {
    receivers: BTreeMap<LinkId, JoinReceiver>,
    own_queue_limit: OwnQueueLimit,
}

impl JoinCredit {
    pub fn add_link(&mut self, link: LinkId) {
        self.receivers.insert(link, JoinReceiver::with_limit(MIN_JOIN_CREDIT));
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
        let receiver = self.receivers.entry(link).or_default();
        let (Some(join), Some(broadcast)) = (receiver.decode(link, message), broadcast) else {
            return endpoint.counters_mut().increment("invalid_join");
        };
        receiver.record_departure(now.instant);
        broadcast.sender.distributor_mut().record_relay_wait(now, join.wait);
        broadcast.sender.distributor_mut().handle_signal(now, join.route, &[join.prefix, join.suffix].concat());
    }

    pub fn handle_blocked_report(&mut self, endpoint: &mut Endpoint, link: LinkId, sent_count: u64) {
        self.receivers.entry(link).or_default().handle_blocked_report(endpoint, link, sent_count);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.receivers.remove(&link);
    }

    /// Renews the credit of the links that keep up with their replies, for a distributor with `stats` whose
    /// oldest hello has waited for `wait`. `uplink_scale` is [`get_queue_scale`] of the uplink. An external distributor
    /// `is_server`, whereas a publisher's link may be narrow.
    pub fn grant_credit(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        uplink_scale: f64,
        is_server: bool,
        (stats, wait): (SenderStats, Duration),
    ) {
        let is_narrow = uplink_scale < 1.0;
        // The worker threads need a queue of their own, so only the hellos beyond it count against the credit. Behind a
        // narrow uplink or a slow distributor, hellos wait at relays instead, which discard those of viewers that have moved.
        let own_queue_limit = self.own_queue_limit.update(now, stats.admission_count, wait);
        let excess_count = stats.pending_handshake_count.saturating_sub(if is_narrow { 0 } else { own_queue_limit });
        for (&link, receiver) in &mut self.receivers {
            if endpoint.get_queued_length(link) < MAX_QUEUED_LENGTH / 2
                && (!is_narrow || has_room_for_admissions(endpoint, link))
                && let Some(status) = endpoint.get_status(link)
            {
                receiver.is_backbone = is_server;
                let is_full = !is_server && status.queue_delay > MAX_IDLE_QUEUE_DELAY;
                let spare_rate = if is_full { 0.0 } else { status.rate };
                let queue_scale = uplink_scale.min(get_queue_scale(spare_rate));
                receiver.grant_credit(now, endpoint, link, excess_count, queue_scale);
            }
        }
    }
}

#[test]
fn slow_distributor_queues_as_many_hellos_as_it_has_admitted_in_a_second() {
    let (mut limit, long_wait) = (OwnQueueLimit::default(), MAX_SHORT_WAIT * 2);
    assert_eq!(limit.update(Instant::ZERO, 100, Duration::ZERO), MAX_JOIN_WINDOW as usize);
    let limits = [(500, 300), (1200, 700), (2500, 700)]
        .map(|(time_ms, count)| limit.update(Instant::ZERO + Duration::from_millis(time_ms), count, long_wait));
    assert_eq!(limits, [300, 600, 0]);
}
