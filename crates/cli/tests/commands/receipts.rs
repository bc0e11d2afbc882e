//! A sender gets a receipt only for what its receiver has written.

use std::io::{BufRead, BufReader};

use blindrelay_net::process::Signal;

use crate::support::Cluster;

fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    cluster
}

#[test]
fn text_that_standard_error_refuses_fails_both_parties() {
    let cluster = start_cluster();
    let mut listener = cluster.spawn_redirected("call listen --video-kbps 0", "2> /dev/full");
    cluster.spawn_process("call dial source.invite --send-text Hello").assert_exit(3);
    listener.send_signal(Signal::Terminate);
    listener.assert_exit(3);
}

#[test]
fn data_frame_that_standard_output_refuses_fails_both_parties_at_once() {
    let cluster = start_cluster();
    let mut listener = cluster.spawn_redirected("call listen --video-kbps 0 --output -", "> /dev/full");
    let mut caller = cluster.spawn_process("call dial source.invite --input - --input-mode file");
    caller.write_stdin(b"\0\0\0\x04text");
    caller.assert_exit(3);
    listener.assert_exit(3);
    listener.wait_for_stderr("No space left");
}

#[test]
fn question_that_standard_error_does_not_take_stays_queued_for_the_next_publisher() {
    let mut cluster = Cluster::start(1, 1);
    cluster.add_distributor();
    let mut publisher = cluster.spawn_redirected("publish --video-kbps 0 --questions", "2> /dev/full");
    let asker = cluster.start_viewer("ada", "--ask Why?");
    asker.wait_for_stderr("\"question_state\":\"queued\"");
    // The publisher pulls the question meanwhile.
    (0..2).for_each(|_| asker.wait_for_frames());
    assert!(!asker.get_stderr().contains("\"question_state\":\"received\""));
    publisher.terminate();
    let (_successor, log) = cluster.spawn_with_pipe("publish --video-kbps 0 --questions", 2);
    asker.wait_for_stderr("\"question_state\":\"received\"");
    assert!(BufReader::new(log).lines().any(|line| line.unwrap().contains("Why?")));
}
