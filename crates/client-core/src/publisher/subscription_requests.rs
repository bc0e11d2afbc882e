//! Decides when a relay that asks for the stream gets it.
//!
//! The ingest relay gets it at once. A standby relay asks when no other relay delivers the stream to it. It gets a
//! second copy only while the first one leaves whole and in time, because otherwise the uplink itself is the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{
    HEARTBEAT_INTERVAL, MAX_RESUME_DURATION, MAX_ROUND_TRIP, SOURCE_TIMEOUT, TRIAL_DURATION,
};
use blindrelay_session::Fanout;
use blindrelay_session::message::Start;
use blindrelay_transport::{Endpoint, LinkId};

/// A longer backlog to the ingest relay explains a stall at the standby.
const MAX_BACKLOG: Duration = HEARTBEAT_INTERVAL;
/// A standby withdraws its request within this time if the stream resumes through the ingest relay.
const STANDBY_DELAY: Duration = SOURCE_TIMEOUT;
/// A standby waits this much longer on an uplink that has recently failed to carry two copies.
const THIN_UPLINK_DELAY: Duration = TRIAL_DURATION;

/// Returns whether the media for `link` waits too long, in `fanout` or in a queue on the path.
pub fn is_late(now: Instant, link: LinkId, fanout: &Fanout, endpoint: &Endpoint) -> bool {
    get_media_delay(now, link, fanout, endpoint) > MAX_BACKLOG
}

fn get_media_delay(now: Instant, link: LinkId, fanout: &Fanout, endpoint: &Endpoint) -> Duration {
    let queue_delay = endpoint.get_status(link).map_or(Duration::ZERO, |status| status.queue_delay);
    fanout.get_backlog(now, link, 0, endpoint).map_or(Duration::MAX, |backlog| backlog + queue_delay)
}

pub struct Request {
    pub start: Start,
    pub next_generation: u64,
    requested_at: Instant,
    /// When a standby gets the stream, unless the first copy is impaired before. `Instant::MAX` for a provisional request.
    grant_time: Instant,
    /// When the first copy was last unimpaired, or `requested_at`.
    last_unimpaired: Instant,
    /// Whether the relay has stated that nothing valid reaches it, which a first copy that is reduced or somewhat late
    /// does not explain.
    is_starving: bool,
}

impl Request {
    fn new(now: Instant, start: Start, next_generation: u64, grant_time: Instant) -> Self {
        Self { start, next_generation, requested_at: now, grant_time, last_unimpaired: now, is_starving: false }
    }

    fn is_provisional(&self) -> bool {
        self.grant_time == Instant::MAX
    }
}

#[derive(Default)]
pub struct SubscriptionRequests {
    requests: BTreeMap<LinkId, Request>,
    /// No standby gets the stream before this time.
    next_grant_time: Instant,
}

impl SubscriptionRequests {
    /// A relay repeats its request only while no bundle reaches it.
    pub fn insert(&mut self, now: Instant, link: LinkId, start: Start, next_generation: u64) {
        let mut request = Request::new(now, start, next_generation, now + STANDBY_DELAY);
        if let Some(earlier) = self.requests.get(&link).filter(|earlier| !earlier.is_provisional()) {
            request = Request { start, next_generation, requested_at: now, is_starving: true, ..*earlier };
        }
        self.requests.insert(link, request);
    }

    /// Records that the relay at `link`, if it has made a request, has got an invalid bundle from its source.
    pub fn record_source_fault(&mut self, link: LinkId) {
        self.requests.entry(link).and_modify(|request| request.is_starving = true);
    }

    /// Inserts a request that is granted only if `link` leads to the ingest relay within `SOURCE_TIMEOUT`. Its relay has
    /// made an ordinary one by then if it still lacks the stream.
    pub fn insert_provisional(&mut self, now: Instant, link: LinkId, start: Start, next_generation: u64) {
        if self.requests.get(&link).is_none_or(Request::is_provisional) {
            self.requests.insert(link, Request::new(now, start, next_generation, Instant::MAX));
        }
    }

    pub fn remove(&mut self, link: LinkId) {
        self.requests.remove(&link);
    }

