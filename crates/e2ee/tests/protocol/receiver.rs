//! What a viewer accepts from a faulty or hostile relay.

use blindrelay_e2ee::audit;
use blindrelay_e2ee::{BundleError, OutgoingFrame, StreamOrigin};
use blindrelay_proto::bundle::{LayerSet, SealedFrame};
use blindrelay_proto::distribution::Clearance;
use blindrelay_proto::{Bundle, Route, Track};
use bytes::Bytes;

use crate::harness::{Broadcast, create_frame};
use crate::organization::CHANNEL;

#[test]
fn ten_thousand_forged_frames_change_nothing() {
    let mut broadcast = Broadcast::with_viewers(3);
    for _ in 0..100 {
        broadcast.run_rotating(40);
        let (now, bytes) = (broadcast.now(), broadcast.bundles.last().unwrap().clone());
        let genuine = Bundle::decode(&bytes).unwrap();
        let (header, genuine_ciphertext) = genuine.frames().next().unwrap();
        let (key_id, counter) = audit::decode_sframe_header(genuine_ciphertext).unwrap();
        let epoch = broadcast.collect_known_epochs(&[0]).iter().find_map(|epoch| epoch.ratchet_to(key_id)).unwrap();
        for index in 0..100 {
            // A subscriber seals correctly under the real key, with a later or huge counter, or under a future key ID.
            let epoch = audit::Epoch { key_id: key_id + (index % 3) * 1000, ..epoch.clone() };
            let counter = if index % 2 == 0 { counter + 2 } else { u64::MAX - index };
            let ciphertext = audit::seal_frame(broadcast.get_scope(), &epoch, counter, &header, b"forgery!");
            let mut forged = genuine.clone();
            forged.frames[0] = SealedFrame { header, ciphertext: &ciphertext };
            let result = broadcast.viewers[index as usize % 3].receiver.handle_bundle(now, forged.encode().into());
            assert_eq!(result, Err(BundleError::BadSignature));
        }
    }
    (0..3).for_each(|index| broadcast.assert_gapless(index));
}

#[test]
fn reply_and_frames_delayed_by_the_same_time_are_stale() {
    // After 12 s the handshake is still pending, so the frames' age rejects them. After 30 s it is abandoned.
    for (delay_ms, expected_admission_count) in [(12_000, 1), (30_000, 0)] {
        let mut broadcast = Broadcast::with_viewers(0);
        broadcast.signal_loss_percent = 100;
        let index = broadcast.add_viewer(0);
        broadcast.viewers[index].receives_bundles = false;
        broadcast.run(10);
        let (now, sender) = (broadcast.now(), &mut broadcast.sender);
        sender.distributor.handle_signal(now, Route(vec![0]), &broadcast.viewer_signals[0]);
        let result = sender.distributor.poll_job(&broadcast.organization.trust).unwrap().run();
        sender.distributor.handle_job_result(result);
        let (_, reply) = sender.poll_reply(now, |_| Clearance::Exclusive).unwrap();
        let first_bundle_index = broadcast.bundles.len();
        broadcast.run(delay_ms);
        let (now, viewer) = (broadcast.now(), &mut broadcast.viewers[index]);
        viewer.receiver.handle_signal(now, &reply);
        for bytes in &broadcast.bundles[first_bundle_index..][..10] {
            let result = viewer.receiver.handle_bundle(now, bytes.clone());
            assert_eq!(result == Err(BundleError::Stale), expected_admission_count == 1);
        }
        viewer.drain_events();
        assert_eq!((viewer.admission_count, viewer.frames.len()), (expected_admission_count, 0));
    }
}

#[test]
fn withheld_frames_are_accepted_only_within_the_window() {
    let mut broadcast = Broadcast::with_viewers(1);
    let frame_count = broadcast.viewers[0].frames.len();
    broadcast.viewers[0].receives_bundles = false;
    broadcast.run(15_000);
    broadcast.viewers[0].receives_bundles = true;
    broadcast.run(10);
    while broadcast.viewers[0].frames.len() == frame_count && broadcast.time_ms < 117_000 {
        broadcast.run(10);
    }
    let first_age_ms = broadcast.time_ms - 100_000 - broadcast.viewers[0].frames[frame_count].timestamp_ms;
    // The slowest permitted clock counts 9,167 ms in the true window.
    assert!((9000..=9167).contains(&first_age_ms), "{first_age_ms}");
}

