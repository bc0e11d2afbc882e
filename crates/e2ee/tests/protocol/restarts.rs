//! A viewer that restarts without a position or with an outdated one, and the subscriber's other devices.

use blindrelay_e2ee::{Gap, Refusal, SenderEvent};

use crate::harness::{Broadcast, get_send_time_ms};

/// Returns a broadcast with a keyframe every 9 s, 0.5 s after one that subscriber 0 has accepted as viewer 0.
fn start_broadcast() -> Broadcast {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.keyframe_interval_ms = 9000;
    broadcast.run(9500 - broadcast.time_ms % 9000);
    broadcast
}

/// Starts another viewer of subscriber 0 with a renewed ticket, and returns when its first frame was sealed.
fn join_again(broadcast: &mut Broadcast) -> u64 {
    let index = broadcast.add_viewer(0);
    broadcast.run(1000);
    broadcast.assert_gapless(index);
    get_send_time_ms(&broadcast.viewers[index].frames[0].frame.payload)
}

#[test]
fn viewer_starts_after_the_leave_signal_of_its_earlier_run() {
    let mut broadcast = start_broadcast();
    let (now, leave_ms) = (broadcast.now(), broadcast.time_ms);
    broadcast.viewers[0].receiver.leave(now);
    broadcast.run(1000);
    assert!((leave_ms + 1..leave_ms + 120).contains(&join_again(&mut broadcast)));
}

#[test]
fn viewer_starts_after_its_hello_if_its_earlier_run_crashed() {
    // The longer run outlasts the silence after which a publisher disregards a session.
    for duration_ms in [0, 180_000] {
        let mut broadcast = start_broadcast();
        broadcast.run(duration_ms);
        broadcast.viewers[0].has_crashed = true;
        let crash_ms = broadcast.time_ms;
        assert!((crash_ms + 1..crash_ms + 120).contains(&join_again(&mut broadcast)));
    }
}

#[test]
fn withheld_pongs_do_not_pass_for_a_running_device() {
    let mut broadcast = start_broadcast();
    // The pongs for this join stay in the queue of viewer 0.
    broadcast.viewers[0].has_crashed = true;
    join_again(&mut broadcast);
    broadcast.viewers[0].receives_signals = false;
    let crash_ms = broadcast.time_ms;
    let index = broadcast.add_viewer(0);
    broadcast.run(100);
    broadcast.viewers[0].has_crashed = false;
    broadcast.run(800);
    assert!(get_send_time_ms(&broadcast.viewers[index].frames[0].frame.payload) > crash_ms);
}

#[test]
fn simultaneous_devices_start_at_the_cached_keyframe_despite_lost_pings() {
    let mut broadcast = start_broadcast();
    let keyframe_ms = broadcast.time_ms - 500;
    broadcast.viewers[0].receives_signals = false;
    let indices = [broadcast.add_viewer(0), broadcast.add_viewer(0)];
    broadcast.run(150);
    broadcast.viewers[0].receives_signals = true;
    broadcast.run(200);
    for index in indices {
        assert_eq!(get_send_time_ms(&broadcast.viewers[index].frames[0].frame.payload), keyframe_ms);
    }
    broadcast.assert_gapless(0);
}

#[test]
fn device_that_crashed_long_ago_costs_no_keyframe() {
    let mut broadcast = start_broadcast();
    broadcast.viewers[0].has_crashed = true;
    broadcast.run(81_000);
    let keyframe_ms = broadcast.time_ms - 500;
    assert_eq!(join_again(&mut broadcast), keyframe_ms);
}

#[test]
fn restart_with_or_without_a_position_requests_one_keyframe_in_time() {
    for has_position in [false, true] {
        let mut broadcast = start_broadcast();
        while broadcast.sender.poll_event().is_some() {}
        broadcast.viewers[0].has_crashed = true;
        let position = broadcast.viewers[0].frames.last().map(|frame| frame.position).filter(|_| has_position);
        let ticket = broadcast.issue_ticket(0, |_| {});
        broadcast.add_restarted_device(&ticket, position);
        broadcast.run(2000);
        assert_eq!(broadcast.sender.poll_event(), Some(SenderEvent::KeyframeRequested));
        broadcast.run(5000);
        assert_eq!(broadcast.sender.poll_event(), None);
    }
}

