//! Decides when a relay that asks for the stream gets it.
//!
//! The ingest relay gets it at once. A standby relay asks when no other relay delivers the stream to it. It gets a
//! second copy only while the first one leaves whole and in time, because otherwise the uplink itself is the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{HEARTBEAT_INTERVAL, MAX_RESUME_DURATION, SOURCE_TIMEOUT, TRIAL_DURATION};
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
    let queue_delay = endpoint.get_status(link).map_or(Duration::ZERO, |status| status.queue_delay);
    fanout.get_backlog(now, link, 0, endpoint).is_none_or(|backlog| backlog + queue_delay > MAX_BACKLOG)
}

pub struct Request {
    pub start: Start,
    pub next_generation: u64,
    requested_at: Instant,
    /// When a standby gets the stream, unless the first copy is impaired before. `Instant::MAX` for a provisional request.
    grant_time: Instant,
    /// When the first copy was last unimpaired, or `requested_at`.
    last_unimpaired: Instant,
}

impl Request {
    fn is_provisional(&self) -> bool {
        self.grant_time == Instant::MAX
    }
}

#[derive(Default)]
pub struct SubscriptionRequests(BTreeMap<LinkId, Request>);

impl SubscriptionRequests {
    pub fn insert(&mut self, now: Instant, link: LinkId, start: Start, next_generation: u64) {
        self.0.insert(
            link,
            Request {
                start,
                next_generation,
                requested_at: now,
                grant_time: now + STANDBY_DELAY,
                last_unimpaired: now,
            },
        );
    }

    /// Inserts a request that is granted only if `link` leads to the ingest relay within `SOURCE_TIMEOUT`. Its relay has
    /// made an ordinary one by then if it still lacks the stream.
    pub fn insert_provisional(&mut self, now: Instant, link: LinkId, start: Start, next_generation: u64) {
        if self.0.get(&link).is_none_or(Request::is_provisional) {
            let grant_time = Instant::MAX;
            self.0
                .insert(link, Request { start, next_generation, requested_at: now, grant_time, last_unimpaired: now });
        }
    }

    pub fn remove(&mut self, link: LinkId) {
        self.0.remove(&link);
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
        self.0.retain(|_, request| !request.is_provisional() || now < request.requested_at + SOURCE_TIMEOUT);
        if self.0.is_empty() {
            return None;
        }
        let is_congested = endpoint.get_status(ingest_link).is_some_and(|status| status.is_congested);
        let is_impaired = fanout.is_subscribed(ingest_link)
            && (is_congested || is_late(now, ingest_link, fanout, endpoint) || !fanout.is_complete(ingest_link));
        for request in self.0.values_mut() {
            if is_impaired {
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
            .0
            .extract_if(.., |link, request| {
                *link == ingest_link || (now >= request.grant_time + extra_delay && !deferred_links.contains(link))
            })
            .next()?;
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