#[test]
fn delayed_frames_wait_for_a_challenge_instead_of_being_rejected() {
    for steady_ms in [5000, 20_000, 60_000] {
        let mut broadcast = Broadcast::with_viewers(1);
        broadcast.run(steady_ms);
        broadcast.viewers[0].receives_bundles = false;
        broadcast.run(8800);
        broadcast.viewers[0].receives_bundles = true;
        broadcast.run(200);
        broadcast.assert_gapless(0);
        assert_eq!(broadcast.viewers[0].admission_count, 1);
    }
}

#[test]
fn unanswered_challenge_delays_fresh_frames_by_less_than_a_second() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.run(15_000);
    broadcast.viewers[0].receives_bundles = false;
    broadcast.run(8800);
    broadcast.signal_loss_percent = 100;
    broadcast.viewers[0].receives_bundles = true;
    broadcast.run(900);
    let last_age_ms = broadcast.time_ms - 100_000 - broadcast.viewers[0].frames.last().unwrap().timestamp_ms;
    assert!(last_age_ms < 100, "{last_age_ms}");
}

#[test]
fn steady_viewer_challenges_about_twice_a_minute() {
    let mut broadcast = Broadcast::with_viewers(1);
    let signal_count = broadcast.viewer_signals.len();
    broadcast.run(300_000);
    broadcast.assert_gapless(0);
    assert!((7..=13).contains(&(broadcast.viewer_signals.len() - signal_count)));
}

#[test]
fn loose_anchor_is_tightened_by_a_challenge() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.signal_loss_percent = 100;
    let index = broadcast.add_viewer(0);
    broadcast.viewers[index].receives_bundles = false;
    broadcast.run(3000);
    broadcast.signal_loss_percent = 0;
    broadcast.run(2000);
    broadcast.viewers[index].next_bundle_index = broadcast.bundles.len();
    broadcast.run(8500);
    broadcast.viewers[index].receives_bundles = true;
    broadcast.run(10);
    assert!(broadcast.viewers[index].frames.len() > 420);
    assert_eq!(broadcast.viewers[index].receiver.counters().get("frame_stale"), 0);
}

#[test]
fn viewer_with_a_late_admission_loses_no_frame_that_is_delayed_by_8900_ms() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.signal_loss_percent = 100;
    let index = broadcast.add_viewer(0);
    broadcast.run(3000);
    broadcast.signal_loss_percent = 0;
    broadcast.run(2000);
    let frame_count = broadcast.viewers[index].frames.len();
    broadcast.viewers[index].receives_bundles = false;
    broadcast.run(8900);
    broadcast.viewers[index].receives_bundles = true;
    broadcast.run(100);
    assert!(broadcast.viewers[index].frames.len() - frame_count > 445);
    assert_eq!(broadcast.viewers[index].receiver.counters().get("frame_stale"), 0);
}

#[test]
fn thousand_relay_switches_with_overlapping_caches_give_each_frame_once() {
    let mut broadcast = Broadcast::with_viewers(1);
    for _ in 0..1000 {
        let now = broadcast.now();
        broadcast.viewers[0].receiver.handle_path_change(now);
        broadcast.viewers[0].next_bundle_index -= broadcast.entropy.generate_u64() as usize % 10;
        broadcast.run_rotating(50);
    }
    broadcast.assert_gapless(0);
    assert_eq!(broadcast.viewers[0].admission_count, 1);
    assert!(broadcast.viewers[0].receiver.counters().get("frame_duplicate") > 1000);
}

#[test]
fn audio_verifies_when_video_is_omitted() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.viewers[0].receives_bundles = false;
    broadcast.viewers[0].frames.clear();
    broadcast.run_rotating(2000);
    let (now, viewer) = (broadcast.now(), &mut broadcast.viewers[0]);
    for bytes in &broadcast.bundles[viewer.next_bundle_index..] {
        let mut bundle = Bundle::decode(bytes).unwrap();
        bundle.retain_layers(&CHANNEL, LayerSet::WITHOUT_VIDEO);
        assert_eq!(viewer.receiver.handle_bundle(now, bundle.encode().into()).unwrap().1, bundle.sequence);
    }
    viewer.drain_events();
    assert_eq!(viewer.frames.iter().map(|frame| frame.frame.track).collect::<Vec<_>>(), [Track::Audio; 50]);
}

