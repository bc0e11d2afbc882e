//! A viewer that changes its rendition on a network without loss.

use blindrelay_e2ee::{Frame, OutgoingFrame};
use blindrelay_proto::Track;

use crate::cluster::{Cluster, VIEWER};

const PICTURE_INTERVAL_MS: u64 = 50;
const PICTURES_PER_KEYFRAME: u64 = 40;
const PICTURE_COUNT: u64 = 600;

/// Sends `burst_size` pictures at a time, and asserts that the viewer gets each picture once while it moves from the
/// lowest rendition to the highest and back.
fn assert_gapless_changes(keyframe_lengths: [usize; 3], burst_size: u64) {
    let mut cluster = Cluster::start();
    for index in 0..PICTURE_COUNT {
        let max_rendition = match index {
            100..200 => 2,
            200..500 => 3,
            _ => 1,
        };
        cluster.set_max_rendition(max_rendition);
        let is_keyframe = index.is_multiple_of(PICTURES_PER_KEYFRAME);
        let create_frame = |(rendition, keyframe_length)| {
            let payload = vec![0; if is_keyframe { keyframe_length } else { 100 }].into();
            let mut frame = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe, payload });
            frame.rendition = rendition;
            frame.description.presentation_time_us = Some(index);
            frame
        };
        cluster.send_picture((1..).zip(keyframe_lengths).map(create_frame).collect());
        // A keyframe is the last picture of its burst.
        if index.is_multiple_of(burst_size) {
            cluster.run_for(burst_size * PICTURE_INTERVAL_MS);
        }
    }
    cluster.run_for(1000);
    let pictures = &cluster.pictures;
    let indexes: Vec<_> = pictures.iter().filter_map(|picture| picture.description.presentation_time_us).collect();
    assert_eq!(indexes, Vec::from_iter(0..PICTURE_COUNT));
    assert!(pictures.windows(2).all(|pair| pair[0].rendition == pair[1].rendition || pair[1].frame.is_keyframe));
    assert!(pictures.iter().any(|picture| picture.rendition == 3));
    assert_eq!(pictures.last().unwrap().rendition, 1);
}

#[test]
fn keyframe_that_is_sealed_in_the_millisecond_of_another_picture_is_accepted() {
    assert_gapless_changes([1000, 4000, 10_000], 4);
}

#[test]
fn rendition_changes_at_keyframes_that_span_several_bundles() {
    assert_gapless_changes([1000, 530_000, 600_000], 1);
}

/// Restarts the viewer at the position of the first of 100 pictures, and asserts that it reports exactly what it skips.
fn assert_restart_reports_skipped_pictures(rendition_count: u8) {
    let mut cluster = Cluster::start();
    let start_ms = cluster.time_ms;
    for index in 0..100_u64 {
        let create_frame = |rendition| {
            let is_keyframe = index.is_multiple_of(PICTURES_PER_KEYFRAME);
            let mut frame =
                OutgoingFrame::from(Frame { track: Track::Video, is_keyframe, payload: vec![0; 100].into() });
            frame.rendition = rendition;
            frame
        };
        cluster.send_picture((1..=rendition_count).map(create_frame).collect());
        cluster.run_for(PICTURE_INTERVAL_MS);
    }
    let position = std::mem::take(&mut cluster.pictures)[0].position;
    assert_eq!(cluster.gap_frame_count, 0);
    let earlier_audio_ms = cluster.send_times_ms.remove(&VIEWER).unwrap();
    cluster.restart_viewer(position);
    cluster.run_for(1000);
    let skipped_count = 99 - cluster.pictures.len() as u64;
    assert!(skipped_count > 0);
    let skipped_period_ms = start_ms + 1..cluster.send_times_ms[&VIEWER][0];
    let audio_count = earlier_audio_ms.iter().filter(|time_ms| skipped_period_ms.contains(time_ms)).count();
    assert_eq!(cluster.gap_frame_count, skipped_count + audio_count as u64);
}

#[test]
fn restarted_viewer_reports_skipped_pictures_of_one_rendition() {
    assert_restart_reports_skipped_pictures(1);
}

#[test]
fn restarted_viewer_reports_skipped_pictures_of_two_renditions() {
    assert_restart_reports_skipped_pictures(2);
}
