//! Processes that are restored from a memory snapshot while their peers keep running.

mod cluster;
mod renditions;
mod takeovers;

use blindrelay_client::node::{PublisherEnd, PublisherState};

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

/// The record of accepted frames is part of the restored memory.
#[test]
#[should_panic(expected = "a frame was output twice")]
fn restored_viewer_repeats_no_frame_of_its_original() {
    let mut cluster = Cluster::start();
    cluster.restore_processes(&[VIEWER], Restore { age_ms: 1000, downtime_ms: 200, resumes_clock: false });
    cluster.run_for(5000);
    assert!(cluster.send_times_ms[&VIEWER].is_sorted_by(|earlier, later| earlier < later), "a frame was output twice");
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

/// Only the viewer remembers the original's later bundles, and it does not report them.
#[test]
#[should_panic(expected = "frames are missing")]
fn publisher_that_is_restored_with_all_servers_reaches_its_viewer() {
    assert_recovery(&[PUBLISHER, RELAY, ROSTER], &[VIEWER], false);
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
