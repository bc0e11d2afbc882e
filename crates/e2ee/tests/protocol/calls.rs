//! Calls between one listener and its callers.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use blindrelay_crypto::AesGcmKey;
use blindrelay_e2ee::audit::{SecretName, split_key_id};
use blindrelay_e2ee::{BundleError, CallEnd, CallEvent, CallSession, SafetyCode};
use blindrelay_proto::{Bundle, Entropy, Identity, Invite, InviteId, Pass, Role, Route, Signer, Track, UnixTime};
use blindrelay_proto::{codec, noise::encode_nonce};
use bytes::Bytes;

use crate::harness::{STEP_MS, create_frame};
use crate::organization::{DISTANT_EXPIRY, get_now};
use crate::recorder::Recorder;

const LISTENER: usize = 0;
const DELAY_MS: u64 = 50;

struct Party {
    session: CallSession,
    events: Vec<CallEvent>,
}

impl Party {
    fn get_safety_codes(&self) -> Vec<SafetyCode> {
        let get_code = |event: &CallEvent| match event {
            CallEvent::Connected { safety_code, .. } => Some(*safety_code),
            _ => None,
        };
        self.events.iter().filter_map(get_code).collect()
    }

    /// Returns the number of frames, and checks their order.
    fn count_frames(&self) -> usize {
        let get_position =
            |event: &CallEvent| if let CallEvent::Frame(frame) = event { Some(frame.position) } else { None };
        let positions: Vec<_> = self.events.iter().filter_map(get_position).collect();
        assert!(positions.is_sorted_by(|earlier, later| earlier < later));
        positions.len()
    }

    fn get_end(&self) -> Option<CallEnd> {
        self.events.iter().find_map(|event| if let CallEvent::Ended(reason) = event { Some(*reason) } else { None })
    }
}

#[derive(Clone)]
struct Packet {
    arrival_ms: u64,
    source: usize,
    destination: usize,
    is_bundle: bool,
    bytes: Bytes,
}

struct Line {
    time_ms: u64,
    entropy: Entropy,
    reporter: Signer,
    recorder: Arc<Recorder>,
    /// The listener, then the callers.
    parties: Vec<Party>,
    /// Where the listener's media goes.
    confirmed_caller: usize,
    sends_media: bool,
    signal_loss_percent: u64,
    in_flight: VecDeque<Packet>,
    history: Vec<Packet>,
}

impl Line {
    /// Returns a line that accepts invites 1 and 2, and whose invite 3 has expired.
    fn new() -> Self {
        let mut entropy = Entropy::from_seed(1);
        let organization = Identity::generate(&mut entropy);
        let reporter = Signer::issue(&organization, Identity::generate(&mut entropy), Role::Reporter, DISTANT_EXPIRY);
        let (recorder, parties, in_flight, history) = Default::default();
        let mut line = Self {
            time_ms: 100_000,
            entropy,
            reporter,
            recorder,
            parties,
            confirmed_caller: 1,
            sends_media: true,
            signal_loss_percent: 0,
            in_flight,
            history,
        };
        let listener = line.create_listener();
        line.parties.push(listener);
        line
    }

    /// Returns a line on which caller 1 has been connected for most of a second.
    fn connect() -> Self {
        let mut line = Self::new();
        line.add_caller(1, 1);
        line.run(1000);
        line
    }

    fn create_party(&self, mut session: CallSession) -> Party {
        session.set_key_log(self.recorder.clone());
        Party { session, events: Vec::new() }
    }

    fn create_listener(&mut self) -> Party {
        let mut session = CallSession::new_listener(self.reporter.identity.clone(), self.entropy.fork());
        let invites = [(1, DISTANT_EXPIRY), (2, DISTANT_EXPIRY), (3, UnixTime(5))];
        session.set_invites(invites.map(|(id, expiry)| (InviteId([id; 16]), [id; 32].into(), expiry)).into());
        self.create_party(session)
    }

