//! A key distributor: admits viewers, keeps their sessions, and publishes secrets through the key tree.
//!
//! It does not know what the secrets are for. Its owner passes each to `publish_secret`, and supplies the earlier ones
//! for each grant.

mod admission;
mod departures;
mod earlier_runs;
mod handshake;
mod hello_table;
mod membership;
mod questions;
mod relay_wait;
mod sessions;
mod tree;

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::bundle::Heartbeat;
use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Counters, Entropy, Identity, Instant, KeyUpdate, Now, Route, Serial, StreamHeader, SubscriberId, VerifyingKey,
};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::admission::Admission;
use self::departures::Departures;
use self::earlier_runs::EarlierRuns;
use self::handshake::{FinishedHandshake, HelloId};
pub use self::handshake::{HandshakeJob, HandshakeResult};
use self::hello_table::HelloTable;
use self::membership::ProbeRound;
use self::questions::QuestionQueue;
use self::relay_wait::RelayWait;
use self::sessions::SessionTable;
use self::tree::{Commit, KeyTree};
use super::limits::VALIDITY;
use super::signal::{Refusal, ViewerSignal};
use crate::audit::{Auditor, Scope};
use crate::output::{Output, SignalError, decode_signal};
use crate::wrap::SecretKey;

/// The interval between generations that only enter joiners into the key tree.
const INSERTION_INTERVAL: Duration = Duration::from_millis(200);
/// No generation is created while this many updates are on their way to a relay, so a slow uplink merges them.
const MAX_UNSTORED_UPDATE_COUNT: u64 = 2;
/// The same for shares, which cannot be merged. It exceeds the draws in any round trip at which a roster view stays fresh.
const MAX_UNSTORED_SHARE_UPDATE_COUNT: u64 = 6;

/// A publisher's sizes and totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct SenderStats {
    /// Confirmed sessions, including those of viewers that ended without a leave signal.
    pub session_count: usize,
    /// Sessions that wait for their third handshake message.
    pub unconfirmed_count: usize,
    /// Handshakes that are queued, running or waiting for their reply.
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
    /// Devices that were evicted or refused because their ticket was in use on too many others.
    pub replaced_device_count: u64,
}

/// Describes the update that [`Distributor::publish_secret`] has queued.
pub struct Publication {
    /// False if evictions remain for the next update, so that evicted viewers can unwrap the secret.
    pub is_complete: bool,
    pub length: usize,
}

/// The audience of one incarnation.
pub struct Distributor {
    pub(super) auditor: Auditor,
    header: StreamHeader,
    identity: Identity,
    entropy: Entropy,
    started_at: Instant,
    view_time: Option<Instant>,
    tree: KeyTree,
    sessions: SessionTable,
    departures: Departures,
    hellos: HelloTable,
    /// They wait for a fresh roster view, and for room on the uplink and in the next key update.
    finished_handshakes: VecDeque<(HelloId, Box<FinishedHandshake>)>,
    earlier_runs: EarlierRuns,
    /// Signals that are addressed by leaf instead of by route.
    leaf_signals: VecDeque<(u32, Bytes)>,
    relay_wait: RelayWait,
    questions: QuestionQueue,
    /// In the order of their deadlines, and at most one for each ticket.
    probe_rounds: VecDeque<ProbeRound>,
    revoked_serials: FxHashMap<SubscriberId, Serial>,
    revoked_issuers: FxHashSet<VerifyingKey>,
    /// The generation of the newest update.
    generation: u64,
    /// The newest generation whose update a relay has.
    stored_generation: u64,
    last_update_at: Instant,
    /// Whether a leaf was evicted since the last call of `take_eviction`.
    has_eviction: bool,
    updates: VecDeque<KeyUpdate>,
    admission_count: u64,
    key_update_bytes: u64,
    output: Output<()>,
}

impl Distributor {
    /// `identity` is that of the incarnation of `header`. Nobody is admitted before the first update.
    pub(super) fn new(now: Instant, header: StreamHeader, identity: Identity, entropy: Entropy) -> Self {
        let scope = Scope { stream: header.channel, incarnation: header.incarnation.number };
        Self {
            auditor: Auditor { scope, key_log: None },
            header,
            identity,
            entropy,
            started_at: now,
            view_time: None,
            tree: KeyTree::new(),
            sessions: SessionTable::default(),
            departures: Departures::default(),
            hellos: HelloTable::default(),
            finished_handshakes: VecDeque::new(),
            earlier_runs: EarlierRuns::default(),
            leaf_signals: VecDeque::new(),
            relay_wait: RelayWait::default(),
            questions: QuestionQueue::default(),
            probe_rounds: VecDeque::new(),
            revoked_serials: FxHashMap::default(),
            revoked_issuers: FxHashSet::default(),
            generation: 0,
            stored_generation: 0,
            last_update_at: Instant::ZERO,
            has_eviction: false,
            updates: VecDeque::new(),
            admission_count: 0,
            key_update_bytes: 0,
            output: Output::new(),
        }
    }

