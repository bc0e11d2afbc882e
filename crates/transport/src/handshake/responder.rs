//! The accepting side of the link handshake, which bounds the work that unauthenticated packets can cause.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use blindrelay_crypto::{HmacKey, is_equal_in_constant_time};
use blindrelay_proto::id::truncate;
use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{Entropy, Identity, Instant, codec};
use zeroize::Zeroizing;

use super::queue::{InitiationKey, InitiationQueue, QueuedInitiation};
use super::{
    Cookie, Initiation, MAX_AMPLIFICATION, REFUSAL_ECHO_LENGTH, RESPONSE_OVERHEAD, RefusalHint, ResponsePayload,
    TOTAL_COPY_COUNT, decode_initiation_payload, encode_prologue, get_max_answer_length,
};
use crate::cipher::LinkSecrets;
use crate::link::Link;
use crate::packet::{ConnectionId, PREFIX_LENGTH, PROTOCOL_VERSION, PacketType, encode_prefix};
use crate::resumption::ResumptionKeys;
use crate::{DropReason, Features, RateLimit};

/// Handshakes per second. After a burst of one second's worth, such as the viewers of a failed relay,
/// initiators need a cookie and each source gets a share.
const MAX_HANDSHAKE_RATE: f64 = 2000.0;
const MAX_SOURCE_RATE: f64 = 400.0;
const SOURCE_BUCKET_COUNT: usize = 256;
/// Replaces `MAX_SOURCE_RATE` near the total limit, so that a few sources cannot use all of it.
const FAIR_SOURCE_RATE: f64 = MAX_HANDSHAKE_RATE / SOURCE_BUCKET_COUNT as f64;
/// Capacity refusals per second, which take about a tenth of a thread. Further initiations are dropped.
const MAX_REFUSAL_RATE: f64 = 30_000.0;
/// For this long after refusing a viewer of its own zone, a responder keeps its free slots for such viewers. In a full
/// cluster, most viewers would otherwise end up in other zones, and fill the links between them.
const RESERVATION_DURATION: Duration = Duration::from_millis(1500);
const COOKIE_LIFETIME_S: u64 = 60;
/// A repeated initiation gets the same response for this long.
const RESPONSE_LIFETIME: Duration = Duration::from_secs(3);
/// Stands until the link has measured a round trip.
const INITIAL_RTT: Duration = Duration::from_millis(100);

/// While an initiation has waited this long, a repeated one gets a cookie, which shows that the responder is alive.
const BUSY_QUEUE_DELAY: Duration = Duration::from_millis(50);

/// The result of an initiation.
pub(crate) enum Verdict {
    /// Send this datagram: a cookie, or the response to a repeated initiation.
    Reply(Vec<u8>),
    /// The initiation waits for [`Responder::accept_initiation`].
    Queued,
    /// Send this datagram, which names the supported versions.
    RefuseVersion(Vec<u8>),
    /// Send this datagram, which tells a viewer that the responder is full.
    RefuseViewer(Vec<u8>),
}

/// The state of a recent initiation.
enum ResponseState {
    /// It is queued. `copy_count` of its copies have got no reply, and each permits a response of `max_response_length`.
    Pending {
        copy_count: usize,
        max_response_length: usize,
    },
    Sent(Vec<u8>),
}

fn create_cookie_reply(initiator_id: ConnectionId, cookie: &Cookie) -> Verdict {
    Verdict::Reply([&encode_prefix(PacketType::Cookie, initiator_id)[..], cookie].concat())
}

pub(crate) struct Responder {
    identity: Identity,
    features: Features,
    cookie_key: HmacKey,
    rate_limit: RateLimit,
    source_limits: Vec<RateLimit>,
    queue: InitiationQueue,
    /// The responses to recent initiations by source and ephemeral key.
    responses: HashMap<InitiationKey, ResponseState>,
    response_expiries: VecDeque<(Instant, InitiationKey)>,
    /// Stated in responses, so that initiators can pick the less loaded of two responders.
    pub load: u32,
    /// Viewers are refused while this many of their initiations wait.
    pub viewer_queue_limit: usize,
    /// Whether viewers without a proof of resumption are refused.
    pub requires_resumption: bool,
    pub resumption_keys: ResumptionKeys,
    pub refusal_hint: RefusalHint,
    refusal_limit: RateLimit,
    /// Until then, viewers of other zones are refused.
    reservation_end: Instant,
}

