//! Records what senders sealed (P2), what removed viewers knew (P3), and the secrets to search for (P1).

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use blindrelay_e2ee::KeyLog;
use blindrelay_e2ee::audit::{Fingerprint, Scope, SealRecord, SecretName};
use blindrelay_proto::id::truncate;
use blindrelay_proto::key_update::NodeName;
use blindrelay_proto::{KeyUpdate, StreamHeader};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Recorder, RunTime};

/// A viewer's record keeps this many of its newest epoch keys. Older ones open only older frames.
const KEPT_EPOCH_COUNT: usize = 4;
/// One viewer in this many reports all its secrets for P1, so that a machine without the publisher has keys to search for.
const SECRET_SAMPLING_INTERVAL: u64 = 61;

/// The leak search matches this many bytes of a secret or of the marker.
pub const PATTERN_LENGTH: usize = 16;
/// The first bytes of a secret, or the marker.
pub type Pattern = [u8; PATTERN_LENGTH];

/// Locks `mutex`, whose holders never panic.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

/// The nonces `salt ^ counter` of consecutive counters under one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NonceRun {
    /// Identifies the key.
    pub fingerprint: [u8; 8],
    /// The last eight bytes of the nonce with counter 0.
    pub salt: [u8; 8],
    /// The first counter.
    pub first_counter: u64,
    /// The number of nonces.
    pub count: u32,
}

impl NonceRun {
    /// Returns the run of one `nonce`. The `counter` only affects how well runs coalesce.
    fn new(key: Fingerprint, nonce: [u8; 12], counter: u64) -> Self {
        // The first four bytes vary with a frame's timestamp. Nonces that differ only there count as a reuse.
        let fingerprint = truncate(&key);
        let salt = (u64::from_be_bytes(truncate(&nonce[4..])) ^ counter).to_be_bytes();
        Self { fingerprint, salt, first_counter: counter, count: 1 }
    }

    pub(super) fn for_signal(key: Fingerprint, nonce: [u8; 12]) -> Self {
        Self::new(key, nonce, u64::from_be_bytes(truncate(&nonce[4..])))
    }

    /// Iterates over the last eight bytes of each nonce.
    pub fn iterate_nonces(&self) -> impl Iterator<Item = u64> + use<> {
        let (salt, first_counter) = (u64::from_be_bytes(self.salt), self.first_counter);
        (0..self.count).map(move |offset| salt ^ first_counter.wrapping_add(offset.into()))
    }

    /// Appends `next` if it continues this run.
    fn try_extend(&mut self, next: &Self) -> bool {
        let next_counter = self.first_counter.wrapping_add(self.count.into());
        let is_next = (self.fingerprint, self.salt, next_counter) == (next.fingerprint, next.salt, next.first_counter);
        self.count += if is_next { next.count } else { 0 };
        is_next
    }
}

/// Stands for the frames of one epoch, which one key opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedFrame {
    /// When the epoch's last frame was sealed.
    pub send_time: RunTime,
    /// The SFrame metadata of the epoch's shortest frame.
    pub metadata: Bytes,
    /// The SFrame ciphertext of that frame.
    pub ciphertext: Bytes,
}

/// What one instance of a publisher sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderInstance {
    /// Verifies the key updates.
    pub header: Option<StreamHeader>,
    /// The channel secret, which every removed viewer keeps. It is empty without key distributors.
    pub channel_secret: Bytes,
    /// Every key update, with the time at which it was made.
    pub key_updates: Vec<(RunTime, Bytes)>,
    /// By key ID.
    pub last_frames: BTreeMap<u64, SealedFrame>,
}

impl SenderInstance {
    fn add_frame(&mut self, key_id: u64, frame: SealedFrame) {
        let kept = self.last_frames.entry(key_id).or_insert_with(|| frame.clone());
        let send_time = kept.send_time.max(frame.send_time);
        if frame.ciphertext.len() < kept.ciphertext.len() {
            *kept = frame;
        }
        kept.send_time = send_time;
    }

    fn merge(&mut self, other: Self) {
        self.header = self.header.take().or(other.header);
        self.channel_secret = std::mem::take(&mut self.channel_secret).max(other.channel_secret);
        self.key_updates.extend(other.key_updates);
        other.last_frames.into_iter().for_each(|(key_id, frame)| self.add_frame(key_id, frame));
    }
}

/// What a secret can be tried on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SecretKind {
    /// The wraps under this node of the key tree.
    TreeNode {
        /// The distance from the leaves.
        height: u8,
        /// The index among the nodes of this height.
        index: u32,
    },
    /// Frames, as a base key.
    Epoch,
}

impl From<NodeName> for SecretKind {
    fn from(NodeName { height, index }: NodeName) -> Self {
        Self::TreeNode { height, index }
    }
}

/// A secret that a viewer held.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Secret {
    /// What it can be tried on.
    pub kind: SecretKind,
    /// Its value.
    pub bytes: SmallVec<[u8; 32]>,
}

