//! The connecting side of the link handshake.

use std::time::Duration;

use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::timeouts::MAX_ROUND_TRIP;
use blindrelay_proto::{Contact, Entropy, Instant, Outbox, codec};

use super::{
    Cookie, Initiation, MAX_AMPLIFICATION, REFUSAL_ECHO_LENGTH, RefusalHint, ResponsePayload, TOTAL_COPY_COUNT,
    encode_initiation_payload, encode_prologue, get_padded_length,
};
use crate::cipher::LinkSecrets;
use crate::link::Link;
use crate::packet::{ConnectionId, PROTOCOL_VERSION, PacketType, encode_prefix};
use crate::{DropReason, Features, ResumptionProof, ResumptionToken};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The initiation is repeated at intervals of a quarter of the elapsed time, within these limits. Loss is the likely
/// cause of an early silence, and a queue that of a long one.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(70);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(350);
/// Each of them has this many in its first attempt, so that most of a race's responses arrive together. On an
/// overloaded path no attempt has more.
const MIN_FIRST_COPY_COUNT: usize = 2;
/// Every copy is answered, for a whole round trip. Those responses take at most this share of a narrow link.
const MAX_RESPONSE_SHARE: f64 = 0.33;
/// The interval of [`RetryPolicy::Minimal`].
const MINIMAL_POLICY_INTERVAL: Duration = Duration::from_secs(1);

/// How often an unanswered initiation is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// In several copies, at growing intervals.
    Regular,
    /// In several copies, at the longest regular interval.
    LongInterval,
    /// In one copy, at growing intervals.
    SingleCopy,
    /// In one copy per second.
    Minimal,
}

pub(crate) struct Initiator {
    handshake: Handshake,
    noise_message: Vec<u8>,
    min_length: usize,
    features: Features,
    pub is_viewer: bool,
    pub is_remote: bool,
    resumption: Option<ResumptionProof>,
    /// The bytes per second of the endpoint's access link, if its other links have found that to be narrow.
    pub narrow_rate: Option<f64>,
    pub retry_policy: RetryPolicy,
    /// Set once a capacity refusal has arrived. The initiation is not sent again, but a response is still accepted.
    pub refusal: Option<RefusalHint>,
    contact: Contact,
    steering: u8,
    local_id: ConnectionId,
    cookie: Cookie,
    /// When the first cookie arrived. Unlike the response, it has not waited in the responder's queue.
    cookie_time: Option<Instant>,
    started: Instant,
    next_send: Instant,
}

impl Initiator {
    pub fn new(
        now: Instant,
        contact: Contact,
        steering: u8,
        local_id: ConnectionId,
        features: Features,
        request: &[u8],
        entropy: &mut Entropy,
    ) -> Self {
        let pattern = Pattern::NkInitiator { responder: &contact.key, psk: None };
        let mut handshake = Handshake::new(pattern, &encode_prologue(local_id), entropy);
        // An invalid key in `contact` leaves the message empty, and the attempt times out.
        let noise_message = handshake.write_message(&encode_initiation_payload(features, request)).unwrap_or_default();
        Self {
            handshake,
            noise_message,
            min_length: get_padded_length(request),
            features,
            is_viewer: false,
            is_remote: false,
            resumption: None,
            narrow_rate: None,
            retry_policy: RetryPolicy::Regular,
            refusal: None,
            contact,
            steering,
            local_id,
            cookie: Cookie::default(),
            cookie_time: None,
            started: now,
            next_send: now,
        }
    }

    /// Only viewers are refused before the handshake, so nobody else shows an observer that it resumes.
    pub fn set_resumption_token(&mut self, token: &ResumptionToken) {
        let ephemeral_key = self.noise_message.first_chunk().filter(|_| self.is_viewer);
        self.resumption = ephemeral_key.map(|key| token.create_proof(key));
    }

    pub fn poll_timeout(&self) -> Instant {
        self.next_send
    }