impl Responder {
    pub fn new(identity: Identity, features: Features, entropy: &mut Entropy) -> Self {
        Self {
            resumption_keys: ResumptionKeys::new(identity.clone()),
            requires_resumption: false,
            identity,
            features,
            cookie_key: HmacKey::new(&*Zeroizing::new(entropy.generate_array::<32>())),
            rate_limit: RateLimit::default(),
            source_limits: vec![RateLimit::default(); SOURCE_BUCKET_COUNT],
            queue: InitiationQueue::default(),
            responses: HashMap::new(),
            response_expiries: VecDeque::new(),
            load: 0,
            viewer_queue_limit: usize::MAX,
            refusal_hint: RefusalHint::default(),
            refusal_limit: RateLimit::default(),
            reservation_end: Instant::ZERO,
        }
    }

    fn create_cookie(&self, now: Instant, source: SocketAddr) -> Cookie {
        let period = now.as_micros() / 1_000_000 / COOKIE_LIFETIME_S;
        truncate(&self.cookie_key.compute_tag(&codec::encode(&(source, period))))
    }

    fn create_refusal(&mut self, now: Instant, id: ConnectionId, key: &InitiationKey) -> Result<Verdict, DropReason> {
        if !self.refusal_limit.consume_token(now, MAX_REFUSAL_RATE) {
            return Err(DropReason::HandshakeRateExceeded);
        }
        let (_, ephemeral_key) = key;
        let prefix = encode_prefix(PacketType::CapacityRefusal, id);
        Ok(Verdict::RefuseViewer(
            [&prefix[..], &ephemeral_key[..REFUSAL_ECHO_LENGTH], &codec::encode(&self.refusal_hint)].concat(),
        ))
    }

    /// Refuses the newest queued initiation of a viewer if it exceeds `viewer_queue_limit`, and returns its source.
    pub fn refuse_excess_viewer(&mut self, now: Instant) -> Option<(SocketAddr, Result<Verdict, DropReason>)> {
        let QueuedInitiation { key, initiator_id, .. } = self.queue.pop_excess_viewer(self.viewer_queue_limit)?;
        self.responses.remove(&key);
        Some((key.0, self.create_refusal(now, initiator_id, &key)))
    }

