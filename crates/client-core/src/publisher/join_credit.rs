//! The credit for hellos that a publisher grants to its relays.
//!
//! Both relays send into the publisher's downlink, and neither knows the other's share of it. So the publisher limits
//! what each has in flight to what that link delivered in a period of somewhat more than a round trip. The window then
//! grows exponentially until the downlink is full, and keeps its queue short afterwards.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::{Instant, Now};
use blindrelay_session::join::{INITIAL_JOIN_CREDIT, JoinMessage, JoinReceiver, MAX_JOIN_WINDOW};
use blindrelay_transport::{Endpoint, LinkId};

use super::broadcast::{Broadcast, MAX_QUEUED_LENGTH};

/// The period exceeds the link's base round trip by another round trip, and at least by this.
const MIN_QUEUE_ALLOWANCE: Duration = Duration::from_millis(60);

#[derive(Default)]
struct LinkCredit {
    receiver: JoinReceiver,
    /// When the newest hellos arrived, oldest first.
    arrival_times: VecDeque<Instant>,
}

/// The credit of each link to a relay. It outlasts an incarnation, like the link.
#[derive(Default)]
pub struct JoinCredit(BTreeMap<LinkId, LinkCredit>);

impl JoinCredit {
    /// Passes a viewer's hello to `broadcast`, if there is one.
    pub fn handle_join(
        &mut self,
        now: Now,
        endpoint: &mut Endpoint,
        link: LinkId,
        message: JoinMessage,
        broadcast: Option<&mut Broadcast>,
    ) {
        let credit = self.0.entry(link).or_default();
        let (Some(join), Some(broadcast)) = (credit.receiver.decode(link, message), broadcast) else {
            return endpoint.counters_mut().increment("invalid_join");
        };
        if credit.arrival_times.len() as u64 == MAX_JOIN_WINDOW {
            credit.arrival_times.pop_front();
        }
        credit.arrival_times.push_back(now.instant);
        broadcast.sender.record_relay_wait(now, join.wait);
        broadcast.sender.handle_signal(now, join.route, &[join.prefix, join.suffix].concat());
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    /// Renews the credit of the links that keep up with their replies, while `queued_count` hellos are unanswered.
    pub fn grant_credit(&mut self, now: Instant, endpoint: &mut Endpoint, queued_count: usize) {
        for (&link, credit) in &mut self.0 {
            let Some(status) = endpoint.get_status(link) else { continue };
            let period = status.base_rtt + status.base_rtt.max(MIN_QUEUE_ALLOWANCE);
            while credit.arrival_times.pop_front_if(|time| *time + period < now).is_some() {}
            if endpoint.get_queued_length(link) < MAX_QUEUED_LENGTH / 2 {
                let window = INITIAL_JOIN_CREDIT.max(credit.arrival_times.len() as u64);
                credit.receiver.grant_credit(endpoint, link, window, queued_count);
            }
        }
    }
}