    /// Returns the header of the stream that carries the updates and signals.
    pub fn header(&self) -> &StreamHeader {
        &self.header
    }

    pub(super) fn generation(&self) -> u64 {
        self.generation
    }

    pub(super) fn stored_generation(&self) -> u64 {
        self.stored_generation
    }

    pub(super) fn view_time(&self) -> Option<Instant> {
        self.view_time
    }

    pub(super) fn has_members(&self) -> bool {
        self.sessions.get_confirmed_count() + self.sessions.get_unconfirmed_count() > 0
    }

    /// Returns whether a device of `subscriber` has a session.
    pub fn has_session(&self, subscriber: &SubscriberId) -> bool {
        self.sessions.iter_subscriber(subscriber).next().is_some()
    }

    fn get_timestamp_ms(&self, now: Instant) -> u64 {
        (now - self.started_at).as_millis() as u64
    }

    /// Records that every removal confirmed before `view_time` was passed to `handle_revocations`.
    pub(super) fn handle_view_time(&mut self, view_time: Instant) {
        self.view_time = self.view_time.max(Some(view_time));
    }

    pub(super) fn is_view_fresh(&self, now: Instant) -> bool {
        self.view_time.is_some_and(|view_time| now < view_time + VALIDITY)
    }

    /// Returns the age of the newest roster view.
    pub fn get_view_age(&self, now: Now) -> Option<Duration> {
        self.view_time.map(|view_time| now.instant - view_time)
    }

    /// Processes a viewer's signal. Replies go back along `route`.
    pub fn handle_signal(&mut self, now: Now, route: Route, signal: &[u8]) {
        let result = decode_signal(signal).and_then(|decoded| match decoded {
            _ if route.0.len() > Route::MAX_LENGTH => Err(SignalError::Malformed),
            ViewerSignal::Hello { incarnation, .. } if incarnation != self.header.incarnation.number => {
                Err(SignalError::UnknownIncarnation)
            }
            ViewerSignal::Hello { .. } => self.handle_hello(now, route, signal),
            ViewerSignal::Session { leaf, sealed } => self.handle_session_signal(now, route, leaf, sealed),
        });
        if let Err(error) = result {
            self.output.counters.increment(error);
        }
    }

    /// Returns the next signal to send, with its route. First replies to hellos come from `poll_reply` instead.
    pub fn poll_signal(&mut self) -> Option<(Route, Bytes)> {
        self.output.signals.pop_front()
    }

    /// Returns the next signal that travels along the stream to every relay, with the leaf of its viewer.
    pub fn poll_leaf_signal(&mut self) -> Option<(u32, Bytes)> {
        self.leaf_signals.pop_front()
    }

    /// Returns the next key update for the ingest relay.
    pub fn poll_key_update(&mut self) -> Option<KeyUpdate> {
        self.updates.pop_front()
    }

    /// Returns the oldest generation whose update no relay has acknowledged.
    pub fn get_unstored_generation(&self) -> Option<u64> {
        (self.stored_generation < self.generation).then_some(self.stored_generation + 1)
    }

    /// Returns whether there is a roster view, and relays have acknowledged enough updates for another.
    pub(super) fn can_publish(&self) -> bool {
        self.view_time.is_some() && self.generation - self.stored_generation < MAX_UNSTORED_UPDATE_COUNT
    }

    /// Like `can_publish`, for an update with a share.
    pub(super) fn can_publish_share(&self) -> bool {
        self.view_time.is_some() && self.generation - self.stored_generation < MAX_UNSTORED_SHARE_UPDATE_COUNT
    }

    /// Returns when an update is due only because many joiners wait to enter the key tree.
    pub(super) fn get_insertion_time(&self) -> Option<Instant> {
        self.tree.has_many_insertions().then(|| self.last_update_at + INSERTION_INTERVAL)
    }

    /// Commits the changes of the key tree, and queues the update that gives `secret` to its members.
    pub(super) fn publish_secret(&mut self, now: Instant, secret: &SecretKey) -> Publication {
        let commit = self.commit_tree(now, secret);
        self.queue_update(&commit, None, secret)
    }

    /// Like `publish_secret`, for the `share` with `label`. Returns false if that must wait for a relay's acknowledgement.
    ///
    /// The sender may use a share whatever this distributor does, so it follows only the commit of the last eviction.
    pub(super) fn publish_share(&mut self, now: Instant, label: ShareLabel, share: &SecretKey) -> bool {
        while self.can_publish_share() {
            let commit = self.commit_tree(now, share);
            if commit.is_complete {
                self.queue_update(&commit, Some(label), share);
                return true;
            }
            let filler = SecretKey::new(self.entropy.generate_array());
            self.queue_update(&commit, None, &filler);
        }
        false
    }