/// The secrets of one instance of a viewer that was removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedViewer {
    /// The index of the stream.
    pub stream: u32,
    /// Identifies the subscriber within the run.
    pub subscriber: u64,
    /// Every leaf key, then the newest path and epoch keys. Older path keys follow from the leaf keys and the updates.
    pub secrets: Vec<Secret>,
}

/// The part of a record that concerns keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    /// Every frame and signal that a publisher or call party sealed.
    pub nonce_runs: Vec<NonceRun>,
    /// By stream and instance.
    pub instances: BTreeMap<(u32, u32), SenderInstance>,
    /// The attacker's pool.
    pub removed_viewers: Vec<RemovedViewer>,
    /// What no relay may hold. The search on each machine takes them out of the record.
    pub secrets: Vec<Pattern>,
    /// The same, as sampled viewers learned them.
    pub viewer_secrets: Vec<Pattern>,
    /// The publishers' secrets that no key distributor may hold: channel secrets, and the keys of epochs and frames.
    pub frame_secrets: Vec<Pattern>,
    /// Every secret that a key distributor made or received.
    pub distributor_secrets: Vec<Pattern>,
    /// Every key update of a key distributor, with the time at which it was made.
    pub distributor_updates: Vec<(RunTime, StreamHeader, Bytes)>,
}

impl KeyRecord {
    pub(super) fn merge(&mut self, other: Self) {
        other.nonce_runs.into_iter().for_each(|run| self.add_run(run));
        other.instances.into_iter().for_each(|(id, instance)| self.instances.entry(id).or_default().merge(instance));
        self.removed_viewers.extend(other.removed_viewers);
        self.secrets.extend(other.secrets);
        self.viewer_secrets.extend(other.viewer_secrets);
        self.frame_secrets.extend(other.frame_secrets);
        self.distributor_secrets.extend(other.distributor_secrets);
        self.distributor_updates.extend(other.distributor_updates);
    }

    fn add_run(&mut self, run: NonceRun) {
        if self.nonce_runs.last_mut().is_some_and(|last| last.try_extend(&run)) {
            return;
        }
        // Senders interleave, so their runs are joined before the vector grows.
        if self.nonce_runs.len() == self.nonce_runs.capacity() {
            self.coalesce_runs();
            self.nonce_runs.reserve(self.nonce_runs.len());
        }
        self.nonce_runs.push(run);
    }

    /// Sorts the runs and joins those that continue each other.
    pub(crate) fn coalesce_runs(&mut self) {
        self.nonce_runs.sort();
        self.nonce_runs.dedup_by(|next, previous| previous.try_extend(next));
    }
}

/// Describes a sender.
#[derive(Clone, Copy, Debug)]
pub struct SenderInfo {
    /// The index of a publisher's stream, or `None` for a call party.
    pub stream: Option<u32>,
    /// How often the sender had been restarted.
    pub instance: u32,
}

/// What a sender reported since its last step.
#[derive(Default)]
struct SenderOutput {
    keys: KeyRecord,
    instance: SenderInstance,
}

struct SenderLog {
    is_broadcast: bool,
    output: Mutex<SenderOutput>,
}

impl KeyLog for SenderLog {
    fn log_secret(&self, _scope: Scope, name: SecretName, secret: &[u8]) {
        let output = &mut *lock(&self.output);
        output.keys.secrets.extend(secret.first_chunk());
        if self.is_broadcast && matches!(name, SecretName::Channel | SecretName::Epoch(_) | SecretName::Frame(_)) {
            output.keys.frame_secrets.extend(secret.first_chunk());
        }
        if name == SecretName::Channel {
            output.instance.channel_secret = Bytes::copy_from_slice(secret);
        }
    }

    fn log_seal(&self, _scope: Scope, record: &SealRecord) {
        lock(&self.output).keys.add_run(NonceRun::new(record.key_fingerprint, record.nonce, record.counter));
    }

    fn log_signal_seal(&self, key_fingerprint: Fingerprint, nonce: [u8; 12]) {
        lock(&self.output).keys.add_run(NonceRun::for_signal(key_fingerprint, nonce));
    }

    fn log_ciphertext(&self, key_id: u64, metadata: &[u8], ciphertext: &[u8]) {
        if self.is_broadcast {
            let [metadata, ciphertext] = [metadata, ciphertext].map(Bytes::copy_from_slice);
            lock(&self.output)
                .instance
                .add_frame(key_id, SealedFrame { send_time: RunTime::ZERO, metadata, ciphertext });
        }
    }

    fn log_key_update(&self, header: &StreamHeader, update: &KeyUpdate) {
        let instance = &mut lock(&self.output).instance;
        instance.header = Some(header.clone());
        instance.key_updates.push((RunTime::ZERO, update.bytes().clone()));
    }
}

/// The recorder of one instance of a publisher, or of the sending direction of one instance of a call party.
pub struct SenderRecorder {
    info: SenderInfo,
    log: Arc<SenderLog>,
    paused_since: Option<RunTime>,
}

