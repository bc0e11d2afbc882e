//! A publisher with external distributors, on a network without delay.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_e2ee::audit::SecretName;
use blindrelay_e2ee::{
    AcceptedSender, BroadcastReceiver, BroadcastSender, DistributorReport, KeyStreamRequest, KeyStreamSender,
    OfferHandshake, ReceiverEvent, Refusal, SenderMessage, StreamOrigin,
};
use blindrelay_proto::bundle::LayerSet;
use blindrelay_proto::distribution::{ChannelRoot, Clearance};
use blindrelay_proto::{
    Bundle, ChannelSecret, Delegated, DistributorId, Entropy, Identity, KeyCursor, KeyUpdate, Manifest, Now, Role,
    Route, Serial, Signed, Signer, StreamHeader, StreamId, Ticket, Track, Trust,
};
use bytes::Bytes;

use crate::harness::{create_frame, get_send_time_ms};
use crate::organization::{CHANNEL, DISTANT_EXPIRY, Organization, get_now, get_subscriber_id};
use crate::recorder::Recorder;

const STEP_MS: u64 = 50;

/// A sender or an external distributor, with the relay of its stream.
struct Origin<S> {
    sender: S,
    header: Delegated<StreamHeader>,
    updates: Vec<KeyUpdate>,
    clearance: Clearance,
    is_running: bool,
    /// From when an external distributor's key stream, and its replies, reach the viewers.
    reachable_from_ms: u64,
    has_roster: bool,
    /// How much older the roster view of an external distributor is.
    view_delay_ms: u64,
    stores_updates: bool,
    /// The next generation that an external distributor is offered.
    next_offer: u64,
}

impl<S: StreamOrigin> Origin<S> {
    fn new(sender: S, signer: &Signer) -> Self {
        Self {
            header: signer.sign(sender.distributor().header().clone()),
            sender,
            updates: Vec::new(),
            clearance: Clearance::Exclusive,
            is_running: true,
            reachable_from_ms: 0,
            has_roster: true,
            view_delay_ms: 0,
            stores_updates: true,
            next_offer: 0,
        }
    }

    fn step(&mut self, now: Now, trust: &Trust, viewers: &mut [Viewer]) {
        while let Some(job) = self.sender.distributor_mut().poll_job(trust) {
            self.sender.distributor_mut().handle_job_result(job.run());
        }
        self.sender.advance(now);
        self.updates.extend(std::iter::from_fn(|| self.sender.distributor_mut().poll_key_update()));
        if self.stores_updates {
            self.sender.handle_update_stored(now, self.updates.len() as u64);
        }
        while let Some((route, signal)) =
            self.sender.poll_reply(now, |_| self.clearance).or_else(|| self.sender.distributor_mut().poll_signal())
        {
            viewers[route.0[0] as usize].receiver.handle_signal(now, &signal);
        }
    }

    fn serve_viewer(&self, now: Now, receiver: &mut BroadcastReceiver, cursor: Option<KeyCursor>) {
        let cursor = cursor.filter(|cursor| cursor.incarnation == self.header.get_unverified().incarnation.number);
        // Revoked origins and evicted viewers are served too, so errors are expected.
        let Some(cursor) = cursor else {
            let _ = receiver.handle_announcement(now, &self.header);
            return;
        };
        for update in &self.updates[cursor.next_generation as usize - 1..] {
            let _ = receiver.handle_key_slice(now, &update.slice(cursor.leaf));
        }
    }

    fn count_sessions(&self) -> usize {
        self.sender.distributor().get_stats().session_count
    }
}

struct Viewer {
    receiver: BroadcastReceiver,
    /// The send times of the accepted frames.
    frame_times: Vec<u64>,
    refusal: Option<Refusal>,
    next_bundle_index: usize,
}

struct Cluster {
    time_ms: u64,
    entropy: Entropy,
    organization: Organization,
    secret: ChannelSecret,
    publisher: Origin<BroadcastSender>,
    /// In the order in which subscriber 0 ranks them.
    distributors: Vec<(DistributorId, Origin<KeyStreamSender>)>,
    viewers: Vec<Viewer>,
    bundles: Vec<Bytes>,
    /// The send times of the sealed frames.
    frame_times: Vec<u64>,
    sends_proofs: bool,
    /// The key streams that viewers have requested without a cursor.
    follow_requests: Vec<DistributorId>,
}