#[test]
fn omitted_video_is_no_gap_in_the_audio_and_one_video_gap_at_the_next_keyframe() {
    let mut broadcast = Broadcast::with_viewers(1);
    let all_layers = LayerSet::with_rendition(1);
    for layers in [all_layers, LayerSet::WITHOUT_VIDEO, LayerSet::WITHOUT_VIDEO, all_layers] {
        assert!(broadcast.viewers[0].gaps.is_empty(), "{:?}", broadcast.viewers[0].gaps);
        broadcast.time_ms += 10;
        let now = broadcast.now();
        for frame in [create_frame(Track::Video, layers == all_layers, 0), create_frame(Track::Audio, false, 0)] {
            broadcast.sender.seal_frame(now, frame).unwrap();
        }
        let bytes = broadcast.sender.finish_bundle(now);
        let mut bundle = Bundle::decode(&bytes).unwrap();
        bundle.retain_layers(&CHANNEL, layers);
        broadcast.viewers[0].receiver.handle_bundle(now, bundle.encode().into()).unwrap();
        broadcast.viewers[0].drain_events();
    }
    let gaps = broadcast.viewers[0].gaps.iter().map(|gap| (gap.frame_count, gap.is_video_only));
    assert_eq!(gaps.collect::<Vec<_>>(), [(2, true)]);
}

#[test]
fn truncated_and_altered_signals_are_counted_and_disturb_nobody() {
    let mut broadcast = Broadcast::with_viewers(1);
    let now = broadcast.now();
    for signal in broadcast.viewer_signals.clone() {
        for index in 0..signal.len() {
            let mut altered = signal.to_vec();
            altered[index] ^= 0x41;
            for input in [Bytes::from(altered), signal.slice(..index)] {
                broadcast.sender.distributor.handle_signal(now, Route(vec![0]), &input);
                broadcast.viewers[0].receiver.handle_signal(now, &input);
                assert!(broadcast.viewers[0].receiver.handle_bundle(now, input).is_err());
            }
        }
    }
    broadcast.run_rotating(1000);
    let input_count = 2 * broadcast.viewer_signals.iter().map(Bytes::len).sum::<usize>() as u64;
    assert_eq!(broadcast.sender.counters().iter().map(|(_, count)| count).sum::<u64>(), input_count);
    assert_eq!(broadcast.sender.get_stats().admission_count, 1);
    broadcast.assert_gapless(0);
}

#[test]
fn unanswered_challenges_cause_a_new_handshake_only_while_bundles_arrive() {
    for receives_bundles in [false, true] {
        let mut broadcast = Broadcast::with_viewers(1);
        let now = broadcast.now();
        broadcast.viewers[0].receiver.handle_path_change(now);
        broadcast.viewers[0].receives_bundles = receives_bundles;
        broadcast.signal_loss_percent = 100;
        broadcast.run(9000);
        assert_eq!(broadcast.viewers[0].receiver.counters().get("handshake_repeated"), receives_bundles.into());
    }
}

/// Seals a picture in renditions 1 and 2, and delivers a copy with each of `delivered_renditions`. Returns its bundles.
fn deliver_picture(
    broadcast: &mut Broadcast,
    is_keyframe: bool,
    is_split: bool,
    delivered_renditions: &[u8],
) -> Vec<Bytes> {
    let now = broadcast.now();
    let frames = [1, 2].map(|rendition| {
        let mut frame = OutgoingFrame::from(create_frame(Track::Video, is_keyframe, 0));
        frame.rendition = rendition;
        frame
    });
    broadcast.sender.seal_rendition(now, &frames[0], false).unwrap();
    let mut bundles = Vec::from_iter(is_split.then(|| broadcast.sender.finish_partial_bundle(now, &frames[1..])));
    broadcast.sender.seal_rendition(now, &frames[1], true).unwrap();
    bundles.push(broadcast.sender.finish_bundle(now));
    for &rendition in delivered_renditions {
        for bytes in &bundles {
            let mut bundle = Bundle::decode(bytes).unwrap();
            bundle.retain_layers(&CHANNEL, LayerSet::with_rendition(rendition));
            broadcast.viewers[0].receiver.handle_bundle(now, bundle.encode().into()).unwrap();
        }
    }
    broadcast.viewers[0].drain_events();
    bundles
}

