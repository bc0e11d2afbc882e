//! Calls between one listener and its callers.

mod answers;
pub mod line;
mod zeroization;

use std::collections::HashSet;

use blindrelay_crypto::AesGcmSivKey;
use blindrelay_e2ee::audit::{SecretName, split_key_id};
use blindrelay_e2ee::{BundleError, CallEnd, CallEvent, Frame, SealError};
use blindrelay_proto::{Bundle, Route, Track, UnixTime};
use blindrelay_proto::{codec, noise::encode_nonce};

use self::line::{DELAY_MS, LISTENER, Line, PROPOSAL, Packet, create_invites};
use crate::harness::{STEP_MS, create_frame};
use crate::organization::{DISTANT_EXPIRY, get_now};

#[test]
fn media_reaches_the_caller_after_two_round_trips_and_the_listener_half_a_round_trip_later() {
    let mut line = Line::new();
    line.add_caller(1, 1);
    line.run(STEP_MS + 4 * DELAY_MS);
    assert_eq!(line.parties[1].count_frames(), 1);
    line.run(DELAY_MS);
    assert_eq!(line.parties[LISTENER].count_frames(), 1);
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
    assert_eq!(line.parties[1].count_redials(), 1);
}

/// The listener's timeout falls before, into and after the caller's handshake.
#[test]
fn caller_reports_a_redial_exactly_if_the_listener_has_started_a_new_call() {
    let redial_counts = (14_700..15_100).step_by(40).map(|suspension_ms| {
        let mut line = Line::connect();
        line.parties[1].is_suspended = true;
        line.run(suspension_ms);
        line.parties[1].is_suspended = false;
        line.run(3000);
        assert_eq!(line.parties[1].get_safety_codes().len(), 2, "after {suspension_ms} ms");
        let redial_count = line.parties[1].count_redials();
        assert_eq!(redial_count + 1, line.parties[LISTENER].count_calls(), "after {suspension_ms} ms");
        redial_count
    });
    assert_eq!(std::collections::BTreeSet::from_iter(redial_counts), [0, 1].into());
}