fn start_publisher(
    now: Now,
    number: u64,
    signer: &Signer,
    secret: &ChannelSecret,
    ids: Vec<DistributorId>,
    entropy: &mut Entropy,
) -> Origin<BroadcastSender> {
    let identity = Identity::generate(entropy);
    Origin::new(
        BroadcastSender::with_distributors(now, CHANNEL, number, identity, Some(secret), ids, entropy.fork()),
        signer,
    )
}

impl Cluster {
    /// Returns a broadcast that has run for a second.
    fn new(distributor_count: u64) -> Self {
        let (mut entropy, time_ms) = (Entropy::from_seed(distributor_count), 100_000);
        let (organization, now) = (Organization::new(&mut entropy), get_now(time_ms));
        let secret = ChannelRoot::derive(&organization.identity).derive_channel_secret(&CHANNEL);
        let create_distributor = |number| {
            let identity = Identity::generate(&mut entropy);
            let id = DistributorId::for_key(&identity.public().signing);
            let signer = Signer::issue(&organization.identity, identity, Role::Distributor, DISTANT_EXPIRY);
            (id, Origin::new(KeyStreamSender::new(now, CHANNEL, id, number, entropy.fork()), &signer))
        };
        let mut distributors: Vec<_> = (100..100 + distributor_count).map(create_distributor).collect();
        let ids = distributors.iter().map(|(id, _)| *id).collect();
        let publisher = start_publisher(now, 1, &organization.publisher, &secret, ids, &mut entropy);
        let ranking = publisher.sender.header().get_distribution().unwrap().rank_distributors(&get_subscriber_id(0));
        distributors.sort_by_key(|(id, _)| ranking.iter().position(|other| other == id));
        let (viewers, bundles, frame_times) = Default::default();
        let sends_proofs = true;
        let mut cluster = Self {
            time_ms,
            entropy,
            organization,
            secret,
            publisher,
            distributors,
            viewers,
            bundles,
            frame_times,
            sends_proofs,
            follow_requests: Vec::new(),
        };
        cluster.run(1000);
        cluster
    }

    fn create_publisher(&mut self, number: u64) -> Origin<BroadcastSender> {
        let (now, ids) = (get_now(self.time_ms), self.distributors.iter().map(|(id, _)| *id).collect());
        start_publisher(now, number, &self.organization.publisher, &self.secret, ids, &mut self.entropy)
    }

    fn restart_publisher(&mut self) {
        self.publisher = self.create_publisher(2);
        self.distributors.iter_mut().for_each(|(_, distributor)| distributor.next_offer = 0);
    }

    /// Gives viewer 0 a manifest that revokes the distributor at `rank`.
    fn revoke_distributor(&mut self, rank: usize) {
        let revoked = vec![self.distributors[rank].1.header.credential.get_unverified().identity.signing];
        let manifest = Manifest { version: 9, expiry: DISTANT_EXPIRY, revoked, ..Manifest::default() };
        let (now, mut trust) = (get_now(self.time_ms), self.organization.trust.clone());
        trust.update_manifest(Signed::new(manifest, &self.organization.identity), now.wall).unwrap();
        self.viewers[0].receiver.set_trust(now, trust);
    }

    fn issue_ticket(&mut self) -> (Delegated<Ticket>, Identity) {
        self.organization.issue_ticket(0, &mut self.entropy, |_| {})
    }

    /// Starts a viewer, whose relay has cached the last 500 ms.
    fn add_device(&mut self, (ticket, identity): (Delegated<Ticket>, Identity), secret: Option<ChannelSecret>) {
        let (now, trust) = (get_now(self.time_ms), self.organization.trust.clone());
        let mut receiver = BroadcastReceiver::new(now, ticket, identity, trust, None, self.entropy.fork());
        receiver.set_channel_secret(secret);
        let next_bundle_index = self.bundles.len() - 10;
        self.viewers.push(Viewer { receiver, frame_times: Vec::new(), refusal: None, next_bundle_index });
    }

    /// Starts a viewer with a new ticket of subscriber 0, and runs for a second.
    fn join_viewer(&mut self) {
        let ticket = self.issue_ticket();
        self.add_device(ticket, Some(self.secret.clone()));
        self.run(1000);
    }