    /// Sends the initiation if it is due, as one of the endpoint's `connecting_count` handshakes. Returns false once
    /// the attempt has timed out.
    pub fn advance(&mut self, now: Instant, connecting_count: usize, is_overloaded: bool, outbox: &mut Outbox) -> bool {
        let elapsed = now - self.started;
        if now >= self.next_send && elapsed < CONNECT_TIMEOUT {
            let mut datagram =
                encode_prefix(PacketType::Initiation, ConnectionId { steering: self.steering, token: [0; 4] }).to_vec();
            datagram.extend(codec::encode(&Initiation {
                version: PROTOCOL_VERSION,
                initiator_id: self.local_id,
                cookie: self.cookie,
                is_viewer: self.is_viewer,
                is_remote: self.is_remote,
                resumption: self.resumption,
                noise_message: &self.noise_message,
            }));
            datagram.resize(datagram.len().max(self.min_length), 0);
            let min_count = if elapsed < MIN_RETRY_INTERVAL { MIN_FIRST_COPY_COUNT } else { 1 };
            // A cookie shows that the path works, and that the responder is short of time.
            let copy_count = if matches!(self.retry_policy, RetryPolicy::SingleCopy | RetryPolicy::Minimal) {
                1
            } else if self.has_cookie() {
                min_count
            } else {
                let max_count = if is_overloaded { MIN_FIRST_COPY_COUNT } else { TOTAL_COPY_COUNT };
                (TOTAL_COPY_COUNT / connecting_count).clamp(min_count, max_count)
            };
            let copy_interval = self.get_copy_interval(connecting_count);
            let affordable_count = MIN_RETRY_INTERVAL.div_duration_f64(copy_interval) as usize;
            let copy_count = copy_count.min(affordable_count.max(min_count));
            (0..copy_count).for_each(|_| outbox.push(self.contact.address, &datagram));
            let interval = match self.retry_policy {
                RetryPolicy::Minimal => MINIMAL_POLICY_INTERVAL,
                RetryPolicy::LongInterval => MAX_RETRY_INTERVAL,
                _ if is_overloaded => MAX_RETRY_INTERVAL,
                _ => (elapsed / 4).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL),
            };
            // A zone's viewers share its link to the others, so more handshakes across it get no more copies in total.
            let share_count = if self.is_remote { connecting_count.max(TOTAL_COPY_COUNT) } else { TOTAL_COPY_COUNT };
            let interval = (interval * share_count as u32 / TOTAL_COPY_COUNT as u32).min(MINIMAL_POLICY_INTERVAL);
            self.next_send = now + interval.max((copy_interval * copy_count as u32).min(MAX_RETRY_INTERVAL));
        }
        elapsed < CONNECT_TIMEOUT
    }

    /// Returns the mean time between two copies at which the responses of `connecting_count` handshakes fit a narrow link.
    fn get_copy_interval(&self, connecting_count: usize) -> Duration {
        let response_length = (self.min_length * MAX_AMPLIFICATION * connecting_count) as f64;
        let interval_s = self.narrow_rate.map_or(0.0, |rate| response_length / (rate * MAX_RESPONSE_SHARE));
        Duration::from_secs_f64(interval_s.min(MAX_RETRY_INTERVAL.as_secs_f64()))
    }

    pub fn has_cookie(&self) -> bool {
        self.cookie_time.is_some()
    }

    pub fn handle_cookie(&mut self, now: Instant, body: &[u8]) -> Result<(), DropReason> {
        self.cookie = body.try_into().map_err(|_| DropReason::MalformedDatagram)?;
        if self.cookie_time.is_none() {
            self.cookie_time = Some(now);
            self.next_send = now;
        }
        Ok(())
    }

    pub fn handle_capacity_refusal(&mut self, body: &[u8]) -> Result<RefusalHint, DropReason> {
        let hint_bytes = self.noise_message.get(..REFUSAL_ECHO_LENGTH).and_then(|echo| body.strip_prefix(echo));
        let (hint, _later_fields) = codec::decode_prefix(hint_bytes.ok_or(DropReason::UnauthenticatedDatagram)?)
            .map_err(|_| DropReason::MalformedDatagram)?;
        self.refusal = Some(hint);
        self.next_send = self.started + CONNECT_TIMEOUT;
        Ok(hint)
    }

    /// Returns the link, and the answer to the request.
    pub fn handle_response(&mut self, now: Instant, body: &[u8]) -> Result<(Link, Vec<u8>), DropReason> {
        // A suspended process may have been copied, and another copy may have used the same response (I2).
        if now >= self.started + CONNECT_TIMEOUT {
            return Err(DropReason::HandshakeExpired);
        }
        let payload = self.handshake.read_message(body).map_err(|_| DropReason::UnauthenticatedDatagram)?;
        let (payload, _later_fields): (ResponsePayload<'_>, _) =
            codec::decode_prefix(&payload).map_err(|_| DropReason::MalformedDatagram)?;
        let secrets = LinkSecrets::new(self.handshake.split(), self.features.negotiate(payload.features))?;
        // The first round trip includes any retries, so it is capped until the link has measured one.
        let rtt = (self.cookie_time.unwrap_or(now) - self.started).min(MAX_ROUND_TRIP);
        let mut link = Link::new(now, &secrets, self.contact.address, payload.responder_id, rtt, true);
        link.peer_load = payload.load;
        Ok((link, payload.answer.to_vec()))
    }
}