    fn add_caller(&mut self, invite_id: u8, psk: u8) -> usize {
        let identity = Identity::generate(&mut self.entropy);
        let pass = Pass { invite: InviteId([invite_id; 16]), expiry: DISTANT_EXPIRY, identity: *identity.public() };
        let (organization, pass) = (identity.public().signing, self.reporter.sign(pass));
        let invite = Invite { organization, bootstrap: Default::default(), pass, identity, psk: [psk; 32].into() };
        let session = CallSession::new_caller(&invite, self.entropy.fork());
        self.parties.push(self.create_party(session));
        self.parties.len() - 1
    }

    fn deliver(&mut self, packet: &Packet) -> Result<(), BundleError> {
        let (now, session) = (get_now(self.time_ms), &mut self.parties[packet.destination].session);
        if packet.is_bundle {
            return session.handle_bundle(now, packet.bytes.clone());
        }
        session.handle_signal(now, Route(vec![packet.source as u64]), &packet.bytes);
        Ok(())
    }

    fn run(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.time_ms += STEP_MS;
            while let Some(packet) = self.in_flight.pop_front_if(|packet| packet.arrival_ms <= self.time_ms) {
                // Bundles of an ended session are still in flight, so errors are expected.
                let _ = self.deliver(&packet);
            }
            (0..self.parties.len()).for_each(|index| self.step_party(index));
        }
    }

    fn step_party(&mut self, source: usize) {
        let (now, party) = (get_now(self.time_ms), &mut self.parties[source]);
        if party.session.poll_timeout().is_some_and(|deadline| deadline <= now.instant) {
            party.session.advance(now);
        }
        while let Some(event) = party.session.poll_event() {
            if let CallEvent::PathConfirmed(route) = &event {
                self.confirmed_caller = route.0[0] as usize;
            }
            party.events.push(event);
        }
        let mut outgoing = Vec::new();
        while let Some((route, bytes)) = party.session.poll_signal() {
            if self.entropy.generate_u64() % 100 >= self.signal_loss_percent {
                outgoing.push((route.0.first().map_or(LISTENER, |&index| index as usize), false, bytes));
            }
        }
        if self.sends_media && party.session.seal_frame(now, create_frame(Track::Audio, false, self.time_ms)).is_ok() {
            let destination = if source == LISTENER { self.confirmed_caller } else { LISTENER };
            outgoing.push((destination, true, party.session.finish_bundle(now)));
        }
        for (destination, is_bundle, bytes) in outgoing {
            let packet = Packet { arrival_ms: self.time_ms + DELAY_MS, source, destination, is_bundle, bytes };
            self.history.push(packet.clone());
            self.in_flight.push_back(packet);
        }
    }
}

#[test]
fn media_reaches_the_listener_after_one_and_a_half_round_trips() {
    let mut line = Line::new();
    line.add_caller(1, 1);
    line.run(STEP_MS + 3 * DELAY_MS);
    assert_eq!(line.parties[LISTENER].count_frames(), 1);
    line.run(DELAY_MS);
    assert_eq!(line.parties[1].count_frames(), 1);
    assert_eq!(line.parties[LISTENER].get_safety_codes(), line.parties[1].get_safety_codes());
    assert_eq!(line.parties[1].get_safety_codes()[0].to_string().len(), 23);
}

#[test]
fn keys_are_renewed_every_30_seconds_without_losing_a_frame_at_30_percent_signal_loss() {
    let mut line = Line::new();
    line.signal_loss_percent = 30;
    line.add_caller(1, 1);
    line.run(130_000);
    line.sends_media = false;
    line.run(DELAY_MS);
    let seals = line.recorder.seals.lock().unwrap();
    assert_eq!(line.parties[LISTENER].count_frames() + line.parties[1].count_frames(), seals.len());
    assert!(seals.len() > 25_000);
    assert!(seals.iter().rev().take(2).all(|seal| split_key_id(seal.key_id).0 == 5));
    assert!(seals.iter().map(|seal| seal.key_fingerprint).collect::<HashSet<_>>().len() > 120);
}