    /// Screens the `body` of an initiation, without any public-key operation.
    pub fn handle_initiation(&mut self, now: Instant, source: SocketAddr, body: &[u8]) -> Result<Verdict, DropReason> {
        let ((version, initiator_id), _): ((u8, _), _) =
            codec::decode_prefix(body).map_err(|_| DropReason::MalformedDatagram)?;
        if version == 1 {
            return Err(DropReason::Version1Handshake);
        }
        if version != PROTOCOL_VERSION {
            let prefix = encode_prefix(PacketType::VersionRefusal, initiator_id);
            return Ok(Verdict::RefuseVersion([&prefix[..], &[PROTOCOL_VERSION, PROTOCOL_VERSION]].concat()));
        }
        let (initiation, _padding): (Initiation<'_>, _) =
            codec::decode_prefix(body).map_err(|_| DropReason::MalformedDatagram)?;
        let max_response_length = (PREFIX_LENGTH + body.len()) * MAX_AMPLIFICATION;
        let ephemeral_key = initiation.noise_message.first_chunk().ok_or(DropReason::MalformedDatagram)?;
        while let Some((_, key)) = self.response_expiries.pop_front_if(|(expiry, _)| *expiry <= now) {
            self.responses.remove(&key);
        }
        let key = (source, *ephemeral_key);
        match self.responses.get(&key) {
            Some(ResponseState::Sent(response)) if response.len() <= max_response_length => {
                return Ok(Verdict::Reply(response.clone()));
            }
            Some(ResponseState::Sent(_)) => return Err(DropReason::MalformedDatagram),
            _ => {}
        }
        let is_queued = self.responses.contains_key(&key);
        let has_room = self.queue.has_room(now, initiation.is_viewer);
        let is_full = !has_room || self.queue.get_viewer_count() >= self.viewer_queue_limit;
        let is_reserved = initiation.is_remote && now < self.reservation_end;
        if initiation.is_viewer && !is_queued && (is_full || is_reserved) {
            if !initiation.is_remote {
                self.reservation_end = now + RESERVATION_DURATION;
            }
            return self.create_refusal(now, initiation.initiator_id, &key);
        }
        let needs_proof = initiation.is_viewer && !is_queued && self.requires_resumption;
        if needs_proof && initiation.resumption.is_none() {
            return self.create_refusal(now, initiation.initiator_id, &key);
        }
        if is_queued || !has_room {
            let is_busy = self.queue.get_delay(now, initiation.is_viewer) >= BUSY_QUEUE_DELAY;
            if is_busy && initiation.cookie == Cookie::default() {
                return Ok(create_cookie_reply(initiation.initiator_id, &self.create_cookie(now, source)));
            }
            if let Some(ResponseState::Pending { copy_count, max_response_length: length }) =
                self.responses.get_mut(&key)
            {
                *copy_count = (*copy_count + usize::from(max_response_length >= *length)).min(TOTAL_COPY_COUNT);
            }
            return if is_queued { Ok(Verdict::Queued) } else { Err(DropReason::HandshakeRateExceeded) };
        }
        if self.rate_limit.get_usage(now) > 0.5 {
            let cookie = self.create_cookie(now, source);
            if !is_equal_in_constant_time(&cookie, &initiation.cookie) {
                return Ok(create_cookie_reply(initiation.initiator_id, &cookie));
            }
            let bucket_index = self.get_bucket_index(source.ip());
            let source_rate = if self.rate_limit.get_usage(now) > 0.75 { FAIR_SOURCE_RATE } else { MAX_SOURCE_RATE };
            if !self.source_limits[bucket_index].consume_token(now, source_rate) {
                return Err(DropReason::HandshakeRateExceeded);
            }
        }
        // This follows the cookie, so that the repeat with a cookie is no second use of the token.
        if let Some(proof) = initiation.resumption.filter(|_| needs_proof)
            && !self.resumption_keys.accept_proof(now, &proof, ephemeral_key, None)
        {
            return self.create_refusal(now, initiation.initiator_id, &key);
        }
        if !self.rate_limit.consume_token(now, MAX_HANDSHAKE_RATE) {
            return Err(DropReason::HandshakeRateExceeded);
        }
        self.responses.insert(key, ResponseState::Pending { copy_count: 1, max_response_length });
        let Initiation { initiator_id, is_viewer, is_remote, noise_message, resumption, .. } = initiation;
        let (noise_message, is_resuming) = (noise_message.to_vec(), resumption.is_some());
        self.queue.push(
            QueuedInitiation {
                key,
                arrival: now,
                initiator_id,
                is_remote,
                is_resuming,
                noise_message,
                max_response_length,
            },
            is_viewer,
        );
        Ok(Verdict::Queued)
    }

    /// Returns whether an initiation waits.
    pub fn has_initiation(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn get_waiting_viewer_count(&self) -> usize {
        self.queue.get_viewer_count()
    }

    /// Returns whether a viewer's initiation has waited for `BUSY_QUEUE_DELAY`.
    pub fn has_viewer_backlog(&self, now: Instant) -> bool {
        self.queue.get_delay(now, true) >= BUSY_QUEUE_DELAY
    }

    pub fn has_resuming_crowd(&self) -> bool {
        self.queue.has_resumption_majority()
    }

    pub fn can_defer_initiations(&self, now: Instant) -> bool {
        self.queue.is_deferrable(now)
    }

    /// Drops the initiations that have waited too long, and returns their number. A repeated one is queued again.
    pub fn expire_initiations(&mut self, now: Instant) -> u64 {
        let mut expired_count = 0;
        while let Some(initiation) = self.queue.pop_expired(now) {
            self.responses.remove(&initiation.key);
            expired_count += 1;
        }
        expired_count
    }

    /// Runs the handshake of the next queued initiation, and returns its source, the response, the link, and how many copies
    /// of the response to send.
    /// `local_id` is for the new link, and `None` if there is no room for one.
    pub fn accept_initiation(
        &mut self,
        now: Instant,
        local_id: Option<ConnectionId>,
        answer_request: &mut dyn FnMut(&[u8]) -> Vec<u8>,
        entropy: &mut Entropy,
    ) -> Result<(SocketAddr, Vec<u8>, Box<Link>, usize), DropReason> {
        let initiation = self.queue.pop().ok_or(DropReason::UnexpectedHandshake)?;
        let QueuedInitiation { key, max_response_length, .. } = initiation;
        let (source, _) = key;
        // After a failure, a repeated initiation is queued again.
        let copy_count = match self.responses.remove(&key) {
            // The initiator's repeats are far apart by now, so each lost response would cost a tenth of P5's bound.
            Some(ResponseState::Pending { copy_count, .. }) if now >= initiation.arrival + BUSY_QUEUE_DELAY => {
                copy_count
            }
            _ => 1,
        };
        let responder_id = local_id.ok_or(DropReason::LinkLimitReached)?;
        let pattern = Pattern::NkResponder { identity: &self.identity, psk: None };
        let mut handshake = Handshake::new(pattern, &encode_prologue(initiation.initiator_id), entropy);
        let payload =
            handshake.read_message(&initiation.noise_message).map_err(|_| DropReason::UnauthenticatedDatagram)?;
        let (features, request) = decode_initiation_payload(&payload)?;
        let mut answer = if request.is_empty() { Vec::new() } else { answer_request(&request) };
        if answer.len() > get_max_answer_length(&request) || answer.len() + RESPONSE_OVERHEAD > max_response_length {
            answer.clear();
        }
        let features = self.features.negotiate(features);
        let payload = ResponsePayload { responder_id, features, load: self.load, answer: &answer };
        let noise_message =
            handshake.write_message(&codec::encode(&payload)).map_err(|_| DropReason::UnauthenticatedDatagram)?;
        let secrets = LinkSecrets::new(handshake.split(), features)?;
        let response = [&encode_prefix(PacketType::Response, initiation.initiator_id)[..], &noise_message].concat();
        self.responses.insert(key, ResponseState::Sent(response.clone()));
        self.response_expiries.push_back((now + RESPONSE_LIFETIME, key));
        let mut link = Link::new(now, &secrets, source, initiation.initiator_id, INITIAL_RTT, false);
        link.is_remote = initiation.is_remote;
        Ok((source, response, Box::new(link), copy_count))
    }

    /// An IPv6 source is its /64 prefix, since one host commonly has all of it.
    fn get_bucket_index(&self, address: IpAddr) -> usize {
        let tag = match address.to_canonical() {
            IpAddr::V4(address) => self.cookie_key.compute_tag(&address.octets()),
            IpAddr::V6(address) => self.cookie_key.compute_tag(&address.octets()[..8]),
        };
        usize::from(tag[0]) % SOURCE_BUCKET_COUNT
    }
}

#[test]
fn a_flood_from_few_addresses_leaves_handshakes_for_other_addresses() {
    let mut entropy = Entropy::from_seed(1);
    let mut responder = Responder::new(Identity::generate(&mut entropy), Features::SUPPORTED, &mut entropy);
    // The Noise message is invalid, which the responder finds only after the rate limits.
    let mut is_processed = |now, host: u8| {
        let (source, id) = (SocketAddr::from(([127, 0, 0, host], 1)), ConnectionId::default());
        let mut send_initiation = |cookie| {
            let initiation = Initiation {
                version: PROTOCOL_VERSION,
                initiator_id: id,
                cookie,
                is_viewer: true,
                is_remote: false,
                resumption: None,
                noise_message: &[0; 32],
            };
            match responder.handle_initiation(now, source, &codec::encode(&initiation))? {
                Verdict::Queued => responder
                    .accept_initiation(now, Some(id), &mut |_| Vec::new(), &mut entropy)
                    .map(|_| Verdict::Queued),
                verdict => Ok(verdict),
            }
        };
        let result = match send_initiation(Cookie::default()) {
            Ok(Verdict::Reply(reply)) => send_initiation(*reply.last_chunk().unwrap()),
            result => result,
        };
        matches!(result, Err(DropReason::UnauthenticatedDatagram))
    };
    let (mut flood_count, mut new_client_count) = (0, 0);
    for millisecond in 0..5000 {
        let now = Instant::from_micros(millisecond * 1000);
        flood_count += (0..16).filter(|host| is_processed(now, *host)).count();
        if millisecond >= 3000 && millisecond % 20 == 0 {
            new_client_count += usize::from(is_processed(now, (millisecond / 20) as u8));
        }
    }
    assert!(flood_count <= 7 * MAX_HANDSHAKE_RATE as usize + 1, "{flood_count} handshakes in 5 s");
    // About one new client in 16 shares a bucket with a flooding address.
    assert!(new_client_count >= 85, "{new_client_count} of 100 new clients");
}
