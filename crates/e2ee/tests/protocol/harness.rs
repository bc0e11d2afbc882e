//! A publisher, a minimal relay and viewers, in steps of 10 ms.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use blindrelay_e2ee::audit::{self, BaseKey, Epoch, Scope, SecretName};
use blindrelay_e2ee::{
    BroadcastReceiver, BroadcastSender, Frame, Gap, Position, ReceivedFrame, ReceiverEvent, Refusal, StreamOrigin,
};
use blindrelay_proto::clock_proof::{ClockNonce, NonceTree};
use blindrelay_proto::distribution::Clearance;
use blindrelay_proto::{
    Bundle, Delegated, Entropy, Identity, KeyUpdate, Manifest, Now, Route, Serial, Signed, StreamHeader, Ticket, Track,
    VerifyingKey,
};
use bytes::Bytes;

use crate::organization::{CHANNEL, DISTANT_EXPIRY, Organization, get_now, get_subscriber_id};
use crate::recorder::Recorder;

pub const STEP_MS: u64 = 10;

/// Returns a frame whose payload names the time at which it is sealed.
pub fn create_frame(track: Track, is_keyframe: bool, time_ms: u64) -> Frame {
    Frame { track, is_keyframe, payload: Bytes::copy_from_slice(&time_ms.to_be_bytes()) }
}

pub fn get_send_time_ms(payload: &[u8]) -> u64 {
    u64::from_be_bytes(payload.try_into().unwrap())
}

pub struct Viewer {
    pub receiver: BroadcastReceiver,
    pub recorder: Arc<Recorder>,
    pub frames: Vec<ReceivedFrame>,
    pub gaps: Vec<Gap>,
    pub admission_count: usize,
    pub refusal: Option<Refusal>,
    pub has_crashed: bool,
    pub receives_signals: bool,
    pub receives_slices: bool,
    pub receives_bundles: bool,
    /// The index in `Broadcast::bundles` of the next bundle to deliver.
    pub next_bundle_index: usize,
    /// The leaf and the generation of the last delivered slice.
    last_slice: Option<(u32, u64)>,
}

impl Viewer {
    pub fn drain_events(&mut self) {
        while let Some(event) = self.receiver.poll_event() {
            match event {
                ReceiverEvent::Frame(frame) => {
                    assert!(self.frames.last().is_none_or(|last| last.position < frame.position));
                    self.frames.push(frame);
                }
                ReceiverEvent::Gap(gap) => self.gaps.push(gap),
                ReceiverEvent::Admitted => (self.admission_count, self.last_slice) = (self.admission_count + 1, None),
                ReceiverEvent::Refused(refusal) => self.refusal = Some(refusal),
                event => panic!("unexpected event {event:?}"),
            }
        }
    }
}

pub struct Broadcast {
    pub time_ms: u64,
    pub entropy: Entropy,
    pub organization: Organization,
    pub sender: BroadcastSender,
    pub header: Delegated<StreamHeader>,
    /// The publisher's wall clock is ahead by this much.
    pub wall_offset_s: u64,
    /// Whether the uplink has room for replies to hellos.
    pub sends_replies: bool,
    pub recorder: Arc<Recorder>,
    pub viewers: Vec<Viewer>,
    /// The current incarnation's updates and bundles.
    pub updates: Vec<KeyUpdate>,
    pub bundles: Vec<Bytes>,
    pub has_roster: bool,
    pub stores_updates: bool,
    pub keyframe_interval_ms: u64,
    pub has_delta_frames: bool,
    pub signal_delay_ms: u64,
    pub signal_loss_percent: u64,
    pub paused_frame_count: usize,
    /// The last element of new routes. Signals on routes with another one are lost, as after a failover.
    pub ingest_link: u64,
    /// Whether the publisher answers clock requests.
    pub sends_proofs: bool,
    /// The viewer and the nonce of each unanswered clock request.
    pub clock_requests: Vec<(usize, ClockNonce)>,
    /// Every signal that a viewer sent.
    pub viewer_signals: Vec<Bytes>,
    /// The arrival time, the viewer, whether the signal travels to the publisher, and its bytes.
    in_flight: VecDeque<(u64, usize, bool, Bytes)>,
    revoked_subscribers: Vec<u64>,
}