    fn run(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.time_ms += STEP_MS;
            self.step_origins();
            (0..self.viewers.len()).for_each(|index| self.step_viewer(index));
        }
    }

    fn step_origins(&mut self) {
        let (now, view_time) = (get_now(self.time_ms), get_now(self.time_ms - STEP_MS).instant);
        if self.publisher.has_roster {
            self.publisher.sender.handle_view_time(now, view_time);
        }
        self.publisher.sender.handle_manifest_view_time(now, view_time);
        self.publisher.step(now, &self.organization.trust, &mut self.viewers);
        let sender = &mut self.publisher.sender;
        for (id, distributor) in self.distributors.iter_mut().filter(|(_, distributor)| distributor.is_running) {
            while let Some(offer) = sender.find_offer(now, distributor.next_offer) {
                distributor.next_offer = offer.label.generation + 1;
                distributor.sender.handle_offer(now, offer, now.instant);
            }
            if distributor.has_roster {
                distributor.sender.handle_view_time(now, view_time - Duration::from_millis(distributor.view_delay_ms));
            }
            distributor.step(now, &self.organization.trust, &mut self.viewers);
            while let Some(report) = distributor.sender.poll_report() {
                sender.handle_report(now, *id, report);
            }
        }
        if sender.seal_frame(now, create_frame(Track::Audio, false, self.time_ms)).is_ok() {
            self.frame_times.push(self.time_ms);
        }
        self.bundles.push(sender.finish_bundle(now));
    }

    fn step_viewer(&mut self, index: usize) {
        let (now, route) = (get_now(self.time_ms), Route(vec![index as u64]));
        let Viewer { receiver, frame_times, refusal, next_bundle_index } = &mut self.viewers[index];
        self.publisher.serve_viewer(now, receiver, receiver.key_cursor());
        let is_reachable = |it: &Origin<_>| it.is_running && self.time_ms >= it.reachable_from_ms;
        for (id, distributor) in self.distributors.iter().filter(|(_, distributor)| is_reachable(distributor)) {
            let stream = receiver.iterate_key_streams().find(|(other, _)| other == id);
            if let Some((_, cursor)) = stream {
                distributor.serve_viewer(now, receiver, cursor);
            }
        }
        for bytes in &self.bundles[std::mem::replace(next_bundle_index, self.bundles.len())..] {
            let result = receiver.handle_bundle(now, bytes.clone());
            assert!(result.is_ok() || receiver.get_incarnation().is_none(), "{result:?}");
        }
        if receiver.poll_timeout().is_some_and(|time| time <= now.instant) {
            receiver.advance(now);
        }
        if let Some(nonce) = receiver.poll_clock_request().filter(|_| self.sends_proofs) {
            receiver.handle_clock_proof(now, &self.publisher.sender.sign_clock_proof(now, nonce));
        }
        while let Some(signal) = receiver.poll_signal() {
            self.publisher.sender.distributor.handle_signal(now, route.clone(), &signal);
        }
        while let Some((id, request)) = receiver.poll_key_stream_request() {
            self.follow_requests.extend((request == KeyStreamRequest::Follow(None)).then_some(id));
            let distributor = self.distributors.iter_mut().find(|(other, it)| *other == id && is_reachable(it));
            if let (Some((_, distributor)), KeyStreamRequest::Signal(signal)) = (distributor, request) {
                distributor.sender.distributor.handle_signal(now, route.clone(), &signal);
            }
        }
        while let Some(event) = receiver.poll_event() {
            match event {
                ReceiverEvent::Frame(frame) => frame_times.push(get_send_time_ms(&frame.frame.payload)),
                ReceiverEvent::Refused(reason) => *refusal = Some(reason),
                _ => {}
            }
        }
    }

    /// Returns the sessions of each external distributor, and then those of the embedded one.
    fn count_sessions(&self) -> Vec<usize> {
        self.distributors.iter().map(|(_, it)| it.count_sessions()).chain([self.publisher.count_sessions()]).collect()
    }

    /// Checks that viewer `index` has every frame from its first to the newest.
    fn assert_gapless(&self, index: usize) {
        let actual = &self.viewers[index].frame_times;
        assert!(!actual.is_empty() && self.frame_times.ends_with(actual), "{actual:?}");
    }
}

#[test]
fn session_outlasts_a_restart_of_the_publisher_and_needs_only_its_clock_proof() {
    let mut cluster = Cluster::new(2);
    cluster.join_viewer();
    cluster.sends_proofs = false;
    cluster.restart_publisher();
    cluster.run(600);
    assert_eq!(cluster.viewers[0].frame_times.last(), Some(&102_000));
    cluster.sends_proofs = true;
    cluster.run(1000);
    cluster.assert_gapless(0);
    assert_eq!(cluster.distributors[0].1.sender.distributor.get_stats().admission_count, 1);
    assert_eq!(cluster.count_sessions(), [1, 0, 0]);
}