impl SenderRecorder {
    /// Returns the recorder of a sender that has sent nothing.
    pub fn new(info: SenderInfo) -> Self {
        let log = Arc::new(SenderLog { is_broadcast: info.stream.is_some(), output: Mutex::default() });
        Self { info, log, paused_since: None }
    }

    /// Attributes later output to `instance`.
    pub fn set_instance(&mut self, instance: u32) {
        self.info.instance = instance;
    }

    /// Returns the audit hook to install in the sender.
    pub fn create_log(&self) -> Arc<dyn KeyLog> {
        self.log.clone()
    }

    /// Records what the sender has done since the last call. `now` is the clock reading that the sender was given.
    pub fn record_output(&mut self, recorder: &mut Recorder, now: RunTime) {
        let (output, keys) = (&mut *lock(&self.log.output), &mut recorder.record.keys);
        output.keys.nonce_runs.drain(..).for_each(|run| keys.add_run(run));
        keys.secrets.append(&mut output.keys.secrets);
        keys.frame_secrets.append(&mut output.keys.frame_secrets);
        if let Some(stream) = self.info.stream.filter(|_| output.instance != SenderInstance::default()) {
            let mut instance = std::mem::take(&mut output.instance);
            instance.key_updates.iter_mut().for_each(|(time, _)| *time = now);
            instance.last_frames.values_mut().for_each(|frame| frame.send_time = now);
            keys.instances.entry((stream, self.info.instance)).or_default().merge(instance);
        }
    }

    /// Records whether the sender refused the frame that it was given at `now`. Only a publisher's pauses count.
    pub fn record_pause(&mut self, recorder: &mut Recorder, now: RunTime, is_paused: bool) {
        let previous = std::mem::replace(&mut self.paused_since, is_paused.then_some(now));
        if let (Some(start), Some(_)) = (previous, self.info.stream) {
            recorder.record.paused_us += (now - start).as_micros() as u64;
        }
    }
}

#[derive(Default)]
struct ViewerSecrets {
    leaf_keys: Vec<Secret>,
    /// By height.
    path_keys: BTreeMap<u8, Secret>,
    epoch_keys: VecDeque<Secret>,
    /// Every secret, in a viewer that is sampled for P1.
    patterns: Option<Vec<Pattern>>,
}

struct ViewerLog(Mutex<ViewerSecrets>);

impl KeyLog for ViewerLog {
    fn log_secret(&self, _scope: Scope, name: SecretName, secret: &[u8]) {
        let secrets = &mut *lock(&self.0);
        if let Some(patterns) = &mut secrets.patterns {
            patterns.extend(secret.first_chunk());
        }
        let create_secret = |kind| Secret { kind, bytes: secret.into() };
        match name {
            SecretName::Tree { node, .. } if node.height == 0 => secrets.leaf_keys.push(create_secret(node.into())),
            SecretName::Tree { node, .. } => drop(secrets.path_keys.insert(node.height, create_secret(node.into()))),
            SecretName::Epoch(_) if secrets.epoch_keys.iter().all(|key| *key.bytes != *secret) => {
                secrets.epoch_keys.truncate(KEPT_EPOCH_COUNT - 1);
                secrets.epoch_keys.push_front(create_secret(SecretKind::Epoch));
            }
            SecretName::Epoch(_)
            | SecretName::Frame(_)
            | SecretName::Session
            | SecretName::Channel
            | SecretName::Share(_) => {}
        }
    }
}

/// Keeps the secrets that a viewer learns, although the viewer itself erases them.
pub struct ViewerKeys {
    stream: u32,
    subscriber: u64,
    log: Arc<ViewerLog>,
}

impl ViewerKeys {
    /// Returns an empty collection. `subscriber` identifies the viewer's subscriber within the run.
    pub fn new(stream: u32, subscriber: u64) -> Self {
        let patterns = subscriber.is_multiple_of(SECRET_SAMPLING_INTERVAL).then(Vec::new);
        Self {
            stream,
            subscriber,
            log: Arc::new(ViewerLog(Mutex::new(ViewerSecrets { patterns, ..Default::default() }))),
        }
    }

    /// Returns the audit hook to install in the viewer, and in any later instance of it.
    pub fn create_log(&self) -> Arc<dyn KeyLog> {
        self.log.clone()
    }

    /// Hands the secrets to the attacker. Call it for a removed viewer when it can learn nothing more.
    pub fn record_removal(&self, recorder: &mut Recorder) {
        let held = lock(&self.log.0);
        let secrets = held.leaf_keys.iter().chain(held.path_keys.values()).chain(&held.epoch_keys).cloned().collect();
        recorder.record.keys.removed_viewers.push(RemovedViewer {
            stream: self.stream,
            subscriber: self.subscriber,
            secrets,
        });
    }

    /// Adds the secrets of a sampled viewer to those that P1 searches for. Call it for every viewer when it ends.
    pub fn record_secrets(&self, recorder: &mut Recorder) {
        if let Some(patterns) = &mut lock(&self.log.0).patterns {
            recorder.record.keys.viewer_secrets.append(patterns);
        }
    }
}
