//! Answers relays' batches of clock requests while individual challenges would burden the uplink.
//!
//! Otherwise viewers fall back to challenges, from which the publisher also learns which devices still run. Viewers of
//! external distributors have no session for a challenge, so a publisher with those answers every request.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_e2ee::BroadcastSender;
use blindrelay_proto::clock_proof::ClockNonce;
use blindrelay_proto::{Instant, Now};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::join::has_room_for_admissions;
use blindrelay_session::message::Message;
use blindrelay_transport::{Endpoint, Flow, LinkId, RateLimit};

/// A session's challenges take about 4 bytes a second, which is 2% of this many bytes a second.
const MIN_RATE_PER_SESSION: f64 = 200.0;
/// More sessions get proofs at any rate of the uplink, because the rate of the downlink is unknown.
const MAX_CHALLENGING_SESSION_COUNT: f64 = 4096.0;
/// Proofs continue this long after their cause, which exceeds the interval between a viewer's requests.
const HOLD_DURATION: Duration = Duration::from_secs(60);
/// The least interval between two proofs on a link. It is half of the interval between an honest relay's requests.
const MIN_PROOF_INTERVAL: Duration = Duration::from_millis(250);
/// The most proofs per second on a link of a publisher with external distributors: twice an honest relay's requests.
const MAX_IMMEDIATE_PROOF_RATE: f64 = 50.0;
/// No proof is added to a control flow that holds this many bytes.
const MAX_QUEUED_LENGTH: usize = 4096;

#[derive(Default)]
struct Requester {
    /// The newest unanswered nonce.
    nonce: Option<ClockNonce>,
    next_proof_time: Instant,
    immediate_proof_limit: RateLimit,
}

#[derive(Default)]
pub struct ClockResponder {
    requesters: BTreeMap<LinkId, Requester>,
    enabled_until: Instant,
}

impl ClockResponder {
    /// Queues the `nonce` of the relay at `link`, unless that link has room for the challenges of all viewers.
    pub fn handle_request(
        &mut self,
        now: Now,
        endpoint: &mut Endpoint,
        link: LinkId,
        nonce: ClockNonce,
        sender: &mut BroadcastSender,
    ) {
        let Some(status) = endpoint.get_status(link) else { return };
        if sender.distributor.header().get_distribution().is_some() {
            let limit = &mut self.requesters.entry(link).or_default().immediate_proof_limit;
            if !has_room(endpoint, link) || !limit.consume_token(now.instant, MAX_IMMEDIATE_PROOF_RATE) {
                return endpoint.counters_mut().increment("clock_request_dropped");
            }
            return endpoint.send(link, &Message::ClockProof(Box::new(sender.sign_clock_proof(now, nonce))));
        }
        let (now, stats) = (now.instant, sender.get_stats());
        let session_count = stats.session_count + stats.unconfirmed_count + stats.pending_handshake_count;
        let max_session_count = (status.rate / MIN_RATE_PER_SESSION).min(MAX_CHALLENGING_SESSION_COUNT);
        if session_count as f64 > max_session_count || !has_room_for_admissions(endpoint, link) {
            self.enabled_until = now + HOLD_DURATION;
        }
        if now < self.enabled_until && self.requesters.entry(link).or_default().nonce.replace(nonce).is_some() {
            endpoint.counters_mut().increment("clock_request_replaced");
        }
    }

    /// Sends the proofs that are due.
    pub fn send_proofs(&mut self, now: Now, endpoint: &mut Endpoint, sender: &mut BroadcastSender) {
        self.requesters.retain(|link, _| endpoint.get_status(*link).is_some());
        for (&link, requester) in &mut self.requesters {
            if now.instant >= requester.next_proof_time
                && has_room(endpoint, link)
                && let Some(nonce) = requester.nonce.take()
            {
                requester.next_proof_time = now.instant + MIN_PROOF_INTERVAL;
                endpoint.send(link, &Message::ClockProof(Box::new(sender.sign_clock_proof(now, nonce))));
            }
        }
    }
}

fn has_room(endpoint: &Endpoint, link: LinkId) -> bool {
    endpoint.get_flow_queued_length(link, Flow::Control) < MAX_QUEUED_LENGTH
}