#[test]
fn viewer_leaves_at_the_restart_a_distributor_that_died_during_the_outage() {
    let mut cluster = Cluster::new(2);
    cluster.join_viewer();
    cluster.distributors[0].1.is_running = false;
    cluster.viewers[0].receiver.handle_key_stream_stall(cluster.distributors[0].0);
    cluster.restart_publisher();
    cluster.run(300);
    cluster.assert_gapless(0);
    assert_eq!(cluster.count_sessions(), [1, 1, 0]);
}

#[test]
fn successor_may_answer_a_clock_request_from_the_outage() {
    let mut cluster = Cluster::new(1);
    cluster.join_viewer();
    (cluster.time_ms, cluster.sends_proofs) = (cluster.time_ms + 1000, false);
    let (now, distributor) = (get_now(cluster.time_ms), &mut cluster.distributors[0].1.sender);
    distributor.set_roster_silence(Some(false));
    let receiver = &mut cluster.viewers[0].receiver;
    assert!(receiver.handle_key_stream_heartbeat(now, &distributor.finish_bundle(now)).is_some());
    let nonce = receiver.poll_clock_request().unwrap();
    let predecessor_proof = cluster.publisher.sender.sign_clock_proof(now, nonce);
    cluster.restart_publisher();
    cluster.run(200);
    let now = get_now(cluster.time_ms);
    // The predecessor's proof must not anchor the successor's frames.
    cluster.viewers[0].receiver.handle_clock_proof(now, &predecessor_proof);
    cluster.run(STEP_MS);
    assert_eq!(cluster.viewers[0].frame_times.last(), Some(&102_000));
    let now = get_now(cluster.time_ms);
    cluster.viewers[0].receiver.handle_clock_proof(now, &cluster.publisher.sender.sign_clock_proof(now, nonce));
    cluster.run(STEP_MS);
    cluster.assert_gapless(0);
}

#[test]
fn restarted_publisher_seals_before_any_distributor_has_stored_its_first_share() {
    let mut cluster = Cluster::new(1);
    cluster.join_viewer();
    cluster.restart_publisher();
    (cluster.publisher.stores_updates, cluster.distributors[0].1.is_running) = (false, false);
    cluster.run(STEP_MS);
    assert_eq!(cluster.frame_times.last(), Some(&cluster.time_ms));
    cluster.publisher.stores_updates = true;
    cluster.run(4000);
    cluster.assert_gapless(0);
    assert_eq!(cluster.count_sessions(), [1, 1]);
}

#[test]
fn tickets_without_the_channel_secret_play_through_the_embedded_distributor() {
    let mut cluster = Cluster::new(1);
    let other_secret = ChannelRoot::derive(&cluster.organization.identity).derive_channel_secret(&StreamId([9; 16]));
    for secret in [None, Some(other_secret), Some(cluster.secret.clone())] {
        let ticket = cluster.issue_ticket();
        cluster.add_device(ticket, secret);
    }
    cluster.run(3000);
    cluster.restart_publisher();
    cluster.run(3000);
    (0..3).for_each(|index| cluster.assert_gapless(index));
    assert_eq!(cluster.count_sessions(), [1, 2]);
}

#[test]
fn publisher_without_a_channel_secret_offers_nothing() {
    let Cluster { mut entropy, distributors, .. } = Cluster::new(1);
    let (now, identity) = (get_now(100_000), Identity::generate(&mut entropy));
    let mut sender =
        BroadcastSender::with_distributors(now, CHANNEL, 1, identity, None, vec![distributors[0].0], entropy);
    sender.handle_view_time(now, now.instant);
    assert!(!sender.is_paused(now) && sender.find_offer(now, 0).is_none());
    assert_eq!(sender.header().get_distribution(), None);
}

#[test]
fn share_is_neither_wrapped_nor_granted_under_a_view_from_before_its_offer() {
    let mut cluster = Cluster::new(1);
    cluster.join_viewer();
    let newest_key = cluster.viewers[0].receiver.get_newest_key();
    cluster.distributors[0].1.has_roster = false;
    cluster.publisher.clearance = Clearance::Pending;
    cluster.run(1000);
    cluster.join_viewer();
    assert_eq!(cluster.count_sessions(), [2, 0]);
    assert!(cluster.viewers.iter().all(|viewer| viewer.receiver.get_newest_key() == newest_key));
}

