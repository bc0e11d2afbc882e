//! Rotations, and the sender's keys across restarts.

use std::collections::HashSet;

use blindrelay_e2ee::{Announcement, BundleError, Frame, SealError, SliceError, StreamOrigin};
use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use blindrelay_proto::{Bundle, Track};
use bytes::Bytes;

use crate::harness::{Broadcast, create_frame};

#[test]
fn viewer_decodes_through_70_000_rotations_with_distinct_keys() {
    let mut broadcast = Broadcast::with_viewers(1);
    for _ in 0..70_000 {
        broadcast.time_ms += 390;
        broadcast.run_rotating(10);
    }
    broadcast.assert_gapless(0);
    assert_eq!(broadcast.viewers[0].admission_count, 1);
    let seals = broadcast.recorder.seals.lock().unwrap();
    let key_ids: HashSet<_> = seals.iter().map(|seal| seal.key_id).collect();
    assert!(key_ids.len() >= 69_999);
    assert_eq!(seals.iter().map(|seal| seal.key_fingerprint).collect::<HashSet<_>>().len(), key_ids.len());
}

#[test]
fn burst_of_20_shuffled_and_duplicated_slices_opens_every_frame() {
    let mut broadcast = Broadcast::with_viewers(5);
    (broadcast.viewers[0].receives_slices, broadcast.viewers[0].receives_bundles) = (false, false);
    broadcast.run_rotating(8000);
    let (now, leaf) = (broadcast.now(), broadcast.viewers[0].receiver.key_cursor().unwrap().leaf);
    let mut slices: Vec<_> =
        broadcast.updates.iter().chain(&broadcast.updates).map(|update| update.slice(leaf)).collect();
    assert!(slices.len() >= 40);
    broadcast.entropy.shuffle(&mut slices);
    broadcast.viewers[0].receives_bundles = true;
    broadcast.run(10);
    for slice in &slices {
        assert_eq!(broadcast.viewers[0].receiver.handle_key_slice(now, slice), Ok(()));
    }
    broadcast.viewers[0].receives_slices = true;
    broadcast.run_rotating(2000);
    broadcast.assert_gapless(0);
    assert_eq!(broadcast.viewers[0].admission_count, 1);
}

#[test]
fn viewer_without_slices_handshakes_again_and_loses_no_frame_or_other_device() {
    let mut broadcast = Broadcast::new(1);
    let ticket = broadcast.issue_ticket(0, |_| {});
    let devices = [(); 3].map(|()| broadcast.add_device(&ticket));
    broadcast.run(1000);
    broadcast.viewers[2].receives_slices = false;
    broadcast.run_rotating(6000);
    broadcast.viewers[2].receives_slices = true;
    broadcast.run_rotating(1000);
    assert!(broadcast.viewers[2].admission_count > 2);
    devices.into_iter().for_each(|index| broadcast.assert_gapless(index));
    assert_eq!(broadcast.sender.get_stats().session_count, 3);
}

#[test]
fn slice_that_fails_the_commitment_changes_no_key_and_causes_a_new_handshake() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.viewers[0].receives_slices = false;
    broadcast.run_rotating(10);
    let (now, cursor) = (broadcast.now(), broadcast.viewers[0].receiver.key_cursor().unwrap());
    let slice = broadcast.updates[cursor.next_generation as usize - 1].slice(cursor.leaf);
    // The first four bytes hold the cursor and the height; the commitment follows.
    for index in 4..slice.len() {
        let mut altered = slice.to_vec();
        altered[index] ^= 1;
        let result = broadcast.viewers[0].receiver.handle_key_slice(now, &altered);
        assert!(matches!(result, Err(SliceError::Unauthentic | SliceError::Malformed)));
    }
    assert_eq!(broadcast.viewers[0].receiver.key_cursor(), Some(cursor));
    broadcast.run(700);
    assert_eq!(broadcast.viewers[0].admission_count, 2);
    broadcast.assert_gapless(0);
}

