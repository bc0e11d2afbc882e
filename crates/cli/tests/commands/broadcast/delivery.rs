//! `publish` delivers each frame of its input or counts it once, and exits with 0 only if it has kept its promises.

use std::time::Duration;

use blindrelay_net::process::Signal;
use blindrelay_proto::Entropy;

use crate::support::{Cluster, Process, wait_until};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    RelayStall,
    RelayCrash,
    RosterCrash,
}

/// Writes `frame_count` audio and data frames of random lengths.
fn write_frames(publisher: &mut Process, frame_count: u64, entropy: &mut Entropy) {
    for _ in 0..frame_count {
        let (kind, length) = (entropy.generate_u64() as u32 % 2, entropy.generate_u64() as u32 % 500);
        publisher.write_stdin(&[&(kind << 24 | length).to_be_bytes()[..], &vec![0; length as usize]].concat());
    }
}

fn check_sum(seed: u64, fault: Fault) {
    let mut entropy = Entropy::from_seed(seed);
    let mut cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher(&format!("--input - --loss-percent {}", entropy.generate_u64() % 10));
    let [early_count, late_count] = [(); 2].map(|()| 20 + entropy.generate_u64() % 80);
    write_frames(&mut publisher, early_count, &mut entropy);
    wait_until(|| publisher.get_progress("sent_frame_count") == early_count, || publisher.get_stderr());
    match fault {
        Fault::None => {}
        Fault::RelayStall => cluster.relays[0].process().send_signal(Signal::Stop),
        Fault::RelayCrash => cluster.relays[0].kill_process(),
        Fault::RosterCrash => {
            cluster.roster[0].kill_process();
            let is_paused = || publisher.get_events("state").last().unwrap()["state"] == "paused";
            wait_until(is_paused, || publisher.get_stderr());
        }
    }
    write_frames(&mut publisher, late_count, &mut entropy);
    publisher.close_stdin();
    if fault == Fault::RelayStall {
        // Longer than a close may take.
        std::thread::sleep(Duration::from_secs(4));
        cluster.relays[0].process().send_signal(Signal::Continue);
    }
    let (expected_code, expected_counts) = match fault {
        Fault::None | Fault::RelayStall => (0, [early_count + late_count, 0, 0]),
        Fault::RelayCrash => (3, [early_count, late_count, 0]),
        Fault::RosterCrash => (3, [early_count, 0, late_count]),
    };
    publisher.assert_exit(expected_code);
    let summary = &publisher.get_events("summary")[0];
    let counts =
        ["sent_frame_count", "undelivered_frame_count", "unsent_frame_count"].map(|field| summary[field].as_u64());
    assert_eq!(counts, expected_counts.map(Some), "{fault:?}");
    assert_eq!(publisher.get_stderr().contains(&format!("whole: {late_count} frames were not")), expected_code != 0);
}

#[test]
fn each_frame_of_standard_input_is_confirmed_or_fails_the_command() {
    std::thread::scope(|scope| {
        for (seed, fault) in (0..).zip([Fault::None, Fault::RelayStall, Fault::RelayCrash, Fault::RosterCrash]) {
            scope.spawn(move || check_sum(seed, fault));
        }
    });
}

#[test]
fn publisher_that_is_stopped_without_a_relay_fails() {
    let mut cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("");
    cluster.relays[0].kill_process();
    publisher.wait_for_state("unreachable");
    publisher.send_signal(Signal::Terminate);
    publisher.assert_exit(3);
    assert!(publisher.get_stderr().contains("no relay has confirmed the end"));
    assert!(publisher.get_events("summary")[0]["undelivered_frame_count"].as_u64() > Some(0));
}

/// The stop stands for a long round trip. Outside Linux, a viewer skips the frames of such a pause.
#[cfg(target_os = "linux")]
#[test]
fn waiting_viewer_gets_an_input_that_ends_before_its_handshake() {
    const INPUT: &[u8] = b"\x03\0\0\x03key\0\0\0\x03two";
    let cluster = Cluster::start(1, 1);
    let mut viewer = cluster.start_viewer("ada", "--output -");
    wait_until(|| viewer.get_events("progress").len() >= 2, || viewer.get_stderr());
    viewer.send_signal(Signal::Stop);
    let mut publisher = cluster.start_publisher("--input -");
    publisher.write_stdin(INPUT);
    publisher.close_stdin();
    std::thread::sleep(Duration::from_millis(1500));
    viewer.send_signal(Signal::Continue);
    publisher.assert_exit(0);
    wait_until(|| viewer.get_stdout() == INPUT, || viewer.get_stderr());
}

#[test]
fn publisher_without_an_input_replaces_only_test_data() {
    let cluster = Cluster::start(1, 1);
    let mut first_publisher = cluster.start_publisher("");
    first_publisher.wait_for_stderr("sends test data");
    let mut second_publisher = cluster.start_publisher("");
    first_publisher.assert_exit(7);
    let mut publisher = cluster.start_publisher("--input - --input-mode live");
    second_publisher.assert_exit(7);
    for arguments in ["publish --duration 20s", "publish --duration 20s --video-kbps 2500"] {
        let mut late_publisher = cluster.spawn_process(arguments);
        late_publisher.assert_exit(2);
        late_publisher.wait_for_stderr("another publisher is running");
    }
    publisher.terminate();
    cluster.start_publisher("").terminate();
}

#[test]
fn test_data_does_not_replace_a_publisher_that_the_roster_does_not_hear() {
    let cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("--input - --input-mode live");
    // The second report follows a probe of the registered publisher.
    let report_count = publisher.get_events("progress").len();
    wait_until(|| publisher.get_events("progress").len() >= report_count + 2, || publisher.get_stderr());
    publisher.send_signal(Signal::Stop);
    let mut late_publisher = cluster.spawn_process("publish --duration 20s");
    late_publisher.assert_exit(2);
    late_publisher.wait_for_stderr("--input synthetic");
    publisher.send_signal(Signal::Continue);
    let write_frame = || {
        publisher.write_stdin(b"\0\0\0\x03one");
        publisher.get_progress("sent_frame_count") > 0
    };
    wait_until(write_frame, || "the publisher does not resume".to_owned());
    publisher.send_signal(Signal::Kill);
    cluster.start_publisher("--input synthetic").terminate();
    cluster.start_publisher("").terminate();
}

#[test]
fn signal_inside_a_pipe_fails_the_publisher_unless_the_pipe_is_declared_live() {
    let cluster = Cluster::start(1, 1);
    for (flags, expected_code) in [("", 3), ("--input-mode file", 3), ("--input-mode live", 0)] {
        let mut publisher = cluster.start_publisher(&format!("--input - {flags}"));
        publisher.write_stdin(b"\0\0\0\x03one");
        wait_until(|| publisher.get_progress("sent_frame_count") == 1, || publisher.get_stderr());
        publisher.send_signal(Signal::Terminate);
        publisher.wait_for_state("ended");
        publisher.assert_exit(expected_code);
    }
}