#[test]
fn revoked_unknown_expired_and_wrong_invites_do_not_connect() {
    let mut line = Line::new();
    let invites = [(1, DISTANT_EXPIRY), (3, UnixTime(5))];
    line.parties[LISTENER].session.set_invites(create_invites(&invites));
    let callers = [(2, 2), (4, 4), (3, 3), (1, 9)].map(|(invite_id, psk)| line.add_caller(invite_id, psk));
    line.run(3500);
    assert_eq!(
        callers.map(|index| line.parties[index].get_end()),
        [Some(CallEnd::Revoked), Some(CallEnd::UnknownInvite), Some(CallEnd::Expired), None]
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
        line.run(STEP_MS + 4 * DELAY_MS);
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
    // Without audio frames each party also challenges the other, about every 4 s.
    assert_eq!(line.history.len(), 46);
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
    caller.propose_path(now, Route::default(), PROPOSAL);
    caller.request_keyframe(now);
    caller.request_keyframe(now);
    line.run(100);
    assert_eq!(
        line.parties[LISTENER].events,
        [CallEvent::PathProposed { route: Route(vec![1]), proposal: PROPOSAL }, CallEvent::KeyframeRequested]
    );
}

#[test]
fn stolen_signal_keys_stop_working_after_a_renewal() {
    for (delay_ms, expected_end) in [(0, Some(CallEnd::HungUp)), (31_000, None)] {
        let mut line = Line::connect();
        let secrets = line.recorder.secrets.lock().unwrap().clone();
        line.run(delay_ms);
        for (_, key) in secrets.iter().filter(|(name, key)| *name == SecretName::Session && key.len() == 16) {
            // Timestamp 0, generation 1, an accepted call, an empty receipt and a closing `End(HungUp)`, under a counter
            // above the peer's.
            let (counter, mut message) = (100_000, vec![0, 1, 2, 0, 0, 0, 0, 0, 0, 5, 0, 0, 2]);
            let tag = AesGcmSivKey::new(key).seal_in_place(encode_nonce(counter), &[], &mut message);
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
        session.propose_path(get_now(line.time_ms), Route::default(), PROPOSAL);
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

#[test]
fn party_that_was_suspended_for_3_seconds_uses_none_of_its_keys_again_and_resumes_the_call() {
    for index in [LISTENER, 1] {
        let mut line = Line::connect();
        line.parties[index].is_suspended = true;
        line.run(3000);
        let session = &mut line.parties[index].session;
        let now = get_now(line.time_ms);
        assert_eq!(session.seal_frame(now, create_frame(Track::Audio, false, 0)), Err(SealError::Paused));
        session.request_keyframe(now);
        session.advance(now);
        // 3 is the tag of a sealed message.
        assert!(std::iter::from_fn(|| session.poll_signal()).all(|(_, signal)| signal[0] != 3));

        line.parties[index].is_suspended = false;
        let frame_counts = [LISTENER, 1].map(|index| line.parties[index].count_frames());
        line.run(1500);
        for (party, frame_count) in line.parties.iter().zip(frame_counts) {
            assert!(party.count_frames() > frame_count + 50);
            assert_eq!((party.get_safety_codes().len(), party.get_end()), (2, None));
        }
        assert_eq!(line.parties[LISTENER].count_calls(), 1);
    }
}

#[test]
fn handshake_of_a_suspended_caller_does_not_complete() {
    let mut line = Line::new();
    line.add_caller(1, 1);
    line.run(STEP_MS + DELAY_MS);
    let reply = line.in_flight.pop_back().unwrap();
    line.time_ms += 3000;
    line.deliver(&reply).unwrap();
    assert_eq!(line.parties[1].session.poll_signal(), None);
}

#[test]
fn audio_frames_of_a_variable_rate_have_one_size_that_only_grows() {
    let mut line = Line::connect();
    let now = get_now(line.time_ms);
    let mut measure_ciphertext = |track, payload_length| {
        let frame = Frame { track, is_keyframe: false, payload: vec![1; payload_length].into() };
        line.parties[1].session.seal_frame(now, &frame).unwrap();
        let bundle = line.parties[1].session.finish_bundle(now.instant).unwrap();
        line.parties[LISTENER].session.handle_bundle(now, bundle.clone()).unwrap();
        let event = std::iter::from_fn(|| line.parties[LISTENER].session.poll_event()).last();
        assert!(matches!(event, Some(CallEvent::Frame(received)) if received.frame == frame));
        Bundle::decode(&bundle).unwrap().frames[0].ciphertext.len()
    };
    let lengths = [3, 160, 0, 41, 127, 128, 161, 3, 320].map(|length| measure_ciphertext(Track::Audio, length));
    assert_eq!(lengths[..6], [lengths[0]; 6]);
    assert_eq!(lengths[6..], [lengths[0] + 160; 3]);
    assert!(measure_ciphertext(Track::Data, 3) < lengths[0]);
}

#[test]
fn hang_up_survives_the_timeout_of_a_silent_caller() {
    let mut line = Line::connect();
    (line.signal_loss_percent, line.sends_media) = (100, false);
    line.run(14_000);
    line.parties[LISTENER].session.hang_up(get_now(line.time_ms));
    line.run(2000);
    line.signal_loss_percent = 0;
    line.run(5000);
    assert_eq!([LISTENER, 1].map(|index| line.parties[index].get_end()), [Some(CallEnd::HungUp); 2]);
    assert_eq!(line.parties[LISTENER].count_calls(), 1);
}

/// Returns the length of the listener's bundle with one audio frame.
fn seal_audio(line: &mut Line, payload_length: usize, parameter_length: usize) -> Result<usize, SealError> {
    let payload = vec![0; payload_length].into();
    let mut frame = blindrelay_e2ee::OutgoingFrame::from(Frame { track: Track::Audio, is_keyframe: false, payload });
    frame.description.codec_parameters = vec![0; parameter_length].into();
    let session = &mut line.parties[LISTENER].session;
    session.seal_frame(get_now(line.time_ms), frame)?;
    Ok(session.finish_bundle(get_now(line.time_ms).instant).unwrap().len())
}

#[test]
fn audio_padding_grows_neither_by_a_refused_frame_nor_beyond_its_call() {
    let mut line = Line::connect();
    line.sends_media = false;
    assert_eq!(seal_audio(&mut line, 1000, 2000), Err(SealError::TooLarge));
    assert!(seal_audio(&mut line, 10, 0).unwrap() < 320);
    seal_audio(&mut line, 1000, 0).unwrap();
    assert!(seal_audio(&mut line, 10, 0).unwrap() > 1000);

    line.parties[1].session.hang_up(get_now(line.time_ms));
    line.run(3000);
    assert_eq!(seal_audio(&mut line, 1000, 0), Err(SealError::Paused));
    line.add_caller(2, 2);
    line.run(1000);
    assert!(seal_audio(&mut line, 10, 0).unwrap() < 320);
}

/// Returns how many frames the listener accepts of one that is `delay_ms` late. The frame that it echoes took 800 ms, and
/// had arrived 100 ms before.
fn count_frames_behind_queues(delay_ms: u64) -> usize {
    let mut line = Line::connect();
    line.sends_media = false;
    line.run(1000);
    // Without signals, only the echo is evidence.
    line.signal_loss_percent = 100;
    line.run(5000);
    let start_count = line.parties[LISTENER].count_frames();
    for (source, destination, delay_ms, pause_ms) in [(LISTENER, 1, 800, 100), (1, LISTENER, delay_ms, STEP_MS)] {
        let (now, session) = (get_now(line.time_ms), &mut line.parties[source].session);
        session.seal_frame(now, create_frame(Track::Audio, false, line.time_ms)).unwrap();
        let bytes = session.finish_bundle(now.instant).unwrap();
        line.run(delay_ms);
        let _ = line.deliver(&Packet { arrival_ms: line.time_ms, source, destination, is_bundle: true, bytes });
        line.run(pause_ms);
    }
    line.parties[LISTENER].count_frames() - start_count
}

#[test]
fn wait_of_an_echo_does_not_count_towards_the_age() {
    assert_eq!([1000, 1840].map(count_frames_behind_queues), [1, 0]);
}