#[test]
fn video_captured_500_ms_before_its_audio_decodes_across_rotations() {
    let mut broadcast = Broadcast::with_viewers(1);
    let mut expected = Vec::new();
    for _ in 0..100 {
        let frame = create_frame(Track::Video, false, broadcast.time_ms);
        broadcast.run_rotating(500);
        expected.push((broadcast.sender.seal_frame(broadcast.now(), &frame).unwrap(), frame));
    }
    broadcast.run(100);
    let frames = &broadcast.viewers[0].frames;
    assert_eq!(frames.len(), broadcast.recorder.seals.lock().unwrap().len());
    assert!(expected.iter().all(|(counter, frame)| frames[*counter as usize].frame == *frame));
}

#[test]
fn idle_stream_needs_one_small_update_in_10_seconds() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.run(60_000);
    assert_eq!(broadcast.updates.len(), 7);
    assert!(broadcast.updates.iter().all(|update| update.bytes().len() < 200));
    // The hello, its confirmation, and one challenge for the bound on frame ages.
    assert_eq!(broadcast.viewer_signals.len(), 3);
    broadcast.assert_gapless(0);
}

#[test]
fn restarts_and_two_copies_repeat_no_nonce_and_old_frames_stay_rejected() {
    let mut broadcast = Broadcast::with_viewers(1);
    let (old_header, old_bundle) = (broadcast.header.clone(), broadcast.bundles.last().unwrap().clone());
    // The second copy has the same number and clock readings. The recorder fails on a repeated key and nonce.
    broadcast.time_ms -= 1000;
    broadcast.restart_sender(1);
    broadcast.run(1000);
    broadcast.restart_sender(2);
    broadcast.run(1000);
    broadcast.assert_gapless(0);
    let now = broadcast.now();
    let receiver = &mut broadcast.viewers[0].receiver;
    assert_eq!(receiver.handle_announcement(now, &old_header), Ok(Announcement::Obsolete));
    assert_eq!(receiver.poll_signal(), None);
    assert_eq!(receiver.handle_bundle(now, old_bundle), Err(BundleError::UnknownIncarnation));
}

/// Returns a broadcast whose viewer incarnation 2 has admitted, and the bundles of incarnation 1 that are in transit.
/// The viewer has received no bundle of incarnation 2.
fn restart_with_late_bundles() -> (Broadcast, Vec<Bytes>) {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.viewers[0].receives_bundles = false;
    broadcast.run(200);
    let late_bundles = broadcast.bundles.split_off(broadcast.viewers[0].next_bundle_index);
    broadcast.restart_sender(2);
    broadcast.run(500);
    assert_eq!(broadcast.viewers[0].admission_count, 2);
    (broadcast, late_bundles)
}

#[test]
fn previous_incarnation_is_accepted_until_the_first_frame_of_the_next() {
    let (mut broadcast, late_bundles) = restart_with_late_bundles();
    let (now, viewer) = (broadcast.now(), &mut broadcast.viewers[0]);
    let frame_count = viewer.frames.len();
    for bytes in [&late_bundles[0], &late_bundles[0], broadcast.bundles.last().unwrap()] {
        viewer.receiver.handle_bundle(now, bytes.clone()).unwrap();
    }
    assert_eq!(viewer.receiver.handle_bundle(now, late_bundles[1].clone()), Err(BundleError::UnknownIncarnation));
    viewer.drain_events();
    let numbers: Vec<_> = viewer.frames[frame_count..].iter().map(|frame| frame.position.incarnation.number).collect();
    assert_eq!(numbers, [1, 1, 2, 2]);
}

#[test]
fn previous_incarnation_is_erased_by_a_timeout_a_revocation_or_leaving() {
    let actions: [fn(&mut Broadcast); 3] = [
        |broadcast| broadcast.run(10_000),
        |broadcast| broadcast.revoke_credential(broadcast.organization.publisher.identity.public().signing),
        |broadcast| {
            let now = broadcast.now();
            broadcast.viewers[0].receiver.leave(now);
        },
    ];
    for action in actions {
        let (mut broadcast, late_bundles) = restart_with_late_bundles();
        action(&mut broadcast);
        let (now, receiver) = (broadcast.now(), &mut broadcast.viewers[0].receiver);
        assert_eq!(receiver.handle_bundle(now, late_bundles[0].clone()), Err(BundleError::UnknownIncarnation));
    }
}