#[test]
fn roster_views_extend_no_generation_that_was_offered() {
    let mut cluster = Cluster::new(1);
    (cluster.publisher.stores_updates, cluster.distributors[0].1.stores_updates) = (false, false);
    cluster.run(5000);
    assert!((102_500..103_500).contains(cluster.frame_times.last().unwrap()));
}

#[test]
fn removal_at_a_distributor_ends_the_viewer_and_gives_it_no_later_key() {
    let mut cluster = Cluster::new(1);
    cluster.join_viewer();
    let revocations = [(get_subscriber_id(0), Serial(1))];
    cluster.distributors[0].1.sender.distributor.handle_revocations(get_now(cluster.time_ms), &revocations);
    cluster.join_viewer();
    assert!(cluster.viewers.iter().all(|viewer| viewer.refusal == Some(Refusal::Removed)));
    assert_eq!(cluster.distributors[0].1.updates.last().unwrap().wraps().count(), 1, "the root has no child");
}

#[test]
fn embedded_distributor_that_lags_delays_no_viewer_of_another() {
    let mut cluster = Cluster::new(1);
    cluster.join_viewer();
    (cluster.publisher.stores_updates, cluster.publisher.has_roster) = (false, false);
    cluster.run(6000);
    assert_eq!(cluster.frame_times.len() as u64, 8000 / STEP_MS);
    cluster.assert_gapless(0);
}

#[test]
fn viewer_fails_over_down_to_the_embedded_distributor_and_returns_without_a_gap() {
    let mut cluster = Cluster::new(2);
    cluster.join_viewer();
    for (rank, expected_counts) in [(0, [1, 1, 0]), (1, [1, 1, 1])] {
        cluster.distributors[rank].1.is_running = false;
        for _ in 0..4000 / STEP_MS {
            cluster.run(STEP_MS);
            assert_eq!(cluster.viewers[0].frame_times.last(), Some(&cluster.time_ms));
        }
        assert_eq!(cluster.count_sessions(), expected_counts);
    }
    cluster.distributors.iter_mut().for_each(|(_, distributor)| distributor.is_running = true);
    cluster.run(2000);
    assert_eq!(cluster.viewers[0].receiver.get_distributor(), Some(cluster.distributors[0].0));
    assert_eq!(cluster.count_sessions(), [1, 1, 1], "the fallbacks stay for 5 to 15 s");
    cluster.run(14_000);
    assert_eq!(cluster.count_sessions(), [1, 0, 0]);
    cluster.assert_gapless(0);
}

/// The publisher gets the distributors' reports, so its heartbeats call all of them on time, and its keys do not wait.
#[test]
fn viewer_passes_three_unreachable_distributors_with_a_pause_of_under_3_s() {
    for (unreachable_count, expected_counts, max_pause_ms) in
        [(1, [1, 1, 0, 0], 500), (2, [1, 0, 1, 0], 1500), (3, [1, 0, 0, 1], 2500)]
    {
        let mut cluster = Cluster::new(3);
        cluster.join_viewer();
        cluster.distributors[..unreachable_count].iter_mut().for_each(|(_, it)| it.reachable_from_ms = u64::MAX);
        for _ in 0..8000 / STEP_MS {
            cluster.run(STEP_MS);
            let pause_ms = cluster.time_ms - cluster.viewers[0].frame_times.last().unwrap();
            assert!(pause_ms <= max_pause_ms, "unreachable_count = {unreachable_count}, pause_ms = {pause_ms}");
        }
        assert_eq!(cluster.count_sessions(), expected_counts);
        cluster.assert_gapless(0);
    }
}

/// The header and the reply each take 700 ms, which exceeds the longest round trip of P5.
#[test]
fn distant_viewer_asks_no_third_distributor_while_the_second_answers() {
    let mut cluster = Cluster::new(3);
    cluster.join_viewer();
    cluster.distributors[..2].iter_mut().for_each(|(_, it)| it.reachable_from_ms = u64::MAX);
    while !cluster.follow_requests.contains(&cluster.distributors[1].0) {
        cluster.run(STEP_MS);
    }
    (cluster.distributors[1].1.reachable_from_ms, cluster.distributors[1].1.clearance) =
        (cluster.time_ms + 700, Clearance::Pending);
    cluster.run(1400);
    cluster.distributors[1].1.clearance = Clearance::Exclusive;
    cluster.run(3000);
    assert_eq!(cluster.count_sessions(), [1, 1, 0, 0]);
}

