//! The publisher's end of a broadcast.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::bundle::Heartbeat;
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::key_update::NodeName;
use blindrelay_proto::{
    Counters, Entropy, Identity, Incarnation, Instant, KeyCursor, KeyUpdate, Now, Route, Serial, StreamHeader,
    StreamId, SubscriberId, Trust, codec,
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::admission::{HelloState, HelloTable};
use super::handshake::{Applicant, FinishedHandshake, HandshakeJob, HandshakeResult, HelloId};
use super::schedule::KeySchedule;
use super::sessions::{Session, SessionTable};
use super::signal::{Grant, PublisherMessage, PublisherSignal, Refusal, Verdict, ViewerMessage, ViewerSignal};
use super::tree::KeyTree;
use crate::audit::{Auditor, KeyLog, Scope, SecretName};
use crate::epoch::Epoch;
use crate::frame::{Frame, SealError};
use crate::output::{Output, SignalError, decode_signal};
use crate::sealer::FrameSealer;
use crate::wrap::SecretKey;

const MIN_GENERATION_INTERVAL: Duration = Duration::from_millis(400);
const MAX_GENERATION_INTERVAL: Duration = Duration::from_secs(10);
/// For this long after a restart, every viewer counts as a member since the restart. Viewers of the previous
/// incarnation buffer frames until their new handshake finishes, and no session identifies them.
const REJOIN_PERIOD: Duration = Duration::from_secs(30);
/// The most key updates that wait to be polled.
const MAX_UPDATE_COUNT: usize = 32;
/// Exceeds the length of a first handshake message with any ticket.
const MAX_HELLO_LENGTH: usize = 640;

/// What a publisher's application should act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderEvent {
    /// A viewer joined long after the newest keyframe.
    KeyframeRequested,
}

/// A publisher's sizes and totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderStats {
    /// Confirmed sessions, including those of viewers that vanished.
    pub session_count: usize,
    /// Sessions that wait for their third handshake message.
    pub unconfirmed_count: usize,
    /// Handshakes that are queued, running or waiting for the next generation.
    pub pending_handshake_count: usize,
    /// Subscribers with a revoked serial.
    pub revocation_count: usize,
    /// Replies that released keys.
    pub admission_count: u64,
    /// The newest generation that was created.
    pub generation: u64,
    /// The generation that seals frames.
    pub active_generation: u64,
    /// The total length of all key updates.
    pub key_update_bytes: u64,
}

/// One incarnation of a publisher: admits viewers, distributes keys and seals frames.
pub struct BroadcastSender {
    header: StreamHeader,
    identity: Identity,
    trust: Trust,
    entropy: Entropy,
    /// The start of this incarnation, unless it is the first of its channel.
    restarted_at: Option<Instant>,
    schedule: KeySchedule,
    tree: KeyTree,
    sessions: SessionTable,
    hellos: HelloTable,
    /// Finished handshakes that wait for a fresh roster view or for room in the next key update.
    deferred: VecDeque<(HelloId, Box<FinishedHandshake>)>,
    revoked_serials: FxHashMap<SubscriberId, Serial>,
    generation: u64,
    last_generation_at: Option<Instant>,
    /// Whether every generation is frozen.
    is_frozen: bool,
    updates: VecDeque<KeyUpdate>,
    admission_count: u64,
    key_update_bytes: u64,
    output: Output<SenderEvent>,
}

impl BroadcastSender {
    /// Starts an incarnation. `identity` must be new. Nothing is sealed and nobody admitted before the first view time.
    pub fn new(
        now: Now,
        channel: StreamId,
        incarnation_number: u64,
        identity: Identity,
        trust: Trust,
        entropy: Entropy,
    ) -> Self {
        let incarnation = Incarnation { number: incarnation_number, signing_key: identity.public().signing };
        let auditor = Auditor { scope: Scope { stream: channel, incarnation: incarnation_number }, key_log: None };
        Self {
            header: StreamHeader { channel, incarnation, exchange_key: identity.public().exchange },
            identity,
            trust,
            entropy,
            restarted_at: (incarnation_number > 1).then_some(now.instant),
            schedule: KeySchedule::new(FrameSealer::new(now.instant, auditor)),
            tree: KeyTree::new(),
            sessions: SessionTable::default(),
            hellos: HelloTable::default(),
            deferred: VecDeque::new(),
            revoked_serials: FxHashMap::default(),
            generation: 0,
            last_generation_at: None,
            is_frozen: false,
            updates: VecDeque::new(),
            admission_count: 0,
            key_update_bytes: 0,
            output: Output::new(),
        }
    }

