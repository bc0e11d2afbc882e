//! Two copies of one process, with the same memory, clock and randomness. Equal seeds create them.

use std::collections::HashSet;

use blindrelay_e2ee::{Frame, audit};
use blindrelay_proto::{Bundle, Track};
use bytes::Bytes;

use crate::calls::line::Line;
use crate::harness::Broadcast;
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
            get_last_ciphertext(&session.finish_bundle().unwrap())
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