#[test]
fn call_without_renewal_pauses_after_60_seconds_and_recovers() {
    let mut line = Line::connect();
    line.signal_loss_percent = 100;
    line.run(65_000);
    let last_seal_ms = line.recorder.seals.lock().unwrap().last().unwrap().time.as_micros() / 1000;
    assert!((160_000..160_200).contains(&last_seal_ms));
    let frame_count = line.parties[1].count_frames();
    line.signal_loss_percent = 0;
    line.run(2000);
    assert!(line.parties[1].count_frames() > frame_count + 50);
}

#[test]
fn caller_reconnects_to_a_restarted_listener_with_a_new_safety_code() {
    let mut line = Line::connect();
    line.parties[LISTENER] = line.create_listener();
    line.run(1400);
    let codes = line.parties[1].get_safety_codes();
    assert_eq!(line.parties[LISTENER].get_safety_codes(), codes[1..]);
    assert_ne!(codes[0], codes[1]);
    assert!(line.parties[LISTENER].count_frames() > 0 && line.parties[1].count_frames() > 80);
}

#[test]
fn same_invite_replaces_its_session_and_another_invite_is_busy() {
    let mut line = Line::connect();
    let (busy, replacement) = (line.add_caller(2, 2), line.add_caller(1, 1));
    line.run(3000);
    assert_eq!(line.parties[busy].get_end(), Some(CallEnd::Busy));
    assert_eq!(line.parties[1].get_end(), Some(CallEnd::Replaced));
    assert_eq!(line.parties[LISTENER].get_safety_codes()[1..], line.parties[replacement].get_safety_codes());
    assert!(line.parties[replacement].count_frames() > 250 && line.parties[LISTENER].count_frames() > 350);
}

#[test]
fn revoked_expired_and_wrong_invites_do_not_connect() {
    let mut line = Line::new();
    let callers = [line.add_caller(4, 4), line.add_caller(3, 3), line.add_caller(1, 9)];
    line.run(2000);
    assert_eq!(
        callers.map(|index| line.parties[index].get_end()),
        [Some(CallEnd::Revoked), Some(CallEnd::Expired), None]
    );
    assert!(line.parties.iter().all(|party| party.get_safety_codes().is_empty()));
}

#[test]
fn revoking_the_invite_ends_its_call() {
    let mut line = Line::connect();
    line.parties[LISTENER].session.set_invites(Vec::new());
    line.run(100);
    assert!(line.parties.iter().all(|party| party.get_end() == Some(CallEnd::Revoked)));
}

#[test]
fn lost_hang_up_is_repeated_and_frees_the_line() {
    for index in [LISTENER, 1] {
        let mut line = Line::connect();
        (line.signal_loss_percent, line.sends_media) = (100, false);
        line.parties[index].session.hang_up(get_now(line.time_ms));
        line.run(100);
        line.signal_loss_percent = 0;
        line.run(1000);
        assert!(line.parties.iter().all(|party| party.get_end() == Some(CallEnd::HungUp)));
        let next_caller = line.add_caller(2, 2);
        line.run(200);
        assert_eq!(line.parties[LISTENER].get_safety_codes()[1..], line.parties[next_caller].get_safety_codes());
    }
}

#[test]
fn replay_of_all_traffic_from_another_route_changes_nothing() {
    let mut line = Line::connect();
    line.sends_media = false;
    line.run(100);
    let bystander = line.add_caller(4, 4);
    let event_counts = [LISTENER, 1].map(|index| line.parties[index].events.len());
    for packet in line.history.clone() {
        assert_eq!(line.deliver(&Packet { source: bystander, ..packet }), Ok(()));
    }
    line.run(12_000);
    assert_eq!([LISTENER, 1].map(|index| line.parties[index].events.len()), event_counts);
}