#[test]
fn frames_that_precede_the_handshake_with_a_restarted_publisher_are_kept() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.restart_sender(2);
    broadcast.viewers[0].receives_signals = false;
    broadcast.run_rotating(3000);
    broadcast.viewers[0].receives_signals = true;
    broadcast.run_rotating(1500);
    broadcast.assert_gapless(0);
    assert_eq!(broadcast.viewers[0].frames.len(), broadcast.recorder.seals.lock().unwrap().len());
}

#[test]
fn viewer_that_waits_over_3_seconds_for_a_restarted_publisher_loses_no_frame() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.restart_sender(2);
    broadcast.keyframe_interval_ms = 1000;
    broadcast.signal_loss_percent = 100;
    broadcast.run_rotating(3000);
    broadcast.signal_loss_percent = 0;
    broadcast.run_rotating(1500);
    broadcast.assert_gapless(0);
    assert_eq!(broadcast.viewers[0].frames.len(), broadcast.recorder.seals.lock().unwrap().len());
}

#[test]
fn restarted_viewer_continues_after_its_last_position() {
    let mut broadcast = Broadcast::with_viewers(1);
    let position = broadcast.viewers[0].frames[20].position;
    let ticket = broadcast.issue_ticket(1, |_| {});
    let index = broadcast.add_restarted_device(&ticket, Some(position));
    broadcast.run(200);
    assert_eq!(broadcast.viewers[index].frames[0].position.counter, position.counter + 1);
}

#[test]
fn frames_and_bundles_stay_within_their_limits() {
    let mut broadcast = Broadcast::with_viewers(0);
    let now = broadcast.now();
    let mut seal = |length| {
        let frame = Frame { track: Track::Data, is_keyframe: false, payload: vec![0; length].into() };
        broadcast.sender.seal_frame(now, &frame).map(drop)
    };
    assert_eq!(seal(MAX_FRAME_LENGTH + 1), Err(SealError::TooLarge));
    assert_eq!([seal(500_000), seal(MAX_FRAME_LENGTH), seal(1)], [Ok(()), Ok(()), Err(SealError::BundleFull)]);
    assert_eq!(Bundle::decode(&broadcast.sender.finish_bundle(now)).unwrap().frames.len(), 2);
}

#[test]
fn late_frames_without_a_key_are_counted_when_their_incarnation_is_erased() {
    let mut broadcast = Broadcast::with_viewers(1);
    (broadcast.viewers[0].receives_bundles, broadcast.viewers[0].receives_slices) = (false, false);
    broadcast.run_rotating(1500);
    let late_bundle = broadcast.bundles.pop().unwrap();
    assert_eq!(Bundle::decode(&late_bundle).unwrap().frames().count(), 2);
    broadcast.restart_sender(2);
    broadcast.run(500);
    let (now, frame_count) = (broadcast.now(), broadcast.viewers[0].frames.len());
    let _ = broadcast.viewers[0].receiver.handle_bundle(now, late_bundle);
    broadcast.run(11_000);
    let counters = broadcast.viewers[0].receiver.counters();
    assert_eq!(broadcast.viewers[0].frames.len(), frame_count);
    assert_eq!(counters.get("frame_without_key"), 2, "{counters:?}");
}

#[test]
fn last_position_of_a_higher_incarnation_delays_a_viewer_by_at_most_the_freshness_window() {
    let mut broadcast = Broadcast::with_viewers(1);
    let mut position = broadcast.viewers[0].frames[0].position;
    position.incarnation.number = u64::MAX;
    let ticket = broadcast.issue_ticket(1, |_| {});
    let index = broadcast.add_restarted_device(&ticket, Some(position));
    broadcast.run(9900);
    assert_eq!(broadcast.viewers[index].admission_count, 0);
    broadcast.run(500);
    assert!(!broadcast.viewers[index].frames.is_empty());
}