    /// Publishes the changes of the key tree without a share.
    pub(super) fn publish_tree(&mut self, now: Instant) {
        let filler = SecretKey::new(self.entropy.generate_array());
        self.publish_secret(now, &filler);
    }

    fn commit_tree(&mut self, now: Instant, secret: &SecretKey) -> Commit {
        self.generation += 1;
        self.last_update_at = now;
        self.tree.commit(self.generation, secret, &mut self.entropy, &self.auditor)
    }

    fn queue_update(&mut self, commit: &Commit, label: Option<ShareLabel>, secret: &SecretKey) -> Publication {
        let update = commit.sign_update(self.auditor.scope, self.generation, label, secret, &self.identity);
        if let Some(key_log) = &self.auditor.key_log {
            key_log.log_key_update(&self.header, &update);
        }
        let length = update.bytes().len();
        self.key_update_bytes += length as u64;
        self.updates.push_back(update);
        Publication { is_complete: commit.is_complete, length }
    }

    /// Records that a relay has the updates up to `generation`, and returns the newest one that a relay has.
    pub(super) fn handle_update_stored(&mut self, generation: u64) -> u64 {
        // An update that has not been polled cannot have reached a relay.
        let generation = generation.min(self.generation - self.updates.len() as u64);
        self.stored_generation = self.stored_generation.max(generation);
        self.stored_generation
    }

    /// Treats the existing updates as stored, because no viewer needs them.
    pub(super) fn skip_storage(&mut self) {
        self.stored_generation = self.generation;
    }

    pub(super) fn has_eviction(&self) -> bool {
        self.has_eviction
    }

    /// Returns whether a viewer that holds the published secrets has been evicted since the last call.
    pub(super) fn take_eviction(&mut self) -> bool {
        std::mem::take(&mut self.has_eviction)
    }

    /// Records that any viewer may have a clock proof of `now`, so that none counts as exited for its silence.
    pub(super) fn record_clock_proof(&mut self, now: Instant) {
        self.sessions.last_proof_at = now;
    }

    pub(super) fn create_heartbeat(&self, now: Now) -> Heartbeat {
        Heartbeat {
            timestamp_ms: self.get_timestamp_ms(now.instant),
            pause_time: (!self.is_view_fresh(now.instant)).then_some(now.wall),
            admission_delay_ms: self.get_admission_delay(now).as_millis().try_into().unwrap_or(u32::MAX),
            ..Heartbeat::default()
        }
    }

    /// Expires sessions, handshakes and questions.
    pub(super) fn advance(&mut self, now: Now) {
        self.expire_sessions(now);
        self.advance_earlier_runs(now.instant);
        self.expire_hellos(now.instant);
        self.questions.expire_entries(now.instant, &mut self.output.counters);
    }

    /// Returns when `advance` must run next. Expiries need no timer: they matter only to the next update.
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.probe_rounds.front().map(|round| round.deadline), self.earlier_runs.poll_timeout()])
    }

    /// Returns the current sizes and totals. `active_generation` is 0.
    pub fn get_stats(&self) -> SenderStats {
        SenderStats {
            session_count: self.sessions.get_confirmed_count(),
            unconfirmed_count: self.sessions.get_unconfirmed_count(),
            pending_handshake_count: self.hellos.get_running_count(),
            revocation_count: self.revoked_serials.len(),
            admission_count: self.admission_count,
            generation: self.generation,
            active_generation: 0,
            key_update_bytes: self.key_update_bytes,
            replaced_device_count: self.output.counters.get(Refusal::Replaced.into()),
        }
    }

    /// Returns the counts of dropped input and refused viewers.
    pub fn counters(&self) -> &Counters {
        &self.output.counters
    }

    pub(super) fn counters_mut(&mut self) -> &mut Counters {
        &mut self.output.counters
    }
}

#[test]
fn share_follows_only_the_commit_of_the_last_eviction() {
    use blindrelay_proto::{StreamId, StreamKind};

    let mut entropy = Entropy::from_seed(1);
    let identity = Identity::generate(&mut entropy);
    let header = StreamHeader::new(StreamId([1; 16]), 1, identity.public(), StreamKind::Media);
    let mut distributor = Distributor::new(Instant::ZERO, header, identity, entropy);
    distributor.handle_view_time(Instant::ZERO);
    let leaves: Vec<_> = (0..120_000).map(|_| distributor.tree.insert(&SecretKey::default())).collect();
    distributor.commit_tree(Instant::ZERO, &SecretKey::default());
    distributor.skip_storage();
    leaves.into_iter().step_by(4).for_each(|leaf| distributor.tree.remove(leaf));
    let label = ShareLabel { incarnation: 1, generation: 1 };
    assert!(distributor.publish_share(Instant::ZERO, label, &SecretKey::new([7; 16])));
    assert_eq!(Vec::from_iter(distributor.updates.iter().map(KeyUpdate::label)), [None, Some(label)]);
}
