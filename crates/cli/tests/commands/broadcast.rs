mod audience;
mod delivery;
mod reception;

use blindrelay_net::process::Signal;

use crate::support::{Cluster, Process, Workspace, wait_until};

#[test]
fn removed_viewer_stops_and_says_why_while_the_other_plays_on() {
    let cluster = Cluster::start(3, 3);
    let mut publisher = cluster.start_publisher("");
    let [mut ada, mut ben] = ["ada", "ben"].map(|name| cluster.start_viewer(name, ""));
    ada.wait_for_frames();
    ben.wait_for_frames();

    assert_eq!(cluster.run_json("subscriber remove Ben@Example.ORG --channel news")["confirmed"], true);
    ben.assert_exit(4);
    assert!(
        ben.get_stderr().contains("removed you from this channel, or this ticket was replaced"),
        "{}",
        ben.get_stderr()
    );
    ada.wait_for_frames();

    cluster.run_command("subscriber readmit ben@example.org --channel news --output ben-2.ticket");
    cluster.spawn_process("watch ben-2.ticket").wait_for_frames();
    let mut old_ticket_viewer = cluster.spawn_process("watch ben.ticket");
    old_ticket_viewer.assert_exit(4);
    assert_eq!(old_ticket_viewer.get_events("summary")[0]["received_frame_count"], 0);
    ada.terminate();
    publisher.terminate();
}

#[test]
fn ticket_from_a_quoted_email_is_all_that_a_viewer_needs() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    let ticket = cluster.run_command("subscriber add ada@example.org --channel news");
    assert_eq!(ticket.lines().count(), 1);
    let lines: Vec<_> = ticket.trim().as_bytes().chunks(70).map(|line| str::from_utf8(line).unwrap()).collect();

    let empty_directory = Workspace::new();
    let mut viewer = empty_directory.spawn_process("watch -");
    viewer.write_stdin(format!("> Your ticket:\r\n> {}\r\n> Regards\r\n", lines.join("\r\n> ")).as_bytes());
    viewer.close_stdin();
    viewer.wait_for_frames();
    assert!(empty_directory.read_files().is_empty());
}

#[test]
fn ticket_for_a_public_key_needs_that_key() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    let public_key = cluster.run_command("key create ada.key");
    cluster.run_command("key create other.key");
    cluster.run_command(&format!(
        "subscriber add ada@example.org --channel news -o ticket --public-key {}",
        public_key.trim()
    ));
    cluster.assert_failure("watch ticket", 2, "--key");
    cluster.assert_failure("watch ticket --key other.key", 2, "another key");
    cluster.spawn_process("watch ticket --key ada.key").wait_for_frames();
}

#[test]
fn viewer_reports_a_pause_a_lost_relay_and_its_expiry() {
    let mut cluster = Cluster::start(1, 1);
    let publisher = cluster.start_publisher("");
    let viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();

    let wait_for_last_state = |process: &Process, state: &str| {
        let has_state = || process.get_events("state").last().is_some_and(|event| event["state"] == state);
        wait_until(has_state, || format!("the state is not {state}:\n{}", process.get_stderr()));
    };
    cluster.roster[0].process().send_signal(Signal::Stop);
    wait_for_last_state(&publisher, "paused");
    wait_for_last_state(&viewer, "paused");
    cluster.roster[0].process().send_signal(Signal::Continue);
    viewer.wait_for_frames();

    cluster.relays[0].kill_process();
    wait_for_last_state(&viewer, "reconnecting");
    cluster.relays[0].start_process("");
    viewer.wait_for_frames();

    cluster.run_command("subscriber add ben@example.org --channel news --output ben.ticket --valid-for 4s");
    let mut expiring_viewer = cluster.spawn_process("watch ben.ticket");
    expiring_viewer.assert_exit(5);
    assert!(expiring_viewer.get_stderr().contains("the ticket has expired"));
}

#[test]
fn second_publisher_supersedes_the_first() {
    let cluster = Cluster::start(2, 1);
    let mut first = cluster.start_publisher("");
    let viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();
    let _second = cluster.start_publisher("--input synthetic");
    first.assert_exit(7);
    viewer.wait_for_frames();
}

#[test]
fn viewer_that_receives_nothing_fails() {
    let cluster = Cluster::start(1, 1);
    cluster.start_viewer("ada", "--duration 1s").assert_exit(3);
}

#[test]
fn viewers_rise_to_the_top_rendition_or_to_their_limit() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("--video-kbps 100,450,1200");
    let [unlimited, limited] =
        [("ada", ""), ("ben", "--max-rendition 2")].map(|(name, flags)| cluster.start_viewer(name, flags));
    unlimited.wait_for_stderr("\"rendition\":3");
    limited.wait_for_stderr("\"rendition\":2");
    (0..3).for_each(|_| limited.wait_for_frames());
    assert!(!limited.get_stderr().contains("\"rendition\":3"));
}