impl Broadcast {
    pub fn new(seed: u64) -> Self {
        let (mut entropy, time_ms) = (Entropy::from_seed(seed), 100_000);
        let organization = Organization::new(&mut entropy);
        let mut sender = organization.create_sender(get_now(time_ms), 1, &mut entropy);
        let recorder = Arc::new(Recorder::default());
        sender.set_key_log(recorder.clone());
        Self {
            time_ms,
            entropy,
            header: organization.publisher.sign(sender.header()),
            wall_offset_s: 0,
            sends_replies: true,
            organization,
            sender,
            recorder,
            viewers: Vec::new(),
            updates: Vec::new(),
            bundles: Vec::new(),
            has_roster: true,
            stores_updates: true,
            keyframe_interval_ms: 2000,
            has_delta_frames: true,
            signal_delay_ms: 40,
            signal_loss_percent: 0,
            paused_frame_count: 0,
            ingest_link: 0,
            sends_proofs: false,
            clock_requests: Vec::new(),
            viewer_signals: Vec::new(),
            in_flight: VecDeque::new(),
            revoked_subscribers: Vec::new(),
        }
    }

    /// Returns a broadcast in which subscribers `0..viewer_count` have played for a second.
    pub fn with_viewers(viewer_count: u64) -> Self {
        let mut broadcast = Self::new(viewer_count);
        for subscriber in 0..viewer_count {
            broadcast.add_viewer(subscriber);
        }
        broadcast.run(1000);
        broadcast
    }

    pub fn now(&self) -> Now {
        get_now(self.time_ms)
    }

    pub fn get_scope(&self) -> Scope {
        Scope { stream: CHANNEL, incarnation: self.sender.header().incarnation.number }
    }

    pub fn issue_ticket(&mut self, subscriber: u64, modify: impl FnOnce(&mut Ticket)) -> (Delegated<Ticket>, Identity) {
        self.organization.issue_ticket(subscriber, &mut self.entropy, modify)
    }

    pub fn add_viewer(&mut self, subscriber: u64) -> usize {
        let receiver = self.organization.create_receiver(self.now(), subscriber, &mut self.entropy);
        self.add_receiver(receiver)
    }

    pub fn add_device(&mut self, ticket: &(Delegated<Ticket>, Identity)) -> usize {
        self.add_restarted_device(ticket, None)
    }

    pub fn add_restarted_device(
        &mut self,
        (ticket, identity): &(Delegated<Ticket>, Identity),
        position: Option<Position>,
    ) -> usize {
        let (now, trust) = (self.now(), self.organization.trust.clone());
        let receiver =
            BroadcastReceiver::new(now, ticket.clone(), identity.clone(), trust, position, self.entropy.fork());
        self.add_receiver(receiver)
    }

    /// Starts `receiver` at the newest keyframe, and returns its index.
    pub fn add_receiver(&mut self, mut receiver: BroadcastReceiver) -> usize {
        let recorder = Arc::new(Recorder::default());
        receiver.set_key_log(recorder.clone());
        let keyframe_index = self.bundles.iter().rposition(|bytes| Bundle::decode(bytes).unwrap().has_keyframe());
        self.viewers.push(Viewer {
            receiver,
            recorder,
            frames: Vec::new(),
            gaps: Vec::new(),
            admission_count: 0,
            refusal: None,
            has_crashed: false,
            receives_signals: true,
            receives_slices: true,
            receives_bundles: true,
            next_bundle_index: keyframe_index.unwrap_or(0),
            last_slice: None,
        });
        self.viewers.len() - 1
    }

    /// Revokes serial 1 of `subscriber`. The view time does not advance.
    pub fn remove(&mut self, subscriber: u64) {
        self.revoked_subscribers.push(subscriber);
        self.sender.distributor.handle_revocations(self.now(), &[(get_subscriber_id(subscriber), Serial(1))]);
    }

    /// Gives the publisher and every viewer a manifest that revokes the credential of `key`.
    pub fn revoke_credential(&mut self, key: VerifyingKey) {
        let (now, version) = (self.now(), self.organization.trust.manifest_version() + 1);
        let manifest = Manifest { version, expiry: DISTANT_EXPIRY, revoked: vec![key], ..Manifest::default() };
        self.organization.trust.update_manifest(Signed::new(manifest, &self.organization.identity), now.wall).unwrap();
        self.sender.distributor.revoke_issuers(now, [&key]);
        self.viewers.iter_mut().for_each(|viewer| viewer.receiver.set_trust(now, self.organization.trust.clone()));
    }