    /// Reports all later secrets and seals to `key_log`. No secret exists before the first view time.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.schedule.sealer.auditor.key_log = Some(key_log);
    }

    /// Returns the header that announces this incarnation, for the publisher's credential to sign.
    pub fn header(&self) -> StreamHeader {
        self.header.clone()
    }

    /// Adopts a newer manifest. The tickets of an administrator that it revokes are treated as removed.
    pub fn set_trust(&mut self, trust: Trust) {
        let has_new_revocation = trust.list_revoked_keys().any(|key| !self.trust.is_revoked(key));
        self.trust = trust;
        if has_new_revocation {
            self.freeze();
            let sessions = self.sessions.iter().filter(|session| self.trust.is_revoked(&session.applicant.issuer));
            for leaf in sessions.map(|session| session.leaf).collect::<Vec<_>>() {
                self.evict(leaf, Some(Refusal::IssuerRevoked));
            }
        }
    }

    /// Merges revoked serials. A new one freezes every existing generation and evicts the ticket's sessions.
    ///
    /// Pass the revocations of a roster reply before the view time that the reply completes.
    pub fn handle_revocations(&mut self, revocations: &[(SubscriberId, Serial)]) {
        for &(subscriber, serial) in revocations {
            if serial <= self.get_revoked_serial(&subscriber) {
                continue;
            }
            self.revoked_serials.insert(subscriber, serial);
            self.freeze();
            let sessions =
                self.sessions.iter_subscriber(&subscriber).filter(|session| session.applicant.serial <= serial);
            for leaf in sessions.map(|session| session.leaf).collect::<Vec<_>>() {
                self.evict(leaf, Some(Refusal::Removed));
            }
        }
    }

    fn get_revoked_serial(&self, subscriber: &SubscriberId) -> Serial {
        self.revoked_serials.get(subscriber).copied().unwrap_or_default()
    }

    fn freeze(&mut self) {
        self.schedule.freeze(self.generation + 1);
        self.is_frozen = true;
    }

    /// Records that every removal confirmed before `view_time` was passed to `handle_revocations`.
    pub fn handle_view_time(&mut self, now: Now, view_time: Instant) {
        self.schedule.handle_view_time(view_time.min(now.instant));
        if self.generation == 0 {
            self.advance(now);
        }
        self.answer_handshakes(now);
    }

    /// Processes a viewer's signal. Replies go back along `route`.
    pub fn handle_signal(&mut self, now: Now, route: Route, signal: &[u8]) {
        let result = decode_signal(signal).and_then(|signal| match signal {
            _ if route.0.len() > Route::MAX_LENGTH => Err(SignalError::Malformed),
            ViewerSignal::Hello { incarnation, .. } if incarnation != self.header.incarnation.number => {
                Err(SignalError::UnknownIncarnation)
            }
            ViewerSignal::Hello { handshake, .. } => self.handle_hello(now, route, handshake),
            ViewerSignal::Session { leaf, sealed } => self.handle_session_signal(now.instant, route, leaf, sealed),
        });
        if let Err(error) = result {
            self.output.counters.increment(error);
        }
    }

    fn handle_hello(&mut self, now: Now, route: Route, message: &[u8]) -> Result<(), SignalError> {
        if message.len() > MAX_HELLO_LENGTH {
            return Err(SignalError::Malformed);
        }
        let id = truncate(&hash_parts("blindrelay hello", &[message]));
        match self.hellos.get_state(&id) {
            Some(HelloState::Running(reply_route)) => {
                *reply_route = route;
                Err(SignalError::Duplicate)
            }
            Some(HelloState::Answered { leaf, reply })
                if self.sessions.get(*leaf).is_some_and(|session| session.hello_id == id) =>
            {
                self.output.push_encoded_signal(route, reply.clone().ok_or(SignalError::Duplicate)?);
                Ok(())
            }
            _ => self.hellos.enqueue(now, id, route, message),
        }
    }

    fn handle_session_signal(
        &mut self,
        now: Instant,
        route: Route,
        leaf: u32,
        sealed: &[u8],
    ) -> Result<(), SignalError> {
        let session = self.sessions.get_mut(leaf).ok_or(SignalError::Unauthentic)?;
        let ViewerMessage::Challenge { nonce } = session.channel.open(sealed)? else {
            self.evict(leaf, None);
            return Ok(());
        };
        let sealer = &self.schedule.sealer;
        let response = PublisherMessage::Response { nonce, timestamp_ms: sealer.get_timestamp_ms(now) };
        let sealed = session.channel.seal(&response, &sealer.auditor);
        self.output.push_signal(route.clone(), &PublisherSignal::Session(&sealed));
        session.route = route;
        if !session.is_confirmed {
            let applicant = session.applicant;
            if let Some(HelloState::Answered { reply, .. }) = self.hellos.get_state(&session.hello_id) {
                *reply = None;
            }
            for older_leaf in self.sessions.confirm(leaf) {
                self.evict(older_leaf, None);
            }
            if let Some(oldest_leaf) = self.sessions.find_excess(&applicant) {
                self.evict(oldest_leaf, Some(Refusal::Replaced));
            }
        }
        Ok(())
    }

    /// Ends the session `leaf`, and tells the viewer the `reason` if there is one.
    fn evict(&mut self, leaf: u32, reason: Option<Refusal>) {
        let Some(mut session) = self.sessions.remove(leaf) else { return };
        self.tree.remove(leaf);
        if let Some(reason) = reason {
            self.output.counters.increment(reason);
            let sealed = session.channel.seal(&PublisherMessage::Evicted(reason), &self.schedule.sealer.auditor);
            self.output.push_signal(std::mem::take(&mut session.route), &PublisherSignal::Session(&sealed));
        }
    }

    /// Returns the next signal to send, with its route.
    pub fn poll_signal(&mut self) -> Option<(Route, Bytes)> {
        self.output.signals.pop_front()
    }

    /// Returns the next handshake to run. Jobs that are not polled wait in a bounded queue.
    pub fn poll_job(&mut self) -> Option<HandshakeJob> {
        let (hello_id, message, wall) = self.hellos.pop_queued()?;
        let (header, identity, trust) = (self.header(), self.identity.clone(), self.trust.clone());
        Some(HandshakeJob { hello_id, message, wall, header, identity, trust, entropy: self.entropy.fork() })
    }

    /// Admits or refuses the viewer of a finished job, at once or when the next key update has room for it.
    pub fn handle_job_result(&mut self, now: Now, result: HandshakeResult) {
        match result.handshake {
            Some(handshake) => self.deferred.push_back((result.hello_id, handshake)),
            None => {
                self.hellos.finish_running(&result.hello_id);
                self.output.counters.increment(SignalError::Unauthentic);
            }
        }
        self.answer_handshakes(now);
    }

    fn answer_handshakes(&mut self, now: Now) {
        // A ticket may have been removed since a stale view, so its handshake waits like the frames do.
        while self.generation > 0
            && self.schedule.is_view_fresh(now.instant)
            && self.tree.can_insert()
            && let Some((hello_id, handshake)) = self.deferred.pop_front()
        {
            if let Some(route) = self.hellos.finish_running(&hello_id) {
                self.answer_handshake(now, hello_id, route, *handshake);
            }
        }
    }

    /// Repeats the checks whose outcome may have changed since the job started, and adds those that need the tables.
    fn check_applicant(&self, now: Now, applicant: Applicant) -> Result<Applicant, Refusal> {
        if applicant.serial <= self.get_revoked_serial(&applicant.subscriber) {
            Err(Refusal::Removed)
        } else if self.trust.is_revoked(&applicant.issuer) {
            Err(Refusal::IssuerRevoked)
        } else if applicant.expiry <= now.wall {
            Err(Refusal::Expired)
        } else if self.sessions.is_replaced(&applicant) {
            Err(Refusal::Replaced)
        } else {
            Ok(applicant)
        }
    }

    /// The only step that releases keys.
    fn answer_handshake(&mut self, now: Now, hello_id: HelloId, route: Route, handshake: FinishedHandshake) {
        let FinishedHandshake { reply, mut channel, leaf_key, applicant } = handshake;
        let applicant = applicant.and_then(|applicant| self.check_applicant(now, applicant));
        if let Ok(applicant) = applicant
            && !self.sessions.has_room(&applicant)
        {
            self.output.counters.increment("unconfirmed_sessions_full");
            let Some(leaf) = self.sessions.find_earlier_attempt(&applicant) else { return };
            self.evict(leaf, None);
        }
        let verdict: Verdict = applicant.map(|applicant| self.create_grant(now.instant, &applicant, &leaf_key));
        channel.log_keys(&self.schedule.sealer.auditor);
        let sealed = channel.seal(&verdict, &self.schedule.sealer.auditor);
        let reply = Bytes::from(codec::encode(&PublisherSignal::Reply { handshake: &reply, sealed: &sealed }));
        self.output.push_encoded_signal(route.clone(), reply.clone());
        match applicant.and_then(|applicant| Ok((applicant, verdict?.cursor.leaf))) {
            Ok((applicant, leaf)) => {
                let admitted_at = now.instant;
                let session = Session { leaf, applicant, channel, route, hello_id, admitted_at, is_confirmed: false };
                self.sessions.insert(session);
                self.hellos.insert_answered(now.instant, hello_id, leaf, reply);
            }
            Err(refusal) => self.output.counters.increment(refusal),
        }
    }

    fn create_grant(&mut self, now: Instant, applicant: &Applicant, leaf_key: &SecretKey) -> Grant {
        let (leaf, next_generation) = (self.tree.insert(leaf_key), self.generation + 1);
        let name = SecretName::Tree { node: NodeName::on_path(leaf, 0), generation: next_generation };
        self.schedule.sealer.auditor.log_secret(name, &**leaf_key);
        self.admission_count += 1;
        if self.schedule.poll_keyframe_request(now) {
            self.output.push_event(SenderEvent::KeyframeRequested);
        }
        let member_since = (self.restarted_at.filter(|restarted_at| now < *restarted_at + REJOIN_PERIOD))
            .or_else(|| self.sessions.find_device(applicant).map(|session| session.admitted_at));
        Grant {
            cursor: KeyCursor { incarnation: self.header.incarnation.number, leaf, next_generation },
            timestamp_ms: self.schedule.sealer.get_timestamp_ms(now),
            epochs: self.schedule.collect_epochs(now, member_since),
        }
    }

    fn create_generation(&mut self, now: Instant) {
        self.generation += 1;
        self.last_generation_at = Some(now);
        self.is_frozen = false;
        let auditor = &self.schedule.sealer.auditor;
        let secret = SecretKey::new(self.entropy.generate_array());
        let epoch = Epoch::from_generation(self.generation, &*secret);
        auditor.log_epoch(&epoch);
        let commit = self.tree.commit(self.generation, &secret, &mut self.entropy, auditor);
        let update = commit.sign_update(auditor.scope, self.generation, &secret, &self.identity);
        if let Some(key_log) = &auditor.key_log {
            key_log.log_key_update(&self.header, &update);
        }
        self.key_update_bytes += update.bytes().len() as u64;
        // An incomplete commit only carries tree keys. Its secret never seals a frame.
        if commit.is_complete {
            self.schedule.push_generation(now, epoch, update.bytes().len());
        }
        if self.updates.len() == MAX_UPDATE_COUNT {
            self.updates.pop_front();
            self.output.counters.increment("key_update_queue_full");
        }
        self.updates.push_back(update);
    }

    /// Returns the next key update for the ingest relay.
    pub fn poll_key_update(&mut self) -> Option<KeyUpdate> {
        self.updates.pop_front()
    }

    /// Records that the ingest relay has the updates up to `generation`, which starts their lead time.
    pub fn handle_update_stored(&mut self, now: Now, generation: u64) {
        self.schedule.handle_update_stored(now.instant, generation);
    }

    /// Seals `frame` into the open bundle and returns its counter. Read `now` after receiving the payload.
    pub fn seal_frame(&mut self, now: Now, frame: &Frame) -> Result<u64, SealError> {
        self.schedule.seal_frame(now.instant, frame).inspect_err(|error| self.output.counters.increment(*error))
    }

    /// Returns whether no generation is valid at `now`.
    pub fn is_paused(&self, now: Now) -> bool {
        self.schedule.is_paused(now.instant)
    }

    /// Returns whether the bundle must be finished before the next frame.
    pub fn is_bundle_full(&self) -> bool {
        self.schedule.sealer.is_bundle_full()
    }

    /// Signs and returns the open bundle. Without frames it is a heartbeat.
    pub fn finish_bundle(&mut self, now: Now) -> Bytes {
        let heartbeat = Heartbeat {
            timestamp_ms: self.schedule.sealer.get_timestamp_ms(now.instant),
            is_paused: !self.schedule.is_view_fresh(now.instant),
        };
        self.schedule.sealer.finish_bundle(Some(&self.identity), Some(heartbeat))
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<SenderEvent> {
        self.output.events.pop_front()
    }

    /// Expires sessions, and creates a generation if one is due.
    pub fn advance(&mut self, now: Now) {
        while let Some(leaf) = self.sessions.find_expired(now.wall) {
            self.evict(leaf, Some(Refusal::Expired));
        }
        while let Some((id, state)) = self.hellos.pop_expired(now.instant) {
            match state {
                HelloState::Running(_) => self.output.counters.increment("handshake_expired"),
                HelloState::Answered { leaf, .. } => {
                    if self.sessions.get(leaf).is_some_and(|session| session.hello_id == id && !session.is_confirmed) {
                        self.output.counters.increment("unconfirmed_session_expired");
                        self.evict(leaf, None);
                    }
                }
            }
        }
        while self.deferred.pop_front_if(|(id, _)| self.hellos.get_state(id).is_none()).is_some() {}
        if self.poll_timeout().is_some_and(|deadline| deadline <= now.instant) {
            self.create_generation(now.instant);
            self.answer_handshakes(now);
        }
        self.schedule.refresh(now.instant);
    }

    /// Returns when the next generation is due. Expiries need no timer: they matter only to the next generation.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let is_urgent = self.is_frozen || self.tree.needs_commit();
        let interval = if is_urgent { MIN_GENERATION_INTERVAL } else { MAX_GENERATION_INTERVAL };
        self.schedule.has_view().then(|| self.last_generation_at.map_or(Instant::ZERO, |time| time + interval))
    }

    /// Returns the current sizes and totals.
    pub fn get_stats(&self) -> SenderStats {
        SenderStats {
            session_count: self.sessions.get_confirmed_count(),
            unconfirmed_count: self.sessions.get_unconfirmed_count(),
            pending_handshake_count: self.hellos.get_running_count(),
            revocation_count: self.revoked_serials.len(),
            admission_count: self.admission_count,
            generation: self.generation,
            active_generation: self.schedule.sealer.get_generation(),
            key_update_bytes: self.key_update_bytes,
        }
    }

    /// Returns the counts of dropped input and refused viewers.
    pub fn counters(&self) -> &Counters {
        &self.output.counters
    }
}