/// Each of `pictures` is `is_keyframe` with the delivered renditions. All are sealed in one millisecond.
#[track_caller]
fn assert_pictures(pictures: &[(bool, &[u8])], expected_renditions: &[u8], expected_gaps: &[(u64, bool)]) {
    for is_split in [false, true] {
        let mut broadcast = Broadcast::with_viewers(1);
        broadcast.viewers[0].frames.clear();
        for (is_keyframe, delivered_renditions) in pictures {
            deliver_picture(&mut broadcast, *is_keyframe, is_split, delivered_renditions);
        }
        let viewer = &broadcast.viewers[0];
        assert_eq!(viewer.frames.iter().map(|frame| frame.rendition).collect::<Vec<_>>(), expected_renditions);
        assert_eq!(
            viewer.gaps.iter().map(|gap| (gap.frame_count, gap.is_video_only)).collect::<Vec<_>>(),
            expected_gaps
        );
    }
}

#[test]
fn change_of_rendition_at_a_keyframe_is_no_gap() {
    assert_pictures(&[(true, &[1]), (false, &[1]), (true, &[2]), (false, &[2]), (true, &[1])], &[1, 1, 2, 2, 1], &[]);
}

#[test]
fn picture_is_accepted_in_one_rendition_and_those_after_a_skipped_keyframe_are_a_gap() {
    assert_pictures(&[(true, &[1, 2]), (false, &[2]), (false, &[2]), (true, &[2])], &[1, 2], &[(2, true)]);
}

#[test]
fn delta_frame_of_another_rendition_is_dropped_and_does_not_displace_its_copy() {
    assert_pictures(&[(true, &[2]), (false, &[1, 2]), (false, &[1]), (true, &[1])], &[2, 2, 1], &[(1, true)]);
    assert_pictures(&[(true, &[1]), (false, &[2, 1])], &[1, 1], &[]);
}

/// A viewer accepts a keyframe in `old_rendition` and restarts with its position. It then gets that keyframe and the
/// next picture in `new_rendition`.
#[test]
fn restarted_viewer_repeats_no_picture_and_reports_a_gap_before_an_unknown_rendition() {
    for (old_rendition, new_rendition) in [(2, 1), (1, 2)] {
        let mut broadcast = Broadcast::with_viewers(1);
        broadcast.viewers[0].receives_bundles = false;
        let bundles = [
            deliver_picture(&mut broadcast, true, false, &[old_rendition]),
            deliver_picture(&mut broadcast, false, false, &[]),
        ]
        .concat();
        let position = broadcast.viewers[0].frames.last().unwrap().position;
        let ticket = broadcast.issue_ticket(0, |_| {});
        let index = broadcast.add_restarted_device(&ticket, Some(position));
        broadcast.viewers[index].receives_bundles = false;
        broadcast.run(200);
        let (now, viewer) = (broadcast.now(), &mut broadcast.viewers[index]);
        for bytes in &bundles {
            let mut bundle = Bundle::decode(bytes).unwrap();
            bundle.retain_layers(&CHANNEL, LayerSet::with_rendition(new_rendition));
            viewer.receiver.handle_bundle(now, bundle.encode().into()).unwrap();
        }
        viewer.drain_events();
        assert_eq!(Vec::from_iter(viewer.frames.iter().map(|received| received.frame.is_keyframe)), [false]);
        assert_eq!(Vec::from_iter(viewer.gaps.iter().map(|gap| (gap.frame_count, gap.is_video_only))), [(0, false)]);
    }
}

#[test]
fn viewer_that_restarts_after_audio_only_reports_a_gap_before_its_first_delta_frame() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.viewers[0].receives_bundles = false;
    let now = broadcast.now();
    let bundles = [(Track::Video, true), (Track::Audio, false), (Track::Video, false)].map(|(track, is_keyframe)| {
        broadcast.sender.seal_frame(now, create_frame(track, is_keyframe, 0)).unwrap();
        broadcast.sender.finish_bundle(now)
    });
    broadcast.viewers[0].receiver.handle_bundle(now, bundles[1].clone()).unwrap();
    broadcast.viewers[0].drain_events();
    let position = broadcast.viewers[0].frames.last().unwrap().position;
    let ticket = broadcast.issue_ticket(0, |_| {});
    let index = broadcast.add_restarted_device(&ticket, Some(position));
    broadcast.viewers[index].receives_bundles = false;
    broadcast.run(200);
    let (now, viewer) = (broadcast.now(), &mut broadcast.viewers[index]);
    bundles.into_iter().for_each(|bytes| _ = viewer.receiver.handle_bundle(now, bytes).unwrap());
    viewer.drain_events();
    assert_eq!(viewer.frames.len(), 1);
    assert_eq!(Vec::from_iter(viewer.gaps.iter().map(|gap| (gap.frame_count, gap.is_video_only))), [(0, false)]);
}