#[test]
fn altered_and_delayed_bundles_are_rejected_and_move_nothing() {
    let mut line = Line::connect();
    line.sends_media = false;
    let packet = line.in_flight.iter().rfind(|packet| packet.is_bundle && packet.source == 1).unwrap().clone();
    line.in_flight.clear();
    let frame_count = line.parties[LISTENER].count_frames();
    let mut bundle = Bundle::decode(&packet.bytes).unwrap();
    let frame_length = packet.bytes.len() - Bundle { frames: Vec::new(), ..bundle.clone() }.encode().len();
    for index in packet.bytes.len() - frame_length..packet.bytes.len() {
        let mut altered = packet.bytes.to_vec();
        altered[index] ^= 1;
        let _ = line.deliver(&Packet { bytes: altered.into(), ..packet.clone() });
    }
    bundle.incarnation += 1;
    let relabelled = Packet { bytes: bundle.encode().into(), ..packet.clone() };
    assert_eq!(line.deliver(&relabelled), Err(BundleError::UnknownIncarnation));
    line.run(2010);
    assert_eq!(line.deliver(&packet), Err(BundleError::Stale));
    line.run(STEP_MS);
    assert_eq!(line.parties[LISTENER].count_frames(), frame_count);
    line.sends_media = true;
    line.run(STEP_MS + DELAY_MS);
    assert_eq!(line.parties[LISTENER].count_frames(), frame_count + 1);
}

#[test]
fn only_an_idle_call_sends_keep_alives_and_a_silent_caller_times_out() {
    let mut line = Line::connect();
    line.history.clear();
    line.run(10_000);
    assert!(line.history.iter().all(|packet| packet.is_bundle));
    line.history.clear();
    line.sends_media = false;
    line.run(9000);
    assert_eq!(line.history.len(), 40);
    assert!(
        line.parties.iter().all(|party| party.session.get_last_heard() >= Some(get_now(line.time_ms - 500).instant))
    );
    line.signal_loss_percent = 100;
    line.run(15_100);
    assert_eq!([LISTENER, 1].map(|index| line.parties[index].get_end()), [Some(CallEnd::TimedOut), None]);
}

#[test]
fn path_change_and_keyframe_request_reach_the_listener() {
    let mut line = Line::connect();
    line.sends_media = false;
    line.run(100);
    line.parties[LISTENER].events.clear();
    let (now, caller) = (get_now(line.time_ms), &mut line.parties[1].session);
    caller.handle_path_change(now);
    caller.request_keyframe(now);
    caller.request_keyframe(now);
    line.run(100);
    assert_eq!(line.parties[LISTENER].events, [CallEvent::PathConfirmed(Route(vec![1])), CallEvent::KeyframeRequested]);
}

#[test]
fn stolen_signal_keys_stop_working_after_a_renewal() {
    for (delay_ms, expected_end) in [(0, Some(CallEnd::HungUp)), (31_000, None)] {
        let mut line = Line::connect();
        let secrets = line.recorder.secrets.lock().unwrap().clone();
        line.run(delay_ms);
        for (_, key) in secrets.iter().filter(|(name, key)| *name == SecretName::Session && key.len() == 16) {
            // Timestamp 0, generation 1 and `End(HungUp)`, under a counter above the peer's.
            let (counter, mut message) = (100_000, vec![0, 1, 5, 0]);
            let tag = AesGcmKey::new(key).seal_in_place(encode_nonce(counter), &[], &mut message);
            message.extend(tag);
            let signal = codec::encode(&(3u8, [codec::encode(&counter), message].concat()));
            for party in &mut line.parties {
                party.session.handle_signal(get_now(line.time_ms), Route(vec![1]), &signal);
            }
        }
        line.run(STEP_MS);
        assert_eq!([line.parties[LISTENER].get_end(), line.parties[1].get_end()], [expected_end; 2]);
    }
}

#[test]
fn replayed_handshakes_on_one_link_do_not_block_the_invite_on_another() {
    let mut line = Line::new();
    let first_caller = line.add_caller(1, 1);
    let mut hellos = Vec::new();
    for _ in 0..100 {
        let session = &mut line.parties[first_caller].session;
        session.handle_path_change(get_now(line.time_ms));
        hellos.push(session.poll_signal().unwrap().1);
    }
    line.parties[first_caller].session.hang_up(get_now(line.time_ms));
    let second_caller = line.add_caller(1, 1);
    for _ in 0..100 {
        for hello in &hellos {
            line.parties[LISTENER].session.handle_signal(
                get_now(line.time_ms),
                Route(vec![first_caller as u64]),
                hello,
            );
        }
        line.run(STEP_MS);
    }
    assert!(line.parties[second_caller].count_frames() > 50);
}
