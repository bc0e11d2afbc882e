//! How a client slows down while relays are full. The clients that wait would otherwise keep them overloaded.

use std::hash::BuildHasher;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_transport::LinkId;
use rustc_hash::FxBuildHasher;

/// For this long after a refusal, a client sends no redundant copies of an initiation.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);
/// A client waits once it has had as many refusals as there are relays, but at least this many, because another worker
/// of the same relay may have room. It also waits from `MAX_RESUME_DURATION` after the first one.
const MIN_REFUSAL_COUNT: usize = 4;
/// A waiting client tries all relays in this time, with a mean interval between its handshakes within these limits.
const CYCLE_DURATION: Duration = Duration::from_secs(3);
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// Each interval differs from the mean by up to this share, which spreads the viewers that were shed together.
const JITTER_SHARE: f64 = 0.25;

/// The refusals for lack of capacity.
#[derive(Default)]
pub(super) struct Refusals {
    last_time: Option<Instant>,
    /// The time of the first one, and their number, since a relay last served the client.
    unserved_since: Option<Instant>,
    unserved_count: usize,
    next_attempt: Instant,
}

impl Refusals {
    /// Records a refusal. One that finds the client `is_served` by another relay does not count towards a wait.
    pub fn record_refusal(&mut self, now: Instant, is_served: bool) {
        self.last_time = Some(now);
        if !is_served {
            self.unserved_since.get_or_insert(now);
            self.unserved_count += 1;
        }
    }

    /// Ends the wait, because a relay serves the client.
    pub fn record_service(&mut self) {
        *self = Self { last_time: self.last_time, ..Self::default() };
    }

    /// Returns the time of the latest refusal, unless a relay has served the client since.
    pub fn get_unserved_time(&self) -> Option<Instant> {
        self.unserved_since.and(self.last_time)
    }

    pub fn has_recent_refusal(&self, now: Instant) -> bool {
        self.last_time.is_some_and(|time| now < time + REFUSAL_LIFETIME)
    }

    /// Returns whether the client waits for capacity among `relay_count` relays. The wait ends with `REFUSAL_LIFETIME`
    /// too, because the client must find relays quickly after an outage.
    pub fn is_waiting(&self, now: Instant, relay_count: usize) -> bool {
        self.has_recent_refusal(now)
            && (self.unserved_count >= relay_count.max(MIN_REFUSAL_COUNT)
                || self.unserved_since.is_some_and(|since| now >= since + MAX_RESUME_DURATION))
    }

    pub fn is_attempt_due(&self, now: Instant) -> bool {
        now >= self.next_attempt
    }

    /// Records the start of the handshake of `link`, whose ID is random for each client.
    pub fn record_attempt(&mut self, now: Instant, link: LinkId, relay_count: usize) {
        if self.is_waiting(now, relay_count) {
            let interval = (CYCLE_DURATION / relay_count as u32).clamp(MIN_ATTEMPT_INTERVAL, MAX_ATTEMPT_INTERVAL);
            let jitter = f64::from(FxBuildHasher.hash_one(link) as i8) / 128.0 * JITTER_SHARE;
            self.next_attempt = now + interval.mul_f64(1.0 + jitter);
        }
    }
}
