//! Processes that are restored from a memory snapshot while their peers keep running.

mod audience;
mod cluster;
mod renditions;
mod takeovers;

use blindrelay_client::node::{PublisherEnd, PublisherState};
use blindrelay_e2ee::Position;
use blindrelay_proto::Incarnation;

use self::cluster::{CALLER, Cluster, LISTENER, PUBLISHER, RELAY, ROSTER, Restore, VIEWER};

/// Asserts that `receivers` get every frame that is sent from 3 s after the restore of the processes at `ports`.
fn assert_recovery(ports: &[u16], receivers: &[u16], resumes_clock: bool) {
    let mut failures = Vec::new();
    for (age_ms, downtime_ms) in [(300, 200), (2000, 200), (8000, 200), (8000, 1500), (8000, 15_000), (25_000, 200)] {
        let (mut cluster, restore) = (Cluster::start(), Restore { age_ms, downtime_ms, resumes_clock });
        cluster.restore_processes(ports, restore);
        let period_ms = cluster.time_ms + 3000..cluster.time_ms + 15_000;
        cluster.run_for(16_000);
        for receiver in receivers {
            let frame_count =
                cluster.send_times_ms[receiver].iter().filter(|time_ms| period_ms.contains(time_ms)).count();
            if frame_count != 600 {
                failures.push(format!("port {receiver} received {frame_count} of 600 after {restore:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "frames are missing: {failures:#?}");
}

#[test]
fn restored_publisher_reaches_its_viewer() {
    assert_recovery(&[PUBLISHER], &[VIEWER], false);
}

#[test]
fn restored_publisher_with_a_resumed_clock_reaches_its_viewer() {
    assert_recovery(&[PUBLISHER], &[VIEWER], true);
}

#[test]
fn restored_viewer_plays() {
    [false, true].into_iter().for_each(|resumes_clock| assert_recovery(&[VIEWER], &[VIEWER], resumes_clock));
}

/// Asserts that the process at `port` outputs each frame at most once and in order, across its restore.
fn assert_no_repeats(port: u16, resumes_clock: bool) {
    // With a resumed clock, only the link shows the restore, once the original has sent several reports.
    let short_restores = [(1000, 200), (50, 950), (980, 20), (300, 1500)].into_iter().filter(|_| !resumes_clock);
    for (age_ms, downtime_ms) in short_restores.chain([(2000, 200), (8000, 200)]) {
        let (mut cluster, restore) = (Cluster::start(), Restore { age_ms, downtime_ms, resumes_clock });
        cluster.restore_processes(&[port], restore);
        cluster.run_for(5000);
        assert_ordered_output(&cluster, port, restore);
    }
}

fn assert_ordered_output(cluster: &Cluster, port: u16, restore: Restore) {
    let times_ms = &cluster.send_times_ms[&port];
    assert!(times_ms.is_sorted_by(|earlier, later| earlier < later), "port {port} repeated a frame after {restore:?}");
    assert!(*times_ms.last().unwrap() > cluster.time_ms - 500, "port {port} stalled after {restore:?}");
}

#[test]
fn restored_viewer_repeats_no_frame_of_its_original() {
    [false, true].into_iter().for_each(|resumes_clock| assert_no_repeats(VIEWER, resumes_clock));
}

#[test]
fn restored_call_party_repeats_no_frame_of_its_original() {
    for port in [CALLER, LISTENER] {
        [false, true].into_iter().for_each(|resumes_clock| assert_no_repeats(port, resumes_clock));
    }
}

/// The copy's input equals that of a short stall with packet loss, after which the link repairs the missing frames.
#[test]
#[should_panic(expected = "repeated a frame")]
fn viewer_that_is_restored_within_a_second_repeats_no_frame() {
    let (mut cluster, restore) = (Cluster::start(), Restore { age_ms: 300, downtime_ms: 200, resumes_clock: false });
    cluster.restore_processes(&[VIEWER], restore);
    cluster.run_for(5000);
    assert_ordered_output(&cluster, VIEWER, restore);
}

#[test]
fn receiver_whose_driver_detects_a_restore_within_a_second_repeats_no_frame() {
    for (port, age_ms) in [VIEWER, CALLER, LISTENER].into_iter().flat_map(|port| [(port, 50), (port, 300)]) {
        let (mut cluster, restore) = (Cluster::start(), Restore { age_ms, downtime_ms: 200, resumes_clock: false });
        cluster.restore_processes(&[port], restore);
        cluster.set_restore_check(port, true);
        cluster.run_for(5000);
        assert_ordered_output(&cluster, port, restore);
    }
}

/// Asserts that a viewer accepts the frames of a pause. `is_restored` is its driver's evidence, if it has any.
fn assert_pause_loses_no_frame(is_restored: Option<bool>) {
    for downtime_ms in [1100, 1500, 2500, 4000] {
        let mut cluster = Cluster::start();
        let period_ms = cluster.time_ms..cluster.time_ms + 4000;
        // The socket keeps the datagrams of the pause.
        cluster.recorded_port = Some(VIEWER);
        cluster.restore_processes(&[VIEWER], Restore { age_ms: 0, downtime_ms, resumes_clock: false });
        if let Some(is_restored) = is_restored {
            cluster.set_restore_check(VIEWER, is_restored);
        }
        cluster.replay_datagrams();
        cluster.run_for(5000);
        let frame_count = cluster.send_times_ms[&VIEWER].iter().filter(|time_ms| period_ms.contains(time_ms)).count();
        assert_eq!(frame_count, 200, "frames of a pause of {downtime_ms} ms are missing");
    }
}

#[test]
fn viewer_whose_driver_rules_out_a_restore_accepts_the_frames_of_a_pause() {
    assert_pause_loses_no_frame(Some(false));
}

/// A known issue: a browser has no evidence against a restore.
#[test]
#[should_panic(expected = "frames of a pause of 1100 ms are missing")]
fn viewer_without_evidence_against_a_restore_accepts_the_frames_of_a_pause() {
    assert_pause_loses_no_frame(None);
}

/// The original's datagrams are lost, so only the copy's clock shows the restore.
#[test]
fn restored_receiver_rejects_a_replay_of_its_originals_datagrams() {
    for port in [VIEWER, CALLER, LISTENER] {
        let (mut cluster, restore) =
            (Cluster::start(), Restore { age_ms: 300, downtime_ms: 700, resumes_clock: false });
        cluster.blocked_paths.push((port, RELAY));
        cluster.recorded_port = Some(port);
        cluster.restore_processes(&[port], restore);
        cluster.blocked_paths.clear();
        cluster.replay_datagrams();
        cluster.run_for(5000);
        assert_ordered_output(&cluster, port, restore);
    }
}

#[test]
fn paused_receiver_loses_only_the_frames_of_a_long_pause_and_does_not_handshake() {
    for (port, downtime_ms) in [(VIEWER, 900), (VIEWER, 2000), (CALLER, 300), (CALLER, 1500), (LISTENER, 1500)] {
        let mut cluster = Cluster::start();
        let start_ms = cluster.time_ms + if downtime_ms < 1000 { 0 } else { downtime_ms + 100 };
        cluster.restore_processes(&[port], Restore { age_ms: 0, downtime_ms, resumes_clock: false });
        cluster.run_for(5000);
        let times_ms = cluster.send_times_ms[&port].iter();
        let frame_count = times_ms.filter(|time_ms| (start_ms..start_ms + 4000).contains(time_ms)).count();
        assert_eq!(frame_count, 200, "port {port} was paused for {downtime_ms} ms");
        assert_eq!(cluster.get_publisher(PUBLISHER).get_stats().admission_count, 1);
    }
}

/// Returns how many of the last `frame_count` frames of the party at `port` arrive, and how many it reports as unconfirmed.
fn count_last_frames(port: u16, frame_count: usize, restore: Restore) -> (usize, usize) {
    let mut cluster = Cluster::start();
    cluster.has_audio = false;
    cluster.send_burst(port, if restore.age_ms > 0 { 20 } else { 0 }, false);
    cluster.restore_processes(&[port], restore);
    let send_time_ms = cluster.time_ms;
    cluster.send_burst(port, frame_count, true);
    cluster.run_for(5000);
    let times_ms = &cluster.send_times_ms[&if port == CALLER { LISTENER } else { CALLER }];
    (times_ms.iter().filter(|time_ms| **time_ms == send_time_ms).count(), cluster.unconfirmed_counts[&port] as usize)
}

fn assert_no_silent_loss(resumes_clock: bool) {
    for (port, frame_count) in [CALLER, LISTENER].into_iter().flat_map(|port| [10, 20, 30].map(|count| (port, count))) {
        for age_ms in [100, 400, 1500] {
            let restore = Restore { age_ms, downtime_ms: 50, resumes_clock };
            let (received_count, unconfirmed_count) = count_last_frames(port, frame_count, restore);
            assert!(
                received_count + unconfirmed_count >= frame_count,
                "port {port} took lost frames as confirmed: {received_count} of {frame_count} arrived after {restore:?}"
            );
        }
    }
}

#[test]
fn restored_call_party_takes_no_lost_frame_as_confirmed() {
    assert_no_silent_loss(false);
}

/// The party sees no stall, so only the checksum of the peer's receipt shows the restore.
#[test]
fn restored_call_party_with_a_resumed_clock_takes_no_lost_frame_as_confirmed() {
    assert_no_silent_loss(true);
}

#[test]
fn frames_that_follow_a_pause_are_confirmed() {
    for (port, downtime_ms) in [(CALLER, 200), (CALLER, 1100), (LISTENER, 200), (LISTENER, 1100)] {
        assert_eq!(count_last_frames(port, 20, Restore { age_ms: 0, downtime_ms, resumes_clock: false }), (20, 0));
    }
}

#[test]
fn restored_caller_continues_its_call() {
    [false, true].into_iter().for_each(|resumes_clock| assert_recovery(&[CALLER], &[LISTENER, CALLER], resumes_clock));
}

#[test]
fn restored_listener_continues_its_call() {
    [false, true]
        .into_iter()
        .for_each(|resumes_clock| assert_recovery(&[LISTENER], &[LISTENER, CALLER], resumes_clock));
}

#[test]
fn restored_relay_serves_its_clients() {
    [false, true]
        .into_iter()
        .for_each(|resumes_clock| assert_recovery(&[RELAY], &[VIEWER, LISTENER, CALLER], resumes_clock));
}

/// Only the viewer remembers the original's later bundles.
#[test]
fn publisher_that_is_restored_with_all_servers_reaches_its_viewer() {
    for resumes_clock in [false, true] {
        assert_recovery(&[PUBLISHER, RELAY, ROSTER], &[VIEWER], resumes_clock);
    }
}

/// The position is that of a publisher whose credential was revoked while the viewer did not run.
#[test]
fn viewer_follows_an_incarnation_below_its_stored_position_once_that_is_stale() {
    let mut cluster = Cluster::start();
    let incarnation = Incarnation { number: u64::MAX, ..cluster.get_publisher(PUBLISHER).get_incarnation().unwrap() };
    let restart_ms = cluster.time_ms;
    cluster.restart_viewer(Position::new(incarnation, 0));
    cluster.send_times_ms.clear();
    cluster.run_for(12_000);
    let first_ms = cluster.send_times_ms[&VIEWER].first();
    assert!(first_ms > Some(&restart_ms), "the first frame after {restart_ms} ms was sent at {first_ms:?}");
}

#[test]
fn paused_publisher_keeps_its_incarnation() {
    for (downtime_ms, resumes_clock) in [(500, false), (4000, false), (30_000, false), (4000, true)] {
        let mut cluster = Cluster::start();
        let incarnation = cluster.get_publisher(PUBLISHER).get_incarnation().unwrap();
        cluster.restore_processes(&[PUBLISHER], Restore { age_ms: 0, downtime_ms, resumes_clock });
        cluster.run_for(5000);
        let publisher = cluster.get_publisher(PUBLISHER);
        assert_eq!((publisher.get_incarnation(), publisher.get_stats().admission_count), (Some(incarnation), 1));
        assert!(*cluster.send_times_ms[&VIEWER].last().unwrap() > cluster.time_ms - 500);
    }
}

#[test]
fn restored_publisher_does_not_replace_its_successor() {
    const SUCCESSOR: u16 = 7;
    let mut cluster = Cluster::start();
    cluster.run_for(2000);
    cluster.start_publisher(SUCCESSOR);
    cluster.restore_processes(&[PUBLISHER], Restore { age_ms: 0, downtime_ms: 2000, resumes_clock: false });
    cluster.run_for(5000);
    let states = [PUBLISHER, SUCCESSOR].map(|port| cluster.get_publisher(port).get_status(cluster.get_now()).state);
    assert_eq!(states, [PublisherState::Ended(PublisherEnd::Superseded), PublisherState::Live]);
}