#[test]
fn devices_at_different_distributors_meet_at_one_whose_limit_applies() {
    let mut cluster = Cluster::new(2);
    let ticket = cluster.issue_ticket();
    // The first three join while the best distributor is down, and the others as soon as it is back.
    for is_running in [false, true] {
        cluster.distributors[0].1.is_running = is_running;
        cluster.run(500);
        (0..3).for_each(|_| cluster.add_device(ticket.clone(), Some(cluster.secret.clone())));
        cluster.run(if is_running { 400 } else { 3000 });
    }
    assert!(cluster.count_sessions().iter().sum::<usize>() > 4);
    cluster.run(12_000);
    assert_eq!(cluster.viewers.iter().filter(|viewer| viewer.refusal == Some(Refusal::Replaced)).count(), 3);
    cluster.run(15_000);
    assert_eq!(cluster.count_sessions(), [3, 0, 0]);
}

#[test]
fn joiner_accepts_frames_from_before_its_start_only_under_an_exclusive_claim() {
    for (clearance, expected_first_ms) in [(Clearance::Exclusive, 100_550), (Clearance::Shared, 101_050)] {
        let mut cluster = Cluster::new(1);
        cluster.distributors[0].1.clearance = clearance;
        cluster.join_viewer();
        assert_eq!(cluster.viewers[0].frame_times[0], expected_first_ms);
    }
}

#[test]
fn wrong_share_makes_a_viewer_change_its_distributor_and_lose_no_frame() {
    let mut cluster = Cluster::new(2);
    cluster.join_viewer();
    // Another sender of the same incarnation number has other shares under the same labels.
    let (mut twin, now) = (cluster.create_publisher(1).sender, get_now(cluster.time_ms));
    let next_offer = cluster.distributors[0].1.next_offer;
    for draw_time in (0..next_offer).map(|index| get_now(cluster.time_ms + 500 * index)) {
        twin.handle_view_time(draw_time, draw_time.instant);
        twin.advance(draw_time);
    }
    cluster.distributors[0].1.sender.handle_offer(now, twin.find_offer(now, next_offer).unwrap(), now.instant);
    cluster.run(3000);
    assert_eq!(cluster.viewers[0].receiver.counters().get("wrong_share"), 1);
    assert_eq!(cluster.count_sessions(), [0, 1, 0]);
    cluster.assert_gapless(0);
}

#[test]
fn viewer_leaves_a_revoked_distributor() {
    let mut cluster = Cluster::new(2);
    cluster.join_viewer();
    cluster.revoke_distributor(0);
    cluster.run(1000);
    assert_eq!(cluster.count_sessions(), [0, 1, 0]);
    cluster.assert_gapless(0);
}

#[test]
fn viewer_whose_hello_waits_in_a_reported_queue_asks_no_other_distributor() {
    for (is_reported, expected_counts) in [(true, [0, 0, 0]), (false, [0, 1, 0])] {
        let mut cluster = Cluster::new(2);
        cluster.distributors[0].1.clearance = Clearance::Pending;
        cluster.join_viewer();
        for _ in 0..20 {
            let now = get_now(cluster.time_ms);
            let mut heartbeat = cluster.distributors[0].1.sender.finish_bundle(now).to_vec();
            // The signature is followed by two empty lists.
            *heartbeat.iter_mut().nth_back(2).unwrap() ^= u8::from(!is_reported);
            cluster.viewers[0].receiver.handle_key_stream_heartbeat(now, &heartbeat);
            cluster.run(200);
        }
        assert_eq!(cluster.count_sessions(), expected_counts);
    }
}

#[test]
fn restored_sender_draws_other_shares_and_a_restored_distributor_other_tree_keys() {
    // Equal seeds give two copies of each process, of which one resumes a step later.
    let [original, restored] = [0, STEP_MS].map(|elapsed_ms| {
        let (mut cluster, recorder) = (Cluster::new(1), Arc::new(Recorder::default()));
        cluster.distributors[0].1.sender.set_key_log(recorder.clone());
        cluster.time_ms += elapsed_ms;
        cluster.run(1000);
        recorder.secrets.lock().unwrap().clone()
    });
    assert!(original.iter().any(|(name, _)| matches!(name, SecretName::Share(_))));
    assert!(original.iter().any(|(name, _)| matches!(name, SecretName::Tree { .. })));
    assert!(original.iter().all(|(_, secret)| restored.iter().all(|(_, other)| other != secret)));
}

