//! The time that hellos wait at relays, as far as the publisher can believe it.
//!
//! Any relay can report any wait, and a signed wait stops viewers and relays from replacing one that withholds replies.
//! So a report counts only during a crowd, whose confirmations a relay can neither forge nor replay.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Instant, SubscriberId};

/// A report counts for this long.
const REPORT_LIFETIME: Duration = Duration::from_millis(300);
/// A crowd is this many subscribers that confirm a session within `CROWD_PERIOD`. Hellos wait at relays only when a
/// link's credit, which is at least four times as many, is used up.
const CROWD_SUBSCRIBER_COUNT: usize = 16;
const CROWD_PERIOD: Duration = Duration::from_secs(1);
/// `REPORT_LIFETIME` and `CROWD_PERIOD` are this many times longer on a narrow uplink.
const NARROW_UPLINK_FACTOR: u32 = 8;

#[derive(Default)]
pub struct RelayWait {
    pub is_uplink_narrow: bool,
    /// The longest wait among the recent reports.
    duration: Duration,
    expiry: Instant,
    /// The newest confirmations, one for each subscriber, oldest first.
    confirmations: VecDeque<(SubscriberId, Instant)>,
}

impl RelayWait {
    fn scale_period(&self, period: Duration) -> Duration {
        if self.is_uplink_narrow { period * NARROW_UPLINK_FACTOR } else { period }
    }

    pub fn record_report(&mut self, now: Instant, duration: Duration) {
        if duration >= self.duration || now >= self.expiry {
            self.duration = duration;
            self.expiry = now + self.scale_period(REPORT_LIFETIME);
        }
    }

    /// Records that `subscriber` has confirmed a new session.
    pub fn record_confirmation(&mut self, now: Instant, subscriber: SubscriberId) {
        self.confirmations.retain(|(earlier_subscriber, _)| *earlier_subscriber != subscriber);
        if self.confirmations.len() == CROWD_SUBSCRIBER_COUNT {
            self.confirmations.pop_front();
        }
        self.confirmations.push_back((subscriber, now));
    }

    /// Returns the longest recently reported wait, or zero without a crowd. On a narrow uplink the first
    /// confirmations take seconds, so a publisher that `has_own_queue` assumes a crowd.
    pub fn get_duration(&self, now: Instant, has_own_queue: bool) -> Duration {
        let has_crowd = self.confirmations.len() == CROWD_SUBSCRIBER_COUNT
            && self.confirmations.front().is_some_and(|(_, time)| now < *time + self.scale_period(CROWD_PERIOD));
        if (has_crowd || (self.is_uplink_narrow && has_own_queue)) && now < self.expiry {
            self.duration
        } else {
            Duration::ZERO
        }
    }
}