    /// Returns a request to grant, given how `fanout` feeds `ingest_link`.
    pub fn poll_grant(
        &mut self,
        now: Instant,
        ingest_link: LinkId,
        is_uplink_thin: bool,
        deferred_links: &[LinkId],
        fanout: &Fanout,
        endpoint: &Endpoint,
    ) -> Option<(LinkId, Request)> {
        self.requests.retain(|_, request| !request.is_provisional() || now < request.requested_at + SOURCE_TIMEOUT);
        if self.requests.is_empty() {
            return None;
        }
        let is_congested = endpoint.get_status(ingest_link).is_some_and(|status| status.is_congested);
        let is_reduced = is_congested || !fanout.is_complete(ingest_link);
        let delay = get_media_delay(now, ingest_link, fanout, endpoint);
        for request in self.requests.values_mut() {
            let is_impaired =
                if request.is_starving { delay > TRIAL_DURATION } else { is_reduced || delay > MAX_BACKLOG };
            if is_impaired && fanout.is_subscribed(ingest_link) {
                // A relay forwards a long bundle only once it is whole, which may take as long again as its upload.
                let forwarding_delay = if fanout.has_hold() {
                    (now - request.last_unimpaired).min(MAX_RESUME_DURATION)
                } else {
                    Duration::ZERO
                };
                request.grant_time = request.grant_time.max(now + STANDBY_DELAY + forwarding_delay);
            } else {
                request.last_unimpaired = now;
            }
        }
        let extra_delay = if is_uplink_thin { THIN_UPLINK_DELAY } else { Duration::ZERO };
        let (link, mut request) = self
            .requests
            .extract_if(.., |link, request| {
                *link == ingest_link
                    || (now >= self.next_grant_time.max(request.grant_time + extra_delay)
                        && !deferred_links.contains(link))
            })
            .next()?;
        // The other standbys get the stream through this relay, and withdraw their requests after a round trip and its repair.
        let rtt = endpoint.get_status(link).map_or(Duration::ZERO, |status| status.rtt.min(MAX_ROUND_TRIP));
        self.next_grant_time = now + STANDBY_DELAY + rtt * 2;
        // The relay has probably received much of the stream since it stated its position. If not, a later
        // start makes it drop the bundles that are still on their way, so held ones do not take that risk.
        let is_outdated = now >= request.requested_at + TRIAL_DURATION && !fanout.has_hold();
        // The feed would skip all bundles up to a future position, although the relay counts as subscribed.
        let is_impossible =
            matches!(request.start, Start::After(sequence) if Some(sequence) > fanout.get_last_sequence());
        if is_outdated || is_impossible {
            request.start = Start::Recent(TRIAL_DURATION.as_millis() as u16);
        }
        Some((link, request))
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::{Entropy, StreamId};
    use blindrelay_transport::EndpointConfig;

    use super::*;

    #[test]
    fn delayed_grant_skips_no_bundle_of_a_blocking_input() {
        let endpoint = Endpoint::new(EndpointConfig::default(), Entropy::from_seed(1));
        let mut fanout = Fanout::new(StreamId([0; 16]));
        let bundle = blindrelay_proto::Bundle { sequence: 9, ..Default::default() };
        fanout.append(Instant::ZERO, bundle.encode().into(), &bundle, None);
        fanout.set_hold(Some(blindrelay_session::Hold { sequence: u64::MAX, includes_video: false }));
        let mut requests = SubscriptionRequests::default();
        requests.insert(Instant::ZERO, LinkId(2), Start::After(4), 0);
        let (_, request) =
            requests.poll_grant(Instant::ZERO + TRIAL_DURATION * 2, LinkId(1), false, &[], &fanout, &endpoint).unwrap();
        assert_eq!(request.start, Start::After(4));
    }

    #[test]
    fn position_after_the_newest_bundle_is_not_granted() {
        let (now, link) = (Instant::ZERO, LinkId(1));
        let endpoint = Endpoint::new(EndpointConfig::default(), Entropy::from_seed(1));
        let mut requests = SubscriptionRequests::default();
        requests.insert(now, link, Start::After(4472), 0);
        let (_, request) =
            requests.poll_grant(now, link, false, &[], &Fanout::new(StreamId([0; 16])), &endpoint).unwrap();
        assert!(matches!(request.start, Start::Recent(_)));
    }
}