#[test]
fn restored_snapshot_with_an_advanced_clock_repeats_no_key_and_nonce() {
    // Equal seeds give two copies of one process. The original runs on, and the copy resumes after `elapsed_ms`.
    let [original, restored] = [0, 5000].map(|elapsed_ms| {
        let mut broadcast = Broadcast::with_viewers(1);
        let earlier_nonces = broadcast.recorder.nonces.lock().unwrap().clone();
        broadcast.time_ms += elapsed_ms;
        let now = broadcast.now();
        broadcast.viewers[0].receiver.handle_path_change(now);
        broadcast.run(1000);
        broadcast.assert_gapless(0);
        let nonces = broadcast.recorder.nonces.lock().unwrap();
        &*nonces - &earlier_nonces
    });
    assert!(original.len() > 50 && restored.len() > 45);
    assert!(original.is_disjoint(&restored));
}

/// Returns the keys and nonces that `get_recorder` sees in a process that runs on, and in its copy that resumes 3 s
/// later. `prepare` creates the state at which the copy is taken.
fn run_original_and_copy(
    prepare: impl Fn(&mut Broadcast),
    get_recorder: impl Fn(&Broadcast) -> &crate::recorder::Recorder,
) -> [Vec<impl PartialEq>; 2] {
    [0, 3000].map(|elapsed_ms| {
        let mut broadcast = Broadcast::with_viewers(0);
        broadcast.add_viewer(0);
        prepare(&mut broadcast);
        let earlier_nonces = get_recorder(&broadcast).nonces.lock().unwrap().clone();
        broadcast.time_ms += elapsed_ms;
        broadcast.sends_replies = true;
        broadcast.run(500);
        assert!(broadcast.viewers[0].admission_count > 0);
        let nonces = get_recorder(&broadcast).nonces.lock().unwrap();
        nonces.difference(&earlier_nonces).copied().collect()
    })
}

#[test]
fn restored_publisher_seals_a_queued_grant_with_another_nonce() {
    let queue_grant = |broadcast: &mut Broadcast| {
        broadcast.sends_replies = false;
        broadcast.run(200);
    };
    let [original, restored] = run_original_and_copy(queue_grant, |broadcast| &broadcast.recorder);
    assert!(!restored.is_empty() && restored.iter().all(|nonce| !original.contains(nonce)));
}

#[test]
fn restored_viewer_that_gets_the_same_reply_uses_other_nonces() {
    // The hello has arrived after 60 ms, and its reply has not.
    let [original, restored] =
        run_original_and_copy(|broadcast| broadcast.run(60), |broadcast| &broadcast.viewers[0].recorder);
    assert!(!restored.is_empty() && restored.iter().all(|nonce| !original.contains(nonce)));
}

#[test]
fn no_frame_is_sealed_under_a_generation_whose_update_no_relay_has() {
    let mut broadcast = Broadcast::with_viewers(2);
    broadcast.stores_updates = false;
    broadcast.viewers[1].receives_slices = false;
    broadcast.remove(0);
    broadcast.run(15_000);
    assert!(broadcast.sender.is_paused(broadcast.now()));
    broadcast.stores_updates = true;
    broadcast.viewers[1].receives_slices = true;
    broadcast.run(200);
    assert!(!broadcast.sender.is_paused(broadcast.now()));
    assert_eq!(broadcast.viewers[1].admission_count, 1);
    broadcast.assert_gapless(1);
}

#[test]
fn frames_that_are_lost_at_the_end_and_at_the_start_of_an_incarnation_are_gaps() {
    let mut broadcast = Broadcast::with_viewers(1);
    let now = broadcast.now();
    for _ in 0..3 {
        broadcast.sender.seal_frame(now, create_frame(Track::Audio, false, 0)).unwrap();
    }
    broadcast.sender.finish_bundle(now);
    broadcast.sender.end_broadcast();
    for _ in 0..2 {
        broadcast.viewers[0].receiver.handle_bundle(now, broadcast.sender.finish_bundle(now)).unwrap();
    }
    broadcast.restart_sender(2);
    broadcast.viewers[0].next_bundle_index = 5;
    broadcast.viewers[0].receives_bundles = false;
    broadcast.run(400);
    broadcast.viewers[0].receives_bundles = true;
    broadcast.run(10);
    let gap_sizes: Vec<_> = broadcast.viewers[0].gaps.iter().map(|gap| gap.frame_count).collect();
    assert_eq!(gap_sizes, [3, 10]);
}