    /// Replaces the publisher with a new process of incarnation `number`.
    pub fn restart_sender(&mut self, number: u64) {
        self.sender = self.organization.create_sender(get_now(self.time_ms), number, &mut self.entropy);
        self.sender.set_key_log(self.recorder.clone());
        self.header = self.organization.publisher.sign(self.sender.header());
        std::mem::take(&mut self.revoked_subscribers).into_iter().for_each(|subscriber| self.remove(subscriber));
        (self.updates, self.bundles) = Default::default();
        self.viewers.iter_mut().for_each(|viewer| viewer.next_bundle_index = 0);
    }

    pub fn run(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.time_ms += STEP_MS;
            self.step_sender();
            (0..self.viewers.len()).for_each(|index| self.step_viewer(index));
        }
    }

    /// Runs with a new generation every 400 ms, as during continuous removals.
    pub fn run_rotating(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.sender.freeze_generations();
            self.run(STEP_MS);
        }
    }

    fn send_signal(&mut self, index: usize, is_upstream: bool, signal: Bytes) {
        if self.entropy.generate_u64() % 100 >= self.signal_loss_percent {
            self.in_flight.push_back((self.time_ms + self.signal_delay_ms, index, is_upstream, signal));
        }
    }

    fn step_sender(&mut self) {
        let (mut now, time_ms) = (self.now(), self.time_ms);
        now.wall.0 += self.wall_offset_s;
        if self.has_roster {
            self.sender.handle_view_time(now, get_now(time_ms - STEP_MS).instant);
        }
        while let Some((_, index, is_upstream, signal)) = self.in_flight.pop_front_if(|signal| signal.0 <= time_ms) {
            if is_upstream {
                self.sender.distributor.handle_signal(now, Route(vec![index as u64, self.ingest_link]), &signal);
            } else if self.viewers[index].receives_signals {
                self.viewers[index].receiver.handle_signal(get_now(time_ms), &signal);
            }
        }
        while let Some(job) = self.sender.distributor.poll_job(&self.organization.trust) {
            self.sender.distributor.handle_job_result(job.run());
        }
        self.sender.advance(now);
        self.updates.extend(std::iter::from_fn(|| self.sender.distributor.poll_key_update()));
        if self.stores_updates {
            self.sender.handle_update_stored(now, self.updates.len() as u64);
        }
        while self.sends_replies
            && let Some((route, reply)) = self.sender.poll_reply(now, |_| Clearance::Exclusive)
        {
            self.send_signal(route.0[0] as usize, false, reply);
        }
        while let Some((route, signal)) = self.sender.distributor.poll_signal() {
            if route.0.get(1).is_none_or(|link| *link == self.ingest_link) {
                self.send_signal(route.0[0] as usize, false, signal);
            }
        }
        while let Some((leaf, signal)) = self.sender.distributor.poll_leaf_signal() {
            let has_leaf = |viewer: &Viewer| viewer.receiver.key_cursor().is_some_and(|cursor| cursor.leaf == leaf);
            if let Some(index) = self.viewers.iter().rposition(has_leaf) {
                self.send_signal(index, false, signal);
            }
        }
        if self.sends_proofs
            && time_ms.is_multiple_of(500)
            && let Some(tree) = NonceTree::new(self.clock_requests.iter().map(|(_, nonce)| *nonce).collect())
        {
            let proof = self.sender.sign_clock_proof(now, tree.root());
            for (leaf_index, (index, _)) in self.clock_requests.drain(..).enumerate() {
                self.viewers[index].receiver.handle_clock_proof(now, &tree.derive_proof(leaf_index, &proof));
            }
        }
        if time_ms.is_multiple_of(40) {
            for frame in [
                create_frame(Track::Video, time_ms.is_multiple_of(self.keyframe_interval_ms), time_ms),
                create_frame(Track::Audio, false, time_ms),
            ] {
                if self.has_delta_frames || frame.is_keyframe || frame.track != Track::Video {
                    self.paused_frame_count += usize::from(self.sender.seal_frame(now, &frame).is_err());
                }
            }
            self.bundles.push(self.sender.finish_bundle(now));
        }
    }

    fn step_viewer(&mut self, index: usize) {
        let (now, header) = (self.now(), self.sender.header());
        let viewer = &mut self.viewers[index];
        if viewer.has_crashed {
            return;
        }
        // The header of a revoked publisher is an error.
        let _ = viewer.receiver.handle_announcement(now, &self.header);
        viewer.drain_events();
        let cursor = viewer.receiver.key_cursor().filter(|cursor| cursor.incarnation == header.incarnation.number);
        if let Some(cursor) = cursor.filter(|_| viewer.receives_slices) {
            let delivered_generation =
                viewer.last_slice.filter(|slice| slice.0 == cursor.leaf).map_or(0, |slice| slice.1);
            for update in self.updates.iter().skip(delivered_generation.max(cursor.next_generation - 1) as usize) {
                // Evicted viewers are served too, so their errors are expected.
                let _ = viewer.receiver.handle_key_slice(now, &update.slice(cursor.leaf));
                viewer.last_slice = Some((cursor.leaf, update.generation()));
            }
        }
        if viewer.receives_bundles {
            for bytes in &self.bundles[std::mem::replace(&mut viewer.next_bundle_index, self.bundles.len())..] {
                let _ = viewer.receiver.handle_bundle(now, bytes.clone());
            }
        }
        if viewer.receiver.poll_timeout().is_some_and(|deadline| deadline <= now.instant) {
            viewer.receiver.advance(now);
        }
        viewer.drain_events();
        self.clock_requests.extend(viewer.receiver.poll_clock_request().map(|nonce| (index, nonce)));
        while let Some(signal) = self.viewers[index].receiver.poll_signal() {
            self.viewer_signals.push(signal.clone());
            self.send_signal(index, true, signal);
        }
    }

    /// Checks that viewer `index` has every frame of this incarnation, from its first to the newest, unaltered.
    pub fn assert_gapless(&self, index: usize) {
        let incarnation = self.sender.header().incarnation;
        let frames = self.viewers[index].frames.iter().filter(|frame| frame.position.incarnation == incarnation);
        let actual: Vec<_> =
            frames.map(|frame| (frame.position.counter, get_send_time_ms(&frame.frame.payload))).collect();
        let seals = self.recorder.seals.lock().unwrap();
        let first_seal_index = seals.iter().rposition(|seal| seal.counter == actual[0].0).unwrap();
        let expected: Vec<_> =
            seals[first_seal_index..].iter().map(|seal| (seal.counter, seal.time.as_micros() / 1000)).collect();
        assert_eq!(actual, expected);
        assert_eq!(self.viewers[index].receiver.counters().get("frame_without_key"), 0);
    }

    /// Returns every epoch that the viewers `indices` held, or can unwrap together from all updates.
    pub fn collect_known_epochs(&self, indices: &[usize]) -> Vec<Epoch> {
        let (mut tree_keys, mut epochs) = (BTreeMap::<_, Vec<[u8; 16]>>::new(), Vec::new());
        for (name, secret) in
            indices.iter().flat_map(|&index| self.viewers[index].recorder.secrets.lock().unwrap().clone())
        {
            match name {
                SecretName::Tree { node, .. } => tree_keys.entry(node).or_default().push(secret.try_into().unwrap()),
                SecretName::Epoch(key_id) => epochs.push(Epoch { key_id, base_key: BaseKey::new(&secret) }),
                SecretName::Session | SecretName::Channel | SecretName::Share(_) | SecretName::Frame(_) => {}
            }
        }
        for (update, wrap) in self.updates.iter().flat_map(|update| update.wraps().map(move |wrap| (update, wrap))) {
            let mut candidates = tree_keys.get(&wrap.wrapping_node).into_iter().flatten();
            match (candidates.find_map(|key| audit::unwrap_key(key, wrap.ciphertext)), wrap.target) {
                (Some(key), Some(node)) => tree_keys.entry(node).or_default().push(*key),
                (Some(secret), None) => epochs.push(Epoch::from_generation(update.generation(), &*secret)),
                (None, _) => {}
            }
        }
        epochs
    }

    /// Returns the send times of the frames that the viewers `indices` can decrypt with all ciphertext and updates.
    pub fn find_readable_times(&self, indices: &[usize]) -> Vec<u64> {
        let epochs = self.collect_known_epochs(indices);
        (self.bundles.iter().flat_map(|bytes| Bundle::decode(bytes).unwrap().frames().collect::<Vec<_>>()))
            .filter_map(|(header, ciphertext)| {
                epochs.iter().find_map(|epoch| audit::open_frame(self.get_scope(), epoch, &header, ciphertext))
            })
            .map(|payload| get_send_time_ms(&payload))
            .collect()
    }

    /// Returns how long after `removal_ms` the last frame that the viewers `indices` can decrypt was sealed.
    pub fn measure_lockout_ms(&self, indices: &[usize], removal_ms: u64) -> u64 {
        self.find_readable_times(indices).last().unwrap().saturating_sub(removal_ms)
    }
}
