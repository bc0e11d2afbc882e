//! Text and files between two commands.

use std::io::Write;

use blindrelay_net::process::Signal;

use crate::support::{BINARY, Cluster, Process};

#[test]
fn text_and_files_arrive_whole_under_new_names_despite_loss() {
    let cluster = Cluster::start(1, 1);
    let contents = Vec::from_iter((0..1_500_000_u32).map(|index| (index % 251) as u8));
    cluster.write_file("memo.pdf", &contents);
    cluster.write_file("empty", "");
    std::fs::create_dir(cluster.get_path("inbox")).unwrap();
    cluster.write_file("inbox/memo.pdf", "earlier");
    let caller_flags = "--send-text héllo --send-file memo.pdf --send-file empty --loss-percent 10";
    let (listener, mut caller) = cluster.start_call("--save-files inbox", caller_flags);
    caller.assert_exit(0);
    listener.wait_for_state("ended");
    assert_eq!(listener.get_events("text")[0]["text"], "héllo");
    assert_eq!(caller.get_events("delivered").len(), 3);
    assert!(std::fs::read(cluster.get_path("inbox/2-memo.pdf")).unwrap() == contents);
    assert_eq!([cluster.read_file("inbox/memo.pdf"), cluster.read_file("inbox/empty")], ["earlier", ""]);
}

#[test]
fn printed_text_has_no_direction_override() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let listener = Process::spawn(&mut cluster.create_command(BINARY, "call listen --answer automatic"));
    cluster.spawn_process("call dial source.invite --send-text photo\u{202e}gpj.exe").assert_exit(0);
    listener.wait_for_stderr("text: photo gpj.exe");
}

#[test]
fn declined_or_unusable_file_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("memo.pdf", "text");
    let (listener, mut caller) = cluster.start_call("", "--send-file memo.pdf");
    caller.assert_exit(3);
    caller.wait_for_stderr("declined");
    assert_eq!(listener.get_events("file_failed")[0]["name"], "memo.pdf");

    // `assert_failure` reads every file outside subdirectories, and 1 GiB in memory makes each fork stall all tests.
    std::fs::create_dir(cluster.get_path("files")).unwrap();
    std::fs::File::create(cluster.get_path("files/large")).unwrap().set_len((1 << 30) + 1).unwrap();
    for (flags, cause) in [
        ("--send-file files/large", "larger than 1 GiB"),
        ("--send-file /proc/version", "longer than its stated length"),
        ("--send-file missing", "cannot read it"),
        ("--save-files missing/inbox", "--save-files"),
        ("--text-input memo.pdf", "not a pipe"),
    ] {
        cluster.assert_failure(&format!("call dial source.invite {flags}"), 2, cause);
    }
}

#[test]
fn line_that_starts_before_the_call_is_not_sent_and_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    nix::unistd::mkfifo(&cluster.get_path("lines"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let mut listener = cluster.spawn_process("call listen --text-input lines");
    let mut pipe = std::fs::File::options().write(true).open(cluster.get_path("lines")).unwrap();
    pipe.write_all(b"early\nearly start").unwrap();
    listener.wait_for_stderr("no call is connected");
    let caller = cluster.spawn_process("call dial source.invite --video-kbps 0");
    listener.wait_for_state("connected");
    writeln!(pipe, " and late end\n\u{feff}in time\r").unwrap();
    caller.wait_for_stderr("\"text\":\"in time\"");
    assert_eq!(caller.get_events("text").len(), 1);
    listener.wait_for_stderr("delivered");
    listener.send_signal(Signal::Terminate);
    listener.assert_exit(3);
    listener.wait_for_stderr("2 lines of --text-input did not arrive");
}

#[test]
fn end_of_the_input_waits_for_queued_lines_and_a_long_line_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    nix::unistd::mkfifo(&cluster.get_path("lines"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let listener = cluster.spawn_process("call listen --video-kbps 0");
    let mut caller = cluster.spawn_process("call dial source.invite --text-input lines --input - --input-mode live");
    caller.wait_for_state("connected");
    let text = String::from_iter((0..100).map(|index| format!("{index}\n")));
    // The last line exceeds the pipe, so the others have been read when the write returns.
    cluster.write_file("lines", text + &"é".repeat(100_000) + "\n");
    caller.assert_exit(3);
    caller.wait_for_stderr("1 line of --text-input did not arrive");
    listener.wait_for_state("ended");
    assert_eq!(listener.get_events("text").len(), 100);
}

#[test]
fn source_that_dies_before_the_acknowledgement_of_its_text_does_not_fail_the_listener() {
    let cluster = Cluster::start(1, 1);
    nix::unistd::mkfifo(&cluster.get_path("lines"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let (mut listener, mut caller) = cluster.start_call("--video-kbps 0", "--video-kbps 0 --text-input lines");
    caller.wait_for_state("connected");
    // A stream of texts leaves an acknowledgement without its receipt at any time.
    cluster.write_file("lines", "text\n".repeat(5000));
    listener.wait_for_stderr("\"text\":\"text\"");
    caller.send_signal(Signal::Kill);
    listener.terminate();
}

#[test]
fn lines_are_sent_in_order_without_a_round_trip_for_each() {
    let cluster = Cluster::start(1, 1);
    nix::unistd::mkfifo(&cluster.get_path("lines"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let (listener, _caller) = cluster.start_call("--video-kbps 0", "--video-kbps 0 --text-input lines");
    // Even on loopback, one round trip for each would exceed the timeout of the wait.
    let lines = Vec::from_iter((0..5000).map(|index| index.to_string()));
    cluster.write_file("lines", lines.join("\n"));
    listener.wait_for_stderr("\"text\":\"4999\"");
    assert!(listener.get_events("text").iter().map(|event| event["text"].as_str().unwrap()).eq(&lines));
}

#[test]
fn end_of_the_input_waits_for_a_file_in_a_new_directory() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("memo.pdf", vec![1; 3 << 20]);
    let (_listener, mut caller) =
        cluster.start_call("--save-files inbox", "--send-text Hello --send-file memo.pdf --input-command true");
    caller.assert_exit(0);
    assert_eq!(cluster.read_file("inbox/memo.pdf").len(), 3 << 20);
}

#[test]
fn file_that_changes_during_its_transfer_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    std::fs::create_dir(cluster.get_path("files")).unwrap();
    let mut file = std::fs::File::create(cluster.get_path("files/memo.pdf")).unwrap();
    file.set_len(200 << 20).unwrap();
    let (listener, mut caller) = cluster.start_call("--save-files inbox", "--send-file files/memo.pdf");
    listener.wait_for_stderr("file_progress");
    file.write_all(b"another version").unwrap();
    caller.assert_exit(3);
    caller.wait_for_stderr("has changed during the transfer");
    listener.wait_for_stderr("file_failed");
}

#[test]
fn caller_with_only_a_file_fails_when_the_listener_has_died() {
    let cluster = Cluster::start(1, 1);
    std::fs::create_dir(cluster.get_path("files")).unwrap();
    std::fs::File::create(cluster.get_path("files/memo.pdf")).unwrap().set_len(200 << 20).unwrap();
    let (listener, mut caller) = cluster.start_call("--save-files inbox", "--send-file files/memo.pdf");
    drop(listener);
    caller.assert_exit(3);
    caller.wait_for_stderr("were not confirmed");
}