#[test]
fn distributor_accepts_only_the_holder_of_a_publisher_credential_on_its_own_link() {
    let Cluster { mut entropy, organization, secret, publisher, .. } = Cluster::new(1);
    let (now, [distributor, stranger]) = (get_now(101_000), [(); 2].map(|()| Identity::generate(&mut entropy)));
    let mut connect = |signer: &Signer, binding: u8| {
        let signer = Signer { channel_secret: Some(secret.clone()), ..signer.clone() };
        let key = distributor.public().exchange;
        let (handshake, hello) = OfferHandshake::start(now.instant, &signer, &key, &[binding; 32], &mut entropy)?;
        let (accepted, reply) =
            AcceptedSender::accept(now, &hello, &distributor, &organization.trust, &[1; 32], &mut entropy)?;
        Some((handshake.finish(&reply)?, accepted))
    };
    assert!(connect(&organization.publisher, 2).is_none());
    assert!(connect(&organization.administrator, 1).is_none());
    assert!(connect(&Signer { identity: stranger.clone(), ..organization.publisher.clone() }, 1).is_none());
    assert!(
        connect(&Signer::issue(&stranger, stranger.clone(), Role::Publisher(CHANNEL), DISTANT_EXPIRY), 1).is_none()
    );
    let (mut session, mut accepted) = connect(&organization.publisher, 1).unwrap();
    let offer = publisher.sender.find_offer(now, 0).unwrap();
    let sealed = session.seal_sender_message(now.instant, &SenderMessage::Offer(offer.clone()));
    let Some(SenderMessage::Offer(opened)) = accepted.session.open_sender_message(&sealed) else { panic!("no offer") };
    assert_eq!((accepted.channel, opened.label), (CHANNEL, offer.label));
    assert!(accepted.session.open_sender_message(&sealed).is_none());
}

/// A roster that has lost its data can register a number twice.
#[test]
fn viewer_follows_a_successor_with_the_same_incarnation_number() {
    for distributor_count in 1..=3 {
        let mut cluster = Cluster::new(distributor_count);
        cluster.join_viewer();
        cluster.restart_publisher();
        cluster.run(400);
        let previous = cluster.publisher.sender.header().incarnation;
        while cluster.publisher.sender.header().incarnation <= previous {
            cluster.publisher = cluster.create_publisher(previous.number);
        }
        cluster.distributors.iter_mut().for_each(|(_, distributor)| distributor.next_offer = 0);
        cluster.run(8000);
        assert_eq!(cluster.viewers[0].frame_times.last(), Some(&cluster.time_ms));
    }
}

/// A relay gives a merged backlog the heartbeat of its last part.
#[test]
fn doubtful_frames_before_a_heartbeat_wait_for_a_clock_proof() {
    for (delay_ms, is_accepted) in [(7500, true), (10_500, false)] {
        let mut cluster = Cluster::new(1);
        cluster.join_viewer();
        cluster.run(18_000);
        let (sender, now) = (&mut cluster.publisher.sender, get_now(cluster.time_ms));
        sender.seal_frame(now, create_frame(Track::Audio, false, cluster.time_ms)).unwrap();
        let parts = [(); 2].map(|()| sender.finish_bundle(now));
        let [mut merged, heartbeat] = parts.each_ref().map(|bytes| Bundle::decode(bytes).unwrap());
        merged.merge(heartbeat, LayerSet::ALL);
        assert!(merged.heartbeat.is_some());

        let (receiver, now) = (&mut cluster.viewers[0].receiver, get_now(cluster.time_ms + delay_ms));
        _ = receiver.handle_bundle(now, merged.encode().into());
        receiver.advance(now);
        let proof = sender.sign_clock_proof(now, receiver.poll_clock_request().unwrap());
        receiver.handle_clock_proof(now, &proof);
        let has_frame = std::iter::from_fn(|| receiver.poll_event()).any(|it| matches!(it, ReceiverEvent::Frame(_)));
        assert_eq!(has_frame, is_accepted, "delay_ms = {delay_ms}");
    }
}

#[test]
fn revocation_of_a_failed_distributor_keeps_the_session_with_the_embedded_one() {
    let mut cluster = Cluster::new(2);
    cluster.join_viewer();
    for rank in 0..2 {
        cluster.distributors[rank].1.is_running = false;
        cluster.run(4000);
    }
    cluster.revoke_distributor(0);
    cluster.run(20_000);
    assert_eq!(cluster.publisher.sender.get_stats().admission_count, 1);
    cluster.assert_gapless(0);
}

