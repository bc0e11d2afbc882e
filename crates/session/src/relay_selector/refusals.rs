//! How a client slows down while relays are full. The clients that wait would otherwise keep them overloaded.

use std::hash::BuildHasher;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_transport::LinkId;
use rustc_hash::FxBuildHasher;

use super::backoff::QUIET_DURATION;

/// A client waits once it has had as many refusals as there are relays, but at least this many, because another worker
/// of the same relay may have room. It also waits from `MAX_RESUME_DURATION` after the first one.
const MIN_REFUSAL_COUNT: usize = 4;

/// The refusals for lack of capacity.
#[derive(Default)]
pub(super) struct Refusals {
    pub last_time: Option<Instant>,
    /// The time of the first one, and their number, since a relay last served the client.
    pub unserved: Option<(Instant, usize)>,
    pub next_attempt: Instant,
}

impl Refusals {
    /// Records a refusal. One that finds the client `is_served` by another relay does not count towards a wait.
    pub fn record_refusal(&mut self, now: Instant, is_served: bool) {
        self.last_time = Some(now);
        if !is_served {
            self.unserved.get_or_insert((now, 0)).1 += 1;
        }
    }

    /// Ends the wait, because a relay serves the client.
    pub fn record_service(&mut self) {
        *self = Self { last_time: self.last_time, ..Self::default() };
    }

    pub fn has_recent_refusal(&self, now: Instant) -> bool {
        self.last_time.is_some_and(|time| now < time + QUIET_DURATION)
    }

    /// Returns whether the client waits for capacity among `relay_count` relays. That ends without refusals too,
    /// because the client must find relays quickly after an outage.
    pub fn is_waiting(&self, now: Instant, relay_count: usize) -> bool {
        let is_lasting =
            |(since, count)| count >= relay_count.max(MIN_REFUSAL_COUNT) || now >= since + MAX_RESUME_DURATION;
        self.has_recent_refusal(now) && self.unserved.is_some_and(is_lasting)
    }

    /// Spaces the attempts of a waiting client, which tries 3 to 15 relays in `MAX_RESUME_DURATION`. The random ID of
    /// `link` varies the interval by up to a quarter, which spreads the viewers that were shed together.
    pub fn schedule_attempt(&mut self, now: Instant, link: LinkId, relay_count: usize) {
        let jitter = f64::from(FxBuildHasher.hash_one(link) as i8) / 512.0;
        self.next_attempt = now + (MAX_RESUME_DURATION / relay_count.clamp(3, 15) as u32).mul_f64(1.0 + jitter);
    }
}
