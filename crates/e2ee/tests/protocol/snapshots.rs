//! Two copies of one process, with the same memory, clock and randomness. Equal seeds create them.

use std::collections::HashSet;

use blindrelay_e2ee::{Frame, StreamOrigin, audit};
use blindrelay_proto::{Bundle, Track};
use bytes::Bytes;

use crate::calls::line::{DELAY_MS, Line};
use crate::harness::{Broadcast, STEP_MS, get_send_time_ms};
use crate::organization::get_now;

fn create_frame(fill_byte: u8) -> Frame {
    Frame { track: Track::Data, is_keyframe: false, payload: [[0; 32], [fill_byte; 32]].concat().into() }
}

fn get_last_ciphertext(bundle: &Bytes) -> Vec<u8> {
    Bundle::decode(bundle).unwrap().frames.last().unwrap().ciphertext.to_vec()
}

/// Asserts that two encryptions of mostly equal plaintexts agree nowhere in the `length` bytes before their tags.
fn assert_distinct_keystreams([first, second]: &[Vec<u8>; 2], length: usize) {
    assert_eq!(first.len(), second.len());
    let equal_count =
        first.iter().zip(second).rev().skip(16).take(length).filter(|(left, right)| left == right).count();
    assert!(equal_count < length / 3, "{equal_count} of {length} ciphertext bytes are equal");
}

fn assert_distinct_frame_keystreams(ciphertexts: &[Vec<u8>; 2]) {
    assert_eq!(audit::decode_sframe_header(&ciphertexts[0]), audit::decode_sframe_header(&ciphertexts[1]));
    assert_distinct_keystreams(ciphertexts, 64);
}

#[test]
fn copies_of_a_publisher_share_no_frame_keystream() {
    assert_distinct_frame_keystreams(&[0, 0xff].map(|fill_byte| {
        let mut broadcast = Broadcast::with_viewers(1);
        broadcast.sender.seal_frame(broadcast.now(), create_frame(fill_byte)).unwrap();
        get_last_ciphertext(&broadcast.sender.finish_bundle(broadcast.now()))
    }));
}

#[test]
fn copies_of_a_listener_or_caller_share_no_frame_keystream() {
    for party_index in 0..2 {
        assert_distinct_frame_keystreams(&[0, 0xff].map(|fill_byte| {
            let mut line = Line::connect();
            let now = get_now(line.time_ms);
            let session = &mut line.parties[party_index].session;
            session.seal_frame(now, create_frame(fill_byte)).unwrap();
            get_last_ciphertext(&session.finish_bundle(now.instant).unwrap())
        }));
    }
}

#[test]
fn copies_of_a_listener_or_caller_share_no_signal_keystream() {
    for party_index in 0..2 {
        let signals = [false, true].map(|is_challenge| {
            let mut line = Line::connect();
            let now = get_now(line.time_ms);
            let session = &mut line.parties[party_index].session;
            if is_challenge {
                session.send_challenge(now)
            } else {
                session.request_keyframe(now)
            }
            session.poll_signal().unwrap().1.to_vec()
        });
        assert_distinct_keystreams(&signals, 6);
    }
}

#[test]
fn publisher_that_is_restored_a_millisecond_later_repeats_no_frame_nonce() {
    let seals = [0, 1].map(|elapsed_ms| {
        let mut broadcast = Broadcast::with_viewers(1);
        broadcast.time_ms += elapsed_ms;
        broadcast.sender.seal_frame(broadcast.now(), create_frame(0)).unwrap();
        *broadcast.recorder.seals.lock().unwrap().last().unwrap()
    });
    assert_eq!(HashSet::from(seals.map(|seal| (seal.key_fingerprint, seal.counter))).len(), 1);
    assert_ne!(seals[0].nonce, seals[1].nonce);
}

/// Asserts that viewer 0, whose suspension ends now, accepts a frame within `timeout_ms`, and no earlier frame.
fn assert_viewer_resumes(broadcast: &mut Broadcast, timeout_ms: u64) {
    let (now, resumed_ms) = (broadcast.now(), broadcast.time_ms);
    broadcast.viewers[0].receiver.record_suspension(now.instant);
    broadcast.viewers[0].frames.clear();
    broadcast.run(timeout_ms);
    let first_ms = broadcast.viewers[0].frames.first().map(|frame| get_send_time_ms(&frame.frame.payload));
    assert!(first_ms > Some(resumed_ms), "the first frame after {resumed_ms} ms was sent at {first_ms:?}");
}

#[test]
fn answer_to_a_request_from_before_a_suspension_does_not_stall_a_viewer() {
    // The suspension ends at every step of the handshake and of the first challenge.
    for elapsed_ms in (0..300).step_by(STEP_MS as usize) {
        let mut broadcast = Broadcast::with_viewers(0);
        broadcast.add_viewer(0);
        broadcast.run(elapsed_ms);
        assert_viewer_resumes(&mut broadcast, 600);
    }
}

#[test]
fn queued_handshake_does_not_stall_a_resumed_viewer() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.viewers[0].receives_slices = false;
    broadcast.run_rotating(1000);
    // The timeout for the missing slice expires during the suspension.
    broadcast.viewers[0].has_crashed = true;
    broadcast.run(1500);
    broadcast.sends_replies = false;
    let (now, viewer) = (broadcast.now(), &mut broadcast.viewers[0]);
    (viewer.has_crashed, viewer.receives_slices) = (false, true);
    viewer.receiver.record_suspension(now.instant);
    viewer.receiver.advance(now);
    assert_eq!(viewer.receiver.counters().get("handshake_repeated"), 1);
    viewer.frames.clear();
    broadcast.run(600);
    assert!(!broadcast.viewers[0].frames.is_empty());
}

#[test]
fn answer_to_a_challenge_from_before_a_suspension_does_not_stall_a_call() {
    for party_index in 0..2 {
        for elapsed_ms in (0..150).step_by(STEP_MS as usize) {
            let mut line = Line::connect();
            // Without media, no echoed timestamp can replace the answer.
            line.sends_media = false;
            line.parties[party_index].session.send_challenge(get_now(line.time_ms));
            line.run(elapsed_ms);
            line.parties[party_index].session.record_suspension(get_now(line.time_ms).instant);
            line.run(200);
            let frame_count = line.parties[party_index].count_frames();
            line.sends_media = true;
            line.run(STEP_MS + DELAY_MS);
            assert_eq!(line.parties[party_index].count_frames(), frame_count + 1, "{party_index} {elapsed_ms}");
        }
    }
}