#[test]
fn second_device_starts_at_the_cached_keyframe_after_an_ingest_failover() {
    let mut broadcast = start_broadcast();
    broadcast.ingest_link += 1;
    let keyframe_ms = broadcast.time_ms - 500;
    assert_eq!(join_again(&mut broadcast), keyframe_ms);
}

#[test]
fn fourth_device_replaces_only_the_oldest_after_an_ingest_failover() {
    let mut broadcast = start_broadcast();
    let ticket = broadcast.issue_ticket(1, |_| {});
    for device_index in 0..4 {
        broadcast.ingest_link += u64::from(device_index == 3);
        // A device with a position causes no pings, whose answers would update the routes before the probes.
        broadcast.add_restarted_device(&ticket, Some(broadcast.viewers[0].frames[0].position));
        broadcast.run(3000);
    }
    let outcomes: Vec<_> =
        broadcast.viewers[1..].iter().map(|viewer| (viewer.refusal, viewer.admission_count)).collect();
    assert_eq!(outcomes, [(Some(Refusal::Replaced), 1), (None, 1), (None, 1), (None, 1)]);
}

/// Starts a viewer of subscriber 0 that names viewer `exited_index` as exited, and returns its index after 1 s.
fn restart_after(broadcast: &mut Broadcast, exited_index: usize, has_position: bool) -> usize {
    let exited = &broadcast.viewers[exited_index];
    let device_id = exited.receiver.get_device_id();
    let position = exited.frames.last().map(|frame| frame.position).filter(|_| has_position);
    let ticket = broadcast.issue_ticket(0, |_| {});
    let index = broadcast.add_restarted_device(&ticket, position);
    broadcast.viewers[index].receiver.set_exited_device(device_id);
    broadcast.run(1000);
    index
}

fn end_run(broadcast: &mut Broadcast, index: usize, has_crashed: bool) {
    let now = broadcast.now();
    broadcast.viewers[index].has_crashed = has_crashed;
    broadcast.viewers[index].receiver.leave(now);
    broadcast.run(400);
}

#[test]
fn outdated_position_repeats_no_frame_of_another_run() {
    for (has_position, has_crashed) in [(false, false), (false, true), (true, false), (true, true)] {
        for leaves_last in [false, true] {
            let mut broadcast = start_broadcast();
            broadcast.viewers[0].receives_bundles = false;
            join_again(&mut broadcast);
            for index in if leaves_last { [1, 0] } else { [0, 1] } {
                end_run(&mut broadcast, index, has_crashed);
            }
            let index = restart_after(&mut broadcast, 0, has_position);
            assert!(broadcast.viewers[index].frames[0].position > broadcast.viewers[1].frames.last().unwrap().position);
        }
    }
}

#[test]
fn consecutive_restarts_with_current_positions_lose_no_frame() {
    for has_crashed in [false, true] {
        let mut broadcast = start_broadcast();
        for index in 0..4 {
            end_run(&mut broadcast, index, has_crashed);
            restart_after(&mut broadcast, index, true);
            let expected = broadcast.viewers[index].frames.last().unwrap().position.counter + 1;
            assert_eq!(broadcast.viewers[index + 1].frames[0].position.counter, expected);
        }
    }
}

#[test]
fn crashed_device_with_stale_frames_costs_its_successor_no_keyframe() {
    let mut broadcast = start_broadcast();
    broadcast.viewers[0].has_crashed = true;
    broadcast.run(18_000);
    let keyframe_ms = broadcast.time_ms - 500;
    let index = restart_after(&mut broadcast, 0, false);
    assert_eq!(get_send_time_ms(&broadcast.viewers[index].frames[0].frame.payload), keyframe_ms);
}

#[test]
fn viewer_that_skips_the_keyframe_of_an_earlier_run_reports_a_gap() {
    for has_crashed in [false, true] {
        let mut broadcast = start_broadcast();
        broadcast.viewers[0].has_crashed = has_crashed;
        join_again(&mut broadcast);
        let viewer = &broadcast.viewers[1];
        assert_eq!(viewer.frames.iter().any(|frame| frame.frame.is_keyframe), !has_crashed);
        assert_eq!(viewer.gaps, Vec::from_iter(has_crashed.then_some(Gap { frame_count: 0, is_video_only: false })));
    }
}