#[test]
fn viewer_repeats_its_request_for_a_key_stream_until_the_relay_has_it() {
    let mut cluster = Cluster::new(2);
    let (id, distributor) = &mut cluster.distributors[0];
    let id = *id;
    distributor.is_running = false;
    cluster.join_viewer();
    for (is_stalled, expected_count) in [(true, 2), (false, 0)] {
        if is_stalled {
            cluster.viewers[0].receiver.handle_key_stream_stall(id);
        }
        cluster.distributors[0].1.is_running = !is_stalled;
        cluster.follow_requests.clear();
        cluster.run(12_000);
        assert_eq!(cluster.follow_requests.iter().filter(|other| **other == id).count(), expected_count);
    }
}

/// The embedded distributor releases a share at its draw, under a view that is a round trip old.
#[test]
fn views_extend_a_shared_generation_up_to_its_draw_unless_a_holder_is_evicted() {
    for (is_removed, expected_expiry_ms) in [(false, 2500), (true, 1500)] {
        let mut cluster = Cluster::new(1);
        let ticket = cluster.issue_ticket();
        cluster.add_device(ticket, None);
        cluster.run(1000);
        let (id, sender) = (cluster.distributors[0].0, &mut cluster.publisher.sender);
        let draw_ms = cluster.time_ms + 2000;
        sender.handle_view_time(get_now(draw_ms), get_now(draw_ms - 1000).instant);
        sender.advance(get_now(draw_ms));
        let label = sender.find_offer(get_now(draw_ms), cluster.distributors[0].1.next_offer).unwrap().label;
        let now = get_now(draw_ms + 1200);
        sender.handle_report(now, id, DistributorReport::Stored(label));
        if is_removed {
            sender.distributor.handle_revocations(now, &[(get_subscriber_id(0), Serial(1))]);
        }
        sender.handle_view_time(now, now.instant);
        let can_seal =
            |age_ms| sender.seal_frame(get_now(draw_ms + age_ms), create_frame(Track::Audio, false, 0)).is_ok();
        assert_eq!([1200, expected_expiry_ms - 1, expected_expiry_ms].map(can_seal), [true, true, false]);
    }
}

#[test]
fn viewers_leave_a_distributor_whose_keys_follow_their_frames() {
    let mut cluster = Cluster::new(3);
    cluster.join_viewer();
    for delay_ms in (100..=2400).step_by(100) {
        cluster.distributors[0].1.view_delay_ms = delay_ms;
        cluster.run(500);
        assert!(delay_ms > 1500 || cluster.count_sessions() == [1, 0, 0, 0], "delay_ms = {delay_ms}");
    }
    for _ in 0..400 {
        cluster.run(STEP_MS);
        assert_eq!(cluster.viewers[0].frame_times.last(), Some(&cluster.time_ms));
    }
    assert_eq!(cluster.count_sessions(), [1, 1, 0, 0]);
    cluster.assert_gapless(0);
}

/// The bound on the age of frames has loosened to almost 4 s before the wait.
#[test]
fn frames_that_wait_long_for_their_key_do_not_count_as_stale() {
    let mut cluster = Cluster::new(1);
    cluster.join_viewer();
    cluster.run(20_000);
    (cluster.distributors[0].1.has_roster, cluster.publisher.clearance) = (false, Clearance::Pending);
    cluster.run(9500);
    cluster.distributors[0].1.has_roster = true;
    cluster.run(1000);
    cluster.assert_gapless(0);
}

#[test]
fn generations_count_as_distributed_once_the_viewers_of_a_restarted_distributor_have_had_the_roster() {
    let mut cluster = Cluster::new(2);
    let is_distributed = |cluster: &Cluster| {
        let sender = &cluster.publisher.sender;
        sender.get_active_generation() <= sender.get_distributed_generation(get_now(cluster.time_ms))
    };
    assert!(is_distributed(&cluster));
    cluster.publisher.sender.handle_new_distributor_link(cluster.distributors[0].0);
    cluster.run(2500);
    assert!(!is_distributed(&cluster));
    cluster.run(1000);
    assert!(is_distributed(&cluster));

    cluster.distributors[0].1.is_running = false;
    cluster.run(3000);
    assert!(!is_distributed(&cluster));
    cluster.publisher.sender.end_broadcast();
    assert!(is_distributed(&cluster));
}
